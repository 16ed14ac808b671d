//! The records between a client and a node. Whatever is unusual in any way stays as it is.

use bytes::Bytes;

use super::{
    MAX_SLOTS, Packer, Packing, Protocol, Record, UNKNOWN_WRITER, Unpacker, put_string, take_string,
};
use crate::frame::ITEM_TAG;
use crate::frequent_calls::{Fields, LENGTH_DELIMITED};
use crate::frequent_events::{
    WRITER_TAG_KEY, begin_item, begin_nested, nested_len, number_len, position_len, put_number, put_position,
};
use crate::{Error, Position, varint};

/// A node postpones a frame whole, so this bounds what a few bytes from a client can make it hold.
const MAX_UNPACKED_BYTES: usize = 32 << 10;

/// The first byte of a key.
const SEND: u8 = 0;
const OTHER_CALL: u8 = 1;
const SENT: u8 = 2;
const DELIVERY: u8 = 3;
const DELIVERY_WITH_HEADERS: u8 = 4;
const FOLLOWED: u8 = 5;
const DONE: u8 = 6;
const APPENDED: u8 = 7;
const FOLLOWED_MESSAGE: u8 = 8;

const SALT_KEY: [u8; 2] = [0xc5, 0x02];
const PREVIOUS_KEY: [u8; 2] = [0x90, 0x03];
const ELAPSED_KEY: [u8; 2] = [0xe0, 0x03];
const PAGE_WRITER_TAG_KEY: [u8; 2] = [0xfd, 0x7f];

/// A client's end of one connection, on which it has set `Hello.unpacks`.
#[derive(Debug)]
pub struct Client {
    packer: Packer<Requests>,
    unpacker: Unpacker<Events>,
}

impl Default for Client {
    fn default() -> Client {
        Client { packer: Packer::default(), unpacker: Unpacker::new(MAX_SLOTS) }
    }
}

impl Client {
    /// The bytes to write for some whole frames. They stay plain unless the node's last grant has slots.
    #[inline]
    pub fn pack(&mut self, frames: Vec<u8>) -> Vec<u8> {
        self.packer.allow(self.unpacker.granted());
        if self.unpacker.granted() == 0 || frames.is_empty() { frames } else { self.packer.pack(&frames) }
    }

    /// See [`Unpacker::unpack`].
    #[inline]
    pub fn unpack(&mut self, frame: Bytes) -> Result<Bytes, Error> {
        self.unpacker.unpack(frame)
    }
}

/// From a client: sends, commits and appends.
#[derive(Debug)]
pub struct Requests;

/// From a node: their answers, deliveries, and the pages of follows.
#[derive(Debug)]
pub struct Events;

impl Protocol for Requests {
    const MAX_UNPACKED_BYTES: usize = MAX_UNPACKED_BYTES;
    const HAS_CHECKSUM: bool = false;

    #[inline]
    fn pack<'a>(item: &'a [u8], key: &mut Vec<u8>, out: &mut Packing<'a, Self>) {
        match read_call(item, key) {
            Some(record) => out.record(record, item),
            None => out.literal(item),
        }
    }

    #[inline]
    fn write(Record { mut key, numbers, hashes: [salt, _], body }: Record, out: &mut Vec<u8>) -> Option<()> {
        let [number, awaited, distance, elapsed] = numbers;
        let (shape, shard) = (*key.split_off_first()?, varint::take(&mut key)?);
        let (names, tail) = (take_string(&mut key)?, key);
        let payload = match shape {
            SEND => nested_len(body.len()),
            OTHER_CALL => body.len(),
            _ => return None,
        };
        let previous = (distance != 0).then(|| number.wrapping_sub(distance));
        let optional = [(PREVIOUS_KEY, previous), (ELAPSED_KEY, elapsed.checked_sub(1))];
        let optional_len =
            |(_, value): &(_, Option<u64>)| value.map_or(0, |it| 2 + prost::encoding::encoded_len_varint(it));
        let length = [shard, number, awaited].map(number_len).iter().sum::<usize>()
            + names.len()
            + (nested_len(payload) - 1)
            + if salt == 0 { 0 } else { SALT_KEY.len() + size_of_val(&salt) }
            + optional.iter().map(optional_len).sum::<usize>()
            + tail.len();
        out.push(ITEM_TAG);
        begin_item(out, 1, length);
        put_number(out, 1, shard);
        put_number(out, 2, number);
        put_number(out, 3, awaited);
        out.extend_from_slice(names);
        varint::put(payload as u64, out);
        if shape == SEND {
            begin_nested(out, 1, body.len());
        }
        out.extend_from_slice(body);
        if salt != 0 {
            out.extend_from_slice(&SALT_KEY);
            out.extend_from_slice(&salt.to_le_bytes());
        }
        for (key, value) in optional {
            if let Some(value) = value {
                out.extend_from_slice(&key);
                varint::put(value, out);
            }
        }
        out.extend_from_slice(tail);
        Some(())
    }
}

/// The key has the shard, the fields from `topic` to the key of the call's kind, and those after `elapsed`.
#[inline]
fn read_call<'a>(item: &'a [u8], key: &'a mut Vec<u8>) -> Option<Record<'a>> {
    let mut call = only(only(item, 1)?.0, 1)?;
    let [shard, number, awaited] = [call.number(1)?, call.number(2)?, call.number(3)?];
    let from_names = call.0;
    let _names = (call.bytes(4)?, call.bytes(5)?, call.bytes(6)?, call.number(7)?);
    let kind = [8, 9, 24].into_iter().find(|&kind| call.take_key(kind, LENGTH_DELIMITED))?;
    let (names, payload) = (&from_names[..from_names.len() - call.0.len()], call.take_delimited()?);
    let (salt, previous) = (call.fixed32(40)?, call.number(50)?);
    let elapsed = if call.take_key(60, 0) { varint::take(&mut call.0)?.checked_add(1)? } else { 0 };
    let distance =
        if previous == 0 { 0 } else { Some(number.wrapping_sub(previous)).filter(|&it| it != 0)? };
    let (shape, body) =
        only(payload, 1).filter(|_| kind == 8).map_or((OTHER_CALL, payload), |body| (SEND, body.0));
    begin_key(key, shape, shard);
    put_string(names, key);
    key.extend_from_slice(call.0);
    Some(Record { key, numbers: [number, awaited, distance, elapsed], hashes: [salt, 0], body })
}

impl Protocol for Events {
    const MAX_UNPACKED_BYTES: usize = MAX_UNPACKED_BYTES;
    const HAS_CHECKSUM: bool = false;

    #[inline]
    fn pack<'a>(item: &'a [u8], key: &mut Vec<u8>, out: &mut Packing<'a, Self>) {
        match read_event(item, key) {
            Some(record) => out.record(record, item),
            None => out.literal(item),
        }
    }

    #[inline]
    fn write(Record { mut key, numbers, body, .. }: Record, out: &mut Vec<u8>) -> Option<()> {
        let (shape, shard) = (*key.split_off_first()?, varint::take(&mut key)?);
        let ([life, seq, third, unread], mut id) = (numbers, || varint::take(&mut key));
        let position = Position::new(life, seq);
        let mut begin_before = |tail_len, event, id, field, length| {
            out.push(ITEM_TAG);
            begin_item(out, event, number_len(shard) + number_len(id) + nested_len(length) + tail_len);
            put_number(out, 1, shard);
            put_number(out, 2, id);
            begin_nested(out, field, length);
        };
        let mut begin = |event, id, field, length| begin_before(0, event, id, field, length);
        match shape {
            SENT => {
                begin(1, third, 3, position_len(position));
                put_number(out, 1, life);
                put_number(out, 2, seq);
            }
            DONE => begin(1, third, 4, 0),
            APPENDED => {
                begin(1, third, 12, body.len());
                out.extend_from_slice(body);
            }
            FOLLOWED_MESSAGE => {
                let [after, end] =
                    [seq.wrapping_sub(1), seq.wrapping_add(unread)].map(|seq| Position::new(life, seq));
                let (number, message) =
                    (id()?, nested_len(position_len(position)) + number_len(third) + nested_len(body.len()));
                let positions = nested_len(position_len(after)) + nested_len(position_len(end));
                begin(1, number, 13, nested_len(message) + positions + key.len());
                begin_nested(out, 1, message);
                put_position(out, 1, position);
                put_number(out, 2, third);
                begin_nested(out, 3, body.len());
                out.extend_from_slice(body);
                put_position(out, 2, after);
                put_position(out, 3, end);
                out.extend_from_slice(key);
            }
            FOLLOWED => {
                begin(1, id()?, 13, body.len());
                out.extend_from_slice(body);
            }
            DELIVERY | DELIVERY_WITH_HEADERS => {
                let content = if shape == DELIVERY { nested_len(body.len()) } else { body.len() };
                let (token, message) =
                    (id()?, nested_len(position_len(position)) + number_len(third) + content);
                begin_before(key.len(), 2, token, 3, message);
                put_position(out, 1, position);
                put_number(out, 2, third);
                if shape == DELIVERY {
                    begin_nested(out, 3, body.len());
                }
                out.extend_from_slice(body);
                out.extend_from_slice(key);
            }
            _ => return None,
        }
        Some(())
    }
}

/// A hold's token and a follow's number each belong to one channel, and a writer tag to one subject. The keys without those have no text.
#[inline]
fn read_event<'a>(item: &'a [u8], key: &'a mut Vec<u8>) -> Option<Record<'a>> {
    let event = only(item, 1)?.0;
    let (is_answer, mut fields) =
        only(event, 1).map(|it| (true, it)).or_else(|| Some((false, only(event, 2)?)))?;
    let (shard, id) = (fields.number(1)?, fields.number(2)?);
    let field = *fields.0.first()? >> 3;
    let (mut inner, tail) = (nested(&mut fields, field.into())?, fields.0);
    let writer_tag = match tail {
        [WRITER_TAG_KEY, tag @ ..] if !is_answer => u32::from_le_bytes(tag.try_into().ok()?),
        [] if field == 13 => page_writer_tag(inner.0),
        [] => 0,
        _ => return None,
    };
    if writer_tag == UNKNOWN_WRITER {
        return None;
    }
    let (shape, numbers, body) = match (is_answer, field) {
        (true, 3) => (SENT, read_position(inner, id)?, &[][..]),
        (true, 4) if inner.0.is_empty() => (DONE, [0, 0, id, 0], inner.0),
        (true, 12) => (APPENDED, [0, 0, id, 0], inner.0),
        (true, 13) if let Some((record, tail)) = read_followed_message(inner.0) => {
            begin_key(key, FOLLOWED_MESSAGE, shard);
            varint::put(id, key);
            key.extend_from_slice(tail);
            return Some(Record { key, ..record });
        }
        (true, 13) if writer_tag == 0 => (FOLLOWED, [0; 4], inner.0),
        (false, 3) => {
            let numbers = read_position(nested(&mut inner, 1)?, inner.number(2)?)?;
            only(inner.0, 3)
                .map_or((DELIVERY_WITH_HEADERS, numbers, inner.0), |body| (DELIVERY, numbers, body.0))
        }
        _ => return None,
    };
    begin_key(key, shape, shard);
    if !matches!(shape, SENT | DONE | APPENDED) {
        varint::put(id, key);
        key.extend_from_slice(tail);
    }
    Some(Record { key, numbers, hashes: [0; 2], body })
}

/// It is the last field of an encoded `Followed`. A page that only seems to end in one is merely packed less.
#[inline]
fn page_writer_tag(page: &[u8]) -> u32 {
    match page.split_last_chunk() {
        Some((rest, tag)) if rest.ends_with(&PAGE_WRITER_TAG_KEY) => u32::from_le_bytes(*tag),
        _ => 0,
    }
}

/// A page with one message that has no headers, and the page's bytes after `end`.
#[inline]
fn read_followed_message(page: &[u8]) -> Option<(Record<'_>, &[u8])> {
    let mut page = Fields(page);
    let mut message = nested(&mut page, 1)?;
    let [life, seq, time, _] = read_position(nested(&mut message, 1)?, message.number(2)?)?;
    let body = only(message.0, 3)?.0;
    let (after, end) = (read_position(nested(&mut page, 2)?, 0)?, read_position(nested(&mut page, 3)?, 0)?);
    let record = Record { numbers: [life, seq, time, end[1].wrapping_sub(seq)], body, ..Record::default() };
    (after[..2] == [life, seq.wrapping_sub(1)] && end[0] == life).then_some((record, page.0))
}

/// The contents of a field, which must come next.
#[inline(always)]
fn nested<'a>(outer: &mut Fields<'a>, field: u16) -> Option<Fields<'a>> {
    outer.take_key(field, LENGTH_DELIMITED).then(|| outer.take_delimited())?.map(Fields)
}

#[inline(always)]
fn read_position(mut fields: Fields, third: u64) -> Option<[u64; 4]> {
    let numbers = [fields.number(1)?, fields.number(2)?, third, 0];
    fields.0.is_empty().then_some(numbers)
}

/// The contents of a message's field, if it has no other.
#[inline(always)]
fn only(message: &[u8], field: u16) -> Option<Fields<'_>> {
    let mut outer = Fields(message);
    nested(&mut outer, field).filter(|_| outer.0.is_empty())
}

#[inline(always)]
fn begin_key(key: &mut Vec<u8>, shape: u8, shard: u64) {
    key.clear();
    key.push(shape);
    varint::put(shard, key);
}
