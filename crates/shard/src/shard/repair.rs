//! How a damaged replica gets a good copy of its shard, without losing its place in the Raft group.
//!
//! This is for damage to the index. A damaged message is [repaired by itself](super::message_repair).
//!
//! Such damage spoils a replica's checkpoint. It does not spoil the term, the vote, or the entries
//! that the replica has not applied yet, which are in memory. So a damaged replica keeps all of those, and stops
//! applying entries. It asks the other replicas for a checkpoint that is at least as new as the last entry that it
//! applied, pulls one, and writes its later entries again behind that. Every entry that it ever confirmed is then
//! either in the new checkpoint or in its log.
//!
//! Until then it does not vote, lead or answer clients. It still confirms new entries, so a shard whose third replica
//! is down goes on serving. If no replica within reach has the entry that it applied last, it waits: that entry was
//! committed with the help of an absent replica, which alone can give it back.
//!
//! This is the approach of "Protocol-Aware Recovery for Consensus-Based Storage" (Alagappan et al., FAST 2018).

use std::collections::BTreeMap;

use runnel_cluster::peer::{CatchUp, Report};
use runnel_model::config::SILENCE;
use runnel_model::notes::CheckpointNote;
use runnel_model::summary::LogEnd;
use runnel_model::time::Instant;
use runnel_proto::NodeId;
use runnel_proto::wire::replica_status;

use super::Shard;
use crate::context::{Context, NodeEvent, ReadContext};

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
}

impl Repair {
    /// Notes that a good copy has been installed.
    pub(super) fn finish(&mut self) {
        (self.is_damaged, self.is_backlog_full) = (false, false);
    }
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
        self.member_nodes().for_each(|node| cx.out.emit(NodeEvent::HeartbeatWanted(node)));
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
    /// A voter that has no undamaged fellow would wait for ever, which is worse than one unreadable channel. It
    /// carries on instead, and refuses the calls that need what is damaged.
    pub fn is_repairing(&self) -> bool {
        let may_be_good = |node| node != self.id().node() && !self.repair.damaged_peers.contains_key(&node);
        self.repair.is_damaged && (!self.is_voter() || self.voters().any(|voter| may_be_good(voter.node())))
    }

    /// Whether another replica could be repaired from this one.
    pub fn has_sound_copy(&self) -> bool {
        self.has_copy() && self.is_voter() && !self.repair.is_damaged
    }

    /// Whether the replica is damaged, and carries on because no other could repair it.
    pub fn is_damaged_beyond_repair(&self) -> bool {
        self.repair.is_damaged && !self.is_repairing()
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
        let is_being_rebuilt =
            self.election_timer.has_leader() && (!self.is_empty() || self.transfer.has_source());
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
        let wants_copy = self.repair.is_damaged && !self.leads();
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
