//! A sorted map on disk that changes only by whole, durable batches, and drops what a filter says to.
//!
//! It knows nothing of what the keys mean. It never takes damage for absence: a read gives what was
//! written, or [`Error::Damaged`].

mod lsm;
mod lsm_files;
mod lsm_room;
mod lsm_sweep;
mod lsm_writeback;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

pub use lsm::Lsm;
use runnel_model::budget::Urgency;

use crate::error::Error;

/// A key's or a value's bytes, cheap to clone.
pub type Value = lsm_tree::Slice;

/// A key with its new value, or with none if it is removed.
pub type Write<'a> = (&'a [u8], Option<&'a [u8]>);

/// Keys and values, by rising key.
pub type Entries = Box<dyn Iterator<Item = Result<(Value, Value), Error>> + Send>;

/// Judges a key and a value that a compaction meets, whether or not that is the key's newest value.
/// It is called only after the compaction has chosen its inputs, and may wait for an ingestion.
pub type Filter = Box<dyn FnMut(&[u8], &[u8]) -> Verdict + Send>;

/// What a compaction does with an entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Leaves it.
    Keep,
    /// Puts a tombstone in its place, so that no older value shows.
    Remove,
    /// Drops it without trace. An older value of the key may show again.
    Forget,
    /// Gives it this value.
    Replace(Vec<u8>),
}

/// How much a compaction takes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// One merge, if the index's shape calls for it.
    Step,
    /// Every entry.
    Sweep,
}

/// The map. One ingestion, one compaction and one scrub may run at once.
pub trait Index: Send + Sync {
    /// The map as it is now.
    fn snapshot(&self) -> Result<Arc<dyn Snapshot>, Error>;
    /// Makes writes durable, all or none. Their keys rise strictly. If the error says that the disk is full,
    /// nothing has changed and the call may be repeated.
    fn ingest(&self, writes: &mut dyn Iterator<Item = Write<'_>>) -> Result<(), Error>;
    /// Merges through the filter, and says whether it did anything. A merge that has no room on the disk
    /// is given up, which is no error.
    fn compact(&self, reach: Reach, filter: Filter) -> Result<bool, Error>;
    /// Whether the last [`Reach::Step`] that was begun had to be given up.
    fn lacks_room(&self) -> bool {
        false
    }
    /// Whether a file that the last [`Reach::Sweep`] replaced is still on the disk, because a snapshot uses it.
    /// If none is, their removal is durable.
    fn has_swept_files(&self) -> Result<bool, Error> {
        Ok(false)
    }
    /// Checks about so many more bytes against their checksums, past any cache, round and round.
    /// It keeps its `place` in a form that is still good after a restart.
    fn scrub(&self, bytes: usize, place: &mut Option<u64>) -> Result<(), Error>;
}

/// A file that the index has replaced is removed only when this has been dropped.
pub struct HeldFile {
    pub bytes: u64,
    _hold: Box<dyn Send>,
}

/// The map at one moment. Reading it never waits for an ingestion or a compaction.
pub trait Snapshot: Send + Sync {
    /// A key's value.
    fn get(&self, key: &[u8]) -> Result<Option<Value>, Error>;
    /// The entries in a range, which may be empty or reversed.
    fn range(&self, keys: Range<Vec<u8>>) -> Entries;
    /// A hold on each of its files, by the file's number.
    fn hold_files(&self) -> BTreeMap<u64, HeldFile> {
        BTreeMap::new()
    }
    /// What it takes on disk.
    fn bytes(&self) -> u64;
    /// The most that the merge of its newest tables will write, which can't be done in parts.
    fn merge_bytes(&self) -> u64;
    /// Whether compaction may be put off for some seconds, without the index becoming crowded.
    fn has_slack(&self) -> bool {
        !self.is_crowded()
    }
    /// How near it is to being crowded. This is full well before it is, so that no ingestion waits for a merge that rests.
    fn merge_urgency(&self) -> Urgency {
        Urgency::full_if(!self.has_slack())
    }
    /// Whether compaction is so far behind that ingestion must wait for it.
    fn is_crowded(&self) -> bool;
}
