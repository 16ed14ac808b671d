//! The broker's part in the feed of turns.

use runnel_client::{Client, Code};
use runnel_proto::wire::{self, Hello, call};
use serde_json::{Value, json};

use crate::harness::isolation::isolated;
use crate::harness::wire::{Session, Socket, hello};
use crate::harness::*;

async fn ask(client: &Client, operation: &str, request: Value) {
    client.turns("turns", u64::MAX).ask(operation, &request.to_string()).await.unwrap();
}

async fn open_with_feed(client: &Client) {
    ask(client, "open", json!({ "max_attempts": 0 })).await;
    ask(client, "subscribe", json!({ "group": "billing" })).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_takes_a_deletion_and_its_events() {
    const DISK_BYTES: usize = 512 << 20;
    let root = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("small-disk-with-a-feed");
    isolated(async |namespaces| {
        namespaces.mount_disk(&root, DISK_BYTES);
        let cluster = Cluster::start_with(1, |options| options.data = Some(root.clone()));
        let client = cluster.client().await;
        open_with_feed(&client).await;
        client.send(("turns", "chat"), r#"{"type":"message","id":"a"}"#).await.unwrap();
        let refusal = loop {
            if let failed @ Err(_) = client.send("ballast", random_body(512 << 10)).await {
                break failed;
            }
        };
        assert_refused(refusal, Code::DiskFull);
        ask(&client, "delete", json!({ "conversation": "chat" })).await;
        assert!(!client.inspect(("turns", "chat")).await.unwrap().exists);
        let (mut listing, mut events) = (client.list("turns.feed", ""), 0);
        while let Some(page) = listing.next_page().await.unwrap() {
            events += page.iter().map(|channel| channel.groups[0].unread).sum::<u64>();
        }
        assert!(events >= 2, "the feed has {events} events");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_knows_no_feed_gets_no_conversation_while_there_is_one() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    open_with_feed(&client).await;
    client.send(("turns", "chat"), "{}").await.unwrap();
    let shard = client.locate(("turns", "chat")).unwrap().shard;
    let open = |unpacks| {
        let hello = Hello { unpacks, ..hello() };
        Session::over(
            Socket::greet(cluster.address(runnel_proto::NodeId(1)), hello.clone()),
            hello,
            shard,
            "turns",
        )
    };
    let join = || call::Kind::Join(wire::Join { member: 1, ..wire::Join::default() });
    let borrow = call::Kind::Attach(wire::Attach { loan: Some(wire::Loan::default()), window: 0 });
    for call in [join(), borrow] {
        assert_eq!(open(false).call("chat", 0, call), Err(Code::BadRequest));
    }
    client
        .set_topic(runnel_client::TopicChange {
            remove_groups: vec!["billing".into()],
            ..topic("turns.feed")
        })
        .await
        .unwrap();
    open(false).call("chat", 0, join()).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_that_comes_after_its_time_is_refused() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    let mut session = Session::open(&cluster, client.locate("chat").unwrap().shard, "").await;
    let append =
        |not_after| call::Kind::Append(Box::new(wire::Append { not_after, ..wire::Append::default() }));
    assert_eq!(session.call("chat", 0, append(1)), Err(Code::WrongPosition));
    assert!(!client.inspect("chat").await.unwrap().exists);
    session.call("chat", 0, append(u64::MAX)).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_feed_refuses_a_deletion_and_a_full_conversation_takes_one() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    open_with_feed(&client).await;
    let fill = async |topic: &str, channels: Vec<String>| {
        let limit =
            wire::TopicChange { name: topic.into(), max_unread_messages: Some(5), ..Default::default() };
        client.set_topic(limit).await.unwrap();
        for channel in &channels {
            while client.send((topic, channel.as_str()), "{}").await.is_ok() {}
        }
    };
    fill("turns", vec!["full".into(), "kept".into()]).await;
    ask(&client, "delete", json!({ "conversation": "full" })).await;

    fill("turns.feed", (0..64).map(|it: u32| it.to_string()).collect()).await;
    let (turns, request) = (client.turns("turns", u64::MAX), json!({ "conversation": "kept" }).to_string());
    assert_refused(turns.ask("delete", &request).await, Code::LimitReached);
}
