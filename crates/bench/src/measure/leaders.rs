//! One second's waits by the node that delivered the message, and by its shard. They show whose the slowest 1% are.
//!
//! A run on forty nodes has thousands of these distributions in each part, so they are much coarser than [`super::Waits`].

use std::time::Duration;

use runnel_proto::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

/// The first bucket ends here. Each later one ends at the next of four even steps towards twice as much.
const UNIT_MICROS: u64 = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderWaits {
    /// For each node's id, how many waits fell in each bucket.
    nodes: Vec<Vec<u32>>,
    /// For each shard's id, its longest wait.
    longest_ms: Vec<u32>,
}

impl LeaderWaits {
    pub fn record(&mut self, node: NodeId, shard: ShardId, wait: Duration) {
        *slot(slot(&mut self.nodes, node.0 as usize), bucket(wait)) += 1;
        let longest = slot(&mut self.longest_ms, shard.0 as usize);
        *longest = (*longest).max(wait.as_millis() as u32);
    }

    pub fn add(&mut self, other: &LeaderWaits) {
        for (node, counts) in other.nodes.iter().enumerate() {
            let sums = slot(&mut self.nodes, node);
            for (bucket, count) in counts.iter().enumerate() {
                *slot(sums, bucket) += count;
            }
        }
        for (shard, &millis) in other.longest_ms.iter().enumerate() {
            let longest = slot(&mut self.longest_ms, shard);
            *longest = millis.max(*longest);
        }
    }
}

fn bucket(wait: Duration) -> usize {
    let units = wait.as_micros() as u64 / UNIT_MICROS;
    let shift = (units | 4).ilog2() - 2;
    (4 * u64::from(shift) + (units >> shift)) as usize
}

fn slot<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if index >= items.len() {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_doubling_has_four_buckets() {
        let units = [0, 3, 4, 7, 8, 9, 10, 15, 16, 32];
        let buckets = units.map(|units| bucket(Duration::from_micros(units * UNIT_MICROS)));
        assert_eq!(buckets, [0, 3, 4, 7, 8, 8, 9, 11, 12, 16]);
    }

    #[test]
    fn parts_add_up_to_what_one_would_have_recorded() {
        let (mut whole, mut parts) =
            (LeaderWaits::default(), [LeaderWaits::default(), LeaderWaits::default()]);
        for (index, (node, shard, millis)) in
            [(1, 9, 5), (7, 9, 900), (1, 2, 40), (1, 9, 5)].into_iter().enumerate()
        {
            for waits in [&mut whole, &mut parts[index % 2]] {
                waits.record(NodeId(node), ShardId(shard), Duration::from_millis(millis));
            }
        }
        let [mut sum, other] = parts;
        sum.add(&other);
        assert_eq!((sum.longest_ms[9], sum.nodes[1].iter().sum::<u32>()), (900, 3));
        assert_eq!(sum, whole);
    }
}
