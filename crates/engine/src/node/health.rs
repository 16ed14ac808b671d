//! What a node observes for its status, beyond its replicas: its peers, its disk, and the nodes that wait to join.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_cluster::control;
use runnel_model::config::STALL;
use runnel_model::time::Instant;
use runnel_proto::NodeId;
use runnel_proto::wire::{Cluster, Joiner, PeerStatus};
use runnel_shard::context::Peer;
use runnel_shard::shard::Shard;

use super::Node;

/// A joiner asks the members in turn, and each that is down costs it a second. One that has given up is reported this long.
const JOINER_LIFETIME: Duration = Duration::from_secs(10);
/// The most joiners that a node reports.
const MAX_JOINERS: usize = 64;

/// The nodes that have asked to join, by address, each with its last request's moment and what an operator must do.
#[derive(Default)]
pub struct Joiners(BTreeMap<String, (Instant, String)>);

impl Joiners {
    pub fn forget_members(&mut self, cluster: &Cluster) {
        for member in &cluster.members {
            self.0.remove(&member.address);
        }
    }

    pub fn recent(&self, now: Instant) -> Vec<Joiner> {
        let recent = self.0.iter().filter(|(_, (asked_at, _))| now < *asked_at + JOINER_LIFETIME);
        recent
            .map(|(address, (_, remedy))| Joiner { address: address.clone(), remedy: remedy.clone() })
            .collect()
    }
}

impl Node {
    /// Has the status show a node that asks to join. `remedy` is what an operator must do first, or is empty.
    pub fn note_joiner(&mut self, address: &str, remedy: String) {
        let (joiners, now) = (&mut self.joiners.0, self.now);
        joiners.retain(|other, (asked_at, _)| other != address && now < *asked_at + JOINER_LIFETIME);
        let is_member = self.view.cluster.members.iter().any(|member| member.address == address);
        if !is_member && joiners.len() < MAX_JOINERS && control::check_applicant(address, "").is_ok() {
            joiners.insert(address.to_owned(), (now, remedy));
        }
    }

    /// Has each idle shard that this node leads show that it still works. A later status has the result.
    pub fn probe_shards(&mut self) {
        if self.view.health.serving {
            self.with_shards(Shard::probe);
        }
    }

    pub(super) fn peer_statuses(&self) -> Vec<PeerStatus> {
        let now = self.now;
        let status = |(node, peer): (&NodeId, &Peer)| PeerStatus {
            node: node.0,
            is_heard: peer.heard_within(now, STALL),
            is_waiting: !peer.health.serving,
            round_trip: peer.round_trips.extremes(now).map_or(0, |it| it.shortest.as_millis() as u32),
        };
        self.view.peers.all.iter().filter(|(_, peer)| peer.needed).map(status).collect()
    }

    /// Whether a node's heartbeats arrive.
    pub fn hears(&self, node: NodeId) -> bool {
        self.view.peers.all.get(&node).is_some_and(|peer| peer.heard_within(self.now, STALL))
    }

    pub(super) fn is_disk_stalled(&self) -> bool {
        self.tally.unsynced_since().is_some_and(|since| self.now >= since + STALL)
    }

    /// How many of its voters are seconds behind their leaders.
    pub(super) fn lagging_voters(&self) -> usize {
        let lags = |it: &&Shard| it.is_rebuilt() && it.trails_its_leader(self.now);
        self.workers.shards().filter(lags).count()
    }

    /// Whether a load balancer should send this node clients, and a rolling restart may go on to the next node.
    ///
    /// A replica of its own that is catching up makes it unready, for as long as that votes. One that is moving to it does not,
    /// and neither does one whose shard has no leader to catch up from. Those depend on other nodes, and could be on every node at once.
    pub(super) fn is_ready(&self) -> bool {
        let has_a_vote = self.workers.shards().any(Shard::is_rebuilt);
        let is_catching_up = |replica: &Shard| {
            let is_moving = self.view.cluster.shard(replica.shard).is_some_and(|shard| {
                shard.joining.contains(&self.view.node.0)
                    || shard.leaving.contains(&self.view.node.0)
                        && replica.was_rebuilt()
                        && !replica.is_rebuilt()
            });
            let is_stuck = has_a_vote && replica.route().leader == 0;
            let is_unbuilt = !replica.is_rebuilt() || replica.waited_for_room(self.now).is_some();
            (is_unbuilt && !is_stuck || replica.is_returning(self.now)) && !is_moving
        };
        self.view.health.serving
            && !self.awaits_epoch
            && self.unknown_nodes().next().is_none()
            && !self.workers.shards().any(is_catching_up)
            && self.missed_split().is_none()
    }
}
