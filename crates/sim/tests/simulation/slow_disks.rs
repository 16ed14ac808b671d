//! Promise 11 under load, when a shard cannot do without a node whose syncs are slow.
//!
//! Every step of a failover then waits for the sync that is under way and for its own, so 10 s allow for few steps.

use std::time::Duration;

use runnel_client::NodeId;
use runnel_sim::{ClientId, Setup, Subject, World};
use runnel_store::Options;

use crate::cast::*;

/// The pause between two sends of the load, which comes to 200 KB a second.
const STEP: Duration = Duration::from_millis(50);

fn load_for(world: &mut World, client: ClientId, span: Duration) {
    for _ in 0..span.div_duration_f64(STEP) as u32 {
        world.send(client, &Subject::new("default", "load"), 10_000);
        world.run_for(STEP);
    }
}

/// Has each sync of B or C take a second, and lets `fail` take A away. It is given the third node, which is quick.
/// A message must then be delivered within `limit`, after a single election.
fn fail_over(limit: Duration, fail: impl Fn(&mut World, ClientId, NodeId)) {
    let term = |world: &World| world.status(B).unwrap().replicas[1].term;
    for (slow, quick) in [(B, C), (C, B)] {
        for phase in 0..4 {
            let setup = |_| Setup { options: Options::default(), ..Setup::plain(3, phase) };
            play_so_often(1, setup, |world, client| {
                world.sent(client);
                world.slow_syncs(slow, seconds(1));
                load_for(world, client, Duration::from_millis(5_000 + 250 * phase));
                let before = term(world);
                fail(world, client, quick);

                let end = world.now() + limit;
                let (_, hold) = world.attach(client, &chat(), GROUP);
                world.send(client, &chat(), 100);
                while world.hold(hold).taken.len() < 2 {
                    assert!(world.now() < end, "nothing is delivered while node {slow} is slow");
                    load_for(world, client, STEP);
                }
                assert_eq!(term(world), before + 1);
            });
        }
    }
}

/// The vote, the leader's first entry and the send take two syncs each. That leaves time for a new client's session.
const THREE_STEPS: Duration = Duration::from_millis(6_100);

#[test]
fn a_killed_leader_is_replaced_in_three_steps_of_a_slow_disk() {
    fail_over(THREE_STEPS, |world, _, _| world.kill(A));
}

#[test]
fn an_election_does_not_count_on_the_quick_vote_of_a_leader_that_has_fallen_silent() {
    fail_over(THREE_STEPS, |world, _, _| world.pause(A));
}

#[test]
fn a_slow_leader_keeps_a_shard_that_cannot_do_without_it() {
    fail_over(seconds(10), |world, client, quick| {
        // The slow node gets the longer log, so only it can win.
        world.cut(A, quick);
        load_for(world, client, STEP);
        world.rejoin(A);
        world.kill(A);
    });
}

/// A known issue: the steps of a failover take two syncs each, however slow those are.
#[test]
#[should_panic(expected = "nothing is delivered for 10 s with syncs of 2.5s")]
fn a_killed_leader_is_replaced_in_time_beside_a_very_slow_disk() {
    for sync in [seconds(1), Duration::from_millis(2_500)] {
        let setup = |seed| Setup { options: Options::default(), ..Setup::plain(3, seed) };
        play_so_often(1, setup, |world, client| {
            world.sent(client);
            world.slow_syncs(B, sync);
            load_for(world, client, seconds(5));
            world.kill(A);

            let end = world.now() + seconds(10);
            let (_, hold) = world.attach(client, &chat(), GROUP);
            world.send(client, &chat(), 100);
            while world.hold(hold).taken.len() < 2 {
                assert!(world.now() < end, "nothing is delivered for 10 s with syncs of {sync:?}");
                load_for(world, client, STEP);
            }
        });
    }
}

#[test]
fn a_node_that_stops_stays_until_its_successor_has_been_elected_over_slow_disks() {
    crate::cast::play(3, |world, client| {
        world.sent(client);
        world.node_ids().into_iter().for_each(|node| world.slow_syncs(node, seconds(1) / 10));
        world.run_for(seconds(3));
        world.stop(world.leader(SHARD).unwrap());
        assert!(world.leader(SHARD).is_some());
    });
}
