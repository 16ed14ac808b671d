//! How much of the node's disk each kind of writing may use.
//!
//! ```text
//! free room   1.5 thresholds, or 1 and a tenth of the disk   replicas that move here stop
//!     |       1.25 thresholds                                transfers stop, so that they fill no disk
//!     |       the threshold                                  the disk is nearly full
//!     |       the reserve, and room for a merge              followers pause if their shards can do without them
//!     v       a quarter of the reserve, and room for a merge only deletes are still written
//! ```
//!
//! One rule covers every write: **room counts as used from the moment when it is promised.** A call takes a little of
//! the log at once, and perhaps far more of the index at the next checkpoint. That part is the node's *debt*, and no
//! floor counts it as free. So each checkpoint fits, and so does the merge after it, and nothing but deletes can reach
//! the last floor. A node can therefore always start, apply a delete, and reclaim what was deleted.
//!
//! Between two control steps each worker has a copy of these figures. It assumes that every other worker spends as much
//! as it does, so together they stay above each floor.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_model::config::HEARTBEAT;
use runnel_model::ids::SpaceId;
use runnel_model::storage::Room;
use runnel_model::time::Instant;
use runnel_proto::ShardId;

use super::Shared;

/// Every checkpoint lists all of a shard's sessions, at up to three bytes each, and a merge comes after two dozen.
const LISTED_SESSION_BYTES: u64 = 3 * 24;

/// A node's leaders may log topics at a pace that would use up its free room in this time. Its followers take twice
/// as much from other nodes, and the room comes back a second or two later.
const TOPICS_PACE: Duration = Duration::from_secs(8);
/// They may get this far ahead of that pace, so that none waits on a disk with room.
const TOPICS_BURST: Duration = Duration::from_secs(1);
/// They wait until so many times the topics' size is free. A follower needs 16 times, and an entry that it cannot take
/// would hold up the deletes behind it.
const TOPICS_MARGIN: u64 = 24;
/// A leader that waits for its turn asks at least once a heartbeat. One that has not for this long no longer leads.
const TOPICS_PLACE_LIFETIME: Duration = HEARTBEAT.saturating_mul(3);

/// The store's last report of its room, less what has been written since.
#[derive(Clone)]
pub struct DiskRoom {
    room: Room,
    /// The broker's total of work that `room` accounts for.
    work: u64,
    /// What the calls that have been accepted will add to the index, unless a checkpoint has taken them.
    unsaved_bytes: u64,
    /// What this node's leaders have promised since the last heartbeat, and in the period before.
    lately_promised: [u64; 2],
    /// What the checkpoints that `room` does not account for add to the index, each with its number.
    checkpoints: Vec<(u64, u64)>,
    /// The most that has been reported free since the last checkpoint began.
    most_free_bytes: u64,
    /// The entries that stuck replicas have not applied. Checkpoints write them again, or no later log could go.
    pub stuck_bytes: u64,
    /// How many sessions the node's replicas have.
    pub sessions: u64,
    /// Some shard would stop accepting sends if this disk became nearly full, so no transfer may make it so.
    pub is_relied_on: bool,
    topics: Shared<TopicsPace>,
    other_workers: u64,
    spent: Spent,
}

/// What one worker has counted since the room was last divided.
#[derive(Clone, Copy, Default)]
struct Spent {
    written: u64,
    promised: u64,
    /// What it has handed to the checkpoint with the number `checkpoint`.
    saved: u64,
    checkpoint: u64,
}

#[derive(Default)]
struct TopicsPace {
    /// When the topics that the node's leaders have logged would all have been written at [`TOPICS_PACE`].
    until: Instant,
    /// The leaders that wait to log topics.
    waiting: BTreeMap<ShardId, TopicsRequest>,
}

struct TopicsRequest {
    /// Of the topics in the shard's log.
    version: u64,
    asked_at: Instant,
}

impl Default for DiskRoom {
    fn default() -> DiskRoom {
        let room = Room { free_bytes: u64::MAX, ..Room::default() };
        DiskRoom {
            room,
            work: 0,
            unsaved_bytes: 0,
            lately_promised: [0; 2],
            checkpoints: Vec::new(),
            most_free_bytes: 0,
            stuck_bytes: 0,
            sessions: 0,

            is_relied_on: false,
            topics: Shared::default(),
            other_workers: 0,
            spent: Spent::default(),
        }
    }
}

impl DiskRoom {
    /// Counts what another worker has spent of its copy.
    pub fn take_spent(&mut self, copy: &mut DiskRoom) {
        let Spent { written, promised, saved, checkpoint } = std::mem::take(&mut copy.spent);
        self.count_bytes(written);
        self.promise(promised);
        if saved > 0 {
            self.saving(checkpoint, saved);
        }
    }

    /// Makes this the room of one of so many workers. Each of the others must get a clone.
    pub fn divide_among(&mut self, workers: usize) {
        self.other_workers = workers as u64 - 1;
        self.spent = Spent::default();
    }

    /// What is free if every other worker has written as much as this one.
    #[inline]
    fn free(&self) -> u64 {
        self.room.free_bytes.saturating_sub(self.other_workers * self.spent.written)
    }

    /// Takes a report that accounts for the broker's `work` so far.
    pub fn reported(&mut self, room: Room, work: u64) {
        self.checkpoints.retain(|&(number, _)| number > room.checkpoints);
        self.most_free_bytes = self.most_free_bytes.max(room.free_bytes);
        (self.room, self.work) = (room, work);
    }

    /// Takes the sum of what all replicas have yet to hand to a checkpoint.
    pub fn set_unsaved(&mut self, bytes: u64) {
        self.unsaved_bytes = bytes;
    }

    /// Counts what a call that has just been accepted will add to the index.
    #[inline]
    pub fn promise(&mut self, bytes: u64) {
        self.unsaved_bytes += bytes;
        self.spent.promised += bytes;
        self.lately_promised[0] += bytes;
    }

    /// Call at each heartbeat.
    pub fn age_promises(&mut self) {
        self.lately_promised = [0, self.lately_promised[0]];
    }

    /// Whether the headroom is gone if other nodes' leaders have lately promised as much as this node's. Their calls
    /// become a debt here only when they are applied, and their nodes report a full disk only by the heartbeat.
    #[inline]
    pub fn may_lack_headroom(&self) -> bool {
        // Like any debt, that counts for itself and for its merge.
        self.headroom() <= 2 * (self.lately_promised[0] + self.lately_promised[1])
    }

    /// Keeps counting unsaved changes that the checkpoint `number` has taken, until a report accounts for them.
    pub fn saving(&mut self, number: u64, bytes: u64) {
        self.unsaved_bytes = self.unsaved_bytes.saturating_sub(bytes);
        self.spent.saved += bytes;
        self.spent.checkpoint = number;
        match self.checkpoints.last_mut() {
            Some((last, total)) if *last == number => *total += bytes,
            _ => self.checkpoints.push((number, bytes)),
        }
    }

    /// What checkpoints are bound to add to the index.
    #[inline]
    fn debt(&self) -> u64 {
        let promised_elsewhere = self.other_workers * self.spent.promised;
        promised_elsewhere + self.unsaved_bytes + self.checkpoints.iter().map(|(_, bytes)| bytes).sum::<u64>()
    }

    /// What the index will need for a merge once the debt is paid.
    #[inline]
    fn merge_bytes(&self) -> u64 {
        self.room.merge_bytes + self.debt()
    }

    /// Whether the disk will be nearly full once the debt is paid. The margin lets the store, whose judgement does
    /// not flap, find the same by then.
    pub fn is_bound_to_fill(&self) -> bool {
        let threshold = self.room.threshold_bytes + self.debt();
        self.above(threshold.saturating_sub(self.room.reserve_bytes / 2)) == 0
    }

    /// Whether a checkpoint should begin now. The debt is an upper bound, so paying it early keeps calls from being
    /// refused for room that they will not take.
    pub fn is_debt_large(&self) -> bool {
        self.unsaved_bytes > self.room.free_bytes.max(self.room.reserve_bytes) / 8
    }

    /// Whether a checkpoint should begin now, because a third of the last room has gone since the last one began. No
    /// rate limit covers the node's own notes, and only a checkpoint lets them be reclaimed.
    pub fn is_running_out(&self) -> bool {
        self.headroom() == 0 && self.room.free_bytes < self.most_free_bytes / 3 * 2
    }

    /// Whether a checkpoint should begin now, because as much `work` again as since the last one would make the disk
    /// nearly full. Only a checkpoint lets that log be reclaimed. Too little of it would not be worth one.
    pub fn is_filling_with(&self, work: u64) -> bool {
        // Each batch fills whole sectors, so a quiet log takes several times its work.
        let work = work.max(self.most_free_bytes.saturating_sub(self.room.free_bytes));
        let left = self.above(self.room.threshold_bytes);
        left != 0 && work >= left.max(self.room.threshold_bytes / 8)
    }

    pub fn checkpoint_began(&mut self) {
        self.most_free_bytes = 0;
    }

    /// Counts the work since the last call against the room, so that writers slow down even if reports are late.
    pub fn count_work(&mut self, work: u64) {
        let new = work.saturating_sub(std::mem::replace(&mut self.work, work));
        self.count_bytes(new);
    }

    pub fn count_bytes(&mut self, bytes: u64) {
        self.room.free_bytes = self.room.free_bytes.saturating_sub(bytes);
        self.room.segment_bytes += bytes;
        self.spent.written += bytes;
    }

    /// Whether the leader of a shard whose log has the topics of `version` may log all topics now. Measuring their
    /// `bytes` is slow, so after they have not fitted, nobody may for a heartbeat.
    ///
    /// The shards with the oldest topics go first. Otherwise those that ask first would take every turn while changes
    /// keep coming, and none would be confirmed.
    pub fn allows_topics(
        &mut self,
        shard: ShardId,
        version: u64,
        bytes: impl FnOnce() -> u64,
        now: Instant,
    ) -> bool {
        let mut pace = self.topics.lock();
        pace.waiting.insert(shard, TopicsRequest { version, asked_at: now });
        let goes_first =
            |other: &TopicsRequest| other.version < version && now <= other.asked_at + TOPICS_PLACE_LIFETIME;
        let is_due = pace.until <= now + TOPICS_BURST && !pace.waiting.values().any(goes_first);
        let fits = is_due && bytes() * TOPICS_MARGIN <= self.free().saturating_sub(self.debt());
        if is_due && !fits {
            pace.until = now + TOPICS_BURST + HEARTBEAT;
        }
        fits
    }

    /// Counts the topics that a leader logs. However many do, the next waits for at most [`TOPICS_PACE`].
    pub fn count_topics(&mut self, shard: ShardId, bytes: u64, now: Instant) {
        let mut pace = self.topics.lock();
        pace.waiting.remove(&shard);
        let free = self.free().saturating_sub(self.debt()).max(bytes).max(1);
        let until = pace.until.max(now) + TOPICS_PACE.mul_f64(bytes as f64 / free as f64);
        pace.until = until.min(now + TOPICS_PACE);
    }

    /// About how much room a space takes.
    pub fn size_of(&self, space: SpaceId) -> u64 {
        let at = self.room.spaces.binary_search_by_key(&space, |&(space, _)| space);
        at.map_or(0, |at| self.room.spaces[at].1)
    }

    #[inline]
    fn above(&self, floor: u64) -> u64 {
        self.free().saturating_sub(floor.saturating_add(self.debt() + self.stuck_bytes))
    }

    /// What is free once the debt is paid, or `None` before the store's first report.
    pub fn free_bytes(&self) -> Option<u64> {
        (self.room.free_bytes < u64::MAX / 2).then(|| self.above(0))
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

    /// How much one token's subject may have stored, or `None` while the disk holds less than that in all.
    ///
    /// It is eight times the room that is left, so whoever has stored most is refused first. The last half of a
    /// threshold does not count, and is kept for subjects that have stored less than an eighth of it. That margin has the whole
    /// room for a merge, which would otherwise make the disk nearly full for everybody while it runs.
    pub fn subject_share(&self) -> Option<u64> {
        let left = self.above(self.room.threshold_bytes);
        let margin = self.room.threshold_bytes.midpoint(self.room.merge_bytes);
        let share = left.saturating_sub(margin).saturating_mul(8).max(left / 8);
        let stored = self.room.segment_bytes.max(self.room.spaces.iter().map(|(_, bytes)| bytes).sum());
        (share < stored).then_some(share)
    }

    /// The room that can be used without coming close to a nearly full disk.
    pub fn above_threshold(&self) -> u64 {
        self.above(self.transfer_floor())
    }

    /// The room that can be used without touching the reserve, or the room for a merge.
    pub fn above_reserve(&self) -> u64 {
        self.above(self.room.reserve_bytes + self.merge_bytes())
    }

    /// The room from which calls are rate-limited. It spares enough for a merge, and for deletes and their checkpoints.
    #[inline]
    pub fn headroom(&self) -> u64 {
        self.above(self.room.reserve_bytes / 4 + self.merge_bytes() + self.sessions * LISTED_SESSION_BYTES)
    }

    /// The room for deletes, new sessions and reads, even without headroom. It spares enough to end a segment of the log.
    pub fn last_room(&self) -> u64 {
        self.above(self.room.reserve_bytes / 16)
    }

    /// The room for writing stuck replicas' entries again. It comes back as soon as their old places are reclaimed.
    pub fn for_carrying(&self) -> u64 {
        let free = self.free().saturating_sub(self.debt());
        free.saturating_sub(self.room.reserve_bytes / 8).max(free / 16)
    }

    /// Whether the log's unfinished segment, which may be all garbage, is too large a part of the headroom.
    pub fn is_headroom_small(&self) -> bool {
        self.headroom() < self.room.reserve_bytes / 2
    }

    /// The room for entries without which their shard cannot commit or delete. There is some while any is free.
    pub fn for_needed_entries(&self) -> u64 {
        // A stuck replica's entries do not count here, because it may take one more entry to have them applied.
        let least = self.free().saturating_sub(self.debt()) / 16;
        self.above(self.room.reserve_bytes / 2).max(least)
    }

    /// Whether a nearly full disk would still have its reserve, and room for a merge, if its segments held only `bytes`.
    pub fn could_barely_hold(&self, bytes: u64) -> bool {
        bytes.saturating_add(self.room.reserve_bytes + self.merge_bytes()) < self.capacity()
    }

    /// Whether the disk would have room to spare if its segments held only `bytes`.
    pub fn could_hold(&self, bytes: u64) -> bool {
        bytes.saturating_add(self.transfer_floor()) <= self.capacity()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_merge_beside_a_subject_that_has_stored_its_share_leaves_the_disk_short_of_full() {
        let (threshold_bytes, merge_bytes) = (768 << 20, 512 << 20);
        let (mut room, mut stored) = (DiskRoom::default(), 0);
        let free_beside = |stored: u64| (3_000 << 20) - stored;
        while room.subject_share().is_none_or(|share| stored < share) {
            stored += 1 << 20;
            let (free_bytes, segment_bytes) = (free_beside(stored), stored);
            room.reported(
                Room { free_bytes, threshold_bytes, merge_bytes, segment_bytes, ..Room::default() },
                0,
            );
        }
        assert!(free_beside(stored) - merge_bytes > threshold_bytes + (128 << 20));
    }

    #[test]
    fn workers_together_use_no_more_than_the_headroom() {
        for spend in [DiskRoom::promise, DiskRoom::count_bytes] {
            let spent_by = |workers: usize| {
                let mut first = DiskRoom::default();
                first.reported(Room { free_bytes: 12_000, ..Room::default() }, 0);
                first.divide_among(workers);
                let (mut copies, mut total) = (vec![first.clone(); workers - 1], 0);
                for room in copies.iter_mut().chain([&mut first]) {
                    while room.headroom() > 0 {
                        spend(room, 10);
                        total += 10;
                    }
                }
                copies.iter_mut().for_each(|copy| first.take_spent(copy));
                first.divide_among(1);
                assert_eq!(first.headroom(), 0);
                total
            };
            assert_eq!([spent_by(2), spent_by(6)], [spent_by(1); 2]);
        }
    }
}
