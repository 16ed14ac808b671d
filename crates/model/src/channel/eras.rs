//! A topic's settings through time, as one shard's log has seen them, and its stats under the present ones.
//!
//! A change of settings touches no record. A record is instead walked through the eras that it has
//! missed when it is next looked at, so that what had gone by the time of a change stays gone.
//!
//! An era is forgotten once a later one takes away all that it did, so forgetting changes no record.
//! That leaves at most one era for each `idle` between two additions of a group, whatever is done to `history`.
//! If those pile up too, the leader's recount writes every channel again, and the log then forgets the eras before it.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use runnel_proto::wire::Topic;

use super::Lead;
use crate::ids::LogTime;
use crate::stats::Stats;

/// A gap of more than so many milliseconds puts off waits too, and not only lifetimes.
const LONGEST_SHORT_GAP: u64 = 600_000;

/// Settings, and when they took effect.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Era {
    /// The end of the era that is remembered before this one. For the present era, that is when it began.
    #[prost(uint64, tag = "1")]
    pub from: LogTime,
    /// The settings. Once the era has ended, its groups have only their ids, which is all that a record knows them by,
    /// and its `history` also stands for the eras that were forgotten in its favour.
    #[prost(message, required, tag = "2")]
    pub topic: Topic,
    /// How many earlier eras have been forgotten. With its place, that is the number that records know it by.
    #[prost(uint32, tag = "3")]
    pub forgotten: u32,
    /// By how much the topic's times of day are put off.
    #[prost(message, optional, tag = "4")]
    pub lead: Option<Lead>,
    /// By how many milliseconds the log's time leapt ahead as the era began.
    #[prost(uint64, tag = "5")]
    pub leap: u64,
    /// Whether every suspension from before the era counts as one until a time of day.
    #[prost(bool, tag = "6")]
    pub marks_times: bool,
    /// How many milliseconds the log's time skipped, if the era began after a gap that no monotonic clock has measured.
    #[prost(uint64, optional, tag = "7")]
    pub gap: Option<u64>,
}

/// A list that its copies share until one of them changes. Each checkpoint copies and compares every topic's eras.
#[derive(Clone, Debug, Default)]
pub(super) struct SharedEras(Arc<Vec<Era>>);

impl PartialEq for SharedEras {
    fn eq(&self, other: &SharedEras) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0 == other.0
    }
}

impl Deref for SharedEras {
    type Target = Vec<Era>;

    #[inline]
    fn deref(&self) -> &Vec<Era> {
        &self.0
    }
}

impl DerefMut for SharedEras {
    fn deref_mut(&mut self) -> &mut Vec<Era> {
        Arc::make_mut(&mut self.0)
    }
}

impl<'a> IntoIterator for &'a SharedEras {
    type Item = &'a Era;
    type IntoIter = std::slice::Iter<'a, Era>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

/// One topic's eras that still matter, the oldest first. There is at least one.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Eras {
    #[prost(message, repeated, tag = "1")]
    pub(super) all: SharedEras,
    /// Its channels in this shard, counted under the present settings.
    #[prost(message, required, tag = "2")]
    pub stats: Stats,
    /// The eras before the one with this number have been forgotten, because no living channel was in them any more.
    #[prost(uint32, tag = "3")]
    pub(super) oldest_alive: u32,
    /// The number of the last era whose `history` [divides stamps](Eras::would_divide_stamps), or 0 once the stamps have been split for that.
    #[prost(uint32, tag = "79")]
    pub periods_changed_in: u32,
    /// What was sent before this time had outlived the `history` of an era that has ended.
    #[prost(uint64, tag = "80")]
    pub(super) outlived_before: LogTime,
    /// Whether a call has given the topic a time of day, so that its eras follow the shard's lead.
    #[prost(bool, tag = "4")]
    pub has_times_of_day: bool,
}

impl Eras {
    /// The eras of a new topic.
    pub fn new(topic: Topic, now: LogTime) -> Eras {
        Eras { all: SharedEras(vec![Era { from: now, topic, ..Era::default() }].into()), ..Eras::default() }
    }

    /// A copy whose stats are empty.
    pub fn without_stats(&self) -> Eras {
        Eras { all: self.all.clone(), stats: Stats::default(), ..*self }
    }

    /// Whether two differ in nothing but their stats.
    pub fn equals_but_for_stats(&self, other: &Eras) -> bool {
        let Eras { all, stats: _, oldest_alive, periods_changed_in, outlived_before, has_times_of_day } =
            self;
        (all, oldest_alive, periods_changed_in, outlived_before)
            == (&other.all, &other.oldest_alive, &other.periods_changed_in, &other.outlived_before)
            && *has_times_of_day == other.has_times_of_day
    }

    /// The era that is in force.
    #[inline]
    pub fn present(&self) -> &Era {
        self.all.last().expect("a topic has an era")
    }

    /// The settings that are in force.
    #[inline]
    pub fn topic(&self) -> &Topic {
        &self.present().topic
    }

    /// The number of the era that is in force.
    pub fn number(&self) -> u32 {
        self.number_at(self.all.len() - 1)
    }

    /// How many eras are remembered. Settling a record that has missed them all takes time in proportion.
    pub fn count(&self) -> usize {
        self.all.len()
    }

    fn number_at(&self, at: usize) -> u32 {
        at as u32 + self.all[at].forgotten
    }

    /// Those that are remembered, from the one with this number on.
    pub(super) fn since(&self, number: u32) -> &[Era] {
        let earlier = (0..self.all.len()).take_while(|&at| self.number_at(at) < number).count();
        &self.all[earlier..]
    }

    /// Whether what was sent at `time` has lived under other settings than the present ones.
    pub fn changed_since(&self, time: LogTime) -> bool {
        self.number() > 0 && self.present().from >= time
    }

    /// Takes new settings. Only those that decide what is held begin an era.
    pub fn change(&mut self, topic: &Topic, now: LogTime) {
        let old = self.topic();
        if (old.idle, old.history, &old.groups) != (topic.idle, topic.history, &topic.groups) {
            self.begin_era(topic.clone(), now);
        } else if let Some(present) = self.all.last_mut() {
            present.topic = topic.clone();
        }
    }

    /// Ends the present era. Every record is then uncounted until it is written again.
    pub fn begin_era(&mut self, topic: Topic, now: LogTime) {
        self.begin_era_with(topic, self.present().lead, now);
    }

    /// The same, with another lead.
    pub fn begin_era_with(&mut self, topic: Topic, lead: Option<Lead>, now: LogTime) {
        self.push_era(Era { from: now, topic, lead, ..Era::default() });
    }

    /// The same, as the log's time leaps ahead by `leap` milliseconds.
    pub fn begin_era_after_leap(&mut self, now: LogTime, leap: u64) {
        self.push_era(Era { leap, ..self.next_era(now) });
    }

    /// The same, after a gap of so many milliseconds. After a short one, as in an ordinary reboot, waits end by the wall clocks.
    pub fn begin_era_after_gap(&mut self, now: LogTime, gap: u64) {
        let leap = if gap > LONGEST_SHORT_GAP { gap } else { 0 };
        self.push_era(Era { leap, gap: Some(gap), ..self.next_era(now) });
    }

    fn next_era(&self, from: LogTime) -> Era {
        Era { from, topic: self.topic().clone(), lead: self.present().lead, ..Era::default() }
    }

    /// The same, for a topic whose records may have times of day that are not marked as such.
    pub fn begin_era_marking_times(&mut self, now: LogTime) {
        self.has_times_of_day = true;
        self.push_era(Era { marks_times: true, ..self.next_era(now) });
    }

    fn push_era(&mut self, era: Era) {
        let now = era.from;
        self.outlived_before = self.outlived_before.max(now.saturating_sub(self.topic().history));
        let ended = self.all.last_mut().expect("a topic has an era");
        ended.topic.groups.iter_mut().for_each(|group| group.name = Default::default());
        let forgotten = self.present().forgotten;
        self.all.push(Era { forgotten, ..era });
        self.forget_outdone();
    }

    /// Forgets the eras before the one with this number. Every channel that was last written in those must have expired.
    pub fn forget_before(&mut self, number: u32) {
        self.oldest_alive = self.oldest_alive.max(number.min(self.number()));
        let count = self.all.len() - self.since(self.oldest_alive).len();
        self.all.drain(..count);
        self.all.iter_mut().for_each(|era| era.forgotten += count as u32);
    }

    /// Forgets the eras just before the one that has ended, as far back as it has expired all that they did. It takes
    /// over what they removed from the history. It stops where a group was added, since a group starts at whatever is
    /// held at that moment. So it does where the last group was removed, since the record then keeps whatever suspension
    /// the groups of that moment had. Each era is forgotten only once, so a change takes constant time on average.
    fn forget_outdone(&mut self) {
        while let [.., earlier, ended, present] = &mut self.all[..] {
            let (earlier_end, end) = (ended.from, present.from);
            let had_group = |id| earlier.topic.groups.iter().any(|group| group.id == id);
            if !ended.topic.groups.iter().all(|group| had_group(group.id))
                || ended.topic.groups.is_empty() && !earlier.topic.groups.is_empty()
                || earlier_end.saturating_sub(earlier.topic.idle) > end.saturating_sub(ended.topic.idle)
                || [&*earlier, &*ended].iter().any(|it| it.leap != 0 || it.gap.is_some() || it.marks_times)
                || ended.lead.is_some_and(|it| earlier.lead != ended.lead && it.millis > end - earlier_end)
            {
                return;
            }
            let earlier_history = earlier.topic.history.saturating_add(end - earlier_end);
            ended.topic.history = ended.topic.history.min(earlier_history);
            ended.from = earlier.from;
            ended.forgotten += 1;
            present.forgotten += 1;
            let outdone = self.all.len() - 3;
            self.all.remove(outdone);
        }
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use runnel_proto::wire::Group;

    use super::*;

    #[test]
    fn a_history_that_gets_longer_and_longer_leaves_two_eras() {
        const DAY: u64 = 86_400_000;
        let topic = |days| Topic { idle: DAY, history: days * DAY, ..Topic::default() };
        let mut eras = Eras::new(topic(1), 20_000 * DAY);
        (2..300).for_each(|days| eras.change(&topic(days), 20_000 * DAY + days));
        assert_eq!(eras.count(), 2);
    }

    #[test]
    fn an_era_that_has_ended_does_not_keep_the_names_of_its_groups() {
        let topic = |change: u32| {
            let groups = (1..30).chain([30 + change]).map(|id| Group { id, name: "x".repeat(255) });
            Topic { groups: groups.collect(), ..Topic::default() }
        };
        let mut eras = Eras::new(topic(0), 0);
        (1..=600).for_each(|change| eras.change(&topic(change), change.into()));
        assert_eq!((eras.all.len(), eras.topic()), (601, &topic(600)));
        assert!(eras.encoded_len() < 600 * 200, "{} bytes", eras.encoded_len());
    }
}
