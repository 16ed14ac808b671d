//! The client's connections: at most one to each node, kept up once that node is wanted.
//!
//! A node is known by what its `Welcome` says, not by the address that reached it. When no node at all is
//! connected, or those that are lead nowhere, the configured servers and the other members are tried in
//! turn. So the client finds a cluster whose nodes have all been replaced, if any address that it knows
//! still answers. A removed member's address is not kept.
//!
//! A node that cannot be reached at its own address is reached through a relay, which is any other node. The direct
//! path is dialled as if there were no relays, and wins whenever it works. [`Fallback`] says when a relay is tried.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use runnel_proto::NodeId;
use runnel_proto::wire::{Cluster, Empty, request};

use super::agenda::{Agenda, ConnectionId, Output, Timer};
use super::connection::{Connection, Target};
use super::fallback::{self, Fallback};
use crate::time::Instant;

/// The pause before connecting again. It doubles with each failure in a row, up to the longest.
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);
const FAILURES_TO_LONGEST: u32 = (LONGEST_BACKOFF.as_millis() / FIRST_BACKOFF.as_millis()).ilog2() + 1;
/// The longest pause before the direct path is tried again, while a relay works.
const RELAYED_BACKOFF: Duration = Duration::from_secs(10);
/// With this many relayed attempts under way, a node gets one at a time. Otherwise a large cluster that falls silent
/// would cost a client seven sockets a node, and more open files than it may have.
const MAX_OVERLAPPING_RELAYS: usize = 16;

#[derive(Debug, Default)]
struct Peer {
    /// The direct connection, which may still await its `Welcome`.
    connection: Option<ConnectionId>,
    /// The relayed connection that the node has welcomed. There is none while it has welcomed a direct one.
    relayed: Option<ConnectionId>,
    fallback: Fallback,
    /// The end of the back-off, while there is no direct connection.
    retry_at: Option<Instant>,
    failures: u32,
    was_welcomed: bool,
}

#[derive(Debug)]
pub(crate) struct Connections {
    /// How many welcomes came from a node that had welcomed the client before.
    pub reconnects: u64,
    all: BTreeMap<ConnectionId, Connection>,
    last_id: u64,
    peers: BTreeMap<NodeId, Peer>,
    servers: Vec<String>,
    /// Counts through the servers, and then the members.
    turn: usize,
    /// A server that fails is followed by the next at once, until each has had a try.
    untried_servers: usize,
    /// Where this client begins among the relays, so that clients spread over them.
    first_relay: usize,
    /// Keeps the clients of a node that failed from coming back in step.
    random: Xoshiro256PlusPlus,
}

impl Connections {
    pub fn new(servers: Vec<String>, seed: u64) -> Connections {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        Connections {
            reconnects: 0,
            all: BTreeMap::new(),
            last_id: 0,
            peers: BTreeMap::new(),
            turn: random.random_range(0..servers.len()),
            untried_servers: servers.len(),
            first_relay: usize::from(seed as u16),
            servers,
            random,
        }
    }

    /// Puts items in a random order. The client's only generator is kept here.
    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        items.shuffle(&mut self.random);
    }

    pub fn get_mut(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.all.get_mut(&id)
    }

    /// The connection to a node, if the node has welcomed it.
    pub fn welcomed(&self, node: NodeId) -> Option<ConnectionId> {
        let peer = self.peers.get(&node)?;
        peer.connection.filter(|id| self.all[id].welcomed).or(peer.relayed)
    }

    pub fn is_responsive(&self, id: ConnectionId) -> bool {
        self.all.get(&id).is_some_and(Connection::is_responsive)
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

    /// Connects without delay to a node that has just become a shard's leader, directly or through a relay.
    pub fn connect_to_leader(&mut self, node: NodeId, cluster: &Cluster, agenda: &mut Agenda) {
        if self.welcomed(node).is_none() {
            self.connect_now(node, cluster, agenda);
            if self.peers.get_mut(&node).is_some_and(|peer| peer.fallback.hurry_if_indirect()) {
                self.relay_at_once(node, cluster, agenda);
            }
        }
    }

    pub fn established(&self) -> Vec<ConnectionId> {
        self.all.iter().filter(|(_, connection)| connection.is_established).map(|(&id, _)| id).collect()
    }

    /// Whether any node has welcomed the client, and is still connected.
    pub fn is_connected(&self) -> bool {
        self.all.values().any(|connection| connection.welcomed)
    }

    /// Whether there is no connection, and no attempt to make one.
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Tries the next of the configured servers, and of the members that are not wanted anyway.
    pub fn explore(&mut self, cluster: Option<&Cluster>, agenda: &mut Agenda) {
        let members = cluster.into_iter().flat_map(|cluster| &cluster.members);
        let unwanted = members.filter(|member| !self.peers.contains_key(&NodeId(member.id)));
        let addresses: Vec<&String> =
            self.servers.iter().chain(unwanted.map(|member| &member.address)).collect();
        let is_free = |turn: &usize| {
            let address = addresses[turn % addresses.len()];
            !self
                .all
                .values()
                .any(|connection| connection.address == *address && connection.occupies_address())
        };
        self.untried_servers = self.untried_servers.saturating_sub(1);
        if let Some(turn) = (self.turn..self.turn + addresses.len()).find(is_free) {
            self.turn = turn % addresses.len() + 1;
            self.connect(Target::Anyone, addresses[self.turn - 1].clone(), agenda);
        }
    }

    /// Stops connecting to the nodes that are no longer members, and returns their connections.
    pub fn forget_removed(&mut self, cluster: &Cluster, agenda: &mut Agenda) -> Vec<ConnectionId> {
        for (node, peer) in self.peers.extract_if(.., |&node, _| cluster.has_removed(node)) {
            peer.retry_at.into_iter().for_each(|at| agenda.cancel(at, Timer::Reconnect(node)));
        }
        self.ids_where(
            |connection| matches!(connection.target, Target::Node(node) if cluster.has_removed(node)),
        )
    }

    /// Makes a connection the one to `node`, unless that node has already welcomed one that is as good.
    /// Returns the connection that it has replaced, whose sessions must be opened again.
    pub fn welcome(
        &mut self,
        now: Instant,
        id: ConnectionId,
        node: NodeId,
        agenda: &mut Agenda,
    ) -> Option<ConnectionId> {
        let connection = self.all.get(&id)?;
        // A node that does not know the target answers for itself.
        let is_relayed = connection.is_relayed && connection.target == Target::Node(node);
        let is_direct = !is_relayed && connection.target == Target::Node(node);
        let present = self.welcomed(node);
        if let Some(present) = present.map(|present| &self.all[&present]) {
            let replaces_silent = !present.is_responsive() && self.peers[&node].fallback.may_replace();
            if !(is_direct || is_relayed && replaces_silent) {
                self.remove(now, id, agenda);
                return None;
            }
        }
        let connection = self.all.get_mut(&id)?;
        let was_relayed = std::mem::replace(&mut connection.is_relayed, is_relayed);
        connection.welcomed = true;
        if let Target::Node(meant) = std::mem::replace(&mut connection.target, Target::Node(node))
            && meant != node
            && !was_relayed
        {
            self.back_off(now, meant, agenda);
        }
        // A direct attempt goes on beside a relayed connection. Every other connection to the node ends.
        let is_kept = |other: &Connection| is_relayed && !other.is_relayed && !other.welcomed;
        let others = self.ids_where(|other| other.target == Target::Node(node) && !is_kept(other));
        for other in others.into_iter().filter(|&other| other != id) {
            self.all.remove(&other);
            agenda.emit(Output::Disconnect(other));
        }
        let peer = self.peers.entry(node).or_default();
        self.reconnects += u64::from(peer.was_welcomed);
        peer.was_welcomed = true;
        peer.fallback.handle_welcome(is_relayed && present.is_some());
        if is_relayed {
            peer.relayed = Some(id);
            if present.is_some() && peer.connection == present {
                self.back_off(now, node, agenda);
            }
        } else {
            (peer.connection, peer.relayed, peer.failures) = (Some(id), None, 0);
            self.end_back_off(node, agenda);
        }
        present
    }

    /// Ends a connection, and sees to its replacement.
    pub fn disconnect(
        &mut self,
        now: Instant,
        id: ConnectionId,
        cluster: Option<&Cluster>,
        agenda: &mut Agenda,
    ) {
        if let (Some(Target::Node(node)), Some(cluster)) = (self.all.get(&id).map(|it| it.target), cluster)
            && self.is_down(node, cluster)
            && let Some(peer) = self.peers.get_mut(&node)
        {
            // Quick redials would find nothing, and cost a crowd much CPU just when it must open its shards again.
            peer.failures = peer.failures.max(FAILURES_TO_LONGEST);
        }
        let Some(connection) = self.remove(now, id, agenda) else { return };
        match (connection.target, cluster) {
            (Target::Node(node), Some(cluster)) => {
                let (Some(peer), Some(member)) = (self.peers.get_mut(&node), cluster.member(node)) else {
                    return;
                };
                if connection.welcomed {
                    peer.fallback.handle_loss(connection.address == member.address);
                }
                if connection.welcomed && connection.is_relayed {
                    self.connect_now(node, cluster, agenda);
                }
                self.relay_at_once(node, cluster, agenda);
            }
            (Target::Anyone, _) if self.untried_servers > 0 && !self.is_connected() => {
                self.explore(None, agenda)
            }
            _ => {}
        }
    }

    /// Ends a connection. If it was a node's direct one, that is dialled again after a back-off.
    fn remove(&mut self, now: Instant, id: ConnectionId, agenda: &mut Agenda) -> Option<Connection> {
        let connection = self.all.remove(&id)?;
        agenda.emit(Output::Disconnect(id));
        if let Target::Node(node) = connection.target
            && let Some(peer) = self.peers.get_mut(&node)
        {
            peer.relayed.take_if(|relayed| *relayed == id);
            if peer.connection == Some(id) {
                self.back_off(now, node, agenda);
            }
        }
        Some(connection)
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

    /// Tries relays for the nodes that have no responsive connection. Calls or holds are waiting for those in `urgent`.
    pub fn sweep_relays(&mut self, urgent: &BTreeSet<NodeId>, cluster: &Cluster, agenda: &mut Agenda) {
        for node in Vec::from_iter(self.peers.keys().copied()) {
            let present = self.welcomed(node);
            let is_responsive = present.is_some_and(|id| self.is_responsive(id));
            let fallback = &mut self.peers.get_mut(&node).expect("it has just been listed").fallback;
            if !fallback.sweep(is_responsive, urgent.contains(&node)) {
                continue;
            }
            let may_relay = present.is_none() || fallback.may_replace();
            let is_bypass_due = fallback.is_bypass_due();
            if present.is_some() {
                // Whatever has silenced this connection may have silenced others, which would then be no use as relays, and
                // may have news of the node that the client has missed.
                self.all.values_mut().for_each(|connection| connection.ping(agenda));
            }
            // While no node at all is connected, `explore` looks for one.
            if may_relay && self.is_connected() && !self.is_down(node, cluster) {
                self.relay(node, cluster, agenda);
                if is_bypass_due {
                    self.bypass_balancer(node, cluster, agenda);
                }
            }
        }
    }

    /// Whether the other nodes say that a relay to `node` would be of no use.
    fn is_down(&self, node: NodeId, cluster: &Cluster) -> bool {
        let responsive = self.all.values().filter(|connection| connection.is_responsive());
        let witnesses = responsive.filter_map(|it| Some((it.node()?, &it.unheard[..])));
        fallback::is_down(node, cluster, &witnesses.collect())
    }

    /// Asks a node that has answered through a load balancer to be a relay, at its own address, unless some node's own
    /// address is in use already. The balancer may lead mostly to nodes that are cut off from this client.
    fn bypass_balancer(&mut self, node: NodeId, cluster: &Cluster, agenda: &mut Agenda) {
        let mut bypass = None;
        for connection in self.all.values().filter(|it| it.is_responsive()) {
            if cluster.members.iter().any(|member| member.address == connection.address) {
                return;
            }
            if let (Target::Node(other), false) = (connection.target, connection.is_relayed) {
                bypass = bypass.or(cluster.member(other));
            }
        }
        if let Some(member) = bypass {
            let id = self.connect(Target::Node(node), member.address.clone(), agenda);
            self.all.entry(id).and_modify(|connection| connection.is_relayed = true);
        }
    }

    /// Tries a relay without waiting for a sweep, if the node is not expected to be reachable directly.
    fn relay_at_once(&mut self, node: NodeId, cluster: &Cluster, agenda: &mut Agenda) {
        let is_under_way = |connection: &Connection| {
            connection.target == Target::Node(node) && (connection.welcomed || connection.is_relayed)
        };
        if !self.all.values().any(is_under_way)
            && self.is_connected()
            && self.peers.get_mut(&node).is_some_and(|peer| peer.fallback.take_immediate_attempt())
        {
            self.relay(node, cluster, agenda);
        }
    }

    /// Asks the next relay for a connection to `node`. Relays are sought at the addresses that work at present, and
    /// only if there are none at the configured servers. A load balancer's address counts like any other.
    fn relay(&mut self, node: NodeId, cluster: &Cluster, agenda: &mut Agenda) {
        let attempts =
            || self.all.values().filter(|connection| connection.is_relayed && !connection.welcomed);
        if attempts().count() >= MAX_OVERLAPPING_RELAYS
            && attempts().any(|it| it.target == Target::Node(node))
        {
            return;
        }
        let (Some(member), Some(peer)) = (cluster.member(node), self.peers.get_mut(&node)) else { return };
        let is_other = |address: &&String| **address != member.address;
        let responsive = self.all.values().filter(|connection| connection.is_responsive());
        let mut addresses: BTreeSet<_> =
            responsive.map(|connection| &connection.address).filter(is_other).collect();
        if addresses.is_empty() {
            addresses.extend(self.servers.iter().filter(is_other));
        }
        let turn = peer.fallback.next_turn(self.first_relay) % addresses.len().max(1);
        let Some(address) = addresses.into_iter().nth(turn).cloned() else { return };
        let id = self.connect(Target::Node(node), address, agenda);
        self.all.entry(id).and_modify(|connection| connection.is_relayed = true);
    }

    fn ids_where(&self, wanted: impl Fn(&Connection) -> bool) -> Vec<ConnectionId> {
        self.all.iter().filter(|(_, connection)| wanted(connection)).map(|(&id, _)| id).collect()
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
            Target::Node(node) if connection.is_relayed => {
                format!("node {node} through {}", connection.address)
            }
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
        let longest = if peer.relayed.is_some() { RELAYED_BACKOFF } else { longest };
        let at = now + self.random.random_range(longest / 2..=longest);
        (peer.connection, peer.retry_at, peer.failures) = (None, Some(at), peer.failures.saturating_add(1));
        agenda.set(at, Timer::Reconnect(node));
    }

    /// Has every back-off run out now.
    pub fn retry_at_once(&mut self, now: Instant, agenda: &mut Agenda) {
        for (&node, peer) in &mut self.peers {
            if let Some(at) = &mut peer.retry_at {
                agenda.cancel(std::mem::replace(at, now), Timer::Reconnect(node));
                agenda.set(now, Timer::Reconnect(node));
            }
        }
    }

    fn end_back_off(&mut self, node: NodeId, agenda: &mut Agenda) {
        if let Some(at) = self.peers.get_mut(&node).and_then(|peer| peer.retry_at.take()) {
            agenda.cancel(at, Timer::Reconnect(node));
        }
    }
}
