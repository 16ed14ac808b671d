//! What the `Open`s of a worker that was taken for dead can take back, and what they can cost.

use runnel_model::ids::ConnectionId;
use runnel_proto::wire::{Attach, Empty, Hello, Loan, Open, Send, answer, call, request};

use crate::node::{Node, SHARD};

const FIRST: ConnectionId = ConnectionId(1);
const SECOND: ConnectionId = ConnectionId(2);
const WORKER: u8 = 7;

/// Has the worker borrow these channels and hang up, and connects it again. Gives the loans' fencing tokens.
fn lose_loans(node: &mut Node, channels: &[String]) -> Vec<u64> {
    node.connect(FIRST, WORKER);
    let borrow = |channel: &String| {
        node.call(FIRST, "", channel, call::Kind::Send(Send::default()));
        let attach = Attach { loan: Some(Loan::default()), ..Attach::default() };
        node.call(FIRST, "", channel, call::Kind::Attach(attach));
        node.newest_token
    };
    let tokens = channels.iter().map(borrow).collect();
    node.broker.handle_hung_up(FIRST);
    node.run(200);
    node.broker.handle_connected(SECOND);
    node.request(SECOND, request::Kind::Hello(Hello { client: vec![WORKER; 16].into(), ..Hello::default() }));
    tokens
}

fn open(node: &mut Node, attempt: u64, frozen_up_to: u64) {
    node.request(
        SECOND,
        request::Kind::Open(Open { shard: SHARD, attempt, frozen_up_to, ..Open::default() }),
    );
}

fn attempts(node: &mut Node, channel: &str) -> u32 {
    match node.call(SECOND, "", channel, call::Kind::Inspect(Empty {})) {
        answer::Kind::Channel(info) => info.groups[0].paused.unwrap().attempts,
        other => panic!("{other:?}"),
    }
}

#[test]
fn many_opens_at_once_log_each_acquittal_once() {
    let (mut node, channels) = (Node::new(), Vec::from_iter((0..50).map(|number| format!("{number:200}"))));
    lose_loans(&mut node, &channels);
    let before = node.used_bytes();
    (2..1_000).for_each(|attempt| open(&mut node, attempt, 0));
    for _ in 0..20 {
        node.run(1);
        assert!(node.used_bytes() < before + (1 << 20));
    }
    assert!(channels.iter().all(|channel| attempts(&mut node, channel) == 0));
}

#[test]
fn an_open_takes_back_no_loan_that_was_lost_to_a_freeze() {
    let (mut node, channels) = (Node::new(), ["earlier", "frozen", "later"].map(String::from));
    let tokens = lose_loans(&mut node, &channels);
    open(&mut node, 2, tokens[1]);
    node.run(10);
    assert_eq!(channels.map(|channel| attempts(&mut node, &channel)), [1, 1, 0]);
}
