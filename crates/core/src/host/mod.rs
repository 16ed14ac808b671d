//! What a node's replicas share: its clients, its peers, its disk's queue of jobs and its clock.

mod clients;
mod clock;
mod jobs;
mod lane;
mod peers;
mod probes;
mod room;
mod timing;
mod writers;

use std::collections::BTreeSet;
use std::time::Duration;

use runnel_proto::wire::{Cluster, Timings};
use runnel_proto::{Error, NodeId, ShardId};

pub use clients::{Clients, Connection, Turn, Verifying};
pub use clock::{Clock, Leap, Reading, drift};
pub use jobs::{Fetch, Jobs, Purpose};
pub use lane::Lane;
pub use peers::{Peer, Peers};
pub use room::DiskRoom;
pub use timing::{Extremes, Lateness};
pub use writers::{Bulk, Stock, Writers};

use crate::config::{Config, Instant, TICK};
use crate::counters::Counters;
use crate::ids::{ConnectionId, SessionId, SpaceId};
use crate::peer::Health;

/// The urgent lane's burst covers the messages that were in flight when a busy leader failed.
const URGENT_BURST: Duration = Duration::from_millis(100);
/// The background lane's burst only makes up for a turn that comes late.
const BACKGROUND_BURST: Duration = Duration::from_millis(5);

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
pub struct Splits {
    /// Every shard has reported this version of the topics, or a later one.
    pub version: u64,
    /// The topics that some shard had yet to finish by that report.
    pub unsplit: BTreeSet<u32>,
    /// Every shard has finished all topics for this version, whatever later ones have left it to do.
    pub done_version: u64,
}

impl Splits {
    /// Whether every shard keeps to the `history` that a topic had in a version of the topics, or to a later one.
    pub fn is_done(&self, topic: u32, version: u64) -> bool {
        version <= self.done_version || version <= self.version && !self.unsplit.contains(&topic)
    }

    /// The same for all topics.
    pub fn are_all_done(&self, version: u64) -> bool {
        version <= self.version && self.unsplit.is_empty()
    }
}

pub struct Host {
    pub node: NodeId,
    pub config: Config,
    pub cluster: Cluster,
    pub now: Instant,
    /// This process has just been paused or starved, so until then its peers' silence means nothing.
    pub dazed_until: Instant,
    /// How late this node has been with its own timers. Whatever held it up may have held up its peers too.
    pub lateness: Lateness,
    pub timeout_floor: timing::TimeoutFloor,
    pub clock: Clock,
    pub health: Health,
    pub room: DiskRoom,
    pub writers: Writers,
    pub load: Load,
    /// The part of that which passes without any other node's help. Only this may hold up a follower:
    /// two nodes that each waited for the other to take its entries would wait for ever.
    pub disk_load: Load,
    /// Clients' calls wait long before the driver gets round to reading them.
    pub is_behind: bool,
    /// How many shards the node leads.
    pub leaders: usize,
    /// The topics that have too many eras in one of those shards.
    pub topics_with_excess_eras: BTreeSet<u32>,
    /// Only the control group's leader keeps this up to date.
    pub splits: Splits,
    /// Sends come often enough for what is in no hurry to wait for one.
    pub is_busy: bool,
    /// This node is reluctant to lead only because its syncs or its witnesses are slow.
    pub is_only_slow: bool,
    /// How long the disk's present sync has taken, if that is so long that the disk is taken to hang.
    pub hung_sync: Option<Duration>,
    pub sync_times: timing::SyncTimes,
    pub clients: Clients,
    /// Sessions that wait to be invited to reattach holds with unread messages.
    pub urgent_lane: Lane<(ShardId, SessionId)>,
    /// Sessions that wait to be invited to reattach idle holds.
    pub background_lane: Lane<(ShardId, SessionId)>,
    pub peers: Peers,
    pub jobs: Jobs,
    pub counters: Counters,
    pub timings: Timings,
    pub next_space: SpaceId,
    /// Why the disk can no longer be trusted. The node must stop, and start again with an empty one.
    pub distrust: Option<String>,
    /// The index has given a record that passed its checksum and is of another release.
    pub has_unreadable_record: bool,
    /// It has been told to stop.
    pub is_stopping: bool,
    /// When a replica may next hand over its leadership, and how many are pulling a shard.
    pub next_handover_at: Instant,
    pub pulls: usize,
    /// A damaged replica on another node is waiting for this node's next checkpoint.
    pub is_checkpoint_wanted: bool,
    /// This node's damaged replicas have as many unapplied entries as may wait in memory for their repair.
    pub is_repair_backlog_full: bool,
    /// When the chunks of planned moves that have come so far would have come at the permitted rate.
    moves_paid_at: Instant,
    seed: u64,
}

impl Host {
    pub fn new(node: NodeId, config: Config, cluster: Cluster, seed: u64, now: Instant) -> Host {
        Host {
            node,
            clients: Clients::new(config.connection_bytes, config.shared_floor, seed),
            config,
            cluster,
            now,
            dazed_until: Instant::ZERO,
            lateness: Lateness::default(),
            timeout_floor: timing::TimeoutFloor::default(),
            clock: Clock::default(),
            health: Health { room_for_moves: u64::MAX, ..Health::default() },
            room: DiskRoom::default(),
            writers: Writers::default(),
            load: Load::Normal,
            disk_load: Load::Normal,
            is_behind: false,
            topics_with_excess_eras: BTreeSet::new(),
            splits: Splits::default(),
            leaders: 0,
            is_busy: false,
            is_only_slow: false,
            hung_sync: None,
            sync_times: timing::SyncTimes::default(),
            urgent_lane: Lane::new(URGENT_BURST),
            background_lane: Lane::new(BACKGROUND_BURST),
            peers: Peers::default(),
            jobs: Jobs::default(),
            counters: Counters::default(),
            timings: Timings::default(),
            next_space: SpaceId(1),
            distrust: None,
            has_unreadable_record: false,
            is_stopping: false,
            next_handover_at: Instant::ZERO,
            pulls: 0,
            is_checkpoint_wanted: false,
            is_repair_backlog_full: false,
            moves_paid_at: Instant::ZERO,
            seed,
        }
    }

    /// Takes a description that the control group has committed, if it is newer.
    pub fn adopt(&mut self, cluster: &Cluster) {
        let is_later = cluster.version > self.cluster.version && cluster.recency() > self.cluster.recency();
        if cluster.id == self.cluster.id && is_later {
            self.cluster.clone_from(cluster);
        }
    }

    /// Counts a chunk of a planned move, and says when the one after it may be asked for.
    pub fn pace_move(&mut self, bytes: usize) -> Instant {
        let cost = Instant::from_micros(bytes as u64 * 1_000_000 / self.config.move_bytes_per_second.max(1));
        // A pull that is due waits for the next tick, which must not count against it.
        self.moves_paid_at = self.moves_paid_at.max(self.now.saturating_sub(2 * TICK)) + cost;
        self.moves_paid_at
    }

    /// Counts against a connection's questions.
    pub fn charge(&mut self, id: ConnectionId, cost: u32) -> Result<(), Error> {
        self.clients.charge(id, cost, self.config.per_connection.questions, self.now)
    }

    /// The next number of the seeded sequence (SplitMix64).
    pub fn random(&mut self) -> u64 {
        self.seed = self.seed.wrapping_add(0x9E37_79B9_7F4A_7C15);
        let mixed = (self.seed ^ (self.seed >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
        mixed ^ (mixed >> 31)
    }

    pub fn new_space(&mut self) -> SpaceId {
        self.next_space.0 += 1;
        SpaceId(self.next_space.0 - 1)
    }
}
