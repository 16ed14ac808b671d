//! Decides whether a client's connection is for this node, or is to be relayed to another member.
//!
//! A client that cannot reach a node names it in `Hello.relay_to`, on a connection to any other node. That node
//! checks the access token and the cluster id as usual, and then gives the connection back to the driver, which
//! copies bytes between the client and the target. The broker never sees the connection again. The target gets
//! the client's own `Hello`, so it checks the token, its limits and its lease as for any other client.
//!
//! A client cannot tell a dead node from one that is hidden from it, and thousands that all try relays to a dead one would
//! use up the survivors' open files. So each node tells its clients which of its peers it does not hear.

use std::collections::BTreeSet;
use std::time::Duration;

use runnel_model::ids::ConnectionId;
use runnel_model::time::Instant;
use runnel_proto::NodeId;
use runnel_proto::wire::{Hello, Shard, Unheard, event};
use runnel_shard::Relay;

use super::Node;

/// A connection passes through at most this many relays. Two are enough for promise 11: the client's node reaches a
/// majority of the shard's replicas, and one of those is the leader or reaches it.
pub(super) const MAX_HOPS: u32 = 2;
/// How many other nodes a first relay asks, if it cannot reach the target itself.
const SECOND_RELAYS: usize = 2;
/// A peer is unheard after this long, or once its link has broken. A client suspects a silent node no sooner.
const UNHEARD_AFTER: Duration = Duration::from_secs(1);
/// A link that keeps breaking costs each client no more than one event in this time.
const TELLING_GAP: Duration = Duration::from_millis(500);

/// What this node's clients have been told of the peers that it does not hear.
#[derive(Default)]
pub(super) struct ToldUnheard {
    nodes: Vec<u32>,
    next_at: Instant,
}

impl ToldUnheard {
    fn event(&self) -> event::Kind {
        event::Kind::Unheard(Unheard { nodes: self.nodes.clone() })
    }
}

impl Node {
    /// Tells all clients if there is a change in which peers are unheard.
    pub(super) fn tell_unheard(&mut self) {
        if self.now < self.told_unheard.next_at {
            return;
        }
        // After a pause of its own, this node has yet to read what its peers have sent.
        let is_dazed = self.now < self.view.pause_grace_until;
        let unheard = self.view.peers.all.iter().filter(|(node, peer)| {
            let is_certain =
                !is_dazed || peer.heard_at.is_none() || self.told_unheard.nodes.contains(&node.0);
            peer.close && is_certain && !peer.heard_within(self.now, UNHEARD_AFTER)
        });
        let nodes = Vec::from_iter(unheard.map(|(node, _)| node.0));
        if nodes != self.told_unheard.nodes {
            self.told_unheard = ToldUnheard { nodes, next_at: self.now + TELLING_GAP };
            self.workers.local_mut().clients.broadcast(&self.told_unheard.event());
        }
    }

    /// Tells a client that has just been welcomed what the others know.
    pub(super) fn tell_unheard_to(&mut self, id: ConnectionId) {
        if !self.told_unheard.nodes.is_empty() {
            self.workers.local_mut().clients.send(id, self.told_unheard.event());
        }
    }

    /// The relay that a `Hello` asks for, if this node can provide it. If it cannot, it welcomes the client itself,
    /// which also gives a client that asks for a removed node the newer description.
    pub(super) fn relay_for(&self, id: ConnectionId, hello: &Hello) -> Option<Relay> {
        let (cluster, target) = (&self.view.cluster, NodeId(hello.relay_to));
        let is_our_client = hello.cluster_id == 0 || hello.cluster_id == cluster.id;
        if target == self.view.node || hello.relay_hops >= MAX_HOPS || !is_our_client {
            return None;
        }
        cluster.member(target)?;
        let relay_hops = hello.relay_hops + 1;
        let second_relays = if relay_hops < MAX_HOPS { self.second_relays(id, target) } else { Vec::new() };
        // The cluster id makes a node of another cluster refuse, if it has taken over the target's address.
        let mut hello = Hello { relay_hops, cluster_id: cluster.id, ..hello.clone() };
        hello.relayed_by.truncate(relay_hops as usize - 1);
        hello.relayed_by.push(self.view.node.0);
        let trail = self.workers.local().clients.all.get(&id).and_then(|it| it.shared.trail.get());
        hello.relayed_for.truncate(relay_hops as usize - 1);
        hello.relayed_for.extend(trail.and_then(|it| it.address()).map(|address| address.to_string()));
        Some(Relay { target, second_relays, hello, early: Vec::new() })
    }

    /// Nodes that share a shard with the target, since only those keep a link to it. The choice differs from one
    /// connection to the next, so a client that keeps asking tries them all.
    fn second_relays(&self, id: ConnectionId, target: NodeId) -> Vec<NodeId> {
        let replicas = self.view.cluster.shards_on(target).flat_map(Shard::all_node_ids);
        let neighbours: BTreeSet<NodeId> =
            replicas.filter(|&node| node != target && node != self.view.node).collect();
        let mut neighbours = Vec::from_iter(neighbours);
        let first = xxhash_rust::xxh3::xxh3_64(&id.0.to_le_bytes()) as usize % neighbours.len().max(1);
        neighbours.rotate_left(first);
        neighbours.truncate(SECOND_RELAYS);
        neighbours
    }

    /// Forgets a connection and hands it to the driver, if it is to be relayed. The driver asks after each frame
    /// from a client that has not been welcomed, and after each verdict on such a client's token.
    pub fn take_relay(&mut self, id: ConnectionId) -> Option<Relay> {
        let connection =
            self.workers.local_mut().clients.all.get_mut(&id).filter(|connection| !connection.closing)?;
        let relay = connection.relay.take()?;
        self.handle_disconnected(id);
        Some(*relay)
    }
}
