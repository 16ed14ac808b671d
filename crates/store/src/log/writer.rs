//! Makes batches durable, one at a time. So only the log's very last batch can ever be torn.

use std::borrow::BorrowMut;
use std::sync::Arc;

use runnel_core::storage::Done;

use super::buffer::Batch;
use super::frame::{self, HEADER_BYTES, Header};
use crate::disk::File;
use crate::error::Error;
use crate::parts::Parts;
use crate::segments::{SegmentId, offset_of};

const PAGE_BYTES: usize = 4096;

/// The end of the log.
pub struct LogWriter {
    parts: Arc<Parts>,
    number: u64,
    open: Option<(SegmentId, Arc<dyn File>)>,
}

impl LogWriter {
    pub(crate) fn new(parts: Arc<Parts>, number: u64) -> LogWriter {
        LogWriter { parts, number, open: None }
    }

    /// Writes and syncs a batch, and gives [`Done::Synced`]. A caller that only lends the batch can reuse its memory.
    pub fn write(&mut self, mut batch: impl BorrowMut<Batch>) -> Result<Done, Error> {
        let Batch { address, number, mark, ref mut bytes } = *batch.borrow_mut();
        assert_eq!(number, self.number, "a batch was skipped, or the log was used after an error");
        let (segment, offset) = (SegmentId::of(address), offset_of(address) as usize);
        let file = match &mut self.open {
            Some((open, file)) if *open == segment => file,
            open => &open.insert((segment, self.parts.spares.begin(segment)?)).1,
        };

        let (header, appends) = bytes.split_at_mut(HEADER_BYTES);
        let (length, checksum) = (appends.len() as u32, crc32fast::hash(appends));
        Header { address, number, mark, length, checksum }.encode(header);
        let end = offset + frame::batch_bytes(appends.len());
        // To change part of a page of a recycled file, the system would first have to read it.
        let page_end = end.next_multiple_of(PAGE_BYTES).min(self.parts.options.segment_bytes as usize);
        bytes.resize(end.max(page_end) - offset, 0);
        file.write_at(bytes, offset as u64)?;
        file.sync()?;

        self.number += 1;
        self.parts.counters.log_bytes.add(end - offset);
        self.parts.counters.log_syncs.add(1);
        self.parts.segments.extend_to(segment.at(end as u32));
        Ok(Done::Synced(segment.at(end as u32), mark))
    }
}
