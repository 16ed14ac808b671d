//! Measures what the channels' records take of the node's [memory](runnel_model::memory), and divides the rest among the workers.

use runnel_shard::context::MemoryState;
use runnel_shard::shard::Shard;

use super::Node;

/// While shards take turns to apply their entries, a turn is for this part of the memory for unsaved changes.
const TURNS: u64 = 256;

#[derive(Default)]
pub struct Memory {
    /// What the changes take that no checkpoint has collected.
    pub changed_bytes: u64,
    /// How many checkpoints had been stored when memory was last short.
    short_at: Option<u64>,
}

impl Node {
    /// Call at each tick, and when the workers have changed.
    pub(super) fn review_memory(&mut self) {
        let (config, budget) = (&self.view.config, self.view.config.memory());
        let sum = |bytes: fn(&Shard) -> u64| self.workers.shards().map(bytes).sum::<u64>();
        let changed = sum(|replica| replica.state.changed_memory());
        let unsaved = changed + sum(|replica| replica.state.saving_memory());
        let tables = sum(|replica| replica.state.table.bytes());
        let backlog =
            sum(|replica| if replica.is_follower_with_copy() { replica.state.pending_bytes() } else { 0 });
        let kept = config.cache_bytes.max(self.workers.local().clients.pinned_bytes());
        let table_room = (kept + budget.table_slack()).saturating_sub(tables);

        let (is_unsaved_short, are_tables_full) = (unsaved >= budget.unsaved_short(), table_room == 0);
        let (memory, checkpoints) = (&mut self.memory, self.workers.local().counters.checkpoints);
        let is_cache_overrun = table_room < budget.table_slack() / 2;
        memory.changed_bytes = changed;
        if is_unsaved_short || is_cache_overrun || changed >= budget.checkpoint_due() {
            memory.short_at = Some(checkpoints);
        }
        self.view.memory = MemoryState {
            is_unsaved_short,
            is_cache_overrun,
            are_tables_full,
            was_short: memory.short_at.is_some_and(|at| checkpoints <= at + 1),
            is_relief_coming: !self.checkpoints.has_hung(self.now),
            is_backlog_full: backlog > budget.followers_backlog(),
        };

        let workers = self.workers.count() as u64;
        let credit = budget.unsaved().saturating_sub(unsaved).div_ceil(workers);
        for worker in self.workers.iter_mut() {
            worker.quotas.applying.renew(
                credit,
                budget.leaders_reserve() / workers,
                budget.unsaved() / TURNS,
            );
            worker.renew_lookups(
                (budget.lookups() / workers) as usize,
                table_room.div_ceil(workers),
                self.now,
            );
        }
    }
}
