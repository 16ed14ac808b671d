//! The real index: `lsm-tree`, fed only by ingestion, so it has no memtable and no log of its own.
//!
//! Reads go to a pinned set of tables and not through the tree, whose lock is held across several
//! syncs whenever its shape changes. So the tree need keep no old versions for anybody's sake.
//! `lsm-tree` panics on some corrupt files; here that is damage like any other.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, PoisonError};

use lsm_tree::compaction::filter::{self, CompactionFilter, Context, Factory, ItemAccessor};
use lsm_tree::compaction::{Leveled, PullDown};
use lsm_tree::config::PinningPolicy;
use lsm_tree::table::filter::standard_bloom;
use lsm_tree::{AbstractTree, AnyTree, BoxedIterator, Cache, Config, SeqNo, SequenceNumberCounter, Table};
use lsm_tree::{DescriptorTable, TableId, merge::Merger, mvcc_stream::MvccStream};
use parking_lot::Mutex;
use runnel_model::budget::Urgency;

use super::lsm_files::{self, Scrubber};
use super::lsm_room::{self, Gauge};
use super::lsm_sweep::{self, Gatherer};
use super::lsm_writeback::Writeback;
use super::{Entries, Filter, HeldFile, Index, Reach, Snapshot, Value, Verdict, Write};
use crate::disk::files_to_keep_open;
use crate::error::{Error, is_bad_sector};
use crate::reserve::is_out_of_room;

/// Level 1 holds [`LEVEL_ONE_TABLES`] of these, and each further level ten times more.
const TABLE_BYTES: u64 = 16 << 20;
const LEVEL_ONE_TABLES: u8 = 12;
/// Only a merge into this level drops tombstones.
const LAST_LEVEL: u8 = 6;
const LEVEL_ONE_BYTES: u64 = TABLE_BYTES * LEVEL_ONE_TABLES as u64;
/// Every ingestion spans nearly all keys, so merging them down rewrites all of level 1. That waits
/// until there are this many, or until they take [`MERGE_AT_BYTES`].
const MERGE_AT_TABLES: usize = 24;
/// Most of a busy node's new entries are garbage within seconds, so a later merge has little more to write (journal 4051).
const MERGE_AT_BYTES: u64 = 3 * LEVEL_ONE_BYTES;
/// Beyond the size of level 1, the newest tables may take the free room divided by this.
const AMPLE_DIVISOR: u64 = 16;
/// A quiet node's checkpoints are this small, and more of them may gather.
const TINY_BYTES: u64 = 128 << 10;
const MERGE_AT_TINY_TABLES: usize = 96;
/// A dozen tiny tables are enough for a merge if the others take more than the free room divided by this.
const LEFT_OVER_DIVISOR: u64 = 64;
/// `lsm-tree` stores a level's number of runs in one byte.
const MAX_RUNS: usize = u8::MAX as usize;
const CROWDED_AT_RUNS: usize = 128;
/// The rest is for the tables that come during the merge.
const SLACK_BELOW_RUNS: usize = 80;
/// Merges rest less and less while the number of runs goes from the first of these to the second.
const CALM_RUNS: u64 = 56;
const LATE_RUNS: u64 = 112;
/// A merge that did not fit is tried again after so many ingestions, even with no more room. They may have turned
/// much of its input into garbage.
const RETRY_AFTER_VERSIONS: u64 = 16;
/// The most tables that are open for reading at once.
const MAX_OPEN_TABLES: usize = 256;

/// See the module.
pub struct Lsm {
    path: PathBuf,
    pub(super) tree: AnyTree,
    /// See [`crate::Options::avoids_old_tables`].
    pub(crate) avoids_old_tables: bool,
    next_filter: Arc<NextFilter>,
    merging: Mutex<Merging>,
    /// While this is held, every unfinished table is a merge's. Taken after `merging`.
    ingesting: Mutex<()>,
    /// The tables that have been part of a snapshot since the running merge began. A reader may hold one after the tree
    /// has stopped listing it, so only `lsm-tree` may remove it.
    published: Mutex<BTreeSet<TableId>>,
    scrubber: Mutex<Scrubber>,
}

#[derive(Default)]
struct Merging {
    /// The last merge can't have overfilled the level below.
    is_settled: bool,
    /// How much the last merge had written, if it was given up for lack of room.
    fell_short_at: Option<u64>,
    /// The last version in which a merge was given up.
    stuck_in: Option<u64>,
    /// The first table that the last sweep wrote.
    swept_before: TableId,
}

/// How a merge ended.
pub(super) enum Merge {
    Done,
    /// With so many bytes written, which are free again.
    GivenUp(u64),
}

impl Lsm {
    /// Opens the index in a folder, or makes one if the folder is empty.
    pub fn open(path: &Path, cache_bytes: u64) -> Result<Lsm, Error> {
        lsm_files::check_before_opening(path)?;
        let next_filter = Arc::new(NextFilter::default());
        let seqno = SequenceNumberCounter::default();
        // Partitioned, so that memory is the cache's size however many keys there are.
        let config = Config::new(path, seqno.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(cache_bytes)))
            .use_descriptor_table(Some(Arc::new(DescriptorTable::new(files_to_keep_open(MAX_OPEN_TABLES)))))
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .with_compaction_filter_factory(Some(next_filter.clone()));
        let tree = guarded(|| config.open())?;
        seqno.set(tree.get_highest_persisted_seqno().map_or(0, |highest| highest + 1));
        let (merging, ingesting, published, scrubber) = Default::default();
        Ok(Lsm {
            path: path.into(),
            tree,
            avoids_old_tables: false,
            next_filter,
            merging,
            ingesting,
            published,
            scrubber,
        })
    }

    fn tables(&self) -> Result<Tables, Error> {
        let mut published = self.published.lock();
        let version = guarded(|| Ok(self.tree.current_version()))?;
        published.extend(version.iter_tables().map(Table::id));
        drop(published);
        let runs = version.iter_levels().flat_map(|level| level.iter());
        // The newest tables go into the first level that has any. A last level that is full gets a new one above it.
        let below = version.iter_levels().enumerate().skip(1).find(|(_, level)| !level.is_empty());
        let below =
            below.filter(|(at, level)| at + 1 < version.level_count() || level.size() <= LEVEL_ONE_BYTES);
        let merge_bytes = version.l0().size() + below.map_or(0, |(_, level)| level.size());
        Ok(Tables { runs: runs.map(|run| run.iter().cloned().collect()).collect(), merge_bytes })
    }

    fn merge_if_due(&self, merging: &mut Merging, filter: Filter) -> Result<bool, Error> {
        let before = guarded(|| Ok(self.tree.current_version()))?;
        let tables = || before.l0().iter().flat_map(|run| run.iter());
        let is_long = tables().filter(|table| table.metadata.file_size >= TINY_BYTES).count()
            >= MERGE_AT_TABLES
            || tables().count() >= MERGE_AT_TINY_TABLES;
        // The newest tables repeat each other's keys, so on a nearly full disk an early merge gives room back.
        let allowance = lsm_room::allowance(&self.path)?;
        let is_large = before.l0().size()
            >= (allowance / AMPLE_DIVISOR).clamp(LEVEL_ONE_BYTES, MERGE_AT_BYTES).min(allowance / 2);
        // Once a burst is over, what it has left would otherwise keep such a disk nearly full for minutes.
        let (tiny, from_burst): (Vec<u64>, Vec<u64>) =
            tables().map(|table| table.metadata.file_size).partition(|&bytes| bytes < TINY_BYTES);
        let is_left_over = tiny.len() >= LEVEL_ONE_TABLES.into()
            && from_burst.iter().sum::<u64>() > allowance / LEFT_OVER_DIVISOR;
        if merging.is_settled && !is_long && !is_large && !is_left_over {
            return Ok(false);
        }
        let is_pressing = self.tables()?.is_crowded() && merging.stuck_in != Some(before.id());
        if let Some(bytes) = merging.fell_short_at
            && !is_pressing
            && merging.stuck_in.is_some_and(|version| before.id() < version + RETRY_AFTER_VERSIONS)
            && lsm_room::allowance(&self.path)? <= bytes + bytes / 4
        {
            return Ok(false);
        }
        let leveled =
            Leveled::default().with_l0_threshold(LEVEL_ONE_TABLES).with_table_target_size(TABLE_BYTES);
        if let Merge::GivenUp(bytes) =
            self.merge(filter, || self.tree.compact(Arc::new(leveled), SeqNo::MAX))?
        {
            merging.fell_short_at = Some(bytes);
            merging.stuck_in = Some(before.id());
            return Ok(is_pressing && self.gather()?);
        }
        merging.fell_short_at = None;
        let has_merged = self.tree.current_version().id() != before.id();
        // Asked again, the tree would rewrite level 1 for the dozen tables that a busy node has added meanwhile.
        merging.is_settled = !has_merged || !self.has_overfull_level();
        Ok(has_merged)
    }

    fn has_overfull_level(&self) -> bool {
        let version = self.tree.current_version();
        let sizes = version.iter_levels().take(LAST_LEVEL.into()).skip(1).map(|level| level.size());
        sizes
            .skip_while(|&size| size == 0)
            .zip(0..)
            .any(|(size, depth)| size > LEVEL_ONE_BYTES * 10u64.pow(depth))
    }

    /// Merges the newest tables with nothing but each other, which takes only their own room and lets ingestion go on.
    fn gather(&self) -> Result<bool, Error> {
        let gathered = self.merge(keep_all(), || {
            // The result counts as the newest run. And any other filter might wait for an ingestion.
            let _ingesting = self.ingesting.lock();
            self.tree.compact(Arc::new(PullDown(0, 0)), SeqNo::MAX)
        })?;
        Ok(matches!(gathered, Merge::Done))
    }

    /// See [`lsm_sweep`]. A snapshot may keep every level's old tables to the end, so that takes more room.
    fn sweep(&self, filter: Filter) -> Result<Merge, Error> {
        let levels = guarded(|| Ok(lsm_sweep::occupied_levels(&self.tree)))?;
        let is_large = levels.len() > 1 && levels.last() == Some(&LAST_LEVEL);
        if !is_large || lsm_room::allowance(&self.path)? / 3 < self.tables()?.bytes() {
            return self.merge(filter, || self.tree.major_compact(TABLE_BYTES, SeqNo::MAX));
        }
        let filters = levels.iter().skip(1).map(|_| keep_all()).chain([filter]);
        let mut upper = 0;
        for (&lower, filter) in levels.iter().zip(filters) {
            let (path, tree, next_filter) = (self.path.clone(), self.tree.clone(), self.next_filter.clone());
            let prepare = move || next_filter.prepare(&path, &tree, keep_all(), None);
            let merged = self.merge_with(filter, Gatherer::new(&self.tree, upper, prepare), || {
                self.tree.compact(Arc::new(PullDown(upper, lower)), SeqNo::MAX)?;
                lsm_sweep::lower(&self.tree, lower).map(|level| upper = level)
            })?;
            if let Merge::GivenUp(_) = merged {
                return Ok(merged);
            }
        }
        Ok(Merge::Done)
    }

    /// Runs one of the tree's merges, and takes back what it wrote if the room ran out.
    pub(super) fn merge(
        &self,
        filter: Filter,
        run: impl FnOnce() -> lsm_tree::Result<()>,
    ) -> Result<Merge, Error> {
        self.merge_with(filter, None, run)
    }

    fn merge_with(
        &self,
        filter: Filter,
        gatherer: Option<Gatherer>,
        run: impl FnOnce() -> lsm_tree::Result<()>,
    ) -> Result<Merge, Error> {
        let first = self.tree.next_table_id();
        self.published.lock().retain(|&id| id >= first);
        self.next_filter.prepare(&self.path, &self.tree, filter, gatherer)?;
        let result = guarded(run);
        self.next_filter.replace(None);
        let error = match result {
            Err(Error::Io(error)) if is_out_of_room(&error) => error,
            result => return result.map(|()| Merge::Done),
        };
        let _ingesting = self.ingesting.lock();
        let version = self.tree.current_version();
        // If only the last sync failed, a start would want the new tables and the tree wants the old.
        if lsm_files::check_version(&self.path)? != version.id() {
            return Err(error.into());
        }
        let mut finished = self.published.lock().clone();
        finished.extend(version.iter_tables().map(Table::id));
        let is_unfinished = |id| id >= first && !finished.contains(&id);
        let bytes = lsm_room::remove_tables(&self.path, is_unfinished)?;
        tracing::warn!(bytes, "a merge of the index needs more room than the disk has, and waits for it");
        Ok(Merge::GivenUp(bytes))
    }
}

impl Index for Lsm {
    fn snapshot(&self) -> Result<Arc<dyn Snapshot>, Error> {
        Ok(Arc::new(self.tables()?))
    }

    fn ingest(&self, writes: &mut dyn Iterator<Item = Write<'_>>) -> Result<(), Error> {
        let _ingesting = self.ingesting.lock();
        let mut table = None;
        // A write or a sync that fails must stop the node.
        let result = guarded_with(Error::Io, || {
            if self.tree.current_version().l0().run_count() >= MAX_RUNS {
                let why = "the index can take no more until there is room to merge it";
                return Err(io::Error::other(why).into());
            }
            let next = self.tree.next_table_id();
            let mut writeback = Writeback::new(&self.path, &self.tree);
            let mut ingestion = self.tree.ingestion()?;
            // A merge draws its tables' ids from the same counter.
            table = (self.tree.next_table_id() == next + 1).then_some(next);
            for (key, value) in writes {
                writeback.pass(key.len() + value.map_or(0, <[u8]>::len));
                match value {
                    Some(value) => ingestion.write(key, value)?,
                    None => ingestion.write_tombstone(key)?,
                }
            }
            ingestion.finish()
        });
        if let Err(Error::Io(error)) = &result
            && is_out_of_room(error)
        {
            // If only the last sync failed, a start would want the new table and the tree does not have it.
            if lsm_files::read_current(&self.path)?.0 > self.tree.current_version().id() {
                return Err(io::Error::other(format!("the index could not be synced: {error}")).into());
            }
            // The next start removes any other table that the ingestion has begun.
            lsm_room::remove_tables(&self.path, |id| Some(id) == table)?;
        }
        // An ingestion ends by reading its table back, and a bad sector there is damage like any other.
        if matches!(&result, Err(Error::Io(error)) if is_bad_sector(error)) {
            lsm_files::check_readable(&self.path, |id| table.is_none_or(|first| id >= first))?;
        }
        result
    }

    fn compact(&self, reach: Reach, filter: Filter) -> Result<bool, Error> {
        let merging = &mut *self.merging.lock();
        match reach {
            Reach::Step if self.avoids_old_tables => Ok(self.tables()?.is_crowded() && self.gather()?),
            Reach::Step => self.merge_if_due(merging, filter),
            Reach::Sweep => {
                merging.swept_before = self.tree.next_table_id();
                let swept = self.sweep(filter)?;
                self.merge(keep_all(), || lsm_sweep::finish(&self.tree))?;
                Ok(matches!(swept, Merge::Done))
            }
        }
    }

    fn lacks_room(&self) -> bool {
        self.merging.lock().fell_short_at.is_some()
    }

    fn has_swept_files(&self) -> Result<bool, Error> {
        let (first, listed) = (self.merging.lock().swept_before, self.tables()?.runs.concat());
        let listed: BTreeSet<TableId> = listed.iter().map(Table::id).collect();
        Ok(lsm_files::has_table(&self.path, |id| id < first && !listed.contains(&id))?)
    }

    fn scrub(&self, bytes: usize, place: &mut Option<u64>) -> Result<(), Error> {
        self.scrubber.lock().step(&self.tables()?.runs.concat(), bytes, place)
    }
}

fn guarded<T>(call: impl FnOnce() -> lsm_tree::Result<T>) -> Result<T, Error> {
    guarded_with(|error| Error::reading("the index", error), call)
}

fn guarded_with<T>(
    classify: fn(io::Error) -> Error,
    call: impl FnOnce() -> lsm_tree::Result<T>,
) -> Result<T, Error> {
    match catch_unwind(AssertUnwindSafe(call)) {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(lsm_tree::Error::Io(error))) => Err(classify(error)),
        // It comes from the list of tables, whose checksum has been compared before.
        Ok(Err(lsm_tree::Error::InvalidVersion(version))) => {
            Err(Error::Unreadable(format!("the index, whose own version is {version},")))
        }
        Ok(Err(error)) => Err(Error::Damaged(format!("the index: {error:?}"))),
        Err(_) => Err(Error::Damaged("the index could not be decoded".into())),
    }
}

fn keep_all() -> Filter {
    Box::new(|_, _| Verdict::Keep)
}

/// The tree asks for each compaction's filter through this.
#[derive(Default)]
struct NextFilter(std::sync::Mutex<Option<RunningFilter>>);

impl NextFilter {
    fn prepare(
        &self,
        path: &Path,
        tree: &AnyTree,
        filter: Filter,
        gatherer: Option<Gatherer>,
    ) -> io::Result<()> {
        let (gauge, writeback) = (Gauge::new(path)?, Writeback::new(path, tree));
        self.replace(Some(RunningFilter { filter, gauge, writeback, gatherer }));
        Ok(())
    }

    fn replace(&self, filter: Option<RunningFilter>) -> Option<RunningFilter> {
        std::mem::replace(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner), filter)
    }
}

impl Factory for NextFilter {
    fn name(&self) -> &str {
        "runnel"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.replace(None).expect("each compaction is given a filter"))
    }
}

struct RunningFilter {
    filter: Filter,
    gauge: Gauge,
    writeback: Writeback,
    gatherer: Option<Gatherer>,
}

impl CompactionFilter for RunningFilter {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<filter::Verdict> {
        let (key, value) = (item.key(), item.value()?);
        self.gauge.pass(key.len() + value.len())?;
        self.writeback.pass(key.len() + value.len());
        if let Some(gatherer) = &mut self.gatherer {
            gatherer.pass(key.len() + value.len())?;
        }
        Ok(match (self.filter)(key, &value) {
            Verdict::Keep => filter::Verdict::Keep,
            Verdict::Remove => filter::Verdict::Remove,
            Verdict::Forget => filter::Verdict::Destroy,
            Verdict::Replace(value) => filter::Verdict::ReplaceValue(value.into()),
        })
    }
}

/// Sorted runs, the newest first. A table's file stays for as long as the table is held.
struct Tables {
    runs: Vec<Vec<Table>>,
    merge_bytes: u64,
}

fn reaching<'a>(run: &'a [Table], key: &[u8]) -> &'a [Table] {
    &run[run.partition_point(|table| **table.metadata.key_range.max() < *key)..]
}

impl Snapshot for Tables {
    fn get(&self, key: &[u8]) -> Result<Option<Value>, Error> {
        let hash = standard_bloom::Builder::get_hash(key);
        guarded(|| {
            for table in self.runs.iter().filter_map(|run| reaching(run, key).first()) {
                if **table.metadata.key_range.min() <= *key
                    && let Some(item) = table.get(key, SeqNo::MAX, hash)?
                {
                    return Ok((!item.is_tombstone()).then_some(item.value));
                }
            }
            Ok(None)
        })
    }

    fn range(&self, keys: Range<Vec<u8>>) -> Entries {
        if keys.is_empty() {
            return Box::new(std::iter::empty());
        }
        let keys = Value::from(keys.start)..Value::from(keys.end);
        let read = |run: &Vec<Table>| -> BoxedIterator<'static> {
            let tables = reaching(run, &keys.start).iter();
            let tables = tables.take_while(|table| *table.metadata.key_range.min() < keys.end);
            let keys = keys.clone();
            let tables: Vec<Table> = tables.cloned().collect();
            Box::new((0..tables.len()).flat_map(move |at| tables[at].range(keys.clone())))
        };
        let mut newest = MvccStream::new(Merger::new(self.runs.iter().map(read).collect()));
        Box::new(std::iter::from_fn(move || {
            let live =
                || newest.find(|item| !item.as_ref().is_ok_and(|item| item.is_tombstone())).transpose();
            guarded(live).transpose().map(|item| item.map(|item| (item.key.user_key, item.value)))
        }))
    }

    fn hold_files(&self) -> BTreeMap<u64, HeldFile> {
        let hold =
            |table: &Table| HeldFile { bytes: table.metadata.file_size, _hold: Box::new(table.clone()) };
        self.runs.iter().flatten().map(|table| (table.id(), hold(table))).collect()
    }

    fn bytes(&self) -> u64 {
        self.runs.iter().flatten().map(|table| table.metadata.file_size).sum()
    }

    fn merge_bytes(&self) -> u64 {
        self.merge_bytes
    }

    fn has_slack(&self) -> bool {
        self.runs.len() < SLACK_BELOW_RUNS
    }

    fn merge_urgency(&self) -> Urgency {
        Urgency::between(self.runs.len() as u64, CALM_RUNS, LATE_RUNS)
    }

    fn is_crowded(&self) -> bool {
        self.runs.len() >= CROWDED_AT_RUNS
    }
}
