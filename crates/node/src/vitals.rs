//! How a node is, for other threads of its process. They can ask even when it has no room for a connection, and
//! however many do, the engine describes itself at most once in each round of housekeeping.

use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use runnel_engine::Node;
use runnel_proto::wire::{Cluster, NodeStatus};
use runnel_shard::context::{Ledger, Shared};

use crate::Sockets;

/// What a node is busy with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// It is looking for its cluster, or replaying its log. It has no status yet.
    #[default]
    Starting,
    /// Its engine runs.
    Running,
    /// It is handing its shards over.
    Stopping,
}

/// What a node's workers have done with their time since it started.
#[derive(Clone, Debug, Default)]
pub struct WorkerTimes {
    /// The time that each has spent in its steps. Workers that have been removed keep their places.
    pub busy: Vec<Duration>,
    /// The time for which several have been paused together.
    pub paused: Duration,
}

/// When and why a node's last engine has ended. The disk's threads may still be at work.
#[derive(Clone, Debug)]
pub struct End {
    /// When it ended.
    pub at: Instant,
    /// What has failed, unless the node was asked to stop.
    pub failure: Option<String>,
}

/// Shared between a node and whoever watches it.
#[derive(Debug, Default)]
pub struct Vitals(Mutex<Signs>, Arc<Sockets>, OnceLock<Drain>, Mutex<Option<u64>>, Mutex<Shared<Ledger>>);

struct Drain(Box<dyn Fn() -> bool + Send + Sync>);

impl fmt::Debug for Drain {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Drain")
    }
}

#[derive(Debug, Default)]
struct Signs {
    phase: Phase,
    turned_at: Option<Instant>,
    is_wanted: bool,
    is_probe_wanted: bool,
    status: Option<(Instant, Arc<NodeStatus>)>,
    cluster: Arc<Cluster>,
    worker_times: WorkerTimes,
    end: Option<End>,
}

impl Vitals {
    /// What it is busy with.
    pub fn phase(&self) -> Phase {
        self.0.lock().phase
    }

    /// Present once the node has nothing left to do but to wait for its disk's threads.
    pub fn end(&self) -> Option<End> {
        self.0.lock().end.clone()
    }

    pub(crate) fn set_end(&self, failure: Option<String>) {
        self.0.lock().end = Some(End { at: Instant::now(), failure });
    }

    /// How long the engine has shown no sign of life. It gives about four a second, and none is due while it starts.
    pub fn silence(&self) -> Duration {
        self.0.lock().turned_at.map_or(Duration::ZERO, |at| at.elapsed())
    }

    /// The status, if it has been taken since then. If not, it soon will be: ask again.
    pub fn status_since(&self, since: Instant) -> Option<Arc<NodeStatus>> {
        let mut signs = self.0.lock();
        let status = signs.status.clone().filter(|(at, _)| *at >= since);
        signs.is_wanted |= status.is_none();
        status.map(|(_, status)| status)
    }

    /// The cluster's description, as of the last status.
    pub fn cluster(&self) -> Arc<Cluster> {
        self.0.lock().cluster.clone()
    }

    /// As of the last sign of life.
    pub fn worker_times(&self) -> WorkerTimes {
        self.0.lock().worker_times.clone()
    }

    /// The id of its cluster, once the node has been given it or has found it.
    pub fn cluster_id(&self) -> Option<u64> {
        *self.3.lock()
    }

    pub(crate) fn set_cluster_id(&self, id: Option<u64>) {
        *self.3.lock() = id;
    }

    /// Has the node's idle shards show that they still work. A later status has the result.
    pub fn probe_shards(&self) {
        self.0.lock().is_probe_wanted = true;
    }

    /// What subjects use of it, for the quotas that the HTTP server keeps.
    pub fn ledger(&self) -> Shared<Ledger> {
        self.4.lock().clone()
    }

    pub(crate) fn set_ledger(&self, ledger: Shared<Ledger>) {
        *self.4.lock() = ledger;
    }

    /// What its open files are used for.
    pub fn sockets(&self) -> Arc<Sockets> {
        self.1.clone()
    }

    /// A node that is told to stop, and without which some shard cannot serve, first calls `drain` after each turn until
    /// that gives true. It must not block. Only the first one that is set counts.
    pub fn set_drain(&self, drain: impl Fn() -> bool + Send + Sync + 'static) {
        let _ = self.2.set(Drain(Box::new(drain)));
    }

    pub fn drain(&self) -> bool {
        self.2.get().is_none_or(|drain| drain.0())
    }

    pub(crate) fn start(&self) {
        *self.0.lock() = Signs::default();
    }

    pub(crate) fn heartbeat(
        &self,
        now: Instant,
        is_stopping: bool,
        worker_times: WorkerTimes,
        broker: &mut Node,
    ) {
        let mut signs = self.0.lock();
        signs.phase = if is_stopping { Phase::Stopping } else { Phase::Running };
        signs.turned_at = Some(now);
        signs.worker_times = worker_times;
        if std::mem::take(&mut signs.is_probe_wanted) {
            broker.probe_shards();
        }
        if std::mem::take(&mut signs.is_wanted) {
            signs.status = Some((now, Arc::new(broker.status())));
            if signs.cluster.version != broker.cluster().version {
                signs.cluster = Arc::new(broker.cluster().clone());
            }
        }
    }
}
