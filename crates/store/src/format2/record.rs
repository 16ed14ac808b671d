//! Encodes a record of format 2 anew. `runnel_model::channel` has the present grammar, from which format 2 differs so:
//!
//! - A stamp has no size, and the stamp `aged` has no time until a message has outlived `history`.
//! - A producer's numbers have variable lengths, and its time is relative to `active_at`.
//! - Extras have no count of what borrowers have added.

use runnel_model::channel::{Run, decode_run};
use runnel_model::codec::{Malformed, Put, Reader};
use runnel_model::ids::LogTime;

const HAS_EXTRAS: u8 = 128;
const HAS_EXPIRY: u8 = 6;
const HAS_ABANDON_AFTER: u8 = 8;
const FAILURE: u8 = 6;

/// A record of format 2, taken apart as far as its bytes must change.
pub struct OldRecord<'a> {
    era: u32,
    pub life: u64,
    pub last: u64,
    active_at: LogTime,
    aged: Stamp,
    counts: u8,
    stamps: Vec<Stamp>,
    /// The backlog and the cursors, whose bytes mean the same today.
    unchanged: &'a [u8],
    /// Already in the present encoding.
    extras: Vec<u8>,
    /// Where the newest messages were first written.
    pub tail: Run,
}

struct Stamp {
    seq: u64,
    /// How long before `active_at` the message `seq` was sent.
    age: u64,
    bytes: u64,
}

impl<'a> OldRecord<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<OldRecord<'a>, Malformed> {
        let reader = &mut Reader(bytes);
        let era = reader.number::<u32>()? / 2;
        let (life, last, active_at) = (reader.number()?, reader.number::<u64>()?, reader.number()?);
        let stamp = |reader: &mut Reader| {
            let seq = last.checked_sub(reader.number()?).ok_or(Malformed)?;
            Ok(Stamp { seq, age: if seq == 0 { active_at } else { reader.number()? }, bytes: 0 })
        };
        let (aged, counts) = (stamp(reader)?, reader.number::<u8>()?);
        let stamps = (0..counts % 16).map(|_| stamp(reader)).collect::<Result<_, Malformed>>()?;
        let unchanged = span(reader, |reader| {
            skip_numbers(reader, 3 * (counts % HAS_EXTRAS / 16))?;
            (0..reader.number::<u8>()?).try_for_each(|_| skip_cursor(reader))
        })?;
        let extras = if counts >= HAS_EXTRAS { convert_extras(reader, active_at)? } else { Vec::new() };
        let tail = decode_run(reader.0)?;
        Ok(OldRecord { era, life, last, active_at, aged, counts, stamps, unchanged, extras, tail })
    }

    /// Adds what format 2 did not keep of a retained message.
    pub fn measure(&mut self, seq: u64, time: LogTime, stored_bytes: usize) {
        if seq <= self.aged.seq {
            return;
        }
        if seq == 1 {
            self.aged.age = self.active_at.saturating_sub(time);
        }
        if let Some(stamp) = self.stamps.iter_mut().find(|stamp| seq <= stamp.seq) {
            stamp.bytes += stored_bytes as u64;
        }
    }

    /// The present encoding, without locations, and marked as one that the topic's stats have yet to count.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        for number in [2 * u64::from(self.era) + 1, self.life, self.last, self.active_at] {
            out.number(number);
        }
        let put_stamp = |out: &mut Vec<u8>, stamp: &Stamp| {
            out.number(self.last - stamp.seq);
            if self.last != 0 {
                out.number(stamp.age);
            }
        };
        put_stamp(&mut out, &self.aged);
        out.number(self.counts);
        for stamp in &self.stamps {
            put_stamp(&mut out, stamp);
            out.number(stamp.bytes);
        }
        [&out, self.unchanged, &self.extras].concat()
    }
}

/// The bytes that `read` takes from a reader.
fn span<'a>(
    reader: &mut Reader<'a>,
    read: impl FnOnce(&mut Reader<'a>) -> Result<(), Malformed>,
) -> Result<&'a [u8], Malformed> {
    let before = reader.0;
    read(reader).map(|()| &before[..before.len() - reader.0.len()])
}

fn skip_numbers(reader: &mut Reader, count: u8) -> Result<(), Malformed> {
    (0..count).try_for_each(|_| reader.number::<u64>().map(drop))
}

fn skip_cursor(reader: &mut Reader) -> Result<(), Malformed> {
    skip_numbers(reader, 2)?;
    let (token, session): (u64, u64) = (reader.number()?, reader.number()?);
    if token != 0 && session == 0 {
        skip_numbers(reader, 2)?;
    }
    let mut tag: u8 = reader.number()?;
    if tag == FAILURE {
        skip_numbers(reader, 1)?;
        reader.string()?;
        tag = reader.number()?;
    }
    match tag {
        0 => Ok(()),
        1 | 2 => skip_numbers(reader, 4),
        3 => skip_numbers(reader, 3),
        4 | 5 => skip_numbers(reader, 5),
        _ => Err(Malformed),
    }
}

fn convert_extras(reader: &mut Reader, active_at: LogTime) -> Result<Vec<u8>, Malformed> {
    let flags = *reader.0.first().ok_or(Malformed)?;
    let has_abandon_after = flags & HAS_ABANDON_AFTER != 0;
    let form_and_order = span(reader, |reader| {
        skip_numbers(reader, 1 + u8::from(flags & HAS_EXPIRY != 0) + u8::from(has_abandon_after))?;
        reader.string().and_then(|_content_type| reader.string()).map(drop)
    })?;
    let (mut out, producers) = (form_and_order.to_vec(), reader.number::<u64>()?);
    out.number(producers);
    for _ in 0..producers {
        out.extend(reader.array::<16>()?);
        let (epoch, seq): (u64, u64) = (reader.number()?, reader.number()?);
        let used_at = active_at.checked_sub(reader.number()?).ok_or(Malformed)?;
        out.extend([epoch, seq, used_at].into_iter().flat_map(u64::to_le_bytes));
    }
    // Borrowers have added nothing.
    out.push(0);
    if has_abandon_after {
        out.number(reader.number::<u64>()?);
    }
    Ok(out)
}
