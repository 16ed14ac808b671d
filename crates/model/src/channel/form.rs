//! What an append may give one life of a channel beyond its messages, and its bytes in the record.
//!
//! ```text
//! extras  (67 | least_overtime)? | (66 | overtime)? | (65 | length | cold extent*)? | (64 | count, (first | generation)*)? | form | order | count, producer* | borrowed | active_at - written_at, if the form has abandon_after
//! borrowed  last | messages and bytes, unless last is 0
//! form    flags | the ttl or time, if any | abandon_after, if any | content type
//! flags   closed + 2 * (0, 1 for a ttl, 2 for a time) + 8 if it has abandon_after + 16 if it is abandoned
//! ```

use runnel_proto::wire::form::Expiry;
use runnel_proto::wire::{Form, Topic};

use super::cold::ColdExtents;
use super::generations::{self, Boundary};
use super::producers::Producers;
use super::{Borrowed, Record};
use crate::codec::{Malformed, Put, Reader};
use crate::ids::LogTime;

const HAS_ABANDON_AFTER: u8 = 8;
const ABANDONED: u8 = 16;
/// Above any flags of a form, which otherwise come first.
const HAS_BOUNDARIES: u8 = 64;
const HAS_COLD_EXTENTS: u8 = 65;
const HAS_OVERTIME: u8 = 66;
const HAS_LEAST_OVERTIME: u8 = 67;

/// A record that has none of these does not have this at all.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Extras {
    pub form: Form,
    /// By how much the log's time must pass its `expires_at`, because of the log's [`Lead`](super::Lead).
    pub overtime: u64,
    /// By how much it must do so in any case, because of gaps that no monotonic clock has measured.
    pub least_overtime: u64,
    /// The last one that was accepted.
    pub order: Vec<u8>,
    pub producers: Producers,
    /// Read it with [`Record::borrowed`], which leaves out what has been committed since.
    pub borrowed: Borrowed,
    /// The latest accepted send or append, if the form has `abandon_after`. Otherwise 0.
    pub written_at: LogTime,
    /// One for each later generation in which the life has got messages, oldest first.
    pub boundaries: Vec<Boundary>,
    /// Read them with [`Record::cold_extents`], which leaves out those that have gone since.
    pub cold: Option<Box<ColdExtents>>,
}

impl Record {
    /// The present life's form, unless it is all zero.
    #[inline]
    pub fn form(&self) -> Option<&Form> {
        self.extras.as_ref().map(|extras| &extras.form).filter(|&form| *form != Form::default())
    }

    /// What its order and its producers take.
    #[inline]
    pub fn producer_bytes(&self) -> usize {
        self.extras.as_ref().map_or(0, |extras| extras.order.len() + extras.producers.bytes())
    }

    /// Whether the present life takes no more messages.
    #[inline]
    pub fn is_closed(&self) -> bool {
        self.extras.as_ref().is_some_and(|extras| extras.form.closed)
    }

    /// The first moment at which the present life is abandoned unless it is written to before. `None` if it is closed
    /// already, or has no limit on its writer's silence.
    #[inline]
    pub fn abandons_at(&self) -> Option<LogTime> {
        let Extras { form, written_at, .. } = self.extras.as_deref()?;
        // The log's time is rounded down, so one millisecond more keeps the channel from closing early.
        let is_limited = form.abandon_after != 0 && !form.closed;
        is_limited.then(|| written_at.saturating_add(form.abandon_after).saturating_add(1))
    }

    /// Closes the channel if its writer has been silent for too long. Like expiry, this writes nothing: every
    /// replica that settles the record at a later time of the log comes to the same result.
    #[inline]
    pub(super) fn close_if_abandoned(&mut self, now: LogTime) {
        if self.abandons_at().is_some_and(|time| time <= now)
            && let Some(extras) = &mut self.extras
        {
            (extras.form.closed, extras.form.abandoned) = (true, true);
        }
    }

    /// Notes that a send or an append has been accepted.
    #[inline]
    pub(super) fn note_write(&mut self, now: LogTime) {
        if let Some(extras) = self.extras.as_mut().filter(|extras| extras.form.abandon_after != 0) {
            extras.written_at = now;
        }
    }

    /// For how long the channel may be without activity, if its form says.
    pub fn ttl(&self) -> Option<u64> {
        match self.extras.as_ref()?.form.expiry? {
            Expiry::Ttl(ttl) => Some(ttl),
            Expiry::ExpiresAt(_) => None,
        }
    }

    /// Counts as activity, if the channel has a ttl. Says whether that has changed the record.
    pub fn renew_ttl(&mut self, now: LogTime) -> bool {
        let is_renewed = self.ttl().is_some() && self.date_of_activity() < now;
        if is_renewed {
            self.note_activity(now);
        }
        is_renewed
    }

    /// The last moment of the present life, if nothing is then unread or suspended.
    #[inline]
    pub fn lives_until(&self, topic: &Topic) -> LogTime {
        let idle_at = self.active_at.saturating_add(topic.idle);
        match self.extras.as_ref().and_then(|extras| extras.form.expiry) {
            None => idle_at,
            Some(Expiry::Ttl(ttl)) => idle_at.min(self.active_at.saturating_add(ttl)),
            Some(Expiry::ExpiresAt(time)) => {
                let overtime = self.extras.as_ref().map_or(0, |it| it.overtime.max(it.least_overtime));
                idle_at.min(time.saturating_add(overtime))
            }
        }
    }
}

/// Whether two media types are the same but for their parameters and their case.
pub(super) fn is_same_type(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(|text| text.split(';').next().unwrap_or(text).trim());
    one.eq_ignore_ascii_case(other)
}

pub fn encode_form(form: &Form, out: &mut Vec<u8>) {
    let (kind, millis) = match form.expiry {
        None => (0, None),
        Some(Expiry::Ttl(ttl)) => (1, Some(ttl)),
        Some(Expiry::ExpiresAt(time)) => (2, Some(time)),
    };
    let has_abandon_after = if form.abandon_after != 0 { HAS_ABANDON_AFTER } else { 0 };
    let abandoned = if form.abandoned { ABANDONED } else { 0 };
    out.push(u8::from(form.closed) + 2 * kind + has_abandon_after + abandoned);
    millis.into_iter().for_each(|millis| out.number(millis));
    if form.abandon_after != 0 {
        out.number(form.abandon_after);
    }
    out.string(form.content_type.as_bytes());
}

pub fn decode_form(reader: &mut Reader) -> Result<Form, Malformed> {
    let flags: u8 = reader.number()?;
    let kind = flags & !(HAS_ABANDON_AFTER | ABANDONED);
    let expiry = match kind / 2 {
        0 => None,
        1 => Some(Expiry::Ttl(reader.number()?)),
        2 => Some(Expiry::ExpiresAt(reader.number()?)),
        _ => return Err(Malformed),
    };
    let abandon_after = if flags & HAS_ABANDON_AFTER != 0 { reader.number()? } else { 0 };
    let content_type = std::str::from_utf8(reader.string()?).map_err(|_| Malformed)?.to_owned();
    Ok(Form { content_type, closed: kind % 2 == 1, expiry, abandon_after, abandoned: flags & ABANDONED != 0 })
}

impl Extras {
    #[cold]
    pub fn encode(&self, active_at: LogTime, out: &mut Vec<u8>) {
        for (tag, millis) in [(HAS_LEAST_OVERTIME, self.least_overtime), (HAS_OVERTIME, self.overtime)] {
            if millis != 0 {
                out.push(tag);
                out.number(millis);
            }
        }
        if let Some(cold) = &self.cold {
            out.push(HAS_COLD_EXTENTS);
            out.string(cold.from(0));
        }
        if !self.boundaries.is_empty() {
            out.push(HAS_BOUNDARIES);
            generations::encode(&self.boundaries, out);
        }
        encode_form(&self.form, out);
        out.string(&self.order);
        self.producers.encode(out);
        self.borrowed.encode(out);
        if self.form.abandon_after != 0 {
            out.number(active_at - self.written_at);
        }
    }

    /// Also gives the bytes that are left. To lend it the reader would keep that out of the registers for every record.
    #[cold]
    pub fn decode(active_at: LogTime, mut bytes: &[u8]) -> Result<(Box<Extras>, &[u8]), Malformed> {
        let (mut least_overtime, mut overtime, mut cold) = (0, 0, None);
        for (tag, millis) in [(HAS_LEAST_OVERTIME, &mut least_overtime), (HAS_OVERTIME, &mut overtime)] {
            if let Some(mut reader) = bytes.strip_prefix(&[tag]).map(Reader) {
                *millis = reader.number()?;
                bytes = reader.0;
            }
        }
        if let Some(mut reader) = bytes.strip_prefix(&[HAS_COLD_EXTENTS]).map(Reader) {
            cold = Some(Box::new(ColdExtents::decode(reader.string()?)?));
            bytes = reader.0;
        }
        let rest = bytes.strip_prefix(&[HAS_BOUNDARIES]);
        let reader = &mut Reader(rest.unwrap_or(bytes));
        let boundaries = if rest.is_some() { generations::decode(reader)? } else { Vec::new() };
        let (form, order) = (decode_form(reader)?, reader.string()?.to_vec());
        let producers = Producers::decode(reader)?;
        let borrowed = Borrowed::decode(reader)?;
        let written_at = match form.abandon_after {
            0 => 0,
            _ => active_at.checked_sub(reader.number()?).ok_or(Malformed)?,
        };
        Ok((
            Box::new(Extras {
                form,
                overtime,
                least_overtime,
                order,
                producers,
                borrowed,
                written_at,
                boundaries,
                cold,
            }),
            reader.0,
        ))
    }
}
