//! Shares out among subjects what a call costs beyond its bytes: the lookup of its record, and that record's memory until it is saved.
//!
//! Entries are applied in order, so once a call is in the log, all others wait for both. Nobody is counted while neither is short.
//! Then the subjects that ask most are refused before their calls enter the log.
//!
//! The libraries repeat a refused send or append, so those are refused early. Any other refusal reaches the application, so it
//! comes only when the wait would be too long anyway.

use std::collections::VecDeque;
use std::time::Duration;

use runnel_model::channel::Key;
use runnel_model::config::HEARTBEAT;
use runnel_model::ids::{ConnectionId, Map, SubjectId, TopicId};
use runnel_model::time::Instant;
use runnel_proto::limits::MAX_NAME_BYTES;
use runnel_proto::wire::{Call, call};
use runnel_proto::{Code, Error};

use crate::context::Pinner;
use crate::leader::context::LeaderContext;
use crate::shard::LOOKUPS_PER_JOB;
use crate::state::{SlotId, unsaved_memory};

/// How many lookups sends may have outstanding in all of a node's shards, however fast the disk is.
const NODE_LOOKUPS: usize = 32 << 10;
/// A shard's part of that is at least so many.
const SHARD_LOOKUPS: usize = 1 << 10;
/// A backlog is this many lookups or more. Fewer say nothing about how fast the disk can be.
const BACKLOG: usize = 2 * LOOKUPS_PER_JOB;
/// Sends may have this much of the disk's time outstanding, by its pace in a backlog that has lasted for [`SEND_EVIDENCE`].
const SEND_WAIT: Duration = Duration::from_millis(500);
const SEND_EVIDENCE: Duration = Duration::from_millis(100);
/// The same for other calls.
const OTHER_WAIT: Duration = Duration::from_secs(3);
const OTHER_EVIDENCE: Duration = Duration::from_secs(1);
/// The pace is of about this much of the latest backlog.
const PACE_MEMORY: Duration = Duration::from_secs(2);
/// Calls are counted by subject once the lookups may have reached this part of what sends may have.
const COUNTED_DIVISOR: usize = 8;
/// Subjects that are below their even share may take the lookups to so many times the limit.
const CROWD_FACTOR: usize = 4;
/// While checkpoints are behind, one subject's sends may use this part of the memory for unsaved changes in a second.
const SEND_RATION_DIVISOR: u64 = 128;
const OTHER_RATION_DIVISOR: u64 = 8;

/// Whom a call counts against.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Claimant {
    Subject(SubjectId),
    WithoutToken(ConnectionId),
}

impl Claimant {
    fn of(Pinner { connection, subject }: Pinner) -> Claimant {
        if subject == SubjectId::NO_TOKEN {
            Claimant::WithoutToken(connection)
        } else {
            Claimant::Subject(subject)
        }
    }
}

/// How fast a shard's lookups are answered while there is no lack of them.
#[derive(Default)]
struct Pace {
    /// When the present backlog began, and how many had been answered by then.
    backlog: Option<(Instant, u64)>,
    per_second: Option<f64>,
    /// Whether the present backlog has lasted for [`OTHER_EVIDENCE`].
    is_lasting: bool,
}

impl Pace {
    fn observe(&mut self, outstanding: usize, answered: u64, now: Instant) {
        if let Some((began, before)) = self.backlog.filter(|&(began, _)| now > began) {
            let (span, count) = (now.since(began), answered - before);
            let measured = count as f64 / span.as_secs_f64();
            self.per_second = match span >= SEND_EVIDENCE {
                true => Some(measured),
                // A short backlog shows only that the disk is at least so fast.
                false => self.per_second.map(|known| known.max(measured)),
            };
            self.is_lasting |= span >= OTHER_EVIDENCE;
            if span >= PACE_MEMORY {
                self.backlog = Some((began + span / 2, before + count / 2));
            }
        }
        match outstanding >= BACKLOG {
            true => self.backlog = self.backlog.or(Some((now, answered))),
            false => (self.backlog, self.is_lasting) = (None, false),
        }
    }

    /// How many lookups are answered in `span`.
    fn within(&self, span: Duration) -> usize {
        self.per_second.map_or(usize::MAX, |pace| (pace * span.as_secs_f64()) as usize)
    }
}

/// A shard's counts of lookups and changes, by whom they count against.
#[derive(Default)]
pub struct Rations {
    pace: Pace,
    /// The counted lookups, the oldest first. Their slots are not pinned, or one that waits would keep all later records in memory.
    lookups: VecDeque<(SlotId, Claimant)>,
    lookups_of: Map<Claimant, usize>,
    swept_at: Instant,
    /// How many calls have passed uncounted in the step at that time. Their lookups begin only when the step ends.
    uncounted: (Instant, usize),
    /// The memory for unsaved changes that calls have been let use since `ration_began`.
    changes_of: Map<Claimant, u64>,
    ration_began: Instant,
}

impl Rations {
    /// Whether a new call may enter the log, or wait behind it.
    #[inline]
    pub fn admit(&mut self, from: Pinner, call: &Call, cx: &mut LeaderContext) -> Result<(), Error> {
        let uncounted = if self.uncounted.0 == cx.now { self.uncounted.1 } else { 0 };
        let may_be_short = cx.view.memory.is_unsaved_short
            || cx.state.is_far_behind()
            || cx.state.table.unloaded() + uncounted >= self.lookups_for_sends(cx) / COUNTED_DIVISOR;
        if may_be_short {
            return self.admit_counted(from, call, cx);
        }
        self.uncounted = (cx.now, uncounted + 1);
        Ok(())
    }

    #[inline]
    fn lookups_for_sends(&self, cx: &LeaderContext) -> usize {
        self.pace.within(SEND_WAIT).clamp(BACKLOG, (NODE_LOOKUPS / cx.view.leaders.max(1)).max(SHARD_LOOKUPS))
    }

    #[inline(never)]
    fn admit_counted(&mut self, from: Pinner, call: &Call, cx: &mut LeaderContext) -> Result<(), Error> {
        use call::Kind::{Append, Attach, Commit, Delete, Detach, Extend, Fail, Follow, Inspect};
        use call::Kind::{Lease, Read, Resume, Send, Skip, Suspend};
        let (is_repeated, adds_change) = match call.kind {
            Some(Send(_) | Append(_)) => (true, true),
            // A holder's calls change a record too, but they are what ends a backlog.
            Some(Suspend(_) | Fail(_) | Skip(_)) if call.token != 0 => (false, false),
            Some(Attach(_) | Lease(_) | Suspend(_) | Resume(_) | Fail(_) | Skip(_) | Delete(_)) => {
                (false, true)
            }
            Some(Commit(_) | Detach(_) | Extend(_) | Follow(_) | Inspect(_) | Read(_)) => (false, false),
            _ => return Ok(()),
        };
        let Some(topic) = cx.topic_named(&call.topic).filter(|_| call.channel.len() <= MAX_NAME_BYTES) else {
            return Ok(());
        };
        let (key, groups) = (Key { topic: TopicId(topic.id), name: &call.channel }, topic.groups.len());
        let slot = cx.state.table.peek(key);
        let changes = adds_change
            && cx.view.memory.is_unsaved_short
            && slot.is_none_or(|it| !cx.state.table.is_dirty(it));
        if slot.is_some() && !changes {
            return Ok(());
        }
        let claimant = Claimant::of(from);
        if slot.is_none() && !self.has_room_to_look_up(claimant, is_repeated, cx) {
            return refuse(
                "the disks are behind in looking up channels that are not in memory; slow down",
                cx,
            );
        }
        if changes {
            let slot_bytes = slot.map_or(key.name.len(), |slot| cx.state.table.slot_bytes(slot));
            if !self.take_ration(claimant, unsaved_memory(slot_bytes, key.name, groups), is_repeated, cx) {
                return refuse("the node is behind in saving the channels that have changed; slow down", cx);
            }
        }
        // Calls to a name that is being looked up already add no lookup.
        if slot.is_none() && !cx.state.table.contains(key) {
            let slot = cx.state.table.pin(key);
            cx.state.table.unpin(slot);
            self.lookups.push_back((slot, claimant));
            *self.lookups_of.entry(claimant).or_default() += 1;
        }
        Ok(())
    }

    fn has_room_to_look_up(&self, claimant: Claimant, is_repeated: bool, cx: &LeaderContext) -> bool {
        let limit = match is_repeated {
            true => self.lookups_for_sends(cx),
            false if self.pace.is_lasting => self.pace.within(OTHER_WAIT).max(SHARD_LOOKUPS),
            false => return true,
        };
        let (own, others) = match self.lookups_of.get(&claimant) {
            Some(&own) => (own, self.lookups_of.len() - 1),
            None => (0, self.lookups_of.len()),
        };
        let all = cx.state.table.unloaded();
        // One job's worth is never refused, however much the others have been let in before the disk was known to be slow.
        all < limit
            || own < LOOKUPS_PER_JOB.min(limit / (others + 1)).max(1)
            || own < limit / (others + 1) && all < CROWD_FACTOR * limit
    }

    fn take_ration(&mut self, claimant: Claimant, bytes: u64, is_repeated: bool, cx: &LeaderContext) -> bool {
        if cx.now >= self.ration_began + Duration::from_secs(1) {
            (self.changes_of, self.ration_began) = (Map::default(), cx.now);
        }
        let divisor = if is_repeated { SEND_RATION_DIVISOR } else { OTHER_RATION_DIVISOR };
        let ration = cx.view.config.memory().unsaved() / divisor / cx.view.leaders.max(1) as u64;
        let used = self.changes_of.entry(claimant).or_default();
        let has_room = *used <= ration;
        *used += if has_room { bytes } else { 0 };
        has_room
    }

    /// Stops counting the lookups that have been answered. Call it in each of the shard's turns.
    #[inline]
    pub fn review(&mut self, cx: &LeaderContext) {
        let table = &cx.state.table;
        self.pace.observe(table.unloaded(), table.answered(), cx.now);
        if self.lookups.is_empty() {
            return;
        }
        let mut is_answered = |&mut (slot, claimant): &mut (SlotId, Claimant)| {
            if table.is_loading(slot) {
                return false;
            }
            let count = self.lookups_of.get_mut(&claimant).expect("it was counted when it was queued");
            *count -= 1;
            if *count == 0 {
                self.lookups_of.remove(&claimant);
            }
            true
        };
        while self.lookups.pop_front_if(&mut is_answered).is_some() {}
        // The next entry's records may have been loaded out of their turn.
        if cx.now >= self.swept_at + HEARTBEAT {
            self.lookups.retain_mut(|lookup| !is_answered(lookup));
            self.swept_at = cx.now;
        }
        if self.lookups.is_empty() {
            self.lookups.shrink_to(SHARD_LOOKUPS);
        }
    }
}

#[cold]
fn refuse(why: &'static str, cx: &mut LeaderContext) -> Result<(), Error> {
    cx.local.counters.shed += 1;
    Err(Error::new(Code::Overloaded, why))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(millis)
    }

    #[test]
    fn only_a_backlog_that_lasts_shows_a_disk_to_be_slow_and_a_short_one_can_clear_it() {
        let mut pace = Pace::default();
        pace.observe(1, 0, at(0));
        pace.observe(BACKLOG, 1, at(500));
        pace.observe(BACKLOG, 1, at(550));
        assert_eq!(pace.within(SEND_WAIT), usize::MAX);
        pace.observe(0, 201, at(750));
        assert_eq!(pace.within(SEND_WAIT), 400);
        pace.observe(BACKLOG, 201, at(900));
        pace.observe(0, 301, at(901));
        assert!(pace.within(SEND_WAIT) > 40_000);
    }
}
