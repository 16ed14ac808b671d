//! What the shards of one worker share among themselves.

use std::time::Duration;

use runnel_model::config::Config;
use runnel_model::counters::Counters;
use runnel_model::ids::{Map, SessionId};
use runnel_model::time::Instant;
use runnel_proto::wire::Timings;
use runnel_proto::{NodeId, ShardId};

use super::{Clients, Jobs, Lane, ReadPace};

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
    /// When each node's last Raft message arrived, for any of the worker's shards.
    pub replicated_at: Map<NodeId, Instant>,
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
            replicated_at: Map::default(),
            jobs: Jobs::default(),
            read_pace: ReadPace::default(),
            counters: Counters::default(),
            timings: Timings::default(),
            seed,
        }
    }

    /// The next number of the seeded sequence (SplitMix64).
    pub fn random(&mut self) -> u64 {
        self.seed = self.seed.wrapping_add(0x9E37_79B9_7F4A_7C15);
        let mixed = (self.seed ^ (self.seed >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
        mixed ^ (mixed >> 31)
    }
}
