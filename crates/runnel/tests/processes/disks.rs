//! A node comes back with an empty, older or damaged disk, and catches up unaided.
//!
//! To show that it did, it is then made the only node that can lead, and everything is read back from it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::future::try_join_all;
use rand::SeedableRng;
use rand::rngs::StdRng;
use runnel_bench::cluster::disk;
use runnel_client::{Client, NodeId, NodeState, TopicChange};

use crate::harness::*;

/// Harm to what a node wrote in its last second may go unseen, as the guarantees say.
const UNWITNESSED: Duration = Duration::from_secs(2);
const HARMED: NodeId = NodeId(2);
/// Enough for checkpoints to be written and old log segments to be recycled.
const BULK_MIB: usize = 256;

/// Three nodes with something to lose.
struct Scene {
    cluster: Cluster,
    client: Client,
    ledger: Ledger,
}

impl Scene {
    async fn set() -> Scene {
        let cluster = Cluster::start(3);
        let client = cluster.client().await;
        let mut ledger = Ledger::new(&client, "chat").await;
        ledger.write(&client).await;
        Scene { cluster, client, ledger }
    }

    /// Passes messages through every shard that are read at once and soon forgotten.
    async fn churn(&mut self) {
        let client = &self.client;
        client.create_topic(TopicChange { history: Some(100), ..topic("bulk") }).await.unwrap();
        let shards = shards(client).await;
        let names: Vec<String> =
            shards.iter().flat_map(|&shard| names_in(client, shard, "bulk", "chat").take(2)).collect();
        for _ in 0..BULK_MIB / names.len() {
            let pass = async |name: &String| {
                let channel = ("bulk", name.as_str());
                let hold = client.attach(channel).await?;
                hold.commit(client.send(channel, random_body(1 << 20)).await?).await
            };
            try_join_all(names.iter().map(pass)).await.unwrap();
        }
        self.ledger.write(client).await;
    }

    async fn kill_once_witnessed(&mut self, nodes: &[NodeId]) {
        tokio::time::sleep(UNWITNESSED).await;
        nodes.iter().for_each(|&node| self.cluster.kill(node).unwrap());
    }

    fn copy_disk(&self, node: NodeId) -> PathBuf {
        let copy = self.cluster.root().join("older-disk");
        disk::copy(&self.cluster.folder(node), &copy).unwrap();
        copy
    }

    /// Restarts the node, under load, with a folder that `harm` has been at.
    async fn restart_after(&mut self, harm: impl FnOnce(&Path)) {
        self.kill_once_witnessed(&[HARMED]).await;
        harm(&self.cluster.folder(HARMED));
        let traffic = Traffic::start(&self.cluster).await;
        self.cluster.start_node(HARMED).unwrap();
        self.ledger.verify(&self.client).await;
        self.cluster.until_whole();
        traffic.finish().await;
    }

    async fn read_back_from(&mut self, node: NodeId) {
        self.cluster.led_by(node, async || self.ledger.verify(&self.client).await).await;
    }

    /// Moves the leaders about, so that the harmed node has to answer. Damage that it finds only then takes
    /// both of its peers to repair, so neither stays away as in [`Self::read_back_from`].
    async fn read_back_under_changing_leaders(&mut self) {
        for node in self.cluster.others(HARMED) {
            self.cluster.restart(node).unwrap();
            self.ledger.verify(&self.client).await;
            self.cluster.until_whole();
        }
        self.ledger.write(&self.client).await;
        self.ledger.verify(&self.client).await;
    }

    /// Waits until the harmed node's log has an intact copy of the oldest message.
    async fn locate_first_body(&self) -> (PathBuf, u64) {
        let located = async || self.cluster.find_in_log(HARMED, self.ledger.first_body());
        until_some("the node's log has the message", located).await
    }

    /// Those beside `log/` and `index/`. The lock and the reserve hold nothing that a node reads.
    fn metadata_files(&self) -> Vec<PathBuf> {
        let folder = self.cluster.folder(HARMED);
        let mut files = disk::files(&folder);
        files.retain(|file| {
            file.parent() == Some(&folder) && !file.ends_with("lock") && !file.ends_with("reserve")
        });
        assert!(!files.is_empty());
        files
    }
}

fn largest_file(folder: &Path) -> PathBuf {
    disk::files(folder).into_iter().max_by_key(|file| file.metadata().unwrap().len()).unwrap()
}

fn cut_in_half(file: &Path) {
    let file = File::options().write(true).open(file).unwrap();
    file.set_len(file.metadata().unwrap().len() / 2).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn each_node_in_turn_restarts_with_an_empty_disk() {
    let Scene { mut cluster, client, mut ledger } = Scene::set().await;
    let traffic = Traffic::start(&cluster).await;
    for node in cluster.nodes() {
        cluster.kill(node).unwrap();
        disk::wipe(&cluster.folder(node)).unwrap();
        cluster.start_node(node).unwrap();
        ledger.write(&client).await;
        cluster.until_whole();
    }
    traffic.finish().await;
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_restarts_with_an_empty_disk_after_the_log_has_moved_on() {
    let mut scene = Scene::set().await;
    scene.churn().await;
    scene.restart_after(|folder| disk::wipe(folder).unwrap()).await;
    scene.read_back_from(HARMED).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_an_empty_disk_makes_no_quorum_with_one_that_is_behind() {
    let mut scene = Scene::set().await;
    let [a, b, c] = [1, 2, 3].map(NodeId);
    scene.cluster.kill(c).unwrap();
    scene.ledger.write(&scene.client).await;
    scene.kill_once_witnessed(&[a, b]).await;
    let Scene { cluster, client, ledger } = &mut scene;
    disk::wipe(&cluster.folder(b)).unwrap();
    cluster.start_node(b).unwrap();
    cluster.start_node(c).unwrap();

    // C's disk is current, so an operator may say so. That must not let B vote.
    cluster.until_waiting(c).await;
    runnel_client::vouch(&cluster.address(c).to_string(), PATIENCE).await.unwrap();
    throughout(5 * QUIET, async || ledger.verify_whatever_answers(client).await).await;
    client.with_deadline(QUIET).send("probe", "hello").await.expect_err("a wiped node has voted");

    cluster.start_node(a).unwrap();
    cluster.until_whole();
    scene.read_back_from(b).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_restarts_with_a_copy_of_its_older_disk() {
    let mut scene = Scene::set().await;
    // Taken within the same run of the node, so no count of its starts can give it away.
    scene.cluster.pause(HARMED).unwrap();
    let older = scene.copy_disk(HARMED);
    scene.cluster.resume(HARMED).unwrap();
    scene.ledger.write(&scene.client).await;
    scene.restart_after(|folder| disk::copy(&older, folder).unwrap()).await;
    scene.read_back_from(HARMED).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn c_is_down_a_and_b_commit_both_stop_b_comes_back_with_an_older_disk_beside_c() {
    let mut scene = Scene::set().await;
    let [a, b, c] = [1, 2, 3].map(NodeId);
    scene.cluster.kill(c).unwrap();
    scene.cluster.pause(b).unwrap();
    let older = scene.copy_disk(b);
    scene.cluster.resume(b).unwrap();
    scene.ledger.write(&scene.client).await;
    scene.kill_once_witnessed(&[a, b]).await;

    let Scene { cluster, client, ledger } = &mut scene;
    disk::copy(&older, &cluster.folder(b)).unwrap();
    cluster.start_node(b).unwrap();
    cluster.start_node(c).unwrap();
    throughout(5 * QUIET, async || ledger.verify_whatever_answers(client).await).await;
    client.with_deadline(QUIET).send("probe", "hello").await.expect_err("two old disks made a quorum");
    assert_eq!(cluster.status(b).await.state(), NodeState::Waiting);

    cluster.start_node(a).unwrap();
    cluster.until_whole();
    ledger.verify(client).await;
    scene.read_back_from(b).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_restarts_with_a_truncated_log() {
    let mut scene = Scene::set().await;
    let (segment, offset) = scene.locate_first_body().await;
    scene.ledger.write(&scene.client).await;
    scene
        .restart_after(|_| File::options().write(true).open(segment).unwrap().set_len(offset).unwrap())
        .await;
    scene.read_back_from(HARMED).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_restarts_with_a_truncated_index_file() {
    let mut scene = Scene::set().await;
    scene.churn().await;
    scene.restart_after(|folder| cut_in_half(&largest_file(&folder.join("index")))).await;
    scene.read_back_from(HARMED).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_restarts_with_each_metadata_file_truncated() {
    let mut scene = Scene::set().await;
    for file in scene.metadata_files() {
        scene.restart_after(|_| cut_in_half(&file)).await;
        scene.read_back_from(HARMED).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_restarts_with_a_flipped_bit_in_its_log_its_index_or_its_metadata() {
    let mut scene = Scene::set().await;
    scene.churn().await;
    let (folder, mut random) = (scene.cluster.folder(HARMED), StdRng::seed_from_u64(1));
    for path in [folder.join("index"), folder.join("log")].into_iter().chain(scene.metadata_files()) {
        scene.restart_after(|_| eprintln!("{:?}", disk::flip_bit(&path, &mut random).unwrap())).await;
        scene.read_back_under_changing_leaders().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bit_that_flips_in_a_message_is_never_delivered_and_is_repaired() {
    let mut scene = Scene::set().await;
    let (segment, offset) = scene.locate_first_body().await;
    let body = scene.ledger.first_body().clone();
    tokio::time::sleep(UNWITNESSED).await;
    File::options().write(true).open(segment).unwrap().write_all_at(&[body[0] ^ 1], offset).unwrap();
    assert_eq!(scene.cluster.find_in_log(HARMED, &body), None);
    scene.ledger.verify(&scene.client).await;

    // The restart takes away any copy in the node's memory.
    scene.restart_after(|_| {}).await;
    scene.read_back_under_changing_leaders().await;
    scene.locate_first_body().await;
    scene.cluster.until_whole();
    scene.read_back_from(HARMED).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_disks_are_still_good_after_their_nodes_have_run_without_them() {
    let mut scene = Scene::set().await;
    let (behind, unmounted) = (NodeId(1), [NodeId(2), NodeId(3)]);
    scene.cluster.kill(behind).unwrap();
    scene.ledger.write(&scene.client).await;
    scene.kill_once_witnessed(&unmounted).await;
    scene.cluster.start_node(behind).unwrap();
    run_without_volumes_and_then_with_them(scene, unmounted).await;
}

/// The third node still leads its shards when the two start.
#[tokio::test(flavor = "multi_thread")]
async fn two_disks_are_still_good_after_their_nodes_have_restarted_at_once_without_them() {
    let (mut scene, unmounted) = (Scene::set().await, [NodeId(2), NodeId(3)]);
    unmounted.iter().for_each(|&node| scene.cluster.kill(node).unwrap());
    run_without_volumes_and_then_with_them(scene, unmounted).await;
}

async fn run_without_volumes_and_then_with_them(scene: Scene, unmounted: [NodeId; 2]) {
    let Scene { mut cluster, client, ledger } = scene;
    let volumes =
        unmounted.map(|node| (node, cluster.folder(node), cluster.root().join(format!("volume-{node}"))));
    for (node, folder, volume) in &volumes {
        std::fs::rename(folder, volume).unwrap();
        cluster.start_node(*node).unwrap();
    }
    // That is time enough to begin a run, and have it recorded.
    tokio::time::sleep(2 * UNWITNESSED).await;
    unmounted.iter().for_each(|&node| cluster.kill(node).unwrap());
    for (node, folder, volume) in &volumes {
        _ = std::fs::remove_dir_all(folder);
        std::fs::rename(volume, folder).unwrap();
        cluster.start_node(*node).unwrap();
    }
    cluster.until_whole();
    ledger.verify(&client).await;
}
