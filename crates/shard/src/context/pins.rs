//! Counts, by subject, the memory of holds, follows and waiting calls, with the records that they pin.
//!
//! Up to a limit anybody may have more. Beyond it, a subject may have a quarter of what is left below the ceiling. So one subject
//! can use nearly everything, and still locks no other out.

use runnel_model::ids::SubjectId;
use runnel_model::memory::MemoryBudget;
use runnel_model::shares::Shares;

/// What a call takes while it waits, with a slot for the longest name. Its record is counted with the tables, since it is let go
/// as soon as it has been loaded.
pub const WAITING_CALL_BYTES: isize = 512;
/// A hold or a follow is charged again when its record has changed in size by more than this.
pub const RECHARGE_BYTES: usize = 1 << 10;
/// In eighths of [`MemoryBudget::pinned`].
const CEILING: u64 = 11;

/// What memory is wanted for. The number is the limit, in eighths of [`MemoryBudget::pinned`].
#[derive(Clone, Copy)]
pub enum Pin {
    /// A new hold or follow.
    New = 6,
    /// One that has been accepted, here or by an earlier leader. A node that is full can take half as many again in a failover.
    Accepted = 9,
    /// A call that pins its record only until it is answered.
    Brief = 10,
}

impl Pin {
    /// Whether a subject may have `bytes` more.
    pub(super) fn fits(self, pins: &Shares, subject: SubjectId, bytes: usize, budget: MemoryBudget) -> bool {
        let (eighth, total) = (budget.pinned() / 8, (pins.total() + bytes) as u64);
        total <= self as u64 * eighth
            || (pins.of(subject) + bytes) as u64 <= (CEILING * eighth).saturating_sub(total) / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_subjects_stay_below_the_ceiling_and_leave_room_for_a_modest_one() {
        let (budget, mut pins) = (MemoryBudget(2 << 30), Shares::default());
        for subject in (1..=20).map(SubjectId) {
            while Pin::Brief.fits(&pins, subject, 1 << 16, budget) {
                pins.count(subject, 1 << 16);
            }
        }
        assert!(pins.total() as u64 <= budget.pinned() / 8 * CEILING);
        assert!(!Pin::New.fits(&pins, SubjectId(1), 1, budget));
        assert!(Pin::New.fits(&pins, SubjectId(21), 100 << 10, budget));
    }
}
