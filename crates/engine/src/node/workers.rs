//! How the node calls into its workers' shards, and what it does about their events.

use runnel_cluster::peer::Kind;
use runnel_proto::{NodeId, ShardId};
use runnel_shard::context::{Context, NodeEvent, RELAY_TIMEOUT, ReadContext};
use runnel_shard::leader::Leading;
use runnel_shard::shard::Shard;

use super::Node;

impl Node {
    /// For a call that needs none of the worker's shards. Its events wait until [`Node::take_events`].
    pub(super) fn context(&mut self) -> Context<'_> {
        self.workers.first_mut().split(&self.view, self.now).1
    }

    /// For a question to one shard.
    pub(super) fn read_context(&self, replica: &Shard) -> ReadContext<'_> {
        self.workers.of(replica.shard).read_context(&self.view, self.now)
    }

    /// Acts on a shard, if it is here, and has it advanced in this turn.
    pub(super) fn with_shard(&mut self, shard: ShardId, act: impl FnOnce(&mut Shard, &mut Context)) {
        let (shards, mut cx) = self.workers.of_mut(shard).split(&self.view, self.now);
        if let Some(replica) = shards.touch(shard) {
            act(replica, &mut cx);
        }
        self.take_events();
    }

    /// The same for every shard, in the order of their ids.
    pub(super) fn with_shards(&mut self, mut act: impl FnMut(&mut Shard, &mut Context)) {
        for shard in self.workers.assignment().shards() {
            let (shards, mut cx) = self.workers.of_mut(shard).split(&self.view, self.now);
            if let Some(replica) = shards.touch(shard) {
                act(replica, &mut cx);
            }
        }
        self.take_events();
    }

    /// Like [`Node::with_shard`], for a shard that this node leads.
    pub(super) fn with_leader(&mut self, shard: ShardId, act: impl FnOnce(Leading)) {
        self.workers.of_mut(shard).with_leader(shard, &self.view, self.now, act);
        self.take_events();
    }

    /// Like [`Node::with_shards`], for those that this node leads.
    pub(super) fn with_leaders(&mut self, mut act: impl FnMut(Leading)) {
        self.with_shards(|replica, cx| {
            if let Some(leading) = replica.leading(cx) {
                act(leading);
            }
        });
    }

    /// Makes a replica that has nothing yet.
    pub(super) fn add_empty_shard(&mut self, shard: ShardId) {
        let replica = Shard::empty(shard, &mut self.context());
        self.workers.insert(replica);
    }

    /// Sends to another node.
    pub(super) fn send(&mut self, to: NodeId, kind: Kind) {
        self.context().send(to, kind);
    }

    /// Acts on all that the workers and their shards have emitted.
    #[inline]
    pub(super) fn take_events(&mut self) {
        if self.workers.iter().any(|worker| worker.out.has_events()) {
            let events = Vec::from_iter(self.workers.iter_mut().flat_map(|worker| worker.out.take_events()));
            events.into_iter().for_each(|event| self.take_event(event));
        }
    }

    fn take_event(&mut self, event: NodeEvent) {
        let peers = &mut self.view.peers;
        match event {
            NodeEvent::ClusterCommitted(cluster) => self.view.adopt(&cluster),
            NodeEvent::Distrusted(why) => self.distrust = Some(why),
            NodeEvent::UnreadableRecord => {
                self.has_unreadable_record = true;
                self.distrust = Some("the index has a record that can't be read".into());
            }
            NodeEvent::CheckpointWanted => self.is_checkpoint_wanted = true,
            // It has only asked for this turn, in which the checkpoint goes on.
            NodeEvent::CheckpointCollected => {}
            NodeEvent::RepairAwaited(shard) => {
                self.with_shard(shard, |replica, cx| replica.hasten_message_repair(cx));
            }
            NodeEvent::OffspringSaved => self.must_tend_splits = true,
            NodeEvent::TopicsApplied => peers.check_topics = true,
            NodeEvent::PeerAddressed(node) => _ = peers.all.entry(node).or_default(),
            NodeEvent::HeartbeatWanted(node) => peers.heartbeat_soon(node),
            NodeEvent::ProbeWanted(node) => peers.probe(node),
            NodeEvent::LeaseWanted(node) => peers.probe_sparingly(node, self.now),
            NodeEvent::RelayProbed(node) => {
                peers.all.entry(node).or_default().needed_until = self.now + RELAY_TIMEOUT;
                peers.probe(node);
            }
            NodeEvent::LeaderSuspected(node) => {
                if let Some(peer) = peers.all.get_mut(&node) {
                    peer.is_suspected = true;
                }
            }
        }
    }
}
