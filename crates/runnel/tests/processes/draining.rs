//! Nodes are drained and removed from a cluster that is in use, and others take their places.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use futures_util::future::{join_all, try_join_all};
use runnel_bench::cluster::disk;
use runnel_client::{Client, Code, NodeId};
use rustix::process::Signal;
use serde_json::json;

use crate::harness::program::{Running, run, runnel};
use crate::harness::*;

const REFUSED: i32 = 3;

/// Returns once a checkpoint has it, which needs traffic. What came after the last one is moved at full speed.
async fn give_each_shard_eight_mebibytes(cluster: &Cluster, client: &Client) {
    for shard in shards(client).await {
        let name = names_in(client, shard, "default", "bulk").next().unwrap();
        try_join_all((0..16).map(|_| client.send(&name, random_body(512 << 10)))).await.unwrap();
    }
    let checkpoints = async |node| cluster.status(node).await.counters["checkpoints"];
    let before = join_all(cluster.nodes().map(async |node| (node, checkpoints(node).await))).await;
    for (node, before) in before {
        until("a whole checkpoint has been made since", async || checkpoints(node).await >= before + 2).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_takes_shards_no_faster_than_its_move_rate() {
    let mut cluster = Cluster::start_with(3, |options| options.serve_args.push("--move-rate=2MiB".into()));
    let (client, traffic) = (cluster.client().await, Traffic::start_light(&cluster).await);
    give_each_shard_eight_mebibytes(&cluster, &client).await;
    let started = Instant::now();
    let node = cluster.join().await;
    cluster.run("node drain 1").await.ok();
    assert_eq!(client.describe().await.unwrap().shards_on(node).count(), 5);
    // Of sixteen seconds' worth, two chunks of each shard may come before they are paid for.
    assert_waited(started, Duration::from_secs(12));
    traffic.finish().await;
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
    assert!(
        ["log", "index"].iter().all(|part| !cluster.folder(node).join(part).exists()),
        "no erasure reaches it"
    );
    run(&mut cluster.command(node)).await.failed(REMOVED, "node 2 has been removed");
    cluster.run("node remove 2").await.failed(REFUSED, "removed already");

    // Nodes and clients try a member at least once a second.
    let (vacant, mut called_at) = (TcpListener::bind(address).unwrap(), Instant::now());
    vacant.set_nonblocking(true).unwrap();
    let is_left_alone = async || {
        called_at = if vacant.accept().is_ok() { Instant::now() } else { called_at };
        called_at.elapsed() >= 3 * QUIET
    };
    until("nobody dials its address", is_left_alone).await;
    // Closing would not do: a child that another test is starting has a copy of the listener until it calls `exec`.
    let _ = TcpStream::from(OwnedFd::from(vacant)).shutdown(Shutdown::Both);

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
    let (client, traffic) = (cluster.client().await, Traffic::start_light(&cluster).await);
    // At that rate this takes minutes to move, so a drain stays under way.
    give_each_shard_eight_mebibytes(&cluster, &client).await;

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
    cluster.prepare_to_grow(third);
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
    let mut frozen = cluster.begin("consume frozen -n 2");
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
async fn a_newcomer_that_a_stale_node_takes_for_a_removed_one_joins_as_new() {
    let mut cluster = Cluster::start(5);
    let (removed, stale) = (NodeId(4), NodeId(5));
    cluster.run("node drain 4").await.ok();
    cluster.run("node drain 5").await.ok();
    cluster.until_even(3).await;
    cluster.kill(stale).unwrap();
    cluster.run("node remove 4").await.ok();
    cluster.until_stopped_as_removed(removed).await;

    (1..=3).for_each(|node| cluster.pause(NodeId(node)).unwrap());
    cluster.start_node(stale).unwrap();
    disk::wipe(&cluster.folder(removed)).unwrap();
    let _newcomer =
        Running::start(cluster.command(removed).arg(format!("--join={}", cluster.address(stale))));
    assert_eq!(cluster.status(removed).await.node, removed.0);
    (1..=3).for_each(|node| cluster.resume(NodeId(node)).unwrap());
    assert_eq!(until_serving(cluster.address(removed)).await, 6);
    cluster.until_even(4).await;
}
