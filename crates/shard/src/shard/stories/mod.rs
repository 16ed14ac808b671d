//! Failovers, as a shard's clients see them. These tests need no node: see [`Stage`].

mod stage;

use std::time::Duration;

use runnel_model::config::SHORTEST_LEASE;
use runnel_model::ids::ConnectionId;
use runnel_proto::Position;
use runnel_proto::wire::call::Kind;
use runnel_proto::wire::{Attach, Follow, Reattach, Send, Suspend, follow, suspend};

use stage::{Client, Stage};

const SENDER: Client = ConnectionId(1);
const HOLDER: Client = ConnectionId(2);
const OTHER: Client = ConnectionId(3);
const NOTHING: [&str; 0] = [];

fn at(seq: u64) -> Position {
    Position::new(1, seq)
}

fn send(body: &'static str) -> Kind {
    Kind::Send(Send { body: body.into(), ..Send::default() })
}

fn attach() -> Kind {
    Kind::Attach(Attach::default())
}

fn reattach_after(seq: u64) -> Kind {
    Kind::Reattach(Reattach { taken: Some(at(seq)), ..Reattach::default() })
}

fn follow_after(seq: u64) -> Kind {
    Kind::Follow(Follow {
        start: Some(follow::Start::After(at(seq))),
        wait: 10_000,
        goes_on: true,
        ..Follow::default()
    })
}

/// The holder has the fencing token 1, and has been delivered the message "a" by node 1.
fn conversation() -> Stage {
    let mut stage = Stage::new();
    stage.open(SENDER, 1);
    stage.open(HOLDER, 1);
    assert_eq!(stage.call(HOLDER, 0, attach()), ["held with token 1"]);
    assert_eq!(stage.call(SENDER, 0, send("a")), ["sent 1"]);
    assert_eq!(stage.heard(HOLDER), ["delivered 1 a"]);
    stage
}

#[test]
fn a_holder_and_a_follower_go_on_at_the_next_leader_from_where_they_were() {
    let mut stage = conversation();
    stage.fail_over();
    for client in [SENDER, HOLDER, OTHER] {
        stage.open(client, 2);
    }
    assert_eq!(stage.call(SENDER, 0, send("b")), ["sent 2"]);
    assert_eq!(stage.call(HOLDER, 1, reattach_after(1)), ["held with token 1", "delivered 2 b"]);
    assert_eq!(stage.call(OTHER, 0, follow_after(0)), ["followed 1 a, 2 b"]);

    assert_eq!(stage.call(OTHER, 0, follow_after(2)), NOTHING);
    assert_eq!(stage.call(SENDER, 0, send("c")), ["sent 3"]);
    assert_eq!(stage.heard(HOLDER), ["delivered 3 c"]);
    assert_eq!(stage.heard(OTHER), ["followed 3 c"]);
    assert_eq!(stage.call(HOLDER, 1, Kind::Commit(at(3))), ["done"]);
}

#[test]
fn a_send_that_the_followers_got_but_nobody_answered_is_stored_once() {
    let mut stage = conversation();
    stage.deaf = Some(1);
    assert_eq!(stage.call(SENDER, 0, send("b")), NOTHING);
    stage.fail_over();
    stage.open(OTHER, 2);
    assert_eq!(stage.call(OTHER, 0, send("c")), ["sent 3"]);
    stage.open(SENDER, 2);
    assert_eq!(stage.repeat(SENDER), ["sent 2"]);
    assert_eq!(stage.call(OTHER, 0, follow_after(1)), ["followed 2 b, 3 c"]);
}

#[test]
fn a_deposed_leader_neither_answers_nor_delivers_a_send_and_turns_its_clients_away_when_it_learns() {
    let mut stage = conversation();
    stage.fail_over();
    assert_eq!(stage.call(SENDER, 0, send("b")), NOTHING);

    stage.heal();
    stage.open(OTHER, 2);
    assert_eq!([stage.heard(SENDER), stage.heard(HOLDER)], [["closed"]; 2]);
    assert_eq!(stage.call(OTHER, 0, send("c")), ["sent 2"]);
    stage.open(SENDER, 2);
    assert_eq!(stage.repeat(SENDER), ["sent 3"]);
}

#[test]
fn a_new_holder_is_answered_only_once_the_old_leader_can_no_longer_deliver() {
    let mut stage = conversation();
    stage.fail_over();
    stage.open(OTHER, 2);
    assert_eq!(stage.call(OTHER, 0, attach()), NOTHING);

    stage.pass(SHORTEST_LEASE - Duration::from_millis(1));
    assert_eq!(stage.call(HOLDER, 1, reattach_after(0)), ["held with token 1", "delivered 1 a"]);
    assert_eq!(stage.heard(OTHER), NOTHING);

    stage.pass(SHORTEST_LEASE / 2);
    assert_eq!(stage.heard(OTHER), ["held with token 2"], "it has no lease of its own to deliver under");
    assert_eq!(stage.call(HOLDER, 1, reattach_after(0)), NOTHING);
    stage.open(HOLDER, 2);
    assert_eq!(stage.repeat(HOLDER), ["refused: Displaced"]);
    assert_eq!(stage.heard(OTHER), ["delivered 1 a"], "the refusal took an entry, which brought a lease");
    assert_eq!(stage.call(HOLDER, 1, Kind::Commit(at(1))), ["refused: Displaced"]);
}

#[test]
fn a_suspension_outlasts_its_leader_and_ends_on_time() {
    let mut stage = conversation();
    stage.call(HOLDER, 1, Kind::Suspend(Suspend { end: Some(suspend::End::Duration(50)), commit: None }));
    stage.fail_over();
    stage.open(HOLDER, 2);
    assert_eq!(stage.call(HOLDER, 1, reattach_after(1)), ["held with token 1"]);
    stage.pass(Duration::from_millis(49));
    assert_eq!(stage.heard(HOLDER), NOTHING);
    stage.pass(Duration::from_millis(5));
    assert_eq!(stage.heard(HOLDER), ["delivered 1 a"]);
}

#[test]
fn the_next_holder_resumes_after_the_last_commit_that_reached_the_followers() {
    let mut stage = conversation();
    assert_eq!(stage.call(SENDER, 0, send("b")), ["sent 2"]);
    assert_eq!(stage.heard(HOLDER), ["delivered 2 b"]);
    stage.deaf = Some(1);
    assert_eq!(stage.call(HOLDER, 1, Kind::Commit(at(1))), NOTHING);
    stage.fail_over();
    assert_eq!(stage.call(HOLDER, 1, Kind::Commit(at(2))), NOTHING);

    stage.pass(SHORTEST_LEASE * 2);
    stage.open(OTHER, 2);
    assert_eq!(stage.call(OTHER, 0, attach()), ["held with token 2", "delivered 2 b"]);
    stage.open(HOLDER, 2);
    assert_eq!(stage.repeat(HOLDER), ["refused: Displaced"]);
}
