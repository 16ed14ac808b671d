//! A node that has been told to stop: it hands over its shards, and then says that it may go.
//!
//! It never refuses. A shard that can't do without it is named in a warning and holds it up for a second,
//! since the whole cluster may be stopping, and stopping loses nothing.
//!
//! A node's last HTTP requests usually end through the other nodes, after it has stopped. If the others are stopping too,
//! each ends its requests first, and none goes while a peer still needs it for that.

use std::time::Duration;

use runnel_model::config::{SILENCE, SLOW_HEARTBEAT};
use runnel_model::time::Instant;
use runnel_proto::NodeId;
use runnel_proto::wire::replica_status::Role;
use runnel_shard::context::Peer;
use runnel_shard::shard::Shard;

use super::Node;

/// It gives up when it has been rid of no shard for this long,
const TIMEOUT: Duration = Duration::from_secs(1);
/// and in any case after this long. With the 9 s for the last HTTP requests, that stays within the documented 26 s.
const LONGEST: Duration = Duration::from_secs(16);
/// How long it stays after it has handed over its last shard.
const LINGER: Duration = Duration::from_millis(330);

pub struct Stopping {
    since: Instant,
    /// The fewest shards that it has led since then, and when it got down to those.
    led: (usize, Instant),
}

impl Node {
    /// Tells the peers that the node is stopping, and whether it still has requests to answer. Call after every turn.
    pub fn announce_stop(&mut self, has_last_requests: bool) {
        let health = &mut self.view.health;
        if !health.is_stopping || health.has_last_requests != has_last_requests {
            (health.is_stopping, health.has_last_requests) = (true, has_last_requests);
            for node in Vec::from_iter(self.view.peers.all.keys().copied()) {
                self.view.peers.heartbeat_soon(node);
            }
        }
    }

    /// The node is about to stop, and hands its shards to others where it can.
    pub fn prepare_to_stop(&mut self) {
        if self.stopping.is_some() {
            return;
        }
        let now = self.now;
        self.stopping = Some(Stopping { since: now, led: (usize::MAX, now) });
        (self.is_stopping, self.ticks.is_quiet) = (true, false);
        tracing::info!(leads = self.count_led(), "stopping");
        let stranded = self.workers.shards().filter(|replica| self.is_needed_by(replica));
        let shards: Vec<u32> = stranded.map(|replica| replica.shard.0).collect();
        if !shards.is_empty() && self.view.health.serving && self.view.cluster.members.len() > 1 {
            tracing::warn!(
                ?shards,
                "these shards have no majority without this node, and will wait until it or another is back"
            );
        }
    }

    /// Whether a node that has prepared to stop has done all that it can. Ask after every turn.
    pub fn may_stop(&mut self) -> bool {
        let (now, led) = (self.now, self.count_led());
        let is_awaited = self.present_peers().any(|peer| peer.health.has_last_requests) && self.is_needed();
        let Some(stopping) = &mut self.stopping else { return false };
        if led < stopping.led.0 {
            stopping.led = (led, now);
        }
        // Its vote, and its word that it follows, spare the last successor the wait for its lease to end.
        let has_successors = led == 0 && self.workers.shards().all(|replica| replica.route().leader != 0);
        let linger = if has_successors { LINGER } else { TIMEOUT };
        let is_alone = self.view.cluster.members.len() == 1 || !self.view.health.serving;
        is_alone || now >= stopping.since + LONGEST || now >= stopping.led.1 + linger && !is_awaited
    }

    /// Whether this node's last requests might find nobody to end through once it has stopped. A node that votes in no
    /// shard can't tell from its replicas that the whole cluster is stopping, so it goes by any peer that is.
    pub fn must_end_requests_first(&self) -> bool {
        let votes = self.workers.shards().any(|replica| replica.status().voters.contains(&self.view.node.0));
        self.is_needed() || !votes && self.present_peers().any(|peer| peer.health.is_stopping)
    }

    /// Whether some shard has no majority without this node and the peers that are stopping.
    fn is_needed(&self) -> bool {
        self.workers.shards().any(|replica| self.is_needed_by(replica))
    }

    /// The peers that still run. One that shares no shard with this node sends heartbeats only slowly.
    fn present_peers(&self) -> impl Iterator<Item = &Peer> {
        self.view.peers.all.values().filter(|peer| peer.heard_within(self.now, SLOW_HEARTBEAT + SILENCE))
    }

    fn count_led(&self) -> usize {
        self.workers.shards().filter(|replica| replica.status().role() == Role::Leader).count()
    }

    fn is_needed_by(&self, replica: &Shard) -> bool {
        let serves = |node: NodeId| {
            let peer = self.view.peers.all.get(&node).filter(|peer| !peer.health.is_stopping);
            peer.is_some_and(|peer| peer.heard_within(self.now, SILENCE) && peer.health.serving)
        };
        let status = replica.status();
        status.voters.contains(&self.view.node.0) && !status.has_majority(serves)
    }
}
