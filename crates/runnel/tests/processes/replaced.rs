//! What a restore leaves behind: machines that come back, and clients that are still running.

use std::path::{Path, PathBuf};
use std::time::Instant;

use runnel_bench::cluster::probe::probe;
use runnel_bench::cluster::{disk, free_addresses};
use runnel_client::{Client, Code, NodeId};

use crate::alone::grow_and_roll_back;
use crate::harness::backups::REPLACE;
use crate::harness::backups::{back_up, restore_node};
use crate::harness::disasters::*;
use crate::harness::program::{Running, run, runnel};
use crate::harness::*;

/// Stops the nodes, and backs them up into an archive of that name.
async fn stop_and_back_up(cluster: &mut Cluster, name: &str) -> PathBuf {
    cluster.nodes().for_each(|node| assert!(cluster.stop(node, PATIENCE).unwrap().success()));
    let archive = cluster.root().join(name);
    back_up(&archive, &cluster.folders()).await.ok();
    archive
}

/// Makes a plan for all nodes, and restores and starts only these.
async fn restore_only(cluster: &mut Cluster, archive: &Path, flags: &str, nodes: &[NodeId]) -> String {
    nodes.iter().for_each(|&node| cluster.kill(node).unwrap());
    let plan = cluster.plan_restore(archive, flags).await.ok();
    for &node in nodes {
        disk::wipe(&cluster.folder(node)).unwrap();
        restore_node(archive, &plan, &cluster.address(node).to_string(), &cluster.folder(node)).await.ok();
        cluster.start_node(node).unwrap();
    }
    plan.trim().into()
}

async fn vouch_for_waiting(cluster: &Cluster, nodes: &[NodeId]) {
    for &node in nodes {
        assert!(cluster.until_waiting(node).await.contains("runnel node vouch"));
        cluster.vouch(node);
    }
}

/// Waits until just these nodes have stopped for good, and have kept their data.
async fn until_superseded(cluster: &mut Cluster, nodes: &[NodeId]) {
    let mut ended = Vec::new();
    until("the old machines have stopped", async || {
        ended.extend(cluster.exited().unwrap().into_iter().map(|(node, status)| (node, status.code())));
        ended.len() >= nodes.len()
    })
    .await;
    ended.sort();
    assert_eq!(ended, Vec::from_iter(nodes.iter().map(|&node| (node, Some(REMOVED)))));
    assert!(nodes.iter().all(|&node| cluster.folder(node).join("superseded").exists()));
    assert!(cluster.folders().iter().all(|folder| !folder.join("set-aside").exists()));
}

async fn assert_nothing_later(cluster: &Cluster) {
    assert!(!operate(cluster, "topic list").await.ok().contains("later"));
}

/// Restores A and B from a backup, and writes to them. C is away as `lose` leaves it, three starts after the backup.
async fn restore_without_c<E: std::fmt::Debug>(
    lose: impl Fn(&mut Cluster, NodeId) -> Result<(), E>,
) -> (Cluster, Client, Ledger) {
    let (mut cluster, _, mut ledger) = set(3, 2).await;
    let archive = stop_and_back_up(&mut cluster, "archive").await;
    for run in 0..3 {
        cluster.kill_all();
        cluster.start_all();
        operate(&cluster, &format!("topic create later-{run}")).await.ok();
    }
    lose(&mut cluster, C).unwrap();
    restore_only(&mut cluster, &archive, "", &[A, B]).await;
    vouch_for_waiting(&cluster, &[A, B]).await;
    let client = cluster.client().await;
    ledger.verify(&client).await;
    ledger.write(&client).await;
    (cluster, client, ledger)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_missed_a_restore_stops_and_harms_no_restored_disk() {
    let (mut cluster, client, mut ledger) = restore_without_c(|cluster, node| cluster.kill(node)).await;
    assert_superseded(&cluster, C, &cluster.folder(C)).await;
    ledger.verify(&client).await;
    assert_nothing_later(&cluster).await;

    // It stays stopped when there is nobody to show it why.
    cluster.kill_all();
    assert_superseded(&cluster, C, &cluster.folder(C)).await;
    disk::wipe(&cluster.folder(C)).unwrap();
    cluster.start_all();
    ledger.write(&client).await;
    cluster.led_by(C, async || ledger.verify(&client).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_missed_a_restore_harms_no_restored_node_that_is_starting() {
    let (mut cluster, client, ledger) = restore_without_c(|cluster, node| cluster.kill(node)).await;
    cluster.kill_all();
    cluster.start_node(C).unwrap();
    // A vouch does not let it in either.
    vouch_for_waiting(&cluster, &[C]).await;
    cluster.start_node(A).unwrap();
    until_superseded(&mut cluster, &[C]).await;

    cluster.start_node(B).unwrap();
    [A, B].into_iter().for_each(|node| cluster.vouch(node));
    ledger.verify(&client).await;
    assert_nothing_later(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_was_frozen_during_a_restore_stops_when_it_wakes() {
    let (mut cluster, client, mut ledger) = restore_without_c(|cluster, node| cluster.pause(node)).await;
    cluster.resume(C).unwrap();
    until_superseded(&mut cluster, &[C]).await;
    ledger.write(&client).await;
    ledger.verify(&client).await;
    assert_nothing_later(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_missed_a_restore_and_has_lost_its_log_deletes_no_restored_topic() {
    let (mut cluster, client, ledger) = set(3, 2).await;
    client.create_topic(topic("restored")).await.unwrap();
    operate(&cluster, "send order precious --topic restored").await.ok();
    let archive = stop_and_back_up(&mut cluster, "archive").await;
    cluster.start_all();
    client.delete_topic("restored").await.unwrap();
    let plan = cluster.plan_restore(&archive, "").await.ok();
    // A change of members puts the description into the identity file, beside the log.
    let identity = cluster.folder(C).join("identity");
    let before = std::fs::read(&identity).unwrap();
    cluster.add_node().unwrap();
    until("C has noted the new member", async || std::fs::read(&identity).unwrap() != before).await;
    cluster.kill_all();

    for node in [A, B] {
        disk::wipe(&cluster.folder(node)).unwrap();
        restore_node(&archive, &plan, &cluster.address(node).to_string(), &cluster.folder(node)).await.ok();
        cluster.start_node(node).unwrap();
    }
    vouch_for_waiting(&cluster, &[A, B]).await;
    let client = cluster.client().await;
    for segment in std::fs::read_dir(cluster.folder(C).join("log")).unwrap() {
        std::fs::write(segment.unwrap().path(), "damaged").unwrap();
    }
    let returned = Running::start(&mut cluster.command(C));
    // Without the id, a new client keeps to the first cluster that answers, which can be C's.
    let read = format!("read order --topic restored --cluster {}", plan.trim());
    let has_stopped = async || {
        assert!(operate(&cluster, &read).await.ok().contains("precious"));
        cluster.folder(C).join("superseded").exists()
    };
    until("it has stopped for good", has_stopped).await;
    returned.end().await.failed(REMOVED, "a restore has replaced");
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_restored_node_that_has_never_served_stops_two_old_machines_that_are_serving() {
    let (mut cluster, client, ledger) = set(3, 2).await;
    let archive = stop_and_back_up(&mut cluster, "archive").await;
    cluster.start_all();
    client.create_topic(topic("later")).await.unwrap();

    let plan = restore_only(&mut cluster, &archive, "", &[A]).await;
    until_superseded(&mut cluster, &[B, C]).await;
    for node in [B, C] {
        disk::wipe(&cluster.folder(node)).unwrap();
        restore_node(&archive, &plan, &cluster.address(node).to_string(), &cluster.folder(node)).await.ok();
        cluster.start_node(node).unwrap();
    }
    ledger.verify(&cluster.client().await).await;
    assert_nothing_later(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_restore_wins_whether_its_backup_is_older_or_newer() {
    let (mut cluster, client, _) = set(5, 2).await;
    let archive = stop_and_back_up(&mut cluster, "archive").await;
    let [restored, missing] = [&[A, B, C][..], &[NodeId(4), NodeId(5)]];
    cluster.start_all();
    client.send("newer", "hello").await.unwrap();
    let name = |ended: String| format!("--backup {}", ended.split_whitespace().nth(1).unwrap());
    cluster.kill_all();
    let newer = name(back_up(&archive, &cluster.folders()).await.ok());
    let names = std::fs::read_dir(archive.join("backups")).unwrap().map(|it| it.unwrap().file_name());
    let older = format!("--undelete --backup {}", names.min().unwrap().to_str().unwrap());

    for (first, last, has_newer) in [(&older, &newer, true), (&newer, &older, false)] {
        cluster.restore(&archive, first).await;
        cluster.start_all();
        operate(&cluster, "topic create later").await.ok();
        cluster.kill_all();
        restore_only(&mut cluster, &archive, last, restored).await;
        missing.iter().for_each(|&node| cluster.start_node(node).unwrap());
        until_superseded(&mut cluster, missing).await;
        for &node in missing {
            disk::wipe(&cluster.folder(node)).unwrap();
            cluster.start_node(node).unwrap();
        }
        restored.iter().for_each(|&node| cluster.vouch(node));
        assert_nothing_later(&cluster).await;
        assert_eq!(exists(&cluster.client().await, "newer").await, has_newer);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn three_nodes_are_restored_from_a_snapshot_of_one_and_that_machine_stops_when_it_returns() {
    let (mut cluster, client, mut ledger) = set(3, 4).await;
    let traffic = Traffic::start(&cluster).await;
    cluster.pause(B).unwrap();
    let snapshot = copy_folder(&cluster, B);
    cluster.resume(B).unwrap();
    traffic.finish().await;
    let later = client.send("later", "than the snapshot").await.unwrap();
    cluster.kill_all();
    let own_disk = cluster.root().join("own");
    disk::copy(&cluster.folder(B), &own_disk).unwrap();

    let archive = cluster.root().join("archive");
    back_up(&archive, &[snapshot]).await.failed(1, "may be behind");
    cluster.restore(&archive, "--accept-data-loss").await;
    cluster.start_all();
    let client = cluster.client().await;
    ledger.verify(&client).await;
    assert!(!exists(&client, "later").await);
    assert!(client.send("later", "again").await.unwrap() > later);
    until_healthy(&cluster, 3).await;
    ledger.write(&client).await;
    cluster.kill(B).unwrap();
    assert_superseded(&cluster, B, &own_disk).await;
    ledger.verify(&client).await;
}

/// Restores the backup that A had when it was alone, as a single node, while B and C of its first growth are frozen.
async fn restore_a_single_node() -> (Cluster, Client, Ledger) {
    let (mut cluster, _, _) = grow_and_roll_back(1).await;
    [B, C].into_iter().for_each(|node| cluster.pause(node).unwrap());
    let archive = cluster.root().join("archive");
    back_up(&archive, &[cluster.folder(A)]).await.ok();
    disk::wipe(&cluster.folder(A)).unwrap();
    let mut restore = runnel(&format!("restore {REPLACE} --address {} --from", cluster.address(A)));
    run(restore.arg(&archive).arg("--data").arg(cluster.folder(A))).await.ok();
    cluster.start_node(A).unwrap();
    cluster.vouch(A);
    let client = client_of(&cluster, A);
    let mut ledger = Ledger::new(&client, "restored").await;
    ledger.write(&client).await;
    (cluster, client, ledger)
}

#[tokio::test(flavor = "multi_thread")]
async fn machines_that_missed_the_restore_of_a_single_node_are_recognised() {
    let (mut cluster, client, ledger) = restore_a_single_node().await;
    [B, C].into_iter().for_each(|node| cluster.resume(node).unwrap());
    until_superseded(&mut cluster, &[B, C]).await;
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn machines_of_a_first_growth_stop_although_they_reach_only_the_restored_node() {
    let (mut cluster, client, mut ledger) = restore_a_single_node().await;
    let address = free_addresses(1).unwrap()[0];
    let mut join = runnel(&format!("serve --listen {address} --join {}", cluster.address(A)));
    let _second = Running::start(join.arg("--data").arg(cluster.root().join("second")));
    assert_eq!(until_serving(address).await, B.0);
    ledger.write(&client).await;

    [B, C].into_iter().for_each(|node| cluster.resume(node).unwrap());
    until_superseded(&mut cluster, &[B, C]).await;
    ledger.write(&client).await;
    ledger.verify(&client).await;
}

/// Restores A, and freezes it. B is an old machine that is running, and C has an empty folder.
async fn leave_an_old_machine_beside_an_empty_one() -> (Cluster, String) {
    let (mut cluster, _, _) = set(3, 2).await;
    let archive = stop_and_back_up(&mut cluster, "archive").await;
    let plan = restore_only(&mut cluster, &archive, "", &[A]).await;
    cluster.until_waiting(A).await;
    cluster.kill(A).unwrap();
    disk::wipe(&cluster.folder(C)).unwrap();
    cluster.start_node(B).unwrap();
    (cluster, plan)
}

async fn until_in_cluster(cluster: &Cluster, node: NodeId, id: &str) {
    let id_of = || Some(format!("{:016x}", probe(cluster.address(node)).ok()?.cluster?.id));
    until("it is in that cluster", async || id_of().is_some_and(|own| own == id)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_node_that_has_heard_of_the_old_cluster_first_goes_over_to_the_restored_one() {
    let (mut cluster, plan) = leave_an_old_machine_beside_an_empty_one().await;
    cluster.start_node(C).unwrap();
    let old = cluster.description().await.id;
    until_in_cluster(&cluster, C, &format!("{old:016x}")).await;
    cluster.start_node(A).unwrap();
    until_in_cluster(&cluster, C, &plan).await;
    until_superseded(&mut cluster, &[B]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn streams_and_the_console_follow_their_empty_node_from_the_old_cluster_to_the_restored_one() {
    let (mut cluster, plan) = leave_an_old_machine_beside_an_empty_one().await;
    let http = free_addresses(1).unwrap()[0];
    let _empty = Running::start(cluster.command(C).arg(format!("--http={http}")));
    let old = cluster.description().await.id;
    until_in_cluster(&cluster, C, &format!("{old:016x}")).await;
    // The first request of each kind makes its client, whatever the answer is.
    let routes = ["POST /v1/topics/default/chat", "GET /api/channel?topic=default&name=chat"];
    let headers = [("content-type", "text/plain"), ("runnel-console", "1")];
    let ask = |route| web::request(http, route, &headers, "hello");
    for route in routes {
        drop(ask(route));
    }

    cluster.start_node(A).unwrap();
    until_in_cluster(&cluster, C, &plan).await;
    until_superseded(&mut cluster, &[B]).await;
    disk::wipe(&cluster.folder(B)).unwrap();
    let (archive, address) = (cluster.root().join("archive"), cluster.address(B).to_string());
    restore_node(&archive, &plan, &address, &cluster.folder(B)).await.ok();
    cluster.start_node(B).unwrap();
    [A, B].into_iter().for_each(|node| cluster.vouch(node));
    cluster.client().await.send("other", "the restored cluster serves").await.unwrap();
    for route in routes {
        until(route, async || ask(route).is_ok_and(|answer| answer.status < 300)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_given_its_clusters_id_joins_founds_and_starts_no_other() {
    let (mut cluster, plan) = leave_an_old_machine_beside_an_empty_one().await;
    let join = format!("--join={}", cluster.servers());
    let _empty = Running::start(cluster.command(C).args([&join, "--cluster", &plan]));
    cluster.until_waiting(B).await;
    throughout(3 * QUIET, async || assert!(probe(cluster.address(C)).is_err())).await;
    let init = format!("cluster init --servers {}", cluster.address(C));
    run(&mut runnel(&init)).await.failed(REFUSED, "joins no other cluster");

    cluster.kill(B).unwrap();
    run(cluster.command(B).env("RUNNEL_CLUSTER", &plan)).await.failed(1, &format!("--cluster is {plan}"));
    run(cluster.command(B).args(["--cluster", "12"])).await.failed(1, "16 hexadecimal digits");
    let mut alone = runnel(&format!("serve --listen {} --cluster {plan} --data", cluster.address(B)));
    run(alone.arg(cluster.root().join("unmounted"))).await.failed(1, "the data folder is empty");

    cluster.start_node(A).unwrap();
    until_in_cluster(&cluster, C, &plan).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_of_a_replaced_cluster_ends_at_once() {
    let (mut cluster, client, _) = set(3, 2).await;
    let old_id = client.ready().await.unwrap().id;
    let mut hold = client.attach("held").await.unwrap();
    let archive = stop_and_back_up(&mut cluster, "archive").await;
    cluster.restore(&archive, "").await;
    let waiting = client.send("stale", "hello");
    cluster.start_all();

    let began = Instant::now();
    assert_eq!(waiting.await.unwrap_err().error().code(), Code::WrongCluster);
    assert_eq!(in_time("the hold ends", hold.next()).await.unwrap_err().code(), Code::WrongCluster);
    assert_refused(client.send("other", "hello").await, Code::WrongCluster);
    assert!(began.elapsed() < PATIENCE / 2, "it has waited for its deadline");
    let told = operate(&cluster, &format!("send stale hello --cluster {old_id:016x}")).await;
    told.failed(REFUSED, "a restore has replaced");
    assert!(!exists(&cluster.client().await, "stale").await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_is_given_an_id_speaks_to_no_other_cluster_and_passes_over_its_nodes() {
    let (cluster, client, _) = set(1, 1).await;
    let id = client.ready().await.unwrap().id;
    let other = tempfile::tempdir().unwrap();
    let address = free_addresses(1).unwrap()[0];
    let _other =
        Running::start(runnel(&format!("serve --listen {address} --shards 1 --data")).arg(other.path()));
    found(address).await;
    until_serving(address).await;

    let builder = || cluster.builder().cluster_id(id).deadline(PATIENCE);
    let astray = builder().servers([address.to_string()]).build().unwrap();
    assert_refused(astray.send("chat", "hello").await, Code::WrongCluster);
    for _ in 0..4 {
        let client = builder().servers([address.to_string(), cluster.servers()]).build().unwrap();
        assert_eq!(client.ready().await.unwrap().id, id);
    }
    let mut send = runnel(&format!("send chat hello --servers {address}"));
    run(send.env("RUNNEL_CLUSTER", format!("{id:016x}"))).await.failed(REFUSED, "belongs to another cluster");
}
