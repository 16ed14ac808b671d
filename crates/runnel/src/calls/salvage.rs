//! `runnel cluster salvage`: goes on without replicas that are lost for good.
//!
//! It changes nothing unless every member either answers or is named as lost, something is beyond the
//! cluster's own mending, and the operator has repeated the cluster's id.
//!
//! One survivor takes the order and begins a new epoch, which no node takes on a peer's word. So the command hands it to each
//! of the others. If it is interrupted, running it again finishes that.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use runnel_archive::Archive;
use runnel_client::{Cluster, Code, Error, Failure, Member, NodeId, NodeState, NodeStatus, ReplicaRole};
use runnel_cluster::control::salvage::{self, FORGOTTEN, Losses};
use runnel_proto::wire::{Salvage, Source};
use serde_json::json;

use super::connection::Connection;
use crate::backup::KeyFile;
use crate::exit;
use crate::output::note;

const NODE_PATIENCE: Duration = Duration::from_secs(3);
/// How long the shards are given to have leaders again.
const RECOVERY_PATIENCE: Duration = Duration::from_secs(60);
/// How long a survivor's witnesses are given to learn of it again from each other.
const RELEARNING_PATIENCE: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(250);
const DONE: &str =
    "Salvaged: every shard has a leader. `runnel cluster status` shows which have too few copies.";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The ids or addresses of the nodes that are gone for good. They will be removed
    #[arg(long, value_name = "NODE,NODE", value_delimiter = ',', value_parser = crate::units::parse_item)]
    lost: Vec<String>,
    /// Go ahead. Without this the command only says what it would do
    #[arg(long, value_name = "CLUSTER_ID")]
    accept_data_loss: Option<String>,
    /// The cluster's archive of backups. The salvage is recorded in it, so that a restore gives out higher lives and fencing tokens
    #[arg(long, value_name = "ARCHIVE")]
    archive: Vec<PathBuf>,
    #[command(flatten)]
    key: KeyFile,
    /// Record it in no archive. If the cluster has backups, give --above to any restore before the next backup
    #[arg(long, conflicts_with = "archive")]
    ignore_backups: bool,
}

fn refusal(code: Code, message: String) -> anyhow::Error {
    Failure::Refused(Error::new(code, message)).into()
}

pub async fn salvage(args: Args, connection: &Connection) -> Result<()> {
    let (cluster, survivors) = survey(connection).await?;
    if survivors.iter().any(|status| awaits_epoch(status, &cluster)) {
        return finish(&args, connection, &cluster, &survivors).await;
    }
    let lost = lost_nodes(&args.lost, &cluster, &survivors)?;
    let losses = Losses::find(&cluster, &survivors);
    if losses == Losses::default() {
        return Err(refusal(Code::Unsafe, why_needless(&cluster, &survivors)));
    }
    let seat = salvage::seat(&survivors).expect("one has given the description");
    let doubted = salvage::doubted(&cluster, &survivors);
    explain(&cluster, &lost, &losses, &doubted, &survivors);
    check_consent(&args, &cluster)?;
    // The survivors can't know that there are no backups. They may have missed the first, and hear of none that is of folders.
    if args.archive.is_empty() && !args.ignore_backups {
        let message = "nothing has been changed. A later restore must give out higher lives and fencing tokens than this \
                       salvage. Name each archive of the cluster's backups with --archive, or add --ignore-backups if it has none";
        return Err(refusal(Code::Unsafe, message.into()));
    }
    record(&args, &cluster, None)
        .await
        .context("nothing has been changed, since the salvage can't be recorded")?;

    let from_nothing = |shard| Source { shard, node: seat.node, disk: seat.disk };
    let channels = losses.shards.iter().filter(|(shard, _)| *shard != 0);
    let sources = channels.map(|&(shard, source)| source.unwrap_or(from_nothing(shard)));
    let order = Salvage {
        cluster_id: cluster.id,
        cluster_version: cluster.version,
        lost: lost.clone(),
        sources: sources.chain([from_nothing(0)]).collect(),
        doubted,
        surviving_disks: survivors.iter().map(|status| status.disk).collect(),
        salvaged: None,
    };
    let address = &cluster.member(NodeId(seat.node)).expect("it has survived").address;
    let limit = Instant::now() + RECOVERY_PATIENCE;
    loop {
        match connection.builder()?.salvage(address, order.clone()).await {
            Err(Failure::Refused(why)) if why.code() == Code::Overloaded && Instant::now() < limit => {
                tokio::time::sleep(POLL).await
            }
            ordered => break ordered.map(drop)?,
        }
    }
    let salvaged = describe(connection, address).await.ok().filter(|it| it.epoch != cluster.epoch);
    let Some(salvaged) = salvaged else {
        bail!(
            "the salvage has been ordered, but the node at {address} has failed; start it, and run this command again"
        )
    };
    // The shards stand still until the survivors have the epoch, so that does not wait for an archive.
    let (led, recorded) =
        tokio::join!(until_led(connection, &salvaged, &survivors), record(&args, &cluster, Some(&salvaged)));
    if let Err(error) = recorded {
        note!(
            "warning: a restore will need --above until the next backup, since the salvage's number is not recorded: {error}"
        );
    }
    led?;
    connection.answer(DONE, json!({ "outcome": "ok", "lost": lost }))
}

/// See [`Archive::record_salvage`].
async fn record(args: &Args, before: &Cluster, salvaged: Option<&Cluster>) -> Result<()> {
    for archive in &args.archive {
        let (location, before, salvaged) = (args.key.locate(archive)?, before.clone(), salvaged.cloned());
        let write = move || Archive::open(&location)?.record_salvage(&before, salvaged.as_ref());
        tokio::task::spawn_blocking(write).await??;
    }
    Ok(())
}

/// Hands an earlier salvage to the survivors that it has not reached.
async fn finish(
    args: &Args,
    connection: &Connection,
    cluster: &Cluster,
    survivors: &[NodeStatus],
) -> Result<()> {
    for NodeStatus { node, .. } in survivors.iter().filter(|status| awaits_epoch(status, cluster)) {
        note!(
            "Node {node} has survived a salvage that has not reached it yet, and will be handed that one. It gives up its \
             copies of the shards that have gone on from another node's."
        );
    }
    check_consent(args, cluster)?;
    // Nobody has been told in this run which disks may be old, so it vouches for none.
    until_led(connection, cluster, &[]).await?;
    connection.answer(DONE, json!({ "outcome": "ok", "lost": [] }))
}

/// Whether a node's disk has survived the last salvage of `cluster`, and is still in the epoch before it.
fn awaits_epoch(status: &NodeStatus, cluster: &Cluster) -> bool {
    status.cluster_version < cluster.salvaged_version() && cluster.surviving_disks.contains(&status.disk)
}

fn check_consent(args: &Args, cluster: &Cluster) -> Result<()> {
    let id = format!("{:016x}", cluster.id);
    if args.accept_data_loss.as_ref() != Some(&id) {
        let message = format!("nothing has been changed. To go ahead, add --accept-data-loss {id}");
        return Err(refusal(Code::Unsafe, message));
    }
    Ok(())
}

/// The description that the node at `address` has.
async fn describe(connection: &Connection, address: &str) -> Result<Arc<Cluster>, Failure> {
    connection.builder()?.node_description(address).await
}

/// Why a cluster that has lost nothing needs no salvage, and what it needs instead.
fn why_needless(cluster: &Cluster, survivors: &[NodeStatus]) -> String {
    let is_waiting = |member: &&Member| {
        survivors.iter().any(|it| it.node == member.id && it.state() == NodeState::Waiting)
    };
    let name = |member: &Member| format!("node {} at {}", member.id, member.address);
    let waiting: Vec<String> = cluster.members.iter().filter(is_waiting).map(name).collect();
    if waiting.is_empty() {
        return "every shard has a majority, so there is nothing to salvage; `runnel node remove` replaces a lost \
                node without losing anything"
            .into();
    }
    format!(
        "enough copies of every shard are left, so there is nothing to salvage, but a shard stays stopped while it \
         needs a node that is waiting: {}. `runnel cluster status` says what each waits for, and what to do",
        waiting.join(", ")
    )
}

fn leads(status: &NodeStatus, shard: u32) -> bool {
    status.replicas.iter().any(|replica| replica.shard == shard && replica.role() == ReplicaRole::Leader)
}

/// The newest description that any node has, and what those of its members say that answer.
async fn survey(connection: &Connection) -> Result<(Cluster, Vec<NodeStatus>)> {
    let mut cluster = connection.client()?.ready().await?;
    loop {
        let statuses = ask(connection, &cluster.members.iter().collect::<Vec<_>>()).await?;
        let Some((ahead, _)) = statuses.iter().find(|(_, status)| status.cluster_version > cluster.version)
        else {
            return Ok(((*cluster).clone(), statuses.into_iter().map(|(_, status)| status).collect()));
        };
        cluster = describe(connection, ahead).await?;
    }
}

/// The statuses of those that answer. A node that refuses the caller is not silent, and must not be taken for lost.
async fn ask(connection: &Connection, members: &[&Member]) -> Result<Vec<(String, NodeStatus)>, Failure> {
    let asker = connection.builder()?.deadline(NODE_PATIENCE);
    let ask = async |member: &&Member| match asker.probe_node(&member.address).await {
        Ok(status) => (status.node == member.id).then(|| Ok((member.address.clone(), status))),
        Err(failure) => {
            matches!(failure.error().code(), Code::Forbidden | Code::Unauthenticated).then_some(Err(failure))
        }
    };
    join_all(members.iter().map(ask)).await.into_iter().flatten().collect()
}

/// The members that are named, which must be just those that don't answer.
fn lost_nodes(named: &[String], cluster: &Cluster, survivors: &[NodeStatus]) -> Result<Vec<u32>> {
    let find = |name: &String| {
        let member = cluster.members.iter().find(|of| of.id.to_string() == *name || of.address == *name);
        member
            .map(|member| member.id)
            .ok_or(refusal(Code::UnknownNode, format!("the cluster has no node {name}")))
    };
    let lost: Vec<u32> = named.iter().map(find).collect::<Result<_>>()?;
    for Member { id, address, .. } in &cluster.members {
        let why = match (lost.contains(id), survivors.iter().any(|status| status.node == *id)) {
            (true, true) => "answers, so it is not lost; leave it out of --lost",
            (false, false) => "does not answer; start it or, if it is gone for good, add it to --lost",
            _ => continue,
        };
        return Err(refusal(Code::Unsafe, format!("node {id} at {address} {why}")));
    }
    Ok(lost)
}

fn explain(cluster: &Cluster, lost: &[u32], losses: &Losses, doubted: &[u32], survivors: &[NodeStatus]) {
    let list =
        |ids: &mut dyn Iterator<Item = u32>| ids.map(|id| id.to_string()).collect::<Vec<_>>().join(", ");
    let channels = || losses.shards.iter().filter(|(shard, _)| *shard != 0);
    let shards_from = |node: Option<u32>| {
        let shards = channels().filter(|(_, source)| source.map(|source| source.node) == node);
        Some(list(&mut shards.map(|(shard, _)| *shard))).filter(|shards| !shards.is_empty())
    };
    for Member { id, address, .. } in &cluster.members {
        if lost.contains(id) {
            note!("Node {id} at {address} will be removed for good. See that it is off, and stays off.");
        }
    }
    for Member { id, .. } in &cluster.members {
        if let Some(shards) = shards_from(Some(*id)) {
            note!("These shards will go on from the one copy on node {id}: {shards}.");
        }
    }
    if let Some(shards) = shards_from(None) {
        note!(
            "These shards have no copy left, and will start again WITHOUT ANY OF THEIR CHANNELS: {shards}."
        );
    }
    for NodeStatus { node, .. } in survivors.iter().filter(|status| status.state() == NodeState::Waiting) {
        note!(
            "Node {node} is waiting. Its disk will count as its latest, unless a survivor knows a later one."
        );
    }
    if !doubted.is_empty() {
        note!(
            "These shards will keep all their copies, but may lack their last writes if a waiting node's disk was \
             restored from a copy: {}.",
            list(&mut doubted.iter().copied())
        );
    }
    note!("The control group and all witnesses will be chosen anew.");
    if channels().next().is_some() || !doubted.is_empty() {
        note!(
            "ACKNOWLEDGED DATA MAY BE LOST: whatever those shards took that the remaining copies had not received. \
             The positions of lost messages may be given to new ones, and all holds in those shards end."
        );
    }
}

/// Whether the operator has been told that this disk will count as its node's latest, and which shards rely on that.
fn has_consent(status: &NodeStatus, surveyed: &[NodeStatus]) -> bool {
    surveyed.iter().any(|it| (it.node, it.disk, it.state()) == (status.node, status.disk, NodeState::Waiting))
}

/// Hands the salvaged `cluster` to each survivor, again if one crashes, and waits until every shard has a leader. It vouches
/// for a survivor that a shard needs, if its witnesses have forgotten it.
async fn until_led(connection: &Connection, cluster: &Cluster, surveyed: &[NodeStatus]) -> Result<()> {
    let (members, version) = (&cluster.members.iter().collect::<Vec<_>>(), cluster.salvaged_version());
    let builder = connection.builder()?.deadline(NODE_PATIENCE);
    let hand_over = async |address: &str| {
        // The next look shows whether it has to be repeated.
        let _ =
            builder.salvage(address, Salvage { salvaged: Some(cluster.clone()), ..Salvage::default() }).await;
    };
    // All at once, since shards that have kept their majority stand still until their nodes have the same epoch.
    join_all(members.iter().map(|member| hand_over(&member.address))).await;
    let began = Instant::now();
    let mut forgotten_since = BTreeMap::new();
    loop {
        let statuses = ask(connection, members)
            .await
            .map_err(|it| exit::after_effect(it.into(), "the salvage has been ordered"))?;
        let unreached = statuses.iter().filter(|(_, status)| awaits_epoch(status, cluster));
        let are_all_reached = join_all(unreached.map(|(address, _)| hand_over(address))).await.is_empty();
        let informed =
            || statuses.iter().map(|(_, status)| status).filter(|of| of.cluster_version >= version);
        let has_leader = |shard: u32| informed().any(|status| leads(status, shard));
        let is_led = are_all_reached && cluster.shards.iter().all(|shard| has_leader(shard.id));
        for (address, status) in statuses.iter().filter(|(_, of)| of.cluster_version >= version) {
            // A survivor that is silent or cut off may be the one that knows of a later disk.
            let hears_all = statuses.len() == members.len() && status.peers.iter().all(|peer| peer.is_heard);
            let is_needed = status.replicas.iter().any(|replica| !has_leader(replica.shard));
            if !(is_needed
                && hears_all
                && has_consent(status, surveyed)
                && status.detail.starts_with(FORGOTTEN))
            {
                forgotten_since.remove(&status.node);
            } else if forgotten_since.entry(status.node).or_insert_with(Instant::now).elapsed()
                >= RELEARNING_PATIENCE
            {
                // The next look shows whether it has to be repeated.
                let _ = builder.vouch(address).await;
            }
        }
        if is_led || began.elapsed() >= RECOVERY_PATIENCE {
            // Only the operator can know whether a disk was rolled back.
            for (address, status) in statuses.iter().filter(|(_, of)| of.state() == NodeState::Waiting) {
                note!(
                    "Node {} is still waiting. If that lasts, and you are sure that its disk was not restored from a \
                     copy and is mounted, run `runnel node vouch {address}`.",
                    status.node
                );
            }
            for Member { id, address, .. } in
                members.iter().filter(|it| informed().all(|of| of.node != it.id))
            {
                note!(
                    "Node {id} at {address} may not have the salvage yet. If it waits once it is up, run this command again."
                );
            }
            if is_led {
                return Ok(());
            }
            break;
        }
        tokio::time::sleep(POLL).await;
    }
    bail!("the salvage has been ordered, but some shards have no leader yet; see `runnel cluster status`")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_needless_salvage_points_to_the_nodes_that_wait() {
        let member = |id| Member { id, address: format!("host-{id}:7400"), ..Member::default() };
        let cluster = Cluster { members: (1..=3).map(member).collect(), ..Cluster::default() };
        let mut survivors = [1, 2].map(|node| NodeStatus { node, ..NodeStatus::default() });
        survivors.iter_mut().for_each(|status| status.set_state(NodeState::Serving));
        assert!(why_needless(&cluster, &survivors).contains("node remove"));

        survivors[1].set_state(NodeState::Waiting);
        let why = why_needless(&cluster, &survivors);
        assert!(why.contains("waiting: node 2 at host-2:7400.") && why.contains("cluster status"), "{why}");
        // Only the node itself can warn that its folder is empty.
        assert!(!why.contains("vouch"), "{why}");
        assert!(!why.contains("node remove") && !why.contains("has a majority"), "{why}");
    }
}
