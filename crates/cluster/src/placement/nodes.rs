//! The sites, numbered from 0 in the order of their ids, and the zone rule.

use std::collections::BTreeMap;

use runnel_proto::NodeId;
use smallvec::SmallVec;

use super::types::{REPLICAS, Role, Site};

/// A node's number here.
pub type Node = usize;
/// The nodes of one shard.
pub type Row = SmallVec<[Node; REPLICAS]>;

pub struct Nodes {
    ids: Vec<NodeId>,
    pub role: Vec<Role>,
    /// How many more bytes each can take.
    pub room: Vec<u64>,
    pub is_strained: Vec<bool>,
    /// The number of some node of the same zone.
    pub zone: Vec<usize>,
    /// How many nodes are not leaving, and in how many zones they are.
    pub staying: usize,
    pub zones: usize,
}

impl Nodes {
    /// Those of `in_use` that have no site are leaving.
    pub fn new<'a>(sites: &[Site], in_use: impl IntoIterator<Item = &'a NodeId>) -> Nodes {
        let mut ids: Vec<NodeId> = sites.iter().map(|site| site.node).collect();
        ids.sort_unstable();
        ids.dedup();
        for id in in_use {
            if let Err(at) = ids.binary_search(id) {
                ids.insert(at, *id);
            }
        }
        let (role, zone) = (vec![Role::Leaving; ids.len()], (0..ids.len()).collect());
        let (room, is_strained) = (vec![0; ids.len()], vec![false; ids.len()]);
        let mut nodes = Nodes { room, is_strained, ids, role, zone, staying: 0, zones: 0 };
        let mut named = BTreeMap::new();
        for site in sites {
            let node = nodes.number(site.node);
            (nodes.role[node], nodes.room[node]) = (site.role, site.room);
            nodes.is_strained[node] = site.is_strained;
            if !site.zone.is_empty() {
                nodes.zone[node] = *named.entry(&site.zone).or_insert(node);
            }
        }
        let mut zones: Vec<usize> =
            nodes.all().filter(|&node| !nodes.is_leaving(node)).map(|node| nodes.zone[node]).collect();
        nodes.staying = zones.len();
        zones.sort_unstable();
        zones.dedup();
        nodes.zones = zones.len();
        nodes
    }

    pub fn count(&self) -> usize {
        self.ids.len()
    }

    pub fn all(&self) -> std::ops::Range<Node> {
        0..self.count()
    }

    pub fn open(&self) -> impl Iterator<Item = Node> {
        self.all().filter(|&node| self.is_open(node))
    }

    pub fn is_open(&self, node: Node) -> bool {
        self.role[node] == Role::Open
    }

    pub fn is_leaving(&self, node: Node) -> bool {
        self.role[node] == Role::Leaving
    }

    pub fn find(&self, id: NodeId) -> Option<Node> {
        self.ids.binary_search(&id).ok()
    }

    fn number(&self, id: NodeId) -> Node {
        self.find(id).expect("every node in use was numbered")
    }

    pub fn row(&self, ids: &[NodeId]) -> Row {
        ids.iter().map(|&id| self.number(id)).collect()
    }

    pub fn ids(&self, row: &[Node]) -> Vec<NodeId> {
        row.iter().map(|&node| self.ids[node]).collect()
    }

    /// How many replicas a shard should have.
    pub fn replicas(&self) -> usize {
        self.staying.min(REPLICAS)
    }

    /// How many of a shard's replicas must share a zone with an earlier one, for lack of zones.
    pub fn allowed_clashes(&self) -> usize {
        self.replicas().saturating_sub(self.zones)
    }

    /// How many of these do. Leaving nodes don't count.
    pub fn clashes(&self, row: &[Node]) -> usize {
        (1..row.len())
            .filter(|&at| !self.is_leaving(row[at]) && self.shares_zone(&row[..at], row[at]))
            .count()
    }

    pub fn shares_zone(&self, row: &[Node], node: Node) -> bool {
        row.iter().any(|&other| self.zone[other] == self.zone[node] && !self.is_leaving(other))
    }

    /// Whether the loss of one zone would leave no majority of these nodes.
    pub fn hangs_on_a_zone(&self, row: &[Node]) -> bool {
        let with = |node: Node| row.iter().filter(|&&other| self.zone[other] == self.zone[node]).count();
        row.iter().any(|&node| 2 * with(node) >= row.len())
    }

    /// Whether `node` may join the replicas that stay. One that is leaving has its vote until its own move.
    pub fn fits(&self, staying: &[Node], node: Node) -> bool {
        self.is_open(node)
            && !staying.contains(&node)
            && (self.zones < REPLICAS || staying.iter().all(|&other| self.zone[other] != self.zone[node]))
            && (!self.shares_zone(staying, node) || self.clashes(staying) < self.allowed_clashes())
    }
}

/// The nodes of `row` that stay when `from` goes.
pub fn without(row: &[Node], from: Option<Node>) -> Row {
    row.iter().copied().filter(|&node| Some(node) != from).collect()
}
