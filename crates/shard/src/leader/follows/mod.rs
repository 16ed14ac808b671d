//! Follows: reads that wait on the leader, for any reader or for a lease.
//!
//! Every event that could let one move ends in [`Leading::advance`], which decides from the record alone whether
//! to answer it or what it waits for next. Messages that carry on from the caller's position are given at once,
//! if the leader has its lease and none has expired since the last entry. Anything else is said only after an entry that was
//! proposed since the call came has been applied. A lease gets messages only while the leader's own lease lasts, as any hold does.

mod messages;
mod parking;
mod view;

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_model::channel::{Cursor, Key, Record, lease_slack};
use runnel_model::command::Command;
use runnel_model::config::TICK;
use runnel_model::ids::{ConnectionId, GroupId};
use runnel_model::time::Instant;
use runnel_proto::limits::{MAX_WAIT, PAGE_BYTES};
use runnel_proto::wire::{self, answer, follow::Start};
use runnel_proto::{Code, Error, Token};

use super::Leading;
use super::queries::Query;
use super::reply_to::{FollowId, ReplyTo};

use crate::state::SlotId;
use crate::timer::Due;
use parking::{Concern, Parking, Spot};
use view::{Next, View};

/// So that a crowd that is due at one instant holds up nobody else.
const DUE_PER_TICK: usize = 512;
/// On one channel, for each group. A lease needs one, and the rest is room for those that nobody awaits any more.
const MAX_PARKED_FOR_LEASES: usize = 256;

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

impl Leading<'_> {
    pub(super) fn follow(
        &mut self,
        reply_to: ReplyTo,
        key: Key,
        lease: Option<(GroupId, Token)>,
        mut asked: wire::Follow,
    ) -> Result<(), Error> {
        if lease.is_some() && matches!(asked.start, Some(Start::AtEnd(_))) {
            return Err(Error::new(Code::BadRequest, "a lease can't skip to the end; commit that position"));
        }
        if asked.max_bytes == 0 || asked.max_bytes as usize > PAGE_BYTES {
            asked.max_bytes = PAGE_BYTES as u32;
        }
        let is_touch_skipped = !asked.goes_on && self.lacks_headroom();
        let (slot, follows) = (self.state.table.pin(key), &mut self.leader.follows);
        follows.last_number = follows.last_number.wrapping_add(1);
        let id = (reply_to.connection, follows.last_number);
        let deadline = self.cx.now + Duration::from_millis(asked.wait.min(MAX_WAIT).into());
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
        };
        follows.all.insert(id, follow);
        self.cx.local.clients.count_follows(reply_to.connection, 1);
        if !asked.goes_on && !is_touch_skipped {
            self.leader.batches.push(Command::Touch(key), self.cx.now);
        }
        if asked.goes_on && self.state.table.is_loaded(slot) {
            self.advance(id, Occasion::News);
        } else {
            self.go_behind_log(id);
        }
        Ok(())
    }

    /// Answers a follow, or has it wait for the next thing that it needs. It may have ended since it began to wait.
    fn advance(&mut self, id: FollowId, occasion: Occasion) {
        let (time, now) = (self.time(), self.cx.now);
        let Follows { all, parking, .. } = &mut self.leader.follows;
        let Some(follow) = all.get_mut(&id) else { return };
        if let Wait::Parked(spot) = std::mem::replace(&mut follow.wait, Wait::Job) {
            parking.leave(id, spot, &mut self.state.table, now);
        }
        let Follow { slot, deadline, current_at, .. } = *follow;
        let record = self.state.record(slot);
        if std::mem::take(&mut follow.is_touch_skipped) && record.exists() && record.ttl().is_some() {
            let refusal = self.refuse_without_headroom();
            return self.end_follow(id, answer::Kind::Refused(refusal));
        }
        let is_topic_gone = self.state.summary.eras(self.state.table.get(slot).0.topic).is_none();
        let view = match follow.lease {
            Some(lease) => View::of_lease(&record, &follow.asked, lease, time),
            None => match View::of_reader(&record, &follow.asked, &self.state.summary) {
                // No birth could wake it, since a topic of the same name has another id.
                Ok(_) if is_topic_gone => Err(Code::UnknownTopic.into()),
                view => view,
            },
        };
        let view = match view {
            Ok(view) if current_at.is_some() => view,
            Ok(view) if view.continues && view.next != Next::End && self.is_current(slot, &record) => view,
            Err(error) if current_at.is_some() => return self.end_follow(id, answer::Kind::Refused(error)),
            _ => return self.go_behind_log(id),
        };
        let follow = self.follow_mut(id);
        if follow.lease.is_none() {
            follow.asked.start = Some(Start::After(view.after));
        }
        let waits = matches!(view.next, Next::Nothing | Next::NoChannel | Next::Paused(_));
        // A renewal is never taken back, so it must not be counted from a clock that may just have jumped.
        if view.cursor.is_some() && !self.cx.view.clock.is_settled(now) {
            return self
                .park(id, Spot { slot, concern: view.concern(), deadline: now + TICK, opens_at: None });
        }
        if let Some(cursor) = view.cursor
            && self.renew_lease(id, &cursor, if waits { deadline } else { now })
        {
            return self.go_behind_log(id);
        }
        let opens_at = if let Next::Paused(time) = view.next { Some(time) } else { record.abandons_at() };
        let messages = match view.next {
            // Only the log's time can close a channel, and the next entry will bring that up to date.
            Next::Nothing if opens_at.is_some_and(|at| at <= time) => return self.go_behind_log(id),
            _ if waits && now < deadline => {
                return self.park(id, Spot { slot, concern: view.concern(), deadline, opens_at });
            }
            _ if waits && current_at < Some(deadline) => return self.go_behind_log(id),
            Next::Messages if view.cursor.is_some() && !self.has_lease() => {
                self.cx.local.counters.unleased_deliveries += 1;
                return self.go_behind_log(id);
            }
            Next::Messages => match self.fetch(id, &record, view.after.seq + 1, occasion) {
                Some(messages) => messages,
                None => return,
            },
            _ => Vec::new(),
        };
        if !messages.is_empty() && self.leader.follows.all[&id].asked.wait != 0 {
            self.leader.follows.parking.linger(slot, &mut self.state.table, now);
        }
        let followed = view.answer(&record, messages, &self.state.summary);
        self.end_follow(id, answer::Kind::Followed(Box::new(followed)));
    }

    /// Whether a record holds only messages that it would still hold after one more entry. A quiet shard's log is behind
    /// the time, and a leader without its lease may have missed a deletion that its successor has answered.
    fn is_current(&self, slot: SlotId, record: &Record) -> bool {
        let Some(eras) = self.state.summary.eras(self.state.table.get(slot).0.topic) else { return false };
        let mut present = record.clone();
        present.settle(eras, self.cx.view.clock.latest(self.cx.now), |_| true);
        self.has_lease() && (present.life, present.first()) == (record.life, record.first())
    }

    fn follow_mut(&mut self, id: FollowId) -> &mut Follow {
        self.leader.follows.all.get_mut(&id).expect("it has just been looked at")
    }

    fn park(&mut self, id: FollowId, spot: Spot) {
        let Follows { all, parking, .. } = &self.leader.follows;
        let group_of = |id: FollowId| all[&id].lease.map(|(group, _)| group);
        let is_of_group = |&other: &FollowId| group_of(other) == group_of(id);
        if spot.concern == Concern::Leases
            && parking.on(spot.slot, Concern::Leases).filter(is_of_group).count() >= MAX_PARKED_FOR_LEASES
        {
            let why = format!(
                "{MAX_PARKED_FOR_LEASES} follows are waiting for this group's lease on the channel; await them"
            );
            return self.end_follow(id, answer::Kind::Refused(Error::new(Code::Overloaded, why)));
        }
        self.follow_mut(id).wait = Wait::Parked(spot);
        self.leader.follows.parking.park(id, spot, &mut self.state.table);
    }

    fn go_behind_log(&mut self, id: FollowId) {
        let now = self.cx.now;
        let follow = self.follow_mut(id);
        follow.current_at = Some(now);
        let (reply_to, slot) = (follow.reply_to, follow.slot);
        self.state.table.pin_again(slot);
        self.leader.batches.hurry(now);
        self.wait(Query::Follow { reply_to, slot, id });
    }

    /// Proposes a renewal if the lease would not last for its span after an answer at `moment`, and says so.
    fn renew_lease(&mut self, id: FollowId, cursor: &Cursor, moment: Instant) -> bool {
        let now = self.cx.now;
        let latest = self.cx.view.clock.latest(now).max(self.time());
        let ahead = moment.since(now).as_millis() as u64 + u64::from(cursor.lease_span);
        let needed = latest.saturating_add(ahead);
        if cursor.lapses_at > needed {
            return false;
        }
        // If the log is so slow that the slack is used up on the way, the next has more.
        let follow = self.follow_mut(id);
        let (slot, slack) = (follow.slot, lease_slack(cursor.lease_span) * (1 + u64::from(follow.renewals)));
        follow.renewals = follow.renewals.saturating_add(1);
        let key = self.state.table.get(slot).0;
        let renewal = Command::Renew(key, cursor.group, cursor.token, needed.saturating_add(slack));
        self.leader.batches.push(renewal, now);
        true
    }

    fn end_follow(&mut self, id: FollowId, answer: answer::Kind) {
        let reply_to = self.drop_follow(id);
        self.answer(reply_to.connection, reply_to.number, answer);
    }

    pub(super) fn refuse_follow(&mut self, id: FollowId, why: Error) {
        self.end_follow(id, answer::Kind::Refused(why));
    }

    fn drop_follow(&mut self, id: FollowId) -> ReplyTo {
        let (Follows { all, parking, .. }, table) = (&mut self.leader.follows, &mut self.state.table);
        let follow = all.remove(&id).expect("it has just been looked at");
        if let Wait::Parked(spot) = follow.wait {
            parking.leave(id, spot, table, self.cx.now);
        }
        table.unpin(follow.slot);
        self.cx.local.clients.count_follows(id.0, -1);
        follow.reply_to
    }

    /// Drops a connection's follows. Its client makes them again wherever it opens the shard next.
    pub(super) fn drop_follows(&mut self, of: ConnectionId) {
        while let Some((&id, _)) = self.leader.follows.all.range((of, 0)..=(of, u32::MAX)).next() {
            self.drop_follow(id);
        }
    }

    /// Call when there is no follow left, and will be none.
    pub(super) fn release_followed(&mut self) {
        self.leader.follows.parking.clear(&mut self.state.table);
    }

    /// A follow has come out from behind the log.
    pub(super) fn resume_follow(&mut self, id: FollowId) {
        self.advance(id, Occasion::News);
    }

    /// Call when a channel has been changed by something other than a send or a commit.
    pub(super) fn notify_follows(&mut self, slot: SlotId, record: &Record) {
        if self.state.table.is_followed(slot) {
            let is_over = record.is_closed() || !record.exists();
            self.leader
                .follows
                .parking
                .notify(slot, if is_over { Concern::Readers } else { Concern::Leases });
        }
    }

    /// Call when a channel's life has begun, with messages or without.
    pub(super) fn notify_follows_at_birth(&mut self, slot: SlotId) {
        if self.state.table.is_followed(slot) {
            self.leader.follows.parking.notify(slot, Concern::All);
        }
    }

    /// Call when topics or groups may have gone.
    pub(super) fn notify_all_follows(&mut self) {
        self.leader.follows.parking.notify_all();
    }

    /// Call after applying, so that one answer has all that the entries brought.
    #[inline]
    pub(super) fn wake_follows(&mut self) {
        while let Some(ids) = self.leader.follows.parking.next_notified() {
            ids.into_iter().for_each(|id| self.advance(id, Occasion::News));
        }
    }

    pub(super) fn tick_follows(&mut self) {
        let (time, now) = (self.time(), self.cx.now);
        for _ in 0..DUE_PER_TICK {
            let Some(id) = self.leader.follows.parking.next_due(time, now) else { break };
            self.advance(id, Occasion::News);
        }
        let parking = &mut self.leader.follows.parking;
        parking.tidy(&mut self.state.table, now);
        if parking.is_empty() {
            *parking = Parking::default();
        }
    }
}
