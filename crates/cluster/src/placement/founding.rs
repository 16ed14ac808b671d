//! Where the shards of a new cluster begin. Whoever founds or restores it works this out once, and the description keeps it.

use runnel_proto::NodeId;

use super::leaders::{MAX_CHANGES, Order};
use super::nodes::{Node, Nodes, Row};
use super::peers::Peers;
use super::types::{REPLICAS, Role, Site};

/// A new node has at most so many peers, which leaves room for those that moves bring.
const MOST_PEERS: usize = 6;

/// The nodes of each data shard: the first is the preferred leader, and the second takes over from it.
/// Every founder takes part, whatever its role.
pub fn found(sites: &[Site], shards: u32) -> Vec<Vec<NodeId>> {
    let nodes = founders(sites);
    let shards = shards as usize;
    let is_free = nodes.zones == nodes.count() || nodes.zones == 1;
    let rows = if is_free { ring(&nodes, shards) } else { across_zones(&nodes, shards) };
    rows.iter().map(|row| nodes.ids(row)).collect()
}

pub fn founders(sites: &[Site]) -> Nodes {
    let mut open: Vec<Site> = sites.iter().map(|site| Site { role: Role::Open, ..site.clone() }).collect();
    open.sort_by_key(|site| site.node);
    Nodes::new(&open, [])
}

/// A shard's replicas are neighbours on the ring of nodes, so a node has four peers.
fn ring(nodes: &Nodes, shards: usize) -> Vec<Row> {
    let row = |shard: usize| {
        let mut row: Row = (0..nodes.replicas()).map(|step| (shard + step) % nodes.count()).collect();
        // The second node takes over from a failed leader, so let the neighbours share that.
        if !row.is_empty() && (shard / nodes.count()) % 2 == 1 {
            row[1..].reverse();
        }
        row
    };
    (0..shards).map(row).collect()
}

/// Writes each node's share of the replicas on a tape, zone after zone, and cuts the tape into three
/// lanes that lie side by side. A zone that is no longer than a lane never lies beside itself, and a
/// node lies beside about two others in each lane.
fn across_zones(nodes: &Nodes, shards: usize) -> Vec<Row> {
    let most_in_zone = shards * (1 + nodes.allowed_clashes());
    let (mut share, mut in_zone) = (vec![0; nodes.count()], vec![0; nodes.count()]);
    let mut left = shards * nodes.replicas();
    for node in (0..shards).flat_map(|_| nodes.all()) {
        if left > 0 && in_zone[nodes.zone[node]] < most_in_zone {
            share[node] += 1;
            in_zone[nodes.zone[node]] += 1;
            left -= 1;
        }
    }
    let mut by_zone: Vec<Node> = nodes.all().collect();
    by_zone.sort_by_key(|&node| nodes.zone[node]);
    let tape: Vec<Node> = by_zone.iter().flat_map(|&node| std::iter::repeat_n(node, share[node])).collect();
    // Zones of two nodes have no two directions, and lanes that are not zones could come to lie beside their own zone.
    let may_scatter = nodes.zones == REPLICAS
        && by_zone.chunk_by(|&a, &b| nodes.zone[a] == nodes.zone[b]).all(|zone| zone.len() > 2);
    let widest = if may_scatter { (shards * REPLICAS).div_ceil(2 * nodes.count()) } else { 0 };
    let has_few_peers = |rows: &Vec<Row>| {
        let peers = Peers::new(nodes.count(), rows.iter().map(|row| (&row[..], 1)));
        nodes.all().all(|node| peers.of(node).len() <= MOST_PEERS)
    };
    let rows_at = |shift: usize| cut(&tape, shards, shift);
    let mut rows = (1..=widest).rev().map(rows_at).find(has_few_peers).unwrap_or_else(|| rows_at(0));
    let weights = vec![1; shards];
    while !Order::new(nodes, &mut rows, &weights, |_| true).plan(MAX_CHANGES).is_empty() {}
    rows
}

/// Cuts the tape into rows. Every other row takes its nodes from the last two lanes so many of those rows further
/// along, in opposite directions. That gives a node more peers, among which its shards spread when it is dead or slow.
fn cut(tape: &[Node], shards: usize, shift: usize) -> Vec<Row> {
    let (lanes, shifted) = (tape.len() / shards.max(1), shards.div_ceil(2));
    let node = |shard: usize, lane: usize| {
        let further = shard / 2 + [0, shift, shifted - shift][lane];
        tape[lane * shards + if shard.is_multiple_of(2) { 2 * (further % shifted) } else { shard }]
    };
    (0..shards).map(|shard| (0..lanes).map(|place| node(shard, (shard + place) % lanes)).collect()).collect()
}
