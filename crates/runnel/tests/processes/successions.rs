//! A restore names the cluster that it replaces, and is refused while the archive can't order the two.

use crate::harness::backups::back_up;
use crate::harness::disasters::{A, B, C, REFUSED, assert_superseded};
use crate::harness::history::{History, flip_first_bit};
use crate::harness::*;
use crate::lineages::{salvage_from_the_first, three_nodes};
use runnel_bench::cluster::disk;
use runnel_client::Code;

async fn replacing(history: &History) -> String {
    format!("--replace {:016x}", history.cluster.description().await.id)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_is_replaced_only_once_it_has_a_backup_or_a_number() {
    let mut history = History::begin();
    history.back_up().await;
    let original = replacing(&history).await;
    history.cluster.plan_restore(&history.archive, &original).await.ok();
    history.restore(&original).await;
    let restored = replacing(&history).await;
    history.cluster.kill_all();
    for flags in [&original, &restored] {
        history.cluster.plan_restore(&history.archive, flags).await.failed(1, "--above");
    }
    back_up(&history.archive, &history.cluster.folders()).await.ok();
    history.restore(&restored).await;

    let above = history.cluster.description().await.version + 100 * 86_400_000_000;
    history.restore(&format!("{} --above {above}", replacing(&history).await)).await;
    assert!(history.cluster.client().await.send("chat", "hello").await.unwrap().life > above);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_two_restores_from_different_archives_replaces_the_other() {
    let mut history = History::begin();
    let offsite = history.place.path().join("offsite");
    history.back_up().await;
    history.cluster.back_up(&offsite, "").await;
    history.restore(&replacing(&history).await).await;
    let (rival, flags) = (history.cluster.description().await.id, replacing(&history).await);
    history
        .cluster
        .plan_restore(&offsite, &flags)
        .await
        .failed(1, &format!("no backup of cluster {rival:016x}"));
    history.cluster.restore(&offsite, &format!("{flags} --above 0")).await;
    history.cluster.start_all();
    assert!(history.cluster.description().await.replaced_ids.contains(&rival));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_ends_when_another_cluster_has_taken_all_its_addresses() {
    let mut history = History::begin();
    history.back_up().await;
    let client = history.cluster.client().await;
    let mut hold = client.attach("held").await.unwrap();
    history.restore("--as-copy").await;
    assert_eq!(in_time("the hold ends", hold.next()).await.unwrap_err().code(), Code::WrongCluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_asks_for_the_archive_and_a_restore_needs_its_record() {
    let mut history = three_nodes();
    history.send(&["chat"], "hello").await;
    let (id, flags) = (history.cluster.description().await.id, replacing(&history).await);
    // No node hears of a backup of folders.
    history.cluster.kill_all();
    back_up(&history.archive, &history.cluster.folders()).await.ok();
    history.cluster.start_all();
    history.cluster.until_whole();
    history.cluster.kill(B).unwrap();
    history.cluster.kill(C).unwrap();
    let order = format!("cluster salvage --lost {B},{C} --accept-data-loss {id:016x}");
    let asked =
        async || Some(history.run(&order).await).filter(|it| !it.stderr.contains("nothing to salvage"));
    until_some("a salvage is needed", asked).await.failed(REFUSED, "--archive");
    history.run(&format!("{order} --archive absent")).await.failed(1, "nothing has been changed");

    let archive = format!("--archive {}", history.archive.display());
    salvage_from_the_first(&mut history, &archive).await;
    history.cluster.plan_restore(&history.archive, &flags).await.ok();
    flip_first_bit(disk::files(&history.archive.join("salvages")).iter().max().unwrap());
    history.cluster.plan_restore(&history.archive, &flags).await.failed(1, "since a salvage");
    history.back_up().await;
    history.cluster.plan_restore(&history.archive, &flags).await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_proves_the_archive_s_key_and_a_record_without_it_stops_no_restore() {
    let mut history = three_nodes();
    let key = history.place.path().join("key");
    std::fs::write(&key, "c3".repeat(32)).unwrap();
    let (id, key) = (history.cluster.description().await.id, format!("--key-file {}", key.display()));
    history.run(&format!("backup --to archive {key}")).await.ok();
    history.run("backup --to plain").await.ok();
    history.cluster.kill(B).unwrap();
    history.cluster.kill(C).unwrap();
    let order = format!("cluster salvage --lost {B},{C} --accept-data-loss {id:016x} --archive archive");
    let asked =
        async || Some(history.run(&order).await).filter(|it| !it.stderr.contains("nothing to salvage"));
    until_some("a salvage is needed", asked).await.failed(1, "is encrypted");

    let plain = history.place.path().join("plain");
    salvage_from_the_first(&mut history, &format!("--archive {}", plain.display())).await;
    disk::copy(&plain.join("salvages"), &history.archive.join("salvages")).unwrap();
    history.run(&format!("backup --to archive {key}")).await.ok();
    history.cluster.plan_restore(&history.archive, &format!("--replace {id:016x} {key}")).await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_hears_every_member_settles_a_salvage_that_was_never_ordered() {
    let mut history = three_nodes();
    history.back_up().await;
    let (before, flags) = (history.cluster.description().await, replacing(&history).await);
    let location = runnel_archive::Location { path: history.archive.clone(), key: None };
    let begin_salvage = move || runnel_archive::Archive::open(&location)?.record_salvage(&before, None);
    tokio::task::spawn_blocking(begin_salvage).await.unwrap().unwrap();
    history.cluster.kill(C).unwrap();
    history.back_up().await;
    history.cluster.plan_restore(&history.archive, &flags).await.failed(1, "since a salvage");
    history.cluster.start_node(C).unwrap();
    history.cluster.until_whole();
    let is_settled = async || {
        history.back_up().await;
        disk::files(&history.archive.join("salvages")).len() == 2
    };
    until("a backup has heard every member", is_settled).await;
    history.cluster.plan_restore(&history.archive, &flags).await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_is_restored_elsewhere_stops_the_machines_that_it_has_replaced() {
    let mut history = History::begin();
    history.back_up().await;
    let flags = replacing(&history).await;
    history.cluster.kill_all();
    let mut elsewhere = Cluster::start(1);
    elsewhere.restore(&history.archive, &flags).await;
    elsewhere.start_all();
    elsewhere.until_whole();
    assert_superseded(&history.cluster, A, &history.cluster.folder(A)).await;
}
