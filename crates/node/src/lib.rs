//! One Runnel node: threads and sockets around the core and the store.
//!
//! On a quiet node one thread, the engine, owns the broker and every socket. A busy node shares them out among more
//! workers. The disk's threads do everything that can block. No decision is made here that the
//! simulator would have to repeat, other than how a node comes to its cluster.

mod acceptor;
mod bucket_mark;
mod canvass;
mod config;
mod disk;
mod engine;
mod founding;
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
mod network;
mod overload;
mod pace;
mod queue;
mod relay;
mod scheduling;
mod threads;
mod time_slice;
mod token_checker;
mod untaken;
mod uptime;
mod versions;
mod vitals;

use std::io;
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use runnel_cluster::identity::{ClusterIdentity, Superseded};
use runnel_cluster::witness::Proof;
use runnel_proto::NodeId;
use runnel_proto::wire::Cluster;
use runnel_store::{Folder, Identity};

use canvass::Canvass;
pub use config::{Config, check_founders};
use founding::Aim;
pub use init::{InitError, init};
use kept_damage::{DamageWatch, KeptDamage, Search};
pub use limits::{Limits, Sockets};
pub use lobby::{Lobby, Ticket};
use membership::Membership;
pub use runnel_model::ids::SubjectId;
pub use runnel_model::shares::{self, Shares};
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
    let folder = Folder::lock_up_to(&config.data, config.newest_format())?;
    // This comes before listening, since the address may be a new node's by now.
    if let Ok(Some(Identity { address, cluster: Some(first), latest: Some(latest), .. })) = folder.identity()
        && let Some(node) = member_at(&first, &address).filter(|&node| latest.has_removed(node))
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

    let mut process = Process {
        config: &config,
        listener,
        folder,
        stop: &stop,
        known: None,
        successor: None,
        is_new: false,
        was_admitted: false,
        began: Instant::now(),
        is_irreplaceable: false,
        has_run: false,
        applied: Vec::new(),
        damage_found: 0,
        kept_damage: None,
        proven_mark: None,
    };
    let ended = run_brokers(&mut process);
    // A later start could meet only other machines that have been replaced, and serve with them.
    if let Err(Error::Superseded(why)) = &ended
        && let Err(error) = process.folder.mark_superseded(why)
    {
        tracing::warn!(%error, "can't note in the data folder that it must not be started again");
    }
    ended
}

/// Runs one broker after another, for as long as each ends with a disk that can be rebuilt.
fn run_brokers(process: &mut Process) -> Result<(), Error> {
    let config = process.config;
    loop {
        let ended = process.serve();
        config.vitals.start();
        process.damage_found +=
            u64::from(matches!(ended, Err(Error::Store(runnel_store::Error::Damaged(_)))));
        // Such a disk is rebuilt only if it has forgotten the others, and then none of its log may be kept.
        let is_alone = process.known.as_ref().is_some_and(|known| known.members.len() == 1);
        let kept_damage = process.kept_damage.take();
        match ended {
            Err(Error::Store(runnel_store::Error::Damaged(ref why))) if process.has_last_copies(why)? => {
                process.kept_damage = Some(kept_damage.unwrap_or_default());
                continue;
            }
            Err(Error::Store(runnel_store::Error::Damaged(ref why)) | Error::Distrusted(ref why))
                if !process.prepare_to_rebuild(why.clone())? =>
            {
                return Ok(());
            }
            Err(Error::Store(runnel_store::Error::Damaged(_)))
                if !is_alone && process.keep_recent_log()? =>
            {
                continue;
            }
            Err(Error::Store(runnel_store::Error::Damaged(_)) | Error::Distrusted(_)) => {}
            // The node that let it in had not heard that the last one at this address was removed.
            Err(Error::Removed(node))
                if process.is_new && !process.was_admitted && !config.join.is_empty() =>
            {
                tracing::info!("node {node}, which had this address, has been removed; joining as a new one");
            }
            Err(Error::Superseded(_)) if process.successor.is_some() && process.known.is_none() => {
                tracing::info!(
                    "this empty node had heard of a cluster that has been replaced; looking again"
                );
                process.folder.erase()?;
                process.proven_mark = None;
                continue;
            }
            ended => return ended,
        }
        process.proven_mark = None;
        let is_own = process.known.as_ref().is_some_and(|known| process.folder.belongs_to(known));
        if std::mem::take(&mut process.is_irreplaceable) {
            process.folder.mark_irreplaceable()?;
        }
        let place = process.folder.set_aside()?;
        if is_own {
            process.date_set_aside(&place);
        }
    }
}

/// What outlasts a disk that is set aside.
struct Process<'a> {
    config: &'a Config,
    listener: TcpListener,
    folder: Folder,
    stop: &'a AtomicBool,
    /// The newest description of the cluster.
    known: Option<Cluster>,
    /// The identity that has replaced one which this node took while it had no data. `known` was forgotten then.
    successor: Option<ClusterIdentity>,
    /// This process found the node's id, and has not served under it.
    is_new: bool,
    /// That id was made for this process, or was still a member's while it ran.
    was_admitted: bool,
    began: Instant,
    /// The disk may have acknowledged messages that no other has. It was its cluster's only one when it was last opened, or
    /// has served although it was old, or is from before a salvage.
    is_irreplaceable: bool,
    /// The last broker opened the disk, and ended only later.
    has_run: bool,
    /// How far its replicas had applied.
    applied: Vec<runnel_cluster::peer::CopyEnd>,
    /// How many brokers of this process have ended, or could not start, for damage.
    damage_found: u64,
    /// Present while the index is kept in spite of damage.
    kept_damage: Option<KeptDamage>,
    /// How far the log had got when the last broker of this process ended, if that or an earlier one was serving.
    proven_mark: Option<Proof>,
}

impl Process<'_> {
    /// One life of the broker.
    fn serve(&mut self) -> Result<(), Error> {
        self.has_run = false;
        let Some(mut identity) = self.identify()? else { return Ok(()) };
        let cluster = identity.cluster.clone().expect("it has been identified");
        let node = member_at(&cluster, self.config.address())
            .filter(|_| identity.address == *self.config.address())
            .ok_or_else(|| Error::Foreign(format!("it was made for the node at {}", identity.address)))?;
        let latest = identity.latest.clone().unwrap_or_else(|| cluster.clone());
        if let Some(wanted) = self.config.cluster_id.filter(|&id| id != cluster.id) {
            let why = format!("it is of cluster {:016x}, and --cluster is {wanted:016x}", cluster.id);
            return Err(Error::Foreign(why));
        }
        self.config.vitals.set_cluster_id(Some(cluster.id));
        growth::check_command_line(self.config, &latest, node, identity.had_join)?;
        if self.folder.has_earlier_format()? && !self.canvass(&latest, node).await_upgrade()? {
            return Ok(());
        }
        if !identity.had_join && !self.config.join.is_empty() {
            identity.had_join = true;
            self.folder.save_identity(&identity)?;
        }
        self.is_irreplaceable = latest.members.len() == 1;
        if self.is_irreplaceable {
            tracing::warn!(
                "this is a single node, which keeps one copy of the data: if its disk is lost, so is everything"
            );
        }
        let (listener, folder) = (self.listener.try_clone()?, &self.folder);
        let (to_remember, changes) = crossbeam_channel::unbounded();
        let mut membership =
            Membership::new(self.config, node, listener.local_addr()?.ip(), latest, to_remember);
        (membership.proven_mark, membership.damage_found) = (self.proven_mark, self.damage_found);
        // A cluster that has only just been founded cannot have grown.
        membership.waits_when_alone = !self.config.runs_alone() && !self.is_new;
        let stamp = membership.stamp.clone();
        let remember = || {
            for change in &changes {
                let latest = changes.try_iter().last().unwrap_or(change);
                let format = latest.stamp();
                match folder.save_identity(&Identity { latest: Some(latest), ..identity.clone() }) {
                    Ok(()) => _ = stamp.fetch_max(format, std::sync::atomic::Ordering::Relaxed),
                    Err(error) => {
                        tracing::warn!(%error, "can't note the cluster's description beside the log")
                    }
                }
            }
        };
        let (ended, superseded, has_replicas, is_data_spare) = std::thread::scope(|scope| {
            std::thread::Builder::new().name("identity".into()).spawn_scoped(scope, remember)?;
            let (watch, searches) = DamageWatch::new(self.kept_damage.clone().unwrap_or_default());
            let (config, cluster) = (self.config, cluster.clone());
            if let Some(damage) = self.kept_damage.clone() {
                let (listener, stop) = (&self.listener, self.stop);
                let search = move || {
                    for Search { cluster, applied } in searches {
                        let canvass =
                            Canvass { config, cluster: &cluster, node, listener, stop, has_broker: true };
                        if canvass.shards_with_fewer_copies(1, &applied).is_ok_and(|it| it.is_empty()) {
                            damage.found_other_copies();
                        }
                    }
                };
                std::thread::Builder::new().name("search".into()).spawn_scoped(scope, search)?;
            }
            let ended = engine::run(
                config,
                cluster,
                identity.disk,
                listener,
                (folder, watch),
                &mut membership,
                self.stop,
            );
            self.applied = std::mem::take(&mut membership.applied);
            self.is_new &= !membership.has_served;
            self.was_admitted |= membership.was_member || membership.removed_at > Some(self.began);
            self.is_irreplaceable |= membership.has_served && matches!(ended, Err(Error::Distrusted(_)));
            (self.proven_mark, self.has_run) = (membership.proven_mark, membership.has_run);
            let outcome =
                (ended, membership.superseded.take(), membership.has_replicas, membership.is_data_spare);
            self.known = Some(membership.end());
            io::Result::Ok(outcome)
        })?;
        // No erasure reaches this folder any more.
        if let Some(known) = self.known.as_ref().filter(|_| is_data_spare) {
            folder.delete_data()?;
            for place in folder.discard_set_aside(known)? {
                tracing::warn!(
                    "{} may have the only copy of something, so it has not been deleted",
                    place.display()
                );
            }
        } else if matches!(ended, Err(Error::Removed(_))) && !self.is_new {
            tracing::warn!(
                "this folder's data has been kept, and no erasure will reach it. Delete it once you need none of it"
            );
        }
        match superseded {
            Some(Superseded::Contradicted) if self.is_replaced(&cluster, node)? => {
                return Err(Error::Replaced(self.config.address().clone()));
            }
            // A disk without data may change its identity on a peer's word.
            Some(Superseded::ReplacedBy(successor)) if !has_replicas => {
                let is_still_a_member = successor.id == cluster.id && successor.members.contains(&node.0);
                if self.is_new || is_still_a_member {
                    (self.successor, self.known) = (Some(successor), None);
                }
            }
            _ => {}
        }
        ended
    }

    /// The folder's identity, with a cluster. Nothing if the node was stopped first.
    fn identify(&mut self) -> Result<Option<Identity>, Error> {
        let address = self.config.address();
        let mut identity = match self.folder.identity()? {
            Some(identity) => identity,
            None => {
                let cluster = self.known.clone().filter(|known| member_at(known, address).is_some());
                let identity = Identity {
                    disk: rand::random(),
                    secret: rand::random(),
                    address: address.clone(),
                    cluster,
                    ..Identity::default()
                };
                self.folder.save_identity(&identity)?;
                identity
            }
        };
        if identity.cluster.is_none() {
            if let Some(id) = self.config.cluster_id.filter(|_| self.config.runs_alone()) {
                return Err(Error::Config(format!(
                    "the data folder is empty, and a node that runs alone can get cluster {id:016x} from no other. See that \
                     its volume is mounted, or use `runnel restore`. To found a new cluster, leave out --cluster, and run \
                     `runnel cluster init`"
                )));
            }
            let data = self.config.data.display();
            tracing::warn!("{data} holds no data, so this node waits for a cluster. {}", founding::INIT_HINT);
            let Some(cluster) = self.find_cluster(Aim::Belong, identity.disk)? else { return Ok(None) };
            // A volume that has been mounted over the folder meanwhile must keep its own identity.
            if !self.folder.identity().is_ok_and(|it| it.is_some_and(|it| it.disk == identity.disk)) {
                return Err(Error::Config(format!(
                    "{data} was replaced while the node waited. Start it again"
                )));
            }
            (identity.address, identity.cluster, self.is_new) = (address.clone(), Some(cluster), true);
            self.folder.save_identity(&identity)?;
        }
        Ok(Some(identity))
    }

    fn canvass<'a>(&'a self, cluster: &'a Cluster, node: NodeId) -> Canvass<'a> {
        Canvass {
            config: self.config,
            cluster,
            node,
            listener: &self.listener,
            stop: self.stop,
            has_broker: false,
        }
    }

    /// Whether a disk that still opens must stay in use in spite of damage, because nobody could repair it now.
    fn has_last_copies(&self, why: &str) -> Result<bool, Error> {
        let Some(cluster) = self.known.as_ref().filter(|_| self.has_run) else { return Ok(false) };
        let node = member_at(cluster, self.config.address());
        let Some(node) = node.filter(|&node| membership::can_rebuild(cluster, node)) else {
            return Ok(false);
        };
        let shards = self.canvass(cluster, node).shards_with_fewer_copies(1, &self.applied)?;
        if !shards.is_empty() {
            tracing::error!(
                "damage found: {why}. No other node within reach has a copy of the shards {shards:?}, so this one keeps \
                 its data, and opens it again. Start the nodes that are down. If there are none, see docs/operate/failures.md"
            );
            if let Err(error) = self.folder.mark_damaged() {
                tracing::warn!(%error, "can't note the damage in the data folder");
            }
        }
        Ok(!shards.is_empty())
    }

    /// Fails unless the disk may be set aside. False if the node was stopped first.
    fn prepare_to_rebuild(&mut self, why: String) -> Result<bool, Error> {
        if self.known.is_none() {
            tracing::error!(
                "this disk can't be trusted: {why}. Asking other nodes whether they can rebuild it"
            );
            self.known = self.find_cluster(Aim::Remember, 0)?;
        }
        let Some(cluster) = &self.known.clone() else {
            let is_stopped = self.stop.load(std::sync::atomic::Ordering::Relaxed);
            return if is_stopped { Ok(false) } else { Err(Error::NoRebuild(why)) };
        };
        let address = self.config.address();
        let node = member_at(cluster, address)
            .ok_or_else(|| Error::Foreign(format!("{why}, and the cluster has no node at {address}")))?;
        // A rebuilt disk would prove the replacement's disk old, and the two would discard their data in turns.
        if self.is_replaced(cluster, node)? {
            return Err(Error::Replaced(address.clone()));
        }
        // An old disk's description is old too, and may be from before the other copies were made.
        if !membership::can_rebuild(cluster, node) {
            let Some(later) = self.await_other_copies(cluster, node, &why)? else { return Ok(false) };
            self.is_irreplaceable |= later.epoch != cluster.epoch;
            self.known = Some(later);
        }
        tracing::error!(
            "this disk can't be trusted: {why}. Setting its data aside, and rebuilding from other nodes"
        );
        Ok(true)
    }

    /// Gives the newest description, once two others are known to have each of this node's shards. Nothing if the node was stopped first.
    ///
    /// A move that is aimed back at a node which it was leaving calls that node joining, whether or not it still has its copy.
    /// Only that node can say, so this one waits for it.
    fn await_other_copies(
        &mut self,
        known: &Cluster,
        node: NodeId,
        why: &str,
    ) -> Result<Option<Cluster>, Error> {
        let mut cluster = known.clone();
        while !self.stop.load(std::sync::atomic::Ordering::Relaxed) {
            cluster = self.find_update(&cluster, node)?.unwrap_or(cluster);
            if membership::can_rebuild(&cluster, node) {
                return Ok(Some(cluster));
            }
            let is_moving = cluster.shards_on(node).any(|shard| !shard.leaving.is_empty());
            if !is_moving || cluster.members.len() < runnel_cluster::control::REPLICAS {
                return Err(Error::NoRebuild(why.into()));
            }
            let shards = self.canvass(&cluster, node).shards_with_fewer_copies(2, &self.applied)?;
            if shards.is_empty() {
                return Ok(Some(cluster));
            }
            tracing::error!(
                "this disk can't be trusted: {why}. The node waits until two others have the shards {shards:?}, and \
                 then rebuilds. Start the nodes that are down. If they are gone for good, see docs/operate/failures.md"
            );
        }
        Ok(None)
    }

    /// Asks around briefly for a later description than `known`. Fails if that description has removed this node.
    fn find_update(&mut self, known: &Cluster, node: NodeId) -> Result<Option<Cluster>, Error> {
        let known = Some(known.clone());
        let later =
            founding::find_cluster(self.config, Aim::Update, known, None, 0, &self.listener, self.stop)?;
        let later = later.map(|found| found.cluster);
        // Nobody calls a removed node, so nothing else would ever stop it.
        if let Some(later) = later.as_ref().filter(|later| later.has_removed(node)) {
            // At its next start the others may be out of reach.
            if let Some(identity) = self.folder.identity()? {
                self.folder.save_identity(&Identity { latest: Some(later.clone()), ..identity })?;
            }
            return Err(Error::Removed(node));
        }
        Ok(later.filter(|later| member_at(later, self.config.address()) == Some(node)))
    }

    /// Whether the node's address leads to another process that is this node. Call only while this one accepts no
    /// connections, so that any answer is another's. The folder remembers a yes.
    fn is_replaced(&self, cluster: &Cluster, node: NodeId) -> Result<bool, Error> {
        let Some(address) = &self.config.advertise else { return Ok(false) };
        let (own_ip, tls) = (self.listener.local_addr()?.ip(), self.config.tls.as_deref());
        let answer = greeting::Greeting::default().ask(own_ip, address, tls);
        let is_replaced = answer.is_ok_and(|answer| (answer.cluster_id, answer.node) == (cluster.id, node.0));
        if is_replaced && let Err(error) = self.folder.mark_replaced() {
            tracing::warn!(%error, "can't note in the data folder that this machine has been replaced");
        }
        Ok(is_replaced)
    }

    /// Sets aside all but the recent log, which has the replicas' votes and newest entries. False if that is damaged too.
    fn keep_recent_log(&self) -> Result<bool, Error> {
        match self.folder.set_checkpoints_aside(runnel_store::Options::default()) {
            Ok(place) => {
                self.date_set_aside(&place);
                tracing::warn!(
                    "the recent log is intact, so every replica keeps its vote and will be repaired"
                );
                Ok(true)
            }
            Err(runnel_store::Error::Damaged(why)) => {
                tracing::error!("the recent log can't be kept, so every replica starts again empty: {why}");
                Ok(false)
            }
            Err(error) => Err(error.into()),
        }
    }

    fn date_set_aside(&self, place: &Path) {
        if let Some(known) = &self.known {
            self.folder.date_set_aside(place, known);
        }
    }

    fn find_cluster(&mut self, aim: Aim, disk: u64) -> Result<Option<Cluster>, Error> {
        let (known, successor) = (self.known.clone(), self.successor.clone());
        let found =
            founding::find_cluster(self.config, aim, known, successor, disk, &self.listener, self.stop)?;
        self.was_admitted |= found.as_ref().is_some_and(|found| found.was_admitted);
        Ok(found.map(|found| found.cluster))
    }
}

fn member_at(cluster: &Cluster, address: &str) -> Option<NodeId> {
    cluster.members.iter().find(|member| member.address == address).map(|member| NodeId(member.id))
}
