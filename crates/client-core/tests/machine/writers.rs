//! A writer stores the start of what it is given, paces its application, and has one outcome.

use std::time::Duration;

use runnel_client_core::{CallId, Config, Ending, Reply, Until, WriterId};
use runnel_proto::Code;
use runnel_proto::limits::MAX_MESSAGE_BYTES;

use crate::stage::{DEADLINE_MS, NOTHING, Stage, at, config, refused, sent};

/// The shard is open at node 1, and the next call gets the number 2.
fn writing(config: Config) -> (Stage, WriterId) {
    let mut stage = Stage::holding(config).0;
    let writer = stage.machine.open_writer("chat".into());
    (stage, writer)
}

fn write_now(stage: &mut Stage, writer: WriterId, bodies: &[&str]) {
    for &body in bodies {
        stage.machine.write(stage.now, stage.deadline(), writer, body.to_owned().into(), Vec::new());
    }
    stage.settle();
}

fn write(stage: &mut Stage, writer: WriterId, bodies: &[&str]) {
    write_now(stage, writer, bodies);
    stage.wait(5);
}

fn wait(stage: &mut Stage, writer: WriterId, until: Until) -> CallId {
    let call = stage.machine.await_writer(writer, until);
    stage.settle();
    call
}

#[test]
fn a_flush_waits_through_a_failover_for_the_messages_before_it_and_no_others() {
    let (mut stage, writer) = writing(Config { independent_sends: true, ..config() });
    write(&mut stage, writer, &["a", "b"]);
    let flush = wait(&mut stage, writer, Until::Stored);
    write(&mut stage, writer, &["c"]);
    assert_eq!(Vec::from_iter(stage.calls().iter().map(|call| call.previous)), [0, 2, 3]);
    stage.answer(1, 2, sent(1));
    stage.elect(2, 2);
    assert_eq!(stage.outcome(flush), "waiting");
    stage.answer(2, 3, sent(2));
    assert_eq!(stage.ending(flush), &Ending::Done(Ok(Reply::Sent(at(2)))));
    assert_eq!(stage.machine.stored(writer), 2);
}

#[test]
fn a_refusal_ends_the_writer_and_blocks_the_channel_until_it_is_seen() {
    let (mut stage, writer) = writing(config());
    stage.is_attentive = false;
    write(&mut stage, writer, &["a", "b", "c"]);
    stage.answer(1, 2, sent(1));
    stage.answer(1, 3, refused(Code::LimitReached));
    stage.requests();
    assert!(stage.machine.must_wait(writer));
    let [room, flush] = [Until::Room, Until::Stored].map(|until| wait(&mut stage, writer, until));
    assert_eq!([room, flush].map(|call| stage.outcome(call)), ["refused LIMIT_REACHED"; 2]);
    assert_eq!(stage.machine.stored(writer), 1);

    stage.machine.handle_discarded(room);
    let ignorant = stage.send("in ignorance");
    stage.machine.handle_discarded(ignorant);
    stage.machine.handle_reported(flush);
    write(&mut stage, writer, &["d"]);
    stage.send("b");
    assert_eq!(stage.requests(), ["node 1: #5 send b"]);
}

#[test]
fn nothing_is_sent_behind_a_message_that_may_be_missing() {
    let (mut stage, writer) = writing(config());
    write(&mut stage, writer, &["a"]);
    stage.wait(DEADLINE_MS);
    stage.requests();
    write(&mut stage, writer, &["b"]);
    let flush = wait(&mut stage, writer, Until::Stored);
    assert_eq!(stage.outcome(flush), "unknown DEADLINE");
    assert_eq!(stage.requests(), NOTHING);
}

#[test]
fn the_outcome_is_that_of_the_earliest_message_although_a_later_one_failed_sooner() {
    let (mut stage, writer) = writing(config());
    write(&mut stage, writer, &["a", &"x".repeat(MAX_MESSAGE_BYTES + 1)]);
    let waits = [Until::Room, Until::Stored].map(|until| wait(&mut stage, writer, until));
    assert_eq!(waits.map(|call| stage.outcome(call)), ["waiting"; 2]);
    stage.wait(DEADLINE_MS);
    assert_eq!(waits.map(|call| stage.outcome(call)), ["unknown DEADLINE"; 2]);
}

#[test]
fn a_writer_has_room_for_so_many_messages_or_bytes() {
    for (count, body) in [(1_024, "a"), (4, &"x".repeat(MAX_MESSAGE_BYTES))] {
        let (mut stage, writer) = writing(config());
        write(&mut stage, writer, &vec![body; count - 1]);
        assert!(!stage.machine.must_wait(writer));
        write(&mut stage, writer, &[body]);
        let room = wait(&mut stage, writer, Until::Room);
        assert_eq!(stage.outcome(room), "waiting");
        stage.answer(1, 2, sent(1));
        assert_eq!(stage.outcome(room), "ok");
    }
}

#[test]
fn a_writer_waits_out_an_overload() {
    let (mut stage, writer) = writing(config());
    write(&mut stage, writer, &["a"]);
    stage.answer(1, 2, refused(Code::Overloaded));
    assert!(stage.machine.must_wait(writer));
    let room = wait(&mut stage, writer, Until::Room);
    stage.wait(1_000);
    stage.answer(1, 3, sent(1));
    assert_eq!(stage.outcome(room), "ok");
}

#[test]
fn a_full_client_refuses_only_a_writer_that_does_not_wait() {
    let (mut stage, writer) = writing(Config { max_queued_calls: 1, ..config() });
    write(&mut stage, writer, &["a", "b"]);
    wait(&mut stage, writer, Until::Room);
    write(&mut stage, writer, &["c"]);
    let room = wait(&mut stage, writer, Until::Room);
    assert_eq!(stage.requests(), ["node 1: #2 send a", "node 1: #3 send b"]);
    stage.answer(1, 2, sent(1));
    stage.answer(1, 3, sent(2));
    assert_eq!((stage.outcome(room), stage.machine.stored(writer)), ("refused OVERLOADED".into(), 2));
}

#[test]
fn messages_leave_together_every_5_ms_unless_the_writers_were_quiet_or_flush() {
    let (mut stage, writer) = writing(config());
    write_now(&mut stage, writer, &["a"]);
    for body in ["b", "c"] {
        stage.wait(2);
        write_now(&mut stage, writer, &[body]);
    }
    assert_eq!(stage.requests(), ["node 1: #2 send a"]);
    stage.wait(1);
    write_now(&mut stage, writer, &["d"]);
    assert_eq!(stage.requests(), ["node 1: #3 send b", "node 1: #4 send c"]);
    wait(&mut stage, writer, Until::Stored);
    assert_eq!(stage.requests(), ["node 1: #5 send d"]);
}

#[test]
fn a_released_writer_blocks_nothing() {
    let (mut stage, writer) = writing(config());
    write(&mut stage, writer, &["a", "b"]);
    stage.machine.release_writer(writer);
    stage.answer(1, 2, refused(Code::LimitReached));
    stage.send("c");
    assert_eq!(stage.requests().last().unwrap(), "node 1: #4 send c");
}

#[test]
fn closing_ends_every_wait() {
    let (mut stage, writer) = writing(config());
    let late = stage.machine.open_writer("other".into());
    write(&mut stage, writer, &["a"]);
    stage.machine.close(stage.now, stage.now + Duration::from_secs(1));
    write(&mut stage, late, &["b"]);
    let flushes = [writer, late].map(|writer| wait(&mut stage, writer, Until::Stored));
    stage.wait(1_000);
    assert_eq!(flushes.map(|call| stage.outcome(call)), ["unknown CLOSED", "refused CLOSED"]);
}

#[test]
fn seeing_an_unknown_outcome_frees_the_channel_of_a_refusal_behind_it() {
    let (mut stage, writer) = writing(config());
    write(&mut stage, writer, &["a", &"x".repeat(MAX_MESSAGE_BYTES + 1)]);
    stage.wait(DEADLINE_MS);
    let flush = wait(&mut stage, writer, Until::Stored);
    let next = stage.send("b");
    assert_eq!([flush, next].map(|call| stage.outcome(call)), ["unknown DEADLINE", "waiting"]);
}

#[test]
fn with_a_flush_interval_the_first_message_goes_at_once_and_the_next_ones_together() {
    let (mut stage, writer) = writing(config());
    stage.machine.set_flush_interval(stage.now, writer, Duration::from_millis(100));
    let mut sent_after = |bodies: &[&str], millis| {
        write_now(&mut stage, writer, bodies);
        stage.wait(millis);
        stage.calls().len()
    };
    assert_eq!([sent_after(&["a"], 0), sent_after(&["b"], 50), sent_after(&["c"], 49)], [1, 0, 0]);
    assert_eq!([sent_after(&[], 1), sent_after(&[], 100), sent_after(&["after a pause"], 0)], [2, 0, 1]);
}

#[test]
fn a_flush_a_later_call_and_closing_do_not_wait_for_the_flush_interval() {
    let acts: [fn(&mut Stage, WriterId); 3] = [
        |stage, writer| _ = wait(stage, writer, Until::Stored),
        |stage, _| _ = stage.send("later"),
        |stage, _| stage.machine.close(stage.now, stage.deadline()),
    ];
    for act in acts {
        let (mut stage, writer) = writing(config());
        stage.machine.set_flush_interval(stage.now, writer, Duration::from_secs(1));
        write_now(&mut stage, writer, &["a"]);
        write_now(&mut stage, writer, &["b"]);
        assert_eq!(stage.calls().len(), 1);
        act(&mut stage, writer);
        stage.settle();
        assert_eq!(stage.calls()[0].number, 3);
    }
}

#[test]
fn a_message_that_is_a_call_is_refused_behind_one_that_ended_as_unknown() {
    let (mut stage, writer) = writing(config());
    let send = |stage: &mut Stage| {
        let call = stage.machine.write_as_call(stage.now, stage.deadline(), writer, "a".into(), Vec::new());
        stage.settle();
        stage.wait(5);
        call
    };
    let [first, second] = [(); 2].map(|()| send(&mut stage));
    stage.answer(1, 2, sent(1));
    assert_eq!(stage.ending(first), &Ending::Done(Ok(Reply::Sent(at(1)))));
    stage.wait(DEADLINE_MS);
    assert!(matches!(stage.ending(second), Ending::Done(Err(runnel_client_core::Failure::Unknown(_)))));
    let third = send(&mut stage);
    assert!(matches!(stage.ending(third), Ending::Done(Err(it)) if it.code() == Code::EarlierSendRefused));
}

#[test]
fn a_writer_that_has_stored_something_sends_no_more_to_a_shard_that_has_forgotten_the_client() {
    let (mut stage, writer) = writing(config());
    write(&mut stage, writer, &["not "]);
    stage.answer(1, 2, sent(1));
    stage.tell(2, runnel_proto::wire::event::Kind::Route(crate::stage::route(2, 2)));
    write(&mut stage, writer, &["pay"]);
    let flush = wait(&mut stage, writer, Until::Stored);
    stage.requests();
    stage.opened(2, 2, crate::stage::SESSION + 1);
    assert_eq!((stage.outcome(flush), stage.requests()), ("unknown SESSION_FORGOTTEN".into(), vec![]));
}

#[test]
fn a_quiet_writer_keeps_its_shard_open_so_that_it_is_not_forgotten() {
    let mut stage = Stage::new(config());
    let writer = stage.machine.open_writer("chat".into());
    write(&mut stage, writer, &["a"]);
    stage.opened(1, 1, crate::stage::SESSION);
    stage.answer(1, 1, sent(1));
    let elect = |stage: &mut Stage, node: u32| {
        stage.requests();
        stage.tell(node, runnel_proto::wire::event::Kind::Route(crate::stage::route(node.into(), node)));
        stage.requests()
    };
    assert_eq!(elect(&mut stage, 2), ["node 2: open"]);
    stage.opened(2, 2, crate::stage::SESSION);
    stage.machine.release_writer(writer);
    assert_eq!(elect(&mut stage, 3), NOTHING);
}
