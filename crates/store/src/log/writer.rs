//! Makes batches durable, one at a time. So only the log's very last batch can ever be torn.
//!
//! A sync that makes a file longer must also write the file system's own records, and takes about twice as long
//! as one that overwrites. So a small batch that extends its file is followed by zeros, in the same sync, and the
//! next hundred or so batches overwrite those. Recovery treats the zeros like the old contents of a recycled file.

use std::borrow::BorrowMut;
use std::io;
use std::sync::Arc;

use runnel_core::storage::Done;

use super::buffer::Batch;
use super::frame::{self, HEADER_BYTES, Header};
use crate::disk::File;
use crate::error::Error;
use crate::parts::Parts;
use crate::reserve::is_out_of_room;
use crate::segments::{SegmentId, offset_of};

const PAGE_BYTES: usize = 4096;
/// What is written behind a batch that extends its file. More would make that one sync noticeably slow.
static ZEROS: [u8; 512 << 10] = [0; 512 << 10];
/// No zeros follow a larger batch than this. Large batches mean that the disk's bandwidth is the limit, and
/// zeros would double what is written.
const SMALL_BATCH_BYTES: usize = 64 << 10;

/// The end of the log.
pub struct LogWriter {
    parts: Arc<Parts>,
    number: u64,
    open: Option<(SegmentId, Arc<dyn File>)>,
    /// The length of the open file, including zeros and a recycled file's old contents.
    file_bytes: usize,
}

impl LogWriter {
    pub(crate) fn new(parts: Arc<Parts>, number: u64) -> LogWriter {
        LogWriter { parts, number, open: None, file_bytes: 0 }
    }

    /// Writes and syncs a batch, and gives [`Done::Synced`]. A caller that only lends the batch can reuse its memory.
    pub fn write(&mut self, mut batch: impl BorrowMut<Batch>) -> Result<Done, Error> {
        let Batch { address, number, mark, ref mut bytes } = *batch.borrow_mut();
        assert_eq!(number, self.number, "a batch was skipped, or the log was used after an error");
        let (segment, offset) = (SegmentId::of(address), offset_of(address) as usize);
        let file = match &mut self.open {
            Some((open, file)) if *open == segment => file,
            open => {
                let file = self.parts.spares.begin(segment)?;
                self.file_bytes = file.length()? as usize;
                &open.insert((segment, file)).1
            }
        };

        let (header, appends) = bytes.split_at_mut(HEADER_BYTES);
        let (length, checksum) = (appends.len() as u32, crc32fast::hash(appends));
        Header { address, number, mark, length, checksum }.encode(header);
        let end = offset + frame::batch_bytes(appends.len());
        // To change part of a page of a recycled file, the system would first have to read it.
        let segment_bytes = self.parts.options.segment_bytes as usize;
        let page_end = end.next_multiple_of(PAGE_BYTES).min(segment_bytes);
        bytes.resize(end.max(page_end) - offset, 0);
        file.write_at(bytes, offset as u64)?;
        let written_end = offset + bytes.len();
        let wants_zeros = written_end > self.file_bytes && bytes.len() <= SMALL_BATCH_BYTES;
        let zeros = if wants_zeros { write_zeros(&self.parts, &**file, written_end)? } else { 0 };
        file.sync()?;
        if zeros > 0 {
            // The zeros lie in large pages of the system's cache, and every small write would dirty a whole such page.
            file.uncache_from(written_end as u64);
        }
        self.file_bytes = self.file_bytes.max(written_end + zeros);

        self.number += 1;
        self.parts.counters.log_bytes.add(end - offset);
        self.parts.counters.log_syncs.add(1);
        self.parts.segments.extend_to(segment.at(end as u32));
        Ok(Done::Synced(segment.at(end as u32), mark))
    }
}

/// Writes zeros at `offset`, up to the end of the segment at most, and returns how many. The zeros only save time,
/// so a disk that is short of room gets none, and they never release the reserve or wait for room.
fn write_zeros(parts: &Parts, file: &dyn File, offset: usize) -> io::Result<usize> {
    let zeros = ZEROS.len().min((parts.options.segment_bytes as usize).saturating_sub(offset));
    // The reclaimer pauses the spares only at its next step, which is too late after a start or a sudden loss of room.
    let needed = parts.options.min_free_bytes.saturating_add(zeros as u64);
    if zeros == 0 || parts.spares.is_paused() || parts.disk.free_bytes()? < needed {
        return Ok(0);
    }
    match file.try_write_at(&ZEROS[..zeros], offset as u64) {
        Ok(()) => Ok(zeros),
        Err(error) if is_out_of_room(&error) => Ok(0),
        Err(error) => Err(error),
    }
}
