//! How far each writer without a session has got in one life of a channel.
//!
//! ```text
//! producer  id (16) | epoch (8) | seq (8) | used_at (8)
//! ```
//!
//! Every call on a channel decodes and encodes its record. Producers have a fixed size and are kept as they are
//! stored, so that a thousand of them cost such a call one copy.

use runnel_proto::Code;
use runnel_proto::limits::{LOAN_PRODUCER, MAX_PRODUCERS, PRODUCER_PATIENCE};
use runnel_proto::wire;

use crate::codec::{Malformed, Put, Reader};
use crate::ids::LogTime;

/// One append's place among those of its producer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Producer {
    /// A hash of its name, so that long names make no large records. Whoever could make two names
    /// collide could as well use the other's.
    pub id: [u8; 16],
    /// A higher one fences out the lower.
    pub epoch: u64,
    /// From 0 in each epoch.
    pub seq: u64,
}

impl From<&wire::Producer> for Producer {
    fn from(&wire::Producer { ref id, epoch, seq }: &wire::Producer) -> Producer {
        Producer { id: xxhash_rust::xxh3::xxh3_128(id).to_le_bytes(), epoch, seq }
    }
}

impl Producer {
    /// Whether its name is [`LOAN_PRODUCER`].
    pub(super) fn is_of_a_loan(&self) -> bool {
        self.id == xxhash_rust::xxh3::xxh3_128(LOAN_PRODUCER).to_le_bytes()
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.id);
        out.number(self.epoch);
        out.number(self.seq);
    }

    pub(crate) fn decode(reader: &mut Reader) -> Result<Producer, Malformed> {
        Ok(Producer { id: reader.array()?, epoch: reader.number()?, seq: reader.number()? })
    }
}

const STORED_BYTES: usize = 40;

/// The last append of each, and when it was accepted, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Producers(Vec<[u8; STORED_BYTES]>);

/// A stored producer's epoch, seq and time.
fn numbers(stored: &[u8; STORED_BYTES]) -> [u64; 3] {
    let (numbers, _) = stored[16..].as_chunks();
    std::array::from_fn(|at| u64::from_le_bytes(numbers[at]))
}

impl Producers {
    pub fn last_of(&self, id: [u8; 16]) -> Option<Producer> {
        let [epoch, seq, _] = numbers(&self.0[self.place_of(id)?]);
        Some(Producer { id, epoch, seq })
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
        stored[16..].copy_from_slice([append.epoch, append.seq, latest].map(u64::to_le_bytes).as_flattened());
        self.0.push(stored);
        Ok(())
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
