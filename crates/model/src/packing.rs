//! An entry's commands as the [records](runnel_proto::packing) of a link between nodes.
//!
//! Replicas must have the same bytes, so a record is taken from a command's bytes and not from its meaning. A command that
//! is unusual in any way stays as it is.
//!
//! ```text
//! key  shape | shard | payer | session | length | what follows the call's origin | a message's topic and channel, or an append's lasting terms
//! ```
//!
//! The shard, the payer and the session only keep keys apart, so that one sender's text is never compared with another's.

use runnel_proto::packing::{Packing, Protocol, Record};
use runnel_proto::varint;

use crate::append::Append;
use crate::channel::decode_form;
use crate::codec::{Put, Reader};
use crate::command::{Action, Change, Command, TIME_BYTES, tag};

/// The first byte of a key.
const SEND: u8 = 0;
const ROW: u8 = 1;
const COMMIT: u8 = 2;
const APPEND: u8 = 3;
/// One of an append's messages.
const MESSAGE: u8 = 4;
const APPEND_ROW: u8 = 5;

/// Takes an item's records, and what lies between them.
pub struct Splitter<'a, 'b, P> {
    /// What has not been given to `out` of the item.
    pub rest: &'a [u8],
    pub key: &'b mut Vec<u8>,
    pub out: &'b mut Packing<'a, P>,
}

#[derive(Clone, Copy)]
struct Scope {
    shard: u64,
    payer: u64,
    session: u64,
}

/// A record whose key has yet to be put together.
#[derive(Default)]
struct Parts<'a> {
    shape: u8,
    fixed: &'a [u8],
    channel: &'a [u8],
    record: Record<'a>,
}

impl<'a, P: Protocol> Splitter<'a, '_, P> {
    /// Takes the commands of an entry, whose `data` lies in the rest of the item.
    pub fn entry(&mut self, shard: u64, data: &'a [u8]) {
        let (mut reader, mut payer) = (Reader(data.get(TIME_BYTES..).unwrap_or_default()), 0);
        while let (from, Ok(command)) = (reader.0, Command::decode(&mut reader)) {
            let bytes = &from[..from.len() - reader.0.len()];
            let (origin, shape) = match command {
                Command::Row(origin, ..) => (origin, ROW),
                Command::AppendRow(origin, ..) => (origin, APPEND_ROW),
                Command::Call(origin, Action::Send(_)) => (origin, SEND),
                Command::Call(origin, Action::Change(.., Change::Commit(_))) => (origin, COMMIT),
                Command::Call(origin, Action::Append(_)) => (origin, APPEND),
                Command::OnBehalfOf(subject) => {
                    payer = subject.0;
                    continue;
                }
                _ => continue,
            };
            self.call(
                Scope { shard, payer: std::mem::take(&mut payer), session: origin.session.0 },
                shape,
                bytes,
            );
        }
    }

    /// Gives what is left of the item.
    pub fn finish(self) {
        self.out.literal(self.rest);
    }

    #[inline]
    fn call(&mut self, scope: Scope, shape: u8, bytes: &'a [u8]) -> Option<()> {
        let (mut rest, mut parts) = (bytes, Parts { shape, ..Parts::default() });
        take_origin(&mut rest, &mut parts)?;
        match shape {
            COMMIT => {
                parts.fixed = take_span(&mut rest, |it| {
                    let _passed = (
                        it.number::<u64>().ok()?,
                        it.string().ok()?,
                        it.number::<u64>().ok()?,
                        it.number::<u64>().ok()?,
                    );
                    Some(())
                })?;
                parts.record.body = std::mem::take(&mut rest);
            }
            APPEND | APPEND_ROW => {
                parts.fixed = rest.split_off(..if shape == APPEND_ROW { 2 } else { 0 })?;
                parts.record.numbers[3] = take_number(&mut rest)?;
                let messages = Append::decode(rest).ok()?.encoded_messages().len();
                let mut terms = rest.split_off(..rest.len() - messages)?;
                parts.channel = take_span(&mut terms, skip_lasting_terms)?;
                parts.record.body = terms;
            }
            _ => {
                parts.fixed = rest.split_off(..if shape == ROW { 2 } else { 0 })?;
                take_message(&mut rest, &mut parts)?;
            }
        }
        self.add(scope, parts, &bytes[..bytes.len() - rest.len()]);
        while !rest.is_empty() {
            let (from, mut parts) = (rest, Parts { shape: MESSAGE, ..Parts::default() });
            take_message(&mut rest, &mut parts)?;
            self.add(scope, parts, &from[..from.len() - rest.len()]);
        }
        Some(())
    }

    #[inline]
    fn add(&mut self, Scope { shard, payer, session }: Scope, parts: Parts, original: &'a [u8]) {
        let gap = original.as_ptr().addr() - self.rest.as_ptr().addr();
        self.out.literal(&self.rest[..gap]);
        self.rest = &self.rest[gap + original.len()..];
        self.key.clear();
        self.key.push(parts.shape);
        [shard, payer, session].into_iter().for_each(|number| self.key.number(number));
        self.key.string(parts.fixed);
        self.key.extend_from_slice(parts.channel);
        self.out.record(Record { key: self.key, ..parts.record }, original);
    }
}

#[inline]
fn is_row(shape: u8) -> bool {
    matches!(shape, ROW | APPEND_ROW)
}

/// The third number is the tag, with the distance to the previous call above it.
#[inline]
fn take_origin(rest: &mut &[u8], parts: &mut Parts) -> Option<()> {
    let (previous, tag) = match *rest.split_off_first()? {
        tag::PREVIOUS => (Some(take_number(rest)?), *rest.split_off_first()?),
        tag => (None, tag),
    };
    let [_session, number, awaited] = [take_number(rest)?, take_number(rest)?, take_number(rest)?];
    parts.record.hashes[0] = take_hash(rest)?;
    let distance = match (parts.shape, previous) {
        (ROW | APPEND_ROW, None) => take_number(rest)?,
        (_, Some(_)) if tag >= 0x80 || is_row(parts.shape) => return None,
        (_, Some(previous)) => number.checked_sub(previous).filter(|&distance| distance > 0)?,
        (_, None) => 0,
    };
    // Most rows differ only a little in their distances, and most sends only in their tags.
    let link = if is_row(parts.shape) { distance } else { distance.checked_mul(256)? | u64::from(tag) };
    parts.record.numbers[..3].copy_from_slice(&[number, awaited, link]);
    Some(())
}

/// Passes the part of an append's terms that a stream repeats: up to its order, and without one to its producer's epoch.
fn skip_lasting_terms(reader: &mut Reader) -> Option<()> {
    let _passed = (
        reader.number::<u64>().ok()?,
        reader.string().ok()?,
        reader.array::<1>().ok()?,
        decode_form(reader).ok()?,
    );
    if let [0, rest @ ..] = reader.0 {
        reader.0 = rest;
        if reader.number::<u16>().ok()? & u16::from(crate::append::HAS_PRODUCER) != 0 {
            let _passed = (reader.array::<16>().ok()?, reader.number::<u64>().ok()?);
        }
    }
    Some(())
}

#[inline]
fn take_message<'a>(rest: &mut &'a [u8], parts: &mut Parts<'a>) -> Option<()> {
    let length = take_number(rest)?;
    let mut message = rest.split_off(..usize::try_from(length).ok()?)?;
    parts.record.hashes[1] = take_hash(&mut message)?;
    parts.channel = take_span(&mut message, |it| {
        it.number::<u64>().ok()?;
        if it.string().ok()?.is_empty() { it.array::<4>().ok().map(drop) } else { Some(()) }
    })?;
    parts.record.numbers[3] = take_number(&mut message)?;
    parts.record.body = message;
    Some(())
}

/// Takes what `skip` passes.
#[inline(always)]
fn take_span<'a>(rest: &mut &'a [u8], skip: impl FnOnce(&mut Reader) -> Option<()>) -> Option<&'a [u8]> {
    let mut reader = Reader(rest);
    skip(&mut reader)?;
    let length = rest.len() - reader.0.len();
    rest.split_off(..length)
}

/// `None` also for a number that has more bytes than it needs, which would be written differently.
#[inline(always)]
fn take_number(rest: &mut &[u8]) -> Option<u64> {
    let before = rest.len();
    varint::take(rest).filter(|&number| prost::encoding::encoded_len_varint(number) == before - rest.len())
}

#[inline(always)]
fn take_hash(rest: &mut &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?))
}

/// Appends the bytes that a record stands for. `None` if its key is malformed.
#[inline]
pub fn write(
    Record { key, numbers, hashes: [fingerprint, checksum], body }: Record,
    out: &mut Vec<u8>,
) -> Option<()> {
    let (mut key, [number, awaited, link, last]) = (Reader(key), numbers);
    let [shape] = key.array().ok().filter(|&[shape]| shape <= APPEND_ROW)?;
    let [_shard, _payer, session] = [key.number::<u64>().ok()?, key.number().ok()?, key.number().ok()?];
    let (fixed, channel) = (key.string().ok()?, key.0);
    if shape != MESSAGE {
        if !is_row(shape) && link >> 8 != 0 {
            out.push(tag::PREVIOUS);
            out.number(number.wrapping_sub(link >> 8));
        }
        out.push(match shape {
            ROW => tag::ROW,
            APPEND_ROW => tag::APPEND_ROW,
            _ => link as u8,
        });
        [session, number, awaited].into_iter().for_each(|number| out.number(number));
        out.extend_from_slice(&fingerprint.to_le_bytes());
    }
    if is_row(shape) {
        out.number(link);
    }
    out.extend_from_slice(fixed);
    if matches!(shape, APPEND | APPEND_ROW) {
        out.number(last);
        out.extend_from_slice(channel);
    } else if shape != COMMIT {
        out.number((4 + channel.len() + prost::encoding::encoded_len_varint(last) + body.len()) as u64);
        out.extend_from_slice(&checksum.to_le_bytes());
        out.extend_from_slice(channel);
        out.number(last);
    }
    out.extend_from_slice(body);
    Some(())
}
