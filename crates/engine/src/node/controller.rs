//! What a node with a seat in the control group does about the other nodes: it keeps count of their
//! silence and, while it leads, proposes what [`control::review`] makes of all that it has heard.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_cluster::control::{self, MAX_MEMBERS, News, Sighting};
use runnel_cluster::peer::{Applicant, Kind, Moved, TopicsInForce};
use runnel_model::cold::SingleKeys;
use runnel_model::config::{HEARTBEAT, SLOW_HEARTBEAT, TICK};
use runnel_model::time::Instant;
use runnel_proto::{NodeId, ShardId, wire};
use runnel_shard::context::RestampProgress;
use runnel_shard::shard::Shard;

use super::Node;
use super::loads::LoadWatch;

/// Every change goes to every node and into its log, so changes are gathered for this long.
const REVIEW: Duration = Duration::from_millis(200);
/// A node that has missed two slow heartbeats is taken to be away, and a new leader listens for as long.
const AWAY: Duration = SLOW_HEARTBEAT.saturating_mul(3);

#[derive(Default)]
pub struct Controller {
    ticked_at: Instant,
    /// For how long each member has not served, not counting this node's own pauses.
    silence: BTreeMap<NodeId, Duration>,
    applicants: BTreeMap<String, String>,
    /// The zones that members have asked for. They go by id, so that one which is removed meanwhile is not admitted anew.
    zones: BTreeMap<NodeId, String>,
    leads_since: Option<Instant>,
    /// Whether each node served at the last review.
    serving: Vec<(NodeId, bool)>,
    serving_changed_at: Instant,
    review_due: Instant,
    /// The last version and news from which nothing followed.
    reviewed: (u64, News),
    pub(super) loads: LoadWatch,
}

impl Controller {
    /// Whether this node led the control group at its last tick.
    pub fn leads(&self) -> bool {
        self.leads_since.is_some()
    }
}

impl Node {
    /// A node wants to be a member. The request may be lost on its way to the control group's leader,
    /// so it must be repeated until the description shows it.
    pub fn handle_join(&mut self, address: String, zone: String) {
        self.note_joiner(&address, String::new());
        self.apply(Applicant { address, zone, member: 0 });
    }

    /// This node wants to have another zone. That must be repeated likewise.
    pub fn ask_for_zone(&mut self, zone: String) {
        if let Some(own) = self.view.cluster.member(self.view.node) {
            self.apply(Applicant { address: own.address.clone(), zone, member: own.id });
        }
    }

    fn apply(&mut self, applicant: Applicant) {
        let seats =
            self.view.cluster.shard(ShardId::CONTROL).into_iter().flat_map(|shard| shard.all_node_ids());
        for node in Vec::from_iter(seats.filter(|&node| node != self.view.node)) {
            self.send(node, Kind::Join(applicant.clone()));
        }
        self.applicant_arrived(applicant);
    }

    pub(super) fn applicant_arrived(&mut self, Applicant { address, zone, member }: Applicant) {
        let Controller { applicants, zones, leads_since, .. } = &mut self.controller;
        if leads_since.is_none() || control::check_applicant(&address, &zone).is_err() {
            return;
        }
        if member == 0 && applicants.len() < MAX_MEMBERS {
            applicants.insert(address, zone);
        } else if self.view.cluster.member(NodeId(member)).is_some() {
            zones.insert(NodeId(member), zone);
        }
    }

    /// The moves that are over in the shards which this node leads.
    pub(super) fn finished_moves(&self) -> Vec<Moved> {
        self.workers
            .shards()
            .filter_map(|replica| replica.finished_move(self.read_context(replica)))
            .chain(self.finished_splits())
            .collect()
    }

    /// The topics that are in force in the shards which this node leads.
    pub(super) fn topics_in_force(&self) -> impl Iterator<Item = TopicsInForce> {
        self.workers.shards().filter_map(|replica| {
            let leader = replica.leader().filter(|it| it.is_established())?;
            Some(leader.topics_in_force(&replica.state.summary))
        })
    }

    /// Tells the control group's leader the oldest version of the topics that any shard may still have.
    pub(super) fn confirm_topics(&mut self) {
        let awaits_shards = |seat: &Shard| {
            seat.leader().is_some_and(|leader| leader.is_established())
                && (seat.state.summary.topics_version < self.view.cluster.topics_version
                    || !self.view.restamp_progress.are_all_done(self.view.cluster.topics_version))
        };
        if !std::mem::take(&mut self.view.peers.check_topics)
            || !self.workers.shard(ShardId::CONTROL).is_some_and(awaits_shards)
        {
            return;
        }
        let mut shards = vec![TopicsInForce::default(); self.view.cluster.shards.len()];
        let reported = self.view.peers.all.values().flat_map(|peer| peer.topics_in_force.iter().cloned());
        for report in reported.chain(self.topics_in_force()) {
            // Under one version, topics only leave the list, so the shortest is the newest.
            if let Some(newest) = shards.get_mut(report.shard as usize)
                && (report.version, newest.unsplit.len()) > (newest.version, report.unsplit.len())
            {
                *newest = report;
            }
        }
        let oldest = shards.iter().skip(1).map(|it| it.version).min().unwrap_or(0);
        let mut unsplit = BTreeMap::new();
        for (topic, version) in shards.into_iter().flat_map(|it| it.unsplit) {
            unsplit.entry(topic).and_modify(|oldest| *oldest = version.min(*oldest)).or_insert(version);
        }
        self.view.restamp_progress = RestampProgress { version: oldest, unsplit };
        self.with_leader(ShardId::CONTROL, |mut seat| seat.confirm_topics(oldest));
    }

    /// Where extents with a single key may be left, by all that any leaders of the shards have said.
    fn reported_single_keys(&self) -> SingleKeys {
        let mut shards = vec![SingleKeys::Anywhere; self.view.cluster.shards.len().max(2)];
        let reported = self.view.peers.all.values().flat_map(|peer| peer.topics_in_force.iter().cloned());
        for report in reported.chain(self.topics_in_force()) {
            if let Some(known) = shards.get_mut(report.shard as usize) {
                known.narrow(report.single_keys());
            }
        }
        let mut all = SingleKeys::NOWHERE;
        for shard in shards.into_iter().skip(1) {
            all.widen(shard);
        }
        all
    }

    pub(super) fn tick_controller(&mut self) {
        let now = self.now;
        let Some(seat) = self.workers.shard(ShardId::CONTROL) else {
            return self.controller = Controller::default();
        };
        let leads = seat.leader().is_some_and(|leader| leader.is_established());
        self.view.peers.check_topics = true;
        if self.view.single_keys != SingleKeys::NOWHERE {
            let reported = self.reported_single_keys();
            self.view.single_keys.narrow(reported);
        }
        let elapsed = (now - std::mem::replace(&mut self.controller.ticked_at, now)).min(HEARTBEAT + TICK);
        let silence = self.view.cluster.members.iter().map(|member| NodeId(member.id)).map(|node| {
            let before = self.controller.silence.get(&node).copied().unwrap_or_default();
            (
                node,
                if self.is_serving(node, SLOW_HEARTBEAT + HEARTBEAT) {
                    Duration::ZERO
                } else {
                    before + elapsed
                },
            )
        });
        self.controller.silence = silence.collect();
        self.watch_loads(AWAY);
        self.controller.leads_since = leads.then(|| self.controller.leads_since.unwrap_or(now));
        if !leads {
            self.controller.applicants.clear();
            self.controller.zones.clear();
        } else if now >= self.controller.review_due.max(self.view.pause_grace_until) && !self.is_describing()
        {
            self.controller.review_due = now + REVIEW;
            self.review();
        }
    }

    /// Whether a change is on its way through the log, which the next one must start from.
    fn is_describing(&self) -> bool {
        self.workers.shard(ShardId::CONTROL).is_some_and(Shard::has_unapplied)
    }

    fn is_serving(&self, node: NodeId, within: Duration) -> bool {
        let peer = self.view.peers.all.get(&node).filter(|peer| peer.heard_within(self.now, within));
        node == self.view.node || peer.is_some_and(|peer| peer.health.serving)
    }

    /// Whether this node leads the control group, and has found nothing to do although nothing held it back.
    pub(super) fn has_nothing_planned(&self) -> bool {
        let (cluster, (version, news)) = (&self.view.cluster, &self.controller.reviewed);
        let staying = cluster.members.iter().filter(|member| !member.dead && !member.draining);
        let mut sightings = staying.map(|member| news.nodes.get(&NodeId(member.id)));
        self.controller.leads_since.is_some()
            && *version >= cluster.placement_version()
            && news.is_calm
            && sightings.all(|sighting| sighting.is_some_and(|it| it.is_serving && it.has_room))
    }

    fn review(&mut self) {
        let heard = (self.view.cluster.version, self.news());
        if heard == self.controller.reviewed {
            return;
        }
        let Some(next) = control::review(&self.view.cluster, &heard.1) else {
            return self.controller.reviewed = heard;
        };
        for member in &next.members {
            match self.view.cluster.member(NodeId(member.id)).map(|before| (before.dead, member.dead)) {
                None => tracing::info!(node = member.id, address = member.address, "admitting a node"),
                Some((false, true)) => {
                    tracing::warn!(
                        node = member.id,
                        "a node is taken for dead: rebuilding its replicas elsewhere"
                    )
                }
                Some((true, false)) => {
                    tracing::info!(node = member.id, "a node that was taken for dead is back")
                }
                Some(_) => {}
            }
        }
        let before = |shard: &&wire::Shard| self.view.cluster.shard(ShardId(shard.id));
        let reweighed =
            next.shards.iter().filter(|it| before(it).is_some_and(|before| before.heat != it.heat));
        if let shards @ 1.. = reweighed.count() {
            tracing::info!(shards, "the load has long been uneven: placing leaders by it");
            self.workers.local_mut().counters.rebalances += 1;
        }
        self.with_leader(ShardId::CONTROL, |mut seat| seat.describe(&next));
    }

    fn news(&mut self) -> News {
        let now = self.now;
        // This node may itself have been the one that was cut off.
        let has_listened = self.controller.leads_since.is_some_and(|since| now >= since + AWAY);
        let sighting = |(&node, &silence): (&NodeId, &Duration)| {
            let (health, witnessed_version) = match self.view.peers.all.get(&node) {
                Some(peer) if node != self.view.node => (peer.health, peer.witnessed_version),
                None if node != self.view.node => Default::default(),
                _ => (self.view.health, self.witnessing.witnessed_version()),
            };
            let sighting = Sighting {
                is_serving: self.is_serving(node, AWAY),
                has_room: !health.nearly_full && !health.declines_leadership,
                is_overdue: has_listened && silence >= Duration::from_millis(self.view.cluster.heal_after),
                witnessed_version,
                stamp: health.stamp,
            };
            (node, sighting)
        };
        let nodes: BTreeMap<NodeId, Sighting> = self.controller.silence.iter().map(sighting).collect();
        let reported = self.view.peers.all.values().flat_map(|peer| peer.moved.iter().copied());
        let (kept, moved): (Vec<_>, Vec<_>) =
            reported.chain(self.finished_moves()).partition(|moved| moved.keeps_old_copies);
        let [arrived, moved] = [kept, moved].map(|all| all.iter().map(|it| (it.shard, it.version)).collect());

        let serving: Vec<_> = nodes.iter().map(|(&node, sighting)| (node, sighting.is_serving)).collect();
        if serving != self.controller.serving {
            self.controller.serving = serving;
            self.controller.serving_changed_at = now;
        }
        let is_calm = now >= self.controller.serving_changed_at + self.view.config.calm;
        let mut applicants = std::mem::take(&mut self.controller.applicants);
        let zones = std::mem::take(&mut self.controller.zones).into_iter();
        applicants.extend(
            zones.filter_map(|(node, zone)| Some((self.view.cluster.member(node)?.address.clone(), zone))),
        );
        News {
            disks: self.disk_news(AWAY),
            growth: self.growth(AWAY),
            loads: self.controller.loads.news(),
            nodes,
            moved,
            arrived,
            applicants,
            is_calm,
            has_backups: self.view.health.is_backed_up
                || self.view.peers.all.values().any(|peer| peer.health.is_backed_up),
        }
    }
}
