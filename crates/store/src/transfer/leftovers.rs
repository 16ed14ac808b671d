//! The files of reclaimed segments that an export's checkpoint still has messages in.
//!
//! A copy must have every message that its records hold. The receiver would get the log of their deaths later, but a salvage can
//! take that log away. So reclaiming goes on as usual beside an export, and only the removal of the files waits.
//!
//! No later checkpoint lists such a segment. So exports that overlap keep nothing for each other, each keeps at most the files
//! that existed when it began, and recovery removes them. They give way to a disk that is short of room, and to erasure.

use std::io;
use std::sync::Arc;

use runnel_model::message::Location;

use crate::disk::Disk;
use crate::segments::{SegmentId, Segments};
use crate::spares::Spares;

/// See the module. Only whoever has locked the reclaimer may add or release files.
pub struct Leftovers(Segments);

impl Leftovers {
    pub fn new(disk: Arc<dyn Disk>) -> Leftovers {
        Leftovers(Segments::new(disk, Default::default()))
    }

    /// Takes over a segment's file. Call before the store's own [`Segments`] forget it, so that no read finds it in neither.
    pub fn add(&self, segment: SegmentId, length: u32) {
        self.0.extend_to(segment.at(length));
    }

    pub fn has(&self, location: Location) -> bool {
        self.0.has(location)
    }

    /// Some bytes, unchecked. Nothing that is wrong with them is damage, since the store no longer holds them there.
    pub fn read(&self, location: Location) -> Option<Vec<u8>> {
        self.0.read_quietly(location)
    }

    /// Gives up all files but those that are needed, and says whether there were any.
    pub fn release(&self, spares: &Spares, is_needed: impl Fn(SegmentId) -> bool) -> io::Result<bool> {
        let mut unneeded = self.0.lengths(..);
        unneeded.retain(|&(segment, _)| !is_needed(segment));
        unneeded.iter().try_for_each(|&(segment, _)| spares.take_back(segment, self.0.forget(segment)))?;
        Ok(!unneeded.is_empty())
    }
}
