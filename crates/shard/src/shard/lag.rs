//! Whether a follower applies its leader's entries promptly.
//!
//! A leader can see that a follower has stored its entries, but not that it has applied them. A node that has just
//! restarted must first look up most records in its index, so it can have every entry and still be seconds behind.

use std::time::Duration;

use runnel_cluster::peer::Report;
use runnel_model::config::HEARTBEAT;
use runnel_model::time::Instant;

/// An entry can take one heartbeat to reach the follower of a thrifty leader, and another to be known as committed.
const ALLOWANCE: Duration = HEARTBEAT.saturating_mul(3);

/// A replica that has returned has caught up once it is no further behind than this. It also hears of any leader within this time.
const RETURN_ALLOWANCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct ApplyLag {
    /// The leader's last index in one of its heartbeats. It is replaced once the follower has applied that far.
    target_index: u64,
    target_due_at: Instant,
    /// Whether the follower reached the previous target late.
    was_late: bool,
    /// When the node began to serve again, until the replica has caught up with a leader.
    returned_at: Option<Instant>,
}

impl ApplyLag {
    /// Takes a heartbeat from the leader.
    pub fn observe(&mut self, leader: &Report, applied_index: u64, now: Instant) {
        // A new leader's log may be shorter than the old one's.
        self.target_index = self.target_index.min(leader.last_index);
        if applied_index >= self.target_index {
            let round_trip = Duration::from_millis(leader.quorum_round_trip_millis.unwrap_or(0).into());
            self.was_late =
                self.target_index != 0 && applied_index < leader.last_index && now > self.target_due_at;
            if self.target_index != 0 && now <= self.target_due_at + RETURN_ALLOWANCE {
                self.returned_at = None;
            }
            self.target_index = leader.last_index;
            self.target_due_at = now + ALLOWANCE + 2 * round_trip;
        }
    }

    pub fn set_returned_at(&mut self, at: Option<Instant>) {
        self.returned_at = at;
    }

    /// Whether the replica has yet to catch up on what it missed while its node was down, and may have a leader to do that from.
    pub fn is_returning(&self, has_leader: bool, now: Instant) -> bool {
        self.returned_at.is_some_and(|at| has_leader || now < at + RETURN_ALLOWANCE)
    }

    /// Whether the follower is late for the present target, or was late for the one before.
    pub fn is_behind(&self, applied_index: u64, now: Instant) -> bool {
        applied_index < self.target_index && (self.was_late || now > self.target_due_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a follower is behind at each of twenty heartbeats, if it applies entries so many heartbeats late.
    fn verdicts(late_by: u64) -> Vec<bool> {
        let mut lag = ApplyLag::default();
        let verdict = |heartbeat: u64| {
            let (now, applied_index) = (HEARTBEAT * heartbeat as u32, 100 + heartbeat - late_by);
            lag.observe(
                &Report { last_index: 100 + heartbeat, ..Report::default() },
                applied_index,
                Instant::ZERO + now,
            );
            lag.is_behind(applied_index, Instant::ZERO + now)
        };
        (0..20).map(verdict).collect()
    }

    #[test]
    fn a_follower_that_keeps_a_long_distance_is_behind_without_a_break() {
        assert!(verdicts(2).iter().all(|is_behind| !is_behind));
        assert!(verdicts(6)[4..].iter().all(|&is_behind| is_behind));
    }
}
