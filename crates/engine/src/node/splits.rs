//! A node's part in a split: it starts the child, and tells the control group. `shard/split.rs` has the whole protocol.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use runnel_cluster::control::Growth;
use runnel_cluster::peer::{Membership, Moved};
use runnel_model::notes::Note;
use runnel_model::storage::Log;
use runnel_model::summary::LogEnd;
use runnel_proto::{ShardId, wire};
use runnel_shard::shard::Shard;

use super::Node;

impl Node {
    /// Starts the children that this node's replicas have split off, or should have.
    pub(super) fn tend_splits(&mut self, log: &mut impl Log) {
        if !std::mem::take(&mut self.must_tend_splits) || self.view.cluster.shard_places.is_empty() {
            return;
        }
        // A replica passes its id on in the order of the splits.
        self.start_missed_children(log);
        for (parent, child) in self.take_children() {
            self.start_child(parent, child, log);
        }
        self.delete_replicas(log);
        if self.view.health.serving {
            self.make_replicas();
        }
    }

    /// Gives each child whose split this node has missed its parent's vote. Call it before any replica that has moved away is deleted.
    pub(super) fn start_missed_children(&mut self, log: &mut impl Log) {
        while let Some((parent, child)) = self.missed_split() {
            let (shards, mut cx) = self.workers.of_mut(parent).split(&self.view, self.now);
            let child = shards.touch(parent).expect("it is here").child_without_copy(child, &mut cx);
            self.start_child(parent, child, log);
        }
    }

    /// The children whose first checkpoints are durable, each with its parent.
    pub(super) fn take_children(&mut self) -> Vec<(ShardId, Shard)> {
        let parents = self.workers.shards().filter(|it| !it.state.offspring.is_empty()).map(|it| it.shard);
        let mut children = Vec::new();
        for parent in Vec::from_iter(parents) {
            self.with_shard(parent, |it, cx| {
                children.extend(std::iter::from_fn(|| Some((parent, it.take_child(cx)?))))
            });
        }
        children
    }

    /// The oldest split that has happened, and that the parent's replica here will never apply.
    pub(super) fn missed_split(&self) -> Option<(ShardId, ShardId)> {
        let is_missed = |child: &&wire::Shard| {
            let parent = self.workers.shard(ShardId(child.parent)).filter(|_| child.parent != 0);
            // One that has been moved away gets no more entries, and one that is leaving may have been removed already.
            // If that has no split in its log, two others have the child's data.
            let stays = |parent: &Shard| {
                let gets_split = |it: &wire::Shard| {
                    it.is_on(self.view.node)
                        && (!it.leaving.contains(&self.view.node.0)
                            || parent.state.has_pending_split(u64::MAX))
                };
                self.view.cluster.shard(parent.shard).is_some_and(gets_split)
                    || self.keeps_last_copies_in(parent.shard)
                    || parent.will_split_unaided()
            };
            // The control group may be down, and unable to end the pending state.
            (!child.is_pending || self.is_split_off(child))
                && parent.is_some_and(|it| it.owes_id_to(child) && !(it.has_data_of(child) && stays(it)))
        };
        let child = self.view.cluster.shards.iter().filter(is_missed).min_by_key(|child| child.id)?;
        // To pass the id to this child would be to give up an earlier one.
        let parent = self.workers.shard(ShardId(child.parent))?;
        parent
            .state
            .offspring
            .iter()
            .all(|it| it.shard.0 > child.id)
            .then_some((parent.shard, ShardId(child.id)))
    }

    fn start_child(&mut self, parent: ShardId, child: Shard, log: &mut impl Log) {
        self.note_founders(log);
        let child = match self.heir_of_offspring(&child) {
            Some(heir) => child.into_replica_of(heir, &mut self.context()),
            None => child,
        };
        let (shard, me) = (child.shard, self.view.node);
        // One that has moved away since may have to pass its id on to a child that has not.
        let cluster = &self.view.cluster;
        let is_needed = cluster.shards_on(me).flat_map(|it| cluster.lineage(it)).any(|it| it.id == shard.0);
        let placed = cluster.shard(shard).filter(|_| is_needed && self.workers.shard(shard).is_none());
        let salvaged_version = placed.filter(|it| self.is_salvaged_here(it)).map(|it| it.salvaged_version);
        let is_wanted = match salvaged_version {
            Some(_) => child.has_copy(),
            None => {
                placed.is_some_and(|it| it.salvaged_version == 0) && (child.has_voters() || !child.has_copy())
            }
        };

        let (mut note, is_split_in_doubt) = (Note::default(), child.has_voters());
        note.replicas.extend(self.workers.shard(parent).map(Shard::identity));
        if is_wanted {
            tracing::info!(
                shard = shard.0,
                parent = parent.0,
                has_copy = child.has_copy(),
                "starting a shard that has been split off"
            );
            note.replicas.push(child.identity());
            note.checkpoints.push(child.checkpoint_note());
            self.workers.insert(child);
        }
        self.checkpoints.has_garbage |= !is_wanted;
        note.append(self.workers.quotas().next_space(), log);
        if let Some(version) = salvaged_version {
            self.salvage_shard(shard, version, is_split_in_doubt, log);
        }
        self.follow_doubts();
        self.review_awaited_copies();
        self.ticks.is_quiet = false;
    }

    /// This node's replica of the nearest shard from which `shard` descends, and which of its children leads there.
    fn ancestor_of<'a>(&'a self, shard: &'a wire::Shard) -> Option<(&'a Shard, &'a wire::Shard)> {
        let mut links = self.view.cluster.lineage(shard).filter(|it| it.parent != 0);
        links
            .find_map(|link| Some((self.heir_with(link).or(self.workers.shard(ShardId(link.parent)))?, link)))
    }

    /// See [`Shard::withholds_transfer`].
    pub(super) fn review_awaited_copies(&mut self) {
        let (cluster, mut awaited) = (&self.view.cluster, BTreeMap::new());
        for replica in self.workers.shards().filter(|it| it.misses_messages()) {
            let cx = self.read_context(replica);
            let lineage = cluster.shard(replica.shard).into_iter().flat_map(|it| cluster.lineage(it));
            for ancestor in lineage.skip(1).map(|it| ShardId(it.id)) {
                let nodes = replica.possible_sources(cx).into_iter();
                awaited.extend(nodes.map(|node| ((node, ancestor), replica.shard)));
            }
        }
        self.view.awaited_copies = awaited;
    }

    /// Lets the replicas go on that have waited for their descendants' copies.
    pub(super) fn review_copied_children(&mut self) {
        let copies =
            || self.workers.shards().filter(|it| it.has_copy() && it.can_export()).map(|it| it.shard);
        if copies().eq(self.view.own_copies.iter().copied()) {
            return;
        }
        let copies = BTreeSet::from_iter(copies());
        let new = copies.difference(&self.view.own_copies);
        for ancestor in Vec::from_iter(new.filter_map(|&it| self.waiting_ancestor(it))) {
            self.with_shard(ancestor, |it, cx| it.hasten_transfer(cx.now));
        }
        self.view.own_copies = copies;
    }

    /// The replica that keeps a shard's messages from before its split until the shard has been copied here.
    fn waiting_ancestor(&self, shard: ShardId) -> Option<ShardId> {
        let placed = self.view.cluster.shard(shard)?;
        let ancestors = self.view.cluster.lineage(placed).skip(1);
        let mut ancestors = ancestors.filter_map(|it| self.workers.shard(ShardId(it.id)));
        ancestors.find(|it| it.keeps_messages_at(placed.first_hash)).map(|it| it.shard)
    }

    /// The replica that looks for a shard's missing messages in its place, since that has no whole copy here.
    pub(super) fn ancestor_with_messages(&self, shard: ShardId) -> Option<ShardId> {
        let is_whole = self.workers.shard(shard).is_some_and(|it| it.can_export() && !it.misses_messages());
        self.unsplit_ancestor(shard).or_else(|| self.waiting_ancestor(shard).filter(|_| !is_whole))
    }

    /// The replica that has a shard's messages here, if it has yet to split that shard off.
    pub(super) fn unsplit_ancestor(&self, shard: ShardId) -> Option<ShardId> {
        let (ancestor, link) = self.ancestor_of(self.view.cluster.shard(shard)?)?;
        ancestor.has_data_of(link).then_some(ancestor.shard)
    }

    /// Whether a replica has the data of a descendant that has moved away, and still lists this node only for its missing messages.
    pub(super) fn keeps_last_copies_in(&self, shard: ShardId) -> bool {
        let me = self.view.node;
        let has_left = |it: &&wire::Shard| it.joining.is_empty() && it.leaving.contains(&me.0);
        let mut left = self.view.cluster.shards_on(me).filter(has_left);
        left.any(|it| self.ancestor_with_messages(ShardId(it.id)) == Some(shard))
    }

    /// Whether a shard may yet get its replica here from a split, so that no empty one must be made.
    pub(super) fn awaits_split(&self, shard: &wire::Shard) -> bool {
        shard.is_pending || self.ancestor_of(shard).is_some_and(|(ancestor, link)| ancestor.owes_id_to(link))
    }

    /// How many shards have been split off, and await their replicas here.
    pub(super) fn unstarted_children(&self) -> usize {
        let children = self
            .view
            .cluster
            .shards_on(self.view.node)
            .filter(|it| it.parent != 0 && (!it.is_pending || self.is_split_off(it)));
        children.filter(|it| self.workers.shard(ShardId(it.id)).is_none()).count()
    }

    /// Whether a shard's data is here, in a replica that has yet to split it off.
    pub(super) fn will_split_off(&self, shard: ShardId) -> bool {
        self.unsplit_ancestor(shard).is_some()
    }

    /// The membership with which a shard's replica will begin, if that has yet to be split off here.
    pub(super) fn inherited_membership(&self, shard: &wire::Shard) -> Option<Membership> {
        let (ancestor, link) =
            self.ancestor_of(shard).filter(|(ancestor, link)| ancestor.owes_id_to(link))?;
        let own = ancestor.membership()?;
        let only_the_vote = Membership { replica: own.replica, ..Membership::default() };
        Some(Membership { shard: shard.id, ..if ancestor.has_data_of(link) { own } else { only_the_vote } })
    }

    /// What this node and those that it has heard from `within` some time want to have split.
    pub(super) fn growth(&self, within: Duration) -> Growth {
        let peers = self.view.peers.all.values().filter(|peer| peer.heard_within(self.now, within));
        let reports = peers.flat_map(|peer| peer.shard_rooms.iter().copied()).chain(self.shard_rooms());
        Growth {
            outgrown: reports.filter_map(|it| Some((ShardId(it.shard), it.outgrown_end?))).collect(),
            shards_per_node: self.view.config.shards_per_node,
        }
    }

    /// Whether the parent's replica here no longer has a child's hashes.
    pub(super) fn is_split_off(&self, child: &wire::Shard) -> bool {
        let parent = self.workers.shard(ShardId(child.parent));
        parent.is_some_and(|parent| !parent.state.summary.covers(child.first_hash))
    }

    /// Whether a child's replica here has applied nothing since its split.
    pub(super) fn is_just_split_off(&self, child: &wire::Shard) -> bool {
        let summary = |shard| self.workers.shard(ShardId(shard)).map(|it| &it.state.summary);
        summary(child.parent)
            .zip(summary(child.id))
            .is_some_and(|(parent, child)| parent.splits.contains(&LogEnd::of(child)))
    }

    /// The pending shards whose splits this node has applied.
    pub(super) fn finished_splits(&self) -> impl Iterator<Item = Moved> {
        let children = self.view.cluster.shards.iter().filter(|it| it.is_pending && self.is_split_off(it));
        children.map(|it| Moved { shard: it.id, version: it.moved_version, keeps_old_copies: false })
    }
}
