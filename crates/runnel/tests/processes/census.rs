//! What nodes tell of their channels without looking at them all, and the limits that rest on it.

use std::time::Duration;

use runnel_client::{Client, Code, NodeId, TopicCensus, TopicChange};

use crate::harness::*;

/// Channels, and of those the unread, the suspended and the parked.
async fn counts(cluster: &Cluster, nodes: &[NodeId], topic: &str) -> [u64; 4] {
    let mut sum = [0; 4];
    for &node in nodes {
        let is_it = |census: &TopicCensus| census.topic == topic;
        let it = cluster.status(node).await.topics.into_iter().find(is_it).unwrap_or_default();
        let counts = [it.channels, it.unread_channels, it.suspended_channels, it.parked_channels];
        sum.iter_mut().zip(counts).for_each(|(sum, count)| *sum += count);
    }
    sum
}

async fn unread(client: &Client, topic: &str, group: &str) -> usize {
    let (mut listing, mut count) = (client.list(topic, "").unread_by(group), 0);
    while let Some(page) = listing.next_page().await.unwrap() {
        count += page.len();
    }
    count
}

#[tokio::test(flavor = "multi_thread")]
async fn the_census_follows_every_state_through_a_failover_and_new_settings() {
    let mut cluster = Cluster::start(3);
    let (client, nodes) = (cluster.client().await, cluster.nodes().collect::<Vec<_>>());
    client.create_topic(TopicChange { max_attempts: Some(1), ..topic("jobs") }).await.unwrap();
    for number in 0..40 {
        let channel = ("jobs", &*format!("job-{number}"));
        let position = client.send(channel, "work").await.unwrap();
        match number {
            0..25 => commit(&client, channel, position).await,
            25..28 => drop(client.suspend_for(channel, Duration::from_secs(3_600)).await.unwrap()),
            28..30 => drop(client.attach(channel).await.unwrap().fail().await.unwrap()),
            _ => {}
        }
    }
    until("all are counted", async || counts(&cluster, &nodes, "jobs").await == [40, 15, 3, 2]).await;
    assert_eq!(unread(&client, "jobs", "default").await, 15);

    cluster.kill(nodes[0]).unwrap();
    let left = &nodes[1..];
    until("the survivors count them", async || counts(&cluster, left, "jobs").await == [40, 15, 3, 2]).await;
    client.set_topic(TopicChange { add_groups: vec!["audit".into()], ..topic("jobs") }).await.unwrap();
    until("all are unread", async || counts(&cluster, left, "jobs").await == [40, 40, 3, 2]).await;
    assert_eq!((unread(&client, "jobs", "audit").await, unread(&client, "jobs", "default").await), (40, 15));

    let brief = topic_with_idle("jobs", Duration::from_secs(1));
    client.set_topic(TopicChange { remove_groups: vec!["audit".into()], ..brief }).await.unwrap();
    until("the read ones die", async || counts(&cluster, left, "jobs").await == [15, 15, 3, 2]).await;
}

/// On five nodes, so that some hear the sum only from the control group.
#[tokio::test(flavor = "multi_thread")]
async fn a_topic_with_all_its_channels_refuses_births_until_some_expire() {
    let mut cluster = Cluster::start(5);
    let client = cluster.client().await;
    let brief = topic_with_idle("few", Duration::from_secs(1));
    client.create_topic(TopicChange { max_channels: Some(30), ..brief }).await.unwrap();
    let mut sent = Vec::new();
    for name in (0..30).map(|number| format!("old-{number}")) {
        sent.push((client.send(("few", &*name), "hello").await.unwrap(), name));
    }
    for shard in shards(&client).await.into_iter().take(10) {
        let mut names = names_in(&client, shard, "few", "new");
        let refused = until_some("a birth is refused", async || {
            let name = names.next().unwrap();
            let outcome = client.send(("few", &*name), "hello").await;
            sent.extend(outcome.iter().map(|&position| (position, name.clone())));
            // Slowly, or this shard alone would reach the limit.
            tokio::time::sleep(Duration::from_millis(200)).await;
            outcome.err()
        });
        assert_eq!(refused.await.code(), Code::TooManyChannels);
    }
    assert!(sent.len() < 60, "each shard has been left to its own count");
    // The limit may take this long to reach every shard.
    tokio::time::sleep(Duration::from_secs(3)).await;
    for node in cluster.nodes().collect::<Vec<_>>() {
        cluster.kill(node).unwrap();
        let mut names = (0..).map(|number| format!("late-{number}"));
        throughout(Duration::from_secs(1), async || {
            assert_refused(
                client.send(("few", &*names.next().unwrap()), "hello").await,
                Code::TooManyChannels,
            );
        })
        .await;
        cluster.start_node(node).unwrap();
        cluster.until_whole();
    }
    sent[0].0 = client.send(("few", "old-0"), "more").await.unwrap();

    for (position, name) in &sent {
        commit(&client, ("few", &**name), *position).await;
    }
    until("there is room again", async || client.send(("few", "last"), "hello").await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_bytes_are_limited_for_a_channel_and_for_a_topic() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let (max_unread_bytes, max_topic_unread_bytes) = (Some(10_000), Some(100_000));
    client
        .create_topic(TopicChange { max_unread_bytes, max_topic_unread_bytes, ..topic("small") })
        .await
        .unwrap();
    let mut sent = Vec::new();
    for _ in 0..10 {
        sent.push(client.send(("small", "chat"), random_body(1_000)).await.unwrap());
    }
    assert_refused(client.send(("small", "chat"), "more").await, Code::LimitReached);
    commit(&client, ("small", "chat"), sent[0]).await;
    sent.push(client.send(("small", "chat"), random_body(1_000)).await.unwrap());

    let large = client.send(("small", "large"), random_body(95_000)).await.unwrap();
    let mut names = (0..).map(|number| format!("other-{number}"));
    let full =
        until_some("it is full", async || client.send(("small", &*names.next().unwrap()), "").await.err());
    assert_eq!(full.await.code(), Code::TopicFull);
    client.send("elsewhere", "another topic has room").await.unwrap();
    commit(&client, ("small", "large"), large).await;
    until("there is room again", async || client.send(("small", "large"), "more").await.is_ok()).await;
    assert_eq!(positions(&read_all(&client, ("small", "chat")).await), sent);
}
