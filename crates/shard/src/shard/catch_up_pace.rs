//! How fast a leader feeds a follower that has fallen behind.
//!
//! Until that follower has caught up, the next fault stops the shard. So it gets whatever the three parties have to spare:
//!
//! - **The follower and the link** show that by their answers. Each shard has one append at a time on its way. More were
//!   slower (journal 5000). All shards together keep the link's queue short.
//! - **The leader** has time to spare unless its input waits so long that it is strained. While the shard serves without
//!   the follower, a strained leader gives it only a little more than the traffic. A fixed rate could be slower than that.
//!
//! The workers send those entries, so no thread can rest for them as for other [background work](runnel_model::budget).

use runnel_model::time::Instant;

/// A strained leader gives this part of the fixed rate, beside one and a half times the traffic.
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

    /// Whether the traffic and the time since then have paid for those entries, at the pace of a strained leader.
    pub fn allows_more(&self, logged_bytes: u64, bytes_per_second: u64, now: Instant) -> bool {
        let traffic = logged_bytes.saturating_sub(self.logged_bytes);
        let for_time = bytes_per_second.saturating_mul(now.since(self.read_at).as_millis() as u64) / 1_000;
        traffic + traffic / 2 + for_time / STRAINED_RATE_DIVISOR >= self.bytes
    }
}
