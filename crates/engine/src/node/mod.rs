//! A node: all that concerns the broker as a whole, such as heartbeats, disk witnesses, the clock, checkpoints and the
//! cluster's description. It owns the [`Workers`] that run its shards, and the [`NodeView`] that those read.
//!
//! The driver works in turns. It sets the time, passes in what has happened with the `handle_*`
//! methods, and calls [`Node::step`]. All that a turn gathers, in whatever shards, shares one sync
//! and one write to each socket. With several workers, such a turn is a [`control_step`].

mod backup;
mod checkpoint;
mod control_step;
mod controller;
mod description;
mod disk;
mod erasure;
mod first_run;
mod fitness;
mod formats;
mod guard;
mod health;
mod heartbeats;
mod identity;
mod input_wait;
mod loads;
mod memory;
mod recovery;
mod relay;
mod relayed_marks;
mod requests;
mod room;
mod salvage;
mod split_preparation;
mod splits;
mod stopping;
mod subjects;
mod symptom;
mod tally;
mod ticks;
mod timekeeping;
mod usage;
#[cfg(test)]
mod witness_model;
mod workers;

use std::collections::VecDeque;
use std::time::Duration;

use runnel_proto::wire::Cluster;
use runnel_proto::{NodeId, ShardId};

pub use guard::{Credential, Verified};
pub use input_wait::WorkerDelays;
pub use recovery::Start;

use runnel_cluster::identity::Superseded;
use runnel_cluster::peer::CopyEnd;
use runnel_cluster::peer::Lane;
use runnel_cluster::witness::{Proof, Witnessing};
use runnel_model::counters::Counters;
use runnel_model::ids::ConnectionId;
use runnel_model::message::Address;
use runnel_model::storage::Mark;
use runnel_model::summary::LogEnd;
use runnel_model::time::Instant;
use runnel_shard::context::{Load, NodeView};
use runnel_shard::shard::Shard;
use runnel_shard::state::Eviction;

use crate::driver::{Distrusted, Driver};
use crate::worker::{Appends, CountedLog, Stepped, Tick, Worker, Workers};
use backup::Backup;
use checkpoint::Checkpoints;
use controller::Controller;
use erasure::Erasure;
use first_run::FirstRun;
use fitness::Fitness;
use health::Joiners;
use relayed_marks::RelayedMarks;
use room::RoomKeeper;
use stopping::Stopping;
use tally::Tally;
use ticks::Ticks;
use timekeeping::Timekeeping;
use usage::Usages;

/// A gap between turns as long as this means that the process was paused or starved.
const PAUSE: Duration = Duration::from_millis(400);
/// How long it then listens before it judges its peers.
const DAZE: Duration = Duration::from_millis(300);

/// How often the connections are looked over.
const CLIENT_CHECK: Duration = Duration::from_secs(1);

/// With this many sends in a tick, a commit that waits a little is likely to find one to ride with.
const BUSY_SENDS: u64 = 16;

/// A shard that this node leads, or believes that it leads.
#[derive(Clone, Copy, Debug)]
pub struct Leadership {
    /// The shard.
    pub shard: ShardId,
    /// The term in which this node was elected.
    pub term: u64,
    /// The end of its lease, on this node's monotonic clock.
    pub lease_until: Instant,
    /// Whether it has lifted its fence, because it is sure that no earlier leader can deliver.
    pub is_established: bool,
}

/// A whole node, less its threads, sockets and files.
pub struct Node {
    /// The time of the present turn. Between two turns, it is that of the latest step of a worker that is not lent.
    now: Instant,
    /// When the last turn began.
    turn_at: Instant,
    view: NodeView,
    workers: Workers,
    /// A shard has appended to the log since the last turn.
    have_workers_appended: bool,
    /// Why the disk can no longer be trusted. The node must stop, and start again with an empty one.
    distrust: Option<String>,
    /// The index has given a record that passed its checksum and is of another release.
    has_unreadable_record: bool,
    /// The highest format with which a peer has stamped its folder. That may be news which the description lacks.
    highest_stamp_heard: u32,
    /// It has been told to stop.
    is_stopping: bool,
    /// A damaged replica on another node is waiting for this node's next checkpoint.
    is_checkpoint_wanted: bool,
    witnessing: Witnessing,
    /// A salvage has gone on from this disk since the start.
    is_salvage_source: bool,
    /// A salvage that this disk has survived has begun a new epoch, and no operator has handed it to this node yet.
    awaits_epoch: bool,
    superseded: Option<Superseded>,
    relayed_marks: RelayedMarks,
    first_run: FirstRun,
    controller: Controller,
    joiners: Joiners,
    usages: Usages,
    subjects: subjects::Subjects,
    tally: Tally,
    checkpoints: Checkpoints,
    memory: memory::Memory,
    erasure: Erasure,
    backup: Option<Backup>,
    /// Names this start, so that an echo of an earlier one is not taken for one of its own.
    process: u64,
    ticks: Ticks,
    timekeeping: Timekeeping,
    /// Where each sync ended and when, until the replicas may act on it.
    unreleased: VecDeque<(Address, Instant)>,
    /// Record that has been appended, by where.
    recording: VecDeque<(Address, NodeId, Mark)>,
    /// Versions of the description that have been appended, by where.
    describing: VecDeque<(Address, u64)>,
    /// This run's start, or that a witness has recorded it, has yet to be appended.
    must_note_start: bool,
    /// The replicas were made as founders, and the log has none of them yet.
    must_note_founders: bool,
    /// The replicas are empty, and of the run before.
    must_drop_replicas: bool,
    must_tend_splits: bool,
    /// Since when a split has been ordered and not applied here, while the disk is slow.
    split_ordered_at: Option<Instant>,
    /// The description that the log, the replicas and the witnessing know of.
    followed: Cluster,
    /// The version of the newest description in the log, from this run or an earlier one.
    noted_version: u64,
    disk: u64,
    sends_at_tick: u64,
    room_keeper: RoomKeeper,
    fitness: Fitness,
    stopping: Option<Stopping>,
    clients_checked_at: Instant,
    /// Access tokens for the driver to verify.
    credentials: VecDeque<Credential>,
    /// No connection's token expires before this time of day.
    next_expiry: u64,
    driver_counters: Vec<(&'static str, u64)>,
    told_unheard: relay::ToldUnheard,
}

impl Node {
    /// Begins a turn. `wall` is the time of day, in milliseconds since the Unix epoch. Nothing from a socket may be from a later
    /// millisecond than this, so a turn that lasts into the next calls it again.
    pub fn set_time(&mut self, now: Instant, wall: u64) {
        let last_turn_at = std::mem::replace(&mut self.turn_at, now);
        if now > last_turn_at + PAUSE {
            self.view.pause_grace_until = now + DAZE;
        }
        // Nothing is due before the first tick, however long recovery has taken.
        if self.ticks.next_at() != Instant::ZERO {
            // A tick that a quiet node has left out became due only when the last turn found work for it.
            let due = self.ticks.next_at().max(last_turn_at);
            self.view.lateness.record(due, now);
            if self.view.leaders > 0 {
                self.view.timeout_floor.learn_from_own_stall(due, now);
            }
        }
        self.now = now;
        let is_due = self.timekeeping.is_check_due(self.view.clock.wall() != wall, now);
        // A virtual machine may have been suspended, while its monotonic clock stood still.
        if self.view.clock.shows_standstill(wall, now) {
            self.with_shards(|replica, cx| replica.void_leases(cx.now));
        }
        self.view.clock.read_wall(wall, now);
        let has_several_workers = self.workers.count() > 1;
        if is_due || has_several_workers {
            self.check_time();
            self.dismiss_expired();
        }
        if has_several_workers {
            self.debrief_workers();
        }
    }

    /// Ends a turn: does all that has become possible, and hands the results to the driver.
    ///
    /// What somebody waits for goes first. The sync takes longest, and a commit needs the other nodes' syncs too.
    /// Nobody waits for a follower to apply entries, so that comes after the sockets.
    pub fn step(&mut self, driver: &mut impl Driver<Node>) -> Result<(), Distrusted> {
        self.flush(driver)?;
        driver.start_sync();
        driver.write_to_nodes(self);
        driver.write_to_clients(self);
        match self.workers.only() {
            Some(worker) => {
                worker.finish_shards(&self.view, self.now, driver);
                self.take_events();
            }
            None => self.brief_workers(),
        }
        self.workers.iter_mut().for_each(|worker| worker.start_jobs(driver));
        Ok(())
    }

    /// Lets `write` append the node's own notes, which are sealed together with the disk watermark as it leaves that.
    fn append<D: Driver<Node>, T>(
        &mut self,
        driver: &mut D,
        write: impl FnOnce(&mut Node, &mut CountedLog<D::Log>) -> T,
    ) -> Result<T, Distrusted> {
        self.take_events();
        let (mut appends, mut result) = (Appends::none(self.now), None);
        driver.append(|log| {
            result = self.distrust.is_none().then(|| write(self, &mut CountedLog::new(log, &mut appends)));
            if self.distrust.is_some() { Err(Distrusted) } else { Ok(self.witnessing.mark) }
        })?;
        self.tally.add(appends);
        result.ok_or(Distrusted)
    }

    /// Brings the log up to date with the node. A change of the disk watermark shares its batch with its reason.
    fn write_own_state(&mut self, driver: &mut impl Driver<Node>) -> Result<(), Distrusted> {
        self.append(driver, |node, log| {
            node.drop_outrun_replicas(log);
            // The description goes into the log ahead of anything that is done because of it.
            node.follow_description(log);
            node.tend_splits(log);
            node.write_notes(log);
            if node.view.health.serving {
                node.note_founders(log);
            }
        })
    }

    /// Does all that has become possible, and appends to the log what that needs.
    fn flush(&mut self, driver: &mut impl Driver<Node>) -> Result<(), Distrusted> {
        let now = self.now;
        self.write_own_state(driver)?;
        if now >= self.ticks.next_at() {
            let is_heartbeat = self.ticks.begin(now, self.view.clock.wall());
            self.tick(is_heartbeat);
            self.write_own_state(driver)?;
        }
        if self.workers.count() > self.max_workers() {
            self.set_workers(1);
            self.write_own_state(driver)?;
        }
        let has_touched = self.workers.first().shards.has_touched();
        if self.view.health.serving {
            self.confirm_topics();
        }
        while self.advance_only_worker(driver) == Stepped::ViewIsOutdated {
            self.write_own_state(driver)?;
        }
        if self.view.health.serving {
            let is_log_busy = std::mem::take(&mut self.have_workers_appended);
            self.append(driver, |node, log| node.save_clock(is_log_busy, log))?;
            self.continue_checkpoint(driver)?;
        }
        self.send_heartbeats();
        // Shards change only when they are touched, so they are asked only in a turn that has touched one.
        let shards_need_tick = || {
            has_touched && self.workers.first().needs_tick_before(self.ticks.heartbeat_at(), &self.view, now)
        };
        self.ticks.is_quiet = self.ticks.is_quiet && !self.needs_every_tick() && !shards_need_tick();
        // A tick that a quiet node has left out is not late.
        self.fitness.input.expect_tick(self.ticks.next_at().max(now));
        Ok(())
    }

    /// Several workers advance their shards by themselves, after the control step.
    fn advance_only_worker(&mut self, driver: &mut impl Driver<Node>) -> Stepped {
        if !self.view.health.serving || self.workers.count() > 1 {
            return Stepped::Done;
        }
        self.workers.set_mark(self.witnessing.mark);
        let stepped = self.workers.first_mut().advance_shards(&self.view, self.now, driver);
        self.count_workers_appends();
        stepped
    }

    /// Whether the node's own review, in [`Node::tick`], must not wait for a heartbeat: it is unwell, or something that
    /// it measures or decides is under way. The shards' timers speak for themselves.
    fn needs_every_tick(&self) -> bool {
        let NodeView { health, peers, .. } = &self.view;
        !health.serving
            || health.declines_leadership
            || health.nearly_full
            || self.view.is_busy
            || self.is_stopping
            || self.view.load != Load::Normal
            || self.view.memory.is_unsaved_short
            || self.view.memory.is_cache_overrun
            || self.now < self.view.pause_grace_until
            || self.tally.unsynced_since().is_some()
            || self.workers.count() > 1
            || self.workers.iter().any(Worker::is_syncing)
            || self.fitness.has_doubts()
            || self.controller.leads()
            || self.witnessing.others.values().any(|disk_record| disk_record.heard > disk_record.noted)
            || peers.all.values().any(|peer| peer.health.nearly_full)
    }

    fn tick(&mut self, is_heartbeat: bool) {
        let now = self.now;
        self.workers.local_mut().counters.ticks += 1;
        self.must_tend_splits |= is_heartbeat;
        self.tick_room();
        self.tick_peers();
        self.tell_unheard();
        self.tick_backup();
        if now >= self.clients_checked_at + CLIENT_CHECK && now >= self.view.pause_grace_until {
            self.clients_checked_at = now;
            self.view.health.clients = self.workers.local().clients.heard_lately(now);
            self.close_silent_connections();
        }
        if !self.view.health.serving {
            return;
        }
        self.workers.local_mut().counters.unwitnessed_ticks += u64::from(!self.witnessing.is_current(now));
        self.review_fitness();
        self.review_awaited_copies();
        self.review_copied_children();
        self.prepare_for_splits();
        let leaders = self.workers.shards().filter_map(Shard::leader);
        self.view.topics_with_excess_eras =
            leaders.flat_map(|it| it.topics_with_excess_eras()).copied().collect();
        let sends = self.workers.local().counters.sends;
        self.view.is_busy = sends - std::mem::replace(&mut self.sends_at_tick, sends) >= BUSY_SENDS;

        self.review_memory();
        let (config, replicas) = (&self.view.config, || self.workers.shards());
        let unapplied: u64 = replicas()
            .filter(|replica| replica.leader().is_some())
            .map(|replica| replica.state.pending_bytes())
            .sum();
        let unsaved = self.checkpoints.work_since(&self.tally, &self.workers.local().counters);
        self.view.disk_load = Load::of(self.tally.unsynced_bytes(), config.backlog_bytes)
            .max(Load::of(unsaved, (8 * config.checkpoint_bytes).max(config.backlog_bytes)));
        // If a node dies beside a full one, what is under way must fit into that one's reserve before any commit can follow.
        let has_full_peer = self.view.peers.all.values().any(|peer| peer.close && peer.health.nearly_full);
        let is_too_much = has_full_peer && unapplied >= config.backlog_bytes / 2;
        let least = if is_too_much { Load::High } else { Load::Normal };
        self.view.load = self.view.disk_load.max(Load::of(unapplied, config.backlog_bytes)).max(least);
        // A pool's channels are in use though nobody holds them. Pools are in every shard, so those that
        // this node leads speak for those that it follows.
        let has_pools = replicas().filter_map(Shard::leader).any(|leader| leader.has_pools());
        let eviction = Eviction {
            second: now.since(Instant::ZERO).as_secs() as u16,
            age: config.cache_age.as_secs().try_into().unwrap_or(u16::MAX),
            over_budget: replicas().map(|replica| replica.state.table.bytes()).sum::<u64>()
                > config.cache_bytes,
            unheld_over_budget: replicas().map(|replica| replica.state.table.unheld_bytes()).sum::<u64>()
                > config.cache_bytes / if has_pools { 4 } else { 32 },
            is_overrun: self.view.memory.is_cache_overrun,
        };
        let retained = (config.retained_entries / replicas().count().max(1)) as u64;
        self.view.leaders = replicas().filter(|replica| replica.leader().is_some()).count();

        let repairing = replicas().filter(|replica| replica.is_repairing());
        self.view.is_repair_backlog_full =
            repairing.map(|replica| replica.state.pending_bytes()).sum::<u64>() > config.backlog_bytes;
        let tick = Tick {
            is_heartbeat,
            eviction,
            retained,
            recent_bytes: config.recent_bytes / self.workers.count(),
        };
        self.workers.iter_mut().for_each(|worker| worker.plan_tick(tick));
        if let Some(worker) = self.workers.only() {
            worker.catch_up_with_node(&self.view, now);
            if let Some(timeout_at) = worker.take_election_timeout() {
                self.ticks.hasten(timeout_at);
            }
        }
        self.take_events();
        self.tick_controller();
        self.tick_subjects();
        if is_heartbeat {
            self.tick_usage();
            self.workers.quotas_mut().room.age_promises();
            self.is_checkpoint_wanted |= self.erasure_needs_checkpoint();
        }
    }

    /// When the next turn must begin, if nothing happens before.
    pub fn next_turn_at(&self) -> Instant {
        let tick_at = self.ticks.next_at();
        if !self.view.health.serving || self.workers.count() > 1 {
            return tick_at;
        }
        self.workers.first().next_deadline(self.now).map_or(tick_at, |due| due.min(tick_at))
    }

    /// Whether so many sends are arriving that the next iteration will follow within about a millisecond.
    pub fn is_busy(&self) -> bool {
        self.view.is_busy
    }

    /// Frames for a client, and whether its connection is to be closed after them.
    pub fn poll_client(&mut self) -> Option<(ConnectionId, Vec<u8>, bool)> {
        self.workers.poll_client()
    }

    /// Frames for another node. They may be dropped if it can't be reached.
    pub fn poll_peer(&mut self) -> Option<(NodeId, Lane, Vec<u8>)> {
        self.workers.poll_peer()
    }

    /// Why the disk can't be trusted, once that has been found. The broker then does nothing more,
    /// and the driver must set the data aside and start again with an empty disk.
    pub fn distrust(&self) -> Option<&str> {
        self.distrust.as_deref()
    }

    /// How far its disk has got, if it knows that this disk is the node's latest: it serves, or an earlier broker did.
    pub fn proven_mark(&self) -> Option<Proof> {
        let mark = self.view.peers.mark;
        match self.view.health.serving {
            true => Some(self.witnessing.proof(mark)),
            false => self
                .witnessing
                .inherited_proof(mark)
                .filter(|_| self.distrust.is_none() && self.has_replicas()),
        }
    }

    /// Takes the [`Node::proven_mark`] of the broker that this same process ran until a moment ago, on the same log.
    /// The process is then a witness to its own disk, so the start need not wait for a node that is down.
    pub fn succeed(&mut self, proven: Proof) {
        if let Err(why) = self.witnessing.succeed(proven) {
            self.distrust = Some(why);
        }
    }

    /// Names an entry or a record that only another release can read, if there is one. The driver must then stop the
    /// node, and leave its disk as it is. This overrides [`Node::distrust`].
    pub fn unreadable(&self) -> Option<String> {
        let name =
            |replica: &Shard| Some(format!("entry {} of shard {}", replica.state.unreadable?, replica.shard));
        let record = || self.has_unreadable_record.then(|| "a record in the index".to_owned());
        self.workers.shards().find_map(name).or_else(record)
    }

    /// Whether it has begun a run, and takes part in its shards.
    pub fn serves(&self) -> bool {
        self.view.health.serving
    }

    /// Whether it serves, every replica that it should have is a voter, and it can speak as a witness.
    pub fn is_whole(&self) -> bool {
        self.view.health.serving && self.unbuilt_replicas() == 0 && self.unknown_nodes().next().is_none()
    }

    /// Whether any of its replicas lacks a message. Data that has been set aside may have the last copy of that.
    pub fn misses_messages(&self) -> bool {
        self.workers.shards().any(Shard::misses_messages)
    }

    /// The shards whose replicas here lack messages.
    pub fn incomplete_shards(&self) -> impl Iterator<Item = ShardId> {
        self.workers.shards().filter(|it| it.missing_messages() > 0).map(|it| it.shard)
    }

    /// The shards whose data this node has, with no damage that it knows of but to single messages. Each ends where its log does.
    pub fn sound_copies(&self) -> Vec<CopyEnd> {
        let sound = self.copies().filter(|(_, it)| it.has_sound_copy() && !self.view.is_index_doubted);
        // The rest of an ancestor's log may be from after the split.
        let end = |shard, it: &Shard| {
            if it.shard.0 == shard { it.log_end() } else { LogEnd::of(&it.state.summary) }
        };
        sound.map(|(shard, it)| CopyEnd { shard, end: end(shard, it) }).collect()
    }

    /// How far each of its voters has applied. Only a copy that reaches so far could repair it.
    pub fn applied_copies(&self) -> Vec<CopyEnd> {
        let voters = self.copies().filter(|(_, it)| it.state.summary.voters.contains(&it.id().0));
        voters.map(|(shard, it)| CopyEnd { shard, end: LogEnd::of(&it.state.summary) }).collect()
    }

    /// Each shard with the replica that has its data here.
    fn copies(&self) -> impl Iterator<Item = (u32, &Shard)> {
        let shards = self.view.cluster.shards.iter().map(|shard| ShardId(shard.id));
        shards.filter_map(|it| Some((it.0, self.workers.shard(self.unsplit_ancestor(it).unwrap_or(it))?)))
    }

    /// Whether a damaged replica waits for some node to offer it a copy, and none is pulling one.
    pub fn awaits_good_copy(&self) -> bool {
        use runnel_proto::wire::replica_status::Repair;
        let any = |repair| self.workers.shards().any(|replica| replica.repair_status() == repair);
        any(Repair::Waiting) && !any(Repair::Copying)
    }

    /// Sets whether the index has shown damage and has not been scrubbed since. Gives what was so before.
    pub fn set_index_doubted(&mut self, is_doubted: bool) -> bool {
        std::mem::replace(&mut self.view.is_index_doubted, is_doubted)
    }

    /// How many of its disk witnesses it has excused for their absence. It can't write without the others meanwhile.
    ///
    /// A pledged excuse counts, since an answer that is on its way can grant it even if the absent witness is back.
    pub fn excused_witnesses(&self) -> usize {
        self.witnessing.excuse().witnesses.len()
    }

    /// How many of its replicas are no voters yet. One that the shard is leaving counts too, unless it has
    /// been a voter: it may stand for one that was lost, and that the shard is short of until the move is over.
    fn unbuilt_replicas(&self) -> usize {
        let is_leaving = |shard| {
            self.view.cluster.shard(shard).is_some_and(|shard| shard.leaving.contains(&self.view.node.0))
        };
        let is_built =
            |replica: &&Shard| replica.is_rebuilt() || replica.was_rebuilt() && is_leaving(replica.shard);
        self.workers.shards().filter(|replica| !is_built(replica)).count() + self.unstarted_children()
    }

    /// The shards that it leads. The simulator checks these against those of other nodes.
    pub fn leaderships(&self) -> impl Iterator<Item = Leadership> {
        self.workers.shards().filter_map(|replica| {
            let leader = replica.leader()?;
            Some(Leadership {
                shard: replica.shard,
                term: leader.term(),
                lease_until: leader.lease_until(),
                is_established: leader.is_established(),
            })
        })
    }

    /// The newest description of the cluster that it has.
    pub fn cluster(&self) -> &Cluster {
        self.view.unfollowed_removal.as_deref().unwrap_or(&self.view.cluster)
    }

    /// Counts damage that was found before this start, and so may have left no trace on the disk.
    pub fn count_earlier_damage(&mut self, times: u64) {
        self.workers.local_mut().counters.damaged_replicas += times;
    }

    /// Its counts from its start to its last turn.
    pub fn counters(&self) -> &Counters {
        &self.workers.local().counters
    }
}
