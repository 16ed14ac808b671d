//! One node's disk is wiped and rolled back at random, among witnesses that restart and change.
//!
//! The brokers and the control group's review are the real ones. Raft is left out, so that histories are
//! cheap, and beats and descriptions come late, twice or never. A disk must not begin a run with its replicas
//! if it lacks a write that the node took for witnessed. `WITNESS_SEEDS` says how many histories to try.

mod machine;
mod steps;
mod world;

use steps::{LEAP, PHRASES, RETURN_FROM_THE_DEAD, Step};
use world::World;

/// The same numbers for the same seed.
struct Chance(u64);

impl Chance {
    fn new(seed: u64) -> Chance {
        Chance(seed.wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    fn below(&mut self, limit: usize) -> usize {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.0 >> 33) as usize % limit
    }

    /// The index of one of so many things, and more often of a recent one.
    fn recent(&mut self, count: usize) -> usize {
        let among = if self.below(2) == 0 { count.min(3) } else { count };
        count - 1 - self.below(among)
    }
}

const PHRASES_IN_A_HISTORY: usize = 40;

/// Gives how many writes were witnessed, how many changes of witnesses ended, and how many disks were found out.
fn play(seed: u64) -> [usize; 3] {
    let mut chance = Chance::new(seed);
    // Each history has its own mix, and does without some phrases altogether.
    let mut mix = PHRASES[..2].to_vec();
    PHRASES.into_iter().for_each(|phrase| mix.extend([phrase].repeat([0, 1, 1, 3][chance.below(4)])));
    let (steps, disorder) = (PHRASES.concat(), 8 << chance.below(3));
    let mut world = World::new(seed, Chance(chance.below(usize::MAX) as u64));
    for _ in 0..PHRASES_IN_A_HISTORY {
        for &step in mix[chance.below(mix.len())] {
            if chance.below(disorder) == 0 {
                world.take(steps[chance.below(steps.len())]);
            }
            if chance.below(disorder) != 0 {
                world.take(step);
            }
        }
    }
    world.reached()
}

#[test]
fn no_disk_that_lacks_a_witnessed_write_begins_a_run() {
    let seeds = std::env::var("WITNESS_SEEDS").map_or(2_000, |seeds| seeds.parse().expect("it is a number"));
    let reached = (0..seeds).map(play).fold([0; 3], |sum, one| std::array::from_fn(|at| sum[at] + one[at]));
    println!("writes witnessed, changes ended and disks found out: {reached:?}");
    assert!(reached.iter().all(|&count| count as u64 > seeds / 4), "{reached:?}");
}

/// For what is too long to come about by chance. The seeds still choose the cluster, and each step's particulars.
fn tell(story: &[&[Step]]) {
    for seed in 0..500 {
        let mut world = World::new(seed, Chance::new(seed));
        story.concat().into_iter().for_each(|step| world.take(step));
    }
}

#[test]
fn a_dead_node_that_returns_with_an_early_disk_outruns_its_later_one() {
    tell(RETURN_FROM_THE_DEAD);
}

#[test]
fn a_disk_that_leaps_past_a_former_one_leaves_its_replicas_behind() {
    tell(LEAP);
}
