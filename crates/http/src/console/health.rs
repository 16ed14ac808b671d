//! Nodes, shards and topics, put together from what each node says of itself. It needs no leader, since it is
//! wanted most when there is none.

use std::collections::HashMap;
use std::sync::Arc;

use runnel_client::{Cluster, Member, NodeState, NodeStatus, ReplicaRole, ReplicaStatus, Shard};
use runnel_proto::wire::TopicCensus;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::probes;

pub struct Report {
    pub at: Instant,
    /// Or why there is none.
    pub status: Result<NodeStatus, String>,
}

pub struct Health {
    pub cluster: Arc<Cluster>,
    /// In the order of the members.
    reports: Vec<Report>,
    states: HashMap<u32, NodeState>,
    /// By shard.
    leaders: HashMap<u32, (u32, ReplicaStatus)>,
}

impl Health {
    pub fn new(cluster: Arc<Cluster>, reports: Vec<Report>) -> Health {
        let (mut states, mut leaders) = (HashMap::new(), HashMap::<_, (_, ReplicaStatus)>::new());
        for status in reports.iter().filter_map(|report| report.status.as_ref().ok()) {
            // A node that can confirm no write is of no more use to its shards than one that has not begun to serve.
            states.insert(
                status.node,
                if status.lacks_witnesses() { NodeState::Waiting } else { status.state() },
            );
            for replica in status.replicas.iter().filter(|replica| replica.role() == ReplicaRole::Leader) {
                // A deposed leader may not know it yet.
                if leaders.get(&replica.shard).is_none_or(|(_, other)| other.term < replica.term) {
                    leaders.insert(replica.shard, (status.node, replica.clone()));
                }
            }
        }
        Health { cluster, reports, states, leaders }
    }

    pub fn leader(&self, shard: u32) -> Option<u32> {
        self.leaders.get(&shard).map(|&(node, _)| node)
    }

    pub fn statuses(&self) -> impl Iterator<Item = (Instant, &NodeStatus)> {
        self.reports.iter().filter_map(|report| Some((report.at, report.status.as_ref().ok()?)))
    }

    /// The topics that have something unread, in each shard that has a leader.
    pub fn unread(&self) -> impl Iterator<Item = (u32, &TopicCensus)> {
        let replicas = self.leaders.values().map(|(_, replica)| replica);
        replicas.flat_map(|replica| replica.unread_topics.iter().map(|topic| (replica.shard, topic)))
    }

    pub fn nodes(&self, latest: impl Fn(u32) -> Value) -> Value {
        let (mut leads, mut lags) = (HashMap::<u32, u32>::new(), HashMap::<u32, u64>::new());
        for (node, replica) in self.leaders.values() {
            *leads.entry(*node).or_default() += 1;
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
                "zone": member.zone,
                "draining": member.draining,
                "dead": member.dead,
                "state": status.map_or("unreachable", |status| probes::word(status.state())),
                "detail": status.map_or_else(|why| why, |status| &status.detail),
                "refuses_sends": status.is_ok_and(|status| status.counters.get("disk_nearly_full") == Some(&1)),
                "lacks_witnesses": status.is_ok_and(NodeStatus::lacks_witnesses),
                "replicas": status.ok().map(|status| status.replicas.len()),
                "leads": leads.get(&member.id).unwrap_or(&0),
                "lag": lags.get(&member.id),
                "latest": latest(member.id),
            })
        };
        self.cluster.members.iter().zip(&self.reports).map(describe).collect()
    }

    pub fn shards(&self) -> Value {
        self.cluster.shards.iter().map(|shard| self.shard(shard)).collect()
    }

    fn shard(&self, shard: &Shard) -> Value {
        let voters = self.leaders.get(&shard.id).map_or(&shard.nodes, |(_, replica)| &replica.voters);
        let serves = |node: &&u32| self.states.get(node).is_some_and(|&state| state != NodeState::Waiting);
        let serving: Vec<_> = voters.iter().filter(serves).collect();
        let state = match self.leader(shard.id) {
            None => "leaderless",
            // A move adds a voter before it takes one away.
            Some(_) if serving.len() < shard.nodes.len() => "degraded",
            Some(_) if shard.is_moving() => "moving",
            Some(_) => "whole",
        };
        json!({ "id": shard.id, "state": state, "leader": self.leader(shard.id), "nodes": shard.nodes, "serving": serving })
    }

    pub fn topics(&self) -> Value {
        let mut counts = HashMap::<&str, Vec<&TopicCensus>>::new();
        for census in self.statuses().flat_map(|(_, status)| &status.topics) {
            counts.entry(&census.topic).or_default().push(census);
        }
        let topics = self.cluster.topics.iter().map(|topic| {
            let parts = || counts.get(&topic.name[..]).into_iter().flatten();
            let sum = |figure: fn(&TopicCensus) -> u64| parts().map(|part| figure(part)).sum::<u64>();
            json!({
                "name": topic.name,
                "channels": sum(|part| part.channels),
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
