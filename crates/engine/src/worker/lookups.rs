//! Decides which of a worker's shards may ask the index for records.
//!
//! Shards take turns, a job each, while the worker has few enough lookups under way and room in its tables. Without room, it loads
//! only what can be used and let go at once: the records of the first queries, and those of one entry of one shard. If several shards
//! each had half of an entry's records, none could go on. One further job in each tick keeps pools and upkeep going.

use std::collections::{BTreeSet, VecDeque};

use runnel_model::storage::Records;
use runnel_model::time::Instant;
use runnel_proto::ShardId;
use runnel_shard::context::{Context, NodeView};
use runnel_shard::shard::LOOKUPS_PER_JOB;

use super::{Shards, Worker};

/// However many workers share the node's lookups, each can keep the disk busy with this many.
const MIN_LOOKUPS: usize = 2 * LOOKUPS_PER_JOB;

/// The shard that may load an entry's records although the tables are full.
#[derive(Clone, Copy)]
struct Overdraft {
    shard: ShardId,
    /// It lasts until the entry after this one has been applied.
    applied_index: u64,
}

#[derive(Default)]
pub(super) struct Lookups {
    /// The shards that want records, each once.
    waiting: VecDeque<ShardId>,
    is_waiting: BTreeSet<ShardId>,
    /// How many names the index has been asked for, and has not answered.
    under_way: usize,
    most: usize,
    /// How many bytes of records may be loaded until the next tick.
    room: u64,
    overdraft: Option<Overdraft>,
    /// Whether the one job of this tick that is for a leader's pools and upkeep has yet to begin.
    has_spare_job: bool,
}

impl Lookups {
    pub fn answered(&mut self, records: &Records) {
        self.under_way = self.under_way.saturating_sub(records.len());
        self.room = self.room.saturating_sub(records.bytes() as u64);
    }

    /// Queues a shard that wants records.
    pub fn await_turn(&mut self, shard: ShardId) {
        if self.is_waiting.insert(shard) {
            self.waiting.push_back(shard);
        }
    }

    #[inline]
    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    fn free(&self) -> usize {
        self.most.saturating_sub(self.under_way)
    }

    pub fn start_in_turns(&mut self, shards: &mut Shards, cx: &mut Context) {
        while self.room > 0
            && self.free() > 0
            && let Some(shard) = self.waiting.pop_front()
        {
            let replica = shards.get_mut(shard);
            let wants_more = replica.is_some_and(|replica| {
                self.under_way += replica.look_up(self.free(), cx);
                replica.state.table.has_wanted()
            });
            match wants_more {
                true => self.waiting.push_back(shard),
                false => _ = self.is_waiting.remove(&shard),
            }
        }
    }

    /// Starts the lookups without which nothing would free any room.
    pub fn start_without_room(&mut self, shards: &mut Shards, cx: &mut Context) {
        if self.room > 0 {
            return;
        }
        self.overdraft = self.overdraft.filter(|overdraft| {
            shards.get(overdraft.shard).is_some_and(|replica| {
                replica.state.summary.index == overdraft.applied_index
                    && replica.has_entries_to_apply(cx.read())
                    && !replica.state.lookups.hang(cx.now)
            })
        });
        let mut served = Vec::new();
        for shard in std::mem::take(&mut self.waiting) {
            let Some(replica) = shards.get_mut(shard).filter(|it| it.state.table.has_wanted()) else {
                self.is_waiting.remove(&shard);
                continue;
            };
            let before = self.under_way;
            if replica.state.table.asked() == 0 {
                self.under_way += replica.look_up_for_next_queries(self.free(), cx);
            }
            if self.overdraft.is_none_or(|it| it.shard == shard) && replica.has_entries_to_apply(cx.read()) {
                while let asked @ 1.. = replica.look_up_for_next_entry(self.free(), cx) {
                    self.under_way += asked;
                    self.overdraft = Some(Overdraft { shard, applied_index: replica.state.summary.index });
                }
            }
            if self.has_spare_job && replica.leader().is_some() && !replica.has_entries_to_apply(cx.read()) {
                let asked = replica.look_up(self.free(), cx);
                (self.under_way, self.has_spare_job) = (self.under_way + asked, asked == 0);
            }
            match self.under_way == before {
                true => self.waiting.push_back(shard),
                false => served.push(shard),
            }
        }
        self.waiting.extend(served);
    }
}

impl Worker {
    /// Takes the node's new allowance of lookups at once, and of bytes that may be loaded.
    pub(crate) fn renew_lookups(&mut self, most: usize, room: u64, now: Instant) {
        // A lookup that hangs must not keep the worker's other shards from theirs.
        let advancing = self.shards.iter().filter(|replica| !replica.state.lookups.hang(now));
        self.lookups.under_way = advancing.map(|replica| replica.state.table.asked()).sum();
        (self.lookups.most, self.lookups.room) = (most.max(MIN_LOOKUPS), room);
        self.lookups.has_spare_job = true;
    }

    /// Starts all the lookups that may begin now.
    pub(super) fn start_lookups(&mut self, view: &NodeView, now: Instant) {
        if self.lookups.has_waiting() {
            let Worker { shards, local, quotas, out, lookups, .. } = self;
            let mut cx = Context { now, view, local, quotas, out };
            lookups.start_in_turns(shards, &mut cx);
            lookups.start_without_room(shards, &mut cx);
        }
    }
}
