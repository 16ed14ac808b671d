//! JSON that is passed on as it was written.
//!
//! Nothing that an application wrote is decoded, so its numbers keep their digits, and half of a surrogate pair,
//! which a model's token can be, stays an escape.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;

/// How deeply an application's value may nest arrays and objects. Every language must be able to read that much.
pub const MAX_DEPTH: usize = 128;

/// Any value that is nested at most [`MAX_DEPTH`] deep. It has no tab and no line break.
#[derive(Clone, Debug)]
pub struct Json(Arc<RawValue>);

impl Json {
    pub fn null() -> Json {
        Json(RawValue::NULL.to_owned().into())
    }

    pub fn get(&self) -> &str {
        self.0.get()
    }

    /// How many values a parser makes of it.
    pub fn values(&self) -> usize {
        measure(self.get()).0
    }
}

/// Counts the values of valid JSON, and its depth.
fn measure(json: &str) -> (usize, usize) {
    if !json.starts_with(['[', '{']) {
        return (1, 0);
    }
    let (mut values, mut depth, mut deepest, mut previous) = (1, 0, 0, 0);
    let mut bytes = json.bytes();
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => {
                while bytes.find(|&it| it == b'"' || it == b'\\') == Some(b'\\') {
                    bytes.next();
                }
            }
            b'[' | b'{' => (values, depth, deepest) = (values + 1, depth + 1, deepest.max(depth + 1)),
            b']' | b'}' => {
                (values, depth) = (values - usize::from(matches!(previous, b'[' | b'{')), depth - 1)
            }
            b',' => values += 1,
            _ if byte.is_ascii_whitespace() => continue,
            _ => {}
        }
        previous = byte;
    }
    (values, deepest)
}

impl PartialEq for Json {
    fn eq(&self, other: &Json) -> bool {
        self.get() == other.get()
    }
}

impl Serialize for Json {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Json {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Json, D::Error> {
        use serde::de::Error;
        let mut raw = Box::<RawValue>::deserialize(deserializer)?;
        let depth = measure(raw.get()).1;
        if depth > MAX_DEPTH {
            return Err(Error::custom(format!("a value may be nested {MAX_DEPTH} deep at most")));
        }
        if depth > 0 && raw.get().bytes().any(|byte| byte < b' ') {
            raw = RawValue::from_string(raw.get().replace(['\t', '\n', '\r'], " ")).map_err(Error::custom)?;
        }
        Ok(Json(raw.into()))
    }
}

/// An object's fields. One of the wrong type counts as absent, since anybody who may send can store any record.
#[derive(Default)]
pub struct Fields<'a>(BTreeMap<String, &'a RawValue>);

impl<'a> Fields<'a> {
    /// What is not an object has no fields.
    pub fn of(json: &'a str) -> Fields<'a> {
        Fields(serde_json::from_str(json).unwrap_or_default())
    }

    pub fn get<T: Deserialize<'a>>(&self, name: &str) -> Option<T> {
        serde_json::from_str(self.raw(name)?).ok()
    }

    pub fn raw(&self, name: &str) -> Option<&'a str> {
        self.0.get(name).map(|raw| raw.get())
    }

    pub fn is_true(&self, name: &str) -> bool {
        self.raw(name) == Some("true")
    }

    pub fn kind(&self) -> &'a str {
        self.get("type").unwrap_or_default()
    }
}

/// Writes an object, field by field.
#[derive(Clone, Default)]
pub struct Object(String);

impl Object {
    pub fn of_type(kind: &str) -> Object {
        Object::default().with("type", kind)
    }

    pub fn with(self, name: &str, value: impl Serialize) -> Object {
        self.with_raw(name, &[&encode(value)])
    }

    /// Leaves the field out if there is no value.
    pub fn with_some(self, name: &str, value: Option<impl Serialize>) -> Object {
        match value {
            Some(value) => self.with(name, value),
            None => self,
        }
    }

    pub fn with_flag(self, name: &str, is_set: bool) -> Object {
        self.with_some(name, is_set.then_some(true))
    }

    /// The pieces must add up to a JSON value.
    pub fn with_raw(mut self, name: &str, pieces: &[&str]) -> Object {
        // Most objects are short, and then never move.
        self.0.reserve(
            pieces.iter().map(|it| it.len()).sum::<usize>() + if self.0.is_empty() { 256 } else { 0 },
        );
        self.0.extend([if self.0.is_empty() { "{\"" } else { ",\"" }, name, "\":"]);
        self.0.extend(pieces.iter().copied());
        self
    }

    /// Each item must be a JSON value. A conversation's turns can have megabytes, so they are copied only once.
    pub fn with_list(self, name: &str, items: impl IntoIterator<Item = String>) -> Object {
        let Object(mut text) = self.with_raw(name, &["["]);
        for (index, item) in items.into_iter().enumerate() {
            text.extend([if index == 0 { "" } else { "," }, &item]);
        }
        Object(text + "]")
    }

    pub fn bytes(&self) -> usize {
        self.0.len() + 1
    }

    /// It must have a field.
    pub fn finish(self) -> String {
        self.0 + "}"
    }
}

/// Readers of lines in Node and Python also split at the first three, and Node decodes bad bytes to the last.
const UNSAFE_IN_LINES: [(&str, &str); 4] =
    [("\u{85}", r"\u0085"), ("\u{2028}", r"\u2028"), ("\u{2029}", r"\u2029"), ("\u{fffd}", r"\ufffd")];

/// Makes valid JSON into one line of JSON Lines, without its line break. Whatever writes such lines must call this.
pub fn to_line(json: String) -> String {
    let blanks = [("\n", " "), ("\r", " ")];
    let replace = |line: String, (it, by)| if line.contains(it) { line.replace(it, by) } else { line };
    UNSAFE_IN_LINES.into_iter().chain(blanks).fold(json, replace)
}

/// Undoes the escapes of [`to_line`], so that no value is larger than it was when it was stored.
pub fn from_line(line: &str) -> Cow<'_, str> {
    let (mut undone, mut copied, mut at) = (String::new(), 0, 0);
    while let Some(escape) = line.get(at..).and_then(|rest| rest.find('\\')).map(|found| at + found) {
        at = escape + 2;
        if let Some((character, by)) = UNSAFE_IN_LINES.iter().find(|(_, by)| line[escape..].starts_with(by)) {
            undone.extend([&line[copied..escape], character]);
            (copied, at) = (escape + by.len(), escape + by.len());
        }
    }
    if copied == 0 { line.into() } else { (undone + &line[copied..]).into() }
}

pub fn encode(value: impl Serialize) -> String {
    serde_json::to_string(&value).expect("every key is a string")
}
