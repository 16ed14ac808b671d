//! One channel: its record, and the rules by which calls and the passing of time change it.
//!
//! Everything here is a pure function of the record, the topic's settings and the log's time, so
//! every replica comes to the same result. Holds, connections and storage are not known here.

#[cfg(test)]
mod append_tests;
mod appending;
mod attempts;
mod backlog;
mod borrowed;
mod cold;
mod deaths;
mod effects;
mod encoding;
mod eras;
mod form;
pub mod format7;
mod generations;
mod lead;
mod lease;
mod owner;
mod producers;
mod rules;
#[cfg(test)]
mod tests;
mod writers;

use runnel_proto::wire::Topic;
use runnel_proto::{Position, wire};
use smallvec::SmallVec;

pub use appending::{Terms, is_accepted};
pub use attempts::FailCause;
pub use backlog::Backlog;
pub use borrowed::Borrowed;
pub use deaths::{Death, Evidence, Overrun};
pub use encoding::{decode_run, encode_run};
pub use eras::{Era, Eras};
pub use form::{decode_form, encode_form};
pub use lead::Lead;
pub use lease::{NO_SESSION, lease_slack};
pub use owner::{Lease, Loan, Owner, Tenure};
pub use producers::Producer;

use crate::codec::copy_all;
use crate::ids::{GroupId, LogTime, TopicId};
use crate::message::{Location, size_with_name};
use crate::stats::{Entry, EntryKind};

/// A record carries the locations of its newest messages. Each time `seq` reaches a multiple of this,
/// they move to an index entry of their own, a run. A short conversation never needs one.
pub const RUN_LENGTH: u64 = 8;

/// A channel's name with its topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key<'a> {
    /// The topic.
    pub topic: TopicId,
    /// The name in that topic.
    pub name: &'a [u8],
}

/// What is known of a name. A record can outlast its channel, for the sake of a hold or a suspension.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Record {
    /// The era of the topic's settings that the record has been brought up to.
    era: u32,
    /// It has not been written since the topic's settings changed, so the stats do not have it.
    pub is_uncounted: bool,
    /// 0 while the channel does not exist.
    pub life: u64,
    /// The newest message. 0 if an append has made the channel with none.
    pub last: u64,
    /// The latest send, append, commit or attach, or renewal of a ttl, put off by the gaps since. Lifetimes count from here.
    pub active_at: LogTime,
    /// By how many milliseconds gaps have put `active_at` off.
    gaps_since_activity: u64,
    /// One for each of the topic's groups.
    pub cursors: SmallVec<[Cursor; 1]>,
    /// While the topic has no groups, the end of an operator's suspension of every group, or 0. The next group takes it over.
    pub suspended_without_groups_until: LogTime,
    /// If that is a time of day, its [`Cursor::overtime`].
    overtime_without_groups: Option<u64>,
    /// The size and age of what is unread.
    pub backlog: Backlog,
    /// The newest message that has outlived the topic's `history`. Until one has, its `time` is that of the first message.
    aged: Stamp,
    /// When the later ones were sent, a quarter of `history` at a time. So the record alone says
    /// which messages are held, whatever this replica happens still to have on disk.
    stamps: SmallVec<[Stamp; rules::MAX_STAMPS]>,
    /// Where this replica has the newest messages, the last one last. Not replicated.
    tail: Run,
    /// The present life's form, order and producers, if it has any.
    extras: Option<Box<form::Extras>>,
    /// Why each group's latest attempt failed. Read it with [`Record::failure_reason`], which ignores stale entries.
    reasons: Vec<(GroupId, Box<str>)>,
    /// The subjects that it counts against.
    writers: writers::Writers,
}

/// The locations of consecutive messages, the last one last.
pub type Run = SmallVec<[Location; RUN_LENGTH as usize]>;

/// A message that is added to a record.
#[derive(Clone, Copy, Debug)]
pub struct Added {
    /// Where this replica has it.
    pub location: Location,
    /// What limits, quotas and stats count it as.
    pub size: u32,
}

impl Added {
    /// A nameless message of a channel whose name has so many bytes.
    #[inline]
    pub fn nameless(location: Location, name_bytes: usize) -> Added {
        Added { location, size: size_with_name(location.length as usize, name_bytes) as u32 }
    }
}

impl From<Location> for Added {
    #[inline]
    fn from(location: Location) -> Added {
        Added { location, size: location.length }
    }
}

/// One group's place in one channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    /// The group.
    pub group: GroupId,
    /// The last committed message of the present life.
    pub committed: u64,
    /// Who has made the newest attach, until its hold ends.
    pub owner: Option<Owner>,
    /// How often that hold has had its uncommitted messages handed back.
    pub round: u64,
    /// The round that began when an operator last took a message from that hold, by a skip or a deletion, or 0.
    /// A `fail` from an earlier round is about that message, and must not count against the next.
    pub round_after_skip: u64,
    /// Whether the holder may still be working on an unread message that an operator took from it. Until a commit
    /// or a round shows that it has moved on, a `fail` without a round could be about either message.
    pub may_fail_late: bool,
    /// The end of the latest suspension. A holder's span keeps its own end under an operator's later time of day, since a leap
    /// of the log's time puts only the span off.
    pub suspended_until: LogTime,
    /// The latest time of day until which the holder or an operator has suspended it, or 0 if both gave durations.
    pub until_time: u64,
    /// By how much the log's time must pass that, because of its [`Lead`].
    pub overtime: u64,
    /// Whether the operator gave a time of day.
    pub is_operator_s_time: bool,
    /// The end of an operator's suspension, or 0 if there is none. A holder cannot end its own before this time.
    pub operator_suspended_until: LogTime,
    /// Whether that suspension was for every group, so that a group which is added while it lasts has it too.
    pub suspends_new_groups: bool,
    /// The end of the latest back-off.
    pub retry_at: LogTime,
    /// Failed attempts since the position last advanced.
    pub attempts: u32,
    /// How many of those attempts ended with the death of a pool worker.
    pub worker_deaths: u8,
    /// How many of the latest deaths in a row came as far into their loans as the one before them.
    pub repeated_deaths: u8,
    /// For how many milliseconds the loan had run that the latest death ended.
    pub lasted: u32,
    /// Deaths have made its back-off long, and it has not been lent since.
    pub is_crash_looping: bool,
    /// How many of the deaths that [`format7`] counted rest on doubtful evidence.
    pub doubtful_deaths: u8,
    /// [`format7`] has decided to park it after its back-off, unless a death is taken back.
    pub awaits_parking: bool,
    /// Waits for `resume` or `skip`.
    pub parked: bool,
    /// The group's latest attach or commit, which decides the channel's place in a new pool's queue.
    /// It is 0 once every group has read everything, so a dormant record does not pay for it.
    pub served_at: LogTime,
    /// If the hold is a loan, what `served_at` was before it. Otherwise 0.
    pub served_before_loan: LogTime,
}

/// Who asks for a suspension, or for its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Requester {
    /// The group's present holder, which shows its fencing token.
    Holder,
    /// A caller with administrative rights, which shows no fencing token.
    Operator,
}

/// Every message up to `seq` was sent by `time`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Stamp {
    seq: u64,
    time: LogTime,
    /// The stored size of the messages since the stamp before. It is 0 once they have outlived `history`.
    bytes: u64,
}

/// The stored size of so many consecutive messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extent {
    /// How many they are.
    pub messages: u64,
    /// What they take together.
    pub bytes: u64,
}

impl Record {
    /// As `clone_from`, but touches only what is in use of the record's arrays.
    #[inline]
    pub fn copy_from(&mut self, other: &Record) {
        let Record {
            era,
            is_uncounted,
            life,
            last,
            active_at,
            gaps_since_activity,
            cursors,
            suspended_without_groups_until,
            overtime_without_groups,
            backlog,
            aged,
            stamps,
            tail,
            extras,
            reasons,
            writers,
        } = other;
        self.era = *era;
        self.is_uncounted = *is_uncounted;
        self.life = *life;
        self.last = *last;
        self.active_at = *active_at;
        self.gaps_since_activity = *gaps_since_activity;
        copy_all(&mut self.cursors, cursors);
        self.suspended_without_groups_until = *suspended_without_groups_until;
        self.overtime_without_groups = *overtime_without_groups;
        self.backlog.copy_from(backlog);
        self.aged = *aged;
        copy_all(&mut self.stamps, stamps);
        copy_all(&mut self.tail, tail);
        self.extras.clone_from(extras);
        self.reasons.clone_from(reasons);
        self.writers.clone_from(writers);
    }

    /// Whether the channel exists.
    pub fn exists(&self) -> bool {
        self.life != 0
    }

    /// Whether any group is suspended, or the next to be added will be. A name can be suspended before its first send.
    #[inline]
    pub fn is_suspended(&self) -> bool {
        self.suspended_until() != 0
    }

    /// When the last of its suspensions ends, or 0 if it has none.
    #[inline]
    pub fn suspended_until(&self) -> LogTime {
        let ends = self.cursors.iter().map(Cursor::resumes_at);
        ends.fold(self.resumes_without_groups_at(), LogTime::max)
    }

    #[inline]
    fn resumes_without_groups_at(&self) -> LogTime {
        self.suspended_without_groups_until.saturating_add(self.overtime_without_groups.unwrap_or(0))
    }

    /// Ends the suspension that waits for the topic's next group.
    #[inline]
    pub fn resume_without_groups(&mut self) {
        (self.suspended_without_groups_until, self.overtime_without_groups) = (0, None);
    }

    /// When the last of its leases lapses, or 0 if it has none.
    #[inline]
    pub fn leased_until(&self) -> LogTime {
        self.cursors.iter().filter_map(Cursor::lease).map(|lease| lease.lapses_at).max().unwrap_or(0)
    }

    /// Whether the name has a channel, a suspension or a lease. Such a name counts towards the topic's
    /// `max_channels` and appears in listings.
    #[inline]
    pub fn is_in_use(&self) -> bool {
        self.exists() || self.is_suspended() || self.leased_until() != 0
    }

    /// The position of a message of the present life.
    pub fn position(&self, seq: u64) -> Position {
        Position::new(self.life, seq)
    }

    /// The last message that every group has committed.
    pub fn read_by_all(&self) -> u64 {
        self.cursors.iter().map(|cursor| cursor.committed).min().unwrap_or(self.last)
    }

    /// The groups that have not committed its last message.
    pub fn unread_groups(&self) -> impl Iterator<Item = GroupId> + '_ {
        self.cursors.iter().filter(|cursor| cursor.committed < self.last).map(|cursor| cursor.group)
    }

    /// The oldest message that is held, or one past the last if none is.
    pub fn first(&self) -> u64 {
        self.aged.seq.min(self.read_by_all()) + 1
    }

    /// Whether a message is held.
    pub fn retains(&self, position: Position) -> bool {
        position.life == self.life && (self.first()..=self.last).contains(&position.seq)
    }

    /// A time before which a settled record loses no message, life or name, unless a command changes it or its topic.
    pub fn next_loss(&self, topic: &Topic) -> LogTime {
        if !self.exists() {
            let end = self.suspended_until().max(self.leased_until());
            return if end == 0 { runnel_proto::NEVER } else { end };
        }
        let read = self.read_by_all();
        let oldest_read = self.stamps.first().filter(|_| read > self.aged.seq);
        let ages_at = oldest_read.map(|stamp| stamp.time.saturating_add(topic.history));
        let expires_at = (read == self.last).then(|| self.lives_until(topic).max(self.suspended_until()));
        ages_at.into_iter().chain(expires_at).min().unwrap_or(runnel_proto::NEVER)
    }

    /// Whether a message that was sent at or after `time` may be among those that have gone.
    pub fn may_have_lost_since(&self, time: LogTime) -> bool {
        self.first() > 1 && time <= self.aged.time
    }

    /// Whether the record says nothing that its absence would not.
    pub fn is_vacant(&self) -> bool {
        !self.exists() && !self.has_holder() && !self.is_suspended()
    }

    /// Whether any group has a token.
    pub fn has_holder(&self) -> bool {
        self.cursors.iter().any(|cursor| cursor.owner.is_some())
    }

    /// What a settled record adds to its topic's stats, if it is counted.
    #[inline]
    pub fn stats_entry(&self, topic: &Topic) -> Option<Entry> {
        if !self.is_in_use() || self.is_uncounted {
            return None;
        }
        let suspended_until = self.suspended_until();
        let is_unread = self.read_by_all() < self.last;
        let (kind, time) = if !self.exists() {
            (EntryKind::Name, suspended_until)
        } else if is_unread {
            (EntryKind::Unread, self.backlog.since().unwrap_or(self.active_at))
        } else {
            (EntryKind::Read, self.lives_until(topic).max(suspended_until))
        };
        Some(Entry {
            kind,
            time,
            unread_bytes: self.backlog.bytes(),
            borrowed_bytes: self.borrowed().bytes,
            suspended_until,
            leased_until: self.leased_until(),
            // One with nothing unread holds nothing up, and will die unseen.
            is_parked: is_unread && self.cursors.iter().any(|cursor| cursor.parked),
            is_crash_looping: is_unread && self.cursors.iter().any(|cursor| cursor.is_crash_looping),
        })
    }

    /// Whether the age of what is unread is known, and no borrower has added any of it. A further message then adds only its
    /// size to the record's [`Entry`].
    #[inline]
    pub fn has_plain_backlog(&self) -> bool {
        self.backlog.since().is_some() && self.borrowed() == Borrowed::default()
    }

    /// A group's cursor.
    pub fn cursor(&self, group: GroupId) -> Option<&Cursor> {
        self.cursors.iter().find(|cursor| cursor.group == group)
    }

    /// The last message that a group's holder may have now. A loan is for only so many.
    #[inline]
    pub fn last_for(&self, cursor: &Cursor) -> u64 {
        cursor.loan().map_or(self.last, |loan| self.last.min(loan.until))
    }

    /// What a holder is told of its hold.
    pub fn to_held(&self, cursor: &Cursor) -> wire::Held {
        let committed = self.exists().then(|| self.position(cursor.committed));
        wire::Held { token: cursor.token().0, committed, round: cursor.round, paused: Some(cursor.paused()) }
    }

    /// The newest messages and where they lie.
    pub fn tail(&self) -> impl Iterator<Item = (u64, Location)> + '_ {
        (self.last + 1 - self.tail.len() as u64..).zip(self.tail.iter().copied())
    }

    /// Forgets where the messages lie, for a record that goes to another node.
    pub fn clear_tail(&mut self) {
        self.tail.clear();
    }
}

impl Cursor {
    /// The time from which the group may get deliveries.
    pub fn open_at(&self) -> LogTime {
        if self.parked { runnel_proto::NEVER } else { self.resumes_at().max(self.retry_at) }
    }

    /// The log's time at which its suspension ends, or 0 if it has none.
    #[inline]
    fn resumes_at(&self) -> LogTime {
        self.suspended_until.max(self.until_time.saturating_add(self.overtime))
    }

    /// What clients are told of it.
    pub fn paused(&self) -> wire::Paused {
        let Cursor { suspended_until, until_time, retry_at, attempts, parked, .. } = *self;
        wire::Paused { suspended_until: suspended_until.max(until_time), retry_at, attempts, parked }
    }
}
