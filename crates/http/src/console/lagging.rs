//! The search for the channels that lag most.
//!
//! It pages through unread channels only, from their own index, and only where the census says that something has
//! been unread for a while. Every other page is of the oldest place that has not been gone through, and the rest go
//! round. So the list is of the worst that have been seen, and says whether it has seen all.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use runnel_client::{ChannelInfo, Cluster, GroupInfo, Paused};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::health::Health;
use super::shapes::describe;
use crate::roles::Role;

/// What has been unread for fewer milliseconds than this is on its way, and not lagging.
const LEAST_AGE: u64 = 3_000;
/// A turn that a worker is answering is listed only after so many milliseconds, since its handler may then be hanging.
const LONG_TURN: u64 = 600_000;
/// A place is gone through no more often than this, nor is a channel that is shown looked at again.
const FRESH: Duration = Duration::from_secs(4);
/// Of each kind: suspended channels lag on purpose, and must not crowd out the others.
const SHOWN: usize = 10;
const KEPT: usize = 10 * SHOWN;

/// One group's unread channels in one shard.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Place {
    pub shard: u32,
    pub topic: String,
    pub group: String,
}

struct Walk {
    age: u64,
    after: Bytes,
    /// When it last had a turn.
    turn_at: Option<Instant>,
    has_ended: bool,
}

struct Found {
    topic: String,
    role: Role,
    channel: ChannelInfo,
    seen_at: Instant,
}

#[derive(Default)]
pub struct Lagging {
    cluster: Arc<Cluster>,
    walks: HashMap<Place, Walk>,
    favours_oldest: bool,
    /// The oldest first.
    found: Vec<Found>,
}

/// In the order in which they are shown.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Parked,
    BackingOff,
    Behind,
    Answering,
    Suspended,
}

impl Found {
    /// Its worst group's kind of lag. `None` if no group lags.
    fn kind(&self) -> Option<Kind> {
        let kind_of =
            |group: &GroupInfo| match (self.role.for_group(&group.name), group.paused.unwrap_or_default()) {
                (Role::Outputs, _) => None,
                (_, Paused { parked: true, .. }) => Some(Kind::Parked),
                (_, Paused { suspended_until: 1.., .. }) => Some(Kind::Suspended),
                (_, Paused { retry_at: 1.., .. }) => Some(Kind::BackingOff),
                (Role::Conversations, _) if group.holder.is_some() => Some(Kind::Answering),
                _ => Some(Kind::Behind),
            };
        self.channel.groups.iter().filter(|group| group.unread > 0).filter_map(kind_of).min()
    }

    fn lags(&self, now: u64) -> bool {
        let least_age = |kind| if kind == Kind::Answering { LONG_TURN } else { LEAST_AGE };
        self.kind().is_some_and(|kind| self.channel.unread_since + least_age(kind) <= now)
    }
}

impl Lagging {
    /// Takes from the census where there is anything to find. What was found in a shard that has lost its leader stays.
    pub fn follow(&mut self, health: &Health) {
        self.cluster = health.0.cluster.clone();
        let mut walks = HashMap::new();
        for (shard, census) in health.unread().filter(|(_, census)| census.oldest_unread_age >= LEAST_AGE) {
            let role = Role::of(&self.cluster, &census.topic);
            let groups =
                self.cluster.topic(census.topic.as_bytes()).into_iter().flat_map(|topic| &topic.groups);
            for group in groups.filter(|group| role.for_group(&group.name) != Role::Outputs) {
                let place = Place { shard, topic: census.topic.clone(), group: group.name.clone() };
                let new = Walk { age: 0, after: Bytes::new(), turn_at: None, has_ended: false };
                let walk = self.walks.remove(&place).unwrap_or(new);
                walks.insert(place, Walk { age: census.oldest_unread_age, ..walk });
            }
        }
        self.found.retain(|Found { topic, channel, .. }| {
            health.leader(channel.shard).is_none()
                || walks.keys().any(|place| place.shard == channel.shard && place.topic == *topic)
        });
        self.walks = walks;
    }

    pub fn next_page(&mut self) -> Option<(Place, Bytes)> {
        let is_due =
            |walk: &Walk| !walk.after.is_empty() || walk.turn_at.is_none_or(|at| at.elapsed() >= FRESH);
        self.favours_oldest = !self.favours_oldest;
        let claim = |walk: &Walk| {
            let favour = if self.favours_oldest && !walk.has_ended { walk.age } else { 0 };
            (favour, Reverse(walk.turn_at), walk.age)
        };
        let (place, walk) =
            self.walks.iter_mut().filter(|(_, walk)| is_due(walk)).max_by_key(|(_, walk)| claim(walk))?;
        walk.turn_at = Some(Instant::now());
        Some((place.clone(), walk.after.clone()))
    }

    pub fn listed(&mut self, place: &Place, after: &Bytes, channels: Vec<ChannelInfo>, next: Bytes) {
        // Whatever the page should have had, and has not, this group has caught up with.
        for Found { channel, .. } in self.found.iter_mut().filter(|found| found.topic == place.topic) {
            if channel.shard == place.shard
                && channel.name > after
                && (next.is_empty() || channel.name <= next)
            {
                channel.groups.retain(|group| group.name != place.group);
            }
        }
        self.note(&place.topic, channels);
        if let Some(walk) = self.walks.get_mut(place) {
            walk.has_ended |= next.is_empty();
            walk.after = Bytes::copy_from_slice(&next);
        }
    }

    /// Takes the latest of some channels, lagging or not.
    pub fn note(&mut self, topic: &str, channels: impl IntoIterator<Item = ChannelInfo>) {
        let role = Role::of(&self.cluster, topic);
        for mut channel in channels {
            // Or it would keep the whole frame that it came in.
            channel.name = Bytes::copy_from_slice(&channel.name);
            self.found.retain(|found| found.topic != topic || found.channel.name != channel.name);
            self.found.push(Found { topic: topic.into(), role, channel, seen_at: Instant::now() });
        }
        let now = now_millis();
        self.found.retain(|found| found.lags(now));
        self.found.sort_by(|a, b| {
            (a.channel.unread_since, &a.channel.name).cmp(&(b.channel.unread_since, &b.channel.name))
        });
        let mut first = first_of_each_kind(KEPT);
        self.found.retain(|found| first(found));
    }

    pub fn next_check(&mut self, health: &Health) -> Option<(u32, String, Bytes)> {
        let mut first = first_of_each_kind(SHOWN);
        let shown = self.found.iter_mut().filter(|found| first(found));
        let stale = shown.filter(|found| {
            found.seen_at.elapsed() > 2 * FRESH && health.leader(found.channel.shard).is_some()
        });
        let found = stale.min_by_key(|found| found.seen_at)?;
        found.seen_at = Instant::now();
        Some((found.channel.shard, found.topic.clone(), found.channel.name.clone()))
    }

    pub fn shown(&self) -> Value {
        let mut first = first_of_each_kind(SHOWN);
        let mut shown: Vec<_> = self.found.iter().filter(|found| first(found)).collect();
        shown.sort_by_key(|found| found.kind());
        json!({
            "channels": shown.iter().map(|found| describe(&found.topic, found.role, &found.channel)).collect::<Value>(),
            "places": self.walks.len(),
            "searched": self.walks.values().filter(|walk| walk.has_ended).count(),
        })
    }
}

fn now_millis() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn first_of_each_kind(most: usize) -> impl FnMut(&Found) -> bool {
    let mut counts = [0; Kind::Suspended as usize + 1];
    move |found| {
        let Some(kind) = found.kind() else { return false };
        let count = &mut counts[kind as usize];
        *count += 1;
        *count <= most
    }
}

#[cfg(test)]
mod tests {
    use runnel_proto::wire::Topic;

    use super::*;

    fn channel(name: &str, unread_since: u64, suspended_until: u64) -> ChannelInfo {
        let paused = Some(Paused { suspended_until, ..Paused::default() });
        let groups = vec![GroupInfo { name: "default".into(), unread: 1, paused, ..GroupInfo::default() }];
        ChannelInfo { name: name.to_owned().into(), shard: 1, unread_since, groups, ..ChannelInfo::default() }
    }

    fn place(shard: u32) -> Place {
        Place { shard, topic: "default".into(), group: "default".into() }
    }

    fn names(lagging: &Lagging) -> Vec<String> {
        let shown = lagging.shown();
        shown["channels"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it["name"].as_str().unwrap().to_owned())
            .collect()
    }

    #[test]
    fn a_crowd_of_suspended_channels_hides_no_other_and_is_not_kept() {
        let mut lagging = Lagging::default();
        lagging.note("default", (0..1_000).map(|number| channel(&format!("resting-{number}"), number, 1)));
        lagging.note("default", [channel("stuck", 5_000, 0)]);
        assert_eq!(names(&lagging)[..3], ["stuck", "resting-0", "resting-1"]);
        assert_eq!((names(&lagging).len(), lagging.found.len()), (1 + SHOWN, 1 + KEPT));
    }

    #[test]
    fn of_turns_only_what_is_unanswered_long_or_unread_by_another_group_lags() {
        let topics = ["turns", "turns.output"].map(|name| Topic {
            name: name.into(),
            holds_turns: true,
            ..Topic::default()
        });
        let cluster = Arc::new(Cluster { topics: topics.into(), ..Cluster::default() });
        let mut lagging = Lagging { cluster, ..Lagging::default() };
        let recently = now_millis() - 10 * LEAST_AGE;
        let held = |name, since, group: &str| {
            let mut channel = channel(name, since, 0);
            (channel.groups[0].name, channel.groups[0].holder) = (group.into(), Some("worker".into()));
            channel
        };
        lagging.note("turns", [held("healthy", recently, "default"), held("hanging", 1, "default")]);
        lagging.note("turns", [channel("unserved", recently, 0), held("audited", recently + 1, "audit")]);
        lagging.note("turns.output", [channel("left/7", 1, 0), held("copied/7", recently + 2, "audit")]);
        lagging.note("default", [held("slow", recently + 3, "default")]);
        assert_eq!(names(&lagging), ["unserved", "audited", "copied/7", "slow", "hanging"]);
    }

    #[test]
    fn a_page_clears_the_channels_in_its_range_alone() {
        let mut lagging = Lagging::default();
        lagging.note("default", ["a", "b", "c", "d"].map(|name| channel(name, 1, 0)));
        lagging.listed(&place(2), &Bytes::new(), vec![], Bytes::new());
        lagging.listed(&place(1), &"a".into(), vec![channel("c", 0, 0)], "c".into());
        assert_eq!(names(&lagging), ["c", "a", "d"]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_place_gets_every_other_turn_and_starves_none() {
        let walk = |age| Walk { age, after: "more".into(), turn_at: None, has_ended: false };
        let walks = [(place(1), walk(4_000)), (place(2), walk(86_400_000)), (place(3), walk(9_000))].into();
        let (mut lagging, mut turns) = (Lagging { walks, ..Lagging::default() }, vec![]);
        for _ in 0..6 {
            turns.push(lagging.next_page().unwrap().0.shard);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(turns, [2, 3, 2, 1, 2, 3]);
    }
}
