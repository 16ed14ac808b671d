//! `send --lines` and `consume` with many lines at once: their order, and what a failure leaves.

use std::io::Read;
use std::process::{Command, Stdio};

use runnel_auth::{Action, Quota};
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::guarded::{Guarded, LONG, on_prefix, sign};
use crate::harness::program::{Ended, Running, run, runnel};
use crate::harness::*;

const COUNT: u64 = 50_000;

fn lines(count: u64) -> String {
    (1..=count).map(|number| format!("{number}\n")).collect()
}

fn command(cluster: &Cluster, words: &str) -> Command {
    runnel(&format!("{words} --servers {}", cluster.servers()))
}

fn feed(cluster: &Cluster, input: String, words: &str) -> Running {
    Running::start_with_input(&mut command(cluster, words), input.into())
}

#[track_caller]
fn number_after(ended: &Ended, words: &str) -> u64 {
    let rest = ended.stderr.split_once(words).unwrap_or_else(|| panic!("{}", ended.stderr)).1;
    rest.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_keep_their_order_through_a_failover() {
    let mut cluster = Cluster::start(3);
    let leader = cluster.leader(cluster.client().await.locate("log").unwrap().shard).await;
    let mut sender = feed(&cluster, lines(COUNT), "send log --lines --deadline 60s");
    sender.read_until("\n");
    cluster.kill(leader).unwrap();
    assert!(sender.end().await.ok().ends_with(&format!("-{COUNT}\n")));
    assert!(run(&mut command(&cluster, &format!("consume log --raw -n {COUNT}"))).await.ok() == lines(COUNT));
}

#[tokio::test(flavor = "multi_thread")]
async fn whatever_stops_send_names_the_lines_that_are_stored() {
    let cluster = Cluster::start(3);
    let stored = async |words: &str| run(&mut command(&cluster, &format!("read {words} --raw"))).await.ok();
    run(&mut command(&cluster, "topic create small --max-message-bytes 100")).await.ok();
    for (topic, bytes) in [("small", 101), ("default", 3 << 20)] {
        let input = format!("{}{}\n{}", lines(9_999), "x".repeat(bytes), lines(COUNT));
        let ended = feed(&cluster, input, &format!("send log --lines -t {topic}")).end().await;
        assert_eq!(ended.failed(1, "stored up to line 9999,").stdout.lines().count(), 9_999);
        assert!(stored(&format!("log -t {topic}")).await == lines(9_999));
    }

    let mut sender = Running::start_interactive(&mut command(&cluster, "send stopped --lines"));
    sender.type_line(lines(COUNT).trim_end());
    sender.read_until("\n");
    sender.signal(Signal::INT);
    let ended = sender.read_errors_until("Stopped");
    let count = number_after(&Ended { stderr: ended, ..sender.end().await.failed(130, "") }, "up to line ");
    assert!(stored("stopped").await == lines(count));

    let mut sender = Running::start_interactive(&mut command(&cluster, "send frozen --lines --deadline 5s"));
    sender.type_line("1");
    sender.read_until("\n");
    cluster.nodes().for_each(|node| cluster.pause(node).unwrap());
    sender.type_line("2\n3\n4");
    let ended = sender.end().await.failed(4, "is stored up to line 1;");
    cluster.nodes().for_each(|node| cluster.resume(node).unwrap());
    let (most, stored) = (number_after(&ended, "may be stored up to line "), stored("frozen").await);
    assert!(stored.starts_with("1\n") && lines(most).starts_with(&stored), "{stored}");
}

#[tokio::test(flavor = "multi_thread")]
async fn consume_and_work_commit_nothing_that_the_reader_of_a_pipe_has_not_come_to() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    let committed =
        async |name| client.inspect(name).await.unwrap().groups[0].committed.unwrap_or_default().seq;
    for (name, line) in [("stuck", "consume"), ("closed", "consume -n 100"), ("lent", "work --prefix")] {
        feed(&cluster, lines(COUNT), &format!("send {name} --lines")).end().await.ok();
        let mut consume = command(&cluster, &format!("{line} {name} --raw"));
        let mut child = consume.stdout(Stdio::piped()).spawn().unwrap();
        let (mut pipe, mut taken) = (child.stdout.take().unwrap(), String::new());
        if name == "stuck" {
            until("the pipe has something", async || rustix::io::ioctl_fionread(&pipe).unwrap() > 0).await;
            kill_process(Pid::from_child(&child), Signal::INT).unwrap();
            assert!(child.wait().unwrap().success());
            pipe.read_to_string(&mut taken).unwrap();
            assert!(taken.ends_with('\n') && lines(COUNT).starts_with(&taken));
            assert_eq!(committed(name).await, 0);
        } else {
            // As `head -1` does.
            std::io::BufRead::read_line(&mut std::io::BufReader::new(pipe), &mut taken).unwrap();
            assert_eq!(child.wait().unwrap().code(), Some(141));
            assert!(committed(name).await <= 1, "{name}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn work_keeps_a_loan_for_a_reader_that_is_busy_beyond_its_deadline() {
    let cluster = Cluster::start(1);
    feed(&cluster, lines(2), "send jobs --lines").end().await.ok();
    let mut child = command(&cluster, "work --raw -n 2").stdout(Stdio::piped()).spawn().unwrap();
    let (mut pipe, mut taken) = (child.stdout.take().unwrap(), String::new());
    until("the pipe has something", async || rustix::io::ioctl_fionread(&pipe).unwrap() > 0).await;
    tokio::time::sleep(std::time::Duration::from_secs(33)).await;
    pipe.read_to_string(&mut taken).unwrap();
    assert_eq!((child.wait().unwrap().success(), taken), (true, lines(2)));
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_wait_for_a_quota_that_passes_within_the_deadline() {
    let (guarded, grants) = (Guarded::start(1, &[]), [on_prefix(Action::Send, "default", "")]);
    let send = async |name: &str, quota, input: String| {
        let token = sign(&guarded.signer.clone().with_quota(quota), name, LONG, &grants);
        let mut command =
            command(&guarded.cluster, &format!("send {name} --lines --deadline 20s --token {token}"));
        command.env("RUNNEL_TLS_CA", guarded.cluster.certificates().join("ca.pem"));
        Running::start_with_input(&mut command, input.into()).end().await
    };
    let printed =
        send("paced", Quota { messages_per_second: 1_000, ..Quota::default() }, lines(3_000)).await.ok();
    assert_eq!(printed.lines().count(), 3_000);
    let stored = read_all(&guarded.cluster.client().await, "paced").await;
    assert!(stored.iter().map(|message| &message.body[..]).eq(lines(3_000).lines().map(str::as_bytes)));

    let long_lines = format!("{:6000}\n", 1).repeat(3);
    let ended = send("starved", Quota { bytes_per_second: 100, ..Quota::default() }, long_lines).await;
    ended.failed(1, "stored up to line 1, and the rest was refused");
}
