//! Text streams, in which a message may end inside a character or between CR and LF.
//!
//! A reader may decode each answer and each event alone. So a character goes out with the message in which it ends. An
//! offset inside a character ends in `~` and the bytes that its reader is still owed, in hex, and the next read begins with those,
//! in whichever mode. In events, an LF that follows a CR is left out too, since that CR has already ended the line.
//!
//! What a step needs to know of the text before it is its [`Seam`]. Events look that up in the channel if the offset has none.
//!
//! A commit covers only messages of which its holder has had every byte, so no successor is owed anything.

use runnel_client::{Bytes, Channel, Client, Code, Form, Position, Start};

use super::chunk::Chunk;
use super::offset::Bookmark;
use super::{json, live};
use crate::Problem;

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

    /// An offset with the beginning of a character, if that is what this is.
    pub fn mark(&self, offset: &str) -> String {
        if self.is_empty() || self.0 == b"\r" { offset.to_owned() } else { marked(offset, &self.0) }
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
            let at = chunk.bookmark(Position::new(chunk.after.life, seq));
            let Some(body) = body_at(at, client, channel).await? else { break };
            end = [&body[body.len().saturating_sub(MAX_BYTES)..], &end].concat();
            if end.len() >= MAX_BYTES || end.iter().any(|&byte| !is_continuation(byte)) {
                break;
            }
        }
        Ok(Seam::at_end_of(&end))
    }
}

/// `None` if the channel does not have that message.
async fn body_at(at: Bookmark, client: &Client, channel: &Channel) -> Result<Option<Bytes>, Problem> {
    let Bookmark { position, generation } = at;
    let messages = match client.read(channel, Start::Next { position, generation }, 1).await {
        Err(failure) if matches!(failure.code(), Code::NotHeld | Code::NoSuchChannel) => return Ok(None),
        page => page?.messages,
    };
    Ok(messages.into_iter().find(|it| it.position == position).map(|it| it.body))
}

/// What a request's offset says that its reader is owed of the messages up to its position.
#[derive(Clone, Debug, Default)]
pub struct Owed(Option<(Position, Seam)>);

impl Owed {
    pub fn of(offset: Option<&str>) -> Owed {
        let Some((offset, Some(seam))) = offset.map(split) else { return Owed::default() };
        Owed(position_of(offset).map(|position| (position, seam)))
    }

    /// What a holder is owed that has just attached, or is given messages again. Its predecessor's commit may have
    /// covered the beginning of a character that ends in the chunk.
    pub async fn at_start_of(chunk: &Chunk, client: &Client, channel: &Channel) -> Result<Owed, Problem> {
        let seam = Seam::before(chunk, client, channel).await?;
        let is_owed = !seam.is_empty() && seam.0 != b"\r" && may_be_utf8(&chunk.form);
        Ok(Owed(is_owed.then_some((chunk.after, seam))))
    }

    pub fn into_seam(self) -> Option<(Position, Seam)> {
        self.0
    }

    /// What a commit of the offset covers: up to the message before the first of the bytes owed. `at` is the offset's own.
    pub async fn to_commit(
        &self,
        mut at: Bookmark,
        client: &Client,
        channel: &Channel,
    ) -> Result<Bookmark, Problem> {
        let mut owed = self.0.as_ref().map_or(0, |(_, seam)| seam.0.len());
        let Position { life, seq: last } = at.position;
        while owed > 0 && at.position.seq > 0 {
            if last - at.position.seq == MAX_MESSAGES_BACK as u64 {
                return Ok(Bookmark { position: Position::new(life, 0), ..at });
            }
            // No successor could be given a message that has gone, and the commit itself judges a wrong position.
            let Some(body) = body_at(at, client, channel).await? else { break };
            owed = owed.saturating_sub(body.len());
            at.position.seq -= 1;
        }
        Ok(at)
    }

    /// Gives the body and the offset of an answer that is no event. `body` and `offset` are those of the chunk itself.
    pub fn settle(&self, chunk: &Chunk, body: Bytes, offset: &str) -> (Bytes, String) {
        if !has_seams(chunk) {
            return (body, offset.to_owned());
        }
        // A holder may be given messages again.
        let owed = self.0.as_ref().filter(|(at, _)| *at == chunk.after).map(|(_, seam)| &seam.0[..]);
        let text = owed.filter(|it| !it.is_empty()).map_or(body.clone(), |it| [it, &body].concat().into());
        let whole = whole_characters(&text).len();
        // A few bytes from the middle of a character do not show whether it has ended.
        let is_inside = whole < text.len()
            || text.len() < MAX_BYTES
                && text.iter().all(|&byte| is_continuation(byte))
                && (owed.is_some() || !text.is_empty());
        if !is_inside || chunk.is_last() {
            return (text, offset.to_owned());
        }
        let end = if may_be_utf8(&chunk.form) { whole } else { text.len() };
        (text.slice(..end), marked(offset, &text[end..]))
    }
}

/// The position in a reader's or a holder's offset.
pub fn position_of(offset: &str) -> Option<Position> {
    offset.split(['_', '.', '~']).next()?.parse().ok()
}

fn marked(offset: &str, owed: &[u8]) -> String {
    format!("{offset}~{}", String::from_iter(owed.iter().map(|byte| format!("{byte:02x}"))))
}

/// Takes the mark from an offset. A bad one is left, so that the offset is refused.
fn split(text: &str) -> (&str, Option<Seam>) {
    let Some((offset, hex)) = text.split_once('~') else { return (text, None) };
    let byte = |at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok();
    match (0..hex.len()).step_by(2).map(byte).collect::<Option<Vec<u8>>>() {
        Some(owed) if whole_characters(&owed).is_empty() => (offset, Some(Seam(owed))),
        _ => (text, None),
    }
}

/// An offset without the bytes that its reader is owed.
pub fn unmarked(offset: &str) -> &str {
    split(offset).0
}

fn may_be_utf8(form: &Form) -> bool {
    let mut parameters = form.content_type.split(';').skip(1).filter_map(|it| it.split_once('='));
    let charset = parameters.find(|(name, _)| name.trim().eq_ignore_ascii_case("charset"));
    charset.is_none_or(|(_, value)| value.trim().trim_matches('"').eq_ignore_ascii_case("utf-8"))
}

pub fn is_utf8_text(form: &Form) -> bool {
    live::is_text(form) && may_be_utf8(form)
}

/// Whether a chunk's messages are pieces of one text.
pub fn has_seams(chunk: &Chunk) -> bool {
    live::is_text(&chunk.form) && !json::is_json(&chunk.form.content_type)
}

/// Whether a chunk is text in which no character begins.
pub fn only_continues(chunk: &Chunk) -> bool {
    has_seams(chunk) && chunk.messages.iter().all(|it| it.body.iter().all(|&byte| is_continuation(byte)))
}

fn is_continuation(byte: u8) -> bool {
    byte & 0b1100_0000 == 0b1000_0000
}

/// All but an incomplete character at the end. Bytes that can never become one are not held back.
pub fn whole_characters(text: &[u8]) -> &[u8] {
    let last = text.iter().rev().take(MAX_BYTES).position(|&byte| !is_continuation(byte));
    let (before, last) = text.split_at(last.map_or(text.len(), |back| text.len() - 1 - back));
    let is_incomplete =
        str::from_utf8(last).is_err_and(|it| it.valid_up_to() == 0 && it.error_len().is_none());
    if is_incomplete { before } else { text }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use runnel_client::wire;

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
    fn only_the_beginning_of_a_character_is_taken_for_a_mark() {
        assert_eq!(["7-1~", "7-1~e6", "7-1~f09f99"].map(unmarked), ["7-1"; 3]);
        for bad in ["7-1~e", "7-1~0d", "7-1~41e6", "7-1~e6988e", "7-1~é", "7-1~e6~e6"] {
            assert_eq!(unmarked(bad), bad);
        }
    }

    #[test]
    fn only_what_may_yet_become_a_character_is_held_back() {
        let join = |body, is_last| Seam::default().join(body, is_last);
        assert_eq!([join(b"a\xe2\x82", false), join(b"a\xe2\x82", true)], [&b"a"[..], b"a\xe2\x82"]);
        assert_eq!([join(b"a\xff", false), join(b"a\x82", false)], [b"a\xff", b"a\x82"]);
    }
}
