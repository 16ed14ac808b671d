//! The two calls that every message causes, decoded in one pass. prost would take a reference to the frame for each level
//! of nesting, and move a struct of hundreds of bytes as often. Whatever is unusual in any way is left to prost.

use bytes::Bytes;

use crate::wire::{Call, Send, call};
use crate::{Position, ShardId, varint};

/// A `Request` that is a commit, or a send without headers.
#[derive(Clone, Copy, Debug)]
pub struct PlainCall<'a> {
    shard: u32,
    number: u64,
    awaited: u32,
    topic: &'a [u8],
    channel: &'a [u8],
    group: &'a [u8],
    token: u64,
    kind: Kind<'a>,
    salt: u32,
    previous: u64,
}

/// A [`PlainCall`] that is a send, and has no field that a send does not need.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "they are the fields of `Call` and `Send`")]
pub struct PlainSend<'a> {
    pub number: u64,
    pub awaited: u32,
    pub topic: &'a [u8],
    pub channel: &'a [u8],
    pub salt: u32,
    pub previous: u64,
    pub body: &'a [u8],
}

#[derive(Clone, Copy, Debug)]
enum Kind<'a> {
    Send(&'a [u8]),
    Commit(Position),
}

impl<'a> PlainCall<'a> {
    /// `None` for any other request, and for one whose fields are not in the order of their numbers.
    #[inline(always)]
    pub fn decode(request: &'a [u8]) -> Option<PlainCall<'a>> {
        let mut request = Fields(request);
        let mut fields = Fields(request.bytes(1)?);
        let call = PlainCall {
            shard: fields.number(1)? as u32,
            number: fields.number(2)?,
            awaited: fields.number(3)? as u32,
            topic: fields.bytes(4)?,
            channel: fields.bytes(5)?,
            group: fields.bytes(6)?,
            token: fields.number(7)?,
            kind: Kind::decode(&mut fields)?,
            salt: fields.fixed32(40)?,
            previous: fields.number(50)?,
        };
        (request.0.is_empty() && fields.0.is_empty()).then_some(call)
    }

    /// The shard that it is for.
    #[inline]
    pub fn shard(&self) -> ShardId {
        ShardId(self.shard)
    }

    /// The names of its topic and its channel.
    #[inline]
    pub fn channel(&self) -> (&'a [u8], &'a [u8]) {
        (self.topic, self.channel)
    }

    /// Its fields, if it is such a send.
    #[inline(always)]
    pub fn send(&self) -> Option<PlainSend<'a>> {
        let PlainCall { shard: _, number, awaited, topic, channel, group, token, kind, salt, previous } =
            *self;
        let (Kind::Send(body), [], 0) = (kind, group, token) else { return None };
        Some(PlainSend { number, awaited, topic, channel, salt, previous, body })
    }

    /// The call shares `owner`, which must be what it was decoded from.
    #[inline(always)]
    pub fn to_wire(self, owner: &Bytes) -> Call {
        let PlainCall { shard, number, awaited, topic, channel, group, token, kind, salt, previous } = self;
        let kind = Some(match kind {
            Kind::Send(body) => call::Kind::Send(Send { body: owner.slice_ref(body), headers: Vec::new() }),
            Kind::Commit(position) => call::Kind::Commit(position),
        });
        let (topic, channel, group) =
            (owner.slice_ref(topic), owner.slice_ref(channel), owner.slice_ref(group));
        Call { shard, number, awaited, topic, channel, group, token, kind, salt, previous, ..Call::default() }
    }
}

impl<'a> Kind<'a> {
    #[inline(always)]
    fn decode(call: &mut Fields<'a>) -> Option<Kind<'a>> {
        let is_send = call.take_key(8, LENGTH_DELIMITED);
        if !is_send && !call.take_key(9, LENGTH_DELIMITED) {
            return None;
        }
        let mut fields = Fields(call.take_delimited()?);
        let kind = match is_send {
            true => Kind::Send(fields.bytes(1)?),
            false => Kind::Commit(Position::new(fields.number(1)?, fields.number(2)?)),
        };
        fields.0.is_empty().then_some(kind)
    }
}

const VARINT: u16 = 0;
pub(crate) const LENGTH_DELIMITED: u16 = 2;
const FIXED32: u16 = 5;

/// What is left of a message. A field that does not come next has its default, and `None` means malformed.
pub(crate) struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    #[inline(always)]
    pub fn take_key(&mut self, field: u16, wire_type: u16) -> bool {
        let rest = match field << 3 | wire_type {
            key @ ..0x80 => self.0.strip_prefix(&[key as u8]),
            key => self.0.strip_prefix(&[key as u8 | 0x80, (key >> 7) as u8]),
        };
        self.0 = rest.unwrap_or(self.0);
        rest.is_some()
    }

    #[inline(always)]
    pub fn take_delimited(&mut self) -> Option<&'a [u8]> {
        let length = usize::try_from(varint::take(&mut self.0)?).ok()?;
        self.0.split_off(..length)
    }

    #[inline(always)]
    pub fn number(&mut self, field: u16) -> Option<u64> {
        if self.take_key(field, VARINT) { varint::take(&mut self.0) } else { Some(0) }
    }

    #[inline(always)]
    pub fn bytes(&mut self, field: u16) -> Option<&'a [u8]> {
        if self.take_key(field, LENGTH_DELIMITED) { self.take_delimited() } else { Some(&[]) }
    }

    #[inline(always)]
    pub fn fixed32(&mut self, field: u16) -> Option<u32> {
        if !self.take_key(field, FIXED32) {
            return Some(0);
        }
        Some(u32::from_le_bytes(self.0.split_off(..4)?.try_into().ok()?))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use prost::Message;

    use super::*;
    use crate::wire::{Request, request};

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4_096))]

        #[test]
        fn a_call_is_decoded_as_by_prost_or_not_at_all_however_its_bytes_are_changed(
            numbers in [(); 8].map(|()| (any::<u64>(), 0..90_u32)),
            texts in [(); 4].map(|()| prop_oneof![Just(Vec::new()), any::<Vec<u8>>()]),
            is_send: bool,
            changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 0..3),
        ) {
            let [shard, number, awaited, token, salt, previous, life, seq] = numbers.map(|(bits, shift)| bits.unbounded_shr(shift));
            let [shard, awaited, salt] = [shard, awaited, salt].map(|number| number as u32);
            let [topic, channel, group, body] = texts.map(Bytes::from);
            let kind = Some(match is_send {
                true => call::Kind::Send(Send { body, headers: Vec::new() }),
                false => call::Kind::Commit(Position::new(life, seq)),
            });
            let call = Call { shard, number, awaited, topic, channel, group, token, salt, previous, kind, ..Call::default() };
            let request = |call| Request { kind: Some(request::Kind::Call(call)) };
            let mut bytes = request(call).encode_to_vec();
            prop_assert!(PlainCall::decode(&bytes).is_some());

            changes.into_iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = byte);
            let bytes = Bytes::from(bytes);
            if let Some(plain) = PlainCall::decode(&bytes) {
                prop_assert_eq!(Ok(request(plain.to_wire(&bytes))), Request::decode(bytes.clone()));
            }
        }
    }
}
