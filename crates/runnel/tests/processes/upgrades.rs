//! The steps of `docs/operate/upgrade.md`, under load. This build plays the next release too.

use runnel_bench::cluster::{disk, free_addresses};
use runnel_client::NodeId;
use runnel_proto::versions::DISK_FORMAT;

use crate::harness::program::{Ended, run, runnel};
use crate::harness::*;

const OLD: u32 = DISK_FORMAT.newest;
const NEW: u32 = OLD + 1;
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

fn install(cluster: &mut Cluster, format: u32) {
    cluster.set_environment(vec![("RUNNEL_PLAY_NEXT_RELEASE".into(), (format == NEW).to_string().into())]);
}

fn replace(cluster: &mut Cluster, node: NodeId, format: u32) {
    install(cluster, format);
    assert!(cluster.stop(node, PATIENCE).unwrap().success());
    cluster.start_node(node).unwrap();
    cluster.until_whole();
}

async fn call(cluster: &Cluster, words: &str) -> Ended {
    run(&mut runnel(&format!("cluster {words} --servers {}", cluster.servers()))).await
}

/// The control group's leader may have yet to hear that the last node serves.
async fn finalize(cluster: &Cluster) {
    until("the upgrade is finalized", async || call(cluster, "finalize").await.status == Some(0)).await;
    assert_eq!(call(cluster, "status --json").await.json()["format"], NEW);
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_are_upgraded_and_put_back_one_at_a_time_until_the_upgrade_is_finalized() {
    let mut cluster = Cluster::start(3);
    let traffic = Traffic::start(&cluster).await;
    assert!(call(&cluster, "finalize").await.ok().contains("no node reads a later one"));

    for node in &NODES[1..] {
        replace(&mut cluster, *node, NEW);
    }
    call(&cluster, "finalize").await.failed(3, "node 1 at").failed(3, "Upgrade it");
    assert!(call(&cluster, "status").await.ok().contains("These nodes are old or absent: 1."));
    replace(&mut cluster, NODES[0], NEW);
    assert!(call(&cluster, "status").await.ok().contains("End the upgrade with"));
    for format in [OLD, NEW] {
        NODES.into_iter().for_each(|node| replace(&mut cluster, node, format));
    }

    cluster.kill(NODES[2]).unwrap();
    call(&cluster, "finalize").await.failed(3, "node 3 at");
    cluster.start_node(NODES[2]).unwrap();
    cluster.until_whole();
    finalize(&cluster).await;

    for node in NODES {
        cluster.kill(node).unwrap();
        install(&mut cluster, OLD);
        run(&mut cluster.command(node)).await.failed(1, &format!("has format {NEW}"));
        install(&mut cluster, NEW);
        cluster.start_node(node).unwrap();
        cluster.until_whole();
    }
    traffic.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_old_release_gets_into_a_finalized_cluster_by_no_old_or_empty_folder() {
    let mut cluster = Cluster::start(3);
    let (node, client) = (NODES[2], cluster.client().await);
    let mut ledger = Ledger::new(&client, "chat").await;
    let (folder, copy) = (cluster.folder(node), cluster.root().join("copy"));
    cluster.kill_all();
    disk::copy(&folder, &copy).unwrap();
    install(&mut cluster, NEW);
    cluster.start_all();
    cluster.until_whole();
    finalize(&cluster).await;
    ledger.write(&client).await;

    let refusal = format!("finalized at format {NEW}, and this runnel reads formats only up to {OLD}");
    cluster.kill(node).unwrap();
    install(&mut cluster, OLD);
    disk::copy(&copy, &folder).unwrap();
    let ended = run(&mut cluster.command(node)).await.failed(1, &refusal);
    assert!(!ended.stderr.contains("serving") && !folder.join("set-aside").exists(), "{ended:?}");
    disk::wipe(&folder).unwrap();
    run(&mut cluster.command(node)).await.failed(1, &refusal);

    let [address] = free_addresses(1).unwrap().try_into().unwrap();
    let join = format!("serve --data joiner --listen {address} --join {}", cluster.servers());
    run(runnel(&join).current_dir(cluster.root())).await.failed(1, &refusal);
    assert_eq!(client.describe().await.unwrap().members.len(), 3);

    install(&mut cluster, NEW);
    cluster.start_node(node).unwrap();
    cluster.until_whole();
    ledger.verify(&client).await;
}
