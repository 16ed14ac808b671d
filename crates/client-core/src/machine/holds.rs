//! Holds, from the answer to their attach until they are lost or let go of.
//!
//! Nothing here looks at more than one hold, and an idle hold has no timer. A hold's messages stop at
//! the moment that the application suspends, fails or detaches it, or the node interrupts it.

use std::time::Duration;

use runnel_proto::wire::{self, Empty, answer, call::Kind};
use runnel_proto::{Code, Error, ShardId, Token};
use slab::Slab;

use super::{Machine, Phase};
use crate::agenda::{CallId, CallNumber, ConnectionId, Ending, HoldId, Output, Timer};
use crate::call::{Call, Caller};
use crate::connection::{Haste, LINGER};
use crate::hold::Hold;
use crate::message::{ANY_GENERATION, Held, HoldEvent, Message};
use crate::operation::HoldOperation;
use crate::outcome::{Failure, Outcome, Reply};
use crate::pool::loan_millis;
use crate::session::State;
use crate::time::Instant;
use crate::tokens::Tokens;

/// How long to wait before repeating a reattach or a detach that an overloaded node refused.
const OVERLOAD_PAUSE: Duration = Duration::from_millis(100);
/// Stands for a reattach that waits in its channel's line. No call has this number.
const IN_LINE: CallNumber = CallNumber(0);

/// These methods panic if given a hold that has been detached or released.
impl Machine {
    /// Takes a hold's next event. Only now does a message count as received by the application.
    pub fn take(&mut self, now: Instant, id: HoldId) -> Option<HoldEvent> {
        let event = self.consume(now, id, Hold::take);
        self.announce(id);
        event
    }

    /// How many messages have arrived for a hold, and have not been taken.
    pub fn buffered(&self, id: HoldId) -> usize {
        self.holds[id.0 as usize].buffered()
    }

    /// Why a hold is over, if it is.
    pub fn lost(&self, id: HoldId) -> Option<&Error> {
        self.holds[id.0 as usize].lost()
    }

    /// Makes a call on a hold's behalf, like [`call`](Self::call). It is refused if the hold is lost.
    ///
    /// A position that it commits must be from after any restore or salvage. See [`call_hold_in`](Self::call_hold_in).
    pub fn call_hold(
        &mut self,
        now: Instant,
        deadline: Instant,
        id: HoldId,
        operation: HoldOperation,
    ) -> CallId {
        self.call_hold_in(now, deadline, id, operation, ANY_GENERATION)
    }

    /// Like [`call_hold`](Self::call_hold), for a position from an answer of that generation, or 0 if that is not known. A
    /// commit beyond what the hold has given is refused with `NOT_HELD` if a restore or a salvage has undone its position.
    pub fn call_hold_in(
        &mut self,
        now: Instant,
        deadline: Instant,
        id: HoldId,
        operation: HoldOperation,
        generation: u64,
    ) -> CallId {
        let caller = self.new_caller(deadline);
        let is_given = operation.committed().is_some_and(|it| self.hold(id).has_ever_given(it));
        let generation = operation.generation_to_check(generation).filter(|_| !is_given);
        if self.enqueue_for_hold(now, id, operation.into_kind(), generation, caller) {
            match operation {
                HoldOperation::Suspend(_) | HoldOperation::CommitAndSuspend(..) | HoldOperation::Fail => {
                    self.restart(now, id)
                }
                HoldOperation::Extend(deadline) => {
                    self.loans.entry(id).and_modify(|terms| terms.deadline = loan_millis(deadline));
                }
                // It may end the loan, so lingering would keep other channels waiting.
                HoldOperation::Commit(_) if self.is_awaited_back(id) => {
                    let shard = self.hold(id).shard;
                    self.enlist(shard, Haste::Now);
                }
                HoldOperation::Commit(_) | HoldOperation::Resume => {}
            }
        }
        caller.id
    }

    /// Like [`call_hold`](Self::call_hold) with [`HoldOperation::Fail`], and says why. With `handler_died`, it counts as
    /// a worker's death does, and parks nothing.
    pub fn fail_hold(
        &mut self,
        now: Instant,
        deadline: Instant,
        id: HoldId,
        reason: &str,
        handler_died: bool,
    ) -> CallId {
        let caller = self.new_caller(deadline);
        if self.enqueue_for_hold(now, id, crate::operation::fail(reason, None, handler_died), None, caller) {
            self.restart(now, id);
        }
        caller.id
    }

    /// Ends a hold, with a call whose ending is reported. The id is free from now on.
    pub fn detach(&mut self, now: Instant, deadline: Instant, id: HoldId) -> CallId {
        let caller = self.new_caller(deadline);
        self.enqueue_for_hold(now, id, Kind::Detach(Empty {}), None, caller);
        self.forget(now, id);
        caller.id
    }

    /// Like [`detach`](Self::detach), but in no hurry and with nothing to report.
    pub fn release(&mut self, now: Instant, id: HoldId) {
        if self.lost(id).is_none() {
            self.enqueue_own_detach(now, id);
        }
        self.forget(now, id);
    }

    /// Releases a loan that the application never got, so that the channel keeps its place in the shard's queue.
    pub(super) fn release_untaken(&mut self, now: Instant, id: HoldId) {
        if self.lost(id).is_none() {
            let hold = self.hold(id);
            let (shard, detach) = (hold.shard, hold.call(Kind::Detach(Empty {})));
            self.enqueue(now, shard, Call::new(wire::Call { untaken: true, ..detach }, None));
        }
        self.forget(now, id);
    }

    pub(super) fn hold_by_token(&self, shard: ShardId, token: Token) -> Option<HoldId> {
        self.sessions.get(&shard)?.holds.find(token, &self.holds)
    }

    pub(super) fn add_hold(&mut self, attach: &wire::Call, held: &Held) -> HoldId {
        let id = HoldId(self.holds.insert(Hold::new(attach, held)) as u32);
        let (tokens, holds) = self.tokens_for(id);
        tokens.insert(id, holds);
        id
    }

    pub(super) fn handle_attached(&mut self, now: Instant, attach: &Call, held: wire::Held) {
        let held = Held::from_wire(ShardId(attach.wire.shard), held);
        let id = self.add_hold(&attach.wire, &held);
        self.end(attach, Ending::Attached(Ok((id, held))));
        if self.phase != Phase::Running {
            self.give_up_hold(now, id, Code::Closed.into());
        }
    }

    /// This answers a hold's latest reattach, or one that only [keeps it](Self::regain) while its restart is in line.
    pub(super) fn handle_reattached(&mut self, now: Instant, call: &Call, answer: Option<answer::Kind>) {
        let shard = ShardId(call.wire.shard);
        let Some(id) = self.hold_by_token(shard, call.token()) else { return };
        let is_latest = self.hold(id).reattach_number() == Some(CallNumber(call.wire.number));
        match answer {
            Some(answer::Kind::Held(_)) if !is_latest => {}
            Some(answer::Kind::Held(held)) => {
                self.hold(id).restarted(Held::from_wire(shard, held));
                self.announce(id);
            }
            Some(answer::Kind::Refused(error)) => match error.code() {
                Code::Displaced | Code::HoldLost => self.fenced(now, id, error),
                Code::Overloaded => {
                    self.agenda.set(now + OVERLOAD_PAUSE, Timer::Restart(shard, call.token()))
                }
                _ => self.give_up_hold(now, id, error),
            },
            _ => self.give_up_hold(now, id, Failure::unfitting_answer().error().clone()),
        }
    }

    /// The application no longer has the hold, so only the machine can repeat its detach.
    pub(super) fn postpone_detach(&mut self, now: Instant, detach: wire::Call) {
        let shard = ShardId(detach.shard);
        if self.session(shard).postponed.is_empty() {
            self.agenda.set(now + OVERLOAD_PAUSE, Timer::Detach(shard));
        }
        self.session(shard).postponed.push(detach);
    }

    pub(super) fn repeat_detaches(&mut self, now: Instant, shard: ShardId) {
        for detach in std::mem::take(&mut self.session(shard).postponed) {
            self.enqueue(now, shard, Call::new(detach, None));
        }
    }

    /// What the answer to one of a hold's calls means for the hold.
    pub(super) fn handle_hold_outcome(&mut self, now: Instant, call: &Call, outcome: &Outcome<Reply>) {
        let Some(id) = self.hold_by_token(ShardId(call.wire.shard), call.token()) else { return };
        match (&call.wire.kind, outcome) {
            (Some(Kind::Commit(position)), Ok(_)) => {
                self.consume(now, id, |hold| hold.skip_through(*position));
                self.announce(id);
            }
            (_, Err(Failure::Refused(error))) if matches!(error.code(), Code::Displaced | Code::HoldLost) => {
                self.fenced(now, id, error.clone());
            }
            // The recall is on its way through the log, but a failover could still undo it.
            (_, Err(Failure::Refused(error))) if error.code() == Code::LoanOverrun => {
                self.give_up_hold(now, id, error.clone())
            }
            _ => {}
        }
    }

    pub(super) fn handle_delivery(&mut self, delivery: wire::Delivery) {
        if let Some(message) = delivery.message {
            self.deliver(ShardId(delivery.shard), Token(delivery.token), Message::from_wire(message, 0));
        }
    }

    /// The hold gives the message its round.
    pub(super) fn deliver(&mut self, shard: ShardId, token: Token, message: Message) {
        if let Some(id) = self.hold_by_token(shard, token) {
            self.hold(id).deliver(message);
            self.announce(id);
        }
    }

    pub(super) fn handle_finished(&mut self, finished: wire::Finished) {
        if let Some(id) = self.hold_by_token(ShardId(finished.shard), Token(finished.token)) {
            self.hold(id).finish(finished.end.unwrap_or_default());
            self.announce(id);
        }
    }

    pub(super) fn handle_interrupt(&mut self, now: Instant, interrupt: wire::Interrupt) {
        let Some(id) = self.hold_by_token(ShardId(interrupt.shard), Token(interrupt.token)) else { return };
        self.note_neglect(now, id);
        match interrupt.lost {
            Some(reason) => self.lose(id, reason),
            None => self.restart(now, id),
        }
    }

    /// Leaves the idle holds of a shard that has just been opened for its leader to invite, and restarts the others.
    /// A loan is never idle, since the leader must learn its deadline.
    pub(super) fn defer_idle_holds(&mut self, now: Instant, shard: ShardId, holds: Vec<HoldId>) {
        let is_idle = |id: &HoldId| self.holds[id.0 as usize].is_idle() && !self.loans.contains_key(id);
        let (idle, busy): (Vec<_>, Vec<_>) = holds.into_iter().partition(is_idle);
        busy.into_iter().for_each(|id| self.regain(now, id));
        self.session(shard).deferred = idle.into_iter().collect();
    }

    pub(super) fn handle_invite(&mut self, now: Instant, from: ConnectionId, invite: wire::Invite) {
        let shard = ShardId(invite.shard);
        for token in invite.tokens {
            if let Some(id) = self.hold_by_token(shard, Token(token))
                && self.session(shard).deferred.contains(&id)
            {
                self.regain(now, id);
            }
        }
        for _ in 0..invite.others {
            let Some(id) = self.session(shard).next_deferred() else { break };
            self.regain(now, id);
        }
        if invite.wants_report && self.session(shard).state() == State::Open(from) {
            self.session(shard).report_deferred();
            self.enlist(shard, Haste::Now);
        }
    }

    /// Drops what is buffered, and asks for it again behind every call made so far.
    pub(super) fn restart(&mut self, now: Instant, id: HoldId) {
        let reattach = Call::new(self.hold(id).call(Kind::Reattach(wire::Reattach::default())), None);
        if !self.order.must_wait(&reattach) {
            return self.reattach(now, id);
        }
        self.withdraw_reattach(id);
        // The hold is restarted again when its channel's earlier calls have their numbers.
        self.hold(id).restart(IN_LINE, 0, 0, 0);
        self.wait_in_line(now, reattach);
        self.announce(id);
    }

    /// Restarts a hold whose shard has been opened. That waits for no query, or the leader would take the holder for gone. But a
    /// restart that is in line stays there, since a suspension may be ahead of it. The leader then gets a reattach whose
    /// deliveries are dropped.
    pub(super) fn regain(&mut self, now: Instant, id: HoldId) {
        if self.hold(id).reattach_number() != Some(IN_LINE) {
            return self.reattach(now, id);
        }
        let (shard, (deadline, elapsed)) = (self.hold(id).shard, self.loan_times(now, id));
        let reattach = self.hold(id).restart(IN_LINE, 1, deadline, elapsed);
        self.enqueue(now, shard, Call::new(reattach, None));
    }

    /// A loan's deadline and how much of that has passed, or zeros for any other hold.
    fn loan_times(&self, now: Instant, id: HoldId) -> (u32, u32) {
        self.loans.get(&id).map_or((0, 0), |terms| (terms.deadline, terms.elapsed(now)))
    }

    fn reattach(&mut self, now: Instant, id: HoldId) {
        let (shard, window) = (self.hold(id).shard, self.config.window);
        self.withdraw_reattach(id);
        self.hasten_commits(now, id);
        let number = self.session(shard).next_number();
        let (deadline, elapsed) = self.loan_times(now, id);
        let reattach = self.hold(id).restart(number, window, deadline, elapsed);
        self.enqueue(now, shard, Call::new(reattach, None));
        self.announce(id);
    }

    /// Ends a hold that the shard no longer has.
    pub(super) fn lose(&mut self, id: HoldId, reason: Error) {
        self.refuse_commits(id, &reason);
        self.unlist(id);
        self.hold(id).lose(reason);
        self.announce(id);
    }

    /// A refusal is the first news of a hold's end only if a failover has swallowed the `Interrupt`. Of a
    /// loan that most likely told of its ordinary end, and any call that came too late says so itself.
    fn fenced(&mut self, now: Instant, id: HoldId, refusal: Error) {
        let reason = match self.loans.get(&id) {
            Some(terms) if terms.seems_overrun(now) => Code::LoanOverrun.into(),
            Some(_) => Code::LoanEnded.into(),
            None => refusal,
        };
        self.lose(id, reason);
    }

    /// Ends a hold that the shard may still have.
    pub(super) fn give_up_hold(&mut self, now: Instant, id: HoldId, reason: Error) {
        self.enqueue_own_detach(now, id);
        self.lose(id, reason);
    }

    /// Returns whether the call was made, rather than refused.
    fn enqueue_for_hold(
        &mut self,
        now: Instant,
        id: HoldId,
        kind: Kind,
        generation: Option<u64>,
        caller: Caller,
    ) -> bool {
        let elapsed = self.loans.get(&id).map(|terms| terms.elapsed(now));
        let hold = self.hold(id);
        let shard = hold.shard;
        let wire = hold
            .lost()
            .cloned()
            .map_or_else(|| Ok(wire::Call { elapsed, generation, ..hold.call(kind) }), Err);
        match wire.and_then(|wire| self.admit(Call::new(wire, Some(caller)))) {
            Ok(call) => {
                if let Some(terms) = self.loans.get_mut(&id) {
                    terms.note_call(now, matches!(call.wire.kind, Some(Kind::Extend(_))));
                    if call.is_renewal() {
                        terms.begin_renewal(now);
                    }
                }
                if call.needs_hold() && self.order.must_wait(&call) {
                    self.extend_if_due(now, id);
                }
                self.enqueue_in_order(now, shard, call);
                true
            }
            Err(error) => {
                self.refuse(caller, false, error);
                false
            }
        }
    }

    fn enqueue_own_detach(&mut self, now: Instant, id: HoldId) {
        let hold = self.hold(id);
        let (shard, detach) = (hold.shard, hold.call(Kind::Detach(Empty {})));
        self.enqueue_in_order(now, shard, Call::new(detach, None));
    }

    /// Gives a hold's call its number, as soon as it can change the answer to no earlier query.
    fn enqueue_in_order(&mut self, now: Instant, shard: ShardId, mut call: Box<Call>) {
        if self.order.must_wait(&call) {
            call.wire.shard = shard.0;
            self.wait_in_line(now, call);
        } else {
            self.enqueue(now, shard, call);
        }
    }

    /// Lets `consume` take from a hold's buffer, and sees to the credit for it.
    fn consume<T>(&mut self, now: Instant, id: HoldId, consume: impl FnOnce(&mut Hold) -> T) -> T {
        let window = self.config.window;
        let hold = self.hold(id);
        let before = hold.uncredited();
        let consumed = consume(hold);
        let (shard, token, after) = (hold.shard, hold.token, hold.uncredited());
        let reaches = |mark| before < mark && mark <= after;
        if reaches(window.div_ceil(2)) {
            self.session(shard).credits.push_back(token);
            self.hasten_commits(now, id);
            self.enlist(shard, Haste::By(now + LINGER));
        }
        if reaches(window) {
            // The node has stopped, and the application has nothing left: waiting would cost throughput.
            self.enlist(shard, Haste::Now);
        }
        consumed
    }

    pub(super) fn announce(&mut self, id: HoldId) {
        if self.hold(id).announce() {
            self.agenda.emit(Output::Readable(id));
        }
    }

    fn forget(&mut self, now: Instant, id: HoldId) {
        self.note_neglect(now, id);
        if self.lost(id).is_none() {
            self.unlist(id);
        } else if self.phase == Phase::Running {
            self.detach_if_overrun(now, id);
        }
        self.holds.remove(id.0 as usize);
        self.free_room(now, id);
    }

    pub(super) fn has_overrun(&self, id: HoldId) -> bool {
        self.lost(id).is_some_and(|it| it.code() == Code::LoanOverrun)
    }

    /// Tells the shard that a recalled loan can no longer be to blame for this client's death.
    pub(super) fn detach_if_overrun(&mut self, now: Instant, id: HoldId) {
        if self.has_overrun(id) {
            self.enqueue_own_detach(now, id);
        }
    }

    /// Takes a live hold out of its session.
    fn unlist(&mut self, id: HoldId) {
        self.withdraw_reattach(id);
        let (tokens, holds) = self.tokens_for(id);
        tokens.remove(id, holds);
    }

    /// The table of a hold's session, and the holds that it refers to.
    pub(super) fn tokens_for(&mut self, id: HoldId) -> (&mut Tokens, &Slab<Hold>) {
        let shard = self.hold(id).shard;
        (&mut self.sessions.get_mut(&shard).expect("a live hold has a session").holds, &self.holds)
    }

    /// Gives up a hold's reattach, whether that has been made or deferred.
    fn withdraw_reattach(&mut self, id: HoldId) {
        let hold = self.hold(id);
        let (shard, number) = (hold.shard, hold.reattach_number());
        self.session(shard).deferred.remove(&id);
        if let Some(number) = number {
            self.withdraw(shard, number);
        }
    }

    pub(super) fn hold(&mut self, id: HoldId) -> &mut Hold {
        &mut self.holds[id.0 as usize]
    }
}
