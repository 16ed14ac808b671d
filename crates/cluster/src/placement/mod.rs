//! Which nodes have which shards, and the next steps towards a better placement.
//!
//! Everything here is a function of its arguments, so any node can carry on where another stopped. The
//! goals, in order:
//!
//! 1. A leaving node is emptied, and a full one gives replicas away. A replica with nowhere to go stays, and none
//!    goes to a node that has no room for it.
//! 2. A shard's replicas lie in three zones, or in as many as there are.
//! 3. Nodes have equally many replicas, to within one where the zones allow, and lead equal weights of shards.
//! 4. Few replicas move.
//! 5. A node replicates with few others: the aim is at most [`MAX_PEERS`].
//!
//! While the sites stay as they are, each answer improves one of 1, 2, 3 and 5 and harms none before
//! it. So no placement comes twice, and the moves come to rest. Rarely, a node that gave up
//! a shard is given it again for the sake of 5, since nothing remembers who had what.
//!
//! A zone counts while it has a node that is not leaving. If its nodes are only closed, what belongs
//! there waits for them. Once all are leaving, its replicas spread over the other zones, and they go
//! back when it returns. A node without a zone is a zone of its own.

mod chains;
mod founding;
mod leaders;
mod nodes;
mod peers;
mod replicas;
mod scales;
mod seats;
#[cfg(test)]
mod tests;
mod types;

use runnel_proto::NodeId;

pub use founding::found;
use leaders::{MAX_CHANGES, Order};
use nodes::Nodes;
pub use peers::MAX_PEERS;
pub use seats::{found_control, next_control};
pub use types::{Limits, Load, Move, Placed, REPLICAS, Role, Site, Why};

/// How many changes [`loads_once_even`] looks ahead, which bounds its work.
const TRIAL_CHANGES: usize = 128;

/// The next steps: for each, an index into `shards` and that shard's new nodes. A step replaces a node,
/// adds one or changes the order, and never concerns a shard in motion.
///
/// Take all steps of an answer or none, since some only make sense together. One answer is a bounded
/// amount of work, so ask again. The placement is at rest when nothing moves and the answer is empty.
pub fn next_moves(sites: &[Site], shards: &[Placed], limits: Limits) -> Vec<(usize, Vec<NodeId>)> {
    let nodes = Nodes::new(sites, shards.iter().flat_map(|shard| &shard.nodes));
    let mut rows: Vec<_> = shards.iter().map(|shard| nodes.row(&shard.nodes)).collect();
    // A move into a silent node may take for ever, so nothing waits for it.
    let is_live = |moving: Move| nodes.find(moving.to).is_some_and(|to| nodes.is_open(to));
    let is_quiet = !shards.iter().filter_map(|shard| shard.moving).any(is_live);
    let mut changed = replicas::plan(&nodes, shards, &mut rows, limits, is_quiet);
    // Leaders that were evened out among moving replicas would only have to change again.
    if changed.is_empty() && is_quiet {
        let handovers = if shards.iter().any(|shard| shard.is_measured) { 1 } else { MAX_CHANGES };
        let is_idle = |shard: usize| shards[shard].moving.is_none();
        changed = Order::new(&nodes, &mut rows, &weights(shards), is_idle).plan(handovers);
    }
    changed.into_iter().map(|shard| (shard, nodes.ids(&rows[shard]))).collect()
}

fn weights(shards: &[Placed]) -> Vec<u64> {
    shards.iter().map(|shard| shard.weight.max(1)).collect()
}

/// What each open node leads, and what it would lead after the changes of leaders that [`next_moves`] would go on to make.
pub fn loads_once_even(sites: &[Site], shards: &[Placed]) -> Vec<Load> {
    let nodes = Nodes::new(sites, shards.iter().flat_map(|shard| &shard.nodes));
    let (mut rows, weights) = (Vec::from_iter(shards.iter().map(|it| nodes.row(&it.nodes))), weights(shards));
    let mut order = Order::new(&nodes, &mut rows, &weights, |_| true);
    let now = order.loads();
    order.even_out_leaders(TRIAL_CHANGES);
    let then = order.loads();
    nodes.open().map(|node| Load { now: now[node], then: then[node] }).collect()
}

/// Whether the others could hold every shard with as many replicas, in as many zones. Nodes that are
/// leaving already are no help, and closed ones are expected back.
pub fn can_leave(sites: &[Site], node: NodeId) -> Result<(), Why> {
    let site = sites.iter().find(|site| site.node == node).ok_or(Why::Unknown)?;
    let mut rest: Vec<Site> = sites.iter().filter(|site| site.node != node).cloned().collect();
    let without = Nodes::new(&rest, []);
    let needed = sites.len().min(REPLICAS);
    if without.staying < needed {
        return Err(Why::TooFewNodes { needed, left: without.staying });
    }
    rest.push(Site { role: Role::Open, ..site.clone() });
    let needed = Nodes::new(&rest, []).zones.min(REPLICAS);
    if without.zones < needed { Err(Why::TooFewZones { needed }) } else { Ok(()) }
}
