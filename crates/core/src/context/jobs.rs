//! The jobs that wait for the disk, and what each one's result is for.

use std::collections::VecDeque;
use std::time::Duration;

use runnel_proto::{NodeId, ShardId};

use crate::config::{Instant, STALL};
use crate::ids::{ConnectionId, Map, ReplicaId};
use crate::message::Address;
use crate::storage::{Job, JobId};

/// A disk that finishes this many of the watched reads within [`STALL`] is working off a queue, and does not hang.
const READS_OF_A_WORKING_DISK: usize = 32;

#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    /// A read for a client, which the shard's leader keeps track of.
    Client {
        connection: ConnectionId,
        is_page: bool,
    },
    Follower(Fetch),
    /// A chunk for a node that pulls the shard.
    Export {
        to: NodeId,
        transfer: u64,
        number: u64,
    },
    Import,
    /// A step of a replica's repair of its missing messages.
    Repair,
    Copies(CopyRequest),
    /// A page of channels for the shard's leader itself.
    Sweep,
}

impl Purpose {
    /// Whether a delivery or an answer waits for the job.
    fn is_leaders_read(self) -> bool {
        matches!(self, Purpose::Client { .. } | Purpose::Sweep)
    }
}

/// The leaders' reads that were under way at one moment. Watching these costs a read no timer of its own.
#[derive(Default)]
struct WatchedReads {
    last_id: u64,
    unfinished: usize,
    /// How many have finished after `since`.
    finished: usize,
    since: Instant,
}

impl WatchedReads {
    fn finish(&mut self, queued: u64) {
        let was_watched = usize::from(queued <= self.last_id);
        self.unfinished -= was_watched;
        self.finished += was_watched;
    }
}

/// A node's request for messages that it lacks, which came when this node's description was of `cluster_version`.
#[derive(Clone, Copy, Debug)]
pub struct CopyRequest {
    pub from: NodeId,
    pub id: u64,
    pub cluster_version: u64,
}

/// A read for a follower that lags, which a leader began in `term`.
#[derive(Clone, Copy, Debug)]
pub struct Fetch {
    pub replica: ReplicaId,
    pub term: u64,
    /// The index of the first entry.
    pub first: u64,
    /// It reads a block of the archive, which has the entries' places and not their data.
    pub is_block: bool,
}

#[derive(Default)]
pub struct Jobs {
    ready: VecDeque<Job>,
    /// Each waits until the append at its address is durable.
    waiting: Vec<(Address, Job)>,
    synced: Address,
    /// Each with what `last_id` was when it last joined the queue.
    purposes: Map<JobId, (ShardId, Purpose, u64)>,
    last_id: u64,
    /// How many are for followers, which are rationed so that catching up does not crowd out clients.
    pub for_followers: usize,
    /// The chunks that are being made, each as the node that pulls, the transfer and the chunk's number.
    exports: Vec<(NodeId, u64, u64)>,
    leaders_reads: usize,
    watched: WatchedReads,
    /// For how long a thread has been at one of the leaders' reads without a pause, as the driver has said last.
    pub longest_read: Duration,
}

impl Jobs {
    /// An id for a job whose result a shard expects.
    pub fn expect(&mut self, shard: ShardId, purpose: Purpose) -> JobId {
        self.last_id += 1;
        self.for_followers += usize::from(matches!(purpose, Purpose::Follower(_)));
        self.leaders_reads += usize::from(purpose.is_leaders_read());
        self.purposes.insert(JobId(self.last_id), (shard, purpose, self.last_id));
        JobId(self.last_id)
    }

    /// The same for a chunk, unless it has a job already. A repeated pull would only keep a second thread waiting.
    pub fn expect_export(&mut self, shard: ShardId, to: NodeId, transfer: u64, number: u64) -> Option<JobId> {
        if self.exports.contains(&(to, transfer, number)) {
            return None;
        }
        self.exports.push((to, transfer, number));
        Some(self.expect(shard, Purpose::Export { to, transfer, number }))
    }

    /// The connection that awaits a job's result, if any does.
    pub fn client_of(&self, id: JobId) -> Option<ConnectionId> {
        match self.purposes.get(&id)? {
            (_, Purpose::Client { connection, .. }, _) => Some(*connection),
            _ => None,
        }
    }

    pub fn finish(&mut self, id: JobId) -> (ShardId, Purpose) {
        let (shard, purpose, queued) = self.purposes.remove(&id).expect("a job has one result");
        self.for_followers -= usize::from(matches!(purpose, Purpose::Follower(_)));
        if let Purpose::Export { to, transfer, number } = purpose {
            self.exports.retain(|export| *export != (to, transfer, number));
        }
        if purpose.is_leaders_read() {
            self.leaders_reads -= 1;
            self.watched.finish(queued);
        }
        (shard, purpose)
    }

    pub fn shard_of(&self, id: JobId) -> ShardId {
        self.purposes[&id].0
    }

    /// Stops watching a leader's read that waits for something other than the disk.
    pub fn suspend(&mut self, id: JobId) -> Purpose {
        let (_, purpose, queued) = self.purposes[&id];
        self.leaders_reads -= 1;
        self.watched.finish(queued);
        purpose
    }

    /// Undoes that, before the read is queued again or gets its result.
    pub fn resume(&mut self, id: JobId) -> Purpose {
        self.last_id += 1;
        self.leaders_reads += 1;
        let (_, purpose, queued) = self.purposes.get_mut(&id).expect("the job has had no result");
        *queued = self.last_id;
        *purpose
    }

    /// Queues the rest of a leader's read. The part that is done counts as a read that has finished, even if it was
    /// not watched, because the rest goes ahead of reads that are. A page on a slow disk is in time only itself, so its
    /// parts excuse no read that waits behind it.
    pub fn go_on(&mut self, id: JobId, rest: Job) {
        self.last_id += 1;
        let (.., queued) = self.purposes.get_mut(&id).expect("the job has had no result");
        self.watched.unfinished -=
            usize::from(std::mem::replace(queued, self.last_id) <= self.watched.last_id);
        self.watched.finished += usize::from(!matches!(&rest, Job::Read(_, read) if read.pace.is_slow));
        self.push(rest);
    }

    /// Call at each tick. Says whether a read that a leader began has stalled. That outlasts the leadership.
    ///
    /// Any caller can make its own reads queue for seconds, and must not move the node's leaderships by that. So a read
    /// that hangs beside others that go on is known only from the driver, which sees when each begins.
    pub fn has_stalled_read(&mut self, now: Instant) -> bool {
        if self.watched.finished >= READS_OF_A_WORKING_DISK {
            (self.watched.finished, self.watched.since) = (0, now);
        }
        if self.watched.unfinished == 0 {
            let (last_id, unfinished) = (self.last_id, self.leaders_reads);
            self.watched = WatchedReads { last_id, unfinished, finished: 0, since: now };
        }
        self.is_stalled(now)
    }

    /// The same, between two ticks.
    pub fn is_stalled(&self, now: Instant) -> bool {
        now >= self.watched.since + STALL || self.longest_read >= STALL
    }

    pub fn push(&mut self, job: Job) {
        self.ready.push_back(job);
    }

    /// Holds a job back until the append at `address` is durable.
    pub fn push_after(&mut self, address: Address, job: Job) {
        if address < self.synced { self.push(job) } else { self.waiting.push((address, job)) }
    }

    /// Whether a client's read waits for a sync.
    pub fn has_unsynced_read(&self) -> bool {
        self.waiting.iter().any(|(_, job)| matches!(job, Job::Read(..)))
    }

    pub fn synced(&mut self, end: Address) {
        self.synced = end;
        self.ready.extend(self.waiting.extract_if(.., |(address, _)| *address < end).map(|(_, job)| job));
    }

    pub fn poll(&mut self) -> Option<Job> {
        self.ready.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::TICK;
    use crate::ids::{SpaceId, TopicId};
    use crate::storage::{Pace, Read};

    /// When the disk counts as stalled, if it finishes `per_tick` of 10,000 queued reads at each tick but never the first.
    fn stalled_after(per_tick: usize) -> Instant {
        let mut jobs = Jobs::default();
        let purpose = Purpose::Client { connection: ConnectionId(1), is_page: true };
        let ids = Vec::from_iter((0..10_000).map(|_| jobs.expect(ShardId(1), purpose)));
        let (mut queue, mut now) = (ids.into_iter().skip(1), Instant::ZERO);
        while !jobs.has_stalled_read(now) {
            for id in queue.by_ref().take(per_tick) {
                jobs.finish(id);
            }
            now += TICK;
        }
        now
    }

    #[test]
    fn a_long_queue_of_reads_is_no_stall_and_hides_no_read_that_hangs() {
        assert!(stalled_after(0) < STALL + TICK);
        let worked_off = TICK * 5_000;
        assert!((worked_off..=worked_off + STALL + TICK).contains(&stalled_after(2)));
    }

    #[test]
    fn a_pull_that_is_repeated_while_its_chunk_is_being_made_gets_no_second_job() {
        let mut jobs = Jobs::default();
        let pull = |jobs: &mut Jobs, number| jobs.expect_export(ShardId(1), NodeId(2), 7, number);
        let first = pull(&mut jobs, 0).unwrap();
        assert!(pull(&mut jobs, 0).is_none() && pull(&mut jobs, 1).is_some());
        jobs.finish(first);
        assert!(pull(&mut jobs, 0).is_some());
    }

    #[test]
    fn a_read_that_hangs_is_found_beside_long_reads_that_make_progress() {
        let (mut jobs, mut now) = (Jobs::default(), Instant::ZERO);
        let [_hanging, long @ ..] = [(); 3].map(|()| jobs.expect(ShardId(1), Purpose::Sweep));
        while !jobs.has_stalled_read(now) {
            assert!(now < 10 * STALL, "a read that hangs is hidden");
            for id in long.repeat(2) {
                jobs.go_on(id, Job::Entries(id, Vec::new()));
            }
            now += TICK;
            jobs.longest_read = now - Instant::ZERO;
        }
    }

    #[test]
    fn pages_on_a_slow_disk_are_no_stall_but_a_read_that_waits_behind_them_is() {
        let rest = |id| {
            let read = Read {
                space: SpaceId(1),
                topic: TopicId(1),
                name: Default::default(),
                first: Default::default(),
                last: 0,
                since: 0,
                limit: 0,
                budget: 0,
                may_end_early: false,
                known: Vec::new(),
                so_far: Vec::new(),
                pace: Pace { began: None, is_slow: true },
            };
            Job::Read(id, read)
        };
        for waiting in [0, 1] {
            let (mut jobs, mut now) = (Jobs::default(), Instant::ZERO);
            let ids = Vec::from_iter((0..3 + waiting).map(|_| jobs.expect(ShardId(1), Purpose::Sweep)));
            while now < 2 * STALL && !jobs.has_stalled_read(now) {
                ids[..3].iter().for_each(|&id| jobs.go_on(id, rest(id)));
                now += 5 * TICK;
            }
            assert_eq!(now, if waiting == 0 { 2 * STALL } else { STALL });
        }
    }

    #[test]
    fn a_long_read_that_makes_progress_is_no_stall_until_it_hangs() {
        let (mut jobs, mut now) = (Jobs::default(), Instant::ZERO);
        let id = jobs.expect(ShardId(1), Purpose::Sweep);
        while now < 3 * STALL {
            assert!(!jobs.has_stalled_read(now));
            jobs.go_on(id, Job::Entries(id, Vec::new()));
            now += 4 * TICK;
        }
        assert!(!jobs.has_stalled_read(now) && jobs.has_stalled_read(now + STALL));
    }

    #[test]
    fn a_read_that_waits_behind_one_that_makes_progress_is_no_stall() {
        let (mut jobs, mut now) = (Jobs::default(), Instant::ZERO);
        let id = jobs.expect(ShardId(1), Purpose::Sweep);
        jobs.expect(ShardId(1), Purpose::Sweep);
        while now < 3 * STALL {
            assert!(!jobs.has_stalled_read(now));
            jobs.go_on(id, Job::Entries(id, Vec::new()));
            now += 2 * TICK;
        }
    }
}
