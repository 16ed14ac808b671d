//! Each goal, in small clusters of every shape, with changes that overtake each other.

use std::collections::{BTreeMap, BTreeSet};

use proptest::collection::vec;
use proptest::prelude::*;
use runnel_proto::NodeId;

use super::world::{Effort, World, spread};
use crate::placement::*;

#[derive(Clone, Debug)]
enum Event {
    Join(usize),
    Become(usize, Role),
    Work,
}

/// A cluster in the middle of a history.
fn worlds() -> impl Strategy<Value = World> {
    let zones = prop_oneof![Just(0..1usize), Just(1..3), Just(1..4), Just(1..6), Just(0..3)];
    zones.prop_flat_map(|zones| {
        let role = prop_oneof![Just(Role::Open), Just(Role::Closed), Just(Role::Leaving)];
        let event = prop_oneof![
            zones.clone().prop_map(Event::Join),
            (0..100usize, role).prop_map(|(nth, role)| Event::Become(nth, role)),
            Just(Event::Work),
        ];
        let limits = (1..4usize, 1..12usize).prop_map(|(per_node, cluster)| Limits { per_node, cluster });
        (vec(zones, 1..12), 1..80u32, limits, any::<u64>(), vec(event, 0..30)).prop_map(
            |(zones, shards, limits, seed, events)| {
                let mut world = World::new(zones, shards, seed);
                world.limits = limits;
                for event in events {
                    let count = world.sites.len();
                    match event {
                        Event::Join(zone) => _ = world.join(zone),
                        Event::Become(nth, role) => world.sites[nth % count].role = role,
                        Event::Work => _ = (world.wait(), world.ask(&mut Effort::default())),
                    }
                }
                world
            },
        )
    })
}

/// The same once every silent node has returned and the moves are over.
fn settled() -> impl Strategy<Value = World> {
    worlds().prop_map(|mut world| {
        world
            .sites
            .iter_mut()
            .filter(|site| site.role == Role::Closed)
            .for_each(|site| site.role = Role::Open);
        world.settle();
        world
    })
}

fn open(world: &World) -> Vec<NodeId> {
    world.sites.iter().filter(|site| site.role == Role::Open).map(|site| site.node).collect()
}

/// How many of these open nodes are in each zone.
fn by_zone(world: &World, nodes: &[NodeId]) -> BTreeMap<String, usize> {
    let mut zones = BTreeMap::new();
    for site in world.sites.iter().filter(|site| site.role == Role::Open && nodes.contains(&site.node)) {
        let zone = if site.zone.is_empty() { format!("{:?}", site.node) } else { site.zone.clone() };
        *zones.entry(zone).or_default() += 1;
    }
    zones
}

fn assert_zones(world: &World) {
    let wanted = by_zone(world, &open(world)).len().min(REPLICAS);
    for shard in &world.shards {
        assert_eq!(by_zone(world, &shard.nodes).len(), wanted, "{shard:?}");
    }
}

/// Whether a shard's last node would lead more than its second does now, and over 105% of the mean, if they changed places
/// and the leader's zone were lost.
fn swap_worsens_zone_loss(world: &World, nodes: &[NodeId]) -> bool {
    let zone = |node: NodeId| &world.sites.iter().find(|site| site.node == node).unwrap().zone;
    let lost = zone(nodes[0]);
    let leads = |node: NodeId| {
        let leaders =
            world.shards.iter().filter_map(|shard| shard.nodes.iter().find(|&&it| zone(it) != lost));
        leaders.filter(|&&leader| leader == node).count()
    };
    let has_several = !lost.is_empty() && by_zone(world, &open(world))[lost] > 1;
    let survivors = Vec::from_iter(open(world).into_iter().filter(|&node| zone(node) != lost));
    let is_worse = || {
        let mean = survivors.iter().map(|&node| leads(node)).sum::<usize>() as f64 / survivors.len() as f64;
        leads(nodes[2]) >= leads(nodes[1]) && (leads(nodes[2]) + 1) as f64 > 1.05 * mean
    };
    has_several && by_zone(world, nodes).len() == REPLICAS && is_worse()
}

proptest! {
    #[test]
    fn the_moves_come_to_rest_whoever_is_silent(mut world in worlds()) {
        world.settle();
        prop_assert_eq!(next_moves(&world.sites, &world.shards, world.limits), []);
    }

    #[test]
    fn no_placement_comes_twice(mut world in worlds()) {
        let placement = |world: &World| world.shards.iter().map(|shard| shard.nodes.clone()).collect::<Vec<_>>();
        let mut seen = BTreeSet::from([placement(&world)]);
        loop {
            if world.ask(&mut Effort::default()) {
                prop_assert!(seen.insert(placement(&world)));
            } else if !world.wait() {
                break;
            }
        }
    }

    #[test]
    fn the_order_of_the_sites_makes_no_difference(world in worlds()) {
        let reversed: Vec<Site> = world.sites.iter().rev().cloned().collect();
        let answer = |sites| (next_moves(sites, &world.shards, world.limits), found(sites, 20), found_control(sites));
        prop_assert_eq!(answer(&world.sites), answer(&reversed));
    }

    #[test]
    fn leaving_nodes_are_emptied_as_far_as_there_is_room(world in settled()) {
        let open = open(&world);
        for shard in &world.shards {
            let sound = shard.nodes.iter().take_while(|node| open.contains(node)).count();
            prop_assert_eq!(sound, open.len().min(REPLICAS), "{:?}", shard);
        }
    }

    #[test]
    fn replicas_lie_in_as_many_zones_as_they_can(world in settled()) {
        assert_zones(&world);
    }

    #[test]
    fn no_move_that_the_zones_allow_would_make_replicas_more_even(world in settled()) {
        let (open, load) = (open(&world), world.replicas());
        for Placed { nodes, .. } in world.shards.iter().filter(|_| open.len() >= REPLICAS) {
            for (at, to) in (0..REPLICAS).flat_map(|at| open.iter().map(move |to| (at, *to))) {
                let mut moved = nodes.clone();
                moved[at] = to;
                let is_allowed = !nodes.contains(&to) && by_zone(&world, &moved).len() >= by_zone(&world, nodes).len();
                prop_assert!(!is_allowed || load[&nodes[at]] <= load[&to] + 1);
            }
        }
    }

    #[test]
    fn leaders_are_even_where_replicas_are_and_successors_share(world in settled()) {
        let (open, load, leads) = (open(&world), world.replicas(), world.leaders());
        if spread(open.iter().map(|node| load[node])) <= 1 {
            prop_assert!(spread(open.iter().map(|node| leads[node])) <= 1, "{:?}", leads);
        }
        let inherits = |leader, successor| world.shards.iter().filter(|shard| shard.nodes[..2] == [leader, successor]).count();
        for Placed { nodes, .. } in world.shards.iter().filter(|_| open.len() >= REPLICAS) {
            prop_assert!(leads[&nodes[0]] <= leads[&nodes[1]].min(leads[&nodes[2]]) + 1);
            let is_shared = inherits(nodes[0], nodes[1]) <= inherits(nodes[0], nodes[2]) + 1;
            prop_assert!(is_shared || swap_worsens_zone_loss(&world, nodes));
        }
    }

    #[test]
    fn silence_alone_changes_nothing(mut world in settled(), silent in any::<u32>()) {
        prop_assume!(open(&world).len() == world.sites.len());
        for (nth, site) in world.sites.iter_mut().enumerate() {
            site.role = if silent >> (nth % 32) & 1 == 1 { Role::Closed } else { Role::Open };
        }
        prop_assert_eq!(next_moves(&world.sites, &world.shards, world.limits), []);
    }

    #[test]
    fn a_new_cluster_keeps_the_zone_rule(zones in vec(0..5usize, 1..30), shards in 1..200u32) {
        let world = World::new(zones, shards, 0);
        assert_zones(&world);
        for shard in &world.shards {
            prop_assert_eq!(shard.nodes.iter().collect::<BTreeSet<_>>().len(), world.sites.len().min(REPLICAS));
        }
    }

    #[test]
    fn a_new_cluster_is_at_rest(nodes in 1..60usize, zones in 0..6usize, each in 1..9u32) {
        let world = World::even(nodes, zones, each * nodes as u32);
        prop_assert_eq!(next_moves(&world.sites, &world.shards, world.limits), []);
        prop_assert!(world.most_peers() <= 6);
    }

    #[test]
    fn seats_change_in_small_steps_until_they_are_spread(mut world in worlds(), founders in 1..12usize) {
        let mut seats = found_control(&world.sites[..founders.min(world.sites.len())]);
        for _ in 0..2 {
            let mut changes = 0;
            while let Some(next) = next_control(&world.sites, &seats) {
                let new: Vec<_> = next.iter().filter(|node| !seats.contains(node)).collect();
                let gone: Vec<_> = seats.iter().filter(|node| !next.contains(node)).collect();
                let most = if matches!((seats.len(), next.len()), (3, 5) | (5, 3)) { 2 } else { 1 };
                prop_assert!(new.len() <= most && gone.len() <= most && next.len() >= seats.len().min(REPLICAS));
                prop_assert!(!world.comes_to_hang_on_a_zone(&seats, &next));
                prop_assert!(new.iter().all(|&&node| world.role(node) == Role::Open));
                prop_assert!(gone.iter().all(|&&node| world.role(node) != Role::Closed));
                (seats, changes) = (next, changes + 1);
                prop_assert!(changes < 10);
            }
            world.sites.iter_mut().filter(|site| site.role == Role::Closed).for_each(|site| site.role = Role::Open);
        }
        let (open, held) = (open(&world), by_zone(&world, &seats));
        let zones = by_zone(&world, &open).len();
        if open.len() >= REPLICAS {
            prop_assert!(seats.iter().all(|seat| open.contains(seat)) && [3, 5].contains(&seats.len()));
            prop_assert_eq!(held.len(), zones.min(seats.len()));
            prop_assert!(zones < 3 || held.values().all(|&count| count <= seats.len() / 2));
            prop_assert!(zones < open.len() || open.len() < 9 || seats.len() == 5);
        }
    }

    #[test]
    fn a_node_that_may_leave_is_emptied_and_no_zone_is_lost(mut world in settled(), nth in 0..100usize) {
        prop_assume!(!world.sites.is_empty() && open(&world).len() == world.sites.len());
        let nth = nth % world.sites.len();
        let (node, zones) = (world.sites[nth].node, by_zone(&world, &world.shards[0].nodes).len());
        let answer = can_leave(&world.sites, node);
        world.sites[nth].role = Role::Leaving;
        world.settle();
        let is_safe = |shard: &Placed| !shard.nodes.contains(&node) && by_zone(&world, &shard.nodes).len() == zones;
        prop_assert_eq!(answer.is_ok(), world.shards.iter().all(is_safe));
    }
}

#[test]
fn without_zones_a_cluster_begins_on_a_ring() {
    let ids = |shard: &Placed| shard.nodes.iter().map(|node| node.0).collect::<Vec<_>>();
    let placed: Vec<_> = World::even(5, 0, 7).shards.iter().map(ids).collect();
    assert_eq!(placed, [[1, 2, 3], [2, 3, 4], [3, 4, 5], [4, 5, 1], [5, 1, 2], [1, 3, 2], [2, 4, 3]]);
}

#[test]
fn a_shard_that_is_short_of_replicas_only_gains_them() {
    for (nodes, shards, seed) in (3..8).flat_map(|nodes| (0..60).map(move |it| (nodes, 1 + it % 12, it))) {
        let mut world = World::new([0], shards, seed.into());
        loop {
            let is_growing = world.sites.len() < nodes;
            if is_growing {
                world.join(0);
            }
            let mut effort = Effort::default();
            let has_begun = world.ask(&mut effort);
            for (shard, moved) in effort.moves {
                let placed = &world.shards[shard];
                assert!(moved.from.is_none() || placed.nodes.len() == REPLICAS, "{placed:?}");
            }
            if !world.wait() && !has_begun && !is_growing {
                break;
            }
        }
    }
}
