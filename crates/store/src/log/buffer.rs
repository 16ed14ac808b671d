//! Gathers appends in memory, and gives each the address that it will have on disk.
//!
//! Threads take turns at appending, so an append only copies. The writer computes all checksums.

use std::ops::Range;

use runnel_model::message::Address;
use runnel_model::storage::{EntryHeader, Log, MAX_ENTRY_BYTES, Mark};

use super::frame::{self, HEADER_BYTES};
use crate::segments::{SegmentId, offset_of};

/// An offset has 32 bits. The broker holds back new work long before this.
const MAX_BATCH_BYTES: usize = 1 << 30;
/// A buffer that is larger than this is kept only while recent batches have needed a good part of it.
const ALWAYS_KEPT_BYTES: usize = 4 << 20;
/// With each batch, the largest recent one counts for one part in so many less.
const FORGETTING_DIVISOR: usize = 16;

/// A segment that is ended early has at least its usual size divided by this, so that there are not too many.
const SHORTEST_DIVISOR: u32 = 8;

/// The batch that is being filled. It does no IO.
#[derive(Debug)]
pub struct LogBuffer {
    segment_bytes: u32,
    address: Address,
    number: u64,
    /// Room for the header, then the appends.
    bytes: Vec<u8>,
    /// The entries among the appends, and where in `bytes` their data lies.
    entries: Vec<(EntryHeader, Range<usize>)>,
    /// The memory of a batch that has been written, which the next batch reuses.
    spare: Vec<u8>,
    largest_recent_batch: usize,
    /// The segment ends with this batch, if it then has so many bytes.
    ends_at: Option<u32>,
}

/// Appends on their way to the disk. Batches must be written in the order in which they were sealed.
#[derive(Debug)]
pub struct Batch {
    pub(super) address: Address,
    pub(super) number: u64,
    pub(super) mark: Mark,
    pub(super) bytes: Vec<u8>,
    pub(super) entries: Vec<(EntryHeader, Range<usize>)>,
}

impl Batch {
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }
}

impl LogBuffer {
    pub(crate) fn new(segment: SegmentId, number: u64, segment_bytes: u32) -> LogBuffer {
        LogBuffer {
            segment_bytes,
            address: segment.at(0),
            number,
            bytes: vec![0; HEADER_BYTES],
            entries: Vec::new(),
            spare: Vec::new(),
            largest_recent_batch: 0,
            ends_at: None,
        }
    }

    /// How many bytes wait to be sealed.
    pub fn len(&self) -> usize {
        self.bytes.len() - HEADER_BYTES
    }

    /// Whether nothing has been appended since the last seal.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Ends the batch, unless it is empty.
    pub fn seal(&mut self, mark: Mark) -> Option<Batch> {
        if self.is_empty() {
            return None;
        }
        let length = frame::batch_bytes(self.len());
        let mut bytes = std::mem::take(&mut self.spare);
        bytes.clear();
        if bytes.capacity() < length.min(ALWAYS_KEPT_BYTES) {
            // To grow it would copy its old contents, while all workers wait.
            bytes = Vec::with_capacity((2 * length).min(ALWAYS_KEPT_BYTES));
        }
        self.largest_recent_batch -= self.largest_recent_batch / FORGETTING_DIVISOR;
        self.largest_recent_batch = self.largest_recent_batch.max(length);
        bytes.resize(HEADER_BYTES, 0);
        std::mem::swap(&mut bytes, &mut self.bytes);
        let next_entries = Vec::with_capacity(self.entries.len());
        let entries = std::mem::replace(&mut self.entries, next_entries);
        let batch = Batch { address: self.address, number: self.number, mark, bytes, entries };

        // The next batch's place is fixed before its size is known, so this one's stands in for it.
        let (segment, end) = (SegmentId::of(self.address), offset_of(self.address) + length as u32);
        let is_ending = self.ends_at.take().is_some_and(|least| end >= least);
        let fits = end as usize + length <= self.segment_bytes as usize && !is_ending;
        self.address = if fits { segment.at(end) } else { segment.next().at(0) };
        self.number += 1;
        Some(batch)
    }

    /// Takes back the memory of a batch that has been written.
    pub fn recycle(&mut self, batch: Batch) {
        if batch.bytes.capacity() <= ALWAYS_KEPT_BYTES.max(8 * self.largest_recent_batch) {
            self.spare = batch.bytes;
        }
    }

    fn placed(&self, start: usize, length: usize) -> Address {
        assert!(length <= MAX_ENTRY_BYTES, "an append of {length} bytes is too large");
        assert!(self.bytes.len() <= MAX_BATCH_BYTES, "the log is too far behind");
        Address(self.address.0 + start as u64)
    }
}

impl Log for LogBuffer {
    fn append_entry(&mut self, header: EntryHeader, data: &[u8]) -> Address {
        let start = frame::put_entry(&mut self.bytes, &header, data);
        self.entries.push((header, start..start + data.len()));
        self.placed(start, data.len())
    }

    fn append_note(&mut self, note: &[u8]) -> Address {
        let start = frame::put_note(&mut self.bytes, note);
        self.placed(start, note.len())
    }

    fn end_segment(&mut self) {
        self.ends_at.get_or_insert(self.segment_bytes / SHORTEST_DIVISOR);
    }

    fn leave_segment(&mut self, address: Address) {
        if SegmentId::of(address) == SegmentId::of(self.address) {
            self.ends_at = Some(0);
        }
    }
}
