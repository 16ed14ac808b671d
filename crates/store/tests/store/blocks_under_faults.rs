//! Blocks where two faults, or a fault and a step of other background work, meet.

use std::collections::BTreeSet;

use runnel_model::channel::Extent;
use runnel_model::storage::{Done, Job, JobId, Log, Read};
use runnel_proto::Position;
use runnel_proto::wire::erasure_status::Obstacle;
use runnel_store::memory::{Drive, with_frames_expanded};
use runnel_store::{Error, Options};

use crate::blocks::{FIRST_KEPT, HOUR, age, chunk, move_on, packed, rig_on, stream};
use crate::erasure::{erase, order_erasure, pursue_erasure, try_to_erase};
use crate::repair::{repair_from, scrub};
use crate::rig::{Rig, SPACE, TINY, random, read_messages, tidy};
use crate::transfer::{export_all, import_all};

fn write(rig: &mut Rig, name: &str, chunks: u64, text: &str) {
    for number in 0..chunks {
        rig.send_body(name, chunk(text, number));
        rig.sync().unwrap();
    }
    rig.commit(name);
}

fn has_text(drive: &Drive, file: &str, text: &str) -> bool {
    drive.contents(file).is_ok_and(|all| String::from_utf8_lossy(&with_frames_expanded(all)).contains(text))
}

/// The first block of the first kept segment is of "chat-0", and has both old messages and new ones.
fn damage_first_block(drive: &Drive) {
    drive.flip_bit(FIRST_KEPT, 8 * 5);
}

#[test]
fn a_segment_for_which_erasure_has_waited_loses_what_a_crash_left_at_its_end() {
    let mut torn_ends = 0;
    for cut in 0.. {
        let drive = Drive::new(cut);
        let mut rig = rig_on(&drive, TINY);
        stream(&mut rig, 1, 10, "old");
        rig.wait(20 * HOUR);
        stream(&mut rig, 3, 60, "new");
        move_on(&mut rig, TINY);
        tidy(&rig.store).unwrap();
        write(&mut rig, "doomed", 200, "private");
        move_on(&mut rig, TINY);
        drive.fail_after(Some(cut));
        let has_ended = tidy(&rig.store).is_ok();
        drive.crash(random(cut));
        rig = rig.resume(drive.open(TINY).unwrap());
        torn_ends += usize::from(has_text(&drive, FIRST_KEPT, "private"));

        // These go into a later kept segment.
        rig.allows_sorting = true;
        write(&mut rig, "later", 200, "public");
        move_on(&mut rig, TINY);
        tidy(&rig.store).unwrap();
        rig.delete("doomed");
        rig.wait(6 * HOUR);
        damage_first_block(&drive);
        assert_eq!(try_to_erase(&mut rig).unwrap().obstacle, Obstacle::Damage);
        rig.delete("chat-0");
        assert_eq!(pursue_erasure(&mut rig).unwrap().erased_before, rig.erasure.cutoff);
        assert!(!drive.has(b"private"), "after {cut} changes");
        if has_ended {
            break;
        }
    }
    assert!(torn_ends > 0);
}

#[test]
fn a_damaged_block_does_not_keep_other_channels_from_being_erased() {
    let drive = Drive::new(0);
    let mut rig = rig_on(&drive, TINY);
    stream(&mut rig, 1, 10, "old");
    rig.wait(20 * HOUR);
    stream(&mut rig, 1, 60, "new");
    write(&mut rig, "doomed", 60, "private");
    move_on(&mut rig, TINY);
    tidy(&rig.store).unwrap();
    assert!(has_text(&drive, FIRST_KEPT, "private"));
    damage_first_block(&drive);
    rig.delete("doomed");
    rig.wait(6 * HOUR);
    assert_eq!(try_to_erase(&mut rig).unwrap().obstacle, Obstacle::Damage);
    assert!(!has_text(&drive, FIRST_KEPT, "private"));
}

fn measure(rig: &Rig, name: &str) -> Extent {
    let mut done = Vec::new();
    rig.store.run(Job::Measure(JobId(0), rig.shard.read(SPACE, name), true), &mut done).unwrap();
    let size =
        done.into_iter().find_map(|it| if let Done::Measured(_, size) = it { Some(size) } else { None });
    size.unwrap()
}

/// A leader logs what it measures, so limits and quotas would count too little on every replica, also after the repair.
#[test]
fn the_messages_of_a_damaged_block_are_not_measured_as_smaller_than_they_are() {
    let drive = Drive::new(0);
    let mut rig = packed(&drive);
    age(&mut rig);
    let sound = measure(&rig, "chat-0");
    damage_first_block(&drive);
    let damaged = measure(&rig, "chat-0");
    let is_close = damaged.bytes * sound.messages * 10 >= sound.bytes * damaged.messages * 9;
    assert!(is_close, "{damaged:?} in place of {sound:?}");
}

/// Bursts of chunks that say their positions, a few of them large or of noise, with commits, deletions and pauses.
fn talk(rig: &mut Rig, random: &mut impl FnMut() -> u64) -> Result<(), Error> {
    for _ in 0..random() % 8 {
        let name = format!("chat-{}", random() % 5);
        let most = if random().is_multiple_of(30) { 1_100 } else { 30 };
        for _ in 0..random() % most {
            let last = rig.shard.settled(&name);
            let (life, seq) =
                if last.exists() { (last.life, last.last + 1) } else { (rig.shard.summary.lives + 1, 1) };
            let mut body = chunk(&format!("<{life}/{seq}>"), random()).into_bytes();
            match random() % 400 {
                0 => body.resize(random() as usize % 70_000 + 100, b'x'),
                1..20 => body.extend((0..300).map(|_| random() as u8)),
                _ => {}
            }
            rig.send_body(&name, body);
            if random().is_multiple_of(20) {
                rig.commit(&name);
                rig.wait(random() % HOUR);
                rig.sync()?;
            }
        }
        match random() % 20 {
            0 => rig.delete(&name),
            1..12 => rig.commit(&name),
            _ => {}
        }
        rig.sync()?;
    }
    rig.wait(random() % (3 * HOUR));
    Ok(())
}

/// The positions that any file's text names.
fn positions_on(drive: &Drive) -> BTreeSet<Position> {
    let files = drive.files().into_iter().map(|(name, _)| drive.contents(&name).unwrap());
    let all = Vec::from_iter(files.flat_map(with_frames_expanded));
    let position = |text: &str| {
        let (life, seq) = text.split_once('>')?.0.split_once('/')?;
        Some(Position::new(life.parse().ok()?, seq.parse().ok()?))
    };
    String::from_utf8_lossy(&all).split("\" <").filter_map(position).collect()
}

fn dead_positions(rig: &Rig) -> BTreeSet<Position> {
    let records = Vec::from_iter(rig.shard.records.keys().map(|name| rig.shard.settled(name)));
    rig.shard.bodies.keys().copied().filter(|&at| !records.iter().any(|it| it.keeps_locally(at))).collect()
}

fn read_a_part(rig: &Rig, random: &mut impl FnMut() -> u64) {
    let Some(shard) = rig.checkpoints.last() else { return };
    let whole = shard.read(SPACE, &format!("chat-{}", random() % 5));
    let Some(count) = (whole.last + 1).checked_sub(whole.first.seq).filter(|&it| it > 0 && whole.last > 0)
    else {
        return;
    };
    let first = Position::new(whole.first.life, whole.first.seq + random() % count);
    let limit = 1 + random() % 200;
    let wanted = shard.bodies.range(first..=Position::new(first.life, whole.last)).take(limit as usize);
    let read = read_messages(&rig.store, Read { first, limit: limit as u32, ..whole }).unwrap().unwrap();
    assert!(read.iter().map(|it| (it.position.as_ref().unwrap(), &it.body)).eq(wanted));
}

/// Erasure and reclaiming take single steps in turns, so each meets the other's unfinished work, and checkpoints come between.
#[test]
fn single_steps_in_any_order_keep_what_lives_and_erase_what_has_died() {
    let (mut passes, mut cuts) = (0, 0);
    for seed in 0..40 {
        let (drive, mut random) = (Drive::new(seed), random(seed));
        let options = Options { segment_bytes: 4 << (10 + seed % 3), ..TINY };
        let mut rig = rig_on(&drive, options);
        // What had died when the pass that is under way was ordered, and the segment that it wants the log to leave.
        let (mut doomed, mut log_end) = (None::<BTreeSet<Position>>, Default::default());
        for _ in 0..400 {
            drive.fail_after(random().is_multiple_of(25).then(|| random() % 8));
            let (mut news, mut restarts) = (Vec::new(), false);
            let result = match random() % 40 {
                0..12 => {
                    rig.allows_sorting = true;
                    rig.buffer.leave_segment(log_end);
                    talk(&mut rig, &mut random).and_then(|()| {
                        rig.note_replay_start();
                        rig.checkpoint()
                    })
                }
                12..20 => rig.store.reclaim(&mut news).map(drop),
                20..22 => rig.store.compact().map(drop),
                22..38 => (0..random() % 12).try_for_each(|_| rig.store.erase(&mut news).map(drop)),
                38 if doomed.is_none() => {
                    doomed = Some(dead_positions(&rig));
                    order_erasure(&mut rig);
                    rig.note_replay_start();
                    rig.checkpoint()
                }
                _ => {
                    drive.fail_after(None);
                    let kept = Vec::from_iter(
                        drive.files().into_iter().filter(|it| it.0.ends_with(".kept") && it.1 > 0),
                    );
                    if !kept.is_empty() && rig.answered > 0 {
                        let copy = Drive::new(1).open(TINY).unwrap().store;
                        import_all(&copy, SPACE, &export_all(&rig.store)).unwrap();
                        let (file, bytes) = &kept[random() as usize % kept.len()];
                        let bit = random() % (8 * bytes);
                        let is_flipped = random().is_multiple_of(2);
                        match is_flipped {
                            true => drive.flip_bit(file, bit),
                            false => drive.spoil_sector(file, bit / 8),
                        }
                        for _ in 0..random() % 12 {
                            (0..random() % 8).for_each(|_| _ = rig.store.erase(&mut news).unwrap());
                            rig.store.reclaim(&mut news).unwrap();
                        }
                        (0..2).for_each(|_| _ = scrub(&rig.store));
                        repair_from(&rig.store, SPACE, &copy).unwrap();
                        // Damaged text could name a position that it never did.
                        drive.mend_sectors();
                        if is_flipped && drive.contents(file).is_ok() {
                            drive.flip_bit(file, bit);
                        }
                        // That makes the store forget the export, for which erasure would wait.
                        restarts = true;
                    }
                    Ok(())
                }
            };
            drive.fail_after(None);
            if result.is_err() || restarts {
                cuts += rig.counter("blocks_cut");
                drive.crash(&mut random);
                let order = rig.erasure;
                rig = rig.resume(drive.open(options).unwrap());
                log_end = Default::default();
                match rig.shard.summary.time >= order.cutoff {
                    true => rig.erasure = order,
                    false => doomed = None,
                }
                rig.check();
                continue;
            }
            for done in news {
                let Done::Erasure(report) = done else { continue };
                log_end = report.log_end;
                if let Some(doomed) = doomed.take_if(|_| report.erased_before >= rig.erasure.cutoff) {
                    assert_eq!(positions_on(&drive).intersection(&doomed).next(), None, "seed {seed}");
                    passes += 1;
                    rig.check();
                }
            }
            read_a_part(&rig, &mut random);
        }
        (0..2).for_each(|_| _ = try_to_erase(&mut rig));
        erase(&mut rig);
        rig.check();
        assert_eq!(positions_on(&drive).intersection(&dead_positions(&rig)).next(), None, "seed {seed}");
    }
    assert!(passes >= 20 && cuts >= 20, "{passes} passes, {cuts} cuts");
}
