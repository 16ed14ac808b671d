//! JSON mode: an array that is written is a message for each element, and what is read is an array. Values keep
//! their bytes, so no number is rounded and no key moved.

use std::fmt;

use runnel_client::{Bytes, Code, Error, limits};
use serde::de::{Deserializer, SeqAccess, Visitor};
use serde_json::value::RawValue;

use super::headers::essence;
use crate::Problem;

pub fn is_json(content_type: &str) -> bool {
    essence(content_type).eq_ignore_ascii_case("application/json")
}

/// A body without its byte-order mark, which RFC 8259 lets a parser ignore.
pub fn text(body: &[u8]) -> &[u8] {
    body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body)
}

/// Refuses a body that begins with the byte-order mark of UTF-16, as PowerShell saves text.
pub fn check_not_utf16(body: &[u8]) -> Result<(), Problem> {
    match body {
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => {
            Err(Problem::bad_request("the body is in UTF-16; send it as UTF-8"))
        }
        _ => Ok(()),
    }
}

/// A body's lines that are not blank, each with its number. To JSON, the CR of a CRLF is white space.
pub fn lines(body: &[u8]) -> impl Iterator<Item = (usize, &[u8])> + Send {
    let mut start = 0;
    let ends = memchr::memchr_iter(b'\n', body).chain([body.len()]);
    let lines = ends.map(move |end| &body[std::mem::replace(&mut start, end + 1)..end]);
    (1..).zip(lines).filter(|(_, line)| !line.trim_ascii().is_empty())
}

/// The elements of an array, or else the one value, if they are few enough for one append.
pub fn split<T>(body: &Bytes, wrap: impl Fn(Bytes) -> T) -> Result<Vec<T>, Error> {
    let mut values = Vec::with_capacity(1);
    for_each_value(body, |value| {
        if values.len() <= limits::MAX_APPENDED {
            values.push(wrap(body.slice_ref(value)));
        }
    })?;
    if values.len() > limits::MAX_APPENDED {
        let message = format!("an array may have {} elements here; split it", limits::MAX_APPENDED);
        return Err(Error::new(Code::MessageTooLarge, message));
    }
    Ok(values)
}

/// Gives `take` each element of an array, or else the one value. Each is a slice of `body`.
pub fn for_each_value<'b>(body: &'b [u8], mut take: impl FnMut(&'b [u8])) -> Result<(), Error> {
    let text = text(body);
    let parsed = match text.trim_ascii_start().first() {
        Some(b'[') => {
            let mut parser = serde_json::Deserializer::from_slice(text);
            parser.deserialize_seq(Elements(take)).and_then(|()| parser.end())
        }
        _ => serde_json::from_slice(text).map(|value: &RawValue| take(value.get().as_bytes())),
    };
    parsed.map_err(|why| Error::new(Code::BadRequest, format!("the body is not JSON in UTF-8: {why}")))
}

/// Visits an array without collecting it, which for an array of digits would take eight times its size.
struct Elements<F>(F);

impl<'b, F: FnMut(&'b [u8])> Visitor<'b> for Elements<F> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'b>>(mut self, mut array: A) -> Result<(), A::Error> {
        while let Some(element) = array.next_element::<&RawValue>()? {
            self.0(element.get().as_bytes());
        }
        Ok(())
    }
}

/// One element for each message, whatever it holds. A native `send` is not checked, so a message that is not one
/// JSON value becomes a string.
pub fn join<'m>(messages: impl Iterator<Item = &'m Bytes>) -> Vec<u8> {
    let mut array = vec![b'['];
    for (index, message) in messages.enumerate() {
        array.extend((index > 0).then_some(b','));
        match serde_json::from_slice::<&RawValue>(message) {
            Ok(value) => array.extend_from_slice(value.get().as_bytes()),
            Err(_) => serde_json::to_writer(&mut array, &String::from_utf8_lossy(message))
                .expect("a vector takes anything"),
        }
    }
    array.push(b']');
    array
}

/// Adds the elements of one array from [`join`] to another. `more` must not be empty.
pub fn extend(array: &mut Vec<u8>, more: &[u8]) {
    array.pop();
    array.extend((array.len() > 1).then_some(b','));
    array.extend_from_slice(&more[1..]);
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn split(body: &Bytes) -> Result<Vec<Bytes>, Error> {
        super::split(body, |value| value)
    }

    #[test]
    fn values_keep_their_bytes() {
        let split = split(&Bytes::from(r#" [ {"b":1, "a":1e400}, [12345678901234567890123] ] "#)).unwrap();
        assert_eq!(join(split.iter()), br#"[{"b":1, "a":1e400},[12345678901234567890123]]"#);
    }

    #[test]
    fn a_byte_order_mark_is_no_part_of_a_value() {
        assert_eq!(split(&"\u{feff}[1, 2]".into()).unwrap(), ["1", "2"]);
        assert_eq!(split(&"\u{feff}{}\r\n".into()).unwrap(), ["{}"]);
    }

    #[test]
    fn a_message_is_one_element_whatever_it_holds() {
        let messages = [&b"1,2"[..], b"1],[2", b"", b"\"", b"\"\xff\"", b"{} {}", b" 7\n"].map(Bytes::from);
        let array: Value = serde_json::from_slice(&join(messages.iter())).unwrap();
        assert_eq!(array, json!(["1,2", "1],[2", "", "\"", "\"\u{fffd}\"", "{} {}", 7]));
    }

    #[test]
    fn deep_nesting_takes_no_stack() {
        let deep = Bytes::from("[".repeat(500_000) + &"]".repeat(500_000));
        assert_eq!(join(split(&deep).unwrap().iter()), deep);
    }
}
