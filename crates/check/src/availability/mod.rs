//! Judges promises 11 and 12 while faults last. The simulator and the benchmark both use it.
//!
//! A history does not say which links were cut or what status showed, so this judge runs beside the cluster. It compares
//! three things, of which no two share their source:
//! - whether each shard *must* serve, which follows from the [`Conditions`] that were injected;
//! - whether it *does*, which the caller finds out by sending a probe message to a holder again and again;
//! - what status *says*, which is a [`Diagnosis`].

mod conditions;
mod obligations;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use runnel_client::diagnosis::{Cause, Diagnosis, Problem, ShardState};
use runnel_proto::wire::{Cluster, Shard};
use runnel_proto::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

pub use conditions::{Conditions, Machine};
use obligations::Obligations;

/// The time since any fixed moment.
pub type Moment = Duration;

/// The limit in promises 11 and 12.
pub const PATIENCE: Duration = Duration::from_secs(10);
/// Two nodes reach each other if faults add no more than this to their round trip.
pub const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(600);
/// For how long status and a probe may disagree. A shard is back before its client knows, and the other way round.
const DISAGREEMENT: Duration = Duration::from_secs(2);
/// A shard is plainly serving if its probes have come less than the first span apart, throughout the second.
const PROMPT: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(4));
/// One status stands for at most this much time, so that a single slow answer cannot use up [`DISAGREEMENT`].
const LONGEST_STATUS_GAP: Duration = Duration::from_millis(500);

/// Follows one cluster through its faults.
pub struct Judge {
    obligations: Obligations,
    cluster: Cluster,
    now: Moment,
    /// When a fault last began or ended.
    changed_at: Moment,
    status_judged_at: Moment,
    /// By id, without the control group. A child is watched from the order for its split on, since its channels
    /// must be served throughout, by its parent or by itself.
    shards: BTreeMap<u32, Watched>,
    /// The nodes that had a fault when one of their shards was split. They are forgotten after [`PATIENCE`] without any.
    may_lack_a_half: BTreeSet<NodeId>,
    /// The nodes whose addresses the client can have learnt.
    known: BTreeSet<NodeId>,
    /// How much there was to judge.
    pub exercised: Exercised,
}

/// Counts the times that a promise applied to a shard. A run in which these are zero has shown nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Exercised {
    /// How many checks of promise 11 found a shard that had been obliged to serve for 10 s while one of its nodes had a fault.
    pub service_beside_a_fault: u64,
    /// How many checks of promise 12 found a shard that had not served for 10 s, and that the cluster's status named.
    pub outages_named: u64,
    /// The same with no change of faults for 10 s, so that the causes were judged too. By each cause that status gave.
    pub causes: BTreeMap<String, u64>,
}

#[derive(Clone, Copy)]
struct Watched {
    /// When its last probe was delivered, and the last moment at which that was not [`PROMPT`].
    served_at: Moment,
    slow_at: Moment,
    /// The last moment at which it was free not to serve, and the last at which it may have been able to.
    excused_at: Moment,
    maybe_able_at: Moment,
    /// For how long status has been wrong about it, since they last agreed that it serves.
    disagreement: Duration,
}

impl Judge {
    /// The cluster must be whole and serving.
    pub fn new(conditions: Conditions, cluster: &Cluster, now: Moment) -> Judge {
        let disagreement = Duration::ZERO;
        let watched =
            Watched { served_at: now, slow_at: now, excused_at: now, maybe_able_at: now, disagreement };
        Judge {
            known: conditions.machines.keys().copied().collect(),
            obligations: Obligations::new(conditions, cluster, now),
            cluster: cluster.clone(),
            now,
            changed_at: now,
            status_judged_at: now,
            shards: cluster.shards[1..].iter().map(|shard| (shard.id, watched)).collect(),
            may_lack_a_half: BTreeSet::new(),
            exercised: Exercised::default(),
        }
    }

    /// The faults at the last observation.
    pub fn conditions(&self) -> &Conditions {
        self.obligations.conditions()
    }

    /// When a fault last began or ended.
    pub fn changed_at(&self) -> Moment {
        self.changed_at
    }

    /// Takes the present faults and placement. Call it several times a second, and before judging.
    pub fn observe(&mut self, mut conditions: Conditions, cluster: &Cluster, now: Moment) {
        conditions.hide_unknown_nodes(&mut self.known, cluster);
        let has_changed = conditions != *self.conditions();
        if has_changed {
            self.changed_at = now;
        }
        let has_fault = |&node: &NodeId| {
            !conditions.machine(node).writes()
                || conditions.has_cut_link(node)
                || conditions.has_slow_link(node)
        };
        if now >= self.changed_at + PATIENCE && !cluster.members.iter().any(|it| has_fault(&NodeId(it.id))) {
            self.may_lack_a_half.clear();
        }
        let halves =
            cluster.shards[1..].iter().filter(|it| it.is_pending || !self.shards.contains_key(&it.id));
        self.may_lack_a_half.extend(halves.flat_map(Shard::node_ids).filter(has_fault));
        if cluster.version > self.cluster.version {
            self.cluster.clone_from(cluster);
            for shard in &cluster.shards[1..] {
                let watched = cluster.lineage(shard).find_map(|ancestor| self.shards.get(&ancestor.id));
                self.shards.insert(shard.id, *watched.expect("every shard descends from a founding one"));
            }
        }
        self.now = now;
        self.obligations.observe(conditions, &self.cluster, now);
        for (&id, shard) in &mut self.shards {
            let placed = self.cluster.shard(ShardId(id)).expect("shards never go");
            if !self.obligations.must_serve(placed) {
                shard.excused_at = now;
            }
            // What a disk had synced before it hung can still complete a commit when another fault ends.
            let is_hung = |node| self.obligations.conditions().machine(node).is_disk_hung;
            if !self.obligations.cannot_serve(placed) || has_changed && placed.all_node_ids().any(is_hung) {
                shard.maybe_able_at = now;
            }
        }
    }

    /// Lets a node wait for its witnesses after an excuse that they may have heard over a link that is cut one way.
    pub fn allow_unanswered_excuses(&mut self) {
        self.obligations.unanswered_excuses_bind = true;
    }

    /// Starts a shard's 10 s of promise 11 again. Its status is judged as before.
    pub fn restart_patience(&mut self, id: u32) {
        self.shards.get_mut(&id).expect("the cluster has the shard").excused_at = self.now;
    }

    /// Says that no probes have been sent until now, so that their absence shows nothing.
    pub fn resume_probes(&mut self) {
        for shard in self.shards.values_mut() {
            (shard.served_at, shard.slow_at) = (self.now, self.now);
        }
    }

    /// Judges promise 11 for a shard whose last probe was delivered at `served_at`. An error is a violation.
    pub fn judge_service(&mut self, id: u32, served_at: Moment) -> Result<(), String> {
        let (now, shard) = (self.now, self.shards.get_mut(&id).expect("the cluster has the shard"));
        // One fault may have ended and another begun between two observations. A probe that is delivered just then shows
        // that the shard had a majority. At any other time it shows nothing, or a shard without one could excuse itself.
        if served_at > shard.served_at && served_at < self.changed_at + PROMPT.0 {
            shard.maybe_able_at = shard.maybe_able_at.max(served_at.min(self.changed_at));
        }
        shard.served_at = shard.served_at.max(served_at);
        if now >= shard.served_at + PROMPT.0 {
            shard.slow_at = now;
        }
        if now < shard.excused_at + PATIENCE {
            return Ok(());
        }
        let conditions = self.obligations.conditions();
        let has_fault = |node| !conditions.machine(node).writes() || conditions.has_cut_link(node);
        self.exercised.service_beside_a_fault +=
            u64::from(self.cluster.shard(ShardId(id)).is_some_and(|it| it.node_ids().any(has_fault)));
        if now < shard.served_at + PATIENCE {
            return Ok(());
        }
        shard.excused_at = now;
        Err(format!("shard {id} has a majority, and does not serve\n{}", self.describe()))
    }

    /// Judges promise 12, by a status that was asked for at `asked_at`. An error is a violation.
    pub fn judge_status(&mut self, diagnosis: &Diagnosis, asked_at: Moment) -> Result<(), String> {
        let elapsed =
            (self.now - std::mem::replace(&mut self.status_judged_at, self.now)).min(LONGEST_STATUS_GAP);
        // A client has 10 s to find a shard again, so until then its probe says nothing about the status.
        let is_steady = asked_at >= self.changed_at + PATIENCE;
        let mut verdict = Ok(());
        for health in &diagnosis.shards[1..] {
            let mut shard = self.shards[&health.id];
            // Status names the parent for the channels of a pending child.
            let pending = self.cluster.shard(ShardId(health.id)).filter(|it| it.is_pending);
            let problem = diagnosis.problem_of(pending.map_or(health.id, |child| child.parent));
            let is_unable = asked_at >= shard.maybe_able_at + PATIENCE;
            let is_out = asked_at >= shard.served_at + PATIENCE;
            let is_serving = asked_at >= shard.slow_at + PROMPT.1;
            // A probe is delivered from memory, so it shows nothing about the backlogs on a leader's disk.
            let may_not_read = health.state == ShardState::NotDelivering
                && health.leader.is_some_and(|it| self.conditions().machine(NodeId(it)).is_disk_hung);
            let flaw = match problem {
                None if is_unable => Some("hides that it has no majority"),
                None if is_out => Some("hides that it does not serve"),
                Some(_) if is_serving && health.state.is_stopped() && !may_not_read => {
                    Some("calls it stopped while it serves")
                }
                Some(problem) if is_out => self.flaw_in(problem),
                _ => None,
            };
            shard.disagreement = match flaw {
                Some(_) if is_steady => shard.disagreement + elapsed,
                None if is_steady && !is_serving => shard.disagreement,
                _ => Duration::ZERO,
            };
            if let Some(flaw) =
                flaw.filter(|_| is_unable && problem.is_none() || shard.disagreement > DISAGREEMENT)
            {
                (shard.disagreement, shard.maybe_able_at) = (Duration::ZERO, self.now);
                let id = health.id;
                verdict =
                    Err(format!("shard {id}: status {flaw}\n{health:?}\n{problem:?}\n{}", self.describe()));
            } else if let Some(problem) = problem.filter(|_| is_out) {
                self.exercised.outages_named += 1;
                for cause in problem.causes.keys().filter(|_| is_steady) {
                    *self.exercised.causes.entry(cause.name().into()).or_default() += 1;
                }
            }
            self.shards.insert(health.id, shard);
        }
        verdict
    }

    /// What is wrong with the reasons that status gives for a shard that does not serve.
    fn flaw_in(&self, problem: &Problem) -> Option<&'static str> {
        let conditions = self.conditions();
        let reachable = conditions.reachable(&self.cluster);
        let is_true = |cause: Cause, node: NodeId| {
            let machine = conditions.machine(node);
            match cause {
                Cause::Down | Cause::Unreachable => !reachable.contains(&node),
                Cause::Waiting | Cause::Witnesses => !self.obligations.is_witnessed(node),
                Cause::Damage => machine.is_disk_bad,
                Cause::DiskFull => machine.is_disk_filled,
                Cause::SlowDisk => !machine.writes(),
                Cause::CatchingUp => {
                    machine.is_disk_bad
                        || self.cluster.shards_on(node).any(Shard::is_moving)
                        || self.may_lack_a_half.contains(&node)
                }
                Cause::Partition => conditions.has_cut_link(node),
                Cause::SlowLinks => conditions.has_slow_link(node),
                Cause::Clock => conditions.has_cut_link(node) || conditions.has_slow_link(node),
                Cause::Overload
                | Cause::ReadsBehind
                | Cause::PacketLoss
                | Cause::Joining
                | Cause::Unknown => false,
            }
        };
        let mut blamed =
            problem.causes.iter().flat_map(|(&cause, nodes)| nodes.iter().map(move |&it| (cause, it)));
        if problem.causes.is_empty() || problem.causes.contains_key(&Cause::Unknown) {
            Some("does not say why it does not serve")
        } else if !blamed.all(|(cause, node)| is_true(cause, NodeId(node))) {
            Some("blames a fault that is not there")
        } else {
            problem.remedies.is_empty().then_some("gives no remedy")
        }
    }

    fn describe(&self) -> String {
        format!("at {:?}, with these faults since {:?}: {}", self.now, self.changed_at, self.conditions())
    }
}
