//! The cases that the simulator cannot produce: unforeseen causes, and askers that reach only some nodes.

use runnel_proto::wire::{Joiner, Member, PeerStatus};

use super::*;

/// Nodes 1 to 3 have the control group and shards 1 to 3. Nodes 4 to 6 have shard 4.
fn cluster() -> Cluster {
    let member = |id| Member { id, address: format!("host-{id}:7400"), ..Member::default() };
    let shard =
        |id| Shard { id, nodes: if id < 4 { vec![1, 2, 3] } else { vec![4, 5, 6] }, ..Shard::default() };
    Cluster {
        members: (1..=6).map(member).collect(),
        shards: (0..=4).map(shard).collect(),
        ..Cluster::default()
    }
}

/// Each node's status in a healthy test cluster, in which every shard is led by the first node in its placement.
fn statuses() -> Vec<NodeStatus> {
    let status = |node: u32| {
        let replica = |shard: &Shard| {
            let (role, service) = match shard.nodes[0] == node {
                true => (Role::Leader, Service::Serving),
                false => (Role::Follower, Service::Unreported),
            };
            ReplicaStatus {
                shard: shard.id,
                role: role.into(),
                service: service.into(),
                term: 1,
                leader: shard.nodes[0],
                voters: shard.nodes.clone(),
                ..ReplicaStatus::default()
            }
        };
        let peer = |node| PeerStatus { node, is_heard: true, ..PeerStatus::default() };
        NodeStatus {
            node,
            replicas: cluster()
                .shards
                .iter()
                .filter(|shard| shard.nodes.contains(&node))
                .map(replica)
                .collect(),
            peers: (1..=6).filter(|&other| other != node).map(peer).collect(),
            ..NodeStatus::default()
        }
    };
    (1..=6).map(status).collect()
}

fn kill(statuses: &mut Vec<NodeStatus>, node: u32) {
    statuses.retain(|status| status.node != node);
    for peer in statuses.iter_mut().flat_map(|status| &mut status.peers) {
        peer.is_heard &= peer.node != node;
    }
}

fn summaries(diagnosis: &Diagnosis) -> Vec<&str> {
    diagnosis.problems.iter().map(|problem| problem.summary.as_str()).collect()
}

#[test]
fn a_stall_that_no_fault_explains_is_reported_and_is_not_blamed_on_a_node_that_is_down() {
    let mut statuses = statuses();
    assert!(Diagnosis::new(&cluster(), &statuses).is_healthy());

    statuses[0].replicas[1..].iter_mut().for_each(|replica| replica.set_service(Service::NoLease));
    let diagnosis = Diagnosis::new(&cluster(), &statuses);
    assert_eq!(summaries(&diagnosis), ["Shards 1-3 cannot deliver, and no cause was found."]);
    assert!(diagnosis.problems[0].remedies[0].contains("node 1 (host-1:7400)"));

    kill(&mut statuses, 3);
    let expected = "Shards 1-3 cannot deliver. Node 3 is down, but that does not explain it.";
    assert_eq!(summaries(&Diagnosis::new(&cluster(), &statuses)), [expected]);
}

#[test]
fn a_node_that_only_the_asker_cannot_reach_is_not_called_down_and_its_shards_are_not_called_healthy() {
    let mut statuses = statuses();
    statuses.remove(3);
    let diagnosis = Diagnosis::new(&cluster(), &statuses);
    let expected = "Shard 4 could not be checked, because node 4 cannot be reached from here.";
    assert_eq!(summaries(&diagnosis), [expected]);
    assert_eq!(diagnosis.shards[4].leader, Some(4));
    assert!(!diagnosis.is_healthy() && !diagnosis.shards[4].state.is_stopped());
}

#[test]
fn a_deposed_leader_does_not_speak_for_its_shard() {
    let mut statuses = statuses();
    statuses.remove(4);
    (statuses[4].replicas[0].term, statuses[4].replicas[0].leader) = (2, 5);
    let shard = &Diagnosis::new(&cluster(), &statuses).shards[4];
    assert_eq!((shard.state, shard.leader), (ShardState::Unseen, Some(5)));
}

#[test]
fn one_node_knows_of_a_shard_that_has_no_majority_without_having_a_replica_of_it() {
    let mut statuses = statuses();
    let state = |statuses: &[NodeStatus]| Diagnosis::from_one_node(&cluster(), &statuses[0]).shards[4].state;
    kill(&mut statuses, 4);
    assert_eq!(state(&statuses), ShardState::Unseen);
    kill(&mut statuses, 5);
    assert_eq!(state(&statuses), ShardState::Leaderless);
}

#[test]
fn a_joiner_needs_no_remedy_if_any_member_passes_its_request_on() {
    let mut statuses = statuses();
    let joiner = |remedy: &str| vec![Joiner { address: "new:7400".into(), remedy: remedy.into() }];
    statuses[0].joiners = joiner("Restart a founder");
    let diagnosis = Diagnosis::new(&cluster(), &statuses);
    assert_eq!(summaries(&diagnosis), ["The node at new:7400 is waiting to join."]);
    assert_eq!(diagnosis.problems[0].remedies, ["Restart a founder."]);

    statuses[1].joiners = joiner("");
    assert!(Diagnosis::new(&cluster(), &statuses).problems[0].remedies[0].contains("within seconds"));
}

#[test]
fn a_follower_that_is_behind_explains_a_stall_only_if_the_shard_needs_it() {
    let mut statuses = statuses();
    statuses[3].replicas[0].set_service(Service::NotCommitting);
    (statuses[3].replicas[0].applied_index, statuses[3].replicas[0].last_index) = (9, 10);
    statuses[5].replicas[0].last_index = 10;
    assert_eq!(Diagnosis::new(&cluster(), &statuses).problems[0].main_cause(), Cause::Unknown);

    kill(&mut statuses, 6);
    let expected = "Shard 4 commits nothing, because node 5 is catching up, and node 6 is down.";
    assert_eq!(summaries(&Diagnosis::new(&cluster(), &statuses)), [expected]);
}

#[test]
fn a_stall_is_blamed_on_witnesses_that_are_late_but_not_lacking() {
    let mut cluster = cluster();
    (0..3).for_each(|member| cluster.members[member].witnesses = vec![4, 5, 6]);
    let causes = |harm: fn(&mut NodeStatus)| {
        let mut statuses = statuses();
        statuses[0].replicas[1].set_service(Service::NotCommitting);
        statuses[3..5].iter_mut().for_each(harm);
        Diagnosis::new(&cluster, &statuses).problem_of(1).unwrap().causes.clone()
    };
    let slow_links = causes(|status| status.peers.iter_mut().for_each(|peer| peer.round_trip = 2_500));
    assert_eq!(slow_links, [(Cause::SlowLinks, [4, 5].into())].into());
    let slow_disks = causes(|status| _ = status.counters.insert("disk_slow".into(), 1));
    assert_eq!(slow_disks, [(Cause::SlowDisk, [4, 5].into())].into());
}

#[test]
fn a_node_whose_reads_are_behind_is_named_although_its_shards_serve() {
    let (cluster, mut statuses) = (cluster(), statuses());
    statuses[1].counters.insert("reads_behind".into(), 1);
    let diagnosis = Diagnosis::new(&cluster, &statuses);
    assert!(!diagnosis.is_healthy() && diagnosis.shards.iter().all(|it| it.state == ShardState::Serving));
    assert_eq!(diagnosis.problems[0].causes, [(Cause::ReadsBehind, [2].into())].into());
}

#[test]
fn a_shard_without_a_leader_is_worth_another_look_only_if_its_nodes_could_have_one() {
    let mut statuses = statuses();
    assert!(!Diagnosis::new(&cluster(), &statuses).may_show_a_handover());
    // Its leader answers after it has stepped down, and its successor before it has won.
    statuses[0].replicas[1].set_role(Role::Follower);
    assert!(Diagnosis::new(&cluster(), &statuses).may_show_a_handover());
    [1, 2].into_iter().for_each(|node| kill(&mut statuses, node));
    assert!(!Diagnosis::new(&cluster(), &statuses).may_show_a_handover());
}

#[test]
fn a_node_that_has_lost_data_is_named_although_its_shards_serve() {
    for counter in ["missing_messages", "unrepairable_replicas"] {
        let (cluster, mut statuses) = (cluster(), statuses());
        statuses[1].counters.insert(counter.into(), 1);
        let diagnosis = Diagnosis::new(&cluster, &statuses);
        assert!(!diagnosis.is_healthy());
        assert_eq!(diagnosis.problems[0].causes, [(Cause::Damage, [2].into())].into());
    }
}

/// These round trips are too short to make a witness late, so only the links between the voters can explain the stall.
#[test]
fn a_stall_is_blamed_on_slow_links_between_voters_that_are_no_fault_while_they_serve() {
    let mut statuses = statuses();
    for status in &mut statuses[..3] {
        status.peers.iter_mut().filter(|peer| peer.node <= 3).for_each(|peer| peer.round_trip = 600);
    }
    assert!(Diagnosis::new(&cluster(), &statuses).is_healthy());

    statuses[0].replicas[1].set_service(Service::NoLease);
    let diagnosis = Diagnosis::new(&cluster(), &statuses);
    assert_eq!(diagnosis.problem_of(1).unwrap().causes, [(Cause::SlowLinks, [1, 2, 3].into())].into());
}

#[test]
fn short_disks_are_a_problem_once_a_subject_is_refused_for_them() {
    let mut statuses = statuses();
    for status in &mut statuses[1..3] {
        status.counters.insert("disk_short".into(), 1);
    }
    assert!(Diagnosis::new(&cluster(), &statuses).problems.is_empty());
    statuses[0].counters.insert("refuses_subjects".into(), 1);
    let problems = Diagnosis::new(&cluster(), &statuses).problems;
    assert_eq!(problems[0].causes, [(Cause::DiskFull, [2, 3].into())].into());
}

#[test]
fn a_stalled_disk_is_called_full_only_if_its_writes_wait_for_room() {
    let cause = |counters: &[&str]| {
        let mut statuses = statuses();
        kill(&mut statuses, 3);
        statuses[0].replicas[1].set_service(Service::NotCommitting);
        statuses[1].counters.extend(counters.iter().map(|&name| (name.into(), 1)));
        Diagnosis::new(&cluster(), &statuses).problem_of(1).unwrap().main_cause()
    };
    assert_eq!(cause(&["disk_nearly_full"]), Cause::DiskFull);
    assert_eq!(cause(&["disk_nearly_full", "disk_stalled"]), Cause::SlowDisk);
    assert_eq!(cause(&["disk_stalled", "writes_waiting_for_room"]), Cause::DiskFull);
}

#[test]
fn a_shard_that_a_salvage_has_left_on_one_node_is_not_whole() {
    let (mut cluster, mut statuses) = (cluster(), statuses());
    cluster.shards[4].nodes = vec![4];
    statuses[3].replicas[0].voters = vec![4];
    statuses[4..].iter_mut().for_each(|status| status.replicas.clear());
    let diagnosis = Diagnosis::new(&cluster, &statuses);
    assert_eq!(diagnosis.shards[4].state, ShardState::Serving);
    assert!(!diagnosis.shards[4].is_whole && !diagnosis.is_healthy());
}
