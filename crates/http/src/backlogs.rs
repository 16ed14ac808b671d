//! Finds how long each topic's oldest due message has waited. One that is suspended or parked is not due.
//!
//! The census has only the age of the oldest unread message, and a turn that waits for a person is unread for days. Where
//! that can matter, this walks the unread channels of the shards that the node leads. Only a scrape starts a walk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use runnel_client::{ChannelInfo, Client, Cluster, NodeStatus, Outcome, ShardId, TopicCensus};

use crate::Config;
use crate::roles::Role;

/// Between two pages of a walk.
const PAUSE: Duration = Duration::from_millis(200);

/// Ages in milliseconds, by shard and topic.
type Ages = BTreeMap<(u32, String), u64>;

#[derive(Default)]
pub struct Backlogs {
    walked: Mutex<Ages>,
    walking: Arc<tokio::sync::Mutex<()>>,
}

impl Backlogs {
    /// Gives the ages in milliseconds by topic, as far as they are known, and starts a walk unless one is under way.
    pub fn look(self: &Arc<Self>, config: &Config, status: &NodeStatus) -> BTreeMap<String, u64> {
        let (cluster, mut walked) = (config.vitals.cluster(), self.walked.lock());
        let (earlier, mut oldest) = (std::mem::take(&mut *walked), BTreeMap::<String, u64>::new());
        for replica in &status.replicas {
            for census in &replica.unread_topics {
                let age = age_by_census(census, Role::of(&cluster, &census.topic)).unwrap_or_else(|| {
                    let place = (replica.shard, census.topic.clone());
                    let age = earlier.get(&place).map_or(0, |&age| age.min(census.oldest_unread_age));
                    walked.insert(place, age);
                    age
                });
                let most = oldest.entry(census.topic.clone()).or_default();
                *most = age.max(*most);
            }
        }
        if !walked.is_empty()
            && let Ok(walking) = self.walking.clone().try_lock_owned()
            && let Ok(client) =
                config.client.clone().name("metrics").cluster_id(config.vitals.cluster_id()).build()
        {
            let (backlogs, places) = (self.clone(), Vec::from_iter(walked.keys().cloned()));
            tokio::spawn(async move {
                for (shard, topic) in places {
                    match walk(&client, &cluster, ShardId(shard), &topic).await {
                        Ok(age) => _ = backlogs.walked.lock().insert((shard, topic), age),
                        Err(failure) => {
                            tracing::debug!(shard, topic, "could not look for a backlog: {failure}")
                        }
                    }
                }
                client.close().await;
                drop(walking);
            });
        }
        oldest
    }
}

/// Nothing if only a walk can tell.
fn age_by_census(census: &TopicCensus, role: Role) -> Option<u64> {
    /// A turn that is older may be running again after a long wait.
    const USUAL_TURN_MILLIS: u64 = 600_000;
    match role {
        Role::Outputs => Some(0),
        _ if census.suspended_channels + census.parked_channels > 0 => None,
        Role::Conversations if census.oldest_unread_age > USUAL_TURN_MILLIS => None,
        _ => Some(census.oldest_unread_age),
    }
}

async fn walk(client: &Client, cluster: &Cluster, shard: ShardId, topic: &str) -> Outcome<u64> {
    let (role, mut oldest) = (Role::of(cluster, topic), 0);
    for group in cluster.topic(topic.as_bytes()).map_or(&[][..], |topic| &topic.groups) {
        let mut listing = client.list(topic, "").in_shard(shard).unread_by(&group.name);
        while let Some(channels) = listing.next_page().await? {
            let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            let times = channels.iter().filter_map(|channel| due_since(channel, &group.name, role));
            oldest = now.saturating_sub(times.min().unwrap_or(now)).max(oldest);
            tokio::time::sleep(PAUSE).await;
        }
    }
    Ok(oldest)
}

/// It lies ahead for a channel that is suspended.
fn due_since(channel: &ChannelInfo, group: &str, role: Role) -> Option<u64> {
    let standing = channel.groups.iter().find(|standing| standing.name == group)?;
    let paused = standing.paused.unwrap_or_default();
    // A server that is answering a turn is behind only by as long as it has stored nothing.
    let is_answering = role.for_group(group) == Role::Conversations && standing.holder.is_some();
    let since = if is_answering { channel.active_at } else { channel.unread_since };
    (!paused.parked).then_some(since.max(paused.suspended_until))
}
