//! How replicas agree on leader leases, so that a new leader knows how long an earlier one may still deliver.
//!
//! Every append and heartbeat from a leader asks for a lease until some moment. The follower remembers that moment
//! before it answers, and the leader may deliver until then once a majority has answered. The follower does not promise
//! to withhold its vote. It only tells the candidate that it votes for how much of the lease is left.
//!
//! A majority that elects a leader overlaps every majority that granted a lease. So the winner knows when all earlier
//! leases end, and that moment is its fence. The fence counts from the last time that a voter heard the old leader,
//! so it has already passed when a silent leader is replaced.
//!
//! Two further rules keep that true:
//! - A replica that has restarted has forgotten what it granted, and assumes the longest lease that there can be.
//! - The end that a leader asks for never moves back. Whoever acknowledges a change of the voters has therefore
//!   heard of every lease that the former voters had granted by then.

use std::time::Duration;

use runnel_cluster::clock::drift;
use runnel_model::config::{LONGEST_LEASE, SHORTEST_LEASE};
use runnel_model::time::Instant;

/// A lease lasts for this many round trips. One passes before it is granted, and another before it is renewed.
const ROUND_TRIPS: u32 = 3;
/// It lasts no longer than this, unless less than [`SPARE`] would then be left of it when it has been granted.
const LONGEST_USUAL_LEASE: Duration = Duration::from_secs(1);
const SPARE: Duration = Duration::from_millis(400);

/// One replica's knowledge of leases: those that it asks for as a leader, and those that others may hold.
pub struct Leases {
    /// How long a lease this replica asks for.
    length: Duration,
    /// The latest end that it can have asked for with an earlier `length`.
    asked_until: Instant,
    /// No other leader's lease that this replica has heard of lasts beyond this moment.
    others_end_at: Instant,
    /// The latest lease that it has granted by heartbeat.
    granted: Grant,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Grant {
    term: u64,
    /// On the leader's clock.
    until_micros: u64,
}

impl Leases {
    pub fn new(now: Instant) -> Leases {
        Leases { length: SHORTEST_LEASE, asked_until: now, others_end_at: now, granted: Grant::default() }
    }

    /// For a replica that an earlier process has run, and that may have granted anything.
    pub fn after_restart(now: Instant) -> Leases {
        let mut leases = Leases::new(now);
        leases.hear_of(LONGEST_LEASE, now);
        leases
    }

    /// Fits the length of the leases that this replica asks for to the time that a majority takes to answer.
    pub fn fit_to(&mut self, round_trip: Duration, now: Instant) {
        self.asked_until = self.wanted_until(now);
        let usual = (ROUND_TRIPS * round_trip).clamp(SHORTEST_LEASE, LONGEST_USUAL_LEASE);
        self.length = usual.max((round_trip + round_trip.min(SPARE)).min(LONGEST_LEASE));
    }

    /// The end of the lease that a message sent `now` asks for. No later message asks for an earlier end.
    pub fn wanted_until(&self, now: Instant) -> Instant {
        self.asked_until.max(now + self.length)
    }

    /// Remembers that another leader's lease may last for `remaining`, as measured by another node's clock.
    pub fn hear_of(&mut self, remaining: Duration, now: Instant) {
        let remaining = remaining.min(LONGEST_LEASE);
        self.others_end_at = self.others_end_at.max(now + remaining + drift(remaining));
    }

    pub fn others_end_at(&self) -> Instant {
        self.others_end_at
    }

    /// Grants the lease that a heartbeat asks for. `until_micros` is its end on the clock of the leader of `term`.
    pub fn grant(&mut self, term: u64, until_micros: u64, remaining: Duration, now: Instant) {
        self.hear_of(remaining, now);
        self.granted = self.granted.max(Grant { term, until_micros });
    }

    /// The end of the lease that heartbeats have obtained for the leader of `term`, on that leader's clock, or 0.
    pub fn granted_until_micros(&self, term: u64) -> u64 {
        if self.granted.term == term { self.granted.until_micros } else { 0 }
    }
}

impl super::Shard {
    /// Gives up every lease that this replica has asked for, because more time may have passed than its monotonic clock shows.
    pub fn void_leases(&mut self, now: Instant) {
        if let Some(leader) = &mut self.leader {
            leader.void_leases(self.leases.wanted_until(now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_end_that_a_leader_asks_for_never_moves_back() {
        let mut leases = Leases::new(Instant::ZERO);
        leases.fit_to(Duration::from_secs(5), Instant::ZERO);
        let now = Instant::from_millis(10);
        assert_eq!(leases.wanted_until(now), now + LONGEST_LEASE);
        leases.fit_to(Duration::ZERO, now);
        assert_eq!(leases.wanted_until(now + now.since(Instant::ZERO)), now + LONGEST_LEASE);
        assert_eq!(
            leases.wanted_until(Instant::ZERO + LONGEST_LEASE),
            Instant::ZERO + LONGEST_LEASE + SHORTEST_LEASE
        );
    }
}
