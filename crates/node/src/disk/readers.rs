//! The threads that look up and read, and their queues.

use std::io;
use std::sync::Arc;
use std::thread::Scope;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use runnel_model::budget::{Cost, Task};
use runnel_model::read_queue::{Place, Ticket};
use runnel_model::storage::{Done, Job};
use runnel_store::{Error, files_to_keep_open};

use super::Worker;
use super::budget::Stopwatch;
use super::pool::Pool;
use crate::kept_damage::Work;

/// Only a client's read has a ticket.
type ReadPool = Arc<Pool<(Job, Option<Ticket>)>>;

/// When each read or listing that is running began, the oldest first.
type ReadStarts = Mutex<Vec<Instant>>;

/// The threads end when this is dropped.
pub(super) struct Readers {
    loads: ReadPool,
    /// Clients' reads of a few messages, which thus never wait for a long one.
    small_reads: ReadPool,
    /// Each task has its own threads, so that one's rests hold up no other.
    replays: ReadPool,
    short_replays: ReadPool,
    backlogs: ReadPool,
    exports: ReadPool,
    /// The node's own reads that never rest: entries for followers, chunks of urgent transfers, and leaders' sweeps.
    own_reads: ReadPool,
    read_starts: Arc<ReadStarts>,
}

impl Readers {
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        worker: &Worker<impl Fn(Result<Done, Error>) + Clone + Send + 'scope>,
    ) -> io::Result<Readers> {
        // Each thread may have a file open beside those that the store caches.
        let pool = |name, max_extra_threads| Pool::new(name, files_to_keep_open(max_extra_threads));
        // If a thread can't be started, dropping this ends those before it.
        let readers = Readers {
            loads: pool("load", 32),
            small_reads: pool("small-read", 32),
            replays: pool("read", 128),
            short_replays: pool("short-read", 128),
            backlogs: pool("backlog", 128),
            exports: pool("export", 32),
            own_reads: pool("own-read", 32),
            read_starts: Arc::default(),
        };
        let (worker, starts) = (worker.clone(), Arc::clone(&readers.read_starts));
        let read = move |(job, ticket)| worker.read(job, ticket, &starts);
        readers.pools().into_iter().try_for_each(|pool| pool.start(scope, read.clone()))?;
        Ok(readers)
    }

    fn pools(&self) -> [&ReadPool; 7] {
        [
            &self.loads,
            &self.small_reads,
            &self.replays,
            &self.short_replays,
            &self.backlogs,
            &self.exports,
            &self.own_reads,
        ]
    }

    pub fn run(&self, job: Job, ticket: Option<Ticket>) {
        let pool = match (&job, Task::of(&job, ticket.as_ref())) {
            // A whole shard waits for these, so they never queue behind somebody's backlog.
            (Job::Load(..), _) => &self.loads,
            (_, Some(Task::Replay)) => &self.replays,
            (_, Some(Task::ShortReplay)) => &self.short_replays,
            (_, Some(Task::Export)) => &self.exports,
            (_, Some(_)) => &self.backlogs,
            (_, None) if ticket.is_some() => &self.small_reads,
            (_, None) => &self.own_reads,
        };
        let place = match (&job, &ticket) {
            (_, Some(ticket)) => ticket.place,
            // Shards take turns, so that one's burst does not make another's lookup look hung.
            (Job::Load(space, _), None) => Place::of(space.0.into()),
            // A backup takes turns with the subjects that read pages, as one more of them.
            (Job::Backup(..), None) => Place::of(u64::MAX),
            // Each kind is an owner, so that entries wait for one urgent chunk and one sweep at most.
            (Job::Entries(..), None) => Place::of(1),
            (Job::Export(..), None) => Place::of(2),
            (_, None) => Place::default(),
        };
        pool.queue.push(place, (job, ticket));
    }

    pub fn longest_read(&self) -> Duration {
        self.read_starts.lock().first().map_or(Duration::ZERO, Instant::elapsed)
    }

    pub fn wake(&self, soon: bool) {
        self.pools().into_iter().for_each(|pool| pool.queue.wake(soon));
    }
}

impl Drop for Readers {
    fn drop(&mut self) {
        self.pools().into_iter().for_each(|pool| pool.queue.close());
    }
}

impl<R: Fn(Result<Done, Error>)> Worker<R> {
    /// Runs a job, and gives how long that took, unless the thread then had to rest. Reporting the result can wait for the
    /// engine, and is not timed.
    fn read(&self, job: Job, ticket: Option<Ticket>, starts: &ReadStarts) -> Option<Duration> {
        let (task, mut cost) = (Task::of(&job, ticket.as_ref()), Cost::default());
        if let Some(skipped) = ticket.and_then(|ticket| ticket.skipped()) {
            (self.report)(Ok(skipped));
            return Some(Duration::ZERO);
        }
        let is_leaders_read = matches!(job, Job::Read(..) | Job::Measure(..) | Job::List(..));
        self.step(Work::of(&job), |store, done| {
            let (began, stopwatch) = (Instant::now(), task.map(|_| Stopwatch::start()));
            starts.lock().extend(is_leaders_read.then_some(began));
            let result = store.run(job, done);
            starts.lock().extract_if(.., |start| is_leaders_read && *start == began).next();
            cost = stopwatch.map_or_else(|| Cost { elapsed: began.elapsed(), ..cost }, |it| it.cost());
            result.map(|()| false)
        });
        let has_rested = task.is_some_and(|task| self.background.pay(task, cost, Instant::now()));
        (!has_rested).then_some(cost.elapsed)
    }
}

#[cfg(test)]
mod tests {
    use crossbeam_channel::unbounded;
    use runnel_model::ids::{SpaceId, TopicId};
    use runnel_model::read_queue::Length;
    use runnel_model::storage::{JobId, List};
    use runnel_store::memory::Drive;
    use runnel_store::{Opened, Options};

    use super::*;
    use crate::disk::Disk;
    use crate::disk::pool::STANDING_THREADS;

    const PAGE: Place = Place { owner: (0, true), flow: 0, has_begun: false };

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
            let disk = Disk::start(
                scope,
                Default::default(),
                (&store, Default::default()),
                buffer,
                writer,
                report,
                |_| {},
            )
            .unwrap();
            for id in (0..STANDING_THREADS as u64).map(JobId) {
                disk.run(listing(id), Some(Ticket::new(id, PAGE, Length::Long)));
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
    fn neither_a_small_read_nor_a_short_page_waits_for_a_long_one() {
        for length in [Length::Small, Length::Short] {
            assert!(passes_long_reads(listing(JobId(9)), Some(Ticket::new(JobId(9), PAGE, length))));
        }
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
            let disk = Disk::start(
                scope,
                Default::default(),
                (&store, Default::default()),
                buffer,
                writer,
                report,
                |_| {},
            )
            .unwrap();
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
