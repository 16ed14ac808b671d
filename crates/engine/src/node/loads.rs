//! What a seat of the control group gathers about load. `control/loads.rs` in `runnel-cluster` says what becomes of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use runnel_cluster::control::{LoadHistory, Loads};
use runnel_cluster::peer::{Health, Reluctance};
use runnel_model::config::TICK;
use runnel_model::time::Instant;
use runnel_proto::{NodeId, ShardId};

use super::Node;

/// A busy node whose input waits this long is overloaded. Its shards' calls then understate what is asked of it.
const OVERLOADED_WAIT: Duration = TICK;

#[derive(Default)]
pub struct LoadWatch {
    history: LoadHistory,
    /// Until when each node counts as strained. An overloaded node's wait comes and goes as its clients back off.
    strained_until: BTreeMap<NodeId, Instant>,
}

impl LoadWatch {
    pub fn news(&self) -> Loads {
        Loads { heats: self.history.heats().clone(), strained: self.strained_until.keys().copied().collect() }
    }
}

impl Node {
    /// The calls a second of the shards that this node leads.
    pub(super) fn led_calls_per_second(&self) -> u64 {
        let led = self.workers.shards().filter(|it| it.leads() && it.shard != ShardId::CONTROL);
        led.map(|it| u64::from(it.calls_per_second())).sum()
    }

    /// Call at each tick of a seat. It goes by the peers that it has heard from `within` some time.
    pub(super) fn watch_loads(&mut self, within: Duration) {
        let (now, view) = (self.now, &self.view);
        if !self.controller.loads.history.is_sample_due(now) {
            return;
        }
        let own = self.shard_rooms();
        let peers = view.peers.all.iter().filter(|(_, peer)| peer.heard_within(now, within));
        let peers = peers.map(|(&node, peer)| (node, peer.health, &peer.shard_rooms));
        let (mut rates, mut strained, mut reluctant) = (BTreeMap::new(), Vec::new(), BTreeSet::new());
        for (node, health, shards) in peers.chain([(view.node, view.health, &own)]) {
            let mut calls = 0;
            for report in shards.iter().filter(|report| !report.is_stalled) {
                let rate: &mut u64 = rates.entry(report.shard).or_default();
                *rate = u64::from(report.calls_per_second).max(*rate);
                calls += u64::from(report.calls_per_second);
            }
            if health.reluctance() != Reluctance::None {
                reluctant.insert(node);
            } else if calls >= view.config.balance_rate && is_waiting(&health) {
                strained.push(node);
            }
        }
        // A reluctant node's successors carry its shards on top of their own.
        for shard in &view.cluster.shards[1..] {
            let leader = shard.node_ids().position(|node| !reluctant.contains(&node));
            strained.extend(leader.filter(|&at| at > 0).map(|at| NodeId(shard.nodes[at])));
        }
        let watch = &mut self.controller.loads;
        watch.history.sample(&view.cluster, &rates, &view.config, now);
        watch.strained_until.retain(|_, until| now < *until);
        let until = now + view.config.balance_after / 2;
        watch.strained_until.extend(strained.into_iter().chain(reluctant).map(|node| (node, until)));
    }
}

fn is_waiting(health: &Health) -> bool {
    Duration::from_micros(health.input_wait_micros.into()) >= OVERLOADED_WAIT
}
