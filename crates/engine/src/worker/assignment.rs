//! Which worker has which shard.

use runnel_proto::ShardId;

/// Every shard number has a worker, also one of which this node has no replica. So a request for such a shard, or a
/// late result for a deleted one, always has somewhere to go.
#[derive(Clone, Default)]
pub struct Assignment {
    /// By shard. The numbers beyond its end are the first worker's.
    workers: Vec<u8>,
}

impl Assignment {
    #[inline]
    pub fn worker_of(&self, shard: ShardId) -> usize {
        self.workers.get(shard.0 as usize).map_or(0, |&worker| worker.into())
    }

    pub fn assign(&mut self, shard: ShardId, worker: usize) {
        self.workers.resize(self.workers.len().max(shard.0 as usize + 1), 0);
        self.workers[shard.0 as usize] = worker.try_into().expect("there are at most `MAX_WORKERS`");
    }

    /// Every number up to the highest that has been assigned.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.workers.len() as u32).map(ShardId)
    }
}
