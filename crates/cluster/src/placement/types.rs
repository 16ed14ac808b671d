//! What placement is told of nodes and shards, and what it answers.

use runnel_proto::NodeId;

/// Every shard has this many replicas, if there are that many nodes.
pub const REPLICAS: usize = 3;

/// A node, as far as placement cares. A node that has replicas but no site is taken to be leaving.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Site {
    pub node: NodeId,
    /// Empty if none was given.
    pub zone: String,
    pub role: Role,
    /// How many more bytes it can take, before the moves that are under way.
    pub room: u64,
    /// It has no load to spare, so it is given no more shards to lead.
    pub is_strained: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// May take replicas.
    Open,
    /// Silent for the moment: it keeps what it has and takes nothing.
    Closed,
    /// Its disk is nearly full: it takes nothing, and gives replicas to nodes that have room until it no longer is.
    Full,
    /// Draining, or dead for too long: it must be emptied.
    Leaving,
}

/// Where a shard is, or will be when its move is over.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Placed {
    /// The first is the preferred leader, and the second takes over from it.
    pub nodes: Vec<NodeId>,
    pub moving: Option<Move>,
    /// How much room one replica takes.
    pub bytes: u64,
    /// One of its nodes that has no room to catch up, and should be replaced.
    pub stalled: Option<NodeId>,
    /// How much load it brings its leader, in any unit that all shards share.
    pub weight: u64,
    /// Its weight comes from its calls. The cluster is then under load, so leaders move one at a time.
    pub is_measured: bool,
}

/// The weight that a node leads, before and after some changes.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub now: u64,
    pub then: u64,
}

/// A replica on its way. One that is added comes from nowhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub from: Option<NodeId>,
    pub to: NodeId,
}

/// How many moves may be under way. A change of order is not a move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Into one node, and as many out of it.
    pub per_node: usize,
    /// Keeping peers few takes up to four moves that begin together, so allow at least that many.
    pub cluster: usize,
}

/// Why a node can't leave.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Why {
    #[error("it is not a member of the cluster")]
    Unknown,
    #[error("every shard needs {needed} nodes, and only {left} would be left: add a node first")]
    TooFewNodes { needed: usize, left: usize },
    #[error("without it a shard's replicas could not lie in {needed} zones: add a node to its zone first")]
    TooFewZones { needed: usize },
}
