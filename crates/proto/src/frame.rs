//! Framing: a preamble, then frames of a 4-byte big-endian length and a list of items.
//!
//! Every kind of frame is a message whose only field is `repeated X = 1`, so items are written and
//! read one at a time. A frame of a million empty items never becomes a million structs at once.

use std::marker::PhantomData;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use prost::Message;
use prost::encoding::encode_varint;

pub use crate::frequent_appends::PlainAppend;
pub use crate::frequent_calls::{PlainCall, PlainSend};
pub use crate::frequent_events::PlainDelivery;
pub use crate::frequent_in_clients::PlainEvent;
use crate::limits::MAX_FRAME_BYTES;
use crate::versions::{CLIENT_PROTOCOL, Misfit, NODE_PROTOCOL, Versions};
use crate::wire::{Call, Event, Request, request};
use crate::{Code, Error, varint};

/// The length of what a caller sends first.
pub const PREAMBLE_BYTES: usize = 8;

const MAGIC: &[u8; 6] = b"RUNNEL";
pub(crate) const LENGTH_BYTES: usize = 4;
/// Field 1, length-delimited.
pub(crate) const ITEM_TAG: u8 = 0x0a;
/// A frame takes no further items past this size, which leaves room for the largest item.
const FULL_FRAME_BYTES: usize = 256 << 10;

/// A frame starts with this much room, which spares most of them growing.
const USUAL_FRAME_BYTES: usize = 2 << 10;

/// Who opened a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Caller {
    /// A client.
    Client = b'C',
    /// Another node.
    Node = b'N',
}

impl Caller {
    /// The first bytes that such a caller sends. The last is the oldest version that it speaks.
    pub fn preamble(self) -> [u8; PREAMBLE_BYTES] {
        let versions = if self == Caller::Client { CLIENT_PROTOCOL } else { NODE_PROTOCOL };
        let mut bytes = [0; PREAMBLE_BYTES];
        bytes[..6].copy_from_slice(MAGIC);
        bytes[6..].copy_from_slice(&[self as u8, versions.oldest as u8]);
        bytes
    }

    /// Reads a connection's first bytes. A node of any version passes, for its greeting has its range.
    pub fn from_preamble(bytes: &[u8; PREAMBLE_BYTES]) -> Result<Caller, Error> {
        let caller = [Caller::Client, Caller::Node]
            .into_iter()
            .find(|caller| caller.preamble()[..7] == bytes[..7])
            .ok_or_else(|| Error::new(Code::BadFrame, "this port speaks Runnel's protocol"))?;
        let theirs = Versions::only(bytes[7].into());
        let remedy = match CLIENT_PROTOCOL.agree(theirs) {
            Err(Misfit::TooOld) if caller == Caller::Client => "upgrade the client",
            Err(Misfit::TooNew) if caller == Caller::Client => "upgrade the nodes, or use an earlier client",
            _ => return Ok(caller),
        };
        let message = format!(
            "the client speaks protocol version {theirs}, and the node speaks {CLIENT_PROTOCOL}: {remedy}"
        );
        Err(Error::new(Code::WrongVersion, message))
    }
}

/// Gathers items into frames.
#[derive(Debug, Default)]
pub struct Writer {
    bytes: Vec<u8>,
    /// Where the last frame starts.
    open: usize,
}

impl Writer {
    /// Gathers frames in `buffer`, in place of what that holds.
    #[inline]
    pub fn with_buffer(mut buffer: Vec<u8>) -> Writer {
        buffer.clear();
        Writer { bytes: buffer, open: 0 }
    }

    /// Adds an item.
    pub fn push(&mut self, item: &impl Message) {
        self.push_with(|bytes| item.encode_length_delimited(bytes).expect("a vector grows as needed"));
    }

    /// Adds the `Request` that has this call, which spares cloning the call into one.
    pub fn push_call(&mut self, call: &Call) {
        if self.push_plain_send(call) || self.push_plain_append(call) {
            return;
        }
        let length = call.encoded_len();
        self.push_with(|bytes| {
            encode_varint((1 + prost::length_delimiter_len(length) + length) as u64, bytes);
            // A call is field 1 of its request, as an item is of its frame.
            bytes.put_u8(ITEM_TAG);
            encode_varint(length as u64, bytes);
            call.encode_raw(bytes);
        });
    }

    /// `encode` appends an item's length and its bytes.
    #[inline]
    pub(crate) fn push_with(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        if self.bytes.is_empty() || self.bytes.len() - self.open >= FULL_FRAME_BYTES {
            self.open = self.bytes.len();
            self.bytes.reserve(USUAL_FRAME_BYTES);
            self.bytes.put_u32(0);
        }
        self.bytes.put_u8(ITEM_TAG);
        encode(&mut self.bytes);
        let length = (self.bytes.len() - self.open - LENGTH_BYTES) as u32;
        self.bytes[self.open..][..LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
    }

    /// What has been gathered so far.
    #[inline]
    pub fn gathered(&self) -> &[u8] {
        &self.bytes
    }

    /// The bytes gathered so far.
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Whether there is nothing to take.
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Takes the whole frames gathered so far.
    pub fn take(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.bytes)
    }
}

/// Follows where frames end in bytes that are passed on without being kept.
#[derive(Debug, Default)]
pub struct Boundaries {
    /// What has come of the next frame's length.
    length: Vec<u8>,
    /// How many bytes of the present frame have yet to come.
    missing: usize,
}

impl Boundaries {
    /// Takes the next bytes of the connection.
    pub fn pass(&mut self, mut bytes: &[u8]) {
        loop {
            let skipped = self.missing.min(bytes.len());
            self.missing -= skipped;
            let Some((&byte, rest)) = bytes[skipped..].split_first() else { return };
            self.length.push(byte);
            if self.length.len() == LENGTH_BYTES {
                self.missing = self.length.as_slice().get_u32() as usize;
                self.length.clear();
            }
            bytes = rest;
        }
    }

    /// Whether the bytes so far are whole frames.
    pub fn is_between_frames(&self) -> bool {
        self.missing == 0 && self.length.is_empty()
    }
}

/// Splits the first frame off `received`, if all of it is there. An enormous length is refused at
/// once, and nothing is set aside for bytes that have not arrived.
pub fn split(received: &mut BytesMut) -> Result<Option<Bytes>, Error> {
    split_within(received, MAX_FRAME_BYTES)
}

/// Like [`split`], with a lower limit.
pub fn split_within(received: &mut BytesMut, most: usize) -> Result<Option<Bytes>, Error> {
    let Some(length) = complete_length(received, most)? else { return Ok(None) };
    received.advance(LENGTH_BYTES);
    Ok(Some(received.split_to(length).freeze()))
}

/// Whether [`split`] would return a frame.
pub fn is_complete(received: &[u8]) -> Result<bool, Error> {
    Ok(complete_length(received, MAX_FRAME_BYTES)?.is_some())
}

/// The length that the first frame claims, once its first four bytes are there.
#[inline]
pub fn claimed_length(received: &[u8]) -> Option<usize> {
    received.first_chunk::<LENGTH_BYTES>().map(|length| u32::from_be_bytes(*length) as usize)
}

/// The length of the first frame, if all of it is there.
fn complete_length(received: &[u8], most: usize) -> Result<Option<usize>, Error> {
    let Some(length) = claimed_length(received) else { return Ok(None) };
    if length > most {
        let message = format!("a frame may have {most} bytes, and this one claims {length}");
        return Err(Error::new(Code::BadFrame, message));
    }
    Ok((received.len() >= LENGTH_BYTES + length).then_some(length))
}

/// The items of one frame. They share its memory, so copy what is kept for long.
pub fn items<T: Message + Default>(frame: Bytes) -> Items<T> {
    Items { rest: frame, item: PhantomData }
}

/// The items of one frame. Each string of bytes in them has an allocation of its own, so it can be kept for long.
pub fn copied_items<T: Message + Default>(frame: &[u8]) -> Items<T, &[u8]> {
    Items { rest: frame, item: PhantomData }
}

/// Takes all whole frames off `received`, and gives them to `take`. Its memory can then be used again.
pub fn take_all(
    received: &mut BytesMut,
    mut take: impl FnMut(&[u8]) -> Result<(), Error>,
) -> Result<(), Error> {
    while let Some(length) = complete_length(received, MAX_FRAME_BYTES)? {
        let result = take(&received[LENGTH_BYTES..][..length]);
        match LENGTH_BYTES + length {
            end if end == received.len() => received.clear(),
            end => received.advance(end),
        }
        result?;
    }
    Ok(())
}

/// See [`items`]. Ends after the first error.
#[derive(Debug)]
pub struct Items<T, B = Bytes> {
    rest: B,
    item: PhantomData<T>,
}

impl<T> Items<T> {
    /// How many bytes have yet to be decoded.
    pub fn bytes_left(&self) -> usize {
        self.rest.len()
    }

    /// The next item as it is encoded, unless there is none or it is malformed.
    pub fn peek(&self) -> Option<&[u8]> {
        self.split_next().map(|(item, _)| item)
    }

    #[inline]
    fn split_next(&self) -> Option<(&[u8], &[u8])> {
        split_item(&self.rest)
    }

    /// Passes on the next item without decoding it.
    pub fn pass_encoded(&mut self, take: impl FnOnce(&[u8])) -> Result<(), Error> {
        let Some((item, rest)) = self.split_next() else {
            self.rest.clear();
            return Err(Error::new(
                Code::BadFrame,
                "the frame is malformed: an item has a wrong tag or length",
            ));
        };
        take(item);
        self.rest.advance(self.rest.len() - rest.len());
        Ok(())
    }
}

#[inline(always)]
fn split_item(items: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut rest = items.strip_prefix(&[ITEM_TAG])?;
    let length = usize::try_from(varint::take(&mut rest)?).ok()?;
    rest.split_at_checked(length)
}

/// The sends and commits at the front of a frame. Each is taken from the frame as it is given.
pub struct PlainCalls<'a> {
    /// What they are decoded from.
    pub owner: &'a Bytes,
    rest: &'a [u8],
}

impl PlainCalls<'_> {
    /// How many bytes have been taken.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.owner.len() - self.rest.len()
    }
}

impl<'a> Iterator for PlainCalls<'a> {
    type Item = PlainCall<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<PlainCall<'a>> {
        let (item, rest) = split_item(self.rest)?;
        PlainCall::decode(item).inspect(|_| self.rest = rest)
    }
}

impl Items<Request> {
    /// Lets `take` have some of the requests up to the first that is not plain. Says whether it has taken any.
    #[inline]
    pub fn pass_plain_calls(&mut self, take: impl FnOnce(&mut PlainCalls)) -> bool {
        let mut calls = PlainCalls { owner: &self.rest, rest: &self.rest };
        take(&mut calls);
        let bytes = calls.bytes();
        self.rest.advance(bytes);
        bytes != 0
    }

    /// As `next`, but faster for sends and commits.
    #[inline]
    pub fn next_request(&mut self) -> Option<Result<Request, Error>> {
        let plain = self.split_next().and_then(|(item, rest)| Some((PlainCall::decode(item)?, rest.len())));
        let Some((call, left)) = plain else { return self.next() };
        let request = Request { kind: Some(request::Kind::Call(call.to_wire(&self.rest))) };
        self.rest.advance(self.rest.len() - left);
        Some(Ok(request))
    }
}

impl Items<Event> {
    /// Passes on the events up to the first that is not plain, which is left for `next`.
    #[inline]
    pub fn pass_plain(&mut self, mut take: impl FnMut(PlainEvent)) {
        while let Some((item, rest)) = self.split_next()
            && let Some(event) = PlainEvent::decode(item)
        {
            take(event);
            self.rest.advance(self.rest.len() - rest.len());
        }
    }
}

impl<T: Message + Default, B: Buf> Iterator for Items<T, B> {
    type Item = Result<T, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        let item = match self.rest.try_get_u8().ok()? {
            ITEM_TAG => T::decode_length_delimited(&mut self.rest).map_err(|error| error.to_string()),
            tag => Err(format!("unexpected tag {tag}")),
        };
        Some(item.map_err(|cause| {
            self.rest.advance(self.rest.remaining());
            Error::new(Code::BadFrame, format!("the frame is malformed: {cause}"))
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{ClientFrame, Send, call};
    use proptest::prelude::*;

    fn send(bytes: usize) -> Request {
        let kind = call::Kind::Send(Send { body: vec![7; bytes].into(), headers: vec![] });
        Request { kind: Some(request::Kind::Call(Call { kind: Some(kind), ..Call::default() })) }
    }

    proptest! {
        #[test]
        fn boundaries_are_found_however_the_bytes_are_cut(
            sizes in prop::collection::vec(0..300usize, 1..8),
            piece in 1..400usize,
        ) {
            let (mut bytes, mut ends) = (Vec::new(), Vec::new());
            for size in sizes {
                bytes.put_u32(size as u32);
                bytes.put_bytes(7, size);
                ends.push(bytes.len());
            }
            let (mut boundaries, mut passed) = (Boundaries::default(), 0);
            for piece in bytes.chunks(piece) {
                boundaries.pass(piece);
                passed += piece.len();
                prop_assert_eq!(boundaries.is_between_frames(), ends.contains(&passed));
            }
        }

        #[test]
        fn frames_round_trip_and_are_plain_protobuf(sizes in prop::collection::vec(0..200_000usize, 1..8)) {
            let sent: Vec<Request> = sizes.into_iter().map(send).collect();
            let mut writer = Writer::default();
            sent.iter().for_each(|request| writer.push(request));
            let mut received = BytesMut::from(&writer.take()[..]);
            let (mut one_by_one, mut whole) = (vec![], vec![]);
            while let Some(frame) = split(&mut received).unwrap() {
                whole.extend(ClientFrame::decode(frame.clone()).unwrap().requests);
                one_by_one.extend(items::<Request>(frame).map(Result::unwrap));
            }
            prop_assert!(one_by_one == sent && whole == sent);
        }
    }

    #[test]
    fn a_borrowed_call_is_written_as_its_request_is() {
        let (mut owned, mut borrowed) = (Writer::default(), Writer::default());
        for request in (0..300).chain([20_000]).map(send) {
            let Some(request::Kind::Call(call)) = &request.kind else { panic!("it is a call") };
            owned.push(&request);
            borrowed.push_call(call);
        }
        assert_eq!(owned.take(), borrowed.take());
    }

    #[test]
    fn an_enormous_frame_is_refused_by_its_length_alone() {
        assert_eq!(split(&mut BytesMut::from(&[0xff; 4][..])).unwrap_err().code(), Code::BadFrame);
    }

    #[test]
    fn preambles_tell_callers_and_versions_apart() {
        assert_eq!(Caller::from_preamble(b"RUNNELC\x02"), Ok(Caller::Client));
        assert_eq!(Caller::from_preamble(b"RUNNELC\x03").unwrap_err().code(), Code::WrongVersion);
        assert_eq!(Caller::from_preamble(b"RUNNELN\x09"), Ok(Caller::Node));
        assert_eq!(Caller::from_preamble(b"GET / HT").unwrap_err().code(), Code::BadFrame);
    }
}
