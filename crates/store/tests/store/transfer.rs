//! A transfer gives the receiver one whole checkpoint, or nothing.

use bytes::Bytes;
use proptest::prelude::*;
use prost::Message;
use runnel_model::channel::Key;
use runnel_model::codec::Malformed;
use runnel_model::ids::SpaceId;
use runnel_model::message::Stored;
use runnel_model::storage::{
    Changes, Checkpoint, Done, Export, FindCopies, Import, Job, JobId, Missing, Positioned, Read, RoomWanted,
    Saved,
};
use runnel_model::summary::Summary;
use runnel_proto::NodeId;
use runnel_proto::wire::Group;
use runnel_store::memory::Drive;
use runnel_store::{Error, Options, Store};

use crate::erasure::{order_erasure, pursue_erasure};
use crate::jobs::flip;
use crate::repair::repair_from;
use crate::rig::{HISTORY, IDLE, Rig, SPACE, Shard, TINY, TOPIC, counter, random, read_messages, run, tidy};

/// Above those that the rig's checkpoints give up.
const COPY: SpaceId = SpaceId(20);

fn export(store: &Store, transfer: u64, chunk: u64) -> Option<Bytes> {
    export_to(NodeId(2), store, transfer, chunk)
}

fn export_to(to: NodeId, store: &Store, transfer: u64, chunk: u64) -> Option<Bytes> {
    let mut done = Vec::new();
    store
        .run(Job::Export(JobId(0), Export { space: SPACE, to, transfer, chunk, is_urgent: false }), &mut done)
        .unwrap();
    done.retain(|done| !matches!(done, Done::DamagedMessages(_)));
    let Ok([Done::Exported(_, chunk)]) = <[Done; 1]>::try_from(done) else { panic!("not exported") };
    chunk
}

pub fn export_all(store: &Store) -> Vec<Bytes> {
    (0..).map_while(|chunk| export(store, 1, chunk)).collect()
}

fn import(store: &Store, space: SpaceId, chunk: &Bytes) -> Result<Result<Option<Saved>, Malformed>, Error> {
    let import = Import {
        space,
        replaces: SPACE,
        may_have_last_copy: true,
        allows_blocks: true,
        chunk: chunk.clone(),
    };
    run_import(store, import)
}

/// As in format 8, for the tests that count on where and how large the copy's messages are.
fn import_unpacked(
    store: &Store,
    space: SpaceId,
    chunk: &Bytes,
) -> Result<Result<Option<Saved>, Malformed>, Error> {
    let import = Import {
        space,
        replaces: SPACE,
        may_have_last_copy: true,
        allows_blocks: false,
        chunk: chunk.clone(),
    };
    run_import(store, import)
}

pub fn run_import(store: &Store, import: Import) -> Result<Result<Option<Saved>, Malformed>, Error> {
    let mut done = Vec::new();
    store.run(Job::Import(JobId(0), import), &mut done)?;
    done.retain(|done| !matches!(done, Done::DamagedMessages(_)));
    let Ok([Done::Imported(_, result)]) = <[Done; 1]>::try_from(done) else { panic!("not imported") };
    Ok(result)
}

/// With background work between the chunks.
pub fn import_all(store: &Store, space: SpaceId, chunks: &[Bytes]) -> Result<Saved, Error> {
    let mut saved = None;
    for chunk in chunks {
        assert!(saved.is_none());
        saved = import(store, space, chunk)?.expect("a sound chunk is taken");
        tidy(store)?;
    }
    Ok(saved.expect("the last chunk ends the transfer"))
}

/// One whose disk is short of room, so that it keeps no file for an export.
fn short_of_room() -> Rig {
    const THRESHOLD: u64 = 4 << 20;
    let drive = Drive::new(0);
    drive.set_capacity(2 * THRESHOLD);
    Rig::new(drive.open(Options { min_free_bytes: THRESHOLD, ..TINY }).unwrap(), IDLE, HISTORY)
}

fn source(seed: u64) -> Rig {
    filled(Rig::on(&Drive::new(seed)), seed)
}

fn filled(mut rig: Rig, seed: u64) -> Rig {
    for _ in 0..50 {
        rig.send("long", 200);
    }
    rig.live(&mut random(seed), 12).unwrap();
    rig
}

#[test]
fn a_copy_holds_the_same_and_can_be_copied_again() {
    for seed in 0..20 {
        let rig = source(seed);
        let mut store = rig.store.clone();
        for _ in 0..2 {
            let chunks = export_all(&store);
            assert!(chunks.iter().all(|chunk| chunk.len() < TINY.chunk_bytes + 700));
            store = Drive::new(seed).open(TINY).unwrap().store;
            let saved = import_all(&store, SPACE, &chunks).unwrap();
            assert_eq!((&saved.summary, saved.sessions.len()), (&rig.shard.summary, 1));
            assert_eq!(rig.shard.check(&store, SPACE).unwrap(), rig.check());
        }
    }
}

#[test]
fn interleaved_conversations_are_copied_without_a_key_for_each_message() {
    let mut rig = Rig::on(&Drive::new(0));
    (0..50 * 21).for_each(|at| _ = rig.send(&format!("chat-{}", at % 50), 100));
    rig.checkpoint().unwrap();
    let store = Drive::new(0).open(TINY).unwrap().store;
    import_all(&store, SPACE, &export_all(&rig.store)).unwrap();
    assert_eq!(rig.shard.check(&store, SPACE).unwrap(), 50 * 21);
    assert_eq!(["index_runs", "index_moves"].map(|name| counter(&store, name)), [50 * 2, 0]);
}

#[test]
fn a_summary_of_any_size_goes_in_chunks_of_the_usual_size() {
    let mut rig = source(0);
    let Summary { topics, time, .. } = &mut rig.shard.summary;
    for id in 2..1_000 {
        let mut topic = topics[0].topic().clone();
        topic.groups.truncate(1);
        topic.groups.push(Group { id, name: format!("pod-{id}") });
        topics[0].change(&topic, *time);
    }
    rig.send("long", 200);
    rig.checkpoint().unwrap();
    assert!(rig.shard.summary.encoded_len() > 10 * TINY.chunk_bytes);

    let chunks = export_all(&rig.store);
    assert!(chunks.iter().all(|chunk| chunk.len() < TINY.chunk_bytes + 700));
    let store = Drive::new(0).open(TINY).unwrap().store;
    assert_eq!(import_all(&store, COPY, &chunks).unwrap().summary, rig.shard.summary);
    assert_eq!(rig.shard.check(&store, COPY).unwrap(), rig.check());
}

#[test]
fn a_copy_that_does_not_fit_is_refused_before_it_takes_the_reserve() {
    const RESERVE: u64 = 8 << 10;
    let (chunks, drive) = (export_all(&source(0).store), Drive::new(0));
    let capacity = RESERVE + chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>() / 2;
    drive.set_capacity(capacity);
    let store = drive.open(Options { min_free_bytes: 2 * RESERVE, ..TINY }).unwrap().store;
    let taken =
        chunks.iter().take_while(|chunk| import_unpacked(&store, COPY, chunk).unwrap().is_ok()).count();
    assert!((1..chunks.len()).contains(&taken));
    assert!(drive.used_bytes() <= capacity - RESERVE);
}

#[test]
fn a_crash_at_any_change_leaves_the_whole_copy_or_no_space() {
    let rig = source(0);
    let chunks = export_all(&rig.store);
    for cut in 0.. {
        let drive = Drive::new(cut);
        let store = drive.open(TINY).unwrap().store;
        drive.fail_after(Some(cut));
        let is_answered = import_all(&store, COPY, &chunks).is_ok();
        drive.crash(random(cut));
        let opened = drive.open(TINY).unwrap();
        let space = match &opened.recovered.spaces[..] {
            [] if !is_answered => import_all(&opened.store, SpaceId(COPY.0 + 1), &chunks).unwrap().space,
            [saved] => saved.space,
            spaces => panic!("{spaces:?}"),
        };
        assert_eq!(rig.shard.check(&opened.store, space).unwrap(), rig.check());
        if is_answered {
            break;
        }
    }
}

#[test]
fn the_sender_goes_on_living_and_leaves_out_only_what_it_no_longer_holds() {
    let mut rig = filled(short_of_room(), 0);
    rig.chatter(60).unwrap();
    let mut then = rig.shard.clone();
    let mut chunks = vec![export(&rig.store, 1, 0).unwrap()];
    while let Some(chunk) = export(&rig.store, 1, chunks.len() as u64) {
        chunks.push(chunk);
        rig.wait(HISTORY);
        rig.chatter(10).unwrap();
        tidy(&rig.store).unwrap();
    }
    assert!(rig.counter("exports_passed_over") > 0);

    let store = Drive::new(0).open(TINY).unwrap().store;
    assert_eq!(import_all(&store, COPY, &chunks).unwrap().summary, then.summary);
    then.summary.time = rig.shard.summary.time;
    assert!(then.check(&store, COPY).unwrap() >= 50);
}

/// A transfer during which the channel "doomed" is deleted and reclaimed, and the shard as it was before.
fn transfer_beside_a_deletion(rig: &mut Rig) -> (Vec<Bytes>, Shard) {
    for _ in 0..200 {
        rig.send("doomed", 400);
        rig.sync().unwrap();
    }
    rig.checkpoint().unwrap();
    let then = rig.shard.clone();
    let mut chunks = vec![export(&rig.store, 1, 0).unwrap()];
    rig.delete("doomed");
    rig.wait(HISTORY + HISTORY / 2);
    rig.checkpoint().unwrap();
    tidy(&rig.store).unwrap();
    chunks.extend((1..).map_while(|chunk| export(&rig.store, 1, chunk)));
    (chunks, then)
}

fn transfer_that_leaves_messages_out() -> (Vec<Bytes>, Shard) {
    let mut rig = short_of_room();
    let transfer = transfer_beside_a_deletion(&mut rig);
    assert!(rig.counter("exports_passed_over") > 100);
    transfer
}

#[test]
fn what_a_transfer_has_left_out_is_damage_only_if_a_later_checkpoint_still_holds_it() {
    let (chunks, then) = transfer_that_leaves_messages_out();
    let reports_damage = |store: &Store, job| {
        let mut done = Vec::new();
        store.run(job, &mut done).unwrap();
        done.iter().any(|done| matches!(done, Done::DamagedMessages(SPACE)))
    };
    for gets_the_deletion in [true, false] {
        let store = Drive::new(1).open(TINY).unwrap().store;
        import_all(&store, SPACE, &chunks).unwrap();
        for chunk in 0..chunks.len() as u64 + 100 {
            let export = Export { space: SPACE, to: NodeId(3), transfer: 1, chunk, is_urgent: false };
            assert!(!reports_damage(&store, Job::Export(JobId(0), export)));
        }
        let key = Key { topic: TOPIC, name: b"doomed" };
        let mut tombstone = Vec::new();
        Stored::encode_tombstone(&mut tombstone, key.topic, key.name, 0);
        let wanted = Positioned { position: then.records["doomed"].position(100), bytes: tombstone.into() };
        let find = FindCopies { space: SPACE, tombstones: vec![wanted], has_unsaved_entries: true };
        assert!(!reports_damage(&store, Job::FindCopies(JobId(0), find)));

        let checkpoint = |changes| {
            let (spaces, next_space) = (vec![SPACE], SpaceId(10));
            Job::Checkpoint(Checkpoint { spaces, next_space, changes, ..Checkpoint::default() })
        };
        assert!(!reports_damage(&store, checkpoint(Vec::new())), "only other spaces have moved on");
        let summary = Summary { index: then.summary.index + 1, ..then.summary.clone() };
        let mut changes = Changes { space: SPACE, summary, ..Changes::default() };
        if gets_the_deletion {
            changes.records.push(key, &[]);
        }
        assert_eq!(reports_damage(&store, checkpoint(vec![changes])), !gets_the_deletion);
    }
}

/// The receiver never gets the log that would end those messages, as after a salvage.
#[test]
fn what_a_transfer_has_left_out_is_missing_in_the_copy_and_in_copies_of_that() {
    let (chunks, then) = transfer_that_leaves_messages_out();
    let [survivor, joiner] = [1, 2].map(|seed| Drive::new(seed).open(TINY).unwrap().store);
    import_all(&survivor, SPACE, &chunks).unwrap();
    assert!(import_all(&joiner, SPACE, &export_all(&survivor)).unwrap().missing_messages > 100);
    for store in [survivor, joiner] {
        let read = then.read_copy(&store, SPACE, "doomed");
        assert_eq!(read_messages(&store, read).unwrap(), Err(Missing::Lost));
    }
}

/// A salvage from such a copy undoes the messages' ends, so it needs the messages.
#[test]
fn a_fresh_copy_has_every_message_that_its_records_hold() {
    let (mut rig, survivor) = (Rig::on(&Drive::new(0)), Drive::new(1).open(TINY).unwrap().store);
    let (chunks, then) = transfer_beside_a_deletion(&mut rig);
    assert!(rig.counter("segments_reclaimed") > 5);
    assert_eq!(rig.counter("exports_scanned"), 200, "they are still read in the order of the log");
    import_all(&survivor, SPACE, &chunks).unwrap();
    assert_eq!(then.check(&survivor, SPACE).unwrap(), 200);
}

/// This bug is open, and is among the known issues.
#[test]
#[should_panic(expected = "its records hold messages that it lacks")]
fn a_copy_from_a_disk_that_is_short_of_room_has_every_message_that_its_records_hold() {
    let [survivor, joiner] = [1, 2].map(|seed| Drive::new(seed).open(TINY).unwrap().store);
    import_all(&survivor, SPACE, &transfer_that_leaves_messages_out().0).unwrap();
    let missing = import_all(&joiner, SPACE, &export_all(&survivor)).unwrap().missing_messages;
    assert_eq!(missing, 0, "its records hold messages that it lacks");
}

#[test]
fn a_copy_is_its_whole_checkpoint_however_the_sender_moves_and_ends_messages_meanwhile() {
    for seed in 0..20 {
        let (mut rig, mut random) = (source(seed), random(seed + 100));
        rig.checkpoint().unwrap();
        let then = rig.shard.clone();
        let mut chunks = vec![export(&rig.store, 1, 0).unwrap()];
        while let Some(chunk) = export(&rig.store, 1, chunks.len() as u64) {
            chunks.push(chunk);
            match random() % 8 {
                0 => rig.delete(&format!("chat-{}", random() % 10)),
                1 => rig.commit("long"),
                _ => rig.commit(&format!("chat-{}", random() % 20)),
            }
            rig.wait(HISTORY / 2);
            rig.chatter(10).unwrap();
            tidy(&rig.store).unwrap();
        }
        assert_eq!(rig.counter("exports_passed_over"), 0, "seed {seed}");
        let store = Drive::new(0).open(TINY).unwrap().store;
        import_all(&store, COPY, &chunks).unwrap();
        assert!(then.check(&store, COPY).unwrap() >= 50);
    }
}

/// Begins an export, and then has the body `doomed` die and its segment reclaimed.
fn doom_beside_an_export(rig: &mut Rig, to: NodeId, doomed: &str) {
    rig.chatter(60).unwrap();
    rig.send_body("doomed", doomed.to_owned());
    rig.chatter(60).unwrap();
    assert!(export_to(to, &rig.store, 1, 0).is_some());
    rig.delete("doomed");
    rig.wait(HISTORY + HISTORY / 2);
    rig.checkpoint().unwrap();
    tidy(&rig.store).unwrap();
}

#[test]
fn an_export_keeps_no_file_for_the_sake_of_one_that_overlaps_it() {
    let drive = Drive::new(0);
    let mut rig = Rig::on(&drive);
    doom_beside_an_export(&mut rig, NodeId(2), "the first body");
    doom_beside_an_export(&mut rig, NodeId(3), "the second body");
    let is_in_a_segment =
        |body: &str| drive.find_all(body.as_bytes()).iter().any(|it| it.0.ends_with(".log"));
    assert!(is_in_a_segment("the first body"));
    (1..).map_while(|chunk| export(&rig.store, 1, chunk)).for_each(drop);
    tidy(&rig.store).unwrap();
    assert!(!is_in_a_segment("the first body") && is_in_a_segment("the second body"));
}

#[test]
fn the_files_that_are_left_for_an_export_go_when_the_disk_gets_short_or_the_node_restarts() {
    for restarts in [false, true] {
        let (drive, options) = (Drive::new(0), Options { min_free_bytes: 1 << 20, ..TINY });
        let mut rig = Rig::new(drive.open(options).unwrap(), IDLE, HISTORY);
        doom_beside_an_export(&mut rig, NodeId(2), "the doomed body");
        assert!(drive.has(b"the doomed body"));
        if restarts {
            drive.crash(random(0));
            rig = rig.resume(drive.open(options).unwrap());
        } else {
            drive.set_capacity(2 << 20);
        }
        tidy(&rig.store).unwrap();
        assert!(!drive.has(b"the doomed body"));
    }
}

#[test]
fn the_files_that_are_left_for_an_export_go_with_its_space() {
    let drive = Drive::new(0);
    let mut rig = Rig::on(&drive);
    doom_beside_an_export(&mut rig, NodeId(2), "the doomed body");
    let is_in_a_segment = || drive.find_all(b"the doomed body").iter().any(|it| it.0.ends_with(".log"));
    assert!(is_in_a_segment());
    rig.checkpoint_with(Vec::new()).unwrap();
    tidy(&rig.store).unwrap();
    assert!(!is_in_a_segment());
}

#[test]
fn the_files_that_are_left_for_an_export_go_before_a_subject_s_share_is_used_up() {
    let drive = Drive::new(0);
    let mut rig = Rig::on(&drive);
    doom_beside_an_export(&mut rig, NodeId(2), "the doomed body");
    let is_in_a_segment = || drive.find_all(b"the doomed body").iter().any(|it| it.0.ends_with(".log"));
    assert!(is_in_a_segment());
    rig.room_wanted = RoomWanted::Soon;
    rig.checkpoint().unwrap();
    tidy(&rig.store).unwrap();
    assert!(!is_in_a_segment());
}

#[test]
fn erasure_removes_the_files_that_are_left_for_an_export() {
    let drive = Drive::new(0);
    let mut rig = Rig::on(&drive);
    rig.send_body("chat-0", "the doomed body");
    rig.chatter(60).unwrap();
    rig.wait(HISTORY + HISTORY / 2);
    order_erasure(&mut rig);
    rig.checkpoint().unwrap();
    // The pass does not wait for an export that begins after its log has ended.
    rig.chatter(60).unwrap();
    assert!(export(&rig.store, 1, 0).is_some());
    tidy(&rig.store).unwrap();
    assert!(drive.has(b"the doomed body"));
    let report = pursue_erasure(&mut rig).unwrap();
    assert_eq!(report.erased_before, rig.erasure.cutoff, "{report:?}");
    assert!(!drive.has(b"the doomed body"));
}

#[test]
fn an_export_from_before_a_split_does_not_take_the_upper_half_for_deleted() {
    let mut rig = short_of_room();
    rig.chatter(1_000).unwrap();
    let mut chunks = vec![export(&rig.store, 1, 0).unwrap()];
    // The space can then no longer tell why a message is not where it was.
    rig.shard.summary.end_hash = 1;
    rig.wait(HISTORY + HISTORY / 2);
    rig.checkpoint().unwrap();
    tidy(&rig.store).unwrap();
    chunks.extend((1..).map_while(|chunk| export(&rig.store, 1, chunk)));

    let store = Drive::new(0).open(TINY).unwrap().store;
    let is_whole = chunks.iter().any(|chunk| matches!(import(&store, COPY, chunk), Ok(Ok(Some(_)))));
    assert_eq!((rig.counter("exports_passed_over"), is_whole), (0, false));
}

#[test]
fn a_stream_that_has_been_reclaimed_since_the_checkpoint_is_passed_over_at_once() {
    let mut rig = short_of_room();
    rig.chatter(1_000).unwrap();
    assert!(export(&rig.store, 1, 0).is_some());
    rig.wait(HISTORY + HISTORY / 2);
    rig.checkpoint().unwrap();
    tidy(&rig.store).unwrap();
    let reads = rig.counter("segment_reads");
    (1..).map_while(|chunk| export(&rig.store, 1, chunk)).for_each(drop);
    assert!(rig.counter("exports_passed_over") > 900);
    assert!(rig.counter("segment_reads") - reads < 100);
}

#[test]
fn the_entries_after_a_transfer_outlast_their_history_until_it_is_forgotten() {
    let mut rig = source(0);
    rig.checkpoint().unwrap();
    assert!(export(&rig.store, 1, 0).is_some());
    rig.chatter(1).unwrap();
    let first = rig.last_entry;
    let is_there_later = |rig: &mut Rig, wait| {
        for _ in 0..3 {
            rig.chatter(60).unwrap();
            rig.wait(wait);
            rig.checkpoint().unwrap();
            tidy(&rig.store).unwrap();
        }
        matches!(run(&rig.store, Job::Entries(JobId(0), vec![first])).unwrap(), Done::Entries(_, Ok(_)))
    };
    for _ in 0..3 {
        assert!(is_there_later(&mut rig, HISTORY) && export(&rig.store, 1, 0).is_some());
    }
    assert!(!is_there_later(&mut rig, 60_000));
}

#[test]
fn the_entries_after_a_slow_transfer_are_kept_for_three_times_as_long_as_it_took() {
    let mut rig = source(0);
    rig.checkpoint().unwrap();
    assert!(export(&rig.store, 1, 0).is_some());
    rig.chatter(1).unwrap();
    let first = rig.last_entry;
    let is_there_after = |rig: &mut Rig, periods| {
        for _ in 0..periods {
            rig.chatter(60).unwrap();
            rig.wait(30_000);
            rig.checkpoint().unwrap();
            tidy(&rig.store).unwrap();
        }
        matches!(run(&rig.store, Job::Entries(JobId(0), vec![first])).unwrap(), Done::Entries(_, Ok(_)))
    };
    for chunk in 1..=4 {
        assert!(is_there_after(&mut rig, 1) && export(&rig.store, 1, chunk).is_some());
    }
    (5..).map_while(|chunk| export(&rig.store, 1, chunk)).for_each(drop);
    assert!(is_there_after(&mut rig, 12));
    assert!(!is_there_after(&mut rig, 4));
}

#[test]
fn the_entries_after_a_transfer_are_kept_until_the_disk_is_short_of_room() {
    const THRESHOLD: u64 = 1 << 20;
    for (capacity, is_kept) in [(3 * THRESHOLD, true), (2 * THRESHOLD, false)] {
        let drive = Drive::new(0);
        drive.set_capacity(capacity);
        let options = runnel_store::Options { min_free_bytes: THRESHOLD, ..TINY };
        let mut rig = Rig::new(drive.open(options).unwrap(), IDLE, HISTORY);
        rig.chatter(1).unwrap();
        rig.checkpoint().unwrap();
        assert!(export(&rig.store, 1, 0).is_some());
        rig.chatter(1).unwrap();
        let first = rig.last_entry;
        for _ in 0..3 {
            rig.chatter(60).unwrap();
            rig.wait(HISTORY);
            rig.checkpoint().unwrap();
            tidy(&rig.store).unwrap();
        }
        let entries = run(&rig.store, Job::Entries(JobId(0), vec![first])).unwrap();
        assert_eq!(matches!(entries, Done::Entries(_, Ok(_))), is_kept);
    }
}

#[test]
fn a_chunk_can_be_had_again_until_the_next_is_or_the_transfer_is_abandoned() {
    let mut rig = source(0);
    assert_eq!(export(&rig.store, 1, 1), None);
    let first = export(&rig.store, 1, 0);
    assert!(first.is_some() && export(&rig.store, 1, 0) == first);
    assert!(export(&rig.store, 1, 2).is_none() && export(&rig.store, 1, 1).is_some());
    assert_eq!(export(&rig.store, 1, 0), None);

    for _ in 0..2 {
        rig.wait(60_000);
        rig.checkpoint().unwrap();
    }
    assert_eq!(export(&rig.store, 1, 1), None);
    assert!((2..200).all(|transfer| export(&rig.store, transfer, 0).is_some()));
    assert!(export(&rig.store, 2, 1).is_none() && export(&rig.store, 199, 1).is_some());
}

#[test]
fn no_chunk_is_joined_to_one_of_an_export_that_the_sender_has_forgotten() {
    let mut rig = source(0);
    let earlier = export_all(&rig.store);
    for _ in 0..2 {
        rig.send("long", 200);
        rig.wait(60_000);
        rig.checkpoint().unwrap();
    }
    let later = export_all(&rig.store);
    assert!(earlier.len().min(later.len()) > 3);
    for seam in 1..earlier.len().min(later.len()) {
        let copy = Drive::new(0).open(TINY).unwrap().store;
        assert!(earlier[..seam].iter().all(|chunk| import(&copy, SPACE, chunk).unwrap().is_ok()));
        assert!(import(&copy, SPACE, &later[seam]).unwrap().is_err(), "chunk {seam} is taken");
        import_all(&copy, SPACE, &earlier[seam..]).unwrap();
    }
}

#[test]
fn hundreds_of_exports_that_are_asked_for_in_turns_all_end_whole() {
    let (rig, mut pulled) = (source(0), vec![Vec::new(); 300]);
    for chunk in 0.. {
        for (node, chunks) in (2..).zip(&mut pulled) {
            chunks.extend(export_to(NodeId(node), &rig.store, node.into(), chunk as u64));
        }
        if pulled.iter().all(|chunks| chunks.len() <= chunk) {
            break;
        }
    }
    pulled.iter().for_each(|chunks| assert_whole(&rig, chunks));
}

#[test]
fn a_chunk_out_of_turn_or_for_a_used_space_is_refused() {
    let rig = source(0);
    let chunks = export_all(&rig.store);
    let is_refused = |space, chunk| import(&rig.store, space, chunk).unwrap().is_err();
    assert!(is_refused(SPACE, &chunks[0]) && is_refused(SpaceId(2), &chunks[0]));
    assert!(is_refused(COPY, &chunks[1]) && !is_refused(COPY, &chunks[0]));
    assert!(is_refused(COPY, &chunks[0]) && is_refused(COPY, &chunks[2]));
    import_all(&rig.store, COPY, &chunks[1..]).unwrap();
}

#[test]
fn a_damaged_or_unreadable_message_goes_as_a_tombstone_from_copy_to_copy_and_is_still_repaired() {
    for is_unreadable in [false, true] {
        let drive = Drive::new(0);
        let [mut rig, mut sound] = [&drive, &Drive::new(9)].map(Rig::on);
        // Each has a sector to itself.
        let send = |rig: &mut Rig| [(); 3].map(|()| (rig.send("chat", 20), rig.last_entry.1, rig.sync()));
        let (sent, _) = (send(&mut rig), send(&mut sound));
        [&mut rig, &mut sound].into_iter().for_each(|rig| rig.checkpoint().unwrap());
        match is_unreadable {
            true => drive.spoil_sector("0000000001.log", u64::from(sent[1].1.address.0 as u32)),
            false => flip(&drive, sent[1].1),
        }
        let mut chunks = export_all(&rig.store);
        for seed in 1..=2 {
            let store = Drive::new(seed).open(TINY).unwrap().store;
            assert_eq!(import_all(&store, SPACE, &chunks).unwrap().missing_messages, 1);
            let outcomes = sent.each_ref().map(|&(first, ..)| {
                let read = Read { first, last: first.seq, ..rig.shard.read_copy(&store, SPACE, "chat") };
                read_messages(&store, read).unwrap().map(|messages| messages.len())
            });
            assert_eq!(outcomes, [Ok(1), Err(Missing::Lost), Ok(1)]);
            chunks = export_all(&store);
            assert_eq!(repair_from(&store, SPACE, &sound.store).unwrap(), 1);
            assert_eq!(rig.shard.check(&store, SPACE).unwrap(), 3);
        }
    }
}

#[test]
fn a_tombstone_replaces_no_message_that_the_receiver_has_intact() {
    const COUNT: usize = 100;
    let drives = [Drive::new(0), Drive::new(1)];
    let [mut voter, mut learner] = drives.each_ref().map(Rig::on);
    let send =
        |rig: &mut Rig, count| Vec::from_iter((0..count).map(|_| (rig.send("chat", 20), rig.last_entry.1)));
    let (sent, received) = (send(&mut voter, COUNT + 2), send(&mut learner, COUNT));
    voter.checkpoint().unwrap();
    learner.checkpoint().unwrap();
    // The learner finds the first by a run and the third by its record. It has the second damaged, and lacks the last.
    for at in [0, 1, COUNT - 1, COUNT] {
        flip(&drives[0], sent[at].1);
    }
    flip(&drives[1], received[1].1);
    for chunk in export_all(&voter.store) {
        import(&learner.store, COPY, &chunk).unwrap().unwrap();
    }
    for (at, &(first, _)) in sent.iter().enumerate() {
        let read = Read { first, last: first.seq, ..voter.shard.read_copy(&learner.store, COPY, "chat") };
        let body = read_messages(&learner.store, read).unwrap().map(|messages| messages[0].body.clone());
        let is_lost = [1, COUNT].contains(&at);
        let expected = if is_lost { Err(Missing::Lost) } else { Ok(voter.shard.bodies[&first].clone()) };
        assert_eq!(body, expected, "message {at}");
    }
}

#[test]
fn a_tombstone_replaces_no_last_copy_that_the_receiver_merely_cannot_read() {
    for may_have_last_copy in [true, false] {
        let drives = [Drive::new(0), Drive::new(1)];
        let [(voter, sent), (learner, received)] = drives.each_ref().map(|drive| {
            let mut rig = Rig::on(drive);
            rig.send("chat", 20);
            let location = rig.last_entry.1;
            rig.checkpoint().unwrap();
            (rig, location)
        });
        flip(&drives[0], sent);
        let address = received.address.0;
        drives[1].spoil_sector(&format!("{:010}.log", address >> 32), u64::from(address as u32));
        let is_installed = export_all(&voter.store).into_iter().any(|chunk| {
            let import =
                Import { space: COPY, replaces: SPACE, may_have_last_copy, allows_blocks: true, chunk };
            matches!(run_import(&learner.store, import).unwrap(), Ok(Some(_)))
        });
        assert_eq!(is_installed, !may_have_last_copy);
    }
}

#[test]
fn a_read_since_a_time_is_refused_for_a_tombstone_only_if_the_lost_message_may_have_been_late_enough() {
    for lost in 0..5 {
        let drive = Drive::new(0);
        let mut rig = Rig::on(&drive);
        let sent = [(); 5].map(|()| {
            let message = (rig.send("chat", 20), rig.last_entry.1, rig.shard.summary.time);
            rig.wait(10);
            message
        });
        rig.checkpoint().unwrap();
        flip(&drive, sent[lost].1);
        let store = Drive::new(1).open(TINY).unwrap().store;
        import_all(&store, SPACE, &export_all(&rig.store)).unwrap();
        let count_since = |since| {
            let read = Read { since, ..rig.shard.read_copy(&store, SPACE, "chat") };
            read_messages(&store, read).unwrap().map(|messages| messages.len())
        };
        for (at, &(.., time)) in sent.iter().enumerate() {
            let expected = if at > lost { Ok(4 - at) } else { Err(Missing::Lost) };
            assert_eq!(count_since(time + 1), expected, "after message {at}, with {lost} lost");
        }
        assert_eq!(count_since(rig.shard.summary.time + 1), Ok(0), "with {lost} lost");
    }
}

#[test]
fn a_read_since_a_time_is_refused_for_a_damaged_message_only_if_that_may_have_been_late_enough() {
    for damaged in 0..5 {
        let drive = Drive::new(0);
        let mut rig = Rig::on(&drive);
        let sent = [(); 5].map(|()| {
            let message = (rig.send("chat", 20), rig.last_entry.1, rig.shard.summary.time);
            rig.wait(10);
            message
        });
        rig.checkpoint().unwrap();
        flip(&drive, sent[damaged].1);
        for (at, &(.., time)) in sent.iter().enumerate() {
            let messages =
                read_messages(&rig.store, Read { since: time + 1, ..rig.shard.read(SPACE, "chat") }).unwrap();
            let expected = if at > damaged { Ok(4 - at) } else { Err(Missing::Lost) };
            assert_eq!(messages.map(|it| it.len()), expected, "after message {at}, with {damaged} damaged");
            // Every search begins in the middle.
            assert!(damaged != 2 || rig.counter("damaged_segments") == 1);
        }
    }
}

/// The checksum is put right, as a hostile sender would.
fn import_changed(change: impl FnOnce(&mut [u8])) {
    let mut rig = Rig::on(&Drive::new(0));
    (0..12).for_each(|at| _ = rig.send(["a", "b"][at % 2], 2));
    rig.checkpoint().unwrap();
    let mut chunk = export(&rig.store, 1, 0).unwrap()[4..].to_vec();
    change(&mut chunk);
    let chunk = [&crc32fast::hash(&chunk).to_le_bytes()[..], &chunk].concat();

    if let Ok(Some(_)) = import(&rig.store, COPY, &chunk.into()).unwrap() {
        rig.store.scrub(&mut Vec::new()).unwrap();
        rig.live(&mut random(0), 3).unwrap();
    }
    rig.check();
}

/// Among these is the change that turns a topic's eras into an unknown field.
#[test]
fn no_byte_of_a_summary_harms_the_receiver() {
    for (at, byte) in (0..200).flat_map(|at| [(at, 122), (at, 229)]) {
        import_changed(|chunk| chunk[at] = byte);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn no_chunk_harms_the_receiver(changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4)) {
        import_changed(|chunk| changes.into_iter().for_each(|(at, byte)| *at.get_mut(chunk) = byte));
    }
}

#[test]
fn a_chunk_from_a_slow_disk_ends_in_time_however_small_it_is() {
    let options = Options { chunk_bytes: 1 << 20, clock: crate::rig::slow_disk::<40>, ..TINY };
    let mut rig = Rig::new(Drive::new(0).open(options).unwrap(), HISTORY, HISTORY);
    for _ in 0..100 {
        rig.send("tokens", 4);
    }
    rig.checkpoint().unwrap();

    let (chunks, copy) = (export_all(&rig.store), Drive::new(0).open(TINY).unwrap().store);
    assert!(chunks.len() >= 14, "{} chunks", chunks.len());
    import_all(&copy, SPACE, &chunks).unwrap();
    assert_eq!(rig.shard.check(&copy, SPACE).unwrap(), 100);
}

const COPIES: [SpaceId; 6] = [SpaceId(20), SpaceId(21), SpaceId(22), SpaceId(23), SpaceId(24), SpaceId(25)];
/// Its inboxes take what one segment has of a space.
const ROOMY: Options = Options { chunk_bytes: 4 << 10, ..TINY };

/// Imports the same chunks into several spaces in turns, with commits in between as a node's other threads make them.
fn import_side_by_side(store: &Store, spaces: &[SpaceId], chunks: &[Bytes]) -> Result<(), Error> {
    for (chunk, &space) in chunks.iter().flat_map(|chunk| std::iter::repeat(chunk).zip(spaces)) {
        import_unpacked(store, space, chunk)?.expect("a sound chunk is taken");
        if store.has_imports_to_commit() {
            store.commit_imports()?;
        }
    }
    Ok(())
}

/// A store whose segments have the messages of all [`COPIES`] interleaved.
fn interleaved(rig: &Rig) -> std::sync::Arc<Store> {
    let drive = Drive::new(0);
    import_side_by_side(&drive.open(TINY).unwrap().store, &COPIES, &export_all(&rig.store)).unwrap();
    drive.open(ROOMY).unwrap().store
}

/// Adds a space's next chunk to those that it has given, and says whether there was one.
fn pull(store: &Store, space: SpaceId, chunks: &mut Vec<Bytes>) -> bool {
    let export = Export { space, to: NodeId(2), transfer: 1, chunk: chunks.len() as u64, is_urgent: false };
    let Ok(Done::Exported(_, chunk)) = run(store, Job::Export(JobId(0), export)) else {
        panic!("not exported")
    };
    chunk.map(|chunk| chunks.push(chunk)).is_some()
}

fn assert_whole(rig: &Rig, chunks: &[Bytes]) {
    let copy = Drive::new(0).open(TINY).unwrap().store;
    import_all(&copy, SPACE, chunks).unwrap();
    assert_eq!(rig.shard.check(&copy, SPACE).unwrap(), rig.check());
}

#[test]
fn exports_of_any_pace_share_one_reading_of_the_log_and_the_size_of_four_chunks() {
    let mut rig = source(0);
    (0..1_000).for_each(|at| _ = rig.send(["a", "b"][at % 2], 200));
    rig.checkpoint().unwrap();
    let (store, mut pulled) = (interleaved(&rig), COPIES.map(|_| Vec::new()));
    let turns = [0, 1, 2, 3, 4, 5, 0, 1, 2, 3, 0, 1, 2, 0, 1, 0, 1, 0, 0, 0];
    while turns.map(|at| pull(&store, COPIES[at], &mut pulled[at])).contains(&true) {}
    pulled.iter().for_each(|chunks| assert_whole(&rig, chunks));
    assert_eq!(counter(&store, "exports_scanned") as usize, COPIES.len() * rig.check());
    // The first export has visited a few segments alone by the time that the others begin.
    let (reads, segments) = (counter(&store, "span_reads"), counter(&store, "held_segments"));
    assert!(reads < 2 * segments, "{reads} reads of {segments} segments");
    assert!(pulled[5].iter().all(|chunk| chunk.len() < ROOMY.chunk_bytes + 700));
    assert!(pulled[5][0].len() < 4 * ROOMY.chunk_bytes / COPIES.len() + 700);
}

#[test]
fn exports_that_scan_on_threads_of_their_own_find_every_message_once() {
    let mut rig = source(0);
    (0..1_000).for_each(|at| _ = rig.send(["a", "b"][at % 2], 200));
    rig.checkpoint().unwrap();
    let (store, mut pulled) = (&*interleaved(&rig), COPIES.map(|_| Vec::new()));
    std::thread::scope(|scope| {
        for (space, chunks) in COPIES.into_iter().zip(&mut pulled) {
            scope.spawn(move || while pull(store, space, chunks) {});
        }
    });
    pulled.iter().for_each(|chunks| assert_whole(&rig, chunks));
    assert_eq!(counter(store, "exports_scanned") as usize, COPIES.len() * rig.check());
}

#[test]
fn an_export_that_stalls_holds_up_no_other_and_still_ends_whole() {
    let rig = source(0);
    let (store, mut stalled, mut other) = (interleaved(&rig), Vec::new(), Vec::new());
    assert!(pull(&store, COPIES[0], &mut stalled));
    while pull(&store, COPIES[1], &mut other) {
        assert!(other.len() < 1_000, "it waits for the export that has stalled");
    }
    while pull(&store, COPIES[0], &mut stalled) {}
    [stalled, other].iter().for_each(|chunks| assert_whole(&rig, chunks));
    assert_eq!(counter(&store, "exports_scanned") as usize, 2 * rig.check());
}

#[test]
fn more_channels_than_one_checklist_takes_are_scanned_in_passes_and_deleted_ones_never() {
    let mut rig = Rig::on(&Drive::new(0));
    for at in 0..1_500 {
        rig.send(&format!("chat-{}", at % 500), 10);
        rig.send("secret", 10);
    }
    rig.delete("secret");
    rig.checkpoint().unwrap();
    let chunks = export_all(&rig.store);
    assert_whole(&rig, &chunks);
    assert_eq!(rig.counter("exports_scanned"), 1_500);
    assert!(!chunks.concat().windows(7).any(|bytes| bytes == b"secret "));
}

#[test]
fn a_shared_commit_that_fails_lets_no_import_end() {
    let (chunks, drive) = (export_all(&source(0).store), Drive::new(0));
    let (last, earlier) = chunks.split_last().unwrap();
    let store = drive.open(Options { chunk_bytes: 1 << 20, ..TINY }).unwrap().store;
    import_side_by_side(&store, &[COPY], earlier).unwrap();
    drive.set_capacity(0);
    assert!(store.commit_imports().is_err());
    drive.set_capacity(1 << 30);
    assert!(import(&store, COPY, last).is_err());
}

#[test]
fn commits_on_other_threads_leave_every_copy_whole_through_a_crash() {
    let (rig, drive) = (source(0), Drive::new(0));
    let (chunks, store) = (export_all(&rig.store), drive.open(TINY).unwrap().store);
    std::thread::scope(|scope| {
        let importer =
            std::sync::Arc::new(scope.spawn(|| import_side_by_side(&store, &COPIES, &chunks).unwrap()));
        for (importer, store) in [(importer.clone(), &store), (importer, &store)] {
            scope.spawn(move || {
                while !importer.is_finished() {
                    store.commit_imports().unwrap();
                }
            });
        }
    });
    drive.crash(random(0));
    let store = drive.open(TINY).unwrap().store;
    assert_eq!(COPIES.map(|space| rig.shard.check(&store, space).unwrap()), [rig.check(); 6]);
}
