//! The command line of `runnel bench`.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use humantime_serde::re::humantime::Timestamp;

use crate::measure::meter;
use crate::readers;
use crate::report::{Measurements, Report};
use crate::run::{self, Brokers, Options};
use crate::scenario::Scenario;
use crate::traffic::Share;

/// Runs a scenario, checks every answer, and reports what it measured.
#[derive(Clone, Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    other: Option<Other>,
    /// A scenario file, such as bench/scenarios/smoke.toml
    #[arg(required_unless_present_any = ["merge", "meter"])]
    scenario: Option<PathBuf>,
    /// Use this cluster instead of starting one
    #[arg(long, value_name = "ADDRS", value_delimiter = ',')]
    servers: Vec<String>,
    /// Connect to them by TLS, and trust the authorities in this file
    #[arg(long, value_name = "FILE", requires = "servers")]
    tls_ca: Option<PathBuf>,
    /// Decides arrivals, sizes, names and faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Also record every call and answer, and judge the record as `runnel check` does
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// End standard output with the report as one line of JSON
    #[arg(long)]
    json: bool,
    /// Change the scenario, as in `--set nodes=5 --set measure=30s`
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Multiply the scenario's channels and rates
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    scale: f64,
    /// Run the nodes from another build of runnel
    #[arg(long, value_name = "PATH", conflicts_with = "servers")]
    broker: Option<PathBuf>,
    /// Copy the nodes' logs to this folder at the end
    #[arg(long, value_name = "DIR", conflicts_with = "servers")]
    logs: Option<PathBuf>,
    /// Make one part of the load, while other processes make the others
    #[arg(long, value_name = "I/N", requires_all = ["servers", "start"])]
    part: Option<Share>,
    /// Begin the warm-up at this time, such as 2030-01-01T12:00:00Z, which must be after the preloading
    #[arg(long, value_name = "TIME", group = "start")]
    start_at: Option<Timestamp>,
    /// Begin the warm-up when all parts with this name have preloaded. Each run needs a new name
    #[arg(long, value_name = "NAME", group = "start", requires = "servers")]
    meet: Option<String>,
    /// Save the raw measurements, for --merge
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Run nothing, and report on the saved parts of one run
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "scenario")]
    merge: Vec<PathBuf>,
    /// Run nothing, and print each second what this machine and the nodes with these folders use
    #[arg(long, value_name = "DIR", num_args = 1.., conflicts_with_all = ["scenario", "merge"])]
    meter: Vec<PathBuf>,
    /// What --meter printed on each of the nodes' machines
    #[arg(long, value_name = "FILE", num_args = 1.., requires = "merge")]
    usage: Vec<PathBuf>,
}

#[derive(Clone, Debug, clap::Subcommand)]
enum Other {
    /// Hold many readers of server-sent events on one node, and measure their memory and their waits
    Readers(readers::Args),
}

/// Fails with an error if the run could not be made, and with the exit code if it found a violation.
///
/// A scenario with partitions replaces the process with the same command in a network namespace, so call
/// this before doing anything else, and outside any tokio runtime.
pub fn run(args: Args) -> Result<ExitCode> {
    if let Some(Other::Readers(args)) = args.other {
        return readers::run(args);
    }
    if !args.meter.is_empty() {
        return meter::run(&args.meter).map(|()| ExitCode::SUCCESS);
    }
    let mut measurements = match &args.scenario {
        Some(path) => run::measure(Scenario::load(path, &args.set, args.scale)?, options(&args)?)?,
        None => Measurements::merge(args.merge.iter().map(|path| load(path)).collect::<Result<_>>()?)?,
    };
    for path in &args.usage {
        measurements.add_readings(&meter::load(path)?);
    }
    if let Some(path) = &args.save {
        fs::write(path, serde_json::to_vec(&measurements)?)
            .with_context(|| format!("writing {}", path.display()))?;
    }
    let report = Report::new(&measurements);
    writeln!(io::stdout(), "{report}")?;
    if args.json {
        writeln!(io::stdout(), "{}", serde_json::to_string(&report)?)?;
    }
    Ok(if report.violations == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn options(args: &Args) -> Result<Options> {
    if let Some(file) = &args.tls_ca {
        let tls = runnel_client::Tls::with_authority(file)?;
        crate::cluster::secured::ELSEWHERE.get_or_init(|| tls);
    }
    let brokers = match args.servers.is_empty() {
        true => Brokers::Local {
            binary: args.broker.clone().map_or_else(std::env::current_exe, Ok)?,
            logs: args.logs.clone(),
        },
        false => Brokers::Servers(args.servers.clone()),
    };
    Ok(Options {
        brokers,
        seed: args.seed,
        history: args.history.clone(),
        part: args.part.unwrap_or(Share::ALL),
        start_at: args.start_at.map(Into::into),
        meet: args.meet.clone(),
    })
}

fn load(path: &Path) -> Result<Measurements> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    read().with_context(|| format!("reading {}", path.display()))
}
