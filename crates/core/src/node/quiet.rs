//! Whether a node can do without ticks until its next beat.
//!
//! It can only while all is well and nothing is under way. Every timer that is finer than a beat must be named here,
//! or in the replica's or the leader's `is_quiet`, so that none is served later for it.

use super::Node;
use crate::context::Load;

impl Node {
    /// Replicas change only when they are touched, so they are asked only in a turn that `has_touched` one.
    pub(super) fn is_quiet(&self, has_touched: bool) -> bool {
        let (cx, until) = (self.read_context(), self.ticks.beat_at());
        let is_well =
            self.view.health.serving && !self.view.health.reluctant && !self.view.health.nearly_full;
        is_well
            && !self.view.is_busy
            && !self.is_stopping
            && self.view.load == Load::Normal
            && self.now >= self.view.dazed_until
            && self.tally.unsynced_since().is_none()
            && !self.worker.is_syncing()
            && !self.slowness.has_doubts()
            && self.witnessing.others.values().all(|testimony| testimony.heard <= testimony.noted)
            && self.view.peers.all.values().all(|peer| !peer.health.nearly_full)
            && (!has_touched || self.worker.shards.iter().all(|replica| replica.is_quiet(cx, until)))
    }
}
