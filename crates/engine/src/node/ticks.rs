//! When a node looks at its timers, and when it heartbeats.
//!
//! What an idle node costs is its wake-ups, and one that follows another closely costs little. So all nodes send heartbeats at
//! the same times of day, and a quiet one leaves out the ticks in between. Only that saving rests on the time of
//! day: whatever the wall clock does, heartbeats are at most [`HEARTBEAT`] apart on the monotonic one.

use std::time::Duration;

use runnel_model::config::{HEARTBEAT, SLOW_HEARTBEAT, TICK};
use runnel_model::ids::LogTime;
use runnel_model::time::Instant;

#[derive(Default)]
pub struct Ticks {
    due: Instant,
    heartbeat_at: Instant,
    /// Nothing needs a tick before the next heartbeat. Only a tick sets this, and every turn that finds otherwise clears it.
    pub is_quiet: bool,
}

impl Ticks {
    pub fn next_at(&self) -> Instant {
        if self.is_quiet { self.heartbeat_at } else { self.due }
    }

    /// Begins a tick, and says whether it is that of a heartbeat.
    pub fn begin(&mut self, now: Instant, wall: LogTime) -> bool {
        let is_heartbeat = now >= self.heartbeat_at;
        if is_heartbeat {
            let rest = HEARTBEAT - Duration::from_millis(wall % HEARTBEAT.as_millis() as u64);
            // A heartbeat that is a little early stands for the one that is due.
            self.heartbeat_at = now + if rest < TICK { HEARTBEAT } else { rest };
        }
        (self.due, self.is_quiet) = (self.heartbeat_at.min(now + TICK), true);
        is_heartbeat
    }

    /// Has the next tick come no later, unless the node is quiet.
    pub fn hasten(&mut self, at: Instant) {
        self.due = self.due.min(at);
    }

    #[cfg(test)]
    pub fn defer(&mut self, until: Instant) {
        (self.due, self.heartbeat_at) = (until, until);
    }

    pub fn heartbeat_at(&self) -> Instant {
        self.heartbeat_at
    }

    /// A little before the tenth heartbeat from now, whose moment is not known exactly.
    pub fn slow_heartbeat_at(&self) -> Instant {
        self.heartbeat_at + SLOW_HEARTBEAT - HEARTBEAT - TICK / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The monotonic milliseconds at which a node sends heartbeats in ten seconds.
    fn heartbeats(is_quiet: bool, wall: impl Fn(u64) -> LogTime) -> Vec<u64> {
        let mut ticks = Ticks::default();
        let mut heartbeats_at = |&millis: &u64| {
            let now = Instant::from_millis(millis);
            let is_heartbeat = now >= ticks.next_at() && ticks.begin(now, wall(millis));
            ticks.is_quiet &= is_quiet;
            is_heartbeat
        };
        (0..10_000).filter(|millis| heartbeats_at(millis)).collect()
    }

    #[test]
    fn nodes_heartbeat_at_the_same_times_of_day_whenever_they_started() {
        for (is_quiet, started) in [(true, 5_003), (false, 7_041), (true, 9_070)] {
            let heartbeats = heartbeats(is_quiet, |millis| started + millis);
            assert!(
                heartbeats[1..].iter().all(|millis| (started + millis).is_multiple_of(100)),
                "{heartbeats:?}"
            );
            assert_eq!(heartbeats.len(), 101);
        }
    }

    #[test]
    fn no_wall_clock_makes_a_heartbeat_late_or_the_heartbeats_a_flood() {
        let walls: [fn(u64) -> LogTime; 5] =
            [|_| 99, |at| at * 9 / 10, |at| at * 11 / 10, |at| 20_000 - at, |at| at * at % 977];
        for wall in walls {
            let heartbeats = heartbeats(true, wall);
            assert!(
                heartbeats.windows(2).all(|pair| (25..=100).contains(&(pair[1] - pair[0]))),
                "{heartbeats:?}"
            );
        }
    }
}
