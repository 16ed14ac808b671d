//! A survey of the cluster, in the shapes that the page shows: problems, nodes, shards and topics.

use std::collections::HashMap;

use runnel_client::diagnosis::{Problem, ShardHealth, ShardState};
use runnel_client::{Cluster, Member, NodeStatus, ReplicaStatus, Report, Shard, Survey};
use runnel_proto::wire::TopicCensus;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::probes;
use crate::roles::Role;

pub struct Health(pub Survey);

impl Health {
    pub fn cluster(&self) -> &Cluster {
        &self.0.cluster
    }

    pub fn leader(&self, shard: u32) -> Option<u32> {
        self.0.diagnosis.shard(shard)?.leader
    }

    /// Each replica that leads its shard, with its node.
    fn leaders(&self) -> impl Iterator<Item = (u32, &ReplicaStatus)> {
        let replicas =
            self.0.statuses().flat_map(|status| status.replicas.iter().map(|it| (status.node, it)));
        replicas.filter(|&(node, replica)| self.leader(replica.shard) == Some(node))
    }

    pub fn statuses(&self) -> impl Iterator<Item = (Instant, &NodeStatus)> {
        self.0.reports.iter().filter_map(|report| Some((report.at, report.status.as_ref().ok()?)))
    }

    /// The topics that have something unread, in each shard that has a leader.
    pub fn unread(&self) -> impl Iterator<Item = (u32, &TopicCensus)> {
        let replicas = self.leaders().map(|(_, replica)| replica);
        replicas.flat_map(|replica| replica.unread_topics.iter().map(|topic| (replica.shard, topic)))
    }

    /// A lack of witnesses is left out while it `may_pass`.
    pub fn nodes(&self, may_pass: bool, latest: impl Fn(u32) -> Value) -> Value {
        let (mut leads, mut lags) = (HashMap::<u32, u32>::new(), HashMap::<u32, u64>::new());
        for (node, replica) in self.leaders() {
            *leads.entry(node).or_default() += 1;
            for lag in &replica.lags {
                let most = lags.entry(lag.node).or_default();
                *most = lag.entries.max(*most);
            }
        }
        let describe = |(member, report): (&Member, &Report)| {
            let status = report.status.as_ref();
            json!({
                "id": member.id,
                "address": member.address,
                "http_address": status.ok().map(|status| &status.http_address),
                "zone": member.zone,
                "draining": member.draining,
                "dead": member.dead,
                "state": status.map_or("unreachable", |status| probes::word(status.state())),
                "detail": status.map_or_else(|failure| &failure.error().message, |status| &status.detail),
                "disk_full": status.is_ok_and(|status| status.shows("disk_nearly_full")),
                "lacks_witnesses": !may_pass && status.is_ok_and(NodeStatus::lacks_witnesses),
                "replicas": status.ok().map(|status| status.replicas.len()),
                "leads": leads.get(&member.id).unwrap_or(&0),
                "lag": lags.get(&member.id),
                "latest": latest(member.id),
            })
        };
        self.cluster().members.iter().zip(&self.0.reports).map(describe).collect()
    }

    pub fn shards(&self) -> Value {
        let describe = |(shard, health): (&Shard, &ShardHealth)| {
            let state = match health.state {
                ShardState::Serving if !health.is_whole => "degraded",
                ShardState::Serving if shard.is_moving() => "moving",
                ShardState::Serving => "whole",
                state => state.name(),
            };
            let ShardHealth { id, leader, serving, .. } = health;
            json!({ "id": id, "state": state, "leader": leader, "nodes": shard.nodes, "serving": serving })
        };
        self.cluster().shards.iter().zip(&self.0.diagnosis.shards).map(describe).collect()
    }

    pub fn problems(&self) -> Value {
        let describe =
            |problem: &Problem| json!({ "summary": problem.summary, "remedies": problem.remedies });
        self.0.diagnosis.problems.iter().map(describe).collect()
    }

    pub fn topics(&self) -> Value {
        let mut counts = HashMap::<&str, Vec<&TopicCensus>>::new();
        for census in self.statuses().flat_map(|(_, status)| &status.topics) {
            counts.entry(&census.topic).or_default().push(census);
        }
        let has_all_shards = self.leaders().count() == self.cluster().shards.len();
        let topics = self.cluster().topics.iter().map(|topic| {
            let parts = || counts.get(&topic.name[..]).into_iter().flatten();
            let sum = |figure: fn(&TopicCensus) -> u64| parts().map(|part| figure(part)).sum::<u64>();
            json!({
                "name": topic.name,
                "role": Role::of(self.cluster(), &topic.name),
                "channels": sum(|part| part.channels),
                "is_surely_empty": has_all_shards && parts().all(|part| part.channels == 0 && !part.is_incomplete),
                "is_incomplete": !has_all_shards || parts().any(|part| part.is_incomplete),
                "unread_channels": sum(|part| part.unread_channels),
                "unread_bytes": sum(|part| part.unread_bytes),
                "suspended": sum(|part| part.suspended_channels),
                "parked": sum(|part| part.parked_channels),
                "oldest_unread_age": parts().map(|part| part.oldest_unread_age).max(),
            })
        });
        topics.collect()
    }
}
