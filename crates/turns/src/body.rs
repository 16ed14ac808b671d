//! What the body of a route's request must be, in every language's router.

use runnel_client_core::Outcome;
use runnel_proto::Code;
use serde_json::value::RawValue;

use crate::io::refused;

/// JavaScript writes a larger number with an exponent.
const MAX_PLAIN: f64 = 1e21;

/// Refuses all but a JSON object whose numbers reach a handler in any language as they were written.
pub fn check(body: &str) -> Outcome<()> {
    if !serde_json::from_str::<&RawValue>(body).is_ok_and(|json| json.get().starts_with('{')) {
        return Err(refused(Code::BadRequest, "the body must be a JSON object"));
    }
    match numbers_in(body).find(|number| is_changed_by_javascript(number)) {
        Some(number) => {
            let why = format!("JavaScript would round the number {number:.40}; send it as a string");
            Err(refused(Code::BadRequest, why))
        }
        None => Ok(()),
    }
}

/// The numbers of valid JSON, without their signs.
fn numbers_in(json: &str) -> impl Iterator<Item = &str> {
    let mut bytes = json.bytes().enumerate().peekable();
    std::iter::from_fn(move || {
        loop {
            match bytes.next()? {
                (_, b'"') => {
                    while bytes.find(|it| matches!(it.1, b'"' | b'\\'))?.1 == b'\\' {
                        bytes.next();
                    }
                }
                (start, b'0'..=b'9') => {
                    while bytes
                        .next_if(|it| matches!(it.1, b'0'..=b'9' | b'.' | b'e' | b'E' | b'+' | b'-'))
                        .is_some()
                    {}
                    return Some(&json[start..bytes.peek()?.0]);
                }
                _ => {}
            }
        }
    })
}

fn is_changed_by_javascript(number: &str) -> bool {
    let is_whole = number.bytes().all(|it| it.is_ascii_digit());
    let keeps_digits = |value: f64| number.len() < 16 || value < MAX_PLAIN && value.to_string() == number;
    !number.parse::<f64>().is_ok_and(|value| value.is_finite() && (!is_whole || keeps_digits(value)))
}

#[cfg(test)]
mod tests {
    use super::check;

    #[test]
    fn only_objects_with_numbers_that_every_language_keeps_pass() {
        for good in [
            "9007199254740992",
            "-10000000000000000",
            "0.12345678901234567890",
            "1e300",
            r#""\"9007199254740993""#,
        ] {
            assert!(check(&format!(r#" {{"a":[{good}]}} "#)).is_ok(), "{good}");
        }
        for bad in [
            "9007199254740993",
            "-7340032991827364513",
            "1000000000000000000000",
            "1e400",
            "NaN",
            r#""\\",9007199254740993"#,
        ] {
            assert!(check(&format!(r#"{{"a":[{bad}]}}"#)).is_err(), "{bad}");
        }
        assert!(check("[]").is_err() && check("").is_err());
    }
}
