//! Keeps what is for a conversation's handlers from those who may only read it: steps' results, and messages' headers.
//!
//! Every record keeps its position, so such a reader comes to the same turns as any other.

use bytes::Bytes;
use runnel_model::ids::ConnectionId;
use runnel_proto::grants::Scope;
use runnel_proto::wire::{Call, Message, call};

use super::context::LeaderContext;
use super::reply_to::ReplyTo;

const STEP_START: &[u8] = br#"{"type":"step","#;
const EMPTY_STEP: &[u8] = br#"{"type":"step"}"#;

/// Whether a call reads a topic of turns without `consume` on its channel.
#[inline]
pub fn is_redacted(from: ConnectionId, call: &Call, cx: &LeaderContext) -> bool {
    let needs_only_read = match call.kind {
        Some(call::Kind::Read(_)) => true,
        Some(call::Kind::Follow(_)) => call.token == 0,
        _ => false,
    };
    needs_only_read
        && cx.topic_named(&call.topic).is_some_and(|topic| topic.holds_turns)
        && cx.local.clients.all.get(&from).is_none_or(|connection| match &connection.grants {
            Some(grants) => !grants.consumes_in_any_group(Scope::Channel(&call.topic, &call.channel)),
            // A node's HTTP server reads on behalf of a caller only if that one lacks `consume`.
            None => !call.on_behalf_of.is_empty(),
        })
}

impl ReplyTo {
    /// The messages as this call may see them.
    #[inline]
    pub fn visible(self, mut messages: Vec<Message>) -> Vec<Message> {
        if self.is_redacted {
            for message in &mut messages {
                message.headers.clear();
                if message.body.starts_with(STEP_START) {
                    message.body = Bytes::from_static(EMPTY_STEP);
                }
            }
        }
        messages
    }
}
