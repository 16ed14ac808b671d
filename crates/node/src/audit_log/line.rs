//! The text of the audit log's lines. `docs/operate/audit.md` lists the fields.

use std::fmt::Write;
use std::time::SystemTime;

use runnel_shard::audit::{Record, text};
use serde_json::{Map, Value, json};

/// A reason quotes up to three names.
const MAX_REASON_CHARS: usize = 400;

/// The members of a line that describe a record, each with a comma before it.
pub fn describe(record: &Record) -> String {
    let Record { subject, is_node, address, relayed_for, via, act, refusal } = record;
    let mut target = Map::new();
    for (field, name) in
        [("topic", act.topic), ("channel", act.channel), ("prefix", act.prefix), ("group", act.group)]
    {
        target.extend(name.map(|name| (field.to_owned(), text(name).into())));
    }
    let mut all = vec![("subject", json!(subject))];
    all.extend(is_node.then_some(("node_certificate", true.into())));
    all.push(("address", json!(address)));
    all.extend((!relayed_for.is_empty()).then(|| ("relayed_for", json!(relayed_for))));
    all.extend([("via", json!(via)), ("call", act.call.into()), ("target", target.into())]);
    all.extend((!act.detail.is_null()).then(|| ("detail", act.detail.clone())));
    all.push(("verdict", if refusal.is_some() { "denied" } else { "allowed" }.into()));
    if let Some(error) = refusal {
        let reason: String = error.message.chars().take(MAX_REASON_CHARS).collect();
        all.extend([("code", error.code().as_str_name().into()), ("reason", reason.into())]);
    }
    members(all)
}

pub fn members(all: impl IntoIterator<Item = (&'static str, Value)>) -> String {
    let mut json = String::new();
    for (name, value) in all {
        _ = write!(json, ",\"{name}\":");
        for character in value.to_string().chars() {
            match is_misleading(character) {
                true => _ = write!(json, "\\u{:04x}", u32::from(character)),
                false => json.push(character),
            }
        }
    }
    json
}

/// A whole line, dated now.
pub fn finish(members: &[&str]) -> String {
    let now = humantime::format_rfc3339_micros(SystemTime::now());
    format!("{{\"log\":\"audit\",\"time\":\"{now}\"{}}}\n", members.concat())
}

/// JSON lets these stand in a string, but a terminal or a splitter of lines would obey them.
fn is_misleading(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}
