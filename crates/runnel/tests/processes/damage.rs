//! One node is dead, and another's files go bad under it. It repairs itself from the third, and every shard serves.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use runnel_bench::cluster::{Options, disk};
use runnel_client::{Client, NodeId, NodeState, Start};

use crate::harness::backups::REPLACE;
use crate::harness::isolation::{Namespaces, isolated};
use crate::harness::*;

const GOOD: NodeId = NodeId(1);
const DAMAGED: NodeId = NodeId(2);
const DEAD: NodeId = NodeId(3);

/// Kills one node, has `harm` damage another's files, and requires a repair under load. `harm` gets the damaged node's
/// folder, and the file and offset of its oldest message.
async fn repairs_while_a_node_is_dead(
    adjust: impl FnOnce(&mut Options),
    harm: impl FnOnce(&Path, &Path, u64),
) {
    let mut cluster = Cluster::start_with(3, adjust);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let located = async || cluster.find_in_log(DAMAGED, ledger.first_body());
    let (segment, offset) = until_some("the node's log has the message", located).await;
    cluster.kill(DEAD).unwrap();
    ledger.write(&client).await;

    let traffic = Traffic::start_light(&cluster).await;
    harm(&cluster.folder(DAMAGED), &segment, offset);
    until_repaired(&cluster).await;
    ledger.write(&client).await;
    ledger.verify(&client).await;
    traffic.finish().await;
    for node in [GOOD, DAMAGED] {
        assert_eq!(cluster.status(node).await.counters["member_changes"], 0, "a replica has lost its vote");
    }
    until("what was set aside is deleted", async || !cluster.folder(DAMAGED).join("set-aside").exists())
        .await;

    cluster.start_node(DEAD).unwrap();
    cluster.until_whole();
    cluster.led_by(DAMAGED, async || ledger.verify(&client).await).await;
}

async fn until_repaired(cluster: &Cluster) {
    until("the node has found the damage and repaired it", async || {
        // It does not answer while it replaces its index.
        let status = cluster.builder().node_status(&cluster.address(DAMAGED).to_string()).await;
        status.is_ok_and(|it| {
            let has_found_it = it.counters["damaged_replicas"] + it.counters["repaired_messages"] > 0;
            has_found_it && it.counters["missing_messages"] == 0 && it.state() == NodeState::Serving
        })
    })
    .await;
}

fn damage_index(folder: &Path) {
    // A table may be half written, or merged away meanwhile.
    let tables = disk::files(&folder.join("index/tables"));
    assert!(tables.iter().filter(|table| flip_bit(table, 50).is_ok()).count() > 0);
}

fn flip_bit(path: &Path, offset: u64) -> std::io::Result<()> {
    let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ 1], offset)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_in_a_message_is_repaired_while_another_node_is_dead() {
    repairs_while_a_node_is_dead(|_| {}, |_, segment, offset| flip_bit(segment, offset).unwrap()).await;
}

/// The third replica is so far behind that it needs a transfer, which brings it a tombstone.
#[tokio::test(flavor = "multi_thread")]
async fn a_message_that_only_a_lagging_replica_has_intact_comes_back_to_all() {
    let mut cluster = Cluster::start(3);
    let (client, body) = (cluster.client().await, random_body(100));
    client.send("chat", body.clone()).await.unwrap();
    let pass_checkpoints = async |cluster: &Cluster, nodes: &[NodeId]| {
        let count = async |node: NodeId| cluster.status(node).await.counters["checkpoints"];
        let mut before = Vec::new();
        for &node in nodes {
            before.push((node, count(node).await));
        }
        for (node, before) in before {
            until("a node has taken two checkpoints", async || {
                client.send("chat", random_body(100_000)).await.unwrap();
                count(node).await >= before + 2
            })
            .await;
        }
    };
    until("the third node has the message", async || cluster.find_in_log(DEAD, &body).is_some()).await;
    pass_checkpoints(&cluster, &[DEAD]).await;
    cluster.kill(DEAD).unwrap();
    client.send("chat", "missed").await.unwrap();
    pass_checkpoints(&cluster, &[GOOD, DAMAGED]).await;
    // A start forgets the log before the last checkpoint.
    for node in [GOOD, DAMAGED] {
        cluster.kill(node).unwrap();
        assert!(cluster.damage_in_log(node, &body) > 0);
    }
    cluster.start_all();

    until("the third node has a new copy", async || cluster.status(DEAD).await.counters["transfers"] > 0)
        .await;
    for node in [GOOD, DAMAGED, DEAD] {
        let read = async || client.read("chat", Start::Oldest, 1).await.unwrap();
        cluster.led_by(node, async || assert_eq!(read().await.messages[0].body, body)).await;
        let counters = cluster.status(node).await.counters;
        assert_eq!((counters["missing_messages"], counters["damaged_replicas"]), (0, 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_in_the_index_is_repaired_while_another_node_is_dead() {
    repairs_while_a_node_is_dead(|_| {}, |folder, _, _| damage_index(folder)).await;
}

/// A cluster whose backlog does not fit a second time on the disk of the node that is to be damaged.
async fn without_room_for_a_repair(namespaces: &Namespaces, name: &str) -> (Cluster, Client) {
    // Transfers leave 320 MiB of such a disk free, so the backlog fits on it once but not twice.
    const DISK_BYTES: usize = 512 << 20;
    const BACKLOG_MIB: usize = 140;
    let root = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    namespaces.mount_disk(&root, 4 * DISK_BYTES);
    namespaces.mount_disk(&root.join(format!("node-{DAMAGED}")), DISK_BYTES);
    let cluster = Cluster::start_with(3, |options| options.data = Some(root.clone()));
    let client = cluster.client().await;
    for number in 0..2 * BACKLOG_MIB {
        client.send(format!("backlog-{number}").as_str(), random_body(512 << 10)).await.unwrap();
    }
    // The second checkpoint from now begins after the whole backlog.
    let checkpoints = async || cluster.status(DAMAGED).await.counters["checkpoints"];
    let before = checkpoints().await;
    until("the backlog is in a checkpoint", async || {
        client.send("small-talk", "hello").await.unwrap();
        checkpoints().await >= before + 2
    })
    .await;
    (cluster, client)
}

#[tokio::test(flavor = "multi_thread")]
async fn what_was_set_aside_makes_way_for_a_repair_that_has_no_room() {
    isolated(async |namespaces| {
        let (cluster, client) = without_room_for_a_repair(&namespaces, "repair-without-room").await;
        damage_index(&cluster.folder(DAMAGED));
        until_repaired(&cluster).await;
        assert_eq!(read_all(&client, "backlog-0").await.len(), 1);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_was_set_aside_makes_way_for_a_rebuild_that_has_no_room() {
    isolated(async |namespaces| {
        let (mut cluster, client) = without_room_for_a_repair(&namespaces, "rebuild-without-room").await;
        cluster.kill(DAMAGED).unwrap();
        flip_bit(&cluster.folder(DAMAGED).join("identity"), 20).unwrap();
        cluster.start_node(DAMAGED).unwrap();
        cluster.until_whole();
        assert!(cluster.status(DAMAGED).await.counters["transfers"] > 0);
        assert_eq!(read_all(&client, "backlog-0").await.len(), 1);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn another_clusters_folder_with_a_damaged_identity_is_set_aside_and_kept() {
    let (mut cluster, mut other) = (Cluster::start(3), Cluster::start(1));
    other.kill(NodeId(1)).unwrap();
    let folder = cluster.folder(DAMAGED);
    for is_foreign in [false, true] {
        cluster.kill(DAMAGED).unwrap();
        if is_foreign {
            for name in ["log", "index"] {
                std::fs::remove_dir_all(folder.join(name)).unwrap();
                std::fs::rename(other.folder(NodeId(1)).join(name), folder.join(name)).unwrap();
            }
        }
        std::fs::write(folder.join("identity"), "damaged").unwrap();
        cluster.start_node(DAMAGED).unwrap();
        cluster.until_whole();
        assert!(cluster.status(DAMAGED).await.counters["damaged_replicas"] > 0, "no alert would be raised");
        if !is_foreign {
            until("its own data has gone", async || !folder.join("set-aside").exists()).await;
        }
    }
    // A node that is whole looks at what it has set aside four times a second.
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(folder.join("set-aside/1/log").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn what_was_set_aside_stays_while_only_one_other_node_has_the_data() {
    isolated(async |namespaces| {
        let (mut cluster, client) = without_room_for_a_repair(&namespaces, "repair-from-one-node").await;
        cluster.kill(DEAD).unwrap();
        damage_index(&cluster.folder(DAMAGED));
        until("the repair has no room", async || {
            let status = cluster.builder().node_status(&cluster.address(DAMAGED).to_string()).await;
            let counted = ["damaged_replicas", "replicas_without_room"];
            status.is_ok_and(|it| counted.iter().all(|&name| it.counters[name] > 0))
        })
        .await;
        // A repair waits for 10 s before it takes the room.
        tokio::time::sleep(Duration::from_secs(13)).await;
        assert!(cluster.folder(DAMAGED).join("set-aside/1/index").exists());

        cluster.start_node(DEAD).unwrap();
        until_repaired(&cluster).await;
        assert_eq!(read_all(&client, "backlog-0").await.len(), 1);
    })
    .await;
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_sector_that_cannot_be_read_is_repaired_while_another_node_is_dead() {
    use std::os::unix::fs::MetadataExt;

    let folder = tempfile::tempdir().unwrap();
    let (environment, order) = bad_sector(folder.path());
    let harm = |_: &Path, segment: &Path, offset| {
        let draft = order.with_extension("new");
        fs::write(&draft, format!("{} {offset}", segment.metadata().unwrap().ino())).unwrap();
        fs::rename(draft, &order).unwrap();
    };
    repairs_while_a_node_is_dead(|options| options.environment = environment, harm).await;
}

/// Gives an environment for nodes, and a path. New tables can't be read in the data folder to which a link there leads.
#[cfg(target_os = "linux")]
fn bad_new_tables(folder: &Path) -> (Vec<(std::ffi::OsString, std::ffi::OsString)>, std::path::PathBuf) {
    let (library, order) = (folder.join("bad_new_table.so"), folder.join("order"));
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/processes/harness/bad_new_table.c");
    let mut compiler = std::process::Command::new("cc");
    compiler.args(["-O2", "-shared", "-fPIC", "-o"]).arg(&library).arg(source).arg("-ldl");
    assert!(compiler.status().expect("a C compiler is installed").success());

    (vec![("LD_PRELOAD".into(), library.into()), ("BAD_TABLES".into(), order.clone().into())], order)
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_table_of_the_index_that_cannot_be_read_back_is_repaired_while_another_node_is_dead() {
    let folder = tempfile::tempdir().unwrap();
    let (environment, order) = bad_new_tables(folder.path());
    let harm =
        |data: &Path, _: &Path, _| std::os::unix::fs::symlink(data.canonicalize().unwrap(), &order).unwrap();
    repairs_while_a_node_is_dead(|options| options.environment = environment, harm).await;
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_finds_damage_keeps_the_only_copies_within_reach() {
    let folder = tempfile::tempdir().unwrap();
    let (environment, order) = bad_new_tables(folder.path());
    let mut cluster = Cluster::start_with(3, |options| options.environment = environment);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    [GOOD, DEAD].into_iter().for_each(|node| cluster.kill(node).unwrap());
    std::os::unix::fs::symlink(cluster.folder(DAMAGED).canonicalize().unwrap(), &order).unwrap();
    disk::wipe(&cluster.folder(DEAD)).unwrap();
    cluster.start_node(DEAD).unwrap();
    cluster.vouch(DEAD);

    let log = || fs::read_to_string(cluster.log(DAMAGED)).unwrap();
    until("it finds the damage", async || log().contains("keeps its data") || log().contains("aside")).await;
    fs::remove_file(&order).unwrap();
    assert!(!log().contains("aside"), "{}", log());
    cluster.start_node(GOOD).unwrap();
    cluster.until_whole();
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_was_set_aside_can_be_backed_up_and_restored() {
    let (mut cluster, _, ledger) = disasters::set(3, 2).await;
    cluster.run("cluster erase").await.ok();
    cluster.kill_all();
    let places = Vec::from_iter(cluster.nodes().map(|node| {
        let folder = runnel_store::Folder::lock(cluster.folder(node)).unwrap();
        if node == GOOD {
            return folder.set_aside().unwrap();
        }
        let place = folder.set_checkpoints_aside(Default::default()).unwrap();
        for file in disk::files(&cluster.folder(node).join("log")) {
            fs::copy(&file, place.join("log").join(file.file_name().unwrap())).unwrap();
        }
        place
    }));
    let (archive, data) = (cluster.root().join("archive"), cluster.root().join("restored"));
    program::run(program::runnel("backup --to").arg(&archive).args(places)).await.ok();
    let address = cluster.address(GOOD);
    let mut restore = program::runnel(&format!("restore {REPLACE} --address {address} --from"));
    program::run(restore.arg(archive).arg("--data").arg(&data)).await.ok();
    let _node =
        program::Running::start(program::runnel(&format!("serve --listen {address} --data")).arg(data));
    ledger.verify(&disasters::client_of(&cluster, GOOD)).await;
}

/// The environment in which a program can't read one sector, and the file that says which.
#[cfg(target_os = "linux")]
pub fn bad_sector(folder: &Path) -> (Vec<(std::ffi::OsString, std::ffi::OsString)>, std::path::PathBuf) {
    let (library, order) = (folder.join("bad_sector.so"), folder.join("order"));
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/processes/harness/bad_sector.c");
    let mut compiler = std::process::Command::new("cc");
    compiler.args(["-O2", "-shared", "-fPIC", "-o"]).arg(&library).arg(source).arg("-ldl");
    assert!(compiler.status().expect("a C compiler is installed").success());
    (vec![("LD_PRELOAD".into(), library.into()), ("BAD_SECTOR".into(), order.clone().into())], order)
}
