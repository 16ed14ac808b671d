//! `runnel compare` finds a wrong replica, and the steps of `docs/operate/disasters.md` mend it.

use std::path::Path;

use runnel_bench::cluster::disk;
use runnel_client::NodeId;
use runnel_model::backup::{MessageRange, Wanted};
use runnel_model::ids::SpaceId;
use runnel_model::storage::{Changes, Checkpoint, Job, Saved};
use runnel_store::{Folder, Options};

use crate::harness::disasters::*;
use crate::harness::program::{Ended, run, runnel};
use crate::harness::*;

async fn compare(cluster: &Cluster, nodes: &[NodeId]) -> Ended {
    run(runnel("compare").args(nodes.iter().map(|&node| cluster.folder(node)))).await
}

/// As the benchmark ends its fault runs.
fn end_and_compare(cluster: &mut Cluster) -> Option<String> {
    cluster.end_and_compare(Path::new(env!("CARGO_BIN_EXE_runnel")), None, PATIENCE).unwrap()
}

/// Leaves the first channel of each shard out of a stopped node's checkpoint, as a spliced transfer did.
fn splice(folder: &Path) {
    let folder = Folder::lock(folder).unwrap();
    let opened = folder.open(Options::default()).unwrap();
    let (mut checkpoint, mut left_out) = (Checkpoint::default(), 0);
    for Saved { space, summary, .. } in opened.recovered.spaces {
        let reader = opened.store.read_space(space).unwrap();
        let mut changes = Changes { space, summary, ..Changes::default() };
        if let Some(first) =
            reader.read(&Wanted::ChannelsAfter(MessageRange::default())).unwrap().channels.first()
        {
            changes.records.push(first.retained.key(), &[]);
            left_out += 1;
        }
        checkpoint.changes.push(changes);
        checkpoint.spaces.push(space);
        checkpoint.next_space = checkpoint.next_space.max(SpaceId(space.0 + 1));
    }
    assert_eq!(left_out, 2);
    opened.store.run(Job::Checkpoint(checkpoint), &mut Vec::new()).unwrap();
}

/// A stopped cluster of three nodes and two shards.
async fn spliced(nodes: &[NodeId]) -> (Cluster, Ledger) {
    let (mut cluster, _, ledger) = set(3, 2).await;
    // An erasure ends only after a checkpoint on each node.
    operate(&cluster, "cluster erase").await.ok();
    assert_eq!(end_and_compare(&mut cluster), None);
    nodes.iter().for_each(|&node| splice(&cluster.folder(node)));
    (cluster, ledger)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spliced_replica_is_named_and_emptying_its_node_mends_it() {
    let (mut cluster, ledger) = spliced(&[C]).await;
    compare(&cluster, &[A, B]).await.failed(4, "have not been compared");
    let said = end_and_compare(&mut cluster).expect("the splice is found");
    let [right, wrong] = [B, C].map(|node| cluster.folder(node).display().to_string());
    for line in [format!("{right}: agrees"), format!("  {wrong}: WRONG"), "in default is absent".into()] {
        assert_eq!(said.matches(&line).count(), 2, "{line}: {said}");
    }

    disk::wipe(&cluster.folder(C)).unwrap();
    cluster.start_all();
    ledger.verify(&cluster.client().await).await;
    assert_eq!(end_and_compare(&mut cluster), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_spliced_replicas_do_not_outvote_the_third_and_a_salvage_mends_them() {
    let (mut cluster, ledger) = spliced(&[B, C]).await;
    let said = compare(&cluster, &[A, B, C]).await.failed(1, "2 of the shards").stdout;
    assert!(said.contains(&format!("  {}: agrees", cluster.folder(A).display())), "{said}");

    [B, C].into_iter().for_each(|node| disk::wipe(&cluster.folder(node)).unwrap());
    [A, B, C].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    salvage(&cluster, &[]).await;
    until_healthy(&cluster, 3).await;
    ledger.verify(&cluster.client().await).await;
    assert_eq!(end_and_compare(&mut cluster), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_splice_that_has_spread_to_every_replica_is_found_by_its_counts() {
    let (cluster, _) = spliced(&[A, B, C]).await;
    compare(&cluster, &[A, B, C]).await.failed(1, "2 of the shards");
}
