//! `runnel cluster status`, which prints a [`Survey`]. It needs no leader, because it is wanted most when there is none.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{join_all, select_ok};
use runnel_client::diagnosis::{Cause, Diagnosis, Problem, ShardHealth, ShardState, wanted_copies};
use runnel_client::{
    Builder, Cluster, Code, Error, Failure, Member, NEVER, NodeId, NodeState, NodeStatus, Outcome,
    ReplicaRole, Shard, Survey,
};
use serde_json::{Value, json};

use super::connection::{Connection, is_denial};
use super::{bucket, erase, finalize, json};
use crate::output::{self, printable, say};
use crate::units;

/// A node is reported as unreachable once one step of asking it has taken this long.
const NODE_PATIENCE: Duration = Duration::from_secs(3);
/// A server that has not answered by then may be a load balancer that has picked a frozen node.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// So many more connections then give it other picks.
const MORE_PICKS: usize = 4;

/// What became of asking one node.
struct Node {
    address: String,
    /// Absent if no cluster is known.
    member: Option<Member>,
    /// How many shards the description gives it.
    placed: usize,
    status: Outcome<NodeStatus>,
}

pub async fn status(every_shard: bool, connection: &Connection) -> Result<()> {
    let (nodes, survey) = match survey(connection).await? {
        Ok(survey) => (members(&survey), Some(survey)),
        Err(Undescribed { nodes, .. }) => (nodes, None),
    };
    if nodes.iter().all(|node| node.status.is_err()) {
        if let Some(denial) = denial(nodes.iter().map(|node| &node.status)) {
            return Err(denial.into());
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

    let cluster = survey.as_ref().map(|survey| &*survey.cluster);
    let diagnosis = survey.as_ref().map(|survey| &survey.diagnosis);
    let all_shards = || cluster.iter().flat_map(|cluster| &cluster.shards);
    let healths = || diagnosis.iter().flat_map(|diagnosis| &diagnosis.shards);
    let problems = || diagnosis.iter().flat_map(|diagnosis| &diagnosis.problems);
    if connection.json {
        let moving = all_shards().filter(|shard| shard.is_moving());
        let moves =
            moving.map(|shard| json!({ "shard": shard.id, "from": shard.leaving, "to": shard.joining }));
        let report = json!({
            "cluster": cluster.as_ref().map(|cluster| format!("{:016x}", cluster.id)),
            "version": cluster.as_ref().map(|cluster| cluster.version),
            "format": cluster.as_ref().map(|cluster| cluster.format()),
            "heal_after": cluster.as_ref().map(|cluster| json::millis(cluster.heal_after)),
            "bucket": cluster.as_ref().and_then(|cluster| cluster.cold_folder()),
            "cold_after": cluster.as_ref().map(|cluster| json::millis(cluster.cold_delay())),
            "erase_within": cluster.as_ref().map(|cluster| json::millis(cluster.erasure_limit())),
            "healthy": diagnosis.is_some_and(Diagnosis::is_healthy),
            "problems": problems().map(problem_json).collect::<Value>(),
            "at_rest": cluster.as_ref().is_some_and(|cluster| cluster.is_at_rest())
                && !problems().any(|problem| problem.causes.contains_key(&Cause::CatchingUp)),
            "nodes": nodes.iter().map(Node::json).collect::<Value>(),
            "shards": all_shards().zip(healths()).map(shard_json).collect::<Value>(),
            "moves": moves.collect::<Value>(),
        });
        return say!("{report}");
    }

    match &survey {
        Some(survey) => say!("{}\n", summary(&survey.cluster, &survey.diagnosis))?,
        None => say!("None of these nodes serves a cluster yet.\n")?,
    }
    for note in survey
        .iter()
        .flat_map(|it| [erase::laggards(it), finalize::progress(it), bucket::resealing(it)])
        .flatten()
    {
        say!("{note}\n")?;
    }
    let heads = ["NODE", "ADDRESS", "ZONE", "STATE", "REPLICAS", "LEADS", "DETAIL"];
    output::table(heads, nodes.iter().map(Node::row))?;
    let is_shown = |(shard, health): &(&Shard, &ShardHealth)| {
        every_shard || !health.is_whole || health.state != ShardState::Serving || shard.is_moving()
    };
    let shown: Vec<_> = all_shards().zip(healths()).filter(is_shown).map(shard_row).collect();
    if !shown.is_empty() {
        say!("")?;
        output::table(["SHARD", "STATE", "LEADER", "NODES", "SERVING", "MOVING"], shown)?;
    }
    Ok(())
}

/// No node has given a description of the cluster.
pub struct Undescribed {
    failure: Failure,
    /// What the nodes on the command line say of themselves.
    nodes: Vec<Node>,
}

impl Undescribed {
    /// The refusal of the token, if that is the cause. A client that also tries a frozen node reports only a timeout.
    pub fn denial(self) -> Option<Failure> {
        Some(self.failure).filter(is_denial).or_else(|| denial(self.nodes.iter().map(|node| &node.status)))
    }
}

/// Surveys the cluster as its newest description has it.
pub async fn survey(connection: &Connection) -> Result<Result<Survey, Undescribed>> {
    let client = |builder: Builder| builder.build().map_err(Failure::Refused);
    let asker = asker(connection)?;
    let described = client(asker.clone())?.ready().await;
    let cluster = match described {
        Ok(cluster) => cluster,
        Err(failure) => {
            let nodes = ask_servers(connection).await?;
            let serves = |node: &Node| node.status.as_ref().is_ok_and(|it| it.state() == NodeState::Serving);
            if !nodes.iter().any(serves) {
                return Ok(Err(Undescribed { failure, nodes }));
            }
            // The description was only slow to come, so it is worth the command's whole deadline.
            match client(connection.builder()?)?.ready().await {
                Ok(cluster) => cluster,
                Err(failure) => return Ok(Err(Undescribed { failure, nodes })),
            }
        }
    };
    Ok(Ok(asker.survey(cluster).await))
}

/// A refusal of the token, unless some node accepts it. One node may have a wrong clock or old keys.
pub fn denial<'a>(mut statuses: impl Iterator<Item = &'a Outcome<NodeStatus>> + Clone) -> Option<Failure> {
    let denial = statuses.clone().filter_map(|status| status.as_ref().err()).find(|it| is_denial(it));
    denial.filter(|_| statuses.all(Result::is_err)).cloned()
}

fn asker(connection: &Connection) -> Result<Builder> {
    Ok(connection.builder()?.deadline(connection.deadline.min(NODE_PATIENCE)))
}

fn members(Survey { cluster, reports, .. }: &Survey) -> Vec<Node> {
    let members = cluster.members.iter().zip(reports).map(|(member, report)| Node {
        address: member.address.clone(),
        member: Some(member.clone()),
        placed: cluster.shards_on(NodeId(member.id)).count(),
        status: report.status.clone(),
    });
    members.collect()
}

/// Asks the nodes on the command line, for when none has given a description.
async fn ask_servers(connection: &Connection) -> Result<Vec<Node>> {
    let asker = asker(connection)?;
    let servers = connection.servers_or_default();
    let asked = servers.iter().map(async |address| Node {
        address: address.clone(),
        member: None,
        placed: 0,
        status: ask_server(&asker, address).await,
    });
    Ok(join_all(asked).await)
}

async fn ask_server(asker: &Builder, address: &str) -> Outcome<NodeStatus> {
    let ask = || Box::pin(asker.probe_node(address));
    let mut first = ask();
    match tokio::time::timeout(ASK_AGAIN_AFTER, &mut first).await {
        Ok(status) => status,
        Err(_) => Ok(select_ok((0..MORE_PICKS).map(|_| ask()).chain([first])).await?.0),
    }
}

/// The verdict, and then each problem with those of its remedies that have not been given above it.
fn summary(cluster: &Cluster, diagnosis: &Diagnosis) -> String {
    let shards = diagnosis.shards.get(1..).unwrap_or_default();
    let stopped = shards.iter().filter(|shard| shard.state.is_stopped()).count();
    let state = if stopped > 0 {
        format!("does not serve {stopped} of its {} shards", shards.len())
    } else if diagnosis.is_healthy() && cluster.members.len() == 1 {
        "is healthy, and keeps one copy of each message".into()
    } else if diagnosis.is_healthy() && wanted_copies(cluster) == 2 {
        "is healthy, but keeps only two copies of each message, and stops if either node does".into()
    } else if diagnosis.is_healthy() {
        "is healthy".into()
    } else if shards.iter().all(|shard| shard.state == ShardState::Serving) {
        "is degraded, but every shard serves".into()
    } else {
        "is degraded".into()
    };
    let mut text = format!("Cluster {:016x} {state}.", cluster.id);
    let mut said = BTreeSet::new();
    for problem in &diagnosis.problems {
        text += &format!("\n\n{}", printable(problem.summary.as_bytes()));
        for remedy in problem.remedies.iter().filter(|&remedy| said.insert(remedy)) {
            text += &format!("\n  {}", printable(remedy.as_bytes()));
        }
    }

    let moving = cluster.shards.iter().filter(|shard| shard.is_moving()).count();
    let is_any_down = diagnosis.problems.iter().any(|problem| problem.causes.contains_key(&Cause::Down));
    let healing = match cluster.heal_after {
        NEVER => "Healing is turned off: a node that stays away keeps its replicas.".into(),
        after => format!("A node that is away for {} is taken for dead.", units::duration(after)),
    };
    let notes =
        [(moving > 0).then(|| format!("Shards being moved: {moving}.")), is_any_down.then_some(healing)];
    for note in notes.into_iter().flatten() {
        text += &format!("\n\n{note}");
    }
    text
}

impl Node {
    fn id(&self) -> Option<u32> {
        self.member.as_ref().map(|member| member.id).or(self.status.as_ref().ok().map(|status| status.node))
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
        let erasure = self.status.as_ref().ok().and_then(|status| status.erasure.as_ref());
        object["erasure"] = erasure.map(erase::to_json).into();
        object
    }
}

fn shard_row((shard, health): (&Shard, &ShardHealth)) -> [String; 6] {
    let list = |nodes: &[u32]| nodes.iter().map(u32::to_string).collect::<Vec<_>>().join(",");
    let ends = [("from", &shard.leaving), ("to", &shard.joining)];
    let ends = ends.iter().filter(|(_, nodes)| !nodes.is_empty());
    let moving: Vec<String> = ends.map(|(word, nodes)| format!("{word} {}", list(nodes))).collect();
    [
        if shard.id == 0 { "control".into() } else { shard.id.to_string() },
        health.state.name().replace('_', " "),
        health.leader.map_or("none".into(), |node| node.to_string()),
        list(&shard.nodes),
        list(&health.serving),
        moving.join(" "),
    ]
}

fn shard_json((shard, health): (&Shard, &ShardHealth)) -> Value {
    json!({
        "shard": shard.id,
        "state": health.state.name(),
        "leader": health.leader,
        "nodes": shard.nodes,
        "serving": health.serving,
        "waiting": health.waiting,
    })
}

fn problem_json(problem: &Problem) -> Value {
    let causes = problem.causes.iter().map(|(cause, nodes)| json!({ "cause": cause.name(), "nodes": nodes }));
    json!({
        "shards": problem.shard_ids(),
        "causes": causes.collect::<Value>(),
        "summary": problem.summary,
        "remedies": problem.remedies,
    })
}

pub fn state_in_words(status: &NodeStatus) -> &'static str {
    match status.state() {
        NodeState::Serving | NodeState::CatchingUp if status.lacks_witnesses() => "short of witnesses",
        NodeState::Serving => "serving",
        NodeState::Waiting => "waiting",
        NodeState::CatchingUp => "catching up",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_of_the_token_is_found_although_the_client_reports_only_a_frozen_node() {
        let failure = |code| Failure::Refused(Error::new(code, "a reason"));
        let denial_beside = |other: Outcome<NodeStatus>| {
            let node = |status| Node { address: "host:7400".into(), member: None, placed: 0, status };
            let nodes = vec![node(other), node(Err(failure(Code::Unauthenticated)))];
            Undescribed { failure: failure(Code::Unavailable), nodes }.denial().map(|it| it.error().code())
        };
        assert_eq!(denial_beside(Err(failure(Code::Unavailable))), Some(Code::Unauthenticated));
        assert_eq!(denial_beside(Ok(NodeStatus::default())), None);
    }
}
