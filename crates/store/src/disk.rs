//! The folder of segment files, as little of it as the store needs.
//!
//! The store assumes only this: a write is durable after its file's `sync`, a change of names after
//! `sync_names`, a rename is atomic, and a crash leaves each 512-byte sector either old or new. Where a file
//! has never been written, old means zeros.

use std::fs;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::process::{Resource, getrlimit};

use crate::reserve::Reserve;

/// The unit that a crash does not tear.
pub const SECTOR_BYTES: usize = 512;
/// The unit of the page cache, and of writes that bypass it.
pub const PAGE_BYTES: usize = 4_096;

/// One flat folder.
pub trait Disk: Send + Sync {
    /// Every file's name and length.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;
    /// Makes an empty file. The name must be unused.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Opens a file for reading and writing.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Gives a file an unused name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a name.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes all creations, renames and removals durable.
    fn sync_names(&self) -> io::Result<()>;
    /// How much more may be written, counting the room that the reserve holds.
    fn free_bytes(&self) -> io::Result<u64>;
    /// Keeps so much of the free room from other users of the disk. With 0, it releases that reserve.
    fn set_reserve(&self, _bytes: u64) {}
    /// Call when a write to the index has met a full disk. Releases the reserve, or else waits until
    /// `bytes` are free, and says whether to try again. The disk's own files do this by themselves.
    fn make_room(&self, _bytes: u64) -> bool {
        false
    }
    /// How many writes are waiting for room. This does no IO, so it answers even while the disk hangs.
    fn waiting_writes(&self) -> u64 {
        0
    }
}

/// An open file. It stays usable when its name changes or goes.
pub trait File: Send + Sync {
    /// Fills the whole buffer, or fails.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Lets the system begin to read some bytes into its page cache, without waiting for them.
    fn prefetch(&self, _offset: u64, _length: u32) {}
    /// Writes all the bytes, or fails.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// Like [`File::write_at`], but fails at once on a full disk, and does not release the reserve.
    fn try_write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_at(bytes, offset)
    }
    /// Like [`File::write_at`], but past the page cache. The offset, the length and the memory must be aligned to pages, and no
    /// other thread may use this handle meanwhile. The write still needs a [`File::sync`].
    fn write_direct(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_at(bytes, offset)
    }
    /// Cuts the file short, or lengthens it by zeros that take no room until they are written.
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Makes the contents and the length durable.
    fn sync(&self) -> io::Result<()>;
    /// Lets the system drop the file from its page cache, from `offset` to the end. It begins to write what is dirty there.
    fn uncache_from(&self, _offset: u64) {}
    /// False if the system says that a read at `offset` would have to wait for the device.
    fn is_cached(&self, _offset: u64) -> bool {
        true
    }

    /// In bytes.
    fn length(&self) -> io::Result<u64>;
}

/// A folder of the real file system.
pub struct Directory(pub PathBuf, pub Arc<Reserve>);

/// A file of a [`Directory`], whose writes outlast a full disk.
struct PatientFile(fs::File, Arc<Reserve>);

/// Makes a real folder's names durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    fs::File::open(path)?.sync_all()
}

/// Options for reading and writing a real file that, if it is created, only this user can open.
pub fn private_file() -> fs::OpenOptions {
    let mut options = fs::File::options();
    options.read(true).write(true).mode(0o600);
    options
}

/// How many files a cache may keep open, if it would like `most`. Under a low limit on open files, sockets may take more
/// than half of them, and the store fails if it can't open one.
pub fn files_to_keep_open(most: usize) -> usize {
    const AMPLE: u64 = 2_048;
    let limit = getrlimit(Resource::Nofile).current.map_or(AMPLE, |limit| limit.min(AMPLE));
    (most * limit as usize / AMPLE as usize).max(1)
}

/// How much more may be written in a real folder.
pub fn free_bytes(path: &Path) -> io::Result<u64> {
    let system = rustix::fs::statvfs(path)?;
    Ok(system.f_bavail.saturating_mul(system.f_frsize))
}

impl Disk for Directory {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let describe = |entry: io::Result<fs::DirEntry>| {
            let entry = entry?;
            Ok((entry.file_name().to_string_lossy().into_owned(), entry.metadata()?.len()))
        };
        fs::read_dir(&self.0)?.map(describe).collect()
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.1.retry(|| private_file().create_new(true).open(self.0.join(name)))?;
        Ok(Arc::new(PatientFile(file, self.1.clone())))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = fs::File::options().read(true).write(true).open(self.0.join(name))?;
        Ok(Arc::new(PatientFile(file, self.1.clone())))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.1.retry(|| fs::rename(self.0.join(from), self.0.join(to)))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.join(name))
    }

    fn sync_names(&self) -> io::Result<()> {
        sync_directory(&self.0)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.1.with_free_bytes(&self.0)
    }

    fn waiting_writes(&self) -> u64 {
        self.1.waiting_writes()
    }

    fn set_reserve(&self, bytes: u64) {
        self.1.set(bytes);
    }

    fn make_room(&self, bytes: u64) -> bool {
        while self.1.make_room() {
            if !free_bytes(&self.0).is_ok_and(|free| free < bytes) {
                return true;
            }
        }
        false
    }
}

impl File for PatientFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn prefetch(&self, offset: u64, length: u32) {
        let length = std::num::NonZero::new(length.max(1).into());
        let _ = rustix::fs::fadvise(&self.0, offset, length, rustix::fs::Advice::WillNeed);
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.1.retry(|| self.0.write_all_at(bytes, offset))
    }

    fn try_write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    #[cfg(target_os = "linux")]
    fn write_direct(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        use rustix::fs::{OFlags, fcntl_setfl};
        let set_flags = |flags| fcntl_setfl(&self.0, flags).map_err(io::Error::from);
        let written = set_flags(OFlags::DIRECT).and_then(|()| self.write_at(bytes, offset));
        set_flags(OFlags::empty())?;
        match written {
            // The file system has no direct writes, or has larger blocks.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => self.write_at(bytes, offset),
            written => written,
        }
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.1.retry(|| self.0.set_len(length))
    }

    #[cfg(target_os = "linux")]
    fn is_cached(&self, offset: u64) -> bool {
        use rustix::io::{Errno, ReadWriteFlags, preadv2};
        preadv2(&self.0, &mut [io::IoSliceMut::new(&mut [0])], offset, ReadWriteFlags::NOWAIT)
            != Err(Errno::AGAIN)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn uncache_from(&self, offset: u64) {
        let _ = rustix::fs::fadvise(&self.0, offset, None, rustix::fs::Advice::DontNeed);
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }
}
