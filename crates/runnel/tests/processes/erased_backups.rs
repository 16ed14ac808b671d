//! What `cluster erase --archive` records, and what restores and prunes make of that.

use std::fs;

use runnel_bench::cluster::disk;

use crate::harness::history::{History, flip_first_bit};

/// Gives the names of a backup that has `alice/1` and `bob`, and of the one that was then taken to erase the first.
async fn erase_alice() -> (History, String, String) {
    let history = History::begin();
    history.send(&["alice/1", "bob"], "hello").await;
    let first = history.back_up().await;
    history.run("channel purge alice/ --force").await.ok();
    history.run("cluster erase --archive archive --prefix alice/").await.ok();
    let erasure = history.run("backup verify archive --json").await.json()["backup"].as_str().unwrap().into();
    (history, first, erasure)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_or_missing_record_blocks_the_earlier_backups_until_the_names_are_given_again() {
    let (mut history, first, erasure) = erase_alice().await;
    let (record, older) =
        (history.archive.join("erasures").join(&erasure), format!("--undelete --backup {first}"));
    for is_missing in [false, true] {
        if is_missing {
            fs::remove_file(&record).unwrap()
        } else {
            flip_first_bit(&record)
        }
        assert_eq!(history.states().await, ["blocked", "complete"]);
        history.run(&format!("backup verify archive --backup {first}")).await.failed(1, "name-erased");
        history.cluster.plan_restore(&history.archive, &older).await.failed(1, "name-erased");
        history.cluster.plan_restore(&history.archive, "").await.ok();
        let name_at = async |backup: &str| {
            history.run(&format!("backup name-erased archive --backup {backup} --prefix alice/")).await
        };
        name_at(&first).await.failed(1, "taken for an erasure");
        name_at(&erasure).await.ok();
        history.restore(&older).await;
        assert_eq!(history.channels().await, ["bob"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_outlasts_its_own_backup_and_covers_none_that_takes_a_lost_number() {
    let (mut history, first, erasure) = erase_alice().await;
    let folder = |name: &str| history.archive.join("backups").join(name);
    let (first_folder, erasure_folder) = (folder(&first), folder(&erasure));
    fs::remove_dir_all(erasure_folder).unwrap();
    history.restore("").await;
    assert_eq!(history.channels().await, ["bob"]);

    fs::remove_dir_all(first_folder).unwrap();
    history.send(&["alice/2"], "she has come back").await;
    history.back_up().await;
    history.restore("").await;
    assert_eq!(history.channels().await, ["alice/2", "bob"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prune_removes_the_names_with_the_last_backup_that_has_them() {
    let (history, ..) = erase_alice().await;
    let has_name = || {
        let mut files = disk::files(&history.archive).into_iter();
        files.any(|file| memchr::memmem::find(&fs::read(file).unwrap(), b"alice").is_some())
    };
    history.run("backup prune archive --keep-last 2").await.ok();
    assert!(has_name());
    history.run("backup prune archive --keep-last 1").await.ok();
    assert!(!has_name());
    assert_eq!(history.states().await, ["complete"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_named_channel_that_lives_on_is_in_the_erasure_s_own_backup_and_in_no_earlier_one() {
    let mut history = History::begin();
    history.send(&["chat", "chat/1", "chatter"], "hello").await;
    let first = history.back_up().await;
    history.run("cluster erase --archive archive --channel chat").await.ok();
    history.run("cluster erase --archive archive --channel chatter --topic other").await.ok();
    history.restore("").await;
    assert_eq!(history.channels().await, ["chat", "chat/1", "chatter"]);
    history.restore(&format!("--undelete --backup {first}")).await;
    assert_eq!(history.channels().await, ["chatter"]);
}
