//! Files in memory, that promise no more across a crash than [`Disk`] assumes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::fuse::Fuse;
use crate::disk::{Disk, File, SECTOR_BYTES};
use crate::spares::is_spare;

type Inode = Arc<Mutex<Data>>;

#[derive(Clone, Debug, Default)]
struct Data {
    visible: Vec<u8>,
    durable: Vec<u8>,
    /// How much at the end of `visible` has never been written, and takes no room.
    hole: usize,
    /// The sectors that have been written since the last sync.
    dirty: BTreeSet<usize>,
    /// The sectors that can't be read.
    bad: BTreeSet<usize>,
}

impl Data {
    fn used_bytes(&self) -> usize {
        self.visible.len().saturating_sub(self.hole)
    }

    /// Makes `change` to the length or the contents, after which the first `written` bytes take room too.
    fn change(&mut self, written: usize, change: impl FnOnce(&mut Data)) {
        let used = self.used_bytes().max(written);
        change(self);
        self.hole = self.visible.len().saturating_sub(used);
    }

    /// Makes a length durable, and those of the dirty sectors that `reaches` picks.
    fn persist(&mut self, length: usize, mut reaches: impl FnMut() -> bool) {
        self.durable.resize(length, 0);
        let length = length.min(self.visible.len());
        for sector in std::mem::take(&mut self.dirty).into_iter().filter(|_| reaches()) {
            let bytes = (sector * SECTOR_BYTES).min(length)..((sector + 1) * SECTOR_BYTES).min(length);
            self.durable[bytes.clone()].copy_from_slice(&self.visible[bytes]);
        }
    }

    fn crash(&mut self, random: &mut dyn FnMut() -> u64) {
        let (old, new) = (self.durable.len(), self.visible.len());
        if self.dirty.is_empty() && old == new {
            return;
        }
        match random() % 4 {
            0 => self.persist(old, || false),
            1 => self.persist(new, || true),
            2 => self.persist(new, || random().is_multiple_of(2)),
            _ => self.persist(old.min(new) + random() as usize % (new.abs_diff(old) + 1), || {
                !random().is_multiple_of(8)
            }),
        }
        self.change(0, |data| data.visible.clone_from(&data.durable));
    }
}

#[derive(Debug)]
struct State {
    names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    /// Since the last sync: a file, and its new name if it has one.
    renames: Vec<(Inode, Option<String>)>,
    capacity: u64,
    /// How many times a file or the names have been synced.
    syncs: u64,
    /// No sector can be read, of any file.
    fails_reads: bool,
    fails_next_read: bool,
}

impl State {
    fn used_bytes(&self) -> u64 {
        self.names.values().map(|file| file.lock().used_bytes() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity.saturating_sub(self.used_bytes())
    }

    fn rename(&mut self, file: Inode, name: Option<&str>) -> io::Result<()> {
        if name.is_some_and(|name| self.names.contains_key(name)) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let change = (file, name.map(str::to_owned));
        apply(&mut self.names, change.clone());
        self.renames.push(change);
        Ok(())
    }

    fn find(&self, name: &str) -> io::Result<Inode> {
        self.names.get(name).cloned().ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

fn apply(names: &mut BTreeMap<String, Inode>, (file, name): (Inode, Option<String>)) {
    names.retain(|_, other| !Arc::ptr_eq(other, &file));
    names.extend(name.map(|name| (name, file)));
}

/// A handle: its clones are the same disk.
#[derive(Clone, Debug)]
pub struct MemoryDisk {
    fuse: Arc<Fuse>,
    state: Arc<Mutex<State>>,
}

impl MemoryDisk {
    pub fn new(fuse: Arc<Fuse>) -> MemoryDisk {
        let (names, durable_names, renames) = Default::default();
        MemoryDisk {
            fuse,
            state: Arc::new(Mutex::new(State {
                names,
                durable_names,
                renames,
                capacity: u64::MAX,
                syncs: 0,
                fails_reads: false,
                fails_next_read: false,
            })),
        }
    }

    pub fn copy(&self, fuse: Arc<Fuse>) -> MemoryDisk {
        let state = self.state.lock();
        let mut copies = BTreeMap::new();
        let mut copy = |file: &Inode| -> Inode {
            copies
                .entry(Arc::as_ptr(file))
                .or_insert_with(|| Arc::new(Mutex::new(file.lock().clone())))
                .clone()
        };
        let state = State {
            names: state.names.iter().map(|(name, file)| (name.clone(), copy(file))).collect(),
            durable_names: state
                .durable_names
                .iter()
                .map(|(name, file)| (name.clone(), copy(file)))
                .collect(),
            renames: state.renames.iter().map(|(file, name)| (copy(file), name.clone())).collect(),
            capacity: state.capacity,
            syncs: state.syncs,
            fails_reads: state.fails_reads,
            fails_next_read: false,
        };
        MemoryDisk { fuse, state: Arc::new(Mutex::new(state)) }
    }

    pub fn crash(&self, random: &mut dyn FnMut() -> u64) {
        let state = &mut *self.state.lock();
        for change in state.renames.drain(..).filter(|_| random().is_multiple_of(2)) {
            apply(&mut state.durable_names, change);
        }
        state.names.clone_from(&state.durable_names);
        state.names.values().for_each(|file| file.lock().crash(random));
    }

    pub fn set_capacity(&self, bytes: u64) {
        self.state.lock().capacity = bytes;
    }

    pub fn used_bytes(&self) -> u64 {
        self.state.lock().used_bytes()
    }

    pub fn syncs(&self) -> u64 {
        self.state.lock().syncs
    }

    pub fn files(&self) -> Vec<(String, u64)> {
        let state = self.state.lock();
        state.names.iter().map(|(name, file)| (name.clone(), file.lock().visible.len() as u64)).collect()
    }

    /// Changes a file behind the store's back, durably.
    pub fn alter(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
        let file = self.state.lock().find(name).expect("the file to damage exists");
        let data = &mut *file.lock();
        data.change(0, |data| change(&mut data.visible));
        data.durable.clone_from(&data.visible);
        data.dirty.clear();
    }

    pub fn spoil_sector(&self, name: &str, offset: u64) {
        let file = self.state.lock().find(name).expect("the file to damage exists");
        file.lock().bad.insert(offset as usize / SECTOR_BYTES);
    }

    pub fn spoil_all_sectors(&self) {
        self.state.lock().fails_reads = true;
    }

    pub fn fail_next_read(&self) {
        self.state.lock().fails_next_read = true;
    }

    pub fn mend_sectors(&self) {
        self.state.lock().fails_reads = false;
        self.state.lock().names.values().for_each(|file| file.lock().bad.clear());
    }

    pub fn has_bad_sector(&self) -> bool {
        self.state.lock().names.values().any(|file| !file.lock().bad.is_empty())
    }

    pub fn find_all(&self, wanted: &[u8]) -> Vec<(String, u64)> {
        let mut places = Vec::new();
        for (name, file) in self.state.lock().names.iter().filter(|(name, _)| !is_spare(name)) {
            let found = super::frames::find_all(&file.lock().visible, wanted);
            places.extend(found.into_iter().map(|offset| (name.clone(), offset as u64)));
        }
        places
    }

    pub fn lose(&self, name: &str) {
        let state = &mut *self.state.lock();
        let file = state.find(name).expect("the file to lose exists");
        state.renames.retain(|(other, _)| !Arc::ptr_eq(other, &file));
        apply(&mut state.names, (file.clone(), None));
        apply(&mut state.durable_names, (file, None));
    }

    fn change_name(&self, from: &str, to: Option<&str>) -> io::Result<()> {
        self.fuse.spend()?;
        let mut state = self.state.lock();
        let file = state.find(from)?;
        state.rename(file, to)
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.files())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.fuse.spend()?;
        self.state.lock().rename(Inode::default(), Some(name))?;
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(MemoryFile { disk: self.clone(), data: self.state.lock().find(name)? }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change_name(from, Some(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change_name(name, None)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.fuse.spend()?;
        let state = &mut *self.state.lock();
        state.syncs += 1;
        state.renames.drain(..).for_each(|change| apply(&mut state.durable_names, change));
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.state.lock().free_bytes())
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    data: Inode,
}

impl File for MemoryFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let fails_once = std::mem::take(&mut self.disk.state.lock().fails_next_read);
        let fails_reads = fails_once || self.disk.state.lock().fails_reads;
        let data = self.data.lock();
        let sectors = offset as usize / SECTOR_BYTES..(offset as usize + buffer.len()).div_ceil(SECTOR_BYTES);
        if fails_reads || data.bad.range(sectors).next().is_some() {
            return Err(rustix::io::Errno::IO.into());
        }
        let bytes = data.visible.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.disk.fuse.spend()?;
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        let growth = end.saturating_sub(self.data.lock().used_bytes()) as u64;
        if growth > 0 && growth > self.disk.free_bytes()? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let data = &mut *self.data.lock();
        data.change(end, |data| data.visible.resize(data.visible.len().max(end), 0));
        data.visible[start..end].copy_from_slice(bytes);
        data.dirty.extend(start / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES));
        Ok(())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.disk.fuse.spend()?;
        self.data.lock().change(0, |data| data.visible.resize(length as usize, 0));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.fuse.spend()?;
        self.disk.state.lock().syncs += 1;
        let data = &mut *self.data.lock();
        data.persist(data.visible.len(), || true);
        Ok(())
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.data.lock().visible.len() as u64)
    }
}
