//! Keeps a change of a channel behind the client's earlier queries of it.
//!
//! A leader answers a query from a state that has all earlier calls, and perhaps later ones: it applies entries in batches,
//! a read waits for the disk, and after a failover the query comes again when later calls have been applied. So only the
//! client can give a query its place. A call that changes the channel waits here, without a number, until those queries have
//! ended, and the channel's later calls wait behind it. No other channel waits.

use std::collections::{BTreeMap, VecDeque};

use runnel_proto::wire::{self, call::Kind};
use runnel_proto::{Code, Error, ShardId};

use super::Machine;
use crate::agenda::{CallId, HoldId, Timer};
use crate::call::{Call, SnapshotPart};
use crate::connection::Haste;
use crate::operation::{HoldOperation, Operation};
use crate::pipelines::{ChannelKey, ChannelMap, KeyOf};
use crate::session::State;
use crate::time::Instant;

#[derive(Debug, Default)]
pub(super) struct Order {
    /// Only the channels that have an unanswered query or an open snapshot. Nothing iterates over it.
    lines: ChannelMap<Line>,
    /// The queries that the lines count.
    placed: BTreeMap<CallId, ChannelKey>,
    /// The snapshots that the lines count, by their first calls.
    snapshots: BTreeMap<CallId, ChannelKey>,
    /// That of the call which is being made.
    pub next_part: Option<SnapshotPart>,
    /// The channels whose last query has ended, and whose calls have yet to be let go.
    ready: Vec<ChannelKey>,
}

#[derive(Debug, Default)]
struct Line {
    /// The unanswered queries that are ahead of all that waits.
    queries: usize,
    /// The open snapshots that are ahead of all that waits.
    snapshots: usize,
    waiting: VecDeque<Waiting>,
}

impl Line {
    fn is_idle(&self) -> bool {
        self.queries == 0 && self.snapshots == 0 && self.waiting.is_empty()
    }
}

#[derive(Debug)]
enum Waiting {
    /// The application's call. It is among the machine's unrouted calls, unless it has ended.
    Call(CallId),
    /// The machine's own detach or reattach.
    Own(Box<Call>),
}

impl Order {
    /// Whether a change of this call's channel would have to wait.
    pub fn is_busy(&self, call: &Call) -> bool {
        !self.lines.is_empty() && self.lines.contains_key(&KeyOf::call(call))
    }

    #[inline]
    pub fn must_wait(&self, call: &Call) -> bool {
        !self.lines.is_empty()
            && self.lines.get(&KeyOf::call(call)).is_some_and(|line| match call.wire.kind {
                // It only keeps a hold alive, which a slow read must not prevent.
                Some(Kind::Extend(_)) => false,
                _ if call.snapshot == Some(SnapshotPart::Later) => false,
                _ if !line.waiting.is_empty() => true,
                _ => line.queries > 0 && !call.only_looks() || line.snapshots > 0 && call.removes(),
            })
    }

    /// Call when a query [has its place](Call::is_placed) no longer. It does nothing for any other call.
    pub fn end_query(&mut self, query: CallId) {
        let Some(key) = self.placed.remove(&query) else { return };
        self.shorten(key, |line| line.queries -= 1);
    }

    fn shorten(&mut self, key: ChannelKey, change: impl FnOnce(&mut Line)) {
        let line = self.lines.get_mut(&key).expect("a line lasts until its queries and snapshots have ended");
        change(line);
        if line.is_idle() {
            self.lines.remove(&key);
        } else if line.queries == 0 && !line.waiting.is_empty() {
            self.ready.push(key);
        }
    }

    fn begin_query(&mut self, query: &Call) {
        let (id, key) = (query.caller.expect("only the application makes queries").id, ChannelKey::of(query));
        let line = self.lines.entry(key.clone()).or_default();
        line.queries += 1;
        if query.snapshot == Some(SnapshotPart::First) {
            line.snapshots += 1;
            self.snapshots.insert(id, key.clone());
        }
        self.placed.insert(id, key);
    }
}

/// A follow that only renews the lease of a call. Nobody gets its answer.
fn renewal_for(call: &Call) -> Box<Call> {
    let wire::Call { topic, channel, group, token, on_behalf_of, .. } = call.wire.clone();
    let kind = Some(Kind::Follow(wire::Follow { max_bytes: 1, goes_on: true, ..wire::Follow::default() }));
    let wire = wire::Call { topic, channel, group, token, on_behalf_of, kind, ..wire::Call::default() };
    let mut renewal = Call::new(wire, None);
    renewal.is_leased = true;
    renewal
}

impl Machine {
    /// The application can no longer see a call's ending, which is still due. If that is a query's, nothing waits for it any more.
    pub fn handle_abandoned(&mut self, now: Instant, id: CallId) {
        if let Some(call) = self.unrouted.get_mut(&id).filter(|call| call.is_in_line) {
            call.is_placed = false;
        }
        self.order.end_query(id);
        self.advance_lines(now);
    }

    /// Makes a query that is part of a snapshot. Each first part needs a [`close_snapshot`](Self::close_snapshot).
    pub fn call_for_snapshot(
        &mut self,
        now: Instant,
        deadline: Instant,
        query: Operation,
        part: SnapshotPart,
    ) -> CallId {
        self.order.next_part = Some(part);
        let id = self.call(now, deadline, query);
        self.order.next_part = None;
        id
    }

    /// Lets go of what waits for the snapshot that has begun with this call.
    pub fn close_snapshot(&mut self, now: Instant, first: CallId) {
        if let Some(key) = self.order.snapshots.remove(&first) {
            self.order.shorten(key, |line| line.snapshots -= 1);
        }
        self.handle_abandoned(now, first);
    }

    /// Routes a new call, as soon as it can change the answer to no earlier query.
    #[inline]
    pub(super) fn route_in_order(&mut self, now: Instant, call: Box<Call>) {
        if self.order.must_wait(&call) {
            if let Some(shard) = self.open_shard_of(&call).filter(|_| call.is_leased && call.needs_hold()) {
                self.enqueue(now, shard, renewal_for(&call));
            }
            return self.wait_in_line(now, call);
        }
        if call.is_placed {
            self.order.begin_query(&call);
        }
        self.route(now, call);
    }

    #[cold]
    pub(super) fn wait_in_line(&mut self, now: Instant, mut call: Box<Call>) {
        if let Some(hold) = self.commits.waiting_for(&call.wire.channel) {
            self.hasten_commits(now, hold);
        }
        let line = self.order.lines.get_mut(&KeyOf::call(&call)).expect("the call must wait");
        let Some(caller) = call.caller else { return line.waiting.push_back(Waiting::Own(call)) };
        line.waiting.push_back(Waiting::Call(caller.id));
        call.is_in_line = true;
        self.agenda.set(caller.deadline, Timer::Unrouted(caller.id));
        self.unrouted.insert(caller.id, call);
    }

    /// Keeps the loans and the leases whose calls wait in a line, since those would have renewed or ended them in time.
    pub(super) fn keep_waiting_holds(&mut self, now: Instant) {
        let in_line = || self.unrouted.values().filter(|call| call.is_in_line && call.needs_hold());
        let leases = in_line().filter_map(|call| Some(((call.wire.token, self.open_shard_of(call)?), call)));
        let renewals = BTreeMap::from_iter(leases.filter(|(_, call)| call.is_leased));
        let renewals = Vec::from_iter(renewals.into_iter().map(|((_, shard), it)| (shard, renewal_for(it))));
        let commits = in_line().filter(|call| !call.is_leased);
        let hold_of = |call: &Call| {
            let shard = self.cluster.as_ref()?.shard_of(&call.wire.topic, &call.wire.channel)?;
            self.hold_by_token(shard, call.token())
        };
        for hold in Vec::from_iter(commits.filter_map(|call| hold_of(call))) {
            self.extend_if_due(now, hold);
        }
        renewals.into_iter().for_each(|(shard, renewal)| self.enqueue(now, shard, renewal));
    }

    fn open_shard_of(&self, call: &Call) -> Option<ShardId> {
        let shard = self.cluster.as_ref()?.shard_of(&call.wire.topic, &call.wire.channel)?;
        matches!(self.sessions.get(&shard)?.state(), State::Open(_)).then_some(shard)
    }

    /// Call only while a call of the hold waits in a line.
    pub(super) fn extend_if_due(&mut self, now: Instant, id: HoldId) {
        if let Some(extend) = self.loans.get_mut(&id).and_then(|terms| terms.stand_in_for_commit(now)) {
            let hold = self.hold(id);
            let (shard, extend) = (hold.shard, hold.call(HoldOperation::Extend(extend).into_kind()));
            self.enqueue(now, shard, Call::new(wire::Call { elapsed: Some(0), ..extend }, None));
        }
    }

    /// Ends a call that can wait no longer for an earlier query.
    pub(super) fn expire_in_line(&mut self, now: Instant, mut call: Box<Call>) {
        self.note_renewal(now, &call);
        if call.is_detach() {
            // The shard keeps the token until it is detached, so the machine goes on by itself.
            self.wait_in_line(now, Call::new(call.wire.clone(), None));
            call.is_sent = true;
        }
        let why = "an earlier read of the channel by this client was not answered by the deadline";
        self.give_up(&call, Error::new(if call.is_sent { Code::Deadline } else { Code::Unavailable }, why));
    }

    /// Lets go of the calls whose queries have ended. Call after any input that may have ended one.
    #[inline]
    pub(super) fn advance_lines(&mut self, now: Instant) {
        while let Some(key) = self.order.ready.pop() {
            self.advance_line(now, &key);
        }
    }

    fn advance_line(&mut self, now: Instant, key: &ChannelKey) {
        let Some(line) = self.order.lines.get_mut(key) else { return };
        let mut waiting = std::mem::take(&mut line.waiting);
        if line.is_idle() {
            self.order.lines.remove(key);
        }
        while let Some(next) = waiting.pop_front() {
            let call = match &next {
                Waiting::Call(id) => self.unrouted.get(id),
                Waiting::Own(call) => Some(call),
            };
            let Some(call) = call else { continue };
            if self.order.must_wait(call) {
                waiting.push_front(next);
                self.order.lines.get_mut(key).expect("the call must wait").waiting = waiting;
                return;
            }
            let shard =
                self.cluster.as_ref().and_then(|it| it.shard_of(&call.wire.topic, &call.wire.channel));
            match next {
                Waiting::Call(id) => {
                    let mut call = self.take_unrouted(id).expect("it has just been looked at");
                    call.is_in_line = false;
                    self.route_in_order(now, call);
                }
                Waiting::Own(call) if call.is_detach() => self.route(now, call),
                Waiting::Own(reattach) => {
                    if let Some(hold) = shard.and_then(|shard| self.hold_by_token(shard, reattach.token())) {
                        self.restart(now, hold);
                    }
                }
            }
            // It has waited already, even if it is a writer's.
            if let Some(shard) = shard.filter(|shard| self.sessions.get(shard).is_some()) {
                self.enlist(shard, Haste::Now);
            }
        }
    }
}
