//! Shares the room on the node's disk among its replicas, and tells the control group how much is left.
//!
//! [`runnel_shard::shard`]'s `room` module explains how a shard goes on without a follower that has no room.

use std::collections::BTreeMap;
use std::time::Duration;

use prost::Message;
use runnel_cluster::control::Disks;
use runnel_cluster::peer::ShardRoom;
use runnel_model::ids::SpaceId;
use runnel_model::storage::{Room, RoomWanted};
use runnel_model::time::Instant;
use runnel_proto::NodeId;
use runnel_proto::wire::Cluster;
use runnel_shard::context::Pulls;
use runnel_shard::leader::{Leader, last_allowance, shard_allowance};
use runnel_shard::shard::Shard;

use super::Node;
use super::checkpoint::work;

/// A replica waits this long for reclaiming to make room. Then it asks to be moved, or discards its outdated copy.
const ROOM_TIMEOUT: Duration = Duration::from_secs(10);
/// After a copy is discarded, reclaiming gets this long to make room before the next one is.
const DISCARD_GAP: Duration = Duration::from_secs(2);
/// A node without headroom takes at most one description from its peers in this time. It checkpoints as often.
const DESCRIPTION_GAP: Duration = Duration::from_secs(1);
/// A log-only replica's backlog is small if it is less than its shard's part of the headroom, divided by this.
const SMALL_BACKLOG_DIVISOR: u64 = 32;

/// What the broker remembers between two ticks about making room.
#[derive(Default)]
pub struct RoomKeeper {
    /// What the next checkpoint tells the store.
    pub wanted: RoomWanted,
    /// The spaces that were in use at the last tick.
    spaces: Vec<SpaceId>,
    /// No copy is discarded before then.
    next_discard_at: Instant,
    /// What the store has said last. It does not know what checkpoints have yet to write.
    is_nearly_full: bool,
    /// No description is taken before then, unless there is headroom for it.
    next_description_at: Instant,
}

impl Node {
    pub(super) fn fullness_reported(&mut self, is_nearly_full: bool) {
        self.room_keeper.is_nearly_full = is_nearly_full;
        self.update_health(work(&self.tally, &self.workers.local().counters));
    }

    pub(super) fn room_reported(&mut self, room: Room) {
        let work = work(&self.tally, &self.workers.local().counters);
        self.workers.quotas_mut().room.reported(room, work - self.tally.unsynced_bytes());
        self.update_health(work);
        self.pause_followers();
    }

    /// Takes a description from a peer. Each is written to the log, and every change of a topic and every step of a
    /// move makes one. So a node without headroom skips most of them, and its peers send the newest again.
    pub(super) fn description_arrived(&mut self, cluster: &Cluster) {
        if cluster.epoch != self.view.cluster.epoch {
            return;
        }
        let keeper = &mut self.room_keeper;
        if cluster.version > self.view.cluster.version
            && self.workers.quotas().room.headroom() < cluster.encoded_len() as u64
        {
            if self.now < keeper.next_description_at {
                return;
            }
            keeper.next_description_at = self.now + DESCRIPTION_GAP;
        }
        self.view.adopt(cluster);
    }

    /// Updates what heartbeats say about the disk.
    fn update_health(&mut self, work: u64) {
        self.workers.quotas_mut().room.count_work(work);
        let unsaved = |it: &Shard| it.state.unsaved_bytes() + it.leader().map_or(0, Leader::promised_bytes);
        let unsaved = self.workers.shards().map(unsaved).sum();
        self.workers.quotas_mut().room.set_unsaved(unsaved);
        self.workers.quotas_mut().room.stuck_bytes = self.workers.shards().map(Shard::stuck_bytes).sum();
        self.workers.quotas_mut().room.sessions =
            self.workers.shards().map(|it| it.state.summary.sessions.len() as u64).sum();
        let has_log_only = self.workers.shards().any(Shard::is_log_only);
        let for_logs = match has_log_only {
            // The last eighth of their room is for deletes.
            true => self.room_for_log_only().saturating_sub(self.log_only_limit() / 8),
            false => u64::MAX,
        };
        let last_room = self.workers.quotas().room.last_room().min(if has_log_only {
            self.room_for_log_only()
        } else {
            u64::MAX
        });
        self.view.health.nearly_full =
            self.room_keeper.is_nearly_full || self.workers.quotas().room.is_bound_to_fill();
        self.view.health.room_for_moves = self.workers.quotas().room.for_moves();
        self.view.health.subject_share = self.workers.quotas().room.subject_share();
        let refuses_subjects = self.ledger().lock().is_refusing(self.now);
        self.view.health.refuses_subjects = refuses_subjects;
        let is_full = self.view.health.nearly_full || has_log_only;
        self.view.health.is_full_and_needed =
            is_full && self.workers.shards().any(|it| it.leads() || it.demand.catch_up.is_needed);
        (self.view.health.shard_allowance, self.view.health.last_allowance) = if is_full {
            let shards = self.workers.shards().count();
            (
                shard_allowance(self.workers.quotas().room.headroom().min(for_logs), shards),
                last_allowance(last_room, shards),
            )
        } else {
            (0, 0)
        };
    }

    fn log_only_bytes(&self) -> u64 {
        self.workers.shards().map(Shard::log_only_bytes).sum()
    }

    /// How much the log-only replicas may take together. Their entries stay in memory, and checkpoints write them
    /// again before the segments with their old places can go. So they must fit twice, in the room that they already
    /// have and the room for carrying. Taking an entry therefore does not lower the limit.
    fn log_only_limit(&self) -> u64 {
        let room = &self.workers.quotas().room;
        let free = room.for_carrying().saturating_sub(room.stuck_bytes);
        self.view.config.backlog_bytes.min(free.saturating_add(self.log_only_bytes()) / 2)
    }

    fn room_for_log_only(&self) -> u64 {
        self.log_only_limit().saturating_sub(self.log_only_bytes())
    }

    pub(super) fn tick_room(&mut self) {
        self.update_health(work(&self.tally, &self.workers.local().counters));
        let pulls = Pulls::count(self.workers.shards().filter_map(|replica| replica.pull_state(self.now)));
        self.workers.quotas_mut().recount_pulls(pulls);
        let is_relied_on = self.workers.shards().any(Shard::is_relied_on);
        self.workers.quotas_mut().room.is_relied_on = is_relied_on;
        self.pause_followers();
        self.discard_a_copy();
        self.unpin_log();

        // Shares keep the disk from becoming nearly full, which is what otherwise has the store look for deleted data.
        let is_short = self.view.config.needs_tokens && self.view.health.subject_share.is_some();
        let wanted = if self.replicas_without_room() > 0 || is_short && self.are_subjects_refused() {
            RoomWanted::Here
        } else if is_short || self.workers.shards().any(Shard::has_follower_without_room) {
            RoomWanted::Soon
        } else {
            RoomWanted::No
        };
        // Only a checkpoint tells the store that room is wanted, or that a space has been given up.
        let spaces = || self.workers.shards().flat_map(Shard::spaces);
        if wanted != self.room_keeper.wanted || !spaces().eq(self.room_keeper.spaces.iter().copied()) {
            self.checkpoints.has_garbage = true;
            (self.room_keeper.wanted, self.room_keeper.spaces) = (wanted, spaces().collect());
        }
    }

    /// Whether this node or one of its peers has just refused a subject for its share.
    fn are_subjects_refused(&self) -> bool {
        let mut peers = self.view.peers.all.values();
        self.view.health.refuses_subjects
            || peers.any(|peer| peer.health.refuses_subjects && peer.heard_within(self.now, ROOM_TIMEOUT))
    }

    /// Lets only those followers take entries whose whole backlog fits. The shards that cannot
    /// do without this node come first, and then the smallest backlogs.
    fn pause_followers(&mut self) {
        self.pause_log_only_replicas();
        let (mut followers, needs_log_only) = (Vec::new(), self.needs_log_only());
        self.workers.settle_accounts();
        for worker in self.workers.iter_mut() {
            let (shards, cx) = worker.split(&self.view, self.now);
            for replica in shards.iter_mut() {
                if replica.leads() {
                    // It lacks nothing when it next follows.
                    replica.demand.catch_up.log_bytes = Some(0);
                }
                // A backlog can arrive faster than the store notices that the disk has become nearly full. One of unknown
                // size, as after a start, is begun only with room to spare.
                let is_judged =
                    cx.quotas.room.above_threshold() == 0 || replica.demand.catch_up.log_bytes.is_some();
                if is_judged && !replica.leads() && !replica.demand.is_paused {
                    let (room, is_log_only) = (&cx.quotas.room, replica.is_log_only());
                    let for_needed = room.for_needed_entries();
                    let limit = if !replica.demand.catch_up.is_needed {
                        room.above_reserve()
                    } else if is_log_only {
                        // Other followers may have used all the room for needed entries, and this is the last resort.
                        for_needed.max(room.headroom() / 4 * 3)
                    } else if needs_log_only && replica.could_become_log_only(cx.read()) {
                        // One shard that caught up in the reserve would leave too little for the logs of many.
                        room.above_reserve().max(for_needed / 16)
                    } else {
                        for_needed
                    };
                    followers.push((limit, is_log_only || !replica.awaits_transfer(), &mut replica.demand));
                }
            }
        }
        followers.sort_by_key(|(.., demand)| {
            (!(demand.catch_up.is_needed || demand.catch_up.is_relied_on), demand.catch_up.log_bytes)
        });
        let mut granted = 0;
        for (limit, can_be_sent, demand) in followers {
            let backlog = demand.catch_up.log_bytes.filter(|&bytes| bytes.saturating_add(granted) < limit);
            demand.is_paused = backlog.is_none();
            // A backlog that no leader can send must not keep room from the others.
            granted += backlog.filter(|_| can_be_sent).unwrap_or(0);
        }
    }

    /// Whether some replica is log-only or will have to be, because the shards that lack a member cannot all catch up.
    fn needs_log_only(&self) -> bool {
        let followers =
            self.workers.shards().filter(|it| !it.leads() && it.lacks_a_member(self.read_context(it)));
        let backlogs = followers.filter_map(|it| it.demand.catch_up.log_bytes).fold(0, u64::saturating_add);
        backlogs >= self.workers.quotas().room.for_needed_entries()
            || self.workers.shards().any(Shard::is_log_only)
    }

    /// Pauses the log-only replicas whose backlogs do not fit in their common limit, and lets all other replicas go on.
    ///
    /// A replica's first backlog has the sends that were under way when the other voter failed. Nobody rate-limited those,
    /// so they must leave room for all shards' commits and deletes. The smallest backlogs come first.
    fn pause_log_only_replicas(&mut self) {
        let (mut left, for_calls) = (self.room_for_log_only(), self.log_only_limit() / 16 * 3);
        // An election or a delete fits even if the limit has fallen below what the replicas have, as it does while
        // their entries are on the disk twice.
        let in_memory = self.view.config.backlog_bytes.saturating_sub(self.log_only_bytes());
        let shards = self.workers.shards().count().max(1) as u64;
        let small = in_memory.min(self.workers.quotas().room.headroom()) / SMALL_BACKLOG_DIVISOR / shards;
        let mut backlogs = Vec::new();
        for replica in self.workers.shards_mut() {
            replica.demand.is_paused = false;
            if let Some(bytes) = replica.demand.catch_up.log_bytes.filter(|_| replica.is_log_only()) {
                backlogs.push((replica.log_only_bytes() == 0, bytes, &mut replica.demand));
            }
        }
        backlogs.sort_by_key(|(is_first, bytes, demand)| (!demand.catch_up.is_needed, *is_first, *bytes));
        for (is_first, bytes, demand) in backlogs {
            let room = if is_first { left.saturating_sub(for_calls) } else { left };
            demand.is_paused = bytes >= room.max(small);
            if !demand.is_paused {
                left = left.saturating_sub(bytes);
            }
        }
    }

    /// Discards one outdated copy if no transfer has fitted for a while, and all shards would fit without such copies.
    fn discard_a_copy(&mut self) {
        if self.workers.shards().any(Shard::is_pulling) {
            self.room_keeper.next_discard_at = self.now + ROOM_TIMEOUT;
        }
        let is_stuck = |replica: &&Shard| replica.waited_for_room(self.now) >= Some(ROOM_TIMEOUT);
        let candidates = self
            .workers
            .shards()
            .filter(is_stuck)
            .filter(|replica| replica.can_discard(self.read_context(replica)));
        let Some(largest) =
            candidates.max_by_key(|replica| self.workers.quotas().room.size_of(replica.state.space))
        else {
            return;
        };
        // A replica that is only moving here can wait, so it does not count.
        let resident = self.workers.shards().filter(|replica| !replica.is_empty());
        let needed = resident.map(|replica| replica.current_bytes(self.read_context(replica))).sum();
        // While all of the shard's disks are full, none will have room to spare, and this one stops no sends by filling.
        let may_fill = largest.demand.catch_up.is_needed && !self.workers.quotas().room.is_relied_on;
        let fits = self.workers.quotas().room.could_hold(needed)
            || may_fill && self.workers.quotas().room.could_barely_hold(needed);
        if self.now >= self.room_keeper.next_discard_at && fits {
            self.room_keeper.next_discard_at = self.now + DISCARD_GAP;
            self.with_shard(largest.shard, Shard::discard);
        }
    }

    /// Discards a stuck replica whose entries keep the log from being reclaimed, if both other voters have them all.
    /// The log would otherwise grow until the disk is full, and no delete could make room.
    fn unpin_log(&mut self) {
        if !self.checkpoints.is_log_pinned
            || self.workers.quotas().room.stuck_bytes <= self.workers.quotas().room.for_carrying()
        {
            return;
        }
        let candidates = self
            .workers
            .shards()
            .filter(|it| it.stuck_bytes() > 0 && it.can_discard(self.read_context(it)) && !it.is_pulling());
        if let Some(shard) = candidates.max_by_key(|replica| replica.stuck_bytes()).map(|it| it.shard) {
            self.with_shard(shard, Shard::discard);
            // The next checkpoint judges whether that was enough.
            self.checkpoints.is_log_pinned = false;
        }
    }

    /// Whether the driver should delete the data that it has set aside now, before the node is whole. That is so if the
    /// rebuild has long had no room, and two other nodes each have all that it needs.
    pub fn needs_room_to_rebuild(&self) -> bool {
        let is_stuck = |replica: &Shard| replica.waited_for_room(self.now) >= Some(ROOM_TIMEOUT);
        let may_need_it = |replica: &Shard| replica.may_need_set_aside_data(self.now);
        self.workers.shards().any(is_stuck)
            && !self.workers.shards().any(may_need_it)
            && self.unstarted_children() == 0
    }

    /// How many of the node's replicas cannot catch up for lack of room.
    pub(super) fn replicas_without_room(&self) -> usize {
        self.workers.shards().filter(|replica| replica.waited_for_room(self.now).is_some()).count()
    }

    /// For the control group: the sizes of the shards that this node leads, and its replicas that have long had no room.
    pub(super) fn shard_rooms(&self) -> Vec<ShardRoom> {
        let describe = |replica: &Shard| {
            let is_stalled = replica.waited_for_room(self.now) >= Some(ROOM_TIMEOUT);
            let is_blocking = is_stalled && replica.has_vote() && replica.demand.catch_up.is_stopped;
            let bytes = replica.current_bytes(self.read_context(replica));
            (is_stalled || replica.leads()).then_some(ShardRoom {
                shard: replica.shard.0,
                bytes,
                is_stalled,
                is_blocking,
                outgrown_end: replica.outgrown_end(),
                calls_per_second: replica.calls_per_second(),
            })
        };
        self.workers.shards().filter_map(describe).collect()
    }

    /// What this node and those that it has heard from `within` some time say about their disks.
    pub(super) fn disk_news(&self, within: Duration) -> Disks {
        let own = self.shard_rooms();
        let peers = self.view.peers.all.iter().filter(|(_, peer)| peer.heard_within(self.now, within));
        let peers = peers.map(|(&node, peer)| (node, peer.health, &peer.shard_rooms));
        let (mut disks, mut sizes) = (Disks::default(), BTreeMap::<u32, u64>::new());
        let mut room = BTreeMap::<NodeId, u64>::new();
        for (node, health, shards) in peers.chain([(self.view.node, self.view.health, &own)]) {
            room.insert(node, health.room_for_moves);
            // A shard can't move away from a voter that it needs, so that voter's node must give up others.
            let is_full = health.nearly_full || shards.iter().any(|shard| shard.is_blocking);
            if is_full && health.serving && !health.declines_leadership {
                disks.full.insert(node);
            }
            for &ShardRoom { shard, bytes, is_stalled, is_blocking, .. } in shards {
                sizes.entry(shard).and_modify(|size| *size = bytes.max(*size)).or_insert(bytes);
                if is_blocking {
                    disks.blocked.insert(shard);
                } else if is_stalled {
                    disks.stalled.insert(shard, node);
                }
            }
        }
        disks.with_sizes(room, sizes)
    }
}

#[cfg(test)]
mod tests {
    use runnel_cluster::peer::{CatchUp, Entry, Lead, RaftMessage, Report};
    use runnel_model::config::Config;
    use runnel_model::ids::ReplicaId;
    use runnel_model::message::Address;
    use runnel_model::storage::{EntryHeader, Log, Mark, Recovered};
    use runnel_model::summary::LogEnd;
    use runnel_proto::ShardId;
    use runnel_proto::wire::Member;

    use super::*;
    use crate::node::Start;

    /// The broker of node 3, just started in a cluster of three nodes and two shards.
    fn started_broker() -> Node {
        let cluster =
            runnel_cluster::control::found(1, vec![Member { founding_disk: 7, ..Member::default() }; 3], 2);
        let (config, node) = (Config::default(), NodeId(3));
        let start = Start { config, cluster, node, disk: 7, seed: 0, now: Instant::ZERO, boot: None };
        let recovered = Recovered { mark: Mark::default(), spaces: Vec::new(), log: Vec::new() };
        Node::start(start, recovered).unwrap()
    }

    #[test]
    fn a_backlog_of_unknown_size_waits_for_room_even_before_the_store_calls_the_disk_nearly_full() {
        for (free_bytes, is_paused) in [(4_500, true), (7_500, false)] {
            let mut broker = started_broker();
            let room = Room { free_bytes, threshold_bytes: 4_000, reserve_bytes: 2_000, ..Room::default() };
            broker.room_reported(room);
            assert!(!broker.view.health.nearly_full);
            let demand = &broker.workers.shard(ShardId(1)).unwrap().demand;
            assert_eq!(demand.catch_up.log_bytes, None);
            assert_eq!(demand.is_paused, is_paused, "with {free_bytes} bytes free");
        }
    }

    struct NoLog;

    impl Log for NoLog {
        fn append_entry(&mut self, _: EntryHeader, _: &[u8]) -> Address {
            Address(1)
        }

        fn append_note(&mut self, _: &[u8]) -> Address {
            Address(1)
        }
    }

    /// Node 3's broker, whose replica of shard 1 is stuck with an entry of 1,000 bytes. The other two have `on_others`.
    fn stuck_broker(free_bytes: u64, on_others: u64) -> Node {
        let mut broker = started_broker();
        let (from, to) = (ReplicaId::founder(NodeId(1)).0, ReplicaId::founder(NodeId(3)).0);
        let (shards, mut cx) = broker.workers.first_mut().split(&broker.view, broker.now);
        let (replica, cx) = (shards.touch(ShardId(1)).unwrap(), &mut cx);
        let entries = vec![Entry { term: 2, membership: false, data: vec![0; 1_000].into() }];
        let kind = raft::eraftpb::MessageType::MsgAppend as i32;
        let append =
            RaftMessage { kind, from, to, term: 2, index: 1, log_term: 1, entries, ..Default::default() };
        replica.receive(append, cx);
        replica.advance(cx, &mut NoLog);
        let catch_up =
            CatchUp { on_all_others: Some(LogEnd { term: 2, index: on_others }), ..CatchUp::default() };
        let lead = Some(Lead { to, catch_up, ..Lead::default() });
        replica.reported(
            NodeId(1),
            Report { shard: 1, replica: from, term: 2, lead, ..Report::default() },
            None,
            cx,
        );
        replica.unapplied_from(Address(u64::MAX), false, cx, &mut NoLog);
        broker.checkpoints.is_log_pinned = free_bytes < 1_000;
        broker.room_reported(Room { free_bytes, ..Room::default() });
        broker
    }

    #[test]
    fn no_call_may_take_the_room_that_a_stuck_replica_needs_for_its_entries() {
        assert_eq!(stuck_broker(1_500, 2).workers.quotas().room.headroom(), 500);
        assert!(
            stuck_broker(900, 2).workers.quotas().room.for_needed_entries() > 0,
            "it could never get unstuck"
        );
    }

    #[test]
    fn a_replica_that_pins_the_log_is_discarded_if_both_others_have_more() {
        for (free_bytes, on_others, has_copy) in [(900, 3, false), (900, 2, true), (1_100, 3, true)] {
            let mut broker = stuck_broker(free_bytes, on_others);
            broker.tick_room();
            assert_eq!(broker.workers.shard(ShardId(1)).unwrap().has_copy(), has_copy);
        }
    }

    /// Whether shard 2's small backlog is paused, after shard 1, which needs this node, has asked for all of its room.
    fn is_small_backlog_paused(is_relied_on: bool, large_starts_after: u64) -> bool {
        let mut broker = started_broker();
        let node = broker.view.node;
        broker
            .workers
            .quotas_mut()
            .room
            .reported(Room { free_bytes: 1_000, reserve_bytes: 200, ..Room::default() }, 0);
        let large = CatchUp { log_bytes: Some(850), is_needed: true, ..CatchUp::default() };
        let small = CatchUp { log_bytes: Some(10), is_relied_on, ..CatchUp::default() };
        for (shard, catch_up, starts_after) in [(1, large, large_starts_after), (2, small, 0)] {
            let lead =
                Some(Lead { to: ReplicaId::founder(node).0, catch_up, starts_after, ..Lead::default() });
            let report = Report {
                shard,
                replica: ReplicaId::founder(NodeId(1)).0,
                term: 2,
                lead,
                ..Report::default()
            };
            broker.with_shard(ShardId(shard), |replica, cx| replica.reported(NodeId(1), report, None, cx));
        }
        broker.pause_followers();
        broker.workers.shard(ShardId(2)).unwrap().demand.is_paused
    }

    #[test]
    fn a_large_backlog_keeps_room_from_another_shard_only_if_it_can_be_sent_and_that_shard_can_wait() {
        assert!(is_small_backlog_paused(false, 0));
        assert!(!is_small_backlog_paused(true, 0), "the shard that relies on this node has stopped");
        assert!(!is_small_backlog_paused(false, 50), "a backlog that awaits a transfer has kept room");
    }
}
