//! A damaged message gets a tombstone, and any intact copy takes its place.

use runnel_model::ids::SpaceId;
use runnel_model::message::{Location, NameHash, Stored};
use runnel_model::storage::{
    Copies, Done, FindCopies, Job, JobId, Missing, Positioned, REPAIR_BATCH, Remainder, Repair, Repaired,
};
use runnel_proto::Position;
use runnel_store::memory::Drive;
use runnel_store::{Error, Store};

use crate::jobs::flip;
use crate::rig::{HISTORY, Rig, SPACE, TINY, TOPIC, random, read_messages, run, tidy};

fn step(store: &Store, space: SpaceId, copies: Vec<Positioned>, after: Position) -> Result<Repaired, Error> {
    let Done::Repaired(_, result) = run(store, Job::Repair(JobId(0), Repair { space, copies, after }))?
    else {
        panic!("not repaired")
    };
    Ok(result)
}

fn tombstones(store: &Store) -> Vec<Positioned> {
    step(store, SPACE, Vec::new(), Position::START).unwrap().tombstones
}

fn find_copies(store: &Store, tombstones: Vec<Positioned>) -> Copies {
    let job = FindCopies { space: SPACE, tombstones, has_unsaved_entries: true };
    let mut done = Vec::new();
    store.run(Job::FindCopies(JobId(0), job), &mut done).unwrap();
    let Some(Done::Copies(_, copies)) = done.pop() else { panic!("no copies") };
    copies
}

/// Makes passes as a broker does, for as long as they repair anything. Says how many messages that was.
pub fn repair_from(store: &Store, space: SpaceId, source: &Store) -> Result<u64, Error> {
    let mut repaired = 0;
    loop {
        let (before, mut result) = (repaired, step(store, space, Vec::new(), Position::START)?);
        while let Some(last) = result.last {
            result = step(store, space, find_copies(source, result.tombstones).messages, last)?;
            repaired += result.repaired;
        }
        if repaired == before {
            return Ok(repaired);
        }
    }
}

pub fn scrub(store: &Store) -> Vec<Done> {
    let mut done = Vec::new();
    while store.scrub(&mut done).unwrap() {}
    done
}

fn has_first_segment(drive: &Drive) -> bool {
    drive.files().iter().any(|(name, _)| name == "0000000001.log")
}

/// Two replicas with so many unread messages in "chat", before their replayed logs. Gives the first one's drive, and
/// where the messages lie on it.
fn replicas(count: usize) -> (Drive, Rig, Rig, Vec<Location>) {
    let (drive, mut places) = (Drive::new(0), Vec::new());
    let [damaged, sound] = [&drive, &Drive::new(1)].map(|drive| {
        let mut rig = Rig::on(drive);
        places = Vec::from_iter((0..count).map(|_| (rig.send("chat", 20), rig.last_entry.1).1));
        rig.chatter(40).unwrap();
        rig
    });
    (drive, damaged, sound, places)
}

#[test]
fn the_scrub_finds_the_channels_of_damaged_messages_and_their_segment_goes_once_they_are_repaired() {
    // The last three are found only by their record.
    const COUNT: usize = REPAIR_BATCH + 11;
    let (drive, damaged, sound, places) = replicas(COUNT);
    places.iter().for_each(|&place| flip(&drive, place));
    assert!(matches!(scrub(&damaged.store)[..], [Done::DamagedMessages(SPACE), ..]));
    assert!(tidy(&damaged.store).is_ok() && has_first_segment(&drive));

    assert_eq!(repair_from(&damaged.store, SPACE, &sound.store).unwrap(), COUNT as u64);
    assert!(damaged.check() >= COUNT && scrub(&damaged.store).is_empty());
    assert!(tidy(&damaged.store).unwrap().is_empty() && !has_first_segment(&drive));
    assert!(damaged.check() >= COUNT && tombstones(&damaged.store).is_empty());
}

#[test]
fn a_read_finds_all_of_a_run_of_damaged_messages_and_goes_on_after_their_repair() {
    let (drive, damaged, sound, places) = replicas(20);
    places[5..15].iter().for_each(|&place| flip(&drive, place));
    let mut done = Vec::new();
    damaged.store.run(Job::Read(JobId(0), damaged.shard.read(SPACE, "chat")), &mut done).unwrap();
    let Some(Done::Unrepaired(_, Job::Read(_, rest))) = done.pop() else { panic!("{done:?}") };
    assert_eq!(repair_from(&damaged.store, SPACE, &sound.store).unwrap(), 10);
    let whole = read_messages(&sound.store, sound.shard.read(SPACE, "chat")).unwrap();
    assert_eq!(read_messages(&damaged.store, rest).unwrap(), whole);
}

#[test]
fn a_backup_s_page_stops_at_damage_and_finds_what_is_damaged_beyond_it() {
    use prost::Message;
    use runnel_model::backup::{BackupRead, MessageRange, MessageRanges, Page, Query, Stop, Wanted};

    let (drive, mut damaged, sound, places) = replicas(20);
    damaged.backup = Some(7);
    damaged.checkpoint().unwrap();
    [3, 4, 7, 12, 19].into_iter().for_each(|at| flip(&drive, places[at]));
    let life = damaged.shard.read(SPACE, "chat").first.life;
    let range = |first, last| MessageRange { topic: TOPIC.0, name: "chat".into(), life, first, last };
    let wanted = Wanted::Messages(MessageRanges { ranges: vec![range(1, 10), range(11, 20)] });
    let query = Query { wanted: Some(wanted) }.encode_to_vec().into();
    let mut done = Vec::new();
    damaged
        .store
        .run(Job::Backup(JobId(0), BackupRead { backup: 7, space: SPACE, query }), &mut done)
        .unwrap();
    let Some(Done::BackupPage(_, Some(page))) = done.pop() else { panic!("{done:?}") };
    let page = Page::decode(page).unwrap();
    assert_eq!(
        (Vec::from_iter(page.messages.iter().map(|it| it.count)), page.stop()),
        (vec![3], Stop::Damaged)
    );
    assert_eq!(repair_from(&damaged.store, SPACE, &sound.store).unwrap(), 5);
}

#[test]
fn a_crash_at_any_point_of_a_repair_leaves_the_tombstone_or_the_message() {
    for changes in 0.. {
        let (drive, damaged, sound, places) = replicas(3);
        flip(&drive, places[1]);
        scrub(&damaged.store);
        assert_eq!(tombstones(&damaged.store).len(), 1);
        drive.fail_after(Some(changes));
        let result = repair_from(&damaged.store, SPACE, &sound.store).and_then(|_| tidy(&damaged.store));
        drive.fail_after(None);
        drive.crash(random(changes));

        let opened = drive.open(TINY).unwrap();
        let missing = opened.recovered.spaces[0].missing_messages;
        let damaged = damaged.resume(opened);
        assert_eq!(repair_from(&damaged.store, SPACE, &sound.store).unwrap(), missing);
        assert!(damaged.check() >= 3);
        if result.is_ok() {
            return assert!(changes > 2 && missing == 0);
        }
    }
}

#[test]
fn a_tombstone_that_format_5_stored_among_the_messages_is_replaced() {
    let drive = Drive::new(0);
    let [mut old, mut sound] = [&drive, &Drive::new(1)].map(Rig::on);
    old.send_tombstone("chat", 20);
    sound.send("chat", 20);
    [&mut old, &mut sound].into_iter().for_each(|rig| rig.chatter(40).unwrap());
    assert!(matches!(scrub(&old.store)[..], [Done::DamagedMessages(SPACE)]));
    assert_eq!(tombstones(&old.store).len(), 1);

    // Its segment need not wait for the repair.
    old.wait(2 * HISTORY);
    old.checkpoint().unwrap();
    assert!(tidy(&old.store).unwrap().is_empty() && !has_first_segment(&drive));
    assert_eq!(read_messages(&old.store, old.shard.read(SPACE, "chat")).unwrap(), Err(Missing::Lost));
    assert_eq!(repair_from(&old.store, SPACE, &sound.store).unwrap(), 1);
    assert_eq!(old.check(), 1);
}

#[test]
fn a_message_in_a_bad_sector_keeps_its_segment_and_is_its_own_copy_if_the_sector_mends() {
    let (drive, mut rig, _, places) = replicas(1);
    drive.spoil_sector("0000000001.log", u64::from(places[0].address.0 as u32));
    rig.wait(2 * HISTORY);
    rig.checkpoint().unwrap();
    assert!(matches!(tidy(&rig.store).unwrap()[..], [Done::DamagedMessages(SPACE)]));
    assert_eq!(find_copies(&rig.store, tombstones(&rig.store)).remainder, Remainder::Unreadable);
    rig.wait(1_000 * HISTORY);
    rig.checkpoint().unwrap();
    assert!(tidy(&rig.store).unwrap().is_empty() && has_first_segment(&drive));

    drive.mend_sectors();
    assert_eq!(repair_from(&rig.store, SPACE, &rig.store).unwrap(), 1);
    assert_eq!(rig.check(), 1);
}

#[test]
fn a_copy_is_not_stored_in_the_bad_sector_at_the_end_of_the_open_kept_segment() {
    let (drive, mut rig, sound, _) = replicas(1);
    rig.wait(2 * HISTORY);
    rig.checkpoint().unwrap();
    tidy(&rig.store).unwrap();
    drive.spoil_sector("0000000000.kept", 0);
    scrub(&rig.store);
    assert_eq!(repair_from(&rig.store, SPACE, &sound.store).unwrap(), 1);
    assert_eq!(rig.check(), 1);
}

#[test]
fn damage_to_a_message_that_is_no_longer_held_leaves_no_tombstone_and_keeps_no_segment() {
    for is_found_first in [false, true] {
        let (drive, mut rig, _, places) = replicas(1);
        flip(&drive, places[0]);
        if is_found_first {
            scrub(&rig.store);
            assert_eq!(tombstones(&rig.store).len(), 1);
        }
        rig.delete("chat");
        rig.wait(2 * HISTORY);
        rig.checkpoint().unwrap();
        assert!(scrub(&rig.store).is_empty() && tidy(&rig.store).unwrap().is_empty());
        let result = step(&rig.store, SPACE, Vec::new(), Position::START).unwrap();
        assert_eq!((result.removed, result.tombstones.len()), (is_found_first.into(), 0));
        assert!(!has_first_segment(&drive));
    }
}

#[test]
fn a_copy_that_is_damaged_or_of_another_channel_or_a_tombstone_is_not_stored() {
    let (drive, damaged, sound, places) = replicas(1);
    flip(&drive, places[0]);
    scrub(&damaged.store);
    let tombstone = tombstones(&damaged.store).remove(0);
    let Positioned { position, bytes } =
        find_copies(&sound.store, vec![tombstone.clone()]).messages.remove(0);
    let (mut flipped, mut foreign) = (bytes.to_vec(), Vec::new());
    *flipped.last_mut().unwrap() ^= 1;
    Stored::encode(&mut foreign, TOPIC, b"chat-0", 0, &Default::default());
    let mut nameless = Vec::new();
    Stored::encode_nameless(&mut nameless, TOPIC, NameHash::of(b"chat-0"), 0, &Default::default());
    let in_place_of_a_tombstone = Positioned { position, bytes: nameless.clone().into() };
    assert!(find_copies(&sound.store, vec![in_place_of_a_tombstone]).messages.is_empty());
    let wrong = [flipped.into(), foreign.into(), nameless.into(), tombstone.bytes]
        .map(|bytes| Positioned { position, bytes });
    let result = step(&damaged.store, SPACE, wrong.into(), Position::START).unwrap();
    assert_eq!((result.removed, result.tombstones.len()), (0, 1));
}

#[test]
fn a_message_that_no_checkpoint_has_yet_is_neither_given_up_nor_said_to_be_absent() {
    let (drive, mut damaged, mut sound, _) = replicas(1);
    [&mut damaged, &mut sound].into_iter().for_each(|rig| _ = rig.send("chat", 20));
    damaged.sync().unwrap();
    flip(&drive, damaged.last_entry.1);
    assert_eq!(read_messages(&damaged.store, damaged.shard.read(SPACE, "chat")).unwrap(), Err(Missing::Lost));
    assert!(step(&damaged.store, SPACE, Vec::new(), Position::START).unwrap().awaits_checkpoint);

    damaged.checkpoint().unwrap();
    let copies = find_copies(&sound.store, tombstones(&damaged.store));
    assert_eq!((copies.remainder, copies.awaits_checkpoint), (Remainder::AskAgain, true));
    sound.checkpoint().unwrap();
    assert_eq!(repair_from(&damaged.store, SPACE, &sound.store).unwrap(), 1);
}
