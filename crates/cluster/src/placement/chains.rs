//! The search for a cheap way to get one replica's worth of load from here to there.
//!
//! A direct move often gives four nodes new peers. In a chain, one node passes a replica to a second,
//! which passes another to a third. The load arrives just the same, and among old acquaintances.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use smallvec::SmallVec;

use super::nodes::{Node, Nodes, Row, without};
use super::peers::Peers;

pub const MAX_HOPS: usize = 4;
/// What a move costs, in the prices of [`Peers`].
pub const MOVE_PRICE: i64 = 16;
/// How many of a chain's possible ends, and of the nodes near them, are tried although they are strangers
/// to the shard. Without the latter a full node could not be reached from another island of nodes.
const STRANGERS: usize = 3;

/// The shards that are on the same nodes, and so are alike to the search.
pub struct Set {
    pub nodes: Row,
    /// Those that are not in motion, the smallest first.
    pub idle: Vec<usize>,
    /// The node that has no room for these shards to catch up, if there is one.
    pub stalled: Option<Node>,
}

/// One shard of a set changes one node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hop {
    pub set: usize,
    pub from: Option<Node>,
    pub to: Node,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Chain {
    /// The change in what peers cost.
    pub cost: i64,
    pub hops: SmallVec<[Hop; MAX_HOPS]>,
}

impl Chain {
    pub fn price(&self) -> i64 {
        self.cost + MOVE_PRICE * self.hops.len() as i64
    }
}

/// The placement as it will be after the moves under way, and the room for more.
pub struct Board<'a> {
    pub nodes: &'a Nodes,
    pub sets: Vec<Set>,
    /// For each node, its sets that are complete and have only open nodes. Others are moved only out of need.
    pub sets_of: Vec<Vec<usize>>,
    pub peers: Peers,
    pub load: Vec<usize>,
    pub room_in: Vec<usize>,
    pub room_out: Vec<usize>,
    pub room: usize,
    /// Each shard's size, and how many more bytes each node can take.
    pub shard_bytes: Vec<u64>,
    pub free_bytes: Vec<u64>,
    /// How many hops have been priced.
    pub work: usize,
}

struct Search<'a> {
    ends: &'a [Node],
    /// The ends that have room, and the nodes around the first of them. Those with few peers come first.
    strangers: Vec<Node>,
    relays: Vec<Node>,
    /// The lowest price at which each node has been reached.
    reached: Vec<i64>,
    queue: BinaryHeap<Reverse<(i64, Node, Chain)>>,
    best: Option<Chain>,
}

impl Board<'_> {
    /// The cheapest chain found that begins with a node leaving a set as in `starts`, and finishes at
    /// one of `ends`, which is sorted. If a single move within the limits would do, it finds something.
    /// If that costs less than `tolerated`, it looks for no longer chain.
    pub fn search(
        &mut self,
        starts: &[(usize, Option<Node>)],
        ends: &[Node],
        effort: usize,
        tolerated: i64,
    ) -> Option<Chain> {
        let mut strangers: Vec<Node> = ends.iter().copied().filter(|&end| self.room_in[end] > 0).collect();
        if strangers.is_empty() {
            return None;
        }
        strangers.sort_by_key(|&end| self.peers.of(end).len());
        let peers = |node: Node| self.peers.of(node).iter().map(|&(peer, _)| peer);
        let mut relays: Vec<Node> = peers(strangers[0]).flat_map(peers).collect();
        relays.sort_unstable_by_key(|&relay| (self.peers.of(relay).len(), relay));
        relays.dedup();
        let reached = vec![i64::MAX; self.nodes.count()];
        let mut search = Search { ends, strangers, relays, reached, queue: BinaryHeap::new(), best: None };
        let enough = self.work + effort;
        for &(set, from) in starts {
            self.extend(&mut search, &Chain::default(), set, from);
            if self.work > enough && search.best.is_some() {
                break;
            }
        }
        if search.best.as_ref().is_some_and(|single| single.cost < tolerated) {
            return search.best;
        }
        while let Some(Reverse((price, node, chain))) = search.queue.pop() {
            if self.work > enough || search.best.as_ref().is_some_and(|best| best.price() <= price) {
                break;
            }
            if price > search.reached[node] {
                continue;
            }
            chain.hops.iter().for_each(|hop| self.shift(hop.set, hop.from, hop.from, Some(hop.to)));
            for at in 0..self.sets_of[node].len() {
                self.extend(&mut search, &chain, self.sets_of[node][at], Some(node));
            }
            chain.hops.iter().rev().for_each(|hop| self.shift(hop.set, hop.from, Some(hop.to), hop.from));
        }
        search.best
    }

    /// Whether a node has room for one of a set's idle shards, after a chain has `taken` some of them.
    pub fn has_room(&self, node: Node, set: usize, taken: usize) -> bool {
        self.sets[set].idle.get(taken).is_some_and(|&shard| self.shard_bytes[shard] <= self.free_bytes[node])
    }

    /// Tells `peers` that the place which `seat` has in a set passes from one node to another.
    pub fn shift(&mut self, set: usize, seat: Option<Node>, from: Option<Node>, to: Option<Node>) {
        let staying = without(&self.sets[set].nodes, seat);
        from.map(|from| self.peers.part(from, &staying));
        to.map(|to| self.peers.join(to, &staying));
    }

    /// Tries the hops by which `from` could leave `set`, after those of `chain`.
    fn extend(&mut self, search: &mut Search, chain: &Chain, set: usize, from: Option<Node>) {
        let taken = chain.hops.iter().filter(|hop| hop.set == set).count();
        if self.sets[set].idle.len() <= taken || from.is_some_and(|from| self.room_out[from] == 0) {
            return;
        }
        let staying = without(&self.sets[set].nodes, from);
        let fits = |&to: &Node| {
            Some(to) != from
                && self.room_in[to] > 0
                && self.has_room(to, set, taken)
                && self.nodes.fits(&staying, to)
                && chain.hops.iter().all(|hop| hop.to != to)
        };
        let known = staying.iter().flat_map(|&node| self.peers.of(node)).map(|&(peer, _)| peer);
        let strangers = search.strangers.iter().copied().filter(fits).take(STRANGERS);
        let relays = search.relays.iter().copied().filter(fits).take(STRANGERS);
        let mut takers: SmallVec<[Node; 32]> = known.filter(fits).chain(strangers).chain(relays).collect();
        takers.sort_unstable();
        takers.dedup();
        self.work += 1 + takers.len();

        let may_go_on = chain.hops.len() + 1 < MAX_HOPS.min(self.room);
        let parted = chain.cost + from.map_or(0, |from| self.peers.part(from, &staying));
        for to in takers {
            let cost = parted + self.peers.join(to, &staying);
            self.peers.part(to, &staying);
            let price = cost + MOVE_PRICE * (chain.hops.len() as i64 + 1);
            let longer =
                || Chain { cost, hops: chain.hops.iter().copied().chain([Hop { set, from, to }]).collect() };
            if search.ends.binary_search(&to).is_ok() {
                if search.best.as_ref().is_none_or(|best| price < best.price()) {
                    search.best = Some(longer());
                }
            } else if may_go_on
                && price + MOVE_PRICE < search.reached[to]
                && chain.hops.iter().all(|hop| hop.from != Some(to))
            {
                search.reached[to] = price + MOVE_PRICE;
                search.queue.push(Reverse((price + MOVE_PRICE, to, longer())));
            }
        }
        from.map(|from| self.peers.join(from, &staying));
    }
}
