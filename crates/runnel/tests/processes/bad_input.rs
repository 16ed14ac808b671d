//! Bad input gets a clear error and harms nothing. Most of it is sent by hand, because the library would
//! refuse it before a node saw it.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use runnel_client::limits::{MAX_FRAME_BYTES, MAX_HEADERS, MAX_MESSAGE_BYTES};
use runnel_client::{Channel, Code, Header, NodeId, ShardId, Start, TopicChange};
use runnel_proto::frame::{self, Caller};
use runnel_proto::wire::{Call, Hello, Open, Request, Send, call, event, request};

use crate::harness::wire::{self, Session, Socket, hello};
use crate::harness::*;

const NODE: NodeId = NodeId(1);

#[tokio::test(flavor = "multi_thread")]
async fn an_oversized_message_is_refused_and_takes_no_position() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    for bytes in [MAX_MESSAGE_BYTES + 1, MAX_FRAME_BYTES + 1] {
        assert_refused(client.send("chat", random_body(bytes)).await, Code::MessageTooLarge);
    }

    let mut session = Session::open(&cluster, client.locate("chat").unwrap().shard, "default").await;
    let mut send = |bytes, headers| {
        let headers = vec![Header { name: "name".into(), value: "value".into() }; headers];
        session.call("chat", 0, call::Kind::Send(Send { body: random_body(bytes), headers }))
    };
    assert_eq!(send(MAX_MESSAGE_BYTES + 1, 0), Err(Code::MessageTooLarge));
    assert_eq!(send(MAX_MESSAGE_BYTES, 1), Err(Code::MessageTooLarge));
    assert!(matches!(send(1, MAX_HEADERS + 1), Err(Code::MessageTooLarge | Code::BadRequest)));
    send(1, MAX_HEADERS).unwrap();
    assert_eq!(client.send("chat", "hello").await.unwrap().seq, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_name_refuses_its_own_call_and_no_other() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let description = client.ready().await.unwrap();
    for name in [&b""[..], &[b'a'; 256], &[0xff, 0xfe], &[b'a'; 100_000]] {
        assert_refused(client.send(Channel::new(name), "hello").await, Code::BadName);
        let shard = description.shard_of(b"default", name).unwrap();
        let mut session = Session::open(&cluster, shard, "default").await;
        assert_eq!(session.call(name, 0, wire::send("hello")), Err(Code::BadName));
        let good = names_in(&client, shard, "default", "chat").next().unwrap();
        session.call(good, 0, wire::send("hello")).unwrap();
    }
    for name in ["", "a/b", "é", &"a".repeat(256)] {
        assert_refused(client.create_topic(topic(name)).await, Code::BadName);
        let with_bad_group = TopicChange { add_groups: vec![name.into()], ..topic("jobs") };
        assert_refused(client.create_topic(with_bad_group).await, Code::BadName);
    }
    assert_eq!(client.topics().await.unwrap().len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_client_refuses_what_the_broker_would_take_for_something_else() {
    use std::time::Duration;

    use runnel_client::{Follow, Pool};

    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    client.send("chat", "hello").await.unwrap();
    assert_refused(client.send(("", "chat"), "hello").await, Code::BadName);
    let no_group = Channel::new("chat").for_group("");
    assert_refused(client.suspend_for(no_group, Duration::MAX).await, Code::BadName);
    assert_refused(client.list("", "").next_page().await, Code::BadName);
    assert_refused(client.list("default", "").unread_by("").next_page().await, Code::BadName);
    assert_eq!(client.join(Pool::new().in_topic("")).unwrap_err().code(), Code::BadName);
    for span in [Duration::ZERO, Duration::from_secs(3_601), Duration::MAX] {
        assert_refused(client.lease("chat", span).await, Code::BadRequest);
    }
    assert_refused(
        client.follow("chat", Follow { wait: 30_001, ..Follow::default() }).await,
        Code::BadRequest,
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unknown_topic_or_group_is_refused_and_not_created() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let channel = ("nowhere", "chat");
    assert_refused(client.send(channel, "hello").await, Code::UnknownTopic);
    assert_refused(client.attach(channel).await.map(drop), Code::UnknownTopic);
    assert_refused(client.read(channel, Start::Oldest, 0).await, Code::UnknownTopic);
    assert_refused(client.inspect(channel).await, Code::UnknownTopic);
    assert_refused(client.resume(channel).await, Code::UnknownTopic);
    assert_refused(client.delete(channel, true).await, Code::UnknownTopic);
    assert_refused(client.list("nowhere", "").next_page().await, Code::UnknownTopic);
    assert_refused(client.set_topic(topic("nowhere")).await, Code::UnknownTopic);
    assert_refused(client.delete_topic("nowhere").await, Code::UnknownTopic);
    assert_refused(
        client.attach(Channel::new("chat").for_group("nobody")).await.map(drop),
        Code::UnknownGroup,
    );

    let mut session = Session::open(&cluster, client.locate(channel).unwrap().shard, "nowhere").await;
    assert_eq!(session.call("chat", 0, wire::send("hello")), Err(Code::UnknownTopic));
    assert_eq!(client.topics().await.unwrap().len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_that_break_the_protocols_rules_are_refused() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let sent = client.send("chat", "hello").await.unwrap();
    let shard = client.locate("chat").unwrap().shard;
    let mut session = Session::open(&cluster, shard, "default").await;

    let elsewhere = shards(&client).await.into_iter().find(|&other| other != shard).unwrap();
    let foreign = names_in(&client, elsewhere, "default", "chat").next().unwrap();
    assert_eq!(session.call(&foreign, 0, wire::send("hello")), Err(Code::WrongShard));
    let of_no_kind = session.start("chat", 0, None);
    assert_eq!(session.answer(of_no_kind), Err(Code::BadRequest));
    for invented_token in [0, 1 << 40] {
        session.call("chat", invented_token, call::Kind::Commit(sent)).unwrap_err();
    }
    assert_eq!(group(&client, "chat").await.unread, 1);
    assert!(!exists(&client, foreign).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_connection_that_makes_no_sense_is_told_why_and_closed() {
    let cluster = Cluster::start(3);
    let traffic = Traffic::start(&cluster).await;
    let opening_with = |bytes: &[u8]| {
        let mut socket = Socket::connect(cluster.address(NODE));
        socket.write(bytes);
        socket
    };
    let going_on_with = |bytes: &[u8]| {
        let mut socket = Socket::greet(cluster.address(NODE), hello());
        socket.write(bytes);
        socket
    };

    let wrong_version = opening_with(b"RUNNELC\x03").expect_fatal(Code::WrongVersion);
    assert!(wrong_version.message.contains("version"));
    opening_with(b"GET / HTTP/1.1\r\n\r\n").expect_fatal(Code::BadFrame);
    going_on_with(&u32::MAX.to_be_bytes()).expect_fatal(Code::BadFrame);
    going_on_with(&(MAX_FRAME_BYTES as u32 + 1).to_be_bytes()).expect_fatal(Code::BadFrame);
    going_on_with(b"\0\0\0\x04\x0a\xff\xff\xff").expect_fatal(Code::BadFrame);

    let mut without_hello = opening_with(&Caller::Client.preamble());
    without_hello.request(request::Kind::Open(Open {
        shard: 1,
        term: 0,
        attempt: 1,
        holds: 0,
        ..Default::default()
    }));
    without_hello.expect_fatal(Code::BadRequest);
    let greeting = |hello| Socket::greet(cluster.address(NODE), hello);
    greeting(Hello { client: "short".into(), ..hello() }).expect_fatal(Code::BadRequest);
    let cluster_id = cluster.client().await.ready().await.unwrap().id;
    greeting(Hello { cluster_id: !cluster_id, ..hello() }).expect_fatal(Code::WrongCluster);
    traffic.finish().await;
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_connections_leaves_the_store_its_files() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};
    const OPEN_FILES: u64 = 256;

    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    client.send("chat", "hello").await.unwrap();
    let limit = Rlimit { current: Some(OPEN_FILES), maximum: Some(OPEN_FILES) };
    prlimit(Pid::from_raw(cluster.pid(NODE).unwrap() as i32), Resource::Nofile, limit).unwrap();
    let _flood: Vec<Socket> =
        (0..OPEN_FILES).map(|_| Socket::greet(cluster.address(NODE), hello())).collect();

    // Enough to need new segments, and a checkpoint.
    for _ in 0..200 {
        client.send("chat", random_body(MAX_MESSAGE_BYTES)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn garbage_and_half_sent_frames_harm_nothing() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let traffic = Traffic::start(&cluster).await;
    let address = cluster.address(cluster.leader(ShardId(1)).await);

    let stuck = |_| {
        let mut socket = Socket::greet(address, hello());
        socket.write(&(MAX_FRAME_BYTES as u32).to_be_bytes());
        socket
    };
    let _stuck: Vec<Socket> = (0..50).map(stuck).collect();

    // A sound call with a few bytes changed gets further than noise does.
    let mut random = StdRng::seed_from_u64(1);
    let mut writer = frame::Writer::default();
    let channel = names_in(&client, ShardId(1), "default", "a-victim-of-garbage").next().unwrap().into();
    let call = Call { shard: 1, number: 1, channel, kind: Some(wire::send("hello")), ..Call::default() };
    writer.push(&Request { kind: Some(request::Kind::Call(call)) });
    let sound = writer.take();
    for _ in 0..200 {
        let mut bytes = sound.clone();
        for _ in 0..random.random_range(1..4) {
            bytes[random.random_range(4..sound.len())] = random.random();
        }
        let mut socket = Socket::greet(address, hello());
        socket.request(request::Kind::Open(Open {
            shard: 1,
            term: 0,
            attempt: 1,
            holds: 0,
            ..Default::default()
        }));
        socket.expect(|event| matches!(event, event::Kind::Opened(_) | event::Kind::Closed(_)).then_some(()));
        socket.write(&bytes);
        Socket::connect(address).write(&[&Caller::Node.preamble()[..], &bytes].concat());
    }

    traffic.finish().await;
    ledger.verify(&client).await;
    cluster.until_whole();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_packed_frame_that_was_not_agreed_or_is_malformed_ends_only_its_connection() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    let ping = &b"\0\x10\x0a\x02\x2a\0"[..];
    let (ungranted_slot, cut_short) = (&b"\0\x02\x03\0\x01\0\0"[..], &ping[..4]);
    let too_much = [&[0][..], &ping[1..].repeat(10_000)].concat();
    for (unpacks, packed) in [(false, ping), (true, ungranted_slot), (true, cut_short), (true, &too_much)] {
        let mut socket = Socket::greet(cluster.address(NODE), Hello { unpacks, ..hello() });
        socket.expect(|event| matches!(event, event::Kind::Welcome(_)).then_some(()));
        let framed = |frame: &[u8]| [&(frame.len() as u32).to_be_bytes(), frame].concat();
        if unpacks {
            socket.write(&framed(ping));
            socket.expect(|event| matches!(event, event::Kind::Pong(_)).then_some(()));
        }
        socket.write(&framed(packed));
        socket.expect_fatal(Code::BadFrame);
    }
    client.send("chat", "hello").await.unwrap();
}
