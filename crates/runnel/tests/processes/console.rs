//! What the console's server says, and to whom. `clients/python/tests/test_console.py` has the page in a browser.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use runnel_client::NodeId;
use serde_json::Value;

use crate::harness::web::{request, watched_cluster};
use crate::harness::*;

const OWN: (&str, &str) = ("Runnel-Console", "1");
const JSON: (&str, &str) = ("Content-Type", "application/json");
const CHAT: &str = r#"{"topic": "default", "name": "chat"}"#;
const API: [&str; 7] = [
    "GET /api/cluster",
    "GET /api/search?topic=default&name=chat",
    "GET /api/channel?topic=default&name=chat",
    "GET /api/messages?topic=default&name=chat",
    "GET /api/turns?topic=default&name=chat",
    "POST /api/resume",
    "POST /api/suspend",
];

#[track_caller]
fn get(address: SocketAddr, path: &str) -> Value {
    let response = request(address, &format!("GET /api/{path}"), &[OWN], "").unwrap();
    assert_eq!(response.status, 200, "{response:?}");
    serde_json::from_str(&response.body).unwrap()
}

fn each(list: &Value, field: &str) -> Vec<String> {
    list.as_array().unwrap().iter().map(|item| item[field].as_str().unwrap().to_owned()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn another_sites_page_can_neither_read_nor_change_anything() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.builder().connect().await.unwrap();
    client.send("chat", "private").await.unwrap();
    let ask = |route: &str, headers: &[(&str, &str)]| request(http[0], route, headers, CHAT).unwrap();
    let is_suspended = async || {
        client.inspect("chat").await.unwrap().groups[0].paused.unwrap_or_default().suspended_until != 0
    };

    for host in ["evil.example", "localhost.evil.example:80", "127.0.0.1.evil.example", ""] {
        for route in API.into_iter().chain(["GET /metrics"]) {
            assert_eq!(ask(route, &[OWN, JSON, ("Host", host)]).status, 421, "{host} {route}");
        }
    }
    for route in API {
        assert_eq!(ask(route, &[JSON]).status, 403, "{route}");
        let preflight = format!("OPTIONS {}", route.split_once(' ').unwrap().1);
        let answer =
            ask(&preflight, &[("Origin", "http://evil.example"), ("Access-Control-Request-Method", "POST")]);
        assert!(answer.status >= 400 && !answer.head.contains("access-control"), "{answer:?}");
    }
    assert!(ask("GET /", &[]).head.contains("frame-ancestors 'none'"));
    assert!(!is_suspended().await);

    for route in API {
        assert_eq!(ask(route, &[OWN, JSON, ("Host", "localhost:80")]).status, 200, "{route}");
    }
    assert!(is_suspended().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_channel_that_lags_most_is_found_behind_pages_of_others_and_goes_when_it_is_read() {
    let (cluster, http) = watched_cluster(3);
    let client = cluster.builder().connect().await.unwrap();
    client.send("resting", "hello").await.unwrap();
    client.suspend_for("resting", Duration::MAX).await.unwrap();
    let position = client.send("zz-stuck", "hello").await.unwrap();
    let sent = client.inspect("zz-stuck").await.unwrap().unread_since;
    until("time has passed", async || now_millis() > sent + 2 * millis(CLOCK_ERROR)).await;
    try_join_all((0..1_500).map(|number| client.send(format!("chat-{number}"), "hello"))).await.unwrap();

    let lagging = || each(&get(http[1], "cluster")["lagging"]["channels"], "name");
    let has_ends =
        |names: Vec<String>| names.len() > 2 && names[0] == "zz-stuck" && names[names.len() - 1] == "resting";
    until("it is first, and the older one that is suspended last", async || has_ends(lagging())).await;
    client.attach("zz-stuck").await.unwrap().commit(position).await.unwrap();
    until("it has gone", async || !lagging().contains(&"zz-stuck".into())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thousand_looks_cost_a_shard_no_more_than_one_a_second() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.builder().connect().await.unwrap();
    client.send("chat", "hello").await.unwrap();
    // Each `inspect` takes an entry, to show that its leader still leads.
    let entries =
        async || runnel_client::node_status(&cluster.servers(), PATIENCE).await.unwrap().counters["entries"];
    get(http[0], "channel?topic=default&name=chat");
    let (before, started) = (entries().await, Instant::now());
    for _ in 0..1_000 {
        get(http[0], "cluster");
        get(http[0], "channel?topic=default&name=chat");
    }
    // The shards also note the time, and the search for lagging channels makes a few calls.
    let (taken, allowed) = (entries().await - before, 10 * (started.elapsed().as_secs() + 1));
    assert!(taken <= allowed, "{taken} entries, and {allowed} were allowed");
}

#[tokio::test(flavor = "multi_thread")]
async fn it_tells_of_lost_nodes_when_no_shard_has_a_leader() {
    let (mut cluster, http) = watched_cluster(3);
    let states = |kind: &str| each(&get(http[0], "cluster")[kind], "state");
    until("all is whole", async || states("shards") == ["whole"; 5]).await;
    cluster.kill(NodeId(3)).unwrap();
    until("each shard is short", async || states("shards") == ["degraded"; 5]).await;
    cluster.pause(NodeId(2)).unwrap();
    until("none has a leader", async || states("shards") == ["leaderless"; 5]).await;
    assert_eq!(states("nodes")[1..], ["unreachable"; 2]);
}
