//! A channel's messages are packed into blocks, and every promise about a message holds for those in a block.

use runnel_model::ids::SpaceId;
use runnel_model::storage::{Done, Import, Job, JobId, Log, Missing, Read};
use runnel_proto::wire::erasure_status::Obstacle;
use runnel_store::memory::Drive;
use runnel_store::{Error, Options, Store};

use crate::erasure::{erase, order_erasure, pursue_erasure, try_to_erase};
use crate::repair::{repair_from, scrub};
use crate::rig::{Rig, SPACE, TINY, counter, random, read_messages, run, tidy};
use crate::transfer::{export_all, import_all, run_import};

pub const HOUR: u64 = 3_600_000;
pub const HISTORY: u64 = 24 * HOUR;
pub const FIRST_KEPT: &str = "0000000000.kept";

pub fn rig_on(drive: &Drive, options: Options) -> Rig {
    let mut rig = Rig::new(drive.open(options).unwrap(), 10 * HISTORY, HISTORY);
    rig.allows_sorting = true;
    rig
}

pub fn chunk(text: &str, number: u64) -> String {
    format!(
        r#"{{"type":"text-delta","id":"msg_01XFDUDYJgAACzvnptvVoYEL","delta":" {text}{}"}}"#,
        number % 997
    )
}

/// Streams so many chunks to each of some channels at once, and reads them.
pub fn stream(rig: &mut Rig, channels: usize, chunks: u64, text: &str) {
    for number in 0..chunks {
        for name in (0..channels).map(|at| format!("chat-{at}")) {
            rig.send_body(&name, chunk(text, number));
            rig.commit(&name);
        }
        rig.wait(20);
        rig.sync().unwrap();
    }
}

/// Moves the log on by a whole window, with messages that soon go, so that all earlier ones may be sorted.
pub fn move_on(rig: &mut Rig, options: Options) {
    for _ in 0..8 {
        rig.send("filler", options.segment_bytes as usize);
        rig.sync().unwrap();
    }
    rig.delete("filler");
    rig.checkpoint().unwrap();
    rig.checkpoint().unwrap();
}

/// Three channels, whose first blocks each begin with 10 messages that leave the history long before the others.
pub fn packed(drive: &Drive) -> Rig {
    let mut rig = rig_on(drive, TINY);
    stream(&mut rig, 3, 10, "secret");
    rig.wait(20 * HOUR);
    stream(&mut rig, 3, 170, "public");
    rig.checkpoint().unwrap();
    rig.checkpoint().unwrap();
    tidy(&rig.store).unwrap();
    assert!(rig.counter("packed_messages") >= 3 * 20);
    rig
}
pub const PACKED_MESSAGES: usize = 3 * 180;

/// Lets the first messages of [`packed`] die.
pub fn age(rig: &mut Rig) {
    rig.wait(6 * HOUR);
    rig.checkpoint().unwrap();
    assert_eq!(rig.check(), PACKED_MESSAGES - 30);
}

fn reads_of(rig: &Rig, name: &str) -> u64 {
    let before = rig.counter("span_reads");
    read_messages(&rig.store, rig.shard.read(SPACE, name)).unwrap().unwrap();
    rig.counter("span_reads") - before
}

fn kept_bytes(drive: &Drive) -> u64 {
    drive.files().into_iter().filter(|(name, _)| name.ends_with(".kept")).map(|(_, bytes)| bytes).sum()
}

#[test]
fn an_answer_that_is_spread_over_many_windows_ends_as_a_few_small_blocks() {
    let (drive, options) = (Drive::new(0), Options { segment_bytes: 64 << 10, ..TINY });
    let mut rig = rig_on(&drive, options);
    for _ in 0..20 {
        stream(&mut rig, 100, 20, "word");
        rig.checkpoint().unwrap();
        tidy(&rig.store).unwrap();
    }
    move_on(&mut rig, options);
    tidy(&rig.store).unwrap();
    assert_eq!(rig.check(), 100 * 400);
    let windows = 100 * 400 * 100 / (4 * u64::from(options.segment_bytes));
    assert!(reads_of(&rig, "chat-7") < windows / 2, "{} reads", reads_of(&rig, "chat-7"));
    assert!(kept_bytes(&drive) < 100 * 4_000, "{} bytes", kept_bytes(&drive));
}

#[test]
fn a_restart_writes_no_settled_block_again() {
    let (drive, options) = (Drive::new(0), Options { segment_bytes: 32 << 10, ..TINY });
    let mut rig = rig_on(&drive, options);
    for _ in 0..40 {
        stream(&mut rig, 30, 40, "word");
        rig.checkpoint().unwrap();
        tidy(&rig.store).unwrap();
    }
    move_on(&mut rig, options);
    tidy(&rig.store).unwrap();
    assert!(drive.files().iter().filter(|(name, _)| name.ends_with(".kept")).count() >= 4);
    let mut rig = rig.resume(drive.open(options).unwrap());
    rig.allows_sorting = true;
    rig.checkpoint().unwrap();
    tidy(&rig.store).unwrap();
    assert_eq!((rig.counter("relocated_messages"), rig.check()), (0, 30 * 1_600));
}

#[test]
fn nothing_is_packed_in_an_earlier_format_or_if_that_saves_little() {
    for is_allowed in [false, true] {
        let (mut rig, mut random) = (rig_on(&Drive::new(0), TINY), random(1));
        rig.allows_blocks = is_allowed;
        for number in 0..400 {
            let noise = Vec::from_iter((0..100).map(|_| random() as u8));
            rig.send_body("chat", if is_allowed { noise } else { chunk("word", number).into() });
            if number % 20 == 0 {
                rig.sync().unwrap();
            }
        }
        rig.checkpoint().unwrap();
        rig.checkpoint().unwrap();
        tidy(&rig.store).unwrap();
        assert_eq!(rig.counter("relocated_messages"), 0);

        let copy = Drive::new(1).open(TINY).unwrap().store;
        for chunk in export_all(&rig.store) {
            let (replaces, allows_blocks) = (SpaceId(0), is_allowed);
            let import = Import { space: SPACE, replaces, may_have_last_copy: false, allows_blocks, chunk };
            run_import(&copy, import).unwrap().unwrap();
        }
        assert_eq!((rig.shard.check(&copy, SPACE).unwrap(), counter(&copy, "blocks_written")), (400, 0));
    }
}

#[test]
fn any_part_of_a_long_channel_is_read_and_measured_as_before_it_was_packed() {
    let options = Options { segment_bytes: 64 << 10, ..TINY };
    for nameless_percent in [0, 50, 100] {
        let (mut rig, mut random) = (rig_on(&Drive::new(0), options), random(nameless_percent));
        rig.nameless_percent = nameless_percent;
        for number in 0..3_000 {
            let length = if number % 700 == 699 { 70_000 } else { random() % 150 };
            rig.send("chat", length as usize);
            rig.wait(random() % 3);
            rig.sync().unwrap();
        }
        move_on(&mut rig, options);
        let (start, draws) = (1_000_000, Vec::from_iter((0..60).map(|_| [(); 4].map(|()| random()))));
        let answers = |rig: &Rig| {
            Vec::from_iter(draws.iter().map(|[first, count, since, budget]| {
                let read = || {
                    let mut read = rig.shard.read(SPACE, "chat");
                    read.first.seq += first % 3_000;
                    let since = if since % 2 == 0 { start + since % 3_000 } else { 0 };
                    Read {
                        limit: 1 + *count as u32 % 1_500,
                        since,
                        budget: 1 + *budget as u32 % 300_000,
                        ..read
                    }
                };
                let measure = Job::Measure(JobId(0), read(), nameless_percent > 0);
                let Done::Measured(_, size) = run(&rig.store, measure).unwrap() else {
                    panic!("not measured")
                };
                (read_messages(&rig.store, read()).unwrap().unwrap(), size)
            }))
        };
        let before = answers(&rig);
        tidy(&rig.store).unwrap();
        assert!(rig.counter("packed_messages") > 2_500, "{}", rig.counter("packed_messages"));
        assert!(answers(&rig) == before);
    }
}

#[test]
fn erasure_takes_the_dead_messages_out_of_a_block_and_leaves_the_others() {
    let drive = Drive::new(0);
    let mut rig = packed(&drive);
    erase(&mut rig);
    age(&mut rig);
    assert!(drive.has(b"secret7"));
    erase(&mut rig);
    assert!(!drive.has(b"secret"));
    assert_eq!((rig.check(), rig.counter("blocks_cut")), (PACKED_MESSAGES - 30, 3));

    rig.delete("chat-1");
    erase(&mut rig);
    assert!(!drive.has(b"chat-1"));
    assert_eq!((scrub(&rig.store).len(), rig.counter("damaged_segments")), (0, 0));
    assert_eq!(rig.check(), 2 * 170);
}

#[test]
fn a_crash_at_any_change_of_cutting_loses_nothing_and_leaves_nothing() {
    for cut in 0.. {
        let drive = Drive::new(cut);
        let mut rig = packed(&drive);
        age(&mut rig);
        drive.fail_after(Some(cut));
        let has_ended = try_to_erase(&mut rig).is_ok();
        drive.crash(random(cut));
        let mut rig = rig.resume(drive.open(TINY).unwrap());
        assert_eq!(rig.check(), PACKED_MESSAGES - 30);
        erase(&mut rig);
        assert!(!drive.has(b"secret"), "after {cut} changes");
        assert_eq!(rig.check(), PACKED_MESSAGES - 30);
        if has_ended {
            break;
        }
    }
}

#[test]
fn reclaiming_leaves_the_dead_messages_of_a_block_behind() {
    let drive = Drive::new(0);
    let mut rig = packed(&drive);
    age(&mut rig);
    (1..3).for_each(|at| rig.delete(&format!("chat-{at}")));
    rig.checkpoint().unwrap();
    // Each step that has nothing else to do counts towards a spot check.
    (0..100).for_each(|_| _ = tidy(&rig.store).unwrap());
    assert_eq!((rig.check(), rig.counter("blocks_cut")), (170, 1));
    assert!(drive.files().iter().all(|(name, _)| name != FIRST_KEPT));
}

#[test]
fn a_block_stays_for_its_newest_messages_and_for_its_unread_ones() {
    for are_read in [false, true] {
        let mut rig = rig_on(&Drive::new(0), TINY);
        stream(&mut rig, 1, 5, "early");
        rig.checkpoint().unwrap();
        rig.wait(if are_read { 20 * HOUR } else { 0 });
        (0..5).for_each(|number| _ = rig.send_body("chat-0", chunk("late", number)));
        if are_read {
            rig.commit("chat-0");
        }
        rig.checkpoint().unwrap();
        move_on(&mut rig, TINY);
        tidy(&rig.store).unwrap();
        assert_eq!(["blocks_written", "packed_messages"].map(|name| rig.counter(name)), [1, 10]);
        rig.wait(if are_read { 20 * HOUR } else { 2 * HISTORY });
        erase(&mut rig);
        assert_eq!(rig.check(), 5);
    }
}

#[test]
fn erasure_waits_for_room_to_cut_a_block() {
    let drive = Drive::new(0);
    let mut rig = packed(&drive);
    erase(&mut rig);
    age(&mut rig);
    order_erasure(&mut rig);
    let mut news = Vec::new();
    for _ in 0..3 {
        drive.set_capacity(u64::MAX);
        if let Some(Done::Erasure(report)) = news.last() {
            rig.buffer.leave_segment(report.log_end);
        }
        rig.note_replay_start();
        rig.checkpoint().unwrap();
        drive.set_capacity(drive.used_bytes());
        while rig.store.erase(&mut news).unwrap() {}
    }
    assert!(matches!(news.last(), Some(Done::Erasure(it)) if it.obstacle == Obstacle::Room), "{news:?}");
    assert_eq!(rig.check(), PACKED_MESSAGES - 30);
    drive.set_capacity(u64::MAX);
    assert_eq!(pursue_erasure(&mut rig).unwrap().erased_before, rig.erasure.cutoff);
    assert!(!drive.has(b"secret"));
}

/// A replica of the same messages, whose blocks a transfer has cut elsewhere.
pub fn copy_of(rig: &Rig) -> std::sync::Arc<Store> {
    let copy = Drive::new(1).open(TINY).unwrap().store;
    import_all(&copy, SPACE, &export_all(&rig.store)).unwrap();
    assert!(counter(&copy, "blocks_written") > 0);
    assert_ne!(counter(&copy, "blocks_written"), rig.counter("blocks_written"));
    copy
}

#[test]
fn a_damaged_block_is_repaired_from_blocks_that_are_cut_differently() {
    for is_found_by_scrub in [false, true] {
        let drive = Drive::new(0);
        let mut rig = packed(&drive);
        let sound = copy_of(&rig);
        drive.flip_bit(FIRST_KEPT, 8 * 60);
        if is_found_by_scrub {
            assert!(matches!(scrub(&rig.store)[..], [Done::DamagedMessages(SPACE)]));
        } else {
            assert_eq!(
                read_messages(&rig.store, rig.shard.read(SPACE, "chat-0")).unwrap(),
                Err(Missing::Lost)
            );
        }
        assert!(repair_from(&rig.store, SPACE, &sound).unwrap() >= 20);
        assert_eq!(rig.check(), PACKED_MESSAGES);
        tidy(&rig.store).unwrap();
        assert!(drive.files().iter().all(|(name, _)| name != FIRST_KEPT));
        rig = rig.resume(drive.open(TINY).unwrap());
        assert_eq!((rig.check(), scrub(&rig.store).len()), (PACKED_MESSAGES, 0));
    }
}

#[test]
fn erasure_waits_for_the_repair_of_a_block_that_it_must_cut() {
    let drive = Drive::new(0);
    let mut rig = packed(&drive);
    let sound = copy_of(&packed(&Drive::new(2)));
    age(&mut rig);
    drive.flip_bit(FIRST_KEPT, 8 * 5);
    assert_eq!(try_to_erase(&mut rig).unwrap().obstacle, Obstacle::Damage);
    assert!(repair_from(&rig.store, SPACE, &sound).unwrap() >= 10);
    assert_eq!(pursue_erasure(&mut rig).unwrap().erased_before, rig.erasure.cutoff);
    assert!(!drive.has(b"secret"));
    assert_eq!(rig.check(), PACKED_MESSAGES - 30);
}

#[test]
fn a_copy_of_packed_answers_needs_little_more_room_than_they_do() {
    let options = Options { segment_bytes: 256 << 10, chunk_bytes: 64 << 10, ..TINY };
    let drives = [0, 1].map(Drive::new);
    let mut rig = rig_on(&drives[0], options);
    stream(&mut rig, 20, 400, "word");
    move_on(&mut rig, options);
    tidy(&rig.store).unwrap();
    let (unpacked, copy) = (rig.counter("blocks_unpacked"), drives[1].open(options).unwrap().store);
    import_all(&copy, SPACE, &export_all(&rig.store)).unwrap();
    assert!(rig.counter("blocks_unpacked") - unpacked <= rig.counter("blocks_written"));
    assert_eq!(rig.counter("exports_scanned"), 20 * 400);
    assert_eq!(rig.shard.check(&copy, SPACE).unwrap(), 20 * 400);
    assert!(kept_bytes(&drives[1]) < kept_bytes(&drives[0]) * 5 / 4);
}

/// One round of bursts of chunks, commits, deletions and pauses, and then of some background work.
fn live(rig: &mut Rig, random: &mut impl FnMut() -> u64) -> Result<(), Error> {
    for _ in 0..random() % 12 {
        let name = format!("chat-{}", random() % 6);
        for _ in 0..random() % 25 {
            let last = rig.shard.settled(&name);
            let life = if last.exists() { last.life } else { rig.shard.summary.lives + 1 };
            let noise = Vec::from_iter((0..random() % 20 / 19 * 300).map(|_| random() as u8));
            let text =
                chunk(&format!("<{life}/{}>", if last.exists() { last.last + 1 } else { 1 }), random());
            rig.send_body(&name, [text.as_bytes(), &noise].concat());
        }
        match random() % 12 {
            0 => rig.delete(&name),
            1..=8 => rig.commit(&name),
            _ => {}
        }
        rig.sync()?;
        rig.wait(random() % 4 / 3 * (random() % (5 * HOUR)));
    }
    rig.allows_sorting = true;
    rig.checkpoint()?;
    match random() % 4 {
        0 => try_to_erase(rig).map(drop),
        _ => tidy(&rig.store).map(drop),
    }
}

/// The seeds cross packing, joining and cutting with deaths, erasure, power losses, damage and transfers.
#[test]
fn blocks_keep_what_lives_and_lose_what_dies_whatever_happens() {
    const COUNTED: [&str; 4] = ["blocks_written", "blocks_unpacked", "blocks_cut", "repaired_messages"];
    let mut totals = [0; 4];
    for seed in 0..30 {
        let (drive, mut random) = (Drive::new(seed), random(seed));
        let mut rig = rig_on(&drive, TINY);
        for _ in 0..30 {
            drive.fail_after(random().is_multiple_of(6).then(|| random() % 60));
            let has_failed = live(&mut rig, &mut random).is_err();
            drive.fail_after(None);
            if has_failed {
                totals.iter_mut().zip(COUNTED).for_each(|(total, name)| *total += rig.counter(name));
                drive.crash(&mut random);
                rig = rig.resume(drive.open(TINY).unwrap());
            }
            let held = rig.check();
            let kept = Vec::from_iter(drive.files().into_iter().filter(|(name, _)| name.ends_with(".kept")));
            if random().is_multiple_of(5) && !kept.is_empty() {
                let copy = Drive::new(1).open(TINY).unwrap().store;
                import_all(&copy, SPACE, &export_all(&rig.store)).unwrap();
                assert_eq!(rig.shard.check(&copy, SPACE).unwrap(), held);
                let ((file, _), bit) = (&kept[random() as usize % kept.len()], random());
                drive.flip_bit(file, bit);
                // The first round may have begun before the damage.
                (0..2).for_each(|_| _ = scrub(&rig.store));
                repair_from(&rig.store, SPACE, &copy).unwrap();
                assert_eq!(rig.check(), held, "seed {seed}");
                // That makes the store forget the export, for which erasure would wait.
                totals.iter_mut().zip(COUNTED).for_each(|(total, name)| *total += rig.counter(name));
                rig = rig.resume(drive.open(TINY).unwrap());
            }
        }
        erase(&mut rig);
        let held = |at| rig.shard.records.keys().any(|name| rig.shard.settled(name).keeps_locally(at));
        let files = drive.files().into_iter().map(|(name, _)| drive.contents(&name).unwrap());
        let all = Vec::from_iter(files.flat_map(runnel_store::memory::with_frames_expanded));
        let all = String::from_utf8_lossy(&all);
        for &at in rig.shard.bodies.keys() {
            assert_eq!(all.contains(&format!(" <{}/{}>", at.life, at.seq)), held(at), "seed {seed}, {at}");
        }
    }
    assert!(totals.iter().all(|&total| total >= 30), "{COUNTED:?}: {totals:?}");
}
