//! What each call, and time itself, does to a record.
//!
//! A record must be settled before anything is asked of it or done to it. A call that is refused
//! leaves it as it was.
//!
//! A record is settled by the log's time, which is never ahead of the true time. Calls are given the latest that the true
//! time can be, since they begin spans. The two differ only while the time is in doubt.

use runnel_proto::wire::Topic;
use runnel_proto::{Code, NEVER, Position, Token};

use super::{
    Added, Cursor, Era, Eras, Extent, Loan, Owner, RUN_LENGTH, Record, Requester, Run, Stamp, Tenure,
};
use crate::ids::{GroupId, LogTime, SessionId};

/// One setting of `history` needs six at most. The rest are for those left by earlier settings, or by doubt about the time.
pub(super) const MAX_STAMPS: usize = 8;

/// Messages that are sent within this long of each other leave the history together.
pub(super) fn stamp_width(history: u64) -> u64 {
    (history / 4).max(1)
}

/// What a topic's limits leave to one of its channels.
pub(super) struct Room {
    pub messages: u64,
    /// A message of any size is taken while some are left.
    pub bytes: u64,
    /// More messages are unread than the limit allows, so not even an append without any is taken.
    is_exceeded: bool,
}

impl Eras {
    /// Whether a stamp that was made under the present `history` may lie across two of the periods of another.
    pub fn would_divide_stamps(&self, history: u64) -> bool {
        history != NEVER && !stamp_width(history).is_multiple_of(stamp_width(self.topic().history))
    }

    /// By when a message that was sent at `time`, under the present settings, has left the history.
    pub fn history_ends(&self, time: LogTime) -> LogTime {
        time.saturating_add(self.topic().history).saturating_add(stamp_width(self.topic().history))
    }
}

impl Record {
    /// Brings the record up to `now`. This is the whole of expiry: nothing is written when a channel
    /// dies, since every replica that settles the record later finds it dead.
    ///
    /// Settling at an earlier time as well changes nothing, and a vacant record settles to the same as none. So a
    /// replica may drop vacant records whenever it likes.
    #[inline]
    pub fn settle(&mut self, eras: &Eras, now: LogTime, has_owner: impl Fn(&Cursor) -> bool) {
        if self.cursors.is_empty() && self.is_vacant() {
            self.regroup(eras.topic());
        } else if self.era != eras.number() {
            if self.era < eras.oldest_alive {
                self.end_forgotten_life(eras.topic());
            }
            self.walk(eras.since(self.era));
            self.is_uncounted = true;
        }
        self.era = eras.number();
        self.age(eras.topic(), now);
        for cursor in &mut self.cursors {
            if cursor.has_lapsed(now, &has_owner) {
                cursor.release();
            }
        }
        self.is_uncounted = self.is_uncounted && self.is_in_use();
        if self.is_vacant() {
            self.writers = Default::default();
        }
    }

    /// Whether [`Record::settle`] would certainly change nothing, as between most messages of a stream.
    #[inline]
    pub fn is_settled(&self, eras: &Eras, now: LogTime, has_owner: impl Fn(&Cursor) -> bool) -> bool {
        let stays = |cursor: &Cursor| {
            cursor.suspended_until | cursor.operator_suspended_until | cursor.retry_at == 0
                && !cursor.suspends_new_groups
                && !cursor.has_lapsed(now, &has_owner)
        };
        let is_settled = self.exists()
            && self.era == eras.number()
            && self.suspended_without_groups_until == 0
            && self.settled_until(eras.topic(), now) >= now
            && self.tail.len() as u64 <= self.last + 1 - self.first()
            && self.cursors.iter().all(stays);
        if cfg!(debug_assertions) && is_settled {
            let mut settled = self.clone();
            settled.settle(eras, now, has_owner);
            assert_eq!(*self, settled);
        }
        is_settled
    }

    /// The last time before the channel may expire or be abandoned, a lease may lapse, or a stamp may leave the history.
    /// No message that is sent from `now` on brings that forward.
    #[inline]
    pub fn settled_until(&self, topic: &Topic, now: LogTime) -> LogTime {
        let oldest = self.stamps.first().map_or(now, |stamp| stamp.time);
        let lapses = self.cursors.iter().filter_map(Cursor::lease).map(|lease| lease.lapses_at);
        let ends = lapses.chain(self.abandons_at()).map(|time| time.saturating_sub(1));
        ends.fold(self.lives_until(topic).min(oldest.saturating_add(topic.history)), LogTime::min)
    }

    /// A recount has passed this record over, so it had expired under settings that have been forgotten since.
    ///
    /// A channel cannot have expired if a group that still exists had not read it. So even a recount that missed one
    /// would lose no unread message.
    #[cold]
    fn end_forgotten_life(&mut self, topic: &Topic) {
        // Nor was the name suspended any more, so no group may inherit that.
        self.cursors.iter_mut().for_each(|cursor| cursor.suspends_new_groups = false);
        self.resume_without_groups();
        // A later lead must not bring such a suspension back either.
        for cursor in self.cursors.iter_mut().filter(|cursor| cursor.until_time != 0) {
            cursor.operator_suspended_until = 0;
            cursor.end_holder_s_suspension();
        }
        let still_exists = |group: GroupId| topic.groups.iter().any(|it| it.id == group.0);
        if self.exists() && !self.unread_groups().any(still_exists) {
            self.end_life();
        }
    }

    /// The record's own era may have been forgotten, so its groups may not be the first one's.
    #[cold]
    fn walk(&mut self, eras: &[Era]) {
        for (at, era) in eras.iter().enumerate() {
            self.regroup(&era.topic);
            self.follow(era.lead.unwrap_or_default());
            self.backlog.keep(self.last - self.read_by_all());
            if let Some(next) = eras.get(at + 1) {
                self.age(&era.topic, next.from);
                self.put_waits_off(next.leap);
                self.put_lifetimes_off(next.gap.unwrap_or(next.leap));
                if let Some(gap) = next.gap {
                    self.put_expiry_off(gap);
                    self.keep_date_of_activity(gap);
                }
                if next.marks_times {
                    self.mark_suspensions_as_times();
                }
            }
        }
    }

    fn age(&mut self, topic: &Topic, now: LogTime) {
        for cursor in &mut self.cursors {
            cursor.clear_ended_pauses(now);
        }
        if self.resumes_without_groups_at() <= now {
            self.resume_without_groups();
        }
        self.close_if_abandoned(now);
        let idle = self.lives_until(topic) < now;
        if self.exists() && idle && !self.is_suspended() && self.read_by_all() == self.last {
            self.end_life();
        }
        self.age_stamps_before(now.saturating_sub(topic.history));
    }

    #[inline]
    pub(super) fn age_stamps_before(&mut self, time: LogTime) {
        while self.stamps.first().is_some_and(|stamp| stamp.time < time) {
            self.aged = Stamp { bytes: 0, ..self.stamps.remove(0) };
        }
        let held = (self.last + 1 - self.first()) as usize;
        if held < self.tail.len() {
            self.tail.drain(..self.tail.len() - held);
        }
    }

    /// A new group starts at the oldest message that is held, under what is left of an operator's suspension of every group.
    fn regroup(&mut self, topic: &Topic) {
        if self.cursors.iter().map(|cursor| cursor.group.0).eq(topic.groups.iter().map(|group| group.id)) {
            return;
        }
        let mut new = Cursor { committed: self.first() - 1, ..Cursor::default() };
        let suspended = self.cursors.iter().find(|cursor| cursor.suspends_new_groups);
        let until = suspended.map_or(self.suspended_without_groups_until, |it| it.operator_suspended_until);
        new.suspend_with_every_group(until);
        let is_time = suspended.map_or(self.overtime_without_groups.is_some(), |it| it.is_operator_s_time);
        if is_time {
            new.note_time_of_day(Requester::Operator, until);
        }
        self.overtime_without_groups = (is_time && topic.groups.is_empty()).then_some(0);
        self.suspended_without_groups_until = if topic.groups.is_empty() { until } else { 0 };
        let was_read = self.read_by_all();
        let cursor = |group| self.cursor(group).copied().unwrap_or(Cursor { group, ..new });
        self.cursors = topic.groups.iter().map(|group| cursor(GroupId(group.id))).collect();
        if self.read_by_all() < was_read {
            self.backlog.reach_back(self.last - was_read, self.aged.time);
        }
        self.reasons.retain(|(group, _)| self.cursors.iter().any(|cursor| cursor.group == *group));
    }

    /// Only the holds remain.
    fn end_life(&mut self) {
        let hold = |cursor: &Cursor| {
            let Cursor { group, mut owner, round, round_after_skip, may_fail_late, .. } = *cursor;
            if let Some(Owner { tenure, .. }) = &mut owner
                && let Tenure::Loan(loan) = *tenure
            {
                // The end of its turn is a message of the life that is over.
                *tenure = Tenure::Attached(loan.session);
            }
            Cursor { group, owner, round, round_after_skip, may_fail_late, ..Cursor::default() }
        };
        let cursors = self.cursors.iter().map(hold).collect();
        *self = Record { era: self.era, is_uncounted: self.is_uncounted, cursors, ..Record::default() };
    }

    /// Accepts a message, which must then be [pushed](Record::push), in a new life if need be. `lives` counts the shard's births.
    #[inline(always)]
    pub fn accept_send(&mut self, topic: &Topic, latest: LogTime, lives: &mut u64) -> Result<(), Code> {
        if self.is_closed() {
            return Err(Code::ChannelClosed);
        }
        self.check_room(topic, 1)?;
        self.enliven(latest, lives);
        Ok(())
    }

    /// Accepts a message and pushes it. A shard calls the two by themselves, since a run within a result is copied for each message.
    pub fn send(
        &mut self,
        topic: &Topic,
        (now, latest): (LogTime, LogTime),
        message: impl Into<Added>,
        lives: &mut u64,
    ) -> Result<Option<Run>, Code> {
        self.accept_send(topic, latest, lives)?;
        Ok(self.push(topic.history, now, message))
    }

    /// Whether the topic's limits let the channel have so many messages more.
    #[inline(always)]
    pub fn check_room(&self, topic: &Topic, count: u64) -> Result<(), Code> {
        let room = self.room(topic);
        if count > room.messages || room.bytes == 0 || room.is_exceeded {
            Err(Code::LimitReached)
        } else {
            Ok(())
        }
    }

    #[inline(always)]
    pub(super) fn room(&self, topic: &Topic) -> Room {
        let left = match topic.max_unread_messages {
            limit if limit == 0 || self.cursors.is_empty() => Some(u64::MAX),
            limit => limit.checked_sub(self.last - self.read_by_all()),
        };
        let bytes = match topic.max_unread_bytes {
            0 => u64::MAX,
            limit => limit.saturating_sub(self.limited_bytes()),
        };
        Room { messages: left.unwrap_or(0), bytes, is_exceeded: left.is_none() }
    }

    /// What counts towards `max_unread_bytes`. Without groups nothing is unread, so it is all that is held.
    #[inline]
    fn limited_bytes(&self) -> u64 {
        if self.cursors.is_empty() {
            return self.history_bytes();
        }
        self.backlog.bytes()
    }

    /// At least the size of the messages that are within the topic's `history`, wherever they are.
    #[inline]
    pub fn history_bytes(&self) -> u64 {
        self.stamps.iter().fold(0, |sum, stamp| sum.saturating_add(stamp.bytes))
    }

    #[inline(always)]
    pub(super) fn enliven(&mut self, now: LogTime, lives: &mut u64) {
        if !self.exists() {
            *lives += 1;
            self.life = *lives;
        }
        self.note_activity_of_writer(now);
    }

    #[inline(always)]
    fn note_activity_of_writer(&mut self, now: LogTime) {
        self.note_activity(now);
        self.note_write(self.active_at);
    }

    /// `active_at` never goes back, even when doubt about the time ends, because the record's other times are stored
    /// as distances back from it.
    #[inline(always)]
    pub(super) fn note_activity(&mut self, now: LogTime) {
        (self.active_at, self.gaps_since_activity) = (self.active_at.max(now), 0);
    }

    /// Records an attach or a commit of a group. See [`Cursor::served_at`].
    #[inline]
    fn note_service(&mut self, group: GroupId, now: LogTime) {
        self.note_activity(now);
        let is_read = self.read_by_all() == self.last;
        for cursor in &mut self.cursors {
            if is_read {
                cursor.served_at = 0;
            } else if cursor.group == group {
                cursor.served_at = self.active_at;
            }
        }
    }

    /// About when the channel began to wait for one of a group's workers.
    pub fn waits_since(&self, cursor: &Cursor) -> LogTime {
        cursor.served_at.max(self.backlog.since().unwrap_or(0))
    }

    /// Adds a message that has been accepted at `now`, and whose history counts from `active_at`. Gives the run that it completed, if it did.
    #[inline(always)]
    pub fn push(&mut self, history: u64, now: LogTime, message: impl Into<Added>) -> Option<Run> {
        let Added { location, size } = message.into();
        if self.last == 0 {
            self.aged.time = now;
        }
        self.last += 1;
        let width = stamp_width(history);
        let period_start = self.active_at - self.active_at % width;
        let stamp = Stamp { seq: self.last, time: self.active_at, bytes: size.into() };
        if let Some(same) = self.stamps.last_mut().filter(|it| it.time.wrapping_sub(period_start) < width) {
            *same = Stamp { bytes: same.bytes + stamp.bytes, ..stamp };
        } else {
            if self.stamps.len() == MAX_STAMPS {
                let oldest = self.stamps.remove(0);
                self.stamps[0].bytes += oldest.bytes;
            }
            self.stamps.push(stamp);
        }

        // With no group nothing is unread, and no commit would take it out again.
        if !self.cursors.is_empty() {
            self.backlog.push(size, now);
        }
        self.tail.push(location);
        self.last.is_multiple_of(RUN_LENGTH).then(|| std::mem::take(&mut self.tail))
    }

    /// The earliest time, from `from` on, at which a stamp may have to be split under the present `history`, and the first
    /// message to search from. A stamp must not span two of the periods into which [`Record::push`] divides the time.
    /// Stamps after `until` were made under the present `history`.
    pub fn next_split(
        &self,
        eras: &Eras,
        now: LogTime,
        from: LogTime,
        until: LogTime,
    ) -> Option<(u64, LogTime)> {
        let (history, width) = (eras.topic().history, stamp_width(eras.topic().history));
        // Whatever is older than this has left the history, so one split does for all of it.
        let from = from.max(now.saturating_sub(history) / width * width);
        let before = std::iter::once(&self.aged).chain(&self.stamps);
        before.zip(&self.stamps).find_map(|(before, stamp)| {
            let time = from.max(before.time + 1).checked_next_multiple_of(width)?;
            let may_span = stamp.seq > before.seq + 1 && time <= stamp.time.min(until);
            may_span.then_some((before.seq + 1, time))
        })
    }

    /// The place of the stamp that would be split by the news that the messages up to this one were sent by `time`.
    pub fn stamp_to_split(&self, message: Position, time: LogTime) -> Option<usize> {
        let at = self.stamps.iter().position(|stamp| stamp.seq >= message.seq)?;
        let is_inside = (self.aged.seq + 1..self.stamps[at].seq).contains(&message.seq);
        (message.life == self.life && is_inside && time < self.stamps[at].time).then_some(at)
    }

    /// The first message of the stamp at that place.
    pub fn first_in_stamp(&self, at: usize) -> u64 {
        self.stamps[..at].last().unwrap_or(&self.aged).seq + 1
    }

    /// Takes that news, and says whether it has changed the record. The earlier part gets the bytes of the `measured`
    /// messages, which end with `message`. All others stay with the later part, so none stops counting too soon.
    ///
    /// A part that had outlived an earlier `history` goes at once. Otherwise it would go whenever that era is forgotten.
    pub fn split_stamp(&mut self, eras: &Eras, message: Position, time: LogTime, measured: Extent) -> bool {
        let Some(at) = self.stamp_to_split(message, time) else { return false };
        let (width, before) =
            (stamp_width(eras.topic().history), self.stamps[..at].last().unwrap_or(&self.aged));
        let (mut stamps, time) = (self.stamps.clone(), time.max(before.time));
        let is_inside = measured.messages <= message.seq - before.seq;
        let bytes = if is_inside { measured.bytes.min(stamps[at].bytes) } else { 0 };
        stamps[at].bytes -= bytes;
        stamps.insert(at, Stamp { seq: message.seq, time, bytes });
        stamps.dedup_by(|later, earlier| {
            let is_same = later.time / width == earlier.time / width;
            if is_same {
                *earlier = Stamp { bytes: earlier.bytes + later.bytes, ..*later };
            }
            is_same
        });
        let fits = stamps.len() <= MAX_STAMPS;
        if fits {
            self.stamps = stamps;
            self.age_stamps_before(eras.outlived_before);
        }
        fits
    }

    /// Makes `token` the group's hold, whoever had it.
    pub fn attach(
        &mut self,
        group: GroupId,
        token: Token,
        session: SessionId,
        now: LogTime,
    ) -> Result<(), Code> {
        self.give_to(group, Owner { token, tenure: Tenure::Attached(session) }, now)
    }

    pub(super) fn give_to(&mut self, group: GroupId, owner: Owner, now: LogTime) -> Result<(), Code> {
        let cursor =
            self.cursors.iter_mut().find(|cursor| cursor.group == group).ok_or(Code::UnknownGroup)?;
        cursor.release();
        cursor.owner = Some(owner);
        if self.exists() {
            self.note_service(group, now);
        }
        Ok(())
    }

    /// Lends the channel for `turn` messages, if it has some to deliver and its token is still `offered`.
    pub fn borrow(
        &mut self,
        hold: (GroupId, Token, SessionId),
        offered: Token,
        turn: u64,
        now: LogTime,
    ) -> Result<(), Code> {
        let (group, token, session) = hold;
        let cursor = self.cursor(group).ok_or(Code::UnknownGroup)?;
        // The absent holder's session may have been forgotten since, which leaves no token at all.
        let is_free = cursor.token() == offered && !cursor.is_leased() || cursor.owner.is_none();
        if !is_free || cursor.committed == self.last || cursor.open_at() != 0 {
            return Err(Code::NotAvailable);
        }
        let until = cursor.committed.saturating_add(turn.max(1));
        let served_at = cursor.served_at;
        self.give_to(group, Owner { token, tenure: Tenure::Loan(Loan { session, until }) }, now)?;
        let cursor = self.check_fencing_token(group, token, session)?;
        (cursor.served_before_loan, cursor.is_crash_looping) = (served_at, false);
        Ok(())
    }

    /// Ends a loan that has overrun its deadline, unless it has ended already.
    pub fn recall(&mut self, group: GroupId, token: Token) {
        let is_it =
            |cursor: &&mut Cursor| (cursor.group, cursor.token()) == (group, token) && cursor.is_lent();
        self.cursors.iter_mut().filter(is_it).for_each(Cursor::release);
    }

    /// The fence: the group's cursor, if `token` is its present hold and belongs to `session`.
    pub fn check_fencing_token(
        &mut self,
        group: GroupId,
        token: Token,
        session: SessionId,
    ) -> Result<&mut Cursor, Code> {
        let cursor =
            self.cursors.iter_mut().find(|cursor| cursor.group == group).ok_or(Code::UnknownGroup)?;
        match cursor.token() {
            present if present == token && cursor.session() == session => Ok(cursor),
            present if present > token => Err(Code::Displaced),
            _ => Err(Code::HoldLost),
        }
    }

    /// Advances a hold's position. `lives` counts the shard's births.
    pub fn commit(
        &mut self,
        hold: (GroupId, Token, SessionId),
        position: Position,
        now: LogTime,
        lives: u64,
    ) -> Result<(), Code> {
        let (life, last, end) = (
            self.life,
            self.last,
            if self.exists() { self.position(self.last) } else { Position::new(lives, u64::MAX) },
        );
        let cursor = self.check_fencing_token(hold.0, hold.1, hold.2)?;
        if position > end || (position.life == 0 && position.seq != 0) {
            return Err(Code::BeyondEnd);
        }
        if life != 0 && position.life == life {
            cursor.may_fail_late &= position.seq < cursor.committed.max(1);
            if position.seq > cursor.committed {
                cursor.committed = position.seq;
                cursor.end_crash_loop();
                cursor.clear_attempts();
            }
            if cursor.loan().is_some_and(|loan| cursor.committed >= loan.until.min(last)) {
                cursor.release();
            }
            self.note_service(hold.0, now);
            self.backlog.keep(last - self.read_by_all());
        }
        Ok(())
    }

    /// Ends the present life and any suspension. Holds go on, but must drop what they have of that life.
    /// A lease is a hold too, so a name that has only leases has nothing to delete.
    pub fn delete(&mut self, force: bool) -> Result<(), Code> {
        if !self.exists() && !self.is_suspended() {
            return Err(Code::NoSuchChannel);
        }
        if !force && self.read_by_all() < self.last {
            return Err(Code::Unread);
        }
        for cursor in &mut self.cursors {
            cursor.hand_back_after_skip(cursor.committed < self.last);
        }
        self.end_life();
        Ok(())
    }
}

impl Cursor {
    /// Whether it has a hold whose lease or session is over.
    #[inline]
    fn has_lapsed(&self, now: LogTime, has_owner: impl Fn(&Cursor) -> bool) -> bool {
        self.owner.is_some() && (self.lease().is_some_and(|lease| lease.lapses_at <= now) || !has_owner(self))
    }

    /// Forgets the suspensions and the back-off that have ended by `now`.
    #[inline]
    pub fn clear_ended_pauses(&mut self, now: LogTime) {
        if self.retry_at <= now {
            self.retry_at = 0;
        }
        let overtime = if self.is_operator_s_time { self.overtime } else { 0 };
        if self.operator_suspended_until.saturating_add(overtime) <= now {
            (self.operator_suspended_until, self.suspends_new_groups, self.is_operator_s_time) =
                (0, false, false);
        }
        if self.resumes_at() <= now {
            self.end_holder_s_suspension();
        }
    }

    /// Leaves only an operator's suspension, if there is one.
    #[inline]
    pub(super) fn end_holder_s_suspension(&mut self) {
        self.suspended_until = self.operator_suspended_until;
        self.is_operator_s_time &= self.suspended_until != 0;
        (self.until_time, self.overtime) =
            if self.is_operator_s_time { (self.suspended_until, self.overtime) } else { (0, 0) };
    }

    /// Says that the suspension which has just been made is until a time of day.
    pub fn note_time_of_day(&mut self, by: Requester, until: u64) {
        self.until_time = self.until_time.max(until);
        self.suspended_until = self.suspended_until.max(self.until_time);
        self.is_operator_s_time |= by == Requester::Operator && until != 0;
    }

    /// Replaces any earlier suspension, and hands back what is uncommitted. A holder's suspension lasts at
    /// least until an operator's ends.
    pub fn suspend(&mut self, by: Requester, until: LogTime) {
        if by == Requester::Operator {
            (self.operator_suspended_until, self.suspends_new_groups) = (until, false);
            self.is_operator_s_time = false;
        }
        self.end_holder_s_suspension();
        self.suspended_until = if self.is_operator_s_time && until != 0 {
            until
        } else {
            until.max(self.operator_suspended_until)
        };
        self.hand_back();
    }

    /// Takes an operator's suspension that names no group.
    pub fn suspend_with_every_group(&mut self, until: LogTime) {
        self.suspend(Requester::Operator, until);
        self.suspends_new_groups = until != 0;
    }

    /// Only a hold has rounds. A count without one would be lost on a replica that has dropped the
    /// record as vacant, and kept on another. A loan ends instead, so that its member can take another.
    pub(super) fn hand_back(&mut self) {
        if self.is_lent() {
            self.release();
        }
        self.round += u64::from(self.owner.is_some());
    }

    /// Like [`Cursor::hand_back`], when the message that the holder was working on is gone.
    pub(super) fn hand_back_after_skip(&mut self, was_unread: bool) {
        self.hand_back();
        self.round_after_skip = self.round;
        // Nothing has been delivered since the `fail` that parked a channel, so no other is due.
        self.may_fail_late |= was_unread && self.owner.is_some() && !self.parked;
    }

    /// Ends a suspension, a back-off and parking. A holder is refused while an operator's suspension lasts, and
    /// while the channel is parked, unless it has committed the message that failed.
    pub fn resume(&mut self, by: Requester) -> Result<(), Code> {
        let has_parked_message = self.parked && self.attempts != 0;
        if by == Requester::Holder && (self.operator_suspended_until != 0 || has_parked_message) {
            return Err(Code::SuspendedByOperator);
        }
        *self = Cursor { operator_suspended_until: 0, retry_at: 0, parked: false, ..*self };
        self.end_holder_s_suspension();
        self.suspends_new_groups = false;
        self.clear_attempts();
        Ok(())
    }

    /// Ends the hold at its holder's wish. An `untaken` loan does not count as the channel's turn.
    pub fn detach(&mut self, untaken: bool) {
        if untaken && self.is_lent() {
            self.served_at = self.served_before_loan;
        }
        self.release();
    }

    /// Ends the hold.
    pub fn release(&mut self) {
        self.owner = None;
        self.round = 0;
        self.round_after_skip = 0;
        self.served_before_loan = 0;
        self.may_fail_late = false;
    }
}
