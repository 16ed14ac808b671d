//! How much of the node's disk each kind of writing may use.
//!
//! ```text
//! free room   1.5 thresholds, or 1 and a tenth of the disk   replicas that move here stop
//!     |       1.25 thresholds                                transfers stop, so that they fill no disk
//!     |       the threshold                                  the disk is nearly full
//!     |       the reserve, and room for a merge              followers pause if their shards can do without them
//!     v       half of the reserve                            only rationed calls are still written
//! ```

use crate::ids::SpaceId;
use crate::storage::Room;

/// The store's last report of its room, less what has been written since.
pub struct DiskRoom {
    room: Room,
    /// The broker's total of work that `room` accounts for.
    work: u64,
    /// What the transfers under way have yet to receive.
    pub expected_bytes: u64,
    /// Some shard would stop accepting sends if this disk became nearly full, so no transfer may make it so.
    pub is_relied_on: bool,
}

impl Default for DiskRoom {
    fn default() -> DiskRoom {
        let room = Room { free_bytes: u64::MAX, ..Room::default() };
        DiskRoom { room, work: 0, expected_bytes: 0, is_relied_on: false }
    }
}

impl DiskRoom {
    /// Takes a report that accounts for the broker's `work` so far.
    pub fn reported(&mut self, room: Room, work: u64) {
        (self.room, self.work) = (room, work);
    }

    /// Counts the work since the last call against the room, so that writers slow down even if reports are late.
    pub fn count_work(&mut self, work: u64) {
        let new = work.saturating_sub(std::mem::replace(&mut self.work, work));
        self.count_bytes(new);
    }

    pub fn count_bytes(&mut self, bytes: u64) {
        self.room.free_bytes = self.room.free_bytes.saturating_sub(bytes);
        self.room.segment_bytes += bytes;
    }

    /// About how much room a space takes.
    pub fn size_of(&self, space: SpaceId) -> u64 {
        let at = self.room.spaces.binary_search_by_key(&space, |&(space, _)| space);
        at.map_or(0, |at| self.room.spaces[at].1)
    }

    fn above(&self, floor: u64) -> u64 {
        self.room.free_bytes.saturating_sub(floor)
    }

    /// All the room that the log has or could have.
    fn capacity(&self) -> u64 {
        self.room.free_bytes.saturating_add(self.room.segment_bytes)
    }

    fn transfer_floor(&self) -> u64 {
        self.room.threshold_bytes.saturating_add(self.room.threshold_bytes / 4)
    }

    /// The room for replicas that move here. It leaves some for the node's shards to grow in.
    pub fn for_moves(&self) -> u64 {
        let for_growth = (self.room.threshold_bytes / 2).max(self.capacity() / 10);
        self.above(self.room.threshold_bytes.saturating_add(for_growth))
    }

    /// The room that can be used without coming close to a nearly full disk.
    pub fn above_threshold(&self) -> u64 {
        self.above(self.transfer_floor())
    }

    /// The room that can be used without touching the reserve, or the room for a merge.
    pub fn above_reserve(&self) -> u64 {
        self.above(self.room.reserve_bytes + self.room.merge_bytes)
    }

    /// The room from which calls are rationed. It spares enough for a merge and for the log to finish its segment.
    pub fn headroom(&self) -> u64 {
        self.above(self.room.reserve_bytes / 2 + self.room.merge_bytes)
    }

    /// The room for entries without which their shard cannot commit or delete. There is some while any is free.
    pub fn for_needed_entries(&self) -> u64 {
        self.above(self.room.reserve_bytes / 2).max(self.room.free_bytes / 16)
    }

    /// Whether the disk would have room to spare if its segments held only `bytes`.
    pub fn could_hold(&self, bytes: u64) -> bool {
        bytes.saturating_add(self.transfer_floor()) <= self.capacity()
    }
}
