//! Promises 11 and 12 when every link is slow, or when a leader must hand over at a bad moment.

use std::time::Duration;

use rayon::prelude::*;
use runnel_client::diagnosis::Cause;
use runnel_client::{NodeId, ShardId};
use runnel_sim::{AvailabilityWatch, ClientId, Setup, Subject, World};

use crate::cast::*;

/// Long enough for either promise to be broken, and for the judge to be sure of it.
const LASTING: Duration = seconds(25);

fn slow_all_links(world: &mut World, round_trip_millis: u64) {
    for (from, to) in [(A, B), (B, A), (A, C), (C, A), (B, C), (C, B)] {
        world.slow_link(from, to, Duration::from_millis(round_trip_millis / 2));
    }
}

fn watch(script: impl Fn(&mut World, &mut AvailabilityWatch)) {
    play_so_often(
        4,
        |seed| Setup::plain(3, seed),
        |world, _| {
            let mut watch = AvailabilityWatch::new(world);
            script(world, &mut watch);
        },
    );
}

#[test]
fn nodes_that_were_paused_get_the_time_back_over_slow_links() {
    watch(|world, watch| {
        slow_all_links(world, 590);
        watch.run_for(world, seconds(5));
        [A, B, C].into_iter().for_each(|node| world.pause(node));
        watch.run_for(world, seconds(2));
        [A, B, C].into_iter().for_each(|node| world.unpause(node));
        watch.run_for(world, LASTING);
    });
}

#[test]
fn a_node_that_freezes_over_slow_links_is_replaced_in_time() {
    watch(|world, watch| {
        slow_all_links(world, 560);
        watch.run_for(world, seconds(5));
        world.pause(A);
        watch.run_for(world, LASTING);
        world.unpause(A);
    });
}

/// For a moment, what the followers send to A takes so much longer than `usual`, as when TCP's window is full.
fn stall_answers(world: &mut World, usual_millis: u64, stall_millis: u64) {
    for millis in [usual_millis + stall_millis, usual_millis] {
        [B, C].into_iter().for_each(|node| world.slow_link(node, A, Duration::from_millis(millis)));
        world.run_for(Duration::from_millis(200));
    }
}

#[test]
fn a_leader_stays_through_a_stall_of_three_round_trips() {
    watch(|world, watch| {
        slow_all_links(world, 560);
        watch.run_for(world, seconds(5));
        let before = term(world, A);
        stall_answers(world, 280, 3 * 560);
        watch.run_for(world, seconds(5));
        assert_eq!(term(world, A), before);
    });
}

#[test]
fn a_leader_stays_through_a_stall_on_links_that_have_just_become_slow() {
    watch(|world, watch| {
        let before = term(world, A);
        slow_all_links(world, 560);
        world.run_for(Duration::from_millis(500));
        stall_answers(world, 280, 560);
        watch.run_for(world, seconds(5));
        assert_eq!(term(world, A), before);
    });
}

#[test]
fn a_replica_that_has_refused_the_only_other_one_its_vote_campaigns_at_once() {
    crate::cast::play(3, |world, client| {
        world.kill(A);
        world.run_until("B is elected", seconds(10), |world| world.leader(SHARD) == Some(B));
        world.sent(client);
        world.start(A);
        world.run_until("A serves", seconds(10), |world| !world.is_waiting(A));
        world.run_for(seconds(1));
        world.kill(C);

        // B hands the shard back, but A's request for a vote is late. B gives up, and its log grows.
        let before = term(world, B);
        world.slow_link(B, A, Duration::from_millis(50));
        world.run_until("B hands over", seconds(20), |world| {
            world.status(B).unwrap().replicas[1].leader != B.0
        });
        world.slow_link(A, B, Duration::from_millis(2_000));
        world.run_until("A is a candidate", seconds(1), |world| term(world, A) > before);
        world.send(client, &chat(), 100);
        world.run_for(Duration::from_millis(100));
        world.slow_link(A, B, Duration::ZERO);
        world.run_until("B refuses", seconds(3), |world| term(world, B) > before);
        world.run_until("B is elected again", seconds(2), |world| world.leader(SHARD) == Some(B));
    });
}

#[test]
fn nodes_that_restart_get_the_time_over_slow_links() {
    let restart = |world: &mut World, watch: &mut AvailabilityWatch, nodes: &[NodeId]| {
        nodes.iter().for_each(|&node| world.cut_power(node));
        nodes.iter().for_each(|&node| world.start(node));
        watch.run_for(world, LASTING);
        assert!(nodes.iter().all(|&node| !world.is_waiting(node)));
    };
    watch(|world, watch| {
        slow_all_links(world, 590);
        watch.run_for(world, seconds(5));
        restart(world, watch, &[A]);
        restart(world, watch, &[A, B, C]);
    });
}

#[test]
fn a_leader_whose_disk_hangs_before_it_has_applied_its_first_entry_hands_over() {
    watch(|world, watch| {
        world.kill(A);
        world.run_until("B is elected", seconds(10), |world| world.leader(SHARD) == Some(B));
        world.hang_disk(B);
        world.start(A);
        watch.run_for(world, LASTING);
    });
}

#[test]
fn a_leader_whose_reads_hang_hands_over_and_is_not_given_its_shard_back() {
    play_so_often(
        4,
        |seed| Setup::plain(3, seed),
        |world, client| {
            let message = world.sent(client);
            world.hang_reads(A);
            let hold = world.attached(client);
            world.await_message(hold, message);
            for _ in 0..30 {
                world.run_for(seconds(1));
                assert_eq!(world.leader(SHARD), Some(B));
            }
        },
    );
}

#[test]
fn a_leader_that_cannot_read_its_index_hands_over() {
    play_so_often(4, with_short_memory, |world, client| {
        world.sent(client);
        await_eviction(world, A);
        world.hang_reads(A);
        assert_serves_in_time(world, client);
    });
}

/// Attaches and sends, and requires a delivery within the 10 s of promise 11.
fn assert_serves_in_time(world: &mut World, client: ClientId) {
    let began = world.now();
    let (_, hold) = world.attach(client, &chat(), GROUP);
    let message = world.sent(client);
    world.await_message(hold, message);
    assert!(world.now() < began + seconds(10), "it took {:?}", world.now() - began);
}

#[test]
fn a_busy_shard_serves_over_round_trips_of_over_a_second() {
    play_so_often(
        4,
        |seed| Setup::plain(3, seed),
        |world, client| {
            slow_all_links(world, 1_200);
            world.run_for(seconds(15));
            let sends: Vec<_> = (0..150)
                .map(|_| {
                    world.run_for(Duration::from_millis(100));
                    world.send(client, &Subject::new("default", "other"), 10)
                })
                .collect();
            assert_serves_in_time(world, client);
            sends.into_iter().for_each(|send| drop(world.outcome(send).unwrap()));
        },
    );
}

#[test]
fn a_shard_whose_witnesses_are_always_late_acknowledges_sends_while_the_load_lasts() {
    play_so_often(
        4,
        |seed| Setup::plain(3, seed),
        |world, client| {
            slow_all_links(world, 1_200);
            world.run_for(seconds(15));
            world.sent(client);
            // With no lull, each node always has a write that has waited too long for its witnesses.
            let mut sends = Vec::new();
            for step in 0..300 {
                sends.push(world.send(client, &chat(), 10));
                world.run_for(Duration::from_millis(100));
                assert!(step < 100 || world.has_ended(sends[step - 100]), "a send has waited for 10 s");
            }
            sends.into_iter().for_each(|send| drop(world.outcome(send).unwrap()));
        },
    );
}

#[test]
fn a_leader_stays_while_only_slow_links_delay_its_witnesses() {
    play_so_often(
        4,
        |seed| Setup::plain(3, seed),
        |world, client| {
            slow_all_links(world, 1_000);
            world.run_for(seconds(30));
            let term = |world: &World| world.status(B).unwrap().replicas[1].term;
            let before = term(world);
            for _ in 0..10 {
                world.sent(client);
                world.run_for(seconds(2));
            }
            assert_eq!(term(world), before);
        },
    );
}

#[test]
fn a_shard_serves_with_one_node_down_and_a_slow_disk_on_another() {
    play(3, |world, client| {
        world.sent(client);
        world.slow_disk(C, Some(seconds(1)));
        for _ in 0..10 {
            world.sent(client);
            world.run_for(Duration::from_millis(500));
        }
        world.kill(A);
        assert_serves_in_time(world, client);
    });
}

#[test]
fn two_replicas_that_campaign_together_over_a_slow_link_do_not_split_the_vote() {
    play(3, |world, client| {
        let term = |world: &World| world.status(B).unwrap().replicas[1].term;
        let before = term(world);
        // The link has only just become slow, so the usual pause between their campaigns is too short.
        world.slow_link(B, C, Duration::from_millis(100));
        world.slow_link(C, B, Duration::from_millis(100));
        world.kill(A);
        assert_serves_in_time(world, client);
        assert_eq!(term(world), before + 1);
    });
}

#[test]
fn a_leader_whose_disk_hangs_tries_again_after_a_handover_has_failed() {
    watch(|world, watch| {
        world.hang_disk(A);
        let handovers = world.counter(A, "handovers");
        let client = world.add_client();
        world.send(client, &chat(), 1);
        world.run_for(Duration::from_millis(900));
        // The order to campaign is lost, and the followers are in no state to notice the silence.
        [B, C].into_iter().for_each(|node| world.cut(A, node));
        [B, C].into_iter().for_each(|node| world.pause(node));
        world.run_until("A hands over", seconds(1), |world| world.counter(A, "handovers") > handovers);
        world.run_for(Duration::from_millis(50));
        [B, C].into_iter().for_each(|node| world.mend(A, node));
        [B, C].into_iter().for_each(|node| world.unpause(node));
        watch.run_for(world, LASTING);
    });
}

#[test]
fn an_election_is_not_begun_again_while_a_slow_disk_syncs_its_vote() {
    play(3, |world, client| {
        world.hang_disk(C);
        world.sent(client);
        world.run_for(seconds(2));
        world.release_disk(C);
        world.run_for(seconds(1));
        let term = |world: &World| world.status(B).unwrap().replicas[1].term;
        let before = term(world);
        world.hang_disk(C);
        world.kill(A);
        world.run_for(seconds(2));
        world.release_disk(C);
        assert_serves_in_time(world, client);
        assert_eq!(term(world), before + 1);
    });
}

#[test]
fn status_names_a_shard_that_commits_only_over_very_slow_links() {
    watch(|world, watch| {
        slow_all_links(world, 1_400);
        watch.run_for(world, LASTING);
        let diagnosis = watch.ask_for_status(world).unwrap();
        let problem = diagnosis.problem_of(SHARD.0).expect("the shard is named");
        assert_eq!(problem.main_cause(), Cause::SlowLinks);
    });
}

#[test]
fn a_shard_is_not_handed_back_over_links_that_would_stop_it_for_seconds() {
    watch(|world, watch| {
        world.kill(A);
        world.run_until("B is elected", seconds(10), |world| world.leader(SHARD) == Some(B));
        world.start(A);
        watch.run_for(world, seconds(1));
        slow_all_links(world, 1_100);
        world.hang_disk(A);
        watch.run_for(world, seconds(10));
        world.release_disk(A);
        let leader = world.leader(SHARD);
        watch.run_for(world, LASTING);
        assert_eq!(world.leader(SHARD), leader);
        assert_ne!(leader, Some(A));

        slow_all_links(world, 0);
        world.run_until("A leads again", seconds(20), |world| world.leader(SHARD) == Some(A));
    });
}

#[test]
fn the_metrics_count_a_shard_whose_nodes_all_hear_each_other_and_lack_witnesses() {
    watch(|world, watch| {
        slow_all_links(world, 5_000);
        watch.run_for(world, seconds(60));
    });
}

/// The 10 s assume that a majority's links have been quick for some seconds. Only the slow node's shards get longer.
#[test]
fn a_leader_whose_links_become_very_slow_just_after_all_links_were_is_replaced_within_15_s() {
    let slow_links_of = |world: &mut World, node: NodeId, millis| {
        for other in world.node_ids().into_iter().filter(|&other| other != node) {
            world.slow_link(node, other, Duration::from_millis(millis));
            world.slow_link(other, node, Duration::from_millis(millis));
        }
    };
    // About one seed in twenty needs over 10 s.
    (0..400).into_par_iter().for_each(|seed| {
        println!("seed {seed}");
        let mut ending = World::ready(Setup { shards: 5, ..Setup::plain(7, seed) });
        let world = &mut ending;
        let mut watch = AvailabilityWatch::new(world);
        world.node_ids().into_iter().for_each(|node| slow_links_of(world, node, 1_450));
        watch.run_for(world, seconds(22));
        world.node_ids().into_iter().for_each(|node| slow_links_of(world, node, 0));
        watch.run_for(world, Duration::from_millis(500 + 250 * (seed % 8)));
        let slow = NodeId(1 + seed as u32 % 5);
        slow_links_of(world, slow, 1_600);
        let its_shards = Vec::from_iter(
            world.cluster().shards_on(slow).map(|it| ShardId(it.id)).filter(|&it| it != ShardId::CONTROL),
        );
        watch.run_excusing(world, seconds(5), &its_shards);
        watch.run_for(world, seconds(11));
        let probes = watch.finish(world);
        ending.finish(&probes);
    });
}
