//! The time of day jumps on one node or on most, by way of libfaketime. Monotonic clocks are left alone, as in a real jump.
//! Or a node is paused, and both of its clocks jump.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use futures_util::stream::{FuturesOrdered, StreamExt};
use runnel_bench::cluster::probe::Survey;
use runnel_client::{Append, Client, Code, Expiry, Form, NodeId, Position, ShardId, Token, TopicChange};
use runnel_proto::wire::event;

use crate::harness::guarded::{Guarded, hello_with, talk};
use crate::harness::program::{Running, run};
use crate::harness::*;

const HOUR_SECONDS: i64 = 3_600;
const DAY_SECONDS: i64 = 24 * HOUR_SECONDS;
/// The span of a lease that must not lapse during a test.
const LEASE: Duration = Duration::from_secs(5 * 60);
/// Would be over at once by a clock that is an hour ahead.
const LONG: Duration = Duration::from_secs(30 * 60);
/// Would not end during the test by a clock that is an hour behind.
const SHORT: Duration = Duration::from_secs(2);
/// How often libfaketime reads its file.
const REREAD: Duration = Duration::from_secs(1);

/// A clock that other processes can be given.
struct Clock {
    offset_file: PathBuf,
}

impl Clock {
    fn set(&self, offset_seconds: i64) {
        // Renamed into place, since a reader that found the file empty would end its process.
        let draft = self.offset_file.with_extension("draft");
        fs::write(&draft, format!("{offset_seconds:+}\n")).unwrap();
        fs::rename(draft, &self.offset_file).unwrap();
    }

    fn give_to(&self, mut command: Command) -> Command {
        command.env("LD_PRELOAD", libfaketime()).env("FAKETIME_TIMESTAMP_FILE", &self.offset_file);
        command.env("FAKETIME_DONT_FAKE_MONOTONIC", "1").env("FAKETIME_FORCE_MONOTONIC_FIX", "0");
        command.env("FAKETIME_CACHE_DURATION", REREAD.as_secs().to_string()).env("NO_FAKE_STAT", "1");
        command
    }

    /// As a process sees it.
    async fn offset_seconds(&self) -> i64 {
        let seen: i64 = run(self.give_to(Command::new("date")).arg("+%s")).await.ok().trim().parse().unwrap();
        seen - now_millis() as i64 / 1_000
    }
}

pub fn libfaketime() -> PathBuf {
    let folders =
        [format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH), "/usr/lib64".into(), "/usr/lib".into()];
    let mut candidates = folders.iter().map(|folder| Path::new(folder).join("faketime/libfaketimeMT.so.1"));
    candidates.find(|library| library.exists()).expect("libfaketime is missing; scripts/test installs it")
}

/// Nothing that should last has ended, and what should end does so on time.
async fn assert_keeps_time(client: &Client, shard: ShardId, lasting: &str) {
    assert_eq!(read_all(client, ("long", lasting)).await.len(), 1);
    let name = names_in(client, shard, "short", "chat").next().unwrap();
    let channel = ("short", name.as_str());
    let (asked, earliest) = (Instant::now(), now_millis() - millis(CLOCK_ERROR));
    client.suspend_for(channel, SHORT).await.unwrap();
    let sent = client.send(channel, "hello").await.unwrap();
    let latest = now_millis() + millis(CLOCK_ERROR);

    let mut hold = client.attach(channel).await.unwrap();
    let message = next(&mut hold).await;
    assert_waited(asked, SHORT);
    assert!((earliest..=latest).contains(&message.time), "{} is not in {earliest}..{latest}", message.time);
    hold.commit(sent).await.unwrap();
    until_gone(client, channel).await;
}

async fn a_clock_jumps(offset_seconds: i64) {
    let mut cluster = Cluster::start(3);
    let node = NodeId(1);
    let clock = Clock { offset_file: cluster.root().join("clock") };
    clock.set(0);
    cluster.kill(node).unwrap();
    let _skewed = Running::start(&mut clock.give_to(cluster.command(node)));
    cluster.until_whole();

    let client = cluster.client().await;
    let all_shards = shards(&client).await;
    let led = async || {
        let survey = Survey::take(cluster.addresses());
        all_shards.iter().copied().find(|&shard| survey.leader(shard) == Some(node))
    };
    let shard = until_some("the node leads a shard", led).await;
    let long = TopicChange { history: Some(millis(LONG)), ..topic_with_idle("long", LONG) };
    client.create_topic(long).await.unwrap();
    client.create_topic(topic_with_idle("short", SHORT)).await.unwrap();
    let lasting = names_in(&client, shard, "long", "chat").next().unwrap();
    commit(
        &client,
        ("long", lasting.as_str()),
        client.send(("long", lasting.as_str()), "hello").await.unwrap(),
    )
    .await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let traffic = Traffic::start(&cluster).await;

    clock.set(offset_seconds);
    assert!((clock.offset_seconds().await - offset_seconds).abs() < PATIENCE.as_secs() as i64);
    throughout(3 * REREAD, async || ledger.verify(&client).await).await;
    assert_keeps_time(&client, shard, &lasting).await;

    // Elected with its clock already wrong, and with only one peer to compare it with.
    let check = async || {
        assert_keeps_time(&client, shard, &lasting).await;
        ledger.verify(&client).await;
    };
    cluster.led_by(node, check).await;

    clock.set(0);
    throughout(3 * REREAD, async || ledger.verify(&client).await).await;
    assert_keeps_time(&client, shard, &lasting).await;
    traffic.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_nodes_clock_jumps_an_hour_ahead() {
    a_clock_jumps(HOUR_SECONDS).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_nodes_clock_jumps_an_hour_back() {
    a_clock_jumps(-HOUR_SECONDS).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_clock_is_wrong_judges_tokens_by_the_clusters_time() {
    let (mut guarded, node) = (Guarded::start(3, &[]), NodeId(1));
    let clock = Clock { offset_file: guarded.cluster.root().join("clock") };
    clock.set(0);
    guarded.cluster.kill(node).unwrap();
    let _skewed = Running::start(&mut clock.give_to(guarded.cluster.command(node)));
    guarded.cluster.until_whole();

    // A clock that is far behind would refuse the certificates, so this one is behind by only half a minute.
    for offset_seconds in [DAY_SECONDS, -30] {
        clock.set(offset_seconds);
        tokio::time::sleep(3 * REREAD).await;
        guarded.cluster.until_whole();
        let mut socket = guarded.greet(&hello_with(&guarded.token("alice", &talk("a"))));
        socket.expect(|event| matches!(event, event::Kind::Welcome(_)).then_some(()));
        let expired = guarded.signer.sign("alice", SystemTime::now() - 2 * REREAD, &talk("a")).unwrap();
        guarded.greet(&hello_with(&expired)).expect_fatal(Code::TokenExpired);
    }
}

/// Makes, in topic `long`, one of each thing that a clock which is a day ahead would end.
async fn make_lasting_things(client: &Client, prefix: &str) -> impl AsyncFn(&Client) + use<> {
    let [idle, suspended, leased, expiring] =
        ["idle", "suspended", "leased", "expiring"].map(|name| format!("{prefix}-{name}"));
    let sent = client.send(("long", idle.as_str()), "hello").await.unwrap();
    commit(client, ("long", idle.as_str()), sent).await;
    client.suspend_until(("long", suspended.as_str()), SystemTime::now() + LONG).await.unwrap();
    client.send(("long", suspended.as_str()), "hello").await.unwrap();
    let token = Token(client.lease(("long", leased.as_str()), LEASE).await.unwrap().token);
    let sent = client.send(("long", leased.as_str()), "hello").await.unwrap();
    let form = Form { expiry: Some(Expiry::ExpiresAt(now_millis() + millis(LONG) / 2)), ..Form::default() };
    let create = Append { form: Some(form), ..Append::default() };
    client.append(("long", expiring.as_str()), create).await.unwrap();

    async move |client: &Client| {
        assert_eq!(read_all(client, ("long", idle.as_str())).await.len(), 1);
        assert_nothing_delivered(&mut client.attach(("long", suspended.as_str())).await.unwrap()).await;
        client.leased(("long", leased.as_str()), token).commit(sent).await.unwrap();
        assert!(exists(client, ("long", expiring.as_str())).await);
    }
}

/// Requires that the stamp of a new message in each shard is right.
async fn assert_stamps_are_right(client: &Client) {
    for shard in shards(client).await {
        let name = names_in(client, shard, "default", "stamped").next().unwrap();
        let earliest = now_millis() - millis(CLOCK_ERROR);
        client.send(&name, "hello").await.unwrap();
        let latest = now_millis() + millis(CLOCK_ERROR);
        let time = read_all(client, &name).await.last().unwrap().time;
        assert!((earliest..=latest).contains(&time), "{time} is not in {earliest}..{latest}");
    }
}

/// The clocks of the first `leaping` of `nodes` leap together. Their processes restart during the leap and after it.
async fn most_clocks_leap(nodes: usize, leaping: u32, offset_seconds: i64) {
    let mut cluster = Cluster::start(nodes);
    let clock = Clock { offset_file: cluster.root().join("clock") };
    clock.set(0);
    let leaping: Vec<NodeId> = (1..=leaping).map(NodeId).collect();
    let start = |cluster: &mut Cluster| {
        let start = |&node| Running::start(&mut clock.give_to(cluster.command(node)));
        let processes: Vec<Running> = leaping.iter().map(start).collect();
        cluster.until_whole();
        processes
    };
    leaping.iter().for_each(|&node| cluster.kill(node).unwrap());
    let mut processes = start(&mut cluster);
    let client = cluster.client().await;
    let long = TopicChange { history: Some(millis(LONG)), ..topic_with_idle("long", LONG) };
    client.create_topic(long).await.unwrap();
    let assert_older_things_last = make_lasting_things(&client, "before").await;
    let traffic = Traffic::start_light(&cluster).await;

    clock.set(offset_seconds);
    processes.iter_mut().for_each(|process| _ = process.read_errors_until("the wall clock has leapt"));
    let counters = cluster.status(leaping[0]).await.counters;
    assert_eq!(counters["clock_leaps"], 1);
    assert!(counters["clock_error_seconds"].abs_diff(offset_seconds.unsigned_abs()) <= 1);
    assert_stamps_are_right(&client).await;
    let assert_newer_things_last = make_lasting_things(&client, "during").await;

    drop(processes);
    let mut processes = start(&mut cluster);
    assert_stamps_are_right(&client).await;
    assert_older_things_last(&client).await;

    clock.set(0);
    processes.iter_mut().for_each(|process| _ = process.read_errors_until("the wall clock agrees"));
    assert_eq!(cluster.status(leaping[0]).await.counters["clock_error_seconds"], 0);
    assert_stamps_are_right(&client).await;

    drop(processes);
    let _processes = start(&mut cluster);
    assert_stamps_are_right(&client).await;
    assert_older_things_last(&client).await;
    assert_newer_things_last(&client).await;
    traffic.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_of_three_clocks_leap_a_day_ahead() {
    most_clocks_leap(3, 2, DAY_SECONDS).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn all_clocks_leap_a_day_ahead() {
    most_clocks_leap(3, 3, DAY_SECONDS).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn all_clocks_leap_a_day_back() {
    most_clocks_leap(3, 3, -DAY_SECONDS).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_clock_of_a_single_node_leaps_a_day_ahead() {
    most_clocks_leap(1, 1, DAY_SECONDS).await;
}

/// Sends the time of day again and again, and says how far the broker's stamps lay outside their calls.
async fn worst_stamp(client: Client, channel: String, is_over: Arc<AtomicBool>) -> u64 {
    let mut calls = FuturesOrdered::new();
    let (mut pace, mut spans) = (tokio::time::interval(Duration::from_millis(2)), Vec::new());
    while !is_over.load(Ordering::Relaxed) || !calls.is_empty() {
        tokio::select! {
            _ = pace.tick(), if !is_over.load(Ordering::Relaxed) => {
                let (began, call) = (now_millis(), client.send(&channel, "now"));
                calls.push_back(async move { call.await.map(|position| (position, began)) });
            }
            Some(sent) = calls.next() => spans.extend(sent.ok().map(|sent| (sent, now_millis()))),
            else => {}
        }
    }
    let stamps: BTreeMap<_, _> = read_all(&client, &channel)
        .await
        .into_iter()
        .map(|message| (message.position, message.time))
        .collect();
    let error = |&((position, began), ended): &((Position, u64), u64)| {
        began.saturating_sub(stamps[&position]).max(stamps[&position].saturating_sub(ended))
    };
    spans.iter().map(error).max().expect("some were acknowledged")
}

/// A pause can fall between a turn's look at the clock and its reading of the sockets. With many busy ones, some do.
#[tokio::test(flavor = "multi_thread")]
async fn what_arrives_during_a_pause_is_not_dated_before_it() {
    let cluster = Cluster::start_sharded(3, 1, 0);
    let (is_over, mut senders) = (Arc::new(AtomicBool::new(false)), Vec::new());
    for number in 0..24 {
        senders.push(tokio::spawn(worst_stamp(
            cluster.client().await,
            format!("chat-{number}"),
            is_over.clone(),
        )));
    }
    for _ in 0..25 {
        tokio::time::sleep(Duration::from_millis(300)).await;
        let leader = cluster.leader(ShardId(1)).await;
        cluster.pause(leader).unwrap();
        tokio::time::sleep(CLOCK_ERROR + Duration::from_millis(200)).await;
        cluster.resume(leader).unwrap();
    }
    is_over.store(true, Ordering::Relaxed);
    for sender in senders {
        let worst = sender.await.unwrap();
        assert!(worst <= millis(CLOCK_ERROR), "a message's time was out by {worst} ms");
    }
}
