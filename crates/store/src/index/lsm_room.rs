//! Keeps a merge from filling the disk, which the log and the checkpoints need.
//!
//! A merge is stopped through its filter. `lsm-tree` then goes on with the tables that it had, but leaves the
//! unfinished ones on the disk until the next start.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use lsm_tree::TableId;
use lsm_tree::file::TABLES_FOLDER;

use crate::disk::free_bytes;
use crate::folder::if_present;

/// A merge leaves this much for the log and the checkpoints, beside the reserve, or half of what was free if that is
/// less. It must be well below what the broker keeps free beyond the room for a merge.
const SPARED_BYTES: u64 = 16 << 20;
const LOOK_EVERY_BYTES: usize = 1 << 20;

fn spared(free: u64) -> u64 {
    SPARED_BYTES.min(free / 2)
}

/// How much a merge that began now could write.
pub fn allowance(path: &Path) -> io::Result<u64> {
    free_bytes(path).map(|free| free - spared(free))
}

/// Watches the disk during one merge.
pub struct Gauge {
    path: PathBuf,
    spared: u64,
    since_look: usize,
}

impl Gauge {
    pub fn new(path: &Path) -> io::Result<Gauge> {
        Ok(Gauge { path: path.into(), spared: spared(free_bytes(path)?), since_look: 0 })
    }

    /// Counts an entry, and fails if the merge must stop.
    pub fn pass(&mut self, bytes: usize) -> io::Result<()> {
        self.since_look += bytes;
        if self.since_look >= LOOK_EVERY_BYTES {
            self.since_look = 0;
            if free_bytes(&self.path)? < self.spared {
                return Err(io::ErrorKind::StorageFull.into());
            }
        }
        Ok(())
    }
}

/// Removes the files of some tables, and gives their size.
pub fn remove_tables(path: &Path, is_unwanted: impl Fn(TableId) -> bool) -> io::Result<u64> {
    let mut bytes = 0;
    for entry in fs::read_dir(path.join(TABLES_FOLDER))? {
        let entry = entry?;
        if entry.file_name().to_str().and_then(|name| name.parse().ok()).is_some_and(&is_unwanted) {
            // `lsm-tree` removes a table that it has merged away whenever the last holder lets go.
            let Some(file) = if_present(fs::File::options().write(true).open(entry.path()))? else {
                continue;
            };
            bytes += file.metadata()?.len();
            // The tree may have it open still, which would keep its room.
            file.set_len(0)?;
            if_present(fs::remove_file(entry.path()))?;
        }
    }
    Ok(bytes)
}
