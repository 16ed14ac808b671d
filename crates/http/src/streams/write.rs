//! PUT, POST and DELETE. The first two are usually one `append` each, whose conditions the channel's shard decides.

use axum::body::Body;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use runnel_auth::Action;
use runnel_client::limits::fit_one_append;
use runnel_client::{Append, AppendMode, Appended, Channel, Verdict};

use super::asked::Asked;
use super::body::{self, Received};
use super::preconditions::{self, Required};
use super::receipt::{Posted, Receipt};
use super::retries::Writer;
use super::trace::Traced;
use super::{Streams, extensions, headers, json, parts, terms};
use crate::Problem;

pub async fn create(streams: &Streams, asked: &Asked, body: Body) -> Result<Response, Problem> {
    let channel = asked.channel(Action::Send)?;
    preconditions::allow_only(&asked.headers, &[header::IF_NONE_MATCH])?;
    let required = Required::of(asked)?;
    let mut body = streams
        .bodies
        .receive(asked.caller.subject_id(), (asked.version, &asked.headers), body, body::WHOLE_BYTES)
        .await?;
    if extensions::lists_messages(asked)? && !body.bytes.is_empty() {
        return Err(Problem::bad_request("a PUT can't take a body with format=messages; POST the messages"));
    }
    let form = terms::form(asked, terms::content_type(asked)?.unwrap_or(headers::BYTES))?;
    let content_type = [(header::CONTENT_TYPE, headers::content_type(&form))];
    let mut append = Append { mode: AppendMode::New.into(), form: Some(form), ..required.append() };
    append.messages = terms::messages(asked.family, &append, &body.bytes)?;
    body.make_room_for(append.messages.len())?;
    asked.caller.confirm()?;
    let client = &streams.client(asked)?;
    let uploaded_bytes = body.bytes.len();
    let append = Traced::new(&asked.headers, &mut body, uploaded_bytes, append);
    let appended = Writer::new(streams, asked, client, &channel).append(append).await?;
    let end = Receipt::of_end(&appended).headers();
    match appended.verdict() {
        Verdict::Created => {
            Ok((StatusCode::CREATED, end, content_type, location(streams, asked)).into_response())
        }
        Verdict::Exists => Ok((end, content_type).into_response()),
        Verdict::WrongPosition => {
            Ok((end, preconditions::failed("the stream exists already")).into_response())
        }
        _ => Err(Problem::new(
            StatusCode::CONFLICT,
            "the stream exists with another content type, expiry or closure",
        )
        .with_code(Verdict::OtherForm.as_str_name())),
    }
}

pub async fn append(streams: &Streams, asked: &Asked, body: Body) -> Result<Response, Problem> {
    let channel = asked.channel(Action::Send)?;
    preconditions::allow_only(&asked.headers, &preconditions::OF_APPEND)?;
    let required = Required::of(asked)?;
    let is_json = terms::content_type(asked).is_ok_and(|it| it.is_some_and(json::is_json));
    let may_have_parts = is_json && !extensions::lists_messages(asked)?;
    let max_bytes = if may_have_parts { parts::BODY_BYTES } else { body::WHOLE_BYTES };
    let mut body = streams
        .bodies
        .receive(asked.caller.subject_id(), (asked.version, &asked.headers), body, max_bytes)
        .await?;
    let is_list = extensions::lists_messages(asked)? && !body.bytes.is_empty();
    let terms = terms::of_post(asked, required, !is_list && !body.bytes.is_empty())?;
    let posted = Posted::new(asked.family, &terms, !body.bytes.is_empty());
    asked.caller.confirm()?;
    let messages = match is_list {
        true => extensions::sends(&body.bytes),
        false => terms::messages(asked.family, &terms, &body.bytes).map_err(Problem::from),
    };
    // Only the request decides this. A repeat that was cut in another way would pass for stored.
    let is_large = match &messages {
        Ok(messages) => !fit_one_append(messages, channel.name().as_bytes()),
        Err(problem) => problem.status == StatusCode::PAYLOAD_TOO_LARGE,
    };
    let appended = if is_large && parts::are_allowed(&terms, asked.family) {
        drop(messages);
        let client = streams.client(asked)?;
        // A quota could refuse the same later part at each repeat, and only a producer's repeat skips the earlier ones.
        if terms.producer.is_none() && streams.has_quota(&asked.caller, asked.topic()) {
            return Err(parts::refusal("a subject with a quota needs a producer's headers for that"));
        }
        if Box::pin(parts::has_lower_limit(&client, asked.topic())).await? {
            return Err(parts::refusal("the topic has lowered its limit on a message"));
        }
        Box::pin(parts::append(streams, asked, &channel, &mut body, terms)).await
    } else {
        let whole = Append { messages: messages?, ..terms.clone() };
        match append_whole(streams, asked, &channel, &mut body, whole).await {
            Ok(appended) if parts::may_be_half_stored(&appended, &terms, asked.family, &body.bytes) => {
                Box::pin(parts::append(streams, asked, &channel, &mut body, terms)).await
            }
            outcome => outcome,
        }
    };
    Ok(Receipt::new(posted, appended).into_response())
}

/// Makes one append of all of the body.
async fn append_whole(
    streams: &Streams,
    asked: &Asked,
    channel: &Channel,
    body: &mut Received<'_>,
    append: Append,
) -> Result<Appended, Problem> {
    let (count, uploaded_bytes) = (append.messages.len(), body.bytes.len());
    body.make_room_for(count)?;
    terms::check_not_empty(&append, uploaded_bytes != 0)?;
    let client = &streams.client(asked)?;
    let append = Traced::new(&asked.headers, body, uploaded_bytes, append);
    Ok(Writer::new(streams, asked, client, channel).append(append).await?)
}

pub async fn delete(streams: &Streams, asked: &Asked) -> Result<Response, Problem> {
    let (channel, force) = (asked.channel(Action::Admin)?, asked.flag("force")?);
    preconditions::allow_only(&asked.headers, &[])?;
    streams.client(asked)?.delete(channel, force).await?;
    Ok(StatusCode::NO_CONTENT.into_response())
}

/// Without the query, which may hold a token.
fn location(streams: &Streams, asked: &Asked) -> HeaderMap {
    let is_secure = streams.config.tls.is_some()
        || asked.headers.get("x-forwarded-proto").is_some_and(|scheme| scheme == "https");
    let host = asked.header(&header::HOST).ok().flatten();
    let url =
        host.map(|host| format!("http{}://{host}{}", if is_secure { "s" } else { "" }, asked.uri.path()));
    url.and_then(|url| HeaderValue::try_from(url).ok())
        .map(|url| (header::LOCATION, url))
        .into_iter()
        .collect()
}
