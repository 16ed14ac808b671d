//! The rate of a node's wall clock against its own monotonic clock.
//!
//! The two may run at different rates, but sound clocks keep theirs. A wall clock that leaves the line which it has
//! followed so far shows that one of this node's two clocks is at fault. That needs no peer, so it can break a tie.

use super::reading::{Micros, drift_micros};

/// The error of one reading of the two clocks, which includes the wall clock's rounding to milliseconds.
const JITTER: Micros = 3_000;
/// The least time between samples, at first and later. A change of rate that adds less than [`JITTER`] in one goes unseen.
const FIRST_INTERVAL: Micros = 100_000;
const LONGEST_INTERVAL: Micros = 2_000_000;
/// A wall clock that has been off its line for this long has a new rate, which is then learnt afresh.
const MEMORY: Micros = 120_000_000;

/// A saved rate counts as one that was measured over this span.
const SAVED_SPAN: Micros = 1_000_000;

/// The line that the wall clock's offset from the monotonic clock has followed.
#[derive(Clone, Copy, Debug, Default)]
pub struct DriftLine {
    /// The last sample that was on the line.
    offset: Micros,
    at: Micros,
    /// The line's slope: the offset has grown by `gained` in the span `over`.
    gained: Micros,
    over: Micros,
    /// Whether a sample has confirmed the slope. Any two samples lie on a line.
    is_confirmed: bool,
}

impl DriftLine {
    pub fn new(offset: Micros, now: Micros) -> DriftLine {
        DriftLine { offset, at: now, ..DriftLine::default() }
    }

    /// Continues a line with a [`DriftLine::rate`] that an earlier process has saved.
    pub fn restore(rate: Option<i64>, offset: Micros, at: Micros) -> DriftLine {
        let line = DriftLine::new(offset, at);
        rate.map_or(line, |rate| DriftLine {
            gained: rate / 1_000,
            over: SAVED_SPAN,
            is_confirmed: true,
            ..line
        })
    }

    /// The line's slope in billionths, if it has been measured well enough to be saved.
    pub fn rate(&self) -> Option<i64> {
        (self.over >= SAVED_SPAN).then(|| (self.gained as f64 * 1e9 / self.over as f64) as i64)
    }

    /// Whether the two clocks' rates have differed from the first by more than a monotonic clock can err.
    pub fn is_impossible(&self) -> bool {
        self.is_confirmed && self.gained.abs() > drift_micros(self.over) + JITTER
    }

    /// Moves the line to where the wall clock has jumped, and keeps its slope.
    pub fn jump_to(&mut self, offset: Micros, now: Micros) {
        (self.offset, self.at) = (offset, now);
    }

    /// Takes a reading of the wall clock.
    #[inline]
    pub fn observe(&mut self, offset: Micros, now: Micros) {
        let span = now - self.at;
        if span < self.over.clamp(FIRST_INTERVAL, LONGEST_INTERVAL) {
            return;
        }
        if self.over == 0 || self.distance(offset, now) == 0 {
            self.is_confirmed = self.over != 0;
            (self.gained, self.over) = (self.gained + offset - self.offset, self.over + span);
            self.jump_to(offset, now);
        } else if !self.is_confirmed || span > MEMORY {
            *self = DriftLine::new(offset, now);
        }
    }

    /// By how much the wall clock has certainly crept ahead of its line. It is negative if the clock has fallen behind.
    pub fn creep(&self, offset: Micros, now: Micros) -> Micros {
        if self.is_confirmed { self.distance(offset, now) } else { 0 }
    }

    /// The distance from the line, less what jitter can explain.
    fn distance(&self, offset: Micros, now: Micros) -> Micros {
        let extrapolated = |it: Micros| (it as f64 * (now - self.at) as f64 / self.over as f64) as Micros;
        let distance = (offset - self.offset).saturating_sub(extrapolated(self.gained));
        let error = JITTER + extrapolated(JITTER).abs();
        distance - distance.clamp(-error, error)
    }
}
