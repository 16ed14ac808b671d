//! What drivers in other languages rely on: copies of messages, events that are given back, and cancelled calls.

use runnel_client_core::{HoldId, HoldOperation, Preview};

use crate::stage::{NOTHING, SESSION, Stage, at, config, done, held};

fn preview(stage: &mut Stage, hold: HoldId) -> Vec<String> {
    let mut shown = Vec::new();
    stage.machine.preview(hold, |preview| {
        shown.push(match preview {
            Preview::Revoked => "revoked".into(),
            Preview::Message(message) => message.position.seq.to_string(),
            Preview::More => "more".into(),
        })
    });
    stage.readable.clear();
    shown
}

#[test]
fn a_message_is_previewed_once_and_a_backlog_only_in_part() {
    let (mut stage, hold) = Stage::holding(config());
    stage.deliver(1, 1..=2);
    assert_eq!(preview(&mut stage, hold), ["1", "2"]);
    stage.deliver(1, 3..=65);
    assert_eq!(stage.readable, [hold]);
    assert_eq!(preview(&mut stage, hold)[60..], ["63", "64", "more"]);
    assert_eq!(stage.take(hold, 1), ["1 in round 0"]);
    assert_eq!(preview(&mut stage, hold), ["65"]);
}

#[test]
fn an_interrupt_revokes_the_preview() {
    let (mut stage, hold) = Stage::holding(config());
    stage.deliver(1, 1..=2);
    preview(&mut stage, hold);
    stage.interrupt(1, None);
    assert_eq!(stage.readable, [hold]);
    assert_eq!(preview(&mut stage, hold), ["revoked"]);
}

#[test]
fn a_commit_revokes_the_copies_that_it_covers() {
    let (mut stage, hold) = Stage::holding(config());
    stage.deliver(1, 1..=3);
    preview(&mut stage, hold);
    stage.call_hold(hold, HoldOperation::Commit(at(2)));
    stage.machine.stop_lingering();
    stage.settle();
    assert_eq!(stage.requests(), ["node 1: #2 commit 2"]);
    stage.answer(1, 2, done());
    assert_eq!(stage.readable, [hold]);
    assert_eq!(preview(&mut stage, hold), ["revoked", "3"]);
}

#[test]
fn no_copy_passes_the_end_of_a_closed_channel() {
    let (mut stage, hold) = Stage::holding(config());
    stage.deliver(1, 1..=2);
    preview(&mut stage, hold);
    stage.finish(1, 1);
    assert_eq!(preview(&mut stage, hold), ["revoked", "1", "more"]);
}

#[test]
fn what_is_given_back_waits_for_a_reattach_and_does_not_outlive_its_round() {
    for is_new_round in [false, true] {
        let (mut stage, hold) = Stage::holding(config());
        stage.deliver(1, [1]);
        let event = stage.machine.take(stage.now, hold).unwrap();
        stage.interrupt(1, None);
        stage.machine.give_back(hold, event.clone(), 0);
        assert_eq!(stage.take_all(hold), NOTHING);
        stage.answer(1, 2, held(5, is_new_round.into()));
        assert_eq!(stage.machine.take(stage.now, hold) == Some(event), !is_new_round);
        assert_eq!(stage.take_all(hold), NOTHING);
    }
}

#[test]
fn a_cancelled_call_ends_as_at_its_deadline_and_is_not_sent_again() {
    let (mut stage, _) = Stage::holding(config());
    let written = stage.send("a");
    stage.stalled.insert(1);
    let unwritten = stage.send("b");
    stage.machine.cancel(stage.now, &[written, unwritten].into(), true);
    stage.settle();
    assert_eq!(stage.outcome(unwritten), "refused UNAVAILABLE");
    assert_eq!(stage.machine.stats().calls_in_flight, 1);
    stage.machine.cancel(stage.now, &[written].into(), false);
    stage.settle();
    assert_eq!(stage.outcome(written), "unknown DEADLINE");
    stage.requests();
    stage.elect(2, 2);
    assert!(!stage.requests().iter().any(|request| request.contains("send")));
}

#[test]
fn the_clients_own_pause_does_not_count_against_an_open() {
    let mut stage = Stage::new(config());
    stage.send("a");
    assert_eq!(stage.requests(), ["node 1: open"]);
    stage.now += std::time::Duration::from_millis(3_100);
    stage.machine.handle_timeout(stage.now);
    stage.wait(2_000);
    assert_eq!(stage.requests(), NOTHING);
    stage.opened(1, 1, SESSION);
    assert_eq!(stage.calls().len(), 1);
}
