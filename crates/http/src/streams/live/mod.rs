//! The reads that wait: long-poll and server-sent events. Both write the [`Step`]s that some [`Source`] gives.

mod cursor;
mod events;
mod feed;
mod poll;
mod reader;
mod step;

use std::sync::Arc;

use axum::http::{HeaderName, StatusCode};
use axum::response::{IntoResponse, Response};
use runnel_auth::Action;
use runnel_client::{Channel, Code, Error, Follow};

use super::Streams;
use super::asked::Asked;
use super::chunk::Chunk;
use super::offset::{Bookmark, Offset};
use super::seam::Owed;
use crate::Problem;
use cursor::Cursor;
pub use events::is_text;
pub use feed::Feeds;
pub use reader::Reader;
pub use step::{STEP_BYTES, Source, Step};

const LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");

/// A live read that the node has room for.
pub struct Live {
    is_sse: bool,
    cursor: Cursor,
    /// A channel that does not exist is waited for, instead of being answered with 404.
    pub awaits_creation: bool,
}

impl Live {
    /// `None` if the request is not for a live read.
    pub fn begin(streams: &Streams, asked: &Asked) -> Result<Option<Live>, Problem> {
        let awaits_creation = asked.flag("await_creation")?;
        let is_sse = match asked.parameter("live")? {
            None if awaits_creation => return Err(Problem::bad_request("`await_creation` needs `live`")),
            None => return Ok(None),
            Some("sse") => true,
            Some("long-poll") => false,
            Some(_) => return Err(Problem::bad_request("`live` must be long-poll or sse")),
        };
        let cursor = Cursor::after(asked.parameter("cursor")?);
        streams.keep_open(asked)?;
        Ok(Some(Live { is_sse, cursor, awaits_creation }))
    }

    /// `first` is from a read that did not wait, so that a refusal has had its status.
    pub async fn respond(self, asked: &Asked, first: Step, source: impl Source) -> Result<Response, Problem> {
        match self.is_sse {
            true => {
                // The head must go out before the channel has a content type, and most streams are text.
                let is_text =
                    self.awaits_creation && !first.chunk.exists() || self::is_text(&first.chunk.form);
                let owed = Owed::of(offset(asked)?);
                events::respond(asked.exchange.clone(), self.cursor, is_text, owed, first, source).await
            }
            false => poll::respond(asked, self.cursor, first, source).await,
        }
    }
}

/// Where to start. An `EventSource` comes back with the URL that it began with, and says in a header how far it got.
pub fn offset(asked: &Asked) -> Result<Option<&str>, Problem> {
    Ok(asked.header(&LAST_EVENT_ID)?.filter(|id| !id.is_empty()).or(asked.parameter("offset")?))
}

/// Answers a GET by `read`, but for an `EventSource` that has come back. That takes any status but 200 to mean never
/// again, and any end of a 200 to mean try again.
pub async fn resume(
    streams: &Streams,
    asked: &Asked,
    read: impl Future<Output = Result<Response, Problem>>,
) -> Result<Response, Problem> {
    let Some(id) =
        asked.header(&LAST_EVENT_ID)?.filter(|_| matches!(asked.parameter("live"), Ok(Some("sse"))))
    else {
        return read.await;
    };
    let answer = match id.strip_suffix(events::CLOSED_ID) {
        Some(offset) => {
            check_closure(streams, asked, offset).await.map(|()| StatusCode::NO_CONTENT.into_response())
        }
        None => read.await,
    };
    match answer {
        Err(problem)
            if problem.status.is_server_error() || problem.code == Code::QuotaExceeded.as_str_name() =>
        {
            Ok(events::only_end(&problem, id))
        }
        answer => answer,
    }
}

/// Refuses the id of a closure that a restore or a salvage has undone. A channel that has gone since is no reason to.
async fn check_closure(streams: &Streams, asked: &Asked, offset: &str) -> Result<(), Problem> {
    // A holder's offset is no bookmark, and its hold may have moved on.
    let (Ok(bookmark), Ok(channel)) = (offset.parse::<Bookmark>(), asked.channel(Action::Read)) else {
        return Ok(());
    };
    let follow = Follow { max_bytes: 1, goes_on: true, ..bookmark.follow() };
    match streams.client(asked)?.follow(&channel, follow).await.map(Chunk::from).map_err(Problem::from) {
        Ok(chunk) if chunk.is_last() && chunk.messages.is_empty() => Ok(()),
        Ok(_) => {
            Err(Error::new(Code::NotHeld, "the stream no longer ends there; read it again from -1").into())
        }
        Err(problem) if problem.status == StatusCode::NOT_FOUND => Ok(()),
        Err(problem) => Err(problem),
    }
}

/// A live read without a hold.
pub async fn read(streams: &Streams, asked: &Asked, live: Live) -> Result<Response, Problem> {
    let channel = asked.channel(Action::Read)?;
    let offset = offset(asked)?.ok_or_else(|| Problem::bad_request("a live read needs an `offset`"))?;
    let (first, reader) = open(streams, asked, &channel, Offset::parse(Some(offset))?, &live).await?;
    live.respond(asked, first, reader).await
}

/// The first step of a live read without a hold, and the source of the others.
pub async fn open(
    streams: &Streams,
    asked: &Asked,
    channel: &Channel,
    offset: Offset,
    live: &Live,
) -> Result<(Step, Reader), Problem> {
    let (feeds, client) = (Arc::clone(&streams.feeds), &streams.client(asked)?);
    let open = Reader::open(feeds, client.clone(), channel.clone(), offset, live.awaits_creation);
    streams.reads.in_turn(asked, client, channel, offset.position(), open).await
}
