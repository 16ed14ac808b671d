//! Callers that are slow, greedy or many are refused clearly, and a good one beside them goes on.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Barrier, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use futures_util::future::try_join_all;
use runnel_bench::cluster::secured;
use runnel_client::limits::{MAX_FRAME_BYTES, MAX_MESSAGE_BYTES};
use runnel_client::{Code, NodeId};
use runnel_proto::frame::{self, Caller};
use runnel_proto::wire::{Credit, Empty, Request, event, request};

use crate::harness::guarded::{Guarded, hello_with, talk};
use crate::harness::wire::{Socket, hello};
use crate::harness::*;

const NODE: NodeId = NodeId(1);
/// The start of a TLS handshake that is never finished.
const HALF_A_HANDSHAKE: &[u8] = b"\x16\x03\x01\x10\x00\x01\x00\x0f\xfc\x03\x03";

fn start(nodes: usize, tls: bool, flags: &str) -> Cluster {
    Cluster::start_with(nodes, |options| {
        options.tls = tls;
        options.serve_args.extend(flags.split_whitespace().map(Into::into));
    })
}

fn welcomed(address: SocketAddr) -> Socket {
    let mut socket = Socket::greet(address, hello());
    socket.expect(|event| matches!(event, event::Kind::Welcome(_)).then_some(()));
    socket
}

fn assert_answers(socket: &mut Socket) {
    socket.request(request::Kind::Ping(Empty {}));
    socket.expect(|event| matches!(event, event::Kind::Pong(_)).then_some(()));
}

#[test]
fn a_client_that_sends_more_than_the_node_can_read_is_asked_to_slow_down_and_its_neighbour_is_not() {
    let cluster = start(1, false, "");
    let [mut runaway, mut modest] = [(); 2].map(|()| welcomed(cluster.address(NODE)));
    // Credit for a shard that is not open is read and dropped, which takes far longer than to write it.
    let mut writer = frame::Writer::default();
    let credit = Credit { channel: vec![b'x'; 30].into(), ..Credit::default() };
    (0..100_000).for_each(|_| writer.push(&Request { kind: Some(request::Kind::Credit(credit.clone())) }));
    let (flood, deadline) = (writer.take(), Instant::now() + PATIENCE);
    let is_slowed = |socket: &mut Socket| {
        socket.request(request::Kind::Ping(Empty {}));
        socket.expect(|event| match event {
            event::Kind::SlowDown(_) => Some(true),
            event::Kind::Pong(_) => Some(false),
            _ => None,
        })
    };
    while !is_slowed(&mut runaway) {
        assert!(Instant::now() < deadline, "it is never asked");
        let pause_at = Instant::now() + Duration::from_secs(1);
        while Instant::now() < pause_at {
            runaway.write(&flood);
            modest.request(request::Kind::Credit(Default::default()));
        }
    }
    assert!(!is_slowed(&mut modest));
}

async fn until_logged(cluster: &Cluster, words: &str) {
    until(words, async || fs::read_to_string(cluster.log(NODE)).unwrap().contains(words)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_client_too_many_is_refused_until_another_leaves() {
    for tls in [false, true] {
        let cluster = start(1, tls, "--max-connections 5");
        let address = cluster.address(NODE);
        let mut five = vec![];
        // The node may not yet have seen the last probe go.
        until("five are welcome", async || {
            let mut socket = Socket::greet(address, hello());
            let is_welcome = socket.expect(|event| Some(matches!(event, event::Kind::Welcome(_))));
            five.extend(is_welcome.then_some(socket));
            five.len() == 5
        })
        .await;
        let error = Socket::greet(address, hello()).expect_fatal(Code::Overloaded);
        assert!(error.message.contains("--max-connections"), "{error}");
        until_logged(&cluster, "--max-connections").await;
        five.iter_mut().for_each(assert_answers);
        five.pop();
        cluster.client().await.send("chat", "hello").await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frame_is_small_before_the_welcome_and_limited_after() {
    for tls in [false, true] {
        let cluster = start(1, tls, "--max-frame-bytes 3MiB");
        let mut stranger = Socket::connect(cluster.address(NODE));
        stranger.write(&[&Caller::Client.preamble()[..], &((16u32 << 10) + 1).to_be_bytes()].concat());
        assert!(stranger.expect_fatal(Code::BadFrame).message.contains("--max-hello-bytes"));
        let mut client = welcomed(cluster.address(NODE));
        client.write(&((3u32 << 20) + 1).to_be_bytes());
        assert!(client.expect_fatal(Code::BadFrame).message.contains("3145728"));
        cluster.client().await.send("chat", random_body(MAX_MESSAGE_BYTES)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_byte_at_a_time_does_not_stretch_the_time_for_a_handshake() {
    for tls in [false, true] {
        let cluster = start(3, tls, "--handshake-time 2s");
        let (traffic, address) = (Traffic::start(&cluster).await, cluster.address(NODE));
        let mut bytes = Caller::Client.preamble().to_vec();
        bytes.extend(1_000u32.to_be_bytes().into_iter().chain([0; 999]));
        let (started, mut slow, silent) =
            (Instant::now(), Socket::connect(address), Socket::connect(address));
        let mut pinging = Socket::connect(address);
        pinging.write(&Caller::Client.preamble());
        let mut slow_in_tls = TcpStream::connect(address).unwrap();
        slow_in_tls.write_all(HALF_A_HANDSHAKE).unwrap();
        let (mut bytes, mut is_cut_off) = (bytes.into_iter(), false);
        until("the slow are cut off", async || {
            slow.write(&[bytes.next().expect("it is cut off before its frame is whole")]);
            pinging.request(request::Kind::Ping(Empty {}));
            is_cut_off |= slow_in_tls.write_all(&[0]).is_err();
            is_cut_off && fs::read_to_string(cluster.log(NODE)).unwrap().contains("did not say who it is")
        })
        .await;
        // Under TLS, one that has said nothing has not even begun its handshake.
        for socket in [slow, pinging].into_iter().chain((!tls).then_some(silent)) {
            assert!(socket.expect_fatal(Code::LimitReached).message.contains("--handshake-time"));
        }
        assert_waited(started, Duration::from_secs(2));

        // Once it is welcome, a client may be as slow as it likes.
        let (mut patient, mut ping) = (welcomed(address), frame::Writer::default());
        ping.push(&Request { kind: Some(request::Kind::Ping(Empty {})) });
        for byte in ping.take() {
            patient.write(&[byte]);
            throughout(Duration::from_millis(400), async || {}).await;
        }
        patient.expect(|event| matches!(event, event::Kind::Pong(_)).then_some(()));
        // A slow frame brings pongs even before it is whole, so only this shows that the connection has lasted.
        patient.request(request::Kind::Status(Default::default()));
        patient.expect(|event| matches!(event, event::Kind::Status(_)).then_some(()));
        traffic.finish().await;
    }
}

/// A busy node may look at the time before it reads a greeting that has long been waiting. A late greeting stands in for that race.
#[test]
fn the_time_for_which_a_node_is_frozen_does_not_count_against_a_handshake() {
    let cluster = start(1, false, "--handshake-time 10s");
    let mut caller = Socket::connect(cluster.address(NODE));
    caller.write(&Caller::Client.preamble());
    assert_answers(&mut caller);
    cluster.pause(NODE).unwrap();
    thread::sleep(Duration::from_secs(10));
    cluster.resume(NODE).unwrap();
    thread::sleep(QUIET);
    caller.request(request::Kind::Hello(hello()));
    caller.expect(|event| matches!(event, event::Kind::Welcome(_)).then_some(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_hears_from_the_node_while_its_frame_is_slow_to_arrive() {
    for tls in [false, true] {
        let cluster = start(1, tls, "");
        let (mut slow, mut ping) = (welcomed(cluster.address(NODE)), frame::Writer::default());
        ping.push(&Request { kind: Some(request::Kind::Ping(Empty {})) });
        // The answer to the ping shows that the node has read the start of the large frame too.
        slow.write(&[&ping.take()[..], &(1u32 << 20).to_be_bytes()].concat());
        for _ in 0..3 {
            slow.expect(|event| matches!(event, event::Kind::Pong(_)).then_some(()));
            throughout(Duration::from_millis(600), async || {}).await;
            slow.write(&[0; 100]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn callers_that_keep_silent_displace_each_other_and_lock_nobody_out() {
    for tls in [false, true] {
        let cluster = start(1, tls, "--max-unauthenticated 8 --handshake-time 1h");
        let address = cluster.address(NODE);
        let mut early = welcomed(address);
        let lurk = |_| {
            let mut socket = Socket::connect(address);
            socket.write(&Caller::Client.preamble());
            assert_answers(&mut socket);
            socket
        };
        let mut lurkers: Vec<Socket> = (0..20).map(lurk).collect();
        for displaced in lurkers.drain(..12) {
            assert!(displaced.expect_fatal(Code::Overloaded).message.contains("--max-unauthenticated"));
        }
        lurkers.iter_mut().for_each(assert_answers);
        if tls {
            let mut stalled: Vec<_> = (0..20).map(|_| TcpStream::connect(address).unwrap()).collect();
            for displaced in &mut stalled[..12] {
                displaced.set_read_timeout(Some(PATIENCE)).unwrap();
                assert_eq!(displaced.read(&mut [0]).unwrap(), 0);
            }
            until_logged(&cluster, "more were under way than --max-unauthenticated").await;
            assert_answers(&mut welcomed(address));
        }
        cluster.client().await.send("chat", "hello").await.unwrap();
        assert_answers(&mut early);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn half_sent_frames_are_limited_in_all_and_stalled_ones_go() {
    for tls in [false, true] {
        let cluster = start(3, tls, "--max-half-sent-bytes 8MiB");
        let (traffic, address) = (Traffic::start(&cluster).await, cluster.address(NODE));
        let mut idle = welcomed(address);
        let hoard = |_| {
            let mut socket = welcomed(address);
            socket.write(&[&(MAX_FRAME_BYTES as u32).to_be_bytes()[..], &vec![0; 3 << 20]].concat());
            socket
        };
        let mut hoarders: Vec<Socket> = (0..10).map(hoard).collect();
        for shed in hoarders.drain(..8) {
            assert!(shed.expect_fatal(Code::Overloaded).message.contains("--max-half-sent-bytes"));
        }
        cluster.client().await.send("chat", random_body(MAX_MESSAGE_BYTES)).await.unwrap();
        assert_answers(&mut idle);
        traffic.finish().await;
    }
}

#[test]
fn large_frames_that_do_not_fit_together_take_turns_and_no_connection_is_closed() {
    let mut writer = frame::Writer::default();
    // Credit for a shard that is not open is read and dropped.
    let credit = Credit { channel: vec![b'x'; MAX_MESSAGE_BYTES].into(), ..Credit::default() };
    writer.push(&Request { kind: Some(request::Kind::Credit(credit)) });
    let large = writer.take();
    for (tls, workers) in [(false, 1), (true, 3)] {
        let cluster = start(1, tls, &format!("--max-half-sent-bytes 8MiB --workers {workers}"));
        let (address, all_connected) = (cluster.address(NODE), Barrier::new(40));
        let upload = || {
            let mut socket = welcomed(address);
            all_connected.wait();
            for piece in large.chunks(50_000) {
                socket.write(piece);
                thread::sleep(Duration::from_millis(10));
            }
            socket.request(request::Kind::Status(Default::default()));
            socket.expect(|event| matches!(event, event::Kind::Status(_)).then_some(()));
        };
        thread::scope(|scope| (0..40).for_each(|_| drop(scope.spawn(upload))));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subject_whose_frames_trickle_in_keeps_no_other_s_large_sends_waiting() {
    let guarded = Guarded::start(1, &["--max-half-sent-bytes", "8MiB"]);
    let (token, is_done) = (guarded.token("mallory", &talk("")), Arc::new(AtomicBool::new(false)));
    let ((begin, begun), done) = (mpsc::channel(), is_done.clone());
    let alice = guarded.stranger().token(guarded.token("alice", &talk(""))).connect().await.unwrap();
    let send = tokio::spawn(async move {
        tokio::task::spawn_blocking(move || begun.recv()).await.unwrap().unwrap();
        let sent = try_join_all((0..8).map(|_| alice.send("chat", random_body(MAX_MESSAGE_BYTES)))).await;
        done.store(true, Ordering::Relaxed);
        sent
    });
    tokio::task::block_in_place(|| {
        let hoarders = [MAX_FRAME_BYTES, 1 << 20, 256 << 10].repeat(8).into_iter().map(|length| {
            let mut socket = guarded.greet(&hello_with(&token));
            socket.expect(|event| matches!(event, event::Kind::Welcome(_)).then_some(()));
            socket.write(&(length as u32).to_be_bytes());
            socket
        });
        let mut hoarders = Vec::from_iter(hoarders);
        begin.send(()).unwrap();
        while !is_done.load(Ordering::Relaxed) {
            hoarders.iter_mut().for_each(|socket| socket.write(&[0]));
            thread::sleep(Duration::from_millis(100));
        }
    });
    send.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_storm_of_handshakes_and_floods_cost_no_election_and_no_message() {
    const HANDSHAKES: u64 = 3_000;
    let cluster = start(3, true, "");
    let (mut traffic, address) = (Traffic::start(&cluster).await, cluster.address(NODE));
    cluster.run("cluster wait").await.ok();
    let terms =
        async || Vec::from_iter(cluster.status(NODE).await.replicas.iter().map(|replica| replica.term));
    let (before, done, handshakes) = (terms().await, AtomicBool::new(false), AtomicU64::new(0));
    let started = Instant::now();
    let is_on = || !done.load(Ordering::Relaxed) && started.elapsed() < 2 * PATIENCE;
    let tls = secured::tls_of(address);
    let connect = || secured::wrap(TcpStream::connect(address)?, tls.as_ref());
    let storm = || {
        while is_on() {
            let shaken = connect().and_then(|mut stream| stream.write_all(&Caller::Client.preamble()));
            handshakes.fetch_add(shaken.is_ok().into(), Ordering::Relaxed);
        }
    };
    let mut pings = frame::Writer::default();
    (0..2_000).for_each(|_| pings.push(&Request { kind: Some(request::Kind::Ping(Empty {})) }));
    let (pings, noise) = (pings.take(), random_body(64 << 10));
    let flood = |preamble: &[u8], bytes: &[u8]| {
        while is_on() {
            let Ok(mut stream) = connect() else { continue };
            let _ = stream.write_all(preamble);
            while is_on() && stream.write_all(bytes).is_ok() {}
        }
    };
    let runtime = tokio::runtime::Handle::current();
    tokio::task::block_in_place(|| {
        thread::scope(|scope| {
            (0..6).for_each(|_| drop(scope.spawn(storm)));
            scope.spawn(|| flood(&Caller::Client.preamble(), &pings));
            scope.spawn(|| flood(&Caller::Node.preamble(), &noise));
            runtime.block_on(async {
                while handshakes.load(Ordering::Relaxed) < HANDSHAKES {
                    assert!(is_on(), "the handshakes do not end");
                    traffic.until_moving().await;
                    cluster.builder().node_status(&address.to_string()).await.unwrap();
                }
            });
            done.store(true, Ordering::Relaxed);
        })
    });
    assert_eq!(terms().await, before);
    traffic.finish().await;
}

/// Loopback allows segments of 64 KiB, and a sender stalls once the receiver's window is less than one.
#[test]
#[cfg(target_os = "linux")]
fn a_caller_is_held_to_the_segments_of_a_jumbo_frame() {
    let cluster = Cluster::start(1);
    let stream = TcpStream::connect(cluster.address(NODE)).unwrap();
    assert!(socket2::SockRef::from(&stream).tcp_mss().unwrap() < 9_000);
}
