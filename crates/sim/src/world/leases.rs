//! Asserts that no leader has a lease once a later leader of its shard has lifted its fence.
//!
//! The audit of fences sees a breach only if the old leader has something to deliver at that very moment. This check
//! asks the brokers, so it fails whenever the timers overlap.

use std::collections::BTreeMap;

use runnel_proto::{NodeId, ShardId};

use super::World;

#[derive(Default)]
pub struct Leases {
    /// For each shard, the highest term whose leader has lifted its fence.
    established: BTreeMap<ShardId, u64>,
}

impl World {
    /// Call after each of a node's turns.
    pub(super) fn review_leases(&mut self, id: NodeId) {
        let leaderships: Vec<_> = self.process(id).expect("it is running").broker.leaderships().collect();
        let mut has_lifted_a_fence = false;
        for leadership in leaderships.iter().filter(|leadership| leadership.is_established) {
            let term = self.leases.established.entry(leadership.shard).or_default();
            has_lifted_a_fence |= leadership.term > *term;
            *term = leadership.term.max(*term);
        }
        let nodes = if has_lifted_a_fence { self.node_ids() } else { vec![id] };
        for node in nodes {
            self.assert_no_stale_lease(node);
        }
    }

    fn assert_no_stale_lease(&self, node: NodeId) {
        let Some(process) = self.process(node) else { return };
        for leadership in process.broker.leaderships() {
            let established = self.leases.established.get(&leadership.shard).copied().unwrap_or_default();
            assert!(
                leadership.term >= established || !self.is_before(node, leadership.lease_until),
                "node {node} still has a lease after the leader of term {established} lifted its fence: {leadership:?}"
            );
        }
    }
}
