//! What the shards of one worker share among themselves.

use std::mem::take;
use std::time::Duration;

use runnel_model::config::Config;
use runnel_model::counters::Counters;
use runnel_model::ids::{LogTime, Map, SessionId};
use runnel_model::storage::JobId;
use runnel_model::time::Instant;
use runnel_proto::wire::{Timing, Timings};
use runnel_proto::{NodeId, ShardId};

use super::SignsOfLife;
use super::{Clients, Jobs, Lane, Purpose, ReadPace};

/// The urgent lane's burst covers the messages that were in flight when a busy leader failed.
const URGENT_BURST: Duration = Duration::from_millis(100);
/// The background lane's burst only makes up for a turn that comes late.
const BACKGROUND_BURST: Duration = Duration::from_millis(5);

/// A worker's connections, disk jobs, counters and random numbers.
pub struct Local {
    pub clients: Clients,
    /// Sessions that wait to be invited to reattach holds with unread messages.
    pub urgent_lane: Lane<(ShardId, SessionId)>,
    /// Sessions that wait to be invited to reattach idle holds.
    pub background_lane: Lane<(ShardId, SessionId)>,
    /// When each node's Raft messages have arrived, for any of the worker's shards.
    signs_of_life: Map<NodeId, SignsOfLife>,
    /// What the wall clock has shown this worker since the node last read it, or 0.
    pub wall: LogTime,
    pub jobs: Jobs,
    pub read_pace: ReadPace,
    pub counters: Counters,
    pub timings: Timings,
    seed: u64,
}

impl Local {
    pub fn new(config: &Config, seed: u64) -> Local {
        Local {
            clients: Clients::new(config.connection_bytes, config.shared_floor, seed),
            urgent_lane: Lane::new(URGENT_BURST),
            background_lane: Lane::new(BACKGROUND_BURST),
            signs_of_life: Map::default(),
            jobs: Jobs::default(),
            read_pace: ReadPace::default(),
            wall: 0,
            counters: Counters::default(),
            timings: Timings::default(),
            seed,
        }
    }

    /// For a new worker, which has no shards yet.
    pub fn for_worker(&mut self, worker: usize) -> Local {
        Local {
            clients: self.clients.for_worker(worker),
            urgent_lane: self.urgent_lane.for_worker(),
            background_lane: self.background_lane.for_worker(),
            signs_of_life: self.signs_of_life.clone(),
            jobs: self.jobs.for_worker(),
            read_pace: self.read_pace.clone(),
            wall: 0,
            counters: Counters::default(),
            timings: Timings::default(),
            seed: self.random(),
        }
    }

    /// Gives another worker all that waits here for a shard.
    pub fn move_shard(&mut self, shard: ShardId, to: &mut Local) {
        self.clients.move_shard(shard, &mut to.clients);
        self.urgent_lane.move_members(|(of, _)| *of == shard, &mut to.urgent_lane);
        self.background_lane.move_members(|(of, _)| *of == shard, &mut to.background_lane);
        for purpose in self.jobs.move_shard(shard, &mut to.jobs) {
            if let Purpose::Client { connection, kind } = purpose {
                self.clients.read_finished(connection, kind);
                to.clients.read_started(connection, kind);
            }
        }
    }

    /// Sets a leader's read aside that waits for something other than the disk, and frees its connection's turn.
    pub fn suspend_read(&mut self, id: JobId) {
        if let Purpose::Client { connection, kind } = self.jobs.suspend(id) {
            self.clients.read_finished(connection, kind);
        }
    }

    /// Undoes that.
    pub fn resume_read(&mut self, id: JobId) -> Purpose {
        let purpose = self.jobs.resume(id);
        if let Purpose::Client { connection, kind } = purpose {
            self.clients.read_started(connection, kind);
        }
        purpose
    }

    /// Moves another worker's counts into these.
    pub fn take_counts(&mut self, other: &mut Local) {
        self.counters.add(&take(&mut other.counters));
        self.clients.forbidden += take(&mut other.clients.forbidden);
        let Timings { acknowledgment, live_delivery, backlog_delivery, sync, .. } = take(&mut other.timings);
        for (sum, part) in [
            (&mut self.timings.acknowledgment, acknowledgment),
            (&mut self.timings.live_delivery, live_delivery),
            (&mut self.timings.backlog_delivery, backlog_delivery),
            (&mut self.timings.sync, sync),
        ] {
            if let Some(part) = part {
                sum.get_or_insert_default().add_between(&Timing::default(), &part);
            }
        }
    }

    /// Takes another worker's evidence that peers are alive.
    pub fn learn_of_peers(&mut self, other: &Local) {
        for (&node, signs) in &other.signs_of_life {
            self.note_alive(node, signs.last_at);
        }
    }

    pub fn note_alive(&mut self, node: NodeId, at: Instant) {
        self.signs_of_life.entry(node).or_default().record(at);
    }

    pub fn signs_of_life(&self, node: NodeId) -> SignsOfLife {
        self.signs_of_life.get(&node).copied().unwrap_or_default()
    }

    /// The next number of the seeded sequence (SplitMix64).
    pub fn random(&mut self) -> u64 {
        self.seed = self.seed.wrapping_add(0x9E37_79B9_7F4A_7C15);
        let mixed = (self.seed ^ (self.seed >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
        mixed ^ (mixed >> 31)
    }
}
