//! Leases: holds that belong to no session. Whoever knows the token can act for one, and it lapses by the log's time.

use runnel_proto::wire::LeaseCondition;
use runnel_proto::{Code, Token};

use super::{Cursor, Lease, Owner, Record, Tenure};
use crate::ids::{GroupId, LogTime, SessionId};

/// What a lease has in place of a session. Sessions count from 1.
pub const NO_SESSION: SessionId = SessionId(0);

/// How much more than its span a renewal gives. It covers the way from the log to the answer and the error of
/// the log's clock, and lets most follows do without a write.
pub fn lease_slack(span: u32) -> u64 {
    u64::from(span) / 4 + 1_000
}

impl Record {
    /// Refuses a lease whose caller decided on it before the group moved on or got a holder that is to be spared.
    pub fn check_lease(&self, group: GroupId, condition: LeaseCondition) -> Result<(), Code> {
        let cursor = self.cursor(group).ok_or(Code::UnknownGroup)?;
        let is_spared = cursor.owner.is_some_and(|owner| match owner.tenure {
            Tenure::Attached(_) => condition.spares_attach,
            Tenure::Loan(_) => condition.spares_loan,
            Tenure::Lease(_) => condition.spares_lease,
        });
        let has_moved = condition.committed.is_some_and(|seen| seen != self.position(cursor.committed));
        if is_spared || has_moved { Err(Code::NotAvailable) } else { Ok(()) }
    }

    /// Makes `token` the group's hold, whoever had it, until it has gone unused for `span`.
    pub fn lease(&mut self, group: GroupId, token: Token, span: u32, now: LogTime) -> Result<(), Code> {
        let tenure = Tenure::Lease(Lease { span: span.max(1), lapses_at: 0 });
        self.give_to(group, Owner { token, tenure }, now)?;
        self.renew(group, token, now, 0);
        Ok(())
    }

    /// The fence for a lease: the group's cursor, if `token` is its present hold and is one.
    #[inline]
    pub fn leased(&self, group: GroupId, token: Token) -> Result<&Cursor, Code> {
        match self.cursor(group) {
            Some(cursor) if cursor.is_leased() && cursor.token() == token => Ok(cursor),
            Some(cursor) if cursor.token() > token => Err(Code::Displaced),
            _ => Err(Code::HoldLost),
        }
    }

    /// Counts a use of a lease, which then lasts at least to `until`. Says whether the group still has it.
    pub fn renew(&mut self, group: GroupId, token: Token, now: LogTime, until: LogTime) -> bool {
        let owner = self.check_fencing_token(group, token, NO_SESSION).map(|cursor| &mut cursor.owner);
        let Ok(Some(Owner { tenure: Tenure::Lease(lease), .. })) = owner else { return false };
        let lasts = u64::from(lease.span) + lease_slack(lease.span);
        lease.lapses_at = lease.lapses_at.max(now.saturating_add(lasts)).max(until);
        true
    }
}
