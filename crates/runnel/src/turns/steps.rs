//! The routes by which a handler stores its steps. A response can only stream one way, and a step needs an answer.
//!
//! Each attempt has a secret path, which only its handler is told.

use std::collections::HashMap;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::post;
use parking_lot::Mutex;
use runnel_client::TurnsLink;

use super::fields::Fields;
use super::handler::note;
use super::problem::{Problem, read_object};

#[derive(Clone)]
pub struct Steps {
    link: TurnsLink,
    origin: String,
    attempts_by_secret: Arc<Mutex<HashMap<String, Permitted>>>,
}

struct Permitted {
    attempt: u64,
    /// The status of a request that was refused for a cause that another attempt would meet again.
    lasting_refusal: Option<StatusCode>,
}

/// Lets an attempt store steps, until it is dropped.
pub struct Permit<'a> {
    steps: &'a Steps,
    secret: String,
}

impl Steps {
    pub fn new(link: TurnsLink, origin: &str) -> Steps {
        Steps { link, origin: origin.trim_end_matches('/').into(), attempts_by_secret: Arc::default() }
    }

    pub fn permit(&self, attempt: u64) -> Permit<'_> {
        let secret = format!("{:032x}", rand::random::<u128>());
        self.attempts_by_secret.lock().insert(secret.clone(), Permitted { attempt, lasting_refusal: None });
        Permit { steps: self, secret }
    }

    pub fn routes(self) -> Router {
        Router::new()
            .route("/steps/{secret}/begin", post(begin))
            .route("/steps/{secret}/end", post(end))
            .with_state(self)
    }

    async fn take(&self, secret: &str, step: Result<Fields, Problem>) -> Result<StatusCode, Problem> {
        let outcome = async { self.store(secret, step?).await }.await;
        if let Err(Problem(status, _)) = outcome
            && status.is_client_error()
            && status != StatusCode::CONFLICT
            && let Some(permitted) = self.attempts_by_secret.lock().get_mut(secret)
        {
            permitted.lasting_refusal = Some(status);
        }
        outcome
    }

    async fn store(&self, secret: &str, step: Fields) -> Result<StatusCode, Problem> {
        let attempt = self.attempts_by_secret.lock().get(secret).map(|it| it.attempt);
        let why = "this attempt at the turn has ended, or --callback leads to another server";
        note(&self.link, attempt.ok_or_else(|| Problem(StatusCode::CONFLICT, why.into()))?, step).await?;
        Ok(StatusCode::NO_CONTENT)
    }
}

async fn begin(
    steps: State<Steps>,
    secret: Path<String>,
    headers: HeaderMap,
    body: Body,
) -> Result<StatusCode, Problem> {
    let step = read_object(&headers, body).await.map(|it| Fields::of("begin_step", it.raw("name")));
    steps.take(&secret, step).await
}

async fn end(
    steps: State<Steps>,
    secret: Path<String>,
    headers: HeaderMap,
    body: Body,
) -> Result<StatusCode, Problem> {
    let step = read_object(&headers, body).await.map(|it| Fields::of("end_step", it));
    let status = steps.take(&secret, step).await?;
    // Another attempt would begin with one more result, so it is no mere repeat.
    if let Some(permitted) = steps.attempts_by_secret.lock().get_mut(&*secret) {
        permitted.lasting_refusal = None;
    }
    Ok(status)
}

impl Permit<'_> {
    pub fn lasting_refusal(&self) -> Option<StatusCode> {
        self.steps.attempts_by_secret.lock().get(&self.secret)?.lasting_refusal
    }

    pub fn url(&self) -> String {
        format!("{}/steps/{}", self.steps.origin, self.secret)
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.steps.attempts_by_secret.lock().remove(&self.secret);
    }
}
