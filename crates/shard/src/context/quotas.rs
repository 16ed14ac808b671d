//! The things that are limited for a whole node, and that shards use up between two of the node's reviews.
//!
//! Disk room and subjects' quotas are spent by every call, so each worker counts those by itself, and the node adds
//! them up in control steps. The rest is spent so seldom that all workers keep it behind one lock.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_model::config::TICK;
use runnel_model::ids::SpaceId;
use runnel_model::time::Instant;
use runnel_proto::NodeId;

use super::{ApplyCredit, DiskRoom, LastChunk, Pulls, Shared, Tabs};

/// What a worker's shards may spend of the node's limits.
#[derive(Default)]
pub struct Quotas {
    pub room: DiskRoom,
    pub applying: ApplyCredit,
    pub subjects: Tabs,
    common: Shared<Common>,
}

#[derive(Default)]
struct Common {
    /// No space with a higher id has ever been on the disk.
    last_space: SpaceId,
    /// When a shard may next hand over its leadership, unless it must go.
    next_handover_at: Instant,
    pulls: Pulls,
    last_chunks: BTreeMap<NodeId, LastChunk>,
    /// When the chunks of planned moves that have come so far would have come at the permitted rate.
    moves_paid_at: Instant,
}

impl Quotas {
    /// For a new worker. The room and the memory must then be divided again.
    pub fn for_worker(&self) -> Quotas {
        Quotas {
            room: DiskRoom::default(),
            applying: ApplyCredit::default(),
            subjects: self.subjects.for_worker(),
            common: self.common.clone(),
        }
    }

    pub fn new_space(&mut self) -> SpaceId {
        let mut common = self.common.lock();
        common.last_space.0 += 1;
        common.last_space
    }

    /// The lowest id that no space has had. Every note records it.
    pub fn next_space(&self) -> SpaceId {
        SpaceId(self.common.lock().last_space.0 + 1)
    }

    /// Takes the [`Quotas::next_space`] that a note in the log has recorded.
    pub fn recover_next_space(&mut self, noted: SpaceId) {
        let mut common = self.common.lock();
        common.last_space = common.last_space.max(SpaceId(noted.0.saturating_sub(1)));
    }

    pub fn next_handover_at(&self) -> Instant {
        self.common.lock().next_handover_at
    }

    pub fn delay_handovers(&mut self, until: Instant) {
        self.common.lock().next_handover_at = until;
    }

    /// See [`Pulls::try_begin`].
    pub fn try_begin_pull(&mut self, from: NodeId, bytes: u64, room: u64) -> bool {
        self.common.lock().pulls.try_begin(from, bytes, room)
    }

    /// Takes the node's new count of the pulls.
    pub fn recount_pulls(&mut self, pulls: Pulls) {
        self.common.lock().pulls = pulls;
    }

    pub fn note_chunk(&mut self, from: NodeId, chunk: LastChunk) {
        self.common.lock().last_chunks.insert(from, chunk);
    }

    /// The latest chunk that has come from a node, for any shard.
    pub fn last_chunk(&self, from: NodeId) -> Option<LastChunk> {
        self.common.lock().last_chunks.get(&from).copied()
    }

    /// Counts a chunk of a planned move, and says when the one after it may be asked for.
    pub fn pace_move(&mut self, bytes: usize, bytes_per_second: u64, now: Instant) -> Instant {
        let cost = Duration::from_micros(bytes as u64 * 1_000_000 / bytes_per_second.max(1));
        let mut common = self.common.lock();
        // A pull that is due waits for the next tick, which must not count against it.
        common.moves_paid_at = common.moves_paid_at.max(now.saturating_sub(2 * TICK)) + cost;
        common.moves_paid_at
    }
}
