//! How far each writer without a session has got in one life of a channel.
//!
//! ```text
//! producers count, plus 2,048 and 4,096 for the last two | producer* | (highest forgotten epoch | Bloom filter)? | unused epoch?
//! producer  id (16) | epoch (8) | place (8) | used_at (8)
//! place     seq in bits 0 to 52 | part in bits 53 to 62 | bit 63 if more parts follow
//! ```
//!
//! Most calls on a channel decode and encode its record. Producers have a fixed size and are kept as they are
//! stored, so that a thousand of them cost such a call one copy.
//!
//! Format 8 adds the filter when it fills the last place. So a full table without one is of an earlier format, which may have forgotten
//! any producer in any epoch. In that life an unknown producer must begin just above the **unused epoch**, which its refusal tells it.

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

/// Added to the encoded count, which is at most [`MAX_PRODUCERS`].
const HAS_FORGOTTEN: usize = 2_048;
const HAS_UNUSED_EPOCH: usize = 4_096;
/// An unused epoch is one of so many that lie above every clock's microseconds and every fencing token.
const UNUSED_EPOCH_CHOICES: u64 = 1 << 39;
/// So many epochs above an unused one are open to unknown producers, since the filter may ask for a higher one than the first.
const UNUSED_EPOCH_SPAN: u64 = 1 << 20;
const FILTER_BYTES: usize = 16 << 10;
/// How many bits of the filter each id sets. They are cut from the id, which is a hash.
const FILTER_PROBES: u32 = 7;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Producers {
    /// The last append of each, and when it was accepted, the oldest first.
    known: Vec<[u8; STORED_BYTES]>,
    forgotten: Option<Forgotten>,
}

/// The producers that have lost their places, in a fixed size. It may take a new producer for one of them, but never the reverse.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Forgotten {
    highest_epoch: u64,
    /// A Bloom filter of their ids.
    filter: Vec<u8>,
    /// Set if an earlier format may have forgotten others. See the module.
    unused_epoch: Option<u64>,
}

impl Forgotten {
    fn add(&mut self, stored: &[u8; STORED_BYTES]) {
        self.highest_epoch = numbers(stored)[0].max(self.highest_epoch);
        for (at, bit) in probes(*stored.first_chunk().expect("it begins with the id")) {
            self.filter[at] |= bit;
        }
    }
}

/// The bytes of the filter in which an id sets a bit, each with that bit.
fn probes(id: [u8; 16]) -> impl Iterator<Item = (usize, u8)> {
    const BITS: usize = 8 * FILTER_BYTES;
    let bit = move |probe| (u128::from_le_bytes(id) >> (probe * BITS.ilog2())) as usize % BITS;
    (0..FILTER_PROBES).map(bit).map(|bit| (bit / 8, 1 << (bit % 8)))
}

/// A stored producer's epoch, place and time.
fn numbers(stored: &[u8; STORED_BYTES]) -> [u64; 3] {
    let (numbers, _) = stored[16..].as_chunks();
    std::array::from_fn(|at| u64::from_le_bytes(numbers[at]))
}

impl Producers {
    pub fn last_of(&self, id: [u8; 16]) -> Option<Producer> {
        let [epoch, place, _] = numbers(&self.known[self.place_of(id)?]);
        Some(Producer::at(id, epoch, place))
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.known[..]) + self.forgotten.as_ref().map_or(0, |it| it.filter.len())
    }

    /// If an unknown producer may have had this epoch before it was forgotten, the epoch after which it can go on.
    pub fn fence(&self, Producer { id, epoch, .. }: Producer, is_of_format_7: bool) -> Option<u64> {
        let noted = self.forgotten.as_ref().filter(|it| probes(id).all(|(at, bit)| it.filter[at] & bit != 0));
        let unused = self.unused_epoch().filter(|_| !is_of_format_7);
        let fence = noted.map(|it| it.highest_epoch).max(unused)?;
        (epoch <= fence || unused.is_some_and(|it| epoch > it + UNUSED_EPOCH_SPAN)).then_some(fence)
    }

    /// It is a hash of the table as the earlier format has left it, so no producer can have known it then.
    fn unused_epoch(&self) -> Option<u64> {
        match &self.forgotten {
            Some(forgotten) => forgotten.unused_epoch,
            None => (self.known.len() == MAX_PRODUCERS).then(|| {
                // Without the times, which a leap of the clocks moves.
                let appends = self.known.iter().map(|stored| &stored[..STORED_BYTES - 8]);
                let hash = appends.fold(0, |hash, it| xxhash_rust::xxh3::xxh3_64_with_seed(it, hash));
                MAX_PRODUCER_NUMBER - UNUSED_EPOCH_CHOICES - hash % UNUSED_EPOCH_CHOICES
            }),
        }
    }

    fn place_of(&self, id: [u8; 16]) -> Option<usize> {
        self.known.iter().rposition(|stored| stored.first_chunk() == Some(&id))
    }

    /// Notes an append. A producer that loses its place to it is fenced, unless the entry is of format 7.
    pub fn accept(
        &mut self,
        append: Producer,
        (now, latest): (LogTime, LogTime),
        is_of_format_7: bool,
    ) -> Result<(), Code> {
        let unused_epoch = if is_of_format_7 { None } else { self.unused_epoch() };
        let mut oldest = None;
        match self.place_of(append.id) {
            Some(at) => _ = self.known.remove(at),
            None if self.known.len() < MAX_PRODUCERS => {}
            None if numbers(&self.known[0])[2].saturating_add(PRODUCER_PATIENCE) < now => {
                oldest = Some(self.known.remove(0))
            }
            None => return Err(Code::LimitReached),
        }
        let mut stored = [0; STORED_BYTES];
        stored[..16].copy_from_slice(&append.id);
        stored[16..]
            .copy_from_slice([append.epoch, append.place(), latest].map(u64::to_le_bytes).as_flattened());
        self.known.push(stored);
        if self.known.len() == MAX_PRODUCERS && !is_of_format_7 {
            let empty = || Forgotten { highest_epoch: 0, filter: vec![0; FILTER_BYTES], unused_epoch };
            let forgotten = self.forgotten.get_or_insert_with(empty);
            if let Some(oldest) = &oldest {
                forgotten.add(oldest);
            }
        }
        Ok(())
    }

    /// Dates each one's last append later by so many milliseconds.
    pub fn put_off(&mut self, millis: u64) {
        for stored in &mut self.known {
            let used_at = numbers(stored)[2].saturating_add(millis);
            stored[STORED_BYTES - 8..].copy_from_slice(&used_at.to_le_bytes());
        }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        let flags = match &self.forgotten {
            None => 0,
            Some(Forgotten { unused_epoch: None, .. }) => HAS_FORGOTTEN,
            Some(_) => HAS_FORGOTTEN | HAS_UNUSED_EPOCH,
        };
        out.number((self.known.len() + flags) as u64);
        out.extend_from_slice(self.known.as_flattened());
        if let Some(Forgotten { highest_epoch, filter, unused_epoch }) = &self.forgotten {
            out.number(*highest_epoch);
            out.extend_from_slice(filter);
            if let Some(epoch) = unused_epoch {
                out.number(*epoch);
            }
        }
    }

    pub fn decode(reader: &mut Reader) -> Result<Producers, Malformed> {
        let count: usize = reader.number()?;
        let length =
            (count & !(HAS_FORGOTTEN | HAS_UNUSED_EPOCH)).checked_mul(STORED_BYTES).ok_or(Malformed)?;
        let bytes = reader.0.split_off(..length).ok_or(Malformed)?;
        let forgotten = match count & HAS_FORGOTTEN {
            0 => None,
            _ => Some(Forgotten {
                highest_epoch: reader.number()?,
                filter: reader.0.split_off(..FILTER_BYTES).ok_or(Malformed)?.to_vec(),
                unused_epoch: (count & HAS_UNUSED_EPOCH != 0).then(|| reader.number()).transpose()?,
            }),
        };
        Ok(Producers { known: bytes.as_chunks().0.to_vec(), forgotten })
    }
}
