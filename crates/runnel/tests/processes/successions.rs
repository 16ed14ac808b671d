//! A restore names the cluster that it replaces, and is refused while the archive can't order the two.

use crate::harness::backups::back_up;
use crate::harness::disasters::{B, C, REFUSED};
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
