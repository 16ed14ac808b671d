//! What seeds have found in changes of members, as scripts.

use std::time::Duration;

use runnel_client::protocol::Operation;
use runnel_client::{Code, NodeId};
use runnel_sim::{Setup, World};

use crate::cast::*;

#[test]
fn a_node_that_lost_a_replica_of_a_shard_that_is_leaving_it_is_not_whole() {
    play(3, |world, client| {
        world.joined("");
        world.await_rest();
        assert_eq!(world.ask(client, Operation::DrainNode(C)), Ok(()));
        world.run_until("the move begins", seconds(10), |world| world.cluster().shards[1].is_moving());
        world.isolate(D);
        assert!(world.wipe(C));
        world.start(C);
        world.run_for(seconds(3));

        // Only A and B have the shard, so the contract must not allow either to be lost.
        assert!(!world.is_waiting(C) && !world.wipe(B));
    });
}

#[test]
fn a_single_node_that_is_drained_gives_its_shards_three_replicas_first() {
    let setup = |seed| {
        let mut setup = Setup::plain(1, seed);
        setup.config.calm = seconds(60);
        setup
    };
    play_on(setup, |world, client| {
        (0..3).for_each(|_| _ = world.joined(""));
        assert_eq!(world.ask(client, Operation::DrainNode(A)), Ok(()));
        world.run_until("A has left", seconds(90), |world| !world.cluster().shards[1].is_on(A));
        assert_eq!(world.cluster().shards[1].nodes.len(), 3);
    });
}

#[test]
fn the_spare_into_which_a_node_drains_cannot_be_drained_too() {
    play(3, |world, client| {
        world.joined("");
        world.kill(D);
        world.run_for(seconds(4));
        assert_eq!(world.ask(client, Operation::DrainNode(A)), Ok(()));
        assert_eq!(world.ask(client, Operation::DrainNode(D)), Err(Code::Unsafe));
    });
}

#[test]
fn a_single_node_restarts_although_a_node_that_it_admitted_never_came() {
    play(1, |world, client| {
        world.run_for(seconds(1));
        let address = world.new_address();
        world.join(&address, "");
        world.run_for(Duration::from_millis(1));
        world.give_up_joining(&address);
        world.run_until("it is admitted", seconds(1), |world| world.cluster().member(NodeId(2)).is_some());

        world.kill(A);
        world.start(A);
        world.sent(client);
    });
}

#[test]
fn a_leader_whose_disk_hangs_during_a_change_of_members_hands_over() {
    play(3, |world, client| {
        world.joined("");
        assert_eq!(world.ask(client, Operation::DrainNode(C)), Ok(()));
        world.run_until("the move begins", seconds(10), |world| world.cluster().shards[1].is_moving());
        world.hang_disk(A);
        world.run_until("another node leads", seconds(10), |world| world.leader(SHARD) != Some(A));
        world.sent(client);
    });
}

#[test]
fn a_client_that_has_no_description_of_a_move_follows_a_failover_to_the_new_node() {
    let setup = |seed| {
        let mut setup = Setup::plain(3, seed);
        setup.config.described_shards = 0;
        setup
    };
    play_on(setup, |world, client| {
        world.joined("");
        world.sent(client);
        let operator = world.add_client();
        assert_eq!(world.ask(operator, Operation::DrainNode(B)), Ok(()));
        world.run_until("D has taken B's place", seconds(10), |world| world.voters(B).is_empty());

        world.cut_power(A);
        world.set_deadline(client, seconds(2));
        world.sent(client);
        assert_eq!(world.leader(SHARD), Some(D));
    });
}

#[test]
fn a_shard_that_returns_at_once_does_not_take_back_the_replica_that_was_deleted() {
    play(3, |world, client| {
        world.joined("");
        assert_eq!(world.ask(client, Operation::DrainNode(C)), Ok(()));
        world.run_until("C has deleted it", seconds(10), |world| world.voters(C).is_empty());
        world.run_for(Duration::from_millis(10));
        world.cut_power(C);

        // The leader still has C's last report of that replica.
        world.administer(client, Operation::UndrainNode(C));
        world.run_for(Duration::from_millis(20));
        world.administer(client, Operation::DrainNode(D));
        world.run_until("the shard is to return", seconds(1), |world| world.cluster().shards[1].is_on(C));
        world.run_for(seconds(1));
    });
}

#[test]
fn a_single_node_commits_nothing_alone_behind_its_second_voter_s_promotion() {
    // The disk is slow, so that the promotion often waits for a sync, and the send joins it in the next.
    let setup = |seed| {
        let mut setup = Setup::plain(1, seed);
        setup.disk_latency.end = Duration::from_millis(100);
        setup
    };
    play_on(setup, |world, client| {
        let replica = |world: &World| world.status(A).unwrap().replicas.remove(SHARD.0 as usize);
        // This opens the session. A shard that has had a message would also append the time now and then, and such an
        // entry could pass for the promotion if the control group changed its members at the same moment.
        world.last(client);
        world.joined("");
        world.run_until("B learns", seconds(20), |world| !replica(world).lags.is_empty());
        let progress = |world: &World| (replica(world).last_index, world.counter(A, "member_changes"));
        let mut last = progress(world);
        world.run_until("its promotion is written", seconds(20), |world| {
            let (index, changes) = std::mem::replace(&mut last, progress(world));
            last.0 > index && last.1 > changes
        });

        world.cut(A, B);
        let send = world.send(client, &chat(), 100);
        world.run_for(seconds(1));
        assert_eq!(world.voters(A), [A.0, B.0]);
        assert!(!world.has_ended(send), "a send was answered that only one of two voters has");
    });
}

#[test]
fn a_founder_that_loses_its_seat_before_it_has_ever_served_still_founds_its_other_replicas() {
    const E: NodeId = NodeId(5);
    for seed in 0..PLAYS {
        println!("seed {seed}");
        let mut world = World::new(Setup { shards: 3, ..Setup::plain(5, seed) });
        world.cut_power(C);
        let client = world.add_client();
        world.sent(client);
        world.run_until("the others serve", seconds(10), |world| {
            [A, B, D, E].into_iter().all(|node| !world.is_waiting(node))
        });

        // Without C and E the third shard has no majority, so it stays on C while the control group moves away.
        assert_eq!(world.cluster().shards[3].nodes, [C.0, D.0, E.0]);
        world.kill(E);
        assert_eq!(world.ask(client, Operation::DrainNode(C)), Ok(()));
        world.run_until("C has lost its seat", seconds(20), |world| !world.cluster().shards[0].is_on(C));

        // C hears of that from A, and deletes its replica while it still waits for its other witnesses.
        [B, D].into_iter().for_each(|witness| world.cut(witness, C));
        world.start(C);
        world.run_until("C has deleted it", seconds(5), |world| world.counter(C, "replicas_deleted") > 0);
        world.run_for(Duration::from_millis(100));
        assert!(world.is_waiting(C));
        world.kill(C);

        // No disk has been harmed so far, so the third shard must survive the loss of E's.
        assert!(world.wipe(E));
        world.heal();
        world.await_whole();
        world.finish(&[chat()]);
    }
}

#[test]
fn a_witness_without_replicas_reclaims_its_log() {
    let setup = |seed| Setup { nodes: 4, ..with_short_memory(seed) };
    play_on(setup, |world, client| {
        assert!(world.status(D).unwrap().replicas.is_empty());
        let first_segments = world.segments(D);
        let is_reclaimed = |world: &mut World| {
            world.sent(client);
            world.run_for(Duration::from_millis(100));
            world.segments(D).iter().all(|segment| !first_segments.contains(segment))
        };
        assert!((0..600).any(|_| is_reclaimed(world)), "D keeps every note that it has written as a witness");
    });
}
