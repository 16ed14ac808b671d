//! How a leader brings a shard's members into line with the cluster's description.
//!
//! The control group only says on which nodes a shard should be. The leader brings that about one step
//! at a time, from what the nodes report, so lost replicas are rebuilt without the control group, and
//! nothing has to remember a plan. A move's new replica has caught up and votes before the old one is
//! removed, so there are never fewer copies than before.

use runnel_cluster::control::REPLICAS;
use runnel_cluster::control::salvage::GENERATION_LEAP;
use runnel_cluster::peer::Moved;
use runnel_model::command::Membership;
use runnel_model::ids::ReplicaId;
use runnel_model::storage::Log;
use runnel_model::summary::LogEnd;
use runnel_proto::NodeId;
use runnel_proto::wire;

use super::Shard;
use super::message_repair::is_given_up;
use crate::context::{Context, ReadContext};

impl Shard {
    pub(super) fn voters(&self) -> impl Iterator<Item = ReplicaId> + '_ {
        self.state.summary.voters.iter().copied().map(ReplicaId)
    }

    fn learners(&self) -> impl Iterator<Item = ReplicaId> + '_ {
        self.state.summary.learners.iter().copied().map(ReplicaId)
    }

    pub(super) fn unwanted_voters(&self, placed: &wire::Shard) -> impl Iterator<Item = ReplicaId> {
        self.voters().filter(|id| !placed.nodes.contains(&id.node().0))
    }

    /// Makes this replica the shard's only member, with all that it has, in `term` or a later one.
    ///
    /// If `is_split_in_doubt`, it has just been split off by an entry from before the salvage. Its state may then have messages
    /// that were never committed, and only its parent's log could tell which.
    pub fn salvage(&mut self, term: u64, is_split_in_doubt: bool, cx: &mut Context, log: &mut impl Log) {
        // Any damage is found again, and then there is no other replica to repair it from.
        (self.transfer, self.repair, self.splits.copied_first_from) = Default::default();
        // The state learns of entries only when they are written.
        self.write(cx, log);
        let redating = self.entry_for_doubt(is_split_in_doubt);
        self.consensus.salvage(term, self.narrowing(&cx.view.cluster), redating);
        self.owe_missed_splits(&cx.view.cluster);
        self.track_role(cx);
        self.lose_leader(cx.read());
        self.write(cx, log);
    }

    /// What must begin a generation, so that no reader passes over a message that has taken another's position.
    fn entry_for_doubt(&self, is_split_in_doubt: bool) -> Option<Vec<u8>> {
        match is_split_in_doubt {
            true => Some(self.state.voiding_entry()),
            false => self.state.redating_entry(self.consensus.committed()),
        }
    }

    /// Leaves any term below `term`, and with it that term's leader.
    pub fn raise_term(&mut self, term: u64, cx: &mut Context) {
        if self.consensus.term() < term {
            self.consensus.step_down(term);
            self.track_role(cx);
            self.lose_leader(cx.read());
        }
    }

    /// Call at once whenever Raft may have won an election. The first leader of a doubted shard commits entries whose places
    /// the lost replicas may have given to others. Its first entry begins the generation, so that very entry must redate
    /// them: were it committed alone, a successor could not tell which entries had been in doubt.
    pub(super) fn redate_if_first_of_generation(&mut self) {
        let Some(before) = self.consensus.term_before_first_entry() else { return };
        if self.consensus.term() < before + GENERATION_LEAP {
            return;
        }
        // Without an entry of its own, nothing shows that a child's split was committed, or the messages before that.
        let last = LogEnd { term: before, index: self.consensus.last_index() - 1 };
        if let Some(entry) = self.entry_for_doubt(self.splits.doubted_origin == Some(last)) {
            self.consensus.fill_first_entry(entry.into());
        }
    }

    /// Whether each of the nodes that should have a voter has one.
    pub(super) fn has_all_voters(&self, placed: &wire::Shard) -> bool {
        placed.node_ids().all(|node| self.voters().any(|voter| voter.node() == node))
    }

    pub(super) fn next_member_change(&self, cx: ReadContext) -> Option<Membership> {
        let (summary, now) = (&self.state.summary, cx.now);
        let reported = |node: NodeId| self.followers.replica_on(node, now);
        let is_lost = |id: &ReplicaId| reported(id.node()).is_some_and(|replica| replica != *id);
        if let Some(lost) = self.voters().find(is_lost).filter(|_| summary.is_exchanging()) {
            return Some(self.end_for_loss(lost));
        }
        // A lost voter goes first. If its successor were promoted beside it and then lost as well, two
        // of four would be left, for good. And with two voters left every write still has two copies.
        let mut removable = self.learners().chain(self.voters().filter(|_| summary.voters.len() >= REPLICAS));
        if let Some(lost) = removable.find(is_lost).filter(|_| !summary.is_exchanging()) {
            return Some(Membership::Remove(lost));
        }
        // The log says which move is the latest, so that a leader with an old description can't take
        // back a node that has been told to delete its replica.
        let placed = cx
            .view
            .cluster
            .shard(self.shard)
            .filter(|placed| placed.moved_version >= summary.moved_version)?;
        if placed.moved_version > summary.moved_version {
            return Some(Membership::BeginMove(placed.moved_version));
        }
        if summary.is_exchanging() {
            return self.end_of_exchange(placed, cx);
        }
        if let Some(spare) = self.learners().find(|id| !placed.nodes.contains(&id.node().0)) {
            return Some(Membership::Remove(spare));
        }
        if let Some(change) = self.next_voter_change(placed, cx) {
            return Some(change);
        }
        // Until a node knows of the move, it may report a replica that it is about to delete.
        let knows = |node: &NodeId| {
            cx.view.peers.all.get(node).is_some_and(|peer| peer.cluster_version >= placed.moved_version)
        };
        let missing = placed.node_ids().filter(|&node| !self.member_nodes().any(|member| member == node));
        missing.filter(knows).find_map(reported).map(Membership::AddLearner)
    }

    /// A move never makes an even number of voters out of three or five, since half of them may be in one zone.
    fn next_voter_change(&self, placed: &wire::Shard, cx: ReadContext) -> Option<Membership> {
        let (has, wants) = (self.state.summary.voters.len(), placed.nodes.len());
        let goes_by_two = has >= REPLICAS && has % 2 == 1 && has.abs_diff(wants) >= 2;
        let wanted = self.learners().filter(|id| placed.nodes.contains(&id.node().0));
        let mut ready = wanted.filter(|&id| self.followers.keeps_up(id, cx.now));
        let fewer = match goes_by_two {
            _ if has <= wants => None,
            true => self.reduction(placed, cx),
            false => self.spare_voter(placed, cx).map(Membership::Remove),
        };
        fewer.or_else(|| {
            let learner = ready.next()?;
            match goes_by_two {
                _ if has >= wants => self.replacement(learner, placed, cx),
                true => {
                    Some(Membership::Exchange { coming: vec![learner, ready.next()?], going: Vec::new() })
                }
                false => Some(Membership::Promote(learner)),
            }
        })
    }

    /// A voter that the shard is leaving and can do without. A leader hands over before it goes.
    fn spare_voter(&self, placed: &wire::Shard, cx: ReadContext) -> Option<ReplicaId> {
        let unwanted = || self.unwanted_voters(placed).filter(|&id| id != self.id());
        let is_well = |id: ReplicaId| self.is_well(id, cx);
        unwanted()
            .find(|&id| !is_well(id))
            .or_else(|| unwanted().next().filter(|_| self.voters().all(is_well)))
    }

    /// Whether this replica may lack a message that a node which the shard is leaving still has. A transfer may bring tombstones.
    pub(super) fn needs_old_copies(&self, cx: ReadContext) -> bool {
        let leaving = cx.view.cluster.shard(self.shard).map_or(&[][..], |placed| &placed.leaving);
        let is_needed = |node: NodeId| {
            self.may_have_last_copy(node, cx) || cx.view.awaited_copies.contains_key(&(node, self.shard))
        };
        // A follower may not have heard of the move yet.
        self.is_receiving()
            || leaving.is_empty() && self.leader.is_none() && self.misses_messages()
            || leaving.iter().copied().map(NodeId).any(is_needed)
    }

    /// The shard's move, if this replica leads and the nodes that it has left are no longer needed as members.
    ///
    /// For that it is not enough that their removal is committed. Members change when an entry is
    /// applied, so a voter that has not heard would still count on them in an election.
    pub fn finished_move(&self, cx: ReadContext) -> Option<Moved> {
        let placed =
            cx.view.cluster.shard(self.shard).filter(|placed| placed.is_moving() && self.leader.is_some())?;
        let summary = &self.state.summary;
        let knows = |id: ReplicaId| {
            let known =
                if id == self.id() { self.members_known_at } else { self.followers.members_known_at(id) };
            known >= summary.members_changed_at
        };
        let has_just_its_voters = summary.learners.is_empty()
            && summary.voters.len() == placed.nodes.len()
            && self.has_all_voters(placed);
        let is_over = summary.moved_version == placed.moved_version
            && !summary.is_exchanging()
            && has_just_its_voters
            && self.voters().all(knows);
        let may_need_them =
            |id: ReplicaId| id != self.id() && !self.followers.can_spare_old_copies(id, cx.now);
        let has_old_copies = placed.leaving.iter().any(|&node| !is_given_up(NodeId(node), cx));
        let keeps_old_copies =
            self.needs_old_copies(cx) || has_old_copies && self.voters().any(may_need_them);
        is_over.then_some(Moved { shard: self.shard.0, version: summary.moved_version, keeps_old_copies })
    }
}
