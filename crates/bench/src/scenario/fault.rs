//! Faults, listed by time or drawn from the seed.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::class::Span;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    #[serde(with = "humantime_serde")]
    pub at: Duration,
    #[serde(rename = "do")]
    pub kind: FaultKind,
    /// How long until it is undone.
    #[serde(default, rename = "for", with = "humantime_serde")]
    pub lasts: Duration,
    #[serde(default)]
    pub node: Target,
    /// How many, in a fault of agents.
    #[serde(default = "one")]
    pub agents: usize,
    /// How many nodes, in a change of members, or how many shards, in a split.
    #[serde(default = "one")]
    pub count: usize,
    /// It begins only once `runnel cluster wait` has succeeded.
    #[serde(default)]
    pub wait: bool,
    /// The share of the packets that `lose_packets` drops, in each direction, or of the time that `stutter` takes.
    #[serde(default = "usual_loss")]
    pub loss: f64,
    /// What `slow_syncs` adds to each sync.
    #[serde(default = "usual_delay", with = "humantime_serde")]
    pub delay: Duration,
    /// What `cap_disk` lets the disk write.
    #[serde(default = "usual_cap")]
    pub mib_per_s: u32,
    /// Any of those three is on for so long, and then off for so long, in turn. With 0 it stays on.
    #[serde(default, with = "humantime_serde")]
    pub on_and_off: Duration,
}

impl Fault {
    /// A fault whose other keys have their defaults.
    pub fn new(at: Duration, kind: FaultKind, lasts: Duration, node: Target) -> Fault {
        let (loss, delay, on_and_off) = (usual_loss(), usual_delay(), Duration::ZERO);
        Fault {
            at,
            kind,
            lasts,
            node,
            agents: one(),
            count: one(),
            wait: false,
            loss,
            delay,
            mib_per_s: usual_cap(),
            on_and_off,
        }
    }
}

/// A fault that somebody else causes, in a cluster that is not the run's own.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OutsideFault {
    /// At this time or a little after.
    #[serde(with = "humantime_serde")]
    pub at: Duration,
    /// It has begun by the end of this. From then on a whole cluster means that it is over.
    #[serde(rename = "for", with = "humantime_serde")]
    pub lasts: Duration,
    pub nodes: Vec<u32>,
    /// For the report.
    pub what: String,
}

fn one() -> usize {
    1
}

fn usual_loss() -> f64 {
    0.03
}

fn usual_cap() -> u32 {
    10
}

fn usual_delay() -> Duration {
    Duration::from_millis(100)
}

/// Faults throughout the measured time. Every kind comes once before any comes again.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Draw {
    /// From the start of one to the start of the next.
    pub every: Span,
    #[serde(rename = "for")]
    pub lasts: Span,
    pub kinds: Vec<FaultKind>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// A node without a fault, as long as a majority of the nodes would stay without one.
    #[default]
    Any,
    /// Of those, the one that leads the most shards.
    Leader,
    All,
    /// Every node of that zone, from 1.
    Zone(u32),
    #[serde(untagged)]
    Node(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL, and a start when the time is up.
    Kill,
    /// SIGKILL, and a start at once.
    Restart,
    /// SIGTERM, and a start when the node has ended and the time is up.
    Stop,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// The same for the share `loss` of every 40 ms.
    Stutter,
    /// No packets between the node and anyone, clients included.
    Isolate,
    /// No packets between the node and the other nodes. Clients still reach it.
    Partition,
    /// The same with only half of the other nodes.
    PartialPartition,
    /// What the node sends to other nodes is lost.
    Mute,
    /// What other nodes send to it is lost.
    Deafen,
    /// Some of the packets between the node and anyone are lost.
    LosePackets,
    /// Each of the node's syncs takes longer.
    SlowSyncs,
    /// The node's disk writes only so much a second.
    CapDisk,
    /// A kill, and a start with an empty folder.
    Wipe,
    /// The folder is copied during a pause. When the time is up, the node restarts from the copy.
    OldDisk,
    /// A kill, and a start with one bit of one file changed.
    FlipBit,
    /// A kill, and a start with one file cut short.
    Truncate,
    /// The node's files are dropped from the page cache.
    EvictCache,
    /// `runnel cluster split`, for shards that the node leads.
    Split,
    /// New nodes are started with `--join`.
    Join,
    /// `runnel node drain`, and `undrain` when the time is up.
    Drain,
    /// The node is drained, and then removed.
    Remove,
    /// SIGKILL, and the folder is deleted. The node is removed once the cluster has healed by itself.
    Destroy,
    /// Agents drop their connections. When the time is up, others attach to their channels.
    KillAgents,
    /// Agents stop running, and so stop reading their sockets.
    FreezeAgents,
    /// Only in reports: one of a scenario's `outside` faults.
    Outside,
}

impl FaultKind {
    pub fn hits_agents(self) -> bool {
        matches!(self, FaultKind::KillAgents | FaultKind::FreezeAgents)
    }

    pub fn changes_members(self) -> bool {
        matches!(self, FaultKind::Join | FaultKind::Drain | FaultKind::Remove | FaultKind::Destroy)
    }

    pub fn hits_network(self) -> bool {
        use FaultKind::*;
        matches!(self, Isolate | Partition | PartialPartition | Mute | Deafen | LosePackets)
    }

    pub fn slows_disk(self) -> bool {
        matches!(self, FaultKind::SlowSyncs | FaultKind::CapDisk)
    }

    pub fn hits_disk(self) -> bool {
        matches!(self, FaultKind::Wipe | FaultKind::OldDisk | FaultKind::FlipBit | FaultKind::Truncate)
    }

    /// As scenario files and reports spell it.
    pub fn name(self) -> String {
        serde_json::json!(self).as_str().expect("a kind is written as a string").to_owned()
    }
}
