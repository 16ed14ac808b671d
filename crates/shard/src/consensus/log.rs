//! One replica's view of the shared log: the term and place of each entry that it remembers, and the
//! data of the newest. Older data is read back on another thread when a follower needs it. The places of the
//! oldest entries are in an [`Archive`].

use std::collections::VecDeque;

use bytes::Bytes;
use raft::eraftpb::{Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use runnel_cluster::peer;
use runnel_model::codec::Malformed;
use runnel_model::ids::SpaceId;
use runnel_model::message::{Address, Location};
use runnel_model::storage::{EntryHeader, Log};
use runnel_model::summary::LogEnd;

use super::archive::{Archive, Block};

#[derive(Clone, Copy)]
struct Remembered {
    term: u64,
    address: Address,
    length: u32,
    membership: bool,
    /// The log's `total_bytes` before this entry was added.
    bytes_before: u64,
}

impl Remembered {
    fn location(&self) -> Location {
        Location { address: self.address, length: self.length }
    }
}

/// The data of older entries, for the moment in which they are sent.
#[derive(Default)]
pub(super) struct Fetched {
    pub first_index: u64,
    pub data: Vec<Bytes>,
}

#[derive(Default)]
pub struct EntryLog {
    /// The entry before the first.
    base: LogEnd,
    archive: Archive,
    /// How many entries the archive has. The others follow them.
    archived: u64,
    entries: VecDeque<Remembered>,
    /// The data of as many of the last entries.
    data: VecDeque<Bytes>,
    data_bytes: usize,
    /// The size of all entries so far, with their overhead, including those that have been forgotten.
    total_bytes: u64,
    pub(super) fetched: Fetched,
    pub(super) initial: RaftState,
}

impl EntryLog {
    /// An empty log that follows the given entry.
    pub fn after(index: u64, term: u64) -> EntryLog {
        EntryLog { base: LogEnd { term, index }, ..EntryLog::default() }
    }

    /// The index of the entry before the first.
    pub fn base(&self) -> u64 {
        self.base.index
    }

    pub fn last(&self) -> u64 {
        self.last_archived() + self.entries.len() as u64
    }

    /// The index of the entry before the first whose place is in memory.
    fn last_archived(&self) -> u64 {
        self.base.index + self.archived
    }

    /// The first entry whose data is in memory.
    pub fn first_in_memory(&self) -> u64 {
        self.last() + 1 - self.data.len() as u64
    }

    fn at(&self, index: u64) -> &Remembered {
        &self.entries[(index - self.last_archived() - 1) as usize]
    }

    /// Where an entry is in the node's log, unless its place has been archived or forgotten.
    pub fn address_of(&self, index: u64) -> Option<Address> {
        (self.last_archived() + 1..=self.last()).contains(&index).then(|| self.at(index).address)
    }

    /// An entry's term, and whether it changes the members.
    fn describe(&self, index: u64) -> (u64, bool) {
        if index > self.last_archived() {
            return (self.at(index).term, self.at(index).membership);
        }
        let block = self.archive.block_of(index).expect("the entry is in the log");
        (block.term, block.membership)
    }

    /// The size of all entries that this log has had.
    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// The size of the remembered entries after `index`. Of an archived block it counts all or nothing.
    pub fn bytes_after(&self, index: u64) -> u64 {
        if let Some(block) = self.archive.block_of(index.max(self.base.index) + 1) {
            return self.total_bytes - block.bytes_before;
        }
        let next = self.entries.get(index.saturating_sub(self.last_archived()) as usize);
        next.map_or(0, |entry| self.total_bytes - entry.bytes_before)
    }

    /// Adds an entry in place of any at or after its index.
    pub fn push(&mut self, header: EntryHeader, address: Address, data: Bytes) {
        assert!((self.last_archived() + 1..=self.last() + 1).contains(&header.index), "the log has no holes");
        while self.last() >= header.index {
            self.total_bytes = self.entries.pop_back().expect("the entry is in the log").bytes_before;
            self.data_bytes -= self.data.pop_back().map_or(0, |data| data.len());
        }
        let EntryHeader { term, membership, .. } = header;
        let (length, bytes_before) = (data.len() as u32, self.total_bytes);
        self.entries.push_back(Remembered { term, address, length, membership, bytes_before });
        self.total_bytes += u64::from(length) + ENTRY_OVERHEAD;
        self.data_bytes += data.len();
        self.data.push_back(data);
    }

    /// An entry has been written again.
    pub fn relocate(&mut self, index: u64, address: Address) {
        let place = index - self.last_archived() - 1;
        self.entries[place as usize].address = address;
    }

    /// Lets go of data up to `unneeded`, and up to `applied` while there is more than `spare_bytes`.
    pub fn drop_data(&mut self, unneeded: u64, applied: u64, spare_bytes: usize) {
        while self.first_in_memory() <= applied
            && (self.first_in_memory() <= unneeded || self.data_bytes > spare_bytes)
        {
            self.data_bytes -= self.data.pop_front().expect("applied entries are in the log").len();
        }
    }

    /// Forgets the entries up to `index`, as far as their data has been let go. An archived block goes only whole.
    pub fn compact(&mut self, index: u64) {
        let index = index.min(self.first_in_memory() - 1);
        while let Some(block) = self.archive.pop_through(index) {
            self.archived -= block.last - self.base.index;
            self.base = LogEnd { term: block.term, index: block.last };
        }
        if index > self.last_archived() {
            let term = self.at(index).term;
            self.entries.drain(..(index - self.base.index) as usize);
            self.base = LogEnd { term, index };
            if self.entries.capacity() > 4 * self.entries.len() + 1_024 {
                self.entries.shrink_to(2 * self.entries.len());
            }
        }
    }

    /// Moves the places of the oldest entries to the archive, for as long as `block_entries` of them lie at or
    /// before `index`. Those must be committed.
    pub fn archive_through(&mut self, index: u64, block_entries: u64, log: &mut impl Log) {
        while self.last_archived() + block_entries <= index.min(self.first_in_memory() - 1) {
            let (first, Remembered { term, membership, bytes_before, .. }) =
                (self.last_archived() + 1, self.entries[0]);
            let is_alike = |entry: &&Remembered| (entry.term, entry.membership) == (term, membership);
            let count = self.entries.iter().take(block_entries as usize).take_while(is_alike).count();
            let block = Block { first, last: first + count as u64 - 1, term, membership, bytes_before };
            self.archive.push(block, self.entries.drain(..count).map(|entry| entry.location()), log);
            self.archived += count as u64;
        }
    }

    /// Forgets all but the newest `kept` blocks of the archive.
    pub fn limit_archive(&mut self, kept: usize) {
        self.compact(self.archive.end_of_excess(kept));
    }

    /// The block of the archive that must be read back before an entry can be located, if there is one.
    pub fn block_to_read(&self, index: u64) -> Option<(EntryHeader, Location)> {
        self.archive.block_to_read(index)
    }

    /// Takes the block that begins at `first`, as it was read back.
    pub fn load_block(&mut self, first: u64, bytes: &[u8]) -> Result<(), Malformed> {
        self.archive.load(first, bytes)
    }

    /// Where to read entries from `first` on, up to about `bytes` of them. No block must remain to be read for `first`.
    pub fn locate(&self, space: SpaceId, first: u64, bytes: u64) -> Vec<(EntryHeader, Location)> {
        let archived = self.archive.places_from(first);
        let end = archived.map_or(self.first_in_memory(), |places| first + places.len() as u64);
        let (mut found, mut total) = (Vec::new(), 0);
        for index in first..end {
            let location =
                archived.map_or_else(|| self.at(index).location(), |it| it[(index - first) as usize]);
            total += u64::from(location.length) + ENTRY_OVERHEAD;
            if total > bytes && !found.is_empty() {
                break;
            }
            let (term, membership) = self.describe(index);
            found.push((EntryHeader { space, index, term, commit: 0, membership }, location));
        }
        found
    }
}

/// What an entry adds to a message beyond its data, at most.
const ENTRY_OVERHEAD: u64 = 24;

impl raft::Storage for EntryLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let (max_size, in_memory) = (max_size.into().unwrap_or(u64::MAX), self.first_in_memory());
        let (mut entries, mut total) = (Vec::new(), 0);
        for index in low..high {
            let data = match index.checked_sub(in_memory) {
                Some(at) => self.data.get(at as usize),
                None => index
                    .checked_sub(self.fetched.first_index)
                    .and_then(|at| self.fetched.data.get(at as usize)),
            };
            let Some(data) = data else { break };
            total += data.len() as u64 + ENTRY_OVERHEAD;
            if total > max_size && !entries.is_empty() {
                break;
            }
            let (term, membership) = self.describe(index);
            entries.push(peer::Entry { term, membership, data: data.clone() }.into_raft(index));
        }
        if entries.is_empty() && low < high {
            Err(StorageError::LogTemporarilyUnavailable.into())
        } else {
            Ok(entries)
        }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index {
            _ if index < self.base.index => Err(StorageError::Compacted.into()),
            _ if index == self.base.index => Ok(self.base.term),
            _ if index > self.last() => Err(StorageError::Unavailable.into()),
            _ => Ok(self.describe(index).0),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    /// A follower that the log no longer reaches learns so from a heartbeat, and pulls the shard itself.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
