//! A segment's table of contents: which messages lie in it, without their channels' names.
//!
//! It comes in pieces, each of messages that a summary can judge together. So a segment whose
//! messages have all been read and have aged is dropped without being read.
//!
//! ```text
//! piece  space | topic | unread | earliest | latest | item*
//! item   offset - previous offset | length | life | seq
//! ```

use std::collections::BTreeMap;

use runnel_model::channel::Record;
use runnel_model::codec::{Malformed, Put, Reader};
use runnel_model::ids::{LogTime, SpaceId, TopicId};
use runnel_model::message::{Address, Location};
use runnel_model::summary::Summary;
use runnel_proto::Position;

use crate::error::Error;
use crate::index::{Snapshot, Value};
use crate::keys::{self, IndexKey, Writes};
use crate::segments::{SegmentId, offset_of};

/// A piece ends at about this size, to keep the index's blocks small.
const PIECE_BYTES: usize = 16 << 10;
/// Few items take less.
const USUAL_ITEM_BYTES: usize = 7;

/// What the messages of a piece have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub space: SpaceId,
    pub topic: TopicId,
    /// Whether they were unread when they were first listed.
    pub unread: bool,
    /// They were applied no earlier.
    pub earliest: LogTime,
    /// They were applied no later.
    pub latest: LogTime,
}

impl Label {
    /// For a message that has come from another replica, and that `record` holds as of `summary`. When it was applied is
    /// not known here, so the label allows for any time up to that checkpoint.
    pub fn of_copy(
        space: SpaceId,
        summary: &Summary,
        topic: TopicId,
        record: &Record,
        at: Position,
    ) -> Label {
        Label { space, topic, unread: at.seq > record.read_by_all(), earliest: 0, latest: summary.time }
    }
}

/// One message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Item {
    pub position: Position,
    pub location: Location,
}

/// See the module.
#[derive(Debug, PartialEq, Eq)]
pub struct Piece {
    pub label: Label,
    /// At least one.
    pub items: Vec<Item>,
}

impl Label {
    fn decode(reader: &mut Reader) -> Result<Label, Malformed> {
        Ok(Label {
            space: SpaceId(reader.number()?),
            topic: TopicId(reader.number()?),
            unread: reader.number::<u8>()? != 0,
            earliest: reader.number()?,
            latest: reader.number()?,
        })
    }
}

impl Piece {
    fn decode(first: Address, bytes: &[u8]) -> Result<Piece, Malformed> {
        let reader = &mut Reader(bytes);
        let label = Label::decode(reader)?;
        let (mut items, mut offset) = (Vec::with_capacity(bytes.len() / USUAL_ITEM_BYTES), offset_of(first));
        while items.is_empty() || !reader.is_empty() {
            offset = offset.wrapping_add(reader.number()?);
            let location = Location { address: SegmentId::of(first).at(offset), length: reader.number()? };
            items.push(Item { position: Position::new(reader.number()?, reader.number()?), location });
        }
        Ok(Piece { label, items })
    }
}

/// The pieces of one segment whose first message lies at or after an address.
pub fn pieces(index: &dyn Snapshot, from: Address) -> impl Iterator<Item = Result<Piece, Error>> + use<> {
    encoded_pieces(index, from).map(|piece| piece?.decode())
}

/// A piece of which only the label has been decoded.
pub struct EncodedPiece {
    pub label: Label,
    first: Address,
    bytes: Value,
}

impl EncodedPiece {
    pub fn decode(&self) -> Result<Piece, Error> {
        Piece::decode(self.first, &self.bytes).map_err(malformed)
    }
}

/// Like [`pieces`], for a caller that can judge many of them by their labels.
pub fn encoded_pieces(
    index: &dyn Snapshot,
    from: Address,
) -> impl Iterator<Item = Result<EncodedPiece, Error>> + use<> {
    index.range(keys::contents_from(from)).map(|entry| {
        let (key, bytes) = entry?;
        let Ok(IndexKey::Contents(first)) = IndexKey::decode(&key) else {
            return Err(Error::malformed("key"));
        };
        Ok(EncodedPiece { label: Label::decode(&mut Reader(&bytes)).map_err(malformed)?, first, bytes })
    })
}

fn malformed(_: Malformed) -> Error {
    Error::malformed("table of contents")
}

/// Sorts messages into pieces.
#[derive(Default)]
pub struct Packer {
    open: BTreeMap<(SegmentId, SpaceId, TopicId, bool), OpenPiece>,
}

struct OpenPiece {
    label: Label,
    first: Address,
    previous: u32,
    items: Vec<u8>,
}

impl Packer {
    #[inline]
    pub fn add(&mut self, label: Label, Item { position, location }: Item, writes: &mut Writes) {
        let (first, offset) = (location.address, offset_of(location.address));
        let fresh = || OpenPiece { label, first, previous: offset, items: Vec::new() };
        let kind = (SegmentId::of(first), label.space, label.topic, label.unread);
        let piece = self.open.entry(kind).or_insert_with(fresh);
        if piece.items.len() >= PIECE_BYTES {
            std::mem::replace(piece, fresh()).write(writes);
        }
        piece.label.earliest = piece.label.earliest.min(label.earliest);
        piece.label.latest = piece.label.latest.max(label.latest);
        piece.items.number(offset.wrapping_sub(piece.previous));
        piece.items.number(location.length);
        piece.items.number(position.life);
        piece.items.number(position.seq);
        piece.previous = offset;
    }

    pub fn finish(self, writes: &mut Writes) {
        self.open.into_values().for_each(|piece| piece.write(writes));
    }
}

impl OpenPiece {
    fn write(self, writes: &mut Writes) {
        let Label { space, topic, unread, earliest, latest } = self.label;
        writes.put_with(IndexKey::Contents(self.first), |out| {
            for number in [space.0.into(), topic.0.into(), unread.into(), earliest, latest] {
                out.number(number);
            }
            out.extend_from_slice(&self.items);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn every_message_comes_back_once_under_a_label_that_covers_it(
            messages in prop::collection::vec(any::<(bool, bool, LogTime, u32, u64, u64)>(), 0..4_000),
        ) {
            let (mut packer, mut writes, mut added) = (Packer::default(), Writes::default(), BTreeMap::new());
            for (at, (odd, unread, time, length, life, seq)) in (0u32..).zip(messages) {
                let address = SegmentId(1 + at / 3_500).at(at.wrapping_mul(0x9E37_79B1));
                let item = Item { position: Position::new(life, seq), location: Location { address, length } };
                let space = SpaceId(odd.into());
                let label = Label { space, topic: TopicId(3), unread, earliest: time, latest: time };
                packer.add(label, item, &mut writes);
                added.insert(address, (label, item));
            }
            packer.finish(&mut writes);

            for (key, value) in writes.sorted() {
                let Ok(IndexKey::Contents(first)) = IndexKey::decode(key) else { panic!("{key:?}") };
                let Piece { label, items } = Piece::decode(first, value.unwrap()).unwrap();
                for item in items {
                    let (own, original) = added.remove(&item.location.address).unwrap();
                    prop_assert_eq!(item, original);
                    prop_assert_eq!((own.space, own.topic, own.unread), (label.space, label.topic, label.unread));
                    prop_assert!((label.earliest..=label.latest).contains(&own.latest));
                }
            }
            prop_assert!(added.is_empty());
        }
    }
}
