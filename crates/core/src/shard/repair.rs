//! How a damaged replica gets a good copy of its shard, without losing its place in the Raft group.
//!
//! Damage spoils a replica's checkpoint or its older messages. It does not spoil the term, the vote, or the entries
//! that the replica has not applied yet, which are in memory. So a damaged replica keeps all of those, and stops
//! applying entries. It asks the other replicas for a checkpoint that is at least as new as the last entry that it
//! applied, pulls one, and writes its later entries again behind that. Every entry that it ever confirmed is then
//! either in the new checkpoint or in its log.
//!
//! Until then it does not vote, lead or answer clients. It still confirms new entries, so a shard whose third replica
//! is down goes on serving. If no replica within reach has the entry that it applied last, it waits: that entry was
//! committed with the help of an absent replica, which alone can give it back.
//!
//! This is the approach of "Protocol-Aware Recovery for Consensus-Based Storage" (Alagappan et al., FAST 2018), except
//! that the unit of repair is the whole shard.

use std::collections::BTreeMap;

use runnel_proto::NodeId;
use runnel_proto::wire::replica_status;

use super::Shard;
use super::transfer::PATIENCE;
use crate::config::{Instant, SILENCE};
use crate::consensus::Follower;
use crate::context::{Context, NodeEvent, ReadContext};
use crate::ids::ReplicaId;
use crate::notes::{CheckpointNote, LogEnd};
use crate::peer::{CatchUp, Report};

/// What a replica knows of damage, in itself and in the shard's other replicas.
#[derive(Default)]
pub struct Repair {
    /// Damage has been found, and no good copy has been installed since.
    pub(super) is_damaged: bool,
    /// The node's damaged replicas together hold too many unapplied entries, so this one takes no more.
    pub(super) is_backlog_full: bool,
    /// The nodes that last reported a damaged replica, each with the last entry that its replica has applied.
    damaged_peers: BTreeMap<NodeId, LogEnd>,
    /// The nodes that last reported a copy which could replace this replica's, each with the time of that report.
    good_peers: BTreeMap<NodeId, Instant>,
    /// The latest chunk of the transfer from this replica that has got furthest.
    furthest_pull: Option<PulledChunk>,
}

#[derive(Clone, Copy)]
struct PulledChunk {
    by: NodeId,
    chunk: u64,
    at: Instant,
}

/// Where a member that needs a transfer gets it.
#[derive(PartialEq, Eq)]
pub(super) enum Source {
    Leader,
    Learner(NodeId),
    /// Another learner must be brought up to date first.
    NoneYet,
}

impl Repair {
    /// Nothing, once that transfer's receiver has stopped asking.
    fn furthest_pull(&self, now: Instant) -> Option<PulledChunk> {
        self.furthest_pull.filter(|pull| now < pull.at + PATIENCE)
    }

    /// Notes that a good copy has been installed.
    pub(super) fn finish(&mut self) {
        (self.is_damaged, self.is_backlog_full) = (false, false);
    }
}

fn is_alive(learner: &Follower, cx: ReadContext) -> bool {
    cx.view.cluster.member(learner.id.node()).is_some_and(|member| !member.dead)
}

impl Shard {
    /// Takes the news that something which this replica needs is damaged.
    pub fn found_damage(&mut self, why: &str, cx: &mut Context) {
        if !self.repair.is_damaged {
            tracing::error!(shard = self.shard.0, "damage found: {why}");
            self.mark_damaged(cx);
        }
    }

    pub(super) fn mark_damaged(&mut self, cx: &mut Context) {
        self.repair.is_damaged = true;
        self.repair.good_peers.clear();
        cx.local.counters.damaged_replicas += 1;
        self.member_nodes().for_each(|node| cx.out.emit(NodeEvent::BeatWanted(node)));
        self.withdraw_if_repairing(cx);
    }

    /// Ends a repairing replica's service to clients, and any campaign that it has begun.
    fn withdraw_if_repairing(&mut self, cx: &mut Context) {
        if self.is_repairing() {
            self.is_rebuilt = false;
            if matches!(self.consensus.role(), raft::StateRole::Candidate | raft::StateRole::PreCandidate) {
                self.consensus.step_down(0);
            }
            self.track_role(cx);
        }
    }

    /// Whether the replica is damaged, and is waiting for a good copy or pulling one.
    ///
    /// A voter that has no undamaged fellow would wait for ever, which is worse than one unreadable message. It
    /// carries on instead, and refuses the calls that need what is damaged.
    pub fn is_repairing(&self) -> bool {
        let may_be_good = |node| node != self.id().node() && !self.repair.damaged_peers.contains_key(&node);
        self.repair.is_damaged
            && (!self.is_voter() || self.voters().any(|voter| may_be_good(voter.node())))
            && !self.is_passing_on_damaged_copy()
    }

    /// Whether the replica is damaged, has other members, and no leader can be elected without it yet. That is so until
    /// the exchange that takes an only voter to three is complete.
    pub(super) fn is_passing_on_damaged_copy(&self) -> bool {
        let coming = &self.state.summary.coming;
        self.repair.is_damaged
            && self.voters().filter(|voter| !coming.contains(&voter.0)).eq([self.id()])
            && self.member_nodes().any(|node| node != self.id().node())
    }

    /// Whether the replica is damaged and its shard's only voter, as after a salvage. No repair can bring back what is
    /// damaged then, so other nodes copy the rest. Once two of them vote, this replica is repaired from their copies.
    pub fn is_damaged_only_copy(&self) -> bool {
        // A replica that does not lead yet may have other voters in the entries that it has not applied.
        self.repair.is_damaged && !self.has_lost_checkpoint() && self.leads() && self.voters().eq([self.id()])
    }

    /// Where `receiver` should get the shard. A damaged only voter may send tombstones for messages that a learner has
    /// intact, so only the learner that has the most copies from it. That one keeps its own messages, and the others copy it.
    pub(super) fn source_for(&self, receiver: NodeId, cx: ReadContext) -> Source {
        if !self.is_damaged_only_copy() {
            return Source::Leader;
        }
        // A learner that has not reported yet is taken to have everything, until its node is declared dead.
        let reach = |learner: &Follower| self.reach(learner).unwrap_or(u64::MAX);
        let furthest = self.repair.furthest_pull(cx.now).map(|pull| pull.by);
        let rank = |learner: &Follower| (reach(learner), furthest == Some(learner.id.node()));
        let learners = || self.consensus.followers();
        let others = || learners().filter(|it| it.id.node() != receiver && is_alive(it, cx));
        // The log must continue the learner's copy, or the receiver would never catch up.
        if let Some(source) = others().find(|it| reach(it) >= self.consensus.log().base().max(1)) {
            return Source::Learner(source.id.node());
        }
        let own = learners().filter(|it| it.id.node() == receiver).map(|it| rank(&it)).max();
        if !others().any(|it| Some(rank(&it)) > own) {
            return Source::Leader;
        }
        // An empty learner with room for two copies takes the old copy of one that has no room, and so draws level with it.
        let is_stuck = |learner: &Follower| self.followers.waits_for_room(learner.id);
        let room = cx.view.peers.all.get(&receiver).map_or(0, |peer| peer.health.room_for_moves);
        let can_stand_in = matches!(own, Some((0, _))) && room / 2 > cx.quotas.room.size_of(self.state.space);
        match others().max_by_key(|it| (reach(it), !is_stuck(it))) {
            Some(best) if can_stand_in && is_stuck(&best) && reach(&best) > 0 => {
                Source::Learner(best.id.node())
            }
            _ => Source::NoneYet,
        }
    }

    /// The last entry of a learner's good copy, or 0 if it has none. `None` until it has reported in this term.
    fn reach(&self, learner: &Follower) -> Option<u64> {
        let (replica, last_index) = self.followers.last_report(learner.id.node())?;
        let has_copy = replica == learner.id && self.followers.copy_reaches(learner) != Some(0);
        Some(if has_copy { last_index.max(learner.matched) } else { 0 })
    }

    /// Whether a learner may be the last to have intact what is damaged on this only voter. Its removal would delete that.
    pub(super) fn may_have_last_intact_copy(&self, learner: ReplicaId, cx: ReadContext) -> bool {
        let living = || self.consensus.followers().filter(|it| is_alive(it, cx));
        let is_current = |it: &Follower| self.reach(it) >= Some(self.consensus.log().base().max(1));
        self.is_damaged_only_copy()
            && living().any(|it| it.id == learner && self.reach(&it) != Some(0))
            && !living().any(|it| it.id != learner && is_current(&it))
    }

    /// Whether `receiver` may copy this replica's last checkpoint. A transfer that began before damage was found may
    /// have to give way to another learner's.
    pub fn can_export_to(&self, receiver: NodeId, cx: ReadContext) -> bool {
        self.can_export() && self.source_for(receiver, cx) == Source::Leader
    }

    /// Notes that a node is given a chunk of this replica's checkpoint.
    pub fn note_pull(&mut self, by: NodeId, chunk: u64, now: Instant) {
        if self.repair.furthest_pull(now).is_none_or(|furthest| furthest.by == by || furthest.chunk < chunk) {
            self.repair.furthest_pull = Some(PulledChunk { by, chunk, at: now });
        }
    }

    /// Whether this learner must take a checkpoint before it pulls one. A damaged member may cause tombstones to be
    /// sent, and the store can put in their place only the messages that a checkpoint has.
    pub(super) fn has_unsaved_messages_to_keep(&self) -> bool {
        self.is_learner_beside_damage() && self.state.saved_index() < self.consensus.committed()
    }

    /// Whether this is an undamaged learner of a shard that has a damaged member.
    pub fn is_learner_beside_damage(&self) -> bool {
        !self.repair.damaged_peers.is_empty() && !self.has_vote() && !self.repair.is_damaged
    }

    /// Whether this learner gets its transfer, or its vote, from a damaged only voter only once another has caught up.
    pub fn awaits_another_learner(&self) -> bool {
        self.is_learner_beside_damage()
            && self.transfer.is_absent()
            && (self.voters().count() == 1 || self.consensus.last_index() < self.demand.catch_up.log_base)
    }

    /// Whether the replica has nothing but its recent entries, because it started without its checkpoint.
    pub fn has_lost_checkpoint(&self) -> bool {
        self.state.is_placeholder() && self.repair.is_damaged && self.has_copy()
    }

    /// Whether a damaged replica ignores entries. It does so when too many are waiting in memory. It also does so when it
    /// has no room for a second copy and the shard can do without it: it may discard its copy only once it is behind.
    pub(super) fn is_paused_for_repair(&self) -> bool {
        let CatchUp { is_needed, is_relied_on, .. } = self.demand.catch_up;
        let must_discard = self.demand.waiting_since.is_some() && !is_needed && !is_relied_on;
        self.repair.is_backlog_full || self.repair.is_damaged && must_discard
    }

    /// Whether data that the node has set aside could be the last good copy of some of this shard. One other copy does
    /// not rule that out, since it may have damage that only a transfer will find.
    pub fn may_need_set_aside_data(&self, now: Instant) -> bool {
        if self.is_rebuilt && !self.repair.is_damaged {
            return false;
        }
        let good_copies = self.repair.good_peers.values().filter(|&&at| now < at + SILENCE).count();
        // A replica that began empty can't know what it had. A leader that is rebuilding it has a majority with all of that.
        let is_being_rebuilt = self.vigil.has_leader() && (!self.is_empty() || self.transfer.has_source());
        good_copies < 2 || !(self.repair.is_damaged || is_being_rebuilt)
    }

    /// What the log must say of a checkpoint that is taken now, in case the index loses it.
    pub fn checkpoint_note(&self) -> CheckpointNote {
        CheckpointNote {
            space: self.state.space.0,
            last_applied: LogEnd::of(&self.state.summary),
            kept_after: None,
        }
    }

    /// Acts on what another node's report says about damage there, or about a good copy there.
    pub(super) fn repair_reported(&mut self, from: NodeId, report: &Report, cx: &mut Context) {
        match report.damaged_at {
            Some(needed) => {
                self.repair.damaged_peers.insert(from, needed);
                // The damaged replica has applied the entry, so it is committed. There may be no leader to say so.
                if self.consensus.has_entry(needed.index, needed.term) {
                    self.consensus.commit_to(needed.index);
                }
                let unsaved = self.state.saved_index() + 1..=self.state.summary.index;
                if !self.repair.is_damaged && unsaved.contains(&needed.index.max(1)) {
                    cx.out.emit(NodeEvent::CheckpointWanted);
                }
            }
            None => _ = self.repair.damaged_peers.remove(&from),
        }
        let is_good = match self.repair.is_damaged {
            true => report.offered_bytes.is_some(),
            false => report.damaged_at.is_none() && !report.has_no_copy && report.last_index > 0,
        };
        match is_good {
            true => _ = self.repair.good_peers.insert(from, cx.now),
            false => _ = self.repair.good_peers.remove(&from),
        }
        self.withdraw_if_repairing(cx);
        let wants_copy = self.repair.is_damaged && !self.leads() && !self.is_passing_on_damaged_copy();
        if let Some(bytes) = report.offered_bytes.filter(|_| wants_copy) {
            self.demand.catch_up.shard_bytes = bytes;
            self.transfer.offered(from, report.lead.is_some(), cx.now);
        }
    }

    /// The size of this replica's checkpoint, if the replica on `node` is damaged and could be repaired from it.
    pub(super) fn offer_to(&self, node: NodeId, cx: ReadContext) -> Option<u64> {
        let needed = self.repair.damaged_peers.get(&node)?;
        (self.can_export() && !self.repair.is_damaged && self.state.saved_index() >= needed.index)
            .then(|| cx.quotas.room.size_of(self.state.space))
    }

    /// How the repair stands, for status.
    pub fn repair_status(&self) -> replica_status::Repair {
        match self.is_repairing() {
            false => replica_status::Repair::None,
            true if self.transfer.has_source() => replica_status::Repair::Copying,
            true => replica_status::Repair::Waiting,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use raft::eraftpb::{Message, MessageType};
    use runnel_proto::ShardId;
    use runnel_proto::wire::Member;

    use super::*;
    use crate::command::Membership;
    use crate::consensus::{Consensus, EntryLog};
    use crate::context::Fixture;
    use crate::message::Address;
    use crate::peer::RaftMessage;
    use crate::storage::{EntryHeader, Log, Room};

    struct NoLog;

    impl Log for NoLog {
        fn append_entry(&mut self, _: EntryHeader, _: &[u8]) -> Address {
            Address(1)
        }

        fn append_note(&mut self, _: &[u8]) -> Address {
            Address(1)
        }
    }

    fn id(node: u32) -> ReplicaId {
        ReplicaId::founder(NodeId(node))
    }

    /// A shard's only voter, on node 1, in which damage has been found.
    struct Damaged {
        replica: Shard,
        fixture: Fixture,
    }

    impl Damaged {
        fn with_learners(learners: &[u32]) -> Damaged {
            let cluster = crate::control::found(1, vec![Member::default(); 3], 1);
            let mut fixture = Fixture::new(NodeId(1), cluster, Instant::ZERO);
            let mut replica = Shard::founder(ShardId(1), &mut fixture.context());
            let (summary, vote) = (&mut replica.state.summary, replica.consensus.vote());
            [summary.voters, summary.learners] =
                [&[1], learners].map(|nodes| nodes.iter().map(|&node| id(node).0).collect());
            replica.consensus = Consensus::new(id(1), EntryLog::after(1, 1), vote, 1, summary);
            replica.consensus.campaign();
            replica.found_damage("a test says so", &mut fixture.context());
            let mut damaged = Damaged { replica, fixture };
            damaged.settle();
            damaged.replica.state.take_changes();
            damaged.replica.state.saved();
            damaged
        }

        /// Node 2's log ends at 2, beyond the leader's reach, and it has no room. Node 3 is empty, and has so much `room`.
        fn with_a_full_learner(room: u64) -> Damaged {
            let mut damaged = Damaged::with_learners(&[2, 3]);
            damaged.replica.consensus.propose_thriftily(bytes::Bytes::new());
            damaged.settle();
            let log = damaged.replica.consensus.log_mut();
            log.drop_data(3, 3, 0);
            log.compact(3);
            let term = damaged.replica.consensus.term();
            let full =
                Report { replica: id(2).0, term, last_index: 2, waits_for_room: true, ..Report::default() };
            damaged.replica.reported(NodeId(2), full, None, &mut damaged.fixture.context());
            damaged.hear(3, 0);
            damaged.fixture.view.peers.all.entry(NodeId(3)).or_default().health.room_for_moves = room;
            damaged
        }

        fn settle(&mut self) {
            for _ in 0..3 {
                self.replica.advance(&mut self.fixture.context(), &mut NoLog);
                self.replica.synced(Address(u64::MAX));
                self.replica.chore().run();
                self.replica.finish(&mut self.fixture.context());
                self.replica.tick(&mut self.fixture.context(), u64::MAX);
            }
        }

        fn hear(&mut self, node: u32, last_index: u64) {
            let term = self.replica.consensus.term();
            let report = Report { replica: id(node).0, term, last_index, ..Report::default() };
            self.replica.reported(NodeId(node), report, None, &mut self.fixture.context());
        }

        /// Whether nodes 2 and 3 are given chunks.
        fn allowed_to_pull(&self) -> [bool; 2] {
            [2, 3].map(|node| self.replica.can_export_to(NodeId(node), self.fixture.read()))
        }

        /// The node that an empty replica on `node` pulls from, once it has heard this leader.
        fn source_of(&self, node: u32) -> Option<NodeId> {
            let mut fixture = Fixture::new(NodeId(node), self.fixture.view.cluster.clone(), Instant::ZERO);
            let mut receiver = Shard::empty(ShardId(1), &mut fixture.context());
            let mut report = self.replica.report(NodeId(node), self.fixture.read());
            let lead = report.lead.as_mut().unwrap();
            (lead.to, lead.starts_after) = (receiver.id().0, 1);
            receiver.reported(NodeId(1), report, None, &mut fixture.context());
            receiver.transfer.source()
        }
    }

    #[test]
    fn a_second_learner_copies_from_the_first_and_not_from_the_damaged_only_voter() {
        let mut damaged = Damaged::with_learners(&[2, 3]);
        damaged.hear(3, 0);
        assert_eq!(damaged.source_of(3), Some(NodeId(2)), "nothing is known of node 2");
        damaged.hear(2, 0);
        assert_eq!(damaged.source_of(3), Some(NodeId(1)), "node 2 is empty");
        damaged.hear(2, 2);
        assert_eq!(damaged.source_of(3), Some(NodeId(2)), "node 2 has a copy");
        damaged.fixture.view.cluster.members[1].dead = true;
        assert_eq!(damaged.source_of(3), Some(NodeId(1)), "node 2 is dead");
    }

    #[test]
    fn a_second_learner_waits_for_one_that_has_a_copy_beyond_the_log_s_reach() {
        let mut damaged = Damaged::with_learners(&[2, 3]);
        let log = damaged.replica.consensus.log_mut();
        log.drop_data(2, 2, 0);
        log.compact(2);
        damaged.hear(2, 1);
        damaged.hear(3, 0);
        assert_eq!(damaged.allowed_to_pull(), [true, false]);
        assert_eq!(damaged.replica.report(NodeId(3), damaged.fixture.read()).lead.unwrap().starts_after, 0);
        damaged.hear(2, 2);
        assert_eq!(damaged.source_of(3), Some(NodeId(2)));
    }

    #[test]
    fn a_learner_is_not_removed_while_it_may_have_the_last_intact_copy_of_a_message() {
        let mut damaged = Damaged::with_a_full_learner(0);
        damaged.fixture.view.cluster.shards[1].nodes = vec![1, 3];
        let is_removed = |it: &Damaged| matches!(it.replica.next_member_change(it.fixture.read()), Some(Membership::Remove(gone)) if gone == id(2));
        assert!(!is_removed(&damaged));
        damaged.fixture.view.cluster.members[1].dead = true;
        assert!(is_removed(&damaged), "node 2 is dead");
        damaged.fixture.view.cluster.members[1].dead = false;
        damaged.hear(2, 3);
        assert!(!is_removed(&damaged), "node 2 has caught up, and node 3 is still empty");
        damaged.hear(3, 3);
        assert!(is_removed(&damaged), "node 3 has copied it");
    }

    #[test]
    fn an_empty_learner_takes_the_old_copy_of_a_full_one_and_then_copies_the_voter() {
        let mut damaged = Damaged::with_a_full_learner(u64::MAX);
        assert_eq!((damaged.source_of(3), damaged.allowed_to_pull()), (Some(NodeId(2)), [true, false]));
        damaged.hear(3, 1);
        assert_eq!(damaged.allowed_to_pull(), [true, false], "node 2 has more");
        damaged.hear(3, 2);
        assert_eq!(damaged.allowed_to_pull(), [true, true]);
    }

    /// A known issue. Its fix must give up no message that only the full learner has intact.
    #[test]
    #[should_panic(expected = "node 3 gets no copy")]
    fn a_full_learner_holds_up_no_other_that_has_room_for_one_copy() {
        let damaged = Damaged::with_a_full_learner(1);
        assert!(
            damaged.replica.source_for(NodeId(3), damaged.fixture.read()) != Source::NoneYet,
            "node 3 gets no copy"
        );
    }

    #[test]
    fn of_two_half_copied_learners_only_the_one_that_is_ahead_goes_on() {
        let mut damaged = Damaged::with_learners(&[2, 3]);
        for (node, chunk) in [(2, 4), (3, 9), (2, 5)] {
            damaged.hear(node, 0);
            damaged.replica.note_pull(NodeId(node), chunk, damaged.fixture.now);
        }
        assert_eq!(damaged.allowed_to_pull(), [false, true]);
        damaged.fixture.now += PATIENCE;
        assert_eq!(damaged.allowed_to_pull(), [true, true], "node 3 has stopped pulling");
    }

    #[test]
    fn a_learner_saves_its_own_messages_before_it_copies_a_damaged_voter() {
        let Damaged { replica: voter, fixture } = Damaged::with_learners(&[2]);
        let mut report = voter.report(NodeId(2), fixture.read());
        report.lead.as_mut().unwrap().starts_after = 9;
        let mut fixture = Fixture::new(NodeId(2), fixture.view.cluster, Instant::ZERO);
        let mut learner = Shard::founder(ShardId(1), &mut fixture.context());
        learner.state.summary.voters = vec![id(1).0];
        learner.reported(NodeId(1), report, None, &mut fixture.context());
        learner.tend_transfer(&mut fixture.context());
        assert!(fixture.out.has(&NodeEvent::CheckpointWanted) && !learner.is_pulling());
        learner.state.take_changes();
        learner.state.saved();
        learner.tend_transfer(&mut fixture.context());
        assert!(learner.is_pulling());
    }

    /// A known issue. `runnel cluster wait` waits for that vote. Its fix must keep the shard's leader.
    #[test]
    #[should_panic(expected = "the learner gets no vote")]
    fn a_cluster_of_two_with_a_damaged_only_copy_comes_to_rest() {
        let mut damaged = Damaged::with_learners(&[2]);
        damaged.fixture.view.cluster.shards[1].nodes = vec![1, 2];
        let (term, index) = (damaged.replica.consensus.term(), damaged.replica.consensus.last_index());
        let (msg_type, from, to) = (MessageType::MsgAppendResponse, id(2).0, id(1).0);
        damaged.replica.consensus.step(Message { msg_type, from, to, term, index, ..Message::default() });
        damaged.hear(2, index);
        damaged.replica.repair.is_damaged = false;
        assert!(
            damaged.replica.next_member_change(damaged.fixture.read()).is_some(),
            "the control has failed"
        );
        damaged.replica.repair.is_damaged = true;
        assert!(
            damaged.replica.next_member_change(damaged.fixture.read()).is_some(),
            "the learner gets no vote"
        );
    }

    /// A known issue. Promise 10 forbids that vote, and promise 11 needs it.
    #[test]
    #[should_panic(expected = "the shard has no leader")]
    fn a_damaged_voter_of_two_that_has_no_room_for_a_repair_stops_no_shard() {
        let cluster = crate::control::found(1, vec![Member::default(); 2], 1);
        let mut fixture = Fixture::new(NodeId(1), cluster, Instant::ZERO);
        let mut replica = Shard::founder(ShardId(1), &mut fixture.context());
        replica.found_damage("a test says so", &mut fixture.context());
        fixture.quotas.room.reported(Room { free_bytes: 500, ..Room::default() }, 0);
        let offer = Report {
            replica: id(2).0,
            term: 1,
            last_index: 1,
            offered_bytes: Some(1_000),
            ..Report::default()
        };
        replica.reported(NodeId(2), offer, None, &mut fixture.context());
        replica.tick(&mut fixture.context(), u64::MAX);
        assert!(replica.status().lacks_room && replica.voters().count() == 2);
        let (msg_type, from, to) = (MessageType::MsgRequestVote, id(2).0, id(1).0);
        let request = Message { msg_type, from, to, term: 2, log_term: 1, index: 1, ..Message::default() };
        replica.receive(RaftMessage::from_raft(1, request, Duration::ZERO).unwrap(), &mut fixture.context());
        assert_eq!(replica.consensus.vote().for_replica, from, "the shard has no leader");
    }

    /// A known issue. Its fix must not leave the shard on one damaged disk for as long as that node is away.
    #[test]
    #[should_panic(expected = "node 3 would get tombstones")]
    fn no_tombstone_is_sent_for_a_message_that_a_dead_learner_has() {
        let mut damaged = Damaged::with_learners(&[2, 3]);
        damaged.hear(2, 2);
        damaged.hear(3, 0);
        damaged.fixture.view.cluster.members[1].dead = true;
        assert!(
            !damaged.replica.can_export_to(NodeId(3), damaged.fixture.read()),
            "node 3 would get tombstones"
        );
    }
}
