//! What a scenario file can say. `docs/reference/benchmarks.md` explains it with examples.
//!
//! Times such as `at` and `from` count from the start of the measured time. Counts and rates are for the
//! whole run, however many threads and processes share it.

mod class;
mod fault;
mod file;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Deserialize;

pub use class::{
    Action, Activity, Arrivals, Class, Conversation, Pick, PoolTerms, Preload, Size, Span, Streams, Suspender,
};
pub use fault::{Draw, Fault, FaultKind, OutsideFault, Target};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The file's name without its ending.
    #[serde(skip)]
    pub name: String,
    #[serde(default)]
    pub generator: Generator,
    #[serde(default)]
    pub light: Light,
    pub nodes: usize,
    /// The nodes are dealt in turn into so many zones.
    #[serde(default)]
    pub zones: u32,
    /// Absent means the cluster's default.
    #[serde(default, with = "humantime_serde")]
    pub heal_after: Option<Duration>,
    /// The shards of a cluster of the run's own split by themselves. Absent means the cluster's default, which is that they do.
    pub auto_split: Option<bool>,
    /// A cluster of the run's own speaks TLS.
    #[serde(default)]
    /// That shows what TLS costs: 9 to 18% more CPU in journal 4470, and less than the noise in
    /// journal 120. It is off because the targets are for plain runs. Turn it on to measure a secured
    /// cluster.
    pub tls: bool,
    /// A cluster of the run's own asks for access tokens, and each agent has one with its own subject.
    #[serde(default)]
    pub access_tokens: bool,
    /// Each node's disk writes at most this much, as a cloud's does. 0 means no cap.
    #[serde(default)]
    pub disk_mib_per_s: u32,
    /// The report says how far the replicas lagged just before each fault. It is off because asking the nodes delays a fault
    /// a little. Turn it on where faults come soon after each other (journal 5000).
    #[serde(default)]
    pub lags_before_faults: bool,
    /// Further arguments of `runnel serve`, for experiments.
    #[serde(default)]
    pub serve_args: Vec<String>,
    /// So many consoles are open on node 1. With any, every node's metrics are scraped too.
    #[serde(default)]
    pub consoles: usize,
    /// The series has the nodes' stages, which show what made a second slow (journal 4050). It is off because it asks every
    /// node for its status each second, which is most of an idle node's work. Turn it on to trace a tail.
    #[serde(default)]
    pub stages_each_second: bool,
    /// Promises 11 and 12 are judged while the faults last, with one more client that probes every shard.
    #[serde(default)]
    /// Such judging found five defects (journal 257). It is off because the probes add load to a measurement,
    /// by an amount that was not measured. Turn it on in a scenario that tests faults rather than speed.
    pub judges_availability: bool,
    /// Simulated agent servers, each with its own client.
    pub agents: usize,
    #[serde(default)]
    pub busy_agents: BusyAgents,
    #[serde(default)]
    pub bursts: Bursts,
    pub cores: Cores,
    /// Load that runs before the measured time.
    #[serde(with = "humantime_serde")]
    pub warm_up: Duration,
    /// Whole seconds.
    #[serde(with = "humantime_serde")]
    pub measure: Duration,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub topics: BTreeMap<String, Topic>,
    pub classes: BTreeMap<String, Class>,
    /// If there are any, the measured time is divided evenly among them, and each multiplies every rate.
    #[serde(default)]
    pub steps: Vec<f64>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    pub draw: Option<Draw>,
    pub cold: Option<crate::cold::Spec>,
    /// In the order of their times.
    #[serde(default)]
    pub outside: Vec<OutsideFault>,
    #[serde(default)]
    pub read_back: ReadBack,
    /// The most channels that are being preloaded or read back at once.
    pub at_once: Option<u64>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cores {
    pub brokers: usize,
    pub generator: usize,
    /// Each node has an equal part of the brokers' cores to itself.
    #[serde(default)]
    pub apart: bool,
}

/// What makes the agents' calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Generator {
    /// The Rust client library, which can do all that a scenario can say.
    #[default]
    Library,
    /// A far cheaper client that only sends to held channels, and commits.
    Light,
}

/// Settings that only the light generator has.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Light {
    /// A thread reads and writes each of its connections at most once in this time.
    #[serde(with = "humantime_serde")]
    pub tick: Duration,
    /// A holder commits all that it has, so long after its first uncommitted message. With 0 it commits each one.
    #[serde(with = "humantime_serde")]
    pub commit_every: Duration,
    /// The share of the channels whose names are chosen to fall in one shard.
    pub hot_shard: f64,
    pub bodies: Bodies,
}

/// What the light generator's messages hold.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bodies {
    /// Incompressible bytes, of their class's `size`.
    Random,
    /// A model's JSON events, whose formats decide their sizes.
    Events,
}

impl Default for Light {
    fn default() -> Light {
        Light {
            tick: Duration::from_millis(1),
            commit_every: Duration::ZERO,
            hot_shard: 0.0,
            bodies: Bodies::Random,
        }
    }
}

/// A share of the agents holds, and sends to, so many `times` as many channels as the others.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BusyAgents {
    pub share: f64,
    pub times: f64,
}

/// A share of the agents keeps the messages of `send` activities, and sends them together at fixed intervals.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bursts {
    pub share: f64,
    #[serde(with = "humantime_serde")]
    pub every: Duration,
}

/// What the checks allow.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Of every call.
    #[serde(with = "humantime_serde")]
    pub deadline: Duration,
    /// How long the cluster may take to become whole, and a whole one may go without progress.
    #[serde(with = "humantime_serde")]
    pub patience: Duration,
    /// How far the cluster's clock may be from the generator's.
    #[serde(with = "humantime_serde")]
    pub clock_tolerance: Duration,
    /// The p99 up to which one of the `steps` counts as held.
    #[serde(with = "humantime_serde")]
    pub held_p99: Duration,
    /// `settled_p99_ms` leaves out so much after the start of each fault, or else of the last of the `steps`.
    #[serde(with = "humantime_serde")]
    pub settle: Duration,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            deadline: Duration::from_secs(30),
            patience: Duration::from_secs(60),
            clock_tolerance: Duration::from_millis(250),
            held_p99: Duration::from_millis(100),
            settle: Duration::from_secs(5),
        }
    }
}

/// A topic to create. What is absent takes the broker's default.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Topic {
    #[serde(with = "humantime_serde")]
    pub idle: Option<Duration>,
    #[serde(with = "humantime_serde")]
    pub history: Option<Duration>,
    #[serde(with = "humantime_serde")]
    pub backoff: Option<Duration>,
    pub quota_messages_per_second: Option<u64>,
    pub quota_bytes_per_second: Option<u64>,
    pub quota_connections: Option<u64>,
    pub quota_stored_bytes: Option<u64>,
}

/// How thoroughly a run is read back. Every channel that the load touched is inspected and drained.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReadBack {
    /// The share of the channels that were only preloaded for which the same is done.
    pub untouched: f64,
    /// The share of all those whose last messages are also replayed.
    pub replayed: f64,
}

impl Default for ReadBack {
    fn default() -> ReadBack {
        ReadBack { untouched: 1.0, replayed: 1.0 }
    }
}

impl Scenario {
    /// The founders, and all that are to join them.
    pub fn all_nodes(&self) -> usize {
        let joins = self.faults.iter().filter(|fault| fault.kind == FaultKind::Join);
        self.nodes + joins.map(|join| join.count).sum::<usize>()
    }

    /// What is added to each of the nodes' reads of a file.
    pub fn read_delay(&self) -> Duration {
        self.cold.as_ref().map_or(Duration::ZERO, |cold| cold.read_delay)
    }

    /// What rates are multiplied by, so far into the measured time. The warm-up has the first step's.
    pub fn rate_factor(&self, elapsed: Duration) -> f64 {
        let step = elapsed.div_duration_f64(self.measure) * self.steps.len() as f64;
        self.steps.get(step as usize).or(self.steps.last()).copied().unwrap_or(1.0)
    }
}
