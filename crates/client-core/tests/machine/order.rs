//! A query's place among its client's calls, and whom a refusal blocks.

use runnel_client_core::{CallId, HoldOperation, LeaseOperation, Operation, Sender, SnapshotPart, Start};
use runnel_proto::wire::{self, Follow, Followed, answer, call};
use runnel_proto::{Code, Token};

use crate::stage::{DEADLINE_MS, NOTHING, SESSION, Stage, at, config, refused};

fn open() -> Stage {
    let mut stage = Stage::new(config());
    stage.is_attentive = false;
    stage.call(Operation::Inspect("other".into()));
    stage.opened(1, 1, SESSION);
    stage.requests();
    stage
}

fn read(stage: &mut Stage) -> CallId {
    stage.call(Operation::Read("chat".into(), Start::Oldest, 0))
}

fn page() -> answer::Kind {
    answer::Kind::Page(wire::Page::default())
}

/// The kinds of the calls that have been sent since this was last asked.
fn sent(stage: &mut Stage) -> Vec<String> {
    let kind = |call: wire::Call| format!("{:?}", call.kind.unwrap()).split('(').next().unwrap().to_owned();
    stage.calls().into_iter().map(kind).collect()
}

#[test]
fn a_change_waits_for_the_earlier_queries_of_its_channel_through_a_failover() {
    let mut stage = open();
    read(&mut stage);
    read(&mut stage);
    stage.send("a");
    read(&mut stage);
    stage.send("b");
    stage.call(Operation::Send("another".into(), "c".into(), Vec::new()));
    assert_eq!(sent(&mut stage), ["Read", "Read", "Send"]);

    stage.answer(1, 2, page());
    stage.elect(2, 2);
    assert_eq!(sent(&mut stage), ["Inspect", "Read", "Send"]);
    stage.answer(2, 3, page());
    assert_eq!(sent(&mut stage), ["Send", "Read"]);
    stage.answer(2, 6, refused(Code::NoSuchChannel));
    assert_eq!(Vec::from_iter(stage.calls().iter().map(|call| (call.number, call.previous))), [(7, 5)]);
}

#[test]
fn only_a_removal_waits_for_the_rest_of_a_snapshot() {
    let mut stage = open();
    let read_for_snapshot = |stage: &mut Stage, part| {
        let (now, deadline) = (stage.now, stage.deadline());
        let read = Operation::Read("chat".into(), Start::Oldest, 0);
        let id = stage.machine.call_for_snapshot(now, deadline, read, part);
        stage.settle();
        id
    };
    let first = read_for_snapshot(&mut stage, SnapshotPart::First);
    stage.send("a");
    stage.call(Operation::Delete { channel: "chat".into(), force: true });
    stage.send("b");
    assert_eq!(sent(&mut stage), ["Read"]);
    stage.answer(1, 2, page());
    assert_eq!(sent(&mut stage), ["Send"]);
    read_for_snapshot(&mut stage, SnapshotPart::Later);
    assert_eq!(sent(&mut stage), ["Read"]);
    stage.answer(1, 4, page());
    assert!(sent(&mut stage).is_empty());
    stage.machine.close_snapshot(stage.now, first);
    stage.settle();
    assert_eq!(sent(&mut stage), ["Delete", "Send"]);
}

#[test]
fn a_follow_looks_before_it_waits_and_then_holds_nothing_back() {
    let mut stage = open();
    let asked = Follow { wait: 5_000, ..Follow::default() };
    stage.call(Operation::Follow("chat".into(), asked));
    stage.send("a");
    let kinds = Vec::from_iter(stage.calls().into_iter().filter_map(|call| call.kind));
    assert_eq!(kinds, [call::Kind::Follow(Follow { wait: 0, ..asked })]);
    let end = Followed { after: Some(at(7)), end: Some(at(7)), ..Followed::default() };
    stage.answer(1, 2, answer::Kind::Followed(end.into()));
    assert_eq!(sent(&mut stage), ["Follow", "Send"]);
}

#[test]
fn a_hold_s_calls_pass_no_send_that_waits_for_a_read() {
    let (mut stage, hold) = Stage::holding(config());
    read(&mut stage);
    stage.send("reply");
    stage.call_hold(hold, HoldOperation::Commit(at(1)));
    stage.call_hold(hold, HoldOperation::Fail);
    stage.deliver(1, [2]);
    assert_eq!(sent(&mut stage), ["Read"]);
    assert_eq!(stage.take_all(hold), NOTHING);
    stage.answer(1, 2, page());
    assert_eq!(sent(&mut stage), ["Send", "Commit", "Fail", "Reattach"]);
}

#[test]
fn a_call_that_waits_for_a_read_ends_by_its_deadline_and_a_detach_goes_on() {
    let (mut stage, hold) = Stage::holding(config());
    let late = stage.deadline() + std::time::Duration::from_secs(60);
    stage.machine.call(stage.now, late, Operation::Read("chat".into(), Start::Oldest, 0));
    let calls = [stage.send("a"), stage.machine.detach(stage.now, stage.deadline(), hold)];
    stage.wait(DEADLINE_MS);
    assert_eq!(calls.map(|call| stage.outcome(call)), ["refused UNAVAILABLE", "unknown DEADLINE"]);
    assert_eq!(sent(&mut stage), ["Read"]);
    stage.answer(1, 2, page());
    assert_eq!(sent(&mut stage), ["Detach"]);
}

#[test]
fn a_send_that_waits_for_a_read_is_refused_if_the_send_before_it_ends_as_unknown() {
    let mut stage = open();
    let first = stage.send("a");
    stage.wait(1_000);
    read(&mut stage);
    let second = stage.send("b");
    stage.wait(DEADLINE_MS - 1_000);
    assert_eq!(
        [first, second].map(|it| stage.outcome(it)),
        ["unknown DEADLINE", "refused EARLIER_SEND_REFUSED"]
    );
}

fn send_as(stage: &mut Stage, sender: Sender) -> CallId {
    stage.machine.name_sender(sender);
    stage.send("")
}

#[test]
fn a_look_at_a_refusal_frees_the_channel_for_no_task_that_has_refusals_of_its_own() {
    for looks_at_cause in [true, false] {
        let mut stage = open();
        let tasks = if looks_at_cause { [1, 2, 2] } else { [2, 2, 1] };
        let calls = tasks.map(|task| (task, send_as(&mut stage, Sender::Task(task))));
        let of = |task| calls.iter().find(|call| call.0 == task).unwrap().1;
        stage.answer(1, 2, refused(Code::TopicFull));
        stage.machine.handle_reported(of(1));
        let next = [1, 2, 3].map(|task| send_as(&mut stage, Sender::Task(task)));
        assert_eq!(next.map(|it| stage.outcome(it)), ["waiting", "refused EARLIER_SEND_REFUSED", "waiting"]);

        stage.machine.handle_reported(of(2));
        let again = send_as(&mut stage, Sender::Task(2));
        assert_eq!(stage.outcome(again), "waiting");
    }
}

#[test]
fn without_names_for_tasks_a_refusal_of_each_stretch_must_be_seen_or_dropped() {
    let mut stage = open();
    let calls = [1, 2].map(|stretch| send_as(&mut stage, Sender::Anyone(stretch)));
    stage.answer(1, 2, refused(Code::TopicFull));
    stage.machine.handle_reported(calls[0]);
    let blocked = send_as(&mut stage, Sender::Anyone(3));
    assert_eq!(stage.outcome(blocked), "refused EARLIER_SEND_REFUSED");
    stage.machine.handle_reported(blocked);
    stage.machine.handle_discarded(calls[1]);
    let again = send_as(&mut stage, Sender::Anyone(4));
    assert_eq!(stage.outcome(again), "waiting");
}

#[test]
fn a_chained_send_names_the_one_before_it_and_is_refused_if_that_never_left() {
    let mut stage = Stage::new(runnel_client_core::Config { independent_sends: true, ..config() });
    let behind = |stage: &mut Stage, bytes| {
        let send = Operation::Send("chat".into(), vec![0; bytes].into(), Vec::new());
        stage.machine.call_behind(stage.now, stage.deadline(), send)
    };
    stage.send("first");
    let calls = [1, 2 << 20, 1].map(|bytes| behind(&mut stage, bytes));
    stage.opened(1, 1, SESSION);
    assert_eq!(Vec::from_iter(stage.calls().iter().map(|call| call.previous)), [0, 1]);
    assert_eq!(stage.outcome(calls[2]), "refused EARLIER_SEND_REFUSED");
}

#[test]
fn a_slow_read_holds_back_no_other_channel_s_calls() {
    let mut stage = open();
    let count = runnel_proto::limits::MAX_AWAITED as usize + 1;
    (0..count).for_each(|_| _ = stage.send(""));
    assert_eq!(stage.calls().len(), count);
}

#[test]
fn a_send_that_has_waited_for_a_read_keeps_its_channel_s_order_in_an_overload() {
    let mut stage = open();
    let send_elsewhere =
        |stage: &mut Stage| stage.call(Operation::Send("another".into(), "x".into(), Vec::new()));
    send_elsewhere(&mut stage);
    stage.answer(1, 2, refused(Code::Overloaded));
    stage.send("a");
    read(&mut stage);
    stage.send("b");
    send_elsewhere(&mut stage);
    stage.answer(1, 3, page());
    stage.calls();
    stage.wait(10);
    (4..7).for_each(|number| stage.answer(1, number, crate::stage::sent(number)));
    let bodies = String::from_iter(stage.requests().iter().filter_map(|request| request.chars().last()));
    assert_eq!(bodies, "xabx");
}

#[test]
fn nothing_waits_for_a_read_that_has_been_abandoned() {
    let mut stage = open();
    let first = read(&mut stage);
    stage.send("a");
    let second = read(&mut stage);
    stage.send("b");
    for abandoned in [second, first] {
        stage.machine.handle_abandoned(stage.now, abandoned);
    }
    read(&mut stage);
    stage.send("c");
    assert_eq!(sent(&mut stage), ["Read", "Send", "Read", "Send", "Read"]);
    stage.answer(1, 2, page());
    stage.answer(1, 4, page());
    assert_eq!(sent(&mut stage), NOTHING);
    stage.answer(1, 6, page());
    assert_eq!(sent(&mut stage), ["Send"]);
}

#[test]
fn after_a_failover_a_hold_comes_back_at_once_and_delivers_unless_its_own_failure_waits() {
    for (operation, delivered) in [(HoldOperation::Commit(at(1)), 1), (HoldOperation::Fail, 0)] {
        let (mut stage, hold) = Stage::holding(config());
        read(&mut stage);
        stage.send("reply");
        stage.call_hold(hold, operation);
        assert_eq!(sent(&mut stage), ["Read"]);
        stage.elect(2, 2);
        assert_eq!(sent(&mut stage), ["Read", "Reattach"]);
        stage.answer(2, 3, crate::stage::held(5, 0));
        stage.deliver(2, [2]);
        assert_eq!(stage.machine.buffered(hold), delivered);
    }
}

#[test]
fn a_lease_is_renewed_for_as_long_as_its_commit_waits_for_a_read() {
    let mut stage = open();
    read(&mut stage);
    stage.call(Operation::Leased(
        "chat".into(),
        Token(7),
        LeaseOperation::Hold(HoldOperation::Commit(at(1))),
    ));
    assert_eq!(sent(&mut stage), ["Read", "Follow"]);
    stage.answer(1, 3, answer::Kind::Followed(Followed::default().into()));
    stage.wait(1_000);
    let mut renewals = sent(&mut stage);
    renewals.dedup();
    assert_eq!(renewals, ["Follow"]);
    stage.answer(1, 2, page());
    stage.wait(1_000);
    assert_eq!(sent(&mut stage), ["Commit"]);
}

#[test]
fn a_follow_that_looks_through_failovers_waits_only_for_what_is_left() {
    let mut stage = open();
    stage.call(Operation::Follow("chat".into(), Follow { wait: 5_000, ..Follow::default() }));
    let wait = |stage: &mut Stage| match stage.calls().pop().and_then(|call| call.kind) {
        Some(call::Kind::Follow(follow)) => follow.wait,
        other => panic!("{other:?}"),
    };
    stage.wait(1_000);
    stage.tell(2, wire::event::Kind::Route(crate::stage::route(2, 2)));
    stage.opened(2, 2, SESSION + 1);
    assert_eq!(wait(&mut stage), 0);
    let end = Followed { after: Some(at(7)), end: Some(at(7)), ..Followed::default() };
    stage.answer(2, 2, answer::Kind::Followed(end.into()));
    assert_eq!(wait(&mut stage), 4_000);
    stage.wait(1_000);
    stage.tell(3, wire::event::Kind::Route(crate::stage::route(3, 3)));
    stage.opened(3, 3, SESSION + 1);
    assert_eq!(wait(&mut stage), 3_000);
}
