//! Makes batches durable, one at a time, in such a way that recovery can tell a torn batch from a damaged one.
//!
//! The writer keeps [filler](Secret::fill) ahead of the log, and never lets a header reach the disk unless every sector
//! of its batch is either durable or lies over durable filler. So whatever a crash leaves unfinished still has filler in
//! it, and a batch that fails its checksum without any filler was once whole. There are three ways to write a batch:
//!
//! - Nearly all batches fit into the filler, and take one sync. That sync also adds filler when it runs low.
//! - A batch that does not fit is synced without its first sector, which follows in a second sync.
//! - A segment's first batch is synced before the file gets its name. Then the filler at the end of the previous
//!   segment is overwritten, so that the loss of the newest file is noticed too.
//!
//! The filler also makes syncs cheap. One that makes a file longer must write the file system's own records as
//! well, and takes about twice as long as one that overwrites.

use std::borrow::BorrowMut;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use runnel_model::message::Address;
use runnel_model::storage::Done;

use super::EMPTY_LOG;
use super::buffer::Batch;
use super::frame::{self, HEADER_BYTES, Header, Secret};
use crate::disk::{Disk, File, SECTOR_BYTES};
use crate::error::Error;
use crate::parts::Parts;
use crate::reserve::is_out_of_room;
use crate::segments::{SegmentId, offset_of};

const PAGE_BYTES: usize = 4096;
/// How much filler is added at a time. More would make that one sync noticeably slow.
const REFILL_BYTES: usize = 512 << 10;
/// Filler is added when less than this is left.
const LOW_FILLER_BYTES: usize = 128 << 10;
/// No filler is added with a larger batch than this. Large batches mean that the disk's bandwidth is the limit, and
/// filler would double what is written.
const SMALL_BATCH_BYTES: usize = 64 << 10;
/// Batches also grow when each sync is slow, and a second sync would then double every wait. That is taken to be the
/// case after a batch that took this long, at fewer bytes a second than any sound disk can write.
const SLOW_BATCH: Duration = Duration::from_millis(100);
const SLOW_BYTES_PER_SECOND: f64 = (8 << 20) as f64;
/// While syncs are slow, the filler has room for so many batches like the present one, within a limit.
const BATCHES_OF_FILLER: usize = 4;
const MAX_FILLER_BYTES: usize = 16 << 20;

/// The end of the log.
pub struct LogWriter {
    parts: Arc<Parts>,
    secret: Secret,
    number: u64,
    /// Where the last batch ends, unless the log is empty.
    end: Option<Address>,
    /// The file of that batch, if this writer wrote it.
    file: Option<Arc<dyn File>>,
    /// The offset in `file` up to which the filler is durable.
    filled_to: usize,
    /// What the last batch wrote, with its filler. Otherwise the filler itself would keep a disk looking slow.
    last_written_bytes: usize,
    are_syncs_slow: bool,
}

impl LogWriter {
    pub(crate) fn new(parts: Arc<Parts>, secret: Secret, number: u64, end: Option<Address>) -> LogWriter {
        LogWriter {
            parts,
            secret,
            number,
            end,
            file: None,
            filled_to: 0,
            last_written_bytes: 0,
            are_syncs_slow: false,
        }
    }

    /// Tells the writer, which has no clock, how long the last [`LogWriter::write`] took.
    pub fn record_duration(&mut self, took: Duration) {
        self.are_syncs_slow = took >= SLOW_BATCH
            && (self.last_written_bytes as f64) < SLOW_BYTES_PER_SECOND * took.as_secs_f64();
    }

    /// Writes and syncs a batch, and gives [`Done::Synced`]. A caller that only lends the batch can reuse its memory.
    pub fn write(&mut self, mut batch: impl BorrowMut<Batch>) -> Result<Done, Error> {
        let Batch { address, number, mark, ref mut bytes } = *batch.borrow_mut();
        assert_eq!(number, self.number, "a batch was skipped, or the log was used after an error");
        let (header, appends) = bytes.split_at_mut(HEADER_BYTES);
        let (length, checksum) = (appends.len() as u32, crc32fast::hash(appends));
        Header { address, number, mark, length, checksum }.encode(header, self.secret);
        let batch_bytes = frame::batch_bytes(length as usize);
        bytes.resize(batch_bytes, 0);
        let end = Address(address.0 + batch_bytes as u64);

        self.last_written_bytes = batch_bytes;
        match self.file.clone().filter(|_| self.end == Some(address)) {
            None => self.begin_segment(address, bytes)?,
            Some(file) if (offset_of(end) as usize) < self.filled_to => self.store(&*file, address, bytes)?,
            Some(file) => self.store_header_last(&*file, address, bytes)?,
        }

        (self.number, self.end) = (number + 1, Some(end));
        self.parts.counters.log_bytes.add(batch_bytes);
        self.parts.counters.log_syncs.add(1);
        self.parts.segments.extend_to(end);
        Ok(Done::Synced(end, mark))
    }

    /// Stores the first batch of a segment.
    fn begin_segment(&mut self, address: Address, batch: &mut Vec<u8>) -> Result<(), Error> {
        let segment = SegmentId::of(address);
        let (spare, file) = self.parts.spares.take(segment)?;
        self.filled_to = 0;
        self.store(&*file, address, batch)?;
        let disk = &self.parts.disk;
        disk.rename(&spare, &segment.file_name())?;
        disk.sync_names()?;
        self.file = Some(file);

        match self.end {
            Some(previous_end) => close_segment(&**disk, previous_end),
            None => Ok(disk.remove(EMPTY_LOG).and_then(|()| disk.sync_names())?),
        }
    }

    /// Stores a batch that reaches beyond the durable filler.
    fn store_header_last(
        &mut self,
        file: &dyn File,
        address: Address,
        batch: &mut Vec<u8>,
    ) -> io::Result<()> {
        let first_sector = batch[..SECTOR_BYTES].to_vec();
        self.secret.fill(&mut batch[..SECTOR_BYTES], address);
        self.store(file, address, batch)?;
        file.write_at(&first_sector, offset_of(address).into())?;
        file.sync()
    }

    /// Writes a batch and syncs it, and sees to it that at least one sector of filler follows.
    fn store(&mut self, file: &dyn File, address: Address, batch: &mut Vec<u8>) -> io::Result<()> {
        let (segment, offset, length) = (SegmentId::of(address), offset_of(address) as usize, batch.len());
        let end = offset + length;
        let needed_end = if end < self.filled_to { end } else { end + SECTOR_BYTES };
        // To change part of a page that is not cached, the system would first have to read it.
        let written_end = needed_end.next_multiple_of(PAGE_BYTES).min(self.segment_end()).max(needed_end);
        batch.resize(written_end - offset, 0);
        self.secret.fill(&mut batch[length..], segment.at(end as u32));
        file.write_at(batch, offset as u64)?;

        let filled_to = self.filled_to.max(written_end);
        let wanted = self.filler_wanted(length, filled_to - end);
        let added = self.add_filler(file, segment.at(filled_to as u32), wanted)?;
        file.sync()?;
        if added > 0 {
            // The filler lies in large pages of the system's cache, and every small write would dirty a whole such page.
            file.uncache_from(written_end as u64);
        }
        self.filled_to = filled_to + added;
        self.last_written_bytes += added;
        Ok(())
    }

    /// How much filler to add with a batch of `length` bytes, which leaves `left` of it.
    fn filler_wanted(&self, length: usize, left: usize) -> usize {
        if self.are_syncs_slow {
            let ahead = (REFILL_BYTES + BATCHES_OF_FILLER * length).min(MAX_FILLER_BYTES - REFILL_BYTES);
            // A little with every batch would make every sync lengthen the file.
            ahead.saturating_sub(left).next_multiple_of(REFILL_BYTES)
        } else if length <= SMALL_BATCH_BYTES && left < LOW_FILLER_BYTES {
            REFILL_BYTES
        } else {
            0
        }
    }

    /// Writes filler at `address`, up to the end of the segment at most, and returns how much. This filler only saves
    /// time, so a disk that is short of room gets none, and it never releases the reserve or waits for room.
    fn add_filler(&self, file: &dyn File, address: Address, wanted: usize) -> io::Result<usize> {
        let Parts { options, spares, disk, .. } = &*self.parts;
        let length = wanted.min(self.segment_end().saturating_sub(offset_of(address) as usize));
        // The reclaimer pauses the spares only at its next step, which is too late after a start or a sudden loss of room.
        let needed = options.min_free_bytes.saturating_add(length as u64);
        if length == 0 || spares.is_paused() || disk.free_bytes()? < needed {
            return Ok(0);
        }
        let mut filler = vec![0; length];
        self.secret.fill(&mut filler, address);
        match file.try_write_at(&filler, offset_of(address).into()) {
            Ok(()) => Ok(length),
            Err(error) if is_out_of_room(&error) => Ok(0),
            Err(error) => Err(error),
        }
    }

    /// The offset at which a segment's last whole sector ends.
    fn segment_end(&self) -> usize {
        self.parts.options.segment_bytes as usize / SECTOR_BYTES * SECTOR_BYTES
    }
}

/// Overwrites the filler, or the torn batch's header, at the `end` of a segment, so that recovery requires a later
/// segment. That one must be durable by now.
pub(super) fn close_segment(disk: &dyn Disk, end: Address) -> Result<(), Error> {
    let name = SegmentId::of(end).file_name();
    let file = disk.open(&name).map_err(|error| Error::reading(&name, error))?;
    // The rest of a recycled file has old messages, and erasure relies on their going now.
    let rest = file.length()?.saturating_sub(offset_of(end).into()) as usize;
    file.write_at(&vec![0; rest.max(SECTOR_BYTES)], offset_of(end).into())?;
    Ok(file.sync()?)
}
