//! Disks that go bad while their witnesses change.

use runnel_client::protocol::Operation;
use runnel_client::{NodeId, NodeState};
use runnel_sim::{Setup, Subject, World};

use crate::cast::*;

#[test]
fn a_disk_that_is_wiped_and_rolled_back_among_witnesses_who_have_not_heard_of_their_relief_is_found_out() {
    for seed in 0..PLAYS {
        println!("seed {seed}");
        let mut setup = Setup { shards: 4, ..Setup::plain(8, seed) };
        setup.config.calm = seconds(60);
        let mut world = World::ready(setup);
        let client = world.add_client();
        let [leader, follower, node, going @ ..] = [4, 5, 6, 7, 8].map(NodeId);
        assert_eq!(world.cluster().shards[4].nodes, [4, 5, 6]);
        assert_eq!(world.cluster().member(node).unwrap().witnesses, [4, 5, 7, 8]);
        let mut channels = (0..).map(|number| Subject::new("default", &format!("chat-{number}")));
        let channel = channels.find(|it| world.inspect(client, it).unwrap().shard == 4).unwrap();
        let send = |world: &mut World| {
            let send = world.send(client, &channel, 100);
            world.outcome(send).unwrap();
        };
        send(&mut world);

        let (uninformed, informed) = ([leader, going[0], going[1]], [A, B, C, follower]);
        let old_version = world.cluster().version;
        uninformed.into_iter().for_each(|witness| world.withhold_descriptions(witness));
        going.into_iter().for_each(|it| assert_eq!(world.ask(client, Operation::DrainNode(it)), Ok(())));
        world.run_for(seconds(3));

        // An empty disk gets its description from any node, and then goes by the old witnesses alone.
        world.withhold_descriptions(node);
        informed.into_iter().for_each(|other| world.cut(node, other));
        while world.status(node).unwrap().cluster_version != old_version {
            assert!(world.wipe(node));
            world.start(node);
        }
        world.await_whole();
        world.copy_disk(node);
        world.isolate(follower);
        send(&mut world);
        world.run_for(seconds(2));
        send(&mut world);

        // Only the leader has these two now, and the node hears of the change before it asks anybody.
        assert!(world.roll_back(node));
        [node, follower].into_iter().for_each(|it| world.rejoin(it));
        uninformed.into_iter().for_each(|witness| world.isolate(witness));
        world.start(node);
        world.run_for(seconds(5));
        assert!(world.is_waiting(node));
        world.finish(&[channel]);
    }
}

#[test]
fn an_emptied_next_witness_is_catching_up_until_it_has_learnt_how_far_a_node_that_is_down_has_got() {
    let setup = |seed| {
        let mut setup = Setup::plain(8, seed);
        setup.config.calm = seconds(60);
        setup
    };
    for can_learn in [true, false] {
        play_on(setup, |world, client| {
            world.sent(client);
            let has_no_replica = |world: &World, node| world.cluster().shards_on(node).next().is_none();
            let witnesses = world.cluster().member(C).unwrap().witnesses.clone();
            let going =
                witnesses.iter().copied().map(NodeId).find(|&node| has_no_replica(world, node)).unwrap();

            // C cannot record that one of its witnesses is to be replaced, so the change cannot end.
            world.hang_disk(C);
            assert_eq!(world.ask(client, Operation::DrainNode(going)), Ok(()));
            let newcomer = |world: &World| {
                let next = &world.cluster().member(C).unwrap().next_witnesses;
                next.iter().copied().find(|id| !witnesses.contains(id)).map(NodeId)
            };
            world.run_until("C has a next witness", seconds(5), |world| newcomer(world).is_some());
            let next = newcomer(world).unwrap();
            assert!(has_no_replica(world, next));
            world.run_for(seconds(2));

            // The control group would call the change off once C is down, so its seats are cut off from each other.
            let seats: Vec<NodeId> = world.cluster().shards[0].node_ids().collect();
            for &from in &seats {
                seats.iter().for_each(|&to| world.cut(from, to));
            }
            world.kill(C);
            if !can_learn {
                world.cut(going, next);
            }
            assert!(world.wipe(next));
            world.start(next);
            world.run_for(seconds(5));
            assert_eq!(newcomer(world), Some(next));

            let status = world.status(next).unwrap();
            if can_learn {
                assert_eq!(status.state(), NodeState::Serving, "{}", status.detail);
            } else {
                assert_eq!(status.state(), NodeState::CatchingUp);
                assert!(status.detail.contains(&format!("node {C}")), "{}", status.detail);
            }
        });
    }
}

/// Five nodes, of which the fifth is down and the fourth has an empty disk. A shard that is on both has no leader.
fn beside_an_empty_disk_that_waits_for_a_leader(seed: u64) -> World {
    let mut setup = Setup { shards: 20, ..Setup::plain(5, seed) };
    setup.config.calm = seconds(60);
    let (mut world, [emptied, down]) = (World::ready(setup), [4, 5].map(NodeId));
    world.run_for(seconds(2));
    world.kill(down);
    assert!(world.wipe(emptied));
    world.start(emptied);
    world.run_for(seconds(12));
    assert!(world.status(emptied).unwrap().detail.contains("folder is empty"));
    world
}

#[test]
fn nodes_restart_beside_an_empty_disk_that_waits_for_a_leader() {
    for seed in 0..3 {
        let mut world = beside_an_empty_disk_that_waits_for_a_leader(seed);
        for node in [A, B, C] {
            world.kill(node);
            world.start(node);
            world.run_until("it serves again", seconds(5), |world| !world.is_waiting(node));
            world.run_for(seconds(2));
        }
    }
}

#[test]
fn status_offers_no_vouch_for_an_empty_disk_whose_witness_is_down() {
    let mut world = World::ready(Setup::plain(3, 0));
    [A, B, C].into_iter().for_each(|node| world.kill(node));
    assert!(world.wipe(B));
    [A, B].into_iter().for_each(|node| world.start(node));
    world.run_for(seconds(6));

    let statuses = [A, B].map(|node| world.status(node).unwrap());
    let [intact, empty] = &statuses;
    assert_eq!((intact.state(), empty.state()), (NodeState::Waiting, NodeState::CatchingUp));
    assert!(empty.detail.contains("folder is empty") && !empty.detail.contains("vouch"), "{}", empty.detail);
    assert_eq!(runnel_cluster::control::salvage::seat(&statuses).unwrap().node, A.0);
}

#[test]
fn empty_disks_whose_former_ones_may_return_let_no_write_be_confirmed() {
    let mut setup = Setup { shards: 20, ..Setup::plain(5, 0) };
    setup.config.calm = seconds(60);
    let (mut world, emptied) = (World::ready(setup), [4, 5].map(NodeId));
    let client = world.add_client();
    world.harms_any_disk = true;
    [C, emptied[0], emptied[1]].into_iter().for_each(|node| world.kill(node));
    for node in emptied {
        assert!(world.wipe(node));
        world.start(node);
    }
    for number in 0..20 {
        world.send(client, &Subject::new("default", &format!("chat-{number}")), 100);
    }
    world.run_for(seconds(8));
    assert!([A, B].iter().all(|&node| world.status(node).unwrap().counters["lacking_witnesses"] > 0));
}

#[test]
fn an_empty_disk_that_waits_only_for_its_witnesses_lets_no_write_be_confirmed() {
    let mut setup = Setup { shards: 1, ..Setup::plain(5, 0) };
    setup.config.calm = seconds(60);
    let (mut world, [emptied, spare]) = (World::ready(setup), [4, 5].map(NodeId));
    let client = world.add_client();
    world.harms_any_disk = true;
    [C, emptied, spare].into_iter().for_each(|node| world.kill(node));
    assert!(world.wipe(emptied));
    world.start(emptied);
    // Records may be a second behind, so the first send is acknowledged in any case.
    world.sent(client);
    world.run_for(seconds(2));
    let send = world.send(client, &chat(), 100);
    world.run_for(seconds(4));
    assert!(!world.has_ended(send), "a record on the empty disk has confirmed a send");
    let detail = world.status(emptied).unwrap().detail;
    assert!(detail.contains("waiting to hear from") && detail.contains("folder is empty"), "{detail}");
}

#[test]
fn an_empty_disk_that_waits_for_a_leader_helps_to_recall_an_excuse() {
    let mut world = World::ready(Setup::plain(3, 0));
    let client = world.add_client();
    world.kill(C);
    world.run_for(seconds(12));
    assert_eq!(world.status(A).unwrap().counters["excused_witnesses"], 1);
    assert!(world.wipe(B));
    world.start(B);
    world.run_for(seconds(2));
    world.start(C);
    world.await_whole();
    world.sent(client);
}

/// The former disk would return without the recall, and let a copy that has the excuse start on its word alone.
#[test]
fn an_empty_disk_whose_former_one_may_return_ends_no_excuse() {
    let mut world = World::ready(Setup::plain(3, 0));
    let client = world.add_client();
    world.isolate(C);
    world.run_for(seconds(12));
    assert_eq!(world.gauge(A, "excused_witnesses"), 1);
    assert!(world.wipe(B));
    world.start(B);
    // B does not hear from C, so it begins no run.
    world.mend(A, C);
    world.mend(C, A);
    world.run_for(seconds(3));
    let send = world.send(client, &chat(), 100);
    world.run_for(seconds(4));
    assert!(world.status(B).unwrap().detail.contains("folder is empty"));
    assert!(!world.has_ended(send), "a send has been confirmed on the excused witness's record alone");

    world.rejoin(C);
    world.outcome(send).unwrap();
    world.await_whole();
}

#[test]
fn a_node_with_an_excuse_restarts_beside_an_empty_disk_once_the_third_node_is_back() {
    for seed in 0..5 {
        let mut world = World::ready(Setup::plain(3, seed));
        let client = world.add_client();
        world.kill(C);
        world.run_for(seconds(12));
        let first = world.sent(client);
        assert!(world.wipe(B));
        world.start(B);
        world.run_for(seconds(2));
        world.kill(A);
        world.start(A);
        world.run_for(seconds(3));
        assert!(world.is_waiting(A), "a record on the empty disk has let a run start");

        world.start(C);
        world.await_whole();
        assert_eq!(world.sent(client), first.next());
    }
}
