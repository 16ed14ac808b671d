//! A client's side of what every message causes: a send is encoded, and its answer and its delivery are decoded, each in
//! one pass. Whatever is unusual in any way is left to prost.

use prost::encoding::bytes;

use crate::frame::{PlainDelivery, Writer};
use crate::frequent_calls::{Fields, LENGTH_DELIMITED};
use crate::frequent_events::{begin_item, begin_nested, nested_len, number_len, put_number};
use crate::wire::{Call, Send, call};
use crate::{Position, ShardId, Token, varint};

const SALT_KEY: u64 = 40 << 3 | 5;
const PREVIOUS_KEY: u64 = 50 << 3;
const ON_BEHALF_OF: u32 = 600;

/// An `Event` that borrows its frame.
#[derive(Clone, Copy, Debug)]
pub enum PlainEvent<'a> {
    /// An `Answer` that says `sent`.
    Sent {
        /// The call's shard.
        shard: ShardId,
        /// The call's number.
        number: u64,
        /// The message's position.
        position: Position,
    },
    /// A `Delivery`.
    Delivery(PlainDelivery<'a>),
}

impl<'a> PlainEvent<'a> {
    /// `None` for any other event, and for one whose fields are not in the order of their numbers.
    #[inline(always)]
    pub(crate) fn decode(event: &'a [u8]) -> Option<PlainEvent<'a>> {
        let is_answer = Fields(event).take_key(1, LENGTH_DELIMITED);
        let mut fields = last_nested(Fields(event), if is_answer { 1 } else { 2 })?;
        let (shard, number) = (ShardId(fields.number(1)? as u32), fields.number(2)?);
        if is_answer {
            return Some(PlainEvent::Sent { shard, number, position: position(last_nested(fields, 3)?)? });
        }
        let mut inner = Fields(fields.take_key(3, LENGTH_DELIMITED).then(|| fields.take_delimited())??);
        let writer_tag = fields.fixed32(4)?;
        let (position, time, body) = (position(Fields(inner.bytes(1)?))?, inner.number(2)?, inner.bytes(3)?);
        let delivery = PlainDelivery { shard, token: Token(number), position, time, body, writer_tag };
        (inner.0.is_empty() && fields.0.is_empty()).then_some(PlainEvent::Delivery(delivery))
    }
}

/// The fields of a nested message, which must be all that is left.
#[inline(always)]
fn last_nested(mut outer: Fields, field: u16) -> Option<Fields> {
    let inner = if outer.take_key(field, LENGTH_DELIMITED) { outer.take_delimited()? } else { return None };
    outer.0.is_empty().then_some(Fields(inner))
}

#[inline(always)]
fn position(mut fields: Fields) -> Option<Position> {
    let position = Position::new(fields.number(1)?, fields.number(2)?);
    fields.0.is_empty().then_some(position)
}

impl Writer {
    /// Adds the `Request` of a send without headers, and returns whether the call was one.
    #[inline]
    pub(crate) fn push_plain_send(&mut self, call: &Call) -> bool {
        let Some(call::Kind::Send(Send { body, headers })) = &call.kind else { return false };
        headers.is_empty()
            && self.push_plain_call(call, nested_len(bytes_len(body)), |out| {
                begin_nested(out, 8, bytes_len(body));
                put_bytes(out, 1, body);
            })
    }

    /// Adds the `Request` of a call whose kind `put_kind` encodes in `kind_len` bytes. Returns `false`, and adds
    /// nothing, if the call has any unusual field.
    #[inline(always)]
    pub(crate) fn push_plain_call(
        &mut self,
        call: &Call,
        kind_len: usize,
        put_kind: impl FnOnce(&mut Vec<u8>),
    ) -> bool {
        // Every field is named, so that a new one cannot be left out unnoticed.
        let &Call {
            shard,
            number,
            awaited,
            ref topic,
            ref channel,
            ref group,
            token: 0,
            salt: salt @ 1..,
            previous,
            elapsed: None,
            untaken: false,
            ref on_behalf_of,
            lease_condition: None,
            generation: None,
            timeout: 0,
            kind: _,
        } = call
        else {
            return false;
        };
        let payer = Some(on_behalf_of).filter(|payer| !payer.is_empty());
        let length = number_len(shard.into())
            + number_len(number)
            + number_len(awaited.into())
            + bytes_len(topic)
            + bytes_len(channel)
            + bytes_len(group)
            + kind_len
            + (2 + size_of_val(&salt))
            + if previous == 0 { 0 } else { 1 + number_len(previous) }
            + payer.map_or(0, |payer| bytes::encoded_len(ON_BEHALF_OF, payer));
        self.push_with(|out| {
            begin_item(out, 1, length);
            out.reserve(length);
            put_number(out, 1, shard.into());
            put_number(out, 2, number);
            put_number(out, 3, awaited.into());
            put_bytes(out, 4, topic);
            put_bytes(out, 5, channel);
            put_bytes(out, 6, group);
            put_kind(out);
            varint::put(SALT_KEY, out);
            out.extend_from_slice(&salt.to_le_bytes());
            if previous != 0 {
                varint::put(PREVIOUS_KEY, out);
                varint::put(previous, out);
            }
            if let Some(payer) = payer {
                bytes::encode(ON_BEHALF_OF, payer, out);
            }
        });
        true
    }
}

#[inline(always)]
pub(crate) fn bytes_len(bytes: &[u8]) -> usize {
    if bytes.is_empty() { 0 } else { nested_len(bytes.len()) }
}

#[inline(always)]
pub(crate) fn put_bytes(out: &mut Vec<u8>, field: u8, bytes: &[u8]) {
    if !bytes.is_empty() {
        begin_nested(out, field, bytes.len());
        out.extend_from_slice(bytes);
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use ::bytes::Bytes;
    use proptest::prelude::*;
    use prost::Message as _;

    use super::*;
    use crate::wire::{Answer, Delivery, Event, Message, Request, answer, event, request};

    /// Numbers of every encoded length, and 0.
    pub fn number() -> impl Strategy<Value = u64> {
        (any::<u64>(), 0..80_u32).prop_map(|(number, shift)| number.unbounded_shr(shift))
    }

    pub fn text() -> impl Strategy<Value = Bytes> {
        prop_oneof![Just(Vec::new()), prop::collection::vec(any::<u8>(), 0..200)].prop_map(Bytes::from)
    }

    fn to_wire(event: PlainEvent) -> Event {
        let kind = match event {
            PlainEvent::Sent { shard, number, position } => event::Kind::Answer(Answer {
                shard: shard.0,
                number,
                kind: Some(answer::Kind::Sent(position)),
            }),
            PlainEvent::Delivery(PlainDelivery { shard, token, position, time, body, writer_tag }) => {
                let message = Message {
                    position: Some(position),
                    time,
                    body: body.to_vec().into(),
                    headers: Vec::new(),
                };
                event::Kind::Delivery(Delivery {
                    shard: shard.0,
                    token: token.0,
                    message: Some(message),
                    writer_tag,
                })
            }
        };
        Event { kind: Some(kind) }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4_096))]

        #[test]
        fn a_send_has_the_bytes_that_prost_gives_it(
            [shard, number, awaited, salt, previous] in [(); 5].map(|()| number()),
            [topic, channel, group, body, on_behalf_of] in [(); 5].map(|()| text()),
        ) {
            let [shard, awaited, salt] = [shard, awaited, salt].map(|number| number as u32);
            let kind = Some(call::Kind::Send(Send { body, headers: Vec::new() }));
            let call = Call { shard, number, awaited, topic, channel, group, salt, previous, on_behalf_of, kind, ..Call::default() };
            let (mut ours, mut theirs) = (Writer::default(), Writer::default());
            ours.push_call(&call);
            theirs.push(&Request { kind: Some(request::Kind::Call(call)) });
            prop_assert_eq!(ours.take(), theirs.take());
        }

        #[test]
        fn an_event_is_decoded_as_by_prost_or_not_at_all_however_its_bytes_are_changed(
            [shard, number, life, seq, time, tag] in [(); 6].map(|()| number()),
            body in text(),
            is_answer: bool,
            changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 0..3),
        ) {
            let (shard, position) = (ShardId(shard as u32), Position::new(life, seq));
            let mut bytes = to_wire(match is_answer {
                true => PlainEvent::Sent { shard, number, position },
                false => PlainEvent::Delivery(PlainDelivery { shard, token: Token(number), position, time, body: &body, writer_tag: tag as u32 }),
            }).encode_to_vec();
            prop_assert!(PlainEvent::decode(&bytes).is_some());

            changes.into_iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = byte);
            if let Some(plain) = PlainEvent::decode(&bytes) {
                let mut theirs = Event::decode(&bytes[..]).unwrap();
                if let Some(event::Kind::Delivery(Delivery { message: Some(message), .. })) = &mut theirs.kind {
                    message.position.get_or_insert_default();
                }
                prop_assert_eq!(to_wire(plain), theirs);
            }
        }
    }
}
