//! Pipelined sends leave no holes, and the HTTP layer's users do not share a pipeline.

use std::sync::atomic::{AtomicBool, Ordering};

use runnel_client::{Append, AppendMode, Code, TopicChange, wire};

use crate::harness::holder::{CHAT, post};
use crate::harness::web::{expect, watched_cluster};
use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_send_that_the_leader_refuses_takes_the_later_ones_of_its_channel_with_it() {
    let cluster = Cluster::start_sharded(3, 1, 0);
    let client = cluster.client().await;
    client.set_topic(TopicChange { max_message_bytes: Some(100), ..topic("default") }).await.unwrap();
    for round in 0..20 {
        let chat = format!("chat-{round}");
        let (first, large) = (client.send(chat.clone(), "a"), client.send(chat.clone(), vec![0; 101]));
        let (other, third) = (client.send("other", "x"), client.send(chat.clone(), "c"));
        first.await.unwrap();
        other.await.unwrap();
        // The refusal has arrived by now, but the application has not looked at it.
        let fourth = client.send(chat.clone(), "d");
        assert_refused(large.await, Code::MessageTooLarge);
        assert_eq!(client.send(chat.clone(), "b").await.unwrap().seq, 2);
        assert_refused(third.await, Code::EarlierSendRefused);
        assert_refused(fourth.await, Code::EarlierSendRefused);
        assert_eq!(read_all(&client, chat).await.len(), 2);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn creating_a_channel_that_exists_fails_the_sends_behind_it_only_if_its_messages_were_left_out() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    client.send("chat", "a").await.unwrap();
    for messages in [vec![], vec![wire::Send::default()]] {
        let has_messages = !messages.is_empty();
        let _create =
            client.append("chat", Append { mode: AppendMode::New.into(), messages, ..Append::default() });
        assert_eq!(client.send("chat", "b").await.is_err(), has_messages);
    }
    assert_eq!(read_all(&client, "chat").await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_user_s_refused_post_does_not_refuse_another_s() {
    let (_cluster, http) = watched_cluster(1);
    let request = format!("POST {CHAT}");
    let out_of_order = [("content-type", "application/json"), ("stream-seq", "1")];
    expect(204, http[0], &request, &out_of_order, "0");
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let bystander = scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                post(http[0], "1");
            }
        });
        let refused =
            scope.spawn(|| (0..200).for_each(|_| drop(expect(409, http[0], &request, &out_of_order, "2"))));
        let outcome = refused.join();
        is_over.store(true, Ordering::Relaxed);
        outcome.and(bystander.join()).unwrap();
    });
}
