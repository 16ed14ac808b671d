//! JSON mode: an array that is written is a message for each element, and what is read is an array. Values keep
//! their bytes, so no number is rounded and no key moved.

use runnel_client::{Bytes, Code, Error, limits};
use serde_json::value::RawValue;

use super::headers::essence;

pub fn is_json(content_type: &str) -> bool {
    essence(content_type).eq_ignore_ascii_case("application/json")
}

/// The elements of an array, or else the one value.
pub fn split(body: &Bytes) -> Result<Vec<Bytes>, Error> {
    let values = match body.trim_ascii_start().first() {
        Some(b'[') => serde_json::from_slice::<Vec<&RawValue>>(body),
        _ => serde_json::from_slice(body).map(|value| vec![value]),
    };
    let values =
        values.map_err(|why| Error::new(Code::BadRequest, format!("the body is not JSON: {why}")))?;
    if values.len() > limits::MAX_APPENDED {
        let message = format!("an array may have {} elements; split it", limits::MAX_APPENDED);
        return Err(Error::new(Code::MessageTooLarge, message));
    }
    Ok(values.into_iter().map(|value| body.slice_ref(value.get().as_bytes())).collect())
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

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn values_keep_their_bytes() {
        let split = split(&Bytes::from(r#" [ {"b":1, "a":1e400}, [12345678901234567890123] ] "#)).unwrap();
        assert_eq!(join(split.iter()), br#"[{"b":1, "a":1e400},[12345678901234567890123]]"#);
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
