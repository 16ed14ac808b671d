//! Follows: reads that wait on the leader.

use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::try_join_all;
use runnel_client::wire::Empty;
use runnel_client::{Code, Follow, FollowStart, Position};

use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_follow_starts_where_it_is_told_to_and_says_why_if_it_cannot() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    assert_refused(client.follow("chat", waiting()).await, Code::NoSuchChannel);
    let sent = send_numbers(&client, "chat", 3).await;
    let (start, end) = (Position::new(sent[0].life, 0), sent[2]);

    let all = client.follow("chat", Follow::default()).await.unwrap();
    assert_eq!((followed(&all), all.after, all.end), (sent.clone(), Some(start), Some(end)));
    let one = client.follow("chat", Follow { max_bytes: 1, ..going_on(sent[0]) }).await.unwrap();
    assert_eq!((followed(&one), one.end), (vec![sent[1]], Some(end)));
    assert_refused(client.follow("chat", going_on(end.next())).await, Code::BeyondEnd);

    let (at_end, started) = (Some(FollowStart::AtEnd(Empty {})), Instant::now());
    let none = client.follow("chat", Follow { start: at_end, wait: 1_000, ..waiting() }).await.unwrap();
    assert_eq!((followed(&none), none.after), (vec![], Some(end)));
    assert!(started.elapsed() >= Duration::from_secs(1));

    let parked = client.follow("chat", going_on(end));
    client.delete("chat", true).await.unwrap();
    let deleted = Instant::now();
    assert_refused(parked.await, Code::NoSuchChannel);
    assert!(deleted.elapsed() < Duration::from_secs(10), "only the end of its wait woke it");
    client.send("chat", "reborn").await.unwrap();
    assert_refused(client.follow("chat", going_on(end)).await, Code::NotHeld);
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_see_every_message_once_and_in_order_while_each_node_is_killed_in_turn() {
    const MESSAGES: u64 = 300;
    let mut cluster = Cluster::start(3);
    let (writer, reader) = (cluster.client().await, cluster.client().await);
    let shard = writer.locate("chat").unwrap().shard;
    let mut sent = send_numbers(&writer, "chat", 1).await;
    let readers = (0..20).map(|_| {
        let (reader, mut seen) = (reader.clone(), sent.clone());
        tokio::spawn(async move {
            while seen.len() as u64 <= 3 * MESSAGES {
                let answer = reader.follow("chat", going_on(seen[seen.len() - 1])).await.unwrap();
                seen.extend(followed(&answer));
            }
            seen
        })
    });
    let readers: Vec<_> = readers.collect();
    for _ in 0..3 {
        let leader = cluster.leader(shard).await;
        for number in 0..MESSAGES {
            let send = writer.send("chat", number.to_string());
            if number == MESSAGES / 2 {
                cluster.kill(leader).unwrap();
            }
            sent.push(send.await.unwrap());
        }
        cluster.start_node(leader).unwrap();
        cluster.until_whole();
    }
    for seen in in_time("the readers", try_join_all(readers)).await.unwrap() {
        assert_eq!(seen, sent);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn fifteen_thousand_wait_on_one_connection_hold_up_no_other_call_and_go_with_it() {
    let cluster = Cluster::start_sharded(1, 1, 1);
    let (client, node) = (cluster.client().await, runnel_client::NodeId(1));
    let names: Vec<String> = (0..15_000).map(|number| format!("chat-{number}")).collect();
    let ends = try_join_all(names.iter().map(|name| client.send(name.as_str(), "first"))).await.unwrap();
    let mut parked: Vec<_> =
        names.iter().zip(&ends).map(|(name, &end)| client.follow(name.as_str(), going_on(end))).collect();

    // More calls than a session's window has room for above the oldest that it awaits.
    for _ in 0..7 {
        send_numbers(&client, "busy", 10_000).await;
    }
    assert_eq!(cluster.status(node).await.counters["follows"], 15_000);
    assert!((&mut parked[0]).now_or_never().is_none());
    let second = client.send(names[0].as_str(), "second").await.unwrap();
    assert_eq!(followed(&parked.swap_remove(0).await.unwrap()), [second]);

    let closing = Instant::now();
    client.close().await;
    assert_refused(parked.swap_remove(0).await, Code::Closed);
    until("they have gone", async || cluster.status(node).await.counters["follows"] == 0).await;
    assert!(closing.elapsed() < Duration::from_secs(5));
}
