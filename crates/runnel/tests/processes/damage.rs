//! One node is dead, and another's files go bad under it. It repairs itself from the third, and every shard serves.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use runnel_bench::cluster::{Options, disk};
use runnel_client::{NodeId, NodeState};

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
    until("the node has found the damage and repaired it", async || {
        // It does not answer while it replaces its index.
        let status = cluster.builder().node_status(&cluster.address(DAMAGED).to_string()).await;
        status.is_ok_and(|it| it.counters["damaged_replicas"] > 0 && it.state() == NodeState::Serving)
    })
    .await;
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

fn flip_bit(path: &Path, offset: u64) -> std::io::Result<()> {
    let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ 1], offset)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_in_a_message_is_repaired_while_another_node_is_dead() {
    repairs_while_a_node_is_dead(|_| {}, |_, segment, offset| flip_bit(segment, offset).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_in_the_index_is_repaired_while_another_node_is_dead() {
    let harm = |folder: &Path, _: &Path, _| {
        // A table may be half written, or merged away meanwhile.
        let tables = disk::files(&folder.join("index/tables"));
        assert!(tables.iter().filter(|table| flip_bit(table, 50).is_ok()).count() > 0);
    };
    repairs_while_a_node_is_dead(|_| {}, harm).await;
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_sector_that_cannot_be_read_is_repaired_while_another_node_is_dead() {
    use std::os::unix::fs::MetadataExt;

    let folder = tempfile::tempdir().unwrap();
    let (library, order) = (folder.path().join("bad_sector.so"), folder.path().join("order"));
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/processes/harness/bad_sector.c");
    let mut compiler = std::process::Command::new("cc");
    compiler.args(["-O2", "-shared", "-fPIC", "-o"]).arg(&library).arg(source).arg("-ldl");
    assert!(compiler.status().expect("a C compiler is installed").success());

    let environment =
        vec![("LD_PRELOAD".into(), library.into()), ("BAD_SECTOR".into(), order.clone().into())];
    let harm = |_: &Path, segment: &Path, offset| {
        let draft = order.with_extension("new");
        fs::write(&draft, format!("{} {offset}", segment.metadata().unwrap().ino())).unwrap();
        fs::rename(draft, &order).unwrap();
    };
    repairs_while_a_node_is_dead(|options| options.environment = environment, harm).await;
}
