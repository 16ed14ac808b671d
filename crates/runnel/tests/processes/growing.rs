//! Nodes join a cluster that is in use, and what that changes for the first of them.

use std::net::SocketAddr;

use runnel_bench::cluster::probe::probe;
use runnel_bench::cluster::{disk, free_addresses};
use runnel_client::{Code, NodeId, Start};

use crate::harness::program::{Running, run, runnel};
use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn one_node_grows_to_three_and_can_then_be_lost() {
    let mut cluster = Cluster::start(1);
    cluster.prepare_to_grow(NodeId(1));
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
async fn a_first_node_that_is_emptied_and_made_a_second_cluster_stops_when_the_first_calls() {
    let mut cluster = Cluster::start(1);
    cluster.prepare_to_grow(NodeId(1));
    let (first, others) = (NodeId(1), [cluster.join().await, cluster.join().await]);
    cluster.until_even(3).await;
    others.iter().for_each(|&node| cluster.pause(node).unwrap());
    cluster.kill(first).unwrap();
    disk::wipe(&cluster.folder(first)).unwrap();
    // An operator has taken its --join away again, and founds a cluster on it.
    let mut as_at_first = runnel(&format!("serve --listen {} --shards 4", cluster.address(first)));
    let alone = Running::start(as_at_first.arg("--data").arg(cluster.folder(first)));
    found(cluster.address(first)).await;
    until_serving(cluster.address(first)).await;
    others.iter().for_each(|&node| cluster.resume(node).unwrap());
    alone.end().await.failed(1, "another cluster has a member at its address");

    disk::wipe(&cluster.folder(first)).unwrap();
    let _back = Running::start(cluster.command(first).arg(format!("--join={}", cluster.servers())));
    until_serving(cluster.address(first)).await;
    cluster.until_whole();
}

#[tokio::test(flavor = "multi_thread")]
async fn whether_a_damaged_disk_is_rebuilt_goes_by_the_present_cluster() {
    let mut cluster = Cluster::start(1);
    cluster.prepare_to_grow(NodeId(1));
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
    cluster.prepare_to_grow(NodeId(3));
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let traffic = Traffic::start_light(&cluster).await;
    client.set_auto_split(false).await.unwrap();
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
async fn three_nodes_grow_to_seven_under_load_while_their_shards_split_by_themselves() {
    let mut cluster = Cluster::start_sharded(3, 14, 0);
    cluster.prepare_to_grow(NodeId(3));
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let traffic = Traffic::start_light(&cluster).await;
    for _ in 4..=7 {
        cluster.add_node().unwrap();
    }
    cluster.until_even(7).await;
    until("each node has four shards", async || client.describe().await.unwrap().shards.len() > 4 * 7).await;
    cluster.until_even(7).await;
    traffic.finish().await;
    ledger.verify(&client).await;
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
    let alone = serve(founder, "--shards 2");
    found(founder).await;
    until_serving(founder).await;
    drop(alone);
    let _founder = serve(founder, &all);
    until("it takes a vouch", async || {
        run(&mut runnel(&format!("node vouch {founder}"))).await.status == Some(0)
    })
    .await;
    assert_eq!(until_serving(joiner).await + until_serving(other).await, 2 + 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_outlasts_a_pause_in_the_evening_out() {
    let mut cluster = Cluster::start_sharded(3, 48, 0);
    let new = cluster.join().await;
    let has_some = |it: &runnel_client::Cluster| it.shards_on(new).any(|shard| !shard.is_moving());
    cluster.until_described("the new node has some replicas", has_some).await;
    cluster.kill(new).unwrap();
    cluster.start_node(new).unwrap();
    cluster.run("cluster wait").await.ok();
    assert!(is_even(&cluster.description().await, 4));
}

/// Damages a message of "chat" on a single node, which may be copying it to another segment just then.
async fn damage_only_copy(cluster: &Cluster, body: &[u8]) {
    let client = cluster.client().await;
    until("the message can't be read", async || {
        cluster.damage_in_log(NodeId(1), body);
        client.read("chat", Start::Oldest, 0).await.is_err()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_only_copy_with_a_damaged_message_gets_three_copies_which_all_refuse_that_message() {
    let mut cluster = Cluster::start(1);
    let (client, first) = (cluster.client().await, NodeId(1));
    let (bodies, mut sent) = ([(); 3].map(|()| random_body(100)), Vec::new());
    for body in &bodies {
        sent.push(client.send("chat", body.clone()).await.unwrap());
    }
    cluster.prepare_to_grow(first);
    // After the second checkpoint of this start, no intact entry is left in memory.
    let is_saved = async || {
        client.send("other", "a change").await.unwrap();
        (cluster.status(first).await.counters["checkpoints"] >= 2).then_some(())
    };
    until_some("the messages are behind a checkpoint", is_saved).await;
    damage_only_copy(&cluster, &bodies[1]).await;

    let refuses_just_that = async || {
        for at in [0, 2] {
            let page = client.read("chat", Start::From(sent[at]), 1).await.unwrap();
            assert_eq!(page.messages[0].body, bodies[at]);
        }
        for start in [Start::Oldest, Start::From(sent[1]), Start::Since(1)] {
            assert_refused(client.read("chat", start, 0).await, Code::Damaged);
        }
    };
    refuses_just_that().await;
    let detail = cluster.status(first).await.detail;
    assert!(detail.contains("damaged"), "{detail}");

    cluster.join().await;
    cluster.join().await;
    cluster.until_even(3).await;
    cluster.until_whole();
    refuses_just_that().await;
    cluster.kill(first).unwrap();
    refuses_just_that().await;
    // The hold ends at the lost message, which may be before its holder has taken the first.
    let mut hold = client.attach("chat").await.unwrap();
    let mut outcome = in_time("a message or the end", hold.next()).await;
    if let Ok(message) = &outcome {
        assert_eq!(message.body, bodies[0]);
        outcome = in_time("the hold ends", hold.next()).await;
    }
    assert_eq!(outcome.unwrap_err().code(), Code::Damaged);
    for position in &sent[..2] {
        cluster.run(&format!("channel skip chat {position}")).await.ok();
    }
    let mut hold = client.attach("chat").await.unwrap();
    assert_eq!(next(&mut hold).await.body, bodies[2]);
    for node in cluster.others(first) {
        let counters = cluster.status(node).await.counters;
        assert_eq!((counters["damaged_replicas"], counters["missing_messages"]), (0, 1));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_only_copy_gets_a_second_voter_and_goes_on_serving() {
    let mut cluster = Cluster::start(1);
    let (client, first, body) = (cluster.client().await, NodeId(1), random_body(100));
    client.send("chat", body.clone()).await.unwrap();
    cluster.prepare_to_grow(first);
    let is_saved = async || {
        client.send("other", "a change").await.unwrap();
        (cluster.status(first).await.counters["checkpoints"] >= 2).then_some(())
    };
    until_some("the message is behind a checkpoint", is_saved).await;
    damage_only_copy(&cluster, &body).await;

    cluster.join().await;
    let has_grown = async || {
        let shards = cluster.description().await.shards;
        shards[1..].iter().all(|shard| shard.nodes.len() == 2 && !shard.is_moving())
    };
    until("every shard has been copied", has_grown).await;
    for restarts in [false, true] {
        if restarts {
            cluster.kill(first).unwrap();
            cluster.start_node(first).unwrap();
        }
        client.send("chat", "more").await.unwrap();
        tokio::time::sleep(QUIET).await;
        let replicas = cluster.status(first).await.replicas;
        assert!(replicas.iter().all(|it| it.shard == 0 || it.voters.len() == 2), "{replicas:?}");
        assert_eq!(cluster.status(first).await.counters["missing_messages"], 1);
    }

    cluster.join().await;
    cluster.until_even(3).await;
    cluster.until_whole();
    cluster.kill(first).unwrap();
    client.send("chat", "more").await.unwrap();
}
