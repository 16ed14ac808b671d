//! What a worker does with other nodes' messages to its shards.

use runnel_proto::{NodeId, ShardId};

use super::Worker;
use crate::config::Instant;
use crate::context::{Context, NodeView};
use crate::peer::{Chunk, Kind};
use crate::shard::Shard;
use crate::storage::{Export, Job};

impl Worker {
    /// Passes a message to the shard that it is for.
    ///
    /// The node must be serving, and willing to listen to the sender.
    #[inline]
    pub fn handle_peer(&mut self, from: NodeId, kind: Kind, view: &NodeView, now: Instant) {
        let (shards, mut cx) = self.split(view, now);
        match kind {
            Kind::Raft(message) => {
                cx.local.replicated_at.insert(from, now);
                if let Some(replica) = shards.touch(ShardId(message.shard)) {
                    replica.receive(message, &mut cx);
                }
            }
            Kind::LogOffer(offer) => {
                if let Some(replica) = shards.touch(ShardId(offer.shard)) {
                    replica.log_offered(offer, &mut cx);
                }
            }
            Kind::Chunk(chunk) => {
                if let Some(replica) = shards.touch(ShardId(chunk.shard)) {
                    replica.chunk_arrived(chunk, &mut cx);
                }
            }
            Kind::Pull(pull) => pull_arrived(shards.get_mut(ShardId(pull.shard)), from, pull, &mut cx),
            Kind::Mark(_) | Kind::Beat(_) | Kind::Time(_) | Kind::Cluster(_) | Kind::Join(_) => {
                unreachable!("the node takes what concerns no shard")
            }
        }
    }
}

fn pull_arrived(replica: Option<&mut Shard>, from: NodeId, pull: Chunk, cx: &mut Context) {
    let Chunk { shard, transfer, number, .. } = pull;
    match replica.filter(|replica| replica.can_export_to(from, cx.read())) {
        Some(replica) => {
            replica.note_pull(from, number, cx.now);
            let Some(job) = cx.local.jobs.expect_export(replica.shard, from, transfer, number) else {
                return;
            };
            let (space, is_only_copy) = (replica.state.space, replica.is_damaged_only_copy());
            cx.local.jobs.push(Job::Export(job, Export { space, transfer, chunk: number, is_only_copy }));
        }
        None => cx.send(from, Kind::Chunk(Chunk { shard, transfer, number, ..Chunk::default() })),
    }
}
