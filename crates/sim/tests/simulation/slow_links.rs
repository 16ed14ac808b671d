//! Promises 11 and 12 when every link is slow, or when a leader must hand over at a bad moment.

use std::time::Duration;

use runnel_client::NodeId;
use runnel_sim::{AvailabilityWatch, Setup, World};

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
