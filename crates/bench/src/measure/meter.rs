//! `runnel bench --meter`: reads, on the nodes' own machine, what a generator elsewhere can't.
//!
//! It writes a line for each second of the time of day, so whatever it has written outlasts a loss of
//! power, and one meter serves any number of runs.

use std::fs;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::usage::{Meter, Usage, seconds};

/// One machine's use in the second that ended at `until`, which counts from the Unix epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub until: u64,
    pub usage: Usage,
}

/// Watches the nodes that serve from `folders`, through their restarts, until the process is ended.
pub fn run(folders: &[PathBuf]) -> Result<()> {
    let mut meter = Meter::new(folders.to_vec());
    let mut earlier: Option<(u64, Machine)> = None;
    loop {
        let now = SystemTime::UNIX_EPOCH.elapsed()?;
        let until = now.as_secs() + 1;
        thread::sleep(Duration::from_secs(until) - now);
        let (usage, machine) =
            meter.read(&find_nodes(folders)).zip(Machine::read()).context("reading /proc")?;
        // After a stall the readings cover more than their second.
        if let Some((_, before)) = earlier.replace((until, machine)).filter(|(then, _)| then + 1 == until) {
            let machine_cpu_s = machine.cpu_s - before.cpu_s;
            let usage = Usage {
                generator_cpu_s: 0.0,
                machine_cpu_s,
                busiest_machine_cpu_s: machine_cpu_s,
                packets: machine.packets.saturating_sub(before.packets),
                ..usage
            };
            writeln!(io::stdout(), "{}", serde_json::to_string(&Reading { until, usage })?)?;
        }
    }
}

/// A last line that was cut short is left out.
pub fn load(path: &Path) -> Result<Vec<Reading>> {
    let read = || {
        let text = fs::read_to_string(path)?;
        let lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        anyhow::Ok(lines.map(serde_json::from_str).collect::<Result<_, _>>()?)
    };
    read().with_context(|| format!("reading {}", path.display()))
}

/// The processes whose arguments are `serve` and, among the rest, one of the folders.
fn find_nodes(folders: &[PathBuf]) -> Vec<u32> {
    let serves = |pid: &u32| {
        let line = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        let mut arguments = line.split(|&byte| byte == 0).skip(1);
        arguments.next() == Some(b"serve")
            && arguments.any(|argument| folders.iter().any(|it| it.as_os_str().as_bytes() == argument))
    };
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).filter(serves).collect()
}

/// Totals since the machine started.
#[derive(Clone, Copy)]
struct Machine {
    cpu_s: f64,
    packets: u64,
}

impl Machine {
    fn read() -> Option<Machine> {
        let stat = fs::read_to_string("/proc/stat").ok()?;
        let times: Vec<&str> = stat.lines().next()?.split_whitespace().collect();
        // User, nice, system, and the two kinds of interrupt.
        let busy =
            [1, 2, 3, 6, 7].iter().map(|&at| times.get(at)?.parse::<u64>().ok()).sum::<Option<u64>>()?;
        let snmp = fs::read_to_string("/proc/net/snmp").ok()?;
        let mut rows = snmp.lines().filter(|row| row.starts_with("Tcp:")).map(str::split_whitespace);
        let counts = rows.next()?.zip(rows.next()?).filter(|(name, _)| ["InSegs", "OutSegs"].contains(name));
        let packets = counts.map(|(_, count)| count.parse::<u64>().ok()).sum::<Option<u64>>()?;
        Some(Machine { cpu_s: seconds(busy), packets })
    }
}
