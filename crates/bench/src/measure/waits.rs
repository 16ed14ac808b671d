//! A distribution of waits, in which one that never ended counts as infinite.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Stands for an infinite wait, because JSON has no such number.
pub const NEVER_MS: f64 = 1e9;
/// With two significant digits, this keeps a histogram to a few kilobytes. There are several for each
/// second and thread.
const RESOLUTION_US: u64 = 16;

/// A figure is rounded up, by at most 1% or 16 µs.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Saved", into = "Saved")]
pub struct Waits {
    begun: u64,
    ended: Histogram<u32>,
}

impl Default for Waits {
    fn default() -> Waits {
        let mut ended =
            Histogram::new_with_bounds(RESOLUTION_US, 2 * RESOLUTION_US, 2).expect("sound bounds");
        ended.auto(true);
        Waits { begun: 0, ended }
    }
}

impl Waits {
    /// A wait has begun, and is infinite unless it is ended or withdrawn.
    pub fn begin(&mut self) {
        self.begun += 1;
    }

    pub fn end(&mut self, wait: Duration) {
        self.ended.record(wait.as_micros() as u64).expect("the histogram grows as needed");
    }

    pub fn withdraw(&mut self) {
        self.begun -= 1;
    }

    /// A wait that is only noticed as it ends.
    pub fn record(&mut self, wait: Duration) {
        self.begin();
        self.end(wait);
    }

    pub fn count(&self) -> u64 {
        self.begun
    }

    pub fn never_ended(&self) -> u64 {
        self.begun - self.ended.len()
    }

    pub fn add(&mut self, other: &Waits) {
        self.begun += other.begun;
        self.ended.add(&other.ended).expect("the histogram grows as needed");
    }

    pub fn sum<'a>(all: impl IntoIterator<Item = &'a Waits>) -> Waits {
        let mut sum = Waits::default();
        all.into_iter().for_each(|waits| sum.add(waits));
        sum
    }

    pub fn mean_ended_ms(&self) -> f64 {
        self.ended.mean().round() / 1000.0
    }

    /// The longest of the waits that have ended, if any has.
    pub fn longest_ended_ms(&self) -> Option<f64> {
        (!self.ended.is_empty()).then(|| self.ended.max() as f64 / 1000.0)
    }

    /// `None` if there were no waits.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let rank = (quantile * self.begun as f64).ceil() as u64;
        let mut passed = 0;
        let reached = self.ended.iter_recorded().find(|bucket| {
            passed += u64::from(bucket.count_at_value());
            passed >= rank
        });
        (self.begun > 0)
            .then(|| reached.map_or(NEVER_MS, |bucket| bucket.value_iterated_to() as f64 / 1000.0))
    }
}

#[derive(Serialize, Deserialize)]
struct Saved {
    begun: u64,
    /// Microseconds, and how many waits were so long.
    ended: Vec<(u64, u32)>,
}

impl From<Waits> for Saved {
    fn from(waits: Waits) -> Saved {
        let buckets = waits.ended.iter_recorded();
        let ended = buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect();
        Saved { begun: waits.begun, ended }
    }
}

impl From<Saved> for Waits {
    fn from(saved: Saved) -> Waits {
        let mut waits = Waits { begun: saved.begun, ..Waits::default() };
        for (micros, count) in saved.ended {
            waits.ended.record_n(micros, count).expect("the histogram grows as needed");
        }
        waits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_never_ended_is_the_top_of_the_distribution_even_after_saving() {
        let mut waits = Waits::default();
        assert_eq!(waits.quantile_ms(0.5), None);
        (1..=98).for_each(|millis| waits.record(Duration::from_millis(millis)));
        (0..3).for_each(|_| waits.begin());
        waits.withdraw();
        let waits: Waits = serde_json::from_str(&serde_json::to_string(&waits).unwrap()).unwrap();
        assert!((50.0..50.5).contains(&waits.quantile_ms(0.5).unwrap()));
        assert!((98.0..99.0).contains(&waits.quantile_ms(0.98).unwrap()));
        assert_eq!((waits.quantile_ms(0.99), waits.never_ended()), (Some(NEVER_MS), 2));
    }
}
