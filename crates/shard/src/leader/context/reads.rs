//! The reads that a leader has at the disk for its clients: ending them early, and cancelling them.
//!
//! [`runnel_model::read_queue`] has the order in which the disk takes them.

use std::time::Duration;

use bytes::Bytes;
use runnel_model::config::{HEARTBEAT, STALL, TICK};
use runnel_model::ids::{GroupId, LogTime, Map, TopicId};
use runnel_model::storage::{Job, JobId};
use runnel_model::time::Instant;
use runnel_proto::{Position, wire};

use super::reply_to::{FollowId, ReplyTo};
use super::unsaved_page::UnsavedPage;
use crate::context::{Jobs, Local, ReadKind};
use crate::state::HoldId;
use crate::timer::Due;

/// A page that may end early does so once it has been at the disk for this long.
const EARLY_END: Duration = Duration::from_millis(500);
/// What a shard's waiting listings may keep together, and what each may keep all the same.
const ALL_LISTINGS_BYTES: usize = 1 << 20;
const SHORTEST_LISTING_BYTES: usize = 4 << 10;

/// What a job is reading for.
pub enum Reading {
    /// A hold, from a position.
    Backlog(HoldId, Position),
    /// A follow, from a position.
    Follow { id: FollowId, reply_to: ReplyTo, kind: ReadKind, first: Position },
    /// A `read`, with the channel's name, the first message to consider and the channel's end.
    Messages {
        reply_to: ReplyTo,
        topic: TopicId,
        name: Bytes,
        first: Position,
        end: Position,
        gone_since: bool,
        asked: wire::Read,
        generation: u64,
    },
    /// A `list`, with the records that the index did not have yet.
    Names {
        reply_to: ReplyTo,
        topic: TopicId,
        unread_by: Option<GroupId>,
        list: Box<wire::List>,
        unsaved: UnsavedPage,
        began: Began,
    },
}

impl Reading {
    fn copied_bytes(&self) -> usize {
        if let Reading::Names { unsaved, .. } = self { unsaved.bytes() } else { 0 }
    }

    /// The call that waits for it. A hold makes none.
    pub fn reply_to(&self) -> Option<ReplyTo> {
        match *self {
            Reading::Backlog(..) => None,
            Reading::Follow { reply_to, .. }
            | Reading::Messages { reply_to, .. }
            | Reading::Names { reply_to, .. } => Some(reply_to),
        }
    }
}

/// How things stood when a listing began.
#[derive(Clone, Copy)]
pub struct Began {
    pub saved_index: u64,
    pub time: LogTime,
    /// `None` if the topic is not known.
    pub eras: Option<ErasSeen>,
}

/// Enough of a topic's eras to tell that its settings have changed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ErasSeen {
    pub present_from: LogTime,
    pub count: usize,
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
    /// The size of the records that listings keep while they wait.
    copied_bytes: usize,
    reviewed_at: Instant,
}

impl Reads {
    pub(in crate::leader) fn insert(&mut self, job: JobId, reading: Reading, is_small: bool, now: Instant) {
        self.copied_bytes += reading.copied_bytes();
        self.underway.insert(job, Underway { reading, is_small, waiting_since: now, begun_at: None });
    }

    pub(in crate::leader) fn remove(&mut self, job: JobId) -> Option<Reading> {
        self.underway
            .remove(&job)
            .map(|read| read.reading)
            .inspect(|it| self.copied_bytes -= it.copied_bytes())
    }

    /// How many bytes of records one more listing may keep while it waits. Pages get shorter when many wait.
    pub fn room_for_listing(&self) -> usize {
        ALL_LISTINGS_BYTES.saturating_sub(self.copied_bytes).max(SHORTEST_LISTING_BYTES)
    }

    pub fn len(&self) -> usize {
        self.underway.len()
    }

    pub(in crate::leader) fn review_due(&self) -> Due {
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

    /// A job's slice of time is over. Says whether what it has read so far should be its result.
    pub(in crate::leader) fn paused(
        &mut self,
        job: JobId,
        rest: &Job,
        local: &mut Local,
        now: Instant,
    ) -> bool {
        let Some(underway) = self.underway.get_mut(&job) else { return false };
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
        local.read_pace.note_page(took, now);
        if read.may_end_early {
            return took >= EARLY_END || reply_to.deadline.is_within(EARLY_END, now);
        }
        let (done, left) = (read.so_far.len() as u32, read.last + 1 - read.first.seq);
        if reply_to.deadline.is_within(took / done * left.min((read.limit - done).into()) as u32, now) {
            local.read_pace.note_delay(now);
        }
        false
    }

    /// Cancels the reads that nobody awaits, and those that can no longer end in time.
    pub(in crate::leader) fn review(
        &mut self,
        is_awaited: impl Fn(JobId, &Reading) -> bool,
        local: &mut Local,
        now: Instant,
    ) {
        self.reviewed_at = now;
        for (&job, read) in &self.underway {
            let is_too_late = read.reading.reply_to().is_some_and(|reply_to| match read.begun_at {
                Some(_) => reply_to.deadline.is_within(Duration::ZERO, now),
                None => local.read_pace.is_too_late(reply_to.deadline, read.is_small, now),
            });
            if is_too_late || !is_awaited(job, &read.reading) {
                local.jobs.cancel(job);
            } else if now >= read.waiting_since + STALL {
                local.read_pace.note_delay(now);
            }
        }
    }

    /// Call when the leadership ends.
    pub(in crate::leader) fn cancel_all(&self, local: &mut Local) {
        for &job in self.underway.keys() {
            local.jobs.cancel(job);
        }
    }
}
