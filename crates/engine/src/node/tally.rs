//! Keeps count of what goes into the log, to know how far behind the disk and the checkpoints are.

use std::collections::VecDeque;

use runnel_model::message::Address;
use runnel_model::storage::{EntryHeader, Log};
use runnel_model::time::Instant;

/// About what the store adds to each append.
const FRAMING_BYTES: u64 = 32;

#[derive(Default)]
pub struct Tally {
    /// All that has been appended since the start.
    pub bytes: u64,
    synced_bytes: u64,
    /// For each turn whose appends are not durable: when it was, its last append, and `bytes` after it.
    unsynced: VecDeque<(Instant, Address, u64)>,
}

impl Tally {
    pub fn over<'a, L>(&'a mut self, log: &'a mut L, now: Instant) -> Tallied<'a, L> {
        Tallied { tally: self, log, now, appends: 0 }
    }

    pub fn synced(&mut self, end: Address) {
        while let Some((.., bytes)) = self.unsynced.pop_front_if(|(_, address, _)| *address < end) {
            self.synced_bytes = bytes;
        }
    }

    pub fn unsynced_bytes(&self) -> u64 {
        self.bytes - self.synced_bytes
    }

    pub fn unsynced_since(&self) -> Option<Instant> {
        self.unsynced.front().map(|(since, ..)| *since)
    }
}

/// A log that is being counted.
pub struct Tallied<'a, L> {
    pub tally: &'a mut Tally,
    log: &'a mut L,
    now: Instant,
    appends: u64,
}

impl<L> Tallied<'_, L> {
    /// How many appends have gone through this.
    pub fn appends(&self) -> u64 {
        self.appends
    }

    fn count(&mut self, address: Address, length: usize) -> Address {
        self.appends += 1;
        self.tally.bytes += length as u64 + FRAMING_BYTES;
        self.tally.unsynced.pop_back_if(|(since, ..)| *since == self.now);
        self.tally.unsynced.push_back((self.now, address, self.tally.bytes));
        address
    }
}

impl<L: Log> Log for Tallied<'_, L> {
    fn append_entry(&mut self, header: EntryHeader, data: &[u8]) -> Address {
        let address = self.log.append_entry(header, data);
        self.count(address, data.len())
    }

    fn append_note(&mut self, note: &[u8]) -> Address {
        let address = self.log.append_note(note);
        self.count(address, note.len())
    }

    fn end_segment(&mut self) {
        self.log.end_segment();
    }
}
