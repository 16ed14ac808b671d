//! `runnel cluster status`. It asks nodes directly and needs no leader, because it is wanted most when
//! there is none.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use runnel_client::{
    Builder, Cluster, Code, Error, Failure, Member, NEVER, NodeId, NodeState, NodeStatus, Outcome,
    ReplicaRole, Shard,
};
use serde_json::{Value, json};

use super::connection::{Connection, is_denial};
use super::json;
use crate::output::{self, printable, say};
use crate::units;

/// A node that has not answered by then is reported as unreachable.
const NODE_PATIENCE: Duration = Duration::from_secs(3);

/// What became of asking one node.
struct Node {
    address: String,
    /// Absent if no cluster is known.
    member: Option<Member>,
    /// How many shards the description gives it.
    placed: usize,
    status: Outcome<NodeStatus>,
}

/// A shard as its leader sees it.
struct Placement<'a> {
    shard: &'a Shard,
    leader: Option<u32>,
    /// The voters whose nodes answered and can confirm writes.
    serving: Vec<u32>,
    /// The voters whose nodes run but wait for disk witnesses, if the shard would have a majority with them and has
    /// none without.
    waiting: Vec<u32>,
}

pub async fn status(every_shard: bool, connection: &Connection) -> Result<()> {
    let patience = connection.deadline.min(NODE_PATIENCE);
    let mut cluster = connection.client()?.with_deadline(patience).ready().await.ok();
    let asker = &connection.builder()?.deadline(patience);
    let mut nodes = ask(cluster.as_deref(), &connection.servers, asker).await;
    if let Some(newer) = newer_description(cluster.as_deref(), &nodes, asker).await {
        nodes = ask(Some(&newer), &connection.servers, asker).await;
        cluster = Some(newer);
    }
    if nodes.iter().all(|node| node.status.is_err()) {
        if let Some(denial) =
            nodes.iter().filter_map(|node| node.status.as_ref().err()).find(|it| is_denial(it))
        {
            return Err(denial.clone().into());
        }
        let addresses = nodes.iter().map(|node| node.address.as_str()).collect::<Vec<_>>().join(", ");
        let cause = nodes.first().and_then(|node| node.status.as_ref().err());
        let message = format!(
            "no node answers at {addresses}; start `runnel dev`, or give --servers. A node that is still founding or \
             joining, or that waits for `runnel cluster init`, does not answer yet, and its log says why{}",
            cause
                .map_or(String::new(), |failure| format!(". The first attempt: {}", failure.error().message))
        );
        return Err(Failure::Refused(Error::new(Code::Unavailable, message)).into());
    }

    let all_shards = || cluster.iter().flat_map(|cluster| &cluster.shards);
    let placements: Vec<Placement> = all_shards().map(|shard| Placement::find(shard, &nodes)).collect();
    let healthy =
        cluster.is_some() && nodes.iter().all(Node::is_serving) && placements.iter().all(Placement::is_whole);
    if connection.json {
        let moving = all_shards().filter(|shard| shard.is_moving());
        let moves =
            moving.map(|shard| json!({ "shard": shard.id, "from": shard.leaving, "to": shard.joining }));
        let report = json!({
            "cluster": cluster.as_ref().map(|cluster| format!("{:016x}", cluster.id)),
            "version": cluster.as_ref().map(|cluster| cluster.version),
            "heal_after": cluster.as_ref().map(|cluster| json::millis(cluster.heal_after)),
            "healthy": healthy,
            "at_rest": cluster.as_ref().is_some_and(|cluster| cluster.is_at_rest()),
            "nodes": nodes.iter().map(Node::json).collect::<Value>(),
            "shards": placements.iter().map(Placement::json).collect::<Value>(),
            "moves": moves.collect::<Value>(),
        });
        return say!("{report}");
    }

    match &cluster {
        Some(cluster) => say!("{}\n", summary(cluster, healthy, &placements))?,
        None => say!("None of these nodes serves a cluster yet.\n")?,
    }
    let heads = ["NODE", "ADDRESS", "ZONE", "STATE", "REPLICAS", "LEADS", "DETAIL"];
    output::table(heads, nodes.iter().map(Node::row))?;
    let is_shown =
        |placement: &&Placement| every_shard || !placement.is_whole() || placement.shard.is_moving();
    let shown: Vec<_> = placements.iter().filter(is_shown).collect();
    if !shown.is_empty() {
        say!("")?;
        output::table(
            ["SHARD", "LEADER", "NODES", "SERVING", "MOVING"],
            shown.into_iter().map(Placement::row),
        )?;
    }
    Ok(())
}

/// Asks the members, or without a cluster the servers.
async fn ask(cluster: Option<&Cluster>, servers: &[String], asker: &Builder) -> Vec<Node> {
    let named: Vec<_> = match cluster {
        Some(cluster) => cluster.members.iter().map(|member| (Some(member), &member.address)).collect(),
        None => servers.iter().map(|address| (None, address)).collect(),
    };
    let asked = named.into_iter().map(async |(member, address)| {
        let status = match asker.node_status(address).await {
            Ok(NodeStatus { node, .. }) if member.is_some_and(|member| member.id != node) => Err(
                Failure::Refused(Error::new(Code::Unavailable, format!("node {node} answers at {address}"))),
            ),
            status => status,
        };
        let placed =
            cluster.zip(member).map_or(0, |(cluster, member)| cluster.shards_on(NodeId(member.id)).count());
        Node { address: address.clone(), member: member.cloned(), placed, status }
    });
    join_all(asked).await
}

/// The node that happened to answer first may have been cut off, or have only just come back.
async fn newer_description(known: Option<&Cluster>, nodes: &[Node], asker: &Builder) -> Option<Arc<Cluster>> {
    let versions =
        nodes.iter().filter_map(|node| Some((node.status.as_ref().ok()?.cluster_version, &node.address)));
    let (known, (_, address)) =
        known.zip(versions.max()).filter(|(known, (version, _))| *version > known.version)?;
    let client = asker.clone().servers([address]).build().ok()?;
    client.ready().await.ok().filter(|newer| newer.id == known.id)
}

fn summary(cluster: &Cluster, healthy: bool, placements: &[Placement]) -> String {
    let (control, shards) = placements.split_at(placements.len().min(1));
    let has_control = control.iter().all(|control| control.leader.is_some());
    let waiting = shards.iter().filter(|placement| !placement.waiting.is_empty());
    let waiting: Vec<String> = waiting.map(|placement| placement.shard.id.to_string()).collect();
    let state = match shards.iter().filter(|placement| placement.leader.is_none()).count() {
        0 if healthy && cluster.members.len() == 1 => "is healthy, and keeps one copy of each message".into(),
        0 if healthy => "is healthy".into(),
        0 if !waiting.is_empty() => {
            format!("takes no sends in {} of its {} shards", waiting.len(), shards.len())
        }
        0 => "is degraded, but every shard has a leader".into(),
        leaderless => format!("has no leader for {leaderless} of its {} shards", shards.len()),
    };
    let mut text = format!("Cluster {:016x} {state}.", cluster.id);
    if !waiting.is_empty() {
        text += &format!(
            "\nThese shards have a majority running, but take no sends because their nodes wait for disk witnesses: {}. \
             Each node's detail below says which node to bring back.",
            waiting.join(", ")
        );
    }
    if !has_control {
        text += "\nThe control group has no leader. Messages don't need one, but no topic or member can change, \
                 and nothing is moved or healed.";
    }
    if let moving @ 1.. = cluster.shards.iter().filter(|shard| shard.is_moving()).count() {
        text += &format!("\nShards being moved: {moving}.");
    }
    match cluster.heal_after {
        _ if healthy => text,
        NEVER => text + "\nHealing is turned off: a node that stays away keeps its replicas.",
        after => format!("{text}\nA node that is away for {} is taken for dead.", units::duration(after)),
    }
}

impl Node {
    fn id(&self) -> Option<u32> {
        self.member.as_ref().map(|member| member.id).or(self.status.as_ref().ok().map(|status| status.node))
    }

    fn is_serving(&self) -> bool {
        self.status
            .as_ref()
            .is_ok_and(|status| status.state() == NodeState::Serving && !status.lacks_witnesses())
    }

    fn leads(&self) -> Option<usize> {
        let replicas = &self.status.as_ref().ok()?.replicas;
        Some(replicas.iter().filter(|replica| replica.role() == ReplicaRole::Leader).count())
    }

    fn row(&self) -> [String; 7] {
        let member = self.member.clone().unwrap_or_default();
        let (state, replicas, detail) = match &self.status {
            Ok(status) => (state_in_words(status), status.replicas.len(), &status.detail),
            Err(failure) => ("unreachable", self.placed, &failure.error().message),
        };
        let drain = if self.placed == 0 { "drained" } else { "draining" };
        let states = [Some(state), member.dead.then_some("dead"), member.draining.then_some(drain)];
        [
            self.id().map_or("?".into(), |id| id.to_string()),
            printable(self.address.as_bytes()),
            if member.zone.is_empty() { "-".into() } else { member.zone },
            states.into_iter().flatten().collect::<Vec<_>>().join(", "),
            replicas.to_string(),
            self.leads().map_or("-".into(), |leads| leads.to_string()),
            printable(detail.as_bytes()),
        ]
    }

    fn json(&self) -> Value {
        let mut object = match &self.status {
            Ok(status) => json::node(&self.address, status),
            Err(failure) => json!({
                "node": self.id(),
                "address": self.address,
                "state": "UNREACHABLE",
                "detail": failure.error().message,
            }),
        };
        let member = self.member.clone().unwrap_or_default();
        object["zone"] = Some(member.zone).filter(|zone| !zone.is_empty()).into();
        object["draining"] = member.draining.into();
        object["dead"] = member.dead.into();
        object["placed"] = self.placed.into();
        object["leads"] = self.leads().into();
        object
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
        let running = statuses().filter(|status| voters.contains(&status.node));
        let (mut serving, mut waiting) = (Vec::new(), Vec::new());
        for status in running {
            match status.state() == NodeState::Waiting || status.lacks_witnesses() {
                true => waiting.push(status.node),
                false => serving.push(status.node),
            }
        }
        let is_majority = |count: usize| 2 * count > voters.len();
        if is_majority(serving.len()) || !is_majority(serving.len() + waiting.len()) {
            waiting.clear();
        }
        Placement { shard, leader: leading.map(|(node, _)| node), serving, waiting }
    }

    /// A move adds a voter before it takes one away, so a planned one leaves a shard whole throughout.
    fn is_whole(&self) -> bool {
        let has_enough = match self.shard.is_moving() {
            true => self.serving.len() >= self.shard.nodes.len(),
            false => self.shard.nodes.iter().all(|node| self.serving.contains(node)),
        };
        self.leader.is_some() && has_enough
    }

    fn row(&self) -> [String; 5] {
        let list = |nodes: &[u32]| nodes.iter().map(u32::to_string).collect::<Vec<_>>().join(",");
        let shard = if self.shard.id == 0 { "control".into() } else { self.shard.id.to_string() };
        let leader = self.leader.map_or("none".into(), |node| node.to_string());
        let ends = [("from", &self.shard.leaving), ("to", &self.shard.joining)];
        let ends = ends.iter().filter(|(_, nodes)| !nodes.is_empty());
        let moving: Vec<String> = ends.map(|(word, nodes)| format!("{word} {}", list(nodes))).collect();
        [shard, leader, list(&self.shard.nodes), list(&self.serving), moving.join(" ")]
    }

    fn json(&self) -> Value {
        json!({
            "shard": self.shard.id,
            "leader": self.leader,
            "nodes": self.shard.nodes,
            "serving": self.serving,
            "waiting": self.waiting,
        })
    }
}

pub fn state_in_words(status: &NodeStatus) -> &'static str {
    match status.state() {
        NodeState::Serving | NodeState::CatchingUp if status.lacks_witnesses() => "short of witnesses",
        NodeState::Serving => "serving",
        NodeState::Waiting => "waiting",
        NodeState::CatchingUp => "catching up",
    }
}
