//! The requests with `?call=`. Each is one call of the native protocol, and needs the same rights.

use std::time::{Duration, SystemTime};

use axum::Json;
use axum::body::Body;
use axum::http::{HeaderName, HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use runnel_auth::Action;
use runnel_client::protocol::Suspension;
use runnel_client::{Client, Paused};

use super::{hold, shapes};
use crate::Problem;
use crate::streams::asked::Asked;
use crate::streams::offset::Bookmark;
use crate::streams::seam::Owed;
use crate::streams::{Streams, body, headers};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Attach,
    Commit,
    Suspend,
    Resume,
    Fail,
    Detach,
    Inspect,
}

pub const CALLS: [(&str, Method, Call); 7] = [
    ("attach", Method::POST, Call::Attach),
    ("commit", Method::POST, Call::Commit),
    ("suspend", Method::POST, Call::Suspend),
    ("resume", Method::POST, Call::Resume),
    ("fail", Method::POST, Call::Fail),
    ("detach", Method::POST, Call::Detach),
    ("inspect", Method::GET, Call::Inspect),
];

pub async fn make_call(
    streams: &Streams,
    asked: &Asked,
    name: &str,
    body: Body,
) -> Result<Response, Problem> {
    let Some((_, method, call)) = CALLS.into_iter().find(|(known, ..)| *known == name) else {
        let names = CALLS.map(|(name, ..)| name).join(", ");
        return Err(Problem::bad_request(format!("`call` must be one of {names}")));
    };
    if asked.method != method {
        let problem = Problem::new(StatusCode::METHOD_NOT_ALLOWED, format!("{name} is a {method}"));
        return Ok(([(header::ALLOW, method.as_str())], problem).into_response());
    }
    // Its sender would take the 2xx to mean that it was appended.
    if !body::is_empty(body).await? {
        return Err(Problem::bad_request("a call has no body"));
    }
    asked.caller.confirm()?;
    let client = &streams.client(asked)?;
    let consumed = || hold::channel(asked, Action::Consume);
    let lease = |token| consumed().map(|channel| client.leased(channel, token));
    match (call, hold::named(asked)?) {
        (Call::Inspect, _) => {
            let channel = hold::channel(asked, Action::Read)?;
            return Ok(Json(shapes::channel(&client.inspect(channel).await?)).into_response());
        }
        (Call::Attach, None) => {
            return Ok(Json(shapes::held(hold::attach(client, asked, &consumed()?).await?)).into_response());
        }
        (Call::Attach, Some(_)) => {
            return Err(Problem::bad_request("an attach begins a hold, and names none"));
        }
        (Call::Commit, Some((token, position))) => {
            let commit = to_commit(client, asked, position).await?;
            lease(token)?.in_generation(commit.generation).commit(commit.position).await?;
            return Ok((StatusCode::NO_CONTENT, committed(commit)).into_response());
        }
        (Call::Suspend, Some((token, position))) => {
            let commit = match asked.flag("commit")? {
                true => Some(to_commit(client, asked, position).await?),
                false => None,
            };
            let lease = lease(token)?.in_generation(commit.map_or(0, |it| it.generation));
            let answer = paused(lease.suspend(suspension(asked)?, commit.map(|it| it.position)).await?);
            return Ok((commit.map(committed), answer).into_response());
        }
        (Call::Suspend, None) => return suspend_as_operator(client, asked).await.map(paused),
        (Call::Resume, Some((token, _))) => lease(token)?.resume().await?,
        (Call::Resume, None) => client.resume(hold::channel(asked, Action::Admin)?).await?,
        (Call::Fail, Some((token, _))) => {
            let reason = asked.parameter("reason")?.unwrap_or_default();
            let offset = asked.parameter("offset")?.map(str::parse::<hold::HeldOffset>).transpose()?;
            return Ok(paused(lease(token)?.fail_in(offset.map(|offset| offset.round), reason).await?));
        }
        (Call::Detach, Some((token, _))) => lease(token)?.detach().await?,
        (Call::Commit | Call::Fail | Call::Detach, None) => return Err(no_hold()),
    }
    Ok(StatusCode::NO_CONTENT.into_response())
}

async fn suspend_as_operator(client: &Client, asked: &Asked) -> Result<Paused, Problem> {
    let channel = hold::channel(asked, Action::Admin)?;
    if asked.flag("commit")? {
        return Err(no_hold());
    }
    Ok(match suspension(asked)? {
        Suspension::For(span) => client.suspend_for(channel, span).await?,
        Suspension::Until(time) => client.suspend_until(channel, SystemTime::UNIX_EPOCH + time).await?,
    })
}

fn suspension(asked: &Asked) -> Result<Suspension, Problem> {
    let millis = |text| headers::number(text).map(Duration::from_millis);
    let suspension = match (asked.parameter("for")?, asked.parameter("until")?) {
        (Some("ever"), None) => Some(Suspension::For(Duration::MAX)),
        (Some(span), None) => millis(span).map(Suspension::For),
        (None, Some(time)) => millis(time).map(Suspension::Until),
        _ => None,
    };
    suspension.ok_or_else(|| {
        Problem::bad_request("give for=MILLISECONDS, for=ever or until=MILLISECONDS since 1970")
    })
}

async fn to_commit(client: &Client, asked: &Asked, named: Option<Bookmark>) -> Result<Bookmark, Problem> {
    let named = named.ok_or_else(|| Problem::bad_request("to commit with `hold`, give `position`"))?;
    let owed = Owed::of(asked.parameter("offset")?.or(asked.parameter("position")?));
    owed.to_commit(named, client, &hold::channel(asked, Action::Consume)?).await
}

fn committed(commit: Bookmark) -> [(HeaderName, HeaderValue); 1] {
    [(headers::COMMITTED, headers::value(commit.position))]
}

fn no_hold() -> Problem {
    Problem::bad_request("name the hold, with a holder's `offset` or with `hold`")
}

fn paused(paused: Paused) -> Response {
    Json(shapes::paused(paused)).into_response()
}
