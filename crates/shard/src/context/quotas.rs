//! The things that are limited for a whole node, and that shards use up between two of the node's reviews.
//!
//! A shard never changes the node's state. It spends what its worker has been granted, and the node corrects each
//! grant at its next tick, from what the disk and the shards then report. A node's only worker is granted everything.

use std::time::Duration;

use runnel_model::config::TICK;
use runnel_model::ids::SpaceId;
use runnel_model::time::Instant;

use super::{DiskRoom, Writers};

/// What a worker's shards may spend of the node's limits.
pub struct Quotas {
    pub room: DiskRoom,
    pub writers: Writers,
    /// No space with this id or a higher one has ever been on the disk.
    next_space: SpaceId,
    /// When a shard may next hand over its leadership, unless it must go.
    next_handover_at: Instant,
    /// How many shards are pulling a copy from another node.
    pulls: usize,
    /// When the chunks of planned moves that have come so far would have come at the permitted rate.
    moves_paid_at: Instant,
}

impl Default for Quotas {
    fn default() -> Quotas {
        Quotas {
            room: DiskRoom::default(),
            writers: Writers::default(),
            next_space: SpaceId(1),
            next_handover_at: Instant::ZERO,
            pulls: 0,
            moves_paid_at: Instant::ZERO,
        }
    }
}

impl Quotas {
    pub fn new_space(&mut self) -> SpaceId {
        self.next_space.0 += 1;
        SpaceId(self.next_space.0 - 1)
    }

    /// The lowest id that no space has had. Every note records it.
    pub fn next_space(&self) -> SpaceId {
        self.next_space
    }

    /// Takes the [`Quotas::next_space`] that a note in the log has recorded.
    pub fn recover_next_space(&mut self, noted: SpaceId) {
        self.next_space = self.next_space.max(noted);
    }

    pub fn next_handover_at(&self) -> Instant {
        self.next_handover_at
    }

    pub fn delay_handovers(&mut self, until: Instant) {
        self.next_handover_at = until;
    }

    pub fn pulls(&self) -> usize {
        self.pulls
    }

    /// Counts a pull that begins, and the room that it is expected to take.
    pub fn begin_pull(&mut self, bytes: u64) {
        self.pulls += 1;
        self.room.expected_bytes += bytes;
    }

    /// Takes the node's count of the pulls that are still under way.
    pub fn recount_pulls(&mut self, pulls: usize) {
        self.pulls = pulls;
    }

    /// Counts a chunk of a planned move, and says when the one after it may be asked for.
    pub fn pace_move(&mut self, bytes: usize, bytes_per_second: u64, now: Instant) -> Instant {
        let cost = Duration::from_micros(bytes as u64 * 1_000_000 / bytes_per_second.max(1));
        // A pull that is due waits for the next tick, which must not count against it.
        self.moves_paid_at = self.moves_paid_at.max(now.saturating_sub(2 * TICK)) + cost;
        self.moves_paid_at
    }
}
