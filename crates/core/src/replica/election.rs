//! When a follower gives up on its leader.
//!
//! A broken connection, or a beat in which the leader no longer claims the shard, is acted on at
//! once. Silence is given longer, since a busy machine is silent too. Either way a campaign begins
//! with pre-votes, which the other follower grants only if it has given up as well.

use std::time::Duration;

use raft::StateRole;
use runnel_proto::NodeId;

use super::Replica;
use crate::config::{Instant, SILENCE, TICK};
use crate::host::Host;
use crate::ids::ReplicaId;
use crate::peer::{Lead, Report};

/// Each replica further down the shard's list of nodes waits this much longer, so that votes don't split.
const STAGGER: Duration = Duration::from_millis(50);
/// How long an election is given, at first. It needs two syncs in a row.
const ELECTION: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Vigil {
    leader_heard_at: Option<Instant>,
    campaign_at: Instant,
    /// Pre-votes asked for, and elections begun, since there last was a leader.
    campaigns: u32,
    elections: u32,
    handed_over: bool,
}

impl Vigil {
    pub fn has_leader(&self) -> bool {
        self.leader_heard_at.is_some()
    }

    /// A little short of [`SILENCE`], so that the first follower to give up finds the other willing.
    pub fn trusts_leader(&self, host: &Host) -> bool {
        self.leader_heard_at.is_some_and(|at| host.now < host.dazed_until.max(at + SILENCE * 3 / 4))
    }

    pub fn heard_leader(&mut self, now: Instant) {
        *self = Vigil { leader_heard_at: Some(now), ..Vigil::default() };
    }

    /// An election is under way, and must be given time to end.
    pub fn await_election(&mut self, handed_over: bool, host: &mut Host) {
        let patience = ELECTION * (1 << self.elections.min(4));
        self.campaign_at = host.now + patience + jitter(patience, host);
        self.elections += 1;
        (self.leader_heard_at, self.handed_over) = (None, handed_over);
    }

    /// This replica leads. Says whether it was asked to.
    pub fn won(&mut self) -> bool {
        std::mem::take(self).handed_over
    }
}

fn jitter(span: Duration, host: &mut Host) -> Duration {
    Duration::from_micros(host.random() % span.as_micros() as u64)
}

impl Replica {
    pub(super) fn lose_leader(&mut self, host: &Host) {
        let lost = self.consensus.leader().map(ReplicaId::node);
        let nodes = host.cluster.shard(self.shard).into_iter().flat_map(|shard| shard.node_ids());
        let rank = nodes.filter(|&node| Some(node) != lost).position(|node| node == host.node).unwrap_or(3);
        self.vigil = Vigil { campaign_at: host.now + STAGGER * rank as u32, ..Vigil::default() };
    }

    /// The node has just begun to serve. The beats that it has had say whether there is a leader.
    pub fn begin(&mut self, host: &mut Host) {
        self.lose_leader(host);
        self.vigil.campaign_at += self.vigil.campaign_at - host.now;
    }

    /// When it gives up on its leader, unless it hears from it.
    pub(super) fn gives_up_at(&self) -> Option<Instant> {
        self.vigil.leader_heard_at.map(|at| at + SILENCE)
    }

    /// When it does that, or else campaigns. A time that has passed means nothing.
    pub fn stirs_at(&self) -> Instant {
        self.gives_up_at().unwrap_or(self.vigil.campaign_at)
    }

    pub(super) fn watch_leader(&mut self, host: &mut Host) {
        if host.now < host.dazed_until {
            return;
        }
        if self.gives_up_at().is_some_and(|at| host.now >= at) {
            self.lose_leader(host);
        }
        if self.vigil.has_leader()
            || host.now < self.vigil.campaign_at
            || self.damaged && self.state.summary.voters.len() > 1
        {
            return;
        }
        self.consensus.campaign();
        let pause = TICK * (2 << self.vigil.campaigns.min(2));
        // Not at the very moment at which the next in the list begins.
        self.vigil.campaign_at = host.now + TICK / 2 + pause + jitter(pause, host);
        self.vigil.campaigns += 1;
    }

    /// Call when Raft may have gone on from pre-votes to an election.
    pub(super) fn note_candidacy(&mut self, before: StateRole, host: &mut Host) {
        if before == StateRole::PreCandidate && self.consensus.role() == StateRole::Candidate {
            self.vigil.await_election(false, host);
        }
    }

    /// A node's connection has broken, or its beat has no claim to this shard.
    pub fn node_lost(&mut self, node: NodeId, host: &mut Host) {
        if !self.consensus.leads()
            && self.vigil.has_leader()
            && self.consensus.leader().is_some_and(|leader| leader.node() == node)
        {
            self.lose_leader(host);
            self.watch_leader(host);
        }
    }

    /// Takes a node's report on its replica of this shard, made after `moment` if that is known.
    pub fn reported(&mut self, from: NodeId, report: Report, moment: Option<Instant>, host: &mut Host) {
        let (replica, term) = (ReplicaId(report.replica), self.consensus.term());
        match report.lead {
            Some(lead) if report.term >= term && replica.node() == from => {
                self.led(replica, report.term, lead, host)
            }
            // A member in a later term ignores this leader, and only an election brings it back.
            _ if report.term > term
                && self.consensus.leads()
                && self.consensus.followers().any(|follower| follower.id == replica) =>
            {
                self.consensus.step_down(report.term);
                self.lose_leader(host);
            }
            // One from an earlier term may have been overtaken by the appends of its sender's new term.
            None if report.term >= term || self.consensus.leader() != Some(replica) => {
                self.node_lost(from, host)
            }
            _ => {}
        }
        self.track_role(host);
        if self.consensus.leads() {
            self.follower_reported(from, report, moment, host);
        }
    }

    fn led(&mut self, leader: ReplicaId, term: u64, lead: Lead, host: &mut Host) {
        let is_member = lead.to == self.id().0;
        if is_member && term == self.consensus.term() && lead.matched > self.consensus.last_index() {
            host.distrust =
                Some(format!("shard {}: the log lacks entries that this node has confirmed", self.shard));
            return;
        }
        // What the leader has matched is in this log only if that was confirmed in the present term.
        let commit =
            if is_member && term == self.consensus.term() { lead.commit.min(lead.matched) } else { 0 };
        self.consensus.follow(leader, term, commit);
        self.vigil.heard_leader(host.now);
        self.everywhere = lead.everywhere;
        if is_member && lead.starts_after != 0 {
            self.out_of_reach(leader.node(), lead.starts_after, host);
        }
    }
}
