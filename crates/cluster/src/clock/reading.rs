//! Readings of wall clocks, kept as offsets from this node's monotonic clock so that they stay comparable as time passes.

use std::time::Duration;

use runnel_model::ids::LogTime;
use runnel_model::notes::Reckoning;
use runnel_model::time::Instant;

use crate::peer::Trust;

/// An offset, a span or a monotonic reading in microseconds. A reading from before this process began is negative.
pub type Micros = i64;

/// A wall clock is read in whole milliseconds, so it may be this much further than it shows.
const ROUNDING: Micros = 999;

#[inline]
pub fn micros(moment: Instant) -> Micros {
    moment.to_micros() as Micros
}

/// Two clocks that differ by no more than this agree.
pub const NEAR: Micros = 250_000;
/// A wall clock has jumped if it moves this much more than the monotonic clock's drift explains.
pub const JUMP: Micros = 100_000;

/// The most that a monotonic clock gains or loses in `span`: a tenth, and some slack.
pub fn drift(span: Duration) -> Duration {
    span / 8
}

/// [`drift`], for a span in microseconds.
pub fn drift_micros(span: Micros) -> Micros {
    span_micros(drift(Duration::from_micros(span.max(0) as u64)))
}

pub fn span_micros(span: Duration) -> Micros {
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

    /// Stretches these bounds until neither is further in than that of most quarantined peers. Of two nodes, each
    /// takes in the other's.
    pub fn stretched_to_median(self, quarantined: &[Reading], now: Micros) -> Interval {
        // Each peer's bounds count as the narrowest that they can be. Otherwise nodes would stretch each other without end.
        let inner = |it: &Reading| it.interval.widened(-it.delay - JUMP - drift_micros(now - it.at));
        let mut theirs: Vec<Interval> = quarantined.iter().filter(|it| it.is_serving).map(inner).collect();
        if theirs.is_empty() {
            return self;
        }
        let middle = theirs.len() / 2;
        let least = theirs.select_nth_unstable_by_key(middle, |it| it.least).1.least;
        let most = theirs.select_nth_unstable_by_key(middle, |it| -it.most).1.most;
        self.spanning(Interval { least, most })
    }

    /// Like [`Interval::tightened_by`], with only the peers whose bounds are narrower than these. Any other could close
    /// in on them bit by bit as its clock drifts.
    pub fn tightened_by_narrower(self, quarantined: &[Reading], now: Micros) -> Interval {
        quarantined.iter().fold(self, |own, peer| {
            let is_narrower = peer.with_margin(now).width() < own.width();
            if is_narrower { own.tightened_by(std::slice::from_ref(peer), now) } else { own }
        })
    }

    pub fn width(self) -> Micros {
        self.most - self.least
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
    /// Whether it is from a peer that serves, and so has bounds by which it would have noticed a leap. For a quarantined
    /// peer, whether its bounds are checked.
    pub(super) is_serving: bool,
    /// Whether it is from a peer whose clock, wrong or not, has served no quarantine.
    pub(super) is_leap_unproven: bool,
    /// By how much the delay on the way has widened a quarantined peer's bounds.
    pub(super) delay: Micros,
    /// A quarantined peer's reckoning, if that has a vote.
    pub(super) reckoning: Option<Interval>,
}

impl Reading {
    /// A wall clock showed `time` at some moment between `since` and `now`.
    pub fn new(time: LogTime, trust: Trust, since: Instant, now: Instant) -> Reading {
        let most = offset(time, micros(since)) + ROUNDING;
        let interval = Interval { least: offset(time, micros(now)), most };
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

    /// Says whether the peer's wall clock has served a quarantine.
    pub fn lasting(self, has_lasted: bool) -> Reading {
        Reading { is_leap_unproven: !has_lasted, ..self }
    }

    /// A peer whose wall clock is in quarantine had these bounds at some moment between `since` and `now`.
    pub fn quarantined(earliest: LogTime, latest: LogTime, since: Instant, now: Instant) -> Reading {
        let interval = Interval::between(earliest, latest, micros(since), micros(now));
        let delay = micros(now) - micros(since);
        let delay = delay + drift_micros(delay);
        Reading { interval, at: micros(now), trust: Trust::Quarantined, delay, ..Reading::default() }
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
