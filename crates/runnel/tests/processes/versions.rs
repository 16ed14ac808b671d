//! A node meets disks, nodes and clients of other releases. It says which versions clash and what to do,
//! changes nothing, and takes none of it for damage.
//!
//! The other release is played by bytes that are written out here, since those must never change.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::thread;

use runnel_bench::cluster::{disk, free_addresses};
use runnel_client::{Code, NodeId};
use runnel_model::channel::Key;
use runnel_model::codec::Reader;
use runnel_model::ids::{SpaceId, TopicId};
use runnel_model::storage::{Changes, Checkpoint, Job, Saved};

use crate::harness::program::{run, runnel};
use crate::harness::wire::Socket;
use crate::harness::*;

const NODE: NodeId = NodeId(3);
const SEGMENT: &str = "log/0000000001.log";

fn contents(folder: &Path) -> Vec<(Vec<u8>, PathBuf)> {
    disk::files(folder).into_iter().map(|file| (fs::read(&file).unwrap(), file)).collect()
}

fn edit(file: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(file).unwrap();
    change(&mut bytes);
    fs::write(file, bytes).unwrap();
}

/// Puts the checksum of some bytes at `at`.
fn seal(bytes: &mut [u8], covered: std::ops::Range<usize>, at: usize) {
    let checksum = crc32fast::hash(&bytes[covered]);
    bytes[at..at + 4].copy_from_slice(&checksum.to_le_bytes());
}

/// One of three nodes, which would rebuild a damaged disk, must refuse its folder once `rewrite` has been at
/// it. The files that `kept` names stay as they are, and with the folder put back the node serves again.
async fn is_refused(rewrite: impl FnOnce(&Path), kept: &[&str], words: &[&str]) {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    // The other two may have answered alone, and this node's last batch is not rewritten.
    cluster.until_whole();
    ledger.write(&client).await;
    cluster.until_whole();
    cluster.kill(NODE).unwrap();
    let (folder, original) = (cluster.folder(NODE), cluster.root().join("original"));
    disk::copy(&folder, &original).unwrap();
    rewrite(&folder);

    let look = || kept.iter().flat_map(|name| contents(&folder.join(name))).collect::<Vec<_>>();
    let before = look();
    let ended = run(&mut cluster.command(NODE)).await;
    let ended = words.iter().fold(ended, |ended, words| ended.failed(1, words));
    assert!(!ended.stderr.contains("damage") && !folder.join("set-aside").exists(), "{ended:?}");
    assert!(!before.is_empty() && look() == before, "the folder has changed");

    disk::copy(&original, &folder).unwrap();
    cluster.start_node(NODE).unwrap();
    cluster.until_whole();
    ledger.verify(&client).await;
}

fn set_format(folder: &Path, format: u32) {
    edit(&folder.join("identity"), |bytes| {
        assert_eq!(bytes[4..8], 9u32.to_le_bytes());
        bytes[4..8].copy_from_slice(&format.to_le_bytes());
        let length = bytes.len();
        seal(bytes, 4..length, 0);
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_of_an_earlier_format_is_refused() {
    is_refused(|folder| set_format(folder, 4), &[""], &["has format 4", "reads format 5", "earlier release"])
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_of_a_later_format_is_refused() {
    is_refused(|folder| set_format(folder, 10), &[""], &["has format 10", "reads format 5", "later release"])
        .await;
}

/// Changes the appends of the last whole batch that `change` takes, and makes its checksums right again.
fn rewrite_batch(folder: &Path, change: impl Fn(&mut [u8]) -> bool) {
    let secret = runnel_store::Folder::lock(folder).unwrap().identity().unwrap().unwrap().secret;
    edit(&folder.join(SEGMENT), |bytes| {
        let has_header = |at: &usize| bytes[*at..][..8] == (1 << 32 | *at as u64).to_le_bytes();
        let batches: Vec<usize> = (0..bytes.len()).step_by(512).filter(has_header).collect();
        // The very last may be torn.
        for &at in batches.iter().rev().skip(1) {
            let batch = &mut bytes[at..];
            let appends = 48..48 + u32::from_le_bytes(batch[32..36].try_into().unwrap()) as usize;
            if change(&mut batch[appends.clone()]) {
                seal(batch, appends, 36);
                let tag = xxhash_rust::xxh3::xxh3_64_with_seed(&batch[..40], secret);
                return batch[40..48].copy_from_slice(&tag.to_le_bytes());
            }
        }
        panic!("no batch will do");
    });
}

/// Where each append of this kind has its bytes. A note is of kind 0, and an ordinary entry of kind 1.
fn find_appends(appends: &[u8], wanted: u8) -> Vec<std::ops::Range<usize>> {
    let (mut reader, mut found) = (Reader(appends), Vec::new());
    while let Ok([kind]) = reader.array() {
        let (numbers, trailer_bytes) = if kind == 0 { (0, 0) } else { (4, 4) };
        for _ in 0..numbers {
            reader.number::<u64>().unwrap();
        }
        let length = reader.string().unwrap().len();
        let end = appends.len() - reader.0.len();
        found.extend((kind == wanted && length > 0).then_some(end - length..end));
        reader.0 = &reader.0[trailer_bytes..];
    }
    found
}

#[tokio::test(flavor = "multi_thread")]
async fn an_intact_batch_with_an_unknown_kind_of_append_is_refused() {
    let rewrite =
        |folder: &Path| rewrite_batch(folder, |appends| appends.first_mut().map(|kind| *kind = 99).is_some());
    is_refused(rewrite, &["identity", "log"], &["is intact", "format 5", "release that wrote it"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_intact_note_that_cannot_be_read_is_refused() {
    let change = |appends: &mut [u8]| {
        find_appends(appends, 0).first().map(|note| appends[note.start] = 0x0f).is_some()
    };
    is_refused(
        |folder| rewrite_batch(folder, change),
        &["identity", "log"],
        &["a note in the log is intact"],
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_with_an_unknown_command_stops_the_node_without_a_panic() {
    // A command's tag follows the entry's time.
    let change = |appends: &mut [u8]| {
        let entry =
            find_appends(appends, 1).into_iter().find(|entry| appends[entry.clone()].get(8) == Some(&5));
        entry.map(|entry| appends[entry.start + 8] = 99).is_some()
    };
    is_refused(|folder| rewrite_batch(folder, change), &[SEGMENT], &["of shard", "is intact", "format 5"])
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_intact_index_of_an_unknown_version_is_refused() {
    let rewrite = |folder: &Path| {
        edit(&folder.join("index/current"), |current| {
            let number = u64::from_le_bytes(current[..8].try_into().unwrap());
            edit(&folder.join(format!("index/v{number}")), |tables| {
                assert_eq!(std::mem::replace(&mut tables[0], 9), 3);
                current[8..24].copy_from_slice(&xxhash_rust::xxh3::xxh3_128(tables).to_le_bytes());
            });
        });
    };
    is_refused(rewrite, &["identity", "log"], &["the index", "version is 9", "format 5"]).await;
}

/// Stores bytes that are no record as the record of a channel, whichever shard and topic that is in.
fn store_unreadable_record(folder: &Path, name: &[u8]) {
    let folder = runnel_store::Folder::lock(folder).unwrap();
    let opened = folder.open(runnel_store::Options::default()).unwrap();
    let mut checkpoint = Checkpoint::default();
    for Saved { space, summary, .. } in opened.recovered.spaces {
        let mut changes = Changes { space, summary, ..Changes::default() };
        (0..4).for_each(|topic| changes.records.push(Key { topic: TopicId(topic), name }, &[0xff]));
        checkpoint.changes.push(changes);
        checkpoint.spaces.push(space);
    }
    checkpoint.next_space = SpaceId(checkpoint.spaces.iter().max().expect("it has a checkpoint").0 + 1);
    opened.store.run(Job::Checkpoint(checkpoint), &mut Vec::new()).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_intact_record_that_cannot_be_read_stops_the_node_and_nothing_is_set_aside() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    until("every shard is in a checkpoint", async || {
        client.send("bulk", random_body(512 << 10)).await.unwrap();
        cluster.status(NODE).await.counters["checkpoints"] >= 2
    })
    .await;
    cluster.kill(NODE).unwrap();
    store_unreadable_record(&cluster.folder(NODE), b"odd");

    // The node loads the record when it catches up with this send.
    client.send("odd", "hello").await.unwrap();
    let ended = run(&mut cluster.command(NODE)).await;
    ended.failed(1, "a record in the index is intact").failed(1, "release that wrote it");
    assert!(!cluster.folder(NODE).join("set-aside").exists());
}

/// A frame with the greeting of a node that speaks these versions, and has a field that is not known yet.
fn greeting(cluster: u64, node: NodeId, [oldest, newest]: [u8; 2]) -> Vec<u8> {
    let rest = [0x10, node.0 as u8, 0x70, oldest, 0x78, newest, 0xf8, 0x07, 1];
    let (id, identity) = (cluster.to_le_bytes(), [0xfa, 0x33, 9, 0x09]);
    [&[0, 0, 0, 32, 0x0a, 30, 0x09][..], &id, &rest, &identity, &id].concat()
}

fn greet(address: SocketAddr, oldest: u8, greeting: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.write_all(&[b"RUNNELN", &[oldest][..], greeting].concat()).unwrap();
    stream
}

fn read_frame(stream: &mut TcpStream) -> std::io::Result<Vec<u8>> {
    let mut length = [0; 4];
    stream.read_exact(&mut length)?;
    let mut frame = vec![0; u32::from_be_bytes(length) as usize];
    stream.read_exact(&mut frame).map(|()| frame)
}

/// Answers every node that dials `address`, for as long as the test's process lives.
fn answer_at(address: SocketAddr, greeting: Vec<u8>) {
    let listener = TcpListener::bind(address).unwrap();
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            if stream.read_exact(&mut [0; 8]).and_then(|()| read_frame(&mut stream)).is_ok() {
                let _ = stream.write_all(&greeting);
            }
        }
    });
}

fn lines_with(cluster: &Cluster, node: NodeId, words: &str) -> Vec<String> {
    let log = fs::read_to_string(cluster.log(node)).unwrap();
    log.lines().filter(|line| line.contains(words)).map(String::from).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_shares_no_version_is_told_and_logged_once_while_the_others_carry_on() {
    let mut cluster = Cluster::start(3);
    let traffic = Traffic::start(&cluster).await;
    let (id, first) = (cluster.client().await.ready().await.unwrap().id, NodeId(1));
    cluster.kill(NODE).unwrap();

    for (versions, said, remedy) in [
        ([8, 8], "speaks version 8 of", "upgrade that node"),
        ([10, 11], "version 10 to 11", "upgrade this node"),
    ] {
        for _ in 0..100 {
            let mut stream = greet(cluster.address(first), versions[0], &greeting(id, NODE, versions));
            let answer = read_frame(&mut stream).unwrap();
            assert!(answer.windows(4).any(|field| field == [0x70, 9, 0x78, 9]), "it states its range");
        }
        let [line] = lines_with(&cluster, first, said).try_into().unwrap();
        let address = cluster.address(NODE).to_string();
        assert!(["ERROR", &address, "this node speaks 9", remedy].iter().all(|w| line.contains(w)), "{line}");
    }

    answer_at(cluster.address(NODE), greeting(id, NODE, [12, 12]));
    for node in cluster.others(NODE) {
        until("the dialler says so", async || !lines_with(&cluster, node, "version 12").is_empty()).await;
        throughout(QUIET, async || assert_eq!(lines_with(&cluster, node, "version 12").len(), 1)).await;
    }
    traffic.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_node_that_also_speaks_this_version_is_taken_as_a_peer() {
    let mut cluster = Cluster::start(3);
    let id = cluster.client().await.ready().await.unwrap().id;
    cluster.kill(NODE).unwrap();
    let mut stream = greet(cluster.address(NodeId(1)), 9, &greeting(id, NODE, [9, 11]));
    read_frame(&mut stream).expect("a greeting");
    read_frame(&mut stream).expect("a beat, which a node that is refused never gets");
    assert_eq!(lines_with(&cluster, NodeId(1), "protocol between nodes"), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_node_says_that_its_peer_is_of_another_release() {
    let root = tempfile::tempdir().unwrap();
    let [own, other] = free_addresses(2).unwrap().try_into().unwrap();
    answer_at(other, greeting(0, NodeId(0), [10, 10]));
    let mut serve = runnel(&format!("serve --data node --listen {own} --peers {own},{other}"));
    let ended = run(serve.current_dir(&root)).await;
    ended.failed(1, &format!("{other} speaks version 10")).failed(1, "this node speaks 9: upgrade this node");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_of_another_version_is_told_and_logged_once() {
    let cluster = Cluster::start(1);
    for (version, remedy) in [(1, "upgrade the client"), (3, "upgrade the nodes")] {
        let said = format!("the client speaks protocol version {version}, and the node speaks 2: {remedy}");
        for _ in 0..20 {
            let mut socket = Socket::connect(cluster.address(NodeId(1)));
            socket.write(&[b"RUNNELC", &[version][..]].concat());
            assert!(socket.expect_fatal(Code::WrongVersion).message.starts_with(&said));
        }
        assert_eq!(lines_with(&cluster, NodeId(1), &said).len(), 1);
    }
}
