//! Whether this node should lead. Each node judges itself, and tells its peers in its heartbeats.
//!
//! There are two degrees of trouble:
//!
//! - A node **declines** to lead if it could hardly serve: it is stopping, its disk hangs, or it lacks witnesses or the
//!   time. Its shards go at once, to any voter that is fit.
//! - A node is **reluctant** if it works, but others would do better: it has a gray failure, or an operator has drained its
//!   zone. Its shards go one after another, and only to voters that are less reluctant. It still votes, and is still
//!   elected, so reluctance never costs a shard its majority.
//!
//! A gray failure is measured against the node's peers in other zones. Trouble that all nodes share, such as a busy
//! host or a congested network, therefore moves no leader.

use std::ops::RangeInclusive;
use std::time::Duration;

use runnel_cluster::peer::{Health, Reluctance};
use runnel_cluster::placement::REPLICAS;
use runnel_model::config::STALL;
use runnel_model::time::Instant;
use runnel_proto::NodeId;
use runnel_shard::context::{PacketCounts, Peer, QueueSample, SyncTimes};

use super::Node;
use super::input_wait::{InputWait, WorkerDelays};
use super::symptom::Symptom;

/// A node declines to lead after one write that has waited this long for its sync, or many that have waited this long.
const HUNG_WRITE: Duration = Duration::from_secs(1);
const VERY_SLOW_WRITE: Duration = Duration::from_millis(100);
const DECLINES_FOR: Duration = Duration::from_secs(5);
/// A shorter wait, or the loss of fewer millionths of the packets, is no gray failure however well the peers do.
const SLOW_WRITE_MILLIS: u32 = 50;
const NOTABLE_LOSS: u32 = 5_000;
/// A node has a gray failure if it is so many times worse than most of its peers.
const OUTLIER_FACTOR: u32 = 4;
/// For how long a node stays reluctant after a gray failure: the first time, and after many relapses.
const RELUCTANT_FOR: RangeInclusive<Duration> = Duration::from_secs(10)..=Duration::from_secs(320);
/// Nodes measure their steal in different seconds, so one may see a change that all share a second before the others.
const LASTING_STEAL: Duration = Duration::from_millis(1_500);
/// Over about so many ticks the wait of writes is averaged for the peers.
const AVERAGED_TICKS: u32 = 16;

/// What a node has observed of its own disk, network and cores.
pub struct Fitness {
    sync_times: SyncTimes,
    mean_write_wait: Duration,
    very_slow_syncs: Symptom,
    slower_syncs: Symptom,
    packet_loss: Symptom,
    pub input: InputWait,
    starvation: Symptom,
    overburden: Symptom,
    more_steal_since: Option<Instant>,
}

impl Default for Fitness {
    fn default() -> Fitness {
        Fitness {
            sync_times: SyncTimes::default(),
            mean_write_wait: Duration::ZERO,
            very_slow_syncs: Symptom::new(DECLINES_FOR..=DECLINES_FOR),
            slower_syncs: Symptom::new(RELUCTANT_FOR),
            packet_loss: Symptom::new(RELUCTANT_FOR),
            input: InputWait::default(),
            starvation: Symptom::new(RELUCTANT_FOR),
            overburden: Symptom::new(RELUCTANT_FOR),
            more_steal_since: None,
        }
    }
}

impl Fitness {
    /// Whether something is being observed for which every tick counts.
    pub fn has_doubts(&self) -> bool {
        [&self.very_slow_syncs, &self.slower_syncs, &self.packet_loss].into_iter().any(Symptom::is_suspected)
    }
}

impl Node {
    /// Takes what the system has counted on the main connection to a peer. Call it several times a second.
    pub fn set_packet_counts(&mut self, node: NodeId, counts: PacketCounts) {
        if let Some(peer) = self.view.peers.all.get_mut(&node) {
            peer.loss.observe(counts, self.now);
        }
    }

    /// Takes the queue of the main connection to each peer, if that is full or the flag asks for it. Call it about once a tick.
    pub fn set_link_queues(&mut self, sample_of: impl Fn(NodeId, bool) -> Option<QueueSample>) {
        let (peers, now) = (&mut self.view.peers, self.now);
        peers
            .all
            .iter_mut()
            .for_each(|(&node, peer)| peer.queue.observe(|is_wanted| sample_of(node, is_wanted), now));
        peers.has_congestion = peers.all.values().any(|peer| peer.queue.is_congested(now));
    }

    /// Takes what the driver has measured. Call it about ten times a second.
    pub fn set_worker_delays(&mut self, delays: WorkerDelays) {
        self.fitness.input.workers = delays;
    }

    /// Takes the share of the cores' time that the host has taken in about the last second.
    pub fn set_steal(&mut self, share: Option<f64>) {
        self.view.health.steal_percent = share.map(|share| (100.0 * share) as u32);
    }

    /// How late its ticks have lately been, or how long its clients have waited to be read, on average.
    pub fn input_wait(&self) -> Duration {
        self.fitness.input.mean()
    }

    /// How many sends it has lately taken as a leader.
    pub fn sends_per_second(&self) -> f64 {
        self.fitness.input.sends_per_second
    }

    /// How long a round trip waits in queues, for the middle one of the nodes with which this one shares shards.
    pub fn queueing_delay(&self) -> Duration {
        let close = self.view.peers.all.values().filter(|peer| peer.close);
        let mut delays = Vec::from_iter(close.filter_map(|peer| peer.round_trips.queueing(self.now)));
        delays.sort_unstable();
        delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    /// Whether this node has lately had much less CPU than its peers, and not because of its load.
    pub(super) fn is_short_of_cpu(&self) -> bool {
        self.is_starved() || self.fitness.overburden.is_confirmed(self.now)
    }

    fn is_starved(&self) -> bool {
        self.fitness.starvation.is_confirmed(self.now)
    }

    pub(super) fn has_very_slow_syncs(&self) -> bool {
        self.fitness.very_slow_syncs.is_confirmed(self.now)
    }

    /// Whether this node's syncs have lately been much slower than its peers'.
    pub(super) fn has_slower_syncs(&self) -> bool {
        self.fitness.slower_syncs.is_confirmed(self.now)
    }

    /// Whether this node has lately lost many more packets than its peers.
    pub(super) fn loses_packets(&self) -> bool {
        self.fitness.packet_loss.is_confirmed(self.now)
    }

    /// Why others lead this node's shards, for people, if it is reluctant.
    pub(super) fn why_reluctant(&self) -> Option<&'static str> {
        match self.view.health.reluctance() {
            Reluctance::None => None,
            Reluctance::Drained => Some("its zone is drained, so it leads only where it must"),
            Reluctance::Degraded if self.view.is_only_overburdened => {
                Some("it has been short of CPU, so it leads only what it can carry")
            }
            Reluctance::Degraded if self.loses_packets() => {
                Some("it has been losing packets, so it leads only where it must")
            }
            Reluctance::Degraded if self.is_short_of_cpu() => {
                Some("it has been short of CPU, so it leads only where it must")
            }
            Reluctance::Degraded => Some("its syncs have been slow, so it leads only where it must"),
        }
    }

    /// Call at each tick of a node that serves.
    pub(super) fn review_fitness(&mut self) {
        let now = self.now;
        let unsynced_since = self.tally.unsynced_since().filter(|_| now >= self.view.pause_grace_until);
        self.observe_symptoms(now - unsynced_since.unwrap_or(now));
        self.review_reluctance();
        let is_slow = self.fitness.very_slow_syncs.is_confirmed(now);
        let synced_at = self.unreleased.back().map_or(Instant::ZERO, |&(_, at)| at);
        let sync_began_at = unsynced_since.unwrap_or(now).max(synced_at);
        self.view.hung_sync = self.fitness.sync_times.record(now - sync_began_at, now);
        self.view.health.is_settling =
            self.workers.iter().any(|it| it.local.background_lane.due_at().is_some())
                || self.workers.shards().any(|replica| replica.is_lagging(now));
        // A leader that confirms no writes needs both followers, and may reach only one while they reach each other.
        // Where slow links explain the wait, the next leader would soon wait too, and hand everything back.
        // TCP may stall for three round trips on such a link.
        let witnesses = self.witnessing.witnesses().filter_map(|node| self.view.peers.all.get(&node));
        let allowance =
            witnesses.map(|peer| 3 * peer.round_trips.slow_link_allowance()).max().unwrap_or_default();
        let is_unwitnessed =
            !self.witnessing.is_current(now.saturating_sub(allowance)) && now >= self.view.pause_grace_until;
        let doubts_time = self.timekeeping.has_long_doubted(self.view.clock.is_in_doubt(now), now);
        let has_stalled_read = self.workers.has_stalled_read(now)
            || self.workers.shards().any(|replica| replica.awaits_stalled_index(self.read_context(replica)));
        let reads_hang = has_stalled_read && now >= self.view.pause_grace_until;
        let cannot_repair = self.has_unfit_disk();
        let is_unfit =
            self.stopping.is_some() || cannot_repair || reads_hang || self.has_worse_disk() || doubts_time;
        self.view.health.reads_crawl = self.workers.local().read_pace.crawls();
        self.view.health.declines_leadership = is_unfit || is_slow || is_unwitnessed;
        self.view.is_only_slow = self.view.health.declines_leadership && !is_unfit;
        self.view.health.longest_sync_millis =
            self.view.is_only_slow.then(|| self.fitness.sync_times.longest().as_millis() as u32);
    }

    /// Whether its disk has had much damage or a failed repair within the last minute. It then leads nothing, and is given no replica.
    pub fn has_unfit_disk(&self) -> bool {
        self.workers.shards().any(|replica| replica.has_unfit_disk(self.now))
    }

    /// `waited` is for how long the oldest write that is not durable has waited.
    fn observe_symptoms(&mut self, waited: Duration) {
        let (now, peers) = (self.now, self.peers_to_compare());
        // Both ends of a link see its loss, so a node is to blame only for what all of its links lose.
        let loss = peers.iter().map(|peer| peer.loss.worst()).min().unwrap_or(0);
        let is_outlier = |own: u32, of_peer: fn(&Health) -> u32| {
            let better = peers.iter().filter(|peer| of_peer(&peer.health) <= own / OUTLIER_FACTOR);
            2 * better.count() > peers.len()
        };
        let waited_millis = waited.as_millis() as u32;
        let is_slower =
            waited_millis >= SLOW_WRITE_MILLIS && is_outlier(waited_millis, |it| it.write_wait_millis);
        let loses_more = loss >= NOTABLE_LOSS && is_outlier(loss, |it| it.packet_loss);
        // This shows before a node has any shard to lead, so it is not given some only to fall behind with them.
        let with_less_steal =
            peers.iter().filter(|peer| peer.health.has_far_less_steal_than(&self.view.health));
        let has_more_steal = self.view.health.has_high_steal() && 2 * with_less_steal.count() > peers.len();
        let healths = Vec::from_iter(peers.iter().map(|peer| peer.health));

        let (has_handed_over, sends) = (self.is_starved(), self.workers.local().counters.sends);
        let fitness = &mut self.fitness;
        fitness.input.observe(sends, now);
        fitness.input.publish(&mut self.view.health);
        if fitness.input.is_slow(&healths, has_handed_over, now) {
            fitness.starvation.confirm(now);
        }
        fitness.more_steal_since = has_more_steal.then(|| fitness.more_steal_since.unwrap_or(now));
        let has_lasting_steal = fitness.more_steal_since.is_some_and(|since| now >= since + LASTING_STEAL);
        // Where every node has every shard, what one gives up weighs too much on the others.
        if self.view.cluster.members.len() > REPLICAS
            && (fitness.input.is_overburdened(&healths, now) || has_lasting_steal)
        {
            fitness.overburden.confirm(now);
        }
        fitness.slower_syncs.observe(is_slower, now);
        fitness.packet_loss.observe(loses_more, now);
        fitness.very_slow_syncs.observe(waited >= VERY_SLOW_WRITE, now);
        if waited >= HUNG_WRITE {
            fitness.very_slow_syncs.confirm(now);
        }
        fitness.mean_write_wait = (fitness.mean_write_wait * (AVERAGED_TICKS - 1) + waited) / AVERAGED_TICKS;
        self.view.health.write_wait_millis = fitness.mean_write_wait.as_millis() as u32;
        self.view.health.packet_loss = loss;
    }

    /// The serving nodes with which this one shares shards. Those of its own zone may share its trouble, so they
    /// count only if there are no others.
    fn peers_to_compare(&self) -> Vec<&Peer> {
        let zone =
            |node: NodeId| self.view.cluster.member(node).map(|it| &it.zone).filter(|it| !it.is_empty());
        let peers = self.view.peers.all.iter().filter(|&(&node, peer)| {
            peer.close
                && peer.health.serving
                && peer.heard_within(self.now, STALL)
                && self.workers.shards().any(|replica| replica.member_nodes().any(|member| member == node))
        });
        let own_zone = zone(self.view.node);
        let (near, far): (Vec<_>, Vec<_>) =
            peers.partition(|&(&node, _)| own_zone.is_some() && zone(node) == own_zone);
        if far.is_empty() { near } else { far }.into_iter().map(|(_, peer)| peer).collect()
    }

    fn review_reluctance(&mut self) {
        let reluctance = if self.view.cluster.is_in_drained_zone(self.view.node) {
            Reluctance::Drained
        } else if self.has_slower_syncs() || self.loses_packets() || self.is_short_of_cpu() {
            Reluctance::Degraded
        } else {
            Reluctance::None
        };
        self.view.is_only_overburdened = reluctance == Reluctance::Degraded
            && !(self.has_slower_syncs() || self.loses_packets() || self.is_starved());
        if reluctance != self.view.health.reluctance() {
            self.view.health.set_reluctance(reluctance);
            match self.why_reluctant() {
                Some(why) => tracing::warn!("this node hands its shards over: {why}"),
                None => tracing::info!("this node takes its shards back"),
            }
        }
    }
}
