//! What a member sends for each offer, and what reaches the application of its loans.

use std::time::Duration;

use runnel_client_core::{Access, Config, HoldId, HoldOperation, MemberId, Pool};
use runnel_proto::Code;
use runnel_proto::wire::{self, call, event};

use crate::stage::{DEADLINE_MS, NOTHING, SESSION, Stage, at, cluster, config, done, held, refused};

/// A member with room for one, whose join in the one shard has been answered.
fn joined() -> (Stage, MemberId) {
    let mut stage = Stage::new(config());
    let member = stage.machine.join(stage.now, Pool::new().room(1)).unwrap();
    stage.settle();
    stage.opened(1, 1, SESSION);
    assert_eq!(stage.requests(), ["node 1: open", "node 1: #2 join"]);
    stage.answer(1, 2, done());
    (stage, member)
}

/// Call 3 has borrowed `chat` with token 5, and the application has the loan.
fn lent() -> (Stage, MemberId, HoldId) {
    let (mut stage, member) = joined();
    offer(&mut stage, "chat");
    assert_eq!(stage.requests(), ["node 1: #3 attach chat"]);
    stage.answer(1, 3, held(5, 0));
    assert_eq!(stage.lent, [member]);
    let (hold, lent) = stage.machine.take_loan(stage.now, member).unwrap().unwrap();
    assert_eq!(lent.channel.name(), "chat");
    (stage, member, hold)
}

fn offer(stage: &mut Stage, channel: &'static str) {
    let offer = wire::Offer { shard: 1, member: 1, channel: channel.into(), ..wire::Offer::default() };
    stage.tell(1, event::Kind::Offer(offer));
}

/// Offers a channel that has lost so many workers to a member with room, and says whether it is borrowed.
fn takes(stage: &mut Stage, channel: &'static str, deaths: u32, is_crash_looping: bool) -> bool {
    let offer = wire::Offer { shard: 1, member: 1, channel: channel.into(), ..wire::Offer::default() };
    stage.tell(1, event::Kind::Offer(wire::Offer { deaths, is_crash_looping, ..offer }));
    stage.requests().iter().any(|request| request.ends_with(&format!("attach {channel}")))
}

#[test]
fn a_channel_that_has_lost_three_workers_keeps_others_out_until_its_loan_ends_or_for_8_s() {
    for ending in ["refusal", "release", "time"] {
        let mut stage = Stage::new(config());
        let member = stage.machine.join(stage.now, Pool::new().room(8)).unwrap();
        stage.settle();
        stage.opened(1, 1, SESSION);
        stage.answer(1, 2, done());
        assert!(takes(&mut stage, "job", 3, false));
        assert!(!takes(&mut stage, "new", 0, false) && !takes(&mut stage, "looping", 5, true));
        assert!(takes(&mut stage, "neighbour", 3, false));
        if ending == "refusal" {
            stage.answer(1, 3, refused(Code::NotAvailable));
        } else {
            stage.answer(1, 3, held(5, 0));
            let (hold, _) = stage.machine.take_loan(stage.now, member).unwrap().unwrap();
            assert!(!takes(&mut stage, "new", 0, false));
            if ending == "release" {
                stage.machine.release(stage.now, hold);
            } else {
                stage.now += Duration::from_secs(8);
                assert!(takes(&mut stage, "next", 4, true), "no second stretch may follow at once");
            }
        }
        assert!(takes(&mut stage, "new", 0, false), "after its {ending}");
    }
}

#[test]
fn a_full_member_passes_and_joins_again_once_the_application_lets_go() {
    let (mut stage, _, hold) = lent();
    offer(&mut stage, "other");
    stage.call_hold(hold, HoldOperation::Commit(at(1)));
    assert_eq!(stage.requests(), ["node 1: pass other", "node 1: #4 commit 1"]);
    stage.answer(1, 4, done());
    stage.interrupt(1, Some(Code::LoanEnded));
    assert_eq!(stage.take_all(hold), ["loan ended"]);
    assert_eq!(stage.requests(), NOTHING);

    stage.machine.release(stage.now, hold);
    stage.settle();
    assert_eq!(stage.requests(), ["node 1: #5 join"]);
}

#[test]
fn the_application_hears_nothing_of_a_borrow_that_is_refused_or_over_already() {
    let (mut stage, member) = joined();
    offer(&mut stage, "gone");
    stage.answer(1, 3, refused(Code::NotAvailable));
    offer(&mut stage, "chat");
    stage.answer(1, 4, held(5, 0));
    stage.interrupt(1, Some(Code::Displaced));
    assert_eq!(stage.machine.take_loan(stage.now, member), Ok(None));
    offer(&mut stage, "next");
    assert_eq!(
        stage.requests(),
        ["node 1: #3 attach gone", "node 1: #4 attach chat", "node 1: #5 attach next"]
    );
}

#[test]
fn a_late_answer_frees_the_room_and_its_loan_is_given_back_if_that_is_taken() {
    let (mut stage, member) = joined();
    offer(&mut stage, "slow");
    stage.wait(750);
    offer(&mut stage, "chat");
    stage.answer(1, 3, held(4, 0));
    stage.wait(10);
    let expected = ["node 1: #3 attach slow", "node 1: #4 attach chat", "node 1: #5 detach 4 from slow"];
    assert_eq!(stage.requests(), expected);
    assert_eq!(stage.machine.take_loan(stage.now, member), Ok(None));
}

#[test]
fn a_failover_brings_the_latest_deadline_along_and_a_swallowed_end_is_ordinary() {
    for refusal in [Code::HoldLost, Code::Displaced] {
        let (mut stage, _, hold) = lent();
        stage.call_hold(hold, HoldOperation::Extend(Duration::from_secs(7)));
        stage.answer(1, 4, done());
        stage.calls();
        stage.elect(2, 2);
        let kinds: Vec<_> = stage.calls().into_iter().filter_map(|call| call.kind).collect();
        let [call::Kind::Reattach(wire::Reattach { deadline: 7_000, .. }), call::Kind::Join(_)] = kinds[..]
        else {
            panic!("{kinds:?}")
        };
        stage.answer(2, 5, refused(refusal));
        assert_eq!(stage.take_all(hold), ["loan ended"]);
    }
}

#[test]
fn a_reattach_says_how_long_ago_the_loan_was_certainly_last_renewed() {
    let (mut stage, _, hold) = lent();
    let mut term = 1;
    let mut elapsed = |stage: &mut Stage| {
        term += 1;
        stage.calls();
        stage.elect(2, term);
        stage.calls().into_iter().find_map(|call| match call.kind {
            Some(call::Kind::Reattach(reattach)) => Some(reattach.elapsed),
            _ => None,
        })
    };
    stage.wait(300);
    assert_eq!(elapsed(&mut stage), Some(300));
    stage.wait(200);
    assert_eq!(elapsed(&mut stage), Some(500));

    stage.call_hold(hold, HoldOperation::Extend(Duration::from_secs(7)));
    let made = stage.calls().remove(0);
    assert_eq!(made.elapsed, Some(500));
    let extend = made.number;
    stage.wait(100);
    assert_eq!(elapsed(&mut stage), Some(0));
    stage.answer(2, extend, done());
    stage.wait(50);
    assert_eq!(elapsed(&mut stage), Some(50));

    // Its outcome is unknown.
    stage.call_hold(hold, HoldOperation::Commit(at(1)));
    stage.wait(DEADLINE_MS + 70);
    assert_eq!(elapsed(&mut stage), Some(70));
}

#[test]
fn an_idle_loan_that_is_found_gone_after_its_deadline_has_overrun() {
    let (mut stage, _, hold) = lent();
    stage.call_hold(hold, HoldOperation::Extend(Duration::from_millis(100)));
    stage.answer(1, 4, done());
    stage.wait(100);
    stage.interrupt(1, None);
    stage.answer(1, 5, refused(Code::HoldLost));
    assert_eq!(stage.take_all(hold), ["lost LOAN_OVERRUN"]);
}

#[test]
fn an_extend_that_is_too_late_ends_the_loan() {
    let (mut stage, _, hold) = lent();
    stage.call_hold(hold, HoldOperation::Extend(Duration::from_secs(7)));
    stage.answer(1, 4, refused(Code::LoanOverrun));
    assert_eq!(stage.take_all(hold), ["lost LOAN_OVERRUN"]);
}

#[test]
fn overload_puts_a_join_off_and_any_other_refusal_ends_the_member() {
    let (mut stage, member) = joined();
    stage.tell(1, event::Kind::Rejoin(wire::Rejoin { shard: 1, member: 1 }));
    stage.answer(1, 3, refused(Code::Overloaded));
    assert_eq!(stage.requests(), ["node 1: #3 join"]);
    stage.wait(250);
    stage.answer(1, 4, refused(Code::UnknownGroup));
    assert_eq!(stage.requests(), ["node 1: #4 join", "node 1: leave"]);
    assert_eq!(stage.machine.take_loan(stage.now, member).unwrap_err().code(), Code::UnknownGroup);
}

#[test]
fn a_node_that_does_not_know_the_group_is_believed_only_if_the_description_agrees() {
    let (mut stage, member) = joined();
    let group = wire::Group { name: "default".into(), ..Default::default() };
    let topic = wire::Topic { name: "default".into(), groups: vec![group], ..Default::default() };
    stage.tell(2, event::Kind::Cluster(wire::Cluster { version: 2, topics: vec![topic], ..cluster() }));
    stage.tell(1, event::Kind::Rejoin(wire::Rejoin { shard: 1, member: 1 }));
    stage.answer(1, 3, refused(Code::UnknownTopic));
    stage.wait(250);
    assert_eq!(stage.machine.take_loan(stage.now, member), Ok(None));

    stage.tell(2, event::Kind::Cluster(wire::Cluster { version: 3, ..cluster() }));
    stage.answer(1, 4, refused(Code::UnknownTopic));
    assert_eq!(stage.machine.take_loan(stage.now, member).unwrap_err().code(), Code::UnknownTopic);
}

#[test]
fn only_a_loan_that_the_application_never_got_is_detached_as_untaken() {
    let detaches = |stage: &mut Stage| {
        stage.settle();
        let calls = stage.calls().into_iter().filter(|call| matches!(call.kind, Some(call::Kind::Detach(_))));
        calls.map(|call| call.untaken).collect::<Vec<_>>()
    };
    for is_answered in [false, true] {
        let (mut stage, member) = joined();
        offer(&mut stage, "chat");
        if is_answered {
            stage.answer(1, 3, held(5, 0));
        }
        stage.machine.leave(stage.now, member);
        if !is_answered {
            stage.answer(1, 3, held(5, 0));
        }
        assert_eq!(detaches(&mut stage), [true]);
    }
    let (mut stage, member, hold) = lent();
    stage.machine.leave(stage.now, member);
    stage.machine.release(stage.now, hold);
    assert_eq!(detaches(&mut stage), [false]);
}

/// A member of three shards whose first shard has answered its join, and the borrow that it has yet to answer.
fn borrowing_from_the_first_shard() -> (Stage, wire::Call) {
    let mut stage = Stage::new(config());
    stage.cluster.shards.extend([2, 3].map(|id| wire::Shard { id, nodes: vec![1], ..Default::default() }));
    stage.machine.join(stage.now, Pool::new().room(16)).unwrap();
    stage.settle();
    stage.open_all(1);
    let [join] = &stage.calls()[..] else { panic!("it has not joined one shard") };
    let offer = wire::Offer { shard: join.shard, member: 1, channel: "far".into(), ..Default::default() };
    stage.tell(1, event::Kind::Offer(offer));
    reply(&mut stage, join, done());
    let [borrow] = &stage.calls()[..] else { panic!("it has joined the others already") };
    (stage, borrow.clone())
}

fn reply(stage: &mut Stage, call: &wire::Call, kind: wire::answer::Kind) {
    let answer = wire::Answer { shard: call.shard, number: call.number, kind: Some(kind) };
    stage.tell(1, event::Kind::Answer(answer));
}

#[test]
fn the_other_shards_wait_for_the_first_borrow_but_not_for_long() {
    for answer in [Some(held(5, 0)), Some(refused(Code::NotAvailable)), None] {
        let (mut stage, borrow) = borrowing_from_the_first_shard();
        match answer {
            Some(answer) => reply(&mut stage, &borrow, answer),
            None => stage.wait(750),
        }
        stage.open_all(1);
        let calls = stage.calls();
        assert!(
            matches!(
                calls.iter().map(|call| &call.kind).collect::<Vec<_>>()[..],
                [Some(call::Kind::Join(_)), Some(call::Kind::Join(_))]
            ),
            "{calls:?}"
        );
    }
}

#[test]
fn the_other_shards_wait_for_as_long_as_the_first_one_s_distance_explains() {
    let mut stage = Stage::new(config());
    stage.cluster.shards.extend([2, 3].map(|id| wire::Shard { id, nodes: vec![1], ..Default::default() }));
    stage.machine.join(stage.now, Pool::new()).unwrap();
    stage.settle();
    stage.wait(750);
    stage.open_all(1);
    assert_eq!(stage.calls().len(), 1);
    stage.wait(750);
    assert_eq!(stage.calls().len(), 0);
}

#[test]
fn a_member_that_has_left_keeps_its_loan_and_takes_no_other() {
    let (mut stage, member, hold) = lent();
    stage.machine.leave(stage.now, member);
    offer(&mut stage, "other");
    assert_eq!(stage.requests(), ["node 1: leave", "node 1: leave"]);
    stage.deliver(1, [1]);
    assert_eq!(stage.take_all(hold), ["1 in round 0"]);
}

#[test]
fn after_a_loan_has_overrun_untaken_a_member_borrows_only_what_its_application_asks_for() {
    let mut stage = Stage::new(config());
    let member = stage.machine.join(stage.now, Pool::new()).unwrap();
    stage.settle();
    stage.opened(1, 1, SESSION);
    stage.answer(1, 2, done());
    let offer = wire::Offer { shard: 1, member: 1, channel: "chat".into(), ..wire::Offer::default() };
    assert!(is_borrowed(&mut stage, &offer));
    stage.answer(1, 3, held(5, 0));
    stage.interrupt(1, Some(Code::LoanOverrun));
    assert_eq!(stage.machine.take_loan(stage.now, member), Ok(None));
    assert_eq!([(); 2].map(|()| is_borrowed(&mut stage, &offer)), [true, false]);

    stage.answer(1, 5, held(6, 0));
    assert!(stage.machine.take_loan(stage.now, member).unwrap().is_some());
    assert!(!is_borrowed(&mut stage, &offer));
    assert_eq!(stage.machine.take_loan(stage.now, member), Ok(None));
    assert_eq!([(); 2].map(|()| is_borrowed(&mut stage, &offer)), [true, false]);
}

#[test]
fn a_late_token_costs_a_server_no_loan_that_its_leader_has_kept_and_never_its_membership() {
    for (millis_late, lost) in [(2_700, None), (8_000, Some(Code::TokenExpired))] {
        let mut stage = Stage::new(Config { access: Access::Provider, ..config() });
        let member = stage.machine.join(stage.now, Pool::new().room(1).keeping_alive()).unwrap();
        stage.wait(1);
        stage.opened(1, 1, SESSION);
        stage.answer(1, 2, done());
        offer(&mut stage, "chat");
        stage.answer(1, 3, held(5, 0));
        let (hold, _) = stage.machine.take_loan(stage.now, member).unwrap().unwrap();

        stage.strict.extend(1..=3);
        for node in Vec::from_iter(stage.connections.keys().copied()) {
            stage.tell(node, event::Kind::Fatal(Code::TokenExpired.into()));
        }
        stage.wait(millis_late);
        let opens = stage.opens().len();
        stage.strict.clear();
        stage.wait(if lost.is_some() { 3_000 } else { 300 });
        assert!(stage.opens().len() > opens);
        assert_eq!(stage.machine.lost(hold).map(|error| error.code()), lost);
        assert_eq!(stage.machine.take_loan(stage.now, member), Ok(None));
    }
}

fn is_borrowed(stage: &mut Stage, offer: &wire::Offer) -> bool {
    stage.requests();
    stage.tell(1, event::Kind::Offer(offer.clone()));
    stage.requests().iter().any(|request| request.contains("attach"))
}

#[test]
fn a_loan_is_extended_while_its_failure_waits_for_a_read() {
    use runnel_client_core::{Operation, Start};
    let (mut stage, _, hold) = lent();
    stage.call_hold(hold, HoldOperation::Extend(Duration::from_secs(2)));
    stage.answer(1, 4, done());
    stage.call(Operation::Read("chat".into(), Start::Oldest, 0));
    stage.call_hold(hold, HoldOperation::Fail);
    stage.calls();
    stage.wait(1_500);
    assert!(matches!(stage.calls()[..], [wire::Call { kind: Some(call::Kind::Extend(_)), .. }]));
}

#[test]
fn a_loan_is_extended_for_as_long_as_its_commit_waits_for_a_read() {
    use runnel_client_core::{Operation, Start};
    let (mut stage, _, hold) = lent();
    let is_extend = |call: &wire::Call| matches!(call.kind, Some(call::Kind::Extend(_)));
    let extends =
        |stage: &mut Stage| Vec::from_iter(stage.calls().into_iter().filter(is_extend).map(|it| it.number));
    stage.call_hold(hold, HoldOperation::Extend(Duration::from_secs(2)));
    stage.answer(1, 4, done());
    stage.call(Operation::Read("chat".into(), Start::Oldest, 0));
    stage.wait(1_990);
    assert_eq!(extends(&mut stage), [4]);
    stage.call_hold(hold, HoldOperation::Commit(at(1)));
    assert_eq!(extends(&mut stage), [6]);
    stage.answer(1, 6, done());
    stage.wait(1_500);
    assert_eq!(extends(&mut stage), [7]);
    stage.answer(1, 7, done());
    stage.answer(1, 5, refused(Code::Unavailable));
    stage.wait(3_000);
    assert!(matches!(stage.calls()[..], [wire::Call { kind: Some(call::Kind::Commit(_)), .. }]));
}
