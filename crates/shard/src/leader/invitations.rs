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

use super::Leading;
use super::sessions::Bindings;
use super::sweep::Sweep;
use crate::context::{Load, ReadContext};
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
    /// A client is not counted as absent for as long as it is the leader that keeps it waiting.
    pub fn expected_until(&self, session: SessionId, bindings: &Bindings, cx: ReadContext) -> Instant {
        if self.is_in_lane(session) {
            return cx.now + cx.view.config.absence;
        }
        let deferred = bindings.by_session.get(&session).map_or(Instant::ZERO, |it| it.expected_until);
        deferred.max(bindings.seen_at(session, cx.now) + cx.view.config.absence)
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

impl Leading<'_> {
    /// Takes the number of deferred holds from the `Open` of a session that has just been bound.
    pub(super) fn begin_deferral(&mut self, session: SessionId, connection: ConnectionId, holds: u32) {
        if holds > 0 {
            self.begin_sweeps();
        }
        self.leader.invitations.deferrals.insert(session, Deferral { connection, holds, is_in_lane: false });
        self.continue_deferral(session, holds);
    }

    /// A client has reattached a batch, and reports how many of its holds are still deferred.
    pub fn report_deferred(&mut self, connection: ConnectionId, holds: u32) {
        if let Some((session, binding)) = self.leader.bindings.of(connection)
            && self.leader.invitations.deferrals.contains_key(&session)
        {
            binding.expected_until = self.cx.now + self.cx.view.config.absence;
            self.continue_deferral(session, holds);
        }
    }

    fn continue_deferral(&mut self, session: SessionId, holds: u32) {
        let (invitations, member) = (&mut self.leader.invitations, (self.leader.shard, session));
        if holds == 0 {
            invitations.deferrals.remove(&session);
            for tokens in [&mut invitations.unnamed, &mut invitations.named] {
                tokens.extract_if(tokens_of(session), |_| true).for_each(drop);
            }
            return;
        }
        let deferral = invitations.deferrals.get_mut(&session).expect("the caller has just seen it");
        (deferral.holds, deferral.is_in_lane) = (holds, true);
        if invitations.unnamed.range(tokens_of(session)).next().is_some() {
            self.cx.local.urgent_lane.join(member);
        } else {
            self.cx.local.background_lane.join(member);
        }
    }

    /// A session has lost its connection. Its client may not have seen what was named, so that will be named again.
    pub(super) fn interrupt_deferral(&mut self, session: SessionId) {
        let invitations = &mut self.leader.invitations;
        let expected_until = invitations.expected_until(session, &self.leader.bindings, self.cx.read());
        if invitations.deferrals.remove(&session).is_some() {
            invitations.unnamed.extend(invitations.named.extract_if(tokens_of(session), |_| true));
            self.leader.bindings.by_session.entry(session).or_default().expected_until = expected_until;
        }
    }

    /// A session's turn has come in one of the node's lanes.
    pub fn invite_batch(&mut self, session: SessionId) {
        let invitations = &mut self.leader.invitations;
        let Some(deferral) = invitations.deferrals.get_mut(&session).filter(|it| it.is_in_lane) else {
            return;
        };
        deferral.is_in_lane = false;
        let (config, now) = (&self.cx.view.config, self.cx.now);
        let unnamed = invitations.unnamed.extract_if(tokens_of(session), |_| true);
        let tokens: Vec<u64> = unnamed.take(config.invitation_batch as usize).map(|(_, it)| it.0).collect();
        invitations.named.extend(tokens.iter().map(|&token| (session, Token(token))));
        let others = if tokens.is_empty() { deferral.holds.min(config.invitation_batch) } else { 0 };

        let is_backed_up = self.cx.view.is_behind
            || self.cx.view.load > Load::Normal
            || self.leader.batches.waiting_queries() > BACKED_UP_QUERIES;
        let count = tokens.len() as u32 + others;
        let cost = config.invitation_interval * count * if is_backed_up { SLOWDOWN } else { 1 };
        let lane =
            if others == 0 { &mut self.cx.local.urgent_lane } else { &mut self.cx.local.background_lane };
        lane.charge(cost, now);
        self.cx.local.background_lane.leave((self.leader.shard, session));
        self.cx.local.counters.holds_named += tokens.len() as u64;
        self.cx.local.counters.idle_holds_invited += u64::from(others);

        self.leader.bindings.by_session.entry(session).or_default().expected_until = now + config.absence;
        let invite = Invite { shard: self.leader.shard.0, tokens, others, wants_report: true };
        self.cx.local.clients.send(deferral.connection, event::Kind::Invite(invite));
    }

    /// Names each of a channel's fencing tokens that has no hold, because the channel has just changed.
    #[inline]
    pub(super) fn invite_holders(&mut self, slot: SlotId, record: &Record) {
        for cursor in &record.cursors {
            if cursor.is_held_by_session()
                && self.leader.holds.find(&self.state.table, slot, cursor.group).is_none()
            {
                self.name_now(cursor.session, cursor.token);
            }
        }
    }

    /// Asks a client to reattach one hold ahead of all batches, if it may have deferred that hold.
    pub(super) fn name_now(&mut self, session: SessionId, token: Token) {
        let invitations = &mut self.leader.invitations;
        let Some(connection) =
            invitations.connection_of(session).filter(|&id| self.cx.local.clients.has_room(id))
        else {
            return self.name_later(session, token);
        };
        invitations.unnamed.remove(&(session, token));
        if invitations.has_room(self.cx.view.config.invited_tokens)
            && !invitations.named.insert((session, token))
        {
            return;
        }
        self.cx.local.counters.holds_named += 1;
        let invite = Invite { shard: self.leader.shard.0, tokens: vec![token.0], ..Invite::default() };
        self.cx.local.clients.send(connection, event::Kind::Invite(invite));
    }

    /// Has a hold named in one of its session's next batches, or when the session is next opened.
    pub(super) fn name_later(&mut self, session: SessionId, token: Token) {
        let invitations = &mut self.leader.invitations;
        let has_all_holds =
            self.leader.bindings.is_bound(session) && !invitations.deferrals.contains_key(&session);
        if has_all_holds
            || !invitations.has_room(self.cx.view.config.invited_tokens)
            || invitations.named.contains(&(session, token))
        {
            return;
        }
        invitations.unnamed.insert((session, token));
        if invitations.is_in_lane(session) {
            self.cx.local.urgent_lane.join((self.leader.shard, session));
        }
    }

    /// Finds the held channels with unread messages that are in the table, and begins to look for the rest.
    fn begin_sweeps(&mut self) {
        if self.leader.invitations.sweeps.is_some() {
            return;
        }
        for slot in self.state.table.held_and_unread() {
            self.name_unread(Some(slot), &self.state.record(slot));
        }
        let topics = self.state.summary.topics.iter().map(|eras| eras.topic());
        let sweeps = topics.flat_map(|topic| {
            topic.groups.iter().map(|group| Sweep::of_index(TopicId(topic.id), GroupId(group.id), self.state))
        });
        self.leader.invitations.sweeps = Some(sweeps.collect());
        self.ask_for_unread();
    }

    pub(super) fn ask_for_unread(&mut self) {
        if let Some(sweep) = self.leader.invitations.sweeps.as_mut().and_then(VecDeque::front_mut) {
            sweep.ask(SWEEP_PAGE, self.leader.shard, self.state, &mut self.cx);
        }
    }

    /// Takes a page of a sweep, if it is for the invitations.
    pub(super) fn unread_page(&mut self, job: JobId, page: &Records) {
        let Some(sweeps) = &mut self.leader.invitations.sweeps else { return };
        let Some(sweep) = sweeps.front_mut().filter(|sweep| sweep.awaits(job)) else { return };
        let (page, _) = sweep.take(page, self.leader.shard, self.state, &mut self.cx);
        if sweeps.pop_front_if(|sweep| sweep.is_over()).is_some() {
            self.ask_for_unread();
        }
        for (key, stored) in page.iter() {
            let slot = self.state.table.peek(key);
            let bytes = slot.map_or(stored, |slot| self.state.table.get(slot).1);
            if let Ok(record) = self.state.summary.record(key.topic, bytes) {
                self.name_unread(slot, &record);
            }
        }
    }

    fn name_unread(&mut self, slot: Option<SlotId>, record: &Record) {
        for cursor in &record.cursors {
            let hold = slot.and_then(|slot| self.leader.holds.find(&self.state.table, slot, cursor.group));
            if cursor.is_held_by_session() && cursor.committed < record.last && hold.is_none() {
                self.name_later(cursor.session, cursor.token);
            }
        }
    }
}
