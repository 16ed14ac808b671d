//! Generates each host's writer of commands and reader of events from `src/records.rs`, and checks that the committed
//! files are current. `REGENERATE=1` writes them.

mod go;
mod python;
mod typescript;

use std::path::Path;

use runnel_client_bridge::{Layout, Type};

const NOTICE: &str =
    "Generated from crates/client-bridge/src/records.rs, which describes each record. Do not edit.";

/// The size of a record without its tails.
fn size(layout: &Layout) -> usize {
    1 + layout.fields.iter().map(|(_, kind)| kind.size()).sum::<usize>()
}

fn is_tail(kind: Type) -> bool {
    matches!(kind, Type::Bytes | Type::Text)
}

fn check(file: &str, lines: Vec<String>) {
    let (path, text) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(file), lines.join("\n") + "\n");
    if std::env::var_os("REGENERATE").is_some() {
        std::fs::write(&path, &text).unwrap();
    }
    let is_current = std::fs::read_to_string(path).unwrap() == text;
    assert!(is_current, "{file} is out of date. Run: REGENERATE=1 cargo test --workspace --test bindings");
}

#[test]
fn the_typescript_records_are_current() {
    check("clients/typescript/src/core/records.ts", typescript::generate());
}

#[test]
fn the_python_records_are_current() {
    check("clients/python/src/runnel/_records.py", python::generate());
}

#[test]
fn the_go_records_are_current() {
    check("clients/go/internal/core/records.go", go::generate());
}
