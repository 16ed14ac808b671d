//! What shards know of their node and of its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use runnel_cluster::clock::Clock;
use runnel_cluster::peer::Health;
use runnel_model::cold::SingleKeys;
use runnel_model::config::Config;
use runnel_model::time::Instant;
use runnel_proto::wire::Cluster;
use runnel_proto::{NodeId, ShardId};

use super::timing::{Lateness, TimeoutFloor};
use super::{MemoryState, Peers};

/// How far behind the node's disk and state machines are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Load {
    #[default]
    Normal,
    /// Sends are refused. Commits and attaches go on, since they are what ends a backlog.
    High,
    /// Every call that needs the log is refused, except an operator's calls to the control group.
    Extreme,
}

impl Load {
    pub fn of(backlog: u64, limit: u64) -> Load {
        match backlog / limit {
            0 => Load::Normal,
            1 => Load::High,
            _ => Load::Extreme,
        }
    }
}

/// How far the shards have got with splitting stamps for new histories.
#[derive(Default)]
pub struct RestampProgress {
    /// Every shard has reported this version of the topics, or a later one.
    pub version: u64,
    /// The topics that some shard had yet to finish by that report, each with a version for which every shard has.
    pub unsplit: BTreeMap<u32, u64>,
}

impl RestampProgress {
    /// Whether every shard keeps to the `history` that a topic had in a version of the topics, or to a later one.
    pub fn is_done(&self, topic: u32, version: u64) -> bool {
        version <= self.version && self.unsplit.get(&topic).is_none_or(|&done| version <= done)
    }

    /// The same for all topics.
    pub fn are_all_done(&self, version: u64) -> bool {
        version <= self.version && self.unsplit.is_empty()
    }
}

/// The part of a node's state that shards may read. Only the node changes it, and only while no worker is running.
pub struct NodeView {
    pub node: NodeId,
    pub config: Config,
    pub cluster: Cluster,
    /// This process has just been paused or starved, so until then its peers' silence means nothing.
    pub pause_grace_until: Instant,
    /// How late this node has been with its own timers. Whatever held it up may have held up its peers too.
    pub lateness: Lateness,
    pub timeout_floor: TimeoutFloor,
    pub clock: Clock,
    pub health: Health,
    pub load: Load,
    /// The part of that which passes without any other node's help. Only this may hold up a follower:
    /// two nodes that each waited for the other to take its entries would wait for ever.
    pub disk_load: Load,
    pub memory: MemoryState,
    /// Clients' calls wait long before the driver gets round to reading them.
    pub is_behind: bool,
    /// How many shards the node leads.
    pub leaders: usize,
    /// The topics that have too many eras in one of those shards.
    pub topics_with_excess_eras: BTreeSet<u32>,
    /// Only the control group's leader keeps this up to date.
    pub restamp_progress: RestampProgress,
    /// Of all shards together. Only a seat of the control group learns that.
    pub single_keys: SingleKeys,
    /// Sends come often enough for what is in no hurry to wait for one.
    pub is_busy: bool,
    /// This node is unwilling to lead to lead only because its syncs or its witnesses are slow.
    pub is_only_slow: bool,
    /// This node is reluctant only because its share of CPU can't carry all of its shards. It keeps those that it can.
    pub is_only_overburdened: bool,
    /// How long the disk's present sync has taken, if that is so long that the disk is taken to hang.
    pub hung_sync: Option<Duration>,
    pub peers: Peers,
    /// This node's damaged replicas have as many unapplied entries as may wait in memory for their repair.
    pub is_repair_backlog_full: bool,
    /// A node's replica of a shard may have the last intact copy of a message that this descendant of the shard lacks here.
    pub awaited_copies: BTreeMap<(NodeId, ShardId), ShardId>,
    /// The shards that have a sound checkpoint on this node.
    pub own_copies: BTreeSet<ShardId>,
    /// The index has shown damage and has not been scrubbed since, so no other node may count on this one's copies.
    pub is_index_doubted: bool,
    /// The description that has removed the node, if it still had shards. It does not follow that one, which would delete their replicas.
    pub unfollowed_removal: Option<Box<Cluster>>,
}

impl NodeView {
    pub fn new(node: NodeId, config: Config, cluster: Cluster) -> NodeView {
        let newest_format = config.newest_format;
        NodeView {
            node,
            config,
            cluster,
            pause_grace_until: Instant::ZERO,
            lateness: Lateness::default(),
            timeout_floor: TimeoutFloor::default(),
            clock: Clock::default(),
            health: Health { room_for_moves: u64::MAX, newest_format, ..Health::default() },
            load: Load::Normal,
            disk_load: Load::Normal,
            memory: MemoryState::default(),
            is_behind: false,
            leaders: 0,
            topics_with_excess_eras: BTreeSet::new(),
            restamp_progress: RestampProgress::default(),
            single_keys: SingleKeys::Anywhere,
            is_busy: false,
            is_only_slow: false,
            is_only_overburdened: false,
            hung_sync: None,
            peers: Peers::default(),
            is_repair_backlog_full: false,
            awaited_copies: BTreeMap::new(),
            own_copies: BTreeSet::new(),
            is_index_doubted: false,
            unfollowed_removal: None,
        }
    }

    /// Whether a description is of this cluster, and newer than the node's.
    pub fn would_adopt(&self, cluster: &Cluster) -> bool {
        let is_later = cluster.version > self.cluster.version && cluster.recency() > self.cluster.recency();
        cluster.id == self.cluster.id && is_later
    }

    /// Takes a description that the control group has committed, if it is newer.
    pub fn adopt(&mut self, cluster: &Cluster) {
        if self.would_adopt(cluster) {
            if cluster.has_removed(self.node) && self.cluster.shards_on(self.node).next().is_some() {
                return self.unfollowed_removal = Some(Box::new(cluster.clone()));
            }
            self.cluster.clone_from(cluster);
        }
    }
}
