//! Questions that nodes and clients ask of the cluster's description.

use std::ops::Range;

use crate::versions::FIRST_ROLLING_FORMAT;
use crate::wire::{Cluster, Group, Member, NodeStatus, ReplicaStatus, Shard, Topic};
use crate::{Code, Error, NodeId, ShardId, name};

/// Reads a cluster's id as `runnel cluster status` shows it.
pub fn parse_cluster_id(text: &str) -> Result<u64, Error> {
    let is_well_formed = text.len() == 16 && text.bytes().all(|digit| digit.is_ascii_hexdigit());
    u64::from_str_radix(text, 16).ok().filter(|&id| is_well_formed && id != 0).ok_or_else(|| {
        let why = format!(
            "{text:?} is not a cluster's id, which is 16 hexadecimal digits; see `runnel cluster status`"
        );
        Error::new(Code::BadRequest, why)
    })
}

impl Cluster {
    /// The newest format in which anything may be logged, stored or sent. Only writers may ask this. A node must read every
    /// format of its release at any time, since another may have had a later description.
    pub fn format(&self) -> u32 {
        self.active_format.max(FIRST_ROLLING_FORMAT)
    }

    /// The format with which every member must stamp its folder. It is ahead of [`Cluster::format`] while an upgrade is being finalized.
    pub fn stamp(&self) -> u32 {
        self.required_format.max(FIRST_ROLLING_FORMAT)
    }

    /// The member that has an address.
    pub fn member_at(&self, address: &str) -> Option<NodeId> {
        self.members.iter().find(|member| member.address == address).map(|member| NodeId(member.id))
    }

    /// Whether an operator has asked that the nodes of this member's zone do not lead.
    pub fn is_in_drained_zone(&self, node: NodeId) -> bool {
        self.drained_zones.iter().any(|zone| self.member(node).is_some_and(|member| member.zone == *zone))
    }

    /// The shard that owns a channel, unless a pending split has happened. `None` only if the description is malformed.
    pub fn shard_of(&self, topic: &[u8], channel: &[u8]) -> Option<ShardId> {
        self.owner_of(name::hash(topic, channel))
    }

    /// [`Cluster::shard_of`], for a channel's hash.
    pub fn owner_of(&self, hash: u32) -> Option<ShardId> {
        self.lineage(self.shard_at(hash)?).find(|shard| !shard.is_pending).map(|shard| ShardId(shard.id))
    }

    /// The shard that owns a hash once every pending split has happened.
    #[inline]
    pub fn shard_at(&self, hash: u32) -> Option<&Shard> {
        let owners = self.shards.get(1..)?;
        owners.get(owners.partition_point(|shard| shard.first_hash <= hash).checked_sub(1)?)
    }

    /// The hashes that a shard of channels owns once every pending split has happened.
    pub fn hashes_of(&self, shard: &Shard) -> Range<u64> {
        let next = self.shards.get(self.shards.partition_point(|it| it.first_hash <= shard.first_hash));
        shard.first_hash.into()..next.map_or(1 << 32, |next| next.first_hash.into())
    }

    /// How many [those](Self::hashes_of) are.
    pub fn width_of(&self, shard: &Shard) -> u64 {
        let hashes = self.hashes_of(shard);
        hashes.end - hashes.start
    }

    /// The shards that own channels, unless a pending split has happened.
    pub fn owners(&self) -> impl Iterator<Item = ShardId> {
        self.shards.iter().skip(1).filter(|shard| !shard.is_pending).map(|shard| ShardId(shard.id))
    }

    /// The [owners](Self::owners), each with its hashes.
    pub fn hash_ranges(&self) -> impl Iterator<Item = (ShardId, Range<u64>)> {
        let owners = || self.shards.iter().skip(1).filter(|shard| !shard.is_pending);
        let ends = owners().skip(1).map(|next| next.first_hash.into()).chain([1 << 32]);
        owners().zip(ends).map(|(shard, end)| (ShardId(shard.id), shard.first_hash.into()..end))
    }

    /// A shard, the one that it was split from, and so on.
    #[inline]
    pub fn lineage<'a>(&'a self, shard: &'a Shard) -> impl Iterator<Item = &'a Shard> {
        std::iter::successors(Some(shard), |child| match child.parent {
            parent if (1..child.id).contains(&parent) => self.shard(ShardId(parent)),
            _ => None,
        })
    }

    /// The shards that were split from one, or are to be, in the order of those splits.
    pub fn children_of(&self, id: ShardId) -> impl Iterator<Item = &Shard> {
        self.shards.iter().rev().filter(move |shard| shard.parent == id.0 && id != ShardId::CONTROL)
    }

    /// Adds a shard of channels in its place among the others.
    pub fn insert_shard(&mut self, shard: Shard) {
        self.shards.insert(self.shards.partition_point(|it| it.first_hash <= shard.first_hash), shard);
        self.index_shards();
    }

    /// Call when shards have changed their places, so that [`Cluster::shard`] need not search.
    pub fn index_shards(&mut self) {
        self.shard_places = vec![0; self.shards.len()];
        for (place, shard) in (0..).zip(&self.shards) {
            if let Some(entry) = self.shard_places.get_mut(shard.id as usize) {
                *entry = place;
            }
        }
    }

    /// A shard's range and placement.
    pub fn shard(&self, id: ShardId) -> Option<&Shard> {
        self.shards.get(self.place_of_shard(id)?)
    }

    #[inline]
    pub(crate) fn place_of_shard(&self, id: ShardId) -> Option<usize> {
        let is_it = |shard: &Shard| shard.id == id.0;
        let place = self.shard_places.get(id.0 as usize).copied().unwrap_or(id.0) as usize;
        if self.shards.get(place).is_some_and(is_it) {
            Some(place)
        } else {
            self.shards.iter().position(is_it)
        }
    }

    /// A member by its id.
    pub fn member(&self, id: NodeId) -> Option<&Member> {
        // Members are added in the order of their ids, but a description that a user has made may have any.
        match self.members.binary_search_by_key(&id.0, |member| member.id) {
            Ok(at) => Some(&self.members[at]),
            Err(_) => self.members.iter().find(|member| member.id == id.0),
        }
    }

    /// Whether a node was a member once, and has been removed.
    pub fn has_removed(&self, node: NodeId) -> bool {
        node.0 <= self.last_node && self.member(node).is_none()
    }

    /// Notes that this cluster is restored in the place of others. Their nodes stop when they meet one of its nodes, and
    /// their clients end.
    pub fn replace(&mut self, ids: impl IntoIterator<Item = u64>) {
        self.replaced_ids.extend(ids.into_iter().filter(|&id| id != self.id));
        self.replaced_ids.sort_unstable();
        self.replaced_ids.dedup();
    }

    /// The version in which the cluster was last salvaged, or 0.
    pub fn salvaged_version(&self) -> u64 {
        self.shard(ShardId::CONTROL).map_or(0, |control| control.salvaged_version)
    }

    /// Orders the descriptions of one cluster. Within one history that is the order of their versions. But a single node
    /// whose disk has gone back uses versions again, and must not overtake the members that it has forgotten.
    pub fn recency(&self) -> (u64, u32, u64) {
        (self.salvaged_version(), self.last_node, self.version)
    }

    /// The shards of which a node has a replica or is to get one, the control group included.
    pub fn shards_on(&self, node: NodeId) -> impl Iterator<Item = &Shard> {
        self.shards.iter().filter(move |shard| shard.is_on(node))
    }

    /// The members for which a node is a witness, or is to be one.
    pub fn witnessed_by(&self, node: NodeId) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.witness_ids().any(|witness| witness == node))
    }

    /// Whether nothing depends on a node, so that it can be removed.
    pub fn is_emptied(&self, node: NodeId) -> bool {
        self.shards_on(node).next().is_none() && self.witnessed_by(node).next().is_none()
    }

    /// Whether no shard is being moved or split, and no node is changing its witnesses.
    pub fn is_at_rest(&self) -> bool {
        !self.shards.iter().any(|shard| shard.is_moving() || shard.is_pending)
            && self.members.iter().all(|member| member.next_witnesses.is_empty())
    }
}

impl Shard {
    /// The nodes that should hold its replicas, the preferred leader first.
    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.nodes.iter().copied().map(NodeId)
    }

    /// Those, and then the nodes that it is leaving.
    pub fn all_node_ids(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.nodes.iter().chain(&self.leaving).copied().map(NodeId)
    }

    /// Whether a node has a replica of it, or is to get one.
    pub fn is_on(&self, node: NodeId) -> bool {
        self.nodes.contains(&node.0) || self.leaving.contains(&node.0)
    }

    /// Whether its voters may be other than its nodes.
    pub fn is_moving(&self) -> bool {
        !self.joining.is_empty() || !self.leaving.is_empty()
    }
}

impl NodeStatus {
    /// Whether the node confirms no writes, because too few of its disk witnesses record them.
    pub fn lacks_witnesses(&self) -> bool {
        self.shows("lacking_witnesses")
    }

    /// Whether one of the node's counters is above zero.
    pub fn shows(&self, counter: &str) -> bool {
        self.counters.get(counter).is_some_and(|&count| count > 0)
    }

    /// Whether the node's folder has been backed up while it was stopped. The cluster may have yet to note that.
    pub fn is_backed_up(&self) -> bool {
        self.shows("folder_backed_up")
    }

    /// Whether the node has excused half of its disk witnesses, and so depends on the other half.
    pub fn has_excused_witnesses(&self) -> bool {
        self.shows("excused_witnesses")
    }
}

impl ReplicaStatus {
    /// Whether the voters on the nodes that `counts` picks are enough for the shard to go on.
    pub fn has_majority(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        [&self.coming, &self.going].into_iter().all(|other| {
            let voters = || self.voters.iter().filter(|node| !other.contains(node));
            voters().filter(|&&node| counts(NodeId(node))).count() > voters().count() / 2
        })
    }
}

impl Member {
    /// Its witnesses and its next ones. Most are among both, and come twice.
    pub fn witness_ids(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.witnesses.iter().chain(&self.next_witnesses).copied().map(NodeId)
    }
}

impl Topic {
    /// What each subject may use here, unless its token says otherwise.
    #[inline]
    pub fn quota(&self) -> crate::wire::Quota {
        crate::wire::Quota {
            messages_per_second: self.quota_messages_per_second,
            bytes_per_second: self.quota_bytes_per_second,
            connections: self.quota_connections,
            stored_bytes: self.quota_stored_bytes,
        }
    }

    /// A group by its name, where empty means the default.
    pub fn group(&self, name: &[u8]) -> Option<&Group> {
        self.groups.iter().find(|group| group.name.as_bytes() == name::or_default(name))
    }
}
