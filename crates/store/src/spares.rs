//! Reclaimed files that wait to become the log's next segment.
//!
//! Overwriting blocks changes no metadata, and frees none that the device would have to discard, so it can be twice as
//! fast as writing a new file. A spare holds nothing of value, the log never waits for one, and none is used after a restart.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::counters::Counters;
use crate::disk::{Disk, File};
use crate::error::is_bad_sector;
use crate::folder::if_present;
use crate::log::{OldSectors, OwnSums, Secret, Throughput};
use crate::options::Options;
use crate::reserve::is_out_of_room;
use crate::segments::SegmentId;

/// Reclaiming comes in bursts, so one is too few to last until the next.
const MAX_READY: usize = 4;
/// A busy log needs those of a few seconds, since a burst follows each checkpoint.
const MAX_READY_WHEN_BUSY: usize = 64;
/// It gets them only if so many times their size is free, since nothing else counts on the room that spares hold.
const AMPLE_ROOM: u64 = 4;
/// A long segment has so many times the usual size. The disk may be full by the time that it is reclaimed, and the reserve must
/// then have room for twice its survivors (journal 4060).
const LONG_FACTOR: u32 = 2;
const ENDING: &str = ".spare";
const RECYCLED: &str = "recycled-";

/// Whether a file is a spare, or belongs to one.
pub fn is_spare(name: &str) -> bool {
    name.ends_with(ENDING)
}

/// Whether it is one that reclaiming has made. No later run uses such a name again.
pub fn is_recycled_spare(name: &str) -> bool {
    name.starts_with(RECYCLED) && is_spare(name)
}

/// A file that is not a segment yet.
pub struct Spare {
    name: String,
    /// The durable copy of `old`, if the file has been recycled.
    sums_name: Option<String>,
    pub old: OldSectors,
}

impl Spare {
    /// Makes the file into a segment, which is durable after the next [`Disk::sync_names`].
    pub fn rename(self, disk: &dyn Disk, segment: SegmentId) -> io::Result<()> {
        if let Some(sums_name) = &self.sums_name {
            disk.rename(sums_name, &segment.sums_name())?;
        }
        disk.rename(&self.name, &segment.file_name())
    }
}

/// See the module.
pub struct Spares {
    disk: Arc<dyn Disk>,
    counters: Arc<Counters>,
    options: Options,
    secret: Secret,
    throughput: Arc<Throughput>,
    pub own_sums: OwnSums,
    /// The oldest is used first, so that none keeps its old messages for long.
    ready: Mutex<VecDeque<Spare>>,
    /// The files of an earlier run's spares. To remove one takes 5 ms, so a start does not wait for that.
    stale: Mutex<Vec<String>>,
    paused: AtomicBool,
    /// The newest segment that has been given a recycled file. It changes only while `ready` is locked.
    newest_recycled: AtomicU32,
}

impl Spares {
    pub fn new(
        disk: Arc<dyn Disk>,
        counters: Arc<Counters>,
        options: Options,
        secret: Secret,
        throughput: Arc<Throughput>,
        stale: Vec<String>,
    ) -> Spares {
        let (ready, paused, newest_recycled) = Default::default();
        Spares {
            own_sums: OwnSums::new(disk.clone()),
            disk,
            counters,
            options,
            secret,
            throughput,
            ready,
            stale: Mutex::new(stale),
            paused,
            newest_recycled,
        }
    }

    /// Gives the log a file for a new segment.
    pub fn take(&self, segment: SegmentId) -> io::Result<(Spare, Arc<dyn File>)> {
        let spare = self.ready.lock().pop_front().inspect(|_| self.newest_recycled.store(segment.0, Relaxed));
        match spare {
            Some(spare) => {
                self.counters.segments_from_spares.add(1);
                self.disk.open(&spare.name).map(|file| (spare, file))
            }
            None => {
                self.counters.segments_fresh.add(1);
                let name = format!("new-{segment}{ENDING}");
                let file = self.disk.create(&name)?;
                Ok((Spare { name, sums_name: None, old: OldSectors::default() }, file))
            }
        }
    }

    /// Recycles or removes the file of a segment that is no longer needed. Without a `length` the file has a bad
    /// sector, and is never recycled. Nothing may write to the file once this has begun.
    pub fn take_back(&self, segment: SegmentId, length: Option<u32>) -> io::Result<()> {
        let (usual, present) = (self.options.segment_bytes, self.throughput.segment_bytes());
        let fits = length.is_some_and(|length| (usual - usual / 4..=present + present / 4).contains(&length));
        let is_wanted = fits && self.most_ready()? > self.ready.lock().len();
        let spare = if is_wanted { self.recycle(segment)? } else { None };
        self.own_sums.forget(segment)?;
        if let Some(spare) = spare {
            self.counters.segments_recycled.add(1);
            self.ready.lock().push_back(spare);
            return Ok(());
        }
        self.disk.remove(&segment.file_name())
    }

    /// Records what a segment's file holds and makes it a spare, unless that fails or does not pay.
    fn recycle(&self, segment: SegmentId) -> io::Result<Option<Spare>> {
        let file = self.disk.open(&segment.file_name())?;
        let Some(old) = self.hashes_of(segment, &*file)? else { return Ok(None) };
        let sums_name = format!("{RECYCLED}{segment}.sums{ENDING}");
        let sums = self.disk.create(&sums_name)?;
        match sums.try_write_at(&old.0, 0) {
            Err(error) if is_out_of_room(&error) => return self.disk.remove(&sums_name).map(|()| None),
            written => written?,
        }
        sums.sync()?;

        let name = format!("{RECYCLED}{segment}{ENDING}");
        self.disk.rename(&segment.file_name(), &name)?;
        // Large writes have left large pages in the system's cache, and every small one would dirty a whole such page.
        file.uncache_from(0);
        Ok(Some(Spare { name, sums_name: Some(sums_name), old }))
    }

    /// What a closed segment's file durably holds, unless it would take too much to learn that.
    fn hashes_of(&self, segment: SegmentId, file: &dyn File) -> io::Result<Option<OldSectors>> {
        if let Some(hashes) = self.own_sums.load(segment, file.length()?)? {
            return Ok(Some(hashes));
        }
        // Reading each file back from the device would take as much of its bandwidth as the log does.
        if self.throughput.is_busy() && !file.is_cached(file.length()? / 2) {
            return Ok(None);
        }
        // The hashes must be of what a power cut would leave.
        file.sync()?;
        self.counters.segments_rehashed.add(1);
        match OldSectors::of(file, self.secret) {
            Err(error) if is_bad_sector(&error) => Ok(None),
            hashes => hashes.map(Some),
        }
    }

    /// How many spares are worth their room now.
    fn most_ready(&self) -> io::Result<usize> {
        if self.is_paused() {
            return Ok(0);
        }
        let factor = (self.throughput.segment_bytes() / self.options.segment_bytes) as usize;
        Ok(if self.is_busy_with_ample_room()? { MAX_READY_WHEN_BUSY / factor } else { MAX_READY })
    }

    /// Chooses the size of segments. Beginning one takes a dozen requests to the device, one after another, and a message
    /// waits for that whenever two replicas' logs do it at once. So a very busy log begins fewer (journal 4051). Long ones
    /// need ample room, since reclaiming copies a segment's survivors before it frees any.
    fn follow_load(&self) -> io::Result<()> {
        let is_long = self.throughput.is_very_busy() && self.has_ample_room()?;
        let bytes = self.options.segment_bytes * if is_long { LONG_FACTOR } else { 1 };
        // The log's own thread would have to cut long spares short.
        if self.throughput.set_segment_bytes(bytes) > bytes { self.remove_all_but(0) } else { Ok(()) }
    }

    /// Whether the log is busy, and so much is free that a few seconds of it make no difference.
    pub fn is_busy_with_ample_room(&self) -> io::Result<bool> {
        Ok(self.throughput.is_busy() && self.has_ample_room()?)
    }

    fn has_ample_room(&self) -> io::Result<bool> {
        let ample = AMPLE_ROOM * MAX_READY_WHEN_BUSY as u64 * u64::from(self.options.segment_bytes);
        Ok(!self.is_paused() && self.disk.free_bytes()? >= ample)
    }

    fn remove_all_but(&self, count: usize) -> io::Result<()> {
        self.stale.lock().drain(..).try_for_each(|name| if_present(self.disk.remove(&name)).map(drop))?;
        let mut ready = self.ready.lock();
        let excess = ready.len().saturating_sub(count);
        let removed: Vec<_> = ready.drain(..excess).collect();
        drop(ready);
        let mut names = removed.iter().flat_map(|spare| spare.sums_name.iter().chain([&spare.name]));
        names.try_for_each(|name| self.disk.remove(name))
    }

    /// Removes the spares, which have old messages in them. Gives the newest segment that has had one since the start.
    pub fn discard(&self) -> io::Result<SegmentId> {
        self.remove_all_but(0)?;
        Ok(SegmentId(self.newest_recycled.load(Relaxed)))
    }

    /// Whether no room may be spent on making syncs cheaper. See [`Spares::pause`].
    pub fn is_paused(&self) -> bool {
        self.paused.load(Relaxed)
    }

    /// While the disk is short of room, or the node has been drained, there are no spares. This also removes those
    /// that only a busy log needs, and stores the hashes of the segments that have been closed.
    pub fn pause(&self, paused: bool) -> io::Result<()> {
        self.paused.store(paused, Relaxed);
        self.follow_load()?;
        self.remove_all_but(self.most_ready()?)?;
        if paused { Ok(()) } else { self.own_sums.save() }
    }
}
