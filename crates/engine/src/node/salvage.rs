//! A node's part in a [`salvage`]: taking the operator's word, and acting on the
//! description that comes of it.
//!
//! One survivor takes the order, and describes the cluster in a new epoch. The operator's command hands that description to
//! each of the others. A node acts in the very batch of its log that notes the description, so it does so just once.

use std::time::Duration;

use runnel_cluster::control::salvage;
use runnel_model::ids::LogTime;
use runnel_model::storage::{Log, Mark};
use runnel_proto::wire::{self, Cluster, Salvage};
use runnel_proto::{Code, Error, NodeId, ShardId};
use runnel_shard::shard::Shard;

use super::Node;

/// A node that has been heard from as lately as this is not lost.
const SILENT_FOR: Duration = Duration::from_secs(3);
/// Well above the age of a peer's last heartbeat, and below the time between two restores.
const CLOCKS_AGREE_WITHIN: Duration = Duration::from_secs(10);

impl Node {
    pub(super) fn salvage(&mut self, order: &Salvage) -> Result<(), Error> {
        // The salvage may delete the parent, and an unstarted child would go with it.
        if self.workers.shards().any(|replica| !replica.state.offspring.is_empty()) {
            return Err(Error::new(
                Code::Overloaded,
                "nothing has been salvaged: this node is still storing a split",
            ));
        }
        match &order.salvaged {
            Some(salvaged) => self.take_epoch(salvaged),
            None => self.begin_epoch(order),
        }
    }

    fn take_epoch(&mut self, salvaged: &Cluster) -> Result<(), Error> {
        let own = self.cluster();
        if (salvaged.id, salvaged.epoch) == (own.id, own.epoch) {
            return Ok(());
        }
        let is_survivor = salvaged.id == own.id
            && salvaged.replaced_epochs.contains(&own.epoch)
            && salvaged.surviving_disks.contains(&self.disk)
            && salvaged.member(self.view.node).is_some();
        if !is_survivor {
            return Err(Error::new(
                Code::Unsafe,
                "this node's disk is not among the survivors of that salvage",
            ));
        }
        tracing::error!("an operator has handed this node a salvage: acknowledged data may be lost");
        self.enter_epoch(salvaged);
        Ok(())
    }

    fn enter_epoch(&mut self, salvaged: &Cluster) {
        self.view.adopt(salvaged);
        self.awaits_epoch &= self.cluster().epoch != salvaged.epoch;
    }

    fn begin_epoch(&mut self, order: &Salvage) -> Result<(), Error> {
        let is_heard = |node: &NodeId| {
            let peer = self.view.peers.all.get(node);
            *node == self.view.node || peer.is_some_and(|peer| peer.heard_within(self.now, SILENT_FOR))
        };
        if let Some(node) = order.lost.iter().copied().map(NodeId).find(is_heard) {
            let message = format!("nothing has been salvaged: node {node} was running a moment ago");
            return Err(Error::new(Code::Unsafe, message));
        }
        let now = self.time_of_salvage()?;
        let epoch = self.workers.local_mut().random().max(1);
        let cluster = salvage::describe(&self.view.cluster, order, now, epoch)?;
        tracing::error!(lost = ?order.lost, "an operator has ordered a salvage: acknowledged data may be lost");
        let awaits_only_leaders = !self.unled_shards().is_empty() && self.witnessing.awaited().is_empty();
        self.enter_epoch(&cluster);
        // The control group begins anew here. An empty disk that got it before its first run would pass for an old one.
        if awaits_only_leaders {
            self.trust_disk();
        }
        Ok(())
    }

    /// Only its time puts a salvage's lives above those of an earlier restore, and below those of a later one. A majority
    /// of clocks can't settle it, since they may be those of emptied machines. So the survivors' wall clocks must agree.
    fn time_of_salvage(&self) -> Result<LogTime, Error> {
        let (now, wall) = (self.now, self.view.clock.wall());
        for (node, peer) in self.view.peers.all.iter().filter(|(_, peer)| peer.heard_within(now, SILENT_FOR))
        {
            let gap = Duration::from_millis(peer.claimed_time.abs_diff(wall));
            if peer.claimed_time != 0 && gap > CLOCKS_AGREE_WITHIN {
                let (own, gap) = (self.view.node, gap.as_secs());
                let message = format!(
                    "nothing has been salvaged: the clocks of nodes {own} and {node} differ by {gap} s. Set them right, and try again"
                );
                return Err(Error::new(Code::Unsafe, message));
            }
        }
        // Clocks that have all jumped back may have been corrected, or may all be wrong now.
        let earliest = self.view.clock.earliest(now);
        if Duration::from_millis(earliest.saturating_sub(wall)) > CLOCKS_AGREE_WITHIN {
            let message = format!(
                "nothing has been salvaged: the clocks are {} s behind the time that the nodes have kept. If they are wrong, set \
                 them. If they are right, stop all nodes, reboot their machines, and try again",
                (earliest - wall) / 1_000
            );
            return Err(Error::new(Code::Unsafe, message));
        }
        Ok(wall.max(earliest))
    }

    /// Ends the terms from before a salvage in the shards that it has doubted. A node does so before it serves, so no
    /// leader that needs its vote is elected in one of those.
    pub(super) fn follow_doubts(&mut self) {
        let doubted = self.view.cluster.shards.iter().filter(|shard| shard.doubted_version > 0);
        let doubted =
            doubted.map(|shard| (ShardId(shard.id), shard.doubted_version, self.is_just_split_off(shard)));
        for (shard, term, is_just_split_off) in doubted.collect::<Vec<_>>() {
            self.with_shard(shard, |replica, cx| {
                if is_just_split_off {
                    replica.doubt_origin();
                }
                replica.raise_term(term, cx)
            });
        }
    }

    /// Acts on each salvage that the log does not know of. The description has just been appended.
    pub(super) fn follow_salvages(&mut self, log: &mut impl Log) {
        let noted = std::mem::replace(&mut self.noted_version, self.view.cluster.version);
        let salvaged = self.view.cluster.shards.iter().filter(|shard| shard.salvaged_version > noted);
        let salvaged = salvaged.map(|shard| (ShardId(shard.id), shard.salvaged_version, shard.salvaged_disk));
        let salvaged = Vec::from_iter(salvaged);
        let own = Vec::from_iter(salvaged.iter().filter(|it| it.2 == self.disk && noted != 0).map(|it| it.0));
        for &shard in &own {
            // An ancestor that goes on from here too repeats the split.
            if let Some(ancestor) = self.stand_in_for(shard).filter(|ancestor| !own.contains(ancestor)) {
                self.pass_replica(ancestor, shard, log);
            }
        }
        for (shard, version, disk) in salvaged {
            // A log that knows of no description may have lost the group that was made here.
            let is_source = disk == self.disk && noted != 0;
            // Any other replica may hold entries that the source lacks, and that now count for nothing.
            // A source that has discarded or lost its copy starts the shard from nothing, as an empty replica does.
            let is_kept = |replica: &Shard| {
                is_source
                    && shard != ShardId::CONTROL
                    && replica.has_copy()
                    && !replica.has_lost_checkpoint()
                    && !(replica.is_empty() && self.will_split_off(shard))
            };
            if self.workers.shard(shard).is_some_and(|replica| !is_kept(replica)) {
                self.delete_replica(shard, log);
            }
            // A child that has yet to be split off here is salvaged when it is started.
            if is_source && (self.workers.shard(shard).is_some() || !self.will_split_off(shard)) {
                self.salvage_shard(shard, version, false, log);
            }
        }
    }

    /// The replica from before a split that has all that this node has of a shard.
    pub(super) fn stand_in_for(&self, shard: ShardId) -> Option<ShardId> {
        let placed = self.view.cluster.shard(shard)?;
        let mut replicas =
            self.view.cluster.lineage(placed).filter_map(|it| self.workers.shard(ShardId(it.id)));
        replicas
            .find(|it| it.has_channels_of(placed))
            .filter(|it| it.shard != shard && it.state.offspring.is_empty())
            .map(|it| it.shard)
    }

    /// Whether a salvage has had a shard go on from this disk.
    pub(super) fn is_salvaged_here(&self, shard: &wire::Shard) -> bool {
        shard.salvaged_version != 0
            && shard.salvaged_disk == self.disk
            && !shard.joining.contains(&self.view.node.0)
    }

    /// The replica that has been taken from a shard's parent, and will split that shard off in its place.
    pub(super) fn heir_with(&self, child: &wire::Shard) -> Option<&Shard> {
        let cluster = Some(&self.view.cluster).filter(|it| it.salvaged_version() != 0)?;
        let below = cluster.shards.iter().take_while(|it| it.first_hash < child.first_hash);
        let heirs = below.filter(|it| {
            it.id > child.id
                && self.is_salvaged_here(it)
                && cluster.lineage(it).any(|it| it.id == child.parent)
        });
        heirs.filter_map(|it| self.workers.shard(ShardId(it.id))).find(|it| it.has_data_of(child))
    }

    /// The descendant that must go on from an offspring, if its own shard does not.
    pub(super) fn heir_of_offspring(&self, child: &Shard) -> Option<ShardId> {
        let descends = |it| self.view.cluster.lineage(it).any(|it| it.id == child.shard.0);
        let sources = self
            .view
            .cluster
            .shards_on(self.view.node)
            .filter(|it| self.is_salvaged_here(it) && descends(it));
        let mut covered = sources.filter(|it| child.has_channels_of(it)).map(|it| ShardId(it.id));
        covered.find(|&it| self.workers.shard(it).is_none()).filter(|&it| it != child.shard)
    }

    /// Takes a replica from its shard, which counts it as lost, and gives it to a descendant.
    fn pass_replica(&mut self, ancestor: ShardId, heir: ShardId, log: &mut impl Log) {
        tracing::warn!(
            shard = heir.0,
            from = ancestor.0,
            "taking over a replica from before the shard's split"
        );
        if self.workers.shard(heir).is_some() {
            self.delete_replica(heir, log);
        }
        let replica = self.delete_replica(ancestor, log).into_replica_of(heir, &mut self.context());
        self.workers.insert(replica);
        if self.workers.of_mut(ancestor).will_collect(ancestor) {
            self.workers.of_mut(heir).collect_also(heir);
        }
    }

    /// Has a shard go on from what this node has of it, which may be nothing.
    pub(super) fn salvage_shard(
        &mut self,
        shard: ShardId,
        version: u64,
        is_split_in_doubt: bool,
        log: &mut impl Log,
    ) {
        tracing::warn!(shard = shard.0, "salvaging the shard from what this node has of it");
        self.note_founders(log);
        if self.workers.shard(shard).is_none() {
            self.add_empty_shard(shard);
        }
        self.with_shard(shard, |replica, cx| replica.salvage(version, is_split_in_doubt, cx, log));
        self.workers.of_mut(shard).await_sync(shard);
        self.witnessing.gain_data();
        // The operator has chosen this disk, knowing that the others have lost theirs.
        self.witnessing.entrusted.values_mut().for_each(|mark| *mark = Mark::default());
        (self.must_note_start, self.is_salvage_source) = (true, true);
    }
}

#[cfg(test)]
mod tests {
    use runnel_model::config::Config;
    use runnel_model::message::Address;
    use runnel_model::storage::{EntryHeader, Recovered};
    use runnel_model::time::Instant;
    use runnel_proto::wire::{Member, Source};

    use super::*;
    use crate::node::Start;

    /// A log that forgets everything.
    struct NoLog;

    impl Log for NoLog {
        fn append_entry(&mut self, _: EntryHeader, _: &[u8]) -> Address {
            Address(1)
        }

        fn append_note(&mut self, _: &[u8]) -> Address {
            Address(1)
        }
    }

    #[test]
    fn a_source_that_has_discarded_its_copy_starts_the_shard_from_nothing() {
        const DISK: u64 = 7;
        let members = vec![Member { founding_disk: DISK, ..Member::default() }; 3];
        let cluster = runnel_cluster::control::found(1, members, 1);
        let order = Salvage {
            cluster_id: cluster.id,
            cluster_version: cluster.version,
            lost: vec![1, 2],
            sources: (0..2).map(|shard| Source { shard, node: 3, disk: DISK }).collect(),
            surviving_disks: vec![DISK],
            ..Salvage::default()
        };
        let (config, node) = (Config::default(), NodeId(3));
        let start = Start { config, cluster, node, disk: DISK, seed: 0, now: Instant::ZERO, boot: None };
        let recovered = Recovered { mark: Mark::default(), spaces: Vec::new(), log: Vec::new() };
        let mut broker = Node::start(start, recovered).unwrap();
        broker.follow_description(&mut NoLog);
        broker.with_shard(ShardId(1), Shard::discard);

        broker.salvage(&order).unwrap();
        broker.follow_description(&mut NoLog);
        // Without a copy it would take no entries from a later leader, and refuse candidates of its own new group.
        assert!(broker.workers.shard(ShardId(1)).unwrap().has_copy());
    }
}
