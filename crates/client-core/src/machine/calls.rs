//! A call's life, from the moment it is made to its one ending.
//!
//! A call is refused only if the shard says so, or if it changes nothing or has never been handed to the
//! driver, or if it is a send behind one that was refused. Once it has ended it is never sent again, but for
//! a detach, which is never reported refused while it may still be sent.

use std::time::Duration;

use runnel_proto::limits::MAX_WAIT;
use runnel_proto::wire::{self, answer, call::Kind};
use runnel_proto::{Code, Error, ShardId};

use super::writers::{Departure, Writing};
use super::{Machine, Phase};
use crate::agenda::{CallId, CallNumber, Ending, MemberId, Output, Timer};
use crate::call::{self, Call, Caller, SnapshotPart};
use crate::connection::{Haste, LINGER, SWEEP};
use crate::operation::Operation;
use crate::outcome::{Failure, Reply};
use crate::pipelines::{ChannelKey, Sender};
use crate::session::State;
use crate::time::Instant;

/// A call with at least so much time left gets no timer until a sweep finds it unanswered, which few are.
const DISTANT_DEADLINE: Duration = SWEEP.saturating_mul(4);
/// With more unanswered calls than this, another append is likely to come within [`APPEND_LINGER`].
const BUSY_CALLS: usize = 16;
const APPEND_LINGER: Duration = Duration::from_millis(2);

impl Machine {
    /// Makes a call, which takes its place in the order now. It ends by `deadline` with an
    /// [`Output::Ended`], as does one that is refused on the spot.
    pub fn call(&mut self, now: Instant, deadline: Instant, operation: Operation) -> CallId {
        self.make_call(now, deadline, operation, None, None)
    }

    /// Makes a send or an append that is stored only if the call made just before it is, which must be one to the same channel.
    ///
    /// That holds even with [`independent_sends`](crate::Config::independent_sends). But the shard may then have forgotten
    /// the earlier one's outcome, and refuse this with `EARLIER_SEND_REFUSED` although that was stored.
    pub fn call_behind(&mut self, now: Instant, deadline: Instant, operation: Operation) -> CallId {
        self.make_call(now, deadline, operation, None, Some(CallId(self.last_call)))
    }

    pub(super) fn make_call(
        &mut self,
        now: Instant,
        deadline: Instant,
        operation: Operation,
        writing: Option<Writing>,
        chained_to: Option<CallId>,
    ) -> CallId {
        let caller = self.new_caller(deadline);
        let is_attach = matches!(operation, Operation::Attach(_));
        let is_leased = matches!(operation, Operation::Leased(..) | Operation::LeasedIn(..));
        let pipeline =
            (operation.destination().filter(|_| writing.is_some() || !self.config.independent_sends))
                .map(|channel| ChannelKey::new(&channel.topic, &channel.name));
        let is_pipelined = pipeline.is_some();
        let sender = writing.map_or(self.sender, |writing| Sender::Anyone(writing.writer.0));
        let call = operation.into_call(self.config.window).map(|wire| {
            let waits_until = match wire.kind {
                Some(Kind::Follow(follow)) => {
                    Some(now + Duration::from_millis(follow.wait.min(MAX_WAIT).into()))
                }
                _ => None,
            };
            let mut call = Call::new(wire, Some(caller));
            (call.is_leased, call.is_pipelined, call.waits_until) = (is_leased, is_pipelined, waits_until);
            call.writer = writing.map(|writing| writing.writer);
            call.chained_to = chained_to.filter(|_| !is_pipelined);
            call.snapshot = self.order.next_part.filter(|_| call.is_query());
            call.is_placed = call.asks_for_present()
                && (!self.config.independent_sends || call.snapshot == Some(SnapshotPart::First));
            call
        });
        // A send that is wrong in itself gets its own error, even if its channel is blocked.
        if call.is_ok()
            && let Some(error) =
                pipeline.as_ref().and_then(|key| self.pipelines.refuse_if_blocked(key, caller.id, sender))
        {
            self.refuse_new(caller, false, writing, error);
            return caller.id;
        }
        let is_paced = writing.is_some_and(|writing| writing.is_paced) && self.phase == Phase::Running;
        let admitted = call.and_then(|call| match is_paced {
            true => Ok(self.count_as_queued(call)),
            false => self.check_pressure(now, pipeline.as_ref()).and_then(|()| self.admit(call)),
        });
        match admitted {
            Ok(call) => {
                if let Some(key) = pipeline {
                    self.pipelines.push(key, caller.id, sender);
                }
                self.route_in_order(now, call)
            }
            Err(error) => {
                if let Some(key) = pipeline {
                    self.pipelines.block(&key, caller.id, sender, &error);
                }
                self.refuse_new(caller, is_attach, writing, error)
            }
        }
        caller.id
    }

    pub(super) fn new_caller(&mut self, deadline: Instant) -> Caller {
        Caller { id: self.new_call_id(), deadline }
    }

    pub(super) fn new_call_id(&mut self) -> CallId {
        self.last_call += 1;
        CallId(self.last_call)
    }

    /// Counts a call against the bounds on what is queued. It must then be seen to its [`end`](Self::end).
    pub(super) fn admit(&mut self, call: Box<Call>) -> Result<Box<Call>, Error> {
        if self.phase != Phase::Running {
            return Err(self.closed_by.clone());
        }
        let is_full = *self.queued.count_of(&call) >= self.config.max_queued_calls
            || (call.bytes() > 0 && self.queued.bytes >= self.config.max_queued_bytes);
        // There is one detach at most for each hold, and refusing it would free nothing.
        if is_full && !call.is_detach() {
            let message = "the client has too many unanswered calls; wait for some, or raise its bounds";
            return Err(Error::new(Code::Overloaded, message));
        }
        Ok(self.count_as_queued(call))
    }

    fn count_as_queued(&mut self, call: Box<Call>) -> Box<Call> {
        *self.queued.count_of(&call) += 1;
        self.queued.bytes += call.bytes();
        call
    }

    fn refuse_new(&mut self, caller: Caller, is_attach: bool, writing: Option<Writing>, error: Error) {
        match writing {
            Some(Writing { writer, bytes, .. }) => {
                self.end_write(writer, caller.id, bytes, Ending::Done(Err(Failure::Refused(error))))
            }
            None => self.refuse(caller, is_attach, error),
        }
    }

    /// Ends a call that was not admitted.
    pub(super) fn refuse(&mut self, caller: Caller, is_attach: bool, error: Error) {
        self.agenda.emit(Output::Ended(caller.id, call::failed(is_attach, Failure::Refused(error))));
    }

    /// Routes the calls that had to wait for the cluster's description.
    pub(super) fn route_late(&mut self, now: Instant) {
        let late = self.unrouted.iter().filter(|(_, call)| !call.is_in_line).map(|(&id, _)| id);
        for id in Vec::from_iter(late) {
            // A refusal takes the channel's later sends with it.
            if let Some(call) = self.take_unrouted(id) {
                self.route(now, call);
            }
        }
    }

    pub(super) fn take_unrouted(&mut self, id: CallId) -> Option<Box<Call>> {
        let call = self.unrouted.remove(&id)?;
        let deadline = call.caller.expect("only the application's calls are unrouted").deadline;
        self.agenda.cancel(deadline, Timer::Unrouted(id));
        Some(call)
    }

    /// Gives a call its number in a shard, behind any commit that was waiting for the same channel.
    pub(super) fn enqueue(&mut self, now: Instant, shard: ShardId, mut call: Box<Call>) {
        if (call.caller.is_some() || call.is_detach())
            && let Some(hold) = self.commits.waiting_for(&call.wire.channel)
        {
            self.hasten_commits(now, hold);
        }
        if call.chained_to.is_some() && call.chained_to != self.last_numbered {
            return self.give_up(&call, Code::EarlierSendRefused.into());
        }
        self.last_numbered = call.caller.map(|caller| caller.id);
        let can_linger = match call.caller {
            Some(caller) => {
                matches!(call.wire.kind, Some(Kind::Commit(_))) && caller.deadline > now + 2 * LINGER
            }
            None => (call.is_detach() || call.is_release()) && self.phase == Phase::Running,
        };
        let departure = match (call.caller, call.writer) {
            (Some(caller), Some(writer)) if caller.deadline > now + DISTANT_DEADLINE => {
                self.writers.departure(writer, now, caller.deadline - DISTANT_DEADLINE)
            }
            (Some(caller), None)
                if self.config.gathers_appends
                    && self.queued.calls > BUSY_CALLS
                    && matches!(call.wire.kind, Some(Kind::Append(_)))
                    && caller.deadline > now + DISTANT_DEADLINE =>
            {
                Departure::Enlisted(Haste::By(now + APPEND_LINGER))
            }
            _ if can_linger => Departure::Enlisted(Haste::By(now + LINGER)),
            _ => Departure::Enlisted(Haste::Now),
        };
        // A writer's messages are gathered already, and its application has been told for how long.
        let can_be_spaced = call.writer.is_none()
            && matches!(call.wire.kind, Some(Kind::Send(_) | Kind::Append(_)))
            && call.caller.is_some_and(|caller| caller.deadline > now + DISTANT_DEADLINE);
        call.wire.shard = shard.0;
        call.wire.salt = self.salt.stir(now) as u32;
        call.update_times(now);
        let session = self.sessions.get_or_begin(shard);
        if call.is_pipelined {
            call.wire.previous = self.pipelines.assign_number(&call, shard, session.next_number());
        } else if call.chained_to.is_some() {
            call.wire.previous = session.next_number().0 - 1;
        }
        let call = session.push(call);
        if let Some(tail) = call.tail().and_then(|id| self.tails.get_mut(&id)) {
            tail.note_number(CallNumber(call.wire.number));
        }
        if call.caller.is_some_and(|caller| caller.deadline < now + DISTANT_DEADLINE) {
            call.set_timer(&mut self.agenda);
        }
        match departure {
            Departure::Enlisted(haste) if can_be_spaced => self.enlist_spaced(now, shard, haste),
            Departure::Enlisted(haste) => self.enlist(shard, haste),
            Departure::Gathered(until) => self.agenda.set(until, Timer::Gathered(shard)),
        }
        self.seek_if_idle(now, shard);
    }

    /// Stops awaiting a call, which may make room for later ones.
    pub(super) fn withdraw(&mut self, shard: ShardId, number: CallNumber) -> Option<Box<Call>> {
        let session = self.session(shard);
        let mut call = session.remove(number)?;
        if session.take_blocked() {
            self.enlist(shard, Haste::Now);
        }
        call.cancel_timer(&mut self.agenda);
        Some(call)
    }

    pub(super) fn handle_answer(&mut self, now: Instant, answer: wire::Answer) {
        let (shard, number) = (ShardId(answer.shard), CallNumber(answer.number));
        let answer = match answer.kind {
            Some(answer::Kind::Followed(page)) if page.stands => {
                return self.handle_push(now, shard, number, page);
            }
            _ => answer,
        };
        let Some(mut call) = self.withdraw(shard, number) else {
            if let Some(attach) = self.session(shard).abandoned.remove(&number)
                && let Some(answer::Kind::Held(held)) = answer.kind
            {
                let kind = Some(Kind::Detach(wire::Empty {}));
                let detach = wire::Call { token: held.token, kind, ..attach.wire };
                self.enqueue(now, shard, Call::new(detach, None));
            }
            return;
        };
        if let Some(answer::Kind::Followed(followed)) = &answer.kind
            && self.phase == Phase::Running
            && !call.is_for_tail
            && call.wait_at_end(now, followed)
        {
            if let Some(caller) = call.caller.filter(|_| std::mem::take(&mut call.is_placed)) {
                self.order.end_query(caller.id);
            }
            return self.route(now, call);
        }
        match (&call.wire.kind, answer.kind) {
            (Some(Kind::Attach(wire::Attach { loan: Some(loan), .. })), answer) => {
                self.handle_borrowed(now, MemberId(loan.member), &call, answer)
            }
            (Some(Kind::Join(join)), answer) => self.handle_joined(now, MemberId(join.member), shard, answer),
            (Some(Kind::Attach(_)), Some(answer::Kind::Held(held))) => self.handle_attached(now, &call, held),
            (Some(Kind::Attach(_)), other) => {
                self.fail(&call, Reply::from_wire(other).err().unwrap_or_else(Failure::unfitting_answer));
            }
            (Some(Kind::Reattach(_)), answer) => self.handle_reattached(now, &call, answer),
            (Some(Kind::Detach(_)), Some(answer::Kind::Refused(error)))
                if error.code() == Code::Overloaded && call.is_detach() =>
            {
                self.fail(&call, Failure::Unknown(error));
                self.postpone_detach(now, call.wire);
            }
            (_, answer) if call.is_pipelined => self.handle_send_answer(now, call, answer),
            (_, answer) => {
                let outcome = Reply::from_wire(answer);
                self.note_renewal(now, &call);
                match &outcome {
                    Ok(Reply::Cluster(cluster)) if !cluster.has_earlier_topics => {
                        self.learn_cluster(now, cluster.clone())
                    }
                    _ if call.wire.token != 0 && !call.is_leased => {
                        self.handle_hold_outcome(now, &call, &outcome)
                    }
                    _ => {}
                }
                self.end(&call, Ending::Done(outcome));
            }
        }
        if self.session(shard).take_release() {
            let release = wire::Call { kind: Some(Kind::Release(wire::Empty {})), ..wire::Call::default() };
            self.enqueue(now, shard, Call::new(release, None));
        }
    }

    /// A call's deadline has passed.
    pub(super) fn expire(&mut self, now: Instant, shard: ShardId, number: CallNumber) {
        if let Some(detach) = self.session(shard).get_mut(number).filter(|call| call.is_detach()) {
            // The shard keeps the token until it is detached, so the machine goes on trying by itself.
            let for_caller = Call::new(detach.wire.clone(), detach.caller.take());
            return self.fail(&for_caller, Failure::Unknown(Code::Deadline.into()));
        }
        let Some(call) = self.split_off_first_caller(shard, number).or_else(|| self.withdraw(shard, number))
        else {
            return;
        };
        self.note_renewal(now, &call);
        let cause = if call.may_have_taken_effect() { Code::Deadline.into() } else { self.unavailable() };
        self.give_up(&call, cause);
        self.release_sends(now, shard);
        let session = self.session(shard);
        if call.is_attach() && call.is_sent && matches!(session.state(), State::Open(_)) {
            session.abandoned.insert(number, call);
        }
    }

    /// Lets a merged commit go on for its later callers. Returns a copy of it that has only the first.
    fn split_off_first_caller(&mut self, shard: ShardId, number: CallNumber) -> Option<Box<Call>> {
        let commit = self.sessions.get_mut(&shard)?.get_mut(number).filter(|call| !call.merged.is_empty())?;
        commit.cancel_timer(&mut self.agenda);
        let mut first = Call::new(commit.wire.clone(), commit.caller.replace(commit.merged.remove(0)));
        first.is_sent = commit.is_sent;
        commit.set_timer(&mut self.agenda);
        Some(first)
    }

    pub(super) fn expire_unrouted(&mut self, now: Instant, id: CallId) {
        match self.take_unrouted(id) {
            Some(call) if call.is_in_line && self.cluster.is_some() => self.expire_in_line(now, call),
            Some(call) => self.give_up(&call, self.unavailable()),
            None => {}
        }
    }

    /// Ends the calls that wait for the cluster's description or for a query, and the sends that wait out an overload.
    pub(super) fn give_up_unnumbered(&mut self, cause: &Error) {
        while let Some((_, call)) = self.unrouted.pop_first() {
            self.give_up(&call, cause.clone());
        }
        for shard in self.shards_where(|session| session.throttle.is_active()) {
            while let Some(id) = self.session(shard).throttle.oldest() {
                let call = self.take_throttled(shard, id);
                self.give_up(&call, cause.clone());
            }
        }
    }

    pub(super) fn give_up_where(
        &mut self,
        shard: ShardId,
        cause: impl Into<Error>,
        wanted: impl Fn(&Call) -> bool,
    ) {
        let cause = cause.into();
        for number in self.session(shard).numbers_where(wanted) {
            if let Some(call) = self.withdraw(shard, number) {
                self.give_up(&call, cause.clone());
            }
        }
    }

    pub(super) fn give_up(&mut self, call: &Call, cause: Error) {
        // In a forked child, the parent still has the call.
        if self.closed_by.code() == Code::ClientCopied && call.wire.kind.is_some() && !call.only_looks() {
            return self.fail(call, Failure::Unknown(self.closed_by.clone()));
        }
        self.fail(call, call.given_up(cause));
    }

    /// Ends a call. If it is a send that was refused, the later sends to its channel end with it.
    pub(super) fn end(&mut self, call: &Call, ending: Ending) {
        if call.is_pipelined { self.end_send(call, ending) } else { self.tell_caller(call, ending) }
    }

    /// Tells the callers, if there are any, and frees what the call counted for.
    pub(super) fn tell_caller(&mut self, call: &Call, ending: Ending) {
        let Some(mut caller) = call.caller else { return };
        *self.queued.count_of(call) -= 1 + call.merged.len();
        self.queued.bytes -= call.bytes();
        if call.is_placed {
            self.order.end_query(caller.id);
        }
        if let Some(writer) = call.writer {
            return self.end_write(writer, caller.id, call.bytes(), ending);
        }
        if let Some(tail) = call.tail() {
            return self.end_tail_call(tail, ending);
        }
        for &next in &call.merged {
            self.agenda.emit(Output::Ended(caller.id, ending.clone()));
            caller = next;
        }
        self.agenda.emit(Output::Ended(caller.id, ending));
    }

    fn fail(&mut self, call: &Call, failure: Failure) {
        self.end(call, call::failed(call.is_attach(), failure));
    }

    pub(super) fn route(&mut self, now: Instant, call: Box<Call>) {
        let Some(cluster) = &self.cluster else {
            let caller = call.caller.expect("the machine's own calls are for holds, which have a shard");
            self.agenda.set(caller.deadline, Timer::Unrouted(caller.id));
            self.unrouted.insert(caller.id, call);
            return;
        };
        let shard = match call.wire.kind {
            None => return self.end(&call, Ending::Done(Ok(Reply::Cluster(cluster.clone())))),
            Some(Kind::List(_) | Kind::Admin(_) | Kind::Describe(_)) => {
                cluster.shard(ShardId(call.wire.shard)).map(|shard| ShardId(shard.id))
            }
            Some(_) => cluster.shard_of(&call.wire.topic, &call.wire.channel),
        };
        match shard {
            Some(shard) if call.is_pipelined => self.enqueue_send(now, shard, call),
            Some(shard) => {
                if let Some(Kind::Delete(_)) = call.wire.kind {
                    self.keep_sends_ahead_of(&call);
                }
                self.enqueue(now, shard, call)
            }
            None => self.give_up(&call, Error::new(Code::WrongShard, "the cluster has no such shard")),
        }
    }

    fn unavailable(&self) -> Error {
        match (&self.cluster, &self.trouble) {
            (_, None) => Code::Unavailable.into(),
            (None, Some(trouble)) => Error::new(Code::Unavailable, format!("no node was reached; {trouble}")),
            (Some(_), Some(trouble)) => {
                Error::new(Code::Unavailable, format!("no leader answered by the deadline; {trouble}"))
            }
        }
    }
}
