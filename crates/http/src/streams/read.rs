//! The reads that don't wait. Each sees everything that was acknowledged before it, through whichever node.

use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use runnel_auth::Action;
use runnel_client::{Code, Error, Follow};

use super::asked::Asked;
use super::chunk::Chunk;
use super::offset::Offset;
use super::{Streams, headers, preconditions};
use crate::Problem;

pub async fn catch_up(streams: &Streams, asked: &Asked) -> Result<Response, Problem> {
    let channel = asked.channel(Action::Read)?;
    let offset = Offset::parse(asked.parameter("offset")?)?;
    let follow = Follow { start: offset.start(), ..Follow::default() };
    let client = streams.client()?;
    let read = async { Ok(client.follow(&channel, follow).await?) };
    let chunk = Chunk::from(streams.reads.in_turn(asked, client, &channel, read).await?);
    Ok(if offset == Offset::Now { chunk.response() } else { chunk.tagged_response(&asked.headers) })
}

/// Unlike a GET, it does not put off a TTL.
pub async fn head(streams: &Streams, asked: &Asked) -> Result<Response, Problem> {
    let channel = asked.channel(Action::Read)?;
    preconditions::check_read(&asked.headers, false)?;
    let info = streams.client()?.inspect(channel).await?;
    if !info.exists {
        return Err(Error::from(Code::NoSuchChannel).into());
    }
    let (form, mut answer) = (info.form.unwrap_or_default(), HeaderMap::new());
    answer.insert(header::CONTENT_TYPE, headers::content_type(&form));
    answer.insert(headers::NEXT_OFFSET, headers::value(info.last.unwrap_or_default()));
    answer.extend(form.closed.then_some((headers::CLOSED, headers::TRUE)));
    answer.extend(form.abandoned.then_some((headers::ABANDONED, headers::TRUE)));
    if form.abandon_after != 0 {
        answer.insert(headers::ABANDON_AFTER, form.abandon_after.div_ceil(1_000).into());
    }
    headers::put_expiry(&mut answer, &form);
    Ok(answer.into_response())
}
