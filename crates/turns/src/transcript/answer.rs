//! An answer: typed parts, into which a model's many small chunks are merged.

use std::collections::BTreeMap;

use serde_json::value::RawValue;

use crate::json::{Fields, Json, Object, encode};

const PLAIN: &str = r#"{"type":"text"}"#;
/// What a part's JSON has beyond its head and its text.
const PART_OVERHEAD: usize = r#","text":"","#.len();
/// The longest escape, such as `\u2028`.
const ESCAPE_BYTES: usize = 6;

/// A part's field that names the step which has its `result`. Readers are shown no step, and so not that result.
const RESULT_STEP: &str = "result_step";
/// In a record, a part of the type `ag_ui` ends with this field. Earlier releases wrote none, and their adapter stored
/// an agent's events whole, with any results of tools that were in them.
const VETTED: &str = r#","vetted":true}"#;

/// A JSON object with a `type`. Two neighbours are one part if both have a `text`, and their other fields are the same.
#[derive(Clone, Debug, PartialEq)]
pub struct Part {
    /// The object without its `text`.
    head: String,
    /// Still escaped, and without its quotes.
    text: Option<String>,
    /// Whether its type is `text`.
    is_text: bool,
    /// If its type is `ag_ui`, whether it was written with [`VETTED`].
    is_vetted: Option<bool>,
}

fn unquoted(json: &str) -> Option<&str> {
    json.strip_prefix('"')?.strip_suffix('"')
}

impl Part {
    /// Takes valid JSON. A string is short for a part of the type `text`.
    pub fn parse(json: &str) -> Option<Part> {
        if let Some(text) = unquoted(json) {
            return Some(Part {
                head: PLAIN.into(),
                text: Some(text.into()),
                is_text: true,
                is_vetted: None,
            });
        }
        let mut fields: BTreeMap<String, Json> = serde_json::from_str(json).ok()?;
        let is_text = unquoted(fields.get("type")?.get())? == "text";
        let text = fields.get("text").and_then(|text| unquoted(text.get())).map(String::from);
        if text.is_some() {
            fields.remove("text");
        }
        let is_vetted = (fields["type"].get() == r#""ag_ui""#).then(|| fields.remove("vetted").is_some());
        (text.is_some() || !is_text).then(|| Part { head: encode(fields), text, is_text, is_vetted })
    }

    /// For a part that a handler has just yielded.
    pub fn vetted(self) -> Part {
        Part { is_vetted: self.is_vetted.map(|_| true), ..self }
    }

    pub fn is_ag_ui(&self) -> bool {
        self.is_vetted.is_some()
    }

    pub fn is_unvetted(&self) -> bool {
        self.is_vetted == Some(false)
    }

    /// The part for a reader who may not see every tool's result.
    pub fn without_unvetted_event(&self) -> Part {
        let empty = || Part::parse(r#"{"type":"ag_ui","event":null}"#);
        self.is_unvetted().then(empty).flatten().unwrap_or_else(|| self.clone())
    }

    /// The parts of a record, which has either `text` or `parts`.
    pub fn all_in(record: &Fields) -> Vec<Part> {
        let parts: Vec<&RawValue> = record.get("parts").unwrap_or_default();
        record
            .raw("text")
            .into_iter()
            .chain(parts.iter().map(|raw| raw.get()))
            .filter_map(Part::parse)
            .collect()
    }

    pub fn result_step(&self) -> Option<String> {
        self.head.contains(RESULT_STEP).then(|| Fields::of(&self.head).get(RESULT_STEP))?
    }

    /// Whether it is a call of a tool or contains one, as the messages in LangGraph's state do.
    pub fn has_tool_call(&self) -> bool {
        self.head.contains(r#""type":"tool_call""#)
    }

    pub fn is_tool_result(&self) -> bool {
        Fields::of(&self.head).kind() == "tool_result"
    }

    /// The `result` that it has itself, unless that is null.
    pub fn result(&self) -> Option<Json> {
        Fields::of(&self.head).get::<Option<Json>>("result")?
    }

    pub fn with_result(&self, result: &Json) -> Part {
        let mut fields: BTreeMap<String, Json> = serde_json::from_str(&self.head).unwrap_or_default();
        fields.insert("result".into(), result.clone());
        Part { head: encode(fields), text: self.text.clone(), ..*self }
    }

    pub fn is_plain(&self) -> bool {
        self.head == PLAIN
    }

    /// What it adds to the turn's `text`.
    pub fn visible_text(&self) -> Option<&str> {
        self.text.as_deref().filter(|_| self.is_text)
    }

    /// The room that it needs in a record, since only its text can be split.
    pub fn least_bytes(&self) -> usize {
        self.head.len() + PART_OVERHEAD + ESCAPE_BYTES + self.is_vetted.map_or(0, |_| VETTED.len())
    }

    pub fn to_json(&self) -> String {
        match &self.text {
            Some(text) => [&self.head[..self.head.len() - 1], r#","text":""#, text, "\"}"].concat(),
            None => self.head.clone(),
        }
    }

    fn to_stored(&self) -> String {
        let json = self.to_json();
        if self.is_vetted == Some(true) { [&json[..json.len() - 1], VETTED].concat() } else { json }
    }

    fn text_bytes(&self) -> usize {
        self.text.as_ref().map_or(0, String::len)
    }

    fn with_text(&self, text: &str) -> Part {
        Part { head: self.head.clone(), text: Some(text.into()), ..*self }
    }
}

/// How long an answer was at some time. The default is that of an empty one.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Mark {
    parts: usize,
    last_text_bytes: usize,
    bytes: usize,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Answer {
    parts: Vec<Part>,
    bytes: usize,
}

impl Answer {
    pub fn parts(&self) -> &[Part] {
        &self.parts
    }

    /// About its size as JSON.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Gives the index of the part that has been added or extended. Empty plain text changes nothing.
    pub fn push(&mut self, part: Part) -> Option<usize> {
        if part.is_plain() && part.text_bytes() == 0 {
            return None;
        }
        self.bytes += part.text_bytes();
        match (self.parts.last_mut(), &part.text) {
            (Some(Part { head, text: Some(text), .. }), Some(more)) if *head == part.head => {
                text.push_str(more)
            }
            _ => {
                self.bytes += part.head.len() + PART_OVERHEAD;
                self.parts.push(part);
            }
        }
        Some(self.parts.len() - 1)
    }

    /// Whether it is longer than another, which has no part but text that it lacks.
    pub fn outdoes(&self, other: &Answer) -> bool {
        self.bytes > other.bytes
            && other.parts.iter().all(|part| part.text.is_some() || self.parts.contains(part))
    }

    pub fn mark(&self) -> Mark {
        Mark {
            parts: self.parts.len(),
            last_text_bytes: self.parts.last().map_or(0, Part::text_bytes),
            bytes: self.bytes,
        }
    }

    pub fn truncate(&mut self, mark: Mark) {
        self.parts.truncate(mark.parts);
        if let Some(Part { text: Some(text), .. }) = self.parts.last_mut() {
            text.truncate(mark.last_text_bytes);
        }
        self.bytes = mark.bytes;
    }

    /// What has been pushed since `mark`, in pieces whose JSON has at most `room` bytes. There is at least one piece.
    pub fn pieces_since(&self, mark: Mark, room: usize) -> Vec<Vec<Part>> {
        let (mut pieces, mut piece, mut left) = (Vec::new(), Vec::new(), room);
        for (index, part) in self.parts.iter().enumerate().skip(mark.parts.saturating_sub(1)) {
            let mut text = part.text.as_deref().unwrap_or_default();
            if index < mark.parts {
                text = &text[mark.last_text_bytes..];
                if text.is_empty() {
                    continue;
                }
            }
            loop {
                if left < part.least_bytes() && !piece.is_empty() {
                    pieces.push(std::mem::take(&mut piece));
                    left = room;
                }
                let for_text = left.saturating_sub(part.least_bytes()) + ESCAPE_BYTES;
                let (taken, rest) = text.split_at(whole_characters(text, for_text));
                piece.push(if part.text.is_some() { part.with_text(taken) } else { part.clone() });
                (text, left) = (rest, for_text - taken.len());
                if text.is_empty() {
                    break;
                }
            }
        }
        pieces.push(piece);
        pieces
    }
}

/// The longest start of escaped text that has at most `most` bytes, and ends in no character or escape.
fn whole_characters(text: &str, most: usize) -> usize {
    let (end, mut at) = (text.floor_char_boundary(most), 0);
    while end < text.len()
        && let Some(escape) = text[at..end].find('\\').map(|found| at + found)
    {
        at = escape + if text.as_bytes()[escape + 1] == b'u' { ESCAPE_BYTES } else { 2 };
        if at > end {
            return escape;
        }
    }
    end
}

impl Object {
    /// Writes plain text as `text`, and anything else as `parts`.
    pub fn with_answer(self, parts: &[Part]) -> Object {
        if parts.iter().all(Part::is_plain) {
            self.with_text_of(parts)
        } else {
            self.with_each(parts, Part::to_stored)
        }
    }

    pub fn with_text_of(self, parts: &[Part]) -> Object {
        let texts = parts.iter().filter_map(Part::visible_text);
        self.with_raw("text", &["\""].into_iter().chain(texts).chain(["\""]).collect::<Vec<_>>())
    }

    pub fn with_parts(self, parts: &[Part]) -> Object {
        self.with_each(parts, Part::to_json)
    }

    fn with_each(self, parts: &[Part], write: fn(&Part) -> String) -> Object {
        self.with_list("parts", parts.iter().map(write))
    }
}
