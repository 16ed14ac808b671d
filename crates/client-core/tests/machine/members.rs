//! Following a cluster whose members change.

use runnel_client_core::Operation;
use runnel_proto::wire::{Cluster, Member, event};

use crate::stage::{SESSION, Stage, cluster, config, route, sent};

/// A later description, in which both shards are on `nodes`.
fn described(version: u64, members: &[u32], nodes: [u32; 3]) -> Cluster {
    let member = |&id| Member { id, address: format!("node:{id}"), ..Member::default() };
    let last_node = members.iter().copied().max().unwrap();
    let mut cluster =
        Cluster { version, last_node, members: members.iter().map(member).collect(), ..cluster() };
    cluster.shards.iter_mut().for_each(|shard| shard.nodes = nodes.into());
    cluster
}

#[test]
fn a_removed_member_is_left_and_not_dialled_again_whether_it_is_up_or_down() {
    let (mut stage, _) = Stage::holding(config());
    stage.kill(3);
    stage.cluster = described(2, &[1, 4, 5], [1, 4, 5]);
    stage.dialled.clear();
    stage.tell(1, event::Kind::Cluster(stage.cluster.clone()));
    stage.wait(60_000);
    assert!(stage.connections.keys().eq(&[1, 4, 5]));
    assert_eq!(stage.dialled, [(0, 4), (0, 5)]);
}

#[test]
fn a_session_moves_on_from_a_leader_that_has_been_removed() {
    let (mut stage, _) = Stage::holding(config());
    stage.cluster = described(2, &[2, 3, 4], [2, 3, 4]);
    stage.tell(2, event::Kind::Cluster(stage.cluster.clone()));
    assert_eq!(stage.requests(), ["node 2: open"]);
    assert_eq!(stage.machine.locate(&"chat".into()).unwrap().leader, None);
}

#[test]
fn an_idle_client_whose_servers_have_gone_finds_the_members_that_it_has_heard_of() {
    let mut stage = Stage::new(config());
    stage.call(Operation::Ready);
    stage.tell(1, event::Kind::Cluster(described(2, &[1, 2, 3, 4], [1, 2, 3])));
    stage.down.extend([2, 3]);
    (stage.cluster, stage.route) = (described(9, &[4, 5, 6, 7], [5, 6, 7]), route(5, 6));
    stage.kill(1);
    let send = stage.send("a");
    stage.wait(500);
    stage.opened(6, 5, SESSION);
    stage.answer(6, 1, sent(1));
    assert_eq!(stage.outcome(send), "ok");

    stage.dialled.clear();
    stage.wait(60_000);
    assert_eq!(stage.dialled, []);
}

#[test]
fn a_client_looks_beyond_a_node_that_is_as_out_of_date_as_itself() {
    let mut stage = Stage::new(config());
    stage.stale.insert(1, described(2, &[1, 2, 3, 4, 5], [2, 3, 4]));
    stage.down.extend([2, 3, 4]);
    (stage.cluster, stage.route) = (described(9, &[1, 5, 6, 7], [5, 6, 7]), route(0, 0));
    stage.send("a");
    stage.wait(1_750);
    assert!(stage.connections.keys().eq(&[1]));
    stage.wait(250);
    assert!(stage.connections.keys().eq(&[1, 5, 6, 7]));
    assert_eq!(stage.requests(), ["node 5: open"]);
}

#[test]
fn a_shard_that_moves_to_a_connected_node_is_opened_there() {
    let mut stage = Stage::new(config());
    (stage.cluster, stage.route) = (described(2, &[1, 2, 3, 4], [2, 3, 4]), route(0, 0));
    stage.down.extend([2, 3, 4]);
    stage.send("a");
    stage.tell(1, event::Kind::Cluster(described(3, &[1, 2, 3, 4], [1, 3, 4])));
    assert_eq!(stage.requests(), ["node 1: open"]);
}

#[test]
fn an_address_that_is_now_another_nodes_leads_to_that_one() {
    let (mut stage, _) = Stage::holding(config());
    (1..=3).for_each(|node| stage.kill(node));
    (stage.cluster, stage.route) = (described(9, &[4, 5, 6], [4, 5, 6]), route(5, 4));
    stage.cluster.members[0].address = "node:2".into();
    stage.successors.insert(2, 4);
    stage.down.remove(&2);
    stage.requests();
    stage.wait(1_000);
    stage.opened(2, 5, SESSION);
    assert_eq!(stage.requests(), ["node 2: open", "node 2: #2 reattach round 0 after 0"]);

    stage.dialled.clear();
    stage.wait(60_000);
    assert_eq!(stage.dialled, []);
}

#[test]
fn a_removed_node_that_still_answers_is_not_used() {
    let (mut stage, _) = Stage::holding(config());
    stage.stale.insert(1, cluster());
    stage.down.extend([4, 5, 6]);
    stage.tell(2, event::Kind::Cluster(described(2, &[4, 5, 6], [4, 5, 6])));
    stage.dialled.clear();
    stage.wait(1_000);
    assert!(stage.dialled.iter().any(|&(_, node)| node == 1), "it is the configured server");
    assert!(stage.connections.is_empty());
}
