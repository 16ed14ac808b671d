//! Packets are dropped between nodes, or between a node and its clients.
//!
//! Each node has an IP address of its own, and clients come from 127.0.0.1.

use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use futures_util::FutureExt;
use runnel_client::protocol::Suspension;
use runnel_client::{Client, Follow, NodeId, Position, ShardId, Token};
use runnel_proto::wire::{Empty, Reattach, answer, call, event};

use crate::harness::isolation::{Namespaces, isolated};
use crate::harness::wire::{self, Session};
use crate::harness::*;

const CLIENTS: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

fn cut_off_from_peers(network: &Namespaces, cluster: &Cluster, node: NodeId) {
    for peer in cluster.others(node) {
        network.cut(cluster.address(node).ip(), cluster.address(peer).ip());
        network.cut(cluster.address(peer).ip(), cluster.address(node).ip());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_acknowledgment_is_lost_and_the_send_is_retried_across_a_failover() {
    isolated(async |network| {
        let mut cluster = Cluster::start(3);
        let client = cluster.client().await;
        let shard = client.locate("chat").unwrap().shard;
        let first = client.send("chat", "first").await.unwrap();
        let leader = cluster.leader(shard).await;

        network.cut(cluster.address(leader).ip(), CLIENTS);
        let body = random_body(64);
        let mut unanswered = client.send("chat", body.clone());
        for follower in cluster.others(leader) {
            until("the follower has the message", async || cluster.find_in_log(follower, &body).is_some())
                .await;
        }
        assert!((&mut unanswered).now_or_never().is_none(), "the acknowledgment got through");
        cluster.kill(leader).unwrap();
        network.heal();

        assert_eq!(unanswered.await.unwrap(), first.next());
        let last = client.send("chat", "last").await.unwrap();
        assert_eq!(positions(&read_all(&client, "chat").await), [first, first.next(), last]);
    })
    .await;
}

/// A holder that stays with a leader that has been cut off from its peers. The leader has messages for it,
/// and lacks only the credit.
struct Stranded {
    session: Session,
    token: u64,
    sent: Vec<Position>,
}

impl Stranded {
    async fn strand(network: &Namespaces, cluster: &Cluster, client: &Client) -> Stranded {
        let shard = client.locate("chat").unwrap().shard;
        let sent = send_numbers(client, "chat", 5).await;
        let mut session = Session::open(cluster, shard, "default").await;
        let token = session.attach("chat", 1);
        assert_eq!(session.delivery(token).position, Some(sent[0]));
        cut_off_from_peers(network, cluster, cluster.leader(shard).await);
        Stranded { session, token, sent }
    }

    /// Asks the deposed leader for everything that it must no longer give.
    fn assert_gets_nothing(&mut self) {
        let Stranded { session, token, sent } = self;
        session.credit("chat", *token, wire::cost("1"));
        session.start("chat", *token, Some(call::Kind::Reattach(Reattach::default())));
        session.start("chat", 0, Some(call::Kind::Inspect(Empty {})));
        session.start("chat", *token, Some(call::Kind::Commit(sent[0])));
        session.start("chat", 0, Some(wire::send("to the deposed leader")));
        for event in session.socket.drain() {
            match event {
                event::Kind::Delivery(delivery) => panic!("a deposed leader delivered {delivery:?}"),
                event::Kind::Answer(answer) => {
                    assert!(matches!(answer.kind, Some(answer::Kind::Refused(_))), "it answered {answer:?}");
                }
                _ => {}
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_is_cut_off_from_its_peers_but_not_its_clients_while_the_channel_is_suspended() {
    isolated(async |network| {
        let mut cluster = Cluster::start(3);
        let operator = cluster.client().await;
        let mut stranded = Stranded::strand(&network, &cluster, &operator).await;
        let suspended = operator.suspend_for("chat", Duration::MAX).await.unwrap();
        stranded.assert_gets_nothing();

        network.heal();
        cluster.until_whole();
        let group = group(&operator, "chat").await;
        assert_eq!((group.paused, group.unread), (Some(suspended), 5));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_is_cut_off_from_its_peers_but_not_its_clients_while_the_channel_is_attached_elsewhere() {
    isolated(async |network| {
        let mut cluster = Cluster::start(3);
        let agent = cluster.named_client("elsewhere").await;
        let mut stranded = Stranded::strand(&network, &cluster, &agent).await;
        let mut hold = agent.attach("chat").await.unwrap();
        stranded.assert_gets_nothing();
        take(&mut hold, &stranded.sent).await;

        network.heal();
        cluster.until_whole();
        let later = agent.send("chat", "later").await.unwrap();
        take(&mut hold, &[later]).await;
        let group = group(&agent, "chat").await;
        assert_eq!((group.holder.as_deref(), group.unread), (Some("elsewhere"), 6));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_is_cut_off_from_its_peers_gives_a_lease_nothing_and_no_reader_a_stale_end() {
    isolated(async |network| {
        let mut cluster = Cluster::start(3);
        let client = cluster.client().await;
        let shard = client.locate("chat").unwrap().shard;
        let sent = send_numbers(&client, "chat", 3).await;
        let token = client.lease("chat", Duration::from_secs(600)).await.unwrap().token;
        let mut stranded = Session::open(&cluster, shard, "default").await;
        cut_off_from_peers(&network, &cluster, cluster.leader(shard).await);

        // It still takes itself for the leader, but its lease is over and a successor may have been elected.
        tokio::time::sleep(Duration::from_millis(400)).await;
        for (token, after) in [(token, sent[0]), (0, sent[2]), (0, sent[2].next())] {
            stranded.start("chat", token, Some(call::Kind::Follow(Follow { wait: 1, ..going_on(after) })));
        }
        let lease = client.leased("chat", Token(token));
        lease.suspend(Suspension::For(Duration::MAX), None).await.unwrap();
        let answer =
            stranded.socket.drain().into_iter().find(|event| matches!(event, event::Kind::Answer(_)));
        assert_eq!(answer, None);

        network.heal();
        cluster.until_whole();
        assert_eq!(followed(&lease.follow(Follow::default()).await.unwrap()), []);
        lease.resume().await.unwrap();
        assert_eq!(followed(&lease.follow(Follow::default()).await.unwrap()), sent);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn conversations_go_on_through_whole_one_way_and_partial_partitions() {
    isolated(async |network| {
        let mut cluster = Cluster::start(3);
        let client = cluster.client().await;
        let mut ledger = Ledger::new(&client, "chat").await;
        let mut traffic = Traffic::start(&cluster).await;
        // Who can't reach whom, where 0 is a leader, and 1 and 2 are its peers.
        let whole = [(0, 1), (1, 0), (0, 2), (2, 0)];
        let (mute, deaf, partial) = ([(0, 1), (0, 2)], [(1, 0), (2, 0)], [(0, 1), (1, 0)]);
        for cuts in [&whole[..], &mute, &deaf, &partial] {
            let leader = cluster.leader(ShardId(1)).await;
            let [near, far] = cluster.others(leader);
            let ips = [leader, near, far].map(|node| cluster.address(node).ip());
            cuts.iter().for_each(|&(from, to)| network.cut(ips[from], ips[to]));
            ledger.write(&client).await;
            traffic.until_moving().await;
            network.heal();
            cluster.until_whole();
            ledger.verify(&client).await;
        }
        traffic.finish().await;
    })
    .await;
}
