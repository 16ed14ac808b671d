//! `POST ?streaming`: a body whose pieces are stored, and so delivered, as they arrive.
//!
//! What is stored is always the start of the body. Without a producer, one append is under way at a time, and takes all that
//! has arrived meanwhile, as far as every limit takes it together. With one, each line is an append with a seq of its own, so that a repeat is cut in the same way.

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use runnel_auth::Action;
use runnel_client::{Append, AppendMode, Appended, Bytes, Code, Failure, Form, Producer, Verdict};
use tokio::time::{Instant, timeout};

use super::asked::Asked;
use super::body::{self, Received};
use super::inflow::{Cuts, Inflow, ROOM_PAUSE};
use super::preconditions::{self, Required};
use super::receipt::{Posted, Receipt};
use super::retries::Writer;
use super::trace::Traced;
use super::{Streams, extensions, headers, json, seam, series, terms};
use crate::Problem;

/// A step stores at most this much, or what its subject may write in a second, unless that is one line.
const STEP_BYTES: usize = 64 << 10;
const STEP_LINES: usize = 1_000;
/// What a producer's line takes beside its text: its append and its call.
const LINE_BYTES: usize = 1_024;
const MAX_CHARACTER_BYTES: usize = 4;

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
    streams.keep_open(asked)?;
    let cuts = match terms.form.as_ref() {
        _ if terms::is_json(&terms) => Cuts::Lines,
        Some(form) if seam::is_utf8_text(form) => Cuts::Characters,
        _ => Cuts::Anywhere,
    };
    let (client, mut inflow) = (&streams.client(asked)?, Inflow::new(asked, &streams.bodies, body, cuts));
    let mut upload = Upload {
        writer: Writer { has_parts: true, ..Writer::new(streams, asked, client, &channel) },
        asked,
        terms,
        room: streams.bodies.nothing(asked.caller.subject_id()),
        has_overdraft: false,
        most_joined: STEP_BYTES,
        stored: 0,
        is_news: false,
        last: None,
    };
    let failure = upload.store_all(&mut inflow).await.err();
    Ok(upload.answer(failure))
}

struct Upload<'a> {
    writer: Writer<'a>,
    asked: &'a Asked,
    /// Those of the request. Its producer's seq is that of the next line.
    terms: Append,
    /// For the present step's appends.
    room: Received<'a>,
    has_overdraft: bool,
    /// How many lines, or else bytes, the next append may join.
    most_joined: usize,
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
            let has_mark = std::mem::take(&mut is_first) && inflow.cuts == Cuts::Lines;
            if has_mark {
                json::check_not_utf16(&taken).map_err(refusal)?;
            }
            let taken = if has_mark { taken.slice_ref(json::text(&taken)) } else { taken };
            let largest_piece = inflow.largest_piece;
            self.has_overdraft = inflow.has_overdraft();
            tokio::select! {
                biased;
                stored = self.store(taken, largest_piece) => stored?,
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

    async fn store(&mut self, taken: Bytes, largest_piece: usize) -> Result<(), Box<Receipt>> {
        let Writer { streams, caller, .. } = self.writer;
        let rates = caller
            .payer()
            .map(|payer| streams.config.vitals.ledger().write_rates(&payer, self.asked.topic()));
        let [messages, bytes] = rates.unwrap_or_default().map(|rate| rate.unwrap_or(u64::MAX) as usize);
        match terms::is_json(&self.terms) {
            true => self.store_lines(taken, messages, bytes.min(STEP_BYTES)).await,
            false => self.store_bytes(taken, bytes.min(STEP_BYTES), largest_piece).await,
        }
    }

    async fn store_bytes(
        &mut self,
        mut rest: Bytes,
        most_bytes: usize,
        largest_piece: usize,
    ) -> Result<(), Box<Receipt>> {
        while !rest.is_empty() {
            let most = self.most_joined.max(largest_piece).min(most_bytes).max(MAX_CHARACTER_BYTES);
            let length =
                if rest.len() > most { seam::whole_characters(&rest[..most]).len() } else { rest.len() };
            let append = self.append_of(0, &rest.slice(..length)).map_err(refusal)?;
            if self.append_joined(append, length, largest_piece.max(MAX_CHARACTER_BYTES)).await? {
                rest = rest.slice(length..);
            }
        }
        Ok(())
    }

    async fn store_lines(
        &mut self,
        taken: Bytes,
        most_messages: usize,
        most_bytes: usize,
    ) -> Result<(), Box<Receipt>> {
        let (mut lines, mut overdraft) = (json::lines(&taken).peekable(), None);
        while lines.peek().is_some() {
            let (mut step, mut messages, mut bytes, mut malformed) = (Vec::new(), 0, 0, None);
            while step.len() < STEP_LINES
                && let Some(&(_, line)) = lines.peek()
            {
                let append = match self.append_of(step.len(), &taken.slice_ref(line)) {
                    Ok(append) => append,
                    Err(problem) => {
                        let number = self.stored + step.len() + 1;
                        let message =
                            format!("in line {number}, not counting blank ones, {}", problem.message);
                        malformed = Some(Problem { message, ..problem });
                        break;
                    }
                };
                (messages, bytes) = (messages + append.messages.len(), bytes + line.len());
                let fits = step.is_empty() || messages <= most_messages && bytes <= most_bytes;
                let needs_no_room = step.is_empty() && (self.has_overdraft || overdraft.is_some());
                if !(needs_no_room || fits && self.make_room(step.len(), append.messages.len())) {
                    break;
                }
                step.push(append);
                lines.next();
            }
            match self.terms.producer {
                Some(_) => self.append_each(&step).await?,
                None => self.append_together(&step).await?,
            }
            self.room.release_extra_room();
            drop(overdraft.take());
            if let Some(problem) = malformed {
                return Err(refusal(problem));
            } else if step.is_empty() {
                self.asked.exchange.confirm().map_err(|error| refusal(error.into()))?;
                overdraft = timeout(ROOM_PAUSE, self.writer.streams.bodies.overdrafts.acquire()).await.ok();
            }
        }
        Ok(())
    }

    /// Says whether a step of so many lines has room for one more. Any body may store one message at a time.
    fn make_room(&mut self, lines: usize, messages: usize) -> bool {
        // The room for lines doubles, so that few of them take the lock.
        (!lines.is_power_of_two() || self.room.make_room_for_bytes(lines * LINE_BYTES).is_ok())
            && (messages == 1 || self.room.make_room_for(messages).is_ok())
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
        let deadline = Instant::now() + series::PATIENCE;
        series::append(self.writer, lines, Vec::new(), deadline, |outcome| outcomes.push(outcome)).await;
        self.is_news |= outcomes.iter().any(|outcome| match outcome {
            Ok(appended) => matches!(appended.verdict(), Verdict::Added | Verdict::Created),
            Err(problem) => problem.status == StatusCode::GATEWAY_TIMEOUT,
        });
        outcomes.into_iter().try_for_each(|outcome| self.note(outcome, 1))
    }

    async fn append_together(&mut self, mut lines: &[Append]) -> Result<(), Box<Receipt>> {
        while !lines.is_empty() {
            let (now, later) = lines.split_at(lines.len().min(self.most_joined));
            let messages = now.iter().flat_map(|line| line.messages.iter().cloned()).collect();
            if self.append_joined(Append { messages, ..self.next_append(0) }, now.len(), 1).await? {
                lines = later;
            }
        }
        Ok(())
    }

    /// Limits count all of an append together, which the caller did not ask for. So only the refusal of no more than one
    /// `piece` is final. Says whether the `amount` is stored. If not, the next append must join less.
    async fn append_joined(
        &mut self,
        append: Append,
        amount: usize,
        piece: usize,
    ) -> Result<bool, Box<Receipt>> {
        if amount <= piece {
            self.append_one(append, amount).await?;
        } else {
            self.writer.caller.confirm().map_err(|error| refusal(error.into()))?;
            // Text is one message however much it joins, so less of it would only fall further behind a rate.
            let again = (!terms::is_json(&self.terms)).then(|| Traced::plain(append.clone()));
            let mut outcome = self.writer.client.try_append(self.writer.channel, append).await;
            if let Some(again) = again
                && outcome.as_ref().is_err_and(|failure| failure.error().retry_after.is_some())
            {
                outcome = Box::pin(self.writer.go_on(again, outcome)).await;
            }
            match outcome {
                Err(Failure::Refused(error)) if error.code() != Code::Unavailable => {
                    self.most_joined = amount / 2;
                    return Ok(false);
                }
                outcome => self.note(outcome.map_err(Problem::from), amount)?,
            }
        }
        self.most_joined = STEP_BYTES.min(self.most_joined + self.most_joined.div_ceil(4));
        Ok(true)
    }

    /// `amount` is how many lines or bytes the append stores.
    async fn append_one(&mut self, append: Append, amount: usize) -> Result<(), Box<Receipt>> {
        self.writer.caller.confirm().map_err(|error| refusal(error.into()))?;
        let outcome = self.writer.append(Traced::plain(append)).await;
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
