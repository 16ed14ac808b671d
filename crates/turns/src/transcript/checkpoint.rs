//! Checkpoints, which let a reader begin near the end of a conversation and still agree with one that read it all.
//!
//! A checkpoint has the summary as of one record. Turns that were queued then are only named, because their messages
//! may be large, so a reader goes back to the oldest of those. None is taken while a turn that has started is unfinished.
//!
//! A `trim` record is a checkpoint of a moment long past, which becomes the conversation's start. It takes the messages
//! that were queued then too, as [`cuts`](super::cuts) explains.

use std::collections::BTreeSet;

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use runnel_proto::Position;
use runnel_proto::wire::Message;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::copies::Adopted;
use super::turn::{Envelope, Turn};
use super::{Original, Reason, Status, Transcript};
use crate::json::{Fields, Object};

/// A worker writes a checkpoint once so many records have come since the last.
pub const CHECKPOINT_EVERY: u64 = 24;
/// A checkpoint with this many ids becomes their archive, and later ones keep only the latest [`RECENT_IDS`] of them.
pub const ARCHIVED_IDS: usize = 512;
const RECENT_IDS: u64 = 128;

/// The hashes of some ids or keys, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Hashes(Vec<[u8; 8]>);

impl Hashes {
    pub fn of(text: &str) -> [u8; 8] {
        xxh3_64(text.as_bytes()).to_le_bytes()
    }

    /// For many look-ups.
    pub fn set_of<'a>(all: impl Iterator<Item = &'a Hashes>) -> BTreeSet<[u8; 8]> {
        all.flat_map(|it| &it.0).copied().collect()
    }

    /// Removes these from a set of hashes.
    pub fn remove_from(&self, set: &mut BTreeSet<[u8; 8]>) {
        self.0.iter().for_each(|hash| _ = set.remove(hash));
    }

    pub fn contains(&self, text: &str) -> bool {
        self.0.contains(&Hashes::of(text))
    }

    pub(super) fn count(&self) -> u64 {
        self.0.len() as u64
    }

    pub(super) fn push(&mut self, text: &str) {
        self.0.push(Hashes::of(text));
    }

    pub(super) fn remove(&mut self, text: &str) {
        let hash = Hashes::of(text);
        self.0.retain(|&it| it != hash);
    }

    /// Adds those that it lacks.
    pub fn merge(&mut self, later: impl IntoIterator<Item = Hashes>) {
        let mut known = BTreeSet::from_iter(self.0.iter().copied());
        self.0.extend(later.into_iter().flat_map(|it| it.0).filter(|&hash| known.insert(hash)));
    }

    pub fn keep_latest(&mut self, count: u64) {
        self.0.drain(..(self.0.len() as u64).saturating_sub(count) as usize);
    }
}

impl From<Hashes> for String {
    fn from(hashes: Hashes) -> String {
        BASE64.encode(hashes.0.as_flattened())
    }
}

impl TryFrom<String> for Hashes {
    type Error = base64::DecodeError;

    fn try_from(text: String) -> Result<Hashes, Self::Error> {
        Ok(Hashes(BASE64.decode(text)?.as_chunks().0.to_vec()))
    }
}

/// What later records and writers need to know of all earlier records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Summary {
    /// How many turns there have been, and the size of their messages and finished answers. Both include trimmed turns.
    pub count: u64,
    pub size: u64,
    /// How many turns have been dropped as duplicates, or as half imported.
    pub duplicates: u64,
    pub last_id: Option<String>,
    /// The time of the latest message. It is 0 in the checkpoints of a6452b6b.
    pub last_time: u64,
    /// The time of the first message. It is 0 in the checkpoints of format 7 and earlier.
    #[serde(skip_serializing_if = "is_default")]
    pub first_time: u64,
    /// The `seq` of the latest message whose sender had checked the conversation's size.
    pub last_checked: u64,
    /// The fencing token of the latest attempt.
    pub epoch: u64,
    /// The latest turns' ids, and the `seq` of each checkpoint or `ids` record that archives earlier ones.
    pub ids: Hashes,
    pub archives: Vec<u64>,
    /// Whether a record has said that unchecked messages are in doubt from there on. Format 7 has none that does.
    #[serde(skip_serializing_if = "is_default")]
    pub defers: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub adopted: Option<Adopted>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub original: Option<Original>,
    /// In a standby's copy, how far it has been brought up to date.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub place: Option<super::Place>,
    pub stop_keys: Hashes,
    /// Only a `trim` record has this, and only if it takes the record that has renamed the conversation. A copy
    /// anywhere else would keep a user's words beyond their trim.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub title: Option<String>,
    /// The record that has decided the title.
    pub title_seq: u64,
    pub checkpoint_seq: u64,
    pub trim: Option<Trim>,
}

impl Summary {
    /// Whether some ids are only in archives.
    pub fn has_archived(&self) -> bool {
        self.defers || !self.archives.is_empty()
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trim {
    /// That of the `trim` record.
    pub seq: u64,
    /// The first record that it has kept.
    pub first: u64,
    /// The size of all that has been trimmed.
    pub size: u64,
    /// The `seq` of the first turn that it has carried, or else `first`. A checkpoint of a6452b6b leaves it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub oldest: Option<u64>,
}

impl Trim {
    pub fn oldest(self) -> u64 {
        self.oldest.unwrap_or(self.first)
    }
}

/// A turn that had not started at a checkpoint, and is no older than the oldest unfinished one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Named {
    pub seq: u64,
    pub parent: Option<String>,
    pub status: Status,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub halt: Option<Status>,
    pub ended_at: Option<u64>,
    pub error: Option<Reason>,
    size: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    life: u64,
    /// The last record that it covers.
    pub(super) seq: u64,
    pub summary: Summary,
    pub(super) turns: Vec<Named>,
    /// A `trim` has these in place of `turns`. Each gets its content from its first `start`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    carried: Vec<Envelope>,
    /// A `trim` whose queue does not fit names only the first turn, and has `queue` records ahead of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    overflow: Option<Overflow>,
    /// A `trim` was appended behind this record. One that lies no later is in a copy, which has other positions,
    /// since it lacks the trimmed records. Formats up to 7 leave it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub behind: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Overflow {
    seqs: Vec<u64>,
    /// That of the turns which those records name.
    size: u64,
}

impl Checkpoint {
    /// Parses no record of another type.
    pub fn find_in(message: &Message) -> Option<Checkpoint> {
        let starts: [&[u8]; 2] = [br#"{"type":"checkpoint","#, br#"{"type":"trim","#];
        starts.iter().find(|start| message.body.starts_with(start) && !message.is_private())?;
        let checkpoint: Checkpoint = Fields::of(str::from_utf8(&message.body).ok()?).get("state")?;
        let Position { life, seq } = message.position?;
        let records = [&checkpoint.seq].into_iter().chain(checkpoint.queue_records()).chain([&seq]);
        let is_sound =
            records.is_sorted_by(|a, b| a < b) && (1..=checkpoint.seq + 1).contains(&checkpoint.first());
        let is_own = checkpoint.life == life && checkpoint.behind < Some(seq);
        (is_own && is_sound && checkpoint.is_in_order()).then_some(checkpoint)
    }

    fn is_in_order(&self) -> bool {
        let carried = self.carried.iter().map(|turn| turn.seq);
        [0].into_iter().chain(carried).chain([self.first()]).is_sorted_by(|a, b| a < b)
    }

    /// The `seq` of each record that it must [take](Self::take_queue) before it is restored.
    pub fn queue_records(&self) -> &[u64] {
        self.overflow.as_ref().map_or(&[], |overflow| &overflow.seqs)
    }

    /// Adds the turns of its next `queue` record.
    pub fn take_queue(&mut self, record: &Fields) {
        let count = self.carried.len();
        if count == 0 && !self.turns.is_empty() {
            self.turns.extend(record.get::<Vec<Named>>("turns").unwrap_or_default());
        }
        self.carried.extend(record.get::<Vec<Envelope>>("carried").unwrap_or_default());
        if !self.is_in_order() {
            self.carried.truncate(count);
        }
    }

    /// If it does not fit even without ids, moves all turns but the first to `queue` records. The caller stores those
    /// in order, and [notes](Self::note_queue_record) each.
    pub fn split_queue(&mut self, bytes: usize) -> Vec<Object> {
        let (mut shrunk, mut records) = (self.clone(), Vec::new());
        shrunk.shrink_to(bytes);
        if shrunk.to_record("trim").bytes() > bytes {
            let size = self.queued_size();
            let carried = self.carried.split_off(self.carried.len().min(1));
            self.overflow = Some(Overflow { seqs: Vec::new(), size: size - self.queued_size() });
            add_queue_records(&mut records, &carried, bytes);
        }
        records
    }

    pub fn note_queue_record(&mut self, seq: u64) {
        self.overflow.get_or_insert_default().seqs.push(seq);
    }

    fn queued_size(&self) -> u64 {
        let sizes = self.turns.iter().map(|turn| turn.size).chain(self.carried.iter().map(|turn| turn.size));
        sizes.fold(self.overflow.as_ref().map_or(0, |overflow| overflow.size), u64::saturating_add)
    }

    /// The first record that a reader needs with it.
    pub fn first(&self) -> u64 {
        self.turns.first().map_or(self.seq + 1, |turn| turn.seq)
    }

    /// The position before its [first](Self::first) record, in the channel for which it was written.
    pub(super) fn start(&self) -> Option<Position> {
        let seq = self.turns.first().map_or(Some(self.seq), |turn| turn.seq.checked_sub(1))?;
        Some(Position::new(self.life, seq))
    }

    /// What it does as the `trim` record at `seq`.
    pub fn as_trim(&self, seq: u64) -> Trim {
        let (size, carried) = (self.summary.size.saturating_sub(self.queued_size()), self.carried.first());
        Trim { seq, first: self.first(), size, oldest: Some(carried.map_or(self.first(), |turn| turn.seq)) }
    }

    /// Drops the oldest ids and keys until it fits in a `trim` record. Gives the ids that it had, if it has dropped any.
    pub fn shrink_to(&mut self, bytes: usize) -> Option<Hashes> {
        let (ids, mut count) = (self.summary.ids.clone(), ARCHIVED_IDS as u64);
        while count > 0 && self.to_record("trim").bytes() > bytes {
            count /= 2;
            self.summary.ids.keep_latest(count);
            self.summary.stop_keys.keep_latest(count);
            if let Some(original) = &mut self.summary.original {
                original.ids.keep_latest(count);
                original.stop_keys.keep_latest(count);
            }
        }
        (ids != self.summary.ids).then_some(ids)
    }

    /// The type is `checkpoint` or `trim`.
    pub fn to_record(&self, kind: &str) -> Object {
        let archives = kind == "checkpoint" && self.summary.ids.0.len() >= ARCHIVED_IDS;
        Object::of_type(kind).with("state", self).with_flag("defers", archives)
    }
}

fn add_queue_records(records: &mut Vec<Object>, turns: &[Envelope], bytes: usize) {
    let record = Object::of_type("queue").with("carried", turns);
    if record.bytes() > bytes && turns.len() > 1 {
        for half in turns.chunks(turns.len().div_ceil(2)) {
            add_queue_records(records, half, bytes);
        }
    } else if !turns.is_empty() {
        records.push(record);
    }
}

impl Transcript {
    /// The next record to apply is the checkpoint's [first](Checkpoint::first).
    pub fn restore(mut checkpoint: Checkpoint) -> Transcript {
        let carried = std::mem::take(&mut checkpoint.carried);
        let mut transcript = Transcript {
            position: Position::new(checkpoint.life, checkpoint.first() - 1),
            omitted: carried.first().map_or(checkpoint.first(), |turn| turn.seq) - 1,
            summary: Summary { title: None, ..std::mem::take(&mut checkpoint.summary) },
            restoring: Some(checkpoint),
            ..Transcript::default()
        };
        for envelope in carried {
            transcript.insert(Turn::without_content(envelope));
        }
        transcript
    }

    /// The state of a `trim` that takes every record so far. [`Cuts`](super::Cuts) says where that loses no turn.
    pub fn cut(&self) -> Checkpoint {
        let (Position { life, seq }, carried) =
            (self.position, self.unfinished().map(Turn::envelope).collect());
        Checkpoint {
            life,
            seq,
            summary: self.summary.clone(),
            turns: Vec::new(),
            carried,
            overflow: None,
            behind: None,
        }
    }

    pub fn checkpoint(&self) -> Option<Checkpoint> {
        let oldest = self.current().map_or(u64::MAX, |turn| turn.seq);
        (oldest > self.adopted_at()).then_some(())?;
        let named = self.turns.range(oldest..).map(|(&seq, turn)| {
            let (parent, error) = (turn.parent.clone(), turn.error.clone());
            let named = Named {
                seq,
                parent,
                status: turn.status,
                halt: turn.halt,
                ended_at: turn.ended_at,
                error,
                size: turn.size,
            };
            (turn.attempt == 0).then_some(named)
        });
        let Position { life, seq } = self.position;
        Some(Checkpoint {
            life,
            seq,
            turns: named.collect::<Option<_>>()?,
            summary: self.summary.clone(),
            carried: Vec::new(),
            overflow: None,
            behind: None,
        })
    }

    pub(super) fn apply_checkpoint(&mut self, checkpoint: &Checkpoint) {
        self.agree_on_original(checkpoint);
        let summary = &mut self.summary;
        summary.checkpoint_seq = self.position.seq;
        if checkpoint.summary.ids.0.len() >= ARCHIVED_IDS {
            summary.archives.push(self.position.seq);
            summary.ids.keep_latest(
                summary.count.saturating_sub(checkpoint.summary.count).saturating_add(RECENT_IDS),
            );
        }
    }

    pub(super) fn apply_trim(&mut self, message: &Message, record: &Fields) {
        // Without `behind`, a copy shows only by the trimmed turns being older than its own first.
        let is_own = |start: &Checkpoint| {
            start.behind.is_some() || !(1..self.summary.first_time).contains(&start.summary.last_time)
        };
        if let Some(start) = Checkpoint::find_in(message).filter(is_own) {
            self.agree_on_original(&start);
            return self.trim(start.as_trim(self.position.seq));
        }
        self.copy_signs.trim = self.position.seq;
        if super::given_title_in(record).is_some() {
            // In a copy it stands in for the rename that it has taken.
            self.summary.title_seq = self.position.seq;
        }
    }

    /// Drops the turns that a trim takes, unless an earlier trim has gone further.
    pub fn trim(&mut self, trim: Trim) {
        if trim.first > self.first() && self.current().is_none_or(|turn| turn.seq >= trim.oldest()) {
            self.summary.trim = Some(trim);
            self.summary.archives.retain(|&seq| seq >= trim.first);
            self.turns = self.turns.split_off(&trim.oldest());
        }
    }
}
