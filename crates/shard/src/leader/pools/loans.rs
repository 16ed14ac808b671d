//! The deadlines of loans. A loan is a hold like any other, but that its record says when it is over, and
//! that the leader recalls it if its member makes no progress.
//!
//! Deadlines are not replicated. A member that presents its token says how much of one has passed, which
//! can only shorten it: the most that a member gets by lying is what an `extend` would give it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use runnel_model::config::TICK;
use runnel_model::ids::{Map, SessionId};
use runnel_model::time::Instant;
use runnel_proto::Token;

use super::stragglers::Stragglers;
use crate::state::HoldId;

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

#[derive(Clone, Copy)]
struct Terms {
    /// When this leader first had the loan on its present connection.
    began_at: Instant,
    /// How long the loan may go without progress.
    length: Duration,
    /// When that is up. It is `None` once the loan has been recalled.
    end: Option<Instant>,
}

struct Commit {
    session: SessionId,
    number: u64,
}

/// A loan whose worker is due to be probed `at` that moment.
pub struct Probe {
    pub id: HoldId,
    pub at: Instant,
    /// Whether it is the last probe before the loan's deadline.
    pub is_last: bool,
}

#[derive(Default)]
pub struct Loans {
    terms: Map<HoldId, Terms>,
    due: BTreeSet<(Instant, HoldId)>,
    /// The next of each loan's [`probe_times`].
    probes: BTreeSet<(Instant, HoldId)>,
    /// The milliseconds that each waiting `reattach` says have passed. A commit can overtake it, and voids that.
    claims: Map<(SessionId, Token), u32>,
    /// Each loan's latest commit.
    last_commits: Map<HoldId, Commit>,
    /// The call number of each loan's latest `extend`, while that waits for the log.
    extensions: Map<HoldId, u64>,
    /// For each loan with calls that the leader has put off: whether the first was made in time. The later ones
    /// always say so, because a client counts a renewal that it awaits as made.
    deferred: Map<HoldId, bool>,
    /// While the leader has only just woken from a pause, when it began to spare the overdue loans.
    spared_since: Option<Instant>,
    /// The latest loans that were recalled. The news is lost if their connection is closing.
    overruns: VecDeque<(SessionId, Token)>,
    pub stragglers: Stragglers,
}

impl Loans {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.terms.is_empty()
    }

    /// Starts a loan's deadline afresh, with a new length in milliseconds if one is given. Says whether
    /// it was in time.
    pub fn renew(&mut self, id: HoldId, millis: Option<u32>, now: Instant) -> bool {
        let Some(Terms { length, end: Some(end), .. }) = self.terms.get_mut(&id) else { return false };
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
            self.terms.insert(id, Terms { began_at: now, length, end: Some(end) });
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

    pub fn began_at(&self, id: HoldId) -> Instant {
        self.terms[&id].began_at
    }

    pub fn contains(&self, id: HoldId) -> bool {
        self.terms.contains_key(&id)
    }

    #[inline]
    pub fn remove(&mut self, id: HoldId) {
        let Some(Terms { length, end, .. }) = self.terms.remove(&id) else { return };
        self.last_commits.remove(&id);
        self.extensions.remove(&id);
        self.deferred.remove(&id);
        if let Some(end) = end {
            self.due.remove(&(end, id));
            probe_times(length, end).into_iter().any(|at| self.probes.remove(&(at, id)));
        }
    }

    pub fn has_committed(&self, id: HoldId) -> bool {
        self.last_commits.contains_key(&id)
    }

    /// How long a loan may go without progress.
    pub fn length(&self, id: HoldId) -> Duration {
        self.terms[&id].length
    }

    /// Renews a loan, and keeps it from being recalled until its commit has been applied.
    pub fn commit_proposed(&mut self, id: HoldId, session: SessionId, number: u64, now: Instant) {
        self.renew(id, None, now);
        self.last_commits.insert(id, Commit { session, number });
    }

    /// Keeps a loan from being recalled until [`Self::extend`] is called for the call with this number.
    pub fn begin_extension(&mut self, id: HoldId, number: u64) {
        self.extensions.insert(id, number);
    }

    /// An `extend` has had its turn. Says whether it was in time.
    pub fn extend(&mut self, id: HoldId, number: u64, millis: Option<u32>, now: Instant) -> bool {
        if self.extensions.get(&id) == Some(&number) {
            self.extensions.remove(&id);
        }
        self.renew(id, millis, now)
    }

    /// Remembers a loan that has been recalled.
    pub fn note_overrun(&mut self, session: SessionId, token: Token) {
        if self.overruns.len() == MAX_OVERRUNS {
            self.overruns.pop_front();
        }
        self.overruns.push_back((session, token));
    }

    /// Forgets a session's recalled loans, and passes each one's fencing token to `tell`.
    pub fn take_overruns(&mut self, of: SessionId, mut tell: impl FnMut(Token)) {
        self.overruns.retain(|&(session, token)| {
            if session == of {
                tell(token);
            }
            session != of
        });
    }

    /// Keeps a loan from being recalled while its call is put off, if that was made in time.
    pub fn call_deferred(&mut self, id: HoldId, elapsed: Option<u32>, now: Instant) {
        let is_in_time = !self.is_late(id, elapsed, now);
        self.deferred.entry(id).or_insert(is_in_time);
    }

    /// Whether [`Self::is_late`] can hold for any loan.
    #[inline]
    pub fn is_any_late(&self, now: Instant) -> bool {
        self.due.first().is_some_and(|&(end, _)| end + GRACE <= now)
    }

    /// Call when no call is put off any more.
    pub fn forget_deferred(&mut self) {
        self.deferred.clear();
    }

    /// Whether a call that is read now must be taken as too late. It was made when `elapsed` milliseconds had passed.
    pub fn is_late(&self, id: HoldId, elapsed: Option<u32>, now: Instant) -> bool {
        let Some(&Terms { length, end: Some(end), .. }) = self.terms.get(&id) else { return false };
        let was_made_in_time = elapsed.is_some_and(|millis| Duration::from_millis(millis.into()) < length);
        end + GRACE <= now && !was_made_in_time
    }

    /// How long a loan must have been overdue to be recalled in this tick, if any may be.
    ///
    /// After a pause, the calls that would renew the loans may only be waiting to be read. A leader that keeps
    /// being paused recalls a loan once it has known for [`GRACE`] that the loan is overdue.
    pub fn grace(&mut self, was_paused: bool, now: Instant) -> Option<Duration> {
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

    /// The next loan whose worker must be probed.
    pub fn next_probe(&mut self, now: Instant) -> Option<Probe> {
        loop {
            let (at, id) = self.probes.first().copied().filter(|&(at, _)| at <= now)?;
            self.probes.pop_first();
            let Some(&Terms { length, end: Some(end), .. }) = self.terms.get(&id) else { continue };
            let [_, last] = probe_times(length, end);
            if at < last {
                self.probes.insert((last, id));
            }
            return Some(Probe { id, at, is_last: at >= last });
        }
    }

    /// Marks an overdue loan as recalled, and says whether it did.
    ///
    /// A call that still waits for the log may renew its loan, so that loan is looked at again a tick later.
    pub fn expire(&mut self, id: HoldId, now: Instant, is_applied: impl Fn(SessionId, u64) -> bool) -> bool {
        let is_waiting = self
            .last_commits
            .get(&id)
            .is_some_and(|&Commit { session, number }| !is_applied(session, number))
            || self.extensions.contains_key(&id)
            || self.deferred.get(&id) == Some(&true);
        let Some(Terms { end, .. }) = self.terms.get_mut(&id) else { return false };
        let Some(passed) = end.take() else { return false };
        self.due.remove(&(passed, id));
        if is_waiting {
            *end = Some(now + TICK);
            self.due.insert((now + TICK, id));
        }
        !is_waiting
    }

    /// Takes a loan whose deadline passed at least `grace` ago, and marks it as recalled.
    pub fn next_overrun(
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loan_is_not_recalled_while_its_commit_is_in_the_log_and_holds_up_no_other() {
        let (mut loans, at) = (Loans::default(), Instant::from_millis);
        loans.take_up(HoldId(1), Some(1_000), 0, at(5_000));
        loans.take_up(HoldId(2), Some(1_000), 0, at(5_001));
        loans.last_commits.insert(HoldId(1), Commit { session: SessionId(7), number: 3 });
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
