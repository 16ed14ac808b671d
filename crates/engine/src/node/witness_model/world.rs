//! The steps of a history, and what is required after each.

use std::collections::{BTreeMap, BTreeSet};

use runnel_cluster::control::{self, News, Sighting};
use runnel_cluster::peer::Kind;
use runnel_model::storage::Mark;
use runnel_proto::NodeId;
use runnel_proto::wire::{Admin, Cluster, Member, admin};

use super::Chance;
use super::machine::{Disk, Machine};
use super::steps::Step;

/// The node whose disk goes bad.
const NODE: NodeId = NodeId(1);

struct Write {
    /// The start that made it, and its mark.
    by: (u64, Mark),
    replicas: Vec<u64>,
    is_witnessed: bool,
}

pub struct World {
    seed: u64,
    chance: Chance,
    /// The node's is the first.
    machines: Vec<Machine>,
    reachable: Vec<usize>,
    delayed: Vec<(usize, usize, Kind)>,
    descriptions: Vec<Cluster>,
    /// What the control group has last heard of the node, however long ago.
    sighting: Sighting,
    /// The last version in which the node was dead and had no shards.
    given_up: u64,
    /// Every state that its disks have had.
    copies: Vec<Disk>,
    put_by: Option<Disk>,
    writes: Vec<Write>,
    /// By replica, how many writes were made before it. It would have got those from its shard.
    births: BTreeMap<u64, usize>,
    /// Counts the node's starts.
    starts: u64,
    has_begun: bool,
    has_leaders: bool,
    found_out: usize,
    /// Counts the runs that began without the answer of any excused witness.
    excused_starts: usize,
    story: Vec<String>,
}

fn node_at(at: usize) -> NodeId {
    NodeId(at as u32 + 1)
}

impl World {
    /// The cluster has one of `sizes`.
    pub fn new(seed: u64, sizes: &[usize], mut chance: Chance) -> World {
        let count = sizes[chance.below(sizes.len())];
        let founder = |at| Member { address: format!("node:{at}"), ..Member::default() };
        let mut cluster = control::found(1, (0..count).map(founder).collect(), [1, 1, 3, 6][chance.below(4)]);
        // Uneven zones leave a node with fewer.
        cluster.members[0].witnesses.truncate(2 + chance.below(3));
        let start =
            |at| Machine::start(node_at(at), Disk::empty(&cluster, 0), chance.below(usize::MAX) as u64);
        World {
            seed,
            machines: (0..count).map(start).collect(),
            chance,
            reachable: (1..count).collect(),
            delayed: Vec::new(),
            copies: vec![Disk::empty(&cluster, 0)],
            descriptions: vec![cluster],
            sighting: Sighting { is_serving: true, has_room: true, ..Sighting::default() },
            given_up: 0,
            writes: Vec::new(),
            put_by: None,
            births: BTreeMap::new(),
            starts: 0,
            has_begun: false,
            has_leaders: true,
            found_out: 0,
            excused_starts: 0,
            story: Vec::new(),
        }
    }

    pub fn take(&mut self, step: Step) {
        let count = self.machines.len();
        match step {
            Step::Talk => self.talk(true),
            Step::Whisper => self.talk(false),
            Step::Cut => self.reachable = self.some_others(),
            Step::Mend => self.reachable = self.witnesses(),
            Step::Narrow => {
                // Those that are going come first.
                let (mut witnesses, now) = (self.witnesses(), self.cluster().members[0].witnesses.clone());
                witnesses.sort_by_cached_key(|&at| (now.contains(&node_at(at).0), self.chance.below(count)));
                witnesses.truncate(witnesses.len().div_ceil(2));
                self.reachable = witnesses;
            }
            Step::Evade => {
                let node = &self.machines[0].broker;
                let is_harmless = |&at: &usize| {
                    let other = &self.machines[at].broker;
                    let heard = other.witnessing.others.get(&NODE).map(|it| it.heard).unwrap_or_default();
                    (heard <= node.witnessing.mark || self.machines[0].replicas().is_empty())
                        && other.cluster().version <= node.cluster().version
                };
                self.reachable = self.witnesses().into_iter().filter(is_harmless).collect();
            }
            Step::Neglected => {
                if let Some(copy) = self.copies.iter().rfind(|copy| !copy.may_skip.is_empty()) {
                    self.reachable = copy.may_skip.iter().map(|node| node.0 as usize - 1).collect();
                }
            }
            Step::Wait => self.machines[0].wait(),
            Step::Excuse => self.machines[0].review_excuse(),
            Step::Sync => self.sync(),
            Step::Update => self.deliver(1, 0, Kind::Cluster(self.cluster().clone())),
            Step::Delay => {
                let other = 1 + self.chance.below(count - 1);
                let (from, to) = if self.chance.below(2) == 0 { (0, other) } else { (other, 0) };
                self.delayed.push((from, to, self.machines[from].heartbeat_for(node_at(to))));
            }
            Step::Deliver if self.delayed.is_empty() => {}
            Step::Deliver => {
                let (from, to, heartbeat) = self.delayed[self.chance.recent(self.delayed.len())].clone();
                self.deliver(from, to, heartbeat);
            }
            Step::Write => self.write(),
            Step::Tell => {
                let cluster = self.descriptions[self.chance.recent(self.descriptions.len())].clone();
                self.deliver(1, 0, Kind::Cluster(cluster));
            }
            Step::Spread => {
                for other in self.some_others() {
                    self.deliver(0, other, Kind::Cluster(self.machines[0].broker.cluster().clone()));
                }
            }
            Step::Report => {
                let broker = &self.machines[0].broker;
                self.sighting.is_serving = broker.view.health.serving;
                self.sighting.witnessed_version = broker.witnessing.witnessed_version();
            }
            Step::Review => self.review(self.sighting),
            Step::Drain => self.drain(),
            Step::DrainAll => {
                for member in self.cluster().members.clone().into_iter().filter(|member| member.draining) {
                    self.administer(admin::Kind::UndrainNode(member.id));
                }
                let witnesses = self.cluster().members[0].witnesses.clone();
                witnesses.into_iter().for_each(|id| self.administer(admin::Kind::DrainNode(id)));
            }
            Step::GiveUp => self.review(Sighting { is_overdue: true, ..Sighting::default() }),
            Step::Restart => self.start(0, self.machines[0].disk.clone()),
            Step::RestartOthers => {
                self.some_others().into_iter().for_each(|at| self.start(at, self.machines[at].disk.clone()))
            }
            Step::Wipe => self.wipe(),
            Step::RollBack => {
                let copy = self.copies[self.chance.recent(self.copies.len())].clone();
                self.start(0, copy);
            }
            Step::Undo => {
                let mark = self.machines[0].disk.mark;
                if let Some(copy) = self.copies.iter().rfind(|copy| copy.mark < mark) {
                    self.start(0, copy.clone());
                }
            }
            Step::Betray => {
                let last = self.writes.iter().rposition(|write| write.is_witnessed);
                let lacks = |copy: &&Disk| {
                    last.is_some_and(|last| {
                        !copy.writes.contains(&last) && copy.replicas.iter().any(|id| self.births[id] <= last)
                    })
                };
                let mut copies: Vec<&Disk> = self.copies.iter().filter(lacks).collect();
                copies.sort_by_key(|copy| copy.mark);
                if !copies.is_empty() {
                    let among = [1, copies.len()][self.chance.below(2)];
                    let copy = copies[copies.len() - 1 - self.chance.below(among)].clone();
                    self.put_by = Some(self.machines[0].disk.clone());
                    self.start(0, copy);
                }
            }
            Step::Exploit => {
                let copies: Vec<&Disk> =
                    self.copies.iter().filter(|copy| !copy.may_skip.is_empty()).collect();
                if !copies.is_empty() {
                    let copy = copies[self.chance.recent(copies.len())].clone();
                    self.put_by = Some(self.machines[0].disk.clone());
                    self.start(0, copy);
                    let is_relied_on =
                        |&at: &usize| !self.machines[0].broker.witnessing.has_excused(node_at(at));
                    self.reachable = self.witnesses().into_iter().filter(is_relied_on).collect();
                }
            }
            Step::Return => self.put_by.take().into_iter().for_each(|disk| self.start(0, disk)),
            Step::LoseLeaders => self.has_leaders = false,
            Step::FindLeaders => {
                self.has_leaders = true;
                self.machines[0].hear_of_leaders();
            }
            Step::EmptyWitness => self.empty_witness(),
            Step::Unmount => self.unmount(),
            Step::Remount => {
                for at in 1..count {
                    if let Some(volume) = self.machines[at].volume.take() {
                        self.start(at, volume);
                    }
                }
            }
        }
        self.tell_story(step);
    }

    pub fn reached(&self) -> [usize; 4] {
        let ends = |pair: &&[Cluster]| pair[0].members[0].next_witnesses == pair[1].members[0].witnesses;
        let witnessed = self.writes.iter().filter(|write| write.is_witnessed).count();
        [witnessed, self.descriptions.windows(2).filter(ends).count(), self.found_out, self.excused_starts]
    }

    /// The marks of the node's disk and of the one that was put by, if the node was given up and has begun a run.
    pub fn marks_after_being_given_up(&self) -> Option<(Mark, Mark)> {
        let (broker, put_by) = (&self.machines[0].broker, self.put_by.as_ref()?);
        (self.given_up > 0 && broker.witnessing.has_begun()).then_some((broker.witnessing.mark, put_by.mark))
    }

    fn cluster(&self) -> &Cluster {
        self.descriptions.last().expect("it was founded")
    }

    /// Going by its own description.
    fn witnesses(&self) -> Vec<usize> {
        let witnesses = self.machines[0].broker.witnessing.witnesses();
        witnesses.map(|node| node.0 as usize - 1).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Those that some description has as the node's witnesses, all others, or any.
    fn some_others(&mut self) -> Vec<usize> {
        let member = &self.descriptions[self.chance.recent(self.descriptions.len())].members[0];
        let (kind, others) = (self.chance.below(4), 1..self.machines.len());
        let is_among = |&at: &usize| match kind {
            0 => true,
            1 => self.chance.below(2) == 0,
            _ => member.witness_ids().any(|id| id == node_at(at)) && self.chance.below(5) != 0,
        };
        others.filter(is_among).collect()
    }

    fn talk(&mut self, do_others_sync: bool) {
        for other in self.reachable.clone() {
            let heartbeat = self.machines[0].heartbeat_for(node_at(other));
            self.deliver(0, other, heartbeat);
            if do_others_sync {
                self.machines[other].sync();
            }
            let heartbeat = self.machines[other].heartbeat_for(NODE);
            self.deliver(other, 0, heartbeat);
        }
        self.sync();
    }

    fn sync(&mut self) {
        let node = &mut self.machines[0];
        let before = (node.disk.mark, node.broker.witnessing.durable_version);
        node.sync();
        if before != (node.disk.mark, node.broker.witnessing.durable_version) {
            self.copies.push(node.disk.clone());
        }
        self.check();
    }

    fn deliver(&mut self, from: usize, to: usize, kind: Kind) {
        let machine = &self.machines[to];
        // To the broker its replicas seem empty. It would not begin again if it knew of the writes.
        let is_held = |(number, write): (usize, &Write)| {
            machine.has_written(number) && write.replicas.iter().any(|id| machine.replicas().contains(id))
        };
        let is_outdone = matches!(&kind, Kind::Heartbeat(heartbeat) if to == 0 && heartbeat.heard > machine.broker.witnessing.mark)
            && self.writes.iter().enumerate().any(is_held);
        self.machines[to].receive(node_at(from), kind);
        if is_outdone || self.machines[0].broker.distrust().is_some() {
            self.found_out += 1;
            self.wipe();
        }
        self.check();
    }

    /// A leader gives entries only to a node that knows of the move which brought the shard there.
    fn write(&mut self) {
        let node = &mut self.machines[0];
        let (broker, replicas) = (&node.broker, node.replicas());
        if broker.view.health.serving && broker.cluster().version > self.given_up && !replicas.is_empty() {
            let by = (self.starts, node.write(self.writes.len()));
            self.writes.push(Write { by, replicas, is_witnessed: false });
        }
    }

    /// The other nodes do at once whatever is asked of them, and so do the shards.
    fn review(&mut self, sighting: Sighting) {
        let cluster = self.cluster();
        let well = Sighting {
            is_serving: true,
            has_room: true,
            is_overdue: false,
            witnessed_version: u64::MAX,
            stamp: 0,
        };
        let nodes = (0..self.machines.len()).map(|at| (node_at(at), if at == 0 { sighting } else { well }));
        let moved = cluster.shards.iter().map(|shard| (shard.id, shard.moved_version)).collect();
        let news = News { nodes: nodes.collect(), moved, is_calm: true, ..News::default() };
        if let Some(next) = control::review(cluster, &news) {
            self.describe(next);
        }
    }

    fn drain(&mut self) {
        let members = &self.cluster().members;
        let is_choice = |&at: &usize| members[at].draining || members[0].witnesses.contains(&members[at].id);
        let choices: Vec<usize> = (1..members.len()).filter(is_choice).collect();
        let at = choices[self.chance.below(choices.len())];
        let Member { id, draining, .. } = self.cluster().members[at];
        self.administer(if draining { admin::Kind::UndrainNode(id) } else { admin::Kind::DrainNode(id) });
    }

    fn administer(&mut self, kind: admin::Kind) {
        if let Ok(next) = control::change(self.cluster(), &Admin { kind: Some(kind) }) {
            self.describe(next);
        }
    }

    fn describe(&mut self, cluster: Cluster) {
        if cluster.members[0].dead && cluster.shards_on(NODE).next().is_none() {
            self.given_up = cluster.version;
        }
        self.descriptions.push(cluster);
    }

    fn wipe(&mut self) {
        let asked = &self.machines[self.chance.below(self.machines.len())];
        let any = &self.descriptions[self.chance.recent(self.descriptions.len())];
        let disk = Disk::empty([asked.broker.cluster(), any][self.chance.below(2)], self.starts + 1);
        self.start(0, disk);
    }

    /// Two bad disks at once can hide a rollback, so the witness learns again at once all that it had heard.
    fn empty_witness(&mut self) {
        let witnesses = self.witnesses();
        let at = witnesses[self.chance.below(witnesses.len())];
        let (node, witness) = (&self.machines[0].broker, &self.machines[at].broker);
        let heard = witness.witnessing.others.get(&NODE).map(|it| it.heard).unwrap_or_default();
        if node.view.health.serving && heard <= node.view.peers.mark {
            let (disk, seed) = (Disk::empty(witness.cluster(), 1), self.chance.below(usize::MAX) as u64);
            self.machines[at] = Machine::start_without_leaders(node_at(at), disk, seed);
            let heartbeat = self.machines[0].heartbeat_for(node_at(at));
            self.deliver(0, at, heartbeat);
            self.machines[at].sync();
        }
    }

    /// As in [`World::empty_witness`], each learns again at once all that it had heard.
    fn unmount(&mut self) {
        for at in self.reachable.clone() {
            let (node, witness) = (&self.machines[0].broker, &self.machines[at]);
            let heard = witness.broker.witnessing.others.get(&NODE).map(|it| it.heard).unwrap_or_default();
            let can_relearn = node.view.health.serving && heard <= node.view.peers.mark;
            if can_relearn && witness.volume.is_none() && !node.witnessing.has_excused(node_at(at)) {
                let (volume, empty) = (witness.disk.clone(), Disk::empty(witness.broker.cluster(), 1));
                self.machines[at].volume = Some(volume);
                self.start(at, empty);
                let heartbeat = self.machines[0].heartbeat_for(node_at(at));
                self.deliver(0, at, heartbeat);
                self.machines[at].sync();
            }
        }
    }

    fn start(&mut self, at: usize, disk: Disk) {
        let volume = self.machines[at].volume.take();
        let has_leaders = self.has_leaders && volume.is_none();
        let start = if has_leaders { Machine::start } else { Machine::start_without_leaders };
        self.machines[at] = start(node_at(at), disk, self.chance.below(usize::MAX) as u64);
        self.machines[at].volume = volume;
        if at == 0 {
            (self.starts, self.has_begun) = (self.starts + 1, false);
            self.check();
        }
    }

    fn check(&mut self) {
        let node = &self.machines[0];
        let (witnessing, replicas) = (&node.broker.witnessing, node.replicas());
        let is_own = |write: &Write| write.replicas.iter().any(|id| replicas.contains(id));
        replicas.iter().for_each(|&id| _ = self.births.entry(id).or_insert(self.writes.len()));
        for write in self.writes.iter_mut().filter(|write| write.by.0 == self.starts && is_own(write)) {
            write.is_witnessed |= write.by.1 <= witnessing.witnessed();
        }
        if !witnessing.has_begun() || std::mem::replace(&mut self.has_begun, true) {
            return;
        }
        let excused = &witnessing.excuse().witnesses;
        self.excused_starts +=
            usize::from(!excused.is_empty() && !excused.iter().any(|&it| witnessing.has_answered(it)));
        // Witnesses that have not heard of its being given up may let it begin, with replicas that no shard has.
        let is_uninformed = node.broker.cluster().version <= self.given_up;
        let Some(birth) = replicas.iter().map(|id| self.births[id]).min() else { return };
        for (number, write) in self.writes.iter().enumerate().skip(birth) {
            assert!(
                !write.is_witnessed || node.has_written(number) || is_uninformed && !is_own(write),
                "{}\nseed {}: a disk begins {:?} without the write of {:?}",
                self.story.join("\n"),
                self.seed,
                witnessing.mark,
                write.by.1,
            );
        }
    }

    fn tell_story(&mut self, step: Step) {
        let (node, Member { witnesses, next_witnesses, dead, .. }) =
            (&self.machines[0], &self.cluster().members[0]);
        let Mark { run, writes } = node.disk.mark;
        self.story.push(format!(
            "{step:?}: disk at {run}.{writes} with {} replicas, goes by version {}, reaches {:?}, {:?}; \
             version {} has {witnesses:?} {next_witnesses:?}, dead: {dead}",
            node.replicas().len(),
            node.broker.cluster().version,
            self.reachable.iter().map(|at| at + 1).collect::<Vec<_>>(),
            node.broker.witnessing.excuse(),
            self.cluster().version,
        ));
    }
}
