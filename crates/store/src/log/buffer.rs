//! Gathers appends in memory, and gives each the address that it will have on disk.
//!
//! Threads take turns at appending, so an append is only queued. The writer copies it, and computes all checksums.

use std::sync::Arc;

use bytes::Bytes;
use runnel_model::message::Address;
use runnel_model::storage::{EntryHeader, Log, MAX_ENTRY_BYTES, Mark};

use super::Throughput;
use super::frame::{self, ENTRY_TRAILER_BYTES, HEADER_BYTES};
use crate::segments::{SegmentId, offset_of};

/// An offset has 32 bits. The broker holds back new work long before this.
const MAX_BATCH_BYTES: usize = 1 << 30;

/// A segment that is ended early has at least its usual size divided by this, so that there are not too many.
const SHORTEST_DIVISOR: u32 = 8;

/// An entry, or without a header a note.
#[derive(Debug)]
pub(super) struct Append {
    pub entry: Option<EntryHeader>,
    pub data: Bytes,
}

/// The batch that is being filled. It does no IO.
#[derive(Debug)]
pub struct LogBuffer {
    throughput: Arc<Throughput>,
    shortest_segment_bytes: u32,
    address: Address,
    number: u64,
    appends: Vec<Append>,
    /// What they will take in the batch.
    length: usize,
    /// Where an append's head is encoded, to learn its length.
    head: Vec<u8>,
    /// The segment ends with this batch, if it then has so many bytes.
    ends_at: Option<u32>,
}

/// Appends on their way to the disk. Batches must be written in the order in which they were sealed.
#[derive(Debug)]
pub struct Batch {
    pub(super) address: Address,
    pub(super) number: u64,
    pub(super) mark: Mark,
    pub(super) appends: Vec<Append>,
    pub(super) length: usize,
}

impl Batch {
    pub fn bytes(&self) -> usize {
        self.length
    }
}

impl LogBuffer {
    pub(crate) fn new(segment: SegmentId, number: u64, throughput: Arc<Throughput>) -> LogBuffer {
        LogBuffer {
            shortest_segment_bytes: throughput.segment_bytes() / SHORTEST_DIVISOR,
            throughput,
            address: segment.at(0),
            number,
            appends: Vec::new(),
            length: 0,
            head: Vec::new(),
            ends_at: None,
        }
    }

    /// How many bytes wait to be sealed.
    pub fn len(&self) -> usize {
        self.length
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
        let room = Vec::with_capacity(self.appends.len());
        let appends = std::mem::replace(&mut self.appends, room);
        let batch = Batch {
            address: self.address,
            number: self.number,
            mark,
            appends,
            length: std::mem::take(&mut self.length),
        };

        // The next batch's place is fixed before its size is known, so this one's stands in for it.
        let (segment, end) = (SegmentId::of(self.address), offset_of(self.address) + length as u32);
        let is_ending = self.ends_at.take().is_some_and(|least| end >= least);
        let fits = end as usize + length <= self.throughput.segment_bytes() as usize && !is_ending;
        self.address = if fits { segment.at(end) } else { segment.next().at(0) };
        self.number += 1;
        Some(batch)
    }

    fn push(&mut self, entry: Option<EntryHeader>, data: Bytes) -> Address {
        assert!(data.len() <= MAX_ENTRY_BYTES, "an append of {} bytes is too large", data.len());
        self.head.clear();
        frame::put_head(&mut self.head, entry.as_ref(), data.len());
        let start = HEADER_BYTES + self.length + self.head.len();
        self.length += self.head.len() + data.len() + entry.map_or(0, |_| ENTRY_TRAILER_BYTES as usize);
        assert!(self.length <= MAX_BATCH_BYTES, "the log is too far behind");
        self.appends.push(Append { entry, data });
        Address(self.address.0 + start as u64)
    }
}

impl Log for LogBuffer {
    fn append_entry(&mut self, header: EntryHeader, data: &[u8]) -> Address {
        self.push(Some(header), Bytes::copy_from_slice(data))
    }

    fn append_shared_entry(&mut self, header: EntryHeader, data: &Bytes) -> Address {
        self.push(Some(header), data.clone())
    }

    fn append_note(&mut self, note: &[u8]) -> Address {
        self.push(None, Bytes::copy_from_slice(note))
    }

    fn end_segment(&mut self) {
        self.ends_at.get_or_insert(self.shortest_segment_bytes);
    }

    fn leave_segment(&mut self, address: Address) {
        if SegmentId::of(address) == SegmentId::of(self.address) {
            self.ends_at = Some(0);
        }
    }
}
