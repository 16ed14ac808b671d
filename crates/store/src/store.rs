//! The store as a node sees it: recovery, jobs, and the steps of its background work.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use runnel_model::budget::{Task, Urgency};
use runnel_model::ids::SpaceId;
use runnel_model::storage::{
    Copies, Done, ErasurePace, Job, Missing, Recovered, Remainder, Repaired, Room, RoomWanted,
};

use crate::backup::{self, SpaceReader};
use crate::catalog::{self, Catalog};
use crate::counters::Counters;
use crate::disk::Disk;
use crate::erasure::{self, Eraser};
use crate::error::{Error, Fault};
use crate::index::{Index, Reach};
use crate::kept::Kept;
use crate::keys::Writes;
use crate::ledger::{Ledger, View};
use crate::log::{self, LogBuffer, LogWriter, Secret, Throughput};
use crate::options::Options;
use crate::parts::Parts;
use crate::reclaim::{Gauge, Reclaimer, measure_room};
use crate::scrub::{Scrubber, Survey};
use crate::segments::{SegmentId, Segments};
use crate::spares::Spares;
use crate::transfer::{Exports, Imports, Leftovers};
use crate::urgency::{Demands, urgency};
use crate::{checkpoint, read, repair};

/// A store that has been recovered, in the three parts that go to different threads.
pub struct Opened {
    /// For the threads that run jobs and background work.
    pub store: Arc<Store>,
    /// For the broker's thread.
    pub buffer: LogBuffer,
    /// For the thread that syncs the log.
    pub writer: LogWriter,
    /// What the disk held.
    pub recovered: Recovered,
}

/// Everything but the end of the log. Any thread may call any method at any time, except that
/// checkpoints, imports and repairs must come one after another. Jobs that only read wait for no other.
pub struct Store {
    parts: Arc<Parts>,
    kept: Kept,
    exports: Exports,
    imports: Imports,
    reclaimer: Mutex<Reclaimer>,
    /// Taken before `reclaimer`.
    eraser: Mutex<Eraser>,
    gauge: Gauge,
    scrubber: Mutex<Scrubber>,
    survey: Mutex<Survey>,
    /// About how much a sweep would write, if the survey has asked for one.
    sweep_wanted: Mutex<Option<u64>>,
    /// What the last checkpoint said.
    room_wanted: Mutex<RoomWanted>,
    erasure_pace: Mutex<ErasurePace>,
}

impl Store {
    /// Recovers a store, or makes an empty one if both the disk and the index are empty.
    pub(crate) fn open(
        disk: impl Disk + 'static,
        index: impl Index + 'static,
        secret: Secret,
        options: Options,
    ) -> Result<Opened, Error> {
        let snapshot = index.snapshot()?;
        let catalog = Catalog::load(&*snapshot)?;
        let is_new = catalog.is_none();
        if is_new && disk.list()?.iter().any(|(name, _)| SegmentId::from_file_name(name).is_some()) {
            return Err(Error::Damaged("there is a log but no index".into()));
        }
        if is_new {
            log::create(&disk)?;
        }
        let catalog = catalog.unwrap_or_default();
        let view = View { catalog: Arc::new(catalog.clone()), index: snapshot.clone() };
        let (spaces, replay) = std::thread::scope(|scope| {
            let spaces = catalog::begin_loading_spaces(scope, &view);
            let replay = log::check(&disk, &catalog, secret);
            Ok::<_, Error>((spaces()?, replay?))
        })?;
        let replay = log::recover(&disk, replay, secret)?;

        let scrubber = Scrubber::new(catalog.standing.scrub);
        let counters = Arc::new(Counters::default());
        counters.torn_tails.add(replay.torn.into());
        let view = View { catalog: Arc::new(catalog), index: snapshot };
        let disk: Arc<dyn Disk> = Arc::new(disk);
        let ledger =
            Arc::new(Ledger::new(Box::new(index), disk.clone(), view, counters.clone(), options.give_way));
        if is_new {
            ledger.commit(Writes::default(), |_| {})?;
        }

        let throughput = Arc::new(Throughput::new(&options));
        let buffer = LogBuffer::new(replay.next_segment(), replay.number + 1, throughput.clone());
        let segments = Segments::new(disk.clone(), replay.lengths);
        let spares = Spares::new(
            disk.clone(),
            counters.clone(),
            options,
            secret,
            throughput.clone(),
            replay.stale_spares,
        );
        let parts = Arc::new(Parts {
            options,
            leftovers: Leftovers::new(disk.clone()),
            disk,
            ledger,
            segments,
            spares,
            throughput,
            suspects: Default::default(),
            listed_offsets: Default::default(),
            backup_pin: Default::default(),
            allows_blocks: Default::default(),
            counters,
        });
        Ok(Opened {
            buffer,
            writer: LogWriter::new(parts.clone(), secret, replay.number + 1, replay.ends.last().copied()),
            recovered: Recovered { mark: replay.mark, spaces, log: replay.log },
            store: Arc::new(Store {
                parts,
                kept: Kept::default(),
                exports: Exports::default(),
                imports: Imports::default(),
                reclaimer: Mutex::default(),
                eraser: Mutex::default(),
                erasure_pace: Mutex::default(),
                gauge: Gauge::default(),
                scrubber: Mutex::new(scrubber),
                survey: Mutex::default(),
                sweep_wanted: Mutex::default(),
                room_wanted: Mutex::default(),
            }),
        })
    }

    /// How many messages [`Job::Read`]s have read since the store was opened, and how long those took.
    pub fn read_totals(&self) -> (u64, std::time::Duration) {
        let counters = &self.parts.counters;
        (counters.message_reads.get(), std::time::Duration::from_micros(counters.message_read_micros.get()))
    }

    /// Runs a job, and adds its result to `done`, after any damage that it met.
    pub fn run(&self, job: Job, done: &mut Vec<Done>) -> Result<(), Error> {
        let parts = &*self.parts;
        let result = match job {
            Job::Load(space, names) => Done::Loaded(space, read::load(parts, space, &names)?),
            Job::List(id, mut list) => match read::list(parts, &mut list)? {
                Some(records) => Done::Listed(id, records),
                None => Done::Unfinished(id, Job::List(id, list)),
            },
            Job::Read(id, mut read) => {
                match or_damaged(read::messages(parts, &mut read), Some(Err(Missing::Damaged)), done)? {
                    Some(Err(Missing::Lost)) => Done::Unrepaired(id, Job::Read(id, read)),
                    Some(messages) => Done::Read(id, messages),
                    None if !read.cold.is_empty() => Done::Cold(id, read),
                    None => Done::Unfinished(id, Job::Read(id, read)),
                }
            }
            Job::Measure(id, read, may_be_nameless) => {
                let extent = read::measure(parts, &read, may_be_nameless);
                Done::Measured(id, or_damaged(extent, Default::default(), done)?)
            }
            Job::Entries(id, wanted) => {
                Done::Entries(id, or_damaged(read::entries(parts, &wanted), Err(Missing::Damaged), done)?)
            }
            Job::Export(id, export) => {
                Done::Exported(id, or_damaged(self.exports.chunk(parts, &export), None, done)?)
            }
            Job::Import(id, import) => {
                parts.allows_blocks.fetch_or(import.allows_blocks, Relaxed);
                Done::Imported(id, self.imports.store(parts, &self.kept, &import)?)
            }
            Job::Repair(id, job) => {
                let failed = Repaired { has_failed_to_store: true, ..Repaired::default() };
                Done::Repaired(id, or_damaged(repair::repair(parts, &self.kept, &job), failed, done)?)
            }
            Job::FindCopies(id, job) => {
                let failed = Copies { remainder: Remainder::Unreadable, ..Copies::default() };
                Done::Copies(id, or_damaged(repair::find_copies(parts, &job), failed, done)?)
            }
            Job::Backup(id, read) => {
                Done::BackupPage(id, or_damaged(backup::read(&self.parts, read), None, done)?)
            }
            Job::Cold(..) => unreachable!("the driver gives it to the bucket's threads"),
            Job::Checkpoint(checkpoint) => {
                self.exports.set_unfollowed(checkpoint.unfollowed.clone());
                *self.room_wanted.lock() = checkpoint.room_wanted;
                parts.allows_blocks.fetch_or(checkpoint.allows_blocks, Relaxed);
                let (pace, backup) = (checkpoint.erasure.pace, checkpoint.backup);
                checkpoint::store(parts, checkpoint)?;
                *self.erasure_pace.lock() = pace;
                parts.backup_pin.follow(backup, parts);
                let catalog = parts.ledger.view().catalog;
                self.imports.expire(&catalog);
                parts.suspects.expire(&catalog);
                parts.suspects.settle_doubts(&parts.ledger.view());
                self.exports.expire(catalog.now());
                Done::Checkpointed
            }
        };
        parts.suspects.announce(done);
        done.push(result);
        Ok(())
    }

    /// Whether imports have gathered enough for [`Store::commit_imports`].
    pub fn has_imports_to_commit(&self) -> bool {
        self.imports.is_commit_due(&self.parts)
    }

    /// Writes what imports have gathered, while further ones go on. Without this call they stop to do it themselves.
    /// Two calls at once are faster than one.
    pub fn commit_imports(&self) -> Result<(), Error> {
        self.imports.commit(&self.parts, &self.kept)
    }

    /// Whether reclaiming had better gather some work first, because the log is busy and there is ample room.
    pub fn can_reclaiming_wait(&self) -> bool {
        self.parts.spares.is_busy_with_ample_room().unwrap_or(false)
    }

    /// The same for compaction, which also must not be far behind.
    pub fn can_compaction_wait(&self) -> bool {
        self.can_reclaiming_wait() && self.parts.ledger.view().index.has_slack()
    }

    /// Makes one merge in the index, which may take seconds. Says whether more work may be waiting.
    pub fn compact(&self) -> Result<bool, Error> {
        let Parts { ledger, disk, counters, .. } = &*self.parts;
        let Room { free_bytes: free, threshold_bytes, reserve_bytes, .. } = measure_room(&self.parts)?;
        // The scrub would take hours to find a deleted topic's entries, and they may be what fills the disk.
        let is_urgent = free < threshold_bytes.saturating_add(threshold_bytes / 4);
        if is_urgent {
            self.survey(true)?;
        }
        // The room that the broker keeps for a merge includes the reserve.
        let make_way_for = |bytes: u64| {
            let needed = bytes.saturating_add(reserve_bytes / 8);
            if (needed..needed.saturating_add(reserve_bytes)).contains(&free) {
                disk.set_reserve(0);
            }
            needed <= free
        };
        let may_sweep = |&mut bytes: &mut u64| match is_urgent {
            true => make_way_for(bytes),
            false => free / 2 > ledger.view().index.bytes(),
        };
        let is_sweep_due = self.sweep_wanted.lock().take_if(may_sweep).is_some();
        if is_sweep_due && ledger.compact(Reach::Sweep)? {
            counters.index_sweeps.add(1);
            // What the survey has seen since it asked is out of date.
            *self.survey.lock() = Survey::default();
            *self.sweep_wanted.lock() = None;
            return Ok(true);
        }
        if ledger.lacks_room() {
            make_way_for(ledger.view().index.merge_bytes());
        }
        if self.can_reclaiming_wait() { self.merge_beside_busy_log() } else { ledger.compact(Reach::Step) }
    }

    /// Removes the merged tables one by one. A file system may discard a file's blocks as it removes it, and the log
    /// would wait behind hundreds of megabytes of that (journal 4054).
    fn merge_beside_busy_log(&self) -> Result<bool, Error> {
        const REMOVED_BYTES_PER_SECOND: f64 = 1e9;
        let ledger = &self.parts.ledger;
        let mut replaced = ledger.view().index.hold_files();
        let has_merged = ledger.compact(Reach::Step)?;
        ledger.view().index.hold_files().into_keys().for_each(|staying| _ = replaced.remove(&staying));
        for file in replaced.into_values() {
            std::thread::sleep(Duration::from_secs_f64(file.bytes as f64 / REMOVED_BYTES_PER_SECOND));
        }
        Ok(has_merged)
    }

    /// Looks for garbage in some more of the index.
    fn survey(&self, is_urgent: bool) -> Result<(), Error> {
        if let Some(bytes) = self.survey.lock().step(&self.parts, is_urgent)? {
            *self.sweep_wanted.lock() = Some(bytes);
        }
        Ok(())
    }

    /// Watches the free room, and empties a few segments that hold little. Says whether more work
    /// is waiting. What is held is judged by the last checkpoint, so only checkpoints make room.
    pub fn reclaim(&self, done: &mut Vec<Done>) -> Result<bool, Error> {
        let room_wanted = *self.room_wanted.lock();
        let has_work = self.reclaimer.lock().step(
            &self.parts,
            &self.kept,
            &self.exports,
            &self.gauge,
            room_wanted,
            done,
        )?;
        self.parts.suspects.announce(done);
        Ok(has_work)
    }

    /// Takes one step of erasing what has died, and reports its progress. Says whether more work is waiting. If none is,
    /// only a checkpoint brings more. A step takes milliseconds, except that one rewrites the whole index.
    pub fn erase(&self, done: &mut Vec<Done>) -> Result<bool, Error> {
        let Store { parts, kept, exports, reclaimer, .. } = self;
        let cx = erasure::Context { parts, kept, exports, reclaimer };
        let has_work = self.eraser.lock().step(cx, self.erasure_pace(), done)?;
        parts.suspects.announce(done);
        Ok(has_work)
    }

    fn erasure_pace(&self) -> ErasurePace {
        *self.erasure_pace.lock()
    }

    /// How near a task is to being late, as far as the store can tell. It may be called while [giving way](Options::give_way).
    pub fn urgency(&self, task: Task) -> Urgency {
        let demands = Demands {
            is_room_wanted: *self.room_wanted.lock() == RoomWanted::Here,
            is_erasure_due: self.erasure_pace() == ErasurePace::Full,
            is_erasing: self.eraser.is_locked(),
        };
        urgency(&self.parts, task, demands)
    }

    /// Reports when the disk becomes nearly full or stops being so. Also reports the free room and the sizes of the
    /// spaces, if they have changed or the disk is nearly full. It never waits for reclaiming, which measures the spaces.
    /// Call it from one thread, so that its news keeps its order.
    pub fn room(&self, done: &mut Vec<Done>) -> Result<(), Error> {
        self.gauge.report(&self.parts, done)
    }

    /// [`Store::scrub_for`] with the shortest step.
    pub fn scrub(&self, done: &mut Vec<Done>) -> Result<bool, Error> {
        self.scrub_for(std::time::Duration::ZERO, done)
    }

    /// Checks more of the disk, and looks for garbage in the index. If `span` is the time since the last call, a round
    /// takes five days at most. Gives false each time that it has been over all the messages.
    pub fn scrub_for(&self, span: std::time::Duration, done: &mut Vec<Done>) -> Result<bool, Error> {
        self.survey(false)?;
        let goes_on = self.scrubber.lock().step(&self.parts, span, done)?;
        self.parts.suspects.announce(done);
        Ok(goes_on)
    }

    /// A space's last checkpoint, if it has one. Nothing may be reclaimed while it is read.
    pub fn read_space(&self, space: SpaceId) -> Option<SpaceReader> {
        SpaceReader::new(self.parts.clone(), self.parts.ledger.view(), space)
    }

    /// Whether less is free than a node needs in order to take sends.
    pub(crate) fn is_short_of_room(&self) -> Result<bool, Error> {
        Ok(self.parts.disk.free_bytes()? < self.parts.options.min_free_bytes)
    }

    /// Whether the scrub has read all of the index since the start, and found it sound.
    pub fn has_scrubbed_index(&self) -> bool {
        self.parts.counters.index_scrubs.get() > 0
    }

    /// How much the log has written since the start.
    pub fn log_bytes(&self) -> u64 {
        self.parts.counters.log_bytes.get()
    }

    /// Totals since the start, and then present sizes, whose names start with `held_`.
    pub fn counters(&self) -> Vec<(&'static str, u64)> {
        let segments = self.parts.segments.lengths(..);
        let mut counters = self.parts.counters.list();
        counters.extend([
            ("damaged_segments", self.parts.segments.ever_damaged()),
            ("held_segments", segments.len() as u64),
            ("held_segment_bytes", segments.iter().map(|&(_, length)| u64::from(length)).sum()),
            ("held_index_bytes", self.parts.ledger.view().index.bytes()),
            ("writes_waiting_for_room", self.parts.disk.waiting_writes()),
        ]);
        counters
    }
}

/// A job's result, or `damaged` once one space's damage has been reported.
fn or_damaged<T>(result: Result<T, Fault>, damaged: T, done: &mut Vec<Done>) -> Result<T, Error> {
    result.or_else(|fault| fault.report(done).map(|()| damaged))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::memory::Drive;

    #[test]
    fn a_nearly_full_disk_is_reported_during_a_step_of_reclaiming() {
        let drive = Drive::new(0);
        let store = drive.open(Options::default()).unwrap().store;
        drive.set_capacity(1 << 20);
        let (report, reported) = std::sync::mpsc::channel();
        let news = std::thread::scope(|scope| {
            let _step = store.reclaimer.lock();
            scope.spawn(|| {
                let mut done = Vec::new();
                store.room(&mut done).unwrap();
                report.send(done).unwrap();
            });
            reported.recv_timeout(Duration::from_secs(30))
        });
        assert!(matches!(news.as_deref(), Ok([Done::NearlyFull(true), Done::Room(_)])), "{news:?}");
    }
}
