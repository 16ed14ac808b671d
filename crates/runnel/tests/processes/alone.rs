//! A node that is its cluster's only member, and disks from when it was.

use std::path::PathBuf;

use runnel_bench::cluster::probe::probe;
use runnel_bench::cluster::{disk, free_addresses};
use runnel_client::Client;

use crate::harness::backups::back_up;
use crate::harness::disasters::*;
use crate::harness::program::{Running, run, runnel};
use crate::harness::*;

/// Gives the single node `--join`, copies its folder, and lets it serve again.
fn copy_while_alone(cluster: &mut Cluster) -> PathBuf {
    cluster.prepare_to_grow(A);
    cluster.kill(A).unwrap();
    let copy = copy_folder(cluster, A);
    cluster.start_node(A).unwrap();
    cluster.vouch(A);
    copy
}

#[tokio::test(flavor = "multi_thread")]
async fn a_single_node_with_join_serves_unaided_only_with_alone_and_then_admits_nobody() {
    let (mut cluster, client, mut ledger) = set(1, 2).await;
    cluster.switch_to_join(A, PATIENCE).unwrap();
    assert!(cluster.until_waiting(A).await.contains("runnel node vouch"));
    cluster.kill(A).unwrap();

    let alone = Running::start(cluster.command(A).arg("--alone"));
    ledger.write(&client).await;
    cluster.add_node().unwrap();
    let says_why =
        async || cluster.status(A).await.joiners.iter().any(|it| it.remedy.contains("without --alone"));
    until("it says why the newcomer waits", says_why).await;
    throughout(QUIET, async || assert_eq!(client.describe().await.unwrap().members.len(), 1)).await;

    drop(alone);
    cluster.start_node(A).unwrap();
    cluster.vouch(A);
    until_serving(cluster.address(B)).await;
    ledger.verify(&client).await;
    cluster.stop(A, PATIENCE).unwrap();
    run(cluster.command(A).arg("--alone")).await.failed(1, "can't run --alone");
}

/// Grows a single node to three, kills it, and rolls its disk back to when the cluster had `members`.
pub async fn grow_and_roll_back(members: usize) -> (Cluster, Client, Ledger) {
    let (mut cluster, client, mut ledger) = set(1, 2).await;
    cluster.prepare_to_grow(A);
    let mut copy = None;
    for count in 1..3 {
        if count == members {
            cluster.kill(A).unwrap();
            copy = Some(copy_folder(&cluster, A));
            cluster.start_node(A).unwrap();
            if count == 1 {
                cluster.vouch(A);
            }
        }
        cluster.add_node().unwrap();
        let has_joined = async || client.describe().await.is_ok_and(|it| it.members.len() > count);
        until("the new node has joined", has_joined).await;
        operate(&cluster, "cluster wait --allow-small").await.ok();
    }
    ledger.write(&client).await;

    cluster.kill(A).unwrap();
    disk::copy(&copy.unwrap(), &cluster.folder(A)).unwrap();
    (cluster, client, ledger)
}

/// Starts such a disk beside the other two nodes, and gives its node's log.
async fn roll_back_to_before_growth(members: usize) -> String {
    let (mut cluster, client, ledger) = grow_and_roll_back(members).await;
    cluster.start_node(A).unwrap();
    until("the old disk is set aside", async || cluster.folder(A).join("set-aside/1").exists()).await;
    until_healthy(&cluster, 3).await;
    ledger.verify(&client).await;
    std::fs::read_to_string(cluster.log(A)).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_when_its_node_was_alone_is_rebuilt_before_it_serves() {
    let log = roll_back_to_before_growth(1).await;
    let (before, _) = log.split_once("when its node was alone").unwrap();
    assert!(
        !before.rsplit_once("recovered").unwrap().1.contains("serving"),
        "the old disk has served: {log}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_when_there_were_two_nodes_is_rebuilt() {
    roll_back_to_before_growth(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_when_its_node_was_alone_stops_if_it_hears_that_the_node_has_been_removed() {
    let (mut cluster, client, _) = set(1, 2).await;
    let copy = copy_while_alone(&mut cluster);
    (0..3).for_each(|_| _ = cluster.add_node().unwrap());
    until("three have joined", async || client.describe().await.is_ok_and(|it| it.members.len() == 4)).await;
    operate(&cluster, "cluster wait").await.ok();
    operate(&cluster, "node remove 1").await.ok();
    cluster.until_stopped_as_removed(A).await;
    operate(&cluster, "cluster wait").await.ok();

    let words = format!("serve --listen {} --join {}", cluster.address(A), cluster.address(B));
    run(runnel(&words).arg("--data").arg(&copy)).await.failed(REMOVED, "has been removed");
    cluster.kill_all();
    run(runnel(&words).arg("--data").arg(&copy)).await.failed(REMOVED, "has been removed");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_when_its_node_was_alone_never_serves_once_it_has_heard_of_a_second_node() {
    let (mut cluster, client, mut ledger) = set(1, 2).await;
    let copy = copy_while_alone(&mut cluster);
    cluster.add_node().unwrap();
    until("the second has joined", async || client.describe().await.is_ok_and(|it| it.members.len() == 2))
        .await;
    operate(&cluster, "cluster wait --allow-small").await.ok();
    ledger.write(&client).await;

    // A sound disk may have such an identity too, since that file is saved after the log.
    cluster.kill(A).unwrap();
    std::fs::copy(copy.join("identity"), cluster.folder(A).join("identity")).unwrap();
    cluster.start_node(A).unwrap();
    ledger.write(&client).await;
    ledger.verify(&client).await;
    assert!(!cluster.folder(A).join("irreplaceable").exists(), "a later repair would get no room");

    cluster.kill(A).unwrap();
    disk::copy(&copy, &cluster.folder(A)).unwrap();
    let words = format!("serve --listen {} --join {}", cluster.address(A), cluster.address(B));
    let ended = run(runnel(&words).arg("--data").arg(cluster.folder(A))).await.failed(1, "can't be rebuilt");
    assert!(!ended.stderr.contains("serving"), "the old disk has served: {}", ended.stderr);

    cluster.kill(B).unwrap();
    cluster.start_node(A).unwrap();
    assert!(cluster.until_waiting(A).await.contains("may be from before the cluster grew"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_a_salvage_left_alone_never_serves_once_it_has_heard_of_a_second_node() {
    let (mut cluster, client, mut ledger) = set(3, 2).await;
    cluster.switch_to_join(A, PATIENCE).unwrap();
    operate(&cluster, "cluster wait").await.ok();
    let identity = cluster.folder(A).join("identity");
    let before = std::fs::read(&identity).unwrap();
    [B, C].into_iter().for_each(|node| cluster.kill(node).unwrap());
    salvage(&cluster, &[B, C]).await;
    until("A has noted that it is alone", async || std::fs::read(&identity).unwrap() != before).await;
    cluster.kill(A).unwrap();
    let copy = copy_folder(&cluster, A);
    cluster.start_node(A).unwrap();
    cluster.vouch(A);
    let address = free_addresses(1).unwrap()[0];
    let mut join = runnel(&format!("serve --listen {address} --join {}", cluster.address(A)));
    let second = Running::start(join.arg("--data").arg(cluster.root().join("second")));
    until("the second has joined", async || client.describe().await.is_ok_and(|it| it.members.len() == 2))
        .await;
    operate(&cluster, "cluster wait --allow-small").await.ok();
    ledger.write(&client).await;

    // A sound disk may have such an identity too, since that file is saved after the log.
    cluster.kill(A).unwrap();
    std::fs::copy(copy.join("identity"), &identity).unwrap();
    cluster.start_node(A).unwrap();
    ledger.write(&client).await;
    ledger.verify(&client).await;

    cluster.kill(A).unwrap();
    disk::copy(&copy, &cluster.folder(A)).unwrap();
    let words = format!("serve --listen {} --join {address}", cluster.address(A));
    let ended = run(runnel(&words).arg("--data").arg(cluster.folder(A))).await.failed(1, "can't be rebuilt");
    assert!(!ended.stderr.contains("serving"), "the old disk has served: {}", ended.stderr);

    drop(second);
    cluster.start_node(A).unwrap();
    assert!(cluster.until_waiting(A).await.contains("may be from before the cluster grew"));
}

/// Vouches for the disk that A had when it was alone, in a cluster that has grown to `members`. It then starts more often and
/// changes its description more often than the cluster has done. The ledger has what the cluster had acknowledged.
async fn overtake_alone(members: usize) -> (Cluster, Ledger) {
    let (mut cluster, client, mut ledger) = set(1, 2).await;
    let backup = copy_while_alone(&mut cluster);
    (1..members).for_each(|_| _ = cluster.add_node().unwrap());
    until("all have joined", async || client.describe().await.is_ok_and(|it| it.members.len() == members))
        .await;
    operate(&cluster, "cluster wait --allow-small").await.ok();
    ledger.write(&client).await;
    let version = client.describe().await.unwrap().version;
    drop(client);

    cluster.kill_all();
    disk::copy(&backup, &cluster.folder(A)).unwrap();
    for start in 0..3 {
        cluster.kill_all();
        cluster.start_node(A).unwrap();
        cluster.vouch(A);
        let client = client_of(&cluster, A);
        for number in 0..version {
            client.create_topic(topic(&format!("restored-{start}-{number}"))).await.unwrap();
        }
    }
    (cluster, ledger)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_disk_that_has_overtaken_its_cluster_gives_way_and_is_kept() {
    let (mut cluster, ledger) = overtake_alone(3).await;
    cluster.kill(A).unwrap();
    [A, B, C].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    let is_kept = async || cluster.folder(A).join("set-aside/1/irreplaceable").exists();
    until("the lone disk is set aside for good", is_kept).await;
    until_healthy(&cluster, 3).await;
    ledger.verify(&cluster.client().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_disk_that_has_overtaken_its_cluster_and_still_serves_displaces_nothing() {
    let (mut cluster, ledger) = overtake_alone(3).await;
    [B, C].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    let exited = until_some("a node stops", async || cluster.exited().unwrap().pop()).await;
    assert_eq!((exited.0, exited.1.code()), (A, Some(REMOVED)));
    assert!(cluster.folder(A).join("index").exists());

    disk::wipe(&cluster.folder(A)).unwrap();
    cluster.start_node(A).unwrap();
    until_healthy(&cluster, 3).await;
    ledger.verify(&cluster.client().await).await;
    assert!(!operate(&cluster, "topic list").await.ok().contains("restored"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_disk_that_has_overtaken_its_cluster_of_two_never_serves_beside_the_second_node() {
    let (mut cluster, _) = overtake_alone(2).await;
    cluster.kill(A).unwrap();
    cluster.start_node(B).unwrap();
    for _ in 0..2 {
        let words = format!("serve --listen {} --join {}", cluster.address(A), cluster.address(B));
        cluster.until_waiting(B).await;
        let ended = run(runnel(&words).arg("--data").arg(cluster.folder(A))).await;
        let ended = ended.failed(1, "it is from before node 2 joined");
        assert!(!ended.stderr.contains("serving"), "the old disk has served: {}", ended.stderr);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_when_its_node_was_alone_acknowledges_nothing_while_the_others_are_away() {
    let (mut cluster, client, ledger) = grow_and_roll_back(1).await;
    cluster.kill_all();
    cluster.start_node(A).unwrap();
    cluster.until_waiting(A).await;
    let sent = client_of(&cluster, A).with_deadline(5 * QUIET).send("chat", "lost").await;
    assert!(sent.is_err(), "the old disk has acknowledged a send");

    [B, C].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    // Until then the node may close its connections.
    until("the old disk is set aside", async || cluster.folder(A).join("set-aside/1").exists()).await;
    until_healthy(&cluster, 3).await;
    ledger.verify(&client).await;
}

/// An operator vouches for a disk from before the cluster grew, while the others are down. It then takes a message.
async fn serve_an_old_disk() -> Cluster {
    let (mut cluster, _, _) = grow_and_roll_back(1).await;
    cluster.kill_all();
    cluster.start_node(A).unwrap();
    cluster.vouch(A);
    client_of(&cluster, A).send("only", "precious").await.unwrap();
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_is_contradicted_while_it_serves_stops_and_keeps_its_data() {
    let mut cluster = serve_an_old_disk().await;
    [B, C].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    let exited = until_some("a node stops", async || cluster.exited().unwrap().pop()).await;
    assert_eq!((exited.0, exited.1.code()), (A, Some(REMOVED)));

    cluster.kill_all();
    assert_superseded(&cluster, A, &cluster.folder(A)).await;
    let archive = cluster.root().join("archive");
    back_up(&archive, &[cluster.folder(A)]).await.ok();
    cluster.restore(&archive, "").await;
    cluster.start_all();
    assert!(operate(&cluster, "read only").await.ok().contains("precious"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_has_served_alone_is_never_deleted() {
    let mut cluster = serve_an_old_disk().await;
    cluster.kill_all();
    [A, B, C].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    let says_so = async || std::fs::read_to_string(cluster.log(A)).unwrap().contains("only copy");
    until("the node says that it keeps the data", says_so).await;
    assert!(cluster.folder(A).join("set-aside/1/index").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_single_nodes_copy_that_has_heard_of_a_second_node_is_restored_by_the_command() {
    let (mut cluster, client, mut ledger) = set(1, 2).await;
    let copy = copy_while_alone(&mut cluster);
    cluster.join().await;
    operate(&cluster, "cluster wait --allow-small").await.ok();
    client.create_topic(topic("later")).await.unwrap();
    cluster.kill(A).unwrap();
    disk::copy(&copy, &cluster.folder(A)).unwrap();
    let ended = run(&mut cluster.command(A)).await.failed(1, "can't be rebuilt");
    // The other node has everything, so the advice that keeps it must come before the one that gives it up.
    let advice = ["cluster salvage --lost", "give up everything", "restore"].map(|it| ended.stderr.find(it));
    assert!(advice[0].is_some() && advice.is_sorted(), "{}", ended.stderr);

    // The folder has been started beside the second node, which must leave no trace in what is restored from it.
    let archive = cluster.root().join("archive");
    back_up(&archive, &[cluster.folder(A)]).await.ok();
    cluster.restore(&archive, "").await;
    cluster.start_all();
    let client = cluster.client().await;
    ledger.verify(&client).await;
    ledger.write(&client).await;
    assert!(!operate(&cluster, "topic list").await.ok().contains("later"));
    assert_eq!(probe(cluster.address(B)).unwrap().cluster.unwrap().members.len(), 2);
}
