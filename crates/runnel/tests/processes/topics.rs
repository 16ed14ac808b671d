//! Topics, groups and changes of settings.
//!
//! A change is answered by the control group and reaches each shard a moment later, so a test that
//! depends on one first waits until it shows in the channel's shard.

use std::time::Duration;

use runnel_client::{Channel, Client, Code, GroupInfo, NEVER, Position, Start, TopicChange};

use crate::harness::*;

const HOUR: u64 = 3_600_000;

fn with_groups(name: &str, groups: &[&str]) -> TopicChange {
    TopicChange { add_groups: groups.iter().map(|&group| group.into()).collect(), ..topic(name) }
}

async fn named_group(client: &Client, channel: &Channel, name: &str) -> Option<GroupInfo> {
    client.inspect(channel).await.unwrap().groups.into_iter().find(|group| group.name == name)
}

/// Makes a change that adds `group`, and waits until the channel's shard has it.
async fn change_and_add(client: &Client, change: TopicChange, channel: &Channel, group: &str) -> GroupInfo {
    client.set_topic(TopicChange { add_groups: vec![group.into()], ..change }).await.unwrap();
    until_some("the shard knows the group", async || named_group(client, channel, group).await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_topic_without_groups_refuses_limits_on_what_is_unread() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    for limit in [
        TopicChange { max_unread_messages: Some(5), ..topic("streams") },
        TopicChange { max_topic_unread_bytes: Some(5), ..topic("streams") },
    ] {
        let refusal = client.set_topic(limit).await.unwrap_err();
        assert!(refusal.error().message.contains("without groups"), "{refusal}");
    }
    client.set_topic(TopicChange { max_unread_bytes: Some(5), ..topic("streams") }).await.unwrap();

    client.create_topic(TopicChange { max_unread_messages: Some(5), ..topic("jobs") }).await.unwrap();
    let without_groups = TopicChange { remove_groups: vec!["default".into()], ..topic("jobs") };
    assert_refused(client.set_topic(without_groups.clone()).await, Code::BadRequest);
    client.set_topic(TopicChange { max_unread_messages: Some(0), ..without_groups }).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn topics_are_created_changed_and_kept_through_a_restart() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let [default, streams] = client.topics().await.unwrap().try_into().unwrap();
    assert_eq!((&default.name[..], default.idle, default.history), ("default", HOUR, HOUR));
    assert_eq!((default.max_attempts, default.groups.len(), &default.groups[0].name[..]), (0, 1, "default"));
    assert_eq!((&streams.name[..], streams.idle, streams.history), ("streams", NEVER, NEVER));
    assert_eq!(streams.groups, []);
    assert_refused(client.delete_topic("streams").await, Code::BadRequest);
    let with_group = TopicChange { add_groups: vec!["agent".into()], ..topic("streams") };
    assert_refused(client.set_topic(with_group).await, Code::BadRequest);
    let with_history = |history| TopicChange { history: Some(history), ..topic("streams") };
    assert_refused(client.set_topic(with_history(HOUR)).await, Code::BadRequest);
    client.set_topic(with_history(NEVER)).await.unwrap();
    client.set_topic(TopicChange { max_channels: Some(9), ..topic("streams") }).await.unwrap();

    client.create_topic(TopicChange { max_attempts: Some(4), ..topic("jobs") }).await.unwrap();
    assert_refused(client.create_topic(topic("jobs")).await, Code::TopicExists);
    client.set_topic(TopicChange { idle: Some(NEVER), ..topic("jobs") }).await.unwrap();
    cluster.kill_all();
    cluster.start_all();
    let topics = cluster.client().await.topics().await.unwrap();
    let jobs = topics.iter().find(|topic| topic.name == "jobs").unwrap();
    assert_eq!((jobs.idle, jobs.history, jobs.max_attempts), (NEVER, HOUR, 4));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_topic_is_usable_at_once_by_any_client() {
    let cluster = Cluster::start(3);
    let (operator, agent) = (cluster.client().await, cluster.client().await);
    for number in 0..20 {
        let name = format!("topic-{number}");
        operator.create_topic(topic(&name)).await.unwrap();
        assert_eq!(agent.send((name.as_str(), "chat"), "hello").await.unwrap().seq, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_topic_takes_its_channels_and_a_namesake_starts_empty() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    client.create_topic(topic("jobs")).await.unwrap();
    let channel = ("jobs", "chat");
    let (old, elsewhere) = (send_numbers(&client, channel, 2).await, send_numbers(&client, "chat", 1).await);
    let mut hold = client.attach(channel).await.unwrap();
    take(&mut hold, &old).await;

    client.delete_topic("jobs").await.unwrap();
    in_time("the end of the hold", hold.next()).await.unwrap_err();
    assert_refused(client.send(channel, "hello").await, Code::UnknownTopic);

    client.create_topic(topic("jobs")).await.unwrap();
    let new = client.send(channel, "hello").await.unwrap();
    assert!(new > old[1] && new.seq == 1, "{new} came after {}", old[1]);
    assert_eq!(positions(&read_all(&client, channel).await), [new]);
    assert_eq!(positions(&read_all(&client, "chat").await), elsewhere);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_group_has_its_own_holder_position_and_suspension() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    client.create_topic(with_groups("chats", &["agent", "audit"])).await.unwrap();
    let channel = Channel::new("chat").in_topic("chats");
    let [for_agent, for_audit] = ["agent", "audit"].map(|group| channel.clone().for_group(group));
    let (mut agent, mut audit) =
        (client.attach(&for_agent).await.unwrap(), client.attach(&for_audit).await.unwrap());

    client.suspend_for(&for_audit, Duration::MAX).await.unwrap();
    let sent = send_numbers(&client, &channel, 3).await;
    take(&mut agent, &sent).await;
    agent.commit(sent[2]).await.unwrap();
    assert_nothing_delivered(&mut audit).await;
    assert_eq!(named_group(&client, &channel, "agent").await.unwrap().unread, 0);
    assert_eq!(named_group(&client, &channel, "audit").await.unwrap().unread, 3);
    assert_refused(client.delete(&channel, false).await, Code::Unread);

    // Without a group, an operator's call is for all of them.
    client.suspend_for(&channel, Duration::MAX).await.unwrap();
    let last = client.send(&channel, "last").await.unwrap();
    assert_nothing_delivered(&mut agent).await;
    client.resume(&channel).await.unwrap();
    take(&mut agent, &[last]).await;
    take(&mut audit, &sent).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_channel_stays_until_its_slowest_group_has_read_it_or_is_removed() {
    let idle = Duration::from_secs(1);
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let chats = TopicChange { idle: Some(millis(idle)), ..with_groups("chats", &["default", "audit"]) };
    client.create_topic(chats).await.unwrap();
    let channel = Channel::new("chat").in_topic("chats");
    commit(&client, &channel, client.send(&channel, "hello").await.unwrap()).await;
    throughout(3 * idle, async || assert!(exists(&client, &channel).await)).await;

    client.set_topic(TopicChange { remove_groups: vec!["audit".into()], ..topic("chats") }).await.unwrap();
    until_gone(&client, &channel).await;
    assert_refused(client.attach(channel.for_group("audit")).await.map(drop), Code::UnknownGroup);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_group_starts_at_the_oldest_message_that_is_held() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    client.create_topic(TopicChange { history: Some(500), ..topic("short") }).await.unwrap();
    let (whole, trimmed) = (Channel::new("chat"), Channel::new("chat").in_topic("short"));
    let (all, partly_gone) =
        (send_numbers(&client, &whole, 4).await, send_numbers(&client, &trimmed, 4).await);
    commit(&client, &whole, all[3]).await;
    commit(&client, &trimmed, partly_gone[1]).await;
    let gone = async || client.inspect(&trimmed).await.unwrap().first == Some(partly_gone[2]);
    until("what was read has gone", gone).await;

    assert_eq!(change_and_add(&client, topic("default"), &whole, "late").await.unread, 4);
    take(&mut client.attach(whole.for_group("late")).await.unwrap(), &all).await;

    // What the new group has not read stays, though it is old and the other group is done with it.
    assert_eq!(change_and_add(&client, topic("short"), &trimmed, "late").await.unread, 2);
    commit(&client, &trimmed, partly_gone[3]).await;
    throughout(2 * QUIET, async || {
        assert_eq!(positions(&read_all(&client, &trimmed).await), partly_gone[2..])
    })
    .await;
    take(&mut client.attach(trimmed.for_group("late")).await.unwrap(), &partly_gone[2..]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_change_of_settings_revives_anything() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    client.create_topic(TopicChange { idle: Some(500), history: Some(500), ..topic("brief") }).await.unwrap();
    let [expired, trimmed] = ["expired", "trimmed"].map(|name| Channel::new(name).in_topic("brief"));
    let dead = client.send(&expired, "hello").await.unwrap();
    commit(&client, &expired, dead).await;
    let sent = send_numbers(&client, &trimmed, 3).await;
    commit(&client, &trimmed, sent[1]).await;
    until_gone(&client, &expired).await;
    until("what was read has gone", async || client.inspect(&trimmed).await.unwrap().first == Some(sent[2]))
        .await;

    let forever = TopicChange { idle: Some(NEVER), history: Some(NEVER), ..topic("brief") };
    change_and_add(&client, forever, &expired, "late").await;
    until_some("the other shard knows the group", async || named_group(&client, &trimmed, "late").await)
        .await;
    let nothing_is_back = async || {
        assert!(!exists(&client, &expired).await);
        assert_eq!(positions(&read_all(&client, &trimmed).await), sent[2..]);
        assert_refused(client.read(&trimmed, Start::From(sent[0]), 0).await, Code::NotHeld);
        assert_eq!(named_group(&client, &trimmed, "late").await.unwrap().unread, 1);
    };
    nothing_is_back().await;
    cluster.kill_all();
    cluster.start_all();
    nothing_is_back().await;
    let reborn = client.send(&expired, "again").await.unwrap();
    assert!(reborn > dead && reborn == Position::new(reborn.life, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shorter_idle_applies_to_channels_that_exist() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    commit(&client, "chat", client.send("chat", "hello").await.unwrap()).await;
    client.set_topic(topic_with_idle("default", Duration::from_secs(1))).await.unwrap();
    until_gone(&client, "chat").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn limits_refuse_new_sends_and_drop_no_old_ones() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let tight = TopicChange { max_unread_messages: Some(3), max_message_bytes: Some(10), ..topic("tight") };
    client.create_topic(tight).await.unwrap();
    let channel = ("tight", "chat");
    assert_refused(client.send(channel, random_body(11)).await, Code::MessageTooLarge);
    assert!(!exists(&client, channel).await);

    let mut sent = send_numbers(&client, channel, 3).await;
    assert_refused(client.send(channel, "too many").await, Code::LimitReached);
    commit(&client, channel, sent[0]).await;
    sent.push(client.send(channel, random_body(10)).await.unwrap());
    assert_eq!(sent[3].seq, 4);
    assert_eq!(positions(&read_all(&client, channel).await), sent);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_refusal_of_one_topic_or_group_too_many_names_that_limit() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    let groups =
        TopicChange { add_groups: (0..32).map(|it| format!("group{it}")).collect(), ..topic("default") };
    assert!(client.set_topic(groups).await.unwrap_err().error().message.contains("32 groups"));
    let creations = Vec::from_iter((0..10_000).map(|it| client.create_topic(topic(&format!("tenant{it}")))));
    let refusals = futures_util::future::join_all(creations).await.into_iter().filter_map(Result::err);
    assert_eq!(refusals.filter(|refusal| refusal.error().message.contains("10000 topics")).count(), 2);
}
