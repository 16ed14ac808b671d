//! Worker pools: offering the channels that have unread messages and no holder to members with room.
//!
//! An offer binds nobody. The member takes it with an attach that succeeds only if the channel's token
//! is still the one that was offered and its holder is still absent, so whatever is wrong or stale here
//! costs time and never a promise.
//! What must not happen is that a channel is forgotten: each is either in its pools' [`Waiting`], or
//! will be met by a sweep of the index's unread channels.

pub(super) mod departures;
pub(super) mod loans;
mod members;
pub(super) mod recalls;
pub(super) mod stragglers;
mod waiting;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use runnel_model::channel::{Key, Record};
use runnel_model::ids::{ConnectionId, GroupId, LogTime, Map, SubjectId, TopicId};
use runnel_model::storage::{JobId, Records};
use runnel_model::time::Instant;
use runnel_proto::wire::{Empty, Offer, Pass, PoolCensus, Rejoin, answer, event};
use runnel_proto::{Code, Error, Token};

use super::context::LeaderContext;
use super::context::query::{JoinCall, Scope};
use super::context::timer_queue::Timer;
use super::delivery::holders::Holders;
use super::upkeep::sweep::Sweep;
use crate::state::{SlotId, Subject};
use crate::timer::Due;
use members::{MemberId, Members};
use stragglers::Job;
use waiting::{Age, Candidate, Now, Waiting};

/// Each change of a channel is held against every pool of its shard.
const MAX_POOLS: usize = 256;
/// So many more are only for subjects that have begun fewer than [`MODEST_POOLS`], so that one can't lock the others out.
const SPARE_POOLS: usize = 64;
const MODEST_POOLS: usize = 4;
/// So many more are kept without members, for the sake of the order in which their channels wait.
const MAX_IDLE_POOLS: usize = 64;
/// Of so many more, only the name is kept at which their next first sweep begins.
const MAX_BOOKMARKS: usize = 4_096;
/// How many members one connection can have in one shard.
const MAX_MEMBERS: usize = 256;
/// An offer that has not been answered for this long is made to another member as well.
const OFFER_TIMEOUT: Duration = Duration::from_millis(200);

/// A new pool makes no offer while its first sweep may still find older channels, but waits no longer than this.
const SORTING_TIMEOUT: Duration = Duration::from_millis(200);

struct Offered {
    number: u64,
    to: MemberId,
    channel: Bytes,
    at: Instant,
}

/// It lasts for as long as it has members or channels that wait. If its sweep began afresh with each worker, a worker that
/// lives for less than one round would never get past the first names.
struct Pool {
    scope: Scope,
    /// The subject of its first member.
    founder: SubjectId,
    members: Members,
    waiting: Waiting,
    /// The offers of the last [`OFFER_TIMEOUT`].
    offers: VecDeque<Offered>,
    sweep: Option<Sweep>,
    /// Until its first sweep has begun: the name after which that does.
    begins_after: Option<Bytes>,
    /// How far its sweep had got at its first offer, which went to the oldest channel up to there.
    first_offer_after: Option<Bytes>,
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
    /// Where the sweeps of dropped pools go on. They might never get past the first names otherwise.
    bookmarks: VecDeque<(Scope, Bytes)>,
    /// The numbers of each connection's members.
    by_connection: Map<ConnectionId, Vec<u64>>,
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

    /// Adds this shard's pools to the census of their groups.
    pub fn add_to(&self, census: &mut BTreeMap<(TopicId, GroupId), PoolCensus>) {
        for pool in self.with_members() {
            let sum = census.entry((pool.scope.topic, pool.scope.group)).or_default();
            sum.members = sum.members.max(pool.members.ids().count() as u64);
            sum.queued_channels += pool.waiting.ready_count() as u64;
        }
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

    fn numbers_of(&self, connection: ConnectionId) -> &[u64] {
        self.by_connection.get(&connection).map_or(&[], Vec::as_slice)
    }

    pub fn has_members_on(&self, connection: ConnectionId) -> bool {
        !self.numbers_of(connection).is_empty()
    }

    /// Whether one of a connection's members is for this channel, and has said that it keeps its loans alive.
    pub fn keeps_alive(&self, connection: ConnectionId, key: Key, group: GroupId) -> bool {
        let mut pools = self.all.iter().filter(|pool| pool.scope.group == group && pool.scope.covers(key));
        let numbers = self.numbers_of(connection);
        pools.any(|pool| {
            numbers.iter().any(|&number| pool.members.keeps_alive(MemberId { connection, number }))
        })
    }

    /// A member has answered an offer with an attach, which may yet be refused.
    pub fn answered(&mut self, connection: ConnectionId, number: u64) {
        let id = MemberId { connection, number };
        if let Some(pool) = self.of(id) {
            pool.members.answered(id, false);
        }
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

    pub fn remove_members_of(&mut self, connection: ConnectionId) {
        let numbers = self.by_connection.remove(&connection).unwrap_or_default();
        self.remove_members(numbers.into_iter().map(|number| MemberId { connection, number }));
    }

    /// What they were offered goes to others at once.
    fn remove_members(&mut self, ids: impl IntoIterator<Item = MemberId>) {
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
            for pool in self.all.extract_if(.., |pool| pool.is_idle() && Some(pool.last_departure) == oldest)
            {
                let after = pool.first_offer_after.filter(|name| !name.is_empty());
                self.bookmarks.extend(after.map(|name| (pool.scope, name)));
            }
            self.bookmarks.drain(..self.bookmarks.len().saturating_sub(MAX_BOOKMARKS));
        }
    }
}

impl Pools {
    /// Makes a member, or says that one has room again. Offers go ahead of the answer.
    pub fn join(
        &mut self,
        JoinCall { reply_to, scope, member, room, keeps_alive, stands_for }: JoinCall,
        holders: Holders,
        cx: &mut LeaderContext,
    ) {
        let id = MemberId { connection: reply_to.connection, number: member };
        if let Err(error) = self.admit_member(id, scope, room, keeps_alive, holders, cx) {
            return cx.refuse(reply_to.connection, reply_to.number, error);
        }
        let size = self.of(id).filter(|_| stands_for != 0).map(|pool| {
            pool.members.weigh(id, stands_for);
            pool.members.size()
        });
        self.lend(holders, cx);
        let answer = size.map_or(answer::Kind::Done(Empty {}), answer::Kind::PoolSize);
        cx.answer(reply_to.connection, reply_to.number, answer);
    }

    /// How many members all pools have together.
    pub fn member_count(&self) -> usize {
        self.by_connection.values().map(|numbers| numbers.len()).sum()
    }

    fn admit_member(
        &mut self,
        id: MemberId,
        scope: Scope,
        room: u32,
        keeps_alive: bool,
        holders: Holders,
        cx: &mut LeaderContext,
    ) -> Result<(), Error> {
        let topic = cx.state.summary.eras(scope.topic).ok_or(Code::UnknownTopic)?.topic();
        if !topic.groups.iter().any(|group| group.id == scope.group.0) {
            return Err(Code::UnknownGroup.into());
        }

        if self.of(id).is_some_and(|pool| pool.scope != scope) {
            return Err(Error::new(Code::BadRequest, "that member's number is in use in another pool"));
        }
        let founder = holders.bindings.of(id.connection).expect("it is bound").1.subject;
        let numbers = self.numbers_of(id.connection);
        let is_new = !numbers.contains(&id.number);
        if is_new && numbers.len() >= MAX_MEMBERS || !self.has(&scope) && !self.has_room_for(founder) {
            let message =
                format!("there can be {MAX_POOLS} pools, and a client can have {MAX_MEMBERS} members");
            return Err(Error::new(Code::LimitReached, message));
        }
        self.by_connection.entry(id.connection).or_default().extend(is_new.then_some(id.number));
        if !self.all.iter().any(|pool| pool.scope == scope) {
            let bookmark = self.bookmarks.iter().position(|(of, _)| *of == scope);
            self.all.push(Pool {
                scope: scope.clone(),
                founder,
                members: Members::default(),
                waiting: Waiting::new(cx.view.config.pool_channels),
                offers: VecDeque::new(),
                sweep: None,
                begins_after: bookmark.and_then(|at| self.bookmarks.remove(at)).map(|(_, name)| name),
                first_offer_after: None,
                began_at: cx.now,
                last_departure: 0,
            });
        }
        if let Some(pool) = self.all.iter_mut().find(|pool| pool.scope == scope) {
            if pool.is_idle() {
                pool.founder = founder;
            }
            pool.members.join(id, room, keeps_alive, cx.local.random() as u32);
            cx.timers.arm(Timer::Pools);
        }
        if is_new {
            self.share_room(cx);
        }
        Ok(())
    }

    /// Shares the node's room for waiting channels among the shards that it leads, then among the subjects whose pools have
    /// a backlog, and then among those pools. That also bounds the pages that sweeps have on their way.
    fn share_room(&mut self, cx: &mut LeaderContext) {
        let mut backlogs: Map<SubjectId, usize> = Map::default();
        for pool in self.all.iter().filter(|pool| pool.waiting.has_backlog() || pool.sweep.is_some()) {
            *backlogs.entry(pool.founder).or_default() += 1;
        }
        let (config, time) = (&cx.view.config, cx.state.summary.time);
        let of_subject = config.all_pool_channels / cx.view.leaders.max(1) / backlogs.len().max(1);
        for pool in &mut self.all {
            let share = of_subject / backlogs.get(&pool.founder).unwrap_or(&1);
            pool.waiting.set_limit(share.min(config.pool_channels), time);
        }
    }

    /// A member declines an offer, or leaves.
    pub fn pass(&mut self, connection: ConnectionId, pass: &Pass, holders: Holders, cx: &mut LeaderContext) {
        let id = MemberId { connection, number: pass.member };
        let Some(pool) = self.of(id) else { return };
        cx.local.counters.offers_withdrawn += u64::from(pool.waiting.withdraw(&pass.channel, pass.offer));
        pool.members.answered(id, pass.least_deaths == 0);
        if pass.least_deaths != 0 {
            pool.members.isolates(id, pass.least_deaths, cx.now + OFFER_TIMEOUT);
        }
        if pass.leave {
            self.dismiss_member(id);
        }
        self.lend(holders, cx);
    }

    fn dismiss_member(&mut self, id: MemberId) {
        self.remove_members([id]);
        self.by_connection
            .get_mut(&id.connection)
            .expect("each member is in its connection's list")
            .retain(|&number| number != id.number);
    }

    /// The member finds out why when it joins again.
    pub fn end_membership(&mut self, connection: ConnectionId, number: u64, cx: &mut LeaderContext) {
        if self.numbers_of(connection).contains(&number) {
            self.dismiss_member(MemberId { connection, number });
            cx.local
                .clients
                .send(connection, event::Kind::Rejoin(Rejoin { shard: cx.shard.0, member: number }));
        }
    }

    /// Ends the pools of groups that are no more. Their members find out why when they join again.
    pub fn end_groups(&mut self, groups: &[GroupId], cx: &mut LeaderContext) {
        let ended = self.all.iter().filter(|pool| groups.contains(&pool.scope.group));
        for id in ended.flat_map(|pool| pool.members.ids()).collect::<Vec<_>>() {
            self.dismiss_member(id);
            cx.local
                .clients
                .send(id.connection, event::Kind::Rejoin(Rejoin { shard: cx.shard.0, member: id.number }));
        }
        self.all.retain(|pool| !groups.contains(&pool.scope.group));
    }

    /// Call whenever a channel's record has changed, or a hold on it has ended.
    #[inline]
    pub fn reconsider(&mut self, slot: SlotId, record: &Record, holders: Holders, cx: &mut LeaderContext) {
        self.tell_pools(slot, record, false, holders, cx);
    }

    /// Returns the channel of an untaken loan to its old place. At the back, it might be borrowed ahead by
    /// one short-lived worker after another, and never reach an application.
    ///
    /// Give `since` if the record counts that loan as the channel's turn.
    pub fn put_back(
        &mut self,
        Subject { slot, record }: Subject,
        group: GroupId,
        since: Option<LogTime>,
        holders: Holders,
        cx: &mut LeaderContext,
    ) {
        let (now, key) = (both_clocks(cx), cx.state.table.key(slot));
        let Some(mut candidate) = candidate(key, record, Some(slot), group, holders, cx) else { return };
        candidate.age.since = since.unwrap_or(candidate.age.since);
        for waiting in self.covering(key, group) {
            waiting.put_back(key.name, candidate, now);
        }
    }

    fn tell_pools(
        &mut self,
        slot: SlotId,
        record: &Record,
        is_swept: bool,
        holders: Holders,
        cx: &mut LeaderContext,
    ) {
        let (now, key) = (both_clocks(cx), cx.state.table.key(slot));
        for at in 0..self.all.len() {
            let scope = &self.all[at].scope;
            if scope.covers(key) {
                let candidate = candidate(key, record, Some(slot), scope.group, holders, cx);
                self.all[at].waiting.set(key.name, candidate, now, is_swept);
            }
        }
    }

    /// Whether a borrow must be refused because the holder whose fencing token was `offered` may still come back.
    ///
    /// The offer proves nothing. It may be old or an earlier leader's, and a holder keeps its token when it comes back.
    pub fn expects_holder(
        &mut self,
        key: Key,
        group: GroupId,
        offered: Token,
        holders: Holders,
        cx: &LeaderContext,
    ) -> bool {
        if offered == Token(0) {
            return false;
        }

        let mut candidates = self.covering(key, group).filter_map(|waiting| waiting.candidate(key.name));
        // The token may be any session's then. The channel will be offered again if it can be lent.
        let Some(candidate) = candidates.find(|it| it.token == offered) else { return true };
        candidate.session.is_some_and(|session| {
            // The request may be waiting for this very record.
            let is_requested =
                cx.state.table.slot_of(key).is_some_and(|slot| holders.holds.is_requested(slot, group));
            // After a pause, the holder may only be waiting to be heard.
            let until = holders.expected_until(session, cx).max(cx.view.pause_grace_until);
            is_requested || cx.now < until
        })
    }

    /// Makes every offer that can be made, and keeps the sweeps going.
    pub fn lend(&mut self, holders: Holders, cx: &mut LeaderContext) {
        for at in 0..self.all.len() {
            self.end_sorting(at);
            self.continue_sweep(at, cx);
            let now = both_clocks(cx);
            let Pools { all, offers, .. } = self;
            let pool = &mut all[at];
            if pool.waiting.is_sorting && now.instant < pool.began_at + SORTING_TIMEOUT {
                continue;
            }
            while pool.members.in_turn().next().is_some() && pool.waiting.ready_count() > 0 {
                pool.waiting.skip_expected(now, |session| holders.expected_until(session, cx));
                let offer_to = |id| {
                    Some((id, pool.waiting.offer(*offers + 1, pool.members.least_deaths(id, now.instant))?))
                };
                let Some((id, (channel, candidate))) = pool.members.in_turn().find_map(offer_to) else {
                    break;
                };
                *offers += 1;
                pool.first_offer_after
                    .get_or_insert_with(|| pool.sweep.as_ref().map(Sweep::last_name).unwrap_or_default());
                cx.local.counters.offers += 1;
                pool.members.offered(id);
                pool.offers.push_back(Offered {
                    number: *offers,
                    to: id,
                    channel: channel.clone(),
                    at: cx.now,
                });
                let offer = Offer {
                    shard: cx.shard.0,
                    member: id.number,
                    channel,
                    token: candidate.token.0,
                    offer: *offers,
                    deaths: candidate.deaths.into(),
                    is_crash_looping: candidate.is_crash_looping,
                };
                cx.local.clients.send(id.connection, event::Kind::Offer(offer));
            }
        }
    }

    pub fn tick(&mut self, holders: Holders, cx: &mut LeaderContext) {
        self.take_reloaded(holders, cx);
        self.drop_idle();
        self.share_room(cx);
        let (both, now) = (both_clocks(cx), cx.now);
        for pool in &mut self.all {
            while let Some(offer) = pool.offers.pop_front_if(|offer| now >= offer.at + OFFER_TIMEOUT) {
                cx.local.counters.offers_withdrawn +=
                    u64::from(pool.waiting.withdraw(&offer.channel, offer.number));
            }
            // After a pause, absent holders may only be waiting to be heard.
            if now >= cx.view.pause_grace_until {
                pool.waiting.wake(both);
            }
        }
        self.lend(holders, cx);
    }

    /// From the end of its first sweep on, a pool sees for itself in which order channels come.
    fn end_sorting(&mut self, at: usize) {
        let Pools { all, reloading, .. } = self;
        let Pool { sweep, waiting, .. } = &mut all[at];
        if sweep.is_none() && waiting.sweep_at != Some(0) && reloading.is_empty() {
            waiting.is_sorting = false;
        }
    }

    fn continue_sweep(&mut self, at: usize, cx: &mut LeaderContext) {
        let Pool { sweep, waiting, members, .. } = &self.all[at];
        let has_nothing_to_find = sweep.is_none() && waiting.sweep_at.is_none();
        if has_nothing_to_find || members.is_empty() || !self.reloading.is_empty() {
            return;
        }
        let time = cx.time();
        let pool = &mut self.all[at];
        let Some(room) = pool.waiting.room_for_sweep(pool.sweep.is_none()) else {
            return pool.waiting.is_sorting = false;
        };
        let Scope { topic, group, ref prefix } = pool.scope;
        if pool.sweep.is_none() && pool.waiting.sweep_at.take_if(|at| *at <= time).is_some() {
            let mut sweep = Sweep::begin(topic, prefix.clone(), Some(group), cx.state);
            if let Some(name) = pool.begins_after.take() {
                sweep.skip_through(name);
                pool.waiting.sweep_at = Some(time);
            }
            pool.sweep = Some(sweep);
            cx.local.counters.sweeps += 1;
        }
        if let Some(sweep) = &mut self.all[at].sweep {
            sweep.ask(room, cx);
        }
    }

    /// Takes a page of a sweep, if it is for a pool.
    pub fn pool_page(&mut self, job: JobId, page: &Records, holders: Holders, cx: &mut LeaderContext) {
        let awaits = |pool: &Pool| pool.sweep.as_ref().is_some_and(|sweep| sweep.awaits(job));
        let Some(at) = self.all.iter().position(awaits) else { return };
        let sweep = &mut self.all[at].sweep;
        let (page, is_current) = sweep.as_mut().expect("it awaits the page").take(page, cx);
        sweep.take_if(|sweep| sweep.is_over());
        if is_current {
            self.swept(at, &page, holders, cx);
        } else {
            // An outdated record would overwrite what the pool has heard since.
            self.reloading.extend(page.iter().map(|(key, _)| cx.state.table.pin(key)));
            self.take_reloaded(holders, cx);
        }
        self.lend(holders, cx);
    }

    fn take_reloaded(&mut self, holders: Holders, cx: &mut LeaderContext) {
        while let Some(slot) = self.reloading.pop_front_if(|it| cx.state.table.is_loaded(*it)) {
            self.tell_pools(slot, &cx.state.record(slot), true, holders, cx);
            cx.state.table.unpin(slot);
        }
    }

    pub fn clear(&mut self, cx: &mut LeaderContext) {
        for slot in std::mem::take(self).reloading {
            cx.state.table.unpin(slot);
        }
    }

    fn swept(&mut self, at: usize, records: &Records, holders: Holders, cx: &mut LeaderContext) {
        let (group, now) = (self.all[at].scope.group, both_clocks(cx));
        for (key, stored) in records.iter() {
            let slot = cx.state.table.peek(key);
            let bytes = &*slot.map_or(stored.into(), |slot| cx.state.table.encoded(slot));
            let record = cx.state.summary.record(key.topic, bytes).ok();
            let candidate = record.and_then(|record| candidate(key, &record, slot, group, holders, cx));
            self.all[at].waiting.set(key.name, candidate, now, true);
        }
    }
}

/// What a pool needs to know of a channel, if its group could be lent it.
fn candidate(
    key: Key,
    record: &Record,
    slot: Option<SlotId>,
    group: GroupId,
    holders: Holders,
    cx: &LeaderContext,
) -> Option<Candidate> {
    let cursor = record.cursor(group).filter(|cursor| cursor.committed < record.last && !cursor.parked)?;
    if slot.is_some_and(|slot| holders.holds.find(&cx.state.table, slot, group).is_some()) {
        return None;
    }
    let age = Age { since: record.waits_since(cursor), life: record.life };
    let (deaths, is_crash_looping) = (cursor.worker_deaths, cursor.is_crash_looping);
    if let Some(lease) = cursor.lease() {
        let open_at = cursor.open_at().max(lease.lapses_at);
        return Some(Candidate {
            token: cursor.token(),
            session: None,
            absent_until: Instant::ZERO,
            open_at,
            age,
            deaths,
            is_crash_looping,
        });
    }
    // A token without a hold is one whose attach has yet to be answered, or whose holder may be back.
    let left = cx.view.config.absence.saturating_sub(holders.bindings.away_for(cursor.session(), cx.now));
    let absent_until = match cursor.owner {
        Some(_) => cx.now + left,
        None if cursor.worker_deaths == 0 => Instant::ZERO,
        None => holders.holds.loans().stragglers.awaited_until(&Job::new(
            key,
            group,
            record.position(cursor.committed + 1),
        )),
    };
    let session = cursor.is_held_by_session().then_some(cursor.session());
    Some(Candidate {
        token: cursor.token(),
        session,
        absent_until,
        open_at: cursor.open_at(),
        age,
        deaths,
        is_crash_looping,
    })
}

fn both_clocks(cx: &mut LeaderContext) -> Now {
    Now { time: cx.time(), instant: cx.now }
}
