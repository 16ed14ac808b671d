//! A tail makes one call for many answers, and that call goes on from the latest of them wherever it is sent.

use std::time::Duration;

use runnel_client_core::{TailEvent, TailId};
use runnel_proto::Code;
use runnel_proto::wire::{Follow, Followed, Message, answer, call, follow::Start};

use crate::stage::{DEADLINE_MS, NOTHING, SESSION, Stage, at, config, refused};

const WINDOW: u32 = 1_000;
/// Of a message without a body.
const COST: u32 = 64;

fn going_on(seq: u64) -> Follow {
    let (start, generation) = (Some(Start::After(at(seq))), Some(0));
    Follow { start, generation, wait: 20_000, window: WINDOW, goes_on: true, ..Follow::default() }
}

/// Its call has the number 1, and has been sent to node 1.
fn tailing() -> (Stage, TailId) {
    let mut stage = Stage::new(config());
    let tail =
        stage.machine.open_tail(stage.now, Duration::from_millis(DEADLINE_MS), "chat".into(), going_on(0));
    stage.settle();
    stage.opened(1, 1, SESSION);
    assert_eq!(asked(&mut stage), [going_on(0)]);
    (stage, tail)
}

fn asked(stage: &mut Stage) -> Vec<Follow> {
    stage.settle();
    let follow = |kind| if let call::Kind::Follow(follow) = kind { Some(follow) } else { None };
    stage.calls().into_iter().filter_map(|call| follow(call.kind?)).collect()
}

fn page(seq: u64, stands: bool) -> answer::Kind {
    let messages = vec![Message { position: Some(at(seq)), ..Message::default() }];
    let page =
        Followed { messages, after: Some(at(seq - 1)), end: Some(at(seq)), stands, ..Followed::default() };
    answer::Kind::Followed(page.into())
}

fn take(stage: &mut Stage, tail: TailId) -> String {
    match stage.machine.take_from_tail(tail) {
        TailEvent::Page(page) => format!("{} to {}", page.after.unwrap().seq + 1, page.next_after().seq),
        TailEvent::Failed(failure) => failure.code().as_str_name().into(),
        other => format!("{other:?}"),
    }
}

#[test]
fn a_new_leader_is_asked_only_for_what_is_left_of_the_messages_the_window_and_the_wait() {
    let (mut stage, tail) = tailing();
    (1..=3).for_each(|seq| stage.answer(1, 1, page(seq, true)));
    assert_eq!(asked(&mut stage), []);
    stage.wait(1_000);
    stage.elect(2, 2);
    assert_eq!(asked(&mut stage), [Follow { window: WINDOW - 3 * COST, wait: 19_000, ..going_on(3) }]);
    stage.answer(1, 1, page(4, true));
    stage.answer(2, 1, page(4, true));
    assert_eq!([take(&mut stage, tail), take(&mut stage, tail)], ["1 to 4", "Waiting"]);
}

#[test]
fn the_generation_of_the_latest_push_goes_to_a_new_leader_and_into_the_next_call() {
    let (mut stage, tail) = tailing();
    let in_generation = |seq, stands, generation| match page(seq, stands) {
        answer::Kind::Followed(page) => answer::Kind::Followed(Followed { generation, ..*page }.into()),
        other => other,
    };
    stage.answer(1, 1, in_generation(1, true, 7));
    stage.elect(2, 2);
    assert_eq!(asked(&mut stage)[0].generation, Some(7));
    stage.answer(2, 1, in_generation(2, false, 8));
    assert_eq!([take(&mut stage, tail), take(&mut stage, tail)], ["1 to 1", "2 to 2"]);
    stage.machine.continue_tail(stage.now, tail);
    assert_eq!(asked(&mut stage), [Follow { generation: Some(8), ..going_on(2) }]);
}

#[test]
fn a_reader_that_has_not_taken_its_pages_gets_no_new_window() {
    let (mut stage, tail) = tailing();
    stage.answer(1, 1, page(1, false));
    assert!(!stage.machine.continue_tail(stage.now, tail));
    assert_eq!([take(&mut stage, tail), take(&mut stage, tail)], ["1 to 1", "Idle"]);
    assert!(stage.machine.continue_tail(stage.now, tail));
    assert_eq!(asked(&mut stage), [going_on(1)]);
}

#[test]
fn a_refusal_comes_behind_the_pages_and_stays() {
    let (mut stage, tail) = tailing();
    stage.answer(1, 1, page(1, true));
    stage.answer(1, 1, refused(Code::NoSuchChannel));
    assert_eq!([(); 3].map(|()| take(&mut stage, tail)), ["1 to 1", "NO_SUCH_CHANNEL", "NO_SUCH_CHANNEL"]);
}

#[test]
fn a_tail_outlasts_its_wait_and_its_timeout_from_its_latest_message() {
    let (mut stage, tail) = tailing();
    stage.wait(19_000);
    stage.answer(1, 1, page(1, true));
    assert_eq!(take(&mut stage, tail), "1 to 1");
    stage.wait(1_000 + DEADLINE_MS);
    // As any driver does for an application that waits.
    assert!(stage.machine.continue_tail(stage.now, tail));
    stage.wait(19_000 - 1);
    assert_eq!(take(&mut stage, tail), "Waiting");
    stage.wait(1);
    assert_eq!(take(&mut stage, tail), "UNAVAILABLE");
}

#[test]
fn a_reader_that_was_away_past_the_deadline_has_its_whole_timeout() {
    let (mut stage, tail) = tailing();
    stage.answer(1, 1, page(1, true));
    assert_eq!(take(&mut stage, tail), "1 to 1");
    stage.wait(600_000);
    assert_eq!(take(&mut stage, tail), "Idle");
    assert!(stage.machine.continue_tail(stage.now, tail));
    stage.wait(DEADLINE_MS - 1);
    assert_eq!(take(&mut stage, tail), "Waiting");
    stage.wait(1);
    assert_eq!(take(&mut stage, tail), "UNAVAILABLE");
}

#[test]
fn a_closed_tail_is_not_sent_again_and_its_late_answers_are_dropped() {
    let (mut stage, tail) = tailing();
    stage.machine.close_tail(stage.now, tail);
    stage.answer(1, 1, page(1, true));
    stage.wait(5);
    assert_eq!(stage.requests().len(), 1, "the leader is told");
    stage.kill(1);
    assert_eq!(stage.requests(), NOTHING);
}

#[test]
fn a_replay_goes_on_from_its_read_until_the_latest_end_that_it_has_been_told_of() {
    let mut stage = Stage::new(config());
    let (timeout, start) = (Duration::from_millis(DEADLINE_MS), runnel_client_core::Start::Oldest);
    let replay = stage.machine.open_replay(stage.now, timeout, "chat".into(), start, 0);
    stage.settle();
    stage.opened(1, 1, SESSION);
    let messages = vec![Message { position: Some(at(1)), ..Message::default() }];
    stage.answer(
        1,
        1,
        answer::Kind::Page(runnel_proto::wire::Page { messages, end: Some(at(3)), generation: 0 }),
    );
    for seq in 1..3 {
        assert_eq!(take(&mut stage, replay), format!("{seq} to {seq}"));
        assert!(stage.machine.continue_tail(stage.now, replay));
        assert_eq!(asked(&mut stage), [Follow { wait: 0, window: 0, ..going_on(seq) }]);
        // The first of these says that the channel ends with it, as a leader that has been deposed may.
        stage.answer(1, seq + 1, page(seq + 1, false));
    }
    assert_eq!([take(&mut stage, replay), take(&mut stage, replay)], ["3 to 3", "Finished"]);
}

#[test]
fn a_replay_has_more_time_for_a_page_ahead_only_if_its_reader_was_away() {
    assert_eq!([0, 1_000].map(after_outage), ["UNAVAILABLE", "Waiting"]);
}

/// What a reader finds that asks so long after the call for the page ahead has run out of time.
fn after_outage(away_ms: u64) -> String {
    let mut stage = Stage::new(config());
    let (timeout, start) = (Duration::from_millis(DEADLINE_MS), runnel_client_core::Start::Oldest);
    let replay = stage.machine.open_replay(stage.now, timeout, "chat".into(), start, 0);
    stage.settle();
    stage.opened(1, 1, SESSION);
    let messages = vec![Message { position: Some(at(1)), ..Message::default() }];
    let first = runnel_proto::wire::Page { messages, end: Some(at(3)), generation: 0 };
    stage.answer(1, 1, answer::Kind::Page(first));
    assert_eq!(take(&mut stage, replay), "1 to 1");
    for millis in [DEADLINE_MS + away_ms, 1] {
        assert!(stage.machine.continue_tail(stage.now, replay));
        stage.wait(millis);
    }
    let found = take(&mut stage, replay);
    stage.wait(DEADLINE_MS);
    assert_eq!(take(&mut stage, replay), "UNAVAILABLE");
    found
}

#[test]
fn a_reader_that_waits_hears_of_an_outage_after_one_timeout() {
    let (mut stage, tail) = tailing();
    stage.answer(1, 1, page(1, true));
    assert_eq!(take(&mut stage, tail), "1 to 1");
    stage.wait(20_000 + DEADLINE_MS);
    assert!(stage.machine.continue_tail(stage.now, tail));
    stage.wait(1);
    assert_eq!(take(&mut stage, tail), "UNAVAILABLE");
}
