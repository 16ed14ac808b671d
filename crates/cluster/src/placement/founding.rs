//! Where the shards of a new cluster begin. Every founder works this out for itself and all must agree,
//! so a change here is a change of format.

use runnel_proto::NodeId;

use super::leaders::{MAX_CHANGES, Order};
use super::nodes::{Node, Nodes, Row};
use super::types::{Role, Site};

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
    let row = |shard: usize| {
        (0..nodes.replicas()).map(|lane| tape[(shard + lane) % nodes.replicas() * shards + shard]).collect()
    };
    let mut rows: Vec<Row> = (0..shards).map(row).collect();
    let weights = vec![1; shards];
    while !Order::new(nodes, &mut rows, &weights, |_| true).plan(MAX_CHANGES).is_empty() {}
    rows
}
