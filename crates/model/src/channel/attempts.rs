//! Failed attempts at a group's first unread message: counting them, backing off, parking and skipping.
//!
//! An attempt fails when its holder calls `fail`, or when its pool worker dies. A worker has many loans, and its death
//! does not say which of them killed it. So deaths count against a channel more slowly than calls of `fail` do:
//!
//! 1. After the first death the channel is lent again at once.
//! 2. After the second it backs off, and its loans are **isolated**: a worker prefers to have one such loan at a time.
//!    That separates the message that kills workers from those that have merely shared two workers with it.
//! 3. Only the death of an isolated loan's worker can park the channel, and the first death is not held against it.
//!    That loan is the **last attempt**. It runs alone in its worker, or else its death parks nothing.
//!
//! Only an operator ends a parking. So while one of the deaths may yet turn out to have been a cut, the channel is not
//! parked, but backs off for as long as that worker could come back.

use std::time::Duration;

use runnel_proto::wire::Topic;
use runnel_proto::{Code, Position, Token};

use super::{Cursor, Record};
use crate::ids::{GroupId, LogTime, SessionId};

/// A channel's loans are isolated once this many workers have died with its first unread message.
const DEATHS_BEFORE_ISOLATION: u8 = 2;
const TIMEOUT: Duration = Duration::from_secs(5);
const WORKER_DIED: &str = "the worker died or froze, or it lost its connection and did not reconnect";
/// How long a doubtful death can keep a channel from being parked. A session outlasts its connection by as much.
const BACKOFF_BEFORE_PARKING: LogTime = 600_000;

/// What the leader knows of a worker's death, for one of its loans.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// It has closed its connection, or it is silent although its machine answers.
    Certain,
    /// It is silent, and may only be cut off.
    Doubtful,
    /// Either of those, but the worker had said that it runs other loans beside this last attempt.
    Shared,
}

/// The death of a worker that was still running a loan which had overrun.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LateDeath {
    pub session: SessionId,
    /// The group's first unread message when the loan was recalled.
    pub message: Position,
    pub was_last_attempt: bool,
    pub evidence: Evidence,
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

    /// Counts an attempt at a hold's next message, and backs off or parks. A `shared` one never parks.
    pub fn fail(
        &mut self,
        hold: (GroupId, Token, SessionId),
        reason: &str,
        shared: bool,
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
        cursor.back_off(topic, now);
        cursor.attempts = cursor.attempts.saturating_add(1);
        let is_used_up = topic.max_attempts != 0 && cursor.attempts >= topic.max_attempts;
        cursor.parked |= is_used_up && !shared;
        if is_used_up && shared {
            // That makes the next loan a last attempt, and doubles its time alone.
            cursor.worker_deaths = cursor.worker_deaths.max(DEATHS_BEFORE_ISOLATION).saturating_add(1);
        }
        (cursor.may_fail_late, cursor.awaits_parking) = (false, false);
        cursor.hand_back();
        let failed = *cursor;
        self.set_failure_reason(hold.0, reason);
        Ok(failed)
    }

    /// Ends a loan whose worker has died, and counts an attempt. Returns false if the loan had ended already.
    pub fn abandon(
        &mut self,
        group: GroupId,
        token: Token,
        evidence: Evidence,
        topic: &Topic,
        now: LogTime,
    ) -> bool {
        let is_that_loan =
            |cursor: &&mut Cursor| cursor.group == group && cursor.token() == token && cursor.is_lent();
        let Some(cursor) = self.cursors.iter_mut().find(is_that_loan) else { return false };
        cursor.release();
        cursor.count_death(evidence, topic, now);
        self.set_failure_reason(group, WORKER_DIED);
        true
    }

    /// Counts a death against a loan that had overrun, if its message is still the next. Says whether it did.
    pub fn blame(&mut self, group: GroupId, death: LateDeath, topic: &Topic, now: LogTime) -> bool {
        let life = self.life;
        let is_next =
            |it: &&mut Cursor| it.group == group && Position::new(life, it.committed + 1) == death.message;
        let Some(cursor) = self.cursors.iter_mut().find(is_next) else { return false };
        let mut counted = *cursor;
        counted.count_death(death.evidence, topic, now);
        // Only a loan that began as a last attempt runs alone. So no other may park the channel, or become a last attempt.
        let wrongs_company = cursor.is_last_attempt(topic) && !death.was_last_attempt
            || counted.is_last_attempt(topic) && cursor.owner.is_some();
        if cursor.parked || cursor.awaits_parking || wrongs_company {
            return false;
        }
        *cursor = counted;
        self.set_failure_reason(group, WORKER_DIED);
        true
    }

    /// Parks a group that awaits that and whose back-off is over, in place of lending it. Says whether it did.
    pub fn park_if_due(&mut self, group: GroupId) -> bool {
        let is_due = |it: &&mut Cursor| it.group == group && it.awaits_parking && it.retry_at == 0;
        let Some(cursor) = self.cursors.iter_mut().find(is_due) else { return false };
        (cursor.awaits_parking, cursor.parked) = (false, true);
        true
    }

    /// Takes back a death that was counted against `message`, if that is still the group's first unread one and the
    /// channel is not parked. Says whether it did. A channel that awaits parking has had one death too many, and goes on.
    pub fn acquit(&mut self, group: GroupId, message: Position, was_doubtful: bool) -> bool {
        let life = self.life;
        let is_charged = |cursor: &&mut Cursor| {
            let is_next = cursor.group == group && Position::new(life, cursor.committed + 1) == message;
            is_next && cursor.worker_deaths > 0 && !cursor.parked
        };
        let Some(cursor) = self.cursors.iter_mut().find(is_charged) else { return false };
        (cursor.attempts, cursor.worker_deaths) =
            (cursor.attempts.saturating_sub(1), cursor.worker_deaths - 1);
        cursor.doubtful_deaths =
            cursor.doubtful_deaths.saturating_sub(was_doubtful.into()).min(cursor.worker_deaths);
        if std::mem::take(&mut cursor.awaits_parking) {
            cursor.retry_at = 0;
        }
        if cursor.attempts == 0 {
            self.set_failure_reason(group, "");
        }
        true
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
    fn count_death(&mut self, evidence: Evidence, topic: &Topic, now: LogTime) {
        if self.worker_deaths > 0 && self.owner.is_none() {
            self.back_off(topic, now);
        }
        self.doubtful_deaths = self.doubtful_deaths.saturating_add((evidence == Evidence::Doubtful).into());
        if self.is_last_attempt(topic) && evidence != Evidence::Shared {
            if self.doubtful_deaths == 0 {
                self.parked = true;
            } else {
                (self.awaits_parking, self.retry_at) = (true, now.saturating_add(BACKOFF_BEFORE_PARKING));
            }
        }
        self.attempts = self.attempts.saturating_add(1);
        self.worker_deaths = self.worker_deaths.saturating_add(1);
    }

    pub(super) fn clear_attempts(&mut self) {
        (self.attempts, self.worker_deaths, self.doubtful_deaths, self.awaits_parking) = (0, 0, 0, false);
    }

    /// Whether the group is parked for a message that its holder has committed since. The next message is not to blame,
    /// and is not delivered before a `resume`, so it can be neither failed nor skipped.
    fn has_committed_parked_message(&self) -> bool {
        self.parked && self.attempts == 0
    }

    /// Whether a loan of this cursor should be its worker's only isolated one.
    pub fn needs_isolation(&self) -> bool {
        self.worker_deaths >= DEATHS_BEFORE_ISOLATION
    }

    /// Whether the death of the next worker to have this cursor would park it.
    pub fn is_last_attempt(&self, topic: &Topic) -> bool {
        topic.max_attempts != 0 && self.attempts >= topic.max_attempts && self.needs_isolation()
    }

    /// How long the channel waits for a worker that can keep it apart, before it is offered as overdue.
    ///
    /// The wait doubles with each death, so a job that keeps dying beside a poison message in the end outlasts that one's wait.
    /// A last attempt is left alone for as long, so a message that kills slowly is in the end alone when it does.
    pub fn patience(&self) -> Duration {
        TIMEOUT * (1 << self.worker_deaths.saturating_sub(DEATHS_BEFORE_ISOLATION).min(16))
    }

    /// Starts the back-off for an attempt that has not been counted yet.
    fn back_off(&mut self, topic: &Topic, now: LogTime) {
        let backoff = topic.backoff.saturating_mul(1 << self.attempts.min(40)).min(topic.max_backoff);
        self.retry_at = now.saturating_add(backoff).saturating_add(1);
    }
}
