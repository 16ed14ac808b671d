//! An index in memory with the real one's hazards: it keeps old values in older runs, and a
//! compaction merges any few adjacent runs. So a filter that uncovers an old value is found out.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::fuse::Fuse;
use crate::error::Error;
use crate::index::{Entries, Filter, Index, Reach, Snapshot, Value, Verdict, Write};

const MERGE_AT_RUNS: usize = 4;
const CROWDED_AT_RUNS: usize = 16;

/// `None` is a tombstone.
type Run = BTreeMap<Value, Option<Value>>;

#[derive(Clone, Debug, Default)]
struct Runs {
    /// The oldest first, each with its size in bytes.
    all: Vec<(Arc<Run>, u64)>,
    damaged: Arc<AtomicBool>,
}

fn sized(run: Run) -> (Arc<Run>, u64) {
    let bytes =
        run.iter().map(|(key, value)| (key.len() + value.as_ref().map_or(0, |v| v.len())) as u64).sum();
    (Arc::new(run), bytes)
}

impl Runs {
    fn check(&self) -> Result<(), Error> {
        if self.damaged.load(Relaxed) {
            Err(Error::Damaged("the index fails its checksum".into()))
        } else {
            Ok(())
        }
    }

    /// The lowest key from a bound on, with its newest value.
    fn first_from(&self, from: Bound<&[u8]>) -> Option<(Value, Option<Value>)> {
        let firsts = self
            .all
            .iter()
            .rev()
            .filter_map(|(run, _)| run.range::<[u8], _>((from, Bound::Unbounded)).next());
        firsts.min_by_key(|(key, _)| *key).map(|(key, value)| (key.clone(), value.clone()))
    }
}

impl Snapshot for Runs {
    fn get(&self, key: &[u8]) -> Result<Option<Value>, Error> {
        self.check()?;
        Ok(self.all.iter().rev().find_map(|(run, _)| run.get(key)).cloned().flatten())
    }

    fn range(&self, keys: Range<Vec<u8>>) -> Entries {
        if let Err(error) = self.check() {
            return Box::new(std::iter::once(Err(error)));
        }
        let runs = self.clone();
        let first = runs.first_from(Bound::Included(&keys.start));
        let entries = std::iter::successors(first, move |(key, _)| runs.first_from(Bound::Excluded(key)));
        let entries = entries.take_while(move |(key, _)| **key < *keys.end);
        Box::new(entries.filter_map(|(key, value)| Some(Ok((key, value?)))))
    }

    fn bytes(&self) -> u64 {
        self.all.iter().map(|(_, bytes)| bytes).sum()
    }

    fn merge_bytes(&self) -> u64 {
        self.bytes()
    }

    fn is_crowded(&self) -> bool {
        self.all.len() >= CROWDED_AT_RUNS
    }
}

/// A handle: its clones are the same index.
#[derive(Clone, Debug)]
pub struct MemoryIndex {
    fuse: Arc<Fuse>,
    runs: Arc<Mutex<Runs>>,
    /// Hashed for each choice.
    chance: Arc<Mutex<u64>>,
}

impl MemoryIndex {
    pub fn new(fuse: Arc<Fuse>, seed: u64) -> MemoryIndex {
        MemoryIndex { fuse, runs: Arc::default(), chance: Arc::new(Mutex::new(seed)) }
    }

    pub fn copy(&self, fuse: Arc<Fuse>) -> MemoryIndex {
        let (copy, runs) = (MemoryIndex::new(fuse, *self.chance.lock()), self.runs.lock());
        *copy.runs.lock() =
            Runs { all: runs.all.clone(), damaged: Arc::new(runs.damaged.load(Relaxed).into()) };
        copy
    }

    /// Whether `test` holds for any key or value in any run.
    pub fn any(&self, test: impl Fn(&[u8]) -> bool) -> bool {
        let runs = self.runs.lock();
        let mut entries = runs.all.iter().flat_map(|(run, _)| run.iter());
        entries.any(|(key, value)| test(key) || value.as_deref().is_some_and(&test))
    }

    pub fn damage(&self) {
        self.runs.lock().damaged.store(true, Relaxed);
    }

    fn choose(&self, among: Range<usize>) -> usize {
        let mut chance = self.chance.lock();
        *chance = xxh3_64(&chance.to_le_bytes());
        among.start + *chance as usize % among.len()
    }

    fn change(&self, change: impl FnOnce(&mut Vec<(Arc<Run>, u64)>)) -> Result<(), Error> {
        self.fuse.spend()?;
        change(&mut self.runs.lock().all);
        Ok(self.fuse.spend()?)
    }
}

impl Index for MemoryIndex {
    fn snapshot(&self) -> Result<Arc<dyn Snapshot>, Error> {
        Ok(Arc::new(self.runs.lock().clone()))
    }

    fn ingest(&self, writes: &mut dyn Iterator<Item = Write<'_>>) -> Result<(), Error> {
        let writes: Vec<_> = writes.map(|(key, value)| (Value::from(key), value.map(Value::from))).collect();
        assert!(writes.is_sorted_by(|a, b| a.0 < b.0), "the keys of an ingestion must rise");
        self.change(|runs| runs.push(sized(writes.into_iter().collect())))
    }

    fn compact(&self, reach: Reach, mut filter: Filter) -> Result<bool, Error> {
        let count = self.runs.lock().all.len();
        let inputs = match reach {
            Reach::Sweep => 0..count,
            Reach::Step if count < MERGE_AT_RUNS => return Ok(false),
            Reach::Step => {
                let first = self.choose(0..count - 1);
                first..self.choose(first + 2..count + 1)
            }
        };
        let runs = self.runs.lock().clone();
        runs.check()?;
        let mut merged = Run::new();
        for (key, value) in runs.all[inputs.clone()].iter().flat_map(|(run, _)| run.iter()) {
            match value.as_ref().map_or(Verdict::Keep, |value| filter(key, value)) {
                Verdict::Keep => merged.insert(key.clone(), value.clone()),
                Verdict::Remove => merged.insert(key.clone(), None),
                Verdict::Forget => continue,
                Verdict::Replace(value) => merged.insert(key.clone(), Some(value.into())),
            };
        }
        // Nothing lies under the oldest run for a tombstone to cover.
        merged.retain(|_, value| value.is_some() || inputs.start > 0);
        self.change(|runs| drop(runs.splice(inputs, [sized(merged)])))?;
        Ok(true)
    }

    fn scrub(&self, _: usize, _: &mut Option<u64>) -> Result<(), Error> {
        self.runs.lock().check()
    }
}
