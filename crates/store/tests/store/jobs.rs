//! What the reading jobs answer, on a sound disk and on a damaged one.

use runnel_model::message::Location;
use runnel_model::storage::{Done, Job, JobId, List, Missing, Read};
use runnel_store::memory::Drive;
use runnel_store::{Error, Options};

use crate::rig::{HISTORY, IDLE, Rig, SPACE, TINY, TOPIC, read_messages, run, tidy};

pub fn flip(drive: &Drive, Location { address, length }: Location) {
    drive.flip_bit(&format!("{:010}.log", address.0 >> 32), u64::from(address.0 as u32 + length - 1) * 8);
}

#[test]
fn a_read_honours_its_start_its_time_and_its_limits() {
    let mut rig = Rig::on(&Drive::new(0));
    let start = rig.shard.summary.time;
    for _ in 1..=21 {
        rig.wait(1);
        rig.send("chat", 36);
    }
    rig.checkpoint().unwrap();
    let all = || rig.shard.read(SPACE, "chat");
    let seqs = |read| -> Vec<u64> {
        let messages = read_messages(&rig.store, read).unwrap().unwrap();
        messages.iter().map(|message| message.position.unwrap().seq).collect()
    };
    assert_eq!(seqs(all()), Vec::from_iter(1..=21));
    assert_eq!(seqs(Read { first: all().first.next(), last: 3, ..all() }), [2, 3]);
    assert_eq!(seqs(Read { since: start + 16, limit: 2, ..all() }), [16, 17]);
    assert_eq!(seqs(Read { since: start + 22, ..all() }), []);
    assert_eq!(seqs(Read { budget: 201, ..all() }), [1, 2, 3]);
    assert_eq!(seqs(Read { budget: 0, ..all() }), [1]);
}

#[test]
fn a_list_pages_through_a_prefix() {
    let mut rig = Rig::on(&Drive::new(0));
    for name in ["a", "b", "b1", "b2", "b3", "c"] {
        rig.send(name, 1);
        rig.checkpoint().unwrap();
    }
    let page = |after: &'static str| -> Vec<Vec<u8>> {
        let list = List {
            so_far: Default::default(),
            space: SPACE,
            topic: TOPIC,
            prefix: "b".into(),
            after: after.into(),
            limit: 3,
            unread_by: None,
        };
        let Ok(Done::Listed(_, records)) = run(&rig.store, Job::List(JobId(0), list)) else { panic!() };
        records.iter().map(|(key, _)| key.name.to_vec()).collect()
    };
    assert_eq!(page(""), [&b"b"[..], b"b1", b"b2"]);
    assert_eq!(page("b2"), [b"b3"]);
    assert!(page("c").is_empty());
}

#[test]
fn an_entry_is_read_back_until_its_segment_goes() {
    let mut rig = Rig::on(&Drive::new(0));
    rig.chatter(1).unwrap();
    let (header, location) = rig.last_entry;
    let job = || Job::Entries(JobId(0), vec![(header, location)]);
    let Ok(Done::Entries(_, Ok(entries))) = run(&rig.store, job()) else { panic!() };
    assert_eq!(entries[0].len(), location.length as usize);

    rig.wait(2 * HISTORY);
    rig.chatter(40).unwrap();
    rig.wait(2 * HISTORY);
    rig.checkpoint().unwrap();
    tidy(&rig.store).unwrap();
    assert!(matches!(run(&rig.store, job()), Ok(Done::Entries(_, Err(Missing::Gone)))));
}

#[test]
fn a_flipped_bit_is_reported_by_each_reader_and_given_to_none() {
    let drive = Drive::new(0);
    let mut rig = Rig::on(&drive);
    rig.chatter(3).unwrap();
    flip(&drive, rig.last_entry.1);

    let mut done = Vec::new();
    rig.store.run(Job::Read(JobId(0), rig.shard.read(SPACE, "chat-2")), &mut done).unwrap();
    rig.store.run(Job::Entries(JobId(0), vec![rig.last_entry]), &mut done).unwrap();
    while rig.store.scrub(&mut done).unwrap() {}
    let expected = matches!(
        done[..],
        [
            Done::DamagedMessages(SPACE),
            Done::Unrepaired(..),
            Done::Entries(_, Err(Missing::Damaged)),
            Done::DamagedMessages(SPACE),
        ]
    );
    assert!(expected, "{done:?}");
}

#[test]
fn a_scrub_takes_a_large_piece_in_steps_and_misses_nothing() {
    let mut rig = Rig::on(&Drive::new(0));
    let mut bytes = 0;
    for _ in 0..3_000 {
        rig.send("chat", 500);
        bytes += u64::from(rig.last_entry.1.length);
    }
    rig.checkpoint().unwrap();
    let steps = std::iter::repeat_with(|| rig.store.scrub(&mut Vec::new()).unwrap()).take_while(|&more| more);
    assert!(steps.count() > 2);
    assert_eq!(rig.counter("scrubbed_bytes"), bytes);
}

#[test]
fn a_scrub_misses_none_of_a_segments_many_pieces() {
    let options = Options { segment_bytes: 1 << 20, ..TINY };
    let mut rig = Rig::new(Drive::new(0).open(options).unwrap(), IDLE, HISTORY);
    let mut bytes = 0;
    for _ in 0..400 {
        for _ in 0..3 {
            rig.send("chat", 500);
            bytes += u64::from(rig.last_entry.1.length);
        }
        rig.checkpoint().unwrap();
    }
    while rig.store.scrub(&mut Vec::new()).unwrap() {}
    assert_eq!(rig.counter("scrubbed_bytes"), bytes);
}

#[test]
fn another_channels_message_is_damage() {
    let mut rig = Rig::on(&Drive::new(0));
    rig.chatter(2).unwrap();
    let read = Read { name: "chat-1".into(), ..rig.shard.read(SPACE, "chat-0") };
    let mut done = Vec::new();
    rig.store.run(Job::Read(JobId(0), read), &mut done).unwrap();
    assert!(matches!(done[..], [Done::Damaged(SPACE, _), Done::Read(_, Err(Missing::Damaged))]));
}

#[test]
fn an_old_segment_that_is_cut_or_lost_is_found_by_a_read_and_at_the_start() {
    let harms: [fn(&Drive, &str); 2] = [|drive, file| drive.truncate(file, 100), Drive::lose];
    for harm in harms {
        let drive = Drive::new(0);
        let mut rig = Rig::on(&drive);
        rig.chatter(50).unwrap();
        harm(&drive, "0000000001.log");
        assert!(matches!(rig.shard.check(&rig.store, SPACE), Err(Error::Damaged(_))));
        assert!(matches!(drive.open(TINY), Err(Error::Damaged(_))));
    }
}

/// Messages with so much between them take a read each.
const APART_BYTES: usize = 20_000;

#[test]
fn a_read_or_a_list_on_a_slow_disk_pauses_and_gives_the_same_in_the_end() {
    let results = [TINY.clock, crate::rig::slow_disk::<14>].map(|clock| {
        let mut rig = Rig::new(Drive::new(0).open(Options { clock, ..TINY }).unwrap(), IDLE, HISTORY);
        for number in 0..30 {
            rig.send("chat", 100);
            rig.send(&format!("other-{number}"), APART_BYTES);
        }
        rig.checkpoint().unwrap();
        let all = || rig.shard.read(SPACE, "chat");
        let reads =
            [all(), Read { limit: 20, ..all() }, Read { budget: 2_001, ..all() }, Read { last: 6, ..all() }];
        let lists = [3, 20, 100].map(|limit| {
            let (prefix, after, so_far) = ("other".into(), "other-1".into(), Default::default());
            List { space: SPACE, topic: TOPIC, prefix, after, limit, unread_by: None, so_far }
        });
        let jobs = reads.map(|read| Job::Read(JobId(0), read)).into_iter();
        let mut pauses = 0;
        let results =
            Vec::from_iter(jobs.chain(lists.map(|list| Job::List(JobId(0), list))).map(|mut job| {
                loop {
                    match run(&rig.store, job).unwrap() {
                        Done::Unfinished(_, rest) => (job, pauses) = (rest, pauses + 1),
                        done => break format!("{done:?}"),
                    }
                }
            }));
        (results, pauses)
    });
    let [(quick, 0), (slow, 10..)] = results else { panic!("{:?} pauses", results.map(|it| it.1)) };
    assert_eq!(quick, slow);
}

#[test]
fn a_page_on_a_disk_that_crawls_pauses_after_each_message_and_the_store_says_how_slow_it_was() {
    let options = Options { clock: crate::rig::slow_disk::<100>, ..TINY };
    let mut rig = Rig::new(Drive::new(0).open(options).unwrap(), IDLE, HISTORY);
    for _ in 0..100 {
        rig.send("chat", 100);
        rig.send("other", APART_BYTES);
    }
    rig.checkpoint().unwrap();
    let (mut job, mut slices, before) =
        (Job::Read(JobId(0), rig.shard.read(SPACE, "chat")), 1, rig.store.read_totals());
    loop {
        match run(&rig.store, job).unwrap() {
            Done::Unfinished(_, rest) => (job, slices) = (rest, slices + 1),
            Done::Read(_, Ok(messages)) if messages.len() == 100 => break,
            done => panic!("{done:?}"),
        }
    }
    let (messages, took) = rig.store.read_totals();
    assert_eq!((slices, messages - before.0, (took - before.1).as_millis()), (100, 100, 10_000));
}

#[test]
fn a_slow_disk_gives_a_follower_a_few_entries_at_a_time() {
    for (clock, expected) in [(TINY.clock, 100), (crate::rig::slow_disk::<10>, 10)] {
        let mut rig = Rig::new(Drive::new(0).open(Options { clock, ..TINY }).unwrap(), IDLE, HISTORY);
        rig.chatter(1).unwrap();
        let done = run(&rig.store, Job::Entries(JobId(0), vec![rig.last_entry; 100]));
        assert!(matches!(done, Ok(Done::Entries(_, Ok(entries))) if entries.len() == expected));
    }
}

#[test]
fn messages_that_lie_close_together_are_read_together() {
    let reads = |gap_bytes| {
        let options = Options { segment_bytes: 32 << 20, ..TINY };
        let mut rig = Rig::new(Drive::new(0).open(options).unwrap(), IDLE, HISTORY);
        for _ in 0..200 {
            rig.send("chat", 100);
            rig.send("other", gap_bytes);
        }
        rig.checkpoint().unwrap();
        let messages = crate::rig::read_messages(&rig.store, rig.shard.read(SPACE, "chat")).unwrap().unwrap();
        assert!(messages.iter().all(|it| it.body == rig.shard.bodies[&it.position.unwrap()]));
        (messages.len(), rig.counter("span_reads"))
    };
    assert_eq!([1_000, APART_BYTES].map(reads), [(200, 3), (200, 200)]);
}

#[test]
fn a_read_that_pauses_keeps_all_that_it_has_read_together() {
    let options = Options { clock: crate::rig::slow_disk::<100>, ..TINY };
    let mut rig = Rig::new(Drive::new(0).open(options).unwrap(), IDLE, HISTORY);
    (0..40).for_each(|_| _ = rig.send("chat", 100));
    rig.checkpoint().unwrap();
    let done = run(&rig.store, Job::Read(JobId(0), rig.shard.read(SPACE, "chat")));
    assert!(matches!(done, Ok(Done::Unfinished(_, Job::Read(_, rest))) if rest.so_far.len() == 32));
    assert_eq!(rig.counter("span_reads"), 1);
}

#[test]
fn a_read_since_a_time_gives_no_earlier_message_after_a_failed_read() {
    let drive = Drive::new(0);
    let mut rig = Rig::on(&drive);
    let start = rig.shard.summary.time;
    for _ in 1..=21 {
        rig.wait(1);
        rig.send("chat", 36);
    }
    rig.checkpoint().unwrap();
    for (since, count) in (1..=22).map(|since| (since, 22 - since as usize)) {
        drive.fail_next_read();
        let read = Read { since: start + since, ..rig.shard.read(SPACE, "chat") };
        assert_eq!(read_messages(&rig.store, read).unwrap().unwrap().len(), count);
    }
}

#[test]
fn only_a_read_that_may_end_early_stops_short_at_a_message_that_has_gone() {
    let mut rig = Rig::on(&Drive::new(0));
    rig.send("chat", 36);
    rig.checkpoint().unwrap();
    for (may_end_early, expected) in [(true, Ok(1)), (false, Err(Missing::Gone))] {
        let read = Read { last: 2, may_end_early, ..rig.shard.read(SPACE, "chat") };
        assert_eq!(read_messages(&rig.store, read).unwrap().map(|it| it.len()), expected);
    }
}
