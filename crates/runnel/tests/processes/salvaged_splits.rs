//! Salvages from a survivor that has missed a split.

use futures_util::future::try_join_all;
use runnel_client::{NodeId, ShardId};

use crate::harness::disasters::*;
use crate::harness::*;

/// Shard 1 splits so many times while one of its nodes is down. That node is drained, and only the lowest part has left it
/// when the other two are lost.
async fn assert_upper_parts_are_salvaged(splits: u32) {
    let mut cluster = Cluster::start_with(4, |options| {
        options.serve_args = vec!["--shards=1".into(), "--move-rate=64KiB".into()];
    });
    let client = cluster.client().await;
    let names = Vec::from_iter((0..64).map(|number| format!("chat-{number}")));
    // The lowest part takes one chunk, and at that rate each of the others takes over a minute.
    let is_lowest = |name: &String| runnel_proto::name::hash(b"", name.as_bytes()) >> (32 - splits) == 0;
    let body = |name| vec![7; if is_lowest(name) { 1 } else { 300_000 }];
    try_join_all(names.iter().map(|name| client.send(name, body(name)))).await.unwrap();
    operate(&cluster, "cluster wait").await.ok();
    let placed = async |shard| client.describe().await.unwrap().shard(ShardId(shard)).unwrap().clone();
    let [absent, lost @ ..]: [NodeId; 3] = Vec::from_iter(placed(1).await.node_ids()).try_into().unwrap();

    cluster.kill(absent).unwrap();
    for _ in 0..splits {
        operate(&cluster, "cluster split 1 --deadline 60s").await.ok();
    }
    operate(&cluster, &format!("node drain {absent} --no-wait")).await.ok();
    until("the lowest part has moved", async || !placed(1).await.is_on(absent)).await;
    // It must hear of that before the others are lost, and get nothing from them.
    let (fourth, version) = (placed(2).await.joining[0], client.describe().await.unwrap().version);
    until("the fourth node knows", async || cluster.status(NodeId(fourth)).await.cluster_version >= version)
        .await;
    lost.into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.start_node(absent).unwrap();
    until("the survivor knows", async || cluster.status(absent).await.cluster_version >= version).await;

    let told = salvage(&cluster, &lost).await;
    assert!(!told.contains("no copy left"), "a copy is given up: {told}");
    for restarts in [false, true] {
        if restarts {
            cluster.restart(absent).unwrap();
        }
        let client = cluster.client().await;
        for name in &names {
            assert_eq!(
                in_time("it is delivered", client.attach(name).await.unwrap().next()).await.unwrap().body,
                body(name)
            );
        }
        assert_eq!(
            operate(&cluster, "channel list --json --deadline 60s").await.json_lines().len(),
            names.len()
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_upper_half_goes_on_from_a_replica_whose_lower_half_has_moved_away() {
    assert_upper_parts_are_salvaged(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_children_go_on_from_one_replica_that_missed_both_splits() {
    assert_upper_parts_are_salvaged(2).await;
}
