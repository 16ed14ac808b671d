//! Worker pools: offering the channels that have unread messages and no holder to members with room.
//!
//! An offer binds nobody. The member takes it with an attach that succeeds only if the channel's token
//! is still the one that was offered and its holder is still absent, so whatever is wrong or stale here
//! costs time and never a promise.
//! What must not happen is that a channel is forgotten: each is either in its pools' [`Waiting`], or
//! will be met by a sweep of the index's unread channels.

mod members;
mod waiting;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use runnel_model::channel::{Cursor, Key, Record};
use runnel_model::ids::{ConnectionId, GroupId, SubjectId, TopicId};
use runnel_model::storage::{JobId, Records};
use runnel_model::time::Instant;
use runnel_proto::wire::{Empty, Offer, Pass, Rejoin, answer, event};
use runnel_proto::{Code, Error, Token};

use super::reply_to::ReplyTo;
use super::sweep::Sweep;
use super::{Leader, Leading};
use crate::state::SlotId;
use crate::timer::Due;
use members::{MemberId, Members};
use waiting::{Age, Candidate, Isolation, Now, Waiting};

/// Each change of a channel is held against every pool of its shard.
const MAX_POOLS: usize = 256;
/// So many more are only for subjects that have begun fewer than [`MODEST_POOLS`], so that one can't lock the others out.
const SPARE_POOLS: usize = 64;
const MODEST_POOLS: usize = 4;
/// So many more are kept without members, for the sake of the order in which their channels wait.
const MAX_IDLE_POOLS: usize = 64;
/// How many members one connection can have in one shard.
const MAX_MEMBERS: usize = 256;
/// An offer that has not been answered for this long is made to another member as well.
const OFFER_TIMEOUT: Duration = Duration::from_millis(200);

/// A new pool makes no offer while its first sweep may still find older channels, but waits no longer than this.
const SORTING_TIMEOUT: Duration = Duration::from_millis(200);

/// The channels that a pool is for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scope {
    pub topic: TopicId,
    pub group: GroupId,
    pub prefix: Bytes,
}

impl Scope {
    #[inline]
    fn covers(&self, key: Key) -> bool {
        key.topic == self.topic && key.name.starts_with(&self.prefix)
    }
}

struct Offered {
    number: u64,
    to: MemberId,
    channel: Bytes,
    at: Instant,
}

/// It lasts for as long as it has members or channels that wait. If its sweep began afresh with each worker, a worker that
/// lives for less than one round would never get past the first names.
pub struct Pool {
    scope: Scope,
    /// The subject of its first member.
    founder: SubjectId,
    members: Members,
    waiting: Waiting,
    /// The offers of the last [`OFFER_TIMEOUT`].
    offers: VecDeque<Offered>,
    sweep: Option<Sweep>,
    began_at: Instant,
    /// What [`Pools::departures`] was when a member last left.
    last_departure: u64,
}

impl Pool {
    fn is_idle(&self) -> bool {
        self.members.is_empty()
    }
}

#[derive(Default)]
pub struct Pools {
    all: Vec<Pool>,
    offers: u64,
    /// How many members have left.
    departures: u64,
    /// The channels of sweeps' pages that a checkpoint has overtaken. Each is pinned until its record is loaded.
    reloading: VecDeque<SlotId>,
}

impl Pools {
    /// When to withdraw unanswered offers, make new ones, and drop the pools that are no longer needed.
    pub fn due(&self) -> Due {
        if self.has_members() {
            Due::EveryTick
        } else {
            Due::lazy_if(!self.is_empty() || !self.reloading.is_empty())
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    fn with_members(&self) -> impl Iterator<Item = &Pool> {
        self.all.iter().filter(|pool| !pool.is_idle())
    }

    #[inline]
    pub fn has_members(&self) -> bool {
        self.with_members().next().is_some()
    }

    /// Whether that pool has members.
    pub fn has(&self, scope: &Scope) -> bool {
        self.with_members().any(|pool| pool.scope == *scope)
    }

    fn has_room_for(&self, subject: SubjectId) -> bool {
        let founded = || self.with_members().filter(|pool| pool.founder == subject).count();
        let count = self.with_members().count();
        count < MAX_POOLS
            || count < MAX_POOLS + SPARE_POOLS && subject != SubjectId::NO_TOKEN && founded() < MODEST_POOLS
    }

    fn of(&mut self, member: MemberId) -> Option<&mut Pool> {
        self.all.iter_mut().find(|pool| pool.members.contains(member))
    }

    /// Whether one of a connection's `members` is for this channel, and has said that it keeps its loans alive.
    pub fn keeps_alive(&self, connection: ConnectionId, members: &[u64], key: Key, group: GroupId) -> bool {
        let mut pools = self.all.iter().filter(|pool| pool.scope.group == group && pool.scope.covers(key));
        pools.any(|pool| members.iter().any(|&member| pool.members.keeps_alive((connection, member))))
    }

    /// A member has answered an offer with an attach, which may yet be refused.
    pub fn answered(&mut self, member: MemberId) {
        self.of(member).into_iter().for_each(|pool| pool.members.answered(member, false));
    }

    /// Keeps a channel from being offered while a member's attach is on its way through the log.
    pub fn take(&mut self, key: Key, group: GroupId) {
        self.covering(key, group).for_each(|waiting| waiting.take(key.name));
    }

    /// Drops whatever is known of a channel, since its attach has been applied or its hold has begun.
    #[inline]
    pub fn forget(&mut self, key: Key, group: GroupId) {
        self.covering(key, group).for_each(|waiting| waiting.remove(key.name));
    }

    #[inline]
    fn covering(&mut self, key: Key, group: GroupId) -> impl Iterator<Item = &mut Waiting> {
        let pools =
            self.all.iter_mut().filter(move |pool| pool.scope.group == group && pool.scope.covers(key));
        pools.map(|pool| &mut pool.waiting)
    }

    /// What they were offered goes to others at once.
    pub fn remove_members(&mut self, ids: impl IntoIterator<Item = MemberId>) {
        for id in ids {
            self.departures += 1;
            let departure = self.departures;
            let Some(pool) = self.of(id) else { continue };
            pool.members.remove(id);
            pool.last_departure = departure;
            for offer in pool.offers.iter().filter(|offer| offer.to == id) {
                pool.waiting.withdraw(&offer.channel, offer.number);
            }
        }
        self.drop_idle();
    }

    /// Drops the pools without members that have no order to keep, and those beyond the limit that have been idle longest.
    fn drop_idle(&mut self) {
        self.all.retain(|pool| !pool.is_idle() || pool.sweep.is_some() || !pool.waiting.is_empty());
        while self.all.len() - self.with_members().count() > MAX_IDLE_POOLS {
            let oldest = self.all.iter().filter(|pool| pool.is_idle()).map(|pool| pool.last_departure).min();
            self.all.retain(|pool| !pool.is_idle() || Some(pool.last_departure) != oldest);
        }
    }
}

impl Leading<'_> {
    /// Makes a member, or says that one has room again. Offers go ahead of the answer.
    pub(super) fn join(
        &mut self,
        reply_to: ReplyTo,
        scope: Scope,
        member: u64,
        room: u32,
        keeps_alive: bool,
    ) {
        match self.admit_member((reply_to.connection, member), scope, room, keeps_alive) {
            Ok(()) => {
                self.lend();
                self.answer(reply_to.connection, reply_to.number, answer::Kind::Done(Empty {}));
            }
            Err(error) => self.refuse(reply_to.connection, reply_to.number, error),
        }
    }

    fn admit_member(
        &mut self,
        id: MemberId,
        scope: Scope,
        room: u32,
        keeps_alive: bool,
    ) -> Result<(), Error> {
        let topic = self.state.summary.eras(scope.topic).ok_or(Code::UnknownTopic)?.topic();
        if !topic.groups.iter().any(|group| group.id == scope.group.0) {
            return Err(Code::UnknownGroup.into());
        }
        let pools = &mut self.leader.pools;
        if pools.of(id).is_some_and(|pool| pool.scope != scope) {
            return Err(Error::new(Code::BadRequest, "that member's number is in use in another pool"));
        }
        let binding = self.leader.bindings.of(id.0).expect("it is bound").1;
        let (numbers, founder) = (&mut binding.members, binding.subject);
        let is_new = !numbers.contains(&id.1);
        if is_new && numbers.len() >= MAX_MEMBERS || !pools.has(&scope) && !pools.has_room_for(founder) {
            let message =
                format!("there can be {MAX_POOLS} pools, and a client can have {MAX_MEMBERS} members");
            return Err(Error::new(Code::LimitReached, message));
        }
        numbers.extend(is_new.then_some(id.1));
        if !pools.all.iter().any(|pool| pool.scope == scope) {
            pools.all.push(Pool {
                scope: scope.clone(),
                founder,
                members: Members::default(),
                waiting: Waiting::new(self.cx.view.config.pool_channels),
                offers: VecDeque::new(),
                sweep: None,
                began_at: self.cx.now,
                last_departure: 0,
            });
        }
        if let Some(pool) = pools.all.iter_mut().find(|pool| pool.scope == scope) {
            if pool.is_idle() {
                pool.founder = founder;
            }
            pool.members.join(id, room, keeps_alive, self.cx.local.random() as u32);
        }
        Ok(())
    }

    /// A member declines an offer, or leaves.
    pub fn pass(&mut self, connection: ConnectionId, pass: &Pass) {
        let id = (connection, pass.member);
        let Some(pool) = self.leader.pools.of(id) else { return };
        // A member with an isolated loan keeps its room, so it would be offered the same channel again at once.
        if let Some(declined) = pool.waiting.candidate(&pass.channel).filter(|_| pass.has_isolated) {
            pool.members.declines(id, declined.isolation, self.cx.now + OFFER_TIMEOUT);
        }
        self.cx.local.counters.offers_withdrawn +=
            u64::from(pool.waiting.withdraw(&pass.channel, pass.offer));
        pool.members.answered(id, !pass.has_isolated);
        if pass.leave {
            self.dismiss_member(id);
        }
        self.lend();
    }

    fn dismiss_member(&mut self, id: MemberId) {
        self.leader.pools.remove_members([id]);
        self.leader.bindings.of(id.0).expect("it is bound").1.members.retain(|&number| number != id.1);
    }

    /// Ends the pools of groups that are no more. Their members find out why when they join again.
    pub(super) fn end_pools(&mut self, groups: &[GroupId]) {
        let ended = self.leader.pools.all.iter().filter(|pool| groups.contains(&pool.scope.group));
        for id in ended.flat_map(|pool| pool.members.ids()).collect::<Vec<_>>() {
            self.dismiss_member(id);
            self.cx
                .local
                .clients
                .send(id.0, event::Kind::Rejoin(Rejoin { shard: self.leader.shard.0, member: id.1 }));
        }
        self.leader.pools.all.retain(|pool| !groups.contains(&pool.scope.group));
    }

    /// Call whenever a channel's record has changed, or a hold on it has ended.
    #[inline]
    pub(super) fn reconsider(&mut self, slot: SlotId, record: &Record) {
        if !self.leader.pools.is_empty() {
            self.tell_pools(slot, record, false);
        }
    }

    /// Returns the channel of an untaken loan to its old place. At the back, it might be borrowed ahead by
    /// one short-lived worker after another, and never reach an application.
    pub(super) fn put_back(&mut self, key: Key, group: GroupId, slot: SlotId, record: &Record) {
        let Some(candidate) = self.candidate(key.topic, record, Some(slot), group) else { return };
        let now = self.now();
        for waiting in self.leader.pools.covering(key, group) {
            waiting.put_back(key.name, candidate, now);
        }
    }

    fn tell_pools(&mut self, slot: SlotId, record: &Record, is_swept: bool) {
        let (now, key) = (self.now(), self.state.table.get(slot).0);
        for at in 0..self.leader.pools.all.len() {
            let scope = &self.leader.pools.all[at].scope;
            if scope.covers(key) {
                let candidate = self.candidate(key.topic, record, Some(slot), scope.group);
                self.leader.pools.all[at].waiting.set(key.name, candidate, now, is_swept);
            }
        }
    }

    fn now(&mut self) -> Now {
        Now { time: self.time(), instant: self.cx.now }
    }

    pub(super) fn is_last_attempt(&self, topic: TopicId, cursor: &Cursor) -> bool {
        self.state.summary.eras(topic).is_some_and(|eras| cursor.is_last_attempt(eras.topic()))
    }

    fn candidate(
        &self,
        topic: TopicId,
        record: &Record,
        slot: Option<SlotId>,
        group: GroupId,
    ) -> Option<Candidate> {
        let cursor =
            record.cursor(group).filter(|cursor| cursor.committed < record.last && !cursor.parked)?;
        if slot.is_some_and(|slot| self.leader.holds.find(&self.state.table, slot, group).is_some()) {
            return None;
        }
        let isolation = match cursor.needs_isolation() {
            false => Isolation::Ordinary,
            true if self.is_last_attempt(topic, cursor) => Isolation::LastAttempt,
            true => Isolation::Isolated,
        };
        let (patience, age) =
            (cursor.patience(), Age { since: record.waits_since(cursor), life: record.life });
        if cursor.is_leased() {
            let open_at = cursor.open_at().max(cursor.lapses_at);
            return Some(Candidate {
                token: cursor.token,
                session: None,
                absent_until: Instant::ZERO,
                open_at,
                isolation,
                patience,
                age,
            });
        }
        // A token without a hold is one whose attach has yet to be answered, or whose holder may be back.
        let left = self
            .cx
            .view
            .config
            .absence
            .saturating_sub(self.leader.bindings.away_for(cursor.session, self.cx.now));
        let absent_until = if cursor.token == Token(0) { Instant::ZERO } else { self.cx.now + left };
        let session = cursor.is_held_by_session().then_some(cursor.session);
        Some(Candidate {
            token: cursor.token,
            session,
            absent_until,
            open_at: cursor.open_at(),
            isolation,
            patience,
            age,
        })
    }

    /// Whether a borrow must be refused because the holder whose fencing token was `offered` may still come back.
    ///
    /// The offer proves nothing. It may be old or an earlier leader's, and a holder keeps its token when it comes back.
    pub(super) fn expects_holder(&mut self, key: Key, group: GroupId, offered: Token) -> bool {
        if offered == Token(0) {
            return false;
        }
        let Leader { pools, invitations, bindings, holds, .. } = &mut *self.leader;
        let mut candidates = pools.covering(key, group).filter_map(|waiting| waiting.candidate(key.name));
        // The token may be any session's then. The channel will be offered again if it can be lent.
        let Some(candidate) = candidates.find(|it| it.token == offered) else { return true };
        candidate.session.is_some_and(|session| {
            let is_requested = self.state.table.peek(key).is_some_and(|slot| holds.is_requested(slot, group));
            // After a pause, the holder may only be waiting to be heard.
            let until = invitations
                .expected_until(session, bindings, self.cx.read())
                .max(self.cx.view.pause_grace_until);
            is_requested || self.cx.now < until
        })
    }

    /// Makes every offer that can be made, and keeps the sweeps going.
    pub(super) fn lend(&mut self) {
        for at in 0..self.leader.pools.all.len() {
            self.end_sorting(at);
            self.continue_sweep(at);
            let now = self.now();
            let Leader { shard, pools: Pools { all, offers, .. }, invitations, bindings, .. } =
                &mut *self.leader;
            let pool = &mut all[at];
            if pool.waiting.is_sorting && now.instant < pool.began_at + SORTING_TIMEOUT {
                continue;
            }
            while pool.members.in_turn().next().is_some() && pool.waiting.has_any(|_| true) {
                pool.waiting.skip_expected(now, |session| {
                    invitations.expected_until(session, bindings, self.cx.read())
                });
                let takes = |id, kind| pool.members.takes(id, kind, now.instant);
                let has_work = |&id: &MemberId| pool.waiting.has_any(|kind| takes(id, kind));
                let Some(id) = pool.members.in_turn().find(has_work) else { break };
                let Some((channel, candidate, overdue_at)) =
                    pool.waiting.offer(*offers + 1, |kind| takes(id, kind))
                else {
                    break;
                };
                *offers += 1;
                self.cx.local.counters.offers += 1;
                pool.members.offered(id);
                pool.offers.push_back(Offered {
                    number: *offers,
                    to: id,
                    channel: channel.clone(),
                    at: self.cx.now,
                });
                let offer = Offer {
                    shard: shard.0,
                    member: id.1,
                    channel,
                    token: candidate.token.0,
                    offer: *offers,
                    isolated: candidate.isolation != Isolation::Ordinary,
                    last_attempt: candidate.isolation == Isolation::LastAttempt,
                    overdue: now.instant >= overdue_at,
                };
                self.cx.local.clients.send(id.0, event::Kind::Offer(offer));
            }
        }
    }

    pub(super) fn tick_pools(&mut self) {
        self.take_reloaded();
        self.leader.pools.drop_idle();
        let (both, now) = (self.now(), self.cx.now);
        for pool in &mut self.leader.pools.all {
            while let Some(offer) = pool.offers.pop_front_if(|offer| now >= offer.at + OFFER_TIMEOUT) {
                self.cx.local.counters.offers_withdrawn +=
                    u64::from(pool.waiting.withdraw(&offer.channel, offer.number));
            }
            // After a pause, absent holders may only be waiting to be heard.
            if now >= self.cx.view.pause_grace_until {
                pool.waiting.wake(both);
            }
        }
        self.lend();
    }

    /// From the end of its first sweep on, a pool sees for itself in which order channels come.
    fn end_sorting(&mut self, at: usize) {
        let Pools { all, reloading, .. } = &mut self.leader.pools;
        let Pool { sweep, waiting, .. } = &mut all[at];
        if sweep.is_none() && waiting.sweep_at != Some(0) && reloading.is_empty() {
            waiting.is_sorting = false;
        }
    }

    fn continue_sweep(&mut self, at: usize) {
        let Pool { sweep, waiting, members, .. } = &self.leader.pools.all[at];
        let has_nothing_to_find = sweep.is_none() && waiting.sweep_at.is_none();
        if has_nothing_to_find || members.is_empty() || !self.leader.pools.reloading.is_empty() {
            return;
        }
        let time = self.time();
        let pool = &mut self.leader.pools.all[at];
        let Some(room) = pool.waiting.room_for_sweep(pool.sweep.is_none()) else {
            return pool.waiting.is_sorting = false;
        };
        let Scope { topic, group, ref prefix } = pool.scope;
        if pool.sweep.is_none() && pool.waiting.sweep_at.take_if(|at| *at <= time).is_some() {
            let (sweep, unsaved) = Sweep::begin(topic, prefix.clone(), Some(group), self.state);
            pool.sweep = Some(sweep);
            self.cx.local.counters.sweeps += 1;
            self.swept(at, &unsaved);
        }
        if let Some(sweep) = &mut self.leader.pools.all[at].sweep {
            sweep.ask(room, self.leader.shard, self.state, &mut self.cx);
        }
    }

    /// Takes a page of a sweep, if it is for a pool.
    pub(super) fn pool_page(&mut self, job: JobId, page: &Records) {
        let awaits = |pool: &Pool| pool.sweep.as_ref().is_some_and(|sweep| sweep.awaits(job));
        let Some(at) = self.leader.pools.all.iter().position(awaits) else { return };
        let sweep = &mut self.leader.pools.all[at].sweep;
        let (page, is_current) = sweep.as_mut().expect("it awaits the page").take(
            page,
            self.leader.shard,
            self.state,
            &mut self.cx,
        );
        sweep.take_if(|sweep| sweep.is_over());
        if is_current {
            self.swept(at, &page);
        } else {
            // An outdated record would overwrite what the pool has heard since.
            self.leader.pools.reloading.extend(page.iter().map(|(key, _)| self.state.table.pin(key)));
            self.take_reloaded();
        }
        self.lend();
    }

    fn take_reloaded(&mut self) {
        while let Some(slot) = self.leader.pools.reloading.pop_front_if(|it| self.state.table.is_loaded(*it))
        {
            self.tell_pools(slot, &self.state.record(slot), true);
            self.state.table.unpin(slot);
        }
    }

    pub(super) fn drop_pools(&mut self) {
        for slot in std::mem::take(&mut self.leader.pools).reloading {
            self.state.table.unpin(slot);
        }
    }

    fn swept(&mut self, at: usize, records: &Records) {
        let (group, now) = (self.leader.pools.all[at].scope.group, self.now());
        for (key, stored) in records.iter() {
            let slot = self.state.table.peek(key);
            let bytes = slot.map_or(stored, |slot| self.state.table.get(slot).1);
            let record = self.state.summary.record(key.topic, bytes).ok();
            let candidate = record.and_then(|record| self.candidate(key.topic, &record, slot, group));
            self.leader.pools.all[at].waiting.set(key.name, candidate, now, true);
        }
    }
}
