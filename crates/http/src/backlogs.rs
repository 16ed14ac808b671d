//! Finds how long each topic's oldest due message has waited, and how many turns are due.
//!
//! A message that is suspended or parked is not due.
//!
//! The census does not tell groups apart, and has only the age of the oldest unread message, although a turn that waits
//! for a person is unread for days. Where that can matter, this walks the unread channels of the shards that the
//! node leads. Only a scrape starts a walk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use runnel_client::{ChannelInfo, Client, Cluster, NodeStatus, Outcome, ShardId, TopicCensus};

use crate::Config;
use crate::roles::Role;

/// Between two pages of a walk.
const PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    /// The age of the oldest due message, in milliseconds.
    pub age: u64,
    /// The channels that are due for the group that answers turns.
    pub due_turns: u64,
}

#[derive(Default)]
pub struct Backlogs {
    /// By shard and topic.
    walked: Mutex<BTreeMap<(u32, String), Backlog>>,
    walking: Arc<tokio::sync::Mutex<()>>,
}

impl Backlogs {
    /// Gives the backlogs by topic, as far as they are known, and starts a walk unless one is under way.
    pub fn look(self: &Arc<Self>, config: &Config, status: &NodeStatus) -> BTreeMap<String, Backlog> {
        let (cluster, mut walked) = (config.vitals.cluster(), self.walked.lock());
        let (earlier, mut sums) = (std::mem::take(&mut *walked), BTreeMap::<String, Backlog>::new());
        for replica in &status.replicas {
            for census in &replica.unread_topics {
                let (role, place) =
                    (Role::of(&cluster, &census.topic), (replica.shard, census.topic.clone()));
                let groups = cluster.topic(census.topic.as_bytes()).map_or(0, |topic| topic.groups.len());
                let age = age_by_census(census, role);
                let due_turns = (role != Role::Conversations || groups == 1).then(|| {
                    census.unread_channels.saturating_sub(census.suspended_channels + census.parked_channels)
                });
                let found = earlier.get(&place).copied().unwrap_or_default();
                if age.is_none() || due_turns.is_none() {
                    walked.insert(place, found);
                }
                let sum = sums.entry(census.topic.clone()).or_default();
                sum.age = sum.age.max(age.unwrap_or(found.age.min(census.oldest_unread_age)));
                sum.due_turns += due_turns.unwrap_or(found.due_turns.min(census.unread_channels));
            }
        }
        if !walked.is_empty()
            && let Ok(walking) = self.walking.clone().try_lock_owned()
            && let Ok(client) = config.client_for("metrics").cluster_id(config.vitals.cluster_id()).build()
        {
            let (backlogs, places) = (self.clone(), Vec::from_iter(walked.keys().cloned()));
            tokio::spawn(async move {
                for (shard, topic) in places {
                    match walk(&client, &cluster, ShardId(shard), &topic).await {
                        Ok(found) => _ = backlogs.walked.lock().insert((shard, topic), found),
                        Err(failure) => {
                            tracing::debug!(shard, topic, "could not look for a backlog: {failure}")
                        }
                    }
                }
                client.close().await;
                drop(walking);
            });
        }
        sums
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

async fn walk(client: &Client, cluster: &Cluster, shard: ShardId, topic: &str) -> Outcome<Backlog> {
    let (role, mut found) = (Role::of(cluster, topic), Backlog::default());
    for group in cluster.topic(topic.as_bytes()).map_or(&[][..], |topic| &topic.groups) {
        let mut listing = client.list(topic, "").in_shard(shard).unread_by(&group.name);
        while let Some(channels) = listing.next_page().await? {
            let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            let times = channels.iter().filter_map(|channel| due_since(channel, &group.name, role));
            if role.for_group(&group.name) == Role::Conversations {
                found.due_turns += channels.iter().filter(|it| is_due(it, &group.name)).count() as u64;
            }
            found.age = now.saturating_sub(times.min().unwrap_or(now)).max(found.age);
            tokio::time::sleep(PAUSE).await;
        }
    }
    Ok(found)
}

fn is_due(channel: &ChannelInfo, group: &str) -> bool {
    let standing = channel.groups.iter().find(|standing| standing.name == group);
    standing.map(|it| it.paused.unwrap_or_default()).is_some_and(|it| !it.parked && it.suspended_until == 0)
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
