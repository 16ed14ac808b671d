//! The JSON of the extensions. Its keys are those of the command line's `--json`.

use base64::prelude::{BASE64_STANDARD, Engine};
use runnel_client::{Bytes, ChannelInfo, Expiry, GroupInfo, Header, NEVER, Paused, Position, wire};
use serde::Deserialize;
use serde_json::{Value, json};

use super::hold::HeldOffset;
use crate::Problem;
use crate::streams::asked::{Asked, Family};

/// Whether the request or its answer has messages one by one, in place of the channel's content.
pub fn lists_messages(asked: &Asked) -> Result<bool, Problem> {
    if asked.family != Family::Topics {
        return Ok(false);
    }
    match asked.parameter("format")? {
        None => Ok(false),
        Some("messages") => Ok(true),
        Some(_) => Err(Problem::bad_request("`format` can only be messages")),
    }
}

pub fn channel(channel: &ChannelInfo) -> Value {
    let form = channel.form.clone().unwrap_or_default();
    let (ttl, expires_at) = match form.expiry {
        Some(Expiry::Ttl(span)) => (Some(span), None),
        Some(Expiry::ExpiresAt(time)) => (None, Some(time)),
        None => (None, None),
    };
    json!({
        "exists": channel.exists,
        "first": channel.first.map(text),
        "last": channel.last.map(text),
        "content_type": Some(form.content_type).filter(|text| !text.is_empty()),
        "closed": form.closed,
        "abandoned": form.abandoned,
        "abandon_after": Some(form.abandon_after).filter(|&span| span != 0),
        "ttl": ttl,
        "expires_at": expires_at,
        "active_at": channel.exists.then_some(channel.active_at),
        "unread_bytes": channel.unread_bytes,
        "groups": channel.groups.iter().map(group).collect::<Value>(),
        "shard": channel.shard,
        "leader": channel.leader,
        "nodes": channel.nodes,
    })
}

fn group(group: &GroupInfo) -> Value {
    json!({
        "name": group.name,
        "committed": text(group.committed.unwrap_or_default()),
        "unread": group.unread,
        "holder": group.holder,
        "paused": paused(group.paused.unwrap_or_default()),
    })
}

pub fn paused(paused: Paused) -> Value {
    let end = |time| match time {
        0 => Value::Null,
        NEVER => "never".into(),
        time => time.into(),
    };
    json!({
        "suspended_until": end(paused.suspended_until),
        "retry_at": end(paused.retry_at),
        "attempts": paused.attempts,
        "parked": paused.parked,
    })
}

pub fn held(held: wire::Held) -> Value {
    let offset = HeldOffset::from(held);
    json!({
        "hold": held.token,
        "offset": offset.to_string(),
        "committed": text(offset.position),
        "paused": paused(held.paused.unwrap_or_default()),
    })
}

pub fn message(message: &wire::Message, offset: String) -> Value {
    let header = |header: &Header| with_bytes(json!({ "name": header.name }), "value", &header.value);
    let object = json!({
        "position": message.position.map(text),
        "offset": offset,
        "time": message.time,
        "headers": message.headers.iter().map(header).collect::<Value>(),
    });
    with_bytes(object, "body", &message.body)
}

fn text(position: Position) -> String {
    position.to_string()
}

fn with_bytes(mut object: Value, key: &str, bytes: &[u8]) -> Value {
    match str::from_utf8(bytes) {
        Ok(text) => object[key] = text.into(),
        Err(_) => object[format!("{key}_base64")] = BASE64_STANDARD.encode(bytes).into(),
    }
    object
}

#[derive(Deserialize)]
struct Posted {
    body: Option<String>,
    body_base64: Option<String>,
    #[serde(default)]
    headers: Vec<PostedHeader>,
}

#[derive(Deserialize)]
struct PostedHeader {
    name: String,
    value: Option<String>,
    value_base64: Option<String>,
}

/// The messages in a POST's body. What a read has answered will do.
pub fn sends(body: &[u8]) -> Result<Vec<wire::Send>, Problem> {
    let posted: Vec<Posted> = serde_json::from_slice(crate::streams::json::text(body))
        .map_err(|why| Problem::bad_request(format!("the body is not an array of messages: {why}")))?;
    let header = |PostedHeader { name, value, value_base64 }| {
        bytes("value", value, value_base64).map(|value| Header { name, value })
    };
    let send = |Posted { body, body_base64, headers }| {
        let headers = headers.into_iter().map(header).collect::<Result<_, _>>()?;
        Ok(wire::Send { body: bytes("body", body, body_base64)?, headers })
    };
    posted.into_iter().map(send).collect()
}

/// The bytes that one of the two forms of `key` gives.
pub fn bytes(key: &str, text: Option<String>, encoded: Option<String>) -> Result<Bytes, Problem> {
    let bytes = match (text, encoded) {
        (Some(text), None) => Some(text.into()),
        (None, Some(encoded)) => BASE64_STANDARD.decode(encoded).ok().map(Bytes::from),
        _ => None,
    };
    bytes.ok_or_else(|| {
        Problem::bad_request(format!("give either `{key}`, or `{key}_base64` in padded base64"))
    })
}
