//! What a handler has done in one attempt. The host adds to it, and the attempt's worker stores it.

use std::collections::{BTreeMap, VecDeque};

use futures_channel::oneshot;
use runnel_client_core::Outcome;
use runnel_proto::name::PRIVATE_HEADER;
use runnel_proto::{Code, Error};
use serde::Deserialize;
use serde_json::Number;
use serde_json::value::RawValue;

use super::pieces::Pieces;
use crate::gaps::Since;
use crate::io::refused;
use crate::json::{Json, MAX_DEPTH, Object, encode};
use crate::topic::check_label;
use crate::transcript::{Answer, Mark, Part, Reason, Resumed, Status, Turn, Usage, Wait};
use crate::watched::Watched;

/// A worker and each watcher hold a running answer in memory. This is enough for 100,000 parts of 300 bytes.
const MAX_ANSWER_BYTES: usize = 32 << 20;
/// What a record with a piece of an answer needs for its other fields, apart from the usage.
const PIECE_OVERHEAD: usize = 112;
const MAX_USAGE_BYTES: usize = 4 << 10;
const MAX_REASON_BYTES: usize = 1 << 10;

/// What a host says of an attempt, besides its chunks.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Note {
    /// The earlier attempts' answer is to be kept.
    Resume,
    Usage(Usage),
    /// Answered once the broker has confirmed that the worker still has its loan, and has stored the step's `begin`.
    BeginStep(String),
    /// Answered once the result is stored.
    EndStep {
        name: String,
        result: Json,
        /// For a handler whose other notes take another path, and may come later.
        usage: Option<Usage>,
    },
    /// Ends the attempt, and has its handler cancelled.
    Wait {
        wait: Wait,
        until: Due,
    },
    /// The handler has returned or raised. This or `Died` is always the last note.
    Done(Ending),
    /// A handler in another process has died, for this reason. That counts as a failure of the loan.
    Died(String),
}

/// When a postponed or waiting turn is due, in milliseconds. A host's clock may be wrong, so it passes a span on as it is.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Due {
    At(u64),
    After(u64),
}

#[derive(Clone, Deserialize)]
pub struct Ending {
    pub status: Status,
    until: Option<Due>,
    wait: Option<Wait>,
    error: Option<Reason>,
}

impl Ending {
    /// For a turn that has been stopped or skipped.
    pub fn halted(status: Status) -> Ending {
        Ending { status, until: None, wait: None, error: (status == Status::Failed).then(Reason::skipped) }
    }

    pub fn is_timed(&self) -> bool {
        self.until.is_some()
    }

    /// The `end`, and the answer to record with it. A stop that finds a takeover's new answer still shorter than the one
    /// that was cut off keeps that one, since readers have seen it.
    pub fn to_record_of<'a>(
        &self,
        turn: &'a Turn,
        (answer, recorded): (&'a Answer, Mark),
        resumed: Option<Resumed>,
        now: Since,
    ) -> (Object, (&'a Answer, Mark)) {
        let is_stop = matches!(self.status, Status::Stopped | Status::Interrupted);
        match turn.cut_off.as_ref().filter(|earlier| is_stop && earlier.outdoes(answer)) {
            Some(earlier) => {
                (self.to_record(&turn.id, None, now).with("restores", true), (earlier, Mark::default()))
            }
            None => (self.to_record(&turn.id, resumed, now), (answer, recorded)),
        }
    }

    fn to_record(&self, id: &str, resumed: Option<Resumed>, now: Since) -> Object {
        let until = self.until.map(|due| match due {
            Due::At(time) => time,
            Due::After(span) => now.time.saturating_add(span),
        });
        (Object::of_type("end").with("id", id).with("status", self.status).with("resumed", resumed))
            .with_some("until", until)
            .with_some("since", until.and(Some(now)))
            .with_flag("time_of_day", matches!(self.until, Some(Due::At(_))))
            .with_some("wait", self.wait.as_ref())
            .with_some("error", self.error.as_ref())
    }
}

/// A record of a step, which the handler waits for.
pub enum Step {
    /// The step may run once this is stored, so readers know of every step that can have had an effect.
    Begin(Object),
    End {
        name: String,
        record: Object,
    },
}

pub struct Draft {
    id: String,
    max_record_bytes: usize,
    pub answer: Answer,
    /// How much of the answer is from earlier attempts, and how much is in them or in the output.
    pub kept: Mark,
    sent: Mark,
    wants_to_resume: bool,
    has_begun: bool,
    pub resumed: Option<Resumed>,
    unsent_resumed: Option<Resumed>,
    pub usage: Usage,
    /// How often this attempt has added to the usage.
    usage_version: u64,
    is_usage_unsent: bool,
    pub steps: VecDeque<(Step, oneshot::Sender<Outcome<()>>)>,
    /// The results that are stored, or on their way, by their steps' names.
    pub results: BTreeMap<String, Json>,
    /// How the attempt ends, once that is known. No chunk is accepted afterwards.
    pub ending: Option<Ending>,
    /// What was wrong with a chunk.
    pub problem: Option<Error>,
    pub is_handler_done: bool,
    pub cause_of_death: Option<String>,
    /// The names of the waits that have had their replies.
    replied: Vec<String>,
}

/// How many bytes of an answer fit in one record.
pub fn piece_bytes(max_record_bytes: usize) -> usize {
    max_record_bytes.saturating_sub(PIECE_OVERHEAD + usage_bytes(max_record_bytes))
}

fn usage_bytes(max_record_bytes: usize) -> usize {
    MAX_USAGE_BYTES.min(max_record_bytes / 8)
}

fn check_size(what: &str, bytes: usize, most: usize) -> Outcome<()> {
    match bytes <= most {
        true => Ok(()),
        false => Err(refused(Code::MessageTooLarge, format!("{what} may have {most} bytes at most"))),
    }
}

fn attempt_over<T>() -> Outcome<T> {
    Err(refused(Code::HoldLost, "this attempt at the turn has ended"))
}

/// Takes effect before it returns, and so in its order among the chunks.
pub fn take_note(draft: Option<Watched<Draft>>, note: Note) -> impl Future<Output = Outcome<()>> {
    let taken = draft.map_or_else(attempt_over, |draft| draft.update(|draft| draft.take_note(note)));
    async move {
        match taken? {
            Some(stored) => stored.await.unwrap_or_else(|_| attempt_over()),
            None => Ok(()),
        }
    }
}

impl Draft {
    pub fn new(turn: &Turn, max_record_bytes: usize) -> Draft {
        Draft {
            id: turn.id.clone(),
            max_record_bytes,
            answer: turn.answer.clone(),
            kept: turn.recorded,
            sent: turn.recorded,
            wants_to_resume: false,
            has_begun: false,
            resumed: None,
            unsent_resumed: None,
            usage: turn.usage.clone(),
            usage_version: 0,
            is_usage_unsent: false,
            steps: VecDeque::new(),
            results: turn.steps.clone(),
            ending: None,
            problem: None,
            is_handler_done: false,
            cause_of_death: None,
            replied: turn.replies.keys().cloned().collect(),
        }
    }

    /// A chunk that cannot be stored fails the turn.
    pub fn add_chunk(&mut self, chunk: &[u8]) {
        if self.ending.is_none()
            && let Err(failure) = self.try_chunk(chunk)
        {
            self.fail(failure.error());
        }
    }

    fn fail(&mut self, problem: &Error) {
        let code = if problem.code() == Code::MessageTooLarge { "too_large" } else { "bad_chunk" };
        self.ending.get_or_insert(Ending {
            error: Some(Reason::new(code, &problem.message)),
            ..Ending::halted(Status::Failed)
        });
        self.problem = Some(problem.clone());
    }

    fn try_chunk(&mut self, chunk: &[u8]) -> Outcome<()> {
        let part = serde_json::from_slice::<&RawValue>(chunk).ok().and_then(|json| Part::parse(json.get()));
        let part = part.ok_or_else(|| {
            let rule = format!("a handler must yield strings, or objects with a `type` that are nested {MAX_DEPTH} deep at most");
            refused(Code::BadRequest, rule)
        })?;
        let part = if part.result_step().is_some() { part.with_result(&Json::null()) } else { part }.vetted();
        check_size("a part without its `text`", part.least_bytes(), piece_bytes(self.max_record_bytes))?;
        self.begin();
        let before = self.answer.mark();
        self.answer.push(part);
        check_size("an answer", self.answer.bytes(), MAX_ANSWER_BYTES)
            .inspect_err(|_| self.answer.truncate(before))
    }

    /// Decides what becomes of the earlier attempts' answer.
    fn begin(&mut self) {
        if !std::mem::replace(&mut self.has_begun, true) && !self.answer.parts().is_empty() {
            self.resumed = Some(if self.wants_to_resume { Resumed::Continued } else { Resumed::Restarted });
            self.unsent_resumed = self.resumed;
            if !self.wants_to_resume {
                (self.answer, self.kept, self.sent) = Default::default();
            }
        }
    }

    fn take_note(&mut self, note: Note) -> Outcome<Option<oneshot::Receiver<Outcome<()>>>> {
        self.is_handler_done |= matches!(note, Note::Done(_) | Note::Died(_));
        match note {
            // A cancelled handler may add to it while it cleans up.
            Note::Usage(more) => self.add_usage(more)?,
            _ if self.ending.is_some() => return attempt_over(),
            Note::Resume => self.wants_to_resume = true,
            Note::BeginStep(name) if self.results.contains_key(&name) => {
                return Err(refused(Code::BadRequest, format!("the step {name:?} has a result already")));
            }
            Note::BeginStep(name) => {
                check_label("a step's name", &name)?;
                let record = Object::of_type("begin").with("id", &self.id).with("name", &name);
                return Ok(Some(self.add_step(Step::Begin(record))));
            }
            Note::EndStep { name, result, usage } => {
                if self.results.get(&name).is_some_and(|first| *first != result) {
                    return Err(refused(
                        Code::BadRequest,
                        format!("the step {name:?} has another result already"),
                    ));
                }
                let record =
                    Object::of_type("step").with("id", &self.id).with("name", &name).with("result", &result);
                let room = self.max_record_bytes.saturating_sub(PRIVATE_HEADER.len());
                check_size("a step's result, with its name,", record.bytes(), room)?;
                if let Some(usage) = usage.filter(|_| !self.results.contains_key(&name)) {
                    self.add_usage(usage)?;
                }
                // The step never runs again, so its usage waits for the output's next record only if it does not fit.
                let with_usage = self.has_added_usage().then(|| self.with_usage(record.clone()));
                let record = with_usage.filter(|it| it.bytes() <= room).unwrap_or(record);
                self.results.insert(name.clone(), result);
                return Ok(Some(self.add_step(Step::End { name, record })));
            }
            Note::Wait { wait, until } => {
                check_label("a wait's name", &wait.name)?;
                if self.replied.contains(&wait.name) {
                    return Err(refused(
                        Code::BadRequest,
                        "that wait has had its reply; give each its own name",
                    ));
                }
                check_size("a prompt", wait.prompt.get().len(), self.max_record_bytes / 2)?;
                self.ending =
                    Some(Ending { until: Some(until), wait: Some(wait), ..Ending::halted(Status::Waiting) });
            }
            Note::Died(cause) => self.cause_of_death = Some(cause),
            Note::Done(mut ending) => {
                if ending.status == Status::Completed {
                    self.begin();
                }
                let most = MAX_REASON_BYTES.min(self.max_record_bytes / 16);
                for text in ending.error.iter_mut().flat_map(|error| [&mut error.code, &mut error.message]) {
                    text.truncate(text.floor_char_boundary(most));
                }
                self.ending = Some(ending);
            }
        }
        Ok(None)
    }

    fn add_step(&mut self, step: Step) -> oneshot::Receiver<Outcome<()>> {
        let (done, stored) = oneshot::channel();
        self.steps.push_back((step, done));
        stored
    }

    fn add_usage(&mut self, more: Usage) -> Outcome<()> {
        let mut usage = self.usage.clone();
        for (name, amount) in more {
            let total = usage.entry(name).or_insert(0.into());
            let whole =
                total.as_i64().zip(amount.as_i64()).and_then(|(total, amount)| total.checked_add(amount));
            let sum =
                whole.map(Number::from).or_else(|| Number::from_f64(total.as_f64()? + amount.as_f64()?));
            *total = sum.unwrap_or(amount);
        }
        // The host does not wait for this note, so a refusal would go unseen.
        check_size("a turn's usage", encode(&usage).len(), usage_bytes(self.max_record_bytes))
            .inspect_err(|failure| self.fail(failure.error()))?;
        (self.usage, self.is_usage_unsent) = (usage, true);
        self.usage_version += 1;
        Ok(())
    }

    fn with_usage(&self, record: Object) -> Object {
        record.with("usage", &self.usage).with("usage_version", self.usage_version)
    }

    pub fn has_added_usage(&self) -> bool {
        self.usage_version > 0
    }

    pub fn usage_record(&self) -> Object {
        self.with_usage(Object::of_type("usage").with("id", &self.id))
    }

    pub fn has_news(&self) -> bool {
        self.ending.is_some()
            || self.is_usage_unsent
            || self.unsent_resumed.is_some()
            || self.answer.mark() != self.sent
    }

    /// Whether any of this attempt's own chunks has been stored.
    pub fn is_streaming(&self) -> bool {
        self.sent != self.kept
    }

    /// The other fields of the output's next record, and the pieces for that one and any further ones.
    pub(super) fn take_news(&mut self) -> (Object, Pieces) {
        let sent = std::mem::replace(&mut self.sent, self.answer.mark());
        let mut first = Object::default().with_some("resumed", self.unsent_resumed.take());
        if std::mem::take(&mut self.is_usage_unsent) {
            first = self.with_usage(first);
        }
        (first, Pieces::of(&self.answer, sent, piece_bytes(self.max_record_bytes)))
    }
}
