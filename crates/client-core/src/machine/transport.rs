//! Connections as the driver sees them: bytes or events in, bytes or requests out.
//!
//! Reports about a connection that the machine has already given up are ignored, so a driver need not
//! take care over races between its sockets and [`Output::Disconnect`](super::Output::Disconnect).

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use runnel_proto::frame::{PlainDelivery, PlainEvent};
use runnel_proto::wire::{self, Event, Request, event, request};
use runnel_proto::{Code, Error, NodeId, ShardId, frame};

use super::Machine;
use super::routing::REMOVED;
use crate::agenda::{CallNumber, ConnectionId, MemberId, Timer};
use crate::connection::{Haste, Outlet, Target};
use crate::message::Message;
use crate::session::{Session, State};
use crate::time::Instant;

/// One write takes no further requests past this size. The rest stay unsent, and so can be refused.
const FULL_WRITE_BYTES: usize = 256 << 10;
/// 2 s, which is longer than a failover. The nodes that are connected may be as out of date as the client.
const STUCK_SWEEPS: u32 = 8;

impl Machine {
    /// A connection has been established.
    pub fn handle_connected(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(id) else { return };
        connection.is_established = true;
        let Some(token) = &self.bearer.token else { return };
        (connection.first_edition, connection.edition) = (self.bearer.edition, self.bearer.edition);
        let hello = wire::Hello {
            client: Bytes::copy_from_slice(&self.client),
            name: self.config.name.clone(),
            cluster_id: self
                .cluster
                .as_ref()
                .map(|cluster| cluster.id)
                .or(self.config.cluster_id)
                .unwrap_or(0),
            cluster_version: self.cluster.as_ref().map_or(0, |cluster| cluster.version),
            takes_diffs: true,
            unpacks: true,
            lacks_topics: self.cluster.as_ref().is_some_and(|cluster| cluster.hides_topics),
            access_token: token.0.clone(),
            relay_to: match connection.target {
                Target::Node(node) if connection.is_relayed => node.0,
                _ => 0,
            },
            ..wire::Hello::default()
        };
        connection.send(request::Kind::Hello(hello), &mut self.agenda);
    }

    /// A connection could not be established, or has ended. The cause is for people to read.
    pub fn handle_disconnected(&mut self, now: Instant, id: ConnectionId, cause: &str) {
        let Some(whom) = self.connections.describe(id) else { return };
        tracing::debug!("no connection to {whom}: {cause}");
        self.trouble = Some(format!("{whom}: {cause}"));
        self.connections.disconnect(now, id, self.cluster.as_deref(), &mut self.agenda);
        self.move_sessions_from(now, id);
    }

    /// One node of another cluster proves little, since it may have taken over an address, or have been replaced itself.
    fn handle_wrong_cluster(&mut self, now: Instant, id: ConnectionId, error: Error) {
        self.foreign_addresses.extend(self.connections.get_mut(id).map(|it| it.address.clone()));
        if error.replaced_by.is_some() || self.has_lost_every_address() {
            tracing::error!("{error}");
            self.closed_by = error;
            return self.abort();
        }
        self.handle_disconnected(now, id, &error.to_string());
        self.wrong_cluster_refusals += 1;
        if self.cluster.is_none() && self.wrong_cluster_refusals >= self.config.servers.len() {
            self.wrong_cluster_refusals = 0;
            self.end_everything(now, &error);
        }
    }

    /// Whether other clusters have taken all the addresses at which the client could find its own again.
    fn has_lost_every_address(&self) -> bool {
        let Some(cluster) = &self.cluster else { return false };
        let mut addresses = cluster.members.iter().map(|member| &member.address).chain(&self.config.servers);
        !self.connections.is_connected() && addresses.all(|address| self.foreign_addresses.contains(address))
    }

    fn move_sessions_from(&mut self, now: Instant, id: ConnectionId) {
        for shard in self.shards_where(|session| session.connection() == Some(id)) {
            self.seek(now, shard);
        }
    }

    /// Bytes have arrived, in pieces of any size.
    pub fn handle_bytes(&mut self, now: Instant, id: ConnectionId, bytes: &[u8]) {
        let Some(connection) = self.connections.get_mut(id) else { return };
        connection.heard();
        let mut received = std::mem::take(&mut connection.received);
        received.extend_from_slice(bytes);
        if let Err(error) = self.handle_frames(now, id, &mut received) {
            self.handle_disconnected(now, id, &error.to_string());
        } else if !received.is_empty()
            && let Some(connection) = self.connections.get_mut(id)
        {
            // Only then, so that a connection between frames keeps no buffer.
            connection.received = received;
        }
    }

    /// An event has arrived. This is [`handle_bytes`](Self::handle_bytes) for drivers that do without
    /// framing.
    pub fn handle_event(&mut self, now: Instant, id: ConnectionId, event: Event) {
        let Some(connection) = self.connections.get_mut(id) else { return };
        connection.heard();
        let Some(event) = event.kind else { return };
        match (connection.node(), event) {
            (_, event::Kind::Fatal(error)) if error.code() == Code::ClientCopied => self.start_afresh(now),
            (_, event::Kind::Fatal(error)) if error.code() == Code::WrongCluster => {
                self.handle_wrong_cluster(now, id, error)
            }
            (_, event::Kind::Fatal(error)) => self.handle_fatal(now, id, error),
            (None, event::Kind::Welcome(welcome)) => self.handle_welcome(now, id, welcome),
            (Some(node), event) => self.handle_node_event(now, id, node, event),
            (None, _) => {}
        }
        self.advance_lines(now);
    }

    /// The next bytes to write. Poll whenever the socket can take more, until it gives `None`. The calls
    /// among the bytes count as sent from this moment.
    pub fn poll_transmit(&mut self, id: ConnectionId) -> Option<Vec<u8>> {
        let mut writer = frame::Writer::default();
        while writer.len() < FULL_WRITE_BYTES && self.put_next(id, &mut writer) {}
        if writer.is_empty() {
            return None;
        }
        let connection = self.connections.get_mut(id)?;
        if std::mem::replace(&mut connection.preamble_sent, true) {
            Some(connection.packing.pack(writer.take()))
        } else {
            Some([&frame::Caller::Client.preamble()[..], &writer.take()].concat())
        }
    }

    /// The next request to send. This is [`poll_transmit`](Self::poll_transmit) for drivers that do
    /// without framing.
    pub fn poll_request(&mut self, id: ConnectionId) -> Option<Request> {
        let mut request = Request::default();
        self.put_next(id, &mut request).then_some(request)
    }

    /// Puts out a connection's next request, and returns whether it had one.
    fn put_next(&mut self, id: ConnectionId, outlet: &mut impl Outlet) -> bool {
        let Some(connection) = self.connections.get_mut(id) else { return false };
        connection.put_next(outlet, |shard, outlet| {
            let Some(session) =
                self.sessions.get_mut(&shard).filter(|session| session.state() == State::Open(id))
            else {
                return false;
            };
            if let Some(CallNumber(ends_follow)) = session.called_off.pop() {
                let credit = wire::Credit { shard: shard.0, ends_follow, ..wire::Credit::default() };
                outlet.put(request::Kind::Credit(credit));
                return true;
            }
            if let Some(holds) = session.take_report() {
                outlet.put(request::Kind::Deferred(wire::Deferred { shard: shard.0, holds }));
                return true;
            }
            while let Some(token) = session.credits.pop_front() {
                let hold =
                    session.holds.find(token, &self.holds).map(|hold| &mut self.holds[hold.0 as usize]);
                if let Some(credit) = hold.and_then(|hold| hold.take_credit()) {
                    outlet.put(request::Kind::Credit(credit));
                    return true;
                }
            }
            session.next_call().map(|call| outlet.put_call(call)).is_some()
        })
    }

    /// Tells a shard's connection, if the shard is open, that there is something to send.
    pub(super) fn enlist(&mut self, shard: ShardId, haste: Haste) {
        if let State::Open(id) = self.session(shard).state()
            && let Some(connection) = self.connections.get_mut(id)
        {
            connection.enlist(shard, haste, &mut self.agenda);
        }
    }

    /// Like [`enlist`](Self::enlist), for a message that can wait for the connection's next slot.
    pub(super) fn enlist_spaced(&mut self, now: Instant, shard: ShardId, haste: Haste) {
        let State::Open(id) = self.session(shard).state() else { return };
        let Some(connection) = self.connections.get_mut(id) else { return };
        let time_of_day = self.sweeps.time_of_day(now);
        let haste = match (connection.spacing.wait(time_of_day), haste) {
            (Duration::ZERO, Haste::Now) => {
                connection.spacing.note_write(time_of_day);
                Haste::Now
            }
            (wait, Haste::Now) => Haste::By(now + wait),
            (wait, Haste::By(at)) => Haste::By(at.max(now + wait)),
        };
        connection.enlist(shard, haste, &mut self.agenda);
    }

    pub(super) fn sweep(&mut self, now: Instant) {
        self.salt.stir(now);
        self.pipelines.sweep();
        self.commits.sweep(now);
        self.bearer.sweep();
        for session in
            self.sessions.values_mut().filter(|session| session.has_calls() || session.is_opening())
        {
            session.set_timers(&mut self.agenda);
            if let Some(connection) = session.connection().and_then(|id| self.connections.get_mut(id)) {
                connection.awaited = true;
            }
        }
        for id in self.connections.sweep(&mut self.agenda) {
            self.handle_disconnected(now, id, "it does not answer");
        }
        self.sweep_relays();
        let is_stuck =
            |session: &Session| self.is_needed(session) && !matches!(session.state(), State::Open(_));
        self.stuck_sweeps = if self.sessions.values().any(is_stuck) { self.stuck_sweeps + 1 } else { 0 };
        if !self.connections.is_connected() || self.stuck_sweeps >= STUCK_SWEEPS {
            self.stuck_sweeps = 0;
            self.connections.explore(self.cluster.as_deref(), &mut self.agenda);
        }
        self.keep_waiting_holds(now);
        self.sweep_members(now);
        self.ask_for_token(now);
        self.has_asked = false;
        self.take_up_offer();
        self.agenda.set(self.sweeps.after(now), Timer::Sweep);
    }

    /// A node is urgent if it leads or replicates a shard that is needed, and is not open on a responsive connection.
    fn sweep_relays(&mut self) {
        let Some(cluster) = &self.cluster else { return };
        let mut urgent = BTreeSet::new();
        for (shard, session) in self.sessions.iter().filter(|(_, session)| self.is_needed(session)) {
            if !matches!(session.state(), State::Open(id) if self.connections.is_responsive(id)) {
                urgent.extend(self.leaders.get(&shard).map(|leader| leader.node));
                urgent.extend(cluster.shard(shard).into_iter().flat_map(wire::Shard::all_node_ids));
            }
        }
        self.connections.sweep_relays(&urgent, cluster, &mut self.agenda);
    }

    /// Every node offers the same, so one is asked, and another only after a sweep.
    fn take_up_offer(&mut self) {
        let known = self.cluster.as_ref().map_or(0, |cluster| cluster.version);
        self.has_asked = self.has_asked || self.connections.take_up_offer(known, &mut self.agenda);
    }

    fn handle_frames(
        &mut self,
        now: Instant,
        id: ConnectionId,
        received: &mut BytesMut,
    ) -> Result<(), Error> {
        while let Some(frame) = frame::split(received)?
            && let Some(connection) = self.connections.get_mut(id)
        {
            let mut events = frame::items(connection.packing.unpack(frame)?);
            loop {
                events.pass_plain(|event| self.handle_plain_event(now, id, event));
                let Some(event) = events.next() else { break };
                self.handle_event(now, id, event?);
            }
        }
        Ok(())
    }

    /// A short way for what [`handle_node_event`](Self::handle_node_event) would do with these.
    fn handle_plain_event(&mut self, now: Instant, id: ConnectionId, event: PlainEvent) {
        let (PlainEvent::Sent { shard, .. } | PlainEvent::Delivery(PlainDelivery { shard, .. })) = event;
        match event {
            _ if self.sessions.get(&shard).is_none_or(|session| session.state() != State::Open(id)) => {}
            PlainEvent::Sent { number, position, .. } => {
                let kind = Some(wire::answer::Kind::Sent(position));
                self.handle_answer(now, wire::Answer { shard: shard.0, number, kind })
            }
            PlainEvent::Delivery(PlainDelivery { token, position, time, body, .. }) => {
                let body = Bytes::copy_from_slice(body);
                self.deliver(shard, token, Message { position, time, body, headers: Vec::new(), round: 0 })
            }
        }
    }

    fn handle_welcome(&mut self, now: Instant, id: ConnectionId, welcome: wire::Welcome) {
        // A node checks this too, but only if the client knew its cluster when it said hello.
        let misfit = match (&self.cluster, &welcome.cluster) {
            (Some(ours), Some(theirs)) if ours.id != theirs.id => Some(Code::WrongCluster),
            (None, None) => Some(Code::BadFrame),
            _ => None,
        };
        if let Some(code) = misfit {
            return self.handle_disconnected(now, id, &Error::from(code).to_string());
        }
        let node = NodeId(welcome.node);
        if self.cluster.as_ref().is_some_and(|cluster| cluster.has_removed(node)) {
            return self.handle_disconnected(now, id, REMOVED);
        }
        self.trouble = None;
        self.foreign_addresses.clear();
        self.bearer.welcomed(now, welcome.expires_in);
        if let Some(replaced) = self.connections.welcome(now, id, node, &mut self.agenda) {
            self.move_sessions_from(now, replaced);
        }
        if let Some(cluster) = welcome.cluster {
            self.learn_cluster(now, cluster.into());
        }
        for route in welcome.routes {
            self.learn_route(now, route);
        }
        self.seek_with(now, node);
        self.route_late(now);
    }

    fn handle_node_event(&mut self, now: Instant, id: ConnectionId, node: NodeId, event: event::Kind) {
        // Whatever another connection says about a shard is from before the session moved.
        let is_open =
            |shard| self.sessions.get(&ShardId(shard)).is_some_and(|s| s.state() == State::Open(id));
        match event {
            event::Kind::Answer(answer) if is_open(answer.shard) => self.handle_answer(now, answer),
            event::Kind::Delivery(delivery) if is_open(delivery.shard) => self.handle_delivery(delivery),
            event::Kind::Finished(finished) if is_open(finished.shard) => self.handle_finished(finished),
            event::Kind::Interrupt(interrupt) if is_open(interrupt.shard) => {
                self.handle_interrupt(now, interrupt)
            }
            event::Kind::Invite(invite) if is_open(invite.shard) => self.handle_invite(now, id, invite),
            event::Kind::Offer(offer) if is_open(offer.shard) => self.handle_offer(now, offer),
            event::Kind::Rejoin(wire::Rejoin { shard, member }) if is_open(shard) => {
                self.handle_rejoin(now, MemberId(member), ShardId(shard))
            }
            event::Kind::Opened(opened) => self.handle_opened(now, id, node, opened),
            event::Kind::Closed(route) => self.handle_closed(now, id, route),
            event::Kind::Route(route) => self.handle_route(now, route),
            event::Kind::Renewed(renewed) => self.bearer.renewed(now, renewed),
            event::Kind::SlowDown(_) => self.handle_slow_down(now, id),
            event::Kind::Spacing(micros) => {
                if let Some(connection) = self.connections.get_mut(id) {
                    connection.spacing.set_slot(Duration::from_micros(micros.into()));
                }
            }
            event::Kind::Unheard(wire::Unheard { nodes }) => {
                if let Some(connection) = self.connections.get_mut(id) {
                    connection.unheard = nodes;
                }
            }
            event::Kind::Placed(placed) => self.handle_placed(&placed),
            event::Kind::Newest(version) => {
                self.connections.get_mut(id).into_iter().for_each(|connection| connection.offered = version);
                self.take_up_offer();
            }
            event::Kind::ClusterDiff(diff) => self.learn_diff(now, &diff),
            event::Kind::Cluster(cluster) => self.learn_cluster(now, cluster.into()),
            _ => {}
        }
    }
}
