//! What a full disk refuses, and how nodes outlast floods of calls and other programs that fill their disks.

use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use runnel_bench::cluster::disk;
use runnel_client::{Append, Client, Code, Form, NodeId, TopicChange};

use crate::harness::isolation::{Namespaces, isolated};
use crate::harness::*;

const DISK_BYTES: usize = 384 << 20;
const RESERVE_BYTES: u64 = 128 << 20;
const HOUR: Duration = Duration::from_secs(3_600);

/// Starts a cluster in which each node has a small disk of its own.
async fn start(namespaces: &Namespaces, nodes: usize) -> Cluster {
    // Only an empty mount point stays behind, with the build's other files.
    let root = Path::new(env!("CARGO_TARGET_TMPDIR")).join("disks-with-a-reserve");
    namespaces.mount_disk(&root, DISK_BYTES);
    (1..=nodes).for_each(|node| namespaces.mount_disk(&root.join(format!("node-{node}")), DISK_BYTES));
    let cluster = Cluster::start_with(nodes, |options| options.data = Some(root));
    until("the reserves are allocated", async || cluster.nodes().all(|node| has_reserve(&cluster, node)))
        .await;
    cluster
}

/// Sends to the channel `bulk` until the disks are nearly full.
async fn fill_with_messages(client: &Client) {
    let refusal = loop {
        if let refusal @ Err(_) = client.send("bulk", random_body(512 << 10)).await {
            break refusal;
        }
    };
    assert_refused(refusal, Code::DiskFull);
}

async fn until_sends_are_accepted(client: &Client) {
    until("a send is accepted", async || client.send("after", "hello").await.is_ok()).await;
}

fn filler(cluster: &Cluster, node: NodeId) -> PathBuf {
    cluster.folder(node).join("filler")
}

/// Acts as another program that writes to a node's disk until nothing more fits.
fn take_all_room(cluster: &Cluster, node: NodeId) {
    let mut file = fs::File::options().create(true).append(true).open(filler(cluster, node)).unwrap();
    while file.write_all(&[1; 1 << 20]).is_ok() {}
}

fn free_bytes(cluster: &Cluster, node: NodeId) -> u64 {
    let system = rustix::fs::statvfs(cluster.folder(node)).unwrap();
    system.f_bavail * system.f_frsize
}

fn has_reserve(cluster: &Cluster, node: NodeId) -> bool {
    cluster.folder(node).join("reserve").metadata().is_ok_and(|file| file.blocks() * 512 >= RESERVE_BYTES)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_refuses_whatever_would_create_a_record_until_a_delete_makes_room() {
    isolated(async |namespaces| {
        let mut cluster = start(&namespaces, 3).await;
        let client = cluster.client().await;
        let shard = client.locate("bulk").unwrap().shard;
        let unborn = names_in(&client, shard, "default", "unborn").next().unwrap();
        let unborn = unborn.as_str();
        let closed = Append { form: Some(Form { closed: true, ..Form::default() }), ..Append::default() };
        fill_with_messages(&client).await;

        for is_restarted in [false, true] {
            if is_restarted {
                cluster.kill_all();
                cluster.start_all();
            }
            assert_refused(client.attach(unborn).await, Code::DiskFull);
            assert_refused(client.lease(unborn, HOUR).await, Code::DiskFull);
            assert_refused(client.suspend_for(unborn, HOUR).await, Code::DiskFull);
            assert_refused(client.resume(unborn).await, Code::DiskFull);
            assert_refused(client.append(unborn, closed.clone()).await, Code::DiskFull);
            assert!(!exists(&client, unborn).await);

            client.suspend_for("bulk", HOUR).await.unwrap();
            client.resume("bulk").await.unwrap();
            client.lease("bulk", HOUR).await.unwrap();
            let mut hold = client.attach("bulk").await.unwrap();
            let first = next(&mut hold).await.position;
            hold.commit(first).await.unwrap();
        }
        assert_refused(client.create_topic(topic("more")).await, Code::DiskFull);
        let more_groups = TopicChange { add_groups: vec!["more".into()], ..topic("default") };
        assert_refused(client.set_topic(more_groups).await, Code::DiskFull);
        client.set_topic(TopicChange { history: Some(1_000), ..topic("default") }).await.unwrap();

        client.delete("bulk", true).await.unwrap();
        until("an attach is accepted", async || client.attach(unborn).await.is_ok()).await;
        until_sends_are_accepted(&client).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_start_on_disks_that_something_else_has_filled_and_a_delete_makes_room() {
    isolated(async |namespaces| {
        let mut cluster = start(&namespaces, 3).await;
        let client = cluster.client().await;
        let mut ledger = Ledger::new(&client, "chat").await;
        ledger.write(&client).await;
        fill_with_messages(&client).await;
        cluster.kill_all();
        cluster.nodes().for_each(|node| take_all_room(&cluster, node));

        cluster.start_all();
        ledger.verify(&client).await;
        assert_refused(client.send("bulk", "more").await, Code::DiskFull);
        client.delete("bulk", true).await.unwrap();
        let is_reclaimed = |node| disk::bytes_held(&cluster.folder(node).join("log")) < 64 << 20;
        until("the channel's room is free", async || cluster.nodes().all(is_reclaimed)).await;

        cluster.nodes().for_each(|node| fs::remove_file(filler(&cluster, node)).unwrap());
        until_sends_are_accepted(&client).await;
        until("the reserves are back", async || cluster.nodes().all(|node| has_reserve(&cluster, node)))
            .await;
        ledger.verify(&client).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_node_outlasts_a_program_that_takes_all_of_its_disk_and_then_its_reserve() {
    isolated(async |namespaces| {
        let (mut cluster, node) = (start(&namespaces, 1).await, NodeId(1));
        let client = cluster.client().await;
        let mut ledger = Ledger::new(&client, "chat").await;
        ledger.write(&client).await;
        let sent = send_numbers(&client, "unread", 3).await;

        take_all_room(&cluster, node);
        until("the reserve is released", async || {
            commit(&client, "unread", sent[0]).await;
            !has_reserve(&cluster, node)
        })
        .await;
        commit(&client, "unread", sent[1]).await;

        // With no reserve left, calls wait. The node can still be stopped, and started.
        let hasty = client.with_deadline(Duration::from_secs(2));
        let is_stuck = async |cluster: &Cluster| {
            take_all_room(cluster, node);
            hasty.resume("unread").await.is_err()
        };
        until("calls wait for room", async || is_stuck(&cluster).await).await;
        until("status says so", async || cluster.status(node).await.shows("writes_waiting_for_room")).await;
        assert!(cluster.stop(node, PATIENCE).unwrap().success());
        take_all_room(&cluster, node);
        cluster.start_node(node).unwrap();
        until("calls wait for room", async || is_stuck(&cluster).await).await;
        assert_eq!(cluster.exited().unwrap(), []);

        fs::remove_file(filler(&cluster, node)).unwrap();
        until_sends_are_accepted(&client).await;
        ledger.verify(&client).await;
        take(&mut client.attach("unread").await.unwrap(), &sent[2..]).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_shard_accepts_sends_while_another_program_has_filled_one_of_three_disks() {
    isolated(async |namespaces| {
        let (cluster, full) = (start(&namespaces, 3).await, NodeId(1));
        let client = cluster.client().await;
        let mut ledger = Ledger::new(&client, "chat").await;
        // The others have room for more than the full node could take, even with its reserve.
        cluster
            .others(full)
            .into_iter()
            .for_each(|node| namespaces.resize_disk(&cluster.folder(node), 4 * DISK_BYTES));
        take_all_room(&cluster, full);
        let is_nearly_full = async || cluster.status(full).await.counters["disk_nearly_full"] == 1;
        until("the node has noticed", is_nearly_full).await;
        until("it leads nothing", async || {
            cluster.status(full).await.replicas.iter().all(|replica| replica.leader != full.0)
        })
        .await;

        for number in 0..400 {
            client.send(format!("bulk-{}", number % 50).as_str(), random_body(512 << 10)).await.unwrap();
        }
        ledger.write(&client).await;
        assert!(cluster.status(full).await.detail.contains("no room"));

        namespaces.resize_disk(&cluster.folder(full), 4 * DISK_BYTES);
        until("it has caught up", async || {
            disk::bytes_held(&cluster.folder(full).join("log")) >= 200 << 20
                && cluster.status(full).await.detail.is_empty()
        })
        .await;
        ledger.verify(&client).await;
    })
    .await;
}

/// Only a follower is short of room, so the leader must learn from it how much it may log. The other follower is
/// down, or else the shard would go on without the full one.
#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_calls_that_change_nothing_never_fills_what_is_left_of_a_disk() {
    isolated(async |namespaces| {
        const LEFT_BYTES: u64 = 64 << 20;
        let mut cluster = start(&namespaces, 3).await;
        let client = cluster.client().await;
        let sent = send_numbers(&client, "unread", 1).await;
        let shard = client.locate("unread").unwrap().shard;
        let [node, other] = cluster.others(cluster.leader(shard).await);
        cluster.kill(other).unwrap();
        until("the reserve is released", async || {
            take_all_room(&cluster, node);
            client.inspect("unread").await.unwrap();
            !has_reserve(&cluster, node)
        })
        .await;
        let file = fs::File::options().append(true).open(filler(&cluster, node)).unwrap();
        file.set_len(file.metadata().unwrap().len() + free_bytes(&cluster, node) - LEFT_BYTES).unwrap();
        rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, file.metadata().unwrap().len())
            .unwrap();
        until("sends are refused", async || client.send("unread", "more").await.is_err()).await;

        let name = names_in(&client, shard, "default", &"x".repeat(240)).next().unwrap();
        let (least_free, logged_calls, began) = (AtomicU64::new(u64::MAX), AtomicU64::new(0), Instant::now());
        let flood = async |_| {
            let attacker = cluster.client().await.with_deadline(Duration::from_secs(1));
            throughout(Duration::from_secs(10), async || {
                let outcomes = join_all((0..5_000).map(|_| attacker.delete(name.as_str(), true))).await;
                let failures = outcomes.iter().filter_map(|outcome| outcome.as_ref().err());
                let logged = failures.filter(|failure| failure.code() == Code::NoSuchChannel).count();
                logged_calls.fetch_add(logged as u64, Relaxed);
                least_free.fetch_min(free_bytes(&cluster, node), Relaxed);
            })
            .await;
        };
        let operator = until("the operator's commit is accepted", async || {
            tokio::time::sleep(Duration::from_secs(2)).await;
            let Ok(hold) = client.attach("unread").await else { return false };
            hold.commit(sent[0]).await.is_ok()
        });
        tokio::join!(join_all((0..4).map(flood)), operator);

        // A busy machine may be too slow to fill the disk even with no limit, so check the limit itself too. A
        // node's shards may together log about 4% of its room in a second, and each has an equal share.
        let shard_count = cluster.status(node).await.replicas.len() as u64;
        let allowed = LEFT_BYTES / 20 / shard_count * (began.elapsed().as_secs() + 1);
        let logged = logged_calls.into_inner() * name.len() as u64;
        assert!(
            (1..=allowed).contains(&logged),
            "the flood logged {logged} bytes of names, and may log {allowed}"
        );
        let least_free = least_free.into_inner();
        assert!(least_free > LEFT_BYTES / 3, "only {least_free} bytes were left");
    })
    .await;
}

/// A busy host would leave such a thread a tenth of its share, and the disk would stay full for minutes after a delete.
#[tokio::test(flavor = "multi_thread")]
async fn the_threads_that_make_room_have_no_lower_priority_than_the_rest() {
    let cluster = Cluster::start(1);
    cluster.client().await.send("chat", "hello").await.unwrap();
    let process = PathBuf::from(format!("/proc/{}", cluster.pid(NodeId(1)).unwrap()));
    let name_and_niceness = |task: &Path| {
        let stat = fs::read_to_string(task.join("stat")).ok()?;
        let (name, fields) = stat.split_once('(')?.1.rsplit_once(") ")?;
        Some((name.to_owned(), fields.split(' ').nth(16)?.to_owned()))
    };
    let (_, niceness) = name_and_niceness(&process).unwrap();
    for name in ["compact", "tidy"] {
        let thread = || {
            let tasks = fs::read_dir(process.join("task")).unwrap();
            tasks.filter_map(|task| name_and_niceness(&task.ok()?.path())).find(|it| it.0 == name)
        };
        until("the thread has started", async || thread().is_some()).await;
        assert_eq!(thread().unwrap().1, niceness, "the niceness of `{name}`");
    }
}
