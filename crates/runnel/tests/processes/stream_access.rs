//! Who may use streams over HTTP: tokens, and pages of other origins.

use std::net::SocketAddr;
use std::time::Duration;

use runnel_auth::{Action, Grant, KeySet, Names, Signer};
use runnel_bench::cluster::http_addresses;
use runnel_client::NodeId;

use crate::harness::guarded::{Guarded, LONG, sign};
use crate::harness::web::{code, expect, request, watched_cluster};
use crate::harness::*;

const TEXT: (&str, &str) = ("Content-Type", "text/plain");
const EVIL: (&str, &str) = ("Origin", "https://evil.example");
const ALLOWED: &str = "access-control-allow-origin";

fn guarded() -> (Guarded, SocketAddr) {
    let guarded =
        Guarded::start_with(1, |options| options.http = http_addresses(&options.addresses).unwrap());
    let http = guarded.cluster.http(NodeId(1)).unwrap();
    (guarded, http)
}

fn on_own(action: Action) -> [Grant; 1] {
    [Grant { action, topic: "streams".into(), names: Names::Channel("own/1".into()) }]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_for_one_channel_gives_its_action_there_and_nothing_else() {
    let (guarded, http) = guarded();
    let [send, consume, admin] =
        [Action::Send, Action::Consume, Action::Admin].map(|action| guarded.token("tab", &on_own(action)));
    let ask = |status, method: &str, path: &str, token: &str| {
        let headers = [TEXT, EVIL, ("Authorization", &format!("Bearer {token}"))];
        let response = expect(status, http, &format!("{method} /v1/{path}"), &headers, "x");
        // A page must be able to see that it needs a new token.
        assert_eq!(response.header(ALLOWED), Some(EVIL.1));
    };
    let forged = sign(&Signer::generate(), "tab", LONG, &on_own(Action::Admin));
    for (method, status, enough, too_little) in [
        ("PUT", 201, &send, [&consume, &consume]),
        ("POST", 204, &send, [&consume, &consume]),
        ("GET", 200, &consume, [&send, &send]),
        ("HEAD", 200, &consume, [&send, &send]),
        ("DELETE", 204, &admin, [&send, &consume]),
    ] {
        ask(401, method, "stream/own/1", "");
        ask(401, method, "stream/own/1", &forged);
        too_little.iter().for_each(|token| ask(403, method, "stream/own/1", token));
        for other in [
            "stream/own/10",
            "stream/own/1/",
            "stream/own/1/../2",
            "stream/own%252F1",
            "topics/default/own/1",
        ] {
            ask(403, method, other, &admin);
        }
        ask(status, method, "topics/streams/own%2F1", enough);
    }

    let made = expect(201, http, &format!("PUT /v1/stream/own/1?access_token={send}"), &[TEXT], "private");
    assert_eq!(made.header("location"), Some(format!("https://{http}/v1/stream/own/1").as_str()));
    let read = expect(200, http, &format!("GET /v1/stream/own/1?access_token={consume}"), &[], "");
    assert_eq!((read.body.as_str(), read.header("cache-control")), ("private", Some("private, no-cache")));
    let log = std::fs::read_to_string(guarded.cluster.log(NodeId(1))).unwrap();
    assert!(!log.contains(&send) && !log.contains(&consume));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_has_been_let_in_still_ends_with_its_time_or_its_key() {
    let (guarded, http) = guarded();
    let head =
        |token: &str| request(http, &format!("GET /v1/stream/own/1?access_token={token}"), &[], "").unwrap();
    let lasting = guarded.token("tab", &on_own(Action::Consume));
    assert_eq!(head(&lasting).status, 404);
    let brief = sign(&guarded.signer, "tab", Duration::from_secs(3), &on_own(Action::Consume));
    assert_eq!(head(&brief).status, 404);
    until("it has expired", async || code(head(&brief)) == "TOKEN_EXPIRED").await;

    let mut keys = KeySet::default();
    keys.add(&Signer::generate());
    std::fs::write(guarded.keys_file(), keys.to_json()).unwrap();
    until("its key has gone", async || code(head(&lasting)) == "UNAUTHENTICATED").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn without_tokens_only_loopback_and_named_origins_get_anything_done() {
    let cluster = Cluster::start_with(1, |options| {
        options.http = http_addresses(&options.addresses).unwrap();
        options.serve_args.push("--http-origins=https://app.example".into());
    });
    let (http, client) = (cluster.http(NodeId(1)).unwrap(), cluster.builder().connect().await.unwrap());
    let (post, preflight) = ("POST /v1/topics/default/chat", "OPTIONS /v1/topics/default/chat");
    for origin in
        ["null", "http://app.example", "https://app.example.evil.example", "http://localhost.evil.example"]
    {
        assert_eq!(expect(403, http, post, &[TEXT, ("Origin", origin)], "x").header(ALLOWED), None);
        assert_eq!(expect(204, http, preflight, &[("Origin", origin)], "").header(ALLOWED), None);
    }
    // An image's request names no origin, and a page whose name has been pointed here is of the node's own.
    expect(403, http, "GET /v1/topics/default/chat", &[("Sec-Fetch-Site", "cross-site")], "");
    expect(421, http, post, &[TEXT, ("Host", "evil.example")], "x");
    assert!(!exists(&client, "chat").await);

    for origin in ["https://app.example", "http://localhost:5173", "http://127.0.0.1:3000", "http://[::1]"] {
        assert_eq!(expect(204, http, preflight, &[("Origin", origin)], "").header(ALLOWED), Some(origin));
        let sent = expect(204, http, post, &[TEXT, ("Origin", origin)], "x");
        assert_eq!(sent.header(ALLOWED), Some(origin));
        assert_eq!(sent.header("access-control-expose-headers"), Some("*"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_cannot_run_on_the_consoles_origin() {
    let (_cluster, http) = watched_cluster(1);
    expect(
        201,
        http[0],
        "PUT /v1/stream/page",
        &[("Content-Type", "text/html")],
        "<script>alert(1)</script>",
    );
    let page = expect(200, http[0], "GET /v1/stream/page", &[("Sec-Fetch-Dest", "document")], "");
    assert!(page.header("content-security-policy").unwrap().starts_with("sandbox; default-src 'none'"));
    expect(201, http[0], "PUT /v1/stream/code", &[("Content-Type", "text/javascript")], "alert(1)");
    expect(403, http[0], "GET /v1/stream/code", &[("Sec-Fetch-Dest", "script")], "");
}
