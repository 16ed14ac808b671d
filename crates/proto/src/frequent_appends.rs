//! Encodes the appends that HTTP makes, to the bytes that prost would give.
//!
//! Prost finds out that a field is empty by `memcmp`, once for each level that it is nested in. With the dangling pointer
//! of an empty `Bytes`, each such call takes some processors longer than all of this does.

use prost::encoding::{encoded_len_varint, message};

use crate::frame::Writer;
use crate::frequent_events::{begin_nested, nested_len, number_len, put_number};
use crate::frequent_in_clients::{bytes_len, put_bytes};
use crate::varint;
use crate::wire::{Append, Call, Form, Producer, Send, call};

const APPEND_KEY: u64 = 24 << 3 | 2;

/// An append with no condition but its form and its producer.
pub struct PlainAppend<'a> {
    mode: u64,
    messages: &'a [Send],
    form: &'a Form,
    producer: Option<&'a Producer>,
    length: usize,
}

impl<'a> PlainAppend<'a> {
    /// `None` for any other kind of call.
    #[inline]
    pub fn of(kind: &'a call::Kind) -> Option<PlainAppend<'a>> {
        let call::Kind::Append(append) = kind else { return None };
        // Every field is named, so that a new one cannot be left out unnoticed.
        let Append {
            mode: mode @ 0..,
            messages,
            form: Some(form),
            order,
            producer,
            expected_last: None,
            expected_unread: None,
            part: 0,
            has_more_parts: false,
            expected_generation: None,
            effects: None,
            expected_life: 0,
            removes,
            not_after: 0,
        } = &**append
        else {
            return None;
        };
        let (mode, producer) = (*mode as u64, producer.as_ref());
        let length = number_len(mode)
            + message::encoded_len_repeated(2, messages)
            + message::encoded_len(3, form)
            + producer.map_or(0, |producer| nested_len(producer_len(producer)));
        (order.is_empty() && removes.is_empty()).then_some(PlainAppend {
            mode,
            messages,
            form,
            producer,
            length,
        })
    }

    /// Puts it as a field of its call.
    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        varint::put(APPEND_KEY, out);
        varint::put(self.length as u64, out);
        put_number(out, 1, self.mode);
        message::encode_repeated(2, self.messages, out);
        message::encode(3, self.form, out);
        if let Some(producer @ Producer { id, epoch, seq }) = self.producer {
            begin_nested(out, 5, producer_len(producer));
            put_bytes(out, 1, id);
            put_number(out, 2, *epoch);
            put_number(out, 3, *seq);
        }
    }
}

fn producer_len(Producer { id, epoch, seq }: &Producer) -> usize {
    bytes_len(id) + number_len(*epoch) + number_len(*seq)
}

impl Writer {
    /// Returns `false`, and adds nothing, unless the call is a plain append.
    pub(crate) fn push_plain_append(&mut self, call: &Call) -> bool {
        let Some(append) = call.kind.as_ref().and_then(PlainAppend::of) else { return false };
        let length =
            encoded_len_varint(APPEND_KEY) + encoded_len_varint(append.length as u64) + append.length;
        self.push_plain_call(call, length, |out| append.encode(out))
    }
}

#[cfg(test)]
mod tests {
    use ::bytes::Bytes;
    use proptest::prelude::*;

    use super::*;
    use crate::frequent_in_clients::tests::{number, text};
    use crate::wire::{Header, Request, request};

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4_096))]

        #[test]
        fn an_append_has_the_bytes_that_prost_gives_it(
            [shard, number, awaited, salt, epoch, seq, abandon_after, previous] in [(); 8].map(|()| number()),
            [topic, channel, group, id, order, on_behalf_of] in [(); 6].map(|()| text()),
            messages in prop::collection::vec((text(), prop::option::of(text())), 0..3),
            (mode, content_type) in (-1..3, "[a-z/]{0,20}"),
            [has_producer, closed] in any::<[bool; 2]>(),
        ) {
            let send = |(body, value): (Bytes, Option<Bytes>)| {
                Send { body, headers: Vec::from_iter(value.map(|value| Header { name: "h".into(), value })) }
            };
            let is_plain = mode >= 0 && order.is_empty();
            let kind = call::Kind::Append(Box::new(Append {
                mode,
                messages: messages.into_iter().map(send).collect(),
                form: Some(Form { content_type, closed, abandon_after, ..Form::default() }),
                order,
                producer: has_producer.then_some(Producer { id, epoch, seq }),
                ..Append::default()
            }));
            prop_assert_eq!(PlainAppend::of(&kind).is_some(), is_plain);
            let ([shard, awaited, salt], kind) = ([shard, awaited, salt].map(|number| number as u32), Some(kind));
            let call = Call { shard, number, awaited, topic, channel, group, salt, previous, on_behalf_of, kind, ..Call::default() };
            let (mut ours, mut theirs) = (Writer::default(), Writer::default());
            ours.push_call(&call);
            theirs.push(&Request { kind: Some(request::Kind::Call(call)) });
            prop_assert_eq!(ours.take(), theirs.take());
        }
    }
}
