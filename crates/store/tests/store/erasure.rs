//! Erasure leaves no byte of what has died, takes none of what lives, and costs nothing while nothing dies.

use runnel_model::channel::Key;
use runnel_model::handles::{Handle, encode_binding};
use runnel_model::ids::SpaceId;
use runnel_model::storage::{
    Done, ErasureOrder, ErasurePace, ErasureReport, Export, Import, Job, JobId, Log, Missing,
};
use runnel_model::summary::Verdict;
use runnel_proto::NEVER;
use runnel_proto::wire::erasure_status::Obstacle;
use runnel_store::memory::Drive;
use runnel_store::{Error, Options};

use crate::rig::{HISTORY, IDLE, Rig, SPACE, TINY, TOPIC, random, read_messages, run, tidy};

/// A body repeats its channel's name, so one search finds both.
const SECRET: &str = "secret-diagnosis";

/// Plays the broker's part in a pass. Gives the last report, which has an obstacle if the pass has not ended.
pub fn try_to_erase(rig: &mut Rig) -> Result<ErasureReport, Error> {
    order_erasure(rig);
    pursue_erasure(rig)
}

pub fn order_erasure(rig: &mut Rig) {
    rig.wait(1);
    let cutoff = rig.shard.summary.time;
    rig.erasure =
        ErasureOrder { cutoff, is_reached: true, pace: ErasurePace::Full, ..ErasureOrder::default() };
}

pub fn pursue_erasure(rig: &mut Rig) -> Result<ErasureReport, Error> {
    let mut report = ErasureReport::default();
    for _ in 0..8 {
        rig.buffer.leave_segment(report.log_end);
        rig.note_replay_start();
        rig.checkpoint()?;
        let mut news = Vec::new();
        while rig.store.erase(&mut news)? {}
        for done in news {
            if let Done::Erasure(latest) = done {
                report = latest;
            }
        }
        if report.erased_before == rig.erasure.cutoff {
            break;
        }
    }
    Ok(report)
}

pub fn erase(rig: &mut Rig) {
    let report = try_to_erase(rig).unwrap();
    assert_eq!(report.erased_before, rig.shard.summary.time, "{report:?}");
}

/// A store that keeps everything, with a few secret messages among many others.
fn with_a_secret(drive: &Drive, messages: usize) -> Rig {
    let mut rig = Rig::new(drive.open(TINY).unwrap(), NEVER, NEVER);
    for _ in 0..messages {
        rig.send(SECRET, 100);
        rig.commit(SECRET);
        rig.chatter(10).unwrap();
    }
    assert!(drive.has(SECRET.as_bytes()));
    rig
}

#[test]
fn a_deleted_channel_leaves_the_segments_and_the_index_and_its_neighbours_stay_where_they_are() {
    for is_stripped_before in [false, true] {
        let drive = Drive::new(0);
        let mut rig = with_a_secret(&drive, 20);
        if is_stripped_before {
            erase(&mut rig);
            assert_eq!(rig.check(), 220);
        }
        rig.delete(SECRET);
        erase(&mut rig);
        assert!(!drive.has(SECRET.as_bytes()));
        assert_eq!((rig.check(), rig.counter("erased_messages")), (200, 20));
        assert!(rig.counter("relocated_messages") <= 2);
        while rig.store.scrub(&mut Vec::new()).unwrap() {}
        assert_eq!(rig.counter("damaged_segments"), 0);
    }
}

#[test]
fn the_hashes_of_a_segment_go_when_it_is_zeroed() {
    let drive = Drive::new(0);
    let mut rig = with_a_secret(&drive, 5);
    tidy(&rig.store).unwrap();
    let has_hashes = |drive: &Drive| drive.files().iter().any(|(name, _)| name == "0000000001.own.sums");
    assert!(has_hashes(&drive));
    rig.delete(SECRET);
    erase(&mut rig);
    assert!(!has_hashes(&drive) && drive.files().iter().any(|(name, _)| name == "0000000001.log"));
}

#[test]
fn dead_messages_are_zeroed_whole_in_a_segment_of_several_slices() {
    let drive = Drive::new(0);
    let mut rig = Rig::new(drive.open(Options { segment_bytes: 8 << 20, ..TINY }).unwrap(), NEVER, NEVER);
    // The living messages are under a page long, so that only its size ends a slice.
    for _ in 0..400 {
        rig.send(SECRET, 7_000);
        rig.commit(SECRET);
        rig.send("neighbour", 2_000);
    }
    rig.delete(SECRET);
    erase(&mut rig);
    assert!(!drive.has(SECRET.as_bytes()));
    assert_eq!((rig.check(), rig.counter("relocated_messages")), (400, 0));
}

#[test]
fn an_earlier_life_of_a_name_that_is_in_use_again_is_erased() {
    let drive = Drive::new(0);
    let mut rig = with_a_secret(&drive, 3);
    erase(&mut rig);
    let of_first_life = format!("{SECRET} 0 0 ");
    assert!(drive.has(of_first_life.as_bytes()));
    rig.delete(SECRET);
    rig.send(SECRET, 100);
    erase(&mut rig);
    assert!(!drive.has(of_first_life.as_bytes()));
    assert_eq!(rig.check(), 31);
}

#[test]
fn messages_and_names_that_time_alone_has_taken_are_erased() {
    let drive = Drive::new(0);
    let mut rig = Rig::on(&drive);
    rig.send(SECRET, 100);
    rig.commit(SECRET);
    (0..10).for_each(|_| _ = rig.send("backlog", 600));
    erase(&mut rig);
    let body = format!("{SECRET} 0 0 ");
    assert!(drive.has(body.as_bytes()));
    rig.wait(HISTORY);
    erase(&mut rig);
    assert!(!drive.has(body.as_bytes()) && drive.has(SECRET.as_bytes()));
    rig.wait(IDLE - HISTORY);
    erase(&mut rig);
    assert!(!drive.has(SECRET.as_bytes()));
    assert_eq!(rig.check(), 10);
}

#[test]
fn a_message_that_reclaiming_has_moved_is_erased_from_its_kept_segment() {
    let drive = Drive::new(0);
    let mut rig = Rig::on(&drive);
    for name in [SECRET, "abandoned", "abandoned"] {
        rig.send(name, 300);
        rig.chatter(30).unwrap();
    }
    rig.wait(2 * HISTORY);
    rig.checkpoint().unwrap();
    tidy(&rig.store).unwrap();
    assert!(drive.find(SECRET.as_bytes()).unwrap().0.ends_with(".kept"));
    rig.delete(SECRET);
    erase(&mut rig);
    assert!(!drive.has(SECRET.as_bytes()));
    assert_eq!(rig.check(), 2);
}

#[test]
fn a_period_in_which_nothing_has_died_costs_the_same_however_much_is_stored() {
    let cost = |messages, is_writing: bool| {
        let drive = Drive::new(0);
        let mut rig = with_a_secret(&drive, messages);
        erase(&mut rig);
        let mut rig = rig.resume(drive.open(TINY).unwrap());
        rig.wait(1_000 * IDLE);
        rig.chatter(if is_writing { 5 } else { 0 }).unwrap();
        erase(&mut rig);
        ["records_scanned", "erasure_judged_segments", "index_sweeps"].map(|name| rig.counter(name))
    };
    assert_eq!([cost(10, false), cost(100, false)], [[0, 2, 0]; 2]);
    assert_eq!([cost(10, true), cost(100, true)], [[6, 2, 0]; 2]);
}

#[test]
fn a_read_from_before_the_erasure_finds_its_bytes_gone_and_not_damaged() {
    let mut rig = with_a_secret(&Drive::new(0), 3);
    let (read, entry) = (rig.shard.read(SPACE, SECRET), rig.last_entry);
    rig.delete(SECRET);
    erase(&mut rig);
    assert_eq!(read_messages(&rig.store, read).unwrap(), Err(Missing::Gone));
    let entries = run(&rig.store, Job::Entries(JobId(0), vec![entry])).unwrap();
    assert!(matches!(entries, Done::Entries(_, Err(Missing::Gone))), "{entries:?}");
    assert_eq!(rig.counter("damaged_segments"), 0);
}

#[test]
fn a_bad_sector_delays_only_its_own_segment_and_is_reported() {
    let drive = Drive::new(0);
    let mut rig = with_a_secret(&drive, 5);
    let (file, offset) = drive.find(b"chat-2 ").unwrap();
    drive.spoil_sector(&file, offset);
    rig.delete(SECRET);
    let report = try_to_erase(&mut rig).unwrap();
    assert_eq!((report.erased_before, report.obstacle), (0, Obstacle::Damage));
    drive.mend_sectors();
    assert!(drive.find_all(SECRET.as_bytes()).iter().all(|(other, _)| *other == file));
    erase(&mut rig);
    assert!(!drive.has(SECRET.as_bytes()));
    assert_eq!(rig.check(), 50);
}

fn copy_shard(sender: &Rig, receiver: &Rig) {
    for chunk in 0.. {
        let export = Job::Export(
            JobId(0),
            Export { space: SPACE, to: runnel_proto::NodeId(2), transfer: 1, chunk, is_urgent: false },
        );
        let Done::Exported(_, Some(chunk)) = run(&sender.store, export).unwrap() else { break };
        let import = Import {
            space: SpaceId(10),
            replaces: SpaceId(0),
            may_have_last_copy: false,
            allows_blocks: true,
            chunk,
        };
        run(&receiver.store, Job::Import(JobId(0), import)).unwrap();
    }
}

fn verdict_on(name: &str) -> Verdict {
    Verdict { topic: TOPIC.0, channel: name.into(), ..Verdict::default() }
}

fn bind_secret(rig: &mut Rig) {
    encode_binding(&mut rig.shard.summary.handles, Handle(0), Key { topic: TOPIC, name: SECRET.as_bytes() });
}

#[test]
fn a_copy_from_after_the_cutoff_sets_its_receiver_back_if_it_may_name_what_died_before() {
    let keep_verdict = |rig: &mut Rig| rig.shard.summary.verdicts.push(verdict_on(SECRET));
    for (keep_name, age) in
        [(bind_secret as fn(&mut Rig), 2_000), (keep_verdict, 2_000), (keep_verdict, 600_000)]
    {
        let (mut sender, mut receiver) = (with_a_secret(&Drive::new(0), 2), Rig::on(&Drive::new(1)));
        keep_name(&mut sender);
        sender.delete(SECRET);
        let died_at = sender.shard.summary.time;
        sender.wait(age);
        sender.checkpoint().unwrap();
        receiver.wait(died_at + 1_000 - receiver.shard.summary.time);
        erase(&mut receiver);
        copy_shard(&sender, &receiver);
        let mut news = Vec::new();
        receiver.store.erase(&mut news).unwrap();
        assert!(matches!(news[..], [Done::Erasure(report)] if report.erased_before <= died_at), "{news:?}");
    }
}

#[test]
fn a_name_that_a_handle_has_kept_through_one_pass_goes_in_the_next() {
    let drive = Drive::new(0);
    let mut rig = with_a_secret(&drive, 2);
    bind_secret(&mut rig);
    rig.delete(SECRET);
    erase(&mut rig);
    assert!(drive.has(SECRET.as_bytes()));
    rig.shard.summary.handles.clear();
    erase(&mut rig);
    assert!(!drive.has(SECRET.as_bytes()));
}

#[test]
fn a_name_that_is_stuck_holds_up_no_other_and_is_erased_when_it_is_let_go() {
    let drive = Drive::new(0);
    let mut rig = with_a_secret(&drive, 2);
    rig.shard.summary.verdicts.push(verdict_on(SECRET));
    rig.delete(SECRET);
    let died_at = rig.shard.summary.time;
    for other in ["another-secret", "a-third-secret"] {
        rig.send(other, 100);
        rig.checkpoint().unwrap();
        rig.delete(other);
        let passes = rig.counter("erasure_passes");
        let report = try_to_erase(&mut rig).unwrap();
        assert!(report.obstacle == Obstacle::DeadWorker && report.erased_before <= died_at, "{report:?}");
        assert!(!drive.has(other.as_bytes()));
        assert_eq!(rig.counter("erasure_passes"), passes + 1);
    }
    rig.shard.summary.verdicts.clear();
    assert_eq!(pursue_erasure(&mut rig).unwrap().erased_before, rig.erasure.cutoff);
    assert!(!drive.has(SECRET.as_bytes()));
}

#[test]
fn a_cutoff_is_claimed_although_every_checkpoint_has_some_dead_name() {
    let drive = Drive::new(0);
    let mut rig = with_a_secret(&drive, 2);
    rig.shard.summary.verdicts = vec![verdict_on(SECRET)];
    rig.delete(SECRET);
    assert_eq!(try_to_erase(&mut rig).unwrap().obstacle, Obstacle::DeadWorker);
    rig.shard.summary.verdicts = vec![verdict_on("has-died-since")];
    assert_eq!(pursue_erasure(&mut rig).unwrap().erased_before, rig.erasure.cutoff);
    assert!(!drive.has(SECRET.as_bytes()));
}

#[test]
fn a_transfer_from_before_the_cutoff_delays_its_sender_and_sets_its_receiver_back() {
    let (mut sender, mut receiver) = (with_a_secret(&Drive::new(0), 2), Rig::on(&Drive::new(1)));
    let sent_at = sender.shard.summary.time;
    receiver.wait(HISTORY);
    erase(&mut receiver);
    copy_shard(&sender, &receiver);
    assert_eq!(try_to_erase(&mut sender).unwrap().obstacle, Obstacle::Transfer);
    let mut news = Vec::new();
    receiver.store.erase(&mut news).unwrap();
    assert!(matches!(news[..], [Done::Erasure(report)] if report.erased_before == sent_at), "{news:?}");
}

#[test]
fn a_power_cut_at_any_change_of_a_pass_loses_nothing_and_the_next_pass_leaves_nothing() {
    for (cut, is_stripped_before) in (0..).flat_map(|cut| [(cut, true), (cut, false)]) {
        let drive = Drive::new(cut);
        let mut rig = with_a_secret(&drive, 4);
        if is_stripped_before {
            erase(&mut rig);
        }
        rig.delete(SECRET);
        rig.checkpoint().unwrap();
        drive.fail_after(Some(cut));
        let has_ended = try_to_erase(&mut rig).is_ok();
        drive.crash(random(cut));
        let mut rig = rig.resume(drive.open(TINY).unwrap());
        assert_eq!(rig.check(), 40);
        if !has_ended {
            erase(&mut rig);
        }
        assert!(!drive.has(SECRET.as_bytes()), "after a cut at {cut}");
        while rig.store.scrub(&mut Vec::new()).unwrap() {}
        assert_eq!((rig.check(), rig.counter("damaged_segments")), (40, 0));
        if has_ended && !is_stripped_before {
            break;
        }
    }
}

#[test]
fn after_each_pass_of_an_irregular_life_the_files_have_exactly_the_retained_messages() {
    for seed in 0..20 {
        let (drive, random) = (Drive::new(seed), &mut random(seed));
        let mut rig = Rig::on(&drive);
        for _ in 0..10 {
            let rounds = random() as usize % 4;
            rig.live(random, rounds).unwrap();
            rig.wait(random() % HISTORY);
            erase(&mut rig);
            rig.check();
            let reads = Vec::from_iter(rig.shard.records.keys().map(|name| rig.shard.read(SPACE, name)));
            for (at, body) in rig.shard.bodies.iter().filter(|(_, body)| body.len() >= 20) {
                let is_retained = reads.iter().any(|it| it.first.life == at.life && it.first.seq <= at.seq);
                assert_eq!(drive.has(&body[..20]), is_retained, "message {at} of seed {seed}");
            }
        }
    }
}

#[test]
fn a_scrub_that_erasure_overtakes_passes_over_the_erased_messages_and_still_finds_damage() {
    let drive = Drive::new(0);
    let mut rig =
        Rig::new(drive.open(runnel_store::Options { segment_bytes: 4 << 20, ..TINY }).unwrap(), NEVER, NEVER);
    (0..5_000).flat_map(|_| [SECRET, "chat"]).for_each(|name| _ = rig.send(name, 100));
    rig.checkpoint().unwrap();
    assert!(rig.store.scrub(&mut Vec::new()).unwrap());
    rig.delete(SECRET);
    erase(&mut rig);
    let mut news = Vec::new();
    while rig.store.scrub(&mut news).unwrap() {}
    assert_eq!((news.len(), rig.counter("damaged_segments")), (0, 0));
    crate::jobs::flip(&drive, rig.last_entry.1);
    while rig.store.scrub(&mut news).unwrap() {}
    assert!(matches!(news[..], [Done::DamagedMessages(SPACE)]), "{news:?}");
}
