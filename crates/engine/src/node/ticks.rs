//! When a node looks at its timers, and when it beats.
//!
//! What an idle node costs is its wake-ups, and one that follows another closely costs little. So all nodes beat at
//! the same times of day, and a quiet one leaves out the ticks in between. Only that saving rests on the time of
//! day: whatever the wall clock does, beats are at most [`BEAT`] apart on the monotonic one.

use std::time::Duration;

use runnel_model::config::{BEAT, Instant, SLOW_BEAT, TICK};
use runnel_model::ids::LogTime;

#[derive(Default)]
pub struct Ticks {
    due: Instant,
    beat_at: Instant,
    /// Nothing needs a tick before the next beat. Only a tick sets this, and every turn that finds otherwise clears it.
    pub is_quiet: bool,
}

impl Ticks {
    pub fn next_at(&self) -> Instant {
        if self.is_quiet { self.beat_at } else { self.due }
    }

    /// Begins a tick, and says whether it is that of a beat.
    pub fn begin(&mut self, now: Instant, wall: LogTime) -> bool {
        let is_beat = now >= self.beat_at;
        if is_beat {
            let rest = BEAT - Duration::from_millis(wall % BEAT.as_millis() as u64);
            // A beat that is a little early stands for the one that is due.
            self.beat_at = now + if rest < TICK { BEAT } else { rest };
        }
        (self.due, self.is_quiet) = (self.beat_at.min(now + TICK), true);
        is_beat
    }

    /// Has the next tick come no later, unless the node is quiet.
    pub fn hasten(&mut self, at: Instant) {
        self.due = self.due.min(at);
    }

    #[cfg(test)]
    pub fn put_off(&mut self, until: Instant) {
        (self.due, self.beat_at) = (until, until);
    }

    pub fn beat_at(&self) -> Instant {
        self.beat_at
    }

    /// A little before the tenth beat from now, whose moment is not known exactly.
    pub fn slow_beat_at(&self) -> Instant {
        self.beat_at + SLOW_BEAT - BEAT - TICK / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The monotonic milliseconds at which a node beats in ten seconds.
    fn beats(is_quiet: bool, wall: impl Fn(u64) -> LogTime) -> Vec<u64> {
        let mut ticks = Ticks::default();
        let mut beats_at = |&millis: &u64| {
            let now = Instant::from_millis(millis);
            let is_beat = now >= ticks.next_at() && ticks.begin(now, wall(millis));
            ticks.is_quiet &= is_quiet;
            is_beat
        };
        (0..10_000).filter(|millis| beats_at(millis)).collect()
    }

    #[test]
    fn nodes_beat_at_the_same_times_of_day_whenever_they_started() {
        for (is_quiet, started) in [(true, 5_003), (false, 7_041), (true, 9_070)] {
            let beats = beats(is_quiet, |millis| started + millis);
            assert!(beats[1..].iter().all(|millis| (started + millis).is_multiple_of(100)), "{beats:?}");
            assert_eq!(beats.len(), 101);
        }
    }

    #[test]
    fn no_wall_clock_makes_a_beat_late_or_the_beats_a_flood() {
        let walls: [fn(u64) -> LogTime; 5] =
            [|_| 99, |at| at * 9 / 10, |at| at * 11 / 10, |at| 20_000 - at, |at| at * at % 977];
        for wall in walls {
            let beats = beats(true, wall);
            assert!(beats.windows(2).all(|pair| (25..=100).contains(&(pair[1] - pair[0]))), "{beats:?}");
        }
    }
}
