//! What only a shard's leader has: calls on their way into the log, open sessions, holds, follows and pools.
//!
//! None of it is replicated. It is made when a replica wins a term and dropped when it stops
//! leading, and clients then rebuild it on the next leader from their sessions and tokens.
//!
//! Two timers keep a deposed leader from delivering what its successor has suspended or given to
//! someone else. A leader delivers only within its **lease**, which a majority has granted it. And a new
//! leader answers nothing that stops deliveries until its **fence** has passed: until the leases that its
//! voters knew of have ended, or every member is known to be in its term. `shard/lease.rs` has the argument.

mod abandonment;
mod appends;
mod batch;
mod budget;
mod calls;
mod delivery;
mod departures;
mod follows;
mod holds;
mod intake;
mod invitations;
mod latecomers;
mod loans;
mod pages;
mod pools;
mod queries;
mod rate_limit;
mod reads;
mod recount;
mod reply_to;
mod restamp;
mod rights;
mod service;
mod sessions;
mod stopwatch;
mod sweep;
mod timers;
mod topics;
mod watch;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use prost::Message;
use runnel_proto::wire::{Answer, Call, Cluster, Route, answer, event};
use runnel_proto::{Error, ShardId};

pub use rate_limit::{Allowance, last_allowance, shard_allowance};
pub use service::Progress;
pub use stopwatch::Lap;
pub use watch::Watch;

use runnel_cluster::clock::drift;
use runnel_model::command::Command;
use runnel_model::config::TICK;
use runnel_model::ids::{ConnectionId, LogTime, Map, ReplicaId, TopicId};
use runnel_model::stats::Full;
use runnel_model::time::Instant;

use crate::consensus::Consensus;
use crate::context::{Context, Load, NodeEvent, ReadContext};
use crate::state::State;

use batch::Batches;
use departures::Departures;
use follows::Follows;
use holds::Holds;
use invitations::Invitations;
use pools::Pools;
use queries::Query;
use rate_limit::{RateLimit, TopicsRateLimit};
use reads::Reads;
use recount::Recount;
use restamp::{Restamp, Unsplit};
use service::Evidence;
use sessions::Bindings;
use stopwatch::Stopwatch;

pub struct Leader {
    shard: ShardId,
    term: u64,
    /// Once this entry is applied, so is everything that any earlier leader acknowledged.
    first_index: u64,
    announced: bool,
    lease_until: Instant,
    fenced_until: Option<Instant>,
    /// The highest time that it has known to be reached, and when.
    reached: (LogTime, Instant),
    /// Whether that time came from the log, and was far ahead of this node's bounds.
    is_log_ahead: bool,
    /// Calls that wait for the clock to be checked or for a shortage of room to pass, each with its binding's generation.
    deferred: Vec<(ConnectionId, u64, Call)>,
    deferred_bytes: u64,
    rate_limit: RateLimit,
    topics_rate_limit: TopicsRateLimit,
    /// What this leader has last said in the log about whether a disk is nearly full.
    logged_disk_full: Option<bool>,
    /// A voter may be keeping every entry in memory, so the shard should log as few as it can.
    pub has_log_only_voter: bool,
    /// How many bytes one token's subject may have stored lately, going by the voters' disks.
    pub subject_share: u64,
    batches: Batches,
    /// Entries that are not committed, each with the end of the lease that its commit will prove.
    in_flight: VecDeque<(u64, Instant)>,
    /// What the calls in `batches` can add to the index, and the same for each entry that is not applied.
    promised: (u64, VecDeque<(u64, u64)>),
    pub stopwatch: Stopwatch,
    /// The version of the last topics that this leader has proposed, or 0.
    proposed_topics_version: u64,
    /// In the control group: the topics that it will log next, once every shard has them.
    unconfirmed_topics: Option<Cluster>,
    has_described: bool,
    bindings: Bindings,
    holds: Holds,
    invitations: Invitations,
    follows: Follows,
    pools: Pools,
    departures: Departures,

    recount: Option<Recount>,
    /// The topics whose recounts have fallen so far behind their changes that they should get no more eras.
    pub topics_with_excess_eras: Vec<u32>,
    /// The pass that has the turn, and the topic that was last given it.
    restamp: Option<Restamp>,
    last_restamped: Option<TopicId>,
    /// The topics whose stamps have yet to be split. A topic is here from the moment at which its shortening is applied.
    unsplit_topics: BTreeMap<TopicId, Unsplit>,
    /// The version of the topics when `unsplit_topics` was last brought up to date.
    noted_topics_version: u64,
    /// What it has last said of each topic's limits.
    full: Map<TopicId, Full>,
    /// The shard's deaths that it has counted, and when.
    deaths: Option<(u64, Instant)>,
    /// Outcomes that may not be told yet, each with the moment at which it was first put off.
    held_back: Vec<(Instant, Query)>,
    reads: Reads,
    evidence: Evidence,
    active_at: Instant,
    proposed_at: Instant,
}

/// A leader at work, with the shard's state and its context to hand.
pub struct Leading<'a> {
    pub leader: &'a mut Leader,
    pub state: &'a mut State,
    pub cx: Context<'a>,
}

impl Leader {
    /// `first_index` is the last entry of the log, which is of this term. Earlier leaders' leases end by `fence`.
    pub fn new(shard: ShardId, term: u64, first_index: u64, fence: Instant, now: Instant) -> Leader {
        Leader {
            shard,
            term,
            first_index,
            announced: false,
            lease_until: Instant::ZERO,
            fenced_until: Some(fence),
            reached: (0, now),
            is_log_ahead: false,
            deferred: Vec::new(),
            deferred_bytes: 0,
            rate_limit: RateLimit::default(),
            topics_rate_limit: TopicsRateLimit::default(),
            logged_disk_full: None,
            has_log_only_voter: false,
            subject_share: u64::MAX,
            batches: Batches::new(first_index),
            in_flight: VecDeque::new(),
            promised: Default::default(),
            stopwatch: Stopwatch::default(),
            proposed_topics_version: 0,
            unconfirmed_topics: None,
            has_described: false,
            bindings: Bindings::new(now),
            holds: Holds::default(),
            invitations: Invitations::default(),
            follows: Follows::default(),
            pools: Pools::default(),
            departures: Departures::default(),

            recount: None,
            topics_with_excess_eras: Vec::new(),
            restamp: None,
            last_restamped: None,
            unsplit_topics: BTreeMap::new(),
            noted_topics_version: 0,
            full: Map::default(),
            deaths: None,
            held_back: Vec::new(),
            reads: Reads::default(),
            evidence: Evidence::default(),
            active_at: now,
            proposed_at: now,
        }
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    /// Whether it has caught up, and no earlier leader can be delivering.
    pub fn is_established(&self) -> bool {
        self.announced && self.fenced_until.is_none()
    }

    pub fn lease_until(&self) -> Instant {
        self.lease_until
    }

    /// When the fence ends, unless it has been lifted.
    pub fn fenced_until(&self) -> Option<Instant> {
        self.fenced_until
    }

    /// How many clients have the shard open.
    pub fn client_count(&self) -> usize {
        self.bindings.bound()
    }

    pub fn hold_count(&self) -> usize {
        self.holds.len()
    }

    pub fn follow_count(&self) -> usize {
        self.follows.len()
    }

    pub fn reads(&self) -> &Reads {
        &self.reads
    }

    pub fn has_pools(&self) -> bool {
        self.pools.has_members()
    }

    /// Whether sends must be refused because the node or the shard is too far behind.
    #[inline]
    fn is_overloaded(&self, state: &State, cx: ReadContext) -> bool {
        cx.view.is_behind || cx.view.load >= Load::High || self.has_large_backlog(state, cx)
    }

    /// Whether this shard alone has too many bytes that are accepted and not yet applied.
    #[inline]
    fn has_large_backlog(&self, state: &State, cx: ReadContext) -> bool {
        state.pending_bytes() + self.batches.bytes() > cx.view.config.backlog_bytes / 4
    }

    /// Sets how many bytes the shard may log in each heartbeat, or `None` unless a replica's disk is nearly full.
    /// If the shortage `may_pass` by itself, calls wait for that briefly.
    pub fn set_allowance(&mut self, allowance: Option<Allowance>, may_pass: bool, cx: ReadContext) {
        self.rate_limit
            .update(allowance, cx.now, |connection| cx.local.clients.all.contains_key(&connection));
        if !may_pass {
            self.rate_limit.stop_waiting();
        }
    }

    /// The most that the calls which are accepted and not yet applied will add to the index.
    pub fn promised_bytes(&self) -> u64 {
        self.promised.0 + self.promised.1.iter().map(|(_, bytes)| bytes).sum::<u64>()
    }

    /// Proposes nothing before then, unless more comes that is in a hurry.
    pub fn postpone(&mut self, until: Instant) {
        self.batches.postpone(until);
    }

    /// When commands that are waiting for company must be proposed without it.
    pub fn batch_due(&self) -> Option<Instant> {
        self.batches.due()
    }
}

/// If the log's time is more than so many milliseconds ahead of a leader's bounds, it runs slowly. Otherwise it waits.
const FAR_AHEAD: LogTime = 400;

impl Leading<'_> {
    /// The present on the log's clock, which is never ahead of the true time. It goes on even if the log
    /// was once stamped too far ahead, but slowly, so that the true time catches up.
    fn time(&mut self) -> LogTime {
        let ((reached, at), now) = (self.leader.reached, self.cx.now);
        // Otherwise the monotonic clock has no say, since it may be the one clock that is wrong.
        let passed = if self.leader.is_log_ahead { now - at - drift(now - at) } else { Duration::ZERO };
        let (carried, confirmed) =
            (reached + passed.as_millis() as u64, self.cx.view.clock.confirmed_by(self.cx.local.wall, now));
        let known = confirmed.max(self.state.summary.time);
        if known > carried {
            self.leader.reached = (known, now);
            self.leader.is_log_ahead =
                known > confirmed && known > self.cx.view.clock.latest(now) + FAR_AHEAD;
        }
        known.max(carried)
    }

    /// The node's description, or one that the control group has just applied here and that the node has yet to take.
    fn newest_cluster(&self) -> &Cluster {
        let applied = self.state.summary.cluster.as_ref().filter(|it| self.cx.view.would_adopt(it));
        applied.unwrap_or(&self.cx.view.cluster)
    }

    fn route(&self) -> Route {
        Route { shard: self.leader.shard.0, term: self.leader.term, leader: self.cx.view.node.0 }
    }

    fn answer(&mut self, to: ConnectionId, number: u64, kind: answer::Kind) {
        let answer = Answer { shard: self.leader.shard.0, number, kind: Some(kind) };
        self.cx.local.clients.send(to, event::Kind::Answer(answer));
    }

    fn refuse(&mut self, to: ConnectionId, number: u64, error: impl Into<Error>) {
        self.answer(to, number, answer::Kind::Refused(error.into()));
    }

    fn has_lease(&self) -> bool {
        self.cx.now < self.leader.lease_until
    }

    /// Probes the other voters, so that the lease is renewed in one round trip and not with the next heartbeats.
    fn ask_for_lease(&mut self) {
        self.leader.evidence.lease_wanted(self.cx.now);
        for &voter in &self.state.summary.voters {
            let node = ReplicaId(voter).node();
            if node != self.cx.view.node {
                self.cx.out.emit(NodeEvent::LeaseWanted(node));
            }
        }
    }

    /// A majority has granted a lease that lasts `until` then.
    pub fn extend_lease(&mut self, until: Instant) {
        self.leader.lease_until = self.leader.lease_until.max(until);
        if self.has_lease() {
            self.leader.evidence.lease_held(self.cx.now);
            self.wake_unleased();
        }
    }

    /// Turns the batches that are due into entries. Their appends will ask for a lease until `lease_until` or later.
    pub fn propose(&mut self, consensus: &mut Consensus, lease_until: Instant) {
        let (now, is_rate_limited) = (self.cx.now, self.leader.rate_limit.is_in_force());
        if is_rate_limited && self.leader.batches.bytes() == 0 {
            // Nobody is charged for an entry that holds only the time, so on full disks there is at most one in a tick.
            self.leader.batches.postpone(self.leader.proposed_at + TICK);
        }
        while self.leader.batches.due().is_some_and(|due| due <= now) {
            let time = self.time();
            let doubt = self.cx.view.clock.doubt(time, now);
            // On a busy node every packet and sync is shared anyway, and the faster of two answers is worth more.
            // On full disks, a follower that lacks an entry when the leader restarts may have no room for a transfer.
            let is_thrifty = !self.cx.view.is_busy
                && self.leader.shard != ShardId::CONTROL
                && !self.leader.rate_limit.is_disk_full();
            let mut for_index = 0;
            let index = self.leader.batches.seal(time, doubt, |data| {
                if is_rate_limited {
                    for_index = self.state.unread_key_bytes_of(&data);
                }
                if is_thrifty { consensus.propose_thriftily(data) } else { consensus.propose(data, false) }
            });
            // Whatever has put a command into the entry, its room is promised by now.
            self.promise(for_index.saturating_sub(self.leader.promised.0));
            self.leader.in_flight.push_back((index, lease_until));
            let (in_batches, in_entries) = &mut self.leader.promised;
            in_entries.push_back((index, std::mem::take(in_batches)));
            self.leader.stopwatch.proposed(index, now);
            self.leader.proposed_at = now;
        }
    }

    /// Call before applying: an entry's commit is also proof of the lease under which to deliver it.
    pub fn committed(&mut self, index: u64) {
        while let Some((_, until)) = self.leader.in_flight.pop_front_if(|(entry, _)| *entry <= index) {
            self.extend_lease(until);
        }
    }

    /// Call after applying. `unanimous` says whether every member has confirmed an entry of this term.
    pub fn applied(&mut self, unanimous: impl FnOnce() -> bool) {
        if self.state.summary.index < self.leader.first_index {
            return;
        }
        while self.leader.promised.1.pop_front_if(|(index, _)| *index <= self.state.summary.index).is_some() {
        }
        if !std::mem::replace(&mut self.leader.announced, true) {
            self.note_unsplit_topics();
            self.leader.bindings.note_announcement(self.cx.now);
            self.cx.local.clients.broadcast(&event::Kind::Route(self.route()));
        }
        let is_unfenced =
            self.leader.fenced_until.take_if(|until| *until <= self.cx.now || unanimous()).is_some();
        // The control group may have confirmed the topics that an outcome waits for.
        if is_unfenced || self.leader.shard == ShardId::CONTROL {
            self.retry_held_back();
        }
        self.wake_follows();
        self.run_queries();
        self.lend();
    }

    /// The first call only notes where to count from. So call it as the leadership begins and ends, and in between.
    pub fn count_deaths(&mut self) {
        let time = self.cx.view.clock.confirmed(self.cx.now).max(self.state.summary.time);
        let deaths = self.state.summary.topics.iter().map(|eras| eras.stats.deaths(time)).sum();
        let before = self.leader.deaths.replace((deaths, self.cx.now));
        self.cx.local.counters.deaths += before.map_or(0, |(before, _)| deaths.saturating_sub(before));
    }

    /// Says in the log whether a replica's disk is nearly full, if that is news. Whether a call would create a record is
    /// known only when it is applied, and every replica must then refuse the same calls.
    fn propose_disk_full(&mut self) {
        let is_full = self.leader.rate_limit.is_disk_full();
        if self.leader.logged_disk_full.replace(is_full).unwrap_or(self.state.summary.disk_full) != is_full {
            self.leader.batches.push(Command::DiskFull(is_full), self.cx.now);
        }
    }

    /// Says in the log which limits a topic has reached, if that is news. Unless it `is_sure`, none is lifted.
    pub fn set_full(&mut self, topic: TopicId, full: Full, is_sure: bool) {
        let takes_sends = self.leader.announced && self.leader.shard != ShardId::CONTROL;
        let Some(eras) = self.state.summary.eras(topic).filter(|_| takes_sends) else { return };
        let said = self.leader.full.entry(topic).or_insert(eras.stats.full);
        let full = if is_sure { full } else { full.or(*said) };
        if std::mem::replace(said, full) != full {
            self.leader.batches.push(Command::Full(topic, full), self.cx.now);
        }
    }

    /// Proposes the control group's next description.
    pub fn describe(&mut self, cluster: &Cluster) {
        self.leader.batches.push(Command::Describe(&cluster.encode_to_vec()), self.cx.now);
        self.leader.has_described = true;
    }

    /// Tells the clients to look elsewhere, and lets go of the table. The leader must then be dropped.
    pub fn resign(mut self, successor: Route) {
        self.count_deaths();
        self.cx.local.counters.deposed_in_flight += u64::from(!self.leader.in_flight.is_empty());
        self.drop_pools();
        self.drop_all_holds();
        let held_back = std::mem::take(&mut self.leader.held_back).into_iter().map(|(_, query)| query);
        for query in self.leader.batches.take_queries().into_iter().chain(held_back) {
            self.abandon(query, successor);
        }
        for connection in self.leader.bindings.connections() {
            self.unbind(connection);
            self.cx.local.clients.send(connection, event::Kind::Closed(successor));
        }
        self.release_followed();
        self.drop_restamp();
        self.cancel_reads();
    }
}
