//! Shards that split while they serve, and what becomes of them in restarts, moves, salvages and restores.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use runnel_bench::cluster::disk;
use runnel_client::{Client, Code, NodeId, ShardId, Token};
use tempfile::tempdir;

use crate::harness::backups::back_up;
use crate::harness::disasters::{salvage, set, until_healthy};
use crate::harness::*;

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

async fn until_split(client: &Client) {
    let is_over = async || client.describe().await.is_ok_and(|it| it.shards.iter().all(|it| !it.is_pending));
    until("no split is pending", is_over).await;
}

async fn split(client: &Client, shard: u32) {
    client.split_shard(ShardId(shard)).await.unwrap();
    until_split(client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn conversations_and_leases_go_on_through_splits_with_a_kill_in_each() {
    let (mut cluster, client, ledger) = set(3, 2).await;
    let lease = async |name| (name, Token(client.lease(name, 10 * PATIENCE).await.unwrap().token));
    let leases = [lease("a").await, lease("b").await, lease("c").await, lease("d").await];
    let mut traffic = Traffic::between(cluster.client().await, cluster.client().await, 16).await;
    for (shard, node) in [1, 3, 2].into_iter().zip(NODES) {
        client.split_shard(ShardId(shard)).await.unwrap();
        cluster.kill(node).unwrap();
        until_split(&client).await;
        traffic.until_moving().await;
        cluster.start_node(node).unwrap();
        until_healthy(&cluster, 3).await;
    }
    assert_eq!(cluster.run("cluster split 1 --json").await.json()["child"], 6);
    traffic.finish().await;
    for (name, token) in leases {
        client.leased(name, token).resume().await.unwrap();
    }
    for shard in [0, 7] {
        assert_refused(client.split_shard(ShardId(shard)).await, Code::BadRequest);
    }

    cluster.kill_all();
    cluster.start_all();
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_that_splits_overtake_gives_each_channel_once_and_the_count_comes_back() {
    let cluster = Cluster::start_sharded(1, 2, 0);
    let client = cluster.client().await;
    let names = BTreeSet::from_iter((0..3_000).map(|number| format!("chat-{number}")));
    try_join_all(names.iter().map(|name| client.send(name, "x"))).await.unwrap();

    let mut listing = client.list("default", "");
    let mut listed = listing.next_page().await.unwrap().unwrap();
    assert!(listed.len() < 1_400, "the first shard has more");
    for shard in [1, 3, 1, 2] {
        split(&client, shard).await;
    }
    while let Some(page) = listing.next_page().await.unwrap() {
        listed.extend(page);
    }
    listed.sort_by(|a, b| a.name.cmp(&b.name));
    assert!(listed.iter().map(|it| &it.name).eq(&names), "{} channels were listed", listed.len());

    let is_counted = async || {
        let census = cluster.status(NODES[0]).await.topics.remove(0);
        (census.is_incomplete, census.channels, census.unread_channels) == (false, 3_000, 3_000)
    };
    until("each channel is counted once", is_counted).await;
}

/// Node 3 is down during three splits, and all nodes are down afterwards.
async fn split_without_the_last_node() -> (Cluster, Ledger) {
    let (mut cluster, client, ledger) = set(3, 1).await;
    until_healthy(&cluster, 3).await;
    cluster.led_by(NODES[2], async || ledger.verify(&client).await).await;
    cluster.kill(NODES[2]).unwrap();
    for shard in [1, 2, 1] {
        split(&client, shard).await;
    }
    ledger.verify(&client).await;
    cluster.kill_all();
    (cluster, ledger)
}

#[tokio::test(flavor = "multi_thread")]
async fn split_shards_are_backed_up_beside_a_folder_from_before_the_splits_and_split_again_when_restored() {
    let ((mut cluster, mut ledger), archive) = (split_without_the_last_node().await, tempdir().unwrap());
    let taken = back_up(archive.path(), &cluster.folders()).await;
    assert_eq!(taken.stderr, "");
    assert!(taken.ok().contains("in 4 shards"));
    cluster.restore(archive.path(), "").await;
    cluster.start_all();
    let client = cluster.client().await;
    split(&client, 2).await;
    ledger.verify(&client).await;
    ledger.write(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn split_shards_are_salvaged_from_one_disk_and_rebuilt_on_the_others() {
    let (mut cluster, ledger) = split_without_the_last_node().await;
    NODES[1..].iter().for_each(|&node| disk::wipe(&cluster.folder(node)).unwrap());
    NODES.into_iter().for_each(|node| cluster.start_node(node).unwrap());
    salvage(&cluster, &[]).await;
    until_healthy(&cluster, 3).await;
    cluster.kill(NODES[0]).unwrap();
    ledger.verify(&cluster.client().await).await;
}

/// Shard 3 is on the last three of five nodes. It loses its majority, and is then ordered to split.
async fn with_a_split_that_cannot_happen() -> (Cluster, Ledger) {
    let (mut cluster, client, ledger) = set(5, 3).await;
    assert_eq!(cluster.leader(ShardId(3)).await, NodeId(3));
    [NodeId(4), NodeId(5)].into_iter().for_each(|node| cluster.kill(node).unwrap());
    client.split_shard(ShardId(3)).await.unwrap();
    assert_refused(client.split_shard(ShardId(3)).await, Code::Unsafe);
    (cluster, ledger)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_takes_a_pending_child_from_the_copy_of_its_parent() {
    let (cluster, mut ledger) = with_a_split_that_cannot_happen().await;
    salvage(&cluster, &[NodeId(4), NodeId(5)]).await;
    until_healthy(&cluster, 3).await;
    let client = cluster.client().await;
    assert!(client.list("default", "").in_shard(ShardId(4)).next_page().await.unwrap().is_some());
    ledger.verify(&client).await;
    ledger.write(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_has_a_pending_child_only_in_its_parent_restores_both() {
    let ((mut cluster, ledger), archive) = (with_a_split_that_cannot_happen().await, tempdir().unwrap());
    cluster.kill_all();
    back_up(archive.path(), &cluster.folders()).await.ok();
    cluster.restore(archive.path(), "").await;
    cluster.start_all();
    let client = cluster.client().await;
    until_split(&client).await;
    assert!(client.list("default", "").in_shard(ShardId(4)).next_page().await.unwrap().is_some());
    ledger.verify(&client).await;
}
