//! Messages that were logged without their channel's name meet everything that reads, copies, counts or erases messages.

use std::fs;
use std::path::PathBuf;

use futures_util::future::try_join_all;
use runnel_auth::Quota;
use runnel_bench::cluster::disk;
use runnel_client::{Append, Bytes, Client, Code, NodeId, Position, wire};
use runnel_store::memory::with_frames_expanded;

use crate::harness::backups::back_up;
use crate::harness::bucket::{BUCKET, Bucket};
use crate::harness::disasters::{A, B, C, salvage};
use crate::harness::guarded::{Guarded, LONG, sign, talk};
use crate::harness::*;

const BURST: usize = 20;

/// A channel, and what has been acknowledged on it.
struct Stream {
    name: String,
    body_bytes: usize,
    sent: Vec<(Position, Bytes)>,
}

impl Stream {
    fn new(name: impl Into<String>) -> Stream {
        Stream { name: name.into(), body_bytes: 24, sent: Vec::new() }
    }

    /// Makes a burst of sends and an append of two messages, until all of those have been logged as rows. Nothing else may be streaming.
    async fn write(&mut self, cluster: &Cluster, client: &Client) {
        let are_all_rows = async || {
            let (before, bodies) =
                (cluster.total("rows").await, [(); BURST].map(|()| random_body(self.body_bytes)));
            let sends = bodies.clone().map(|body| client.send(self.name.as_str(), body));
            self.sent.extend(try_join_all(sends).await.unwrap().into_iter().zip(bodies));

            let bodies = [(); 2].map(|()| random_body(self.body_bytes));
            let messages = bodies.clone().map(|body| wire::Send { body, headers: Vec::new() }).into();
            let appended = client.append(self.name.as_str(), Append { messages, ..Append::default() }).await;
            let end = appended.unwrap().end.unwrap();
            self.sent.extend([Position::new(end.life, end.seq - 1), end].into_iter().zip(bodies));
            cluster.total("rows").await > before + BURST as u64
        };
        until("a burst is logged as rows", are_all_rows).await;
    }

    fn last(&self) -> &(Position, Bytes) {
        self.sent.last().unwrap()
    }

    async fn verify(&self, client: &Client) {
        let read = read_all(client, self.name.as_str()).await.into_iter().map(|it| (it.position, it.body));
        assert_eq!(Vec::from_iter(read), self.sent, "{}", self.name);
    }

    /// The nodes' files that have its name or one of its bodies.
    fn traces(&self, cluster: &Cluster) -> Vec<PathBuf> {
        let secrets = || self.sent.iter().map(|(_, body)| &body[..]).chain([self.name.as_bytes()]);
        let has_secret = |bytes: Vec<u8>| secrets().any(|it| memchr::memmem::find(&bytes, it).is_some());
        let files = cluster.nodes().flat_map(|node| disk::files(&cluster.folder(node)));
        files
            .filter(|file| {
                !file.ends_with("reserve") && fs::read(file).map(with_frames_expanded).is_ok_and(has_secret)
            })
            .collect()
    }
}

/// Two streams in each shard.
async fn streams(cluster: &Cluster, client: &Client) -> Vec<Stream> {
    let mut streams = Vec::new();
    for shard in shards(client).await {
        streams.extend(names_in(client, shard, "default", "answer").take(2).map(Stream::new));
    }
    write_all(&mut streams, cluster, client).await;
    streams
}

async fn write_all(streams: &mut [Stream], cluster: &Cluster, client: &Client) {
    for stream in streams {
        stream.write(cluster, client).await;
    }
}

async fn verify_all(streams: &[Stream], client: &Client) {
    for stream in streams {
        stream.verify(client).await;
    }
}

/// An erasure ends only after a checkpoint on each node.
async fn checkpoint(cluster: &Cluster) {
    cluster.run("cluster erase").await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_channel_that_is_deleted_while_it_has_a_handle_leaves_no_name_or_body_after_an_erasure() {
    let mut cluster = Cluster::start_sharded(3, 1, 0);
    let (client, mut kept) = (cluster.client().await, Stream::new("kept"));
    for restarts in [false, true] {
        let mut secret = Stream::new(format!("alice@example.com/restarts-{restarts}"));
        kept.write(&cluster, &client).await;
        // So that a checkpoint has the handle.
        let erase = cluster.begin("cluster erase").end();
        let stream = async {
            loop {
                secret.write(&cluster, &client).await;
            }
        };
        tokio::select! { ended = erase => ended.ok(), _ = stream => unreachable!() };
        secret.write(&cluster, &client).await;
        assert!(secret.traces(&cluster).len() >= 3);
        client.delete(secret.name.as_str(), true).await.unwrap();
        if restarts {
            cluster.kill_all();
            cluster.start_all();
        }
        cluster.run("cluster erase").await.ok();
        assert_eq!(secret.traces(&cluster), Vec::<PathBuf>::new());
        kept.verify(&client).await;
    }
    cluster.assert_replicas_equal();
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_outlast_a_split_a_transfer_and_a_repair() {
    let mut cluster = Cluster::start_sharded(3, 1, 0);
    let client = cluster.client().await;
    // Shorter bodies would be packed into blocks to save their heads, and a whole block would then be repaired.
    let stream = |number| Stream { body_bytes: 100, ..Stream::new(format!("answer-{number}")) };
    let mut streams = Vec::from_iter((0..8).map(stream));
    write_all(&mut streams, &cluster, &client).await;
    let split = cluster.begin("cluster split 1").end();
    tokio::join!(split, write_all(&mut streams, &cluster, &client)).0.ok();
    checkpoint(&cluster).await;
    write_all(&mut streams, &cluster, &client).await;

    cluster.kill(C).unwrap();
    disk::wipe(&cluster.folder(C)).unwrap();
    cluster.start_node(C).unwrap();
    write_all(&mut streams, &cluster, &client).await;
    cluster.until_whole();
    checkpoint(&cluster).await;

    // The first was in the transfer, and the second came behind it.
    let damaged = [&streams[0].sent[2 * BURST].1, &streams[7].last().1];
    cluster.kill(C).unwrap();
    assert!(damaged.iter().all(|body| cluster.damage_in_log(C, body) > 0));
    cluster.start_node(C).unwrap();
    cluster.until_whole();
    cluster.led_by(C, async || verify_all(&streams, &client).await).await;
    until("both are counted", async || cluster.status(C).await.counters["repaired_messages"] == 2).await;
    cluster.assert_replicas_equal();
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_are_restored_from_backups_of_running_nodes_and_of_killed_ones() {
    let (mut cluster, archive) = (Cluster::start_sharded(3, 2, 0), tempfile::tempdir().unwrap());
    let mut streams = streams(&cluster, &cluster.client().await).await;
    for is_online in [true, false] {
        write_all(&mut streams, &cluster, &cluster.client().await).await;
        if is_online {
            cluster.back_up(archive.path(), "").await;
        } else {
            cluster.kill_all();
            back_up(archive.path(), &cluster.folders()).await.ok();
        }
        cluster.restore(archive.path(), "").await;
        cluster.start_all();
        verify_all(&streams, &cluster.client().await).await;
    }
    cluster.assert_replicas_equal();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_keeps_rows_whose_handles_are_in_a_checkpoint_or_only_in_the_log() {
    let mut cluster = Cluster::start_sharded(3, 2, 0);
    let client = cluster.client().await;
    let mut streams = streams(&cluster, &client).await;
    checkpoint(&cluster).await;
    write_all(&mut streams, &cluster, &client).await;
    let has_all = |node: NodeId| streams.iter().all(|it| cluster.find_in_log(node, &it.last().1).is_some());
    until("the survivor has every row", async || has_all(A)).await;
    cluster.kill_all();
    cluster.start_node(A).unwrap();
    salvage(&cluster, &[B, C]).await;
    let client = disasters::client_of(&cluster, A);
    verify_all(&streams, &client).await;
    for stream in &streams {
        assert_eq!(client.send(stream.name.as_str(), "more").await.unwrap().seq, stream.last().0.seq + 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_move_to_a_bucket_leave_the_disks_and_read_back() {
    let bucket = Bucket::start().await;
    let mut cluster = Cluster::start_with(3, |options| options.environment = bucket.environment());
    let client = cluster.client().await;
    let mut streams = streams(&cluster, &client).await;
    for stream in &streams {
        commit(&client, stream.name.as_str(), stream.last().0).await;
    }
    for setting in ["--cold-after 100ms".into(), format!("--bucket s3://{BUCKET}/history")] {
        let mut set = program::runnel(&format!("cluster set {setting} --servers {}", cluster.servers()));
        program::run(bucket.introduce_to(&mut set)).await.ok();
    }
    let have_left = async || {
        checkpoint(&cluster).await;
        cluster.nodes().all(|node| streams.iter().all(|it| cluster.find_in_log(node, &it.last().1).is_none()))
    };
    until("the rows have left the disks", have_left).await;
    // The leaders still have them in memory.
    cluster.kill_all();
    cluster.start_all();
    write_all(&mut streams, &cluster, &client).await;
    verify_all(&streams, &client).await;
    assert!(cluster.total("cold_reads").await > 0);
    cluster.assert_replicas_equal();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handle_lends_no_right_and_its_rows_count_with_their_name_against_a_quota() {
    const ROWS: usize = 1_000;
    let mut guarded = Guarded::start(1, &[]);
    let signer = guarded.signer.clone().with_quota(Quota { stored_bytes: 1_000_000, ..Quota::default() });
    let token = sign(&signer, "alice", LONG, &talk("alice/"));
    let (alice, bob) =
        (guarded.client(&token).await, guarded.client(&guarded.token("bob", &talk("bob/"))).await);
    let mut stream = Stream::new(format!("alice/{}", "x".repeat(200)));
    while stream.sent.len() < ROWS {
        stream.write(&guarded.cluster, &alice).await;
    }
    assert_refused(bob.send(stream.name.as_str(), "x").await, Code::Forbidden);
    guarded.cluster.kill_all();
    guarded.cluster.start_all();

    // The log refuses a send to a closed channel if the quota does not, so trying one stores nothing.
    let operator = guarded.cluster.client().await;
    operator.send("alice/closed", "x").await.unwrap();
    operator.close_channel("alice/closed").await.unwrap();
    let has_room_for = async |bytes: usize| {
        tokio::time::sleep(QUIET).await;
        alice.send("alice/closed", vec![0; bytes]).await.unwrap_err().code() != Code::QuotaExceeded
    };
    let with_names = stream.sent.len() * (stream.name.len() + stream.body_bytes);
    until("the names are counted", async || !has_room_for(1_000_000 - with_names).await).await;

    // The trim leaves a twentieth, which must be measured.
    let trimmed = stream.sent[stream.sent.len() * 19 / 20].0;
    commit(&operator, stream.name.as_str(), stream.last().0).await;
    operator.append(stream.name.as_str(), crate::effects::with(None, Some(trimmed))).await.unwrap();
    until("the names are discounted", async || has_room_for(1_000_000 - with_names / 4).await).await;
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn rows_outlast_losses_of_power_before_and_after_a_checkpoint() {
    use crate::harness::volatile_disk::{Loss, VolatileDisk};
    let disk = VolatileDisk::new();
    let mut cluster = disk.start_cluster(3);
    let client = cluster.client().await;
    let mut streams = streams(&cluster, &client).await;
    for (loss, has_checkpoint) in
        [(Loss::Everything, false), (Loss::TornWrites, true), (Loss::Everything, true)]
    {
        if has_checkpoint {
            let erase = cluster.begin("cluster erase").end();
            tokio::join!(erase, write_all(&mut streams, &cluster, &client)).0.ok();
        }
        write_all(&mut streams, &cluster, &client).await;
        disk.cut_power(&mut cluster, loss);
        cluster.start_all();
        verify_all(&streams, &client).await;
    }
    cluster.assert_replicas_equal();
}
