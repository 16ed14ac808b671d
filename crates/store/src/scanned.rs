//! A view of the index for a long read of one channel.
//!
//! Such a read would look up a key for every eight messages, in every table. The keys of one kind are neighbours, so this
//! scans them once, when the first is asked for. A short read does better with lookups, which Bloom filters make cheap.

use std::ops::{Range, RangeInclusive};
use std::sync::OnceLock;

use runnel_model::ids::SpaceId;
use runnel_proto::Position;

use crate::error::Error;
use crate::index::{Entries, Snapshot, Value};
use crate::keys::IndexKey;
use crate::runs::LONGEST;

/// The numbers of messages whose keys are scanned. Any beyond those are looked up.
const MESSAGES: RangeInclusive<u64> = 128..=2_048;

/// It answers every question as the index would.
pub struct Scanned<'a> {
    index: &'a dyn Snapshot,
    kinds: Vec<Kind>,
}

struct Kind {
    keys: Range<Vec<u8>>,
    entries: OnceLock<Vec<(Value, Value)>>,
}

impl<'a> Scanned<'a> {
    /// For a read from `first` through the seq `last`.
    pub fn new(index: &'a dyn Snapshot, home: SpaceId, first: Position, last: u64) -> Scanned<'a> {
        let count = (last + 1).saturating_sub(first.seq).min(*MESSAGES.end());
        // A run's key is that of its last message.
        let end = Position::new(first.life, first.seq + count + LONGEST);
        let kinds = [IndexKey::Run, IndexKey::MovedRun, IndexKey::Moved]
            .into_iter()
            .filter(|_| MESSAGES.contains(&count));
        let kinds = kinds.map(|key| Kind {
            keys: key(home, first).to_vec()..key(home, end).to_vec(),
            entries: OnceLock::new(),
        });
        Scanned { index, kinds: kinds.collect() }
    }
}

impl Snapshot for Scanned<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Value>, Error> {
        let has_key = |kind: &&Kind| (&kind.keys.start[..]..&kind.keys.end[..]).contains(&key);
        let Some(kind) = self.kinds.iter().find(has_key) else { return self.index.get(key) };
        let entries = match kind.entries.get() {
            Some(entries) => entries,
            None => {
                let entries = self.index.range(kind.keys.clone()).collect::<Result<_, _>>()?;
                kind.entries.get_or_init(|| entries)
            }
        };
        Ok(entries.binary_search_by(|(known, _)| known[..].cmp(key)).ok().map(|at| entries[at].1.clone()))
    }

    fn range(&self, keys: Range<Vec<u8>>) -> Entries {
        self.index.range(keys)
    }

    fn bytes(&self) -> u64 {
        self.index.bytes()
    }

    fn merge_bytes(&self) -> u64 {
        self.index.merge_bytes()
    }

    fn is_crowded(&self) -> bool {
        self.index.is_crowded()
    }
}
