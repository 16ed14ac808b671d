//! The bytes that a message sends between zones, from the nodes' counts at their sockets.

use std::fmt;

use serde::Serialize;

use super::Measurements;

#[derive(Debug, Serialize)]
pub struct ZoneBytes {
    /// Agents have no zones, so this takes them to be spread evenly over those of the nodes.
    total: f64,
    between_nodes: f64,
    from_clients: f64,
    to_clients: f64,
}

impl ZoneBytes {
    /// `None` without zones, or if the nodes do not count their bytes.
    pub fn new(run: &Measurements) -> Option<ZoneBytes> {
        let delivered: u64 = run.tally.seconds.iter().map(|second| second.delivered).sum();
        let per_msg = |counter| Some(*run.counters.change.get(counter)? as f64 / delivered as f64);
        let between_nodes = per_msg("bytes_to_other_zones").filter(|_| run.zones > 1 && delivered > 0)?;
        let (from_clients, to_clients) = (per_msg("bytes_from_clients")?, per_msg("bytes_to_clients")?);
        let total = between_nodes + (from_clients + to_clients) * (1.0 - 1.0 / f64::from(run.zones));
        Some(ZoneBytes { total, between_nodes, from_clients, to_clients })
    }
}

impl fmt::Display for ZoneBytes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let ZoneBytes { total, between_nodes, from_clients, to_clients } = self;
        write!(
            f,
            "{total:.0} B a message: {between_nodes:.0} between nodes, and a share of {from_clients:.0} from clients and {to_clients:.0} to them"
        )
    }
}
