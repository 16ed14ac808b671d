//! Offsets, fencing tokens and conditions from before a restore or a salvage, which has given their positions to other messages.

use std::net::SocketAddr;

use runnel_bench::cluster::disk;
use runnel_bench::cluster::streams::{Event, Events, Route};
use runnel_client::{Code, NodeId, ShardId, Token};
use rustix::process::Signal;
use serde_json::Value;
use tempfile::{TempDir, tempdir};

use crate::harness::backups::back_up;
use crate::harness::web::{Response, code, expect, watched_cluster};
use crate::harness::*;

const JSON: (&str, &str) = ("content-type", "application/json");

/// One channel of the topic `default`, over HTTP.
struct Chat(SocketAddr, String);

impl Chat {
    #[track_caller]
    fn ask(&self, status: u16, method: &str, query: &str, headers: &[(&str, &str)], body: &str) -> Response {
        expect(status, self.0, &format!("{method} /v1/topics/default/{}?{query}", self.1), headers, body)
    }

    #[track_caller]
    fn get(&self, status: u16, query: &str) -> Response {
        self.ask(status, "GET", query, &[], "")
    }

    /// Appends a JSON array's elements, and gives the offset after them.
    #[track_caller]
    fn post(&self, array: &str) -> String {
        offset(&self.ask(204, "POST", "", &[JSON], array))
    }

    fn is_served(&self) -> bool {
        let route = format!("HEAD /v1/topics/default/{}", self.1);
        web::request(self.0, &route, &[], "").is_ok_and(|answer| answer.status == 200)
    }

    async fn listen(&self, offset: &str) -> Events {
        let mut connection = Route { address: self.0, tls: None, http2: false }.connect().await.unwrap();
        let route = format!("GET /v1/topics/default/{}?live=sse&offset={offset}", self.1);
        Events::of(connection.ask(&route, &[], "").await.unwrap()).await.unwrap()
    }

    /// No kind of read may go on from this offset, and no append may take it for the end.
    #[track_caller]
    fn assert_void(&self, offset: &str) {
        for way in ["", "live=long-poll", "live=sse", "format=messages", "format=messages&live=sse"] {
            let refusal = self.get(410, &format!("offset={offset}&{way}"));
            assert!(refusal.body.contains("restored or salvaged"), "{refusal:?}");
        }
        self.ask(410, "GET", "offset=-1&live=sse", &[("last-event-id", offset)], "");
        self.ask(412, "POST", "", &[JSON, ("if-match", offset)], "0");
    }
}

#[track_caller]
fn offset(response: &Response) -> String {
    response.header("stream-next-offset").unwrap().into()
}

/// The next event that has messages or ends the read.
async fn news(events: &mut Events) -> Event {
    loop {
        let event = in_time("an event", events.next()).await.unwrap().unwrap();
        if event.kind != "control" {
            return event;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_restore_an_offset_or_a_hold_from_the_lost_future_is_refused_and_an_earlier_offset_goes_on() {
    let ((mut cluster, http), archive) = (watched_cluster(3), tempdir().unwrap());
    let (chat, later) = (Chat(http[0], "chat".into()), Chat(http[1], "later".into()));
    let saved = chat.post("[1,2]");
    assert!(saved.parse::<runnel_client::Position>().is_ok(), "without a restore an offset is a position");
    let saved_holder = offset(&chat.get(200, "group=default"));
    cluster.kill_all();
    back_up(archive.path(), &cluster.folders()).await.ok();
    cluster.start_all();
    let (lost, lost_life) = (chat.post("[3,4,5]"), later.post("[1]"));
    let (lost_holder, lost_tag) = (offset(&chat.get(200, "group=default")), chat.get(200, ""));
    let lost_tag = lost_tag.header("etag").unwrap();

    cluster.restore(archive.path(), "").await;
    cluster.start_all();
    chat.assert_void(&lost);
    let saved_token = Token(saved_holder.split('.').nth(1).unwrap().parse().unwrap());
    let lease = cluster.client().await.leased("chat", saved_token);
    assert_refused(lease.commit(saved.parse().unwrap()).await, Code::HoldLost);
    let mut live = chat.listen(&saved).await;
    let new = offset(&chat.ask(204, "POST", "", &[JSON, ("if-match", &saved)], "[13,14,15]"));
    assert!(new > lost && new.starts_with(&lost), "the same position has been given out again");
    chat.assert_void(&lost);
    chat.ask(412, "POST", "", &[JSON, ("if-match", lost_tag)], "0");
    assert_eq!(chat.ask(200, "GET", "", &[("if-none-match", lost_tag)], "").body, "[1,2,13,14,15]");
    assert!(
        later.post("[11,12]").parse::<runnel_client::Position>().is_ok(),
        "a new life needs no generation"
    );
    later.get(410, &format!("offset={lost_life}"));

    // Every way of learning the end gives the same offset, and it works.
    let (event, read) = (news(&mut live).await, chat.get(200, &format!("offset={saved}")));
    assert_eq!((event.data.as_str(), read.body.as_str()), ("[13,14,15]", "[13,14,15]"));
    let listed: Value = serde_json::from_str(&chat.get(200, "format=messages").body).unwrap();
    let polled = chat.get(200, &format!("offset={saved}&live=long-poll"));
    let others =
        [&read, &polled, &chat.get(200, "offset=now"), &chat.ask(200, "HEAD", "", &[], "")].map(offset);
    for other in others.iter().map(String::as_str).chain([&*event.id, listed[4]["offset"].as_str().unwrap()])
    {
        assert_eq!(other, new);
    }
    chat.ask(204, "POST", "", &[JSON, ("if-match", read.header("etag").unwrap())], "16");
    assert_eq!(chat.get(200, &format!("offset={new}")).body, "[16]");
    assert_eq!(news(&mut live).await.data, "[16]");

    let holder = offset(&chat.get(200, "group=default"));
    for old in [saved_holder, lost_holder] {
        chat.get(409, &format!("offset={old}"));
        for call in ["commit", "fail", "suspend&for=1000"] {
            chat.ask(409, "POST", &format!("call={call}&offset={old}"), &[], "");
        }
    }
    assert_eq!(group(&cluster.client().await, "chat").await.unread, 6);
    chat.ask(204, "POST", &format!("call=commit&offset={holder}"), &[], "");

    // The boundary is in the record, so it outlasts the log.
    cluster.kill_all();
    cluster.start_all();
    chat.assert_void(&lost);
    assert_eq!(chat.get(200, &format!("offset={new}")).body, "[16]");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_restore_refuses_what_the_first_gave_out_unless_it_is_of_a_backup_of_that() {
    let ((mut cluster, http), archive) = (watched_cluster(1), tempdir().unwrap());
    let chat = Chat(http[0], "chat".into());
    let take_backup = async |cluster: &mut Cluster| {
        cluster.kill_all();
        let taken = back_up(archive.path(), &cluster.folders()).await.ok();
        cluster.start_all();
        format!("--undelete --backup {}", taken.split_whitespace().nth(1).unwrap())
    };
    let restore = async |cluster: &mut Cluster, backup: &str| {
        cluster.restore(archive.path(), backup).await;
        cluster.start_all();
    };
    let saved = chat.post("[1,2]");
    let early = take_backup(&mut cluster).await;
    let original = chat.post("[3,4]");
    let late = take_backup(&mut cluster).await;

    restore(&mut cluster, &early).await;
    let (first, first_holder) = (chat.post("[13,14]"), offset(&chat.get(200, "group=default")));
    let of_first = take_backup(&mut cluster).await;
    let beyond_backup = chat.post("[15]");

    restore(&mut cluster, &early).await;
    let second = chat.post("[23,24]");
    chat.get(200, "group=default");
    chat.ask(409, "POST", &format!("call=commit&offset={first_holder}"), &[], "");
    [&original, &first].into_iter().for_each(|offset| chat.assert_void(offset));
    assert_eq!(chat.get(200, &format!("offset={saved}")).body, "[23,24]");

    restore(&mut cluster, &late).await;
    [&first, &second].into_iter().for_each(|offset| chat.assert_void(offset));
    assert_eq!(chat.get(200, &format!("offset={original}")).body, "[]");

    restore(&mut cluster, &of_first).await;
    chat.post("[35]");
    [&original, &second, &beyond_backup].into_iter().for_each(|offset| chat.assert_void(offset));
    assert_eq!(chat.get(200, &format!("offset={first}")).body, "[35]");
}

/// A stopped cluster, in which the folder of a deposed leader has an uncommitted message at a position where its successors
/// have had another.
struct Diverged {
    cluster: Cluster,
    deposed: NodeId,
    /// A backup of all nodes, from before the successors went on.
    archive: TempDir,
    /// The offsets before and after the successors' message.
    shared: String,
    read: String,
}

impl Diverged {
    async fn new() -> Diverged {
        let ((mut cluster, _), archive) = (watched_cluster(3), tempdir().unwrap());
        let client = cluster.client().await;
        let deposed = cluster.leader(client.locate("chat").unwrap().shard).await;
        let others = cluster.others(deposed);
        let chat = Chat(cluster.http(others[0]).unwrap(), "chat".into());
        let shared = chat.post("[1]");
        client.inspect("chat").await.unwrap();
        others.into_iter().for_each(|node| cluster.pause(node).unwrap());
        let unconfirmed = client.with_deadline(QUIET).send("chat", r#""uncommitted""#);
        until("the leader has it", async || cluster.find_in_log(deposed, b"uncommitted").is_some()).await;
        cluster.kill_all();
        // The client must have given up, or it would send the message again.
        unconfirmed.await.unwrap_err();
        back_up(archive.path(), &cluster.folders()).await.ok();

        others.into_iter().for_each(|node| cluster.start_node(node).unwrap());
        others.into_iter().for_each(|node| cluster.vouch(node));
        until("the two serve", async || chat.is_served()).await;
        let read = chat.post("[2]");
        assert_eq!(chat.get(200, "").body, "[1,2]");
        cluster.kill_all();
        Diverged { cluster, deposed, archive, shared, read }
    }

    async fn assert_reader_is_told(&self) {
        let chat = Chat(self.cluster.http(self.deposed).unwrap(), "chat".into());
        until("the channel is served", async || chat.is_served()).await;
        chat.assert_void(&self.read);
        assert_eq!(chat.get(200, &format!("offset={}", self.shared)).body, r#"["uncommitted"]"#);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_does_not_pass_an_uncommitted_message_off_as_the_one_that_was_read() {
    let mut diverged = Diverged::new().await;
    diverged.cluster.restore(diverged.archive.path(), "").await;
    diverged.cluster.start_all();
    diverged.assert_reader_is_told().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_does_not_pass_an_uncommitted_message_off_as_the_one_that_was_read() {
    let mut diverged = Diverged::new().await;
    diverged.cluster.start_node(diverged.deposed).unwrap();
    disasters::salvage(&diverged.cluster, &diverged.cluster.others(diverged.deposed)).await;
    diverged.assert_reader_is_told().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_doubted_shard_does_not_pass_an_uncommitted_message_off_as_the_one_that_was_read() {
    let (mut cluster, _) = watched_cluster(5);
    let (client, description) = (cluster.client().await, cluster.description().await);
    let shard = description.shard(ShardId(1)).unwrap();
    let name = names_in(&client, ShardId(1), "default", "chat").next().unwrap();
    let deposed = cluster.leader(ShardId(1)).await;
    let followers = Vec::from_iter(shard.node_ids().filter(|&node| node != deposed));
    let rolled_back = followers[0];
    let chat = Chat(cluster.http(rolled_back).unwrap(), name);
    let shared = chat.post("[1]");
    client.inspect(&chat.1).await.unwrap();
    followers.iter().for_each(|&node| cluster.pause(node).unwrap());
    let unconfirmed = client.with_deadline(QUIET).send(&chat.1, r#""uncommitted""#);
    until("the leader has it", async || cluster.find_in_log(deposed, b"uncommitted").is_some()).await;
    cluster.kill_all();
    // The client must have given up, or it would send the message again.
    unconfirmed.await.unwrap_err();
    let copy = disasters::copy_folder(&cluster, rolled_back);

    let successors = Vec::from_iter(cluster.nodes().filter(|&node| node != deposed));
    successors.iter().for_each(|&node| cluster.start_node(node).unwrap());
    successors.iter().for_each(|&node| cluster.vouch(node));
    until("the successors serve", async || chat.is_served()).await;
    let read = chat.post("[2]");
    assert_eq!(chat.get(200, "").body, "[1,2]");
    cluster.kill_all();

    disk::copy(&copy, &cluster.folder(rolled_back)).unwrap();
    for node in [deposed, rolled_back] {
        cluster.start_node(node).unwrap();
        cluster.until_waiting(node).await;
    }
    let lost = Vec::from_iter(successors.into_iter().filter(|&node| node != rolled_back));
    disasters::salvage(&cluster, &lost).await;
    until("the channel is served", async || chat.is_served()).await;
    let shard = client.describe().await.unwrap().shard(ShardId(1)).unwrap().clone();
    assert!(shard.doubted_version > 0 && shard.salvaged_version == 0, "{shard:?}");
    chat.post("[3]");
    assert_eq!(chat.get(200, &format!("offset={shared}")).body, r#"["uncommitted",3]"#);
    let answer = web::request(chat.0, &format!("GET /v1/topics/default/{}?offset={read}", chat.1), &[], "");
    let answer = answer.unwrap();
    assert_ne!((answer.status, answer.body.as_str()), (200, "[3]"), "the reader has skipped a message");
    chat.assert_void(&read);
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_salvage_a_reader_that_stayed_connected_is_told_or_goes_on_without_a_gap() {
    let (mut cluster, _) = watched_cluster(5);
    let (client, description) = (cluster.client().await, cluster.description().await);
    let shard = description.shard(ShardId(1)).unwrap();
    let [behind, lost @ ..]: [NodeId; 3] = Vec::from_iter(shard.node_ids()).try_into().unwrap();
    let outside = cluster.http(cluster.nodes().find(|&node| !shard.is_on(node)).unwrap()).unwrap();
    let mut names = names_in(&client, ShardId(1), "default", "chat");
    let [undone, kept] = [(); 2].map(|()| Chat(outside, names.next().unwrap()));
    let (saved, kept_at) = (undone.post("[1,2]"), kept.post("[1]"));
    // This entry also tells the replica that the earlier ones are committed.
    client.send(names.next().unwrap(), "on every replica").await.unwrap();
    let has_it = async || cluster.find_in_log(behind, b"on every replica").is_some();
    until("the last replica has both channels", has_it).await;
    cluster.kill(behind).unwrap();
    let lost_at = undone.post("[3,4,5]");
    let holder = offset(&undone.get(200, "group=default"));
    let (mut told, mut going_on) = (undone.listen(&lost_at).await, kept.listen(&kept_at).await);
    let mut tail = cluster.begin(&format!("tail {} --last 1 --raw --deadline 10m", undone.1));
    tail.read_until("5");
    tail.signal(Signal::STOP);

    lost.into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.start_node(behind).unwrap();
    disasters::salvage(&cluster, &lost).await;
    client.send(&undone.1, "13").await.unwrap();
    until("the node's own client has found the shard", async || undone.is_served()).await;
    undone.post("[14,15,16]");
    let after_salvage = kept.post("[2]");

    undone.assert_void(&lost_at);
    assert_eq!(undone.get(200, &format!("offset={saved}")).body, "[13,14,15,16]");
    assert_eq!(code(undone.ask(409, "POST", &format!("call=commit&offset={holder}"), &[], "")), "HOLD_LOST");
    tail.signal(Signal::CONT);
    tail.end().await.failed(3, "restored or salvaged");
    assert_eq!(news(&mut told).await.kind, "problem");
    // A slow salvage outlasts the read, and a browser then comes back with its offset.
    let mut event = news(&mut going_on).await;
    if event.kind == "problem" && !event.data.contains("NOT_HELD") {
        going_on = kept.listen(&kept_at).await;
        event = news(&mut going_on).await;
    }
    assert_eq!((event.data.as_str(), event.id), ("[2]", after_salvage));
    kept.post("[3]");
    assert_eq!(news(&mut going_on).await.data, "[3]");
}
