//! The receiving end, which trusts nothing that it is given.

use std::marker::PhantomData;

use bytes::Bytes;

use super::*;
use crate::{Code, Error};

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

    /// How many slots the other end has used.
    pub fn used(&self) -> usize {
        self.slots.len()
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
        if packed.len() > MAX_GROWTH * P::MAX_UNPACKED_BYTES {
            return None;
        }
        let (mut rest, checksum) = match packed.strip_prefix(&[MARKER])? {
            rest if P::HAS_CHECKSUM => {
                rest.split_last_chunk().map(|(rest, checksum)| (rest, Some(*checksum)))?
            }
            rest => (rest, None),
        };
        let mut operations = Vec::with_capacity(RECORDS_AT_ONCE);
        while !rest.is_empty() {
            while !rest.is_empty() && operations.len() < RECORDS_AT_ONCE {
                let operation = Operation::take(&mut rest)?;
                self.slot_of(&operation).inspect(|slot| slot.prefetch());
                operations.push(operation);
            }
            operations.iter().filter_map(|it| self.slot_of(it)).for_each(Slot::prefetch_body);
            for operation in operations.drain(..) {
                match operation {
                    Operation::Literal(bytes) => plain.extend_from_slice(bytes),
                    Operation::Grant(slots) => self.granted = slots,
                    Operation::Record(changes) => self.apply(changes, plain)?,
                }
                if plain.len() > P::MAX_UNPACKED_BYTES {
                    return None;
                }
            }
        }
        checksum.is_none_or(|checksum| crc32fast::hash(plain).to_le_bytes() == checksum).then_some(())
    }

    #[inline(always)]
    fn slot_of(&self, operation: &Operation) -> Option<&Slot> {
        let Operation::Record(changes) = operation else { return None };
        self.slots.get(changes.slot)
    }

    #[inline]
    fn apply(&mut self, changes: Changes, plain: &mut Vec<u8>) -> Option<()> {
        if let Some(key) = changes.new_key {
            if changes.slot == self.slots.len() && changes.slot < self.allowed {
                self.slots.push(Slot::default());
            }
            self.slots.get_mut(changes.slot).filter(|_| key.len() <= SLOT_BYTES)?.reset(key);
        }
        let slot = self.slots.get_mut(changes.slot)?;
        for (number, change) in slot.numbers.iter_mut().zip(changes.numbers) {
            *number = number.wrapping_add(change >> 1 ^ (change & 1).wrapping_neg());
        }
        for (hash, new) in slot.hashes.iter_mut().zip(changes.hashes) {
            *hash = new.unwrap_or(*hash);
        }
        let body = match changes.body_kind {
            NO_BODY | PASSING_BODY => changes.body,
            KEPT_BODY => {
                slot.keep(Some(changes.body).filter(|body| body.len() <= slot.room())?);
                changes.body
            }
            _ => {
                fields::apply_changes(slot.body(), changes.body, slot.room(), &mut self.body)?;
                slot.keep(&self.body);
                &self.body
            }
        };
        P::write(Record { key: slot.key(), numbers: slot.numbers, hashes: slot.hashes, body }, plain)
    }

    /// How many slots it has, and the memory of the largest.
    #[cfg(test)]
    pub(super) fn memory(&self) -> (usize, usize) {
        (self.slots.len(), self.slots.iter().map(|slot| slot.bytes.capacity()).max().unwrap_or(0))
    }
}

/// One is read without any slot, so that the slots of several can be fetched together.
enum Operation<'a> {
    Literal(&'a [u8]),
    Grant(usize),
    Record(Changes<'a>),
}

/// A record as it travels.
struct Changes<'a> {
    slot: usize,
    new_key: Option<&'a [u8]>,
    /// The differences, in zigzag form.
    numbers: [u64; 4],
    hashes: [Option<u32>; 2],
    body_kind: u8,
    body: &'a [u8],
}

impl<'a> Operation<'a> {
    #[inline(always)]
    fn take(rest: &mut &'a [u8]) -> Option<Operation<'a>> {
        let operation = varint::take(rest)?;
        let operand = usize::try_from(operation >> 2).ok()?;
        let new_key = match operation & 3 {
            LITERAL => return rest.split_off(..operand).map(Operation::Literal),
            GRANT => return Some(Operation::Grant(operand)),
            KNOWN_KEY => None,
            _ => Some(take_string(rest)?),
        };
        let (mask, mut numbers, mut hashes) = (*rest.split_off_first()?, [0; 4], [None; 2]);
        for (bit, number) in numbers.iter_mut().enumerate() {
            if mask & 1 << bit != 0 {
                *number = varint::take(rest)?;
            }
        }
        for (bit, hash) in hashes.iter_mut().enumerate() {
            if mask & 16 << bit != 0 {
                *hash = Some(u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?));
            }
        }
        let body = match mask >> 6 {
            NO_BODY => &[],
            CHANGED_BODY => fields::take_changes(rest)?,
            _ => take_string(rest)?,
        };
        Some(Operation::Record(Changes {
            slot: operand,
            new_key,
            numbers,
            hashes,
            body_kind: mask >> 6,
            body,
        }))
    }
}
