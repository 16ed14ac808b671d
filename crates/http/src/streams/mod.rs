//! Channels by the Durable Streams protocol. `docs/build/http.md` says what callers may rely on.
//!
//! Every request becomes a call of a client, which has the node's rights and finds the leaders. So the caller's
//! own rights are checked here, and nothing that a node's death could lose is kept here.

mod asked;
mod audited;
mod batch;
mod body;
mod caller;
mod chunk;
mod clients;
mod compression;
mod extensions;
mod headers;
mod inflow;
mod json;
mod leftovers;
mod live;
mod offset;
mod openapi;
mod origins;
mod parts;
mod preconditions;
mod queues;
mod read;
mod receipt;
mod retries;
mod seam;
mod series;
mod tally;
mod terms;
mod trace;
mod upload;
mod write;

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::any;
use runnel_client::Client;

use crate::{Config, Problem, access};
use asked::Asked;
pub use openapi::describe;
pub use origins::Origins;
pub use preconditions::allow_only as allow_only_preconditions;
pub use tally::Tally;

const METHODS: &str = "GET, HEAD, PUT, POST, DELETE, OPTIONS";

/// What all requests share.
pub struct Streams {
    config: Arc<Config>,
    clients: clients::Clients,
    tally: Tally,
    tokens: caller::Tokens,
    bodies: body::Bodies,
    batches: body::Bodies,
    feeds: Arc<live::Feeds>,
    reads: queues::Queues,
}

impl Streams {
    pub fn new(config: Arc<Config>, tally: Tally, threads: usize) -> Arc<Streams> {
        Arc::new(Streams {
            config: config.clone(),
            clients: clients::Clients::new(config.clone(), threads),
            tally,
            tokens: caller::Tokens::new(config.token_keys.clone()),
            bodies: body::Bodies::default(),
            batches: body::Bodies::new(batch::ROOM_BYTES),
            feeds: Arc::default(),
            reads: queues::Queues::default(),
        })
    }

    /// The client for the request's channel.
    fn client(&self, asked: &Asked) -> Result<Client, Problem> {
        self.clients.for_hash(asked.channel_hash())
    }

    /// Makes the request a live read, which counts against its subject's quota of connections and ends with its token.
    fn keep_open(&self, asked: &Asked) -> Result<(), Problem> {
        let caller = asked.caller.clone();
        let counted = match caller.payer() {
            Some(payer) => self.config.vitals.ledger().admit_live_read(&payer, asked.topic())?,
            None => None,
        };
        Ok(asked.exchange.keep(caller.subject_id(), move || {
            caller.confirm()?;
            counted.as_ref().map_or(Ok(()), |read| read.confirm())
        })?)
    }

    /// Whether a quota could refuse one of the caller's writes.
    fn has_quota(&self, caller: &caller::Caller, topic: &[u8]) -> bool {
        caller.payer().is_some_and(|payer| self.config.vitals.ledger().limits_writes(&payer, topic))
    }
}

pub fn routes(streams: Arc<Streams>) -> Router {
    Router::new()
        .route("/v1/batch", any(guard_and_answer))
        .route("/v1/stream/{*channel}", any(guard_and_answer))
        .route("/v1/topics/{topic}/{*channel}", any(guard_and_answer))
        .with_state(streams)
}

/// Whether the request is a POST that [`routes`] would give to [`guard_and_answer`] for one stream.
pub fn is_post_to_stream(request: &Request) -> bool {
    let (_, topic, channel) = asked::split_path(request.uri().path());
    request.method() == Method::POST && !topic.is_empty() && !channel.is_empty()
}

/// The guards are calls and not layers, because each layer clones and boxes those within it for every request.
pub async fn guard_and_answer(State(streams): State<Arc<Streams>>, request: Request) -> Response {
    if let Err(problem) = access::check_host(&streams.config, request.headers()) {
        return access::confine(problem.into_response());
    }
    let response = origins::guard(&streams.config, request, |request| answer(&streams, request)).await;
    streams.tally.count(response.status());
    access::confine(response)
}

/// All but a plain append is boxed, since each request would otherwise make room for the largest, and copy it.
async fn answer(streams: &Arc<Streams>, request: Request) -> Result<Response, Problem> {
    let (head, body) = leftovers::clear_away(request).into_parts();
    // What arrives of a body is kept until somebody takes it, and those of other methods are never asked for.
    let body = Some(body).filter(|_| matches!(head.method, Method::PUT | Method::POST)).unwrap_or_default();
    let asked = Asked::new(head, streams).await?;
    if let Err(refusal) = admit(streams, &asked) {
        return if asked.method == Method::GET {
            Box::pin(live::resume(streams, &asked, async { Err(refusal) })).await
        } else {
            Err(refusal)
        };
    }
    if asked.uri.path() == batch::PATH {
        return Box::pin(batch::append(streams.clone(), asked, body)).await;
    }
    if let Some(call) = extensions::call(&asked)? {
        preconditions::allow_only(&asked.headers, &[])?;
        return Box::pin(extensions::make_call(streams, &asked, call, body)).await;
    }
    match asked.method {
        Method::PUT => Box::pin(write::create(streams, &asked, body)).await,
        Method::POST if asked.flag("streaming")? => Box::pin(upload::append(streams, &asked, body)).await,
        Method::POST => write::append(streams, &asked, body).await,
        Method::DELETE => Box::pin(write::delete(streams, &asked)).await,
        Method::HEAD => Box::pin(read::head(streams, &asked)).await,
        Method::GET => {
            let response = Box::pin(live::resume(streams, &asked, get(streams, &asked))).await?;
            // Many live readers may share one answer, which each would compress by itself.
            Ok(match asked.parameter("live") {
                Ok(None) => Box::pin(compression::compress(&asked.headers, response)).await,
                _ => response,
            })
        }
        _ => {
            let problem = Problem::new(StatusCode::METHOD_NOT_ALLOWED, format!("a stream takes {METHODS}"));
            Ok(([(header::ALLOW, METHODS)], problem).into_response())
        }
    }
}

/// A write counts against its subject's quotas at its shard's leader. Any other request counts here.
fn admit(streams: &Streams, asked: &Asked) -> Result<(), Problem> {
    if asked.exchange.is_too_late() {
        return Err(Problem::unavailable("the node is stopping; go on at another"));
    }
    let is_write = matches!(asked.method, Method::PUT | Method::POST) && extensions::call(asked)?.is_none();
    if !is_write && let Some(payer) = asked.caller.payer() {
        streams.config.vitals.ledger().admit_request(&payer, asked.topic())?;
    }
    Ok(())
}

async fn get(streams: &Streams, asked: &Asked) -> Result<Response, Problem> {
    let is_own_read = extensions::is_own_read(asked)?;
    let has_etag =
        !is_own_read && asked.parameter("live")?.is_none() && asked.parameter("offset")? != Some("now");
    preconditions::check_read(&asked.headers, has_etag)?;
    if is_own_read {
        return extensions::read(streams, asked).await;
    }
    match live::Live::begin(streams, asked)? {
        Some(live) => live::read(streams, asked, live).await,
        None => read::catch_up(streams, asked).await,
    }
}
