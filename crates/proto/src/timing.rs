//! Durations counted in fixed buckets, so that those of many nodes can be added up.

use std::time::Duration;

use crate::wire::Timing;

/// The buckets' upper ends in microseconds. A last bucket takes what is longer.
pub const BOUNDS: [u64; 24] = [
    100,
    250,
    500,
    750,
    1_000,
    1_500,
    2_000,
    3_000,
    5_000,
    7_500,
    10_000,
    15_000,
    25_000,
    50_000,
    100_000,
    250_000,
    500_000,
    1_000_000,
    2_500_000,
    5_000_000,
    10_000_000,
    60_000_000,
    600_000_000,
    3_600_000_000,
];

impl Timing {
    /// Counts `count` things that each took so long.
    pub fn record(&mut self, took: Duration, count: u64) {
        let micros = took.as_micros() as u64;
        self.counts.resize(BOUNDS.len() + 1, 0);
        self.counts[BOUNDS.partition_point(|&bound| bound < micros)] += count;
        self.micros = self.micros.saturating_add(micros.saturating_mul(count));
    }

    /// Adds what a node has counted between two of its reports.
    pub fn add_between(&mut self, earlier: &Timing, later: &Timing) {
        self.counts.resize(BOUNDS.len() + 1, 0);
        for (at, (sum, count)) in self.counts.iter_mut().zip(&later.counts).enumerate() {
            *sum += count.saturating_sub(earlier.counts.get(at).copied().unwrap_or(0));
        }
        self.micros += later.micros.saturating_sub(earlier.micros);
    }

    /// The time within which this share of things were done, taking those of a bucket to be spread evenly, as
    /// Prometheus does. Nothing if nothing has been counted.
    pub fn quantile(&self, share: f64) -> Option<Duration> {
        let mut rank = share * self.counts.iter().sum::<u64>() as f64;
        let mut low = 0;
        for (at, &count) in self.counts.iter().enumerate() {
            let high = BOUNDS.get(at).copied().unwrap_or(low);
            if count != 0 && rank <= count as f64 {
                return Some(Duration::from_micros(low + ((high - low) as f64 * rank / count as f64) as u64));
            }
            (rank, low) = (rank - count as f64, high);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_of_what_came_between_two_reports() {
        let mut earlier = Timing::default();
        assert_eq!(earlier.quantile(0.5), None);
        earlier.record(Duration::from_secs(9), 1_000);
        let (mut later, mut between) = (earlier.clone(), Timing::default());
        later.record(Duration::from_millis(1), 98);
        later.record(Duration::from_millis(40), 2);
        between.add_between(&earlier, &later);
        assert_eq!(between.micros, 178_000);
        assert_eq!(between.quantile(0.49), Some(Duration::from_micros(875)));
        assert_eq!(between.quantile(0.99), Some(Duration::from_micros(37_500)));
        between.record(Duration::from_secs(86_400), 100);
        assert_eq!(between.quantile(0.99), Some(Duration::from_secs(3_600)));
    }
}
