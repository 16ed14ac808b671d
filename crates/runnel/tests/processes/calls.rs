//! `send`, `read`, `inspect`, `delete` and `list` on a healthy cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use runnel_client::limits::MAX_MESSAGE_BYTES;
use runnel_client::{Code, Failure, Header, NodeId, Position, Start};

use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn pipelined_sends_count_from_one_in_their_order() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let sent = send_numbers(&client, "chat", 2_500).await;
    assert_eq!(sent, (1..=2_500).map(|seq| Position::new(sent[0].life, seq)).collect::<Vec<_>>());

    let held = read_all(&client, "chat").await;
    assert_eq!(positions(&held), sent);
    assert!(held.iter().all(|message| message.body == message.position.seq.to_string()));
    assert!(held.is_sorted_by_key(|message| message.time));
    take(&mut client.attach("chat").await.unwrap(), &sent).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn several_senders_share_one_order_without_holes() {
    let cluster = Cluster::start(3);
    let (first, second) = (cluster.client().await, cluster.client().await);
    let mut hold = first.attach("chat").await.unwrap();
    let (ours, theirs) = tokio::join!(send_numbers(&first, "chat", 300), send_numbers(&second, "chat", 300));
    assert!(ours.is_sorted() && theirs.is_sorted());
    let all: Vec<Position> = BTreeSet::from_iter(ours.into_iter().chain(theirs)).into_iter().collect();
    assert!(all.iter().map(|position| position.seq).eq(1..=600));
    take(&mut hold, &all).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bodies_headers_and_times_arrive_as_sent() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let name = "é/ \n\0".repeat(42) + "end";
    assert_eq!(name.len(), 255);
    let header = |name: &str| Header { name: name.into(), value: random_body(9) };
    let sent = [
        (random_body(0), vec![]),
        (random_body(100), vec![header("b"), header("a"), header("b")]),
        (random_body(MAX_MESSAGE_BYTES), vec![]),
        (random_body(MAX_MESSAGE_BYTES - 10), vec![header("c")]),
    ];
    let mut hold = client.attach(&name).await.unwrap();
    for (body, headers) in sent {
        let earliest = now_millis() - millis(CLOCK_ERROR);
        let position = client.send_with_headers(&name, body.clone(), headers.clone()).await.unwrap();
        let read = client.read(&name, Start::From(position), 1).await.unwrap().messages.remove(0);
        for message in [next(&mut hold).await, read] {
            assert!(message.position == position && message.body == body && message.headers == headers);
            assert!((earliest..=now_millis() + millis(CLOCK_ERROR)).contains(&message.time));
        }
    }
}

/// A single node has no peer's clock to allow for, so its time is that of the sender's own clock.
#[tokio::test(flavor = "multi_thread")]
async fn a_message_that_arrives_during_a_busy_turn_has_no_time_from_before_its_send() {
    let cluster = Cluster::start(1);
    let (busy, client) = (cluster.client().await, cluster.client().await);
    for _ in 0..150 {
        // The node reads the burst first, and the other connection later in the same turn.
        let burst = tokio::spawn(join_all(Vec::from_iter((0..500).map(|_| busy.send("burst", "")))));
        let (mut sends, began) = (vec![], std::time::Instant::now());
        while began.elapsed() < Duration::from_millis(3) {
            sends.push(client.send("chat", now_millis().to_string()));
            std::thread::sleep(Duration::from_micros(50));
        }
        // A busy machine may have some refused.
        join_all(sends).await;
        burst.await.unwrap();
    }
    for message in read_all(&client, "chat").await {
        let sent_at: u64 = str::from_utf8(&message.body).unwrap().parse().unwrap();
        assert!(message.time >= sent_at, "a message was sent {} ms after its time", sent_at - message.time);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn read_starts_at_a_position_a_time_or_the_last_few_and_moves_nothing() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    assert_refused(client.read("chat", Start::Oldest, 0).await, Code::NoSuchChannel);
    let mut sent = vec![];
    for _ in 0..30 {
        sent.extend(send_numbers(&client, "chat", 2).await);
    }
    let before = client.inspect("chat").await.unwrap();
    let read = async |start, limit| positions(&client.read("chat", start, limit).await.unwrap().messages);

    assert_eq!(read(Start::Oldest, 7).await, sent[..7]);
    assert_eq!(read(Start::From(sent[20]), 0).await, sent[20..]);
    assert_eq!(read(Start::From(sent[59].next()), 0).await, []);
    assert_eq!(read(Start::Last(3), 0).await, sent[57..]);
    assert_eq!(read(Start::Last(1_000), 0).await, sent);
    let held = read_all(&client, "chat").await;
    for time in [held[0].time, held[31].time, held[31].time + 1, held[59].time + 1] {
        let first = held.partition_point(|message| message.time < time);
        assert_eq!(read(Start::Since(time), 0).await, sent[first..]);
    }
    assert_eq!(client.read("chat", Start::Oldest, 1).await.unwrap().end, sent[59]);

    let after = client.inspect("chat").await.unwrap();
    assert_eq!((after.active_at, after.groups), (before.active_at, before.groups));
}

#[tokio::test(flavor = "multi_thread")]
async fn inspect_is_current_and_creates_nothing() {
    let cluster = Cluster::start(3);
    let (client, agent) = (cluster.client().await, cluster.named_client("agent-7").await);
    for _ in 0..2 {
        let absent = client.inspect("chat").await.unwrap();
        assert_eq!((absent.exists, absent.first, absent.last), (false, None, None));
    }

    let hold = agent.attach("chat").await.unwrap();
    let first = agent.send("chat", "first").await.unwrap();
    for _ in 0..30 {
        let sent = send_numbers(&agent, "chat", 2).await;
        hold.commit(sent[0]).await.unwrap();
        let channel = client.inspect("chat").await.unwrap();
        assert_eq!((channel.exists, channel.first, channel.last), (true, Some(first), Some(sent[1])));
        let group = &channel.groups[0];
        assert_eq!((&group.name[..], group.committed, group.unread), ("default", Some(sent[0]), 1));
        assert_eq!(group.holder.as_deref(), Some("agent-7"));
        assert_eq!(channel.shard, client.locate("chat").unwrap().shard.0);
        assert!(channel.nodes.len() == 3 && channel.nodes.contains(&channel.leader));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn delete_spares_what_is_unread_unless_forced_and_the_name_is_reborn() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    assert_refused(client.delete("chat", false).await, Code::NoSuchChannel);
    let first_life = send_numbers(&client, "chat", 2).await;
    let mut hold = client.attach("chat").await.unwrap();
    take(&mut hold, &first_life).await;
    assert_refused(client.delete("chat", false).await, Code::Unread);
    assert_eq!(positions(&read_all(&client, "chat").await), first_life);

    client.suspend_for("chat", Duration::MAX).await.unwrap();
    client.delete("chat", true).await.unwrap();
    assert!(!exists(&client, "chat").await);

    // The suspension went with the channel, and the hold did not.
    let reborn = client.send("chat", "again").await.unwrap();
    assert!(reborn.life > first_life[0].life && reborn.seq == 1);
    take(&mut hold, &[reborn]).await;
    assert_eq!(positions(&read_all(&client, "chat").await), [reborn]);
    hold.commit(reborn).await.unwrap();
    client.delete("chat", false).await.unwrap();
    assert_refused(client.read("chat", Start::Oldest, 0).await, Code::NoSuchChannel);
}

#[tokio::test(flavor = "multi_thread")]
async fn listing_names_each_channel_once_in_pages_while_messages_flow() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    client.create_topic(topic("other")).await.unwrap();
    let mut names: Vec<String> = (0..6_000).map(|number| format!("user-{number}")).collect();
    try_join_all(names.iter().map(|name| client.send(name, "hello"))).await.unwrap();
    client.send(("other", "user-elsewhere"), "hello").await.unwrap();
    client.send("visitor", "hello").await.unwrap();
    client.delete(names.pop().unwrap(), true).await.unwrap();
    let _held_but_unborn = client.attach("user-unborn").await.unwrap();

    let mut traffic = Traffic::start(&cluster).await;
    let (mut listing, mut listed) = (client.list("default", "user-"), vec![]);
    while let Some(page) = listing.next_page().await.unwrap() {
        assert!(page.len() <= 1_000 && page.is_sorted_by_key(|channel| &channel.name));
        listed.extend(page.into_iter().map(|channel| String::from_utf8(channel.name.into()).unwrap()));
        traffic.until_moving().await;
    }
    traffic.finish().await;
    listed.sort();
    names.sort();
    assert!(listed == names, "{} names were listed, of {}", listed.len(), names.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_quorum_a_send_is_never_ok_and_nothing_is_delivered() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let mut hold = client.attach("chat").await.unwrap();
    let followers = cluster.others(NodeId(client.inspect("chat").await.unwrap().leader));
    followers.iter().for_each(|&node| cluster.pause(node).unwrap());

    let outcome = client.with_deadline(2 * QUIET).send("chat", "in doubt").await;
    let failure = outcome.expect_err("one copy was acknowledged");
    assert_nothing_delivered(&mut hold).await;

    followers.iter().for_each(|&node| cluster.resume(node).unwrap());
    let last = client.send("chat", "certain").await.unwrap();
    let most = if matches!(failure, Failure::Unknown(_)) { 2 } else { 1 };
    assert!(last.seq <= most, "{failure:?} was followed by {last}");
    take(&mut hold, &positions(&read_all(&client, "chat").await)).await;
}
