//! The deadlines of loans. A loan is a hold like any other, but that its record says when it is over, and
//! that the leader recalls it if its member makes no progress.
//!
//! Deadlines are not replicated. After a failover each starts afresh, when its token is presented.

use std::collections::BTreeSet;
use std::time::Duration;

use runnel_proto::wire::{Empty, answer};
use runnel_proto::{Code, Token};

use super::asker::Asker;
use super::queries::Wanted;
use super::{Leader, Leading};
use crate::channel::Key;
use crate::command::Command;
use crate::config::{BEAT, Instant};
use crate::ids::{GroupId, Map};
use crate::state::HoldId;

const DEFAULT_DEADLINE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Loans {
    /// How long each may go without progress, and when that is up. Never, once it has been recalled.
    terms: Map<HoldId, (Duration, Option<Instant>)>,
    due: BTreeSet<(Instant, HoldId)>,
}

impl Loans {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.terms.is_empty()
    }

    /// Starts a loan's deadline afresh, with a new length in milliseconds if one is given. Says whether
    /// it was in time.
    pub fn renew(&mut self, id: HoldId, millis: Option<u32>, now: Instant) -> bool {
        let (length, end) = self.terms.entry(id).or_insert((DEFAULT_DEADLINE, Some(now)));
        let Some(end) = end else { return false };
        self.due.remove(&(*end, id));
        *length = match millis {
            None => *length,
            Some(0) => DEFAULT_DEADLINE,
            Some(millis) => Duration::from_millis(millis.into()),
        };
        *end = now + *length;
        self.due.insert((*end, id))
    }

    pub fn contains(&self, id: HoldId) -> bool {
        self.terms.contains_key(&id)
    }

    #[inline]
    pub fn remove(&mut self, id: HoldId) {
        if let Some((_, Some(end))) = self.terms.remove(&id) {
            self.due.remove(&(end, id));
        }
    }

    /// A commit that is still in the log will renew its loan, so none is recalled until the log has passed its last renewal.
    fn next_overrun(&mut self, now: Instant, unapplied_since: Option<Instant>) -> Option<HoldId> {
        let (end, id) = self.due.first().filter(|(end, _)| *end <= now)?;
        if unapplied_since.is_some_and(|since| since + self.terms[id].0 <= *end + BEAT) {
            return None;
        }
        let (_, id) = self.due.pop_first()?;
        self.terms.get_mut(&id)?.1 = None;
        Some(id)
    }
}

impl Leading<'_> {
    pub(super) fn recall_overruns(&mut self) {
        let unapplied_since = self.leader.in_flight.front().map(|(_, since)| *since);
        // After a pause, the commits that would renew them may only be waiting to be read.
        while self.host.now >= self.host.dazed_until
            && let Some(id) = self.leader.holds.loans.next_overrun(self.host.now, unapplied_since)
        {
            let hold = &self.leader.holds[id];
            let recall = Command::Recall(self.state.table.get(hold.slot).0, hold.group, hold.token);
            self.leader.batches.push(recall, self.host.now);
            self.host.counters.overruns += 1;
        }
    }

    /// A commit renews its loan as it goes into the log, and again when it is applied.
    #[inline]
    pub(super) fn renew_for_commit(&mut self, key: Key, group: GroupId, token: Token) {
        let Leading { leader: Leader { holds, .. }, state, host } = self;
        if !holds.loans.is_empty()
            && let Some(id) = state.table.peek(key).and_then(|slot| holds.find(&state.table, slot, group))
            && holds[id].token == token
            && holds.loans.contains(id)
        {
            holds.loans.renew(id, None, host.now);
        }
    }

    pub(super) fn extend(
        &mut self,
        asker: Asker,
        Wanted { slot, group, deadline, .. }: Wanted,
        token: Token,
    ) {
        let is_loan =
            self.state.record(slot).held(group, token, asker.session).map(|cursor| cursor.lent_until != 0);
        // Without a hold, the client is about to present its token, and names the deadline again then.
        let hold = self.leader.holds.find(&self.state.table, slot, group).filter(|_| is_loan == Ok(true));
        let is_in_time = hold.is_none_or(|id| self.leader.holds.loans.renew(id, deadline, self.host.now));
        match is_loan {
            Ok(_) if is_in_time => self.answer(asker.connection, asker.number, answer::Kind::Done(Empty {})),
            Ok(_) => self.refuse(asker.connection, asker.number, Code::LoanOverrun),
            Err(code) => self.refuse(asker.connection, asker.number, code),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loan_is_not_recalled_while_its_commit_may_be_in_the_log() {
        let (mut loans, at) = (Loans::default(), Duration::from_millis);
        loans.renew(HoldId(1), Some(1_000), at(5_000));
        assert_eq!(loans.next_overrun(at(6_500), Some(at(5_005))), None);
        assert_eq!(loans.next_overrun(at(6_500), Some(at(5_500))), Some(HoldId(1)));
    }
}
