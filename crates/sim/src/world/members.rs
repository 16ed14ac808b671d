//! Machines that come and go: how one joins, stays away, is destroyed, or returns after its removal.
//!
//! A member has a [`Node`] from the moment at which a description names it, whether or not any machine
//! ever learns that it is that member. An address leads to whichever machine has it now.

use std::time::Duration;

use runnel_check::history::{self, FaultKind};
use runnel_proto::NodeId;
use runnel_proto::wire::{Cluster, Member};

use super::nodes::{Input, Node, Presence};
use super::{Event, News, World};
use crate::agenda::millis;

/// Leads to any member that is running, as a load balancer's address does.
pub const ANY_ADDRESS: &str = "any:0";
/// A joiner repeats its request after at most this long.
const ASKING: Duration = millis(500);

/// A machine that wants to be a member, and does not know yet which.
#[derive(Clone)]
pub struct Joiner {
    address: String,
    zone: String,
}

impl World {
    /// The nodes whose machines are there, running or not. Some may have been removed and not know it.
    pub fn node_ids(&self) -> Vec<NodeId> {
        self.nodes_that_are(Presence::Present)
    }

    pub(crate) fn nodes_that_are(&self, presence: Presence) -> Vec<NodeId> {
        let nodes = (1..).zip(&self.nodes).filter(|(_, node)| node.presence == presence);
        nodes.map(|(id, _)| NodeId(id)).collect()
    }

    /// Those of [`World::node_ids`] that are members.
    pub fn member_ids(&self) -> Vec<NodeId> {
        self.node_ids().into_iter().filter(|&node| self.cluster.member(node).is_some()).collect()
    }

    /// Whether a member has no machine, and is not going to get one.
    pub(crate) fn is_lost(&self, id: NodeId) -> bool {
        let is_coming = |member: &Member| self.joiners.iter().any(|joiner| joiner.address == member.address);
        match self.nodes[id.0 as usize - 1].presence {
            Presence::Awaited => self.cluster.member(id).is_some_and(|member| !is_coming(member)),
            presence => presence == Presence::Gone && !self.cluster.has_removed(id),
        }
    }

    /// What a running node's own description says of it.
    pub(crate) fn own_entry(&self, id: NodeId) -> Option<&Member> {
        self.process(id)?.broker.cluster().member(id)
    }

    /// The nodes that the description has in a zone, and whose machines are there.
    pub fn nodes_in(&self, zone: &str) -> Vec<NodeId> {
        let is_in = |node: &NodeId| self.cluster.member(*node).is_some_and(|member| member.zone == zone);
        self.node_ids().into_iter().filter(is_in).collect()
    }

    /// Whether the cluster has ever been at rest with three nodes, and so can lose a disk.
    pub(crate) fn is_replicated(&self) -> bool {
        self.audit.descriptions.is_replicated
    }

    /// The newest description that any node has had.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Call after a node's turn: its description may be the newest.
    pub(super) fn review_description(&mut self, id: NodeId) {
        let cluster = self.process(id).expect("it is running").broker.cluster();
        if cluster.version <= self.cluster.version {
            return;
        }
        let cluster = cluster.clone();
        let before = std::mem::replace(&mut self.cluster, cluster);
        if before.topics != self.cluster.topics {
            self.record_topics(&before);
        }
        if (&before.members, &before.shards) == (&self.cluster.members, &self.cluster.shards) {
            return;
        }
        tracing::info!(at = ?self.now, "{}", self.describe_cluster());
        self.audit.described(&before, &self.cluster, &mut self.coverage);
        while self.nodes.len() < self.cluster.last_node as usize {
            self.nodes.push(Node::new(&self.setup, &mut self.chance));
        }
        self.review_loss();
        self.news.push_back(News::Milestone(id));
    }

    /// One turn may apply several changes. A group that was removed and added again is another group.
    pub(super) fn record_topics(&mut self, before: &Cluster) {
        for mut topic in before.topics.iter().cloned() {
            let Some(now) = self.cluster.topics.iter().find(|now| now.id == topic.id) else { continue };
            topic.groups.retain(|group| now.groups.contains(group));
            self.history.push(history::Event::Topic((&topic).into()));
        }
        self.history.extend(self.cluster.topics.iter().map(|topic| history::Event::Topic(topic.into())));
    }

    /// An address that no machine has ever had.
    pub fn new_address(&mut self) -> String {
        self.addresses += 1;
        format!("node:{}", self.addresses)
    }

    /// Starts a machine with an empty disk, which asks to be a member until it is one. Says false, and
    /// does nothing, if the address is taken.
    pub fn join(&mut self, address: &str, zone: &str) -> bool {
        let is_free = self.is_free(address);
        if is_free {
            tracing::info!(at = ?self.now, address, zone, "wants to join");
            self.joiners.push(Joiner { address: address.into(), zone: zone.into() });
            self.later(Duration::ZERO, Event::Ask(address.into()));
        }
        is_free
    }

    /// Has a machine stop asking. It may have been admitted, or may yet be.
    pub fn give_up_joining(&mut self, address: &str) {
        self.joiners.retain(|joiner| joiner.address != address);
    }

    pub(crate) fn joiners(&self) -> usize {
        self.joiners.len()
    }

    pub(crate) fn is_free(&self, address: &str) -> bool {
        let has_it = |node: &Node| {
            node.address == address && matches!(node.presence, Presence::Present | Presence::Away)
        };
        !self.nodes.iter().any(has_it) && !self.joiners.iter().any(|joiner| joiner.address == address)
    }

    /// The node whose machine is at an address, if there is one.
    pub fn node_at(&self, address: &str) -> Option<NodeId> {
        self.node_ids().into_iter().find(|node| self.nodes[node.0 as usize - 1].address == address)
    }

    pub(super) fn resolve(&mut self, address: &str) -> Option<NodeId> {
        if address == ANY_ADDRESS { self.any_running(self.member_ids()) } else { self.node_at(address) }
    }

    pub(super) fn any_running(&mut self, mut nodes: Vec<NodeId>) -> Option<NodeId> {
        nodes.retain(|&node| self.process(node).is_some_and(|process| !process.is_paused));
        self.chance.pick_any(&nodes)
    }

    /// A joiner asks some node, however little that knows, and starts if it is given a description with its address.
    pub(super) fn ask_to_join(&mut self, address: String) {
        let Some(joiner) = self.joiners.iter().find(|joiner| joiner.address == address).cloned() else {
            return;
        };
        if let Some(asked) = self.any_running(self.node_ids()) {
            let cluster = self.process(asked).expect("it is running").broker.cluster().clone();
            self.post(asked, Input::Join(joiner.address.clone(), joiner.zone.clone()));
            let id = cluster.members.iter().find(|member| member.address == address).map(|it| NodeId(it.id));
            if let Some(id) = id.filter(|&id| !self.cluster.has_removed(id) || !self.has_old_disk()) {
                return self.start_as(id, joiner, cluster);
            }
        }
        let pause = self.chance.span(ASKING / 16..ASKING);
        self.later(pause, Event::Ask(address));
    }

    fn start_as(&mut self, id: NodeId, Joiner { address, zone }: Joiner, cluster: Cluster) {
        self.give_up_joining(&address);
        let is_first = self.node(id).presence == Presence::Awaited;
        if is_first {
            self.coverage.reach("nodes_joined");
        } else {
            // It has the address of a machine that is no more, and so takes that one's place.
            self.coverage.reach("places_taken");
            self.renew_disk(id);
        }
        let node = self.node(id);
        (node.presence, node.address, node.zone, node.given) = (Presence::Present, address, zone, cluster);
        node.is_new = !is_first;
        self.start(id);
    }

    /// Gives a node another zone, which it tells the cluster of.
    pub fn set_zone(&mut self, id: NodeId, zone: &str) {
        self.node(id).zone = zone.into();
    }

    /// Call in a node's turn. As the driver does, it says its zone now and then until the description has it.
    pub(super) fn tell_zone(&mut self, id: NodeId) {
        let (now, node) = (self.now, self.node(id));
        let process = node.process.as_deref_mut().expect("it is running");
        if now >= process.zone_told_at + ASKING {
            process.zone_told_at = now;
            let member = process.broker.cluster().member(id);
            if member.is_some_and(|member| member.zone != node.zone) && !node.zone.is_empty() {
                process.broker.ask_for_zone(node.zone.clone());
            }
        }
    }

    /// A node has learnt that it is no member, and stops.
    pub(super) fn retire(&mut self, id: NodeId) {
        assert!(self.cluster.has_removed(id), "a member believes that it was removed: node {id}");
        tracing::info!(node = id.0, at = ?self.now, "stops, since it was removed");
        self.coverage.reach("nodes_retired");
        self.end_process(id);
        let is_bad = self.forget_harm(id);
        let node = self.node(id);
        node.presence = if is_bad { Presence::Gone } else { Presence::Retired };
        // A new machine was given an old description, and took itself for the last one at its address.
        if node.is_new {
            let (address, zone) = (node.address.clone(), node.zone.clone());
            self.join(&address, &zone);
        }
    }

    /// Cuts a node's power, and leaves it off until it is brought back.
    pub fn take_away(&mut self, id: NodeId) {
        self.cut_power(id);
        self.node(id).presence = Presence::Away;
    }

    /// Has the machine of a node that is away or retired put back, unless another has its address. It is not started.
    pub fn bring_back(&mut self, id: NodeId) -> bool {
        let Node { presence, address, .. } = &self.nodes[id.0 as usize - 1];
        let is_retired = *presence == Presence::Retired && self.is_free(address);
        let can_return = is_retired || *presence == Presence::Away;
        if can_return {
            let member = self.cluster.member(id);
            match member.map(|member| member.dead) {
                None => self.coverage.reach("removed_nodes_returned"),
                Some(true) => self.coverage.reach("dead_nodes_returned"),
                Some(false) => {}
            }
            (self.node(id).presence, self.node(id).is_new) = (Presence::Present, false);
        }
        can_return
    }

    /// Ends a machine for good. Says false, and does nothing, if the contract forbids the loss of its disk now.
    pub fn destroy(&mut self, id: NodeId) -> bool {
        let is_allowed = self.lose_disk(id);
        if is_allowed {
            self.cut_power(id);
            self.fault(FaultKind::DiskWiped, format!("node {id} is destroyed"));
            self.coverage.reach("nodes_destroyed");
            self.node(id).presence = Presence::Gone;
            self.review_loss();
        }
        is_allowed
    }

    pub(crate) fn describe_cluster(&self) -> String {
        let Cluster { version, members, shards, .. } = &self.cluster;
        let members = members.iter().map(|it| {
            let Member { id, address, zone, witnesses, next_witnesses, .. } = it;
            let states = [(it.draining, " draining"), (it.dead, " dead")];
            let state: String = states.into_iter().filter_map(|(is, word)| is.then_some(word)).collect();
            format!(
                "\n  member {id} at {address} in {zone:?}{state}, witnesses {witnesses:?} {next_witnesses:?}"
            )
        });
        let shards = shards.iter().map(|it| {
            format!(
                "\n  shard {} on {:?}, joining {:?}, leaving {:?}",
                it.id, it.nodes, it.joining, it.leaving
            )
        });
        format!("version {version}{}", members.chain(shards).collect::<String>())
    }
}
