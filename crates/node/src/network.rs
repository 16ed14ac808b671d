//! The engine's sockets: accepting, dialling, framing, and passing frames to and from the broker.
//!
//! A turn reads from every other node, but only so much from clients and strangers, who take turns.
//! So a flood of calls makes its senders wait in their own sockets, and never starves replication or heartbeats.

mod admission;
mod buffered;
mod frames;
mod nodes;
mod relaying;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bytes::Buf;
use mio::event::Event;
use mio::net::TcpListener;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use runnel_auth::Verifier;
use runnel_cluster::peer::Lane;
use runnel_engine::Node;
use runnel_model::ids::ConnectionId;
use runnel_model::time;
use runnel_proto::frame::{self, Caller, PREAMBLE_BYTES};
use runnel_proto::{Code, Error, NodeId, wire};
use runnel_tls::Credentials;
use slab::Slab;

use crate::limits::{KEY_BITS, Room, Share};
use crate::link::{Line, Link};
use crate::lobby::{Lobby, Ticket};
use crate::overload::Overload;
use crate::relay::Relays;
use crate::scribes::Scribes;
use crate::uptime::MonotonicClock;
use crate::versions::Complaints;
use crate::{Config, Limits};
use frames::{Postponed, Rest};

pub const LISTENER: Token = Token(usize::MAX - 1);

const READ_BYTES: usize = 128 << 10;
/// A turn reads once from so many strangers, and so much. Each may ask for a signature to be checked.
const TURN_STRANGERS: usize = 128;
const STRANGER_READ_BYTES: usize = 2 << 10;
/// How much a turn reads from all clients together, and from each other node.
const TURN_BYTES: (usize, usize) = (512 << 10, 4 << 20);
/// A client is not read from while it leaves this much unread. Deliveries stop long before.
const CLIENT_BACKLOG_BYTES: usize = 32 << 20;
/// A connection that leaves this much unread is closed.
const MAX_BACKLOG_BYTES: usize = 128 << 20;
/// Less than this may be left to another thread to write.
const SMALL_WRITE_BYTES: usize = 64 << 10;
/// Nodes send heartbeats at least once a second, and greet at once.
const SILENCE: Duration = Duration::from_secs(3);
/// How often a client hears that its frame is still arriving. A client suspects a node that is silent for 1 s.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq)]
enum Party {
    /// Its preamble has not come.
    Unknown,
    /// Its id is a count, and then its key.
    Client(ConnectionId),
    /// A node that has not greeted yet.
    Greeting,
    Node(NodeId),
    /// It has been told why, and goes when it has closed its end or had its time.
    Leaving,
}

struct Connection {
    link: Link,
    /// What the socket had not taken when the engine last looked.
    unsent: usize,
    /// The memory that a client's unsent answers took then.
    buffered: usize,
    party: Party,
    /// The node that this end dialled, if it did.
    dialled: Option<NodeId>,
    /// What a connection between nodes is for. The end that dials decides.
    lane: Lane,
    heard_at: Instant,
    /// Until it has proved who it is.
    ticket: Option<Ticket>,
    is_welcomed: bool,
    /// Once its access token has been verified.
    share: Option<Share>,
    /// What has come of its next frame, and since when.
    half_sent: usize,
    half_sent_at: Instant,
    /// When the client was last told that an unfinished frame of its own is still arriving.
    progress_told_at: Instant,
    /// Of a frame that has been postponed.
    rest: Option<Box<Rest>>,
    /// The socket may have bytes, and whether it is in the queue of those.
    readable: bool,
    queued: bool,
}

impl Connection {
    fn is_stranger(&self) -> bool {
        self.ticket.is_some() && !self.link.is_node
    }
}

/// The connections of one lane to one node.
#[derive(Default)]
struct Peer {
    /// If both ends dial at once there are two. The first is written to.
    links: Vec<usize>,
    /// This end is dialling, or has a link that it dialled.
    dialling: bool,
    failed_at: Option<Instant>,
    /// The id of the other cluster that it has said it is in.
    foreign: Option<u64>,
}

/// A dial's result, which comes from a thread of its own since names may take long to resolve.
pub type Dialled = (NodeId, Lane, io::Result<Line>);

pub struct Network {
    registry: Registry,
    /// With TLS it is the TLS acceptor's.
    listener: Option<TcpListener>,
    /// It has been left with connections to accept.
    is_knocked_at: bool,
    tls: Option<Arc<Credentials>>,
    limits: Limits,
    room: Room,
    sockets: Arc<crate::Sockets>,
    lobby: Lobby<usize>,
    /// The sums over all connections.
    welcomed: usize,
    half_sent: usize,
    buffered: usize,
    own_ip: IpAddr,
    node: NodeId,
    /// It has been started with `--join`.
    never_founds: bool,
    runs_alone: bool,
    /// It has been told which cluster it belongs to, so no number of strangers makes it doubt that.
    knows_cluster: bool,
    /// The [`Node::link_epoch`] under which the present links to other nodes were made.
    link_epoch: Option<u64>,
    connections: Slab<Connection>,
    /// Connections that may have bytes to read: those yet to prove who they are, clients, and nodes.
    strangers_to_read: VecDeque<usize>,
    clients_to_read: VecDeque<(usize, Instant)>,
    others_to_read: Vec<usize>,
    postponed: Postponed,
    /// The bytes of clients' frames that this part of the turn has passed to the broker.
    parsed: usize,
    peers: BTreeMap<(NodeId, Lane), Peer>,
    clients_so_far: u64,
    refusals: Complaints,
    complaints: Complaints,
    overload: Overload,
    relays: Relays,
    scribes: Scribes,
    scratch: Vec<u8>,
    clock: MonotonicClock,
    /// Other threads judge access tokens with this, so it is told the broker's time.
    token_keys: Option<Arc<Verifier>>,
    /// When the broker was last told the time.
    now: Instant,
    /// When the wall clock will show a later millisecond than the broker was told.
    wall_moves_at: Instant,
}

impl Network {
    pub fn new(
        registry: Registry,
        listener: std::net::TcpListener,
        node: NodeId,
        config: &Config,
        clock: MonotonicClock,
    ) -> io::Result<Network> {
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
            limits: config.limits,
            room: config.limits.room(config.tls.is_some(), 0),
            sockets: config.vitals.sockets(),
            lobby: Lobby::new(),
            welcomed: 0,
            half_sent: 0,
            buffered: 0,
            own_ip,
            node,
            never_founds: !config.join.is_empty(),
            runs_alone: config.runs_alone(),
            knows_cluster: config.cluster_id.is_some(),
            link_epoch: None,
            connections: Slab::new(),
            strangers_to_read: VecDeque::new(),
            clients_to_read: VecDeque::new(),
            others_to_read: Vec::new(),
            postponed: Postponed::default(),
            parsed: 0,
            peers: BTreeMap::new(),
            clients_so_far: 0,
            refusals: Complaints::default(),
            complaints: Complaints::default(),
            overload: Overload::default(),
            relays: Relays::new(own_ip, config.tls.clone(), config.vitals.sockets()),
            scribes: Scribes::start()?,
            scratch: vec![0; READ_BYTES],
            clock,
            token_keys: config.token_keys.clone(),
            now: Instant::now(),
            wall_moves_at: Instant::now(),
        })
    }

    /// Reads both clocks, for the broker too.
    pub fn tell_time(&mut self, broker: &mut Node) -> Instant {
        self.now = Instant::now();
        let wall = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        self.wall_moves_at =
            self.now + Duration::from_nanos((1_000_000 - wall.subsec_nanos() % 1_000_000).into());
        broker.set_time(time::Instant::ZERO + self.clock.read(self.now), wall.as_millis() as u64);
        if let Some(keys) = &self.token_keys {
            keys.set_time(broker.time_for_tokens(), self.now);
        }
        self.now
    }

    /// The present on the broker's monotonic clock.
    pub fn elapsed(&self) -> Duration {
        self.clock.elapsed()
    }

    /// Whether some socket has been left with bytes in it.
    pub fn has_input(&self) -> bool {
        !self.clients_to_read.is_empty()
            || !self.others_to_read.is_empty()
            || !self.strangers_to_read.is_empty()
            || self.is_knocked_at
    }

    pub fn handle_event(&mut self, event: &Event, broker: &mut Node) {
        if event.token() == LISTENER {
            self.is_knocked_at = true;
            return;
        }
        let key = event.token().0;
        let Some(connection) = self.connections.get_mut(key) else { return };
        connection.link.hung_up |= event.is_read_closed() || event.is_error();
        connection.readable |= event.is_readable() || connection.link.hung_up;
        if event.is_writable() && connection.link.outlet.has_room() {
            self.flush(key, broker);
        }
        self.queue(key);
    }

    fn add(&mut self, link: Link, party: Party, dialled: Option<NodeId>) -> io::Result<usize> {
        let entry = self.connections.vacant_entry();
        let (key, socket) = (entry.key(), link.outlet.stream.as_raw_fd());
        self.registry.register(
            &mut SourceFd(&socket),
            Token(key),
            Interest::READABLE | Interest::WRITABLE,
        )?;
        // Bytes may have come with the end of a handshake.
        let readable = !link.received.is_empty();
        entry.insert(Connection {
            link,
            unsent: 0,
            buffered: 0,
            party,
            dialled,
            lane: Lane::Main,
            heard_at: self.now,
            ticket: None,
            is_welcomed: false,
            share: None,
            half_sent: 0,
            half_sent_at: self.now,
            progress_told_at: self.now,
            rest: None,
            readable,
            queued: false,
        });
        self.queue(key);
        Ok(key)
    }

    fn queue(&mut self, key: usize) {
        let Some(connection) =
            self.connections.get_mut(key).filter(|connection| connection.readable && !connection.queued)
        else {
            return;
        };
        match connection.party {
            Party::Client(_) if connection.unsent > CLIENT_BACKLOG_BYTES || connection.rest.is_some() => {
                return;
            }
            _ if connection.is_stranger() => self.strangers_to_read.push_back(key),
            Party::Client(_) | Party::Leaving => self.clients_to_read.push_back((key, self.now)),
            _ => self.others_to_read.push(key),
        }
        connection.queued = true;
    }

    /// Passes to the broker what has arrived.
    pub fn read(&mut self, broker: &mut Node) {
        self.close_outdated_links(broker);
        for key in std::mem::take(&mut self.others_to_read) {
            self.read_from(key, TURN_BYTES.1, broker);
        }
        for _ in 0..TURN_STRANGERS {
            let Some(key) = self.strangers_to_read.pop_front() else { break };
            self.read_from(key, 1, broker);
        }
        let mut total = 0;
        self.parsed = 0;
        while let Some((key, since)) =
            self.clients_to_read.pop_front_if(|_| total.max(self.parsed) < TURN_BYTES.0)
        {
            broker.handle_behind(self.overload.after_wait(since, self.now));
            total += self.read_from(key, READ_BYTES, broker).max(1);
        }
        self.take_postponed(broker);
        broker.check_probes(|id, span| {
            let connection = self.connections.get((id.0 & ((1 << KEY_BITS) - 1)) as usize);
            connection.is_none_or(|connection| connection.link.outlet.is_acknowledged(span))
        });
        if self.is_knocked_at {
            self.accept(broker);
        }
        self.close_outdated_links(broker);
    }

    fn read_from(&mut self, key: usize, budget: usize, broker: &mut Node) -> usize {
        let mut total = 0;
        while let Some(connection) = self.connections.get_mut(key) {
            connection.queued = false;
            if !connection.readable || total >= budget || connection.rest.is_some() {
                self.queue(key);
                break;
            }
            let most = if connection.is_stranger() { STRANGER_READ_BYTES } else { READ_BYTES };
            let Ok((count, more)) = connection.link.read(&mut self.scratch[..most]) else {
                self.close(key, broker);
                break;
            };
            (connection.readable, total) = (more, total + count);
            if matches!(connection.party, Party::Node(_)) {
                connection.heard_at = self.now;
            }
            let unparsed = connection.link.received.len();
            // These bytes may have been sent since the turn began. By its time, a peer's clock would seem to be ahead,
            // and a client's message or suspension would be dated before it was sent.
            if Instant::now() >= self.wall_moves_at {
                self.tell_time(broker);
            }
            if let Err(error) = self.parse(key, broker) {
                self.reject(key, error, broker);
            }
            self.count_half_sent(key, unparsed, broker);
            if count > 0 {
                self.tell_progress(key, broker);
            }
        }
        total
    }

    /// Answers the bytes of a frame that is slow to arrive as if they were a ping. The client's own ping waits behind
    /// that frame, and it cannot see how much has left its buffers, so it would take the node for dead.
    fn tell_progress(&mut self, key: usize, broker: &mut Node) {
        if let Some(connection) = self.connections.get_mut(key)
            && let Party::Client(id) = connection.party
            && connection.is_welcomed
            && connection.half_sent > 0
            && self.now >= connection.half_sent_at.max(connection.progress_told_at) + PROGRESS_INTERVAL
        {
            connection.progress_told_at = self.now;
            broker
                .handle_request(id, wire::Request { kind: Some(wire::request::Kind::Ping(wire::Empty {})) });
        }
    }

    fn parse(&mut self, key: usize, broker: &mut Node) -> Result<(), Error> {
        while let Some(connection) = self.connections.get_mut(key) {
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
                Party::Client(id) if !connection.is_welcomed => {
                    if !self.parse_hello(key, id, broker)? {
                        break;
                    }
                }
                Party::Client(_) if connection.rest.is_some() => break,
                Party::Client(id) => {
                    let Some(frame) = frame::split_within(received, self.limits.frame_bytes)? else {
                        connection.link.release_buffer();
                        break;
                    };
                    self.take_frame(key, id, frame, broker)?
                }
                party => match (frame::split(received)?, party) {
                    (None, _) => {
                        connection.link.release_buffer();
                        break;
                    }
                    (Some(frame), Party::Node(node)) => frame::items(frame)
                        .try_for_each(|item| item.map(|item| broker.handle_peer(node, item)))?,
                    (Some(frame), _) => self.greeted(key, frame, broker)?,
                },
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
        let address = self.connections.get(key).map(|connection| connection.link.outlet.stream.peer_addr());
        address.and_then(Result::ok).map_or("?".into(), |address| address.ip().to_string())
    }

    pub fn write_to_clients(&mut self, broker: &mut Node, has_spare_cores: bool) {
        let mut outlets = Vec::new();
        while let Some((id, bytes, is_last)) = broker.poll_client() {
            let key = (id.0 & ((1 << KEY_BITS) - 1)) as usize;
            let connection = &mut self.connections[key];
            connection.unsent = connection.link.outlet.push(bytes);
            // Nobody reports back on these, so the broker goes on counting them. They are too few to matter.
            if connection.unsent < SMALL_WRITE_BYTES && !is_last {
                broker.handle_backlog(id, connection.unsent);
                outlets.push(connection.link.outlet.clone());
                self.count_buffered(key, broker);
                continue;
            }
            self.flush(key, broker);
            if let Some(connection) = self.connections.get_mut(key).filter(|_| is_last) {
                (connection.party, connection.heard_at, connection.rest) = (Party::Leaving, self.now, None);
                connection.link.outlet.finish();
                broker.handle_disconnected(id);
            }
        }
        self.scribes.flush(outlets, has_spare_cores);
        self.shed_buffered(broker);
    }

    fn send(&mut self, key: usize, bytes: Vec<u8>, broker: &mut Node) {
        self.connections[key].link.outlet.push(bytes);
        self.flush(key, broker);
    }

    fn flush(&mut self, key: usize, broker: &mut Node) {
        let connection = &mut self.connections[key];
        let Ok(unsent @ ..MAX_BACKLOG_BYTES) = connection.link.outlet.flush() else {
            return self.close(key, broker);
        };
        connection.unsent = unsent;
        if let Party::Client(id) = connection.party {
            broker.handle_backlog(id, unsent);
            self.count_buffered(key, broker);
        }
    }

    fn close(&mut self, key: usize, broker: &mut Node) {
        let Some(connection) = self.connections.try_remove(key) else { return };
        connection.ticket.and_then(|ticket| self.lobby.leave(ticket));
        self.welcomed -= usize::from(connection.is_welcomed);
        self.half_sent -= connection.half_sent;
        self.buffered -= connection.buffered;
        if connection.is_welcomed {
            connection.link.limit_last_words();
        }
        connection.dialled.into_iter().for_each(|node| self.dial_ended(node, connection.lane));
        match connection.party {
            Party::Client(id) => broker.handle_hung_up(id),
            Party::Node(node) => {
                let peer = self.peers.entry((node, connection.lane)).or_default();
                peer.links.retain(|&link| link != key);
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
        self.tell_postponed(broker);
        let is_silent = |connection: &Connection| {
            !matches!(connection.party, Party::Client(_) | Party::Unknown)
                && self.now >= connection.heard_at + SILENCE
        };
        let silent: Vec<usize> = self
            .connections
            .iter()
            .filter(|(_, connection)| is_silent(connection))
            .map(|(key, _)| key)
            .collect();
        silent.into_iter().for_each(|key| self.close(key, broker));
        let is_needed = |node, peer: &Peer| {
            peer.dialling || !peer.links.is_empty() || !broker.cluster().has_removed(node)
        };
        self.peers.retain(|&(node, _), peer| is_needed(node, peer));
        self.accept(broker);
    }
}
