//! The threads that look up and read, and their queues.

use std::io;
use std::sync::Arc;
use std::thread::Scope;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use runnel_model::read_queue::Ticket;
use runnel_model::storage::{Done, Job};
use runnel_store::Error;

use super::{Worker, spawn};
use crate::queue::Queue;

/// Reads that miss the page cache wait for the device, so there are more of these than it takes in CPU.
const READERS: usize = 3;

/// When a thread began the read or the listing that it is running, if it is running one.
type ReadStart = Arc<Mutex<Option<Instant>>>;

/// Only a client's read has a ticket.
type ReadQueue = Queue<(Job, Option<Ticket>)>;

/// The threads end when this is dropped.
pub(super) struct Readers {
    loads: Arc<ReadQueue>,
    /// Clients' reads of a few messages, which thus never wait for a long one.
    small_reads: Arc<ReadQueue>,
    reads: Arc<ReadQueue>,
    /// The node's own reads: entries for followers, chunks of transfers, and leaders' sweeps.
    own_reads: Arc<ReadQueue>,
    /// One for each thread that reads.
    read_starts: Vec<ReadStart>,
}

impl Readers {
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        worker: &Worker<impl Fn(Result<Done, Error>) + Clone + Send + 'scope>,
    ) -> io::Result<Readers> {
        let [loads, small_reads, reads, own_reads] = [(); 4].map(|()| Arc::new(Queue::new()));
        // If a thread can't be started, dropping this ends those before it.
        let mut readers = Readers { loads, small_reads, reads, own_reads, read_starts: Vec::new() };
        let queues = [
            ("load", &readers.loads),
            ("small-read", &readers.small_reads),
            ("read", &readers.reads),
            ("own-read", &readers.own_reads),
        ];
        for (name, jobs) in std::iter::repeat_n(queues, READERS).flatten() {
            let (worker, jobs, start) = (worker.clone(), Arc::clone(jobs), ReadStart::default());
            readers.read_starts.push(start.clone());
            spawn(scope, name, move || {
                std::iter::from_fn(|| jobs.take()).for_each(|(job, ticket)| worker.read(job, ticket, &start))
            })?;
        }
        Ok(readers)
    }

    pub fn run(&self, job: Job, ticket: Option<Ticket>) {
        match (&job, ticket) {
            // A whole shard waits for these, so they never queue behind somebody's backlog.
            (Job::Load(..), _) => self.loads.push((job, None)),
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

    pub fn longest_read(&self) -> Duration {
        let starts = self.read_starts.iter().filter_map(|start| *start.lock());
        starts.min().map_or(Duration::ZERO, |start| start.elapsed())
    }

    pub fn wake(&self, soon: bool) {
        self.loads.wake(soon);
        self.small_reads.wake(soon);
        self.reads.wake(soon);
        self.own_reads.wake(soon);
    }
}

impl Drop for Readers {
    fn drop(&mut self) {
        self.loads.close();
        self.small_reads.close();
        self.reads.close();
        self.own_reads.close();
    }
}

impl<R: Fn(Result<Done, Error>)> Worker<R> {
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
}

#[cfg(test)]
mod tests {
    use crossbeam_channel::unbounded;
    use runnel_model::ids::{SpaceId, TopicId};
    use runnel_model::read_queue::Place;
    use runnel_model::storage::{JobId, List};
    use runnel_store::memory::Drive;
    use runnel_store::{Opened, Options};

    use super::*;
    use crate::disk::Disk;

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
            let disk = Disk::start(scope, &store, buffer, writer, report, |_| {}).unwrap();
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
            let disk = Disk::start(scope, &store, buffer, writer, report, |_| {}).unwrap();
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
