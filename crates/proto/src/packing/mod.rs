//! Packed frames, which leave out what a channel's message has in common with the previous one on the same connection.
//!
//! Packing is a layer under the frames. Unpacking gives back the very bytes that were packed, so nothing above it changes, and
//! a new connection begins with nothing. Plain frames may come between packed ones.
//!
//! A [`Protocol`] takes its frequent items apart into [`Record`]s. Both ends keep the last record of each key in a numbered
//! *slot*, so the next one travels as that number and its differences. The packer alone decides which key has which slot.
//!
//! Lengths are visible through TLS, so compression can betray text to whoever can put guesses beside it. Two rules prevent that:
//!
//! 1. A body is compared only with the previous body of its own key, and no key spans two channels.
//! 2. Only [whole fields](fields) are left out, so a guess that is partly right saves nothing.
//!
//! `docs/reference/protocol.md` has the bytes.

mod client;
mod fields;
#[cfg(test)]
mod tests;

use std::hash::BuildHasher;
use std::marker::PhantomData;

use bytes::Bytes;
use hashbrown::HashTable;

use crate::frame::{ITEM_TAG, LENGTH_BYTES};
use crate::{Code, Error, varint};
pub use client::{Client, Events, Requests};

/// The most slots that one direction of a connection may have.
pub const MAX_SLOTS: usize = 32 << 10;
/// The most that a slot keeps of its key and its body together.
pub const SLOT_BYTES: usize = 1 << 10;

/// The first byte of a packed frame. No plain frame begins so, since Protocol Buffers have no field 0.
const MARKER: u8 = 0;

/// The low two bits of an operation. The rest is a length, a slot, or a number of slots.
const LITERAL: u64 = 0;
const KNOWN_KEY: u64 = 1;
const NEW_KEY: u64 = 2;
const GRANT: u64 = 3;

/// The top two bits of a record's mask. The lower ones say which numbers and hashes have changed.
const NO_BODY: u8 = 0;
const PASSING_BODY: u8 = 1;
const KEPT_BODY: u8 = 2;
const CHANGED_BODY: u8 = 3;

/// A slot is given to another key once it has gone unused for so many times as many records as there are slots.
const IDLE_ROUNDS: usize = 16;
/// A new key looks at so many slots for an idle one.
const PROBES: usize = 8;
const SHORT_KEY_BYTES: usize = 56;

/// A frequent item or a part of one, taken apart.
#[derive(Clone, Copy, Debug, Default)]
pub struct Record<'a> {
    /// All that stays the same from one record to the next. It must differ between channels.
    pub key: &'a [u8],
    /// These travel as their differences.
    pub numbers: [u64; 4],
    /// These travel whole, if they have changed.
    pub hashes: [u32; 2],
    /// Any bytes.
    pub body: &'a [u8],
}

/// The items of one direction of one kind of connection.
pub trait Protocol: Sized {
    /// The most that a packed frame may stand for. An item of over half of that gets a plain frame.
    const MAX_UNPACKED_BYTES: usize;
    /// Whether a packed frame ends with the CRC-32 of what it stands for.
    const HAS_CHECKSUM: bool;

    /// Gives all of `item`, which has its tag and its length, to `out` in order. `key` is room for making keys.
    fn pack(item: &[u8], key: &mut Vec<u8>, out: &mut Packing<Self>);

    /// Appends the bytes that a record stands for. `None` if its key is malformed.
    fn write(record: Record, out: &mut Vec<u8>) -> Option<()>;
}

/// Whether a frame, without its length, is a packed one.
#[inline]
pub fn is_packed(frame: &[u8]) -> bool {
    frame.first() == Some(&MARKER)
}

/// Most of a record's cost is in fetching its slot from memory. So one with a short key and no kept body touches a single
/// cache line, and one with a channel's name the next too.
#[derive(Debug)]
#[repr(C, align(128))]
struct Slot {
    numbers: [u64; 4],
    hashes: [u32; 2],
    /// Only a packer uses this. It counts in records, and wraps.
    used_at: u32,
    key_bytes: u32,
    short_key: [u8; SHORT_KEY_BYTES],
    /// The key unless it is short, and then the last body that was kept.
    bytes: Vec<u8>,
}

impl Default for Slot {
    fn default() -> Slot {
        Slot {
            numbers: [0; 4],
            hashes: [0; 2],
            used_at: 0,
            key_bytes: 0,
            short_key: [0; SHORT_KEY_BYTES],
            bytes: Vec::new(),
        }
    }
}

impl Slot {
    fn reset(&mut self, key: &[u8]) {
        *self = Slot { key_bytes: key.len() as u32, ..Slot::default() };
        match self.short_key.get_mut(..key.len()) {
            Some(short_key) => short_key.copy_from_slice(key),
            None => self.bytes = key.to_vec(),
        }
    }

    #[inline]
    fn key(&self) -> &[u8] {
        self.short_key.get(..self.key_bytes as usize).unwrap_or_else(|| &self.bytes[..self.body_start()])
    }

    #[inline]
    fn body_start(&self) -> usize {
        if self.key_bytes as usize > SHORT_KEY_BYTES { self.key_bytes as usize } else { 0 }
    }

    #[inline]
    fn body(&self) -> &[u8] {
        &self.bytes[self.body_start()..]
    }

    #[inline]
    fn room(&self) -> usize {
        SLOT_BYTES - self.key_bytes as usize
    }

    #[inline]
    fn keep(&mut self, body: &[u8]) {
        let start = self.body_start();
        self.bytes.truncate(start);
        // To double would take it past `SLOT_BYTES`.
        self.bytes.reserve_exact((start + body.len()).next_multiple_of(32) - start);
        self.bytes.extend_from_slice(body);
    }
}

/// The sending end.
#[derive(Debug)]
pub struct Packer<P> {
    table: Table,
    /// What the other end has yet to be told.
    grant: Option<usize>,
    key: Vec<u8>,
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
        Packer { table: Table::default(), grant: None, key: Vec::new(), protocol: PhantomData }
    }
}

impl<P: Protocol> Packer<P> {
    /// How many slots it may use.
    pub fn allowed(&self) -> usize {
        self.table.allowed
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
        let mut packing = Packing { table: &mut self.table, out, protocol: PhantomData };
        let mut open = None::<OpenFrame>;
        while let Some((length, rest)) = frames.split_first_chunk::<LENGTH_BYTES>() {
            let mut items;
            (items, frames) = rest.split_at(u32::from_be_bytes(*length) as usize);
            while !items.is_empty() {
                let item = take_item(&mut items).expect("a writer has made the frame");
                let (out, is_large) = (&mut packing.out, item.len() > P::MAX_UNPACKED_BYTES / 2);
                if let Some(full) =
                    open.take_if(|it| is_large || it.unpacked + item.len() > P::MAX_UNPACKED_BYTES)
                {
                    full.close(out);
                }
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
                P::pack(item, &mut self.key, &mut packing);
            }
        }
        if let Some(last) = open {
            last.close(&mut packing.out);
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
    out: Vec<u8>,
    protocol: PhantomData<P>,
}

impl<P: Protocol> Packing<'_, P> {
    /// Adds bytes as they are.
    #[inline]
    pub fn literal(&mut self, bytes: &[u8]) {
        if !bytes.is_empty() {
            put_operation(LITERAL, bytes.len(), &mut self.out);
            self.out.extend_from_slice(bytes);
        }
    }

    /// Adds a record, for which [`Protocol::write`] must give `original`.
    #[inline]
    pub fn record(&mut self, record: Record, original: &[u8]) {
        debug_assert!(is_written_as::<P>(record, original));
        let Some((index, is_new)) = self.table.slot_for(record.key) else { return self.literal(original) };
        let (slot, out) = (&mut self.table.slots[index], &mut self.out);
        put_operation(if is_new { NEW_KEY } else { KNOWN_KEY }, index, out);
        if is_new {
            put_string(record.key, out);
        }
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
    /// The key's slot, and whether it has only now got that. `None` if all slots are busy, so that more keys than slots
    /// do not keep displacing each other.
    #[inline]
    fn slot_for(&mut self, key: &[u8]) -> Option<(usize, bool)> {
        self.records = self.records.wrapping_add(1);
        let hash = self.hasher.hash_one(key);
        let known = self.by_key.find(hash, |&index| self.slots[usize::from(index)].key() == key);
        let found = match known {
            Some(&index) => (index.into(), false),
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

/// The receiving end. Whatever it is given, it keeps no more than [`SLOT_BYTES`] for each slot that it allows.
#[derive(Debug)]
pub struct Unpacker<P> {
    slots: Vec<Slot>,
    allowed: usize,
    granted: usize,
    /// The body that is being put together.
    body: Vec<u8>,
    protocol: PhantomData<P>,
}

impl<P: Protocol> Unpacker<P> {
    /// One that allows the other end so many slots.
    pub fn new(allowed: usize) -> Self {
        Unpacker { slots: Vec::new(), allowed, granted: 0, body: Vec::new(), protocol: PhantomData }
    }

    /// Allows the other end so many slots from now on.
    pub fn allow(&mut self, slots: usize) {
        self.allowed = slots;
    }

    /// How many slots the other end has last granted to this one.
    pub fn granted(&self) -> usize {
        self.granted
    }

    /// Gives the plain frame that any frame stands for. After an error the connection must be closed.
    #[inline]
    pub fn unpack(&mut self, frame: Bytes) -> Result<Bytes, Error> {
        if !is_packed(&frame) {
            return Ok(frame);
        }
        let mut plain = Vec::with_capacity((8 * frame.len()).min(P::MAX_UNPACKED_BYTES));
        self.unpack_into(&frame, &mut plain).map(|()| plain.into())
    }

    /// Replaces `plain` by what a packed frame stands for.
    pub fn unpack_into(&mut self, packed: &[u8], plain: &mut Vec<u8>) -> Result<(), Error> {
        plain.clear();
        self.take_operations(packed, plain).ok_or_else(|| {
            Error::new(
                Code::BadFrame,
                "a packed frame is malformed, stands for too much, or uses a slot that was not granted",
            )
        })
    }

    fn take_operations(&mut self, packed: &[u8], plain: &mut Vec<u8>) -> Option<()> {
        let (mut rest, checksum) = match packed.strip_prefix(&[MARKER])? {
            rest if P::HAS_CHECKSUM => {
                rest.split_last_chunk().map(|(rest, checksum)| (rest, Some(*checksum)))?
            }
            rest => (rest, None),
        };
        while !rest.is_empty() {
            let operation = varint::take(&mut rest)?;
            let operand = usize::try_from(operation >> 2).ok()?;
            match operation & 3 {
                LITERAL => plain.extend_from_slice(rest.split_off(..operand)?),
                GRANT => self.granted = operand,
                KNOWN_KEY => self.take_record(operand, &mut rest, plain)?,
                _ => {
                    if operand == self.slots.len() && operand < self.allowed {
                        self.slots.push(Slot::default());
                    }
                    let key = take_string(&mut rest).filter(|key| key.len() <= SLOT_BYTES)?;
                    self.slots.get_mut(operand)?.reset(key);
                    self.take_record(operand, &mut rest, plain)?
                }
            }
            if plain.len() > P::MAX_UNPACKED_BYTES {
                return None;
            }
        }
        checksum.is_none_or(|checksum| crc32fast::hash(plain).to_le_bytes() == checksum).then_some(())
    }

    #[inline]
    fn take_record(&mut self, index: usize, rest: &mut &[u8], plain: &mut Vec<u8>) -> Option<()> {
        let (slot, mask) = (self.slots.get_mut(index)?, *rest.split_off_first()?);
        for (bit, number) in slot.numbers.iter_mut().enumerate() {
            if mask & 1 << bit != 0 {
                let change = varint::take(rest)?;
                *number = number.wrapping_add(change >> 1 ^ (change & 1).wrapping_neg());
            }
        }
        for (bit, hash) in slot.hashes.iter_mut().enumerate() {
            if mask & 16 << bit != 0 {
                *hash = u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?);
            }
        }
        let body = match mask >> 6 {
            NO_BODY => &[][..],
            PASSING_BODY => take_string(rest)?,
            KEPT_BODY => {
                slot.keep(take_string(rest).filter(|body| body.len() <= slot.room())?);
                slot.body()
            }
            _ => {
                fields::take_changes(slot.body(), rest, slot.room(), &mut self.body)?;
                slot.keep(&self.body);
                slot.body()
            }
        };
        P::write(Record { key: slot.key(), numbers: slot.numbers, hashes: slot.hashes, body }, plain)
    }
}

#[inline]
fn put_operation(kind: u64, operand: usize, out: &mut Vec<u8>) {
    varint::put((operand as u64) << 2 | kind, out);
}

#[inline]
fn put_string(bytes: &[u8], out: &mut Vec<u8>) {
    varint::put(bytes.len() as u64, out);
    out.extend_from_slice(bytes);
}

#[inline]
fn take_string<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(varint::take(rest)?).ok()?;
    rest.split_off(..length)
}
