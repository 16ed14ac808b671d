//! Times sends by the entry, so that a message pays nothing for it.
//!
//! A send is proposed in the turn in which it is read, and is answered and pushed to a holder that is caught up in
//! the turn in which its entry is applied. So all sends of an entry take the same time.

use std::collections::VecDeque;

use runnel_model::counters::Counters;
use runnel_model::time::Instant;

use crate::context::Context;

/// How many sends a node has acknowledged, and how many it has pushed at once.
#[derive(Clone, Copy)]
pub struct Lap(u64, u64);

impl Lap {
    pub fn of(counters: &Counters) -> Lap {
        Lap(counters.sends, counters.live_deliveries)
    }
}

/// The entries that have not been applied, with the moment at which each was proposed.
#[derive(Default)]
pub struct Stopwatch(VecDeque<(u64, Instant)>);

impl Stopwatch {
    pub fn proposed(&mut self, index: u64, now: Instant) {
        self.0.push_back((index, now));
    }

    /// When the first entry after `index` was proposed, unless it has been applied.
    pub fn first_proposed_after(&self, index: u64) -> Option<Instant> {
        let first = self.0.partition_point(|&(entry, _)| entry <= index);
        self.0.get(first).map(|&(_, proposed_at)| proposed_at)
    }

    /// One entry has been applied since `before`. Nobody knows when those of an earlier leader came.
    pub fn applied(&mut self, index: u64, before: Lap, cx: &mut Context) {
        let Some((_, moment)) = self.0.pop_front_if(|(entry, _)| *entry <= index) else { return };
        let (took, after) = (cx.now - moment, Lap::of(&cx.local.counters));
        cx.local.timings.acknowledgment.get_or_insert_default().record(took, after.0 - before.0);
        cx.local.timings.live_delivery.get_or_insert_default().record(took, after.1 - before.1);
    }
}
