//! The steps that the tests of salvages, restores and single nodes share.

use std::path::PathBuf;

use runnel_bench::cluster::disk;
use runnel_client::{Client, NodeId};

use super::program::{Ended, run, runnel};
use super::*;

pub const A: NodeId = NodeId(1);
pub const B: NodeId = NodeId(2);
pub const C: NodeId = NodeId(3);
pub const REFUSED: i32 = 3;

pub async fn set(nodes: usize, shards: u32) -> (Cluster, Client, Ledger) {
    let cluster = Cluster::start_with(nodes, |options| {
        options.serve_args = vec!["--shards".into(), shards.to_string().into()]
    });
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    // Every replica has it now, so any one will do.
    operate(&cluster, "cluster wait --allow-small").await.ok();
    (cluster, client, ledger)
}

pub async fn operate(cluster: &Cluster, words: &str) -> Ended {
    run(&mut runnel(&format!("{words} --servers {}", cluster.servers()))).await
}

/// Asks what a salvage would do, and then orders it. Gives what the operator was told.
pub async fn salvage(cluster: &Cluster, lost: &[NodeId]) -> String {
    salvage_with(cluster, lost, "--ignore-backups").await
}

/// The same with these flags for the cluster's backups.
pub async fn salvage_with(cluster: &Cluster, lost: &[NodeId], flags: &str) -> String {
    let lost: String = lost.iter().map(|node| format!(" --lost {node}")).collect();
    let asked = async || {
        let told = operate(cluster, &format!("cluster salvage{lost}")).await;
        told.stderr.contains("--accept-data-loss").then_some(told)
    };
    let told = until_some("a salvage is offered", asked).await.failed(REFUSED, "nothing has been changed");
    let id = told.stderr.split_whitespace().nth_back(1).unwrap();
    let ordered = async || {
        let ended = operate(cluster, &format!("cluster salvage{lost} --accept-data-loss {id} {flags}")).await;
        (!ended.stderr.contains("was running a moment ago")).then_some(ended)
    };
    until_some("the lost nodes have been silent", ordered).await.ok();
    told.stderr
}

pub async fn until_healthy(cluster: &Cluster, members: usize) {
    let is_healthy = async || {
        let status = operate(cluster, "cluster status --json").await.json();
        let has_copies = |shard: &serde_json::Value| shard["serving"].as_array().unwrap().len() >= 3;
        status["healthy"] == true
            && status["nodes"].as_array().unwrap().len() == members
            && status["shards"].as_array().unwrap().iter().all(has_copies)
    };
    until("every shard has three copies", is_healthy).await;
}

pub fn copy_folder(cluster: &Cluster, node: NodeId) -> PathBuf {
    let copy = cluster.root().join(format!("copy-{node}"));
    disk::copy(&cluster.folder(node), &copy).unwrap();
    copy
}

/// A client that has been told of one node only.
pub fn client_of(cluster: &Cluster, node: NodeId) -> Client {
    cluster.builder().servers([cluster.address(node).to_string()]).deadline(PATIENCE).build().unwrap()
}

/// Starts a node that is down on `data`, and checks that it stops for good and leaves that folder's data where it is.
pub async fn assert_superseded(cluster: &Cluster, node: NodeId, data: &std::path::Path) {
    let words = format!("serve --listen {} --join {}", cluster.address(node), cluster.servers());
    run(runnel(&words).arg("--data").arg(data)).await.failed(REMOVED, "has been superseded");
    assert!(
        data.join("superseded").exists() && data.join("index").exists() && !data.join("set-aside").exists()
    );
}
