//! Counts the other nodes' copies of a node's shards, before that node gives up its own.

use std::collections::{BTreeMap, BTreeSet};

use runnel_cluster::peer::CopyEnd;
use runnel_model::summary::LogEnd;
use runnel_proto::NodeId;
use runnel_proto::wire::Cluster;

/// Asks for the shards of `node` of which fewer than `wanted` other members have a sound copy with all that it has `applied`.
#[derive(Clone, Debug, PartialEq)]
pub struct CopyQuestion {
    /// The description to go by.
    pub cluster: Cluster,
    /// The node that asks.
    pub node: NodeId,
    /// How many other copies are enough.
    pub wanted: usize,
    /// How far its own replicas had applied.
    pub applied: Vec<CopyEnd>,
}

/// The answers so far to a [`CopyQuestion`].
pub struct CopyCount {
    cluster: u64,
    wanted: usize,
    applied: BTreeMap<u32, LogEnd>,
    /// The shards that still lack copies, each with the nodes that have one.
    holders: BTreeMap<u32, BTreeSet<NodeId>>,
}

fn ends(copies: &[CopyEnd]) -> BTreeMap<u32, LogEnd> {
    copies.iter().map(|it| (it.shard, it.end)).collect()
}

impl CopyCount {
    /// Nobody has answered yet.
    pub fn new(CopyQuestion { cluster, node, wanted, applied }: &CopyQuestion) -> CopyCount {
        let applied = ends(applied);
        let own = cluster
            .shards_on(*node)
            .filter(|it| !it.is_pending && (!it.joining.contains(&node.0) || applied.contains_key(&it.id)));
        let holders = own.map(|shard| (shard.id, BTreeSet::new())).collect();
        CopyCount { cluster: cluster.id, wanted: *wanted, applied, holders }
    }

    /// Takes the [`sound_copies`](crate::Node::sound_copies) of a member of some cluster. Says whether no shard lacks copies any more.
    pub fn add(&mut self, cluster: u64, node: NodeId, copies: &[CopyEnd]) -> bool {
        let copies = ends(copies);
        self.holders.retain(|shard, nodes| {
            let has_copy = cluster == self.cluster
                && copies.get(shard).is_some_and(|end| Some(end) >= self.applied.get(shard));
            nodes.extend(has_copy.then_some(node));
            nodes.len() < self.wanted
        });
        self.holders.is_empty()
    }

    /// The shards that lack copies.
    pub fn lacking(self) -> BTreeSet<u32> {
        self.holders.into_keys().collect()
    }
}
