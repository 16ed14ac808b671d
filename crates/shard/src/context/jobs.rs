//! The jobs that wait for the disk, and what each one's result is for.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use runnel_cluster::peer::Chunk;
use runnel_model::cold::{ColdJob, ColdWork};
use runnel_model::config::STALL;
use runnel_model::ids::{ConnectionId, Map, ReplicaId, SubjectId};
use runnel_model::message::Address;
use runnel_model::read_queue::{Length, Place, Ticket};
use runnel_model::storage::{Job, JobId};
use runnel_model::time::Instant;
use runnel_proto::wire::Cluster;
use runnel_proto::{NodeId, ShardId};

use super::ReadKind;

/// The low bits of a [`JobId`] are its shard, so that any worker can tell where a result must go.
const SHARD_BITS: u32 = 20;

#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    /// A read for a client, which the shard's leader keeps track of.
    Client {
        connection: ConnectionId,
        kind: ReadKind,
    },
    Follower(Fetch),
    /// A chunk for a node that pulls the shard.
    Export {
        to: NodeId,
        transfer: u64,
        number: u64,
        reminder: u32,
    },
    Import,
    /// A step of a replica's repair of its missing messages.
    Repair,
    Copies(CopyRequest),
    /// A page for the backup that asks on this connection.
    Backup(ConnectionId),
    /// A page of channels for the shard's leader itself.
    Sweep,
    /// A pack for the bucket.
    Pack,
}

impl Purpose {
    /// Whether a delivery or an answer waits for the job.
    fn is_leaders_read(self) -> bool {
        matches!(self, Purpose::Client { .. } | Purpose::Sweep)
    }
}

/// A job whose result a shard expects.
struct Expected {
    purpose: Purpose,
    /// Only a client's read has one.
    ticket: Option<Ticket>,
    is_suspended: bool,
}

/// A node's request for messages that it lacks, which came when this node's description was of `cluster_version`.
#[derive(Clone, Copy, Debug)]
pub struct CopyRequest {
    pub from: NodeId,
    /// It may be one that the replica which answers has yet to split off.
    pub shard: ShardId,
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
    expected: Map<JobId, Expected>,
    /// How many ids all workers have given out.
    issued: Arc<AtomicU64>,
    /// How many are for followers, which are rate-limited so that catching up does not crowd out clients.
    pub for_followers: usize,
    /// The chunks that are being made, each as the node that pulls, the transfer and the chunk's number.
    exports: Vec<(NodeId, u64, u64, bool)>,
    leaders_reads: usize,
    /// Whether one of the leaders' reads has ended or paused since the last tick.
    has_progressed: bool,
    /// The last tick at which that was so, or at which there was no such read.
    progressed_at: Instant,
    /// For how long a thread has been at one of the leaders' reads without a pause, as the driver has said last.
    pub longest_read: Duration,
}

impl Jobs {
    /// For a new worker, which has no jobs yet.
    pub fn for_worker(&self) -> Jobs {
        let Jobs { synced, progressed_at, longest_read, .. } = *self;
        Jobs { issued: self.issued.clone(), synced, progressed_at, longest_read, ..Jobs::default() }
    }

    /// Gives another worker a shard's jobs. Says what those are for that are not suspended.
    pub fn move_shard(&mut self, shard: ShardId, to: &mut Jobs) -> Vec<Purpose> {
        let is_moving = |job: &Job| job.id().is_some_and(|id| Jobs::shard_of(id) == shard);
        let (moving, staying): (VecDeque<Job>, _) = self.ready.drain(..).partition(is_moving);
        self.ready = staying;
        to.ready.extend(moving);
        for (address, job) in self.waiting.extract_if(.., |(_, job)| is_moving(job)) {
            to.push_after(address, job);
        }
        let mut running = Vec::new();
        for (id, expected) in Vec::from_iter(self.expected.extract_if(|&id, _| Jobs::shard_of(id) == shard)) {
            if !expected.is_suspended {
                self.uncount(expected.purpose);
                to.count(expected.purpose);
                running.push(expected.purpose);
            }
            to.expected.insert(id, expected);
        }
        running
    }

    /// Gives another worker the jobs that are left when all shards have moved.
    pub fn move_rest(&mut self, to: &mut Jobs) {
        assert!(self.expected.is_empty() && self.waiting.is_empty(), "these go with their shards");
        to.ready.append(&mut self.ready);
    }

    /// An id for a job whose result a shard expects.
    pub fn expect(&mut self, shard: ShardId, purpose: Purpose) -> JobId {
        assert!(shard.0 >> SHARD_BITS == 0, "a shard's number fits in a job's id");
        let id = JobId((self.issued.fetch_add(1, Ordering::Relaxed) + 1) << SHARD_BITS | u64::from(shard.0));
        self.count(purpose);
        self.expected.insert(id, Expected { purpose, ticket: None, is_suspended: false });
        id
    }

    fn count(&mut self, purpose: Purpose) {
        self.for_followers += usize::from(matches!(purpose, Purpose::Follower(_)));
        self.leaders_reads += usize::from(purpose.is_leaders_read());
        if let Purpose::Export { to, transfer, number, reminder } = purpose {
            self.exports.push((to, transfer, number, reminder != 0));
        }
    }

    fn uncount(&mut self, purpose: Purpose) {
        self.for_followers -= usize::from(matches!(purpose, Purpose::Follower(_)));
        self.leaders_reads -= usize::from(purpose.is_leaders_read());
        if let Purpose::Export { to, transfer, number, reminder } = purpose {
            self.exports.retain(|export| *export != (to, transfer, number, reminder != 0));
        }
    }

    /// The same for a chunk, unless it has a job already. A repeated pull would only keep a second thread waiting.
    pub fn expect_export(&mut self, to: NodeId, pull: &Chunk) -> Option<JobId> {
        let &Chunk { shard, transfer, number, reminder, .. } = pull;
        let is_under_way = |is_reminder| self.exports.contains(&(to, transfer, number, is_reminder));
        if is_under_way(false) || is_under_way(reminder != 0) {
            return None;
        }
        Some(self.expect(ShardId(shard), Purpose::Export { to, transfer, number, reminder }))
    }

    /// The same for a client's read.
    pub fn expect_read(
        &mut self,
        shard: ShardId,
        client: (SubjectId, ConnectionId),
        kind: ReadKind,
        length: Length,
    ) -> JobId {
        let (subject, connection) = client;
        let id = self.expect(shard, Purpose::Client { connection, kind });
        let place = Place { owner: (subject.0, kind.is_page()), flow: connection.0, has_begun: false };
        self.expected.get_mut(&id).expect("it has just been added").ticket =
            Some(Ticket::new(id, place, length));
        id
    }

    /// Whether a page of a backup is being read for a connection.
    pub fn has_backup_read(&self, connection: ConnectionId) -> bool {
        self.expected.values().any(|it| matches!(it.purpose, Purpose::Backup(asker) if asker == connection))
    }

    /// How the driver should queue a job, if it is for a client.
    pub fn ticket(&self, job: &Job) -> Option<Ticket> {
        let (Job::Read(id, _) | Job::List(id, _) | Job::Cold(id, _)) = job else { return None };
        let mut ticket = self.expected[id].ticket.clone()?;
        ticket.place.has_begun = job.has_paused();
        Some(ticket)
    }

    /// Has the driver skip a client's read, unless a thread is running it. Either way it still has one result.
    pub fn cancel(&self, id: JobId) {
        self.expected[&id].ticket.as_ref().expect("it is a client's").cancel();
    }

    pub fn shard_of(id: JobId) -> ShardId {
        ShardId((id.0 % (1 << SHARD_BITS)) as u32)
    }

    /// A number that is higher for each later job of this process.
    pub fn serial_of(id: JobId) -> u64 {
        id.0 >> SHARD_BITS
    }

    pub fn finish(&mut self, id: JobId) -> (ShardId, Purpose) {
        let Expected { purpose, .. } = self.expected.remove(&id).expect("a job has one result");
        self.uncount(purpose);
        self.has_progressed |= purpose.is_leaders_read();
        (Jobs::shard_of(id), purpose)
    }

    /// Stops watching a leader's read that waits for something other than the disk.
    pub fn suspend(&mut self, id: JobId) -> Purpose {
        self.leaders_reads -= 1;
        self.has_progressed = true;
        self.set_suspended(id, true)
    }

    /// Undoes that, before the read is queued again or gets its result.
    pub fn resume(&mut self, id: JobId) -> Purpose {
        self.leaders_reads += 1;
        self.set_suspended(id, false)
    }

    fn set_suspended(&mut self, id: JobId, is_suspended: bool) -> Purpose {
        let expected = self.expected.get_mut(&id).expect("the job has had no result");
        expected.is_suspended = is_suspended;
        expected.purpose
    }

    pub fn is_suspended(&self, id: JobId) -> bool {
        self.expected.get(&id).is_some_and(|expected| expected.is_suspended)
    }

    /// Queues the rest of a leader's read.
    pub fn go_on(&mut self, rest: Job) {
        self.has_progressed = true;
        self.push(rest);
    }

    /// Call at each tick. Says whether a read that a leader began has stalled. That outlasts the leadership.
    ///
    /// Any caller can make its own reads queue for seconds, and must not move the node's leaderships by that. So a read
    /// that hangs beside others that go on is known only from the driver, which sees when each begins.
    ///
    /// It takes the jobs of `all` workers, because their reads wait in the same queues, and move with their shards.
    pub fn has_stalled_read(all: &mut [&mut Jobs], now: Instant) -> bool {
        let is_idle = all.iter().all(|jobs| jobs.leaders_reads == 0);
        if is_idle || all.iter().any(|jobs| jobs.has_progressed) {
            for jobs in &mut *all {
                jobs.has_progressed = false;
                jobs.progressed_at = now;
            }
        }
        all.iter().any(|jobs| jobs.is_stalled(now))
    }

    /// The same, between two ticks.
    pub fn is_stalled(&self, now: Instant) -> bool {
        now >= self.progressed_at + STALL || self.longest_read >= STALL
    }

    /// A job that reads messages waits until they are durable here, since the followers may have committed them first.
    pub fn push(&mut self, job: Job) {
        let known = match &job {
            Job::Read(_, read) | Job::Measure(_, read, _) => &read.known[..],
            _ => &[],
        };
        match known.iter().map(|(_, it)| it.address).filter(|&it| it < Address::FIRST_KEPT).max() {
            Some(newest) => self.push_after(newest, job),
            None => self.ready.push_back(job),
        }
    }

    pub fn push_cold(&mut self, id: JobId, work: ColdWork, cluster: &Cluster) {
        self.push(Job::Cold(
            id,
            Box::new(ColdJob { folder: cluster.cold_folder().unwrap_or_default(), work }),
        ));
    }

    /// Holds a job back until the append at `address` is durable.
    pub fn push_after(&mut self, address: Address, job: Job) {
        if address < self.synced { self.ready.push_back(job) } else { self.waiting.push((address, job)) }
    }

    pub fn awaits_sync(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether a client's read waits for a sync.
    pub fn has_unsynced_read(&self) -> bool {
        self.waiting.iter().any(|(_, job)| matches!(job, Job::Read(..)))
    }

    pub fn synced(&mut self, end: Address) {
        self.synced = end.max(self.synced);
        self.ready.extend(self.waiting.extract_if(.., |(address, _)| *address < end).map(|(_, job)| job));
    }

    pub fn poll(&mut self) -> Option<Job> {
        self.ready.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use runnel_model::config::TICK;

    use super::*;

    /// When the disk counts as stalled, if it finishes `per_tick` of 10,000 queued reads at each tick but never the first.
    fn stalled_after(per_tick: usize) -> Duration {
        let mut jobs = Jobs::default();
        let purpose = Purpose::Client { connection: ConnectionId(1), kind: ReadKind::LongPage };
        let ids = Vec::from_iter((0..10_000).map(|_| jobs.expect(ShardId(1), purpose)));
        let (mut queue, mut now) = (ids.into_iter().skip(1), Instant::ZERO);
        while !Jobs::has_stalled_read(&mut [&mut jobs], now) {
            for id in queue.by_ref().take(per_tick) {
                jobs.finish(id);
            }
            now += TICK;
        }
        now.since(Instant::ZERO)
    }

    #[test]
    fn a_long_queue_of_reads_is_no_stall_and_hides_no_read_that_hangs() {
        assert!(stalled_after(0) < STALL + TICK);
        let worked_off = TICK * 5_000;
        assert!((worked_off..=worked_off + STALL + TICK).contains(&stalled_after(2)));
    }

    #[test]
    fn no_receipt_overtakes_its_chunk_and_no_reminder_displaces_a_pull() {
        let mut jobs = Jobs::default();
        let mut pull = |number, reminder| {
            let pull = Chunk { shard: 1, transfer: 7, number, reminder, ..Chunk::default() };
            jobs.expect_export(NodeId(2), &pull).is_some()
        };
        assert!(pull(0, 0) && !pull(0, 1));
        assert!(pull(1, 1) && !pull(1, 1) && pull(1, 0));
    }

    #[test]
    fn a_pull_that_is_repeated_while_its_chunk_is_being_made_gets_no_second_job() {
        let mut jobs = Jobs::default();
        let pull = |jobs: &mut Jobs, number| {
            jobs.expect_export(NodeId(2), &Chunk { shard: 1, transfer: 7, number, ..Chunk::default() })
        };
        let first = pull(&mut jobs, 0).unwrap();
        assert!(pull(&mut jobs, 0).is_none() && pull(&mut jobs, 1).is_some());
        jobs.finish(first);
        assert!(pull(&mut jobs, 0).is_some());
    }

    #[test]
    fn nameless_messages_are_measured_only_once_they_are_durable() {
        let mut jobs = Jobs::default();
        let read = runnel_model::storage::Read {
            space: Default::default(),
            topic: Default::default(),
            name: "chat".into(),
            first: runnel_proto::Position::new(1, 1),
            last: 1,
            since: 0,
            limit: 1,
            budget: 0,
            may_end_early: false,
            known: vec![(1, runnel_model::message::Location { address: Address(100), length: 41 })],
            cold: Vec::new(),
            so_far: Vec::new(),
        };
        let id = jobs.expect(ShardId(1), Purpose::Sweep);
        jobs.synced(Address(100));
        jobs.push(Job::Measure(id, read, true));
        assert!(jobs.poll().is_none() && jobs.awaits_sync());
        jobs.synced(Address(141));
        assert!(jobs.poll().is_some());
    }

    #[test]
    fn a_read_that_hangs_is_found_beside_long_reads_that_make_progress() {
        let (mut jobs, mut now) = (Jobs::default(), Instant::ZERO);
        let [_hanging, long @ ..] = [(); 3].map(|()| jobs.expect(ShardId(1), Purpose::Sweep));
        while !Jobs::has_stalled_read(&mut [&mut jobs], now) {
            assert!(now < Instant::ZERO + 10 * STALL, "a read that hangs is hidden");
            for id in long.repeat(2) {
                jobs.go_on(Job::Entries(id, Vec::new()));
            }
            now += TICK;
            jobs.longest_read = now - Instant::ZERO;
        }
    }

    #[test]
    fn a_long_read_that_makes_progress_is_no_stall_until_it_hangs() {
        let (mut jobs, mut now) = (Jobs::default(), Instant::ZERO);
        let id = jobs.expect(ShardId(1), Purpose::Sweep);
        while now < Instant::ZERO + 3 * STALL {
            assert!(!Jobs::has_stalled_read(&mut [&mut jobs], now));
            jobs.go_on(Job::Entries(id, Vec::new()));
            now += 4 * TICK;
        }
        assert!(
            !Jobs::has_stalled_read(&mut [&mut jobs], now)
                && Jobs::has_stalled_read(&mut [&mut jobs], now + STALL)
        );
    }

    #[test]
    fn a_read_that_waits_behind_one_that_makes_progress_is_no_stall() {
        let (mut jobs, mut now) = (Jobs::default(), Instant::ZERO);
        let id = jobs.expect(ShardId(1), Purpose::Sweep);
        jobs.expect(ShardId(1), Purpose::Sweep);
        while now < Instant::ZERO + 3 * STALL {
            assert!(!Jobs::has_stalled_read(&mut [&mut jobs], now));
            jobs.go_on(Job::Entries(id, Vec::new()));
            now += 2 * TICK;
        }
    }
}
