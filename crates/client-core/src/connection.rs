//! One connection: when it has something to send, and whether it is alive.
//!
//! It holds no calls, only the names of the shards that have some. They are encoded when the driver is
//! ready to write, so a stalled socket costs no memory, and a call that never left can be refused.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::BytesMut;
use runnel_proto::packing::Client;
use runnel_proto::spacing::Spacing;
use runnel_proto::wire::{Call, Empty, Request, request};
use runnel_proto::{NodeId, ShardId, frame};

use super::agenda::{Agenda, ConnectionId, Output, Timer};
use crate::time::Instant;

/// How long a commit or a credit waits for an urgent request to ride with.
pub(crate) const LINGER: Duration = Duration::from_millis(5);
/// How often the health of connections is looked at. Silence is counted in sweeps and not in time, so
/// that a client that was itself paused does not blame its nodes.
pub(crate) const SWEEP: Duration = Duration::from_millis(250);
/// 1 s: a connection that owes an answer and is silent for longer is pinged.
const SUSPECT_SWEEPS: u32 = 4;
/// 3 s: a connection is dead if it takes longer to welcome the client, or to react to a ping.
const DEAD_SWEEPS: u32 = 12;
/// 1 s: a server that takes longer to welcome the client is dialled again meanwhile. It may be a load balancer that
/// has picked a frozen node.
const REDIAL_SWEEPS: u32 = 4;
/// 5 s: a connection on which nothing was sent for this long is pinged. That keeps it open, and is the
/// only way for an idle holder to learn that its node has lost power and come back.
const KEEP_ALIVE_SWEEPS: u32 = 20;

/// The moments of the sweeps, which are the quarters of a second of the time of day.
#[derive(Debug)]
pub(crate) struct Sweeps {
    start: Instant,
    since_epoch: Duration,
}

impl Sweeps {
    pub fn new(start: Instant, since_epoch: Duration) -> Sweeps {
        Sweeps { start, since_epoch }
    }

    pub fn time_of_day(&self, at: Instant) -> Duration {
        self.since_epoch + (at - self.start)
    }

    /// The one that follows a sweep at `now`. It is at least half a [`SWEEP`] away, however late that was.
    pub fn after(&self, now: Instant) -> Instant {
        let earliest = now + SWEEP / 2;
        let past = self.time_of_day(earliest).as_nanos() % SWEEP.as_nanos();
        earliest + SWEEP - Duration::from_nanos(past as u64)
    }
}

/// Whom a connection is meant to reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Target {
    /// Whichever node is at its address, and has not said yet which it is.
    Anyone,
    Node(NodeId),
}

/// How soon something has to be sent.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Haste {
    Now,
    By(Instant),
}

/// Takes requests: as bytes, or one at a time as values.
pub(crate) trait Outlet {
    fn put(&mut self, request: request::Kind);

    fn put_call(&mut self, call: &Call) {
        self.put(request::Kind::Call(call.clone()));
    }
}

impl Outlet for frame::Writer {
    fn put(&mut self, request: request::Kind) {
        self.push(&Request { kind: Some(request) });
    }

    fn put_call(&mut self, call: &Call) {
        self.push_call(call);
    }
}

impl Outlet for Request {
    fn put(&mut self, request: request::Kind) {
        self.kind = Some(request);
    }
}

#[derive(Debug)]
pub(crate) struct Connection {
    id: ConnectionId,
    pub target: Target,
    pub address: String,
    /// The node at `address` is asked to relay the connection to its target.
    pub is_relayed: bool,
    pub welcomed: bool,
    pub preamble_sent: bool,
    pub is_established: bool,
    /// Which of the client's access tokens was in its `Hello`, and which it was given last.
    pub first_edition: u64,
    pub edition: u64,
    /// Set before each sweep if the node owes an answer.
    pub awaited: bool,
    /// The version of the description that the node has offered, until it is asked for.
    pub offered: u64,
    /// The members from which the node has last said that it does not hear.
    pub unheard: Vec<u32>,
    /// The start of a frame whose end has not arrived.
    pub received: BytesMut,
    pub packing: Client,
    /// It counts by the time of day.
    pub spacing: Spacing,
    /// What belongs to no session. It goes first.
    requests: VecDeque<request::Kind>,
    /// The shards that may have something to send. They take turns.
    shards: VecDeque<ShardId>,
    due: Option<Haste>,
    silent_sweeps: u32,
    unused_sweeps: u32,
    pinged: bool,
}

impl Connection {
    pub fn new(id: ConnectionId, target: Target, address: String) -> Connection {
        Connection {
            id,
            target,
            address,
            is_relayed: false,
            welcomed: false,
            preamble_sent: false,
            is_established: false,
            first_edition: 0,
            edition: 0,
            awaited: false,
            offered: 0,
            unheard: Vec::new(),
            received: BytesMut::new(),
            packing: Client::default(),
            spacing: Spacing::default(),
            requests: VecDeque::new(),
            shards: VecDeque::new(),
            due: None,
            silent_sweeps: 0,
            unused_sweeps: 0,
            pinged: false,
        }
    }

    /// The node at the other end, once it has welcomed the client.
    pub fn node(&self) -> Option<NodeId> {
        match self.target {
            Target::Node(node) if self.welcomed => Some(node),
            _ => None,
        }
    }

    pub fn send(&mut self, request: request::Kind, agenda: &mut Agenda) {
        self.requests.push_back(request);
        self.hasten(Haste::Now, agenda);
    }

    /// Notes that a shard has something to send.
    pub fn enlist(&mut self, shard: ShardId, haste: Haste, agenda: &mut Agenda) {
        if !self.shards.contains(&shard) {
            self.shards.push_back(shard);
        }
        self.hasten(haste, agenda);
    }

    pub fn hasten(&mut self, haste: Haste, agenda: &mut Agenda) {
        match (self.due, haste) {
            (Some(Haste::Now), _) => return,
            (Some(Haste::By(set)), Haste::By(at)) if set <= at => return,
            (Some(Haste::By(set)), _) => agenda.cancel(set, Timer::Linger(self.id)),
            (None, _) => {}
        }
        match haste {
            Haste::Now => agenda.emit(Output::Transmit(self.id)),
            Haste::By(at) => agenda.set(at, Timer::Linger(self.id)),
        }
        self.due = Some(haste);
    }

    pub fn is_lingering(&self) -> bool {
        matches!(self.due, Some(Haste::By(_)))
    }

    /// Puts out the next request, if anything is urgent. Then everything that was waiting goes too.
    ///
    /// This and `put_next_of_shard` return whether there was one.
    pub fn put_next<O: Outlet>(
        &mut self,
        outlet: &mut O,
        mut put_next_of_shard: impl FnMut(ShardId, &mut O) -> bool,
    ) -> bool {
        if !matches!(self.due, Some(Haste::Now)) {
            return false;
        }
        let mut is_put = self.requests.pop_front().map(|request| outlet.put(request)).is_some();
        while !is_put && let Some(shard) = self.shards.pop_front() {
            is_put = put_next_of_shard(shard, outlet);
            if is_put {
                self.shards.push_back(shard);
            }
        }
        match is_put {
            true => self.unused_sweeps = 0,
            false => self.due = None,
        }
        is_put
    }

    /// Any bytes from the node show that it is alive.
    pub fn heard(&mut self) {
        self.silent_sweeps = 0;
        self.pinged = false;
    }

    /// Whether the node has welcomed the client, and has not left a ping unanswered for a whole sweep.
    pub fn is_responsive(&self) -> bool {
        self.welcomed && !(self.pinged && self.silent_sweeps > 0)
    }

    /// Whether a second connection to the same address would be of no use for finding a node.
    pub fn occupies_address(&self) -> bool {
        !self.is_relayed && (self.welcomed || self.silent_sweeps < REDIAL_SWEEPS)
    }

    /// Pings the node, unless a ping or the `Welcome` is already awaited.
    pub fn ping(&mut self, agenda: &mut Agenda) {
        if self.welcomed && !self.pinged {
            (self.pinged, self.silent_sweeps, self.unused_sweeps) = (true, 0, 0);
            self.send(request::Kind::Ping(Empty {}), agenda);
        }
    }

    /// Pings if it is time to, and returns whether the connection is still to be trusted.
    pub fn sweep(&mut self, agenda: &mut Agenda) -> bool {
        let awaited = std::mem::take(&mut self.awaited);
        self.unused_sweeps = self.unused_sweeps.saturating_add(1);
        self.silent_sweeps += 1;
        if self.pinged || !self.welcomed {
            return self.silent_sweeps <= DEAD_SWEEPS;
        }
        if !awaited {
            self.silent_sweeps = 0;
        }
        if self.silent_sweeps > SUSPECT_SWEEPS || self.unused_sweeps >= KEEP_ALIVE_SWEEPS {
            self.ping(agenda);
        }
        true
    }
}
