//! Decides which of a node's shards may begin to pull a copy from another node.
//!
//! A sender reads its log once for all shards that are pulled together. But those also become whole together, and an
//! interruption loses them all. So a large rebuild goes in waves, each from as few senders as possible. A wave takes one
//! reading of its senders' logs however few shards it has, so it has all that its main sender can give. Journal 1842 has the figures.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use runnel_model::time::Instant;
use runnel_proto::NodeId;

const MAX_PULLS: usize = 64;
/// Beyond this many, pulls begin only while all of them together are small, or from the sender that has most of them.
const WAVE_PULLS: usize = 16;
/// This much takes a few seconds to pull again.
const SMALL_BYTES: u64 = 1 << 30;

/// Where one shard's transfer stands.
pub enum PullState {
    /// Only its turn is missing.
    Waiting {
        from: NodeId,
    },
    Pulling {
        from: NodeId,
        received_bytes: u64,
        expected_bytes: u64,
    },
}

/// How far the link from a sender has got. All of its chunks share that, so they wait for each other.
#[derive(Clone, Copy)]
pub struct LastChunk {
    /// `None` if nobody was waiting for it any more.
    pub asked_at: Option<Instant>,
    pub arrived_at: Instant,
}

/// A node's count of its pulls.
#[derive(Default)]
pub struct Pulls {
    under_way: usize,
    received_bytes: u64,
    /// What they have yet to receive.
    expected_bytes: u64,
    /// Of the senders for which a shard is waiting, the one with the most pulls.
    next_sender: Option<NodeId>,
    next_sender_has_most: bool,
}

impl Pulls {
    pub fn count(states: impl IntoIterator<Item = PullState>) -> Pulls {
        let (mut pulls, mut by_sender, mut awaited) =
            (Pulls::default(), BTreeMap::<_, usize>::new(), Vec::new());
        for state in states {
            match state {
                PullState::Waiting { from } => awaited.push(from),
                PullState::Pulling { from, received_bytes, expected_bytes } => {
                    pulls.under_way += 1;
                    pulls.received_bytes += received_bytes;
                    pulls.expected_bytes += expected_bytes;
                    *by_sender.entry(from).or_default() += 1;
                }
            }
        }
        pulls.next_sender = awaited.into_iter().max_by_key(|&node| (by_sender.get(&node), Reverse(node)));
        let from_next_sender = pulls.next_sender.and_then(|node| by_sender.get(&node));
        pulls.next_sender_has_most = from_next_sender.is_some_and(|&count| 2 * count > pulls.under_way);
        pulls
    }

    /// Counts a pull of about so many `bytes`, if it is its turn and all fit in `room`. Says whether it has.
    pub fn try_begin(&mut self, from: NodeId, bytes: u64, room: u64) -> bool {
        let expected_bytes = bytes.saturating_add(self.expected_bytes);
        let are_small =
            self.under_way < MAX_PULLS && expected_bytes.saturating_add(self.received_bytes) <= SMALL_BYTES;
        let most = if self.next_sender_has_most { MAX_PULLS } else { WAVE_PULLS };
        let joins_wave = self.under_way < most && self.next_sender.is_none_or(|next| next == from);
        let may_begin = (self.under_way == 0 || are_small || joins_wave) && expected_bytes < room;
        if may_begin {
            self.under_way += 1;
            self.expected_bytes = expected_bytes;
        }
        may_begin
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many shards of so many `bytes` each wave pulls from each sender.
    fn waves(shards: u32, senders: u32, bytes: u64) -> Vec<Vec<usize>> {
        let (mut waiting, mut waves) =
            (Vec::from_iter((0..shards).map(|at| NodeId(at % senders))), Vec::new());
        while !waiting.is_empty() {
            let mut pulling = Vec::new();
            for _tick in 0..10 {
                let begun = pulling.iter().map(|&from| PullState::Pulling {
                    from,
                    received_bytes: bytes,
                    expected_bytes: 0,
                });
                let mut pulls =
                    Pulls::count(waiting.iter().map(|&from| PullState::Waiting { from }).chain(begun));
                pulling.extend(waiting.extract_if(.., |&mut from| pulls.try_begin(from, bytes, u64::MAX)));
            }
            waves.push((0..senders).map(|node| pulling.iter().filter(|it| it.0 == node).count()).collect());
        }
        waves
    }

    #[test]
    fn a_large_rebuild_goes_in_waves_that_each_scan_few_logs() {
        assert_eq!(waves(60, 2, 10 << 30), [[30, 0], [0, 30]]);
        assert_eq!(waves(24, 4, 10 << 30), [[6, 6, 4, 0], [0, 0, 2, 6]]);
    }

    #[test]
    fn small_shards_and_the_few_of_a_node_in_a_large_cluster_are_all_pulled_at_once() {
        assert_eq!(waves(60, 2, 10 << 20), [[30, 30]]);
        assert_eq!(waves(5, 5, 200 << 30), [[1; 5]]);
    }
}
