//! What the control group's leader knows of the nodes' disks and the shards' sizes.

use std::collections::{BTreeMap, BTreeSet};

use runnel_proto::NodeId;

/// Room for this many of the largest shard is plenty: no review begins as many moves to one node.
const PLENTY_OF_SHARDS: u64 = 4;
/// Sizes are rounded to this many significant bits.
const SIZE_BITS: u32 = 5;

/// The part of the news that concerns disks. A review is skipped while the news stays the same, so sizes are
/// rounded, and are left out altogether while every node has plenty of room.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Disks {
    /// The nodes that must give replicas away: their disks are nearly full, or a shard waits for room on them.
    pub full: BTreeSet<NodeId>,
    /// For some shards, a node whose replica has long been unable to catch up for lack of room.
    pub stalled: BTreeMap<u32, NodeId>,
    /// The shards that have no majority without such a replica, and so cannot move.
    pub blocked: BTreeSet<u32>,
    /// The bytes that may still move to each node that does not have plenty of room.
    room: BTreeMap<NodeId, u64>,
    sizes: BTreeMap<u32, u64>,
    largest_size: u64,
}

/// The value of the lowest bit that rounding keeps.
fn precision(bytes: u64) -> u64 {
    1 << (u64::BITS - bytes.leading_zeros()).saturating_sub(SIZE_BITS)
}

impl Disks {
    /// Adds each node's room for moves, and each shard's size.
    pub fn with_sizes(self, mut room: BTreeMap<NodeId, u64>, mut sizes: BTreeMap<u32, u64>) -> Disks {
        sizes
            .values_mut()
            .for_each(|size| *size = size.saturating_add(precision(*size)) & !(precision(*size) - 1));
        let largest_size = sizes.values().copied().max().unwrap_or(1);
        room.retain(|_, bytes| *bytes / PLENTY_OF_SHARDS < largest_size);
        room.values_mut().for_each(|bytes| *bytes -= *bytes % precision(*bytes));
        if room.is_empty() { self } else { Disks { room, sizes, largest_size, ..self } }
    }

    /// How many bytes may still move to a node.
    pub fn room_of(&self, node: NodeId) -> u64 {
        self.room.get(&node).copied().unwrap_or(u64::MAX)
    }

    /// A shard's size. One whose leader has not reported is taken to be as large as any.
    pub fn size_of(&self, shard: u32) -> u64 {
        self.sizes.get(&shard).copied().unwrap_or(self.largest_size)
    }
}
