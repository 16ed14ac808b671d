//! A lightly loaded leader sends an entry at once to only one follower. These scripts bound what that can cost.

use std::time::Duration;

use runnel_client::NodeId;
use runnel_model::config::HEARTBEAT;
use runnel_sim::{ClientId, Setup, World};

use crate::cast::*;

/// The leader's wait for its fastest follower, as the documents give it.
const HEDGE_DELAY: Duration = Duration::from_millis(3);
/// More than any send takes in a [`fast_cluster`], which is four packets and one or two syncs.
const USUAL_SEND: Duration = Duration::from_micros(1_500);

/// A healthy follower answers well within the hedge delay here.
fn fast_cluster(seed: u64) -> Setup {
    let micros = Duration::from_micros;
    Setup {
        latency: micros(50)..micros(100),
        disk_latency: micros(100)..micros(200),
        ..Setup::plain(3, seed)
    }
}

fn last_index(world: &World, node: NodeId) -> u64 {
    let replicas = world.status(node).unwrap().replicas;
    replicas.iter().find(|replica| replica.shard == SHARD.0).unwrap().last_index
}

/// Sends until a message has been acknowledged that one follower lacks. Returns the other follower, and then that one.
fn send_thriftily(world: &mut World, client: ClientId) -> (NodeId, NodeId) {
    for _ in 0..10 {
        world.sent(client);
        world.run_for(USUAL_SEND);
        for (fastest, other) in [(B, C), (C, B)] {
            if last_index(world, other) < last_index(world, fastest) {
                return (fastest, other);
            }
        }
    }
    panic!("the leader sends every entry to both followers");
}

#[test]
fn a_slow_or_dead_fastest_follower_delays_a_send_by_only_the_hedge_delay() {
    let faults: [fn(&mut World, NodeId); 5] =
        [World::kill, World::cut_power, World::pause, World::hang_disk, |world, node| {
            world.slow_link(A, node, Duration::from_millis(50))
        }];
    for fault in faults {
        play_on(fast_cluster, |world, client| {
            let (fastest, _) = send_thriftily(world, client);
            fault(world, fastest);
            // Only the first send waits, because the other follower is the fastest from then on.
            for limit in [HEDGE_DELAY + USUAL_SEND, USUAL_SEND] {
                let began = world.now();
                world.sent(client);
                let took = world.now() - began;
                assert!(took <= limit, "a send took {took:?}");
            }
        });
    }
}

#[test]
fn the_other_follower_has_every_entry_within_a_heartbeat_period() {
    play_on(fast_cluster, |world, client| {
        // The pauses vary the moment within the heartbeat period, and the last lets the nodes fall quiet.
        for pause in [0, 10, 35, 60, 85, 5_000] {
            world.run_for(Duration::from_millis(pause));
            let (fastest, other) = send_thriftily(world, client);
            let acknowledged = last_index(world, fastest);
            world.run_until("the other follower has the entry", HEARTBEAT, |world| {
                last_index(world, other) >= acknowledged
            });
        }
    });
}
