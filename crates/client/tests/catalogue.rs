//! `docs/reference/errors.md` lists every code, with its number and its very words, and no others.

use runnel_client::Code;

/// Far above any code, so that a gap in the numbers hides nothing.
const HIGHEST_NUMBER: i32 = 1_000;

#[test]
fn the_catalogue_matches_the_codes() {
    let page = include_str!("../../../docs/reference/errors.md");
    let cells = |line: &'static str| line.split('|').map(str::trim).collect::<Vec<_>>();
    let listed: Vec<_> = (page.lines().filter(|line| line.starts_with("| `")).map(cells))
        .map(|cells| format!("{} {} {}", cells[1], cells[2], cells[3]))
        .collect();
    let known: Vec<_> = (0..=HIGHEST_NUMBER)
        .filter_map(|number| Code::try_from(number).ok())
        .map(|code| format!("`{}` {} {}", code.as_str_name(), code as i32, code.explanation()))
        .collect();
    assert_eq!(listed, known);
}
