//! What the cold clients saw, and the figures that follow from it.

use std::fmt::{self, Formatter};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::faults::Record;
use crate::measure::Waits;
use crate::scenario::FaultKind;

/// Bytes are those of bodies.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seen {
    pub(super) stored_bytes: u64,
    pub(super) replays: Waits,
    pub(super) replays_failed: u64,
    pub(super) replayed_bytes: u64,
    /// From the start of the measured time to its end, or to that of the last replay if that is later.
    pub(super) replay_time: Duration,
    pub(super) drained: u64,
    pub(super) drains_failed: u64,
    pub(super) drain_time: Duration,
    pub(super) read_back: u64,
    pub violations: Vec<String>,
}

impl Seen {
    /// Adds what another thread saw.
    pub(super) fn plus(mut self, other: Seen) -> Seen {
        self.stored_bytes += other.stored_bytes;
        self.replays.add(&other.replays);
        self.replays_failed += other.replays_failed;
        self.replayed_bytes += other.replayed_bytes;
        self.replay_time = self.replay_time.max(other.replay_time);
        self.drained += other.drained;
        self.drains_failed += other.drains_failed;
        self.drain_time = self.drain_time.max(other.drain_time);
        self.read_back += other.read_back;
        self.violations.extend(other.violations);
        self
    }
}

/// Part of every run's report. `None` means that the run had no such event.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    cold_bytes: Option<u64>,
    cold_read_back: Option<u64>,
    replay_p50_ms: Option<f64>,
    replay_p99_ms: Option<f64>,
    replay_max_ms: Option<f64>,
    replay_bytes_per_s: Option<f64>,
    replays_failed: Option<u64>,
    drain_per_s: Option<f64>,
    drained_messages: Option<u64>,
    drains_failed: Option<u64>,
    rebuild_bytes_per_s: Option<f64>,
}

impl Report {
    pub fn new(seen: Option<&Seen>, faults: &[Record]) -> Report {
        let Some(seen) = seen else { return Report::default() };
        let rate = |count: u64, time: Duration| (!time.is_zero()).then(|| count as f64 / time.as_secs_f64());
        let replay_bytes_per_s = rate(seen.replayed_bytes, seen.replay_time);
        let drain_per_s = rate(seen.drained, seen.drain_time);
        let wipe = faults.iter().find(|fault| fault.kind == FaultKind::Wipe);
        Report {
            cold_bytes: Some(seen.stored_bytes),
            cold_read_back: Some(seen.read_back),
            replay_p50_ms: seen.replays.quantile_ms(0.5),
            replay_p99_ms: seen.replays.quantile_ms(0.99),
            replay_max_ms: seen.replays.quantile_ms(1.0),
            replay_bytes_per_s,
            replays_failed: replay_bytes_per_s.and(Some(seen.replays_failed)),
            drain_per_s,
            drained_messages: drain_per_s.and(Some(seen.drained)),
            drains_failed: drain_per_s.and(Some(seen.drains_failed)),
            rebuild_bytes_per_s: wipe.and_then(|it| rate(seen.stored_bytes, it.recovered?.since(it.began))),
        }
    }
}

/// Rows of the run's summary.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        use crate::report::summary::{count, row, times};
        if let (Some(rate), Some(failed)) = (self.replay_bytes_per_s, self.replays_failed) {
            row(f, "cold replays", format!("{:.1} MB/s; {failed} failed", rate / 1e6))?;
        }
        let replays =
            [("p50", self.replay_p50_ms), ("p99", self.replay_p99_ms), ("longest", self.replay_max_ms)];
        times(f, "up to 1 MB", &replays)?;
        if let (Some(rate), Some(failed)) = (self.drain_per_s, self.drains_failed) {
            row(f, "cold drain", format!("{} messages/s; {failed} conversations failed", count(rate)))?;
        }
        if let (Some(rate), Some(bytes)) = (self.rebuild_bytes_per_s, self.cold_bytes) {
            row(f, "rebuild", format!("{:.1} MB/s, of {:.0} MB", rate / 1e6, bytes as f64 / 1e6))?;
        }
        Ok(())
    }
}
