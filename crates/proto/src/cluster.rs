//! Questions that nodes and clients ask of the cluster's description.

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
    /// Whether an operator has asked that the nodes of this member's zone do not lead.
    pub fn is_in_drained_zone(&self, node: NodeId) -> bool {
        self.drained_zones.iter().any(|zone| self.member(node).is_some_and(|member| member.zone == *zone))
    }

    /// The shard that owns a channel. `None` only if the description is malformed.
    pub fn shard_of(&self, topic: &[u8], channel: &[u8]) -> Option<ShardId> {
        let hash = name::hash(topic, channel);
        let owners = self.shards.get(1..)?;
        let after = owners.partition_point(|shard| shard.first_hash <= hash);
        Some(ShardId(owners.get(after.checked_sub(1)?)?.id))
    }

    /// A shard's range and placement.
    pub fn shard(&self, id: ShardId) -> Option<&Shard> {
        let is_it = |shard: &&Shard| shard.id == id.0;
        self.shards.get(id.0 as usize).filter(is_it).or_else(|| self.shards.iter().find(is_it))
    }

    /// Each shard but the control group, with the hashes that it owns.
    pub fn hash_ranges(&self) -> impl Iterator<Item = (ShardId, std::ops::Range<u64>)> {
        let ends = self.shards.iter().skip(2).map(|next| next.first_hash.into()).chain([1 << 32]);
        self.shards
            .iter()
            .skip(1)
            .zip(ends)
            .map(|(shard, end)| (ShardId(shard.id), shard.first_hash.into()..end))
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

    /// Whether no shard is being moved, and no node is changing its witnesses.
    pub fn is_at_rest(&self) -> bool {
        !self.shards.iter().any(Shard::is_moving)
            && self.members.iter().all(|member| member.next_witnesses.is_empty())
    }

    /// A topic by its name, where empty means the default.
    pub fn topic(&self, name: &[u8]) -> Option<&Topic> {
        self.topics.iter().find(|topic| topic.name.as_bytes() == name::or_default(name))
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
