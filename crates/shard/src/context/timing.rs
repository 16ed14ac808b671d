//! What a node has measured of heartbeats, and the timeouts that follow from it.

use std::time::Duration;

use runnel_model::config::{HEARTBEAT, LONGEST_ROUND_TRIP, SHORTEST_SILENCE, SILENCE, STREAM_SILENCE};
use runnel_model::time::Instant;

/// A late heartbeat lengthens the election timeout for between one and two of these periods.
const LATENESS_PERIOD: Duration = Duration::from_secs(10);
/// How long a mistaken election lengthens the cluster's election timeout.
const FLOOR_LIFETIME: Duration = Duration::from_secs(3_600);
/// A round trip counts for between one and two of these periods.
const ROUND_TRIP_PERIOD: Duration = Duration::from_secs(1);
/// The mean wait in queues is over about so many round trips. A longer wait than this is a stall, and counts as no more.
const QUEUEING_SAMPLES: u32 = 16;
const LONGEST_QUEUEING: Duration = Duration::from_millis(25);
/// A sync counts for between one and two of these periods.
const SYNC_PERIOD: Duration = Duration::from_secs(5);
/// A disk is taken to hang once a single sync has taken this long.
const HUNG_SYNC: Duration = Duration::from_millis(1_500);

/// The shortest and the longest of some durations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extremes {
    pub shortest: Duration,
    pub longest: Duration,
}

impl Extremes {
    fn merge(self, other: Option<Extremes>) -> Extremes {
        let other = other.unwrap_or(self);
        Extremes { shortest: self.shortest.min(other.shortest), longest: self.longest.max(other.longest) }
    }
}

/// The extremes of the samples in the present period and in the one before it.
#[derive(Clone, Copy, Default)]
struct Window {
    present: Option<Extremes>,
    previous: Option<Extremes>,
    period_ends_at: Instant,
}

impl Window {
    fn record(&mut self, sample: Duration, now: Instant, period: Duration) {
        if now >= self.period_ends_at {
            self.previous = self.present.take();
            self.period_ends_at = now + period;
        }
        self.present = Some(Extremes { shortest: sample, longest: sample }.merge(self.present));
    }

    fn extremes(&self) -> Option<Extremes> {
        Some(self.present?.merge(self.previous))
    }

    fn longest(&self) -> Duration {
        self.extremes().map_or(Duration::ZERO, |it| it.longest)
    }
}

/// How late one node has recently been: a peer with its heartbeats, or this node with its own timers.
#[derive(Default)]
pub struct Lateness(Window);

impl Lateness {
    /// Records that something which was `due` has happened `now`.
    pub fn record(&mut self, due: Instant, now: Instant) {
        let lateness = now.since(due);
        // No timeout would have covered a longer delay. That was an outage, and says nothing about the usual timing.
        if HEARTBEAT + lateness < SILENCE {
            self.0.record(lateness, now, LATENESS_PERIOD);
        }
    }

    pub fn longest(&self) -> Duration {
        self.0.longest()
    }
}

/// When one node has shown that it lives, other than by heartbeats. A busy one does so every few milliseconds.
#[derive(Clone, Copy, Default)]
pub struct SignsOfLife {
    pub last_at: Instant,
    gaps: Window,
}

impl SignsOfLife {
    pub fn record(&mut self, at: Instant) {
        if at > self.last_at {
            // Nothing is known of the time before the first.
            let gap = if self.last_at == Instant::ZERO { SILENCE } else { at - self.last_at };
            self.gaps.record(gap, at, LATENESS_PERIOD);
            self.last_at = at;
        }
    }

    /// The longest recent gap, of which the last has lasted `until` then.
    pub fn longest_gap(&self, until: Instant) -> Duration {
        if self.last_at == Instant::ZERO {
            SILENCE
        } else {
            self.gaps.longest().max(until.since(self.last_at))
        }
    }
}

/// How long a node's silence must last to mean a failure, given the longest recent [`Lateness`] and gap in its [`SignsOfLife`].
///
/// It is twice the longest gap between two heartbeats. But heartbeats miss most short stalls, and so need a wide margin. Signs of
/// life without a gap miss none, so they need only one heartbeat's period and twice the longest stall.
pub fn election_timeout(lateness: Duration, gap: Duration) -> Duration {
    let by_heartbeats = (2 * (HEARTBEAT + lateness)).clamp(SHORTEST_SILENCE, SILENCE);
    by_heartbeats.min((HEARTBEAT + 2 * gap.max(lateness)).max(STREAM_SILENCE))
}

/// A longer election timeout, which the whole cluster uses for an hour after a healthy leader was taken for dead.
///
/// Some networks and hosts stall a node every few minutes and are punctual in between, so [`Lateness`] has forgotten
/// one stall by the next. Heartbeats spread the floor, because the next stall is likely to be on another node.
#[derive(Clone, Copy, Default)]
pub struct TimeoutFloor {
    timeout: Duration,
    until: Instant,
}

impl TimeoutFloor {
    /// Learns from a leader that was given up, and whose next heartbeat came after a `gap`.
    pub fn learn_from_mistake(&mut self, gap: Duration, now: Instant) {
        if (SHORTEST_SILENCE..SILENCE).contains(&gap) {
            self.adopt(2 * gap, FLOOR_LIFETIME, now);
        }
    }

    /// Takes a floor that has `remaining` time to run, if it is higher than the present one.
    pub fn adopt(&mut self, timeout: Duration, remaining: Duration, now: Instant) {
        let timeout = timeout.min(SILENCE);
        if timeout > self.timeout(now) {
            *self = TimeoutFloor { timeout, until: now + remaining.min(FLOOR_LIFETIME) };
        }
    }

    /// The shortest election timeout that is allowed at present, which is zero if there is no floor.
    pub fn timeout(&self, now: Instant) -> Duration {
        if now < self.until { self.timeout } else { Duration::ZERO }
    }

    /// The time that the floor has left to run, in whole seconds. Rounding down makes an echoed floor run out.
    pub fn remaining_seconds(&self, now: Instant) -> u32 {
        self.until.since(now).as_secs() as u32
    }
}

/// How long this node's recent syncs have taken.
#[derive(Default)]
pub struct SyncTimes(Window);

impl SyncTimes {
    /// Call at each tick, with how long the present sync has taken so far. Gives that back if the disk hangs.
    pub fn record(&mut self, taken: Duration, now: Instant) -> Option<Duration> {
        self.0.record(taken, now, SYNC_PERIOD);
        (taken >= HUNG_SYNC).then_some(taken)
    }

    pub fn longest(&self) -> Duration {
        self.0.longest()
    }
}

/// The recent round trips to one peer. They include the time that a heartbeat waits for a busy engine at either end.
#[derive(Default)]
pub struct RoundTrips {
    window: Window,
    measured_at: Instant,
    queueing: Duration,
}

impl RoundTrips {
    pub fn record(&mut self, round_trip: Duration, now: Instant) {
        self.window.record(round_trip, now, ROUND_TRIP_PERIOD);
        self.measured_at = now;
        let excess = round_trip - self.window.extremes().map_or(round_trip, |it| it.shortest);
        self.queueing =
            (self.queueing * (QUEUEING_SAMPLES - 1) + excess.min(LONGEST_QUEUEING)) / QUEUEING_SAMPLES;
    }

    /// By how much a round trip is usually longer than the shortest, if the peer still echoes.
    pub fn queueing(&self, now: Instant) -> Option<Duration> {
        self.extremes(now).map(|_| self.queueing)
    }

    /// How long a healthy peer can fall silent because its link is slow. TCP waits a round trip whenever its window
    /// is full. This is zero on a link that is quicker than a heartbeat, and it outlasts the peer's echoes.
    pub fn slow_link_allowance(&self) -> Duration {
        let shortest = self.window.extremes().map_or(Duration::ZERO, |it| it.shortest);
        if shortest < HEARTBEAT { Duration::ZERO } else { shortest.min(LONGEST_ROUND_TRIP) }
    }

    /// The shortest round trip shows what the link itself takes, and the longest shows what load adds.
    /// There are none if the peer has stopped echoing this node's heartbeats, even if its own still arrive.
    pub fn extremes(&self, now: Instant) -> Option<Extremes> {
        self.window.extremes().filter(|_| now < self.measured_at + SILENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_distance_nor_one_stall_counts_as_a_queue() {
        let queueing = |millis: fn(u32) -> u64| {
            let (mut round_trips, at) = (RoundTrips::default(), |count| Instant::ZERO + HEARTBEAT * count);
            (0..100).for_each(|count| round_trips.record(Duration::from_millis(millis(count)), at(count)));
            round_trips.queueing(at(100)).map(|it| it.as_millis())
        };
        assert_eq!(queueing(|count| if count == 99 { 700 } else { 80 }), Some(1));
        assert_eq!(queueing(|count| [14, 2, 14, 18][count as usize % 4]), Some(10));
    }

    #[test]
    fn the_timeout_follows_late_heartbeats_between_its_floor_and_its_ceiling() {
        let (mut lateness, mut now) = (Lateness::default(), Instant::ZERO);
        let mut timeout_after = |late_ms| {
            let due = now + HEARTBEAT;
            now = due + Duration::from_millis(late_ms);
            lateness.record(due, now);
            election_timeout(lateness.longest(), SILENCE)
        };
        assert_eq!(timeout_after(5), SHORTEST_SILENCE);
        assert_eq!(timeout_after(5_000), SHORTEST_SILENCE, "an outage is not timing");
        assert_eq!(timeout_after(150), Duration::from_millis(500));
        assert_eq!(timeout_after(600), SILENCE);

        let punctual: Vec<Duration> = (0..200).map(|_| timeout_after(0)).collect();
        assert_eq!((punctual[99], punctual[199]), (SILENCE, SHORTEST_SILENCE));
    }
}
