//! `runnel backup` and `runnel restore`, as `docs/operate/disasters.md` describes them.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, TryFutureExt};
use runnel_bench::cluster::disk;
use runnel_client::{Code, NodeId, Start};
use tempfile::{TempDir, tempdir};

use crate::harness::backups::{NAMED_ID, REPLACE};
use crate::harness::backups::{back_up, restore_node};
use crate::harness::program::{Ended, Running, run, runnel};
use crate::harness::*;

/// A cluster whose nodes were killed the moment that its ledger's last write had been acknowledged.
async fn killed_after_writing(mut cluster: Cluster) -> (Cluster, Ledger) {
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "saved").await;
    ledger.write(&client).await;
    cluster.kill_all();
    (cluster, ledger)
}

/// The archive of a single node that has gone since.
async fn archive_of_one_node() -> (TempDir, Ledger) {
    let ((cluster, ledger), archive) = (killed_after_writing(Cluster::start(1)).await, tempdir().unwrap());
    back_up(archive.path(), &cluster.folders()).await.ok();
    (archive, ledger)
}

async fn restore_and_verify(cluster: &mut Cluster, archive: &Path, ledger: &Ledger) {
    cluster.restore(archive, "").await;
    cluster.start_all();
    ledger.verify(&cluster.client().await).await;
}

async fn restore_one_node(archive: &Path, data: &Path, flags: &str) -> Ended {
    run(runnel(&format!("restore {REPLACE} {flags} --from")).arg(archive).arg("--data").arg(data)).await
}

/// All that anybody can tell of a folder's files.
fn fingerprint(folder: &Path) -> Vec<(PathBuf, u32, SystemTime, Vec<u8>)> {
    let describe = |file: PathBuf| {
        let (metadata, bytes) = (file.metadata().unwrap(), fs::read(&file).unwrap());
        (file, metadata.mode(), metadata.modified().unwrap(), bytes)
    };
    disk::files(folder).into_iter().map(describe).collect()
}

fn flip(file: &Path, offset: u64) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(file).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_nodes_folders_are_left_unchanged_and_restore_on_one_two_three_or_five_nodes() {
    let archive = tempdir().unwrap();
    let (cluster, ledger) = killed_after_writing(Cluster::start(3)).await;
    let before = fingerprint(cluster.root());
    let taken = back_up(archive.path(), &cluster.folders()).await;
    assert_eq!(taken.stderr, "");
    assert!(taken.ok().contains("16 channels and 80 messages in 4 shards"));
    let (marks, after): (Vec<_>, Vec<_>) = fingerprint(cluster.root())
        .into_iter()
        .partition(|it| it.0.to_string_lossy().contains("/.backed-up-"));
    assert!(before == after, "the backup has changed its sources");
    assert_eq!(Vec::from_iter(marks.iter().map(|it| it.3.len())), [0; 3]);
    drop(cluster);

    for nodes in [1, 2, 3, 5] {
        restore_and_verify(&mut Cluster::start(nodes), archive.path(), &ledger).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_folder_that_was_backed_up_has_every_later_erasure_ask_for_the_archive() {
    let archive = tempdir().unwrap();
    let (mut cluster, _) = killed_after_writing(Cluster::start(3)).await;
    let taken = back_up(archive.path(), &cluster.folders()[2..]).await;
    assert!(taken.stdout.contains("If they are copies or snapshots"), "{}", taken.stdout);
    cluster.start_all();
    cluster.run("cluster erase").await.failed(1, "--archive");
    cluster.run("cluster erase --ignore-backups").await.ok();

    // The cluster has its own note now.
    cluster.kill_all();
    let files = disk::files(cluster.root());
    fs::remove_file(files.iter().find(|it| it.to_string_lossy().contains("/.backed-up-")).unwrap()).unwrap();
    cluster.start_all();
    cluster.run("cluster erase").await.failed(1, "--archive");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_snapshots_has_every_later_erasure_of_their_running_cluster_ask_for_the_archive() {
    let place = tempdir().unwrap();
    let (mut cluster, _) = killed_after_writing(Cluster::start(1)).await;
    let snapshot = place.path().join("snapshot");
    disk::copy(&cluster.folder(NodeId(1)), &snapshot).unwrap();
    cluster.start_all();
    cluster.client().await.describe().await.unwrap();

    // Another cluster is neither told nor taken for the snapshot's.
    let other = Cluster::start(1);
    other.client().await.describe().await.unwrap();
    let taken = other.run(&format!("backup --to {0}/first {0}/snapshot", place.path().display())).await.ok();
    assert!(taken.contains("could not be told"), "{taken}");
    other.run("cluster erase").await.ok();
    assert_eq!(cluster.description().await.backed_up_at, 0);

    // The nodes' addresses are in the snapshot.
    let (snapshots, second) = ([snapshot], place.path().join("second"));
    // A busy machine can make the cluster miss the command's short deadline.
    let is_told = async || !back_up(&second, &snapshots).await.ok().contains("could not be told");
    until("the cluster has been told", is_told).await;
    cluster.run("cluster erase").await.failed(1, "--archive");

    cluster.run("cluster erase --ignore-backups").await.ok();
    let is_refused = async || back_up(&second, &snapshots).await.stderr.contains("--unerase");
    until("a snapshot from before an erasure is refused", is_refused).await;
    run(runnel("backup --unerase --to").arg(&second).args(&snapshots)).await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn every_restored_replica_is_whole_and_the_cluster_goes_on_with_its_topics_and_backups() {
    let (cluster, archive) = (Cluster::start(3), tempdir().unwrap());
    let client = cluster.client().await;
    client.create_topic(topic_with_idle("answers", Duration::from_secs(86_400))).await.unwrap();
    // Enough for several extents, and for runs in the index.
    let bodies = Vec::from_iter((0..70).map(|_| random_body(50_000)));
    let sent = bodies.iter().map(|body| client.send(("answers", "long"), body.clone()));
    let sent = try_join_all(sent).await.unwrap();
    let (before, messages) = (cluster.description().await, read_all(&client, ("answers", "long")).await);
    let (mut cluster, mut ledger) = killed_after_writing(cluster).await;
    back_up(archive.path(), &cluster.folders()).await.ok();

    restore_and_verify(&mut cluster, archive.path(), &ledger).await;
    let (client, after) = (cluster.client().await, cluster.description().await);
    assert_ne!(after.id, before.id);
    assert_eq!((&after.topics, &after.replaced_ids[..]), (&before.topics, &[NAMED_ID, before.id][..]));
    for node in cluster.nodes() {
        cluster.led_by(node, async || ledger.verify(&client).await).await;
    }
    assert_eq!(read_all(&client, ("answers", "long")).await, messages);
    take(&mut client.attach(("answers", "long")).await.unwrap(), &sent).await;
    client.create_topic(topic("later")).await.unwrap();
    assert!(client.send(("later", "new"), "x").await.unwrap().life > after.version);

    ledger.write(&client).await;
    cluster.kill_all();
    back_up(archive.path(), &cluster.folders()).await.ok();
    restore_and_verify(&mut cluster, archive.path(), &ledger).await;
    let replaced = cluster.description().await.replaced_ids;
    assert!(replaced.contains(&before.id) && replaced.contains(&after.id));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_takes_each_shard_s_newest_replica_and_says_when_it_may_be_behind() {
    let (mut cluster, archive) = (Cluster::start(3), tempdir().unwrap());
    cluster.kill(NodeId(1)).unwrap();
    let (mut cluster, ledger) = killed_after_writing(cluster).await;
    let [behind, current, _] = cluster.folders().try_into().unwrap();

    let alone = back_up(archive.path(), std::slice::from_ref(&behind)).await;
    assert!(alone.stderr.contains("all shards. They may be behind"), "{alone:?}");
    assert!(alone.failed(1, "is incomplete").stdout.contains("0 messages"));
    cluster.plan_restore(archive.path(), "").await.failed(1, "may be behind");
    let twice = back_up(archive.path(), &[behind.clone(), behind.clone()]).await;
    assert!(twice.stderr.contains("may be behind"), "one replica was counted twice");

    for folders in [[behind.clone(), current.clone()], [current, behind]] {
        let majority = back_up(archive.path(), &folders).await;
        assert_eq!(majority.stderr, "");
        assert!(majority.ok().contains("80 messages"));
    }
    restore_and_verify(&mut cluster, archive.path(), &ledger).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_copy_of_a_folder_does_not_make_a_majority_with_a_node_that_has_seen_it_go_on() {
    let ((mut cluster, _), archive) = (killed_after_writing(Cluster::start(3)).await, tempdir().unwrap());
    let earlier = crate::harness::disasters::copy_folder(&cluster, NodeId(1));
    cluster.start_all();
    cluster.kill(NodeId(3)).unwrap();
    cluster.client().await.send("later", "than the copy").await.unwrap();
    cluster.kill_all();
    back_up(archive.path(), &[earlier, cluster.folder(NodeId(2))]).await.failed(1, "may be behind");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_folders_of_joined_and_removed_nodes_back_up_a_cluster_that_was_killed_under_load() {
    let (mut cluster, archive) =
        (Cluster::start_with(3, |options| options.uses_join = true), tempdir().unwrap());
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "saved").await;
    ledger.write(&client).await;
    let early = cluster.root().join("early");
    cluster.pause(NodeId(1)).unwrap();
    disk::copy(&cluster.folder(NodeId(1)), &early).unwrap();
    cluster.resume(NodeId(1)).unwrap();
    let removed = cluster.folder(NodeId(1));
    cluster.join().await;
    cluster.run("node drain 1").await.ok();
    until("the node is removed", async || cluster.run("node remove 1").await.status == Some(0)).await;
    cluster.until_stopped_as_removed(NodeId(1)).await;
    ledger.write(&client).await;

    let (sender, (acknowledge, acknowledged)) = (client.clone(), std::sync::mpsc::channel());
    let send = move |number: u64| {
        sender.send(format!("busy-{}", number % 7), number.to_string()).map_ok(move |at| (number, at))
    };
    let sending = tokio::spawn(async move {
        let mut sent = futures_util::stream::iter(0..).map(send).buffered(64);
        while let Some(Ok(sent)) = sent.next().await {
            acknowledge.send(sent).unwrap();
        }
    });
    let mut sent = Vec::from_iter(acknowledged.iter().take(2_000));
    cluster.kill_all();
    sending.abort();
    sent.extend(acknowledged.try_iter());

    let taken = back_up(archive.path(), &[vec![early, removed], cluster.folders()].concat()).await;
    assert_eq!(taken.stderr, "");
    taken.ok();
    drop(cluster);
    let mut cluster = Cluster::start(1);
    restore_and_verify(&mut cluster, archive.path(), &ledger).await;
    let client = cluster.client().await;
    let channels = join_all((0..7).map(|channel| read_all(&client, format!("busy-{channel}")))).await;
    for (number, at) in sent {
        let message = &channels[number as usize % 7][at.seq as usize - 1];
        assert_eq!((message.position, &message.body[..]), (at, number.to_string().as_bytes()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_node_is_refused_and_its_snapshot_restores_with_one_command() {
    let (mut cluster, place) = (Cluster::start(1), tempdir().unwrap());
    let (archive, snapshot, node) = (place.path().join("archive"), place.path().join("snapshot"), NodeId(1));
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "saved").await;
    ledger.write(&client).await;
    back_up(&archive, &cluster.folders()).await.failed(1, "a node is running");
    cluster.pause(node).unwrap();
    disk::copy(&cluster.folder(node), &snapshot).unwrap();
    back_up(&archive, &[snapshot]).await.ok();

    cluster.kill_all();
    let (data, address) = (cluster.folder(node), format!("--address {}", cluster.address(node)));
    let before = fingerprint(&data);
    restore_one_node(&archive, &data, &address).await.failed(1, "needs an empty folder");
    assert!(before == fingerprint(&data));
    fs::remove_dir_all(&data).unwrap();
    assert!(restore_one_node(&archive, &data, &address).await.ok().contains("runnel serve --data"));
    cluster.start_all();
    ledger.verify(&cluster.client().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_lacks_shards_says_so_and_restores_only_on_the_operator_s_word() {
    let (mut cluster, archive) = (Cluster::start_sharded(5, 5, 0), tempdir().unwrap());
    let (client, description) = (cluster.client().await, cluster.description().await);
    let name_in = |is_on_first: bool| {
        let shard = description.shards[1..].iter().find(|shard| shard.is_on(NodeId(1)) == is_on_first);
        names_in(&client, runnel_client::ShardId(shard.unwrap().id), "default", "chat").next().unwrap()
    };
    let (kept, lost) = (name_in(true), name_in(false));
    let lost_at = client.send(&lost, "old").await.unwrap();
    client.send(&kept, "a body that the first node has").await.unwrap();
    let has_it = async || cluster.find_in_log(NodeId(1), b"a body that the first node has").is_some();
    until("the first node has the message", has_it).await;
    cluster.kill_all();

    let taken = back_up(archive.path(), &cluster.folders()[..1]).await.failed(1, "is incomplete");
    assert!(taken.stderr.contains("no folder had shards"), "{taken:?}");
    cluster.plan_restore(archive.path(), "").await.failed(1, "add --accept-data-loss");
    cluster.restore(archive.path(), "--accept-data-loss").await;
    cluster.start_all();
    let client = cluster.client().await;
    assert_eq!(read_all(&client, &kept).await.len(), 1);
    assert!(!exists(&client, &lost).await);
    assert!(client.send(&lost, "new").await.unwrap().life > lost_at.life);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_message_or_folder_is_made_up_for_by_another_replica_or_else_reported() {
    let (mut cluster, archive) = (Cluster::start(3), tempdir().unwrap());
    let client = cluster.client().await;
    let bodies = Vec::from_iter((0..3).map(|_| random_body(200)));
    try_join_all(bodies.iter().map(|body| client.send("chat", body.clone()))).await.unwrap();
    cluster.kill_all();
    // A restored node has its messages outside the log that a start replays, where damage would spoil the whole folder.
    back_up(archive.path(), &cluster.folders()).await.ok();
    cluster.restore(archive.path(), "").await;
    for (node, body) in cluster.nodes().zip(&bodies) {
        let (file, offset) = cluster.find_in_log(node, body).unwrap();
        flip(&file, offset);
    }
    let folders = cluster.folders();

    let alone = back_up(archive.path(), &folders[1..2]).await.failed(1, "is incomplete");
    assert!(alone.stderr.contains("-0000000000000002 in channel chat of topic default"), "{alone:?}");
    let incomplete = alone.stdout.split_whitespace().nth(1).unwrap();
    fs::write(folders[0].join("index/current"), "").unwrap();
    back_up(archive.path(), &folders[..1]).await.failed(1, "is damaged");
    let together = back_up(archive.path(), &folders).await;
    assert!(together.stderr.contains("a folder has been left out"), "{together:?}");
    together.ok();

    cluster.restore(archive.path(), "").await;
    cluster.start_all();
    let read = read_all(&cluster.client().await, "chat").await;
    assert_eq!(Vec::from_iter(read.iter().map(|message| message.body.clone())), bodies);

    cluster.restore(archive.path(), &format!("--backup {incomplete} --undelete --accept-data-loss")).await;
    cluster.start_all();
    let client = cluster.client().await;
    assert_refused(client.read("chat", Start::Oldest, 0).await, Code::Damaged);
    let rest = client.read("chat", Start::From(read[2].position), 0).await.unwrap();
    assert_eq!(rest.messages, read[2..]);
    let is_known = async || cluster.run("cluster status --json").await.stdout.contains("\"damage\"");
    until("status names the loss", is_known).await;
    cluster.run("cluster wait").await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_with_any_file_flipped_cut_or_missing_is_refused_and_leaves_no_folder_to_start_on() {
    let ((archive, _), data) = (archive_of_one_node().await, tempdir().unwrap());
    let files = disk::files(&archive.path().join("backups"));
    assert_eq!(files.len(), 9, "a manifest, and two files for each shard: {files:?}");
    for file in files {
        let bytes = fs::read(&file).unwrap();
        let harms: [&dyn Fn(); 3] = [
            &|| flip(&file, rand::random_range(0..bytes.len() as u64)),
            &|| fs::write(&file, &bytes[..bytes.len() - 1]).unwrap(),
            &|| fs::remove_file(&file).unwrap(),
        ];
        for harm in harms {
            harm();
            let words = if file.exists() || !file.ends_with("manifest") { "damaged" } else { "no finished" };
            restore_one_node(archive.path(), data.path(), "").await.failed(1, words);
            assert_eq!(fs::read_dir(data.path()).unwrap().count(), 0, "after harm to {file:?}");
            fs::write(&file, &bytes).unwrap();
        }
    }
    restore_one_node(archive.path(), data.path(), "").await.ok();
}

/// A named pipe in the place of a file stops the command that opens it, at a known step.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_backup_or_restore_is_not_taken_for_a_whole_one() {
    let (archive, ledger) = archive_of_one_node().await;
    let (mut cluster, node) = (Cluster::start(1), NodeId(1));
    cluster.kill_all();
    let (data, address) = (cluster.folder(node), format!("--address {}", cluster.address(node)));
    disk::wipe(&data).unwrap();

    let files = disk::files(&archive.path().join("backups"));
    let pack = files.iter().rfind(|file| file.extension() == Some("pack".as_ref())).unwrap();
    let bytes = fs::read(pack).unwrap();
    fs::remove_file(pack).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, pack, rustix::fs::Mode::RUSR).unwrap();
    let mut command = runnel(&format!("restore {REPLACE} {address} --from"));
    let restoring = Running::start(command.arg(archive.path()).arg("--data").arg(&data));
    let is_kept = |file: &PathBuf| file.extension() == Some("kept".as_ref());
    until("some messages are restored", async || disk::files(&data).iter().any(is_kept)).await;
    restore_one_node(archive.path(), &data, &address).await.failed(1, "is locked");
    drop(restoring);
    run(&mut cluster.command(node)).await.failed(1, "restoring");
    fs::remove_file(pack).unwrap();
    fs::write(pack, bytes).unwrap();

    let (whole, later) =
        (pack.parent().unwrap(), archive.path().join("backups/000002-20270101T000000Z-7c1e"));
    disk::copy(whole, &later).unwrap();
    fs::rename(later.join("manifest"), later.join("manifest.new")).unwrap();
    for flags in ["", "--backup 000002-20270101T000000Z-7c1e"] {
        restore_one_node(archive.path(), &data, flags).await.failed(1, "never finished");
    }
    let flags = format!("{address} --backup {}", whole.file_name().unwrap().display());
    restore_one_node(archive.path(), &data, &flags).await.ok();
    cluster.start_all();
    ledger.verify(&cluster.client().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_restores_each_node_once_and_replaces_every_earlier_plan_but_a_copy() {
    let ((archive, _), data) = (archive_of_one_node().await, tempdir().unwrap());
    let plan = async |flags: &str| {
        let mut command = runnel(&format!("restore plan --nodes a:1,b:1,c:1 {flags} --from"));
        run(command.arg(archive.path())).await.ok().trim().to_owned()
    };
    let restore = async |plan: &str, address: &str, folder: &str| {
        restore_node(archive.path(), plan, address, &data.path().join(folder)).await
    };
    let described = |folder: &str| {
        let folder = runnel_store::Folder::lock(data.path().join(folder)).unwrap();
        folder.identity().unwrap().unwrap().cluster.unwrap()
    };
    let first = plan(REPLACE).await;
    let copy = plan("--as-copy").await;
    restore(&first, "a:1", "first").await.ok();
    restore(&first, "a:1", "again").await.failed(1, "has restored a:1 before");
    restore(&first, "d:1", "other").await.failed(1, "only at a:1, b:1, c:1");
    restore("0123", "a:1", "other").await.failed(1, "has no plan");

    let second = plan(&format!("--replace {first} --above 0 --zones x,y,z")).await;
    restore(&first, "b:1", "late").await.failed(1, &format!("replaced by plan {second}"));
    restore(&second, "b:1", "second").await.ok();
    restore(&copy, "b:1", "copy").await.ok();
    let [first, copy, second] = ["first", "copy", "second"].map(described);
    assert_eq!((first.replaced_ids.len(), copy.replaced_ids.len(), second.replaced_ids.len()), (2, 0, 3));
    assert!(first.replaced_ids.iter().chain([&first.id]).all(|id| second.replaced_ids.contains(id)));
    assert!(first.version < copy.version && copy.version < second.version);
    assert_eq!(second.members[1].zone, "y");
}

#[tokio::test(flavor = "multi_thread")]
async fn mistaken_folders_and_addresses_are_refused() {
    let ((archive, _), place) = (archive_of_one_node().await, tempdir().unwrap());
    let (other, _) = killed_after_writing(Cluster::start(1)).await;
    let (folder, restored) = (other.folder(NodeId(1)), place.path().join("restored"));
    restore_one_node(archive.path(), &restored, "").await.ok();
    let fresh = place.path().join("fresh");

    back_up(archive.path(), &other.folders()).await.failed(1, "a folder of its own");
    back_up(&fresh, &[folder.clone(), restored]).await.failed(1, "a backup is of one cluster");
    back_up(&fresh, &[place.path().into()]).await.failed(1, "is not a node's data folder");
    back_up(&fresh, &[place.path().join("absent")]).await.failed(1, "no such file");
    back_up(&folder.join("backup"), &other.folders()).await.failed(1, "inside the data folder");
    back_up(place.path(), &other.folders()).await.failed(1, "choose an empty folder");
    restore_one_node(&folder, &place.path().join("data"), "").await.failed(1, "holds no backup");
    for (flags, words) in [
        ("--nodes a:1,a:1", "named twice"),
        ("--nodes a", "not HOST:PORT"),
        ("--nodes 'a:1, a:1'", "a:1 is named twice"),
        ("--nodes 'a:1 b:1'", "not HOST:PORT"),
        ("--nodes http://a:1", "not HOST:PORT"),
        ("--nodes a:1,0.0.0.0:1", "can't reach"),
        ("--nodes a:1,b:1 --zones x", "one zone for each"),
        ("--replace --nodes a:1 --backup ../plans", "does not exist"),
    ] {
        run(runnel(&format!("restore plan {flags} --from")).arg(archive.path())).await.failed(1, words);
    }
}
