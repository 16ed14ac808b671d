//! What reaches the application through a hold, and what does not.

use std::time::Duration;

use runnel_client_core::{Config, HoldOperation, Operation, Suspension};
use runnel_proto::Code;
use runnel_proto::limits::MAX_AWAITED;
use runnel_proto::wire::{self, answer, event};

use crate::stage::{DEADLINE_MS, NOTHING, SESSION, Stage, at, config, done, held, refused};

const SUSPEND: HoldOperation = HoldOperation::Suspend(Suspension::For(Duration::from_secs(1)));

#[test]
fn an_attach_or_a_lease_that_the_node_calls_unknown_is_unknown() {
    let mut stage = Stage::new(config());
    let operations =
        [Operation::Attach("chat".into()), Operation::Lease("other".into(), Duration::from_secs(9))];
    let calls = operations.map(|operation| stage.call(operation));
    stage.opened(1, 1, SESSION);
    stage.requests();
    for (number, call) in (1..).zip(calls) {
        stage.answer(1, number, answer::Kind::Unknown(Code::HoldLost.into()));
        assert_eq!(stage.outcome(call), "unknown HOLD_LOST");
    }
}

#[test]
fn a_failover_shows_neither_a_gap_nor_a_repeat() {
    let (mut stage, hold) = Stage::holding(config());
    stage.deliver(1, 1..=3);
    assert_eq!(stage.take(hold, 2), ["1 in round 0", "2 in round 0"]);

    stage.elect(2, 2);
    assert_eq!(stage.requests(), ["node 2: open", "node 2: #2 reattach round 0 after 2"]);
    stage.deliver(1, [4]);
    stage.answer(2, 2, held(5, 0));
    stage.deliver(1, [5]);
    stage.deliver(2, 3..=4);
    assert_eq!(stage.take_all(hold), ["3 in round 0", "4 in round 0"]);
}

#[test]
fn nothing_comes_out_from_the_moment_the_holder_suspends_or_fails() {
    for (operation, line) in [(SUSPEND, "node 1: #2 suspend"), (HoldOperation::Fail, "node 1: #2 fail")] {
        let (mut stage, hold) = Stage::holding(config());
        stage.deliver(1, 1..=2);
        stage.take(hold, 1);
        stage.call_hold(hold, operation);
        stage.deliver(1, [3]);
        assert_eq!(stage.take_all(hold), NOTHING);
        assert_eq!(stage.requests(), [line, "node 1: #3 reattach round 0 after 1"]);

        stage.answer(1, 2, answer::Kind::Paused(wire::Paused::default()));
        stage.answer(1, 3, held(5, 1));
        stage.deliver(1, [1]);
        assert_eq!(stage.take_all(hold), ["handed back for round 1", "1 in round 1"]);
    }
}

#[test]
fn a_refused_suspend_leaves_the_hold_where_it_was() {
    let (mut stage, hold) = Stage::holding(config());
    stage.deliver(1, 1..=2);
    stage.take(hold, 1);
    stage.call_hold(hold, SUSPEND);
    stage.answer(1, 2, refused(Code::Overloaded));
    stage.answer(1, 3, held(5, 0));
    stage.deliver(1, [2]);
    assert_eq!(stage.take_all(hold), ["2 in round 0"]);
}

#[test]
fn only_the_latest_reattach_ends_a_restart() {
    let (mut stage, hold) = Stage::holding(config());
    stage.deliver(1, [1]);
    stage.interrupt(1, None);
    stage.call_hold(hold, SUSPEND);
    stage.answer(1, 2, held(5, 1));
    stage.deliver(1, [1]);
    assert_eq!(stage.take_all(hold), NOTHING);
    stage.answer(1, 4, held(5, 2));
    assert_eq!(stage.take_all(hold), ["handed back for round 2"]);
}

#[test]
fn a_new_round_forgets_what_was_taken_but_not_its_own_news() {
    let (mut stage, hold) = Stage::holding(config());
    stage.deliver(1, 1..=2);
    stage.take_all(hold);
    stage.interrupt(1, None);
    stage.answer(1, 2, held(5, 1));
    stage.requests();

    stage.elect(2, 2);
    assert_eq!(stage.requests(), ["node 2: open", "node 2: #3 reattach round 1 after 0"]);
    assert_eq!(stage.take_all(hold), ["handed back for round 1"]);
}

#[test]
fn a_commit_that_crosses_a_redelivery_is_not_followed_by_what_it_covers() {
    let (mut stage, hold) = Stage::holding(config());
    stage.deliver(1, 1..=2);
    stage.take_all(hold);
    stage.interrupt(1, None);
    stage.call_hold(hold, HoldOperation::Commit(at(2)));
    stage.wait(5);
    stage.answer(1, 2, held(5, 1));
    stage.deliver(1, 1..=3);
    stage.answer(1, 3, done());
    assert_eq!(stage.take_all(hold), ["handed back for round 1", "3 in round 1"]);
}

#[test]
fn a_displaced_hold_drops_its_buffer_and_never_comes_back() {
    let displacements: [fn(&mut Stage, _); 3] = [
        |stage, _| stage.interrupt(1, Some(Code::Displaced)),
        |stage, hold| {
            stage.call_hold(hold, HoldOperation::Commit(at(1)));
            stage.wait(5);
            stage.answer(1, 2, refused(Code::Displaced));
        },
        |stage, _| {
            stage.elect(2, 2);
            stage.answer(2, 2, refused(Code::Displaced));
        },
    ];
    for displace in displacements {
        let (mut stage, hold) = Stage::holding(config());
        stage.deliver(1, 1..=2);
        displace(&mut stage, hold);
        assert_eq!(stage.take_all(hold), ["lost DISPLACED"]);
        let commit = stage.call_hold(hold, HoldOperation::Commit(at(2)));
        assert_eq!(stage.outcome(commit), "refused DISPLACED");

        stage.requests();
        stage.elect(3, 3);
        stage.machine.release(stage.now, hold);
        stage.wait(100);
        assert_eq!(stage.requests(), NOTHING);
    }
}

#[test]
fn a_reattach_that_meets_overload_is_made_again() {
    let (mut stage, hold) = Stage::holding(config());
    stage.interrupt(1, None);
    stage.answer(1, 2, refused(Code::Overloaded));
    stage.requests();
    stage.wait(100);
    assert_eq!(stage.requests(), ["node 1: #3 reattach round 0 after 0"]);
    assert_eq!(stage.take_all(hold), NOTHING);
}

#[test]
fn a_detach_that_meets_overload_is_made_again() {
    let (mut stage, hold) = Stage::holding(config());
    let detach = stage.machine.detach(stage.now, stage.deadline(), hold);
    stage.settle();
    stage.answer(1, 2, refused(Code::Overloaded));
    assert_eq!(stage.outcome(detach), "unknown OVERLOADED");
    stage.wait(105);
    assert_eq!(stage.requests(), ["node 1: #2 detach 5 from chat", "node 1: #3 detach 5 from chat"]);
}

#[test]
fn an_attach_that_is_answered_after_its_deadline_is_detached() {
    let (mut stage, _) = Stage::holding(config());
    let attach = stage.call(Operation::Attach("other".into()));
    stage.wait(DEADLINE_MS);
    assert_eq!(stage.outcome(attach), "unknown DEADLINE");
    stage.answer(1, 2, held(6, 0));
    stage.wait(5);
    assert_eq!(stage.requests(), ["node 1: #2 attach other", "node 1: #3 detach 6 from other"]);
}

#[test]
fn a_detach_outlasts_its_deadline() {
    let (mut stage, hold) = Stage::holding(config());
    stage.stalled.insert(1);
    let detach = stage.machine.detach(stage.now, stage.deadline(), hold);
    stage.wait(DEADLINE_MS);
    assert_eq!(stage.outcome(detach), "unknown DEADLINE");
    stage.elect(2, 2);
    assert_eq!(stage.requests().last().unwrap(), "node 2: #2 detach 5 from chat");
    stage.answer(2, 2, done());
}

#[test]
fn credit_is_for_what_is_taken_and_not_for_what_has_arrived() {
    let (mut stage, hold) = Stage::holding(Config { window: 400, ..config() });
    stage.deliver(1, 1..=4);
    stage.take(hold, 1);
    stage.wait(100);
    assert_eq!(stage.requests(), NOTHING);
    stage.take(hold, 2);
    stage.wait(5);
    assert_eq!(stage.requests(), ["node 1: credit 300"]);

    stage.deliver(1, 5..=7);
    stage.take_all(hold);
    assert_eq!(stage.requests(), ["node 1: credit 400"], "a whole window does not wait");
}

#[test]
fn a_restart_forgets_the_credit_that_was_due() {
    let (mut stage, hold) = Stage::holding(Config { window: 400, ..config() });
    stage.deliver(1, 1..=2);
    stage.take_all(hold);
    stage.interrupt(1, None);
    stage.wait(100);
    assert_eq!(stage.requests(), ["node 1: #2 reattach round 0 after 2"]);
}

#[test]
fn a_commit_rides_with_the_next_urgent_call_or_goes_alone_after_a_while() {
    let (mut stage, hold) = Stage::holding(config());
    stage.call_hold(hold, HoldOperation::Commit(at(1)));
    stage.wait(4);
    assert_eq!(stage.requests(), NOTHING);
    stage.send("a");
    assert_eq!(stage.requests(), ["node 1: #2 commit 1", "node 1: #3 send a"]);

    stage.call_hold(hold, HoldOperation::Commit(at(2)));
    stage.wait(4);
    stage.call_hold(hold, HoldOperation::Commit(at(3)));
    assert_eq!(stage.requests(), NOTHING);
    stage.wait(1);
    assert_eq!(stage.requests(), ["node 1: #4 commit 2", "node 1: #5 commit 3"]);
}

#[test]
fn a_hold_is_announced_once_for_each_take() {
    let (mut stage, hold) = Stage::holding(config());
    stage.deliver(1, 1..=2);
    assert_eq!(stage.readable, [hold]);
    stage.take(hold, 1);
    assert_eq!(stage.readable, [hold; 2]);
    stage.take(hold, 1);
    assert_eq!(stage.readable, [hold; 2]);
}

#[test]
fn a_hundred_thousand_holds_are_reattached_within_the_awaited_limit() {
    const HOLDS: u64 = 100_000;
    let mut stage = Stage::new(config());
    for number in 1..=HOLDS {
        stage.call(Operation::Attach(format!("chat-{number}").into()));
        stage.opened(1, 1, SESSION);
        stage.answer(1, number, held(number, 0));
    }
    stage.calls();

    stage.elect(2, 2);
    let mut tokens = Vec::new();
    while let calls = stage.calls()
        && !calls.is_empty()
    {
        for call in calls {
            assert!(call.awaited <= MAX_AWAITED);
            tokens.push(call.token);
            stage.answer(2, call.number, held(call.token, 0));
        }
    }
    assert!(tokens.into_iter().eq(1..=HOLDS));
}

#[test]
fn idle_holds_wait_to_be_invited_and_calls_do_not_wait_for_them() {
    let (mut stage, _) = Stage::holding(config());
    for token in 6..=9 {
        stage.call(Operation::Attach(format!("chat-{token}").into()));
        stage.answer(1, token - 4, held(token, 0));
    }
    stage.deliver(1, [1]);
    stage.calls();
    let tokens = |stage: &mut Stage| stage.calls().iter().map(|call| call.token).collect::<Vec<_>>();
    let invite = |tokens: &[u64], others| {
        event::Kind::Invite(wire::Invite {
            shard: 1,
            tokens: tokens.into(),
            others,
            wants_report: others > 0,
        })
    };

    stage.invites = true;
    stage.elect(2, 2);
    stage.send("a");
    assert_eq!(tokens(&mut stage), [5, 0], "only the hold with a buffered message is ahead of the send");
    stage.tell(2, invite(&[8, 8, 5, 77], 0));
    assert_eq!(tokens(&mut stage), [8]);
    stage.tell(2, invite(&[], 1));
    assert_eq!(stage.requests(), ["node 2: #9 reattach round 0 after 0", "node 2: 2 deferred"]);
    stage.tell(2, invite(&[], 16));
    assert_eq!(tokens(&mut stage), [7, 9]);
}

#[test]
fn a_deferred_hold_that_has_been_let_go_of_is_not_reattached() {
    let (mut stage, hold) = Stage::holding(config());
    stage.invites = true;
    stage.elect(2, 2);
    stage.machine.release(stage.now, hold);
    stage.tell(
        2,
        event::Kind::Invite(wire::Invite { shard: 1, tokens: vec![5], others: 1, wants_report: true }),
    );
    assert_eq!(stage.requests(), ["node 2: open", "node 2: #2 detach 5 from chat", "node 2: 0 deferred"]);
}
