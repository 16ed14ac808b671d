//! What a node has only so much of, for all of its connections together.

use runnel_engine::Verified;
use runnel_model::config::{Config, PerConnection};
use runnel_model::ids::{ConnectionId, SubjectId};
use runnel_model::storage::{Done, Room, RoomWanted};
use runnel_proto::grants::{Action, Grant, Grants, Names};
use runnel_proto::wire::call::Kind;
use runnel_proto::wire::{self, Answer, Call, Follow, answer, event, follow, request};
use runnel_proto::{Code, Position};

use crate::node::{Node, SHARD};
use crate::requests::BYSTANDER;

const READER: ConnectionId = ConnectionId(1);

#[test]
fn a_slow_reader_is_not_sent_all_that_was_read_for_it_while_buffers_are_short_and_gets_it_later() {
    let start = Some(follow::Start::After(Position::new(1, 0)));
    let follow = Kind::Follow(Follow { start, goes_on: true, ..Follow::default() });
    for kind in [follow, Kind::Attach(wire::Attach::default())] {
        let mut node = Node::new();
        node.connect(BYSTANDER, 1);
        node.call(BYSTANDER, "", "chat", Kind::Send(wire::Send::default()));
        // So that the message has to come from disk.
        let mut node = node.restart();
        node.connect(READER, 2);
        node.late_reads = Some(Vec::new());
        let call =
            Call { shard: SHARD, number: 1, channel: "chat".into(), kind: Some(kind), ..Call::default() };
        node.request(READER, request::Kind::Call(call));
        node.run(10);
        let reads = node.late_reads.take().unwrap();
        assert_eq!(reads.len(), 1);

        node.broker.handle_short_of_buffers(true);
        node.broker.handle_backlog(READER, 512 << 10);
        reads.into_iter().for_each(|read| node.broker.handle_done(read));
        let count_messages = |node: &mut Node| -> usize {
            let count = |event| match event {
                event::Kind::Answer(Answer { kind: Some(answer::Kind::Followed(it)), .. }) => {
                    it.messages.len()
                }
                event => matches!(event, event::Kind::Delivery(_)).into(),
            };
            node.run(10).into_iter().map(count).sum()
        };
        assert_eq!(count_messages(&mut node), 0);
        node.broker.handle_backlog(READER, 0);
        assert_eq!(count_messages(&mut node), 1);
    }
}

/// Connects a client whose token has this subject, and opens the shard.
fn connect_as(node: &mut Node, id: u8, subject: u8) {
    connect_with(node, id, subject, &[Action::Consume]);
}

fn connect_with(node: &mut Node, id: u8, subject: u8, actions: &[Action]) {
    let (connection, client) = (ConnectionId(id.into()), [id; 16]);
    node.broker.handle_connected(connection);
    let hello =
        wire::Hello { client: client.to_vec().into(), access_token: "any".into(), ..Default::default() };
    node.request(connection, request::Kind::Hello(hello));
    let grant =
        |&action| Grant { action, topic: "*".into(), names: Names::Prefix(String::new()), group: None };
    let all = actions.iter().map(grant).collect();
    let grants = Grants {
        subject: subject.to_string(),
        expires_at: u64::MAX,
        key: String::new(),
        all,
        quota: Default::default(),
    };
    let verified = Verified { grants, client: Some(client), subject: SubjectId(subject.into()) };
    node.broker.handle_verified(connection, Ok(verified));
    node.request(
        connection,
        request::Kind::Open(wire::Open { shard: SHARD, attempt: 1, ..Default::default() }),
    );
    node.run(10);
}

/// Makes 1,024 calls on channels of the connection's own, 128 at a time. Says how many are refused, which must be with `code`.
fn refusals(node: &mut Node, id: u8, kind: &Kind, code: Code) -> usize {
    let mut events = Vec::new();
    for number in 1..=1_024 {
        let (channel, kind) = (format!("{id}/{number}").into(), Some(kind.clone()));
        let call = Call {
            shard: SHARD,
            number,
            awaited: (number as u32 - 1) % 128,
            channel,
            kind,
            ..Call::default()
        };
        node.request(ConnectionId(id.into()), request::Kind::Call(call));
        if number % 128 == 0 {
            events.extend(node.run(10));
        }
    }
    let code_of = |event| match event {
        event::Kind::Answer(Answer { kind: Some(answer::Kind::Refused(error)), .. }) => Some(error.code()),
        _ => None,
    };
    events.into_iter().filter_map(code_of).inspect(|&given| assert_eq!(given, code)).count()
}

#[test]
fn one_subjects_connections_get_seven_eighths_of_a_nodes_holds_and_follows_and_give_them_back() {
    const MALLORY: u8 = 1;
    const ALICE: u8 = 2;
    let follow = Follow { wait: 30_000, await_creation: true, ..Follow::default() };
    for (kind, code) in
        [(Kind::Attach(Default::default()), Code::LimitReached), (Kind::Follow(follow), Code::Overloaded)]
    {
        // The node then has room for 8,192 of each.
        let limits = PerConnection { holds: 2_048, waiting: 2_048, ..PerConnection::default() };
        let mut node = Node::with(Config {
            needs_tokens: true,
            per_connection: limits,
            shared_floor: limits,
            ..Config::default()
        });
        let join = |node: &mut Node, id, subject| {
            connect_as(node, id, subject);
            refusals(node, id, &kind, code)
        };
        (1..=7).for_each(|id| assert_eq!(join(&mut node, id, MALLORY), 0));
        assert_eq!(join(&mut node, 8, MALLORY), 1_024);
        assert_eq!(join(&mut node, 9, ALICE), 0);
        [1, 9].into_iter().for_each(|id| node.broker.handle_disconnected(ConnectionId(id)));
        assert_eq!(join(&mut node, 10, MALLORY), 0);
    }
}

const MALLORY: ConnectionId = ConnectionId(1);
const ALICE: ConnectionId = ConnectionId(2);
const OPERATOR: ConnectionId = ConnectionId(3);

fn node_with_writers() -> Node {
    let mut node = Node::with(Config { needs_tokens: true, ..Config::default() });
    connect_writers(&mut node);
    node
}

fn connect_writers(node: &mut Node) {
    for id in [1, 2] {
        connect_with(node, id, id, &[Action::Send, Action::Consume]);
    }
    connect_with(node, 3, 3, &[Action::Admin]);
}

fn message(bytes: usize) -> wire::Send {
    wire::Send { body: vec![0; bytes].into(), headers: Vec::new() }
}

fn refusal(answer: answer::Kind) -> Option<Code> {
    if let answer::Kind::Refused(error) = answer { Some(error.code()) } else { None }
}

/// Tells the node that `used` bytes of its disk's 12 MiB are taken. It is nearly full with 4 MiB left.
fn report_room(node: &mut Node, used: u64) {
    let (free_bytes, threshold_bytes) = ((12 << 20) - used, 4 << 20);
    let room = Room { free_bytes, threshold_bytes, segment_bytes: used, ..Room::default() };
    node.broker.handle_done(Done::Room(room));
    node.run(5);
}

#[test]
fn the_subject_that_fills_the_disk_is_refused_while_others_still_have_room() {
    const BYTES: usize = 128 << 10;
    let (mut node, mut used) = (node_with_writers(), 0);
    let send =
        |node: &mut Node, from, name: &str| refusal(node.call(from, "", name, Kind::Send(message(BYTES))));
    while send(&mut node, MALLORY, &used.to_string()).is_none() {
        used += BYTES as u64;
        report_room(&mut node, used);
    }
    assert!((5 << 20..6 << 20).contains(&used), "it was refused after {used} bytes");
    assert_eq!(send(&mut node, MALLORY, "0"), Some(Code::DiskFull));
    let status = node.broker.status();
    assert!(
        status.shows("refuses_subjects") && status.shows("disk_short") && status.detail.contains("share")
    );
    assert_eq!([ALICE, OPERATOR].map(|from| send(&mut node, from, "other")), [None; 2]);

    let close =
        wire::Append { form: Some(wire::Form { closed: true, ..Default::default() }), ..Default::default() };
    for kind in [Kind::Lease(0), Kind::Append(close.into())] {
        assert_eq!(refusal(node.call(MALLORY, "", "0", kind)), None);
    }
    report_room(&mut node, used / 2);
    assert_eq!(send(&mut node, MALLORY, "later"), None);
    node.run(1_000);
    assert!(!node.broker.status().shows("refuses_subjects"));
}

fn delete_chat(node: &mut Node) {
    let delete = Kind::Delete(wire::Delete { force: true, expected_last: None });
    assert_eq!(refusal(node.call(OPERATOR, "", "chat", delete)), None);
}

#[test]
fn what_a_subject_stored_long_ago_counts_against_it_once_the_disk_is_short() {
    let mut node = node_with_writers();
    for name in 0..10 {
        node.call(MALLORY, "", &name.to_string(), Kind::Send(message(500 << 10)));
    }
    let mut node = node.restart_with(Config { needs_tokens: true, ..Config::default() });
    node.run(10_000);
    for subject in [1, 2] {
        connect_with(&mut node, 10 + subject, subject, &[Action::Send]);
    }
    report_room(&mut node, 11 << 19);
    node.run(100);
    let refusals =
        [11, 12].map(ConnectionId).map(|from| refusal(node.call(from, "", "0", Kind::Send(message(1)))));
    assert_eq!(refusals, [Some(Code::DiskFull), None]);
}

#[test]
fn a_subject_is_not_refused_on_a_well_filled_disk_that_gets_no_fuller() {
    let mut node = node_with_writers();
    for step in 0..20 {
        report_room(&mut node, 11 << 19);
        let answer = node.call(ALICE, "", "chat", Kind::Send(message(500 << 10)));
        assert_eq!(refusal(answer), None, "after {step} steps of half a minute");
        delete_chat(&mut node);
        node.run(3_000);
    }
}

#[test]
fn a_fast_subject_is_not_refused_on_a_well_filled_disk_that_gets_no_fuller() {
    let mut node = node_with_writers();
    for step in 0..60 {
        report_room(&mut node, 11 << 19);
        if let Some(code) = refusal(node.call(ALICE, "", "chat", Kind::Send(message(500 << 10)))) {
            assert!(step > 0, "the disk is too full for this test");
            panic!("send {step} is refused with {code:?} although the disk is no fuller");
        }
        delete_chat(&mut node);
    }
}

#[test]
fn the_store_looks_for_deleted_data_once_there_are_shares_and_hurries_while_a_subject_is_refused() {
    let mut node = node_with_writers();
    let mut wanted_after = |used, bytes| {
        report_room(&mut node, used);
        let refusal = refusal(node.call(ALICE, "", "chat", Kind::Send(message(bytes))));
        node.run(50);
        (refusal, node.room_wanted)
    };
    assert_eq!(wanted_after(1 << 20, 1), (None, RoomWanted::No));
    assert_eq!(wanted_after(7 << 20, 1), (None, RoomWanted::Soon));
    assert_eq!(wanted_after(7 << 20, 500 << 10), (Some(Code::DiskFull), RoomWanted::Here));
    assert_eq!(wanted_after(1 << 20, 1), (None, RoomWanted::No));
}

#[test]
fn the_reasons_of_fails_are_kept_only_within_the_subjects_share() {
    let mut node = node_with_writers();
    let mut fail = |from, number: u64| {
        report_room(&mut node, (8 << 20) - (64 << 10));
        let name = number.to_string();
        node.call(OPERATOR, "", &name, Kind::Send(message(1)));
        node.call(from, "", &name, Kind::Lease(0));
        let kind = Kind::Fail(wire::Fail { reason: vec![b'x'; 256].into(), ..Default::default() });
        assert_eq!(refusal(node.call_as_holder(from, &name, kind)), None);
        let answer::Kind::Channel(channel) = node.call(from, "", &name, Kind::Inspect(Default::default()))
        else {
            panic!("it can't be inspected")
        };
        assert_eq!(channel.groups[0].paused.unwrap().attempts, 1);
        channel.groups[0].failure_reason.len()
    };
    let first_dropped = (0..40).find(|&number| fail(MALLORY, number) == 0);
    assert!(first_dropped.is_some_and(|number| number > 10), "{first_dropped:?}");
    assert_eq!(fail(ALICE, 100), 256);
}

#[test]
fn records_without_messages_have_a_share_too() {
    let form = Some(wire::Form { closed: true, ..Default::default() });
    let close = Kind::Append(wire::Append { form, ..Default::default() }.into());
    for kind in [Kind::Lease(0), Kind::Attach(Default::default()), close] {
        let (mut node, name) = (node_with_writers(), |number: u32| format!("{number:255}"));
        node.call(ALICE, "", &name(200), Kind::Send(message(1)));
        // After a checkpoint and a restart, the leader can't tell from memory that this channel exists.
        node.run(100);
        let mut node = node.restart_with(Config { needs_tokens: true, ..Config::default() });
        connect_writers(&mut node);
        let mut make = |from, number| {
            report_room(&mut node, (8 << 20) - (64 << 10));
            refusal(node.call(from, "", &name(number), kind.clone()))
        };
        let first_refused = (0..40).find(|&number| make(MALLORY, number) == Some(Code::DiskFull));
        assert!(first_refused.is_some_and(|number| number > 10), "{first_refused:?}");
        assert_eq!(
            [make(ALICE, 100), make(MALLORY, 200), make(MALLORY, 300)],
            [None, None, Some(Code::DiskFull)]
        );
    }
}

#[test]
fn appends_of_tiny_messages_are_paced_for_each_subject_and_ordinary_ones_are_not() {
    let mut node = node_with_writers();
    let name = "x".repeat(200);
    let append = |node: &mut Node, from, count, bytes| {
        let append = wire::Append { messages: vec![message(bytes); count], ..Default::default() };
        refusal(node.call(from, "", &name, Kind::Append(append.into())))
    };
    let refusals: Vec<_> = (0..3).map(|_| append(&mut node, MALLORY, 10_000, 1)).collect();
    assert_eq!(refusals, [None, Some(Code::LimitReached), Some(Code::LimitReached)]);
    assert_eq!(append(&mut node, ALICE, 10_000, 1), None);
    assert!((0..20).all(|_| append(&mut node, MALLORY, 50, 100).is_none()));
    assert_eq!(append(&mut node, MALLORY, 10_000, 1), None);
}
