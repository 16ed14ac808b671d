//! `runnel node`: looking at a node, emptying and removing it, and vouching for it.
//!
//! The cluster does the work. Waiting only watches it, so a command can be interrupted and run again.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use runnel_client::{Client, Cluster, Code, Error, Failure, NodeId, NodeState, NodeStatus};
use serde_json::json;

use super::connection::Connection;
use super::json;
use super::status::{self, state_in_words};
use crate::output::{note, printable};

/// How often a wait looks at the cluster.
const POLL: Duration = Duration::from_millis(250);
/// How often it asks every node.
const SURVEY_GAP: Duration = Duration::from_secs(5);
/// A node that has not answered for this long is not merely restarting.
const ABSENCE: Duration = Duration::from_secs(20);

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Ask one node how it is, as a probe would
    Status {
        /// The node
        #[arg(value_name = "HOST:PORT")]
        address: String,
        /// End with status 1 if it is waiting, catching up or short of witnesses
        #[arg(long)]
        check: bool,
    },
    /// Move a node's replicas to the others, and wait until it has none
    ///
    /// This is refused if the others could not keep three copies. The node stays a member, and gets no
    /// replicas until it is undrained. Interrupting the command does not stop the moves.
    Drain {
        #[command(flatten)]
        named: Named,
        /// End as soon as the drain has begun
        #[arg(long)]
        no_wait: bool,
    },
    /// Call off a drain or end it, so that the node gets its share of replicas again
    Undrain(Named),
    /// Drain a node, dead or alive, and then forget it for good
    ///
    /// The node stops if it runs. Its id is never used again, but a new node may join at its address.
    Remove {
        #[command(flatten)]
        named: Named,
        /// Don't drain it: remove it now if it has been drained, and be refused if not
        #[arg(long)]
        no_wait: bool,
    },
    /// Tell a waiting node that its disk is current, so that it serves without its witnesses
    ///
    /// Do this only if you know that the disk was not restored, replaced or damaged since the node last
    /// ran. Vouching for an older disk can lose acknowledged messages.
    ///
    /// It also releases a node whose only remaining witness has failed. Never restore an earlier copy of that
    /// node's disk afterwards.
    Vouch {
        /// The waiting node
        #[arg(value_name = "HOST:PORT")]
        address: String,
    },
}

#[derive(Debug, clap::Args)]
pub struct Named {
    /// The node's id or address, as `runnel cluster status` shows them
    node: String,
}

pub async fn run(command: Command, connection: &Connection) -> Result<()> {
    let done = |node: NodeId, what: &str| {
        connection.answer(format!("Node {node} {what}."), json!({ "outcome": "ok", "node": node.0 }))
    };
    let calls = async |client: &Client| match &command {
        Command::Drain { named, no_wait } => {
            let node = named.find(client).await?;
            client.drain_node(node).await?;
            if *no_wait {
                return done(node, "is being drained");
            }
            until_emptied(client, node, connection).await?;
            done(node, "is drained, and nothing depends on it")
        }
        Command::Undrain(named) => {
            let node = named.find(client).await?;
            client.undrain_node(node).await?;
            done(node, "takes replicas again")
        }
        Command::Remove { named, no_wait } => {
            let node = named.find(client).await?;
            if *no_wait {
                client.remove_node(node).await?;
            } else {
                client.drain_node(node).await?;
                remove_when_emptied(client, node, connection).await?;
            }
            done(node, "has been removed")
        }
        Command::Status { .. } | Command::Vouch { .. } => unreachable!("they need no client"),
    };
    match &command {
        Command::Status { address, check } => {
            let status = connection.builder()?.node_status(address).await?;
            tell(address, &status, connection)?;
            let is_serving = status.state() == NodeState::Serving && !status.lacks_witnesses();
            ensure!(!check || is_serving, "node {} is not ready", status.node);
            Ok(())
        }
        Command::Vouch { address } => tell(address, &connection.builder()?.vouch(address).await?, connection),
        _ => connection.with_client(calls).await,
    }
}

impl Named {
    async fn find(&self, client: &Client) -> Result<NodeId, Failure> {
        let (cluster, id) = (client.describe().await?, self.node.parse().ok());
        let member =
            cluster.members.iter().find(|member| Some(member.id) == id || member.address == self.node);
        member.map(|member| NodeId(member.id)).ok_or_else(|| {
            let message = match id {
                Some(id @ 1..) if cluster.has_removed(NodeId(id)) => {
                    format!("node {id} has been removed already")
                }
                _ => format!("the cluster has no node {}; see `runnel cluster status`", self.node),
            };
            Failure::Refused(Error::new(Code::UnknownNode, message))
        })
    }
}

/// Outlasts a control group that is down for a while, since the drain does too.
async fn until_emptied(client: &Client, node: NodeId, connection: &Connection) -> Result<()> {
    let (mut said, mut absent) = (String::new(), None);
    let (mut surveyed_at, mut unblocked_at) = (Instant::now(), Instant::now());
    loop {
        let progress = match client.describe().await {
            Ok(cluster) => 'look: {
                let is_draining = cluster.member(node).is_none_or(|member| member.draining);
                ensure!(is_draining, "node {node} has been undrained meanwhile");
                if cluster.is_emptied(node) {
                    return Ok(());
                }
                if surveyed_at.elapsed() >= SURVEY_GAP {
                    (absent, surveyed_at) =
                        (absent_dependant(&cluster, node, connection).await?, Instant::now());
                }
                let Some(absent) = absent else {
                    unblocked_at = Instant::now();
                    break 'look what_is_left(&cluster, node);
                };
                let advice = format!(
                    "Node {node} waits for node {absent}, which does not answer. Start that node, or if it is lost, \
                     run `runnel node remove {absent}` first."
                );
                ensure!(cluster.heal_after != u64::MAX || unblocked_at.elapsed() < ABSENCE, advice);
                advice
            }
            Err(failure) => format!("The control group does not answer: {}", failure.error().message),
        };
        if progress != said {
            note!("{progress}");
            said = progress;
        }
        tokio::time::sleep(POLL).await;
    }
}

/// A member that is down, and so can neither end a move away from `node` nor let go of it as a witness. Only healing would end that.
async fn absent_dependant(cluster: &Cluster, node: NodeId, connection: &Connection) -> Result<Option<u32>> {
    let is_empty = cluster.shards_on(node).next().is_none();
    // A survey also reaches the nodes behind a load balancer.
    let Ok(survey) = status::survey(connection).await? else { return Ok(None) };
    let members = survey.cluster.members.iter().zip(&survey.reports);
    for (member, _) in members.filter(|(it, report)| report.status.is_err() && !it.draining && !it.dead) {
        let mut moves = cluster.shards.iter().filter(|shard| shard.leaving.contains(&node.0));
        let is_needed = moves.any(|shard| shard.nodes.contains(&member.id))
            || is_empty && member.witness_ids().any(|witness| witness == node);
        if is_needed {
            return Ok(Some(member.id));
        }
    }
    Ok(None)
}

fn what_is_left(cluster: &Cluster, node: NodeId) -> String {
    let witnessed: Vec<String> = cluster.witnessed_by(node).map(|member| member.id.to_string()).collect();
    match cluster.shards_on(node).count() {
        0 => format!("Node {node} has no replicas, but is still a witness for {}.", witnessed.join(", ")),
        left => {
            let moving = cluster.shards_on(node).filter(|shard| shard.leaving.contains(&node.0)).count();
            format!("Replicas left on node {node}: {left}, with {moving} on their way.")
        }
    }
}

/// The drain has taken effect, so no failure from here on is passed on as a refusal.
async fn remove_when_emptied(client: &Client, node: NodeId, connection: &Connection) -> Result<()> {
    loop {
        until_emptied(client, node, connection).await?;
        match client.remove_node(node).await {
            Ok(()) => return Ok(()),
            // An earlier try has worked, or someone else's.
            Err(failure) if failure.code() == Code::UnknownNode => return Ok(()),
            Err(failure) => note!("Trying again: {}", failure.error().message),
        }
        tokio::time::sleep(POLL).await;
    }
}

fn tell(address: &str, status: &NodeStatus, connection: &Connection) -> Result<()> {
    let detail = printable(status.detail.as_bytes());
    let text = format!("Node {} is {}. {detail}", status.node, state_in_words(status));
    connection.answer(text.trim_end(), json::node(address, status))
}
