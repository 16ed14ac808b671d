//! Bringing a client's holds back after it has opened the shard, without making live traffic wait.
//!
//! A client may have millions of holds, and nearly all of them are idle. So it **defers** their reattaches, and the
//! leader **invites** them back, in this order:
//!
//! 1. A hold whose channel changes is named at once, by its fencing token.
//! 2. Holds whose channels have unread messages are named a batch at a time, in the node's urgent lane.
//! 3. The client is asked for a batch of any other holds, in the node's background lane.
//!
//! A session has one batch under way at most, so a slow client sets its own pace. The third step reaches every hold
//! in the end. If the leader fails to name a hold, that therefore costs time and never a promise.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use runnel_model::channel::Record;
use runnel_model::ids::{ConnectionId, GroupId, Map, SessionId, TopicId};
use runnel_model::storage::{JobId, Records};
use runnel_model::time::Instant;
use runnel_proto::Token;
use runnel_proto::wire::{Invite, event};

use super::holds::Holds;
use crate::context::{Load, ReadContext};
use crate::leader::admission::bindings::Bindings;
use crate::leader::context::LeaderContext;
use crate::leader::context::timer_queue::Timer;
use crate::leader::upkeep::sweep::Sweep;
use crate::state::SlotId;

/// With more queries than this waiting in a shard, reattaches are coming faster than their records can be loaded.
const BACKED_UP_QUERIES: usize = 256;
/// A shard that is backed up, or a node that is behind, invites holds this many times as slowly.
const SLOWDOWN: u32 = 8;
/// How many unread channels a shard looks up in the index in one tick.
const SWEEP_PAGE: usize = 256;

/// A session that is open and has deferred holds.
struct Deferral {
    connection: ConnectionId,
    /// How many holds the client last said were deferred.
    holds: u32,
    /// Whether the session waits for the leader in a lane. Otherwise the leader waits for its report.
    is_in_lane: bool,
}

#[derive(Default)]
pub struct Invitations {
    deferrals: Map<SessionId, Deferral>,
    /// Fencing tokens that have news and no hold, and have yet to be named to their sessions.
    unnamed: BTreeSet<(SessionId, Token)>,
    /// Fencing tokens that have been named since their sessions were opened.
    named: BTreeSet<(SessionId, Token)>,
    /// The sweeps that have yet to end, one for each group. They look for messages that were unread before this term,
    /// and begin when the first client defers its holds.
    sweeps: Option<VecDeque<Sweep>>,
}

fn tokens_of(session: SessionId) -> RangeInclusive<(SessionId, Token)> {
    (session, Token(0))..=(session, Token(u64::MAX))
}

impl Invitations {
    /// Whether any session has deferred holds.
    fn has_deferrals(&self) -> bool {
        !self.deferrals.is_empty()
    }

    /// Whether a sweep needs the next tick.
    pub fn is_sweeping(&self) -> bool {
        self.has_deferrals() && self.sweeps.as_ref().is_some_and(|sweeps| !sweeps.is_empty())
    }

    /// The connection of a session that has deferred holds.
    pub fn connection_of(&self, session: SessionId) -> Option<ConnectionId> {
        self.deferrals.get(&session).map(|deferral| deferral.connection)
    }

    /// Until when pools must leave a session's channels alone, because its holds may yet come back.
    /// A client is not counted as absent for as long as it is the leader that keeps it waiting, or as it is heard and has yet
    /// to report. Its reattaches may then be queued behind large sends.
    pub fn expected_until(&self, session: SessionId, bindings: &Bindings, cx: ReadContext) -> Instant {
        if self.is_in_lane(session) {
            return cx.now + cx.view.config.absence;
        }
        let deferred = bindings.get(session).map_or(Instant::ZERO, |it| it.expected_until);
        let reporting = self.connection_of(session).and_then(|id| cx.local.clients.all.get(&id));
        let heard_at = reporting.map_or(Instant::ZERO, |connection| connection.shared.heard_at.get());
        deferred.max(bindings.seen_at(session, cx.now).max(heard_at) + cx.view.config.absence)
    }

    fn is_in_lane(&self, session: SessionId) -> bool {
        self.deferrals.get(&session).is_some_and(|deferral| deferral.is_in_lane)
    }

    /// Drops the fencing tokens of sessions that have been forgotten.
    pub fn retain_sessions(&mut self, exists: impl Fn(SessionId) -> bool) {
        self.unnamed.retain(|&(session, _)| exists(session));
    }

    fn has_room(&self, limit: usize) -> bool {
        self.unnamed.len() + self.named.len() < limit
    }
}

impl Invitations {
    /// Takes the number of deferred holds from the `Open` of a session that has just been bound.
    pub fn begin_deferral(
        &mut self,
        session: SessionId,
        connection: ConnectionId,
        count: u32,
        holds: &Holds,
        bindings: &Bindings,
        cx: &mut LeaderContext,
    ) {
        if count > 0 {
            self.begin_sweeps(holds, bindings, cx);
            cx.timers.arm(Timer::UnreadSweep);
        }
        self.deferrals.insert(session, Deferral { connection, holds: count, is_in_lane: false });
        self.continue_deferral(session, count, cx);
    }

    /// A client has reattached a batch, and reports how many of its holds are still deferred.
    pub fn report_deferred(
        &mut self,
        connection: ConnectionId,
        holds: u32,
        bindings: &mut Bindings,
        cx: &mut LeaderContext,
    ) {
        if let Some((session, _)) = bindings.of(connection)
            && self.deferrals.contains_key(&session)
        {
            bindings.expect_until(session, cx.now + cx.view.config.absence);
            self.continue_deferral(session, holds, cx);
        }
    }

    fn continue_deferral(&mut self, session: SessionId, holds: u32, cx: &mut LeaderContext) {
        let member = (cx.shard, session);
        if holds == 0 {
            self.deferrals.remove(&session);
            for tokens in [&mut self.unnamed, &mut self.named] {
                tokens.extract_if(tokens_of(session), |_| true).for_each(drop);
            }
            return;
        }
        let deferral = self.deferrals.get_mut(&session).expect("the caller has just seen it");
        (deferral.holds, deferral.is_in_lane) = (holds, true);
        if self.unnamed.range(tokens_of(session)).next().is_some() {
            cx.local.urgent_lane.join(member);
        } else {
            cx.local.background_lane.join(member);
        }
    }

    /// A session has lost its connection. Its client may not have seen what was named, so that will be named again.
    pub fn interrupt_deferral(&mut self, session: SessionId, bindings: &mut Bindings, cx: &LeaderContext) {
        let expected_until = self.expected_until(session, bindings, cx.read());
        if self.deferrals.remove(&session).is_some() {
            self.unnamed.extend(self.named.extract_if(tokens_of(session), |_| true));
            bindings.expect_until(session, expected_until);
        }
    }

    /// A session's turn has come in one of the node's lanes.
    pub fn invite_batch(&mut self, session: SessionId, bindings: &mut Bindings, cx: &mut LeaderContext) {
        let Some(deferral) = self.deferrals.get_mut(&session).filter(|it| it.is_in_lane) else {
            return;
        };
        deferral.is_in_lane = false;
        let (config, now) = (&cx.view.config, cx.now);
        let unnamed = self.unnamed.extract_if(tokens_of(session), |_| true);
        let tokens: Vec<u64> = unnamed.take(config.invitation_batch as usize).map(|(_, it)| it.0).collect();
        self.named.extend(tokens.iter().map(|&token| (session, Token(token))));
        let others = if tokens.is_empty() { deferral.holds.min(config.invitation_batch) } else { 0 };

        let is_backed_up = cx.view.is_behind
            || cx.view.load > Load::Normal
            || cx.proposals.waiting_queries() > BACKED_UP_QUERIES;
        let count = tokens.len() as u32 + others;
        let cost = config.invitation_interval * count * if is_backed_up { SLOWDOWN } else { 1 };
        let lane = if others == 0 { &mut cx.local.urgent_lane } else { &mut cx.local.background_lane };
        lane.charge(cost, now);
        cx.local.background_lane.leave((cx.shard, session));
        cx.local.counters.holds_named += tokens.len() as u64;
        cx.local.counters.idle_holds_invited += u64::from(others);

        bindings.expect_until(session, now + config.absence);
        let invite = Invite { shard: cx.shard.0, tokens, others, wants_report: true };
        cx.local.clients.send(deferral.connection, event::Kind::Invite(invite));
    }

    /// Names each of a channel's fencing tokens that has no hold, because the channel has just changed.
    #[inline]
    pub fn invite_holders(
        &mut self,
        slot: SlotId,
        record: &Record,
        holds: &Holds,
        bindings: &Bindings,
        cx: &mut LeaderContext,
    ) {
        for cursor in &record.cursors {
            if cursor.is_held_by_session() && holds.find(&cx.state.table, slot, cursor.group).is_none() {
                self.name_now(cursor.session(), cursor.token(), bindings, cx);
            }
        }
    }

    /// Asks a client to reattach one hold ahead of all batches, if it may have deferred that hold.
    pub fn name_now(
        &mut self,
        session: SessionId,
        token: Token,
        bindings: &Bindings,
        cx: &mut LeaderContext,
    ) {
        let Some(connection) = self.connection_of(session).filter(|&id| cx.local.clients.has_room(id)) else {
            return self.name_later(session, token, bindings, cx);
        };
        self.unnamed.remove(&(session, token));
        if self.has_room(cx.view.config.invited_tokens) && !self.named.insert((session, token)) {
            return;
        }
        cx.local.counters.holds_named += 1;
        let invite = Invite { shard: cx.shard.0, tokens: vec![token.0], ..Invite::default() };
        cx.local.clients.send(connection, event::Kind::Invite(invite));
    }

    /// Has a hold named in one of its session's next batches, or when the session is next opened.
    pub fn name_later(
        &mut self,
        session: SessionId,
        token: Token,
        bindings: &Bindings,
        cx: &mut LeaderContext,
    ) {
        let has_all_holds = bindings.is_bound(session) && !self.deferrals.contains_key(&session);
        if has_all_holds
            || !self.has_room(cx.view.config.invited_tokens)
            || self.named.contains(&(session, token))
        {
            return;
        }
        self.unnamed.insert((session, token));
        if self.is_in_lane(session) {
            cx.local.urgent_lane.join((cx.shard, session));
        }
    }

    /// Finds the held channels with unread messages that are in the table, and begins to look for the rest.
    fn begin_sweeps(&mut self, holds: &Holds, bindings: &Bindings, cx: &mut LeaderContext) {
        if self.sweeps.is_some() {
            return;
        }
        let mut slots = cx.state.table.held_and_unread();
        slots.retain(|&slot| cx.state.summary.owns(cx.state.table.key(slot)));
        for slot in slots {
            self.name_unread(Some(slot), &cx.state.record(slot), holds, bindings, cx);
        }
        let topics = cx.state.summary.topics.iter().map(|eras| eras.topic());
        let sweeps = topics.flat_map(|topic| {
            topic.groups.iter().map(|group| Sweep::of_index(TopicId(topic.id), GroupId(group.id), cx.state))
        });
        self.sweeps = Some(sweeps.collect());
        self.ask_for_unread(cx);
    }

    pub fn ask_for_unread(&mut self, cx: &mut LeaderContext) {
        if let Some(sweep) = self.sweeps.as_mut().and_then(VecDeque::front_mut) {
            sweep.ask(SWEEP_PAGE, cx);
        }
    }

    /// Takes a page of a sweep, if it is for the invitations.
    pub fn unread_page(
        &mut self,
        job: JobId,
        page: &Records,
        holds: &Holds,
        bindings: &Bindings,
        cx: &mut LeaderContext,
    ) {
        let Some(sweeps) = &mut self.sweeps else { return };
        let Some(sweep) = sweeps.front_mut().filter(|sweep| sweep.awaits(job)) else { return };
        let (page, _) = sweep.take(page, cx);
        if sweeps.pop_front_if(|sweep| sweep.is_over()).is_some() {
            self.ask_for_unread(cx);
        }
        for (key, stored) in page.iter() {
            let slot = cx.state.table.peek(key);
            let bytes = &*slot.map_or(stored.into(), |slot| cx.state.table.encoded(slot));
            if let Ok(record) = cx.state.summary.record(key.topic, bytes) {
                self.name_unread(slot, &record, holds, bindings, cx);
            }
        }
    }

    fn name_unread(
        &mut self,
        slot: Option<SlotId>,
        record: &Record,
        holds: &Holds,
        bindings: &Bindings,
        cx: &mut LeaderContext,
    ) {
        for cursor in &record.cursors {
            let hold = slot.and_then(|slot| holds.find(&cx.state.table, slot, cursor.group));
            if cursor.is_held_by_session() && cursor.committed < record.last && hold.is_none() {
                self.name_later(cursor.session(), cursor.token(), bindings, cx);
            }
        }
    }
}
