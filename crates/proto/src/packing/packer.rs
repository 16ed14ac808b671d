//! The sending end, which decides which key has which slot.

use std::hash::BuildHasher;
use std::marker::PhantomData;
use std::ops::Range;

use hashbrown::HashTable;

use super::*;
use crate::frame::{ITEM_TAG, LENGTH_BYTES};

/// A slot is given to another key once it has gone unused for so many times as many records as there are slots.
const IDLE_ROUNDS: usize = 16;
/// A new key looks at so many slots for an idle one.
const PROBES: usize = 8;

/// The sending end.
#[derive(Debug)]
pub struct Packer<P> {
    table: Table,
    /// What the other end has yet to be told.
    grant: Option<usize>,
    protocol: PhantomData<P>,
}

#[derive(Debug, Default)]
struct Table {
    slots: Vec<Slot>,
    allowed: usize,
    by_key: HashTable<u16>,
    hasher: foldhash::fast::RandomState,
    records: u32,
    /// The slot that was last looked at for being idle.
    hand: usize,
}

impl<P> Default for Packer<P> {
    fn default() -> Self {
        Packer { table: Table::default(), grant: None, protocol: PhantomData }
    }
}

impl<P: Protocol> Packer<P> {
    /// How many slots it may use.
    pub fn allowed(&self) -> usize {
        self.table.allowed
    }

    /// How many of those it has used.
    pub fn used(&self) -> usize {
        self.table.slots.len()
    }

    /// Lets it use so many slots. The number never falls.
    pub fn allow(&mut self, slots: usize) {
        self.table.allowed = slots.clamp(self.table.allowed, MAX_SLOTS);
    }

    /// Has the next packed frame say that the other end may use so many slots.
    pub fn grant(&mut self, slots: usize) {
        self.grant = Some(slots);
    }

    /// Packs whole frames that a [`Writer`](crate::frame::Writer) has made. Every result must reach the other end, in order.
    pub fn pack(&mut self, mut frames: &[u8]) -> Vec<u8> {
        let out = Vec::with_capacity(frames.len() + 32);
        let (pieces, keys) =
            (Vec::with_capacity(RECORDS_AT_ONCE), Vec::with_capacity(RECORDS_AT_ONCE * SHORT_KEY_BYTES));
        let mut packing = Packing { table: &mut self.table, pieces, keys, out, protocol: PhantomData };
        let mut key = Vec::with_capacity(2 * SHORT_KEY_BYTES);
        let mut open = None::<OpenFrame>;
        while let Some((length, rest)) = frames.split_first_chunk::<LENGTH_BYTES>() {
            let mut items;
            (items, frames) = rest.split_at(u32::from_be_bytes(*length) as usize);
            while !items.is_empty() {
                let item = take_item(&mut items).expect("a writer has made the frame");
                let is_large = item.len() > P::MAX_UNPACKED_BYTES / 2;
                if let Some(full) =
                    open.take_if(|it| is_large || it.unpacked + item.len() > P::MAX_UNPACKED_BYTES)
                {
                    full.close(packing.flush());
                }
                let out = &mut packing.out;
                if is_large {
                    out.extend_from_slice(&(item.len() as u32).to_be_bytes());
                    out.extend_from_slice(item);
                    continue;
                }
                let frame = open.get_or_insert_with(|| OpenFrame::begin(self.grant.take(), out));
                frame.unpacked += item.len();
                if P::HAS_CHECKSUM {
                    frame.checksum.get_or_insert_default().update(item);
                }
                P::pack(item, &mut key, &mut packing);
            }
        }
        if let Some(last) = open {
            last.close(packing.flush());
        }
        packing.out
    }
}

#[inline]
fn take_item<'a>(items: &mut &'a [u8]) -> Option<&'a [u8]> {
    let mut rest = items.strip_prefix(&[ITEM_TAG])?;
    let length = usize::try_from(varint::take(&mut rest)?).ok()?;
    items.split_off(..items.len() - rest.len() + length)
}

struct OpenFrame {
    start: usize,
    unpacked: usize,
    checksum: Option<crc32fast::Hasher>,
}

impl OpenFrame {
    fn begin(grant: Option<usize>, out: &mut Vec<u8>) -> OpenFrame {
        let start = out.len();
        out.extend_from_slice(&[0, 0, 0, 0, MARKER]);
        if let Some(slots) = grant {
            put_operation(GRANT, slots, out);
        }
        OpenFrame { start, unpacked: 0, checksum: None }
    }

    fn close(self, out: &mut Vec<u8>) {
        if let Some(checksum) = self.checksum {
            out.extend_from_slice(&checksum.finalize().to_le_bytes());
        }
        let length = (out.len() - self.start - LENGTH_BYTES) as u32;
        out[self.start..][..LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
    }
}

/// Takes the pieces of items.
pub struct Packing<'a, P> {
    table: &'a mut Table,
    /// These have yet to be written to `out`. The keys of their records lie in `keys`.
    pieces: Vec<Piece<'a>>,
    keys: Vec<u8>,
    out: Vec<u8>,
    protocol: PhantomData<P>,
}

struct Piece<'a> {
    original: &'a [u8],
    /// Unless it is a literal.
    record: Option<WaitingRecord<'a>>,
}

struct WaitingRecord<'a> {
    key: Range<usize>,
    key_hash: u64,
    /// Most likely its slot.
    guess: Option<u16>,
    /// Without its key.
    rest: Record<'a>,
}

impl<'a, P: Protocol> Packing<'a, P> {
    /// Adds bytes as they are.
    #[inline]
    pub fn literal(&mut self, bytes: &'a [u8]) {
        if !bytes.is_empty() {
            self.push(Piece { original: bytes, record: None });
        }
    }

    /// Adds a record, for which [`Protocol::write`] must give `original`. Its body must be a part of that.
    #[inline]
    pub fn record(&mut self, record: Record, original: &'a [u8]) {
        debug_assert!(is_written_as::<P>(record, original));
        let Record { key, numbers, hashes, body } = record;
        let body = match body {
            [] => &[],
            _ => &original[body.as_ptr().addr() - original.as_ptr().addr()..][..body.len()],
        };
        let (start, key_hash) = (self.keys.len(), self.table.hasher.hash_one(key));
        self.keys.extend_from_slice(key);
        let rest = Record { key: &[], numbers, hashes, body };
        let guess = self.table.by_key.iter_hash(key_hash).next().copied();
        self.table.slot(guess).inspect(|slot| slot.prefetch());
        self.push(Piece {
            original,
            record: Some(WaitingRecord { key: start..self.keys.len(), key_hash, guess, rest }),
        });
    }

    #[inline]
    fn push(&mut self, piece: Piece<'a>) {
        self.pieces.push(piece);
        if self.pieces.len() == RECORDS_AT_ONCE {
            self.flush();
        }
    }

    /// Writes the pieces that wait, and gives the output.
    fn flush(&mut self) -> &mut Vec<u8> {
        let guessed = self.pieces.iter().filter_map(|piece| self.table.slot(piece.record.as_ref()?.guess));
        guessed.for_each(Slot::prefetch_body);
        for Piece { original, record } in &self.pieces {
            if let Some(WaitingRecord { key, key_hash, guess, rest }) = record
                && let Some((index, is_new)) = self.table.slot_for(&self.keys[key.clone()], *key_hash, *guess)
            {
                put_operation(if is_new { NEW_KEY } else { KNOWN_KEY }, index, &mut self.out);
                if is_new {
                    put_string(&self.keys[key.clone()], &mut self.out);
                }
                put_record(rest, &mut self.table.slots[index], &mut self.out);
            } else {
                put_operation(LITERAL, original.len(), &mut self.out);
                self.out.extend_from_slice(original);
            }
        }
        self.pieces.clear();
        self.keys.clear();
        &mut self.out
    }
}

#[inline]
fn put_record(record: &Record, slot: &mut Slot, out: &mut Vec<u8>) {
    let (mask_at, mut mask) = (out.len(), 0);
    out.push(0);
    for (bit, (old, new)) in slot.numbers.iter_mut().zip(record.numbers).enumerate() {
        let change = new.wrapping_sub(std::mem::replace(old, new)) as i64;
        if change != 0 {
            mask |= 1 << bit;
            varint::put((change << 1 ^ change >> 63) as u64, out);
        }
    }
    for (bit, (old, new)) in slot.hashes.iter_mut().zip(record.hashes).enumerate() {
        if std::mem::replace(old, new) != new {
            mask |= 16 << bit;
            out.extend_from_slice(&new.to_le_bytes());
        }
    }
    out[mask_at] = mask | put_body(record.body, slot, out) << 6;
}

fn is_written_as<P: Protocol>(record: Record, original: &[u8]) -> bool {
    let mut written = Vec::new();
    P::write(record, &mut written).is_some() && written == original
}

#[inline]
fn put_body(body: &[u8], slot: &mut Slot, out: &mut Vec<u8>) -> u8 {
    if body.is_empty() {
        return NO_BODY;
    }
    if body.len() > slot.room() || !fields::has_fields(body) {
        put_string(body, out);
        return PASSING_BODY;
    }
    let start = out.len();
    let is_shorter = !slot.body().is_empty() && {
        fields::put_changes(slot.body(), body, out);
        out.len() - start <= body.len()
    };
    slot.keep(body);
    if is_shorter {
        return CHANGED_BODY;
    }
    out.truncate(start);
    put_string(body, out);
    KEPT_BODY
}

impl Table {
    #[inline(always)]
    fn slot(&self, index: Option<u16>) -> Option<&Slot> {
        self.slots.get(usize::from(index?))
    }

    /// The key's slot, and whether it has only now got that. `None` if all slots are busy, so that more keys than slots
    /// do not keep displacing each other.
    #[inline]
    fn slot_for(&mut self, key: &[u8], hash: u64, guess: Option<u16>) -> Option<(usize, bool)> {
        self.records = self.records.wrapping_add(1);
        let has_key = |&index: &u16| self.slots[usize::from(index)].key() == key;
        let found = match guess.filter(has_key).or_else(|| self.by_key.find(hash, has_key).copied()) {
            Some(index) => (index.into(), false),
            None => (self.admit(key, hash)?, true),
        };
        self.slots[found.0].used_at = self.records;
        Some(found)
    }

    fn admit(&mut self, key: &[u8], hash: u64) -> Option<usize> {
        if key.len() > SLOT_BYTES {
            return None;
        }
        let index = match self.find_idle() {
            Some(idle) => {
                let hash = self.hasher.hash_one(self.slots[idle].key());
                self.by_key
                    .find_entry(hash, |&it| usize::from(it) == idle)
                    .expect("each slot is listed")
                    .remove();
                idle
            }
            None if self.slots.len() < self.allowed => {
                self.slots.push(Slot::default());
                self.slots.len() - 1
            }
            None => return None,
        };
        self.slots[index].reset(key);
        self.by_key
            .insert_unique(hash, index as u16, |&it| self.hasher.hash_one(self.slots[usize::from(it)].key()));
        Some(index)
    }

    fn find_idle(&mut self) -> Option<usize> {
        let count = self.slots.len();
        // A full table has most misses, and loses nothing by looking again at the next.
        let probes = if count < self.allowed { PROBES } else { 1 };
        (0..probes.min(count)).find_map(|_| {
            self.hand = (self.hand + 1) % count;
            (self.records.wrapping_sub(self.slots[self.hand].used_at) as usize > IDLE_ROUNDS * count)
                .then_some(self.hand)
        })
    }
}

#[inline]
fn put_operation(kind: u64, operand: usize, out: &mut Vec<u8>) {
    varint::put((operand as u64) << 2 | kind, out);
}
