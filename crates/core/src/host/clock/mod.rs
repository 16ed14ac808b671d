//! What a node knows of the time of day: a time that it has certainly reached, and one that it has not passed.
//!
//! Ends are judged by the earlier bound and suspensions are counted from the later, so not knowing the time
//! makes a suspension longer and never shorter. The bounds move apart as fast as a monotonic clock can
//! err, and only wall clocks that can be believed bring them together. One wrong clock moves neither.

use std::time::Duration;

use crate::config::Instant;
use crate::ids::LogTime;
use crate::peer::Trust;

/// Clocks this close are both right. All amounts here are in microseconds.
const NEAR: i64 = 250_000;
/// A wall clock has jumped if it moves this much more than a monotonic clock's error explains.
const JUMP: i64 = 100_000;
/// In a longer time a monotonic clock's error could hide a jump, or carry the bounds too far apart.
const UNWATCHED: Duration = Duration::from_secs(1);
/// A peer's time of day is carried on by this node's monotonic clock, so not for long.
const READING_LASTS: Duration = Duration::from_millis(350);

/// The most that a monotonic clock gains or loses in a span: a tenth, and some slack.
pub fn drift(span: Duration) -> Duration {
    span / 8
}

/// A time of day less the monotonic reading at the same moment.
fn offset(time: LogTime, now: Instant) -> i64 {
    (time.min(1 << 52) * 1_000) as i64 - now.as_micros() as i64
}

fn time(offset: i64, now: Instant) -> LogTime {
    (offset + now.as_micros() as i64).max(0) as u64 / 1_000
}

/// One look at one wall clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    offset: i64,
    /// The clock may be ahead of `offset` by as long as the reading may have been on its way.
    late: i64,
    at: Instant,
    trust: Trust,
}

impl Reading {
    /// A clock showed `time` at some moment between `since` and `now`.
    pub fn new(time: LogTime, trust: Trust, since: Instant, now: Instant) -> Reading {
        Reading { offset: offset(time, now), late: (now - since).as_micros() as i64, at: now, trust }
    }

    fn most(&self) -> i64 {
        self.offset + self.late
    }
}

#[derive(Debug, Default)]
pub struct Clock {
    /// This node's wall clock.
    own: Reading,
    /// The earliest and latest offsets, as they were at `checked_at`.
    bounds: Option<(i64, i64)>,
    checked_at: Instant,
}

impl Clock {
    pub fn is_set(&self) -> bool {
        self.bounds.is_some()
    }

    /// Whether the bounds have lately been compared with a wall clock that can be believed.
    #[inline]
    pub fn is_checked(&self, now: Instant) -> bool {
        now <= self.checked_at + UNWATCHED
    }

    /// 0 if the clock has not been set.
    #[inline]
    pub fn earliest(&self, now: Instant) -> LogTime {
        self.bounds_at(now).map_or(0, |(earliest, _)| time(earliest, now))
    }

    pub fn latest(&self, now: Instant) -> LogTime {
        self.bounds_at(now).map_or(0, |(_, latest)| time(latest, now))
    }

    #[inline]
    fn bounds_at(&self, now: Instant) -> Option<(i64, i64)> {
        let drift = drift(now - self.checked_at).as_micros() as i64;
        self.bounds.map(|(earliest, latest)| (earliest - drift, latest + drift))
    }

    /// This node's wall clock, and what is known of it.
    pub fn wall(&self) -> (LogTime, Trust) {
        (time(self.own.offset, self.own.at), self.own.trust)
    }

    /// Takes this node's wall clock, and notices if it has jumped or could have.
    pub fn read_wall(&mut self, wall: LogTime, now: Instant) {
        let (offset, unwatched) = (offset(wall, now), now.saturating_sub(self.own.at));
        let has_jumped = (offset - self.own.offset).abs() > JUMP + drift(unwatched).as_micros() as i64;
        let trust = match self.own.trust {
            _ if has_jumped && self.is_set() => Trust::Wrong,
            Trust::Right if unwatched > UNWATCHED => Trust::Unknown,
            trust => trust,
        };
        self.own = Reading { offset, late: 0, at: now, trust };
    }

    /// Starts from a running node's bounds, which it had at some moment between `since` and now.
    pub fn start_from(&mut self, earliest: LogTime, latest: LogTime, since: Instant) {
        let now = self.own.at;
        (self.bounds, self.checked_at) = (Some((offset(earliest, now), offset(latest, since))), now);
    }

    /// Narrows the bounds by this node's wall clock and its peers'. `members` counts it and its witnesses.
    pub fn check(&mut self, peers: impl Iterator<Item = Reading>, members: usize) {
        let (own, now) = (self.own, self.own.at);
        let fresh = peers.filter(|reading| !self.is_set() || now < reading.at + READING_LASTS);
        let mut readings: Vec<Reading> = fresh.chain([own]).collect();
        match readings[..] {
            [_] if members > 1 && own.trust == Trust::Right => self.narrow(own.offset, own.offset),
            [_] if members > 1 => {}
            [theirs, _] if (theirs.offset - own.offset).abs() > NEAR => self.choose(theirs, members),
            _ => self.agree(&mut readings),
        }
    }

    /// Goes by the median, and judges this node's wall clock by it.
    fn agree(&mut self, readings: &mut [Reading]) {
        let middle = (readings.len() - 1) / 2;
        let least = readings.select_nth_unstable_by_key(middle, |reading| reading.offset).1.offset;
        let most = readings.select_nth_unstable_by_key(middle, Reading::most).1.most();
        let second = readings.iter().map(Reading::most).max().filter(|_| readings.len() == 2);
        if (second.unwrap_or(most) - NEAR..=least + NEAR).contains(&self.own.offset) {
            self.own.trust = Trust::Right;
        } else if !(least - NEAR..=most + NEAR).contains(&self.own.offset) {
            self.own.trust = Trust::Wrong;
        }
        self.narrow_with_own(least, most, second.unwrap_or(most));
    }

    /// Of two clocks that disagree one is right. If nothing says which, the bounds take in both.
    fn choose(&mut self, theirs: Reading, members: usize) {
        let (own, bounds) = (self.own, self.bounds_at(self.own.at));
        let merit = |reading: Reading| {
            let fits =
                |(earliest, latest)| reading.most() + NEAR >= earliest && reading.offset - NEAR <= latest;
            let rank = match reading.trust {
                Trust::Wrong => 0,
                Trust::Unknown => 1,
                Trust::Right => 2,
            };
            bounds.is_some_and(fits).then_some(rank)
        };
        let (least, lower) = (own.offset.min(theirs.offset), own.offset.min(theirs.most()));
        match merit(own).cmp(&merit(theirs)) {
            std::cmp::Ordering::Greater => self.narrow(own.offset, own.offset),
            std::cmp::Ordering::Less => self.narrow(theirs.offset, theirs.most()),
            // A third will never come to settle it, so the lower wins.
            _ if members == 2 => self.narrow(least, lower),
            _ if self.is_set() => self.narrow_with_own(least, lower, own.offset.max(theirs.most())),
            _ => {}
        }
    }

    /// A wall clock that is right says where in `least..=most` the time is, which delay would otherwise blur.
    fn narrow_with_own(&mut self, least: i64, most: i64, latest: i64) {
        match self.own.trust {
            Trust::Right if latest - self.own.offset <= NEAR => {
                self.narrow(self.own.offset.clamp(least, most), self.own.offset)
            }
            Trust::Right => self.narrow(self.own.offset.clamp(least, most), latest),
            _ => self.narrow(least, latest),
        }
    }

    fn narrow(&mut self, least: i64, most: i64) {
        let now = self.own.at;
        let (earliest, latest) = self.bounds_at(now).unwrap_or((least, most));
        let earliest = earliest.max(least);
        (self.bounds, self.checked_at) = (Some((earliest, latest.min(most).max(earliest))), now);
    }
}

#[cfg(test)]
mod tests;
