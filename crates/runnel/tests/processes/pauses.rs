//! `suspend`, `resume` and `fail`: a paused channel delivers nothing, and skips nothing afterwards.

use std::time::{Duration, Instant, SystemTime};

use runnel_client::{Channel, Code, NEVER, Paused, TopicChange};

use crate::harness::*;

const PAUSE: Duration = Duration::from_secs(3);

#[tokio::test(flavor = "multi_thread")]
async fn a_holders_suspension_hands_back_what_is_uncommitted_and_ends_unprompted() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let mut sent = send_numbers(&client, "chat", 4).await;
    let mut hold = client.attach("chat").await.unwrap();
    take(&mut hold, &sent[..2]).await;
    hold.commit(sent[0]).await.unwrap();

    // Two more messages lie in the library's buffer, and the suspend is not even awaited.
    let asked = Instant::now();
    let suspend = hold.suspend_for(PAUSE);
    let send = client.send("chat", "meanwhile");
    take(&mut hold, &sent[1..2]).await;
    assert_waited(asked, PAUSE);
    assert_eq!(suspend.await.unwrap().attempts, 0);
    sent.push(send.await.unwrap());
    take(&mut hold, &sent[2..]).await;
    assert_eq!(group(&client, "chat").await.paused.unwrap_or_default(), Paused::default());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_suspension_works_before_the_first_send_and_on_any_server() {
    let cluster = Cluster::start(3);
    let (operator, agent) = (cluster.client().await, cluster.client().await);
    let asked = Instant::now();
    operator.suspend_until("chat", SystemTime::now() + PAUSE).await.unwrap();
    assert!(!exists(&operator, "chat").await);
    let sent = operator.send("chat", "hello").await.unwrap();
    take(&mut agent.attach("chat").await.unwrap(), &[sent]).await;
    assert_waited(asked, PAUSE);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_answered_suspend_or_resume_wins() {
    let cluster = Cluster::start(3);
    let (operator, agent) = (cluster.client().await, cluster.client().await);
    let mut hold = agent.attach("chat").await.unwrap();

    operator.suspend_for("chat", Duration::MAX).await.unwrap();
    let first = operator.send("chat", "first").await.unwrap();
    assert_nothing_delivered(&mut hold).await;
    operator.resume("chat").await.unwrap();
    take(&mut hold, &[first]).await;

    hold.suspend_for(Duration::MAX).await.unwrap();
    assert_nothing_delivered(&mut hold).await;
    hold.resume().await.unwrap();
    take(&mut hold, &[first]).await;

    hold.suspend_for(Duration::MAX).await.unwrap();
    assert_nothing_delivered(&mut hold).await;
    operator.resume("chat").await.unwrap();
    take(&mut hold, &[first]).await;

    hold.suspend_for(Duration::MAX).await.unwrap();
    let shortened = Instant::now();
    operator.suspend_for("chat", PAUSE).await.unwrap();
    take(&mut hold, &[first]).await;
    assert_waited(shortened, PAUSE);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_can_neither_lift_nor_shorten_an_operators_suspension() {
    let mut cluster = Cluster::start(3);
    let (operator, agent) = (cluster.client().await, cluster.client().await);
    let mut hold = agent.attach("chat").await.unwrap();
    let by_operator = operator.suspend_for("chat", Duration::from_secs(3_600)).await.unwrap();
    let sent = operator.send("chat", "hello").await.unwrap();

    assert_refused(hold.resume().await, Code::SuspendedByOperator);
    assert_eq!(hold.suspend_for(Duration::from_millis(1)).await.unwrap(), by_operator);
    // A holder must not gain the right to resume by first making the suspension its own.
    assert_eq!(hold.suspend_for(Duration::MAX).await.unwrap().suspended_until, NEVER);
    cluster.kill_all();
    cluster.start_all();
    assert_refused(hold.resume().await, Code::SuspendedByOperator);
    assert_eq!(hold.suspend_for(Duration::ZERO).await.unwrap(), by_operator);
    assert_nothing_delivered(&mut hold).await;

    operator.resume("chat").await.unwrap();
    take(&mut hold, &[sent]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_suspended_name_without_a_channel_is_counted_listed_and_deletable() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let first = Channel::new("first").in_topic("limited");
    let second = Channel::new("second").in_topic("limited");
    client.create_topic(TopicChange { max_channels: Some(1), ..topic("limited") }).await.unwrap();
    client.suspend_for(&first, Duration::MAX).await.unwrap();

    // The count takes a moment to reach the other shards.
    until_some("the limit refuses a second suspended name", async || {
        let Err(refusal) = client.suspend_for(&second, Duration::MAX).await else {
            // One that merely ran out would be counted a little longer, and get the next try refused by itself.
            client.delete(&second, false).await.unwrap();
            return None;
        };
        assert_eq!(refusal.error().code(), Code::TooManyChannels);
        Some(())
    })
    .await;
    assert_refused(client.send(&second, "hello").await, Code::TooManyChannels);
    let listed = client.list("limited", "first").next_page().await.unwrap().unwrap();
    assert_eq!(
        listed.iter().map(|name| (&name.name[..], name.exists)).collect::<Vec<_>>(),
        [(&b"first"[..], false)]
    );

    client.delete(&first, false).await.unwrap();
    assert_refused(client.delete(&first, false).await, Code::NoSuchChannel);
    until_some("the deletion makes room", async || client.suspend_for(&second, Duration::MAX).await.ok())
        .await;
    // The name has its place already, so its first send is accepted even when the topic is full.
    until_some("the topic is full again", async || {
        client.suspend_for(&first, Duration::from_millis(1)).await.err()
    })
    .await;
    client.send(&second, "hello").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_suspension_ends_on_time_through_a_failover_and_a_restart() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let sent = client.send("chat", "hello").await.unwrap();
    let mut hold = client.attach("chat").await.unwrap();
    let leader = cluster.leader(hold.held().shard).await;

    let asked = Instant::now();
    hold.suspend_for(2 * PAUSE).await.unwrap();
    cluster.restart(leader).unwrap();
    take(&mut hold, &[sent]).await;
    assert_waited(asked, 2 * PAUSE);
    cluster.until_whole();

    let asked = Instant::now();
    hold.suspend_for(2 * PAUSE).await.unwrap();
    cluster.kill_all();
    cluster.start_all();
    take(&mut hold, &[sent]).await;
    assert_waited(asked, 2 * PAUSE);
}

#[tokio::test(flavor = "multi_thread")]
async fn fail_backs_off_longer_each_time_then_parks_and_never_skips() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let backoff = Duration::from_millis(1_500);
    let jobs = TopicChange { max_attempts: Some(3), backoff: Some(millis(backoff)), ..topic("jobs") };
    client.create_topic(jobs).await.unwrap();
    let channel = ("jobs", "job");
    let sent = send_numbers(&client, channel, 2).await;
    let mut hold = client.attach(channel).await.unwrap();
    take(&mut hold, &sent).await;

    for attempts in 1..=2 {
        let failed = Instant::now();
        let paused = hold.fail().await.unwrap();
        assert_eq!((paused.attempts, paused.parked), (attempts, false));
        take(&mut hold, &sent[..1]).await;
        assert_waited(failed, backoff * attempts);
    }
    assert!(hold.fail().await.unwrap().parked);

    let leader = cluster.leader(hold.held().shard).await;
    cluster.kill(leader).unwrap();
    let mut hold = client.attach(channel).await.unwrap();
    assert_eq!((hold.held().paused.attempts, hold.held().paused.parked), (3, true));
    throughout(4 * backoff, async || assert_nothing_delivered(&mut hold).await).await;
    client.resume(channel).await.unwrap();
    take(&mut hold, &sent).await;
    assert_eq!(group(&client, channel).await.paused.unwrap_or_default(), Paused::default());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_clears_attempts_and_fail_never_shortens_a_suspension() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    client.create_topic(TopicChange { backoff: Some(1), ..topic("jobs") }).await.unwrap();
    let channel = ("jobs", "job");
    let mut hold = client.attach(channel).await.unwrap();
    assert_refused(hold.fail().await, Code::NothingUnread);

    let sent = send_numbers(&client, channel, 2).await;
    assert_eq!(hold.fail().await.unwrap().attempts, 1);
    take(&mut hold, &sent[..1]).await;
    hold.commit(sent[0]).await.unwrap();
    assert_eq!(group(&client, channel).await.paused.unwrap_or_default().attempts, 0);

    let suspended = hold.suspend_for(Duration::from_secs(3_600)).await.unwrap();
    let failed = hold.fail().await.unwrap();
    assert_eq!((failed.attempts, failed.suspended_until), (1, suspended.suspended_until));
    assert_nothing_delivered(&mut hold).await;
}
