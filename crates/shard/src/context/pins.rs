//! Counts, by subject, the memory of holds, follows and waiting calls, with the records that they pin.
//!
//! Up to a limit anybody may have more. Beyond it, a subject may have a quarter of what is left below the ceiling. So one subject
//! can use nearly everything, and still locks no other out.

use std::collections::BTreeMap;

use runnel_model::ids::{ConnectionId, SubjectId};
use runnel_model::memory::MemoryBudget;
use runnel_model::shares::Shares;

/// What a call takes while it waits, with a slot for the longest name. Its record is counted with the tables, since it is let go
/// as soon as it has been loaded.
pub const WAITING_CALL_BYTES: isize = 512;
/// A hold or a follow takes less than this, even with the longest name and every group.
const ORDINARY_BYTES: usize = 3 << 10;
/// In eighths of [`MemoryBudget::pinned`].
const CEILING: u64 = 11;

/// What memory is wanted for. The number is the limit, in eighths of [`MemoryBudget::pinned`].
#[derive(Clone, Copy)]
pub enum Pin {
    /// A hold or a follow of a large record. Those must leave room for ordinary ones, also of the same subject: any sender can make
    /// a holder's record large, and the HTTP server's reads name no subject.
    Large = 4,
    /// A new hold or follow.
    New = 6,
    /// One that has been accepted, here or by an earlier leader. A node that is full can take half as many again in a failover.
    Accepted = 9,
    /// A call that pins its record only until it is answered.
    Brief = 10,
}

impl Pin {
    /// For a hold or a follow that has been accepted, and turns out to take so many bytes.
    pub fn for_size(bytes: usize) -> Pin {
        if bytes > ORDINARY_BYTES { Pin::Large } else { Pin::Accepted }
    }
}

/// Whom memory is charged to. The HTTP server makes the calls of many subjects on one connection.
#[derive(Clone, Copy, Debug)]
pub struct Pinner {
    pub connection: ConnectionId,
    pub subject: SubjectId,
}

/// What all of a node's connections have pinned.
#[derive(Default)]
pub(super) struct Pins {
    shares: Shares,
    /// By connection and subject, so that a connection's end gives back whatever is left.
    parts: BTreeMap<(u64, u64), usize>,
}

impl Pins {
    pub fn total(&self) -> usize {
        self.shares.total()
    }

    pub fn count(&mut self, Pinner { connection, subject }: Pinner, bytes: isize) {
        let part = self.parts.entry((connection.0, subject.0)).or_default();
        // A call that waited can outlast its connection.
        let bytes = bytes.max(-(*part as isize));
        *part = part.strict_add_signed(bytes);
        if *part == 0 {
            self.parts.remove(&(connection.0, subject.0));
        }
        self.shares.count(subject, bytes);
    }

    pub fn end_connection(&mut self, id: ConnectionId) {
        for ((_, subject), bytes) in self.parts.extract_if((id.0, 0)..=(id.0, u64::MAX), |_, _| true) {
            self.shares.count(SubjectId(subject), -(bytes as isize));
        }
    }

    /// Whether a subject may have `bytes` more.
    pub fn has_room(&self, subject: SubjectId, pin: Pin, bytes: usize, budget: MemoryBudget) -> bool {
        let (eighth, total) = (budget.pinned() / 8, (self.total() + bytes) as u64);
        total <= pin as u64 * eighth
            || (self.shares.of(subject) + bytes) as u64 <= (CEILING * eighth).saturating_sub(total) / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_subjects_on_one_connection_stay_below_the_ceiling_and_leave_room_for_a_modest_one() {
        let (budget, connection, mut pins) = (MemoryBudget(2 << 30), ConnectionId(1), Pins::default());
        for subject in (1..=20).map(SubjectId) {
            while pins.has_room(subject, Pin::Brief, 1 << 16, budget) {
                pins.count(Pinner { connection, subject }, 1 << 16);
            }
        }
        assert!(pins.total() as u64 <= budget.pinned() / 8 * CEILING);
        assert!(!pins.has_room(SubjectId(1), Pin::New, 1, budget));
        assert!(pins.has_room(SubjectId(21), Pin::New, 100 << 10, budget));
        pins.end_connection(connection);
        assert_eq!(pins.total(), 0);
    }
}
