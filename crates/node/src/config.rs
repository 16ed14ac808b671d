//! How a node is set up, and the settings that it refuses to start with.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use runnel_auth::Verifier;
use runnel_cluster::control::{self, MAX_MEMBERS, MAX_SHARDS};
use runnel_model::config::PerConnection;
use runnel_proto::wire::Member;
use runnel_tls::Credentials;

use crate::{Error, Limits};

/// Slower than this, a move would not keep up with even a quiet shard.
const LEAST_MOVE_RATE: u64 = 64 << 10;

/// How a node is set up.
#[derive(Clone, Debug, Default)]
pub struct Config {
    /// The `host:port` on which it listens.
    pub listen: String,
    /// The `host:port` by which clients and other nodes know it, if that is not `listen`.
    pub advertise: Option<String>,
    /// Its data folder.
    pub data: PathBuf,
    /// All founding nodes, itself included. Empty for a cluster of one.
    pub peers: Vec<String>,
    /// Nodes of a cluster that it is to be a member of.
    pub join: Vec<String>,
    /// It is its cluster's only node, serves at once, and admits no other. Without `peers` and `join` that is implied.
    /// The comment on `--alone` in `serve.rs` says what that gains, and when it is safe.
    pub alone: bool,
    /// The id of the only cluster that it may be a member of.
    pub cluster_id: Option<u64>,
    /// The `host:port` on which its process serves HTTP, or empty.
    pub http_address: String,
    /// What it may fail together with. Empty leaves its zone as the cluster has it.
    pub zone: String,
    /// It neither packs frames nor lets others pack those that they send it.
    pub no_packing: bool,
    /// For tests: it packs also when it is short of CPU, and when that saves little.
    pub always_packs: bool,
    /// How many shards a new cluster gets.
    pub shards: Option<u32>,
    /// The memory budget of the channel tables.
    pub cache_bytes: Option<u64>,
    /// The memory budget of clients' sessions.
    pub session_bytes: Option<u64>,
    /// All the memory that the process may use, if that is known.
    pub memory_bytes: Option<u64>,
    /// How many bytes a second it takes of shards that are moved to it.
    pub move_rate: Option<u64>,
    /// The most workers that it may have. It never has more than its load needs, and its cores can carry.
    pub most_workers: Option<NonZeroUsize>,
    /// For tests: ten times a second it draws a number of workers, and a worker for each shard and connection.
    /// It also draws how far writes are spaced.
    pub shuffles_workers: bool,
    /// Where it shows how it is.
    pub vitals: Arc<crate::Vitals>,
    /// With these it speaks only TLS, and takes only those who have the like for nodes.
    pub tls: Option<Arc<Credentials>>,
    /// It may listen beyond loopback without authentication.
    /// The comment on `--insecure` in `serve.rs` says what that gains, and when it is safe.
    pub insecure: bool,
    /// What connections may take up.
    pub limits: Limits,
    /// With these it lets in only clients that have an access token, or a node's certificate.
    pub token_keys: Option<Arc<Verifier>>,
    /// Where it reports administrators' calls and refusals of rights.
    pub audit_log: Option<Arc<crate::AuditLog>>,
    /// By this, the nodes' audit logs know the clients of its HTTP server.
    pub gateway_key: crate::GatewayKey,
    /// What each client may ask.
    pub per_connection: PerConnection,
    /// Told a few times a second whether the node's checkpoints follow each other closely, so that the process can tune its allocator.
    pub tune_allocator: Option<fn(bool)>,
}

impl Config {
    /// What clients and other nodes know it by.
    pub(crate) fn address(&self) -> &String {
        self.advertise.as_ref().unwrap_or(&self.listen)
    }

    /// The other nodes that it has been told of.
    pub(crate) fn named(&self) -> impl Iterator<Item = &String> {
        self.join.iter().chain(&self.peers).filter(|&other| other != self.address())
    }

    /// Whether it has been told to run alone, or could be nothing but a cluster of one.
    pub(crate) fn runs_alone(&self) -> bool {
        self.alone || self.join.is_empty() && self.named().next().is_none()
    }

    /// Whether other machines can reach it, and need not prove who they are.
    pub(crate) fn is_exposed(&self) -> bool {
        // A name that does not resolve can't be listened on either.
        let mut addresses = self.listen.to_socket_addrs().into_iter().flatten();
        (self.tls.is_none() || self.token_keys.is_none())
            && addresses.any(|address| !address.ip().to_canonical().is_loopback())
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        let address = self.address();
        let flag = if self.advertise.is_some() { "--advertise" } else { "--listen" };
        let mut all = [&self.listen, address].into_iter().chain(self.named());
        let problem = if let Some(bad) = all.find(|address| !has_fixed_port(address)) {
            format!("{bad:?} is not HOST:PORT with a fixed port, which clients and other nodes can remember")
        } else if is_wildcard(address) && !(self.peers.is_empty() && self.join.is_empty()) {
            format!("other nodes can't reach this one at {address}; name it with --advertise HOST:PORT")
        } else if self.join.is_empty() && !self.peers.is_empty() && !self.peers.contains(address) {
            format!(
                "--peers must include this node's own address, {address}, written just as in {flag}. To add a \
                 node to a cluster, use --join"
            )
        } else if self.peers.iter().enumerate().any(|(at, peer)| self.peers[..at].contains(peer)) {
            "--peers names an address twice".into()
        } else if self.peers.len() > MAX_MEMBERS {
            format!("a cluster can have {MAX_MEMBERS} nodes")
        } else if self.shards.is_some_and(|shards| shards == 0 || shards > MAX_SHARDS) {
            format!("--shards must be 1 to {MAX_SHARDS}")
        } else if self.move_rate.is_some_and(|rate| rate < LEAST_MOVE_RATE) {
            format!("--move-rate must be {}KiB or more", LEAST_MOVE_RATE >> 10)
        } else if self.per_connection.holds == 0 || self.per_connection.questions == 0 {
            "--max-attachments and --max-questions must be at least 1".into()
        } else if self.per_connection.waiting < MAX_SHARDS as usize {
            format!(
                "--max-waiting-calls must be at least {MAX_SHARDS}, so that a client can open every shard"
            )
        } else if let Some(problem) = self.limits.problem() {
            problem.into()
        } else if let Err(error) = control::check_applicant(address, &self.zone) {
            error.message
        } else if let Some(problem) = crate::loopback::problem(self) {
            problem
        } else if self.is_exposed() && !self.insecure {
            format!(
                "whoever reaches {} could read and change everything. Give --tls and --token-keys (see \
                 docs/operate/security.md), or --insecure on a network that you trust",
                self.listen
            )
        } else {
            return Ok(());
        };
        Err(Error::Config(problem))
    }
}

/// Refuses the founders of a restored cluster, if nodes could not start with their addresses and zones.
pub fn check_founders(founders: &[Member]) -> Result<(), Error> {
    for (at, Member { address, zone, .. }) in founders.iter().enumerate() {
        let problem = if !has_fixed_port(address) || !has_valid_host(address) {
            format!("{address:?} is not HOST:PORT with a fixed port")
        } else if is_wildcard(address) && founders.len() > 1 {
            format!("other nodes can't reach a node at {address}; give the address that it will advertise")
        } else if founders[..at].iter().any(|earlier| earlier.address == *address) {
            format!("{address} is named twice")
        } else if at >= MAX_MEMBERS {
            format!("a cluster can have {MAX_MEMBERS} nodes")
        } else if let Err(error) = control::check_applicant(address, zone) {
            error.message
        } else {
            continue;
        };
        return Err(Error::Config(problem));
    }
    Ok(())
}

fn has_fixed_port(address: &str) -> bool {
    let is_fixed = |port: &str| port.parse::<u16>().is_ok_and(|port| port != 0);
    address.rsplit_once(':').is_some_and(|(host, port)| !host.is_empty() && is_fixed(port))
}

/// Whether the host is an IP address or could be a name. It need not resolve on this machine.
fn has_valid_host(address: &str) -> bool {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    address.parse::<SocketAddr>().is_ok()
        || host.parse::<IpAddr>().is_ok()
        || host.bytes().all(|it| it.is_ascii_alphanumeric() || b"-._".contains(&it))
}

/// Whether an address, such as `0.0.0.0:7400`, means a different machine to each that uses it.
pub(crate) fn is_wildcard(address: &str) -> bool {
    address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified())
}
