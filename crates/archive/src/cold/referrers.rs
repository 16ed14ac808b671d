//! Who else may refer to a pack that no leader's record names: a replica that is behind, and the original of a copied folder.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use runnel_client::Report;
use runnel_proto::ShardId;
use runnel_proto::wire::NodeStatus;
use runnel_proto::wire::node_status::State;

use super::PackCensus;
use crate::objects::Objects;
use crate::{Error, RUNTIME, RunningCluster};

const POLL_GAP: Duration = Duration::from_millis(250);

/// Waits until every replica of every member durably has all that the census has seen, and gives the members' statuses. A salvage
/// may go on from any of them.
pub fn await_replicas(source: &RunningCluster, census: &PackCensus) -> Result<Vec<NodeStatus>, Error> {
    let (began, cluster) = (Instant::now(), Arc::new(source.description.clone()));
    let client = source.client.clone().cluster_id(Some(cluster.id));
    loop {
        let survey = RUNTIME.block_on(client.survey(cluster.clone()));
        let mut members = survey.cluster.members.iter().zip(&survey.reports);
        match members.find_map(|(member, report)| Some((member, why_behind(report, census)?))) {
            None => return Ok(survey.statuses().cloned().collect()),
            Some((member, why)) if began.elapsed() >= source.patience => {
                return Err(Error::Unavailable(format!(
                    "nothing has been deleted, since node {} {why}, and may still refer to those packs. Prune again when \
                     it has caught up or has been removed",
                    member.id
                )));
            }
            Some(_) => std::thread::sleep(POLL_GAP),
        }
    }
}

fn why_behind(report: &Report, census: &PackCensus) -> Option<String> {
    match &report.status {
        Err(_) => Some("does not answer".into()),
        Ok(status) if status.state() == State::Waiting => Some("does not serve yet".into()),
        Ok(status) => {
            let behind =
                status.replicas.iter().find(|it| it.durable_index < census.index_of(ShardId(it.shard)));
            behind.map(|replica| format!("is behind in shard {}", replica.shard))
        }
    }
}

/// A folder that is the cluster's own, although it has been copied or moved, has an object with this prefix and its present place.
fn claim_prefix(node: &NodeStatus) -> String {
    format!("folders/{:016x}-", node.first_place)
}

fn claim(node: &NodeStatus) -> String {
    format!("{}{:016x}", claim_prefix(node), node.place)
}

/// The claims of other copies of a node's folder.
fn rival_claims(node: &NodeStatus, files: &BTreeMap<String, u64>) -> Vec<String> {
    let (prefix, own) = (claim_prefix(node), claim(node));
    let claims =
        files.range(prefix.clone()..).map(|(name, _)| name).take_while(|name| name.starts_with(&prefix));
    claims.filter(|&name| *name != own).cloned().collect()
}

/// Refuses a cluster that runs on a copy of some folder. `files` are those in its folder of the bucket.
pub fn refuse_copies(nodes: &[NodeStatus], files: &BTreeMap<String, u64>) -> Result<(), Error> {
    let is_own = |node: &NodeStatus| {
        (node.place == node.first_place || files.contains_key(&claim(node)))
            && rival_claims(node, files).is_empty()
    };
    nodes.iter().find(|node| !is_own(node)).map_or(Ok(()), |copy| {
        Err(Error::Refused(format!(
            "nothing has been deleted, since node {}'s data folder has been copied or moved, and its other copy may need \
             those packs. If no other copy of these nodes' folders will ever run again, prune once with --abandon-other-copies",
            copy.node
        )))
    })
}

/// Notes that the cluster's present folders are its own. Any other copy of them is refused from then on, the original too.
pub fn abandon_other_copies(
    nodes: &[NodeStatus],
    files: &BTreeMap<String, u64>,
    objects: &Objects,
) -> Result<(), Error> {
    nodes.iter().try_for_each(|node| {
        objects.put(&claim(node), Vec::new())?;
        objects.remove(rival_claims(node, files))
    })
}
