//! How many things date from which times, in bounded room. The count is exact, and the oldest times are blurred most.

use crate::ids::LogTime;

const MAX_SPANS: usize = 48;

/// Things that lie somewhere from one second to another.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
struct Span {
    #[prost(uint64, tag = "1")]
    first: u64,
    #[prost(uint64, tag = "2")]
    last: u64,
    #[prost(uint64, tag = "3")]
    count: u64,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Timeline {
    /// In order, apart, and none empty.
    #[prost(message, repeated, tag = "1")]
    spans: Vec<Span>,
}

impl Timeline {
    /// The span that has a second, or where it would go. Nearly always that is at the end.
    #[inline]
    fn find(&self, second: u64) -> Result<usize, usize> {
        let at = match self.spans.last() {
            Some(last) if last.first <= second => self.spans.len() - usize::from(second <= last.last),
            _ => self.spans.partition_point(|span| span.last < second),
        };
        if self.spans.get(at).is_some_and(|span| span.first <= second) { Ok(at) } else { Err(at) }
    }

    #[inline]
    pub fn add(&mut self, time: LogTime, now: LogTime) {
        let second = time / 1_000;
        match self.find(second) {
            Ok(at) => self.spans[at].count += 1,
            Err(at) => {
                self.spans.insert(at, Span { first: second, last: second, count: 1 });
                if self.spans.len() > MAX_SPANS {
                    self.merge_two(now);
                }
            }
        }
    }

    fn merge_two(&mut self, now: LogTime) {
        let harm = |at: &usize| {
            let (first, last) = (self.spans[*at].first, self.spans[*at + 1].last);
            let distance = (now / 1_000).abs_diff((now / 1_000).clamp(first, last));
            (u128::from(last - first) << 32) / u128::from(distance + 1)
        };
        let at = (0..self.spans.len() - 1).min_by_key(harm).expect("there are many");
        let next = self.spans.remove(at + 1);
        (self.spans[at].last, self.spans[at].count) = (next.last, self.spans[at].count + next.count);
    }

    /// Takes back what was added with this time.
    #[inline]
    pub fn remove(&mut self, time: LogTime) {
        let found = self.find(time / 1_000);
        // A wrong count must not stop a node, but the simulator should hear of it.
        debug_assert!(found.is_ok(), "nothing was counted at {time}");
        if let Ok(at) = found {
            self.spans[at].count -= 1;
            if self.spans[at].count == 0 {
                self.spans.remove(at);
            }
        }
    }

    pub fn count(&self) -> u64 {
        self.spans.iter().map(|span| span.count).sum()
    }

    /// None lies before this.
    pub fn earliest(&self) -> Option<LogTime> {
        self.spans.first().map(|span| span.first * 1_000)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn whatever_was_added_is_counted_and_can_be_taken_back(
            steps in prop::collection::vec((0..3_000u64, 0..400_000u64, any::<prop::sample::Index>(), 0..4u8), 0..600),
        ) {
            let (mut timeline, mut model, mut now) = (Timeline::default(), Vec::new(), 400_000);
            for (wait, age, which, kind) in steps {
                now += wait;
                if kind == 0 && !model.is_empty() {
                    timeline.remove(model.swap_remove(which.index(model.len())));
                } else {
                    timeline.add(now - age, now);
                    model.push(now - age);
                }
                prop_assert!(timeline.spans.len() <= MAX_SPANS);
                prop_assert_eq!(timeline.count(), model.len() as u64);
                prop_assert!(model.iter().all(|&time| timeline.earliest().is_some_and(|earliest| earliest <= time)));
            }
        }
    }
}
