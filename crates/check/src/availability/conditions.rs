//! The faults that are in force, as whoever injected them knows them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use runnel_proto::NodeId;
use runnel_proto::wire::Cluster;

/// Everything that has been done to a cluster and not undone, as one client is affected by it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Conditions {
    /// The members that have a machine.
    pub machines: BTreeMap<NodeId, Machine>,
    /// The links that drop everything, each by its sender and its receiver.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// The links that add a delay.
    pub delays: BTreeMap<(NodeId, NodeId), Duration>,
}

/// The faults of one node.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Machine {
    /// Its process exists and is not paused.
    pub runs: bool,
    /// A number that changes whenever its process is started.
    pub starts: u64,
    /// It may work but need not, because its disk is slow or it has been told to stop.
    pub is_hampered: bool,
    /// Its disk does nothing at all.
    pub is_disk_hung: bool,
    /// Something else has taken its disk's room.
    pub is_disk_filled: bool,
    /// Its disk has been emptied, rolled back or damaged, and that has not been made good.
    pub is_disk_bad: bool,
    /// Its bad disk has been emptied or set aside, and has not been rebuilt.
    pub is_disk_emptied: bool,
    /// The client has a direct path to it.
    pub is_near_client: bool,
}

impl Machine {
    /// Whether it can make a write durable promptly.
    pub fn writes(&self) -> bool {
        self.runs && !self.is_disk_hung && !self.is_hampered && !self.is_disk_filled
    }
}

impl Conditions {
    /// A machine that does not exist does not run.
    pub fn machine(&self, node: NodeId) -> Machine {
        self.machines.get(&node).copied().unwrap_or_default()
    }

    /// What faults add to the round trip between two running nodes, or `None` if there is no round trip.
    pub fn added_round_trip(&self, one: NodeId, other: NodeId) -> Option<Duration> {
        let ways = [(one, other), (other, one)];
        let is_open = self.machine(one).runs
            && self.machine(other).runs
            && ways.iter().all(|way| !self.cuts.contains(way));
        is_open.then(|| ways.iter().filter_map(|way| self.delays.get(way)).sum())
    }

    /// A client has no path to a node that has joined, until it has reached a known node that hears the control group.
    pub(super) fn hide_unknown_nodes(&mut self, known: &mut BTreeSet<NodeId>, cluster: &Cluster) {
        let seats = &cluster.shards[0];
        let has_news = |&node: &NodeId| {
            let heard = seats.node_ids().filter(|&seat| self.added_round_trip(node, seat).is_some());
            self.machine(node).is_near_client && 2 * heard.count() > seats.nodes.len()
        };
        if known.iter().any(has_news) {
            known.extend(self.machines.keys());
        }
        self.machines.iter_mut().for_each(|(node, machine)| machine.is_near_client &= known.contains(node));
    }

    pub(super) fn has_cut_link(&self, node: NodeId) -> bool {
        self.cuts.iter().any(|&(from, to)| from == node || to == node)
    }

    pub(super) fn has_slow_link(&self, node: NodeId) -> bool {
        self.delays.keys().any(|&(from, to)| from == node || to == node)
    }

    /// The running nodes that the client can ask, directly or through up to two relays. A second relay shares a shard
    /// with its target.
    pub fn reachable(&self, cluster: &Cluster) -> BTreeSet<NodeId> {
        let near = self.machines.iter().filter(|(_, machine)| machine.runs && machine.is_near_client);
        let is_linked = |one: NodeId, other: NodeId| self.added_round_trip(one, other).is_some();
        let is_one_relay_away = |node: NodeId| near.clone().any(|(&relay, _)| is_linked(relay, node));
        let is_reached = |&node: &NodeId| {
            let mut second_relays = cluster.shards_on(node).flat_map(|shard| shard.all_node_ids());
            is_one_relay_away(node) || second_relays.any(|it| is_one_relay_away(it) && is_linked(it, node))
        };
        self.machines.keys().copied().filter(is_reached).collect()
    }
}

impl fmt::Display for Conditions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (node, machine) in &self.machines {
            let faults = [
                (!machine.runs, "does not run"),
                (machine.is_disk_hung, "has a hung disk"),
                (machine.is_hampered, "is slow or stopping"),
                (machine.is_disk_filled, "has a full disk"),
                (machine.is_disk_bad, "has a bad disk"),
                (!machine.is_near_client, "is cut off from the client"),
            ];
            for (_, fault) in faults.iter().filter(|(is_so, _)| *is_so) {
                write!(f, "node {node} {fault}; ")?;
            }
        }
        self.cuts.iter().try_for_each(|(from, to)| write!(f, "cut {from}>{to}; "))?;
        self.delays
            .iter()
            .try_for_each(|((from, to), delay)| write!(f, "{from}>{to} +{} ms; ", delay.as_millis()))
    }
}
