//! History that stays for hours is sorted by channel, so that a replay takes few reads.

use runnel_model::storage::{Done, Export, Job, JobId};
use runnel_store::Options;
use runnel_store::memory::Drive;

use crate::repair::repair_from;
use crate::rig::{Rig, SPACE, TINY, random, read_messages, run, tidy};

const OPTIONS: Options = Options { segment_bytes: 512 << 10, ..TINY };
const HOUR: u64 = 3_600_000;
const CHANNELS: usize = 100;
const ROUNDS: usize = 100;

/// Conversations whose messages lie too far apart to be read together.
fn interleaved(drive: &Drive, history: u64) -> Rig {
    let mut rig = Rig::new(drive.open(OPTIONS).unwrap(), history, history);
    rig.allows_blocks = false;
    for _ in 0..ROUNDS {
        (0..CHANNELS).for_each(|at| _ = rig.send(&format!("chat-{at}"), 200));
        rig.sync().unwrap();
    }
    rig.checkpoint().unwrap();
    rig
}

fn allow_sorting(rig: &mut Rig) {
    rig.allows_sorting = true;
    rig.checkpoint().unwrap();
}

fn reads_for_a_replay(rig: &Rig) -> u64 {
    let before = rig.counter("span_reads");
    assert_eq!(rig.check(), CHANNELS * ROUNDS);
    (rig.counter("span_reads") - before) / CHANNELS as u64
}

#[test]
fn a_long_history_takes_few_reads_and_few_keys_once_it_is_sorted() {
    let mut rig = interleaved(&Drive::new(0), 24 * HOUR);
    tidy(&rig.store).unwrap();
    assert_eq!(reads_for_a_replay(&rig), ROUNDS as u64, "a follower may still need the entries");
    allow_sorting(&mut rig);
    tidy(&rig.store).unwrap();
    assert!(reads_for_a_replay(&rig) < ROUNDS as u64 / 4);
    assert!(rig.counter("index_moves") < rig.counter("relocated_messages") / 3);
}

#[test]
fn neither_a_short_history_is_sorted_nor_a_log_that_is_being_exported() {
    for (history, is_exported) in [(HOUR, false), (24 * HOUR, true)] {
        let mut rig = interleaved(&Drive::new(0), history);
        allow_sorting(&mut rig);
        if is_exported {
            let export = Job::Export(
                JobId(0),
                Export { space: SPACE, to: runnel_proto::NodeId(2), transfer: 1, chunk: 0, is_urgent: false },
            );
            assert!(matches!(run(&rig.store, export), Ok(Done::Exported(_, Some(_)))));
        }
        tidy(&rig.store).unwrap();
        assert_eq!(rig.counter("relocated_messages"), 0);
    }
}

#[test]
fn a_crash_at_any_change_of_sorting_loses_nothing() {
    crash_at_every_change(false);
    crash_at_every_change(true);
}

fn crash_at_every_change(allows_blocks: bool) {
    for cut in 0.. {
        let drive = Drive::new(cut);
        let mut rig = interleaved(&drive, 24 * HOUR);
        rig.allows_blocks = allows_blocks;
        allow_sorting(&mut rig);
        drive.fail_after(Some(cut));
        let has_ended = tidy(&rig.store).is_ok();
        drive.crash(random(cut));
        assert_eq!(rig.resume(drive.open(OPTIONS).unwrap()).check(), CHANNELS * ROUNDS);
        if has_ended {
            break;
        }
    }
}

#[test]
fn a_sorted_message_is_found_after_its_repair_and_after_further_moves() {
    let drive = Drive::new(0);
    let (mut rig, sound) = (interleaved(&drive, 24 * HOUR), interleaved(&Drive::new(1), 24 * HOUR));
    allow_sorting(&mut rig);
    tidy(&rig.store).unwrap();
    drive.flip_bit("0000000000.kept", 800);
    assert!(read_messages(&rig.store, rig.shard.read(SPACE, "chat-0")).unwrap().is_err());
    assert_eq!(repair_from(&rig.store, SPACE, &sound.store).unwrap(), 1);
    assert_eq!(rig.check(), CHANNELS * ROUNDS);

    (1..CHANNELS).for_each(|at| rig.delete(&format!("chat-{at}")));
    rig.wait(3 * HOUR);
    rig.checkpoint().unwrap();
    let reclaimed = rig.counter("segments_reclaimed");
    tidy(&rig.store).unwrap();
    assert!(rig.counter("segments_reclaimed") > reclaimed);
    assert_eq!(rig.check(), ROUNDS);
}
