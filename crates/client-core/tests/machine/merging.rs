//! Commits that nobody waits for are merged, and nothing but their time shows it.

use std::time::Duration;

use runnel_client_core::{CallId, Config, HoldId, HoldOperation, Operation};
use runnel_proto::Code;
use runnel_proto::wire::{Cluster, Topic, event};

use crate::stage::{NOTHING, Stage, at, cluster, config, done, refused};

/// The hold has taken 100 messages and committed the first, with call 2. That was 5 ms ago.
fn streaming_with(config: Config, topic: Topic) -> (Stage, HoldId) {
    let (mut stage, hold) = Stage::holding(config);
    let topics = vec![Topic { name: "default".into(), ..topic }];
    stage.tell(1, event::Kind::Cluster(Cluster { version: 2, topics, ..cluster() }));
    stage.deliver(1, 1..=100);
    stage.take_all(hold);
    commit(&mut stage, hold, 1);
    stage.wait(5);
    assert_eq!(stage.requests(), ["node 1: #2 commit 1"]);
    stage.answer(1, 2, done());
    (stage, hold)
}

fn streaming() -> (Stage, HoldId) {
    streaming_with(config(), Topic::default())
}

fn commit(stage: &mut Stage, hold: HoldId, seq: u64) -> CallId {
    commit_within(stage, hold, seq, 30_000)
}

fn commit_within(stage: &mut Stage, hold: HoldId, seq: u64, millis: u64) -> CallId {
    let call =
        stage.machine.commit_lazily(stage.now, stage.now + Duration::from_millis(millis), hold, at(seq));
    stage.settle();
    call
}

#[test]
fn a_stream_commits_once_in_each_interval_and_every_caller_gets_that_outcome() {
    let (mut stage, hold) = streaming();
    let first = [2, 3, 4].map(|seq| commit(&mut stage, hold, seq));
    stage.wait(240);
    assert_eq!(stage.requests(), NOTHING);
    stage.wait(10);
    assert_eq!(stage.requests(), ["node 1: #3 commit 4"]);
    let second = [5, 6].map(|seq| commit(&mut stage, hold, seq));
    assert_eq!(first.map(|call| stage.outcome(call)), ["waiting"; 3]);
    stage.answer(1, 3, done());
    assert_eq!(first.map(|call| stage.outcome(call)), ["ok"; 3]);

    stage.wait(250);
    assert_eq!(stage.requests(), ["node 1: #4 commit 6"]);
    stage.answer(1, 4, refused(Code::Displaced));
    assert_eq!(second.map(|call| stage.outcome(call)), ["refused DISPLACED"; 2]);
    assert_eq!(stage.machine.stats().queued_calls, 0);
}

#[test]
fn an_awaited_commit_waits_for_no_interval() {
    let (mut stage, hold) = streaming();
    _ = [2, 3].map(|seq| commit(&mut stage, hold, seq));
    stage.machine.hasten_commits(stage.now, hold);
    stage.wait(5);
    assert_eq!(stage.requests(), ["node 1: #3 commit 3"]);
}

#[test]
fn every_other_call_for_the_channel_goes_behind_the_waiting_commits() {
    type Act = fn(&mut Stage, HoldId);
    let cases: [(Act, &str); 6] = [
        (|stage, _| _ = stage.send("reply"), "#4 send reply"),
        (|stage, _| _ = stage.call(Operation::Inspect("chat".into())), "#4 inspect"),
        (|stage, hold| _ = stage.call_hold(hold, HoldOperation::Fail), "#4 fail"),
        (|stage, _| stage.interrupt(1, None), "#4 reattach round 0 after 100"),
        (|stage, hold| stage.machine.release(stage.now, hold), "#4 detach 5 from chat"),
        (|stage, _| stage.machine.close(stage.now, stage.deadline()), "#4 detach 5 from chat"),
    ];
    for (act, line) in cases {
        let (mut stage, hold) = streaming();
        _ = [2, 3].map(|seq| commit(&mut stage, hold, seq));
        act(&mut stage, hold);
        stage.wait(5);
        assert_eq!(stage.requests()[..2], ["node 1: #3 commit 3", &format!("node 1: {line}")]);
    }
}

#[test]
fn a_commit_that_may_be_refused_for_its_position_shares_no_outcome() {
    let (mut stage, hold) = streaming();
    let calls = [2, 101].map(|seq| commit(&mut stage, hold, seq));
    stage.wait(5);
    assert_eq!(stage.requests(), ["node 1: #3 commit 2", "node 1: #4 commit 101"]);
    stage.answer(1, 3, done());
    stage.answer(1, 4, refused(Code::BeyondEnd));
    assert_eq!(calls.map(|call| stage.outcome(call)), ["ok", "refused BEYOND_END"]);
}

#[test]
fn a_lower_commit_does_not_lower_one_that_waits() {
    let (mut stage, hold) = streaming();
    _ = [9, 2].map(|seq| commit(&mut stage, hold, seq));
    stage.wait(5);
    assert_eq!(stage.requests(), ["node 1: #3 commit 9", "node 1: #4 commit 2"]);
}

#[test]
fn the_waiting_commits_of_a_lost_hold_are_refused() {
    let (mut stage, hold) = streaming();
    let calls = [2, 3].map(|seq| commit(&mut stage, hold, seq));
    stage.interrupt(1, Some(Code::Displaced));
    assert_eq!(calls.map(|call| stage.outcome(call)), ["refused DISPLACED"; 2]);
    stage.machine.release(stage.now, hold);
    stage.machine.hasten_commits(stage.now, hold);
    stage.wait(500);
    assert_eq!(stage.requests(), NOTHING);
}

#[test]
fn each_caller_of_a_merged_commit_keeps_its_own_deadline() {
    let (mut stage, hold) = streaming();
    let calls = [(2, 2_000), (3, 2_100), (4, 9_000)]
        .map(|(seq, millis)| commit_within(&mut stage, hold, seq, millis));
    stage.wait(2_000);
    assert_eq!(calls.map(|call| stage.outcome(call)), ["unknown DEADLINE", "waiting", "waiting"]);
    stage.wait(100);
    stage.answer(1, 3, done());
    assert_eq!(calls.map(|call| stage.outcome(call)), ["unknown DEADLINE", "unknown DEADLINE", "ok"]);
}

#[test]
fn no_commit_waits_where_that_could_cost_a_deadline_or_get_a_call_refused() {
    for (config, topic, millis) in [
        (config(), Topic::default(), 100),
        (Config { max_queued_calls: 1, ..config() }, Topic::default(), 30_000),
        (config(), Topic { max_unread_messages: 100, ..Topic::default() }, 30_000),
        (config(), Topic { max_unread_bytes: 1 << 20, ..Topic::default() }, 30_000),
        (config(), Topic { max_topic_unread_bytes: 1 << 20, ..Topic::default() }, 30_000),
    ] {
        let (mut stage, hold) = streaming_with(config, topic);
        commit_within(&mut stage, hold, 2, millis);
        stage.wait(5);
        assert_eq!(stage.requests(), ["node 1: #3 commit 2"]);
    }
}

#[test]
fn a_fast_reader_commits_after_64_messages() {
    let (mut stage, hold) = streaming();
    (2..=66).for_each(|seq| _ = commit(&mut stage, hold, seq));
    stage.wait(5);
    assert_eq!(stage.requests(), ["node 1: #3 commit 65", "node 1: #4 commit 66"]);
}

#[test]
fn a_cancel_ends_a_commit_wherever_it_is_merged_and_no_other() {
    for (wait, cancelled) in [0, 250].into_iter().flat_map(|wait| [0, 1, 2].map(|at| (wait, at))) {
        let (mut stage, hold) = streaming();
        let mut commits = Vec::from([2, 3, 4].map(|seq| commit(&mut stage, hold, seq)));
        stage.wait(wait);
        let cancelled = commits.remove(cancelled);
        stage.machine.cancel(stage.now, &[cancelled].into(), false);
        stage.settle();
        assert_ne!(stage.outcome(cancelled), "waiting");

        stage.wait(10);
        assert_eq!(stage.requests(), ["node 1: #3 commit 4"]);
        stage.answer(1, 3, done());
        assert!(commits.iter().all(|&call| stage.outcome(call) == "ok"));
        assert_eq!(stage.machine.stats().queued_calls, 0);
    }
}
