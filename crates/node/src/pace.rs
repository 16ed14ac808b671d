//! Lets work gather between the turns of a busy engine.
//!
//! What a turn costs is mostly its wake-up, its packets and its sync, however little they carry. So
//! an engine with many calls in flight sleeps a moment between turns. The measure of "many" is how
//! many entries share a sync: one client that waits for each answer never raises that, however fast it
//! goes, and so never waits here.

use std::time::{Duration, Instant};

/// The longest that turns are kept apart. A message meets this about four times, for half of it each.
const MOST: Duration = Duration::from_millis(2);
/// Gathering begins at the first of these numbers of entries to a sync, and is at its most at the second.
const ENTRIES: (f64, f64) = (2.0, 7.0);
/// The weight of the latest sync in the average.
const WEIGHT: f64 = 0.125;

pub struct Pace {
    turn_began: Instant,
    entries: u64,
    entries_per_sync: f64,
}

impl Pace {
    pub fn new() -> Pace {
        Pace { turn_began: Instant::now(), entries: 0, entries_per_sync: 0.0 }
    }

    pub fn turn_begins(&mut self, now: Instant) {
        self.turn_began = now;
    }

    /// A batch goes to be synced, and the node has appended `entries` in all.
    pub fn sync_begins(&mut self, entries: u64) {
        let added = (entries - std::mem::replace(&mut self.entries, entries)) as f64;
        // A burst must not be remembered for long.
        self.entries_per_sync += (added.min(2.0 * ENTRIES.1) - self.entries_per_sync) * WEIGHT;
    }

    /// Whether so much is in flight that one turn follows another.
    pub fn is_gathering(&self) -> bool {
        self.entries_per_sync >= ENTRIES.1
    }

    /// Sleeps for what is left of the time between turns. Sockets that fill meanwhile wake nobody.
    pub fn gather(&self) {
        let busyness = ((self.entries_per_sync - ENTRIES.0) / (ENTRIES.1 - ENTRIES.0)).clamp(0.0, 1.0);

        if let Some(rest) = MOST.mul_f64(busyness).checked_sub(self.turn_began.elapsed()) {
            std::thread::sleep(rest);
        }
    }
}
