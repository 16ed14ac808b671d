//! Long-poll: one answer, as soon as there is news.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};

use super::cursor::Cursor;
use super::step::{Source, Step};
use crate::Problem;
use crate::streams::asked::Asked;
use crate::streams::headers;
use crate::streams::seam::has_seams;

/// Well within what proxies wait for an answer.
const WAIT: Duration = Duration::from_secs(15);
/// Until it is answered, a reader from `now` has no offset, and would miss messages if it had to ask again.
const WAIT_FROM_NOW: Duration = Duration::from_secs(3);

pub async fn respond(
    asked: &Asked,
    cursor: Cursor,
    first: Step,
    mut source: impl Source,
) -> Result<Response, Problem> {
    let wait = if asked.parameter("offset")? == Some("now") { WAIT_FROM_NOW } else { WAIT };
    let mut step = Arc::new(first);
    let news = async {
        while !step.is_news {
            step = source.next().await?;
        }
        Ok::<_, Problem>(())
    };
    tokio::select! {
        news = news => news?,
        () = tokio::time::sleep(wait) => {}
        _ = poll_fn(|context| asked.exchange.poll_over(context)) => {}
    }
    asked.caller.confirm()?;

    let (body, offset) = step.answer(super::offset(asked)?, source.origin()).await?;
    let (chunk, mut progress) = (&step.chunk, step.chunk.progress(&offset));
    progress.extend((!chunk.is_last()).then(|| (headers::CURSOR, cursor.now().into())));
    if chunk.messages.is_empty() && (body.is_empty() || !has_seams(chunk)) {
        return Ok((StatusCode::NO_CONTENT, progress).into_response());
    }
    progress.insert(header::CONTENT_TYPE, headers::content_type(&chunk.form));
    Ok((progress, body).into_response())
}
