//! Long-polls and server-sent events: through a failover, past readers that stop, and until a token or a node ends them.

use std::collections::BTreeSet;
use std::net::{SocketAddr, TcpStream};
use std::ops::Range;
use std::time::Duration;

use futures_util::future::join_all;
use http_body_util::BodyExt;
use runnel_auth::{Action, KeySet, Signer};
use runnel_bench::cluster::http_addresses;
use runnel_bench::cluster::streams::{Connection, Event, Events, Route, text};
use runnel_client::{Client, Code, HoldEvent, NodeId, Position};
use serde_json::Value;

use crate::harness::guarded::{Guarded, LONG, on_prefix, sign};
use crate::harness::program::{Running, runnel};
use crate::harness::web::{Scrape, probe, request, watched_cluster};
use crate::harness::*;

const JSON: (&str, &str) = ("content-type", "application/json");

fn plain(address: SocketAddr) -> Route {
    Route { address, tls: None, http2: false }
}

fn create(address: SocketAddr, name: &str) {
    assert_eq!(request(address, &format!("PUT /v1/stream/{name}"), &[JSON], "").unwrap().status, 201);
}

async fn send(client: &Client, name: &str, body: impl ToString) -> Position {
    client.send(("streams", name), body.to_string()).await.unwrap()
}

async fn open_on(connection: &mut Connection, name: &str, headers: &[(&str, &str)]) -> Events {
    let answer = connection.ask(&format!("GET /v1/stream/{name}?offset=-1&live=sse"), headers, "").await;
    Events::of(answer.unwrap()).await.unwrap()
}

async fn open(address: SocketAddr, name: &str, headers: &[(&str, &str)]) -> Events {
    open_on(&mut plain(address).connect().await.unwrap(), name, headers).await
}

async fn until_event(events: &mut Events, kind: &str) -> Event {
    let wait = async {
        loop {
            let event = events.next().await.unwrap().expect("it goes on");
            if event.kind == kind {
                return event;
            }
            assert_ne!(event.kind, "problem", "{event:?}");
        }
    };
    in_time(kind, wait).await
}

/// The numbers with which the messages of a `data` event begin.
fn numbers(event: &Event) -> Vec<u64> {
    let messages: Vec<Value> = serde_json::from_str(&event.data).unwrap();
    messages.iter().map(|message| message.as_u64().or(message[0].as_u64()).unwrap()).collect()
}

/// Takes exactly the messages with these numbers. The last of them must be the last that has been sent.
async fn take_numbers(events: &mut Events, wanted: Range<u64>) {
    assert_eq!(take_at_least(events, wanted.clone()).await, wanted.end);
}

/// Takes whole events until it has the messages with these numbers, and returns the number that comes next.
/// All that it takes must be in order, with no gap and no repetition.
async fn take_at_least(events: &mut Events, wanted: Range<u64>) -> u64 {
    let mut taken = vec![];
    while taken.len() < wanted.clone().count() {
        taken.extend(numbers(&until_event(events, "data").await));
    }
    let end = wanted.start + taken.len() as u64;
    assert_eq!(taken, Vec::from_iter(wanted.start..end));
    end
}

async fn assert_ends_with(events: &mut Events, code: &str) {
    let problem: Value = serde_json::from_str(&until_event(events, "problem").await.data).unwrap();
    assert_eq!(problem["code"], code);
    assert!(in_time("the end", events.next()).await.unwrap().is_none());
}

fn figure(address: SocketAddr, name: &str) -> f64 {
    Scrape::of(&[address]).sum(name)
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_miss_nothing_and_get_nothing_twice_when_the_leader_is_killed() {
    const COUNT: u64 = 600;
    let (mut cluster, http) = watched_cluster(3);
    let client = cluster.client().await;
    create(http[0], "answer");
    let leader = cluster.leader(client.locate(("streams", "answer")).unwrap().shard).await;
    let [near, far] = [leader, cluster.others(leader)[0]].map(|node| cluster.http(node).unwrap());

    // These are never disconnected. Some come late, and so join a feed in the middle.
    let mut readers = Vec::from_iter((0..20).map(|number| {
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(40 * number)).await;
            take_numbers(&mut open(far, "answer", &[]).await, 0..COUNT).await;
        })
    }));
    readers.push(tokio::spawn(async move {
        let (mut connection, mut offset, mut taken) =
            (plain(far).connect().await.unwrap(), "-1".into(), vec![]);
        while taken.len() < COUNT as usize {
            let route = format!("GET /v1/stream/answer?live=long-poll&offset={offset}");
            let answer = connection.ask(&route, &[], "").await.unwrap();
            offset = String::from(answer.headers()["stream-next-offset"].to_str().unwrap());
            if answer.status() != 204 {
                taken.extend(serde_json::from_str::<Vec<u64>>(&text(answer).await.unwrap()).unwrap());
            }
        }
        assert_eq!(taken, Vec::from_iter(0..COUNT));
    }));
    // This one loses its node too, and does what an EventSource does.
    let mut events = open(near, "answer", &[]).await;
    readers.push(tokio::spawn(async move {
        let (mut id, mut taken) = (String::new(), vec![]);
        while let Ok(Some(event)) = events.next().await {
            taken.extend(if event.kind == "data" { numbers(&event) } else { vec![] });
            id = event.id;
        }
        assert!(!taken.is_empty() && taken == Vec::from_iter(0..taken.len() as u64), "{taken:?}");
        take_numbers(&mut open(far, "answer", &[("last-event-id", &id)]).await, taken.len() as u64..COUNT)
            .await;
    }));

    let mut sends = vec![];
    for number in 0..COUNT {
        sends.push(client.send(("streams", "answer"), number.to_string()));
        tokio::time::sleep(Duration::from_millis(2)).await;
        if number == COUNT / 2 {
            sends.remove(0).await.unwrap();
            cluster.kill(leader).unwrap();
        }
    }
    assert!(join_all(sends).await.iter().all(Result::is_ok));
    in_time("the readers", join_all(readers)).await.into_iter().for_each(Result::unwrap);
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_of_one_channel_share_one_follow_and_learn_of_its_closure_and_its_deletion() {
    let (cluster, http) = watched_cluster(1);
    let (client, node) = (cluster.client().await, http[0]);
    create(node, "room");
    let mut readers = join_all((0..100).map(|_| open(node, "room", &[]))).await;
    for number in 0..10 {
        send(&client, "room", number).await;
        join_all(readers.iter_mut().map(|events| take_numbers(events, number..number + 1))).await;
    }
    until("one follow waits", async || cluster.status(NodeId(1)).await.counters["follows"] == 1).await;

    request(node, "POST /v1/stream/room", &[("stream-closed", "true")], "").unwrap();
    let mut ids = BTreeSet::new();
    for events in &mut readers {
        until_event(events, "control").await;
        let last = until_event(events, "control").await;
        assert!(last.data.contains("\"streamClosed\":true") && events.next().await.unwrap().is_none());
        ids.insert(last.id);
    }
    let again = [("last-event-id", &ids.first().unwrap()[..])];
    assert_eq!(request(node, "GET /v1/stream/room?offset=-1&live=sse", &again, "").unwrap().status, 204);

    create(node, "gone");
    let mut events = open(node, "gone", &[]).await;
    request(node, "DELETE /v1/stream/gone", &[], "").unwrap();
    assert_ends_with(&mut events, "NO_SUCH_CHANNEL").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_that_stop_hold_one_piece_each_hinder_nobody_and_are_cut() {
    const STALLED: usize = 100;
    const COUNT: u64 = 2_000;
    let (cluster, http) = watched_cluster(1);
    let (client, node) = (cluster.client().await, http[0]);
    create(node, "flood");
    let mut stalled = join_all((0..STALLED).map(|_| open(node, "flood", &[]))).await;
    let (mut late, mut prompt) = (stalled.pop().unwrap(), open(node, "flood", &[]).await);

    // Each is owed 32 MiB.
    let filling = "x".repeat(16 << 10);
    let write = async {
        for number in 0..COUNT {
            send(&client, "flood", format!("[{number},\"{filling}\"]")).await;
        }
    };
    let wake = async {
        // An event has as many messages as were waiting, so it need not end exactly at the quarter.
        let taken = take_at_least(&mut prompt, 0..COUNT / 4).await;
        tokio::join!(take_numbers(&mut prompt, taken..COUNT), take_numbers(&mut late, 0..COUNT))
    };
    let watch = async {
        let mut most: f64 = 0.0;
        until("those that stopped are cut", async || {
            let scrape = tokio::task::spawn_blocking(move || Scrape::of(&[node])).await.unwrap();
            most = most.max(scrape.sum("http_unwritten_bytes"));
            scrape.sum("http_live_reads") == 2.0
        })
        .await;
        assert!(most > 0.0 && most < (STALLED * (96 << 10)) as f64, "{most} bytes waited");
    };
    tokio::join!(write, wake, watch);
    assert_eq!(figure(node, "http_unwritten_bytes"), 0.0);

    let (mut events, mut id, mut taken) = (stalled.pop().unwrap(), String::new(), 0);
    while let Ok(Some(event)) = in_time("what was on its way", events.next()).await {
        taken += if event.kind == "data" { numbers(&event).len() as u64 } else { 0 };
        id = event.id;
    }
    take_numbers(&mut open(node, "flood", &[("last-event-id", &id)]).await, taken..COUNT).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg(target_os = "linux")]
async fn answers_that_nobody_reads_are_bounded_together() {
    let (cluster, http) = watched_cluster(1);
    let (client, node) = (cluster.client().await, http[0]);
    send(&client, "large", "x".repeat(1_000_000)).await;
    let mut unread = vec![];
    for _ in 0..400 {
        let mut socket = TcpStream::connect(node).unwrap();
        std::io::Write::write_all(&mut socket, b"GET /v1/stream/large HTTP/1.1\r\nHost: localhost\r\n\r\n")
            .unwrap();
        socket.peek(&mut [0]).unwrap();
        unread.push(socket);
    }
    assert!(figure(node, "http_unwritten_bytes") <= f64::from(256 << 20));
    assert!(figure(node, "http_cuts_total") > 0.0);
    assert_eq!(request(node, "GET /v1/stream/large", &[], "").unwrap().body.len(), 1_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_callers_displace_no_reader_and_readers_no_probe() {
    let cluster = Cluster::start_with(1, |options| {
        options.http = http_addresses(&options.addresses).unwrap();
        options.serve_args.push("--max-http-connections=64".into());
    });
    let (client, node) = (cluster.client().await, cluster.http(NodeId(1)).unwrap());
    create(node, "full");
    let mut readers = join_all((0..48).map(|_| open(node, "full", &[]))).await;
    let refusal = request(node, "GET /v1/stream/full?offset=now&live=long-poll", &[], "").unwrap();
    assert!(refusal.status == 503 && refusal.body.contains("--max-http-connections"), "{refusal:?}");
    // A status would make an EventSource give up for good.
    let id = until_event(&mut readers[0], "control").await.id;
    assert_ends_with(&mut open(node, "full", &[("last-event-id", &id)]).await, "OVERLOADED").await;

    let _idle: Vec<_> = (0..500).map(|_| TcpStream::connect(node).unwrap()).collect();
    assert_eq!(probe(node, "/readyz"), Some((200, "serving".into())));
    assert!(figure(node, "http_connections") <= 64.0);
    send(&client, "full", 0).await;
    join_all(readers.iter_mut().map(|events| take_numbers(events, 0..1))).await;
    drop(readers);
    until("their places are free", async || figure(node, "http_live_reads") == 0.0).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg(target_os = "linux")]
async fn readers_leave_the_broker_its_open_files() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let (cluster, http) = watched_cluster(1);
    let limit = Rlimit { current: Some(400), maximum: Some(400) };
    prlimit(Pid::from_raw(cluster.pid(NodeId(1)).unwrap() as i32), Resource::Nofile, limit).unwrap();
    create(http[0], "full");
    let mut readers = vec![];
    for _ in 0..400 {
        let mut connection = plain(http[0]).connect().await.unwrap();
        let answer = connection.ask("GET /v1/stream/full?offset=-1&live=sse", &[], "");
        readers.extend(Events::of(in_time("an answer", answer).await.unwrap()).await);
    }
    assert!((100..200).contains(&readers.len()), "{} got in", readers.len());

    let _idle: Vec<_> = (0..400).map(|_| TcpStream::connect(http[0]).unwrap()).collect();
    assert_eq!(probe(http[0], "/readyz"), Some((200, "serving".into())));
    send(&cluster.client().await, "full", 0).await;
    join_all(readers.iter_mut().map(|events| take_numbers(events, 0..1))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn on_one_http2_connection_each_read_ends_alone_for_its_token_its_key_or_not_reading() {
    let address = runnel_bench::cluster::free_addresses(1).unwrap()[0];
    let guarded = Guarded::start(1, &["--http", &address.to_string()]);
    let client = guarded.cluster.client().await;
    let route = Route { address, tls: guarded.cluster.tls(), http2: true };
    let mut connection = route.connect().await.unwrap();
    let grants = [on_prefix(Action::Consume, "streams", "")];
    let bearer = |life| format!("Bearer {}", sign(&guarded.signer, "page", life, &grants));
    send(&client, "quiet", 0).await;
    send(&client, "flood", 0).await;

    let mut lasting = open_on(&mut connection, "quiet", &[("authorization", &bearer(LONG))]).await;
    let mut stalled = open_on(&mut connection, "flood", &[("authorization", &bearer(LONG))]).await;
    join_all((0..8).map(|_| send(&client, "flood", "x".repeat(500_000)))).await;
    let short = bearer(Duration::from_secs(4));
    assert_ends_with(
        &mut open_on(&mut connection, "quiet", &[("authorization", &short)]).await,
        "TOKEN_EXPIRED",
    )
    .await;

    let admin = format!("Bearer {}", guarded.token("watcher", &[on_prefix(Action::Admin, "*", "")]));
    until("the read that stopped is cut", async || {
        let metrics = connection.ask("GET /metrics", &[("authorization", &admin)], "").await.unwrap();
        text(metrics).await.unwrap().contains("runnel_http_cuts_total 1\n")
    })
    .await;
    while let Ok(event) = in_time("the reset", stalled.next()).await {
        assert!(event.is_some(), "it must not look like a proper end");
    }
    // The other has had only its first message, and heartbeats.
    until_event(&mut lasting, "").await;

    let mut keys = KeySet::default();
    keys.add(&Signer::generate());
    std::fs::write(guarded.keys_file(), keys.to_json()).unwrap();
    assert_ends_with(&mut lasting, "UNAUTHENTICATED").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_stops_ends_its_live_reads_properly() {
    let (mut cluster, http) = watched_cluster(1);
    create(http[0], "answer");
    let mut events = open(http[0], "answer", &[]).await;
    let node = http[0];
    let poll =
        std::thread::spawn(move || request(node, "GET /v1/stream/answer?offset=-1&live=long-poll", &[], ""));
    // Its first read is done once the node has answered a later one.
    until("both wait", async || figure(node, "http_live_reads") == 2.0).await;
    request(node, "GET /v1/stream/answer", &[], "").unwrap();

    assert!(cluster.stop(NodeId(1), PATIENCE).unwrap().success());
    assert_ends_with(&mut events, "UNAVAILABLE").await;
    assert_eq!(poll.join().unwrap().unwrap().status, 204);
}

#[test]
fn the_benchmark_of_readers_finds_every_message_in_each_case() {
    let _turn = Turn::wait();
    for case in ["own", "shared --http2", "stalled --tls"] {
        let words = format!("bench readers {case} --readers 150 --warm-up 0s --measure 2s --json");
        let printed = Running::start(&mut runnel(&words)).end_by_itself().ok();
        let report: Value = serde_json::from_str(printed.lines().last().unwrap()).unwrap();
        assert!(report["violations"] == 0 && report["events_per_s"].as_f64() > Some(0.0), "{report}");
    }
}

async fn await_creation(address: SocketAddr, name: &str, query: &str) -> Events {
    let route = format!("GET /v1/topics/streams/{name}?live=sse&await_creation&{query}");
    let mut connection = plain(address).connect().await.unwrap();
    let mut events = Events::of(connection.ask(&route, &[], "").await.unwrap()).await.unwrap();
    let control: Value = serde_json::from_str(&until_event(&mut events, "control").await.data).unwrap();
    assert_eq!(control["streamNextOffset"], Position::START.to_string());
    events
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_wait_for_a_stream_to_be_created_while_its_leader_is_killed() {
    let (mut cluster, _) = watched_cluster(3);
    let client = cluster.client().await;
    let leader = cluster.leader(client.locate(("streams", "answer")).unwrap().shard).await;
    let node = cluster.http(cluster.others(leader)[0]).unwrap();
    let status = |query| request(node, &format!("GET /v1/stream/answer?{query}"), &[], "").unwrap().status;
    assert_eq!([status("offset=-1&live=sse"), status("await_creation")], [404, 400]);

    let mut readers = vec![];
    for query in ["offset=-1", "offset=-1", "offset=now"] {
        readers.push(await_creation(node, "answer", query).await);
    }
    let mut lister = await_creation(node, "answer", "offset=now&format=messages").await;
    let poll = tokio::spawn(async move {
        let mut connection = plain(node).connect().await.unwrap();
        loop {
            let route = "GET /v1/stream/answer?offset=-1&live=long-poll&await_creation";
            let answer = connection.ask(route, &[], "").await.unwrap();
            if answer.status() != 204 {
                return answer.status();
            }
        }
    });
    cluster.kill(leader).unwrap();
    assert!(!client.inspect(("streams", "answer")).await.unwrap().exists);

    create(node, "answer");
    for number in 0..3 {
        send(&client, "answer", number).await;
    }
    for events in &mut readers {
        take_numbers(events, 0..3).await;
    }
    let listed: Value = serde_json::from_str(&until_event(&mut lister, "data").await.data).unwrap();
    assert_eq!(listed[0]["body"], "0");
    assert_eq!(in_time("the long-poll", poll).await.unwrap(), 200);

    // Readers of a life that is over are told so, and a newcomer waits for the next one.
    client.delete(("streams", "answer"), false).await.unwrap();
    assert_ends_with(&mut readers[0], "NO_SUCH_CHANNEL").await;
    let mut newcomer = await_creation(node, "answer", "offset=-1").await;
    // A plain send makes a stream of bytes, which needs another head than the one that was sent.
    send(&client, "answer", "bytes").await;
    assert_ends_with(&mut newcomer, "UNAVAILABLE").await;
    let start = Position::START.to_string();
    let mut again = open(node, "answer", &[("last-event-id", &start)]).await;
    assert_eq!(until_event(&mut again, "data").await.data, "Ynl0ZXM=");
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_and_a_holder_are_told_that_a_stream_was_abandoned_although_its_leader_is_killed() {
    const URL: &str = "/v1/topics/default/answer";
    let (mut cluster, _) = watched_cluster(3);
    let client = cluster.client().await;
    let leader = cluster.leader(client.locate("answer").unwrap().shard).await;
    let node = cluster.http(cluster.others(leader)[0]).unwrap();
    let ask = |method: &str, headers: &[(&str, &str)], body| {
        request(node, &format!("{method} {URL}"), headers, body).unwrap()
    };
    let mut hold = client.attach("answer").await.unwrap();
    let mut connection = plain(node).connect().await.unwrap();
    let answer = connection.ask(&format!("GET {URL}?offset=-1&live=sse&await_creation"), &[], "").await;
    let mut events = Events::of(answer.unwrap()).await.unwrap();

    assert_eq!(ask("PUT", &[JSON, ("Stream-Abandon-After", "0")], "").status, 400);
    assert_eq!(ask("PUT", &[JSON, ("Stream-Abandon-After", "3")], "[0]").status, 201);
    cluster.kill(leader).unwrap();
    take_numbers(&mut events, 0..1).await;
    let last = loop {
        let control: Value = serde_json::from_str(&until_event(&mut events, "control").await.data).unwrap();
        if control["streamClosed"] == true {
            break control;
        }
    };
    assert_eq!(last["streamAbandoned"], true);
    let only = next(&mut hold).await.position;
    assert_eq!(in_time("the end", hold.next_event()).await, HoldEvent::Finished(only));

    // The writer is told too, and a restart of every node forgets nothing.
    assert_eq!(
        [ask("POST", &[JSON], "1").status, ask("POST", &[("Stream-Closed", "true")], "").status],
        [409, 409]
    );
    assert_refused(client.close_channel("answer").await, Code::ChannelClosed);
    cluster.kill_all();
    cluster.start_all();
    cluster.until_whole();
    let (read, head) = (ask("GET", &[], ""), ask("HEAD", &[], ""));
    assert_eq!((read.body.as_str(), read.header("stream-abandoned")), ("[0]", Some("true")));
    assert_eq!(
        [head.header("stream-abandoned"), head.header("stream-abandon-after")],
        [Some("true"), Some("3")]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn text_that_is_cut_inside_characters_and_line_ends_reads_whole_from_every_offset() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.client().await;
    let pieces: [&[u8]; 9] =
        [b"a\xe6", b"\x98\x8e\xf0", b"\x9f", b"", b"\x99", b"\x82\r", b"\nb\r", b"c", b"\n"];
    let shown = ["a", "明", "", "", "", "🙂\n", "b\n", "c", "\n"];
    request(http[0], "PUT /v1/stream/text", &[("content-type", "text/plain")], "").unwrap();
    // The text of one step, and the offset after it.
    let step = async |events: &mut Events| {
        let mut text = String::new();
        loop {
            match in_time("an event", events.next()).await.unwrap().unwrap() {
                Event { kind, data, .. } if kind == "data" => text += &data,
                control => return (text, control.id),
            }
        }
    };
    let mut constant = open(http[0], "text", &[]).await;
    let mut offsets = vec![step(&mut constant).await.1];
    for (piece, shown) in pieces.into_iter().zip(shown) {
        let mut returned = open(http[0], "text", &[("last-event-id", offsets.last().unwrap())]).await;
        step(&mut returned).await;
        client.send(("streams", "text"), piece).await.unwrap();
        let (text, offset) = step(&mut constant).await;
        assert_eq!((text.as_str(), step(&mut returned).await.0.as_str()), (shown, shown));
        offsets.push(offset);
    }
    for (at, offset) in offsets.iter().enumerate() {
        let mut late = open(http[0], "text", &[("last-event-id", offset)]).await;
        assert_eq!(step(&mut late).await.0, shown[at..].concat());
    }
}

/// One answer or one step of events, as text, and the offset after it.
async fn read_in(mode: &str, address: SocketAddr, name: &str, offset: &str) -> (String, String) {
    let route = format!("GET /v1/stream/{name}?offset={offset}{mode}");
    if !mode.ends_with("sse") {
        let answer = request(address, &route, &[], "").unwrap();
        return (answer.body.clone(), answer.header("stream-next-offset").unwrap().into());
    }
    let mut connection = plain(address).connect().await.unwrap();
    let mut events = Events::of(connection.ask(&route, &[], "").await.unwrap()).await.unwrap();
    let mut text = String::new();
    loop {
        match in_time("an event", events.next()).await.unwrap().unwrap() {
            Event { kind, data, .. } if kind == "data" => text += &data,
            control => return (text, control.id),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_may_change_its_mode_inside_a_character() {
    const MODES: [&str; 3] = ["", "&live=long-poll", "&live=sse"];
    let (cluster, http) = watched_cluster(1);
    let client = cluster.client().await;
    let pieces: [&[u8]; 6] = [b"a\xe6", b"\x98\x8e\xf0", b"\x9f", b"", b"\x99", b"\x82b"];
    request(http[0], "PUT /v1/stream/text", &[("content-type", "text/plain")], "").unwrap();
    let mut offset = "-1".to_owned();
    for (piece, shown) in pieces.into_iter().zip(["a", "明", "", "", "", "🙂b"]) {
        client.send(("streams", "text"), piece).await.unwrap();
        let first = read_in("", http[0], "text", &offset).await;
        assert_eq!(first.0, shown);
        for mode in MODES {
            assert_eq!(read_in(mode, http[0], "text", &offset).await, first, "{mode}");
        }
        offset = first.1;
        for mode in ["", "&live=sse"] {
            assert_eq!(read_in(mode, http[0], "text", &offset).await, (String::new(), offset.clone()));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn bytes_that_never_become_a_character_are_read_once() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.client().await;
    let mut connection = plain(http[0]).connect().await.unwrap();
    let mut read = async |name: &str, offset: &str| {
        let answer =
            connection.ask(&format!("GET /v1/stream/{name}?offset={offset}"), &[], "").await.unwrap();
        let next = answer.headers()["stream-next-offset"].to_str().unwrap().to_owned();
        (answer.into_body().collect().await.unwrap().to_bytes().to_vec(), next)
    };
    for (name, kind) in [("bare", "text/plain"), ("latin", "text/plain; charset=latin1")] {
        request(http[0], &format!("PUT /v1/stream/{name}"), &[("content-type", kind)], "").unwrap();
        let (mut text, mut offset) = (Vec::new(), "-1".to_owned());
        for piece in [&b"caf\xe9"[..], b" th\xe9"] {
            client.send(("streams", name), piece).await.unwrap();
            let (body, next) = read(name, &offset).await;
            assert_eq!(body.ends_with(b"\xe9"), name == "latin");
            (text, offset) = ([text, body].concat(), next);
        }
        let closing = [("Stream-Closed", "true"), ("If-Match", &offset[..])];
        assert_eq!(request(http[0], &format!("POST /v1/stream/{name}"), &closing, "").unwrap().status, 204);
        let (rest, end) = read(name, &offset).await;
        assert_eq!([text, rest, read(name, &end).await.0].concat(), b"caf\xe9 th\xe9");
    }
}
