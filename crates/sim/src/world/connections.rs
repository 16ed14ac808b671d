//! Clients' connections. Like TCP's they keep their order, and they can stall, break, or lead to a
//! machine that has lost its power and says nothing.
//!
//! A relayed connection keeps its id, and leads on to the next node. It moves only while each of its relays runs and
//! the links between them are not cut.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use runnel_client::protocol;
use runnel_model::config::PROBE_TIMEOUT;
use runnel_model::ids::ConnectionId;
use runnel_proto::frame::Caller;
use runnel_proto::{NodeId, wire};
use runnel_shard::Relay;

use super::ClientId;
use super::nodes::{Input, ProcessId, items};
use super::output::ClientFrames;
use super::packing::ClientPacking;
use super::{Event, World};
use crate::agenda::millis;
use crate::setup::Setup;

/// How often a piece that is held up between two nodes tries again.
const RETRANSMISSION: Duration = millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    ToNode,
    ToClient,
}

pub enum Piece {
    Open,
    Bytes(Vec<u8>),
    Close,
}

struct Connection {
    client: ClientId,
    /// What the client calls it.
    name: protocol::ConnectionId,
    /// The node at its far end.
    node: NodeId,
    /// The process that accepted it.
    process: Option<ProcessId>,
    /// The nodes that relay it, beginning with the one that the client has dialled.
    relays: Vec<(NodeId, ProcessId)>,
    /// What is on its way, by direction.
    pieces: [VecDeque<Piece>; 2],
    bytes_to_client: usize,
    packing: ClientPacking,
}

impl Connection {
    /// The node that the client has dialled.
    fn first_node(&self) -> NodeId {
        self.relays.first().map_or(self.node, |&(relay, _)| relay)
    }
}

/// Whether a connection's relays pass bytes on.
enum Passage {
    Open,
    /// A relay is paused, or a link is cut.
    Blocked,
    /// This relay's process has ended.
    Lost(NodeId),
}

#[derive(Default)]
pub struct Connections {
    all: BTreeMap<ConnectionId, Connection>,
    dialled: u64,
    /// How often a node has been asked to relay a connection.
    relays_asked: u64,
    /// The relayed connections whose clients have left a write unacknowledged, each with when its relay next says so.
    unacknowledged: BTreeMap<ConnectionId, Duration>,
    /// Nothing moves this way between these two.
    pub stalled: BTreeSet<(ClientId, NodeId, Direction)>,
    /// No relay can connect a client to these nodes.
    pub unrelayable: BTreeSet<(ClientId, NodeId)>,
    /// The clients that reach no node at its own address.
    pub(super) behind_balancer: BTreeSet<ClientId>,
    /// A node hears this much later that a client's connection has closed, as through a proxy that lingers.
    pub close_delay: Duration,
}

impl Connections {
    /// What the node has written and its socket has not taken, once it has written `more_bytes`.
    pub fn backlog(&self, id: ConnectionId, more_bytes: usize, setup: &Setup) -> usize {
        self.all.get(&id).map_or(0, |connection| {
            (connection.bytes_to_client + more_bytes).saturating_sub(setup.socket_bytes)
        })
    }

    /// Whether the client's machine acknowledges what the node writes, as it does even if its process is frozen.
    pub fn is_acknowledged(&self, id: ConnectionId) -> bool {
        self.all.get(&id).is_none_or(|it| {
            let is_stalled = |direction| self.stalled.contains(&(it.client, it.first_node(), direction));
            !is_stalled(Direction::ToNode) && !is_stalled(Direction::ToClient)
        })
    }

    fn ids_where(&self, wanted: impl Fn(&Connection) -> bool) -> Vec<ConnectionId> {
        self.all.iter().filter(|(_, connection)| wanted(connection)).map(|(id, _)| *id).collect()
    }
}

impl World {
    pub(super) fn dial(
        &mut self,
        client: ClientId,
        name: protocol::ConnectionId,
        address: &str,
    ) -> ConnectionId {
        self.connections.dialled += 1;
        let id = ConnectionId(self.connections.dialled);
        if self.connections.behind_balancer.contains(&client) && address != super::members::ANY_ADDRESS {
            return id;
        }
        // Where there is no machine, nothing ever answers.
        let Some(node) = self.resolve(address) else { return id };
        let (process, relays, pieces) = Default::default();
        let connection = Connection {
            client,
            name,
            node,
            process,
            relays,
            pieces,
            bytes_to_client: 0,
            packing: ClientPacking::new(id),
        };
        self.connections.all.insert(id, connection);
        self.put(id, Direction::ToNode, Piece::Open);
        id
    }

    /// Makes one request as an operator's tool does, on a connection of its own, and ignores the answer.
    pub(super) fn ask_once(&mut self, node: NodeId, kind: wire::request::Kind) {
        self.connections.dialled += 1;
        let id = ConnectionId(self.connections.dialled);
        self.post(node, Input::Connected(id));
        self.post(node, Input::Requests(id, vec![wire::Request { kind: Some(kind) }]));
        self.post(node, Input::Disconnected(id));
    }

    pub(super) fn put(&mut self, id: ConnectionId, direction: Direction, piece: Piece) {
        let Some(connection) = self.connections.all.get_mut(&id) else { return };
        if let (Direction::ToClient, Piece::Bytes(bytes)) = (direction, &piece) {
            connection.bytes_to_client += bytes.len();
        }
        let is_late = matches!((direction, &piece), (Direction::ToNode, Piece::Close));
        connection.pieces[direction as usize].push_back(piece);
        let latency = self.latency() + if is_late { self.connections.close_delay } else { Duration::ZERO };
        self.later(latency, Event::Carry(id, direction));
    }

    /// Gets moving what has waited in a client's connections.
    pub(super) fn unblock(&mut self, client: ClientId) {
        for id in self.connections.ids_where(|connection| connection.client == client) {
            for direction in [Direction::ToNode, Direction::ToClient] {
                for _ in 0..self.connections.all[&id].pieces[direction as usize].len() {
                    let latency = self.latency();
                    self.later(latency, Event::Carry(id, direction));
                }
            }
        }
    }

    /// The oldest piece that is on its way in one direction arrives, if it can.
    pub(super) fn carry(&mut self, id: ConnectionId, direction: Direction) {
        let had_backlog = self.connections.backlog(id, 0, &self.setup) > 0;
        match self.passage(id, direction) {
            Passage::Open => {}
            Passage::Blocked => return self.later(RETRANSMISSION, Event::Carry(id, direction)),
            Passage::Lost(relay) if self.node(relay).has_power => return self.end_relay(id),
            Passage::Lost(_) => return,
        }
        let Some(connection) = self.connections.all.get_mut(&id) else { return };
        let Connection { client, name, node, process, .. } = *connection;
        let is_frozen = direction == Direction::ToClient && self.clients[client.0 as usize].is_frozen();
        if is_frozen || self.connections.stalled.contains(&(client, connection.first_node(), direction)) {
            return;
        }
        let Some(mut piece) = connection.pieces[direction as usize].pop_front() else { return };
        if direction == Direction::ToNode {
            return self.reaches_node(id, node, process, piece);
        }
        if let Piece::Bytes(bytes) = &mut piece {
            connection.bytes_to_client -= bytes.len();
            *bytes = connection.packing.pack(std::mem::take(bytes));
            match connection.relays.len() {
                0 => {}
                1 => self.coverage.reach("packets_relayed"),
                _ => self.coverage.reach("packets_relayed_twice"),
            }
        }
        if had_backlog {
            self.coverage.reach("connections_backed_up");
            self.post(node, Input::Drained(id));
        }
        self.reaches_client(client, name, piece);
    }

    fn passage(&self, id: ConnectionId, direction: Direction) -> Passage {
        let Some(connection) = self.connections.all.get(&id) else { return Passage::Open };
        let onward = connection.relays.iter().skip(1).map(|&(node, _)| node).chain([connection.node]);
        let mut passage = Passage::Open;
        for (&(relay, accepted_by), next) in connection.relays.iter().zip(onward) {
            let Some(process) = self.process(relay).filter(|process| process.id == accepted_by) else {
                return Passage::Lost(relay);
            };
            let link = if direction == Direction::ToNode { (relay, next) } else { (next, relay) };
            if process.is_paused || self.links.cut.contains(&link) {
                passage = Passage::Blocked;
            }
        }
        passage
    }

    /// How often nodes have been asked to relay a connection, whether or not they could.
    pub fn relays_asked(&self) -> u64 {
        self.connections.relays_asked
    }

    /// Does what the driver of `node` does with a connection that its broker wants relayed.
    pub(super) fn relay(&mut self, node: NodeId, id: ConnectionId, relay: Relay) {
        self.connections.relays_asked += 1;
        let Some(client) = self.connections.all.get(&id).map(|connection| connection.client) else { return };
        let is_reachable = |&next: &NodeId| {
            self.process(next).is_some_and(|process| !process.is_paused)
                && !self.connections.unrelayable.contains(&(client, next))
                && [(node, next), (next, node)].iter().all(|link| !self.links.cut.contains(link))
        };
        let next = if is_reachable(&relay.target) {
            Some(relay.target)
        } else {
            self.chance.pick_any(&Vec::from_iter(relay.second_relays.into_iter().filter(is_reachable)))
        };
        let process = next.and_then(|next| self.process(next)).map(|process| process.id);
        let Some(connection) = self.connections.all.get_mut(&id) else { return };
        let (Some(next), Some(accepted_by)) = (next, connection.process) else {
            return self.put(id, Direction::ToClient, Piece::Close);
        };
        connection.relays.push((node, accepted_by));
        (connection.node, connection.process) = (next, process);
        let hello = wire::Request { kind: Some(wire::request::Kind::Hello(relay.hello)) };
        self.post(next, Input::Connected(id));
        self.post(next, Input::Requests(id, [hello].into_iter().chain(relay.early).collect()));
    }

    /// A relay's sockets are gone. What it held is lost, and both ends are told.
    fn end_relay(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.all.get_mut(&id) else { return };
        let (target, first_node) = (connection.node, connection.first_node());
        (connection.node, connection.process, connection.relays) = (first_node, None, Vec::new());
        self.coverage.reach("relays_lost");
        self.post(target, Input::Disconnected(id));
        self.reset(id, Direction::ToClient);
        self.unblock(self.connections.all[&id].client);
    }

    fn reaches_node(&mut self, id: ConnectionId, node: NodeId, accepted_by: Option<ProcessId>, piece: Piece) {
        let running = self.process(node).map(|process| process.id);
        match piece {
            Piece::Close => {
                if self.connections.all.remove(&id).is_some_and(|it| !it.relays.is_empty()) {
                    let kind = Some(wire::request::Kind::HungUp(wire::Empty {}));
                    self.post(node, Input::Requests(id, vec![wire::Request { kind }]));
                }
                self.post(node, Input::Disconnected(id));
            }
            Piece::Open if running.is_some() => {
                self.connections.all.get_mut(&id).expect("it has just been used").process = running;
                self.post(node, Input::Connected(id));
                self.put(id, Direction::ToClient, Piece::Open);
            }
            Piece::Bytes(bytes) if running.is_some() && running == accepted_by => {
                let frames = bytes.strip_prefix(&Caller::Client.preamble()).unwrap_or(&bytes);
                let requests = self
                    .connections
                    .all
                    .get_mut(&id)
                    .expect("it has just been used")
                    .packing
                    .requests(frames);
                self.post(node, Input::Requests(id, requests));
            }
            _ if self.node(node).has_power => self.put(id, Direction::ToClient, Piece::Close),
            _ => {}
        }
    }

    /// Does what the first relays of the connections to `node` do about clients that acknowledge nothing.
    fn report_unreachable_clients(&mut self, node: NodeId) {
        for (id, due) in Vec::from_iter(self.connections.unacknowledged.clone()) {
            if self.connections.is_acknowledged(id) || self.connections.all[&id].relays.is_empty() {
                self.connections.unacknowledged.remove(&id);
            } else if self.connections.all[&id].node == node
                && due <= self.now
                && matches!(self.passage(id, Direction::ToNode), Passage::Open)
            {
                self.connections.unacknowledged.insert(id, self.now + PROBE_TIMEOUT);
                let kind = Some(wire::request::Kind::Unreachable(wire::Empty {}));
                self.post(node, Input::Requests(id, vec![wire::Request { kind }]));
            }
        }
    }

    pub(super) fn write_to_clients(&mut self, node: NodeId, frames: Vec<ClientFrames>) {
        self.report_unreachable_clients(node);
        let mut sent = Vec::new();
        for ClientFrames { connection: id, bytes, is_last } in frames {
            self.digest(&bytes);
            for event in items::<wire::Event>(&bytes).into_iter().filter_map(|event| event.kind) {
                tracing::debug!(connection = %id, "says {event:?}");
                if let wire::event::Kind::Interrupt(wire::Interrupt { lost: Some(error), .. }) = &event
                    && let Some(connection) = self.connections.all.get(&id)
                {
                    self.clients[connection.client.0 as usize].losses.push(error.code());
                }
                sent.push((id, event));
            }
            if self.connections.all.get(&id).is_some_and(|it| !it.relays.is_empty())
                && !self.connections.is_acknowledged(id)
            {
                self.connections.unacknowledged.entry(id).or_insert(self.now + PROBE_TIMEOUT);
            }
            self.put(id, Direction::ToClient, Piece::Bytes(bytes));
            if is_last {
                self.put(id, Direction::ToClient, Piece::Close);
            }
        }
        self.audit.offers.sent(node, sent.iter().map(|(_, event)| event), self.now, &mut self.coverage);
        self.audit.sent(sent, self.now, &mut self.coverage);
    }

    /// Loses the last of what is on its way, as a reset does, and has that end told.
    fn reset(&mut self, id: ConnectionId, direction: Direction) {
        let Some(connection) = self.connections.all.get_mut(&id) else { return };
        let pieces = &mut connection.pieces[direction as usize];
        for lost in pieces.split_off(self.chance.within(0..pieces.len() as u64 + 1) as usize) {
            if let (Direction::ToClient, Piece::Bytes(bytes)) = (direction, lost) {
                connection.bytes_to_client -= bytes.len();
            }
        }
        self.put(id, direction, Piece::Close);
    }

    pub(super) fn close_connections_of(&mut self, process: ProcessId) {
        for id in self.connections.ids_where(|connection| connection.process == Some(process)) {
            self.reset(id, Direction::ToClient);
        }
        let is_relayed_by = |connection: &Connection| connection.relays.iter().any(|&(_, by)| by == process);
        self.connections.ids_where(is_relayed_by).into_iter().for_each(|id| self.end_relay(id));
    }

    pub(super) fn close_both_ends(&mut self, client: ClientId) {
        for id in self.connections.ids_where(|connection| connection.client == client) {
            self.post(self.connections.all[&id].node, Input::Disconnected(id));
            self.reset(id, Direction::ToClient);
        }
    }

    /// Resets one direction of what a client has open to a node, or to all.
    pub(super) fn reset_connections(&mut self, client: ClientId, node: Option<NodeId>, direction: Direction) {
        let wanted = |connection: &Connection| {
            connection.client == client
                && node.is_none_or(|node| node == connection.node || node == connection.first_node())
        };
        self.connections.ids_where(wanted).into_iter().for_each(|id| self.reset(id, direction));
    }
}
