//! The interface as a host sees it. The Python and TypeScript suites test it further, against scripted and real nodes.

use runnel_client_bridge::{Command, Core, Event, Malformed};
use runnel_proto::frame;
use runnel_proto::wire::{self, answer, event};

const CONNECTION: u64 = 1;

fn exchange(core: &mut Core, commands: &[Command]) -> Vec<u8> {
    let mut batch = Vec::new();
    for command in commands {
        command.write(&mut batch);
    }
    core.exchange(0.0, &batch).unwrap().to_vec()
}

fn events(mut batch: &[u8]) -> Vec<Event<'_>> {
    std::iter::from_fn(|| (!batch.is_empty()).then(|| Event::read(&mut batch).unwrap())).collect()
}

fn receive(core: &mut Core, event: event::Kind) -> Vec<u8> {
    let mut writer = frame::Writer::default();
    writer.push(&wire::Event { kind: Some(event) });
    exchange(core, &[Command::Received { connection: CONNECTION, data: &writer.take() }, Command::Flush])
}

fn send(call: u64, body: &[u8]) -> Command<'_> {
    Command::Send { call, made_at: 0.0, timeout: 10.0, topic: b"", channel: b"chat", body, headers: b"" }
}

/// A client whose first call, a send, has been written to the leader of the only shard.
fn sending() -> Core {
    let mut core = Core::default();
    let start = Command::Start {
        servers: "node:1",
        client: &[7; 16],
        name: "",
        cluster: "",
        token: "",
        has_provider: false,
        timeout: 10.0,
        window: 1 << 16,
        max_queued_calls: 100,
        max_queued_bytes: 1 << 30,
        lingers: true,
        epoch: 0.0,
        recorded_as: "",
    };
    let started = exchange(&mut core, &[start, send(1, b"a"), Command::Connected { connection: CONNECTION }]);
    assert_eq!(events(&started)[0], Event::Connect { connection: CONNECTION, address: "node:1" });
    let cluster = wire::Cluster {
        id: 1,
        version: 1,
        members: vec![wire::Member { id: 1, address: "node:1".into(), ..Default::default() }],
        shards: [0, 1].map(|id| wire::Shard { id, nodes: vec![1], ..Default::default() }).into(),
        ..Default::default()
    };
    let welcome = wire::Welcome { node: 1, cluster: Some(cluster), ..Default::default() };
    receive(&mut core, event::Kind::Welcome(welcome));
    let opened = wire::Opened { shard: 1, term: 1, session: 1, attempt: 1, ..Default::default() };
    assert!(matches!(events(&receive(&mut core, event::Kind::Opened(opened)))[..], [Event::Write { .. }]));
    core
}

#[test]
fn a_send_ends_with_its_position() {
    let sent = answer::Kind::Sent(wire::Position { life: 1 << 40, seq: 2 });
    let answer = event::Kind::Answer(wire::Answer { shard: 1, number: 1, kind: Some(sent) });
    assert_eq!(events(&receive(&mut sending(), answer)), [Event::Sent { call: 1, life: 1 << 40, seq: 2 }]);
}

#[test]
fn calls_leave_together_with_a_flush_and_only_through_a_socket_that_has_room() {
    let mut core = sending();
    let congested = |is_full| Command::Congested { connection: CONNECTION, is_full };
    assert_eq!(events(&exchange(&mut core, &[send(2, b"b"), send(3, b"c")])), [Event::FlushWanted]);
    assert_eq!(events(&exchange(&mut core, &[congested(true), Command::Flush])), []);
    let flushed = exchange(&mut core, &[congested(false), Command::Flush]);
    assert!(matches!(events(&flushed)[..], [Event::Write { .. }]));
}

#[test]
fn one_flush_gives_a_socket_only_so_much() {
    let body = vec![0; 1 << 20];
    let flushed = exchange(&mut sending(), &[send(2, &body), send(3, &body), Command::Flush]);
    assert!(
        matches!(events(&flushed)[..], [Event::Write { data, .. }, Event::FlushWanted] if data.len() < 2 << 20)
    );
}

#[test]
fn a_malformed_batch_is_refused() {
    let mut batch = Vec::new();
    send(2, b"b").write(&mut batch);
    for length in 1..batch.len() {
        assert_eq!(sending().exchange(0.0, &batch[..length]), Err(Malformed("a record is cut short")));
    }
    assert_eq!(sending().exchange(0.0, &[255]), Err(Malformed("a record's tag is unknown")));
    assert!(Core::default().exchange(0.0, &batch).is_err());
}
