//! Tells a repeated turn from a different one that has its id. A line is a repeat only if that turn has all that it has.
//!
//! Values are compared, and not their spelling, since an export escapes some characters and a line may have been parsed
//! and written again.

use std::collections::{BTreeMap, BTreeSet};

use runnel_client_core::Outcome;
use runnel_proto::Position;
use serde::Serialize;
use serde::de::{Deserialize, Deserializer, Error, Visitor};
use serde_json::value::RawValue;

use super::line::Finished;
use crate::conversation::load::Archive;
use crate::conversation::view::Cursor;
use crate::conversation::{Conversation, Want};
use crate::json::{Json, encode};
use crate::transcript::{ARCHIVED_IDS, Answer, Hashes, Origin, Part, Status, Turn};

/// So many digits tell any two 64-bit floats apart.
const FLOAT_DIGITS: usize = 17;

/// A decoded string. It is bytes, since it may have half of a surrogate pair.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Text(Vec<u8>);

impl<'de> Deserialize<'de> for Text {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Text, D::Error> {
        struct Bytes;
        impl Visitor<'_> for Bytes {
            type Value = Text;

            fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                formatter.write_str("a string")
            }

            fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<Text, E> {
                Ok(Text(bytes.into()))
            }
        }
        deserializer.deserialize_bytes(Bytes)
    }
}

fn both<'a, T: Deserialize<'a>>(one: &'a str, other: &'a str) -> Option<(T, T)> {
    Some((serde_json::from_str(one).ok()?, serde_json::from_str(other).ok()?))
}

/// `one` is the line's.
fn is_same_value(one: &str, other: &str) -> bool {
    if one == other {
        true
    } else if let Some((one, other)) = both::<Text>(one, other) {
        one == other
    } else if let Some((one, other)) = both::<Vec<&RawValue>>(one, other) {
        one.len() == other.len() && one.iter().zip(other).all(|(a, b)| is_same_value(a.get(), b.get()))
    } else if let Some((one, other)) = both::<BTreeMap<Text, &RawValue>>(one, other) {
        one.keys().eq(other.keys())
            && one.values().zip(other.values()).all(|(a, b)| is_same_value(a.get(), b.get()))
    } else {
        // A line that has been parsed and written again may have rounded a number, and then has nothing of its own.
        let is_whole = |number: &str| !number.contains(['.', 'e', 'E']);
        let is_rounded = digits(one).len() <= FLOAT_DIGITS && !(is_whole(one) && is_whole(other));
        one.parse::<f64>().is_ok_and(|one| other.parse() == Ok(one))
            && (is_rounded || digits(one) == digits(other))
    }
}

/// A number's significant digits.
fn digits(number: &str) -> String {
    let digits = number.chars().take_while(|it| !matches!(it, 'e' | 'E')).filter(char::is_ascii_digit);
    String::from_iter(digits).trim_matches('0').into()
}

fn is_within<T: Serialize>(some: &BTreeMap<String, T>, all: &BTreeMap<String, T>) -> bool {
    some.iter()
        .all(|(name, one)| all.get(name).is_some_and(|other| is_same_value(&encode(one), &encode(other))))
}

/// AG-UI's events are left out, since one export may hide those that another shows.
fn is_same_answer(one: &Answer, other: &Answer) -> bool {
    let json = |answer: &Answer| {
        let parts = answer.parts().iter().filter(|part| !part.is_ag_ui());
        format!("[{}]", Vec::from_iter(parts.map(Part::to_json)).join(","))
    };
    one == other || is_same_value(&json(one), &json(other))
}

impl Finished {
    /// The first field in which another turn with its id lacks what it has.
    pub fn beyond(&self, other: &Finished) -> Option<&'static str> {
        let (own, origin) = (self.origin, other.origin);
        let is_unsaid = |name| !self.given.contains(name);
        // A finished turn keeps only the results that its parts name, and a completed one no steps.
        let named = self.answer.parts().iter().filter_map(Part::result_step);
        let results = named.filter_map(|name| Some((name.clone(), self.results.get(&name)?.clone())));
        let results = BTreeMap::from_iter(results.filter(|(_, result)| *result != Json::null()));
        let has_steps = self
            .begun
            .iter()
            .all(|step| other.begun.iter().any(|it| it.name == step.name && it.done >= step.done));
        let fields = [
            ("content", is_same_value(self.content.get(), other.content.get())),
            ("text", is_same_answer(&self.answer, &other.answer)),
            ("status", is_unsaid("status") || self.status == other.status),
            ("parent", self.parent.is_none() || self.parent == other.parent),
            ("results", is_within(&results, &other.results)),
            ("replies", is_within(&self.replies, &other.replies)),
            ("usage", is_within(&self.usage, &other.usage)),
            ("steps", has_steps || other.status == Status::Completed),
            ("error", self.error.is_none() || self.error == other.error),
            ("resumed", self.resumed.is_none() || self.resumed == other.resumed),
            ("attempt", is_unsaid("attempt") || own.attempt == origin.attempt),
            ("created_at", is_unsaid("created_at") || own.created_at == origin.created_at),
            ("started_at", is_unsaid("started_at") || own.started_at == origin.started_at),
            ("ended_at", is_unsaid("ended_at") || own.ended_at == origin.ended_at),
        ];
        fields.into_iter().find(|(_, is_there)| !is_there).map(|(name, _)| name)
    }

    /// A message that was also sent here, as after a failover, has an answer of its own.
    fn beyond_stored(&self, stored: &Turn) -> Option<&'static str> {
        if !stored.is_imported {
            return (!is_same_value(self.content.get(), stored.content.get())).then_some("content");
        }
        let Turn { attempt, created_at, started_at, ended_at, status, resumed, .. } = *stored;
        self.beyond(&Finished {
            id: stored.id.clone(),
            parent: Some(stored.parent.clone()),
            may_lack_parent: false,
            content: stored.content.clone(),
            status,
            answer: stored.answer.clone(),
            resumed,
            replies: stored.replies.clone(),
            begun: stored.begun.clone(),
            results: stored.steps.clone(),
            usage: stored.usage.clone(),
            error: stored.error.clone(),
            origin: Origin { attempt, created_at, started_at, ended_at: ended_at.unwrap_or(created_at) },
            title: None,
            follows: None,
            given: BTreeSet::new(),
        })
    }
}

/// The lines whose ids a conversation knows, and that are no repeats.
#[derive(Default)]
pub(super) struct Strangers<'a> {
    /// By id, the field in which each has what the stored turn lacks.
    pub differing: BTreeMap<&'a str, &'static str>,
    /// The ids that only an earlier release's checkpoint has, since their half-imported turns were dropped.
    pub dropped: BTreeSet<&'a str>,
}

impl Conversation {
    /// A trimmed turn has left nothing to differ from.
    pub(super) async fn strangers<'a>(
        &self,
        mut unseen: BTreeMap<&'a str, &Finished>,
        archives: &[Archive],
    ) -> Outcome<Strangers<'a>> {
        let (mut stored, mut found) = (Conversation::new(&self.topic, &self.name), Strangers::default());
        let count = unseen.len() as u64;
        // A long conversation's lines come in many batches, and each must read only its own stretch.
        let wants = match self.end_of_stretch(unseen.keys().copied(), archives) {
            Some(end) => [Want::Before(end, count + ARCHIVED_IDS as u64), Want::Before(end, u64::MAX)],
            None => [Want::Last(count), Want::All],
        };
        for want in wants {
            if unseen.is_empty() {
                break;
            }
            stored.load_afresh(want).await?;
            for turn in stored.transcript.turns.values() {
                if unseen.contains_key(&*turn.id) && !stored.is_duplicate(turn).await? {
                    let line = unseen.remove_entry(&*turn.id);
                    found.differing.extend(line.and_then(|(id, line)| Some((id, line.beyond_stored(turn)?))));
                }
            }
            if stored.has(Want::All) {
                let (transcript, summary) = (&stored.transcript, &stored.transcript.summary);
                let is_dropped = |id: &&str| {
                    let is_forgotten =
                        !transcript.knows(id) && !archives.iter().any(|it| it.ids.contains(id));
                    transcript.position == self.transcript.position
                        && summary.duplicates > 0
                        && (is_forgotten || summary.trim.is_none() && summary.original.is_none())
                };
                found.dropped.extend(unseen.into_keys().filter(is_dropped));
                break;
            }
        }
        Ok(found)
    }

    /// A place before which all these turns' messages lie, if archives have all their ids.
    fn end_of_stretch<'a>(&self, ids: impl Iterator<Item = &'a str>, archives: &[Archive]) -> Option<Cursor> {
        let mut left = BTreeSet::from_iter(ids.map(Hashes::of));
        let mut end = 0;
        for archive in archives {
            archive.ids.remove_from(&mut left);
            end = end.max(archive.before);
            if left.is_empty() {
                let position = Position::new(self.transcript.position.life, end);
                return Some(Cursor { generation: self.generation, position });
            }
        }
        None
    }
}
