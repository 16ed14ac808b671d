//! How many things have yet to end, in bounded room. Each is counted at least until its end, and at most a twentieth
//! of its own remaining time longer, however far off the others are.
//!
//! The first few ends are kept to the second. Later ones are rounded up to a grid that is coarser the further off
//! they are, as in a hierarchical timing wheel.

use runnel_proto::NEVER;

use crate::ids::LogTime;

/// Ends are rounded once there are so many buckets. The grid adds at most 41 for each doubling of the distance.
const EXACT_BUCKETS: usize = 48;
/// An end is rounded up by at most its distance divided by this.
const PRECISION: u64 = 20;
/// An end that is rounded and more seconds off than this, which is 136 years, counts as never.
const HORIZON: u64 = 1 << 32;

/// Things that will all have ended when a second is over.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
struct Bucket {
    #[prost(uint64, tag = "2")]
    second: u64,
    #[prost(uint64, tag = "3")]
    count: u64,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Deadlines {
    /// In rising order, and none empty.
    #[prost(message, repeated, tag = "1")]
    buckets: Vec<Bucket>,
}

impl Deadlines {
    /// The place of the first bucket that lasts through a second. Nearly always that is the last one.
    #[inline]
    fn first_from(&self, second: u64) -> usize {
        match self.buckets.last() {
            Some(last) if last.second == second => self.buckets.len() - 1,
            _ => self.buckets.partition_point(|bucket| bucket.second < second),
        }
    }

    #[inline]
    pub fn add(&mut self, end: LogTime, now: LogTime) {
        let exact = end / 1_000;
        let latest = match exact.saturating_sub(now / 1_000) {
            _ if self.buckets.len() < EXACT_BUCKETS => exact,
            HORIZON.. => NEVER / 1_000,
            distance => exact.next_multiple_of(1 << (distance / PRECISION).max(1).ilog2()),
        };
        let at = self.first_from(exact);
        match self.buckets.get_mut(at) {
            Some(bucket) if bucket.second <= latest => bucket.count += 1,
            _ => self.buckets.insert(at, Bucket { second: latest, count: 1 }),
        }
    }

    /// Takes back what was added with this end or a later one, which has not passed since. That may lie in a later
    /// bucket than the one that is found. It then stands for a thing of this bucket, which is still counted to its end.
    #[inline]
    pub fn remove(&mut self, end: LogTime) {
        let at = self.first_from(end / 1_000);
        // A wrong count must not stop a node, but the simulator should hear of it.
        debug_assert!(at < self.buckets.len(), "nothing was counted at {end}");
        if let Some(bucket) = self.buckets.get_mut(at) {
            bucket.count -= 1;
            if bucket.count == 0 {
                self.buckets.remove(at);
            }
        }
    }

    /// Forgets what has certainly ended before `now`, and says how many that was.
    pub fn pass(&mut self, now: LogTime) -> u64 {
        let passed = self.first_from(now / 1_000);
        self.buckets.drain(..passed).map(|bucket| bucket.count).sum()
    }

    /// How many may end at or after a time.
    pub fn count_from(&self, time: LogTime) -> u64 {
        self.buckets[self.first_from(time / 1_000)..].iter().map(|bucket| bucket.count).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn whatever_has_not_ended_is_counted_and_can_be_taken_back(
            steps in prop::collection::vec((0..3_000u64, 0..400_000u64, any::<prop::sample::Index>(), 0..4u8), 0..600),
        ) {
            let (mut deadlines, mut model, mut now) = (Deadlines::default(), Vec::new(), 0);
            for (wait, ahead, which, kind) in steps {
                now += wait;
                deadlines.pass(now);
                model.retain(|&end| end >= now);
                if kind == 0 && !model.is_empty() {
                    deadlines.remove(model.swap_remove(which.index(model.len())));
                } else {
                    deadlines.add(now + ahead, now);
                    model.push(now + ahead);
                }
                for time in [now, now + ahead] {
                    prop_assert!(deadlines.count_from(time) >= model.iter().filter(|&&end| end >= time).count() as u64);
                }
            }
            prop_assert_eq!(deadlines.count_from(now + 422_000), 0);
        }
    }

    #[test]
    fn an_hour_of_steady_deaths_is_counted_at_most_a_twentieth_too_high() {
        let mut deadlines = Deadlines::default();
        for now in (0..10_000).map(|second| second * 1_000) {
            deadlines.pass(now);
            deadlines.add(now + 3_600_000, now);
            assert!(deadlines.count_from(now) <= 3_601 + 180, "{} at {now}", deadlines.count_from(now));
            assert!(deadlines.buckets.len() < 100);
        }
    }

    #[test]
    fn distant_ends_do_not_keep_near_ones_counted_even_when_their_own_time_comes() {
        const DAY: u64 = 86_400_000;
        let mut deadlines = Deadlines::default();
        (1..=200).for_each(|days| deadlines.add(days * DAY, 0));
        for now in [0, 150 * DAY].into_iter().flat_map(|start| (0..100).map(move |it| start + it * 1_000)) {
            deadlines.pass(now);
            let distant = deadlines.count_from(now + 4_000);
            deadlines.add(now + 3_000, now);
            assert!(deadlines.count_from(now) <= distant + 5, "{} at {now}", deadlines.count_from(now));
            assert!(distant <= 200 - now / DAY * 9 / 10, "{distant} at {now}");
        }
    }

    #[test]
    fn ends_at_every_distance_take_bounded_room() {
        let mut deadlines = Deadlines::default();
        let ends = std::iter::successors(Some(1_000u64), |end| end.checked_add(end / 500));
        ends.for_each(|end| deadlines.add(end, 0));
        assert!(deadlines.buckets.len() < 600, "{}", deadlines.buckets.len());
    }
}
