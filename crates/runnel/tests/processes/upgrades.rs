//! The steps of `docs/operate/upgrade.md`, under load and faults, with the real program of the previous release.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use runnel_bench::cluster::{disk, free_addresses};
use runnel_client::NodeId;
use runnel_proto::versions::DISK_FORMAT;

use crate::harness::program::{Ended, RUNNEL, Running, run, runnel};
use crate::harness::*;

const OLD: u32 = NEW - 1;
const NEW: u32 = DISK_FORMAT.newest;
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

static PREVIOUS: LazyLock<PathBuf> = LazyLock::new(|| {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/previous-release/build");
    let built = Command::new(script).stderr(Stdio::inherit()).output().unwrap();
    assert!(built.status.success(), "the previous release can't be built");
    String::from_utf8(built.stdout).unwrap().trim_end().into()
});

fn program(format: u32) -> &'static Path {
    if format == NEW { Path::new(RUNNEL) } else { &PREVIOUS }
}

/// The command line of the release that has this format.
fn release(format: u32, words: &str) -> Command {
    let (mut command, own) = (Command::new(program(format)), runnel(words));
    command.args(own.get_args());
    own.get_envs().for_each(|(name, _)| _ = command.env_remove(name));
    command
}

fn start_old() -> Cluster {
    let previous = program(OLD);
    Cluster::start_with(3, |options| options.broker = previous.into())
}

fn install(cluster: &mut Cluster, format: u32) {
    cluster.set_broker(program(format));
}

fn replace(cluster: &mut Cluster, node: NodeId, format: u32) {
    install(cluster, format);
    assert!(cluster.stop(node, PATIENCE).unwrap().success());
    cluster.start_node(node).unwrap();
    cluster.until_whole();
}

async fn call(cluster: &Cluster, words: &str) -> Ended {
    run(&mut runnel(&format!("cluster {words} --servers {}", cluster.servers()))).await
}

/// The control group's leader may have yet to hear that the last node serves.
async fn finalize(cluster: &Cluster) {
    until("the upgrade is finalized", async || call(cluster, "finalize").await.status == Some(0)).await;
    assert_eq!(call(cluster, "status --json").await.json()["format"], NEW);
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_are_upgraded_and_put_back_one_at_a_time_until_the_upgrade_is_finalized() {
    let mut cluster = start_old();
    let mut traffic = Traffic::start(&cluster).await;
    assert!(call(&cluster, "finalize").await.ok().contains("no node reads a later one"));

    for node in &NODES[1..] {
        replace(&mut cluster, *node, NEW);
    }
    call(&cluster, "finalize").await.failed(3, "node 1 at").failed(3, "Upgrade it");
    assert!(call(&cluster, "status").await.ok().contains("These nodes are old or absent: 1."));
    replace(&mut cluster, NODES[0], NEW);
    assert!(call(&cluster, "status").await.ok().contains("End the upgrade with"));
    for format in [OLD, NEW] {
        NODES.into_iter().for_each(|node| replace(&mut cluster, node, format));
    }

    cluster.kill(NODES[2]).unwrap();
    call(&cluster, "finalize").await.failed(3, "node 3 at");
    cluster.start_node(NODES[2]).unwrap();
    cluster.until_whole();
    traffic.until_moving().await;
    assert_eq!(cluster.total("rows").await, 0);
    finalize(&cluster).await;
    until("rows are written", async || cluster.total("rows").await > 0).await;

    for node in NODES {
        cluster.kill(node).unwrap();
        install(&mut cluster, OLD);
        run(&mut cluster.command(node)).await.failed(1, &format!("has format {NEW}"));
        install(&mut cluster, NEW);
        cluster.start_node(node).unwrap();
        cluster.until_whole();
    }
    traffic.finish().await;
    cluster.assert_replicas_equal();
}

/// Each release in turn is the minority, and must rebuild from, mend and outlive the other.
#[tokio::test(flavor = "multi_thread")]
async fn a_mixed_cluster_gets_over_kills_pauses_lost_disks_damage_and_splits() {
    let mut cluster = start_old();
    let (client, mut traffic) = (cluster.client().await, Traffic::start_light(&cluster).await);
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let [first, second, third] = NODES;
    for (upgraded, minority, format, shard) in [(first, first, NEW, 1), (second, third, OLD, 2)] {
        replace(&mut cluster, upgraded, NEW);
        install(&mut cluster, format);
        cluster.run(&format!("cluster split {shard}")).await.ok();

        cluster.kill(minority).unwrap();
        disk::wipe(&cluster.folder(minority)).unwrap();
        ledger.write(&client).await;
        cluster.start_node(minority).unwrap();
        cluster.until_whole();

        for node in NODES {
            cluster.pause(node).unwrap();
            traffic.until_moving().await;
            cluster.resume(node).unwrap();
            cluster.until_whole();
        }

        let body = random_body(100);
        client.send("damaged", body.clone()).await.unwrap();
        // An erasure ends only after a checkpoint, so the start below does not meet the damage.
        cluster.run("cluster erase").await.ok();
        cluster.kill(minority).unwrap();
        assert!(cluster.damage_in_log(minority, &body) > 0);
        cluster.start_node(minority).unwrap();
        let is_mended = async || cluster.find_in_log(minority, &body).is_some();
        until("the other release has supplied the message", is_mended).await;
        cluster.until_whole();
        ledger.verify(&client).await;
    }
    traffic.finish().await;
    cluster.assert_replicas_equal();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_old_release_can_use_an_archive_and_what_is_restored_from_it_until_the_upgrade_is_finalized() {
    let (mut cluster, place) = (start_old(), tempfile::tempdir().unwrap());
    let (archive, servers) = (place.path().join("archive"), cluster.servers());
    let operate = async |format: u32, words: &str| {
        run(release(format, words).env("RUNNEL_SERVERS", &servers).current_dir(&place)).await
    };
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    client.send("erased/1", "a secret").await.unwrap();
    NODES.into_iter().for_each(|node| replace(&mut cluster, node, NEW));
    operate(NEW, "backup --to archive").await.ok();
    client.delete("erased/1", true).await.unwrap();
    operate(NEW, "cluster erase --prefix erased/ --archive archive").await.ok();
    ledger.write(&client).await;
    operate(OLD, "backup --to archive").await.ok();

    cluster.restore(&archive, "").await;
    install(&mut cluster, OLD);
    cluster.start_all();
    ledger.verify(&cluster.client().await).await;
    for words in ["backup --to archive", "backup verify archive", "backup prune --keep-last 2 archive"] {
        operate(OLD, words).await.ok();
    }

    NODES.into_iter().for_each(|node| replace(&mut cluster, node, NEW));
    finalize(&cluster).await;
    operate(OLD, "backup --to archive").await.failed(1, &format!("has disk format {NEW}"));
    operate(NEW, "backup --to archive").await.ok();
    operate(OLD, "backup verify archive").await.failed(1, &format!("has format {NEW}"));
    cluster.restore(&archive, "").await;
    cluster.start_all();
    assert_eq!(call(&cluster, "status --json").await.json()["format"], NEW);
    ledger.verify(&cluster.client().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_is_founded_in_the_newest_format_that_every_founder_reads() {
    program(OLD);
    let _turn = Turn::wait();
    for formats in [[NEW, NEW], [NEW, OLD], [OLD, OLD]] {
        let (place, addresses) = (tempfile::tempdir().unwrap(), free_addresses(2).unwrap());
        let servers = format!("{},{}", addresses[0], addresses[1]);
        let _nodes = [0, 1].map(|at| {
            let serve = format!("serve --data {at} --shards 1 --listen {} --join {servers}", addresses[at]);
            Running::start(release(formats[at], &serve).current_dir(&place))
        });
        found(&servers).await;
        for (at, address) in addresses.into_iter().enumerate() {
            until_serving(address).await;
            let identity = fs::read(place.path().join(format!("{at}/identity"))).unwrap();
            assert_eq!(identity[4..8], formats[1].to_le_bytes());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_old_release_gets_into_a_finalized_cluster_by_no_old_or_empty_folder() {
    let mut cluster = start_old();
    let (node, client) = (NODES[2], cluster.client().await);
    let mut ledger = Ledger::new(&client, "chat").await;
    let (folder, copy) = (cluster.folder(node), cluster.root().join("copy"));
    cluster.kill_all();
    disk::copy(&folder, &copy).unwrap();
    install(&mut cluster, NEW);
    cluster.start_all();
    cluster.until_whole();
    finalize(&cluster).await;
    ledger.write(&client).await;

    let refusal = format!("finalized at format {NEW}, and this runnel reads formats only up to {OLD}");
    cluster.kill(node).unwrap();
    install(&mut cluster, OLD);
    disk::copy(&copy, &folder).unwrap();
    let ended = run(&mut cluster.command(node)).await.failed(1, &refusal);
    assert!(!ended.stderr.contains("serving") && !folder.join("set-aside").exists(), "{ended:?}");
    disk::wipe(&folder).unwrap();
    run(&mut cluster.command(node)).await.failed(1, &refusal);

    let [address] = free_addresses(1).unwrap().try_into().unwrap();
    let join = format!("serve --data joiner --listen {address} --join {}", cluster.servers());
    run(release(OLD, &join).current_dir(cluster.root())).await.failed(1, &refusal);
    assert_eq!(client.describe().await.unwrap().members.len(), 3);

    install(&mut cluster, NEW);
    cluster.start_node(node).unwrap();
    cluster.until_whole();
    ledger.verify(&client).await;
}
