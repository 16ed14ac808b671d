//! Who may use streams over HTTP: tokens, and pages of other origins.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use runnel_auth::{Action, Grant, KeySet, Names, Signer};
use runnel_bench::cluster::http_addresses;
use runnel_bench::cluster::streams::Route;
use runnel_client::{NodeId, TopicChange};

use crate::harness::guarded::{Guarded, LONG, on_prefix, sign, talk};
use crate::harness::web::{code, expect, request, watched_cluster};
use crate::harness::*;

const TEXT: (&str, &str) = ("Content-Type", "text/plain");
const EVIL: (&str, &str) = ("Origin", "https://evil.example");
const BROWSER: (&str, &str) = ("User-Agent", "Mozilla/5.0 (X11; Linux x86_64)");
const ALLOWED: &str = "access-control-allow-origin";

fn guarded() -> (Guarded, SocketAddr) {
    let guarded =
        Guarded::start_with(1, |options| options.http = http_addresses(&options.addresses).unwrap());
    let http = guarded.cluster.http(NodeId(1)).unwrap();
    (guarded, http)
}

fn on_own(action: Action) -> [Grant; 1] {
    [Grant { action, topic: "streams".into(), names: Names::Channel("own/1".into()), group: None }]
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

/// Every request that begins the hold of a group, or acts for the hold that has this offset.
fn holder_routes(group: &str, offset: &str) -> Vec<(&'static str, String)> {
    let reads = [format!("offset={offset}"), format!("offset={offset}&format=messages")];
    let calls = ["commit", "suspend&for=1", "resume", "fail", "detach"];
    let mut routes = Vec::from(reads.map(|query| ("GET", format!("{query}{group}"))));
    routes.extend(calls.map(|call| ("POST", format!("call={call}&offset={offset}{group}"))));
    routes.push(("POST", format!("call=attach{group}")));
    routes.extend((!group.is_empty()).then(|| ("GET", group.into())));
    routes
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_to_read_watches_and_one_for_a_group_holds_in_no_other() {
    let (guarded, http) = guarded();
    let client = guarded.cluster.client().await;
    let groups = vec!["default".into(), "audit".into()];
    client.create_topic(TopicChange { add_groups: groups, ..topic("chat") }).await.unwrap();
    client.send(("chat", "own"), "hello").await.unwrap();
    let token = |action, group: Option<&str>| {
        guarded.token("tab", &[Grant { group: group.map(String::from), ..on_prefix(action, "chat", "own") }])
    };
    let ask = |token: &str, method: &str, query: &str| {
        let route = format!("{method} /v1/topics/chat/own?access_token={token}&{query}");
        request(http, &route, &[TEXT], "").unwrap()
    };
    let [agent, auditor] = ["default", "audit"].map(|group| token(Action::Consume, Some(group)));
    let reader = token(Action::Read, None);
    let offset = |token, query| ask(token, "GET", query).header("stream-next-offset").unwrap().to_owned();
    let (of_agent, of_auditor) = (offset(&agent, "group=default"), offset(&auditor, "group=audit"));
    let before = client.inspect(("chat", "own")).await.unwrap();

    for token in [&reader, &auditor] {
        for query in ["", "offset=-1&live=long-poll", "format=messages"] {
            assert!(ask(token, "GET", query).body.contains("hello"), "{query}");
        }
        assert_eq!([ask(token, "HEAD", "").status, ask(token, "GET", "call=inspect").status], [200, 200]);
        for (method, query) in [("PUT", ""), ("POST", ""), ("DELETE", ""), ("POST", "call=suspend&for=ever")]
        {
            assert_eq!(ask(token, method, query).status, 403, "{method} {query}");
        }
    }
    let default_routes = [holder_routes("", &of_agent), holder_routes("&group=default", &of_agent)].concat();
    let audit_routes = holder_routes("&group=audit", &of_auditor);
    for (token, routes) in [
        (&reader, &default_routes),
        (&reader, &audit_routes),
        (&auditor, &default_routes),
        (&agent, &audit_routes),
    ] {
        for (method, query) in routes {
            assert_eq!(ask(token, method, query).status, 403, "{method} {query}");
        }
    }
    // Another group's fencing token is of no use in the caller's own group.
    assert_eq!(ask(&auditor, "POST", &format!("call=commit&group=audit&offset={of_agent}")).status, 409);
    assert_eq!(client.inspect(("chat", "own")).await.unwrap(), before);

    for (token, routes) in [(&agent, &default_routes), (&auditor, &audit_routes)] {
        for (method, query) in routes {
            assert_ne!(ask(token, method, query).status, 403, "{method} {query}");
        }
    }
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
    // A browser says nothing of the kind to an address like 0.0.0.0, which leads to loopback all the same.
    let attach = "GET /v1/topics/default/chat?group=default";
    expect(403, http, attach, &[BROWSER], "");
    expect(403, http, attach, &[BROWSER, ("Referer", "https://evil.example/https://app.example")], "");
    expect(404, http, "GET /v1/stream/chat", &[BROWSER, ("Referer", "https://app.example/page")], "");
    expect(404, http, "GET /v1/stream/chat", &[BROWSER, ("Sec-Fetch-Site", "none")], "");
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

/// A request whose body has yet to be written, and which may take 5 s for each step.
fn begin(http: SocketAddr, route: &str, length: usize) -> TcpStream {
    let (mut stream, patience) = (TcpStream::connect(http).unwrap(), Some(Duration::from_secs(5)));
    stream.set_read_timeout(patience).and(stream.set_write_timeout(patience)).unwrap();
    write!(stream, "{route} HTTP/1.1\r\nHost: {http}\r\nContent-Length: {length}\r\n\r\n").unwrap();
    stream
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_takes_none_of_the_room_that_appends_need() {
    let (_cluster, http) = watched_cluster(1);
    let (mut call, mut status) = (begin(http[0], "POST /v1/topics/default/chat?call=attach", 2), [0; 12]);
    call.write_all(b"x").unwrap();
    call.read_exact(&mut status).expect("it is refused at its first byte");
    assert_eq!(&status, b"HTTP/1.1 400");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_waits_keeps_no_body_waiting() {
    let (_cluster, http) = watched_cluster(1);
    let made = expect(201, http[0], "PUT /v1/stream/chat", &[TEXT], "");
    let route =
        format!("GET /v1/stream/chat?live=long-poll&offset={}", made.header("stream-next-offset").unwrap());
    let (body, began) = (vec![0; 15 << 20], Instant::now());
    begin(http[0], &route, body.len()).write_all(&body).unwrap();
    assert!(began.elapsed() < Duration::from_secs(10), "it was read only when the wait was over");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subject_that_asks_for_much_and_awaits_none_of_it_keeps_no_other_from_reading() {
    let (guarded, http) = guarded();
    let url =
        |name: &str| format!("/v1/topics/default/{name}?access_token={}", guarded.token(name, &talk(name)));
    let (greedy, modest) = (url("greedy"), url("modest"));
    expect(204, http, &format!("POST {greedy}"), &[TEXT], &"x".repeat(1_000_000));
    expect(204, http, &format!("POST {modest}"), &[TEXT], "x");
    let route = Route { address: http, tls: guarded.cluster.tls(), http2: true };
    let flood = async |_| {
        let (mut connection, read) = (route.connect().await.unwrap(), format!("GET {greedy}"));
        for _ in 0..400 {
            _ = tokio::time::timeout(Duration::from_millis(5), connection.ask(&read, &[], "")).await;
        }
    };
    futures_util::future::join_all((0..64).map(flood)).await;
    let began = Instant::now();
    expect(200, http, &format!("GET {modest}"), &[], "");
    assert!(began.elapsed() < Duration::from_secs(5), "{:?}", began.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_metrics_show_a_file_of_keys_or_certificates_while_it_is_refused() {
    let (guarded, http) = guarded();
    let admin = format!("Bearer {}", guarded.token("ops", &[on_prefix(Action::Admin, "*", "")]));
    let shows =
        |line: &str| expect(200, http, "GET /metrics", &[("Authorization", &admin)], "").body.contains(line);
    let page = expect(200, http, "GET /metrics", &[("Authorization", &admin)], "").body;
    let left = page.lines().find_map(|line| line.strip_prefix("runnel_certificate_left_seconds ")).unwrap();
    let life = runnel_tls::authority::AUTHORITY_LIFE.as_secs_f64();
    assert!((life - 3_600.0..=life).contains(&left.parse::<f64>().unwrap()), "{left}");
    let own = guarded.cluster.certificates().join(guarded.cluster.address(NodeId(1)).ip().to_string());
    for (label, file) in [("token_keys", guarded.keys_file()), ("tls", own.join("node.pem"))] {
        let sound = std::fs::read(&file).unwrap();
        for (contents, value) in [(&b"half"[..], 1), (&sound, 0)] {
            std::fs::write(&file, contents).unwrap();
            let line = format!("runnel_file_refused{{file=\"{label}\"}} {value}");
            until(&line, async || shows(&line)).await;
        }
    }
}

#[test]
fn a_producer_that_is_ahead_of_the_pace_for_arrays_waits_and_is_not_refused() {
    let (guarded, http) = guarded();
    let token = format!("Bearer {}", guarded.token("model", &[on_prefix(Action::Send, "streams", "")]));
    let headers = [("Authorization", &token[..]), ("Content-Type", "application/json")];
    // With this name, 7,000 digits take almost 2 s of the pace and are one append, and 10,001 are stored in parts.
    let path = format!("/v1/stream/{}", "n".repeat(255));
    expect(201, http, &format!("PUT {path}"), &headers, "");
    for (seq, digits) in [7_000, 7_000, 7_000, 10_001].into_iter().enumerate() {
        let seq = seq.to_string();
        let producer = [("Producer-Id", "model"), ("Producer-Epoch", "0"), ("Producer-Seq", &seq)];
        let array = format!("[{}1]", "1,".repeat(digits - 1));
        expect(200, http, &format!("POST {path}"), &[&headers[..], &producer].concat(), &array);
    }
}
