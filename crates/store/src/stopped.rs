//! Reads a stopped node's folder without changing its data, so that it may be a read-only snapshot or the last copy there is.
//!
//! A store writes when it is opened, and again when the log is applied. So it is opened in a scratch folder, over links to the
//! index's tables and an [`Overlay`] of the log. Only what the store adds takes room there.

use std::fs;
use std::io;
use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lsm_tree::file::TABLES_FOLDER;
use runnel_proto::wire::Cluster;

use crate::disk::{Directory, Disk, File, private_file, sync_directory};
use crate::error::Error;
use crate::folder::{IDENTITY, INDEX, Identity, LOCK, LOG, backup_mark, has_earlier_format, if_present};
use crate::index::Lsm;
use crate::log::Secret;
use crate::options::Options;
use crate::reserve::Reserve;
use crate::store::{Opened, Store};

/// A data folder on which no node can start for as long as this value lives.
#[derive(Debug)]
pub struct StoppedFolder {
    path: PathBuf,
    _lock: Option<fs::File>,
}

impl StoppedFolder {
    /// Fails if a node is running on the folder. `None` if it has no identity file.
    pub fn lock(path: &Path) -> Result<Option<StoppedFolder>, Error> {
        let path = path.canonicalize()?;
        let lock = if_present(fs::File::open(path.join(LOCK)))?;
        match lock.as_ref().map(fs::File::try_lock_shared) {
            None | Some(Ok(())) => {}
            Some(Err(fs::TryLockError::Error(error))) => return Err(error.into()),
            Some(Err(fs::TryLockError::WouldBlock)) => {
                let holder = String::from_utf8_lossy(&fs::read(path.join(LOCK))?).trim().to_owned();
                return Err(Error::Locked { path, holder });
            }
        }
        Ok(path.join(IDENTITY).try_exists()?.then_some(StoppedFolder { path, _lock: lock }))
    }

    /// Whose the folder is.
    pub fn identity(&self) -> Result<Identity, Error> {
        let bytes = fs::read(self.path.join(IDENTITY));
        Identity::from_file(&bytes.map_err(|error| Error::reading("the identity file", error))?)
    }

    /// See [`Folder::has_earlier_format`](crate::Folder::has_earlier_format).
    pub fn has_earlier_format(&self) -> Result<bool, Error> {
        has_earlier_format(&self.path)
    }

    /// Durably leaves word for the folder's node that its cluster has a backup. It fails if the folder is read-only.
    pub fn mark_backed_up(&self, cluster: &Cluster) -> io::Result<()> {
        match private_file().create_new(true).open(self.path.join(backup_mark(cluster))) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => sync_directory(&self.path),
        }
    }

    /// Recovers the store. All that it writes goes to `scratch`, an empty folder which must outlive it.
    pub fn open(&self, scratch: &Path, options: Options) -> Result<Opened, Error> {
        let (index, log) = (scratch.join(INDEX), scratch.join(LOG));
        fs::create_dir(&log)?;
        mirror_index(&self.path.join(INDEX), &index).map_err(|error| Error::reading("the index", error))?;
        let added = Directory(log, Arc::new(Reserve::in_folder(scratch)));
        let disk = Overlay { original: self.path.join(LOG), added };
        disk.list().map_err(|error| Error::reading("the log", error))?;
        let index = Lsm::open(&index, options.index_cache_bytes)?;
        Store::open(disk, index, Secret(self.identity()?.secret), options)
    }
}

/// Copies the index's small files, and links its tables, which are never written again.
fn mirror_index(original: &Path, mirror: &Path) -> io::Result<()> {
    // No parent is made, since a signal may just have had the scratch folder removed.
    fs::create_dir(mirror)?;
    fs::create_dir(mirror.join(TABLES_FOLDER))?;
    for entry in fs::read_dir(original)? {
        let entry = entry?;
        if entry.path().is_file() {
            fs::write(mirror.join(entry.file_name()), fs::read(entry.path())?)?;
        }
    }
    for table in fs::read_dir(original.join(TABLES_FOLDER))? {
        let table = table?;
        symlink(table.path(), mirror.join(TABLES_FOLDER).join(table.file_name()))?;
    }
    Ok(())
}

/// A folder of segments that is only read, and another that takes the new ones. Recovery's changes to the original files only
/// prepare for a crash, so they are dropped.
struct Overlay {
    original: PathBuf,
    added: Directory,
}

struct Original(fs::File);

impl Disk for Overlay {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = Directory(self.original.clone(), self.added.1.clone()).list()?;
        files.extend(self.added.list()?);
        Ok(files)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.added.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        match if_present(self.added.open(name))? {
            Some(file) => Ok(file),
            None => Ok(Arc::new(Original(fs::File::open(self.original.join(name))?))),
        }
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.added.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        if_present(self.added.remove(name)).map(drop)
    }

    fn sync_names(&self) -> io::Result<()> {
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.added.free_bytes()
    }
}

impl File for Original {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Ok(())
    }

    fn set_length(&self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }
}
