//! Telling holders that their channel has been abandoned.
//!
//! Abandonment writes nothing, so no entry wakes a hold that has had every message. Such a hold has a reminder for
//! the time at which its channel would be abandoned. A write does not move the reminder: when it is due, the record
//! says whether the channel has closed, or when to look again. A channel that nobody holds has none.

use std::collections::BTreeSet;

use runnel_model::channel::Record;
use runnel_model::ids::{LogTime, Map};

use super::Leading;
use crate::state::{HoldId, Subject};
use crate::timer::Due;

/// Bounds one tick's work if many writers fall silent together.
const DUE_PER_TICK: usize = 512;

/// At most one reminder for each hold, in the order of their times.
#[derive(Default)]
pub struct Reminders {
    by_hold: Map<HoldId, LogTime>,
    by_time: BTreeSet<(LogTime, HoldId)>,
}

impl Reminders {
    fn set(&mut self, id: HoldId, time: LogTime) {
        self.remove(id);
        self.by_hold.insert(id, time);
        self.by_time.insert((time, id));
    }

    pub fn remove(&mut self, id: HoldId) {
        if !self.by_time.is_empty()
            && let Some(time) = self.by_hold.remove(&id)
        {
            self.by_time.remove(&(time, id));
        }
    }

    pub fn due(&self) -> Due {
        Due::at_log_time(self.by_time.first().map(|&(time, _)| time))
    }

    /// A hold whose reminder is due at `time`. It stays due until the reminder is removed.
    pub fn next_due(&self, time: LogTime) -> Option<HoldId> {
        self.by_time.first().filter(|(due, _)| *due <= time).map(|&(_, id)| id)
    }
}

impl Leading<'_> {
    /// Gives a hold a reminder if its channel can still be abandoned.
    #[inline]
    pub(super) fn watch_for_abandonment(&mut self, id: HoldId, record: &Record) {
        if let Some(time) = record.abandons_at() {
            self.leader.holds.reminders.set(id, time);
        }
    }

    /// Does the same for the holds that were waiting when a channel's life began.
    pub(super) fn watch_new_life_for_abandonment(&mut self, Subject { slot, record }: Subject) {
        if record.abandons_at().is_some() {
            for id in self.leader.holds.on(&self.state.table, slot).collect::<Vec<_>>() {
                self.watch_for_abandonment(id, record);
            }
        }
    }

    pub(super) fn tick_abandonments(&mut self) {
        // Only the log's time can close a channel. A write may still be on its way through the log.
        for _ in 0..DUE_PER_TICK {
            let Some(id) = self.leader.holds.reminders.next_due(self.state.summary.time) else { break };
            self.leader.holds.reminders.remove(id);
            let record = self.state.record(self.leader.holds[id].slot);
            self.watch_for_abandonment(id, &record);
            self.wake(id, &record);
        }
        // On a quiet shard, the log's time moves only with an empty entry.
        let time = self.time();
        if self.leader.in_flight.is_empty() && self.leader.holds.reminders.next_due(time).is_some() {
            self.leader.batches.hurry(self.cx.now);
        }
    }
}
