//! Channels and messages as the page gets them.

use axum::body::Bytes;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use runnel_client::{ChannelInfo, Expiry, GroupInfo, Message, Position};
use serde_json::{Value, json};

use crate::roles::Role;

pub const SHOWN_BODY_BYTES: usize = 2 << 10;
const SHOWN_HEADER_BYTES: usize = 256;

/// JSON that is written once, however many get it.
#[derive(Clone)]
pub struct Written(Bytes);

impl Written {
    pub fn of(value: &serde_json::Value) -> Written {
        Written(value.to_string().into())
    }
}

impl IntoResponse for Written {
    fn into_response(self) -> Response {
        ([(header::CONTENT_TYPE, "application/json")], self.0).into_response()
    }
}

pub fn is_suspended(channel: &ChannelInfo) -> bool {
    channel.suspended_without_groups_until != 0
        || channel.groups.iter().any(|group| group.paused.is_some_and(|paused| paused.suspended_until != 0))
}

pub fn describe(topic: &str, role: Role, channel: &ChannelInfo) -> Value {
    let group = |group: &GroupInfo| {
        let paused = group.paused.unwrap_or_default();
        json!({
            "name": group.name,
            "role": role.for_group(&group.name),
            "committed": group.committed.map(position),
            "unread": group.unread,
            "holder": group.holder,
            "suspended_until": paused.suspended_until,
            "retry_at": paused.retry_at,
            "attempts": paused.attempts,
            "parked": paused.parked,
            "failure_reason": group.failure_reason,
        })
    };
    let form = channel.form.clone().unwrap_or_default();
    json!({
        "topic": topic,
        "name": String::from_utf8_lossy(&channel.name),
        "role": role,
        "exists": channel.exists,
        "is_suspended": is_suspended(channel),
        "generation": channel.generation,
        "first": channel.first.map(position),
        "last": channel.last.map(position),
        "active_at": channel.active_at,
        "content_type": form.content_type,
        "closed": form.closed,
        "ttl": if let Some(Expiry::Ttl(ttl)) = form.expiry { Some(ttl) } else { None },
        "expires_at": if let Some(Expiry::ExpiresAt(time)) = form.expiry { Some(time) } else { None },
        "unread_bytes": channel.unread_bytes,
        "unread_since": channel.unread_since,
        "shard": channel.shard,
        "leader": channel.leader,
        "nodes": channel.nodes,
        "groups": channel.groups.iter().map(group).collect::<Value>(),
    })
}

fn position(position: Position) -> Value {
    json!({ "life": position.life, "seq": position.seq })
}

pub fn message(message: &Message) -> Value {
    let headers =
        message.headers.iter().map(|header| json!([header.name, excerpt(&header.value, SHOWN_HEADER_BYTES)]));
    json!({
        "position": position(message.position),
        "time": message.time,
        "headers": headers.collect::<Value>(),
        "body": excerpt(&message.body, SHOWN_BODY_BYTES),
    })
}

/// The start of some bytes, as text if they are, and otherwise in hexadecimal.
fn excerpt(bytes: &[u8], most: usize) -> Value {
    let (text, shown) = match str::from_utf8(bytes) {
        Ok(text) => {
            let end = text.floor_char_boundary(most);
            (Ok(&text[..end]), end)
        }
        Err(_) => (Err(()), bytes.len().min(most / 8)),
    };
    let hex = || bytes[..shown].iter().map(|byte| format!("{byte:02x}")).collect::<Vec<_>>().join(" ");
    json!({
        "text": text.map_or_else(|()| hex(), str::to_owned),
        "is_binary": text.is_err(),
        "is_cut": shown < bytes.len(),
        "bytes": bytes.len(),
    })
}
