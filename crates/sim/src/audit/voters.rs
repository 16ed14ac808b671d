//! What a change does to a shard's members, worked out apart from the broker.

use std::collections::BTreeSet;

use runnel_model::command::Membership;
use runnel_model::ids::ReplicaId;
use runnel_proto::NodeId;
use runnel_proto::wire::Cluster;

pub type Voters = BTreeSet<ReplicaId>;

/// A shard's members from one entry on.
#[derive(Clone)]
pub struct Step {
    pub index: u64,
    /// Each must have a majority. They differ only during an exchange.
    old: Voters,
    new: Voters,
    pub learners: Voters,
}

impl Step {
    pub fn founding(founders: &Voters) -> Step {
        Step { index: 0, old: founders.clone(), new: founders.clone(), learners: Voters::new() }
    }

    pub fn then(&self, index: u64, change: &Membership) -> Step {
        let Step { mut old, mut new, mut learners, .. } = self.clone();
        match change {
            Membership::AddLearner(replica) => _ = learners.insert(*replica),
            Membership::Promote(replica) => {
                learners.remove(replica);
                [&mut old, &mut new].into_iter().for_each(|set| _ = set.insert(*replica));
            }
            Membership::Remove(replica) => {
                [&mut old, &mut new, &mut learners].into_iter().for_each(|set| _ = set.remove(replica))
            }
            Membership::Exchange { coming, going } => {
                learners.retain(|learner| !coming.contains(learner));
                new.retain(|voter| !going.contains(voter));
                new.extend(coming);
            }
            Membership::Complete => old = new.clone(),
            Membership::Revert => new = old.clone(),
            Membership::BeginMove(_)
            | Membership::Salvage(_)
            | Membership::Split(_)
            | Membership::Narrow { .. } => {}
        }
        Step { index, old, new, learners }
    }

    pub fn voters(&self) -> Voters {
        &self.old | &self.new
    }

    pub fn is_exchanging(&self) -> bool {
        self.old != self.new
    }

    pub fn hangs_on_a_zone(&self, cluster: &Cluster) -> bool {
        hangs(&nodes_of(&self.old), cluster) || hangs(&nodes_of(&self.new), cluster)
    }
}

pub fn nodes_of(voters: &Voters) -> BTreeSet<NodeId> {
    voters.iter().map(|voter| voter.node()).collect()
}

/// Whether the loss of one zone would leave no majority of these nodes. One without a zone is its own.
pub fn hangs(nodes: &BTreeSet<NodeId>, cluster: &Cluster) -> bool {
    let zone = |node| cluster.member(node).map(|member| &member.zone).filter(|zone| !zone.is_empty());
    let are_together = |one, other| one == other || zone(one).is_some() && zone(one) == zone(other);
    nodes
        .iter()
        .any(|&one| 2 * nodes.iter().filter(|&&other| are_together(one, other)).count() >= nodes.len())
}
