//! Reads a stopped node's folder without changing it, so that it may be a read-only snapshot or the last copy there is.
//!
//! A store writes when it is opened, and again when the log is applied. So it is opened in a scratch folder, over links to the
//! index's tables and an [`Overlay`] of the log. Only what the store adds takes room there.

use std::fs;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::file::TABLES_FOLDER;
use runnel_model::channel::{Key, Record};
use runnel_model::ids::{SpaceId, TopicId};
use runnel_model::message::Location;
use runnel_model::summary::Summary;
use runnel_proto::Position;

use crate::disk::{Directory, Disk, File};
use crate::error::{Error, Fault};
use crate::folder::{IDENTITY, INDEX, Identity, LOCK, LOG, if_present};
use crate::index::Lsm;
use crate::keys::{self, IndexKey};
use crate::ledger::View;
use crate::log::Secret;
use crate::options::Options;
use crate::parts::Parts;
use crate::read::Finder;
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
    fs::create_dir_all(mirror.join(TABLES_FOLDER))?;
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

/// One space's last checkpoint, in a store that reclaims nothing meanwhile.
pub struct SpaceReader {
    parts: Arc<Parts>,
    view: View,
    space: SpaceId,
    /// The checkpoint's summary.
    pub summary: Arc<Summary>,
}

/// A name whose record is not vacant.
pub struct StoredChannel {
    /// Its topic.
    pub topic: TopicId,
    /// Its name.
    pub name: Vec<u8>,
    /// Its record as it is stored, but without this node's locations.
    pub record: Vec<u8>,
    /// Its present life.
    pub life: u64,
    /// The messages that it holds.
    pub held: RangeInclusive<u64>,
}

impl SpaceReader {
    pub(crate) fn new(parts: Arc<Parts>, space: SpaceId) -> Option<SpaceReader> {
        let view = parts.ledger.view();
        let summary = view.catalog.summaries.get(&space)?.clone();
        Some(SpaceReader { parts, view, space, summary })
    }

    /// Every channel, by topic and name.
    pub fn channels(&self) -> impl Iterator<Item = Result<StoredChannel, Error>> + '_ {
        let entries = self.view.index.range(keys::replicated(self.space));
        entries.filter_map(|entry| entry.and_then(|(key, value)| self.channel(&key, &value)).transpose())
    }

    fn channel(&self, key: &[u8], value: &[u8]) -> Result<Option<StoredChannel>, Error> {
        let IndexKey::Record(_, key) = IndexKey::decode(key).map_err(|_| Error::malformed("key"))? else {
            return Ok(None);
        };
        let malformed = |_| Error::malformed("record");
        let settled = self.summary.record(key.topic, value).map_err(malformed)?;
        if settled.is_vacant() {
            return Ok(None);
        }
        let (mut stored, mut record) = (Record::decode(value).map_err(malformed)?, Vec::new());
        stored.clear_tail();
        stored.encode(&mut record);
        let (life, held) = (settled.life, settled.first()..=settled.last);
        Ok(Some(StoredChannel { topic: key.topic, name: key.name.to_vec(), record, life, held }))
    }

    /// The messages of one life of a channel.
    pub fn messages<'a>(&'a self, key: Key<'a>, life: u64) -> Result<ChannelReader<'a>, Error> {
        let bytes = self.view.index.get(&IndexKey::Record(self.space, key).to_vec())?;
        let record = Record::decode(bytes.as_deref().unwrap_or_default());
        let record = record.map_err(|_| Error::malformed("record"))?;
        let last = if record.life == life { record.last } else { 0 };
        let (tail, runs) = (record.tail().collect(), Finder::new(self.space, key, &[]));
        Ok(ChannelReader { space: self, key, life, last, tail, runs })
    }
}

/// See [`SpaceReader::messages`].
pub struct ChannelReader<'a> {
    space: &'a SpaceReader,
    key: Key<'a>,
    life: u64,
    last: u64,
    /// The locations that the record has. `runs` finds the others.
    tail: Vec<(u64, Location)>,
    runs: Finder<'a>,
}

impl ChannelReader<'_> {
    /// A message as it is stored, or `None` if this space does not have it intact.
    pub fn get(&mut self, seq: u64) -> Result<Option<Bytes>, Error> {
        let (SpaceReader { parts, view, space, .. }, at) = (self.space, Position::new(self.life, seq));
        let found = if seq > self.last {
            Ok(None)
        } else if self.tail.first().is_some_and(|&(first, _)| seq >= first) {
            Finder::new(*space, self.key, &self.tail).find(parts, &*view.index, at)
        } else {
            self.runs.find(parts, &*view.index, at)
        };
        match found {
            Ok(message) => Ok(message.filter(|it| !it.stored().is_tombstone()).map(|it| it.0)),
            Err(Fault::Disk(error)) if !matches!(error, Error::Damaged(_)) => Err(error),
            Err(_) => Ok(None),
        }
    }
}
