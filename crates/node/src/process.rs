//! Runs one broker after another on a folder, and carries out what the [`LifeCycle`] decides in between.

use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use runnel_engine::life_cycle::{Ending, Exit, LifeCycle, Run, Step};
use runnel_proto::NodeId;
use runnel_proto::wire::Cluster;
use runnel_store::{Folder, Identity};

use crate::canvass::Canvass;
use crate::founding::{self, Aim, Found};
use crate::greeting::Greeting;
use crate::kept_damage::{DamageWatch, KeptDamage};
use crate::membership::Membership;
use crate::{Config, Error, engine, growth, predecessors};

/// What outlasts a disk that is set aside.
pub struct Process<'a> {
    config: &'a Config,
    listener: TcpListener,
    folder: &'a Folder,
    stop: &'a AtomicBool,
    began: Instant,
    life: LifeCycle,
    /// Present while the index is kept in spite of damage.
    kept_damage: Option<KeptDamage>,
}

impl<'a> Process<'a> {
    pub fn new(
        config: &'a Config,
        listener: TcpListener,
        folder: &'a Folder,
        stop: &'a AtomicBool,
    ) -> Process<'a> {
        let life = LifeCycle::new(config.address().clone(), !config.join.is_empty());
        Process { config, listener, folder, stop, began: Instant::now(), life, kept_damage: None }
    }

    /// Goes on until the node is told to stop, or can't go on.
    pub fn run(mut self) -> Result<(), Error> {
        let (mut step, mut ended) = (Step::Serve, Ok(()));
        loop {
            step = match step {
                Step::Serve | Step::ServeWithDamage => {
                    self.kept_damage = (step == Step::ServeWithDamage).then(|| self.keep_damage());
                    let mut run = None;
                    ended = self.serve(&mut run);
                    self.config.vitals.start();
                    self.life.ended(ending_of(&ended), run)
                }
                Step::CountCopies(question) => {
                    let lacking = self.canvass().count_copies(&question)?;
                    self.life.copies_counted(&lacking)
                }
                Step::FindCluster => match self.find_cluster(Aim::Remember, 0)? {
                    None if self.is_stopped() => return Ok(()),
                    found => self.life.cluster_found(found.map(|it| it.cluster)),
                },
                Step::FindUpdate(_) if self.is_stopped() => return Ok(()),
                Step::FindUpdate(known) => {
                    let (config, listener) = (self.config, &self.listener);
                    let found = founding::find_cluster(
                        config,
                        Aim::Update,
                        Some(known),
                        None,
                        0,
                        listener,
                        self.stop,
                    )?;
                    self.life.cluster_found(found.map(|it| it.cluster))
                }
                Step::CheckAddress { cluster, node } => {
                    let is_replaced = self.is_replaced(cluster, node)?;
                    self.life.address_checked(is_replaced)
                }
                Step::RescueLog => {
                    let rescued = self.rescue_log()?;
                    self.life.log_rescued(rescued)
                }
                Step::SetAside { is_irreplaceable } => {
                    self.set_aside(is_irreplaceable).map(|()| self.life.done())?
                }
                Step::Erase => self.folder.erase().map(|()| self.life.done())?,
                Step::DeleteData => self.delete_data().map(|()| self.life.done())?,
                Step::Exit(exit) => return self.exit(exit, ended),
            };
        }
    }

    fn exit(&self, exit: Exit, ended: Result<(), Error>) -> Result<(), Error> {
        let address = self.config.address();
        Err(match exit {
            Exit::AsEnded => return ended,
            Exit::Replaced => Error::Replaced(address.clone()),
            Exit::NoRebuild(why) => Error::NoRebuild(why),
            Exit::NoMember(why) => Error::Foreign(format!("{why}, and the cluster has no node at {address}")),
            Exit::Removed(node, later) => {
                if let Some(identity) = self.folder.identity()? {
                    self.folder.save_identity(&Identity { latest: Some(*later), ..identity })?;
                }
                Error::Removed(node)
            }
        })
    }

    /// One life of the broker. `run` gets its record, once the folder is known to be this node's.
    fn serve(&mut self, run: &mut Option<Run>) -> Result<(), Error> {
        let Some(mut identity) = self.identify()? else { return Ok(()) };
        let cluster = identity.cluster.clone().expect("it has been identified");
        let node = cluster
            .member_at(self.config.address())
            .filter(|_| identity.address == *self.config.address())
            .ok_or_else(|| Error::Foreign(format!("it was made for the node at {}", identity.address)))?;
        let latest = identity.latest.clone().unwrap_or_else(|| cluster.clone());
        if let Some(wanted) = self.config.cluster_id.filter(|&id| id != cluster.id) {
            let why = format!("it is of cluster {:016x}, and --cluster is {wanted:016x}", cluster.id);
            return Err(Error::Foreign(why));
        }
        self.config.vitals.set_cluster_id(Some(cluster.id));
        growth::check_command_line(self.config, &latest, node, identity.had_join)?;
        if self.folder.has_earlier_format()? && !self.canvass().await_upgrade(&latest, node)? {
            return Ok(());
        }
        if !identity.had_join && !self.config.join.is_empty() {
            identity.had_join = true;
            self.folder.save_identity(&identity)?;
        }
        if latest.members.len() == 1 {
            tracing::warn!(
                "this is a single node, which keeps one copy of the data: if its disk is lost, so is everything"
            );
        }
        let run = run.insert(Run::new(node, latest.clone()));
        let (listener, folder, config) = (self.listener.try_clone()?, self.folder, self.config);
        let (to_remember, changes) = crossbeam_channel::unbounded();
        let own_ip = listener.local_addr()?.ip();
        let _calls = predecessors::keep_calling(&identity, &latest, own_ip, config.tls.clone())?;
        let mut membership = Membership::new(config, node, own_ip, latest, to_remember, run, self.began);
        let stamp = membership.stamp.clone();
        let remember = || {
            for change in &changes {
                let latest: Cluster = changes.try_iter().last().unwrap_or(change);
                let format = latest.stamp();
                match folder.save_identity(&Identity { latest: Some(latest), ..identity.clone() }) {
                    Ok(()) => _ = stamp.fetch_max(format, Ordering::Relaxed),
                    Err(error) => {
                        tracing::warn!(%error, "can't note the cluster's description beside the log")
                    }
                }
            }
        };
        std::thread::scope(|scope| {
            std::thread::Builder::new().name("identity".into()).spawn_scoped(scope, remember)?;
            let (watch, questions) = DamageWatch::new(self.kept_damage.clone().unwrap_or_default());
            if let Some(damage) = self.kept_damage.clone() {
                let canvass = Canvass { has_broker: true, ..self.canvass() };
                let search = move || {
                    for question in questions {
                        if canvass.count_copies(&question).is_ok_and(|lacking| lacking.is_empty()) {
                            damage.found_other_copies();
                        }
                    }
                };
                std::thread::Builder::new().name("search".into()).spawn_scoped(scope, search)?;
            }
            let disk = (folder, watch, &self.life);
            let ended =
                engine::run(config, cluster, identity.disk, listener, disk, &mut membership, self.stop);
            // That lets the thread which writes the identity end.
            drop(membership);
            ended
        })
    }

    /// The folder's identity, with a cluster. Nothing if the node was stopped first.
    fn identify(&mut self) -> Result<Option<Identity>, Error> {
        let address = self.config.address();
        let mut identity = match self.folder.identity()? {
            Some(identity) => identity,
            None => {
                let cluster = self.life.known().filter(|known| known.member_at(address).is_some()).cloned();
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
            let Some(found) = self.find_cluster(Aim::Belong, identity.disk)? else { return Ok(None) };
            // A volume that has been mounted over the folder meanwhile must keep its own identity.
            if !self.folder.identity().is_ok_and(|it| it.is_some_and(|it| it.disk == identity.disk)) {
                return Err(Error::Config(format!(
                    "{data} was replaced while the node waited. Start it again"
                )));
            }
            (identity.address, identity.cluster) = (address.clone(), Some(found.cluster));
            self.life.joined(found.was_admitted);
            self.folder.save_identity(&identity)?;
        }
        Ok(Some(identity))
    }

    fn find_cluster(&self, aim: Aim, disk: u64) -> Result<Option<Found>, Error> {
        let (known, successor) = (self.life.known().cloned(), self.life.successor().cloned());
        founding::find_cluster(self.config, aim, known, successor, disk, &self.listener, self.stop)
    }

    fn canvass(&self) -> Canvass<'_> {
        Canvass { config: self.config, listener: &self.listener, stop: self.stop, has_broker: false }
    }

    fn is_stopped(&self) -> bool {
        self.stop.load(Ordering::Relaxed)
    }

    /// Notes the damage in the folder, and gives what has met it so far.
    fn keep_damage(&mut self) -> KeptDamage {
        if let Err(error) = self.folder.mark_damaged() {
            tracing::warn!(%error, "can't note the damage in the data folder");
        }
        self.kept_damage.take().unwrap_or_default()
    }

    /// Whether the node's address leads to another process that is this node. Call only while this one accepts no
    /// connections, so that any answer is another's. The folder remembers a yes.
    fn is_replaced(&self, cluster: u64, node: NodeId) -> Result<bool, Error> {
        let Some(address) = &self.config.advertise else { return Ok(false) };
        let (own_ip, tls) = (self.listener.local_addr()?.ip(), self.config.tls.as_deref());
        let answer = Greeting::default().ask(own_ip, address, tls);
        let is_replaced = answer.is_ok_and(|answer| (answer.cluster_id, answer.node) == (cluster, node.0));
        if is_replaced && let Err(error) = self.folder.mark_replaced() {
            tracing::warn!(%error, "can't note in the data folder that this machine has been replaced");
        }
        Ok(is_replaced)
    }

    /// The inner error is damage in the recent log.
    fn rescue_log(&self) -> Result<Result<(), String>, Error> {
        match self.folder.set_checkpoints_aside(runnel_store::Options::default()) {
            Ok(place) => {
                self.life.known().into_iter().for_each(|known| self.folder.date_set_aside(&place, known))
            }
            Err(runnel_store::Error::Damaged(why)) => return Ok(Err(why)),
            Err(error) => return Err(error.into()),
        }
        Ok(Ok(()))
    }

    /// Only data that is known to be this cluster's gets a date, without which it is never deleted.
    fn set_aside(&self, is_irreplaceable: bool) -> Result<(), Error> {
        let own = self.life.known().filter(|known| self.folder.belongs_to(known));
        if is_irreplaceable {
            self.folder.mark_irreplaceable()?;
        }
        let place = self.folder.set_aside()?;
        if let Some(known) = own {
            self.folder.date_set_aside(&place, known);
        }
        Ok(())
    }

    fn delete_data(&self) -> Result<(), Error> {
        self.folder.delete_data()?;
        for place in self.folder.discard_set_aside(self.life.known().expect("it has removed the node"))? {
            tracing::warn!(
                "{} may have the only copy of something, so it has not been deleted",
                place.display()
            );
        }
        Ok(())
    }
}

fn ending_of(ended: &Result<(), Error>) -> Ending {
    match ended {
        Err(Error::Store(runnel_store::Error::Damaged(why))) => Ending::Damaged(why.clone()),
        Err(Error::Distrusted(why)) => Ending::Distrusted(why.clone()),
        Err(Error::Removed(node)) => Ending::Removed(*node),
        Err(Error::Superseded(_)) => Ending::Superseded,
        _ => Ending::Other,
    }
}
