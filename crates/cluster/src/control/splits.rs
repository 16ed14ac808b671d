//! Ordering splits. The shards carry them out, as `shard/split.rs` describes.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use runnel_proto::wire::{Cluster, Shard};
use runnel_proto::{Code, Error, ShardId};

use super::{MAX_SHARDS, News, REPLICAS};

/// Splits that are ordered together share their nodes' checkpoints, and their holders all come back at once.
const AT_ONCE: usize = 8;

/// Why shards should split by themselves.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Growth {
    /// The shards whose leaders find them too large or too busy, each with the end of its hashes then.
    pub outgrown: BTreeSet<(ShardId, u32)>,
    /// How many each node should be able to lead.
    pub shards_per_node: usize,
}

/// Orders the splits that are due. None is urgent, so each waits until all of its nodes are well.
pub fn start_splits(cluster: &mut Cluster, news: &News) {
    if cluster.founders == 0 {
        // Founders are numbered from 1, so the last that is left is the best evidence in a cluster of format 6.
        cluster.founders =
            cluster.members.iter().filter(|it| it.founding_disk != 0).map(|it| it.id).max().unwrap_or(0);
    }
    if cluster.splits_by_order_only || !news.is_calm || cluster.shards.iter().any(|it| it.is_pending) {
        return;
    }
    let staying = cluster.members.iter().filter(|it| !it.dead && !it.draining);
    let well = BTreeSet::from_iter(
        staying.filter(|it| news.of(it).is_serving && news.of(it).has_room).map(|it| it.id),
    );
    // The founding number stands until the cluster has more than doubled, as it may for a while when all nodes are replaced.
    let has_grown = well.len() > 2 * (cluster.founders as usize).max(REPLICAS);
    let wanted = if has_grown { well.len() * news.growth.shards_per_node } else { 0 };
    let outgrown = news.growth.outgrown.iter().filter_map(|&(id, end)| {
        let is_current = cluster.children_of(id).last().is_none_or(|child| child.first_hash == end);
        cluster.shard(id).filter(|shard| is_current && is_worth_splitting(cluster, shard))
    });
    let due = outgrown.chain(too_wide(cluster, wanted as u64));
    let ready = due.filter(|shard| !shard.is_moving() && shard.nodes.iter().all(|node| well.contains(node)));
    for id in BTreeSet::from_iter(ready.take(AT_ONCE).map(|shard| ShardId(shard.id))) {
        // Only a limit can refuse it.
        let _ = order(cluster, id);
    }
}

/// Many channels spread evenly. So a shard that is outgrown with less than half the average of hashes owes that to a few
/// channels, and splitting it again and again would only leave a trail of idle shards.
fn is_worth_splitting(cluster: &Cluster, shard: &Shard) -> bool {
    2 * cluster.width_of(shard) * (cluster.shards.len() as u64 - 1) >= 1 << 32
}

/// The shards that are wider than one of `wanted` equal ones, the widest first. Stopping at just that many shards would
/// leave two widths, and nodes with equally many replicas would then have up to twice each other's data and calls.
fn too_wide(cluster: &Cluster, wanted: u64) -> Vec<&Shard> {
    // Equal shards differ by one hash.
    let is_too_wide = |shard: &&Shard| (cluster.width_of(shard) - 1) * wanted > 1 << 32;
    let mut shards = Vec::from_iter(cluster.shards[1..].iter().filter(is_too_wide));
    shards.sort_by_cached_key(|shard| Reverse(cluster.width_of(shard)));
    shards
}

/// Adds a pending child with the upper half of a shard's hashes.
pub fn order(cluster: &mut Cluster, id: ShardId) -> Result<(), Error> {
    let refuse = |code, why: &str| Err(Error::new(code, format!("shard {id} can't be split: {why}")));
    let Some(parent) = cluster.shard(id).filter(|_| id != ShardId::CONTROL) else {
        return refuse(Code::BadRequest, "the cluster has no such shard of channels");
    };
    let hashes = cluster.hashes_of(parent);
    if cluster.shards.len() > MAX_SHARDS as usize {
        return refuse(Code::BadRequest, &format!("a cluster has at most {MAX_SHARDS} shards"));
    } else if hashes.end - hashes.start < 2 {
        return refuse(Code::BadRequest, "it has only one hash left");
    } else if parent.is_moving() || is_splitting(cluster, parent) {
        return refuse(Code::Unsafe, "it is being moved or split; try again when that is over");
    }
    let mut nodes = parent.nodes.clone();
    // Another node leads the child, so a split divides the load even before anything has moved.
    nodes.rotate_left(1);
    cluster.insert_shard(Shard {
        id: cluster.shards.len() as u32,
        first_hash: hashes.start.midpoint(hashes.end) as u32,
        nodes,
        moved_version: parent.moved_version,
        parent: id.0,
        is_pending: true,
        heat: parent.heat,
        ..Shard::default()
    });
    Ok(())
}

/// Whether a shard is a pending child, or the parent of one. The child's first voters must be on its nodes, so neither may move.
pub fn is_splitting(cluster: &Cluster, shard: &Shard) -> bool {
    shard.is_pending || cluster.children_of(ShardId(shard.id)).any(|child| child.is_pending)
}
