//! `/metrics`, the probes and the log.

use std::net::TcpStream;
use std::time::Duration;

use runnel_bench::cluster::free_addresses;
use runnel_client::{NodeId, Pool, ShardId, TopicChange};
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::program::{Running, runnel};
use crate::harness::web::{Scrape, probe, watched_cluster};
use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn metrics_count_what_clients_did_and_name_no_channel() {
    let (cluster, http) = watched_cluster(3);
    let client = cluster.builder().connect().await.unwrap();
    // Nodes are scraped one after another, so a shard that is changing hands would be counted twice or not at all.
    let shards = &client.describe().await.unwrap().shards;
    until("each shard has its preferred leader", async || {
        let survey = cluster.survey();
        shards.iter().all(|shard| survey.leader(ShardId(shard.id)) == Some(NodeId(shard.nodes[0])))
    })
    .await;
    let strict = TopicChange { name: "default".into(), max_attempts: Some(1), ..TopicChange::default() };
    client.set_topic(strict).await.unwrap();

    let mut hold = client.attach("secret-read").await.unwrap();
    for _ in 0..5 {
        client.send("secret-read", "hello").await.unwrap();
        let message = hold.next().await.unwrap();
        hold.commit(message.position).await.unwrap();
    }
    for name in ["secret-resting", "secret-napping", "secret-parked", "secret-deleted"] {
        client.send(name, "hello").await.unwrap();
    }
    client.suspend_for("secret-resting", Duration::MAX).await.unwrap();
    client.suspend_for("secret-napping", Duration::from_secs(3_600)).await.unwrap();
    let mut parked = client.attach("secret-parked").await.unwrap();
    parked.next().await.unwrap();
    assert!(parked.fail().await.unwrap().parked);
    client.delete("secret-deleted", true).await.unwrap();

    until("the oldest has aged", async || Scrape::of(&http).sum("oldest_unread_age_seconds") >= 2.0).await;
    let scrape = Scrape::of(&http);
    for (name, expected) in [
        ("sends_total", 9),
        ("commits_total", 5),
        ("live_deliveries_total", 5),
        ("backlog_deliveries_total", 1),
        ("births_total", 5),
        ("deaths_total", 1),
        ("suspensions_total", 2),
        ("failures_total", 1),
        ("live_channels{topic=\"default\"}", 4),
        ("unread_channels", 3),
        ("suspended_channels", 2),
        ("parked_channels", 1),
        ("acknowledgment_seconds_count", 9),
        ("acknowledgment_seconds_bucket{le=\"+Inf\"}", 9),
        ("live_delivery_seconds_count", 5),
        ("backlog_delivery_seconds_count", 1),
        ("replicas{role=\"leader\"}", 5),
        ("node_state{state=\"serving\"}", 3),
    ] {
        assert_eq!(scrape.sum(name), f64::from(expected), "{name}");
    }
    assert!(scrape.sum("acknowledgment_seconds_sum") > 0.0 && scrape.sum("sync_seconds_sum") > 0.0);
    assert!((1.0..=scrape.sum("disk_size_bytes")).contains(&scrape.sum("disk_free_bytes")));
    assert!(scrape.0.iter().all(|(name, _)| !name.contains("secret")));
}

#[tokio::test(flavor = "multi_thread")]
async fn suspended_channels_are_no_backlog_and_hide_none_and_a_full_pool_shows() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.builder().connect().await.unwrap();
    let figure = |name| Scrape::of(&http).sum(name);
    let shard = |name: &String| client.locate(name.clone()).unwrap().shard;
    let names = (0..).map(|number| format!("c{number}"));
    let neighbours = Vec::from_iter(names.filter(|name| shard(name) == shard(&"c0".into())).take(4));
    client.send("c0", "waits").await.unwrap();
    client.suspend_for("c0", Duration::MAX).await.unwrap();
    until("it has aged", async || figure("oldest_unread_age_seconds") >= 2.0).await;
    assert_eq!((figure("oldest_due_age_seconds"), figure("pool_members")), (0.0, 0.0));

    for name in &neighbours[1..] {
        client.send(name.clone(), "due").await.unwrap();
    }
    until("the backlog shows", async || figure("oldest_due_age_seconds") > 0.0).await;
    assert!(figure("oldest_due_age_seconds") < figure("oldest_unread_age_seconds"));
    let worker = client.join(Pool::new().room(1)).unwrap();
    until("channels queue", async || figure("pool_queued_channels") > 0.0).await;
    assert_eq!(figure("pool_members{topic=\"default\",group=\"default\"}"), 1.0);
    drop(worker);
    for name in &neighbours[1..] {
        client.delete(name.clone(), true).await.unwrap();
    }
    until("all is well", async || figure("oldest_due_age_seconds") + figure("pool_members") == 0.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn another_group_passes_for_no_server_of_turns_and_neither_adds_nor_hides_a_due_turn() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.builder().connect().await.unwrap();
    let change = TopicChange {
        name: "default".into(),
        history: Some(runnel_client::NEVER),
        holds_turns: Some(true),
        add_groups: vec!["billing".into()],
        ..Default::default()
    };
    client.set_topic(change).await.unwrap();
    let figure = |name| Scrape::of(&http).sum(name);
    let billed = |name| runnel_client::Channel::from(name).for_group("billing");
    let answered = client.send("answered", "hello").await.unwrap();
    client.attach("answered").await.unwrap().commit(answered).await.unwrap();
    for name in ["due", "also due"] {
        client.send(name, "hello").await.unwrap();
        client.suspend_for(billed(name), Duration::MAX).await.unwrap();
    }
    until("two turns are due", async || figure("due_turns") == 2.0).await;

    let _billing = client.join(Pool::new().for_group("billing")).unwrap();
    until("billing has a member", async || {
        figure("pool_members{topic=\"default\",group=\"billing\"}") == 1.0
    })
    .await;
    assert_eq!(figure("pool_members{topic=\"default\",group=\"default\"}"), 0.0);

    let page = probe(http[0], "/metrics").unwrap().1;
    let mut families = std::collections::BTreeSet::new();
    for family in page.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next()) {
        assert!(families.insert(family), "OpenMetrics forbids a second family {family}");
    }

    let unbilled = client.inspect("answered").await.unwrap().last.unwrap();
    client.skip(billed("answered"), unbilled).await.unwrap();
    assert_eq!(client.inspect("answered").await.unwrap().last, Some(unbilled), "the skip has left a record");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_node_shows_as_elections_and_lag_which_ends_when_it_returns() {
    let (mut cluster, http) = watched_cluster(3);
    let client = cluster.builder().connect().await.unwrap();
    let figure = |name| Scrape::of(&http[..2]).sum(name);
    until("node 3 leads", async || Scrape::of(&http[2..]).sum("replicas{role=\"leader\"}") > 0.0).await;
    let elections = figure("elections_total");
    cluster.kill(NodeId(3)).unwrap();
    for _ in 0..20 {
        client.send("chat", "hello").await.unwrap();
    }
    until("others lead", async || figure("elections_total") > elections).await;
    assert!(figure("replica_lag_entries{follower=\"3\"}") >= 20.0);
    cluster.start_node(NodeId(3)).unwrap();
    until("it has caught up", async || figure("replica_lag_entries{follower=\"3\"}") == 0.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_waits_for_others_is_alive_and_not_ready() {
    let (mut cluster, http) = watched_cluster(3);
    let is = |path, status, word: &str| probe(http[0], path) == Some((status, word.to_owned()));
    assert!(is("/readyz", 200, "serving") && is("/healthz", 200, "alive"));
    cluster.builder().connect().await.unwrap().send("chat", "hello").await.unwrap();
    cluster.nodes().for_each(|node| cluster.kill(node).unwrap());
    cluster.start_node(NodeId(1)).unwrap();
    until("it waits", async || is("/readyz", 503, "waiting")).await;
    assert!(is("/healthz", 200, "alive"));
    assert_eq!(Scrape::of(&http[..1]).sum("node_state{state=\"waiting\"}"), 1.0);
    [2, 3].into_iter().for_each(|node| cluster.start_node(NodeId(node)).unwrap());
    until("it serves", async || is("/readyz", 200, "serving")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_founder_without_its_peers_answers_through_a_crowd_of_idle_callers_and_logs_json() {
    let folder = tempfile::tempdir().unwrap();
    let [own, second, third, http] = free_addresses(4).unwrap().try_into().unwrap();
    let words =
        format!("serve --listen {own} --peers {own},{second},{third} --http {http} --log-format json");
    let node = Running::start(runnel(&words).env("RUNNEL_DATA", folder.path()));
    until("it answers", async || probe(http, "/healthz").is_some()).await;
    let _idle: Vec<_> = (0..600).map(|_| TcpStream::connect(http).unwrap()).collect();
    assert_eq!(probe(http, "/healthz"), Some((200, "alive".into())));
    assert_eq!(probe(http, "/readyz"), Some((503, "starting".into())));
    assert_eq!(Scrape::of(&[http]).sum("node_state{state=\"starting\"}"), 1.0);

    node.signal(Signal::TERM);
    let log = node.end().await.stderr;
    let lines: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(lines.iter().any(|line| line["address"] == http.to_string() && line["level"] == "INFO"), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_commit_counts_every_message_that_it_passes() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.builder().connect().await.unwrap();
    let (mut hold, mut last) = (client.attach("chat").await.unwrap(), None);
    for _ in 0..5 {
        client.send("chat", "hello").await.unwrap();
        last = Some(hold.next().await.unwrap().position);
    }
    hold.commit(last.unwrap()).await.unwrap();
    until("the commit is counted", async || Scrape::of(&http).sum("commits_total") == 1.0).await;
    assert_eq!(Scrape::of(&http).sum("committed_messages_total"), 5.0);
}
