//! What a token is told of the cluster's topics: only those that its grants name.
//!
//! Such a description has `hides_topics` set. Its differences list all the topics that the token sees, changed or not,
//! so they stay right when a client's token changes, and the node need not know what the client has had.

use std::collections::BTreeMap;

use crate::grants::{EVERY_TOPIC, Grants};
use crate::wire::{Cluster, ClusterDiff, Topic};

impl Cluster {
    /// The description for a client with these grants. One without any has every right.
    pub fn seen_by(&self, grants: Option<&Grants>) -> Cluster {
        let Some(topics) = grants.and_then(|grants| self.topics_of(grants)) else { return self.clone() };
        let mut seen = Cluster {
            members: self.members.clone(),
            shards: self.shards.clone(),
            removals: self.removals.clone(),
            shard_places: self.shard_places.clone(),
            hides_topics: true,
            ..self.head()
        };
        seen.set_topics(topics);
        seen
    }

    /// The same for [`Cluster::diff_since`].
    pub fn diff_seen_by(&self, base_version: u64, grants: Option<&Grants>) -> Option<ClusterDiff> {
        let mut diff = self.diff_since(base_version)?;
        if let (Some(changed), Some(topics)) = (&mut diff.changed, grants.and_then(|it| self.topics_of(it))) {
            (changed.topics, changed.hides_topics) = (topics, true);
        }
        Some(diff)
    }

    /// Whether this is the same version as `other`, as another token sees it.
    pub fn is_other_view_of(&self, other: &Cluster) -> bool {
        self.version == other.version
            && (self.hides_topics || other.hides_topics)
            && (self.hides_topics, &self.topics) != (other.hides_topics, &other.topics)
    }

    /// In the order of their ids, or `None` for all. Whoever uses a topic of turns must know that of its answers, and
    /// its feed: a server that took a hidden feed for none would commit turns unreported.
    fn topics_of(&self, grants: &Grants) -> Option<Vec<Topic>> {
        grants.hides_topics().then(|| {
            let names =
                grants.all.iter().flat_map(|it| ["", ".output", ".feed"].map(|end| it.topic.clone() + end));
            let found = names.filter_map(|name| self.topic(name.as_bytes()));
            BTreeMap::from_iter(found.map(|topic| (topic.id, topic))).into_values().cloned().collect()
        })
    }
}

impl Grants {
    /// Whether its bearer is told only of the topics that it names.
    pub fn hides_topics(&self) -> bool {
        self.all.iter().all(|grant| grant.topic != EVERY_TOPIC)
    }
}
