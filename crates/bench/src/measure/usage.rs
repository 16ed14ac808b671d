//! What the nodes and the generator take from the machine, read from `/proc` and the file system.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::cluster::disk;

/// One second's use. Times and written bytes are those of that second, and sizes those at its end.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Usage {
    /// How many node processes were read.
    pub nodes: u32,
    pub broker_cpu_s: f64,
    pub broker_written_bytes: u64,
    /// All that was written to the block device which holds the nodes' folders, by any process.
    pub device_written_bytes: u64,
    /// All that the nodes' machine sent on any interface, loopback included, with the packets' headers.
    pub network_bytes: u64,
    pub broker_rss_bytes: u64,
    pub largest_node_rss_bytes: u64,
    pub disk_bytes: u64,
    pub index_bytes: u64,
    pub generator_cpu_s: f64,
    /// Time for which the hypervisor kept this machine's cores from running.
    pub steal_s: f64,
    /// All that ran on the nodes' machines, interrupts included. Only `--meter` reads this and the rest.
    pub machine_cpu_s: f64,
    pub busiest_machine_cpu_s: f64,
    /// TCP segments that those machines sent or received.
    pub packets: u64,
}

impl Usage {
    /// Adds another machine's use of the same second.
    pub fn add(&mut self, other: &Usage) {
        self.nodes += other.nodes;
        self.broker_cpu_s += other.broker_cpu_s;
        self.broker_written_bytes += other.broker_written_bytes;
        self.device_written_bytes += other.device_written_bytes;
        self.network_bytes += other.network_bytes;
        self.broker_rss_bytes += other.broker_rss_bytes;
        self.largest_node_rss_bytes = self.largest_node_rss_bytes.max(other.largest_node_rss_bytes);
        self.disk_bytes += other.disk_bytes;
        self.index_bytes += other.index_bytes;
        self.generator_cpu_s += other.generator_cpu_s;
        self.steal_s += other.steal_s;
        self.machine_cpu_s += other.machine_cpu_s;
        self.busiest_machine_cpu_s = self.busiest_machine_cpu_s.max(other.busiest_machine_cpu_s);
        self.packets += other.packets;
    }
}

/// Remembers the last reading. What a node uses between that and its death is missed.
#[derive(Debug, Default)]
pub struct Meter {
    folders: Vec<PathBuf>,
    nodes: HashMap<u32, Process>,
    generator: Process,
    steal_s: f64,
    device_written_bytes: u64,
    network_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Process {
    cpu_s: f64,
    written_bytes: u64,
    rss_bytes: u64,
}

impl Meter {
    pub fn new(folders: Vec<PathBuf>) -> Meter {
        Meter { folders, ..Meter::default() }
    }

    /// The use since the last call, given the nodes that are up. `None` where there is no `/proc`.
    pub fn read(&mut self, pids: &[u32]) -> Option<Usage> {
        let (generator, steal_s) = (read_process(std::process::id())?, read_steal()?);
        let mut usage = Usage {
            generator_cpu_s: generator.cpu_s - self.generator.cpu_s,
            steal_s: steal_s - self.steal_s,
            ..Usage::default()
        };
        (self.generator, self.steal_s) = (generator, steal_s);
        if let Some(folder) = self.folders.first() {
            let growth = |earlier: &mut u64, total: Option<u64>| {
                total.map_or(0, |total| total.saturating_sub(std::mem::replace(earlier, total)))
            };
            // A node's own folder may have been deleted by a fault.
            usage.device_written_bytes = growth(
                &mut self.device_written_bytes,
                folder.ancestors().find(|it| it.exists()).and_then(read_device_writes),
            );
            usage.network_bytes = growth(&mut self.network_bytes, read_sent_bytes());
        }
        for (pid, node) in pids.iter().filter_map(|&pid| Some((pid, read_process(pid)?))) {
            let earlier = self.nodes.insert(pid, node).unwrap_or_default();
            usage.nodes += 1;
            usage.broker_cpu_s += node.cpu_s - earlier.cpu_s;
            usage.broker_written_bytes += node.written_bytes.saturating_sub(earlier.written_bytes);
            usage.broker_rss_bytes += node.rss_bytes;
            usage.largest_node_rss_bytes = usage.largest_node_rss_bytes.max(node.rss_bytes);
        }
        for folder in &self.folders {
            usage.disk_bytes += disk::bytes_held(folder);
            usage.index_bytes += disk::bytes_held(&folder.join("index"));
        }
        Some(usage)
    }
}

/// All the CPU time that a process has used.
pub fn cpu_seconds(pid: u32) -> Option<f64> {
    read_process(pid).map(|process| process.cpu_s)
}

/// A process's resident memory.
pub fn rss_bytes(pid: u32) -> Option<u64> {
    read_process(pid).map(|process| process.rss_bytes)
}

fn read_process(pid: u32) -> Option<Process> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The second field is a name that may hold spaces. The rest are numbered as in proc(5).
    let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let io = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
    let written_bytes = io.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok());
    Some(Process {
        cpu_s: seconds(field(14)? + field(15)?),
        written_bytes: written_bytes.unwrap_or(0),
        rss_bytes: field(24)? * rustix::param::page_size() as u64,
    })
}

/// `None` if the folder is not on a block device.
fn read_device_writes(folder: &Path) -> Option<u64> {
    const SECTOR_BYTES: u64 = 512;
    let device = rustix::fs::stat(folder).ok()?.st_dev;
    let file = format!("/sys/dev/block/{}:{}/stat", rustix::fs::major(device), rustix::fs::minor(device));
    Some(fs::read_to_string(file).ok()?.split_whitespace().nth(6)?.parse::<u64>().ok()? * SECTOR_BYTES)
}

fn read_sent_bytes() -> Option<u64> {
    let sent = |row: &str| row.split_once(':')?.1.split_whitespace().nth(8)?.parse::<u64>().ok();
    Some(fs::read_to_string("/proc/net/dev").ok()?.lines().filter_map(sent).sum())
}

fn read_steal() -> Option<f64> {
    Some(seconds(fs::read_to_string("/proc/stat").ok()?.split_whitespace().nth(8)?.parse().ok()?))
}

pub(super) fn seconds(ticks: u64) -> f64 {
    ticks as f64 / rustix::param::clock_ticks_per_second() as f64
}
