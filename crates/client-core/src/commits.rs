//! The commits that wait for their hold's next ones, so that a stream of tokens costs a few calls a second.
//!
//! A hold's first commit after a quiet time is made at once, and begins an interval. The commits during that
//! interval become one call for the highest position, which is made when the interval ends and begins the next.
//! Such a call has no number while it waits here.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::HashMap;
use foldhash::fast::FixedState;

use crate::agenda::HoldId;
use crate::call::Call;
use crate::time::Instant;

/// The longest that a commit waits to be merged. A holder that crashes has up to so much more delivered again.
pub(crate) const MERGE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug)]
struct Interval {
    ends: Instant,
    waiting: Option<Box<Call>>,
}

/// Nothing here depends on the order of the tables.
#[derive(Debug, Default)]
pub(crate) struct Commits {
    /// Only for the holds that have committed recently, so that an idle hold costs nothing.
    intervals: HashMap<HoldId, Interval>,
    /// The holds that have a waiting commit, by a hash of the channel's name.
    by_name: HashMap<u64, HoldId>,
}

impl Commits {
    /// The end of the hold's interval. If none is under way, this begins one and returns `None`.
    pub fn join_interval(&mut self, now: Instant, hold: HoldId) -> Option<Instant> {
        let interval = self.intervals.entry(hold).or_insert(Interval { ends: now, waiting: None });
        if interval.ends <= now && interval.waiting.is_none() {
            interval.ends = now + MERGE_INTERVAL;
            return None;
        }
        Some(interval.ends)
    }

    pub fn waiting(&mut self, hold: HoldId) -> Option<&mut Call> {
        self.intervals.get_mut(&hold)?.waiting.as_deref_mut()
    }

    /// The hold that has a waiting commit for a channel of this name, in whichever topic and group.
    pub fn waiting_for(&self, channel: &[u8]) -> Option<HoldId> {
        self.by_name.get(&hash(channel)).copied()
    }

    /// The holds whose waiting commits `wanted` picks, in order.
    pub fn holds_where(&self, wanted: impl Fn(&Call) -> bool) -> BTreeSet<HoldId> {
        let is_wanted = |interval: &Interval| interval.waiting.as_deref().is_some_and(&wanted);
        self.intervals.iter().filter(|(_, interval)| is_wanted(interval)).map(|(&hold, _)| hold).collect()
    }

    /// Keeps a commit. Its hold has an interval, and no other commit waits for a channel of that name.
    pub fn keep(&mut self, hold: HoldId, commit: Box<Call>) {
        self.by_name.insert(hash(&commit.wire.channel), hold);
        self.intervals.get_mut(&hold).expect("the hold has an interval").waiting = Some(commit);
    }

    /// Ends a hold's interval. Returns the commit that was waiting, and when it was due.
    pub fn end_interval(&mut self, hold: HoldId) -> Option<(Box<Call>, Instant)> {
        let Interval { ends, waiting } = self.intervals.remove(&hold)?;
        let commit = waiting?;
        self.by_name.remove(&hash(&commit.wire.channel));
        Some((commit, ends))
    }

    /// Forgets the holds that have fallen quiet.
    pub fn sweep(&mut self, now: Instant) {
        self.intervals.retain(|_, interval| now < interval.ends || interval.waiting.is_some());
        self.intervals.shrink_to(4 * self.intervals.len());
        self.by_name.shrink_to(4 * self.intervals.len());
    }
}

fn hash(channel: &[u8]) -> u64 {
    FixedState::default().hash_one(channel)
}
