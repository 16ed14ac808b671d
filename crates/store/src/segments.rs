//! The segment files that exist, and reads from them.
//!
//! A segment's id is never used twice, and what has been synced in it never changes. So a read
//! takes no lock against reclaiming: it checks afterwards that the segment is still there, and if
//! not throws away what it got, since the file may have been recycled meanwhile.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;

use parking_lot::Mutex;
use runnel_model::message::{Address, Location};
use runnel_proto::id;

use crate::disk::{Disk, File, files_to_keep_open};
use crate::error::{Error, Fault, is_bad_sector};

/// The end of each [`SegmentId::sums_name`] and [`SegmentId::own_sums_name`].
pub const SUMS_ENDING: &str = ".sums";
/// The most segments that are open for reading at once.
const MAX_OPEN_FILES: usize = 128;

id! {
    /// A file of the log, or from [`SegmentId::FIRST_KEPT`] on, one of messages that were moved.
    SegmentId(u32)
}

impl SegmentId {
    pub const FIRST_KEPT: SegmentId = SegmentId::of(Address::FIRST_KEPT);

    pub const fn of(address: Address) -> SegmentId {
        SegmentId((address.0 >> 32) as u32)
    }

    pub fn at(self, offset: u32) -> Address {
        Address(u64::from(self.0) << 32 | u64::from(offset))
    }

    pub fn next(self) -> SegmentId {
        SegmentId(self.0 + 1)
    }

    pub fn is_kept(self) -> bool {
        self >= SegmentId::FIRST_KEPT
    }

    pub fn file_name(self) -> String {
        match self.0.checked_sub(SegmentId::FIRST_KEPT.0) {
            Some(number) => format!("{number:010}.kept"),
            None => format!("{:010}.log", self.0),
        }
    }

    /// The file that says [what the segment's file held](crate::log::OldSectors) before it was recycled.
    pub fn sums_name(self) -> String {
        format!("{:010}{SUMS_ENDING}", self.0)
    }

    /// The file that says [what the segment itself holds](crate::log::OwnSums).
    pub fn own_sums_name(self) -> String {
        format!("{:010}.own{SUMS_ENDING}", self.0)
    }

    pub fn from_file_name(name: &str) -> Option<SegmentId> {
        let (number, kind) = name.split_once('.')?;
        let first = if kind == "kept" { SegmentId::FIRST_KEPT.0 } else { 0 };
        Some(SegmentId(first.checked_add(number.parse().ok()?)?)).filter(|id| id.file_name() == name)
    }
}

/// Where in its segment an address lies.
pub fn offset_of(address: Address) -> u32 {
    address.0 as u32
}

/// See the module.
pub struct Segments {
    disk: Arc<dyn Disk>,
    state: Mutex<State>,
}

struct State {
    /// How many bytes of each are durable.
    lengths: BTreeMap<SegmentId, u32>,
    /// The most recently opened first.
    open: VecDeque<(SegmentId, Arc<dyn File>)>,
    /// Those in which a read has met a bad sector or a wrong checksum.
    damaged: BTreeSet<SegmentId>,
    /// How many have been among those.
    ever_damaged: u64,
}

impl Segments {
    pub fn new(disk: Arc<dyn Disk>, lengths: BTreeMap<SegmentId, u32>) -> Segments {
        Segments {
            disk,
            state: Mutex::new(State {
                lengths,
                open: VecDeque::new(),
                damaged: BTreeSet::new(),
                ever_damaged: 0,
            }),
        }
    }

    /// Notes that a segment is durable up to an address.
    pub fn extend_to(&self, end: Address) {
        self.state.lock().lengths.insert(SegmentId::of(end), offset_of(end));
    }

    /// Ends all reading of a segment, so that its file may go. Gives its length, unless it is damaged.
    pub fn forget(&self, segment: SegmentId) -> Option<u32> {
        let mut state = self.state.lock();
        state.open.retain(|(open, _)| *open != segment);
        let is_sound = !state.damaged.remove(&segment);
        state.lengths.remove(&segment).filter(|_| is_sound)
    }

    /// A segment's length, unless it is damaged.
    pub fn sound_length(&self, segment: SegmentId) -> Option<u32> {
        let state = self.state.lock();
        state.lengths.get(&segment).copied().filter(|_| !state.damaged.contains(&segment))
    }

    /// Notes that the bytes at an address are damaged. Only the first such place in a segment is logged.
    pub fn note_damage(&self, address: Address, why: &str) {
        let (segment, mut state) = (SegmentId::of(address), self.state.lock());
        if state.lengths.contains_key(&segment) && state.damaged.insert(segment) {
            state.ever_damaged += 1;
            tracing::error!("damage found in {} at {}: {why}", segment.file_name(), offset_of(address));
        }
    }

    /// In how many segments damage has been found since the start.
    pub fn ever_damaged(&self) -> u64 {
        self.state.lock().ever_damaged
    }

    /// Those of them that still exist.
    pub fn damaged(&self) -> BTreeSet<SegmentId> {
        self.state.lock().damaged.clone()
    }

    /// How many bytes are durable in each of some segments.
    pub fn lengths(&self, range: impl RangeBounds<SegmentId>) -> Vec<(SegmentId, u32)> {
        self.state.lock().lengths.range(range).map(|(&segment, &length)| (segment, length)).collect()
    }

    /// What a segment takes on disk. For a file that was recycled that is more than is in use.
    pub fn file_bytes(&self, segment: SegmentId) -> Result<u64, Error> {
        let length = self.file(segment).and_then(|file| file.length());
        length.map_err(|error| Error::reading(segment.file_name(), error))
    }

    /// Some bytes, unchecked, or `None` if their segment has gone.
    pub fn read(&self, location: Location) -> Result<Option<Vec<u8>>, Fault> {
        let (segment, offset) = (SegmentId::of(location.address), offset_of(location.address));
        let length = || self.state.lock().lengths.get(&segment).copied();
        let Some(durable) = length() else { return Ok(None) };
        if offset.checked_add(location.length).is_none_or(|end| end > durable) {
            return Err(Error::Damaged(format!(
                "{location:?} lies beyond the end of {}",
                segment.file_name()
            ))
            .into());
        }
        let mut bytes = vec![0; location.length as usize];
        let result = self.file(segment).and_then(|file| file.read_at(&mut bytes, offset.into()));
        if length().is_none() {
            return Ok(None);
        }
        match result {
            Ok(()) => Ok(Some(bytes)),
            Err(error) if is_bad_sector(&error) => {
                self.note_damage(location.address, &error.to_string());
                Err(Fault::BadSector)
            }
            Err(error) => Err(Error::reading(segment.file_name(), error).into()),
        }
    }

    /// Like [`Segments::read`], but any failure gives `None`, and is not taken for damage.
    pub fn read_quietly(&self, location: Location) -> Option<Vec<u8>> {
        let file = self.file_with(location)?;
        let mut bytes = vec![0; location.length as usize];
        file.read_at(&mut bytes, offset_of(location.address).into()).ok()?;
        self.has(location).then_some(bytes)
    }

    /// See [`File::prefetch`].
    pub fn prefetch(&self, location: Location) {
        if let Some(file) = self.file_with(location) {
            file.prefetch(offset_of(location.address).into(), location.length);
        }
    }

    /// Whether some bytes are durable in a segment that exists.
    pub fn has(&self, Location { address, length }: Location) -> bool {
        let durable = self.state.lock().lengths.get(&SegmentId::of(address)).copied();
        durable.is_some_and(|durable| u64::from(offset_of(address)) + u64::from(length) <= durable.into())
    }

    fn file_with(&self, location: Location) -> Option<Arc<dyn File>> {
        self.has(location).then(|| self.file(SegmentId::of(location.address)))?.ok()
    }

    fn file(&self, segment: SegmentId) -> io::Result<Arc<dyn File>> {
        if let Some((_, file)) = self.state.lock().open.iter().find(|(open, _)| *open == segment) {
            return Ok(file.clone());
        }
        let (file, most) = (self.disk.open(&segment.file_name())?, files_to_keep_open(MAX_OPEN_FILES));
        let mut state = self.state.lock();
        if state.lengths.contains_key(&segment) {
            state.open.push_front((segment, file.clone()));
        }
        let staying = most.min(state.open.len());
        // Every reader takes the lock, so files are closed outside it.
        let _closing = state.open.split_off(staying);
        drop(state);
        Ok(file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    /// It runs itself in another process, since the limit on open files would harm the other tests.
    #[test]
    fn reading_many_segments_stays_within_a_low_limit_on_open_files() {
        const NAME: &str = "segments::tests::reading_many_segments_stays_within_a_low_limit_on_open_files";
        if std::env::var_os("HAS_FEW_FILES").is_none() {
            let mut shell = std::process::Command::new("sh");
            shell.args(["-c", &format!("ulimit -n 100 && exec \"$0\" --exact {NAME}")]);
            let output =
                shell.arg(std::env::current_exe().unwrap()).env("HAS_FEW_FILES", "1").output().unwrap();
            return assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
        }
        let folder = tempfile::tempdir().unwrap();
        let ids = || (1..=MAX_OPEN_FILES as u32).map(SegmentId);
        ids().for_each(|id| std::fs::write(folder.path().join(id.file_name()), "x").unwrap());
        let reserve = Arc::new(crate::reserve::Reserve::in_folder(folder.path()));
        let disk = Arc::new(crate::disk::Directory(folder.path().into(), reserve));
        let segments = Segments::new(disk, ids().map(|id| (id, 1)).collect());
        for id in ids() {
            segments.read(Location { address: id.at(0), length: 1 }).unwrap().unwrap();
        }
    }

    proptest! {
        #[test]
        fn names_and_addresses_round_trip(segment in any::<u32>().prop_map(SegmentId), offset: u32) {
            prop_assert_eq!(SegmentId::from_file_name(&segment.file_name()), Some(segment));
            prop_assert_eq!(SegmentId::from_file_name(&(segment.file_name() + ".copy")), None);
            prop_assert_eq!((SegmentId::of(segment.at(offset)), offset_of(segment.at(offset))), (segment, offset));
        }
    }
}
