//! The channel table: a bounded cache of one shard's records, in the bytes that the index has. Only those of
//! channels that are streaming are kept decoded.
//!
//! A slot is evicted only when the index has all that it holds and nothing has it pinned. So a name
//! that is not in the table can be looked up in the index at leisure: nothing changes it meanwhile.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::hint::black_box;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use runnel_model::channel::{Key, Record};
use runnel_model::codec::{Malformed, Put, Reader};
use runnel_model::config::HEARTBEAT;
use runnel_model::ids::{LogTime, TopicId};
use runnel_model::storage::{INDEX_ENTRY_BYTES, Records, Unread, unread_key_bytes};
use runnel_proto::id;
use smallvec::SmallVec;

use super::decoded::{DecodedRecords, Place};
use super::unsaved_order::{UnsavedOrder, ascending};
use crate::prefetch::{Stage, prefetch, prefetch_line};

id! {
    /// A place in the table. It means the same name for as long as it is pinned.
    SlotId(u32)
}

id! {
    /// One of the leader's holds, from 1. The table only carries it, to save the leader a lookup.
    HoldId(u32)
}

/// How many slots are worth warming together: more would push the first out of the cache again.
pub const WARM_AT_ONCE: usize = 32;
/// The time moves the hand by so many slots at once. A few at a time, each would be a miss in the processor's cache.
const STRIDE: usize = 512;
/// What a slot costs beyond its bytes: itself, and its share of the hash table and of what is spare.
const SLOT_OVERHEAD: u64 = size_of::<Slot>() as u64 + 16;
/// Allocators round up to this anyway.
const GRAIN: usize = 16;
const MAX_SLACK: usize = 96;
/// A record must stay until it is saved, so one with many producers counts as a send for each so many bytes.
const BULK_BYTES: usize = 512;
/// The most that sends, appends and commits add to a record's encoding, in stamps, parts of the backlog, locations and three writers.
const DECODED_GROWTH: u64 = 384;
/// What a checkpoint takes for each key that it writes, beside the name and the record: its place in the batch, and room to sort those.
const WRITE_MEMORY: u64 = 56;
/// An unsaved record is in the table, in the copy that a checkpoint collects, and in the batch that it writes.
const RECORD_COPIES: u64 = 3;
/// While the tables must shed records, the hand moves on by this part of a round in each tick, and by so many slots more.
const SHED_DIVISOR: usize = 16;
const SHED_SLOTS: usize = 512;
/// A decoded record that has been saved is encoded again once it has lain unused for so many seconds.
const DECODED_AGE: u16 = 2;

#[derive(Default)]
struct Slot {
    /// The topic, the name, then the record. Empty if the slot is free.
    bytes: Box<[u8]>,
    hash: u32,
    /// With [`FOLLOWED`].
    pins: u32,
    first_hold: HoldId,
    /// The second of its last use, wrapping.
    used_at: u16,
    flags: u8,
    /// How many of `bytes` are unused, at the end. A record grows and shrinks by a few with every call.
    slack: u8,
}

/// In place of a slot's `slack`: its record is decoded, and the last two of its bytes are that record's [`Place`].
const DECODED: u8 = u8::MAX;

/// One pin that can be told from the others: the leader has follows that want to hear of changes.
const FOLLOWED: u32 = 1 << 31;

/// The index has not answered yet.
const LOADING: u8 = 1;
/// Changed since the last checkpoint began.
const DIRTY: u8 = 2;
/// In a checkpoint that is not durable yet.
const SAVING: u8 = 4;
/// The index may have a record of this name.
const STORED: u8 = 8;
/// While it is [`LOADING`]: the index has been asked.
const ASKED: u8 = STORED;
/// Used since the clock hand last passed.
const USED: u8 = 16;
/// Its last change left a message unread.
const UNREAD: u8 = 32;
/// Its record has a token, so the conversation is going on.
const HELD: u8 = 64;
/// The index lists it as unread, or will once the checkpoint under way is durable.
const LISTED: u8 = 128;

/// What a changed record costs until it is saved.
#[derive(Clone, Copy, Default)]
pub struct UnsavedCost {
    /// The most that the next checkpoint will write for it.
    pub disk: u64,
    pub memory: u64,
}

impl std::ops::AddAssign for UnsavedCost {
    #[inline]
    fn add_assign(&mut self, other: UnsavedCost) {
        (self.disk, self.memory) = (self.disk + other.disk, self.memory + other.memory);
    }
}

impl std::ops::SubAssign for UnsavedCost {
    #[inline]
    fn sub_assign(&mut self, other: UnsavedCost) {
        (self.disk, self.memory) = (self.disk - other.disk, self.memory - other.memory);
    }
}

/// The memory that a changed record takes until it is saved, if its slot has so many bytes and so many groups get an unread key.
#[inline]
pub fn unsaved_memory(slot_bytes: usize, name: &[u8], groups: usize) -> u64 {
    let unread_keys = groups as u64 * (name.len() as u64 + WRITE_MEMORY);
    SLOT_OVERHEAD + RECORD_COPIES * slot_bytes as u64 + 2 * WRITE_MEMORY + unread_keys
}

impl Slot {
    /// What a large record takes besides while it is decoded.
    #[inline]
    fn decoded_bulk(&self) -> u64 {
        (self.bytes.len() / BULK_BYTES * BULK_BYTES) as u64
    }

    #[inline]
    fn held_cost(&self) -> u64 {
        if self.flags & HELD == 0 { 0 } else { SLOT_OVERHEAD + self.bytes.len() as u64 }
    }

    #[inline]
    fn place(&self) -> Option<Place> {
        (self.slack == DECODED)
            .then(|| Place(u16::from_ne_bytes(*self.bytes.last_chunk().expect("it had a record"))))
    }

    #[inline]
    fn key(&self) -> Key<'_> {
        self.parts().0
    }

    /// The record, which must not be decoded.
    #[inline]
    fn encoded(&self) -> &[u8] {
        assert_ne!(self.slack, DECODED);
        let rest = self.parts().1;
        &rest[..rest.len() - usize::from(self.slack)]
    }

    #[inline(always)]
    fn parts(&self) -> (Key<'_>, &[u8]) {
        let mut reader = Reader(&self.bytes);
        let topic = TopicId(reader.number().expect("a slot has a topic"));
        (Key { topic, name: reader.string().expect("a slot has a name") }, reader.0)
    }
}

/// The form in which a changed record is kept.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Keep {
    Encoded,
    /// For as long as it is busy, if there is room.
    Decoded,
    AsItWas,
}

/// When an unused slot goes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Eviction {
    /// The present second, wrapping.
    pub second: u16,
    /// After this many seconds.
    pub age: u16,
    /// Or on the hand's second pass, if the node's tables are over their budget,
    pub over_budget: bool,
    /// or if nobody holds the channel, and such channels are over theirs.
    pub unheld_over_budget: bool,
    /// The tables are so far over their budget that even the records which a backlog may need must go.
    pub is_overrun: bool,
}

#[derive(Default)]
pub struct Table {
    slots: Vec<Slot>,
    by_key: HashTable<SlotId>,
    hasher: FixedState,
    decoded: DecodedRecords<SlotId>,
    forbidden: Option<SlotId>,
    free: Vec<SlotId>,
    dirty: Vec<SlotId>,
    saving: Vec<SlotId>,
    dirty_order: UnsavedOrder,
    saving_order: UnsavedOrder,
    /// The slots that have yet to be asked of the index, in their order, among some that have been asked out of turn.
    wanted: VecDeque<SlotId>,
    unasked: usize,
    asked: usize,
    answered: u64,
    hand: usize,
    /// Steps that the hand is behind the time.
    owed: usize,
    bytes: u64,
    held_bytes: u64,
    decoded_bulk: u64,
    bulk: u64,
    scratch: Vec<u8>,
    pub eviction: Eviction,
}

/// The first few of a table's changed records, as a checkpoint will store them.
#[derive(Default)]
pub(super) struct RecordCopy {
    records: Records,
    unread: Vec<Unread>,
    /// For each changed slot that has been copied, whether the index will have a record of its name.
    is_stored: Vec<bool>,
}

impl RecordCopy {
    /// How many changed slots have been copied.
    pub fn slots(&self) -> usize {
        self.is_stored.len()
    }
}

/// A vacant record has no bytes.
fn encode(record: &Record, out: &mut Vec<u8>) {
    if !record.is_vacant() {
        record.encode(out);
    }
}

/// The hash table takes its tag from the top bits and its bucket from the bottom ones.
fn spread(hash: u32) -> u64 {
    u64::from(hash) * 0x1_0000_0001
}

impl Table {
    /// The seed keeps clients from choosing names that collide.
    pub fn new(seed: u64) -> Table {
        // A node's tables should not all take their strides in the same turn.
        Table { hasher: FixedState::with_seed(seed), owed: seed as usize % STRIDE, ..Table::default() }
    }

    pub fn channels(&self) -> usize {
        self.by_key.len()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes + self.decoded.bytes() + self.decoded_bulk
    }

    /// The part of [`Table::bytes`] that is of channels which nobody holds.
    pub fn unheld_bytes(&self) -> u64 {
        self.bytes - self.held_bytes
    }

    #[inline]
    fn hash(&self, key: Key) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    #[inline]
    fn find(&self, key: Key, hash: u32) -> Option<SlotId> {
        let is_it = |id: &SlotId| self.slots[id.0 as usize].hash == hash && self.key(*id) == key;
        self.by_key.find(spread(hash), is_it).copied()
    }

    /// Brings slots into the processor's cache. A lookup is four reads that each wait for the one
    /// before, and each is likely a miss. In loops as short as these, many wait at the same time.
    #[inline]
    pub fn warm(&self, ids: &[SlotId]) {
        let slots = || ids.iter().map(|id| &self.slots[id.0 as usize]);
        slots().for_each(prefetch);
        slots().for_each(|slot| prefetch(&*slot.bytes));
    }

    /// As [`Table::warm`], and also for the slots' decoded records.
    #[inline]
    fn warm_records(&self, ids: &[SlotId]) {
        self.warm(ids);
        let places = || ids.iter().filter_map(|&id| self.place(id));
        places().for_each(|place| self.decoded.prefetch_place(place));
        places().for_each(|place| self.decoded.prefetch_record(place));
    }

    /// One stage of bringing a slot's record into the processor's cache. If that is open at the `likely` place, the slot is not needed.
    #[inline(always)]
    pub(super) fn warm_record(&self, stage: Stage, id: SlotId, likely: Option<Place>, now: LogTime) {
        let (slot, open) = (&self.slots[id.0 as usize], || likely.filter(|&it| self.is_open(id, it, now)));
        match stage {
            Stage::First => likely.map_or_else(|| prefetch_line(slot), |it| self.decoded.prefetch_place(it)),
            Stage::Second => match open() {
                Some(place) => self.decoded.prefetch_record(place),
                None => prefetch(&*slot.bytes),
            },
            Stage::Third if open().is_none() => {
                slot.place().into_iter().for_each(|place| self.decoded.prefetch_record(place))
            }
            Stage::Third => {}
        }
    }

    /// Brings what [`Table::first_hold`] and [`Table::is_followed`] read into the processor's cache.
    #[inline(always)]
    pub fn warm_slot(&self, id: SlotId) {
        prefetch_line(&self.slots[id.0 as usize]);
    }

    /// Whether a slot's record is decoded at this place, and [open](super::decoded) `now`. That takes no look at the slot.
    #[inline]
    pub(super) fn is_open(&self, id: SlotId, place: Place, now: LogTime) -> bool {
        self.decoded.is_open(place, id, now)
    }

    /// Where a slot's record is, if it is kept decoded.
    #[inline]
    pub(super) fn place(&self, id: SlotId) -> Option<Place> {
        debug_assert_ne!(self.forbidden, Some(id), "its record may be lent");
        self.slots[id.0 as usize].place()
    }

    /// A decoded record, which may be taken out to be lent.
    #[inline]
    pub(super) fn decoded_at(&mut self, place: Place) -> &mut Option<Box<Record>> {
        self.decoded.get_mut(place)
    }

    /// Opens the record of a slot that [is streaming](Table::is_streaming), and that is settled `until` then.
    #[inline]
    pub(super) fn open_record(&mut self, id: SlotId, until: LogTime) {
        self.decoded.open(self.place(id).expect("it is decoded"), until)
    }

    /// Has the next send of every channel go the long way. Call it before anything but a record itself changes how that settles.
    pub(super) fn close_records(&mut self) {
        self.decoded.close_all();
    }

    /// As [`Table::warm`], for [`Table::peek`] and [`Table::has_record`] of some names, each in its own table.
    pub fn warm_names<'a>(names: impl Iterator<Item = (&'a Table, Key<'a>)>) {
        let hashes: SmallVec<[_; WARM_AT_ONCE]> =
            names.map(|(table, key)| (table, table.hash(key))).collect();
        let guess =
            |&(table, hash): &(&'a Table, u32)| Some((table, &table.slots[table.guess(hash)?.0 as usize]));
        let slots: SmallVec<[_; WARM_AT_ONCE]> = hashes.iter().filter_map(guess).collect();
        slots.iter().for_each(|&(_, slot)| prefetch(slot));
        slots.iter().for_each(|(_, slot)| prefetch(&*slot.bytes));
        for (table, slot) in slots {
            slot.place().into_iter().for_each(|place| table.decoded.prefetch_place(place));
        }
    }

    /// The first slot with the hash's tag, which is nearly always the name's.
    #[inline]
    fn guess(&self, hash: u32) -> Option<SlotId> {
        self.by_key.find(spread(hash), |_| true).copied()
    }

    /// Pins names as [`Table::pin`] does, but faster.
    pub fn pin_all(&mut self, keys: &[Key]) -> Vec<SlotId> {
        let mut ids = Vec::with_capacity(keys.len());
        for keys in keys.chunks(WARM_AT_ONCE) {
            let (mut hashes, start) = ([0; WARM_AT_ONCE], ids.len());
            hashes.iter_mut().zip(keys).for_each(|(hash, &key)| *hash = self.hash(key));
            ids.extend(hashes[..keys.len()].iter().map(|&hash| self.guess(hash).unwrap_or_default()));
            if !self.slots.is_empty() {
                self.warm(&ids[start..]);
            }
            for ((id, &key), hash) in ids[start..].iter_mut().zip(keys).zip(hashes) {
                let is_it = |slot: &Slot| slot.hash == hash && !slot.bytes.is_empty() && slot.key() == key;
                match self.slots.get(id.0 as usize).is_some_and(is_it) {
                    true => self.pin_again(*id),
                    false => *id = self.pin_hashed(key, hash),
                }
            }
        }
        ids
    }

    /// Keeps a name in the table until [`Table::unpin`], and has it loaded if it is not there.
    #[inline]
    pub fn pin(&mut self, key: Key) -> SlotId {
        self.pin_hashed(key, self.hash(key))
    }

    #[inline]
    fn pin_hashed(&mut self, key: Key, hash: u32) -> SlotId {
        let id = self.find(key, hash).unwrap_or_else(|| self.insert(key, hash));
        self.pin_again(id);
        id
    }

    #[inline]
    pub fn pin_again(&mut self, id: SlotId) {
        self.slots[id.0 as usize].pins += 1;
    }

    #[inline]
    pub fn unpin(&mut self, id: SlotId) {
        let slot = &mut self.slots[id.0 as usize];
        slot.pins = slot.pins.checked_sub(1).expect("only a pinned slot is unpinned");
        self.note_use(id);
    }

    #[inline]
    pub(super) fn note_use(&mut self, id: SlotId) {
        let slot = &mut self.slots[id.0 as usize];
        slot.flags |= USED;
        slot.used_at = self.eviction.second;
    }

    fn insert(&mut self, key: Key, hash: u32) -> SlotId {
        let id = self.free.pop().unwrap_or_else(|| {
            // Not by doubling: with huge pages, room that is never used is resident all the same.
            if self.slots.len() == self.slots.capacity() {
                self.slots.reserve_exact(self.slots.len() / 8 + 16);
            }
            self.slots.push(Slot::default());
            SlotId(self.slots.len() as u32 - 1)
        });
        self.scratch.clear();
        self.scratch.number(key.topic.0);
        self.scratch.string(key.name);
        self.bytes += SLOT_OVERHEAD + self.scratch.len() as u64;
        self.slots[id.0 as usize] =
            Slot { bytes: self.scratch[..].into(), hash, flags: LOADING, ..Slot::default() };
        self.by_key.insert_unique(spread(hash), id, |id| spread(self.slots[id.0 as usize].hash));
        self.wanted.push_back(id);
        self.unasked += 1;
        id
    }

    /// Whether some names have yet to be asked of the index.
    #[inline]
    pub fn has_wanted(&self) -> bool {
        self.unasked != 0
    }

    /// How many names the index has been asked for, and has not answered.
    pub fn asked(&self) -> usize {
        self.asked
    }

    /// How many slots wait for their records.
    #[inline]
    pub fn unloaded(&self) -> usize {
        self.unasked + self.asked
    }

    /// How many records have been loaded since the table was made.
    pub fn answered(&self) -> u64 {
        self.answered
    }

    /// Up to `most` names that must now be looked up in the index, with the slot of the first.
    pub fn take_wanted(&mut self, most: usize) -> Option<(SlotId, Records)> {
        let mut wanted = std::mem::take(&mut self.wanted);
        let names = self.take_wanted_among(std::iter::from_fn(|| wanted.pop_front()), most);
        if !self.has_wanted() {
            wanted.clear();
            wanted.shrink_to(STRIDE);
        }
        self.wanted = wanted;
        names
    }

    /// The same for some slots, out of their turn. It takes no more from `ids` than it needs.
    pub fn take_wanted_among(
        &mut self,
        mut ids: impl Iterator<Item = SlotId>,
        most: usize,
    ) -> Option<(SlotId, Records)> {
        let (mut first, mut names) = (None, Records::default());
        while names.len() < most
            && let Some(id) = ids.next()
        {
            let slot = self.slots.get_mut(id.0 as usize);
            if let Some(slot) = slot.filter(|slot| slot.flags & (LOADING | ASKED) == LOADING) {
                slot.flags |= ASKED;
                names.push(slot.key(), &[]);
                first = first.or(Some(id));
            }
        }
        (self.unasked, self.asked) = (self.unasked - names.len(), self.asked + names.len());
        if !self.has_wanted() {
            self.wanted.clear();
        }
        Some((first?, names))
    }

    /// Takes the index's answer for a name that was wanted.
    pub fn loaded(&mut self, key: Key, record: &[u8]) -> Result<(), Malformed> {
        let id = self.find(key, self.hash(key)).expect("a slot is not evicted while it loads");
        match self.slots[id.0 as usize].flags & ASKED {
            0 => self.unasked -= 1,
            _ => self.asked -= 1,
        }
        self.answered += 1;
        self.slots[id.0 as usize].flags = if record.is_empty() { USED } else { USED | STORED };
        let decoded = Record::decode(record)?;
        self.slots[id.0 as usize].flags |= if decoded.read_by_all() < decoded.last { LISTED } else { 0 };
        self.replace(id, &decoded, |out| out.extend_from_slice(record));
        Ok(())
    }

    #[inline]
    pub fn is_loaded(&self, id: SlotId) -> bool {
        self.slots[id.0 as usize].flags & LOADING == 0
    }

    /// Whether a slot waits for the index. It need not be pinned, but may then be another channel's by now.
    pub fn is_loading(&self, id: SlotId) -> bool {
        self.slots.get(id.0 as usize).is_some_and(|slot| slot.flags & LOADING != 0)
    }

    /// The slot of a name, even one that is still loading.
    pub fn slot_of(&self, key: Key) -> Option<SlotId> {
        self.find(key, self.hash(key))
    }

    pub fn contains(&self, key: Key) -> bool {
        self.slot_of(key).is_some()
    }

    /// The slot of a name, if the table knows its record.
    pub fn peek(&self, key: Key) -> Option<SlotId> {
        self.slot_of(key).filter(|&id| self.is_loaded(id))
    }

    #[inline]
    pub fn key(&self, id: SlotId) -> Key<'_> {
        self.slots[id.0 as usize].key()
    }

    /// Whether the index would have a record for a slot.
    #[inline]
    pub fn has_record(&self, id: SlotId) -> bool {
        match self.place(id) {
            Some(place) => self.decoded.is_open(place, id, 0) || !self.decoded.get(place).is_vacant(),
            None => !self.slots[id.0 as usize].encoded().is_empty(),
        }
    }

    /// A slot's record as the index would have it.
    #[inline]
    pub fn encoded(&self, id: SlotId) -> Cow<'_, [u8]> {
        let Some(record) = self.decoded(id) else { return self.slots[id.0 as usize].encoded().into() };
        let mut bytes = Vec::new();
        encode(record, &mut bytes);
        bytes.into()
    }

    /// A slot's record, if it is kept decoded. It has not been settled.
    #[inline]
    pub(super) fn decoded(&self, id: SlotId) -> Option<&Record> {
        self.place(id).map(|place| self.decoded.get(place))
    }

    /// Puts a slot's record, which has not been settled, into `record`, and gives its topic.
    #[inline]
    pub(super) fn read(&self, id: SlotId, record: &mut Record) -> TopicId {
        match self.place(id) {
            Some(place) => record.copy_from(self.decoded.get(place)),
            None => record
                .read(self.slots[id.0 as usize].encoded())
                .expect("a record is checked when it is loaded"),
        }
        self.key(id).topic
    }

    /// Takes out a slot's record if it is decoded and `may_lend` allows, so that a call can change it without a copy.
    /// It must be [put](Table::put_as) if it has changed, and be [given back](Table::give_back) in any case.
    #[inline]
    pub(super) fn lend_if(
        &mut self,
        id: SlotId,
        may_lend: impl FnOnce(&Record) -> bool,
    ) -> Option<Box<Record>> {
        self.decoded.get_mut(self.slots[id.0 as usize].place()?).take_if(|record| may_lend(record))
    }

    /// Whether a further message would change nothing about a slot but its record, because that is decoded, unsaved and unread.
    #[inline]
    pub(super) fn is_streaming(&self, id: SlotId) -> bool {
        let slot = &self.slots[id.0 as usize];
        slot.slack == DECODED && slot.flags & (DIRTY | UNREAD) == DIRTY | UNREAD
    }

    #[inline]
    pub(super) fn give_back(&mut self, id: SlotId, record: Box<Record>) {
        if let Some(place) = self.slots[id.0 as usize].place() {
            *self.decoded.get_mut(place) = Some(record);
        }
    }

    /// Has development builds panic if this slot's record is read. It may be lent, though in most tests it is not.
    #[inline]
    pub(super) fn forbid_reading(&mut self, id: Option<SlotId>) {
        if cfg!(debug_assertions) {
            self.forbidden = id;
        }
    }

    /// It passes over the open records, which are all unsaved.
    fn encode_if(&mut self, is_due: impl Fn(&Slot) -> bool) {
        for id in
            Vec::from_iter(self.decoded.owners_of_closed().filter(|id| is_due(&self.slots[id.0 as usize])))
        {
            let record = self.decoded(id).expect("it owns a decoded record").clone();
            self.replace(id, &record, |out| encode(&record, out));
        }
    }

    #[inline]
    pub(super) fn put_as(&mut self, form: Keep, id: SlotId, record: &Record) {
        let slot = &self.slots[id.0 as usize];
        if let Some(place) = slot.place().filter(|_| form != Keep::Encoded) {
            if cfg!(debug_assertions) {
                // Another replica may have this record encoded.
                let mut bytes = Vec::new();
                record.encode(&mut bytes);
                assert_eq!(Record::decode(&bytes).as_ref(), Ok(record));
                assert!(bytes.len() <= slot.parts().1.len() + DECODED_GROWTH as usize);
            }
            self.decoded.close(place);
            if let Some(own) = self.decoded.get_mut(place) {
                own.copy_from(record);
            }
        } else {
            self.replace(id, record, |out| encode(record, out));
            if form == Keep::Decoded && self.decoded.has_room() {
                let slot = &mut self.slots[id.0 as usize];
                assert!(slot.encoded().len() >= size_of::<Place>());
                let place = self.decoded.insert(id, record.clone());
                *slot.bytes.last_chunk_mut().expect("it has a record") = place.0.to_ne_bytes();
                slot.slack = DECODED;
                slot.pins += 1;
                self.decoded_bulk += slot.decoded_bulk();
            }
        }
        let slot = &mut self.slots[id.0 as usize];
        slot.flags = slot.flags & !UNREAD | if record.read_by_all() < record.last { UNREAD } else { 0 };
        if slot.flags & DIRTY == 0 {
            slot.flags |= DIRTY;
            self.dirty.push(id);
            self.bulk += (slot.bytes.len() / BULK_BYTES) as u64;
        }
    }

    /// What a slot whose topic has so many groups adds to the next checkpoint.
    #[inline]
    pub fn unsaved_cost(&self, id: SlotId, groups: usize) -> UnsavedCost {
        let slot = &self.slots[id.0 as usize];
        if slot.flags & DIRTY == 0 {
            return UnsavedCost::default();
        }
        let groups = if slot.flags & (UNREAD | LISTED) == 0 { 0 } else { groups };
        let growth = if slot.slack == DECODED { DECODED_GROWTH } else { 0 };
        let (bytes, name) = (slot.bytes.len(), slot.key().name);
        UnsavedCost {
            disk: INDEX_ENTRY_BYTES + bytes as u64 + growth + unread_key_bytes(name, groups),
            memory: unsaved_memory(bytes, name, groups),
        }
    }

    /// The memory that a slot takes.
    #[inline]
    pub fn slot_bytes(&self, id: SlotId) -> usize {
        SLOT_OVERHEAD as usize + self.slots[id.0 as usize].bytes.len()
    }

    /// How many have a slot pinned.
    #[inline]
    pub fn pins(&self, id: SlotId) -> usize {
        (self.slots[id.0 as usize].pins & !FOLLOWED) as usize
    }

    /// Whether a slot has changed since the last checkpoint began.
    pub fn is_dirty(&self, id: SlotId) -> bool {
        self.slots[id.0 as usize].flags & DIRTY != 0
    }

    /// The slots that have changed since the last checkpoint began.
    pub fn dirty(&self) -> &[SlotId] {
        &self.dirty
    }

    /// What the large records that have become unsaved since the last call count as.
    pub fn take_bulk(&mut self) -> u64 {
        std::mem::take(&mut self.bulk)
    }

    #[inline]
    fn replace(&mut self, id: SlotId, record: &Record, write: impl FnOnce(&mut Vec<u8>)) {
        let slot = &mut self.slots[id.0 as usize];
        if let Some(place) = slot.place() {
            self.decoded.remove(place);
            slot.pins -= 1;
            self.decoded_bulk -= slot.decoded_bulk();
        }
        self.scratch.clear();
        let key_bytes = slot.bytes.len() - slot.parts().1.len();
        self.scratch.extend_from_slice(&slot.bytes[..key_bytes]);
        write(&mut self.scratch);
        self.held_bytes -= slot.held_cost();
        slot.flags = slot.flags & !HELD | if record.has_holder() { HELD } else { 0 };
        let length = self.scratch.len();
        let slack = if record.has_holder() { MAX_SLACK } else { GRAIN };
        if (length..length + slack).contains(&slot.bytes.len()) {
            slot.bytes[..length].copy_from_slice(&self.scratch);
        } else {
            // A conversation gets all the room that it will need. Step by step, it would leave a hole in
            // each of the allocator's sizes.
            let growth = if record.has_holder() && record.exists() { record.growth() } else { 0 };
            self.scratch.resize((length + growth).next_multiple_of(GRAIN), 0);
            self.bytes = self.bytes + self.scratch.len() as u64 - slot.bytes.len() as u64;
            slot.bytes = self.scratch[..].into();
        }
        slot.slack = (slot.bytes.len() - length) as u8;
        self.held_bytes += slot.held_cost();
    }

    #[inline]
    pub fn first_hold(&self, id: SlotId) -> HoldId {
        self.slots[id.0 as usize].first_hold
    }

    pub fn set_first_hold(&mut self, id: SlotId, hold: HoldId) {
        self.slots[id.0 as usize].first_hold = hold;
    }

    #[inline]
    pub fn is_followed(&self, id: SlotId) -> bool {
        self.slots[id.0 as usize].pins & FOLLOWED != 0
    }

    /// A followed slot is pinned.
    pub fn set_followed(&mut self, id: SlotId, is_followed: bool) {
        let pins = &mut self.slots[id.0 as usize].pins;
        *pins = *pins & !FOLLOWED | if is_followed { FOLLOWED } else { 0 };
    }

    /// Whether a slot's record has an unread message, or had one at the last checkpoint.
    pub fn may_have_unread(&self, id: SlotId) -> bool {
        self.slots[id.0 as usize].flags & (UNREAD | LISTED) != 0
    }

    /// Gives false only if a slot's channel has groups, and all have committed what was sent by `time`. It is only a guess for a
    /// slot that is not pinned, since that may be another channel's by now.
    pub(super) fn awaits_message_from(&self, id: SlotId, time: LogTime) -> bool {
        let is_known = |slot: &&Slot| !slot.bytes.is_empty() && slot.flags & LOADING == 0;
        let Some(slot) = self.slots.get(id.0 as usize).filter(is_known) else { return true };
        slot.flags & (HELD | UNREAD | LISTED) != HELD && {
            let awaits = |record: &Record| {
                record.cursors.is_empty() || record.backlog.since().is_some_and(|since| since <= time)
            };
            match self.decoded(id) {
                Some(record) => awaits(record),
                None => {
                    awaits(&Record::decode(slot.encoded()).expect("a record is checked when it is loaded"))
                }
            }
        }
    }

    /// The slots whose records have a fencing token and [may have unread messages](Self::may_have_unread).
    /// This reads only the slots' flags, in the order of their addresses.
    pub fn held_and_unread(&self) -> Vec<SlotId> {
        let ids = (0..self.slots.len() as u32).map(SlotId);
        ids.filter(|&id| self.may_have_unread(id) && self.slots[id.0 as usize].flags & HELD != 0).collect()
    }

    /// The records that the index does not have yet. A name may come twice.
    /// With `unread`, leaves out most of those that have nothing unread, without a look at their bytes.
    pub fn unsaved(&self, unread: bool) -> impl Iterator<Item = (Key<'_>, Cow<'_, [u8]>)> {
        let is_wanted =
            move |id: &&SlotId| !unread || self.slots[id.0 as usize].flags & (UNREAD | LISTED) != 0;
        self.dirty.iter().chain(&self.saving).filter(is_wanted).map(|&id| (self.key(id), self.encoded(id)))
    }

    /// Does a bounded share of the work that makes [`Table::unsaved_by_name`] quick. Says how many slots that must still look through.
    pub fn order_unsaved(&mut self) -> usize {
        let key = |id: SlotId| self.slots[id.0 as usize].key();
        self.dirty_order.extend(&self.dirty, key) + self.saving_order.extend(&self.saving, key)
    }

    /// The slots that the index does not have yet, with names that begin with `prefix` and come after `after`, in their order.
    pub fn unsaved_by_name<'a>(&'a self, prefix: Key<'a>, after: &'a [u8]) -> impl Iterator<Item = SlotId> {
        let runs = self.dirty_order.runs(&self.dirty).chain(self.saving_order.runs(&self.saving));
        ascending(runs, prefix, after, |id| self.key(id))
    }

    /// Adds up to `most` changed records to a copy. No record may have changed since the copy was begun.
    pub(super) fn copy_changed(&mut self, copy: &mut RecordCopy, most: usize) {
        let rest = &self.dirty[copy.slots()..];
        let ids = &rest[..most.min(rest.len())];
        for ids in ids.chunks(WARM_AT_ONCE) {
            self.warm_records(ids);
            for id in ids {
                let slot = &self.slots[id.0 as usize];
                let record = match slot.place() {
                    None => slot.encoded(),
                    Some(place) => {
                        self.scratch.clear();
                        // The next message must mark the slot as unsaved.
                        self.decoded.close(place);
                        encode(self.decoded.get(place), &mut self.scratch);
                        &self.scratch
                    }
                };
                copy.is_stored.push(!record.is_empty());
                if !record.is_empty() || slot.flags & STORED != 0 {
                    if slot.flags & (UNREAD | LISTED) != 0 {
                        let (place, was_listed) = (copy.records.len() as u32, slot.flags & LISTED != 0);
                        copy.unread.push(Unread { place, was_listed });
                    }
                    copy.records.push(slot.key(), record);
                }
            }
        }
    }

    /// Completes a copy of what has changed. That stays in the table until [`Table::saved`].
    pub(super) fn begin_saving(&mut self, mut copy: RecordCopy) -> (Records, Vec<Unread>) {
        assert!(self.saving.is_empty(), "one checkpoint runs at a time");
        self.copy_changed(&mut copy, usize::MAX);
        self.saving = std::mem::take(&mut self.dirty);
        self.saving_order = std::mem::take(&mut self.dirty_order);
        for (id, is_stored) in self.saving.iter().zip(copy.is_stored) {
            let flags = &mut self.slots[id.0 as usize].flags;
            let listed = if *flags & UNREAD != 0 { LISTED } else { 0 };
            *flags = *flags & (USED | HELD) | SAVING | listed | if is_stored { STORED } else { 0 };
        }
        (copy.records, copy.unread)
    }

    pub fn saved(&mut self) {
        self.saving_order = UnsavedOrder::default();
        for id in std::mem::take(&mut self.saving) {
            self.slots[id.0 as usize].flags &= !SAVING;
        }
    }

    /// Moves the clock hand on in proportion to the work just done. Says how many slots went.
    pub fn sweep(&mut self, commands: usize) -> u64 {
        let is_pressed = self.eviction.over_budget || self.eviction.unheld_over_budget;
        self.move_hand(commands * if is_pressed { 8 } else { 1 })
    }

    /// Moves it on by a good part of a round, and evicts all that it may on its way. Says how many slots went.
    pub fn shed(&mut self) -> u64 {
        self.encode_if(|slot| slot.flags & DIRTY == 0 && slot.decoded_bulk() != 0);
        let usual = self.eviction;
        self.eviction.age = 0;
        let evicted = self.move_hand(self.slots.len() / SHED_DIVISOR + SHED_SLOTS);
        self.eviction = usual;
        evicted
    }

    /// Moves it on by a heartbeat's share of a round, so that a shard that has fallen quiet gives its memory
    /// back too. A round takes as long as a slot may lie unused. Says how many slots went.
    pub fn age(&mut self) -> u64 {
        let second = self.eviction.second;
        self.encode_if(|slot| slot.flags & DIRTY == 0 && second.wrapping_sub(slot.used_at) >= DECODED_AGE);
        let heartbeats = usize::from(self.eviction.age.max(1)) * (1_000 / HEARTBEAT.as_millis() as usize);
        self.owed += self.slots.len().div_ceil(heartbeats);
        if self.owed < STRIDE.min(self.slots.len()) {
            return 0;
        }
        let steps = std::mem::take(&mut self.owed);
        self.warm_old(steps);
        let ends_round = self.hand + steps >= self.slots.len();
        let evicted = self.move_hand(steps);
        if ends_round && self.channels() < self.slots.len() / 2 {
            self.shrink();
        }
        evicted
    }

    /// As [`Table::warm`], for what it takes to evict the old slots among the hand's next.
    fn warm_old(&self, steps: usize) {
        let Eviction { second, age, .. } = self.eviction;
        let ahead = self.slots.iter().skip(self.hand + 1).take(steps);
        let old = ahead.filter(|slot| slot.pins == 0 && second.wrapping_sub(slot.used_at) >= age);
        let old = old.filter_map(|slot| Some((spread(slot.hash), slot.bytes.first()?)));
        black_box(old.clone().fold(0, |sum, (_, byte)| sum ^ byte));
        black_box(old.filter_map(|(hash, _)| self.by_key.find(hash, |_| true)).fold(0, |sum, id| sum ^ id.0));
    }

    /// A slot's place is its id, so only those at the end can go.
    fn shrink(&mut self) {
        let length = self.slots.iter().rposition(|slot| !slot.bytes.is_empty()).map_or(0, |last| last + 1);
        self.slots.truncate(length);
        self.slots.shrink_to_fit();
        self.free.retain(|id| (id.0 as usize) < length);
        self.free.shrink_to_fit();
        self.by_key.shrink_to_fit(|id| spread(self.slots[id.0 as usize].hash));
    }

    fn move_hand(&mut self, steps: usize) -> u64 {
        let Eviction { second, age, over_budget, unheld_over_budget, .. } = self.eviction;
        let mut evicted = 0;
        for _ in 0..steps.min(self.slots.len()) {
            self.hand = if self.hand + 1 < self.slots.len() { self.hand + 1 } else { 0 };
            let slot = &mut self.slots[self.hand];
            if slot.pins != 0 || slot.flags & (LOADING | DIRTY | SAVING) != 0 || slot.bytes.is_empty() {
                continue;
            }
            let is_pressed = over_budget || unheld_over_budget && slot.flags & HELD == 0;
            if second.wrapping_sub(slot.used_at) >= age || is_pressed && slot.flags & USED == 0 {
                let (id, slot) = (SlotId(self.hand as u32), std::mem::take(slot));
                self.by_key
                    .find_entry(spread(slot.hash), |&other| other == id)
                    .expect("a slot is listed")
                    .remove();
                self.bytes -= SLOT_OVERHEAD + slot.bytes.len() as u64;
                self.held_bytes -= slot.held_cost();
                self.free.push(id);
                evicted += 1;
            } else {
                slot.flags &= !USED;
            }
        }
        evicted
    }
}

#[cfg(test)]
mod tests {
    use runnel_model::channel::{Producer, Terms};

    use super::*;

    #[test]
    fn a_record_with_many_producers_is_counted_as_it_grows_and_brings_the_checkpoint_nearer() {
        let (mut table, mut record) = (Table::new(1), Record::default());
        let key = Key { topic: TopicId(1), name: b"busy" };
        let id = table.pin(key);
        table.loaded(key, &[]).unwrap();
        for number in 0..1_000u128 {
            let producer = Some(Producer { id: number.to_le_bytes(), ..Producer::default() });
            record
                .accept(&Terms { producer, ..Terms::default() }, &Default::default(), (1, 1), &mut 0)
                .unwrap();
            table.put_as(Keep::Encoded, id, &record);
            assert_eq!(Record::decode(&table.encoded(id)).as_ref(), Ok(&record));
        }
        assert!((40_000..40_200).contains(&table.bytes()), "{}", table.bytes());
        table.begin_saving(RecordCopy::default());
        (0..3).for_each(|_| table.put_as(Keep::Encoded, id, &record));
        assert_eq!((table.take_bulk(), table.take_bulk()), (78, 0));
        table.put_as(Keep::Encoded, id, &Record::default());
        assert!(table.bytes() < 100);
    }

    #[test]
    fn a_record_stays_until_its_checkpoint_is_durable() {
        let mut table = Table::new(1);
        let key = Key { topic: TopicId(1), name: b"chat" };
        let id = table.pin(key);
        table.loaded(key, &[]).unwrap();
        table.put_as(Keep::Encoded, id, &Record::default());
        table.unpin(id);
        table.eviction = Eviction { second: 9, age: 2, ..Eviction::default() };

        // Until then a lookup in the index could find the record's older version.
        table.begin_saving(RecordCopy::default());
        assert_eq!(table.sweep(1), 0);
        table.saved();
        assert_eq!(table.sweep(1), 1);
    }

    #[test]
    fn a_quiet_table_gives_back_all_but_what_is_pinned_or_unsaved() {
        let mut table = Table::new(1);
        let names: Vec<String> = (0..1_000).map(|number| number.to_string()).collect();
        let key = |at: usize| Key { topic: TopicId(1), name: names[at].as_bytes() };
        let ids: Vec<SlotId> = (0..names.len()).map(|at| table.pin(key(at))).collect();
        (0..names.len()).for_each(|at| table.loaded(key(at), &[]).unwrap());
        table.put_as(Keep::Encoded, ids[5], &Record::default());
        ids.iter().filter(|&&id| id != ids[9]).for_each(|&id| table.unpin(id));

        let mut wait = |second| {
            table.eviction = Eviction { second, age: 2, ..Eviction::default() };
            (0..200).map(|_| table.age()).sum::<u64>()
        };
        assert_eq!((wait(1), wait(2)), (0, 998));
        assert_eq!((table.peek(key(5)), table.peek(key(9))), (Some(ids[5]), Some(ids[9])));
        assert_eq!(table.slots.capacity(), 10);
        (0..names.len()).for_each(|at| _ = table.pin(key(at)));
        assert_eq!((table.channels(), table.slots.len()), (1_000, 1_000));
    }
}
