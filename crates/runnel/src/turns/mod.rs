//! `runnel turns serve`: turns for a handler in any language. `docs/build/turns-any-language.md` describes what it speaks.
//!
//! This is a third host of `runnel-turns`, beside Python and TypeScript, so it decides no rule of turns.

mod access;
mod feed;
mod fields;
mod handler;
mod lines;
mod problem;
mod routes;
mod steps;
mod transfer;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::serve::ListenerExt;
use futures_util::FutureExt;
use reqwest::Url;
use runnel_client::{TurnsCall, TurnsEvent, TurnsLink};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::{AbortHandle, JoinSet};

use crate::calls::Connection;
use crate::serve::LogFormat;
use crate::units::{parse_finite_duration, parse_size};
use access::Access;
use handler::{Ending, Handler};
use routes::Routes;
use steps::Steps;

/// The settings of a new topic, as the libraries have them.
const NEW_TOPIC_IDLE: Duration = Duration::from_hours(30 * 24);
const NEW_TOPIC_MAX_ATTEMPTS: u32 = 3;
/// Another server takes this one's turns over if it freezes for so long. No application's code can block it.
const LOAN_DEADLINE: Duration = Duration::from_secs(4);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Serve the routes of turns, and have an HTTP endpoint in any language answer them
    Serve(Box<Serve>),
    /// Turn on the feed of finished turns, and have it keep their events for a group
    Subscribe(feed::Group),
    /// Print a group's events of the feed as JSON Lines, or pass them to a command in batches
    Consume(feed::Consume),
    /// Print finished turns as JSON Lines, from the cluster or from a backup, or keep a standby up to date
    Export(transfer::Export),
    /// Store the finished turns of JSON Lines, with their original times. No handler runs
    Import(transfer::Import),
}

#[derive(Debug, clap::Args)]
pub struct Serve {
    /// The endpoint that is posted each turn, and streams its answer
    #[arg(long, env = "RUNNEL_HANDLER", hide_env_values = true, value_name = "URL", value_parser = parse_url)]
    handler: Url,
    /// The endpoint that says who may use a conversation
    #[arg(long, env = "RUNNEL_AUTHORIZE", value_name = "URL|everybody", value_parser = Access::parse)]
    authorize: Access,
    /// The endpoint that says which of those may reply to a waiting turn, and so approve its tools. Without it,
    /// nobody may, unless --authorize is everybody
    #[arg(long, env = "RUNNEL_AUTHORIZE_REPLY", value_name = "URL|everybody", value_parser = Access::parse)]
    authorize_reply: Option<Access>,
    /// Where to serve the routes, without TLS
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7500")]
    listen: SocketAddr,
    /// Where the handler reaches this very process, to store steps [default: from --listen]
    #[arg(long, value_name = "URL", value_parser = parse_url)]
    callback: Option<Url>,
    /// The path that comes before a conversation's name
    #[arg(long, value_name = "PATH", default_value = "/chat", value_parser = parse_prefix)]
    prefix: String,
    /// The conversations' topic, which is created if it is missing
    #[arg(long, short, default_value = "turns")]
    topic: String,
    /// What becomes of a message while an earlier turn is unfinished
    #[arg(long, value_parser = ["queue", "interrupt", "reject"], default_value = "queue")]
    when_busy: String,
    /// How many turns to run at once
    #[arg(long, value_name = "N", default_value_t = 256, value_parser = clap::value_parser!(u32).range(1..))]
    concurrency: u32,
    /// How many earlier turns the handler is given
    #[arg(long, value_name = "N", default_value_t = 100)]
    history: u64,
    /// After each turn, trim those that ended longer ago [default: keep all]
    #[arg(long, value_name = "DURATION", value_parser = parse_finite_duration)]
    keep: Option<Duration>,
    /// Refuse a message that would take its conversation past this size
    #[arg(long, value_name = "SIZE", default_value = "16MiB", value_parser = parse_size)]
    max_bytes: u32,
    /// The longest that a chunk waits for later ones
    #[arg(long, value_name = "DURATION", default_value = "100ms", value_parser = parse_finite_duration)]
    flush_interval: Duration,
    /// A handler that sends nothing for so long counts as dead
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = parse_finite_duration)]
    max_silence: Duration,
    /// How long to go on with running turns after SIGTERM or Ctrl-C
    #[arg(long, value_name = "DURATION", default_value = "25s", value_parser = parse_finite_duration)]
    drain: Duration,
}

fn parse_url(text: &str) -> Result<Url> {
    let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.context("give a URL that begins with http:// or https://")
}

fn parse_prefix(text: &str) -> Result<String> {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "/-_.~".contains(letter);
    anyhow::ensure!(text.starts_with('/') && text.chars().all(is_plain), "give a plain path, such as /chat");
    Ok(text.trim_end_matches('/').into())
}

pub async fn run(command: Command, connection: &Connection) -> Result<()> {
    let args = match command {
        Command::Serve(args) => args,
        Command::Subscribe(group) => return feed::subscribe(group, connection).await,
        Command::Consume(args) => return feed::consume(args, connection).await,
        Command::Export(args) => return transfer::export(args, connection).await,
        Command::Import(args) => return transfer::import(args, connection).await,
    };
    crate::log::start(if connection.json { LogFormat::Json } else { LogFormat::Text })?;
    let serving = async |client: &runnel_client::Client| {
        serve(&args, client.turns(&args.topic, args.max_bytes.into()), connection).await
    };
    let ended = connection.with_client(serving).await;
    crate::log::finish();
    ended
}

async fn serve(args: &Serve, link: TurnsLink, connection: &Connection) -> Result<()> {
    let listener =
        TcpListener::bind(args.listen).await.with_context(|| format!("can't listen on {}", args.listen))?;
    let origin = format!("http://{}", listener.local_addr()?);
    open(&link).await?;

    // The system's certificates are loaded only if they are needed, since a small image has none.
    let urls =
        [Some(&args.handler), args.authorize.url(), args.authorize_reply.as_ref().and_then(Access::url)];
    let needs_tls = urls.into_iter().flatten().any(|url| url.scheme() == "https");
    let http = || {
        let builder = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
        if needs_tls { builder } else { builder.tls_certs_only([]) }.connect_timeout(CONNECT_TIMEOUT)
    };
    let steps = Steps::new(link.clone(), args.callback.as_ref().map_or(&origin, Url::as_str));
    let handler = Handler {
        link: link.clone(),
        // A kept connection that the handler had just closed would pass for its death.
        http: http().pool_max_idle_per_host(0).read_timeout(args.max_silence).build()?,
        url: args.handler.clone(),
        steps: steps.clone(),
    };
    let routes = Routes {
        link: link.clone(),
        http: http().build()?,
        access: args.authorize.clone(),
        reply_access: args.authorize_reply.clone(),
        when_busy: args.when_busy.clone(),
    };
    let router = routes.under(&args.prefix).merge(steps.routes());
    tokio::spawn(axum::serve(listener.tap_io(|socket| _ = socket.set_nodelay(true)), router).into_future());

    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut is_draining = false;
    let next_drain = async || {
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
        if std::mem::replace(&mut is_draining, true) {
            return Duration::ZERO;
        }
        tracing::info!("finishing the running turns; a second signal hands them over at once");
        args.drain
    };
    let settings = json!({
        "concurrency": args.concurrency,
        "deadline": millis(LOAN_DEADLINE),
        "has_separate_handler": true,
        "history": args.history,
        "keep": args.keep.map(millis),
        "flush_interval": millis(args.flush_interval),
    });
    let url = format!("{origin}{}", args.prefix);
    connection.answer(format!("Serving turns at {url}"), json!({ "url": url }))?;
    answer_turns(link.begin("serve", settings), Arc::new(handler), next_drain).await
}

async fn open(link: &TurnsLink) -> Result<()> {
    let topic = json!({ "idle": millis(NEW_TOPIC_IDLE), "max_attempts": NEW_TOPIC_MAX_ATTEMPTS });
    Ok(link.ask("open", &topic.to_string()).await.map(drop)?)
}

fn millis(span: Duration) -> u64 {
    span.as_millis().try_into().unwrap_or(u64::MAX)
}

/// Calls the handler for each attempt, until the server has been drained.
async fn answer_turns(
    mut server: TurnsCall,
    handler: Arc<Handler>,
    mut next_drain: impl AsyncFnMut() -> Duration,
) -> Result<()> {
    let (mut tasks, mut running) = (JoinSet::new(), HashMap::<u64, AbortHandle>::new());
    loop {
        tokio::select! {
            limit = next_drain() => server.drain(limit),
            Some(ended) = tasks.join_next() => if let Ok(attempt) = ended {
                running.remove(&attempt);
            },
            event = server.next() => match event {
                TurnsEvent::AttemptBegun { attempt, turn, .. } => {
                    let answering = handler.clone().answer(attempt, turn);
                    running.insert(attempt, tasks.spawn(answering.map(move |()| attempt)));
                }
                TurnsEvent::AttemptCancelled { attempt } => if let Some(task) = running.remove(&attempt) {
                    task.abort();
                    handler.end(attempt, Ending::Cancelled);
                },
                TurnsEvent::Problem { conversation, error, .. } => tracing::error!(conversation, "{}", error.message),
                TurnsEvent::Ended { outcome, .. } => return Ok(outcome.map(drop)?),
                TurnsEvent::Pulled { .. } | TurnsEvent::AttemptIdle { .. } => {}
            },
        }
    }
}
