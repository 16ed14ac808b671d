//! Order, retries, deadlines and the three outcomes.

use runnel_client_core::{Channel, Config, Ending, HoldOperation, Operation, Reply};
use runnel_proto::Code;
use runnel_proto::limits::{MAX_AWAITED, MAX_HEADERS, MAX_MESSAGE_BYTES};
use runnel_proto::wire::Header;
use runnel_proto::wire::event;

use crate::stage::{DEADLINE_MS, NOTHING, SESSION, Stage, at, config, done, held, refused, route, sent};

#[test]
fn calls_made_before_the_cluster_is_known_keep_their_order() {
    let mut stage = Stage::new(config());
    stage.down.insert(1);
    let [first, second] = ["a", "b"].map(|body| stage.send(body));
    stage.down.clear();
    stage.wait(250);
    stage.opened(1, 1, SESSION);
    assert_eq!(stage.requests(), ["node 1: open", "node 1: #1 send a", "node 1: #2 send b"]);

    stage.answer(1, 2, sent(2));
    assert_eq!(stage.outcome(first), "waiting");
    assert_eq!(stage.ending(second), &Ending::Done(Ok(Reply::Sent(at(2)))));
}

#[test]
fn a_failover_repeats_what_is_unanswered_under_its_old_number() {
    let mut stage = Stage::new(config());
    let calls = ["a", "b", "c"].map(|body| stage.send(body));
    stage.opened(1, 1, SESSION);
    stage.answer(1, 2, sent(2));
    stage.requests();

    stage.elect(2, 2);
    stage.send("d");
    assert_eq!(
        stage.requests(),
        ["node 2: open", "node 2: #1 send a", "node 2: #3 send c", "node 2: #4 send d"]
    );
    stage.answer(1, 1, refused(Code::Overloaded));
    assert_eq!(stage.outcome(calls[0]), "waiting", "the old leader is no longer heeded");
    stage.answer(2, 1, sent(1));
    stage.answer(2, 3, refused(Code::LimitReached));
    assert_eq!(calls.map(|call| stage.outcome(call)), ["ok", "ok", "refused LIMIT_REACHED"]);
}

#[test]
fn at_its_deadline_a_call_is_unknown_only_if_it_may_have_changed_something() {
    let (mut stage, _) = Stage::holding(config());
    let (left, looked) = (stage.send("a"), stage.call(Operation::Inspect("other".into())));
    stage.stalled.insert(1);
    let stayed = stage.send("b");
    stage.wait(DEADLINE_MS - 1);
    assert_eq!(stage.outcome(left), "waiting");
    stage.wait(1);
    assert_eq!(stage.outcome(left), "unknown DEADLINE");
    assert_eq!(stage.outcome(looked), "refused UNAVAILABLE");
    assert_eq!(stage.outcome(stayed), "refused UNAVAILABLE");

    stage.elect(2, 2);
    let numbers: Vec<_> = stage.calls().iter().map(|call| call.number).collect();
    assert_eq!(numbers, [2, 3, 5], "only the reattach follows the two that had left");
}

#[test]
fn a_client_that_reaches_no_node_says_why() {
    let mut stage = Stage::new(config());
    stage.down.insert(1);
    let call = stage.call(Operation::Ready);
    stage.wait(DEADLINE_MS);
    let Ending::Done(Err(failure)) = stage.ending(call) else { panic!() };
    assert_eq!(failure.to_string(), "refused: no node was reached; node:1: connection refused (UNAVAILABLE)");
}

#[test]
fn a_forgotten_session_repeats_nothing_that_may_have_taken_effect() {
    let (mut stage, hold) = Stage::holding(config());
    let (left, looked) = (stage.send("a"), stage.call(Operation::Inspect("other".into())));
    stage.deliver(1, [1]);
    stage.tell(2, event::Kind::Route(route(2, 2)));
    let stayed = stage.send("b");
    stage.requests();

    stage.opened(2, 2, SESSION + 1);
    assert_eq!(stage.requests(), ["node 2: #3 inspect", "node 2: #4 send b"]);
    assert_eq!(
        [left, looked, stayed].map(|call| stage.outcome(call)),
        ["unknown SESSION_FORGOTTEN", "waiting", "waiting"]
    );
    assert_eq!(stage.take_all(hold), ["lost SESSION_FORGOTTEN"]);
}

#[test]
fn calls_wait_their_turn_beyond_the_awaited_limit() {
    let mut stage = Stage::new(config());
    for _ in 0..MAX_AWAITED + 3 {
        stage.send("");
    }
    stage.opened(1, 1, SESSION);
    let calls = stage.calls();
    assert!(calls.iter().map(|call| call.awaited).eq(0..=MAX_AWAITED));

    stage.answer(1, 2, sent(2));
    assert_eq!(stage.requests(), NOTHING);
    stage.answer(1, 1, sent(1));
    let rest: Vec<_> = stage.calls().iter().map(|call| (call.number, call.awaited)).collect();
    assert_eq!(rest, [(65_537, MAX_AWAITED - 1), (65_538, MAX_AWAITED)]);
}

#[test]
fn bad_calls_are_refused_without_a_word_to_any_node() {
    let (mut stage, _) = Stage::holding(config());
    let send = |channel: Channel, bytes, headers| Operation::Send(channel, vec![0; bytes].into(), headers);
    let header = Header { name: "h".into(), ..Header::default() };
    for (operation, outcome) in [
        (send("".into(), 0, vec![]), "refused BAD_NAME"),
        (send("x".repeat(256).into(), 0, vec![]), "refused BAD_NAME"),
        (send(("a/b", "chat").into(), 0, vec![]), "refused BAD_NAME"),
        (Operation::Attach(Channel::new("chat").for_group("a b")), "refused BAD_NAME"),
        (Operation::DeleteTopic(String::new()), "refused BAD_NAME"),
        (send("chat".into(), MAX_MESSAGE_BYTES, vec![header.clone()]), "refused MESSAGE_TOO_LARGE"),
        (send("chat".into(), 0, vec![header; MAX_HEADERS + 1]), "refused MESSAGE_TOO_LARGE"),
    ] {
        let call = stage.call(operation);
        assert_eq!(stage.outcome(call), outcome);
    }
    assert_eq!(stage.requests(), NOTHING);
    stage.call(send("x".repeat(255).into(), MAX_MESSAGE_BYTES, vec![]));
    assert_eq!(stage.calls().len(), 1);
}

#[test]
fn a_full_queue_refuses_calls_until_answers_make_room() {
    let (mut stage, hold) = Stage::holding(Config { max_queued_calls: 2, max_queued_bytes: 4, ..config() });
    let commit = HoldOperation::Commit(at(1));
    let calls =
        [stage.send("four"), stage.send("x"), stage.call_hold(hold, commit), stage.call_hold(hold, commit)];
    assert_eq!(
        calls.map(|call| stage.outcome(call)),
        ["waiting", "refused OVERLOADED", "waiting", "refused OVERLOADED"]
    );
    stage.answer(1, 2, sent(1));
    let call = stage.send("x");
    assert_eq!(stage.outcome(call), "waiting");
}

#[test]
fn an_answer_that_does_not_fit_an_attach_leaves_it_unknown() {
    let (mut stage, _) = Stage::holding(config());
    let attach = stage.call(Operation::Attach("other".into()));
    stage.answer(1, 2, done());
    assert_eq!(stage.outcome(attach), "unknown BAD_FRAME");
}

#[test]
fn closing_detaches_and_waits_for_the_calls_made_before() {
    let (mut stage, hold) = Stage::holding(config());
    let commit = stage.call_hold(hold, HoldOperation::Commit(at(1)));
    let attach = stage.call(Operation::Attach("other".into()));
    stage.machine.close(stage.now, stage.deadline());
    let late = stage.send("late");
    assert_eq!(stage.outcome(late), "refused CLOSED");
    assert_eq!(stage.take_all(hold), ["lost CLOSED"]);
    assert_eq!(
        stage.requests(),
        ["node 1: #2 commit 1", "node 1: #3 attach other", "node 1: #4 detach 5 from chat"]
    );

    stage.answer(1, 2, done());
    stage.answer(1, 3, held(6, 0));
    stage.answer(1, 4, done());
    assert_eq!(stage.requests(), ["node 1: #5 detach 6 from other"]);
    assert!(!stage.is_closed);
    stage.answer(1, 5, done());
    assert!(stage.is_closed && stage.connections.is_empty() && stage.machine.poll_timeout().is_none());
    assert_eq!(stage.outcome(commit), "ok");
    assert_eq!(stage.take_all(stage.hold_of(attach)), ["lost CLOSED"]);
}

#[test]
fn aborting_ends_every_call_truthfully() {
    let (mut stage, hold) = Stage::holding(config());
    let left = stage.send("a");
    let lingering = stage.call_hold(hold, HoldOperation::Commit(at(1)));
    stage.machine.abort();
    stage.machine.release(stage.now, hold);
    stage.settle();
    assert_eq!([left, lingering].map(|call| stage.outcome(call)), ["unknown CLOSED", "refused CLOSED"]);
    assert_eq!(stage.requests(), ["node 1: #2 send a"]);
    assert!(stage.is_closed);
}
