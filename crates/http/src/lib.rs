//! A node's HTTP server: streams, metrics, probes and the console. `docs/operate/monitoring.md` lists the routes.
//!
//! It has threads of its own, and starts before the node, so that it answers while that is founding. It knows its
//! own node by the [`Vitals`], and the rest of the cluster only as any client does.

mod access;
mod audit;
mod backlogs;
mod console;
mod listener;
mod metrics;
mod probes;
mod problem;
mod roles;
mod streams;

use std::io;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::middleware::{from_fn_with_state, map_response};
use axum::routing::get;
use axum::{Extension, Router, http::StatusCode};
use runnel_auth::Verifier;
use runnel_node::Vitals;
use runnel_tls::Credentials;
use rustix::event::{PollFd, PollFlags};

use listener::{ConnectionTable, Phase, Routes};
use problem::Problem;
pub use streams::Origins;

/// Or half of the cores. The broker has the others.
const MAX_THREADS: usize = 8;
const BACKLOG: i32 = 4_096;
/// How long a server that is stopping takes requests, and how long after that it waits for their answers.
const LAST_REQUESTS: Duration = Duration::from_secs(6);
const LAST_WORDS: Duration = Duration::from_secs(3);
/// A request is over just before its answer is written to the socket.
const LAST_WRITE: Duration = Duration::from_millis(20);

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
    /// What tells the leaders' audit logs that a client is this server's.
    pub gateway_key: runnel_node::GatewayKey,
    /// With this, it speaks only HTTPS.
    pub tls: Option<Arc<Credentials>>,
    /// With these, streams need a token, and the console and the metrics an admin's.
    pub token_keys: Option<Arc<Verifier>>,
    /// Where it reports administrators' requests and refusals of rights.
    pub audit_log: Option<Arc<runnel_node::AuditLog>>,
    /// The metrics need no token.
    /// The comment on `--open-metrics` in `serve.rs` says what that gains, and when it is safe (journal 127).
    pub open_metrics: bool,
    /// The most connections, if the limit on open files allows them.
    pub max_connections: usize,
    /// Set when the node is to stop. Live reads then end.
    pub stop: Arc<AtomicBool>,
}

impl Config {
    /// For one of this server's clients of the cluster.
    fn client_for(&self, purpose: &str) -> runnel_client::Builder {
        self.client.clone().name(self.gateway_key.client_name(purpose))
    }
}

/// Serves until the process ends.
pub fn start(listener: TcpListener, config: Config) -> io::Result<Server> {
    let connection_table =
        Arc::new(ConnectionTable::new(config.max_connections, config.vitals.sockets(), config.stop.clone()));
    let server = Server { connection_table: connection_table.clone(), closed_at: Arc::default() };
    let drained = server.clone();
    config.vitals.set_drain(move || drained.drain());
    // The usual 128 would lose most of the readers that come from a node which has died.
    socket2::SockRef::from(&listener).listen(BACKLOG)?;
    listener.set_nonblocking(true)?;
    let serve = move || {
        // The other threads are started only for a caller.
        let mut door = [PollFd::new(&listener, PollFlags::IN)];
        while rustix::event::poll(&mut door, None) == Err(rustix::io::Errno::INTR) {}
        connection_table.enter(Phase::Accepting);
        let threads =
            std::thread::available_parallelism().map_or(1, |cores| cores.get() / 2).clamp(1, MAX_THREADS);
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime.worker_threads(threads).thread_name("http").enable_all().build()?.block_on(async {
            let (listener, tls) = (
                tokio::net::TcpListener::from_std(listener)?,
                config.tls.as_ref().map(Credentials::web_server_config),
            );
            let routes = routes(Arc::new(config), connection_table.clone(), threads);
            listener::serve(listener, tls, routes, connection_table).await;
            // The requests that are under way need the runtime.
            std::future::pending::<io::Result<()>>().await
        })
    };
    let serve = || serve().inspect_err(|error| tracing::error!(%error, "can't serve HTTP"));
    std::thread::Builder::new().name("accept".into()).spawn(serve).map(|_| server)
}

/// A server that has been started.
#[derive(Clone)]
pub struct Server {
    connection_table: Arc<ConnectionTable>,
    closed_at: Arc<OnceLock<Instant>>,
}

impl Server {
    /// After [`Config::stop`]: closes the port, and answers the last requests before the process ends.
    /// They go through the other nodes, so this one may have stopped.
    pub fn finish(self) {
        while !self.drain() {
            std::thread::sleep(LAST_WRITE);
        }
        std::thread::sleep(LAST_WRITE);
    }

    /// Takes the next step of a stop, and says whether the last requests have ended or have had their time.
    fn drain(&self) -> bool {
        let (connection_table, elapsed) =
            (&self.connection_table, self.closed_at.get_or_init(Instant::now).elapsed());
        let is_over = match connection_table.phase() {
            Phase::Unused => true,
            Phase::Closed => !connection_table.expects_requests(),
            _ => false,
        };
        connection_table.enter(if is_over || elapsed >= LAST_REQUESTS {
            Phase::Ended
        } else {
            Phase::Closing
        });
        connection_table.phase() == Phase::Ended && connection_table.requests() == 0
            || elapsed >= LAST_REQUESTS + LAST_WORDS
    }
}

fn routes(config: Arc<Config>, connection_table: Arc<ConnectionTable>, threads: usize) -> Routes {
    let admins_only = from_fn_with_state(config.clone(), access::check_admin);
    let tally = streams::Tally::default();
    let backlogs = Extension(Arc::new(backlogs::Backlogs::default()));
    let metrics =
        get(metrics::scrape).layer((Extension(tally.clone()), Extension(connection_table), backlogs));
    let api = console::api(console::Pollers::new(config.client_for("console"), config.vitals.clone()))
        .layer(from_fn_with_state(config.clone(), access::check_console))
        .layer(admins_only.clone());
    let streams = streams::Streams::new(config.clone(), tally, threads);
    let router = Router::new()
        .route("/metrics", if config.open_metrics { metrics } else { metrics.layer(admins_only) })
        .merge(api.with_state(()))
        .layer(from_fn_with_state(config.clone(), access::guard_host))
        .merge(console::files().with_state(()))
        .route("/v1/openapi.json", get(streams::describe))
        .route("/healthz", get(probes::health))
        .route("/readyz", get(probes::readiness))
        .fallback(async || Problem::new(StatusCode::NOT_FOUND, "there is no such page"))
        .layer(map_response(async |response| access::confine(response)))
        .merge(streams::routes(streams.clone()).with_state(()))
        .with_state(config);
    // An append comes for each token, and the router would make a dozen allocations for it (journal 4361).
    Arc::new(move |request| match streams::is_post_to_stream(&request) {
        true => Box::pin(streams::guard_and_answer(State(streams.clone()), request)),
        false => listener::route(&router, request),
    })
}
