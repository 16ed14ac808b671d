//! How soon a failed leader is replaced, that a late one is not, and what slow links change.
//!
//! The limits here are in the simulator's virtual time, so they do not depend on the machine that runs the tests.

use std::time::Duration;

use runnel_client::protocol::{Operation, Suspension};
use runnel_client::{NodeId, ReplicaRole};
use runnel_model::config::{HEARTBEAT, SHORTEST_LEASE, SHORTEST_SILENCE};
use runnel_sim::{ClientId, Setup, World};

use crate::cast::*;

/// Half of the round trip of a slow link.
const SLOW: Duration = millis(175);
/// Enough for an election and a call on a healthy network, and less than a stagger of the campaigns.
const ELECTION: Duration = millis(30);

const fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn time_taken<T>(world: &mut World, act: impl FnOnce(&mut World) -> T) -> Duration {
    let began = world.now();
    act(world);
    world.now() - began
}

/// Sends a message every 100 ms or so, and requires that a holder gets each.
fn deliver_for(world: &mut World, client: ClientId, span: Duration) {
    let (hold, end) = (world.attached(client), world.now() + span);
    while world.now() < end {
        let mut sends = Vec::new();
        for _ in 0..10 {
            sends.push(world.send(client, &chat(), 100));
            world.run_for(millis(100));
        }
        let position = world.sent(client);
        for send in sends {
            world.outcome(send).unwrap();
        }
        world.await_message(hold, position);
    }
}

#[test]
fn a_killed_leader_is_replaced_at_once_whichever_follower_has_the_longer_log() {
    // After the longer wait, the follower that is ahead has applied the entry that the other lacks.
    for (behind, wait) in [(None, 0), (Some(B), 0), (Some(C), 0), (Some(B), 120), (Some(C), 120)] {
        play(3, |world, client| {
            world.sent(client);
            world.run_for(seconds(1));
            if let Some(behind) = behind {
                world.cut(A, behind);
            }
            world.sent(client);
            world.run_for(millis(wait));
            world.rejoin(A);
            world.kill(A);
            let stall = time_taken(world, |world| world.sent(client));
            assert!(stall < ELECTION, "{stall:?} with {behind:?} behind");
        });
    }
}

#[test]
fn an_attach_waits_only_for_what_is_left_of_a_killed_leaders_lease() {
    // The leader dies at once, or some milliseconds after a heartbeat. Between two, the lease comes from the send alone.
    for phase in [None, Some(0), Some(25), Some(50), Some(75), Some(95)] {
        play(3, |world, client| {
            if let Some(phase) = phase {
                world.run_for(millis(1_000 + phase - world.now().as_millis() as u64 % 100));
            }
            world.sent(client);
            world.kill(A);
            let wait = time_taken(world, |world| world.attached(client));
            assert!(wait > SHORTEST_LEASE && wait < SHORTEST_LEASE + 2 * ELECTION, "{wait:?} at {phase:?}");
        });
    }
}

#[test]
fn the_lease_of_a_silent_leader_is_over_before_the_election() {
    for fail in [World::pause, World::isolate, World::cut_power] {
        play(3, |world, client| {
            world.sent(client);
            fail(world, A);
            let wait = time_taken(world, |world| world.attached(client));
            assert!(wait < SHORTEST_SILENCE + ELECTION, "{wait:?}");
        });
    }
}

#[test]
fn a_leader_that_grows_later_and_later_is_kept() {
    play(3, |world, client| {
        world.sent(client);
        let before = term(world, A);
        for iteration in [150, 200, 250, 300, 350, 400, 450, 500, 500, 500] {
            world.pause(A);
            world.run_for(millis(iteration));
            world.unpause(A);
            world.run_for(millis(1));
        }
        assert_eq!([term(world, A), term(world, B)], [before; 2]);
    });
}

#[test]
fn after_one_mistaken_election_the_whole_cluster_sits_out_such_stalls_while_they_recur() {
    let mut world = World::ready(Setup { shards: 9, ..Setup::plain(9, 1) });
    let handovers =
        |world: &World| world.node_ids().into_iter().map(|id| world.gauge(id, "handovers")).sum::<u64>();
    let mut is_replaced = |node: NodeId, rest: Duration| {
        world.run_for(rest);
        let before = handovers(&world);
        world.pause(node);
        world.run_for(millis(350));
        world.unpause(node);
        // A node that was replaced is handed its shards back.
        world.run_for(seconds(30));
        handovers(&world) > before
    };
    assert!(is_replaced(A, seconds(1)));
    // The first of these shares no shard with A, so its followers know of the mistake only from heartbeats.
    for node in [5, 2, 3, 4, 6, 7, 8, 9] {
        assert!(!is_replaced(NodeId(node), seconds(1)), "node {node}");
    }
    assert!(is_replaced(B, seconds(20)));
}

#[test]
fn a_failover_is_quick_again_soon_after_a_mistaken_election() {
    for (rest, limit) in [(seconds(25), millis(600)), (seconds(50), SHORTEST_SILENCE)] {
        play(3, |world, client| {
            world.sent(client);
            world.pause(A);
            world.run_for(millis(350));
            world.unpause(A);
            world.run_for(rest);
            assert_eq!(world.leader(SHARD), Some(A));
            let before = term(world, B);
            world.pause(A);
            let stall = time_taken(world, |world| {
                world.run_until("B or C leads", seconds(1), |world| term(world, B) > before)
            });
            assert!(stall < limit + ELECTION, "{stall:?} after {rest:?}");
        });
    }
}

#[test]
fn a_silence_that_led_to_no_election_does_not_slow_the_next_failover() {
    play(3, |world, client| {
        world.sent(client);
        let before = term(world, B);
        world.cut(A, C);
        world.run_for(millis(450));
        world.mend(A, C);
        // By then C has forgotten the late heartbeat.
        world.run_for(seconds(25));
        assert_eq!(term(world, B), before);
        world.pause(A);
        let stall = time_taken(world, |world| world.sent(client));
        assert!(stall < SHORTEST_SILENCE + ELECTION, "{stall:?}");
    });
}

#[test]
fn a_follower_that_has_been_late_itself_does_not_hold_an_election_up() {
    for late in [B, C] {
        play(3, |world, client| {
            world.sent(client);
            world.pause(late);
            world.run_for(millis(380));
            world.unpause(late);
            world.run_for(seconds(2));
            world.pause(A);
            let stall = time_taken(world, |world| world.sent(client));
            assert!(stall < SHORTEST_SILENCE + HEARTBEAT, "{stall:?} with {late:?} late");
        });
    }
}

#[test]
fn a_stall_of_the_whole_machine_causes_no_election() {
    for stall in [200, 290, 390, 700, 2_000] {
        play(3, |world, client| {
            world.sent(client);
            let before = term(world, A);
            for node in [A, B, C] {
                world.pause(node);
            }
            world.run_for(millis(stall));
            for node in [B, C, A] {
                world.unpause(node);
                world.run_for(millis(20));
            }
            world.run_for(seconds(1));
            assert_eq!(term(world, B), before, "after a stall of {stall} ms");
        });
    }
}

#[test]
fn a_delivery_on_a_quiet_shard_does_not_wait_for_the_next_heartbeat_to_renew_the_lease() {
    play(3, |world, client| {
        let hold = world.attached(client);
        for tenth in 0..10 {
            let span = seconds(1) + millis(10 * tenth);
            let suspend =
                world.call(client, &chat(), None, |chat| Operation::Suspend(chat, Suspension::For(span)));
            world.outcome(suspend).unwrap();
            let end = world.now() + span;
            let position = world.sent(client);
            world.run_for(end + millis(40) - world.now());
            assert_eq!(world.hold(hold).taken.last(), Some(&position));
            world.committed(hold, position);
        }
    });
}

#[test]
fn a_leader_behind_slow_links_hands_over_and_is_given_the_shard_back_only_when_they_recover() {
    play(3, |world, client| {
        world.slow_links(Some(A), SLOW);
        deliver_for(world, client, seconds(6));
        assert_ne!(world.leader(SHARD), Some(A));
        let before = term(world, B);
        deliver_for(world, client, seconds(10));
        assert_eq!(term(world, B), before);

        world.slow_links(Some(A), Duration::ZERO);
        world.run_until("A leads again", seconds(10), |world| world.leader(SHARD) == Some(A));
    });
}

#[test]
fn a_cluster_whose_links_are_all_slow_delivers_and_keeps_its_leader() {
    play(3, |world, client| {
        world.slow_links(None, SLOW);
        deliver_for(world, client, seconds(5));
        let before = term(world, B);
        deliver_for(world, client, seconds(10));
        assert_eq!(term(world, B), before);
    });
}

#[test]
fn a_cluster_whose_links_are_all_slow_survives_a_reboot_of_each_node() {
    play(3, |world, client| {
        world.slow_links(None, SLOW);
        for node in [A, B, C] {
            deliver_for(world, client, seconds(2));
            world.cut_power(node);
            deliver_for(world, client, seconds(2));
            world.start(node);
            world.run_until("the node serves again", seconds(10), |world| world.is_whole());
        }
    });
}

/// Plays a script in which A holds a long lease that only C has granted, since B has not heard from A for a while.
/// The script must get another leader elected within that lease. The world fails it if that leader lifts its fence early.
///
/// Nothing is sent, so the followers' logs stay equal and either can win.
fn play_with_a_long_lease(script: impl Fn(&mut World)) {
    play_on(
        |seed| Setup { rate: 910_000..1_000_000, ..Setup::plain(3, seed) },
        |world, _| {
            world.run_for(seconds(1));
            world.cut(A, B);
            world.run_for(seconds(1));
            world.slow_link(C, A, millis(400));
            world.run_for(seconds(1));
            // A goes on asking for long leases for a second or two after the link has recovered.
            world.slow_link(C, A, Duration::ZERO);
            world.run_for(millis(500));
            script(world);
            assert_eq!(world.status(A).unwrap().replicas[SHARD.0 as usize].role(), ReplicaRole::Leader);
            world.run_for(seconds(2));
        },
    );
}

#[test]
fn a_new_leader_waits_for_a_long_lease_that_only_its_voter_knew_of() {
    play_with_a_long_lease(|world| {
        // C's last grant reaches A.
        world.cut(A, C);
        world.run_for(millis(120));
        world.isolate(A);
        // C does not campaign just after a pause, so B wins.
        world.pause(C);
        world.run_for(millis(450));
        world.rejoin(A);
        world.lose_peer(C, A);
        world.isolate(A);
        world.run_for(millis(5));
        world.unpause(C);
        world.run_until("B leads", millis(200), |world| world.leader(SHARD) == Some(B));
    });
}

#[test]
fn a_new_leader_waits_for_a_long_lease_that_a_voter_has_forgotten_in_a_restart() {
    play_with_a_long_lease(|world| {
        // C needs A's word for its disk, but must not hear A's next request for a lease once it serves.
        world.kill(C);
        world.start(C);
        world.hang_disk(C);
        world.run_for(millis(150));
        world.isolate(A);
        world.run_for(millis(5));
        world.release_disk(C);
        world.run_until("another leads", millis(500), |world| world.leader(SHARD) != Some(A));
    });
}
