//! Puts NATS JetStream or Redis Streams through Runnel's main job, and prints a line of JSON for each rate.
//! `bench/compare/run` starts it; see the README beside that.

mod load;
mod nats;
mod redis;
mod servers;
mod tally;

use clap::{Parser, Subcommand};

use crate::load::Workload;
use crate::servers::Servers;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    workload: Workload,
    /// The cores on which the servers run.
    #[arg(long, value_delimiter = ',', required = true)]
    cores: Vec<usize>,
    #[command(subcommand)]
    peer: Kind,
}

#[derive(Subcommand)]
enum Kind {
    /// Three NATS JetStream nodes.
    Nats,
    /// Independent Redis primaries, with two replicas each.
    Redis {
        #[arg(long, value_parser = clap::value_parser!(u16).range(1..=64))]
        shards: u16,
    },
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Args { workload, cores, peer } = Args::parse();
    let mut servers = Servers::new(cores)?;
    match peer {
        Kind::Nats => workload.offer(nats::start(&mut servers, &workload).await?, &servers).await,
        Kind::Redis { shards } => {
            workload.offer(redis::start(&mut servers, &workload, shards).await?, &servers).await
        }
    }
}
