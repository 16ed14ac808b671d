//! The parts of a leader, and the few steps that several of its inputs share.

use std::collections::BTreeMap;

use runnel_model::channel::Record;
use runnel_model::ids::{ConnectionId, SessionId, TopicId};
use runnel_model::stats::Full;
use runnel_model::time::Instant;
use runnel_proto::wire::{Cluster, Credit, Pass};

use super::admission::binder::Binder;
use super::admission::bindings::Bindings;
use super::admission::deferred::DeferredCalls;
use super::admission::forecasts::Forecasts;
use super::admission::latecomers::Latecomers;
use super::admission::rations::Rations;
use super::context::LeaderContext;
use super::context::query::{JoinCall, Query};
use super::context::reply_to::FollowId;
use super::delivery::follows::Follows;
use super::delivery::holders::Holders;
use super::delivery::holds::Holds;
use super::delivery::invitations::Invitations;
use super::delivery::pages::Pages;
use super::pools::Pools;
use super::pools::departures::Departures;
use super::upkeep::archiving::Archiving;
use super::upkeep::deaths::DeathCount;
use super::upkeep::discounts::Discounts;
use super::upkeep::leaps::Leaps;
use super::upkeep::recount::Recounts;
use super::upkeep::restamp::Restamps;
use super::upkeep::stored_count::StoredCount;
use super::upkeep::topics::Topics;
use super::upkeep::verdicts::VerdictReview;
use crate::state::{HoldId, SlotId};

/// A query that may not be answered yet, although the log has reached it.
pub struct HeldBack {
    /// When it was first put off.
    pub since: Instant,
    pub query: Query,
}

/// Each part keeps its state private, and knows only the parts above it in this list.
pub struct Parts {
    pub topics: Topics,
    pub bindings: Bindings,
    pub binder: Binder,
    pub latecomers: Latecomers,
    pub rations: Rations,
    pub holds: Holds,
    pub follows: Follows,
    pub invitations: Invitations,
    pub pages: Pages,
    pub pools: Pools,
    pub departures: Departures,
    pub recounts: Recounts,
    pub leaps: Leaps,
    pub restamps: Restamps,
    pub stored_count: StoredCount,
    pub discounts: Discounts,
    pub archiving: Archiving,
    pub verdicts: VerdictReview,
    pub deaths: DeathCount,
    pub forecasts: Forecasts,
    pub deferred: DeferredCalls,
    pub held_back: Vec<HeldBack>,
}

impl Parts {
    pub fn new(now: Instant) -> Parts {
        Parts {
            topics: Topics::default(),
            bindings: Bindings::new(now),
            binder: Binder::default(),
            latecomers: Latecomers::default(),
            rations: Rations::default(),
            holds: Holds::default(),
            follows: Follows::default(),
            invitations: Invitations::default(),
            pages: Pages::default(),
            pools: Pools::default(),
            stored_count: StoredCount::default(),
            discounts: Discounts::default(),
            archiving: Archiving::default(),
            verdicts: VerdictReview::default(),
            departures: Departures::default(),
            recounts: Recounts::default(),
            leaps: Leaps::default(),
            restamps: Restamps::default(),
            deaths: DeathCount::default(),
            forecasts: Forecasts::default(),
            deferred: DeferredCalls::default(),
            held_back: Vec::new(),
        }
    }

    pub fn holders(&self) -> Holders<'_> {
        Holders { holds: &self.holds, bindings: &self.bindings, invitations: &self.invitations }
    }

    #[inline]
    pub fn pools_and_holders(&mut self) -> (&mut Pools, Holders<'_>) {
        let Parts { pools, holds, bindings, invitations, .. } = self;
        (pools, Holders { holds, bindings, invitations })
    }
}

/// A leader at work. It has no state of its own, and passes each input to the parts that it concerns.
pub struct Leading<'a> {
    pub(super) parts: &'a mut Parts,
    pub(super) cx: LeaderContext<'a>,
}

impl Leading<'_> {
    /// Has a query run once everything before it has been applied.
    pub(super) fn wait(&mut self, query: Query) {
        if let Some(wanted) = query.wanted_hold() {
            self.parts.holds.begin_request(wanted.slot, wanted.group);
        }
        self.cx.wait(query);
    }

    /// Call whenever a channel's record has changed, or a hold on it has ended.
    #[inline]
    pub(super) fn reconsider(&mut self, slot: SlotId, record: &Record) {
        let (pools, holders) = self.parts.pools_and_holders();
        if !pools.is_empty() {
            pools.reconsider(slot, record, holders, &mut self.cx);
        }
    }

    pub(super) fn join(&mut self, call: JoinCall) {
        let (pools, holders) = self.parts.pools_and_holders();
        pools.join(call, holders, &mut self.cx);
    }

    #[inline]
    pub(super) fn propose_disk_full(&mut self) {
        self.cx.proposals.set_disk_full(
            self.cx.rate_limit.is_disk_full(),
            &self.cx.state.summary,
            self.cx.now,
        );
    }
}

/// The inputs that concern only one part.
impl Leading<'_> {
    /// A holder has room for more messages, or a standing follow for none.
    #[inline]
    pub fn credit(&mut self, connection: ConnectionId, credit: &Credit) {
        match credit.ends_follow {
            0 => self.parts.holds.credit(connection, credit, &mut self.cx),
            number => self.parts.follows.call_off(connection, number, &mut self.cx),
        }
    }

    /// A hold's turn has come in its connection's ready set.
    pub fn serve_hold(&mut self, connection: ConnectionId, id: HoldId) {
        self.parts.holds.serve(connection, id, &mut self.cx);
    }

    /// A follow's turn has come in its connection's ready set.
    pub fn serve_follow(&mut self, connection: ConnectionId, number: u32) {
        self.parts.follows.serve(FollowId { connection, number }, &mut self.cx);
    }

    /// The turn of a `read` or `list` has come in its connection's ready set.
    pub fn serve_page(&mut self, connection: ConnectionId, number: u32) {
        self.parts.pages.serve(connection, number, &mut self.cx);
    }

    /// A pool's member declines an offer, or leaves.
    pub fn pass(&mut self, connection: ConnectionId, pass: &Pass) {
        let (pools, holders) = self.parts.pools_and_holders();
        pools.pass(connection, pass, holders, &mut self.cx);
    }

    /// A client has reattached a batch, and reports how many of its holds are still deferred.
    pub fn report_deferred(&mut self, connection: ConnectionId, holds: u32) {
        self.parts.invitations.report_deferred(connection, holds, &mut self.parts.bindings, &mut self.cx);
    }

    /// A session's turn has come in one of the node's lanes.
    pub fn invite_batch(&mut self, session: SessionId) {
        self.parts.invitations.invite_batch(session, &mut self.parts.bindings, &mut self.cx);
    }

    /// Call when the node has heard of newer topics, so that the change does not wait for the next tick.
    pub fn topics_changed(&mut self) {
        if self.cx.term.is_announced() {
            self.parts.topics.propose_topics(&mut self.cx);
        }
    }

    /// Says in the log which limits the topics have `reached`, where that is news. Unless it `is_sure`, none is lifted.
    pub fn set_full(&mut self, reached: &BTreeMap<TopicId, Full>, is_sure: impl Fn(TopicId) -> bool) {
        self.parts.topics.set_full(reached, is_sure, &mut self.cx);
    }

    /// Begins the shard's part in the node's count of what each subject has stored.
    pub fn count_stored(&mut self) {
        self.parts.stored_count.begin(&mut self.cx);
        self.cx.timers.arm(super::context::timer_queue::Timer::StoredCount);
    }

    /// Tells the control group's leader that every shard has the topics of `version`, or later ones.
    pub fn confirm_topics(&mut self, version: u64) {
        self.parts.topics.confirm_topics(version, &mut self.cx);
    }

    /// Proposes the control group's next description.
    pub fn describe(&mut self, cluster: &Cluster) {
        self.parts.topics.describe(cluster, &mut self.cx);
    }

    /// Brings the node's count of dead channels up to date. Call it as the leadership begins.
    pub fn count_deaths(&mut self) {
        self.parts.deaths.update(&mut self.cx);
    }
}
