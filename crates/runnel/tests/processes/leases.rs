//! Leases: holds that are only a token, which any client can use.

use std::time::{Duration, Instant};

use runnel_client::protocol::Suspension;
use runnel_client::{Client, Code, Follow, Lease, Pool, Token};

use crate::harness::*;

const LONG: Duration = Duration::from_secs(600);
const SHORT: Duration = Duration::from_secs(2);

async fn lease(client: &Client, span: Duration) -> (Token, Lease) {
    let token = Token(client.lease("chat", span).await.unwrap().token);
    (token, client.leased("chat", token))
}

#[tokio::test(flavor = "multi_thread")]
async fn another_client_carries_on_with_a_lease_after_its_client_and_every_node_have_gone() {
    let mut cluster = Cluster::start(3);
    let first = cluster.client().await;
    let (token, early) = lease(&first, LONG).await;
    let before_birth = early.follow(waiting());
    let sent = send_numbers(&first, "chat", 4).await;
    assert_eq!(followed(&before_birth.await.unwrap())[0], sent[0]);
    early.commit(sent[0]).await.unwrap();
    first.close().await;
    cluster.kill_all();
    cluster.start_all();

    let second = cluster.client().await;
    let lease = second.leased("chat", token);
    assert_eq!(followed(&lease.follow(waiting()).await.unwrap()), sent[1..]);
    assert_eq!(followed(&lease.follow(going_on(sent[2])).await.unwrap()), sent[3..]);
    lease.commit(sent[2]).await.unwrap();
    assert_eq!(followed(&lease.follow(going_on(sent[0])).await.unwrap()), sent[3..]);
    assert_eq!(group(&second, "chat").await.holder.as_deref(), Some("lease"));

    lease.detach().await.unwrap();
    assert_refused(lease.commit(sent[3]).await, Code::HoldLost);
    assert_refused(lease.follow(going_on(sent[2])).await, Code::HoldLost);
    let group = group(&second, "chat").await;
    assert_eq!((group.holder, group.committed), (None, Some(sent[2])));
}

#[tokio::test(flavor = "multi_thread")]
async fn leases_and_holds_displace_each_other_and_the_loser_changes_nothing() {
    let cluster = Cluster::start(3);
    let (agent, client) = (cluster.client().await, cluster.client().await);
    let sent = send_numbers(&client, "chat", 1).await;
    let mut hold = agent.attach("chat").await.unwrap();
    take(&mut hold, &sent).await;
    // A hold's token is of no use to another session.
    let stolen = client.leased("chat", hold.token());
    assert_refused(stolen.commit(sent[0]).await, Code::HoldLost);
    assert_refused(stolen.follow(waiting()).await, Code::HoldLost);

    let (_, lease) = lease(&client, LONG).await;
    assert_eq!(in_time("the hold's loss", hold.next()).await.unwrap_err().code(), Code::Displaced);
    let parked = lease.follow(going_on(sent[0]));
    assert_eq!(followed(&lease.follow(waiting()).await.unwrap()), sent);

    let (mut hold, displaced) = (agent.attach("chat").await.unwrap(), Instant::now());
    assert_refused(parked.await, Code::Displaced);
    assert!(displaced.elapsed() < Duration::from_secs(10), "only the end of its wait woke it");
    assert_refused(lease.commit(sent[0]).await, Code::Displaced);
    assert_refused(lease.suspend(Suspension::For(LONG), Some(sent[0])).await, Code::Displaced);
    assert_refused(lease.fail().await, Code::Displaced);
    assert_refused(lease.resume().await, Code::Displaced);
    assert_refused(lease.detach().await, Code::Displaced);
    take(&mut hold, &sent).await;
    assert_eq!(group(&client, "chat").await.unread, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_suspended_lease_waits_through_a_failover_and_then_gets_what_was_handed_back() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let sent = send_numbers(&client, "chat", 3).await;
    // The pause is longer than the lease, which only the parked follow keeps.
    let ((_, lease), pause) = (lease(&client, SHORT).await, 3 * SHORT);
    let started = Instant::now();
    lease.suspend(Suspension::For(pause), Some(sent[0])).await.unwrap();
    let none = lease.follow(Follow::default()).await.unwrap();
    assert_eq!((followed(&none), none.held.unwrap().round), (vec![], 1));

    let parked = lease.follow(going_on(sent[2]));
    client.inspect("chat").await.unwrap();
    let leader = cluster.leader(client.locate("chat").unwrap().shard).await;
    cluster.kill(leader).unwrap();
    let answer = parked.await.unwrap();
    assert_waited(started, pause);
    assert!(started.elapsed() < pause + Duration::from_secs(10), "only the end of its wait woke it");
    assert_eq!(followed(&answer), sent[1..]);
    assert_eq!(answer.held.unwrap().paused, Some(Default::default()));

    let later = client.send("chat", "later").await.unwrap();
    assert_eq!(followed(&lease.follow(Follow { round: 1, ..going_on(sent[2]) }).await.unwrap()), [later]);
    assert_eq!(lease.fail().await.unwrap().attempts, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pool_gets_a_leased_channel_only_when_the_lease_has_gone_unused() {
    let cluster = Cluster::start(3);
    let (client, member) = (cluster.client().await, cluster.client().await);
    let (_, lease) = lease(&client, SHORT).await;
    let sent = send_numbers(&client, "chat", 2).await;
    let mut worker = member.join(Pool::new()).unwrap();
    throughout(3 * SHORT, async || drop(lease.follow(going_on(sent[0])).await.unwrap())).await;
    throughout(3 * SHORT, async || lease.commit(sent[0]).await.unwrap()).await;
    lease.follow(going_on(sent[0])).await.unwrap();

    let used = Instant::now();
    let mut loan = in_time("a loan", worker.next()).await.unwrap();
    assert!((SHORT..4 * SHORT).contains(&used.elapsed()), "it was lent after {:?}", used.elapsed());
    assert_eq!(loan.next().await.unwrap().unwrap().position, sent[1]);
    assert_refused(lease.commit(sent[1]).await, Code::Displaced);
}
