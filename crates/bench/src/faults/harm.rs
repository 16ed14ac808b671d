//! What each kind of fault does to a node, and what undoes it.

use std::fs;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use anyhow::Result;
use rand::seq::IndexedRandom;
use runnel_client::NodeId;

use super::director::{Active, Director, Starting, Undo};
use super::errand::Errand;
use super::gray::{Gray, Symptom};
use super::network::Link;
use super::stutter::Stutter;
use crate::cluster::disk;
use crate::scenario::{Fault, FaultKind, Target};

/// Where clients' packets come from.
pub(super) const CLIENTS: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
/// A disk that is rolled back by less than a second may go unnoticed, and that is documented.
const MIN_DISK_AGE: Duration = Duration::from_secs(2);

impl Director {
    /// Returns how long the fault is to last, and what ends it. `node` is one of `hit`.
    pub(super) fn harm(
        &mut self,
        fault: &Fault,
        node: NodeId,
        hit: &[NodeId],
        what: &mut String,
    ) -> Result<(Duration, Undo)> {
        let folder = self.cluster.folder(node);
        let now = self.stage.clock.now();
        let begin_gray = |symptom| Gray::begin(symptom, fault.on_and_off, now).map(Undo::Relieve);
        let undo = match fault.kind {
            FaultKind::Kill => self.cluster.kill(node).map(|()| Undo::Start)?,
            FaultKind::Restart => return self.cluster.kill(node).map(|()| (Duration::ZERO, Undo::Start)),
            FaultKind::Stop => self.cluster.ask_to_stop(node).map(|()| Undo::StartWhenEnded)?,
            FaultKind::Pause => self.cluster.pause(node).map(|()| Undo::Resume)?,
            FaultKind::Stutter => Undo::Steady(Stutter::begin(self.cluster.process(node)?, fault.loss)?),
            FaultKind::Wipe => {
                self.cluster.kill(node)?;
                disk::wipe(&folder)?;
                Undo::Start
            }
            FaultKind::FlipBit | FaultKind::Truncate => {
                self.cluster.kill(node)?;
                let harm = if fault.kind == FaultKind::FlipBit { disk::flip_bit } else { disk::truncate };
                let damage = harm(&folder, &mut self.random)?;
                *what +=
                    &format!(", {} at byte {}", damage.file.strip_prefix(&folder)?.display(), damage.offset);
                self.damaged = Some(node);
                Undo::Start
            }
            FaultKind::OldDisk => {
                let copy = self.cluster.root().join("old-disk");
                self.cluster.pause(node)?;
                disk::copy(&folder, &copy)?;
                self.cluster.resume(node)?;
                return Ok((fault.lasts.max(MIN_DISK_AGE), Undo::RestartFrom(copy)));
            }
            FaultKind::EvictCache => disk::evict(&folder).map(|()| Undo::Nothing)?,
            FaultKind::Split => {
                let (cluster, member) = (self.changes.moves.latest(), self.member(node));
                let led = cluster.shards[1..].iter().filter(|shard| shard.node_ids().next() == member);
                for shard in led.take(fault.count) {
                    self.splits.push_back(Errand::new(format!("cluster split {}", shard.id)));
                    *what += &format!(", shard {}", shard.id);
                }
                Undo::Nothing
            }
            FaultKind::SlowSyncs | FaultKind::CapDisk => {
                let disks = self.stage.slow_disks.clone().expect("a run with slow disks has built them");
                let pid = self.cluster.pid(node).expect("a fault hits only nodes that are up");
                begin_gray(match fault.kind {
                    FaultKind::CapDisk => Symptom::CappedDisk { disks, pid, mib_per_s: fault.mib_per_s },
                    _ => Symptom::SlowSyncs { disks, pid, delay: fault.delay },
                })?
            }
            partition => {
                let links = self.links(
                    partition,
                    node,
                    if matches!(fault.node, Target::Zone(_)) { hit } else { &[] },
                );
                let network = self.network.as_mut().expect("a run with partitions has a network");
                match partition {
                    FaultKind::LosePackets => begin_gray(Symptom::Loss(network.loss(links, fault.loss)))?,
                    _ => Undo::Mend(network.cut(&links)?),
                }
            }
        };
        Ok((fault.lasts, undo))
    }

    /// The nodes of a `zone` that is cut off still reach each other.
    fn links(&mut self, kind: FaultKind, node: NodeId, zone: &[NodeId]) -> Vec<Link> {
        let own = Some(self.cluster.address(node).ip());
        let peers = self.cluster.nodes().filter(|peer| *peer != node && !zone.contains(peer));
        let peers: Vec<Option<IpAddr>> = peers.map(|peer| Some(self.cluster.address(peer).ip())).collect();
        let others = match kind {
            FaultKind::Isolate | FaultKind::LosePackets if zone.is_empty() => vec![None],
            FaultKind::Isolate | FaultKind::LosePackets => [peers, vec![Some(CLIENTS)]].concat(),
            FaultKind::PartialPartition => {
                peers.sample(&mut self.random, peers.len().div_ceil(2)).copied().collect()
            }
            _ => peers,
        };
        let outgoing = others.iter().filter(|_| kind != FaultKind::Deafen).map(|&to| Link { from: own, to });
        let incoming = others.iter().filter(|_| kind != FaultKind::Mute).map(|&from| Link { from, to: own });
        outgoing.chain(incoming).collect()
    }

    pub(super) fn undo(&mut self, Active { node, record, ends, undo }: Active) -> Result<()> {
        match undo {
            Undo::Nothing => return Ok(()),
            Undo::Resume => return self.cluster.resume(node),
            Undo::Mend(cut) => return self.network.as_mut().expect("it made the cut").mend(cut),
            Undo::Relieve(gray) => return gray.end(),
            Undo::Steady(stutter) => {
                drop(stutter);
                return Ok(());
            }
            // The run has ended before the copy was old enough.
            Undo::RestartFrom(copy) if self.stage.clock.now() < ends => {
                self.records[record].what += ", not put back";
                return Ok(fs::remove_dir_all(copy)?);
            }
            Undo::RestartFrom(copy) => {
                self.cluster.kill(node)?;
                fs::remove_dir_all(self.cluster.folder(node))?;
                fs::rename(copy, self.cluster.folder(node))?;
            }
            Undo::Start | Undo::StartWhenEnded => {}
        }
        self.restarted.insert(node);
        self.starting.push(Starting { node, record, since: self.stage.clock.now() });
        self.cluster.start_node(node)
    }
}
