//! Backups of a history that forks, by restores, salvages and folders that are put back.

use runnel_bench::cluster::disk;
use runnel_client::{NodeId, ShardId, Start};

use crate::harness::disasters::{A, B, C, salvage};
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
async fn a_channel_that_was_lost_by_going_back_is_not_taken_for_deleted() {
    let mut history = History::begin();
    history.send(&["deleted", "kept"], "hello").await;
    history.copy_folders("copy");
    history.send(&["lost"], "hello").await;
    let undone = history.back_up().await;
    history.put_folders_back("copy");
    // This channel gets the lost one's life, and leaves no trace.
    history.send(&["brief"; 40], "hello").await;
    for name in ["brief", "deleted"] {
        history.run(&format!("channel delete {name} --force")).await.ok();
    }
    history.run("cluster erase --archive archive").await.failed(1, &undone);
    history.restore(&format!("--backup {undone} --undelete")).await;
    assert_eq!(history.channels().await, ["kept", "lost"]);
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

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_covers_a_backup_that_a_restore_has_passed_over_or_names_it() {
    let mut history = History::begin();
    history.send(&["alice/1", "bob/1"], "hello").await;
    let (monday, tuesday) = (history.back_up().await, history.back_up().await);
    history.send(&["alice/2"], "hello").await;
    let wednesday = history.back_up().await;
    history.restore(&format!("--backup {monday}")).await;
    history.run("channel purge alice/ --force").await.ok();
    let erased = history.run("cluster erase --archive archive").await.failed(1, &wednesday);
    assert!(!erased.stderr.contains(&tuesday), "{erased:?}");

    history.run("backup prune archive --keep-last 3").await.ok();
    history.restore(&format!("--backup {tuesday} --undelete")).await;
    assert_eq!(history.channels().await, ["bob/1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_death_of_a_channel_s_earlier_state_says_nothing_of_its_later_messages() {
    let mut history = History::begin();
    history.send(&["chat"], "earlier").await;
    let monday = history.back_up().await;
    history.send(&["chat"], "later").await;
    let tuesday = history.back_up().await;
    history.restore(&format!("--backup {monday}")).await;
    // The archive can't tell this from an expiry.
    history.run("channel delete chat --force").await.ok();
    history.run("cluster erase --archive archive").await.failed(1, &tuesday);
    history.restore(&format!("--backup {tuesday}")).await;
    assert_eq!(history.bodies("chat").await, ["earlier", "later"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_death_of_a_channel_says_nothing_of_a_backup_in_which_it_has_since_been_suspended() {
    let mut history = History::begin();
    history.send(&["chat"], "hello").await;
    let monday = history.back_up().await;
    history.run("channel suspend chat --for 1d").await.ok();
    let tuesday = history.back_up().await;
    history.restore(&format!("--backup {monday}")).await;
    // The archive can't tell this from an expiry.
    history.run("channel delete chat --force").await.ok();
    history.run("cluster erase --archive archive").await.failed(1, &tuesday);
    history.restore(&format!("--backup {tuesday}")).await;
    assert_eq!(history.bodies("chat").await, ["hello"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_suspension_that_has_ended_brings_no_deleted_channel_back() {
    let mut history = History::begin();
    history.send(&["chat"], "hello").await;
    history.run("channel suspend chat --for 1s").await.ok();
    let client = history.cluster.client().await;
    let end = client.inspect("chat").await.unwrap().groups[0].paused.unwrap_or_default().suspended_until;
    let is_past = async || {
        client.send("clock", "tick").await.unwrap();
        client.read("clock", Start::Last(1), 0).await.unwrap().messages[0].time > end
    };
    until("the log has passed the suspension's end", is_past).await;
    let monday = history.back_up().await;
    history.send(&["clock"], "tick").await;
    let tuesday = history.back_up().await;
    history.restore(&format!("--backup {monday}")).await;
    history.run("channel delete chat --force").await.ok();
    history.back_up().await;
    history.restore(&format!("--backup {tuesday}")).await;
    assert_eq!(history.channels().await, ["clock"]);
}

/// The channel `lost` is backed up by `command` in a run that is then undone. The next run leaves no channel that shows it.
async fn go_back_without_a_trace(command: &str) -> (History, String) {
    let mut history = History::begin();
    history.send(&["kept"], "hello").await;
    history.copy_folders("copy");
    history.send(&["lost"], "hello").await;
    if command.contains("undone-1") {
        history.copy_folders("undone");
    }
    let undone = history.run(command).await.json()["backup"].as_str().unwrap().to_owned();
    history.put_folders_back("copy");
    history.send(&["brief"; 40], "hello").await;
    history.run("channel delete brief --force").await.ok();
    (history, undone)
}

#[tokio::test(flavor = "multi_thread")]
async fn going_back_is_seen_with_two_archives_after_a_backup_of_folders_and_after_many_elections() {
    for (source, restarts) in [("", 0), ("undone-1", 0), ("", 34)] {
        let (mut history, undone) =
            go_back_without_a_trace(&format!("backup --json --to archive {source}")).await;
        for _ in 0..restarts {
            history.cluster.restart(A).unwrap();
            history.send(&["kept"], "again").await;
        }
        history.run("backup --to other").await.ok();
        history.back_up().await;
        history.restore(&format!("--backup {undone}")).await;
        assert_eq!(history.channels().await, ["kept", "lost"], "{source:?}, {restarts} restarts");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn going_back_is_not_hidden_by_a_last_backup_that_can_t_be_compared() {
    let (mut history, undone) = go_back_without_a_trace("backup --json --to archive undone-1").await;
    let (records, aside) = (history.file(&undone, ".records"), history.place.path().join("aside"));
    std::fs::rename(&records, &aside).unwrap();
    history.back_up().await;
    std::fs::rename(&aside, &records).unwrap();
    history.restore(&format!("--backup {undone}")).await;
    assert_eq!(history.channels().await, ["kept", "lost"]);
}

/// Two of three nodes lose their disks.
pub async fn salvage_from_the_first(history: &mut History) {
    history.cluster.kill_all();
    for node in [B, C] {
        disk::wipe(&history.cluster.folder(node)).unwrap();
    }
    for node in [A, B, C] {
        history.cluster.start_node(node).unwrap();
    }
    salvage(&history.cluster, &[]).await;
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
    salvage_from_the_first(&mut history).await;
    history.back_up().await;
    history.run("channel purge alice/ --force").await.ok();
    history.back_up().await;
    history.restore(&format!("--as-copy --backup {whole}")).await;
    assert_eq!(history.channels().await, ["kept", "later", "lost"]);

    history.restore("").await;
    history.run("cluster erase --archive archive").await.failed(1, &whole);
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
        history.restore(&format!("--as-copy --backup {backup}")).await;
        let (moved, cluster) = (history.channels().await, history.cluster.description().await);
        let lost = tenants.iter().find(|it| cluster.topic(it.as_bytes()).is_none() && !moved.contains(it));
        assert_eq!(lost, None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_suspension_from_before_the_branches_parted_brings_no_deleted_channel_back() {
    delete_after_an_old_suspension("1d").await;
}

/// This bug is open, and is among the known issues.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the erasure does not cover the backup")]
async fn an_old_suspension_for_ever_brings_no_deleted_channel_back() {
    delete_after_an_old_suspension("forever").await;
}

async fn delete_after_an_old_suspension(span: &str) {
    let mut history = History::begin();
    history.send(&["chat", "other"], "a secret").await;
    history.run(&format!("channel suspend chat --for {span}")).await.ok();
    let monday = history.back_up().await;
    history.send(&["other"], "hello").await;
    history.back_up().await;
    let wednesday = history.back_up().await;
    history.restore(&format!("--backup {monday}")).await;
    history.run("channel delete chat --force").await.ok();
    let erased = history.run("cluster erase --archive archive").await;
    assert!(!erased.stderr.contains(&wednesday), "the erasure does not cover the backup: {erased:?}");
    erased.ok();
    history.restore(&format!("--backup {wednesday} --undelete")).await;
    assert_eq!(history.channels().await, ["other"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_suspension_with_the_same_end_does_not_pass_for_the_first() {
    for end in ["--for forever", "--until 2100-01-01T00:00:00Z"] {
        let mut history = History::begin();
        history.send(&["chat"], "hello").await;
        history.run(&format!("channel suspend chat {end}")).await.ok();
        history.back_up().await;
        history.run("channel resume chat").await.ok();
        history.send(&["other"], "shows how much the branches share").await;
        history.copy_folders("copy");
        history.run(&format!("channel suspend chat {end}")).await.ok();
        let second = history.back_up().await;
        history.put_folders_back("copy");
        // The archive can't tell this from an expiry.
        history.run("channel delete chat --force").await.ok();
        history.back_up().await;
        history.restore(&format!("--backup {second}")).await;
        assert_eq!(history.channels().await, ["chat", "other"], "{end}");
    }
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
async fn nodes_that_go_on_without_a_backup_s_uncommitted_entries_have_lost_nothing() {
    let mut history = History::of(Cluster::start_sharded(3, 1, 0));
    history.send(&["kept", "gone/1", "gone/2"], "hello").await;
    let cluster = &mut history.cluster;
    cluster.until_whole();
    let client = cluster.client().await;
    client.send("gone/1", "acknowledged").await.unwrap();
    let deposed = cluster.leader(ShardId(1)).await;
    let others = cluster.others(deposed);
    others.into_iter().for_each(|node| cluster.pause(node).unwrap());
    let unconfirmed = client.with_deadline(QUIET).send("gone/1", "uncommitted");
    until("the leader has it", async || cluster.find_in_log(deposed, b"uncommitted").is_some()).await;
    cluster.kill_all();
    unconfirmed.await.unwrap_err();
    drop(client);
    let said = backups::back_up(&history.archive, &cluster.folders()).await.ok();
    others.into_iter().for_each(|node| cluster.start_node(node).unwrap());
    others.into_iter().for_each(|node| cluster.vouch(node));
    cluster.client().await.send("kept", "without the deposed leader").await.unwrap();
    cluster.start_node(deposed).unwrap();
    history.run("channel purge gone/ --force").await.ok();
    history.run("cluster erase --archive archive").await.ok();
    history.restore(&format!("--undelete --backup {}", said.split_whitespace().nth(1).unwrap())).await;
    assert_eq!(history.channels().await, ["kept"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_loss_of_a_backup_s_last_entries_is_not_taken_for_a_deletion() {
    // For all that two folders show, the third node has acknowledged the send, and is then put back.
    let (mut history, name) = drop_a_first_send(2).await;
    history.run("channel delete gone --force").await.ok();
    history.run("cluster erase --archive archive").await.failed(1, &name);
    history.restore(&format!("--backup {name}")).await;
    assert_eq!(history.channels().await, ["kept", "new"]);
}

/// This bug is open, and is among the known issues.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the erasure does not cover the backup")]
async fn an_erasure_covers_a_first_send_that_only_one_of_all_folders_had() {
    let (history, name) = drop_a_first_send(3).await;
    history.send(&["new"], "the last entry").await;
    history.run("channel delete new --force").await.ok();
    let erased = history.run("cluster erase --archive archive").await;
    assert!(!erased.stderr.contains(&name), "the erasure does not cover the backup: {erased:?}");
}

/// Backs up so many folders, of which one has the first send to `new`, and goes on without that. Gives the backup's name.
async fn drop_a_first_send(given: usize) -> (History, String) {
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
    let said = backups::back_up(&history.archive, &folders[..given]).await.ok();
    let name = said.split_whitespace().nth(1).unwrap().to_owned();
    others.into_iter().for_each(|node| cluster.start_node(node).unwrap());
    others.into_iter().for_each(|node| cluster.vouch(node));
    cluster.client().await.send("other", "without the deposed leader").await.unwrap();
    cluster.start_node(deposed).unwrap();
    (history, name)
}
