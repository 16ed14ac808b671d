//! Decides whether a client's connection is for this node, or is to be relayed to another member.
//!
//! A client that cannot reach a node names it in `Hello.relay_to`, on a connection to any other node. That node
//! checks the access token and the cluster id as usual, and then gives the connection back to the driver, which
//! copies bytes between the client and the target. The broker never sees the connection again. The target gets
//! the client's own `Hello`, so it checks the token, its limits and its lease as for any other client.

use std::collections::BTreeSet;

use runnel_model::ids::ConnectionId;
use runnel_proto::NodeId;
use runnel_proto::wire::{Hello, Shard};
use runnel_shard::Relay;

use super::Node;

/// A connection passes through at most this many relays. Two are enough for promise 11: the client's node reaches a
/// majority of the shard's replicas, and one of those is the leader or reaches it.
pub(super) const MAX_HOPS: u32 = 2;
/// How many other nodes a first relay asks, if it cannot reach the target itself.
const SECOND_RELAYS: usize = 2;

impl Node {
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
