//! Evens out the weight of the shards in which each node has a certain place, such as the leader's.
//!
//! A chain of changes lowers one node's load, and raises no other's to within a margin of what that was. So the loads,
//! sorted from the highest, fall with every chain, and no order comes twice.

use std::collections::VecDeque;

use super::nodes::{Node, Nodes, Row};

/// A shard is not worth moving if all of its node's shards, were they as light, would make up less than one such part of the load.
const NEGLIGIBLE_PARTS: u64 = 10;

pub struct Scales<'a> {
    nodes: &'a Nodes,
    rows: &'a mut [Row],
    weights: &'a [u64],
    /// The index in a row of the node that bears the shard's weight. Any node behind it can take its place.
    place: usize,
    loads: Vec<u64>,
    /// For each node, the shards that it bears and may give away.
    borne: Vec<Vec<usize>>,
    /// Whether each node may be given a shard.
    takers: Vec<bool>,
    /// Half of a typical shard. Equal shards are evened out to within one, and the halves of a lone split stay apart.
    margin: u64,
}

/// How a search has reached a node.
#[derive(Clone, Copy)]
struct Arrival {
    /// The shard that the node would be given, unless the chain begins with it.
    shard: Option<usize>,
    /// The weight that the chain takes from its first node.
    relief: u64,
}

impl<'a> Scales<'a> {
    /// Only the rows in `movable` change.
    pub fn new(
        nodes: &'a Nodes,
        rows: &'a mut [Row],
        weights: &'a [u64],
        movable: &[usize],
        place: usize,
        loads: Vec<u64>,
        takers: Vec<bool>,
    ) -> Scales<'a> {
        let mut borne = vec![Vec::new(); nodes.count()];
        for &shard in movable {
            borne[rows[shard][place]].push(shard);
        }
        let mut sorted = weights.to_vec();
        sorted.sort_unstable();
        let margin = sorted.get(sorted.len() / 2).map_or(0, |median| median / 2);
        Scales { nodes, rows, weights, place, loads, borne, takers, margin }
    }

    /// Relieves the nodes that bear more than `tolerated` until it has made `enough` changes, and says which rows changed.
    pub fn even_out(mut self, tolerated: u64, enough: usize) -> Vec<usize> {
        let mut changed = Vec::new();
        while changed.len() < enough
            && let Some(chain) = self.best_chain(tolerated)
        {
            for (shard, to) in chain {
                let (row, weight) = (&mut self.rows[shard][self.place..], self.weights[shard]);
                self.borne[row[0]].retain(|&other| other != shard);
                self.loads[row[0]] -= weight;
                self.loads[to] += weight;
                let at = row.iter().position(|&node| node == to).expect("it is a follower");
                row[..=at].rotate_right(1);
                changed.push(shard);
            }
        }
        changed
    }

    /// Shards and their new bearers, which relieve one of the most loaded nodes that can be relieved.
    fn best_chain(&self, tolerated: u64) -> Option<Vec<(usize, Node)>> {
        let least = self.nodes.all().filter(|&node| self.takers[node]).map(|node| self.loads[node]).min()?;
        let floor = tolerated.max(least + self.weights.iter().min()? + self.margin);
        let mut levels: Vec<u64> =
            self.nodes.open().map(|node| self.loads[node]).filter(|&load| load > floor).collect();
        levels.sort_unstable();
        levels.dedup();
        levels.into_iter().rev().find_map(|level| self.chain_from(level))
    }

    /// Searches breadth first from the nodes whose load is `level`.
    fn chain_from(&self, level: u64) -> Option<Vec<(usize, Node)>> {
        let is_clearly_lower = |load: u64| load + self.margin < level;
        let mut queue: VecDeque<Node> = self.nodes.open().filter(|&node| self.loads[node] == level).collect();
        let mut arrivals: Vec<Option<Arrival>> = vec![None; self.nodes.count()];
        for &node in &queue {
            arrivals[node] = Some(Arrival { shard: None, relief: 0 });
        }
        // The higher of the loads at the chain's two ends, the load at its last node, and that node.
        let mut end: Option<((u64, u64), Node)> = None;
        while let Some(node) = queue.pop_front() {
            let arrival = arrivals[node].expect("it was reached");
            let received = arrival.shard.map_or(0, |shard| self.weights[shard]);
            let load = self.loads[node] + received;
            let outcome = (load.max(level.saturating_sub(arrival.relief)), load);
            if is_clearly_lower(load) && end.is_none_or(|(best, _)| outcome < best) {
                end = Some((outcome, node));
            }
            let can_give = |&shard: &usize| {
                let weight = self.weights[shard];
                weight * self.borne[node].len() as u64 * NEGLIGIBLE_PARTS >= self.loads[node]
                    && (weight >= received || is_clearly_lower(load - weight))
            };
            let gifts: Vec<usize> = self.borne[node].iter().copied().filter(can_give).collect();
            let followers = |shard: usize| &self.rows[shard][self.place + 1..];
            for &follower in gifts.iter().flat_map(|&shard| followers(shard)) {
                if !self.takers[follower] || arrivals[follower].is_some() {
                    continue;
                }
                // The shard that leaves the two most even, or else the lightest, which is the easiest to pass on.
                let rank = |&shard: &usize| {
                    let (weight, raised) = (self.weights[shard], self.loads[follower] + self.weights[shard]);
                    if is_clearly_lower(raised) { (false, raised.max(load - weight)) } else { (true, weight) }
                };
                let shared = gifts.iter().copied().filter(|&shard| followers(shard).contains(&follower));
                let shard = shared.min_by_key(rank).expect("it follows one of them");
                let relief = if arrival.shard.is_some() { arrival.relief } else { self.weights[shard] };
                arrivals[follower] = Some(Arrival { shard: Some(shard), relief });
                queue.push_back(follower);
            }
        }
        let (mut chain, (_, mut node)) = (Vec::new(), end?);
        while let Some(Arrival { shard: Some(shard), .. }) = arrivals[node] {
            chain.push((shard, node));
            node = self.rows[shard][self.place];
        }
        Some(chain)
    }
}
