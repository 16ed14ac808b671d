//! The batches in which input crosses from the worker that has read it to the worker that has its shard.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use runnel_cluster::peer::Kind;
use runnel_model::ids::ConnectionId;
use runnel_model::storage::Done;
use runnel_proto::{NodeId, ShardId};

/// The first byte of an encoded `Request` that is a call, and of one that is a credit.
const CALL_TAG: u8 = 0x0a;
const CREDIT_TAG: u8 = 0x12;
/// The number of the field `shard` in both.
const SHARD_FIELD: u32 = 1;

/// All that one worker has gathered for another. Mail between two workers must arrive once, and in order.
#[derive(Default)]
pub struct Mail {
    pub(super) requests: Requests,
    pub(super) from_peers: Vec<(NodeId, Kind)>,
    pub(super) results: Vec<Done>,
    /// The connections that may have room for output again.
    pub(super) drained: Vec<ConnectionId>,
}

impl Mail {
    /// The memory of its requests. Raft and the disk limit the rest themselves.
    pub fn bytes(&self) -> usize {
        self.requests.encoded.len() + self.requests.items.len() * size_of::<Item>()
    }
}

/// Encoded requests, in the order of their arrival. They are copied into one buffer, because slices of their frames
/// would make two threads count references to one frame for each message.
#[derive(Default)]
pub(super) struct Requests {
    encoded: BytesMut,
    items: VecDeque<Item>,
}

struct Item {
    /// `None` once the request has been taken out of its turn.
    from: Option<ConnectionId>,
    length: usize,
}

impl Requests {
    #[inline]
    pub fn push(&mut self, from: ConnectionId, request: &[u8]) {
        self.encoded.extend_from_slice(request);
        self.items.push_back(Item { from: Some(from), length: request.len() });
    }

    /// Takes out the oldest.
    #[inline]
    pub fn pop(&mut self) -> Option<(ConnectionId, Bytes)> {
        loop {
            match self.items.pop_front()? {
                Item { from: Some(from), length } => {
                    return Some((from, self.encoded.split_to(length).freeze()));
                }
                Item { from: None, length } => self.encoded.advance(length),
            }
        }
    }

    /// Takes out those of one connection.
    pub fn take_from(&mut self, id: ConnectionId) -> Vec<Bytes> {
        let (mut taken, mut rest) = (Vec::new(), &self.encoded[..]);
        for Item { from, length } in &mut self.items {
            if from.take_if(|from| *from == id).is_some() {
                taken.push(Bytes::copy_from_slice(&rest[..*length]));
            }
            rest.advance(*length);
        }
        taken
    }
}

/// The shard of an encoded call or credit. For any other request, and for an unusual encoding, it gives `None`.
#[inline]
pub(super) fn peek_shard(request: &[u8]) -> Option<ShardId> {
    let (&(CALL_TAG | CREDIT_TAG), mut fields) = request.split_first()? else { return None };
    if decode_varint(&mut fields).ok()? != fields.len() as u64 {
        return None;
    }
    // Protobuf allows fields in any order, and more than once. The last one counts.
    let mut shard = 0;
    while !fields.is_empty() {
        match decode_key(&mut fields).ok()? {
            (SHARD_FIELD, WireType::Varint) => shard = decode_varint(&mut fields).ok()? as u32,
            (field, wire_type) => skip_field(wire_type, field, &mut fields, DecodeContext::default()).ok()?,
        }
    }
    Some(ShardId(shard))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use prost::Message;
    use runnel_proto::wire::{Call, Credit, Request, Send, call, request};

    use super::*;
    use crate::worker::shard_of_request;

    proptest! {
        #[test]
        fn a_peek_finds_the_shard_that_decoding_finds_however_the_bytes_are_changed(
            shard in 0..5_000u32,
            is_call: bool,
            changes in prop::collection::vec((any::<prop::sample::Index>(), 0..40u8), 0..3),
        ) {
            let send = call::Kind::Send(Send { body: vec![8; 20].into(), ..Send::default() });
            let kind = match is_call {
                true => request::Kind::Call(Call { shard, number: 7, kind: Some(send), ..Call::default() }),
                false => request::Kind::Credit(Credit { shard, token: 8, ..Credit::default() }),
            };
            let mut bytes = Request { kind: Some(kind) }.encode_to_vec();
            prop_assert_eq!(peek_shard(&bytes), Some(ShardId(shard)));
            changes.into_iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = byte);
            if let (Some(peeked), Ok(request)) = (peek_shard(&bytes), Request::decode(&bytes[..])) {
                prop_assert_eq!(Some(peeked), shard_of_request(&request));
            }
        }
    }
}
