//! PUT, POST and DELETE. The first two are usually one `append` each, whose conditions the channel's shard decides.

use axum::body::Body;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use runnel_auth::Action;
use runnel_client::limits::{MAX_MESSAGE_BYTES, fit_one_append};
use runnel_client::{
    Append, AppendMode, Appended, Bytes, Channel, Code, Error, Expiry, Form, Producer, Verdict, wire,
};

use super::asked::{Asked, Family};
use super::body::{self, Received};
use super::offset::Bookmark;
use super::preconditions::{self, Required};
use super::trace::Traced;
use super::{Streams, extensions, headers, json, pace, parts};
use crate::Problem;

pub async fn create(streams: &Streams, asked: &Asked, body: Body) -> Result<Response, Problem> {
    let channel = asked.channel(Action::Send)?;
    preconditions::allow_only(&asked.headers, &[header::IF_NONE_MATCH])?;
    let required = Required::of(asked)?;
    let mut body =
        streams.bodies.receive(asked.caller.subject_id(), &asked.headers, body, body::WHOLE_BYTES).await?;
    if extensions::lists_messages(asked)? && !body.bytes.is_empty() {
        return Err(Problem::bad_request("a PUT can't take a body with format=messages; POST the messages"));
    }
    let form = form(asked, content_type(asked)?.unwrap_or(headers::BYTES))?;
    let content_type = [(header::CONTENT_TYPE, headers::content_type(&form))];
    let messages = messages(asked, &form, &body.bytes)?;
    body.make_room_for(messages.len())?;
    let append = Append { mode: AppendMode::New.into(), messages, form: Some(form), ..required.append() };
    asked.caller.confirm()?;
    let client = &streams.client(asked)?;
    let uploaded_bytes = body.bytes.len();
    let appended =
        Traced::new(&asked.headers, &mut body, uploaded_bytes, append).make(client, &channel).await?;
    let end = end(&appended);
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
    let is_json = content_type(asked).is_ok_and(|it| it.is_some_and(json::is_json));
    let may_have_parts = is_json && !extensions::lists_messages(asked)?;
    let max_bytes = if may_have_parts { parts::BODY_BYTES } else { body::WHOLE_BYTES };
    let mut body = streams.bodies.receive(asked.caller.subject_id(), &asked.headers, body, max_bytes).await?;
    let is_list = extensions::lists_messages(asked)? && !body.bytes.is_empty();
    let form = match content_type(asked) {
        _ if is_list => form(asked, "")?,
        Ok(None) if !body.bytes.is_empty() => {
            return Err(Problem::bad_request("a body needs a Content-Type"));
        }
        // Libraries give a type of their own to a request that only closes.
        _ if body.bytes.is_empty() => form(asked, "")?,
        content_type => form(asked, content_type?.unwrap_or_default())?,
    };
    let must_exist = asked.family == Family::Stream || required == Required::Existence;
    let mode = if must_exist { AppendMode::Existing } else { AppendMode::Any };
    let order = match asked.header(&headers::SEQ)? {
        // To the broker an empty order is no condition.
        Some("") => return Err(Problem::bad_request("Stream-Seq must not be empty")),
        order => Bytes::copy_from_slice(order.unwrap_or("").as_bytes()),
    };
    let producer = producer(asked)?;
    let terms = Append {
        mode: mode.into(),
        form: Some(form.clone()),
        order,
        producer: producer.clone(),
        ..required.append()
    };
    asked.caller.confirm()?;
    let messages = match is_list {
        true => extensions::sends(&body.bytes),
        false => messages(asked, &form, &body.bytes).map_err(Problem::from),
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
        if producer.is_none() && streams.has_quota(asked) {
            return Err(parts::refusal("a subject with a quota needs a producer's headers for that"));
        }
        if parts::has_lower_limit(&client, asked.topic()).await? {
            return Err(parts::refusal("the topic has lowered its limit on a message"));
        }
        parts::append(streams, asked, &channel, &mut body, terms).await
    } else {
        let whole = Append { messages: messages?, ..terms.clone() };
        match append_whole(streams, asked, &channel, &mut body, whole).await {
            Ok(appended) if parts::may_be_half_stored(&appended, &terms, asked.family, &body.bytes) => {
                parts::append(streams, asked, &channel, &mut body, terms).await
            }
            outcome => outcome,
        }
    };
    match appended {
        Ok(appended) => Ok(report(&appended, producer, !body.bytes.is_empty())),
        // Under `/v1/topics/`, only `If-Match: *` keeps a POST from creating the channel.
        Err(problem)
            if problem.status == StatusCode::NOT_FOUND
                && problem.code == Code::NoSuchChannel.as_str_name()
                && asked.family == Family::Topics =>
        {
            Err(preconditions::failed("the channel does not exist"))
        }
        Err(problem) => Err(problem),
    }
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
    if count == 0 && !(append.form.as_ref().is_some_and(|form| form.closed) && uploaded_bytes == 0) {
        return Err(Problem::bad_request("there is nothing to append; only a POST that closes may be empty"));
    }
    // Only a token's subject has a pace, and a single message is held only to a quota.
    let waits_for_pace = append.producer.is_some()
        && (count > 1 && asked.caller.payer().is_some() || streams.has_quota(asked));
    let client = &streams.client(asked)?;
    let append = Traced::new(&asked.headers, body, uploaded_bytes, append);
    Ok(match waits_for_pace {
        true => pace::append(streams, asked, client, channel, append).await?,
        false => append.make(client, channel).await?,
    })
}

pub async fn delete(streams: &Streams, asked: &Asked) -> Result<Response, Problem> {
    let (channel, force) = (asked.channel(Action::Admin)?, asked.flag("force")?);
    preconditions::allow_only(&asked.headers, &[])?;
    streams.client(asked)?.delete(channel, force).await?;
    Ok(StatusCode::NO_CONTENT.into_response())
}

fn report(appended: &Appended, producer: Option<Producer>, has_body: bool) -> Response {
    let (verdict, mut answer) = (appended.verdict(), end(appended));
    let Producer { epoch, seq, .. } = producer.clone().unwrap_or_default();
    let (status, why) = match verdict {
        Verdict::Added | Verdict::Created | Verdict::Exists | Verdict::Repeated => {
            if producer.is_some() {
                answer.insert(headers::PRODUCER_EPOCH, epoch.into());
                answer.insert(headers::PRODUCER_SEQ, appended.producer.into());
            }
            // That is how a producer tells new data from a repeat.
            let is_news = producer.is_some() && has_body && verdict != Verdict::Repeated;
            return (if is_news { StatusCode::OK } else { StatusCode::NO_CONTENT }, answer).into_response();
        }
        Verdict::IsClosed => {
            return (answer, Problem::from(Error::from(Code::ChannelClosed))).into_response();
        }
        Verdict::OtherForm => (StatusCode::CONFLICT, "the stream has another content type"),
        Verdict::OutOfOrder => (StatusCode::CONFLICT, "Stream-Seq must sort above the last one accepted"),
        Verdict::WrongPosition => {
            (StatusCode::PRECONDITION_FAILED, "the stream does not end where the precondition requires")
        }
        Verdict::EpochBegunLate => (StatusCode::BAD_REQUEST, "a new epoch must begin with Producer-Seq 0"),
        Verdict::StaleEpoch => {
            answer.insert(headers::PRODUCER_EPOCH, appended.producer.into());
            let why = "this producer has begun a later epoch, or may have been forgotten; stop, or check what is stored \
                       and begin the epoch after this answer's Producer-Epoch";
            (StatusCode::FORBIDDEN, why)
        }
        Verdict::Gap => {
            answer.insert(headers::EXPECTED_SEQ, appended.producer.into());
            answer.insert(headers::RECEIVED_SEQ, seq.into());
            (StatusCode::CONFLICT, "an earlier append of this producer is missing; send that first")
        }
    };
    (answer, Problem::new(status, why).with_code(verdict.as_str_name())).into_response()
}

fn end(appended: &Appended) -> HeaderMap {
    let mut end = HeaderMap::new();
    let offset = appended.end.map(|position| Bookmark { position, generation: appended.generation });
    end.extend(offset.map(|offset| (headers::NEXT_OFFSET, headers::value(offset))));
    end.extend(appended.closed.then_some((headers::CLOSED, headers::TRUE)));
    end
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

fn content_type(asked: &Asked) -> Result<Option<&str>, Problem> {
    let Some(text) = asked.header(&header::CONTENT_TYPE)?.filter(|text| !text.is_empty()) else {
        return Ok(None);
    };
    let is_word = |word: &str| header::HeaderName::try_from(word).is_ok();
    match headers::essence(text).split_once('/') {
        Some((kind, subtype)) if is_word(kind) && is_word(subtype) => Ok(Some(text)),
        _ => Err(Problem::bad_request("Content-Type must be a media type, such as text/plain")),
    }
}

fn form(asked: &Asked, content_type: &str) -> Result<Form, Problem> {
    let expiry = match (asked.header(&headers::TTL)?, asked.header(&headers::EXPIRES_AT)?) {
        (None, None) => Ok(None),
        (Some(seconds), None) => headers::number(seconds)
            .map(|seconds| Some(Expiry::Ttl(seconds * 1_000)))
            .ok_or("Stream-TTL must be a whole number of seconds, with no sign or leading zero"),
        (None, Some(time)) => headers::time(time)
            .map(|time| Some(Expiry::ExpiresAt(time)))
            .ok_or("Stream-Expires-At must be an RFC 3339 time, such as 2030-01-31T12:00:00Z"),
        _ => Err("give Stream-TTL or Stream-Expires-At, not both"),
    };
    let abandon_after = match asked.header(&headers::ABANDON_AFTER)?.map(headers::number) {
        None => 0,
        Some(Some(seconds @ 1..)) => seconds * 1_000,
        Some(_) => {
            return Err(Problem::bad_request(
                "Stream-Abandon-After must be a whole number of seconds above 0",
            ));
        }
    };
    let closed = asked.headers.get(headers::CLOSED);
    let closed = closed.is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"true"));
    Ok(Form {
        content_type: content_type.into(),
        closed,
        expiry: expiry.map_err(Problem::bad_request)?,
        abandon_after,
        abandoned: false,
    })
}

fn messages(asked: &Asked, form: &Form, body: &Bytes) -> Result<Vec<wire::Send>, Error> {
    // The protocol's writers send a run of bytes. Any other body is one message, and its holder must not get half of it.
    let may_be_cut = asked.family == Family::Stream || asked.headers.contains_key(headers::PRODUCER_ID);
    let bodies = match body.is_empty() {
        true => Vec::new(),
        false if json::is_json(&form.content_type) => json::split(body)?,
        false if may_be_cut && body.len() > MAX_MESSAGE_BYTES => {
            vec![body.slice(..MAX_MESSAGE_BYTES), body.slice(MAX_MESSAGE_BYTES..)]
        }
        false => vec![body.clone()],
    };
    Ok(bodies.into_iter().map(|body| wire::Send { body, headers: Vec::new() }).collect())
}

fn producer(asked: &Asked) -> Result<Option<Producer>, Problem> {
    let number = |name| asked.header(&name).map(|text| text.map(headers::number));
    match (
        asked.header(&headers::PRODUCER_ID)?,
        number(headers::PRODUCER_EPOCH)?,
        number(headers::PRODUCER_SEQ)?,
    ) {
        (None, None, None) => Ok(None),
        (Some(id), Some(Some(epoch)), Some(Some(seq))) if !id.is_empty() => {
            Ok(Some(Producer { id: Bytes::copy_from_slice(id.as_bytes()), epoch, seq }))
        }
        _ => Err(Problem::bad_request(
            "Producer-Id, Producer-Epoch and Producer-Seq go together: a name, and two whole numbers below 2^53",
        )),
    }
}
