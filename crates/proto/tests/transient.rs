//! Python, TypeScript and the manual name the same transient failures as `Error::is_transient`.

use std::time::Duration;

use runnel_proto::{Code, Error};

/// Far above any code, so that a gap in the numbers hides nothing.
const HIGHEST_NUMBER: i32 = 1_000;

fn codes_in(text: &str) -> Vec<Code> {
    text.split(|it: char| !it.is_ascii_uppercase() && it != '_').filter_map(Code::from_str_name).collect()
}

#[test]
fn every_copy_has_the_same_transient_codes() {
    let (always, with_delay): (Vec<_>, Vec<_>) = (0..=HIGHEST_NUMBER)
        .filter_map(|number| Code::try_from(number).ok())
        .filter(|&code| Error::from(code).with_retry_after(Duration::from_secs(1)).is_transient())
        .partition(|&code| Error::from(code).is_transient());
    let manual =
        include_str!("../../../docs/reference/errors.md").lines().find(|line| line.contains("**transient**"));
    for (copy, divider) in [
        (include_str!("../../../clients/python/src/runnel/_transient.py"), "TRANSIENT_WITH_DELAY"),
        (include_str!("../../../clients/typescript/src/transient.ts"), "TRANSIENT_WITH_DELAY"),
        (manual.unwrap(), "So is"),
    ] {
        let (first, second) = copy.split_once(divider).unwrap();
        assert_eq!((&codes_in(first), &codes_in(second)), (&always, &with_delay));
    }
}
