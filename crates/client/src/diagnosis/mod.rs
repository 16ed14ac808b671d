//! What is wrong with a cluster, worked out from what its nodes say. The command line, the console, the metrics, the
//! simulator and the benchmark all use this, so they cannot disagree.
//!
//! *Whether* a shard serves is its leader's [`Service`], which rests on entries that it has applied and leases that it
//! has held. *Why* it does not is a second step, which looks for faults among the shard's nodes. A shard for which that
//! finds too little is still reported, with [`Cause::Unknown`].
//!
//! It does no IO and needs no leader, not even the control group's. A node that did not answer the asker counts as down
//! only if no node that did answer hears from it.

mod causes;
#[cfg(test)]
mod tests;
mod words;

use std::collections::{BTreeMap, BTreeSet};

use runnel_proto::wire::replica_status::{Role, Service};
use runnel_proto::wire::{Cluster, NodeStatus, ReplicaStatus, Shard};

pub use causes::Cause;
use causes::{Causes, Nodes};

/// How many copies a shard has in a cluster with enough nodes.
const REPLICAS: usize = 3;

/// How many copies each shard should have: three, or one on each node of a smaller cluster. Dead nodes do not count.
pub fn wanted_copies(cluster: &Cluster) -> usize {
    cluster.members.iter().filter(|member| !member.dead).take(REPLICAS).count()
}

/// The state of every shard, and what an operator should know.
#[derive(Clone, Debug, Default)]
pub struct Diagnosis {
    /// In the order of the description, so the control group is first.
    pub shards: Vec<ShardHealth>,
    /// The worst first: shards that do not serve, then the control group, nodes, and nodes that wait to join.
    pub problems: Vec<Problem>,
}

/// How one shard is.
#[derive(Clone, Debug)]
pub struct ShardHealth {
    /// The shard's id. The control group's is 0.
    pub id: u32,
    /// Whether it accepts and delivers messages.
    pub state: ShardState,
    /// The node that leads it.
    pub leader: Option<u32>,
    /// The voters that are known to be running and able to confirm writes.
    pub serving: Vec<u32>,
    /// The running voters that wait for disk witnesses, if the shard has a majority with them and none without.
    pub waiting: Vec<u32>,
    /// It has a leader and all of its replicas. A planned move leaves a shard whole throughout.
    pub is_whole: bool,
}

/// Whether a shard accepts and delivers messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ShardState {
    /// It has no leader.
    Leaderless,
    /// It has a leader, whose entries are not committed or not applied.
    NotCommitting,
    /// It refuses sends for lack of room.
    Full,
    /// Its leader cannot deliver, or cannot read backlogs.
    NotDelivering,
    /// It refuses some or all sends for overload.
    Overloaded,
    /// Its leader reaches a majority only over very slow links. It commits, but a client can wait for over 10 s.
    Slow,
    /// Its leader did not answer the asker, so only its followers' word is known.
    Unseen,
    /// It has been idle or has just changed its leader, and a probe has yet to show that it works.
    Unproven,
    /// It does.
    Serving,
}

/// Something that is wrong, and how to mend it.
#[derive(Clone, Debug)]
pub struct Problem {
    /// The shards that it is about, which all have this state. A problem of nodes alone has none.
    pub shards: Option<(ShardState, Vec<u32>)>,
    /// Each cause with the nodes that have it. The first in their order is the main one.
    pub causes: BTreeMap<Cause, BTreeSet<u32>>,
    /// What is wrong and why, for people.
    pub summary: String,
    /// What an operator can do, for people.
    pub remedies: Vec<String>,
}

impl Diagnosis {
    /// Diagnoses a cluster of which every member has been asked. `statuses` are from those that answered.
    pub fn new<'a>(cluster: &'a Cluster, statuses: impl IntoIterator<Item = &'a NodeStatus>) -> Diagnosis {
        Diagnosis::of(&Nodes::new(cluster, statuses, true))
    }

    /// Diagnoses as much as one node knows. The shards that it knows too little of are [`ShardState::Unseen`].
    pub fn from_one_node(cluster: &Cluster, status: &NodeStatus) -> Diagnosis {
        Diagnosis::of(&Nodes::new(cluster, [status], false))
    }

    fn of(nodes: &Nodes) -> Diagnosis {
        let mut replicas = BTreeMap::<u32, Vec<(u32, &ReplicaStatus)>>::new();
        for status in nodes.statuses() {
            for replica in &status.replicas {
                replicas.entry(replica.shard).or_default().push((status.node, replica));
            }
        }
        // Shards share a problem if they have the same state for the same kinds of cause.
        let mut groups = BTreeMap::<(bool, ShardState, Vec<Cause>), (Vec<u32>, Causes)>::new();
        let mut shards = Vec::new();
        for shard in &nodes.cluster.shards {
            let view = ShardView::new(shard, replicas.get(&shard.id).map_or(&[], Vec::as_slice));
            let health = view.health(nodes);
            // Its parent has its channels until the split, and tells of any problem with them.
            if shard.is_pending
                && !replicas.contains_key(&shard.id)
                && let Some(parent) = shards.iter().rfind(|it: &&ShardHealth| it.id == shard.parent)
            {
                shards.push(ShardHealth { id: shard.id, is_whole: false, ..parent.clone() });
                continue;
            }
            if health.state != ShardState::Serving {
                let causes = nodes.explain(&view, &health);
                let group = groups.entry((shard.id == 0, health.state, causes.keys().copied().collect()));
                let (ids, all_causes) = group.or_default();
                ids.push(shard.id);
                for (cause, ids) in causes {
                    all_causes.entry(cause).or_default().extend(ids);
                }
            }
            shards.push(health);
        }

        let of_shards = |((_, state, _), (ids, causes))| words::shard_problem(state, ids, causes, nodes);
        let mut problems: Vec<Problem> = groups.into_iter().map(of_shards).collect();
        for (cause, mut ids) in nodes.faults() {
            ids.retain(|id| !problems.iter().any(|problem| problem.blames(cause, *id)));
            if !ids.is_empty() {
                problems.push(words::node_problem(cause, ids, nodes));
            }
        }
        let has_control = shards.first().is_some_and(|control| !control.state.is_stopped());
        problems.extend(words::joiner_problems(nodes, has_control));
        Diagnosis { shards, problems }
    }

    /// Whether every shard is whole and has been shown to serve, no node has a fault, and none waits to join.
    pub fn is_healthy(&self) -> bool {
        self.problems.is_empty() && self.shards.iter().all(|shard| shard.is_whole)
    }

    /// Whether a probe is under way, so that asking again in a moment will tell more.
    pub fn is_provisional(&self) -> bool {
        self.shards.iter().any(|shard| shard.state == ShardState::Unproven)
    }

    /// Whether a shard has no leader although no fault explains that. Nodes answer at different moments, so it may
    /// only have been handed over between two answers.
    pub fn may_show_a_handover(&self) -> bool {
        let is_leaderless = |it: &&Problem| matches!(it.shards, Some((ShardState::Leaderless, _)));
        self.problems.iter().filter(is_leaderless).any(|it| it.causes.contains_key(&Cause::Unknown))
    }

    /// The problem that names a shard, unless that shard serves.
    pub fn problem_of(&self, shard: u32) -> Option<&Problem> {
        self.problems.iter().find(|problem| problem.shard_ids().contains(&shard))
    }

    /// How one shard is.
    pub fn shard(&self, id: u32) -> Option<&ShardHealth> {
        let is_it = |shard: &&ShardHealth| shard.id == id;
        self.shards.get(id as usize).filter(is_it).or_else(|| self.shards.iter().find(is_it))
    }
}

impl ShardState {
    /// Whether the shard is known to accept no sends, or to be unable to deliver.
    pub fn is_stopped(self) -> bool {
        self <= ShardState::NotDelivering
    }

    /// The word for it in JSON.
    pub fn name(self) -> &'static str {
        match self {
            ShardState::Leaderless => "leaderless",
            ShardState::NotCommitting => "not_committing",
            ShardState::Full => "full",
            ShardState::NotDelivering => "not_delivering",
            ShardState::Overloaded => "overloaded",
            ShardState::Slow => "slow",
            ShardState::Unseen => "unseen",
            ShardState::Unproven => "unproven",
            ShardState::Serving => "serving",
        }
    }
}

impl Problem {
    /// The shards that it is about.
    pub fn shard_ids(&self) -> &[u32] {
        self.shards.as_ref().map_or(&[], |(_, ids)| ids)
    }

    /// The first of the causes that were found, in the order in which [`Cause`] sorts, or [`Cause::Unknown`] if none was.
    pub fn main_cause(&self) -> Cause {
        self.causes.keys().next().copied().unwrap_or(Cause::Unknown)
    }

    fn blames(&self, cause: Cause, node: u32) -> bool {
        self.causes.get(&cause).is_some_and(|nodes| nodes.contains(&node))
    }
}

/// One shard's replicas, on the nodes that answered.
struct ShardView<'a> {
    shard: &'a Shard,
    replicas: &'a [(u32, &'a ReplicaStatus)],
    /// The replica that leads, with its node.
    leading: Option<(u32, &'a ReplicaStatus)>,
    /// The voters, as the leader or else the most advanced replica knows them, or else as the description has them.
    members: ReplicaStatus,
}

impl<'a> ShardView<'a> {
    fn new(shard: &'a Shard, replicas: &'a [(u32, &'a ReplicaStatus)]) -> ShardView<'a> {
        // A deposed leader may not know it yet, but a replica that knows of its successor does.
        let newest_term = replicas.iter().filter(|(_, it)| it.leader != 0).map(|(_, it)| it.term).max();
        let leaders =
            replicas.iter().filter(|(_, it)| it.role() == Role::Leader && Some(it.term) >= newest_term);
        let leading = leaders.max_by_key(|(_, replica)| replica.term).copied();
        let informed = replicas.iter().filter(|(_, replica)| !replica.voters.is_empty());
        let members = match leading.or(informed.max_by_key(|(_, replica)| replica.applied_index).copied()) {
            Some((_, ReplicaStatus { voters, coming, going, .. })) => ReplicaStatus {
                voters: voters.clone(),
                coming: coming.clone(),
                going: going.clone(),
                ..ReplicaStatus::default()
            },
            None => ReplicaStatus { voters: shard.nodes.clone(), ..ReplicaStatus::default() },
        };
        ShardView { shard, replicas, leading, members }
    }

    fn replica_on(&self, node: u32) -> Option<&'a ReplicaStatus> {
        self.replicas.iter().find(|(id, _)| *id == node).map(|&(_, replica)| replica)
    }

    fn health(&self, nodes: &Nodes) -> ShardHealth {
        let voters = || self.members.voters.iter().copied();
        let serving: Vec<u32> =
            voters().filter(|&node| nodes.is_heard_of(node) && nodes.may_confirm(node)).collect();
        let is_majority = |counts: &dyn Fn(u32) -> bool| self.members.has_majority(|node| counts(node.0));
        let may_have_majority = is_majority(&|node| nodes.may_confirm(node));
        let waiting = match !may_have_majority && is_majority(&|node| nodes.is_heard_of(node)) {
            true => voters().filter(|&node| nodes.is_heard_of(node) && !nodes.may_confirm(node)).collect(),
            false => Vec::new(),
        };

        let followed = self.replicas.iter().filter(|(_, replica)| replica.leader != 0);
        let followed = followed.max_by_key(|(_, replica)| replica.term).map(|(_, replica)| replica.leader);
        let unseen_leader = followed.filter(|&node| nodes.status(node).is_none() && nodes.may_confirm(node));
        // A replica would know of a leader if its own node were taking part.
        let is_known_leaderless = self.replicas.iter().any(|&(node, replica)| {
            replica.role() != Role::Learner && nodes.would_know_leader(node, &self.members.voters)
        });
        let is_all_seen = voters().all(|node| nodes.status(node).is_some() || !nodes.may_confirm(node));
        let is_slow = self.leading.is_some_and(|(leader, _)| {
            !is_majority(&|node| {
                nodes.may_confirm(node) && !nodes.is_useless(leader, node) && !nodes.is_cut(leader, node)
            }) && voters().any(|node| nodes.is_useless(leader, node))
        });
        let state = match self.leading.map(|(_, replica)| replica.service()) {
            // An idle node confirms one more write after it has lost its witnesses, so a probe alone could pass.
            Some(_) if !may_have_majority => ShardState::NotCommitting,
            Some(Service::NotCommitting | Service::NotApplying | Service::NoClock) => {
                ShardState::NotCommitting
            }
            Some(Service::NoLease | Service::NotReading) => ShardState::NotDelivering,
            Some(Service::NoRoom) => ShardState::Full,
            Some(Service::Shedding) => ShardState::Overloaded,
            Some(Service::Unproven) => ShardState::Unproven,
            // A client that comes after an election needs several round trips more than the leader has needed.
            Some(Service::Serving) if is_slow => ShardState::Slow,
            // A leader of an earlier release reports nothing.
            Some(Service::Serving | Service::Unreported) => ShardState::Serving,
            None if unseen_leader.is_some() => ShardState::Unseen,
            None if is_known_leaderless || is_all_seen || !may_have_majority => ShardState::Leaderless,
            None => ShardState::Unseen,
        };

        let leader = self.leading.map(|(node, _)| node).or(unseen_leader);
        // A move adds a voter before it takes one away.
        let has_enough = match self.shard.is_moving() {
            true => serving.len() >= self.shard.nodes.len(),
            false => self.shard.nodes.iter().all(|node| serving.contains(node)),
        };
        // A salvage takes the lost nodes out of the placement, so that alone does not show what is missing.
        let is_whole = leader.is_some() && has_enough && serving.len() >= wanted_copies(nodes.cluster);
        ShardHealth { id: self.shard.id, state, leader, serving, waiting, is_whole }
    }
}
