//! How a node with a slow disk makes ready for a split.
//!
//! The upper half serves nothing from the split's entry until a majority has stored it in a checkpoint. One that is already
//! under way would come first, and double that wait. So the node begins none once a split is ordered, and tells its peers
//! when the last has ended. The [leader](runnel_shard::shard::Shard) goes on serving both halves until then.

use std::time::Duration;

use runnel_model::time::Instant;

use super::Node;

/// A shard that can't commit its split holds up its nodes' checkpoints for no longer than this.
const MAX_DEFERRAL: Duration = Duration::from_secs(10);

impl Node {
    /// Call at each tick.
    pub(super) fn prepare_for_splits(&mut self) {
        let is_ordered = self.has_very_slow_syncs() && self.awaits_split_entry();
        self.split_ordered_at = is_ordered.then(|| self.split_ordered_at.unwrap_or(self.now));
        let is_ready = self.checkpoints.is_idle() && !self.is_checkpoint_wanted && is_ordered;
        self.view.health.is_unready_to_split = self.has_very_slow_syncs() && !is_ready;
    }

    fn awaits_split_entry(&self) -> bool {
        let mut children = self.view.cluster.shards_on(self.view.node).filter(|it| it.is_pending);
        children.any(|child| !self.is_split_off(child))
    }

    /// Whether a checkpoint that is due should wait for a split's.
    pub(super) fn split_defers_checkpoint(&self) -> bool {
        let is_recent = |at: Instant| self.now < at + MAX_DEFERRAL;
        self.split_ordered_at.is_some_and(is_recent)
            && !self.is_checkpoint_wanted
            && self.may_defer_checkpoint()
    }
}
