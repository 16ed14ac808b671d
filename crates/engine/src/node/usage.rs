//! The limits that a topic has in the whole cluster, though no send waits for another shard.
//!
//! Each node tells the control group's seats what its replicas hold, and the seats tell it the sums of the topics that
//! are full. So a limit may be passed by what is sent in about two seconds. A shard's counts stand until newer ones
//! replace them, and no limit is lifted on sums that lack a shard or a recount, so neither a failure nor a split
//! lets more into a full topic.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use runnel_cluster::peer::{Freshness, ShardUsage, Usage, UsageSums};
use runnel_model::channel::Eras;
use runnel_model::config::SLOW_HEARTBEAT;
use runnel_model::ids::{LogTime, Map, SpaceId, TopicId};
use runnel_model::stats::Full;
use runnel_model::summary::Summary;
use runnel_model::time::Instant;
use runnel_proto::{NodeId, ShardId};
use runnel_shard::shard::Shard;

use super::Node;

/// For this long a shard's counts give way only to those of a later entry. A salvage may leave no such entry.
const PREFERRED: Duration = SLOW_HEARTBEAT.saturating_mul(3);
/// The most counts that a node makes in one heartbeat period, or puts in one heartbeat. Beyond it the replicas take
/// turns, since a node could not keep up, and a heartbeat would outgrow a frame.
const MAX_COUNTS: usize = 32_768;
/// Passing over so many of a replica's topics takes about as long as looking one up and counting it.
const PASSED_TOPICS_PER_COUNT: usize = 4;

#[derive(Default)]
pub struct Usages {
    /// The ids of the topics that have limits, in order, as of this `topics_version`.
    limited: Vec<u32>,
    limited_version: u64,
    /// The topics that have limits since `limited_version`, and had none in `earlier_version`.
    newly_limited: Vec<u32>,
    earlier_version: u64,
    /// Of this node's replicas.
    own: BTreeMap<u32, Counted>,
    /// The last shard that has been counted, and the last that each seat has been told of.
    last_counted: u32,
    last_told: BTreeMap<NodeId, u32>,
    /// The part of `own` that this node acts on without waiting for a seat.
    local: Totals,
    /// On a seat: the newest counts of each shard.
    heard: Totals,
    sums: Option<UsageSums>,
}

struct Counted {
    usage: ShardUsage,
    /// A replica that is rebuilt gets another.
    space: SpaceId,
    limited_version: u64,
}

/// The counts of some shards, and their running sums.
#[derive(Default)]
struct Totals {
    /// Each with the time when it came.
    shards: BTreeMap<u32, (ShardUsage, Instant)>,
    by_topic: Map<u32, Usage>,
}

impl Totals {
    fn hear(&mut self, usage: &ShardUsage, now: Instant) {
        let replaces = |(known, heard): &(ShardUsage, Instant)| {
            // The count of a replica that hears no leader stands still, so it must not renew or undo another.
            let may_replace = usage.index == known.index || now >= *heard + PREFERRED;
            usage.index > known.index || may_replace && !usage.is_leaderless
        };
        if self.shards.get(&usage.shard).is_none_or(replaces) {
            self.put(usage, now);
        }
    }

    fn put(&mut self, usage: &ShardUsage, now: Instant) {
        let (before, _) = self.shards.insert(usage.shard, (usage.clone(), now)).unwrap_or_default();
        // Both lists are in the order of the topics, and most counts are as they were.
        for at in 0..before.topics.len().max(usage.topics.len()) {
            let (old, new) = (before.topics.get(at), usage.topics.get(at));
            if old != new {
                self.adjust(old, u64::wrapping_sub);
                self.adjust(new, u64::wrapping_add);
            }
        }
    }

    fn retain(&mut self, keeps: impl Fn(u32) -> bool) {
        for (_, (usage, _)) in Vec::from_iter(self.shards.extract_if(.., |&shard, _| !keeps(shard))) {
            self.adjust(&usage.topics, u64::wrapping_sub);
        }
    }

    fn adjust<'a>(&mut self, counts: impl IntoIterator<Item = &'a Usage>, by: fn(u64, u64) -> u64) {
        for count in counts {
            let sum = self.by_topic.entry(count.topic).or_default();
            *sum = combine(sum, count, by);
            if is_nothing(sum) {
                self.by_topic.remove(&count.topic);
            }
        }
    }
}

impl Usages {
    /// The counts for a seat's next heartbeat.
    fn to_tell(&self, seat: NodeId) -> Vec<ShardUsage> {
        let last = self.last_told.get(&seat).copied().unwrap_or(0);
        let in_turn = self.own.range((Excluded(last), Unbounded)).chain(self.own.range(..=last));
        let mut counts = 0;
        let fits = |usage: &&ShardUsage| {
            counts += usage.topics.len();
            counts <= MAX_COUNTS
        };
        in_turn.map(|(_, counted)| &counted.usage).take_while(fits).cloned().collect()
    }

    /// A heartbeat with these counts is being sent.
    pub(super) fn told(&mut self, seat: NodeId, counts: &[ShardUsage]) {
        self.last_told.extend(counts.last().map(|last| (seat, last.shard)));
    }
}

fn combine(sum: &Usage, other: &Usage, by: fn(u64, u64) -> u64) -> Usage {
    Usage {
        topic: other.topic,
        channels: by(sum.channels, other.channels),
        unread_bytes: by(sum.unread_bytes, other.unread_bytes),
        borrowed_bytes: by(sum.borrowed_bytes, other.borrowed_bytes),
        recounts: by(sum.recounts, other.recounts),
    }
}

fn is_nothing(usage: &Usage) -> bool {
    *usage == Usage { topic: usage.topic, ..Usage::default() }
}

/// The most that any of some sums says of each topic.
fn most<'a>(sums: impl IntoIterator<Item = &'a Usage>) -> Vec<Usage> {
    let mut most = BTreeMap::<u32, Usage>::new();
    for sum in sums {
        let known = most.entry(sum.topic).or_default();
        *known = combine(known, sum, u64::max);
    }
    most.into_values().collect()
}

impl Node {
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
    pub(super) fn usage_for(&self, node: NodeId) -> (Vec<ShardUsage>, Option<UsageSums>) {
        let counts = if self.has_seat(node) { self.usages.to_tell(node) } else { Vec::new() };
        let tells_sums = self.has_seat(node) || self.has_seat(self.view.node);
        (counts, self.usages.sums.as_ref().filter(|_| tells_sums).cloned())
    }

    pub(super) fn usage_arrived(&mut self, usages: &[ShardUsage]) {
        let shards = 1..self.view.cluster.shards.len() as u32;
        if self.has_seat(self.view.node) {
            for usage in usages.iter().filter(|usage| shards.contains(&usage.shard)) {
                self.usages.heard.hear(usage, self.now);
            }
        }
    }

    /// Has the leaders refuse what their topics have no room for, or take it again.
    pub(super) fn tick_usage(&mut self) {
        let (cluster, usages) = (&self.view.cluster, &mut self.usages);
        if usages.limited_version != cluster.topics_version {
            let limited =
                Vec::from_iter(cluster.topics.iter().filter(|it| it.has_total_limit()).map(|it| it.id));
            usages.newly_limited =
                limited.iter().copied().filter(|id| usages.limited.binary_search(id).is_err()).collect();
            (usages.limited, usages.earlier_version) = (limited, usages.limited_version);
            usages.limited_version = cluster.topics_version;
        }
        if usages.limited.is_empty() {
            *usages = Usages { limited_version: cluster.topics_version, ..Usages::default() };
        } else {
            self.count_replicas();
            self.update_sums();
        }
        let local = self.full_topics(&self.usages.local);
        let sums = most(local.iter().chain(self.usages.sums.iter().flat_map(|sums| &sums.full)));
        let reached =
            sums.iter().filter_map(|sum| Some((TopicId(sum.topic), self.limits_reached(sum)?))).collect();
        if !self.workers.shards().filter_map(Shard::leader).all(|leader| leader.has_said_full(&reached)) {
            let has_sums = self.usages.sums.is_some();
            let short = BTreeSet::from_iter(sums.iter().filter(|sum| sum.recounts != 0).map(|sum| sum.topic));
            let is_sure = |topic: TopicId| has_sums && !short.contains(&topic.0);
            self.with_leaders(|mut leading| leading.set_full(&reached, is_sure));
        }
    }

    /// Counts the replicas whose turn it is.
    fn count_replicas(&mut self) {
        let has_counts = |replica: &&Shard| replica.shard != ShardId::CONTROL && replica.is_rebuilt();
        let mut due = Vec::from_iter(self.workers.shards().filter(has_counts));
        due.sort_by_key(|replica| (replica.shard.0 <= self.usages.last_counted, replica.shard));
        let here = BTreeSet::from_iter(due.iter().map(|replica| replica.shard.0));
        // A follower may be cut off from its leader, and must not outweigh the newer count that is in the sums.
        let local = due.iter().filter(|replica| self.usages.sums.is_none() || replica.leader().is_some());
        let local = BTreeSet::from_iter(local.map(|replica| replica.shard.0));

        let mut work = 0;
        for shard in Vec::from_iter(due.iter().map(|replica| replica.shard)) {
            let counted = self.count(self.workers.shard(shard).expect("it is due"), &mut work);
            self.usage_arrived(std::slice::from_ref(&counted.usage));
            if local.contains(&shard.0) {
                self.usages.local.put(&counted.usage, self.now);
            }
            self.usages.own.insert(shard.0, counted);
            self.usages.last_counted = shard.0;
            if work >= MAX_COUNTS {
                break;
            }
        }
        let usages = &mut self.usages;
        usages.own.retain(|shard, _| here.contains(shard));
        usages.local.retain(|shard| local.contains(&shard));
    }

    /// Adds to `work` what that has taken, in counts.
    fn count(&self, replica: &Shard, work: &mut usize) -> Counted {
        let (summary, Usages { limited, limited_version, .. }) = (&replica.state.summary, &self.usages);
        let now = self.time_to_count_at(summary);
        let count = |eras: &Eras| {
            let (stats, (channels, unread_bytes)) = (&eras.stats, eras.stats.usage(now));
            let topic = (channels != 0 || stats.recount != 0)
                .then(|| eras.topic().id)
                .filter(|id| limited.binary_search(id).is_ok())?;
            Some(Usage {
                topic,
                channels,
                unread_bytes,
                borrowed_bytes: stats.borrowed_bytes(),
                recounts: (stats.recount != 0).into(),
            })
        };
        let pass = summary.topics.len() / PASSED_TOPICS_PER_COUNT;
        let topics: Vec<Usage> = match self.topics_to_count(replica).filter(|few| few.len() <= pass) {
            Some(few) => few.into_iter().filter_map(|topic| count(summary.eras(TopicId(topic))?)).collect(),
            None => {
                *work += pass;
                summary.topics.iter().filter_map(count).collect()
            }
        };
        *work += topics.len();
        let is_leaderless = replica.route().leader == 0;
        let usage = ShardUsage { shard: replica.shard.0, index: summary.index, is_leaderless, topics };
        Counted { usage, space: replica.state.space, limited_version: *limited_version }
    }

    /// All limited topics in which a replica may have channels, if its last count is recent enough to tell.
    fn topics_to_count(&self, replica: &Shard) -> Option<BTreeSet<u32>> {
        let usages = &self.usages;
        let last = usages.own.get(&replica.shard.0).filter(|last| last.space == replica.state.space)?;
        let newly_limited = match last.limited_version {
            version if version == usages.limited_version => &[][..],
            version if version == usages.earlier_version => &usages.newly_limited,
            _ => return None,
        };
        let touched = replica.state.topics_touched_since(last.usage.index)?.map(|topic| topic.0);
        let counted = last.usage.topics.iter().map(|usage| usage.topic);
        Some(counted.chain(touched).chain(newly_limited.iter().copied()).collect())
    }

    fn full_topics(&self, totals: &Totals) -> Vec<Usage> {
        most(totals.by_topic.values().filter(|sum| sum.recounts != 0 || self.limits_reached(sum).is_some()))
    }

    fn limits_reached(&self, sum: &Usage) -> Option<Full> {
        let topic = self.view.cluster.topic_with_id(sum.topic)?;
        Some(Full::at(topic, sum.channels, sum.unread_bytes, sum.borrowed_bytes))
            .filter(|&it| it != Full::default())
    }

    /// A seat that is cut off from a shard has an old count of it, so its sums give way to any that have none.
    fn update_sums(&mut self) {
        let has_seat = self.has_seat(self.view.node);
        if !has_seat {
            self.usages.heard = Totals::default();
        }
        let shards = &self.usages.heard.shards;
        let own = (shards.len() + 1 == self.view.cluster.shards.len())
            .then(|| self.full_topics(&self.usages.heard));
        let (freshness, full) =
            if own.is_some() && shards.values().all(|&(_, heard)| self.now < heard + PREFERRED) {
                (Freshness::Fresh, own)
            } else if let Some(full) = self.sums_from_peers(|freshness| freshness == Freshness::Fresh) {
                (Freshness::Relayed, Some(full))
            } else {
                let told = self.sums_from_peers(|freshness| freshness == Freshness::Relayed);
                let best = told.or_else(|| if has_seat { own } else { self.sums_from_peers(|_| true) });
                (Freshness::Stale, best.or(self.usages.sums.take().map(|last| last.full)))
            };
        self.usages.sums = full.map(|full| UsageSums { freshness: freshness.into(), full });
    }

    /// The most that any peer tells in sums whose freshness `counts`, or `None` if no peer tells such sums.
    fn sums_from_peers(&self, counts: impl Fn(Freshness) -> bool) -> Option<Vec<Usage>> {
        let heard =
            self.view.peers.all.values().filter(|peer| peer.heard_within(self.now, 2 * SLOW_HEARTBEAT));
        let mut told =
            Vec::from_iter(heard.flat_map(|peer| &peer.sums).filter(|sums| counts(sums.freshness())));
        // Nearly all repeat what the same seats have told them.
        told.dedup();
        (!told.is_empty()).then(|| most(told.into_iter().flat_map(|sums| &sums.full)))
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use runnel_cluster::control::MAX_SHARDS;
    use runnel_cluster::peer::Heartbeat;
    use runnel_proto::limits::MAX_FRAME_BYTES;

    use super::*;

    /// A shard's unread bytes by topic.
    fn holding(shard: u32, index: u64, topics: &[(u32, u64)]) -> ShardUsage {
        let topics =
            topics.iter().map(|&(topic, unread_bytes)| Usage { topic, unread_bytes, ..Usage::default() });
        ShardUsage { shard, index, is_leaderless: false, topics: topics.collect() }
    }

    fn sums(totals: &Totals) -> Vec<(u32, u64)> {
        most(totals.by_topic.values()).iter().map(|sum| (sum.topic, sum.unread_bytes)).collect()
    }

    #[test]
    fn only_a_replica_with_a_leader_takes_a_count_back() {
        for (is_leaderless, expected) in [(true, vec![(7, 100)]), (false, vec![])] {
            let mut totals = Totals::default();
            totals.hear(&holding(1, 9, &[(7, 100)]), Instant::ZERO);
            totals.hear(&ShardUsage { is_leaderless, ..holding(1, 5, &[]) }, Instant::ZERO + PREFERRED);
            assert_eq!(sums(&totals), expected);
        }
    }

    #[test]
    fn sums_follow_topics_and_shards_that_come_and_go() {
        let mut totals = Totals::default();
        totals.hear(&holding(1, 1, &[(2, 10), (3, 20), (5, 40)]), Instant::ZERO);
        totals.hear(&holding(2, 1, &[(3, 1)]), Instant::ZERO);
        totals.hear(&holding(1, 2, &[(3, 20), (4, 30), (5, 40), (6, 50)]), Instant::ZERO);
        assert_eq!(sums(&totals), [(3, 21), (4, 30), (5, 40), (6, 50)]);
        totals.retain(|shard| shard == 2);
        assert_eq!(sums(&totals), [(3, 1)]);
    }

    #[test]
    fn the_most_counts_fit_in_frames_and_every_seat_gets_them_all() {
        let [channels, unread_bytes, borrowed_bytes, index] = [u64::MAX; 4];
        let counts = |shard| {
            let topics =
                (1..=256).map(|topic| Usage { topic, channels, unread_bytes, borrowed_bytes, recounts: 1 });
            ShardUsage { shard, index, is_leaderless: true, topics: topics.collect() }
        };
        let own = (1..=MAX_SHARDS)
            .map(|shard| (shard, Counted { usage: counts(shard), space: SpaceId(shard), limited_version: 0 }))
            .collect();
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
            heard.extend(heartbeat.usage.iter().map(|usage| ((seat, usage.shard), usage.topics.len())));
        }
        assert_eq!(Vec::from_iter(heard.into_values()), [256; 2 * MAX_SHARDS as usize]);
    }

    /// A known issue. A distant seat gets a heartbeat each second.
    #[test]
    #[should_panic(expected = "some shards wait for their turn")]
    fn every_count_reaches_a_seat_within_two_heartbeats() {
        let (mut usages, mut told) = (Usages::default(), BTreeSet::new());
        let topics = Vec::from_iter((0..1_000).map(|topic| (topic, 1)));
        for shard in 1..=100 {
            let usage = holding(shard, 1, &topics);
            usages.own.insert(shard, Counted { usage, space: SpaceId(shard), limited_version: 0 });
        }
        for _ in 0..2 {
            let counts = usages.to_tell(NodeId(1));
            usages.told(NodeId(1), &counts);
            told.extend(counts.iter().map(|it| it.shard));
        }
        assert_eq!(told.len(), 100, "some shards wait for their turn");
    }
}
