//! Quotas for each subject, as native clients and browsers meet them.

use std::net::SocketAddr;
use std::time::Duration;

use runnel_auth::{Action, Quota};
use runnel_bench::cluster::http_addresses;
use runnel_bench::cluster::streams::{Events, Route};
use runnel_client::{Append, Channel, Code, NodeId, Producer, TopicChange, Verdict, wire};

use crate::harness::backups::back_up;
use crate::harness::guarded::{Guarded, LONG, on_prefix, sign, talk};
use crate::harness::program::{Running, runnel};
use crate::harness::web::{code, expect};
use crate::harness::*;

const TEXT: (&str, &str) = ("Content-Type", "text/plain");
const JSON: (&str, &str) = ("Content-Type", "application/json");

fn with_http(nodes: usize) -> (Guarded, Vec<SocketAddr>) {
    let guarded =
        Guarded::start_with(nodes, |options| options.http = http_addresses(&options.addresses).unwrap());
    let http = guarded.cluster.nodes().filter_map(|node| guarded.cluster.http(node)).collect();
    (guarded, http)
}

fn browser(guarded: &Guarded, subject: &str, quota: Quota) -> String {
    let grants = [Action::Send, Action::Read].map(|action| on_prefix(action, "streams", ""));
    sign(&guarded.signer.clone().with_quota(quota), subject, LONG, &grants)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_s_rate_is_shared_by_its_clients_and_its_requests_and_refusals_say_when_to_return() {
    let (guarded, http) = with_http(1);
    let mut create = runnel("token create alice --send --read --topic streams --quota-bytes-per-second 100B");
    let token =
        Running::start(create.current_dir(guarded.folder.path())).end_by_itself().ok().trim().to_owned();
    let (alice, channel) = (guarded.client(&token).await, Channel::new("notes").in_topic("streams"));
    let [first, second, third] = [6_000, 1, 0].map(|bytes| alice.send(&channel, vec![b'x'; bytes]));
    first.await.unwrap();
    for (send, expected) in [(second, Code::QuotaExceeded), (third, Code::EarlierSendRefused)] {
        let failure = send.await.unwrap_err();
        assert_eq!(failure.code(), expected);
        assert!(failure.error().retry_delay().is_some_and(|delay| delay > Duration::from_secs(1)));
    }

    let refused = expect(429, http[0], &format!("PUT /v1/stream/other?access_token={token}"), &[TEXT], "x");
    assert!((2..=60).contains(&refused.header("retry-after").unwrap().parse::<u32>().unwrap()));
    assert_eq!(code(refused), "QUOTA_EXCEEDED");
    expect(200, http[0], &format!("GET /v1/stream/notes?access_token={token}"), &[], "");
    let bob = browser(&guarded, "bob", Quota { bytes_per_second: 100, ..Quota::default() });
    expect(201, http[0], &format!("PUT /v1/stream/other?access_token={bob}"), &[TEXT], "x");
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_bytes_survive_a_restart_or_a_restore_and_come_back_when_they_are_deleted() {
    for is_restored in [false, true] {
        check_stored_bytes(is_restored).await;
    }
}

async fn check_stored_bytes(is_restored: bool) {
    let (mut guarded, http) = with_http(1);
    let token = browser(&guarded, "alice", Quota { stored_bytes: 1_000_000, ..Quota::default() });
    let channel = |name| Channel::new(name).in_topic("streams");
    expect(
        201,
        http[0],
        &format!("PUT /v1/stream/posted?access_token={token}"),
        &[TEXT],
        &"x".repeat(495_000),
    );
    let alice = guarded.client(&token).await;
    alice.send(channel("sent"), vec![0; 495_000]).await.unwrap();
    guarded.cluster.kill_all();
    if is_restored {
        let archive = tempfile::tempdir().unwrap();
        back_up(archive.path(), &guarded.cluster.folders()).await.ok();
        guarded.cluster.restore(archive.path(), "").await;
    }
    guarded.cluster.start_all();
    let alice = guarded.client(&token).await;

    // The log refuses this if the quota does not, so trying it stores nothing. It fits if either half is not counted.
    let operator = guarded.cluster.client().await;
    operator.send(channel("closed"), "x").await.unwrap();
    operator.close_channel(channel("closed")).await.unwrap();
    let is_refused = async || {
        tokio::time::sleep(QUIET).await;
        alice.send(channel("closed"), vec![0; 12_000]).await.unwrap_err().code() == Code::QuotaExceeded
    };
    until("the node has counted", &is_refused).await;
    operator.delete(channel("posted"), true).await.unwrap();
    until("the room has come back", async || !is_refused().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_topic_s_quota_limits_each_subject_s_clients() {
    let guarded = Guarded::start(1, &[]);
    let change = TopicChange { name: "default".into(), quota_connections: Some(1), ..TopicChange::default() };
    guarded.cluster.client().await.set_topic(change).await.unwrap();
    let [alice, bob] = ["alice", "bob"].map(|subject| guarded.token(subject, &talk("")));
    let first = guarded.client(&alice).await;
    let refusal = guarded.stranger().token(&alice).connect().await.unwrap_err();
    assert_eq!((refusal.code(), refusal.retry_after), (Code::QuotaExceeded, Some(1_000)));
    guarded.client(&bob).await.send("chat", "x").await.unwrap();
    first.send("chat", "x").await.unwrap();
    first.close().await;
    until("its place is free", async || guarded.stranger().token(&alice).connect().await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subject_cannot_keep_more_live_reads_by_going_to_other_nodes() {
    let (guarded, http) = with_http(3);
    guarded.cluster.client().await.send(("streams", "news"), "x").await.unwrap();
    let token = browser(&guarded, "alice", Quota { connections: 1, ..Quota::default() });
    let read = format!("GET /v1/stream/news?offset=-1&live=sse&access_token={token}");
    let begin = async |address| {
        let mut connection =
            Route { address, tls: guarded.cluster.tls(), http2: true }.connect().await.unwrap();
        (connection.ask(&read, &[], "").await.unwrap(), connection)
    };
    let (first, _kept) = begin(http[0]).await;
    assert_eq!([first.status(), begin(http[0]).await.0.status()], [200, 429]);

    // The other node may not have heard of the first read yet. Then one of the two is ended.
    let (second, _kept) = begin(http[1]).await;
    if second.status() != 429 {
        let ending = async |response| {
            let mut events = Events::of(response).await.unwrap();
            while !events.next().await.unwrap().unwrap().data.contains("QUOTA_EXCEEDED") {}
        };
        let either = futures_util::future::select(Box::pin(ending(first)), Box::pin(ending(second)));
        in_time("a read is ended", either).await;
    }
}

fn rate(messages_per_second: u64) -> Quota {
    Quota { messages_per_second, ..Quota::default() }
}

fn array(elements: u64) -> String {
    serde_json::to_string(&Vec::from_iter(0..elements)).unwrap()
}

fn producer(seq: &str) -> [(&str, &str); 4] {
    [JSON, ("Producer-Id", "writer"), ("Producer-Epoch", "0"), ("Producer-Seq", seq)]
}

#[test]
fn a_quota_does_not_decide_how_an_array_is_cut() {
    let (guarded, http) = with_http(1);
    let [low, high] = [100, 100_000_000].map(|it| {
        format!("/v1/topics/streams/import?access_token={}", browser(&guarded, &format!("at {it}"), rate(it)))
    });
    // It fits one append and is over a minute's worth, although a part of it would not be.
    expect(413, http[0], &format!("POST {low}"), &producer("0"), &array(8_000));
    expect(200, http[0], &format!("POST {high}"), &producer("0"), &array(8_000));
    assert!(expect(200, http[0], &format!("GET {high}"), &[], "").body == array(8_000));
}

#[test]
fn a_rate_neither_charges_nor_refuses_what_stores_nothing() {
    let (guarded, http) = with_http(1);
    let path = format!("/v1/stream/answer?access_token={}", browser(&guarded, "alice", rate(10)));
    let (put, post, minute) = (format!("PUT {path}"), format!("POST {path}"), array(590));
    expect(201, http[0], &put, &[JSON], "");
    assert_eq!(code(expect(409, http[0], &post, &producer("1"), &minute)), "GAP");
    expect(200, http[0], &post, &[&producer("0")[..], &[("Stream-Seq", "a")]].concat(), &minute);

    expect(204, http[0], &post, &producer("0"), &minute);
    expect(200, http[0], &put, &[JSON], "");
    assert_eq!(code(expect(409, http[0], &post, &[JSON, ("Stream-Seq", "a")], &minute)), "OUT_OF_ORDER");
    expect(412, http[0], &post, &[JSON, ("If-None-Match", "*")], &minute);
    expect(429, http[0], &post, &producer("1"), &minute);
    expect(204, http[0], &post, &[("Stream-Closed", "true")], "");
    assert_eq!(expect(200, http[0], &format!("GET {path}"), &[], "").body, minute);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_native_pipeline_goes_on_behind_repeats_that_its_quota_has_no_room_for() {
    let guarded = Guarded::start(1, &[]);
    let alice =
        guarded.client(&browser(&guarded, "alice", Quota { stored_bytes: 20_000, ..Quota::default() })).await;
    let append = |seq, bytes| Append {
        messages: vec![wire::Send { body: vec![b'x'; bytes].into(), headers: Vec::new() }],
        producer: Some(Producer { id: "writer".into(), epoch: 0, seq }),
        ..Append::default()
    };
    guarded.cluster.client().await.append(("streams", "log"), append(0, 60_000)).await.unwrap();
    let calls = [(0, 60_000), (1, 1), (1, 1), (2, 1)]
        .map(|(seq, bytes)| alice.append(("streams", "log"), append(seq, bytes)));
    for (call, verdict) in calls.into_iter().zip([Verdict::Repeated, Verdict::Added].repeat(2)) {
        assert_eq!(call.await.unwrap().verdict(), verdict);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_quota_refuses_only_new_data_when_no_record_is_in_memory() {
    let (mut guarded, http) = with_http(1);
    let [free, full] = [0, 1].map(|stored_bytes| {
        let signer = guarded.signer.clone().with_quota(Quota { stored_bytes, ..Quota::default() });
        sign(&signer, "alice", LONG, &talk(""))
    });
    let post = |name, token| format!("POST /v1/topics/default/{name}?access_token={token}");
    for name in ["repeated", "continued", "attached", "closed"] {
        expect(200, http[0], &post(name, &free), &producer("0"), "1");
    }
    // A restored node has no log to replay, which would load the records.
    guarded.cluster.kill_all();
    let archive = tempfile::tempdir().unwrap();
    back_up(archive.path(), &guarded.cluster.folders()).await.ok();
    guarded.cluster.restore(archive.path(), "").await;
    guarded.cluster.start_all();
    let operator = guarded.cluster.client().await;
    operator.send("other", "x").await.unwrap();

    expect(204, http[0], &post("repeated", &full), &producer("0"), "1");
    expect(200, http[0], &(post("attached", &full) + "&call=attach"), &[], "");
    expect(204, http[0], &post("closed", &full), &[("Stream-Closed", "true")], "");

    let refused = expect(429, http[0], &post("continued", &full), &[JSON, ("Stream-Seq", "a")], "2");
    assert!(refused.body.contains("quota of 1 stored bytes"), "{refused:?}");
    assert_eq!(operator.inspect("continued").await.unwrap().last.unwrap().seq, 1);
    let refused = expect(429, http[0], &(post("new", &full) + "&call=attach"), &[], "");
    assert_eq!(refused.header("retry-after"), Some("5"));
    expect(429, http[0], &post("new", &full), &[("Stream-Closed", "true")], "");
    assert!(!operator.inspect("new").await.unwrap().exists);
}

#[test]
fn a_trace_context_is_left_out_if_the_quota_has_no_room_for_it() {
    let (guarded, http) = with_http(1);
    let token = browser(&guarded, "alice", Quota { stored_bytes: 100_000, ..Quota::default() });
    let trace = ("traceparent", "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01");
    expect(
        204,
        http[0],
        &format!("POST /v1/topics/streams/import?access_token={token}"),
        &[JSON, trace],
        &array(1_000),
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_stops_finishes_an_array_that_waits_for_its_quota() {
    let (mut guarded, http) = with_http(3);
    let post =
        format!("POST /v1/topics/streams/import?access_token={}", browser(&guarded, "alice", rate(1_000)));
    let poster = std::thread::spawn(move || expect(200, http[0], &post, &producer("0"), &array(20_000)));
    let operator = guarded.cluster.client().await;
    let stored =
        async || operator.inspect(("streams", "import")).await.unwrap().last.map_or(0, |last| last.seq);
    until("the first part is stored", async || stored().await > 0).await;
    guarded.cluster.stop(NodeId(1), PATIENCE).unwrap();
    poster.join().unwrap();
    assert_eq!(stored().await, 20_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rest_of_an_array_does_not_enter_its_stream_s_successor() {
    let (guarded, http) = with_http(1);
    // With this name the pace lets in about 4,000 elements a second, so the array takes minutes.
    let name = "n".repeat(255);
    let (operator, channel) =
        (guarded.cluster.client().await, Channel::new(name.clone()).in_topic("streams"));
    operator.send(&channel, "0").await.unwrap();
    let post =
        format!("POST /v1/stream/{name}?access_token={}", browser(&guarded, "alice", Quota::default()));
    let poster = std::thread::spawn(move || expect(504, http[0], &post, &[JSON], &array(500_000)));
    let stored = async || operator.inspect(&channel).await.unwrap().last.unwrap().seq;
    until("the array has begun", async || stored().await > 1).await;
    let (deleted, sent) = (operator.delete(&channel, true), operator.send(&channel, "0"));
    deleted.await.unwrap();
    sent.await.unwrap();
    until("the array has ended or gone on", async || poster.is_finished() || stored().await > 1).await;
    assert_eq!(stored().await, 1);
    poster.join().unwrap();
}

/// Repeats a producer's stored appends as the first calls to a restored cluster.
async fn repeat_while_the_record_is_being_loaded(
    quota: Quota,
    first_bytes: usize,
) -> (Guarded, runnel_client::Client) {
    let mut guarded = Guarded::start(1, &[]);
    let appends = [(0, first_bytes), (1, 3_000), (2, 1)].map(|(seq, bytes)| Append {
        messages: vec![wire::Send { body: vec![b'x'; bytes].into(), headers: Vec::new() }],
        producer: Some(Producer { id: "writer".into(), epoch: 0, seq }),
        ..Append::default()
    });
    let operator = guarded.cluster.client().await;
    for append in appends.clone() {
        operator.append(("streams", "log"), append).await.unwrap();
    }
    guarded.cluster.kill_all();
    let archive = tempfile::tempdir().unwrap();
    back_up(archive.path(), &guarded.cluster.folders()).await.ok();
    guarded.cluster.restore(archive.path(), "").await;
    guarded.cluster.start_all();
    // A restored shard loads the record once, in its first count. The next start has no reason to.
    guarded.cluster.until_whole();
    let has_loaded = async || guarded.cluster.status(NodeId(1)).await.counters["loads"] > 0;
    until("the restored record has been loaded", has_loaded).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    guarded.cluster.stop(NodeId(1), PATIENCE).unwrap();
    guarded.cluster.start_all();
    guarded.cluster.until_whole();

    let alice = guarded.client(&browser(&guarded, "alice", quota)).await;
    for call in appends.map(|append| alice.append(("streams", "log"), append)) {
        assert_eq!(call.await.unwrap().verdict(), Verdict::Repeated);
    }
    (guarded, alice)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_repeat_of_a_pipeline_is_refused_while_its_record_is_being_loaded() {
    repeat_while_the_record_is_being_loaded(Quota { stored_bytes: 1_000, ..Quota::default() }, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the repeats were charged")]
async fn no_repeat_is_charged_while_its_record_is_being_loaded() {
    let quota = Quota { bytes_per_second: 60, ..Quota::default() };
    let (_guarded, alice) = repeat_while_the_record_is_being_loaded(quota, 3_000).await;
    alice.send(("streams", "other"), "x").await.expect("the repeats were charged");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_producer_s_array_waits_for_its_readers_to_make_room() {
    let (guarded, http) = with_http(1);
    let operator = guarded.cluster.client().await;
    operator.create_topic(TopicChange { max_unread_messages: Some(2), ..topic("tight") }).await.unwrap();
    operator.send(("tight", "chat"), "0").await.unwrap();
    let mut hold = operator.attach(("tight", "chat")).await.unwrap();
    let unread = next(&mut hold).await.position;
    let post = format!(
        "POST /v1/topics/tight/chat?access_token={}",
        guarded.token("alice", &[on_prefix(Action::Send, "tight", "")])
    );
    let poster = std::thread::spawn(move || expect(200, http[0], &post, &producer("0"), &array(2)));
    throughout(QUIET, async || assert!(!poster.is_finished())).await;
    hold.commit(unread).await.unwrap();
    poster.join().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_behind_a_delete_keeps_its_place_among_the_calls() {
    let guarded = Guarded::start(1, &[]);
    let grants = [Action::Send, Action::Read, Action::Admin].map(|action| on_prefix(action, "streams", ""));
    let alice = guarded.client(&guarded.token("alice", &grants)).await;
    let messages = vec![wire::Send { body: "first".into(), headers: Vec::new() }];
    let plain = Append { messages, ..Append::default() };
    let appends = [
        Append { mode: wire::append::Mode::New.into(), ..plain.clone() },
        Append { producer: Some(Producer { id: "writer".into(), epoch: 0, seq: 0 }), ..plain.clone() },
        Append { order: "1".into(), ..plain },
    ];
    for (number, append) in appends.into_iter().enumerate() {
        let channel = Channel::new(format!("log-{number}")).in_topic("streams");
        alice.append(&channel, append.clone()).await.unwrap();
        let (delete, append, send) =
            (alice.delete(&channel, true), alice.append(&channel, append), alice.send(&channel, "second"));
        let inspect = alice.inspect(&channel);
        delete.await.unwrap();
        assert_eq!(append.await.unwrap().verdict(), Verdict::Created);
        assert_eq!(send.await.unwrap().seq, 2);
        assert!(inspect.await.unwrap().exists);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_that_waits_for_its_readers_is_charged_once() {
    let (guarded, http) = with_http(1);
    let operator = guarded.cluster.client().await;
    operator.create_topic(TopicChange { max_unread_messages: Some(1), ..topic("tight") }).await.unwrap();
    operator.send(("tight", "chat"), "0").await.unwrap();
    let mut hold = operator.attach(("tight", "chat")).await.unwrap();
    let unread = next(&mut hold).await.position;
    let signer = guarded.signer.clone().with_quota(Quota { bytes_per_second: 100, ..Quota::default() });
    let token = sign(&signer, "alice", LONG, &[on_prefix(Action::Send, "tight", "")]);
    let post = format!("POST /v1/topics/tight/chat?access_token={token}");
    // A second charge would have to wait for 50 s.
    let body = format!("\"{}\"", "x".repeat(5_000));
    let poster = std::thread::spawn(move || expect(200, http[0], &post, &producer("0"), &body));
    throughout(QUIET, async || assert!(!poster.is_finished())).await;
    hold.commit(unread).await.unwrap();
    poster.join().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trim_of_turns_has_a_bounded_headroom_above_a_quota_of_stored_bytes() {
    let (guarded, _) = with_http(1);
    let turns =
        TopicChange { history: Some(runnel_client::NEVER), holds_turns: Some(true), ..topic("default") };
    guarded.cluster.client().await.set_topic(turns).await.unwrap();
    let signer = guarded.signer.clone().with_quota(Quota { stored_bytes: 10_000, ..Quota::default() });
    let server =
        guarded.client(&sign(&signer, "server", LONG, &[on_prefix(Action::Admin, "default", "")])).await;
    let first = server.send("chat", "first").await.unwrap();
    let append = |bytes, trim_through| {
        let messages = vec![wire::Send { body: vec![b'x'; bytes].into(), headers: vec![] }];
        server.append("chat", Append { messages, ..crate::effects::with(None, trim_through) })
    };
    assert_refused(append(12_000, None).await, Code::QuotaExceeded);
    assert_refused(append(22_000, Some(first)).await, Code::QuotaExceeded);
    append(12_000, Some(first)).await.unwrap();
}

/// A streaming channel's sends are admitted by a way of their own. The number of workers changes ten times a second.
#[tokio::test(flavor = "multi_thread")]
async fn rights_quotas_and_order_hold_for_a_channel_that_has_a_handle() {
    let guarded = Guarded::start(1, &["--workers=4", "--shuffle-workers"]);
    let counter = async |name: &str| guarded.cluster.status(NodeId(1)).await.counters[name];
    let alice = guarded.client(&guarded.token("alice", &talk("a/"))).await;
    let stranger = guarded.client(&guarded.token("mallory", &talk("m/"))).await;
    let slow = guarded.signer.clone().with_quota(Quota { bytes_per_second: 100, ..Quota::default() });
    let mut checked = 0;
    for round in 0.. {
        let (rows, bob) = (counter("rows").await, sign(&slow, &format!("bob-{round}"), LONG, &talk("a/")));
        let bob = guarded.client(&bob).await;
        let before = [(); 3].map(|()| alice.send("a/answer", "token"));
        futures_util::future::try_join_all(before).await.unwrap();

        assert_eq!(stranger.send("a/answer", "x").await.unwrap_err().code(), Code::Forbidden);
        let [first, second, third] = [6_000, 6_000, 0].map(|bytes| bob.send("a/answer", vec![b'x'; bytes]));
        let last = first.await.unwrap();
        for (send, expected) in [(second, Code::QuotaExceeded), (third, Code::EarlierSendRefused)] {
            assert_eq!(send.await.unwrap_err().code(), expected);
        }
        assert_eq!(alice.send("a/answer", "token").await.unwrap().seq, last.seq + 1);
        bob.close().await;

        checked += u32::from(counter("rows").await >= rows + 5);
        if checked == 10 {
            break;
        }
    }
}
