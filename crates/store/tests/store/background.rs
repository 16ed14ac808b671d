//! The cost of reclaiming and scrubbing, counted in looks and reads, at one size and at ten times that.

use std::time::Duration;

use runnel_model::channel::Eras;
use runnel_proto::{NEVER, wire};
use runnel_store::Options;
use runnel_store::memory::Drive;

use crate::rig::{HISTORY, Rig, TINY, tidy};

const HOUR: u64 = 3_600_000;

fn pass(rig: &mut Rig, duration: u64) {
    rig.wait(duration);
    rig.checkpoint().unwrap();
    tidy(&rig.store).unwrap();
}

/// A day-old store of so many messages, which have been read and are kept for ever. `name` gives each one's channel.
fn archive(messages: usize, name: impl Fn(usize) -> String) -> Rig {
    let mut rig = Rig::new(Drive::new(0).open(TINY).unwrap(), NEVER, NEVER);
    for at in 0..messages {
        rig.send(&name(at), 900);
        rig.commit(&name(at));
        rig.sync().unwrap();
    }
    pass(&mut rig, 0);
    pass(&mut rig, 24 * HOUR);
    rig
}

#[test]
fn old_segments_are_not_looked_at_as_time_passes_or_as_another_topic_changes() {
    for messages in [400, 4_000] {
        let mut rig = archive(messages, |at| format!("chat-{}", at % 50));
        let before = rig.counter("segments_assessed");
        let other = |history| wire::Topic { id: 7, history, ..wire::Topic::default() };
        rig.shard.summary.topics.push(Eras::new(other(0), 0));
        for hour in 1..=32 {
            let summary = &mut rig.shard.summary;
            summary.topics[1].change(&other(hour), summary.time);
            summary.topics_version += 1;
            pass(&mut rig, HOUR);
        }
        assert!(rig.counter("segments_assessed") - before <= 3);
    }
}

#[test]
fn one_spot_check_that_finds_old_messages_deleted_leads_to_the_rest() {
    let mut rig = archive(4_000, |at| format!("chat-{}", at / 1_000));
    let segments = rig.counter("held_segments");
    rig.delete("chat-2");
    rig.checkpoint().unwrap();
    (0..100).for_each(|_| _ = tidy(&rig.store).unwrap());
    assert!(rig.counter("held_segments") <= segments * 3 / 4 + 4);
    assert_eq!(rig.check(), 3_000);
}

#[test]
fn a_lowered_history_frees_its_room_at_once_and_reads_few_of_the_messages() {
    for messages in [400, 4_000] {
        let mut rig = archive(messages, |at| format!("chat-{at}"));
        rig.send("unread", 900);
        let (reads, summary) = (rig.counter("segment_reads"), &mut rig.shard.summary);
        let lowered = wire::Topic { history: HOUR, ..summary.topics[0].topic().clone() };
        summary.topics[0].change(&lowered, summary.time);
        pass(&mut rig, 1);
        assert_eq!((rig.counter("held_segments"), rig.check()), (1, 1));
        assert!(rig.counter("segment_reads") - reads <= 32);
    }
}

#[test]
fn a_stream_that_is_read_after_its_checkpoint_costs_one_lookup_and_keeps_what_is_unread() {
    let mut rig = Rig::new(Drive::new(0).open(TINY).unwrap(), NEVER, HISTORY);
    // So many records make a scan dearer than the lookups.
    for name in (0..2_000).map(|at| format!("dormant-{at}")) {
        rig.send(&name, 1);
        rig.commit(&name);
    }
    for round in 1..=4 {
        for at in 0..1_000 {
            rig.send("stream", 100);
            if at % 10 == 9 {
                rig.checkpoint().unwrap();
            }
        }
        rig.commit("stream");
        rig.send("stream", 100);
        rig.chatter(20).unwrap();
        pass(&mut rig, 2 * HISTORY);
        assert_eq!(rig.check(), 1);
        assert!(rig.counter("segment_reads") < 120 * round && rig.counter("held_segments") <= 2);
    }
    assert!(rig.counter("records_scanned") < 4_000);
}

#[test]
fn streams_that_are_read_after_their_checkpoints_go_without_a_lookup() {
    let mut rig = Rig::new(Drive::new(0).open(TINY).unwrap(), NEVER, HISTORY);
    for _ in 0..20 {
        (0..100).for_each(|at| _ = rig.send(&format!("stream-{}", at % 4), 100));
        pass(&mut rig, 1);
        (0..4).for_each(|at| rig.commit(&format!("stream-{at}")));
    }
    assert_eq!(rig.check(), 2_000);
    assert!(rig.counter("index_runs") < 2_000 / 16);
    let reads = rig.counter("segment_reads");
    pass(&mut rig, 2 * HISTORY);
    let counts = ["held_segments", "segment_reads", "records_scanned"].map(|name| rig.counter(name));
    assert_eq!(counts, [1, reads, 0]);
}

#[test]
fn unread_messages_stay_although_a_restart_or_their_number_makes_checkpoints_forget_them() {
    for (channels, restarts) in [(10, true), (8_000, false)] {
        let drive = Drive::new(0);
        let mut rig = Rig::new(drive.open(TINY).unwrap(), NEVER, HISTORY);
        (0..channels).for_each(|at| _ = rig.send(&format!("unread-{at}"), 1));
        rig.checkpoint().unwrap();
        if restarts {
            rig = rig.resume(drive.open(TINY).unwrap());
        }
        rig.chatter(40).unwrap();
        pass(&mut rig, 2 * HISTORY);
        assert!(rig.counter("segments_reclaimed") > 0);
        assert_eq!(rig.check(), channels);
    }
}

#[test]
fn after_a_restart_a_stream_that_has_been_read_costs_one_sample_and_one_more_read() {
    let drive = Drive::new(0);
    let mut rig = Rig::new(drive.open(TINY).unwrap(), NEVER, HISTORY);
    rig.nameless_percent = 0;
    (0..1_000).for_each(|_| _ = rig.send("stream", 100));
    rig.chatter(20).unwrap();
    let mut rig = rig.resume(drive.open(TINY).unwrap());
    rig.commit("stream");
    pass(&mut rig, 2 * HISTORY);
    assert_eq!(["held_segments", "segment_reads"].map(|name| rig.counter(name)), [1, 32 + 1]);
}

#[test]
fn a_scrub_ends_within_a_week_however_much_is_stored_and_although_the_node_restarts_every_day() {
    for messages in [200, 2_000] {
        let (drive, options) = (Drive::new(0), Options { segment_bytes: 128 << 10, ..TINY });
        let mut rig = Rig::new(drive.open(options).unwrap(), NEVER, NEVER);
        rig.send("oldest", 100);
        let oldest = rig.last_entry.1;
        for _ in 0..messages {
            rig.send("chat", 40_000);
            rig.sync().unwrap();
        }
        rig.checkpoint().unwrap();
        crate::jobs::flip(&drive, oldest);
        let mut news = Vec::new();
        for _day in 0..7 {
            let store = drive.open(options).unwrap().store;
            (0..24).for_each(|_| _ = store.scrub_for(Duration::from_hours(1), &mut news).unwrap());
        }
        assert!(!news.is_empty(), "the damage among {messages} messages has not been found");
    }
}
