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
//! 1. A body is compared only with the previous body of its own key, and no key spans two channels or two tokens' subjects.
//!    A message does not name its sender, so on its way to a client the leader gives it a *writer tag* for its key.
//! 2. Only [whole fields](fields) are left out, so a guess that is partly right saves nothing.
//!
//! `docs/reference/protocol.md` has the bytes.

mod client;
mod fields;
mod packer;
#[cfg(test)]
mod tests;
mod unpacker;

use crate::varint;
pub use client::{Client, Events, Requests};
pub use packer::{Packer, Packing};
pub use unpacker::Unpacker;

/// The most slots that one direction of a connection may have.
pub const MAX_SLOTS: usize = 32 << 10;
/// The most that a slot keeps of its key and its body together.
pub const SLOT_BYTES: usize = 1 << 10;

/// The writer tag of messages whose subject is not known. They are compared with nothing.
pub const UNKNOWN_WRITER: u32 = u32::MAX;

/// No packer makes a frame so many times as long as the most that it may stand for. Operations that stand for nothing could
/// fill a longer one, and would take long to read.
const MAX_GROWTH: usize = 8;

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

/// The slots of so many records are fetched from memory together.
const RECORDS_AT_ONCE: usize = 32;
const CACHE_LINE_BYTES: usize = 64;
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
    fn pack<'a>(item: &'a [u8], key: &mut Vec<u8>, out: &mut Packing<'a, Self>);

    /// Appends the bytes that a record stands for. `None` if its key is malformed.
    fn write(record: Record, out: &mut Vec<u8>) -> Option<()>;
}

/// Whether a frame, without its length, is a packed one.
#[inline]
pub fn is_packed(frame: &[u8]) -> bool {
    frame.first() == Some(&MARKER)
}

/// Most of a record's cost is in fetching its slot from memory. So a usual key lies in the slot itself.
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

    /// Has the processor fetch it while it goes on with other work.
    #[inline(always)]
    fn prefetch(&self) {
        prefetch(std::ptr::from_ref(self).cast(), size_of::<Slot>());
    }

    /// The same for its kept body, which is found only through the slot.
    #[inline(always)]
    fn prefetch_body(&self) {
        prefetch(
            self.bytes.as_ptr(),
            self.bytes.len().next_multiple_of(CACHE_LINE_BYTES).min(4 * CACHE_LINE_BYTES),
        );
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

#[inline(always)]
fn prefetch(start: *const u8, bytes: usize) {
    (0..bytes)
        .step_by(CACHE_LINE_BYTES)
        .for_each(|at| branches::prefetch_read_data::<u8, 0>(start.wrapping_add(at)));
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
