//! What a salvage makes of a replica that has missed a split.
//!
//! If its own shard goes on from it, it repeats the split. Otherwise that shard's log will never have the split for it. So if a
//! descendant has no better copy, the replica leaves its shard and becomes the descendant's, with its state and its log. The
//! salvage's own entries then drop the hashes below the descendant's, and it splits off those above as a parent would.

use runnel_model::command::Membership;
use runnel_proto::ShardId;
use runnel_proto::wire::{self, Cluster};

use super::Shard;
use crate::context::Context;

impl Shard {
    /// Whether this replica has a copy that includes the hashes of its own shard, or of a descendant.
    pub fn has_channels_of(&self, shard: &wire::Shard) -> bool {
        self.has_copy()
            && !self.is_empty()
            && !self.state.is_placeholder()
            && self.state.summary.covers(shard.first_hash)
    }

    /// Whether it will apply a split without hearing from any other replica.
    pub fn will_split_unaided(&self) -> bool {
        self.can_apply() && self.state.has_pending_split(self.consensus.committed())
    }

    /// Call whenever the replica has got another state or another shard.
    pub(super) fn note_own_hashes(&mut self, cluster: &Cluster) {
        // A founding shard's summary has no lower bound, and no upper one until it has split.
        self.state.shard_begins_at =
            cluster.shard(self.shard).filter(|own| own.parent != 0).map_or(0, |own| own.first_hash);
    }

    /// The replica must be salvaged next.
    pub fn into_replica_of(mut self, descendant: ShardId, cx: &mut Context) -> Shard {
        self.shard = descendant;
        self.note_own_hashes(&cx.view.cluster);
        (self.splits, self.followers) = Default::default();
        self.lose_leader(cx.read());
        self
    }

    /// The entry that takes an ancestor's lower hashes from this replica, if it has those.
    pub(super) fn narrowing(&self, cluster: &Cluster) -> Option<Membership> {
        let own = cluster.shard(self.shard).filter(|own| own.parent != 0)?;
        (self.has_channels_of(own) && self.state.summary.first_hash != own.first_hash)
            .then_some(Membership::Narrow { shard: self.shard, first_hash: own.first_hash })
    }

    /// The oldest child of an ancestor whose hashes this replica has inherited, and has yet to split off.
    pub(super) fn inherited_child<'a>(&self, cluster: &'a Cluster) -> Option<&'a wire::Shard> {
        let own = cluster.shard(self.shard).filter(|own| own.salvaged_version != 0)?;
        let above = cluster.shards.iter().rev().take_while(|it| it.first_hash > own.first_hash);
        above
            .filter(|it| it.parent != 0 && self.has_channels_of(it))
            .find(|it| cluster.lineage(own).any(|own| own.id == it.parent))
    }

    /// Lets the splits that it will repeat start their children, even those to which it has passed its id. Those get no vote by it.
    pub(super) fn owe_missed_splits(&mut self, cluster: &Cluster) {
        if let Some(child) = cluster.children_of(self.shard).find(|it| self.has_channels_of(it)) {
            self.splits = super::split::Splits::after_child(self.splits.last_child.min(child.id - 1));
        }
    }
}
