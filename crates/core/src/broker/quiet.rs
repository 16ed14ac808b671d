//! Whether a node can do without ticks until its next beat.
//!
//! It can only while all is well and nothing is under way. Every timer that is finer than a beat must be named here,
//! or in the replica's or the leader's `is_quiet`, so that none is served later for it.

use super::Broker;
use crate::host::Load;

impl Broker {
    /// Replicas change only when they are touched, so they are asked only in a turn that `has_touched` one.
    pub(super) fn is_quiet(&self, has_touched: bool) -> bool {
        let (host, until) = (&self.host, self.ticks.beat_at());
        let is_well = host.health.serving && !host.health.reluctant && !host.health.nearly_full;
        is_well
            && !host.is_busy
            && !host.is_stopping
            && host.load == Load::Normal
            && host.now >= host.dazed_until
            && self.tally.unsynced_since().is_none()
            && self.syncing.is_empty()
            && !self.slowness.has_doubts()
            && self.witnessing.others.values().all(|testimony| testimony.heard <= testimony.noted)
            && host.peers.all.values().all(|peer| !peer.health.nearly_full)
            && (!has_touched || self.replicas.iter().all(|replica| replica.is_quiet(host, until)))
    }
}
