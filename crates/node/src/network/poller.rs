//! A worker's sockets: waiting for them, reading them, and passing their frames to the broker.
//!
//! A step reads from every other node, but only so much from clients, who take turns. So a flood of calls makes its
//! senders wait in their own sockets, and never starves replication or heartbeats.
//!
//! A read or a write costs as much as several messages, however little it carries. So each of several workers serves its
//! clients only once in an [interval](Network::set_client_interval), and their sockets do not wake it in between.
//! That pass is done in [slices](PASS_SLICE), one in each step, since a commit waits for about five steps of other workers.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use runnel_cluster::peer::Lane;
use runnel_engine::Node;
use runnel_proto::packing::{MAX_SLOTS, Unpacker, is_packed};
use runnel_proto::{Error, NodeId, frame};

use super::connection::{Connection, Ending, Party};
use super::frames::Postponed;
use super::{Broker, Network, READ_BYTES};
use crate::limits::Share;
use crate::log_queue::LogQueue;
use crate::overload::{Overload, Senders};
use crate::stages::{Stage, Stages};
use crate::time_slice::TimeSlice;
use crate::uptime::StepClock;

/// The tokens that are no connection's key.
pub const WAKER: Token = Token(usize::MAX);
pub(super) const LISTENER: Token = Token(usize::MAX - 1);

/// How much a step reads from all clients together.
const STEP_CLIENT_BYTES: usize = 512 << 10;
/// How long a step spends on the pass over the clients, unless the last pass was unfinished when this one began (journal 4053).
const PASS_SLICE: Duration = Duration::from_micros(300);
/// How much a step reads from each other node.
const STEP_NODE_BYTES: usize = 4 << 20;
/// A client is not read from while it leaves this much unread. Deliveries stop long before.
const CLIENT_BACKLOG_BYTES: usize = 32 << 20;
/// How often a client hears that its frame is still arriving. A client suspects a node that is silent for 1 s.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// A buffer for frames that has grown to this is not kept.
const MAX_SPARE_BYTES: usize = 2 << 20;

pub struct Poller {
    /// The worker's number.
    pub(super) index: usize,
    pub clock: StepClock,
    /// Of the poll in which the worker sleeps. That has its links to other nodes.
    registry: Registry,
    /// Has the clients while they are served only once in an interval.
    clients: Poll,
    client_events: Option<Events>,
    pub(super) client_interval: Duration,
    clients_due_at: Instant,
    /// When the present pass over the clients began, and the one before it.
    pub(super) pass_began_at: Instant,
    pub(super) previous_pass_began_at: Instant,
    is_pass_sliced: bool,
    /// When this step's slice of the pass ends.
    slice_ends_at: Option<Instant>,
    /// Connections that may have bytes to read. One that has been closed or moved since is skipped.
    clients_to_read: VecDeque<(usize, Instant)>,
    /// The sum of the waits of those that have been read since the last report, and their number.
    client_waits: (Duration, u32),
    nodes_to_read: Vec<usize>,
    pub(super) postponed: Postponed,
    /// The bytes of clients' frames that this part of the step has passed to the broker.
    pub(super) parsed: usize,
    /// The time that this part of the step has.
    pub(super) time_slice: TimeSlice,
    overload: Overload,
    pub(super) senders: Senders,
    scratch: Vec<u8>,
    /// Other nodes' frames are received in this, so that it stays in the processor's cache.
    spare_for_nodes: BytesMut,
    /// What another node's last packed frame stood for.
    unpacked: Vec<u8>,
    /// Clients that have staged output.
    pub(super) to_write: Vec<usize>,
    pub(super) has_large_write: bool,
    /// The clients' interval has ended, and some of them have yet to be written to.
    pub(super) is_write_due: bool,
    /// The same for a slot of spaced writes, or for any interval if there are none.
    pub(super) has_slot_begun: bool,
    pub(super) for_control: ForControl,
    /// When each piece of the staged output was made, and its size.
    pub(super) unwritten: Vec<(Instant, usize)>,
    pub stages: Stages,
}

/// What a worker has found, and only the control step can act on.
#[derive(Default)]
pub(super) struct ForControl {
    /// Of the listener, and of connections that have yet to prove who they are.
    pub events: Vec<Event>,
    pub endings: Vec<(usize, Ending)>,
    /// Frames for these were dropped, for lack of a link.
    pub unlinked: Vec<(NodeId, Lane)>,
}

impl Poller {
    pub fn new(index: usize, registry: &Registry, clock: StepClock) -> io::Result<Poller> {
        Ok(Poller {
            index,
            registry: registry.try_clone()?,
            clients: Poll::new()?,
            client_events: None,
            client_interval: Duration::ZERO,
            clients_due_at: clock.now(),
            pass_began_at: clock.now(),
            previous_pass_began_at: clock.now(),
            is_pass_sliced: false,
            slice_ends_at: None,
            clock,
            clients_to_read: VecDeque::new(),
            client_waits: Default::default(),
            nodes_to_read: Vec::new(),
            postponed: Postponed::default(),
            parsed: 0,
            time_slice: TimeSlice::begin(),
            overload: Overload::default(),
            senders: Senders::default(),
            scratch: vec![0; READ_BYTES],
            spare_for_nodes: BytesMut::new(),
            unpacked: Vec::new(),
            to_write: Vec::new(),
            has_large_write: false,
            is_write_due: false,
            has_slot_begun: false,
            for_control: ForControl::default(),
            unwritten: Vec::new(),
            stages: Stages::default(),
        })
    }

    /// Where a connection's socket is registered while this worker has it.
    pub(super) fn registry_for(&self, connection: &Connection) -> &Registry {
        if connection.is_welcomed && self.has_client_interval() {
            self.clients.registry()
        } else {
            &self.registry
        }
    }

    /// Takes a connection over, with whatever it has waiting.
    pub(super) fn adopt(&mut self, key: usize, connection: &mut Connection) -> io::Result<()> {
        let socket = &mut SourceFd(&connection.link.outlet.as_raw_fd());
        self.registry_for(connection).register(
            socket,
            Token(key),
            Interest::READABLE | Interest::WRITABLE,
        )?;
        connection.queued = false;
        self.queue(key, connection);
        if connection.rest.is_some() {
            self.postponed.push(key);
        }
        if !connection.staged.is_empty() {
            self.to_write.push(key);
        }
        Ok(())
    }

    pub fn client_interval(&self) -> Duration {
        self.client_interval
    }

    pub fn has_client_interval(&self) -> bool {
        !self.client_interval.is_zero()
    }

    /// How long the worker may sleep, as far as its sockets are concerned.
    pub fn idle_for(&self, may_read_clients: bool) -> Duration {
        let until_clients = match self.has_client_interval() {
            true => self.clients_due_at.saturating_duration_since(Instant::now()),
            false if !self.to_write.is_empty() => Duration::ZERO,
            false => Duration::MAX,
        };
        match may_read_clients {
            _ if !self.nodes_to_read.is_empty() || self.is_write_due => Duration::ZERO,
            true if !self.clients_to_read.is_empty() => Duration::ZERO,
            true => until_clients.min(self.postponed.idle_for()),
            false => until_clients,
        }
    }

    pub fn wants_control(&self) -> bool {
        let ForControl { events, endings, unlinked } = &self.for_control;
        !events.is_empty() || !endings.is_empty() || !unlinked.is_empty()
    }

    /// The part of a control step in which the only worker reads its sockets.
    pub fn serve_alone(&mut self, events: &Events, network: &Network, log: &LogQueue, broker: &mut Node) {
        (self.clock, self.slice_ends_at) = (network.clock, None);
        (self.previous_pass_began_at, self.pass_began_at) = (self.clock.now(), self.clock.now());
        self.handle_events(events, network, broker);
        self.read_nodes(network, broker);
        self.read_clients(network, log, broker, || false);
        // Other workers may have left some output behind.
        (self.is_write_due, self.has_slot_begun) = (true, true);
        self.write_to_clients(network, broker, || false);
    }

    /// Takes the events of one of its polls.
    pub fn handle_events(&mut self, events: &Events, network: &Network, broker: &mut impl Broker) {
        for event in events {
            let key = event.token().0;
            match event.token() {
                WAKER => {}
                _ if network.connections.worker(key).is_none() => self.for_control.events.push(event.clone()),
                _ => self.with(key, network, |poller, connection| {
                    if connection.note_event(event) {
                        connection.flush(broker, &network.totals)?;
                    }
                    poller.queue(key, connection);
                    Ok(())
                }),
            }
        }
    }

    /// Acts on a connection, if it is still this worker's.
    pub(super) fn with(
        &mut self,
        key: usize,
        network: &Network,
        act: impl FnOnce(&mut Poller, &mut Connection) -> Result<(), Ending>,
    ) {
        if network.connections.worker(key) == Some(self.index)
            && let Some(mut connection) = network.connections.lock(key)
            && let Err(ending) = act(self, &mut connection)
        {
            if matches!(ending, Ending::Rejected(_)) {
                connection.is_rejected = true;
                connection.drop_input(&network.totals);
                self.queue(key, &mut connection);
            }
            self.for_control.endings.push((key, ending));
        }
    }

    pub(super) fn queue(&mut self, key: usize, connection: &mut Connection) {
        match connection.party {
            _ if !connection.readable || connection.queued => return,
            Party::Client(_) if connection.unsent > CLIENT_BACKLOG_BYTES || connection.is_held_back() => {
                return;
            }
            Party::Node(_) => self.nodes_to_read.push(key),
            _ => self.clients_to_read.push_back((key, self.clock.now())),
        }
        connection.queued = true;
    }

    /// Passes to the broker what other nodes have sent.
    pub fn read_nodes(&mut self, network: &Network, broker: &mut impl Broker) {
        for key in std::mem::take(&mut self.nodes_to_read) {
            self.read_from(key, STEP_NODE_BYTES, network, broker);
        }
    }

    /// If the clients' interval is over, finds those that have sent something, and has all written to. Call it in each step.
    pub fn begin_slice(&mut self, network: &Network, broker: &mut impl Broker) {
        if self.has_client_interval() && self.clock.now() >= self.clients_due_at {
            self.begin_client_pass(network, broker);
        }
        self.slice_ends_at = self.is_pass_sliced.then(|| Instant::now() + PASS_SLICE);
    }

    pub fn has_further_slice(&self) -> bool {
        self.slice_ends_at.is_some() && self.is_write_due
    }

    pub(super) fn is_slice_over(&self) -> bool {
        self.slice_ends_at.is_some_and(|at| Instant::now() >= at)
    }

    fn begin_client_pass(&mut self, network: &Network, broker: &mut impl Broker) {
        let now = self.clock.now();
        self.is_pass_sliced = !self.is_write_due && self.clients_to_read.is_empty();
        self.clients_due_at = self.clock.next_multiple_of(self.client_interval);
        self.previous_pass_began_at = std::mem::replace(&mut self.pass_began_at, now);
        self.is_write_due = true;
        self.has_slot_begun |= self.begins_slot(network);
        if network.spaces_writes() {
            self.sort_writes_by_host(network);
        }
        // There is room for an event of every connection, so one call finds them all.
        let wanted = network.connections.len().next_power_of_two();
        let kept = self.client_events.take().filter(|events| events.capacity() >= wanted);
        let mut events = kept.unwrap_or_else(|| Events::with_capacity(wanted));
        poll(&mut self.clients, &mut events, Duration::ZERO);
        self.handle_events(&events, network, broker);
        self.client_events = Some(events);
    }

    /// For how long the client whose turn is next has been waiting to be read.
    pub fn oldest_client_wait(&self) -> Duration {
        self.clients_to_read.front().map_or(Duration::ZERO, |&(_, since)| self.clock.now() - since)
    }

    /// Passes to the broker some of what clients have sent.
    pub fn read_clients(
        &mut self,
        network: &Network,
        log: &LogQueue,
        broker: &mut impl Broker,
        must_stop: impl Fn() -> bool,
    ) {
        let mut total = 0;
        (self.parsed, self.time_slice) = (0, TimeSlice::begin());
        while let Some((key, since)) =
            self.clients_to_read.pop_front_if(|_| total.max(self.parsed) < STEP_CLIENT_BYTES)
        {
            let (sum, count) = self.client_waits;
            self.client_waits = (sum + self.clock.now().saturating_duration_since(since), count + 1);
            broker.handle_behind(self.overload.after_wait(since, self.clock.now()));
            let bytes = self.read_from(key, READ_BYTES, network, broker);
            // Its bytes have arrived since the pass before the one that found them, at times that the socket does not tell.
            let unnoticed = (self.pass_began_at - self.previous_pass_began_at) / 2;
            self.stages.record(Stage::Socket, unnoticed + since.elapsed(), bytes);
            total += bytes.max(1);
            if must_stop() || self.is_slice_over() || self.time_slice.is_over() {
                break;
            }
        }
        let heavy = self.senders.pick_heavy(self.clients_to_read.is_empty(), self.clock.now());
        for id in heavy.into_iter().chain(self.postponed.pick_heavy(self.clock.now())) {
            broker.slow_down(id);
        }
        self.take_postponed(network, log, broker);
    }

    /// For how long clients have waited to be read since the last call, on average.
    pub fn take_mean_client_wait(&mut self) -> Duration {
        let (sum, count) = std::mem::take(&mut self.client_waits);
        sum / count.max(1)
    }

    fn read_from(&mut self, key: usize, budget: usize, network: &Network, broker: &mut impl Broker) -> usize {
        let mut total = 0;
        self.with(key, network, |poller, connection| {
            connection.queued = false;
            if poller.is_write_due && !connection.staged.is_empty() && !network.spaces_writes() {
                // The write carries TCP's acknowledgment, and the read finds the socket in the processor's cache. If the
                // write fails, the client's last calls must still be read.
                connection.written_in_pass = Some(poller.pass_began_at);
                let ending = connection.flush(broker, &network.totals).err();
                poller.for_control.endings.extend(ending.map(|ending| (key, ending)));
            }
            while connection.readable && total < budget && !connection.is_held_back() {
                if matches!(connection.party, Party::Node(_)) && connection.link.received.is_empty() {
                    connection.link.received = std::mem::take(&mut poller.spare_for_nodes);
                }
                let most = network.read_size(connection);
                let count = match std::mem::take(&mut connection.has_early_frames) {
                    true => 0,
                    false => connection.read(&mut poller.scratch[..most]).map_err(|_| Ending::Broken)?,
                };
                total += count;
                let (unparsed, now) = (connection.link.received.len(), poller.clock.keep_up(broker));
                if matches!(connection.party, Party::Node(_)) {
                    connection.heard_at = now;
                }
                if let Party::Client(id) = connection.party {
                    poller.senders.count(id, connection.share.as_ref().map(Share::subject), count);
                }
                poller.parse(key, connection, network, broker).map_err(Ending::Rejected)?;
                connection.count_half_sent(unparsed, now, &network.totals);
                if count > 0 {
                    connection.read_at = now;
                    tell_progress(connection, now, broker);
                    poller.tell_spacing(key, connection, network);
                }
            }
            poller.queue(key, connection);
            Ok(())
        });
        total
    }

    pub(super) fn parse(
        &mut self,
        key: usize,
        connection: &mut Connection,
        network: &Network,
        broker: &mut impl Broker,
    ) -> Result<(), Error> {
        match connection.party {
            Party::Client(id) if !connection.is_rejected => {
                while connection.rest.is_none()
                    && let Some(frame) =
                        frame::split_within(&mut connection.link.received, network.limits.frame_bytes)?
                {
                    self.take_frame(key, connection, id, frame, broker)?;
                }
                connection.seek_admission(&network.intake, self.clock.now());
            }
            Party::Node(node) => {
                let received = &mut connection.link.received;
                frame::take_all(received, |frame| {
                    let mut frame: &[u8] = frame;
                    if is_packed(frame) {
                        let unpacker =
                            connection.unpacker.get_or_insert_with(|| Box::new(Unpacker::new(MAX_SLOTS)));
                        unpacker.unpack_into(frame, &mut self.unpacked)?;
                        frame = &self.unpacked;
                    }
                    frame::copied_items(frame)
                        .try_for_each(|item| item.map(|item| broker.handle_peer(node, item)))
                })?;
                if received.is_empty() && !received.try_reclaim(MAX_SPARE_BYTES) {
                    self.spare_for_nodes = std::mem::take(received);
                }
            }
            _ => connection.link.received.clear(),
        }
        connection.link.release_buffer();
        Ok(())
    }
}

/// Answers the bytes of a frame that is slow to arrive as if they were a ping. The client's own ping waits behind
/// that frame, and it cannot see how much has left its buffers, so it would take the node for dead.
pub(super) fn tell_progress(connection: &mut Connection, now: Instant, broker: &mut impl Broker) {
    if let Party::Client(id) = connection.party
        && let Some(since) = connection.half_sent_at
        && now >= since.max(connection.progress_told_at) + PROGRESS_INTERVAL
    {
        connection.progress_told_at = now;
        broker.handle_ping(id);
    }
}

/// Waits for events. A process that was stopped is interrupted here, and must see its sockets before it judges their silence.
pub fn poll(poll: &mut Poll, events: &mut Events, mut timeout: Duration) {
    while let Err(error) = poll.poll(events, Some(std::mem::take(&mut timeout))) {
        assert_eq!(error.kind(), ErrorKind::Interrupted, "only wrong arguments make a poll fail");
    }
}
