//! How a node with an empty disk finds its cluster, or joins one.
//!
//! A node never founds a cluster, whatever its command line, because a first start looks just like one without the volume. It
//! waits until it finds its cluster or an operator [founds one](crate::init).
//!
//! A node never takes a description that `--cluster` rules out, or one that it knows to have been replaced.
//!
//! A cluster also calls on its members. So a wiped node is found even if all that it names have gone.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, Shutdown, TcpListener, TcpStream, ToSocketAddrs};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::thread::ScopedJoinHandle;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use parking_lot::Mutex;
use runnel_cluster::identity::ClusterIdentity;
use runnel_proto::frame::{Caller, PREAMBLE_BYTES};
use runnel_proto::versions::DISK_FORMAT;
use runnel_proto::wire::{Cluster, Member};

use crate::acceptor::{Acceptor, Admitted};
use crate::config::is_wildcard;
use crate::greeting::{Greeting, TIMEOUT};
use crate::link::Line;
use crate::{Config, Error, growth, versions};

const PAUSE: Duration = Duration::from_millis(20);
/// How many callers a node without a broker answers at once. The oldest makes way for a new one.
const MAX_ANSWERING: usize = 64;
const REMIND: Duration = Duration::from_secs(5);
/// A joiner prefers the cluster that it has named, and gives that so long to answer.
const NAMED_FIRST: Duration = Duration::from_secs(2);

/// How long a node that names no other waits to be called by a member with a later description.
const LISTEN_FOR_UPDATE: Duration = Duration::from_secs(1);

pub const INIT_HINT: &str = "If the cluster has never existed, found it with `runnel cluster init`. If this node has had \
                         data, see that its volume is mounted, and restart it";

/// What a node looks for.
#[derive(Clone, Copy, PartialEq)]
pub enum Aim {
    /// A cluster that has it as a member, if need be by joining one.
    Belong,
    /// The cluster that it was in, whose description it has lost.
    Remember,
    /// A later description of its cluster than the one that it has. It gives up soon, since there may be none.
    Update,
}

/// What has come of the calls that a node without a broker has answered.
#[derive(Default)]
pub struct Callers {
    count: AtomicUsize,
    /// What a member has last offered. One that has this node's address makes way only for another that has.
    offered: Mutex<Option<Greeting>>,
}

impl Callers {
    /// Repeats `call` for as long as it fails among so many callers that they may have crowded it out, or until `stop` is set.
    fn call_until_uncrowded<T>(
        &self,
        stop: &AtomicBool,
        mut call: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            let before = self.count.load(Ordering::Relaxed);
            let result = call();
            let callers = self.count.load(Ordering::Relaxed) - before;
            if result.is_ok() || callers < MAX_ANSWERING || stop.load(Ordering::Relaxed) {
                return result;
            }
            tracing::warn!(
                callers,
                "other callers may have crowded out this node's call to itself, so it calls again"
            );
        }
    }
}

struct Search<'a> {
    config: &'a Config,
    own: &'a Greeting,
    own_ip: IpAddr,
    aim: Aim,
    started: Instant,
    /// The newest description of the cluster that it is joining.
    newest: Option<Cluster>,
    /// From a member that has called this node.
    offered: &'a Mutex<Option<Greeting>>,
    /// The last of those that has this node's address, until it is welcome. Members stop calling once they have removed it.
    offer: Option<Cluster>,
    /// An identity that is known to have replaced others.
    successor: Option<ClusterIdentity>,
    /// Some member has passed its request to join on to the control group.
    is_heeded: bool,
    /// What it waits for, in words.
    trouble: String,
}

pub struct Found {
    pub cluster: Cluster,
    /// An earlier description had no node at this address, so the one in `cluster` is no predecessor.
    pub was_admitted: bool,
}

/// `newest` is what the node knows already of a cluster that it is not a member of, or wants an update of. The answer
/// is nothing if the node was stopped first, has nobody to ask what it can't remember, or hears of no update. It is
/// never a description that `successor` replaces.
pub fn find_cluster(
    config: &Config,
    aim: Aim,
    newest: Option<Cluster>,
    successor: Option<ClusterIdentity>,
    disk: u64,
    listener: &TcpListener,
    stop: &AtomicBool,
) -> Result<Option<Found>, Error> {
    let own = &Greeting {
        disk,
        address: config.address().clone(),
        zone: config.zone.clone(),
        join: config.named().cloned().collect(),
        shards: config.shards,
        runs_alone: config.runs_alone(),
        wanted_id: config.cluster_id.unwrap_or(0),
        newest_format: DISK_FORMAT.newest,
        ..Greeting::default()
    };
    let own_ip = listener.local_addr()?.ip();
    while_answering(config, own, listener, |Callers { offered, .. }| {
        let (started, trouble) = (Instant::now(), String::new());
        let (offer, is_heeded) = (None, false);
        Search { config, own, own_ip, aim, started, newest, offered, offer, successor, is_heeded, trouble }
            .run(stop)
    })?
}

/// Whether a call to the node's advertised address arrives at `listener`.
pub fn address_leads_here(config: &Config, listener: &TcpListener, stop: &AtomicBool) -> io::Result<bool> {
    let (own, own_ip) =
        (Greeting { disk: rand::random(), ..Greeting::default() }, listener.local_addr()?.ip());
    let ask = || Greeting::default().ask(own_ip, config.address(), config.tls.as_deref());
    let call = |callers: &Callers| callers.call_until_uncrowded(stop, ask);
    Ok(while_answering(config, &own, listener, call)?.is_ok_and(|answer| answer.disk == own.disk))
}

/// Does `work`, and meanwhile answers other nodes' calls with `own`.
pub fn while_answering<T>(
    config: &Config,
    own: &Greeting,
    listener: &TcpListener,
    work: impl FnOnce(&Callers) -> T,
) -> io::Result<T> {
    let (done, callers) = (AtomicBool::new(false), &Callers::default());
    let (admit, nodes) = crossbeam_channel::unbounded();
    // Few callers are answered at a time, so strangers must not get that far.
    let admit = move |admitted: Admitted| {
        if admitted.is_node {
            let _ = admit.send(admitted);
        }
    };
    let open = |credentials| {
        Acceptor::open(listener.try_clone()?, credentials, config.limits, config.vitals.sockets(), admit)
    };
    let acceptor = config.tls.clone().map(open).transpose()?;
    let next_caller = || match acceptor {
        Some(_) => {
            let Admitted { stream, session, .. } = nodes.recv_timeout(PAUSE).ok()?;
            Some(Line { stream, session: Some(session) })
        }
        None => {
            let accepted = listener.accept().inspect_err(|_| std::thread::sleep(PAUSE));
            Some(Line { stream: accepted.ok()?.0, session: None })
        }
    };
    let (done, next_caller) = (&done, &next_caller);
    std::thread::scope(|scope| {
        scope.spawn(move || {
            let mut answering = VecDeque::<(ScopedJoinHandle<_>, Weak<TcpStream>)>::new();
            while !done.load(Ordering::Relaxed) {
                let Some(line) = next_caller() else { continue };
                callers.count.fetch_add(1, Ordering::Relaxed);
                answering.retain(|(thread, _)| !thread.is_finished());
                if answering.len() == MAX_ANSWERING
                    && let Some((oldest, stream)) = answering.pop_front()
                {
                    // To wait for it would let callers that say nothing hold up the others until those give up.
                    if let Some(stream) = stream.upgrade() {
                        let _ = stream.shutdown(Shutdown::Both);
                    }
                    drop(oldest.join());
                }
                // Clients are turned away, and try again. So does a caller for which there is no thread.
                let thread = std::thread::Builder::new().name("answer".into());
                let Ok(stream) = line.stream.try_clone().map(Arc::new) else { continue };
                let while_open = Arc::downgrade(&stream);
                let thread = thread.spawn_scoped(scope, move || {
                    let _closed_with_the_line = stream;
                    answer(config, line, own, &callers.offered)
                });
                answering.extend(thread.ok().map(|thread| (thread, while_open)));
            }
        });
        let result = work(callers);
        done.store(true, Ordering::Relaxed);
        Ok(result)
    })
}

impl Search<'_> {
    fn run(mut self, stop: &AtomicBool) -> Result<Option<Found>, Error> {
        let mut reminded = self.started;
        for round in (0..).take_while(|_| !stop.load(Ordering::Relaxed)) {
            let found = match self.take_offer()? {
                None => self.join(round)?,
                offer => offer,
            };
            if self.aim == Aim::Update {
                let is_later =
                    |found: &Cluster| self.newest.as_ref().is_some_and(|it| found.recency() > it.recency());
                let patience =
                    if self.config.named().next().is_some() { NAMED_FIRST } else { LISTEN_FOR_UPDATE };
                let later = found.filter(is_later);
                if later.is_some() || self.started.elapsed() >= patience {
                    return Ok(later.map(|cluster| Found { cluster, was_admitted: false }));
                }
            } else if let Some(cluster) = found {
                self.refuse_twin(&cluster)?;
                let was_admitted = self.newest.as_ref().is_some_and(|it| self.own_member(it).is_none());
                return Ok(Some(Found { cluster, was_admitted }));
            }
            let is_alone = self.aim == Aim::Remember && self.config.named().next().is_none();
            if is_alone && self.started.elapsed() >= NAMED_FIRST {
                break;
            }
            if reminded.elapsed() >= REMIND {
                reminded = Instant::now();
                tracing::info!("{}", self.trouble);
            }
            std::thread::sleep(3 * PAUSE);
        }
        Ok(None)
    }

    /// Whether a description may be this node's. Fails if the node wants an update, and this one has gone on without it.
    fn is_wanted(&mut self, cluster: &Cluster) -> Result<bool, Error> {
        let theirs = ClusterIdentity::from(cluster);
        if let Some(ours) = self.newest.as_ref().map(ClusterIdentity::from).filter(|it| theirs.replaces(it)) {
            if self.aim == Aim::Update {
                let is_still_a_member = theirs.id == ours.id && self.own_member(cluster).is_some();
                return if is_still_a_member {
                    Ok(true)
                } else {
                    Err(Error::Superseded(theirs.how_it_replaced(&ours)))
                };
            }
            (self.newest, self.is_heeded) = (None, false);
        }
        let is_replaced = self.successor.as_ref().is_some_and(|successor| successor.replaces(&theirs));
        if is_replaced || self.config.cluster_id.is_some_and(|id| id != cluster.id) {
            let why = if is_replaced { "which has been replaced" } else { "which is not its --cluster" };
            self.trouble =
                format!("waiting to hear of its cluster, and has heard of {:016x}, {why}", cluster.id);
            return Ok(false);
        }
        let is_known_epoch = self.newest.as_ref().is_none_or(|newest| newest.epoch == cluster.epoch);
        if self.successor.as_ref().is_none_or(|successor| theirs.replaces(successor)) {
            self.successor = Some(theirs);
        }
        Ok(is_known_epoch)
    }

    /// The newest offer that is wanted and has this node's address.
    fn last_offer(&mut self) -> Result<Option<Cluster>, Error> {
        let fresh = self.offered.lock().take().and_then(|greeting| greeting.cluster);
        for offer in [fresh, self.offer.take()].into_iter().flatten() {
            if self.is_wanted(&offer)? && self.own_member(&offer).is_some() {
                return Ok(Some(offer));
            }
        }
        Ok(None)
    }

    fn take_offer(&mut self) -> Result<Option<Cluster>, Error> {
        let Some(offer) = self.last_offer()? else { return Ok(None) };
        let Some(own) = self.own_member(&offer) else { return Ok(None) };
        let names_one = self.config.named().next().is_some();
        // Only the founding of a new cluster can have named this disk.
        let names_this_disk = self.own.disk != 0 && own.founding_disk == self.own.disk;
        let is_welcome = match &self.newest {
            Some(newest) => offer.id == newest.id && offer.recency() >= newest.recency(),
            None => names_this_disk || !names_one || self.started.elapsed() >= NAMED_FIRST,
        };
        if is_welcome {
            return Ok(Some(offer));
        }
        self.offer = self.newest.is_none().then_some(offer);
        Ok(None)
    }

    fn own_member<'c>(&self, cluster: &'c Cluster) -> Option<&'c Member> {
        cluster.members.iter().find(|member| member.address == *self.config.address())
    }

    /// Asks the next of the nodes that it has been told of or has heard of, to be let in once it knows where.
    fn join(&mut self, round: usize) -> Result<Option<Cluster>, Error> {
        let members = self.newest.iter().flat_map(|cluster| &cluster.members).map(|member| &member.address);
        let leads: Vec<&String> = self.config.named().chain(members).collect();
        let Some(lead) = leads.get(round % leads.len().max(1)).map(|lead| lead.to_string()) else {
            self.trouble =
                format!("waiting to be called by a member, since it names no other node. {INIT_HINT}");
            return Ok(None);
        };
        let joins = self.newest.as_ref().filter(|_| self.aim == Aim::Belong).map_or(0, |cluster| cluster.id);
        let request = Greeting { joins, ..self.own.clone() };
        // One name may stand for all the nodes, this one among them.
        let resolved: Vec<_> = lead.to_socket_addrs().into_iter().flatten().collect();
        let pick = resolved.get(rand::random_range(0..resolved.len().max(1)));
        let why = match self.ask(&pick.map_or(lead.clone(), ToString::to_string), &request)? {
            Ok(Greeting { cluster: Some(cluster), admits, .. }) => {
                if !self.is_wanted(&cluster)? {
                    return Ok(None);
                }
                self.is_heeded |= admits;
                return self.consider(cluster);
            }
            Ok(_) => "it is in none yet".into(),
            Err(error) => error.to_string(),
        };
        if self.newest.is_none() {
            self.trouble = format!("waiting to hear of the cluster; {lead}: {why}. {INIT_HINT}");
        }
        Ok(None)
    }

    fn consider(&mut self, cluster: Cluster) -> Result<Option<Cluster>, Error> {
        if self
            .newest
            .as_ref()
            .is_some_and(|newest| cluster.id != newest.id || cluster.recency() < newest.recency())
        {
            return Ok(None);
        }
        if self.own_member(&cluster).is_some() || self.aim != Aim::Belong {
            return Ok(Some(cluster));
        }
        // It was called as a member, so the removal may be meant for this process. The broker finds that out.
        if self.newest.is_none()
            && !self.config.join.is_empty()
            && let Some(offer) =
                self.last_offer()?.filter(|it| (it.id, it.epoch) == (cluster.id, cluster.epoch))
        {
            return Ok(Some(offer));
        }
        if self.config.join.is_empty() {
            return Err(Error::Config(format!(
                "the cluster of --peers has no node at {}. If that node has been removed, or this one is new, give \
                 --join to add it",
                self.config.address()
            )));
        }
        if let Some(Member { address, .. }) =
            cluster.members.iter().find(|member| is_wildcard(&member.address))
        {
            return Err(Error::Config(format!(
                "that cluster knows its node as {address}, where no other could reach it. Only one that was \
                 founded with --advertise, or with a --listen that names the machine, can grow"
            )));
        }
        self.trouble =
            format!("waiting for the control group of cluster {:016x} to admit this node", cluster.id);
        if let Some(remedy) = growth::remedy(&cluster, self.config.address()).filter(|_| !self.is_heeded) {
            self.trouble += &format!(". {remedy}");
        }
        self.newest = Some(cluster);
        Ok(None)
    }

    /// With a mistaken `--advertise`, this node would pass for another that has lost its disk.
    fn refuse_twin(&self, cluster: &Cluster) -> Result<(), Error> {
        let Some(Member { id, address, .. }) = self.own_member(cluster) else { return Ok(()) };
        if self.config.advertise.is_none() {
            return Ok(());
        }
        match self.own.ask(self.own_ip, address, self.config.tls.as_deref()) {
            Ok(greeting) if (greeting.cluster_id, greeting.node) == (cluster.id, *id) => {
                Err(Error::Config(format!(
                    "node {id} is running at {address} already; give this node an --advertise of its own"
                )))
            }
            Ok(_) => Ok(()),
            // Its name may be new, or work only from outside.
            Err(error) => {
                tracing::warn!(%error, "this node can't reach itself at {address}; see that others can");
                Ok(())
            }
        }
    }

    /// Only the outer error ends the search.
    fn ask(&self, peer: &str, question: &Greeting) -> Result<io::Result<Greeting>, Error> {
        let answer = question.ask(self.own_ip, peer, self.config.tls.as_deref());
        if let Ok(greeting) = &answer {
            versions::check(peer, greeting.versions()).map_err(Error::Config)?;
            let (required, newest) =
                (greeting.cluster.as_ref().map_or(0, Cluster::stamp), DISK_FORMAT.newest);
            if required > newest {
                return Err(Error::Outdated { required, newest });
            }
        }
        Ok(answer)
    }
}

/// Says that this node has no cluster. A member of one replies with its description.
fn answer(
    config: &Config,
    mut line: Line,
    own: &Greeting,
    offered: &Mutex<Option<Greeting>>,
) -> io::Result<()> {
    line.stream.set_nonblocking(false)?;
    line.stream.set_read_timeout(Some(TIMEOUT))?;
    let received = &mut BytesMut::new();
    while received.len() < PREAMBLE_BYTES {
        line.receive(received)?;
    }
    if received.split_to(PREAMBLE_BYTES).first_chunk().map(Caller::from_preamble) != Some(Ok(Caller::Node)) {
        return Ok(());
    }
    let is_member = Greeting::read(&mut line, received)?.cluster_id != 0;
    line.send(&own.to_frame())?;
    if is_member && let offer @ Greeting { cluster: Some(_), .. } = Greeting::read(&mut line, received)? {
        let has_address = |offer: &Greeting| {
            offer.cluster.iter().flat_map(|it| &it.members).any(|member| member.address == own.address)
        };
        // A member gives its number.
        if let (Some(log), Some(cluster), 0) = (&config.audit_log, &offer.cluster, offer.node) {
            log.record_init(&line, cluster);
        }
        let mut offered = offered.lock();
        if has_address(&offer) || !offered.as_ref().is_some_and(has_address) {
            *offered = Some(offer);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_connections_do_not_keep_a_node_from_hearing_its_own_call() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap();
        let _idle = [(); 3].map(|()| TcpStream::connect(address).unwrap());
        let config = Config { listen: address.to_string(), ..Config::default() };
        assert!(address_leads_here(&config, &listener, &AtomicBool::new(false)).unwrap());
    }

    #[test]
    fn a_call_that_a_flood_has_crowded_out_is_repeated_and_one_that_fails_in_peace_is_not() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let (address, mut tries) = (listener.local_addr().unwrap(), 0);
        let call = |callers: &Callers| {
            callers.call_until_uncrowded(&AtomicBool::new(false), || {
                tries += 1;
                if tries == 1 {
                    let _idle = [(); MAX_ANSWERING].map(|()| TcpStream::connect(address).unwrap());
                    let started = Instant::now();
                    while callers.count.load(Ordering::Relaxed) < MAX_ANSWERING
                        && started.elapsed().as_secs() < 60
                    {
                        std::thread::sleep(PAUSE);
                    }
                }
                Err::<(), _>(io::ErrorKind::TimedOut.into())
            })
        };
        while_answering(&Config::default(), &Greeting::default(), &listener, call).unwrap().unwrap_err();
        assert_eq!(tries, 2);
    }

    #[test]
    fn more_idle_connections_than_a_node_answers_at_once_do_not_hold_up_a_call() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap();
        let config = Config { listen: address.to_string(), ..Config::default() };
        let call = |callers: &Callers| {
            let idle = [(); 3 * MAX_ANSWERING].map(|()| TcpStream::connect(address).unwrap());
            // They never finish a greeting, and never time out, so they are all taken only if the oldest make way.
            let mut trickle =
                [&Caller::Node.preamble()[..], &2_000u32.to_be_bytes(), &[0; 1_999]].concat().into_iter();
            while callers.count.load(Ordering::Relaxed) < idle.len() {
                let byte = trickle.next().expect("the first callers hold up the others");
                idle.iter().for_each(|mut stream| _ = io::Write::write(&mut stream, &[byte]));
                std::thread::sleep(PAUSE);
            }
            Greeting::default().ask(address.ip(), config.address(), None)
        };
        while_answering(&config, &Greeting::default(), &listener, call).unwrap().unwrap();
    }
}
