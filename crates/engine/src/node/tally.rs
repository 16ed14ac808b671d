//! Keeps count of what goes into the log, to know how far behind the disk and the checkpoints are.

use std::collections::VecDeque;

use runnel_model::message::Address;
use runnel_model::time::Instant;

use crate::worker::Appends;

#[derive(Default)]
pub struct Tally {
    /// All that has been appended since the start.
    pub bytes: u64,
    synced_bytes: u64,
    /// Those that are not durable, in the log's order.
    unsynced: VecDeque<Appends>,
}

impl Tally {
    pub fn add(&mut self, appends: Appends) {
        if appends.count > 0 {
            self.bytes += appends.bytes;
            self.unsynced.push_back(appends);
        }
    }

    pub fn synced(&mut self, end: Address) {
        while let Some(appends) = self.unsynced.pop_front_if(|appends| appends.last < end) {
            self.synced_bytes += appends.bytes;
        }
    }

    pub fn unsynced_bytes(&self) -> u64 {
        self.bytes - self.synced_bytes
    }

    pub fn unsynced_since(&self) -> Option<Instant> {
        self.unsynced.front().map(|appends| appends.at)
    }
}
