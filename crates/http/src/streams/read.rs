//! The reads that don't wait. Each sees everything that was acknowledged before it, through whichever node.

use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use runnel_auth::Action;
use runnel_client::limits::window_cost;
use runnel_client::{Bytes, Channel, Client, Code, Error, Follow};

use super::asked::Asked;
use super::chunk::Chunk;
use super::offset::{Bookmark, Offset};
use super::seam::Owed;
use super::{Streams, headers, json, preconditions};
use crate::Problem;

/// A catch-up read ends once its answer has this much.
const ANSWER_BYTES: usize = 1 << 20;
/// Or once it has fetched this much from the leader, which takes messages of a few bytes each, or large headers.
const MAX_COST: u32 = 16 << 20;
/// Of each page after the first, and so about the most by which an answer exceeds [`ANSWER_BYTES`].
const PAGE_BYTES: u32 = 128 << 10;

pub async fn catch_up(streams: &Streams, asked: &Asked) -> Result<Response, Problem> {
    let channel = asked.channel(Action::Read)?;
    let offset = Offset::parse(asked.parameter("offset")?)?;
    let client = &streams.client(asked)?;
    let read = gather(client, &channel, offset.follow());
    let (chunk, body) = streams.reads.in_turn(asked, client, &channel, offset.position(), read).await?;
    let owed = Owed::of(asked.parameter("offset")?);
    let (body, next) = owed.settle(&chunk, body, &chunk.next_bookmark().to_string());
    Ok(if offset == Offset::Now {
        chunk.response(body, &next)
    } else {
        chunk.tagged_response(asked, body, &next)
    })
}

/// Reads page after page, since the stock clients' catch-up mode takes one answer for the whole stream.
///
/// Gives the body of them all, and a chunk that spans them all. To save memory, that keeps only the last page's messages.
async fn gather(client: &Client, channel: &Channel, first: Follow) -> Result<(Chunk, Bytes), Problem> {
    let mut chunk = Chunk::from(client.follow(channel, first).await?);
    // What is appended during the read is not waited for.
    let (end, is_json) = (chunk.end, json::is_json(&chunk.form.content_type));
    let (mut body, mut cost) = (Vec::from(chunk.body()), 0);
    while chunk.next() < end && body.len() < ANSWER_BYTES && cost < MAX_COST {
        let follow = Follow { max_bytes: PAGE_BYTES, goes_on: true, ..chunk.next_bookmark().follow() };
        let page = Chunk::from(client.follow(channel, follow).await?);
        if page.messages.is_empty() {
            break;
        }
        cost += page.messages.iter().map(|it| window_cost(&it.body, &it.headers)).sum::<u32>();
        match is_json {
            true => json::extend(&mut body, &page.body()),
            false => body.extend_from_slice(&page.body()),
        }
        chunk = Chunk { after: chunk.after, ..page };
    }
    Ok((chunk, body.into()))
}

/// Unlike a GET, it does not put off a TTL.
pub async fn head(streams: &Streams, asked: &Asked) -> Result<Response, Problem> {
    let channel = asked.channel(Action::Read)?;
    preconditions::check_read(&asked.headers, false)?;
    let info = streams.client(asked)?.inspect(channel).await?;
    if !info.exists {
        return Err(Error::from(Code::NoSuchChannel).into());
    }
    let (form, mut answer) = (info.form.unwrap_or_default(), HeaderMap::new());
    answer.insert(header::CONTENT_TYPE, headers::content_type(&form));
    let end = Bookmark { position: info.last.unwrap_or_default(), generation: info.generation };
    answer.insert(headers::NEXT_OFFSET, headers::value(end));
    answer.extend(form.closed.then_some((headers::CLOSED, headers::TRUE)));
    answer.extend(form.abandoned.then_some((headers::ABANDONED, headers::TRUE)));
    if form.abandon_after != 0 {
        answer.insert(headers::ABANDON_AFTER, form.abandon_after.div_ceil(1_000).into());
    }
    headers::put_expiry(&mut answer, &form);
    Ok(answer.into_response())
}
