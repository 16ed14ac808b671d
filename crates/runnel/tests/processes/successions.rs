//! A restore names the cluster that it replaces, and is refused while the archive can't order the two.

use std::net::SocketAddr;

use crate::harness::backups::{NAMED_ID, back_up};
use crate::harness::disasters::{A, B, C, REFUSED, assert_superseded};
use crate::harness::history::{History, flip_first_bit};
use crate::harness::program::{Running, runnel};
use crate::harness::*;
use crate::lineages::{salvage_from_the_first, three_nodes};
use runnel_bench::cluster::{disk, free_addresses};
use runnel_client::Code;

async fn replacing(history: &History) -> String {
    format!("--replace {:016x}", history.cluster.description().await.id)
}

/// Restores a single node into the folder `elsewhere`, and gives its address. A second [`Cluster`] could wait for its turn for good.
async fn restore_elsewhere(history: &History, flags: &str) -> SocketAddr {
    let address = free_addresses(1).unwrap()[0];
    history.run(&format!("restore {flags} --from archive --data elsewhere --address {address}")).await.ok();
    address
}

async fn serve_elsewhere(history: &History, address: SocketAddr) -> Running {
    let mut command = runnel(&format!("serve --data elsewhere --listen {address}"));
    let node = Running::start(command.current_dir(&history.place));
    let send = format!("send chat hello --servers {address}");
    until("the restored node serves", async || history.run(&send).await.status == Some(0)).await;
    node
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
    let address = restore_elsewhere(&history, &flags).await;
    let _elsewhere = serve_elsewhere(&history, address).await;
    assert_superseded(&history.cluster, A, &history.cluster.folder(A)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_restore_goes_on_calling_the_machines_that_the_first_has_replaced() {
    let mut history = History::begin();
    history.back_up().await;
    let flags = replacing(&history).await;
    history.cluster.kill_all();
    restore_elsewhere(&history, &flags).await;
    let folder = history.place.path().join("elsewhere");
    let identity = runnel_store::Folder::lock(&folder).unwrap().identity().unwrap().unwrap();
    std::fs::remove_dir_all(folder).unwrap();

    let flags = format!("--replace {:016x} --above 0", identity.cluster.unwrap().id);
    let address = restore_elsewhere(&history, &flags).await;
    let _elsewhere = serve_elsewhere(&history, address).await;
    assert_superseded(&history.cluster, A, &history.cluster.folder(A)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_calls_only_the_cluster_that_was_named() {
    let production = History::begin();
    production.back_up().await;
    let address = restore_elsewhere(&production, &format!("--replace {NAMED_ID:016x} --above 0")).await;
    let folder = runnel_store::Folder::lock(production.place.path().join("elsewhere")).unwrap();
    let mut identity = folder.identity().unwrap().unwrap();
    assert_eq!(identity.replaced_addresses, [""; 0]);

    // The named cluster's address may have gone to production since.
    identity.replaced_addresses = vec![production.cluster.servers()];
    folder.save_identity(&identity).unwrap();
    drop(folder);
    let _staging = serve_elsewhere(&production, address).await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert!(!production.cluster.folder(A).join("superseded").exists());
    production.send(&["chat"], "hello").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_s_record_that_cannot_be_read_stops_no_backup() {
    let history = History::begin();
    history.back_up().await;
    let (cluster, folder) = (history.cluster.description().await, history.archive.join("salvages"));
    std::fs::create_dir(&folder).unwrap();
    for epoch in [cluster.epoch, cluster.epoch + 1] {
        // Not even root can open a link to itself.
        let record = folder.join(format!("{:016x}-{epoch:016x}-0", cluster.id));
        std::os::unix::fs::symlink(&record, &record).unwrap();
    }
    history.back_up().await;
}
