//! The three events that every message causes, encoded without building them. prost would measure each nested message once
//! for every level above it, and a delivery would take a reference to its entry. The bytes are the same as prost's.

use prost::encoding::encoded_len_varint;

use crate::frame::Writer;
use crate::varint::{Sink, put_head};
use crate::{Position, ShardId, Token};

/// A `Delivery` of a message that has no headers.
#[derive(Clone, Copy, Debug)]
pub struct PlainDelivery<'a> {
    /// The channel's shard.
    pub shard: ShardId,
    /// The hold's fencing token.
    pub token: Token,
    /// The message's position.
    pub position: Position,
    /// When the leader took the message.
    pub time: u64,
    /// The message's body.
    pub body: &'a [u8],
    /// See [`crate::packing`]. It is mostly 0.
    pub writer_tag: u32,
}

/// The key of `Delivery.writer_tag`.
pub(crate) const WRITER_TAG_KEY: u8 = 4 << 3 | 5;

impl Writer {
    /// Adds the `Answer` that says `sent` with a position, or `done` without one.
    #[inline]
    pub fn push_success(&mut self, shard: ShardId, number: u64, sent: Option<Position>) {
        // `Empty` has no bytes, and nor has a position of zeros.
        let (field, position) = sent.map_or((4, Position::default()), |position| (3, position));
        let answer_len = number_len(shard.0.into()) + number_len(number) + nested_len(position_len(position));
        self.push_with(|out| {
            put_head(out, |out| {
                begin_item(out, 1, answer_len);
                put_number(out, 1, shard.0.into());
                put_number(out, 2, number);
                put_position(out, field, position);
            })
        });
    }

    /// Adds a `Delivery`.
    #[inline]
    pub fn push_delivery(&mut self, delivery: PlainDelivery) {
        let PlainDelivery { shard, token, position, time, body, writer_tag } = delivery;
        let tag_len = if writer_tag == 0 { 0 } else { 1 + size_of_val(&writer_tag) };
        let body_len = if body.is_empty() { 0 } else { nested_len(body.len()) };
        let message_len = nested_len(position_len(position)) + number_len(time) + body_len;
        self.push_with(|out| {
            put_head(out, |out| {
                begin_item(
                    out,
                    2,
                    number_len(shard.0.into()) + number_len(token.0) + nested_len(message_len) + tag_len,
                );
                put_number(out, 1, shard.0.into());
                put_number(out, 2, token.0);
                begin_nested(out, 3, message_len);
                put_position(out, 1, position);
                put_number(out, 2, time);
                if !body.is_empty() {
                    begin_nested(out, 3, body.len());
                }
            });
            out.extend_from_slice(body);
            if writer_tag != 0 {
                out.push(WRITER_TAG_KEY);
                out.extend_from_slice(&writer_tag.to_le_bytes());
            }
        });
    }
}

#[inline(always)]
pub(crate) fn begin_item(out: &mut impl Sink, field: u8, length: usize) {
    out.number(nested_len(length) as u64);
    begin_nested(out, field, length);
}

#[inline(always)]
pub(crate) fn nested_len(length: usize) -> usize {
    1 + encoded_len_varint(length as u64) + length
}

/// Here and below, `field` is under 16, so that its key is one byte.
#[inline(always)]
pub(crate) fn begin_nested(out: &mut impl Sink, field: u8, length: usize) {
    out.byte(field << 3 | 2);
    out.number(length as u64);
}

#[inline(always)]
pub(crate) fn number_len(number: u64) -> usize {
    if number == 0 { 0 } else { 1 + encoded_len_varint(number) }
}

#[inline(always)]
pub(crate) fn put_number(out: &mut impl Sink, field: u8, number: u64) {
    if number != 0 {
        out.byte(field << 3);
        out.number(number);
    }
}

#[inline(always)]
pub(crate) fn position_len(position: Position) -> usize {
    number_len(position.life) + number_len(position.seq)
}

#[inline(always)]
pub(crate) fn put_position(out: &mut impl Sink, field: u8, position: Position) {
    begin_nested(out, field, position_len(position));
    put_number(out, 1, position.life);
    put_number(out, 2, position.seq);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::wire::{Answer, Delivery, Empty, Event, Message, answer, event};

    /// Numbers of every encoded length, and 0.
    fn number() -> impl Strategy<Value = u64> {
        (any::<u64>(), 0..80_u32).prop_map(|(number, shift)| number.unbounded_shr(shift))
    }

    proptest! {
        #[test]
        fn the_bytes_are_those_of_prost(
            [shard, id, life, seq, time, tag] in [(); 6].map(|()| number()),
            length in prop_oneof![Just(0_usize), 0..200_usize, 16_300..16_400_usize],
        ) {
            let (shard, position, body) = (shard as u32, Position::new(life, seq), vec![7; length]);
            let (mut ours, mut theirs) = (Writer::default(), Writer::default());
            ours.push_success(ShardId(shard), id, Some(position));
            ours.push_success(ShardId(shard), id, None);
            ours.push_delivery(PlainDelivery { shard: ShardId(shard), token: Token(id), position, time, body: &body, writer_tag: tag as u32 });

            let answer = |kind| event::Kind::Answer(Answer { shard, number: id, kind: Some(kind) });
            let message = Message { position: Some(position), time, body: body.into(), headers: Vec::new() };
            let delivery = event::Kind::Delivery(Delivery { shard, token: id, message: Some(message), writer_tag: tag as u32 });
            for kind in [answer(answer::Kind::Sent(position)), answer(answer::Kind::Done(Empty {})), delivery] {
                theirs.push(&Event { kind: Some(kind) });
            }
            prop_assert_eq!(ours.take(), theirs.take());
        }
    }
}
