//! Judges and reports the disk's room. A step of reclaiming can read for minutes, so no report waits for one.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use runnel_model::ids::SpaceId;
use runnel_model::storage::{Done, Room};

use super::measure_room;
use crate::error::Error;
use crate::parts::Parts;

/// The room is reported again when it may have changed by the threshold divided by this.
const REPORT_DIVISOR: u64 = 64;
/// However small a disk is, it stops being nearly full once this part of what it can store has gone.
const RELIEF_DIVISOR: u64 = 6;

#[derive(Default)]
pub struct Gauge {
    /// Whether the disk is nearly full, once that has been judged.
    nearly_full: Mutex<Option<bool>>,
    /// The bytes of each space's messages, as reclaiming has last measured them.
    sizes: Mutex<BTreeMap<SpaceId, u64>>,
    reported: Mutex<Reported>,
}

#[derive(Default)]
struct Reported {
    nearly_full: bool,
    /// The last report of the room, and how much the log had written by then.
    room: Option<(Room, u64)>,
}

impl Gauge {
    pub(super) fn set_sizes(&self, sizes: &BTreeMap<SpaceId, u64>) {
        self.sizes.lock().clone_from(sizes);
    }

    /// Says whether the disk is nearly full. It takes up to a quarter more room to stop being so, so that the news does not flap.
    pub(super) fn judge_fullness(&self, free: u64, threshold: u64, parts: &Parts) -> bool {
        let margin = || {
            let stored = segment_bytes(parts) + parts.ledger.view().index.bytes();
            let storable = free.saturating_add(stored).saturating_sub(threshold);
            (storable / RELIEF_DIVISOR).clamp(threshold / 6, threshold / 4)
        };
        let mut nearly_full = self.nearly_full.lock();
        // The disk may have been nearly full before this start, and a restart must not end that.
        let margin = if nearly_full.unwrap_or(true) { margin() } else { 0 };
        *nearly_full.insert(free < threshold.saturating_add(margin))
    }

    /// See [`crate::Store::room`].
    pub fn report(&self, parts: &Parts, done: &mut Vec<Done>) -> Result<(), Error> {
        let mut reported = self.reported.lock();
        let (view, logged) = (parts.ledger.view(), parts.counters.log_bytes.get());
        let mut room = measure_room(parts)?;
        let nearly_full = self.judge_fullness(room.free_bytes, room.threshold_bytes, parts);
        if std::mem::replace(&mut reported.nearly_full, nearly_full) != nearly_full {
            done.push(Done::NearlyFull(nearly_full));
        }

        // A space's size is its messages, and an equal share of the index.
        let (spaces, sizes) = (view.catalog.summaries.keys(), self.sizes.lock().clone());
        let index_share = view.index.bytes() / spaces.len().max(1) as u64;
        // One that is being imported has no summary yet.
        let spaces = BTreeSet::from_iter(spaces.chain(sizes.keys())).into_iter();
        room.spaces = spaces.map(|space| (*space, sizes.get(space).unwrap_or(&0) + index_share)).collect();
        let is_news = reported.room.as_ref().is_none_or(|(before, logged_before)| {
            let change = before.free_bytes.abs_diff(room.free_bytes).saturating_add(logged - logged_before);
            change > room.threshold_bytes / REPORT_DIVISOR
                || before.spaces != room.spaces
                || before.checkpoints != room.checkpoints
        });
        if is_news || nearly_full {
            room.segment_bytes = segment_bytes(parts);
            reported.room = Some((room.clone(), logged));
            done.push(Done::Room(room));
        }
        Ok(())
    }
}

fn segment_bytes(parts: &Parts) -> u64 {
    parts.segments.lengths(..).iter().map(|&(_, length)| u64::from(length)).sum()
}
