//! How far each writer without a session has got in one life of a channel.
//!
//! ```text
//! producer  id (16) | epoch | seq | active_at - used_at
//! ```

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

/// The last append of each, and when it was accepted, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Producers(Vec<(Producer, LogTime)>);

impl Producers {
    pub fn last_of(&self, id: [u8; 16]) -> Option<Producer> {
        self.place_of(id).map(|at| self.0[at].0)
    }

    fn place_of(&self, id: [u8; 16]) -> Option<usize> {
        self.0.iter().rposition(|(known, _)| known.id == id)
    }

    /// Notes an append. To forget a producer that may still retry would let its append in twice.
    pub fn accept(&mut self, append: Producer, now: LogTime) -> Result<(), Code> {
        match self.place_of(append.id) {
            Some(at) => _ = self.0.remove(at),
            None if self.0.len() < MAX_PRODUCERS => {}
            None if self.0[0].1.saturating_add(PRODUCER_PATIENCE) < now => _ = self.0.remove(0),
            None => return Err(Code::LimitReached),
        }
        self.0.push((append, now));
        Ok(())
    }

    /// `latest` is no earlier than any of them.
    pub fn encode(&self, latest: LogTime, out: &mut Vec<u8>) {
        out.number(self.0.len() as u64);
        for (append, time) in &self.0 {
            append.encode(out);
            out.number(latest - time);
        }
    }

    pub fn decode(latest: LogTime, reader: &mut Reader) -> Result<Producers, Malformed> {
        let count: usize = reader.number()?;
        let mut all = Vec::with_capacity(count.min(MAX_PRODUCERS));
        for _ in 0..count {
            all.push((Producer::decode(reader)?, latest.checked_sub(reader.number()?).ok_or(Malformed)?));
        }
        Ok(Producers(all))
    }
}
