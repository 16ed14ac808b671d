//! What the audit log calls a stream's request. The names are those of the native protocol's calls.

use axum::http::Method;
use runnel_node::audit::{Act, Purpose};
use serde_json::{Value, json};

use super::asked::Family;
use super::extensions::CALLS;

/// Of the query it takes only what it knows, since that may hold the access token.
pub fn act<'a>(
    method: &Method,
    family: Family,
    (topic, channel): (&'a [u8], &'a [u8]),
    parameters: &'a [(String, String)],
) -> Act<'a> {
    let parameter = |name| parameters.iter().find(|(key, _)| key == name).map(|(_, value)| value.as_str());
    // The other family ignores these, and does what its method says.
    let extension = |name| parameter(name).filter(|_| family == Family::Topics);
    let named = CALLS.into_iter().map(|(name, ..)| name).find(|&name| extension("call") == Some(name));
    let (call, purpose) = match (named, method) {
        (Some(call @ ("attach" | "inspect")), _) => (call, Purpose::Read),
        (Some(call), _) => (call, Purpose::Change),
        (None, &Method::GET) if parameter("live").is_some() => ("follow", Purpose::Poll),
        (None, &Method::GET) => ("read", Purpose::Read),
        (None, &Method::HEAD) => ("inspect", Purpose::Read),
        (None, &Method::DELETE) => ("delete", Purpose::Change),
        (None, _) => ("append", Purpose::Change),
    };
    let detail = match call {
        "delete" => json!({ "force": matches!(parameter("force"), Some("" | "true")) }),
        _ => Value::Null,
    };
    let group = extension("group").map(str::as_bytes);
    Act { call, purpose, topic: Some(topic), channel: Some(channel), prefix: None, group, detail }
}
