//! What a restore asks of its operator, and what it keeps.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;

use runnel_bench::cluster::disk;
use runnel_client::{Code, Follow, FollowStart, Start};
use rustix::process::Signal;

use crate::clocks::libfaketime;
use crate::harness::backups::REPLACE;
use crate::harness::backups::restore_node;
use crate::harness::history::History;
use crate::harness::lying_store::{ARCHIVE, Lie, LyingStore};
use crate::harness::program::{Running, run, runnel};
use crate::harness::*;
use crate::lineages::{salvage_from_the_first, three_nodes};

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_replaces_a_cluster_only_when_asked_to_and_says_so() {
    let history = History::begin();
    history.back_up().await;
    for words in ["restore --data restored", "restore plan --nodes a:1"] {
        history.run(&format!("{words} --from archive")).await.failed(1, "--replace");
    }
    let (id, nodes) = (history.cluster.description().await.id, history.cluster.servers());
    history.run("restore --replace --data restored --from archive").await.failed(1, &format!("{id:016x}"));
    assert!(!history.archive.join("plans").exists());
    let restored = history.run(&format!("restore --replace {id:016x} --data restored --from archive")).await;
    assert!(
        restored.stderr.contains(&format!("REPLACES cluster {id:016x}, whose nodes were at {nodes}")),
        "{restored:?}"
    );
    restored.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_keeps_its_settings_and_knows_of_its_backup() {
    let mut history = History::begin();
    history.run("cluster set --erase-within 10m").await.ok();
    let taken_at = history.cluster.back_up(&history.archive, "").await["taken_at"].as_u64().unwrap();
    history.restore("").await;
    let restored = history.cluster.description().await;
    assert_eq!((restored.erase_within, restored.backed_up_at), (600_000, taken_at));
    history.run("cluster erase").await.failed(1, "the cluster has backups");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_works_only_in_its_own_archive_and_only_until_an_erasure() {
    let history = History::begin();
    history.back_up().await;
    let plan = history.run("restore plan --as-copy --nodes a:1,b:1,c:1 --from archive").await.ok();
    let restore = async |node: &str, archive: &str| {
        history.run(&format!("restore --plan {plan} --address {node}:1 --data {node} --from {archive}")).await
    };
    disk::copy(&history.archive, &history.place.path().join("copied")).unwrap();
    restore("a", "copied").await.failed(1, "another copy of this archive");
    std::os::unix::fs::symlink(&history.archive, history.place.path().join("mounted")).unwrap();
    restore("a", "mounted").await.ok();
    history.run("cluster erase --archive archive --prefix alice/").await.ok();
    restore("b", "archive").await.failed(1, "what was erased");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_plan_of_a_part_goes_with_its_backup_since_its_prefix_may_be_a_name() {
    let history = History::begin();
    history.back_up().await;
    history.run("restore --prefix alice/ --data part --from archive").await.ok();
    let replacing = history.run(&format!("restore plan {REPLACE} --nodes a:1 --from archive")).await.ok();
    history.back_up().await;
    history.run("backup prune archive --keep-last 1").await.ok();
    let plans = history.archive.join("plans");
    assert_eq!(disk::files(&plans), [plans.join(replacing.trim())]);
}

/// A named pipe in the place of the last backup's records stops the command once it has applied the folder's log.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_folders_hides_its_temporary_files_and_removes_them_when_it_is_interrupted() {
    let mut history = History::begin();
    history.send(&["chat"], "hello").await;
    let records = history.file(&history.back_up().await, ".records");
    history.cluster.kill_all();
    fs::remove_file(&records).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &records, rustix::fs::Mode::RWXU).unwrap();
    for signal in [Signal::INT, Signal::TERM] {
        let temporary = tempfile::tempdir().unwrap();
        let mut command = runnel("backup --to");
        let backup = Running::start(
            command.arg(&history.archive).args(history.cluster.folders()).env("TMPDIR", temporary.path()),
        );
        let mode =
            async || Some(fs::read_dir(&temporary).ok()?.next()?.ok()?.metadata().ok()?.permissions().mode());
        assert_eq!(until_some("it has a temporary folder", mode).await & 0o777, 0o700);
        backup.signal(signal);
        assert_eq!(backup.end().await.status, None);
        assert_eq!(fs::read_dir(&temporary).unwrap().count(), 0);
    }
}

fn under_clock(mut command: Command, offset: &str) -> Command {
    command.env("LD_PRELOAD", libfaketime()).env("FAKETIME", offset).env("NO_FAKE_STAT", "1");
    command.env("FAKETIME_DONT_FAKE_MONOTONIC", "1").env("FAKETIME_FORCE_MONOTONIC_FIX", "0");
    command
}

async fn plan_under_clock(history: &History, offset: &str) -> String {
    let command = runnel(&format!("restore plan {REPLACE} --nodes {} --from", history.cluster.servers()));
    run(under_clock(command, offset).arg(&history.archive)).await.ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_on_machines_with_fast_clocks_expires_nothing() {
    let mut history = three_nodes();
    let client = history.cluster.client().await;
    client.create_topic(topic_with_idle("brief", Duration::from_secs(3_600))).await.unwrap();
    let read = ("brief", "read");
    commit(&client, read, client.send(read, "hello").await.unwrap()).await;
    let before = client.inspect(read).await.unwrap();
    history.back_up().await;
    history.cluster.restore(&history.archive, "").await;

    let start = |node| Running::start(&mut under_clock(history.cluster.command(node), "+400d"));
    let _nodes = Vec::from_iter(history.cluster.nodes().map(start));
    let client = history.cluster.client().await;
    let after = client.inspect(read).await.unwrap();
    assert_eq!((after.exists, after.active_at), (true, before.active_at));
    assert_eq!(read_all(&client, read).await.len(), 1);
    let born = client.send("new", "hello").await.unwrap().life;
    assert!(
        born > (now_millis() + 399 * 86_400_000) * 1_000,
        "its generation is not numbered by its own time"
    );
}

async fn restore_by(History { cluster, archive, .. }: &mut History, plan: &str) {
    cluster.kill_all();
    for node in cluster.nodes() {
        disk::wipe(&cluster.folder(node)).unwrap();
        restore_node(archive, plan, &cluster.address(node).to_string(), &cluster.folder(node)).await.ok();
    }
    cluster.start_all();
}

#[tokio::test(flavor = "multi_thread")]
async fn lives_and_fencing_tokens_rise_whatever_the_clock_of_the_machine_that_plans() {
    let mut history = three_nodes();
    let numbers = async |history: &History| {
        let client = history.cluster.client().await;
        let token = client.attach("chat").await.unwrap().token().0;
        (client.send("chat", "hello").await.unwrap().life, token)
    };
    history.back_up().await;
    for offset in ["-1h", "+30d", "+0"] {
        salvage_from_the_first(&mut history, "--ignore-backups").await;
        let (before, plan) = (numbers(&history).await, plan_under_clock(&history, offset).await);
        restore_by(&mut history, &plan).await;
        let after = numbers(&history).await;
        assert!(after.0 > before.0 && after.1 > before.1, "{offset}: {before:?}, and then {after:?}");
    }
}

/// Without its marks, the archive is just like a copy of its whole volume from before the first restore.
#[tokio::test(flavor = "multi_thread")]
async fn two_restores_by_one_plan_do_not_take_each_other_s_offsets_or_lives() {
    let mut history = History::begin();
    history.send(&["chat"], "kept").await;
    history.back_up().await;
    let (plan, mut runs) = (plan_under_clock(&history, "-1m").await, Vec::new());
    for _ in 0..2 {
        restore_by(&mut history, &plan).await;
        let mut files = disk::files(&history.archive).into_iter();
        fs::remove_file(files.find(|it| it.extension() == Some("node-1".as_ref())).unwrap()).unwrap();
        let client = history.cluster.client().await;
        let (end, born) = (client.send("chat", "a").await.unwrap(), client.send("new", "b").await.unwrap());
        runs.push((end, client.inspect("chat").await.unwrap().generation, born.life));
    }
    let (end, generation, life) = runs[0];
    assert!(runs[1].2 > life);
    let follow =
        Follow { start: Some(FollowStart::After(end)), generation: Some(generation), ..Follow::default() };
    assert_refused(history.cluster.client().await.follow("chat", follow).await, Code::NotHeld);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_from_a_lost_position_is_refused_and_one_from_a_kept_or_new_position_is_not() {
    let mut history = History::begin();
    history.send(&["chat"], "kept").await;
    history.back_up().await;
    history.send(&["chat"], "lost").await;
    let third = history.cluster.client().await.send("chat", "lost").await.unwrap();
    history.restore("").await;
    let client = history.cluster.client().await;
    assert_refused(client.read("chat", Start::From(third), 0).await, Code::NotHeld);
    let second = client.inspect("chat").await.unwrap().last.unwrap().next();
    assert!(client.read("chat", Start::From(second), 0).await.unwrap().messages.is_empty());

    history.send(&["chat"; 2], "new").await;
    assert_refused(client.read("chat", Start::From(third), 0).await, Code::NotHeld);
    assert_eq!(client.read("chat", Start::From(second), 0).await.unwrap().messages.len(), 2);
    let after_second =
        |generation| Follow { start: Some(FollowStart::After(second)), generation, ..Follow::default() };
    assert_refused(client.follow("chat", after_second(None)).await, Code::NotHeld);
    let vouched = client.follow("chat", after_second(Some(runnel_client::ANY_GENERATION))).await;
    assert_eq!(vouched.unwrap().messages.len(), 1);
    assert_eq!(history.run("tail chat --raw --last 1 --limit 1").await.ok(), "new\n");
    history.run(&format!("read chat --from {third}")).await.failed(3, "could skip");
    assert_eq!(history.run(&format!("read chat --raw --from {second}")).await.ok(), "new\nnew\n");
    let generation = &history.run("channel inspect chat --json").await.json()["generation"];
    assert_eq!(
        history.run(&format!("read chat --raw --from {third} --generation {generation}")).await.ok(),
        "new\n"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_that_has_waited_for_the_first_backup_asks_for_its_archive() {
    let (history, store) = (History::begin(), LyingStore::start().await);
    history.send(&["alice/1"], "a secret").await;
    let ((uploads, is_uploading), (may_go_on, gate)) = (mpsc::channel(), mpsc::channel::<()>());
    store.lie(move |request| {
        if request.method == "PUT" {
            _ = uploads.send(());
            _ = tokio::task::block_in_place(|| gate.recv());
        }
        None
    });
    let backup = history.begin_with(&store, "backup --json --to");
    is_uploading.recv_timeout(PATIENCE).unwrap();
    history.run("channel purge alice/ --force").await.ok();
    let erasure = history.cluster.begin("cluster erase");
    until("the erasure is ordered", async || history.cluster.description().await.erase_before != 0).await;
    drop(may_go_on);
    assert_eq!(
        backup.end().await.json()["channels"],
        0,
        "after a restart, the erasure would not have waited"
    );
    let ended = erasure.end().await;
    assert!(ended.status != Some(0) && ended.stderr.contains("--archive"), "{ended:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn without_conditional_writes_only_one_of_two_overlapping_restores_gets_the_node() {
    let (history, store) = (History::begin(), LyingStore::start().await);
    let run = async |words: &str| history.begin_with(&store, words).end().await;
    run("backup --to").await.ok();
    let plan = run("restore plan --as-copy --nodes a:1 --from").await.ok();
    let restore =
        async |data: &str| run(&format!("restore --plan {plan} --address a:1 --data {data} --from")).await;
    let mut late = Some(Lie::Late);
    store.lie(move |request| late.take_if(|_| request.method == "PUT"));
    assert_eq!(restore("slow").await.status, Some(1));
    restore("quick").await.ok();
    store.tell_the_truth();
    restore("slow").await.failed(1, "has restored a:1 before");
    assert_eq!(store.objects().keys().filter(|key| key.ends_with(".node-1")).count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_backup_of_which_the_cluster_has_not_heard_gets_no_manifest() {
    let (mut history, store) = (History::begin(), LyingStore::start().await);
    history.send(&["alice/1"], "a secret").await;
    let ((uploads, is_uploading), (may_go_on, gate)) = (mpsc::channel(), mpsc::channel::<()>());
    store.lie(move |request| {
        if request.method == "PUT" {
            _ = uploads.send(());
            _ = tokio::task::block_in_place(|| gate.recv());
        }
        None
    });
    let backup = history.begin_with(&store, "backup --wait 10s --to");
    is_uploading.recv_timeout(PATIENCE).unwrap();
    history.cluster.kill_all();
    drop(may_go_on);
    let ended = backup.end().await;
    assert!(ended.status != Some(0) && ended.stderr.contains("an erasure might pass"), "{ended:?}");
    assert!(!store.objects().keys().any(|key| key.ends_with("manifest")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_whose_claim_was_torn_can_be_run_again() {
    let history = History::begin();
    history.back_up().await;
    let unfinished = history.place.path().join("data/restoring");
    fs::create_dir_all(&unfinished).unwrap();
    fs::write(unfinished.join(".claim"), [0; 32]).unwrap();
    history.run("restore --as-copy --from archive --data data").await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bucket_without_tls_needs_none_of_the_system_s_authorities() {
    let (history, store) = (History::begin(), LyingStore::start().await);
    let empty = tempfile::tempdir().unwrap();
    let mut backup = runnel(&format!("backup --to {ARCHIVE} --servers {}", history.cluster.servers()));
    run(store.introduce_to(&mut backup).env("SSL_CERT_DIR", empty.path())).await.ok();
}
