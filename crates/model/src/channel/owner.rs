//! Who has a group's hold. An attach, a loan and a lease are all a fencing token, and differ only in how they end.

use runnel_proto::Token;

use super::{Cursor, NO_SESSION};
use crate::ids::{LogTime, SessionId};

/// The holder of one group's place in one channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner {
    /// Its fencing token, which is never 0.
    pub token: Token,
    /// How its hold ends, if it is not detached or displaced.
    pub tenure: Tenure,
}

/// For how long an [`Owner`] has its hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tenure {
    /// For as long as this session lasts, so an idle hold needs no renewing.
    Attached(SessionId),
    /// Until it has committed its turn, or the channel is paused, or the leader recalls it.
    Loan(Loan),
    /// Until it has gone unused for its span.
    Lease(Lease),
}

/// A hold that a pool has lent to one of its members.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loan {
    /// The member's session, with which the loan lapses.
    pub session: SessionId,
    /// The last message that it may have.
    pub until: u64,
}

/// A hold that belongs to no session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lease {
    /// How many milliseconds it lasts unused. That is never 0.
    pub span: u32,
    /// When it ends.
    pub lapses_at: LogTime,
}

impl Cursor {
    /// The owner's fencing token, or 0 if there is no owner.
    #[inline]
    pub fn token(&self) -> Token {
        self.owner.map_or(Token(0), |owner| owner.token)
    }

    /// The owner's session, or [`NO_SESSION`] if there is no owner or it has a lease.
    #[inline]
    pub fn session(&self) -> SessionId {
        match self.owner.map(|owner| owner.tenure) {
            Some(Tenure::Attached(session) | Tenure::Loan(Loan { session, .. })) => session,
            Some(Tenure::Lease(_)) | None => NO_SESSION,
        }
    }

    /// Whether a client's session has the hold, which is so for every hold but a lease.
    #[inline]
    pub fn is_held_by_session(&self) -> bool {
        self.owner.is_some() && !self.is_leased()
    }

    /// The hold, if it is a loan.
    #[inline]
    pub fn loan(&self) -> Option<Loan> {
        if let Tenure::Loan(loan) = self.owner?.tenure { Some(loan) } else { None }
    }

    /// Whether the hold is a loan.
    #[inline]
    pub fn is_lent(&self) -> bool {
        self.loan().is_some()
    }

    /// The hold, if it is a lease.
    #[inline]
    pub fn lease(&self) -> Option<Lease> {
        if let Tenure::Lease(lease) = self.owner?.tenure { Some(lease) } else { None }
    }

    /// Whether the hold is a lease.
    #[inline]
    pub fn is_leased(&self) -> bool {
        self.lease().is_some()
    }
}
