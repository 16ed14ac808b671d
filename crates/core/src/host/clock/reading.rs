//! Readings of wall clocks, kept as offsets from this node's monotonic clock so that they stay comparable as time passes.

use std::time::Duration;

use super::{JUMP, NEAR, drift_micros};
use crate::config::Instant;
use crate::ids::LogTime;
use crate::peer::{Reckoning, Trust};

/// An offset, a span or a monotonic reading in microseconds. A reading from before this process began is negative.
pub type Micros = i64;

#[inline]
pub fn micros(span: Duration) -> Micros {
    span.as_micros() as Micros
}

/// A time of day minus the monotonic reading at the same moment.
pub fn offset(time: LogTime, now: Micros) -> Micros {
    (time.min(1 << 52) * 1_000) as Micros - now
}

/// The time of day that an [`offset`] gives at the monotonic reading `now`.
#[inline]
pub fn time(offset: Micros, now: Micros) -> LogTime {
    (offset + now).max(0) as u64 / 1_000
}

/// A range of [`offset`]s, with both ends included.
#[derive(Clone, Copy, Debug, Default)]
pub struct Interval {
    pub least: Micros,
    pub most: Micros,
}

impl Interval {
    pub fn point(offset: Micros) -> Interval {
        Interval { least: offset, most: offset }
    }

    /// The bounds that follow if the time was in `earliest..=latest` at some moment between `since` and `now`.
    pub fn between(earliest: LogTime, latest: LogTime, since: Micros, now: Micros) -> Interval {
        let least = offset(earliest, now);
        Interval { least, most: least.max(offset(latest, since) + drift_micros(now - since)) }
    }

    #[inline]
    pub fn widened(self, margin: Micros) -> Interval {
        Interval { least: self.least - margin, most: self.most + margin }
    }

    pub fn shifted(self, step: Micros) -> Interval {
        Interval { least: self.least + step, most: self.most + step }
    }

    /// The smallest interval that contains both.
    pub fn spanning(self, other: Interval) -> Interval {
        Interval { least: self.least.min(other.least), most: self.most.max(other.most) }
    }

    pub fn overlaps(self, other: Interval) -> bool {
        self.least <= other.most && other.least <= self.most
    }

    /// Whether two clocks with these readings may be within [`NEAR`] of each other.
    pub fn agrees_with(self, other: Interval) -> bool {
        self.overlaps(other.widened(NEAR))
    }

    /// Stretches these bounds until no majority of this node and its quarantined peers lies wholly to one side of them.
    /// One peer alone moves nothing, because it may be the one whose clock drifts.
    pub fn stretched_to_majority(self, quarantined: &[Reading], now: Micros) -> Interval {
        let (peers, majority) = (quarantined.len(), quarantined.len().div_ceil(2) + 1);
        if peers < majority {
            return self;
        }
        let mut theirs: Vec<Interval> = quarantined.iter().map(|it| it.with_margin(now)).collect();
        let not_after = theirs.select_nth_unstable_by_key(majority - 1, |it| it.most).1.most;
        let not_before = theirs.select_nth_unstable_by_key(peers - majority, |it| it.least).1.least;
        // Drift opens a gap gradually. A sudden one means that monotonic clocks have stood still or jumped, perhaps most.
        if self.least - not_after > NEAR || not_before - self.most > NEAR {
            return self;
        }
        Interval { least: self.least.min(not_after), most: self.most.max(not_before) }
    }

    /// Intersects these bounds with those that quarantined peers have reported, ignoring any that contradict them.
    pub fn tightened_by(mut self, quarantined: &[Reading], now: Micros) -> Interval {
        for reading in quarantined {
            let theirs = reading.with_margin(now);
            if self.overlaps(theirs) {
                self = Interval { least: self.least.max(theirs.least), most: self.most.min(theirs.most) };
            }
        }
        self
    }
}

/// What one node has said of the time of day: its wall clock, or its bounds if that clock is in quarantine.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    /// A peer's reading is a range, because it spent an unknown part of a round trip on its way.
    pub(super) interval: Interval,
    /// When the reading arrived.
    pub(super) at: Micros,
    pub(super) trust: Trust,
    /// Whether it is from a peer that serves, and so has bounds by which it would have noticed a leap.
    pub(super) is_serving: bool,
    /// A quarantined peer's reckoning, if that has a vote.
    pub(super) reckoning: Option<Interval>,
}

impl Reading {
    /// A wall clock showed `time` at some moment between `since` and `now`.
    pub fn new(time: LogTime, trust: Trust, since: Instant, now: Instant) -> Reading {
        let interval = Interval { least: offset(time, micros(now)), most: offset(time, micros(since)) };
        Reading { interval, at: micros(now), trust, ..Reading::default() }
    }

    /// A quarantined peer's bounds, carried forward to `now`. Without a margin, nodes that copy bounds from each other
    /// would add up their jitter and run fast.
    fn with_margin(&self, now: Micros) -> Interval {
        self.interval.widened(JUMP + drift_micros(now - self.at))
    }

    /// Says whether the peer serves.
    pub fn serving(self, is_serving: bool) -> Reading {
        Reading { is_serving, ..self }
    }

    /// A peer whose wall clock is in quarantine had these bounds at some moment between `since` and `now`.
    pub fn quarantined(earliest: LogTime, latest: LogTime, since: Instant, now: Instant) -> Reading {
        let interval = Interval::between(earliest, latest, micros(since), micros(now));
        Reading { interval, at: micros(now), trust: Trust::Quarantined, ..Reading::default() }
    }

    /// Adds the reckoning that a quarantined peer had at some moment between `since` and the reading's arrival.
    pub fn reckoning(self, reckoning: Option<Reckoning>, since: Instant) -> Reading {
        let interval = |it: Reckoning| Interval::between(it.earliest, it.latest, micros(since), self.at);
        Reading { reckoning: reckoning.map(interval), ..self }
    }

    /// The vote of a quarantined peer.
    pub(super) fn to_vote(self) -> Option<Reading> {
        self.reckoning.map(|interval| Reading { interval, ..self })
    }

    pub(super) fn widened(self, margin: Micros) -> Reading {
        let reckoning = self.reckoning.map(|it| it.widened(margin));
        Reading { interval: self.interval.widened(margin), reckoning, ..self }
    }
}
