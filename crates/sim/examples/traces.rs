//! Prints a digest of all that each seed does, so that a change which must not alter behaviour can be checked:
//! `cargo run -p runnel-sim --example traces > after.txt && diff before.txt after.txt`.

use std::panic;

use clap::Parser;
use rayon::prelude::*;
use runnel_sim::{
    AIMED_DAMAGE, CHANGING, CROWDED, CROWDED_STORMS, DAMAGED_AGAIN, DAMAGING, DRIFTING, LASTING, LEAPING,
    LEAPS_AND_RESTARTS, LOW_LIMITS, MANY_BAD_DISKS, MORE_LASTING, OVERLAPPING, POOLED, RESTORING,
    SECOND_FAULTS, SLOW_LINKS, STREAMING, UNREACHABLE,
};
use xxhash_rust::xxh3::xxh3_64;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The first seed of each family, and how many of every thousand seeds are of that family.
const FAMILIES: [(u64, u64); 21] = [
    (0, 200),
    (CHANGING, 100),
    (POOLED, 150),
    (RESTORING, 20),
    (STREAMING, 150),
    (CROWDED, 20),
    (SECOND_FAULTS, 20),
    (SLOW_LINKS, 40),
    (LEAPING, 20),
    (LASTING, 10),
    (DAMAGING, 50),
    (UNREACHABLE, 40),
    (DRIFTING, 20),
    (OVERLAPPING, 20),
    (CROWDED_STORMS, 10),
    (MORE_LASTING, 10),
    (LEAPS_AND_RESTARTS, 20),
    (DAMAGED_AGAIN, 20),
    (MANY_BAD_DISKS, 20),
    (LOW_LIMITS, 40),
    (AIMED_DAMAGE, 20),
];

/// Prints one line for each seed, with digests of what the nodes sent and when, of what clients saw, and of the counters.
#[derive(Parser)]
struct Arguments {
    /// About how many seeds to run. They are taken from all families.
    #[arg(long, default_value_t = 1_000)]
    count: u64,
}

fn trace(seed: u64) -> String {
    let Ok(transcript) = panic::catch_unwind(|| runnel_sim::simulate(seed)) else {
        return format!("{seed} failed");
    };
    let history = xxh3_64(format!("{:?}", transcript.history).as_bytes());
    let counters = xxh3_64(format!("{:?}", transcript.coverage).as_bytes());
    format!("{seed} {:016x} {history:016x} {counters:016x}", transcript.digest)
}

fn main() {
    let Arguments { count } = Arguments::parse();
    let families = FAMILIES.iter().map(|&(first, share)| first..first + (count * share).div_ceil(1_000));
    let seeds: Vec<u64> = families.flatten().collect();
    panic::set_hook(Box::new(|_| {}));
    for line in seeds.into_par_iter().with_max_len(1).map(trace).collect::<Vec<_>>() {
        println!("{line}");
    }
}
