//! The reads that a leader has at the disk for its clients: starting them, ending them early, and cancelling them.
//!
//! [`runnel_model::read_queue`] has the order in which the disk takes them.

use std::time::Duration;

use runnel_model::channel::Record;
use runnel_model::config::{HEARTBEAT, STALL, TICK};
use runnel_model::ids::{ConnectionId, Map};
use runnel_model::storage::{self, Job, JobId};
use runnel_model::time::Instant;
use runnel_proto::limits::window_cost;
use runnel_proto::{Code, Error, wire};

use super::Leading;
use super::holds::Wait;
use super::pages::Reading;
use super::reply_to::ReplyTo;
use crate::context::{Jobs, ReadKind};
use crate::timer::Due;

/// A read of at most this many messages is small, and a holder that lacks no more is nearly caught up.
const SMALL_READ: u64 = 32;
/// A smaller answer comes from memory however much else has.
const SMALL_ANSWER_BYTES: u32 = 16 << 10;
/// A page that may end early does so once it has been at the disk for this long.
const EARLY_END: Duration = Duration::from_millis(500);

/// Whether a channel has only a few messages from `first` on.
pub(super) fn is_near_end(record: &Record, first: u64) -> bool {
    record.last - first < SMALL_READ
}

pub(super) fn total_cost(messages: &[wire::Message]) -> u32 {
    messages.iter().map(|it| window_cost(&it.body, &it.headers)).sum()
}

pub(super) fn is_small(read: &storage::Read) -> bool {
    (read.last + 1 - read.first.seq).min(read.limit.into()) <= SMALL_READ
}

/// It has the code that the caller's own timeout would soon have given.
pub(super) fn too_late() -> Error {
    let why =
        "the node's disk has more reads waiting than it can do within this call's timeout; try again shortly";
    Error::new(Code::Unavailable, why)
}

struct Underway {
    reading: Reading,
    is_small: bool,
    /// When it was queued, or last had a slice of the disk's time.
    waiting_since: Instant,
    /// When its first slice ended.
    begun_at: Option<Instant>,
}

#[derive(Default)]
pub struct Reads {
    underway: Map<JobId, Underway>,
    reviewed_at: Instant,
}

impl Reads {
    pub(super) fn insert(&mut self, job: JobId, reading: Reading, is_small: bool, now: Instant) {
        self.underway.insert(job, Underway { reading, is_small, waiting_since: now, begun_at: None });
    }

    pub(super) fn remove(&mut self, job: JobId) -> Option<Reading> {
        self.underway.remove(&job).map(|read| read.reading)
    }

    pub fn len(&self) -> usize {
        self.underway.len()
    }

    pub(super) fn review_due(&self) -> Due {
        if self.underway.is_empty() {
            Due::Never
        } else {
            Due::AnyTickFrom(self.reviewed_at + HEARTBEAT - TICK)
        }
    }

    /// The longest that any of them has now waited for the disk.
    pub fn longest_wait(&self, jobs: &Jobs, now: Instant) -> Duration {
        let at_disk = self.underway.iter().filter(|&(&job, _)| !jobs.is_suspended(job));
        at_disk.map(|(_, read)| now - read.waiting_since).max().unwrap_or_default()
    }
}

impl Leading<'_> {
    /// The messages for a `read` or a follow, if all are in memory and the engine has time to copy them.
    pub(super) fn answer_from_memory(
        &mut self,
        record: &Record,
        first: u64,
        limit: u32,
        budget: u32,
    ) -> Option<Vec<wire::Message>> {
        let most = if self.cx.local.clients.may_copy_for_calls() { u32::MAX } else { SMALL_ANSWER_BYTES };
        let messages = self.state.recent_messages(record, first, limit, budget.min(most))?;
        let cost = Some(total_cost(&messages)).filter(|&cost| cost < most)?;
        self.cx.local.clients.count_copied_for_call(cost);
        Some(messages)
    }

    /// Whether a caller's read that needs the disk must be refused instead. That is counted.
    pub(super) fn sheds_read(&mut self, reply_to: ReplyTo, read: &storage::Read) -> bool {
        let is_late = self.cx.local.read_pace.is_too_late(reply_to.deadline, is_small(read), self.cx.now);
        self.cx.local.counters.late_reads += u64::from(is_late);
        is_late
    }

    pub(super) fn start_read(
        &mut self,
        connection: ConnectionId,
        kind: ReadKind,
        reading: Reading,
        read: storage::Read,
    ) -> JobId {
        let is_small = kind != ReadKind::Backlog && is_small(&read);
        let id = self.expect(connection, kind, reading, is_small);
        self.push_read(id, read);
        id
    }

    pub(super) fn push_read(&mut self, id: JobId, read: storage::Read) {
        // The followers may have committed a message that this node has not written yet.
        let newest = read.known.iter().map(|(_, location)| location.address).max();
        self.cx.local.jobs.push_after(newest.unwrap_or_default(), Job::Read(id, read));
    }

    /// Takes one of a connection's slots, and gives the id for the job.
    pub(super) fn expect(
        &mut self,
        connection: ConnectionId,
        kind: ReadKind,
        reading: Reading,
        is_small: bool,
    ) -> JobId {
        let client = (self.cx.local.clients.all[&connection].subject, connection);
        let id = self.cx.local.jobs.expect_read(self.leader.shard, client, kind, is_small);
        self.cx.local.clients.read_started(connection, kind);
        self.leader.reads.insert(id, reading, is_small, self.cx.now);
        id
    }

    /// A job's slice of time is over. Says whether what it has read so far should be its result.
    pub fn read_paused(&mut self, job: JobId, rest: &Job) -> bool {
        let now = self.cx.now;
        let Some(underway) = self.leader.reads.underway.get_mut(&job) else { return false };
        let reply_to = match (&underway.reading, rest) {
            (Reading::Follow { reply_to, kind, .. }, _) if kind.is_page() => reply_to,
            (Reading::Messages { reply_to, .. }, _) => reply_to,
            (_, rest) => {
                underway.waiting_since = now;
                return matches!(rest, Job::Read(..));
            }
        };
        let Job::Read(_, read) = rest else { unreachable!("messages come from a read") };
        let took = now - *underway.begun_at.get_or_insert(now);
        underway.waiting_since = now;
        self.cx.local.read_pace.note_page(took, now);
        if read.may_end_early {
            return took >= EARLY_END || reply_to.deadline.is_within(EARLY_END, now);
        }
        let (done, left) = (read.so_far.len() as u32, read.last + 1 - read.first.seq);
        if reply_to.deadline.is_within(took / done * left.min((read.limit - done).into()) as u32, now) {
            self.cx.local.read_pace.note_delay(now);
        }
        false
    }

    /// The disk has left out a job that was cancelled. Whoever still waits for it has too little time left.
    pub fn read_skipped(&mut self, job: JobId) {
        let Some(reading) = self.leader.reads.remove(job) else { return };
        if !self.is_awaited(job, &reading) {
            return;
        }
        self.cx.local.counters.late_reads += 1;
        match reading {
            Reading::Backlog(..) => {
                unreachable!("a hold has no deadline, and never waits again for the same job")
            }
            Reading::Follow { id, .. } => self.refuse_follow(id, too_late()),
            Reading::Messages { reply_to, .. } | Reading::Names { reply_to, .. } => {
                self.refuse(reply_to.connection, reply_to.number, too_late())
            }
        }
    }

    fn is_awaited(&self, job: JobId, reading: &Reading) -> bool {
        match reading {
            Reading::Backlog(id, _) => {
                self.leader.holds.get(*id).is_some_and(|hold| hold.wait() == Wait::Disk(job.0 as u32))
            }
            Reading::Follow { id, .. } => self.leader.follows.contains(*id),
            Reading::Messages { reply_to, .. } | Reading::Names { reply_to, .. } => {
                let binding = self.leader.bindings.by_session.get(&reply_to.session);
                binding.is_some_and(|binding| binding.generation == reply_to.generation)
            }
        }
    }

    /// Cancels the reads that nobody awaits, and those that can no longer end in time.
    pub(super) fn review_reads(&mut self) {
        let now = self.cx.now;

        self.leader.reads.reviewed_at = now;
        for (&job, read) in &self.leader.reads.underway {
            let is_too_late = read.reading.reply_to().is_some_and(|reply_to| match read.begun_at {
                Some(_) => reply_to.deadline.is_within(Duration::ZERO, now),
                None => self.cx.local.read_pace.is_too_late(reply_to.deadline, read.is_small, now),
            });
            if is_too_late || !self.is_awaited(job, &read.reading) {
                self.cx.local.jobs.cancel(job);
            } else if now >= read.waiting_since + STALL {
                self.cx.local.read_pace.note_delay(now);
            }
        }
    }

    /// Call when the leadership ends.
    pub(super) fn cancel_reads(&mut self) {
        for &job in self.leader.reads.underway.keys() {
            self.cx.local.jobs.cancel(job);
        }
    }
}
