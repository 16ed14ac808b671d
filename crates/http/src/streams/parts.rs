//! A JSON array that is too large for one append is stored as several, one after another.
//!
//! The protocol's stock writers put a whole burst into one request, however many elements it has, and cannot split one
//! that is refused. One append of them all would not fit in a log entry, and would stall its shard.
//!
//! The parts depend only on the body, and the shard counts them within their producer's seq. So a producer that
//! repeats the request, through any node, adds exactly the parts that are missing.

use std::ops::Range;

use axum::http::StatusCode;
use runnel_client::limits::{APPEND_OVERHEAD, MAX_MESSAGE_BYTES, MAX_PARTS};
use runnel_client::{Append, AppendMode, Appended, Bytes, Channel, Client, Code, Error, Form, Verdict, wire};

use super::asked::{Asked, Family};
use super::body::Received;
use super::retries::Writer;
use super::trace::Traced;
use super::{Streams, json};
use crate::Problem;

/// The most of a body that may be stored in parts.
pub const BODY_BYTES: usize = 8 << 20;
/// With the longest name of a channel in each message, a part still fits in a log entry.
const PART_ELEMENTS: usize = 5_000;
const _: () = assert!(BODY_BYTES / "1,".len() / PART_ELEMENTS < MAX_PARTS as usize);

/// Whether a request with these terms may be stored in parts.
///
/// A repeat of a half-stored request would fail its own `Stream-Seq` or `If-Match`, and so pass for stored. And a
/// limit on what is unread could refuse the same later part at each repeat, which without a producer would store the
/// first ones again and again. The topic of `/v1/stream/` has no such limit, since it has no groups.
pub fn are_allowed(terms: &Append, family: Family) -> bool {
    super::terms::is_json(terms)
        && terms.order.is_empty()
        && terms.expected_last.is_none()
        && (terms.producer.is_some() || family == Family::Stream)
}

/// Whether only the first part may be stored of an array that went whole, and was called a repeat.
///
/// Formats up to 6 can hold such arrays, which a quota had cut. Repeating one in parts adds what is missing, if anything is.
pub fn may_be_half_stored(appended: &Appended, terms: &Append, family: Family, body: &[u8]) -> bool {
    appended.verdict() == Verdict::Repeated
        && terms.producer.as_ref().is_some_and(|producer| producer.seq == appended.producer)
        && are_allowed(terms, family)
        && cut(body).is_ok_and(|parts| parts.len() > 1)
}

/// Appends the body's elements on `terms`, which has no messages. The answer is that of the last part.
pub async fn append(
    streams: &Streams,
    asked: &Asked,
    channel: &Channel,
    body: &mut Received<'_>,
    terms: Append,
) -> Result<Appended, Problem> {
    let (parts, mut has_stored, mut answer) = (cut(&body.bytes)?, false, Appended::default());
    let client = &streams.client(asked)?;
    let writer = Writer { has_parts: true, ..Writer::new(streams, asked, client, channel) };
    for (index, range) in parts.iter().enumerate() {
        let has_more_parts = index + 1 < parts.len();
        let part = async {
            let array = Bytes::from([b"[", &body.bytes[range.clone()], b"]"].concat());
            let send = |body| wire::Send { body, headers: Vec::new() };
            let messages = json::split(&array, send)?;
            body.release_extra_room();
            body.make_room_for_bytes(array.len())?;
            body.make_room_for(messages.len())?;
            let append = Append {
                mode: if index == 0 { terms.mode } else { AppendMode::Existing.into() },
                messages,
                form: terms.form.clone().map(|form| Form { closed: form.closed && !has_more_parts, ..form }),
                // The stream may be deleted and made again between two parts.
                expected_life: answer.end.map_or(0, |end| end.life),
                part: index as u32,
                has_more_parts,
                ..terms.clone()
            };
            // The first parts' contexts could use up the quota that the last parts need.
            let append = match writer.has_quota {
                true => Traced::plain(append),
                false => Traced::new(&asked.headers, body, array.len(), append),
            };
            Ok::<_, Problem>(writer.append(append).await?)
        };
        answer = match part.await {
            Err(problem) if has_stored => return Err(half_stored(problem.code, &problem.message)),
            answer => answer?,
        };
        match answer.verdict() {
            Verdict::Added | Verdict::Created => has_stored = true,
            Verdict::Repeated => {}
            verdict if has_stored => {
                return Err(half_stored(verdict.as_str_name(), "the stream has changed"));
            }
            _ => break,
        }
    }
    Ok(answer)
}

/// Whether the channel's topic limits a request to less than any other does. Parts must not get round that.
pub async fn has_lower_limit(client: &Client, topic: &[u8]) -> Result<bool, Problem> {
    let topics = client.topics().await.map_err(|failure| Problem::unavailable(failure.to_string()))?;
    let topic = topics.iter().find(|it| it.name.as_bytes() == topic);
    Ok(topic.is_some_and(|topic| (topic.max_message_bytes as usize) < MAX_MESSAGE_BYTES))
}

/// The answer to an array that needs parts and may not have them.
pub fn refusal(why: &str) -> Problem {
    Error::new(Code::MessageTooLarge, format!("the array is too large for one append, and {why}; split it"))
        .into()
}

/// Any other status would say that the request has had no effect.
fn half_stored(code: &'static str, why: &str) -> Problem {
    let message = format!("the array's first elements are stored, and the rest may not be: {why}");
    Problem::new(StatusCode::GATEWAY_TIMEOUT, message).with_code(code)
}

/// Where the elements of each part lie in the body. It checks all of the body, so that no later part is malformed.
fn cut(body: &[u8]) -> Result<Vec<Range<usize>>, Error> {
    let mut parts: Vec<Range<usize>> = Vec::new();
    let (mut elements, mut bytes, mut largest) = (0, 0, 0);
    json::for_each_value(body, |element| {
        let start = element.as_ptr().addr() - body.as_ptr().addr();
        let (end, cost) = (start + element.len(), element.len() + APPEND_OVERHEAD);
        largest = largest.max(element.len());
        match parts.last_mut() {
            Some(part) if elements < PART_ELEMENTS && bytes + cost <= MAX_MESSAGE_BYTES => {
                (part.end, elements, bytes) = (end, elements + 1, bytes + cost);
            }
            _ => {
                parts.push(start..end);
                (elements, bytes) = (1, cost);
            }
        }
    })?;
    if largest > MAX_MESSAGE_BYTES {
        let why = format!("a message may have {MAX_MESSAGE_BYTES} bytes, and one here has {largest}");
        return Err(Error::new(Code::MessageTooLarge, why));
    }
    Ok(parts)
}
