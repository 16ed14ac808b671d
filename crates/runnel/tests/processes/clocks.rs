//! One node's time of day jumps, by way of libfaketime. Its monotonic clock is left alone, as in a real jump.
//! Or the node is paused, and both of its clocks jump.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures_util::stream::{FuturesOrdered, StreamExt};
use runnel_bench::cluster::probe::Survey;
use runnel_client::{Client, NodeId, Position, ShardId, TopicChange};

use crate::harness::program::{Running, run};
use crate::harness::*;

const HOUR_SECONDS: i64 = 3_600;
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

fn libfaketime() -> PathBuf {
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
