//! What each channel leaves for the rules that span channels: its loans, and its long waits for one.

use crate::facts::{Hold, Member, Run};
use crate::history::{Event, Name};
use crate::timeline::{Span, moment};

#[derive(Default)]
pub struct Ledger {
    /// Each with its member's place, from when the application got it until it let go.
    pub loans: Vec<(u32, Span)>,
    pub waits: Vec<Wait>,
    pub last_attempts: Vec<LastAttempt>,
}

/// A long time in which a channel may have had its last attempt, or waited for it. That can occupy one client of its pool.
pub struct LastAttempt {
    pub topic: Name,
    pub group: Name,
    pub channel: Name,
    pub span: Span,
}

/// A channel that could have been lent for longer than patience, on a healed cluster.
pub struct Wait {
    pub group: Name,
    /// What shows its unread message.
    pub witness: Event,
    pub span: Span,
    /// Whether enough workers may have died with the channel for its loans to be isolated.
    pub may_be_isolated: bool,
}

impl Ledger {
    pub fn note_loan(&mut self, run: &Run, member: &Member, hold: &Hold<'_>) {
        self.loans.push((member.place, Span::new(moment(hold.attach.call.end), hold.let_go_at(run))));
    }

    pub fn merge(&mut self, mut other: Ledger) {
        if self.loans.len() < other.loans.len() {
            std::mem::swap(self, &mut other);
        }
        self.loans.extend(other.loans);
        self.waits.extend(other.waits);
        self.last_attempts.extend(other.last_attempts);
    }
}
