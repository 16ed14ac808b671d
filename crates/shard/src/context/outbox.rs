//! What a worker has to say to other nodes, and to its own.

use std::collections::BTreeMap;

use runnel_cluster::peer::{Heartbeat, Item, Kind, Lane};
use runnel_model::storage::Mark;
use runnel_proto::wire::Cluster;
use runnel_proto::{NodeId, ShardId, frame};

const MAX_USUAL_BYTES: usize = 256 << 10;

/// News from a shard or a worker, on which only the node can act.
#[derive(Debug, PartialEq)]
pub enum NodeEvent {
    /// The control group has committed a description that is newer than the node's.
    ClusterCommitted(Box<Cluster>),
    /// Why the disk can no longer be trusted.
    Distrusted(String),
    /// The index has given a record that passed its checksum and is of another release.
    UnreadableRecord,
    /// A damaged replica, here or on another node, is waiting for this node's next checkpoint.
    CheckpointWanted,
    /// A split's child has its first checkpoint, and can be started.
    OffspringSaved,
    /// A transfer waits for this shard's search for its missing messages.
    RepairAwaited(ShardId),
    /// A worker has collected its part of a checkpoint.
    CheckpointCollected,
    /// A shard has applied newer topics, which the control group's leader must look into.
    TopicsApplied,
    /// The first message has been sent to this peer.
    PeerAddressed(NodeId),
    /// This peer should get a heartbeat at the end of the turn.
    HeartbeatWanted(NodeId),
    /// The same, and it should answer at once.
    ProbeWanted(NodeId),
    /// The same, but at most once a tick, because every delivery that lacks a lease asks for it.
    LeaseWanted(NodeId),
    /// This peer relays a pool worker that has fallen silent, so the node must hear from it for a while.
    RelayProbed(NodeId),
    /// A shard has given this peer up as a silent leader.
    LeaderSuspected(NodeId),
}

/// What waits to be sent to one peer.
#[derive(Default)]
struct Link {
    /// The last durable mark that it has been sent.
    told: Mark,
    frames: frame::Writer,
    /// About the most that one step has lately had for it. To outgrow a buffer would be to copy its entries again.
    usual_bytes: usize,
}

#[derive(Default)]
pub struct Outbox {
    /// Each is here once, so there are at most a few for each peer.
    events: Vec<NodeEvent>,
    links: BTreeMap<NodeId, Link>,
    with_output: Vec<NodeId>,
    /// The frames for [`Lane::Clock`].
    times: Vec<(NodeId, Vec<u8>)>,
    /// The mark of the newest sync that this worker has acted on before its node has heard of it.
    synced_mark: Mark,
}

impl Outbox {
    pub fn emit(&mut self, event: NodeEvent) {
        if !self.has(&event) {
            self.events.push(event);
        }
    }

    /// Whether an event is waiting for the node.
    pub fn has(&self, event: &NodeEvent) -> bool {
        self.events.contains(event)
    }

    /// Whether a description is waiting for the node, which makes the [`NodeView`](super::NodeView) out of date.
    #[inline]
    pub fn has_newer_cluster(&self) -> bool {
        self.events.iter().any(|event| matches!(event, NodeEvent::ClusterCommitted(_)))
    }

    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// Whether an event is waiting that will make the node stop.
    pub fn has_distrust(&self) -> bool {
        self.events
            .iter()
            .any(|event| matches!(event, NodeEvent::Distrusted(_) | NodeEvent::UnreadableRecord))
    }

    #[inline]
    pub fn take_events(&mut self) -> Vec<NodeEvent> {
        std::mem::take(&mut self.events)
    }

    /// Sends to a peer, behind this node's durable `mark`.
    pub fn send(&mut self, to: NodeId, mark: Mark, kind: Kind) {
        self.tell_mark(to, mark);
        self.push(to, kind);
    }

    /// Sends a [`Kind::Time`].
    pub fn send_time(&mut self, to: NodeId, time: Heartbeat) {
        let mut out = frame::Writer::default();
        out.push(&Item { kind: Some(Kind::Time(time)) });
        self.times.push((to, out.take()));
    }

    /// Tells a node how far this disk has got, unless it knows. Whoever gets a confirmation is thus a
    /// witness to the write behind it.
    pub fn tell_mark(&mut self, to: NodeId, mark: Mark) {
        let mark = mark.max(self.synced_mark);
        let link = self.links.entry(to).or_insert_with(|| {
            self.events.push(NodeEvent::PeerAddressed(to));
            Link::default()
        });
        if std::mem::replace(&mut link.told, mark) != mark {
            self.push(to, Kind::Mark(mark));
        }
    }

    /// Call before a shard acts on a sync that the node has not heard of.
    pub fn synced(&mut self, mark: Mark) {
        self.synced_mark = mark.max(self.synced_mark);
    }

    fn push(&mut self, to: NodeId, kind: Kind) {
        let Link { frames, usual_bytes, .. } = self.links.entry(to).or_default();
        if frames.is_empty() {
            *frames = frame::Writer::with_buffer(Vec::with_capacity(*usual_bytes));
            self.with_output.push(to);
        }
        frames.push(&Item { kind: Some(kind) });
    }

    /// Drops what waits for the members that have been removed.
    pub fn forget_removed(&mut self, cluster: &Cluster) {
        self.links.retain(|&node, _| !cluster.has_removed(node));
    }

    /// Frames for another node.
    pub fn poll(&mut self) -> Option<(NodeId, Lane, Vec<u8>)> {
        if let Some((node, bytes)) = self.times.pop() {
            return Some((node, Lane::Clock, bytes));
        }
        let mut waiting = std::iter::from_fn(|| self.with_output.pop());
        waiting.find_map(|node| {
            let Link { frames, usual_bytes, .. } = self.links.get_mut(&node)?;
            *usual_bytes = frames.len().clamp(*usual_bytes / 16 * 15, MAX_USUAL_BYTES);
            Some((node, Lane::Main, frames.take()))
        })
    }
}
