//! Nodes that stay dead, zones that are lost, and a control group without its majority.

use std::collections::BTreeSet;
use std::time::Duration;

use runnel_bench::cluster::disk;
use runnel_client::{Client, Cluster as Description, Failure, NodeId, Shard, ShardId};

use crate::harness::*;

fn is_dead(cluster: &Description, node: NodeId) -> bool {
    cluster.member(node).unwrap().dead
}

fn zones_of<'a>(cluster: &'a Description, shard: &Shard) -> BTreeSet<&'a str> {
    shard.node_ids().map(|node| cluster.member(node).unwrap().zone.as_str()).collect()
}

fn is_in_three_zones(cluster: &Description) -> bool {
    cluster.shards.iter().all(|shard| zones_of(cluster, shard).len() == 3)
}

/// The control group's leader stays away until its replicas have been rebuilt, and then comes back.
async fn heal_and_return(keeps_disk: bool) {
    let mut cluster = Cluster::start(4);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let mut traffic = Traffic::start(&cluster).await;
    cluster.run("cluster set --heal-after 5s").await.ok();
    let (node, seats) =
        (cluster.leader(ShardId::CONTROL).await, cluster.description().await.shards[0].nodes.len());

    cluster.kill(node).unwrap();
    let healed = cluster.until_even(3).await;
    assert!(is_dead(&healed, node) && healed.shards[0].nodes.len() == seats);
    let report = cluster.run("cluster status --json").await.json();
    let shown = &report["nodes"][node.0 as usize - 1];
    assert!(shown["dead"] == true && shown["placed"] == 0 && report["heal_after"] == 5_000, "{report}");
    assert!(cluster.run("cluster status").await.ok().contains("unreachable, dead"));

    // Each shard has three copies again, and the control group three seats, so one more can go.
    cluster.run("cluster set --heal-after never").await.ok();
    let second = cluster.leader(ShardId::CONTROL).await;
    cluster.kill(second).unwrap();
    traffic.until_moving().await;
    ledger.write(&client).await;
    client.create_topic(topic("made-meanwhile")).await.unwrap();
    cluster.start_node(second).unwrap();

    if !keeps_disk {
        disk::wipe(&cluster.folder(node)).unwrap();
    }
    cluster.start_node(node).unwrap();
    let after = cluster.until_even(4).await;
    assert!(after.topic(b"made-meanwhile").is_some() && after.last_node == 4);
    traffic.finish().await;
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_node_is_healed_and_returns_with_its_old_disk() {
    heal_and_return(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_node_is_healed_and_returns_with_an_empty_disk() {
    heal_and_return(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_was_frozen_while_it_led_is_healed_and_wakes() {
    let cluster = Cluster::start(4);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let traffic = Traffic::start(&cluster).await;
    client.set_heal_after(Duration::from_secs(5)).await.unwrap();
    let node = cluster.leader(ShardId::CONTROL).await;
    cluster.pause(node).unwrap();
    cluster
        .until_described("it is emptied", |cluster| is_dead(cluster, node) && cluster.is_emptied(node))
        .await;
    ledger.write(&client).await;
    cluster.resume(node).unwrap();
    cluster.until_even(4).await;
    traffic.finish().await;
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_stay_in_three_zones_and_a_lost_zone_stops_nothing() {
    let mut cluster = Cluster::start_sharded(3, 8, 3);
    assert!(is_in_three_zones(&cluster.description().await), "founders tell each other their zones");
    cluster.prepare_to_grow(NodeId(3));
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let mut traffic = Traffic::start_light(&cluster).await;
    for _ in 4..=6 {
        cluster.join().await;
    }
    assert!(is_in_three_zones(&cluster.until_even(6).await));
    assert!(cluster.run("cluster status").await.ok().contains("zone-3"));

    for zone in 1..=3 {
        let nodes: Vec<NodeId> = cluster.nodes().filter(|&node| cluster.zone(node) == Some(zone)).collect();
        nodes.iter().for_each(|&node| cluster.kill(node).unwrap());
        traffic.until_moving().await;
        ledger.write(&client).await;
        client.create_topic(topic(&format!("without-{zone}"))).await.unwrap();
        nodes.iter().for_each(|&node| cluster.start_node(node).unwrap());
        assert!(is_in_three_zones(&cluster.until_even(6).await));
    }

    cluster.run("node drain 4").await.ok();
    cluster.run("node drain 1").await.failed(3, "add a node to its zone");
    assert!(is_in_three_zones(&cluster.description().await));
    traffic.finish().await;
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_are_given_zones_later_move_their_replicas_apart() {
    let mut cluster = Cluster::start_sharded(6, 8, 0);
    let traffic = Traffic::start_light(&cluster).await;
    let mut zoned = vec![];
    for node in cluster.nodes() {
        cluster.stop(node, PATIENCE).unwrap();
        // Neighbours share shards, and now a zone.
        let zone = format!("--zone=rack-{}", node.0.div_ceil(2));
        zoned.push(program::Running::start(cluster.command(node).arg(zone)));
        let client = cluster.client().await;
        let has_zone = async || !client.describe().await.unwrap().member(node).unwrap().zone.is_empty();
        until("the node has its zone", has_zone).await;
    }
    let client = cluster.client().await;
    let is_apart = async || client.describe().await.is_ok_and(|it| it.is_at_rest() && is_in_three_zones(&it));
    until("the replicas are apart", is_apart).await;
    traffic.finish().await;
}

/// Seats that make a majority, and a leader besides, without which every shard still has its own majority.
fn dispensable(cluster: &Description) -> (Vec<NodeId>, NodeId) {
    let seats: Vec<NodeId> = cluster.shards[0].node_ids().collect();
    let subsets = (0u32..1 << seats.len()).filter(|bits| bits.count_ones() as usize == seats.len() / 2 + 1);
    let majorities = subsets.map(|bits| seats.iter().enumerate().filter(move |(at, _)| bits >> at & 1 == 1));
    let mut choices = majorities.flat_map(|majority| {
        let majority: Vec<NodeId> = majority.map(|(_, &seat)| seat).collect();
        cluster.shards[1..].iter().map(move |shard| (majority.clone(), NodeId(shard.nodes[0])))
    });
    let found = choices.find(|(majority, leader)| {
        let is_down = |node: &NodeId| majority.contains(node) || node == leader;
        !majority.contains(leader)
            && cluster.shards[1..].iter().all(|shard| shard.node_ids().filter(is_down).count() <= 1)
    });
    found.unwrap_or_else(|| panic!("every majority of the control group takes a shard with it: {cluster:?}"))
}

#[tokio::test(flavor = "multi_thread")]
async fn all_but_administration_carries_on_without_the_control_groups_majority() {
    let mut cluster = Cluster::start_sharded(15, 15, 0);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let mut traffic = Traffic::start_light(&cluster).await;
    let before = cluster.until_even(15).await;
    let (seats, leader) = dispensable(&before);

    seats.iter().for_each(|&seat| cluster.kill(seat).unwrap());
    traffic.until_moving().await;
    let refusal = client.with_deadline(QUIET).describe().await;
    assert!(matches!(refusal, Err(Failure::Refused(_))), "{refusal:?}");
    let says_so = async || cluster.run("cluster status").await.ok().contains("control group has no leader");
    until("the status says what is wrong", says_so).await;

    // A shard's leader fails over, and a client that is new finds its successor and gives birth to channels.
    cluster.kill(leader).unwrap();
    traffic.until_moving().await;
    let running = cluster.nodes().find(|&node| cluster.pid(node).is_some()).unwrap();
    let newcomer = Client::builder().servers([cluster.address(running).to_string()]).deadline(PATIENCE);
    let newcomer = newcomer.connect().await.unwrap();
    let mut births = Ledger::new(&newcomer, "born").await;
    births.write(&newcomer).await;

    cluster.start_node(leader).unwrap();
    let shard = ShardId(before.shards[1..].iter().find(|shard| shard.nodes[0] == leader.0).unwrap().id);
    until("the restarted node leads again", async || cluster.survey_running().leader(shard) == Some(leader))
        .await;
    traffic.until_moving().await;
    ledger.write(&newcomer).await;
    assert_eq!(cluster.survey_running().leader(ShardId::CONTROL), None);

    seats.iter().for_each(|&seat| cluster.start_node(seat).unwrap());
    client.create_topic(topic("afterwards")).await.unwrap();
    traffic.finish().await;
    ledger.verify(&client).await;
    births.verify(&client).await;
}
