//! The limits that a topic has in the whole cluster, though no send waits for another shard.
//!
//! Each node tells the control group's seats what its replicas hold, and the seats tell it the sums. So a
//! limit may be passed by what is sent in about two seconds. A count stands until a newer one replaces it,
//! and no limit is lifted on a sum that lacks a shard, so a failure lets nothing more through.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use runnel_cluster::peer::Usage;
use runnel_model::config::SLOW_HEARTBEAT;
use runnel_model::ids::{LogTime, TopicId};
use runnel_model::stats::Full;
use runnel_model::summary::Summary;
use runnel_model::time::Instant;
use runnel_proto::wire::{Topic, TopicCensus};
use runnel_proto::{NodeId, ShardId};
use runnel_shard::shard::Shard;

use super::Node;

/// For this long a shard's count gives way only to one of a later entry. A salvage may leave no such entry.
const PREFERRED: Duration = SLOW_HEARTBEAT.saturating_mul(3);
/// The most counts that a node makes in one heartbeat period, or puts in one heartbeat. That is all 256 topics for 128
/// replicas. Beyond it the topics take turns, since a node could not keep up, and a heartbeat would outgrow a frame.
const MAX_COUNTS: usize = 32_768;
/// The `index` of a sum whose counts its seat has all heard within [`PREFERRED`], of one that a node has from such a
/// seat, and of any other. Each telling makes a sum less fresh, so nodes cannot keep one fresh between them.
const FRESH: u64 = 0;
const RELAYED: u64 = 2;
const STALE: u64 = 1;

#[derive(Default)]
pub struct Usages {
    /// Of this node's replicas, for each topic that has a limit.
    own: BTreeMap<u32, Vec<Usage>>,
    /// The last topic that has been counted, and the last that each seat has been told of.
    last_counted: u32,
    last_told: BTreeMap<NodeId, u32>,
    /// On a seat: the newest count by topic and shard, and when it came.
    shards: BTreeMap<u32, BTreeMap<u32, (Usage, Instant)>>,
    /// The sums that have every shard in them, by topic.
    sums: BTreeMap<u32, Usage>,
}

impl Usages {
    /// The counts for a seat's next heartbeat.
    fn to_tell(&self, seat: NodeId) -> Vec<Usage> {
        let last = self.last_told.get(&seat).copied().unwrap_or(0);
        let mut counts = Vec::new();
        for (_, own) in self.own.range((Excluded(last), Unbounded)).chain(self.own.range(..=last)) {
            if counts.len() + own.len() > MAX_COUNTS {
                break;
            }
            counts.extend(own);
        }
        counts
    }

    /// A heartbeat with these counts is being sent.
    pub(super) fn told(&mut self, seat: NodeId, counts: &[Usage]) {
        self.last_told.extend(counts.last().map(|last| (seat, last.topic)));
    }

    fn hear(&mut self, usage: Usage, now: Instant) {
        let known = self.shards.entry(usage.topic).or_default().entry(usage.shard).or_insert((usage, now));
        // The count of a replica that hears no leader stands still, so it must not renew or undo another.
        let may_replace = usage.index == known.0.index || now >= known.1 + PREFERRED;
        if usage.index > known.0.index || may_replace && !usage.is_leaderless {
            *known = (usage, now);
        }
    }
}

fn is_limited(topic: &&Topic) -> bool {
    topic.max_channels != 0 || topic.max_topic_unread_bytes != 0
}

fn sum<'a>(topic: u32, usages: impl Iterator<Item = &'a Usage>) -> Usage {
    usages.filter(|usage| usage.topic == topic).fold(Usage { topic, ..Usage::default() }, |sum, usage| {
        Usage {
            channels: sum.channels.saturating_add(usage.channels),
            unread_bytes: sum.unread_bytes.saturating_add(usage.unread_bytes),
            borrowed_bytes: sum.borrowed_bytes.saturating_add(usage.borrowed_bytes),
            ..sum
        }
    })
}

impl Node {
    /// What some replicas hold of a topic.
    pub(super) fn stats<'a>(&self, topic: &Topic, replicas: impl Iterator<Item = &'a Shard>) -> TopicCensus {
        let mut sum = TopicCensus { topic: topic.name.clone(), ..TopicCensus::default() };
        for summary in replicas.map(|replica| &replica.state.summary) {
            let now = self.time_to_count_at(summary);
            summary.eras(TopicId(topic.id)).into_iter().for_each(|eras| eras.stats.add_to(&mut sum, now));
        }
        sum
    }

    /// A quiet shard's log is behind the time.
    pub(super) fn time_to_count_at(&self, summary: &Summary) -> LogTime {
        summary.time.max(self.view.clock.earliest(self.now))
    }

    pub(super) fn led(&self) -> impl Iterator<Item = &Shard> {
        self.workers.shards().filter(|replica| replica.leader().is_some())
    }

    pub(super) fn has_seat(&self, node: NodeId) -> bool {
        self.view.cluster.shard(ShardId::CONTROL).is_some_and(|control| control.is_on(node))
    }

    /// For a heartbeat to `node`: this one's counts if that has a seat, and the sums if either has.
    pub(super) fn usage_for(&self, node: NodeId) -> (Vec<Usage>, Vec<Usage>) {
        let counts = if self.has_seat(node) { self.usages.to_tell(node) } else { Vec::new() };
        let tells_sums = self.has_seat(node) || self.has_seat(self.view.node);
        let sums = self.usages.sums.values().filter(|_| tells_sums);
        (counts, sums.copied().collect())
    }

    fn limited_topics(&self) -> BTreeSet<u32> {
        self.view.cluster.topics.iter().filter(is_limited).map(|topic| topic.id).collect()
    }

    pub(super) fn usage_arrived(&mut self, usages: &[Usage]) {
        if usages.is_empty() {
            return;
        }
        let (topics, shards) = (self.limited_topics(), 1..self.view.cluster.shards.len() as u32);
        for &usage in usages.iter().filter(|it| shards.contains(&it.shard) && topics.contains(&it.topic)) {
            self.usages.hear(usage, self.now);
        }
    }

    /// Has the leaders refuse what their topics have no room for, or take it again.
    pub(super) fn tick_usage(&mut self) {
        let (limited, has_seat) = (self.limited_topics(), self.has_seat(self.view.node));
        self.usages.shards.retain(|topic, _| has_seat && limited.contains(topic));
        self.usages.sums.retain(|topic, _| limited.contains(topic));
        self.usages.own.retain(|topic, _| limited.contains(topic));
        let mut due = Vec::from_iter(self.view.cluster.topics.iter().filter(is_limited));
        let count = MAX_COUNTS / self.workers.shards().count().max(1);
        if due.len() > count {
            due.sort_by_key(|topic| (topic.id <= self.usages.last_counted, topic.id));
            due.truncate(count);
        }
        let led = BTreeSet::from_iter(self.led().map(|replica| replica.shard.0));
        for topic in &Vec::from_iter(due.into_iter().cloned()) {
            let counts = self.own_usage(topic);
            if has_seat {
                let shards = 1..self.view.cluster.shards.len() as u32;
                for &usage in counts.iter().filter(|usage| shards.contains(&usage.shard)) {
                    self.usages.hear(usage, self.now);
                }
            }
            let whole = self.best_sum(topic.id, has_seat);
            // A follower may be cut off from its leader, and must not outweigh the newer count that is in the sum.
            let counts_here = |usage: &&Usage| whole.is_none() || led.contains(&usage.shard);
            let own = sum(topic.id, counts.iter().filter(counts_here));
            self.usages.own.insert(topic.id, counts);
            self.usages.last_counted = topic.id;
            self.usages.sums.entry(topic.id).and_modify(|last| last.index = STALE);
            self.usages.sums.extend(whole.map(|sum| (topic.id, sum)));
            let whole = self.usages.sums.get(&topic.id);
            let all = most(own, whole.unwrap_or(&own));
            let (full, is_sure) =
                (Full::at(topic, all.channels, all.unread_bytes, all.borrowed_bytes), whole.is_some());
            self.set_full(topic.id, full, is_sure);
        }
        // What a topic reached before its limits were removed must not count against later ones.
        let topics = self.led().flat_map(|replica| &replica.state.summary.topics);
        let full = topics.filter(|eras| eras.stats.full != Full::default()).map(|eras| eras.topic().id);
        for topic in full.filter(|&id| !limited.contains(&id)).collect::<BTreeSet<_>>() {
            self.set_full(topic, Full::default(), true);
        }
    }

    fn set_full(&mut self, topic: u32, full: Full, is_sure: bool) {
        self.with_leaders(|mut leading| leading.set_full(TopicId(topic), full, is_sure));
    }

    fn own_usage(&self, topic: &Topic) -> Vec<Usage> {
        let usage = |replica: &Shard| {
            let TopicCensus { channels, unread_bytes, .. } = self.stats(topic, [replica].into_iter());
            let eras = replica.state.summary.eras(TopicId(topic.id));
            Usage {
                topic: topic.id,
                borrowed_bytes: eras.map_or(0, |eras| eras.stats.borrowed_bytes()),
                channels,
                unread_bytes,
                shard: replica.shard.0,
                index: replica.state.summary.index,
                is_leaderless: replica.route().leader == 0,
            }
        };
        self.workers
            .shards()
            .filter(|replica| replica.shard != ShardId::CONTROL && replica.is_rebuilt())
            .map(usage)
            .collect()
    }

    /// A seat that is cut off from a shard has an old count of it, so its sum gives way to one that has none.
    fn best_sum(&self, topic: u32, has_seat: bool) -> Option<Usage> {
        let own = self.sum_of_shards(topic);
        if own.is_some_and(|own| own.index == FRESH) {
            return own;
        }
        if let Some(sum) = self.sum_from_peers(topic, |sum| sum.index == FRESH) {
            return Some(Usage { index: RELAYED, ..sum });
        }
        let told = self.sum_from_peers(topic, |sum| sum.index == RELAYED);
        let sum = told.or_else(|| if has_seat { own } else { self.sum_from_peers(topic, |_| true) });
        sum.map(|sum| Usage { index: STALE, ..sum })
    }

    fn sum_of_shards(&self, topic: u32) -> Option<Usage> {
        let counts = self.usages.shards.get(&topic)?;
        let is_whole = counts.len() + 1 == self.view.cluster.shards.len();
        let is_fresh = counts.values().all(|&(_, heard)| self.now < heard + PREFERRED);
        let index = if is_fresh { FRESH } else { STALE };
        is_whole.then(|| Usage { index, ..sum(topic, counts.values().map(|(usage, _)| usage)) })
    }

    /// The most that any peer tells in a sum that `counts`.
    fn sum_from_peers(&self, topic: u32, counts: impl Fn(&Usage) -> bool) -> Option<Usage> {
        let heard =
            self.view.peers.all.values().filter(|peer| peer.heard_within(self.now, 2 * SLOW_HEARTBEAT));
        let told = heard.flat_map(|peer| &peer.sums).filter(|sum| sum.topic == topic && counts(sum));
        told.copied().reduce(|sum, other| most(sum, &other))
    }
}

fn most(one: Usage, other: &Usage) -> Usage {
    Usage {
        channels: one.channels.max(other.channels),
        unread_bytes: one.unread_bytes.max(other.unread_bytes),
        borrowed_bytes: one.borrowed_bytes.max(other.borrowed_bytes),
        ..one
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use runnel_cluster::control::MAX_SHARDS;
    use runnel_cluster::peer::Heartbeat;
    use runnel_proto::limits::MAX_FRAME_BYTES;

    use super::*;

    #[test]
    fn only_a_replica_with_a_leader_takes_a_count_back() {
        for (is_leaderless, expected) in [(true, 100), (false, 0)] {
            let mut usages = Usages::default();
            usages.hear(Usage { index: 9, unread_bytes: 100, ..Usage::default() }, Instant::ZERO);
            usages.hear(Usage { index: 5, is_leaderless, ..Usage::default() }, Instant::ZERO + PREFERRED);
            assert_eq!(usages.shards[&0][&0].0.unread_bytes, expected);
        }
    }

    #[test]
    fn the_most_counts_fit_in_frames_and_every_seat_gets_them_all() {
        let [channels, unread_bytes, borrowed_bytes, index] = [u64::MAX; 4];
        let counts = |topic| {
            (1..=MAX_SHARDS).map(move |shard| Usage {
                topic,
                shard,
                channels,
                unread_bytes,
                borrowed_bytes,
                index,
                is_leaderless: true,
            })
        };
        let own = (1..=256).map(|topic| (topic, counts(topic).collect())).collect();
        let mut usages = Usages { own, ..Usages::default() };
        let mut heard = BTreeMap::new();
        for seat in [NodeId(1), NodeId(2)].repeat(32) {
            let heartbeat = Heartbeat { usage: usages.to_tell(seat), ..Heartbeat::default() };
            assert!(
                heartbeat.encoded_len() < MAX_FRAME_BYTES / 2,
                "a heartbeat has {} bytes",
                heartbeat.encoded_len()
            );
            usages.told(seat, &heartbeat.usage);
            for topic in heartbeat.usage.chunk_by(|a, b| a.topic == b.topic) {
                heard.insert((seat, topic[0].topic), topic.len());
            }
        }
        assert_eq!(Vec::from_iter(heard.into_values()), [MAX_SHARDS as usize; 2 * 256]);
    }
}
