//! The protocol's headers, and the forms of their values.

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use runnel_client::{Expiry, Form};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

pub const NEXT_OFFSET: HeaderName = HeaderName::from_static("stream-next-offset");
pub const UP_TO_DATE: HeaderName = HeaderName::from_static("stream-up-to-date");
pub const CLOSED: HeaderName = HeaderName::from_static("stream-closed");
pub const CURSOR: HeaderName = HeaderName::from_static("stream-cursor");
pub const SSE_ENCODING: HeaderName = HeaderName::from_static("stream-sse-data-encoding");
pub const SEQ: HeaderName = HeaderName::from_static("stream-seq");
pub const TTL: HeaderName = HeaderName::from_static("stream-ttl");
pub const EXPIRES_AT: HeaderName = HeaderName::from_static("stream-expires-at");
pub const ABANDON_AFTER: HeaderName = HeaderName::from_static("stream-abandon-after");
pub const ABANDONED: HeaderName = HeaderName::from_static("stream-abandoned");
pub const COMMITTED: HeaderName = HeaderName::from_static("stream-committed");
pub const STORED: HeaderName = HeaderName::from_static("stream-stored");
pub const PRODUCER_ID: HeaderName = HeaderName::from_static("producer-id");
pub const PRODUCER_EPOCH: HeaderName = HeaderName::from_static("producer-epoch");
pub const PRODUCER_SEQ: HeaderName = HeaderName::from_static("producer-seq");
pub const EXPECTED_SEQ: HeaderName = HeaderName::from_static("producer-expected-seq");
pub const RECEIVED_SEQ: HeaderName = HeaderName::from_static("producer-received-seq");
pub const FORK: [&str; 3] = ["stream-forked-from", "stream-fork-offset", "stream-fork-sub-offset"];

pub const TRUE: HeaderValue = HeaderValue::from_static("true");
pub const BYTES: &str = "application/octet-stream";

/// The largest whole number that JavaScript holds exactly.
const MAX_NUMBER: u64 = (1 << 53) - 1;

/// For text that the server made, of digits and signs.
pub fn value(text: impl ToString) -> HeaderValue {
    HeaderValue::try_from(text.to_string()).expect("it has no control characters")
}

/// Decimal digits, with no sign and no needless zero.
pub fn number(text: &str) -> Option<u64> {
    text.parse().ok().filter(|number| *number <= MAX_NUMBER && (text == "0" || !text.starts_with(['0', '+'])))
}

/// An RFC 3339 time, in milliseconds since 1970. One that is earlier is as much in the past as 1970 is.
pub fn time(text: &str) -> Option<u64> {
    let time = OffsetDateTime::parse(text, &Rfc3339).ok()?;
    Some((time.unix_timestamp_nanos() / 1_000_000).max(1) as u64)
}

/// A media type without its parameters.
pub fn essence(content_type: &str) -> &str {
    content_type.split(';').next().unwrap_or("").trim()
}

/// What a channel reads as. One that was born of a `send` has no type, and a native client can give it any text.
pub fn content_type(form: &Form) -> HeaderValue {
    let own = HeaderValue::try_from(&form.content_type).ok().filter(|value| !value.is_empty());
    own.unwrap_or(HeaderValue::from_static(BYTES))
}

pub fn put_expiry(headers: &mut HeaderMap, form: &Form) {
    match form.expiry {
        Some(Expiry::Ttl(millis)) => drop(headers.insert(TTL, (millis / 1_000).into())),
        Some(Expiry::ExpiresAt(millis)) => {
            let time = OffsetDateTime::from_unix_timestamp_nanos(i128::from(millis) * 1_000_000);
            let text = time.ok().and_then(|time| time.format(&Rfc3339).ok());
            headers.extend(text.map(|text| (EXPIRES_AT, value(text))));
        }
        None => {}
    }
}
