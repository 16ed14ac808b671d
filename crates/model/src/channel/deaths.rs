//! What the death of a pool worker costs each of its loans.
//!
//! A poison message, a rolling restart and a slow reconnect look alike, so a death never parks a channel. It counts as an
//! attempt, and from the second on the channel backs off.
//!
//! A poison message must soon wait for hours, while the jobs that died beside it must go on within seconds. Chance tells
//! them apart. Each back-off has a random length, so the loans begin at different times. The poison message then dies
//! as far into its loan as it did before, and the others do not. So the back-off grows with each death that **repeats**
//! the one before it, and for a message that kills at irregular times with each death after the first few.
//!
//! `journal/3440-a-death-never-parks.md` has the measurements behind these numbers.

use std::ops::Range;

use runnel_proto::wire::Topic;
use runnel_proto::{Position, Token};

use super::{Cursor, Record};
use crate::ids::{GroupId, LogTime, SessionId};

pub(super) const WORKER_DIED: &str =
    "the worker died or froze, or it lost its connection and did not reconnect";

/// The back-off at each level, in multiples of the topic's `backoff`. A job that shares the first four with a poison
/// message has waited for less than a minute.
const BACKOFFS: [Range<u64>; 9] =
    [1..2, 1..4, 4..16, 16..32, 128..512, 512..2_048, 2_048..8_192, 8_192..32_768, 32_768..86_400];
/// From this level on, a channel is in a crash loop.
const CRASH_LOOP_LEVEL: u8 = 3;
/// So many deaths raise the level only if they repeat. One poison message seldom costs a job beside it more.
const EXCUSED_DEATHS: u8 = 6;
/// A death repeats the one before if their loans' durations differ by at most so many milliseconds and a 32nd.
const REPEAT_TOLERANCE: u32 = 250;
/// A death is excused too if half of its loan was longer than the whole of the one before, by so many milliseconds.
const PROGRESS: u32 = 1_000;
/// Once its attempts are used up, a channel backs off as if the topic's `backoff` were at least this.
const LEAST_UNIT: u64 = 1_000;
const LONGEST_BACKOFF: u64 = 86_400_000;

/// What the leader knows of a worker's death.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// It has closed its connection.
    Certain,
    /// It is silent, and may only be cut off.
    Doubtful,
}

/// A death, as it concerns one loan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Death {
    /// For how many milliseconds the loan had run.
    pub lasted: u32,
    /// A random number, which places the back-off within its range.
    pub jitter: u8,
}

/// A loan that had overrun, and that its worker was still running when it died.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Overrun {
    /// The worker's session.
    pub session: SessionId,
    /// The group's first unread message when the loan was recalled.
    pub message: Position,
}

impl Record {
    /// Ends a loan whose worker has died, and counts an attempt. Returns false if the loan had ended already.
    pub fn abandon(
        &mut self,
        group: GroupId,
        token: Token,
        death: Death,
        topic: &Topic,
        now: LogTime,
    ) -> bool {
        let Some(cursor) = self.lent_cursor(group, token) else { return false };
        cursor.release();
        cursor.count_death(death, cursor.worker_deaths > 0, topic, now);
        self.set_failure_reason(group, WORKER_DIED);
        true
    }

    /// Counts a death against a loan that had overrun, if its message is still the next. Says whether it did.
    pub fn blame(
        &mut self,
        group: GroupId,
        message: Position,
        death: Death,
        topic: &Topic,
        now: LogTime,
    ) -> bool {
        let Some(cursor) = self.cursor_before(group, message).filter(|it| !it.parked) else { return false };
        cursor.count_death(death, cursor.worker_deaths > 0 && cursor.owner.is_none(), topic, now);
        self.set_failure_reason(group, WORKER_DIED);
        true
    }

    /// Takes back a death that was counted against `message`, if that is still the group's first unread one and the
    /// channel is not parked. Says whether it did. That ends a crash loop's back-off.
    pub fn acquit(&mut self, group: GroupId, message: Position, was_doubtful: bool) -> bool {
        let charged = self.cursor_before(group, message).filter(|it| it.worker_deaths > 0 && !it.parked);
        let Some(cursor) = charged else { return false };
        cursor.attempts = cursor.attempts.saturating_sub(1);
        cursor.worker_deaths -= 1;
        cursor.repeated_deaths = cursor.repeated_deaths.saturating_sub(1);
        cursor.doubtful_deaths =
            cursor.doubtful_deaths.saturating_sub(was_doubtful.into()).min(cursor.worker_deaths);
        cursor.end_crash_loop();
        if cursor.worker_deaths == 0 {
            (cursor.repeated_deaths, cursor.lasted) = (0, 0);
        }
        if cursor.attempts == 0 {
            self.set_failure_reason(group, "");
        }
        true
    }

    pub(super) fn lent_cursor(&mut self, group: GroupId, token: Token) -> Option<&mut Cursor> {
        self.cursors.iter_mut().find(|it| it.group == group && it.token() == token && it.is_lent())
    }

    /// A group's cursor, if this is its first unread message.
    pub(super) fn cursor_before(&mut self, group: GroupId, message: Position) -> Option<&mut Cursor> {
        let life = self.life;
        self.cursors
            .iter_mut()
            .find(|it| it.group == group && Position::new(life, it.committed + 1) == message)
    }
}

impl Cursor {
    pub(super) fn count_death(&mut self, death: Death, backs_off: bool, topic: &Topic, now: LogTime) {
        let repeats = self.worker_deaths > 0
            && death.lasted.abs_diff(self.lasted) <= REPEAT_TOLERANCE + death.lasted / 32;
        let has_got_further = death.lasted / 2 > self.lasted.saturating_add(PROGRESS);
        self.repeated_deaths = if repeats { self.repeated_deaths.saturating_add(1) } else { 0 };
        (self.worker_deaths, self.lasted) = (self.worker_deaths.saturating_add(1), death.lasted);
        if backs_off {
            let unexcused =
                if has_got_further { 0 } else { self.worker_deaths.saturating_sub(EXCUSED_DEATHS) };
            let level = self.repeated_deaths.max(unexcused);
            let is_used_up = (1..=self.attempts).contains(&topic.max_attempts);
            let (unit, longest) = match is_used_up {
                true => (topic.backoff.max(LEAST_UNIT), topic.max_backoff.max(LONGEST_BACKOFF)),
                false => (topic.backoff, topic.max_backoff),
            };
            let Range { start, end } = BACKOFFS[usize::from(level).min(BACKOFFS.len() - 1)];
            let backoff = unit.saturating_mul(256 * start + (end - start) * u64::from(death.jitter)) / 256;
            // The workers of several overrun loans may die one after another.
            self.retry_at = self.retry_at.max(now.saturating_add(backoff.min(longest)).saturating_add(1));
            self.is_crash_looping |= level >= CRASH_LOOP_LEVEL;
        }
        self.attempts = self.attempts.saturating_add(1);
    }

    /// Ends the back-off, if it is a long one that deaths have caused.
    pub(super) fn end_crash_loop(&mut self) {
        if self.is_crash_looping || self.awaits_parking {
            (self.retry_at, self.is_crash_looping, self.awaits_parking) = (0, false, false);
        }
    }
}
