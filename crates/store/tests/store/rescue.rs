//! What is left of a store that has a bad sector, or whose index or older segments are damaged.

use std::fs;

use runnel_model::message::Location;
use runnel_model::storage::{Done, Job, JobId, Logged, Recovered};
use runnel_store::memory::Drive;
use runnel_store::{Error, Folder, Identity};

use crate::rig::{HISTORY, IDLE, Rig, SPACE, TINY, random, tidy};

/// Fills some segments, ends a checkpoint as a broker does, and syncs three more entries. Gives the first of those.
fn fill(rig: &mut Rig) -> Location {
    rig.chatter(60).unwrap();
    rig.note_replay_start();
    rig.checkpoint().unwrap();
    let mut recent = Vec::new();
    for _ in 0..3 {
        rig.send("recent", 100);
        rig.sync().unwrap();
        recent.push(rig.last_entry.1);
    }
    recent[0]
}

fn file_and_offset(Location { address, .. }: Location) -> (String, u64) {
    (format!("{:010}.log", address.0 >> 32), address.0 & u64::from(u32::MAX))
}

fn assert_only_the_recent_log(recovered: Recovered) {
    let index =
        |logged: &Logged| if let Logged::Entry(header, ..) = logged { Some(header.index) } else { None };
    assert_eq!(recovered.log.iter().filter_map(index).collect::<Vec<_>>(), [61, 62, 63]);
    assert!(recovered.spaces.is_empty());
}

#[test]
fn the_recent_log_outlasts_a_damaged_index_or_a_lost_segment_and_a_crash_at_any_change() {
    let harms: [fn(&Drive); 2] = [Drive::damage_index, |drive| drive.lose("0000000001.log")];
    for harm in harms {
        for cut in 0.. {
            let mut drive = Drive::new(cut);
            fill(&mut Rig::on(&drive));
            harm(&drive);
            drive.fail_after(Some(cut));
            let is_finished = drive.set_checkpoints_aside(cut).is_ok();
            drive.crash(random(cut));
            if !is_finished && matches!(drive.open(TINY), Err(Error::Damaged(_))) {
                drive.set_checkpoints_aside(cut).unwrap();
            }
            assert_only_the_recent_log(drive.open(TINY).unwrap().recovered);
            if is_finished {
                break;
            }
        }
    }
}

#[test]
fn a_recent_log_that_is_damaged_or_cut_short_is_not_kept() {
    let harms: [fn(&Drive, &str, u64); 3] = [
        |drive, file, offset| drive.flip_bit(file, 8 * offset),
        |drive, file, offset| drive.spoil_sector(file, offset),
        |drive, file, offset| drive.truncate(file, offset),
    ];
    for harm in harms {
        let mut drive = Drive::new(0);
        let mut rig = Rig::on(&drive);
        let (file, offset) = file_and_offset(fill(&mut rig));
        rig.checkpoint().unwrap();
        harm(&drive, &file, offset);
        let files = drive.files();
        assert!(matches!(drive.set_checkpoints_aside(0), Err(Error::Damaged(_))));
        assert_eq!(drive.files(), files);
    }
}

#[test]
fn a_recent_log_that_is_older_than_the_index_is_not_kept() {
    let directory = tempfile::tempdir().unwrap();
    let folder = Folder::lock(directory.path()).unwrap();
    folder.save_identity(&Identity::default()).unwrap();
    let mut rig = Rig::new(folder.open(TINY).unwrap(), IDLE, HISTORY);
    rig.chatter(1).unwrap();
    rig.note_replay_start();
    rig.checkpoint().unwrap();
    let segment = directory.path().join("log/0000000001.log");
    let earlier = fs::read(&segment).unwrap();
    rig.chatter(1).unwrap();
    drop(rig);
    fs::write(segment, earlier).unwrap();
    assert!(matches!(folder.set_checkpoints_aside(TINY), Err(Error::Damaged(_))));
}

#[test]
fn a_bad_sector_in_the_last_batch_is_damage_and_one_before_the_replay_or_beyond_the_end_is_not() {
    for (distance, is_damage) in [(-1_024, false), (0, true), (2_048, false)] {
        let drive = Drive::new(0);
        let mut rig = Rig::on(&drive);
        rig.chatter(2).unwrap();
        rig.send("last", 100);
        rig.sync().unwrap();
        let (file, offset) = file_and_offset(rig.last_entry.1);
        drive.spoil_sector(&file, offset.strict_add_signed(distance));
        match drive.open(TINY) {
            Ok(opened) => assert_eq!((opened.recovered.log.len(), is_damage), (1, false)),
            Err(error) => assert!(is_damage && matches!(error, Error::Damaged(_)), "{error}"),
        }
    }
}

#[test]
fn a_bad_sector_damages_only_its_messages_and_its_file_is_not_used_again() {
    let drive = Drive::new(0);
    let mut rig = Rig::on(&drive);
    rig.send("chat", 100);
    let (file, offset) = file_and_offset(rig.last_entry.1);
    rig.chatter(60).unwrap();
    drive.spoil_sector(&file, offset);

    let mut done = Vec::new();
    rig.store.run(Job::Read(JobId(0), rig.shard.read(SPACE, "chat")), &mut done).unwrap();
    assert!(matches!(done[..], [Done::DamagedMessages(SPACE), Done::Unrepaired(..)]), "{done:?}");

    rig.checkpoint_with(Vec::new()).unwrap();
    tidy(&rig.store).unwrap();
    assert!(rig.counter("segments_recycled") > 0 && !drive.has_bad_sector());
}

#[test]
fn a_real_folder_keeps_its_identity_and_recent_log_and_sets_the_rest_aside() {
    for lost in ["index", "index/current", "log/0000000001.log"] {
        let directory = tempfile::tempdir().unwrap();
        let folder = Folder::lock(directory.path()).unwrap();
        folder.save_identity(&Identity { disk: 7, ..Identity::default() }).unwrap();
        fill(&mut Rig::new(folder.open(TINY).unwrap(), IDLE, HISTORY));
        fs::rename(directory.path().join(lost), directory.path().join(".lost")).unwrap();
        assert!(matches!(folder.open(TINY), Err(Error::Damaged(_))));

        folder.set_checkpoints_aside(TINY).unwrap();
        assert_eq!(folder.identity().unwrap().unwrap().disk, 7);
        assert_only_the_recent_log(folder.open(TINY).unwrap().recovered);
        assert!(directory.path().join("set-aside/1/log/0000000002.log").exists());
    }
}
