//! Blocks: consecutive messages of one life, compressed together in a kept segment. Only format 9 has them.
//!
//! ```text
//! block  crc32 (4) | topic | channel | time | 2^32 | life | first seq | count | zstd((time - previous time | length | content)*)
//! ```
//!
//! A block is framed as one [stored message](runnel_model::message) whose count of headers is impossible. The frame's content is
//! a [backup's extent](Messages), with the gaps between the times. To the rest of the store a block is one message, at the
//! position of its last: it is listed, checked, copied, struck and zeroed as a whole. That is right because a life's messages
//! die oldest first, so a block is dead exactly when its last message is. These are the differences:
//!
//! - Every haul is [packed](packing) on its way to a kept segment. No block leaves the node, so replicas cut theirs independently.
//! - A reader finds a block by its [place](places) in the index, and [unpacks](Block::unpack) it.
//! - A block whose first messages have died is [cut](Block::cut) wherever such messages would be left behind or zeroed.
//! - Damage to a block is damage to each of its messages, and those are repaired by their positions.

pub mod packing;
pub mod places;

use std::cell::RefCell;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use runnel_model::backup::Messages;
use runnel_model::codec::{Malformed, Put, Reader};
use runnel_model::ids::LogTime;
use runnel_model::message::Stored;
use runnel_proto::Position;
use zstd::bulk::{Compressor, Decompressor};

use crate::compression::{compressor, content_bytes, decompress};
use crate::read::Verified;

/// No block crosses a multiple of this, so the block of a message has one possible key.
const MAX_MESSAGES: u64 = 1_024;
/// About the most that a block has before compression. A read of one message unpacks all of it.
pub const MAX_PLAIN_BYTES: u64 = 64 << 10;
/// 2^32 as a number. A message has its count of headers there, which is at most `u32::MAX`.
const MARK: [u8; 5] = [0x80, 0x80, 0x80, 0x80, 0x10];

/// A block that is still compressed.
#[derive(Clone, Copy)]
pub struct Block<'a> {
    envelope: Stored<'a>,
    first: Position,
    pub count: u32,
    frame: &'a [u8],
}

impl<'a> Block<'a> {
    /// `None` for an ordinary message.
    pub fn of(envelope: Stored<'a>) -> Option<Block<'a>> {
        let mut reader = Reader(envelope.content().strip_prefix(&MARK)?);
        let first = Position::new(reader.number().ok()?, reader.number().ok()?);
        let count = reader.number().ok().filter(|&count| (1..=MAX_MESSAGES).contains(&u64::from(count)))?;
        Some(Block { envelope, first, count, frame: reader.0 })
    }

    pub fn seqs(&self) -> RangeInclusive<u64> {
        self.first.seq..=self.first.seq + u64::from(self.count) - 1
    }

    pub fn plain_bytes(&self) -> u64 {
        content_bytes(self.frame).unwrap_or(MAX_PLAIN_BYTES)
    }

    fn plain(&self) -> Option<Vec<u8>> {
        // A new one asks the processor for its features, which in a virtual machine takes longer than a block does.
        thread_local!(static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default());
        DECOMPRESSOR.with_borrow_mut(|decompressor| decompress(self.frame, 2 * MAX_PLAIN_BYTES, decompressor))
    }

    pub fn unpack(&self) -> Result<Unpacked, Malformed> {
        let plain = self.plain().ok_or(Malformed)?;
        let (mut reader, mut time) = (Reader(&plain), LogTime::default());
        let mut messages = Vec::with_capacity(self.count as usize);
        while !reader.is_empty() {
            let (gap, content) = Messages::take(&mut reader)?;
            let end = plain.len() - reader.0.len();
            time = time.wrapping_add(gap);
            messages.push((time, end - content.len()..end));
        }
        if messages.len() != self.count as usize {
            return Err(Malformed);
        }
        let mut envelope = Vec::new();
        self.envelope.encode_sibling(&mut envelope, 0, &MARK);
        Ok(Unpacked { envelope, first: self.first, messages, plain })
    }

    /// A block of the messages from the seq `first` on, which must be one of [`Block::seqs`].
    pub fn cut(&self, first: u64) -> Result<Bytes, Malformed> {
        let mut rest = Draft::new(Position::new(self.first.life, first));
        self.unpack()?.iter().skip((first - self.first.seq) as usize).for_each(|it| rest.push(it));
        Ok(rest.finish(self.envelope, &mut compressor()))
    }
}

/// The first seq of `seqs` that has not gone. The last must not have, and no message goes before an older one.
pub fn first_survivor<E>(
    seqs: RangeInclusive<u64>,
    mut has_gone: impl FnMut(u64) -> Result<bool, E>,
) -> Result<u64, E> {
    // Nearly every block is whole, so its first message is asked about first.
    let (mut lowest, mut survivor, mut asked) = (*seqs.start(), *seqs.end(), *seqs.start());
    while lowest < survivor {
        match has_gone(asked)? {
            true => lowest = asked + 1,
            false => survivor = asked,
        }
        asked = lowest.midpoint(survivor);
    }
    Ok(survivor)
}

/// A block's messages, ready to be read.
pub struct Unpacked {
    /// An encoded message with the block's topic and channel.
    envelope: Vec<u8>,
    first: Position,
    /// The time of each, and where its content lies in `plain`.
    messages: Vec<(LogTime, Range<usize>)>,
    plain: Vec<u8>,
}

impl Unpacked {
    /// A message as a log would have it. It is named if any of the block's was.
    pub fn message(&self, at: Position) -> Option<Verified> {
        let place = at.seq.checked_sub(self.first.seq).filter(|_| at.life == self.first.life)?;
        let (time, content) = self.messages.get(place as usize)?.clone();
        let mut bytes = Vec::with_capacity(self.envelope.len() + content.len());
        let envelope = Stored::decode(&self.envelope).expect("it has been encoded here");
        envelope.encode_sibling(&mut bytes, time, &self.plain[content]);
        Some(Verified(bytes.into()))
    }

    fn iter(&self) -> impl Iterator<Item = (LogTime, &[u8])> {
        self.messages.iter().map(|(time, content)| (*time, &self.plain[content.clone()]))
    }
}

/// A block that is being made.
struct Draft {
    first: Position,
    count: u32,
    latest: LogTime,
    plain: Vec<u8>,
}

impl Draft {
    fn new(first: Position) -> Draft {
        Draft { first, count: 0, latest: 0, plain: Vec::new() }
    }

    fn push(&mut self, (time, content): (LogTime, &[u8])) {
        Messages::put(&mut self.plain, time.wrapping_sub(self.latest), content);
        (self.count, self.latest) = (self.count + 1, time);
    }

    /// `sibling` is any message or block of the same channel.
    fn finish(&self, sibling: Stored, compressor: &mut Compressor) -> Bytes {
        let (mut content, mut bytes) = (Vec::from(MARK), Vec::new());
        [self.first.life, self.first.seq, self.count.into()].into_iter().for_each(|it| content.number(it));
        content.extend(compressor.compress(&self.plain).expect("it makes room for the worst case"));
        sibling.encode_sibling(&mut bytes, self.latest, &content);
        bytes.into()
    }
}

#[cfg(test)]
mod tests {
    use runnel_model::ids::TopicId;

    use super::*;
    use proptest::prelude::*;

    #[test]
    fn a_block_keeps_its_encoding_and_never_passes_for_a_message() {
        let frame = [0x28, 0xb5, 0x2f, 0xfd, 0x20, 8, 0x41, 0, 0, 9, 2, 0, b'a', 3, 2, 0, b'b'];
        let bytes =
            [&[0; 4][..], &[7, 1, b'c', 12], &[0x80, 0x80, 0x80, 0x80, 0x10, 5, 3, 2], &frame].concat();
        let (bytes, mut draft) = (Bytes::from(bytes), Draft::new(Position::new(5, 3)));
        let stored = Stored::decode(&bytes).unwrap();
        assert!(stored.to_wire(Position::new(5, 4), &bytes).is_err());
        let message = Block::of(stored).unwrap().unpack().unwrap().message(Position::new(5, 4)).unwrap();
        assert_eq!(message.0[4..], [7, 1, b'c', 12, 0, b'b']);

        [(9, &b"\0a"[..]), (12, b"\0b")].into_iter().for_each(|message| draft.push(message));
        assert_eq!(draft.finish(stored, &mut compressor())[4..], bytes[4..]);
    }

    proptest! {
        #[test]
        fn a_cut_block_has_exactly_the_later_messages(
            messages in prop::collection::vec((any::<LogTime>(), prop::collection::vec(any::<u8>(), 1..50)), 1..50),
            cut: prop::sample::Index,
        ) {
            let mut draft = Draft::new(Position::new(5, 100));
            messages.iter().for_each(|(time, content)| draft.push((*time, content)));
            let whole = draft.finish(Stored::of_content(TopicId(7), b"chat", 0, &[]), &mut compressor());
            let (whole, first) = (Block::of(Stored::verify(&whole).unwrap()).unwrap(), 100 + cut.index(messages.len()) as u64);
            prop_assert_eq!(first_survivor(whole.seqs(), |seq| Ok::<_, ()>(seq < first)), Ok(first));

            let rest = whole.cut(first).unwrap();
            let rest = Block::of(Stored::verify(&rest).unwrap()).unwrap().unpack().unwrap();
            for seq in 99..151 {
                let expected = (seq >= first).then(|| messages.get(seq as usize - 100)).flatten().map(|(time, content)| {
                    let mut bytes = Vec::new();
                    Stored::encode_content(&mut bytes, TopicId(7), b"chat", *time, content);
                    Bytes::from(bytes)
                });
                prop_assert_eq!(rest.message(Position::new(5, seq)).map(|it| it.0), expected);
                prop_assert!(rest.message(Position::new(6, seq)).is_none());
            }
        }
    }
}
