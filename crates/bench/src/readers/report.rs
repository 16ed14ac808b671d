//! What a run of readers has found.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::case::Case;
use crate::measure::Waits;

#[derive(Debug, Serialize)]
pub struct Report {
    pub case: Case,
    pub protocol: &'static str,
    pub readers: usize,
    pub stalled: usize,
    /// Until every reader had had its first event.
    pub opening_s: f64,
    pub measured_s: f64,
    pub posts_per_s: f64,
    pub events_per_s: f64,
    /// From a POST's schedule to its event, for `all` and for each class.
    pub waits: Vec<Latency>,
    /// Of `/healthz` on the readers' node, with a new connection each time.
    pub probes: Latency,
    pub generator_lag: Latency,
    /// The first is the readers'. The others take the POSTs.
    pub nodes: Vec<Node>,
    /// What the readers' node grew by when they had connected.
    pub idle_bytes_per_reader: u64,
    /// The same up to its peak, with the broker's own growth under the load.
    pub peak_bytes_per_reader: u64,
    /// The most that waited in that node for callers to read it.
    pub peak_unwritten_bytes: u64,
    /// The readers that it no longer had at the end.
    pub cut: usize,
    pub generator_cores: f64,
    pub violations: u64,
    pub examples: BTreeMap<String, u64>,
}

#[derive(Debug, Serialize)]
pub struct Latency {
    pub name: &'static str,
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

/// Resident memory before the readers, with them, and at most under the load.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Node {
    pub empty_bytes: u64,
    pub idle_bytes: u64,
    pub peak_bytes: u64,
    pub cores: f64,
}

impl Latency {
    pub fn of(name: &'static str, waits: &Waits) -> Latency {
        let [p50_ms, p99_ms, max_ms] = [0.5, 0.99, 1.0].map(|part| waits.quantile_ms(part).unwrap_or(0.0));
        Latency { name, count: waits.count(), p50_ms, p99_ms, max_ms }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (kib, mib) = (|bytes: u64| bytes as f64 / 1024.0, |bytes: u64| bytes as f64 / 1_048_576.0);
        writeln!(
            f,
            "{} readers on node 1 over {}, opened in {:.1} s",
            self.readers, self.protocol, self.opening_s
        )?;
        writeln!(
            f,
            "{:.0} POSTs and {:.0} events a second for {:.0} s\n",
            self.posts_per_s, self.events_per_s, self.measured_s
        )?;
        writeln!(f, "{:<14}{:>10}{:>10}{:>10}{:>10}", "", "count", "p50 ms", "p99 ms", "max ms")?;
        for Latency { name, count, p50_ms, p99_ms, max_ms } in
            self.waits.iter().chain([&self.probes, &self.generator_lag])
        {
            writeln!(f, "{name:<14}{count:>10}{p50_ms:>10.1}{p99_ms:>10.1}{max_ms:>10.1}")?;
        }
        writeln!(f, "\n{:<14}{:>10}{:>10}{:>10}{:>10}", "", "empty MiB", "idle MiB", "peak MiB", "cores")?;
        for (number, node) in (1..).zip(&self.nodes) {
            let [empty, idle, peak] = [node.empty_bytes, node.idle_bytes, node.peak_bytes].map(mib);
            writeln!(f, "node {number:<9}{empty:>10.0}{idle:>10.0}{peak:>10.0}{:>10.2}", node.cores)?;
        }
        writeln!(f, "{:<44}{:>10.2}\n", "generator", self.generator_cores)?;
        let (idle, peak) = (kib(self.idle_bytes_per_reader), kib(self.peak_bytes_per_reader));
        writeln!(f, "Memory per reader: {idle:.1} KiB idle, {peak:.1} KiB at the peak")?;
        let (stalled, unwritten, cut) = (self.stalled, mib(self.peak_unwritten_bytes), self.cut);
        writeln!(
            f,
            "{stalled} stopped reading, {unwritten:.1} MiB at most waited to be written, {cut} were cut"
        )?;
        self.examples.iter().try_for_each(|(what, count)| writeln!(f, "{count} times: {what}"))?;
        write!(f, "{} violations", self.violations)
    }
}
