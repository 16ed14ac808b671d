//! Runs seeds: `cargo run --release -p runnel-sim --example run -- --seeds 0..10000,1000000..1002000`.

use std::ops::Range;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates a Runnel cluster under faults, once for each seed.
#[derive(Parser)]
struct Arguments {
    /// One seed, or ranges such as 0..1000,1000000..1001000. From 1000000 on, members change, from
    /// 2000000 on there are pools, from 4000000 on streams, from 7000000 on small disks,
    /// from 8000000 on slow links, from 9000000 on leaps of the clocks, from 12000000 on lasting faults,
    /// from 13000000 on much damage, and from 20000000 on faults of different kinds overlap.
    /// Add 2000000000000 to a seed to have its shards split, and 4000000000000 to give it a bucket.
    /// One seed is told of in full, as RUST_LOG says.
    #[arg(long, required = true, value_delimiter = ',', value_parser = parse_seeds)]
    seeds: Vec<Range<u64>>,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, std::num::ParseIntError> {
    match text.split_once("..") {
        Some((first, end)) => Ok(first.parse()?..end.parse()?),
        None => text.parse().map(|seed| seed..seed + 1),
    }
}

fn main() -> ExitCode {
    let Arguments { seeds } = Arguments::parse();
    if let [seeds] = &seeds[..]
        && seeds.end == seeds.start + 1
    {
        tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::from_default_env())
            .without_time()
            .with_ansi(false)
            .init();
        runnel_sim::simulate(seeds.start);
        println!("seed {} passed", seeds.start);
        return ExitCode::SUCCESS;
    }

    // Each failure gets one line below, and can be run again for the rest.
    std::panic::set_hook(Box::new(|_| {}));
    let began = Instant::now();
    let campaign = runnel_sim::simulate_all(&seeds);
    print!("{}", campaign.coverage);
    for failure in &campaign.failures {
        println!("seed {} FAILED: {}", failure.seed, failure.message.lines().next().unwrap_or_default());
    }
    let missed = campaign.coverage.missed();
    missed.iter().for_each(|branch| println!("never reached: {branch}"));
    println!("{} of seeds {seeds:?} failed, in {:.1?}", campaign.failures.len(), began.elapsed());
    if campaign.failures.is_empty() && missed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
