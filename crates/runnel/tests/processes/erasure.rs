//! What has been deleted or has expired can't be found in any file of any node.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::future::try_join_all;
use runnel_client::{Channel, Client, Header, NodeId, TopicChange};
use runnel_store::memory::with_frames_expanded;
use serde_json::json;

use crate::harness::*;

const NAME: &str = "alice@example.com/medical";
const BODY: &str = "CANARY my diagnosis";
const HEADER: (&str, &str) = ("x-canary-patient", "CANARY number 4711");
const SECRETS: [&str; 4] = [NAME, BODY, HEADER.0, HEADER.1];

fn files_with(folder: &Path, text: &str) -> Vec<PathBuf> {
    // A running node removes files while they are being searched.
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let has_text = |bytes: Vec<u8>| bytes.windows(text.len()).any(|window| window == text.as_bytes());
    let search = |path: PathBuf| match path.is_dir() {
        true => files_with(&path, text),
        false => {
            Vec::from_iter(fs::read(&path).map(with_frames_expanded).is_ok_and(has_text).then_some(path))
        }
    };
    paths.flat_map(search).collect()
}

fn secrets_on(cluster: &Cluster, node: NodeId) -> Vec<(&'static str, PathBuf)> {
    let found =
        |secret| files_with(&cluster.folder(node), secret).into_iter().map(move |file| (secret, file));
    SECRETS.into_iter().flat_map(found).collect()
}

fn assert_erased(cluster: &Cluster) {
    cluster.nodes().for_each(|node| assert_eq!(secrets_on(cluster, node), []));
}

/// Sends the secrets among so much else that reclaiming leaves their segment alone.
async fn send_secrets(cluster: &Cluster, client: &Client, channel: impl Into<Channel>) {
    let headers = vec![Header { name: HEADER.0.into(), value: HEADER.1.into() }];
    client.send_with_headers(channel, BODY, headers).await.unwrap();
    try_join_all((0..40).map(|_| client.send("bulk", random_body(512 << 10)))).await.unwrap();
    let has_all = |node| SECRETS.iter().all(|secret| !files_with(&cluster.folder(node), secret).is_empty());
    until("every node has the secrets", async || cluster.nodes().all(has_all)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_command_erases_bodies_headers_and_names_under_load_and_nothing_else() {
    let mut cluster = Cluster::start(3);
    let (client, traffic) = (cluster.client().await, Traffic::start_light(&cluster).await);
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    send_secrets(&cluster, &client, NAME).await;
    cluster.run("cluster erase").await.ok();
    assert!(!files_with(&cluster.folder(NodeId(1)).join("index"), NAME).is_empty());
    assert_eq!(read_all(&client, NAME).await[0].body, BODY);

    client.delete(NAME, true).await.unwrap();
    cluster.run("cluster erase").await.ok();
    assert_erased(&cluster);
    traffic.finish().await;
    cluster.kill_all();
    cluster.start_all();
    ledger.verify(&client).await;
    assert_eq!(read_all(&client, "bulk").await.len(), 40);
    assert_erased(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trimmed_message_is_erased_although_its_topic_keeps_everything() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    client.create_topic(TopicChange { history: Some(runnel_client::NEVER), ..topic("kept") }).await.unwrap();
    let channel = Channel::new(NAME).in_topic("kept");
    send_secrets(&cluster, &client, &channel).await;
    let secret = read_all(&client, &channel).await[0].position;
    commit(&client, &channel, secret).await;
    cluster.run("cluster erase").await.ok();
    client.append(&channel, crate::effects::with(None, Some(secret))).await.unwrap();
    cluster.run("cluster erase").await.ok();
    assert_eq!(files_with(&cluster.folder(NodeId(1)), BODY), Vec::<PathBuf>::new());
    assert_eq!(read_all(&client, &channel).await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_channel_is_erased_without_any_command_also_after_a_restart() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    client.create_topic(topic_with_idle("brief", Duration::from_secs(2))).await.unwrap();
    let channel = Channel::new(NAME).in_topic("brief");
    send_secrets(&cluster, &client, &channel).await;
    commit(&client, &channel, read_all(&client, &channel).await[0].position).await;
    cluster.run("cluster set --erase-within 9s").await.failed(3, "10 seconds or more");
    cluster.run("cluster set --erase-within 10s").await.ok();
    client.close().await;
    cluster.kill_all();
    cluster.start_all();
    until("the secrets have gone", async || {
        cluster.nodes().all(|node| secrets_on(&cluster, node).is_empty())
    })
    .await;
    assert_eq!(cluster.run("cluster status --json").await.json()["erase_within"], 10_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_down_is_named_and_erases_when_it_is_back() {
    let (mut cluster, down) = (Cluster::start(3), NodeId(3));
    let client = cluster.client().await;
    send_secrets(&cluster, &client, NAME).await;
    cluster.kill(down).unwrap();
    client.delete(NAME, true).await.unwrap();
    // On a busy machine the timeout can come before the first survey has ended.
    until("an erasure that gives up names the node", async || {
        cluster.run("cluster erase --timeout 1s").await.failed(1, "after 1s").stderr.contains("node 3 at")
    })
    .await;
    let mut erase = cluster.begin("cluster erase");
    erase.read_errors_until("erases nothing while it is down");
    let others_have_erased =
        async || cluster.others(down).iter().all(|&it| secrets_on(&cluster, it).is_empty());
    until("the other nodes have erased", others_have_erased).await;
    let status = cluster.run("cluster status").await.ok();
    assert!(status.contains("Deleted data may not have been erased:\n  node 3 at"), "{status}");
    assert_ne!(secrets_on(&cluster, down), []);

    cluster.start_node(down).unwrap();
    erase.end().await.ok();
    assert_erased(&cluster);
    assert!(!cluster.run("cluster status").await.ok().contains("erased"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_topic_is_erased_where_its_shards_were_and_where_they_have_moved() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    client.create_topic(topic("patients")).await.unwrap();
    send_secrets(&cluster, &client, Channel::new(NAME).in_topic("patients")).await;
    cluster.run("cluster erase").await.ok();
    let newcomer = cluster.join().await;
    cluster.run("node drain 1").await.ok();
    let copies = files_with(&cluster.folder(newcomer), BODY);
    assert!(copies.iter().any(|file| file.extension().is_some_and(|it| it == "kept")), "{copies:?}");

    client.delete_topic("patients").await.unwrap();
    cluster.run("cluster erase").await.ok();
    assert_erased(&cluster);
    assert_eq!(read_all(&client, "bulk").await.len(), 40);
}

#[tokio::test(flavor = "multi_thread")]
async fn data_that_was_set_aside_is_waited_for_and_named_if_only_an_operator_may_remove_it() {
    let (mut cluster, damaged) = (Cluster::start(3), NodeId(2));
    let client = cluster.client().await;
    send_secrets(&cluster, &client, NAME).await;
    cluster.kill(damaged).unwrap();
    client.delete(NAME, true).await.unwrap();
    let foreign = cluster.folder(damaged).join("set-aside/1");
    fs::create_dir_all(&foreign).unwrap();
    fs::write(cluster.folder(damaged).join("index/current"), "damaged").unwrap();
    cluster.start_node(damaged).unwrap();

    let mut erase = cluster.begin("cluster erase");
    erase.read_errors_until("has data in the folder set-aside");
    let status = cluster.run("cluster status --json").await.json();
    assert_eq!(status["nodes"][1]["erasure"]["has_set_aside"], true);
    fs::remove_dir(foreign).unwrap();
    erase.end().await.ok();
    assert_erased(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purge_deletes_a_prefix_in_every_topic_and_spares_unread_messages_unless_it_is_forced() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    let [read, unread, other] = [("default", "alice/1"), ("streams", "alice/2"), ("default", "alice2/1")]
        .map(|(topic, name)| Channel::new(name).in_topic(topic));
    client.create_topic(topic("third")).await.unwrap();
    let many = (0..2_500).map(|at| Channel::new(format!("alice/many/{at}")).in_topic("third"));
    try_join_all(many.chain([unread.clone(), other.clone()]).map(|it| client.send(it, "x"))).await.unwrap();
    commit(&client, &read, client.send(&read, "x").await.unwrap()).await;

    cluster.run("channel purge alice/ --topic absent --force").await.failed(3, "no topic");
    let mut in_one_topic = program::runnel("channel purge alice/ --force");
    in_one_topic.env("RUNNEL_SERVERS", cluster.servers()).env("RUNNEL_TOPIC", "third");
    program::run(&mut in_one_topic).await.failed(3, "RUNNEL_TOPIC is set");
    assert_eq!(cluster.run("channel purge alice/ --force --dry-run --json").await.json_lines().len(), 2_502);
    cluster.run("channel purge alice/ -t default -t third").await.failed(1, "stay: 2500");
    assert!(!exists(&client, &read).await && exists(&client, &unread).await);
    let lines = cluster.run("channel purge alice/ --force --json").await.json_lines();
    assert_eq!(lines.len(), 2_501);
    assert!(lines.contains(&json!({ "result": "deleted", "topic": "streams", "channel": "alice/2" })));
    assert_eq!(cluster.run("channel list --topic third").await.ok(), "");
    assert!(!exists(&client, &unread).await && exists(&client, &other).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prefix_that_ends_inside_a_name_is_refused() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    let other = Channel::new("user12/trip");
    client.send(&other, "x").await.unwrap();
    for command in [
        "channel purge user1 --force",
        "cluster erase --archive archive --prefix user1",
        "backup name-erased archive --backup 1 --prefix user1",
    ] {
        cluster.run(command).await.failed(2, "would also cover user12");
    }
    assert!(exists(&client, &other).await);
    cluster.run("channel purge --starts-with user1 --force").await.ok();
    assert!(!exists(&client, &other).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_change_of_a_topic_destroys_unread_messages_without_a_yes() {
    let cluster = Cluster::start(1);
    let (client, job) = (cluster.client().await, Channel::new("job").in_topic("jobs"));
    cluster.run("topic create jobs --group agent,idle").await.ok();
    cluster.run("topic set jobs --remove-group idle").await.ok();
    client.send(&job, "x").await.unwrap();
    cluster.run("topic delete jobs").await.failed(3, "--yes");
    cluster.run("topic set jobs --remove-group agent").await.failed(3, "--yes");
    cluster.run("topic set jobs --remove-group agent --add-group heir").await.ok();
    assert_eq!(client.inspect(&job).await.unwrap().groups[0].unread, 1);
    cluster.run("topic set jobs --remove-group heir --yes").await.ok();
    cluster.run("topic delete jobs --yes").await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_is_ordered_before_its_archive_is_read_and_keeps_to_its_timeout() {
    use crate::harness::lying_store::{Lie, LyingStore};

    let (history, store) = (history::History::begin(), LyingStore::start().await);
    store.lie(|_| Some(Lie::Silence));
    let erase = history.begin_with(&store, "cluster erase --timeout 3s --prefix alice/ --archive");
    erase.end().await.failed(1, "has not been told");
    assert_ne!(history.cluster.description().await.erase_before, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_that_ends_before_its_names_are_written_blocks_no_backup() {
    use crate::harness::lying_store::{Lie, LyingStore};

    let (history, store) = (history::History::begin(), LyingStore::start().await);
    history.begin_with(&store, "backup --to").end().await.ok();
    store.lie(|it| (it.method == "PUT" && it.key.contains("erasures/")).then_some(Lie::Status(403)));
    history.begin_with(&store, "cluster erase --prefix alice/ --archive").end().await.failed(1, "erasures/");
    let listed = history.begin_with(&store, "backup list --json").end().await.json_lines();
    assert_eq!(Vec::from_iter(listed.iter().map(|it| &it["state"])), ["complete"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_error_of_the_archive_just_after_an_erasure_s_backup_is_outlasted() {
    use crate::harness::lying_store::{Lie, LyingStore};

    let (history, store) = (history::History::begin(), LyingStore::start().await);
    history.begin_with(&store, "backup --to").end().await.ok();
    // The library does not repeat a request that has this status, so each lie is an error of its own.
    let (mut has_manifest, mut lies) = (false, 2);
    store.lie(move |request| {
        has_manifest |= request.method == "PUT" && request.key.ends_with("/manifest");
        let is_lie = has_manifest && request.key.is_empty() && lies > 0;
        lies -= i32::from(is_lie);
        is_lie.then_some(Lie::Status(400))
    });
    history.begin_with(&store, "cluster erase --prefix alice/ --archive").end().await.ok();
}
