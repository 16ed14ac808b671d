//! The end of a closed channel comes once in a round, and never ahead of a message.

use runnel_client_core::HoldOperation;
use runnel_proto::wire::{self, answer};

use crate::stage::{NOTHING, Stage, config, held};

#[test]
fn the_end_comes_once_behind_the_last_message_whenever_the_leader_changes() {
    let (mut stage, hold) = Stage::holding(config());
    stage.deliver(1, 1..=2);
    stage.finish(1, 2);
    assert_eq!(stage.take(hold, 1), ["1 in round 0"]);

    stage.elect(2, 2);
    stage.answer(2, 2, held(5, 0));
    assert_eq!(stage.take_all(hold), NOTHING);
    stage.deliver(2, [2]);
    stage.finish(2, 2);
    assert_eq!(stage.take_all(hold), ["2 in round 0", "finished at 2"]);

    stage.elect(3, 3);
    stage.answer(3, 3, held(5, 0));
    stage.finish(3, 2);
    assert_eq!(stage.take_all(hold), NOTHING);
}

#[test]
fn what_is_handed_back_comes_before_the_end() {
    let (mut stage, hold) = Stage::holding(config());
    for round in 1..=2 {
        stage.call_hold(hold, HoldOperation::Fail);
        stage.finish(1, 1);
        stage.answer(1, 2 * round, answer::Kind::Paused(wire::Paused::default()));
        stage.answer(1, 2 * round + 1, held(5, round));
        assert_eq!(stage.take_all(hold), [format!("handed back for round {round}")]);
        stage.deliver(1, [1]);
        stage.finish(1, 1);
        assert_eq!(stage.take_all(hold), [&format!("1 in round {round}"), "finished at 1"]);
    }
}

#[test]
fn the_end_alone_wakes_the_application_and_precedes_what_lies_beyond_it() {
    let (mut stage, hold) = Stage::holding(config());
    stage.finish(1, 0);
    assert_eq!(stage.readable, [hold]);
    stage.deliver(1, [1]);
    assert_eq!(stage.take_all(hold), ["finished at 0", "1 in round 0"]);
}
