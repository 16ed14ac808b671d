//! Backups of a history that forks, by restores, salvages and folders that are put back.

use runnel_bench::cluster::disk;
use runnel_client::{NodeId, ShardId};

use crate::harness::disasters::{A, B, C, salvage_with};
use crate::harness::history::{History, flip_first_bit};
use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_after_folders_were_put_back_has_only_the_cluster_s_own_messages() {
    let mut history = History::begin();
    history.send(&["chat"], "before").await;
    history.copy_folders("copy");
    history.send(&["chat"], "undone").await;
    history.back_up().await;
    history.put_folders_back("copy");
    // The log must get beyond the undone one's end.
    send_numbers(&history.cluster.client().await, "chat", 2).await;
    history.send(&["other"; 40], "filler").await;
    let live = history.bodies("chat").await;
    history.back_up().await;
    history.restore("").await;
    assert_eq!(history.bodies("chat").await, live);
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_older_folders_nor_a_replaced_cluster_become_the_newest_backup() {
    let mut history = History::begin();
    history.send(&["alice/1", "order"], "placed").await;
    history.copy_folders("old");
    history.run("channel purge alice/ --force").await.ok();
    history.back_up().await;
    history.run("backup --to archive old-1").await.failed(1, "an older state");

    history.restore("").await;
    history.send(&["order"], "paid").await;
    history.back_up().await;
    history.put_folders_back("old");
    history.run("backup --to archive").await.failed(1, "a restore has replaced");
    assert_eq!(history.states().await, ["complete", "complete"]);
    history.run("backup prune archive --keep-last 1").await.ok();
    history.restore("").await;
    assert_eq!(history.bodies("order").await, ["placed", "paid"]);
}

/// Two of three nodes lose their disks.
pub async fn salvage_from_the_first(history: &mut History, flags: &str) {
    history.cluster.kill_all();
    for node in [B, C] {
        disk::wipe(&history.cluster.folder(node)).unwrap();
    }
    for node in [A, B, C] {
        history.cluster.start_node(node).unwrap();
    }
    salvage_with(&history.cluster, &[], flags).await;
}

pub fn three_nodes() -> History {
    History::of(Cluster::start_with(3, |options| {
        options.uses_join = true;
        options.serve_args = vec!["--shards=1".into()];
    }))
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_salvage_a_restore_has_what_was_lost_and_not_what_was_erased() {
    let mut history = three_nodes();
    history.send(&["alice/1", "kept"], "hello").await;
    history.send(&["later"], "the first node has this").await;
    let has_it = async || history.cluster.find_in_log(A, b"the first node has this").is_some();
    until("the first node has the messages", has_it).await;
    history.cluster.kill(A).unwrap();
    history.send(&["lost"], "hello").await;
    let whole = history.back_up().await;
    salvage_from_the_first(&mut history, "--ignore-backups").await;
    history.back_up().await;
    history.run("channel purge alice/ --force").await.ok();
    history.run("cluster erase --archive archive --prefix alice/").await.ok();
    history.restore(&format!("--backup {whole} --undelete")).await;
    assert_eq!(history.channels().await, ["kept", "later", "lost"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshots_of_different_moments_make_no_complete_backup() {
    let history = History::of(Cluster::start_sharded(5, 5, 0));
    let snapshot = |node: NodeId| {
        history.cluster.pause(node).unwrap();
        disk::copy(&history.cluster.folder(node), &history.place.path().join(node.to_string())).unwrap();
        history.cluster.resume(node).unwrap();
    };
    let client = history.cluster.client().await;
    let mut ledger = Ledger::new(&client, "job").await;
    (1..5).map(NodeId).for_each(snapshot);
    ledger.write(&client).await;
    let description = history.cluster.description().await;
    let shard = runnel_client::ShardId(description.shards_on(NodeId(5)).last().unwrap().id);
    let (name, body) = (names_in(&client, shard, "default", "last").next().unwrap(), random_body(100));
    send_numbers(&client, &name, 1).await;
    client.send(&name, body.clone()).await.unwrap();
    until("the last node has it", async || history.cluster.find_in_log(NodeId(5), &body).is_some()).await;
    snapshot(NodeId(5));
    history.run("backup --to archive 1 2 3 4 5").await.failed(1, "of different moments");
    assert_eq!(history.states().await, ["incomplete"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_has_no_topic_s_deletion_without_the_send_before_it() {
    let mut history = History::begin();
    let client = history.cluster.client().await;
    let tenants = Vec::from_iter((0..150).map(|number| format!("tenant-{number}")));
    for tenant in &tenants {
        client.create_topic(topic(tenant)).await.unwrap();
    }
    let mut backups = Vec::new();
    for round in tenants.chunks(50) {
        let merge = async {
            for tenant in round {
                client.send(tenant, "moved").await.unwrap();
                client.delete_topic(tenant).await.unwrap();
            }
        };
        backups.push(tokio::join!(history.back_up(), merge).0);
    }
    for backup in backups {
        history.restore(&format!("--as-copy --undelete --backup {backup}")).await;
        let (moved, cluster) = (history.channels().await, history.cluster.description().await);
        let lost = tenants.iter().find(|it| cluster.topic(it.as_bytes()).is_none() && !moved.contains(it));
        assert_eq!(lost, None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_suspension_for_ever_brings_no_deleted_channel_back() {
    let mut history = History::begin();
    history.send(&["chat", "other"], "a secret").await;
    history.run("channel suspend chat --for forever").await.ok();
    let monday = history.back_up().await;
    history.send(&["other"], "hello").await;
    history.back_up().await;
    let wednesday = history.back_up().await;
    history.restore(&format!("--backup {monday} --undelete")).await;
    history.run("channel delete chat --force").await.ok();
    history.run("cluster erase --archive archive --channel chat").await.ok();
    history.restore(&format!("--backup {wednesday} --undelete")).await;
    assert_eq!(history.channels().await, ["other"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn older_folders_do_not_become_the_newest_backup_behind_a_damaged_manifest() {
    let mut history = History::begin();
    history.send(&["alice/1"], "a secret").await;
    history.copy_folders("old");
    history.run("channel purge alice/ --force").await.ok();
    flip_first_bit(&history.file(&history.back_up().await, "manifest"));
    history.run("backup --to archive old-1").await.failed(1, "may have a later state");
    history.back_up().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_covers_a_first_send_that_only_one_of_all_folders_had() {
    let mut history = History::of(Cluster::start_sharded(3, 1, 0));
    history.send(&["gone", "kept"], "hello").await;
    let cluster = &mut history.cluster;
    cluster.until_whole();
    let client = cluster.client().await;
    client.send("kept", "acknowledged").await.unwrap();
    let deposed = cluster.leader(ShardId(1)).await;
    let others = cluster.others(deposed);
    others.into_iter().for_each(|node| cluster.pause(node).unwrap());
    let unconfirmed = client.with_deadline(QUIET).send("new", "the last entry");
    until("the leader has it", async || cluster.find_in_log(deposed, b"the last entry").is_some()).await;
    cluster.kill_all();
    unconfirmed.await.unwrap_err();
    drop(client);
    let folders = [deposed, others[0], others[1]].map(|node| cluster.folder(node));
    let said = backups::back_up(&history.archive, &folders).await.ok();
    let name = said.split_whitespace().nth(1).unwrap().to_owned();
    others.into_iter().for_each(|node| cluster.start_node(node).unwrap());
    others.into_iter().for_each(|node| cluster.vouch(node));
    cluster.client().await.send("other", "without the deposed leader").await.unwrap();
    cluster.start_node(deposed).unwrap();
    history.send(&["new"], "the last entry").await;
    history.run("channel delete new --force").await.ok();
    history.run("cluster erase --archive archive --channel new").await.ok();
    history.restore(&format!("--backup {name} --undelete")).await;
    assert_eq!(history.channels().await, ["gone", "kept"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_after_folders_were_put_back_removes_only_what_it_names() {
    let mut history = History::begin();
    history.send(&["deleted", "erased", "kept"], "hello").await;
    history.copy_folders("copy");
    history.send(&["lost"], "hello").await;
    let undone = history.back_up().await;
    history.put_folders_back("copy");
    for name in ["deleted", "erased"] {
        history.run(&format!("channel delete {name} --force")).await.ok();
    }
    history.run("cluster erase --archive archive --channel erased").await.ok();
    history.restore(&format!("--backup {undone} --undelete")).await;
    assert_eq!(history.channels().await, ["deleted", "kept", "lost"]);
}
