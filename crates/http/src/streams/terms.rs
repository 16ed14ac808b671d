//! What a write asks for. The rules are the same for a request, whose headers say it, and for a line of a batch.

use axum::http::{HeaderName, header};
use runnel_client::limits::MAX_MESSAGE_BYTES;
use runnel_client::{Append, AppendMode, Bytes, Error, Expiry, Form, Producer, wire};

use super::asked::{Asked, Family};
use super::preconditions::Required;
use super::{headers, json};
use crate::Problem;

/// A header of a write, or the key that stands for it in a line of a batch.
#[derive(Clone, Copy, Debug)]
pub enum Field {
    ContentType,
    Ttl,
    ExpiresAt,
    AbandonAfter,
    Seq,
    IfMatch,
    IfNoneMatch,
    ProducerId,
    ProducerEpoch,
    ProducerSeq,
}

impl Field {
    pub fn header(self) -> HeaderName {
        match self {
            Field::ContentType => header::CONTENT_TYPE,
            Field::Ttl => headers::TTL,
            Field::ExpiresAt => headers::EXPIRES_AT,
            Field::AbandonAfter => headers::ABANDON_AFTER,
            Field::Seq => headers::SEQ,
            Field::IfMatch => header::IF_MATCH,
            Field::IfNoneMatch => header::IF_NONE_MATCH,
            Field::ProducerId => headers::PRODUCER_ID,
            Field::ProducerEpoch => headers::PRODUCER_EPOCH,
            Field::ProducerSeq => headers::PRODUCER_SEQ,
        }
    }
}

/// All of a write but its channel and its body.
pub trait Head {
    fn family(&self) -> Family;
    fn closes(&self) -> bool;
    /// Some of a field's text, to be kept in an append.
    fn keep(&self, text: &str) -> Bytes {
        Bytes::copy_from_slice(text.as_bytes())
    }
    /// The field's value, which must be printable ASCII.
    fn field(&self, field: Field) -> Result<Option<&str>, Problem>;
}

impl Head for Asked {
    fn family(&self) -> Family {
        self.family
    }

    fn closes(&self) -> bool {
        self.headers.get(headers::CLOSED).is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"true"))
    }

    fn field(&self, field: Field) -> Result<Option<&str>, Problem> {
        self.header(&field.header())
    }
}

/// The append that a POST asks for, without its messages. `has_content` says whether its content type describes a body.
pub fn of_post(head: &impl Head, required: Required, has_content: bool) -> Result<Append, Problem> {
    let content_type = match has_content {
        true => content_type(head)?.ok_or_else(|| Problem::bad_request("a body needs a Content-Type"))?,
        // Libraries give a type of their own to a request that only closes.
        false => "",
    };
    let form = form(head, content_type)?;
    let must_exist = head.family() == Family::Stream || required == Required::Existence;
    let mode = if must_exist { AppendMode::Existing } else { AppendMode::Any };
    let order = match head.field(Field::Seq)? {
        // To the broker an empty order is no condition.
        Some("") => return Err(Problem::bad_request("Stream-Seq must not be empty")),
        order => order.map(|order| head.keep(order)).unwrap_or_default(),
    };
    Ok(Append { mode: mode.into(), form: Some(form), order, producer: producer(head)?, ..required.append() })
}

/// Refuses an append that has no messages, unless it only closes.
pub fn check_not_empty(append: &Append, has_body: bool) -> Result<(), Problem> {
    let only_closes = !has_body && append.form.as_ref().is_some_and(|form| form.closed);
    if append.messages.is_empty() && !only_closes {
        return Err(Problem::bad_request("there is nothing to append; only a POST that closes may be empty"));
    }
    Ok(())
}

pub fn content_type(head: &impl Head) -> Result<Option<&str>, Problem> {
    let Some(text) = head.field(Field::ContentType)?.filter(|text| !text.is_empty()) else {
        return Ok(None);
    };
    let is_token = |byte: u8| byte.is_ascii_alphanumeric() || b"!#$%&'*+-.^_`|~".contains(&byte);
    let is_word = |word: &str| !word.is_empty() && word.bytes().all(is_token);
    match headers::essence(text).split_once('/') {
        Some((kind, subtype)) if is_word(kind) && is_word(subtype) => Ok(Some(text)),
        _ => Err(Problem::bad_request("Content-Type must be a media type, such as text/plain")),
    }
}

pub fn form(head: &impl Head, content_type: &str) -> Result<Form, Problem> {
    let expiry = match (head.field(Field::Ttl)?, head.field(Field::ExpiresAt)?) {
        (None, None) => Ok(None),
        (Some(seconds), None) => headers::number(seconds)
            .map(|seconds| Some(Expiry::Ttl(seconds * 1_000)))
            .ok_or("Stream-TTL must be a whole number of seconds, with no sign or leading zero"),
        (None, Some(time)) => headers::time(time)
            .map(|time| Some(Expiry::ExpiresAt(time)))
            .ok_or("Stream-Expires-At must be an RFC 3339 time, such as 2030-01-31T12:00:00Z"),
        _ => Err("give Stream-TTL or Stream-Expires-At, not both"),
    };
    let abandon_after = match head.field(Field::AbandonAfter)?.map(headers::number) {
        None => 0,
        Some(Some(seconds @ 1..)) => seconds * 1_000,
        Some(_) => {
            return Err(Problem::bad_request(
                "Stream-Abandon-After must be a whole number of seconds above 0",
            ));
        }
    };
    Ok(Form {
        content_type: content_type.into(),
        closed: head.closes(),
        expiry: expiry.map_err(Problem::bad_request)?,
        abandon_after,
        abandoned: false,
    })
}

/// The messages that a body makes on these terms.
pub fn messages(family: Family, terms: &Append, body: &Bytes) -> Result<Vec<wire::Send>, Error> {
    // The protocol's writers send a run of bytes. Any other body is one message, and its holder must not get half of it.
    let may_be_cut = family == Family::Stream || terms.producer.is_some();
    let send = |body| wire::Send { body, headers: Vec::new() };
    Ok(match body.is_empty() {
        true => Vec::new(),
        false if is_json(terms) => json::split(body, send)?,
        false if may_be_cut && body.len() > MAX_MESSAGE_BYTES => {
            let cut = super::seam::whole_characters(&body[..MAX_MESSAGE_BYTES]).len();
            let cut = if body.len() - cut > MAX_MESSAGE_BYTES { MAX_MESSAGE_BYTES } else { cut };
            vec![send(body.slice(..cut)), send(body.slice(cut..))]
        }
        false => vec![send(body.clone())],
    })
}

pub fn is_json(terms: &Append) -> bool {
    terms.form.as_ref().is_some_and(|form| json::is_json(&form.content_type))
}

fn producer(head: &impl Head) -> Result<Option<Producer>, Problem> {
    let number = |field| head.field(field).map(|text| text.map(headers::number));
    match (head.field(Field::ProducerId)?, number(Field::ProducerEpoch)?, number(Field::ProducerSeq)?) {
        (None, None, None) => Ok(None),
        (Some(id), Some(Some(epoch)), Some(Some(seq))) if !id.is_empty() => {
            Ok(Some(Producer { id: head.keep(id), epoch, seq }))
        }
        _ => Err(Problem::bad_request(
            "Producer-Id, Producer-Epoch and Producer-Seq go together: a name, and two whole numbers below 2^53",
        )),
    }
}
