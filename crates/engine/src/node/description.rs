//! What a node does about a new description of the cluster: it makes and deletes replicas, changes its
//! witnesses and peers, and tells its clients.
//!
//! A replica is deleted only when some description since it was made has not had the shard on this node at all.
//! By then its removal is committed, and every remaining voter durably knows so.

use std::collections::BTreeSet;
use std::time::Duration;

use runnel_model::config::SLOW_HEARTBEAT;
use runnel_model::notes::{Identity, Note};
use runnel_model::storage::Log;
use runnel_model::time::Instant;
use runnel_proto::wire::{Cluster, ClusterDiff};
use runnel_proto::{NodeId, ShardId};
use runnel_shard::shard::Shard;

use super::Node;

impl Node {
    /// Acts on the description, if the control group has changed it or a peer has passed on a newer one.
    pub(super) fn follow_description(&mut self, log: &mut impl Log) {
        if self.followed.version == self.view.cluster.version {
            return;
        }
        self.ticks.is_quiet = false;
        let before = std::mem::replace(&mut self.followed, self.view.cluster.clone());
        let cluster = &self.followed;
        // Each step of each move is a new description, and every client has a connection to every node.
        if concerns_clients(&before, cluster) || cluster.is_at_rest() && before.shards != cluster.shards {
            // An offer waits for the next output of the worker that has it.
            for worker in self.workers.iter_mut() {
                let (_, mut cx) = worker.split(&self.view, self.now);
                let connections = Vec::from_iter(cx.local.clients.all.keys().copied());
                connections.into_iter().for_each(|id| cx.announce_to(id));
            }
        }
        let moved = cluster.shards.iter().filter(|shard| shard.moved_version > before.version);
        for shard in Vec::from_iter(moved.map(|shard| ShardId(shard.id))) {
            self.with_leader(shard, |mut leading| leading.began_to_move());
        }
        if self.followed.topics_version != before.topics_version {
            self.with_leaders(|mut leading| leading.topics_changed());
        }
        self.joiners.forget_members(&self.followed);
        self.witnessing.follow(&self.followed, self.view.node);
        let member = self.followed.member(self.view.node);
        // The former witnesses were never told of their relief, and would vouch for any copy of these replicas.
        let was_emptied = member.is_some_and(|member| member.emptied_version > self.noted_version);
        let is_dead = was_emptied || member.is_some_and(|member| member.dead);
        if was_emptied {
            self.delete_all_replicas(log);
        }
        let address = Note::of_description(&self.followed, before.version)
            .append(self.workers.quotas().next_space(), log);
        self.describing.push_back((address, self.followed.version));
        self.follow_salvages(log);
        self.follow_doubts();
        self.delete_replicas(log);
        if is_dead && self.workers.shards().next().is_none() && self.witnessing.lose_data() {
            self.start_afresh();
        }
        if self.view.health.serving {
            self.make_replicas();
        }
        self.spread_cluster();
    }

    /// Takes a peer's newer description, unless this node has it already or lacks what it builds on. In the second
    /// case, the peer sends a longer difference after this node's next heartbeat.
    pub(super) fn diff_arrived(&mut self, diff: &ClusterDiff) {
        if self.view.cluster.can_apply(diff) {
            let mut cluster = self.view.cluster.clone();
            cluster.apply(diff);
            self.description_arrived(&cluster);
        }
    }

    /// Makes an empty replica of each shard that should be here, which its leader will then admit.
    pub(super) fn make_replicas(&mut self) {
        let placed = self.view.cluster.shards_on(self.view.node).filter(|shard| !self.awaits_split(shard));
        let placed = placed.map(|shard| ShardId(shard.id));
        for shard in placed.filter(|&shard| self.workers.shard(shard).is_none()).collect::<Vec<_>>() {
            self.add_empty_shard(shard);
        }
    }

    pub(super) fn delete_replicas(&mut self, log: &mut impl Log) {
        self.start_missed_children(log);
        // Until a descendant has its own copy here, a salvage would have to go on from such a replica.
        let me = self.view.node;
        let settled =
            self.view.cluster.shards_on(me).filter(|it| it.parent != 0 && !it.joining.contains(&me.0));
        let stand_ins = Vec::from_iter(settled.filter_map(|it| self.stand_in_for(ShardId(it.id))));
        let is_placed = |shard| {
            self.view.cluster.shard(shard).is_some_and(|shard| shard.is_on(self.view.node))
                || self.keeps_last_copies_in(shard)
                || stand_ins.contains(&shard)
        };
        let childless = self.workers.shards().filter(|replica| replica.state.offspring.is_empty());
        let unplaced = childless.map(|replica| replica.shard).filter(|&shard| !is_placed(shard));
        for shard in unplaced.collect::<Vec<_>>() {
            tracing::info!(shard = shard.0, "the shard has moved away: deleting its replica");
            self.delete_replica(shard, log);
        }
    }

    pub(super) fn delete_all_replicas(&mut self, log: &mut impl Log) {
        let shards: Vec<ShardId> = self.workers.shards().map(|replica| replica.shard).collect();
        shards.into_iter().for_each(|shard| drop(self.delete_replica(shard, log)));
    }

    pub(super) fn delete_replica(&mut self, shard: ShardId, log: &mut impl Log) -> Box<Shard> {
        let (shards, mut cx) = self.workers.of_mut(shard).split(&self.view, self.now);
        let mut replica = shards.remove(shard);
        replica.resign(&mut cx);
        let gone = Identity { shard: shard.0, ..Identity::default() };
        Note { replicas: vec![gone], ..Note::default() }.append(self.workers.quotas().next_space(), log);
        self.checkpoints.has_garbage = true;
        self.workers.local_mut().counters.replicas_deleted += 1;
        replica
    }

    /// Works out which nodes this one depends on, and tells everyone who is listening what it knows.
    pub(super) fn spread_cluster(&mut self) {
        self.take_events();
        self.plan_relayed_marks();
        let (cluster, me) = (&self.view.cluster, self.view.node);
        let sharing = cluster.shards_on(me).flat_map(|shard| shard.all_node_ids());
        let close: BTreeSet<NodeId> = sharing.chain(self.witnessing.witnesses()).collect();
        // The control group seeks out everyone: a node that has been away may know none of its seats.
        let mut distant: BTreeSet<NodeId> = match cluster.shard(ShardId::CONTROL) {
            Some(control) if !control.is_on(me) => control.all_node_ids().collect(),
            _ => cluster.members.iter().map(|member| NodeId(member.id)).collect(),
        };
        distant.extend(self.relayed_marks.values().flat_map(|words| words.keys()));
        for &node in close.union(&distant).filter(|&&node| node != me) {
            self.view.peers.all.entry(node).or_default();
        }
        for (node, peer) in &mut self.view.peers.all {
            (peer.close, peer.needed) =
                (close.contains(node), close.contains(node) || distant.contains(node));
            (peer.heartbeat_due, peer.cluster_sent_at) = (Instant::ZERO, None);
        }
        self.view.peers.all.retain(|&node, _| !cluster.has_removed(node));
        self.view.clock.walls.forget(|node| cluster.has_removed(node));
        self.workers.iter_mut().for_each(|worker| worker.out.forget_removed(cluster));
        self.witnessing.others.retain(|&node, _| !cluster.has_removed(node));
        self.view.peers.check_heartbeats = true;
    }

    /// Whether most of the control group's nodes have just been heard to serve with no later description than this node's.
    pub fn has_current_description(&self) -> bool {
        let cluster = &self.view.cluster;
        let agrees = |seat: &NodeId| match self.view.peers.all.get(seat) {
            Some(peer) => {
                peer.heard_within(self.now, 2 * SLOW_HEARTBEAT)
                    && peer.health.serving
                    && peer.cluster_version <= cluster.version
            }
            None => *seat == self.view.node && self.view.health.serving,
        };
        let seats = || cluster.shard(ShardId::CONTROL).into_iter().flat_map(|control| control.node_ids());
        2 * seats().filter(agrees).count() > seats().count()
    }

    /// Whether it has learnt that it is no longer a member. The driver should then stop it.
    pub fn is_removed(&self) -> bool {
        self.cluster().has_removed(self.view.node)
    }

    /// Whether this very disk had handed everything over before that. An old copy may have served since, as on a vouch.
    pub fn has_handed_all_over(&self) -> bool {
        let removal = self.cluster().removal_of(self.view.node);
        self.view.unfollowed_removal.is_none() || removal.is_some_and(|it| it.process == self.process)
    }

    /// How long ago it was removed, if that is known.
    pub fn time_since_removal(&self) -> Option<Duration> {
        let removal = self.cluster().removal_of(self.view.node)?;
        Some(Duration::from_millis(self.view.clock.time_for_tokens(self.now).saturating_sub(removal.time)))
    }
}

/// Whether the topics have changed, the shards' ranges, or the members' addresses.
fn concerns_clients(before: &Cluster, after: &Cluster) -> bool {
    let ids = |cluster: &Cluster| cluster.members.iter().map(|member| member.id).collect::<Vec<_>>();
    let ranges =
        |cluster: &Cluster| Vec::from_iter(cluster.shards.iter().map(|it| (it.first_hash, it.is_pending)));
    before.topics_version != after.topics_version
        || ranges(before) != ranges(after)
        || ids(before) != ids(after)
}
