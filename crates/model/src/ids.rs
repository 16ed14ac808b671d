//! The numbers that only brokers see.

use runnel_proto::{NodeId, id};

/// Milliseconds since the Unix epoch, on the clock of a shard's log.
pub type LogTime = u64;

id! {
    /// A topic. A name that is deleted and created again gets a new id.
    TopicId(u32)
}

id! {
    /// A group. Unique in the cluster, and never used twice.
    GroupId(u32)
}

id! {
    /// One client's session in one shard. Never used twice there; 0 is nobody.
    SessionId(u64)
}

id! {
    /// A hash of an access token's subject, by which shards count what the subject's sessions take up.
    SubjectId(u64)
}

impl SubjectId {
    /// The clients that showed no token: the nodes' own, and every client of a cluster that asks for none.
    pub const NO_TOKEN: SubjectId = SubjectId(0);

    /// A number that tells nothing of the subject to one who does not know the `secret`.
    #[inline]
    pub fn pseudonym(self, secret: u64) -> u32 {
        xxhash_rust::xxh3::xxh3_64_with_seed(&self.0.to_le_bytes(), secret) as u32
    }
}

id! {
    /// The part of a node's log and index that holds one copy of one shard. A shard transfer fills a
    /// new space, so the old copy stays whole until the new one is. Never used twice on a disk.
    SpaceId(u32)
}

id! {
    /// A voter or learner in one shard's Raft group. It names its node, and is bound to the data: a
    /// node that loses a replica makes a new one with another id, which must be admitted afresh.
    ReplicaId(u64)
}

id! {
    /// A client's connection to this node. Never used twice in one run.
    ConnectionId(u64)
}

impl ReplicaId {
    const NONCE_BITS: u32 = 44;

    /// A replica that helped to found the cluster.
    pub fn founder(node: NodeId) -> ReplicaId {
        ReplicaId(u64::from(node.0) << Self::NONCE_BITS)
    }

    /// A later replica. It is random because a disk that was rolled back would repeat a counter.
    pub fn fresh(node: NodeId, random: u64) -> ReplicaId {
        ReplicaId(Self::founder(node).0 | (random >> (64 - Self::NONCE_BITS)).max(1))
    }

    /// The node that has, or had, this replica.
    pub fn node(self) -> NodeId {
        NodeId((self.0 >> Self::NONCE_BITS) as u32)
    }
}

/// A hash map that iterates in the same order on every run, as the simulator needs.
pub type Map<K, V> = hashbrown::HashMap<K, V, foldhash::fast::FixedState>;
