//! Decides which segments reclaiming looks at next, at a cost that does not grow with the number of old ones.
//!
//! A segment that had to stay is looked at again:
//!
//! - at the time that its last look has set, which for an old segment is only when a part of it leaves the history;
//! - when the settings of a topic in it change, or a space with that topic is given up;
//! - when it is drawn for a spot check. Those come at a fixed pace, and each that finds garbage earns several more. So
//!   deletions among old messages are followed up quickly if they are widespread, and otherwise left to erasure.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use runnel_model::ids::{LogTime, SpaceId, TopicId};

use super::sizes::Sizes;
use crate::catalog::Catalog;
use crate::segments::SegmentId;

/// One spot check is made in so many steps that have nothing else to do.
const STEPS_PER_SPOT_CHECK: u64 = 16;
/// They go on at full speed for as long as more than one in so many empties its segment.
const SPOT_CHECKS_PER_FIND: usize = 32;
/// Odd, so multiplying by it permutes the ids. It scatters neighbours, whose garbage is alike, evenly over a round.
const SCATTER: u32 = 0x9E37_79B1;

/// See the module.
#[derive(Default)]
pub struct Agenda {
    /// Of the segments that had to stay.
    reviews: BTreeMap<SegmentId, Review>,
    /// What the reviews have taken for granted about each topic: its era, which change its stamps are being split for, and
    /// when its messages move to the bucket.
    premises: BTreeMap<(SpaceId, TopicId), (u32, u32, Option<u64>)>,
    due: VecDeque<SegmentId>,
    /// The version of the catalog that `due` was made from.
    planned: Option<u64>,
    idle_steps: u64,
    /// The spot checks that are due or under way, and how many more have been earned.
    drawn: BTreeSet<SegmentId>,
    earned: usize,
}

#[derive(Clone, Copy)]
struct Review {
    /// Of the catalog that it was made by.
    version: u64,
    next_at: LogTime,
}

impl Agenda {
    /// Finds the segments that are due, unless some are left from before. If it `is_impatient`, each new catalog makes all of them due.
    /// Gives the topics whose segments are due because their settings have changed.
    pub fn plan(&mut self, catalog: &Catalog, sizes: &Sizes, is_impatient: bool) -> BTreeSet<TopicId> {
        let mut changed_topics = BTreeSet::new();
        if !self.due.is_empty() {
            return changed_topics;
        }
        if self.planned.replace(catalog.version) != Some(catalog.version) {
            changed_topics = self.check_premises(catalog, sizes);
            let (now, replayed) = (catalog.now(), SegmentId::of(catalog.replay_from()));
            let is_due = |review: &Review| is_impatient || review.next_at <= now;
            let candidates =
                catalog.segments.keys().filter(|&&segment| segment < replayed || segment.is_kept());
            self.due.extend(candidates.filter(|segment| self.reviews.get(segment).is_none_or(is_due)));
        }
        if self.due.is_empty() {
            self.idle_steps += 1;
            let is_time = self.idle_steps.is_multiple_of(STEPS_PER_SPOT_CHECK);
            let earned = self.earned.min(SPOT_CHECKS_PER_FIND);
            self.earned -= earned;
            self.draw(catalog, earned + usize::from(is_time));
        }
        changed_topics
    }

    fn check_premises(&mut self, catalog: &Catalog, sizes: &Sizes) -> BTreeSet<TopicId> {
        let premises = catalog.summaries.iter().flat_map(|(&space, summary)| {
            let topics = summary.topics.iter();
            topics.map(move |eras| {
                let topic = TopicId(eras.topic().id);
                ((space, topic), (eras.number(), eras.periods_changed_in, summary.cold_after(topic)))
            })
        });
        if premises.clone().eq(self.premises.iter().map(|(&key, &premise)| (key, premise))) {
            return BTreeSet::new();
        }
        let mut changed = std::mem::replace(&mut self.premises, premises.collect());
        changed.retain(|key, premise| self.premises.get(key) != Some(premise));
        let topics = BTreeSet::from_iter(changed.into_keys().map(|(_, topic)| topic));
        if !topics.is_empty() {
            self.reviews.retain(|&segment, _| !sizes.may_have_topics(catalog, segment, &topics));
        }
        topics
    }

    /// Makes the segments due that have gone unseen for longest, as far as anything has changed since.
    fn draw(&mut self, catalog: &Catalog, count: usize) {
        if count == 0 {
            return;
        }
        let stale = self.reviews.iter().filter(|(_, review)| review.version != catalog.version);
        let mut stale =
            Vec::from_iter(stale.map(|(&id, review)| (review.version, id.0.wrapping_mul(SCATTER), id)));
        if count < stale.len() {
            stale.select_nth_unstable(count);
        }
        self.drawn = stale.into_iter().take(count).map(|(.., segment)| segment).collect();
        self.due.extend(&self.drawn);
    }

    pub fn pop(&mut self) -> Option<SegmentId> {
        self.due.pop_front()
    }

    pub fn has_work(&self) -> bool {
        !self.due.is_empty() || self.earned > 0
    }

    /// Notes that a segment had to stay, by the catalog of this `version`.
    pub fn defer(&mut self, segment: SegmentId, version: u64, next_at: LogTime) {
        self.reviews.insert(segment, Review { version, next_at });
    }

    /// Has a segment looked at soon.
    pub fn look_again(&mut self, segment: SegmentId) {
        self.reviews.remove(&segment);
        self.planned = None;
    }

    pub fn look_at_all_again(&mut self) {
        (self.reviews, self.planned) = Default::default();
    }

    /// Notes that a segment has been emptied.
    pub fn remove(&mut self, segment: SegmentId) {
        self.reviews.remove(&segment);
        if self.drawn.remove(&segment) {
            self.earned = (self.earned + SPOT_CHECKS_PER_FIND).min(self.reviews.len());
        }
    }
}
