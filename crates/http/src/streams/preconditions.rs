//! The headers that make a request conditional.
//!
//! A caller that sends a precondition relies on it. Each one is therefore either honoured, or the request is refused
//! before it has any effect.

use axum::http::{HeaderMap, HeaderName, header};
use runnel_client::{Append, Code, Error, Position};

use super::headers;
use super::offset::Bookmark;
use super::terms::{Field, Head};
use crate::Problem;

const ALL: [HeaderName; 9] = [
    header::IF_MATCH,
    header::IF_NONE_MATCH,
    header::IF_MODIFIED_SINCE,
    header::IF_UNMODIFIED_SINCE,
    header::IF_RANGE,
    headers::SEQ,
    headers::PRODUCER_ID,
    headers::PRODUCER_EPOCH,
    headers::PRODUCER_SEQ,
];

/// The preconditions that a POST honours when it appends.
pub const OF_APPEND: [HeaderName; 6] = [
    header::IF_MATCH,
    header::IF_NONE_MATCH,
    headers::SEQ,
    headers::PRODUCER_ID,
    headers::PRODUCER_EPOCH,
    headers::PRODUCER_SEQ,
];

/// Those that it honours with a streaming body.
pub const OF_PRODUCER: [HeaderName; 3] =
    [headers::PRODUCER_ID, headers::PRODUCER_EPOCH, headers::PRODUCER_SEQ];

/// Refuses a request that has any precondition other than those in `honoured`.
pub fn allow_only(request: &HeaderMap, honoured: &[HeaderName]) -> Result<(), Problem> {
    match ALL.iter().find(|name| request.contains_key(*name) && !honoured.contains(name)) {
        Some(name) => Err(Problem::bad_request(format!(
            "this request can't be made conditional with the header {name}; see docs/build/http.md"
        ))),
        None => Ok(()),
    }
}

/// Refuses the preconditions that a GET or a HEAD does not honour. `has_etag` says whether its answer has an ETag.
pub fn check_read(request: &HeaderMap, has_etag: bool) -> Result<(), Problem> {
    // No list of tags matches an answer that has no ETag, so a full answer honours the list. `*` would match.
    let tags = request.get(header::IF_NONE_MATCH).filter(|tags| has_etag || *tags != "*");
    // `If-Range` asks for the whole content if in doubt, and every read gives that.
    match tags {
        // HTTP requires that `If-None-Match` overrides `If-Modified-Since`, and caches send both.
        Some(_) => allow_only(request, &[header::IF_RANGE, header::IF_NONE_MATCH, header::IF_MODIFIED_SINCE]),
        None => allow_only(request, &[header::IF_RANGE]),
    }
}

/// What `If-Match` or `If-None-Match` requires of the channel that a PUT or a POST writes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Required {
    Nothing,
    /// The channel must exist, at any position.
    Existence,
    /// The channel's last position must be this. [`Position::START`] means that the channel must not exist.
    Last(Bookmark),
}

impl Required {
    pub fn of(head: &impl Head) -> Result<Required, Problem> {
        match (head.field(Field::IfMatch)?, head.field(Field::IfNoneMatch)?) {
            (None, None) => Ok(Required::Nothing),
            (None, Some("*")) => Ok(Required::Last(Bookmark { position: Position::START, generation: 0 })),
            (Some("*"), None) => Ok(Required::Existence),
            (Some(tags), None) if tags.contains(',') => Err(Problem::bad_request("If-Match takes one value")),
            (Some(tag), None) => position_in(tag).map(Required::Last).ok_or_else(|| {
                failed("If-Match is neither a position, such as a Stream-Next-Offset, nor the ETag of a read")
            }),
            (_, Some(_)) => Err(Problem::bad_request("a write takes either If-Match or `If-None-Match: *`")),
        }
    }

    /// An append that expects this of the channel's last position, and is otherwise the default.
    pub fn append(self) -> Append {
        let Required::Last(Bookmark { position, generation }) = self else { return Append::default() };
        Append { expected_last: Some(position), expected_generation: Some(generation), ..Append::default() }
    }
}

/// The answer to a request whose `If-Match` or `If-None-Match` does not hold.
pub fn failed(why: &str) -> Problem {
    Error::new(Code::WrongPosition, why).into()
}

/// Reads a position, with or without quotes, or a read's ETag. The middle part of an ETag is where that read ended.
///
/// A proxy that compresses a read marks its ETag as weak. That is about the bytes, and the position still holds.
fn position_in(tag: &str) -> Option<Bookmark> {
    let tag = tag.strip_prefix("W/").unwrap_or(tag);
    let text = tag.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(tag);
    match text.split(':').collect::<Vec<_>>()[..] {
        [position] => position.parse().ok(),
        [start, end, _] if start.parse::<Position>().is_ok() => end.parse().ok(),
        _ => None,
    }
}
