//! Telling holders that their channel has been abandoned.
//!
//! Abandonment writes nothing, so no entry wakes a hold that has had every message. Such a hold has a reminder for
//! the time at which its channel would be abandoned. A write does not move the reminder: when it is due, the record
//! says whether the channel has closed, or when to look again. A channel that nobody holds has none.

use std::collections::BTreeSet;

use runnel_model::ids::{LogTime, Map};

use crate::state::HoldId;
use crate::timer::Due;

/// At most one reminder for each hold, in the order of their times.
#[derive(Default)]
pub struct Reminders {
    by_hold: Map<HoldId, LogTime>,
    by_time: BTreeSet<(LogTime, HoldId)>,
}

impl Reminders {
    pub fn set(&mut self, id: HoldId, time: LogTime) {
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
