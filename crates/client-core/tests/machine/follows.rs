//! Follows, which wait on purpose, and leases, of which the machine keeps nothing.

use runnel_client_core::{CallId, Config, LeaseOperation, Operation};
use runnel_proto::limits::MAX_AWAITED;
use runnel_proto::wire::{Empty, Follow, Followed, answer, call, follow::Start};
use runnel_proto::{Code, Token};

use crate::stage::{DEADLINE_MS, SESSION, Stage, at, config, refused, sent};

fn follow(stage: &mut Stage) -> CallId {
    stage.call(Operation::Follow("chat".into(), Follow { wait: 5_000, goes_on: true, ..Follow::default() }))
}

#[test]
fn a_follow_keeps_its_place_in_the_order_and_holds_back_no_window() {
    let mut stage = Stage::new(config());
    stage.send("");
    follow(&mut stage);
    (0..MAX_AWAITED + 1).for_each(|_| _ = stage.send(""));
    stage.opened(1, 1, SESSION);
    assert!(stage.calls().iter().map(|call| call.number).eq(1..=65_536));

    stage.answer(1, 1, sent(1));
    let rest: Vec<_> = stage.calls().iter().map(|call| (call.number, call.awaited)).collect();
    assert_eq!(rest, [(65_537, MAX_AWAITED - 1), (65_538, MAX_AWAITED)]);
}

#[test]
fn follows_and_other_calls_do_not_crowd_each_other_out() {
    let mut stage = Stage::new(Config { max_queued_calls: 1, ..config() });
    let calls = [follow(&mut stage), stage.send("a"), follow(&mut stage), stage.send("b")];
    assert_eq!(
        calls.map(|call| stage.outcome(call)),
        ["waiting", "waiting", "refused OVERLOADED", "refused OVERLOADED"]
    );
}

#[test]
fn a_follow_that_is_sent_again_waits_only_for_what_is_left() {
    let mut stage = Stage::new(config());
    follow(&mut stage);
    for (term, pause, left) in [(2, 1_000, 4_000), (3, 3_000, 1_000), (4, 3_000, 0)] {
        stage.wait(pause);
        stage.elect(2, term);
        let asked = stage.calls().pop().and_then(|call| call.kind);
        assert_eq!(
            asked,
            Some(call::Kind::Follow(Follow { wait: left, goes_on: true, ..Follow::default() }))
        );
    }
}

#[test]
fn a_lease_s_detach_ends_with_its_deadline_and_its_refusals_end_no_hold() {
    let (mut stage, hold) = Stage::holding(config());
    let detach = || Operation::Leased("other".into(), Token(5), LeaseOperation::Detach);
    let calls = [stage.call(detach()), stage.call(detach())];
    stage.answer(1, 2, refused(Code::HoldLost));
    stage.wait(DEADLINE_MS);
    assert_eq!(calls.map(|call| stage.outcome(call)), ["refused HOLD_LOST", "unknown DEADLINE"]);
    assert!(stage.take_all(hold).is_empty());

    stage.requests();
    stage.elect(2, 2);
    assert_eq!(stage.requests(), ["node 2: open", "node 2: #4 reattach round 0 after 0"]);
}

#[test]
fn a_follow_of_the_end_waits_at_the_same_position_after_a_failover() {
    let mut stage = Stage::new(config());
    let asked = Follow { start: Some(Start::AtEnd(Empty {})), wait: 5_000, ..Follow::default() };
    let call = stage.call(Operation::Follow("chat".into(), asked));
    let sent = |stage: &mut Stage| stage.calls().pop().and_then(|call| call.kind);
    stage.opened(1, 1, SESSION);
    assert_eq!(sent(&mut stage), Some(call::Kind::Follow(Follow { wait: 0, ..asked })));
    let end = Followed { after: Some(at(7)), end: Some(at(7)), generation: 3, ..Followed::default() };
    stage.answer(1, 1, answer::Kind::Followed(end.into()));
    stage.wait(1_000);
    stage.elect(2, 2);
    let waiting =
        Follow { start: Some(Start::After(at(7))), generation: Some(3), goes_on: true, wait: 4_000, ..asked };
    assert_eq!(sent(&mut stage), Some(call::Kind::Follow(waiting)));
    assert_eq!(stage.outcome(call), "waiting");
}
