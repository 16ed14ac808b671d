//! While a node asks for it, sends to that node leave together, once in each slot.

use std::time::Duration;

use runnel_client_core::Operation;
use runnel_proto::wire::event;

use crate::stage::{NOTHING, Stage, config};

/// A slot begins now, and the next call gets the number 2.
fn spaced(millis: u32) -> Stage {
    let mut stage = Stage::holding(config()).0;
    stage.machine.set_time_of_day(stage.now, Duration::ZERO);
    stage.tell(1, event::Kind::Spacing(1_000 * millis));
    stage
}

/// How many requests leave in each of the next milliseconds, if `act` is done at the start of each.
fn departures(stage: &mut Stage, millis: usize, act: impl Fn(&mut Stage)) -> Vec<usize> {
    let mut millisecond = || {
        act(stage);
        let count = stage.requests().len();
        stage.wait(1);
        count
    };
    (0..millis).map(|_| millisecond()).collect()
}

#[test]
fn a_send_after_a_lull_leaves_at_once_and_the_others_when_a_slot_begins() {
    let mut stage = spaced(4);
    stage.wait(1);
    assert_eq!(departures(&mut stage, 9, |stage| _ = stage.send("a")), [1, 0, 0, 2, 0, 0, 0, 4, 0]);
    stage.wait(7);
    stage.requests();
    assert_eq!(departures(&mut stage, 1, |stage| _ = stage.send("b")), [1]);

    stage.tell(1, event::Kind::Spacing(0));
    assert_eq!(departures(&mut stage, 3, |stage| _ = stage.send("c")), [1, 1, 1]);
}

#[test]
fn a_writer_s_messages_wait_no_longer_than_without_slots() {
    let mut stage = spaced(12);
    let writer = stage.machine.open_writer("chat".into());
    let write = |stage: &mut Stage| {
        stage.machine.write(stage.now, stage.deadline(), writer, "a".into(), Vec::new());
        stage.settle();
    };
    let counts = departures(&mut stage, 16, write);
    let moments = Vec::from_iter(counts.iter().enumerate().filter(|it| *it.1 > 0).map(|it| it.0));
    assert_eq!((moments, counts.iter().sum::<usize>()), (vec![0, 5, 10, 15], 15));
}

#[test]
fn any_other_call_and_a_send_with_little_time_take_the_waiting_sends_along() {
    let mut stage = spaced(12);
    _ = ["a", "b"].map(|body| stage.send(body));
    assert_eq!(stage.requests(), ["node 1: #2 send a"]);
    let send = Operation::Send("chat".into(), "c".into(), Vec::new());
    stage.machine.call(stage.now, stage.now + Duration::from_millis(5), send);
    stage.settle();
    assert_eq!(stage.requests(), ["node 1: #3 send b", "node 1: #4 send c"]);

    stage.send("d");
    assert_eq!(stage.requests(), NOTHING);
    stage.call(Operation::Inspect("chat".into()));
    assert_eq!(stage.requests(), ["node 1: #5 send d", "node 1: #6 inspect"]);
}

#[test]
fn no_node_can_hold_sends_back_for_long() {
    let mut stage = spaced(4_000_000);
    _ = ["a", "b"].map(|body| stage.send(body));
    stage.wait(12);
    assert_eq!(stage.requests(), ["node 1: #2 send a", "node 1: #3 send b"]);
}
