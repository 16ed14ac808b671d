//! A node's machine and its process, which is driven in turns exactly as the real engine drives it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::time::Duration;

use bytes::BytesMut;
use runnel_cluster::peer::Item;
use runnel_engine::Start;
use runnel_engine::life_cycle::{Ending, LifeCycle};
use runnel_model::config::{Boot, Config};
use runnel_model::ids::ConnectionId;
use runnel_model::storage::{Done, Mark};
use runnel_model::time::Instant;
use runnel_proto::wire::replica_status::Role;
use runnel_proto::wire::{Cluster, NodeStatus, Request};
use runnel_proto::{NodeId, ShardId, frame, id};
use runnel_store::Opened;
use runnel_store::memory::Drive;

use super::budget::{Background, STRAINED_WORKERS};
use super::output::{Gatherer, Output};
use super::past::Past;
use super::storage::{Storage, Trap, Work};
use super::threads::{Synced, Thread};
use super::{Event, News, World};
use crate::agenda::{Moment, micros, millis};
use crate::chance::Chance;
use crate::record::EPOCH;
use crate::setup::Setup;

/// A turn takes at least this long, and what arrives may wait up to ten times that for the next.
pub const TURN: Duration = micros(20);
const MILLION: u64 = 1_000_000;
/// How long a healed cluster may take to rebuild a node.
pub const REBUILD: Duration = Duration::from_secs(40);

id! {
    /// One start of a node.
    ProcessId(u64)
}

/// Whether there is a machine for a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// None has started as this member yet.
    Awaited,
    /// It runs, or is started again by whoever stopped it.
    Present,
    /// It stays off until it is brought back, or the world is healed.
    Away,
    /// It has learnt that it was removed, and has stopped. It still has its disk.
    Retired,
    /// For good, and its disk with it.
    Gone,
}

pub struct Node {
    pub presence: Presence,
    pub address: String,
    /// The one that it is started with.
    pub zone: String,
    /// The description that its disk was given when it was empty.
    pub given: Cluster,
    /// Its machine has taken another's place, and asks to join again if it is told that it is no member.
    pub is_new: bool,
    /// Its disk was emptied, and it has not been a whole member since.
    pub has_forgotten: bool,
    /// An operator has vouched for it while it had excused witnesses, which may have overridden the excuse.
    pub is_released: bool,
    /// Its disk is a [backup](super::Backup).
    pub is_restored: bool,
    pub drive: Drive,
    /// The id that the drive got when it was empty.
    pub disk: u64,
    pub process: Option<Box<Process>>,
    /// That of its latest process, which outlasts that one's brokers.
    pub life: Option<LifeCycle>,
    /// Without power it does not even refuse connections.
    pub has_power: bool,
    /// How often its machine has come back from a loss of power.
    reboots: u64,
    /// How many times this simulated node's process has been started.
    pub starts: u64,
    /// How far its wall clock is out when it is healthy, and how far it has been stepped, in milliseconds.
    skew: i64,
    pub step: i64,
    /// Since when it has been paused or down.
    pub stopped_at: Option<Moment>,
    /// For how long it has been so, in stops that ended since its wall clock was last right.
    pub unmeasured: Duration,
    /// How many hundredths of the time that passes its wall clock gains, and since when. That comes on top of `step`.
    pub creep: (i64, Moment),
    /// Of its monotonic clock, in millionths: at present, and when it does not drift.
    rate: u64,
    pub usual_rate: u64,
    /// When `rate` last changed, and the machine's uptime then.
    uptime: (Moment, Duration),
    /// The longest that its disk takes, while that is slow.
    pub slowness: Option<Duration>,
    /// What each job of lookups takes besides.
    pub lookup_delay: Duration,
    pub sweep_delay: Duration,
    /// What each sync of a file takes besides.
    pub sync_delay: Duration,
    /// If it is short of CPU, its first worker gets a core only once in this time.
    pub worker_period: Option<Duration>,
    pub trap: Option<Trap>,
    /// Its disk does nothing at all.
    pub is_hung: bool,
    /// Its disk reads nothing, but goes on writing.
    pub do_reads_hang: bool,
    /// Something else has taken its disk's room, so its store may run out.
    pub is_filled: bool,
    /// The size of its disk otherwise.
    pub disk_bytes: u64,
    pub past: Past,
    /// An older disk, with its id and the description that it was given.
    pub copy: Option<(Drive, u64, Cluster)>,
}

pub struct Process {
    pub id: ProcessId,
    pub broker: runnel_engine::Node,
    pub storage: Storage,
    pub is_paused: bool,
    /// The highest mark that has reached it from each node.
    pub heard: BTreeMap<NodeId, Mark>,
    pub zone_told_at: Moment,
    /// The machine's uptime when the process's monotonic clock read zero.
    started: Duration,
    pub inbox: Vec<Input>,
    /// One for each worker, unless there is only one.
    pub threads: Vec<Thread>,
    /// Those that have ended since the last control step.
    pub syncs: Vec<Synced>,
    /// The connections that a worker has closed, and that the node does not know to be closed.
    pub dismissed: BTreeSet<ConnectionId>,
    turn_at: Option<Moment>,
}

pub enum Input {
    Peer(NodeId, Vec<Item>),
    PeerConnected(NodeId),
    PeerLost(NodeId),
    /// An address and a zone.
    Join(String, String),
    Connected(ConnectionId),
    Requests(ConnectionId, Vec<Request>),
    Drained(ConnectionId),
    Disconnected(ConnectionId),
    /// A worker has closed it.
    Dismissed(ConnectionId),
    Disk(Box<Done>),
}

impl Node {
    pub fn new(setup: &Setup, chance: &mut Chance) -> Node {
        let skew = setup.skew.as_millis() as u64;
        let node = Node {
            presence: Presence::Awaited,
            address: String::new(),
            zone: String::new(),
            given: Cluster::default(),
            is_new: false,
            has_forgotten: false,
            is_released: false,
            is_restored: false,
            drive: Drive::new(chance.number()),
            disk: chance.number(),
            process: None,
            life: None,
            has_power: true,
            reboots: 0,
            starts: 0,
            skew: chance.within(0..2 * skew + 1) as i64 - skew as i64,
            step: 0,
            stopped_at: None,
            unmeasured: Duration::ZERO,
            creep: (0, Moment::ZERO),
            rate: chance.within(setup.rate.clone()),
            usual_rate: 0,
            uptime: Default::default(),
            slowness: None,
            lookup_delay: Duration::ZERO,
            sweep_delay: Duration::ZERO,
            sync_delay: Duration::ZERO,
            worker_period: None,
            trap: None,
            is_hung: false,
            do_reads_hang: false,
            is_filled: false,
            disk_bytes: setup.disk_bytes,
            past: Past::default(),
            copy: None,
        };
        Node { usual_rate: node.rate, ..node }
    }

    /// What its monotonic clock shows.
    fn uptime(&self, now: Moment) -> Duration {
        let (since, uptime) = self.uptime;
        uptime + micros((now - since).as_micros() as u64 * self.rate / MILLION)
    }

    /// When its monotonic clock will show `uptime`.
    fn moment_of(&self, uptime: Duration) -> Moment {
        let (since, then) = self.uptime;
        since + micros((uptime.saturating_sub(then).as_micros() as u64 * MILLION).div_ceil(self.rate))
    }

    pub fn set_rate(&mut self, rate: u64, now: Moment) {
        (self.uptime, self.rate) = ((now, self.uptime(now)), rate);
    }

    /// How many milliseconds a fault has put its wall clock out.
    pub fn clock_error(&self, now: Moment) -> i64 {
        let (percent, since) = self.creep;
        self.step + (now - since).as_millis() as i64 * percent / 100
    }

    /// Puts its wall clock right, and has its monotonic clock run as usual.
    pub fn mend_clocks(&mut self, now: Moment) {
        (self.step, self.creep) = (0, (0, now));
        self.set_rate(self.usual_rate, now);
    }
}

/// Changes at the moments at which a fault is likeliest to find something half done.
fn milestones(broker: &runnel_engine::Node) -> (u64, bool) {
    let counted = broker.counters();
    let roles = counted.elections + counted.handovers + counted.member_changes;
    let replicas = counted.transfers + counted.damaged_replicas + counted.replicas_deleted;
    (roles + replicas + counted.entries_carried, broker.is_whole())
}

/// The items in some whole frames.
pub fn items<T: prost::Message + Default>(bytes: &[u8]) -> Vec<T> {
    let mut bytes = BytesMut::from(bytes);
    let frames = std::iter::from_fn(|| frame::split(&mut bytes).expect("a frame is of a legal size"));
    frames.flat_map(frame::items).map(|item| item.expect("a frame is well formed")).collect()
}

impl World {
    pub(super) fn node(&mut self, id: NodeId) -> &mut Node {
        &mut self.nodes[id.0 as usize - 1]
    }

    /// The address that a node's machine has, or last had.
    pub fn address_of(&self, id: NodeId) -> String {
        self.nodes[id.0 as usize - 1].address.clone()
    }

    pub(crate) fn zone_of(&self, id: NodeId) -> &str {
        &self.nodes[id.0 as usize - 1].zone
    }

    /// The nodes of a shard's voters and learners, going by what its replicas have written.
    pub(crate) fn members_of(&self, shard: ShardId) -> Vec<NodeId> {
        self.audit.groups.member_nodes(shard)
    }

    pub(super) fn process(&self, id: NodeId) -> Option<&Process> {
        self.nodes[id.0 as usize - 1].process.as_deref()
    }

    pub(super) fn process_mut(&mut self, id: NodeId) -> Option<&mut Process> {
        self.node(id).process.as_deref_mut()
    }

    /// Starts a node, unless it is running or its machine is not there.
    pub fn start(&mut self, id: NodeId) {
        if self.process(id).is_some() || self.node(id).presence != Presence::Present {
            return;
        }
        self.start_broker(id, LifeCycle::new(self.address_of(id), true));
    }

    /// Starts the first broker of a process, or its next.
    pub(super) fn start_broker(&mut self, id: NodeId, life: LifeCycle) {
        let _span = tracing::info_span!("node", id = id.0, at = ?self.now).entered();
        let proven = life.proven_mark();
        self.node(id).life = Some(life);
        self.note_end_of_stop(id);
        if !std::mem::replace(&mut self.node(id).has_power, true) {
            self.node(id).reboots += 1;
        }
        let (options, node) = (self.setup.options, self.node(id));
        node.starts += 1;
        if !node.is_filled {
            node.drive.set_capacity(node.disk_bytes);
        }
        let Opened { store, buffer, writer, recovered } =
            match self.with_trap(id, Work::Recovery, |node| node.drive.open(options)) {
                Ok(opened) => opened,
                Err(error) => return self.store_failed(id, Work::Recovery, error),
            };
        tracing::info!(mark = ?recovered.mark, "starts");
        let mut storage = Storage::new(store, buffer, writer);
        let own_seed = self.setup.seed ^ self.now.as_nanos() as u64 ^ u64::from(id.0);
        storage.background = self.setup.is_strained.then(|| Background::new(&self.setup, own_seed, self.now));
        self.audit.recovered(id, &mut storage.spaces, &recovered.log, self.now);
        self.node(id).past.mark = recovered.mark;
        let newest_format = self.draw_release(id);
        let (config, cluster, disk) = (
            Config { newest_format, ..self.setup.config.clone() },
            self.node(id).given.clone(),
            self.node(id).disk,
        );
        let now = self.now;
        let started = self.node(id).uptime(now);
        let boot = Some(Boot { id: u64::from(id.0) << 32 | self.node(id).reboots, uptime_at_zero: started });
        let start =
            Start { config, cluster, node: id, disk, seed: self.chance.number(), now: Instant::ZERO, boot };
        let mut broker = match runnel_engine::Node::start(start, recovered) {
            Ok(broker) => broker,
            Err(runnel_shard::StartError::Unreadable(what)) => panic!("node {id} can't read {what}"),
            Err(runnel_shard::StartError::Distrusted(why)) => {
                self.coverage.reach("distrusted_at_recovery");
                return self.broker_ended(id, Ending::Distrusted(why));
            }
        };
        proven.into_iter().for_each(|proven| broker.succeed(proven));
        if self.setup.is_strained {
            broker.set_worker_delays(STRAINED_WORKERS);
        }
        let process = ProcessId(self.chance.number());
        let (heard, inbox, threads, syncs, dismissed, turn_at) = Default::default();
        self.node(id).process = Some(Box::new(Process {
            id: process,
            broker,
            storage,
            is_paused: false,
            heard,
            zone_told_at: now,
            started,
            inbox,
            threads,
            syncs,
            dismissed,
            turn_at,
        }));
        self.begin_chores(id);
        self.wake(id, self.now);
        for peer in self.node_ids().into_iter().filter(|&peer| peer != id) {
            self.post(peer, Input::PeerConnected(id));
        }
    }

    /// Ends a node's process. If the machine keeps its power, its connections are closed.
    pub(crate) fn end_process(&mut self, id: NodeId) {
        let Some(process) = self.node(id).process.take() else { return };
        self.note_stop(id);
        for (name, count) in process.broker.counters().named() {
            self.coverage.add("broker", name, count);
        }
        let is_gauge = |name: &str| name.starts_with("held_") || name == "writes_waiting_for_room";
        let totals = process.storage.store.counters().into_iter().filter(|(name, _)| !is_gauge(name));
        totals.for_each(|(name, count)| self.coverage.add("store", name, count));
        if self.node(id).has_power {
            self.close_connections_of(process.id);
            self.node_ids().into_iter().for_each(|peer| self.tell_of_loss(peer, id));
        }
    }

    /// Makes a paused node's monotonic clock miss `span`, as that of a suspended virtual machine may.
    pub fn hold_back_monotonic_clock(&mut self, id: NodeId, span: Duration) {
        self.process_mut(id).expect("the node is paused").started += span;
    }

    /// Puts a node's wall clock and its monotonic clock ahead by `span`, as moving a virtual machine may.
    pub fn step_both_clocks(&mut self, id: NodeId, span: Duration) {
        self.step_clock(id, span.as_millis() as i64);
        self.node(id).uptime.1 += span;
    }

    /// Has a node started again in a moment, as its supervisor would.
    pub(super) fn restart_soon(&mut self, id: NodeId) {
        let pause = self.chance.span(millis(20)..millis(2_000));
        let starts = self.node(id).starts;
        self.later(pause, Event::Start(id, starts));
    }

    /// Whether a running node's monotonic clock has yet to show `reading`.
    pub(super) fn is_before(&self, id: NodeId, reading: Instant) -> bool {
        let uptime = self.nodes[id.0 as usize - 1].uptime(self.now);
        self.process(id).is_some_and(|process| Instant::ZERO + (uptime - process.started) < reading)
    }

    pub(super) fn post(&mut self, id: NodeId, input: Input) {
        if self.process(id).is_some_and(|process| !process.threads.is_empty()) {
            self.post_to_threads(id, input);
        } else if let Some(process) = self.process_mut(id) {
            process.inbox.push(input);
            let at = self.now + self.chance.span(TURN..10 * TURN);
            self.wake(id, at);
        }
    }

    pub(super) fn wake(&mut self, id: NodeId, at: Moment) {
        let at = self.when_first_worker_runs(id, at);
        if let Some(process) = self.process_mut(id)
            && process.turn_at.is_none_or(|planned| at < planned)
        {
            process.turn_at = Some(at);
            self.agenda.add(at, Event::Turn(id));
        }
    }

    /// What a running node's monotonic clock and its wall clock show.
    pub(super) fn read_clocks(&self, id: NodeId) -> (Instant, u64) {
        let node = &self.nodes[id.0 as usize - 1];
        let wall = ((EPOCH + self.now).as_millis() as u64)
            .saturating_add_signed(node.skew + node.clock_error(self.now));
        (Instant::ZERO + (node.uptime(self.now) - self.process(id).expect("it is running").started), wall)
    }

    /// When a running node's monotonic clock will show `reading`.
    pub(super) fn moment_when(&self, id: NodeId, reading: Instant) -> Moment {
        self.nodes[id.0 as usize - 1]
            .moment_of(self.process(id).expect("it is running").started + reading.since(Instant::ZERO))
    }

    /// Call just before a node reads some input.
    pub(super) fn audit_input(&mut self, id: NodeId, input: &Input) {
        let Input::Requests(connection, requests) = input else { return };
        let broker = &self.nodes[id.0 as usize - 1].process.as_ref().expect("it is running").broker;
        let term =
            |shard| broker.status().replicas.iter().find(|it| it.shard == shard).map_or(0, |it| it.term);
        for request in requests {
            tracing::debug!(%connection, "gets {request:?}");
            self.audit.asked(*connection, request, term, self.now);
        }
    }

    pub(super) fn turn(&mut self, id: NodeId) {
        let now = self.now;
        let Some(process) = self.process_mut(id) else { return };
        if process.turn_at.take_if(|at| *at <= now).is_none() || process.is_paused {
            return;
        }
        let _span = tracing::info_span!("node", id = id.0, at = ?now).entered();
        let before = milestones(&process.broker);
        let (time, wall) = self.read_clocks(id);
        let mut callers = Vec::new();
        for input in self.process_mut(id).expect("it is running").begin_turn(time, wall) {
            self.audit_input(id, &input);
            let process = self.nodes[id.0 as usize - 1].process.as_deref_mut().expect("it is running");
            let broker = &mut process.broker;
            match input {
                Input::Peer(from, items) => items.into_iter().for_each(|item| broker.handle_peer(from, item)),
                Input::PeerConnected(peer) => broker.handle_peer_connected(peer),
                Input::PeerLost(peer) => broker.handle_peer_lost(peer),
                Input::Join(address, zone) => broker.handle_join(address, zone),
                Input::Connected(connection) => broker.handle_connected(connection),
                Input::Drained(connection) => {
                    broker.handle_backlog(connection, self.connections.backlog(connection, 0, &self.setup))
                }
                Input::Disconnected(connection) => broker.handle_hung_up(connection),
                Input::Requests(connection, requests) => {
                    callers.push(connection);
                    let frame = prost::Message::encode_to_vec(&runnel_proto::wire::ClientFrame { requests });
                    let mut requests = runnel_proto::frame::items(bytes::Bytes::from(frame));
                    while requests.bytes_left() > 0 {
                        broker.handle_requests(connection, &mut requests).expect("it has just been encoded");
                    }
                }
                Input::Dismissed(connection) => {
                    process.dismissed.remove(&connection);
                    broker.handle_disconnected(connection);
                }
                Input::Disk(done) => {
                    process.storage.is_syncing &= !matches!(*done, Done::Synced(..));
                    broker.handle_done(*done);
                }
            }
        }
        let broker = &mut self.nodes[id.0 as usize - 1].process.as_deref_mut().expect("it is running").broker;
        broker.check_probes(|connection, _| self.connections.is_acknowledged(connection));
        let relays: Vec<_> =
            callers.into_iter().filter_map(|caller| Some((caller, broker.take_relay(caller)?))).collect();
        self.tell_zone(id);
        self.reorganise_workers(id);
        self.report_packet_counts(id);
        let process = self.nodes[id.0 as usize - 1].process.as_deref_mut().expect("it is running");
        let broker = &mut process.broker;
        let mut driver = Gatherer {
            storage: &mut process.storage,
            dismissed: &mut process.dismissed,
            connections: &self.connections,
            setup: &self.setup,
            scheduling: &mut self.scheduling,
            output: Output::default(),
        };
        let (stepped, output) = (broker.step(&mut driver), driver.output);
        if stepped.is_err() {
            let why = broker.distrust().expect("a step fails for no other reason").to_owned();
            self.coverage.reach("distrusted_by_witness");
            return self.broker_ended(id, Ending::Distrusted(why));
        }
        if milestones(broker) != before {
            self.news.push_back(News::Milestone(id));
        }
        self.review_leases(id);
        self.review_description(id);
        self.start_disk_work(id, output.jobs);
        self.write_to_nodes(id, output.to_nodes);
        self.write_to_clients(id, output.to_clients);
        for (connection, relay) in relays {
            self.relay(id, connection, relay);
        }
        self.review_disk(id);
        if self.process(id).expect("it is running").broker.is_removed() {
            return self.retire(id);
        }
        if !self.review_release(id) {
            return;
        }

        let due = self.process(id).expect("it is running").broker.next_turn_at();
        let due = self.moment_when(id, due);
        self.wake(id, due.max(now + TURN));
        self.release_workers(id);
    }

    /// What a node says of itself, if it is running.
    pub fn status(&self, id: NodeId) -> Option<NodeStatus> {
        self.process(id).map(|process| process.broker.status())
    }

    pub(crate) fn has_unfit_disk(&self, id: NodeId) -> bool {
        self.process(id).is_some_and(|process| process.broker.has_unfit_disk())
    }

    /// The time of day by which a running node judges access tokens, in milliseconds since the Unix epoch.
    pub fn time_for_tokens(&self, id: NodeId) -> Option<u64> {
        self.process(id).map(|process| process.broker.time_for_tokens())
    }

    /// How often a node's broker has been started.
    pub(crate) fn starts(&self, id: NodeId) -> u64 {
        self.nodes[id.0 as usize - 1].starts
    }

    /// The running node that leads a shard in the highest term.
    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        let claim = |node| {
            let replica = self.status(node)?.replicas.into_iter().find(|replica| replica.shard == shard.0)?;
            (replica.role() == Role::Leader).then_some((replica.term, node))
        };
        self.node_ids().into_iter().filter_map(claim).max().map(|(_, node)| node)
    }

    pub(crate) fn broker(&self, id: NodeId) -> Option<&runnel_engine::Node> {
        self.process(id).map(|process| &process.broker)
    }

    /// Whether every member that has a machine serves with all of its replicas voting and no witness excused, and
    /// every shard has a leader.
    pub fn is_whole(&self) -> bool {
        let is_whole =
            |process: &Process| process.broker.is_whole() && process.broker.excused_witnesses() == 0;
        self.member_ids().into_iter().all(|node| self.process(node).is_some_and(is_whole))
            && self.cluster.shards.iter().all(|shard| self.leader(ShardId(shard.id)).is_some())
    }

    /// Lets time pass until the cluster is whole.
    pub fn await_whole(&mut self) {
        self.run_until("the cluster is whole", REBUILD, |world| world.is_whole());
    }

    pub(crate) fn describe_nodes(&self) -> String {
        let mut text = format!("at {:?}, {}", self.now, self.describe_cluster());
        for node in self.node_ids() {
            let status =
                self.status(node).unwrap_or(NodeStatus { detail: "down".into(), ..Default::default() });
            _ = write!(text, "\nnode {node}, at version {}: {}", status.cluster_version, status.detail);
            status.replicas.iter().for_each(|replica| _ = write!(text, "\n  {replica:?}"));
        }
        text
    }
}
