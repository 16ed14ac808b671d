//! A node's HTTP server: streams, metrics, probes and the console. `docs/monitoring.md` lists the routes.
//!
//! It has a thread of its own, and starts before the node, so that it answers while that is founding. It knows its
//! own node by the [`Vitals`], and the rest of the cluster only as any client does.

mod access;
mod console;
mod listener;
mod metrics;
mod probes;
mod problem;
mod streams;

use std::io;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;

use axum::middleware::{from_fn_with_state, map_response};
use axum::routing::get;
use axum::{Extension, Router, http::StatusCode};
use runnel_auth::Verifier;
use runnel_node::Vitals;
use tokio_rustls::rustls::ServerConfig;

use problem::Problem;
pub use streams::Origins;

/// How the server is set up.
pub struct Config {
    /// The names under which it may be asked, apart from `localhost` and IP addresses.
    pub hosts: Vec<String>,
    /// The pages that may use streams.
    pub origins: Origins,
    /// Its node.
    pub vitals: Arc<Vitals>,
    /// Its node's data folder.
    pub data: PathBuf,
    /// How streams and the console reach the cluster.
    pub client: runnel_client::Builder,
    /// With this, it speaks only HTTPS.
    pub tls: Option<Arc<ServerConfig>>,
    /// With these, streams need a token, and the console and the metrics an admin's.
    pub token_keys: Option<Arc<Verifier>>,
    /// The metrics need none even then.
    pub open_metrics: bool,
}

/// Serves until the process ends.
pub fn start(listener: TcpListener, config: Config) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().thread_name("http").build()?;
    listener.set_nonblocking(true)?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    let serve = listener::serve(listener, config.tls.clone().map(Into::into), routes(Arc::new(config)));
    std::thread::Builder::new().name("http".into()).spawn(move || runtime.block_on(serve)).map(drop)
}

fn routes(config: Arc<Config>) -> Router {
    let admins_only = from_fn_with_state(config.clone(), access::check_admin);
    let tally = streams::Tally::default();
    let metrics = get(metrics::scrape).layer(Extension(tally.clone()));
    let api = console::api(console::Lookouts::new(config.client.clone()))
        .layer(from_fn_with_state(config.clone(), access::check_console))
        .layer(admins_only.clone());
    Router::new()
        .route("/metrics", if config.open_metrics { metrics } else { metrics.layer(admins_only) })
        .merge(api.with_state(()))
        .merge(streams::routes(config.clone(), tally).with_state(()))
        .layer(from_fn_with_state(config.clone(), access::check_host))
        .merge(console::files().with_state(()))
        .route("/healthz", get(probes::health))
        .route("/readyz", get(probes::readiness))
        .fallback(async || Problem::new(StatusCode::NOT_FOUND, "there is no such page"))
        .layer(map_response(access::confine))
        .with_state(config)
}
