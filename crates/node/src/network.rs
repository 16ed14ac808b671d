//! The node's sockets as the control step sees them: accepting, dialling, greeting and closing.
//!
//! The control step reads a connection until it has proved who it is, and then gives it to a worker's [`Poller`].
//! Between control steps, workers share the [`Network`] and change only their own connections.

mod admission;
mod assignment;
mod broker;
mod buffered;
mod connection;
mod frames;
mod intake;
mod nodes;
mod output;
mod packing;
mod poller;
mod relaying;
mod spacing;
mod traffic;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Buf;
use mio::event::Event;
use mio::net::TcpListener;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use runnel_auth::Verifier;
use runnel_cluster::peer::Lane;
use runnel_engine::Node;
use runnel_model::ids::ConnectionId;
use runnel_proto::frame::{self, Caller, PREAMBLE_BYTES};
use runnel_proto::{Code, Error, NodeId};
use runnel_tls::Credentials;

use crate::limits::{KEY_BITS, Room};
use crate::link::{Line, Link};
use crate::lobby::Lobby;
use crate::relay::Relays;
use crate::time_slice::TimeSlice;
use crate::uptime::StepClock;
use crate::versions::Complaints;
use crate::{Config, Limits};
pub use broker::{Broker, Lent};
use connection::{Connection, Connections, Party, Totals, key_of};
use intake::Intake;
use nodes::Peer;
pub use output::ClientOutput;
use poller::LISTENER;
pub use poller::{Poller, WAKER, poll};

const READ_BYTES: usize = 128 << 10;
/// A turn reads once from so many strangers, and from as many other connections that have yet to prove who they are. Each
/// may ask for a signature to be checked.
const TURN_STRANGERS: usize = 128;
/// How much of such a connection that read takes, unless it is a node's greeting. All workers wait meanwhile.
const STRANGER_READ_BYTES: usize = 2 << 10;
/// Nodes send heartbeats at least once a second, and greet at once.
const SILENCE: Duration = Duration::from_secs(3);

/// A dial's result, which comes from a thread of its own since names may take long to resolve.
pub type Dialled = (NodeId, Lane, io::Result<Line>);

pub struct Network {
    /// Of the first worker's poll, since that worker's thread runs the control step.
    registry: Registry,
    /// With TLS it is the TLS acceptor's.
    listener: Option<TcpListener>,
    /// It has been left with connections to accept.
    is_knocked_at: bool,
    tls: Option<Arc<Credentials>>,
    audit_log: Option<Arc<crate::AuditLog>>,
    gateway: crate::gateway_key::Fingerprint,
    limits: Limits,
    room: Room,
    sockets: Arc<crate::Sockets>,
    lobby: Lobby<usize>,
    /// How many clients have been welcomed.
    welcomed: usize,
    totals: Totals,
    traffic: traffic::Traffic,
    packs: bool,
    always_packs: bool,
    packing_rest: packing::Rest,
    packing_reviewed_at: Instant,
    /// A busy client and the node each write to the other only once in this time.
    write_slot: Duration,
    /// For tests, it is drawn anew at each review.
    shuffles_slots: bool,
    intake: Arc<Intake>,
    /// What the broker was last told.
    was_short_of_buffers: bool,
    own_ip: IpAddr,
    node: NodeId,
    runs_alone: bool,
    /// It has been told which cluster it belongs to, so no number of strangers makes it doubt that.
    knows_cluster: bool,
    /// The [`Node::link_epoch`] under which the present links to other nodes were made.
    link_epoch: Option<u64>,
    connections: Connections,
    /// Connections that have yet to prove who they are, and may have bytes to read. The others have shown a node's
    /// certificate, or were dialled.
    strangers_to_read: VecDeque<usize>,
    others_to_read: VecDeque<usize>,
    /// Connections that have proved who they are, and have no worker yet.
    unassigned: Vec<usize>,
    /// Clients whose output the control step leaves for their workers to write.
    left_staged: Vec<usize>,
    /// Clients whose frames have waited for room, and which their workers may read again.
    left_admitted: Vec<usize>,
    /// Gets the result of each dial, on another thread.
    report_dial: Arc<dyn Fn(Dialled) + Send + Sync>,
    peers: BTreeMap<(NodeId, Lane), Peer>,
    clients_so_far: u64,
    refusals: Complaints,
    complaints: Complaints,
    relays: Relays,
    scratch: Vec<u8>,
    pub clock: StepClock,
    /// Other threads judge access tokens with this, so it is told the broker's time.
    token_keys: Option<Arc<Verifier>>,
    /// When the broker was last told the time.
    now: Instant,
    swept_at: Instant,
}

impl Network {
    pub fn new(
        registry: Registry,
        listener: std::net::TcpListener,
        node: NodeId,
        config: &Config,
        clock: StepClock,
        report_dial: impl Fn(Dialled) + Send + Sync + 'static,
    ) -> io::Result<Network> {
        let gateway = config.gateway_key.fingerprint();
        config.audit_log.iter().for_each(|log| log.note_gateway(node, &gateway));
        let own_ip = listener.local_addr()?.ip();
        let mut listener = config.tls.is_none().then(|| TcpListener::from_std(listener));
        listener
            .iter_mut()
            .try_for_each(|listener| registry.register(listener, LISTENER, Interest::READABLE))?;
        Ok(Network {
            registry,
            listener,
            is_knocked_at: false,
            tls: config.tls.clone(),
            audit_log: config.audit_log.clone(),
            gateway,
            limits: config.limits,
            room: config.limits.room(config.tls.is_some(), 0),
            sockets: config.vitals.sockets(),
            lobby: Lobby::new(),
            welcomed: 0,
            totals: Totals::default(),
            traffic: Default::default(),
            packs: !config.no_packing,
            always_packs: config.always_packs,
            packing_rest: Default::default(),
            packing_reviewed_at: clock.now(),
            write_slot: Duration::ZERO,
            shuffles_slots: config.shuffles_workers,
            intake: Intake::new(&config.limits),
            was_short_of_buffers: false,
            own_ip,
            node,
            runs_alone: config.runs_alone(),
            knows_cluster: config.cluster_id.is_some(),
            link_epoch: None,
            connections: Connections::default(),
            strangers_to_read: VecDeque::new(),
            others_to_read: VecDeque::new(),
            unassigned: Vec::new(),
            left_staged: Vec::new(),
            left_admitted: Vec::new(),
            report_dial: Arc::new(report_dial),
            peers: BTreeMap::new(),
            clients_so_far: 0,
            refusals: Complaints::default(),
            complaints: Complaints::default(),
            relays: Relays::new(own_ip, config.tls.clone(), config.vitals.sockets()),
            scratch: vec![0; READ_BYTES],
            clock,
            token_keys: config.token_keys.clone(),
            now: Instant::now(),
            swept_at: Instant::now(),
        })
    }

    /// Reads both clocks, for the broker too.
    pub fn tell_time(&mut self, broker: &mut Node) -> Instant {
        self.now = self.clock.tell(broker);
        if let Some(keys) = &self.token_keys {
            keys.set_time(broker.time_for_tokens(), self.now);
        }
        self.now
    }

    /// Whether some socket has been left with bytes that only the control step reads, or admits.
    pub fn has_input(&self) -> bool {
        !self.others_to_read.is_empty()
            || !self.strangers_to_read.is_empty()
            || self.is_knocked_at
            || self.intake.may_admit()
    }

    /// Whether connections together hold so much that the control step must act.
    pub fn is_over_limit(&self) -> bool {
        self.has_too_much_unreserved()
            || self.totals.buffered.get() > self.limits.buffered_bytes
            || self.is_short_of_buffers() && !self.was_short_of_buffers
    }

    fn handle_event(&mut self, event: &Event, broker: &mut Node) {
        if event.token() == LISTENER {
            self.is_knocked_at = true;
            return;
        }
        let key = event.token().0;
        if self.connections.get_mut(key).is_some_and(|connection| connection.note_event(event)) {
            self.flush(key, broker);
        }
        self.queue(key);
    }

    fn add(&mut self, link: Link, party: Party, dialled: Option<NodeId>) -> io::Result<usize> {
        let (key, socket) = (self.connections.next_key(), link.outlet.stream.as_raw_fd());
        self.registry.register(
            &mut SourceFd(&socket),
            Token(key),
            Interest::READABLE | Interest::WRITABLE,
        )?;
        self.connections.insert(Connection::new(link, party, dialled, self.now));
        self.queue(key);
        Ok(key)
    }

    fn queue(&mut self, key: usize) {
        let is_due = |it: &&mut Connection| it.readable && !it.queued && !it.is_established();
        let Some(connection) = self.connections.get_mut(key).filter(is_due) else { return };
        match connection.is_stranger() {
            true => self.strangers_to_read.push_back(key),
            false => self.others_to_read.push_back(key),
        }
        connection.queued = true;
    }

    /// Accepts connections, and reads those that have yet to prove who they are.
    pub fn read(&mut self, broker: &mut Node) {
        let time_slice = TimeSlice::begin();
        for _ in 0..self.others_to_read.len().max(self.strangers_to_read.len()).min(TURN_STRANGERS) {
            for key in
                [self.others_to_read.pop_front(), self.strangers_to_read.pop_front()].into_iter().flatten()
            {
                self.read_from(key, broker);
            }
            if time_slice.is_over() {
                break;
            }
        }
        self.admit_waiting();
        self.shed_half_sent(broker);
        broker.check_probes(|id, span| {
            let connection = self.connections.get_mut(key_of(id));
            connection.is_none_or(|connection| connection.link.outlet.is_acknowledged(span))
        });
        if self.is_knocked_at {
            self.accept(broker);
        }
        self.close_outdated_links(broker);
    }

    fn read_from(&mut self, key: usize, broker: &mut Node) {
        let Some(connection) = self.connections.get_mut(key).filter(|it| !it.is_established()) else {
            return;
        };
        connection.queued = false;
        let is_greeting = connection.party == Party::Greeting && !connection.is_stranger();
        let most = if is_greeting { READ_BYTES } else { STRANGER_READ_BYTES };
        if connection.read(&mut self.scratch[..most]).is_err() {
            return self.close(key, broker);
        }
        let unparsed = connection.link.received.len();
        self.now = self.clock.keep_up(broker);
        if let Err(error) = self.parse(key, broker) {
            self.reject(key, error, broker);
        }
        if let Some(connection) = self.connections.get_mut(key) {
            connection.count_half_sent(unparsed, self.now, &self.totals);
        }
        self.queue(key);
    }

    fn parse(&mut self, key: usize, broker: &mut Node) -> Result<(), Error> {
        while let Some(connection) = self.connections.get_mut(key).filter(|it| !it.is_established()) {
            let received = &mut connection.link.received;
            match connection.party {
                Party::Unknown => {
                    let Some(preamble) = received.first_chunk::<PREAMBLE_BYTES>() else { break };
                    let caller = Caller::from_preamble(preamble);
                    received.advance(PREAMBLE_BYTES);
                    connection.party = Party::Greeting;
                    if caller == Ok(Caller::Node) && self.tls.is_some() && !connection.link.is_node {
                        self.refuse_as_node(key, broker);
                        continue;
                    }
                    // A stranger is taken for a client, so that it can be told what is wrong.
                    if caller != Ok(Caller::Node) {
                        self.clients_so_far += 1;
                        let id = ConnectionId(self.clients_so_far << KEY_BITS | key as u64);
                        connection.party = Party::Client(id);
                        broker.handle_connected(id);
                        if let Some(log) = &self.audit_log {
                            broker.audit(id, log.trail(&connection.link));
                        }
                        if connection.link.is_node {
                            broker.handle_node_certificate(id);
                        }
                    }
                    caller?;
                }
                Party::Leaving => {
                    *received = Default::default();
                    break;
                }
                Party::Client(id) => {
                    if !self.parse_hello(key, id, broker)? {
                        break;
                    }
                }
                Party::Greeting | Party::Node(_) => {
                    let Some(frame) = frame::split(received)? else {
                        connection.link.release_buffer();
                        break;
                    };
                    self.greeted(key, frame, broker)?
                }
            }
        }
        Ok(())
    }

    fn reject(&mut self, key: usize, error: Error, broker: &mut Node) {
        tracing::debug!(%error, "closing a connection");
        if error.code() == Code::WrongVersion && self.complaints.is_due(&error.message, self.now) {
            tracing::warn!(from = self.remote(key), "{}", error.message);
        }
        match self.connections.get_mut(key) {
            Some(Connection { party: Party::Client(id), link, .. }) => {
                link.received = Default::default();
                broker.dismiss(*id, error);
            }
            _ => self.close(key, broker),
        }
    }

    /// The other end's host, for people to read.
    fn remote(&self, key: usize) -> String {
        let address = self.connections.lock(key).map(|connection| connection.link.outlet.stream.peer_addr());
        address.and_then(Result::ok).map_or("?".into(), |address| address.ip().to_string())
    }

    /// Writes what the control step, or the only worker, has for clients.
    pub fn write_to_clients(&mut self, broker: &mut Node) {
        while let Some((id, bytes, is_last)) = broker.poll_client() {
            let key = key_of(id);
            let Some(connection) = self.connections.get_mut(key).filter(|it| it.party == Party::Client(id))
            else {
                continue;
            };
            if is_last {
                connection.leave(&bytes, self.now, &self.totals);
                broker.handle_disconnected(id);
            } else if connection.is_welcomed && broker.worker_count() > 1 {
                // All workers would wait for this write.
                connection.staged.extend_from_slice(&bytes);
                self.left_staged.push(key);
            } else {
                self.send(key, bytes, broker);
            }
        }
        self.shed_buffered(broker);
    }

    /// Writes what was waiting for the clients' interval. Call it before the node stops.
    pub fn write_staged(&mut self, broker: &mut Node) {
        for key in self.connections.keys_where(|connection| !connection.staged.is_empty()) {
            self.flush(key, broker);
        }
    }

    fn send(&mut self, key: usize, bytes: Vec<u8>, broker: &mut Node) {
        match &mut self.connections.at(key).staged {
            staged if staged.is_empty() => *staged = bytes,
            staged => staged.extend_from_slice(&bytes),
        }
        self.flush(key, broker);
    }

    fn flush(&mut self, key: usize, broker: &mut Node) {
        if let Err(ending) = self.connections.at(key).flush(broker, &self.totals) {
            self.end(key, ending, broker);
        }
    }

    fn remove(&mut self, key: usize) -> Option<Connection> {
        let mut connection = self.connections.remove(key)?;
        self.traffic.count(&mut connection);
        self.totals.half_sent.set(&mut connection.half_sent, 0);
        self.totals.buffered.set(&mut connection.buffered, 0);
        self.unassigned.retain(|&other| other != key);
        Some(connection)
    }

    fn close(&mut self, key: usize, broker: &mut Node) {
        let Some(connection) = self.remove(key) else { return };
        connection.ticket.and_then(|ticket| self.lobby.leave(ticket));
        self.welcomed -= usize::from(connection.is_welcomed);
        if connection.is_welcomed {
            connection.link.limit_last_words();
        }
        connection.dialled.into_iter().for_each(|node| self.dial_ended(node, connection.lane));
        match connection.party {
            Party::Client(id) => broker.handle_hung_up(id),
            Party::Node(node) => {
                let peer = self.peers.entry((node, connection.lane)).or_default();
                peer.links.retain(|link| link.key != key);
                if peer.links.is_empty() && connection.lane == Lane::Main {
                    broker.handle_peer_lost(node);
                }
            }
            _ => {}
        }
    }

    /// Closes what has been silent too long. The broker sees to clients.
    pub fn sweep(&mut self, broker: &mut Node) {
        self.hurry(broker);
        self.review_traffic(broker);
        self.review_packing(broker);
        self.review_spacing(broker);
        self.tell_held_back(broker);
        self.close_stalled(broker);
        self.recount_buffered(broker);
        let is_silent = |connection: &Connection| {
            !matches!(connection.party, Party::Client(_) | Party::Unknown)
                && self.now >= connection.heard_at + SILENCE
        };
        let silent = self.connections.keys_where(is_silent);
        silent.into_iter().for_each(|key| self.close(key, broker));
        let is_needed = |node, peer: &Peer| {
            peer.dialling || !peer.links.is_empty() || !broker.cluster().has_removed(node)
        };
        self.peers.retain(|&(node, _), peer| is_needed(node, peer));
        self.accept(broker);
    }
}
