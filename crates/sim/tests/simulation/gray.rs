//! Leaders leave a node that works badly or whose zone is drained, and come back. Trouble that all share moves none.

use std::time::Duration;

use runnel_client::diagnosis::{Cause, Diagnosis};
use runnel_client::protocol::Operation;
use runnel_client::{Code, NodeId};
use runnel_sim::{ClientId, GRAY, Setup, Subject, World, simulate_all};
use runnel_store::Options;

use crate::cast::*;

/// The pause between two sends of the load.
const STEP: Duration = Duration::from_millis(4);

fn play_in_zones(script: impl Fn(&mut World, ClientId)) {
    play_so_often(
        2,
        |seed| Setup { options: Options::default(), zones: 3, shards: 3, ..Setup::plain(3, seed) },
        script,
    );
}

fn load_for(world: &mut World, client: ClientId, span: Duration) {
    for step in 0..span.div_duration_f64(STEP) as u32 {
        world.send(client, &Subject::new("default", &format!("load-{}", step % 30)), 30);
        world.run_for(STEP);
    }
}

/// Every fault of nodes that status names.
fn causes(world: &World) -> Vec<(Cause, Vec<NodeId>)> {
    let statuses = [A, B, C].map(|node| world.status(node).unwrap());
    let causes = Diagnosis::new(world.cluster(), &statuses)
        .problems
        .into_iter()
        .filter(|problem| problem.shards.is_none())
        .flat_map(|problem| problem.causes);
    causes.map(|(cause, nodes)| (cause, nodes.into_iter().map(NodeId).collect())).collect()
}

fn total(world: &World, counter: &str) -> u64 {
    [A, B, C].map(|node| world.counter(node, counter)).iter().sum()
}

/// Switches a fault of A on and off. A must lose the shard once, be named for it, and get it back in the end.
fn assert_leaves_once_and_returns(cause: Cause, switch: impl Fn(&mut World, bool)) {
    play_in_zones(|world, client| {
        switch(world, true);
        load_for(world, client, seconds(10));
        assert_eq!((world.leader(SHARD), causes(world)), (Some(B), vec![(cause, vec![A])]));
        let before = term(world, B);
        for is_on in [false, true, false] {
            switch(world, is_on);
            load_for(world, client, seconds(if is_on { 9 } else { 3 }));
        }
        assert_eq!(term(world, B), before, "the shard has gone back and forth");
        let end = world.now() + seconds(40);
        while world.leader(SHARD) != Some(A) && world.now() < end {
            load_for(world, client, seconds(1));
        }
        assert_eq!((world.leader(SHARD), causes(world)), (Some(A), vec![]));
    });
}

#[test]
fn a_leader_that_loses_packets_on_and_off_hands_over_once_and_gets_its_shard_back() {
    assert_leaves_once_and_returns(Cause::PacketLoss, |world, is_on| {
        world.lose_packets(A, 3 * u64::from(is_on))
    });
}

#[test]
fn a_leader_whose_syncs_are_slow_on_and_off_hands_over_once_and_gets_its_shard_back() {
    let delay = Duration::from_millis(55);
    assert_leaves_once_and_returns(Cause::SlowDisk, |world, is_on| {
        world.slow_syncs(A, delay * u32::from(is_on))
    });
}

#[test]
fn loss_and_slow_syncs_that_all_nodes_share_move_no_leader() {
    play_in_zones(|world, client| {
        for node in [A, B, C] {
            world.lose_packets(node, 3);
            world.slow_syncs(node, Duration::from_millis(55));
        }
        for _ in 0..15 {
            load_for(world, client, seconds(1));
            assert_eq!(total(world, "losing_packets") + total(world, "disk_slower_than_peers"), 0);
        }
    });
}

#[test]
fn a_slow_worker_causes_neither_an_election_nor_a_handover() {
    play_in_zones(|world, client| {
        let before = term(world, A);
        world.slow_worker(A, Some(Duration::from_millis(30)));
        load_for(world, client, seconds(10));
        assert_eq!((term(world, A), causes(world)), (before, vec![]));
    });
}

#[test]
fn a_leader_that_lacks_cpu_hands_over() {
    play_in_zones(|world, client| {
        world.slow_worker(A, Some(Duration::from_millis(150)));
        load_for(world, client, seconds(30));
        assert_ne!(world.leader(SHARD), Some(A), "a starved node keeps leading");
        world.slow_worker(A, None);
        load_for(world, client, seconds(20));
        assert_eq!(world.leader(SHARD), Some(A));
    });
}

/// A runs once in 40 ms, as it would if it were frozen for most of each.
#[test]
fn a_busy_leader_whose_input_waits_hands_over_at_once_and_stays_away_while_it_does() {
    play_in_zones(|world, client| {
        let heavy_load_for = |world: &mut World, span: Duration| {
            for step in 0..span.as_millis() * 4 {
                world.send(client, &Subject::new("default", &format!("load-{}", step % 300)), 10);
                world.run_for(Duration::from_micros(250));
            }
        };
        heavy_load_for(world, seconds(3));
        world.slow_worker(A, Some(Duration::from_millis(40)));
        heavy_load_for(world, seconds(2));
        assert_eq!((world.leader(SHARD), world.gauge(A, "short_of_cpu")), (Some(B), 1));
        load_for(world, client, seconds(30));
        assert_eq!(world.leader(SHARD), Some(B), "the shard has returned to a node that still waits");
        world.slow_worker(A, None);
        load_for(world, client, seconds(20));
        assert_eq!(world.leader(SHARD), Some(A));
    });
}

#[test]
fn a_shortage_of_cpu_that_all_nodes_share_is_blamed_on_none() {
    play_in_zones(|world, client| {
        [A, B, C].into_iter().for_each(|node| world.slow_worker(node, Some(Duration::from_millis(150))));
        for _ in 0..15 {
            load_for(world, client, seconds(1));
            assert!([A, B, C].into_iter().all(|node| !world.status(node).unwrap().detail.contains("CPU")));
        }
    });
}

#[test]
fn no_send_waits_for_a_follower_that_has_just_turned_bad() {
    for follower in [B, C] {
        play_so_often(
            2,
            |seed| Setup::plain(3, seed),
            |world, client| {
                world.sent(client);
                world.lose_packets(follower, 20);
                world.slow_syncs(follower, Duration::from_millis(200));
                for _ in 0..200 {
                    let began = world.now();
                    world.sent(client);
                    assert!(world.now() - began < Duration::from_millis(100), "{:?}", world.now() - began);
                }
            },
        );
    }
}

#[test]
fn a_drained_zone_leads_only_while_no_other_can_even_after_a_restart() {
    play_in_zones(|world, client| {
        let drain = |world: &mut World, zone: &str| world.ask(client, Operation::DrainZone(zone.into()));
        assert_eq!(drain(world, "mars"), Err(Code::UnknownNode));
        assert_eq!([drain(world, "zone-0"), drain(world, "zone-1"), drain(world, "zone-0")], [Ok(()); 3]);
        assert_eq!(drain(world, "zone-2"), Err(Code::Unsafe));
        world.run_until("C leads", seconds(5), |world| world.leader(SHARD) == Some(C));

        world.kill(A);
        world.start(A);
        let before = term(world, C);
        world.run_for(seconds(10));
        assert_eq!(term(world, C), before);

        world.kill(C);
        world.sent(client);
        world.start(C);
        world.run_until("C leads again", seconds(5), |world| world.leader(SHARD) == Some(C));

        assert_eq!(world.ask(client, Operation::UndrainZone("zone-0".into())), Ok(()));
        world.run_until("A leads", seconds(5), |world| world.leader(SHARD) == Some(A));
    });
}

#[test]
fn seeds_with_gray_failures_keep_every_promise() {
    let campaign = simulate_all(std::slice::from_ref(&(GRAY..GRAY + 100)));
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
}
