//! The commands that talk to a cluster: what they print, and the status with which they end.

use std::net::{Shutdown, SocketAddr};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use runnel_client::limits::MAX_MESSAGE_BYTES;
use runnel_client::{Append, Expiry, Form, NodeId, Position};
use rustix::process::Signal;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::program::{Ended, Running, run, runnel};
use crate::harness::*;

const USAGE: i32 = 2;
const REFUSED: i32 = 3;
const UNKNOWN: i32 = 4;

/// A shell in which `RUNNEL_SERVERS` names a cluster.
struct Shell(Cluster);

impl Shell {
    fn start() -> Shell {
        Shell(Cluster::start(3))
    }

    fn command(&self, words: &str) -> Command {
        let mut command = runnel(words);
        command.env("RUNNEL_SERVERS", self.0.servers());
        command
    }

    async fn run(&self, words: &str) -> Ended {
        run(&mut self.command(words)).await
    }

    async fn feed(&self, input: impl Into<Vec<u8>>, words: &str) -> Ended {
        Running::start_with_input(&mut self.command(words), input.into()).end().await
    }

    async fn unread(&self, channel: &str) -> u64 {
        self.run(&format!("channel inspect {channel} --json")).await.json()["groups"][0]["unread"]
            .as_u64()
            .unwrap()
    }
}

#[track_caller]
fn assert_says(printed: &str, words: &[&str]) {
    assert!(words.iter().all(|word| printed.contains(word)), "not all of {words:?} are in:\n{printed}");
}

#[tokio::test(flavor = "multi_thread")]
async fn send_takes_lines_as_windows_saves_them() {
    let shell = Shell::start();
    let longest = "x".repeat(MAX_MESSAGE_BYTES);
    shell.feed("\u{feff}yes\r\n\r\na\rb\r\nstop", "send chat --lines").await.ok();
    shell.feed("\u{feff}", "send chat --lines").await.ok();
    shell.feed(b"\xff\xfen\0o\0\r\0\n\0", "send chat --lines").await.failed(1, "UTF-16");
    shell.feed(format!("\u{feff}{longest}x\r\n"), "send chat --lines").await.failed(REFUSED, "TOO_LARGE");
    let messages = shell.run("read chat --json").await.json_lines();
    assert_eq!(messages.iter().map(|it| &it["body"]).collect::<Vec<_>>(), ["yes", "", "a\rb", "stop"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_space_in_a_list_hides_no_server() {
    let shell = Shell::start();
    let servers = format!("127.0.0.1:1, {} ", shell.0.servers().replace(',', ", "));
    run(shell.command("send chat hello").env("RUNNEL_SERVERS", servers)).await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn send_takes_an_argument_all_of_its_input_or_each_line() {
    let shell = Shell::start();
    let first: Position =
        shell.run("send chat 'Hello there' -H role=user").await.ok().trim().parse().unwrap();
    let second = shell.feed(b"two\nlines \xff", "send chat --json").await.json();
    assert_eq!(second, json!({ "outcome": "ok", "position": first.next().to_string() }));
    assert_eq!(shell.feed("a\n\nb", "send chat --lines").await.ok().lines().count(), 3);
    shell.feed(vec![b'x'; MAX_MESSAGE_BYTES + 1], "send chat").await.failed(REFUSED, "MESSAGE_TOO_LARGE");

    let messages = shell.run("read chat --json").await.json_lines();
    assert_eq!(messages.len(), 5);
    assert_eq!(messages[0]["position"], first.to_string());
    assert_eq!(messages[0]["body"], "Hello there");
    assert_eq!(messages[0]["headers"], json!([{ "name": "role", "value": "user" }]));
    assert_eq!(messages[1]["body_base64"], "dHdvCmxpbmVzIP8=");
    assert_says(&shell.run("read chat").await.ok(), &["[role=user]  Hello there\n", "two\\nlines \\xff\n"]);
    assert_eq!(shell.run("read chat --last 3 --raw").await.ok(), "a\n\nb\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn read_pages_through_a_long_channel_from_any_start() {
    let shell = Shell::start();
    let sent = send_numbers(&shell.0.client().await, "chat", 2_500).await;
    let read = async |words: &str| -> Vec<u64> {
        let printed = shell.run(&format!("read chat --raw {words}")).await.ok();
        printed.lines().map(|line| line.parse().unwrap()).collect()
    };
    assert_eq!(read("").await, Vec::from_iter(1..=2_500));
    assert_eq!(read("--last 1200").await, Vec::from_iter(1_301..=2_500));
    assert_eq!(read(&format!("--from {} -n 1100", sent[9])).await, Vec::from_iter(10..1_110));
    assert_eq!(read("--since 10m -n 2").await, [1, 2]);
    assert!(read("--since 2200-01-01T00:00:00Z").await.is_empty());
    assert!(read("--last 0").await.is_empty());
    assert_eq!(shell.unread("chat").await, 2_500);
    shell.run("read nothing").await.failed(REFUSED, "NO_SUCH_CHANNEL");
}

#[tokio::test(flavor = "multi_thread")]
async fn consume_commits_what_it_printed_and_the_next_one_resumes_there() {
    let shell = Shell::start();
    shell.feed("1\n2\n3\n", "send chat --lines").await.ok();
    assert_eq!(shell.run("consume chat -n 2 --raw --no-commit").await.ok(), "1\n2\n");
    assert_eq!(shell.run("consume chat -n 2 --raw").await.ok(), "1\n2\n");
    assert_eq!(shell.unread("chat").await, 1);

    let mut displaced = Running::start(&mut shell.command("consume chat --raw"));
    assert_eq!(displaced.read_until("\n"), "3\n");
    until("it has committed", async || shell.unread("chat").await == 0).await;
    let mut newest = Running::start(&mut shell.command("consume chat --raw"));
    displaced.end().await.failed(1, "DISPLACED");

    shell.run("send chat 4").await.ok();
    assert_eq!(newest.read_until("\n"), "4\n");
    newest.signal(Signal::INT);
    newest.end().await.ok();
    assert_eq!(shell.unread("chat").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn tail_neither_displaces_the_holder_nor_commits() {
    let shell = Shell::start();
    let client = shell.0.client().await;
    let mut hold = client.attach("chat").await.unwrap();
    let lines = |range: std::ops::RangeInclusive<u32>| range.map(|n| format!("{n}\n")).collect::<String>();
    shell.feed(lines(1..=12), "send chat --lines").await.ok();
    let before = client.inspect("chat").await.unwrap();
    assert_eq!(shell.run("tail chat -n 10 --raw").await.ok(), lines(3..=12));
    assert_eq!(shell.run("tail chat --last 100 -n 2 --raw").await.ok(), lines(1..=2));
    let after = client.inspect("chat").await.unwrap();
    assert_eq!((after.active_at, after.groups), (before.active_at, before.groups));

    let mut tail = Running::start(&mut shell.command("tail chat --last 1 --raw"));
    assert_eq!(tail.read_until("\n"), "12\n");
    let last = client.send("chat", "13").await.unwrap();
    assert_eq!(tail.read_until("\n"), "13\n");
    tail.signal(Signal::INT);
    tail.end().await.ok();
    assert_eq!(shell.unread("chat").await, 13);
    take(&mut hold, &(1..=13).map(|seq| Position::new(last.life, seq)).collect::<Vec<_>>()).await;
    hold.commit(last).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn tail_waits_for_a_channel_follows_its_next_life_and_ends_when_it_is_closed() {
    let shell = Shell::start();
    let client = shell.0.client().await;
    let channel = ("streams", "answer");
    let mut tail = Running::start(&mut shell.command("tail answer --topic streams --raw"));
    // The first life ends long before the second begins, and the third begins at once.
    for (body, pause) in [("one", 500), ("two", 500), ("three", 0)] {
        tokio::time::sleep(std::time::Duration::from_millis(pause)).await;
        client.send(channel, body).await.unwrap();
        assert_eq!(tail.read_until("\n"), format!("{body}\n"));
        if body != "three" {
            client.delete(channel, true).await.unwrap();
        }
    }
    client.close_channel(channel).await.unwrap();
    tail.end().await.ok();
    assert_eq!(shell.run("tail answer --topic streams --raw").await.ok(), "three\n");
    shell.run("tail answer --topic nowhere").await.failed(REFUSED, "UNKNOWN_TOPIC");
}

#[tokio::test(flavor = "multi_thread")]
async fn send_ends_as_refused_only_if_it_has_stored_no_line() {
    let shell = Shell::start();
    shell.run("topic create small --max-unread-messages 2").await.ok();
    shell.feed("1\n2\n3\n", "send log --lines --topic small").await.failed(1, "stored up to line 2");
    shell.feed("3\n", "send log --lines --topic small").await.failed(REFUSED, "refused");
    let ended = shell.feed("1\n2\n3\n", "send other --lines --topic small --json").await.failed(1, "line 2");
    assert!(ended.stdout.lines().last().unwrap().contains("LIMIT_REACHED"), "{}", ended.stdout);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_error_with_which_a_node_ends_is_in_the_format_of_its_log() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("letter.txt"), "").unwrap();
    let mut serve = runnel("serve --listen 127.0.0.1:0 --log-format json --data");
    let ended = run(serve.arg(folder.path())).await.failed(1, "error: ");
    let last: serde_json::Value = serde_json::from_str(ended.stderr.lines().last().unwrap()).unwrap();
    assert_eq!(last["level"], "ERROR");
}

#[tokio::test(flavor = "multi_thread")]
async fn work_commits_what_it_printed_of_any_channel_in_its_pool() {
    let shell = Shell::start();
    shell.feed("1\n2\n3\n", "send eu-1 --lines").await.ok();
    shell.run("send us-1 hello").await.ok();
    assert_eq!(shell.run("work --prefix eu- -n 2 --raw").await.ok(), "1\n2\n");
    let last = shell.run("work --prefix eu- -n 1 --json").await.json();
    assert_eq!((&last["channel"], &last["body"]), (&json!("eu-1"), &json!("3")));
    assert_says(&shell.run("work -n 1").await.ok(), &["us-1", "hello"]);
    assert_eq!((shell.unread("eu-1").await, shell.unread("us-1").await), (0, 0));
    shell.run("work --group nobody").await.failed(REFUSED, "UNKNOWN_GROUP");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_closed_pipe_ends_a_command_quietly_and_consume_commits_nothing_unseen() {
    let shell = Shell::start();
    shell.run("send chat hello").await.ok();
    for words in [
        "tail chat",
        "consume chat",
        "work",
        "read chat",
        "channel list",
        "topic list",
        "cluster status",
        "completion bash",
    ] {
        // Closing a reader would not do: another test's fork could hold a copy of it for a moment.
        let (_reader, writer) = UnixStream::pair().unwrap();
        writer.shutdown(Shutdown::Write).unwrap();
        let ended =
            shell.command(words).stdout(OwnedFd::from(writer)).stderr(Stdio::piped()).output().unwrap();
        assert_eq!((ended.status.code(), ended.stderr), (Some(141), vec![]), "{words}");
    }
    assert_eq!(shell.unread("chat").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_inspects_lists_suspends_resumes_and_deletes_channels() {
    let shell = Shell::start();
    assert_says(&shell.run("channel inspect chat-1").await.ok(), &["does not exist"]);
    for name in ["chat-1", "chat-2", "other"] {
        shell.run(&format!("send {name} hello")).await.ok();
    }
    assert_says(&shell.run("channel list").await.ok(), &["UNREAD", "chat-1", "chat-2", "other"]);
    assert_eq!(shell.run("channel list --prefix chat- --json").await.json_lines().len(), 2);
    assert_eq!(shell.run("channel --json list -n 1").await.json_lines().len(), 1);

    let until = shell.run("channel suspend chat-1 --until 2200-01-01T00:00:00Z").await.ok();
    assert_says(&until, &["suspended until 2200-01-01T00:00:00"]);
    let forever = shell.run("channel suspend chat-1 --for forever --json").await.json();
    assert_eq!(forever["paused"]["suspended_until"], "never");
    shell.run("channel suspend chat-1 --for 1h").await.ok();
    assert_says(&shell.run("channel inspect chat-1").await.ok(), &["chat-1", "default", "suspended until 2"]);
    shell.run("channel resume chat-1").await.ok();
    assert_eq!(shell.run("consume chat-1 -n 1 --json").await.json()["body"], "hello");

    shell.run("channel delete chat-1").await.ok();
    shell.run("channel delete chat-2").await.failed(REFUSED, "unread");
    shell.run("channel delete chat-2 --force").await.ok();
    assert_eq!(shell.run("channel list --json").await.json()["name"], "other");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leased_name_is_deleted_only_when_the_operator_asks_to_end_its_leases() {
    let shell = Shell::start();
    shell.run("topic set default --add-group audit").await.ok();
    shell.run("send born hello").await.ok();
    let (client, mut leases) = (shell.0.client().await, Vec::new());
    for (name, group) in [("unborn", "default"), ("unborn", "audit"), ("born", "audit")] {
        let channel = runnel_client::Channel::new(name).for_group(group);
        let held = client.lease(&channel, std::time::Duration::from_secs(3_600)).await.unwrap();
        leases.push(client.leased(channel, runnel_client::Token(held.token)));
    }
    shell.run("channel delete unborn --force").await.failed(REFUSED, "--end-leases");
    shell.run("channel delete born --end-leases").await.failed(REFUSED, "unread");
    for lease in &leases {
        lease.resume().await.unwrap();
    }

    shell.run("channel delete unborn --end-leases").await.ok();
    shell.run("channel delete born --force --end-leases").await.ok();
    assert_eq!(shell.run("channel list --json").await.ok(), "");
    for lease in &leases {
        assert_eq!(lease.resume().await.unwrap_err().code(), runnel_client::Code::HoldLost);
    }
    shell.run("channel delete unborn --end-leases").await.failed(REFUSED, "NO_SUCH_CHANNEL");
}

#[tokio::test(flavor = "multi_thread")]
async fn ending_leases_displaces_no_other_holder() {
    let shell = Shell(Cluster::start(1));
    // An inspect shows this client's hold as a lease, just as if it had attached after the command's inspect.
    let client = shell.0.named_client(runnel_proto::name::LEASE_HOLDER).await;
    client.send("chat", "old").await.unwrap();
    let hold = client.attach("chat").await.unwrap();
    shell.run("channel delete chat --force --end-leases").await.ok();
    hold.commit(client.send("chat", "new").await.unwrap()).await.unwrap();
}

/// Forwards a client's connection. While `is_on`, its requests name the unknown group "Audit" in place of "audit".
async fn misname_group(client: TcpStream, node: SocketAddr, is_on: &AtomicBool) -> std::io::Result<()> {
    let (mut requests, mut to_client) = client.into_split();
    let (mut events, mut to_node) = TcpStream::connect(node).await?.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut events, &mut to_client).await });
    let mut chunk = [0; 4096];
    while let length @ 1.. = requests.read(&mut chunk).await? {
        if let Some(at) = chunk[..length].windows(5).position(|it| it == b"audit")
            && is_on.load(Ordering::SeqCst)
        {
            chunk[at] = b'A';
        }
        to_node.write_all(&chunk[..length]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_that_cannot_end_a_lease_ends_as_refused_only_if_it_has_deleted_nothing() {
    static IS_GROUP_GONE: AtomicBool = AtomicBool::new(false);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy = listener.local_addr().unwrap().to_string();
    let shell = Shell(Cluster::start_with(1, |options| {
        let node = options.addresses[0];
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(misname_group(client, node, &IS_GROUP_GONE));
            }
        });
        options.tls = false;
        options.serve_args.push(format!("--advertise={proxy}").into());
    }));
    shell.run("topic set default --add-group audit").await.ok();
    let client = shell.0.client().await;
    client.send("born", "hello").await.unwrap();
    for name in ["born", "unborn"] {
        let channel = runnel_client::Channel::new(name).for_group("audit");
        client.lease(channel, std::time::Duration::from_secs(3_600)).await.unwrap();
    }

    // The command's lease is refused as if the group had been removed since its inspect.
    IS_GROUP_GONE.store(true, Ordering::SeqCst);
    let delete = |name| format!("channel delete {name} --force --end-leases --servers {proxy}");
    shell.run(&delete("unborn")).await.failed(REFUSED, "UNKNOWN_GROUP");
    shell.run(&delete("born")).await.failed(1, "partly deleted");
    assert!(!client.inspect("born").await.unwrap().exists);
}

#[tokio::test(flavor = "multi_thread")]
async fn closing_a_channel_ends_its_consumer_and_shows_in_inspect() {
    let shell = Shell::start();
    shell.run("channel close chat").await.failed(REFUSED, "NO_SUCH_CHANNEL");
    let form = Form {
        content_type: "text/plain".into(),
        closed: false,
        expiry: Some(Expiry::Ttl(600_000)),
        ..Form::default()
    };
    shell.0.client().await.append("chat", Append { form: Some(form), ..Append::default() }).await.unwrap();
    let last = shell.run("send chat hello --json").await.json()["position"].clone();
    let mut consumer = Running::start(&mut shell.command("consume chat"));
    consumer.read_until("hello");

    assert_eq!(shell.run("channel close chat --json").await.json()["position"], last);
    consumer.end().await.ok();
    assert_eq!(shell.unread("chat").await, 0);
    assert_eq!(shell.run("consume chat").await.ok(), "");
    shell.run("send chat late").await.failed(REFUSED, "CHANNEL_CLOSED");
    assert_says(&shell.run("channel inspect chat").await.ok(), &["text/plain", "closed", "after 10m"]);
    let json = shell.run("channel inspect chat --json").await.json();
    let form = json!([json["content_type"], json["closed"], json["ttl"], json["expires_at"]]);
    assert_eq!(form, json!(["text/plain", true, 600_000, null]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_topic_of_turns_refuses_what_would_destroy_conversations() {
    let shell = Shell::start();
    shell.run("topic create chat --history forever").await.ok();
    shell.run("topic set chat --holds-turns true").await.ok();
    shell.run("topic set chat --history 1m").await.failed(REFUSED, "would destroy older conversations");
    shell.run("topic set chat --remove-group default").await.failed(REFUSED, "holds turns");
    shell.run("topic set chat --idle 7d --history forever --add-group audit").await.ok();
    assert_says(&shell.run("topic list").await.ok(), &["forever (turns)"]);
    shell.run("topic set chat --holds-turns false --history 1m").await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn deleting_a_conversation_deletes_its_outputs_and_no_other_s() {
    let shell = Shell::start();
    for topic in ["chat", "chat.output"] {
        shell.run(&format!("topic create {topic} --history forever --holds-turns true")).await.ok();
    }
    shell.run("send ada question --topic chat").await.ok();
    for output in ["ada/7", "ada/12", "ada/7/9", "adam/7"] {
        shell.run(&format!("send {output} answer --topic chat.output")).await.ok();
    }
    let outputs = async || {
        let lines = shell.run("channel list --topic chat.output --json").await.json_lines();
        let mut names: Vec<_> = lines.iter().map(|it| it["name"].as_str().unwrap().to_owned()).collect();
        names.sort();
        names
    };
    shell.run("channel delete ada --topic chat").await.failed(REFUSED, "UNREAD");
    assert_eq!(outputs().await.len(), 4);
    shell.run("channel delete ada --topic chat --force").await.ok();
    assert_eq!(outputs().await, ["ada/7/9", "adam/7"]);

    // The conversation has been deleted in another way, or an earlier command was cut short.
    shell.run("channel delete adam --topic chat").await.ok();
    assert_eq!(outputs().await, ["ada/7/9"]);
    shell.run("channel delete adam --topic chat").await.failed(REFUSED, "NO_SUCH_CHANNEL");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_creates_lists_changes_and_deletes_topics() {
    let shell = Shell::start();
    shell.run("topic create jobs --idle never --history 10m --group agent,audit --max-attempts 5").await.ok();
    shell.run("topic create jobs").await.failed(REFUSED, "TOPIC_EXISTS");
    let limits = "--backoff 2s --max-backoff 1m --max-message-bytes 64KiB --max-unread-messages 100 --max-unread-bytes 1MiB --max-channels 7";
    shell.run(&format!("topic set jobs --add-group billing --remove-group audit {limits}")).await.ok();
    let jobs = json!({
        "name": "jobs", "idle": "never", "history": 600_000, "groups": ["agent", "billing"],
        "max_attempts": 5, "backoff": 2_000, "max_backoff": 60_000,
        "max_message_bytes": 65_536, "max_unread_messages": 100,
        "max_unread_bytes": 1_048_576, "max_channels": 7, "max_topic_unread_bytes": null, "holds_turns": false,
        "quota_messages_per_second": null, "quota_bytes_per_second": null, "quota_connections": null, "quota_stored_bytes": null,
    });
    assert!(shell.run("topic list --json").await.json_lines().contains(&jobs));
    assert_says(&shell.run("topic list").await.ok(), &["default", "jobs", "never", "10m", "agent,billing"]);

    shell.run("send job hello --topic jobs").await.ok();
    assert_eq!(shell.run("consume job -t jobs -g agent -n 1 --raw").await.ok(), "hello\n");
    shell.run("consume job -t jobs").await.failed(REFUSED, "UNKNOWN_GROUP");
    shell.run("topic delete jobs --yes").await.ok();
    let left = shell.run("topic list --json").await.json_lines();
    assert_eq!(left.iter().map(|topic| &topic["name"]).collect::<Vec<_>>(), ["default", "streams"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_topic_can_be_created_without_groups() {
    let shell = Shell::start();
    shell.run("topic create answers --no-groups").await.ok();
    let topics = shell.run("topic list --json").await.json_lines();
    assert_eq!(topics.iter().find(|topic| topic["name"] == "answers").unwrap()["groups"], json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_status_finds_every_node_from_one_and_shows_who_is_missing() {
    let mut shell = Shell::start();
    let status = format!("cluster status --servers {}", shell.0.address(NodeId(1)));
    let third = shell.0.address(NodeId(3)).to_string();
    assert_says(&shell.run(&format!("{status} --shards")).await.ok(), &["is healthy", &third, "control"]);

    shell.0.kill(NodeId(3)).unwrap();
    let report = shell.run(&format!("{status} --json")).await.json();
    assert_eq!((&report["healthy"], &report["nodes"][2]["state"]), (&json!(false), &json!("UNREACHABLE")));
    assert_eq!(report["shards"][0]["serving"], json!([1, 2]));
    assert_says(&shell.run(&status).await.ok(), &["unreachable", "SHARD"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_and_unknown_end_with_different_statuses() {
    let mut shell = Shell::start();
    let refused = shell.run("send chat hello -t nowhere --json").await.failed(REFUSED, "runnel topic create");
    assert_says(&refused.stdout, &[r#""outcome":"refused""#, r#""code":"UNKNOWN_TOPIC""#]);

    // The sender has its shard open when the cluster freezes, so its second line goes out unanswered.
    let mut command = shell.command("send chat --lines --deadline 5s");
    let mut sender = Running::start_interactive(&mut command);
    sender.type_line("first");
    sender.read_until("\n");
    shell.0.nodes().for_each(|node| shell.0.pause(node).unwrap());
    sender.type_line("second");
    sender.end().await.failed(UNKNOWN, "unknown");

    shell.0.kill_all();
    shell.run("send chat hello --deadline 1s").await.failed(REFUSED, "UNAVAILABLE");
    shell.run("cluster status --deadline 1s").await.failed(REFUSED, "runnel dev");
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_usage_is_explained_and_completion_knows_the_commands() {
    let run = async |words: &str| run(&mut runnel(words)).await;
    run("").await.failed(USAGE, "runnel dev");
    run("channel").await.failed(USAGE, "inspect");
    run("channel suspend chat").await.failed(USAGE, "--for");
    run("read chat --from 42").await.failed(USAGE, "LIFE-SEQ");
    run("read chat --from 1-1 --last 3").await.failed(USAGE, "cannot be used with");
    run("send chat hello -H novalue").await.failed(USAGE, "NAME=VALUE");
    for shell in ["bash", "zsh", "fish"] {
        assert_says(&run(&format!("completion {shell}")).await.ok(), &["vouch", "no-commit"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_sees_why_a_message_failed_and_skips_only_that_one() {
    let mut shell = Shell::start();
    let client = shell.0.client().await;
    shell.run("topic set default --max-attempts 1").await.ok();
    let (bad, good) = (client.send("chat", "bad").await.unwrap(), client.send("chat", "good").await.unwrap());
    let reason = format!("no such order {}", "€".repeat(100));
    let hold = client.attach("chat").await.unwrap();
    assert!(hold.fail_with(&reason).await.unwrap().parked);
    hold.detach().await.unwrap();
    shell.0.kill_all();
    shell.0.start_all();
    assert_eq!(group(&client, "chat").await.failure_reason, reason[..254]);

    let named = format!("{}-{}", bad.life, bad.seq);
    assert_says(&shell.run("channel inspect chat").await.ok(), &[&format!("{named}: no such order")]);
    shell.run(&format!("channel skip chat {good}")).await.failed(REFUSED, "WRONG_POSITION");
    shell.run(&format!("channel skip chat {named}")).await.ok();
    shell.run(&format!("channel skip chat {named}")).await.failed(REFUSED, "WRONG_POSITION");
    let after = group(&client, "chat").await;
    assert_eq!(
        (after.committed, after.paused, &*after.failure_reason),
        (Some(bad), Some(Default::default()), "")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_resumes_all_that_one_group_has_parked() {
    let shell = Shell::start();
    let client = shell.0.client().await;
    shell.run("topic set default --max-attempts 1 --add-group billing").await.ok();
    let names = ["a", "b", "c", "suspended"];
    for name in names {
        client.send(name, "bad").await.unwrap();
        for group in ["default", "billing"] {
            let hold = client.attach(runnel_client::Channel::new(name).for_group(group)).await.unwrap();
            assert!(hold.fail_with("down").await.unwrap().parked);
        }
    }
    client.send("unparked", "good").await.unwrap();
    shell.run("channel suspend suspended --for forever").await.ok();

    let printed = shell.run("channel resume --all-parked --group billing").await.ok();
    assert_eq!(std::collections::BTreeSet::from_iter(printed.lines()), ["a", "b", "c"].into());
    for name in names {
        for group in client.inspect(name).await.unwrap().groups {
            assert_eq!(group.paused.unwrap().parked, group.name == "default" || name == "suspended");
        }
    }
    shell.run("channel resume --all-parked --group absent").await.failed(REFUSED, "UNKNOWN_GROUP");
    shell.run("channel resume").await.failed(2, "CHANNEL");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_duration_that_no_clock_can_hold_is_a_usage_error() {
    for words in [
        "cluster init --servers 127.0.0.1:1 --deadline",
        "cluster wait --servers 127.0.0.1:1 --timeout",
        "certs renew --valid-for",
        "token create somebody --expires",
        "serve --handshake-time",
    ] {
        run(&mut runnel(&format!("{words} 300000000000years"))).await.failed(USAGE, "that is too long");
    }
}
