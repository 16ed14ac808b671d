//! Real data folders of earlier formats open whole, as they are or through `runnel migrate`.
//!
//! `scripts/record-folders` wrote each `format` archive in `tests/folders`, with the answers that the build of that time gave.
//! The folders name fixed ports, so the nodes run in a network namespace.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use runnel_bench::cluster::disk;
use runnel_client::{Channel, Client};
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::backups::REPLACE;
use crate::harness::bucket::Bucket;
use crate::harness::isolation::isolated;
use crate::harness::program::{Ended, Running, run, runnel};
use crate::harness::until;
use crate::harness::web::{Scrape, expect};

const PORTS: [u16; 3] = [7400, 7401, 7402];
const JOIN: &str = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402";

pub fn unpack(name: &str) -> TempDir {
    let root = tempfile::tempdir().unwrap();
    let archive = format!("{}/tests/folders/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let mut tar = Command::new("tar");
    assert!(tar.args(["--no-same-owner", "-xzf", &archive]).current_dir(&root).status().unwrap().success());
    root
}

fn checksums(folder: &Path) -> Vec<(u32, PathBuf)> {
    disk::files(folder).into_iter().map(|file| (crc32fast::hash(&fs::read(&file).unwrap()), file)).collect()
}

async fn migrate(root: &Path, from: &str, to: &str) -> Ended {
    run(runnel(&format!("migrate --from {from} --to {to}")).current_dir(root)).await
}

fn serve(folders: &Path, port: u16) -> Running {
    let addresses = format!("--listen 127.0.0.1:{port} --http 127.0.0.1:{} --join {JOIN}", port + 80);
    Running::start(runnel(&format!("serve --data {port} {addresses}")).current_dir(folders))
}

async fn call(words: &str) -> Ended {
    run(&mut runnel(&format!("{words} --json --deadline 50s"))).await
}

async fn until_healthy() {
    until("the cluster is healthy", async || {
        let status = call("cluster status").await;
        status.status == Some(0) && status.json()["healthy"] == true
    })
    .await;
}

/// Later builds may say more, and any node may lead.
#[track_caller]
pub fn assert_says_the_same(today: &Value, then: &Value) {
    match (today, then) {
        (_, Value::Object(fields)) => fields
            .iter()
            .filter(|(name, _)| *name != "leader")
            .for_each(|(name, value)| assert_says_the_same(&today[name], value)),
        (Value::Array(today), Value::Array(then)) if today.len() == then.len() => {
            today.iter().zip(then).for_each(|(today, then)| assert_says_the_same(today, then));
        }
        _ => assert_eq!(today, then),
    }
}

async fn assert_recorded_answers(answers: &[Value]) {
    for answer in answers {
        let channel = format!("{} --topic {}", answer["channel"], answer["topic"]);
        let messages = call(&format!("read {channel}")).await.json_lines();
        assert_says_the_same(&messages.into(), &answer["messages"]);
        let today = call(&format!("channel inspect {channel}")).await.json();
        assert_says_the_same(&today, &answer["inspect"]);
    }
}

/// What the records keep besides their messages must still decide calls.
async fn assert_calls_go_on(answers: &[Value]) {
    let append = |status, epoch, seq| {
        let producer = [("Producer-Id", "writer"), ("Producer-Epoch", epoch), ("Producer-Seq", seq)];
        let headers = [&producer[..], &[("Content-Type", "application/json")]].concat();
        expect(status, ([127, 0, 0, 1], 7480).into(), "POST /v1/stream/produced", &headers, "7");
    };
    append(204, "2", "2");
    append(403, "1", "0");
    append(409, "2", "4");
    append(200, "2", "3");

    // The channel's 21 messages take about 1 KiB.
    call("topic set streams --max-unread-bytes 800").await.ok();
    call("send '会話 1' more --topic streams").await.failed(3, "LIMIT_REACHED");
    call("topic set streams --max-unread-bytes 1500").await.ok();
    call("send '会話 1' more --topic streams").await.ok();

    let client = Client::connect([JOIN.split(',').next().unwrap()]).await.unwrap();
    let sent = client.send(Channel::new("of-9").in_topic("chat"), "tenth").await.unwrap();
    assert_eq!(sent.seq, 10);
    assert_eq!(call("consume of-9 --topic chat --group audit -n 1").await.json()["body"], "tenth");
    assert_eq!(call("consume of-9 --topic chat --group agent -n 1").await.json()["body"], "of-9 says 5!!!!!");
    assert_eq!(call("work --topic brief --group agent -n 1").await.json()["body"], "aged says 5!!!!!");

    let in_chat = answers.iter().filter(|answer| answer["topic"] == "chat").count() as f64;
    let http = PORTS.map(|port| ([127, 0, 0, 1], port + 80).into());
    until("the channels are counted", async || {
        let is_of_chat = |name: &str| name.starts_with("runnel_live_channels{") && name.contains("\"chat\"");
        Scrape::of(&http).0.iter().filter(|(name, _)| is_of_chat(name)).map(|it| it.1).sum::<f64>() == in_chat
    })
    .await;
}

async fn assert_opens_whole(root: &Path, folders: &Path) {
    let answers: Vec<Value> = serde_json::from_slice(&fs::read(root.join("answers.json")).unwrap()).unwrap();
    let mut nodes = Vec::from(PORTS.map(|port| serve(folders, port)));
    until_healthy().await;
    assert_recorded_answers(&answers).await;
    assert!(PORTS.iter().all(|port| !folders.join(format!("{port}/set-aside")).exists()));

    // Each of the first two copies is replaced in turn, so the data outlasts transfers and restarts in the new format.
    for port in &PORTS[..2] {
        drop(nodes.remove(0));
        disk::wipe(&folders.join(port.to_string())).unwrap();
        nodes.push(serve(folders, *port));
        until_healthy().await;
    }
    nodes.clear();
    nodes.extend(PORTS.map(|port| serve(folders, port)));
    until_healthy().await;
    assert_recorded_answers(&answers).await;
    assert_calls_go_on(&answers).await;
}

async fn assert_migrates_whole(name: &str) {
    let root = unpack(name);
    for port in PORTS {
        let old = root.path().join(port.to_string());
        let before = checksums(&old);
        serve(root.path(), port).end().await.failed(1, "runnel migrate");
        assert!(
            migrate(root.path(), &port.to_string(), &format!("new/{port}")).await.ok().contains("5 replicas")
        );
        assert!(checksums(&old) == before, "the old folder has changed");
    }
    run(runnel("compare new/7400 new/7401 new/7402").current_dir(&root)).await.ok();
    assert_opens_whole(root.path(), &root.path().join("new")).await;
}

async fn finalize(folders: &Path) {
    let _nodes = PORTS.map(|port| serve(folders, port));
    until("the upgrade is finalized", async || call("cluster finalize").await.status == Some(0)).await;
}

async fn assert_opens_whole_with_and_without_a_finalize(name: &str) {
    for finalizes in [false, true] {
        let root = unpack(name);
        if finalizes {
            finalize(root.path()).await;
        }
        assert_opens_whole(root.path(), root.path()).await;
    }
}

/// These have blocks, and rows both before and after their checkpoints.
#[tokio::test(flavor = "multi_thread")]
async fn killed_folders_of_format_9_open_as_they_are_and_are_whole_after_a_finalize() {
    isolated(async |_| assert_opens_whole_with_and_without_a_finalize("format-9-38686322").await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_folders_of_format_8_open_as_they_are_and_are_whole_after_a_finalize() {
    isolated(async |_| assert_opens_whole_with_and_without_a_finalize("format-8-388f9cfb").await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_folders_of_formats_5_to_7_are_whole_after_a_finalize() {
    isolated(async |_| {
        for name in ["format-5-4c8de10f", "format-6-a6452b6b", "format-7-34fe1255"] {
            let root = unpack(name);
            finalize(root.path()).await;
            assert_opens_whole(root.path(), root.path()).await;
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_folders_of_format_7_open_as_they_are() {
    isolated(async |_| {
        let root = unpack("format-7-34fe1255");
        assert_opens_whole(root.path(), root.path()).await;
    })
    .await;
}

/// One node of `34fe1255` was copied just after the third death in each of three topics with `max_attempts` of 2.
/// In `die` the workers crashed, and in `late` they did so after their deadlines. In `silent` the last fell silent.
#[tokio::test(flavor = "multi_thread")]
async fn deaths_in_a_log_of_format_7_count_and_park_as_they_did() {
    isolated(async |_| {
        let root = unpack("deaths-7-34fe1255");
        for (folder, expected) in [
            ("crashed", [(3, true), (0, false), (2, false)]),
            ("overrun", [(3, true), (3, true), (2, false)]),
            ("silent", [(3, true), (3, true), (3, false)]),
        ] {
            let serve = format!("serve --data {folder} --listen 127.0.0.1:22010");
            let _node = Running::start(runnel(&serve).current_dir(&root));
            for (topic, (attempts, parked)) in ["die", "late", "silent"].into_iter().zip(expected) {
                let found =
                    call(&format!("channel inspect c --topic {topic} --servers 127.0.0.1:22010")).await;
                let then = serde_json::json!({ "attempts": attempts, "parked": parked });
                assert_says_the_same(&found.json()["groups"][0]["paused"], &then);
            }
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_folders_of_format_6_open_as_they_are() {
    isolated(async |_| {
        let root = unpack("format-6-a6452b6b");
        assert_opens_whole(root.path(), root.path()).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_folders_of_format_5_open_as_they_are() {
    isolated(async |_| {
        let root = unpack("format-5-4c8de10f");
        assert_opens_whole(root.path(), root.path()).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn folders_of_format_5_that_were_marked_undone_or_replaced_do_not_begin_to_serve() {
    isolated(async |_| {
        let root = unpack("format-5-4c8de10f");
        let why = "node 2 goes on from an earlier copy of node 2's disk than this node has known";
        fs::write(root.path().join("7400/undone"), why).unwrap();
        fs::write(root.path().join("7401/replaced"), "").unwrap();
        let stored = || {
            ["7400/log", "7400/index", "7401/log", "7401/index"].map(|it| checksums(&root.path().join(it)))
        };
        let before = stored();
        let _third = serve(root.path(), 7402);

        serve(root.path(), 7400).end().await.failed(5, why);
        // Its name leads to its successor, which is down.
        let words =
            format!("serve --data 7401 --listen 127.0.0.2:7401 --advertise 127.0.0.1:7401 --join {JOIN}");
        run(runnel(&words).current_dir(&root)).await.failed(5, "this machine has been replaced");
        assert_eq!(stored(), before);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn copied_folders_of_format_5_are_backed_up_and_restored() {
    isolated(async |_| {
        let root = unpack("format-5-4c8de10f");
        let command = async |words: &str| run(runnel(words).current_dir(&root)).await.ok();
        let before = checksums(&root.path().join("7400"));
        command("backup --to archive 7400 7401 7402").await;
        let mut after = checksums(&root.path().join("7400"));
        after.retain(|(_, file)| !file.to_string_lossy().contains(".backed-up-"));
        assert!(after == before, "the old folder has changed");
        let plan = command(&format!("restore plan {REPLACE} --from archive --nodes {JOIN}")).await;
        for port in PORTS {
            let node = format!("--address 127.0.0.1:{port} --data new/{port}");
            command(&format!("restore --from archive --plan {plan} {node}")).await;
        }
        assert_opens_whole(root.path(), &root.path().join("new")).await;
    })
    .await;
}

/// Starts a bucket with the packs of a fixture of `scripts/record-bucket`, and says how many there are.
async fn fill_bucket(root: &Path) -> (Bucket, u64) {
    let bucket = Bucket::start().await;
    assert!(bucket.put("bucket", "").await);
    let mut old_packs = 0;
    for file in disk::files(&root.join("bucket")) {
        old_packs += u64::from(file.extension() == Some("cold".as_ref()));
        let (key, body) =
            (file.strip_prefix(root).unwrap().to_str().unwrap(), format!("@{}", file.display()));
        until("the bucket takes a pack", async || bucket.put(key, &body).await).await;
    }
    (bucket, old_packs)
}

fn serve_with(bucket: &Bucket, root: &Path) -> [Running; 3] {
    PORTS.map(|port| {
        let mut serve = runnel(&format!("serve --data {port} --listen 127.0.0.1:{port} --join {JOIN}"));
        Running::start(bucket.introduce_to(&mut serve).current_dir(root))
    })
}

async fn assert_recorded_messages(answers: &[Value]) {
    for answer in answers {
        let read = call(&format!("read {} --topic {}", answer["channel"], answer["topic"])).await;
        assert_says_the_same(&read.json_lines().into(), &answer["messages"]);
    }
}

async fn assert_cold_history_outlasts_a_finalize(name: &str) {
    let root = unpack(name);
    let (bucket, packs) = fill_bucket(root.path()).await;
    assert!(packs > 0);
    let _nodes = serve_with(&bucket, root.path());
    until_healthy().await;
    let answers: Vec<Value> =
        serde_json::from_slice(&fs::read(root.path().join("answers.json")).unwrap()).unwrap();
    assert_recorded_messages(&answers).await;
    until("the upgrade is finalized", async || call("cluster finalize").await.status == Some(0)).await;
    for step in
        ["cluster erase --timeout 50s", "cluster prune-bucket --abandon-other-copies", "cluster prune-bucket"]
    {
        run(bucket.introduce_much_later(&mut runnel(step))).await.ok();
        assert_recorded_messages(&answers).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cold_history_of_format_9_reads_back_before_and_after_a_finalize_an_erase_and_a_prune() {
    isolated(async |_| assert_cold_history_outlasts_a_finalize("format-9-38686322-bucket").await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cold_history_of_format_8_reads_back_before_and_after_a_finalize_an_erase_and_a_prune() {
    isolated(async |_| assert_cold_history_outlasts_a_finalize("format-8-388f9cfb-bucket").await).await;
}

/// The packs of formats 6 and 7 are sealed anew.
async fn assert_cold_history_reads_back(name: &str) {
    let root = unpack(name);
    let root = root.path();
    let (bucket, old_packs) = fill_bucket(root).await;
    bucket.signal(Signal::STOP);
    let _nodes = serve_with(&bucket, root);
    until_healthy().await;
    let answers: Vec<Value> = serde_json::from_slice(&fs::read(root.join("answers.json")).unwrap()).unwrap();
    let has_old_packs = async || run(&mut runnel("cluster status")).await.stdout.contains("earlier release");
    let add_group = format!("topic set {} --add-group added-later", answers[0]["topic"]);
    until("status tells of old packs", has_old_packs).await;
    call(&add_group).await.failed(3, "earlier release");
    bucket.signal(Signal::CONT);
    // These folders are copies from another boot, so a prune needs an operator's word.
    let prune = "cluster prune-bucket --abandon-other-copies";
    for step in ["cluster status", "cluster erase --timeout 50s", prune, "cluster prune-bucket"] {
        if step == prune {
            // The old packs are garbage once their extents have been resealed. The last step deletes them.
            let dry_run = async || {
                run(bucket.introduce_to(&mut runnel("cluster prune-bucket --dry-run --json"))).await.json()
            };
            until("the old packs are garbage", async || {
                dry_run().await["waiting_packs"].as_u64() >= Some(old_packs)
            })
            .await;
            until("status tells of no old packs", async || !has_old_packs().await).await;
            until("a group can be added", async || call(&add_group).await.status == Some(0)).await;
        }
        run(bucket.introduce_much_later(&mut runnel(step))).await.ok();
        assert_recorded_messages(&answers).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cold_history_of_format_7_reads_back_before_and_after_an_erase_and_a_prune() {
    isolated(async |_| assert_cold_history_reads_back("format-7-34fe1255-bucket").await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cold_history_of_format_6_reads_back_before_and_after_an_erase_and_a_prune() {
    isolated(async |_| assert_cold_history_reads_back("format-6-a6452b6b-bucket").await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn folders_of_format_2_are_migrated() {
    isolated(async |_| assert_migrates_whole("format-2-b01cabf").await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_earliest_folders_of_format_2_are_migrated() {
    isolated(async |_| assert_migrates_whole("format-2-04d0cee").await).await;
}

#[tokio::test]
async fn calls_beyond_a_checkpoint_of_format_2_are_never_dropped() {
    let root = unpack("format-2-b01cabf-killed");
    migrate(root.path(), "7400", "new").await.failed(1, "calls that no checkpoint has yet");
    assert_eq!(fs::read_dir(root.path().join("new")).unwrap().count(), 0);
}

#[tokio::test]
async fn a_migration_refuses_what_it_cannot_convert_or_would_harm() {
    let (root, later) = (unpack("format-2-b01cabf"), unpack("format-5-4c8de10f"));
    let root = root.path();
    migrate(later.path(), "7400", "new").await.failed(1, "has format 5");
    migrate(root, "nowhere", "new").await.failed(1, "not a Runnel data folder");
    for target in ["7401", "7400", "7400/inside/new"] {
        migrate(root, "7400", target).await.failed(1, "must be a new or empty folder outside the old one");
    }

    let lock = fs::File::open(root.join("7400/lock")).unwrap();
    lock.lock().unwrap();
    migrate(root, "7400", "new").await.failed(1, "a node is running");

    let kept = disk::files(&root.join("7401/log")).into_iter();
    for file in kept.filter(|file| file.extension() == Some("kept".as_ref())) {
        let mut bytes = fs::read(&file).unwrap();
        memchr::memmem::find(&bytes, b"of-1200 says 700").into_iter().for_each(|at| bytes[at] ^= 1);
        fs::write(file, bytes).unwrap();
    }
    migrate(root, "7401", "new").await.failed(1, "\"of-1200\" fails its checksum");
    assert_eq!(fs::read_dir(root.join("new")).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_keeps_its_format_while_the_other_nodes_refuse_the_upgrade() {
    isolated(async |_| {
        let root = unpack("format-6-a6452b6b");
        let stored = || {
            let identity = fs::read(root.path().join("7400/identity")).unwrap();
            (identity, ["7400/log", "7400/index"].map(|it| checksums(&root.path().join(it))))
        };
        let before = stored();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:7402").await.unwrap();
        // A frame with a greeting that has only the versions, 7 to 7.
        let earlier_release = tokio::spawn(async move {
            let mut open = Vec::new();
            while let Ok((mut caller, _)) = listener.accept().await {
                _ = tokio::io::AsyncWriteExt::write_all(
                    &mut caller,
                    &[0, 0, 0, 6, 0x0a, 4, 0x70, 7, 0x78, 7],
                )
                .await;
                open.push(caller);
            }
        });
        let mut first = serve(root.path(), 7400);
        first.read_errors_until("speaks version 7");
        assert!(stored() == before, "the folder has changed");

        let _second = serve(root.path(), 7401);
        first.read_errors_until("recovered");
        earlier_release.abort();
    })
    .await;
}
