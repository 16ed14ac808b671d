//! Two other designs, for `histories::table`: set `RUNNEL_TRIAL` to `greedy` or `layout`.

use std::collections::BTreeMap;

use runnel_proto::NodeId;

use super::world::{Effort, World};
use crate::placement::*;

pub fn settle(world: &mut World) -> Effort {
    match std::env::var("RUNNEL_TRIAL").as_deref() {
        Ok("layout") => return layout(world),
        // With room for one move there are no chains: each move is the direct one that peers like best.
        Ok("greedy") => world.limits.cluster = 1,
        _ => {}
    }
    world.settle()
}

/// The target is what the open nodes would found. Each shard takes the place in it that is most like its own.
fn layout(world: &mut World) -> Effort {
    world.sites.retain(|site| site.role == Role::Open);
    let targets = found(&world.sites, world.shards.len() as u32);
    let subsets = |nodes: &[NodeId], size: u32| -> Vec<Vec<NodeId>> {
        let mut nodes = nodes.to_vec();
        nodes.sort();
        let subset = |mask: u32| (0..3).filter(|at| mask >> at & 1 == 1).map(|at| nodes[at]).collect();
        (0..8u32).filter(|mask| mask.count_ones() == size).map(subset).collect()
    };
    let (mut taken, mut placed) = (vec![false; targets.len()], vec![false; targets.len()]);
    let mut effort = Effort::default();
    for common in (0..=3).rev() {
        let mut free: BTreeMap<Vec<NodeId>, Vec<usize>> = BTreeMap::new();
        for (target, nodes) in targets.iter().enumerate() {
            subsets(nodes, common)
                .into_iter()
                .for_each(|subset| free.entry(subset).or_default().push(target));
        }
        for (shard, Placed { nodes, .. }) in world.shards.iter_mut().enumerate() {
            let subsets = subsets(nodes, common);
            let mut alike = subsets.iter().filter_map(|subset| free.get(subset)).flatten();
            if !placed[shard]
                && let Some(&target) = alike.find(|&&target| !taken[target])
            {
                (taken[target], placed[shard]) = (true, true);
                let new = targets[target].iter().filter(|node| !nodes.contains(node));
                effort.moves.extend(new.map(|&to| (shard, Move { from: None, to })));
                *nodes = targets[target].clone();
            }
        }
    }
    effort
}
