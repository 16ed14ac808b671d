//! `runnel cluster wait`: ends with status 0 only once any one node could be stopped at no cost. A cluster of one or two
//! nodes never gets that far, so there it is refused once all is at rest, unless the caller has asked only for that.
//!
//! It takes the same survey as `cluster status`, and waits while that has a problem or anything is still moving.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use runnel_client::diagnosis::{Cause, Problem, wanted_copies};
use runnel_client::{
    Cluster, Code, Error, Failure, NodeId, NodeState, NodeStatus, ReplicaRole, ReplicaStatus, Shard,
};
use serde_json::json;

use super::connection::{Connection, is_denial};
use super::status;
use crate::output::{note, printable};

/// Also how far a replica may be behind its leader. A quiet one hears of a commit with the next heartbeat.
const GAP: Duration = Duration::from_millis(250);
/// How long the cluster must be seen at rest.
const STEADY: Duration = Duration::from_millis(1_500);
/// How often it says what it is waiting for.
const REMARK_GAP: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Give up after this long, with status 1
    #[arg(long, value_name = "DURATION", default_value = "10min", value_parser = crate::units::parse_finite_duration)]
    timeout: Duration,
    /// End with status 0 on a cluster of one or two nodes too, although it stops if any node does
    #[arg(long)]
    allow_small: bool,
}

/// What every member that is not dead said, of a cluster in which nothing moves.
struct Look {
    /// The description's members and shards.
    description: Cluster,
    /// Every shard has three copies, so it keeps its majority without any one node.
    can_spare_a_node: bool,
    /// By shard: how far its leader has applied, and its slowest replica with that one's node.
    applied: BTreeMap<u32, (u64, (u64, u32))>,
}

pub async fn wait(Args { timeout, allow_small }: Args, connection: &Connection) -> Result<()> {
    let began = Instant::now();
    let mut remarked_at = began;
    let mut previous: Option<(Look, Instant)> = None;
    loop {
        let (earlier, found) = (previous.take(), look(connection).await?);
        let obstacle = match found {
            Err(obstacle) => obstacle,
            Ok(look) => {
                let earlier = earlier.filter(|(earlier, _)| earlier.description == look.description);
                let since = earlier.as_ref().map_or_else(Instant::now, |(_, since)| *since);
                let lag = earlier.and_then(|(earlier, _)| look.lag_behind(&earlier));
                if lag.is_none() && since.elapsed() >= STEADY {
                    let mut text = String::from("The cluster is at rest, and every replica has caught up.");
                    if !look.can_spare_a_node {
                        text += " It has fewer than three nodes, so it stops if any node does.";
                        if !allow_small {
                            let message = format!("{text} To wait only for rest, add --allow-small");
                            return Err(Failure::Refused(Error::new(Code::Unsafe, message)).into());
                        }
                    }
                    return connection.answer(&text, json!({ "outcome": "ok" }));
                }
                previous = Some((look, since));
                lag.unwrap_or_else(|| "it has only just come to rest".into())
            }
        };
        if began.elapsed() >= timeout {
            bail!("the cluster is not ready after {}: {obstacle}", humantime::format_duration(timeout));
        }
        if remarked_at.elapsed() >= REMARK_GAP {
            remarked_at = Instant::now();
            note!("waiting: {obstacle}");
        }
        tokio::time::sleep(GAP).await;
    }
}

/// The inner error says what is in the way, and may pass.
async fn look(connection: &Connection) -> Result<Result<Look, String>> {
    let survey = match status::survey(connection).await? {
        Ok(survey) => survey,
        Err(undescribed) => match undescribed.denial() {
            Some(denial) => return Err(denial.into()),
            None => {
                return Ok(Err(format!("no node serves at {}", connection.servers_or_default().join(", "))));
            }
        },
    };
    if let Some(denial) = status::denial(survey.reports.iter().map(|report| &report.status)) {
        return Err(denial.into());
    }
    let mut statuses = Vec::new();
    let mut silent = None;
    for (member, report) in survey.cluster.members.iter().zip(&survey.reports) {
        match &report.status {
            _ if member.dead => {}
            Ok(status) => statuses.push(status),
            Err(failure) if is_denial(failure) => {
                let why = printable(failure.error().message.as_bytes());
                return Ok(Err(format!("node {} at {} refuses the token: {why}", member.id, member.address)));
            }
            Err(_) => _ = silent.get_or_insert(member),
        }
    }
    // A dead node is not waited for. If it still has replicas, the look says so.
    let is_dead = |&node: &u32| survey.cluster.member(NodeId(node)).is_some_and(|member| member.dead);
    let is_obstacle = |problem: &&Problem| {
        let is_of_dead_nodes =
            problem.causes.values().all(|nodes| !nodes.is_empty() && nodes.iter().all(is_dead));
        // Waiting brings no lost message back, and such a cluster must still be upgraded and resized.
        let is_loss = problem.main_cause() == Cause::Damage
            && !statuses.iter().any(|status| status.shows("repairing_replicas"));
        problem.shards.is_some() || !(is_of_dead_nodes || is_loss)
    };
    Ok(match (survey.diagnosis.problems.iter().find(is_obstacle), silent) {
        (Some(problem), _) if problem.shards.is_some() || problem.main_cause() == Cause::DiskFull => {
            Err(in_words(problem))
        }
        (_, Some(member)) => Err(format!("node {} at {} does not answer", member.id, member.address)),
        (problem, None) => {
            Look::new(&survey.cluster, &statuses).and_then(|look| problem.map(in_words).map_or(Ok(look), Err))
        }
    })
}

fn in_words(problem: &Problem) -> String {
    printable(format!("{} {}", problem.summary, problem.remedies.join(" ")).as_bytes())
}

impl Look {
    fn new(cluster: &Cluster, statuses: &[&NodeStatus]) -> Result<Look, String> {
        let moving = cluster.shards.iter().filter(|shard| shard.is_moving()).count();
        if moving > 0 {
            return Err(format!("{moving} shards are being moved"));
        }
        let copies = wanted_copies(cluster);
        if let Some(shard) = cluster.shards.iter().find(|shard| shard.nodes.len() < copies) {
            return Err(format!("shard {} has only {} of {copies} copies", shard.id, shard.nodes.len()));
        }
        if let Some(status) =
            statuses.iter().find(|it| it.state() != NodeState::Serving || it.lacks_witnesses())
        {
            return Err(format!("node {}: {}", status.node, printable(status.detail.as_bytes())));
        }
        if let Some(status) = statuses.iter().find(|status| status.has_excused_witnesses()) {
            return Err(format!("node {} still depends on half of its disk witnesses", status.node));
        }
        if !cluster.is_at_rest()
            || statuses.iter().any(|status| status.cluster_version < cluster.placement_version())
        {
            return Err("the cluster's description is still changing".into());
        }
        let replicas = statuses
            .iter()
            .flat_map(|status| status.replicas.iter().map(|replica| ((replica.shard, status.node), replica)))
            .collect();
        let short_of_cpu =
            Vec::from_iter(statuses.iter().filter(|it| it.shows("short_of_cpu")).map(|it| it.node));
        let applied = cluster
            .shards
            .iter()
            .map(|shard| Ok((shard.id, applied(cluster, shard, &replicas, &short_of_cpu)?)));
        let applied = applied.collect::<Result<_, String>>()?;
        // Evening out pauses whenever a node has just come or gone, or its disk is slow.
        if !statuses.iter().any(|status| status.has_nothing_planned) {
            return Err(
                "the control group may move more, once every node has been well and had room for a while"
                    .into(),
            );
        }
        let description = Cluster {
            members: cluster.members.clone(),
            shards: cluster.shards.clone(),
            ..Cluster::default()
        };
        Ok(Look { description, can_spare_a_node: copies > 2, applied })
    }

    /// Names a replica that has not yet applied what its leader had at an earlier look.
    fn lag_behind(&self, earlier: &Look) -> Option<String> {
        self.applied.iter().zip(earlier.applied.values()).find_map(|((shard, (_, slowest)), (owed, _))| {
            let (applied, node) = slowest;
            (applied < owed)
                .then(|| format!("node {node} is {} entries behind in shard {shard}", owed - applied))
        })
    }
}

/// `replicas` is by shard and node.
fn applied(
    cluster: &Cluster,
    shard: &Shard,
    replicas: &BTreeMap<(u32, u32), &ReplicaStatus>,
    short_of_cpu: &[u32],
) -> Result<(u64, (u64, u32)), String> {
    let id = shard.id;
    let of = |node: u32| replicas.get(&(id, node)).ok_or(format!("node {node} has no replica of shard {id}"));
    let preferred =
        shard.node_ids().min_by_key(|&node| cluster.is_in_drained_zone(node)).map_or(0, |node| node.0);
    // A node that is short of CPU leaves its shards to others for as long as that lasts, which may be up to its host.
    let may_lead = |&node: &u32| node == preferred || short_of_cpu.contains(&preferred);
    let leads = |&node: &u32| of(node).is_ok_and(|it| it.role() == ReplicaRole::Leader);
    of(preferred)?;
    let Some(leading) = shard.nodes.iter().copied().filter(may_lead).find(leads) else {
        return Err(format!("node {preferred} has not been handed shard {id} yet"));
    };
    let leader = of(leading)?;
    let mut slowest = (leader.applied_index, leading);
    for &node in &shard.nodes {
        let replica = of(node)?;
        if replica.term != leader.term || !leader.voters.contains(&node) {
            return Err(format!("node {node} has yet to follow the leader of shard {id}"));
        }
        slowest = slowest.min((replica.applied_index, node));
    }
    Ok((leader.applied_index, slowest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_node_may_lead_only_in_the_place_of_one_that_is_short_of_cpu() {
        let shard = Shard { id: 1, nodes: vec![1, 2, 3], ..Shard::default() };
        let follower =
            ReplicaStatus { shard: 1, voters: vec![1, 2, 3], applied_index: 9, ..ReplicaStatus::default() };
        let (mut leader, mut slow) = (follower.clone(), follower.clone());
        leader.set_role(ReplicaRole::Leader);
        slow.set_role(ReplicaRole::Follower);
        slow.applied_index = 7;
        let replicas = BTreeMap::from([((1, 1), &slow), ((1, 2), &leader), ((1, 3), &slow)]);
        let look = |short_of_cpu: &[u32]| applied(&Cluster::default(), &shard, &replicas, short_of_cpu);
        assert_eq!(look(&[1]), Ok((9, (7, 1))));
        for others in [&[][..], &[3]] {
            assert_eq!(look(others), Err("node 1 has not been handed shard 1 yet".into()));
        }
    }
}
