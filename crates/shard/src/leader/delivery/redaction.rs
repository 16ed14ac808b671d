//! Keeps private messages from those who may only read a channel. In a topic of turns, all headers are private too.
//!
//! Every message keeps its position, so such a reader comes to the same turns as any other.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bytes::Bytes;
use runnel_model::channel::Key;
use runnel_model::ids::ConnectionId;
use runnel_proto::grants::Scope;
use runnel_proto::wire::{Call, Message, call};
use serde_json::value::RawValue;

use crate::leader::context::LeaderContext;

/// What a topic of turns shows in place of a private record.
const EMPTY_STEP: &[u8] = br#"{"type":"step"}"#;
/// What a topic of turns shows in place of an AG-UI event that may hold a tool's result.
const EMPTY_EVENT: &str = r#"{"type":"ag_ui","event":null}"#;

/// What a call's answer must leave out.
#[derive(Clone, Copy, Debug)]
pub enum Redaction {
    Nothing,
    /// The bodies and headers of private messages.
    Private,
    /// Those, every other header, and the steps and AG-UI events that were stored before there was a flag.
    Turns,
}

impl Redaction {
    #[inline]
    pub fn of(from: ConnectionId, call: &Call, cx: &LeaderContext) -> Redaction {
        let needs_only_read = match call.kind {
            Some(call::Kind::Read(_)) => true,
            Some(call::Kind::Follow(_)) => call.token == 0,
            _ => false,
        };
        match needs_only_read {
            true => {
                Redaction::of_reader(from, (&call.topic, &call.channel), !call.on_behalf_of.is_empty(), cx)
            }
            false => Redaction::Nothing,
        }
    }

    /// Decides again for a call that has many answers, since its topic or its token may have changed. A connection's
    /// rights never narrow.
    #[inline]
    pub fn review(&mut self, from: ConnectionId, key: Key, cx: &LeaderContext) {
        if !matches!(self, Redaction::Nothing)
            && let Some(eras) = cx.state.summary.eras(key.topic)
        {
            *self = Redaction::of_reader(from, (eras.topic().name.as_bytes(), key.name), true, cx);
        }
    }

    fn of_reader(
        from: ConnectionId,
        (topic, channel): (&[u8], &[u8]),
        is_on_behalf: bool,
        cx: &LeaderContext,
    ) -> Redaction {
        let lacks_consume =
            cx.local.clients.all.get(&from).is_none_or(|connection| match &connection.grants {
                Some(grants) => !grants.consumes_in_any_group(Scope::Channel(topic, channel)),
                // A node's HTTP server reads on behalf of a caller only if that one lacks `consume`.
                None => is_on_behalf,
            });
        if !lacks_consume {
            Redaction::Nothing
        } else if cx.topic_named(topic).is_some_and(|topic| topic.holds_turns) {
            Redaction::Turns
        } else {
            Redaction::Private
        }
    }

    /// The messages as the call may see them.
    #[inline]
    pub fn apply(self, mut messages: Vec<Message>) -> Vec<Message> {
        match self {
            Redaction::Nothing => {}
            Redaction::Private => {
                for message in messages.iter_mut().filter(|message| message.is_private()) {
                    (message.body, message.headers) = Default::default();
                }
            }
            Redaction::Turns => {
                for message in &mut messages {
                    if message.is_private() || is_step(&message.body) {
                        message.body = Bytes::from_static(EMPTY_STEP);
                    } else if let Some(body) = without_unvetted_events(&message.body) {
                        message.body = body.into();
                    }
                    message.headers.clear();
                }
            }
        }
        messages
    }
}

/// Disk formats 5 to 7 have no flag, and a copy of a conversation's bodies loses it. This finds a record's type as a
/// transcript does, so whatever a handler would be given as a step stays private.
fn is_step(body: &[u8]) -> bool {
    memchr::memmem::find(body, br#""step""#).is_some()
        && has_type(&fields_of(&String::from_utf8_lossy(body)), r#""step""#)
}

/// Up to disk format 7, the adapter for AG-UI stored an agent's events whole, with any results of tools in them.
/// Later libraries write `vetted` into each such part. One record does not show whether its conversation has had a
/// result, so every part without that mark is emptied. Gives nothing if the record has none.
fn without_unvetted_events(body: &[u8]) -> Option<String> {
    memchr::memmem::find(body, br#""ag_ui""#)?;
    let record = str::from_utf8(body).ok()?;
    let stored = fields_of(record).get("parts")?.get();
    let parts: Vec<&RawValue> = serde_json::from_str(stored).ok()?;
    let is_unvetted = |part: &RawValue| {
        let fields = fields_of(part.get());
        // A shorter part has no event, and a record must not grow beyond a message's limit.
        part.get().len() > EMPTY_EVENT.len()
            && has_type(&fields, r#""ag_ui""#)
            && !fields.contains_key("vetted")
    };
    parts.iter().any(|part| is_unvetted(part)).then(|| {
        let shown: Vec<_> =
            parts.iter().map(|part| if is_unvetted(part) { EMPTY_EVENT } else { part.get() }).collect();
        record.replace(stored, &format!("[{}]", shown.join(",")))
    })
}

type Fields<'a> = BTreeMap<Cow<'a, str>, &'a RawValue>;

/// What is not an object has no fields.
fn fields_of(json: &str) -> Fields<'_> {
    serde_json::from_str(json).unwrap_or_default()
}

fn has_type(fields: &Fields, quoted: &str) -> bool {
    fields.get("type").is_some_and(|kind| kind.get() == quoted)
}
