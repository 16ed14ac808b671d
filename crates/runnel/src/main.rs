//! The one binary: a node, a cluster to play with, a client for people and scripts, and the tools that
//! measure and judge a cluster. `docs/reference/cli.md` is generated from the help texts.

mod audit;
mod backup;
mod calls;
mod certs;
mod check;
mod compare;
mod deadline;
mod demo;
mod dev;
mod exit;
mod log;
mod memory;
mod migrate;
mod output;
mod pipe;
mod provider;
mod quota;
#[cfg(test)]
mod reference;
mod serve;
mod token;
mod turns;
mod units;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A message broker in which every conversation has its own cheap, resumable channel.
#[derive(Debug, Parser)]
#[command(name = "runnel", version, after_help = format!("Start with `runnel dev`.\n\n{}", exit::HELP))]
enum Command {
    /// Start a cluster on this machine, each node its own process
    ///
    /// It lists each node's address and process id, and the command that restarts it. Ctrl-C stops them all.
    /// With --supervised, each of `nodes` has an `id`, `address`, `http`, `pid`, `log`, and a `config` for `serve`.
    Dev(dev::Args),
    /// Run one node
    ///
    /// On an empty folder the node waits until `runnel cluster init` founds a cluster, or until the cluster at
    /// --join admits it. The same command restarts it, whether its folder was kept or emptied. A node is known by
    /// the address that it advertises, which can't change.
    ///
    /// A flag wins over the environment, and the environment over --config. `RUNNEL_LOG=debug` logs more to
    /// standard error.
    ///
    /// On SIGTERM or SIGINT the node hands over the shards that it leads, and ends within 26 s. It aborts if a
    /// thread panics, so run it under a supervisor. It ignores SIGHUP, and takes up changed certificates and token
    /// keys by itself.
    Serve(Box<serve::Args>),
    /// Convert a stopped node's data folder from disk format 2
    Migrate(migrate::Args),
    /// Check that the replicas in stopped nodes' folders are equal
    Compare(compare::Args),
    /// Back up a running cluster or stopped nodes' folders, or list, verify and prune backups
    Backup(backup::BackupArgs),
    /// Found a new cluster from a backup, offline
    Restore(backup::RestoreArgs),
    /// Make and renew a cluster's TLS certificates
    Certs(certs::Args),
    /// Make access tokens, and the keys that sign them
    Token(token::Args),
    #[command(flatten)]
    Call(calls::Command),
    /// Put a cluster under a scenario's load and faults, check every answer, and measure
    Bench(runnel_bench::Args),
    /// Judge a recorded history, promise by promise
    Check(check::Args),
    /// Print a shell's completion script
    #[command(after_help = "For bash, put this in ~/.bashrc:\n  source <(runnel completion bash)")]
    Completion {
        /// The shell that will read the script
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    run(Command::parse()).unwrap_or_else(|error| exit::report(&error))
}

fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Dev(args) => dev::run(args)?,
        Command::Serve(args) => serve::run(*args)?,
        Command::Migrate(args) => migrate::run(args)?,
        Command::Compare(args) => return compare::run(args),
        Command::Backup(args) => return backup::back_up(args),
        Command::Restore(args) => backup::restore(args)?,
        Command::Certs(args) => certs::run(args)?,
        Command::Token(args) => token::run(args)?,
        Command::Call(command) => calls::run(command)?,
        Command::Bench(args) => return runnel_bench::run(args),
        Command::Check(args) => return check::run(args),
        Command::Completion { shell } => {
            // Given standard output itself, the generator would panic on a closed pipe.
            let mut script = vec![];
            clap_complete::generate(shell, &mut Command::command(), "runnel", &mut script);
            output::write(&script)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flags_clash() {
        Command::command().debug_assert();
    }
}
