//! Reaching a node through another, and going back to the direct path.

use runnel_proto::Code;
use runnel_proto::wire::{Unheard, event};

use crate::stage::{NOTHING, SESSION, Stage, config, held, route, sent};

/// The node through which the client is connected to `node`, if it is not connected directly.
fn relay_of(stage: &Stage, node: u32) -> Option<u32> {
    stage.relays.get(&stage.connections[&node]).copied()
}

/// The hold of [`Stage::holding`] has moved to a relayed connection to node 1, and has taken message 1.
fn relayed() -> (Stage, runnel_client_core::HoldId) {
    let (mut stage, hold) = Stage::holding(config());
    stage.cut_off.insert(1);
    stage.wait(5_500);
    stage.opened(1, 1, SESSION);
    stage.answer(1, 2, held(5, 0));
    stage.deliver(1, [1]);
    assert_eq!(stage.take_all(hold), ["1 in round 0"]);
    assert!(relay_of(&stage, 1).is_some());
    stage.requests();
    (stage, hold)
}

#[test]
fn a_leader_that_falls_silent_is_reached_through_a_relay_within_two_seconds() {
    let (mut stage, _) = Stage::holding(config());
    stage.cut_off.insert(1);
    let send = stage.send("a");
    stage.wait(1_750);
    assert!(relay_of(&stage, 1).is_some());
    stage.opened(1, 1, SESSION);
    stage.answer(1, 2, sent(1));
    assert_eq!(stage.outcome(send), "ok");
}

#[test]
fn a_leader_that_was_never_reachable_is_reached_within_half_a_second() {
    let mut stage = Stage::new(config());
    stage.route = route(1, 2);
    stage.cut_off.insert(2);
    stage.send("a");
    stage.requests();
    stage.wait(500);
    assert!(relay_of(&stage, 2).is_some());
    assert_eq!(stage.requests().last().unwrap(), "node 2: open");
}

#[test]
fn the_direct_path_takes_over_when_it_returns_and_the_hold_goes_on() {
    let (mut stage, hold) = relayed();
    stage.cut_off.clear();
    stage.wait(10_000);
    assert_eq!(relay_of(&stage, 1), None);
    stage.opened(1, 1, SESSION);
    assert_eq!(stage.requests().last().unwrap(), "node 1: #3 reattach round 0 after 1");
    stage.answer(1, 3, held(5, 0));
    stage.deliver(1, [2]);
    assert_eq!(stage.take_all(hold), ["2 in round 0"]);
}

#[test]
fn a_direct_path_that_stays_cut_does_not_disturb_the_relayed_connection() {
    let (mut stage, _) = relayed();
    let connection = stage.connections[&1];
    stage.relayed.clear();
    stage.wait(60_000);
    assert_eq!((stage.connections[&1], stage.requests()), (connection, NOTHING.map(String::from).into()));
    assert_eq!(stage.relayed, []);
}

#[test]
fn a_relay_that_dies_is_replaced_at_once() {
    let (mut stage, _) = relayed();
    let (first, connection) = (relay_of(&stage, 1).unwrap(), stage.connections[&1]);
    stage.down.insert(first);
    stage.machine.handle_disconnected(stage.now, connection, "reset");
    stage.settle();
    assert_eq!(relay_of(&stage, 1), Some(5 - first));
}

#[test]
fn a_relay_that_freezes_is_replaced_within_two_seconds() {
    let (mut stage, _) = relayed();
    stage.wait(5_000);
    let first = relay_of(&stage, 1).unwrap();
    stage.mute.insert(first);
    stage.send("a");
    stage.wait(2_000);
    assert_eq!(relay_of(&stage, 1), Some(5 - first));
}

#[test]
fn a_slow_upload_is_begun_again_only_once() {
    let (mut stage, _) = relayed();
    let connection = stage.connections[&1];
    stage.stalled.insert(1);
    stage.send("a large message");
    stage.relayed.clear();
    stage.wait(4_000);
    assert_eq!((stage.connections[&1], stage.relayed.len()), (connection, 0));
}

#[test]
fn a_failover_asks_for_no_relay_and_a_dead_node_for_few() {
    let (mut stage, _) = Stage::holding(config());
    stage.kill(1);
    stage.wait(400);
    stage.elect(2, 2);
    assert_eq!(stage.relayed, []);
    stage.wait(59_600);
    let seconds: Vec<_> = stage.relayed.iter().map(|&(time, ..)| time / 1_000).collect();
    assert_eq!(seconds, [1, 2, 4, 8, 16, 24, 32, 40, 48, 56]);
}

fn tell_unheard(stage: &mut Stage, node: u32, nodes: &[u32]) {
    stage.tell(node, event::Kind::Unheard(Unheard { nodes: nodes.into() }));
}

#[test]
fn a_node_that_no_other_hears_gets_no_relay_until_one_does() {
    let (mut stage, _) = Stage::holding(config());
    stage.kill(1);
    [2, 3].into_iter().for_each(|node| tell_unheard(&mut stage, node, &[1]));
    stage.dialled.clear();
    stage.wait(500);
    assert_eq!(stage.dialled.len(), 1);
    stage.wait(30_000);
    assert_eq!(stage.relayed, []);

    stage.down.clear();
    stage.cut_off.insert(1);
    tell_unheard(&mut stage, 3, &[]);
    stage.send("a");
    stage.wait(500);
    assert!(relay_of(&stage, 1).is_some());
}

#[test]
fn a_node_that_the_client_cannot_ask_counts_as_a_second_relay_unless_it_is_unheard_too() {
    for (unheard, is_tried) in [(&[1][..], true), (&[2], true), (&[1, 2], false)] {
        let (mut stage, _) = Stage::holding(config());
        tell_unheard(&mut stage, 3, unheard);
        [1, 2].into_iter().for_each(|node| stage.kill(node));
        stage.wait(2_000);
        assert_eq!(stage.relayed.iter().any(|&(_, target, _)| target == 1), is_tried, "{unheard:?}");
    }
}

#[test]
fn a_new_leader_that_needed_a_relay_before_gets_one_at_once() {
    let (mut stage, _) = relayed();
    stage.down.insert(1);
    stage.tell(1, event::Kind::Fatal(Code::Unavailable.into()));
    stage.elect(2, 2);
    stage.wait(10_000);
    stage.down.clear();
    stage.requests();
    stage.tell(2, event::Kind::Route(route(3, 1)));
    assert_eq!(stage.requests().last().unwrap(), "node 1: open");
}

#[test]
fn a_server_that_does_not_answer_is_dialled_again_after_a_second() {
    let mut stage = Stage::new(config());
    stage.mute.insert(1);
    stage.wait(1_000);
    assert_eq!(stage.dialled, [(0, 1), (1_000, 1)]);
}
