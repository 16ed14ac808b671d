//! The records for TypeScript. `core/batch.ts` has the methods for single fields.

use heck::ToLowerCamelCase;
use runnel_client_bridge::{Command, Event, Layout, Type};

use crate::{NOTICE, size};

pub fn generate() -> Vec<String> {
    let mut lines = vec![format!("// {NOTICE}\n\nimport {{ type Reader, Writer }} from \"./batch.js\";\n")];
    lines.push("export class Commands extends Writer {".into());
    for (tag, layout) in Command::LAYOUTS.iter().enumerate() {
        let (name, parameters) =
            (layout.name.to_lower_camel_case(), parameters(layout, "Uint8Array | string"));
        lines.push(format!("  {name}({parameters}): void {{\n    this.begin({tag}, {});", size(layout)));
        for (offset, field, kind) in fields(layout) {
            lines.push(format!("    this.put{kind:?}({offset}, {field});"));
        }
        lines.push("  }".into());
    }
    lines.push(
        "}\n\n/** Bytes are views of the core's memory, which last only until the handler returns. */".into(),
    );
    lines.push("export interface Events {".into());
    for layout in Event::LAYOUTS {
        lines.push(format!("  on{}({}): void;", layout.name, parameters(layout, "Uint8Array")));
    }
    lines.push("}\n\nexport function dispatch(batch: Reader, to: Events): void {".into());
    lines.push("  while (batch.hasMore()) {\n    switch (batch.tag()) {".into());
    for (tag, layout) in Event::LAYOUTS.iter().enumerate() {
        let values: Vec<_> =
            fields(layout).map(|(offset, _, kind)| format!("batch.get{kind:?}({offset})")).collect();
        lines.push(format!("      case {tag}:\n        batch.begin({});", size(layout)));
        lines.push(format!("        to.on{}({});\n        break;", layout.name, values.join(", ")));
    }
    lines.push(
        "      default:\n        throw new Error(\"an event's tag is unknown\");\n    }\n  }\n}".into(),
    );
    lines
}

/// Each field's offset in its record, name and type.
fn fields(layout: &Layout) -> impl Iterator<Item = (usize, String, Type)> {
    layout.fields.iter().scan(1, |next, &(name, kind)| {
        let offset = std::mem::replace(next, *next + kind.size());
        Some((offset, name.to_lower_camel_case(), kind))
    })
}

fn parameters(layout: &Layout, bytes: &str) -> String {
    let parameter = |(_, name, kind)| match kind {
        Type::Bool => format!("{name}: boolean"),
        Type::U32 | Type::U64 | Type::F64 => format!("{name}: number"),
        Type::Bytes => format!("{name}: {bytes}"),
        Type::Text => format!("{name}: string"),
    };
    fields(layout).map(parameter).collect::<Vec<_>>().join(", ")
}
