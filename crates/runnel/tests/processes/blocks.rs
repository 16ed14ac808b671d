//! Answers that have been packed into blocks meet everything that reads, copies, repairs or erases messages.

use std::fs;
use std::path::{Path, PathBuf};

use futures_util::future::try_join_all;
use runnel_bench::cluster::disk;
use runnel_client::{Bytes, Client, Message, NodeId, TopicChange};
use runnel_store::memory::with_frames_expanded;

use crate::harness::bucket::{BUCKET, Bucket};
use crate::harness::disasters::{B, C};
use crate::harness::*;

const ANSWERS: usize = 6;
const CHUNKS: usize = 400;
/// So many of each answer's first chunks have [`SECRET`].
const SECRET_CHUNKS: usize = 30;
const SECRET: &str = "my diagnosis";

fn name(answer: usize) -> String {
    format!("alice@example.com/answer-{answer}")
}

fn chunk(answer: usize, number: usize) -> Bytes {
    let text = if number < SECRET_CHUNKS { SECRET } else { "word" };
    format!(r#"{{"type":"text-delta","id":"msg_01XFDUDYJgAACzvnptvVoYE{answer}","delta":" {text} {answer}.{number}"}}"#).into()
}

/// Every answer's messages, with their positions and times.
async fn read_answers(client: &Client) -> Vec<Vec<Message>> {
    futures_util::future::join_all((0..ANSWERS).map(|answer| read_all(client, name(answer)))).await
}

/// Streams the answers side by side, and waits until every node has packed them. Gives them as they were before that.
async fn packed_answers(cluster: &Cluster, client: &Client) -> Vec<Vec<Message>> {
    let history = Some(runnel_client::NEVER);
    client.set_topic(TopicChange { history, ..topic("default") }).await.unwrap();
    let chunks = (0..CHUNKS).flat_map(|number| (0..ANSWERS).map(move |answer| (answer, number)));
    try_join_all(chunks.map(|(answer, number)| client.send(name(answer), chunk(answer, number))))
        .await
        .unwrap();
    let answers = read_answers(client).await;
    for (answer, messages) in answers.iter().enumerate() {
        assert!(
            messages.iter().map(|it| it.body.clone()).eq((0..CHUNKS).map(|number| chunk(answer, number)))
        );
    }
    until("every node has packed the answers", async || {
        // A window is four segments that have messages, and each pass of erasure ends a segment.
        try_join_all((0..CHUNKS).map(|number| client.send("filler", chunk(ANSWERS, CHUNKS + number))))
            .await
            .unwrap();
        cluster.run("cluster erase").await.ok();
        traces(cluster, "msg_01XFDUDYJgAACzvnptvVoYE0").iter().all(|file| is_kept(file))
    })
    .await;
    client.delete("filler", true).await.unwrap();
    cluster.run("cluster erase").await.ok();
    answers
}

fn is_kept(file: &Path) -> bool {
    file.extension().is_some_and(|it| it == "kept")
}

fn kept_files(cluster: &Cluster, node: NodeId) -> Vec<PathBuf> {
    let mut files = disk::files(&cluster.folder(node).join("log"));
    files.retain(|file| is_kept(file));
    files
}

fn assert_small(cluster: &Cluster, node: NodeId) {
    let bytes: u64 = kept_files(cluster, node).iter().map(|file| fs::metadata(file).unwrap().len()).sum();
    assert!((1..ANSWERS as u64 * 4_000).contains(&bytes), "node {node} has {bytes} bytes");
}

/// The nodes' files that have some text, compressed or not.
fn traces(cluster: &Cluster, text: &str) -> Vec<PathBuf> {
    let has_text = |bytes| memchr::memmem::find(&with_frames_expanded(bytes), text.as_bytes()).is_some();
    let files = cluster.nodes().flat_map(|node| disk::files(&cluster.folder(node)));
    files.filter(|file| !file.ends_with("reserve") && fs::read(file).is_ok_and(has_text)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn erasure_takes_trimmed_messages_and_deleted_channels_out_of_blocks_after_a_split() {
    let mut cluster = Cluster::start_sharded(3, 1, 0);
    let client = cluster.client().await;
    let mut answers = packed_answers(&cluster, &client).await;
    cluster.run("cluster split 1").await.ok();
    assert!(traces(&cluster, SECRET).len() >= 3);
    for (answer, messages) in answers.iter_mut().enumerate() {
        let trimmed = messages.drain(..SECRET_CHUNKS).next_back().unwrap().position;
        commit(&client, name(answer), trimmed).await;
        client.append(name(answer), crate::effects::with(None, Some(trimmed))).await.unwrap();
    }
    cluster.run("cluster erase").await.ok();
    assert_eq!(traces(&cluster, SECRET), Vec::<PathBuf>::new());
    until("the cuts are counted", async || cluster.total("blocks_cut").await >= 3 * ANSWERS as u64).await;

    cluster.kill_all();
    cluster.start_all();
    for (read, kept) in read_answers(&client).await.iter().zip(&answers) {
        assert_eq!(read[..read.len() - 1], kept[..]);
    }
    client.delete(name(0), true).await.unwrap();
    cluster.run("cluster erase").await.ok();
    assert_eq!([name(0).as_str(), "word 0."].map(|text| traces(&cluster, text).len()), [0, 0]);
    assert!(traces(&cluster, "word 1.").len() >= 3);
    cluster.assert_replicas_equal();
}

#[tokio::test(flavor = "multi_thread")]
async fn packed_answers_stay_whole_and_small_through_a_transfer_a_repair_and_a_restore() {
    let (mut cluster, archive) = (Cluster::start_sharded(3, 2, 0), tempfile::tempdir().unwrap());
    let client = cluster.client().await;
    let answers = packed_answers(&cluster, &client).await;
    assert_eq!(read_answers(&client).await, answers);

    cluster.kill(B).unwrap();
    disk::wipe(&cluster.folder(B)).unwrap();
    cluster.start_node(B).unwrap();
    let has_packed =
        async || cluster.status(B).await.counters["packed_messages"] >= (ANSWERS * CHUNKS / 2) as u64;
    until("the copies are packed", has_packed).await;
    cluster.run("cluster wait").await.ok();
    assert_small(&cluster, B);

    cluster.kill(C).unwrap();
    for file in kept_files(&cluster, C) {
        let mut bytes = fs::read(&file).unwrap();
        bytes.iter_mut().step_by(100).for_each(|byte| *byte ^= 1);
        fs::write(file, bytes).unwrap();
    }
    cluster.start_node(C).unwrap();
    cluster.until_whole();
    cluster.led_by(C, async || assert_eq!(read_answers(&client).await, answers)).await;
    until("a block is repaired", async || cluster.status(C).await.counters["repaired_messages"] >= 4).await;

    cluster.back_up(archive.path(), "").await;
    cluster.restore(archive.path(), "").await;
    cluster.nodes().for_each(|node| assert_small(&cluster, node));
    cluster.start_all();
    let essence = |answers: Vec<Vec<Message>>| {
        Vec::from_iter(answers.into_iter().flatten().map(|it| (it.position, it.time, it.body)))
    };
    assert_eq!(essence(read_answers(&cluster.client().await).await), essence(answers));
    cluster.assert_replicas_equal();
}

#[tokio::test(flavor = "multi_thread")]
async fn packed_answers_move_to_a_bucket_leave_the_disks_and_read_back() {
    let bucket = Bucket::start().await;
    let cluster = Cluster::start_with(3, |options| options.environment = bucket.environment());
    let client = cluster.client().await;
    let answers = packed_answers(&cluster, &client).await;
    for (answer, messages) in answers.iter().enumerate() {
        commit(&client, name(answer), messages[CHUNKS - 1].position).await;
    }
    for setting in ["--cold-after 100ms".into(), format!("--bucket s3://{BUCKET}/history")] {
        let mut set = program::runnel(&format!("cluster set {setting} --servers {}", cluster.servers()));
        program::run(bucket.introduce_to(&mut set)).await.ok();
    }
    let have_left = async || {
        cluster.run("cluster erase").await.ok();
        traces(&cluster, "text-delta").is_empty()
    };
    until("the blocks have left the disks", have_left).await;
    assert_eq!(read_answers(&client).await, answers);
}
