//! What an append may give one life of a channel beyond its messages, and its bytes in the record.
//!
//! ```text
//! extras  form | order | count, producer*
//! form    closed + 2 * (0, 1 for a ttl, 2 for a time) | the ttl or time, if any | content type
//! ```

use runnel_proto::wire::form::Expiry;
use runnel_proto::wire::{Form, Topic};

use super::Record;
use super::producers::Producers;
use crate::codec::{Malformed, Put, Reader};
use crate::ids::LogTime;

/// A record that has none of these does not have this at all.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Extras {
    pub form: Form,
    /// The last one that was accepted.
    pub order: Vec<u8>,
    pub producers: Producers,
}

impl Record {
    /// The present life's form, unless it is all zero.
    #[inline]
    pub fn form(&self) -> Option<&Form> {
        self.extras.as_ref().map(|extras| &extras.form).filter(|&form| *form != Form::default())
    }

    /// Whether the present life takes no more messages.
    #[inline]
    pub fn is_closed(&self) -> bool {
        self.extras.as_ref().is_some_and(|extras| extras.form.closed)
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
        self.ttl().is_some() && std::mem::replace(&mut self.active_at, now) != now
    }

    /// The last moment of the present life, if nothing is then unread or suspended.
    #[inline]
    pub fn lives_until(&self, topic: &Topic) -> LogTime {
        let idle_at = self.active_at.saturating_add(topic.idle);
        match self.extras.as_ref().and_then(|extras| extras.form.expiry) {
            None => idle_at,
            Some(Expiry::Ttl(ttl)) => idle_at.min(self.active_at.saturating_add(ttl)),
            Some(Expiry::ExpiresAt(time)) => idle_at.min(time),
        }
    }
}

/// Whether two media types are the same but for their parameters and their case.
pub(super) fn is_same_type(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(|text| text.split(';').next().unwrap_or(text).trim());
    one.eq_ignore_ascii_case(other)
}

pub(crate) fn encode_form(form: &Form, out: &mut Vec<u8>) {
    let (kind, millis) = match form.expiry {
        None => (0, None),
        Some(Expiry::Ttl(ttl)) => (1, Some(ttl)),
        Some(Expiry::ExpiresAt(time)) => (2, Some(time)),
    };
    out.push(u8::from(form.closed) + 2 * kind);
    millis.into_iter().for_each(|millis| out.number(millis));
    out.string(form.content_type.as_bytes());
}

pub(crate) fn decode_form(reader: &mut Reader) -> Result<Form, Malformed> {
    let kind: u8 = reader.number()?;
    let expiry = match kind / 2 {
        0 => None,
        1 => Some(Expiry::Ttl(reader.number()?)),
        2 => Some(Expiry::ExpiresAt(reader.number()?)),
        _ => return Err(Malformed),
    };
    let content_type = std::str::from_utf8(reader.string()?).map_err(|_| Malformed)?.to_owned();
    Ok(Form { content_type, closed: kind % 2 == 1, expiry })
}

impl Extras {
    #[cold]
    pub fn encode(&self, active_at: LogTime, out: &mut Vec<u8>) {
        encode_form(&self.form, out);
        out.string(&self.order);
        self.producers.encode(active_at, out);
    }

    /// Also gives the bytes that are left. To lend it the reader would keep that out of the registers for every record.
    #[cold]
    pub fn decode(active_at: LogTime, bytes: &[u8]) -> Result<(Box<Extras>, &[u8]), Malformed> {
        let reader = &mut Reader(bytes);
        let (form, order) = (decode_form(reader)?, reader.string()?.to_vec());
        let producers = Producers::decode(active_at, reader)?;
        Ok((Box::new(Extras { form, order, producers }), reader.0))
    }
}
