//! Real archives of earlier formats restore whole, and take further backups.
//!
//! `scripts/record-archives` wrote them, with their node's folder and its answers. That names a fixed port, so the nodes run in a
//! network namespace.

use std::fs;
use std::path::Path;

use runnel_bench::cluster::disk;
use serde_json::Value;

use crate::harness::history::flip_first_bit;
use crate::harness::isolation::isolated;
use crate::harness::lying_store::{ARCHIVE, Lie, LyingStore};
use crate::harness::program::{Ended, Running, run, runnel};
use crate::stored::{assert_says_the_same, unpack};

const FIXTURE: &str = "archives-6-a6452b6b";
const ERASURES: &str = "erasures-6-a6452b6b";

async fn command(root: &Path, words: &str) -> Ended {
    run(runnel(words).current_dir(root)).await
}

fn serve(root: &Path, data: &str) -> Running {
    Running::start(runnel(&format!("serve --listen 127.0.0.1:7400 --data {data}")).current_dir(root))
}

async fn assert_restores(root: &Path, flags: &str, answers: &str) {
    command(root, &format!("restore --data restored {flags}")).await.ok();
    let node = serve(root, "restored");
    let answers: Value = serde_json::from_slice(&fs::read(root.join(answers)).unwrap()).unwrap();
    let call = async |words: &str| {
        command(root, &format!("{words} --topic chat --json --deadline 50s")).await.json_lines()
    };
    for (channel, messages) in answers.as_object().unwrap() {
        assert_says_the_same(&call(&format!("read {channel}")).await.into(), messages);
    }
    assert_eq!(call("channel list").await.len(), 6, "the erased channel must stay away");
    drop(node);
    fs::remove_dir_all(root.join("restored")).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn archives_of_format_6_restore_whole_and_take_further_backups() {
    isolated(async |_| {
        let root = unpack(FIXTURE);
        let root = root.path();
        for (folder, key) in [("plain", ""), ("encrypted", "--key-file key")] {
            let archive = format!("{folder} {key}");
            let plan =
                fs::read_dir(root.join(folder).join("plans")).unwrap().next().unwrap().unwrap().file_name();
            assert_restores(root, &format!("--plan {} --from {archive}", plan.display()), "answers.json")
                .await;
            let listed = command(root, &format!("backup list --json {archive}")).await.json_lines();
            assert_eq!(
                Vec::from_iter(listed.iter().map(|it| &it["state"])),
                ["blocked", "blocked", "complete"]
            );
            restore_backup(root, &archive, 1).await.failed(1, "what was erased");
            name_erased(root, &archive, 2).await;
            let before_erasure =
                format!("--as-copy --undelete --backup {} --from {archive}", listed[1]["backup"]);
            assert_restores(root, &before_erasure, "answers.json").await;

            let node = serve(root, "data");
            command(root, &format!("cluster erase --prefix other/ --deadline 50s --archive {archive}"))
                .await
                .ok();
            drop(node);
            assert_restores(root, &before_erasure, "answers.json").await;
            command(root, &format!("backup prune --keep-last 1 {archive}")).await.ok();
            assert_restores(root, &format!("--as-copy --from {archive}"), "last-answers.json").await;
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn archives_of_format_7_restore_whole_and_take_further_backups() {
    isolated(async |_| assert_restores_and_grows("archives-7-34fe1255").await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn archives_of_format_8_restore_whole_and_take_further_backups() {
    isolated(async |_| assert_restores_and_grows("archives-8-388f9cfb").await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn archives_of_format_9_restore_whole_and_take_further_backups() {
    isolated(async |_| assert_restores_and_grows("archives-9-38686322").await).await;
}

async fn assert_restores_and_grows(fixture: &str) {
    let root = unpack(fixture);
    let root = root.path();
    assert_restores(root, "--as-copy --from gone-back", "last-answers.json").await;
    for archive in ["plain", "encrypted --key-file key"] {
        command(root, &format!("backup verify {archive}")).await.ok();
        assert_restores(root, &format!("--as-copy --from {archive}"), "answers.json").await;
        let node = serve(root, "data");
        command(root, &format!("backup --deadline 50s --to {archive}")).await.ok();
        drop(node);
        assert_restores(root, &format!("--as-copy --from {archive}"), "last-answers.json").await;
    }
}

/// The earlier release may have salvaged the cluster after any of its backups, and has left no record of that.
#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_format_7_is_replaced_only_with_a_number_or_a_backup_from_after_its_upgrade() {
    isolated(async |_| {
        for is_online in [true, false] {
            let root = unpack("archives-7-34fe1255");
            let root = root.path();
            command(root, "backup --to own data").await.ok();
            let id = listed(root, "own", "cluster").await.remove(0);
            let plan = async |flags: &str| {
                command(root, &format!("restore plan --replace {id} --nodes a:1 --from {flags}")).await
            };
            for archive in ["gone-back", "own"] {
                plan(archive).await.failed(1, "since its upgrade");
            }
            plan("gone-back --above 0").await.ok();

            let node = serve(root, "data");
            command(root, "channel list --topic chat --deadline 50s").await.ok();
            let _running = is_online.then_some(node);
            let source = if is_online { "--deadline 50s" } else { "data" };
            command(root, &format!("backup --to own {source}")).await.ok();
            let first = listed(root, "own", "backup").await.remove(0);
            plan(&format!("own --undelete --backup {first}")).await.ok();
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_takes_over_none_of_the_wrong_messages_that_one_of_format_6_may_have() {
    isolated(async |_| {
        let root = unpack(FIXTURE);
        command(root.path(), "backup --to gone-back data").await.ok();
        assert_restores(root.path(), "--as-copy --from gone-back", "last-answers.json").await;
    })
    .await;
}

async fn listed(root: &Path, archive: &str, field: &str) -> Vec<String> {
    let lines = command(root, &format!("backup list --json {archive}")).await.json_lines();
    lines.iter().map(|line| line[field].as_str().unwrap().into()).collect()
}

async fn restore_backup(root: &Path, archive: &str, place: usize) -> Ended {
    let name = &listed(root, archive, "backup").await[place];
    command(root, &format!("restore --as-copy --undelete --data restored --backup {name} --from {archive}"))
        .await
}

async fn name_erased(root: &Path, archive: &str, place: usize) {
    let name = &listed(root, archive, "backup").await[place];
    command(root, &format!("backup name-erased --backup {name} --prefix erased/ {archive}")).await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_of_format_7_is_undone_only_on_the_operator_s_word() {
    isolated(async |_| {
        let root = unpack("archives-7-34fe1255");
        let root = root.path();
        let names = listed(root, "plain", "backup").await;
        restore_backup(root, "plain", 1).await.failed(1, &names[2]);
        let flags = format!("--as-copy --undelete --backup {} --from plain", names[1]);
        command(root, &format!("restore --unerase --data unerased {flags}")).await.ok();
        let node = serve(root, "unerased");
        assert_eq!(command(root, "read erased/1 --topic chat --raw --deadline 50s").await.ok(), "a secret\n");
        drop(node);
        name_erased(root, "plain", 2).await;
        assert_restores(root, &flags, "answers.json").await;
    })
    .await;
}

/// The fixture's erasure was in a restored cluster, which did not descend from every earlier backup of the two archives.
async fn assert_erasure_holds_for_passed_over_backups(fixture: &str) {
    let root = unpack(fixture);
    let root = root.path();
    for (archive, erasure) in [("passed-over", 2), ("second", 1)] {
        let names = listed(root, archive, "backup").await;
        assert_eq!(listed(root, archive, "state").await, ["blocked", "blocked", "complete"][2 - erasure..]);
        for place in 0..erasure {
            restore_backup(root, archive, place).await.failed(1, "what was erased");
        }
        name_erased(root, archive, erasure).await;
        for name in names {
            let flags = format!("--as-copy --undelete --backup {name} --from {archive}");
            assert_restores(root, &flags, "answers.json").await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_of_format_6_holds_for_a_backup_that_a_restore_had_passed_over() {
    isolated(async |_| assert_erasure_holds_for_passed_over_backups(ERASURES).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_of_format_7_holds_for_a_backup_that_a_restore_had_passed_over() {
    isolated(async |_| assert_erasure_holds_for_passed_over_backups("erasures-7-34fe1255").await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_of_format_6_holds_in_a_second_archive_with_or_without_the_first_one_s_plans() {
    let root = unpack(ERASURES);
    let root = root.path();
    restore_backup(root, "second", 0).await.failed(1, "what was erased");
    disk::copy(&root.join("passed-over/plans"), &root.join("second/plans")).unwrap();
    restore_backup(root, "second", 0).await.failed(1, "what was erased");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outdated_backup_is_never_restored_without_the_erasure_before_it() {
    let (root, store) = (unpack(ERASURES), LyingStore::start().await);
    let (root, folder) = (root.path(), root.path().join("outdated"));
    let names = listed(root, "outdated", "backup").await;
    assert_eq!(listed(root, "outdated", "state").await[3], "outdated");
    let [erasure, outdated] = [1, 3].map(|place| format!("backups/{}/manifest", names[place]));
    for deletions in 0..5 {
        upload(&folder, &store);
        let mut allowed = 0..deletions;
        store.lie(move |it| (it.method == "POST" && allowed.next().is_none()).then_some(Lie::Status(403)));
        let mut prune = runnel(&format!("backup prune --keep-last 1 {ARCHIVE}"));
        assert_eq!(run(store.introduce_to(&mut prune)).await.status, Some(1));
        let has = |file: &str| store.objects().contains_key(&format!("archive/{file}"));
        assert!(has(&erasure) || !has(&outdated), "after {deletions} deletions");
    }
    flip_first_bit(&folder.join(erasure));
    restore_backup(root, "outdated", 3).await.failed(1, "is damaged");
}

fn upload(archive: &Path, store: &LyingStore) {
    for file in disk::files(archive) {
        let key = format!("archive/{}", file.strip_prefix(archive).unwrap().display());
        store.objects().insert(key, fs::read(file).unwrap());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outdated_backup_does_not_pass_for_the_newest_while_those_before_it_are_unreadable() {
    let (root, store) = (unpack(ERASURES), LyingStore::start().await);
    upload(&root.path().join("outdated"), &store);
    store.objects().retain(|key, _| !key.contains("/000005-"));
    store.lie(|it| (it.key.contains("/000002-") || it.key.contains("/000003-")).then_some(Lie::Status(403)));
    for words in ["restore --as-copy --data restored --from", "backup prune --keep-last 1"] {
        let mut command = runnel(&format!("{words} {ARCHIVE}"));
        run(store.introduce_to(&mut command).current_dir(&root)).await.failed(1, "manifest");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outdated_backup_does_not_pass_for_the_newest_if_the_erasure_before_it_is_damaged() {
    let root = unpack(ERASURES);
    let (root, backups) = (root.path(), root.path().join("outdated/backups"));
    let names = listed(root, "outdated", "backup").await;
    for place in [2, 4] {
        fs::remove_dir_all(backups.join(&names[place])).unwrap();
    }
    flip_first_bit(&backups.join(&names[1]).join("manifest"));
    command(root, "restore --as-copy --data restored --from outdated").await.failed(1, "is damaged");
    restore_backup(root, "outdated", 2).await.failed(1, "is damaged");
    command(root, "backup prune outdated --keep-last 1").await;
    assert_eq!(listed(root, "outdated", "state").await, ["blocked", "damaged", "outdated"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unreadable_manifest_of_format_6_stops_no_command_on_later_backups() {
    let (root, store) = (unpack(FIXTURE), LyingStore::start().await);
    upload(&root.path().join("plain"), &store);
    store.lie(|it| (it.key.contains("/000001-") && it.key.ends_with("manifest")).then_some(Lie::Status(403)));
    for words in
        ["backup list", "backup verify", "restore --as-copy --data restored --from", "backup data --to"]
    {
        let mut command = runnel(&format!("{words} {ARCHIVE}"));
        run(store.introduce_to(&mut command).current_dir(&root)).await.ok();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_backup_leaves_what_an_earlier_release_sees_and_an_erasure_what_it_refuses() {
    isolated(async |_| {
        let root = unpack(FIXTURE);
        let root = root.path();
        let (_node, guard) = (serve(root, "data"), root.join("plain/plans/0000000000000000"));
        let taken = command(root, "backup --json --deadline 50s --to plain").await.json();
        let (three_parts, _) = taken["backup"].as_str().unwrap().rsplit_once('-').unwrap();
        assert!(root.join("plain/backups").join(three_parts).join("later-release").exists());
        assert!(!guard.exists());
        command(root, "cluster erase --prefix other/ --archive plain").await.ok();
        assert_eq!(fs::read(guard).unwrap()[8..12], 8u32.to_le_bytes());
        assert_eq!(command(root, "backup list --json plain").await.json_lines().len(), 5);
        command(root, "backup verify plain").await.ok();
    })
    .await;
}
