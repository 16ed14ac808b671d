//! How a worker appends to the log that all workers share. It holds the log's lock only while an append is queued.

use std::marker::PhantomData;

use bytes::Bytes;
use runnel_model::message::Address;
use runnel_model::storage::{EntryHeader, Log, Mark};
use runnel_model::time::Instant;
use runnel_shard::context::Shared;

use crate::driver::Driver;

/// About what the store adds to each append.
const FRAMING_BYTES: u64 = 32;

/// What one step has added to the log.
#[derive(Clone, Copy)]
pub struct Appends {
    pub at: Instant,
    pub count: u64,
    pub bytes: u64,
    pub last: Address,
}

impl Appends {
    pub fn none(at: Instant) -> Appends {
        Appends { at, count: 0, bytes: 0, last: Address(0) }
    }
}

/// A log whose appends are counted.
pub struct CountedLog<'a, L> {
    log: &'a mut L,
    appends: &'a mut Appends,
}

impl<'a, L> CountedLog<'a, L> {
    pub fn new(log: &'a mut L, appends: &'a mut Appends) -> Self {
        CountedLog { log, appends }
    }

    fn count(&mut self, address: Address, length: usize) -> Address {
        self.appends.count += 1;
        self.appends.bytes += length as u64 + FRAMING_BYTES;
        self.appends.last = address;
        address
    }
}

impl<L: Log> Log for CountedLog<'_, L> {
    fn append_entry(&mut self, header: EntryHeader, data: &[u8]) -> Address {
        let address = self.log.append_entry(header, data);
        self.count(address, data.len())
    }

    fn append_shared_entry(&mut self, header: EntryHeader, data: &Bytes) -> Address {
        let address = self.log.append_shared_entry(header, data);
        self.count(address, data.len())
    }

    fn append_note(&mut self, note: &[u8]) -> Address {
        let address = self.log.append_note(note);
        self.count(address, note.len())
    }

    fn end_segment(&mut self) {
        self.log.end_segment();
    }

    fn leave_segment(&mut self, address: Address) {
        self.log.leave_segment(address);
    }
}

/// The log as shards have it: each call takes the lock, and raises the disk watermark.
pub(super) struct LockingLog<'a, D, Source> {
    driver: &'a mut D,
    mark: &'a Shared<Mark>,
    appends: &'a mut Appends,
    source: PhantomData<Source>,
}

impl<'a, D: Driver<Source>, Source> LockingLog<'a, D, Source> {
    pub fn new(driver: &'a mut D, mark: &'a Shared<Mark>, appends: &'a mut Appends) -> Self {
        LockingLog { driver, mark, appends, source: PhantomData }
    }

    pub fn is_pause_wanted(&mut self) -> bool {
        self.driver.is_pause_wanted()
    }
}

impl<D: Driver<Source>, Source> Log for LockingLog<'_, D, Source> {
    fn append_entry(&mut self, header: EntryHeader, data: &[u8]) -> Address {
        self.together(|log| _ = log.append_entry(header, data));
        self.appends.last
    }

    fn append_note(&mut self, note: &[u8]) -> Address {
        self.together(|log| _ = log.append_note(note));
        self.appends.last
    }

    fn end_segment(&mut self) {
        self.together(|log| log.end_segment());
    }

    fn leave_segment(&mut self, address: Address) {
        self.together(|log| log.leave_segment(address));
    }

    fn together(&mut self, append: impl FnOnce(&mut dyn Log)) {
        let appended = self.driver.append(|log| {
            let before = self.appends.count;
            append(&mut CountedLog::new(log, self.appends));
            // Under the log's lock, so that a batch's watermark counts exactly the appends up to that batch's end.
            let mut mark = self.mark.lock();
            mark.writes += self.appends.count - before;
            Ok(*mark)
        });
        appended.expect("an append fails only if its closure does");
    }
}
