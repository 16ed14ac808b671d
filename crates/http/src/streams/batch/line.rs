//! One line of a batch. It stands for a POST: its keys are that request's URL, headers and body.

use std::borrow::Cow;

use runnel_client::limits::{fit_one_append, kept_reason};
use runnel_client::{Append, Bytes};
use runnel_proto::name;
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::Problem;
use crate::streams::asked::Family;
use crate::streams::preconditions::Required;
use crate::streams::receipt::Posted;
use crate::streams::terms::{self, Field, Head};
use crate::streams::{body, extensions, headers, parts};

/// An unknown key is refused, since it may be a misspelt condition.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Line<'a> {
    /// The batch that it is a part of.
    #[serde(skip)]
    batch: Option<&'a Bytes>,

    #[serde(borrow)]
    stream: Option<Text<'a>>,
    topic: Option<Text<'a>>,
    channel: Option<Text<'a>>,

    #[serde(default, deserialize_with = "even_if_null")]
    json: Option<&'a RawValue>,
    body: Option<Text<'a>>,
    body_base64: Option<String>,
    messages: Option<&'a RawValue>,

    content_type: Option<Text<'a>>,
    closed: Option<bool>,
    ttl: Option<&'a RawValue>,
    expires_at: Option<Text<'a>>,
    abandon_after: Option<&'a RawValue>,
    stream_seq: Option<Text<'a>>,
    if_match: Option<Text<'a>>,
    if_none_match: Option<Text<'a>>,
    producer_id: Option<Text<'a>>,
    producer_epoch: Option<&'a RawValue>,
    producer_seq: Option<&'a RawValue>,
}

/// A string that is copied only if it has an escape. A bare `Option<Cow>` is always copied.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

fn even_if_null<'a, D: Deserializer<'a>>(value: D) -> Result<Option<&'a RawValue>, D::Error> {
    Deserialize::deserialize(value).map(Some)
}

fn text<'t>(value: &'t Option<Text>) -> Option<&'t str> {
    value.as_ref().map(|text| &*text.0)
}

impl<'a> Line<'a> {
    pub fn parse(batch: &'a Bytes, line: &'a [u8]) -> Result<Line<'a>, Problem> {
        // Serde would take an array for the fields in their order.
        if !line.trim_ascii_start().starts_with(b"{") {
            return Err(Problem::bad_request("each line of a batch must be one JSON object"));
        }
        // The reason may quote the line, and the answer must stay within the room that was made for it.
        let refusal = |why: String| format!("the line is not one append in JSON: {}", kept_reason(&why));
        let line = str::from_utf8(line).map_err(|why| Problem::bad_request(refusal(why.to_string())))?;
        let line =
            serde_json::from_str(line).map_err(|why| Problem::bad_request(refusal(why.to_string())))?;
        Ok(Line { batch: Some(batch), ..line })
    }

    /// The topic and the channel's name.
    pub fn target(&self) -> Result<(&str, &str), Problem> {
        match (text(&self.stream), text(&self.topic), text(&self.channel)) {
            (Some(path), None, None) => Ok((name::STREAMS, path)),
            (None, topic, Some(channel)) => Ok((topic.unwrap_or(name::DEFAULT), channel)),
            _ => Err(Problem::bad_request("give either `stream`, or `channel` with or without `topic`")),
        }
    }

    pub fn append(&self, channel: &str) -> Result<(Append, Posted), Problem> {
        let body = match (self.json, text(&self.body), &self.body_base64, self.messages) {
            (None, None, None, None) => Bytes::new(),
            (Some(json), None, None, None) => self.keep(json.get()),
            (None, Some(text), None, None) => self.keep(text),
            (None, None, Some(encoded), None) => extensions::bytes("body", None, Some(encoded.clone()))?,
            (None, None, None, Some(_)) if self.family() == Family::Stream => {
                return Err(Problem::bad_request("`messages` goes with `channel`, and not with `stream`"));
            }
            // Its size bounds what it takes while it is parsed, before room is made for its messages.
            (None, None, None, Some(list)) if list.get().len() > body::WHOLE_BYTES => {
                return Err(body::too_large(body::WHOLE_BYTES));
            }
            (None, None, None, Some(_)) => Bytes::new(),
            _ => {
                return Err(Problem::bad_request(
                    "give only one of `json`, `body`, `body_base64` and `messages`",
                ));
            }
        };
        let mut append = terms::of_post(self, Required::of(self)?, !body.is_empty())?;
        append.messages = match self.messages {
            Some(list) => extensions::sends(list.get().as_bytes())
                .map_err(|problem| Problem { message: kept_reason(&problem.message).into(), ..problem })?,
            None => terms::messages(self.family(), &append, &body)?,
        };
        // A POST would store it in parts. As a repeat of that POST, it would pass for stored if the first part was.
        if !fit_one_append(&append.messages, channel.as_bytes()) && parts::are_allowed(&append, self.family())
        {
            return Err(parts::refusal("a line is one append"));
        }
        let has_body = !body.is_empty() || self.messages.is_some();
        terms::check_not_empty(&append, has_body)?;
        let posted = Posted::new(self.family(), &append, has_body);
        Ok((append, posted))
    }
}

impl Head for Line<'_> {
    fn family(&self) -> Family {
        if self.stream.is_some() { Family::Stream } else { Family::Topics }
    }

    fn closes(&self) -> bool {
        self.closed == Some(true)
    }

    /// Only text that had an escape is copied.
    fn keep(&self, text: &str) -> Bytes {
        match self.batch.filter(|batch| batch.as_ptr_range().contains(&text.as_ptr())) {
            Some(batch) => batch.slice_ref(text.as_bytes()),
            None if text == name::STREAMS => name::STREAMS.into(),
            None if text == name::DEFAULT => name::DEFAULT.into(),
            None => Bytes::copy_from_slice(text.as_bytes()),
        }
    }

    fn field(&self, field: Field) -> Result<Option<&str>, Problem> {
        let value = match field {
            Field::ContentType => text(&self.content_type).or(Some(match self {
                Line { json: Some(_), .. } => "application/json",
                Line { body: Some(_), .. } => "text/plain",
                _ => headers::BYTES,
            })),
            Field::Ttl => self.ttl.map(RawValue::get),
            Field::ExpiresAt => text(&self.expires_at),
            Field::AbandonAfter => self.abandon_after.map(RawValue::get),
            Field::Seq => text(&self.stream_seq),
            Field::IfMatch => text(&self.if_match),
            Field::IfNoneMatch => text(&self.if_none_match),
            Field::ProducerId => text(&self.producer_id),
            Field::ProducerEpoch => self.producer_epoch.map(RawValue::get),
            Field::ProducerSeq => self.producer_seq.map(RawValue::get),
        };
        match value.is_none_or(|text| text.bytes().all(|byte| matches!(byte, b'\t' | b' '..=b'~'))) {
            true => Ok(value),
            false => Err(Problem::bad_request(format!("{} must be printable ASCII", field.header()))),
        }
    }
}
