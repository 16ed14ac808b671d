//! Holding a channel over HTTP: promises 4, 5, 6 and 8 for a holder that has nothing but an offset.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use http_body_util::BodyExt;
use runnel_bench::cluster::streams::{Events, Route};
use runnel_client::{Client, Code, NodeId, Position, TopicChange};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::harness::holder::{CHAT, EventSource, call, get, json, offset, post};
use crate::harness::web::{code, expect, watched_cluster};
use crate::harness::*;

const ATTACH: &str = "group=default";

async fn leader(cluster: &Cluster, client: &Client) -> NodeId {
    cluster.leader(client.locate("chat").unwrap().shard).await
}

#[tokio::test(flavor = "multi_thread")]
async fn any_node_continues_a_hold_commits_for_it_and_resumes_after_it() {
    let (_cluster, http) = watched_cluster(3);
    post(http[0], "[1, 2, 3]");
    let first = get(200, http[0], ATTACH);
    assert_eq!((first.body.as_str(), first.header("cache-control")), ("[1,2,3]", Some("no-store")));
    assert_eq!(first.header("etag"), None);
    post(http[1], "4");
    let more = get(200, http[1], &format!("{ATTACH}&live=long-poll&offset={}", offset(&first)));
    assert_eq!((more.body.as_str(), more.header("cache-control")), ("[4]", Some("no-store")));
    call(204, http[2], &format!("commit&offset={}", offset(&first)));

    let second = get(200, http[2], &format!("{ATTACH}&offset=-1"));
    assert_eq!(second.body, "[4]");
    let second = offset(&second);
    let [position, hold, _] = second.split('.').collect::<Vec<_>>()[..] else { panic!("{second}") };
    assert_eq!(code(call(400, http[0], &format!("commit&hold={hold}&position={position}0"))), "BEYOND_END");
    call(204, http[0], &format!("commit&hold={hold}&position={position}"));
    let state = json(get(200, http[1], "call=inspect"));
    assert_eq!((&state["groups"][0]["committed"], &state["last"]), (&json!(position), &json!(position)));
    call(204, http[1], &format!("detach&hold={hold}"));
    assert_eq!(code(get(409, http[2], &format!("offset={second}"))), "HOLD_LOST");
}

/// Attaches, and gives the bytes of one answer or one step of events, and the offset after it.
async fn attach_and_read(node: SocketAddr, path: &str, mode: &str) -> (Vec<u8>, String) {
    let mut connection = Route { address: node, tls: None, http2: false }.connect().await.unwrap();
    let answer = connection.ask(&format!("GET {path}?{ATTACH}{mode}"), &[], "").await.unwrap();
    if !mode.ends_with("sse") {
        let next = answer.headers()["stream-next-offset"].to_str().unwrap().to_owned();
        return (answer.into_body().collect().await.unwrap().to_bytes().to_vec(), next);
    }
    let (mut events, mut text) = (Events::of(answer).await.unwrap(), Vec::new());
    loop {
        match in_time("an event", events.next()).await.unwrap().unwrap() {
            event if event.kind == "data" => text.extend(event.data.bytes()),
            control => return (text, control.id.trim_end_matches(";closed").into()),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_inside_a_character_leaves_its_start_to_any_successor() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.client().await;
    let far = [vec![&b"a"[..], b"\xf0"], vec![b""; 20]].concat();
    // The messages, which end inside a 🙂, the rest of that, and how many messages a commit covers.
    type Cut<'a> = (&'a [&'a [u8]], &'a [u8], usize);
    let cuts: [Cut; 4] = [
        (&[b"a\xf0"], b"\x9f\x99\x82", 0),
        (&[b"a", b"b", b"c\xf0\x9f"], b"\x99\x82", 2),
        (&[b"a", b"\xf0", b"", b"\x9f\x99", b""], b"\x82", 1),
        (&far, b"\x9f\x99\x82", 0),
    ];
    for (cut, (messages, rest, covered)) in cuts.into_iter().enumerate() {
        for (way, mode) in ["", "&live=long-poll", "&live=sse"].into_iter().enumerate() {
            let name = format!("text-{cut}-{way}");
            let path = format!("/v1/topics/default/{name}");
            expect(201, http[0], &format!("PUT {path}"), &[("Content-Type", "text/plain")], "");
            for message in messages {
                client.send(&name[..], message.to_vec()).await.unwrap();
            }
            let (_, offset) = attach_and_read(http[0], &path, "&live=sse").await;
            let [position, hold, _] = offset.split('.').collect::<Vec<_>>()[..] else { panic!("{offset}") };
            let owed = offset.split_once('~').unwrap().1;
            let (status, call) = match way {
                0 => (204, format!("commit&offset={offset}")),
                1 => (204, format!("commit&hold={hold}&position={position}~{owed}")),
                _ => (200, format!("suspend&for=1&commit=true&offset={offset}")),
            };
            let answer = expect(status, http[0], &format!("POST {path}?call={call}"), &[], "");
            client.send(&name[..], rest.to_vec()).await.unwrap();
            client.resume(&name[..]).await.unwrap();

            let (text, _) = attach_and_read(http[0], &path, mode).await;
            assert_eq!(text, [&messages[covered..].concat(), rest].concat(), "{name}");
            let committed = Position::new(position.parse::<Position>().unwrap().life, covered as u64);
            assert_eq!(answer.header("stream-committed"), Some(&committed.to_string()[..]), "{name}");
            let late = expect(409, http[0], &format!("POST {path}?call={call}"), &[], "");
            assert_eq!(code(late), "DISPLACED");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_text_that_is_closed_inside_a_character_is_committed_to_its_end() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.client().await;
    expect(201, http[0], &format!("PUT {CHAT}"), &[("Content-Type", "text/plain")], "");
    client.send("chat", &b"a\xf0"[..]).await.unwrap();
    let (_, inside) = attach_and_read(http[0], CHAT, "&live=sse").await;
    expect(204, http[0], &format!("POST {CHAT}"), &[("Stream-Closed", "true")], "");
    call(204, http[0], &format!("commit&offset={inside}"));
    assert_eq!(group(&client, "chat").await.unread, 1);

    let (rest, end) = attach_and_read(http[0], CHAT, &format!("&offset={inside}")).await;
    assert_eq!(rest, b"\xf0");
    call(204, http[0], &format!("commit&offset={end}"));
    call(204, http[0], &format!("commit&offset={inside}"));
    assert_eq!(group(&client, "chat").await.unread, 0);
    assert_eq!(attach_and_read(http[0], CHAT, "").await.0, b"");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_displaced_reader_is_told_and_no_reconnect_takes_the_channel_back() {
    let (_cluster, http) = watched_cluster(3);
    // It has had no message, and the channel does not even exist.
    let mut old = EventSource::open(http[0], &format!("{ATTACH}&format=messages"), None);
    let last = old.event().unwrap().id;
    let started = Instant::now();
    let new = offset(&get(204, http[1], &format!("{ATTACH}&live=long-poll")));
    assert!(started.elapsed() < Duration::from_secs(10), "an attach must not wait for a message");
    post(http[2], "1");
    assert_eq!(old.next("problem").data["code"], "DISPLACED");
    assert!(old.event().is_none());

    for node in http.iter().copied() {
        let reconnect = format!("GET {CHAT}?{ATTACH}&live=sse&offset=-1");
        assert_eq!(code(expect(409, node, &reconnect, &[("Last-Event-ID", &last)], "")), "DISPLACED");
        for mode in ["", "&live=long-poll", "&live=sse"] {
            assert_eq!(code(get(409, node, &format!("{ATTACH}&offset={last}{mode}"))), "DISPLACED");
        }
        for late in ["commit", "suspend&for=ever", "resume", "fail", "detach"] {
            assert_eq!(code(call(409, node, &format!("{late}&offset={last}"))), "DISPLACED");
        }
    }
    assert_eq!(get(200, http[0], &format!("offset={new}")).body, "[1]");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_native_holder_and_one_over_http_displace_each_other() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.client().await;
    post(http[0], "[1, 2, 3]");
    let mut native = client.attach("chat").await.unwrap();
    let one = next(&mut native).await.position;
    native.commit(one).await.unwrap();

    let mut source = EventSource::open(http[0], &format!("{ATTACH}&format=messages"), None);
    let messages = source.next("data").data;
    assert_eq!((&messages[0]["body"], &messages[1]["body"]), (&json!("2"), &json!("3")));
    assert_refused(native.commit(one.next()).await, Code::Displaced);
    call(204, http[0], &format!("commit&offset={}", messages[0]["offset"].as_str().unwrap()));

    let mut native = client.attach("chat").await.unwrap();
    assert_eq!(source.next("problem").data["code"], "DISPLACED");
    call(409, http[0], &format!("commit&offset={}", messages[1]["offset"].as_str().unwrap()));
    let three = next(&mut native).await;
    assert_eq!(three.body, "3");
    // The native hold's number is easy to guess, and is no lease.
    let displaced: u64 = messages[0]["offset"].as_str().unwrap().split('.').nth(1).unwrap().parse().unwrap();
    for hold in [0, displaced + 1] {
        call(409, http[0], &format!("commit&hold={hold}&position={}", three.position));
        call(409, http[0], &format!("suspend&hold={hold}&for=ever"));
        get(409, http[0], &format!("offset={one}.{hold}.0"));
    }
    assert_eq!(group(&client, "chat").await.unread, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_outlives_the_node_that_served_it() {
    let (mut cluster, _) = watched_cluster(3);
    let client = cluster.client().await;
    let leader = leader(&cluster, &client).await;
    let [follower, other] = cluster.others(leader);
    let (mut last, mut sent) = (None, 0);
    let other = cluster.http(other).unwrap();
    post(other, "0");
    for serving in [follower, leader] {
        let mut source = EventSource::open(cluster.http(serving).unwrap(), ATTACH, last.as_deref());
        let event = source.next("data");
        assert_eq!(event.data, json!([sent]));
        cluster.kill(serving).unwrap();
        sent += 1;
        post(other, &sent.to_string());
        last = Some(event.id);
        cluster.start_node(serving).unwrap();
        cluster.until_whole();
    }
    assert_eq!(EventSource::open(other, ATTACH, last.as_deref()).next("data").data, json!([2]));
    call(204, other, &format!("commit&offset={}", last.unwrap()));
    assert_eq!(group(&client, "chat").await.unread, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_suspension_outlasts_the_leader_and_ends_unprompted() {
    const SPAN: Duration = Duration::from_secs(5);
    let (mut cluster, _) = watched_cluster(3);
    let client = cluster.client().await;
    let leader = leader(&cluster, &client).await;
    let [near, far] = cluster.others(leader).map(|node| cluster.http(node).unwrap());
    post(near, "[1, 2]");
    let mut source = EventSource::open(near, &format!("{ATTACH}&format=messages"), None);
    let taken = source.next("data");

    let (started, one) = (Instant::now(), taken.data[0]["offset"].as_str().unwrap());
    let paused = json(call(200, far, &format!("suspend&for={}&commit=true&offset={one}", millis(SPAN))));
    cluster.kill(leader).unwrap();
    post(far, "3");
    let read = get(200, far, &format!("offset={}", taken.id));
    assert!(started.elapsed() < SPAN, "the failover took as long as the suspension");
    assert_eq!((read.body.as_str(), read.header("stream-up-to-date")), ("[]", Some("true")));
    assert_eq!(json(get(200, far, "call=inspect"))["groups"][0]["paused"], paused);

    let again = source.next("data").data;
    assert_waited(started, SPAN);
    assert_eq!((&again[0]["body"], &again[1]["body"]), (&json!("2"), &json!("3")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failure_comes_again_and_parks_and_an_operator_suspends_and_resumes() {
    let (cluster, http) = watched_cluster(1);
    let change = TopicChange { max_attempts: Some(2), ..topic("default") };
    cluster.client().await.set_topic(change).await.unwrap();
    let (node, closing) = (http[0], [("Content-Type", "application/json"), ("Stream-Closed", "true")]);
    expect(204, node, &format!("POST {CHAT}"), &closing, "1");
    let read = |status, offset: &str| get(status, node, &format!("live=long-poll&offset={offset}"));
    let first = offset(&get(200, node, ATTACH));
    assert_eq!(json(call(200, node, &format!("fail&offset={first}")))["attempts"], 1);
    let again = read(200, &first);
    assert_eq!((again.body.as_str(), again.header("stream-closed")), ("[1]", Some("true")));
    assert_eq!(json(call(200, node, &format!("fail&offset={first}")))["parked"], true);

    let assert_paused = || {
        let read = get(200, node, &format!("offset={first}"));
        assert_eq!((read.body.as_str(), read.header("stream-closed")), ("[]", None));
    };
    assert_paused();
    assert_eq!(code(call(409, node, &format!("resume&offset={first}"))), "SUSPENDED_BY_OPERATOR");
    assert_paused();
    call(204, node, "resume&group=default");
    call(204, node, &format!("resume&offset={first}"));
    assert_eq!(json(call(200, node, "suspend&for=ever"))["suspended_until"], "never");
    assert_paused();
    assert_eq!(get(200, node, "offset=-1").body, "[1]");
    call(204, node, "resume&group=default");
    let last = offset(&read(200, &first));
    call(204, node, &format!("commit&offset={last}"));
    assert_eq!(code(call(409, node, &format!("fail&offset={last}"))), "NOTHING_UNREAD");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ttl_takes_nothing_that_was_delivered_and_not_committed_though_the_lease_lapses() {
    let (cluster, http) = watched_cluster(1);
    let (client, node) = (cluster.client().await, http[0]);
    expect(201, node, &format!("PUT {CHAT}"), &[("Content-Type", "text/plain"), ("Stream-TTL", "1")], "one");
    let started = Instant::now();
    let lapsed = offset(&get(200, node, &format!("{ATTACH}&lease=2000")));
    until("the lease has lapsed", async || group(&client, "chat").await.holder.is_none()).await;
    assert_waited(started, Duration::from_secs(2));
    assert_eq!(code(call(409, node, &format!("commit&offset={lapsed}"))), "HOLD_LOST");
    throughout(2 * QUIET, async || assert!(exists(&client, "chat").await)).await;

    let read = get(200, node, ATTACH);
    assert_eq!(read.body, "one");
    call(204, node, &format!("commit&offset={}", offset(&read)));
    until_gone(&client, "chat").await;
    post(node, "2");
    assert_eq!(get(200, node, &format!("offset={}", offset(&read))).body, "[2]");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failure_with_an_offset_from_before_a_skip_is_refused() {
    let (cluster, http) = watched_cluster(1);
    let (client, node) = (cluster.client().await, http[0]);
    expect(204, node, &format!("POST {CHAT}"), &[("Content-Type", "application/json")], "[1, 2]");
    let before = offset(&get(200, node, ATTACH));
    client.skip("chat", client.inspect("chat").await.unwrap().first.unwrap()).await.unwrap();
    assert_eq!(code(call(412, node, &format!("fail&offset={before}"))), "WRONG_POSITION");
    let after = offset(&get(200, node, &format!("offset={before}")));
    assert_eq!(json(call(200, node, &format!("fail&offset={after}")))["attempts"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_lasts_while_its_holder_slowly_takes_one_large_message() {
    const SIZE: usize = 1_000_000;
    /// A lease of 4 s that is not renewed is over after 6 s.
    const READ_TIME: Duration = Duration::from_secs(8);
    let (_cluster, http) = watched_cluster(1);
    let node = http[0];
    expect(201, node, &format!("PUT {CHAT}"), &[("Content-Type", "text/plain")], &"x".repeat(SIZE));
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(16 << 10).unwrap();
    let mut stream = socket.connect(node).await.unwrap();
    let request = format!("GET {CHAT}?{ATTACH}&live=sse&lease=4000 HTTP/1.1\r\nHost: {node}\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();

    let (began, mut received) = (Instant::now(), Vec::new());
    while received.len() < SIZE {
        let mut piece = [0; 4 << 10];
        let count = stream.read(&mut piece).await.unwrap();
        assert_ne!(count, 0, "the stream has ended");
        received.extend_from_slice(&piece[..count]);
        let due = began + READ_TIME.mul_f64(received.len() as f64 / SIZE as f64);
        tokio::time::sleep_until(due.into()).await;
    }
    let text = String::from_utf8(received).unwrap();
    let offset = text.lines().find_map(|line| line.strip_prefix("id:")).unwrap();
    call(204, node, &format!("commit&offset={offset}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_s_plain_reads_and_polls_have_only_whole_characters() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.client().await;
    for (way, mode) in ["", "&live=long-poll"].into_iter().enumerate() {
        let (name, path) = (way.to_string(), format!("/v1/topics/default/{way}"));
        expect(201, http[0], &format!("PUT {path}"), &[("Content-Type", "text/plain")], "");
        for message in [&b"a\xc3"[..], b"\xa9b\xc3"] {
            client.send(&name[..], message).await.unwrap();
        }
        let (text, offset) = attach_and_read(http[0], &path, mode).await;
        assert_eq!(text, "aéb".as_bytes());
        expect(204, http[0], &format!("POST {path}?call=commit&offset={offset}"), &[], "");
        client.send(&name[..], &b"\xa9"[..]).await.unwrap();
        assert_eq!(attach_and_read(http[0], &path, mode).await.0, "ébé".as_bytes());
    }
}
