//! `docs/operate/cold-history.md`, with a real bucket.

use std::collections::BTreeMap;
use std::fs;

use runnel_bench::cluster::{disk, http_addresses};
use runnel_client::{Client, Code, Message, NodeId, Start};
use rustix::process::Signal;
use tempfile::tempdir;

use crate::harness::backups::REPLACE;
use crate::harness::bucket::{BUCKET, Bucket};
use crate::harness::guarded::{Guarded, talk};
use crate::harness::program::{Ended, run, runnel};
use crate::harness::web::expect;
use crate::harness::*;

const CHANNELS: u64 = 12;
const MESSAGES: u64 = 20;

type Conversations = BTreeMap<String, Vec<Message>>;

struct Site {
    cluster: Cluster,
    bucket: Bucket,
}

impl Site {
    async fn start(nodes: usize) -> Site {
        let bucket = Bucket::start().await;
        Site {
            cluster: Cluster::start_with(nodes, |options| options.environment = bucket.environment()),
            bucket,
        }
    }

    async fn operate(&self, words: &str) -> Ended {
        run(self.bucket.introduce_to(&mut runnel(words)).env("RUNNEL_SERVERS", self.cluster.servers())).await
    }

    /// Has some conversations, and waits until all of them are in the bucket.
    async fn fill(&self, client: &Client) -> Conversations {
        let mut conversations = Conversations::new();
        for name in (0..CHANNELS).map(|number| format!("chat-{number}")) {
            let sends = Vec::from_iter((0..MESSAGES).map(|_| client.send(name.as_str(), random_body(500))));
            let positions = futures_util::future::try_join_all(sends).await.unwrap();
            commit(client, name.as_str(), *positions.last().unwrap()).await;
            conversations.insert(name.clone(), read_all(client, name.as_str()).await);
        }
        self.operate("cluster set --cold-after 100ms").await.ok();
        self.operate(&format!("cluster set --bucket s3://{BUCKET}/history")).await.ok();
        for name in conversations.keys() {
            let is_cold = async || {
                let before = self.cluster.total("cold_reads").await;
                let since = Start::Since(conversations[name].last().unwrap().time);
                client.read(name.as_str(), since, 0).await.unwrap();
                self.cluster.total("cold_reads").await > before
            };
            until("a conversation is read from the bucket", is_cold).await;
        }
        conversations
    }

    /// Prunes twice, which must delete nothing, and again years later. Gives how many packs that has deleted, and how many it has kept.
    async fn prune(&self, flags: &str) -> (u64, u64) {
        let first = self.operate(&format!("cluster prune-bucket --json {flags}")).await.json();
        assert_eq!(first["packs"], 0);
        assert_eq!(self.operate("cluster prune-bucket --json").await.json()["packs"], 0);
        let mut later = runnel("cluster prune-bucket --json");
        let later =
            self.bucket.introduce_much_later(&mut later).env("RUNNEL_SERVERS", self.cluster.servers());
        let pruned = run(later).await.json();
        assert_eq!(pruned["packs"], first["waiting_packs"]);
        (pruned["packs"].as_u64().unwrap(), pruned["kept_packs"].as_u64().unwrap())
    }

    /// How many packs a dry run takes for garbage.
    async fn garbage(&self) -> u64 {
        self.operate("cluster prune-bucket --json --dry-run").await.json()["waiting_packs"].as_u64().unwrap()
    }
}

async fn assert_whole(client: &Client, conversations: &Conversations) {
    for (name, messages) in conversations {
        assert!(read_all(client, name.as_str()).await == *messages, "{name} has changed");
    }
}

async fn delete_all(client: &Client, conversations: &Conversations) {
    for name in conversations.keys() {
        client.delete(name.as_str(), false).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn history_in_a_bucket_outlasts_splits_restarts_and_an_outage_and_is_pruned_once_deleted() {
    let mut site = Site::start(3).await;
    site.operate("cluster prune-bucket").await.failed(1, "has no bucket");
    site.operate("cluster set --bucket /a/folder").await.failed(2, "s3://BUCKET");
    let mut mistyped = runnel(&format!(
        "cluster set --bucket s3://{BUCKET}/other-history --servers {}",
        site.cluster.servers()
    ));
    run(site.bucket.introduce_to(&mut mistyped).env("AWS_SECRET_ACCESS_KEY", "mistyped"))
        .await
        .failed(1, "has not been set");

    let client = site.cluster.client().await;
    let conversations = site.fill(&client).await;
    assert_refused(client.set_bucket("s3://another").await, Code::Unsafe);
    site.operate("cluster split 1").await.ok();
    site.operate("cluster erase").await.ok();
    for (node, messages) in site.cluster.nodes().zip(conversations.values()) {
        assert_eq!(site.cluster.find_in_log(node, &messages[0].body), None);
    }
    assert!(site.prune("").await.1 > 0);

    site.cluster.kill_all();
    site.bucket.signal(Signal::STOP);
    site.cluster.start_all();
    let positions = send_numbers(&client, "live", 3).await;
    take(&mut client.attach("live").await.unwrap(), &positions).await;
    assert_refused(client.read("chat-0", Start::Oldest, 0).await, Code::Unavailable);
    site.bucket.signal(Signal::CONT);
    until("the bucket is back", async || client.read("chat-0", Start::Oldest, 0).await.is_ok()).await;
    assert_whole(&client, &conversations).await;

    delete_all(&client, &conversations).await;
    let packs = site.garbage().await;
    assert!(packs > 0);
    assert_eq!([site.prune("").await, site.prune("").await], [(packs, 0), (0, 0)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prune_deletes_nothing_that_an_absent_member_refers_to() {
    let mut site = Site::start(3).await;
    let client = site.cluster.client().await;
    let conversations = site.fill(&client).await;
    site.cluster.kill(NodeId(3)).unwrap();
    delete_all(&client, &conversations).await;
    let packs = site.garbage().await;
    site.operate("cluster prune-bucket --wait 3s").await.failed(1, "node 3 does not answer");
    site.cluster.start_node(NodeId(3)).unwrap();
    assert_eq!(site.prune("").await, (packs, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn only_one_copy_of_a_data_folder_may_prune() {
    let mut site = Site::start(1).await;
    let conversations = site.fill(&site.cluster.client().await).await;
    let (data, other) = (site.cluster.folder(NodeId(1)), site.cluster.root().join("other"));
    let exchange = |cluster: &mut Cluster| {
        let spare = cluster.root().join("spare");
        [(&data, &spare), (&other, &data), (&spare, &other)]
            .iter()
            .for_each(|it| fs::rename(it.0, it.1).unwrap());
        cluster.start_all();
    };
    site.cluster.kill_all();
    disk::copy(&data, &other).unwrap();
    // First the copy runs, and then the original.
    for is_copy in [true, false] {
        exchange(&mut site.cluster);
        let client = site.cluster.client().await;
        assert_whole(&client, &conversations).await;
        delete_all(&client, &conversations).await;
        if is_copy {
            site.operate("cluster prune-bucket").await.failed(1, "has been copied or moved");
        }
        site.cluster.kill_all();
    }

    exchange(&mut site.cluster);
    assert!(site.prune("--abandon-other-copies").await.0 > 0);
    let client = site.cluster.client().await;
    delete_all(&client, &site.fill(&client).await).await;
    assert!(site.prune("").await.0 > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_sets_the_bucket_may_not_prune() {
    let mut site = Site::start(1).await;
    let (data, original) = (site.cluster.folder(NodeId(1)), site.cluster.root().join("original"));
    site.cluster.kill_all();
    fs::rename(&data, &original).unwrap();
    disk::copy(&original, &data).unwrap();
    site.cluster.start_all();
    let client = site.cluster.client().await;
    delete_all(&client, &site.fill(&client).await).await;
    site.operate("cluster prune-bucket").await.failed(1, "has been copied or moved");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clone_may_not_prune_once_its_original_has_run() {
    let mut site = Site::start(1).await;
    let conversations = site.fill(&site.cluster.client().await).await;
    let (data, clone) = (site.cluster.folder(NodeId(1)), site.cluster.root().join("clone"));
    site.cluster.kill_all();
    disk::copy(&data, &clone).unwrap();
    site.cluster.start_all();
    assert_whole(&site.cluster.client().await, &conversations).await;
    until("the original has reached its bucket", async || site.cluster.total("bucket_checks").await > 0)
        .await;
    site.cluster.kill_all();

    // With the same path and this very file, nothing on the machine tells the clone from its original.
    fs::rename(data.join("first-place"), clone.join("first-place")).unwrap();
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&clone, &data).unwrap();
    site.cluster.start_all();
    delete_all(&site.cluster.client().await, &conversations).await;
    site.operate("cluster prune-bucket").await.failed(1, "two copies of a data folder have run");
    assert!(site.prune("--abandon-other-copies").await.0 > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_in_a_pack_is_noticed_and_costs_backups_and_restores_only_its_extent() {
    let (mut site, archive, node) = (Site::start(1).await, tempdir().unwrap(), NodeId(1));
    let conversations = site.fill(&site.cluster.client().await).await;
    let (from, data) = (archive.path().display(), site.cluster.folder(node));
    site.operate(&format!("backup --to {from}")).await.ok();
    let copies = disk::files(archive.path()).into_iter().filter(|it| it.extension() == Some("cold".as_ref()));
    let copy = copies.max_by_key(|it| it.metadata().unwrap().len()).unwrap();
    // Adding the CRC's own polynomial leaves the CRC as it was.
    let mut bytes = fs::read(&copy).unwrap();
    bytes.iter_mut().zip(0x1_db71_0641_u64.to_le_bytes()).for_each(|(byte, change)| *byte ^= change);
    fs::write(&copy, bytes).unwrap();
    site.operate(&format!("backup verify {from}")).await.failed(1, "fails its checksum");

    // The first restore puts the changed pack in a bucket, and the second is of a backup of that.
    let address = site.cluster.address(node);
    for _ in 0..2 {
        site.cluster.kill_all();
        disk::wipe(&data).unwrap();
        let restore =
            format!("restore {REPLACE} --from {from} --address {address} --data {}", data.display());
        assert_eq!(site.operate(&restore).await.status, Some(1));
        site.operate(&format!("{restore} --accept-data-loss")).await.ok();
        site.cluster.start_all();
        let (client, mut whole) = (site.cluster.client().await, 0);
        for (name, messages) in &conversations {
            whole +=
                u64::from(client.read(name, Start::Oldest, 0).await.is_ok_and(|it| it.messages == *messages));
        }
        assert_eq!(whole, CHANNELS - 1);
        site.operate(&format!("backup --to {from}")).await.failed(1, "is incomplete");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_has_the_cold_history_and_no_cluster_s_prune_harms_another() {
    let (mut site, folder, node) = (Site::start(1).await, tempdir().unwrap(), NodeId(1));
    let (client, archive) = (site.cluster.client().await, folder.path().join("archive"));
    let (conversations, from) = (site.fill(&client).await, format!("'{}'", archive.display()));
    let back_up = async || site.operate(&format!("backup --json --to {from}")).await.json();
    let copies = || {
        Vec::from_iter(disk::files(&archive).into_iter().filter(|it| it.extension() == Some("cold".as_ref())))
    };
    assert_eq!(back_up().await["messages"], CHANNELS * MESSAGES);
    let first_copies = copies();
    assert_eq!(back_up().await["messages"], CHANNELS * MESSAGES);
    site.operate(&format!("backup prune {from} --keep-last 1")).await.ok();
    assert_eq!(copies(), first_copies);

    let (data, original) = (site.cluster.folder(node), site.cluster.root().join("original"));
    let restore =
        format!("restore --from {from} --address {} --data '{}'", site.cluster.address(node), data.display());
    site.cluster.kill_all();
    fs::rename(&data, &original).unwrap();
    let intact = fs::read(&first_copies[0]).unwrap();
    fs::write(&first_copies[0], [&[!intact[0]], &intact[1..]].concat()).unwrap();
    site.operate(&format!("backup verify {from}")).await.failed(1, "fails its checksum");
    site.operate(&format!("{restore} {REPLACE}")).await.failed(1, "fails its checksum");
    fs::write(&first_copies[0], intact).unwrap();
    site.operate(&format!("backup verify {from}")).await.ok();

    // A copy, then the original, then its replacement. Each empties its own folder of the bucket before the next starts.
    for flags in
        [Some("--as-copy".to_owned()), None, Some(format!("{REPLACE} --bucket s3://{BUCKET}/elsewhere"))]
    {
        match flags {
            Some(flags) => drop(site.operate(&format!("{restore} {flags}")).await.ok()),
            None => fs::rename(&original, &data).unwrap(),
        }
        site.cluster.start_all();
        let client = site.cluster.client().await;
        assert_eq!(site.prune("").await.1, first_copies.len() as u64);
        assert_whole(&client, &conversations).await;
        delete_all(&client, &conversations).await;
        assert_eq!(site.prune("").await, (first_copies.len() as u64, 0));
        site.cluster.kill_all();
        fs::remove_dir_all(&data).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trimmed_conversation_is_exported_from_a_backup_s_cold_history() {
    let (site, folder) = (Site::start(1).await, tempdir().unwrap());
    let [file, archive] = ["turns", "archive"].map(|name| folder.path().join(name));
    let import = async |lines: String| {
        fs::write(&file, lines).unwrap();
        site.operate(&format!("turns import '{}'", file.display())).await.ok();
    };
    let turn =
        |id| format!(r#"{{"conversation":"c","id":"{id}","content":{id},"created_at":1500000000000}}"#);
    import(Vec::from_iter((0..30).map(turn)).join("\n")).await;
    site.operate("cluster set --cold-after 100ms").await.ok();
    site.operate(&format!("cluster set --bucket s3://{BUCKET}/history")).await.ok();
    let is_cold = async || {
        site.operate("turns export c").await.ok();
        site.cluster.total("cold_reads").await > 0
    };
    until("the conversation is read from the bucket", is_cold).await;
    site.operate("cluster set --cold-after 1h").await.ok();
    import(r#"{"type":"trimmed","conversation":"c","id":"10","created_at":1500000000000}"#.into()).await;
    import(turn(30)).await;

    site.operate(&format!("backup --to '{}'", archive.display())).await.ok();
    assert!(disk::files(&archive).iter().any(|it| it.extension() == Some("cold".as_ref())));
    let exported = site.operate(&format!("turns export c --from '{}'", archive.display())).await.ok();
    assert_eq!(exported, site.operate("turns export c").await.ok());
    assert_eq!(exported.lines().count(), 21);
}

#[tokio::test(flavor = "multi_thread")]
async fn http_reads_that_wait_for_the_bucket_keep_none_of_their_subject_s_others_waiting() {
    // More than a subject's turns at one shard.
    const READERS: u64 = 36;
    let (bucket, node) = (Bucket::start().await, NodeId(1));
    let guarded = Guarded::start_with(1, |options| {
        (options.environment, options.http) =
            (bucket.environment(), http_addresses(&options.addresses).unwrap());
    });
    let (client, http) = (guarded.cluster.client().await, guarded.cluster.http(node).unwrap());
    commit(&client, "ada/old", client.send("ada/old", "old").await.unwrap()).await;
    client.send("ada/new", "new").await.unwrap();
    client.set_cold_after(std::time::Duration::from_millis(100)).await.unwrap();
    client.set_bucket(&format!("s3://{BUCKET}")).await.unwrap();
    until("it has moved", async || client.inspect("ada/old").await.unwrap().last_cold.is_some()).await;

    bucket.signal(Signal::STOP);
    let token = guarded.token("backend", &talk("ada/"));
    let get = |status, name| {
        let request = format!("GET /v1/topics/default/ada/{name}?access_token={token}");
        std::thread::spawn(move || drop(expect(status, http, &request, &[], "")))
    };
    let readers = Vec::from_iter((0..READERS).map(|_| get(200, "old")));
    let have_arrived = async || guarded.cluster.status(node).await.counters["cold_reads"] >= READERS;
    until("all of them wait for the bucket", have_arrived).await;
    get(200, "new").join().unwrap();
    bucket.signal(Signal::CONT);
    readers.into_iter().for_each(|reader| reader.join().unwrap());
}
