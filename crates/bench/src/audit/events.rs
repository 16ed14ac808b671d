//! Bodies that are a model's streamed JSON events, and can be checked without being remembered.
//!
//! A channel keeps to one of five widely used formats. Its ids change with each answer, and each event has a new word. All
//! of that follows from the channel's key and the send's number, so a check makes the event again.

use std::io::Write;

use super::SendNumber;
use super::body::{Key, scramble};

const ANSWER_EVENTS: u32 = 400;
/// More than half of an English text's tokens are such as these.
const COMMON: [&str; 48] = [
    " the", ",", ".", " of", " and", " to", " a", " in", " is", " that", " for", " it", " you", " with",
    " as", " on", " be", " are", " this", " can", " or", " by", "\\n\\n", " not", " from", " an", " your",
    " at", " have", " which", ":", " if", " will", "'s", " more", " The", " -", " **", "**", " when", " (",
    ")", " also", " use", " each", "\\\"", " but", " they",
];
const ALPHANUMERIC: &[u8] = b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
const HEXADECIMAL: &[u8] = ALPHANUMERIC.split_at(16).0;
const LETTERS: &[u8] = b"etaoinshrdlcumwfgypbvk";
const MODELS: [&str; 3] = ["large-2026-08-06", "small-2026-07-18", "reasoning-mini"];

/// Appends the event that a channel's send has.
pub fn write(out: &mut Vec<u8>, key: Key, SendNumber(number): SendNumber) {
    let answer = scramble(key.0 ^ u64::from(number / ANSWER_EVENTS));
    let event = scramble(scramble(key.0).wrapping_add(number.into()));
    let text = |out: &mut Vec<u8>, text: &str| out.extend_from_slice(text.as_bytes());
    let digits = |out: &mut Vec<u8>, number: u64| write!(out, "{number}").expect("a vector grows as needed");
    match key.0 % 5 {
        // A chunk of a chat completion.
        0 => {
            text(out, r#"{"id":"chatcmpl-"#);
            draw(out, answer, ALPHANUMERIC, 29);
            text(out, r#"","object":"chat.completion.chunk","created":"#);
            digits(out, 1_790_000_000 + answer % 100_000);
            text(out, r#","model":""#);
            text(out, MODELS[(key.0 / 5 % 3) as usize]);
            text(out, r#"","choices":[{"index":0,"delta":{"content":""#);
            word(out, event);
            text(out, r#""},"finish_reason":null}]}"#);
        }
        // A response's delta, with its count and the random padding that hides its length.
        1 => {
            text(out, r#"{"type":"response.output_text.delta","sequence_number":"#);
            digits(out, (number % ANSWER_EVENTS).into());
            text(out, r#","item_id":"msg_"#);
            draw(out, answer, HEXADECIMAL, 48);
            text(out, r#"","output_index":0,"content_index":0,"delta":""#);
            let length = word(out, event);
            text(out, r#"","obfuscation":""#);
            draw(out, !event, ALPHANUMERIC, 16 - length);
            text(out, r#""}"#);
        }
        // A content block's delta.
        2 => {
            text(out, r#"{"type":"content_block_delta","index":"#);
            digits(out, answer % 3);
            text(out, r#","delta":{"type":"text_delta","text":""#);
            word(out, event);
            text(out, r#""}}"#);
        }
        // A part of a UI message.
        3 => {
            text(out, r#"{"type":"text-delta","id":""#);
            draw(out, answer, ALPHANUMERIC, 24);
            text(out, r#"","delta":""#);
            word(out, event);
            text(out, r#""}"#);
        }
        // An agent's event for a user interface, with a time in milliseconds.
        _ => {
            text(out, r#"{"type":"TEXT_MESSAGE_CONTENT","timestamp":"#);
            digits(out, 1_790_000_000_000 + answer % 100_000_000 + u64::from(number) * 14 + event % 14);
            text(out, r#","messageId":""#);
            draw(out, answer, HEXADECIMAL, 32);
            text(out, r#"","delta":""#);
            word(out, event);
            text(out, r#""}"#);
        }
    }
}

/// Whether `body` is the event of this send.
pub fn is_intact(key: Key, number: SendNumber, body: &[u8]) -> bool {
    let mut due = Vec::with_capacity(body.len());
    write(&mut due, key, number);
    due == body
}

/// Appends a common token or one of 50,000 made-up words, and gives its length.
fn word(out: &mut Vec<u8>, seed: u64) -> usize {
    let (start, choice) = (out.len(), seed >> 8);
    if seed % 100 < 55 {
        // The lower of two draws favours the start of the list.
        let rank = (choice as usize % COMMON.len()).min((choice >> 24) as usize % COMMON.len());
        out.extend_from_slice(COMMON[rank].as_bytes());
    } else {
        let word = scramble(choice % 50_000);
        out.push(b' ');
        draw(out, word, LETTERS, 3 + word as usize % 8);
    }
    out.len() - start
}

fn draw(out: &mut Vec<u8>, seed: u64, alphabet: &[u8], length: usize) {
    let bytes = (1..).flat_map(|step| scramble(seed.wrapping_add(step)).to_le_bytes());
    out.extend(bytes.take(length).map(|byte| alphabet[usize::from(byte) * alphabet.len() / 256]));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_event_is_json_and_passes_only_unchanged() {
        for (key, number) in (0..50).map(|seed| (Key(scramble(seed)), SendNumber(seed as u32 * 97))) {
            let mut body = Vec::new();
            write(&mut body, key, number);
            assert!(
                serde_json::from_slice::<serde_json::Value>(&body).is_ok() && is_intact(key, number, &body)
            );
            assert!(!is_intact(key, number, &body[1..]) && !is_intact(Key(key.0 + 1), number, &body));
        }
    }
}
