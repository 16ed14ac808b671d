//! A worker's part of a checkpoint. It copies a slice of one shard's changed records in each step, so that no step is long.
//!
//! That shard applies no entries from its first slice to its last, so what is saved is its state at one index. It goes on
//! proposing and replicating them, and the other shards do not wait at all.

use std::collections::BTreeSet;

use runnel_model::message::Address;
use runnel_model::notes::CheckpointNote;
use runnel_model::storage::{Changes, Log};
use runnel_model::time::Instant;
use runnel_proto::ShardId;
use runnel_shard::context::{Context, NodeEvent, NodeView};

use super::Worker;

/// A step copies a further slice for each so many calls that it has applied. Copying them takes less time than the calls
/// did, and a busy worker's steps are so long that a shard would otherwise wait too long for its last slice.
const CALLS_PER_SLICE: u64 = 64;

/// What the node has decided for one checkpoint.
#[derive(Clone, Copy, Default)]
pub struct CheckpointPlan {
    /// It counts from 1 in each run.
    pub number: u64,
    /// Where the checkpoint before this one began.
    pub stale: Address,
    /// Whether all stuck replicas' entries fit into the log a second time.
    pub may_carry: bool,
}

/// What has been collected from one shard.
pub struct Collected {
    /// Where the replica stood.
    pub note: CheckpointNote,
    pub changes: Option<Changes>,
    /// The shards that it has split off since the last checkpoint.
    pub offspring: Vec<Changes>,
    /// Where the first entry lies that recovery must still find in the log.
    pub needs_log_from: Option<Address>,
}

#[derive(Default)]
pub(super) struct Collection {
    plan: CheckpointPlan,
    remaining: BTreeSet<ShardId>,
    collected: Vec<Collected>,
    /// The calls that the worker has applied since it last asked for [`Collection::take_slices`].
    pub calls: u64,
}

impl Collection {
    /// How many slices this step may copy. Call it once in each step.
    pub fn take_slices(&mut self) -> usize {
        1 + (std::mem::take(&mut self.calls) / CALLS_PER_SLICE) as usize
    }

    pub fn move_shard(&mut self, shard: ShardId, to: &mut Collection) {
        if self.remaining.remove(&shard) {
            to.plan = self.plan;
            to.remaining.insert(shard);
        }
    }
}

impl Worker {
    pub(crate) fn begin_collecting(&mut self, plan: CheckpointPlan) {
        assert!(
            !self.is_collecting() && self.collection.collected.is_empty(),
            "one checkpoint runs at a time"
        );
        self.collection.plan = plan;
        self.collection.remaining = self.shards.iter().map(|replica| replica.shard).collect();
    }

    /// Whether the checkpoint that is under way has yet to collect a shard.
    pub(crate) fn will_collect(&self, shard: ShardId) -> bool {
        self.collection.remaining.contains(&shard)
    }

    pub(crate) fn collect_also(&mut self, shard: ShardId) {
        self.collection.remaining.insert(shard);
    }

    pub(crate) fn is_collecting(&self) -> bool {
        !self.collection.remaining.is_empty()
    }

    pub(crate) fn take_collected(&mut self) -> Vec<Collected> {
        std::mem::take(&mut self.collection.collected)
    }

    /// Collects up to the first shard that has changes, and so many slices of that. Every shard must have written all that it has.
    pub(super) fn collect(&mut self, slices: usize, view: &NodeView, now: Instant, log: &mut impl Log) {
        let Worker { shards, local, quotas, out, collection, .. } = self;
        let mut cx = Context { now, view, local, quotas, out };
        let CheckpointPlan { number, stale, may_carry } = collection.plan;
        // Clients wait for the leaders that have paused for a backup, so those go first, and all in this step.
        let mut paused = Vec::from_iter(shards.iter().filter(|it| it.awaits_checkpoint()).map(|it| it.shard));
        paused.retain(|shard| collection.remaining.remove(shard));
        while let Some(shard) = paused.pop().or_else(|| collection.remaining.pop_first()) {
            let Some(replica) = shards.get_mut(shard) else { continue };
            let was_copying = replica.state.is_copying();
            if replica.state.has_changes()
                && !replica.awaits_checkpoint()
                && !replica.state.copy_changes(slices * view.config.checkpoint_slice)
            {
                collection.remaining.insert(shard);
                break;
            }
            let unapplied = replica.unapplied_from(stale, may_carry, &mut cx, log);
            let mut note = replica.checkpoint_note();
            // Entries are kept through one checkpoint only, so a member that stays behind holds up no reclaiming.
            let kept = replica.entries_to_keep(cx.read()).filter(|&(_, it)| it >= stale);
            if let Some((before, _)) = kept {
                note.kept_after = Some(before);
            }
            let needs_log_from = unapplied.into_iter().chain(kept.map(|(_, address)| address)).min();
            let has_changes = replica.state.has_changes();
            let changes = has_changes.then(|| {
                cx.quotas.room.saving(number, replica.state.unsaved_bytes());
                replica.state.take_changes()
            });
            let offspring = replica.state.take_offspring(|| cx.quotas.new_space());
            collection.collected.push(Collected { note, changes, offspring, needs_log_from });
            if replica.checkpoint_collected() || was_copying {
                shards.touch(shard);
            }
            if has_changes && paused.is_empty() {
                break;
            }
        }
        if collection.remaining.is_empty() {
            cx.out.emit(NodeEvent::CheckpointCollected);
        }
    }
}
