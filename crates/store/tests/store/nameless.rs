//! Nameless messages are counted, reclaimed and erased like named ones. The other modules' rigs mix both kinds.

use runnel_model::channel::Extent;
use runnel_model::message::{NameHash, Stored};
use runnel_model::storage::{Done, Job, JobId, Log, Missing, Read};
use runnel_proto::NEVER;
use runnel_store::memory::Drive;

use crate::erasure::{erase, order_erasure, pursue_erasure};
use crate::rig::{HISTORY, IDLE, Rig, SPACE, TINY, TOPIC, run, tidy};

fn nameless_rig(drive: &Drive, idle: u64, history: u64) -> Rig {
    let mut rig = Rig::new(drive.open(TINY).unwrap(), idle, history);
    rig.nameless_percent = 100;
    rig
}

/// Makes a scan of the topic too dear to be repeated for a few messages.
fn add_bystanders(rig: &mut Rig) {
    for name in (0..2_000).map(|at| format!("bystander-{at}")) {
        rig.send(&name, 1);
        rig.commit(&name);
    }
}

fn age(rig: &mut Rig, duration: u64) {
    rig.wait(duration);
    rig.checkpoint().unwrap();
    assert!(tidy(&rig.store).unwrap().is_empty());
}

#[test]
fn every_message_is_measured_at_its_size_with_the_name_wherever_it_lies() {
    for name in ["a", "chat", &"long".repeat(40)] {
        let (mut mixed, mut named) = (Rig::on(&Drive::new(0)), Rig::on(&Drive::new(0)));
        named.nameless_percent = 0;
        let measure = |rig: &Rig, may_be_nameless| {
            let job = Job::Measure(JobId(0), rig.shard.read(SPACE, name), may_be_nameless);
            let Ok(Done::Measured(_, extent)) = run(&rig.store, job) else { panic!("not measured") };
            extent
        };
        for rig in [&mut mixed, &mut named] {
            for length in 0..75 {
                rig.send(name, length);
                rig.chatter(2).unwrap();
            }
        }
        let wanted @ Extent { messages: 75, .. } = measure(&named, false) else { panic!("some are missing") };
        assert_eq!(measure(&mixed, true), wanted);
        age(&mut mixed, 2 * HISTORY);
        assert!(mixed.counter("relocated_messages") > 60);
        assert_eq!(measure(&mixed, true), wanted);
    }
}

#[test]
fn a_nameless_message_of_another_channel_is_never_read() {
    let mut rig = nameless_rig(&Drive::new(0), IDLE, HISTORY);
    rig.chatter(2).unwrap();
    let read = Read { name: "chat-1".into(), ..rig.shard.read(SPACE, "chat-0") };
    let mut done = Vec::new();
    rig.store.run(Job::Read(JobId(0), read), &mut done).unwrap();
    assert!(matches!(done.last(), Some(Done::Read(_, Err(Missing::Damaged)))), "{done:?}");
}

#[test]
fn channels_whose_names_collide_in_the_hash_keep_their_own_messages() {
    let mut seen = std::collections::HashMap::new();
    let collides = |name: String| Some([seen.insert(NameHash::of(name.as_bytes()).0, name.clone())?, name]);
    let [kept, deleted] = (0..).map(|at| format!("twin-{at}")).find_map(collides).unwrap();
    let mut bytes = Vec::new();
    Stored::encode_nameless(&mut bytes, TOPIC, NameHash::of(kept.as_bytes()), 0, &Default::default());
    assert_eq!(Stored::verify(&bytes).unwrap().name_hash(), NameHash::of(deleted.as_bytes()));

    let drive = Drive::new(0);
    let mut rig = nameless_rig(&drive, IDLE, HISTORY);
    for _ in 0..20 {
        [&kept, &deleted].into_iter().for_each(|name| _ = rig.send(name, 50));
        rig.chatter(5).unwrap();
    }
    age(&mut rig, 2 * HISTORY);
    assert_eq!(rig.check(), 40);
    rig.delete(&deleted);
    erase(&mut rig);
    assert_eq!((rig.check(), drive.has(format!("{deleted} ").as_bytes())), (20, false));
}

#[test]
fn a_few_messages_in_doubt_do_not_have_a_large_topic_scanned_after_every_checkpoint() {
    let mut rig = nameless_rig(&Drive::new(0), NEVER, HISTORY);
    add_bystanders(&mut rig);
    for _ in 0..100 {
        rig.send("abandoned", 100);
        rig.chatter(20).unwrap();
        age(&mut rig, 2 * HISTORY);
    }
    assert_eq!(rig.check(), 100);
    assert!(
        (2_000..3 * 2_000).contains(&rig.counter("records_scanned")),
        "{}",
        rig.counter("records_scanned")
    );
}

#[test]
fn a_deleted_backlog_goes_although_the_last_scan_has_it_alive() {
    let mut rig = nameless_rig(&Drive::new(0), NEVER, HISTORY);
    add_bystanders(&mut rig);
    for _ in 0..200 {
        rig.send("backlog", 900);
        rig.sync().unwrap();
    }
    age(&mut rig, 2 * HISTORY);
    assert!(rig.counter("records_scanned") > 2_000 && rig.counter("held_segments") > 20);
    rig.delete("backlog");
    for _ in 0..100 {
        age(&mut rig, HISTORY);
    }
    assert_eq!(rig.counter("held_segments"), 1);
}

#[test]
fn reclaiming_carries_no_deleted_message_out_of_the_reach_of_a_pass() {
    let drive = Drive::new(0);
    let mut rig = nameless_rig(&drive, NEVER, HISTORY);
    add_bystanders(&mut rig);
    rig.sync().unwrap();
    // To judge this backlog, reclaiming makes a scan in which the secret is alive.
    rig.send("secret", 5);
    (0..40).for_each(|_| _ = (rig.send("backlog", 900), rig.sync()));
    age(&mut rig, 2 * HISTORY);
    assert!(rig.counter("records_scanned") > 2_000 && rig.counter("relocated_messages") == 0);
    rig.chatter(20).unwrap();
    rig.send("secret", 100);
    rig.chatter(40).unwrap();
    rig.delete("secret");

    order_erasure(&mut rig);
    rig.checkpoint().unwrap();
    let mut news = Vec::new();
    rig.store.erase(&mut news).unwrap();
    let [Done::Erasure(waiting)] = news[..] else { panic!("{news:?}") };
    rig.buffer.leave_segment(waiting.log_end);
    // The pass has begun. Reclaiming now empties the segments of the secret, into one that the pass has not listed.
    age(&mut rig, 2 * HISTORY);
    let report = pursue_erasure(&mut rig).unwrap();
    assert_eq!((report.erased_before, drive.has(b"secret ")), (rig.erasure.cutoff, false));
    assert_eq!(rig.check(), 40);
}
