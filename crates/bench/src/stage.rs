//! What all threads of a run are told, and the little that they tell each other before they end.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};

use runnel_check::history::{Event, Writer};
use runnel_client::Cluster;

use crate::cluster::slow_disks::SlowDisks;
use crate::faults::availability::Injected;
use crate::scenario::Scenario;
use crate::time::{Clock, Schedule};

#[derive(Debug)]
pub struct Stage {
    pub scenario: Scenario,
    pub seed: u64,
    /// Makes the channels' names, which differ from those of any run with another.
    pub name_seed: u64,
    pub servers: Vec<String>,
    /// For the run's own clients, which have every right.
    pub tls: Option<runnel_client::Tls>,
    pub access: Access,
    /// With every topic of the scenario.
    pub description: Arc<Cluster>,
    /// Present if the nodes have preloaded it.
    pub slow_disks: Option<Arc<SlowDisks>>,
    pub clock: Clock,
    pub history: Option<Writer>,
    /// Set once every worker has preloaded.
    pub schedule: OnceLock<Schedule>,
    /// Set after the measured time, once every fault has been undone.
    pub healed: AtomicBool,
    /// The local nodes that are up.
    pub pids: Mutex<Vec<u32>>,
    /// What has been done to the local nodes and not undone.
    pub injected: Mutex<Injected>,
    pub progress: Progress,
}

/// What the agents need to be let in.
#[derive(Debug)]
pub struct Access {
    pub tls: Option<runnel_client::Tls>,
    /// One for each agent of the run, or none.
    pub tokens: Vec<String>,
}

impl Access {
    pub fn token(&self, agent: usize) -> Option<&str> {
        self.tokens.get(agent).map(String::as_str)
    }
}

/// Added up over the workers.
#[derive(Debug, Default)]
pub struct Progress {
    pub workers_prepared: AtomicUsize,
    /// Channels that have been preloaded or read back.
    pub chores: AtomicU64,
    pub delivered: AtomicU64,
    pub violations: AtomicU64,
}

impl Stage {
    /// Adds to the history. Without one the event is not even made.
    pub fn record(&self, event: impl FnOnce() -> Event) {
        if let Some(history) = &self.history {
            history.record(&event());
        }
    }
}
