//! The records for Python, where each head is one `struct.Struct`.

use heck::ToSnakeCase;
use runnel_client_bridge::{Command, Event, Layout, Type};

use crate::{NOTICE, is_tail, size};

/// Python compares a tag with one after another, so these come right behind the first.
const FREQUENT_EVENTS: [&str; 4] = ["Done", "Message", "Item", "TailMessage"];

pub fn generate() -> Vec<String> {
    let mut lines =
        vec![format!("\"\"\"{NOTICE}\"\"\"\n\nfrom struct import Struct\nfrom typing import Protocol\n")];
    for (verb, layouts) in [("pack", Command::LAYOUTS), ("unpack_from", Event::LAYOUTS)] {
        for layout in layouts {
            let codes: String = layout.fields.iter().map(|&(_, kind)| code(kind)).collect();
            lines.push(format!("_{verb}_{} = Struct(\"<B{codes}\").{verb}", layout.name.to_snake_case()));
        }
    }
    for (tag, layout) in Command::LAYOUTS.iter().enumerate() {
        writer(tag, layout, &mut lines);
    }
    lines.push("\n\nclass Events(Protocol):".into());
    for layout in Event::LAYOUTS {
        let parameters = [vec!["self".into()], parameters(layout)].concat().join(", ");
        lines.push(format!("    def on_{}({parameters}) -> None: ...", layout.name.to_snake_case()));
    }
    lines.push("\n\ndef dispatch(batch: bytes, to: Events) -> None:".into());
    lines.push("    at, end = 0, len(batch)\n    while at < end:\n        tag = batch[at]".into());
    let mut events = Vec::from_iter(Event::LAYOUTS.iter().enumerate());
    events.sort_by_key(|(tag, layout)| *tag != 0 && !FREQUENT_EVENTS.contains(&layout.name));
    for (tag, layout) in events {
        reader(tag, layout, &mut lines);
    }
    lines.push("        else:\n            raise ValueError(\"an event's tag is unknown\")".into());
    lines
}

fn writer(tag: usize, layout: &Layout, lines: &mut Vec<String>) {
    let name = layout.name.to_snake_case();
    lines.push(format!("\n\ndef {name}({}) -> bytes:", parameters(layout).join(", ")));
    let (mut head, mut tails) = (tag.to_string(), String::new());
    for &(field, kind) in layout.fields {
        let value = if kind == Type::Text { format!("{field}_utf8") } else { field.into() };
        if kind == Type::Text {
            lines.push(format!("    {value} = {field}.encode(errors=\"replace\")"));
        }
        if is_tail(kind) {
            head += &format!(", len({value})");
            tails += &format!(" + {value}");
        } else {
            head += &format!(", {value}");
        }
    }
    lines.push(format!("    return _pack_{name}({head}){tails}"));
}

/// A tail's variable holds its length.
fn reader(tag: usize, layout: &Layout, lines: &mut Vec<String>) {
    let name = layout.name.to_snake_case();
    lines.push(format!("        {} tag == {tag}:", if tag == 0 { "if" } else { "elif" }));
    if !layout.fields.is_empty() {
        let fields: Vec<_> = layout.fields.iter().map(|&(field, _)| field).collect();
        lines.push(format!("            _, {} = _unpack_from_{name}(batch, at)", fields.join(", ")));
    }
    let value = |&(field, kind): &(&str, Type)| match kind {
        Type::Bytes => format!("batch[at : (at := at + {field})]"),
        Type::Text => format!("batch[at : (at := at + {field})].decode()"),
        _ => field.into(),
    };
    let values: Vec<_> = layout.fields.iter().map(value).collect();
    lines.push(format!(
        "            at += {}\n            to.on_{name}({})",
        size(layout),
        values.join(", ")
    ));
}

fn code(kind: Type) -> char {
    match kind {
        Type::Bool => '?',
        Type::U32 | Type::Bytes | Type::Text => 'I',
        Type::U64 => 'Q',
        Type::F64 => 'd',
    }
}

fn parameters(layout: &Layout) -> Vec<String> {
    let annotation = |kind| match kind {
        Type::Bool => "bool",
        Type::U32 | Type::U64 => "int",
        Type::F64 => "float",
        Type::Bytes => "bytes",
        Type::Text => "str",
    };
    layout.fields.iter().map(|&(name, kind)| format!("{name}: {}", annotation(kind))).collect()
}
