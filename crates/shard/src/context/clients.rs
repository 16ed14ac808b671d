//! The node's client connections as one worker has them, each with the output and the ready set of that worker's shards.
//!
//! A connection's ready set holds what has something to send and waits for its turn. It is served first come, first
//! served, a bounded piece at a time, and only while the connection has room. So a frozen client costs its own queue and
//! nothing else, and no channel is ever polled. What needs the disk waits apart for a slot of its [kind](ReadKind), so
//! a connection's backlogs hold up neither its pages nor its holds that are nearly caught up.
//!
//! Holds whose suspension or back-off has ended enter the ready sets at a limited pace, because thousands can be due at
//! one instant. They enter one connection at a time, so that their messages and commits share packets. A hold that
//! commits promptly shows that its consumer and the cluster keep up, and gets most of its turn's cost back. So the pace rises
//! for as long as commits stay prompt, and falls back as soon as they do not.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use runnel_model::command::ClientId;
use runnel_model::config::{PerConnection, TICK};
use runnel_model::ids::{ConnectionId, Map, SubjectId};
use runnel_model::memory::MemoryBudget;
use runnel_model::shares::Shares;
use runnel_model::time::Instant;
use runnel_proto::grants::Grants;
use runnel_proto::packing::UNKNOWN_WRITER;
use runnel_proto::wire::{Event, Hello, Request, event};
use runnel_proto::{Code, Error, ShardId, frame};

use super::buffers::SpareBuffers;
use super::connection::SharedConnection;
use super::pins::{Pinner, Pins};
use super::read_slots::{Claim, ReadKind, Slots};
use super::relay::Relay;
use super::{Deadline, Lane, Pin, Shared};
use crate::audit::Act;
use crate::prefetch::{prefetch_line, prefetch_room};
use crate::state::HoldId;

/// How much one iteration of the engine serves from memory to holds and listings, and again to calls, so that live messages go between.
/// Holds and listings then wait for the next. Any caller can repeat a large read, so those go to the disk, where subjects take turns.
const MAX_COPIED_BYTES: usize = 4 << 20;
/// A connection is closed when one turn has this much for it. Deliveries and pages stop long before, but one
/// frame can ask a million small questions, and their answers would take gigabytes.
const MAX_TURN_BYTES: usize = 64 << 20;
/// Deliveries and pages wait for the next turn once this one has so much for all connections together.
const ALL_TURN_BYTES: usize = 128 << 20;
/// A connection is closed when its ready set has this many more turns than twice what could still use them.
const MAX_STALE_TURNS: usize = 1 << 16;
/// Clients with tokens may together have this many times what one connection may, or may by default if that is more.
const NODE_FACTOR: usize = 4;
/// A subject with no more holds, or no more reads that wait, is served also when the node is short of room for them.
const MODEST: usize = 1_024;
/// How many of a connection's resumed holds enter its ready set together.
const RESUMED_AT_ONCE: usize = 16;
/// A resumed hold's commit is prompt if it is applied within this time. Live messages may wait about as long behind a crowd.
const PROMPT: Duration = Duration::from_millis(25);
/// A hold that commits promptly costs only this part of a turn, so the pace can rise so many times.
const MAX_SPEED_UP: u32 = 8;
/// Output below this part of a connection's room is not counted on its way to the socket, which spares a shared write.
const UNCOUNTED_OUTPUT_DIVISOR: usize = 16;
/// An idle client pings every five seconds.
const LATELY: Duration = Duration::from_secs(6);

/// A place in a ready set. It may be out of date when its turn comes.
#[derive(Clone, Copy, Debug)]
pub enum Turn {
    Hold(HoldId),
    /// A `read` or a `list`.
    Page {
        number: u32,
    },
    Follow {
        number: u32,
    },
}

/// What waits for the verdict on an access token.
pub enum Verifying {
    /// With the requests that have come since, and their size.
    Hello { hello: Hello, early: Vec<Request>, bytes: usize },
    /// With the newest token that has come since.
    Renewal { next: Option<String> },
}

/// Only the first worker has a connection that has not been welcomed. From then on every worker has it.
#[derive(Default)]
pub struct Connection {
    pub shared: Arc<SharedConnection>,
    /// Set by its `Hello`.
    pub client: Option<ClientId>,
    /// The subject of its access token.
    pub subject: SubjectId,
    pub name: String,
    /// What it may do, once it has been welcomed, unless that is everything.
    pub grants: Option<Arc<Grants>>,
    pub verifying: Option<Box<Verifying>>,
    /// Set in place of `client` if its `Hello` is for another node, until the driver takes the connection.
    pub relay: Option<Box<Relay>>,
    /// It has come through a relay, whose failure looks the same as the client's.
    pub is_relayed: bool,
    /// The other nodes through which it has come.
    pub relays: Box<[runnel_proto::NodeId]>,
    /// What its first relay calls it, or 0.
    pub relay_id: u64,
    /// It has shown a node's certificate.
    pub is_node: bool,
    /// The version of a description that the client lacks, which is offered in the next packet that it gets anyway.
    pub offer: Option<u64>,
    /// Nothing more is taken from it, and it is closed once its output has gone.
    pub closing: bool,
    out: frame::Writer,
    ready: VecDeque<(ShardId, Turn)>,
    /// For each [`ReadKind`].
    slots: [Slots; ReadKind::ALL.len()],
    /// Holds whose pause has ended, and that wait to enter `ready`.
    resumed: VecDeque<(ShardId, HoldId)>,

    listed: bool,
}

impl Connection {
    /// Tells the audit log of a request, if there is such a log.
    pub fn report(&self, act: Act, refusal: Option<&Error>) {
        if let Some(trail) = self.shared.trail.get() {
            trail.report(self.grants.as_deref(), act, refusal);
        }
    }

    fn turn_users(&self) -> usize {
        self.shared.holds.get() + self.shared.follows.get() + self.shared.waiting_pages.get()
    }

    fn turns(&self) -> usize {
        self.ready.len() + self.slots.iter().map(|slots| slots.waiting.len()).sum::<usize>()
    }

    fn has_free_slot(&self, kind: ReadKind) -> bool {
        self.slots[kind as usize].taken < kind.slots()
    }

    /// What has waited for a slot comes first, so that no new turn takes it.
    fn next_turn(&mut self) -> Option<(ShardId, Turn)> {
        let may_go =
            |&kind: &ReadKind| self.has_free_slot(kind) && !self.slots[kind as usize].waiting.is_empty();
        match ReadKind::ALL.into_iter().find(may_go) {
            Some(kind) => {
                self.slots[kind as usize].waiting.pop_front().map(|(shard, (turn, _))| (shard, turn))
            }
            None => self.ready.pop_front(),
        }
    }

    fn has_too_many_turns(&self) -> bool {
        let turns = self.turns();
        turns > MAX_STALE_TURNS && turns > 2 * self.turn_users() + MAX_STALE_TURNS
    }
}

struct Refund {
    amount: Duration,
    until: Instant,
}

pub struct Clients {
    /// The index of the worker that has these.
    worker: usize,
    pub all: Map<ConnectionId, Connection>,
    pub by_relay_id: Map<u64, ConnectionId>,
    pub(super) probes: Shared<Map<ConnectionId, super::probes::Probe>>,
    /// Connections and renewals that were refused for a missing, bad or expired access token.
    pub refused_tokens: u64,
    /// Calls and requests that an access token did not grant.
    pub forbidden: u64,
    room: usize,
    /// Clients together have left much unread, so one whose socket is full gets less room.
    pub is_short: bool,
    shared_floor: PerConnection,
    /// Of the connections that have a token: their holds, and their follows and pages that wait.
    holds: Shared<Shares>,
    waiting_reads: Shared<Shares>,
    pins: Shared<Pins>,
    /// All output that the driver has yet to take.
    gathered: usize,
    /// How much of that is messages that had waited, and were still in memory.
    copied_for_holds: usize,
    copied_for_calls: usize,
    with_output: Vec<ConnectionId>,
    pub spare_buffers: SpareBuffers,
    /// Those whose ready sets may be worth serving.
    to_serve: VecDeque<ConnectionId>,
    /// Those that have resumed holds, each behind its [rank](Self::ranked).
    resuming: Lane<(u64, ConnectionId)>,
    /// The holds that have just left that lane, each with what a prompt commit gives back. Only keys are looked up.
    unconfirmed: Map<(ShardId, HoldId), Refund>,
    /// When to forget those whose time has passed.
    prune_at: Instant,
    seed: u64,
}

impl Clients {
    pub fn new(room: usize, shared_floor: PerConnection, seed: u64) -> Clients {
        Clients {
            worker: 0,
            all: Map::default(),
            refused_tokens: 0,
            forbidden: 0,
            room,
            is_short: false,
            shared_floor,
            holds: Shared::default(),
            waiting_reads: Shared::default(),
            pins: Shared::default(),
            by_relay_id: Map::default(),
            probes: Shared::default(),
            gathered: 0,
            copied_for_holds: 0,
            copied_for_calls: 0,
            with_output: Vec::new(),
            spare_buffers: SpareBuffers::default(),
            to_serve: VecDeque::new(),
            resuming: Lane::new(TICK),
            unconfirmed: Map::default(),
            prune_at: Instant::default(),
            seed,
        }
    }

    /// The same connections and limits, for a new worker.
    pub fn for_worker(&self, worker: usize) -> Clients {
        let mut clients = Clients {
            worker,
            probes: self.probes.clone(),
            is_short: self.is_short,
            holds: self.holds.clone(),
            waiting_reads: self.waiting_reads.clone(),
            pins: self.pins.clone(),
            resuming: self.resuming.for_worker(),
            ..Clients::new(self.room, self.shared_floor, self.seed)
        };
        self.all.iter().for_each(|(&id, connection)| clients.mirror(id, connection));
        clients
    }

    /// Takes from the first worker who a client is and what it may do, if it has been welcomed.
    pub fn mirror(&mut self, id: ConnectionId, original: &Connection) {
        if original.client.is_some() {
            let copy = || Connection {
                shared: original.shared.clone(),
                client: original.client,
                subject: original.subject,
                name: original.name.clone(),
                is_relayed: original.is_relayed,
                relays: original.relays.clone(),
                closing: original.closing,
                ..Connection::default()
            };
            self.all.entry(id).or_insert_with(copy).grants.clone_from(&original.grants);
        }
    }

    /// Gives another worker a shard's places in the ready sets.
    pub fn move_shard(&mut self, shard: ShardId, to: &mut Clients) {
        fn transfer<T: Copy>(
            shard: ShardId,
            from: &mut VecDeque<(ShardId, T)>,
            to: &mut VecDeque<(ShardId, T)>,
        ) {
            to.extend(from.iter().filter(|(of, _)| *of == shard));
            from.retain(|(of, _)| *of != shard);
        }
        for (&id, ours) in self.all.iter_mut().filter(|(_, connection)| connection.client.is_some()) {
            let theirs = to.all.get_mut(&id).expect("every worker has every welcomed connection");
            // This worker may have dropped a call, so none that came after it may be taken.
            theirs.closing |= ours.closing;
            transfer(shard, &mut ours.ready, &mut theirs.ready);
            transfer(shard, &mut ours.resumed, &mut theirs.resumed);
            for (ours, theirs) in ours.slots.iter_mut().zip(&mut theirs.slots) {
                transfer(shard, &mut ours.waiting, &mut theirs.waiting);
            }
            if !theirs.resumed.is_empty() {
                to.resuming.join(to.ranked(id));
            }
            to.serve_again(id);
        }
    }

    #[inline]
    pub fn send(&mut self, to: ConnectionId, kind: event::Kind) {
        self.send_with(to, |out| out.push(&Event { kind: Some(kind) }));
    }

    /// Brings what a delivery to a connection reads and writes into the processor's cache.
    #[inline(always)]
    pub fn warm(&self, id: ConnectionId) {
        if let Some(connection) = self.all.get(&id) {
            prefetch_line(&connection.shared.backlog);
            prefetch_room(connection.out.gathered());
        }
    }

    /// Sends the one event that `push` adds.
    #[inline]
    pub fn send_with(&mut self, to: ConnectionId, push: impl FnOnce(&mut frame::Writer)) {
        if let Some(connection) = self.all.get_mut(&to).filter(|connection| !connection.closing) {
            let before = connection.out.len();
            if before == 0 {
                connection.out = frame::Writer::with_buffer(self.spare_buffers.take());
                self.with_output.push(to);
            }
            if let Some(version) = connection.offer.take() {
                connection.out.push(&Event { kind: Some(event::Kind::Newest(version)) });
            }
            connection.closing = connection.out.len() > MAX_TURN_BYTES;
            if connection.closing {
                connection.out.push(&Event { kind: Some(event::Kind::Fatal(asked_too_much())) });
            } else {
                push(&mut connection.out);
            }
            self.gathered += connection.out.len() - before;
        }
    }

    /// Sends to every connection that has been welcomed.
    pub fn broadcast(&mut self, kind: &event::Kind) {
        let welcomed = self.all.iter().filter(|(_, connection)| connection.client.is_some());
        for id in welcomed.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.send(id, kind.clone());
        }
    }

    /// Says why, and has the connection closed.
    pub fn dismiss(&mut self, id: ConnectionId, why: Error) {
        self.send(id, event::Kind::Fatal(why));
        if let Some(connection) = self.all.get_mut(&id) {
            connection.closing = true;
        }
    }

    /// Counts something that costs the node much more than its sender, unless that is too much for this second.
    pub fn charge(&mut self, id: ConnectionId, cost: u32, most: u32, now: Instant) -> Result<(), Error> {
        if self.all.get(&id).is_some_and(|connection| !connection.shared.ask(cost, most, now)) {
            let why =
                "the connection has asked too many costly questions; slow down, or raise --max-questions";
            return Err(Error::new(Code::Overloaded, why));
        }
        Ok(())
    }

    pub fn count_holds(&mut self, id: ConnectionId, change: isize) {
        if let Some(connection) = self.all.get(&id) {
            connection.shared.holds.add(change);
            count_share(&self.holds, connection, change);
        }
    }

    pub fn count_follows(&mut self, id: ConnectionId, change: isize) {
        if let Some(connection) = self.all.get(&id) {
            connection.shared.follows.add(change);
            count_share(&self.waiting_reads, connection, change);
        }
    }

    pub fn count_pages(&mut self, id: ConnectionId, change: isize) {
        if let Some(connection) = self.all.get(&id) {
            connection.shared.waiting_pages.add(change);
            count_share(&self.waiting_reads, connection, change);
        }
    }

    /// Call it only when no shard on any worker has the connection bound.
    pub fn remove(&mut self, id: ConnectionId) {
        if let Some(gone) = self.all.remove(&id) {
            self.by_relay_id.remove(&gone.relay_id);
            self.pins.lock().end_connection(id);
            count_share(&self.holds, &gone, -(gone.shared.holds.take() as isize));
            count_share(
                &self.waiting_reads,
                &gone,
                -((gone.shared.follows.take() + gone.shared.waiting_pages.take()) as isize),
            );
        }
    }

    /// Counts the memory that a hold, a follow or a waiting call has taken or, if `bytes` is negative, given back.
    pub fn count_pinned(&mut self, pinner: Pinner, bytes: isize) {
        if self.all.contains_key(&pinner.connection) {
            self.pins.lock().count(pinner, bytes);
        }
    }

    /// For what a connection pins for its own subject.
    #[inline]
    pub fn pinner(&self, connection: ConnectionId) -> Pinner {
        Pinner { connection, subject: self.all.get(&connection).map_or(SubjectId::NO_TOKEN, |it| it.subject) }
    }

    /// What all of the node's connections have pinned.
    pub fn pinned_bytes(&self) -> u64 {
        self.pins.lock().total() as u64
    }

    /// Whether a subject may pin `bytes` more. Clients without a token count as one.
    pub fn has_room_to_pin(&self, subject: SubjectId, pin: Pin, bytes: usize, budget: MemoryBudget) -> bool {
        self.pins.lock().has_room(subject, pin, bytes, budget)
    }

    /// Whether the node has room for one more hold of a subject, if each connection may have `limit`.
    pub fn has_room_to_hold(&self, subject: SubjectId, limit: usize) -> bool {
        admits(&self.holds, subject, limit.max(self.shared_floor.holds))
    }

    /// Whether the node has room for one more follow, `read` or `list` of a subject, if each connection may have `limit`.
    pub fn has_room_to_read(&self, subject: SubjectId, limit: usize) -> bool {
        admits(&self.waiting_reads, subject, limit.max(self.shared_floor.waiting))
    }

    #[inline]
    pub fn has_room(&self, id: ConnectionId) -> bool {
        self.gathered < ALL_TURN_BYTES
            && self.all.get(&id).is_some_and(|connection| {
                let backlog = connection.shared.backlog.bytes();
                connection.out.len() + backlog < self.room && !(self.is_short && backlog >= self.room / 4)
            })
    }

    /// Whether messages that have come from disk should be read again later instead of being sent now. A connection
    /// has room when its reads begin, but together they can bring many times as much.
    pub fn is_overfed(&self, id: ConnectionId) -> bool {
        self.is_short && !self.has_room(id)
    }

    /// The memory of a connection's ready set, beyond what its holds, follows and pages account for.
    pub fn stale_bytes(&self, id: ConnectionId) -> usize {
        let Some(connection) = self.all.get(&id) else { return 0 };
        let for_slots: usize = connection.slots.iter().map(|slots| slots.waiting.capacity()).sum();
        let turns = connection.ready.capacity() + for_slots;
        turns.saturating_sub(2 * (connection.turn_users() + MODEST)) * size_of::<(ShardId, Turn)>()
    }

    pub fn enqueue(&mut self, id: ConnectionId, shard: ShardId, turn: Turn) {
        // A turn outlives a hold or follow that ends first, and only a client that reads uses its turns up. To pick
        // the stale ones out instead would let a client have the whole set searched again and again.
        if self.all.get(&id).is_some_and(Connection::has_too_many_turns) {
            let why = "the connection goes on asking, and does not read its answers";
            return self.dismiss(id, Error::new(Code::Overloaded, why));
        }
        self.update(id, |connection| connection.ready.push_back((shard, turn)));
    }

    /// Whether a turn that is being served may begin a read.
    pub fn claim_slot(
        &mut self,
        id: ConnectionId,
        kind: ReadKind,
        (shard, turn): (ShardId, Turn),
        deadline: Deadline,
        now: Instant,
    ) -> Claim {
        let connection = self.all.get_mut(&id).expect("it is having its turn");
        match connection.has_free_slot(kind) {
            true => Claim::Granted,
            false => connection.slots[kind as usize].wait(shard, turn, deadline, now),
        }
    }

    /// Whether this iteration of the engine may answer more large reads and follows from memory.
    pub fn may_copy_for_calls(&self) -> bool {
        self.copied_for_calls < MAX_COPIED_BYTES
    }

    pub fn count_copied_for_call(&mut self, bytes: u32) {
        self.copied_for_calls += bytes as usize;
    }

    pub fn count_copied_for_hold(&mut self, bytes: u32) {
        self.copied_for_holds += bytes as usize;
    }

    /// Counts the work for a page of a listing, as if so many bytes had been copied.
    pub fn count_listed(&mut self, bytes: usize) {
        self.copied_for_holds += bytes;
    }

    /// Queues a hold whose suspension or back-off has ended.
    pub fn enqueue_resumed(&mut self, id: ConnectionId, shard: ShardId, hold: HoldId) {
        // A hold that is restarted leaves its entry behind. The limit keeps a client from piling those up.
        match self
            .all
            .get_mut(&id)
            .filter(|connection| connection.resumed.len() < connection.shared.holds.get())
        {
            Some(connection) => {
                connection.resumed.push_back((shard, hold));
                self.resuming.join(self.ranked(id));
            }
            None => self.enqueue(id, shard, Turn::Hold(hold)),
        }
    }

    /// Gives connections an order that differs on every node. Clients connect to all nodes in about the same order, so
    /// in the order of their ids each client would get its share of a crowd from every node at the same moment.
    fn ranked(&self, id: ConnectionId) -> (u64, ConnectionId) {
        (id.0.wrapping_mul(self.seed | 1), id)
    }

    /// Lets resumed holds into their ready sets, one in each `interval` on average unless they commit promptly.
    pub fn admit_resumed(&mut self, interval: Duration, now: Instant) {
        if self.awaits_confirmations() && now >= self.prune_at {
            self.unconfirmed.retain(|_, refund| now <= refund.until);
            self.unconfirmed.shrink_to(4 * self.unconfirmed.len());
            self.prune_at = now + PROMPT;
        }
        while let Some((_, id)) = self.resuming.next(now) {
            let Some(Connection { resumed, ready, .. }) = self.all.get_mut(&id) else { continue };
            let count = resumed.len().min(RESUMED_AT_ONCE);
            for (shard, hold) in resumed.drain(..count) {
                ready.push_back((shard, Turn::Hold(hold)));
                let refund = Refund { amount: interval - interval / MAX_SPEED_UP, until: now + PROMPT };
                self.unconfirmed.insert((shard, hold), refund);
            }
            if !resumed.is_empty() {
                self.resuming.join(self.ranked(id));
            }
            self.resuming.charge(interval * count as u32, now);
            self.update(id, |_| {});
        }
    }

    /// Whether a commit could be that of a hold which has just resumed.
    #[inline]
    pub fn awaits_confirmations(&self) -> bool {
        !self.unconfirmed.is_empty()
    }

    /// A hold has committed.
    pub fn confirm_resumed(&mut self, shard: ShardId, hold: HoldId, now: Instant) {
        if let Some(refund) = self.unconfirmed.remove(&(shard, hold)).filter(|refund| now <= refund.until) {
            self.resuming.refund(refund.amount);
        }
    }

    /// What stands for a message's writer on its way to a client. It differs on each connection, so that it names nobody.
    pub fn writer_tag(&self, to: ConnectionId, writer: Option<SubjectId>) -> u32 {
        if !self.all.get(&to).is_some_and(|connection| connection.shared.unpacks()) {
            return 0;
        }
        writer.map_or(UNKNOWN_WRITER, |writer| writer.pseudonym(self.seed ^ to.0).max(1))
    }

    /// When more resumed holds may enter the ready sets, if any are waiting.
    pub fn resumed_due_at(&self) -> Option<Instant> {
        self.resuming.due_at()
    }

    /// Gives the workers whose ready sets have waited for this connection, and must [serve it again](Self::serve_again).
    #[inline]
    pub fn set_backlog(&self, id: ConnectionId, bytes: usize) -> impl Iterator<Item = usize> + use<> {
        self.all.get(&id).map(|connection| connection.shared.backlog.report(bytes)).into_iter().flatten()
    }

    pub fn serve_again(&mut self, id: ConnectionId) {
        self.update(id, |_| {});
    }

    pub fn read_started(&mut self, id: ConnectionId, kind: ReadKind) {
        self.update(id, |connection| connection.slots[kind as usize].taken += 1);
    }

    pub fn read_finished(&mut self, id: ConnectionId, kind: ReadKind) {
        self.update(id, |connection| connection.slots[kind as usize].taken -= 1);
    }

    /// The same for a read that has had its result.
    pub fn read_ended(&mut self, id: ConnectionId, kind: ReadKind, now: Instant) {
        self.read_finished(id, kind);
        self.update(id, |it| it.slots[kind as usize].note_end(&mut it.ready, now));
    }

    fn update(&mut self, id: ConnectionId, change: impl FnOnce(&mut Connection)) {
        if let Some(connection) = self.all.get_mut(&id) {
            change(connection);
            let is_waiting = connection.turns() != 0;
            if is_waiting && !std::mem::replace(&mut connection.listed, true) {
                self.to_serve.push_back(id);
            }
        }
    }

    /// How many are known to get through. A connection that was cut stays open for much longer.
    pub fn heard_lately(&self, now: Instant) -> u32 {
        self.all.values().filter(|connection| now < connection.shared.heard_at.get() + LATELY).count() as u32
    }

    pub fn may_have_turns(&self) -> bool {
        !self.to_serve.is_empty()
    }

    /// The next turn that can be served now. Connections take theirs in rotation.
    pub fn next_turn(&mut self) -> Option<(ConnectionId, ShardId, Turn)> {
        loop {
            let may_serve = self.gathered < ALL_TURN_BYTES && self.copied_for_holds < MAX_COPIED_BYTES;
            let id = self.to_serve.pop_front_if(|_| may_serve)?;
            let has_room = self.has_room(id) || self.await_room(id);
            let Some(connection) = self.all.get_mut(&id) else { continue };
            match has_room.then(|| connection.next_turn()).flatten() {
                Some((shard, turn)) => {
                    self.to_serve.push_back(id);
                    return Some((id, shard, turn));
                }
                None => {
                    connection.listed = false;
                    for slots in connection.slots.iter_mut().filter(|slots| slots.waiting.is_empty()) {
                        slots.waiting.shrink_to(MODEST);
                    }
                    if connection.ready.is_empty() {
                        connection.ready.shrink_to(MODEST);
                    }
                }
            }
        }
    }

    /// Asks to hear of the driver's next report on a connection. Says whether there is room after all.
    fn await_room(&self, id: ConnectionId) -> bool {
        if let Some(connection) = self.all.get(&id) {
            connection.shared.backlog.block(self.worker);
        }
        self.has_room(id)
    }

    /// A connection's output, and whether it is to be closed after that.
    pub fn poll(&mut self) -> Option<(ConnectionId, Vec<u8>, bool)> {
        loop {
            let Some(id) = self.with_output.pop() else {
                (self.gathered, self.copied_for_holds, self.copied_for_calls) = (0, 0, 0);
                return None;
            };
            if let Some(connection) = self.all.get_mut(&id) {
                if connection.out.len() >= self.room / UNCOUNTED_OUTPUT_DIVISOR {
                    connection.shared.backlog.add(connection.out.len());
                }
                return Some((id, connection.out.take(), connection.closing));
            }
        }
    }
}

/// Clients without a token are trusted: they are the nodes' own, or those of a cluster that trusts everyone.
#[inline]
fn count_share(shares: &Shared<Shares>, connection: &Connection, change: isize) {
    if connection.subject != SubjectId::NO_TOKEN {
        shares.lock().count(connection.subject, change);
    }
}

fn admits(shares: &Shared<Shares>, subject: SubjectId, limit: usize) -> bool {
    subject == SubjectId::NO_TOKEN
        || shares.lock().admits(subject, 1, limit.saturating_mul(NODE_FACTOR), MODEST)
}

#[cold]
fn asked_too_much() -> Error {
    Error::new(Code::Overloaded, "the connection has asked for too much at once")
}

#[cfg(test)]
mod tests {
    use runnel_proto::wire::Empty;

    use super::*;

    const ALICE: SubjectId = SubjectId(1);
    const MALLORY: SubjectId = SubjectId(2);

    fn connected(subjects: impl IntoIterator<Item = SubjectId>) -> Clients {
        let mut clients = Clients::new(1 << 20, PerConnection::default(), 0);
        for (id, subject) in (0..).zip(subjects) {
            clients.all.insert(ConnectionId(id), Connection { subject, ..Connection::default() });
        }
        clients
    }

    #[test]
    fn more_connections_give_a_subject_no_more_room_and_it_leaves_some_for_others() {
        let (mut clients, limits) = (connected([MALLORY; 8]), PerConnection::default());
        for id in (0..8).map(ConnectionId) {
            while clients.all[&id].shared.follows.get() < limits.waiting
                && clients.has_room_to_read(MALLORY, limits.waiting)
            {
                clients.count_follows(id, 1_024);
            }
            while clients.all[&id].shared.holds.get() < limits.holds
                && clients.has_room_to_hold(MALLORY, limits.holds)
            {
                clients.count_holds(id, 1_024);
            }
        }
        assert_eq!(clients.all.values().map(|it| it.shared.follows.get()).sum::<usize>(), 917_504);
        assert_eq!(clients.all.values().map(|it| it.shared.holds.get()).sum::<usize>(), 3_670_016);
        let has_room = |clients: &Clients, subject| {
            [
                clients.has_room_to_read(subject, limits.waiting),
                clients.has_room_to_hold(subject, limits.holds),
            ]
        };
        assert_eq!([has_room(&clients, ALICE), has_room(&clients, SubjectId::NO_TOKEN)], [[true; 2]; 2]);
        clients.remove(ConnectionId(0));
        assert_eq!(has_room(&clients, MALLORY), [true; 2]);
    }

    #[test]
    fn a_connection_is_closed_for_piling_up_stale_turns_and_not_for_live_ones() {
        let (mut clients, ids) = (connected([ALICE, MALLORY]), [0, 1].map(ConnectionId));
        for number in 0..4 * MAX_STALE_TURNS as u32 {
            for id in ids {
                clients.count_follows(id, 1);
                clients.enqueue(
                    id,
                    ShardId(1),
                    if number % 2 == 0 { Turn::Follow { number } } else { Turn::Page { number } },
                );
            }
            clients.count_follows(ids[1], -1);
        }
        assert_eq!(ids.map(|id| clients.all[&id].closing), [false, true]);
        assert!(clients.all[&ids[1]].turns() < 2 * MAX_STALE_TURNS);
    }

    #[test]
    fn the_turns_of_follows_that_are_dropped_all_at_once_count_as_stale_until_they_are_used_up() {
        let (mut clients, id) = (connected([MALLORY]), ConnectionId(0));
        clients.count_follows(id, 250_000);
        (0..250_000).for_each(|number| clients.enqueue(id, ShardId(1), Turn::Follow { number }));
        assert_eq!(clients.stale_bytes(id), 0);
        clients.count_follows(id, -250_000);
        assert!(clients.stale_bytes(id) > 250_000 * size_of::<Turn>());
        while clients.next_turn().is_some() {}
        assert_eq!(clients.stale_bytes(id), 0);
    }

    #[test]
    fn a_turn_gathers_only_so_much_for_all_connections_and_the_rest_is_served_in_the_next() {
        let (mut clients, last) = (connected([MALLORY; 200]), ConnectionId(199));
        let large = event::Kind::Fatal(Error::new(Code::Overloaded, "x".repeat(1 << 20)));
        for id in (0..199).map(ConnectionId) {
            let kind = if clients.has_room(id) { large.clone() } else { event::Kind::Pong(Empty {}) };
            clients.send(id, kind);
        }
        clients.enqueue(last, ShardId(1), Turn::Page { number: 0 });
        assert!(clients.next_turn().is_none() && clients.may_have_turns());
        let bytes: usize = std::iter::from_fn(|| clients.poll()).map(|(_, bytes, _)| bytes.len()).sum();
        assert!(bytes < ALL_TURN_BYTES + (2 << 20));
        assert!(clients.next_turn().is_some());
    }

    #[test]
    fn a_connection_s_backlogs_hold_up_neither_its_pages_nor_its_holds_that_are_nearly_caught_up() {
        let (mut clients, id) = (connected([ALICE]), ConnectionId(0));
        // Holds from 100 on are nearly caught up.
        let start_reads = |clients: &mut Clients| {
            let mut started = Vec::new();
            while let Some((_, shard, turn)) = clients.next_turn() {
                let (kind, number) = match turn {
                    Turn::Hold(HoldId(number @ ..100)) => (ReadKind::Backlog, number),
                    Turn::Hold(HoldId(number)) => (ReadKind::Near, number),
                    _ => (ReadKind::LongPage, 0),
                };
                if clients.claim_slot(id, kind, (shard, turn), Deadline::NONE, Instant::ZERO)
                    == Claim::Granted
                {
                    clients.read_started(id, kind);
                    started.push((kind, number));
                }
            }
            started
        };
        (0..100).for_each(|number| clients.enqueue(id, ShardId(1), Turn::Hold(HoldId(number))));
        assert_eq!(start_reads(&mut clients).len(), 16);
        (0..100).for_each(|_| clients.enqueue(id, ShardId(1), Turn::Page { number: 0 }));
        assert_eq!(start_reads(&mut clients), [(ReadKind::LongPage, 0); 4]);
        for number in [0, 100] {
            clients.enqueue(id, ShardId(1), Turn::Hold(HoldId(number)));
        }
        clients.read_finished(id, ReadKind::Backlog);
        assert_eq!(start_reads(&mut clients), [(ReadKind::Backlog, 16), (ReadKind::Near, 100)]);
    }

    #[test]
    fn one_iteration_serves_only_so_much_from_memory() {
        let mut clients = connected([ALICE]);
        clients.enqueue(ConnectionId(0), ShardId(1), Turn::Page { number: 0 });
        clients.count_copied_for_hold(MAX_COPIED_BYTES as u32);
        assert!(clients.next_turn().is_none() && clients.may_have_turns());
        assert!(clients.poll().is_none() && clients.next_turn().is_some());
    }

    #[test]
    fn a_connection_s_limits_hold_for_all_workers_together_and_one_that_waits_for_room_is_named() {
        let (mut first, id) = (connected([ALICE]), ConnectionId(0));
        first.all.get_mut(&id).unwrap().client = Some(ClientId::default());
        let mut third = first.for_worker(2);
        first.count_holds(id, 3);
        third.count_holds(id, 4);
        assert_eq!(first.all[&id].shared.holds.get(), 7);

        assert_eq!(first.set_backlog(id, 1 << 20).count(), 0);
        third.enqueue(id, ShardId(1), Turn::Page { number: 0 });
        assert!(third.next_turn().is_none() && !third.may_have_turns());
        assert_eq!(Vec::from_iter(first.set_backlog(id, 0)), [2]);
        third.serve_again(id);
        assert!(third.next_turn().is_some());
    }
}
