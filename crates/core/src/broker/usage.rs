//! The limits that a topic has in the whole cluster, though no send waits for another shard.
//!
//! Each node tells the control group's seats what the shards that it leads hold, and is told what all other
//! nodes do. So a limit may be passed by what is sent in about two seconds. With every seat away, a node
//! goes by its own shards alone.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_proto::wire::{Topic, TopicCensus};
use runnel_proto::{NodeId, ShardId};

use super::Broker;
use crate::census::Full;
use crate::config::SLOW_BEAT;
use crate::ids::TopicId;
use crate::peer::Usage;
use crate::replica::Replica;

/// What a silent node has said counts no longer than this, since others soon lead its shards.
const BELIEVED: Duration = SLOW_BEAT.saturating_mul(2);

fn is_limited(topic: &&Topic) -> bool {
    topic.max_channels != 0 || topic.max_topic_unread_bytes != 0
}

fn sum<'a>(usages: impl Iterator<Item = &'a Usage>) -> BTreeMap<u32, Usage> {
    let mut sums = BTreeMap::new();
    for &Usage { topic, channels, unread_bytes } in usages {
        let sum = sums.entry(topic).or_insert(Usage { topic, ..Usage::default() });
        sum.channels = sum.channels.saturating_add(channels);
        sum.unread_bytes = sum.unread_bytes.saturating_add(unread_bytes);
    }
    sums
}

impl Broker {
    /// What some replicas hold of a topic.
    pub(super) fn census<'a>(
        &self,
        topic: &Topic,
        replicas: impl Iterator<Item = &'a Replica>,
    ) -> TopicCensus {
        let mut sum = TopicCensus { topic: topic.name.clone(), ..TopicCensus::default() };
        for summary in replicas.map(|replica| &replica.state.summary) {
            // A quiet shard's log is behind the time.
            let now = summary.time.max(self.host.clock.earliest(self.host.now));
            summary.eras(TopicId(topic.id)).into_iter().for_each(|eras| eras.census.add_to(&mut sum, now));
        }
        sum
    }

    pub(super) fn led(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.iter().filter(|replica| replica.leader().is_some())
    }

    fn has_seat(&self, node: NodeId) -> bool {
        self.host.cluster.shard(ShardId::CONTROL).is_some_and(|control| control.is_on(node))
    }

    /// For a beat to `node`: this one's usage if that has a seat, and all but its own if this one has.
    pub(super) fn usage_for(&self, node: NodeId) -> (Vec<Usage>, Vec<Usage>) {
        let own = if self.has_seat(node) { self.usage.clone() } else { Vec::new() };
        let is_asked = !self.usage.is_empty() && self.has_seat(self.host.node) && !self.has_seat(node);
        let others = is_asked.then(|| sum(self.reported_but_by(node).chain(&self.usage)));
        (own, others.unwrap_or_default().into_values().collect())
    }

    fn reported_but_by(&self, left_out: NodeId) -> impl Iterator<Item = &Usage> {
        let heard = self.host.peers.all.iter().filter(|(_, peer)| peer.heard_within(self.host.now, BELIEVED));
        heard.filter(move |(node, _)| **node != left_out).flat_map(|(_, peer)| &peer.usage)
    }

    /// Has the leaders refuse what their topics have no room for, or take it again.
    pub(super) fn tick_usage(&mut self) {
        let own = self.host.cluster.topics.iter().filter(is_limited).map(|topic| {
            let TopicCensus { channels, unread_bytes, .. } = self.census(topic, self.led());
            Usage { topic: topic.id, channels, unread_bytes }
        });
        self.usage = own.collect();
        if self.usage.is_empty() {
            return;
        }
        let all = if self.has_seat(self.host.node) {
            sum(self.reported_but_by(self.host.node).chain(&self.usage))
        } else {
            // A seat that is cut off from some nodes tells too little, so the most that any tells counts.
            let heard =
                self.host.peers.all.values().filter(|peer| peer.heard_within(self.host.now, BELIEVED));
            let most = heard
                .map(|peer| &peer.others_usage)
                .max_by_key(|usages| usages.first().map(|it| it.channels));
            sum(most.into_iter().flatten().chain(&self.usage))
        };
        let full = self.host.cluster.topics.iter().filter(is_limited).map(|topic| {
            (TopicId(topic.id), Full::at(topic, all[&topic.id].channels, all[&topic.id].unread_bytes))
        });
        let full: Vec<_> = full.collect();
        self.replicas.touch_all(|replica| {
            replica.leading(&mut self.host).into_iter().for_each(|mut leading| leading.set_full(&full));
        });
    }
}
