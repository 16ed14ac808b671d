//! Text in events, where a message may end inside a character or between CR and LF.
//!
//! A reader decodes each event alone. So a character goes out with the message in which it ends, and an LF that
//! follows a CR is left out, since that CR has already ended the line. What a step needs to know of the text before it
//! is its [`Seam`]. A reader that comes back at an offset gets that from the channel, so offsets need not carry it.

use runnel_client::{Channel, Client, Code, Position, Start};

use crate::Problem;
use crate::streams::chunk::Chunk;
use crate::streams::json;

/// Of a character that is not yet complete.
const MAX_BYTES: usize = 3;
/// Empty messages could put its beginning any distance back.
const MAX_MESSAGES_BACK: usize = 16;

/// The end of some text, if it matters to what follows: the beginning of a character, or a CR.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seam(Vec<u8>);

impl Seam {
    fn at_end_of(text: &[u8]) -> Seam {
        let end = &text[text.len().saturating_sub(MAX_BYTES)..];
        Seam(if end.ends_with(b"\r") { vec![b'\r'] } else { end[whole_characters(end).len()..].to_vec() })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The text of the event for `body`, which follows this seam. At a channel's end nothing is held back.
    pub fn join(&self, body: &[u8], is_last: bool) -> Vec<u8> {
        let mut text = match &self.0[..] {
            b"\r" => body.strip_prefix(b"\n").unwrap_or(body).to_vec(),
            beginning => [beginning, body].concat(),
        };
        if !is_last {
            text.truncate(whole_characters(&text).len());
        }
        text
    }

    /// The seam after a chunk that follows this one.
    pub fn after(&self, chunk: &Chunk) -> Seam {
        let bytes = chunk.messages.iter().flat_map(|message| &message.body[..]);
        let mut end: Vec<u8> = self.0.iter().chain(bytes).rev().take(MAX_BYTES).copied().collect();
        end.reverse();
        Seam::at_end_of(&end)
    }

    /// The seam before a chunk. It reads from the channel only if the chunk begins with what could complete one.
    pub async fn before(chunk: &Chunk, client: &Client, channel: &Channel) -> Result<Seam, Problem> {
        let first = chunk.messages.iter().find_map(|message| message.body.first());
        if !has_seams(chunk) || !first.is_some_and(|&byte| byte == b'\n' || is_continuation(byte)) {
            return Ok(Seam::default());
        }
        let mut end = Vec::new();
        for seq in (1..=chunk.after.seq).rev().take(MAX_MESSAGES_BACK) {
            let start =
                Start::Next { position: Position::new(chunk.after.life, seq), generation: chunk.generation };
            let messages = match client.read(channel, start, 1).await {
                Err(failure) if failure.code() == Code::NotHeld => break,
                page => page?.messages,
            };
            let Some(message) = messages.first() else { break };
            end = [&message.body[message.body.len().saturating_sub(MAX_BYTES)..], &end].concat();
            if end.len() >= MAX_BYTES || end.iter().any(|&byte| !is_continuation(byte)) {
                break;
            }
        }
        Ok(Seam::at_end_of(&end))
    }
}

/// Whether a chunk's messages are pieces of one text.
pub fn has_seams(chunk: &Chunk) -> bool {
    super::events::is_text(&chunk.form) && !json::is_json(&chunk.form.content_type)
}

fn is_continuation(byte: u8) -> bool {
    byte & 0b1100_0000 == 0b1000_0000
}

/// All but an incomplete character at the end. Bytes that can never become one are not held back.
fn whole_characters(text: &[u8]) -> &[u8] {
    let last = text.iter().rev().take(MAX_BYTES).position(|&byte| !is_continuation(byte));
    let (before, last) = text.split_at(last.map_or(text.len(), |back| text.len() - 1 - back));
    let is_incomplete =
        str::from_utf8(last).is_err_and(|it| it.valid_up_to() == 0 && it.error_len().is_none());
    if is_incomplete { before } else { text }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use runnel_client::{Bytes, wire};

    use super::*;

    proptest! {
        #[test]
        fn text_reads_the_same_wherever_it_is_cut(text in "(a|é|€|🙂|\r|\n){0,12}", cuts: Vec<prop::sample::Index>) {
            let decode = |bytes| String::from_utf8(bytes).unwrap().replace("\r\n", "\n").replace('\r', "\n");
            let mut cuts: Vec<_> = cuts.iter().map(|cut| cut.index(text.len() + 1)).chain([0, text.len()]).collect();
            cuts.sort();
            let (mut seam, mut read) = (Seam::default(), String::new());
            for &[from, to] in cuts.array_windows() {
                let body = Bytes::copy_from_slice(&text.as_bytes()[from..to]);
                read += &decode(seam.join(&body, false));
                let messages = vec![wire::Message { body, ..wire::Message::default() }];
                seam = seam.after(&Chunk::from(runnel_client::Followed { messages, ..Default::default() }));
            }
            prop_assert_eq!(read, decode(text.into_bytes()));
        }
    }

    #[test]
    fn only_what_may_yet_become_a_character_is_held_back() {
        let join = |body, is_last| Seam::default().join(body, is_last);
        assert_eq!([join(b"a\xe2\x82", false), join(b"a\xe2\x82", true)], [&b"a"[..], b"a\xe2\x82"]);
        assert_eq!([join(b"a\xff", false), join(b"a\x82", false)], [b"a\xff", b"a\x82"]);
    }
}
