//! Drives each client's library, takes its holds' messages, and writes all that it sees into the history.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use runnel_check::history::{self, HoldEndReason, Name};
use runnel_client::protocol::{self, CallId, Config, Ending, Machine, Output};
use runnel_client::{Code, Failure, Held, HoldEvent, Outcome, Position, Reply};
use runnel_model::ids::ConnectionId;
use runnel_proto::id;

use super::connections::{Direction, Piece};
use super::members::ANY_ADDRESS;
use super::{ClientId, Event, News, REBUILD, World};
use crate::agenda::Moment;
use crate::record::{self, Subject};

id! {
    /// An attach, and the hold that may come of it.
    HoldId(u32)
}

pub struct Client {
    pub name: Name,
    pub machine: Machine,
    /// How long its calls are given.
    pub deadline: Duration,
    pub is_gone: bool,
    pub frozen_since: Option<Moment>,
    /// Each with its lines of the history, and its hold if it is an attach.
    pub pending: BTreeMap<CallId, (Vec<history::Call>, Option<HoldId>)>,
    pub ended: BTreeMap<CallId, Outcome<Reply>>,
    /// The milliseconds that each follow has beyond the deadline.
    pub waits: BTreeMap<CallId, u32>,
    /// The reason of each notice of a lost hold that a node has sent to this client, in order.
    pub losses: Vec<Code>,
    wake_at: Option<Moment>,
    connections: BTreeMap<protocol::ConnectionId, ConnectionId>,
    pub holds: BTreeMap<protocol::HoldId, HoldId>,
}

/// A hold, as its application knows it.
#[derive(Debug)]
pub struct Hold {
    pub(crate) client: ClientId,
    pub(crate) subject: Subject,
    pub(crate) group: Name,
    pub(crate) is_loan: bool,
    /// What the library calls it, while the application has it.
    pub(super) live: Option<protocol::HoldId>,
    pub(super) stalled_since: Option<Moment>,
    /// The last message that was taken in the present round.
    pub(crate) reached: Position,
    /// The answer to its attach.
    pub held: Option<Held>,
    /// Every message that was taken, repeats included.
    pub taken: Vec<Position>,
    /// Why it was lost, if it was.
    pub lost: Option<Code>,
}

impl Hold {
    /// The channel that it is on.
    pub fn subject(&self) -> &Subject {
        &self.subject
    }

    pub(super) fn new(client: ClientId, subject: Subject, group: Name) -> Hold {
        let (live, stalled_since, held, taken, lost) = Default::default();
        let (is_loan, reached) = (false, Position::START);
        Hold { client, subject, group, is_loan, live, stalled_since, reached, held, taken, lost }
    }
}

impl Client {
    pub fn is_frozen(&self) -> bool {
        self.frozen_since.is_some()
    }
}

impl World {
    /// A new client, with the library's own limits.
    pub fn add_client(&mut self) -> ClientId {
        self.add_client_with(Config::default(), Duration::from_secs(30))
    }

    /// A client that neither the workload nor the nemesis touches, and that nobody waits for.
    pub(crate) fn add_operator(&mut self) -> ClientId {
        let id = self.add_client_with(Config::default(), REBUILD);
        self.client(id).is_gone = true;
        id
    }

    /// Adds a client that has only a load balancer's address, and reaches no node at its own.
    pub fn add_client_behind_balancer(&mut self) -> ClientId {
        self.connections.behind_balancer.insert(ClientId(self.clients.len() as u32));
        self.add_client()
    }

    pub(crate) fn add_client_with(&mut self, config: Config, deadline: Duration) -> ClientId {
        let id = ClientId(self.clients.len() as u32);
        let name = format!("client-{id}");
        let addresses = self.cluster.members.iter().map(|member| member.address.clone());
        let servers = match self.connections.behind_balancer.contains(&id) {
            true => vec![ANY_ADDRESS.into()],
            false => addresses.chain(self.setup.has_balancer.then(|| ANY_ADDRESS.into())).collect(),
        };
        let random =
            (u128::from(self.chance.number()) << 64 | u128::from(self.chance.number())).to_le_bytes();
        let machine = Machine::new(Config { servers, name: name.clone(), ..config }, random, self.instant());
        let (pending, ended, connections, holds) = Default::default();
        self.clients.push(Client {
            name: name.into(),
            machine: machine.expect("the settings are valid"),
            deadline,
            is_gone: false,
            frozen_since: None,
            pending,
            ended,
            waits: BTreeMap::new(),
            losses: Vec::new(),
            wake_at: None,
            connections,
            holds,
        });
        self.settle(id);
        id
    }

    pub(super) fn client(&mut self, id: ClientId) -> &mut Client {
        &mut self.clients[id.0 as usize]
    }

    pub(crate) fn client_name(&self, id: ClientId) -> &Name {
        &self.clients[id.0 as usize].name
    }

    /// The clients that can act now.
    pub(crate) fn running_clients(&self) -> Vec<ClientId> {
        let running = (0..).zip(&self.clients).filter(|(_, client)| !client.is_gone && !client.is_frozen());
        running.map(|(id, _)| ClientId(id)).collect()
    }

    /// The reasons that nodes have given a client for the holds that it lost. This includes the loans that the
    /// library hides from the application, because they were over before it took them.
    pub fn losses_told(&self, id: ClientId) -> &[Code] {
        &self.clients[id.0 as usize].losses
    }

    /// What has become of an attach.
    pub fn hold(&self, id: HoldId) -> &Hold {
        &self.holds[id.0 as usize]
    }

    /// Every loan that has been taken, the oldest first.
    pub(crate) fn loans(&self) -> impl Iterator<Item = &Hold> {
        self.holds.iter().filter(|hold| hold.is_loan)
    }

    /// The holds that a client's application has.
    pub(crate) fn holds_of(&self, id: ClientId) -> Vec<HoldId> {
        self.clients[id.0 as usize].holds.values().copied().collect()
    }

    pub(super) fn instant(&self) -> Instant {
        self.origin + self.now
    }

    pub(super) fn wake_client(&mut self, id: ClientId) {
        let (now, instant, client) = (self.now, self.instant(), self.client(id));
        if client.wake_at.take_if(|at| *at <= now).is_some() && !client.is_frozen() {
            client.machine.handle_timeout(instant);
            self.settle(id);
        }
    }

    pub(super) fn reaches_client(&mut self, id: ClientId, connection: protocol::ConnectionId, piece: Piece) {
        let (now, machine) = (self.instant(), &mut self.client(id).machine);
        match piece {
            Piece::Open => machine.handle_connected(connection),
            Piece::Bytes(bytes) => machine.handle_bytes(now, connection, &bytes),
            Piece::Close => {
                machine.handle_disconnected(now, connection, "reset");
                self.hang_up(id, connection);
            }
        }
        self.settle(id);
    }

    fn hang_up(&mut self, id: ClientId, connection: protocol::ConnectionId) {
        if let Some(wire) = self.client(id).connections.remove(&connection) {
            self.put(wire, Direction::ToNode, Piece::Close);
        }
    }

    /// Acts on all that a client's library has to say.
    pub(super) fn settle(&mut self, id: ClientId) {
        while let Some(output) = self.client(id).machine.poll_output() {
            match output {
                Output::Connect { connection, address } => {
                    let wire = self.dial(id, connection, &address);
                    self.client(id).connections.insert(connection, wire);
                }
                Output::Disconnect(connection) => self.hang_up(id, connection),
                Output::Transmit(connection) => {
                    while let Some(bytes) = self.client(id).machine.poll_transmit(connection) {
                        let wire = self.client(id).connections[&connection];
                        self.put(wire, Direction::ToNode, Piece::Bytes(bytes));
                    }
                }
                Output::Ended(call, ending) => self.call_ended(id, call, ending),
                Output::Readable(hold) => {
                    if let Some(&hold) = self.client(id).holds.get(&hold) {
                        self.take_soon(hold);
                    }
                }
                Output::Lent(member) => self.borrow_soon(id, Some(member)),
                Output::Tailed(tail) => self.take_from_tail_soon(super::tails::Reader(id, tail)),
                Output::Closed | Output::TokenWanted => {}
            }
        }
        let (origin, client) = (self.origin, self.client(id));
        if let Some(due) = client.machine.poll_timeout().map(|due| due - origin)
            && client.wake_at.is_none_or(|at| due < at)
        {
            client.wake_at = Some(due);
            self.agenda.add(due, Event::Wake(id));
        }
    }

    fn call_ended(&mut self, id: ClientId, call: CallId, ending: Ending) {
        self.client(id).machine.handle_reported(call);
        let (lines, hold) = self.client(id).pending.remove(&call).expect("a call ends once");
        let (outcome, attached) = match ending {
            Ending::Done(outcome) => (outcome, None),
            Ending::Attached(outcome) => (outcome.clone().map(|_| Reply::Done), outcome.ok()),
        };
        for (later, mut line) in (0..lines.len() as u64).rev().zip(lines) {
            record::ended(&mut line.operation, &outcome, attached.map(|(_, held)| held), later);
            self.note(history::Event::Call(history::Call { end: record::time(self.now), ..line }));
        }
        if let (Some(hold), Some((live, held))) = (hold, attached) {
            self.client(id).holds.insert(live, hold);
            (self.holds[hold.0 as usize].live, self.holds[hold.0 as usize].held) = (Some(live), Some(held));
        }
        if let Err(Failure::Unknown(_)) = outcome {
            self.coverage.reach("calls_unknown");
        }
        self.client(id).ended.insert(call, outcome);
        self.news.push_back(News::Ended);
    }

    pub(crate) fn window_full_for(&self, id: HoldId) -> Duration {
        self.hold(id).held.map_or(Duration::ZERO, |held| self.audit.windows.full_for(held.shard, held.token))
    }

    pub(super) fn take_soon(&mut self, id: HoldId) {
        let pause = self.chance.span(self.setup.pace.clone());
        self.later(pause, Event::Take(id));
    }

    pub(super) fn take(&mut self, id: HoldId) {
        let (now, at, hold) = (self.instant(), record::time(self.now), &mut self.holds[id.0 as usize]);
        let (owner, client) = (hold.client, &mut self.clients[hold.client.0 as usize]);
        let Some(live) = hold.live.filter(|_| hold.stalled_since.is_none() && !client.is_frozen()) else {
            return;
        };
        let (name, Subject { topic, channel }) = (client.name.clone(), hold.subject.clone());
        let (is_recorded, number) = (hold.subject.is_recorded(), history::HoldId(id.0.into()));
        let event = match client.machine.take(now, live) {
            None | Some(HoldEvent::Finished(_)) => None,
            Some(HoldEvent::Message(message)) => {
                let (position, body) = (message.position, record::body(&message.body, &message.headers));
                hold.taken.push(position);
                hold.reached = position;
                self.news.push_back(News::Took(id, position));
                let delivery =
                    history::Delivery { client: name, topic, channel, hold: number, at, position, body };
                Some(history::Event::Delivery(delivery))
            }
            Some(HoldEvent::HandedBack(_)) => {
                hold.reached = Position::START;
                Some(history::Event::HandBack(history::HandBack {
                    client: name,
                    topic,
                    channel,
                    hold: number,
                    at,
                }))
            }
            Some(HoldEvent::LoanEnded) => {
                hold.lost = Some(Code::LoanEnded);
                return self.let_go(id, HoldEndReason::LoanEnded);
            }
            Some(HoldEvent::Lost(why)) => {
                hold.lost = Some(why.code());
                let reason = match why.code() {
                    Code::Displaced => HoldEndReason::Displaced,
                    Code::LoanOverrun => HoldEndReason::Overrun,
                    _ => HoldEndReason::Lost,
                };
                return self.let_go(id, reason);
            }
        };
        let to_commit = Some(hold.reached).filter(|_| {
            hold.is_loan && self.commits_loans && matches!(event, Some(history::Event::Delivery(_)))
        });
        event.filter(|_| is_recorded).into_iter().for_each(|event| self.note(event));
        if let Some(position) = to_commit {
            self.call_hold(id, protocol::HoldOperation::Commit(position));
        }
        self.settle(owner);
    }

    /// The application no longer has a hold. Gives what the library calls it.
    pub(super) fn forget(&mut self, id: HoldId) -> protocol::HoldId {
        self.go_on(id);
        let hold = &mut self.holds[id.0 as usize];
        let live = hold.live.take().expect("the application has the hold");
        self.clients[hold.client.0 as usize].holds.remove(&live);
        live
    }

    /// Gives a hold back to the library without a recorded detach.
    pub(crate) fn let_go(&mut self, id: HoldId, reason: HoldEndReason) {
        let (live, now, at) = (self.forget(id), self.instant(), record::time(self.now));
        let (owner, subject) = (self.hold(id).client, self.hold(id).subject.clone());
        if subject.is_recorded() {
            let (client, Subject { topic, channel }) = (self.client_name(owner).clone(), subject);
            let hold = history::HoldId(id.0.into());
            self.note(history::Event::HoldEnd(history::HoldEnd { client, topic, channel, hold, at, reason }));
        }
        self.client(owner).machine.release(now, live);
        self.settle(owner);
    }

    pub(super) fn note(&mut self, event: history::Event) {
        tracing::info!(target: "history", at = ?self.now, "{event:?}");
        self.history.push(event);
    }
}
