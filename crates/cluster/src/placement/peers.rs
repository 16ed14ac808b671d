//! Who replicates with whom, and what that costs.
//!
//! A count of peers would not show progress until the last shard that two nodes share had moved. So a
//! node ranks its peers by the shards that it shares with them, and pays for each shard by its peer's
//! rank. Every shard that moves from a rare peer to a common one lowers the cost.

use super::nodes::Node;

/// A node with more peers than this is crowded, and replicas are moved for that reason alone.
pub const MAX_PEERS: usize = 8;
/// The price of a shard that is shared with a node's first, second... peer. It rises before the limit, so
/// that there is room left for the next change.
const PRICES: [i64; MAX_PEERS] = [0, 0, 0, 0, 1, 2, 4, 8];
/// The price at the first rank beyond those, and its rise with each further rank.
pub const CROWDED_PRICE: i64 = 32;
const CROWDED_RISE: i64 = 8;

fn price(rank: usize) -> i64 {
    PRICES.get(rank).copied().unwrap_or_else(|| CROWDED_PRICE + CROWDED_RISE * (rank - MAX_PEERS) as i64)
}

/// For each node, its peers and how many shards it shares with each, most first.
pub struct Peers(Vec<Vec<(Node, usize)>>);

impl Peers {
    /// Takes sets of nodes, each with its number of shards.
    pub fn new<'a>(nodes: usize, sets: impl Iterator<Item = (&'a [Node], usize)>) -> Peers {
        let mut all: Vec<Vec<(Node, usize)>> = vec![Vec::new(); nodes];
        for (set, shards) in sets {
            for &node in set {
                for &other in set.iter().filter(|&&other| other != node) {
                    match all[node].iter_mut().find(|(peer, _)| *peer == other) {
                        Some((_, shared)) => *shared += shards,
                        None => all[node].push((other, shards)),
                    }
                }
            }
        }
        all.iter_mut().for_each(|peers| peers.sort_by_key(|&(_, shared)| std::cmp::Reverse(shared)));
        Peers(all)
    }

    pub fn of(&self, node: Node) -> &[(Node, usize)] {
        &self.0[node]
    }

    /// Puts `node` in a shard with `others`, and returns the change in cost.
    pub fn join(&mut self, node: Node, others: &[Node]) -> i64 {
        others.iter().map(|&other| self.raise(node, other) + self.raise(other, node)).sum()
    }

    /// The reverse.
    pub fn part(&mut self, node: Node, others: &[Node]) -> i64 {
        others.iter().map(|&other| self.lower(node, other) + self.lower(other, node)).sum()
    }

    fn raise(&mut self, node: Node, other: Node) -> i64 {
        let peers = &mut self.0[node];
        let at = peers.iter().position(|&(peer, _)| peer == other).unwrap_or_else(|| {
            peers.push((other, 0));
            peers.len() - 1
        });
        let rank = peers.partition_point(|&(_, shared)| shared > peers[at].1);
        peers.swap(at, rank);
        peers[rank].1 += 1;
        price(rank)
    }

    fn lower(&mut self, node: Node, other: Node) -> i64 {
        let peers = &mut self.0[node];
        let at = peers.iter().position(|&(peer, _)| peer == other).expect("they share a shard");
        let rank = peers.partition_point(|&(_, shared)| shared >= peers[at].1) - 1;
        peers.swap(at, rank);
        peers[rank].1 -= 1;
        peers.pop_if(|(_, shared)| *shared == 0);
        -price(rank)
    }
}
