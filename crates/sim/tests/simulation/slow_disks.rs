//! Promise 11 under load, when a shard cannot do without a node whose syncs are slow.
//!
//! Every step of a failover then waits for the sync that is under way and for its own, so 10 s allow for few steps.

use std::time::Duration;

use runnel_client::NodeId;
use runnel_client::diagnosis::{Cause, Diagnosis};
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
    for (slow, quick) in [(B, C), (C, B)] {
        for phase in 0..4 {
            let setup = |_| Setup { options: Options::default(), ..Setup::plain(3, phase) };
            play_so_often(1, setup, |world, client| {
                world.sent(client);
                world.slow_syncs(slow, seconds(1));
                load_for(world, client, Duration::from_millis(5_000 + 250 * phase));
                let before = term(world, B);
                fail(world, client, quick);

                let end = world.now() + limit;
                let (_, hold) = world.attach(client, &chat(), GROUP);
                world.send(client, &chat(), 100);
                while world.hold(hold).taken.len() < 2 {
                    assert!(world.now() < end, "nothing is delivered while node {slow} is slow");
                    load_for(world, client, STEP);
                }
                assert_eq!(term(world, B), before + 1);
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

/// A second election would need the same syncs as the first.
#[test]
fn no_election_is_given_up_while_its_votes_are_being_synced() {
    // The vote waits for the batch that is being written, and for its own. At 4 s, those are so large that they take several syncs.
    let syncs =
        [(1_700, 2), (2_500, 2), (4_000, 5)].map(|(sync, count)| (Duration::from_millis(sync), count));
    for ((sync, count), slow) in syncs.into_iter().flat_map(|sync| [B, C].map(|it| (sync, it))) {
        for phase in 0..4 {
            let setup = |_| Setup { options: Options::default(), ..Setup::plain(3, phase) };
            play_so_often(1, setup, |world, client| {
                world.sent(client);
                world.slow_syncs(slow, sync);
                load_for(world, client, seconds(5) + sync * phase as u32 / 4);
                let before = term(world, B);
                world.kill(A);
                let limit = count * sync + seconds(1) / 2;
                world.run_until("there is a leader", limit, |world| world.leader(SHARD).is_some());
                assert_eq!(term(world, B), before + 1, "with syncs of {sync:?} on node {slow}");
            });
        }
    }
}

#[test]
fn an_election_whose_votes_are_lost_is_repeated_as_soon_as_a_hung_disk_recovers() {
    play(3, |world, client| {
        world.sent(client);
        world.hang_disk(B);
        world.kill(A);
        world.run_for(seconds(45));
        world.cut(B, C);
        world.release_disk(B);
        world.run_for(STEP);
        world.rejoin(B);
        world.run_until("there is a leader", seconds(5), |world| world.leader(SHARD).is_some());
    });
}

#[test]
fn a_killed_leader_is_replaced_in_time_beside_a_very_slow_disk() {
    replace_a_killed_leader_in_time(&[seconds(1), Duration::from_millis(2_500)]);
}

/// A known issue: a failover takes at least three syncs and the rest of one, however slow those are.
#[test]
#[should_panic(expected = "nothing is delivered for 10 s with syncs of 3.5s")]
fn a_killed_leader_is_replaced_in_time_beside_an_even_slower_disk() {
    replace_a_killed_leader_in_time(&[Duration::from_millis(3_500)]);
}

fn replace_a_killed_leader_in_time(syncs: &[Duration]) {
    for &sync in syncs {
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

/// Promise 12 has no bound on the disks' speed.
#[test]
fn status_names_a_shard_for_as_long_as_a_very_slow_disk_holds_up_its_failover() {
    for (sync, is_killed) in [1_500, 2_500, 4_000].into_iter().flat_map(|sync| [(sync, true), (sync, false)])
    {
        let mut world = World::ready(Setup { options: Options::default(), ..Setup::plain(3, 0) });
        let (client, world) = (world.add_client(), &mut world);
        world.set_deadline(client, seconds(120));
        let hold = world.attached(client);
        world.slow_syncs(B, Duration::from_millis(sync));
        load_for(world, client, seconds(5));
        if is_killed {
            world.kill(A)
        } else {
            world.hang_disk(A)
        }
        let (mut taken, mut served_at, mut unexplained) = (0, world.now(), Duration::ZERO);
        for _ in 0..120 {
            world.send(client, &chat(), 100);
            load_for(world, client, 10 * STEP);
            if std::mem::replace(&mut taken, world.hold(hold).taken.len()) != taken {
                served_at = world.now();
            }
            let statuses = Vec::from_iter([A, B, C].into_iter().filter_map(|node| world.status(node)));
            let state = Diagnosis::new(world.cluster(), &statuses).shards[1].state;
            if world.now() >= served_at + seconds(10) && !state.is_stopped() {
                unexplained += 10 * STEP;
            }
        }
        assert_eq!(unexplained, Duration::ZERO, "with syncs of {sync} ms");
    }
}

/// The 10 s assume quicker syncs. Each step of a failover takes two of them, however slow they are.
#[test]
fn a_killed_leader_is_replaced_beside_a_very_slow_disk_and_status_explains_the_wait() {
    for (sync, limit) in [(seconds(1), seconds(10)), (Duration::from_millis(2_500), seconds(60))] {
        let setup = |seed| Setup { options: Options::default(), ..Setup::plain(3, seed) };
        play_so_often(1, setup, |world, client| {
            world.sent(client);
            world.slow_syncs(B, sync);
            load_for(world, client, seconds(5));
            world.kill(A);

            world.set_deadline(client, limit.max(seconds(30)));
            let applied = |world: &World| world.replica(C, SHARD).unwrap().applied_index;
            let (killed_at, applied_then) = (world.now(), applied(world));
            let (_, hold) = world.attach(client, &chat(), GROUP);
            world.send(client, &chat(), 100);
            while world.hold(hold).taken.len() < 2 {
                let waited = world.now() - killed_at;
                assert!(waited < limit, "nothing is delivered for {waited:?} with syncs of {sync:?}");
                if waited >= seconds(10) && applied(world) == applied_then {
                    // C's only running witness is B, whose records lag.
                    assert_status_explains(
                        world,
                        SHARD,
                        &[(Cause::Down, A), (Cause::SlowDisk, B), (Cause::Witnesses, C)],
                    );
                }
                load_for(world, client, STEP);
            }
            world.heal();
            world.read_all(client, &Subject::new("default", "load"));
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

/// With these syncs an election outlasts the time for which a node stays in any case, and at times its patience too.
#[test]
fn a_node_that_stops_waits_up_to_a_second_for_a_slow_election_of_its_successor() {
    crate::cast::play(3, |world, client| {
        world.sent(client);
        world.node_ids().into_iter().for_each(|node| world.slow_syncs(node, seconds(1) / 5));
        world.run_for(seconds(3));
        let patience_ends_at = world.now() + seconds(1);
        world.stop(world.leader(SHARD).unwrap());
        assert!(
            world.leader(SHARD).is_some() || world.now() >= patience_ends_at,
            "the node has left during the election"
        );
    });
}

#[test]
fn a_leader_whose_disk_hangs_hands_over_beside_a_slow_disk() {
    for slow in [B, C] {
        for phase in 0..4 {
            let setup = |_| Setup { options: Options::default(), ..Setup::plain(3, phase) };
            play_so_often(1, setup, |world, client| {
                world.sent(client);
                world.slow_syncs(slow, seconds(1));
                load_for(world, client, Duration::from_millis(5_000 + 250 * phase));
                world.hang_disk(A);

                // A call made at any moment of the hang must be served in time.
                let began = world.now();
                let (_, hold) = world.attach(client, &chat(), GROUP);
                while world.now() < began + seconds(12) {
                    let (sent_at, taken) = (world.now(), world.hold(hold).taken.len().max(1));
                    world.send(client, &chat(), 100);
                    while world.hold(hold).taken.len() <= taken {
                        assert!(
                            world.now() < sent_at + seconds(10),
                            "nothing is delivered while node {slow} is slow"
                        );
                        load_for(world, client, STEP);
                    }
                }
                assert_eq!(world.leader(SHARD), Some(if slow == B { C } else { B }));
            });
        }
    }
}

#[test]
fn a_node_whose_disk_hangs_helps_nobody_to_stand_against_its_successor() {
    let setup = |seed| Setup { options: Options::default(), ..Setup::plain(3, seed) };
    play_so_often(1, setup, |world, client| {
        world.sent(client);
        world.slow_syncs(B, Duration::from_millis(200));
        world.slow_syncs(C, seconds(1));
        load_for(world, client, seconds(5));
        let before = term(world, A);
        world.hang_disk(A);
        world.send(client, &chat(), 100);
        world.run_for(Duration::from_millis(1_400));
        world.slow_syncs(B, seconds(4));
        world.run_until("B stands", seconds(1), |world| term(world, B) > before);
        world.run_for(Duration::from_millis(2_500));
        assert_eq!(term(world, C), before);
    });
}

#[test]
fn a_shard_does_not_go_round_among_disks_that_are_all_very_slow() {
    let setup = |seed| Setup { options: Options::default(), ..Setup::plain(3, seed) };
    play_so_often(1, setup, |world, client| {
        world.sent(client);
        [A, B, C].into_iter().for_each(|node| world.slow_syncs(node, seconds(3)));
        load_for(world, client, seconds(20));
        assert_eq!(world.counter(A, "handovers"), 0);
    });
}

/// An election that needs a slow disk is given over 3 s. One that cannot be won must be replaced sooner.
const BEFORE_THE_TIMEOUT: Duration = Duration::from_millis(3_000);

#[test]
fn a_split_vote_is_followed_by_the_next_election_at_once() {
    play(3, |world, client| {
        world.sent(client);
        world.run_for(seconds(1));
        let before = term(world, B);
        // A steps down with an entry that it cannot sync, so it grants pre-votes and does not campaign.
        [(B, A), (C, A), (B, C), (C, B)].into_iter().for_each(|(from, to)| world.cut(from, to));
        world.hang_disk(A);
        world.send(client, &chat(), 100);
        world.run_for(seconds(2));
        [B, C].into_iter().for_each(|node| world.slow_syncs(node, Duration::from_millis(300)));
        [B, C].into_iter().for_each(|node| world.mend(node, A));
        world.run_until("both stand", seconds(2), |world| term(world, B) > before && term(world, C) > before);
        world.kill(A);
        world.mend(B, C);
        world.mend(C, B);
        world.run_until("one is elected", BEFORE_THE_TIMEOUT, |world| world.leader(SHARD).is_some());
    });
}

#[test]
fn voters_do_not_wait_for_a_candidate_that_has_died() {
    play_so_often(
        4,
        |seed| Setup::plain(3, seed),
        |world, client| {
            world.sent(client);
            [A, B, C].into_iter().for_each(|node| world.slow_syncs(node, Duration::from_millis(200)));
            load_for(world, client, seconds(4));
            world.run_for(seconds(2));
            let (before, leader) = (term(world, A), world.leader(SHARD).unwrap());
            world.pause(leader);
            let others = || [A, B, C].into_iter().filter(|&node| node != leader);
            world
                .run_until("one stands", seconds(2), |world| others().any(|node| term(world, node) > before));
            let candidate = others().find(|&node| term(world, node) > before).unwrap();
            world.run_until("it has asked", seconds(2), |world| {
                others().all(|node| term(world, node) > before)
            });
            world.unpause(leader);
            world.run_for(Duration::from_millis(20));
            world.kill(candidate);
            world.run_until("another is elected", BEFORE_THE_TIMEOUT, |world| {
                world.leader(SHARD).is_some_and(|node| term(world, node) > before)
            });
        },
    );
}

#[test]
fn a_slow_leader_keeps_its_shard_if_a_failover_would_need_a_disk_that_is_nearly_as_slow() {
    keeps_its_shard_beside_a_very_slow_disk(|world| world.slow_syncs(A, seconds(2)));
}

#[test]
fn a_leader_whose_hung_disk_holds_nothing_up_begins_no_very_slow_failover() {
    keeps_its_shard_beside_a_very_slow_disk(|world| world.hang_disk(A));
}

#[test]
fn a_very_slow_leader_does_not_hand_over_to_a_slow_disk() {
    for syncs in [[900, 900], [1_000, 400]] {
        keeps_its_shard_beside_a_very_slow_disk(|world| {
            world.slow_syncs(B, Duration::from_millis(syncs[0]));
            world.slow_syncs(C, Duration::from_millis(syncs[1]));
            world.run_for(seconds(10));
            world.slow_syncs(A, Duration::from_millis(4_500));
        });
    }
}

fn keeps_its_shard_beside_a_very_slow_disk(harm: impl Fn(&mut World)) {
    let setup = |seed| Setup { options: Options::default(), ..Setup::plain(3, seed) };
    play_so_often(1, setup, |world, client| {
        world.sent(client);
        world.slow_syncs(B, Duration::from_millis(1_500));
        load_for(world, client, seconds(5));
        let before = term(world, A);
        harm(world);
        load_for(world, client, seconds(15));
        assert_eq!(term(world, C), before, "the shard has been handed over");
    });
}

/// The leader's witnesses are late for a moment, but so would any other leader's be.
#[test]
fn a_leader_keeps_its_shard_when_both_other_disks_turn_slow() {
    for (sync, phase) in [490, 900].into_iter().flat_map(|sync| (0..15).map(move |phase| (sync, phase))) {
        let setup = |_| Setup { options: Options::default(), ..Setup::plain(3, phase) };
        play_so_often(1, setup, |world, client| {
            world.sent(client);
            world.slow_syncs(B, Duration::from_millis(1_500));
            load_for(world, client, seconds(5) + Duration::from_millis(100 * phase));
            let before = term(world, A);
            [B, C].into_iter().for_each(|node| world.slow_syncs(node, Duration::from_millis(sync)));
            world.run_for(seconds(10));
            assert_eq!(term(world, C), before, "with syncs of {sync} ms in phase {phase}");
        });
    }
}
