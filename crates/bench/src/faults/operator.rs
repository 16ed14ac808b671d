//! Changes of the cluster's members, carried out as an operator would, beside whatever faults are going on.
//!
//! A node has one change at a time, and three nodes, one in each zone, always have none. A change that has to
//! wait holds up nothing else. Destroying a node counts as a fault of its disk.

use std::time::Duration;

use anyhow::Result;
use rand::seq::IndexedRandom;
use runnel_client::{NodeId, ShardId};

use super::changes::{Change, Step};
use super::director::{self, Director};
use super::errand::Errand;
use super::placement::REPLICAS;
use crate::cluster::probe::probe;
use crate::scenario::{Fault, FaultKind, Target};
use crate::time::Schedule;

/// How often one node is asked for the cluster's description.
const LOOK_GAP: Duration = Duration::from_millis(200);

impl Director {
    /// Begins a change that is due, and takes the others a step further.
    pub(super) fn tend_changes(&mut self, schedule: &Schedule) -> Result<()> {
        let now = self.stage.clock.now();
        if now >= self.changes.next_look && !self.is_at_rest {
            self.changes.next_look = now + LOOK_GAP;
            self.look();
        }
        for at in 0..self.changes.planned.len() {
            let change = self.changes.planned[at];
            if (schedule.start + change.at..schedule.end).contains(&now)
                && (self.is_at_rest || !change.wait)
                && let Some(nodes) = self.choose_members(&change)?
            {
                self.changes.planned.remove(at);
                self.begin_change(&change, &nodes)?;
                break;
            }
        }
        let mut under_way = std::mem::take(&mut self.changes.under_way);
        for change in &mut under_way {
            let step = change.steps.front_mut().expect("a change with no steps has been dropped");
            if self.is_over(step, change.node, now >= schedule.end)? {
                change.steps.pop_front();
            }
        }
        under_way.retain(|change| !change.steps.is_empty());
        self.changes.under_way = under_way;
        Ok(())
    }

    /// Only a node without a fault is asked, since waiting for another would make the faults late.
    fn look(&mut self) {
        let Some(&node) = self.free_nodes().choose(&mut self.changes.random) else { return };
        let Some(cluster) = probe(self.cluster.address(node)).ok().and_then(|it| it.cluster) else { return };
        for shard in cluster.shards.iter().filter(|shard| shard.is_moving()) {
            self.disturbance.begin(ShardId(self.changes.moves.origin(shard).id));
        }
        self.changes.moves.learn(cluster);
    }

    /// Whom a change is about, or `None` if it has to wait. Those that join are started.
    fn choose_members(&mut self, change: &Fault) -> Result<Option<Vec<NodeId>>> {
        if change.kind == FaultKind::Join {
            return (0..change.count).map(|_| self.cluster.add_node().map(Some)).collect();
        }
        let destroys = change.kind == FaultKind::Destroy;
        let unchanged: Vec<NodeId> =
            self.cluster.nodes().filter(|&it| self.changes.of(it).is_none()).collect();
        if unchanged.len() < REPLICAS + change.count || destroys && !self.whole {
            return Ok(None);
        }
        let is_eligible = |&node: &NodeId| {
            let is_named = match (change.node, self.damaged) {
                (_, Some(damaged)) if destroys => node == damaged,
                (Target::Node(named), _) => node.0 == named,
                // Every further fault of a disk needs that node.
                (_, damaged) => damaged != Some(node),
            };
            is_named && (change.kind != FaultKind::Remove || !self.is_recovering(node))
        };
        let eligible: Vec<NodeId> = unchanged.iter().copied().filter(is_eligible).collect();
        if eligible.len() < change.count {
            return Ok(None);
        }
        let mut chosen: Vec<NodeId> =
            eligible.sample(&mut self.changes.random, change.count).copied().collect();
        chosen.sort();
        // The cluster would refuse, and rightly, to empty the last node of a zone.
        let zone_stays = |&node: &NodeId| {
            let mut staying = unchanged.iter().filter(|other| !chosen.contains(other));
            staying.any(|&other| self.cluster.zone(other) == self.cluster.zone(node))
        };
        Ok(chosen.iter().all(zone_stays).then_some(chosen))
    }

    fn begin_change(&mut self, change: &Fault, nodes: &[NodeId]) -> Result<()> {
        let began = self.disturb(change.kind, nodes);
        for &node in nodes {
            let address = self.cluster.address(node);
            let errand = |verb: &str, flag: &str| Errand::new(format!("node {verb} {address}{flag}"));
            let (drain, removal) =
                (Step::Command(errand("drain", " --no-wait")), Step::Removal(errand("remove", "")));
            let steps = match change.kind {
                FaultKind::Join => vec![Step::Admission],
                FaultKind::Drain => {
                    vec![drain, Step::Time(began + change.lasts), Step::Command(errand("undrain", ""))]
                }
                FaultKind::Remove => vec![drain, Step::Emptiness, removal, Step::Exit],
                _ => {
                    self.retire(node)?;
                    vec![Step::Emptiness, removal]
                }
            };
            self.changes.under_way.push(Change { node, kind: change.kind, steps: steps.into() });
        }
        self.record(change.kind, director::name(nodes), began);
        Ok(())
    }

    fn is_over(&mut self, step: &mut Step, node: NodeId, is_late: bool) -> Result<bool> {
        let (cluster, member) = (self.changes.moves.latest(), self.member(node));
        Ok(match step {
            Step::Admission => member.is_some(),
            Step::Command(errand) => errand.poll(&self.cluster)?,
            Step::Time(end) => is_late || self.stage.clock.now() >= *end,
            Step::Emptiness => member.is_some_and(|member| cluster.is_emptied(member)),
            Step::Removal(errand) => member.is_none() || errand.poll(&self.cluster)?,
            Step::Exit => self.cluster.nodes().all(|other| other != node),
        })
    }

    /// A node's id in the cluster, while it has one.
    pub(super) fn member(&self, node: NodeId) -> Option<NodeId> {
        let (members, address) =
            (&self.changes.moves.latest().members, self.cluster.address(node).to_string());
        members.iter().find(|member| member.address == address).map(|member| NodeId(member.id))
    }
}
