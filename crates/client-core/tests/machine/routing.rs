//! Finding a shard's leader, and following it when it changes.

use runnel_proto::wire::{self, event};
use runnel_proto::{NodeId, ShardId};

use crate::stage::{NOTHING, SESSION, Stage, config, route};

#[test]
fn the_first_use_of_a_shard_connects_to_all_of_its_nodes() {
    let mut stage = Stage::new(config());
    stage.route = route(4, 3);
    stage.settle();
    assert_eq!(stage.dialled, [(0, 1)]);
    stage.send("a");
    assert_eq!(stage.dialled, [(0, 1), (0, 3), (0, 2)]);
    assert_eq!(stage.requests().last().unwrap(), "node 3: open");

    let location = stage.machine.locate(&"chat".into()).unwrap();
    assert_eq!((location.shard, location.leader), (ShardId(1), Some(NodeId(3))));
}

#[test]
fn the_winner_of_an_election_is_followed_without_any_pause() {
    let (mut stage, _) = Stage::holding(config());
    stage.kill(1);
    assert_eq!(stage.requests(), ["node 2: open"]);
    stage.tell(2, event::Kind::Closed(route(1, 1)));
    stage.tell(3, event::Kind::Route(route(2, 3)));
    assert_eq!(stage.requests(), ["node 3: open"]);
}

#[test]
fn a_leader_that_calls_off_a_handover_gets_its_clients_back_at_once() {
    let (mut stage, _) = Stage::holding(config());
    stage.tell(1, event::Kind::Closed(route(1, 0)));
    stage.wait(10);
    stage.tell(1, event::Kind::Closed(route(1, 0)));
    stage.wait(20);
    assert_eq!(stage.requests(), ["node 1: open", "node 2: open"]);

    // Node 2 was to take over, and has lost its power.
    stage.tell(1, event::Kind::Route(route(1, 1)));
    assert_eq!(stage.requests(), ["node 1: open"]);
}

#[test]
fn old_news_moves_nothing() {
    let (mut stage, _) = Stage::holding(config());
    stage.elect(2, 3);
    stage.requests();
    for event in
        [event::Kind::Route(route(2, 3)), event::Kind::Route(route(4, 0)), event::Kind::Closed(route(1, 1))]
    {
        stage.tell(1, event);
    }
    stage.send("a");
    assert_eq!(stage.requests(), ["node 2: #3 send a"]);
}

#[test]
fn without_a_leader_the_nodes_are_tried_in_turn_ever_more_slowly() {
    let (mut stage, _) = Stage::holding(config());
    let mut asked = 1;
    for (pause, next) in [(10, 1), (20, 2), (40, 3), (80, 1), (160, 2), (250, 3), (250, 1)] {
        stage.tell(asked, event::Kind::Closed(route(2, 0)));
        stage.wait(pause - 1);
        assert_eq!(stage.requests(), NOTHING);
        stage.wait(1);
        assert_eq!(stage.requests(), [format!("node {next}: open")]);
        asked = next;
    }
}

#[test]
fn a_leader_that_is_not_quite_ready_is_asked_again() {
    let (mut stage, _) = Stage::holding(config());
    stage.tell(3, event::Kind::Route(route(2, 3)));
    stage.tell(3, event::Kind::Closed(route(2, 3)));
    stage.wait(10);
    assert_eq!(stage.requests(), ["node 3: open", "node 3: open"]);
}

#[test]
fn only_the_answer_to_the_latest_open_counts() {
    let mut stage = Stage::new(config());
    stage.send("a");
    stage.tell(1, event::Kind::Closed(route(1, 1)));
    stage.wait(10);
    stage.tell(
        1,
        event::Kind::Opened(wire::Opened {
            shard: 1,
            term: 1,
            session: SESSION,
            attempt: 1,
            ..Default::default()
        }),
    );
    assert_eq!(stage.requests(), ["node 1: open", "node 1: open"]);
    stage.opened(1, 1, SESSION);
    assert_eq!(stage.requests(), ["node 1: #1 send a"]);
}

#[test]
fn a_leader_that_is_known_to_be_deposed_gets_no_calls() {
    let (mut stage, _) = Stage::holding(config());
    stage.kill(3);
    stage.tell(2, event::Kind::Route(route(2, 3)));
    assert_eq!(stage.requests(), ["node 1: open"]);
    stage.opened(1, 1, SESSION);
    assert_eq!(stage.requests(), NOTHING);
}

#[test]
fn a_leader_that_becomes_reachable_is_preferred_to_a_silent_follower() {
    let (mut stage, _) = Stage::holding(config());
    stage.kill(1);
    stage.down.clear();
    stage.wait(20);
    assert_eq!(stage.requests(), ["node 2: open", "node 1: open"]);
}

#[test]
fn an_open_that_is_never_answered_is_taken_elsewhere() {
    let (mut stage, _) = Stage::holding(config());
    stage.tell(3, event::Kind::Route(route(2, 3)));
    stage.wait(3_000);
    assert_eq!(stage.requests(), ["node 3: open", "node 1: open"]);
}

#[test]
fn an_open_whose_answer_takes_longer_than_the_first_patience_succeeds_at_a_later_attempt() {
    let mut stage = Stage::new(config());
    stage.send("a");
    stage.wait(3_000);
    assert_eq!(stage.requests(), ["node 1: open", "node 1: open"]);
    stage.wait(5_000);
    stage.opened(1, 1, SESSION);
    assert_eq!(stage.requests(), ["node 1: #1 send a"]);
}

#[test]
fn an_offered_description_is_asked_of_one_node_and_of_another_if_that_fails() {
    let (mut stage, _) = Stage::holding(config());
    stage.tell(1, event::Kind::Newest(1));
    assert_eq!(stage.requests(), NOTHING);
    [2, 3].into_iter().for_each(|node| stage.tell(node, event::Kind::Newest(2)));
    assert_eq!(stage.requests(), ["node 2: cluster"]);

    stage.wait(250);
    assert_eq!(stage.requests(), ["node 3: cluster"]);
    stage.tell(1, event::Kind::Newest(2));
    stage.tell(3, event::Kind::Cluster(wire::Cluster { version: 2, ..crate::stage::cluster() }));
    stage.wait(1_000);
    assert_eq!(stage.requests(), NOTHING);
}
