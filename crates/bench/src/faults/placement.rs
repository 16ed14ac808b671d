//! How many replicas were moved in a run, and how evenly the work lay in the end. The control group is left out.

use std::collections::BTreeMap;
use std::sync::Arc;

use runnel_client::{Cluster, NodeId, ReplicaRole, Shard, ShardId};
use serde::{Deserialize, Serialize};

use crate::cluster::LocalCluster;
use crate::cluster::probe::probe;
use crate::measure::cpu_seconds;
use crate::time::Moment;

/// Of each shard.
pub const REPLICAS: usize = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placement {
    pub replicas_moved: usize,
    /// The fewest that lead from the first placement to an even one on the last members, zones aside.
    pub replicas_moved_least: usize,
    /// At the end of the measured time.
    pub nodes: Vec<NodeShare>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeShare {
    pub node: u32,
    pub replicas: usize,
    pub leads: usize,
    /// Over the last seconds. Absent if it has started since.
    pub cores: Option<f64>,
}

/// Follows the cluster's description. A move that is undone between two looks is missed.
pub struct Moves {
    first: Arc<Cluster>,
    latest: Arc<Cluster>,
    count: usize,
}

fn shards(cluster: &Cluster) -> &[Shard] {
    &cluster.shards[1..]
}

impl Moves {
    pub fn new(first: Arc<Cluster>) -> Moves {
        Moves { latest: first.clone(), first, count: 0 }
    }

    pub fn latest(&self) -> &Cluster {
        &self.latest
    }

    /// The shard that had this one's channels when the run began, as it was then.
    pub fn origin(&self, shard: &Shard) -> &Shard {
        self.first.shard_at(shard.first_hash).expect("every hash has a shard")
    }

    pub fn learn(&mut self, cluster: Cluster) {
        if cluster.version > self.latest.version {
            for after in shards(&cluster) {
                let known = cluster.lineage(after).find_map(|shard| self.latest.shard(ShardId(shard.id)));
                let before = known.expect("every shard descends from a founding one");
                self.count += after.nodes.iter().filter(|node| !before.nodes.contains(node)).count();
            }
            self.latest = cluster.into();
        }
    }

    pub fn report(&self, nodes: Vec<NodeShare>) -> Placement {
        let origins = || shards(&self.latest).iter().map(|shard| self.origin(shard));
        let had = |node: u32| origins().filter(|shard| shard.nodes.contains(&node)).count();
        let had = self.latest.members.iter().map(|member| had(member.id)).collect();
        let total = shards(&self.latest).iter().map(|shard| shard.nodes.len()).sum();
        Placement { replicas_moved: self.count, replicas_moved_least: least_moves(had, total), nodes }
    }
}

/// Each node keeps what it had up to its even share, and those that had most get the larger shares.
fn least_moves(mut had: Vec<usize>, total: usize) -> usize {
    had.sort_unstable_by(|a, b| b.cmp(a));
    let share = |rank: usize| total / had.len() + usize::from(rank < total % had.len());
    total - had.iter().enumerate().map(|(rank, &count)| count.min(share(rank))).sum::<usize>()
}

/// The CPU time of each node's process at one moment.
pub struct CpuReading(Moment, BTreeMap<u32, f64>);

impl CpuReading {
    pub fn take(cluster: &LocalCluster, now: Moment) -> CpuReading {
        let pids = cluster.nodes().filter_map(|node| cluster.pid(node));
        CpuReading(now, pids.filter_map(|pid| Some((pid, cpu_seconds(pid)?))).collect())
    }

    /// What each of `nodes` has now, and has used since this reading.
    pub fn shares(&self, cluster: &LocalCluster, nodes: &[NodeId], now: Moment) -> Vec<NodeShare> {
        let later = CpuReading::take(cluster, now);
        let share = |&node: &NodeId| {
            let (pid, status) = (cluster.pid(node)?, probe(cluster.address(node)).ok()?.status);
            let replicas = || status.replicas.iter().filter(|replica| replica.shard != 0);
            let used = later.1.get(&pid).zip(self.1.get(&pid)).map(|(after, before)| after - before);
            Some(NodeShare {
                node: node.0,
                replicas: replicas().count(),
                leads: replicas().filter(|replica| replica.role() == ReplicaRole::Leader).count(),
                cores: used.map(|seconds| seconds / now.since(self.0).as_secs_f64()),
            })
        };
        nodes.iter().filter_map(share).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::least_moves;

    #[test]
    fn the_least_moves_fill_new_nodes_or_rehouse_what_left() {
        assert_eq!(least_moves([vec![48; 3], vec![0; 9]].concat(), 144), 108);
        assert_eq!(least_moves(vec![12; 3], 144), 108);
        assert_eq!(least_moves(vec![18; 8], 162), 18);
        assert_eq!(least_moves(vec![4, 0, 3, 3], 10), 2);
    }
}
