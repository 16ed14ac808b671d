//! Nodes that are told to stop, and `runnel cluster wait`, which says when the next one may be.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use runnel_client::{NodeId, ShardId};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::harness::program::{Ended, run, runnel};
use crate::harness::*;

const STRANDED: &str = "no majority without this node";

async fn wait(cluster: &Cluster, timeout: &str) -> Ended {
    run(&mut runnel(&format!("cluster wait --timeout {timeout} --servers {}", cluster.servers()))).await
}

fn log(cluster: &Cluster, node: NodeId) -> String {
    fs::read_to_string(cluster.log(node)).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_fails_no_call_and_ends_with_every_shard_led_as_before() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let mut traffic = Traffic::start(&cluster).await;
    for node in cluster.nodes() {
        assert!(cluster.stop(node, PATIENCE).unwrap().success());
        wait(&cluster, "0s")
            .await
            .failed(1, &format!("node {node} at {} does not answer", cluster.address(node)));
        traffic.until_moving().await;
        cluster.start_node(node).unwrap();
        wait(&cluster, "50s").await.ok();
        for shard in &client.describe().await.unwrap().shards {
            assert_eq!(cluster.leader(ShardId(shard.id)).await.0, shard.nodes[0]);
        }
    }
    traffic.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_shards_cannot_do_without_warns_and_stops_and_nothing_is_lost() {
    let mut cluster = Cluster::start(3);
    let [first, second] = [1, 2].map(NodeId);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    assert!(cluster.stop(first, PATIENCE).unwrap().success());
    ledger.write(&client).await;
    assert!(cluster.stop(second, PATIENCE).unwrap().success());
    assert!(!log(&cluster, first).contains(STRANDED) && log(&cluster, second).contains(STRANDED));

    [first, second].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    wait(&cluster, "50s").await.ok();
    ledger.verify(&client).await;
}

#[test]
fn a_node_that_stops_answers_the_http_request_under_way_and_one_more_on_each_connection() {
    stop_beside_http_requests(3);
}

#[test]
fn a_node_without_which_nothing_serves_answers_the_http_request_under_way_before_it_stops() {
    [1, 2].into_iter().for_each(stop_beside_http_requests);
}

#[test]
fn nodes_that_all_stop_at_once_answer_the_http_request_under_way() {
    let (cluster, http) = web::watched_cluster(3);
    stop_all_beside_an_http_request(cluster, &http);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drained_node_that_stops_with_all_others_answers_its_http_request_under_way() {
    let (cluster, http) = web::watched_cluster(4);
    cluster.run("node drain 1").await.ok();
    wait(&cluster, "60s").await.ok();
    stop_all_beside_an_http_request(cluster, &http);
}

fn stop_all_beside_an_http_request(mut cluster: Cluster, http: &[SocketAddr]) {
    web::expect(201, http[0], "PUT /v1/stream/answer", &[("Content-Type", "text/plain")], "");
    let head = "POST /v1/stream/answer HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/plain\r\n\
                Content-Length: 2\r\nExpect: 100-continue\r\n\r\n";
    let slow = TcpStream::connect(http[0]).unwrap();
    assert!(status(&slow, head).contains("100"));

    // The others have no requests, and would be gone after a second.
    let began = Instant::now();
    for node in (1..=http.len() as u32).rev() {
        cluster.ask_to_stop(NodeId(node)).unwrap();
    }
    std::thread::sleep(Duration::from_millis(1_400).saturating_sub(began.elapsed()));
    let answer = status(&slow, "ab");
    assert!(answer.contains("204"), "the append under way has got {answer:?}");
    for node in cluster.nodes() {
        assert!(cluster.stop(node, PATIENCE).unwrap().success());
    }
}

/// Writes `text`, and gives the first line of the answer.
fn status(mut caller: &TcpStream, text: &str) -> String {
    caller.write_all(text.as_bytes()).unwrap();
    let mut lines = BufReader::new(caller).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    let first = lines.next().unwrap_or_default();
    lines.for_each(drop);
    first
}

fn stop_beside_http_requests(nodes: usize) {
    let (mut cluster, http) = web::watched_cluster(nodes);
    web::expect(201, http[0], "PUT /v1/stream/answer", &[("Content-Type", "text/plain")], "");
    let head = "POST /v1/stream/answer HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/plain\r\nContent-Length: 2\r\n\r\n";
    let [slow, late, reader] = [(); 3].map(|()| TcpStream::connect(http[0]).unwrap());
    assert!(status(&late, &format!("{head}ab")).contains("204"));
    assert!(status(&reader, "HEAD /v1/stream/answer HTTP/1.1\r\nHost: localhost\r\n\r\n").contains("200"));
    assert!(status(&slow, &head.replace("\r\n\r\n", "\r\nExpect: 100-continue\r\n\r\n")).contains("100"));

    std::thread::scope(|scope| {
        scope.spawn(|| assert!(cluster.stop(NodeId(1), PATIENCE).unwrap().success()));
        let began = Instant::now();
        while TcpStream::connect(http[0]).is_ok() && began.elapsed() < PATIENCE {
            std::thread::sleep(Duration::from_millis(10));
        }
        std::thread::sleep(Duration::from_millis(200));
        assert!(status(&late, &format!("{head}ef")).contains("204"));
        // An `EventSource` that has come back gives up for good at any other status.
        let resume = "GET /v1/stream/answer?offset=-1&live=sse HTTP/1.1\r\nHost: localhost\r\nLast-Event-ID: -1\r\n\r\n";
        (&reader).write_all(resume.as_bytes()).unwrap();
        let answer: Vec<_> = BufReader::new(&reader).lines().map_while(Result::ok).collect();
        assert!(answer[0].contains("200"), "{answer:?}");
        // It would forget where it was if the first event of a response had no id.
        assert!(answer.windows(2).any(|lines| lines == ["id:-1", "event: problem"]), "{answer:?}");
        assert!(status(&slow, "cd").contains("204"));
    });
    if nodes < 3 {
        cluster.start_node(NodeId(1)).unwrap();
        let began = Instant::now();
        while TcpStream::connect(http[0]).is_err() && began.elapsed() < PATIENCE {
            std::thread::sleep(Duration::from_millis(10));
        }
    }
    assert_eq!(web::expect(200, http[1 % nodes], "GET /v1/stream/answer", &[], "").body, "abefcd");
}

#[test]
fn no_append_fails_on_a_connection_that_a_stopping_node_has_let_in() {
    let (mut cluster, http) = web::watched_cluster(3);
    let (post, text) = ("POST /v1/stream/answer", [("Content-Type", "text/plain")]);
    web::expect(201, http[0], "PUT /v1/stream/answer", &text, "");
    let request = format!(
        "{post} HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/plain\r\nContent-Length: 1\r\n\r\nx"
    );
    let idle = TcpStream::connect(http[0]).unwrap();
    assert!(status(&idle, &request).contains("204"));
    let append_until_refused = || {
        let connections = std::iter::from_fn(|| match TcpStream::connect(http[0]) {
            Err(error) if error.kind() == std::io::ErrorKind::ConnectionRefused => None,
            connection => Some(connection.unwrap()),
        });
        connections.take(20_000).inspect(|caller| assert!(status(caller, &request).contains("204"))).count()
    };
    let appended: usize = std::thread::scope(|scope| {
        let writers = [(); 8].map(|()| scope.spawn(append_until_refused));
        scope.spawn(|| assert!(cluster.stop(NodeId(1), PATIENCE).unwrap().success()));
        let appended = writers.into_iter().map(|writer| writer.join().unwrap()).sum();
        assert!(status(&idle, &request).contains("204"));
        appended
    });
    assert_eq!(web::expect(200, http[1], "GET /v1/stream/answer", &[], "").body.len(), appended + 2);
}

#[test]
fn the_harness_reports_a_crash_that_comes_just_before_its_own_kill() {
    let (mut cluster, node) = (Cluster::start(1), NodeId(1));
    let pid = Pid::from_raw(cluster.pid(node).unwrap().try_into().unwrap()).unwrap();
    // A node has no handler for this signal, and unlike an abort it leaves no core file.
    kill_process(pid, Signal::ALARM).unwrap();
    waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
    assert!(cluster.kill(node).unwrap_err().to_string().contains("SIGALRM"));
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_node_stops_although_a_thread_of_its_disk_never_ends() {
    let folder = tempfile::tempdir().unwrap();
    let (library, order) = (folder.path().join("hung_sync.so"), folder.path().join("order"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/harness/hung_sync.c");
    let mut compiler = std::process::Command::new("cc");
    compiler.args(["-shared", "-fPIC", source, "-o"]).arg(&library);
    assert!(compiler.status().expect("a C compiler is installed").success());
    let environment =
        vec![("LD_PRELOAD".into(), library.into()), ("HANG_SYNCS".into(), order.clone().into())];
    let mut cluster = Cluster::start_with(1, |options| options.environment = environment);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;

    fs::write(&order, "").unwrap();
    let _send = cluster.begin("send other hello");
    until("a sync hangs", async || !order.exists()).await;
    assert!(cluster.stop(NodeId(1), PATIENCE).unwrap().success());
    cluster.start_all();
    ledger.verify(&client).await;
}
