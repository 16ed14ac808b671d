//! The salvages of `docs/operate/disasters.md`, done as that page says.

use std::time::Duration;

use runnel_bench::cluster::{disk, free_addresses};
use runnel_client::{Client, Code, Failure, NodeId, ShardId, Token};
use runnel_proto::wire::{Salvage, Source};

use crate::harness::disasters::*;
use crate::harness::program::Running;
use crate::harness::program::runnel;
use crate::harness::*;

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
async fn a_disk_that_an_empty_one_stood_in_for_in_a_salvage_stops_and_keeps_its_data() {
    let (mut cluster, client, mut ledger) = set(3, 2).await;
    // Nobody hears of this disk beyond its end.
    cluster.kill(A).unwrap();
    client.send("later", "than the snapshot").await.unwrap();
    cluster.kill_all();
    let old_disk = copy_folder(&cluster, C);

    [B, C].into_iter().for_each(|node| disk::wipe(&cluster.folder(node)).unwrap());
    [A, B, C].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    salvage(&cluster, &[]).await;
    until_healthy(&cluster, 3).await;
    ledger.write(&client).await;

    cluster.kill(C).unwrap();
    assert_superseded(&cluster, C, &old_disk).await;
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
    cluster.kill(A).unwrap();
    let alone = Running::start(cluster.command(A).arg("--alone"));
    ledger.verify(&client).await;

    // Together they are a majority of every shard as it was.
    for returned in [B, C].map(|node| Running::start(&mut cluster.command(node))) {
        returned.end().await.failed(REMOVED, "has been salvaged without this disk");
    }
    drop(alone);
    cluster.start_node(A).unwrap();
    assert!(cluster.until_waiting(A).await.contains("--alone"));
    cluster.switch_to_join(A, PATIENCE).unwrap();
    cluster.vouch(A);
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
    let copy = copy_folder(&cluster, A);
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

#[tokio::test(flavor = "multi_thread")]
async fn a_survivors_disk_that_is_rolled_back_to_before_the_salvage_is_rebuilt_and_kept() {
    let (mut cluster, client, mut ledger) = set(3, 2).await;
    cluster.kill_all();
    let copy = copy_folder(&cluster, A);
    [B, C].into_iter().for_each(|node| disk::wipe(&cluster.folder(node)).unwrap());
    [A, B, C].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    salvage(&cluster, &[]).await;
    until_healthy(&cluster, 3).await;
    ledger.write(&client).await;

    cluster.kill(A).unwrap();
    disk::copy(&copy, &cluster.folder(A)).unwrap();
    cluster.start_node(A).unwrap();
    let says_so = async || std::fs::read_to_string(cluster.log(A)).unwrap().contains("never deleted");
    until("the node says that it keeps the data", says_so).await;
    assert!(cluster.folder(A).join("set-aside/1/index").exists());
    cluster.led_by(A, async || ledger.verify(&client).await).await;
}

/// Has A begin a salvage without D and E, as a command would that died before it reached B and C.
async fn interrupt_a_salvage() -> (Cluster, Client, Ledger) {
    let (mut cluster, client, ledger) = set(5, 4).await;
    let lost = [NodeId(4), NodeId(5)];
    lost.iter().for_each(|&node| cluster.kill(node).unwrap());
    let mut surviving_disks = Vec::new();
    for node in [A, B, C] {
        surviving_disks.push(cluster.status(node).await.disk);
    }
    let ordered = async || {
        let (before, mut survivors) = (cluster.description().await, Vec::new());
        for node in [A, B, C] {
            survivors.push(cluster.status(node).await);
        }
        let losses = runnel_cluster::control::salvage::Losses::find(&before, &survivors).shards;
        let channels = losses.into_iter().filter(|(shard, _)| *shard != 0).filter_map(|(_, source)| source);
        let order = Salvage {
            cluster_id: before.id,
            cluster_version: before.version,
            lost: lost.map(|node| node.0).into(),
            sources: channels.chain([Source { shard: 0, node: A.0, disk: surviving_disks[0] }]).collect(),
            surviving_disks: surviving_disks.clone(),
            ..Salvage::default()
        };
        cluster.builder().salvage(&cluster.address(A).to_string(), order).await.is_ok()
    };
    until("A has taken the order", ordered).await;
    (cluster, client, ledger)
}

#[tokio::test(flavor = "multi_thread")]
async fn survivors_that_a_salvage_has_not_reached_wait_until_the_command_is_run_again() {
    let (mut cluster, client, mut ledger) = interrupt_a_salvage().await;
    let version = cluster.status(A).await.cluster_version;
    cluster.restart(C).unwrap();
    for node in [B, C] {
        let says_so =
            async || cluster.status(node).await.detail.contains("run `runnel cluster salvage` again");
        until("it waits for the command", says_so).await;
        assert!(cluster.status(node).await.cluster_version < version, "it has taken a peer's word");
    }
    assert_superseded(&cluster, NodeId(4), &cluster.folder(NodeId(4))).await;

    assert!(salvage(&cluster, &[]).await.contains("Node 3 has survived a salvage that has not reached it"));
    until_healthy(&cluster, 3).await;
    ledger.verify(&client).await;
    ledger.write(&client).await;
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_node_that_had_a_salvage_stops_if_the_next_has_given_it_up() {
    let (mut cluster, client, _) = interrupt_a_salvage().await;
    cluster.until_waiting(B).await;
    cluster.stop(A, PATIENCE).unwrap();
    salvage(&cluster, &[A, NodeId(4), NodeId(5)]).await;
    assert_superseded(&cluster, A, &cluster.folder(A)).await;
    let mut ledger = Ledger::new(&client, "afterwards").await;
    ledger.write(&client).await;
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_refuses_a_client_that_has_seen_a_later_generation() {
    let (cluster, client, _) = set(1, 1).await;
    let own = client.describe().await.unwrap();
    let hello =
        |cluster_version| runnel_proto::wire::Hello { cluster_id: own.id, cluster_version, ..wire::hello() };
    wire::Socket::greet(cluster.address(A), hello(own.version + (1 << 40))).expect_fatal(Code::Unavailable);
    let is_welcome = |event: &_| matches!(event, runnel_proto::wire::event::Kind::Welcome(_)).then_some(());
    wire::Socket::greet(cluster.address(A), hello(own.version + 5)).expect(is_welcome);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_page_after_one_that_a_salvage_has_undone_is_refused() {
    use runnel_client::{Code, Start};
    let (mut cluster, client, _) = set(3, 1).await;
    let send = async |count| {
        for _ in 0..count {
            client.send("paged", "hello").await.unwrap();
        }
    };
    send(3).await;
    operate(&cluster, "cluster wait").await.ok();
    cluster.stop(A, PATIENCE).unwrap();
    send(4).await;
    let after_page =
        async |limit| client.read("paged", Start::Oldest, limit).await.unwrap().next_start().unwrap();
    let (kept, undone) = (after_page(1).await, after_page(5).await);
    cluster.kill_all();
    cluster.start_node(A).unwrap();
    salvage(&cluster, &[B, C]).await;
    send(4).await;

    assert_refused(client.read("paged", undone, 0).await, Code::NotHeld);
    assert_eq!(client.read("paged", kept, 0).await.unwrap().messages.len(), 6);
    // Other readers of the same client neither inherit that refusal nor lift it.
    let Start::Next { position, .. } = undone else { panic!("{undone:?}") };
    let fresh = Start::Next { position, generation: runnel_client::ANY_GENERATION };
    assert_eq!(client.read("paged", fresh, 0).await.unwrap().messages.len(), 2);
    assert_refused(client.read("paged", Start::From(position), 0).await, Code::NotHeld);
    assert_eq!(client.read("paged", after_page(5).await, 0).await.unwrap().messages.len(), 2);
    assert_refused(client.read("paged", undone, 0).await, Code::NotHeld);
}
