//! When a pool takes a holder for gone.

use runnel_model::ids::ConnectionId;
use runnel_proto::wire::call::Kind;
use runnel_proto::wire::{self, Open, event, request};

use crate::node::{Node, SHARD};

const WORKER: ConnectionId = ConnectionId(1);
const HOLDER: ConnectionId = ConnectionId(2);

fn has_offer(events: &[event::Kind]) -> bool {
    events.iter().any(|event| matches!(event, event::Kind::Offer(_)))
}

#[test]
fn a_holder_whose_reattach_is_queued_behind_its_sends_is_absent_only_once_it_falls_silent() {
    let mut node = Node::new();
    node.connect(WORKER, 1);
    node.connect(HOLDER, 2);
    node.begin_call(HOLDER, ("", "chat"), 0, Kind::Attach(wire::Attach::default()));
    node.call(WORKER, "", "chat", Kind::Send(wire::Send::default()));
    node.call(WORKER, "", "", Kind::Join(wire::Join { member: 1, room: 1, ..Default::default() }));

    node.request(
        HOLDER,
        request::Kind::Open(Open { shard: SHARD, attempt: 2, holds: 1, ..Default::default() }),
    );
    for _ in 0..8 {
        assert!(!has_offer(&node.run(100)));
        node.begin_call(HOLDER, ("", "file"), 0, Kind::Attach(wire::Attach::default()));
    }
    assert!(has_offer(&node.run(400)));
}
