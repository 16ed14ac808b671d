//! One line of an export.

use std::collections::{BTreeMap, BTreeSet};

use runnel_client_core::Outcome;
use runnel_proto::Code;
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::conversation::Conversation;
use crate::io::refused;
use crate::json::{Json, Object, from_line, to_line};
use crate::topic::{check_conversation, check_label};
use crate::transcript::{Answer, Begun, Origin, Part, Place, Reason, Resumed, Status, Turn, Usage};

/// From 1973 to 5138. A time outside these is in seconds or in microseconds.
const MILLISECONDS: std::ops::Range<u64> = 100_000_000_000..100_000_000_000_000;
/// A turn that was read has these too, and they say nothing of a finished one.
const IGNORED: [&str; 5] = ["cursor", "until", "wait", "stopping", "lacks_results"];

/// A line without one of these says nothing of it.
const WITH_DEFAULTS: [&str; 5] = ["status", "attempt", "created_at", "started_at", "ended_at"];

pub enum Line {
    Turn(Box<Finished>),
    /// The source has nothing before the turn with this id and this `created_at`.
    Trimmed(String, u64),
    Deleted,
}

/// A turn to import. The fields are those of [`Turn`].
pub struct Finished {
    pub id: String,
    /// Absent for the previous turn.
    pub parent: Option<Option<String>>,
    /// Whether the parent need not be there, as after a trim.
    pub may_lack_parent: bool,
    pub content: Json,
    pub status: Status,
    pub answer: Answer,
    pub resumed: Option<Resumed>,
    pub replies: BTreeMap<String, Json>,
    pub begun: Vec<Begun>,
    pub results: BTreeMap<String, Json>,
    pub usage: Usage,
    pub error: Option<Reason>,
    pub origin: Origin,
    pub title: Option<String>,
    /// The turn before it in a follower's source, which the conversation must have.
    pub follows: Option<String>,
    /// Which of [`WITH_DEFAULTS`] the line has.
    pub given: BTreeSet<&'static str>,
}

pub fn deleted(name: &str, place: Place) -> String {
    to_line(Object::of_type("deleted").with("conversation", name).with("place", place).finish())
}

pub fn trimmed(name: &str, oldest: &Turn, place: Place) -> String {
    let line = Object::of_type("trimmed").with("conversation", name).with("place", place);
    to_line(line.with("id", &oldest.id).with("created_at", oldest.created_at).finish())
}

/// What a turn's line says besides the turn.
pub struct Setting<'a> {
    pub may_lack_parent: bool,
    pub title: Option<&'a str>,
    /// Only a follower's lines have these.
    pub place: Option<Place>,
    pub follows: Option<&'a str>,
}

pub fn of_turn(conversation: &Conversation, turn: &Turn, setting: Setting) -> String {
    let Setting { may_lack_parent, title, place, follows } = setting;
    let parts = &*conversation.visible_parts(turn);
    let line = (Object::of_type("turn").with("conversation", &conversation.name))
        .with_some("place", place)
        .with_some("follows", follows)
        .with_some("title", title)
        .with("id", &turn.id)
        .with("parent", &turn.parent)
        .with_flag("may_lack_parent", may_lack_parent)
        .with_raw("content", &[turn.content.get()])
        .with("status", turn.status)
        .with_text_of(parts);
    let line = if parts.iter().all(Part::is_plain) { line } else { line.with_answer(parts) };
    let lacks_results = conversation.transcript.lacks_results
        && (!turn.begun.is_empty() || parts.iter().any(|part| part.result_step().is_some()));
    let line = line
        .with("attempt", turn.attempt)
        .with_some("resumed", turn.resumed)
        .with_some("replies", Some(&turn.replies).filter(|it| !it.is_empty()))
        .with_some("steps", Some(&turn.begun).filter(|it| !it.is_empty()))
        .with_some("results", Some(&turn.steps).filter(|it| !it.is_empty()))
        .with("usage", &turn.usage)
        .with_some("error", turn.error.as_ref())
        .with("created_at", turn.created_at)
        .with("started_at", turn.started_at)
        .with("ended_at", turn.ended_at);
    // The command line finds this at a line's end.
    to_line(line.with_flag("lacks_results", lacks_results).finish())
}

/// The fields that have yet to be taken.
struct Unread<'a>(BTreeMap<String, &'a RawValue>);

fn bad<T>(why: impl Into<String>) -> Outcome<T> {
    Err(refused(Code::BadRequest, why))
}

fn cause(error: &serde_json::Error) -> String {
    let text = error.to_string();
    text.rsplit_once(" at line").map_or(&*text, |it| it.0).into()
}

impl<'a> Unread<'a> {
    fn take_nullable<T: Deserialize<'a>>(&mut self, name: &str) -> Outcome<Option<T>> {
        let value = self.0.remove(name).map(|raw| serde_json::from_str(raw.get())).transpose();
        value.or_else(|error| bad(format!("`{name}`: {}", cause(&error))))
    }

    /// Null counts as absent.
    fn take<T: Deserialize<'a>>(&mut self, name: &str) -> Outcome<Option<T>> {
        self.take_nullable(name).map(Option::flatten)
    }

    fn require<T: Deserialize<'a>>(&mut self, name: &str) -> Outcome<T> {
        self.take_nullable(name)?.map_or_else(|| bad(format!("`{name}` is missing")), Ok)
    }

    fn take_time(&mut self, name: &str) -> Outcome<Option<u64>> {
        match self.take::<u64>(name) {
            Ok(time) if time.is_none_or(|time| MILLISECONDS.contains(&time)) => Ok(time),
            _ => bad(format!("`{name}` must be whole milliseconds since 1970, such as 1700000000000")),
        }
    }

    /// A handler's history has private results in its parts, and those move to `results`.
    fn take_answer(&mut self, results: &mut BTreeMap<String, Json>) -> Outcome<Answer> {
        let text = self.take::<&RawValue>("text")?;
        if text.is_some_and(|text| !text.get().starts_with('"')) {
            return bad("`text` must be a string");
        }
        let mut answer = Answer::default();
        for part in self.take::<Vec<&RawValue>>("parts")?.unwrap_or_else(|| Vec::from_iter(text)) {
            let Some(mut part) = Part::parse(part.get()) else {
                return bad("each of `parts` must be a string, or an object with a `type`");
            };
            if let Some((step, result)) = part.result_step().and_then(|step| Some((step, part.result()?))) {
                results.entry(step).or_insert(result);
                part = part.with_result(&Json::null());
            }
            answer.push(part);
        }
        let own = format!("\"{}\"", String::from_iter(answer.parts().iter().filter_map(Part::visible_text)));
        let decoded = |json: &str| serde_json::from_str::<String>(json).map_err(|_| json.to_owned());
        if text.is_some_and(|text| text.get() != own && decoded(text.get()) != decoded(&own)) {
            return bad("`text` differs from the text of `parts`; give only one of them");
        }
        Ok(answer)
    }

    fn take_origin(&mut self, now: u64) -> Outcome<Origin> {
        let (created_at, started_at, ended_at) =
            (self.take_time("created_at")?, self.take_time("started_at")?, self.take_time("ended_at")?);
        let (created_at, attempt) =
            (created_at.or(started_at).or(ended_at).unwrap_or(now), self.take("attempt")?.unwrap_or(1));
        let started_at = started_at.or((attempt > 0).then_some(created_at));
        Ok(Origin {
            attempt,
            created_at,
            started_at,
            ended_at: ended_at.or(started_at).unwrap_or(created_at),
        })
    }

    fn take_turn(&mut self, now: u64) -> Outcome<Finished> {
        let given =
            WITH_DEFAULTS.into_iter().filter(|&name| self.0.get(name).is_some_and(|it| it.get() != "null"));
        let given = given.collect();
        let status = match self.take("status").map(|it| it.unwrap_or(Status::Completed)) {
            Ok(it @ (Status::Completed | Status::Stopped | Status::Interrupted | Status::Failed)) => it,
            _ => return bad("`status` must be completed, stopped, interrupted or failed"),
        };
        let title = self.take::<String>("title")?.filter(|title| !title.is_empty());
        title.iter().try_for_each(|title| check_label("a title", title))?;
        for name in IGNORED {
            self.0.remove(name);
        }
        let mut results = self.take("results")?.unwrap_or_default();
        Ok(Finished {
            id: self.require("id")?,
            parent: self.take_nullable("parent")?,
            may_lack_parent: self.take("may_lack_parent")?.unwrap_or(false),
            content: self.require("content")?,
            status,
            answer: self.take_answer(&mut results)?,
            resumed: self.take("resumed")?,
            replies: self.take("replies")?.unwrap_or_default(),
            begun: self.take("steps")?.unwrap_or_default(),
            results,
            usage: self.take("usage")?.unwrap_or_default(),
            error: self.take("error")?,
            origin: self.take_origin(now)?,
            title,
            follows: self.take("follows")?,
            given,
        })
    }
}

/// Gives the line with its conversation's name and its place, or nothing if it is blank. A turn without times is of `now`.
pub fn parse(text: &str, now: u64) -> Outcome<Option<(String, Option<Place>, Line)>> {
    // Files that have been joined have a byte-order mark at the start of each.
    let text = text.trim_start_matches('\u{feff}');
    if text.trim().is_empty() {
        return Ok(None);
    }
    let text = from_line(text);
    let mut fields = Unread(serde_json::from_str(&text).or_else(|error| {
        bad(format!("each line must be one JSON object: {} at column {}", cause(&error), error.column()))
    })?);
    let name: String = fields.require("conversation")?;
    check_conversation(&name)?;
    let place = fields.take("place")?;
    let line = match fields.take::<String>("type")?.as_deref() {
        None | Some("turn") => Line::Turn(Box::new(fields.take_turn(now)?)),
        Some("trimmed") => Line::Trimmed(fields.require("id")?, fields.require("created_at")?),
        Some("deleted") => Line::Deleted,
        Some(_) => return bad("`type` must be turn, trimmed or deleted"),
    };
    match fields.0.keys().next() {
        Some(unknown) => bad(format!("the field {unknown:?} is unknown, and would be lost")),
        None => Ok(Some((name, place, line))),
    }
}
