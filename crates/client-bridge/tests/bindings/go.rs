//! The records for Go. `internal/core/batch.go` has the methods for single fields.

use heck::ToLowerCamelCase;
use runnel_client_bridge::{Command, Event, Layout, Type};

use crate::{NOTICE, is_tail, size};

pub fn generate() -> Vec<String> {
    let mut lines = vec![format!("// {NOTICE}\n\npackage core\n")];
    for (tag, layout) in Command::LAYOUTS.iter().enumerate() {
        lines.push(format!(
            "func (c *Commands) {}({}) {{\n\tc.begin({tag})",
            layout.name,
            parameters(layout)
        ));
        lines.extend(fields(layout).map(|(name, kind)| format!("\tc.put{kind:?}({name})")));
        let tails = fields(layout).filter(|&(_, kind)| is_tail(kind));
        lines.extend(tails.map(|(name, _)| format!("\t*c = append(*c, {name}...)")));
        lines.push("}\n".into());
    }
    lines.push(
        "// Events handles a batch. Bytes are views of the core's memory, and last until the method returns."
            .into(),
    );
    lines.push("type Events interface {".into());
    lines.extend(Event::LAYOUTS.iter().map(|layout| format!("\tOn{}({})", layout.name, parameters(layout))));
    lines.push("}\n\nfunc dispatch(r *reader, to Events) {".into());
    lines.push("\tfor len(r.rest) > 0 {\n\t\tswitch r.rest[0] {".into());
    for (tag, layout) in Event::LAYOUTS.iter().enumerate() {
        let values: Vec<_> = fields(layout).map(|(_, kind)| format!("r.get{kind:?}()")).collect();
        lines.push(format!("\t\tcase {tag}:\n\t\t\tr.begin({})", size(layout)));
        lines.push(format!("\t\t\tto.On{}({})", layout.name, values.join(", ")));
    }
    lines.push("\t\tdefault:\n\t\t\tpanic(\"an event's tag is unknown\")\n\t\t}\n\t}\n}".into());
    lines
}

fn fields(layout: &Layout) -> impl Iterator<Item = (String, Type)> {
    layout.fields.iter().map(|&(name, kind)| (name.to_lower_camel_case(), kind))
}

fn parameters(layout: &Layout) -> String {
    let parameter = |(name, kind)| match kind {
        Type::Bool => format!("{name} bool"),
        Type::U32 => format!("{name} uint32"),
        Type::U64 => format!("{name} uint64"),
        Type::F64 => format!("{name} float64"),
        Type::Bytes => format!("{name} []byte"),
        Type::Text => format!("{name} string"),
    };
    fields(layout).map(parameter).collect::<Vec<_>>().join(", ")
}
