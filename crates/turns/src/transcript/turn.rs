//! One message and its answer.

use std::borrow::Cow;
use std::collections::BTreeMap;

use runnel_proto::wire::Message;
use serde::{Deserialize, Serialize};

use super::{Answer, Mark, Part};
use crate::gaps::{Gaps, Since};
use crate::json::{Fields, Json};

/// A conversation's size estimates what a reader keeps in memory. Beyond their bytes, it counts this much for each
/// parsed JSON value, and for each turn.
pub(super) const VALUE_BYTES: usize = 64;
pub(super) const TURN_BYTES: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Queued,
    Running,
    Postponed,
    Waiting,
    Completed,
    Stopped,
    Interrupted,
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resumed {
    Continued,
    Restarted,
}

/// The question that a waiting turn has put to a person.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    pub name: String,
    pub prompt: Json,
}

/// A step that may have had its effect. Readers are shown these if its turn is cut short.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Begun {
    pub name: String,
    /// Whether its result was stored.
    pub done: bool,
}

/// What an imported turn's `end` says in place of its records' own count and times.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Origin {
    pub attempt: u32,
    pub created_at: u64,
    pub started_at: Option<u64>,
    pub ended_at: u64,
}

/// Why a turn has failed, in words that its readers may see.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reason {
    pub code: String,
    pub message: String,
}

impl Reason {
    pub fn new(code: &str, message: impl Into<String>) -> Reason {
        Reason { code: code.into(), message: message.into() }
    }

    pub fn skipped() -> Reason {
        Reason::new("skipped", "an operator has skipped the turn")
    }
}

/// A time of the cluster, and how far that is ahead of the time of day after fast clocks have been set right.
#[derive(Clone, Copy)]
pub struct Moment {
    pub time: u64,
    pub lead: u64,
    /// See [`Turn::put_off`].
    pub put_off: u64,
}

/// How often a turn whose time of day has come by the cluster's time asks whether most clocks have reached it too.
const LEAD_RECHECK_MILLIS: u64 = 60_000;

pub type Usage = BTreeMap<String, serde_json::Number>;

#[derive(Clone, Debug, PartialEq)]
pub struct Turn {
    /// That of its message.
    pub seq: u64,
    pub id: String,
    pub parent: Option<String>,
    pub content: Json,
    /// Whether its first `start` has a copy of the content, so that it can do without its message.
    pub is_repeated: bool,
    /// Whether its sender has looked its id up among those of all earlier turns, or has just drawn it.
    pub is_checked: bool,
    /// Whether it is to stop the turns before it. Its start clears this.
    pub interrupts: bool,
    pub headers: BTreeMap<String, String>,
    /// What its message has added to the conversation's size.
    pub size: u64,
    pub status: Status,
    /// The status that a running turn, or one in doubt, is to end with, once it has been stopped or skipped.
    pub halt: Option<Status>,
    pub answer: Answer,
    /// How much of the answer is in the conversation's own records. The rest is only in an output.
    pub recorded: Mark,
    /// The longest answer that a takeover has cut off since the turn last waited, or was postponed with another answer.
    pub cut_off: Option<Answer>,
    pub attempt: u32,
    /// For each count of failures at which it has run as a suspect, how often another turn shared its server.
    pub company: BTreeMap<u32, u32>,
    pub resumed: Option<Resumed>,
    pub until: Option<u64>,
    /// Whether `until` is a time of day that the handler has given, and not the end of a span.
    pub is_time_of_day: bool,
    /// The shard's clock when `until` was chosen.
    pub since: Since,
    /// The date of the record that has set `until`.
    pub paused_at: u64,
    pub wait: Option<Wait>,
    /// A wait that has timed out has null.
    pub replies: BTreeMap<String, Json>,
    /// A finished turn keeps only those that its parts name.
    pub steps: BTreeMap<String, Json>,
    /// Every step that was let begin, in order. A completed turn keeps none.
    pub begun: Vec<Begun>,
    pub usage: Usage,
    /// How many of the running attempt's additions `usage` includes.
    pub usage_version: u64,
    /// Once the running attempt has said that it has lost its loan: whether it has yet to store its last usage.
    pub awaits_usage: Option<bool>,
    pub error: Option<Reason>,
    pub created_at: u64,
    pub started_at: Option<u64>,
    pub ended_at: Option<u64>,
    /// Whether it has run elsewhere, so that the feed says nothing of it.
    pub is_imported: bool,
    /// Whether an import has stored its message, and not yet its `end`. If anything else ends it, it is removed.
    pub is_importing: bool,
}

/// What a turn has of its message besides the user's words. The fields are those of [`Turn`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Envelope {
    pub seq: u64,
    id: String,
    parent: Option<String>,
    pub size: u64,
    created_at: u64,
}

pub fn size_of_message(content: &Json, stored_bytes: usize) -> u64 {
    (stored_bytes + TURN_BYTES + VALUE_BYTES * content.values()) as u64
}

impl Turn {
    /// Gives nothing for a message that every reader ignores. `previous` is its parent, unless it names one.
    pub(super) fn of(message: &Message, record: &Fields, previous: Option<String>) -> Option<Turn> {
        let content = if record.raw("content").is_some() { record.get("content")? } else { Json::null() };
        let header_bytes: usize = message.headers.iter().map(|header| header.value.len()).sum();
        let headers =
            message.headers.iter().map(|it| (it.name.clone(), String::from_utf8_lossy(&it.value).into()));
        let envelope = Envelope {
            seq: message.position?.seq,
            id: record.get("id")?,
            parent: record.get("parent").unwrap_or(previous),
            size: size_of_message(&content, message.body.len() + header_bytes),
            created_at: message.time,
        };
        let is_checked = record.is_true("checked") || record.is_true("new");
        let interrupts = record.is_true("interrupt");
        Some(Turn {
            content,
            is_checked,
            interrupts,
            is_importing: record.is_true("importing"),
            headers: headers.collect(),
            ..Turn::without_content(envelope)
        })
    }

    pub(super) fn envelope(&self) -> Envelope {
        let Turn { seq, size, created_at, .. } = *self;
        Envelope { seq, id: self.id.clone(), parent: self.parent.clone(), size, created_at }
    }

    pub(super) fn without_content(Envelope { seq, id, parent, size, created_at }: Envelope) -> Turn {
        Turn {
            seq,
            id,
            parent,
            size,
            content: Json::null(),
            is_repeated: false,
            is_checked: false,
            interrupts: false,
            headers: BTreeMap::new(),
            status: Status::Queued,
            halt: None,
            answer: Answer::default(),
            recorded: Mark::default(),
            cut_off: None,
            attempt: 0,
            company: BTreeMap::new(),
            resumed: None,
            until: None,
            is_time_of_day: false,
            since: Since::default(),
            paused_at: 0,
            wait: None,
            replies: BTreeMap::new(),
            steps: BTreeMap::new(),
            begun: Vec::new(),
            usage: Usage::new(),
            usage_version: 0,
            awaits_usage: None,
            error: None,
            created_at,
            started_at: None,
            ended_at: None,
            is_imported: false,
            is_importing: false,
        }
    }

    /// Takes an attempt's word on what becomes of the earlier attempts' answer.
    pub fn resume(&mut self, resumed: Resumed) {
        self.resumed = Some(resumed);
        if resumed == Resumed::Restarted {
            (self.answer, self.recorded) = Default::default();
        }
    }

    pub(super) fn note_step(&mut self, name: String, done: bool) {
        match self.begun.iter_mut().rev().find(|step| step.name == name) {
            Some(step) => step.done |= done,
            None => self.begun.push(Begun { name, done }),
        }
    }

    /// Frees the names of a completed turn's steps, and gives the size of any other's.
    pub(super) fn keep_begun_if_cut_short(&mut self) -> usize {
        if self.status == Status::Completed {
            self.begun = Vec::new();
        }
        self.begun.iter().map(|step| step.name.len() + VALUE_BYTES).sum()
    }

    /// Frees the steps that no part names, and gives the size of the others.
    pub(super) fn keep_only_results(&mut self) -> usize {
        let names = self.answer.parts().iter().filter_map(Part::result_step);
        self.steps = names.filter_map(|name| self.steps.remove_entry(&name)).collect();
        self.steps.values().map(|result| result.get().len()).sum()
    }

    /// The turn as a handler sees it, with the results that its parts leave to steps.
    pub fn with_results(&self) -> Cow<'_, Turn> {
        if self.steps.is_empty() {
            return Cow::Borrowed(self);
        }
        let mut answer = Answer::default();
        for part in self.answer.parts() {
            let result = part.result_step().and_then(|name| self.steps.get(&name));
            answer.push(result.map_or_else(|| part.clone(), |result| part.with_result(result)));
        }
        Cow::Owned(Turn { answer, ..self.clone() })
    }

    pub(super) fn note_company(&mut self, failures: u32, is_shared: bool) {
        *self.company.entry(failures).or_default() += u32::from(is_shared);
    }

    /// Takes the usage so far from a step or from a record of the output, which are read in no fixed order.
    pub fn take_usage(&mut self, record: &Fields) {
        let version = record.get("usage_version").unwrap_or(0);
        if let Some(usage) = record.get("usage").filter(|_| version >= self.usage_version) {
            (self.usage, self.usage_version) = (usage, version);
        }
    }

    /// How many milliseconds remain until a postponed or waiting turn is due. It is 0 for any other turn.
    pub fn delay(&self, Moment { time, lead, put_off }: Moment) -> u64 {
        let now = time.saturating_sub(if self.is_time_of_day { lead.max(put_off) } else { put_off });
        self.until.map_or(0, |until| until.saturating_sub(now))
    }

    /// By how many milliseconds its shard's gaps put `until` off. A timeout discards a reply, so even one at a time of day
    /// keeps what was left of it. Only a postponement until a time goes by the clocks alone.
    pub fn put_off(&self, gaps: &Gaps) -> u64 {
        if self.until.is_none() || self.is_time_of_day && self.status != Status::Waiting {
            return 0;
        }
        // `since` allows for the doubt of its own time already, which must not count twice.
        let skipped = gaps.put_off(self.since.time.min(self.paused_at)).saturating_sub(self.since.time);
        skipped.saturating_add(if self.is_time_of_day { gaps.kept_lead(self.since) } else { 0 })
    }

    /// For how long to suspend its conversation. A lead can end at any time, so a turn that waits only for that looks again.
    pub fn suspension(&self, now: Moment) -> u64 {
        self.delay(now).min(self.delay(Moment { lead: 0, ..now }).max(LEAD_RECHECK_MILLIS))
    }
}
