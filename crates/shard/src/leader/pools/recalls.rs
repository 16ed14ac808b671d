//! When a loan is recalled, and which calls keep that from happening. [`Loans`](super::loans::Loans) has the deadlines.

use std::ops::Bound;

use runnel_model::channel::{Death, Evidence, Key};
use runnel_model::ids::{ConnectionId, GroupId, SessionId};
use runnel_proto::wire::{Call, Empty, answer, call};
use runnel_proto::{Code, Error, Token};

use super::departures::{death_after, end_of_loan, is_kept_alive, judge_overrun};
use super::loans::Probe;
use super::stragglers::{Job, Straggler};
use crate::leader::admission::target::target;
use crate::leader::context::query::Wanted;
use crate::leader::context::reply_to::ReplyTo;
use crate::leader::context::timer_queue::Timer;
use crate::leader::delivery::holds::Hold;
use crate::leader::leading::{Leading, Parts};
use crate::state::{HoldId, State, Subject};

/// Tells whether a session's call with a given number has been applied.
fn is_applied(state: &State) -> impl Fn(SessionId, u64) -> bool {
    |session, number| state.sessions.last(session).is_none_or(|last| last >= number)
}

impl Leading<'_> {
    fn probe_silent_workers(&mut self) {
        while let Some(Probe { id, at, is_last }) = self.parts.holds.loans_mut().next_probe(self.cx.now) {
            if is_last || is_kept_alive(&self.parts.holds[id], &self.parts.pools, &self.cx) {
                self.cx.of_shard().probe_client(self.parts.holds[id].connection, at);
            }
        }
    }

    pub(in crate::leader) fn recall_overruns(&mut self) {
        self.probe_silent_workers();
        let now = self.cx.now;
        let Some(grace) = self.parts.holds.loans_mut().grace(now < self.cx.view.pause_grace_until, now)
        else {
            return;
        };
        // Full disks refuse commits, so all loans can run out together.
        while self.cx.has_room_for_upkeep()
            && let Some(id) = self.parts.holds.loans_mut().next_overrun(now, grace, is_applied(self.cx.state))
        {
            self.recall(id);
        }
    }

    /// Call before admitting a holder's call, which a leader that was paused reads before it recalls anything.
    /// If the call is too late, the recall goes into the log first, and the call is refused. If the recall has
    /// no room, the call is refused here.
    #[inline]
    pub(in crate::leader) fn recall_if_late(
        &mut self,
        connection: ConnectionId,
        call: &Call,
    ) -> Result<(), Error> {
        let now = self.cx.now;
        if self.parts.holds.loans().is_any_late(now)
            && let Some(id) = self.loan_of(connection, call)
            && self.parts.holds.loans().is_late(id, call.elapsed, now)
        {
            if !self.cx.has_room_for_upkeep() {
                return self.cx.shed(Code::Overloaded);
            }
            if self.parts.holds.loans_mut().expire(id, now, is_applied(self.cx.state)) {
                self.recall(id);
            }
        }
        Ok(())
    }

    /// Keeps a loan from being recalled while a call that will renew or end it is put off.
    pub(in crate::leader) fn spare_while_deferred(&mut self, connection: ConnectionId, call: &Call) {
        use call::Kind::{Commit, Extend, Fail, Suspend};
        if matches!(call.kind, Some(Commit(_) | Extend(_) | Fail(_) | Suspend(_)))
            && let Some(id) = self.loan_of(connection, call)
        {
            self.parts.holds.loans_mut().call_deferred(id, call.elapsed, self.cx.now);
        }
    }

    /// The loan on whose behalf a call is made, if this connection has it.
    fn loan_of(&self, connection: ConnectionId, call: &Call) -> Option<HoldId> {
        let (target, holds) = (target(call, call.kind.as_ref()?, &self.cx).ok()?, &self.parts.holds);
        let id =
            holds.find_loan(&self.cx.state.table, self.cx.state.table.peek(target.key)?, target.group)?;
        let is_its_own = (holds[id].token, holds[id].connection) == (Token(call.token), connection);
        is_its_own.then_some(id)
    }

    fn recall(&mut self, id: HoldId) {
        self.cx.charge_upkeep(self.cx.upkeep_bytes(self.cx.state.table.key(self.parts.holds[id].slot)));
        let hold = &self.parts.holds[id];
        let (session, binding) =
            self.parts.bindings.of(hold.connection).expect("a hold ends with its binding");
        let may_judge = !binding.is_back(&self.cx.local.clients) && !self.may_be_at_fault();
        let length = self.parts.holds.loans().length(id);
        let evidence = judge_overrun(hold, length, &self.parts.pools, &self.cx).filter(|_| may_judge);
        // The worker froze when it was last heard. The deadline says only when this loan was last extended.
        let heard_at = self.cx.local.clients.all.get(&hold.connection).map(|it| it.shared.heard_at.get());
        let lasted = heard_at.unwrap_or(self.cx.now).since(self.parts.holds.loans().began_at(id));
        let death = evidence.map(|evidence| (evidence, death_after(lasted, &mut self.cx)));
        let end = end_of_loan(self.cx.state.table.key(hold.slot), hold.group, hold.token, death);
        self.cx.proposals.push(end, self.cx.now);
        self.cx.local.counters.overruns += 1;
        let token = hold.token;
        self.parts.holds.loans_mut().note_overrun(session, token);
    }

    /// A commit renews its loan as it goes into the log, and again when it is applied.
    #[inline]
    pub(in crate::leader) fn renew_for_commit(
        &mut self,
        reply_to: ReplyTo,
        key: Key,
        group: GroupId,
        token: Token,
    ) {
        let (holds, table) = (&mut self.parts.holds, &self.cx.state.table);
        holds.loans_mut().take_claim(reply_to.session, token);
        if !holds.loans().is_empty()
            && let Some(id) = table.peek(key).and_then(|slot| holds.find_loan(table, slot, group))
            && holds[id].token == token
        {
            holds.loans_mut().commit_proposed(id, reply_to.session, reply_to.number, self.cx.now);
        }
    }

    /// Keeps a loan from being recalled until an `extend` that has just been read has had its turn.
    pub(in crate::leader) fn expect_extension(&mut self, reply_to: ReplyTo, wanted: Wanted, token: Token) {
        let holds = &mut self.parts.holds;
        if let Some(id) = holds.find_loan(&self.cx.state.table, wanted.slot, wanted.group)
            && (holds[id].token, holds[id].connection) == (token, reply_to.connection)
        {
            holds.loans_mut().begin_extension(id, reply_to.number);
        }
    }

    pub(in crate::leader) fn extend(
        &mut self,
        reply_to: ReplyTo,
        Wanted { slot, group, deadline, .. }: Wanted,
        token: Token,
    ) {
        let is_loan = self
            .cx
            .state
            .record(slot)
            .check_fencing_token(group, token, reply_to.session)
            .map(|cursor| cursor.is_lent());
        // Without a hold, the client is about to present its token, and names the deadline again then.
        let hold = self.parts.holds.find(&self.cx.state.table, slot, group).filter(|_| is_loan == Ok(true));
        let is_in_time = hold
            .is_none_or(|id| self.parts.holds.loans_mut().extend(id, reply_to.number, deadline, self.cx.now));
        match is_loan {
            Ok(_) if is_in_time => {
                self.cx.answer(reply_to.connection, reply_to.number, answer::Kind::Done(Empty {}))
            }
            Ok(_) => self.cx.refuse(reply_to.connection, reply_to.number, Code::LoanOverrun),
            Err(code) => {
                // A worker that has been frozen does not extend, so this call was held up on its way.
                self.parts.departures.acquit(
                    reply_to.session,
                    Bound::Included(token.0),
                    token.0,
                    &mut self.cx,
                );
                self.cx.refuse(reply_to.connection, reply_to.number, code)
            }
        }
    }
    /// Starts the grace of a client that has closed its connection, or has vanished. Call this before the connection is unbound.
    pub fn note_departure(&mut self, connection: ConnectionId, evidence: Evidence) {
        if !self.may_be_at_fault()
            && let Parts { bindings, holds, pools, departures, .. } = &mut *self.parts
            && let Some((session, binding)) = bindings.of(connection)
            && !binding.is_back(&self.cx.local.clients)
            && (holds.loans_of(connection).next().is_some() || pools.has_members_on(connection))
        {
            departures.begin_grace((session, connection), evidence, holds, &mut self.cx);
        }
        self.blame_stragglers(connection, evidence);
    }

    /// Holds a client's death against the loans that it was still running after their recall.
    pub fn blame_stragglers(&mut self, connection: ConnectionId, evidence: Evidence) {
        if !self.may_be_at_fault()
            && let Parts { bindings, holds, departures, .. } = &mut *self.parts
            && let Some((_, binding)) = bindings.of(connection)
            && !binding.is_back(&self.cx.local.clients)
        {
            let dead = holds.loans_mut().stragglers.take_dead(connection, self.cx.now);
            departures.blame(dead, evidence, &mut self.cx);
        }
    }

    pub(in crate::leader) fn judge_dead_workers(&mut self) {
        for connection in self.parts.holds.loans_mut().stragglers.recently_probed(self.cx.now) {
            if !self.cx.view.is_behind && self.cx.read().has_vanished(connection) {
                self.blame_stragglers(connection, Evidence::Doubtful);
            }
        }
        self.parts.departures.abandon_loans_of_dead_workers(&mut self.cx);
    }

    /// Call when a recall has been applied, before its hold ends.
    pub(in crate::leader) fn note_stragglers(&mut self, Subject { slot, record }: Subject) {
        let (Parts { bindings, holds, pools, .. }, cx) = (&mut *self.parts, &mut self.cx);
        for cursor in &record.cursors {
            if let Some(id) = holds.find_loan(&cx.state.table, slot, cursor.group)
                && let Hold { token, connection, .. } = holds[id]
                && token != cursor.token()
                && !is_kept_alive(&holds[id], pools, cx)
                && let Some((session, binding)) = bindings.of(connection)
                && binding.detaches_overruns
                // An overrun during this node's own pause proves nothing.
                && cx.view.pause_grace_until + holds.loans().length(id) / 2 <= cx.now
            {
                let key = cx.state.table.key(slot);
                let job = Job::new(key, cursor.group, record.position(cursor.committed + 1));
                let (began_at, recalled_at) = (holds.loans().began_at(id), cx.now);
                let straggler = Straggler { job, token, session, connection, began_at, recalled_at };
                holds.loans_mut().stragglers.add(straggler);
                cx.timers.arm(Timer::DeadWorkers);
            }
        }
    }

    /// The death of the separate process that was handling the loan which a call names.
    pub(in crate::leader) fn death_of_handler(&mut self, connection: ConnectionId, call: &Call) -> Death {
        let began_at = self.loan_of(connection, call).map(|id| self.parts.holds.loans().began_at(id));
        death_after(self.cx.now.since(began_at.unwrap_or(self.cx.now)), &mut self.cx)
    }

    /// Whether a client may have given up on this node, or may have made calls that were not accepted.
    fn may_be_at_fault(&self) -> bool {
        self.cx.now < self.cx.view.pause_grace_until
            || self.cx.is_log_overloaded()
            || !self.parts.deferred.is_empty()
    }
}
