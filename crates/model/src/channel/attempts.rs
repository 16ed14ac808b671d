//! Failed attempts at a group's first unread message: counting them, backing off, parking and skipping.
//!
//! An attempt fails when its holder calls `fail`, or when [its pool worker dies](super::deaths). Only `fail` parks.

use runnel_proto::wire::Topic;
use runnel_proto::{Code, Position, Token};

use super::{Cursor, Death, Record, format7};
use crate::ids::{GroupId, LogTime, SessionId};

/// Why a holder calls `fail`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailCause {
    /// It could not handle the message.
    Message,
    /// Its handler runs in another process, which has died. That counts as a worker's death does.
    Death(Death),
    /// Another of its loans may have been at fault. See [`format7`].
    SharedInFormat7,
}

impl Record {
    /// Refuses a `fail` for a message that was taken in `round`, if the group's next message is another one by now.
    /// Also refuses one that names no round while it could be about either of the two.
    pub fn check_failed_round(
        &mut self,
        hold: (GroupId, Token, SessionId),
        round: Option<u64>,
    ) -> Result<(), Code> {
        let last = self.last;
        let cursor = self.check_fencing_token(hold.0, hold.1, hold.2)?;
        let Some(round) = round else {
            let is_ambiguous = cursor.may_fail_late && cursor.committed < last;
            return if is_ambiguous { Err(Code::BadRequest) } else { Ok(()) };
        };
        if round < cursor.round_after_skip && cursor.committed < last {
            // A skip commits, so with nothing committed the message was of an earlier life. The answer is then the
            // same whether or not the next life has begun.
            Err(if cursor.committed == 0 { Code::NothingUnread } else { Code::WrongPosition })
        } else {
            Ok(())
        }
    }

    /// Counts an attempt at a hold's next message, and backs off or parks.
    pub fn fail(
        &mut self,
        hold: (GroupId, Token, SessionId),
        reason: &str,
        cause: FailCause,
        topic: &Topic,
        now: LogTime,
    ) -> Result<Cursor, Code> {
        let last = self.last;
        let cursor = self.check_fencing_token(hold.0, hold.1, hold.2)?;
        if cursor.committed == last {
            return Err(Code::NothingUnread);
        }
        if cursor.has_committed_parked_message() {
            return Err(Code::WrongPosition);
        }
        (cursor.may_fail_late, cursor.awaits_parking, cursor.is_crash_looping) = (false, false, false);
        match cause {
            FailCause::Message => cursor.parked |= cursor.count_failure(topic, now),
            FailCause::Death(death) => cursor.count_death(death, true, topic, now),
            FailCause::SharedInFormat7 => format7::count_shared_failure(cursor, topic, now),
        }
        cursor.hand_back();
        let failed = *cursor;
        self.set_failure_reason(hold.0, reason);
        Ok(failed)
    }

    /// Commits a group's first unread message for an operator, and ends the back-off or parking that it caused.
    ///
    /// The operator names the message, so that two operators who skip the same one do not skip two.
    /// A channel stays parked when its holder commits the message that failed. The next is not to blame, so it is not skipped.
    pub fn skip(&mut self, group: GroupId, message: Position, now: LogTime) -> Result<(), Code> {
        let cursor =
            self.cursors.iter_mut().find(|cursor| cursor.group == group).ok_or(Code::UnknownGroup)?;
        if cursor.committed == self.last {
            return Err(Code::NothingUnread);
        }
        if message != Position::new(self.life, cursor.committed + 1) {
            return Err(Code::WrongPosition);
        }
        if cursor.has_committed_parked_message() {
            return Err(Code::SuspendedByOperator);
        }
        cursor.hand_back_after_skip(true);
        *cursor = Cursor { committed: message.seq, retry_at: 0, parked: false, ..*cursor };
        cursor.clear_attempts();
        self.set_failure_reason(group, "");
        self.note_activity(now);
        self.backlog.keep(self.last - self.read_by_all());
        Ok(())
    }

    /// Why the latest of a cursor's attempts failed. It is empty if there is none, or if no reason was given.
    #[inline]
    pub fn failure_reason(&self, cursor: &Cursor) -> &str {
        let found = self.reasons.iter().find(|(group, _)| *group == cursor.group && cursor.attempts != 0);
        found.map_or("", |(_, reason)| reason)
    }

    /// Drops the reasons of attempts that no longer count, as the record's encoding does.
    #[inline]
    pub fn drop_stale_reasons(&mut self) {
        if self.reasons.is_empty() {
            return;
        }
        self.reasons
            .retain(|(group, _)| self.cursors.iter().any(|it| it.group == *group && it.attempts != 0));
    }

    pub(super) fn set_failure_reason(&mut self, group: GroupId, reason: &str) {
        self.reasons.retain(|(other, _)| *other != group);
        if !reason.is_empty() {
            self.reasons.push((group, reason.into()));
        }
    }
}

impl Cursor {
    /// Counts a `fail` and backs off. Says whether the attempts are used up.
    pub(super) fn count_failure(&mut self, topic: &Topic, now: LogTime) -> bool {
        self.back_off(topic, now);
        self.attempts = self.attempts.saturating_add(1);
        (1..=self.attempts).contains(&topic.max_attempts)
    }

    pub(super) fn clear_attempts(&mut self) {
        (self.attempts, self.worker_deaths, self.repeated_deaths, self.lasted) = (0, 0, 0, 0);
        (self.is_crash_looping, self.doubtful_deaths, self.awaits_parking) = (false, 0, false);
    }

    /// Whether the group is parked for a message that its holder has committed since. The next message is not to blame,
    /// and is not delivered before a `resume`, so it can be neither failed nor skipped.
    fn has_committed_parked_message(&self) -> bool {
        self.parked && self.attempts == 0
    }

    /// Starts the back-off for an attempt that has not been counted yet.
    pub(super) fn back_off(&mut self, topic: &Topic, now: LogTime) {
        let backoff = topic.backoff.saturating_mul(1 << self.attempts.min(40)).min(topic.max_backoff);
        self.retry_at = now.saturating_add(backoff).saturating_add(1);
    }
}
