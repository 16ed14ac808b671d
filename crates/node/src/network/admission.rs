//! Which connections the engine takes, and how much they may hold before and after they have proved who they are.
//!
//! A caller has proved that when the broker has welcomed it, or it has greeted as a node of this cluster. Whoever
//! is over a limit is told which, and the log says so once a minute.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use mio::net::TcpStream;
use runnel_engine::Node;
use runnel_engine::Verified;
use runnel_model::ids::{ConnectionId, SubjectId};
use runnel_model::shares::is_short;
use runnel_proto::wire::{Hello, Request, request};
use runnel_proto::{Code, Error, frame};

use super::packing::ClientPacking;
use super::{Network, Party, key_of};
use crate::acceptor::Admitted;
use crate::greeting::{self, Greeting, NOT_A_NODE};
use crate::limits::Share;
use crate::link::Link;
use crate::time_slice::TimeSlice;

/// So that a flood of connections can't make a turn long: how many one accepts, and how many a sweep refuses.
const TURN_ACCEPTS: usize = 64;
const SWEEP_REFUSALS: usize = 256;
/// A node has stood still for as long as two sweeps are further apart than this.
const LONGEST_SWEEP_GAP: Duration = Duration::from_millis(500);
/// A subject with no more clients is let in also when the node is short of room for them.
const MODEST_CLIENTS: usize = 16;

impl Network {
    /// With TLS, the TLS acceptor does this.
    pub(super) fn accept(&mut self, broker: &mut Node) {
        self.share_files();
        self.is_knocked_at = false;
        let time_slice = TimeSlice::begin();
        for _ in 0..TURN_ACCEPTS {
            match self.listener.as_ref().map(|listener| listener.accept()) {
                None => return,
                Some(Ok((stream, _))) => self.receive(Link::new(stream, None, false), broker),
                Some(Err(error)) if error.kind() == io::ErrorKind::WouldBlock => return,
                Some(Err(error)) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                // The sweep tries again.
                Some(Err(error)) => return tracing::warn!(%error, "can't accept a connection"),
            }
            if time_slice.is_over() {
                break;
            }
        }
        self.is_knocked_at = true;
    }

    /// Tells the HTTP server how many files the engine has, and works out how many it may have.
    fn share_files(&mut self) {
        self.sockets.engine.store(self.open_sockets(), Relaxed);
        self.room = self.limits.room(self.tls.is_some(), self.sockets.http.load(Relaxed));
    }

    fn open_sockets(&self) -> usize {
        self.connections.len() + 2 * self.relays.open()
    }

    pub fn handle_admitted(&mut self, admitted: Admitted, broker: &mut Node) {
        let Admitted { stream, session, is_node, .. } = admitted;
        self.receive(Link::new(TcpStream::from_std(stream), Some(session), is_node), broker);
    }

    pub fn receive(&mut self, link: io::Result<Link>, broker: &mut Node) {
        let Ok((from, link)) = link.and_then(|link| Ok((link.outlet.stream.peer_addr()?, link))) else {
            return;
        };
        let Ok(key) = self.add(link, Party::Unknown, None) else { return };
        self.connections.at(key).ticket = Some(self.lobby.enter(from.ip(), |_| key));
        self.share_files();
        // If it is a node that goes, it is dialled from this end.
        if (self.lobby.len() > self.room.unauthenticated || self.open_sockets() > self.room.sockets)
            && let Some(displaced) = self.lobby.displace()
        {
            let why = "too many connections have yet to say who they are; try again, or raise \
                       --max-unauthenticated and the limit on open files";
            self.refuse(displaced, Error::new(Code::Overloaded, why), broker);
            self.close(displaced, broker);
        }
    }

    /// Takes a frame from a client that has not been welcomed. Says whether there was one.
    pub(super) fn parse_hello(
        &mut self,
        key: usize,
        id: ConnectionId,
        broker: &mut Node,
    ) -> Result<bool, Error> {
        let (link, most) = (&mut self.connections.at(key).link, self.limits.hello_bytes);
        let frame = frame::split_within(&mut link.received, most).map_err(|error| {
            Error::new(error.code(), format!("before `Welcome`, {}; see --max-hello-bytes", error.message))
        })?;
        let Some(frame) = frame else { return Ok(false) };
        if self.refuse_if_full(key, broker) {
            return Ok(false);
        }
        for request in frame::items::<Request>(frame) {
            let request = request?;
            if let Some(request::Kind::Hello(Hello { unpacks: true, .. })) = request.kind {
                self.connections.at(key).packing.get_or_insert_with(ClientPacking::new);
            }
            broker.handle_request(id, request);
        }
        self.note_welcome(key, id, broker);
        Ok(true)
    }

    /// Passes on what the token checker has made of an access token.
    pub fn handle_verdict(&mut self, id: ConnectionId, verdict: Result<Verified, Error>, broker: &mut Node) {
        let key = key_of(id);
        let Some(connection) = self.connections.get_mut(key).filter(|it| it.party == Party::Client(id))
        else {
            return;
        };
        let is_renewal = connection.is_welcomed;
        if let Err(error) = &verdict
            && self.refusals.is_due(&error.message, self.now)
        {
            tracing::warn!(from = self.remote(key), "refused a client: {}", error.message);
        }
        if is_renewal {
            broker.handle_verified(id, verdict);
        } else if !self.refuse_if_full(key, broker) {
            if verdict.as_ref().is_ok_and(|verified| !self.take_share(key, verified.subject)) {
                let why = "the node has all the clients that it may for this token's subject; raise --max-connections \
                           and the limit on open files";
                return self.refuse(key, Error::new(Code::Overloaded, why), broker);
            }
            broker.handle_verified(id, verdict);
            self.note_welcome(key, id, broker);
        }
    }

    /// Counts a client for its subject, unless the subject has many and the node is short of room.
    fn take_share(&mut self, key: usize, subject: SubjectId) -> bool {
        let has_room = !is_short(self.clients() + 1, self.room.clients)
            || self.connections.at(key).link.is_node
            || self.sockets.subjects.lock().is_modest(subject, 1, MODEST_CLIENTS);
        self.connections.at(key).share = has_room.then(|| Share::take(self.sockets.clone(), subject));
        has_room
    }

    /// A relayed connection counts twice.
    fn clients(&self) -> usize {
        self.welcomed + 2 * self.relays.open()
    }

    fn refuse_if_full(&mut self, key: usize, broker: &mut Node) -> bool {
        // So that an operator with a node's certificate can always get in.
        let is_full = self.clients() >= self.room.clients && !self.connections.at(key).link.is_node;
        if is_full {
            let most = self.room.clients;
            let remedy =
                if most < self.limits.connections { "its limit on open files" } else { "--max-connections" };
            let why = format!("the node has all the {most} clients that it may; raise {remedy}");
            self.refuse(key, Error::new(Code::Overloaded, why), broker);
        }
        is_full
    }

    fn note_welcome(&mut self, key: usize, id: ConnectionId, broker: &mut Node) {
        self.connections.at(key).link.limit_system_buffer();
        if let Some(relay) = broker.take_relay(id) {
            self.hand_to_relay(key, relay, broker);
        } else if broker.is_welcomed(id) {
            (self.connections.at(key).is_welcomed, self.welcomed) = (true, self.welcomed + 1);
            self.establish(key);
        }
    }

    /// Ends a connection that says it is a node's, and has no certificate for that.
    pub(super) fn refuse_as_node(&mut self, key: usize, broker: &mut Node) {
        if self.refusals.is_due(NOT_A_NODE, self.now) {
            tracing::warn!(from = self.remote(key), "refused a connection as a node: {NOT_A_NODE}");
        }
        self.connections.at(key).party = Party::Leaving;
        self.send(key, Greeting::refusing(NOT_A_NODE), broker);
    }

    pub(super) fn leave_lobby(&mut self, key: usize) {
        if let Some(ticket) = self.connections.at(key).ticket.take() {
            self.lobby.leave(ticket);
        }
    }

    /// Refuses the clients and strangers that have had their time. Time for which this node stood still does not count, since their
    /// greetings may be waiting in its sockets.
    pub(super) fn hurry(&mut self, broker: &mut Node) {
        let gap = self.now.duration_since(std::mem::replace(&mut self.swept_at, self.now));
        if let Some(stood_still) = gap.checked_sub(LONGEST_SWEEP_GAP) {
            for (_, caller) in self.connections.iter_mut().filter(|(_, it)| it.ticket.is_some()) {
                caller.heard_at = self.now.min(caller.heard_at + stood_still);
            }
        }
        let late = self.connections.iter_mut().filter(|(_, connection)| {
            connection.ticket.is_some()
                && matches!(connection.party, Party::Unknown | Party::Client(_))
                && self.now.duration_since(connection.heard_at) >= self.limits.handshake_time
        });
        for key in late.map(|(key, _)| key).take(SWEEP_REFUSALS).collect::<Vec<_>>() {
            let why = "the caller did not say who it is within --handshake-time";
            self.refuse(key, Error::new(Code::LimitReached, why), broker);
        }
    }

    /// Tells a caller of the limit that it is over, and heeds nothing more from it.
    pub(super) fn refuse(&mut self, key: usize, why: Error, broker: &mut Node) {
        if self.refusals.is_due(&why.message, self.now) {
            tracing::warn!(from = self.remote(key), "refused a connection: {}", why.message);
        }
        let connection = self.connections.at(key);
        connection.drop_input(&self.totals);
        match std::mem::replace(&mut connection.party, Party::Leaving) {
            Party::Leaving => return,
            Party::Client(id) => broker.handle_disconnected(id),
            Party::Greeting | Party::Node(_) => return self.close(key, broker),
            Party::Unknown => {}
        }
        connection.leave(&greeting::fatal(why), self.now, &self.totals);
    }
}
