//! Values that soon differ between two copies of one client.
//!
//! A fork or a snapshot of a machine copies every random number generator along with the client. What the copies
//! do not share is the exact time at which things happen to them afterwards, so the salt is a running hash of
//! clock readings.

use crate::time::Instant;

/// 2^64 divided by the golden ratio, the usual multiplier for hashing.
const MULTIPLIER: u64 = 0x9E37_79B9_7F4A_7C15;

#[derive(Debug)]
pub(crate) struct Salt {
    start: Instant,
    state: u64,
}

impl Salt {
    pub fn new(start: Instant) -> Salt {
        Salt { start, state: 0 }
    }

    /// Mixes in a clock reading, and returns a hash of all the readings so far.
    pub fn stir(&mut self, now: Instant) -> u64 {
        let nanos = now.saturating_duration_since(self.start).as_nanos() as u64;
        self.state = (self.state ^ nanos).wrapping_add(1).wrapping_mul(MULTIPLIER).rotate_left(32);
        self.state
    }
}
