//! The one way to change the index, and the views that everyone reads it by.
//!
//! A view is durable, and its catalog is exactly that of its entries, so a record is never judged
//! by a summary that is older than it is, nor by one that a crash could take back. Taking a view
//! waits for nothing.

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};

use crate::catalog::Catalog;
use crate::counters::Counters;
use crate::disk::Disk;
use crate::error::Error;
use crate::index::{Index, Reach, Snapshot, Verdict, Write};
use crate::keys::{IndexKey, Writes};
use crate::reserve::is_out_of_room;

/// A merge or an ingestion [gives way](crate::Options::give_way) after so many bytes of entries.
const PIECE_BYTES: usize = 16 << 10;

/// The index at one moment. It keeps that moment's files, so it should not be held for nothing.
#[derive(Clone)]
pub struct View {
    pub catalog: Arc<Catalog>,
    pub index: Arc<dyn Snapshot>,
}

/// See the module.
pub struct Ledger {
    index: Box<dyn Index>,
    disk: Arc<dyn Disk>,
    counters: Arc<Counters>,
    give_way: fn(),
    view: RwLock<View>,
    /// Held from before the index changes until the view shows it.
    committing: Mutex<()>,
    /// Taken before `committing`.
    compacting: Mutex<()>,
}

impl Ledger {
    pub fn new(
        index: Box<dyn Index>,
        disk: Arc<dyn Disk>,
        view: View,
        counters: Arc<Counters>,
        give_way: fn(),
    ) -> Ledger {
        let (committing, compacting) = Default::default();
        Ledger { index, disk, counters, give_way, view: RwLock::new(view), committing, compacting }
    }

    pub fn view(&self) -> View {
        self.view.read().clone()
    }

    /// Makes some writes and a change of the catalog durable, all or none.
    ///
    /// A commit that waits for room holds no lock, because the commits and merges that make room need it. So `change`
    /// may be called again, on a later catalog.
    pub fn commit(self: &Arc<Self>, mut writes: Writes, change: impl Fn(&mut Catalog)) -> Result<(), Error> {
        let own_bytes = writes.bytes();
        loop {
            match self.try_commit(&mut writes, &change) {
                Err(Error::Io(error))
                    if is_out_of_room(&error) && self.disk.make_room(writes.bytes() as u64) =>
                {
                    writes.truncate(own_bytes);
                }
                result => return result,
            }
        }
    }

    fn try_commit(self: &Arc<Self>, writes: &mut Writes, change: impl Fn(&mut Catalog)) -> Result<(), Error> {
        while self.view().index.is_crowded() && self.compact(Reach::Step)? {}
        if self.view().index.is_crowded() {
            // No merge fits beside the reserve, and the index takes only so many more commits without one.
            self.disk.set_reserve(0);
        }

        let _committing = self.committing.lock();
        let earlier = self.view().catalog;
        let mut catalog = Catalog { version: earlier.version + 1, ..Catalog::clone(&earlier) };
        change(&mut catalog);
        catalog.write_changes(&earlier, writes);
        let mut pass = self.in_pieces();
        self.index.ingest(&mut writes.sorted().inspect(|&(key, value)| {
            self.count((key, value));
            pass(key, value.unwrap_or_default());
        }))?;
        self.publish(Arc::new(catalog))
    }

    /// Gives a function to call with each entry, which gives way after each piece.
    fn in_pieces(&self) -> impl FnMut(&[u8], &[u8]) + use<> {
        let (give_way, mut bytes) = (self.give_way, 0);
        move |key, value| {
            bytes += key.len() + value.len();
            if bytes >= PIECE_BYTES {
                bytes = 0;
                give_way();
            }
        }
    }

    fn publish(&self, catalog: Arc<Catalog>) -> Result<(), Error> {
        let view = View { catalog, index: self.index.snapshot()? };
        // Dropping the old view may delete files, which must not happen under the lock.
        let _old = std::mem::replace(&mut *self.view.write(), view);
        Ok(())
    }

    /// Merges part or all of the index, dropping garbage. Says whether it did anything.
    pub fn compact(self: &Arc<Self>, reach: Reach) -> Result<bool, Error> {
        let _compacting = self.compacting.lock();
        let (ledger, mut catalog, mut pass) = (self.clone(), None, self.in_pieces());
        let filter = move |key: &[u8], value: &[u8]| {
            // The inputs are chosen by now, and may include a commit that the view has yet to show.
            let catalog: &Arc<Catalog> = catalog.get_or_insert_with(|| {
                let _committing = ledger.committing.lock();
                ledger.view().catalog
            });
            pass(key, value);
            let verdict = catalog.verdict(key, value);
            if verdict != Verdict::Keep {
                ledger.counters.index_entries_dropped.add(1);
            }
            verdict
        };
        let merged = self.index.compact(reach, Box::new(filter))?;
        if merged {
            let _committing = self.committing.lock();
            self.publish(self.view().catalog)?;
        }
        Ok(merged)
    }

    /// See [`Index::lacks_room`].
    pub fn lacks_room(&self) -> bool {
        self.index.lacks_room()
    }

    /// See [`Index::has_swept_files`].
    pub fn has_swept_files(&self) -> Result<bool, Error> {
        self.index.has_swept_files()
    }

    /// See [`Index::scrub`].
    pub fn scrub(&self, bytes: usize, place: &mut Option<u64>) -> Result<(), Error> {
        self.index.scrub(bytes, place)
    }

    fn count(&self, (key, value): Write) {
        let counters = &*self.counters;
        let bytes = key.len() + value.map_or(0, <[u8]>::len);
        counters.index_entries.add(1);
        counters.index_bytes.add(bytes);
        let (entries, total) = match IndexKey::decode(key) {
            _ if value.is_none() => return counters.index_tombstones.add(1),
            Ok(IndexKey::Record(..)) => (&counters.index_records, &counters.index_record_bytes),
            Ok(IndexKey::Run(..)) => (&counters.index_runs, &counters.index_run_bytes),
            Ok(IndexKey::Moved(..) | IndexKey::MovedRun(..) | IndexKey::Blocks(..)) => {
                (&counters.index_moves, &counters.index_move_bytes)
            }
            Ok(IndexKey::Contents(..)) => (&counters.index_contents, &counters.index_contents_bytes),
            _ => return,
        };
        entries.add(1);
        total.add(bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::sync::{OnceLock, Weak};

    use super::*;
    use crate::disk::File;
    use crate::index::{Filter, Lsm};
    use crate::segments::SegmentId;

    /// An index whose first ingestion meets a full disk.
    struct FullOnce(Lsm, AtomicBool);

    impl Index for FullOnce {
        fn snapshot(&self) -> Result<Arc<dyn Snapshot>, Error> {
            self.0.snapshot()
        }

        fn ingest(&self, writes: &mut dyn Iterator<Item = Write<'_>>) -> Result<(), Error> {
            match self.1.swap(true, Relaxed) {
                false => Err(Error::Io(io::ErrorKind::StorageFull.into())),
                true => self.0.ingest(writes),
            }
        }

        fn compact(&self, reach: Reach, filter: Filter) -> Result<bool, Error> {
            self.0.compact(reach, filter)
        }

        fn scrub(&self, bytes: usize, place: &mut Option<u64>) -> Result<(), Error> {
            self.0.scrub(bytes, place)
        }
    }

    /// A disk that gets its room from a commit, as reclaiming does. It has no files.
    #[derive(Default)]
    struct Reclaiming(OnceLock<Weak<Ledger>>);

    impl Disk for Reclaiming {
        fn make_room(&self, _: u64) -> bool {
            let ledger = self.0.get().and_then(Weak::upgrade).unwrap();
            assert!(!ledger.committing.is_locked(), "reclaiming would wait for the commit that waits for it");
            ledger.commit(Writes::default(), |catalog| catalog.standing.kept_segments = 7).is_ok()
        }

        fn list(&self) -> io::Result<Vec<(String, u64)>> {
            unreachable!()
        }

        fn create(&self, _: &str) -> io::Result<Arc<dyn File>> {
            unreachable!()
        }

        fn open(&self, _: &str) -> io::Result<Arc<dyn File>> {
            unreachable!()
        }

        fn rename(&self, _: &str, _: &str) -> io::Result<()> {
            unreachable!()
        }

        fn remove(&self, _: &str) -> io::Result<()> {
            unreachable!()
        }

        fn sync_names(&self) -> io::Result<()> {
            unreachable!()
        }

        fn free_bytes(&self) -> io::Result<u64> {
            unreachable!()
        }
    }

    #[test]
    fn a_commit_that_waits_for_room_lets_others_pass_and_then_builds_on_them() {
        let folder = tempfile::tempdir().unwrap();
        let index = FullOnce(Lsm::open(folder.path(), 1 << 20).unwrap(), false.into());
        let view = View { catalog: Arc::default(), index: index.snapshot().unwrap() };
        let disk = Arc::new(Reclaiming::default());
        let ledger = Arc::new(Ledger::new(Box::new(index), disk.clone(), view, Arc::default(), || {}));
        disk.0.set(Arc::downgrade(&ledger)).unwrap();

        let add_segment = |catalog: &mut Catalog| {
            catalog.segments.insert(SegmentId(catalog.standing.kept_segments), 1);
        };
        ledger.commit(Writes::default(), add_segment).unwrap();
        let stored = Catalog::load(&*ledger.view().index).unwrap().unwrap();
        assert_eq!(stored.standing.kept_segments, 7);
        assert_eq!(Vec::from_iter(stored.segments), [(SegmentId(7), 1)]);
    }
}
