//! How the subjects of access tokens share something of which a node has only so much.
//!
//! Nobody has a quota until the node runs short. The last eighth is then kept for subjects that use little, so one
//! subject can have nearly everything, and it still takes a crowd of greedy ones to lock a modest one out.

use crate::ids::{Map, SubjectId};

/// Whether a total has reached into the part of `capacity` that is kept for modest subjects.
pub fn is_short(total: usize, capacity: usize) -> bool {
    total > capacity - capacity / 8
}

/// How much each subject uses.
#[derive(Debug, Default)]
pub struct Shares {
    total: usize,
    /// Only the subjects that use something.
    by_subject: Map<SubjectId, usize>,
}

impl Shares {
    /// Whether a subject may have `amount` more. One that would then have no more than `modest` may use the last eighth.
    pub fn admits(&self, subject: SubjectId, amount: usize, capacity: usize, modest: usize) -> bool {
        let total = self.total + amount;
        total <= capacity && (!is_short(total, capacity) || self.is_modest(subject, amount, modest))
    }

    /// Whether a subject would use little with `amount` more. Clients without a token can't be told apart, so they pass.
    pub fn is_modest(&self, subject: SubjectId, amount: usize, modest: usize) -> bool {
        subject == SubjectId::NO_TOKEN || self.of(subject) + amount <= modest
    }

    /// How much a subject uses.
    pub fn of(&self, subject: SubjectId) -> usize {
        self.by_subject.get(&subject).copied().unwrap_or(0)
    }

    /// How much all subjects use.
    pub fn total(&self) -> usize {
        self.total
    }

    /// Counts what a subject has taken or, if `change` is negative, given back.
    pub fn count(&mut self, subject: SubjectId, change: isize) {
        self.total = self.total.strict_add_signed(change);
        let used = self.by_subject.entry(subject).or_default();
        *used = used.strict_add_signed(change);
        if *used == 0 {
            self.by_subject.remove(&subject);
        }
    }
}
