//! A zone, or a disk, is lost at each step of a move.

use std::cell::Cell;
use std::time::Duration;

use runnel_client::protocol::Operation;
use runnel_client::{NodeId, ShardId};
use runnel_sim::{ClientId, Setup, World};

use crate::cast::*;

const ZONES: [&str; 3] = ["zone-0", "zone-1", "zone-2"];
const FAILOVER: Duration = seconds(3);

/// Plays a story once for each step of a move, and has `fault` strike at that step. There is a step
/// whenever any replica of the shard comes or goes, or sees other voters, members or another leader.
fn at_each_step(
    (nodes, shard): (u32, ShardId),
    begin: impl Fn(&mut World, ClientId),
    fault: impl Fn(&mut World, ClientId),
) {
    let view = |world: &World| {
        let replicas = world.node_ids().into_iter().filter_map(|node| world.status(node));
        let replicas = replicas.flat_map(|status| status.replicas).filter(|it| it.shard == shard.0);
        replicas.map(|it| (it.voters, it.lags.len(), it.leader)).collect::<Vec<_>>()
    };
    let is_moving = |world: &World| world.cluster().shards[shard.0 as usize].is_moving();
    let had_more = Cell::new(true);
    for steps in (0..).take_while(|_| had_more.replace(false)) {
        println!("after {steps} steps");
        let setup = |seed| Setup { zones: 3, ..Setup::plain(nodes, seed) };
        play_so_often(3, setup, |world, client| {
            world.sent(client);
            begin(world, client);
            world.run_until("the move begins", seconds(30), |world| is_moving(world));
            let limit = world.now() + seconds(30);
            for _ in 0..steps {
                let before = view(world);
                while view(world) == before && is_moving(world) {
                    assert!(world.now() < limit, "the move does not end");
                    world.run_for(Duration::from_micros(500));
                }
            }
            had_more.set(had_more.get() || is_moving(world));
            fault(world, client);
        });
    }
}

/// D joins a founder's zone and takes its place.
fn replace(world: &mut World, client: ClientId, founder: NodeId) {
    world.joined(ZONES[founder.0 as usize - 1]);
    world.await_rest();
    assert_eq!(world.ask(client, Operation::DrainNode(founder)), Ok(()));
}

fn lose(world: &mut World, zone: &str) {
    world.nodes_in(zone).into_iter().for_each(|node| world.cut_power(node));
}

/// The control group must take a change within a failover.
fn lose_with_seats(world: &mut World, client: ClientId, zone: &str) {
    lose(world, zone);
    world.set_deadline(client, FAILOVER);
    world.set_idle(client, seconds(7_200));
}

#[test]
fn a_zone_is_lost_at_each_step_of_a_move_within_a_zone() {
    for (founder, zone) in [A, C].into_iter().flat_map(|founder| ZONES.map(|zone| (founder, zone))) {
        println!("node {founder} goes, and {zone} is lost");
        at_each_step(
            (3, SHARD),
            |world, client| replace(world, client, founder),
            |world, client| {
                lose(world, zone);
                world.set_deadline(client, FAILOVER);
                world.sent(client);
            },
        );
    }
}

#[test]
fn a_zone_is_lost_at_each_step_from_three_seats_to_five() {
    for zone in ZONES {
        let grow = |world: &mut World, _| _ = world.joined(ZONES[2]);
        at_each_step((8, ShardId::CONTROL), grow, |world, client| lose_with_seats(world, client, zone));
    }
}

#[test]
fn a_zone_is_lost_at_each_step_from_five_seats_to_three() {
    let shrink = |world: &mut World, client| {
        for _ in 0..2 {
            world.await_rest();
            let is_idle = |node: &NodeId| {
                let cluster = world.cluster();
                !cluster.shards[0].is_on(*node) && !cluster.member(*node).unwrap().draining
            };
            let idle = world.node_ids().into_iter().rfind(is_idle).unwrap();
            assert_eq!(world.ask(client, Operation::DrainNode(idle)), Ok(()));
        }
    };
    for zone in ZONES {
        at_each_step((9, ShardId::CONTROL), shrink, |world, client| lose_with_seats(world, client, zone));
    }
}

#[test]
fn a_disk_is_lost_at_each_step_of_a_move_and_then_all_power() {
    for (founder, lost) in [A, C].into_iter().flat_map(|founder| [A, B, C, D].map(|lost| (founder, lost))) {
        println!("node {founder} goes, and node {lost} is wiped");
        at_each_step(
            (3, SHARD),
            |world, client| replace(world, client, founder),
            |world, client| {
                assert!(world.wipe(lost));
                world.set_deadline(client, FAILOVER);
                let acknowledged = world.sent(client);
                [A, B, C, D].into_iter().for_each(|node| world.cut_power(node));
                world.heal();
                world.await_rest();
                assert_eq!(world.last(client), Some(acknowledged));
            },
        );
    }
}

#[test]
fn a_move_is_called_off_at_each_step() {
    for founder in [A, C] {
        at_each_step(
            (3, SHARD),
            |world, client| replace(world, client, founder),
            |world, client| {
                world.set_least_heal_after();
                world.take_away(D);
                assert_eq!(world.ask(client, Operation::UndrainNode(founder)), Ok(()));
                world.run_until("D is given up", seconds(30), |world| world.cluster().is_emptied(D));
                world.sent(client);
            },
        );
    }
}
