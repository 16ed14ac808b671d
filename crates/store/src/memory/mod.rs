//! A disk and an index in memory, that can lose power, fill up and be damaged.
//!
//! The store that runs on them is the real one. Given the same calls and the same random numbers,
//! they do the same thing.

mod disk;
mod frames;
mod fuse;
mod index;

use std::sync::Arc;

use self::disk::MemoryDisk;
pub use self::frames::with_frames_expanded;
use self::fuse::Fuse;
use self::index::MemoryIndex;
use crate::disk::{Disk, SECTOR_BYTES};
use crate::error::Error;
use crate::log::Secret;
use crate::options::Options;
use crate::rescue::Rescue;
use crate::store::{Opened, Store};

/// One node's storage, which outlasts the stores that are opened on it. A clone is an independent
/// copy, unsynced writes and all.
#[derive(Debug)]
pub struct Drive {
    fuse: Arc<Fuse>,
    disk: MemoryDisk,
    index: MemoryIndex,
    secret: u64,
}

impl Drive {
    /// An empty drive of unlimited capacity. The seed is its secret, and chooses what its compactions merge.
    pub fn new(seed: u64) -> Drive {
        let fuse = Arc::new(Fuse::default());
        Drive {
            disk: MemoryDisk::new(fuse.clone()),
            index: MemoryIndex::new(fuse.clone(), seed),
            fuse,
            secret: seed,
        }
    }

    /// Recovers a store. The last one that was opened must no longer be used. Without a
    /// [`Drive::crash`] between, this is a process that was killed: unsynced writes are still there.
    pub fn open(&self, options: Options) -> Result<Opened, Error> {
        Store::open(self.disk.clone(), self.index.clone(), Secret(self.secret), options)
    }

    /// Does what [`crate::Folder::set_checkpoints_aside`] does, except that what it sets aside is gone.
    pub fn set_checkpoints_aside(&mut self, seed: u64) -> Result<(), Error> {
        let rescue = Rescue::plan(&self.disk, Some(&self.index), Secret(self.secret))?;
        for (name, _) in self.files().into_iter().filter(|(name, _)| rescue.gives_up(name)) {
            self.disk.remove(&name)?;
        }
        self.index = MemoryIndex::new(self.fuse.clone(), seed);
        self.disk.sync_names()?;
        rescue.finish(&self.index)
    }

    /// Cuts the power. Each unsynced sector, length and change of name is kept or lost, by chance.
    /// This also ends [`Drive::fail_after`].
    pub fn crash(&self, mut random: impl FnMut() -> u64) {
        self.disk.crash(&mut random);
        self.fail_after(None);
    }

    /// Lets so many more changes succeed and fails all later ones, or with `None` fails none. A
    /// write, a sync and a change of name count one each. A change of the index counts two, and
    /// has taken effect if only the second fails.
    pub fn fail_after(&self, changes: Option<u64>) {
        self.fuse.set(changes);
    }

    /// How many bytes the files may hold together. The index does not count.
    pub fn set_capacity(&self, bytes: u64) {
        self.disk.set_capacity(bytes);
    }

    /// What the files take. Where one has been lengthened and not yet written, it takes nothing.
    pub fn used_bytes(&self) -> u64 {
        self.disk.used_bytes()
    }

    /// How many times a file, or the files' names, have been synced.
    pub fn syncs(&self) -> u64 {
        self.disk.syncs()
    }

    /// Every file's name and length, in the order of the names.
    pub fn files(&self) -> Vec<(String, u64)> {
        self.disk.files()
    }

    /// Flips a bit of a file, counted from its start and round again.
    pub fn flip_bit(&self, file: &str, bit: u64) {
        self.disk.alter(file, |bytes| {
            if let Some(byte) = (bit / 8).checked_rem(bytes.len() as u64) {
                bytes[byte as usize] ^= 1 << (bit % 8);
            }
        });
    }

    /// Overwrites the sector at an offset with zeros.
    pub fn zero_sector(&self, file: &str, offset: u64) {
        self.disk.alter(file, |bytes| {
            if let Some(sector) = bytes.chunks_mut(SECTOR_BYTES).nth(offset as usize / SECTOR_BYTES) {
                sector.fill(0);
            }
        });
    }

    /// Gives the sector at an offset what it had in an `earlier` copy of this drive, or zeros if the file was shorter.
    pub fn revert_sector(&self, file: &str, offset: u64, earlier: &Drive) {
        let sector = offset as usize..offset as usize + SECTOR_BYTES;
        let mut old = earlier.contents(file).expect("the earlier drive has the file");
        old.resize(sector.end, 0);
        self.disk.alter(file, |bytes| bytes[sector.clone()].copy_from_slice(&old[sector]));
    }

    /// All the bytes of a file.
    pub fn contents(&self, file: &str) -> std::io::Result<Vec<u8>> {
        let file = self.disk.open(file)?;
        let mut bytes = vec![0; file.length()? as usize];
        file.read_at(&mut bytes, 0).map(|()| bytes)
    }

    /// Makes every read of the sector at an offset fail with `EIO`, even after it has been written again.
    pub fn spoil_sector(&self, file: &str, offset: u64) {
        self.disk.spoil_sector(file, offset);
    }

    /// Makes every read of any segment fail with `EIO`, also of those that are yet to be written.
    pub fn spoil_all_sectors(&self) {
        self.disk.spoil_all_sectors();
    }

    /// Makes the next read of a file fail, and no later one.
    pub fn fail_next_read(&self) {
        self.disk.fail_next_read();
    }

    /// Makes all sectors readable again.
    pub fn mend_sectors(&self) {
        self.disk.mend_sectors();
    }

    /// Whether any file still has a sector that [`Drive::spoil_sector`] has spoilt.
    pub fn has_bad_sector(&self) -> bool {
        self.disk.has_bad_sector()
    }

    /// The first segment that holds these bytes, and where.
    pub fn find(&self, bytes: &[u8]) -> Option<(String, u64)> {
        self.find_all(bytes).into_iter().next()
    }

    /// Every file and offset at which some bytes are, except in spares. For those in a block, it is the block's middle.
    pub fn find_all(&self, bytes: &[u8]) -> Vec<(String, u64)> {
        self.disk.find_all(bytes)
    }

    /// Whether some bytes are in any file that can be read, compressed or not, or in any key or value of the index, however outdated.
    pub fn has(&self, bytes: &[u8]) -> bool {
        let is_in = |all: &[u8]| all.windows(bytes.len()).any(|window| window == bytes);
        self.files()
            .iter()
            .any(|(name, _)| self.contents(name).is_ok_and(|all| is_in(&with_frames_expanded(all))))
            || self.index.any(is_in)
    }

    /// Cuts a file short.
    pub fn truncate(&self, file: &str, length: u64) {
        self.disk.alter(file, |bytes| bytes.truncate(length as usize));
    }

    /// Makes a file vanish.
    pub fn lose(&self, file: &str) {
        self.disk.lose(file);
    }

    /// From now on whatever uses the index finds it damaged, as the real one's checksums would.
    pub fn damage_index(&self) {
        self.index.damage();
    }
}

impl Clone for Drive {
    fn clone(&self) -> Drive {
        let fuse = Arc::new(Fuse::default());
        Drive {
            disk: self.disk.copy(fuse.clone()),
            index: self.index.copy(fuse.clone()),
            fuse,
            secret: self.secret,
        }
    }
}
