//! What a node has only so much of, for all of its connections together.

use runnel_core::Verified;
use runnel_core::config::{Config, PerConnection};
use runnel_core::ids::{ConnectionId, SubjectId};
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
    let (connection, client) = (ConnectionId(id.into()), [id; 16]);
    node.broker.handle_connected(connection);
    let hello =
        wire::Hello { client: client.to_vec().into(), access_token: "any".into(), ..Default::default() };
    node.request(connection, request::Kind::Hello(hello));
    let all = vec![Grant {
        action: Action::Consume,
        topic: "*".into(),
        names: Names::Prefix("".into()),
        group: None,
    }];
    let grants = Grants { subject: subject.to_string(), expires_at: u64::MAX, key: String::new(), all };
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
