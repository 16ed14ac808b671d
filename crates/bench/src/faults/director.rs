//! Carries out the faults of nodes, staying within what the promises cover.
//!
//! A node has one fault at a time. A disk fails only in a whole cluster, and once a disk may hold damage
//! that nobody has found, no other disk fails. A fault that has to wait holds up those behind it.

use std::collections::{BTreeSet, VecDeque};
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use runnel_check::history::{self, Event};
use runnel_client::{NodeId, NodeState, ReplicaRole, ShardId};

use super::changes::Changes;
use super::disturbance::Disturbance;
use super::errand::Errand;
use super::gray::Gray;
use super::network::{Cut, Network};
use super::placement::{CpuReading, Moves, Placement};
use super::plan::Record;
use super::stutter::Stutter;
use crate::cluster::probe::{Survey, probe};
use crate::cluster::{LocalCluster, REMOVED};
use crate::scenario::{Fault, FaultKind, Target};
use crate::stage::Stage;
use crate::time::{Moment, Schedule};

/// Also the precision of the time that a restart is found to take.
const TICK: Duration = Duration::from_millis(20);
/// A survey costs every node a connection, which should not show in their CPU time.
const SURVEY_GAP: Duration = Duration::from_millis(250);
/// Each node's CPU is reported for this much of the end of the measured time.
const LAST_STRETCH: Duration = Duration::from_secs(10);
/// Soon over, so that it says what it waits for, and does not long outlive this process.
const WAIT: &str = "cluster wait --allow-small --timeout 15s";

/// What ends a fault.
#[derive(Debug)]
pub(super) enum Undo {
    Start,
    /// The node has been asked to stop, and is started once it has.
    StartWhenEnded,
    Resume,
    Mend(Cut),
    Relieve(Gray),
    Steady(Stutter),
    RestartFrom(PathBuf),
    Nothing,
}

#[derive(Debug)]
pub(super) struct Active {
    pub node: NodeId,
    pub record: usize,
    pub ends: Moment,
    pub undo: Undo,
}

#[derive(Debug)]
pub(super) struct Starting {
    pub node: NodeId,
    pub record: usize,
    pub since: Moment,
}

pub struct Director {
    pub cluster: LocalCluster,
    pub(super) network: Option<Network>,
    pub(super) stage: Arc<Stage>,
    pub(super) disturbance: Arc<Disturbance>,
    pub(super) random: StdRng,
    pub(super) active: Vec<Active>,
    pub(super) starting: Vec<Starting>,
    /// The cluster has been seen to be whole since the last fault. Shards may be moving.
    pub(super) whole: bool,
    next_survey: Moment,
    pub damaged: Option<NodeId>,
    /// The nodes whose disks have had a fault since the cluster was last whole.
    pub(super) rebuilding: BTreeSet<NodeId>,
    pub(super) changes: Changes,
    /// The splits that are due. Only the first has been ordered, and it may have to wait until another fault is undone.
    pub(super) splits: VecDeque<Errand>,
    /// Only a run that changes members, or has a fault that waits, asks whether the cluster is at rest.
    asks_for_rest: bool,
    pub(super) is_at_rest: bool,
    wait: Errand,
    pub records: Vec<Record>,
    /// Of a run that asks for rest.
    pub placement: Option<Placement>,
    /// The nodes whose counters have started again.
    pub restarted: BTreeSet<NodeId>,
    /// Nodes that ended by themselves, and a cluster that did not heal.
    pub violations: Vec<String>,
}

impl Director {
    /// Takes over a whole cluster. Partitions need a `network`.
    pub fn new(
        cluster: LocalCluster,
        network: Option<Network>,
        stage: Arc<Stage>,
        disturbance: Arc<Disturbance>,
        faults: &[Fault],
    ) -> Director {
        let changes: Vec<Fault> = faults.iter().copied().filter(|it| it.kind.changes_members()).collect();
        Director {
            cluster,
            network,
            random: StdRng::seed_from_u64(stage.seed),
            disturbance,
            active: vec![],
            starting: vec![],
            whole: true,
            next_survey: Moment(0),
            damaged: None,
            rebuilding: BTreeSet::new(),
            asks_for_rest: !changes.is_empty() || faults.iter().any(|fault| fault.wait),
            changes: Changes::new(changes, stage.seed, Moves::new(stage.description.clone())),
            splits: VecDeque::new(),
            is_at_rest: true,
            wait: Errand::new(WAIT),
            stage,
            records: vec![],
            placement: None,
            restarted: BTreeSet::new(),
            violations: vec![],
        }
    }

    /// Runs the faults until the measured time ends, undoes what is left, and waits for a whole cluster.
    pub fn run(&mut self, faults: &[Fault], schedule: &Schedule) -> Result<()> {
        let patience = self.stage.scenario.limits.patience;
        let mut queue: VecDeque<Fault> =
            faults.iter().copied().filter(|it| !it.kind.changes_members()).collect();
        let mut cpu = None;
        loop {
            let now = self.stage.clock.now();
            let over = now >= schedule.end;
            self.check_nodes()?;
            self.note_placement(&mut cpu, schedule);
            let cluster = &self.cluster;
            let is_due = |it: &mut Active| {
                let is_stopping = matches!(it.undo, Undo::StartWhenEnded) && cluster.pid(it.node).is_some();
                (over || it.ends <= now) && !is_stopping
            };
            for active in self.active.extract_if(.., is_due).collect::<Vec<_>>() {
                self.undo(active)?;
                self.publish_faults();
            }
            for active in &mut self.active {
                if let Undo::Relieve(gray) = &mut active.undo {
                    gray.tend(now)?;
                }
            }
            if let Some(&fault) = queue.front().filter(|fault| !over && schedule.start + fault.at <= now)
                && let Some(nodes) = self.choose(&fault)
            {
                queue.pop_front();
                self.begin(&fault, &nodes).with_context(|| format!("in the fault {}", fault.kind.name()))?;
            }
            self.publish_faults();
            self.tend_changes(schedule).context("in a change of members")?;
            self.publish_faults();
            if let Some(split) = self.splits.front_mut()
                && split.poll(&self.cluster)?
            {
                self.splits.pop_front();
            }
            let pids = self.cluster.nodes().filter_map(|node| self.cluster.pid(node)).collect();
            *self.stage.pids.lock().expect("no holder panics") = pids;
            let unready = self.watch_recovery();
            let unready = self.watch_rest()?.or(unready);
            let has_lost_node =
                self.active.is_empty() && self.cluster.nodes().any(|node| self.cluster.pid(node).is_none());
            if over && (self.whole && self.is_at_rest || has_lost_node) {
                return Ok(());
            }
            let unstopped = self.active.first().map(|active| format!("node {} has not stopped", active.node));
            if let Some(reason) = unready.or(unstopped).filter(|_| now > schedule.end + patience) {
                self.violations
                    .push(format!("the cluster is not whole {patience:?} after healing: {reason}"));
                return Ok(());
            }
            thread::sleep(TICK);
        }
    }

    /// A node that has ended without being stopped or removed is a violation. It stays down, because it
    /// may well end again.
    pub fn check_nodes(&mut self) -> Result<()> {
        for (node, status) in self.cluster.exited()? {
            let was_asked =
                |active: &Active| active.node == node && matches!(active.undo, Undo::StartWhenEnded);
            if status.success() && self.active.iter().any(was_asked) {
                continue;
            }
            if status.code() == Some(REMOVED) && self.changes.expects_exit(node) {
                self.retire(node)?;
                continue;
            }
            self.violations
                .push(format!("node {node} ended with {status}:\n{}", self.cluster.log_tail(node)));
            self.forget_faults(node);
            self.whole = false;
        }
        Ok(())
    }

    pub(super) fn retire(&mut self, node: NodeId) -> Result<()> {
        self.forget_faults(node);
        self.damaged.take_if(|damaged| *damaged == node);
        self.cluster.retire(node)
    }

    fn forget_faults(&mut self, node: NodeId) {
        self.active
            .retain(|active| active.node != node || matches!(active.undo, Undo::Mend(_) | Undo::Relieve(_)));
        self.starting.retain(|starting| starting.node != node);
    }

    /// Those that are up, and have no fault.
    pub(super) fn free_nodes(&self) -> Vec<NodeId> {
        let is_free = |node: &NodeId| {
            self.cluster.pid(*node).is_some() && self.active.iter().all(|active| active.node != *node)
        };
        self.cluster.nodes().filter(is_free).collect()
    }

    /// Whether a node has a fault, or has yet to serve after one.
    pub(super) fn is_recovering(&self, node: NodeId) -> bool {
        !self.free_nodes().contains(&node) || self.starting.iter().any(|starting| starting.node == node)
    }

    /// No program can catch a signal in the moment after it is started. A node can by the time that it
    /// listens, which is before it recovers its disk.
    fn is_just_started(&self, node: NodeId) -> bool {
        self.starting.iter().any(|starting| starting.node == node)
            && TcpStream::connect_timeout(&self.cluster.address(node), TICK).is_err()
    }

    /// Whom a fault hits, or `None` if it has to wait.
    fn choose(&mut self, fault: &Fault) -> Option<Vec<NodeId>> {
        if fault.kind.hits_disk() && !self.whole || fault.wait && !self.is_at_rest {
            return None;
        }
        let mut free = self.free_nodes();
        let nodes = self.cluster.nodes().count() + self.changes.destroyed();
        let is_at_limit = free.len() < nodes && free.len() <= nodes / 2 + 1;
        free.retain(|&node| !(fault.kind.hits_disk() && self.changes.is_removing(node)));
        free.retain(|&node| !(fault.kind == FaultKind::Stop && self.is_just_started(node)));
        let hit = match (fault.node, self.damaged.filter(|_| fault.kind.hits_disk())) {
            (Target::All, _) => self.cluster.nodes().collect(),
            (Target::Zone(zone), _) => {
                self.cluster.nodes().filter(|&node| self.cluster.zone(node) == Some(zone)).collect()
            }
            (_, Some(damaged)) => vec![damaged],
            (Target::Node(node), _) => vec![NodeId(node)],
            _ if is_at_limit => return None,
            (Target::Any, _) => vec![*free.choose(&mut self.random)?],
            (Target::Leader, _) => vec![self.busiest(&free)?],
        };
        hit.iter().all(|node| free.contains(node)).then_some(hit)
    }

    /// The one that leads most shards.
    fn busiest(&self, nodes: &[NodeId]) -> Option<NodeId> {
        let addresses: Vec<SocketAddr> = nodes.iter().map(|&node| self.cluster.address(node)).collect();
        let answers = nodes.iter().zip(Survey::take(&addresses).answers);
        let statuses = answers.filter_map(|(&node, (_, answer))| Some((node, answer.ok()?.status)));
        let busiest = statuses.max_by_key(|(_, status)| {
            status.replicas.iter().filter(|replica| replica.role() == ReplicaRole::Leader).count()
        });
        busiest.map(|(node, _)| node)
    }

    fn begin(&mut self, fault: &Fault, nodes: &[NodeId]) -> Result<()> {
        let lag_entries = self.stage.scenario.lags_before_faults.then(|| self.cluster.survey().longest_lag());
        let began = self.disturb(fault.kind, nodes);
        let mut what = if fault.node == Target::All { "all nodes".to_owned() } else { name(nodes) };
        for &node in nodes {
            let (lasts, undo) = self.harm(fault, node, nodes, &mut what)?;
            let ends = self.stage.clock.now() + lasts;
            self.starting.retain(|starting| starting.node != node);
            self.rebuilding.extend(fault.kind.hits_disk().then_some(node));
            self.active.push(Active { node, record: self.records.len(), ends, undo });
        }
        self.record(fault.kind, what, began).lag_entries = lag_entries;
        Ok(())
    }

    /// Call before a fault or a change begins. Returns the time.
    pub(super) fn disturb(&mut self, kind: FaultKind, nodes: &[NodeId]) -> Moment {
        let now = self.stage.clock.now();
        if self.whole && self.is_at_rest {
            self.disturbance.end_all(now);
        }
        self.whole &= matches!(kind, FaultKind::Drain | FaultKind::Remove);
        (self.is_at_rest, self.wait) = (!self.asks_for_rest, Errand::new(WAIT));
        for member in nodes.iter().filter_map(|&node| self.member(node)) {
            let shards = self.changes.moves.latest().shards_on(member);
            shards.for_each(|shard| self.disturbance.begin(ShardId(self.changes.moves.origin(shard).id)));
        }
        now
    }

    pub(super) fn record(&mut self, kind: FaultKind, what: String, began: Moment) -> &mut Record {
        if let Some(kind) = history_kind(kind) {
            self.stage
                .record(|| Event::Fault(history::Fault { at: began.into(), kind, detail: what.clone() }));
        }
        self.records.push(Record::new(kind, what, began));
        self.records.last_mut().expect("it was just added")
    }

    /// Notes restarted nodes that serve, and a cluster that is whole. Returns why it is not, if it looked.
    fn watch_recovery(&mut self) -> Option<String> {
        let clock = self.stage.clock;
        self.starting.retain(|&Starting { node, record, since }| {
            let serves =
                probe(self.cluster.address(node)).is_ok_and(|it| it.status.state() == NodeState::Serving);
            let restart = &mut self.records[record].restart;
            *restart = (*restart).max(serves.then(|| clock.now().since(since)));
            !serves
        });
        if self.whole || !self.active.is_empty() || clock.now() < self.next_survey {
            return None;
        }
        // A run that never asks for rest would otherwise pass with a move that does not end.
        let survey = self.cluster.survey();
        let unready = survey.short_of_copies().or_else(|| survey.unready().filter(|_| !self.asks_for_rest));
        let unready = unready.or_else(|| self.splits.front().map(Errand::trouble));
        let now = clock.now();
        self.next_survey = now + SURVEY_GAP;
        if unready.is_none() && self.starting.is_empty() {
            self.whole = true;
            self.rebuilding.clear();
            self.records.iter_mut().for_each(|record| record.recovered = record.recovered.or(Some(now)));
            self.stage.record(|| Event::Healed { at: now.into() });
        }
        unready
    }

    /// Notes a cluster that has come to rest. Returns why a whole one has not.
    fn watch_rest(&mut self) -> Result<Option<String>> {
        if self.is_at_rest || !self.whole {
            return Ok(None);
        }
        if let Some(reason) = self.changes.unfinished() {
            return Ok(Some(reason));
        }
        if !self.wait.poll(&self.cluster)? {
            return Ok(Some(self.wait.trouble()));
        }
        let now = Some(self.stage.clock.now());
        self.is_at_rest = true;
        for record in &mut self.records {
            (record.recovered, record.rested) = (record.recovered.or(now), record.rested.or(now));
        }
        Ok(None)
    }

    fn note_placement(&mut self, cpu: &mut Option<CpuReading>, schedule: &Schedule) {
        let now = self.stage.clock.now();
        if !self.asks_for_rest || self.placement.is_some() || now + LAST_STRETCH < schedule.end {
            return;
        }
        let cpu = cpu.get_or_insert_with(|| CpuReading::take(&self.cluster, now));
        if now >= schedule.end {
            let shares = cpu.shares(&self.cluster, &self.free_nodes(), now);
            self.placement = Some(self.changes.moves.report(shares));
        }
    }
}

pub(super) fn name(nodes: &[NodeId]) -> String {
    let numbers: Vec<String> = nodes.iter().map(NodeId::to_string).collect();
    format!("node{} {}", if nodes.len() == 1 { "" } else { "s" }, numbers.join(","))
}

fn history_kind(kind: FaultKind) -> Option<history::FaultKind> {
    Some(match kind {
        FaultKind::Kill | FaultKind::Restart | FaultKind::Stop => history::FaultKind::Crash,
        FaultKind::Pause | FaultKind::Stutter | FaultKind::SlowSyncs | FaultKind::CapDisk => {
            history::FaultKind::Pause
        }
        FaultKind::Wipe | FaultKind::Destroy => history::FaultKind::DiskWiped,
        FaultKind::OldDisk => history::FaultKind::DiskRolledBack,
        FaultKind::FlipBit | FaultKind::Truncate => history::FaultKind::DiskDamaged,
        kind if kind.hits_network() => history::FaultKind::Network,
        _ => return None,
    })
}
