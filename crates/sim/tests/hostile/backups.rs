//! A node's part in the cut of a backup.

use runnel_model::ids::ConnectionId;
use runnel_proto::wire::call::Kind;
use runnel_proto::wire::{self, BackupStep, backup_step, event, request};

use crate::node::{Node, SHARD};

const OPERATOR: ConnectionId = ConnectionId(1);

#[test]
fn a_quiet_shard_logs_the_time_before_it_counts_as_prepared() {
    let mut node = Node::new();
    node.connect(OPERATOR, 1);
    node.call(OPERATOR, "", "chat", Kind::Send(wire::Send::default()));
    // The shard's last entry is then seconds old, and its next is not due for seconds.
    node.run(2_200);
    let replicas = node.broker.status().replicas;
    let last_index = replicas.iter().find(|it| it.shard == SHARD).unwrap().last_index;
    let prepare = |_| {
        let step = BackupStep { id: 7, kind: backup_step::Kind::Prepare.into(), ..BackupStep::default() };
        node.request(OPERATOR, request::Kind::BackupStep(step));
        node.run(1).into_iter().find_map(|event| match event {
            event::Kind::BackupStatus(status) => status.cuts.into_iter().find(|cut| cut.shard == SHARD),
            _ => None,
        })
    };
    assert!((0..50).find_map(prepare).expect("it gets prepared").index > last_index);
}
