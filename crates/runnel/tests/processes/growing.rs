//! Nodes join a cluster that is in use, and are drained and removed from it.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::try_join_all;
use runnel_bench::cluster::probe::probe;
use runnel_bench::cluster::{disk, free_addresses};
use runnel_client::{Client, Code, NodeId, NodeState};
use rustix::process::Signal;
use serde_json::json;

use crate::harness::program::{Running, run, runnel};
use crate::harness::*;

const REFUSED: i32 = 3;

async fn until_serving(address: SocketAddr) -> u32 {
    let serving = async || probe(address).ok().filter(|it| it.status.state() == NodeState::Serving);
    until_some("the node serves", serving).await.status.node
}

#[tokio::test(flavor = "multi_thread")]
async fn one_node_grows_to_three_and_can_then_be_lost() {
    let mut cluster = Cluster::start(1);
    let (client, first) = (cluster.client().await, NodeId(1));
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let mut traffic = Traffic::start(&cluster).await;
    cluster.join().await;
    cluster.join().await;
    cluster.until_even(3).await;

    cluster.kill(first).unwrap();
    traffic.until_moving().await;
    ledger.verify(&client).await;

    // Its command line names no other node, and its disk no longer says that there are any.
    std::fs::write(cluster.folder(first).join("identity"), "damaged").unwrap();
    cluster.start_node(first).unwrap();
    cluster.until_even(3).await;
    cluster.kill(first).unwrap();
    disk::wipe(&cluster.folder(first)).unwrap();
    cluster.start_node(first).unwrap();
    cluster.until_even(3).await;
    traffic.finish().await;
    ledger.write(&client).await;
    cluster.led_by(first, async || ledger.verify(&client).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn whether_a_damaged_disk_is_rebuilt_goes_by_the_present_cluster() {
    let mut cluster = Cluster::start(1);
    let (client, first) = (cluster.client().await, NodeId(1));
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    cluster.join().await;
    cluster.stop(first, PATIENCE).unwrap();
    let (folder, copy) = (cluster.folder(first), cluster.root().join("copy"));
    let damage = || disk::wipe(&folder.join("log")).unwrap();
    disk::copy(&folder, &copy).unwrap();
    damage();
    run(&mut cluster.command(first)).await.failed(1, "fewer than three");

    disk::copy(&copy, &folder).unwrap();
    cluster.start_node(first).unwrap();
    cluster.join().await;
    cluster.until_even(3).await;
    cluster.stop(first, PATIENCE).unwrap();
    damage();
    cluster.start_node(first).unwrap();
    cluster.until_even(3).await;
    cluster.led_by(first, async || ledger.verify(&client).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn three_nodes_grow_to_twelve_and_move_no_more_than_needed() {
    let mut cluster = Cluster::start_sharded(3, 24, 0);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let traffic = Traffic::start_light(&cluster).await;
    for _ in 4..=12 {
        cluster.add_node().unwrap();
    }
    let after = cluster.until_even(12).await;
    traffic.finish().await;
    ledger.verify(&client).await;

    // Every move ends in a deletion. The founders had every shard, so they must lose what they no longer have.
    let needed: usize = (1..=3).map(|node| after.shards.len() - after.shards_on(NodeId(node)).count()).sum();
    let survey = cluster.survey();
    let deleted =
        |node| std::fs::read_to_string(cluster.log(node)).unwrap().matches("deleting its replica").count();
    assert_eq!(cluster.nodes().map(deleted).sum::<usize>(), needed);
    for status in survey.statuses() {
        assert!(status.counters["sends"] > 0, "node {} has taken no sends", status.node);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_is_drained_undrained_and_removed_and_another_takes_its_address() {
    let mut cluster = Cluster::start(4);
    let (client, node) = (cluster.client().await, NodeId(2));
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let traffic = Traffic::start(&cluster).await;
    let address = cluster.address(node);

    let drained = cluster.run("node drain 2").await;
    assert!(drained.stderr.contains("Replicas left on node 2"), "{drained:?}");
    assert!(drained.ok().contains("Node 2 is drained"));
    assert!(client.describe().await.unwrap().is_emptied(node));
    cluster.until_even(3).await;
    assert!(cluster.run("cluster status").await.ok().contains("serving, drained"));
    cluster.run(&format!("node undrain {address}")).await.ok();
    cluster.until_even(4).await;

    let removed = cluster.run(&format!("node remove {address} --json")).await.json();
    assert_eq!(removed, json!({ "outcome": "ok", "node": 2 }));
    cluster.until_stopped_as_removed(node).await;
    run(&mut cluster.command(node)).await.failed(REMOVED, "node 2 has been removed");
    cluster.run("node remove 2").await.failed(REFUSED, "removed already");

    let folder = cluster.root().join("newcomer");
    let serve = |words: String| {
        let mut command = runnel(&format!("serve --listen {address} {words}"));
        command.arg("--data").arg(&folder);
        command
    };
    run(&mut serve(format!("--peers {}", cluster.servers()))).await.failed(1, "--join");
    let _newcomer = Running::start(&mut serve(format!("--join {}", cluster.address(NodeId(1)))));
    assert_eq!(until_serving(address).await, 5);
    run(&mut cluster.command(node)).await.failed(REMOVED, "node 2 has been removed");
    cluster.until_even(4).await;
    traffic.finish().await;
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_would_endanger_data_is_refused() {
    let mut cluster = Cluster::start_with(3, |options| options.serve_args.push("--move-rate=64KiB".into()));
    let client = cluster.client().await;
    // At that rate this takes minutes to move, so a drain stays under way.
    for shard in shards(&client).await {
        let name = names_in(&client, shard, "default", "bulk").next().unwrap();
        try_join_all((0..16).map(|_| client.send(&name, random_body(512 << 10)))).await.unwrap();
    }
    let traffic = Traffic::start_light(&cluster).await;

    cluster.run("node drain 1").await.failed(REFUSED, "add a node first");
    cluster.run("node remove 1").await.failed(REFUSED, "add a node first");
    cluster.run("node remove 1 --no-wait").await.failed(REFUSED, "not been drained");
    for words in ["drain 9", "undrain 9", "remove 9", "drain nowhere:1"] {
        cluster.run(&format!("node {words}")).await.failed(REFUSED, "UNKNOWN_NODE");
    }
    assert_refused(client.drain_node(NodeId(9)).await, Code::UnknownNode);
    assert_refused(client.remove_node(NodeId(0)).await, Code::UnknownNode);
    assert_refused(client.set_heal_after(Duration::from_secs(1)).await, Code::BadRequest);
    cluster.run("cluster set --heal-after 1s").await.failed(REFUSED, "5 seconds");
    assert!(client.describe().await.unwrap().members.iter().all(|member| !member.draining));

    cluster.join().await;
    cluster.run("node drain 1 --no-wait").await.ok();
    cluster.run("node drain 2").await.failed(REFUSED, "add a node first");
    cluster.run("node remove 1 --no-wait").await.failed(REFUSED, "still has replicas");
    let is_moving =
        |cluster: &runnel_client::Cluster| cluster.shards[1..].iter().any(|shard| shard.is_moving());
    cluster.until_described("a shard moves", is_moving).await;
    let report = cluster.run("cluster status --json").await.json();
    assert_eq!(report["nodes"][0]["draining"], true);
    assert!(report["moves"].as_array().unwrap().iter().any(|it| it["to"] == json!([4])), "{report}");
    let printed = cluster.run("cluster status").await.ok();
    assert!(["being moved", "serving, draining", "to 4"].iter().all(|it| printed.contains(it)), "{printed}");
    traffic.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_founder_is_replaced_under_clients_and_nodes_that_were_told_only_of_founders() {
    let mut cluster = Cluster::start(3);
    let [first, second, third] = [1, 2, 3].map(NodeId);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let traffic = Traffic::start(&cluster).await;
    let idle = Client::connect([cluster.address(second).to_string()]).await.unwrap();

    // This one never hears of a newcomer, nor that it has been removed.
    cluster.kill(first).unwrap();
    for _ in 4..=6 {
        cluster.join().await;
    }
    cluster.run("node remove 1").await.ok();
    let mut frozen = cluster.begin("tail frozen -n 2");
    client.send("frozen", "before").await.unwrap();
    frozen.read_until("before");
    frozen.signal(Signal::STOP);
    for node in [second, third] {
        cluster.run(&format!("node remove {node}")).await.ok();
        cluster.until_stopped_as_removed(node).await;
    }
    cluster.until_even(3).await;
    ledger.verify(&idle).await;
    client.send("frozen", "after").await.unwrap();
    frozen.signal(Signal::CONT);
    assert!(frozen.end().await.ok().contains("after"));

    // A node that was told only of founders is started with its disk and then without.
    let only_founders = format!("--join={},{}", cluster.address(second), cluster.address(third));
    let (address, folder) = (cluster.address(NodeId(4)), cluster.folder(NodeId(4)));
    let mut as_first_started = runnel(&format!("serve --listen {address} {only_founders}"));
    as_first_started.arg("--data").arg(&folder);
    cluster.kill(NodeId(4)).unwrap();
    let kept = Running::start(&mut as_first_started);
    assert_eq!(until_serving(address).await, 4);
    drop(kept);
    disk::wipe(&folder).unwrap();
    let _emptied = Running::start(&mut as_first_started);
    assert_eq!(until_serving(address).await, 4);

    // All that the first knows is an address that a stranger has taken.
    let (reused, folder) = (cluster.address(second), cluster.root().join("newcomer"));
    let mut newcomer = runnel(&format!("serve --listen {reused} --join {address}"));
    let _newcomer = Running::start(newcomer.arg("--data").arg(folder));
    assert_eq!(until_serving(reused).await, 7);
    cluster.start_node(first).unwrap();
    cluster.until_stopped_as_removed(first).await;
    traffic.finish().await;
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drained_node_gives_its_disk_space_back() {
    const BODY_BYTES: usize = 512 << 10;
    const SENDS_PER_SHARD: usize = 128;
    /// The segment that is being written, and an index.
    const LEFT_BYTES: u64 = 48 << 20;
    let cluster = Cluster::start(4);
    let (client, node) = (cluster.client().await, NodeId(3));
    let mut names = vec![];
    for shard in shards(&client).await {
        names.extend(names_in(&client, shard, "default", "bulk").take(1));
    }
    for _ in 0..SENDS_PER_SHARD {
        try_join_all(names.iter().map(|name| client.send(name, random_body(BODY_BYTES)))).await.unwrap();
    }
    let traffic = Traffic::start_light(&cluster).await;
    assert!(disk::bytes_held(&cluster.folder(node)) > 3 * LEFT_BYTES);

    cluster.run("node drain 3").await.ok();
    until("the space is given back", async || disk::bytes_held(&cluster.folder(node)) < LEFT_BYTES).await;
    traffic.finish().await;
    for name in &names {
        assert_eq!(read_all(&client, name).await.len(), SENDS_PER_SHARD);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_to_join_founds_nothing_and_waits_for_its_cluster() {
    let _turn = Turn::wait();
    let root = tempfile::tempdir().unwrap();
    let [founder, joiner, other] = free_addresses(3).unwrap().try_into().unwrap();
    let serve = |address: SocketAddr, words: &str| {
        Running::start(
            runnel(&format!("serve --listen {address} --data {address} {words}")).current_dir(&root),
        )
    };
    let all = format!("--join {joiner},{other},{founder}");
    let _joiners = [serve(joiner, &all), serve(other, &format!("{all} --peers {other}"))];
    throughout(3 * QUIET, async || assert!(probe(joiner).is_err() && probe(other).is_err())).await;
    let _founder = serve(founder, "--shards 2");
    assert_eq!(until_serving(joiner).await + until_serving(other).await, 2 + 3);
}
