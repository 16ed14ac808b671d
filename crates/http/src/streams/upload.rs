//! `POST ?streaming`: a body whose pieces are stored, and so delivered, as they arrive.
//!
//! What is stored is always the start of the body. Without a producer, one append is under way at a time, and takes all that
//! has arrived meanwhile. With one, each line is an append with a seq of its own, so that a repeat is cut in the same way.

use std::future::poll_fn;
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use runnel_auth::Action;
use runnel_client::{Append, AppendMode, Appended, Bytes, Code, Error, Failure, Form, Producer, Verdict};

use super::asked::Asked;
use super::body::{self, Received};
use super::preconditions::{self, Required};
use super::receipt::{Posted, Receipt};
use super::series::Series;
use super::trace::Traced;
use super::{Streams, extensions, headers, json, pace, terms};
use crate::Problem;

/// A step stores lines until it has this much. About as much again is received meanwhile.
const STEP_BYTES: usize = 64 << 10;
const STEP_LINES: usize = 1_000;
/// What a producer's line takes beside its text: its append and its call.
const LINE_BYTES: usize = 1_024;
/// A model may think for minutes between two pieces.
const SILENCE: Duration = Duration::from_secs(600);

pub async fn append(streams: &Streams, asked: &Asked, body: Body) -> Result<Response, Problem> {
    let channel = asked.channel(Action::Send)?;
    preconditions::allow_only(&asked.headers, &preconditions::OF_PRODUCER)?;
    body::check_codings(&asked.headers)?;
    let terms = terms::of_post(asked, Required::Nothing, true)?;
    if extensions::lists_messages(asked)? {
        return Err(Problem::bad_request("a streaming body can't have format=messages"));
    }
    if terms.producer.is_some() && !terms::is_json(&terms) {
        return Err(Problem::bad_request(
            "a streaming body with a producer's headers must be JSON, since only lines are cut alike in a repeat",
        ));
    }
    let caller = asked.caller.clone();
    asked.exchange.keep(caller.subject_id(), move || caller.confirm())?;
    let (client, has_quota) = (&streams.client(asked)?, streams.has_quota(&asked.caller, asked.topic()));
    let room = || streams.bodies.nothing(asked.caller.subject_id());
    let mut inflow = Inflow {
        asked,
        pieces: body.into_data_stream(),
        has_lines: terms::is_json(&terms),
        waiting: Vec::new(),
        ready_bytes: 0,
        end: None,
        room: room(),
    };
    let mut upload = Upload {
        series: Series { streams, caller: &asked.caller, client, channel: &channel, has_quota },
        asked,
        terms,
        room: room(),
        step_lines: STEP_LINES,
        stored: 0,
        is_news: false,
        last: None,
    };
    let failure = upload.store_all(&mut inflow).await.err();
    Ok(upload.answer(failure))
}

/// The part of the body that has arrived and has not been taken.
struct Inflow<'a> {
    asked: &'a Asked,
    pieces: BodyDataStream,
    has_lines: bool,
    waiting: Vec<u8>,
    /// How much of `waiting` can be stored, which is all but an unfinished line.
    ready_bytes: usize,
    end: Option<Result<(), Problem>>,
    room: Received<'a>,
}

impl Inflow<'_> {
    /// Waits for something to store. Gives `None` once the body has ended properly.
    async fn take(&mut self) -> Result<Option<Bytes>, Problem> {
        while self.ready_bytes == 0 {
            match &self.end {
                Some(end) => return end.clone().map(|()| None),
                None => self.receive().await,
            }
        }
        let rest = self.waiting.split_off(std::mem::take(&mut self.ready_bytes));
        Ok(Some(std::mem::replace(&mut self.waiting, rest).into()))
    }

    /// Receives until there is enough for the next step. It never returns, and loses nothing when it is dropped.
    async fn read_ahead<T>(&mut self) -> T {
        while self.end.is_none() && self.ready_bytes < STEP_BYTES {
            self.receive().await;
        }
        std::future::pending().await
    }

    async fn receive(&mut self) {
        let piece = tokio::select! {
            biased;
            error = poll_fn(|context| self.asked.exchange.poll_over(context)) => Err(error.into()),
            piece = self.pieces.next() => piece.transpose().map_err(|_| Problem::bad_request("the body broke off")),
            () = tokio::time::sleep(SILENCE) => {
                Err(Problem::new(StatusCode::REQUEST_TIMEOUT, format!("nothing has arrived for {SILENCE:?}")))
            }
        };
        match piece {
            Ok(Some(piece)) => self.end = self.add(&piece).err().map(Err),
            Ok(None) => (self.end, self.ready_bytes) = (Some(Ok(())), self.waiting.len()),
            Err(problem) => self.end = Some(Err(problem)),
        }
    }

    fn add(&mut self, piece: &[u8]) -> Result<(), Problem> {
        let before = self.waiting.len();
        self.waiting.extend_from_slice(piece);
        self.room.release_extra_room();
        self.room.make_room_for_bytes(self.waiting.capacity())?;
        self.ready_bytes = match self.has_lines {
            true => memchr::memrchr(b'\n', piece).map_or(self.ready_bytes, |at| before + at + 1),
            false => self.waiting.len(),
        };
        if self.waiting.len() - self.ready_bytes > body::WHOLE_BYTES {
            let why = format!("a line may have {} bytes", body::WHOLE_BYTES);
            return Err(Error::new(Code::MessageTooLarge, why).into());
        }
        Ok(())
    }
}

struct Upload<'a> {
    series: Series<'a>,
    asked: &'a Asked,
    /// Those of the request. Its producer's seq is that of the next line.
    terms: Append,
    room: Received<'a>,
    step_lines: usize,
    /// How many lines, or else bytes, are known to be stored. Blank lines do not count.
    stored: usize,
    /// Whether this request has changed the stream.
    is_news: bool,
    last: Option<Appended>,
}

impl Upload<'_> {
    async fn store_all(&mut self, inflow: &mut Inflow<'_>) -> Result<(), Box<Receipt>> {
        let mut is_first = true;
        while let Some(taken) = inflow.take().await.map_err(refusal)? {
            let has_mark = std::mem::take(&mut is_first) && inflow.has_lines;
            if has_mark {
                json::check_not_utf16(&taken).map_err(refusal)?;
            }
            let taken = if has_mark { taken.slice_ref(json::text(&taken)) } else { taken };
            tokio::select! {
                biased;
                stored = self.store(taken) => stored?,
                never = inflow.read_ahead() => never,
            }
        }
        if self.terms.form.as_ref().is_some_and(|form| form.closed) {
            let close = Append { form: self.terms.form.clone(), ..self.next_append(0) };
            return self.append_one(close, 0).await;
        }
        match self.last {
            Some(_) => Ok(()),
            None => terms::check_not_empty(&self.terms, false).map_err(refusal),
        }
    }

    async fn store(&mut self, taken: Bytes) -> Result<(), Box<Receipt>> {
        if !terms::is_json(&self.terms) {
            self.make_room(taken.len(), 1)?;
            for piece in taken.chunks(STEP_BYTES) {
                let append = self.append_of(0, &taken.slice_ref(piece)).map_err(refusal)?;
                self.append_one(append, piece.len()).await?;
            }
            return Ok(());
        }
        let mut lines = json::lines(&taken).peekable();
        while lines.peek().is_some() {
            let (mut step, mut bytes, mut malformed) = (Vec::new(), 0, None);
            while step.len() < STEP_LINES
                && bytes < STEP_BYTES
                && malformed.is_none()
                && let Some((_, line)) = lines.next()
            {
                bytes += line.len();
                match self.append_of(step.len(), &taken.slice_ref(line)) {
                    Ok(append) => step.push(append),
                    Err(problem) => {
                        let number = self.stored + step.len() + 1;
                        let message =
                            format!("in line {number}, not counting blank ones, {}", problem.message);
                        malformed = Some(Problem { message, ..problem });
                    }
                }
            }
            let messages = step.iter().map(|append| append.messages.len()).sum();
            self.make_room(taken.len() + step.len() * LINE_BYTES, messages)?;
            match self.terms.producer {
                Some(_) => self.append_each(&step).await?,
                None => self.append_together(&step).await?,
            }
            malformed.map_or(Ok(()), |problem| Err(refusal(problem)))?;
        }
        self.room.release_extra_room();
        Ok(())
    }

    fn make_room(&mut self, bytes: usize, messages: usize) -> Result<(), Box<Receipt>> {
        self.room.release_extra_room();
        let made = self.room.make_room_for_bytes(bytes).and_then(|()| self.room.make_room_for(messages));
        made.map_err(|error| refusal(error.into()))
    }

    /// The terms of the append that is so many after the next. The rest of a body never enters a successor of its stream.
    fn next_append(&self, ahead: usize) -> Append {
        let life = self.last.as_ref().and_then(|last| last.end).map(|end| end.life);
        Append {
            mode: life.map_or(self.terms.mode, |_| AppendMode::Existing.into()),
            expected_life: life.unwrap_or(0),
            form: self.terms.form.clone().map(|form| Form { closed: false, ..form }),
            producer: self.terms.producer.clone().map(|it| Producer { seq: it.seq + ahead as u64, ..it }),
            ..Append::default()
        }
    }

    fn append_of(&self, ahead: usize, body: &Bytes) -> Result<Append, Problem> {
        let terms = self.next_append(ahead);
        let append = Append { messages: terms::messages(self.asked.family, &terms, body)?, ..terms };
        terms::check_not_empty(&append, true).map(|()| append)
    }

    async fn append_each(&mut self, lines: &[Append]) -> Result<(), Box<Receipt>> {
        let mut outcomes = Vec::with_capacity(lines.len());
        self.series.append(lines, |outcome| outcomes.push(outcome)).await;
        // In a repeat, a line that was stored before can be refused, and the next one be stored.
        self.is_news |= outcomes.iter().any(|outcome| match outcome {
            Ok(appended) => matches!(appended.verdict(), Verdict::Added | Verdict::Created),
            Err(problem) => problem.status == StatusCode::GATEWAY_TIMEOUT,
        });
        outcomes.into_iter().try_for_each(|outcome| self.note(outcome, 1))
    }

    /// Limits count the lines of one append together, which the caller did not ask for. So only one line's refusal is final.
    async fn append_together(&mut self, mut lines: &[Append]) -> Result<(), Box<Receipt>> {
        while !lines.is_empty() {
            let (now, later) = lines.split_at(lines.len().min(self.step_lines));
            let messages = now.iter().flat_map(|line| line.messages.iter().cloned()).collect();
            let append = Append { messages, ..self.next_append(0) };
            if now.len() == 1 {
                self.append_one(append, 1).await?;
            } else {
                self.series.caller.confirm().map_err(|error| refusal(error.into()))?;
                match self.series.client.try_append(self.series.channel, append).await {
                    Err(Failure::Refused(error)) if error.code() != Code::Unavailable => {
                        self.step_lines = now.len() / 2;
                        continue;
                    }
                    outcome => self.note(outcome.map_err(Problem::from), now.len())?,
                }
            }
            (lines, self.step_lines) = (later, STEP_LINES.min(self.step_lines + self.step_lines.div_ceil(4)));
        }
        Ok(())
    }

    /// `amount` is how many lines or bytes the append stores.
    async fn append_one(&mut self, append: Append, amount: usize) -> Result<(), Box<Receipt>> {
        let Series { streams, caller, client, channel, .. } = self.series;
        caller.confirm().map_err(|error| refusal(error.into()))?;
        let outcome = pace::append(streams, caller, client, channel, Traced::plain(append)).await;
        self.note(outcome.map_err(Problem::from), amount)
    }

    fn note(&mut self, outcome: Result<Appended, Problem>, amount: usize) -> Result<(), Box<Receipt>> {
        let receipt = Receipt::new(Posted::new(self.asked.family, &self.terms, true), outcome.clone());
        let (Ok(status), Ok(appended)) = (&receipt.verdict, outcome) else { return Err(receipt.into()) };
        self.is_news |= self.terms.producer.is_none() || *status == StatusCode::OK;
        (self.stored, self.last) = (self.stored + amount, Some(appended));
        if let Some(producer) = &mut self.terms.producer {
            producer.seq += 1;
        }
        Ok(())
    }

    fn answer(self, failure: Option<Box<Receipt>>) -> Response {
        let unit = if terms::is_json(&self.terms) { "lines" } else { "bytes" };
        let mut receipt = match failure {
            Some(receipt) => *receipt,
            None => {
                let posted = Posted::new(self.asked.family, &self.terms, self.is_news);
                Receipt::new(posted, Ok(self.last.expect("a body that stores nothing is refused")))
            }
        };
        // Any other status would say that the request has had no effect.
        if let Err(problem) = &mut receipt.verdict
            && self.is_news
        {
            let is_known = problem.status != StatusCode::GATEWAY_TIMEOUT && self.terms.producer.is_none();
            let rest = if is_known { "is not" } else { "may not be" };
            let (stored, why) = (self.stored, &problem.message);
            problem.message = format!("the first {stored} {unit} are stored, and the rest {rest}: {why}");
            problem.status = StatusCode::GATEWAY_TIMEOUT;
        }
        ([(headers::STORED, self.stored)], receipt).into_response()
    }
}

fn refusal(problem: Problem) -> Box<Receipt> {
    Box::new(problem.into())
}
