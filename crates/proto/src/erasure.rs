//! The schedule of erasure. It follows from the cluster's metadata and the time, so nodes exchange nothing about it.
//!
//! Time is divided into periods of half of `erase_within`. What dies in one period is erased during the next.

use crate::wire::Cluster;

/// The default of [`Cluster::erase_within`], in milliseconds.
const DEFAULT_ERASE_WITHIN: u64 = 24 * 3_600_000;
/// The least that it may be set to.
pub const MIN_ERASE_WITHIN: u64 = 10_000;

impl Cluster {
    /// `erase_within`, or its default.
    pub fn erasure_limit(&self) -> u64 {
        match self.erase_within {
            0 => DEFAULT_ERASE_WITHIN,
            millis => millis.max(MIN_ERASE_WITHIN),
        }
    }

    /// The time before which deaths are due for erasure at `now`: the start of the period, or a later request of an operator.
    pub fn erasure_cutoff(&self, requested: u64, now: u64) -> u64 {
        let scheduled = now - now % (self.erasure_limit() / 2);
        if requested <= now { scheduled.max(requested) } else { scheduled }
    }

    /// A time that, within a second, is as late as any node's cutoff. A node may be working on a request that a later one has
    /// replaced here, so every second counts while that one has yet to come due.
    pub fn latest_erasure_cutoff(&self, now: u64) -> u64 {
        let requested = if self.erase_before <= now { self.erase_before } else { now - now % 1_000 };
        self.erasure_cutoff(requested, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NEVER;

    #[test]
    fn the_cutoff_is_the_later_of_the_period_and_a_request_that_has_come_due() {
        let cluster = Cluster { erase_within: 20_000, erase_before: 35_000, ..Cluster::default() };
        let cutoffs = [29_999, 34_999, 35_000, 40_000].map(|now| cluster.erasure_cutoff(35_000, now));
        assert_eq!(cutoffs, [20_000, 30_000, 35_000, 40_000]);
        assert_eq!(Cluster { erase_within: NEVER, ..cluster }.latest_erasure_cutoff(1 << 50), 35_000);
        assert_eq!(Cluster::default().latest_erasure_cutoff(13 * 3_600_000), 12 * 3_600_000);
    }
}
