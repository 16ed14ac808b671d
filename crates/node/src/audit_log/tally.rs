//! How many calls the audit log has yet to account for, kept in shared memory so that the next process can tell after a kill.
//!
//! A write to a disk's file can stall, even into the page cache, and no call may wait for this log. One to `/dev/shm` cannot.

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{self, Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

/// The changes, reads, refusals and repeats of polls that no written line names or counts.
pub type Unwritten = [u64; 4];

pub struct Tally {
    file: File,
    path: PathBuf,
}

impl Tally {
    /// Takes over the tally of the node with this address and data folder, and gives what its last process has left.
    pub fn open(node: &str, data: &Path) -> io::Result<(Tally, Unwritten)> {
        let user = rustix::process::geteuid().as_raw();
        let name = xxh3_64(&[node.as_bytes(), path::absolute(data)?.as_os_str().as_bytes()].concat());
        let path = PathBuf::from(format!("/dev/shm/runnel-audit-{user}-{name:016x}"));
        let mut options = File::options();
        let file = options
            .read(true)
            .write(true)
            .create(true)
            .mode(0o600)
            .custom_flags(libc::O_NOFOLLOW)
            .open(&path)?;
        // Every user may make files in that folder.
        let metadata = file.metadata()?;
        if metadata.uid() != user || metadata.nlink() != 1 {
            return Err(io::Error::other(format!("another user has made {}", path.display())));
        }
        // A second process on the same folder is about to be refused, and must not report the first one's lines as lost.
        file.try_lock()?;
        let mut left = [[0; 8]; 4];
        file.read_at(left.as_flattened_mut(), 0)?;
        // This takes the file's page, so that no later write can fail.
        file.write_all_at(left.as_flattened(), 0)?;
        Ok((Tally { file, path }, left.map(u64::from_le_bytes)))
    }

    pub fn save(&self, unwritten: Unwritten) {
        _ = self.file.write_all_at(unwritten.map(u64::to_le_bytes).as_flattened(), 0);
    }

    pub fn remove(self) {
        _ = fs::remove_file(self.path);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_node_s_next_process_gets_what_is_left() {
        let data = PathBuf::from(format!("/nowhere/{}", rand::random::<u64>()));
        let (first, left) = Tally::open("a", &data).unwrap();
        assert_eq!(left, [0; 4]);
        first.save([1, 2, 3, 4]);
        assert!(Tally::open("a", &data).is_err());
        let (other, left) = Tally::open("b", &data).unwrap();
        assert_eq!(left, [0; 4]);
        other.remove();
        // A child that another test is starting could keep the lock beyond the drop.
        first.file.unlock().unwrap();
        let (next, left) = Tally::open("a", &data).unwrap();
        assert_eq!(left, [1, 2, 3, 4]);
        next.remove();
    }
}
