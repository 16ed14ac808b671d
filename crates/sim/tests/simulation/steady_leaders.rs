//! A leader whose entries come without a gap is given up sooner than one that is known only by its heartbeats.

use std::time::Duration;

use rayon::prelude::*;
use runnel_client::NodeId;
use runnel_model::config::{SHORTEST_SILENCE, STREAM_SILENCE, TICK};
use runnel_sim::{ClientId, Setup, Subject, World};
use runnel_store::Options;

use crate::cast::*;

/// Enough for an election and a call on a healthy network.
const ELECTION: Duration = millis(30);
/// After so long, nothing is remembered of an earlier gap.
const FORGOTTEN: Duration = Duration::from_secs(21);
/// Too long for a steady leader, and too short for an election by heartbeats alone.
const HICCUP: Duration = millis(175);

const fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn subjects() -> [Subject; 5] {
    std::array::from_fn(|number| Subject::new("default", &format!("stream-{number}")))
}

/// Enough to make the leader busy. One that is not feeds its second follower only with its heartbeats.
fn stream_for(world: &mut World, client: ClientId, span: Duration) {
    let (subjects, end) = (subjects(), world.now() + span);
    while world.now() < end {
        for subject in &subjects {
            world.send(client, subject, 10);
        }
        world.run_for(millis(5));
    }
}

/// A has streamed for long enough to count as steady. The seed decides how long ago its last heartbeat was.
fn play_steady(seed: u64, script: impl Fn(&mut World, ClientId)) {
    let setup = Setup { max_workers: 1 + seed % 3, options: Options::default(), ..Setup::plain(3, seed) };
    let mut world = World::ready(setup);
    world.run_until("A leads", seconds(10), |world| world.leader(SHARD) == Some(A));
    let client = world.add_client();
    world.sent(client);
    stream_for(&mut world, client, FORGOTTEN + millis(seed * 30 % 100));
    script(&mut world, client);
    world.finish(&[&subjects()[..], &[chat()]].concat());
}

fn stall(world: &mut World, nodes: &[NodeId], span: Duration) {
    nodes.iter().for_each(|&node| world.pause(node));
    world.run_for(span);
    nodes.iter().for_each(|&node| world.unpause(node));
}

#[track_caller]
fn assert_no_election(world: &mut World, act: impl FnOnce(&mut World)) {
    let before = term(world, B);
    act(world);
    assert_eq!(term(world, B), before);
}

#[test]
fn a_steady_leader_that_falls_silent_is_replaced_sooner() {
    let faults = [World::pause, World::isolate, World::cut_power];
    (0..9).into_par_iter().for_each(|seed| {
        play_steady(seed, |world, client| {
            let began = world.now();
            faults[seed as usize / 3](world, A);
            world.attached(client);
            let wait = world.now() - began;
            // A worker that has just been given the shard knows the gaps only to a tick.
            let limit = STREAM_SILENCE + ELECTION + TICK * if seed % 3 == 0 { 0 } else { 2 };
            assert!(wait < limit && limit < SHORTEST_SILENCE, "{wait:?} with seed {seed}");
        });
    });
}

#[test]
fn the_end_of_the_entries_is_no_failure_and_brings_the_longer_timeout_back() {
    (0..10).into_par_iter().for_each(|seed| {
        play_steady(seed, |world, _| {
            assert_no_election(world, |world| {
                world.run_for(millis(200));
                stall(world, &[A], HICCUP);
                world.run_for(seconds(1));
            });
        });
    });
}

#[test]
fn a_stall_of_the_followers_or_of_the_whole_machine_causes_no_election() {
    let spans = [130, 160, 200, 290, 390, 700];
    (0..12).into_par_iter().for_each(|seed| {
        play_steady(seed, |world, client| {
            assert_no_election(world, |world| {
                let nodes: &[NodeId] = if seed < 6 { &[B, C] } else { &[B, C, A] };
                stall(world, nodes, millis(spans[seed as usize % 6]));
                stream_for(world, client, seconds(1));
            });
        });
    });
}

#[test]
fn a_leader_with_recent_short_stalls_is_not_steady() {
    (0..3).into_par_iter().for_each(|seed| {
        play_steady(seed, |world, client| {
            assert_no_election(world, |world| {
                for span in [millis(60), HICCUP, millis(250)] {
                    stall(world, &[A], span);
                    stream_for(world, client, seconds(5));
                }
            });
        });
    });
}

#[test]
fn a_hiccup_that_was_taken_for_a_failure_does_not_slow_the_next_failover() {
    (0..10).into_par_iter().for_each(|seed| {
        play_steady(3 * seed, |world, client| {
            stall(world, &[A], millis(240));
            assert_ne!(term(world, B), term(world, A), "the hiccup has caused an election");
            stream_for(world, client, seconds(5) + FORGOTTEN);
            assert_eq!(world.leader(SHARD), Some(A));
            let began = world.now();
            world.pause(A);
            world.sent(client);
            assert!(world.now() - began < STREAM_SILENCE + ELECTION, "{:?}", world.now() - began);
        });
    });
}

/// The judge checks every promise at the end of each play.
#[test]
fn a_fault_of_any_node_beside_an_early_election_breaks_no_promise() {
    type Fault = fn(&mut World, NodeId);
    let faults: [Fault; 12] = [
        World::kill,
        World::cut_power,
        World::begin_to_stop,
        World::pause,
        World::isolate,
        World::hang_disk,
        |world, node| world.fill_disk(node, Some(0)),
        |world, node| world.slow_links(Some(node), millis(150)),
        |world, node| world.lose_packets(node, 10),
        |world, node| world.slow_worker(node, Some(millis(60))),
        |world, node| world.step_clock(node, 5_000),
        |world, node| world.cut(node, C),
    ];
    let cases = Vec::from_iter(faults.into_iter().flat_map(|fault| [(fault, A), (fault, B)]));
    cases.into_par_iter().enumerate().for_each(|(index, (fault, victim))| {
        play_steady(index as u64, |world, client| {
            world.attached(client);
            world.pause(A);
            stream_for(world, client, STREAM_SILENCE - millis(10) + millis(index as u64 % 5 * 10));
            world.unpause(A);
            fault(world, victim);
            stream_for(world, client, seconds(2));
            world.heal();
            world.sent(client);
        });
    });
}

#[test]
fn a_node_gets_its_share_of_very_many_shards_back_in_half_a_minute() {
    let mut world = World::ready(Setup { shards: 600, options: Options::default(), ..Setup::plain(3, 0) });
    let led =
        |world: &World| (1..=600).filter(|&it| world.leader(runnel_proto::ShardId(it)) == Some(C)).count();
    world.kill(C);
    world.run_for(seconds(3));
    world.start(C);
    world.run_for(seconds(30));
    assert_eq!(led(&world), 200);
}
