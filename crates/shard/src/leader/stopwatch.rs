//! Times sends by the entry, so that a message pays nothing for it.
//!
//! A send is proposed in the turn in which it is read, and is answered and pushed to a holder that is caught up in
//! the turn in which its entry is applied. So all sends of an entry take the same time.

use std::time::Duration;

use runnel_model::counters::Counters;

use crate::context::Local;

/// How many sends a node has acknowledged, and how many it has pushed at once.
#[derive(Clone, Copy)]
pub struct Lap {
    sends: u64,
    live_deliveries: u64,
}

impl Lap {
    pub fn of(counters: &Counters) -> Lap {
        Lap { sends: counters.sends, live_deliveries: counters.live_deliveries }
    }

    /// Records how long the sends `took` that have been applied since the lap began.
    pub(super) fn record(self, took: Duration, local: &mut Local) {
        let (timings, end) = (&mut local.timings, Lap::of(&local.counters));
        timings.acknowledgment.get_or_insert_default().record(took, end.sends - self.sends);
        timings
            .live_delivery
            .get_or_insert_default()
            .record(took, end.live_deliveries - self.live_deliveries);
    }
}
