//! The audit log: what has a line by each way in, and what floods and a blocked sink do to it.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use runnel_auth::{Action, Grant};
use runnel_bench::cluster::http_addresses;
use runnel_client::{Code, NodeId};
use runnel_proto::wire::{Hello, StatusRequest, event, request};
use rustix::fs::OFlags;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::guarded::{Guarded, SHARD, hello_with, on_prefix, talk};
use crate::harness::isolation::isolated;
use crate::harness::program::{run, runnel};
use crate::harness::web::{Scrape, expect};
use crate::harness::wire::send;
use crate::harness::*;

const BODY: &str = "a-body-that-no-log-may-have";

fn everything() -> [Grant; 1] {
    [on_prefix(Action::Admin, "*", "")]
}

fn parse(text: &str) -> Vec<Value> {
    let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole
        .filter(|line| line.starts_with("{\"log\":\"audit\""))
        .map(|it| serde_json::from_str(it).unwrap())
        .collect()
}

/// The harness puts standard output and standard error into one file.
fn output(guarded: &Guarded) -> String {
    guarded.cluster.nodes().map(|node| fs::read_to_string(guarded.cluster.log(node)).unwrap()).collect()
}

fn matching(text: &str, wanted: &Value) -> Vec<Value> {
    let fits = |line: &Value| wanted.as_object().unwrap().iter().all(|(name, value)| line[name] == *value);
    parse(text).into_iter().filter(fits).collect()
}

async fn only_line(guarded: &Guarded, wanted: Value) -> Value {
    until(&wanted.to_string(), async || !matching(&output(guarded), &wanted).is_empty()).await;
    let mut lines = matching(&output(guarded), &wanted);
    assert_eq!(lines.len(), 1, "{lines:?}");
    lines.remove(0)
}

fn with_http(nodes: usize, flags: &[&str]) -> (Guarded, SocketAddr) {
    let guarded = Guarded::start_with(nodes, |options| {
        options.http = http_addresses(&options.addresses).unwrap();
        options.serve_args.extend(flags.iter().map(Into::into));
    });
    let http = guarded.cluster.http(NodeId(1)).unwrap();
    (guarded, http)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_s_commands_and_refusals_have_lines_by_default_and_ordinary_calls_have_none() {
    let guarded = Guarded::start(3, &["--workers=3", "--shuffle-workers"]);
    let (ops, alice) = (guarded.token("ops", &everything()), guarded.token("alice", &talk("alice/")));
    let client = guarded.client(&alice).await;
    let position = client.send("alice/1", BODY).await.unwrap();
    commit(&client, "alice/1", position).await;
    read_all(&client, "alice/1").await;
    assert_refused(client.send("bob/1", BODY).await, Code::Forbidden);
    guarded.greet(&hello_with(&alice[1..])).expect_fatal(Code::Unauthenticated);

    let backup = format!("backup --to {}", guarded.folder.path().join("archive").display());
    for words in [
        "tail alice/1 --limit 1",
        "channel delete alice/1 --force",
        "topic create chat --idle 2h",
        "topic delete chat --yes",
        "cluster set --erase-within never",
        &backup,
    ] {
        let mut command = runnel(words);
        command.env("RUNNEL_SERVERS", guarded.cluster.servers()).env("RUNNEL_TOKEN", &ops);
        run(command.env("RUNNEL_TLS_CA", guarded.cluster.certificates().join("ca.pem"))).await.ok();
    }
    guarded.cluster.client().await.inspect("bob/2").await.unwrap();

    let own = json!({ "topic": "default", "channel": "alice/1" });
    let deleted = only_line(&guarded, json!({ "subject": "ops", "call": "delete", "target": own })).await;
    assert_eq!((&deleted["verdict"], &deleted["detail"]), (&json!("allowed"), &json!({ "force": true })));
    assert!(deleted["address"].as_str().unwrap().starts_with("127.") && deleted["via"] == "native");
    only_line(&guarded, json!({ "subject": "ops", "call": "create_topic", "detail": { "idle": 7_200_000 } }))
        .await;
    only_line(&guarded, json!({ "subject": "ops", "call": "delete_topic", "target": { "topic": "chat" } }))
        .await;
    only_line(&guarded, json!({ "subject": null, "node_certificate": true, "call": "inspect" })).await;
    only_line(&guarded, json!({ "subject": null, "call": "connect", "code": "UNAUTHENTICATED" })).await;
    let refused = only_line(&guarded, json!({ "subject": "alice" })).await;
    assert_eq!(
        [&refused["call"], &refused["verdict"], &refused["target"]["channel"]],
        ["send", "denied", "bob/1"]
    );
    let text = output(&guarded);
    let of_ops = matching(&text, &json!({ "subject": "ops" }));
    assert!(of_ops.iter().any(|line| line["call"] == "read" && line["target"] == own));
    assert!(
        of_ops.iter().any(|line| line["call"] == "set_cluster" && line["detail"]["erase_within"].is_u64())
    );
    assert!(of_ops.iter().any(|line| line["call"] == "backup" && line["detail"]["step"] == "read"));
    assert!([BODY, &ops[ops.len() - 40..], &alice[alice.len() - 40..]].iter().all(|it| !text.contains(it)));
}

#[tokio::test(flavor = "multi_thread")]
async fn streams_and_the_console_name_their_callers_once() {
    let (guarded, http) = with_http(3, &[]);
    let (ops, alice) = (guarded.token("ops", &everything()), guarded.token("alice", &talk("alice/")));
    let ask = |status, route: &str, token: &str, body: &str| {
        let bearer = format!("Bearer {token}");
        let headers =
            [("Authorization", &*bearer), ("Runnel-Console", "1"), ("Content-Type", "application/json")];
        expect(status, http, route, &headers, body);
    };
    let stream = "/v1/topics/default/alice/1";
    ask(204, &format!("POST {stream}"), &alice, &format!("\"{BODY}\""));
    ask(204, &format!("POST {stream}"), &ops, "1");
    ask(200, &format!("GET {stream}"), &alice, "");
    ask(403, &format!("DELETE {stream}"), &alice, "");
    ask(403, "GET /api/messages?topic=default&name=bob%2F1", &alice, "");
    expect(401, http, &format!("GET {stream}?access_token={}", &ops[1..]), &[], "");
    expect(200, http, &format!("GET {stream}?access_token={ops}"), &[], "");
    ask(200, "GET /api/messages?topic=default&name=alice%2F1", &ops, "");
    ask(200, "POST /api/suspend", &ops, r#"{"topic": "default", "name": "alice/1"}"#);
    ask(204, &format!("POST {stream}?call=resume"), &ops, "");
    ask(204, &format!("DELETE {stream}?force"), &ops, "");

    let expected = [
        (json!("alice"), "http", "delete", "alice/1", "denied"),
        (json!("alice"), "console", "read", "bob/1", "denied"),
        (json!(null), "http", "read", "alice/1", "denied"),
        (json!("ops"), "http", "read", "alice/1", "allowed"),
        (json!("ops"), "console", "read", "alice/1", "allowed"),
        (json!("ops"), "console", "suspend", "alice/1", "allowed"),
        (json!("ops"), "http", "resume", "alice/1", "allowed"),
        (json!("ops"), "http", "delete", "alice/1", "allowed"),
    ];
    for (subject, via, call, channel, verdict) in &expected {
        let target = json!({ "topic": "default", "channel": channel });
        let wanted =
            json!({ "subject": subject, "via": via, "call": call, "target": target, "verdict": verdict });
        assert!(only_line(&guarded, wanted).await["address"].is_string());
    }
    for via in ["console", "native"] {
        let line = only_line(&guarded, json!({ "via": via, "call": "suspend" })).await;
        assert_eq!(line["detail"], json!({ "duration": runnel_client::NEVER }));
    }
    for call in ["suspend", "resume", "delete"] {
        only_line(&guarded, json!({ "node_certificate": true, "call": call })).await;
    }
    let text = output(&guarded);
    let about_channels = parse(&text).into_iter().filter(|line| line["target"]["channel"].is_string());
    assert_eq!(about_channels.count(), expected.len() + 3, "{text}");
    assert!(!text.contains(BODY) && !text.contains(&ops[ops.len() - 40..]));
    let gateways = || matching(&output(&guarded), &json!({ "call": "gateway" }));
    until("the reads have their gateway's line", async || !gateways().is_empty()).await;
    for line in gateways() {
        assert!(line["node_certificate"] == true && line["address"].is_string(), "{line}");
    }
}

/// Somebody else may have taken a name out of a list after the first order.
#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_is_ordered_again_after_its_walk_over_the_lists_even_if_that_found_nothing() {
    let guarded = Guarded::start(1, &[]);
    for words in ["topic create chat --history forever --holds-turns true", "cluster erase"] {
        let mut command = runnel(words);
        command.env("RUNNEL_SERVERS", guarded.cluster.servers());
        command.env("RUNNEL_TOKEN", guarded.token("ops", &everything()));
        run(command.env("RUNNEL_TLS_CA", guarded.cluster.certificates().join("ca.pem"))).await.ok();
    }
    let orders = || matching(&output(&guarded), &json!({ "call": "erase" })).len();
    until("both orders have their lines", async || orders() == 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_adds_the_client_s_address_and_no_name_hides_a_token_s_calls() {
    let guarded = Guarded::start(3, &[]);
    let hello = hello_with(&guarded.token("ops", &everything()));
    let claimed = vec!["192.0.2.1".into()];
    let mut socket =
        guarded.greet(&Hello { relay_to: 2, relayed_for: claimed, name: "console".into(), ..hello });
    socket.expect(|event| matches!(event, event::Kind::Welcome(it) if it.node == 2).then_some(()));
    socket.request(request::Kind::Status(StatusRequest::default()));
    let line = only_line(&guarded, json!({ "subject": "ops", "call": "status" })).await;
    assert_eq!(line["node"], guarded.cluster.address(NodeId(2)).to_string());
    assert_eq!(line["address"], guarded.cluster.address(NodeId(1)).ip().to_string());
    let [client] = &line["relayed_for"].as_array().unwrap()[..] else { panic!("{line}") };
    assert!(client.as_str().unwrap().starts_with("127."));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_s_text_stays_text() {
    let guarded = Guarded::start(1, &[]);
    let name = "\"}\n{\"log\":\"audit\"}\u{1b}[2J\u{9b}\u{2028}\u{202e}\\ü";
    let mut session = guarded.session(&hello_with(&guarded.token(name, &talk("own/"))), SHARD, "");
    for channel in [name.as_bytes(), &vec![0xff; 100_000]] {
        assert_eq!(session.call(channel, 0, send("")), Err(Code::Forbidden));
    }
    until("two lines", async || matching(&output(&guarded), &json!({ "subject": name })).len() == 2).await;
    let text = output(&guarded);
    assert_eq!(matching(&text, &json!({ "subject": name }))[0]["target"]["channel"], name);
    assert!(!text.contains(['\u{1b}', '\u{9b}', '\u{2028}', '\u{202e}']));
    assert!(text.lines().all(|line| line.len() < 4_096));
}

fn named_pipe(folder: &Path) -> (PathBuf, File) {
    let pipe = folder.join("pipe");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let reader = File::options().read(true).custom_flags(OFlags::NONBLOCK.bits() as i32).open(&pipe).unwrap();
    (pipe, reader)
}

fn lines_and_dropped(text: &str, wanted: Value, of: &str) -> (u64, u64) {
    let counts = matching(text, &json!({ "of": of }));
    (matching(text, &wanted).len() as u64, counts.iter().map(|line| line["dropped"].as_u64().unwrap()).sum())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_blocked_sink_stalls_nothing_and_floods_displace_no_change() {
    const CALLS: u64 = 10_000;
    let folder = tempfile::tempdir().unwrap();
    let (pipe, mut reader) = named_pipe(folder.path());
    let (guarded, http) = with_http(1, &["--open-metrics", "--audit-log", pipe.to_str().unwrap()]);
    let ops = guarded.client(&guarded.token("ops", &everything())).await;
    let mallory = guarded.client(&guarded.token("mallory", &talk("own/"))).await;

    let name = "x".repeat(200);
    for _ in 0..CALLS / 500 {
        try_join_all((0..500).map(|_| ops.inspect(name.as_str()))).await.unwrap();
        let refused = join_all((0..500).map(|_| mallory.inspect("other"))).await;
        refused.into_iter().for_each(|outcome| assert_refused(outcome, Code::Forbidden));
    }
    ops.create_topic(topic("chat")).await.unwrap();
    let position = mallory.send("own/1", BODY).await.unwrap();
    commit(&mallory, "own/1", position).await;
    let scrape = Scrape::of(&[http]);

    let mut bytes = Vec::new();
    let reads = |text: &str| lines_and_dropped(text, json!({ "subject": "ops", "call": "inspect" }), "reads");
    let refusals = |text: &str| lines_and_dropped(text, json!({ "verdict": "denied" }), "refusals");
    let text = until_some("the counts", async || {
        for _ in 0..20 {
            _ = reader.read_to_end(&mut bytes);
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
        Some(String::from_utf8(bytes.clone()).unwrap()).filter(|text| text.contains("\"of\":\"refusals\""))
    })
    .await;
    let ((read, unwritten_reads), (refused, unwritten_refusals)) = (reads(&text), refusals(&text));
    assert_eq!([read + unwritten_reads, refused + unwritten_refusals], [CALLS; 2]);
    assert!(unwritten_reads > 0 && refused <= 2_000, "{unwritten_reads} {refused}");
    assert_eq!(scrape.sum("audit_dropped_lines_total"), unwritten_reads as f64);
    assert_eq!(scrape.sum("audit_dropped_refusals_total"), unwritten_refusals as f64);
    assert_eq!(matching(&text, &json!({ "call": "create_topic" })).len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_is_begun_again_when_it_is_moved_and_is_refused_in_the_data_folder() {
    let folder = tempfile::tempdir().unwrap();
    let (file, moved) = (folder.path().join("audit.jsonl"), folder.path().join("audit.1"));
    let guarded = Guarded::start(1, &["--audit-log", file.to_str().unwrap()]);
    let client = guarded.cluster.client().await;
    let has = |file: &Path, name: &str| {
        let text = fs::read_to_string(file).unwrap_or_default();
        !matching(&text, &json!({ "target": { "topic": name } })).is_empty()
    };
    client.create_topic(topic("first")).await.unwrap();
    until("the first line", async || has(&file, "first")).await;
    fs::rename(&file, &moved).unwrap();
    client.create_topic(topic("second")).await.unwrap();
    until("the second line", async || has(&file, "second")).await;
    assert!(has(&moved, "first") && !has(&moved, "second") && parse(&output(&guarded)).is_empty());

    for (log, why) in [("data/audit.jsonl", "outside --data"), ("absent/audit.jsonl", "opening --audit-log")]
    {
        run(runnel("serve --data data --audit-log").arg(log).current_dir(&folder)).await.failed(1, why);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_parameter_that_a_route_ignores_neither_hides_nor_renames_a_call() {
    let (guarded, http) = with_http(1, &[]);
    let stream = format!("/v1/stream/ada?access_token={}", guarded.token("ops", &everything()));
    expect(201, http, &format!("PUT {stream}"), &[], "");
    expect(200, http, &format!("GET {stream}&call=commit"), &[], "");
    expect(204, http, &format!("DELETE {stream}&call=inspect"), &[], "");
    for call in ["read", "delete"] {
        only_line(&guarded, json!({ "subject": "ops", "call": call })).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_founding_has_a_line() {
    let guarded = Guarded::start(3, &[]);
    let id = guarded.cluster.client().await.describe().await.unwrap().id;
    // The harness repeats the command until every node listens, and each call has a line.
    let lines = || matching(&output(&guarded), &json!({ "call": "init", "node_certificate": true }));
    until("the founding has a line", async || !lines().is_empty()).await;
    for line in lines() {
        // One command offers the description again after a pause of 50 ms, until the founder has taken it.
        let time = |it: &Value| humantime::parse_rfc3339(it["time"].as_str().unwrap()).unwrap();
        let pause = time(&line)..time(&line) + Duration::from_millis(50);
        let at_once =
            lines().into_iter().filter(|it| it["node"] == line["node"] && pause.contains(&time(it)));
        assert!(at_once.count() <= guarded.cluster.init_tries, "a call has two lines: {line}");
        assert!(line["detail"]["cluster"] == format!("{id:016x}") && line["address"].is_string(), "{line}");
    }
}

/// The lines about a channel that a client with a node's certificate reads and deletes.
async fn calls_under_the_console_s_name() -> Vec<Value> {
    let guarded = Guarded::start(1, &[]);
    let client = guarded.cluster.builder().name("console").build().unwrap();
    client.send("ada", BODY).await.unwrap();
    read_all(&client, "ada").await;
    client.delete("ada", true).await.unwrap();
    guarded.cluster.client().await.create_topic(topic("last")).await.unwrap();
    only_line(&guarded, json!({ "target": { "topic": "last" } })).await;
    let lines = matching(&output(&guarded), &json!({ "target": { "topic": "default", "channel": "ada" } }));
    lines.iter().map(|line| line["call"].clone()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_name_hides_a_change() {
    assert!(calls_under_the_console_s_name().await.contains(&json!("delete")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_made_up_secret_hides_no_read() {
    let guarded = Guarded::start(1, &[]);
    for purpose in ["http", "console", "metrics"] {
        let client = guarded.cluster.builder().name(format!("{purpose} {:032x}", 7)).build().unwrap();
        client.inspect(purpose).await.unwrap();
        only_line(
            &guarded,
            json!({ "call": "inspect", "target": { "topic": "default", "channel": purpose } }),
        )
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_run_that_has_written_all_its_lines_has_an_end() {
    let mut guarded = Guarded::start(1, &[]);
    let runs = |guarded: &Guarded, edge: &str| {
        Vec::from_iter(parse(&output(guarded)).iter().filter_map(|line| line.get(edge).cloned()))
    };
    until("the first line", async || runs(&guarded, "began").len() == 1).await;
    guarded.cluster.kill(NodeId(1)).unwrap();
    guarded.cluster.start_node(NodeId(1)).unwrap();
    guarded.cluster.client().await.inspect("ada").await.unwrap();
    guarded.cluster.stop(NodeId(1), PATIENCE).unwrap();
    let [killed, stopped] = &runs(&guarded, "began")[..] else { panic!("{}", output(&guarded)) };
    assert_ne!(killed, stopped);
    assert_eq!(runs(&guarded, "ended"), std::slice::from_ref(stopped));
    assert_eq!(parse(&output(&guarded)).last().unwrap()["ended"], *stopped);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_name_hides_a_read() {
    assert!(calls_under_the_console_s_name().await.contains(&json!("read")), "the read has no line");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lines_that_wait_at_a_kill_are_counted() {
    let folder = tempfile::tempdir().unwrap();
    let (pipe, mut reader) = named_pipe(folder.path());
    let mut guarded = Guarded::start(1, &["--audit-log", pipe.to_str().unwrap()]);
    let (client, name) = (guarded.cluster.client().await, "x".repeat(200));
    try_join_all((0..500).map(|_| client.inspect(name.as_str()))).await.unwrap();
    guarded.cluster.kill(NodeId(1)).unwrap();
    let mut bytes = Vec::new();
    _ = reader.read_to_end(&mut bytes);
    guarded.cluster.start_node(NodeId(1)).unwrap();
    guarded.cluster.until_whole();
    guarded.cluster.stop(NodeId(1), PATIENCE).unwrap();
    _ = reader.read_to_end(&mut bytes);
    let text = String::from_utf8(bytes).unwrap();
    let (written, dropped) = lines_and_dropped(&text, json!({ "call": "inspect" }), "reads");
    assert_eq!(written + dropped, 500, "lines are lost uncounted");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_serves_and_stops_whether_its_output_is_unread_or_closed() {
    let mut guarded = Guarded::start(1, &[]);
    guarded.cluster.kill(NodeId(1)).unwrap();
    for is_closed in [false, true] {
        let mut command = guarded.cluster.command(NodeId(1));
        let mut node = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        node.stdout.take_if(|_| is_closed);
        let (client, name) = (guarded.cluster.builder().build().unwrap(), "x".repeat(200));
        let inspected = try_join_all((0..500).map(|_| client.inspect(name.as_str()))).await;
        let sent = client.send("ada", BODY).await;
        kill_process(Pid::from_child(&node), Signal::TERM).unwrap();
        assert!(until_some("the node ends", async || node.try_wait().unwrap()).await.success());
        assert!(inspected.is_ok() && sent.is_ok());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_low_disk_takes_changes_alone_and_a_full_one_tears_no_line() {
    isolated(async |namespaces| {
        let folder = tempfile::tempdir().unwrap();
        namespaces.mount_disk(folder.path(), 1 << 20);
        let (file, filler) = (folder.path().join("audit.jsonl"), folder.path().join("filler"));
        fs::write(&file, "{\"log\":\"au").unwrap();
        fs::write(&filler, vec![1; 960 << 10]).unwrap();
        let guarded = Guarded::start(1, &["--audit-log", file.to_str().unwrap()]);
        let text = || fs::read_to_string(&file).unwrap_or_default();
        let ops = guarded.client(&guarded.token("ops", &everything())).await;
        let mallory = guarded.client(&guarded.token("mallory", &talk("own/"))).await;
        assert_refused(mallory.inspect("other").await, Code::Forbidden);
        ops.create_topic(topic("chat")).await.unwrap();
        until("the change's line", async || text().contains("create_topic")).await;
        assert!(text().starts_with("{\"log\":\"au\n") && !text().contains("mallory"), "{}", text());

        let mut more = File::options().append(true).open(&filler).unwrap();
        while more.write_all(&[1; 1 << 10]).is_ok() {}
        let name = "x".repeat(200);
        try_join_all((0..100).map(|_| ops.inspect(name.as_str()))).await.unwrap();
        until("a failed write", async || output(&guarded).contains("can't write the audit log")).await;
        let moved = folder.path().join("audit.1");
        fs::rename(&file, &moved).unwrap();
        more.set_len(0).unwrap();
        until("the count", async || text().contains("\"of\":\"refusals\"")).await;
        let both = fs::read_to_string(&moved).unwrap() + "\n" + &text();
        let whole = both.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        assert_eq!(whole.filter(|line| line["call"] == "inspect").count(), 100);
        assert_eq!(lines_and_dropped(&text(), json!({ "verdict": "denied" }), "refusals"), (0, 1));
    })
    .await;
}
