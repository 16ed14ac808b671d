//! Makes batches durable, one at a time, in such a way that recovery can tell a torn batch from a damaged one.
//!
//! A crash leaves each sector old or new. So a batch is torn exactly if one of its sectors still has what it had before,
//! and the writer sees to it that recovery knows what that was:
//!
//! - Each batch is followed by at least one sector of [filler](Secret::fill), so the next header lies over filler.
//! - Beyond the filler lie the file's [old sectors](OldSectors): zeros, or hashed ones if it has been recycled.
//! - The file's durable length stays ahead of the log, so a file that ends too soon is damaged.
//! - Damage can make zeros too. So once a batch beyond the filler is synced, a [receipt](Secret::receipt) is written
//!   behind it. Where the file held zeros, that is synced too before the batch counts as durable. Elsewhere a power cut
//!   could take it anyway, and a batch that has [bypassed the page cache](DirectWriter) gets none.
//!
//! Any other batch takes one sync, with two exceptions. One that is far larger than those before it may have to sync the file's
//! length first. And a segment's first batch is synced before the file gets its name, after which the filler is cut off
//! the previous segment, so that the loss of the newest file is noticed too.
//!
//! A sync that allocates blocks takes about twice as long as one that overwrites. So in a new file, small batches
//! write filler well ahead, unless the log is so busy that writing it twice costs more. Journals 1450 and 1662 have the figures.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use runnel_model::message::Address;
use runnel_model::storage::{Done, Mark};

use super::buffer::{Append, Batch};
use super::direct::DirectWriter;
use super::frame::{self, HEADER_BYTES, Header, Secret};
use super::{EMPTY_LOG, OldSectors};
use crate::disk::{Disk, File, PAGE_BYTES, SECTOR_BYTES};
use crate::error::Error;
use crate::folder::if_present;
use crate::parts::Parts;
use crate::reserve::is_out_of_room;
use crate::segments::{SegmentId, offset_of};

/// A buffer that is larger than this is kept only while batches need a good part of it.
const ALWAYS_KEPT_BYTES: usize = 4 << 20;
/// How much filler is added at a time. More would make that one sync noticeably slow.
const REFILL_BYTES: usize = 512 << 10;
/// Filler is added when less than this is left.
const LOW_FILLER_BYTES: usize = 128 << 10;
/// No filler is added with a larger batch than this, since too few syncs would gain from it.
const SMALL_BATCH_BYTES: usize = 64 << 10;
/// A busy log writes no filler ahead once its batches average this much. A receipt takes a page, so it would save nothing for smaller ones.
const FRUGAL_BATCH_BYTES: usize = 2 * PAGE_BYTES;
/// That is a moving average over about so many batches.
const AVERAGED_BATCHES: usize = 32;
/// Such a batch takes two syncs and three pages beyond its own, so they are kept this far apart.
const FRUGAL_INTERVAL: Duration = Duration::from_micros(1_500);
/// Batches also grow when each sync is slow, and a second sync would then double every wait. That is taken to be the
/// case after a batch that took this long, at fewer bytes a second than any sound disk can write.
const SLOW_BATCH: Duration = Duration::from_millis(100);
const SLOW_BYTES_PER_SECOND: f64 = (8 << 20) as f64;
/// After two batches in a row that took this long, the log pauses for the shorter one's time divided by [`PAUSE_DIVISOR`].
const CRAWLING_BATCH: Duration = Duration::from_millis(400);
const PAUSE_DIVISOR: u32 = 32;
/// While syncs are slow, the filler has room for so many batches like the present one, within a limit.
const BATCHES_OF_FILLER: usize = 4;
const MAX_FILLER_BYTES: usize = 16 << 20;
/// When the filler runs out, the file's length leaves room for so many batches like the present one,
const BATCHES_AHEAD: usize = 4;
/// and at least for a segment's size divided by this.
const AHEAD_DIVISOR: usize = 8;

/// The end of the log.
pub struct LogWriter {
    parts: Arc<Parts>,
    secret: Secret,
    number: u64,
    /// Where the last batch ends, unless the log is empty.
    end: Option<Address>,
    /// Whether that batch reached beyond the filler.
    was_beyond_filler: bool,
    /// The file of that batch, if this writer wrote it.
    file: Option<Arc<dyn File>>,
    /// What `file` held before.
    old: OldSectors,
    /// What its batches have put there.
    written: OldSectors,
    /// The offset in `file` up to which the filler is durable.
    filled_to: usize,
    /// The durable length of `file` is at least this.
    length: usize,
    /// What the last batch wrote, with its filler. Otherwise the filler itself would keep a disk looking slow.
    last_written_bytes: usize,
    average_batch_bytes: usize,
    /// How long a batch has taken, on average.
    average_duration: Duration,
    are_syncs_slow: bool,
    /// Of the last two batches.
    durations: [Duration; 2],
    /// The memory of the last batch.
    encoded: Vec<u8>,
    direct: DirectWriter,
}

impl LogWriter {
    pub(crate) fn new(parts: Arc<Parts>, secret: Secret, number: u64, end: Option<Address>) -> LogWriter {
        let (was_beyond_filler, file, old, written, filled_to, length) = Default::default();
        LogWriter {
            parts,
            secret,
            number,
            end,
            was_beyond_filler,
            file,
            old,
            written,
            filled_to,
            length,
            last_written_bytes: 0,
            average_batch_bytes: 0,
            average_duration: FRUGAL_INTERVAL,
            are_syncs_slow: false,
            durations: Default::default(),
            encoded: Vec::new(),
            direct: DirectWriter::default(),
        }
    }

    /// Whether the log is in a new file, and writes so much that bytes matter more than the time of one sync.
    ///
    /// They do not while the disk is quicker than a frugal log's pace, and so has bandwidth to spare. If filler uses that
    /// up, batches slow down and the log becomes frugal (journal 4322).
    fn is_frugal(&self) -> bool {
        self.old.0.is_empty()
            && (self.average_duration >= FRUGAL_INTERVAL || self.parts.throughput.is_very_busy())
            && self.average_batch_bytes >= FRUGAL_BATCH_BYTES
            && self.parts.throughput.is_busy()
    }

    /// How long after the beginning of the last write the next batch should be sealed, at the earliest.
    pub fn shortest_interval(&self) -> Duration {
        if self.is_frugal() { FRUGAL_INTERVAL } else { Duration::ZERO }
    }

    /// How long after the end of the last write the next batch should be sealed, at the earliest.
    ///
    /// What a sync confirms is answered within a round trip: a vote by the leader's first entry, and that by a client's call. On a
    /// very slow disk the answer would just miss the next batch, and wait for two.
    pub fn pause(&self) -> Duration {
        let shorter = self.durations[0].min(self.durations[1]);
        if self.are_syncs_slow && shorter >= CRAWLING_BATCH {
            shorter / PAUSE_DIVISOR
        } else {
            Duration::ZERO
        }
    }

    /// Tells the writer how long the last [`LogWriter::write`] took.
    pub fn record_duration(&mut self, took: Duration) {
        self.durations = [self.durations[1], took];
        let batches = AVERAGED_BATCHES as u32;
        self.average_duration = (self.average_duration * (batches - 1) + took) / batches;
        self.are_syncs_slow = took >= SLOW_BATCH
            && (self.last_written_bytes as f64) < SLOW_BYTES_PER_SECOND * took.as_secs_f64();
    }

    /// Writes and syncs a batch, and gives [`Done::Synced`].
    pub fn write(&mut self, batch: Batch) -> Result<Done, Error> {
        let Batch { address, number, mark, appends, length } = batch;
        let mut bytes = std::mem::take(&mut self.encoded);
        bytes.clear();
        bytes.reserve(HEADER_BYTES + length + 2 * PAGE_BYTES);
        bytes.resize(HEADER_BYTES, 0);
        for Append { entry, data } in appends {
            frame::put_append(&mut bytes, entry.as_ref(), &data);
        }
        assert_eq!(bytes.len(), HEADER_BYTES + length, "each append lies at the address that it was given");
        let done = self.write_encoded(address, number, mark, &mut bytes);
        if bytes.capacity() <= ALWAYS_KEPT_BYTES.max(8 * self.average_batch_bytes) {
            self.encoded = bytes;
        }
        done
    }

    /// `bytes` has room for the header, and then the appends.
    fn write_encoded(
        &mut self,
        address: Address,
        number: u64,
        mark: Mark,
        bytes: &mut Vec<u8>,
    ) -> Result<Done, Error> {
        assert_eq!(number, self.number, "a batch was skipped, or the log was used after an error");
        let appends = &bytes[HEADER_BYTES..];
        let (length, checksum) = (appends.len() as u32, crc32fast::hash(appends));
        let (offset, batch_bytes) = (offset_of(address) as usize, frame::batch_bytes(length as usize));
        bytes.resize(batch_bytes, 0);
        let end = Address(address.0 + batch_bytes as u64);
        self.parts.throughput.add(batch_bytes);
        self.last_written_bytes = batch_bytes;
        self.average_batch_bytes =
            (self.average_batch_bytes * (AVERAGED_BATCHES - 1) + batch_bytes) / AVERAGED_BATCHES;

        let file = self.file.clone().filter(|_| self.end == Some(address));
        let is_beyond_filler = file.is_some() && offset + batch_bytes >= self.filled_to;
        let closing = file.is_none().then(|| std::mem::take(&mut self.written));
        let hashes = self.written.put(bytes, offset, self.secret);
        let old_sectors = is_beyond_filler.then(|| self.old.count_by(hashes, bytes, offset));
        Header { address, number, mark, length, checksum, old_sectors }.encode(bytes, self.secret);
        self.written.put(&bytes[..SECTOR_BYTES], offset, self.secret);
        if let Some(file) = file {
            self.make_way(&*file, offset + batch_bytes + SECTOR_BYTES)?;
            let was_direct = self.store(&*file, address, bytes)?;
            // Zeros in place of this batch could also pass for a tear in the filler behind the last one.
            if is_beyond_filler || self.was_beyond_filler {
                let had_zeros = self.old.has_zeros_in(offset..offset + batch_bytes, self.secret);
                if !was_direct {
                    write_receipt(&*file, end, self.secret)?;
                } else if had_zeros {
                    // Through the page cache, the system would first have to read the receipt's page.
                    let rest_of_page = &mut bytes[batch_bytes..];
                    rest_of_page[..SECTOR_BYTES].copy_from_slice(&self.secret.receipt(end));
                    self.direct.write(&*file, rest_of_page, offset + batch_bytes)?;
                }
                if had_zeros {
                    file.sync()?;
                }
            }
        } else {
            self.begin_segment(address, bytes)?;
            // A quiet log can afford to read its files again. The first segment of a run follows one that it has not hashed.
            if let Some((end, hashes)) = self.end.zip(closing.filter(|it| !it.0.is_empty()))
                && self.parts.throughput.is_busy()
            {
                self.parts.spares.own_sums.add(SegmentId::of(end), hashes);
            }
        }

        (self.number, self.end) = (number + 1, Some(end));
        self.was_beyond_filler = is_beyond_filler;
        self.parts.counters.log_bytes.add(batch_bytes);
        self.parts.counters.log_syncs.add(1);
        self.parts.segments.extend_to(end);
        Ok(Done::Synced(end, mark))
    }

    /// Stores the first batch of a segment.
    fn begin_segment(&mut self, address: Address, batch: &mut Vec<u8>) -> Result<(), Error> {
        let segment = SegmentId::of(address);
        let (mut spare, file) = self.parts.spares.take(segment)?;
        self.filled_to = 0;
        self.length = file.length()? as usize;
        self.old = std::mem::take(&mut spare.old);
        self.store(&*file, address, batch)?;
        let disk = &*self.parts.disk;
        spare.rename(disk, segment)?;
        disk.sync_names()?;
        self.file = Some(file);

        match self.end {
            Some(previous_end) => close_segment(disk, previous_end),
            None => Ok(disk.remove(EMPTY_LOG).and_then(|()| disk.sync_names())?),
        }
    }

    /// Sees to it that the file durably has `length` bytes, which it nearly always has already.
    fn make_way(&mut self, file: &dyn File, length: usize) -> io::Result<()> {
        if self.length < length {
            file.set_length(length as u64).and_then(|()| file.sync())?;
            self.length = length;
        }
        Ok(())
    }

    /// Writes a batch and syncs it, and sees to it that at least one sector of filler follows. Says whether it has
    /// bypassed the page cache, in which case `batch` now ends with filler, up to the end of a page.
    fn store(&mut self, file: &dyn File, address: Address, batch: &mut Vec<u8>) -> io::Result<bool> {
        let (segment, offset, length) = (SegmentId::of(address), offset_of(address) as usize, batch.len());
        let end = offset + length;
        let wants_direct = self.parts.throughput.is_very_busy() && self.parts.throughput.is_busy();
        let needed_end = if end < self.filled_to && !wants_direct { end } else { end + SECTOR_BYTES };
        // To change part of a page that is not cached, the system would first have to read it.
        let written_end = needed_end.next_multiple_of(PAGE_BYTES).min(self.segment_end()).max(needed_end);
        batch.resize(written_end - offset, 0);
        self.secret.fill(&mut batch[length..], segment.at(end as u32));
        let is_direct = wants_direct && written_end.is_multiple_of(PAGE_BYTES);
        if is_direct {
            self.direct.write(file, batch, offset)?;
        } else {
            file.write_at(batch, offset as u64)?;
        }
        self.direct.note_batch(&batch[..length], offset);

        let filled_to = self.filled_to.max(written_end);
        let wanted = self.filler_wanted(length, filled_to - end);
        let added = self.add_filler(file, segment.at(filled_to as u32), wanted)?;
        self.length = self.length.max(filled_to + added);
        let ahead = (BATCHES_AHEAD * length).clamp(self.segment_end() / AHEAD_DIVISOR, self.segment_end());
        if filled_to + added < end + LOW_FILLER_BYTES && self.length < end + ahead {
            self.length = (written_end + 2 * ahead).next_multiple_of(SECTOR_BYTES);
            file.set_length(self.length as u64)?;
        }
        file.sync()?;
        if added > 0 {
            // The filler lies in large pages of the system's cache, and every small write would dirty a whole such page.
            file.uncache_from(written_end as u64);
        }
        self.filled_to = filled_to + added;
        self.last_written_bytes += added;
        Ok(is_direct)
    }

    /// How much filler to add with a batch of `length` bytes, which leaves `left` of it.
    fn filler_wanted(&self, length: usize, left: usize) -> usize {
        if !self.old.0.is_empty() {
            0
        } else if self.are_syncs_slow {
            let ahead = (REFILL_BYTES + BATCHES_OF_FILLER * length).min(MAX_FILLER_BYTES - REFILL_BYTES);
            // A little with every batch would make every sync lengthen the file.
            ahead.saturating_sub(left).next_multiple_of(REFILL_BYTES)
        } else if self.is_frugal() {
            0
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
        self.parts.throughput.segment_bytes() as usize / SECTOR_BYTES * SECTOR_BYTES
    }
}

/// Records that the batch before `end` is durable. A full disk that can't even overwrite a sector goes without.
pub(super) fn write_receipt(file: &dyn File, end: Address, secret: Secret) -> io::Result<()> {
    match file.try_write_at(&secret.receipt(end), offset_of(end).into()) {
        Err(error) if is_out_of_room(&error) => Ok(()),
        result => result,
    }
}

/// Cuts a segment off at its `end`. Without the filler there, recovery requires a later segment, which must be durable
/// by now. This also rids a recycled file of the last of its old messages.
pub(super) fn close_segment(disk: &dyn Disk, end: Address) -> Result<(), Error> {
    let (segment, length) = (SegmentId::of(end), offset_of(end).into());
    let name = segment.file_name();
    let file = disk.open(&name).map_err(|error| Error::reading(&name, error))?;
    file.set_length(length).and_then(|()| file.sync())?;
    if_present(disk.remove(&segment.sums_name()))?;
    Ok(())
}
