//! A real broker on a disk that can be copied. It has no clients, and hears nothing of Raft.

use bytes::Bytes;
use runnel_cluster::excuse::Stage;
use runnel_cluster::peer::{Item, Kind};
use runnel_model::config::{Config, HEARTBEAT};
use runnel_model::message::Address;
use runnel_model::notes::Note;
use runnel_model::read_queue::Ticket;
use runnel_model::storage::{Done, EntryHeader, Job, Log, Logged, Mark, Recovered};
use runnel_model::time::Instant;
use runnel_proto::wire::Cluster;
use runnel_proto::{NodeId, ShardId};

use crate::driver::{Distrusted, Driver};
use crate::node::{Node, Start};

/// Any time of day.
const WALL: u64 = 1 << 40;

#[derive(Clone)]
pub struct Disk {
    /// Copies share it.
    id: u64,
    /// The description that it got when it was empty.
    pub given: Cluster,
    notes: Vec<Bytes>,
    pub mark: Mark,
    pub replicas: Vec<u64>,
    /// The numbers of the writes that it has, or had until it deleted their replicas.
    pub writes: Vec<usize>,
    /// The excused witnesses, if it may start without them.
    pub may_skip: Vec<NodeId>,
}

impl Disk {
    pub fn empty(given: &Cluster, wipes: u64) -> Disk {
        let (notes, mark, replicas, writes) = Default::default();
        Disk {
            id: u64::MAX - wipes,
            given: given.clone(),
            notes,
            mark,
            replicas,
            writes,
            may_skip: Vec::new(),
        }
    }
}

/// Every note, durable or not.
struct Notes(Vec<Bytes>);

impl Log for Notes {
    fn append_entry(&mut self, _: EntryHeader, _: &[u8]) -> Address {
        unreachable!("no replica has a leader")
    }

    fn append_note(&mut self, note: &[u8]) -> Address {
        self.0.push(Bytes::copy_from_slice(note));
        Address(self.0.len() as u64)
    }
}

impl Driver<Node> for Notes {
    type Log = Notes;

    fn append(
        &mut self,
        append: impl FnOnce(&mut Notes) -> Result<Mark, Distrusted>,
    ) -> Result<(), Distrusted> {
        append(self).map(drop)
    }

    fn write_to_nodes(&mut self, _: &mut Node) {}

    fn write_to_clients(&mut self, _: &mut Node) {}

    fn start_job(&mut self, _: Job, _: Option<Ticket>) {}
}

pub struct Machine {
    pub disk: Disk,
    pub broker: Node,
    /// Its own disk, while it runs on an empty folder.
    pub volume: Option<Disk>,
    notes: Notes,
    unsynced: Vec<usize>,
}

impl Machine {
    pub fn start(node: NodeId, disk: Disk, seed: u64) -> Machine {
        let mut machine = Machine::start_without_leaders(node, disk, seed);
        machine.hear_of_leaders();
        machine
    }

    pub fn start_without_leaders(node: NodeId, disk: Disk, seed: u64) -> Machine {
        let (config, cluster) = (Config::default(), disk.given.clone());
        let start = Start { config, cluster, node, disk: disk.id, seed, now: Instant::ZERO, boot: None };
        let log = disk.notes.iter().cloned().map(Logged::Note).collect();
        let broker = Node::start(start, Recovered { mark: disk.mark, spaces: Vec::new(), log }).unwrap();
        let mut machine =
            Machine { notes: Notes(disk.notes.clone()), disk, broker, volume: None, unsynced: Vec::new() };
        machine.broker.set_stamp(machine.broker.cluster().stamp());
        machine.broker.set_time(Instant::ZERO, WALL);
        machine.broker.view.clock.start_from(WALL, WALL, 0, Instant::ZERO);
        machine.flush();
        machine
    }

    /// Stands for leaders of all shards, for which an empty disk waits.
    pub fn hear_of_leaders(&mut self) {
        self.broker.first_run.led.extend(self.disk.given.shards.iter().map(|shard| ShardId(shard.id)));
    }

    fn flush(&mut self) {
        // The model asks for the reason of a failure when it needs it.
        _ = self.broker.flush(&mut self.notes);
        while self.broker.poll_peer().is_some() {}
    }

    pub fn receive(&mut self, from: NodeId, kind: Kind) {
        self.broker.handle_peer(from, Item { kind: Some(kind) });
        self.flush();
    }

    pub fn heartbeat_for(&mut self, node: NodeId) -> Kind {
        self.broker.now += std::time::Duration::from_micros(1);
        self.broker.view.peers.all.entry(node).or_default();
        let mut heartbeat = self.broker.heartbeat_for(node);
        // Witnesses begin no runs here, so one that has heard of leaders stands for one that has begun its first.
        heartbeat.is_provisional &= self.volume.is_some() || !self.broker.unled_shards().is_empty();
        Kind::Heartbeat(heartbeat)
    }

    /// Stands for an entry. Gives the mark that it will be synced with.
    pub fn write(&mut self, number: usize) -> Mark {
        Note::default().append(self.broker.workers.quotas().next_space(), &mut self.notes);
        self.broker.witnessing.mark.writes += 1;
        self.unsynced.push(number);
        self.broker.witnessing.mark
    }

    /// Lets so much time pass that all record is noted, and makes everything durable.
    pub fn sync(&mut self) {
        // Without a tick, which would only cost time.
        self.broker.now += HEARTBEAT;
        self.broker.ticks.defer(self.broker.now + HEARTBEAT);
        self.flush();
        if self.notes.0.len() > self.disk.notes.len() && self.broker.distrust().is_none() {
            self.disk.notes.extend_from_slice(&self.notes.0[self.disk.notes.len()..]);
            (self.disk.mark, self.disk.replicas) = (self.broker.witnessing.mark, self.replicas());
            let excuse = self.broker.witnessing.excuse();
            self.disk.may_skip =
                if excuse.stage == Stage::Granted { excuse.witnesses.clone() } else { Vec::new() };
            self.disk.writes.append(&mut self.unsynced);
            self.broker.handle_done(Done::Synced(Address(self.notes.0.len() as u64 + 1), self.disk.mark));
            self.flush();
        }
    }

    /// Lets the node reconsider which witnesses it excuses, as it does at every tick.
    pub fn review_excuse(&mut self) {
        self.broker.witnessing.review_excuse(self.broker.now, self.broker.view.config.excuse_after);
        self.flush();
    }

    /// Lets so much time pass that every witness is absent until it answers again.
    pub fn wait(&mut self) {
        self.review_excuse();
        self.broker.now += self.broker.view.config.excuse_after;
        self.broker.ticks.defer(self.broker.now + HEARTBEAT);
    }

    /// The ids of its replicas.
    pub fn replicas(&self) -> Vec<u64> {
        self.broker.workers.shards().map(|replica| replica.id().0).collect()
    }

    pub fn has_written(&self, number: usize) -> bool {
        self.disk.writes.contains(&number) || self.unsynced.contains(&number)
    }
}
