//! How many channels of a topic a shard has, and in what state, without ever looking at them all.
//!
//! Each change of a record takes its old [`Entry`] out and puts its new one in. A death changes no record,
//! so channels are counted by the time at which they will die, and drop out as it passes. That time is
//! blurred: a channel may be counted for a twentieth longer than it had left when it was last written.
//!
//! New settings may change any record's entry, so the count then starts again from nothing, and the
//! leader has every record written once more.

mod deadlines;
mod timeline;

use std::collections::BTreeMap;

use runnel_proto::limits::{LOAN_HEADROOM_BYTES, LOAN_HEADROOM_MESSAGES};
use runnel_proto::wire::{Topic, TopicCensus};
use runnel_proto::{Code, NEVER};

use crate::channel::Borrowed;
use crate::ids::{GroupId, LogTime, SessionId};
use deadlines::Deadlines;
use timeline::Timeline;

/// However low `max_channels` is, a topic may have so many holds in each shard.
const MIN_HOLDS: u64 = 2_048;
/// A split divides so many channels about evenly. Fewer are counted again in a moment, so no guess stands in for them.
const EVENLY_DIVIDED: u64 = 1_000;

/// One topic in one shard. It is part of the shard's replicated state.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Stats {
    /// The channels with nothing unread, by when they will die.
    #[prost(message, required, tag = "1")]
    dying: Deadlines,
    /// The others, by when their oldest unread message was sent.
    #[prost(message, required, tag = "2")]
    unread: Timeline,
    /// By when the last of their suspensions ends.
    #[prost(message, required, tag = "3")]
    suspended: Deadlines,
    #[prost(uint64, tag = "4")]
    unread_bytes: u64,
    #[prost(uint64, tag = "5")]
    parked: u64,
    #[prost(uint64, tag = "3440")]
    crash_looping: u64,
    /// All that have been counted and have died or been deleted, but for those still in `dying`.
    #[prost(uint64, tag = "6")]
    deaths: u64,
    /// While the count is incomplete, the version of the description whose settings made it so.
    #[prost(uint64, tag = "7")]
    pub recount: u64,
    /// Which of the topic's limits the whole cluster has reached, as the leader last said.
    #[prost(message, required, tag = "8")]
    pub full: Full,
    /// The names in use that have nothing unread, by when their channels, suspensions and leases will all have ended.
    #[prost(message, required, tag = "9")]
    ending: Deadlines,
    /// How many holds each session has attached while the topic had a `max_channels`, and still has.
    #[prost(btree_map = "uint64, uint64", tag = "10")]
    holds: BTreeMap<u64, u64>,
    /// The part of `unread_bytes` that borrowers have added.
    #[prost(uint64, tag = "760")]
    borrowed_bytes: u64,
    /// The groups that have been added since the last recount ended.
    #[prost(uint32, repeated, tag = "11")]
    new_groups: Vec<u32>,
    /// What a recount has yet to find of the last count.
    #[prost(uint64, tag = "12")]
    unfound_channels: u64,
    #[prost(uint64, tag = "13")]
    unfound_bytes: u64,
}

/// The limits of a topic that have been reached, each with the value that it had then, or 0. A limit that has been
/// raised above that value since has not been reached.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Full {
    /// `max_channels`.
    #[prost(uint64, tag = "1")]
    pub of_channels: u64,
    /// `max_topic_unread_bytes`.
    #[prost(uint64, tag = "2")]
    pub of_bytes: u64,
    /// `max_topic_unread_bytes` as it applies to borrowers.
    #[prost(uint64, tag = "3")]
    pub of_loan_headroom: u64,
}

/// A limit on what is unread as it applies to borrowers, or 0 if it does not. They have added `borrowed` themselves.
///
/// A worker that must append before it can commit could otherwise never make room in a full channel. Only a topic
/// that keeps what has been read has such workers, and in any other the operator relies on the limits to bound the disks.
/// A backlog that is older than its limit can have any size, so only borrowers themselves can use the headroom up.
fn with_headroom(topic: &Topic, limit: u64, headroom: u64, borrowed: u64) -> u64 {
    if limit == 0 || topic.history != NEVER {
        return limit;
    }
    if borrowed < headroom { 0 } else { limit.saturating_mul(2).saturating_add(headroom) }
}

/// The limits of one channel as they apply to its borrower's append of `count` messages.
pub fn with_loan_headroom(topic: &Topic, borrowed: Borrowed, count: u64) -> Topic {
    let before_last = borrowed.messages + count.saturating_sub(1);
    Topic {
        max_unread_messages: with_headroom(
            topic,
            topic.max_unread_messages,
            LOAN_HEADROOM_MESSAGES,
            before_last,
        ),
        max_unread_bytes: with_headroom(topic, topic.max_unread_bytes, LOAN_HEADROOM_BYTES, borrowed.bytes),
        ..Topic::default()
    }
}

/// `max_topic_unread_bytes` as it applies to borrowers that have added `borrowed_bytes`, or 0 if it does not.
fn borrowers_limit(topic: &Topic, borrowed_bytes: u64) -> u64 {
    with_headroom(topic, topic.max_topic_unread_bytes, LOAN_HEADROOM_BYTES, borrowed_bytes)
}

impl Full {
    /// What so many channels and unread bytes come to, of which borrowers have added `borrowed_bytes`.
    pub fn at(topic: &Topic, channels: u64, unread_bytes: u64, borrowed_bytes: u64) -> Full {
        let reached = |limit, count| if count >= limit { limit } else { 0 };
        Full {
            of_channels: reached(topic.max_channels, channels),
            of_bytes: reached(topic.max_topic_unread_bytes, unread_bytes),
            of_loan_headroom: reached(borrowers_limit(topic, borrowed_bytes), unread_bytes),
        }
    }

    /// All that either has reached.
    pub fn or(self, other: Full) -> Full {
        Full {
            of_channels: self.of_channels.max(other.of_channels),
            of_bytes: self.of_bytes.max(other.of_bytes),
            of_loan_headroom: self.of_loan_headroom.max(other.of_loan_headroom),
        }
    }
}

/// What one channel adds to its topic's stats. Time alone changes only the parts of it that have passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub(crate) kind: EntryKind,
    /// When the channel will expire, since when it has been unread, or when the name's suspension ends.
    pub(crate) time: LogTime,
    pub(crate) unread_bytes: u64,
    pub(crate) borrowed_bytes: u64,
    pub(crate) suspended_until: LogTime,
    /// When the last of its leases lapses, or 0.
    pub(crate) leased_until: LogTime,
    pub(crate) is_parked: bool,
    pub(crate) is_crash_looping: bool,
}

impl Entry {
    /// See [`Stats::add_unread_bytes`].
    pub fn with_more_unread_bytes(self, bytes: u64) -> Entry {
        Entry { unread_bytes: self.unread_bytes + bytes, ..self }
    }

    /// When a name with nothing unread stops counting towards `max_channels`.
    fn in_use_until(&self) -> LogTime {
        self.time.max(self.leased_until)
    }
}

/// The state in which the stats count a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EntryKind {
    /// A channel that every group has read to its end.
    Read,
    /// A channel that has unread messages.
    Unread,
    /// A name that is suspended or leased, and has no channel. It counts towards `max_channels`, but its end is no
    /// channel's death.
    Name,
}

impl Stats {
    /// A record has changed.
    #[inline]
    pub fn replace(&mut self, before: Option<Entry>, after: Option<Entry>, now: LogTime) {
        if before == after {
            return;
        }
        // Most appends of a stream change nothing else.
        if let (Some(before), Some(after)) = (before, after)
            && after.kind == EntryKind::Unread
            && after == (Entry { unread_bytes: after.unread_bytes, ..before })
        {
            self.unread_bytes = self.unread_bytes.saturating_sub(before.unread_bytes) + after.unread_bytes;
            return;
        }
        let has_channel = |entry: Entry| entry.kind != EntryKind::Name;
        // One that was kept alive only by what has just ended is dead as soon as it is looked at.
        let is_alive =
            |entry: Entry| entry.kind == EntryKind::Unread || has_channel(entry) && entry.time >= now;
        let had_channel = before.is_some_and(has_channel) || after.is_some_and(has_channel);
        self.deaths += u64::from(had_channel && !after.is_some_and(is_alive));
        if let Some(entry) = before {
            match entry.kind {
                EntryKind::Read => self.dying.remove(entry.time),
                EntryKind::Unread => self.unread.remove(entry.time),
                EntryKind::Name => {}
            }
            if entry.kind != EntryKind::Unread {
                self.ending.remove(entry.in_use_until());
            }
            if entry.suspended_until != 0 {
                self.suspended.remove(entry.suspended_until);
            }
            self.unread_bytes = self.unread_bytes.saturating_sub(entry.unread_bytes);
            self.borrowed_bytes = self.borrowed_bytes.saturating_sub(entry.borrowed_bytes);
            self.parked = self.parked.saturating_sub(entry.is_parked.into());
            self.crash_looping = self.crash_looping.saturating_sub(entry.is_crash_looping.into());
        }
        let Some(entry) = after else { return };
        match entry.kind {
            EntryKind::Read if is_alive(entry) => self.dying.add(entry.time, now),
            EntryKind::Unread => self.unread.add(entry.time, now),
            _ => {}
        }
        if entry.kind != EntryKind::Unread && entry.in_use_until() >= now {
            self.ending.add(entry.in_use_until(), now);
        }
        if entry.suspended_until != 0 {
            self.suspended.add(entry.suspended_until, now);
        }
        self.unread_bytes += entry.unread_bytes;
        self.borrowed_bytes += entry.borrowed_bytes;
        self.parked += u64::from(entry.is_parked);
        self.crash_looping += u64::from(entry.is_crash_looping);
    }

    /// A record has got so many more unread bytes, and its [`Entry`] is otherwise as it was.
    #[inline]
    pub fn add_unread_bytes(&mut self, bytes: u64) {
        self.unread_bytes += bytes;
    }

    /// Lets go of what has died or resumed, and says whether there was any.
    pub fn pass(&mut self, now: LogTime) -> bool {
        let deaths = self.dying.pass(now);
        self.deaths += deaths;
        deaths + self.suspended.pass(now) + self.ending.pass(now) > 0
    }

    /// Begins again under new settings. `new_groups` are the groups that [`Stats::lists`] must deny until a recount ends.
    pub fn reset(&mut self, version: u64, new_groups: Vec<u32>) {
        let usage = self.usage(0);
        let Stats { deaths, full, holds, .. } = std::mem::take(self);
        *self = Stats { recount: version, deaths, full, holds, new_groups, ..Stats::default() };
        (self.unfound_channels, self.unfound_bytes) = usage;
    }

    /// Begins again under the same settings.
    pub fn restart(&mut self, recount: u64) {
        let new_groups = std::mem::take(&mut self.new_groups);
        self.reset(recount, new_groups);
    }

    /// Forgets the channels that it has counted, for a caller that counts them all again.
    pub fn clear(&mut self) {
        self.restart(self.recount);
        (self.unfound_channels, self.unfound_bytes) = (0, 0);
    }

    /// A name that had so many unread bytes is about to be counted again.
    pub fn find(&mut self, unread_bytes: u64) {
        self.unfound_channels = self.unfound_channels.saturating_sub(1);
        self.unfound_bytes = self.unfound_bytes.saturating_sub(unread_bytes);
    }

    /// The channels and unread bytes that count towards the topic's limits. During a recount, that is the last count with all changes since.
    pub fn usage(&self, now: LogTime) -> (u64, u64) {
        (self.channels(now) + self.unfound_channels, self.unread_bytes + self.unfound_bytes)
    }

    /// Begins again in one half of a shard that has split. Only the lower half keeps the count of deaths.
    pub fn halve(&mut self, recount: u64, now: LogTime) -> Stats {
        let deaths = self.deaths(now);
        self.restart(recount);
        let is_even = recount != 0 && self.unfound_channels >= EVENLY_DIVIDED;
        // One channel may have most of the bytes, and to guess half of them for the other shard would refuse sends wrongly.
        (self.unfound_channels, self.unfound_bytes) =
            (if is_even { self.unfound_channels / 2 } else { 0 }, 0);
        self.forget_holds();
        self.deaths = deaths;
        Stats { deaths: 0, ..self.clone() }
    }

    /// Every record in use has been written under the settings of `version`.
    pub fn end_recount(&mut self, version: u64) {
        if self.recount == version {
            (self.recount, self.new_groups) = (0, Vec::new());
            (self.unfound_channels, self.unfound_bytes) = (0, 0);
        }
    }

    /// Whether the index lists all of a group's unread channels. It lists only records that have been written since the
    /// group was added, so until a recount ends, a new group's channels must be sought among all records.
    pub fn lists(&self, group: GroupId) -> bool {
        !self.new_groups.contains(&group.0)
    }

    /// Refuses an attach to a name with no channel or holder, if the shard has far more holds than the topic may have channels.
    /// A held name is no channel, so nothing else would bound such records.
    pub fn admit_held_name(&self, topic: &Topic) -> Result<(), Code> {
        let most = topic.max_channels.saturating_mul(2 * topic.groups.len() as u64).max(MIN_HOLDS);
        let is_full = topic.max_channels != 0 && self.holds.values().sum::<u64>() >= most;
        if is_full { Err(Code::TooManyChannels) } else { Ok(()) }
    }

    /// A session has attached.
    pub fn add_hold(&mut self, session: SessionId) {
        *self.holds.entry(session.0).or_default() += 1;
    }

    /// A session's attach has been detached or displaced.
    pub fn remove_hold(&mut self, session: SessionId) {
        match self.holds.get_mut(&session.0) {
            Some(count) if *count > 1 => *count -= 1,
            _ => self.forget_holds_of(session),
        }
    }

    /// A session has ended, and its holds with it.
    pub fn forget_holds_of(&mut self, session: SessionId) {
        self.holds.remove(&session.0);
    }

    /// Any number of holds may have ended unseen. Counting too few refuses nothing wrongly.
    pub fn forget_holds(&mut self) {
        self.holds.clear();
    }

    /// The channels that exist at `now`, and the suspended or leased names that have none. `now` may be
    /// later than the log's time.
    pub fn channels(&self, now: LogTime) -> u64 {
        self.ending.count_from(now) + self.unread.count()
    }

    /// Whether [`Stats::channels`] counts any, or may be incomplete.
    pub fn may_have_names(&self, now: LogTime) -> bool {
        self.channels(now) != 0 || self.recount != 0
    }

    /// Whether any name is counted as suspended, or the count may be incomplete.
    pub fn may_have_suspensions(&self, now: LogTime) -> bool {
        self.suspended.count_from(now) != 0 || self.recount != 0
    }

    /// Counted as stored, with names and headers.
    pub fn unread_bytes(&self) -> u64 {
        self.unread_bytes
    }

    /// The part of the unread bytes that borrowers have added.
    pub fn borrowed_bytes(&self) -> u64 {
        self.borrowed_bytes
    }

    /// How many have ever gone, by `now`. It never falls.
    pub fn deaths(&self, now: LogTime) -> u64 {
        self.deaths + self.dying.count_from(0) - self.dying.count_from(now)
    }

    /// Refuses a send, an append, a suspension or a lease that the topic has no room for. `is_new_name` says that the
    /// call would add a name to the count. One shard's own count is acted on at once.
    #[inline]
    pub fn admit(
        &self,
        topic: &Topic,
        is_new_name: bool,
        has_messages: bool,
        now: LogTime,
    ) -> Result<(), Code> {
        let counts_channels = is_new_name && topic.max_channels != 0;
        if counts_channels && self.full.of_channels.max(self.channels(now)) >= topic.max_channels {
            return Err(Code::TooManyChannels);
        }
        let limit = topic.max_topic_unread_bytes;
        if limit != 0 && has_messages && self.full.of_bytes.max(self.unread_bytes) >= limit {
            return Err(Code::TopicFull);
        }
        Ok(())
    }

    /// Refuses a borrower's append of messages once borrowers have used up their headroom in the whole topic.
    pub fn admit_borrower(&self, topic: &Topic) -> Result<(), Code> {
        let is_full = (1..=self.full.of_loan_headroom).contains(&borrowers_limit(topic, u64::MAX));
        if is_full || (1..=self.unread_bytes).contains(&borrowers_limit(topic, self.borrowed_bytes)) {
            return Err(Code::TopicFull);
        }
        Ok(())
    }

    /// Adds this shard to what is told of a topic. Its channels and unread bytes are those of [`Stats::usage`], so a
    /// recount does not make them vanish.
    pub fn add_to(&self, sum: &mut TopicCensus, now: LogTime) {
        self.add_counted_to(sum, now);
        sum.channels += self.unfound_channels;
        sum.unread_bytes += self.unfound_bytes;
    }

    /// Like [`Stats::add_to`], but without the records that a recount has yet to reach.
    pub fn add_counted_to(&self, sum: &mut TopicCensus, now: LogTime) {
        sum.channels += self.channels(now);
        sum.unread_channels += self.unread.count();
        sum.unread_bytes += self.unread_bytes;
        sum.suspended_channels += self.suspended.count_from(now);
        sum.parked_channels += self.parked;
        sum.crash_looping_channels += self.crash_looping;
        let age = now.saturating_sub(self.unread.earliest().unwrap_or(NEVER));
        sum.oldest_unread_age = sum.oldest_unread_age.max(age);
        sum.is_incomplete |= self.recount != 0;
    }
}

#[cfg(test)]
mod tests;
