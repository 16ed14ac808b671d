//! The control group's seats: spread over the zones, and changed only for a reason.

use runnel_proto::NodeId;

use super::founding::founders;
use super::nodes::{Node, Nodes, Row, without};
use super::types::{REPLICAS, Site};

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

/// The seats after the next change, if one is due: a node is replaced, or seats are added or dropped as the
/// cluster's size says. Ask only when the last change is complete.
///
/// Seats that can bear the loss of any zone stay so while there are three. So they go between three and five
/// in one change, and wait for a silent node if no other would do.
pub fn next_control(sites: &[Site], seats: &[NodeId]) -> Option<Vec<NodeId>> {
    let nodes = Nodes::new(sites, seats);
    let seats = nodes.row(seats);
    let wanted = wanted(&nodes, seats.len());
    let must_spread = nodes.zones >= REPLICAS && !nodes.hangs_on_a_zone(&seats);
    let is_sound = |next: &Row| !must_spread || !nodes.hangs_on_a_zone(next);
    let replace =
        |from: Node, to: Node| seats.iter().map(|&seat| if seat == from { to } else { seat }).collect();
    let leaving = || seats.iter().copied().filter(|&seat| nodes.is_leaving(seat));
    let taker = candidate(&nodes, &seats, nodes.open());
    let with_one_more =
        |seats: Row| Some(seats.iter().copied().chain([candidate(&nodes, &seats, nodes.open())?]).collect());

    let is_too_many = seats.len() > wanted.max(REPLICAS);
    let fewer = (REPLICAS..seats.len()).try_fold(seats.clone(), |seats, _| with_one_fewer(&nodes, &seats));
    let next: Row = if let Some(fewer) = fewer.filter(|fewer| is_too_many && is_sound(fewer)) {
        fewer
    } else if seats.len() < REPLICAS && taker.is_some() {
        with_one_more(seats.clone())?
    } else if let Some(first) = leaving().next() {
        match (taker, seats.iter().position(|&seat| nodes.is_open(seat))) {
            (Some(to), _) => {
                replace(leaving().find(|&from| nodes.zone[from] == nodes.zone[to]).unwrap_or(first), to)
            }
            (None, Some(open)) if first == seats[0] => {
                let mut seats = seats.clone();
                seats[..=open].rotate_right(1);
                seats
            }
            (None, _) => return None,
        }
    } else if seats.len() < wanted {
        (seats.len()..wanted).try_fold(seats.clone(), |seats, _| with_one_more(seats))?
    } else {
        let (from, to) = (most_crowded(&nodes, &seats)?, taker?);
        (in_zone(&nodes, &seats, from) > in_zone(&nodes, &seats, to) + 1).then(|| replace(from, to))?
    };
    is_sound(&next).then(|| nodes.ids(&next))
}

fn with_one_fewer(nodes: &Nodes, seats: &[Node]) -> Option<Row> {
    let leaving = seats.iter().copied().find(|&seat| nodes.is_leaving(seat));
    // To drop a node that answers while another is silent could cost the majority.
    let all_answer = seats.iter().all(|&seat| nodes.is_open(seat));
    Some(without(seats, Some(leaving.or_else(|| most_crowded(nodes, seats).filter(|_| all_answer))?)))
}

fn most_crowded(nodes: &Nodes, seats: &[Node]) -> Option<Node> {
    seats.iter().copied().filter(|&seat| nodes.is_open(seat)).max_by_key(|&seat| in_zone(nodes, seats, seat))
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
