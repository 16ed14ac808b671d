//! Keeping connections up, and telling when they are dead.

use runnel_client_core::{Config, Machine, Operation, Output};
use runnel_proto::Code;
use runnel_proto::frame;
use runnel_proto::wire::{self, event};

use crate::stage::{Stage, cluster, config, sent};

#[test]
fn each_server_is_tried_at_once_until_one_answers() {
    for up in 1..=3 {
        let mut stage =
            Stage::new(Config { servers: (1..=3).map(|id| format!("node:{id}")).collect(), ..config() });
        stage.down.extend((1..=3).filter(|&node| node != up));
        let ready = stage.call(Operation::Ready);
        assert_eq!(stage.outcome(ready), "ok");
    }
}

#[test]
fn a_silent_server_does_not_keep_the_others_waiting() {
    for mute in 1..=2 {
        let mut stage = Stage::new(Config { servers: vec!["node:1".into(), "node:2".into()], ..config() });
        stage.mute.insert(mute);
        let ready = stage.call(Operation::Ready);
        stage.wait(250);
        assert_eq!(stage.outcome(ready), "ok");
    }
}

#[test]
fn a_dead_node_is_tried_for_ever_and_at_least_once_a_second() {
    let dialled = || {
        let (mut stage, _) = Stage::holding(config());
        stage.dialled.clear();
        stage.kill(2);
        stage.wait(60_000);
        stage.dialled
    };
    let times: Vec<_> = dialled().iter().map(|&(time, _)| time).collect();
    assert!((10..=20).contains(&times[0]) && times[times.len() - 1] >= 59_000);
    assert!(times[6..].windows(2).all(|pair| (500..=1_000).contains(&(pair[1] - pair[0]))));
    assert_eq!(dialled(), dialled(), "the jitter comes from the seed alone");
}

#[test]
fn an_idle_connection_is_pinged_every_five_seconds() {
    let (mut stage, _) = Stage::holding(config());
    stage.wait(4_999);
    assert_eq!(stage.pings, []);
    stage.wait(5_001);
    assert_eq!(stage.pings, [1, 2, 3, 1, 2, 3]);
}

#[test]
fn pings_fall_on_the_quarters_of_a_second_of_the_time_of_day() {
    let (mut stage, _) = Stage::holding(config());
    stage.machine.set_time_of_day(stage.now, std::time::Duration::from_millis(7_060));
    stage.wait(4_939);
    assert_eq!(stage.pings, []);
    stage.wait(1);
    assert_eq!(stage.pings, [1, 2, 3]);
}

#[test]
fn a_node_that_owes_an_answer_is_pinged_and_left_only_if_that_brings_nothing() {
    let (mut stage, _) = Stage::holding(config());
    let connection = stage.connections[&1];
    stage.send("a");
    stage.wait(1_000);
    assert_eq!(stage.pings, []);
    stage.wait(4_000);
    assert_eq!(stage.pings, [1, 1, 1, 1, 2, 3]);

    stage.mute.insert(1);
    stage.wait(4_250);
    assert_eq!(stage.connections[&1], connection);
    stage.wait(250);
    assert_eq!(stage.connections.get(&1), None);
    assert_eq!(stage.requests(), ["node 1: #2 send a", "node 2: open"]);
}

#[test]
fn a_client_that_was_paused_does_not_blame_its_nodes() {
    let (mut stage, _) = Stage::holding(config());
    stage.mute.insert(1);
    stage.send("a");
    stage.wait(1_250);
    assert_eq!(stage.pings, [1]);
    stage.machine.handle_timeout(stage.deadline());
    stage.settle();
    assert!(stage.connections.contains_key(&1));
}

#[test]
fn frames_may_arrive_in_pieces_of_any_size() {
    let (mut stage, _) = Stage::holding(config());
    let calls = ["a", "b"].map(|body| stage.send(body));
    let mut bytes = Vec::new();
    for number in [2, 3] {
        let mut writer = frame::Writer::default();
        let answer = wire::Answer { shard: 1, number, kind: Some(sent(number)) };
        writer.push(&wire::Event { kind: Some(event::Kind::Answer(answer)) });
        bytes.extend(writer.take());
    }
    for piece in bytes.chunks(3) {
        stage.machine.handle_bytes(stage.now, stage.connections[&1], piece);
    }
    stage.settle();
    assert_eq!(calls.map(|call| stage.outcome(call)), ["ok", "ok"]);
}

#[test]
fn nonsense_or_a_fatal_error_ends_the_connection() {
    let (mut stage, _) = Stage::holding(config());
    stage.machine.handle_bytes(stage.now, stage.connections[&1], b"HTTP/1.1 400 Bad Request");
    stage.tell(2, event::Kind::Fatal(Code::WrongVersion.into()));
    assert!(stage.connections.keys().eq(&[3]));
}

#[test]
fn a_node_of_another_cluster_is_not_used() {
    let mut stage = Stage::new(config());
    stage.mute.insert(2);
    stage.send("a");
    let cluster = Some(wire::Cluster { id: 10, version: 5, ..cluster() });
    stage.tell(2, event::Kind::Welcome(wire::Welcome { node: 2, cluster, ..Default::default() }));
    assert_eq!(stage.connections.get(&2), None);
    assert_eq!(stage.machine.cluster().unwrap().id, 9);
}

#[test]
fn a_node_is_known_by_its_welcome_and_not_by_its_address() {
    let now = std::time::Instant::now();
    let mut machine =
        Machine::new(Config { servers: vec!["proxy:1".into()], ..config() }, [7; 16], now).unwrap();
    machine.call(now, now, Operation::Describe);
    let Some(Output::Connect { connection, .. }) = machine.poll_output() else { panic!() };
    let welcome = wire::Welcome { node: 2, cluster: Some(cluster()), ..Default::default() };
    machine.handle_event(now, connection, wire::Event { kind: Some(event::Kind::Welcome(welcome)) });
    let dialled = std::iter::from_fn(|| machine.poll_output()).filter_map(|output| match output {
        Output::Connect { address, .. } => Some(address),
        _ => None,
    });
    assert!(dialled.eq(["node:1", "node:3"]));
}

#[test]
fn bad_settings_are_refused() {
    for (config, code) in [
        (Config::default(), Code::BadRequest),
        (Config { servers: vec!["localhost".into()], ..config() }, Code::BadRequest),
        (Config { window: 0, ..config() }, Code::BadRequest),
        (Config { name: "x".repeat(256), ..config() }, Code::BadName),
    ] {
        assert_eq!(Machine::new(config, [7; 16], std::time::Instant::now()).unwrap_err().code(), code);
    }
}

#[test]
fn a_token_is_given_up_only_when_the_other_nodes_have_had_time_to_accept_it() {
    let outcome = |strict: &[u32], mute: &[u32], millis| {
        let mut stage =
            Stage::new(Config { servers: (1..=3).map(|id| format!("node:{id}")).collect(), ..config() });
        stage.strict.extend(strict);
        stage.mute.extend(mute);
        let ready = stage.call(Operation::Ready);
        stage.wait(millis);
        stage.outcome(ready)
    };
    for strict in [[1, 2], [2, 3], [3, 1]] {
        assert_eq!(outcome(&strict, &[], 0), "ok");
    }
    assert_eq!(outcome(&[1, 2, 3], &[], 2_000), "refused TOKEN_EXPIRED");
    assert_eq!(outcome(&[1, 2], &[3], 2_500), "waiting");
    assert_eq!(outcome(&[1, 2], &[3], 4_000), "refused TOKEN_EXPIRED");
}

#[test]
fn a_large_cluster_that_falls_silent_costs_few_sockets() {
    let mut stage = Stage::new(config());
    let member = |id| wire::Member { id, address: format!("node:{id}"), ..Default::default() };
    stage.cluster.members = (1..=40).map(member).collect();
    stage.cluster.shards[1].nodes = (1..=40).collect();
    stage.send("a");
    stage.mute.extend(1..=40);
    // The silence is noticed after a second, and an attempt lasts for three, so all of these overlap.
    stage.wait(4_000);
    let attempts = stage.relayed.len();
    assert!((39..=40 + 16).contains(&attempts), "{attempts} relayed attempts");
}
