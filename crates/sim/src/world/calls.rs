//! What an application does with a client. Each call is recorded, and gives a ticket for its outcome.

use std::time::Duration;

use runnel_check::history::{self, Name, Operation as Line};
use runnel_client::protocol::{CallId, HoldOperation, LeaseOperation, Operation};
use runnel_client::{Channel, ChannelInfo, Header, Outcome, Reply, wire};

use super::ClientId;
use super::World;
use super::clients::{Hold, HoldId};
use crate::agenda::millis;
use crate::record::{self, Subject};

const MOST_LINES: u64 = 64;

/// A call that has been made.
#[derive(Clone, Copy, Debug)]
pub struct Ticket(ClientId, CallId);

impl World {
    /// Makes a call that names no channel.
    pub fn administer(&mut self, client: ClientId, operation: Operation) -> Ticket {
        let (now, deadline) = (self.instant(), self.client(client).deadline);
        let call = self.client(client).machine.call(now, now + deadline, operation);
        self.made(Ticket(client, call), None, None)
    }

    /// Makes a call that names a channel, other than an attach.
    pub fn call(
        &mut self,
        client: ClientId,
        subject: &Subject,
        group: Option<&Name>,
        operation: impl FnOnce(Channel) -> Operation,
    ) -> Ticket {
        let (now, deadline) = (self.instant(), self.client(client).deadline);
        let operation = operation(subject.to_channel(group));
        let lines = record::asked(&operation, group);
        assert!(lines.is_some() || !subject.is_recorded(), "a history has no line for {operation:?}");
        if self.setup.has_tails && matches!(operation, Operation::Send(..) | Operation::Append(..)) {
            self.maybe_tail(client, subject);
        }
        let wait = match operation {
            Operation::Follow(_, follow) | Operation::Leased(.., LeaseOperation::Follow(follow)) => {
                follow.wait
            }
            _ => 0,
        };
        let call = self.client(client).machine.call(now, now + deadline + millis(wait.into()), operation);
        self.client(client).waits.extend((wait > 0).then_some((call, wait)));
        self.made(Ticket(client, call), lines.into_iter().flatten().map(|line| (subject, line)), None)
    }

    /// A message unlike any other, of at least so many bytes. Now and then it has a header.
    pub fn new_message(&mut self, bytes: usize) -> wire::Send {
        self.bodies += 1;
        let number = self.bodies.to_string();
        let body = [number.as_str(), &".".repeat(bytes.saturating_sub(number.len()))].concat().into();
        let header = || Header { name: "number".into(), value: number.into() };
        let headers = self.bodies.is_multiple_of(5).then(header).into_iter().collect();
        wire::Send { body, headers }
    }

    /// Sends a [new message](World::new_message).
    pub fn send(&mut self, client: ClientId, subject: &Subject, bytes: usize) -> Ticket {
        let wire::Send { body, headers } = self.new_message(bytes);
        self.call(client, subject, None, |channel| Operation::Send(channel, body, headers))
    }

    /// Attaches. If that succeeds, the hold's messages are taken as they come.
    pub fn attach(&mut self, client: ClientId, subject: &Subject, group: &str) -> (Ticket, HoldId) {
        let (now, deadline) = (self.instant(), self.client(client).deadline);
        let (id, group) = (HoldId(self.holds.len() as u32), Name::from(group));
        let attach = Operation::Attach(subject.to_channel(Some(&group)));
        let call = self.client(client).machine.call(now, now + deadline, attach);
        self.holds.push(Hold::new(client, subject.clone(), group.clone()));
        let line =
            Line::Attach { group, hold: history::HoldId(id.0.into()), outcome: history::Outcome::Unknown };
        (self.made(Ticket(client, call), Some((subject, line)), Some(id)), id)
    }

    /// Makes a call on behalf of a hold that the application has.
    pub fn call_hold(&mut self, id: HoldId, operation: HoldOperation) -> Ticket {
        self.call_hold_as(id, operation, true)
    }

    /// Like [`Self::call_hold`]. A commit that is not awaited may be merged with the hold's next ones.
    pub fn call_hold_as(&mut self, id: HoldId, operation: HoldOperation, is_awaited: bool) -> Ticket {
        let (client, subject) = (self.hold(id).client, self.hold(id).subject.clone());
        let (now, deadline) = (self.instant(), self.client(client).deadline);
        let live = self.hold(id).live.expect("the application has the hold");
        let machine = &mut self.client(client).machine;
        let call = match operation {
            HoldOperation::Commit(position) if !is_awaited => {
                machine.commit_lazily(now, now + deadline, live, position)
            }
            _ => machine.call_hold(now, now + deadline, live, operation),
        };
        let lines = record::asked_for_hold(operation, history::HoldId(id.0.into()));
        self.made(Ticket(client, call), lines.into_iter().map(|line| (&subject, line)), None)
    }

    /// Detaches a hold that the application has.
    pub fn detach(&mut self, id: HoldId) -> Ticket {
        let (client, subject) = (self.hold(id).client, self.hold(id).subject.clone());
        let (now, deadline, live) = (self.instant(), self.client(client).deadline, self.forget(id));
        let call = self.client(client).machine.detach(now, now + deadline, live);
        let line = Line::Detach { hold: history::HoldId(id.0.into()), outcome: history::Outcome::Unknown };
        self.made(Ticket(client, call), Some((&subject, line)), None)
    }

    fn made<'a>(
        &mut self,
        ticket: Ticket,
        lines: impl IntoIterator<Item = (&'a Subject, Line)>,
        attach: Option<HoldId>,
    ) -> Ticket {
        let (Ticket(client, call), start) = (ticket, record::time(self.now));
        let lines = lines.into_iter().filter(|(subject, _)| subject.is_recorded()).zip(0..).map(
            |((subject, operation), part)| history::Call {
                client: self.client_name(client).clone(),
                topic: subject.topic.clone(),
                channel: subject.channel.clone(),
                start,
                end: start,
                // A commit that rides with a suspension has a line of its own, and so has each message of an append.
                number: Some(MOST_LINES * call.0 + part),
                operation,
            },
        );
        let lines = lines.collect();
        self.client(client).pending.insert(call, (lines, attach));
        self.settle(client);
        ticket
    }

    /// Whether a call has ended.
    pub fn has_ended(&self, Ticket(client, call): Ticket) -> bool {
        !self.clients[client.0 as usize].pending.contains_key(&call)
    }

    pub(crate) fn has_failed(&self, Ticket(client, call): Ticket) -> bool {
        self.clients[client.0 as usize].ended.get(&call).is_some_and(Result::is_err)
    }

    /// How long a call was given, beyond any wait of its own.
    pub(crate) fn patience(&self, Ticket(client, _): Ticket) -> Duration {
        self.clients[client.0 as usize].deadline
    }

    pub(crate) fn have_all_calls_ended(&self) -> bool {
        self.clients.iter().all(|client| client.pending.is_empty())
    }

    /// Lets time pass until a call ends, and not a moment longer. An attach gives [`Reply::Done`].
    pub fn outcome(&mut self, ticket: Ticket) -> Outcome<Reply> {
        let Ticket(client, call) = ticket;
        let wait = self.client(client).waits.remove(&call).unwrap_or(0);
        let limit = self.now + self.client(client).deadline + millis(u64::from(wait) + 1);
        while !self.has_ended(ticket) {
            assert!(self.step(limit), "a call has outlived its deadline");
        }
        self.client(client).ended.remove(&call).expect("an outcome is asked for once")
    }

    /// Inspects a channel, and waits for the answer.
    pub fn inspect(&mut self, client: ClientId, subject: &Subject) -> Outcome<ChannelInfo> {
        let ticket = self.call(client, subject, None, Operation::Inspect);
        self.outcome(ticket).map(|reply| match reply {
            Reply::Channel(info) => *info,
            other => panic!("an inspect was answered with {other:?}"),
        })
    }

    /// Sets how long a client's calls are given from now on.
    pub fn set_deadline(&mut self, client: ClientId, deadline: Duration) {
        self.client(client).deadline = deadline;
    }
}
