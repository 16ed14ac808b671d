//! One Runnel node: threads and sockets around the core and the store.
//!
//! One thread, the engine, owns the broker and every socket, so a message crosses no thread but to be
//! synced. The disk's threads do everything that can block. No decision is made here that the
//! simulator would have to repeat, other than how a cluster is founded.

mod crew;
mod disk;
mod engine;
mod founding;
mod greeting;
mod link;
mod network;
mod overload;
mod pace;
mod scribes;
mod versions;

use std::io;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use runnel_core::control::{MAX_SHARDS, REPLICAS};
use runnel_proto::wire::Cluster;
use runnel_store::{Folder, Identity};

/// How a node is set up.
#[derive(Clone, Debug)]
pub struct Config {
    /// The `host:port` on which it listens, and by which clients and other nodes know it.
    pub listen: String,
    /// Its data folder.
    pub data: PathBuf,
    /// All founding nodes, itself included. Empty for a cluster of one.
    pub peers: Vec<String>,
    /// How many shards a new cluster gets.
    pub shards: Option<u32>,
    /// The memory budget of the channel tables.
    pub cache_bytes: Option<u64>,
}

/// Why a node has stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The settings contradict themselves.
    #[error("{0}")]
    Config(String),
    /// The address is in use, or not of this machine.
    #[error(
        "can't listen on {address}: {source}; stop what is using the address, or choose another with --listen"
    )]
    Listen {
        /// The address.
        address: String,
        /// What the system said.
        source: io::Error,
    },
    /// The folder is another node's.
    #[error("the data folder belongs to another cluster or node: {0}; check --data, --listen and --peers")]
    Foreign(String),
    /// The disk can't be trusted, and there are no two other nodes to rebuild it from.
    #[error(
        "{0}. With fewer than three nodes it can't be rebuilt, and nothing has been changed: restore the folder from a backup"
    )]
    NoRebuild(String),
    /// The disk has failed, or the folder can't be used.
    #[error(transparent)]
    Store(#[from] runnel_store::Error),
    /// The system has refused a thread or a socket.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Runs a node until `stop` is set, or it can't go on.
pub fn run(config: Config, stop: Arc<AtomicBool>) -> Result<(), Error> {
    config.check()?;
    let listener = TcpListener::bind(&config.listen)
        .map_err(|source| Error::Listen { address: config.listen.clone(), source })?;
    // The standard library's queue is too short for every agent server connecting at once.
    socket2::SockRef::from(&listener).listen(4_096)?;
    listener.set_nonblocking(true)?;
    let folder = Folder::lock(&config.data)?;

    let mut known: Option<Cluster> = None;
    loop {
        let why = match serve(&config, &listener, &folder, &mut known, &stop) {
            Err(Error::Store(runnel_store::Error::Damaged(why))) => why,
            ended => return ended,
        };
        if known.as_ref().map_or(config.peers.len(), |cluster| cluster.members.len()) < REPLICAS {
            return Err(Error::NoRebuild(why));
        }
        tracing::error!(
            "this disk can't be trusted: {why}. Setting its data aside, and rebuilding from other nodes"
        );
        folder.set_aside()?;
    }
}

/// One life of the broker. `known` is the cluster, which outlasts a disk that is set aside.
fn serve(
    config: &Config,
    listener: &TcpListener,
    folder: &Folder,
    known: &mut Option<Cluster>,
    stop: &AtomicBool,
) -> Result<(), Error> {
    let mut identity = match folder.identity()? {
        Some(identity) => identity,
        None => {
            let identity =
                Identity { disk: rand::random(), address: config.listen.clone(), cluster: known.clone() };
            folder.save_identity(&identity)?;
            identity
        }
    };
    if identity.cluster.is_none() {
        let Some(cluster) = founding::find_cluster(config, identity.disk, listener, stop)? else {
            return Ok(());
        };
        (identity.address, identity.cluster) = (config.listen.clone(), Some(cluster));
        folder.save_identity(&identity)?;
    }
    let cluster = identity.cluster.expect("it has just been found");
    if identity.address != config.listen {
        return Err(Error::Foreign(format!("it was made for the node at {}", identity.address)));
    }
    if let Some(stranger) =
        config.peers.iter().find(|peer| !cluster.members.iter().any(|member| member.address == **peer))
    {
        return Err(Error::Foreign(format!("its cluster has no node at {stranger}")));
    }
    if cluster.members.len() == 1 {
        tracing::warn!(
            "this is a single node, which keeps one copy of the data: if its disk is lost, so is everything"
        );
    }
    *known = Some(cluster.clone());
    engine::run(config, cluster, identity.disk, listener.try_clone()?, folder, stop)
}

impl Config {
    fn check(&self) -> Result<(), Error> {
        let problem = if !self.peers.is_empty() && !self.peers.contains(&self.listen) {
            format!(
                "--peers must include this node's own address, {}, written just as in --listen",
                self.listen
            )
        } else if self.peers.iter().enumerate().any(|(at, peer)| self.peers[..at].contains(peer)) {
            "--peers names an address twice".into()
        } else if self.listen.ends_with(":0") {
            "--listen needs a fixed port, since clients and other nodes remember it".into()
        } else if self.shards.is_some_and(|shards| shards == 0 || shards > MAX_SHARDS) {
            format!("--shards must be 1 to {MAX_SHARDS}")
        } else {
            return Ok(());
        };
        Err(Error::Config(problem))
    }
}
