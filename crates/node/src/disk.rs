//! The threads that may block on the disk, so that the engine never does.
//!
//! Each kind of work has its own, so that a sync never waits for a read, nor a read for a checkpoint,
//! nor a checkpoint for a compaction. They all end when [`Disk`] is dropped.
//!
//! None of them has a lowered priority. A full disk gets its room back only by compacting and tidying, which a busy
//! host would then starve, and an unprivileged thread cannot raise its priority again.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{Builder, Scope};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded, unbounded};
use parking_lot::Mutex;
use runnel_core::read_queue::Ticket;
use runnel_core::storage::{Done, Job};
use runnel_store::{Error, LogBuffer, LogWriter, Store};

use crate::log_queue::LogQueue;
use crate::queue::Queue;

/// Reads that miss the page cache wait for the device, so there are more of these than it takes in CPU.
const READERS: usize = 3;
/// How long background work rests when it has found nothing to do, and how long if nothing is being written either.
/// Then it is mostly there to notice that something else has filled the disk.
const RESTS: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
/// The scrub checks about 1 MiB at a time. It also looks for garbage, so it must keep up with a node
/// that writes; on one that does not, it would be most of what the node costs.
const SCRUB_PAUSES: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(4));
/// The scrub takes its shorter pause only once the log has grown by this much. A step looks at over 4,000 entries of
/// the index, which is about as many as this much log can have changed.
const SCRUB_AFTER_BYTES: u64 = 512 << 10;

/// When a thread began the read or the listing that it is running, if it is running one.
type ReadStart = Arc<Mutex<Option<Instant>>>;

/// Only a client's read has a ticket.
type ReadQueue = Queue<(Job, Option<Ticket>)>;

pub struct Disk {
    log: Arc<LogQueue>,
    loads: Arc<ReadQueue>,
    /// Clients' reads of a few messages, which thus never wait for a long one.
    small_reads: Arc<ReadQueue>,
    reads: Arc<ReadQueue>,
    /// The node's own reads: entries for followers, chunks of transfers, and leaders' sweeps.
    own_reads: Arc<ReadQueue>,
    writes: Sender<Job>,
    /// One for each thread that reads.
    read_starts: Vec<ReadStart>,
    /// Never sent on. The background threads notice that it has gone.
    _running: Sender<()>,
}

impl Disk {
    /// `synced` gets the result of each sync and how long it took, and `report` every other, on the thread that had it.
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        store: &Arc<Store>,
        buffer: LogBuffer,
        mut writer: LogWriter,
        report: impl Fn(Result<Done, Error>) + Clone + Send + 'scope,
        synced: impl Fn(Result<Done, Error>, Duration) + Send + 'scope,
    ) -> io::Result<Disk> {
        let log = Arc::new(LogQueue::new(buffer));
        let ((writes, to_write), (running, stopped)) = (unbounded::<Job>(), unbounded::<()>());
        let [loads, small_reads, reads, own_reads] = [(); 4].map(|()| Arc::new(Queue::new()));
        // If a thread can't be started, dropping this ends those before it.
        let mut disk = Disk {
            log: Arc::clone(&log),
            loads,
            small_reads,
            reads,
            own_reads,
            writes,
            read_starts: Vec::new(),
            _running: running,
        };
        let worker = Worker { store: Arc::clone(store), report };
        let spawn = |name: &str, work: Box<dyn FnOnce() + Send + 'scope>| {
            // A node that had lost a thread would still look alive to its peers. This is not a panic
            // hook, because the store catches the index's panics on damaged files, and recovers.
            let work = || catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| std::process::abort());
            Builder::new().name(name.into()).spawn_scoped(scope, work)
        };

        let ((for_compact, compact_bell), (for_tidy, tidy_bell)) = (bounded(1), bounded(1));
        let (for_room, room_bell) = bounded(1);
        let has_reclaimed = for_room.clone();
        let ring =
            move || [&for_compact, &for_tidy, &for_room].into_iter().for_each(|bell| _ = bell.try_send(()));

        let has_synced = ring.clone();
        let sync = move || {
            let mut written = None;
            while let Some(mut batch) = log.next_batch(written) {
                let began = Instant::now();
                let result = writer.write(&mut batch);
                let has_failed = result.is_err();
                let took = began.elapsed();
                writer.record_duration(took);
                synced(result, took);
                // After a failed sync nobody knows what the file holds, so nothing may be written behind it.
                if has_failed {
                    return;
                }
                has_synced();
                written = Some(batch);
            }
        };
        spawn("log", Box::new(sync))?;
        let queues = [
            ("load", &disk.loads),
            ("small-read", &disk.small_reads),
            ("read", &disk.reads),
            ("own-read", &disk.own_reads),
        ];
        for (name, jobs) in std::iter::repeat_n(queues, READERS).flatten() {
            let (worker, jobs, start) = (worker.clone(), Arc::clone(jobs), ReadStart::default());
            disk.read_starts.push(start.clone());
            let read = move || {
                std::iter::from_fn(|| jobs.take()).for_each(|(job, ticket)| worker.read(job, ticket, &start))
            };
            spawn(name, Box::new(read))?;
        }
        let saver = worker.clone();
        let save = move |job| {
            saver.run(job);
            ring();
        };
        spawn("checkpoint", Box::new(move || to_write.into_iter().for_each(save)))?;
        let (compactor, stop) = (worker.clone(), stopped.clone());
        let compact = move || compactor.step(|store, _| store.compact());
        spawn("compact", Box::new(move || repeat(&stop, &compact_bell, compact)))?;
        let (mut scrubbed_at, mut logged) = (Instant::now(), 0);
        let (gauge, stop) = (worker.clone(), stopped.clone());
        let report_room = move || gauge.step(|store, done| store.room(done).map(|()| false));
        // The broker must know its room before it takes a backlog.
        report_room();
        spawn("room", Box::new(move || repeat(&stop, &room_bell, report_room)))?;
        let tidy = move || {
            let is_writing = worker.store.log_bytes() >= logged + SCRUB_AFTER_BYTES;
            if scrubbed_at.elapsed() >= if is_writing { SCRUB_PAUSES.0 } else { SCRUB_PAUSES.1 } {
                worker.step(Store::scrub);
                (scrubbed_at, logged) = (Instant::now(), worker.store.log_bytes());
            }
            let has_work = worker.step(Store::reclaim);
            if has_work {
                _ = has_reclaimed.try_send(());
            }
            has_work
        };
        spawn("tidy", Box::new(move || repeat(&stopped, &tidy_bell, tidy)))?;
        Ok(disk)
    }

    pub fn log(&self) -> &LogQueue {
        &self.log
    }

    /// A job without a ticket is the node's own. A failover can depend on one, so it waits for no client's.
    pub fn run(&self, job: Job, ticket: Option<Ticket>) {
        match (&job, ticket) {
            // A whole shard waits for these, so they never queue behind somebody's backlog.
            (Job::Load(..), _) => self.loads.push((job, None)),
            (Job::Checkpoint(_) | Job::Import(..) | Job::Repair(..), _) => {
                self.writes.send(job).expect("the disk's threads outlive this")
            }
            (_, Some(ticket)) if ticket.is_small => {
                self.small_reads.push_at(ticket.place, (job, Some(ticket)))
            }
            (_, Some(ticket)) => self.reads.push_at(ticket.place, (job, Some(ticket))),
            // Each kind is an owner, so that entries wait for one chunk and one sweep at most.
            (Job::Entries(..), None) => self.own_reads.push_for(0, (job, None)),
            (Job::Export(..), None) => self.own_reads.push_for(1, (job, None)),
            (_, None) => self.own_reads.push_for(2, (job, None)),
        }
    }

    /// For how long the oldest read or listing that is running has run. Its time in a queue does not count.
    pub fn longest_read(&self) -> Duration {
        let starts = self.read_starts.iter().filter_map(|start| *start.lock());
        starts.min().map_or(Duration::ZERO, |start| start.elapsed())
    }

    /// Starts this turn's lookups and reads, on fewer threads if another turn will come `soon`.
    pub fn wake(&self, soon: bool) {
        self.loads.wake(soon);
        self.small_reads.wake(soon);
        self.reads.wake(soon);
        self.own_reads.wake(soon);
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.log.close();
        self.loads.close();
        self.small_reads.close();
        self.reads.close();
        self.own_reads.close();
    }
}

#[derive(Clone)]
struct Worker<R> {
    store: Arc<Store>,
    report: R,
}

impl<R: Fn(Result<Done, Error>)> Worker<R> {
    fn run(&self, job: Job) {
        self.step(|store, done| store.run(job, done).map(|()| false));
    }

    /// Runs a job, and times it if it is a leader's read. Reporting the result can wait for the engine, and is not timed.
    fn read(&self, job: Job, ticket: Option<Ticket>, start: &ReadStart) {
        if let Some(skipped) = ticket.and_then(|ticket| ticket.skipped()) {
            return (self.report)(Ok(skipped));
        }
        if !matches!(job, Job::Read(..) | Job::Measure(..) | Job::List(..)) {
            return self.run(job);
        }
        self.step(|store, done| {
            *start.lock() = Some(Instant::now());
            let result = store.run(job, done);
            *start.lock() = None;
            result.map(|()| false)
        });
    }

    /// Does one piece of work, reports what came of it, and says whether more is waiting.
    fn step(&self, work: impl FnOnce(&Store, &mut Vec<Done>) -> Result<bool, Error>) -> bool {
        let mut news = Vec::new();
        let result = work(&self.store, &mut news);
        news.into_iter().map(Ok).for_each(&self.report);
        result.unwrap_or_else(|error| {
            (self.report)(Err(error));
            false
        })
    }
}

/// `bell` rings after every write, and ends a long rest.
fn repeat(stopped: &Receiver<()>, bell: &Receiver<()>, mut step: impl FnMut() -> bool) {
    loop {
        let (has_work, has_rung) = (step(), bell.try_recv().is_ok());
        let rested = match (has_work, has_rung) {
            (true, _) => stopped.recv_timeout(Duration::ZERO),
            (false, true) => stopped.recv_timeout(RESTS.0),
            (false, false) => bell.recv_timeout(RESTS.1),
        };
        if rested == Err(RecvTimeoutError::Disconnected) {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use runnel_core::ids::{SpaceId, TopicId};
    use runnel_core::read_queue::Place;
    use runnel_core::storage::{JobId, List};
    use runnel_store::memory::Drive;
    use runnel_store::{Opened, Options};

    use super::*;

    fn listing(id: JobId) -> Job {
        let (space, topic, (prefix, after, so_far)) = (SpaceId(1), TopicId(1), Default::default());
        Job::List(id, List { space, topic, prefix, after, limit: 1, unread_by: None, so_far })
    }

    /// Whether a job is done while all threads for clients' long reads are busy.
    fn passes_long_reads(job: Job, ticket: Option<Ticket>) -> bool {
        let Opened { store, buffer, writer, .. } = Drive::new(0).open(Options::default()).unwrap();
        let ((release, released), (pass, passed)) = (unbounded::<()>(), unbounded());
        let report = move |done| match done {
            Ok(Done::Listed(JobId(9), _) | Done::Entries(..)) => _ = pass.send(()),
            Ok(Done::Listed(..)) => _ = released.recv(),
            _ => {}
        };
        std::thread::scope(|scope| {
            let disk = Disk::start(scope, &store, buffer, writer, report, |_, _| {}).unwrap();
            for id in (0..READERS as u64).map(JobId) {
                disk.run(listing(id), Some(Ticket::new(id, Place::default(), false)));
            }
            disk.run(job, ticket);
            disk.wake(false);
            let result = passed.recv_timeout(Duration::from_secs(30));
            drop(release);
            result.is_ok()
        })
    }

    #[test]
    fn entries_for_a_follower_wait_for_no_client_s_read() {
        assert!(passes_long_reads(Job::Entries(JobId(9), Vec::new()), None));
    }

    #[test]
    fn a_small_read_waits_for_no_long_one() {
        assert!(passes_long_reads(listing(JobId(9)), Some(Ticket::new(JobId(9), Place::default(), true))));
    }

    #[test]
    fn a_read_is_timed_for_as_long_as_it_hangs() {
        // A listing begins by reading the store's clock.
        static HANG: Mutex<()> = Mutex::new(());
        let clock = || {
            drop(HANG.lock());
            Duration::ZERO
        };
        let Opened { store, buffer, writer, .. } =
            Drive::new(0).open(Options { clock, ..Options::default() }).unwrap();
        let (list, listed) = unbounded();
        let report = move |done| {
            if let Ok(Done::Listed(..)) = done {
                _ = list.send(());
            }
        };
        std::thread::scope(|scope| {
            let disk = Disk::start(scope, &store, buffer, writer, report, |_, _| {}).unwrap();
            let (hang, began) = (HANG.lock(), Instant::now());
            disk.run(listing(JobId(1)), None);
            disk.wake(false);
            while disk.longest_read() < Duration::from_millis(20) {
                assert!(began.elapsed() < Duration::from_secs(30), "a read that hangs is not timed");
                std::thread::sleep(Duration::from_millis(5));
            }
            drop(hang);
            listed.recv_timeout(Duration::from_secs(30)).unwrap();
            assert_eq!(disk.longest_read(), Duration::ZERO);
        });
    }
}
