//! The client's connections: at most one to each node, kept up once that node is wanted.
//!
//! A node is known by what its `Welcome` says, not by the address that reached it. When no node at all is
//! connected, or those that are lead nowhere, the configured servers and the other members are tried in
//! turn. So the client finds a cluster whose nodes have all been replaced, if any address that it knows
//! still answers. A removed member's address is not kept.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use runnel_proto::NodeId;
use runnel_proto::wire::{Cluster, Empty, request};

use super::agenda::{Agenda, ConnectionId, Output, Timer};
use super::connection::{Connection, Target};

/// The pause before connecting again. It doubles with each failure in a row, up to the longest.
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct Peer {
    connection: Option<ConnectionId>,
    /// The end of the back-off, while there is no connection.
    retry_at: Option<Instant>,
    failures: u32,
}

#[derive(Debug)]
pub(super) struct Connections {
    all: BTreeMap<ConnectionId, Connection>,
    last_id: u64,
    peers: BTreeMap<NodeId, Peer>,
    servers: Vec<String>,
    /// Counts through the servers, and then the members.
    turn: usize,
    /// A server that fails is followed by the next at once, until each has had a try.
    untried_servers: usize,
    /// Keeps the clients of a node that failed from coming back in step.
    random: Xoshiro256PlusPlus,
}

impl Connections {
    pub fn new(servers: Vec<String>, seed: u64) -> Connections {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        Connections {
            all: BTreeMap::new(),
            last_id: 0,
            peers: BTreeMap::new(),
            turn: random.random_range(0..servers.len()),
            untried_servers: servers.len(),
            servers,
            random,
        }
    }

    pub fn get_mut(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.all.get_mut(&id)
    }

    /// The connection to a node, if the node has welcomed it.
    pub fn welcomed(&self, node: NodeId) -> Option<ConnectionId> {
        self.peers.get(&node)?.connection.filter(|id| self.all[id].welcomed)
    }

    /// Connects to a node, and keeps connecting from now on.
    pub fn want(&mut self, node: NodeId, cluster: &Cluster, agenda: &mut Agenda) {
        if !self.peers.contains_key(&node) {
            self.connect_now(node, cluster, agenda);
        }
    }

    /// Connects to a node unless that is under way, cutting short any back-off.
    pub fn connect_now(&mut self, node: NodeId, cluster: &Cluster, agenda: &mut Agenda) {
        if self.peers.get(&node).is_some_and(|peer| peer.connection.is_some()) {
            return;
        }
        self.end_back_off(node, agenda);
        match cluster.member(node) {
            Some(member) => {
                let id = self.connect(Target::Node(node), member.address.clone(), agenda);
                self.peers.entry(node).or_default().connection = Some(id);
            }
            None => drop(self.peers.remove(&node)),
        }
    }

    pub fn established(&self) -> Vec<ConnectionId> {
        self.all.iter().filter(|(_, connection)| connection.is_established).map(|(&id, _)| id).collect()
    }

    /// Whether any node has welcomed the client, and is still connected.
    pub fn is_connected(&self) -> bool {
        self.all.values().any(|connection| connection.welcomed)
    }

    /// Tries the next of the configured servers, and of the members that are not wanted anyway.
    pub fn explore(&mut self, cluster: Option<&Cluster>, agenda: &mut Agenda) {
        let members = cluster.into_iter().flat_map(|cluster| &cluster.members);
        let unwanted = members.filter(|member| !self.peers.contains_key(&NodeId(member.id)));
        let addresses: Vec<&String> =
            self.servers.iter().chain(unwanted.map(|member| &member.address)).collect();
        let is_free = |turn: &usize| {
            self.all.values().all(|connection| connection.address != *addresses[turn % addresses.len()])
        };
        self.untried_servers = self.untried_servers.saturating_sub(1);
        if let Some(turn) = (self.turn..self.turn + addresses.len()).find(is_free) {
            self.turn = turn % addresses.len() + 1;
            self.connect(Target::Anyone, addresses[self.turn - 1].clone(), agenda);
        }
    }

    /// Stops connecting to the nodes that are no longer members, and returns their connections.
    pub fn forget_removed(&mut self, cluster: &Cluster, agenda: &mut Agenda) -> Vec<ConnectionId> {
        let removed = self.peers.extract_if(.., |&node, _| cluster.has_removed(node));
        let connections = removed.filter_map(|(node, peer)| {
            peer.retry_at.into_iter().for_each(|at| agenda.cancel(at, Timer::Reconnect(node)));
            peer.connection
        });
        connections.collect()
    }

    /// Makes a connection the one to `node`, unless that node has already welcomed another.
    pub fn welcome(&mut self, now: Instant, id: ConnectionId, node: NodeId, agenda: &mut Agenda) {
        if self.welcomed(node).is_some() {
            return self.disconnect(now, id, agenda);
        }
        let Some(connection) = self.all.get_mut(&id) else { return };
        connection.welcomed = true;
        if let Target::Node(meant) = std::mem::replace(&mut connection.target, Target::Node(node))
            && meant != node
        {
            self.back_off(now, meant, agenda);
        }
        self.end_back_off(node, agenda);
        let earlier = self.peers.insert(node, Peer { connection: Some(id), ..Peer::default() });
        if let Some(slower) = earlier.and_then(|peer| peer.connection).filter(|&other| other != id) {
            self.all.remove(&slower);
            agenda.emit(Output::Disconnect(slower));
        }
    }

    /// Ends a connection, and sees to its replacement.
    pub fn disconnect(&mut self, now: Instant, id: ConnectionId, agenda: &mut Agenda) {
        let Some(connection) = self.all.remove(&id) else { return };
        agenda.emit(Output::Disconnect(id));
        match connection.target {
            Target::Node(node) if self.peers.contains_key(&node) => self.back_off(now, node, agenda),
            Target::Anyone if self.untried_servers > 0 && !self.is_connected() => self.explore(None, agenda),
            Target::Node(_) | Target::Anyone => {}
        }
    }

    /// Ends every connection for good.
    pub fn disconnect_all(&mut self, agenda: &mut Agenda) {
        self.peers.clear();
        for id in std::mem::take(&mut self.all).into_keys() {
            agenda.emit(Output::Disconnect(id));
        }
    }

    /// Pings where it is time to, and returns the connections that are dead.
    pub fn sweep(&mut self, agenda: &mut Agenda) -> Vec<ConnectionId> {
        let dead = |(&id, connection): (_, &mut Connection)| (!connection.sweep(agenda)).then_some(id);
        self.all.iter_mut().filter_map(dead).collect()
    }

    /// Asks one node for the description, if any has offered a newer one than `known`. Says whether it did.
    pub fn take_up_offer(&mut self, known: u64, agenda: &mut Agenda) -> bool {
        let newer = self.all.values_mut().filter(|connection| connection.offered > known);
        let Some(connection) = newer.max_by_key(|connection| connection.offered) else { return false };
        connection.offered = 0;
        connection.send(request::Kind::Cluster(Empty {}), agenda);
        true
    }

    /// Whom a connection is for, in words.
    pub fn describe(&self, id: ConnectionId) -> Option<String> {
        let connection = self.all.get(&id)?;
        Some(match connection.target {
            Target::Anyone => connection.address.clone(),
            Target::Node(node) => format!("node {node}"),
        })
    }

    fn connect(&mut self, target: Target, address: String, agenda: &mut Agenda) -> ConnectionId {
        self.last_id += 1;
        let id = ConnectionId(self.last_id);
        self.all.insert(id, Connection::new(id, target, address.clone()));
        agenda.emit(Output::Connect { connection: id, address });
        id
    }

    fn back_off(&mut self, now: Instant, node: NodeId, agenda: &mut Agenda) {
        let peer = self.peers.entry(node).or_default();
        let longest = FIRST_BACKOFF.saturating_mul(2u32.saturating_pow(peer.failures)).min(LONGEST_BACKOFF);
        let at = now + self.random.random_range(longest / 2..=longest);
        *peer = Peer { connection: None, retry_at: Some(at), failures: peer.failures.saturating_add(1) };
        agenda.set(at, Timer::Reconnect(node));
    }

    fn end_back_off(&mut self, node: NodeId, agenda: &mut Agenda) {
        if let Some(at) = self.peers.get_mut(&node).and_then(|peer| peer.retry_at.take()) {
            agenda.cancel(at, Timer::Reconnect(node));
        }
    }
}
