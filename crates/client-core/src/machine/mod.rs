//! The state machine itself: its state, its timers, and how it closes.
//!
//! Its other methods are grouped by what they concern: `transport` turns bytes into events and requests
//! into bytes, `routing` keeps each session open at its shard's leader, `calls` sees each call to its
//! one ending, `order` keeps changes behind earlier queries, `sends` keeps each channel's sends in order, `room` has senders wait, `writers` streams sends,
//! `tails` streams reads, `holds` looks after deliveries, `merging` after commits, `pools` after members and their loans, and `bearer` after
//! the access token. `hosts` has what only drivers in other languages need.

mod bearer;
mod calls;
mod holds;
mod hosts;
mod isolation;
mod merging;
mod order;
mod pools;
mod room;
mod routing;
mod sends;
mod splits;
mod tails;
mod transport;
mod writers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use runnel_proto::wire::Cluster;
use runnel_proto::{Code, Error, NodeId, ShardId};
use slab::Slab;

use self::bearer::Bearer;
use self::room::RoomWaiter;
use self::tails::Tail;
pub use self::tails::TailEvent;
pub use self::writers::Until;
use self::writers::Writers;
use super::agenda::{Agenda, CallId, ConnectionId, HoldId, MemberId, Output, TailId, Timer};
use super::call::Call;
use super::commits::Commits;
use super::config::Config;
use super::connection::{Haste, SWEEP, Sweeps};
use super::connections::Connections;
use super::hold::Hold;
use super::member::{Member, Terms};
use super::pipelines::{Pipelines, Sender};
use super::salt::Salt;
use super::session::{Session, State};
use crate::sessions::Sessions;
use crate::throttle::Pressure;
use crate::time::Instant;

/// The client's present view of where a channel lives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    /// The shard that owns the channel.
    pub shard: ShardId,
    /// The newest leader that the client has heard of.
    pub leader: Option<NodeId>,
    /// The nodes that hold the shard's replicas.
    pub nodes: Vec<NodeId>,
}

/// Counters that tell a delay in the client from one in the broker. Follows are neither queued nor in flight,
/// because they wait on purpose.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// How often a node that the client had been connected to has been connected to again.
    pub reconnects: u64,
    /// How often a call has had to be sent again, after a failover, a reconnect or an overload.
    pub retries: u64,
    /// The calls that wait in the client now: for a leader, for an overload to pass, or to be written.
    pub queued_calls: usize,
    /// The calls that have been written to a leader, and now wait for its answer.
    pub calls_in_flight: usize,
}

#[derive(Clone, Copy, Debug)]
struct Leader {
    term: u64,
    node: NodeId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Running,
    /// Refuses new calls, and waits for the answers to the old.
    Closing,
    Closed,
}

/// The application's unanswered calls.
#[derive(Debug, Default)]
struct Queued {
    calls: usize,
    /// These wait on purpose, so they have a bound of their own and leave room for the rest.
    follows: usize,
    bytes: usize,
}

impl Queued {
    fn count_of(&mut self, call: &Call) -> &mut usize {
        if call.is_follow() { &mut self.follows } else { &mut self.calls }
    }
}

/// One client, as a state machine. See [the module](super).
#[derive(Debug)]
pub struct Machine {
    config: Config,
    client: [u8; 16],
    salt: Salt,
    /// Why calls are refused once the machine is no longer running.
    closed_by: Error,
    bearer: Bearer,
    phase: Phase,
    agenda: Agenda,
    connections: Connections,
    /// Why the latest connection ended, to explain calls that find no node.
    trouble: Option<String>,
    /// How often nodes of another cluster have refused the client. That counts only until it has been welcomed.
    wrong_cluster_refusals: usize,
    /// The addresses at which another cluster has answered, since the client was last welcomed.
    foreign_addresses: BTreeSet<String>,
    /// How many sweeps in a row have found a shard that is needed and not open.
    stuck_sweeps: u32,
    sweeps: Sweeps,
    /// When the client began, or last went on after it had been kept from running.
    running_since: Instant,
    cluster: Option<Arc<Cluster>>,
    /// A node has been asked for a newer one since the last sweep.
    has_asked: bool,
    leaders: BTreeMap<ShardId, Leader>,
    sessions: Sessions,
    /// Calls that wait for the cluster's description, or for an earlier query of their channel.
    unrouted: BTreeMap<CallId, Box<Call>>,
    order: order::Order,
    pipelines: Pipelines,
    /// Who makes the next sends, apart from writers'.
    sender: Sender,
    pressure: Pressure<ConnectionId, CallId>,
    room_waiters: BTreeMap<CallId, RoomWaiter>,
    has_room_timer: bool,
    writers: Writers,
    /// Nothing iterates over the table.
    tails: foldhash::HashMap<TailId, Tail>,
    commits: Commits,
    last_call: u64,
    /// The latest call to get a number, unless that was the machine's own.
    last_numbered: Option<CallId>,
    queued: Queued,
    /// The sessions' count of retries, which is kept when closing drops them.
    retries_before_closing: u64,
    holds: Slab<Hold>,
    members: BTreeMap<MemberId, Member>,
    last_member: u64,
    /// The holds that are loans.
    loans: BTreeMap<HoldId, Terms>,
    isolation: isolation::Isolation,
}

impl Machine {
    /// A client that starts connecting at once.
    ///
    /// `client` must be random, and never used by another: shards recognise retries by it. It also seeds
    /// the jitter of back-offs, and is the machine's only source of randomness. If a shard finds that another
    /// client has the same id, the machine derives a new one by itself.
    pub fn new(config: Config, client: [u8; 16], now: Instant) -> Result<Machine, Error> {
        config.check()?;
        let seed = u128::from_le_bytes(client);
        let mut machine = Machine {
            connections: Connections::new(config.servers.clone(), (seed ^ (seed >> 64)) as u64),
            bearer: Bearer::new(&config.access, now),
            config,
            client,
            salt: Salt::new(now),
            closed_by: Code::Closed.into(),
            phase: Phase::Running,
            agenda: Agenda::default(),
            trouble: None,
            wrong_cluster_refusals: 0,
            foreign_addresses: BTreeSet::new(),
            stuck_sweeps: 0,
            sweeps: Sweeps::new(now, Duration::ZERO),
            running_since: now,
            cluster: None,
            has_asked: false,
            leaders: BTreeMap::new(),
            sessions: Sessions::default(),
            unrouted: BTreeMap::new(),
            order: order::Order::default(),
            pipelines: Pipelines::default(),
            sender: Sender::Task(0),
            pressure: Pressure::default(),
            room_waiters: BTreeMap::new(),
            has_room_timer: false,
            writers: Writers::default(),
            tails: foldhash::HashMap::default(),
            commits: Commits::default(),
            last_call: 0,
            last_numbered: None,
            queued: Queued::default(),
            retries_before_closing: 0,
            holds: Slab::new(),
            members: BTreeMap::new(),
            last_member: 0,
            loans: BTreeMap::new(),
            isolation: isolation::Isolation::default(),
        };
        machine.ask_for_token(now);
        machine.connections.explore(None, &mut machine.agenda);
        machine.agenda.set(now + SWEEP, Timer::Sweep);
        Ok(machine)
    }

    /// Says how long after the Unix epoch `now` is. The client then pings at the same times of day as all others,
    /// so that an idle node wakes once for many, and its spaced sends leave with theirs. Nothing else depends on it.
    pub fn set_time_of_day(&mut self, now: Instant, since_epoch: Duration) {
        self.sweeps = Sweeps::new(now, since_epoch);
    }

    /// The next thing for the driver to do.
    #[inline]
    pub fn poll_output(&mut self) -> Option<Output> {
        if self.phase == Phase::Closing && !self.agenda.has_outputs() && self.is_settled() {
            self.abort();
        }
        self.agenda.next_output()
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next due. Any input may change it, and it is
    /// `None` only once the machine has closed.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.agenda.earliest()
    }

    /// Does whatever has fallen due. Calling it early is harmless.
    pub fn handle_timeout(&mut self, now: Instant) {
        let lateness = self.poll_timeout().map_or(Duration::ZERO, |due| now.saturating_duration_since(due));
        if lateness > SWEEP {
            self.running_since = now;
            self.excuse_pause(lateness);
        }
        while let Some(timer) = self.agenda.next_due(now) {
            match timer {
                Timer::Deadline(shard, number) => self.expire(now, shard, number),
                Timer::Unrouted(id) => self.expire_unrouted(now, id),
                Timer::Throttled(shard, id) => self.expire_throttled(shard, id),
                Timer::Unpause(shard) => self.release_sends(now, shard),
                Timer::Room => self.poll_room(now),
                Timer::Linger(id) => {
                    if let Some(connection) = self.connections.get_mut(id) {
                        connection.spacing.note_write(self.sweeps.time_of_day(now));
                        connection.hasten(Haste::Now, &mut self.agenda);
                    }
                }
                Timer::Gathered(shard) => self.enlist(shard, Haste::Now),
                Timer::Commit(hold) => self.finish_merging(now, hold),
                Timer::Reconnect(node) => self.connect_now(node),
                Timer::Seek(shard) => self.seek_again(now, shard),
                Timer::Restart(shard, token) => {
                    if let Some(hold) = self.hold_by_token(shard, token) {
                        self.regain(now, hold);
                    }
                }
                Timer::Detach(shard) => self.repeat_detaches(now, shard),
                Timer::Sweep => self.sweep(now),
                Timer::Abort => self.abort(),
            }
        }
        self.advance_lines(now);
    }

    /// Refuses new calls, ends the follows that wait, leaves every pool and detaches every hold. [`Output::Closed`] follows once the
    /// calls made so far have ended, or at `deadline`.
    pub fn close(&mut self, now: Instant, deadline: Instant) {
        if self.phase == Phase::Running {
            self.phase = Phase::Closing;
            self.agenda.set(deadline, Timer::Abort);
            for loan in Vec::from_iter(self.loans.keys().copied()) {
                self.detach_if_overrun(now, loan);
            }
            for member in self.live_members() {
                self.dismiss(now, member, Code::Closed.into());
            }
            for hold in self.live_holds() {
                self.give_up_hold(now, hold, Code::Closed.into());
            }
            for shard in self.shards_where(Session::has_calls) {
                self.give_up_where(shard, Code::Closed, Call::is_waiting);
                if self.writers.has_intervals() {
                    self.enlist(shard, Haste::Now);
                }
            }
        }
    }

    /// Closes at once, as a crash would: nothing more is sent.
    pub fn abort(&mut self) {
        if self.phase == Phase::Closed {
            return;
        }
        self.phase = Phase::Closed;
        self.pipelines.log_unseen(u64::MAX);
        self.connections.disconnect_all(&mut self.agenda);
        self.abort_members();
        while let Some((id, _)) = self.room_waiters.pop_first() {
            self.end_wait(id, Err(self.closed_by.clone()));
        }
        for hold in self.live_holds() {
            self.lose(hold, self.closed_by.clone());
        }
        self.give_up_unnumbered(&self.closed_by.clone());
        for shard in self.shards_where(Session::has_calls) {
            self.give_up_where(shard, self.closed_by.clone(), |_| true);
        }
        self.retries_before_closing = self.stats().retries;
        self.sessions.clear();
        self.order = order::Order::default();
        self.agenda.cancel_all();
        self.agenda.emit(Output::Closed);
    }

    /// Closes the copy of the machine that a child process has inherited, whose sockets belong to the parent.
    /// Its holds, its calls and all later calls end with `CLIENT_COPIED`.
    pub fn abort_after_fork(&mut self) {
        self.closed_by = Code::ClientCopied.into();
        self.abort();
    }

    /// Takes a new id, because a copy of this client is using the present one.
    ///
    /// The holds stay with the other copy. Calls that may have taken effect end as unknown, and the rest go on in
    /// new sessions.
    fn start_afresh(&mut self, now: Instant) {
        tracing::warn!("a copy of this client is using its sessions, so it starts new ones under a new id");
        self.client = (u128::from_le_bytes(self.client) ^ u128::from(self.salt.stir(now))).to_le_bytes();
        for id in self.connections.established() {
            self.handle_disconnected(now, id, "the client has taken a new id");
        }
        for shard in self.shards_where(Session::has_calls) {
            self.give_up_where(shard, Code::ClientCopied, Call::may_have_taken_effect);
            self.release_sends(now, shard);
        }
        for hold in self.live_holds() {
            self.lose(hold, Code::ClientCopied.into());
        }
    }

    /// Detaches for a shard that can't be reached are not waited for: it will forget the session.
    fn is_settled(&self) -> bool {
        let is_busy = |session: &Session| matches!(session.state(), State::Open(_)) && session.has_calls();
        self.queued.calls + self.queued.follows == 0 && !self.sessions.values().any(is_busy)
    }

    fn live_holds(&self) -> Vec<HoldId> {
        self.sessions.values().flat_map(|session| session.holds.all()).collect()
    }

    fn shards_where(&self, wanted: impl Fn(&Session) -> bool) -> Vec<ShardId> {
        self.sessions.iter().filter(|(_, session)| wanted(session)).map(|(shard, _)| shard).collect()
    }

    fn session(&mut self, shard: ShardId) -> &mut Session {
        self.sessions.get_mut(&shard).expect("a session lasts until the machine closes")
    }
}
