//! The periods in which a shard's messages may have been dated too early.
//!
//! While the time is in doubt, a message gets the earliest that it can be. A read since a time must not leave such a message
//! out, so within these periods it begins earlier.

use crate::ids::LogTime;

/// Beyond so many periods, the two that are most alike become one.
const MAX_PERIODS: usize = 16;
/// Right clocks differ by so many milliseconds, for which no read allows.
const USUAL_ERROR: u64 = 250;

/// Messages with times in `from..=to` may have been sent up to `width` milliseconds later.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct EarlyDates {
    /// The earliest of their times.
    #[prost(uint64, tag = "1")]
    pub from: LogTime,
    /// The latest of their times.
    #[prost(uint64, tag = "2")]
    pub to: LogTime,
    /// The widest doubt that any of them had.
    #[prost(uint64, tag = "3")]
    pub width: u64,
}

impl EarlyDates {
    /// Adds this period to the earlier ones.
    pub fn add_to(self, periods: &mut Vec<EarlyDates>) {
        periods.push(self);
        let cost = |&at: &usize| {
            let (one, next) = (periods[at], periods[at + 1]);
            one.merged(next).area().saturating_sub(one.area()).saturating_sub(next.area())
        };
        if periods.len() > MAX_PERIODS
            && let Some(at) = (0..MAX_PERIODS).min_by_key(cost)
        {
            periods[at] = periods[at].merged(periods.remove(at + 1));
        }
    }

    /// The earliest time that a message can have which was sent at `sent` or later.
    pub fn earliest_date(periods: &[EarlyDates], sent: LogTime) -> LogTime {
        let earliest = |it: &EarlyDates| {
            let date = sent.saturating_sub(it.width.saturating_sub(USUAL_ERROR));
            (date <= it.to).then_some(date.max(it.from))
        };
        periods.iter().filter_map(earliest).fold(sent, u64::min)
    }

    /// Whether its last message can't have been sent as late as it says, given that the true time is about `now`.
    pub fn is_refuted_at(&self, now: LogTime) -> bool {
        self.to.saturating_add(self.width) > now + 2 * USUAL_ERROR
    }

    fn merged(self, other: EarlyDates) -> EarlyDates {
        EarlyDates {
            from: self.from.min(other.from),
            to: self.to.max(other.to),
            width: self.width.max(other.width),
        }
    }

    /// For how long reads begin earlier, times by how much.
    fn area(self) -> u128 {
        u128::from(self.to.saturating_sub(self.from)) * u128::from(self.width)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_begin_earlier_within_every_period_and_nowhere_else() {
        let (mut periods, dates) = (Vec::new(), (100_000..103_000).chain(900_000..903_000).step_by(10));
        dates.clone().for_each(|date| EarlyDates { from: date, to: date, width: 5_250 }.add_to(&mut periods));
        assert_eq!(periods.len(), MAX_PERIODS);
        assert!(dates.into_iter().all(|date| EarlyDates::earliest_date(&periods, date + 5_000) == date));
        for sent in [0, 99_000, 109_000, 500_000, 899_000, 909_000] {
            assert_eq!(EarlyDates::earliest_date(&periods, sent), sent);
        }
    }
}
