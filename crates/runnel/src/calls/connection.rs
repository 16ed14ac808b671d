//! The flags that the commands share: which cluster, which channel, and in what form to answer.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use runnel_client::protocol::Secret;
use runnel_client::{Builder, Channel, Client, Code, Error, Failure, Tls, TlsError};
use runnel_proto::name::DEFAULT;
use runnel_tls::{Credentials, Files};
use serde_json::Value;

use crate::output::say;

/// Where `runnel dev` listens.
const DEFAULT_SERVERS: [&str; 3] = ["127.0.0.1:7400", "127.0.0.1:7401", "127.0.0.1:7402"];

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Common options")]
pub struct Connection {
    /// One or more nodes of the cluster (default: 127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402)
    #[arg(long, short, global = true, env = "RUNNEL_SERVERS", value_name = "A,B,C")]
    #[arg(value_delimiter = ',', value_parser = crate::units::parse_item)]
    pub servers: Option<Vec<String>>,
    /// The cluster's id. A node of any other cluster is then refused
    #[arg(long, global = true, env = "RUNNEL_CLUSTER", value_name = "ID")]
    cluster: Option<String>,
    /// How long each call may take
    #[arg(long, global = true, value_name = "DURATION", default_value = "10s")]
    #[arg(value_parser = crate::units::parse_finite_duration)]
    pub deadline: Duration,
    /// Print one JSON object a line
    #[arg(long, global = true)]
    pub json: bool,
    /// Connect by TLS, and trust the authorities in this file, or those of the `system`
    #[arg(long, global = true, env = "RUNNEL_TLS_CA", value_name = "FILE|system")]
    tls_ca: Option<String>,
    /// The name to expect in nodes' certificates, if it is not the host that is dialled
    #[arg(long, global = true, env = "RUNNEL_TLS_NAME", value_name = "NAME")]
    tls_name: Option<String>,
    /// Connect by TLS with a node's own folder of certificates, and so with its rights
    #[arg(long, global = true, env = "RUNNEL_TLS", value_name = "DIR")]
    tls: Option<String>,
    /// The access token. Other users of this machine can see a flag, so prefer the variable
    #[arg(long, global = true, env = "RUNNEL_TOKEN", hide_env_values = true, value_parser = secret)]
    token: Option<Secret>,
    /// A file with the access token, which is read again before that expires. It wins over --token
    #[arg(long, global = true, env = "RUNNEL_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<String>,
    #[arg(skip)]
    trust: OnceLock<Result<Option<Tls>, Error>>,
}

/// Whether it is for the access token.
pub fn is_denial(failure: &Failure) -> bool {
    matches!(failure.error().code(), Code::Unauthenticated | Code::TokenExpired | Code::Forbidden)
}

fn read_credentials(folder: &str, node_name: Option<&str>) -> Result<Arc<Credentials>, TlsError> {
    let mut files = Files::in_folder(&PathBuf::from(folder));
    files.node_name = node_name.map_or(files.node_name, Into::into);
    Credentials::follow(files)
}

fn secret(token: &str) -> Result<Secret> {
    Ok(Secret(token.into()))
}

impl Connection {
    pub fn servers_or_default(&self) -> Vec<String> {
        self.servers.clone().unwrap_or_else(|| DEFAULT_SERVERS.map(String::from).into())
    }

    /// Repeats a call that is refused as `OVERLOADED`, until the deadline. Full disks serve connections in turn, so a
    /// command that ended at its first refusal would lose its place each time.
    pub async fn patiently<T>(&self, call: impl AsyncFn() -> Result<T, Failure>) -> Result<T, Failure> {
        const PAUSE: Duration = Duration::from_millis(200);
        let began = std::time::Instant::now();
        loop {
            match call().await {
                Err(Failure::Refused(error))
                    if error.code() == Code::Overloaded && began.elapsed() + PAUSE < self.deadline => {}
                outcome => return outcome,
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Runs `calls` with a client, which then says goodbye so that nothing stays held.
    pub async fn with_client(&self, calls: impl AsyncFnOnce(&Client) -> Result<()>) -> Result<()> {
        let client = self.client()?;
        let ended = calls(&client).await;
        client.close().await;
        ended
    }

    pub fn client(&self) -> Result<Client, Failure> {
        self.builder()?.build().map_err(Failure::Refused)
    }

    /// All that the flags say. Every connection that a command makes starts from this.
    pub fn builder(&self) -> Result<Builder, Failure> {
        let name = format!("runnel command, pid {}", std::process::id());
        let read = || self.read_tls().map_err(|error| Error::new(Code::BadRequest, error.to_string()));
        let tls = self.trust.get_or_init(read).clone().map_err(Failure::Refused)?;
        let builder =
            Client::builder().servers(self.servers_or_default()).name(name).deadline(self.deadline).tls(tls);
        let builder = builder
            .cluster_id(crate::units::parse_cluster_id(self.cluster.as_deref()).map_err(Failure::Refused)?);
        Ok(match (self.token_file.as_ref().filter(|file| !file.is_empty()), &self.token) {
            (Some(file), _) => builder.token_file(file),
            (None, Some(token)) => builder.token(&token.0),
            (None, None) => builder,
        })
    }

    /// The credentials for a command that must speak as a node, or nothing if the flags ask for no TLS.
    pub fn node_credentials(&self) -> Result<Option<Arc<Credentials>>, Failure> {
        let refusal = |why: String| Failure::Refused(Error::new(Code::BadRequest, why));
        let [folder, authority, name] = [&self.tls, &self.tls_ca, &self.tls_name]
            .map(|flag| flag.as_deref().filter(|flag| !flag.is_empty()));
        match folder {
            Some(folder) => {
                read_credentials(folder, name).map(Some).map_err(|error| refusal(error.to_string()))
            }
            None if authority.is_none() => Ok(None),
            None => Err(refusal(
                "this command needs a node's certificate: give --tls with a node's folder".into(),
            )),
        }
    }

    fn read_tls(&self) -> Result<Option<Tls>, TlsError> {
        let [folder, authority, name] = [&self.tls, &self.tls_ca, &self.tls_name]
            .map(|flag| flag.as_deref().filter(|flag| !flag.is_empty()));
        let tls = match (folder, authority) {
            (Some(folder), _) => Tls::of_node(read_credentials(folder, name)?),
            (None, None) if name.is_none() => return Ok(None),
            (None, None | Some("system")) => Tls::with_system_roots()?,
            (None, Some(file)) => Tls::with_authority(file)?,
        };
        Ok(Some(name.into_iter().fold(tls, Tls::expecting)))
    }

    /// Prints a one-line result in the form that was asked for.
    pub fn answer(&self, text: impl AsRef<str>, json: Value) -> Result<()> {
        if self.json { say!("{json}") } else { say!("{}", text.as_ref()) }
    }
}

#[derive(Debug, clap::Args)]
pub struct Named {
    /// The channel's name
    pub channel: String,
    /// The channel's topic
    #[arg(long, short, env = "RUNNEL_TOPIC", default_value = DEFAULT)]
    pub topic: String,
}

impl Named {
    pub fn channel(&self) -> Channel {
        Channel::new(self.channel.clone()).in_topic(self.topic.clone())
    }

    /// Without a group, a hold is for the default one and an operator's call is for all.
    pub fn for_group(&self, group: Option<String>) -> Channel {
        match group {
            Some(group) => self.channel().for_group(group),
            None => self.channel(),
        }
    }
}
