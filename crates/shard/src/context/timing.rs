//! What a node has measured of heartbeats, and the timeouts that follow from it.

use std::time::Duration;

use runnel_model::config::{HEARTBEAT, LONGEST_ROUND_TRIP, SHORTEST_SILENCE, SILENCE, STREAM_SILENCE};
use runnel_model::time::Instant;

/// A late heartbeat lengthens the election timeout for between one and two of these periods.
const LATENESS_PERIOD: Duration = Duration::from_secs(10);
/// How long a stall lengthens the cluster's election timeout.
const FLOOR_LIFETIME: Duration = Duration::from_secs(45);
/// What that timeout adds to the gap that the stall left. The next one may begin later between two heartbeats.
const FLOOR_MARGIN: Duration = Duration::from_millis(150);
/// A floor that comes back from a peer seems longer by its way there and back, and must not prolong itself.
const ECHO_ALLOWANCE: Duration = Duration::from_secs(5);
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

/// A longer election timeout, which the whole cluster uses after a healthy leader was replaced, for as long as such stalls recur.
///
/// Some hosts stall a node now and then and are punctual in between, so [`Lateness`] has forgotten one stall by the next.
/// Heartbeats spread the floor, because the next stall is likely to be on another node. A needless election delays messages
/// about as long as the stall would have, while the floor delays every true failover. So it covers little more than the stalls, and ends soon.
#[derive(Clone, Default)]
pub struct TimeoutFloor {
    /// Each is lower than those that end before it.
    terms: Vec<FloorTerm>,
}

#[derive(Clone, Copy)]
struct FloorTerm {
    timeout: Duration,
    until: Instant,
}

impl TimeoutFloor {
    /// Learns from a leader that was replaced, and whose next heartbeat came after a `gap`.
    pub fn learn_from_mistake(&mut self, gap: Duration, now: Instant) {
        if (SHORTEST_SILENCE..SILENCE).contains(&gap) {
            self.adopt(gap + FLOOR_MARGIN, FLOOR_LIFETIME, now);
        }
    }

    /// Prolongs a floor that is in force if this node, which leads shards, is so late for a timer that it needed one.
    pub fn learn_from_own_stall(&mut self, due: Instant, now: Instant) {
        if self.present(now).is_some() {
            self.learn_from_mistake(HEARTBEAT + now.since(due), now);
        }
    }

    /// Takes a floor that has `remaining` time to run, unless one that is as high lasts about as long.
    pub fn adopt(&mut self, timeout: Duration, remaining: Duration, now: Instant) {
        let new = FloorTerm { timeout: timeout.min(SILENCE), until: now + remaining.min(FLOOR_LIFETIME) };
        let covers = |it: &FloorTerm| it.timeout >= new.timeout && it.until + ECHO_ALLOWANCE >= new.until;
        if now < new.until && !self.terms.iter().any(covers) {
            self.terms.retain(|it| now < it.until && (it.timeout > new.timeout || it.until > new.until));
            self.terms.push(new);
        }
    }

    fn present(&self, now: Instant) -> Option<&FloorTerm> {
        self.terms.iter().filter(|it| now < it.until).max_by_key(|it| it.timeout)
    }

    /// The shortest election timeout that is allowed at present, which is zero if there is no floor.
    pub fn timeout(&self, now: Instant) -> Duration {
        self.present(now).map_or(Duration::ZERO, |it| it.timeout)
    }

    /// The time that this timeout has left to run, in whole seconds. Rounding down makes an echoed floor run out.
    pub fn remaining_seconds(&self, now: Instant) -> u32 {
        self.present(now).map_or(0, |it| it.until.since(now).as_secs() as u32)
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
    fn a_floor_falls_to_what_later_stalls_need_and_then_ends() {
        let (mut floor, millis) = (TimeoutFloor::default(), Duration::from_millis);
        let own_stall = |floor: &mut TimeoutFloor, second| {
            floor.learn_from_own_stall(Instant::from_secs(second) - millis(200), Instant::from_secs(second));
        };
        own_stall(&mut floor, 1);
        assert_eq!(floor.timeout(Instant::from_secs(1)), Duration::ZERO, "no election was needless");
        floor.learn_from_mistake(millis(600), Instant::from_secs(10));
        own_stall(&mut floor, 40);
        let timeouts = [41, 56, 86].map(|second| floor.timeout(Instant::from_secs(second)));
        assert_eq!(timeouts, [millis(750), millis(450), Duration::ZERO]);
    }

    #[test]
    fn a_floor_that_two_nodes_echo_over_a_slow_link_runs_out() {
        let mut floors = [TimeoutFloor::default(), TimeoutFloor::default()];
        floors[0].learn_from_mistake(Duration::from_millis(600), Instant::ZERO);
        for turn in 0..60 {
            let (sent_at, from) = (Instant::from_secs(turn), &floors[turn as usize % 2]);
            let (timeout, remaining) = (from.timeout(sent_at), from.remaining_seconds(sent_at));
            let arrived_at = sent_at + Duration::from_secs(1);
            floors[(turn as usize + 1) % 2].adopt(timeout, Duration::from_secs(remaining.into()), arrived_at);
        }
        assert_eq!(floors.map(|floor| floor.timeout(Instant::from_secs(60))), [Duration::ZERO; 2]);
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
