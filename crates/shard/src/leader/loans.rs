//! The deadlines of loans. A loan is a hold like any other, but that its record says when it is over, and
//! that the leader recalls it if its member makes no progress.
//!
//! Deadlines are not replicated. A member that presents its token says how much of one has passed, which
//! can only shorten it: the most that a member gets by lying is what an `extend` would give it.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use runnel_model::channel::Key;
use runnel_model::config::TICK;
use runnel_model::ids::{ConnectionId, GroupId, Map, SessionId};
use runnel_model::time::Instant;
use runnel_proto::wire::{Call, Empty, answer, call};
use runnel_proto::{Code, Error, Token};

use super::departures::end_of_loan;
use super::queries::Wanted;
use super::reply_to::ReplyTo;
use super::{Leader, Leading};
use crate::state::{HoldId, State};

const DEFAULT_DEADLINE: Duration = Duration::from_secs(30);
/// How long after its deadline a leader that was paused accepts a loan's call which does not say that it was made in time.
const GRACE: Duration = Duration::from_secs(1);
/// A leader remembers so many of the loans that it has recalled.
const MAX_OVERRUNS: usize = 1_024;
/// A silent worker is probed this long before its loan's deadline, or half way through a short one.
const PROBE_LEAD: Duration = Duration::from_millis(1_500);

/// When a silent worker is probed. The first time is just after a server of turns should have extended its loan.
fn probe_times(length: Duration, end: Instant) -> [Instant; 2] {
    [length * 11 / 16, PROBE_LEAD.min(length / 2)].map(|lead| end.saturating_sub(lead))
}

fn length_of(millis: u32) -> Duration {
    if millis == 0 { DEFAULT_DEADLINE } else { Duration::from_millis(millis.into()) }
}

/// Tells whether a session's call with a given number has been applied.
fn is_applied(state: &State) -> impl Fn(SessionId, u64) -> bool {
    |session, number| state.sessions.last(session).is_none_or(|last| last >= number)
}

#[derive(Default)]
pub struct Loans {
    /// How long each may go without progress, and when that is up. Never, once it has been recalled.
    terms: Map<HoldId, (Duration, Option<Instant>)>,
    due: BTreeSet<(Instant, HoldId)>,
    /// The next of each loan's [`probe_times`].
    probes: BTreeSet<(Instant, HoldId)>,
    /// The milliseconds that each waiting `reattach` says have passed. A commit can overtake it, and voids that.
    claims: Map<(SessionId, Token), u32>,
    /// The session and call number of each loan's latest commit.
    last_commits: Map<HoldId, (SessionId, u64)>,
    /// The call number of each loan's latest `extend`, while that waits for the log.
    extensions: Map<HoldId, u64>,
    /// For each loan with calls that the leader has put off: whether the first was made in time. The later ones
    /// always say so, because a client counts a renewal that it awaits as made.
    deferred: Map<HoldId, bool>,
    /// While the leader has only just woken from a pause, when it began to spare the overdue loans.
    spared_since: Option<Instant>,
    /// The latest loans that were recalled. The news is lost if their connection is closing.
    overruns: VecDeque<(SessionId, Token)>,
}

impl Loans {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.terms.is_empty()
    }

    /// Starts a loan's deadline afresh, with a new length in milliseconds if one is given. Says whether
    /// it was in time.
    pub fn renew(&mut self, id: HoldId, millis: Option<u32>, now: Instant) -> bool {
        let Some((length, Some(end))) = self.terms.get_mut(&id) else { return false };
        self.due.remove(&(*end, id));
        probe_times(*length, *end).into_iter().any(|at| self.probes.remove(&(at, id)));
        *length = millis.map_or(*length, length_of);
        *end = now + *length;
        self.probes.insert((probe_times(*length, *end)[0], id));
        self.due.insert((*end, id))
    }

    /// Takes up a loan's deadline, of which `elapsed` milliseconds have passed by its member's clock. That
    /// may run a tenth faster than this one. Of a loan that it has already, the leader knows better.
    pub fn take_up(&mut self, id: HoldId, millis: Option<u32>, elapsed: u32, now: Instant) {
        if !self.contains(id) {
            let length = millis.map_or(DEFAULT_DEADLINE, length_of);
            let end = now + length.saturating_sub(Duration::from_millis(elapsed.into()) * 9 / 10);
            self.terms.insert(id, (length, Some(end)));
            self.due.insert((end, id));
            self.probes.insert((probe_times(length, end)[0], id));
        }
    }

    pub fn claim(&mut self, session: SessionId, token: Token, elapsed: u32) {
        match elapsed {
            0 => self.claims.remove(&(session, token)),
            _ => self.claims.insert((session, token), elapsed),
        };
    }

    #[inline]
    pub fn take_claim(&mut self, session: SessionId, token: Token) -> u32 {
        if self.claims.is_empty() { 0 } else { self.claims.remove(&(session, token)).unwrap_or(0) }
    }

    pub fn contains(&self, id: HoldId) -> bool {
        self.terms.contains_key(&id)
    }

    #[inline]
    pub fn remove(&mut self, id: HoldId) {
        let Some((length, end)) = self.terms.remove(&id) else { return };
        self.last_commits.remove(&id);
        self.extensions.remove(&id);
        self.deferred.remove(&id);
        if let Some(end) = end {
            self.due.remove(&(end, id));
            probe_times(length, end).into_iter().any(|at| self.probes.remove(&(at, id)));
        }
    }

    /// Call when no call is put off any more.
    pub fn forget_deferred(&mut self) {
        self.deferred.clear();
    }

    /// Whether a call that is read now must be taken as too late. It was made when `elapsed` milliseconds had passed.
    fn is_late(&self, id: HoldId, elapsed: Option<u32>, now: Instant) -> bool {
        let Some(&(length, Some(end))) = self.terms.get(&id) else { return false };
        let was_made_in_time = elapsed.is_some_and(|millis| Duration::from_millis(millis.into()) < length);
        end + GRACE <= now && !was_made_in_time
    }

    /// How long a loan must have been overdue to be recalled in this tick, if any may be.
    ///
    /// After a pause, the calls that would renew the loans may only be waiting to be read. A leader that keeps
    /// being paused recalls a loan once it has known for [`GRACE`] that the loan is overdue.
    fn grace(&mut self, was_paused: bool, now: Instant) -> Option<Duration> {
        if !was_paused {
            self.spared_since = None;
            return Some(Duration::ZERO);
        }
        let spared_for = now - *self.spared_since.get_or_insert(now);
        (spared_for >= GRACE).then(|| {
            self.spared_since = Some(now);
            spared_for
        })
    }

    /// The next loan whose worker must be probed, with the time for that, and whether it is the loan's last.
    fn next_probe(&mut self, now: Instant) -> Option<(HoldId, Instant, bool)> {
        loop {
            let (at, id) = self.probes.first().copied().filter(|&(at, _)| at <= now)?;
            self.probes.pop_first();
            let Some(&(length, Some(end))) = self.terms.get(&id) else { continue };
            let [_, last] = probe_times(length, end);
            if at < last {
                self.probes.insert((last, id));
            }
            return Some((id, at, at >= last));
        }
    }

    /// Marks an overdue loan as recalled, and says whether it did.
    ///
    /// A call that still waits for the log may renew its loan, so that loan is looked at again a tick later.
    fn expire(&mut self, id: HoldId, now: Instant, is_applied: impl Fn(SessionId, u64) -> bool) -> bool {
        let is_waiting =
            self.last_commits.get(&id).is_some_and(|&(session, number)| !is_applied(session, number))
                || self.extensions.contains_key(&id)
                || self.deferred.get(&id) == Some(&true);
        let Some((_, end)) = self.terms.get_mut(&id) else { return false };
        let Some(passed) = end.take() else { return false };
        self.due.remove(&(passed, id));
        if is_waiting {
            *end = Some(now + TICK);
            self.due.insert((now + TICK, id));
        }
        !is_waiting
    }

    /// Takes a loan whose deadline passed at least `grace` ago, and marks it as recalled.
    fn next_overrun(
        &mut self,
        now: Instant,
        grace: Duration,
        is_applied: impl Fn(SessionId, u64) -> bool,
    ) -> Option<HoldId> {
        loop {
            let &(_, id) = self.due.first().filter(|(end, _)| *end + grace <= now)?;
            if self.expire(id, now, &is_applied) {
                return Some(id);
            }
        }
    }
}

impl Leading<'_> {
    fn probe_silent_workers(&mut self) {
        while let Some((id, at, is_last)) = self.leader.holds.loans.next_probe(self.cx.now) {
            if is_last || self.is_kept_alive(id) {
                self.cx.probe_client(self.leader.holds[id].connection, at);
            }
        }
    }

    pub(super) fn recall_overruns(&mut self) {
        self.probe_silent_workers();
        let now = self.cx.now;
        let Some(grace) = self.leader.holds.loans.grace(now < self.cx.view.pause_grace_until, now) else {
            return;
        };
        // Full disks refuse commits, so all loans can run out together.
        while self.has_room_for_upkeep()
            && let Some(id) = self.leader.holds.loans.next_overrun(now, grace, is_applied(self.state))
        {
            self.recall(id);
        }
    }

    /// Call before admitting a holder's call, which a leader that was paused reads before it recalls anything.
    /// If the call is too late, the recall goes into the log first, and the call is refused. If the recall has
    /// no room, the call is refused here.
    #[inline]
    pub(super) fn recall_if_late(&mut self, connection: ConnectionId, call: &Call) -> Result<(), Error> {
        let now = self.cx.now;
        if self.leader.holds.loans.due.first().is_some_and(|&(end, _)| end + GRACE <= now)
            && let Some(id) = self.loan_of(connection, call)
            && self.leader.holds.loans.is_late(id, call.elapsed, now)
        {
            if !self.has_room_for_upkeep() {
                return self.shed(Code::Overloaded);
            }
            if self.leader.holds.loans.expire(id, now, is_applied(self.state)) {
                self.recall(id);
            }
        }
        Ok(())
    }

    /// Keeps a loan from being recalled while a call that will renew or end it is put off.
    pub(super) fn spare_while_deferred(&mut self, connection: ConnectionId, call: &Call) {
        use call::Kind::{Commit, Extend, Fail, Suspend};
        if matches!(call.kind, Some(Commit(_) | Extend(_) | Fail(_) | Suspend(_)))
            && let Some(id) = self.loan_of(connection, call)
        {
            let is_in_time = !self.leader.holds.loans.is_late(id, call.elapsed, self.cx.now);
            self.leader.holds.loans.deferred.entry(id).or_insert(is_in_time);
        }
    }

    /// The loan on whose behalf a call is made, if this connection has it.
    fn loan_of(&self, connection: ConnectionId, call: &Call) -> Option<HoldId> {
        let (target, holds) = (self.target(call, call.kind.as_ref()?).ok()?, &self.leader.holds);
        let id = holds.find(&self.state.table, self.state.table.peek(target.key)?, target.group)?;
        let is_its_own = (holds[id].token, holds[id].connection) == (Token(call.token), connection);
        (is_its_own && holds.loans.contains(id)).then_some(id)
    }

    fn recall(&mut self, id: HoldId) {
        self.charge_upkeep(self.upkeep_bytes(self.state.table.get(self.leader.holds[id].slot).0));
        let hold = &self.leader.holds[id];
        let (session, _) = self.leader.bindings.of(hold.connection).expect("a hold ends with its binding");
        let death = self.judge_overrun(id, session, self.leader.holds.loans.terms[&id].0);
        let end = end_of_loan(self.state.table.get(hold.slot).0, hold.group, hold.token, death);
        self.leader.batches.push(end, self.cx.now);
        self.cx.local.counters.overruns += 1;
        let overrun = (session, hold.token);
        let overruns = &mut self.leader.holds.loans.overruns;
        if overruns.len() == MAX_OVERRUNS {
            overruns.pop_front();
        }
        overruns.push_back(overrun);
    }

    /// Tells a session that has just been bound of its loans that were recalled. It would otherwise learn only that
    /// they are over, and take that for the ordinary end.
    pub(super) fn repeat_overruns(&mut self, bound: SessionId, connection: ConnectionId) {
        let mut overruns = std::mem::take(&mut self.leader.holds.loans.overruns);
        overruns.retain(|&(session, token)| {
            if session == bound {
                self.interrupt(connection, token, Some(Code::LoanOverrun));
            }
            session != bound
        });
        self.leader.holds.loans.overruns = overruns;
    }

    /// A commit renews its loan as it goes into the log, and again when it is applied.
    #[inline]
    pub(super) fn renew_for_commit(&mut self, reply_to: ReplyTo, key: Key, group: GroupId, token: Token) {
        let Leading { leader: Leader { holds, .. }, state, cx } = self;
        holds.loans.take_claim(reply_to.session, token);
        if !holds.loans.is_empty()
            && let Some(id) = state.table.peek(key).and_then(|slot| holds.find(&state.table, slot, group))
            && holds[id].token == token
            && holds.loans.contains(id)
        {
            holds.loans.renew(id, None, cx.now);
            holds.loans.last_commits.insert(id, (reply_to.session, reply_to.number));
        }
    }

    /// Keeps a loan from being recalled until an `extend` that has just been read has had its turn.
    pub(super) fn expect_extension(&mut self, reply_to: ReplyTo, wanted: Wanted, token: Token) {
        let holds = &mut self.leader.holds;
        if let Some(id) = holds.find(&self.state.table, wanted.slot, wanted.group)
            && (holds[id].token, holds[id].connection) == (token, reply_to.connection)
            && holds.loans.contains(id)
        {
            holds.loans.extensions.insert(id, reply_to.number);
        }
    }

    pub(super) fn extend(
        &mut self,
        reply_to: ReplyTo,
        Wanted { slot, group, deadline, .. }: Wanted,
        token: Token,
    ) {
        let is_loan = self
            .state
            .record(slot)
            .check_fencing_token(group, token, reply_to.session)
            .map(|cursor| cursor.lent_until != 0);
        // Without a hold, the client is about to present its token, and names the deadline again then.
        let hold = self.leader.holds.find(&self.state.table, slot, group).filter(|_| is_loan == Ok(true));
        let extensions = &mut self.leader.holds.loans.extensions;
        if let Some(id) = hold.filter(|id| extensions.get(id) == Some(&reply_to.number)) {
            extensions.remove(&id);
        }
        let is_in_time = hold.is_none_or(|id| self.leader.holds.loans.renew(id, deadline, self.cx.now));
        match is_loan {
            Ok(_) if is_in_time => {
                self.answer(reply_to.connection, reply_to.number, answer::Kind::Done(Empty {}))
            }
            Ok(_) => self.refuse(reply_to.connection, reply_to.number, Code::LoanOverrun),
            Err(code) => {
                // A worker that has been frozen does not extend, so this call was held up on its way.
                self.acquit(reply_to.session, Bound::Included(token.0), token.0);
                self.refuse(reply_to.connection, reply_to.number, code)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loan_is_not_recalled_while_its_commit_is_in_the_log_and_holds_up_no_other() {
        let (mut loans, at) = (Loans::default(), Instant::from_millis);
        loans.take_up(HoldId(1), Some(1_000), 0, at(5_000));
        loans.take_up(HoldId(2), Some(1_000), 0, at(5_001));
        loans.last_commits.insert(HoldId(1), (SessionId(7), 3));
        assert_eq!(loans.next_overrun(at(6_500), Duration::ZERO, |_, _| false), Some(HoldId(2)));
        assert_eq!(loans.next_overrun(at(6_500), Duration::ZERO, |_, _| false), None);
        assert_eq!(loans.next_overrun(at(6_600), Duration::ZERO, |_, _| true), Some(HoldId(1)));
    }

    #[test]
    fn a_loan_is_not_recalled_while_its_call_is_deferred() {
        let (mut loans, at) = (Loans::default(), Instant::from_millis);
        loans.take_up(HoldId(1), Some(1_000), 0, at(5_000));
        loans.deferred.insert(HoldId(1), true);
        assert_eq!(loans.next_overrun(at(8_000), Duration::ZERO, |_, _| true), None);
        loans.forget_deferred();
        assert_eq!(loans.next_overrun(at(8_100), Duration::ZERO, |_, _| true), Some(HoldId(1)));
    }

    #[test]
    fn a_call_that_does_not_say_when_it_was_made_is_late_a_second_after_the_deadline() {
        let (mut loans, at) = (Loans::default(), Instant::from_millis);
        loans.take_up(HoldId(1), Some(1_000), 0, at(5_000));
        assert!(!loans.is_late(HoldId(1), None, at(6_999)));
        assert!(loans.is_late(HoldId(1), None, at(7_000)));
        assert!(!loans.is_late(HoldId(1), Some(999), at(60_000)));
        assert!(loans.is_late(HoldId(1), Some(1_000), at(7_000)));
    }

    #[test]
    fn a_leader_that_keeps_being_paused_recalls_what_it_has_long_known_to_be_overdue() {
        let (mut loans, at) = (Loans::default(), Instant::from_millis);
        assert_eq!(loans.grace(true, at(5_000)), None);
        assert_eq!(loans.grace(true, at(5_500)), None);
        assert_eq!(loans.grace(true, at(9_000)), Some(Duration::from_secs(4)));
        assert_eq!(loans.grace(true, at(9_100)), None);
        assert_eq!(loans.grace(false, at(9_300)), Some(Duration::ZERO));
        assert_eq!(loans.grace(true, at(20_000)), None);
    }

    #[test]
    fn a_claim_allows_for_a_fast_clock_and_changes_no_deadline_that_the_leader_knows() {
        let (mut loans, at) = (Loans::default(), Instant::from_millis);
        loans.take_up(HoldId(1), Some(4_000), 2_000, at(0));
        loans.take_up(HoldId(1), Some(9_000), 0, at(1_000));
        loans.take_up(HoldId(2), Some(4_000), u32::MAX, at(1_000));
        assert_eq!(loans.next_overrun(at(1_000), Duration::ZERO, |_, _| true), Some(HoldId(2)));
        assert_eq!(loans.next_overrun(at(2_199), Duration::ZERO, |_, _| true), None);
        assert_eq!(loans.next_overrun(at(2_200), Duration::ZERO, |_, _| true), Some(HoldId(1)));
    }
}
