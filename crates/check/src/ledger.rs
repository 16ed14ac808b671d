//! What each channel leaves for the rules that span channels: its loans, and its long waits for one.

use crate::facts::{Hold, Member, Run};
use crate::history::{Event, Name};
use crate::timeline::{Span, moment};

#[derive(Default)]
pub struct Ledger {
    /// Each with its member's place, from when the application got it until it let go.
    pub loans: Vec<(u32, Span)>,
    pub waits: Vec<Wait>,
}

/// A channel that could have been lent for longer than patience, on a healed cluster.
pub struct Wait {
    pub group: Name,
    /// What shows its unread message.
    pub witness: Event,
    pub span: Span,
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
    }
}
