//! Where background work gives way, and when it is too urgent to rest.

use std::cell::Cell;

use runnel_model::budget::{Task, Urgency};
use runnel_model::storage::ErasurePace;
use runnel_store::Options;
use runnel_store::memory::Drive;

use crate::rig::{HISTORY, IDLE, Rig, TINY};

thread_local!(static GIVEN_WAY: Cell<u32> = const { Cell::new(0) });

#[test]
fn upkeep_gives_way_and_reads_never_do() {
    let options = Options { give_way: || GIVEN_WAY.set(GIVEN_WAY.get() + 1), ..TINY };
    let mut rig = Rig::new(Drive::new(0).open(options).unwrap(), IDLE, HISTORY);
    for round in 0..20 {
        (0..400).for_each(|at| _ = rig.send(&format!("{round}-{at:050}"), 10));
        rig.checkpoint().unwrap();
        assert!(GIVEN_WAY.take() > 1, "a checkpoint, also while it ingests");
    }
    while rig.store.compact().unwrap() {}
    assert!(GIVEN_WAY.take() > 0, "a merge");
    rig.store.scrub(&mut Vec::new()).unwrap();
    assert!(GIVEN_WAY.take() > 0, "the scrub");
    assert!(rig.check() > 0);
    assert_eq!(GIVEN_WAY.take(), 0, "reads");
}

#[test]
fn work_that_leads_to_room_stops_resting_well_before_the_disk_is_nearly_full() {
    const THRESHOLD: u64 = 1 << 20;
    let drive = Drive::new(0);
    let store = drive.open(Options { min_free_bytes: THRESHOLD, ..TINY }).unwrap().store;
    for task in [Task::Checkpoint, Task::Merge, Task::Tidying, Task::Erasure, Task::Packing, Task::Export] {
        let [ample, shrinking, short] = [20, 6, 3].map(|thresholds| {
            drive.set_capacity(thresholds * THRESHOLD);
            store.urgency(task)
        });
        assert_eq!((ample, short), (Urgency::NONE, Urgency::FULL), "{task:?}");
        assert!(ample < shrinking && shrinking < short, "{task:?}");
    }
    assert_eq!(store.urgency(Task::Replay), Urgency::NONE);
}

#[test]
fn an_erasure_that_is_due_does_not_rest() {
    let mut rig = Rig::on(&Drive::new(0));
    for (pace, urgency) in [(ErasurePace::Gentle, Urgency::NONE), (ErasurePace::Full, Urgency::FULL)] {
        rig.erasure.pace = pace;
        rig.checkpoint().unwrap();
        assert_eq!(
            [Task::Erasure, Task::Merge].map(|task| rig.store.urgency(task)),
            [urgency, Urgency::NONE]
        );
    }
}
