//! The disasters of `docs/operations.md` that are beyond the promises, mended as that page says.

use std::path::PathBuf;
use std::time::Duration;

use runnel_bench::cluster::{disk, free_addresses};
use runnel_client::{Client, Code, Failure, NodeId, ShardId, Token};

use crate::harness::program::{Ended, Running, run, runnel};
use crate::harness::*;

const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const C: NodeId = NodeId(3);
const REFUSED: i32 = 3;
const REMOVED: i32 = 5;

async fn set(nodes: usize, shards: u32) -> (Cluster, Client, Ledger) {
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

async fn operate(cluster: &Cluster, words: &str) -> Ended {
    run(&mut runnel(&format!("{words} --servers {}", cluster.servers()))).await
}

/// Asks what a salvage would do, and then orders it. Gives what the operator was told.
async fn salvage(cluster: &Cluster, lost: &[NodeId]) -> String {
    let lost: String = lost.iter().map(|node| format!(" --lost {node}")).collect();
    let asked = async || {
        let told = operate(cluster, &format!("cluster salvage{lost}")).await;
        told.stderr.contains("--accept-data-loss").then_some(told)
    };
    let told = until_some("a salvage is offered", asked).await.failed(REFUSED, "nothing has been changed");
    let id = told.stderr.split_whitespace().nth_back(1).unwrap();
    let ordered = async || {
        let ended = operate(cluster, &format!("cluster salvage{lost} --accept-data-loss {id}")).await;
        (!ended.stderr.contains("was running a moment ago")).then_some(ended)
    };
    until_some("the lost nodes have been silent", ordered).await.ok();
    told.stderr
}

async fn until_healthy(cluster: &Cluster, members: usize) {
    let is_healthy = async || {
        let status = operate(cluster, "cluster status --json").await.json();
        let has_copies = |shard: &serde_json::Value| shard["serving"].as_array().unwrap().len() >= 3;
        status["healthy"] == true
            && status["nodes"].as_array().unwrap().len() == members
            && status["shards"].as_array().unwrap().iter().all(has_copies)
    };
    until("every shard has three copies", is_healthy).await;
}

fn back_up(cluster: &Cluster, node: NodeId) -> PathBuf {
    let backup = cluster.root().join(format!("backup-{node}"));
    disk::copy(&cluster.folder(node), &backup).unwrap();
    backup
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_is_restored_from_a_backup_of_its_stopped_nodes_with_one_machine_missing() {
    let (mut cluster, client, mut ledger) = set(3, 4).await;
    cluster.nodes().for_each(|node| assert!(cluster.stop(node, PATIENCE).unwrap().success()));
    let backups = [A, B, C].map(|node| back_up(&cluster, node));
    cluster.start_all();
    client.send("later", "than the backup").await.unwrap();
    cluster.kill_all();
    drop(client);

    for node in [A, B] {
        disk::copy(&backups[node.0 as usize - 1], &cluster.folder(node)).unwrap();
        cluster.start_node(node).unwrap();
    }
    for node in [A, B] {
        assert!(cluster.until_waiting(node).await.contains("runnel node vouch"));
        operate(&cluster, &format!("node vouch {}", cluster.address(node))).await.ok();
    }
    let client = cluster.client().await;
    ledger.verify(&client).await;
    assert!(!exists(&client, "later").await);

    disk::wipe(&cluster.folder(C)).unwrap();
    cluster.start_node(C).unwrap();
    cluster.until_whole();
    ledger.write(&client).await;
    cluster.led_by(C, async || ledger.verify(&client).await).await;
}

/// Restores A and B from a backup, and writes to them. C is away as `lose` leaves it, three runs after the backup.
async fn restore_without_c<E: std::fmt::Debug>(
    lose: impl Fn(&mut Cluster, NodeId) -> Result<(), E>,
) -> (Cluster, Client, Ledger) {
    let (mut cluster, client, mut ledger) = set(3, 2).await;
    drop(client);
    cluster.nodes().for_each(|node| assert!(cluster.stop(node, PATIENCE).unwrap().success()));
    let backups = [A, B].map(|node| back_up(&cluster, node));
    for run in 0..3 {
        cluster.kill_all();
        cluster.start_all();
        operate(&cluster, &format!("topic create later-{run}")).await.ok();
    }
    lose(&mut cluster, C).unwrap();
    [A, B].into_iter().for_each(|node| cluster.kill(node).unwrap());
    for (node, backup) in [A, B].into_iter().zip(&backups) {
        disk::copy(backup, &cluster.folder(node)).unwrap();
        cluster.start_node(node).unwrap();
    }
    for node in [A, B] {
        cluster.until_waiting(node).await;
        operate(&cluster, &format!("node vouch {}", cluster.address(node))).await.ok();
    }
    let client = cluster.client().await;
    ledger.write(&client).await;
    (cluster, client, ledger)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_missed_a_restore_stops_and_harms_no_restored_disk() {
    let (mut cluster, client, mut ledger) = restore_without_c(|cluster, node| cluster.kill(node)).await;
    Running::start(&mut cluster.command(C)).end().await.failed(REMOVED, "from after a backup");
    ledger.verify(&client).await;
    assert!(!operate(&cluster, "topic list").await.ok().contains("later"));

    // It stays stopped when there is nobody to show it why.
    cluster.kill_all();
    Running::start(&mut cluster.command(C)).end().await.failed(REMOVED, "from after a backup");
    disk::wipe(&cluster.folder(C)).unwrap();
    cluster.start_all();
    ledger.write(&client).await;
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_missed_a_restore_harms_no_restored_node_that_is_starting() {
    let (mut cluster, client, ledger) = restore_without_c(|cluster, node| cluster.kill(node)).await;
    cluster.kill_all();
    let returned = Running::start(&mut cluster.command(C));
    cluster.start_node(A).unwrap();
    let has_refused_c = async || {
        assert!(!cluster.folder(A).join("set-aside").exists(), "a restored disk has been set aside");
        std::fs::read_to_string(cluster.log(A)).unwrap().contains("has missed the restore")
    };
    until("A has refused C", has_refused_c).await;

    // A vouch does not let it in either.
    operate(&cluster, &format!("node vouch {}", cluster.address(C))).await.ok();
    cluster.start_node(B).unwrap();
    returned.end().await.failed(REMOVED, "from after a backup");
    for node in [A, B] {
        operate(&cluster, &format!("node vouch {}", cluster.address(node))).await.ok();
    }
    ledger.verify(&client).await;
    assert!(!operate(&cluster, "topic list").await.ok().contains("later"));
    assert!([A, B].iter().all(|&node| !cluster.folder(node).join("set-aside").exists()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_was_frozen_during_a_restore_stops_when_it_wakes() {
    let (mut cluster, client, mut ledger) = restore_without_c(|cluster, node| cluster.pause(node)).await;
    cluster.resume(C).unwrap();
    until("it has stopped for good", async || cluster.folder(C).join("undone").exists()).await;
    cluster.kill(C).unwrap();
    ledger.write(&client).await;
    ledger.verify(&client).await;
    assert!(!operate(&cluster, "topic list").await.ok().contains("later"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_missed_a_restore_and_has_lost_its_log_deletes_no_restored_topic() {
    let (mut cluster, client, ledger) = set(3, 2).await;
    client.create_topic(topic("restored")).await.unwrap();
    operate(&cluster, "send order precious --topic restored").await.ok();
    drop(client);
    cluster.nodes().for_each(|node| assert!(cluster.stop(node, PATIENCE).unwrap().success()));
    let backups = [A, B].map(|node| back_up(&cluster, node));
    cluster.start_all();
    operate(&cluster, "cluster wait").await.ok();
    cluster.client().await.delete_topic("restored").await.unwrap();
    // A change of members puts the description into the identity file, beside the log.
    let identity = cluster.folder(C).join("identity");
    let before = std::fs::read(&identity).unwrap();
    cluster.add_node().unwrap();
    until("C has noted the new member", async || std::fs::read(&identity).unwrap() != before).await;
    cluster.kill_all();

    for (node, backup) in [A, B].into_iter().zip(&backups) {
        disk::copy(backup, &cluster.folder(node)).unwrap();
        cluster.start_node(node).unwrap();
    }
    for node in [A, B] {
        cluster.until_waiting(node).await;
        operate(&cluster, &format!("node vouch {}", cluster.address(node))).await.ok();
    }
    let client = cluster.client().await;
    ledger.verify(&client).await;

    for segment in std::fs::read_dir(cluster.folder(C).join("log")).unwrap() {
        std::fs::write(segment.unwrap().path(), "damaged").unwrap();
    }
    let returned = Running::start(&mut cluster.command(C));
    let has_stopped = async || {
        assert!(operate(&cluster, "read order --topic restored").await.ok().contains("precious"));
        cluster.folder(C).join("undone").exists()
    };
    until("it has stopped for good", has_stopped).await;
    returned.end().await.failed(REMOVED, "from after a backup");
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_revives_no_lease_whose_displacement_was_lost() {
    let (mut cluster, client, _) = set(3, 1).await;
    let lease = async |client: &Client| Token(client.lease("leased", 10 * PATIENCE).await.unwrap().token);
    let displaced = lease(&client).await;
    operate(&cluster, "cluster wait").await.ok();
    cluster.kill(C).unwrap();
    lease(&client).await;
    for node in [A, B] {
        cluster.kill(node).unwrap();
        disk::wipe(&cluster.folder(node)).unwrap();
    }
    [C, A, B].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    salvage(&cluster, &[]).await;
    until_healthy(&cluster, 3).await;

    assert_refused(client.leased("leased", displaced).resume().await, Code::HoldLost);
    client.leased("leased", lease(&client).await).resume().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn three_nodes_are_restored_from_a_snapshot_of_one_that_was_running() {
    let (mut cluster, client, mut ledger) = set(3, 4).await;
    let traffic = Traffic::start(&cluster).await;
    cluster.pause(B).unwrap();
    let snapshot = back_up(&cluster, B);
    cluster.resume(B).unwrap();
    traffic.finish().await;
    let later = client.send("later", "than the snapshot").await.unwrap();

    cluster.kill_all();
    cluster.nodes().for_each(|node| disk::wipe(&cluster.folder(node)).unwrap());
    disk::copy(&snapshot, &cluster.folder(B)).unwrap();
    [B, A, C].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    assert!(salvage(&cluster, &[]).await.contains("the one copy on node 2: 1, 2, 3, 4."));

    // This client has seen terms and lives that the snapshot has not.
    ledger.verify(&client).await;
    assert!(!exists(&client, "later").await);
    assert!(client.send("later", "again").await.unwrap() > later);
    until_healthy(&cluster, 3).await;
    ledger.write(&client).await;
    cluster.kill(B).unwrap();
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_missed_the_restore_of_a_node_that_was_down_for_good_is_recognised() {
    let (mut cluster, client, mut ledger) = set(3, 2).await;
    // Nobody hears of this disk beyond its end.
    cluster.kill(A).unwrap();
    client.send("later", "than the snapshot").await.unwrap();
    cluster.kill_all();
    let old_disk = back_up(&cluster, C);

    [B, C].into_iter().for_each(|node| disk::wipe(&cluster.folder(node)).unwrap());
    [A, B, C].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    salvage(&cluster, &[]).await;
    until_healthy(&cluster, 3).await;
    ledger.write(&client).await;

    cluster.kill(C).unwrap();
    let words = format!("serve --listen {} --join {}", cluster.address(C), cluster.address(A));
    let returned = Running::start(runnel(&words).arg("--data").arg(&old_disk));
    let has_stopped = async || {
        assert!(!old_disk.join("set-aside").exists(), "the only copy of a message is about to be deleted");
        old_disk.join("undone").exists()
    };
    until("it has stopped for good", has_stopped).await;
    returned.end().await.failed(REMOVED, "from after a backup");
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_is_refused_unless_it_is_needed_and_all_is_as_the_operator_says() {
    let (mut cluster, client, mut ledger) = set(3, 4).await;
    let accept = format!("--accept-data-loss {:016x}", client.ready().await.unwrap().id);
    let salvage =
        async |cluster: &Cluster, words: &str| operate(cluster, &format!("cluster salvage {words}")).await;
    salvage(&cluster, &accept).await.failed(REFUSED, "nothing to salvage");
    salvage(&cluster, &format!("--lost 2,3 {accept}")).await.failed(REFUSED, "answers, so it is not lost");
    salvage(&cluster, &format!("--lost 9 {accept}")).await.failed(REFUSED, "has no node 9");
    cluster.kill(C).unwrap();
    salvage(&cluster, &format!("--lost 3 {accept}")).await.failed(REFUSED, "nothing to salvage");
    cluster.kill(B).unwrap();
    salvage(&cluster, &format!("--lost 3 {accept}")).await.failed(REFUSED, "node 2 at");
    salvage(&cluster, "--lost 2,3").await.failed(REFUSED, "acknowledged data may be lost");
    salvage(&cluster, "--lost 2,3 --accept-data-loss yes").await.failed(REFUSED, "nothing has been changed");

    [B, C].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    cluster.until_whole();
    ledger.write(&client).await;
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_three_goes_on_with_what_it_had_and_grows_again_and_the_lost_are_turned_away() {
    let (mut cluster, client, mut ledger) = set(3, 4).await;
    let mut hold = client.attach("held").await.unwrap();
    cluster.kill(A).unwrap();
    let missed = client.send("missed", "by the survivor").await.unwrap();
    [B, C].into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.start_node(A).unwrap();
    cluster.until_waiting(A).await;

    assert!(salvage(&cluster, &[B, C]).await.contains("ACKNOWLEDGED DATA MAY BE LOST"));
    ledger.verify(&client).await;
    assert!(!exists(&client, "missed").await);
    assert!(client.send("missed", "again").await.unwrap() > missed, "a life has been given twice");
    assert_eq!(in_time("the hold ends", hold.next()).await.unwrap_err().code(), Code::SessionForgotten);
    ledger.write(&client).await;
    cluster.restart(A).unwrap();
    ledger.verify(&client).await;

    // Together they are a majority of every shard as it was.
    for returned in [B, C].map(|node| Running::start(&mut cluster.command(node))) {
        returned.end().await.failed(REMOVED, "has been removed");
    }
    cluster.switch_to_join(A, PATIENCE).unwrap();
    let join = |(at, address)| {
        let mut serve = runnel(&format!("serve --listen {address} --join {}", cluster.address(A)));
        Running::start(serve.arg("--data").arg(cluster.root().join(format!("new-{at}"))))
    };
    let traffic = Traffic::start(&cluster).await;
    let _joined: Vec<Running> = free_addresses(2).unwrap().into_iter().enumerate().map(join).collect();
    until_healthy(&cluster, 3).await;
    operate(&cluster, "cluster wait").await.ok();
    cluster.kill(A).unwrap();
    traffic.finish().await;
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_were_only_frozen_when_they_were_given_up_acknowledge_nothing_to_a_client_that_knows() {
    let (mut cluster, client, mut ledger) = set(3, 4).await;
    [B, C].into_iter().for_each(|node| cluster.pause(node).unwrap());
    salvage(&cluster, &[B, C]).await;
    ledger.write(&client).await;

    cluster.pause(A).unwrap();
    [B, C].into_iter().for_each(|node| cluster.resume(node).unwrap());
    let impatient = client.with_deadline(Duration::from_secs(5));
    let sent = impatient.send("doubtful", "hello").await;
    assert!(
        matches!(sent, Err(Failure::Refused(_) | Failure::Unknown(_))),
        "the old group took it: {sent:?}"
    );
    cluster.resume(A).unwrap();

    let mut ended = vec![];
    let have_stopped = async || {
        ended.extend(cluster.exited().unwrap().into_iter().map(|(_, status)| status.code()));
        ended.len() == 2
    };
    until("both have stopped", have_stopped).await;
    assert_eq!(ended, [Some(REMOVED); 2]);
    ledger.write(&client).await;
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn of_seven_nodes_a_shards_three_are_lost_and_only_its_channels_go() {
    let (mut cluster, client, _) = set(7, 14).await;
    let before = client.describe().await.unwrap();
    let lost: Vec<NodeId> = before.shards[1].node_ids().collect();
    let left =
        |shard: ShardId| before.shard(shard).unwrap().node_ids().filter(|node| !lost.contains(node)).count();
    let mut sent = vec![];
    for shard in shards(&client).await {
        let name = names_in(&client, shard, "default", "kept").next().unwrap();
        sent.push((left(shard), send_numbers(&client, &name, 5).await, name));
    }
    assert!((0..3).all(|copies| sent.iter().any(|(left, ..)| *left == copies)), "every case is met");
    operate(&cluster, "cluster wait").await.ok();
    lost.iter().for_each(|&node| cluster.kill(node).unwrap());

    assert!(salvage(&cluster, &lost).await.contains("WITHOUT ANY OF THEIR CHANNELS: 1"));
    let traffic = Traffic::start(&cluster).await;
    client.create_topic(topic("afterwards")).await.unwrap();
    until_healthy(&cluster, 4).await;
    operate(&cluster, "cluster wait").await.ok();
    let survivor = cluster.nodes().find(|node| !lost.contains(node)).unwrap();
    cluster.kill(survivor).unwrap();
    traffic.finish().await;
    for (left, before, name) in sent {
        assert_eq!(exists(&client, &name).await, left > 0, "{name}, of which {left} copies were left");
        if left > 0 {
            assert_eq!(positions(&read_all(&client, &name).await), before);
        }
        assert!(client.send(&name, "more").await.unwrap() > before[4]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_survivors_are_said_to_have_too_few_copies() {
    let (mut cluster, _client, _) = set(4, 4).await;
    [B, C].into_iter().for_each(|node| cluster.kill(node).unwrap());
    salvage(&cluster, &[B, C]).await;
    operate(&cluster, "cluster wait").await.failed(REFUSED, "it stops if any node does");
    let says_so = async || operate(&cluster, "cluster status").await.ok().contains("only two copies");
    until("status counts the copies", says_so).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_wait_ends_well_only_if_any_one_node_could_be_stopped() {
    let cluster = Cluster::start(1);
    let ended = operate(&cluster, "cluster wait").await;
    assert!(ended.status != Some(0), "it has ended well beside a node that cannot be spared");
    assert!(operate(&cluster, "cluster wait --allow-small").await.ok().contains("it stops if any node does"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_when_its_node_was_alone_stops_if_it_hears_that_the_node_has_been_removed() {
    let (mut cluster, client, _) = set(1, 2).await;
    cluster.kill(A).unwrap();
    let copy = back_up(&cluster, A);
    cluster.start_node(A).unwrap();
    cluster.switch_to_join(A, PATIENCE).unwrap();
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
async fn a_salvage_deletes_nothing_that_was_set_aside() {
    let (mut cluster, client, _) = set(3, 1).await;
    drop(client);
    cluster.kill_all();
    for node in [A, B, C] {
        std::fs::write(cluster.folder(node).join("log/0000000001.log"), "damaged").unwrap();
        cluster.start_node(node).unwrap();
    }
    salvage(&cluster, &[]).await;
    until_healthy(&cluster, 3).await;
    for node in [A, B, C] {
        let has_decided = async || std::fs::read_to_string(cluster.log(node)).unwrap().contains("only copy");
        until("the node says that it keeps the data", has_decided).await;
        assert!(cluster.folder(node).join("set-aside/1/index").exists());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_brings_back_a_shard_whose_survivors_have_been_forgotten_by_their_witnesses() {
    let (mut cluster, client, _) = set(5, 2).await;
    // These two are a majority of the first shard. Only C has the second, so it is the only source.
    let (kept, emptied) = ([A, C], [NodeId(4), NodeId(5)]);
    let name = names_in(&client, ShardId(1), "default", "kept").next().unwrap();
    let sent = send_numbers(&client, &name, 5).await;
    operate(&cluster, "cluster wait").await.ok();

    cluster.kill_all();
    emptied.iter().for_each(|&node| disk::wipe(&cluster.folder(node)).unwrap());
    kept.iter().chain(&emptied).for_each(|&node| cluster.start_node(node).unwrap());
    for &node in &kept {
        let is_forgotten = async || cluster.until_waiting(node).await.contains("lost what they knew");
        until("its witnesses have answered", is_forgotten).await;
    }
    let told = salvage(&cluster, &[B]).await;
    assert!(told.contains("Node 1 is waiting") && told.contains("Node 3 is waiting"), "{told}");
    assert_eq!(positions(&read_all(&client, &name).await), sent);
    until_healthy(&cluster, 4).await;
    assert_eq!(positions(&read_all(&client, &name).await), sent);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_names_a_shard_with_a_rolled_back_survivor_and_gives_out_none_of_its_numbers_again() {
    let (mut cluster, client, _) = set(5, 2).await;
    // A and C are a majority of the first shard.
    let lost = [B, NodeId(4), NodeId(5)];
    let names: Vec<_> = names_in(&client, ShardId(1), "default", "doubted").take(4).collect();
    let [kept, missed, held, leased] = &names[..] else { unreachable!() };
    let sent = send_numbers(&client, kept, 5).await;
    let mut hold = client.attach(held).await.unwrap();
    let lease = async || Token(client.lease(leased, 10 * PATIENCE).await.unwrap().token);
    let displaced = lease().await;
    operate(&cluster, "cluster wait").await.ok();

    cluster.kill(C).unwrap();
    cluster.pause(A).unwrap();
    let copy = back_up(&cluster, A);
    cluster.resume(A).unwrap();
    let lost_position = client.send(missed, "by both survivors").await.unwrap();
    let lost_token = lease().await;
    cluster.kill_all();
    disk::copy(&copy, &cluster.folder(A)).unwrap();
    [A, C].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    for node in [A, C] {
        cluster.until_waiting(node).await;
    }

    let told = salvage(&cluster, &lost).await;
    assert!(told.contains("disk was restored from a copy: 1."), "{told}");
    assert_eq!(positions(&read_all(&client, kept).await), sent);
    assert!(client.send(missed, "again").await.unwrap() > lost_position, "a life has been given twice");
    assert_eq!(in_time("the hold ends", hold.next()).await.unwrap_err().code(), Code::SessionForgotten);
    assert_refused(client.leased(leased, displaced).resume().await, Code::HoldLost);
    assert!(lease().await.0 > lost_token.0, "a token has been given twice");
    let shard = &client.describe().await.unwrap().shards[1];
    assert_eq!(shard.salvaged_version, 0, "a copy has been deleted");
}

/// Grows a single node to three, kills it, and rolls its disk back to when the cluster had `members`.
async fn grow_and_roll_back(members: usize) -> (Cluster, Client, Ledger) {
    let (mut cluster, client, mut ledger) = set(1, 2).await;
    cluster.switch_to_join(A, PATIENCE).unwrap();
    let mut copy = None;
    for count in 1..3 {
        if count == members {
            cluster.kill(A).unwrap();
            copy = Some(back_up(&cluster, A));
            cluster.start_node(A).unwrap();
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
    assert!(roll_back_to_before_growth(1).await.contains("it is from when its node was alone"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_when_there_were_two_nodes_is_rebuilt() {
    roll_back_to_before_growth(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_when_its_node_was_alone_never_serves_once_it_has_heard_of_a_second_node() {
    let (mut cluster, client, mut ledger) = set(1, 2).await;
    cluster.switch_to_join(A, PATIENCE).unwrap();
    cluster.kill(A).unwrap();
    let copy = back_up(&cluster, A);
    cluster.start_node(A).unwrap();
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

    cluster.kill(A).unwrap();
    disk::copy(&copy, &cluster.folder(A)).unwrap();
    let words = format!("serve --listen {} --join {}", cluster.address(A), cluster.address(B));
    let ended = run(runnel(&words).arg("--data").arg(cluster.folder(A))).await.failed(1, "can't be rebuilt");
    assert!(!ended.stderr.contains("serving"), "the old disk has served: {}", ended.stderr);

    cluster.kill(B).unwrap();
    cluster.start_node(A).unwrap();
    assert!(cluster.until_waiting(A).await.contains("waiting to hear from"));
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
    let copy = back_up(&cluster, A);
    cluster.start_node(A).unwrap();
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
    assert!(cluster.until_waiting(A).await.contains("waiting to hear from"));
}

/// Grows a single node to two, and kills the first. Gives its backup from before that, and what the backup has.
async fn grow_to_two() -> (Cluster, std::path::PathBuf, Ledger) {
    let (mut cluster, client, ledger) = set(1, 2).await;
    cluster.switch_to_join(A, PATIENCE).unwrap();
    cluster.kill(A).unwrap();
    let backup = back_up(&cluster, A);
    cluster.start_node(A).unwrap();
    cluster.add_node().unwrap();
    until("the second has joined", async || client.describe().await.is_ok_and(|it| it.members.len() == 2))
        .await;
    operate(&cluster, "cluster wait --allow-small").await.ok();
    cluster.kill(A).unwrap();
    (cluster, backup, ledger)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sound_disk_that_crashed_as_it_grew_does_not_stay_irreplaceable() {
    let (mut cluster, backup, ledger) = grow_to_two().await;
    std::fs::copy(backup.join("identity"), cluster.folder(A).join("identity")).unwrap();
    cluster.start_node(A).unwrap();
    ledger.verify(&cluster.client().await).await;
    until("the mark has gone", async || !cluster.folder(A).join("irreplaceable").exists()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_single_nodes_backup_that_has_heard_of_a_second_node_serves_once_it_is_put_back_afresh() {
    let (mut cluster, backup, mut ledger) = grow_to_two().await;
    disk::copy(&backup, &cluster.folder(A)).unwrap();
    let words = format!("serve --listen {} --join {}", cluster.address(A), cluster.address(B));
    let ended = run(runnel(&words).arg("--data").arg(cluster.folder(A))).await.failed(1, "can't be rebuilt");
    // The other node has everything, so the advice that keeps it must come before the one that empties it.
    let advice = ["cluster salvage --lost", "give up everything", "afresh"].map(|it| ended.stderr.find(it));
    assert!(advice[0].is_some() && advice.is_sorted(), "{}", ended.stderr);

    cluster.kill(B).unwrap();
    [A, B].into_iter().for_each(|node| std::fs::remove_dir_all(cluster.folder(node)).unwrap());
    disk::copy(&backup, &cluster.folder(A)).unwrap();
    [B, A].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    let client = cluster.client().await;
    until("the second has joined", async || client.describe().await.is_ok_and(|it| it.members.len() == 2))
        .await;
    operate(&cluster, "cluster wait --allow-small").await.ok();
    ledger.write(&client).await;
    ledger.verify(&client).await;
}

/// Restores a single node's backup and writes to it. Then the two nodes that had joined after the backup return.
async fn restore_a_single_node() -> (Cluster, Client) {
    let (mut cluster, _, _) = grow_and_roll_back(1).await;
    cluster.kill_all();
    cluster.start_node(A).unwrap();
    let client =
        cluster.builder().servers([cluster.address(A).to_string()]).deadline(PATIENCE).build().unwrap();
    client.send("restored", "precious").await.unwrap();
    [B, C].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    (cluster, client)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_has_served_alone_is_never_deleted() {
    let (cluster, _client) = restore_a_single_node().await;
    let says_so = async || std::fs::read_to_string(cluster.log(A)).unwrap().contains("only copy");
    until("the node says that it keeps the data", says_so).await;
    assert!(cluster.folder(A).join("set-aside/1/index").exists());
}

/// Restores the backup that A had when it was alone in a cluster that has grown to `members`. It then starts more often and
/// changes its description more often than the cluster has done. The ledger has what the cluster had acknowledged.
async fn overtake_alone(members: usize) -> (Cluster, Ledger) {
    let (mut cluster, client, mut ledger) = set(1, 2).await;
    cluster.switch_to_join(A, PATIENCE).unwrap();
    cluster.kill(A).unwrap();
    let backup = back_up(&cluster, A);
    cluster.start_node(A).unwrap();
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
        let client =
            cluster.builder().servers([cluster.address(A).to_string()]).deadline(PATIENCE).build().unwrap();
        for number in 0..version {
            client.create_topic(topic(&format!("restored-{start}-{number}"))).await.unwrap();
        }
    }
    (cluster, ledger)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_disk_that_has_overtaken_its_cluster_gives_way_and_is_kept() {
    let (mut cluster, ledger) = overtake_alone(3).await;
    [B, C].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    let is_kept = async || cluster.folder(A).join("set-aside/1/irreplaceable").exists();
    until("the lone disk is set aside for good", is_kept).await;
    until_healthy(&cluster, 3).await;
    ledger.verify(&cluster.client().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_disk_that_has_overtaken_its_cluster_of_two_never_serves_beside_the_second_node() {
    let (mut cluster, _) = overtake_alone(2).await;
    cluster.kill(A).unwrap();
    cluster.start_node(B).unwrap();
    // The second start has the later description in its log.
    for _ in 0..2 {
        let words = format!("serve --listen {} --join {}", cluster.address(A), cluster.address(B));
        cluster.until_waiting(B).await;
        let ended = run(runnel(&words).arg("--data").arg(cluster.folder(A))).await;
        let ended = ended.failed(1, "it is from before node 2 joined");
        assert!(!ended.stderr.contains("serving"), "the old disk has served: {}", ended.stderr);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_single_node_that_has_grown_again_refuses_the_machines_of_its_first_growth() {
    let (mut cluster, _, _) = grow_and_roll_back(1).await;
    cluster.kill_all();
    cluster.start_node(A).unwrap();
    let client =
        cluster.builder().servers([cluster.address(A).to_string()]).deadline(PATIENCE).build().unwrap();
    let mut ledger = Ledger::new(&client, "restored").await;
    let address = free_addresses(1).unwrap()[0];
    let mut join = runnel(&format!("serve --listen {address} --join {}", cluster.address(A)));
    let _second = Running::start(join.arg("--data").arg(cluster.root().join("second")));
    until("the second has joined", async || client.describe().await.is_ok_and(|it| it.members.len() == 2))
        .await;
    ledger.write(&client).await;

    [B, C].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    let has_refused = async || {
        let log = std::fs::read_to_string(cluster.log(A)).unwrap();
        assert!(!log.contains("can't be trusted"), "an old machine has been heeded");
        [B, C].iter().all(|node| log.contains(&format!("node {node} has missed the restore")))
    };
    until("both have been refused", has_refused).await;
    ledger.write(&client).await;
    ledger.verify(&client).await;
}

/// This bug is among the known issues. Journal 1037 says why one peer is not enough to stop them.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "an old machine leads a shard")]
async fn machines_of_a_first_growth_stop_although_they_reach_only_the_restored_node() {
    let (mut cluster, _, _) = grow_and_roll_back(1).await;
    [B, C].into_iter().for_each(|node| cluster.pause(node).unwrap());
    cluster.start_node(A).unwrap();
    let client =
        cluster.builder().servers([cluster.address(A).to_string()]).deadline(PATIENCE).build().unwrap();
    let address = free_addresses(1).unwrap()[0];
    let mut join = runnel(&format!("serve --listen {address} --join {}", cluster.address(A)));
    let _second = Running::start(join.arg("--data").arg(cluster.root().join("second")));
    until("the second has joined", async || client.describe().await.is_ok_and(|it| it.members.len() == 2))
        .await;

    [B, C].into_iter().for_each(|node| cluster.resume(node).unwrap());
    let has_refused = async || {
        let log = std::fs::read_to_string(cluster.log(A)).unwrap();
        [B, C].iter().all(|node| log.contains(&format!("node {node} has missed the restore")))
    };
    until("both have been refused", has_refused).await;
    tokio::time::sleep(QUIET).await;
    let have_stopped = async || {
        let running = [B, C].into_iter().filter(|&node| !cluster.folder(node).join("undone").exists());
        for node in running.clone() {
            let replicas = cluster.status(node).await.replicas;
            let leads =
                replicas.iter().any(|it| it.role() == runnel_proto::wire::replica_status::Role::Leader);
            assert!(!leads, "an old machine leads a shard");
        }
        running.count() == 0
    };
    until("both have stopped", have_stopped).await;
}

/// This bug is among the known issues. Journal 908 shows that it cannot be fixed.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the restored disk has been set aside")]
async fn machines_that_missed_the_restore_of_a_single_node_are_recognised() {
    let (cluster, _client) = restore_a_single_node().await;
    let is_decided = async || {
        assert!(!cluster.folder(A).join("set-aside").exists(), "the restored disk has been set aside");
        cluster.folder(B).join("undone").exists()
    };
    until("one side has given way", is_decided).await;
}

/// This bug is among the known issues. Journal 850 shows that it cannot be fixed.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the old disk has acknowledged a send")]
async fn a_disk_from_when_its_node_was_alone_acknowledges_nothing_while_the_others_are_away() {
    let (mut cluster, _, _) = grow_and_roll_back(1).await;
    cluster.kill_all();
    cluster.start_node(A).unwrap();
    let client =
        cluster.builder().servers([cluster.address(A).to_string()]).deadline(PATIENCE).build().unwrap();
    assert!(client.send("chat", "lost").await.is_err(), "the old disk has acknowledged a send");
}
