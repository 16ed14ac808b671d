//! How a replica keeps within its node's [memory for records](runnel_model::memory). It applies entries only while its worker has
//! credit, and looks records up only when its worker gives it a turn.

use runnel_model::codec::Malformed;
use runnel_model::storage::{Job, Records};
use runnel_model::time::Instant;
use runnel_proto::ShardId;

use super::Shard;
use crate::context::{Context, ReadContext};
use crate::state::SlotId;

/// The most names in one job. Small jobs spread over the disk's threads, and let shards take turns there.
pub const LOOKUPS_PER_JOB: usize = 32;
/// With more lookups than this, those of the next entry go first.
const LONG_QUEUE: usize = 1 << 10;

impl Shard {
    /// Lets `apply` apply entries until they have used up the shard's allowance. If more are committed, the shard then awaits a turn.
    #[inline]
    pub(super) fn within_memory(&mut self, cx: &mut Context, apply: impl FnOnce(&mut Shard, &mut Context)) {
        // The control group has no channels, and an operator needs it most while memory is short.
        if self.shard == ShardId::CONTROL {
            return apply(self, cx);
        }
        let (leads, before) = (self.consensus.leads(), self.state.changed_memory());
        self.state
            .limit_changed_memory(before.saturating_add(cx.quotas.applying.allowance(self.shard, leads)));
        apply(self, cx);
        cx.quotas.applying.spend(self.state.changed_memory().saturating_sub(before));
        self.awaits_memory = self.state.is_at_memory_limit() && self.has_entries_to_apply(cx.read());
        if self.awaits_memory {
            cx.quotas.applying.await_turn(self.shard, leads);
        }
    }

    /// Whether committed entries wait for nothing but memory or their records.
    pub fn has_entries_to_apply(&self, cx: ReadContext) -> bool {
        self.state.summary.index < self.last_to_apply(cx)
            && !self.is_repairing()
            && !self.state.is_placeholder()
    }

    /// Evicts a heartbeat's share of the unused records, unless a backlog may need them.
    pub fn age_records(&mut self, cx: &mut Context) {
        if !self.state.spares_records(self.consensus.committed()) || !self.has_entries_to_apply(cx.read()) {
            cx.local.counters.evictions += self.state.table.age();
        }
    }

    /// Whether the replica may be behind only because its node has rationed memory.
    pub(super) fn is_held_back(&self, cx: ReadContext) -> bool {
        cx.view.memory.was_short && self.has_entries_to_apply(cx)
    }

    /// Whether committed entries wait for something that is on its way.
    pub(super) fn has_advancing_backlog(&self, cx: ReadContext) -> bool {
        let table = &self.state.table;
        self.state.lookups.advance(cx.now)
            || table.has_wanted() && table.asked() == 0 && cx.view.memory.are_tables_full
            || self.awaits_memory && cx.view.memory.is_relief_coming
    }

    /// Asks the index for up to `most` of the wanted records, in their order. Says how many.
    pub fn look_up(&mut self, most: usize, cx: &mut Context) -> usize {
        // No message waits behind a crowd of queries.
        if self.state.table.unloaded() > LONG_QUEUE
            && let asked @ 1.. = self.look_up_for_next_entry(most, cx)
        {
            return asked;
        }
        let names = self.state.table.take_wanted(most.min(LOOKUPS_PER_JOB));
        self.start_lookup(names, cx)
    }

    /// As [`Shard::look_up`], but only for the records that the next entry needs.
    pub fn look_up_for_next_entry(&mut self, most: usize, cx: &mut Context) -> usize {
        let names = self.state.take_wanted_by_next_entry(most.min(LOOKUPS_PER_JOB));
        self.start_lookup(names, cx)
    }

    /// As [`Shard::look_up`], but only for the first queries, which can be answered as soon as their records are there.
    pub fn look_up_for_next_queries(&mut self, most: usize, cx: &mut Context) -> usize {
        let Some(leader) = &self.leader else { return 0 };
        let slots = leader.slots_of_next_queries(self.state.summary.index).take(LOOKUPS_PER_JOB);
        let names = self.state.table.take_wanted_among(slots, most);
        self.start_lookup(names, cx)
    }

    fn start_lookup(&mut self, names: Option<(SlotId, Records)>, cx: &mut Context) -> usize {
        let Some((first, names)) = names else { return 0 };
        let count = names.len();
        cx.local.counters.loads += count as u64;
        cx.local.jobs.push(Job::Load(self.state.space, names));
        self.state.lookups.begin(first, cx.now);
        if self.consensus.leads() {
            self.state.lookups.note_leadership();
        }
        count
    }

    /// Takes the result of a [`Job::Load`].
    pub fn loaded(&mut self, records: &Records, now: Instant) -> Result<(), Malformed> {
        self.state.loaded(records)?;
        if let Some(first) = records.iter().next().and_then(|(key, _)| self.state.table.peek(key)) {
            self.state.lookups.end(first, now);
        }
        Ok(())
    }

    /// Whether a lookup hangs that this replica has needed as a leader. One that is being repaired needs none.
    pub(super) fn has_hung_lookup(&self, now: Instant) -> bool {
        self.state.lookups.hang_for_leader(now) && !self.is_repairing()
    }
}
