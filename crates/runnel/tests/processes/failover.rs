//! Nodes are killed, paused and restarted under load, and nothing that was acknowledged is lost.
//!
//! SIGKILL spares what a node has written and not synced. The tests in `power.rs` discard that too.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use runnel_client::{NodeId, NodeState, ShardId};
use runnel_proto::wire::answer;

use crate::harness::program::{run, runnel};
use crate::harness::wire::{self, Session};
use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_leader_loses_no_message_position_or_suspension() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    let mut traffic = Traffic::start(&cluster).await;
    for shard in shards(&client).await.into_iter().chain([ShardId::CONTROL]) {
        let leader = cluster.leader(shard).await;
        ledger.write(&client).await;
        cluster.kill(leader).unwrap();
        ledger.verify(&client).await;
        client.create_topic(topic(&format!("without-{shard}"))).await.unwrap();
        traffic.until_moving().await;
        cluster.start_node(leader).unwrap();
        cluster.until_whole();
    }
    traffic.finish().await;
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_leader_is_replaced_and_rejoins() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    let mut traffic = Traffic::start(&cluster).await;
    for shard in [ShardId(1), ShardId(2)] {
        let leader = cluster.leader(shard).await;
        cluster.pause(leader).unwrap();
        ledger.write(&client).await;
        traffic.until_moving().await;
        cluster.resume(leader).unwrap();
        ledger.verify(&client).await;
        cluster.until_whole();
    }
    traffic.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_and_restarted_cluster_loses_no_message_position_or_suspension() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    let traffic = Traffic::start(&cluster).await;
    ledger.write(&client).await;
    cluster.kill_all();
    cluster.start_all();
    ledger.verify(&cluster.client().await).await;

    ledger.write(&client).await;
    for node in cluster.nodes() {
        assert!(cluster.stop(node, PATIENCE).unwrap().success());
    }
    cluster.start_all();
    ledger.verify(&cluster.client().await).await;
    traffic.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn c_is_paused_a_and_b_commit_b_is_killed_a_is_paused_c_resumes() {
    let mut cluster = Cluster::start(3);
    let [a, b, c] = [1, 2, 3].map(NodeId);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;

    cluster.pause(c).unwrap();
    ledger.write(&client).await;
    cluster.kill(b).unwrap();
    cluster.pause(a).unwrap();
    cluster.start_node(b).unwrap();
    cluster.resume(c).unwrap();
    throughout(3 * QUIET, async || ledger.verify_whatever_answers(&client).await).await;

    // Once B takes part, B and C are a quorum in which only B is sure to have the second write.
    runnel_client::vouch(&cluster.address(b).to_string(), PATIENCE).await.unwrap();
    ledger.verify(&client).await;
    ledger.write(&client).await;
    cluster.resume(a).unwrap();
    cluster.until_whole();
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_at_the_next_leader_gets_the_first_answer() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let shard = client.locate("chat").unwrap().shard;
    let mut sender = Session::open(&cluster, shard, "default").await;
    let send_three =
        |sender: &mut Session| ["a", "b", "c"].map(|body| sender.call("chat", 0, wire::send(body)));
    let first_answers = send_three(&mut sender);
    assert!(first_answers.iter().all(|answer| matches!(answer, Ok(answer::Kind::Sent(_)))));

    let leader = cluster.leader(shard).await;
    cluster.restart(leader).unwrap();
    cluster.until_whole();
    sender.reopen(&cluster).await;
    sender.last_number = 0;
    assert_eq!(send_three(&mut sender), first_answers);

    cluster.kill_all();
    cluster.start_all();
    sender.reopen(&cluster).await;
    sender.last_number = 0;
    assert_eq!(send_three(&mut sender), first_answers);
    assert_eq!(read_all(&client, "chat").await.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deep_pipeline_keeps_its_order_through_a_failover() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let leader = cluster.leader(client.locate("chat").unwrap().shard).await;
    let mut sends = (1..=20_000).map(|number: u64| client.send("chat", number.to_string()));
    let first = sends.next().unwrap();
    let mut later: Vec<_> = sends.by_ref().take(10_000).collect();
    first.await.unwrap();
    cluster.kill(leader).unwrap();
    later.extend(sends);

    assert!(try_join_all(later).await.unwrap().iter().map(|position| position.seq).eq(2..=20_000));
    let bodies = read_all(&client, "chat").await.into_iter().map(|message| message.body);
    assert!(bodies.eq((1..=20_000).map(|number| number.to_string())));
}

#[tokio::test(flavor = "multi_thread")]
async fn with_one_of_three_away_a_restarted_node_waits_says_why_and_is_freed_by_vouch() {
    let mut cluster = Cluster::start(3);
    let [restarted, away] = [2, 3].map(NodeId);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    cluster.kill(away).unwrap();
    ledger.write(&client).await;
    cluster.restart(restarted).unwrap();

    let says_what_to_do = async || cluster.until_waiting(restarted).await.contains("runnel node vouch");
    until("the node names the command that frees it", says_what_to_do).await;
    client.with_deadline(3 * QUIET).send("probe", "hello").await.expect_err("a waiting node has voted");
    assert_eq!(cluster.status(restarted).await.state(), NodeState::Waiting);
    let status = run(&mut runnel(&format!("cluster status --servers {}", cluster.servers()))).await.ok();
    assert!(status.contains("waiting") && status.contains("runnel node vouch"), "{status}");

    run(&mut runnel(&format!("node vouch {}", cluster.address(restarted)))).await.ok();
    ledger.verify(&client).await;
    ledger.write(&client).await;
    cluster.start_node(away).unwrap();
    cluster.until_whole();
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_one_of_three_away_for_long_the_others_restart_unaided() {
    let mut cluster = Cluster::start(3);
    let (running, away) = ([1, 2].map(NodeId), NodeId(3));
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    cluster.kill(away).unwrap();
    for node in running {
        let is_excused = async || cluster.status(node).await.counters["dispensable_witnesses"] == 1;
        until("the absent witness is excused", is_excused).await;
    }
    for node in running {
        ledger.write(&client).await;
        cluster.restart(node).unwrap();
        ledger.verify(&client).await;
    }
    cluster.start_node(away).unwrap();
    cluster.run("cluster wait").await.ok();
    cluster.kill(running[0]).unwrap();
    ledger.write(&client).await;
    ledger.verify(&client).await;
}

/// The shards that the printed status gives this reason for, as in "Shards 1-3 and 7 have no leader, because ...".
fn shards_blamed_on(status: &str, reason: &str) -> Vec<String> {
    let mut shards = BTreeSet::new();
    for (_, rest) in
        status.lines().filter(|line| line.contains(reason)).filter_map(|it| it.split_once("Shard"))
    {
        for word in rest.split([' ', ',']).skip(1).filter(|word| !["", "and"].contains(word)) {
            let (first, last) = word.split_once('-').unwrap_or((word, word));
            let (Ok(first), Ok(last)) = (first.parse::<u32>(), last.parse()) else { break };
            shards.extend(first..=last);
        }
    }
    shards.iter().map(u32::to_string).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn status_names_the_shards_whose_majority_lacks_witnesses() {
    let mut cluster = Cluster::start_sharded(5, 10, 0);
    let description = cluster.description().await;
    let (running, away) = ([1, 2].map(NodeId), [3, 4, 5].map(NodeId));
    away.into_iter().for_each(|node| cluster.kill(node).unwrap());
    let shards = description.shards[1..].iter().filter(|shard| running.iter().all(|&node| shard.is_on(node)));
    let shards: Vec<String> = shards.map(|shard| shard.id.to_string()).collect();
    assert!(!shards.is_empty());

    let names_them = async || {
        let status = cluster.run("cluster status --json").await.json();
        let waiting = status["shards"].as_array().unwrap().iter().filter(|shard| {
            shard["shard"] != 0 && shard["waiting"].as_array().is_some_and(|nodes| !nodes.is_empty())
        });
        waiting.map(|shard| shard["shard"].to_string()).eq(shards.iter().cloned())
            && shards_blamed_on(
                &cluster.run("cluster status").await.ok(),
                "nodes 1 and 2 lack disk witnesses",
            ) == shards
    };
    until("status names them", names_them).await;
    let detail = cluster.status(running[0]).await.detail;
    assert!(detail.contains(&format!("bring back {}", cluster.address(away[0]))), "{detail}");
    cluster.run(&format!("node status {} --check", cluster.address(running[0]))).await.failed(1, "not ready");
    cluster.start_node(away[0]).unwrap();
    cluster.start_node(away[1]).unwrap();
    until("they serve again", async || !cluster.run("cluster status").await.ok().contains("witnesses")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_single_node_says_that_it_keeps_one_copy_and_keeps_it_through_a_crash() {
    let mut cluster = Cluster::start(1);
    let log = std::fs::read_to_string(cluster.log(NodeId(1))).unwrap();
    assert!(log.contains("one copy"), "{log}");
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    let traffic = Traffic::start(&cluster).await;
    ledger.write(&client).await;
    cluster.kill_all();
    cluster.start_all();
    ledger.verify(&client).await;
    traffic.finish().await;
}
