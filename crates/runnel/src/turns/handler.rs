//! Posts one attempt to the handler, and tells the engine what comes back.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use axum::http::{HeaderValue, StatusCode, header};
use futures_util::TryStreamExt;
use reqwest::{Response, Url};
use runnel_client::{Code, Outcome, TurnsLink};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt};
use tokio_util::io::StreamReader;

use super::fields::Fields;
use super::lines::Directive;
use super::routes::TRACE_HEADERS;
use super::steps::Steps;

/// No answer may be larger.
const MAX_LINE_BYTES: u64 = 32 << 20;
/// A turn whose handler is unavailable is postponed for this long, and twice as long each further time.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

pub struct Handler {
    pub link: TurnsLink,
    pub http: reqwest::Client,
    pub url: Url,
    pub steps: Steps,
}

pub enum Ending {
    Completed,
    /// For so many milliseconds.
    Postponed(u64),
    Failed {
        code: String,
        message: String,
    },
    /// The engine has ended the attempt already, for a stop, a takeover or a wait.
    Cancelled,
    Died(String),
}

/// What this module needs of the engine's description of an attempt.
#[derive(Deserialize)]
struct Attempt {
    conversation: String,
    headers: BTreeMap<String, String>,
    turn: Counted,
}

#[derive(Deserialize)]
struct Counted {
    attempt: u32,
}

/// Takes effect at once, and so in its order among the chunks. `turns/src/server/draft.rs` lists the notes.
pub fn note<T: Serialize>(
    link: &TurnsLink,
    attempt: u64,
    note: T,
) -> impl Future<Output = Outcome<String>> + use<T> {
    link.ask("attempt", &Fields::of("attempt", attempt).with("note", note).encode())
}

fn delay_millis(seconds: f64) -> Result<u64> {
    anyhow::ensure!(seconds < 1e12, "a turn cannot be postponed, or wait, for ever");
    Ok(Duration::from_secs_f64(seconds.max(0.0)).as_millis() as u64)
}

/// With its causes, and without the URL, which may have a password.
fn explain(error: reqwest::Error) -> String {
    format!("{:#}", anyhow::Error::from(error.without_url()))
}

impl Handler {
    pub async fn answer(self: std::sync::Arc<Self>, number: u64, described: String) {
        let attempt: Attempt = serde_json::from_str(&described).expect("the engine has written it");
        let ending = self.call(number, &attempt, described).await.unwrap_or_else(|error| {
            tracing::error!(conversation = attempt.conversation, "the handler has failed: {error:#}");
            Ending::Failed { code: "handler_error".into(), message: "the handler has failed".into() }
        });
        self.end(number, ending);
    }

    pub fn end(&self, attempt: u64, ending: Ending) {
        let last = match ending {
            Ending::Completed => json!({ "done": { "status": "completed" } }),
            Ending::Postponed(span) => {
                json!({ "done": { "status": "postponed", "until": { "after": span } } })
            }
            Ending::Failed { code, message } => {
                json!({ "done": { "status": "failed", "error": { "code": code, "message": message } } })
            }
            Ending::Cancelled => json!({ "done": { "status": "stopped" } }),
            Ending::Died(why) => json!({ "died": format!("the handler has died: {why}") }),
        };
        // It is refused only if the attempt has ended.
        drop(note(&self.link, attempt, last));
    }

    async fn call(&self, number: u64, attempt: &Attempt, mut body: String) -> Result<Ending> {
        let permit = self.steps.permit(number);
        body.insert_str(body.len() - 1, &format!(r#","steps_url":{}"#, json!(permit.url())));
        let mut request =
            self.http.post(self.url.clone()).header(header::CONTENT_TYPE, "application/json").body(body);
        for name in TRACE_HEADERS {
            if let Some(value) = attempt.headers.get(name).and_then(|value| HeaderValue::from_str(value).ok())
            {
                request = request.header(name, value);
            }
        }
        let (why, asked_pause) = match request.send().await {
            Err(error) if error.is_connect() => (explain(error), None),
            Err(error) => return Ok(Ending::Died(explain(error))),
            Ok(response) => match response.status() {
                StatusCode::OK => {
                    return match (self.read(number, response).await?, permit.lasting_refusal()) {
                        // The handler has given up as it should, and another attempt would only run the step again.
                        (Ending::Died(_), Some(StatusCode::PAYLOAD_TOO_LARGE)) => Ok(Ending::Failed {
                            code: "too_large".into(),
                            message: "a step's result is too large".into(),
                        }),
                        (Ending::Died(_), Some(status)) => {
                            bail!("one of its steps was refused with {status}")
                        }
                        (ending, _) => Ok(ending),
                    };
                }
                status @ (StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) => {
                    let seconds = response
                        .headers()
                        .get(header::RETRY_AFTER)
                        .and_then(|it| it.to_str().ok()?.parse().ok());
                    (status.to_string(), seconds.filter(|&seconds| seconds > 0).map(Duration::from_secs))
                }
                status @ (StatusCode::BAD_GATEWAY | StatusCode::GATEWAY_TIMEOUT) => {
                    return Ok(Ending::Died(status.to_string()));
                }
                status => bail!("it answered {status}"),
            },
        };
        tracing::warn!(
            conversation = attempt.conversation,
            "postponing a turn, since the handler is unavailable: {why}"
        );
        let doubled = FIRST_PAUSE * 2_u32.saturating_pow(attempt.turn.attempt.saturating_sub(1));
        delay_millis(asked_pause.unwrap_or(doubled.min(LONGEST_PAUSE)).as_secs_f64()).map(Ending::Postponed)
    }

    async fn read(&self, attempt: u64, response: Response) -> Result<Ending> {
        let mut body =
            StreamReader::new(response.bytes_stream().map_err(|error| io::Error::other(explain(error))));
        let mut line = Vec::new();
        loop {
            line.clear();
            if let Err(error) = (&mut body).take(MAX_LINE_BYTES).read_until(b'\n', &mut line).await {
                return Ok(Ending::Died(error.to_string()));
            }
            anyhow::ensure!(
                (line.len() as u64) < MAX_LINE_BYTES,
                "a line must be shorter than {MAX_LINE_BYTES} bytes"
            );
            // A response without a length or chunks ends in the same way whether its server has finished or died.
            if !line.ends_with(b"\n") && serde_json::from_slice::<Directive>(&line).is_err() {
                return Ok(Ending::Died(r#"its response ended without {"done": true}"#.into()));
            }
            let text = str::from_utf8(line.trim_ascii()).context("a line is not UTF-8")?;
            match Directive::in_line(text).context("a line is neither a part nor a directive")? {
                Some(directive) => {
                    if let Some(ending) = self.obey(attempt, directive).await? {
                        return Ok(ending);
                    }
                }
                None if text.is_empty() => {}
                None => self.link.add_chunk(attempt, text.as_bytes()),
            }
        }
    }

    async fn obey(&self, attempt: u64, directive: Directive) -> Result<Option<Ending>> {
        let (told, ending) = match directive {
            Directive::Resume(false) | Directive::Done(false) => return Ok(None),
            Directive::Done(true) => return Ok(Some(Ending::Completed)),
            Directive::Postpone { seconds } => return Ok(Some(Ending::Postponed(delay_millis(seconds)?))),
            Directive::Fail { code, message } => {
                return Ok(Some(Ending::Failed { code: code.unwrap_or_else(|| "failed".into()), message }));
            }
            Directive::Resume(true) => (Fields::of("resume", ()), None),
            Directive::Usage(amounts) => (Fields::of("usage", amounts), None),
            Directive::Wait { name, prompt, timeout_seconds } => {
                let wait = Fields::of("wait", Fields::of("name", name).with("prompt", prompt));
                (
                    Fields::of(
                        "wait",
                        wait.with("until", Fields::of("after", delay_millis(timeout_seconds)?)),
                    ),
                    Some(Ending::Cancelled),
                )
            }
        };
        match note(&self.link, attempt, told).await {
            Err(failure) if failure.code() == Code::HoldLost => Ok(Some(Ending::Cancelled)),
            outcome => Ok(outcome.map(|_| ending)?),
        }
    }
}
