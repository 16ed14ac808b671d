//! Differences between descriptions of the cluster, so that a change costs its own size in logs and on links.
//!
//! Each member, shard and topic carries the version in which it last changed, and the description lists its latest
//! removals. So a description alone gives its difference from any recent version, and nobody keeps old ones. A
//! difference from one version also applies to every later one, since it only repeats some of what those have.

use crate::wire::{Cluster, ClusterDiff, Member, Removal, Shard};
use crate::{NodeId, ShardId};

/// Whoever has missed more removals than this gets the whole description.
const MAX_REMOVALS: usize = 256;
/// The records of the last members to be removed outlast those, since each tells its node whether to delete its data.
const KEPT_MEMBER_REMOVALS: usize = 64;

impl Cluster {
    /// Raises the version, for a change that will [stamp](Self::stamp_placement) what it touches.
    pub fn begin_version(&mut self) {
        self.diffs_from = self.oldest_base();
        self.version += 1;
    }

    /// Stamps the members and shards that differ from those of the version `before`, and notes the removed members.
    pub fn stamp_placement(&mut self, before: &Cluster) {
        for member in self.members.iter_mut().filter(|it| before.member(NodeId(it.id)) != Some(it)) {
            member.changed_version = self.version;
        }
        for shard in self.shards.iter_mut().filter(|it| before.shard(ShardId(it.id)) != Some(it)) {
            shard.changed_version = self.version;
        }
        for member in &before.members {
            if self.member(NodeId(member.id)).is_none() {
                self.note_removal(Removal { version: self.version, member: member.id, ..Removal::default() });
            }
        }
    }

    /// The last version in which a member or a shard changed.
    pub fn placement_version(&self) -> u64 {
        let members = self.members.iter().map(|it| it.changed_version.max(it.witnesses_version));
        let removals = self.removals.iter().filter(|it| it.member != 0).map(|it| it.version);
        self.shards.iter().map(|it| it.changed_version).chain(members).chain(removals).max().unwrap_or(0)
    }

    /// The record of a member's removal, unless those of many other members have displaced it.
    pub fn removal_of(&self, node: NodeId) -> Option<&Removal> {
        self.removals.iter().find(|removal| removal.member == node.0)
    }

    pub(crate) fn note_removal(&mut self, removal: Removal) {
        self.removals.push(removal);
        if let Some(oldest) = self.removals.iter().nth_back(MAX_REMOVALS) {
            self.forget_diffs_before(oldest.version);
        }
    }

    /// Has everyone with an older version than this one get the whole description.
    pub fn forget_diffs_before(&mut self, version: u64) {
        self.diffs_from = self.diffs_from.max(version);
        let mut of_members = self.removals.iter().filter(|removal| removal.member != 0);
        let displaced = of_members.nth_back(KEPT_MEMBER_REMOVALS).map_or(0, |removal| removal.version);
        self.removals.retain(|it| it.version > self.diffs_from || it.member != 0 && it.version > displaced);
    }

    fn oldest_base(&self) -> u64 {
        if self.diffs_from == 0 { self.version } else { self.diffs_from }
    }

    /// What has changed since a version, if the description can still tell.
    pub fn diff_since(&self, base_version: u64) -> Option<ClusterDiff> {
        let ClusterDiff { changed, .. } = self.topics_diff_since(base_version)?;
        let Cluster { topics, removals, .. } = changed?;
        let changed = Cluster {
            members: self.members.iter().filter(|it| it.changed_version > base_version).cloned().collect(),
            shards: self.shards.iter().filter(|it| it.changed_version > base_version).cloned().collect(),
            topics,
            removals,
            ..self.head()
        };
        Some(ClusterDiff { base_version, changed: Some(changed) })
    }

    /// The same for the topics alone. Its version is theirs.
    pub fn topics_diff_since(&self, base_version: u64) -> Option<ClusterDiff> {
        if base_version < self.oldest_base() {
            return None;
        }
        let candidates = if self.topics_version > base_version { &self.topics[..] } else { &[] };
        let changed = Cluster {
            version: self.topics_version,
            topics: candidates.iter().filter(|it| it.changed_version > base_version).cloned().collect(),
            removals: self.removals.iter().filter(|it| it.version > base_version).copied().collect(),
            ..Cluster::default()
        };
        Some(ClusterDiff { base_version, changed: Some(changed) })
    }

    /// All that every difference has in full.
    pub(crate) fn head(&self) -> Cluster {
        Cluster {
            replaced_ids: self.replaced_ids.clone(),
            replaced_epochs: self.replaced_epochs.clone(),
            surviving_disks: self.surviving_disks.clone(),
            drained_zones: self.drained_zones.clone(),
            bucket: self.bucket.clone(),
            members: Vec::new(),
            shards: Vec::new(),
            topics: Vec::new(),
            removals: Vec::new(),
            shard_places: Vec::new(),
            topic_index: None,
            ..*self
        }
    }

    /// Whether a difference leads from this description to a newer one, or to the same as another token sees it.
    pub fn can_apply(&self, diff: &ClusterDiff) -> bool {
        diff.changed.as_ref().is_some_and(|changed| {
            (changed.id, changed.epoch) == (self.id, self.epoch)
                && ((diff.base_version..changed.version).contains(&self.version)
                    || changed.hides_topics && changed.version == self.version)
        })
    }

    /// Takes a difference if it [can](Self::can_apply), and says whether it did.
    pub fn apply(&mut self, diff: &ClusterDiff) -> bool {
        let Some(changed) = diff.changed.as_ref().filter(|_| self.can_apply(diff)) else { return false };
        // An earlier release stamped nothing, so this copy may know less of the past than the sender's.
        let (version, oldest_base) = (self.version, self.oldest_base());
        let Cluster { members, shards, topics, removals, shard_places, topic_index, hides_topics, .. } =
            std::mem::take(self);
        *self = Cluster { members, shards, topics, removals, shard_places, topic_index, ..changed.head() };
        self.hides_topics |= hides_topics;
        if changed.hides_topics {
            self.set_topics(Vec::new());
        }

        // A name that has been deleted may be a changed topic's.
        for removal in changed.removals.iter().filter(|removal| removal.version > version) {
            self.members.retain(|member| member.id != removal.member);
            self.remove_topic(removal.topic);
            self.removals.push(*removal);
        }
        self.forget_diffs_before(oldest_base);
        changed.topics.iter().cloned().for_each(|topic| self.put_topic(topic));
        changed.members.iter().cloned().for_each(|member| self.put_member(member));
        changed.shards.iter().cloned().for_each(|shard| self.put_shard(shard));
        true
    }

    fn put_member(&mut self, member: Member) {
        match self.members.binary_search_by_key(&member.id, |it| it.id) {
            Ok(at) => self.members[at] = member,
            Err(at) => self.members.insert(at, member),
        }
    }

    fn put_shard(&mut self, shard: Shard) {
        match self.place_of_shard(ShardId(shard.id)) {
            Some(at) => self.shards[at] = shard,
            None => self.insert_shard(shard),
        }
    }
}
