//! One Runnel node: threads and sockets around the core and the store.
//!
//! On a quiet node one thread, the engine, owns the broker and every socket. A busy node shares them out among more
//! workers. The disk's threads do everything that can block. No decision is made here that the
//! simulator would have to repeat, other than how a node comes to its cluster, and which folders it refuses
//! at the start.

mod acceptor;
mod audit_log;
mod bucket_mark;
mod canvass;
mod config;
mod disk;
mod engine;
mod founding;
mod gateway_key;
mod greeting;
mod growth;
mod init;
mod kept_damage;
mod limits;
mod link;
mod lobby;
mod log_queue;
mod loopback;
mod membership;
mod near;
mod network;
mod overload;
mod pace;
mod predecessors;
mod process;
mod queue;
mod relay;
mod scheduling;
mod stages;
mod threads;
mod time_slice;
mod token_checker;
mod untaken;
mod uptime;
mod versions;
mod vitals;

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use runnel_proto::NodeId;
use runnel_store::{Folder, Identity};

pub use audit_log::{AuditCounts, AuditLog};
pub use config::{Config, check_founders};
pub use gateway_key::GatewayKey;
pub use init::{InitError, init};
pub use limits::{Limits, Sockets};
pub use lobby::{Lobby, Ticket};
use process::Process;
pub use runnel_model::ids::SubjectId;
pub use runnel_model::shares::{self, Shares};
pub use runnel_shard::audit;
pub use threads::interrupted_core;
pub use vitals::{End, Phase, Vitals, WorkerTimes};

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
    #[error(
        "the data folder belongs to another cluster or node: {0}; check --data, --cluster, --listen and --advertise"
    )]
    Foreign(String),
    /// It is a cluster of one, at the address of another cluster's member.
    #[error(
        "this node is a cluster of one, but another cluster has a member at its address. If it is that member and \
         has lost its disk, move the folder away and start it with --join. If not, remove that member there"
    )]
    Claimed,
    /// It is no longer a member.
    #[error(
        "node {0} has been removed from its cluster. If this data folder still has a log, it may be an old copy with \
         messages that are nowhere else. To use the machine as a new node, move the folder away and start it with --join"
    )]
    Removed(NodeId),
    /// Another process has taken its place at this address.
    #[error(
        "this machine has been replaced: another one has answered in its place at {0}, and this data folder is older. \
         Keep this one stopped. To use it as a new node, empty the folder and start it with --join and another address"
    )]
    Replaced(String),
    /// The cluster has gone on without what this disk has, and that may be nowhere else.
    #[error(
        "this data folder has been superseded: {0}. Its data has been kept, and no node starts on it again. If the machine \
         is still needed, move the folder away and start the node on an empty one, with --join"
    )]
    Superseded(String),
    /// The disk can't be trusted, and there are no two other nodes to rebuild it from.
    #[error(
        "{0}. With fewer than three nodes holding its shards it can't be rebuilt, and its data has been kept. \
         If another node has a sound disk, keep that disk, leave this node stopped, and see `runnel cluster salvage --lost`. \
         Otherwise give up everything since a backup, with `runnel restore`"
    )]
    NoRebuild(String),
    /// The broker has found that the disk is an old one, or contradicts itself, so none of it may be kept.
    #[error("{0}")]
    Distrusted(String),
    /// The cluster has finalized an upgrade to a later release.
    #[error(
        "the cluster has been finalized at format {required}, and this runnel reads formats only up to {newest}. \
         Start the release that the other nodes run"
    )]
    Outdated {
        /// The cluster's format.
        required: u32,
        /// The newest that this release reads.
        newest: u32,
    },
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
    config.vitals.set_cluster_id(config.cluster_id);
    if config.is_exposed() {
        tracing::warn!("--insecure: whoever reaches {} can read and change everything", config.listen);
    }
    let folder = Folder::lock(&config.data)?;
    // This comes before listening, since the address may be a new node's by now.
    if let Ok(Some(Identity { address, cluster: Some(first), latest: Some(latest), .. })) = folder.identity()
        && let Some(node) = first.member_at(&address).filter(|&node| latest.has_removed(node))
    {
        folder.finish_deleting_data()?;
        return Err(Error::Removed(node));
    }
    if let Some(why) = folder.why_superseded()? {
        return Err(Error::Superseded(why));
    }
    let listener = TcpListener::bind(&config.listen)
        .map_err(|source| Error::Listen { address: config.listen.clone(), source })?;
    // The standard library's queue is too short for every agent server connecting at once.
    socket2::SockRef::from(&listener).listen(4_096)?;
    link::limit_segments(&listener)?;
    listener.set_nonblocking(true)?;
    // The successor may be down by now. But a stale name can make the successor itself seem replaced, so the folder
    // forgets the mark when the address is seen to lead here.
    if folder.is_marked_replaced()? {
        if !founding::address_leads_here(&config, &listener, &stop)? {
            return Err(Error::Replaced(config.address().clone()));
        }
        folder.unmark_replaced()?;
    }

    let ended = Process::new(&config, listener, &folder, &stop).run();
    // A later start could meet only other machines that have been replaced, and serve with them.
    if let Err(Error::Superseded(why)) = &ended
        && let Err(error) = folder.mark_superseded(why)
    {
        tracing::warn!(%error, "can't note in the data folder that it must not be started again");
    }
    ended
}
