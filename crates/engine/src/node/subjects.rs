//! The node's part in subjects' quotas: it has its leaders count what is stored, exchanges its ledger's counts with the
//! rest of the cluster, and limits each subject's clients. [`runnel_cluster::quotas`] describes the exchange.

use std::collections::BTreeSet;
use std::time::Duration;

use runnel_cluster::peer::{Kind, QuotaReport, QuotaTotals};
use runnel_cluster::quotas::{Aggregator, REPORT_PERIOD, max_readings};
use runnel_model::command::ClientId;
use runnel_model::config::{SLOW_HEARTBEAT, TICK};
use runnel_model::ids::{ConnectionId, Map, SubjectId};
use runnel_model::time::Instant;
use runnel_proto::grants::{EVERY_TOPIC, Grants};
use runnel_proto::wire::Topic;
use runnel_proto::{Code, Error, NodeId, ShardId};
use runnel_shard::context::{Ledger, Peer, Shared};
use runnel_shard::shard::Shard;

use super::Node;

/// A seat that has been silent for this long is passed over.
const SEAT_SILENCE: Duration = SLOW_HEARTBEAT.saturating_mul(2);
const CLIENT_RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Subjects {
    aggregator: Aggregator,
    next_report_at: Instant,
    /// The shards of the last count of stored bytes, with their leaders' terms and the ends of their ranges of hashes.
    counted: Vec<(ShardId, u64, u32)>,
    is_counting: bool,
    have_leaders_changed: bool,
    /// At some tick since the last report, no finished count was of just the shards that the node led.
    has_recounted: bool,
    /// The connections of the subjects that have a quota of them. Some may have ended.
    connections: Map<SubjectId, Vec<(ConnectionId, ClientId)>>,
    /// With so many subjects in `connections`, those that have none left are removed.
    prune_at: usize,
}

impl Node {
    /// What subjects use of this node, for its HTTP server.
    pub fn ledger(&self) -> &Shared<Ledger> {
        &self.workers.quotas().subjects.ledger
    }

    pub(super) fn tick_subjects(&mut self) {
        let now = self.now;
        let is_short =
            |peer: &Peer| peer.health.subject_share.is_some() && peer.heard_within(now, SEAT_SILENCE);
        let is_disk_short = self.view.config.needs_tokens
            && (self.view.health.subject_share.is_some() || self.view.peers.all.values().any(is_short));
        self.ledger().lock().tick(&self.view.cluster, is_disk_short, now);
        let is_idle = self.ledger().lock().is_idle();
        if self.view.config.needs_tokens || !is_idle {
            self.tick_count(is_disk_short);
        }
        if now + TICK / 2 < self.subjects.next_report_at {
            return;
        }
        self.subjects.next_report_at = now + REPORT_PERIOD;
        self.settle_tabs();
        if !is_idle {
            let report = self.ledger().lock().report(max_readings(self.view.cluster.members.len()));
            let is_recounting = std::mem::take(&mut self.subjects.has_recounted);
            let report = QuotaReport { is_recounting, ..report };
            match self.aggregating_seat() {
                seat if seat == self.view.node => self.quota_report_arrived(seat, &report),
                seat => self.send(seat, Kind::QuotaReport(report)),
            }
        }
        self.subjects.aggregator.sweep(now);
        if self.has_seat(self.view.node) {
            let members = self.view.cluster.members.iter().map(|member| NodeId(member.id));
            let invited = members.filter_map(|node| Some((node, self.subjects.aggregator.invitation(node)?)));
            for (node, invitation) in Vec::from_iter(invited.filter(|&(node, _)| self.is_within_reach(node)))
            {
                self.tell_totals(node, invitation);
            }
        }
    }

    fn settle_tabs(&mut self) {
        for worker in self.workers.iter_mut() {
            worker.quotas.subjects.settle(self.now);
        }
    }

    fn is_within_reach(&self, node: NodeId) -> bool {
        let is_serving = |peer: &Peer| peer.health.serving && peer.heard_within(self.now, SEAT_SILENCE);
        node == self.view.node || self.view.peers.all.get(&node).is_some_and(is_serving)
    }

    /// The lowest seat within reach. A node that reaches none keeps the quotas by itself.
    fn aggregating_seat(&self) -> NodeId {
        let seats = self.view.cluster.shard(ShardId::CONTROL).into_iter().flat_map(|shard| shard.node_ids());
        seats.filter(|&seat| self.is_within_reach(seat)).min().unwrap_or(self.view.node)
    }

    pub(super) fn quota_report_arrived(&mut self, from: NodeId, report: &QuotaReport) {
        let totals =
            self.subjects.aggregator.handle_report(from, report, self.view.cluster.members.len(), self.now);
        self.tell_totals(from, totals);
    }

    fn tell_totals(&mut self, to: NodeId, totals: QuotaTotals) {
        if to == self.view.node {
            self.ledger().lock().handle_totals(&totals, self.now);
        } else {
            self.send(to, Kind::QuotaTotals(totals));
        }
    }

    /// The shards that a count would be of now, as in [`Subjects::counted`].
    fn shards_to_count(&self) -> impl Iterator<Item = (ShardId, u64, u32)> {
        self.workers.shards().filter_map(|replica| {
            let leader =
                replica.leader().filter(|it| it.is_established() && replica.shard != ShardId::CONTROL)?;
            Some((replica.shard, leader.term(), replica.state.summary.end_hash))
        })
    }

    fn tick_count(&mut self, is_disk_short: bool) {
        let have_leaders_changed = !self.shards_to_count().eq(self.subjects.counted.iter().copied());
        self.subjects.has_recounted |=
            have_leaders_changed || self.subjects.is_counting && self.subjects.have_leaders_changed;
        if self.subjects.is_counting {
            if self.workers.shards().filter_map(Shard::leader).any(|leader| leader.is_counting_stored()) {
                return;
            }
            self.subjects.is_counting = false;
            self.ledger().lock().stored.end_count(self.now);
            // A shard that has been handed over counts twice until its former node has reported.
            if self.subjects.have_leaders_changed {
                self.subjects.next_report_at = self.now;
            }
        }
        if self.ledger().lock().stored.review(is_disk_short, have_leaders_changed, self.now) {
            self.subjects.counted = self.shards_to_count().collect();
            self.subjects.is_counting = true;
            self.subjects.have_leaders_changed = have_leaders_changed;
            self.settle_tabs();
            self.ledger().lock().stored.begin_count();
            self.with_leaders(|mut leading| leading.count_stored());
        }
    }

    /// Counts a client's connection against its subject's quota. A client connects to every node that it uses, so each
    /// node can keep this quota by itself. A client may connect again before its old connection is found dead.
    pub(super) fn admit_client(
        &mut self,
        (id, client): (ConnectionId, ClientId),
        subject: SubjectId,
        grants: &Grants,
    ) -> Result<(), Error> {
        let Some(quota) = self.quota_of_clients(grants) else { return Ok(()) };
        let (all, Subjects { connections, prune_at, .. }) =
            (&self.workers.local().clients.all, &mut self.subjects);
        if connections.len() >= *prune_at {
            connections.retain(|_, own| own.iter().any(|(id, _)| all.contains_key(id)));
            *prune_at = 2 * connections.len() + 1;
        }
        let own = connections.entry(subject).or_default();
        own.retain(|(id, _)| all.contains_key(id));
        let others =
            BTreeSet::from_iter(own.iter().map(|(_, other)| other).filter(|&other| *other != client));
        if (others.len() as u64) < quota && (own.len() as u64) < quota.saturating_mul(4) {
            own.push((id, client));
            return Ok(());
        }
        self.ledger().lock().refusals += 1;
        let why = format!("the subject has reached its quota of {quota} connected clients; close one");
        Err(Error::new(Code::QuotaExceeded, why).with_retry_after(CLIENT_RETRY_AFTER))
    }

    /// The token's quota, or else the lowest of the topics in which it grants anything.
    fn quota_of_clients(&self, grants: &Grants) -> Option<u64> {
        if grants.quota.connections != 0 {
            return Some(grants.quota.connections);
        }
        let is_granted =
            |topic: &Topic| grants.all.iter().any(|it| it.topic == topic.name || it.topic == EVERY_TOPIC);
        let topics = self.view.cluster.topics.iter().filter(|it| it.quota_connections != 0 && is_granted(it));
        topics.map(|topic| topic.quota_connections).min().filter(|_| !grants.is_unlimited())
    }
}
