//! `runnel migrate`: converts one node's data folder of disk format 2.

use std::path::PathBuf;

use anyhow::{Context, Result};
use runnel_store::Migrated;

use crate::output::say;

#[derive(Debug, clap::Args)]
#[command(after_help = "Stop the clients, wait 15 s, stop all nodes, and migrate each node's folder.")]
pub struct Args {
    /// The node's data folder, which is only read
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
    /// A new or empty folder, to be given to `serve --data` afterwards
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
}

pub fn run(Args { from, to }: Args) -> Result<()> {
    let Migrated { replicas, channels, messages } = runnel_store::migrate(&from, &to, rand::random())
        .with_context(|| format!("{} has not been migrated, and is unchanged", from.display()))?;
    say!("{} has {replicas} replicas, {channels} channels and {messages} messages", to.display())
}
