//! Generates the table of `docs/reference/errors.md` from the codes, their messages and their comments in `runnel.proto`.

use std::fmt::Write;

use runnel_client::Code;

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference/errors.md");
/// The page is written by hand up to this line.
const MARKER: &str =
    "<!-- The rest is generated: UPDATE_EXPECT=1 cargo test --workspace --test catalogue -->\n";

#[test]
fn the_reference_of_errors_is_current() {
    let proto = include_str!("../../proto/proto/runnel.proto");
    let codes = proto.split_once("enum Code {").unwrap().1.split_once('}').unwrap().0;
    let mut table = "| Code | Number | Usual message | Notes |\n|---|---|---|---|\n".to_owned();
    let mut notes = vec![];
    for line in codes.trim().lines().map(str::trim) {
        if let Some(comment) = line.strip_prefix("// ") {
            notes.push(comment);
        } else if let Some((name, _)) = line.split_once(" = ") {
            let code = Code::from_str_name(name).unwrap();
            let notes = std::mem::take(&mut notes).join(" ");
            writeln!(table, "| `{name}` | {} | {} | {notes} |", code as i32, code.explanation()).unwrap();
        }
    }
    let page = std::fs::read_to_string(PAGE).unwrap();
    let (preface, _) = page.split_once(MARKER).unwrap();
    expect_test::expect_file![PAGE].assert_eq(&format!("{preface}{MARKER}\n{table}"));
}
