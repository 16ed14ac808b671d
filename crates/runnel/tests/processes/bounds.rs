//! Neither strangers, nor one token, nor whoever reads the log can use up a node or keep it from serving others.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use runnel_auth::Action;
use runnel_bench::cluster::http_addresses;
use runnel_client::NodeId;
use runnel_proto::frame;
use runnel_proto::wire::{self, Call, Empty, Request, answer, call, request};

use crate::harness::guarded::{Guarded, SHARD, hello_with, on_prefix, talk};
use crate::harness::wire::send;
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
    let _ = std::io::Read::read(&mut last, &mut [0]);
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
    worker.call("chat", hold, call::Kind::Fail(wire::Fail { reason: "secret".into(), round: None })).unwrap();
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
