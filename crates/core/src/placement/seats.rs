//! The control group's seats: spread over the zones, and changed one at a time and only for a reason.

use runnel_proto::NodeId;

use super::founding::founders;
use super::nodes::{Node, Nodes, Row, without};
use super::{REPLICAS, Site};

/// A cluster of this many nodes has [`MANY_SEATS`], and keeps them with one fewer. Any smaller one
/// would have too few other nodes to be witnesses while most seats are down.
const MANY_NODES: usize = 9;
const MANY_SEATS: usize = 5;

/// The seats of a new cluster. Neighbours share shards, so the seats are set apart where there is room:
/// then the loss of the control group's majority need not be that of a shard's too.
pub fn found_control(sites: &[Site]) -> Vec<NodeId> {
    let nodes = founders(sites);
    let mut seats = Row::new();
    let stride = nodes.count() / MANY_SEATS;
    while seats.len() < wanted(&nodes, 0) {
        let from_here = nodes.all().skip(seats.len() * stride).chain(nodes.all());
        seats.extend(candidate(&nodes, &seats, from_here));
    }
    nodes.ids(&seats)
}

/// The seats after the next change, if one is due: a node is replaced, added, or dropped when the
/// cluster has become too small for five seats. Ask only when the last change is complete.
pub fn next_control(sites: &[Site], seats: &[NodeId]) -> Option<Vec<NodeId>> {
    let nodes = Nodes::new(sites, seats);
    let seats = nodes.row(seats);
    let wanted = wanted(&nodes, seats.len());
    let replace =
        |from: Node, to: Node| seats.iter().map(|&seat| if seat == from { to } else { seat }).collect();
    let leaving = seats.iter().copied().find(|&seat| nodes.is_leaving(seat));
    let most_crowded = || {
        let open = seats.iter().copied().filter(|&seat| nodes.is_open(seat));
        open.max_by_key(|&seat| in_zone(&nodes, &seats, seat))
    };
    let taker = candidate(&nodes, &seats, nodes.open());

    let next: Row = if seats.len() > wanted.max(REPLICAS) {
        // To drop a node that answers while another is silent could cost the majority.
        let all_answer = seats.iter().all(|&seat| nodes.is_open(seat));
        without(&seats, Some(leaving.or_else(|| most_crowded().filter(|_| all_answer))?))
    } else if let Some(to) = taker.filter(|_| seats.len() < REPLICAS) {
        seats.iter().copied().chain([to]).collect()
    } else if let Some(from) = leaving {
        match (taker, seats.iter().position(|&seat| nodes.is_open(seat))) {
            (Some(to), _) => replace(from, to),
            (None, Some(open)) if from == seats[0] => {
                let mut seats = seats.clone();
                seats[..=open].rotate_right(1);
                seats
            }
            (None, _) => return None,
        }
    } else if seats.len() < wanted {
        seats.iter().copied().chain([taker?]).collect()
    } else {
        let (from, to) = (most_crowded()?, taker?);
        (in_zone(&nodes, &seats, from) > in_zone(&nodes, &seats, to) + 1).then(|| replace(from, to))?
    };
    Some(nodes.ids(&next))
}

fn wanted(nodes: &Nodes, seats: usize) -> usize {
    let needed = MANY_NODES - usize::from(seats > REPLICAS);
    // Five seats over three zones survive the loss of any only as two, two and one.
    let mut in_zone = vec![0; nodes.count()];
    nodes.all().filter(|&node| !nodes.is_leaving(node)).for_each(|node| in_zone[nodes.zone[node]] += 1);
    let spread: usize = in_zone.iter().map(|&count| count.min(MANY_SEATS / 2)).sum();
    let can_spread = nodes.zones < REPLICAS || spread >= MANY_SEATS;
    if nodes.staying >= needed && can_spread { MANY_SEATS } else { nodes.replicas() }
}

/// How many seats that stay are in the zone of `node`.
fn in_zone(nodes: &Nodes, seats: &[Node], node: Node) -> usize {
    seats.iter().filter(|&&seat| nodes.zone[seat] == nodes.zone[node] && !nodes.is_leaving(seat)).count()
}

/// The first node without a seat in the zones with the fewest.
fn candidate(nodes: &Nodes, seats: &[Node], among: impl Iterator<Item = Node>) -> Option<Node> {
    among.filter(|node| !seats.contains(node)).min_by_key(|&node| in_zone(nodes, seats, node))
}
