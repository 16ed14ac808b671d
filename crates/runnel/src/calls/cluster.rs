//! `runnel cluster status` and `runnel node vouch`. Both ask nodes directly and need no leader, because
//! they are wanted most when there is none.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use runnel_client::{Cluster, Code, Error, Failure, NodeState, NodeStatus, Outcome, ReplicaRole, Shard};
use serde_json::{Value, json};

use super::connection::Connection;
use super::json;
use crate::output::{self, printable, say};

/// A node that has not answered by then is reported as unreachable.
const NODE_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Debug, clap::Subcommand)]
pub enum ClusterCommand {
    /// Show each node's state, and the shards that are not whole
    Status {
        /// Show every shard
        #[arg(long)]
        shards: bool,
    },
    /// Wait until another node may be stopped
    ///
    /// That is when every node serves, no shard is being moved, every replica has caught up, and every node
    /// leads its own shards again. A node that has been declared dead, and emptied, is not waited for.
    Wait(super::wait::Args),
}

#[derive(Debug, clap::Subcommand)]
pub enum NodeCommand {
    /// Tell a waiting node that its disk is current, so that it serves without its witnesses
    ///
    /// Do this only if you know that the disk was not restored, replaced or damaged since the node last
    /// ran. Vouching for an older disk can lose acknowledged messages.
    Vouch {
        /// The waiting node
        #[arg(value_name = "HOST:PORT")]
        address: String,
    },
}

/// What became of asking one node. Only a member of a known cluster has an id before it answers.
struct Node {
    id: Option<u32>,
    address: String,
    status: Outcome<NodeStatus>,
}

/// A shard as its leader sees it.
struct Placement<'a> {
    shard: &'a Shard,
    leader: Option<u32>,
    /// The voters whose nodes answered and don't wait.
    serving: Vec<u32>,
}

pub async fn run(command: ClusterCommand, connection: &Connection) -> Result<()> {
    match command {
        ClusterCommand::Status { shards } => status(shards, connection).await,
        ClusterCommand::Wait(args) => super::wait::wait(args, connection).await,
    }
}

async fn status(shards: bool, connection: &Connection) -> Result<()> {
    let patience = connection.deadline.min(NODE_PATIENCE);
    let cluster = connection.client()?.with_deadline(patience).ready().await.ok();
    let named: Vec<_> = match &cluster {
        Some(cluster) => cluster.members.iter().map(|member| (Some(member.id), &member.address)).collect(),
        None => connection.servers.iter().map(|address| (None, address)).collect(),
    };
    let nodes = join_all(named.into_iter().map(async |(id, address)| {
        let status = runnel_client::node_status(address, patience).await;
        Node { id: id.or(status.as_ref().ok().map(|status| status.node)), address: address.clone(), status }
    }))
    .await;
    if nodes.iter().all(|node| node.status.is_err()) {
        let addresses = nodes.iter().map(|node| node.address.as_str()).collect::<Vec<_>>().join(", ");
        let message = format!("no node answers at {addresses}; start `runnel dev`, or give --servers");
        return Err(Failure::Refused(Error::new(Code::Unavailable, message)).into());
    }

    let all_shards = cluster.iter().flat_map(|cluster| &cluster.shards);
    let placements: Vec<Placement> = all_shards.map(|shard| Placement::find(shard, &nodes)).collect();
    let healthy = cluster.is_some()
        && nodes.iter().all(|node| node.state() == Some(NodeState::Serving))
        && placements.iter().all(Placement::is_whole);
    if connection.json {
        let report = json!({
            "cluster": cluster.as_ref().map(|cluster| format!("{:016x}", cluster.id)),
            "healthy": healthy,
            "nodes": nodes.iter().map(Node::json).collect::<Value>(),
            "shards": placements.iter().map(Placement::json).collect::<Value>(),
        });
        return say!("{report}");
    }

    say!("{}\n", summary(cluster.as_deref(), healthy, &placements))?;
    output::table(["NODE", "ADDRESS", "STATE", "REPLICAS", "LEADS", "DETAIL"], nodes.iter().map(Node::row))?;
    let shown: Vec<_> = placements.iter().filter(|placement| shards || !placement.is_whole()).collect();
    if !shown.is_empty() {
        say!("")?;
        output::table(["SHARD", "LEADER", "NODES", "SERVING"], shown.into_iter().map(Placement::row))?;
    }
    Ok(())
}

fn summary(cluster: Option<&Cluster>, healthy: bool, placements: &[Placement]) -> String {
    let Some(cluster) = cluster else { return "None of these nodes serves a cluster yet.".into() };
    let leaderless = placements.iter().filter(|placement| placement.leader.is_none()).count();
    let state = match leaderless {
        0 if healthy && cluster.members.len() == 1 => "is healthy, and keeps one copy of each message".into(),
        0 if healthy => "is healthy".into(),
        0 => "is degraded, but every shard has a leader".into(),
        _ => format!("has no leader for {leaderless} of its {} shards", placements.len()),
    };
    format!("Cluster {:016x} {state}.", cluster.id)
}

impl Node {
    fn state(&self) -> Option<NodeState> {
        self.status.as_ref().ok().map(NodeStatus::state)
    }

    fn row(&self) -> [String; 6] {
        let id = self.id.map_or("?".into(), |id| id.to_string());
        let [state, replicas, leads, detail] = match &self.status {
            Ok(status) => [
                state_in_words(status).into(),
                status.replicas.len().to_string(),
                status
                    .replicas
                    .iter()
                    .filter(|replica| replica.role() == ReplicaRole::Leader)
                    .count()
                    .to_string(),
                printable(status.detail.as_bytes()),
            ],
            Err(failure) => ["unreachable", "-", "-", &failure.error().message].map(String::from),
        };
        [id, self.address.clone(), state, replicas, leads, detail]
    }

    fn json(&self) -> Value {
        match &self.status {
            Ok(status) => json::node(&self.address, status),
            Err(failure) => json!({
                "node": self.id,
                "address": self.address,
                "state": "UNREACHABLE",
                "detail": failure.error().message,
            }),
        }
    }
}

impl<'a> Placement<'a> {
    fn find(shard: &'a Shard, nodes: &[Node]) -> Placement<'a> {
        let statuses = || nodes.iter().filter_map(|node| node.status.as_ref().ok());
        // A deposed leader may not know it yet, so the highest term counts.
        let leading = statuses()
            .flat_map(|status| status.replicas.iter().map(|replica| (status.node, replica)))
            .filter(|(_, replica)| replica.shard == shard.id && replica.role() == ReplicaRole::Leader)
            .max_by_key(|(_, replica)| replica.term);
        let voters = leading.map_or(&shard.nodes, |(_, replica)| &replica.voters);
        let serving = statuses()
            .filter(|status| voters.contains(&status.node) && status.state() != NodeState::Waiting)
            .map(|status| status.node);
        Placement { shard, leader: leading.map(|(node, _)| node), serving: serving.collect() }
    }

    fn is_whole(&self) -> bool {
        self.leader.is_some() && self.shard.nodes.iter().all(|node| self.serving.contains(node))
    }

    fn row(&self) -> [String; 4] {
        let list = |nodes: &[u32]| nodes.iter().map(u32::to_string).collect::<Vec<_>>().join(",");
        let shard = if self.shard.id == 0 { "control".into() } else { self.shard.id.to_string() };
        let leader = self.leader.map_or("none".into(), |node| node.to_string());
        [shard, leader, list(&self.shard.nodes), list(&self.serving)]
    }

    fn json(&self) -> Value {
        json!({ "shard": self.shard.id, "leader": self.leader, "nodes": self.shard.nodes, "serving": self.serving })
    }
}

pub async fn vouch(NodeCommand::Vouch { address }: NodeCommand, connection: &Connection) -> Result<()> {
    let status = runnel_client::vouch(&address, connection.deadline).await?;
    let detail = printable(status.detail.as_bytes());
    let text = format!("Node {} is {}. {detail}", status.node, state_in_words(&status));
    connection.answer(text.trim_end(), json::node(&address, &status))
}

fn state_in_words(status: &NodeStatus) -> &'static str {
    match status.state() {
        NodeState::Serving => "serving",
        NodeState::Waiting => "waiting",
        NodeState::CatchingUp => "catching up",
    }
}
