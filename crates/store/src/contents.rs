//! A segment's table of contents: which messages lie in it, without their channels' names.
//!
//! It comes in pieces, each of messages that a summary can judge together. So a segment whose
//! messages have all been read and have aged is dropped without being read.
//!
//! Within a piece, consecutive messages of one life form a *stretch*. So a stream's position is stored and judged once,
//! and not for each message. An item's `stretch` is 0 for the first of the next stretch, and otherwise counts from 1.
//!
//! [Blocks](crate::blocks) have pieces of their own, with the flag 4. Each is one item and one stretch, and counts as one of `messages`.
//!
//! ```text
//! piece    space | topic | 2 + unread | earliest | latest | messages | bytes | count, stretch* | item*
//! stretch  life | last seq | messages
//! item     stretch | offset - end of the previous item | change of length
//!
//! in format 5:  space | topic | unread | earliest | latest | (offset - previous offset | length | life | seq)*
//! ```

use std::ops::RangeInclusive;

use runnel_model::channel::{Extent, Record};
use runnel_model::codec::{Malformed, Put, Reader};
use runnel_model::ids::{LogTime, Map, SpaceId, TopicId};
use runnel_model::message::{Address, Location};
use runnel_model::summary::Summary;
use runnel_proto::Position;

use crate::error::Error;
use crate::index::{Snapshot, Value};
use crate::keys::{self, IndexKey, Writes};
use crate::runs::{change_of_length, changed_length};
use crate::segments::{SegmentId, offset_of};

/// A piece ends at about this size, to keep the index's blocks small.
const PIECE_BYTES: usize = 24 << 10;
/// Few stretches take more.
const USUAL_STRETCH_BYTES: usize = 8;
/// Flags of a piece.
const UNREAD: u8 = 1;
const HAS_STRETCHES: u8 = 2;
const HAS_BLOCKS: u8 = 4;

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

/// One message, or one [block](crate::blocks).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Item {
    /// For a block, that of its last message.
    pub position: Position,
    pub location: Location,
    /// How many messages the block has, or 0 for a message that is in none.
    pub count: u32,
}

impl Item {
    #[inline]
    pub fn message(position: Position, location: Location) -> Item {
        Item { position, location, count: 0 }
    }

    #[inline]
    pub fn is_block(&self) -> bool {
        self.count > 0
    }

    /// Those of its messages.
    pub fn seqs(&self) -> RangeInclusive<u64> {
        self.position.seq.saturating_sub(self.count.saturating_sub(1).into())..=self.position.seq
    }
}

/// See the module.
#[derive(Debug, PartialEq, Eq)]
pub struct Piece {
    pub label: Label,
    pub items: Vec<Item>,
}

/// See the module.
#[derive(Clone, Copy)]
struct Stretch {
    last: Position,
    messages: u32,
}

/// The pieces of one segment whose first message lies at or after an address.
pub fn pieces(index: &dyn Snapshot, from: Address) -> impl Iterator<Item = Result<Piece, Error>> + use<> {
    encoded_pieces(index, from).map(|piece| piece?.decode())
}

/// A piece of which only the label has been decoded.
pub struct EncodedPiece {
    pub label: Label,
    first: Address,
    has_stretches: bool,
    has_blocks: bool,
    bytes: Value,
    label_bytes: usize,
}

impl EncodedPiece {
    fn new(first: Address, bytes: &Value) -> Result<EncodedPiece, Malformed> {
        let reader = &mut Reader(bytes);
        let (space, topic) = (SpaceId(reader.number()?), TopicId(reader.number()?));
        let flags: u8 = reader.number()?;
        let (earliest, latest) = (reader.number()?, reader.number()?);
        Ok(EncodedPiece {
            label: Label { space, topic, unread: flags & UNREAD != 0, earliest, latest },
            first,
            has_stretches: flags & HAS_STRETCHES != 0,
            has_blocks: flags & HAS_BLOCKS != 0,
            bytes: bytes.clone(),
            label_bytes: bytes.len() - reader.0.len(),
        })
    }

    /// How many items it lists, and their lengths together.
    pub fn extent(&self) -> Result<Extent, Error> {
        if !self.has_stretches {
            let items = self.decode()?.items;
            let bytes = items.iter().map(|item| u64::from(item.location.length)).sum();
            return Ok(Extent { messages: items.len() as u64, bytes });
        }
        let mut reader = self.after_label();
        Ok(Extent {
            messages: reader.number().map_err(malformed)?,
            bytes: reader.number().map_err(malformed)?,
        })
    }

    /// Gives at least one item.
    pub fn decode(&self) -> Result<Piece, Error> {
        self.decode_without(|_| false)
    }

    /// May leave out a message if `has_gone` is true of its position, or of a later one of its life.
    pub fn decode_without(&self, has_gone: impl Fn(Position) -> bool) -> Result<Piece, Error> {
        let items = if self.has_stretches { self.items(has_gone) } else { self.items_of_format_5() };
        Ok(Piece { label: self.label, items: items.map_err(malformed)? })
    }

    fn items(&self, has_gone: impl Fn(Position) -> bool) -> Result<Vec<Item>, Malformed> {
        let reader = &mut self.after_label();
        let (messages, _bytes): (u32, u64) = (reader.number()?, reader.number()?);
        // The next item's position and count, for each stretch that is wanted.
        let (mut positions, mut wanted) = (Vec::new(), 0);
        for _ in 0..reader.number::<u32>()? {
            let (last, length) = (Position::new(reader.number()?, reader.number()?), reader.number::<u32>()?);
            let first = last.seq.wrapping_sub(length.checked_sub(1).ok_or(Malformed)?.into());
            let is_wanted = !has_gone(last);
            let (items, next) = match self.has_blocks {
                true => (1, (last, length)),
                false => (length as usize, (Position::new(last.life, first), 0)),
            };
            wanted += if is_wanted { items } else { 0 };
            positions.push(is_wanted.then_some(next));
        }
        if positions.is_empty() || wanted > reader.0.len().min(messages as usize) {
            return Err(Malformed);
        }
        let (mut items, mut begun) = (Vec::with_capacity(wanted), 0);
        let (mut end, mut length) = (offset_of(self.first), 0);
        while items.len() < wanted {
            let named: usize = reader.number()?;
            begun += usize::from(named == 0);
            let stretch = if named == 0 { begun } else { named };
            let offset = end.wrapping_add(reader.number()?);
            length = changed_length(length, reader.number()?);
            end = offset.wrapping_add(length);
            if let Some((position, count)) = positions.get_mut(stretch - 1).ok_or(Malformed)? {
                items.push(Item {
                    position: *position,
                    location: self.location(offset, length),
                    count: *count,
                });
                position.seq = position.seq.wrapping_add(1);
            }
        }
        Ok(items)
    }

    fn items_of_format_5(&self) -> Result<Vec<Item>, Malformed> {
        let (reader, mut items, mut offset) = (&mut self.after_label(), Vec::new(), offset_of(self.first));
        while items.is_empty() || !reader.is_empty() {
            offset = offset.wrapping_add(reader.number()?);
            let location = self.location(offset, reader.number()?);
            items.push(Item::message(Position::new(reader.number()?, reader.number()?), location));
        }
        Ok(items)
    }

    fn after_label(&self) -> Reader<'_> {
        Reader(&self.bytes[self.label_bytes..])
    }

    fn location(&self, offset: u32, length: u32) -> Location {
        Location { address: SegmentId::of(self.first).at(offset), length }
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
        EncodedPiece::new(first, &bytes).map_err(malformed)
    })
}

fn malformed(_: Malformed) -> Error {
    Error::malformed("table of contents")
}

/// Sorts messages into pieces.
#[derive(Default)]
pub struct Packer {
    open: Vec<OpenPiece>,
    places: Map<Kind, usize>,
    /// The last kind of read messages and of unread ones, each with its place. The two are mixed, and seldom change otherwise.
    latest: [Option<(Kind, usize)>; 2],
}

/// Messages that differ in this can't share a piece. The flags say whether they are unread, and whether they are blocks.
type Kind = (SegmentId, SpaceId, TopicId, bool, bool);

struct OpenPiece {
    label: Label,
    has_blocks: bool,
    first: Address,
    previous: Location,
    extent: Extent,
    stretches: Vec<Stretch>,
    /// The number of each life's last stretch, from 1.
    last_stretches: Map<u64, u32>,
    items: Vec<u8>,
}

impl Packer {
    #[inline]
    pub fn add(&mut self, label: Label, item: Item, writes: &mut Writes) {
        let fresh = || OpenPiece::new(label, item);
        let kind =
            (SegmentId::of(item.location.address), label.space, label.topic, label.unread, item.is_block());
        let latest = &mut self.latest[usize::from(label.unread)];
        let place = match *latest {
            Some((last, place)) if last == kind => place,
            _ => latest.insert((kind, *self.places.entry(kind).or_insert(self.open.len()))).1,
        };
        if place == self.open.len() {
            self.open.push(fresh());
        }
        let piece = &mut self.open[place];
        if piece.items.len() + USUAL_STRETCH_BYTES * piece.stretches.len() >= PIECE_BYTES {
            // The next piece needs about as much room.
            let mut full = std::mem::replace(piece, fresh());
            piece.last_stretches = std::mem::take(&mut full.last_stretches);
            piece.last_stretches.clear();
            piece.stretches.reserve(full.stretches.len());
            piece.items.reserve(PIECE_BYTES);
            full.write(writes);
        }
        piece.label.earliest = piece.label.earliest.min(label.earliest);
        piece.label.latest = piece.label.latest.max(label.latest);
        piece.add(item);
    }

    pub fn finish(self, writes: &mut Writes) {
        self.open.into_iter().for_each(|piece| piece.write(writes));
    }
}

impl OpenPiece {
    fn new(label: Label, first: Item) -> OpenPiece {
        let (has_blocks, first) = (first.is_block(), first.location.address);
        let previous = Location { address: first, length: 0 };
        let (extent, stretches, last_stretches, items) = Default::default();
        OpenPiece { label, has_blocks, first, previous, extent, stretches, last_stretches, items }
    }

    #[inline]
    fn add(&mut self, Item { position, location, count }: Item) {
        let number = self.last_stretches.entry(position.life).or_default();
        match self.stretches.get_mut((*number as usize).wrapping_sub(1)) {
            Some(stretch) if count == 0 && stretch.last.seq.checked_add(1) == Some(position.seq) => {
                *stretch = Stretch { last: position, messages: stretch.messages + 1 };
                self.items.number(*number);
            }
            _ => {
                self.stretches.push(Stretch { last: position, messages: count.max(1) });
                *number = self.stretches.len() as u32;
                self.items.push(0);
            }
        }
        let end = offset_of(self.previous.address).wrapping_add(self.previous.length);
        self.items.number(offset_of(location.address).wrapping_sub(end));
        self.items.number(change_of_length(self.previous.length, location.length));
        self.extent.messages += 1;
        self.extent.bytes += u64::from(location.length);
        self.previous = location;
    }

    fn write(self, writes: &mut Writes) {
        let Label { space, topic, unread, earliest, latest } = self.label;
        let flags =
            HAS_STRETCHES | if unread { UNREAD } else { 0 } | if self.has_blocks { HAS_BLOCKS } else { 0 };
        let Extent { messages, bytes } = self.extent;
        writes.put_with(IndexKey::Contents(self.first), |out| {
            for number in [space.0.into(), topic.0.into(), flags.into(), earliest, latest, messages, bytes] {
                out.number(number);
            }
            out.number(self.stretches.len() as u64);
            for Stretch { last, messages } in self.stretches {
                out.number(last.life);
                out.number(last.seq);
                out.number(messages);
            }
            out.extend_from_slice(&self.items);
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use proptest::prelude::*;

    fn written(writes: &mut Writes) -> Vec<EncodedPiece> {
        let piece = |(key, value): (&[u8], Option<&[u8]>)| {
            let Ok(IndexKey::Contents(first)) = IndexKey::decode(key) else { panic!("{key:?}") };
            EncodedPiece::new(first, &value.unwrap().into()).unwrap()
        };
        writes.sorted().map(piece).collect()
    }

    #[test]
    fn interleaved_streams_take_four_bytes_a_message_and_are_left_out_by_their_last_positions() {
        let label = Label { space: SpaceId(1), topic: TopicId(1), unread: true, earliest: 5, latest: 5 };
        let items = Vec::from_iter((0..3_000).map(|at| Item {
            position: Position::new(1_000_000 + u64::from(at % 100), 200 + u64::from(at / 100)),
            location: Location { address: SegmentId(9).at(200 * at), length: 130 + at % 41 },
            count: 0,
        }));
        let (mut packer, mut writes) = (Packer::default(), Writes::default());
        items.iter().for_each(|&item| packer.add(label, item, &mut writes));
        packer.finish(&mut writes);
        assert!(writes.bytes() < 4 * items.len());

        let [piece] = &written(&mut writes)[..] else { panic!("there are several pieces") };
        let has_gone = |at: Position| at.life != 1_000_007 || at.seq < 229;
        let of_that_life = items.into_iter().filter(|item| item.position.life == 1_000_007);
        assert_eq!(piece.decode_without(has_gone).unwrap().items, Vec::from_iter(of_that_life));
    }

    #[test]
    fn a_piece_of_format_5_is_read() {
        let bytes = [1, 3, 1, 5, 6, 0, 20, 7, 1, 30, 25, 8, 4];
        let piece = EncodedPiece::new(SegmentId(2).at(100), &bytes.into()).unwrap();
        let item = |life, seq, offset, length| Item {
            position: Position::new(life, seq),
            location: Location { address: SegmentId(2).at(offset), length },
            count: 0,
        };
        let label = Label { space: SpaceId(1), topic: TopicId(3), unread: true, earliest: 5, latest: 6 };
        assert_eq!(
            piece.decode().unwrap(),
            Piece { label, items: vec![item(7, 1, 100, 20), item(8, 4, 130, 25)] }
        );
        assert_eq!(piece.extent().unwrap(), Extent { messages: 2, bytes: 45 });
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn every_message_comes_back_once_under_a_label_that_covers_it(
            messages in prop::collection::vec(any::<(bool, bool, LogTime, u32, u64, u64)>(), 0..4_000),
            shift in prop::sample::select(vec![0, 62]),
        ) {
            let (mut packer, mut writes, mut added) = (Packer::default(), Writes::default(), BTreeMap::new());
            for (at, (odd, unread, time, length, life, seq)) in (0u32..).zip(messages) {
                let address = SegmentId(1 + at / 3_500).at(at.wrapping_mul(0x9E37_79B1));
                let position = Position::new(life >> shift, seq >> shift);
                let count = if length % 3 == 0 { length % 1_025 } else { 0 };
                let item = Item { position, location: Location { address, length }, count };
                let space = SpaceId(odd.into());
                let label = Label { space, topic: TopicId(3), unread, earliest: time, latest: time };
                packer.add(label, item, &mut writes);
                added.insert(address, (label, item));
            }
            packer.finish(&mut writes);

            for piece in written(&mut writes) {
                let Piece { label, items } = piece.decode().unwrap();
                let bytes = items.iter().map(|item| u64::from(item.location.length)).sum();
                prop_assert_eq!(piece.extent().unwrap(), Extent { messages: items.len() as u64, bytes });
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
