//! The judge of promise 12 must object to a status that calls a shard healthy while no two of its nodes reach each other.

use std::time::Duration;

use runnel_check::availability::{Conditions, Judge, Machine};
use runnel_client::diagnosis::Diagnosis;
use runnel_client::{NodeId, Shard};
use runnel_sim::{Setup, World};

use crate::cast::*;

fn whole() -> Conditions {
    let machine = Machine { runs: true, is_near_client: true, ..Machine::default() };
    Conditions { machines: [A, B, C].map(|node| (node, machine)).into(), ..Conditions::default() }
}

/// The second in which the judge objects, if the cuts are turned round in the second `turned_at`.
fn objects_at(turned_at: u64, is_probe_delivered: impl Fn(u64) -> bool) -> Option<u64> {
    let mut world = World::ready(Setup::plain(3, 0));
    let client = world.add_client();
    world.sent(client);
    let healthy = Diagnosis::new(world.cluster(), &[A, B, C].map(|node| world.status(node).unwrap()));
    let (mut judge, mut served_at) = (Judge::new(whole(), world.cluster(), Duration::ZERO), seconds(0));
    (1..30).find(|&second| {
        let cuts = if second < turned_at { [(A, B), (B, C), (C, A)] } else { [(B, A), (C, B), (A, C)] };
        judge.observe(Conditions { cuts: cuts.into(), ..whole() }, world.cluster(), seconds(second));
        if is_probe_delivered(second) {
            served_at = seconds(second);
        }
        judge.judge_service(SHARD.0, served_at).unwrap();
        judge.judge_status(&healthy, seconds(second)).is_err()
    })
}

#[test]
fn a_shard_that_delivers_probes_without_a_majority_does_not_pass_for_one_that_has_a_majority() {
    assert_eq!(objects_at(u64::MAX, |second| second > 1), Some(10));
}

#[test]
fn a_shard_may_have_had_a_majority_between_two_faults_only_if_it_delivered_a_probe_then() {
    assert_eq!(objects_at(5, |_| false), Some(10));
    assert_eq!(objects_at(5, |second| second == 5), Some(15));
}

#[test]
fn the_upper_half_of_a_split_shard_must_serve_within_ten_seconds_of_its_parents_last_probe() {
    let mut cluster = World::ready(Setup::plain(3, 0)).cluster().clone();
    let mut judge = Judge::new(whole(), &cluster, Duration::ZERO);
    judge.judge_service(SHARD.0, seconds(5)).unwrap();
    let (parent, id) = (cluster.shard(SHARD).unwrap().clone(), cluster.shards.len() as u32);
    let first_hash = parent.first_hash + 1;
    cluster.insert_shard(Shard { id, parent: SHARD.0, first_hash, is_pending: true, ..parent });
    cluster.version += 1;
    let objects_at = (6..30).find(|&second| {
        judge.observe(whole(), &cluster, seconds(second));
        judge.judge_service(SHARD.0, seconds(second)).unwrap();
        judge.judge_service(id, Duration::ZERO).is_err()
    });
    assert_eq!(objects_at, Some(15));
}

#[test]
fn a_client_reaches_a_node_through_a_second_relay_only_if_that_shares_a_shard_with_it() {
    let mut cluster = World::ready(Setup::plain(3, 0)).cluster().clone();
    let mut conditions = Conditions { cuts: [(C, A)].into(), ..whole() };
    conditions.machines.iter_mut().for_each(|(&node, machine)| machine.is_near_client = node == A);
    assert_eq!(conditions.reachable(&cluster), [A, B, C].into());
    cluster.shards.iter_mut().for_each(|shard| shard.nodes.retain(|&node| node != B.0));
    assert_eq!(conditions.reachable(&cluster), [A, B].into());
}

/// Whether the judge demands service of a shard on B, C and D, while C is emptied and another of its shards moves from A to D.
fn demands_service_beside_an_emptied_witness(is_moving: bool, is_leaving_node_up: bool) -> bool {
    let mut cluster = World::ready(Setup { shards: 2, ..Setup::plain(4, 0) }).cluster().clone();
    cluster.shards.iter_mut().for_each(|shard| shard.nodes = vec![B.0, C.0, D.0]);
    if is_moving {
        (cluster.shards[2].joining, cluster.shards[2].leaving) = (vec![D.0], vec![A.0]);
    }
    let mut conditions = whole();
    conditions.machines.insert(D, conditions.machine(A));
    let mut judge = Judge::new(conditions.clone(), &cluster, Duration::ZERO);
    let sound = conditions.machine(A);
    conditions.machines.insert(A, Machine { runs: is_leaving_node_up, ..sound });
    conditions.machines.insert(C, Machine { is_disk_bad: true, is_disk_emptied: true, starts: 1, ..sound });
    (1..30).any(|second| {
        judge.observe(conditions.clone(), &cluster, seconds(second));
        judge.judge_service(SHARD.0, Duration::ZERO).is_err()
    })
}

/// Journal 3762 proves that the wait is needed, and 3985 has the seed in which the judge objected to it.
#[test]
fn an_emptied_witness_excuses_a_shard_only_while_a_move_s_old_nodes_have_no_majority() {
    assert!(!demands_service_beside_an_emptied_witness(true, false));
    assert!(demands_service_beside_an_emptied_witness(true, true));
    assert!(demands_service_beside_an_emptied_witness(false, false));
}

/// Whether the judge demands service of a shard on nodes 2, 3 and 4. Node 2 is emptied, 5's disk hangs and 6 is down.
fn demands_service_while_an_emptied_witness_depends_on_node_1(has_node_1_restarted: bool) -> bool {
    let mut cluster = World::ready(Setup { shards: 2, ..Setup::plain(7, 0) }).cluster().clone();
    (cluster.shards[1].nodes, cluster.shards[2].nodes) = (vec![2, 3, 4], vec![1, 2, 3]);
    for (member, witnesses) in
        cluster.members.iter_mut().zip([[2, 3, 6, 7], [1, 3, 4, 7], [1, 2, 4, 7], [2, 3, 5, 6]])
    {
        member.witnesses = witnesses.into();
    }
    // Node 4 has only two witnesses left, so it needs the emptied one's records.
    let sound = whole().machine(A);
    let machines = (1..=7).map(|node| (NodeId(node), sound)).collect();
    let mut conditions = Conditions { machines, ..Conditions::default() };
    let mut judge = Judge::new(conditions.clone(), &cluster, Duration::ZERO);
    conditions.machines.extend([
        (NodeId(1), Machine { starts: has_node_1_restarted.into(), ..sound }),
        (NodeId(2), Machine { is_disk_bad: true, is_disk_emptied: true, starts: 1, ..sound }),
        (NodeId(5), Machine { is_disk_hung: true, ..sound }),
        (NodeId(6), Machine { runs: false, ..sound }),
    ]);
    (1..30).any(|second| {
        judge.observe(conditions.clone(), &cluster, seconds(second));
        judge.judge_service(SHARD.0, Duration::ZERO).is_err()
    })
}

#[test]
fn an_emptied_witness_excuses_a_shard_only_while_the_node_that_it_waits_for_cannot_start() {
    assert!(!demands_service_while_an_emptied_witness_depends_on_node_1(true));
    assert!(demands_service_while_an_emptied_witness_depends_on_node_1(false));
}
