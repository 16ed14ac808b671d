//! What `--json` prints. Scripts depend on these keys, so they are spelled out here and not derived from
//! the wire's types.
//!
//! Positions are in the text form that sorts. Times and durations are milliseconds, or "never".

use base64::prelude::{BASE64_STANDARD, Engine};
use runnel_client::{ChannelInfo, Expiry, Failure, GroupInfo, Message, NEVER, NodeStatus, Paused, Topic};
use serde_json::{Value, json};

pub fn done() -> Value {
    json!({ "outcome": "ok" })
}

pub fn failure(failure: &Failure) -> Value {
    let outcome = match failure {
        Failure::Refused(_) => "refused",
        Failure::Unknown(_) => "unknown",
    };
    json!({ "outcome": outcome, "code": failure.code().as_str_name(), "message": failure.error().message })
}

pub fn message(message: &Message) -> Value {
    let headers = message.headers.iter();
    let headers = headers.map(|header| with_bytes(json!({ "name": header.name }), "value", &header.value));
    let object = json!({
        "position": message.position.to_string(),
        "time": message.time,
        "headers": headers.collect::<Value>(),
    });
    with_bytes(object, "body", &message.body)
}

pub fn channel(channel: &ChannelInfo) -> Value {
    let form = channel.form.clone().unwrap_or_default();
    json!({
        "name": String::from_utf8_lossy(&channel.name),
        "exists": channel.exists,
        "first": channel.first.map(|position| position.to_string()),
        "last": channel.last.map(|position| position.to_string()),
        "generation": channel.generation,
        "active_at": channel.exists.then_some(channel.active_at),
        "content_type": Some(&form.content_type).filter(|name| !name.is_empty()),
        "closed": form.closed,
        "abandoned": form.abandoned,
        "abandon_after": (form.abandon_after != 0).then(|| millis(form.abandon_after)),
        "ttl": if let Some(Expiry::Ttl(ttl)) = form.expiry { Some(millis(ttl)) } else { None },
        "expires_at": if let Some(Expiry::ExpiresAt(time)) = form.expiry { Some(millis(time)) } else { None },
        "unread_bytes": channel.unread_bytes,
        "unread_since": unless_zero(channel.unread_since),
        "groups": channel.groups.iter().map(group).collect::<Value>(),
        "suspended_without_groups_until": Some(channel.suspended_without_groups_until).filter(|&it| it != 0).map(millis),
        "shard": channel.shard,
        "leader": channel.leader,
        "nodes": channel.nodes,
    })
}

fn group(group: &GroupInfo) -> Value {
    json!({
        "name": group.name,
        "committed": group.committed.unwrap_or_default().to_string(),
        "unread": group.unread,
        "holder": group.holder,
        "paused": paused(&group.paused.unwrap_or_default()),
        "failure_reason": Some(&group.failure_reason).filter(|reason| !reason.is_empty()),
    })
}

pub fn paused(paused: &Paused) -> Value {
    json!({
        "suspended_until": unless_zero(paused.suspended_until).map(millis),
        "retry_at": unless_zero(paused.retry_at).map(millis),
        "attempts": paused.attempts,
        "parked": paused.parked,
    })
}

pub fn topic(topic: &Topic) -> Value {
    json!({
        "name": topic.name,
        "idle": millis(topic.idle),
        "history": millis(topic.history),
        "groups": topic.groups.iter().map(|group| group.name.as_str()).collect::<Value>(),
        "max_attempts": unless_zero(topic.max_attempts.into()),
        "backoff": millis(topic.backoff),
        "max_backoff": millis(topic.max_backoff),
        "max_message_bytes": topic.max_message_bytes,
        "max_unread_messages": unless_zero(topic.max_unread_messages),
        "max_unread_bytes": unless_zero(topic.max_unread_bytes),
        "max_channels": unless_zero(topic.max_channels),
        "max_topic_unread_bytes": unless_zero(topic.max_topic_unread_bytes),
        "quota_messages_per_second": unless_zero(topic.quota_messages_per_second),
        "quota_bytes_per_second": unless_zero(topic.quota_bytes_per_second),
        "quota_connections": unless_zero(topic.quota_connections),
        "quota_stored_bytes": unless_zero(topic.quota_stored_bytes),
        "holds_turns": topic.holds_turns,
    })
}

pub fn node(address: &str, status: &NodeStatus) -> Value {
    let replicas = status.replicas.iter().map(|replica| {
        json!({
            "shard": replica.shard,
            "role": replica.role().as_str_name(),
            "term": replica.term,
            "last_index": replica.last_index,
            "applied_index": replica.applied_index,
        })
    });
    json!({
        "node": status.node,
        "address": address,
        "state": status.state().as_str_name(),
        "detail": status.detail,
        "newest_format": status.newest_format,
        "replicas": replicas.collect::<Value>(),
        "counters": status.counters,
    })
}

/// Text stays readable, and other bytes go under a key of their own so that nobody takes them for text.
fn with_bytes(mut object: Value, key: &str, bytes: &[u8]) -> Value {
    match str::from_utf8(bytes) {
        Ok(text) => object[key] = text.into(),
        Err(_) => object[format!("{key}_base64")] = BASE64_STANDARD.encode(bytes).into(),
    }
    object
}

pub fn millis(millis: u64) -> Value {
    if millis == NEVER { "never".into() } else { millis.into() }
}

fn unless_zero(number: u64) -> Option<u64> {
    (number != 0).then_some(number)
}
