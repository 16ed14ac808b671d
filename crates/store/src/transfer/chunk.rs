//! The bytes of a transfer's chunk. They come from the network, so nothing in them is trusted.
//!
//! ```text
//! chunk  crc32 (4, little-endian) | follows | number | item*
//! item   5 | piece of the summary       first of all, if the summary is larger than a chunk
//!        0 | summary, or its last piece
//!        1 | session | outcomes
//!        2 | topic | name | record
//!        3 | seq | message              of the last record, which may be in an earlier chunk
//!        6 | life | seq | unread | message      of a record that comes later
//!        4                              last of all
//! ```
//!
//! `follows` is the [`digest`] of the chunk before, or the transfer's id in chunk 0. A sender that has restarted, or has
//! forgotten an export, begins another under the same id. So only the digests show that all chunks are of one export.

use bytes::Bytes;
use runnel_model::channel::Key;
use runnel_model::codec::{Malformed, Put, Reader};
use runnel_model::ids::{SessionId, TopicId};
use runnel_proto::Position;

/// See the module.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item<'a> {
    SummaryPiece(&'a [u8]),
    Summary(&'a [u8]),
    Session(SessionId, &'a [u8]),
    Record(Key<'a>, &'a [u8]),
    Message(u64, &'a [u8]),
    Scanned { position: Position, is_unread: bool, message: &'a [u8] },
    End,
}

/// Stands for a chunk and, since that has its predecessor's digest, for all chunks before it.
pub fn digest(chunk: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(chunk)
}

/// A chunk that is being filled.
pub struct ChunkWriter(Vec<u8>);

impl ChunkWriter {
    pub fn new(follows: u64, number: u64) -> ChunkWriter {
        let mut bytes = vec![0; 4];
        bytes.number(follows);
        bytes.number(number);
        ChunkWriter(bytes)
    }

    pub fn push(&mut self, item: Item) {
        let out = &mut self.0;
        match item {
            Item::Summary(summary) => {
                out.push(0);
                out.string(summary);
            }
            Item::Session(session, outcomes) => {
                out.push(1);
                out.number(session.0);
                out.string(outcomes);
            }
            Item::Record(key, record) => {
                out.push(2);
                out.number(key.topic.0);
                out.string(key.name);
                out.string(record);
            }
            Item::Message(seq, message) => {
                out.push(3);
                out.number(seq);
                out.string(message);
            }
            Item::Scanned { position, is_unread, message } => {
                out.push(6);
                out.number(position.life);
                out.number(position.seq);
                out.push(is_unread.into());
                out.string(message);
            }
            Item::End => out.push(4),
            Item::SummaryPiece(piece) => {
                out.push(5);
                out.string(piece);
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn finish(mut self) -> Bytes {
        let checksum = crc32fast::hash(&self.0[4..]);
        self.0[..4].copy_from_slice(&checksum.to_le_bytes());
        self.0.into()
    }
}

/// A chunk that has passed its checksum.
pub struct Chunk<'a> {
    pub follows: u64,
    pub number: u64,
    items: Reader<'a>,
}

impl<'a> Chunk<'a> {
    pub fn verify(bytes: &'a [u8]) -> Result<Chunk<'a>, Malformed> {
        let mut items = Reader(bytes);
        if u32::from_le_bytes(items.array()?) != crc32fast::hash(items.0) {
            return Err(Malformed);
        }
        Ok(Chunk { follows: items.number()?, number: items.number()?, items })
    }

    pub fn next_item(&mut self) -> Result<Option<Item<'a>>, Malformed> {
        let reader = &mut self.items;
        let Ok([kind]) = reader.array() else { return Ok(None) };
        Ok(Some(match kind {
            0 => Item::Summary(reader.string()?),
            1 => Item::Session(SessionId(reader.number()?), reader.string()?),
            2 => Item::Record(
                Key { topic: TopicId(reader.number()?), name: reader.string()? },
                reader.string()?,
            ),
            3 => Item::Message(reader.number()?, reader.string()?),
            4 if reader.is_empty() => Item::End,
            5 => Item::SummaryPiece(reader.string()?),
            6 => Item::Scanned {
                position: Position::new(reader.number()?, reader.number()?),
                is_unread: reader.array()? != [0],
                message: reader.string()?,
            },
            _ => return Err(Malformed),
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    /// If this fails, the protocol between nodes has changed: see `docs/internals/versions.md`.
    #[test]
    fn the_bytes_of_a_chunk() {
        let mut writer = ChunkWriter::new(7, 1);
        writer.push(Item::Summary(b"s"));
        writer.push(Item::Session(SessionId(2), b"o"));
        writer.push(Item::Record(Key { topic: TopicId(3), name: b"n" }, b"r"));
        writer.push(Item::Message(4, b"m"));
        writer.push(Item::End);
        assert_eq!(format!("{:x}", writer.finish()), "62115c0807010001730102016f0203016e01720304016d04");
        let mut writer = ChunkWriter::new(7, 1);
        writer.push(Item::Scanned { position: Position::new(2, 3), is_unread: true, message: b"m" });
        assert_eq!(format!("{:x}", writer.finish().slice(4..)), "070106020301016d");
    }

    proptest! {
        #[test]
        fn a_chunk_round_trips_and_no_flipped_bit_passes(
            transfer: u64, number: u64, topic: u32, name: Vec<u8>, bytes: Vec<u8>, bit: prop::sample::Index,
        ) {
            let items = [
                Item::SummaryPiece(&bytes),
                Item::Summary(&bytes),
                Item::Session(SessionId(number), &bytes),
                Item::Record(Key { topic: TopicId(topic), name: &name }, &bytes),
                Item::Message(transfer, &bytes),
                Item::Scanned { position: Position::new(transfer, number), is_unread: topic % 2 == 0, message: &bytes },
                Item::End,
            ];
            let mut writer = ChunkWriter::new(transfer, number);
            items.into_iter().for_each(|item| writer.push(item));
            let mut encoded = writer.finish().to_vec();

            let mut chunk = Chunk::verify(&encoded).unwrap();
            prop_assert_eq!((chunk.follows, chunk.number), (transfer, number));
            prop_assert!(std::iter::from_fn(|| chunk.next_item().unwrap()).eq(items));

            let bit = bit.index(encoded.len() * 8);
            encoded[bit / 8] ^= 1 << (bit % 8);
            prop_assert!(Chunk::verify(&encoded).is_err());
        }
    }
}
