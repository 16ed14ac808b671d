//! Nodes with several workers, whose number and shares change ten times a second.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use runnel_bench::cluster::{Options, http_addresses};
use runnel_client::{Code, NodeId, ShardId};
use runnel_proto::wire::{Empty, event, request};

use crate::harness::web::Scrape;
use crate::harness::wire::{self, Socket};
use crate::harness::*;

fn shuffled(nodes: usize, adjust: impl FnOnce(&mut Options)) -> Cluster {
    Cluster::start_with(nodes, |options| {
        options.serve_args.extend(["--workers=4", "--shuffle-workers"].map(Into::into));
        adjust(options);
    })
}

async fn workers(cluster: &Cluster, node: NodeId) -> u64 {
    cluster.status(node).await.counters["workers"]
}

async fn survives_faults(mut cluster: Cluster) {
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    let mut traffic = Traffic::start(&cluster).await;

    let killed = cluster.leader(ShardId(1)).await;
    ledger.write(&client).await;
    cluster.kill(killed).unwrap();
    ledger.verify(&client).await;
    traffic.until_moving().await;
    cluster.start_node(killed).unwrap();
    cluster.until_whole();

    let paused = cluster.leader(ShardId(2)).await;
    cluster.pause(paused).unwrap();
    ledger.write(&client).await;
    traffic.until_moving().await;
    cluster.resume(paused).unwrap();
    cluster.until_whole();

    for node in cluster.nodes() {
        until("the node has several workers", async || workers(&cluster, node).await > 1).await;
        assert!(cluster.stop(node, PATIENCE).unwrap().success());
        cluster.start_node(node).unwrap();
        cluster.until_whole();
    }
    traffic.finish().await;
    ledger.verify(&client).await;
    assert_eq!(cluster.exited().unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn conversations_go_on_through_a_kill_a_pause_and_a_rolling_restart() {
    survives_faults(shuffled(3, |_| {})).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn encrypted_connections_move_between_workers_through_the_same_faults() {
    survives_faults(shuffled(3, |options| options.tls = true)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn frames_that_are_half_read_postponed_or_half_written_move_with_their_connection() {
    let cluster = shuffled(1, |_| {});
    let client = cluster.client().await;
    let mut hold = client.attach("large").await.unwrap();
    let mut seen = BTreeSet::new();
    until("the node has had every number of workers", async || {
        let bodies = [900 << 10, 10, 300 << 10, 900 << 10].map(random_body);
        try_join_all(bodies.iter().map(|body| client.send("large", body.clone()))).await.unwrap();
        for body in bodies {
            assert!(next(&mut hold).await.body == body);
        }
        seen.insert(workers(&cluster, NodeId(1)).await);
        seen.len() == 4
    })
    .await;
    assert_eq!(seen, BTreeSet::from([1, 2, 3, 4]));
    // A connection that had stalled or broken in a move would have been replaced, and its sends repeated.
    assert_eq!(cluster.status(NodeId(1)).await.counters["repeats"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_malformed_frame_ends_only_its_own_connection_with_a_reason() {
    let cluster = shuffled(1, |_| {});
    let traffic = Traffic::start(&cluster).await;
    let (wrong_tag, wrong_item, too_long) =
        ([0, 0, 0, 3, 0x12, 1, 0], [0, 0, 0, 3, 0x0a, 1, 0xff], [0xff; 7]);
    throughout(2 * QUIET, async || {
        for frame in [wrong_tag, wrong_item, too_long] {
            let mut socket = Socket::greet(cluster.address(NodeId(1)), wire::hello());
            socket.expect(|event| matches!(event, event::Kind::Welcome(_)).then_some(()));
            socket.write(&frame);
            socket.expect_fatal(Code::BadFrame);
        }
    })
    .await;
    traffic.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_is_told_each_change_in_the_spacing_of_writes_and_nothing_twice() {
    let cluster = shuffled(1, |_| {});
    let mut socket = Socket::greet(cluster.address(NodeId(1)), wire::hello());
    socket.expect(|event| matches!(event, event::Kind::Welcome(_)).then_some(()));
    let mut told = vec![0];
    until("the spacing has begun and ended", async || {
        socket.request(request::Kind::Ping(Empty {}));
        let before_pong = |event: &event::Kind| match event {
            event::Kind::Spacing(micros) => Some(Some(*micros)),
            event::Kind::Pong(_) => Some(None),
            _ => None,
        };
        told.extend(std::iter::from_fn(|| socket.expect(before_pong)));
        told[1..].contains(&0)
    })
    .await;
    assert!(told.windows(2).all(|pair| pair[0] != pair[1] && pair[1] <= 12_000), "{told:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn metrics_show_each_worker_s_time_and_the_pauses() {
    let cluster = shuffled(1, |options| options.http = http_addresses(&options.addresses).unwrap());
    let (http, traffic) = ([cluster.http(NodeId(1)).unwrap()], Traffic::start(&cluster).await);
    let last = "worker_busy_seconds_total{worker=\"3\"}";
    let has_worked = |(name, seconds): &(String, f64)| name.ends_with(last) && *seconds > 0.0;
    until("the fourth worker has worked", async || Scrape::of(&http).0.iter().any(has_worked)).await;
    let scrape = Scrape::of(&http);
    assert!((1.0..=4.0).contains(&scrape.sum("workers")));
    assert!(scrape.sum("worker_pauses_total") > 0.0 && scrape.sum("worker_paused_seconds_total") > 0.0);
    traffic.finish().await;
}
