//! What a restore asks of its operator, and what it keeps.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use runnel_bench::cluster::disk;
use rustix::process::Signal;

use crate::harness::history::History;
use crate::harness::program::{Running, runnel};
use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_replaces_a_cluster_only_when_asked_to_and_says_so() {
    let history = History::begin();
    history.back_up().await;
    for words in ["restore --data restored", "restore plan --nodes a:1"] {
        history.run(&format!("{words} --from archive")).await.failed(1, "--replace");
    }
    assert!(!history.archive.join("plans").exists());
    let restored = history.run("restore --replace --data restored --from archive").await;
    let (id, nodes) = (history.cluster.description().await.id, history.cluster.servers());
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
    history.run("cluster erase --archive archive").await.ok();
    restore("b", "archive").await.failed(1, "what was erased");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_plan_of_a_part_goes_with_its_backup_since_its_prefix_may_be_a_name() {
    let history = History::begin();
    history.back_up().await;
    history.run("restore --prefix alice/ --data part --from archive").await.ok();
    let replacing = history.run("restore plan --replace --nodes a:1 --from archive").await.ok();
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
