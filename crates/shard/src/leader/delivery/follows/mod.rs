//! Follows: reads that wait on the leader, for any reader or for a lease.
//!
//! Every event that could let one move ends in [`Follows::advance`], which decides from the record alone whether
//! to answer it or what it waits for next. Messages that carry on from the caller's position are given at once,
//! if the leader has its lease and none has expired since the last entry. Anything else is said only after an entry that was
//! proposed since the call came has been applied. A lease gets messages only while the leader's own lease lasts, as any hold does.
//!
//! A standing follow is one with a window. An answer does not end it, but makes it the follow that would go on from
//! that answer, so each further answer is decided by the same rules. Its window and its wait still run out. The client
//! then calls again, which is all the credit that it gives, and that call is checked and audited like any other.

mod parking;
mod view;

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_model::channel::{Cursor, Key, Lease, Record, lease_slack};
use runnel_model::command::Command;
use runnel_model::config::TICK;
use runnel_model::ids::{ConnectionId, GroupId};
use runnel_model::storage::Missing;
use runnel_model::time::Instant;
use runnel_proto::limits::{MAX_PAGE_ITEMS, MAX_WAIT, MAX_WINDOW, PAGE_BYTES};
use runnel_proto::wire::answer;
use runnel_proto::wire::follow::Start;
use runnel_proto::{Code, Error, Position, Token, wire};

use super::{Fetch, Fetched, Next, Reader, fetch, take_read, too_late};
use crate::context::Turn;
use crate::leader::context::query::Query;
use crate::leader::context::reply_to::{FollowId, ReplyTo};
use crate::leader::context::timer_queue::Timer;
use crate::leader::context::{LeaderContext, lacks_memory};
use crate::state::{SlotId, Subject};
use crate::timer::Due;
use parking::{Concern, Parking, Spot};
use view::View;

/// So that a crowd that is due at one instant holds up nobody else.
const DUE_PER_TICK: usize = 512;
/// On one channel, for each group. A lease needs one, and the rest is room for those that nobody awaits any more.
const MAX_PARKED_FOR_LEASES: usize = 256;

/// A follow that goes on shares its connection's turns with holds, so it reads little more than they do.
const TURN_BYTES: u32 = 256 << 10;

/// What a follow takes beside its slot: itself in a half-full tree, and its places where it is parked.
const FOLLOW_BYTES: usize = 2 * size_of::<Follow>() + 192;

struct Follow {
    reply_to: ReplyTo,
    /// It is pinned.
    slot: SlotId,
    lease: Option<(GroupId, Token)>,
    asked: wire::Follow,
    deadline: Instant,
    /// When it last went behind the log. Whenever it is looked at again, all that was acknowledged by then is applied.
    current_at: Option<Instant>,
    renewals: u8,
    /// There was no room to renew the channel's ttl, so the follow is refused if the channel turns out to have one.
    is_touch_skipped: bool,
    wait: Wait,
    /// What it counts as in its subject's [pins](crate::context::Pin).
    charged: u32,
}

/// What a follow waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Wait {
    /// The log or the disk, which will call back once.
    Job,
    /// Its turn in the connection's ready set, which may still have turns from an earlier term.
    Turn,
    Parked(Spot),
}

#[derive(Default)]
pub struct Follows {
    all: BTreeMap<FollowId, Follow>,
    /// The follows that came with a window, by their calls' numbers.
    standing: BTreeMap<(ConnectionId, u64), FollowId>,
    last_number: u32,
    parking: Parking,
}

impl Follows {
    /// A follow's wait may last up to a heartbeat longer than it has asked for.
    pub fn due(&self) -> Due {
        Due::lazy_if(!self.parking.is_empty())
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn contains(&self, id: FollowId) -> bool {
        self.all.contains_key(&id)
    }
}

/// Why a follow is looked at.
enum Occasion {
    News,
    /// Its turn has come in its connection's ready set.
    Turn,
    /// These have been read for it, and may no longer be what it may have.
    Read(Vec<wire::Message>),
}

impl Follows {
    pub fn begin(
        &mut self,
        reply_to: ReplyTo,
        key: Key,
        lease: Option<(GroupId, Token)>,
        mut asked: wire::Follow,
        cx: &mut LeaderContext,
    ) -> Result<(), Error> {
        if lease.is_some() && matches!(asked.start, Some(Start::AtEnd(_))) {
            return Err(Error::new(Code::BadRequest, "a lease can't skip to the end; commit that position"));
        }
        if asked.max_bytes == 0 || asked.max_bytes as usize > PAGE_BYTES {
            asked.max_bytes = PAGE_BYTES as u32;
        }
        asked.window = if lease.is_some() { 0 } else { asked.window.min(MAX_WINDOW) };
        let is_touch_skipped = !asked.goes_on && cx.lacks_headroom();
        let slot = cx.state.table.pin(key);
        self.last_number = self.last_number.wrapping_add(1);
        let id = FollowId { connection: reply_to.connection, number: self.last_number };
        let deadline = cx.now + Duration::from_millis(asked.wait.min(MAX_WAIT).into());
        let follow = Follow {
            reply_to,
            slot,
            lease,
            asked,
            deadline,
            current_at: None,
            renewals: 0,
            is_touch_skipped,
            wait: Wait::Job,
            charged: (FOLLOW_BYTES + key.name.len()) as u32,
        };
        cx.local.clients.count_pinned(reply_to.pinner(), follow.charged as isize);
        self.all.insert(id, follow);
        if asked.window != 0 {
            self.standing.insert((reply_to.connection, reply_to.number), id);
        }
        cx.local.clients.count_follows(reply_to.connection, 1);
        if !asked.goes_on && !is_touch_skipped {
            cx.proposals.push(Command::Touch(key), cx.now);
        }
        if asked.goes_on && cx.state.table.is_loaded(slot) {
            self.advance(id, Occasion::News, cx);
        } else {
            self.go_behind_log(id, cx);
        }
        Ok(())
    }

    /// Answers a follow, or has it wait for the next thing that it needs. It may have ended since it began to wait.
    fn advance(&mut self, id: FollowId, occasion: Occasion, cx: &mut LeaderContext) {
        let (time, now) = (cx.time(), cx.now);
        let Some(follow) = self.all.get_mut(&id) else { return };
        let Follow { slot, deadline, current_at, .. } = *follow;
        // The follows of one channel share its record. One more pin may be that of this follow's query.
        let share = cx.state.table.slot_bytes(slot) / (cx.state.table.pins(slot) - 1).max(1);
        if !cx.recharge(follow.reply_to.pinner(), &mut follow.charged, FOLLOW_BYTES + share, false) {
            return self.refuse(id, lacks_memory(Code::Overloaded), cx);
        }
        let record = cx.state.record(slot);
        if std::mem::take(&mut follow.is_touch_skipped) && record.exists() && record.ttl().is_some() {
            let refusal = cx.refuse_without_headroom();
            return self.answer(id, answer::Kind::Refused(refusal), cx);
        }
        let is_topic_gone = cx.state.summary.eras(cx.state.table.key(slot).topic).is_none();
        let view = match follow.lease {
            Some(lease) => View::of_lease(&record, &follow.asked, lease, time, &cx.state.summary),
            None => match View::of_reader(&record, &follow.asked, &cx.state.summary) {
                // No birth could wake it, since a topic of the same name has another id.
                Ok(_) if is_topic_gone => Err(Code::UnknownTopic.into()),
                view => view,
            },
        };
        let view = match view {
            Ok(view) if current_at.is_some() => view,
            Ok(view) if view.continues && view.next != Next::End && is_current(slot, &record, cx) => view,
            Err(error) if current_at.is_some() => return self.answer(id, answer::Kind::Refused(error), cx),
            _ => return self.go_behind_log(id, cx),
        };
        let follow = self.follow_mut(id);
        if follow.lease.is_none() {
            follow.asked.start = Some(Start::After(view.after));
        }
        let waits = view.must_wait();
        // A renewal is never taken back, so it must not be counted from a clock that may just have jumped.
        if view.cursor.is_some() && !cx.knows_time() {
            return self.park(
                id,
                Spot { slot, concern: view.concern(), deadline: now + TICK, opens_at: None },
                cx,
            );
        }
        if let Some(cursor) = view.cursor
            && let Some(lease) = cursor.lease()
            && self.renew_lease(id, &cursor, lease, if waits { deadline } else { now }, cx)
        {
            return self.go_behind_log(id, cx);
        }
        let opens_at = if let Next::Paused(time) = view.next { Some(time) } else { record.abandons_at() };
        let messages = match view.next {
            // Only the log's time can close a channel, and the next entry will bring that up to date.
            Next::Nothing if waits && opens_at.is_some_and(|at| at <= time) => {
                return self.go_behind_log(id, cx);
            }
            _ if waits && now < deadline => {
                return self.park(id, Spot { slot, concern: view.concern(), deadline, opens_at }, cx);
            }
            _ if waits && current_at < Some(deadline) => return self.go_behind_log(id, cx),
            Next::Messages if view.cursor.is_some() && !cx.has_lease() => {
                cx.local.counters.unleased_deliveries += 1;
                return self.go_behind_log(id, cx);
            }
            Next::Messages => match self.fetch(id, &record, view.after.seq + 1, occasion, cx) {
                Some(messages) => messages,
                None => return,
            },
            _ => Vec::new(),
        };
        let follow = self.follow_mut(id);
        let Follow { reply_to, asked, .. } = follow;
        if asked.window != 0 {
            reply_to.redaction.review(id.connection, cx.state.table.key(slot), cx);
        }
        let mut followed = view.answer(&record, reply_to.redaction.apply(messages), &cx.state.summary);
        if let Some(first) = followed.messages.first() {
            followed.writer_tag =
                super::writer_tag(id.connection, &record, first.position.unwrap_or_default(), cx);
        }
        followed.stands = followed.cost() < asked.window && now < deadline && !followed.is_finished();
        if followed.stands {
            return self.stand(id, followed, &record, cx);
        }
        if !followed.messages.is_empty() && asked.wait != 0 {
            self.parking.linger(slot, &mut cx.state.table, now);
            cx.timers.arm(Timer::Follows);
        }
        self.answer(id, answer::Kind::Followed(Box::new(followed)), cx);
    }

    /// Gives an answer that is not the follow's last. If there are more messages, others have their turns first.
    fn stand(&mut self, id: FollowId, followed: wire::Followed, record: &Record, cx: &mut LeaderContext) {
        let follow = self.follow_mut(id);
        follow.asked.go_on_from(&followed);
        follow.current_at = None;
        let Follow { slot, deadline, reply_to, .. } = *follow;
        if followed.next_after().seq < record.last {
            self.set_wait(id, Wait::Turn, cx);
            cx.local.clients.enqueue(id.connection, cx.shard, Turn::Follow { number: id.number });
        } else {
            let opens_at = record.abandons_at();
            self.park(id, Spot { slot, concern: Concern::Readers, deadline, opens_at }, cx);
        }
        cx.answer(id.connection, reply_to.number, answer::Kind::Followed(Box::new(followed)));
    }

    /// Takes a follow out of its parking spot, if it has one. It must be parked again with [`Self::park`].
    fn set_wait(&mut self, id: FollowId, wait: Wait, cx: &mut LeaderContext) {
        if let Wait::Parked(spot) = std::mem::replace(&mut self.follow_mut(id).wait, wait) {
            self.parking.leave(id, spot, &mut cx.state.table, cx.now);
        }
    }

    fn follow_mut(&mut self, id: FollowId) -> &mut Follow {
        self.all.get_mut(&id).expect("it has just been looked at")
    }

    fn park(&mut self, id: FollowId, spot: Spot, cx: &mut LeaderContext) {
        // A standing follow usually stays where it is, from one message to the next.
        if self.all[&id].wait == Wait::Parked(spot) {
            return;
        }
        self.set_wait(id, Wait::Job, cx);
        let Follows { all, parking, .. } = &*self;
        let group_of = |id: FollowId| all[&id].lease.map(|(group, _)| group);
        let is_of_group = |&other: &FollowId| group_of(other) == group_of(id);
        if spot.concern == Concern::Leases
            && parking.on(spot.slot, Concern::Leases).filter(is_of_group).count() >= MAX_PARKED_FOR_LEASES
        {
            let why = format!(
                "{MAX_PARKED_FOR_LEASES} follows are waiting for this group's lease on the channel; await them"
            );
            return self.answer(id, answer::Kind::Refused(Error::new(Code::Overloaded, why)), cx);
        }
        self.follow_mut(id).wait = Wait::Parked(spot);
        self.parking.park(id, spot, &mut cx.state.table);
        cx.timers.arm(Timer::Follows);
    }

    fn go_behind_log(&mut self, id: FollowId, cx: &mut LeaderContext) {
        let now = cx.now;
        self.set_wait(id, Wait::Job, cx);
        let follow = self.follow_mut(id);
        follow.current_at = Some(now);
        let (reply_to, slot) = (follow.reply_to, follow.slot);
        cx.state.table.pin_again(slot);
        cx.proposals.hurry(now);
        cx.wait(Query::Follow { reply_to, slot, id });
    }

    /// Proposes a renewal if the lease would not last for its span after an answer at `moment`, and says so.
    fn renew_lease(
        &mut self,
        id: FollowId,
        cursor: &Cursor,
        lease: Lease,
        moment: Instant,
        cx: &mut LeaderContext,
    ) -> bool {
        let now = cx.now;
        let latest = cx.view.clock.latest(now).max(cx.time());
        let ahead = moment.since(now).as_millis() as u64 + u64::from(lease.span);
        let needed = latest.saturating_add(ahead);
        if lease.lapses_at > needed {
            return false;
        }
        // If the log is so slow that the slack is used up on the way, the next has more.
        let follow = self.follow_mut(id);
        let (slot, slack) = (follow.slot, lease_slack(lease.span) * (1 + u64::from(follow.renewals)));
        follow.renewals = follow.renewals.saturating_add(1);
        let key = cx.state.table.key(slot);
        let renewal = Command::Renew(key, cursor.group, cursor.token(), needed.saturating_add(slack));
        cx.proposals.push(renewal, now);
        true
    }

    fn answer(&mut self, id: FollowId, answer: answer::Kind, cx: &mut LeaderContext) {
        let reply_to = self.remove(id, cx);
        cx.answer(reply_to.connection, reply_to.number, answer);
    }

    pub fn refuse(&mut self, id: FollowId, why: Error, cx: &mut LeaderContext) {
        self.answer(id, answer::Kind::Refused(why), cx);
    }

    fn remove(&mut self, id: FollowId, cx: &mut LeaderContext) -> ReplyTo {
        let (Follows { all, standing, parking, .. }, table) = (self, &mut cx.state.table);
        let follow = all.remove(&id).expect("it has just been looked at");
        if follow.asked.window != 0 {
            standing.remove(&(id.connection, follow.reply_to.number));
        }
        if let Wait::Parked(spot) = follow.wait {
            parking.leave(id, spot, table, cx.now);
        }
        table.unpin(follow.slot);
        cx.local.clients.count_follows(id.connection, -1);
        cx.local.clients.count_pinned(follow.reply_to.pinner(), -(follow.charged as isize));
        follow.reply_to
    }

    /// Drops a standing follow that its client no longer awaits.
    pub fn call_off(&mut self, connection: ConnectionId, number: u64, cx: &mut LeaderContext) {
        if let Some(&id) = self.standing.get(&(connection, number)) {
            self.remove(id, cx);
        }
    }

    /// Drops a connection's follows. Its client makes them again wherever it opens the shard next.
    pub fn end_all_of(&mut self, of: ConnectionId, cx: &mut LeaderContext) {
        let [first, last] = [0, u32::MAX].map(|number| FollowId { connection: of, number });
        while let Some((&id, _)) = self.all.range(first..=last).next() {
            self.remove(id, cx);
        }
    }

    /// Call when there is no follow left, and will be none.
    pub fn release_channels(&mut self, cx: &mut LeaderContext) {
        self.parking.clear(&mut cx.state.table);
    }

    /// A follow has come out from behind the log.
    pub fn resume(&mut self, id: FollowId, cx: &mut LeaderContext) {
        self.advance(id, Occasion::News, cx);
    }

    /// Call when a channel has been changed by something other than a send or a commit.
    pub fn changed(&mut self, slot: SlotId, record: &Record, cx: &LeaderContext) {
        if cx.state.table.is_followed(slot) {
            let is_over = record.is_closed() || !record.exists();
            self.parking.notify(slot, if is_over { Concern::Readers } else { Concern::Leases });
        }
    }

    /// Call when a channel's life has begun, with messages or without.
    pub fn born(&mut self, slot: SlotId, cx: &LeaderContext) {
        if cx.state.table.is_followed(slot) {
            self.parking.notify(slot, Concern::All);
        }
    }

    /// Call when topics or groups may have gone.
    pub fn topics_changed(&mut self) {
        self.parking.notify_all();
    }

    /// Call after applying, so that one answer has all that the entries brought.
    #[inline]
    pub fn wake_notified(&mut self, cx: &mut LeaderContext) {
        while let Some(ids) = self.parking.next_notified() {
            ids.into_iter().for_each(|id| self.advance(id, Occasion::News, cx));
        }
    }

    pub fn tick(&mut self, cx: &mut LeaderContext) {
        let (time, now) = (cx.time(), cx.now);
        for _ in 0..DUE_PER_TICK {
            let Some(id) = self.parking.next_due(time, now) else { break };
            self.advance(id, Occasion::News, cx);
        }
        let parking = &mut self.parking;
        parking.tidy(&mut cx.state.table, now);
        if parking.is_empty() {
            *parking = Parking::default();
        }
    }

    /// The messages from `first` on, if they can go out now. If not, the follow waits for its turn or for the disk.
    fn fetch(
        &mut self,
        id: FollowId,
        record: &Record,
        first: u64,
        occasion: Occasion,
        cx: &mut LeaderContext,
    ) -> Option<Vec<wire::Message>> {
        let Follow { slot, asked, reply_to, lease, .. } = self.all[&id];
        let (position, has_turn) = (record.position(first), matches!(occasion, Occasion::Turn));
        if let Occasion::Read(mut messages) = occasion {
            messages.retain(|message| message.position >= Some(position));
            if messages.first().is_some_and(|message| message.position == Some(position)) {
                return Some(messages);
            }
        }
        let is_tailing = asked.goes_on && asked.wait != 0;
        let budget = if asked.window == 0 { asked.max_bytes } else { asked.max_bytes.min(asked.window) };
        let wanted = Fetch {
            reader: Reader::Follow { id, reply_to, is_lease: lease.is_some(), is_tailing },
            channel: Subject { slot, record },
            first,
            limit: MAX_PAGE_ITEMS,
            memory_budget: budget,
            disk_budget: if asked.goes_on { budget.min(TURN_BYTES) } else { budget },
            has_turn,
        };
        match fetch(wanted, cx) {
            Fetched::Messages(messages) => return Some(messages),
            Fetched::AwaitsTurn => self.set_wait(id, Wait::Turn, cx),
            Fetched::AwaitsDisk(_) => self.set_wait(id, Wait::Job, cx),
            Fetched::TooLate => self.refuse(id, too_late(), cx),
        }
        None
    }

    /// A follow's turn has come in its connection's ready set.
    pub fn serve(&mut self, id: FollowId, cx: &mut LeaderContext) {
        if self.all.get(&id).is_some_and(|follow| follow.wait == Wait::Turn) {
            self.advance(id, Occasion::Turn, cx);
        }
    }

    /// Takes what has been read for a follow. If messages that are held were not there, ends it and says whose it was.
    pub fn read_done(
        &mut self,
        id: FollowId,
        first: Position,
        result: Result<Vec<wire::Message>, Missing>,
        cx: &mut LeaderContext,
    ) -> Option<ReplyTo> {
        let slot = self.all.get(&id)?.slot;
        let Ok(messages) = take_read(result, first, slot, id.connection, cx) else {
            return Some(self.remove(id, cx));
        };
        self.advance(id, Occasion::Read(messages), cx);
        None
    }

    /// Call when a channel has got a message.
    #[inline]
    pub fn appended(&mut self, slot: SlotId, cx: &LeaderContext) {
        if cx.state.table.is_followed(slot) {
            self.parking.notify(slot, Concern::Readers);
        }
    }
}

/// Whether a record holds only messages that it would still hold after one more entry. A quiet shard's log is behind
/// the time, and a leader without its lease may have missed a deletion that its successor has answered.
fn is_current(slot: SlotId, record: &Record, cx: &LeaderContext) -> bool {
    let Some(eras) = cx.state.summary.eras(cx.state.table.key(slot).topic) else { return false };
    let mut present = record.clone();
    present.settle(eras, cx.view.clock.latest(cx.now), |_| true);
    cx.has_lease() && (present.life, present.first()) == (record.life, record.first())
}
