//! A message as it lies in the log, and where it lies.
//!
//! The leader encodes it once, with a checksum of its own. Those bytes are replicated, read back,
//! copied forward and transferred unchanged, so damage anywhere on the way is seen before delivery.
//!
//! ```text
//! crc32 (4, little-endian) | topic | channel | time | header count | (name, value)* | body
//! ```
//!
//! A *tombstone* ends after `time`. It stands for a message that is missing on one replica, until a copy turns up.

use bytes::Bytes;
use runnel_proto::{Position, id, wire};

use crate::codec::{Malformed, Put, Reader};
use crate::ids::{LogTime, TopicId};

id! {
    /// A place in one node's files: the segment in the high half, the offset in the low half.
    /// 0 is nowhere. Within the log, later writes have higher addresses.
    Address(u64)
}

impl Address {
    /// The addresses from here on are not in the log, but of messages that the store has copied.
    pub const FIRST_KEPT: Address = Address(1 << 63);
}

/// Where some bytes lie on this node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Location {
    /// Of the first byte.
    pub address: Address,
    /// In bytes.
    pub length: u32,
}

/// An encoded message, taken apart as far as that costs nothing.
#[derive(Clone, Copy, Debug)]
pub struct Stored<'a> {
    /// The topic of its channel.
    pub topic: TopicId,
    /// The name of its channel.
    pub channel: &'a [u8],
    /// When the leader took it.
    pub time: LogTime,
    content: &'a [u8],
}

impl<'a> Stored<'a> {
    /// Appends the encoding of a message.
    pub fn encode(out: &mut Vec<u8>, topic: TopicId, channel: &[u8], time: LogTime, send: &wire::Send) {
        Stored::encode_with(out, topic, channel, time, |out| {
            out.number(send.headers.len() as u64);
            for header in &send.headers {
                out.string(header.name.as_bytes());
                out.string(&header.value);
            }
            out.extend_from_slice(&send.body);
        });
    }

    /// Appends a tombstone. The missing message's time is not known, so `time` is only an upper bound.
    pub fn encode_tombstone(out: &mut Vec<u8>, topic: TopicId, channel: &[u8], time: LogTime) {
        Stored::encode_with(out, topic, channel, time, |_| {});
    }

    /// Appends a message again, from its [`Stored::content`].
    pub fn encode_content(out: &mut Vec<u8>, topic: TopicId, channel: &[u8], time: LogTime, content: &[u8]) {
        Stored::encode_with(out, topic, channel, time, |out| out.extend_from_slice(content));
    }

    /// A message of which only its [`Stored::content`] and its time were kept.
    pub fn of_content(topic: TopicId, channel: &'a [u8], time: LogTime, content: &'a [u8]) -> Stored<'a> {
        Stored { topic, channel, time, content }
    }

    /// Its headers and body, as they are encoded. A tombstone has no content.
    pub fn content(&self) -> &'a [u8] {
        self.content
    }

    /// Its body, if it has no headers.
    #[inline]
    pub fn plain_body(&self) -> Option<&'a [u8]> {
        self.content.strip_prefix(&[0])
    }

    /// Whether this stands for a message that is missing. [`Stored::to_wire`] refuses it.
    pub fn is_tombstone(&self) -> bool {
        self.content.is_empty()
    }

    #[inline]
    fn encode_with(
        out: &mut Vec<u8>,
        topic: TopicId,
        channel: &[u8],
        time: LogTime,
        content: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = out.len();
        out.extend_from_slice(&[0; 4]);
        out.number(topic.0);
        out.string(channel);
        out.number(time);
        content(out);
        let checksum = crc32fast::hash(&out[start + 4..]);
        out[start..][..4].copy_from_slice(&checksum.to_le_bytes());
    }

    /// Decodes bytes that come from a disk.
    pub fn verify(bytes: &'a [u8]) -> Result<Stored<'a>, Malformed> {
        let (checksum, rest) = bytes.split_first_chunk().ok_or(Malformed)?;
        if u32::from_le_bytes(*checksum) != crc32fast::hash(rest) {
            return Err(Malformed);
        }
        Stored::decode(bytes)
    }

    /// Decodes bytes that another checksum has covered already.
    #[inline(always)]
    pub fn decode(bytes: &'a [u8]) -> Result<Stored<'a>, Malformed> {
        let mut reader = Reader(bytes);
        reader.array::<4>()?;
        Ok(Stored {
            topic: TopicId(reader.number()?),
            channel: reader.string()?,
            time: reader.number()?,
            content: reader.0,
        })
    }

    /// The message as clients get it. It shares `owner`, which must be what it was decoded from.
    pub fn to_wire(self, position: Position, owner: &Bytes) -> Result<wire::Message, Malformed> {
        let mut reader = Reader(self.content);
        let mut headers = Vec::new();
        for _ in 0..reader.number::<u32>()? {
            let name = std::str::from_utf8(reader.string()?).map_err(|_| Malformed)?.to_owned();
            headers.push(wire::Header { name, value: owner.slice_ref(reader.string()?) });
        }
        Ok(wire::Message {
            position: Some(position),
            time: self.time,
            body: owner.slice_ref(reader.0),
            headers,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn a_message_round_trips_and_no_flipped_bit_passes(
            body: Vec<u8>, headers: Vec<(String, Vec<u8>)>, time: u64, bit: prop::sample::Index,
        ) {
            let headers = headers.into_iter().map(|(name, value)| wire::Header { name, value: value.into() });
            let send = wire::Send { body: body.into(), headers: headers.collect() };
            let mut bytes = Vec::new();
            Stored::encode(&mut bytes, TopicId(7), b"chat", time, &send);

            let owner = Bytes::from(bytes.clone());
            let stored = Stored::verify(&owner).unwrap();
            prop_assert_eq!((stored.topic, stored.channel), (TopicId(7), &b"chat"[..]));
            let message = stored.to_wire(Position::new(1, 1), &owner).unwrap();
            prop_assert_eq!((message.time, message.body, message.headers), (time, send.body, send.headers));

            let bit = bit.index(bytes.len() * 8);
            bytes[bit / 8] ^= 1 << (bit % 8);
            prop_assert!(Stored::verify(&bytes).is_err());
        }
    }
}
