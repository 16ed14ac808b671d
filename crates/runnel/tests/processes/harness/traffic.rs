//! Conversations in every shard that go on while a test does harm.
//!
//! Faults end well within the clients' deadline, so every send must be ok, take the next position, and
//! reach a hold that is never lost.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures_util::future::try_join_all;
use runnel_client::{Client, Hold};
use tokio::task::JoinSet;

use super::cluster::Cluster;
use super::steps::{group, names_in, next, read_all, shards};
use super::waiting::until;

const CHANNELS_PER_SHARD: usize = 8;
/// Sends that are in flight together on one channel.
const BURST: u64 = 4;
const PACE: Duration = Duration::from_millis(20);

pub struct Traffic {
    stop: Arc<AtomicBool>,
    /// How far each channel has been committed.
    progress: Vec<Arc<AtomicU64>>,
    conversations: JoinSet<()>,
}

impl Traffic {
    /// Returns once every conversation is under way.
    pub async fn start(cluster: &Cluster) -> Traffic {
        Traffic::with_channels(cluster, CHANNELS_PER_SHARD).await
    }

    /// One conversation a shard, for clusters with many.
    pub async fn start_light(cluster: &Cluster) -> Traffic {
        Traffic::with_channels(cluster, 1).await
    }

    async fn with_channels(cluster: &Cluster, per_shard: usize) -> Traffic {
        Traffic::between(cluster.client().await, cluster.client().await, per_shard).await
    }

    pub async fn between(sender: Client, receiver: Client, per_shard: usize) -> Traffic {
        let mut traffic = Traffic { stop: Arc::default(), progress: vec![], conversations: JoinSet::new() };
        let prefix = format!("traffic-{}", rand::random::<u32>());
        for shard in shards(&sender).await {
            for name in names_in(&sender, shard, "default", &prefix).take(per_shard) {
                let (attach, stop) = (receiver.attach(&name), Arc::clone(&traffic.stop));
                let (sender, progress) = (sender.clone(), Arc::<AtomicU64>::default());
                traffic.progress.push(Arc::clone(&progress));
                traffic.conversations.spawn(async move {
                    converse(&sender, &name, attach.await.unwrap(), &progress, &stop).await;
                });
            }
        }
        traffic.until_moving().await;
        traffic
    }

    /// Waits until every channel has carried a message that was sent after this call.
    pub async fn until_moving(&mut self) {
        let so_far = || self.progress.iter().map(|committed| committed.load(Ordering::Relaxed));
        let before: Vec<u64> = so_far().collect();
        let moved = async || {
            assert!(self.conversations.try_join_next().is_none(), "a conversation has failed");
            so_far().zip(&before).all(|(now, before)| now > before + BURST)
        };
        until("every conversation goes on", moved).await;
    }

    pub async fn finish(mut self) {
        self.until_moving().await;
        self.stop.store(true, Ordering::Relaxed);
        self.conversations.join_all().await;
    }
}

async fn converse(sender: &Client, name: &str, mut hold: Hold, progress: &AtomicU64, stop: &AtomicBool) {
    let mut committed = 0;
    while !stop.load(Ordering::Relaxed) {
        let numbers = committed + 1..=committed + BURST;
        let sent =
            try_join_all(numbers.clone().map(|number| sender.send(name, number.to_string()))).await.unwrap();
        assert!(sent.iter().map(|position| position.seq).eq(numbers), "{name}: {sent:?} after {committed}");

        let (last, mut highest) = (sent[sent.len() - 1], committed);
        while highest < last.seq {
            let message = next(&mut hold).await;
            let seq = message.position.seq;
            assert!((committed + 1..=highest + 1).contains(&seq), "{name}: {seq} came after {highest}");
            assert_eq!(message.body, seq.to_string());
            highest = highest.max(seq);
        }
        hold.commit(last).await.unwrap();
        committed = last.seq;
        progress.store(committed, Ordering::Relaxed);
        tokio::time::sleep(PACE).await;
    }
    let bodies = read_all(sender, name).await.into_iter().map(|message| message.body);
    assert!(bodies.eq((1..=committed).map(|number| number.to_string())), "{name} holds other messages");
    assert_eq!(group(sender, name).await.committed.unwrap().seq, committed);
}
