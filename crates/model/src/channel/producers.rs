//! How far each writer without a session has got in one life of a channel.
//!
//! ```text
//! producer  id (16) | epoch (8) | place (8) | used_at (8)
//! place     seq in bits 0 to 52 | part in bits 53 to 62 | bit 63 if more parts follow
//! ```
//!
//! Most calls on a channel decode and encode its record. Producers have a fixed size and are kept as they are
//! stored, so that a thousand of them cost such a call one copy.

use runnel_proto::Code;
use runnel_proto::limits::{LOAN_PRODUCER, MAX_PARTS, MAX_PRODUCER_NUMBER, MAX_PRODUCERS, PRODUCER_PATIENCE};
use runnel_proto::wire;

use crate::codec::{Malformed, Put, Reader};
use crate::ids::LogTime;

/// One append's place among those of its producer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Producer {
    /// A hash of its name, so that long names make no large records. Whoever could make two names
    /// collide could as well use the other's.
    pub id: [u8; 16],
    /// A higher one fences out the lower.
    pub epoch: u64,
    /// From 0 in each epoch.
    pub seq: u64,
    /// From 0 in each seq. Only a batch that is too large for one append has more than one part.
    pub part: u16,
    /// Whether the producer's next append is another part of the same seq.
    pub has_more_parts: bool,
}

const PART_SHIFT: u32 = MAX_PRODUCER_NUMBER.count_ones();
const HAS_MORE_PARTS: u64 = 1 << 63;

impl Producer {
    /// The producer of an append that is within the limits.
    pub fn of(append: &wire::Append) -> Option<Producer> {
        let &wire::Producer { ref id, epoch, seq } = append.producer.as_ref()?;
        let id = xxhash_rust::xxh3::xxh3_128(id).to_le_bytes();
        Some(Producer { id, epoch, seq, part: append.part as u16, has_more_parts: append.has_more_parts })
    }

    /// The seq and the part that must follow this append in its epoch.
    pub(super) fn next(&self) -> (u64, u16) {
        if self.has_more_parts { (self.seq, self.part + 1) } else { (self.seq + 1, 0) }
    }

    fn place(&self) -> u64 {
        self.seq | u64::from(self.part) << PART_SHIFT | if self.has_more_parts { HAS_MORE_PARTS } else { 0 }
    }

    fn at(id: [u8; 16], epoch: u64, place: u64) -> Producer {
        let (seq, part) = (place & MAX_PRODUCER_NUMBER, (place >> PART_SHIFT) % u64::from(MAX_PARTS));
        Producer { id, epoch, seq, part: part as u16, has_more_parts: place & HAS_MORE_PARTS != 0 }
    }

    /// Whether its name is [`LOAN_PRODUCER`].
    pub(super) fn is_of_a_loan(&self) -> bool {
        self.id == xxhash_rust::xxh3::xxh3_128(LOAN_PRODUCER).to_le_bytes()
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.id);
        out.number(self.epoch);
        out.number(self.place());
    }

    pub fn decode(reader: &mut Reader) -> Result<Producer, Malformed> {
        Ok(Producer::at(reader.array()?, reader.number()?, reader.number()?))
    }
}

const STORED_BYTES: usize = 40;

/// The last append of each, and when it was accepted, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Producers(Vec<[u8; STORED_BYTES]>);

/// A stored producer's epoch, place and time.
fn numbers(stored: &[u8; STORED_BYTES]) -> [u64; 3] {
    let (numbers, _) = stored[16..].as_chunks();
    std::array::from_fn(|at| u64::from_le_bytes(numbers[at]))
}

impl Producers {
    pub fn last_of(&self, id: [u8; 16]) -> Option<Producer> {
        let [epoch, place, _] = numbers(&self.0[self.place_of(id)?]);
        Some(Producer::at(id, epoch, place))
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    fn place_of(&self, id: [u8; 16]) -> Option<usize> {
        self.0.iter().rposition(|stored| stored.first_chunk() == Some(&id))
    }

    /// Notes an append. To forget a producer that may still retry would let its append in twice.
    pub fn accept(&mut self, append: Producer, now: LogTime, latest: LogTime) -> Result<(), Code> {
        match self.place_of(append.id) {
            Some(at) => _ = self.0.remove(at),
            None if self.0.len() < MAX_PRODUCERS => {}
            None if numbers(&self.0[0])[2].saturating_add(PRODUCER_PATIENCE) < now => _ = self.0.remove(0),
            None => return Err(Code::LimitReached),
        }
        let mut stored = [0; STORED_BYTES];
        stored[..16].copy_from_slice(&append.id);
        stored[16..]
            .copy_from_slice([append.epoch, append.place(), latest].map(u64::to_le_bytes).as_flattened());
        self.0.push(stored);
        Ok(())
    }

    /// Dates each one's last append later by so many milliseconds.
    pub fn put_off(&mut self, millis: u64) {
        for stored in &mut self.0 {
            let used_at = numbers(stored)[2].saturating_add(millis);
            stored[STORED_BYTES - 8..].copy_from_slice(&used_at.to_le_bytes());
        }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.number(self.0.len() as u64);
        out.extend_from_slice(self.0.as_flattened());
    }

    pub fn decode(reader: &mut Reader) -> Result<Producers, Malformed> {
        let length = reader.number::<usize>()?.checked_mul(STORED_BYTES).ok_or(Malformed)?;
        let bytes = reader.0.split_off(..length).ok_or(Malformed)?;
        Ok(Producers(bytes.as_chunks().0.to_vec()))
    }
}
