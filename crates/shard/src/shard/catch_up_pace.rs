//! How fast a busy leader feeds a follower that has fallen behind, while the shard has a majority without that one.
//!
//! Unpaced, the nodes of a zone that returns take all the CPU and disk that they can get, from the leaders too. A fixed
//! rate could be slower than the traffic. So a follower gets a multiple of the shard's traffic, and a fixed rate on top.
//!
//! The workers send those entries, so no thread can rest for them as for other [background work](runnel_model::budget).
//! The pace falls instead while the leader's input waits.

use std::time::Duration;

use runnel_model::time::Instant;

/// With this multiple, a follower needs at most as long to catch up as it was away.
const TIMES_THE_TRAFFIC: u64 = 2;
/// While the leader's input waits this long, a follower needs at most twice as long, and gets this part of the fixed rate.
const STRAINED_INPUT_WAIT: Duration = Duration::from_millis(3);
const STRAINED_RATE_DIVISOR: u64 = 8;

/// The last entries that were read back for one follower.
#[derive(Clone, Copy, Default)]
pub struct CatchUpPace {
    bytes: u64,
    read_at: Instant,
    /// The size of all of the shard's entries until then.
    logged_bytes: u64,
}

impl CatchUpPace {
    pub fn after_reading(bytes: u64, logged_bytes: u64, now: Instant) -> CatchUpPace {
        CatchUpPace { bytes, read_at: now, logged_bytes }
    }

    /// Whether the traffic and the time since then have paid for those entries.
    pub fn allows_more(
        &self,
        logged_bytes: u64,
        bytes_per_second: u64,
        input_wait: Duration,
        now: Instant,
    ) -> bool {
        let traffic = logged_bytes.saturating_sub(self.logged_bytes);
        let for_time = bytes_per_second.saturating_mul(now.since(self.read_at).as_millis() as u64) / 1_000;
        let allowed = match input_wait < STRAINED_INPUT_WAIT {
            true => TIMES_THE_TRAFFIC * traffic + for_time,
            false => traffic + traffic / 2 + for_time / STRAINED_RATE_DIVISOR,
        };
        allowed >= self.bytes
    }
}
