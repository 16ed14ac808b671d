//! A message as it lies in the log, and where it lies.
//!
//! The leader encodes it once, with a checksum of its own. Those bytes are replicated, read back,
//! copied forward and transferred unchanged, so damage anywhere on the way is seen before delivery.
//!
//! ```text
//! named     crc32 (4, little-endian) | topic | channel           | time | header count | (name, value)* | body
//! nameless  crc32 (4, little-endian) | topic | 0 | name hash (4) | time | header count | (name, value)* | body
//! ```
//!
//! No channel's name is empty, so a length of 0 marks a *nameless* message. Only its position says whose it is, and its
//! [`NameHash`] is a check of that. Wherever sizes are replicated or shown, it counts at its [size with the name](size_with_name).
//!
//! A *tombstone* is named, and ends after `time`. It stands for a message that is missing on one replica, until a copy turns up.

use bytes::Bytes;
use runnel_proto::{Position, id, wire};
use xxhash_rust::xxh3::xxh3_64;

use crate::channel::Key;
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

/// What a nameless message has in place of its channel's name.
///
/// Names collide in it, so it may refute that a message is a channel's but must never be used to look a channel up. It is not
/// the routing hash, whose top bits are alike within a shard, and which can't be checked without the topic's name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NameHash(pub u32);

impl NameHash {
    /// The hash of a channel's name.
    #[inline]
    pub fn of(channel: &[u8]) -> NameHash {
        NameHash(xxh3_64(channel) as u32)
    }
}

/// What a nameless message of `stored_bytes` would take if it had its channel's name of `name_bytes`.
#[inline]
pub fn size_with_name(stored_bytes: usize, name_bytes: usize) -> usize {
    let length_bytes = prost::length_delimiter_len(name_bytes);
    stored_bytes + length_bytes + name_bytes - (1 + size_of::<NameHash>())
}

/// An encoded message, taken apart as far as that costs nothing.
#[derive(Clone, Copy, Debug)]
pub struct Stored<'a> {
    /// The topic of its channel.
    pub topic: TopicId,
    /// The name of its channel. It is empty if the message is nameless, so compare it by [`Stored::matches`].
    pub channel: &'a [u8],
    /// Only a nameless message has one.
    name_hash: Option<NameHash>,
    /// When the leader took it.
    pub time: LogTime,
    content: &'a [u8],
}

impl<'a> Stored<'a> {
    /// Appends the encoding of a message.
    pub fn encode(out: &mut Vec<u8>, topic: TopicId, channel: &[u8], time: LogTime, send: &wire::Send) {
        Stored::encode_with(
            out,
            topic,
            |out| out.string(channel),
            time,
            |out| put_content(out, &send.headers, &send.body),
        );
    }

    /// Appends the encoding of a nameless message. Only disk format 9 and later may have one.
    pub fn encode_nameless(
        out: &mut Vec<u8>,
        topic: TopicId,
        hash: NameHash,
        time: LogTime,
        send: &wire::Send,
    ) {
        Stored::encode_nameless_parts(out, topic, hash, time, (&send.headers, &send.body));
    }

    /// The same for a message of which there are only the headers and the body.
    #[inline(always)]
    pub fn encode_nameless_parts(
        out: &mut Vec<u8>,
        topic: TopicId,
        hash: NameHash,
        time: LogTime,
        (headers, body): (&[wire::Header], &[u8]),
    ) {
        let channel = |out: &mut Vec<u8>| put_name_hash(out, hash);
        Stored::encode_with(out, topic, channel, time, |out| put_content(out, headers, body));
    }

    /// Appends a tombstone. The missing message's time is not known, so `time` is only an upper bound.
    pub fn encode_tombstone(out: &mut Vec<u8>, topic: TopicId, channel: &[u8], time: LogTime) {
        Stored::encode_content(out, topic, channel, time, &[]);
    }

    /// Appends a message again, from its [`Stored::content`].
    pub fn encode_content(out: &mut Vec<u8>, topic: TopicId, channel: &[u8], time: LogTime, content: &[u8]) {
        Stored::encode_with(
            out,
            topic,
            |out| out.string(channel),
            time,
            |out| out.extend_from_slice(content),
        );
    }

    /// Appends another message of the same channel, which is nameless if this one is.
    pub fn encode_sibling(&self, out: &mut Vec<u8>, time: LogTime, content: &[u8]) {
        let channel = |out: &mut Vec<u8>| match self.name_hash {
            Some(hash) => put_name_hash(out, hash),
            None => out.string(self.channel),
        };
        Stored::encode_with(out, self.topic, channel, time, |out| out.extend_from_slice(content));
    }

    /// A message of which only its [`Stored::content`] and its time were kept.
    pub fn of_content(topic: TopicId, channel: &'a [u8], time: LogTime, content: &'a [u8]) -> Stored<'a> {
        Stored { topic, channel, name_hash: None, time, content }
    }

    /// Its channel, unless it is nameless.
    #[inline]
    pub fn key(&self) -> Option<Key<'a>> {
        self.name_hash.is_none().then_some(Key { topic: self.topic, name: self.channel })
    }

    /// Whether it has this channel's topic, and its name or the hash of that.
    #[inline]
    pub fn matches(&self, key: Key) -> bool {
        self.topic == key.topic
            && self.name_hash.map_or_else(|| self.channel == key.name, |hash| hash == NameHash::of(key.name))
    }

    /// The hash of its channel's name, whether or not it is nameless.
    pub fn name_hash(&self) -> NameHash {
        self.name_hash.unwrap_or_else(|| NameHash::of(self.channel))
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

    #[inline(always)]
    fn encode_with(
        out: &mut Vec<u8>,
        topic: TopicId,
        channel: impl FnOnce(&mut Vec<u8>),
        time: LogTime,
        content: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = out.len();
        out.extend_from_slice(&[0; 4]);
        out.number(topic.0);
        channel(out);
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
        let (topic, channel) = (TopicId(reader.number()?), reader.string()?);
        let name_hash = match channel {
            [] => Some(NameHash(u32::from_le_bytes(reader.array()?))),
            _ => None,
        };
        let time = reader.number()?;
        // A tombstone is how a repair finds its channel, so it must have the name.
        if name_hash.is_some() && reader.is_empty() {
            return Err(Malformed);
        }
        Ok(Stored { topic, channel, name_hash, time, content: reader.0 })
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

#[inline(always)]
fn put_name_hash(out: &mut Vec<u8>, hash: NameHash) {
    out.push(0);
    out.extend_from_slice(&hash.0.to_le_bytes());
}

#[inline(always)]
fn put_content(out: &mut Vec<u8>, headers: &[wire::Header], body: &[u8]) {
    out.number(headers.len() as u64);
    for header in headers {
        out.string(header.name.as_bytes());
        out.string(&header.value);
    }
    out.extend_from_slice(body);
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn a_nameless_message_keeps_its_encoding_and_is_never_a_tombstone() {
        let mut bytes = Vec::new();
        Stored::encode_nameless(&mut bytes, TopicId(7), NameHash::of(b""), 9, &wire::Send::default());
        // The XXH3 of no bytes is 2d06800538d394c2.
        assert_eq!(bytes[4..], [7, 0, 0xc2, 0x94, 0xd3, 0x38, 9, 0]);
        assert!(Stored::decode(&bytes[..bytes.len() - 1]).is_err());
    }

    proptest! {
        #[test]
        fn a_nameless_message_has_the_content_and_the_counted_size_of_its_named_form(
            name in prop::collection::vec(any::<u8>(), 1..=255), body: Vec<u8>, time: u64, bit: prop::sample::Index,
        ) {
            let (send, key) = (wire::Send { body: body.into(), headers: vec![] }, Key { topic: TopicId(7), name: &name });
            let (mut named, mut bytes) = (Vec::new(), Vec::new());
            Stored::encode(&mut named, key.topic, &name, time, &send);
            Stored::encode_nameless(&mut bytes, key.topic, NameHash::of(&name), time, &send);
            prop_assert_eq!(size_with_name(bytes.len(), name.len()), named.len());

            let (stored, named) = (Stored::verify(&bytes).unwrap(), Stored::verify(&named).unwrap());
            prop_assert_eq!((stored.time, stored.content(), stored.name_hash()), (time, named.content(), named.name_hash()));
            prop_assert_eq!((stored.key(), named.key()), (None, Some(key)));
            for message in [stored, named] {
                let others = [Key { topic: TopicId(8), ..key }, Key { name: &name[1..], ..key }];
                prop_assert!(message.matches(key) && !others.into_iter().any(|other| message.matches(other)));
            }

            let bit = bit.index(bytes.len() * 8);
            bytes[bit / 8] ^= 1 << (bit % 8);
            prop_assert!(Stored::verify(&bytes).is_err());
        }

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
