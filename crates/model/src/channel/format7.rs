//! How disk format 7 counted the deaths of workers, which could park a channel.
//!
//! No leader logs these commands any more. But replicas replay an upgraded log from different checkpoints, so each of
//! its entries must do exactly what it did.

use runnel_proto::Token;
use runnel_proto::wire::Topic;

use super::deaths::WORKER_DIED;
use super::{Cursor, Overrun, Record};
use crate::ids::{GroupId, LogTime};

/// After so many deaths, one more could park a channel whose attempts were used up.
const DEATHS_BEFORE_LAST_ATTEMPT: u8 = 2;
/// How long a doubtful death kept a channel from being parked.
const BACKOFF_BEFORE_PARKING: LogTime = 600_000;

/// What the leader knew of a death.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// As [`super::Evidence::Certain`].
    Certain,
    /// As [`super::Evidence::Doubtful`].
    Doubtful,
    /// Either of those, but the worker had said that it runs other loans beside this last attempt.
    Shared,
}

/// A death, as it concerned one loan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Death {
    /// What the leader knew.
    pub evidence: Evidence,
    /// If the loan had been recalled: what it was, and whether it had begun as a last attempt.
    pub overrun: Option<(Overrun, bool)>,
}

impl Record {
    /// Counts a death against the loan with this fencing token. Says whether it did.
    pub fn count_death_of_format_7(
        &mut self,
        (group, token): (GroupId, Token),
        death: Death,
        topic: &Topic,
        now: LogTime,
    ) -> bool {
        if let Some((overrun, was_last_attempt)) = death.overrun {
            let Some(cursor) = self.cursor_before(group, overrun.message) else { return false };
            let mut counted = *cursor;
            count(&mut counted, death.evidence, topic, now);
            let wrongs_company = is_last_attempt(cursor, topic) && !was_last_attempt
                || is_last_attempt(&counted, topic) && cursor.owner.is_some();
            if cursor.parked || cursor.awaits_parking || wrongs_company {
                return false;
            }
            *cursor = counted;
        } else {
            let Some(cursor) = self.lent_cursor(group, token) else { return false };
            cursor.release();
            count(cursor, death.evidence, topic, now);
        }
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
}

/// Counts a `fail` that another of the worker's loans may have caused.
pub(super) fn count_shared_failure(cursor: &mut Cursor, topic: &Topic, now: LogTime) {
    if cursor.count_failure(topic, now) {
        cursor.worker_deaths = cursor.worker_deaths.max(DEATHS_BEFORE_LAST_ATTEMPT).saturating_add(1);
    }
}

fn count(cursor: &mut Cursor, evidence: Evidence, topic: &Topic, now: LogTime) {
    if cursor.worker_deaths > 0 && cursor.owner.is_none() {
        cursor.back_off(topic, now);
    }
    cursor.doubtful_deaths = cursor.doubtful_deaths.saturating_add((evidence == Evidence::Doubtful).into());
    if is_last_attempt(cursor, topic) && evidence != Evidence::Shared {
        if cursor.doubtful_deaths == 0 {
            cursor.parked = true;
        } else {
            (cursor.awaits_parking, cursor.retry_at) = (true, now.saturating_add(BACKOFF_BEFORE_PARKING));
        }
    }
    cursor.attempts = cursor.attempts.saturating_add(1);
    cursor.worker_deaths = cursor.worker_deaths.saturating_add(1);
}

fn is_last_attempt(cursor: &Cursor, topic: &Topic) -> bool {
    (1..=cursor.attempts).contains(&topic.max_attempts) && cursor.worker_deaths >= DEATHS_BEFORE_LAST_ATTEMPT
}
