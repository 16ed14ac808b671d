//! The batches in which input crosses from the worker that has read it to the worker that has its shard.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use runnel_cluster::peer::Kind;
use runnel_model::ids::ConnectionId;
use runnel_model::storage::Done;
use runnel_proto::frame::PlainCall;
use runnel_proto::{NodeId, ShardId};

/// The first byte of an encoded `Request` that is a call, and of one that is a credit.
const CALL_TAG: u8 = 0x0a;
const CREDIT_TAG: u8 = 0x12;
/// The number of the field `shard` in both.
const SHARD_FIELD: u32 = 1;

/// A batch of requests starts with room for so many of the usual size, which spares most of them growing.
const USUAL_REQUESTS: usize = 64;
const USUAL_REQUEST_BYTES: usize = 192;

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
        self.requests.gathered.len() + self.requests.items.len() * size_of::<Item>()
    }
}

/// Encoded requests, in the order of their arrival. They are copied into one buffer, because slices of their frames
/// would make two threads count references to one frame for each message.
#[derive(Default)]
pub(super) struct Requests {
    gathered: Vec<u8>,
    /// What has been gathered, once the first is taken out.
    encoded: Bytes,
    items: VecDeque<Item>,
}

struct Item {
    from: ConnectionId,
    bytes: Range<usize>,
}

impl Requests {
    #[inline]
    pub fn push(&mut self, from: ConnectionId, request: &[u8]) {
        assert!(self.encoded.is_empty(), "mail takes no more once it has been opened");
        let start = self.gathered.len();
        if start == 0 {
            self.gathered.reserve(USUAL_REQUESTS * USUAL_REQUEST_BYTES);
            self.items.reserve(USUAL_REQUESTS);
        }
        self.gathered.extend_from_slice(request);
        self.items.push_back(Item { from, bytes: start..self.gathered.len() });
    }

    /// The bytes of all of them.
    pub fn open(&mut self) -> Bytes {
        if !self.gathered.is_empty() {
            self.encoded = std::mem::take(&mut self.gathered).into();
        }
        self.encoded.clone()
    }

    /// What [`Requests::pop`] would give.
    #[inline]
    pub fn peek(&self) -> Option<(ConnectionId, Range<usize>)> {
        self.items.front().map(|item| (item.from, item.bytes.clone()))
    }

    /// Takes out the oldest, and says where it lies in [`Requests::open`].
    #[inline]
    pub fn pop(&mut self) -> Option<(ConnectionId, Range<usize>)> {
        self.items.pop_front().map(|item| (item.from, item.bytes))
    }

    /// Takes out those of one connection.
    pub fn take_from(&mut self, id: ConnectionId) -> Vec<Bytes> {
        let all = self.open();
        let taken =
            self.items.iter().filter(|item| item.from == id).map(|item| all.slice(item.bytes.clone()));
        let taken = Vec::from_iter(taken);
        self.items.retain(|item| item.from != id);
        taken
    }
}

/// The shard of an encoded call or credit. For any other request, and for an unusual encoding, it gives `None`.
#[inline]
pub(super) fn peek_shard(request: &[u8]) -> Option<ShardId> {
    if let Some(call) = PlainCall::decode(request) {
        return Some(call.shard());
    }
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
