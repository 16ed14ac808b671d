//! Reclaiming frees what is not held, cheaply, and never what is.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use runnel_model::storage::{Done, Job, JobId, List};
use runnel_proto::NEVER;
use runnel_store::memory::Drive;
use runnel_store::{Error, Options};

use crate::jobs::flip;
use crate::rig::{HISTORY, IDLE, Rig, SPACE, TINY, TOPIC, random, run, tidy};

fn age(rig: &mut Rig, duration: u64) -> Vec<Done> {
    rig.wait(duration);
    rig.checkpoint().unwrap();
    tidy(&rig.store).unwrap()
}

#[test]
fn messages_that_were_read_go_after_their_history_without_being_read_or_copied() {
    let mut rig = Rig::on(&Drive::new(0));
    for _ in 0..200 {
        rig.chatter(4).unwrap();
        age(&mut rig, HISTORY / 20);
    }
    assert!(rig.counter("segments_reclaimed") > 30);
    assert_eq!((rig.counter("segment_reads"), rig.counter("relocated_bytes")), (0, 0));
    assert!(rig.check() >= 4 * 19);
    age(&mut rig, 2 * HISTORY);
    assert_eq!(rig.counter("held_segments"), 1);
}

#[test]
fn an_abandoned_message_is_copied_once_and_goes_when_it_is_read() {
    let mut rig = Rig::on(&Drive::new(0));
    for _ in 0..60 {
        rig.send("abandoned", 300);
        rig.chatter(20).unwrap();
        age(&mut rig, 2 * HISTORY);
    }
    assert_eq!(rig.check(), 60);
    assert!((59..=60).contains(&rig.counter("relocated_messages")));
    assert!(rig.counter("held_segment_bytes") < 2 * 60 * 300 + u64::from(TINY.segment_bytes));

    rig.commit("abandoned");
    age(&mut rig, 100 * HISTORY);
    assert_eq!(rig.counter("held_segments"), 1);
}

#[test]
fn a_backlog_stays_where_it_is_and_is_looked_at_ever_more_seldom() {
    let mut rig = Rig::on(&Drive::new(0));
    for _ in 0..40 {
        rig.send("backlog", 900);
        rig.sync().unwrap();
    }
    for _ in 0..500 {
        age(&mut rig, HISTORY / 10);
    }
    assert_eq!((rig.check(), rig.counter("relocated_messages")), (40, 0));
    assert!(rig.counter("segments_assessed") < 50 * rig.counter("held_segments"));
}

#[test]
fn a_backlog_that_is_read_goes_even_if_time_then_stands_still() {
    let mut rig = Rig::on(&Drive::new(0));
    for _ in 0..40 {
        rig.send("backlog", 900);
        rig.sync().unwrap();
    }
    age(&mut rig, 10 * HISTORY);
    rig.commit("backlog");
    rig.checkpoint().unwrap();
    for _ in 0..200 {
        tidy(&rig.store).unwrap();
    }
    assert_eq!(rig.counter("held_segments"), 1);
}

#[test]
fn a_dead_channels_messages_do_not_wait_out_a_long_history() {
    let mut rig = Rig::new(Drive::new(0).open(TINY).unwrap(), IDLE, NEVER);
    rig.chatter(100).unwrap();
    age(&mut rig, IDLE / 2);
    assert_eq!(rig.check(), 100);
    age(&mut rig, IDLE);
    assert_eq!(rig.counter("held_segments"), 1);
}

#[test]
fn a_death_writes_nothing_and_its_record_goes_in_the_end() {
    let mut rig = Rig::on(&Drive::new(0));
    for at in 0..500 {
        let name = format!("brief-{at}");
        rig.send(&name, 10);
        rig.commit(&name);
    }
    age(&mut rig, 0);
    let records = rig.counter("index_records");
    age(&mut rig, 2 * IDLE);
    rig.store.scrub(&mut Vec::new()).unwrap();
    tidy(&rig.store).unwrap();

    let list = List {
        space: SPACE,
        topic: TOPIC,
        prefix: "".into(),
        after: "".into(),
        limit: 1,
        unread_by: None,
        so_far: Default::default(),
    };
    let listed = run(&rig.store, Job::List(JobId(0), list)).unwrap();
    assert!(matches!(listed, Done::Listed(_, records) if records.is_empty()));
    assert_eq!((rig.counter("index_records"), rig.counter("index_sweeps")), (records, 1));
}

#[test]
fn a_quiet_node_ambles_over_live_records_and_hurries_over_dead_ones() {
    let steps_to_sweep = |live: &str, dead: &str| {
        let mut rig = Rig::new(Drive::new(0).open(Options::default()).unwrap(), IDLE, HISTORY);
        // Each of these has a record and an unread key.
        (0..8_000).for_each(|at| _ = rig.send(&format!("{live}{at:040}"), 1));
        for name in (0..24_000).map(|at| format!("{dead}{at:040}")) {
            rig.send(&name, 1);
            rig.commit(&name);
        }
        age(&mut rig, 0);
        age(&mut rig, 2 * IDLE);
        let has_swept = |_: &u32| {
            rig.store.scrub(&mut Vec::new()).unwrap();
            tidy(&rig.store).unwrap();
            rig.counter("index_sweeps") == 1
        };
        (1..200).find(has_swept).expect("the garbage is found")
    };
    for steps in [steps_to_sweep("a", "b"), steps_to_sweep("b", "a")] {
        assert!((16..32).contains(&steps), "{steps}");
    }
}

#[test]
fn a_space_that_is_given_up_leaves_nothing() {
    let drive = Drive::new(0);
    let mut rig = Rig::on(&drive);
    rig.live(&mut random(0), 30).unwrap();
    rig.checkpoint_with(Vec::new()).unwrap();
    tidy(&rig.store).unwrap();
    rig.store.scrub(&mut Vec::new()).unwrap();
    tidy(&rig.store).unwrap();
    assert_eq!(rig.counter("held_segments"), 1);
    assert!(rig.counter("held_index_bytes") < 300);
    assert!(drive.open(TINY).unwrap().recovered.spaces.is_empty());
}

#[test]
fn damage_keeps_its_segment_until_the_space_is_given_up() {
    let drive = Drive::new(0);
    let mut rig = Rig::on(&drive);
    rig.send("abandoned", 100);
    let location = rig.last_entry.1;
    rig.chatter(40).unwrap();
    flip(&drive, location);
    let news = age(&mut rig, 2 * HISTORY);
    assert!(matches!(news[..], [Done::DamagedMessages(SPACE)]), "{news:?}");
    let is_there = || drive.files().iter().any(|(name, _)| name == "0000000001.log");
    assert!(is_there());

    rig.checkpoint_with(Vec::new()).unwrap();
    tidy(&rig.store).unwrap();
    assert!(!is_there());
}

#[test]
fn a_nearly_full_disk_says_so_and_recovers_by_itself() {
    let fullness = |rig: &mut Rig, time| {
        let mut news = age(rig, time);
        rig.store.room(&mut news).unwrap();
        news.retain(|done| !matches!(done, Done::Room(_)));
        news
    };
    let drive = Drive::new(0);
    drive.set_capacity(200 << 10);
    let mut rig = Rig::new(drive.open(Options { min_free_bytes: 20 << 10, ..TINY }).unwrap(), IDLE, 0);
    let mut news = Vec::new();
    for at in 0.. {
        rig.send(if at % 8 == 0 { "abandoned" } else { "backlog" }, 900);
        news = fullness(&mut rig, 1);
        if !news.is_empty() {
            break;
        }
    }
    assert!(matches!(news[..], [Done::NearlyFull(true)]));
    assert!(fullness(&mut rig, 1).is_empty());

    rig.commit("backlog");
    assert!(matches!(fullness(&mut rig, 0)[..], [Done::NearlyFull(false)]));
    assert!(rig.check() > 10 && rig.counter("relocated_messages") > 0);
}

#[test]
fn a_disk_that_is_little_larger_than_its_threshold_stops_being_full_after_a_deletion() {
    let has_said = |rig: &mut Rig, is_full| {
        let mut news = age(rig, 1);
        rig.store.room(&mut news).unwrap();
        news.iter().any(|done| matches!(*done, Done::NearlyFull(it) if it == is_full))
    };
    let drive = Drive::new(0);
    drive.set_capacity(1_200 << 10);
    let mut rig = Rig::new(drive.open(Options { min_free_bytes: 900 << 10, ..TINY }).unwrap(), IDLE, 0);
    for _ in 0..100 {
        rig.send("kept", 900);
        assert!(!has_said(&mut rig, true));
    }
    while !has_said(&mut rig, true) {
        rig.send("deleted", 900);
    }
    rig.delete("deleted");
    assert!((0..10).any(|_| has_said(&mut rig, false)), "{} bytes are used", drive.used_bytes());
}

#[test]
fn the_reserve_is_enough_to_reclaim_the_long_segments_of_a_peak() {
    let usual = Options::default();
    let min_free_bytes = usual.min_free_bytes / u64::from(usual.segment_bytes / TINY.segment_bytes);
    let drive = Drive::new(0);
    let options = Options { min_free_bytes, tunes_for_peaks: true, ..TINY };
    let mut rig = Rig::new(drive.open(options).unwrap(), IDLE, 0);
    for at in 0..1_000 {
        rig.send(if at % 4 == 0 { "deleted" } else { "backlog" }, 900);
        age(&mut rig, 1);
    }
    assert!(drive.files().iter().any(|&(_, length)| length > u64::from(TINY.segment_bytes) * 3 / 2));

    // Another program takes all but the reserve.
    let before = drive.used_bytes();
    drive.set_capacity(before + min_free_bytes / 2);
    rig.delete("deleted");
    (0..10).for_each(|_| _ = age(&mut rig, 1_000));
    assert!(drive.used_bytes() < before - before / 8, "{} of {before} are left", drive.used_bytes());
    assert_eq!(rig.check(), 750);
}

#[test]
fn a_crash_at_any_change_leaves_a_whole_checkpoint_with_all_that_it_holds() {
    for seed in 0..3 {
        for cut in 0.. {
            let (drive, random) = (Drive::new(seed), &mut random(seed));
            let mut rig = Rig::on(&drive);
            drive.fail_after(Some(cut));
            let Err(error) = rig.live(random, 16) else {
                assert!(rig.counter("relocated_messages") > 0 && rig.counter("index_entries_dropped") > 0);
                break;
            };
            assert!(matches!(error, Error::Io(_)), "{error}");
            drive.crash(&mut *random);
            let mut rig = rig.resume(drive.open(TINY).unwrap());
            rig.check();
            rig.live(random, 4).unwrap();
            rig.check();
        }
    }
}

#[test]
fn long_lives_with_many_crashes_lose_nothing_and_revive_nothing() {
    for seed in 0..50 {
        let (drive, random) = (Drive::new(seed), &mut random(seed));
        let mut rig = Rig::on(&drive);
        for _ in 0..20 {
            drive.fail_after(Some(random() % 600));
            while rig.live(random, 1).is_ok() {
                rig.check();
            }
            drive.crash(&mut *random);
            rig = rig.resume(drive.open(TINY).unwrap());
            rig.check();
        }
    }
}

#[test]
fn readers_never_miss_a_message_that_is_being_moved() {
    let mut rig = Rig::on(&Drive::new(0));
    for _ in 0..10 {
        rig.send("abandoned", 20);
    }
    rig.checkpoint().unwrap();
    let (store, shard, finished) = (rig.store.clone(), rig.shard.clone(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !finished.load(Relaxed) {
                assert_eq!(shard.check(&store, SPACE).unwrap(), 10);
            }
        });
        // Each round puts neighbours into the kept segment and then reads them, so it is emptied again.
        let mover = scope.spawn(|| {
            for _ in 0..300 {
                rig.commit("neighbour");
                rig.send("neighbour", 2_000);
                rig.chatter(20).unwrap();
                age(&mut rig, 100 * HISTORY);
            }
        });
        let moved = mover.join();
        finished.store(true, Relaxed);
        moved.unwrap();
    });
    assert!(rig.counter("relocated_messages") > 1_000);
}

#[test]
fn a_nearly_full_disk_keeps_a_backup_s_checkpoint_that_takes_no_room() {
    use prost::Message;
    use runnel_model::backup::{BackupRead, Query, Wanted};

    let drive = Drive::new(0);
    drive.set_capacity(1 << 20);
    let mut rig = Rig::new(drive.open(Options { min_free_bytes: 1 << 20, ..TINY }).unwrap(), IDLE, HISTORY);
    rig.send("backlog", 100);
    rig.backup = Some(7);
    rig.checkpoint().unwrap();
    tidy(&rig.store).unwrap();
    let query = Query { wanted: Some(Wanted::Summary(0)) }.encode_to_vec().into();
    let read = Job::Backup(JobId(0), BackupRead { backup: 7, space: SPACE, query });
    assert!(matches!(run(&rig.store, read), Ok(Done::BackupPage(_, Some(_)))));
}

#[test]
fn a_nearly_full_disk_has_its_index_swept_without_waiting_for_the_scrub() {
    let drive = Drive::new(0);
    drive.set_capacity(1 << 20);
    let options = runnel_store::Options { min_free_bytes: 1 << 20, ..TINY };
    let mut rig = Rig::new(drive.open(options).unwrap(), IDLE, HISTORY);
    (0..100).for_each(|number| _ = rig.send(&format!("channel-{number}"), 1));
    rig.checkpoint().unwrap();
    rig.checkpoint_with(Vec::new()).unwrap();
    rig.store.compact().unwrap();
    assert_eq!(rig.counter("index_sweeps"), 1);
}
