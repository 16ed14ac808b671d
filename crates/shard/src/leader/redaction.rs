//! Keeps private messages from those who may only read a channel. In a topic of turns, all headers are private too.
//!
//! Every message keeps its position, so such a reader comes to the same turns as any other.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bytes::Bytes;
use runnel_model::ids::ConnectionId;
use runnel_proto::grants::Scope;
use runnel_proto::wire::{Call, Message, call};
use serde_json::value::RawValue;

use super::context::LeaderContext;

/// What a topic of turns shows in place of a private record.
const EMPTY_STEP: &[u8] = br#"{"type":"step"}"#;

/// What a call's answer must leave out.
#[derive(Clone, Copy, Debug)]
pub enum Redaction {
    Nothing,
    /// The bodies and headers of private messages.
    Private,
    /// Those, every other header, and the steps that were stored without the flag.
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
        let lacks_consume = needs_only_read
            && cx.local.clients.all.get(&from).is_none_or(|connection| match &connection.grants {
                Some(grants) => !grants.consumes_in_any_group(Scope::Channel(&call.topic, &call.channel)),
                // A node's HTTP server reads on behalf of a caller only if that one lacks `consume`.
                None => !call.on_behalf_of.is_empty(),
            });
        if !lacks_consume {
            Redaction::Nothing
        } else if cx.topic_named(&call.topic).is_some_and(|topic| topic.holds_turns) {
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
    if memchr::memmem::find(body, br#""step""#).is_none() {
        return false;
    }
    serde_json::from_str::<BTreeMap<Cow<str>, &RawValue>>(&String::from_utf8_lossy(body))
        .is_ok_and(|fields| fields.get("type").is_some_and(|kind| kind.get() == r#""step""#))
}
