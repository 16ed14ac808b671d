//! A worker: some shards, and the connections, disk jobs and output that they share.
//!
//! All the work that grows with traffic is done here. A worker's methods take the node only as a read-only
//! [`NodeView`], and leave what the node must act on as [`NodeEvent`]s in its [`Outbox`].
//! The node reaches into a worker only between those calls. It runs a lone worker itself, and [`parallel`] says how
//! several run.

mod assignment;
mod backup;
mod checkpoint;
mod clients;
mod cold_reads;
mod disk;
mod log;
mod lookups;
mod mail;
mod parallel;
mod peers;
mod shards;
mod unrepaired_reads;
mod workers;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use runnel_proto::ShardId;

pub use assignment::Assignment;
use checkpoint::Collection;
pub use checkpoint::{CheckpointPlan, Collected};
pub use clients::shard_of_request;
use log::LockingLog;
pub use log::{Appends, CountedLog};
use lookups::Lookups;
pub use mail::Mail;
use parallel::Parallel;
pub use parallel::{Briefing, NodeInput};
pub use peers::shard_of_message;
pub use shards::Shards;
use unrepaired_reads::UnrepairedReads;
use workers::LEADER_WEIGHT;
pub use workers::{ShardLoad, Workers};

use runnel_model::config::Config;
use runnel_model::message::Address;
use runnel_model::storage::{Log, Mark};
use runnel_model::time::Instant;
use runnel_shard::context::{Context, Local, NodeEvent, NodeView, Outbox, Quotas, ReadContext, Shared, Turn};
use runnel_shard::leader::Leading;
use runnel_shard::shard::Shard;
use runnel_shard::state::{Eviction, Recent};

use crate::driver::Driver;

/// Resumed holds cost the consumers more than the nodes, so the shards share one pace. A cluster with more shards than
/// this is taken to have more consumers too, and resumes holds faster in proportion.
const SHARDS_SHARING_RESUMES: usize = 160;
/// Once followers have this much to apply in a step, others that can wait do. No message should wait behind several batches.
const STEP_FINISH_BYTES: u64 = 64 << 10;

/// Some of a node's shards, which one thread at a time runs.
pub struct Worker {
    index: usize,
    pub(crate) shards: Shards,
    pub(crate) local: Local,
    pub(crate) quotas: Quotas,
    pub(crate) out: Outbox,
    /// Shards that wait for a sync.
    syncing: Vec<ShardId>,
    /// Shards that have been advanced, and are to be [finished](Shard::finish) once their messages are on their way.
    unfinished: BTreeSet<ShardId>,
    /// What the followers among those that this step has added must apply.
    bytes_to_finish: u64,
    /// The [`Shard::next_deadline`] of each shard that has one.
    deadlines: BTreeMap<ShardId, Instant>,
    lookups: Lookups,
    unrepaired_reads: UnrepairedReads,
    /// The disk watermark of the log's open batch.
    mark: Shared<Mark>,
    /// What it has appended that the node has not counted yet.
    appends: Vec<Appends>,
    collection: Collection,
    /// The node has ticked, and the shards have not.
    due_tick: Option<Tick>,
    /// A checkpoint has become durable, and the shards do not know yet.
    has_new_checkpoint: bool,
    /// The first moment at which a shard will give up on a leader that stays silent, as of the last tick.
    election_timeout_at: Option<Instant>,
    parallel: Parallel,
}

const _: () = runnel_model::assert_send::<Worker>();
const _: () = runnel_model::assert_send::<&NodeView>();

/// How a worker's step has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Stepped {
    Done,
    /// A shard has committed a newer description. The node must take the events, and then step the worker again.
    ViewIsOutdated,
    /// The driver wants a pause, and some shards have yet to be advanced.
    Interrupted,
}

/// What the node has decided for all shards at one tick.
#[derive(Clone, Copy)]
pub struct Tick {
    pub is_heartbeat: bool,
    pub eviction: Eviction,
    /// How many entries' places each shard may keep in memory for members that lag.
    pub retained: u64,
    /// How much each worker's shards may keep of their recent entries.
    pub recent_bytes: usize,
}

impl Worker {
    pub(crate) fn new(config: &Config, seed: u64) -> Worker {
        Worker::with_parts(0, Local::new(config, seed), Quotas::default(), Shared::default())
    }

    /// Another worker of the same node, with no shards.
    fn for_worker(&mut self, index: usize) -> Worker {
        Worker::with_parts(index, self.local.for_worker(index), self.quotas.for_worker(), self.mark.clone())
    }

    fn with_parts(index: usize, local: Local, quotas: Quotas, mark: Shared<Mark>) -> Worker {
        Worker {
            index,
            shards: Shards::default(),
            local,
            quotas,
            out: Outbox::default(),
            syncing: Vec::new(),
            unfinished: BTreeSet::new(),
            bytes_to_finish: 0,
            deadlines: BTreeMap::new(),
            lookups: Lookups::default(),
            unrepaired_reads: UnrepairedReads::default(),
            mark,
            appends: Vec::new(),
            collection: Collection::default(),
            due_tick: None,
            has_new_checkpoint: false,
            election_timeout_at: None,
            parallel: Parallel::default(),
        }
    }

    /// Gives another worker a shard, with all that waits for it here. That may be something even if it has been deleted.
    fn move_shard(&mut self, shard: ShardId, to: &mut Worker) {
        if self.shards.get(shard).is_some() {
            // That has it advanced, which sets its deadline and has it finished.
            to.shards.insert(self.shards.remove(shard));
        }
        self.deadlines.remove(&shard);
        to.syncing.extend(self.syncing.extract_if(.., |syncing| *syncing == shard));
        self.local.move_shard(shard, &mut to.local);
        self.unrepaired_reads.move_shard(shard, &mut to.unrepaired_reads);
        self.collection.move_shard(shard, &mut to.collection);
    }

    /// Ends a worker whose shards have all moved.
    fn retire(mut self, successor: &mut Worker) {
        assert!(self.shards.iter().next().is_none() && self.syncing.is_empty(), "its shards have moved");
        assert!(!self.out.has_events() && self.appends.is_empty(), "the node has taken what was for it");
        self.local.jobs.move_rest(&mut successor.local.jobs);
    }

    /// The shards, and the context in which to call them.
    #[inline]
    pub(crate) fn split<'a>(&'a mut self, view: &'a NodeView, now: Instant) -> (&'a mut Shards, Context<'a>) {
        let Worker { shards, local, quotas, out, .. } = self;
        (shards, Context { now, view, local, quotas, out })
    }

    pub(crate) fn read_context<'a>(&'a self, view: &'a NodeView, now: Instant) -> ReadContext<'a> {
        ReadContext { now, view, local: &self.local, quotas: &self.quotas, out: &self.out }
    }

    /// Acts on a shard's leader, if that is here, and has the shard advanced in this turn.
    #[inline]
    pub(crate) fn with_leader(
        &mut self,
        shard: ShardId,
        view: &NodeView,
        now: Instant,
        act: impl FnOnce(Leading),
    ) {
        let (shards, mut cx) = self.split(view, now);
        if let Some(leading) = shards.touch(shard).and_then(|replica| replica.leading(&mut cx)) {
            act(leading);
        }
    }

    /// Makes all of a step's appends and output.
    pub(crate) fn advance_shards<Source>(
        &mut self,
        view: &NodeView,
        now: Instant,
        driver: &mut impl Driver<Source>,
    ) -> Stepped {
        self.with_log(now, driver, |worker, log| worker.advance_all(view, now, log))
    }

    /// Has every shard append what it would if it were advanced, so that the log agrees with the shards.
    pub(crate) fn write_shards<Source>(
        &mut self,
        view: &NodeView,
        now: Instant,
        driver: &mut impl Driver<Source>,
    ) {
        self.with_log(now, driver, |worker, log| {
            for shard in worker.shards.touched() {
                let (shards, mut cx) = worker.split(view, now);
                let Some(replica) = shards.get_mut(shard) else { continue };
                let was_syncing = replica.is_syncing();
                replica.write(&mut cx, log);
                if replica.is_syncing() && !was_syncing {
                    worker.await_sync(shard);
                }
            }
        })
    }

    fn with_log<D: Driver<Source>, Source, T>(
        &mut self,
        now: Instant,
        driver: &mut D,
        act: impl FnOnce(&mut Worker, &mut LockingLog<D, Source>) -> T,
    ) -> T {
        let (mark, mut appends) = (self.mark.clone(), Appends::none(now));
        let result = act(self, &mut LockingLog::new(driver, &mark, &mut appends));
        self.appends.extend((appends.count > 0).then_some(appends));
        result
    }

    /// Advances the shards that have work, serves the clients whose turn has come, and goes on with a checkpoint.
    fn advance_all<Source>(
        &mut self,
        view: &NodeView,
        now: Instant,
        log: &mut LockingLog<impl Driver<Source>, Source>,
    ) -> Stepped {
        for (shard, _) in self.deadlines.extract_if(.., |_, due| *due <= now) {
            self.shards.touch(shard);
        }
        while let Some(shard) = self.shards.pop_touched() {
            self.advance(shard, view, now, log);
            if self.out.has_newer_cluster() {
                return Stepped::ViewIsOutdated;
            }
            if self.parallel.may_cut_step_short() && log.is_pause_wanted() {
                return Stepped::Interrupted;
            }
        }
        while let Some(shard) = self.quotas.applying.next_turn() {
            self.advance(shard, view, now, log);
            self.finish(shard, view, now);
        }
        self.serve_ready_sets(view, now);
        self.serve_lanes(view, now);
        let slices = self.collection.take_slices();
        if self.is_collecting() {
            self.collect(slices, view, now, log);
        }
        Stepped::Done
    }

    fn advance(&mut self, shard: ShardId, view: &NodeView, now: Instant, log: &mut impl Log) {
        let is_step_full = self.bytes_to_finish >= STEP_FINISH_BYTES;
        let (shards, mut cx) = self.split(view, now);
        let Some(replica) = shards.get_mut(shard) else { return };
        let was_syncing = replica.is_syncing();
        let applied_before = cx.local.counters.calls_applied;
        replica.advance(&mut cx, log);
        let is_finish_due = replica.is_finish_due(is_step_full, cx.read());
        let to_apply = if replica.leader().is_some() { 0 } else { replica.state.pending_bytes() };
        let (is_syncing, due) = (replica.is_syncing(), replica.next_deadline(now));
        let calls = self.local.counters.calls_applied - applied_before;
        self.shards.count_work(shard, LEADER_WEIGHT * calls);
        self.collection.calls += calls;
        if is_finish_due {
            self.unfinished.insert(shard);
            self.bytes_to_finish += to_apply;
        }
        if is_syncing && !was_syncing {
            self.await_sync(shard);
        }
        match due {
            Some(due) => self.deadlines.insert(shard, due),
            None => self.deadlines.remove(&shard),
        };
    }

    fn serve_ready_sets(&mut self, view: &NodeView, now: Instant) {
        let sharing = view.cluster.shards.len().min(SHARDS_SHARING_RESUMES) as u32;
        let interval = view.config.resume_interval * sharing / view.leaders.max(1) as u32;
        let (shards, mut cx) = self.split(view, now);
        cx.local.clients.admit_resumed(interval, now);
        while let Some((connection, shard, turn)) = cx.local.clients.next_turn() {
            let replica = match turn {
                // It may find that it needs an entry.
                Turn::Follow { .. } => shards.touch(shard),
                _ => shards.get_mut(shard),
            };
            match (replica.and_then(|replica| replica.leading(&mut cx)), turn) {
                (Some(mut leading), Turn::Hold(hold)) => leading.serve_hold(connection, hold),
                (Some(mut leading), Turn::Page { number }) => leading.serve_page(connection, number),
                (Some(mut leading), Turn::Follow { number }) => leading.serve_follow(connection, number),
                (None, _) => {}
            }
        }
    }

    /// Invites the deferred holds of each session whose turn has come.
    fn serve_lanes(&mut self, view: &NodeView, now: Instant) {
        let (shards, mut cx) = self.split(view, now);
        while let Some((shard, session)) =
            cx.local.urgent_lane.next(now).or_else(|| cx.local.background_lane.next(now))
        {
            if let Some(mut leading) = shards.get_mut(shard).and_then(|replica| replica.leading(&mut cx)) {
                leading.invite_batch(session);
            }
        }
    }

    /// Ends the turns of the shards that have been advanced, once their messages are on their way.
    pub(crate) fn finish_shards<Source>(
        &mut self,
        view: &NodeView,
        now: Instant,
        driver: &mut impl Driver<Source>,
    ) {
        self.bytes_to_finish = 0;
        while let Some(shard) = self.unfinished.pop_first() {
            if self.finish(shard, view, now) && self.parallel.may_cut_step_short() && driver.is_pause_wanted()
            {
                break;
            }
        }
        self.start_lookups(view, now);
    }

    /// Says whether the shard is still here.
    fn finish(&mut self, shard: ShardId, view: &NodeView, now: Instant) -> bool {
        let Worker { shards, local, quotas, out, lookups, collection, .. } = self;
        let mut cx = Context { now, view, local, quotas, out };
        let Some(replica) = shards.get_mut(shard) else { return false };
        let applied_before = cx.local.counters.calls_applied;
        replica.finish(&mut cx);
        let calls = cx.local.counters.calls_applied - applied_before;
        if replica.state.table.has_wanted() {
            lookups.await_turn(shard);
            lookups.start_in_turns(shards, &mut cx);
        }
        shards.count_work(shard, calls);
        collection.calls += calls;
        true
    }

    pub(crate) fn start_jobs<Source>(&mut self, driver: &mut impl Driver<Source>) {
        while let Some(job) = self.local.jobs.poll() {
            let ticket = self.local.jobs.ticket(&job);
            driver.start_job(job, ticket);
        }
    }

    /// Has the shards' timers fired in the worker's next step.
    pub(crate) fn plan_tick(&mut self, tick: Tick) {
        let is_heartbeat = tick.is_heartbeat || self.due_tick.is_some_and(|missed| missed.is_heartbeat);
        self.due_tick = Some(Tick { is_heartbeat, ..tick });
    }

    /// Has the shards told in the worker's next step that the checkpoint is durable.
    pub(crate) fn checkpointed(&mut self) {
        self.has_new_checkpoint = true;
    }

    /// Does what the node has left for every shard to do.
    pub(crate) fn catch_up_with_node(&mut self, view: &NodeView, now: Instant) {
        if take(&mut self.has_new_checkpoint) {
            self.shards.touch_all(|replica| replica.state.saved());
            if self.shards.iter().any(|replica| !replica.state.offspring.is_empty()) {
                self.out.emit(NodeEvent::OffspringSaved);
            }
        }
        if let Some(tick) = self.due_tick.take() {
            self.election_timeout_at = self.tick(tick, view, now);
        }
    }

    pub(crate) fn take_election_timeout(&mut self) -> Option<Instant> {
        self.election_timeout_at.take()
    }

    /// Fires every shard's timers. Gives the first moment at which one will give up on a leader that stays silent.
    fn tick(&mut self, tick: Tick, view: &NodeView, now: Instant) -> Option<Instant> {
        self.review_unrepaired_reads(view, now);
        let (shards, mut cx) = self.split(view, now);
        shards.touch_all(|replica: &mut Shard| {
            replica.state.table.eviction = tick.eviction;
            if view.memory.is_cache_overrun {
                cx.local.counters.evictions += replica.state.table.shed();
            }
            if tick.is_heartbeat {
                replica.age_records(&mut cx);
                replica.send_deferred();
            }
            replica.tick(&mut cx, tick.retained);
        });
        let mut recent = Vec::from_iter(shards.iter_mut().map(|it| (&mut it.state.recent, &it.state.table)));
        Recent::trim(&mut recent, tick.recent_bytes, now.saturating_sub(view.config.recent_age), now);
        shards.iter().filter_map(|replica| replica.gives_up_at(cx.read())).filter(|&at| at > now).min()
    }

    /// Whether some shard's timer would be late if there were no tick until the heartbeat at `heartbeat_at`.
    pub(crate) fn needs_tick_before(&self, heartbeat_at: Instant, view: &NodeView, now: Instant) -> bool {
        let cx = self.read_context(view, now);
        self.shards.iter().any(|replica| replica.needs_tick_before(heartbeat_at, cx))
    }

    /// Has a shard told when its appends are durable.
    pub(crate) fn await_sync(&mut self, shard: ShardId) {
        self.syncing.push(shard);
    }

    pub(crate) fn is_syncing(&self) -> bool {
        !self.syncing.is_empty()
    }

    /// Lets the shards act on every append below `end`, which is durable and known to the disk's witnesses.
    pub(crate) fn release_synced(&mut self, end: Address) {
        self.syncing.retain(|&shard| self.shards.touch(shard).is_some_and(|replica| replica.synced(end)));
    }

    /// When the next step must begin, if that cannot wait for a tick.
    pub(crate) fn next_deadline(&self, now: Instant) -> Option<Instant> {
        let Local { urgent_lane, background_lane, clients, .. } = &self.local;
        let is_behind_node = self.due_tick.is_some() || self.has_new_checkpoint || self.is_collecting();
        if is_behind_node
            || self.shards.has_touched()
            || !self.unfinished.is_empty()
            || clients.may_have_turns()
            || self.quotas.applying.has_turns()
        {
            return Some(now);
        }
        let lanes = [urgent_lane.due_at(), background_lane.due_at(), clients.resumed_due_at()];
        self.deadlines.values().copied().chain(lanes.into_iter().flatten()).min()
    }
}
