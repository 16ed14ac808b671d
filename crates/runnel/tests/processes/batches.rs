//! `POST /v1/batch`, and compressed answers.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use runnel_auth::{Action, Quota};
use runnel_bench::cluster::http_addresses;
use runnel_client::NodeId;
use serde_json::{Value, json};

use crate::harness::guarded::{Guarded, LONG, on_prefix, sign};
use crate::harness::web::{code, expect, request, watched_cluster};
use crate::harness::*;

const BATCH: &str = "POST /v1/batch";
const JSON: (&str, &str) = ("Content-Type", "application/json");

fn text(lines: impl IntoIterator<Item = Value>) -> String {
    lines.into_iter().map(|line| format!("{line}\n")).collect()
}

fn outcomes(answer: &str) -> Vec<Value> {
    let answer: Value = serde_json::from_str(answer).unwrap();
    let outcomes = answer["outcomes"].as_array().unwrap().clone();
    assert_eq!(answer["failed"], statuses(&outcomes).iter().filter(|&&status| status > 299).count());
    outcomes
}

fn statuses(outcomes: &[Value]) -> Vec<u64> {
    outcomes.iter().map(|outcome| outcome["status"].as_u64().unwrap()).collect()
}

fn line(channel: &str, seq: usize) -> Value {
    json!({ "channel": channel, "json": seq, "producer_id": "p", "producer_epoch": 0, "producer_seq": seq })
}

fn read(http: SocketAddr, channel: &str) -> String {
    expect(200, http, &format!("GET /v1/topics/default/{channel}"), &[], "").body
}

fn numbers(http: SocketAddr, channel: &str) -> Vec<usize> {
    serde_json::from_str(&read(http, channel)).unwrap()
}

#[test]
fn each_line_ends_as_a_post_of_its_own_would() {
    let (_cluster, http) = watched_cluster(3);
    let producer =
        |epoch: u64, seq: u64| json!({ "producer_id": "p", "producer_epoch": epoch, "producer_seq": seq });
    let steps = [
        (json!({ "if_match": "*" }), "0"),
        (json!({ "if_none_match": "*", "ttl": 600 }), "[1,[2]]"),
        (json!({ "if_none_match": "*" }), "0"),
        (json!({ "if_match": "1-999" }), "0"),
        (json!({ "content_type": "text/plain" }), "x"),
        (json!({ "content_type": "nonsense" }), "x"),
        (json!({}), "{"),
        (json!({}), "[]"),
        (json!({}), ""),
        (json!({ "stream_seq": "b" }), "3"),
        (json!({ "stream_seq": "a" }), "0"),
        (json!({ "stream_seq": "" }), "0"),
        (json!({ "ttl": -1 }), "0"),
        (json!({ "producer_id": "p" }), "0"),
        (producer(1, 0), "4"),
        (producer(1, 1), "5"),
        (producer(1, 1), "0"),
        (producer(1, 3), "0"),
        (producer(0, 2), "0"),
        (producer(2, 1), "0"),
        (json!({ "closed": true }), "6"),
        (json!({ "closed": true }), ""),
        (json!({}), "0"),
        (producer(1, 0), "0"),
    ];
    let mut lines = Vec::new();
    let singles = Vec::from_iter(steps.into_iter().map(|(mut terms, body)| {
        terms.as_object_mut().unwrap().entry("content_type").or_insert(JSON.1.into());
        let headers = Vec::from_iter(terms.as_object().unwrap().iter().map(|(key, value)| {
            let prefix = if ["ttl", "closed"].contains(&key.as_str()) { "stream-" } else { "" };
            (
                format!("{prefix}{}", key.replace('_', "-")),
                value.as_str().map_or(value.to_string(), Into::into),
            )
        }));
        let headers = Vec::from_iter(headers.iter().map(|(name, value)| (name.as_str(), value.as_str())));
        let answer = request(http[0], "POST /v1/topics/default/singly", &headers, body).unwrap();
        (terms["channel"], terms["body"]) = ("together".into(), body.into());
        lines.push(terms);
        answer
    }));
    // Each batch begins behind the line at which the one before it has stopped.
    let mut together = Vec::new();
    while together.len() < lines.len() {
        let rest = &lines[together.len()..];
        let status = if singles[together.len()..].iter().all(|it| it.status < 300) { 200 } else { 422 };
        let answer = outcomes(&expect(status, http[1], BATCH, &[], &text(rest.to_vec())).body);
        assert_eq!(answer.len(), rest.len());
        let (own, behind) = answer
            .split_at(statuses(&answer).iter().position(|&it| it > 299).map_or(answer.len(), |at| at + 1));
        assert!(statuses(behind).iter().all(|status| [400, 424].contains(status)), "{behind:?}");
        together.extend_from_slice(own);
    }
    for (outcome, single) in together.iter().zip(singles) {
        let seq = |offset: Option<&str>| offset.map(|offset| offset.split_once('-').unwrap().1.to_owned());
        let problem = serde_json::from_str(&single.body).unwrap_or(Value::Null);
        assert_eq!(outcome["status"], single.status, "{outcome}");
        assert_eq!((&outcome["code"], &outcome["error"]), (&problem["code"], &problem["error"]));
        assert_eq!(seq(outcome["offset"].as_str()), seq(single.header("stream-next-offset")), "{outcome}");
        let expected_seq = outcome["producer_expected_seq"].as_u64().map(|seq| seq.to_string());
        assert_eq!(expected_seq.as_deref(), single.header("producer-expected-seq"));
    }
    assert_eq!([read(http[2], "singly"), read(http[2], "together")], ["[1,[2],3,4,5,6]"; 2]);
}

#[test]
fn a_bad_line_gets_its_own_status_and_a_bad_batch_is_refused_as_a_whole() {
    let (_cluster, http) = watched_cluster(1);
    expect(201, http[0], "PUT /v1/stream/made", &[JSON], "");
    let large = json!({ "stream": "made", "json": vec![0; 10_001] }).to_string();
    let padded = format!(r#"{{"channel": "a", "messages": [{{"body": ""}}{}]}}"#, " ".repeat(2 << 20));
    let lines = [
        ("\u{feff}{\"stream\": \"made\", \"json\": null}", 204),
        ("", 0),
        (r#"{"stream": "unmade", "json": 1}"#, 404),
        (r#"{"stream": "made", "json": 1, "producer": "p"}"#, 400),
        (r#"{"stream": "made", "json": 1, "json": 2}"#, 400),
        (r#"{"stream": "made", "json": 1, "body": "2"}"#, 400),
        (r#"{"stream": "made", "channel": "made", "json": 1}"#, 400),
        (r#"{"stream": "made", "json": 1} {"stream": "made", "json": 1}"#, 400),
        (r#"["made", null, null, 1]"#, 400),
        (r#"{"stream": "made", "json": "#, 400),
        (r#"{"stream": "__ds/a", "json": 1}"#, 501),
        (r#"{"topic": "none", "channel": "a", "json": 1}"#, 404),
        (r#"{"topic": "streams/a", "channel": "b", "json": 1}"#, 400),
        (&large, 413),
        (&padded, 413),
        (r#"{"channel": "bytes", "body_base64": "YQ=="}"#, 204),
        (
            r#"{"channel": "bytes", "messages": [{"body": "b", "headers": [{"name": "n", "value": "v"}]}]}"#,
            204,
        ),
        (r#"{"topic": "streams", "channel": "m\u0061de", "json": {"b": 1e400, "a": "é"}}"#, 204),
    ];
    // A bad line stops those behind it, so the good ones come first.
    let mut lines = lines;
    lines.sort_by_key(|(_, status)| (*status > 299, *status != 404));
    let answer = outcomes(&expect(422, http[0], BATCH, &[], &lines.map(|(text, _)| text).join("\r\n")).body);
    let expected = (1..).zip(lines).filter(|(_, (_, status))| *status != 0);
    assert_eq!(
        Vec::from_iter(answer.iter().map(|it| (it["line"].clone(), it["status"].clone()))),
        Vec::from_iter(expected.map(|(number, (_, status))| (json!(number), json!(status))))
    );
    assert_eq!(expect(200, http[0], "GET /v1/stream/made", &[], "").body, r#"[null,{"b": 1e400, "a": "é"}]"#);
    assert_eq!(read(http[0], "bytes"), "ab");

    let one = text([line("never", 0)]);
    expect(400, http[0], BATCH, &[], " \n");
    expect(413, http[0], BATCH, &[], &one.repeat(10_001));
    expect(400, http[0], BATCH, &[("Producer-Id", "p")], &one);
    expect(400, http[0], BATCH, &[("Stream-Closed", "true")], &one);
    expect(400, http[0], "POST /v1/batch?topic=other", &[], &one);
    expect(403, http[0], BATCH, &[("Origin", "https://other.example")], &one);
    expect(405, http[0], "PUT /v1/batch", &[], &one);
    // Its first line is whole, and the rest never comes.
    let mut broken = TcpStream::connect(http[0]).unwrap();
    write!(broken, "{BATCH} HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9999\r\n\r\n{one}").unwrap();
    broken.shutdown(Shutdown::Write).unwrap();
    let _ = broken.read_to_end(&mut Vec::new());
    expect(404, http[0], "GET /v1/topics/default/never", &[], "");
}

#[test]
fn a_stream_s_lines_stop_at_its_first_failure() {
    let (_cluster, http) = watched_cluster(1);
    // They are refused by the node's checks, its client, the leader and the log.
    let failures = [
        (json!({ "json": [] }), 400),
        (json!({ "json": "x".repeat(1 << 20) }), 413),
        (json!({ "json": 0, "ttl": 1_000_000_000 }), 400),
        (json!({ "json": 0, "if_none_match": "*" }), 412),
        (json!({ "json": 0, "producer_id": "p", "producer_epoch": 0, "producer_seq": 99 }), 409),
    ];
    for (number, (mut failing, status)) in failures.into_iter().enumerate() {
        let (channel, other) = (number.to_string(), json!({ "channel": "other", "json": number }));
        failing["channel"] = channel.clone().into();
        let later = (0..300).map(|_| json!({ "channel": channel, "json": 2 }));
        let first = [json!({ "channel": channel, "json": 1 }), failing, other];
        let lines = first.into_iter().chain(later).chain([json!({ "channel": channel, "closed": true })]);
        let answer = statuses(&outcomes(&expect(422, http[0], BATCH, &[], &text(lines)).body));
        assert_eq!(answer, [&[204, status, 204][..], &[424; 301]].concat());
        let stored = expect(200, http[0], &format!("GET /v1/topics/default/{channel}"), &[], "");
        assert_eq!((stored.body.as_str(), stored.header("stream-closed")), ("[1]", None));
    }
    let lines = format!("{}{{\n{}", text([line("a", 0)]), text([line("b", 0)]));
    assert_eq!(statuses(&outcomes(&expect(422, http[0], BATCH, &[], &lines).body)), [200, 400, 424]);
}

#[test]
fn a_stream_s_lines_keep_their_order_whoever_produces_them() {
    let (_cluster, http) = watched_cluster(3);
    let mut seqs = [[0; 3]; 7];
    let lines = (0..3_500).map(|number: usize| {
        let (stream, producer) = (number % 7, number / 350 % 3);
        let mut line = json!({ "channel": stream.to_string(), "json": number });
        if producer > 0 {
            (line["producer_id"], line["producer_epoch"]) = (producer.to_string().into(), 0.into());
            line["producer_seq"] = seqs[stream][producer].into();
            seqs[stream][producer] += 1;
        }
        line
    });
    expect(200, http[0], BATCH, &[], &text(lines));
    for stream in 0..7 {
        assert_eq!(numbers(http[1], &stream.to_string()), Vec::from_iter((stream..3_500).step_by(7)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_without_producers_keep_their_order_while_their_shard_is_split() {
    let (cluster, http) = watched_cluster(3);
    let (client, is_done) = (cluster.client().await, Arc::new(AtomicBool::new(false)));
    let (stop, node) = (is_done.clone(), http[0]);
    let writer = std::thread::spawn(move || {
        let mut unrefused = Vec::new();
        for first in (0..).step_by(500).take_while(|&first| first == 0 || !stop.load(Relaxed)) {
            let lines = (first..first + 500).map(|number| json!({ "channel": "a", "json": number }));
            let answer = statuses(&outcomes(&request(node, BATCH, &[], &text(lines)).unwrap().body));
            unrefused.extend((first..).zip(answer).filter(|(_, status)| [204, 504].contains(status)));
        }
        unrefused
    });
    for _ in 0..2 {
        let before = client.describe().await.unwrap().shards.len();
        let shard = client.locate("a").unwrap().shard;
        until("the split is ordered", async || client.split_shard(shard).await.is_ok()).await;
        until("the split is over", async || {
            client.describe().await.unwrap().shards.iter().filter(|shard| !shard.is_pending).count() > before
        })
        .await;
    }
    is_done.store(true, Relaxed);
    let (unrefused, stored) = (writer.join().unwrap(), read_all(&client, "a").await);
    let mut stored =
        stored.iter().map(|message| str::from_utf8(&message.body).unwrap().parse().unwrap()).peekable();
    for (number, status) in unrefused {
        assert!(stored.next_if_eq(&number).is_some() || status == 504, "{number}");
    }
    assert_eq!(stored.next(), None::<usize>);
}

#[tokio::test(flavor = "multi_thread")]
async fn rights_and_quotas_hold_for_each_line_and_refusals_of_rights_are_audited() {
    let guarded =
        Guarded::start_with(1, |options| options.http = http_addresses(&options.addresses).unwrap());
    let (http, grants) =
        (guarded.cluster.http(NodeId(1)).unwrap(), [on_prefix(Action::Send, "default", "own/")]);
    let post = |status, quota, lines: Vec<Value>| {
        let token = sign(&guarded.signer.clone().with_quota(quota), &format!("user-{status}"), LONG, &grants);
        outcomes(&expect(status, http, &format!("{BATCH}?access_token={token}"), &[], &text(lines)).body)
    };
    assert_eq!(code(expect(401, http, BATCH, &[], &text([line("own/a", 0)]))), "UNAUTHENTICATED");
    let reader = sign(&guarded.signer, "reader", LONG, &[on_prefix(Action::Read, "default", "own/")]);
    assert_eq!(code(expect(403, http, &format!("{BATCH}?access_token={reader}"), &[], "{}")), "FORBIDDEN");
    let big = |channel| json!({ "channel": channel, "body": "x".repeat(6_000) });
    let lines = vec![line("other/a", 0), big("own/a"), big("own/a"), json!({ "stream": "own/a", "json": 1 })];
    let answer = post(422, Quota { bytes_per_second: 100, ..Quota::default() }, lines);
    assert_eq!(statuses(&answer), [403, 204, 429, 403]);
    assert!(answer[2]["code"] == "QUOTA_EXCEEDED" && answer[2]["retry_after"].as_u64() > Some(1));
    let client = guarded.cluster.client().await;
    assert!(!exists(&client, "other/a").await);
    until("both refusals are in the audit log", async || {
        let log = std::fs::read_to_string(guarded.cluster.log(NodeId(1))).unwrap();
        let has =
            |name| log.lines().any(|it| [name, "denied", "user-422"].iter().all(|word| it.contains(word)));
        has("other/a") && has("streams")
    })
    .await;

    // A producer's lines wait for the rate, as its single appends do.
    let lines = (0..4).map(|seq| {
        let mut line = line("own/b", seq);
        line["json"] = seq.to_string().repeat(6_000).into();
        line
    });
    let answer = post(200, Quota { bytes_per_second: 10_000, ..Quota::default() }, lines.collect());
    assert_eq!(statuses(&answer), [200; 4]);
    let stored = read_all(&client, "own/b").await;
    assert_eq!(Vec::from_iter(stored.iter().map(|message| message.body[1])), b"0123");

    // Those that have not had their turn after 10 s are not told of a gap, unless the line before them has failed.
    let quota = Quota { messages_per_second: 20, ..Quota::default() };
    let token = sign(&guarded.signer.clone().with_quota(quota), "slow", LONG, &grants);
    let lines = text((0..1_000).map(|seq| line("own/c", seq)));
    let answer = outcomes(&expect(422, http, &format!("{BATCH}?access_token={token}"), &[], &lines).body);
    let stored = answer.iter().take_while(|outcome| outcome["status"] == 200).count();
    assert!([429, 503].contains(&statuses(&answer)[stored]), "{}", answer[stored]);
    assert_eq!(read_all(&client, "own/c").await.len(), stored);
}

/// Writers repeat each batch until it is answered with 200, and hang up on some, while each node is killed in turn.
#[tokio::test(flavor = "multi_thread")]
async fn repeats_with_producers_store_nothing_twice_through_broken_connections_and_failovers() {
    const STREAMS: usize = 20;
    const LINES: usize = 5;
    let (mut cluster, http) = watched_cluster(3);
    let (batches, goal) = (AtomicUsize::new(0), AtomicUsize::new(usize::MAX));
    let write = |writer: usize| {
        let (mut round, mut plain, mut node) = (0, Vec::new(), writer);
        while batches.fetch_add(1, Relaxed) < goal.load(Relaxed) {
            let seqs = round * LINES..(round + 1) * LINES;
            let names = || (0..STREAMS).map(|stream| format!("{writer}-{stream}"));
            let body = text(seqs.clone().flat_map(|seq| names().map(move |name| line(&name, seq))));
            if let (0, Ok(mut hasty)) = (round % 2, TcpStream::connect(http[(node + 1) % 3])) {
                let head = format!("{BATCH} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}", body.len());
                let _ = write!(hasty, "{head}\r\n\r\n{body}");
            }
            let began = std::time::Instant::now();
            while !request(http[node % 3], BATCH, &[], &body).is_ok_and(|answer| answer.status == 200) {
                assert!(began.elapsed() < PATIENCE);
                node += 1;
            }
            // Without producers a batch is made only once, and its outcomes say what may be stored.
            let body = text(seqs.clone().map(|seq| json!({ "channel": format!("{writer}"), "json": seq })));
            let answer = request(http[node % 3], BATCH, &[], &body).ok();
            plain.extend(seqs.zip(
                match answer.filter(|it| ![200, 422].contains(&it.status) || it.body.ends_with("]}\n")) {
                    Some(answer) if ![200, 422].contains(&answer.status) => vec![answer.status.into(); LINES],
                    Some(answer) => statuses(&outcomes(&answer.body)),
                    None => vec![504; LINES],
                },
            ));
            round += 1;
        }
        (round, plain)
    };
    let written = std::thread::scope(|scope| {
        let writers = [0, 1, 2].map(|writer| scope.spawn(move || write(writer)));
        for node in cluster.nodes() {
            for act in [|it: &mut Cluster, node| it.kill(node), |it: &mut Cluster, node| it.start_node(node)]
            {
                let enough = batches.load(Relaxed) + 12;
                while batches.load(Relaxed) < enough && !writers.iter().any(|writer| writer.is_finished()) {
                    std::thread::sleep(std::time::Duration::from_millis(1));
                }
                act(&mut cluster, node).unwrap();
            }
            cluster.until_whole();
        }
        goal.store(0, Relaxed);
        writers.map(|writer| writer.join().unwrap())
    });
    for (writer, (rounds, plain)) in written.into_iter().enumerate() {
        for stream in 0..STREAMS {
            assert_eq!(numbers(http[0], &format!("{writer}-{stream}")), Vec::from_iter(0..rounds * LINES));
        }
        let stored = numbers(http[0], &writer.to_string());
        let of_known_batches = stored.iter().filter(|&&seq| plain[seq].1 != 504);
        assert!(of_known_batches.is_sorted_by(|a, b| a < b));
        for (seq, status) in plain {
            assert!(status == 504 || stored.contains(&seq) == (status == 204), "{seq} got {status}");
        }
    }
}

/// The node can't answer the batches, since it has no majority. Each takes about 20 MB of the room.
#[tokio::test(flavor = "multi_thread")]
async fn all_batches_together_have_a_bound() {
    let (cluster, http) = watched_cluster(3);
    expect(200, http[0], BATCH, &[], &text([line("first", 0)]));
    cluster.others(NodeId(1)).into_iter().for_each(|node| cluster.pause(node).unwrap());
    let body = text((0..10_000).map(|seq| json!({ "channel": "a", "json": seq })));
    let post = || request(http[0], BATCH, &[], &body).unwrap();
    let answers =
        std::thread::scope(|scope| [(); 16].map(|()| scope.spawn(post)).map(|it| it.join().unwrap()));
    let (refused, taken): (Vec<_>, Vec<_>) = answers.into_iter().partition(|answer| answer.status == 503);
    assert!(!refused.is_empty() && refused.into_iter().all(|answer| code(answer) == "OVERLOADED"));
    for answer in taken {
        let statuses = statuses(&outcomes(&answer.body));
        assert!(statuses[0] != 424 && statuses.iter().all(|status| [424, 503, 504].contains(status)));
    }
    cluster.others(NodeId(1)).into_iter().for_each(|node| cluster.resume(node).unwrap());
    until("a batch is taken again", async || post().status == 200).await;
}

#[test]
fn a_large_answer_is_compressed_only_for_a_caller_that_accepts_it() {
    let (_cluster, http) = watched_cluster(1);
    let chunks = json!(Vec::from_iter((0..20_000).map(|n| json!({ "text": n })))).to_string();
    expect(201, http[0], "PUT /v1/stream/a", &[JSON], "");
    expect(204, http[0], "POST /v1/stream/a", &[JSON], &chunks);
    let plain = expect(200, http[0], "GET /v1/stream/a", &[("Accept-Encoding", "gzip;q=0")], "");
    assert!(plain.body == chunks && plain.head.contains("vary: accept-encoding"));

    let (mut socket, mut answer) = (TcpStream::connect(http[0]).unwrap(), Vec::new());
    write!(socket, "GET /v1/stream/a HTTP/1.0\r\nHost: localhost\r\nAccept-Encoding: br, gzip\r\n\r\n")
        .unwrap();
    socket.read_to_end(&mut answer).unwrap();
    let (head, body) = answer.split_at(memchr::memmem::find(&answer, b"\r\n\r\n").unwrap() + 4);
    let (head, tag) = (str::from_utf8(head).unwrap(), format!("W/{}", plain.header("etag").unwrap()));
    assert!(head.contains("content-encoding: gzip") && head.contains(&tag), "{head}");
    assert!(body.len() < chunks.len() / 4);
    assert!(std::io::read_to_string(flate2::read::GzDecoder::new(body)).unwrap() == chunks);
    expect(304, http[0], "GET /v1/stream/a", &[("Accept-Encoding", "gzip"), ("If-None-Match", &tag)], "");
    expect(204, http[0], "POST /v1/stream/a", &[JSON, ("If-Match", &tag)], "1");
}
