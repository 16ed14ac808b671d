//! A worker: some shards, and the connections, disk jobs and output that they share.
//!
//! All the work that grows with traffic is done here. A worker's methods take the node only as a read-only
//! [`NodeView`], and leave what the node must act on as [`NodeEvent`](runnel_shard::context::NodeEvent)s in its [`Outbox`].
//! The node reaches into a worker only between those calls.

mod clients;
mod disk;
mod peers;
mod shards;
mod unrepaired_reads;

use std::collections::BTreeMap;

use runnel_proto::ShardId;

use runnel_model::config::Config;
use runnel_model::message::Address;
use runnel_model::storage::Log;
use runnel_model::time::Instant;
use runnel_shard::context::{Context, Local, NodeView, Outbox, Quotas, ReadContext, Turn};
use runnel_shard::leader::Leading;
use runnel_shard::shard::{Chore, Shard};
use runnel_shard::state::{Eviction, Recent};
pub use shards::Shards;

use unrepaired_reads::UnrepairedReads;

/// Resumed holds cost the consumers more than the nodes, so the shards share one pace. A cluster with more shards than
/// this is taken to have more consumers too, and resumes holds faster in proportion.
const SHARDS_SHARING_RESUMES: usize = 160;

pub struct Worker {
    pub shards: Shards,
    pub local: Local,
    pub quotas: Quotas,
    pub out: Outbox,
    /// Shards that wait for a sync.
    syncing: Vec<ShardId>,
    /// By shard: it has been advanced, and its turn has not been finished.
    has_chore: Vec<bool>,
    /// The [`Shard::next_deadline`] of each shard that has one.
    deadlines: BTreeMap<ShardId, Instant>,
    unrepaired_reads: UnrepairedReads,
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
}

/// What the node has decided for all shards at one tick.
#[derive(Clone, Copy)]
pub struct Tick {
    pub is_heartbeat: bool,
    pub eviction: Eviction,
    /// How many entries' places each shard may keep in memory for members that lag.
    pub retained: u64,
}

impl Worker {
    pub fn new(config: &Config, seed: u64) -> Worker {
        Worker {
            shards: Shards::default(),
            local: Local::new(config, seed),
            quotas: Quotas::default(),
            out: Outbox::default(),
            syncing: Vec::new(),
            has_chore: Vec::new(),
            deadlines: BTreeMap::new(),
            unrepaired_reads: UnrepairedReads::default(),
        }
    }

    /// The shards, and the context in which to call them.
    #[inline]
    pub fn split<'a>(&'a mut self, view: &'a NodeView, now: Instant) -> (&'a mut Shards, Context<'a>) {
        let Worker { shards, local, quotas, out, .. } = self;
        (shards, Context { now, view, local, quotas, out })
    }

    pub fn read_context<'a>(&'a self, view: &'a NodeView, now: Instant) -> ReadContext<'a> {
        ReadContext { now, view, local: &self.local, quotas: &self.quotas, out: &self.out }
    }

    /// Acts on a shard's leader, if that is here, and has the shard advanced in this turn.
    #[inline]
    pub fn with_leader(&mut self, shard: ShardId, view: &NodeView, now: Instant, act: impl FnOnce(Leading)) {
        let (shards, mut cx) = self.split(view, now);
        if let Some(leading) = shards.touch(shard).and_then(|replica| replica.leading(&mut cx)) {
            act(leading);
        }
    }

    /// Advances the shards that have work, and then serves the clients whose turn has come.
    pub fn step(&mut self, view: &NodeView, now: Instant, log: &mut impl Log) -> Stepped {
        for (shard, _) in self.deadlines.extract_if(.., |_, due| *due <= now) {
            self.shards.touch(shard);
        }
        while let Some(shard) = self.shards.pop_touched() {
            self.advance(shard, view, now, log);
            if self.out.has_newer_cluster() {
                return Stepped::ViewIsOutdated;
            }
        }
        self.serve_ready_sets(view, now);
        self.serve_lanes(view, now);
        Stepped::Done
    }

    fn advance(&mut self, shard: ShardId, view: &NodeView, now: Instant, log: &mut impl Log) {
        let (shards, mut cx) = self.split(view, now);
        let Some(replica) = shards.get_mut(shard) else { return };
        let was_syncing = replica.is_syncing();
        replica.advance(&mut cx, log);
        let has_chore = replica.begin_chore(cx.read());
        let (is_syncing, due) = (replica.is_syncing(), replica.next_deadline(now));
        self.has_chore.resize(self.has_chore.len().max(shard.0 as usize + 1), false);
        self.has_chore[shard.0 as usize] = has_chore;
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
                (Some(mut leading), Turn::Page) => leading.serve_page(connection),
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

    /// Ends the turns of the shards that have been advanced, once their messages are on their way. `run` must run
    /// every chore, and may use any threads. More jobs may come of them.
    pub fn do_chores(&mut self, view: &NodeView, now: Instant, run: impl FnOnce(&mut [Chore])) {
        let Worker { shards, local, quotas, out, has_chore, .. } = self;
        let mut take_chore = |shard: ShardId| has_chore.get_mut(shard.0 as usize).is_some_and(std::mem::take);
        let mut replicas: Vec<_> = shards.iter_mut().filter(|replica| take_chore(replica.shard)).collect();
        let mut chores: Vec<Chore> = replicas.iter_mut().map(|replica| replica.chore()).collect();
        run(&mut chores);
        chores.into_iter().for_each(|chore| local.counters.add(&chore.counters));
        let mut cx = Context { now, view, local, quotas, out };
        replicas.into_iter().for_each(|replica| replica.finish(&mut cx));
    }

    /// Fires every shard's timers. Gives the first moment at which one will give up on a leader that stays silent.
    pub fn tick(&mut self, tick: Tick, view: &NodeView, now: Instant) -> Option<Instant> {
        self.review_unrepaired_reads(view, now);
        let (shards, mut cx) = self.split(view, now);
        shards.touch_all(|replica: &mut Shard| {
            replica.state.table.eviction = tick.eviction;
            if tick.is_heartbeat {
                cx.local.counters.evictions += replica.state.table.age();
                replica.send_deferred();
            }
            replica.tick(&mut cx, tick.retained);
        });
        let mut recent = Vec::from_iter(shards.iter_mut().map(|replica| &mut replica.state.recent));
        Recent::trim(&mut recent, view.config.recent_bytes, now.saturating_sub(view.config.recent_age), now);
        shards.iter().filter_map(|replica| replica.gives_up_at(cx.read())).filter(|&at| at > now).min()
    }

    /// Whether some shard's timer would be late if there were no tick until the heartbeat at `heartbeat_at`.
    pub fn needs_tick_before(&self, heartbeat_at: Instant, view: &NodeView, now: Instant) -> bool {
        let cx = self.read_context(view, now);
        self.shards.iter().any(|replica| replica.needs_tick_before(heartbeat_at, cx))
    }

    /// Has a shard told when its appends are durable.
    pub fn await_sync(&mut self, shard: ShardId) {
        self.syncing.push(shard);
    }

    pub fn is_syncing(&self) -> bool {
        !self.syncing.is_empty()
    }

    /// Lets the shards act on every append below `end`, which is durable and known to the disk's witnesses.
    pub fn release_synced(&mut self, end: Address) {
        self.syncing.retain(|&shard| self.shards.touch(shard).is_some_and(|replica| replica.synced(end)));
    }

    /// When the next step must begin, if that cannot wait for a tick.
    pub fn next_deadline(&self, view: &NodeView, now: Instant) -> Option<Instant> {
        let Local { urgent_lane, background_lane, clients, .. } = &self.local;
        if view.health.serving && (self.shards.has_touched() || clients.may_have_turns()) {
            return Some(now);
        }
        let lanes = [urgent_lane.due_at(), background_lane.due_at(), clients.resumed_due_at()];
        let paced = lanes.into_iter().flatten().filter(|_| view.health.serving);
        self.deadlines.values().copied().chain(paced).min()
    }
}
