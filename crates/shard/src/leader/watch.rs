//! What the leader does as each call is applied: answer it, and push to the channel's holders.

use bytes::Bytes;
use runnel_model::command::{Action, Change};
use runnel_model::counters::Counters;
use runnel_model::ids::{GroupId, SessionId, TopicId};
use runnel_proto::{Code, Token};

use super::holds::Holds;
use super::queries::to_answer;
use super::{Leader, Leading};
use crate::context::Context;
use crate::state::{Applied, Observer, Outcome, SlotId, State, Subject};

/// Watches a replica apply its entries. On a follower it does nothing.
pub struct Watch<'a> {
    pub leader: Option<&'a mut Leader>,
    pub cx: Context<'a>,
}

impl Observer for Watch<'_> {
    fn counters(&mut self) -> &mut Counters {
        &mut self.cx.local.counters
    }

    /// Warms the holds, as the table does its slots.
    fn expect(&mut self, state: &State, slots: &[SlotId]) {
        if let Some(leader) = &self.leader {
            let holds =
                slots.iter().filter_map(|&slot| Holds::first(&state.table, slot)).map(|id| &leader.holds[id]);
            std::hint::black_box(holds.fold(0, |sum, hold| sum ^ hold.connection.0 ^ u64::from(hold.place)));
        }
    }

    #[inline]
    fn call_applied(&mut self, state: &mut State, applied: Applied) {
        if let Some(leader) = self.leader.as_deref_mut() {
            Leading { leader, state, cx: self.cx.reborrow() }.call_applied(applied);
        }
    }

    fn recalled(&mut self, state: &mut State, subject: Subject) {
        if let Some(leader) = self.leader.as_deref_mut() {
            let mut leading = Leading { leader, state, cx: self.cx.reborrow() };
            leading.changed(subject, Some(Code::LoanOverrun));
            leading.reconsider(subject.slot, subject.record);
        }
    }

    fn abandoned(&mut self, state: &mut State, subject: Subject) {
        if let Some(leader) = self.leader.as_deref_mut() {
            self.cx.local.counters.abandoned_loans += 1;
            leader.departures.note_verdict(&state.summary.verdicts);
            let mut leading = Leading { leader, state, cx: self.cx.reborrow() };
            leading.watch_for_return();
            // Only a frozen worker still has a hold, and so can be told.
            leading.changed(subject, Some(Code::LoanOverrun));
            leading.reconsider(subject.slot, subject.record);
        }
    }

    fn acquitted(&mut self, state: &mut State, subject: Subject) {
        if let Some(leader) = self.leader.as_deref_mut() {
            let mut leading = Leading { leader, state, cx: self.cx.reborrow() };
            // The channel may have been backing off until now.
            leading.changed(subject, None);
            leading.reconsider(subject.slot, subject.record);
        }
    }

    fn renewed(&mut self, state: &mut State, subject: Subject) {
        if let Some(leader) = self.leader.as_deref_mut() {
            Leading { leader, state, cx: self.cx.reborrow() }.reconsider(subject.slot, subject.record);
        }
    }

    fn restamped(&mut self, state: &mut State, topic: TopicId, era: u32) {
        if let Some(leader) = self.leader.as_deref_mut() {
            Leading { leader, state, cx: self.cx.reborrow() }.restamped(topic, era);
        }
    }

    fn groups_removed(&mut self, state: &mut State, groups: &[GroupId]) {
        if let Some(leader) = self.leader.as_deref_mut() {
            let mut leading = Leading { leader, state, cx: self.cx.reborrow() };
            leading.notify_all_follows();
            leading.note_unsplit_topics();
            leading.report_topics();
        }
        if let Some(leader) = self.leader.as_deref_mut().filter(|_| !groups.is_empty()) {
            let mut leading = Leading { leader, state, cx: self.cx.reborrow() };
            for hold in leading.leader.holds.in_groups(groups) {
                leading.end_hold(hold, Some(Code::HoldLost));
            }
            leading.end_pools(groups);
        }
    }
}

impl Leading<'_> {
    fn call_applied(&mut self, applied: Applied) {
        let Applied { origin, action, outcome, subject, is_birth, awaited_parking, displaced, entry } =
            applied;
        // The others wait as queries, for a fence or for the news to spread.
        let answered_here = match action {
            Action::Send(_) | Action::Append(_) | Action::Release => true,
            Action::Change(.., change) => !change.stops_deliveries(),
            Action::Admin(_) => false,
        };
        // A call from before the client's last `Open` is answered when the client asks again.
        let binding = self.leader.bindings.call_applied(origin.session);
        if let Some(connection) = binding
            .filter(|binding| answered_here && origin.number > binding.inherited)
            .and_then(|binding| binding.connection)
        {
            self.answer(connection, origin.number, to_answer(outcome, &self.state.summary));
        }

        let Some(subject) = subject else { return };
        if let Action::Change(key, group, _, Change::Borrow { .. }) = action {
            self.leader.pools.forget(key, group);
            if let Outcome::Attached(token) = outcome {
                self.leader.departures.add_unseen_loan(origin.session, key, group, token);
            }
        }
        if outcome.is_effective() {
            if is_birth {
                self.cx.local.counters.births += 1;
                self.notify_follows_at_birth(subject.slot);
                self.watch_new_life_for_abandonment(subject);
            }
            self.invite_for(action, subject, displaced);
            self.took_effect(action, subject, entry);
            if let Action::Change(key, group, _, Change::Detach { untaken: true }) = action {
                self.put_back(key, group, subject.slot, subject.record);
            }
            if awaited_parking && matches!(action, Action::Change(.., Change::Commit(_))) {
                self.invite_holders(subject.slot, subject.record);
                self.changed(subject, None);
            }
        }
        self.reconsider(subject.slot, subject.record);
    }

    /// Invites the deferred holds for which a call is news. A displaced one learns of its end by being refused.
    #[inline]
    fn invite_for(&mut self, action: Action, subject: Subject, displaced: Option<(SessionId, Token)>) {
        match action {
            Action::Change(_, group, _, Change::Attach | Change::Borrow { .. } | Change::Lease { .. }) => {
                if let Some((session, token)) = displaced
                    && self.leader.holds.find(&self.state.table, subject.slot, group).is_none()
                {
                    self.name_now(session, token);
                }
            }
            Action::Change(.., Change::Commit(_) | Change::Detach { .. }) => {}
            _ => self.invite_holders(subject.slot, subject.record),
        }
    }

    #[inline]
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
}
