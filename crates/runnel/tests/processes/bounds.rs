//! Neither strangers, nor one token, nor whoever reads the log can use up a node or keep it from serving others.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use runnel_auth::Action;
use runnel_bench::cluster::http_addresses;
use runnel_client::{Code, NodeId, TopicChange};
use runnel_proto::frame;
use runnel_proto::wire::{self, Call, Empty, Request, answer, call, request};

use crate::harness::guarded::{Guarded, SHARD, hello_with, on_prefix, talk};
use crate::harness::web::{expect, watched_cluster};
use crate::harness::wire::{Session, send};
use crate::harness::*;

const NODE: NodeId = NodeId(1);

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn silent_strangers_on_both_ports_leave_the_store_its_files() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};
    // Half of them are for sockets, and the door may have a quarter of those.
    const OPEN_FILES: u64 = 800;

    let guarded = Guarded::start_with(1, |options| {
        options.http = http_addresses(&options.addresses).unwrap();
        options.serve_args.push("--handshake-time=1h".into());
    });
    let (cluster, limit) =
        (&guarded.cluster, Rlimit { current: Some(OPEN_FILES), maximum: Some(OPEN_FILES) });
    let pid = cluster.pid(NODE).unwrap();
    prlimit(Pid::from_raw(pid as i32), Resource::Nofile, limit).unwrap();
    let is_socket = |file: &fs::DirEntry| {
        fs::read_link(file.path()).is_ok_and(|target| target.to_string_lossy().starts_with("socket:"))
    };
    let sockets = || fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten().filter(is_socket).count();
    let mut flood = Vec::new();
    for (address, count) in [(cluster.address(NODE), 110), (cluster.http(NODE).unwrap(), 400)] {
        flood.extend((0..count).map(|_| TcpStream::connect(address).unwrap()));
    }
    // Connections are accepted in order, so the flood is in once a later one has been answered.
    let mut last = TcpStream::connect(cluster.http(NODE).unwrap()).unwrap();
    last.write_all(b"not TLS").unwrap();
    let _ = last.read(&mut [0]);
    // Up to 32 may have been cut and not yet closed.
    let open = sockets();
    assert!(open <= OPEN_FILES as usize / 2 + 32, "{open} sockets are open");
    cluster.client().await.send("chat", "hello").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_that_nobody_reads_are_limited_in_all_and_only_their_subject_is_closed() {
    let guarded = Guarded::start(1, &["--max-buffered-bytes", "8MiB"]);
    let mut alice = guarded.session(&hello_with(&guarded.token("alice", &talk(""))), SHARD, "");
    let token = guarded.token("mallory", &[on_prefix(Action::Read, "nothing", "")]);
    // Each refusal quotes both names, so the answers to these take 21 MB, which one connection may leave unread.
    let (name, kind) = (bytes::Bytes::from(vec![1; 255]), Some(call::Kind::Inspect(Empty {})));
    let call =
        Call { shard: SHARD.0, number: 1, topic: name.clone(), channel: name, kind, ..Call::default() };
    let mut calls = frame::Writer::default();
    (0..8_000).for_each(|_| calls.push(&Request { kind: Some(request::Kind::Call(call.clone())) }));
    let calls = calls.take();
    let mut greedy = [(); 3].map(|()| guarded.session(&hello_with(&token), SHARD, ""));
    greedy.iter_mut().for_each(|session| session.socket.write(&calls));
    let log = || fs::read_to_string(guarded.cluster.log(NODE)).unwrap();
    until("a connection is closed", async || log().contains("--max-buffered-bytes")).await;
    alice.call("chat", 0, send("hello")).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failures_reason_is_shown_only_to_whoever_may_consume_for_its_group() {
    let guarded = Guarded::start(1, &[]);
    let session = |grants: &[_]| guarded.session(&hello_with(&guarded.token("any", grants)), SHARD, "");
    let mut worker = session(&talk(""));
    worker.call("chat", 0, send("hello")).unwrap();
    let hold = worker.attach("chat", 0);
    worker.delivery(hold);
    worker
        .call(
            "chat",
            hold,
            call::Kind::Fail(wire::Fail { reason: "secret".into(), round: None, handler_died: false }),
        )
        .unwrap();
    let other_group =
        runnel_auth::Grant { group: Some("audit".into()), ..on_prefix(Action::Consume, "default", "") };
    for (grant, reason) in [
        (on_prefix(Action::Read, "default", ""), ""),
        (other_group, ""),
        (on_prefix(Action::Consume, "default", ""), "secret"),
        (on_prefix(Action::Admin, "*", ""), "secret"),
    ] {
        let mut session = session(&[grant]);
        let Ok(answer::Kind::Channel(channel)) = session.call("chat", 0, call::Kind::Inspect(Empty {}))
        else {
            panic!("it may inspect")
        };
        let Ok(answer::Kind::Listing(listing)) = session.call("", 0, call::Kind::List(Default::default()))
        else {
            panic!("it may list")
        };
        assert_eq!(
            [&channel, &listing.channels[0]].map(|it| it.groups[0].failure_reason.as_str()),
            [reason; 2]
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_log_nobody_reads_serves_and_stops() {
    use rustix::process::{Pid, Signal, kill_process};

    struct KilledOnDrop(std::process::Child);
    impl Drop for KilledOnDrop {
        fn drop(&mut self) {
            let _ = self.0.kill().and_then(|()| self.0.wait());
        }
    }

    let mut cluster = Cluster::start(1);
    cluster.kill(NODE).unwrap();
    let (mut log, _unread) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();
    let start = |log: UnixStream| {
        KilledOnDrop(cluster.command(NODE).stderr(Stdio::from(OwnedFd::from(log))).spawn().unwrap())
    };
    let mut node = start(log.try_clone().unwrap());
    let is_served = async || {
        let Ok(client) = cluster.builder().connect().await else { return false };
        client.send("chat", "hello").await.is_ok()
    };
    until("the node serves", is_served).await;

    // This one finds the folder locked, and must end although it can't say why.
    let mut second = start(log);
    until("the second has failed", async || second.0.try_wait().unwrap().is_some_and(|it| !it.success()))
        .await;
    kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    until("the node has stopped", async || node.0.try_wait().unwrap().is_some_and(|it| it.success())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subject_that_has_begun_all_pools_leaves_another_its_own() {
    let guarded = Guarded::start(1, &[]);
    let session = |subject| guarded.session(&hello_with(&guarded.token(subject, &talk(""))), SHARD, "");
    let join = |member: u64| {
        call::Kind::Join(wire::Join {
            member,
            prefix: member.to_string().into(),
            room: 1,
            ..wire::Join::default()
        })
    };
    let mut greedy = session("mallory");
    (0..256).for_each(|member| drop(greedy.call("", 0, join(member)).unwrap()));
    assert_eq!(session("mallory").call("", 0, join(256)), Err(Code::LimitReached));
    session("alice").call("", 0, join(256)).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_follows_of_one_groups_lease_leave_room_for_anothers() {
    let guarded = Guarded::start(1, &[]);
    let owner = guarded.cluster.client().await;
    let add_groups = vec!["default".into(), "audit".into()];
    owner.create_topic(TopicChange { add_groups, ..topic("two") }).await.unwrap();
    let end = owner.send(("two", "chat"), "hello").await.unwrap();
    let token = guarded.token("any", &[on_prefix(Action::Consume, "two", "")]);
    let mut session = guarded.session(&hello_with(&token), SHARD, "two");
    let start = |session: &mut Session, group: &'static str, token, kind| {
        session.last_number += 1;
        let (number, topic, channel) = (session.last_number, "two".into(), "chat".into());
        let call =
            Call { shard: SHARD.0, number, topic, channel, group: group.into(), token, ..Call::default() };
        let is_lease = matches!(kind, call::Kind::Lease(_));
        session.socket.request(request::Kind::Call(Call {
            awaited: number as u32 - 1,
            kind: Some(kind),
            ..call
        }));
        match is_lease.then(|| session.answer(number)) {
            Some(Ok(answer::Kind::Held(held))) => (number, held),
            _ => (number, wire::Held::default()),
        }
    };
    let follow = |session: &mut Session, group, count, wait| {
        let (_, held) = start(session, group, 0, call::Kind::Lease(0));
        let from = Some(wire::follow::Start::After(end));
        let follow = wire::Follow { start: from, round: held.round, wait, ..wire::Follow::default() };
        (0..count).map(|_| start(session, group, held.token, call::Kind::Follow(follow)).0).last().unwrap()
    };
    follow(&mut session, "default", 257, 30_000);
    // Some go through the log again to renew the lease, so the one too many need not be the last.
    let refusal = session.socket.expect(|event| match event {
        wire::event::Kind::Answer(wire::Answer { kind: Some(answer::Kind::Refused(error)), .. }) => {
            Some(error.code())
        }
        _ => None,
    });
    assert_eq!(refusal, Code::Overloaded);
    let of_other_group = follow(&mut session, "audit", 1, 1_000);
    session.answer(of_other_group).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trace_context_is_left_out_where_its_copies_would_dwarf_the_body() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.client().await;
    let state = format!("a={}", "x".repeat(500));
    let headers = [
        ("Content-Type", "application/json"),
        ("traceparent", "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"),
        ("tracestate", &state),
    ];
    for (channel, elements, kept) in [("few", 100, 2), ("many", 950, 0)] {
        let body = format!("[{}]", vec!["1"; elements].join(","));
        expect(204, http[0], &format!("POST /v1/topics/default/{channel}"), &headers, &body);
        assert_eq!(next(&mut client.attach(channel).await.unwrap()).await.headers.len(), kept);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn live_readers_of_listed_messages_share_one_follow() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.client().await;
    client.send("chat", "first").await.unwrap();
    let read_until = |reader: &mut TcpStream, words: &str| {
        let (mut text, mut byte) = (Vec::new(), [0]);
        while !text.ends_with(words.as_bytes()) {
            reader.read_exact(&mut byte).unwrap();
            text.extend(byte);
        }
    };
    let mut readers = [(); 20].map(|()| {
        let mut reader = TcpStream::connect(http[0]).unwrap();
        reader.set_read_timeout(Some(PATIENCE)).unwrap();
        let target = "/v1/topics/default/chat?offset=now&live=sse&format=messages";
        write!(reader, "GET {target} HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        read_until(&mut reader, "upToDate");
        reader
    });
    let follows = async || cluster.status(NODE).await.counters["follows"];
    until("a follow waits", async || follows().await > 0).await;
    assert_eq!(follows().await, 1);
    client.send("chat", "second").await.unwrap();
    readers.iter_mut().for_each(|reader| read_until(reader, r#""body":"second""#));
}

#[tokio::test(flavor = "multi_thread")]
async fn frames_that_are_postponed_keep_their_order_and_lose_nothing() {
    const SENDS: u64 = 12_000;
    let guarded = Guarded::start(1, &[]);
    let mut session = guarded.session(&hello_with(&guarded.token("any", &talk(""))), SHARD, "");
    let call = |number: u64, bytes| {
        let (awaited, channel, kind) = (number as u32 - 1, "chat".into(), Some(send(vec![0; bytes])));
        let call = Call { shard: SHARD.0, number, awaited, channel, kind, ..Call::default() };
        Request { kind: Some(request::Kind::Call(call)) }
    };
    // One with many items, one that is large, and one that is neither.
    let frames = [(1..=SENDS, 0), (SENDS + 1..=SENDS + 3, 400 << 10), (SENDS + 4..=SENDS + 4, 0)];
    let frames = frames.map(|(numbers, bytes)| {
        let requests = numbers.map(|number| call(number, bytes)).collect();
        let frame = prost::Message::encode_to_vec(&wire::ClientFrame { requests });
        [&(frame.len() as u32).to_be_bytes()[..], &frame].concat()
    });
    session.socket.write(&frames.concat());
    for number in 1..=SENDS + 4 {
        assert!(matches!(session.answer(number), Ok(answer::Kind::Sent(position)) if position.seq == number));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subject_that_opens_all_the_connections_that_it_can_leaves_room_for_another() {
    let guarded = Guarded::start(1, &["--max-connections=64"]);
    let connect = |subject| {
        let mut socket = guarded.greet(&hello_with(&guarded.token(subject, &talk(""))));
        let is_welcome = socket.expect(|event| match event {
            wire::event::Kind::Welcome(_) => Some(true),
            wire::event::Kind::Fatal(_) => Some(false),
            _ => None,
        });
        is_welcome.then_some(socket)
    };
    let greedy: Vec<_> = (0..70).map_while(|_| connect("mallory")).collect();
    assert!(greedy.len() > 48 && connect("alice").is_some());
    drop(greedy);
    until("the subject has room again", async || connect("mallory").is_some()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_posted_counts_for_its_tokens_subject_and_the_log_names_the_one_that_is_refused() {
    let guarded =
        Guarded::start_with(1, |options| options.http = http_addresses(&options.addresses).unwrap());
    guarded.cluster.client().await.send("chat", "hello").await.unwrap();
    let (name, array) = ("x".repeat(200), format!("[{}]", ["1"; 10_000].join(",")));
    let post = |subject| {
        let token = guarded.token(subject, &talk(""));
        let route = format!("POST /v1/topics/default/{name}?access_token={token}");
        let headers = [("Content-Type", "application/json")];
        web::request(guarded.cluster.http(NODE).unwrap(), &route, &headers, &array).unwrap()
    };
    let refusal =
        (0..30).map(|_| post("mallory")).find(|answer| answer.status != 204).expect("none is refused");
    // An array takes 2.15 s of the pace. How much of that is left to wait depends on how fast the earlier ones were stored.
    let wait: u64 = refusal.header("retry-after").unwrap().parse().unwrap();
    assert!(refusal.status == 429 && (1..=3).contains(&wait), "{refusal:?}");
    assert_eq!(post("alice").status, 204);
    tokio::time::sleep(std::time::Duration::from_secs(wait)).await;
    assert_eq!(post("mallory").status, 204);
    let log = || fs::read_to_string(guarded.cluster.log(NODE)).unwrap();
    until("the log names the subject", async || log().contains("mallory")).await;
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn what_a_client_leaves_unread_does_not_pile_up_in_the_systems_buffers() {
    let guarded = Guarded::start(1, &[]);
    guarded.cluster.client().await.send("chat", random_body(1_000_000)).await.unwrap();
    let mut session = guarded.session(&hello_with(&guarded.token("mallory", &talk(""))), SHARD, "");
    for number in 1..=8 {
        let kind = Some(call::Kind::Read(wire::Read::default()));
        let call = Call { shard: SHARD.0, number, channel: "chat".into(), kind, ..Call::default() };
        session.socket.request(request::Kind::Call(call));
    }
    let address = guarded.cluster.address(NODE);
    let std::net::IpAddr::V4(ip) = address.ip() else { panic!("nodes listen on 127.x.y.z") };
    let local = format!("{:08X}:{:04X}", u32::from_ne_bytes(ip.octets()), address.port());
    let unsent = || {
        let table = fs::read_to_string("/proc/net/tcp").unwrap();
        let rows = table.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
        rows.filter(|row| row[1] == local).map(|row| u32::from_str_radix(&row[4][..8], 16).unwrap()).max()
    };
    until("the node has written", async || unsent() > Some(0)).await;
    for _ in 0..10 {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        assert!(unsent() < Some(256 << 10), "the system has {:?} bytes", unsent());
    }
}
