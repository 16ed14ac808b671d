//! What a worker does with other nodes' messages to its shards.

use runnel_cluster::peer::{Chunk, Kind, MessageCopies};
use runnel_model::storage::{Export, Job};
use runnel_model::time::Instant;
use runnel_proto::{NodeId, ShardId};
use runnel_shard::context::{Context, NodeView};
use runnel_shard::shard::Shard;

use super::Worker;

/// The shard that a peer's message is for, unless it is for the node.
#[inline]
pub fn shard_of_message(kind: &Kind) -> Option<ShardId> {
    match kind {
        Kind::Raft(message) | Kind::LogOffer(message) => Some(ShardId(message.shard)),
        Kind::Chunk(chunk) | Kind::Pull(chunk) => Some(ShardId(chunk.shard)),
        Kind::Wanted(copies) | Kind::Found(copies) => Some(ShardId(copies.shard)),
        Kind::Alive(_)
        | Kind::Mark(_)
        | Kind::Heartbeat(_)
        | Kind::Time(_)
        | Kind::Cluster(_)
        | Kind::ClusterDiff(_)
        | Kind::Join(_)
        | Kind::QuotaReport(_)
        | Kind::QuotaTotals(_) => None,
    }
}

impl Worker {
    /// Passes a message to the shard that it is for.
    ///
    /// The node must be serving, and willing to listen to the sender.
    #[inline]
    pub(crate) fn handle_peer(&mut self, from: NodeId, kind: Kind, view: &NodeView, now: Instant) {
        let (shards, mut cx) = self.split(view, now);
        match kind {
            Kind::Raft(message) => {
                cx.local.note_alive(from, now);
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
                    replica.chunk_arrived(from, chunk, &mut cx);
                }
            }
            Kind::Pull(pull) => pull_arrived(shards.get(ShardId(pull.shard)), from, pull, &mut cx),
            Kind::Wanted(wanted) => match shards.touch(ShardId(wanted.shard)) {
                Some(replica) => replica.copies_wanted(from, wanted, &mut cx),
                None => {
                    let (shard, id, cluster_version) = (wanted.shard, wanted.id, view.cluster.version);
                    cx.send(
                        from,
                        Kind::Found(MessageCopies { shard, id, cluster_version, ..Default::default() }),
                    );
                }
            },
            Kind::Found(found) => {
                if let Some(replica) = shards.touch(ShardId(found.shard)) {
                    replica.copies_found(from, found, &mut cx);
                }
            }
            Kind::Alive(_)
            | Kind::Mark(_)
            | Kind::Heartbeat(_)
            | Kind::Time(_)
            | Kind::Cluster(_)
            | Kind::ClusterDiff(_)
            | Kind::Join(_)
            | Kind::QuotaReport(_)
            | Kind::QuotaTotals(_) => {
                unreachable!("the node takes what concerns no shard")
            }
        }
    }
}

fn pull_arrived(replica: Option<&Shard>, from: NodeId, pull: Chunk, cx: &mut Context) {
    let Chunk { shard, transfer, number, .. } = pull;
    match replica.filter(|replica| replica.can_export()) {
        // The pull is repeated.
        Some(replica) if replica.withholds_transfer(from, cx) => {}
        Some(replica) => {
            let Some(job) = cx.local.jobs.expect_export(from, &pull) else {
                return;
            };
            let is_urgent = replica.is_transfer_urgent(cx.read());
            cx.local.jobs.push(Job::Export(
                job,
                Export { space: replica.state.space, to: from, transfer, chunk: number, is_urgent },
            ));
        }
        None => cx.send(from, Kind::Chunk(Chunk { shard, transfer, number, ..Chunk::default() })),
    }
}
