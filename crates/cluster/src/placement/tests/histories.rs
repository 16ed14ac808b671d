//! Moves and peers as clusters of real sizes grow, shrink and heal.

use proptest::prelude::*;

use super::world::{Effort, World, in_turn, site, spread};
use crate::placement::*;

/// The cost of some changes, each of which was allowed to come to rest.
#[derive(Debug, Default)]
struct Tally {
    moves: usize,
    /// The replicas that nodes gained on balance: no plan could have moved fewer.
    needed: usize,
    returns: usize,
    reorders: usize,
    rounds: usize,
    most_peers: usize,
}

impl Tally {
    fn settle(&mut self, world: &mut World) {
        let before = world.replicas();
        let effort = world.settle();
        self.moves += effort.moves.len();
        self.needed +=
            world.replicas().iter().map(|(node, now)| now.saturating_sub(before[node])).sum::<usize>();
        self.returns += effort.returns();
        self.reorders += effort.reorders;
        self.rounds += effort.rounds;
        self.most_peers = self.most_peers.max(world.most_peers());
    }
}

/// Adds nodes, so many at a time.
fn grow(from: usize, to: usize, at_once: usize, zones: usize, shards: u32) -> (World, Tally) {
    let (mut world, mut tally) = (World::even(from, zones, shards), Tally::default());
    for nth in from..to {
        world.join(in_turn(nth, zones));
        if (nth + 1 - from).is_multiple_of(at_once) {
            tally.settle(&mut world);
        }
    }
    (world, tally)
}

/// Any node leaves, or one joins the smallest zone, or both. The size stays within a fifth.
fn churn(nodes: usize, changes: usize, zones: usize, shards: u32) -> (World, Tally) {
    let (mut world, mut tally) = (World::even(nodes, zones, shards), Tally::default());
    for _ in 0..changes {
        let (kind, count) = (world.below(3), world.sites.len());
        if kind != 0 && count > nodes - nodes / 5 {
            let nth = world.below(count);
            world.sites[nth].role = Role::Leaving;
        }
        if kind != 1 && count < nodes + nodes / 5 {
            let size = |zone: &usize| {
                let open = world.sites.iter().filter(|site| site.role == Role::Open);
                open.filter(|other| other.zone == site(0, *zone).zone).count()
            };
            world.join((1..=zones).min_by_key(size).unwrap_or(0));
        }
        tally.settle(&mut world);
    }
    (world, tally)
}

#[test]
fn peers_stay_few_and_moves_near_the_need_as_a_cluster_grows_and_churns() {
    for zones in [0, 2, 3] {
        let histories = [
            grow(3, 12, 9, zones, 240),
            grow(3, 40, 1, zones, 240),
            grow(40, 200, 160, zones, 240),
            churn(12, 100, zones, 240),
            churn(40, 300, zones, 240),
        ];
        for (_, tally) in histories {
            assert!(tally.most_peers <= MAX_PEERS, "{zones} zones: {tally:?}");
            assert!(tally.moves * 2 <= tally.needed * 3, "{zones} zones: {tally:?}");
            assert!(tally.returns * 100 <= tally.moves, "{zones} zones: {tally:?}");
        }
    }
}

#[test]
fn a_node_of_a_new_cluster_in_three_zones_spreads_its_shards_over_four_peers_or_more() {
    for nodes in 9..60 {
        let mut world = World::even(nodes, 3, 4 * nodes as u32);
        assert!(world.settle().moves.is_empty(), "{nodes} nodes");
        assert!(world.peers().iter().all(|count| (4..=6).contains(count)), "{nodes}: {:?}", world.peers());
        let mut pairs = Vec::from_iter(world.shards.iter().map(|shard| &shard.nodes[..2]));
        pairs.sort_unstable();
        let most = pairs.chunk_by(|a, b| a == b).map(<[_]>::len).max();
        assert!(most <= Some(2), "{nodes} nodes: {most:?}");
    }
}

#[test]
fn a_small_cluster_grows_by_just_the_moves_that_it_needs_in_whatever_order_they_end() {
    for seed in 0..1_000 {
        let (mut world, mut tally) = (World::new([0; 3], 24, seed), Tally::default());
        world.limits.cluster = 32;
        (3..12).for_each(|_| _ = world.join(0));
        tally.settle(&mut world);
        assert!(tally.moves == tally.needed && tally.most_peers <= MAX_PEERS, "seed {seed}: {tally:?}");
    }
}

proptest! {
    #[test]
    fn where_peers_are_few_anyway_a_join_moves_only_its_share(
        nodes in 3..5usize, zones in prop_oneof![Just(0usize), Just(3)], each in 1..40u32,
    ) {
        let mut world = World::even(nodes, zones, each * nodes as u32);
        let new = world.join(in_turn(nodes, zones));
        let effort = world.settle();
        prop_assert!(effort.moves.iter().all(|(_, moved)| moved.to == new));
        prop_assert!(effort.moves.len() <= world.shards.len() * REPLICAS / (nodes + 1));
    }

    #[test]
    fn a_new_machine_takes_just_what_a_dead_one_had(
        nodes in 3..60usize, zones in prop_oneof![Just(0usize), Just(3)], each in 1..9u32, nth in 0..60usize,
    ) {
        let mut world = World::even(nodes, zones, each * nodes as u32);
        let had = world.replicas()[&world.sites[nth % nodes].node];
        world.sites[nth % nodes].role = Role::Leaving;
        world.join(in_turn(nth % nodes, zones));
        prop_assert_eq!(world.settle().moves.len(), had);
    }

    #[test]
    fn one_join_or_death_keeps_peers_few_for_a_few_times_its_share(
        nodes in 9..60usize, zones in prop_oneof![Just(0usize), Just(3)], each in 1..9u32,
        dead in proptest::option::of(0..60usize),
    ) {
        let (mut world, mut tally) = (World::even(nodes, zones, each * nodes as u32), Tally::default());
        match dead {
            Some(nth) => world.sites[nth % nodes].role = Role::Leaving,
            None => _ = world.join(in_turn(nodes, zones)),
        }
        tally.settle(&mut world);
        prop_assert!(tally.most_peers <= MAX_PEERS && tally.moves <= 3 * tally.needed, "{:?}", tally);
    }
}

#[test]
fn a_silent_zone_is_waited_for_and_a_dead_one_is_rebuilt_evenly_until_it_returns() {
    let mut world = World::even(12, 3, 240);
    let lost: Vec<Site> = world.sites.iter().step_by(3).cloned().collect();
    world.sites.iter_mut().step_by(3).for_each(|site| site.role = Role::Closed);
    world.sites[0].role = Role::Leaving;
    assert_eq!(world.settle().moves, []);

    world.sites.iter_mut().step_by(3).for_each(|site| site.role = Role::Leaving);
    world.settle();
    assert_eq!(world.replicas().into_values().collect::<Vec<_>>(), [90; 8]);

    world.sites.extend(lost);
    world.settle();
    assert_eq!(world.replicas().into_values().collect::<Vec<_>>(), [60; 12]);
}

/// `cargo test -p runnel-cluster --lib placement::tests::histories::table -- --ignored --nocapture`
#[test]
#[ignore = "prints figures"]
fn table() {
    type History = fn(usize) -> (World, Tally);
    let histories: [(&str, History); 13] = [
        ("3 to 12 at once, 240", |zones| grow(3, 12, 9, zones, 240)),
        ("3 to 12 singly, 240", |zones| grow(3, 12, 1, zones, 240)),
        ("3 to 40 singly, 240", |zones| grow(3, 40, 1, zones, 240)),
        ("40 to 41, 240", |zones| grow(40, 41, 1, zones, 240)),
        ("40 to 41, 1000", |zones| grow(40, 41, 1, zones, 1000)),
        ("40 to 200 at once, 240", |zones| grow(40, 200, 160, zones, 240)),
        ("40 to 200 at once, 1000", |zones| grow(40, 200, 160, zones, 1000)),
        ("40 to 200 singly, 1000", |zones| grow(40, 200, 1, zones, 1000)),
        ("300 changes at 12, 240", |zones| churn(12, 300, zones, 240)),
        ("300 changes at 40, 240", |zones| churn(40, 300, zones, 240)),
        ("300 changes at 40, 1000", |zones| churn(40, 300, zones, 1000)),
        ("300 changes at 200, 1000", |zones| churn(200, 300, zones, 1000)),
        ("30 changes at 200, 4000", |zones| churn(200, 30, zones, 4000)),
    ];
    let line = |(name, history): (&str, History), zones| {
        let (world, Tally { moves, needed, returns, reorders, rounds, most_peers }) = history(zones);
        let mean = world.peers().iter().sum::<usize>() as f64 / world.sites.len() as f64;
        let gaps = [world.replicas(), world.leaders()].map(|counts| spread(counts.values().copied()));
        format!(
            "{name:26} zones {zones}: {moves:6} moves, {:.2} of need, {returns:4} returns, {reorders:5} reorders, \
             {rounds:5} rounds, peers {mean:4.1} most {most_peers:2}, gaps {gaps:?}",
            moves as f64 / needed as f64
        )
    };
    std::thread::scope(|scope| {
        let runs = [0, 2, 3].map(|zones| histories.map(|history| scope.spawn(move || line(history, zones))));
        runs.into_iter().flatten().for_each(|run| println!("{}", run.join().unwrap()));
    });
}

/// How long an answer takes. Run it like [`table`].
#[test]
#[ignore = "prints figures"]
fn timing() {
    type Change = fn(&mut World, usize);
    let changes: [(&str, usize, Change); 6] = [
        ("at rest", 200, |_, _| {}),
        ("a join", 200, |world, zones| _ = world.join(in_turn(200, zones))),
        ("a death", 200, |world, _| world.sites[77].role = Role::Leaving),
        ("a third dies", 200, |world, _| {
            world.sites.iter_mut().step_by(3).for_each(|site| site.role = Role::Leaving)
        }),
        ("40 to 200", 40, |world, zones| (40..200).for_each(|nth| _ = world.join(in_turn(nth, zones)))),
        ("a lone zone", 200, |world, zones| _ = world.join(zones + 1)),
    ];
    for (zones, (name, nodes, change)) in
        [0, 2, 3].into_iter().flat_map(|zones| changes.map(|one| (zones, one)))
    {
        let mut world = World::even(nodes, zones, 4_096);
        world.settle();
        change(&mut world, zones);
        // The best of three, since other programs may have had the processor.
        let time = |world: &World| {
            let once = |_| {
                let start = std::time::Instant::now();
                std::hint::black_box(next_moves(&world.sites, &world.shards, world.limits));
                start.elapsed()
            };
            (0..3).map(once).min().unwrap()
        };
        let (mut times, mut effort) = (Vec::new(), Effort::default());
        for nth in 0.. {
            times.extend((nth < 200 || nth % 20 == 0).then(|| time(&world)));
            if !world.ask(&mut effort) && !world.wait() {
                break;
            }
        }
        times.sort();
        println!(
            "{name:13} zones {zones}: median {:.1?}, most {:.1?}, afterwards {:.1?}; {} moves, most peers {}",
            times[times.len() / 2],
            times[times.len() - 1],
            time(&world),
            effort.moves.len(),
            world.most_peers()
        );
    }
}
