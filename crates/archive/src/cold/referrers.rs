//! Who else may refer to a pack that no leader's record names: a replica that is behind, and the original of a copied folder.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use runnel_client::Report;
use runnel_proto::ShardId;
use runnel_proto::wire::NodeStatus;
use runnel_proto::wire::node_status::State;

use super::PackCensus;
use super::folder::open_objects;
use super::marks::{COPIED, MARK_CHECKS, MARKS, mark_name};
use crate::objects::Objects;
use crate::{Error, RUNTIME, RunningCluster};

const CLAIMS: &str = "folders/";
/// A restored cluster has no claims until its first prune, but each of its data folders knows where it began.
pub(super) const RESTORED: &str = "restored";
const POLL_GAP: Duration = Duration::from_millis(250);

/// Waits until every replica of every member durably has all that the census has seen, and gives the members' statuses. A salvage
/// may go on from any of them. With `needs_marks`, it also waits until each has checked its mark and left its own.
pub fn await_replicas(
    source: &RunningCluster,
    census: &PackCensus,
    needs_marks: bool,
) -> Result<Vec<NodeStatus>, Error> {
    let (began, cluster) = (Instant::now(), Arc::new(source.description.clone()));
    let client = source.client.clone().cluster_id(Some(cluster.id));
    loop {
        let survey = RUNTIME.block_on(client.survey(cluster.clone()));
        let mut members = survey.cluster.members.iter().zip(&survey.reports);
        let behind = members.find_map(|(member, report)| {
            let (id, why) = (member.id, why_behind(report, census)?);
            Some(format!(
                "node {id} {why}, and may still refer to those packs. Prune again when it has caught up or has been removed"
            ))
        });
        match behind.or_else(|| survey.statuses().filter(|_| needs_marks).find_map(why_unmarked)) {
            None => return Ok(survey.statuses().cloned().collect()),
            Some(why) if began.elapsed() >= source.patience => {
                return Err(Error::Unavailable(format!("nothing has been deleted, since {why}")));
            }
            Some(_) => std::thread::sleep(POLL_GAP),
        }
    }
}

fn why_unmarked(node: &NodeStatus) -> Option<String> {
    node.counters.get(MARK_CHECKS).is_none_or(|&checks| checks == 0).then(|| {
        format!(
            "node {} has yet to check that no copy of it uses the bucket. If that lasts, its log has the cause",
            node.node
        )
    })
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

/// A data folder that is known to be the cluster's own has a **claim**: an object with this prefix and its present place.
fn claim_prefix(node: &NodeStatus) -> String {
    format!("{CLAIMS}{:016x}-", node.first_place)
}

fn claim(node: &NodeStatus) -> String {
    format!("{}{:016x}", claim_prefix(node), node.place)
}

/// The same for the cluster's last start after a reboot of all its machines.
fn power_claim(nodes: &[NodeStatus]) -> Option<String> {
    let time = nodes.iter().map(|node| node.powered_on_at).max().filter(|&time| time != 0)?;
    Some(format!("{CLAIMS}powered-on-{time}"))
}

fn claims(files: &BTreeMap<String, u64>) -> Vec<&String> {
    files.keys().filter(|name| name.starts_with(CLAIMS)).collect()
}

/// Refuses a cluster that may be a copy. `files` are those in its folder of the bucket.
pub fn refuse_copies(nodes: &[NodeStatus], files: &BTreeMap<String, u64>) -> Result<(), Error> {
    // Format 6 made no claims, and its data folders do not know where they began.
    let is_unclaimed = claims(files).is_empty() && !files.contains_key(RESTORED);
    let unclaimed = || {
        is_unclaimed.then(|| "an earlier release has not noted which data folders are the cluster's".into())
    };
    let Some(why) = sign_of_a_copy(nodes, files).or_else(unclaimed) else { return Ok(()) };
    Err(Error::Refused(format!(
        "nothing has been deleted, since {why}, and another copy of the cluster may need those packs. If no other copy \
         will ever run again, prune once with --abandon-other-copies"
    )))
}

fn sign_of_a_copy(nodes: &[NodeStatus], files: &BTreeMap<String, u64>) -> Option<String> {
    let (claims, is_claimed) = (claims(files), |node: &NodeStatus| files.contains_key(&claim(node)));
    let has_rival = |node: &NodeStatus| claims.iter().any(|name| name.starts_with(&claim_prefix(node)));
    let is_copy =
        |node: &&NodeStatus| !is_claimed(node) && (node.place != node.first_place || has_rival(node));
    let is_foreign_mark =
        |name: &String| name.starts_with(MARKS) && nodes.iter().all(|it| mark_name(it.disk) != *name);
    let why = match nodes.iter().find(is_copy) {
        Some(copy) => format!("node {}'s data folder has been copied or moved", copy.node),
        None if files.contains_key(COPIED) => {
            "two copies of a data folder have run, or one has been put back".into()
        }
        // A copy whose folders have all been rebuilt shows in no other way.
        None if !claims.is_empty() && !nodes.iter().any(is_claimed) => {
            "every data folder has been replaced since the last prune".into()
        }
        None if claims.is_empty() && files.keys().any(is_foreign_mark) => {
            "a disk that is no member's has used the bucket".into()
        }
        None if power_claim(nodes).is_some_and(|claim| !files.contains_key(&claim)) => {
            "all machines have been off together, so these may be clones".into()
        }
        None => return None,
    };
    Some(why)
}

/// Notes that these nodes' folders are the cluster's own, and no others.
pub fn claim_folders(
    nodes: &[NodeStatus],
    files: &BTreeMap<String, u64>,
    objects: &Objects,
) -> Result<(), Error> {
    let own =
        Vec::from_iter(nodes.iter().filter(|node| node.place != 0).map(claim).chain(power_claim(nodes)));
    own.iter()
        .filter(|&name| !files.contains_key(name))
        .try_for_each(|name| objects.put(name, Vec::new()))?;
    objects.remove(claims(files).into_iter().filter(|&name| !own.contains(name)).cloned().collect())
}

/// Notes a cluster's first data folders in its new folder of a bucket, unless they may be copies.
pub fn claim_bucket(address: &str, nodes: &[NodeStatus]) -> Result<(), Error> {
    let objects = open_objects(address)?;
    match sign_of_a_copy(nodes, &objects.sizes("")?) {
        // This command's keys need not allow deletions.
        None => claim_folders(nodes, &BTreeMap::new(), &objects),
        Some(_) => objects.put(COPIED, Vec::new()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cluster_may_prune_only_while_it_has_a_claimed_folder_and_no_copied_one() {
        let node = |first_place, place| NodeStatus { first_place, place, ..NodeStatus::default() };
        let files = BTreeMap::from([node(1, 1), node(2, 20)].map(|node| (claim(&node), 0)));
        let may_prune = |nodes: &[NodeStatus]| refuse_copies(nodes, &files).is_ok();
        assert!(may_prune(&[node(1, 1), node(2, 20), node(3, 3)]));
        assert!(!may_prune(&[node(1, 1), node(3, 30)]));
        assert!(!may_prune(&[node(1, 1), node(2, 2)]));
        assert!(!may_prune(&[node(3, 3), node(4, 4)]));
    }

    #[test]
    fn a_cluster_without_claims_may_not_prune_beside_the_mark_of_another_disk() {
        let files = BTreeMap::from([(mark_name(1), 16), (RESTORED.into(), 0)]);
        let may_prune = |disk| refuse_copies(&[NodeStatus { disk, ..NodeStatus::default() }], &files).is_ok();
        assert_eq!([1, 2].map(may_prune), [true, false]);
    }

    #[test]
    fn a_cluster_without_claims_may_not_prune_unless_it_was_restored() {
        assert!(refuse_copies(&[NodeStatus::default()], &BTreeMap::new()).is_err());
    }
}
