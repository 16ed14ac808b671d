//! A shard's replicated state, which is a pure function of its log.
//!
//! An entry comes here twice. When it is appended, the records that it needs are pinned and, if they
//! are not in the table, asked of the index; that runs beside the sync. When it is committed and they
//! have arrived, it is applied. So applying never waits for a disk, and never fails.

mod appending;
mod apply;
mod decoded;
mod handles;
mod lookups;
mod offspring;
mod prepared;
mod recent;
mod redating;
#[cfg(test)]
mod rows_tests;
mod runs;
mod sessions;
mod table;
mod topics;
mod unsaved;
mod unsaved_order;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use runnel_proto::Position;
use runnel_proto::wire::{Cluster, ClusterDiff};
use smallvec::SmallVec;

pub use apply::{Amendment, Applied, Observer, Subject};
pub use lookups::Lookups;
pub use offspring::Offspring;
pub use recent::Recent;
use runnel_model::channel::{RUN_LENGTH, Record};
use runnel_model::codec::Malformed;
use runnel_model::command::{self, Command, Membership};
use runnel_model::handles::decode_bindings;
use runnel_model::ids::{LogTime, ReplicaId, SpaceId};
use runnel_model::message::{Address, Location};
use runnel_model::storage::{
    Changes, EntryHeader, INDEX_ENTRY_BYTES, Placed, Records, Saved, unread_key_bytes,
};
use runnel_model::summary::{LogEnd, Summary};
pub use sessions::{OUTCOME_BYTES, Outcome, Recollection, Sessions, Usage, UsageSums};
pub use table::{Eviction, HoldId, SlotId, Table, unsaved_memory};

use handles::Handles;
use prepared::Prepared;
use runs::Runs;
use table::{RecordCopy, UnsavedCost};
use unsaved::UnsavedParts;

/// Entries are prepared only so many commands ahead of those that are applied, since a prepared one takes several times its size.
const MAX_PREPARED_COMMANDS: usize = 4_096;
/// What a message's place takes until it is saved: itself, its share of a run of locations, and its item in the checkpoint's batch.
const PLACED_MEMORY: u64 = size_of::<Placed>() as u64 + 16;

/// An entry that has been appended and not applied.
pub struct Pending {
    pub header: EntryHeader,
    pub address: Address,
    pub data: Bytes,
    commands: Vec<Prepared>,
    /// One for each command that names a channel, in their order.
    slots: SmallVec<[SlotId; 4]>,
}

pub struct State {
    pub space: SpaceId,
    pub summary: Summary,
    pub table: Table,
    pub lookups: Lookups,
    pub sessions: Sessions,
    pub recent: Recent,
    /// In the order of their splits.
    pub offspring: Vec<Offspring>,
    /// Where the shard's hashes begin. While the summary's begin lower, the log is an ancestor's, whose splits don't count.
    pub shard_begins_at: u32,
    /// Since this state was made or restored.
    pub calls_applied: u64,
    /// An entry that only another release can have made. Nothing more is applied, and the node must stop.
    pub unreadable: Option<u64>,
    /// The latest that the true time can have been at the entry that is being applied. Whatever lasts for a span is
    /// counted from this, and ends by the log's time, so that doubt about the time makes nothing end early.
    latest: LogTime,
    /// The records that this entry has written for the first time in an era, which may have moved their resume times.
    retimed: Vec<SlotId>,
    handles: Handles,
    /// The channels of the rows of the entry that is being applied.
    row_slots: Vec<SlotId>,
    pending: VecDeque<Pending>,
    /// How many of those, at the end, have not been prepared.
    unprepared: usize,
    /// The commands of the others.
    prepared_commands: usize,
    pending_bytes: u64,
    /// What the next checkpoint must store, and what the one in flight does.
    placed: Vec<Placed>,
    /// What the last checkpoint was given. A busy shard uses its memory again, which the kernel would otherwise have to clear anew.
    saving_placed: Arc<Vec<Placed>>,
    runs: Runs,
    saving_runs: Runs,
    /// The sum of [`Table::unsaved_cost`] over all slots.
    dirty: UnsavedCost,
    /// No entry is applied while [`State::changed_memory`] is this much or more.
    changed_memory_limit: u64,
    saving_memory: u64,
    unsaved_parts: UnsavedParts,
    /// What [`State::copy_changes`] has copied so far. No entry is applied while there is such a copy.
    copy: Option<RecordCopy>,
    /// The entries that the newest checkpoint reflects, and the newest durable one.
    saving_index: u64,
    saved_index: u64,
    /// It stands in for a discarded copy. It keeps the entries that it is given, and never applies or saves any.
    is_placeholder: bool,
}

impl State {
    /// A state that the index does not have yet.
    pub fn new(space: SpaceId, summary: Summary, seed: u64) -> State {
        State {
            space,
            summary,
            table: Table::new(seed),
            lookups: Lookups::default(),
            sessions: Sessions::default(),
            recent: Recent::default(),
            offspring: Vec::new(),
            shard_begins_at: 0,
            calls_applied: 0,
            unreadable: None,
            latest: 0,
            retimed: Vec::new(),
            handles: Handles::default(),
            row_slots: Vec::new(),
            pending: VecDeque::new(),
            unprepared: 0,
            prepared_commands: 0,
            pending_bytes: 0,
            placed: Vec::new(),
            saving_placed: Arc::default(),
            runs: Runs::default(),
            saving_runs: Runs::default(),
            dirty: UnsavedCost::default(),
            changed_memory_limit: u64::MAX,
            saving_memory: 0,
            unsaved_parts: UnsavedParts::default(),
            copy: None,
            saving_index: 0,
            saved_index: 0,
            is_placeholder: false,
        }
    }

    /// The state of a replica that has no copy of its shard, and whose log begins after `base`.
    pub fn placeholder(space: SpaceId, base: LogEnd, seed: u64) -> State {
        let summary = Summary { index: base.index, term: base.term, ..Summary::default() };
        State { is_placeholder: true, ..State::new(space, summary, seed) }
    }

    pub fn is_placeholder(&self) -> bool {
        self.is_placeholder
    }

    /// Starts from a checkpoint, with no channel in memory.
    pub fn restore(saved: Saved, seed: u64) -> Result<State, Malformed> {
        decode_bindings(&saved.summary.handles)?;
        let (sessions, index) = (Sessions::restore(&saved.sessions)?, saved.summary.index);
        Ok(State {
            sessions,
            saving_index: index,
            saved_index: index,
            ..State::new(saved.space, saved.summary, seed)
        })
    }

    /// Takes an entry that has been appended, in place of any at or after its index. Says how many
    /// it replaced.
    pub fn append(&mut self, header: EntryHeader, address: Address, data: Bytes) -> u64 {
        let mut replaced = 0;
        while let Some(entry) = self.pending.pop_back_if(|entry| entry.header.index >= header.index) {
            self.release(&entry);
            self.unprepared = self.unprepared.saturating_sub(1);
            replaced += 1;
        }
        assert_eq!(header.index, self.summary.index + 1 + self.pending.len() as u64, "the log has no holes");
        self.pending_bytes += data.len() as u64;
        self.pending.push_back(Pending {
            header,
            address,
            data,
            commands: Vec::new(),
            slots: SmallVec::new(),
        });
        self.unprepared += 1;
        replaced
    }

    /// Whether this is the control group of a cluster of one, with `replica` as its only voter, also by the entries that
    /// have not been applied. Every admission of a node goes through the log of such a replica first.
    pub fn has_admitted_nobody(&self, replica: ReplicaId) -> bool {
        if self.summary.voters.len() > 1 {
            return false;
        }
        let mut is_only_voter = self.summary.voters == [replica.0];
        let mut most_members = self.summary.cluster.as_ref().map(|cluster| cluster.members.len());
        for Pending { header, data, .. } in &self.pending {
            if header.membership {
                is_only_voter =
                    matches!(Membership::decode(data), Ok(Membership::Salvage(id)) if id == replica);
                continue;
            }
            for command in command::decode_entry(data).1 {
                match command {
                    Ok(Command::Describe(bytes)) => {
                        most_members =
                            most_members.max(Cluster::decode(bytes).ok().map(|it| it.members.len()));
                    }
                    Ok(Command::DescribeDiff(bytes)) => {
                        let changed = ClusterDiff::decode(bytes).ok().and_then(|diff| diff.changed);
                        if changed.is_some_and(|it| it.members.iter().any(|it| it.id != replica.node().0)) {
                            return false;
                        }
                    }
                    _ => {}
                }
            }
        }
        is_only_voter && most_members == Some(1)
    }

    /// Whether this release can decode an entry.
    pub fn can_read(header: &EntryHeader, data: &[u8]) -> bool {
        prepared::prepare(header, data, &mut Vec::new()).is_ok()
    }

    /// Pins the records that the next entries need.
    #[inline]
    pub fn prepare(&mut self) {
        self.prepare_ahead(MAX_PREPARED_COMMANDS);
    }

    /// Whether some entries are too far ahead to be prepared.
    #[inline]
    pub fn is_far_behind(&self) -> bool {
        self.prepared_commands >= MAX_PREPARED_COMMANDS
    }

    /// Whether no record should be evicted for now. Committed entries that are too far ahead to be prepared have pinned none,
    /// and would have to look up again what goes while they wait.
    #[inline]
    pub fn spares_records(&self, committed: u64) -> bool {
        let first_unprepared = self.pending.get(self.pending.len() - self.unprepared);
        first_unprepared.is_some_and(|entry| entry.header.index <= committed)
            && !self.table.eviction.is_overrun
    }

    /// Prepares entries until `most` commands are prepared and not applied. The lookups of all these entries are made together,
    /// because the processor can then wait for many cache misses at once.
    pub fn prepare_ahead(&mut self, most: usize) {
        if self.is_placeholder || self.unprepared == 0 || self.prepared_commands >= most {
            return;
        }
        self.pin_restored_handles();
        let first = self.pending.len() - self.unprepared;
        let mut keys = Vec::new();
        let mut key_counts: SmallVec<[usize; 32]> = SmallVec::new();
        for Pending { header, data, commands, .. } in self.pending.range_mut(first..) {
            let before = keys.len();
            let Ok(prepared) = prepared::prepare(header, data, &mut keys) else {
                self.unreadable = Some(header.index);
                self.unprepared = 0;
                keys.truncate(before);
                break;
            };
            (self.unprepared, self.prepared_commands) =
                (self.unprepared - 1, self.prepared_commands + prepared.len());
            *commands = prepared;
            key_counts.push(keys.len() - before);
            if self.prepared_commands >= most {
                break;
            }
        }
        let slots = self.table.pin_all(&keys);
        let mut rest = &slots[..];
        for (entry, count) in self.pending.range_mut(first..).zip(key_counts) {
            let (own, later) = rest.split_at(count);
            prepared::give_slots(&mut entry.commands, own);
            entry.slots = SmallVec::from_slice(own);
            rest = later;
        }
    }

    /// How many entries have been appended and not applied.
    pub fn pending_entries(&self) -> usize {
        self.pending.len()
    }

    fn release(&mut self, entry: &Pending) {
        entry.slots.iter().for_each(|&slot| self.table.unpin(slot));
        self.prepared_commands -= entry.commands.len();
        self.pending_bytes -= entry.data.len() as u64;
    }

    /// As [`Table::take_wanted`], for the records without which the next entry can't be applied.
    pub fn take_wanted_by_next_entry(&mut self, most: usize) -> Option<(SlotId, Records)> {
        let of_entry = self.pending.front().into_iter().flat_map(|entry| entry.slots.iter().copied());
        self.table.take_wanted_among(self.handles.loading().chain(of_entry), most)
    }

    /// The memory that the changes since [`State::take_changes`] take, or will take in their checkpoint.
    #[inline]
    pub fn changed_memory(&self) -> u64 {
        self.dirty.memory + self.placed.len() as u64 * PLACED_MEMORY
    }

    /// The same for the changes that were taken, until they are durable.
    pub fn saving_memory(&self) -> u64 {
        self.saving_memory
    }

    /// Has entries wait once [`State::changed_memory`] has reached `limit`.
    #[inline]
    pub fn limit_changed_memory(&mut self, limit: u64) {
        self.changed_memory_limit = limit;
    }

    #[inline]
    pub fn is_at_memory_limit(&self) -> bool {
        self.changed_memory() >= self.changed_memory_limit
    }

    /// Takes the index's answer to [`Table::take_wanted`].
    pub fn loaded(&mut self, records: &Records) -> Result<(), Malformed> {
        records.iter().try_for_each(|(key, record)| self.table.loaded(key, record))
    }

    /// The bytes of the entries that are not applied.
    pub fn pending_bytes(&self) -> u64 {
        self.pending_bytes
    }

    /// Where the first entry that is not applied lies in the log.
    pub fn first_pending_address(&self) -> Option<Address> {
        self.pending.front().map(|entry| entry.address)
    }

    /// The entries that are not applied. Only their addresses may be changed.
    pub fn pending_mut(&mut self) -> &mut VecDeque<Pending> {
        &mut self.pending
    }

    /// A slot's record as of the last entry that was applied.
    #[inline]
    pub fn record(&self, slot: SlotId) -> Record {
        let mut record = Record::default();
        let topic = self.table.read(slot, &mut record);
        self.summary.settle(topic, &mut record);
        record
    }

    /// The locations of some of a record's messages, as far as the index may not have them yet.
    pub fn known_locations(&self, record: &Record, first: u64, last: u64) -> Vec<(u64, Location)> {
        let ends = (first.div_ceil(RUN_LENGTH)..=last.min(record.last).div_ceil(RUN_LENGTH))
            .map(|run| run * RUN_LENGTH);
        let find = |end: Position| self.runs.get(end).or_else(|| self.saving_runs.get(end));
        let runs = ends.filter_map(|end| Some((end, find(record.position(end))?)));
        let located = runs.flat_map(|(end, run)| (end + 1 - run.len() as u64..).zip(run.iter().copied()));
        located.chain(record.tail()).filter(|(seq, _)| (first..=last).contains(seq)).collect()
    }

    pub fn has_changes(&self) -> bool {
        self.saving_index != self.summary.index && !self.is_placeholder
    }

    /// About the most that the changes since [`State::take_changes`] will add to the index.
    pub fn unsaved_bytes(&self) -> u64 {
        self.dirty.disk
            + self.unsaved_parts.bytes()
            + self.sessions.unsaved_bytes()
            + if self.has_changes() { self.handles.bytes() } else { 0 }
            + self.placed.len() as u64 * INDEX_ENTRY_BYTES
    }

    /// The most that applying an entry's commands can make a checkpoint write for unread keys.
    pub fn unread_key_bytes_of(&self, commands: &[u8]) -> u64 {
        let keys = command::decode_entry(commands).1.map_while(|command| command.ok()?.key().ok());
        keys.flatten().map(|key| unread_key_bytes(key.name, self.summary.group_count(key.topic))).sum()
    }

    /// Does a part of the work of [`State::take_changes`]: it copies up to `most` changed records, and says whether all have
    /// been copied. No entry is applied from now until the changes are taken, so that they are the state at one index.
    pub fn copy_changes(&mut self, most: usize) -> bool {
        let copy = self.copy.get_or_insert_default();
        self.table.copy_changed(copy, most);
        copy.slots() == self.table.dirty().len()
    }

    /// Whether entries are waiting for [`State::take_changes`].
    pub fn is_copying(&self) -> bool {
        self.copy.is_some()
    }

    /// Hands over what has changed since the last call, for a checkpoint.
    pub fn take_changes(&mut self) -> Changes {
        self.saving_memory = self.changed_memory();
        let count = self.placed.len();
        let spare = Arc::into_inner(std::mem::take(&mut self.saving_placed));
        let spare = spare.filter(|it| (count..=4 * count).contains(&it.capacity()));
        let mut room = spare.unwrap_or_else(|| Vec::with_capacity(count + count / 2));
        room.clear();
        self.saving_placed = Arc::new(std::mem::replace(&mut self.placed, room));
        (self.saving_index, self.dirty) = (self.summary.index, UnsavedCost::default());
        self.unsaved_parts = UnsavedParts::default();
        self.saving_runs = self.runs.take();
        let (records, unread) = self.table.begin_saving(self.copy.take().unwrap_or_default());
        let mut summary = self.summary.clone();
        self.handles.encode(&self.table, &mut summary.handles);
        Changes {
            space: self.space,
            summary,
            fork: None,
            records,
            unread,
            sessions: self.sessions.take_changed(),
            runs: self.saving_runs.share(),
            placed: self.saving_placed.clone(),
        }
    }

    /// The last changes that were taken are durable.
    pub fn saved(&mut self) {
        (self.saved_index, self.saving_memory) = (self.saving_index, 0);
        if self.placed.is_empty() {
            (self.placed, self.saving_placed) = Default::default();
        }
        self.offspring.iter_mut().for_each(|it| it.is_saved = it.space.is_some());
        self.recent.keep_runs(self.saved_index, std::mem::take(&mut self.saving_runs));
        self.table.saved();
    }

    /// The last entry that the index reflects.
    pub fn saved_index(&self) -> u64 {
        self.saved_index
    }
}
