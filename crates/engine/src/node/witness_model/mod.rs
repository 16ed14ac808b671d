//! One node's disk is wiped and rolled back at random, among witnesses that restart, change and are excused.
//!
//! The brokers and the control group's review are the real ones. Raft is left out, so that histories are
//! cheap, and heartbeats and descriptions come late, twice or never. A disk must not begin a run with its replicas
//! if it lacks a write that the node took for witnessed. `WITNESS_SEEDS` says how many histories to try, and
//! `WITNESS_FIRST` from which seed.

mod machine;
mod steps;
mod world;

use steps::{EXCUSING, LEADERLESS, LEAP, PHRASES, RETURN_FROM_THE_DEAD, Step, UNMOUNTED};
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
const SIZES: &[usize] = &[4, 5, 6, 8, 8, 8];

/// Counts the writes that were witnessed, the changes of witnesses that ended, the disks that were found out, and
/// the starts without excused witnesses.
fn play(seed: u64, sizes: &[usize], phrases: &[&[Step]]) -> [usize; 4] {
    let mut chance = Chance::new(seed);
    // Each history has its own mix, and does without some phrases altogether.
    let mut mix = phrases[..2].to_vec();
    phrases.iter().for_each(|&phrase| mix.extend([phrase].repeat([0, 1, 1, 3][chance.below(4)])));
    let (steps, disorder) = (phrases.concat(), 8 << chance.below(3));
    let mut world = World::new(seed, sizes, Chance(chance.below(usize::MAX) as u64));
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

/// Plays many histories. Gives their number, and the sums of what [`play`] counts.
fn play_many(sizes: &[usize], phrases: &[&[Step]]) -> (usize, [usize; 4]) {
    let seeds = std::env::var("WITNESS_SEEDS").map_or(2_000, |seeds| seeds.parse().expect("it is a number"));
    let first = std::env::var("WITNESS_FIRST").map_or(0, |seed| seed.parse().expect("it is a number"));
    let histories = (first..first + seeds).map(|seed| play(seed, sizes, phrases));
    let reached = histories.fold([0; 4], |sum, one| std::array::from_fn(|at| sum[at] + one[at]));
    println!("writes witnessed, changes ended, disks found out and excused starts: {reached:?}");
    (seeds as usize, reached)
}

#[test]
fn no_disk_that_lacks_a_witnessed_write_begins_a_run() {
    let (seeds, reached) = play_many(SIZES, &PHRASES);
    assert!(reached[..3].iter().all(|&count| count > seeds / 4), "{reached:?}");
}

#[test]
fn no_disk_that_lacks_a_witnessed_write_begins_a_run_by_excusing_witnesses() {
    let (seeds, [witnessed, _, found_out, excused_starts]) = play_many(&[3, 3, 5, 8], &EXCUSING);
    assert!(witnessed.min(found_out).min(excused_starts) > seeds / 4);
}

#[test]
fn no_disk_that_lacks_a_witnessed_write_begins_a_run_while_empty_disks_wait_for_leaders() {
    for (sizes, phrases) in [(SIZES, &PHRASES[..]), (&[3, 3, 5, 8], &EXCUSING)] {
        let (seeds, [witnessed, _, found_out, _]) = play_many(sizes, &[phrases, &LEADERLESS].concat());
        assert!(witnessed.min(found_out) > seeds / 4);
    }
}

#[test]
fn no_disk_that_lacks_a_witnessed_write_begins_a_run_on_the_word_of_returned_volumes() {
    let (seeds, [witnessed, _, found_out, _]) =
        play_many(&[3, 3, 5, 8], &[&EXCUSING[..], &UNMOUNTED].concat());
    assert!(witnessed.min(found_out) > seeds / 4);
}

/// The node misses the descriptions in which it was given up, and must not use the replicas that it made before.
#[test]
fn a_copy_from_before_a_node_was_given_up_cannot_start_on_a_former_witness_s_word() {
    play(122_741, &[3, 3, 5, 8], &EXCUSING);
}

/// For what is too long to come about by chance. The seeds still choose the cluster, and each step's particulars.
fn tell(story: &[&[Step]]) {
    for seed in 0..500 {
        let mut world = World::new(seed, SIZES, Chance::new(seed));
        story.concat().into_iter().for_each(|step| world.take(step));
    }
}

#[test]
fn a_dead_node_that_returns_with_an_early_disk_outruns_its_later_one() {
    tell(RETURN_FROM_THE_DEAD);
}

/// The later disk also deletes its replicas when it hears that the node was given up, so the whole story loses no
/// write even if the early disk stays behind. This test stops before that disk returns, and compares their marks.
#[test]
fn a_dead_node_s_early_disk_begins_above_every_run_of_its_later_one() {
    let (_, before_the_return) = RETURN_FROM_THE_DEAD.split_last().unwrap();
    let mut compared = 0;
    for seed in 0..100 {
        let mut world = World::new(seed, SIZES, Chance::new(seed));
        before_the_return.concat().into_iter().for_each(|step| world.take(step));
        if let Some((running, put_by)) = world.marks_after_being_given_up() {
            assert!(running.run > put_by.run, "seed {seed}: {running:?} has not outrun {put_by:?}");
            compared += 1;
        }
    }
    assert!(compared >= 10, "only {compared} histories got that far");
}

#[test]
fn a_disk_that_leaps_past_a_former_one_leaves_its_replicas_behind() {
    tell(LEAP);
}
