//! Two copies of one client share a session and its call numbers. Turn by turn, neither gets the other's answer.

use runnel_model::ids::ConnectionId;
use runnel_proto::wire::{Attach, Call, Delete, Empty, Open, Send, Suspend, call, event, request, suspend};
use runnel_proto::{Code, Position};

use crate::node::{Node, SHARD};

const ORIGINAL: ConnectionId = ConnectionId(1);
const COPY: ConnectionId = ConnectionId(2);
const CLIENT: u8 = 7;

fn numbered(number: u64, kind: call::Kind) -> Call {
    Call { shard: SHARD, number, channel: "chat".into(), kind: Some(kind), ..Call::default() }
}

fn send(body: &'static str) -> call::Kind {
    call::Kind::Send(Send { body: body.into(), headers: Vec::new() })
}

/// Makes the calls, and gives the numbers that are answered and the reasons for which connections are closed.
fn ask(node: &mut Node, connection: ConnectionId, calls: &[Call]) -> (Vec<u64>, Vec<Code>) {
    calls.iter().for_each(|call| node.request(connection, request::Kind::Call(call.clone())));
    let (mut answered, mut fatal) = (Vec::new(), Vec::new());
    for event in node.run(50) {
        match event {
            event::Kind::Answer(answer) => answered.push(answer.number),
            event::Kind::Fatal(error) => fatal.push(error.code()),
            _ => {}
        }
    }
    (answered, fatal)
}

#[test]
fn no_kind_of_call_gets_the_outcome_of_another_even_after_a_restart() {
    let kinds = [
        send("a"),
        call::Kind::Append(Box::default()),
        call::Kind::Commit(Position::new(1, 1)),
        call::Kind::Attach(Attach::default()),
        call::Kind::Lease(0),
        call::Kind::Detach(Empty {}),
        call::Kind::Suspend(Suspend { end: Some(suspend::End::Duration(1)), commit: None }),
        call::Kind::Resume(Empty {}),
        call::Kind::Fail(Default::default()),
        call::Kind::Delete(Delete { force: true, expected_last: None }),
    ];
    for first in &kinds {
        let (mut node, first) = (Node::new(), numbered(1, first.clone()));
        node.connect(ORIGINAL, CLIENT);
        assert_eq!(ask(&mut node, ORIGINAL, std::slice::from_ref(&first)), (vec![1], vec![]));
        let mut node = node.restart();
        for second in &kinds {
            let second = numbered(1, second.clone());
            let salt = u32::from(second == first);
            node.connect(COPY, CLIENT);
            assert_eq!(ask(&mut node, COPY, &[Call { salt, ..second }]), (vec![], vec![Code::ClientCopied]));
        }
        node.connect(ORIGINAL, CLIENT);
        assert_eq!(ask(&mut node, ORIGINAL, &[first]), (vec![1], vec![]));
    }
}

#[test]
fn a_call_that_meets_another_on_its_way_into_the_log_does_not_get_its_outcome() {
    let mut node = Node::new();
    node.connect(ORIGINAL, CLIENT);
    let calls = [numbered(1, send("a")), numbered(1, send("b"))];
    assert_eq!(ask(&mut node, ORIGINAL, &calls), (vec![1], vec![Code::ClientCopied]));
}

#[test]
fn a_copy_that_has_fallen_behind_is_told_so_and_its_later_calls_are_dropped() {
    let mut node = Node::new();
    node.connect(ORIGINAL, CLIENT);
    let calls = [numbered(1, send("a")), numbered(2, send("b"))];
    assert_eq!(ask(&mut node, ORIGINAL, &calls), (vec![1, 2], vec![]));
    node.connect(COPY, CLIENT);
    let calls = [numbered(1, send("a")), numbered(3, send("c"))];
    assert_eq!(ask(&mut node, COPY, &calls), (vec![], vec![Code::ClientCopied]));
    assert_eq!(node.broker.counters().sends, 2);
}

#[test]
fn opening_tells_of_the_last_call_even_if_that_changed_nothing() {
    let mut node = Node::new();
    node.connect(ORIGINAL, CLIENT);
    ask(&mut node, ORIGINAL, &[numbered(1, send("a")), numbered(2, call::Kind::Inspect(Empty {}))]);
    let last_call = |node: &mut Node| {
        node.request(
            ORIGINAL,
            request::Kind::Open(Open { shard: SHARD, term: 0, attempt: 2, holds: 0, ..Default::default() }),
        );
        node.run(10).into_iter().find_map(|event| match event {
            event::Kind::Opened(opened) => Some(opened.last_call),
            _ => None,
        })
    };
    assert_eq!(last_call(&mut node), Some(2));
    let mut node = node.restart();
    node.connect(ORIGINAL, CLIENT);
    assert_eq!(last_call(&mut node), Some(1));
}
