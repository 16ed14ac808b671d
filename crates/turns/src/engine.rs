//! Runs the tasks of turns beside a client's machine.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures_util::future::{AbortHandle, BoxFuture, abortable};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use runnel_client_core::{
    CallId, Ending, HoldEvent, HoldId, Instant, Machine, MemberId, Operation, Output, Reply, SnapshotPart,
    TailEvent, TailId,
};
use runnel_proto::wire;

use crate::io::{Answerer, Deliveries, Event, Io, Loan, Membership, Request};
use crate::request::{self, Control};
use crate::topic::Registry;
use crate::watched::{Watched, lock};

/// All the turns of one client. Offer it each of the machine's outputs with [`claim`](Self::claim), and after any input
/// call [`run`](Self::run) until that returns false.
pub struct Engine {
    io: Io,
    registry: Arc<Mutex<Registry>>,
    /// The lock only makes the engine `Sync`.
    tasks: Mutex<FuturesUnordered<BoxFuture<'static, ()>>>,
    woken: Arc<Woken>,
    /// The host's calls that have not ended.
    running: BTreeMap<u64, (AbortHandle, Watched<Control>)>,
    calls: BTreeMap<CallId, Answerer>,
    /// The tails whose next pages are awaited.
    tails: BTreeMap<TailId, Answerer>,
    members: BTreeMap<MemberId, Watched<Membership>>,
    loans: BTreeMap<HoldId, Watched<Deliveries>>,
}

#[derive(Default)]
struct Woken(Mutex<bool>);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        *lock(&self.0) = true;
    }
}

impl Engine {
    /// `timeout` is that of each call to the cluster.
    pub fn new(now: Instant, timeout: Duration) -> Engine {
        let (registry, tasks, woken, running, calls, tails, members, loans) = Default::default();
        Engine { io: Io::new(now, timeout), registry, tasks, woken, running, calls, tails, members, loans }
    }

    /// Begins a host's call, which ends with [`Event::Ended`]. `time` is in milliseconds since the Unix epoch at `made_at`.
    pub fn call(&mut self, call: u64, made_at: Instant, time: u64, request: &[u8]) {
        self.io.queues().time_of_day = (made_at, time);
        let (io, control) = (self.io.clone(), Watched::default());
        let work = request::begin(&io, &self.registry, call, made_at, control.clone(), request);
        let (task, handle) = abortable(work);
        self.running.insert(call, (handle, control));
        let outcome = task.map(|ended| ended.unwrap_or_else(|_| Ok("null".into())));
        lock(&self.tasks).push(outcome.map(move |outcome| io.emit(Event::Ended { call, outcome })).boxed());
    }

    /// Ends a watch or a server at once.
    pub fn cancel(&mut self, call: u64) {
        if let Some((task, _)) = self.running.remove(&call) {
            task.abort();
        }
    }

    /// Asks a watch for one [`Event::Pulled`].
    pub fn pull(&mut self, call: u64) {
        if let Some((_, control)) = self.running.get(&call) {
            control.update(|it| it.is_pulled = true);
        }
    }

    /// Has a server take no more turns, and end once its running ones have, or after `limit`.
    pub fn drain(&mut self, call: u64, limit: Duration) {
        if let Some((_, control)) = self.running.get(&call) {
            control.update(|it| it.drain = Some(limit));
        }
    }

    /// Takes what a handler has yielded, as JSON.
    pub fn add_chunk(&mut self, attempt: u64, chunk: &[u8]) {
        if let Some(draft) = lock(&self.registry).drafts.get(&attempt) {
            draft.update(|draft| draft.add_chunk(chunk));
        }
    }

    /// Gives back an output that is not about one of the engine's calls, members or loans.
    pub fn claim(&mut self, machine: &mut Machine, now: Instant, output: Output) -> Option<Output> {
        match output {
            Output::Ended(id, Ending::Done(outcome)) if id.0 > Io::FIRST_NUMBER => {
                if let Ok(Reply::Channel(info)) = &outcome
                    && info.time != 0
                {
                    let mut queues = self.io.queues();
                    (queues.cluster_time, queues.lead) = (Some((now, info.time)), info.lead);
                }
                _ = self.calls.remove(&id)?.send(outcome);
            }
            Output::Tailed(id) if id.0 > Io::FIRST_NUMBER => self.take_page(machine, now, id),
            Output::Lent(id) if id.0 > Io::FIRST_NUMBER => self.take_loans(machine, now, id),
            Output::Readable(id) if self.loans.contains_key(&id) => self.take_deliveries(machine, now, id),
            other => return Some(other),
        }
        None
    }

    /// Lets the tasks go on. Says whether they have used the machine, which may then have outputs.
    pub fn run(&mut self, machine: &mut Machine, now: Instant) -> bool {
        {
            let mut queues = self.io.queues();
            queues.now = now;
            while let Some(timer) = queues.timers.first_entry().filter(|timer| timer.key().0 <= now) {
                timer.remove().wake();
            }
        }
        let waker = Waker::from(self.woken.clone());
        while lock(&self.tasks).poll_next_unpin(&mut Context::from_waker(&waker)) == Poll::Ready(Some(()))
            || std::mem::take(&mut *lock(&self.woken.0))
        {}
        self.pass_requests(machine, now)
    }

    /// Gives the machine what has been asked of it, and says whether there was anything. After a [`call`](Self::call),
    /// this gives a watch its place ahead of the host's next command.
    pub fn pass_requests(&mut self, machine: &mut Machine, now: Instant) -> bool {
        let requests = std::mem::take(&mut self.io.queues().requests);
        let has_requests = !requests.is_empty();
        requests.into_iter().for_each(|request| self.carry_out(machine, now, request));
        has_requests
    }

    /// The next thing to tell the host.
    pub fn poll_event(&mut self) -> Option<Event> {
        let event = self.io.queues().events.pop_front()?;
        if let Event::Ended { call, .. } = &event {
            self.running.remove(call);
        }
        Some(event)
    }

    /// When `run` is due, if nothing else happens.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.io.queues().timers.first_key_value().map(|(&(due, _), _)| due)
    }

    fn carry_out(&mut self, machine: &mut Machine, now: Instant, request: Request) {
        let (id, deadline) = (self.io.new_number(), now + self.io.timeout);
        match request {
            Request::Call(operation, deadline, answerer) => {
                self.calls.insert(machine.aside(id, |it| it.call(now, deadline, operation)), answerer);
            }
            Request::OpenSnapshot(id, channel, answerer) => {
                let (query, part) = (Operation::Inspect(channel), SnapshotPart::First);
                let call = machine.aside(id, |it| it.call_for_snapshot(now, deadline, query, part));
                self.calls.insert(call, answerer);
            }
            Request::CallForSnapshot(query, deadline, answerer) => {
                let call =
                    machine.aside(id, |it| it.call_for_snapshot(now, deadline, query, SnapshotPart::Later));
                self.calls.insert(call, answerer);
            }
            Request::CloseSnapshot(id) => machine.close_snapshot(now, CallId(id)),
            Request::CallHold(hold, operation, answerer) => {
                self.calls
                    .insert(machine.aside(id, |it| it.call_hold(now, deadline, hold, operation)), answerer);
            }
            Request::Fail { hold, reason, handler_died, answerer } => {
                self.calls.insert(
                    machine.aside(id, |it| it.fail_hold(now, deadline, hold, &reason, handler_died)),
                    answerer,
                );
            }
            Request::OpenTail(tail, channel, first) => {
                machine.aside(tail.0, |it| it.open_tail(now, self.io.timeout, channel, first));
            }
            Request::NextPage(tail, answerer) => {
                self.tails.insert(tail, answerer);
                self.take_page(machine, now, tail);
            }
            Request::CloseTail(tail) => {
                self.tails.remove(&tail);
                machine.close_tail(now, tail);
            }
            Request::Release(hold) => {
                self.loans.remove(&hold);
                machine.release(now, hold);
            }
            Request::Join(member, pool, state) => match machine.aside(member.0, |it| it.join(now, pool)) {
                Ok(_) => _ = self.members.insert(member, state),
                Err(error) => state.update(|it| it.dismissal = Some(error)),
            },
            Request::Leave(member) => {
                if self.members.remove(&member).is_some() {
                    machine.leave(now, member);
                }
            }
            Request::Spawn(task) => lock(&self.tasks).push(task),
        }
    }

    fn take_page(&mut self, machine: &mut Machine, now: Instant, id: TailId) {
        let Entry::Occupied(awaited) = self.tails.entry(id) else { return };
        machine.continue_tail(now, id);
        let outcome = match machine.take_from_tail(id) {
            TailEvent::Waiting | TailEvent::Idle => return,
            TailEvent::Page(page) => Ok(Reply::Followed(page)),
            TailEvent::Finished => Ok(Reply::Done),
            TailEvent::Failed(failure) => Err(failure),
        };
        _ = awaited.remove().send(outcome);
    }

    fn take_loans(&mut self, machine: &mut Machine, now: Instant, member: MemberId) {
        let Some(state) = self.members.get(&member).cloned() else { return };
        loop {
            let (id, lent) = match machine.take_loan(now, member) {
                Ok(Some(loan)) => loan,
                Ok(None) => return,
                Err(error) => return state.update(|it| it.dismissal = Some(error)),
            };
            let name = String::from(lent.channel.name());
            let conversation = state.with(|it| it.topic.clone()).map(|topic| (topic, name.clone()));
            let deliveries = Watched::new(Deliveries { conversation, ..Deliveries::default() });
            self.loans.insert(id, deliveries.clone());
            self.take_deliveries(machine, now, id);
            state.update(|it| {
                it.loans.push_back(Loan { io: self.io.clone(), id, name, held: lent.held, deliveries })
            });
        }
    }

    fn take_deliveries(&mut self, machine: &mut Machine, now: Instant, id: HoldId) {
        self.loans[&id].update(|deliveries| {
            deliveries.lost = machine.lost(id).cloned();
            while deliveries.lost.is_none()
                && let Some(event) = machine.take(now, id)
            {
                if let HoldEvent::Message(message) = event {
                    deliveries.last = message.position;
                    deliveries.times.insert(message.position.seq, message.time);
                    if let Some(key) = &deliveries.conversation {
                        let runnel_client_core::Message { position, time, body, headers, .. } = message;
                        let record = wire::Message { position: Some(position), time, body, headers };
                        lock(&self.registry).memory.advance(key, &record, None);
                    }
                }
                deliveries.lost = machine.lost(id).cloned();
            }
        });
    }
}

impl Drop for Engine {
    /// A task that has yet to be spawned owns the queue in which it waits.
    fn drop(&mut self) {
        lock(&self.tasks).clear();
        let requests = std::mem::take(&mut self.io.queues().requests);
        drop(requests);
    }
}
