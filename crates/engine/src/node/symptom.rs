//! Turns a node's noisy observations of one kind of trouble into a verdict that does not flap.
//!
//! Handing shards over has its own cost. So a hiccup leads to no verdict, a verdict outlasts the trouble, and it
//! lasts twice as long each time that the trouble returns after it has ended.

use std::ops::RangeInclusive;
use std::time::Duration;

use runnel_model::time::Instant;

/// The trouble must have been seen at nearly every tick, so many times.
const TICKS_FOR_VERDICT: u32 = 80;
/// A tick without it cancels so many ticks with it.
const FORGIVEN_TICKS: u32 = 4;
/// Trouble that returns this long after a verdict has ended is taken for new.
const RELAPSE_WINDOW: Duration = Duration::from_secs(600);

pub struct Symptom {
    /// For how long a verdict outlasts the trouble: the first time, and at most.
    holds: RangeInclusive<Duration>,
    hold: Duration,
    ticks: u32,
    confirmed_until: Option<Instant>,
}

impl Symptom {
    pub fn new(holds: RangeInclusive<Duration>) -> Symptom {
        Symptom { hold: *holds.start(), holds, ticks: 0, confirmed_until: None }
    }

    /// Call at each tick.
    pub fn observe(&mut self, is_present: bool, now: Instant) {
        self.ticks = match is_present {
            true => (self.ticks + 1).min(TICKS_FOR_VERDICT),
            false => self.ticks.saturating_sub(FORGIVEN_TICKS),
        };
        if self.ticks == TICKS_FOR_VERDICT {
            self.confirm(now);
        }
    }

    /// Begins or prolongs a verdict, whatever has been observed.
    pub fn confirm(&mut self, now: Instant) {
        self.hold = match self.confirmed_until {
            Some(until) if now < until => self.hold,
            Some(until) if now < until + RELAPSE_WINDOW => (2 * self.hold).min(*self.holds.end()),
            _ => *self.holds.start(),
        };
        self.confirmed_until = Some(now + self.hold);
    }

    pub fn is_confirmed(&self, now: Instant) -> bool {
        self.confirmed_until.is_some_and(|until| now < until)
    }

    /// Whether some ticks with the trouble have yet to be cancelled.
    pub fn is_suspected(&self) -> bool {
        self.ticks != 0
    }
}

#[cfg(test)]
mod tests {
    use runnel_model::config::TICK;

    use super::*;

    /// The seconds at which a verdict begins or ends within an hour, given whether there is trouble in each second.
    fn changes(is_present: impl Fn(u64) -> bool) -> Vec<u64> {
        let mut symptom = Symptom::new(Duration::from_secs(10)..=Duration::from_secs(80));
        let mut was_confirmed = false;
        let change = |tick: u32| {
            let (now, second) = (Instant::ZERO + TICK * tick, (TICK * tick).as_secs());
            symptom.observe(is_present(second), now);
            let is_confirmed = symptom.is_confirmed(now);
            (std::mem::replace(&mut was_confirmed, is_confirmed) != is_confirmed).then_some(second)
        };
        (0..144_000).filter_map(change).collect()
    }

    #[test]
    fn lasting_trouble_counts_and_hiccups_do_not() {
        assert_eq!(changes(|second| second < 30), [1, 39]);
        assert_eq!(changes(|second| second % 2 == 0), [0; 0]);
    }

    #[test]
    fn trouble_that_comes_and_goes_ends_in_one_long_verdict_and_is_forgotten_later() {
        let is_present = |second| second < 600 && second % 30 < 5 || (3_000..3_005).contains(&second);
        assert_eq!(changes(is_present), [1, 14, 31, 54, 61, 614, 3_001, 3_014]);
    }
}
