//! Leases: holds that belong to no session. Whoever knows the token can act for one, and it lapses by the log's time.

use runnel_proto::wire::LeaseCondition;
use runnel_proto::{Code, Token};

use super::{Cursor, Record};
use crate::ids::{GroupId, LogTime, SessionId};

/// What a lease has in place of a session. Sessions count from 1.
pub const NO_SESSION: SessionId = SessionId(0);

/// How much more than its span a renewal gives. It covers the way from the log to the answer and the error of
/// the log's clock, and lets most follows do without a write.
pub fn lease_slack(span: u32) -> u64 {
    u64::from(span) / 4 + 1_000
}

impl Cursor {
    /// Whether the hold is a lease.
    #[inline]
    pub fn is_leased(&self) -> bool {
        self.lease_span != 0
    }
}

impl Record {
    /// Refuses a lease whose caller decided on it before the group moved on or got a holder that is to be spared.
    pub fn check_lease(&self, group: GroupId, condition: LeaseCondition) -> Result<(), Code> {
        let cursor = self.cursor(group).ok_or(Code::UnknownGroup)?;
        let is_spared = if cursor.is_leased() {
            condition.spares_lease
        } else if cursor.lent_until != 0 {
            condition.spares_loan
        } else {
            cursor.token != Token(0) && condition.spares_attach
        };
        let has_moved = condition.committed.is_some_and(|seen| seen != self.position(cursor.committed));
        if is_spared || has_moved { Err(Code::NotAvailable) } else { Ok(()) }
    }

    /// Makes `token` the group's hold, whoever had it, until it has gone unused for `span`.
    pub fn lease(&mut self, group: GroupId, token: Token, span: u32, now: LogTime) -> Result<(), Code> {
        self.attach(group, token, NO_SESSION, now)?;
        self.check_fencing_token(group, token, NO_SESSION)?.lease_span = span.max(1);
        self.renew(group, token, now, 0);
        Ok(())
    }

    /// The fence for a lease: the group's cursor, if `token` is its present hold and is one.
    #[inline]
    pub fn leased(&self, group: GroupId, token: Token) -> Result<&Cursor, Code> {
        match self.cursor(group) {
            Some(cursor) if cursor.is_leased() && cursor.token == token => Ok(cursor),
            Some(cursor) if cursor.token > token => Err(Code::Displaced),
            _ => Err(Code::HoldLost),
        }
    }

    /// Counts a use of a lease, which then lasts at least to `until`. Says whether the group still has it.
    pub fn renew(&mut self, group: GroupId, token: Token, now: LogTime, until: LogTime) -> bool {
        let Some(cursor) =
            self.check_fencing_token(group, token, NO_SESSION).ok().filter(|cursor| cursor.is_leased())
        else {
            return false;
        };
        let lasts = u64::from(cursor.lease_span) + lease_slack(cursor.lease_span);
        cursor.lapses_at = cursor.lapses_at.max(now.saturating_add(lasts)).max(until);
        true
    }
}
