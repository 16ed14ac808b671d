//! What the leader does as each call is applied: answer it, and push to the channel's holders.

use bytes::Bytes;
use runnel_model::append::Append;
use runnel_model::command::{Action, Change, Origin};
use runnel_model::counters::Counters;
use runnel_model::ids::{ConnectionId, GroupId, SessionId, TopicId};
use runnel_proto::wire::effects::Group;
use runnel_proto::{Code, Token};

use super::Leader;
use super::answers::to_answer;
use super::context::timer_queue::Timer;
use super::leading::{Leading, Parts};
use super::pools::stragglers::Job;
use super::upkeep::topics::report_topics;
use crate::context::Context;
use crate::prefetch::{Stage, prefetch};
use crate::state::{Amendment, Applied, Observer, Outcome, SlotId, State, Subject};

/// Watches a replica apply its entries. On a follower it does nothing.
pub struct Watch<'a> {
    pub leader: Option<&'a mut Leader>,
    pub cx: Context<'a>,
}

impl Observer for Watch<'_> {
    fn counters(&mut self) -> &mut Counters {
        &mut self.cx.local.counters
    }

    #[inline(always)]
    fn expect(&mut self, state: &State, stage: Stage, (session, slot): (SessionId, SlotId), bytes: &[u8]) {
        if let Some(leader) = &self.leader {
            leader.parts.holds.warm(stage, &state.table, slot, &self.cx.local.clients);
            match stage {
                Stage::First => prefetch(bytes),
                Stage::Second => leader.parts.bindings.warm(session),
                Stage::Third => {}
            }
        }
    }

    #[inline]
    fn call_applied(&mut self, state: &mut State, applied: Applied) {
        if let Some(leader) = self.leader.as_deref_mut() {
            leader.at_work(state, &mut self.cx).call_applied(applied);
        }
    }

    #[inline]
    fn sent(&mut self, state: &mut State, origin: Origin, subject: Subject, message: &[u8], entry: &Bytes) {
        if let Some(leader) = self.leader.as_deref_mut() {
            leader.at_work(state, &mut self.cx).sent(origin, subject, message, entry);
        }
    }

    fn channel_amended(&mut self, state: &mut State, subject: Subject, amendment: Amendment) {
        if let Some(leader) = self.leader.as_deref_mut() {
            leader.at_work(state, &mut self.cx).channel_amended(subject, amendment);
        }
    }

    fn stamps_split(&mut self, state: &mut State, topic: TopicId, era: u32) {
        if let Some(leader) = self.leader.as_deref_mut() {
            let Leading { parts, mut cx } = leader.at_work(state, &mut self.cx);
            parts.restamps.restamped(topic, era, &mut cx);
        }
    }

    fn topics_changed(&mut self, state: &mut State, groups: &[GroupId]) {
        let Some(leader) = self.leader.as_deref_mut() else { return };
        let Leading { parts, cx } = &mut leader.at_work(state, &mut self.cx);
        parts.follows.topics_changed();
        parts.restamps.note_unsplit_topics(cx);
        cx.timers.arm(Timer::Recount);
        report_topics(cx);
        if !groups.is_empty() {
            for hold in parts.holds.in_groups(groups) {
                parts.holds.end(hold, Some(Code::HoldLost), cx);
            }
            parts.pools.end_groups(groups, cx);
        }
    }
}

impl Leading<'_> {
    fn channel_amended(&mut self, subject: Subject, amendment: Amendment) {
        match amendment {
            Amendment::Recalled | Amendment::StampSplit => self.review_loans(subject),
            Amendment::Archived => {
                let state = &self.cx.state;
                let eras = state.summary.eras(state.table.key(subject.slot).topic);
                if eras.is_some_and(|eras| subject.record.is_trimmed(eras.topic().history)) {
                    self.parts.discounts.note_trim(subject.slot, &mut self.cx);
                }
                self.review_loans(subject);
            }
            Amendment::Discounted(bytes) => {
                self.review_loans(subject);
                self.parts.discounts.discounted(subject.slot, bytes, &mut self.cx);
            }
            Amendment::DeathCounted => self.death_counted(subject),
            Amendment::Acquitted | Amendment::Retimed => {
                // The channel may have been backing off until now.
                self.changed(subject, None);
                self.reconsider(subject.slot, subject.record);
            }
            Amendment::LeaseRenewed => self.reconsider(subject.slot, subject.record),
        }
    }

    /// Ends the holds of loans that the record no longer has, and tells the pools. A recount passes over a record that has
    /// been written, so every amendment that may write one does this in its place.
    fn review_loans(&mut self, subject: Subject) {
        self.note_stragglers(subject);
        self.changed(subject, Some(Code::LoanOverrun));
        self.put_back_if_unserved(subject);
        self.reconsider(subject.slot, subject.record);
    }

    fn death_counted(&mut self, subject: Subject) {
        let (Parts { departures, bindings, pools, holds, .. }, cx) = (&mut *self.parts, &mut self.cx);
        cx.local.counters.abandoned_loans += 1;
        cx.timers.arm(Timer::Verdicts);
        departures.note_verdict(&cx.state.summary.verdicts);
        if let Some(verdict) = cx.state.summary.verdicts.last() {
            let job = Job::new(cx.state.table.key(subject.slot), GroupId(verdict.group), verdict.message);
            holds.loans_mut().stragglers.end_wait(&job);
        }
        departures.watch_for_return(bindings, pools, cx);
        // Only a frozen worker still has a hold, and so can be told.
        self.changed(subject, Some(Code::LoanOverrun));
        self.put_back_if_unserved(subject);
        self.reconsider(subject.slot, subject.record);
    }

    fn call_applied(&mut self, applied: Applied) {
        let Applied {
            origin,
            action,
            outcome,
            subject,
            is_birth,
            was_crash_looping,
            displaced,
            newly_committed,
            entry,
        } = applied;
        // The others wait as queries, for a fence or for the news to spread.
        let answered_here = match action {
            Action::Send(_) | Action::Release => true,
            Action::Append(_) if matches!(outcome, Outcome::Appended(_)) => true,
            Action::Append(bytes) => Append::decode(bytes).is_ok_and(|append| append.skip().is_none()),
            Action::Change(.., change) => !change.stops_deliveries(),
            Action::Admin(_) => false,
        };
        self.end_call(origin, answered_here.then_some(outcome));

        let Some(subject) = subject else { return };
        if let Action::Change(key, group, _, Change::Borrow { .. }) = action {
            self.parts.pools.forget(key, group);
            if let Outcome::Attached(token) = outcome {
                self.parts.departures.add_unseen_loan(origin.session, key, group, token);
            }
        }
        if let Action::Change(_, _, token, Change::Detach { .. }) = action {
            self.parts.holds.loans_mut().stragglers.let_go(origin.session, token);
        }
        if outcome.is_effective() {
            if is_birth {
                self.cx.local.counters.births += 1;
                self.cx.timers.arm(Timer::TimeEntry);
                self.parts.follows.born(subject.slot, &self.cx);
                self.parts.holds.watch_new_life_for_abandonment(subject, &mut self.cx);
            }
            self.invite_for(action, subject, displaced);
            self.cx.local.counters.committed_messages += newly_committed;
            self.took_effect(action, subject, entry);
            if let Action::Change(_, group, _, Change::Detach { untaken: true }) = action {
                let (pools, holders) = self.parts.pools_and_holders();
                pools.put_back(subject, group, None, holders, &mut self.cx);
            }
            if was_crash_looping && matches!(action, Action::Change(.., Change::Commit(_))) {
                self.invite_holders(subject);
                self.changed(subject, None);
            }
        }
        self.reconsider(subject.slot, subject.record);
    }

    /// What [`Leading::call_applied`] comes to for a send behind an unread message.
    #[inline(always)]
    fn sent(&mut self, origin: Origin, subject: Subject, message: &[u8], entry: &Bytes) {
        let Subject { slot, record } = subject;
        self.end_call(origin, Some(Outcome::Sent(record.position(record.last))));
        self.invite_holders(subject);
        self.took_effect(Action::Send(message), subject, entry);
        self.reconsider(slot, record);
    }

    /// Stops counting a call as on its way through the log, and gives its caller the `outcome`, if there is one.
    #[inline(always)]
    fn end_call(&mut self, origin: Origin, outcome: Option<Outcome>) {
        let unpaid = self.parts.forecasts.call_applied(origin);
        // A call from before the client's last `Open` is answered when the client asks again.
        let binding = self.parts.bindings.call_applied(origin.session);
        if let Some(outcome) = outcome
            && let Some(connection) =
                binding.filter(|it| origin.number > it.inherited).and_then(|it| it.connection)
        {
            match (outcome, unpaid) {
                (Outcome::Refused(code), Some(refusal)) if code == refusal.code() => {
                    self.cx.refuse(connection, origin.number, refusal)
                }
                _ => self.answer_applied(connection, origin.number, outcome),
            }
        }
    }

    /// A dead worker cannot say which loans its application never took, so all that had committed nothing keep their places.
    fn put_back_if_unserved(&mut self, subject: Subject) {
        if let Some(group) = self.parts.departures.take_unserved(self.cx.state.table.key(subject.slot)) {
            let (pools, holders) = self.parts.pools_and_holders();
            pools.put_back(subject, group, subject.record.backlog.since(), holders, &mut self.cx);
        }
    }

    #[inline]
    fn answer_applied(&mut self, to: ConnectionId, number: u64, outcome: Outcome) {
        let sent = match outcome {
            Outcome::Sent(position) => Some(position),
            Outcome::Done => None,
            _ => return self.cx.answer(to, number, to_answer(outcome, &self.cx.state.summary)),
        };
        self.cx.local.clients.send_with(to, |out| out.push_success(self.cx.shard, number, sent));
    }

    /// Invites the deferred holds for which a call is news. A displaced one learns of its end by being refused.
    #[inline]
    fn invite_for(&mut self, action: Action, subject: Subject, displaced: Option<(SessionId, Token)>) {
        match action {
            Action::Change(_, group, _, Change::Attach | Change::Borrow { .. } | Change::Lease { .. }) => {
                if let Some((session, token)) = displaced
                    && self.parts.holds.find(&self.cx.state.table, subject.slot, group).is_none()
                {
                    self.parts.invitations.name_now(session, token, &self.parts.bindings, &mut self.cx);
                }
            }
            Action::Change(.., Change::Commit(_) | Change::Detach { .. }) => {}
            _ => self.invite_holders(subject),
        }
    }

    #[inline(always)]
    fn took_effect(&mut self, action: Action, subject: Subject, entry: &Bytes) {
        let counters = &mut self.cx.local.counters;
        match action {
            Action::Send(message) => {
                counters.sends += 1;
                self.appended(subject, subject.record.last, message, entry);
            }
            Action::Append(append) => self.append_applied(subject, append, entry),
            Action::Change(_, group, _, Change::Commit(_)) => {
                counters.commits += 1;
                self.committed_to(subject, group);
            }
            Action::Change(.., change) => {
                let commits = matches!(change, Change::CommitAndSuspend { .. });
                counters.commits += u64::from(commits);
                counters.suspensions +=
                    u64::from(commits || matches!(change, Change::SuspendFor(_) | Change::SuspendUntil(_)));
                counters.loans += u64::from(matches!(change, Change::Borrow { .. }));
                counters.failures += u64::from(matches!(change, Change::Fail { .. }));
                if matches!(change, Change::Delete { .. }) {
                    self.count_deaths();
                }
                let is_detach = matches!(change, Change::Detach { .. });
                self.changed(subject, (!is_detach).then_some(Code::LoanEnded));
            }
            Action::Admin(_) | Action::Release => {}
        }
    }

    #[inline]
    fn invite_holders(&mut self, Subject { slot, record }: Subject) {
        let Parts { invitations, holds, bindings, .. } = &mut *self.parts;
        invitations.invite_holders(slot, record, holds, bindings, &mut self.cx);
    }

    /// A channel has got a message.
    #[inline]
    fn appended(&mut self, subject: Subject, seq: u64, message: &[u8], entry: &Bytes) {
        self.parts.follows.appended(subject.slot, &self.cx);
        self.parts.holds.appended(subject, seq, message, entry, &mut self.cx);
    }

    /// An append has taken effect, so its messages are the channel's last.
    #[inline(never)]
    fn append_applied(&mut self, subject: Subject, bytes: &[u8], entry: &Bytes) {
        let append = Append::decode(bytes).expect("it has been applied");
        self.cx.local.counters.sends += append.terms.count;
        if append
            .effects
            .is_some_and(|(_, it)| matches!(it.group, Some(Group::Skip(_) | Group::SuspendFor(_))))
        {
            // A hold that this has ended or restarted must not be given the messages.
            self.changed(subject, Some(Code::LoanEnded));
        }
        let first = subject.record.last + 1 - append.terms.count;
        for (seq, message) in (first..).zip(append.messages()) {
            self.appended(subject, seq, message, entry);
        }
        if append.effects.is_some_and(|(_, it)| it.trim_through.is_some()) {
            self.parts.discounts.note_trim(subject.slot, &mut self.cx);
        }
        if append.terms.form.closed || append.effects.is_some() {
            self.changed(subject, None);
        }
        // It may have added a producer.
        self.parts.holds.recharge_record(subject.slot, &mut self.cx);
    }

    /// A channel has been changed by something other than a send.
    fn changed(&mut self, subject: Subject, loan_end: Option<Code>) {
        self.parts.follows.changed(subject.slot, subject.record, &self.cx);
        self.parts.holds.changed(subject, loan_end, &mut self.cx);
        self.parts.holds.recharge_record(subject.slot, &mut self.cx);
    }

    /// A group has committed, which ends its loan or renews it, if it has one.
    #[inline]
    fn committed_to(&mut self, subject: Subject, group: GroupId) {
        self.parts.holds.confirm_resumed(subject.slot, group, &mut self.cx);
        if self.parts.holds.renew_loan(subject.slot, group, &mut self.cx) {
            self.changed(subject, Some(Code::LoanEnded));
        } else if subject.record.is_closed() {
            // It may have committed the last message without having been sent it.
            self.changed(subject, None);
        } else if subject.record.abandons_at().is_some()
            && subject.record.cursor(group).is_some_and(|cursor| cursor.open_at() != 0)
        {
            // A lease's follow that waited for the end of the pause may now have to wait for the abandonment instead.
            self.parts.follows.changed(subject.slot, subject.record, &self.cx);
        }
    }
}
