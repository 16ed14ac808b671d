//! A run of a channel's messages, as the protocol shows it.

use axum::body::Body;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use runnel_client::{Bytes, Followed, Form, Position, wire};

use super::asked::Asked;
use super::offset::Bookmark;
use super::{headers, json};

/// A channel can be deleted and made again, and another token may be refused, so no cache answers without asking.
const ASK_AGAIN: HeaderValue = HeaderValue::from_static("private, no-cache");

pub struct Chunk {
    pub messages: Vec<wire::Message>,
    pub form: Form,
    /// The position before the first message.
    pub after: Position,
    /// The channel's last position.
    pub end: Position,
    /// What goes with its positions in an offset.
    pub generation: u64,
}

impl From<Followed> for Chunk {
    fn from(Followed { messages, after, end, form, generation, .. }: Followed) -> Chunk {
        let (after, end) = (after.unwrap_or_default(), end.unwrap_or_default());
        Chunk { messages, form: form.unwrap_or_default(), after, end, generation }
    }
}

impl Chunk {
    /// Where the reader goes on from.
    pub fn next(&self) -> Position {
        self.messages.last().and_then(|message| message.position).unwrap_or(self.after)
    }

    /// The offset of a reader without a hold that has got to one of its positions.
    pub fn bookmark(&self, position: Position) -> Bookmark {
        Bookmark { position, generation: self.generation }
    }

    /// The same once it has all of this.
    pub fn next_bookmark(&self) -> Bookmark {
        self.bookmark(self.next())
    }

    /// Only a holder, and a reader that waits for the channel's creation, get a chunk of a channel that does not exist.
    pub fn exists(&self) -> bool {
        self.end.life != 0
    }

    pub fn is_up_to_date(&self) -> bool {
        self.next() >= self.end
    }

    /// Nothing will ever follow.
    pub fn is_last(&self) -> bool {
        self.form.closed && self.is_up_to_date()
    }

    /// Nothing will follow because the writer fell silent, and not because it had finished.
    pub fn is_abandoned(&self) -> bool {
        self.is_last() && self.form.abandoned
    }

    /// The messages one after another, or in JSON mode an array of them.
    pub fn body(&self) -> Bytes {
        let bodies = self.messages.iter().map(|message| &message.body);
        match json::is_json(&self.form.content_type) {
            true => json::join(bodies).into(),
            false => bodies.map(|body| &body[..]).collect::<Vec<_>>().concat().into(),
        }
    }

    /// Where the reader stands once it has this, and is at `offset`.
    pub fn progress(&self, offset: &str) -> HeaderMap {
        let mut progress = HeaderMap::new();
        progress.insert(headers::NEXT_OFFSET, headers::value(offset));
        progress.extend(self.is_up_to_date().then_some((headers::UP_TO_DATE, headers::TRUE)));
        progress.extend(self.is_last().then_some((headers::CLOSED, headers::TRUE)));
        progress.extend(self.is_abandoned().then_some((headers::ABANDONED, headers::TRUE)));
        progress
    }

    /// A 200 that no cache keeps.
    pub fn response(&self, body: Bytes, offset: &str) -> Response {
        let content_type = [(header::CONTENT_TYPE, headers::content_type(&self.form))];
        (self.progress(offset), content_type, Body::from(body)).into_response()
    }

    /// A 200 with an ETag, or a 304 if the request names that.
    pub fn tagged_response(&self, asked: &Asked, body: Bytes, offset: &str) -> Response {
        // A cache keeps the headers that a 304 leaves out, so the tag covers those that can come and go.
        let state = u8::from(self.is_up_to_date()) + u8::from(self.is_last());
        // A browser's cache may have the answer to a token that was shown more of a conversation, or less.
        let view = if asked.is_redacted() { "r" } else { "" };
        let tag = format!("\"{}:{offset}:{state}{view}\"", self.after);
        let lists =
            asked.headers.get_all(header::IF_NONE_MATCH).into_iter().filter_map(|list| list.to_str().ok());
        let mut known = lists.flat_map(|list| list.split(',')).map(|tag| tag.trim().trim_start_matches("W/"));
        let response = match known.any(|known| known == tag || known == "*") {
            true => (StatusCode::NOT_MODIFIED, self.progress(offset)).into_response(),
            false => self.response(body, offset),
        };
        ([(header::ETAG, headers::value(tag)), (header::CACHE_CONTROL, ASK_AGAIN)], response).into_response()
    }
}
