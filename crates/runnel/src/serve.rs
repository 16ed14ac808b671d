//! `runnel serve`: one node in this process.
//!
//! A flag wins over its environment variable, and that over the file.

use std::io::{self, IsTerminal};
use std::net::TcpListener;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::builder::{BoolishValueParser, TypedValueParser};
use runnel_auth::{KeySource, Realm, Verifier};
use runnel_client::{Client, Tls};
use runnel_model::config::PerConnection;
use runnel_node::Limits;
use runnel_tls::{Credentials, Files, NODE_NAME};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tracing_subscriber::filter::{EnvFilter, filter_fn};
use tracing_subscriber::prelude::*;

use crate::{memory, provider};

pub const DEFAULT_LISTEN: &str = "127.0.0.1:7400";
pub const DEFAULT_HTTP_CONNECTIONS: u32 = 50_000;
const NO_FOLDER: &str = "a node needs a folder: give --data DIR, RUNNEL_DATA, or `data` in the --config file";
/// At `info` the index's library reports every checkpoint.
const DEFAULT_LOG: &str = "info,lsm_tree=warn";
/// Asked for where the system sets no ceiling, since macOS refuses "unlimited".
const OPEN_FILES_WITHOUT_CEILING: u64 = 10_240;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    settings: Settings,
    /// A TOML file with any of these settings, written as in `cache_bytes = "1GiB"`. A relative `data` starts at its folder
    #[arg(long, env = "RUNNEL_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
}

/// What the flags, the environment or a file say about a node.
#[derive(Clone, Debug, Default, clap::Args, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The address for clients and other nodes alike [default: 127.0.0.1:7400]
    #[arg(long, env = "RUNNEL_LISTEN", value_name = "HOST:PORT")]
    pub listen: Option<String>,
    /// The address by which others know the node, as is needed with --listen 0.0.0.0:7400 [default: --listen]
    #[arg(long, env = "RUNNEL_ADVERTISE", value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// The node's folder, which is created if it is missing
    #[arg(long, env = "RUNNEL_DATA", value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// Instead of --join, for a node that never asks to be admitted: all founding nodes, this one included. Without either
    /// flag the node is a cluster of one. Every new cluster needs `runnel cluster init` once
    #[arg(long, env = "RUNNEL_PEERS", value_name = "A,B,C", value_delimiter = ',', value_parser = crate::units::parse_item)]
    pub peers: Vec<String>,
    /// One or more nodes of the cluster of which this one is to be a member. If that cluster is new, name all of its
    /// first nodes, and then run `runnel cluster init` once
    #[arg(long, env = "RUNNEL_JOIN", value_name = "A,B", value_delimiter = ',', value_parser = crate::units::parse_item)]
    pub join: Vec<String>,
    // This lets a single node serve after a restart without an operator. It is off beside --join and --peers, because a
    // disk that knows of no other node may be a copy from before the cluster grew, and would acknowledge what is then lost.
    // Turn it on for a node that is to stay the only one (journal 1330).
    /// This is the cluster's only node: it waits for no other, and admits none. Implied without --join and --peers
    #[arg(long, env = "RUNNEL_ALONE", value_parser = parse_switch)]
    pub alone: bool,
    /// The cluster's id, as `runnel cluster status` shows it. The node then starts on no other cluster's folder, and joins
    /// no other
    #[arg(long, env = "RUNNEL_CLUSTER", value_name = "ID")]
    pub cluster: Option<String>,
    /// The rack or availability zone. A shard's replicas are kept in different ones
    #[arg(long, env = "RUNNEL_ZONE", value_name = "NAME")]
    pub zone: Option<String>,
    /// The number of shards with which a new cluster is founded
    #[arg(long, env = "RUNNEL_SHARDS", value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub shards: Option<u32>,
    /// Memory for cached channels. The newest messages take up to an eighth as much besides [default: 1GiB, or less with under 8 GiB]
    #[arg(long, env = "RUNNEL_CACHE_BYTES", value_name = "SIZE")]
    pub cache_bytes: Option<ByteSize>,
    /// How much a second the node takes of shards that are moved to it. Rebuilding lost replicas is not limited [default: 64MiB]
    #[arg(long, env = "RUNNEL_MOVE_RATE", value_name = "SIZE")]
    pub move_rate: Option<ByteSize>,
    /// The most threads for shards and sockets. The load decides how many run [default: three for every four cores]
    #[arg(long, env = "RUNNEL_WORKERS", value_name = "N")]
    pub workers: Option<NonZeroUsize>,
    // This saves about a tenth of a busy node's CPU. It is off because the bytes between zones cost far more in a cloud.
    // Turn it on where that traffic is free (journal 4130).
    /// Send whole messages between zones and to clients, which takes more bytes and less CPU
    #[arg(long, env = "RUNNEL_NO_PACKING")]
    pub no_packing: bool,
    // This lets a test count on packing on a busy machine. It is off because a node that is short of CPU then fails sends
    // (journal 4139). Turn it on to test or measure packing itself.
    /// For tests: pack also when the node is short of CPU
    #[arg(long, env = "RUNNEL_ALWAYS_PACK", hide = true)]
    #[serde(skip)]
    pub always_pack: bool,
    // This lets a test with little load run several workers, and move everything between them. It is off because it only
    // costs time (journal 1441). Turn it on to test a change to the workers.
    /// For tests: change the number of workers and their shares at random, ten times a second
    #[arg(long, env = "RUNNEL_SHUFFLE_WORKERS", hide = true)]
    #[serde(skip)]
    pub shuffle_workers: bool,
    // This gains HTTP for browsers, probes and Prometheus. The gain was not measured, and an idle reader
    // costs 5.5 KiB (journal 156). It is off because it opens a second port to attack (journals 127 and 160).
    // Turn it on if browsers read from the nodes, or if you monitor them.
    /// Serve streams, metrics, probes and the console here, such as 127.0.0.1:7480
    #[arg(long, env = "RUNNEL_HTTP", value_name = "HOST:PORT")]
    pub http: Option<String>,
    /// Further host names under which a node without tokens answers HTTP
    #[arg(long, env = "RUNNEL_HTTP_HOSTS", value_name = "A,B", value_delimiter = ',', value_parser = crate::units::parse_item)]
    pub http_hosts: Vec<String>,
    /// The origins whose pages may use streams, or * [default: loopback ones; with --token-keys, all]
    #[arg(long, env = "RUNNEL_HTTP_ORIGINS", value_name = "A,B", value_delimiter = ',', value_parser = crate::units::parse_item)]
    pub http_origins: Vec<String>,
    // This spares Prometheus an admin's token, which is more than it needs. The gain was not measured. It is
    // off because the metrics tell topics and their traffic. Turn it on if only trusted machines reach the
    // HTTP port (journal 127).
    /// Let anyone read the metrics, where they would need an admin token
    #[arg(long, env = "RUNNEL_OPEN_METRICS")]
    pub open_metrics: bool,
    /// How the log on standard error is written [default: text]
    #[arg(long, env = "RUNNEL_LOG_FORMAT", value_name = "FORMAT")]
    pub log_format: Option<LogFormat>,
    // This gains encryption, and lets nodes prove who they are. The gain was not measured. The cost was
    // within the noise in journal 120, and 9 to 18% more CPU in journal 4470. It is off because it
    // needs certificates that only the operator can supply. Turn it on for every node that listens beyond
    // loopback.
    /// Speak only TLS, with the folder that `runnel certs` has made for this node
    #[arg(long, env = "RUNNEL_TLS", value_name = "DIR", help_heading = "Security", value_parser = any_path)]
    pub tls: Option<PathBuf>,
    /// The node's certificate [default: node.pem in --tls]
    #[arg(long, env = "RUNNEL_TLS_CERT", value_name = "FILE", help_heading = "Security", value_parser = any_path)]
    pub tls_cert: Option<PathBuf>,
    /// The node's private key [default: node.key in --tls]
    #[arg(long, env = "RUNNEL_TLS_KEY", value_name = "FILE", help_heading = "Security", value_parser = any_path)]
    pub tls_key: Option<PathBuf>,
    /// The authorities that vouch for nodes [default: ca.pem in --tls]
    #[arg(long, env = "RUNNEL_TLS_NODE_CA", value_name = "FILE", help_heading = "Security", value_parser = any_path)]
    pub tls_ca: Option<PathBuf>,
    /// The name that makes a certificate a node's [default: runnel-node.invalid]
    #[arg(long, env = "RUNNEL_TLS_NODE_NAME", value_name = "NAME", help_heading = "Security")]
    pub tls_node_name: Option<String>,
    // This lets a cluster span machines without certificates or keys. It saves the 9 to 18% of CPU that TLS
    // costs in journal 4470, and the saving on tokens was not measured. It is off because anyone who
    // reaches the port can then read, delete or pose as a node. Turn it on only in a network where you trust
    // every machine. No journal entry is about this flag: 120 has the cost of TLS, and 160 an attack on such
    // nodes.
    /// Listen beyond loopback without TLS and tokens
    #[arg(long, env = "RUNNEL_INSECURE", help_heading = "Security", value_parser = parse_switch)]
    pub insecure: bool,
    // This limits each client to the rights in its token. The gain was not measured. Verifying a token costs
    // 45 to 117 µs, and checking a send 13 to 403 ns (journal 123). It is off because it needs keys that only
    // the operator can supply. Turn it on for every node that listens beyond loopback.
    /// Let in only clients with an access token that one of these keys has signed: a file, which is read again when it
    /// changes, or the https:// address of an identity provider's key set
    #[arg(long, env = "RUNNEL_TOKEN_KEYS", value_name = "FILE|URL", value_parser = any_path, help_heading = "Security")]
    pub token_keys: Option<PathBuf>,
    /// For how long a provider's keys stay in force while they can't be fetched [default: 24h]
    #[arg(long, env = "RUNNEL_TOKEN_KEYS_GRACE", value_name = "DURATION", help_heading = "Security")]
    #[arg(value_parser = crate::units::parse_finite_duration)]
    #[serde(serialize_with = "humantime_serde::serialize", skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "crate::units::finite_duration_in_file")]
    pub token_keys_grace: Option<Duration>,
    /// A TOML file that gives grants to tokens by their groups and scopes. Their own `runnel` claim is then ignored
    #[arg(long, env = "RUNNEL_TOKEN_ROLES", value_name = "FILE", value_parser = any_path, help_heading = "Security")]
    pub token_roles: Option<PathBuf>,
    // These keep out tokens that the same keys have signed for another cluster. They are off because only the operator
    // knows the names. Turn them on if the keys sign anything else (journal 1363). With a provider's address or roles they are on.
    /// Take only tokens whose `iss` is one of these
    #[arg(
        long,
        env = "RUNNEL_TOKEN_ISSUER",
        value_name = "A,B",
        value_delimiter = ',',
        value_parser = crate::units::parse_item,
        help_heading = "Security"
    )]
    pub token_issuer: Vec<String>,
    /// Take only tokens whose `aud` includes one of these [default: `runnel`; with keys in a file and no roles, also no `aud`]
    #[arg(
        long,
        env = "RUNNEL_TOKEN_AUDIENCE",
        value_name = "A,B",
        value_delimiter = ',',
        value_parser = crate::units::parse_item,
        help_heading = "Security"
    )]
    pub token_audience: Vec<String>,
    /// Where administrators' calls and refusals of rights are written: a file outside --data, `-` for standard output, or
    /// `off` [default: `-` with --token-keys, and otherwise `off`]
    #[arg(long, env = "RUNNEL_AUDIT_LOG", value_name = "FILE", value_parser = any_path, help_heading = "Security")]
    pub audit_log: Option<PathBuf>,
    /// The most clients [default: 50000]
    #[arg(long, env = "RUNNEL_MAX_CONNECTIONS", value_name = "N", help_heading = "Limits")]
    pub max_connections: Option<usize>,
    /// The most HTTP connections [default: 50000, or fewer with under 8 GiB]
    #[arg(long, env = "RUNNEL_MAX_HTTP_CONNECTIONS", value_name = "N", help_heading = "Limits")]
    #[arg(value_parser = clap::value_parser!(u32).range(8..))]
    pub max_http_connections: Option<u32>,
    /// The most callers that have yet to prove who they are [default: 4096]
    #[arg(long, env = "RUNNEL_MAX_UNAUTHENTICATED", value_name = "N", help_heading = "Limits")]
    pub max_unauthenticated: Option<usize>,
    /// How long a caller has for TLS, and again for proving who it is [default: 3s]
    #[arg(long, env = "RUNNEL_HANDSHAKE_TIME", value_name = "DURATION", help_heading = "Limits")]
    #[arg(value_parser = crate::units::parse_finite_duration)]
    #[serde(serialize_with = "humantime_serde::serialize", skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "crate::units::finite_duration_in_file")]
    pub handshake_time: Option<Duration>,
    /// The largest frame from a caller that has yet to prove who it is [default: 16KiB]
    #[arg(long, env = "RUNNEL_MAX_HELLO_BYTES", value_name = "SIZE", help_heading = "Limits")]
    pub max_hello_bytes: Option<ByteSize>,
    /// The largest frame from a client [default: 4MiB]
    #[arg(long, env = "RUNNEL_MAX_FRAME_BYTES", value_name = "SIZE", help_heading = "Limits")]
    pub max_frame_bytes: Option<ByteSize>,
    /// The most in all frames that have arrived in part [default: 256MiB, or less with under 8 GiB]
    #[arg(long, env = "RUNNEL_MAX_HALF_SENT_BYTES", value_name = "SIZE", help_heading = "Limits")]
    pub max_half_sent_bytes: Option<ByteSize>,
    /// The most in all answers and deliveries that clients have yet to read [default: 768MiB, or less with under 8 GiB]
    #[arg(long, env = "RUNNEL_MAX_BUFFERED_BYTES", value_name = "SIZE", help_heading = "Limits")]
    pub max_buffered_bytes: Option<ByteSize>,
    /// The most holds and loans on one connection [default: 1048576]
    #[arg(long, env = "RUNNEL_MAX_ATTACHMENTS", value_name = "N", help_heading = "Limits")]
    pub max_attachments: Option<usize>,
    /// The most calls of one connection that wait behind the log, sends and commits aside [default: 262144]
    #[arg(long, env = "RUNNEL_MAX_WAITING_CALLS", value_name = "N", help_heading = "Limits")]
    pub max_waiting_calls: Option<usize>,
    /// The most descriptions and new pools a second for one connection. A status or a renewal counts ten times [default: 1000]
    #[arg(long, env = "RUNNEL_MAX_QUESTIONS", value_name = "N", help_heading = "Limits")]
    pub max_questions: Option<u32>,
    /// The most memory for clients' sessions and the outcomes that they remember. One subject gets a quarter [default: 1GiB, or less with under 8 GiB]
    #[arg(long, env = "RUNNEL_MAX_SESSION_BYTES", value_name = "SIZE", help_heading = "Limits")]
    pub max_session_bytes: Option<ByteSize>,
}

#[derive(Clone, Copy, Debug, Default, clap::ValueEnum, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// An empty one too, which means none.
fn any_path(text: &str) -> Result<PathBuf> {
    Ok(text.into())
}

impl Settings {
    fn read(file: &Path) -> Result<Settings> {
        let mut settings: Settings = toml::from_str(&fs::read_to_string(file)?)?;
        // The file must mean the same folder from wherever the node is started.
        settings.data = settings.data.map(|data| file.with_file_name("").join(data));
        for path in [
            &mut settings.tls,
            &mut settings.tls_cert,
            &mut settings.tls_key,
            &mut settings.tls_ca,
            &mut settings.token_roles,
        ] {
            *path = path.take().map(|path| file.with_file_name("").join(path));
        }
        if let Some(keys) = settings.token_keys.as_mut().filter(|keys| provider::address(keys).is_none()) {
            *keys = file.with_file_name("").join(&keys);
        }
        if let Some(log) = settings.audit_log.as_mut().filter(|log| crate::audit::is_file(log)) {
            *log = file.with_file_name("").join(&log);
        }
        Ok(settings)
    }

    fn credentials(&self) -> Result<Option<Arc<Credentials>>> {
        let given = |path: &Option<PathBuf>| path.clone().filter(|path| !path.as_os_str().is_empty());
        let usual = given(&self.tls).map(|folder| Files::in_folder(&folder));
        let usual = usual.map(|files| [files.certificate, files.key, files.authority].map(Some));
        let [certificate, key, authority] = usual.unwrap_or_default();
        let node_name =
            self.tls_node_name.clone().filter(|name| !name.is_empty()).unwrap_or(NODE_NAME.into());
        match (
            given(&self.tls_cert).or(certificate),
            given(&self.tls_key).or(key),
            given(&self.tls_ca).or(authority),
        ) {
            (None, None, None) => Ok(None),
            (Some(certificate), Some(key), Some(authority)) => {
                let credentials = Credentials::follow(Files { certificate, key, authority, node_name })?;
                let mut addresses = [&self.advertise, &self.listen].into_iter().flatten();
                if let Some((host, _)) = addresses.find_map(|address| address.rsplit_once(':')) {
                    credentials.keep_name(host.trim_matches(['[', ']']));
                }
                Ok(Some(credentials))
            }
            _ => anyhow::bail!("TLS needs --tls DIR, or all of --tls-cert, --tls-key and --tls-ca"),
        }
    }

    fn verifier(&self) -> Result<Option<Arc<Verifier>>> {
        let [keys, roles] = [&self.token_keys, &self.token_roles]
            .map(|path| path.clone().filter(|path| !path.as_os_str().is_empty()));
        let given = |names: &[String]| names.iter().filter(|name| !name.is_empty()).cloned().collect();
        let mut realm = Realm { issuers: given(&self.token_issuer), audiences: given(&self.token_audience) };
        let Some(keys) = keys else {
            let is_open = realm.issuers.is_empty() && realm.audiences.is_empty();
            anyhow::ensure!(is_open, "--token-issuer and --token-audience need --token-keys");
            anyhow::ensure!(roles.is_none(), "--token-roles needs --token-keys");
            return Ok(None);
        };
        let address = provider::address(&keys);
        if address.is_some() || roles.is_some() {
            realm = realm.of_provider()?;
        }
        let source = match address {
            Some(address) => {
                let grace = self.token_keys_grace.unwrap_or(provider::DEFAULT_GRACE);
                let published = provider::follow(address, grace, self.data.as_ref().context(NO_FOLDER)?);
                KeySource::Provider(published.context("fetching --token-keys")?)
            }
            None => KeySource::File(keys),
        };
        let flags = if roles.is_some() { "--token-keys and --token-roles" } else { "--token-keys" };
        let verifier = Verifier::new(source, roles).with_context(|| format!("reading {flags}"))?;
        Ok(Some(Arc::new(verifier.within(realm))))
    }

    fn per_connection(&self) -> PerConnection {
        let usual = PerConnection::default();
        PerConnection {
            holds: self.max_attachments.unwrap_or(usual.holds),
            waiting: self.max_waiting_calls.unwrap_or(usual.waiting),
            questions: self.max_questions.unwrap_or(usual.questions),
        }
    }

    fn limits(&self) -> Limits {
        let (usual, bytes) = (Limits::default(), |size: ByteSize| size.as_u64() as usize);
        Limits {
            connections: self.max_connections.unwrap_or(usual.connections),
            unauthenticated: self.max_unauthenticated.unwrap_or(usual.unauthenticated),
            handshake_time: self.handshake_time.unwrap_or(usual.handshake_time),
            hello_bytes: self.max_hello_bytes.map_or(usual.hello_bytes, bytes),
            frame_bytes: self.max_frame_bytes.map_or(usual.frame_bytes, bytes),
            half_sent_bytes: self
                .max_half_sent_bytes
                .map_or(memory::fit(usual.half_sent_bytes as u64) as usize, bytes),
            buffered_bytes: self
                .max_buffered_bytes
                .map_or(memory::fit(usual.buffered_bytes as u64) as usize, bytes),
        }
    }

    /// `has_variable` says whether an environment variable has a value, since a switch that is off does not show why.
    fn or(mut self, mut fallback: Settings, has_variable: impl Fn(&str) -> bool) -> Settings {
        fallback.insecure &= !has_variable("RUNNEL_INSECURE");
        fallback.no_packing &= !has_variable("RUNNEL_NO_PACKING");
        fallback.alone &= !has_variable("RUNNEL_ALONE");
        fallback.open_metrics &= !has_variable("RUNNEL_OPEN_METRICS");
        // An empty variable must not hide the file's value, or the node would run alone, in no zone or unguarded.
        for text in [
            &mut self.listen,
            &mut self.advertise,
            &mut self.cluster,
            &mut self.zone,
            &mut self.tls_node_name,
        ] {
            text.take_if(|text| text.is_empty());
        }
        for path in [
            &mut self.tls,
            &mut self.tls_cert,
            &mut self.tls_key,
            &mut self.tls_ca,
            &mut self.token_keys,
            &mut self.token_roles,
            &mut self.audit_log,
        ] {
            path.take_if(|path| path.as_os_str().is_empty());
        }
        for list in [&mut self.peers, &mut self.join, &mut self.http_hosts, &mut self.http_origins] {
            list.retain(|text| !text.is_empty());
        }
        Settings {
            listen: self.listen.or(fallback.listen),
            advertise: self.advertise.or(fallback.advertise),
            data: self.data.or(fallback.data),
            peers: if self.peers.is_empty() { fallback.peers } else { self.peers },
            join: if self.join.is_empty() { fallback.join } else { self.join },
            alone: self.alone || fallback.alone,
            cluster: self.cluster.or(fallback.cluster),
            zone: self.zone.or(fallback.zone),
            move_rate: self.move_rate.or(fallback.move_rate),
            workers: self.workers.or(fallback.workers),
            shuffle_workers: self.shuffle_workers,
            always_pack: self.always_pack,
            http: self.http.or(fallback.http),
            http_hosts: if self.http_hosts.is_empty() { fallback.http_hosts } else { self.http_hosts },
            http_origins: if self.http_origins.is_empty() {
                fallback.http_origins
            } else {
                self.http_origins
            },
            open_metrics: self.open_metrics || fallback.open_metrics,
            log_format: self.log_format.or(fallback.log_format),
            shards: self.shards.or(fallback.shards),
            cache_bytes: self.cache_bytes.or(fallback.cache_bytes),
            no_packing: self.no_packing || fallback.no_packing,
            insecure: self.insecure || fallback.insecure,
            tls: self.tls.or(fallback.tls),
            tls_cert: self.tls_cert.or(fallback.tls_cert),
            tls_key: self.tls_key.or(fallback.tls_key),
            tls_ca: self.tls_ca.or(fallback.tls_ca),
            tls_node_name: self.tls_node_name.or(fallback.tls_node_name),
            token_keys: self.token_keys.or(fallback.token_keys),
            token_keys_grace: self.token_keys_grace.or(fallback.token_keys_grace),
            token_roles: self.token_roles.or(fallback.token_roles),
            audit_log: self.audit_log.or(fallback.audit_log),
            token_issuer: if self.token_issuer.iter().all(String::is_empty) {
                fallback.token_issuer
            } else {
                self.token_issuer
            },
            token_audience: if self.token_audience.iter().all(String::is_empty) {
                fallback.token_audience
            } else {
                self.token_audience
            },
            max_attachments: self.max_attachments.or(fallback.max_attachments),
            max_waiting_calls: self.max_waiting_calls.or(fallback.max_waiting_calls),
            max_session_bytes: self.max_session_bytes.or(fallback.max_session_bytes),
            max_questions: self.max_questions.or(fallback.max_questions),
            max_connections: self.max_connections.or(fallback.max_connections),
            max_http_connections: self.max_http_connections.or(fallback.max_http_connections),
            max_unauthenticated: self.max_unauthenticated.or(fallback.max_unauthenticated),
            handshake_time: self.handshake_time.or(fallback.handshake_time),
            max_hello_bytes: self.max_hello_bytes.or(fallback.max_hello_bytes),
            max_frame_bytes: self.max_frame_bytes.or(fallback.max_frame_bytes),
            max_half_sent_bytes: self.max_half_sent_bytes.or(fallback.max_half_sent_bytes),
            max_buffered_bytes: self.max_buffered_bytes.or(fallback.max_buffered_bytes),
        }
    }
}

pub fn run(Args { mut settings, config }: Args) -> Result<()> {
    if let Some(file) = config {
        let fallback = Settings::read(&file).with_context(|| format!("reading {}", file.display()))?;
        settings = settings.or(fallback, |name| env::var_os(name).is_some_and(|value| !value.is_empty()));
    }
    log_to_stderr(settings.log_format.unwrap_or_default())?;
    let mut config = configure(settings.clone())?;
    let audit_log = crate::audit::start(settings.audit_log.as_deref(), &config)?;
    config.audit_log = audit_log.clone();
    raise_open_file_limit();
    memory::tune_allocator(false);
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::clone(&stop))?;
    }
    // Operators send this after changing certificates, which the node takes up by itself.
    signal_hook::flag::register(SIGHUP, Arc::default())?;
    let http = serve_http(settings, &config, stop.clone())?;
    crate::deadline::enforce(stop.clone(), config.vitals.clone())?;
    let ended = runnel_node::run(config, stop.clone());
    stop.store(true, Ordering::Relaxed);
    http.into_iter().for_each(runnel_http::Server::finish);
    audit_log.iter().for_each(|log| log.finish());
    ended?;
    crate::log::finish();
    Ok(())
}

fn serve_http(
    settings: Settings,
    node: &runnel_node::Config,
    stop: Arc<AtomicBool>,
) -> Result<Option<runnel_http::Server>> {
    let Some(address) = settings.http.filter(|address| !address.is_empty()) else { return Ok(None) };
    let listener = TcpListener::bind(&address).with_context(|| {
        format!("can't listen on {address}; stop what runs there, or choose another --http")
    })?;
    let own = [&address, &node.listen].into_iter().chain(&node.advertise);
    let hosts = own.filter_map(|address| Some(address.rsplit_once(':')?.0.to_owned()));
    let own = node.advertise.as_ref().unwrap_or(&node.listen);
    let mut client = Client::builder().servers([own].into_iter().chain(&node.peers).chain(&node.join));
    client = client.cluster_id(node.cluster_id);
    if let Some(credentials) = &node.tls {
        client = client.tls(Tls::of_node(credentials.clone()));
    }
    let config = runnel_http::Config {
        hosts: hosts.chain(settings.http_hosts).collect(),
        origins: runnel_http::Origins::new(settings.http_origins).map_err(anyhow::Error::msg)?,
        vitals: node.vitals.clone(),
        data: node.data.clone(),
        client,
        token_keys: node.token_keys.clone(),
        audit_log: node.audit_log.clone(),
        gateway_key: node.gateway_key.clone(),
        open_metrics: settings.open_metrics,
        max_connections: settings
            .max_http_connections
            .map_or(memory::fit(DEFAULT_HTTP_CONNECTIONS.into()), u64::from)
            as usize,
        stop,
        tls: node.tls.clone(),
    };
    let is_guarded = config.tls.is_some() && config.token_keys.is_some();
    if !is_guarded && !listener.local_addr()?.ip().to_canonical().is_loopback() {
        let danger = format!("whoever reaches {address} could read and send on every channel");
        anyhow::ensure!(
            node.insecure,
            "{danger}. Give --tls and --token-keys, or --insecure on a network that you trust"
        );
        tracing::warn!("{danger}");
    }
    tracing::info!(address = %listener.local_addr()?, "serving streams, metrics, probes and the console");
    Ok(Some(runnel_http::start(listener, config)?))
}

fn configure(settings: Settings) -> Result<runnel_node::Config> {
    // Templates leave a variable empty where they have nothing to say.
    let is_given = |address: &String| !address.is_empty();
    let usual = runnel_model::config::Config::default();
    Ok(runnel_node::Config {
        tls: settings.credentials()?,
        no_packing: settings.no_packing,
        always_packs: settings.always_pack,
        insecure: settings.insecure,
        limits: settings.limits(),
        token_keys: settings.verifier()?,
        audit_log: None,
        tune_allocator: Some(memory::tune_allocator),
        gateway_key: Default::default(),
        per_connection: settings.per_connection(),
        listen: settings.listen.unwrap_or_else(|| DEFAULT_LISTEN.into()),
        data: settings.data.context(NO_FOLDER)?,
        advertise: settings.advertise.filter(is_given),
        peers: settings.peers.into_iter().filter(is_given).collect(),
        join: settings.join.into_iter().filter(is_given).collect(),
        alone: settings.alone,
        cluster_id: crate::units::parse_cluster_id(settings.cluster.as_deref())?,
        http_address: settings.http.unwrap_or_default(),
        zone: settings.zone.unwrap_or_default(),
        move_rate: settings.move_rate.map(|size| size.as_u64()),
        most_workers: settings.workers,
        shuffles_workers: settings.shuffle_workers,
        shards: settings.shards,
        vitals: Arc::default(),
        memory_bytes: memory::available(),
        cache_bytes: Some(settings.cache_bytes.map_or(memory::fit(usual.cache_bytes), |size| size.as_u64())),
        session_bytes: Some(
            settings.max_session_bytes.map_or(memory::fit(usual.session_bytes), |size| size.as_u64()),
        ),
    })
}

fn log_to_stderr(format: LogFormat) -> Result<()> {
    let filter = env::var("RUNNEL_LOG").unwrap_or_else(|_| DEFAULT_LOG.into());
    let log = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::try_new(filter).context("reading RUNNEL_LOG")?)
        .with_writer(|| crate::log::Writer)
        .with_ansi(io::stderr().is_terminal())
        // It would report a full disk or a closed pipe to the same stderr, with a panic.
        .log_internal_errors(false);
    crate::log::start(format)?;
    match format {
        LogFormat::Text => log.finish().with(filter_fn(crate::log::is_safe)).init(),
        LogFormat::Json => {
            log.json().flatten_event(true).finish().with(filter_fn(crate::log::is_safe)).init()
        }
    }
    Ok(())
}

/// Every client keeps a connection to every node, and the usual soft limit is 1,024.
pub fn raise_open_file_limit() {
    let Rlimit { current: Some(current), maximum } = getrlimit(Resource::Nofile) else { return };
    let wanted = maximum.unwrap_or(OPEN_FILES_WITHOUT_CEILING).max(current);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: Some(wanted), maximum }) {
        tracing::warn!(%error, "the limit on open files stays at {current}");
    }
}

/// An empty variable is off. Text that is neither on nor off is refused, since these switches lift safeguards.
fn parse_switch(text: &str) -> Result<bool, &'static str> {
    let text = if text.trim().is_empty() { "false" } else { text.trim() };
    let parsed = BoolishValueParser::new().parse_ref(&clap::Command::default(), None, text.as_ref());
    parsed.map_err(|_| "give true or false")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_duration_in_the_file_has_the_bounds_of_its_flag() {
        let parse = |text| toml::from_str::<Settings>(&format!("handshake_time = '{text}'"));
        assert_eq!(parse("5s").unwrap().handshake_time, Some(Duration::from_secs(5)));
        assert!(parse("300000000000years").is_err() && parse("18446744073709551615s1000000000ns").is_err());
    }

    #[test]
    fn an_empty_variable_hides_neither_the_file_s_guards_nor_its_zone() {
        let with = |value: &str| {
            let names = ["token_keys", "tls", "tls_cert", "tls_key", "tls_ca", "tls_node_name", "zone"];
            let texts = names.map(|name| format!("{name} = '{value}'\n")).concat();
            toml::from_str::<Settings>(&format!("{texts}http_origins = ['{value}']")).unwrap()
        };
        assert_eq!(format!("{:?}", with("").or(with("a"), |_| false)), format!("{:?}", with("a")));
    }

    #[test]
    fn a_variable_turns_off_a_switch_of_the_file_and_an_empty_one_hides_no_address() {
        let file: Settings = toml::from_str("insecure = true\nopen_metrics = true\njoin = ['a:1']").unwrap();
        for variable in ["RUNNEL_INSECURE", "RUNNEL_OPEN_METRICS"] {
            let given = Settings { join: vec![String::new()], ..Settings::default() };
            let settings = given.or(file.clone(), |name| name == variable);
            assert_eq!(settings.insecure, variable != "RUNNEL_INSECURE");
            assert_eq!(settings.open_metrics, variable != "RUNNEL_OPEN_METRICS");
            assert_eq!(settings.join, ["a:1"]);
        }
    }
}
