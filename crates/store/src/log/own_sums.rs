//! The hashes of a busy log's closed segments, so that their files can be recycled without being read.
//!
//! The writer hashes each sector while it is in the processor's cache. An hour's hashes can take gigabytes, so reclaiming
//! stores them in a file beside each segment. That file is only a short cut: it is never synced, and one that is missing
//! or fails its checksum is passed over.
//!
//! ```text
//! hash of a sector (4)* | crc32 of the segment's id and the hashes (4)
//! ```

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::old_sectors::{HASH_BYTES, OldSectors};
use crate::disk::{Disk, SECTOR_BYTES};
use crate::error::is_bad_sector;
use crate::folder::if_present;
use crate::reserve::is_out_of_room;
use crate::segments::SegmentId;

/// While reclaiming is held up, the hashes of so many segments wait for it. By default they take 16 MiB.
const MAX_UNSAVED: usize = 64;

/// See the module. All calls but [`OwnSums::add`] need the reclaimer's lock.
pub struct OwnSums {
    disk: Arc<dyn Disk>,
    unsaved: Mutex<BTreeMap<SegmentId, OldSectors>>,
}

impl OwnSums {
    pub fn new(disk: Arc<dyn Disk>) -> OwnSums {
        OwnSums { disk, unsaved: Mutex::default() }
    }

    /// Takes the hashes of a segment that has just been closed. This does no IO.
    pub fn add(&self, segment: SegmentId, hashes: OldSectors) {
        let mut unsaved = self.unsaved.lock();
        if unsaved.len() < MAX_UNSAVED {
            unsaved.insert(segment, hashes);
        }
    }

    /// Stores the hashes that have been added, as far as there is room.
    pub fn save(&self) -> io::Result<()> {
        let unsaved = std::mem::take(&mut *self.unsaved.lock());
        for (segment, OldSectors(mut bytes)) in unsaved {
            bytes.extend(checksum(segment, &bytes));
            let name = segment.own_sums_name();
            match self.disk.create(&name)?.try_write_at(&bytes, 0) {
                Err(error) if is_out_of_room(&error) => return self.disk.remove(&name),
                written => written?,
            }
        }
        Ok(())
    }

    /// The hashes of a segment whose file has `file_bytes`, if they have been stored and are intact.
    pub fn load(&self, segment: SegmentId, file_bytes: u64) -> io::Result<Option<OldSectors>> {
        let Some(file) = if_present(self.disk.open(&segment.own_sums_name()))? else { return Ok(None) };
        let hash_bytes = (file_bytes as usize).div_ceil(SECTOR_BYTES) * HASH_BYTES;
        let mut bytes = vec![0; hash_bytes + HASH_BYTES];
        if file.length()? != bytes.len() as u64 {
            return Ok(None);
        }
        match file.read_at(&mut bytes, 0) {
            Err(error) if is_bad_sector(&error) => return Ok(None),
            read => read?,
        }
        let stored_checksum = bytes.split_off(hash_bytes);
        Ok((stored_checksum == checksum(segment, &bytes)).then_some(OldSectors(bytes)))
    }

    /// Call before a closed segment is written to or removed. Hashes of erased sectors would also let a guess at them be confirmed.
    pub fn forget(&self, segment: SegmentId) -> io::Result<()> {
        self.unsaved.lock().remove(&segment);
        if_present(self.disk.remove(&segment.own_sums_name())).map(drop)
    }
}

fn checksum(segment: SegmentId, hashes: &[u8]) -> [u8; HASH_BYTES] {
    let mut hasher = crc32fast::Hasher::new_with_initial(segment.0);
    hasher.update(hashes);
    hasher.finalize().to_le_bytes()
}
