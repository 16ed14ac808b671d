//! Bounds the lookups that calls have caused and that are not over, both the leader's own and its followers'.
//!
//! Entries and queries go in order, so all later calls wait for the leader's lookups, and a failover waits for the followers'. Nobody
//! knows beforehand whether a lookup will take a microsecond or a read of a slow disk. So a window begins small, and grows with what
//! has lately been done. Calls beyond it [wait outside the log](super::waiting_room).
//!
//! A follower may have evicted any record that is saved, even one that a hold pins on the leader. So each logged call to such a
//! record counts until the followers have had time to report, and then for as long as they report lookups.

use std::collections::VecDeque;
use std::time::Duration;

use runnel_model::channel::Key;
use runnel_model::config::TICK;
use runnel_model::ids::{Map, TopicId};
use runnel_model::time::Instant;
use runnel_proto::limits::MAX_NAME_BYTES;
use runnel_proto::wire::{Call, call};

use super::rations::Claimant;
use crate::leader::context::LeaderContext;
use crate::shard::LOOKUPS_PER_JOB;
use crate::state::SlotId;

/// What the windows of all of a node's leaders begin with, and what a burst can make of them.
const FIRST_WINDOWS: usize = 384;
const BURST_WINDOWS: usize = 3 << 10;
/// A window has what was done in the last two of these spans. Beyond a burst's, it has that part of what was done in the last whole second.
const BURST_SPAN: Duration = Duration::from_millis(50);
const LASTING_SPAN: Duration = Duration::from_secs(1);

/// Who may have to look a call's record up.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Lookup {
    pub by_leader: bool,
    pub by_followers: bool,
    /// The call changes nothing, so it need not keep its place among its session's.
    pub is_query: bool,
}

impl Lookup {
    /// That of a record which is loaded before its call is admitted.
    pub const AHEAD: Lookup = Lookup { by_leader: true, by_followers: false, is_query: false };
}

/// How much was done in the present span of time, and in the one before.
#[derive(Default)]
struct Recent {
    began: Instant,
    present: usize,
    last: usize,
}

impl Recent {
    fn counts(&self, span: Duration, now: Instant) -> (usize, usize) {
        match now.since(self.began) {
            age if age < span => (self.present, self.last),
            age if age < 2 * span => (0, self.present),
            _ => (0, 0),
        }
    }

    fn add(&mut self, count: usize, span: Duration, now: Instant) {
        let (present, last) = self.counts(span, now);
        if now >= self.began + span {
            self.began = if last == 0 { now } else { self.began + span };
        }
        (self.present, self.last) = (present + count, last);
    }
}

/// Lookups that are not over, the oldest first.
struct Window<T> {
    open: VecDeque<(T, Claimant)>,
    open_of: Map<Claimant, usize>,
    burst: Recent,
    lasting: Recent,
}

impl<T> Default for Window<T> {
    fn default() -> Self {
        let (open, open_of, burst, lasting) = Default::default();
        Window { open, open_of, burst, lasting }
    }
}

impl<T> Window<T> {
    fn size(&self, leaders: usize, now: Instant) -> usize {
        let part = |of_node: usize| (of_node / leaders.max(1)).max(LOOKUPS_PER_JOB);
        let first = part(FIRST_WINDOWS);
        let (present, last) = self.burst.counts(BURST_SPAN, now);
        let lasting =
            self.lasting.counts(LASTING_SPAN, now).1 / LASTING_SPAN.div_duration_f64(2 * BURST_SPAN) as usize;
        (present + last)
            .clamp(first, part(BURST_WINDOWS).max(BURST_WINDOWS / FIRST_WINDOWS * first))
            .max(lasting)
    }

    /// A full window still has room for whoever has less than an even share of it.
    fn has_room(&self, claimant: Claimant, leaders: usize, now: Instant) -> bool {
        let Some(&own) = self.open_of.get(&claimant) else { return true };
        let size = self.size(leaders, now);
        self.open.len() < size || own < size / self.open_of.len()
    }

    fn begin(&mut self, lookup: T, claimant: Claimant) {
        self.open.push_back((lookup, claimant));
        *self.open_of.entry(claimant).or_default() += 1;
    }

    /// Ends the oldest `count`, and says whether that was any.
    fn end(&mut self, count: usize, now: Instant) -> bool {
        if count == 0 {
            return false;
        }
        for (_, claimant) in self.open.drain(..count) {
            let own = self.open_of.get_mut(&claimant).expect("it was counted when it began");
            *own -= 1;
            if *own == 0 {
                self.open_of.remove(&claimant);
            }
        }
        self.burst.add(count, BURST_SPAN, now);
        self.lasting.add(count, LASTING_SPAN, now);
        if self.open.is_empty() {
            self.open.shrink_to(FIRST_WINDOWS);
        }
        true
    }
}

/// A call whose record the followers may lack.
struct Logged {
    slot: SlotId,
    /// Of its entry, or of an earlier one.
    index: u64,
    at: Instant,
}

#[derive(Default)]
pub struct LookupWindows {
    /// The leader's own lookups, for logged calls and for queries. Their slots are not pinned.
    own: [Window<SlotId>; 2],
    followers: Window<Logged>,
    /// How many lookups the follower that is best off has reported.
    reported: usize,
    /// How many calls have passed uncounted since that time.
    uncounted: (Instant, usize),
}

pub fn key_of<'a>(call: &'a Call, cx: &LeaderContext) -> Option<Key<'a>> {
    let topic = cx.topic_named(&call.topic).filter(|_| call.channel.len() <= MAX_NAME_BYTES)?;
    Some(Key { topic: TopicId(topic.id), name: &call.channel })
}

impl LookupWindows {
    /// What a new call may cost. The first few of a tick cost nothing, unless there is a backlog.
    #[inline]
    pub fn lookup_for(&mut self, call: &Call, cx: &LeaderContext) -> Lookup {
        use call::Kind::{Append, Attach, Delete, Detach, Fail, Follow, Inspect};
        use call::Kind::{Lease, Read, Resume, Send, Skip, Suspend};
        let is_query = match call.kind {
            // A pool's members have only so much room for loans. A commit follows a delivery, and so nearly always a send.
            Some(Attach(attach)) if attach.loan.is_some() => return Lookup::default(),
            Some(Send(_) | Append(_) | Attach(_) | Lease(_) | Detach(_)) => false,
            Some(Suspend(_) | Resume(_) | Fail(_) | Skip(_) | Delete(_)) => false,
            Some(Inspect(_) | Read(_)) => true,
            Some(Follow(_)) if call.token == 0 => true,
            _ => return Lookup::default(),
        };
        if cx.now >= self.uncounted.0 + TICK {
            self.uncounted = (cx.now, 0);
        }
        if self.uncounted.1 + self.reported + cx.state.table.unloaded() < LOOKUPS_PER_JOB / 2 {
            self.uncounted.1 += 1;
            return Lookup::default();
        }
        let (Some(key), table) = (key_of(call, cx), &cx.state.table) else { return Lookup::default() };
        let slot = table.slot_of(key);
        let is_counted = |slot| self.followers.open.back().is_some_and(|(last, _)| last.slot == slot);
        // A reader's first follow is logged as a use of its channel, though not as a call of its session.
        let is_logged = !is_query || matches!(call.kind, Some(Follow(follow)) if !follow.goes_on);
        let by_followers = is_logged && slot.is_none_or(|slot| !table.is_unsaved(slot) && !is_counted(slot));
        Lookup { by_leader: slot.is_none(), by_followers, is_query }
    }

    #[inline]
    pub fn has_room(&self, lookup: Lookup, claimant: Claimant, cx: &LeaderContext) -> bool {
        let (own, leaders) = (&self.own[usize::from(lookup.is_query)], cx.view.leaders);
        (!lookup.by_leader || own.has_room(claimant, leaders, cx.now))
            && (!lookup.by_followers || self.followers.has_room(claimant, leaders, cx.now))
    }

    /// Counts a call that has been admitted.
    #[inline]
    pub fn begin(&mut self, lookup: Lookup, claimant: Claimant, call: &Call, cx: &mut LeaderContext) {
        if !lookup.by_leader && !lookup.by_followers {
            return;
        }
        let Some(key) = key_of(call, cx) else { return };
        let slot = cx.state.table.pin(key);
        cx.state.table.unpin(slot);
        if lookup.by_leader {
            self.own[usize::from(lookup.is_query)].begin(slot, claimant);
        }
        if lookup.by_followers {
            self.followers.begin(Logged { slot, index: cx.proposals.newest_index(), at: cx.now }, claimant);
        }
    }

    pub fn set_reported(&mut self, lookups: usize) {
        self.reported = lookups;
    }

    /// Whether so many calls are on their way that every follower should get them, and report, at once.
    #[inline]
    pub fn awaits_reports(&self) -> bool {
        self.followers.open.len() >= LOOKUPS_PER_JOB
    }

    /// Stops counting the lookups that are over, and says whether there were any.
    #[inline]
    pub fn review(&mut self, cx: &LeaderContext) -> bool {
        let mut has_ended = false;
        for window in &mut self.own {
            let loaded = window.open.iter().take_while(|&&(slot, _)| !cx.state.table.is_loading(slot));
            has_ended |= window.end(loaded.count(), cx.now);
        }
        // A report comes before the entry's confirmation. A slow sync or link must not keep the window shut.
        let is_reported =
            |(it, _): &(Logged, _)| it.index <= cx.state.summary.index || cx.now >= it.at + TICK;
        let over = self.followers.open.partition_point(is_reported).saturating_sub(self.reported);
        self.followers.end(over, cx.now) || has_ended
    }
}

#[cfg(test)]
mod tests {
    use runnel_model::ids::SubjectId;

    use super::*;

    const HEAVY: Claimant = Claimant::Subject(SubjectId(1));
    const MODEST: Claimant = Claimant::Subject(SubjectId(2));

    fn fill(window: &mut Window<()>, claimant: Claimant, now: Instant) -> usize {
        let mut count = 0;
        while window.has_room(claimant, 1, now) {
            window.begin((), claimant);
            count += 1;
        }
        count
    }

    /// How many lookups begin in each round, if a round's take so long together.
    fn rounds(millis: u64, count: u64) -> Vec<usize> {
        let mut window = Window::default();
        let round = |number| {
            let now = Instant::from_millis(5_000 + number * millis);
            window.end(window.open.len(), now);
            fill(&mut window, HEAVY, now)
        };
        (0..count).map(round).collect()
    }

    #[test]
    fn a_window_grows_only_while_lookups_are_quick_and_beyond_a_burst_s_only_if_that_lasts() {
        assert_eq!(rounds(200, 20), [FIRST_WINDOWS; 20]);
        let quick = rounds(10, 120);
        assert_eq!(quick[5..100], [BURST_WINDOWS; 95]);
        assert!(quick[119] > 8 * BURST_WINDOWS);
    }

    #[test]
    fn a_full_window_has_an_even_share_for_another_claimant() {
        let mut window = Window::default();
        assert_eq!(fill(&mut window, HEAVY, Instant::ZERO), FIRST_WINDOWS);
        assert_eq!(fill(&mut window, MODEST, Instant::ZERO), FIRST_WINDOWS / 2);
    }
}
