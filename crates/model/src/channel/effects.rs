//! What an append does to a group and to the history, in the same step as it adds its messages.
//!
//! Turns keep their state in a channel's messages, and their pauses in its cursor. Changing the two by separate calls
//! would leave them at odds whenever the caller died or lost a race in between.

use std::ops::RangeInclusive;

use runnel_proto::wire::effects::Group;
use runnel_proto::wire::{Effects, Wake};
use runnel_proto::{Code, Position};

use super::rules::stamp_width;
use super::{Cursor, Record, Requester, Stamp};
use crate::ids::{GroupId, LogTime};

impl Record {
    /// Refuses effects that cannot be had. `is_by_borrower` is as in [`Record::is_by_borrower`].
    pub fn check_effects(&self, group: GroupId, effects: &Effects, is_by_borrower: bool) -> Result<(), Code> {
        let cursor = self.cursor(group).ok_or(Code::UnknownGroup)?;
        match effects.group {
            Some(Group::SuspendFor(_)) if !(is_by_borrower && cursor.is_lent()) => Err(Code::HoldLost),
            _ => Ok(()),
        }
    }

    /// Whether the effects would end a parking, a crash loop or a holder's suspension.
    pub fn would_wake(&self, group: GroupId, effects: &Effects) -> bool {
        let (Some(Group::Wake(wake)), Some(&before)) = (effects.group, self.cursor(group)) else {
            return false;
        };
        let mut after = before;
        after.wake(wake);
        let pauses = |it: Cursor| (it.parked, it.is_crash_looping, it.paused().suspended_until);
        pauses(after) != pauses(before)
    }

    /// Has the effects of an append whose messages have been pushed.
    pub fn take_effects(&mut self, group: GroupId, effects: &Effects, now: LogTime) {
        let Some(cursor) = self.cursors.iter_mut().find(|cursor| cursor.group == group) else { return };
        match effects.group {
            Some(Group::Wake(wake)) => cursor.wake(wake),
            Some(Group::SuspendFor(span)) => {
                cursor.suspend(Requester::Holder, now.saturating_add(span).saturating_add(1));
            }
            Some(Group::Commit(_)) if cursor.owner.is_none() => {
                *cursor = Cursor { committed: self.last, retry_at: 0, parked: false, ..*cursor };
                cursor.clear_attempts();
                self.backlog.keep(self.last - self.read_by_all());
            }
            // The skipped turn may have been postponed.
            Some(Group::Skip(_)) => cursor.end_holder_s_suspension(),
            Some(Group::Commit(_)) | None => {}
        }
        if let Some(through) = effects.trim_through {
            self.trim(through);
        }
    }

    /// Takes the messages up to this one out of the history. Like aged ones, they stay while they are unread.
    ///
    /// A record does not know its messages' sizes, so a stamp that this cuts keeps all of its bytes until [`Record::discount`].
    fn trim(&mut self, Position { life, seq }: Position) {
        let stamp = self.stamps.iter().find(|stamp| stamp.seq >= seq);
        if let Some(&Stamp { time, .. }) = stamp.filter(|_| life == self.life && seq > self.aged.seq) {
            self.aged = Stamp { seq, time, bytes: 0 };
            self.stamps.retain(|stamp| stamp.seq > seq);
            self.age_stamps_before(0);
        }
    }

    /// Whether the oldest stamp has lost messages of its own period, as only a trim brings about.
    pub fn is_trimmed(&self, history: u64) -> bool {
        let period = |stamp: &Stamp| stamp.time / stamp_width(history);
        self.aged.seq > 0 && self.stamps.first().is_some_and(|oldest| period(oldest) == period(&self.aged))
    }

    /// The messages of the oldest stamp, and the bytes that it counts.
    pub fn oldest_stamp(&self) -> Option<(RangeInclusive<u64>, u64)> {
        self.stamps.first().map(|stamp| (self.aged.seq + 1..=stamp.seq, stamp.bytes))
    }

    /// Takes bytes of trimmed messages off the stamp that has `message`. Says whether one has it.
    pub fn discount(&mut self, message: Position, bytes: u64) -> bool {
        let is_in_history = message.life == self.life && message.seq > self.aged.seq;
        let stamp = self.stamps.iter_mut().find(|stamp| stamp.seq >= message.seq).filter(|_| is_in_history);
        stamp.map(|stamp| stamp.bytes = stamp.bytes.saturating_sub(bytes)).is_some()
    }
}

impl Cursor {
    fn wake(&mut self, wake: Wake) {
        let first_unread = self.committed + 1;
        if first_unread > wake.through && first_unread != wake.also {
            return;
        }
        self.end_holder_s_suspension();
        if !wake.keeps_failures {
            (self.retry_at, self.parked) = (0, false);
            self.clear_attempts();
        }
    }
}
