//! Asserts promise 11 while disks fill: a shard serves within 10 s whenever a majority of its voters are up, have
//! room and are not catching up. Asserts promise 12 too: status names a shard that has not served for 10 s, and says why.
//!
//! Each shard has a probe channel, in which one message at a time is sent and must reach a holder. Whether a node has
//! room is read from its simulated disk, and not from what its broker believes.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_client::diagnosis::{Cause, Diagnosis};
use runnel_client::protocol::HoldOperation;
use runnel_client::{Code, NodeId, Position, Reply};
use runnel_proto::name::DEFAULT;
use runnel_proto::wire::ReplicaStatus;

use crate::agenda::{Moment, millis};
use crate::record::{PATIENCE, Subject};
use crate::world::{ClientId, HoldId, Ticket, World};

/// How often the probes and the nodes are looked at.
const LOOK: Duration = millis(250);
/// For how long status may leave an outage unexplained. A shard is back before its client knows.
const UNEXPLAINED: Duration = millis(2_000);

/// Probes every shard, for as long as time passes through [`ServiceWatch::run_for`].
pub struct ServiceWatch {
    client: ClientId,
    probes: Vec<Probe>,
}

/// One shard's channel, in which one message at a time is sent and must reach a holder.
pub(crate) struct Probe {
    pub subject: Subject,
    hold: HoldId,
    step: Step,
    /// When a message was last delivered, and when the shard last had an excuse for delivering none.
    pub served_at: Moment,
    excused_at: Moment,
    /// The highest index that any replica had applied at the last look.
    applied_index: u64,
    /// How many sends have been refused with `DISK_FULL`.
    refusals: u64,
    /// For how long status has not explained the present outage, once that had lasted 10 s.
    unexplained: Duration,
}

enum Step {
    Idle,
    Sending(Ticket),
    Delivering(Position),
}

impl ServiceWatch {
    /// The cluster must be serving.
    pub fn new(world: &mut World) -> ServiceWatch {
        let (client, subjects) = (world.add_client(), world.channels_to_probe("probe"));
        let probe = |subject| Probe::new(world, client, subject);
        ServiceWatch { client, probes: subjects.into_iter().map(probe).collect() }
    }

    /// The probes' channels, in the order of the shards.
    pub fn subjects(&self) -> impl Iterator<Item = Subject> {
        self.probes.iter().map(|probe| probe.subject.clone())
    }

    /// How many sends to each of those have been refused with `DISK_FULL`.
    pub fn refusals(&self) -> Vec<u64> {
        self.probes.iter().map(|probe| probe.refusals).collect()
    }

    /// Whether every shard has delivered a probe after `moment`.
    pub fn have_all_served_since(&self, moment: Moment) -> bool {
        self.probes.iter().all(|probe| probe.served_at > moment)
    }

    /// Lets at least `span` pass.
    pub fn run_for(&mut self, world: &mut World, span: Duration) {
        let end = world.now() + span;
        while world.now() < end {
            world.run_for(LOOK);
            self.look(world);
        }
    }

    /// Lets time pass until something is so, and panics if that takes longer than `limit`.
    pub fn run_until(
        &mut self,
        world: &mut World,
        (what, limit): (&str, Duration),
        mut is_so: impl FnMut(&mut World, &ServiceWatch) -> bool,
    ) {
        let end = world.now() + limit;
        while !is_so(world, self) {
            assert!(world.now() < end, "it has not come about that {what}\n{}", world.describe_disks());
            self.run_for(world, LOOK);
        }
    }

    fn look(&mut self, world: &mut World) {
        let mut replicas = vec![BTreeMap::new(); self.probes.len() + 1];
        let statuses: Vec<_> = world.node_ids().into_iter().filter_map(|node| world.status(node)).collect();
        let diagnosis = Diagnosis::new(world.cluster(), &statuses);
        for status in statuses {
            for replica in status.replicas {
                replicas[replica.shard as usize].insert(NodeId(status.node), replica);
            }
        }
        tracing::debug!(at = ?world.now(), "KiB free: {:?}", world.free_kib());
        let with_room: Vec<NodeId> =
            world.node_ids().into_iter().filter(|&node| world.has_room(node)).collect();
        for probe in &mut self.probes {
            let shard = probe.owner(world);
            let replicas = &replicas[shard as usize];
            probe.advance(self.client, world);
            if !probe.has_majority(replicas, &with_room) {
                probe.excused_at = world.now();
            } else if replicas.keys().any(|node| !with_room.contains(node)) {
                world.coverage.reach("service_checked_beside_a_full_disk");
            }
            assert!(
                world.now() < probe.served_at.max(probe.excused_at) + PATIENCE,
                "shard {shard} has a majority with room, and does not serve\n{}",
                world.describe_disks()
            );
            let problem = diagnosis.problem_of(shard);
            if world.now() < probe.served_at + PATIENCE {
                probe.unexplained = Duration::ZERO;
            } else if problem.is_none_or(|problem| problem.causes.contains_key(&Cause::Unknown)) {
                probe.unexplained += LOOK;
            } else {
                world.coverage.reach("outages_explained_on_small_disks");
            }
            assert!(
                probe.unexplained <= UNEXPLAINED,
                "shard {shard}: status does not explain its outage\n{problem:?}\n{}",
                world.describe_disks()
            );
        }
    }
}

impl Probe {
    pub fn new(world: &mut World, client: ClientId, subject: Subject) -> Probe {
        world.probers.push(client);
        let hold = world.insist_on_hold(client, &subject, DEFAULT);
        let (served_at, excused_at) = (world.now(), world.now());
        Probe {
            subject,
            hold,
            step: Step::Idle,
            served_at,
            excused_at,
            applied_index: 0,
            refusals: 0,
            unexplained: Duration::ZERO,
        }
    }

    /// The shard that has its channel once every pending split has happened.
    pub fn shard(&self, world: &World) -> u32 {
        world.cluster().shard_at(self.subject.hash()).expect("every hash has a shard").id
    }

    /// The shard that status names for its channel.
    pub fn owner(&self, world: &World) -> u32 {
        world.cluster().owner_of(self.subject.hash()).expect("every hash has an owner").0
    }

    pub fn advance(&mut self, client: ClientId, world: &mut World) {
        if let Step::Sending(send) = self.step
            && world.has_ended(send)
        {
            self.step = match world.outcome(send) {
                Ok(Reply::Sent(position)) => Step::Delivering(position),
                outcome => {
                    self.refusals +=
                        u64::from(outcome.is_err_and(|failure| failure.code() == Code::DiskFull));
                    Step::Idle
                }
            };
        }
        if let Step::Delivering(position) = self.step
            && world.hold(self.hold).reached >= position
        {
            world.call_hold(self.hold, HoldOperation::Commit(position));
            (self.step, self.served_at) = (Step::Idle, world.now());
        }
        if matches!(self.step, Step::Idle) {
            self.step = Step::Sending(world.send(client, &self.subject, 20));
        }
    }

    /// During an exchange, both the old voters and the new must have a majority.
    fn has_majority(&mut self, replicas: &BTreeMap<NodeId, ReplicaStatus>, with_room: &[NodeId]) -> bool {
        let Some(newest) = replicas.values().max_by_key(|replica| replica.applied_index) else {
            return false;
        };
        let owed = std::mem::replace(&mut self.applied_index, newest.applied_index);
        let counts = |id: &&u32| {
            let node = NodeId(**id);
            with_room.contains(&node) && replicas.get(&node).is_some_and(|replica| replica.last_index >= owed)
        };
        [&newest.coming, &newest.going].into_iter().all(|left_out| {
            let voters = || newest.voters.iter().filter(|id| !left_out.contains(id));
            2 * voters().filter(counts).count() > voters().count()
        })
    }
}

impl World {
    /// Whether a node is running with so much free that its disk cannot count as nearly full.
    pub fn has_room(&self, node: NodeId) -> bool {
        self.threshold(node).is_some_and(|threshold| self.free_bytes(node) >= threshold + threshold / 4)
    }

    /// With less than this free, a running node's disk is nearly full.
    pub(crate) fn threshold(&self, node: NodeId) -> Option<u64> {
        Some(self.setup().options.min_free_bytes + self.index_bytes(node)?)
    }

    fn free_kib(&self) -> BTreeMap<u32, u64> {
        self.node_ids().into_iter().map(|node| (node.0, self.free_bytes(node) >> 10)).collect()
    }

    fn describe_disks(&self) -> String {
        format!("KiB free: {:?}, {}", self.free_kib(), self.describe_nodes())
    }
}
