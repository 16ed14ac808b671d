//! A split gives the upper half all that the session had for its channels.

use runnel_client_core::CallId;
use runnel_proto::wire::{self, answer, event};
use runnel_proto::{Code, name};

use crate::stage::{DEADLINE_MS, NOTHING, Stage, config, refused, sent};

/// Shard 2 takes the channel `chat` from shard 1.
fn split(stage: &mut Stage) {
    let first_hash = name::hash(b"", b"chat");
    let child = wire::Shard { id: 2, parent: 1, first_hash, nodes: vec![1, 2, 3], ..wire::Shard::default() };
    stage.cluster.insert_shard(child);
    stage.cluster.version += 1;
    stage.tell(1, event::Kind::Cluster(stage.cluster.clone()));
}

/// Opens the shards that the client asks for, and gives the calls that follow.
fn reopen(stage: &mut Stage) -> Vec<String> {
    stage.open_all(1);
    stage.requests()
}

fn answer_as_child(stage: &mut Stage, number: u64, kind: answer::Kind) {
    stage.tell(1, event::Kind::Answer(wire::Answer { shard: 2, number, kind: Some(kind) }));
}

/// The send `a` has been refused as call 2, and waits out its pause with nothing in flight.
fn paused() -> (Stage, CallId) {
    let (mut stage, _) = Stage::holding(config());
    let send = stage.send("a");
    stage.answer(1, 2, answer::Kind::Refused(runnel_proto::Error::new(Code::Overloaded, "a slow disk")));
    stage.requests();
    (stage, send)
}

#[test]
fn a_send_that_waits_out_an_overload_goes_to_the_upper_half_when_its_pause_ends() {
    let (mut stage, first) = paused();
    split(&mut stage);
    assert_eq!(reopen(&mut stage), ["node 1: #3 reattach round 0 after 0"]);
    stage.send("b");
    stage.wait(10);
    assert_eq!(stage.requests(), ["node 1: #4 send a"]);
    answer_as_child(&mut stage, 4, sent(1));
    assert_eq!(stage.outcome(first), "ok");
    assert_eq!(stage.requests(), ["node 1: #5 send b"]);
}

#[test]
fn the_upper_half_keeps_the_window_of_a_slowed_session() {
    let (mut stage, _) = Stage::holding(config());
    stage.tell(1, event::Kind::SlowDown(Default::default()));
    for body in ["a", "b", "c", "d", "e", "f"] {
        stage.send(body);
    }
    let in_flight = stage.requests();
    assert_eq!(in_flight.len(), 4);
    split(&mut stage);
    assert_eq!(reopen(&mut stage), [in_flight, vec!["node 1: #6 reattach round 0 after 0".into()]].concat());
    answer_as_child(&mut stage, 2, sent(1));
    assert_eq!(stage.requests(), ["node 1: #7 send e"]);
}

#[test]
fn a_send_that_expires_in_the_upper_half_names_the_overload_s_cause() {
    let (mut stage, _) = paused();
    split(&mut stage);
    let operation = runnel_client_core::Operation::Send("chat".into(), "b".into(), Vec::new());
    let deadline = stage.now + std::time::Duration::from_millis(DEADLINE_MS / 2);
    let hasty = stage.machine.call(stage.now, deadline, operation);
    stage.wait(DEADLINE_MS / 2);
    assert!(format!("{:?}", stage.ending(hasty)).contains("a slow disk"));
}

#[test]
fn a_postponed_detach_goes_to_the_upper_half() {
    let (mut stage, hold) = Stage::holding(config());
    stage.machine.detach(stage.now, stage.deadline(), hold);
    stage.settle();
    stage.answer(1, 2, refused(Code::Overloaded));
    stage.requests();
    split(&mut stage);
    assert_eq!(stage.requests(), NOTHING);
    stage.wait(1_000);
    assert_eq!(Vec::from_iter(stage.opens().iter().map(|open| open.shard)), [2]);
    assert_eq!(reopen(&mut stage), ["node 1: #3 detach 5 from chat"]);
}

#[test]
fn a_split_that_a_salvage_has_undone_ends_its_calls_and_later_ones_go_to_the_parent() {
    let (mut stage, _) = Stage::holding(config());
    let before = stage.cluster.clone();
    split(&mut stage);
    reopen(&mut stage);
    let lost = stage.send("a");
    stage.requests();

    stage.cluster = wire::Cluster { epoch: 7, version: 1 << 40, ..before };
    stage.tell(1, event::Kind::Cluster(stage.cluster.clone()));
    assert_eq!(stage.outcome(lost), "unknown SESSION_FORGOTTEN");
    let later = stage.send("b");
    assert_eq!(reopen(&mut stage), ["node 1: #2 send b"]);
    stage.answer(1, 2, sent(1));
    assert_eq!(stage.outcome(later), "ok");
}

#[test]
fn a_follow_goes_on_at_the_parent_when_a_salvage_has_undone_the_split() {
    [false, true].into_iter().for_each(follow_through_a_salvage);
}

fn follow_through_a_salvage(goes_on: bool) {
    let (mut stage, _) = Stage::holding(config());
    let before = stage.cluster.clone();
    split(&mut stage);
    reopen(&mut stage);
    let follow = wire::Follow { wait: 5_000, goes_on, ..wire::Follow::default() };
    let follow = stage.call(runnel_client_core::Operation::Follow("chat".into(), follow));
    stage.calls();

    stage.cluster = wire::Cluster { epoch: 7, version: 1 << 40, ..before };
    stage.tell(1, event::Kind::Cluster(stage.cluster.clone()));
    stage.open_all(1);
    assert_eq!(Vec::from_iter(stage.calls().iter().map(|call| call.shard)), [1]);
    // One that does not go on looks before it waits.
    for number in 2..if goes_on { 3 } else { 4 } {
        assert_eq!(stage.outcome(follow), "waiting");
        stage.answer(1, number, answer::Kind::Followed(Default::default()));
    }
    assert_eq!(stage.outcome(follow), "ok");
}
