//! Reads the log back at a start, and tells a torn tail from damage.
//!
//! The [writer](super::writer) sees to it that the newest segment always ends in filler, or in a batch that still has
//! a sector as it was before, and so was never reported as durable. Any other end is damage, however the last batch
//! looks: it may have held a vote or an acknowledged message. So is a gap in the batches' numbers, a later batch behind
//! the end, and an end before the one that a checkpoint saw. After damage nothing on the disk is changed.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use runnel_model::message::Address;
use runnel_model::notes;
use runnel_model::storage::{Logged, Mark};

use super::frame::{self, Header, Secret};
use super::writer::{close_segment, write_receipt};
use super::{EMPTY_LOG, OldSectors};
use crate::catalog::Catalog;
use crate::disk::{Disk, SECTOR_BYTES};
use crate::error::{Error, is_bad_sector};
use crate::parallel;
use crate::segments::{SUMS_ENDING, SegmentId, offset_of};
use crate::spares::{is_recycled_spare, is_spare};

/// With this much free, a start does not need the room that spares take.
const AMPLE_BYTES: u64 = 1 << 30;
/// So many segments are read at once. Most of that time goes to faults of fresh pages.
const PARALLEL_READS: usize = 8;
/// A smaller file is not worth a thread.
const THREAD_BYTES: u64 = 1 << 20;

/// What the segment files held. All of it is durable.
#[derive(Debug, Default)]
pub struct Replay {
    /// From the catalog's `replay_from` on.
    pub log: Vec<Logged>,
    /// The last whole batch's.
    pub mark: Mark,
    /// The last whole batch's, or 0.
    pub number: u64,
    /// The segments that are needed, with their lengths in use.
    pub lengths: BTreeMap<SegmentId, u32>,
    /// Whether a batch was begun and not finished.
    pub torn: bool,
    /// Where the batches end in each segment that has been read.
    pub ends: Vec<Address>,
    /// Whether what follows the last of those ends shows that no durable batch did.
    is_end_proven: bool,
    /// Whether that segment has a batch that reached beyond the filler.
    needs_receipt: bool,
    last_batch: Option<(Address, Vec<u8>)>,
    /// The files that a crash has left over.
    leftovers: Vec<String>,
    /// Those of them that [`recover`] has left for the caller to remove.
    pub stale_spares: Vec<String>,
}

/// All the bytes of a segment's file, with noise for any sector that the disk can't read. Zeros could pass for a tear.
fn read_file(disk: &dyn Disk, name: &str, length: u64, secret: Secret) -> Result<Vec<u8>, Error> {
    let (file, mut bytes) = (disk.open(name)?, vec![0; length as usize]);
    match file.read_at(&mut bytes, 0) {
        Err(error) if is_bad_sector(&error) => {}
        result => return Ok(result.map(|()| bytes)?),
    }
    for (offset, sector) in (0..).step_by(SECTOR_BYTES).zip(bytes.chunks_mut(SECTOR_BYTES)) {
        match file.read_at(sector, offset) {
            Err(error) if is_bad_sector(&error) => secret.fill(sector, SegmentId::FIRST_KEPT.at(0)),
            result => result?,
        }
    }
    Ok(bytes)
}

/// A segment's file as a start finds it.
struct Found {
    segment: SegmentId,
    bytes: Bytes,
    old: OldSectors,
    secret: Secret,
}

impl Found {
    /// Reads some segments at once. Each comes with its length, and `sums` has the lengths of the files of hashes.
    fn read_all(
        disk: &dyn Disk,
        segments: &[(SegmentId, u64)],
        sums: &BTreeMap<String, u64>,
        secret: Secret,
    ) -> Result<Vec<Found>, Error> {
        let read = |(segment, length): (SegmentId, u64)| {
            let bytes = read_file(disk, &segment.file_name(), length, secret)?.into();
            let old = match sums.get_key_value(&segment.sums_name()) {
                Some((name, &length)) => OldSectors(read_file(disk, name, length, secret)?),
                None => OldSectors::default(),
            };
            Ok(Found { segment, bytes, old, secret })
        };
        std::thread::scope(|scope| {
            let begin = |&file: &(_, u64)| parallel::begin(scope, file.1 >= THREAD_BYTES, move || read(file));
            Vec::from_iter(segments.iter().map(begin)).into_iter().map(|finish| finish()).collect()
        })
    }

    fn header_at(&self, offset: usize) -> Option<Header> {
        Header::decode(self.bytes.get(offset..)?, self.segment.at(offset as u32), self.secret)
    }

    fn sector_at(&self, offset: usize) -> Option<&[u8; SECTOR_BYTES]> {
        self.bytes.get(offset..)?.first_chunk()
    }

    fn is_filler(&self, offset: usize) -> bool {
        self.secret.is_filler(self.bytes.get(offset..).unwrap_or_default(), self.segment.at(offset as u32))
    }

    fn is_receipt(&self, offset: usize) -> bool {
        self.secret.is_receipt(self.bytes.get(offset..).unwrap_or_default(), self.segment.at(offset as u32))
    }

    fn is_old(&self, offset: usize) -> bool {
        self.sector_at(offset).is_some_and(|sector| self.old.has(sector, offset, self.secret))
    }

    /// Whether no batch has been durable at `end`, where the whole batches end with `last`.
    fn is_end_proven(&self, end: usize, last: Option<Header>) -> bool {
        let mut rest = (end..self.bytes.len()).step_by(SECTOR_BYTES);
        let Some(next) = self.header_at(end) else {
            // A crash may have torn off only the filler behind the last batch. Nothing was written after that.
            let may_lack_filler = last.is_some_and(|last| last.old_sectors.is_some()) && self.is_old(end);
            return self.is_filler(end)
                || self.is_receipt(end)
                || may_lack_filler
                    && rest.all(|at| self.is_old(at) || self.is_filler(at) || self.sector_at(at).is_none());
        };
        let next_end = self.bytes.len().min(end + frame::batch_bytes(next.length as usize));
        let has_filler = (end..next_end).step_by(SECTOR_BYTES).any(|at| self.is_filler(at));
        let old_sectors = self.old.count_in(&self.bytes[end..next_end], end, self.secret);
        let has_old_sector = next.old_sectors.is_some_and(|expected| old_sectors > expected);
        has_filler || has_old_sector && !rest.any(|at| self.is_receipt(at))
    }
}

impl Replay {
    /// Where the log goes on. Never in an old segment, where a torn batch's remains would follow.
    pub fn next_segment(&self) -> SegmentId {
        self.lengths.range(..SegmentId::FIRST_KEPT).next_back().map_or(SegmentId(1), |(last, _)| last.next())
    }

    fn read_segment(&mut self, found: &Found, from: Address) -> Result<(), Error> {
        let Found { segment, ref bytes, .. } = *found;
        let header_at = |offset: usize| found.header_at(offset);
        let damaged = |offset: usize| {
            Error::Damaged(format!("{} lacks a batch that was durable, at {offset}", segment.file_name()))
        };

        let mut offset = 0;
        if segment == SegmentId::of(from) {
            let target = bytes.len().min(offset_of(from) as usize);
            let (mut at, mut first) = (0, None);
            while at < target {
                let header = header_at(at);
                first = header.or(first);
                at += header.map_or(SECTOR_BYTES, |header| frame::batch_bytes(header.length as usize));
            }
            let first = first.ok_or_else(|| damaged(target))?;
            (offset, self.number) = (offset_of(first.address) as usize, first.number.wrapping_sub(1));
        }

        let mut last = None;
        self.needs_receipt = false;
        while let Some(header) = header_at(offset) {
            if header.number != self.number.wrapping_add(1) {
                return Err(damaged(offset));
            }
            let Some(appends) = header.appends(&bytes[offset..]) else { break };
            let appends = frame::decode_appends(header.address, &bytes.slice_ref(appends));
            let unreadable =
                |_| Error::Unreadable(format!("the batch at {offset} of {}", segment.file_name()));
            let wanted = appends.map_err(unreadable)?.into_iter().filter(|(at, _)| *at >= from);
            // Entries share the file's memory, and go within seconds. Parts of a note may stay for good.
            self.log.extend(wanted.map(|(_, logged)| match logged {
                Logged::Note(note) => Logged::Note(Bytes::copy_from_slice(&note)),
                entry => entry,
            }));
            (self.mark, self.number, last) = (header.mark, header.number, Some(header));
            self.needs_receipt |= header.old_sectors.is_some();
            offset += frame::batch_bytes(header.length as usize);
        }

        self.is_end_proven = found.is_end_proven(offset, last);
        if (offset..bytes.len()).step_by(SECTOR_BYTES).skip(1).any(|later| header_at(later).is_some()) {
            return Err(damaged(offset));
        }
        if let Some(last) = last {
            self.last_batch = Some((last.address, bytes[offset_of(last.address) as usize..offset].to_vec()));
        }
        self.torn = header_at(offset).is_some();
        self.lengths.insert(segment, offset as u32);
        self.ends.push(segment.at(offset as u32));
        Ok(())
    }
}

/// Finds, without the index, the address from which the newest checkpoint's last note says to read the log.
pub fn find_replay_start(disk: &dyn Disk, secret: Secret) -> Result<Address, Error> {
    let mut files = disk.list()?;
    files.sort();
    for (name, length) in files.into_iter().rev() {
        let Some(segment) = SegmentId::from_file_name(&name).filter(|segment| !segment.is_kept()) else {
            continue;
        };
        let (bytes, mut offset, mut found) = (read_file(disk, &name, length, secret)?, 0, None);
        while offset < bytes.len() {
            let header = Header::decode(&bytes[offset..], segment.at(offset as u32), secret);
            if let Some(header) = header
                && let Some(appends) = header.appends(&bytes[offset..])
                && let Ok(appends) = frame::decode_appends(header.address, &Bytes::copy_from_slice(appends))
            {
                found = appends.iter().rev().find_map(|(_, logged)| notes::replay_start(logged)).or(found);
            }
            offset += header.map_or(SECTOR_BYTES, |header| frame::batch_bytes(header.length as usize));
        }
        if let Some(start) = found {
            return Ok(start);
        }
    }
    Err(Error::Damaged("the log has no note of a checkpoint".into()))
}

/// Makes the log of a new store. A start that was interrupted may have done so before.
pub fn create(disk: &dyn Disk) -> Result<(), Error> {
    match disk.create(EMPTY_LOG) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error.into()),
        _ => Ok(disk.sync_names()?),
    }
}

/// Checks the files against the catalog and replays the log, without changing anything.
pub fn check(disk: &dyn Disk, catalog: &Catalog, secret: Secret) -> Result<Replay, Error> {
    let from = catalog.replay_from();
    let mut replay = Replay::default();
    let mut files = disk.list()?;
    files.sort();
    let was_never_written = files.iter().any(|(name, _)| name == EMPTY_LOG);
    let mut sums: BTreeMap<_, _> = files.extract_if(.., |(name, _)| name.ends_with(SUMS_ENDING)).collect();
    let mut replayed = Vec::new();
    for (name, length) in files {
        let Some(segment) = SegmentId::from_file_name(&name) else {
            replay.leftovers.extend(Some(name).filter(|name| is_spare(name)));
            continue;
        };
        let length =
            u32::try_from(length).map_err(|_| Error::Damaged(format!("{name} is too long for a segment")))?;
        if !segment.is_kept() && segment >= SegmentId::of(from) {
            replayed.push((segment, length.into()));
        } else if let Some(&needed) = catalog.segments.get(&segment) {
            replay.lengths.insert(segment, needed.min(length));
        } else {
            replay.leftovers.push(name);
        }
    }
    for segments in replayed.chunks(PARALLEL_READS) {
        for found in Found::read_all(disk, segments, &sums, secret)? {
            replay.read_segment(&found, from)?;
        }
    }

    if let Some(&end) = replay.ends.last().filter(|_| !replay.is_end_proven) {
        let (name, offset) = (SegmentId::of(end).file_name(), offset_of(end));
        return Err(Error::Damaged(format!(
            "the log's end, from {offset} of {name} on, is damaged or missing"
        )));
    }
    // The next start may have to judge the same torn tail again.
    if let Some(&end) = replay.ends.last() {
        sums.remove(&SegmentId::of(end).sums_name());
    }
    // Erasure's removal of a segment's hashes may not have been durable.
    for segment in
        replay.lengths.keys().filter(|&&it| !it.is_kept() && !catalog.standing.erasure.is_stripped(it))
    {
        sums.remove(&segment.own_sums_name());
    }
    replay.leftovers.extend(sums.into_keys());
    match (replay.ends.is_empty(), was_never_written) {
        (true, false) => return Err(Error::Damaged("the log is missing".into())),
        (false, true) => replay.leftovers.push(EMPTY_LOG.into()),
        _ => {}
    }
    for (segment, needed) in &catalog.segments {
        let problem = match replay.lengths.get(segment) {
            None => "is missing".to_owned(),
            Some(found) if found < needed => format!("is sound for {found} bytes, but {needed} were durable"),
            Some(_) => continue,
        };
        return Err(Error::Damaged(format!("{} {problem}", segment.file_name())));
    }
    Ok(replay)
}

/// Prepares the node's log for use at a start, and returns what must be replayed. It takes the result of [`check`],
/// syncs the log's end, and removes what a crash left over.
pub fn recover(disk: &dyn Disk, mut replay: Replay, secret: Secret) -> Result<Replay, Error> {
    // The last batch may be only in the system's cache. If its sync failed, the system may even
    // have given up on it, so it is written anew.
    if let Some((address, bytes)) = replay.last_batch.take() {
        let file = disk.open(&SegmentId::of(address).file_name())?;
        file.write_at(&bytes, offset_of(address).into())?;
        file.sync()?;
        if replay.needs_receipt {
            write_receipt(&*file, Address(address.0 + bytes.len() as u64), secret)
                .and_then(|()| file.sync())?;
        }
    }
    // The first segment's name may not be durable yet, and a power cut must not take both that and its stand-in.
    if replay.leftovers.iter().any(|name| name == EMPTY_LOG) {
        disk.sync_names()?;
    }
    if disk.free_bytes()? >= AMPLE_BYTES {
        replay.stale_spares = replay.leftovers.extract_if(.., |name| is_recycled_spare(name)).collect();
    }
    replay.leftovers.iter().try_for_each(|name| disk.remove(name))?;
    disk.sync_names()?;
    // The writer may have been stopped between naming the newest segment and closing the one before.
    if let [.., previous_end, _] = replay.ends[..] {
        close_segment(disk, previous_end)?;
    }
    Ok(replay)
}
