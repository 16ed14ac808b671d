//! Tells a repeated turn from a different one that has its id.
//!
//! Values are compared, and not their spelling, since an export escapes some characters and a line may have been parsed
//! and written again.

use std::collections::{BTreeMap, BTreeSet};

use runnel_client_core::Outcome;
use runnel_proto::Position;
use serde::de::{Deserialize, Deserializer, Error, Visitor};
use serde_json::value::RawValue;

use super::line::Finished;
use crate::conversation::load::Archive;
use crate::conversation::view::Cursor;
use crate::conversation::{Conversation, Want};
use crate::transcript::{ARCHIVED_IDS, Answer, Hashes, Part, Turn};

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
    } else if let Some((one, other)) = both::<i128>(one, other) {
        one == other
    } else {
        one.parse::<f64>().is_ok_and(|one| other.parse() == Ok(one))
    }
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
    pub fn repeats_line(&self, earlier: &Finished) -> bool {
        is_same_value(self.content.get(), earlier.content.get())
            && is_same_answer(&self.answer, &earlier.answer)
    }

    /// A message that was also sent here, as after a failover, has an answer of its own.
    fn repeats(&self, stored: &Turn) -> bool {
        is_same_value(self.content.get(), stored.content.get())
            && (!stored.is_imported || is_same_answer(&self.answer, &stored.answer))
    }
}

impl Conversation {
    /// The ids of those turns that differ from the stored ones. A trimmed turn has left nothing to differ from.
    pub(super) async fn differing<'a>(
        &self,
        mut unseen: BTreeMap<&'a str, &Finished>,
        archives: &[Archive],
    ) -> Outcome<BTreeSet<&'a str>> {
        let (mut stored, mut differing) = (Conversation::new(&self.topic, &self.name), BTreeSet::new());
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
                    differing.extend(line.filter(|(_, line)| !line.repeats(turn)).map(|(id, _)| id));
                }
            }
            if stored.has(Want::All) {
                break;
            }
        }
        Ok(differing)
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
