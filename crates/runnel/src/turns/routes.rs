//! The routes of `docs/reference/turns-reference.md`, and this server's metrics.

use std::convert::Infallible;
use std::num::NonZeroU32;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, Query, Request, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::{any, get};
use axum::{Json, Router};
use futures_util::{StreamExt, stream};
use runnel_client::{Code, TurnsLink};
use serde::{Deserialize, Serialize};

use super::access::Access;
use super::fields::Fields;
use super::problem::{Problem, parse_object, read_json};

pub const TRACE_HEADERS: [&str; 2] = ["traceparent", "tracestate"];
const BROWSER_JS: &str = include_str!("../../../../clients/python/src/runnel/turns/browser.js");
/// The piece of events which says that a conversation has begun under the name. It may be somebody else's.
const BEGUN: &str = ": begun\n\n";
const MAX_PAGE_TURNS: u32 = 100;

pub struct Routes {
    pub link: TurnsLink,
    pub http: reqwest::Client,
    pub access: Access,
    pub reply_access: Option<Access>,
    pub when_busy: String,
}

#[derive(Deserialize)]
struct Range {
    last: Option<NonZeroU32>,
    from: Option<String>,
    before: Option<String>,
}

impl Range {
    fn of(uri: &Uri) -> Result<Range, Problem> {
        Ok(Query::try_from_uri(uri)
            .map_err(|_| Problem::bad_request("`last` must be a whole number from 1"))?
            .0)
    }
}

#[derive(Deserialize, Serialize)]
struct Page {
    turns: Vec<Fields>,
    more: bool,
}

/// The engine leaves out the parts of an answer that is only plain text.
fn with_parts(turn: Fields) -> Fields {
    if turn.raw("parts").is_some() {
        return turn;
    }
    let text = turn.raw("text").filter(|text| text.get() != r#""""#);
    let part = text.map(|text| Fields::of("type", "text").with("text", text));
    turn.with("parts", part.as_slice())
}

async fn metrics(State(routes): State<Arc<Routes>>) -> Result<String, Problem> {
    Ok(serde_json::from_str(&routes.link.ask("metrics", "{}").await?).expect("metrics are a string"))
}

/// A conversation's name may have slashes, so the action is whatever follows the last.
async fn dispatch(
    State(routes): State<Arc<Routes>>,
    Path(path): Path<String>,
    request: Request,
) -> Result<Response, Problem> {
    let ((conversation, action), (head, body)) =
        (path.rsplit_once('/').unwrap_or_default(), request.into_parts());
    let method = match action {
        "events" | "turns" => Method::GET,
        "messages" | "stop" | "reply" => Method::POST,
        _ => return Err(Problem(StatusCode::NOT_FOUND, "there is no such route".into())),
    };
    if head.method != method {
        return Err(Problem(StatusCode::METHOD_NOT_ALLOWED, "this route takes another method".into()));
    }
    routes.access.check(&routes.http, &head.headers, conversation, action).await?;
    if action == "reply" {
        routes.check_reply(&head.headers, conversation).await?;
    }
    let call = Fields::of("conversation", conversation);
    match action {
        "events" => routes.events(conversation.into(), head.headers, Range::of(&head.uri)?).await,
        "turns" => routes.page(call, Range::of(&head.uri)?).await,
        "messages" => routes.send(call, routes.body(&head.headers, body).await?, &head.headers).await,
        _ => {
            let body = routes.body(&head.headers, body).await?;
            let call = ["id", "key", "name", "value", "proviso"]
                .iter()
                .fold(call, |call, name| call.with(name, body.raw(name)));
            routes.write(action, call, StatusCode::NO_CONTENT).await
        }
    }
}

impl Routes {
    pub fn under(self, prefix: &str) -> Router {
        Router::new()
            .route(&format!("{prefix}/browser.js"), get(([("content-type", "text/javascript")], BROWSER_JS)))
            .route(&format!("{prefix}/{{*path}}"), any(dispatch))
            .route("/metrics", get(metrics))
            .with_state(Arc::new(self))
    }

    /// Being let into a conversation gives no right to approve its tools, unless all are open to everybody.
    async fn check_reply(&self, headers: &HeaderMap, conversation: &str) -> Result<(), Problem> {
        match (&self.reply_access, &self.access) {
            (Some(access), _) => access.check(&self.http, headers, conversation, "reply").await,
            (None, Access::Everybody) => Ok(()),
            (None, Access::DecidedBy(_)) => {
                let why = "nobody may reply until the server is given --authorize-reply";
                Err(Problem(StatusCode::FORBIDDEN, why.into()))
            }
        }
    }

    async fn body(&self, headers: &HeaderMap, body: Body) -> Result<Fields, Problem> {
        let text = read_json(headers, body).await?;
        self.link.ask("check_body", &Fields::of("body", &text).encode()).await?;
        parse_object(&text)
    }

    async fn send(&self, call: Fields, body: Fields, headers: &HeaderMap) -> Result<Response, Problem> {
        let content =
            body.raw("content").ok_or_else(|| Problem::bad_request("the body must have a `content`"))?;
        let given_id = body.raw("id").filter(|id| id.get() != "null");
        let answer = given_id.map_or_else(
            || Fields::of("id", format!("{:032x}", rand::random::<u128>())),
            |id| Fields::of("id", id),
        );
        let trace = TRACE_HEADERS.iter().filter_map(|&name| Some((name, headers.get(name)?.to_str().ok()?)));
        let call = call
            .with("id", answer.raw("id"))
            .with("is_id_new", given_id.is_none())
            .with("content", content)
            .with("parent", body.raw("parent").map(|parent| [parent]))
            .with("proviso", body.raw("proviso"))
            .with("when_busy", &self.when_busy)
            .with("headers", std::collections::BTreeMap::from_iter(trace));
        self.write("send", call, (StatusCode::ACCEPTED, Json(answer))).await
    }

    async fn write(&self, op: &str, call: Fields, receipt: impl IntoResponse) -> Result<Response, Problem> {
        let unmet = self.link.ask(op, &call.encode()).await?;
        Ok(match serde_json::from_str::<Option<Fields>>(&unmet).expect("the engine has written it") {
            Some(unmet) => (StatusCode::PRECONDITION_FAILED, Json(unmet)).into_response(),
            None => receipt.into_response(),
        })
    }

    async fn page(&self, call: Fields, range: Range) -> Result<Response, Problem> {
        let last = range.last.map_or(MAX_PAGE_TURNS, |last| last.get().min(MAX_PAGE_TURNS));
        let call = call.with("last", last).with("before", range.before);
        let page = self.link.ask("read", &call.encode()).await?;
        let Page { turns, more } = serde_json::from_str(&page).expect("the engine has written it");
        let page = Page { turns: turns.into_iter().map(with_parts).collect(), more };
        Ok(([("cache-control", "no-store")], Json(page)).into_response())
    }

    /// The events end at a failure, or when the engine ends them. The browser then connects again.
    async fn events(
        self: Arc<Self>,
        name: String,
        asked: HeaderMap,
        range: Range,
    ) -> Result<Response, Problem> {
        let call = Fields::of("conversation", &name).with("last", range.last).with("from", range.from);
        let mut watch = self.link.begin("watch", call.with("sse", true).encode());
        let first = watch.pull().await?;
        let rest = stream::unfold((self, name, asked, watch), async |(routes, name, asked, mut watch)| {
            let piece = match watch.pull().await {
                Err(failure) if failure.code() == Code::Closed => None,
                pulled => {
                    pulled.inspect_err(|failure| tracing::warn!("ending a reader's events: {failure}")).ok()
                }
            }?;
            if piece == BEGUN {
                routes.access.check(&routes.http, &asked, &name, "events").await.ok()?;
            }
            Some((piece, (routes, name, asked, watch)))
        });
        let pieces = stream::iter([first]).chain(rest).map(Ok::<_, Infallible>);
        let headers = [
            ("content-type", "text/event-stream"),
            ("cache-control", "no-store, no-transform"),
            // This stops nginx from holding the events back.
            ("x-accel-buffering", "no"),
        ];
        Ok((headers, Body::from_stream(pieces)).into_response())
    }
}
