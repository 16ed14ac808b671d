//! How near each kind of background work is to being late, by which it may use more of the [budget](runnel_model::budget).

use runnel_model::budget::{Task, Urgency};

use crate::parts::Parts;
use crate::reclaim::measure_room;

/// Work that leads to free room becomes urgent while the free room falls from the first of these multiples of the threshold
/// for a nearly full disk to the second. Below twice the threshold, transfers and backups begin to suffer.
const CALM_THRESHOLDS: u64 = 12;
const LATE_THRESHOLDS: u64 = 3;

/// What the broker's last checkpoint and the eraser add to the state of the disk.
#[derive(Clone, Copy)]
pub struct Demands {
    pub is_room_wanted: bool,
    pub is_erasure_due: bool,
    /// The eraser is in a step, and so may be waiting for a merge, a commit or a step of reclaiming.
    pub is_erasing: bool,
}

/// A task is as urgent as any other that may be waiting for one of its locks.
pub fn urgency(parts: &Parts, task: Task, demands: Demands) -> Urgency {
    let room = || match measure_room(parts) {
        Ok(room) if !demands.is_room_wanted => {
            let [calm, late] =
                [CALM_THRESHOLDS, LATE_THRESHOLDS].map(|it| room.threshold_bytes.saturating_mul(it));
            Urgency::between(room.free_bytes, calm, late)
        }
        // The work itself will meet the error, and report it.
        _ => Urgency::FULL,
    };
    let index = || parts.ledger.view().index.merge_urgency();
    let erasing = Urgency::full_if(demands.is_erasure_due && demands.is_erasing);
    match task {
        Task::Replay | Task::ShortReplay | Task::Backlog | Task::Import => Urgency::NONE,
        // The sender keeps its log for as long as an export takes, and a move is one way to make room.
        Task::Export | Task::Packing => room(),
        Task::Checkpoint | Task::Tidying => room().max(erasing),
        Task::Merge => room().max(index()).max(erasing),
        Task::Erasure => room().max(index()).max(Urgency::full_if(demands.is_erasure_due)),
    }
}
