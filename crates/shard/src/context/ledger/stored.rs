//! What each subject has stored in the shards that this node leads.
//!
//! Expiry writes nothing, so nothing says when a subject's bytes go. Instead the leaders go through their records now
//! and then, in a **count**. A level is the last count, and all that has been admitted since that count began.
//!
//! | While | Counts are made |
//! |---|---|
//! | A subject that writes is near its quota, or has a share | A second apart |
//! | There is a quota on stored bytes, or a disk is short | A minute apart, and when leaders have changed |
//! | A node with tokens is in its first minute, and cannot know yet whether tokens have quotas | When leaders have changed |
//! | None of that | Never. A level is only the last second or two. |

use std::time::Duration;

use runnel_cluster::peer::{Meter, Resource};
use runnel_model::ids::{Map, SubjectId, TopicId};
use runnel_model::time::Instant;

use super::terms::{ALL_TOPICS, Stock, meter};

const URGENT_PAUSE: Duration = Duration::from_secs(1);
const USUAL_PAUSE: Duration = Duration::from_secs(60);
const URGENCY_LASTS: Duration = Duration::from_secs(10);
/// Beyond this many levels, the lower half is forgotten.
pub(super) const MAX_LEVELS: usize = 1 << 17;

#[derive(Default)]
pub struct StoredBytes {
    levels: Map<Meter, Level>,
    /// The meters whose levels have changed since they were last reported. It is kept only while there are quotas.
    pub(super) changed: Map<Meter, ()>,
    pub(super) has_quotas: bool,
    urgent_until: Instant,
    /// The next count must not wait, as when a subject would soon be refused for bytes that may have gone already.
    pub(super) is_overdue: bool,
    counted_at: Instant,
    rotated_at: Instant,
    first_review_at: Option<Instant>,
}

#[derive(Default)]
struct Level {
    counted: u64,
    /// What the count under way has found so far.
    counting: u64,
    /// What has been admitted before the count under way began, and since.
    earlier: u64,
    recent: u64,
}

impl Level {
    fn bytes(&self) -> u64 {
        self.counted + self.earlier + self.recent
    }
}

/// The meters to which a stock adds. `topic` is given if it has a quota on stored bytes.
fn meters(subject: SubjectId, topic: Option<TopicId>, stock: Stock) -> impl Iterator<Item = Meter> {
    let resources =
        [Resource::Stored, Resource::Records].into_iter().take(if stock == Stock::Records { 2 } else { 1 });
    let topics = std::iter::once(ALL_TOPICS).chain(topic.map(|topic| topic.0));
    topics.flat_map(move |topic| resources.clone().map(move |resource| meter(subject, topic, resource)))
}

impl StoredBytes {
    pub(super) fn level(&self, meter: &Meter) -> u64 {
        self.levels.get(meter).map_or(0, Level::bytes)
    }

    /// Has a count made soon, because a meter has only so much room `left`.
    pub(super) fn hurry_for(&mut self, meter: &Meter, left: u64, now: Instant) {
        self.hurry(now);
        self.is_overdue |= self.levels.get(meter).is_some_and(|level| level.recent > left / 4);
    }

    pub(super) fn hurry(&mut self, now: Instant) {
        self.urgent_until = now + URGENCY_LASTS;
    }

    /// Notes that some subject has a quota on stored bytes, here or at another node.
    pub(super) fn note_quota(&mut self) {
        if !std::mem::replace(&mut self.has_quotas, true) {
            self.mark_all_changed();
        }
    }

    pub(super) fn mark_all_changed(&mut self) {
        if self.has_quotas {
            self.changed = self.levels.keys().map(|&meter| (meter, ())).collect();
        }
    }

    pub(super) fn add_admitted(
        &mut self,
        subject: SubjectId,
        topic: Option<TopicId>,
        stock: Stock,
        bytes: u64,
    ) {
        for meter in meters(subject, topic, stock) {
            self.entry(meter).recent += bytes;
            if self.has_quotas {
                self.changed.insert(meter, ());
            }
        }
    }

    /// Adds what the count under way has found in a record.
    pub fn add_counted(&mut self, subject: SubjectId, topic: Option<TopicId>, stock: Stock, bytes: u64) {
        for meter in meters(subject, topic, stock) {
            self.entry(meter).counting += bytes;
        }
    }

    /// Call at each tick, unless a count is under way. Says whether one should begin.
    pub fn review(&mut self, is_disk_short: bool, have_leaders_changed: bool, now: Instant) -> bool {
        let is_urgent = now < self.urgent_until;
        if is_urgent || is_disk_short || self.has_quotas {
            let pause = if is_urgent { URGENT_PAUSE } else { USUAL_PAUSE };
            let is_incomplete = self.rotated_at >= self.counted_at;
            return have_leaders_changed
                || is_incomplete
                || self.is_overdue
                || now >= self.counted_at + pause;
        }
        let is_starting = now < *self.first_review_at.get_or_insert(now) + USUAL_PAUSE;
        if now >= self.rotated_at + URGENT_PAUSE {
            self.rotated_at = now;
            let kept = |level: &Level| if is_starting { level.counted } else { 0 };
            self.replace_all(|level| Level {
                counted: kept(level),
                earlier: level.recent,
                ..Level::default()
            });
        }
        is_starting && have_leaders_changed
    }

    pub fn begin_count(&mut self) {
        self.is_overdue = false;
        for level in self.levels.values_mut() {
            level.earlier += std::mem::take(&mut level.recent);
        }
    }

    pub fn end_count(&mut self, now: Instant) {
        self.counted_at = now;
        self.replace_all(|level| Level { counted: level.counting, recent: level.recent, ..Level::default() });
    }

    fn replace_all(&mut self, next: impl Fn(&Level) -> Level) {
        self.levels.retain(|&meter, level| {
            let before = std::mem::replace(level, next(level));
            if self.has_quotas && before.bytes() != level.bytes() {
                self.changed.insert(meter, ());
            }
            level.bytes() + level.counting > 0
        });
    }

    fn entry(&mut self, meter: Meter) -> &mut Level {
        if self.levels.len() > MAX_LEVELS {
            let size = |level: &Level| level.bytes().max(level.counting);
            let mut sizes = Vec::from_iter(self.levels.values().map(size));
            let median = *sizes.select_nth_unstable(MAX_LEVELS / 2).1;
            self.replace_all(
                |level| if size(level) > median { Level { ..*level } } else { Level::default() },
            );
        }
        self.levels.entry(meter).or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_takes_bounded_memory_and_does_not_hide_a_heavy_writer() {
        let mut stored = StoredBytes::default();
        stored.add_admitted(SubjectId(1), None, Stock::Messages, 1_000);
        for subject in 2..4 * MAX_LEVELS as u64 {
            stored.add_admitted(SubjectId(subject), None, Stock::Messages, 100);
            assert!(stored.levels.len() <= MAX_LEVELS + 1);
        }
        assert_eq!(stored.level(&meter(SubjectId(1), ALL_TOPICS, Resource::Stored)), 1_000);
    }
}
