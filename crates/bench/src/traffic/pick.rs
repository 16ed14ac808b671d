//! Draws one of a thread's channels of a class, in constant time and with no timer for each.

use rand::{Rng, RngExt};
use rand_distr::weighted::WeightedAliasIndex;

use super::share::Share;
use crate::scenario::{Pick, Streams};

/// A round is shuffled only within so many blocks, which bounds how far a gap strays from the mean.
const BLOCKS: usize = 3;

#[derive(Debug)]
pub enum Picker {
    Uniform(u32),
    InTurn {
        order: Vec<u32>,
        next: usize,
    },
    Weighted(WeightedAliasIndex<f64>),
    /// The channels that stream are at the front of `order`.
    Streams {
        order: Vec<u32>,
        spec: Streams,
    },
}

impl Picker {
    /// For a share of a class of `channels`, with the fraction of all picks that fall to that share.
    /// `None` if it has no channel.
    pub fn new(pick: Pick, channels: u64, share: Share) -> Option<(Picker, f64)> {
        let own = share.items(channels).count() as u32;
        let weighted = |weight: &dyn Fn(f64) -> f64| {
            let weights: Vec<f64> = share.items(channels).map(|rank| weight(rank as f64)).collect();
            let total: f64 = (0..channels).map(|rank| weight(rank as f64)).sum();
            let fraction = weights.iter().sum::<f64>() / total;
            Some((Picker::Weighted(WeightedAliasIndex::new(weights).ok()?), fraction))
        };
        let fraction = f64::from(own) / channels as f64;
        match pick {
            _ if own == 0 => None,
            Pick::Uniform => Some((Picker::Uniform(own), fraction)),
            Pick::InTurn => Some((Picker::InTurn { order: (0..own).collect(), next: 0 }, fraction)),
            Pick::Streams(spec) => Some((Picker::Streams { order: (0..own).collect(), spec }, fraction)),
            Pick::Zipf(exponent) => weighted(&|rank| (rank + 1.0).powf(-exponent)),
            Pick::Between(least, most) => {
                weighted(&|rank| least + (most - least) * (rank + 0.5) / channels as f64)
            }
        }
    }

    /// Counts from 0 among the share's channels. `per_s` is how often the share is being picked from.
    pub fn pick(&mut self, per_s: f64, random: &mut impl Rng) -> u32 {
        match self {
            Picker::Uniform(channels) => random.random_range(0..*channels),
            Picker::Weighted(weights) => random.sample(&*weights) as u32,
            Picker::Streams { order, spec } => pick_stream(order, spec, per_s, random),
            Picker::InTurn { order, next } => {
                let (turn, block) = (*next, order.len().div_ceil(BLOCKS));
                let block_end = ((turn / block + 1) * block).min(order.len());
                order.swap(turn, random.random_range(turn..block_end));
                *next = (turn + 1) % order.len();
                order[turn]
            }
        }
    }
}

/// Each place at the front of `order` has its own pace. When a stream ends, a quiet channel takes its place.
fn pick_stream(order: &mut [u32], spec: &Streams, per_s: f64, random: &mut impl Rng) -> u32 {
    let (slowest, fastest) = spec.per_s;
    let streaming = ((2.0 * per_s / (slowest + fastest) + 0.5) as usize).clamp(1, order.len());
    let place = loop {
        let place = random.random_range(0..streaming);
        // Steps of the golden ratio spread the paces evenly, however many places are in use.
        let spread = f64::from((place as u32).wrapping_mul(0x9E37_79B9) ^ 1 << 31) / f64::from(u32::MAX);
        if random.random::<f64>() * fastest < slowest + (fastest - slowest) * spread {
            break place;
        }
    };
    let channel = order[place];
    if random.random_range(0..spec.messages) == 0 && streaming < order.len() {
        order.swap(place, random.random_range(streaming..order.len()));
    }
    channel
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn in_turn_keeps_every_gap_within_a_third_of_the_mean() {
        let (mut picker, _) = Picker::new(Pick::InTurn, 300, Share::ALL).unwrap();
        let mut last_turn = [None; 300];
        for turn in 0..3_000 {
            let previous = last_turn[picker.pick(1.0, &mut rand::rng()) as usize].replace(turn);
            assert!(previous.map_or(turn < 300, |previous| (200..=400).contains(&(turn - previous))));
        }
    }

    /// How many messages each of 10,000 channels gets in 100 s, if it gets any.
    fn streamed(per_s: u32, messages: u32) -> Vec<u32> {
        let pick = Pick::Streams(Streams { per_s: (25.0, 150.0), messages });
        let (mut picker, _) = Picker::new(pick, 10_000, Share::ALL).unwrap();
        let (mut counts, mut random) = (vec![0; 10_000], rand::rng());
        (0..100 * per_s).for_each(|_| counts[picker.pick(per_s.into(), &mut random) as usize] += 1);
        counts.retain(|&count| count > 0);
        counts.sort();
        counts
    }

    #[test]
    fn a_higher_rate_has_more_streams_at_the_same_paces() {
        for (per_s, streams) in [(4_375, 50), (8_750, 100)] {
            let counts = streamed(per_s, u32::MAX);
            assert_eq!(counts.len(), streams);
            assert!((2_200..3_200).contains(&counts[0]) && (14_000..15_800).contains(&counts[streams - 1]));
        }
    }

    #[test]
    fn a_stream_that_ends_makes_way_for_another_channel() {
        // 2,290 streams fall on about 2,050 different channels.
        assert!((1_800..2_300).contains(&streamed(8_750, 400).len()));
    }

    #[test]
    fn the_worker_with_the_hottest_channel_gets_the_most_of_a_zipf_rate() {
        let elevenths =
            |share| Picker::new(Pick::Zipf(1.0), 3, share).map(|(_, fraction)| (fraction * 11.0).round());
        assert_eq!(
            Vec::from_iter(Share::ALL.divide(4).map(elevenths)),
            [Some(6.0), Some(3.0), Some(2.0), None]
        );
    }
}
