//! `runnel serve`: its settings, its signals, and the mistakes that it refuses to start with.

use std::fs;
use std::net::{SocketAddr, TcpListener};

use runnel_bench::cluster::probe::Survey;
use runnel_bench::cluster::{LocalCluster, Options, disk, free_addresses};
use runnel_client::NodeId;
use rustix::process::Signal;

use crate::harness::program::{RUNNEL, Running, run, runnel};
use crate::harness::*;

/// Waits for a lone node, and counts its shards without the control group.
async fn shards_at(address: SocketAddr) -> usize {
    let whole = async || Some(Survey::take(&[address])).filter(|survey| survey.unready().is_none());
    until_some("the node serves", whole).await.cluster().unwrap().shards.len() - 1
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flag_wins_over_the_environment_and_that_over_the_file() {
    let _turn = Turn::wait();
    let root = tempfile::tempdir().unwrap();
    let [in_file, in_environment, in_flag] = free_addresses(3).unwrap().try_into().unwrap();
    let file = root.path().join("node.toml");
    let settings =
        format!("listen = '{in_file}'\ndata = 'beside-the-file'\nshards = 2\ncache_bytes = '64MiB'");
    fs::write(&file, settings).unwrap();

    let mut command = runnel(&format!("serve --listen {in_flag}"));
    command
        .env("RUNNEL_CONFIG", &file)
        .env("RUNNEL_LISTEN", in_environment.to_string())
        .env("RUNNEL_SHARDS", "3");
    let node = Running::start(&mut command);
    found(in_flag).await;
    assert_eq!(shards_at(in_flag).await, 3);
    assert!(root.path().join("beside-the-file/log").is_dir());
    node.signal(Signal::HUP);
    assert_eq!(shards_at(in_flag).await, 3);
    node.signal(Signal::INT);
    assert_eq!(node.end().await.ok(), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_settings_are_named() {
    let root = tempfile::tempdir().unwrap();
    let serve = async |words: &str| run(runnel(&format!("serve {words}")).current_dir(&root)).await;
    fs::write(root.path().join("typo.toml"), "data = 'node'\ncache = 5").unwrap();
    serve("--config typo.toml").await.failed(1, "unknown field `cache`");
    serve("--config missing.toml").await.failed(1, "missing.toml");
    serve("").await.failed(1, "--data");
    serve("--data node --cache-bytes plenty").await.failed(2, "--cache-bytes");
    serve("--data node --shards 0").await.failed(2, "--shards");
    serve("--data node --listen nonsense").await.failed(1, "nonsense");
    let [own, first, second] = free_addresses(3).unwrap().try_into().unwrap();
    serve(&format!("--data node --listen {own} --peers {first},{second}")).await.failed(1, "peers");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_port_in_use_is_named() {
    let root = tempfile::tempdir().unwrap();
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = taken.local_addr().unwrap().to_string();
    let ended = run(runnel(&format!("serve --data node --listen {address}")).current_dir(&root)).await;
    ended.failed(1, "in use").failed(1, &address);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_locked_folder_is_left_to_its_node() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let folder = cluster.folder(NodeId(1));

    let mut second = runnel(&format!("serve --listen {}", free_addresses(1).unwrap()[0]));
    run(second.arg("--data").arg(&folder)).await.failed(1, folder.to_str().unwrap());
    let locker = fs::read_to_string(folder.join("lock")).unwrap();
    assert_eq!(locker.trim().parse().ok(), cluster.pid(NodeId(1)));
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_of_another_cluster_is_refused_and_left_intact() {
    let mut ours = Cluster::start(3);
    let (client, node) = (ours.client().await, NodeId(2));
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let mut theirs = LocalCluster::start(Options::new(RUNNEL, 3).unwrap()).unwrap();
    theirs.wait_until_ready(PATIENCE).unwrap();

    theirs.kill(node).unwrap();
    ours.kill(node).unwrap();
    let own_disk = ours.root().join("own-disk");
    disk::copy(&ours.folder(node), &own_disk).unwrap();
    disk::copy(&theirs.folder(node), &ours.folder(node)).unwrap();
    run(&mut ours.command(node)).await.failed(1, "cluster");
    ledger.verify(&client).await;

    disk::copy(&ours.folder(node), &theirs.folder(node)).unwrap();
    theirs.start_node(node).unwrap();
    theirs.wait_until_ready(PATIENCE).unwrap();
    disk::copy(&own_disk, &ours.folder(node)).unwrap();
    ours.start_node(node).unwrap();
    ours.until_whole();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_of_an_earlier_cluster_at_the_same_addresses_is_refused() {
    let mut cluster = Cluster::start(3);
    let (node, earlier_disk) = (NodeId(2), cluster.root().join("earlier-disk"));
    cluster.kill_all();
    disk::copy(&cluster.folder(node), &earlier_disk).unwrap();
    cluster.nodes().for_each(|node| disk::wipe(&cluster.folder(node)).unwrap());
    cluster.forget_cluster();
    cluster.start_all();
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;

    cluster.kill(node).unwrap();
    disk::copy(&earlier_disk, &cluster.folder(node)).unwrap();
    run(&mut cluster.command(node)).await.failed(1, "cluster");
    ledger.write(&client).await;
    ledger.verify(&client).await;
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn beyond_loopback_a_node_must_be_secured_or_be_told_that_it_need_not() {
    crate::harness::isolation::isolated(async |_| {
        let root = tempfile::tempdir().unwrap();
        let serve = |words: &str| {
            let mut command = runnel(&format!("serve --data node --shards 2 {words}"));
            command.current_dir(&root);
            command
        };
        for listen in ["0.0.0.0:7400", "[::]:7400", "192.0.2.1:7400"] {
            run(&mut serve(&format!("--listen {listen}"))).await.failed(1, "--insecure");
        }
        for no in ["", "0", "false", "false\r"] {
            run(serve("--listen 0.0.0.0:7400").env("RUNNEL_INSECURE", no)).await.failed(1, "--insecure");
        }
        for variable in ["RUNNEL_INSECURE", "RUNNEL_ALONE"] {
            run(serve("--listen 0.0.0.0:7400").env(variable, "\"false\"")).await.failed(2, "true or false");
        }
        run(&mut serve("--http 0.0.0.0:7480")).await.failed(1, "--insecure");
        run(&mut serve("--tls-cert node.pem")).await.failed(1, "--tls-key");
        assert!(!root.path().join("node").exists());

        let open = Running::start(&mut serve("--listen 0.0.0.0:7400 --insecure"));
        found("127.0.0.1:7400").await;
        until_serving("127.0.0.1:7400".parse().unwrap()).await;
        open.signal(rustix::process::Signal::TERM);
        open.end().await.failed(0, "can read and change everything");
    })
    .await;
}
