//! The reserve: disk blocks that a node allocates ahead of time, so that nothing else can take them.
//!
//! The first write that meets a full disk releases the whole reserve and is tried again. That leaves
//! room to start, to commit, to delete and to reclaim. The reserve is not released any earlier, because
//! whatever is filling the disk would take that too. Once it has gone, a write waits for room.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

/// The name of the reserve's file in the data folder.
pub const RESERVE_FILE: &str = "reserve";
/// How often a write that waits for room is tried again.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Whether an error says that the disk, or the user's quota on it, is used up.
pub fn is_out_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// The reserve of one data folder. Its file has blocks but no length, so a backup does not copy them.
#[derive(Debug)]
pub struct Reserve {
    path: PathBuf,
    /// Whether a write may wait for room. It may not while the node starts or stops.
    may_wait: AtomicBool,
    has_warned_of_waiting: AtomicBool,
    waiting_writes: AtomicU64,
    /// The file system cannot allocate blocks ahead of time, so it is not asked again.
    is_unsupported: AtomicBool,
    /// Held while blocks pass between the reserve and the file system, when neither would count them.
    changing: Mutex<()>,
}

impl Reserve {
    pub fn in_folder(folder: &Path) -> Reserve {
        let [may_wait, has_warned_of_waiting, is_unsupported] = Default::default();
        Reserve {
            path: folder.join(RESERVE_FILE),
            may_wait,
            has_warned_of_waiting,
            waiting_writes: AtomicU64::new(0),
            is_unsupported,
            changing: Mutex::default(),
        }
    }

    /// How much room the reserve holds now.
    pub fn bytes(&self) -> u64 {
        self.path.metadata().map_or(0, |file| file.blocks() * 512)
    }

    /// The room in the reserve, and what is free beside it in `folder`. Too low an answer would have calls refused.
    pub(crate) fn with_free_bytes(&self, folder: &Path) -> io::Result<u64> {
        let _changing = self.changing.lock();
        Ok(crate::disk::free_bytes(folder)?.saturating_add(self.bytes()))
    }

    fn release(&self) -> bool {
        let _changing = self.changing.lock();
        fs::remove_file(&self.path).is_ok()
    }

    /// Allocates the reserve, or releases it if `bytes` is 0. A node can run without one, so a failure is only logged.
    pub fn set(&self, bytes: u64) {
        if bytes == 0 {
            self.release();
        } else if self.bytes() < bytes && !self.is_unsupported.load(Relaxed) {
            self.has_warned_of_waiting.store(false, Relaxed);
            let _changing = self.changing.lock();
            let Err(error) = self.allocate(bytes) else { return };
            let _ = fs::remove_file(&self.path);
            self.is_unsupported.store(error.kind() == io::ErrorKind::Unsupported, Relaxed);
            tracing::warn!(%error, "can't set disk space aside for when the disk is full");
        }
    }

    #[cfg(target_os = "linux")]
    fn allocate(&self, bytes: u64) -> io::Result<()> {
        let file = fs::File::options().create(true).append(true).open(&self.path)?;
        Ok(rustix::fs::fallocate(file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, bytes)?)
    }

    #[cfg(not(target_os = "linux"))]
    fn allocate(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn allow_waiting(&self, may_wait: bool) {
        self.may_wait.store(may_wait, Relaxed);
    }

    /// Call when a write has met a full disk. Releases the reserve or else pauses, and says whether to try again.
    pub fn make_room(&self) -> bool {
        if self.release() {
            tracing::warn!("the disk is full, so the node has released its reserve");
            return true;
        }
        if !self.may_wait.load(Relaxed) {
            return false;
        }
        if !self.has_warned_of_waiting.swap(true, Relaxed) {
            tracing::error!("the disk is full and the reserve has gone; writes wait until there is room");
        }
        self.waiting_writes.fetch_add(1, Relaxed);
        std::thread::sleep(RETRY_INTERVAL);
        self.waiting_writes.fetch_sub(1, Relaxed);
        true
    }

    /// How many writes are waiting for room.
    pub fn waiting_writes(&self) -> u64 {
        self.waiting_writes.load(Relaxed)
    }

    /// Runs `write` until it ends with anything but a full disk. It must be safe to repeat, which a sync is not.
    pub fn retry<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        loop {
            match write() {
                Err(error) if is_out_of_room(&error) && self.make_room() => {}
                result => return result,
            }
        }
    }
}
