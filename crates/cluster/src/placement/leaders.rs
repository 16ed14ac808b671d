//! The order of each shard's nodes. Leaders carry even weights, and so do their successors when a node or a zone is lost.
//!
//! A closed node keeps its places, so that a restart changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use super::nodes::{Node, Nodes, Row};
use super::scales::Scales;

/// An answer stops growing at this many changes, since each new leader makes its clients look for it.
pub const MAX_CHANGES: usize = 32;
/// Successors are reordered for a zone's loss only where that would leave a node with over this percentage of the mean.
const TOLERATED_PERCENT: u64 = 105;

/// The shards whose nodes are to be ordered.
pub struct Order<'a> {
    nodes: &'a Nodes,
    rows: &'a mut [Row],
    weights: &'a [u64],
    /// The rows that may change.
    idle: Vec<usize>,
}

impl<'a> Order<'a> {
    pub fn new(
        nodes: &'a Nodes,
        rows: &'a mut [Row],
        weights: &'a [u64],
        is_idle: impl Fn(usize) -> bool,
    ) -> Order<'a> {
        let idle = (0..rows.len()).filter(|&shard| is_idle(shard) && rows[shard].len() > 1).collect();
        Order { nodes, rows, weights, idle }
    }

    /// Reorders some rows, and says which. It begins no further chain of handovers once it has `handovers` of them.
    pub fn plan(&mut self, handovers: usize) -> Vec<usize> {
        let mut changed = self.demote();
        if changed.is_empty() {
            changed = self.even_out_leaders(handovers);
        }
        if changed.is_empty() {
            changed = self.spread_successors();
        }
        if changed.is_empty() {
            changed = self.even_out_heirs_of_zones();
        }
        changed
    }

    /// The weight that each node leads.
    pub fn loads(&self) -> Vec<u64> {
        let mut loads = vec![0; self.nodes.count()];
        for (row, weight) in self.rows.iter().zip(self.weights).filter(|(row, _)| !row.is_empty()) {
            loads[row[0]] += weight;
        }
        loads
    }

    /// Puts a leaving node that can't be replaced behind the open ones.
    fn demote(&mut self) -> Vec<usize> {
        let demoted = |&shard: &usize| {
            let row = &mut self.rows[shard];
            let Some(leaving) = row.iter().position(|&node| self.nodes.is_leaving(node)) else {
                return false;
            };
            let open = (leaving..row.len()).find(|&at| self.nodes.is_open(row[at]));
            open.inspect(|&open| row[leaving..=open].rotate_right(1)).is_some()
        };
        self.idle.iter().copied().filter(demoted).take(MAX_CHANGES).collect()
    }

    pub fn even_out_leaders(&mut self, handovers: usize) -> Vec<usize> {
        let (loads, nodes) = (self.loads(), self.nodes);
        let takers = nodes.all().map(|node| nodes.is_open(node) && !nodes.is_strained[node]).collect();
        Scales::new(nodes, self.rows, self.weights, &self.idle, 0, loads, takers).even_out(0, handovers)
    }

    /// What the other nodes would lead without a zone, for each zone that has several nodes and can be done without.
    fn zone_losses(&self) -> BTreeMap<usize, ZoneLoss> {
        let nodes = self.nodes;
        let mut seen = BTreeSet::new();
        let staying = || nodes.all().filter(|&node| !nodes.is_leaving(node));
        let zones: BTreeSet<usize> = staying()
            .map(|node| nodes.zone[node])
            .filter(|&zone| nodes.zones > 2 && !seen.insert(zone))
            .collect();
        let loss = |zone: usize| {
            let mut loads = vec![0; nodes.count()];
            for (row, weight) in self.rows.iter().zip(self.weights) {
                if let Some(&leader) = row.iter().find(|&&node| nodes.zone[node] != zone) {
                    loads[leader] += weight;
                }
            }
            let survivors = staying().filter(|&node| nodes.zone[node] != zone).count() as u64;
            let tolerated = loads.iter().sum::<u64>() * TOLERATED_PERCENT / (100 * survivors);
            (zone, ZoneLoss { loads, tolerated })
        };
        zones.into_iter().map(loss).collect()
    }

    /// Swaps a shard's followers if that shares its leader's shards out more evenly, and makes the loss of its zone no worse.
    fn spread_successors(&mut self) -> Vec<usize> {
        let (nodes, mut losses) = (self.nodes, self.zone_losses());
        let mut inherits: BTreeMap<(Node, Node), u64> = BTreeMap::new();
        for (row, weight) in self.rows.iter().zip(self.weights).filter(|(row, _)| row.len() > 1) {
            *inherits.entry((row[0], row[1])).or_default() += weight;
        }
        let swapped = |&shard: &usize| {
            let ([leader, successor, other], weight) = (&self.rows[shard][..], self.weights[shard]) else {
                return false;
            };
            let (leader, successor, other) = (*leader, *successor, *other);
            let (more, fewer) =
                (inherits[&(leader, successor)], inherits.get(&(leader, other)).copied().unwrap_or(0));
            if more <= fewer + weight || !nodes.is_open(successor) || !nodes.is_open(other) {
                return false;
            }
            if let Some(ZoneLoss { loads, tolerated }) = losses.get_mut(&nodes.zone[leader])
                && nodes.clashes(&self.rows[shard]) == 0
                && !nodes.is_leaving(leader)
            {
                if loads[other] + weight > loads[successor].max(*tolerated) {
                    return false;
                }
                loads[successor] -= weight;
                loads[other] += weight;
            }
            inherits.extend([((leader, successor), more - weight), ((leader, other), fewer + weight)]);
            self.rows[shard].swap(1, 2);
            true
        };
        self.idle.iter().copied().filter(swapped).take(MAX_CHANGES).collect()
    }

    /// Swaps followers so that the loss of a whole zone would leave the other nodes evenly loaded.
    fn even_out_heirs_of_zones(&mut self) -> Vec<usize> {
        let nodes = self.nodes;
        for (zone, ZoneLoss { loads, tolerated }) in self.zone_losses() {
            let is_inherited = |&shard: &usize| {
                let row = &self.rows[shard];
                nodes.zone[row[0]] == zone && !nodes.is_leaving(row[0]) && nodes.clashes(row) == 0
            };
            let inherited: Vec<usize> = self.idle.iter().copied().filter(is_inherited).collect();
            let takers = nodes.all().map(|node| nodes.is_open(node) && nodes.zone[node] != zone).collect();
            let changed = Scales::new(nodes, self.rows, self.weights, &inherited, 1, loads, takers)
                .even_out(tolerated, MAX_CHANGES);
            if !changed.is_empty() {
                return changed;
            }
        }
        Vec::new()
    }
}

struct ZoneLoss {
    loads: Vec<u64>,
    tolerated: u64,
}
