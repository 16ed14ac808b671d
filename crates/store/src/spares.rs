//! Reclaimed files that wait to become the log's next segment.
//!
//! A sync is cheaper in a file whose blocks exist already, since no metadata changes.
//! A spare holds nothing of value, the log never waits for one, and a start removes them all.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::counters::Counters;
use crate::disk::{Disk, File};
use crate::segments::SegmentId;

/// Reclaiming comes in bursts, so one is too few to last until the next.
const MAX_READY: usize = 4;
const ENDING: &str = ".spare";

/// Whether a file is a spare.
pub fn is_spare(name: &str) -> bool {
    name.ends_with(ENDING)
}

/// See the module.
pub struct Spares {
    disk: Arc<dyn Disk>,
    counters: Arc<Counters>,
    segment_bytes: u32,
    ready: Mutex<Vec<String>>,
    paused: AtomicBool,
    /// The newest segment that has been given a recycled file. It changes only while `ready` is locked.
    newest_recycled: AtomicU32,
}

impl Spares {
    pub fn new(disk: Arc<dyn Disk>, counters: Arc<Counters>, segment_bytes: u32) -> Spares {
        Spares {
            disk,
            counters,
            segment_bytes,
            ready: Mutex::default(),
            paused: AtomicBool::new(false),
            newest_recycled: AtomicU32::new(0),
        }
    }

    /// Gives the log a file for a new segment, with the name that it has until the log renames it.
    pub fn take(&self, segment: SegmentId) -> io::Result<(String, Arc<dyn File>)> {
        let spare = self.ready.lock().pop().inspect(|_| self.newest_recycled.store(segment.0, Relaxed));
        match spare {
            Some(name) => {
                self.counters.segments_from_spares.add(1);
                self.disk.open(&name).map(|file| (name, file))
            }
            None => {
                self.counters.segments_fresh.add(1);
                let name = format!("new-{segment}{ENDING}");
                self.disk.create(&name).map(|file| (name, file))
            }
        }
    }

    /// Recycles or removes the file of a segment that is no longer needed. Without a `length` the file has a bad
    /// sector, and is never recycled.
    pub fn take_back(&self, segment: SegmentId, length: Option<u32>) -> io::Result<()> {
        let fits = length.is_some_and(|length| length.abs_diff(self.segment_bytes) <= self.segment_bytes / 4);
        if !fits || self.paused.load(Relaxed) || self.ready.lock().len() >= MAX_READY {
            return self.disk.remove(&segment.file_name());
        }
        self.counters.segments_recycled.add(1);
        let name = format!("recycled-{segment}{ENDING}");
        self.disk.rename(&segment.file_name(), &name)?;
        // Large writes have left large pages in the system's cache, and every small one would dirty a whole such page.
        self.disk.disregard(&name);
        self.ready.lock().push(name);
        Ok(())
    }

    /// Removes the spares, which have old messages in them. Gives the newest segment that has had one since the start.
    pub fn discard(&self) -> io::Result<SegmentId> {
        let names = std::mem::take(&mut *self.ready.lock());
        names.iter().try_for_each(|name| self.disk.remove(name))?;
        Ok(SegmentId(self.newest_recycled.load(Relaxed)))
    }

    /// Whether no room may be spent on making syncs cheaper. See [`Spares::pause`].
    pub fn is_paused(&self) -> bool {
        self.paused.load(Relaxed)
    }

    /// While the disk is short of room, or the node has been drained, there are no spares.
    pub fn pause(&self, paused: bool) -> io::Result<()> {
        self.paused.store(paused, Relaxed);
        let names = if paused { std::mem::take(&mut *self.ready.lock()) } else { Vec::new() };
        names.iter().try_for_each(|name| self.disk.remove(name))
    }
}
