//! By how much each of the cluster's wall clocks is outside its node's bounds.
//!
//! Clocks that have leapt together may have been set right, so callers' times must hold by them too. One rule says when:
//! **a time of day has come only when most members' clocks have reached it.** A clock that is not heard may show any time.
//!
//! Not every node hears every other, so heartbeats pass on what their senders know, and the newest version of each node's word
//! wins. They do so while any clock is out, and to a peer that asks because it hears too few clocks by itself.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_model::channel::Lead;
use runnel_model::config::TICK;
use runnel_model::ids::LogTime;
use runnel_model::notes::WallError;
use runnel_model::time::Instant;
use runnel_proto::NodeId;

use super::reading::{NEAR, drift};
use super::{ROLL_CALL, UNWATCHED};

/// A clock counts as heard for this long. That covers two hops of slow heartbeats over slow links.
pub(super) const HEARD_FOR: Duration = Duration::from_secs(5);
/// A node asks its peers for their tables unless most clocks have been heard this recently.
const FRESH_FOR: Duration = Duration::from_millis(1_500);

#[derive(Clone, Copy, Debug, Default)]
struct Wall {
    version: u64,
    /// Negative if the clock is behind, and 0 if it is no further out than right clocks are.
    millis: i64,
    /// The clock had that error at this moment or later.
    heard_at: Option<Instant>,
    /// When this node learnt that the clock had gone out, or come back.
    changed_at: Instant,
    /// The word that said so is from this moment or later.
    changed_since: Instant,
    /// The round trip of its node's last heartbeat, as far as that node's bounds can have widened to it.
    round_trip: Duration,
    /// The same, if a silence counts only for as long as a slow link explains it.
    link: Duration,
    /// When that heartbeat came.
    told_at: Option<Instant>,
    /// Whether its node's last heartbeat asked for this node's table.
    asks: bool,
}

/// See the module.
#[derive(Debug, Default)]
pub struct Walls {
    all: BTreeMap<NodeId, Wall>,
    /// What was heard before this moment is from before a pause or a cut, or before another clock went out.
    deaf_from: Instant,
    /// Until then some node may believe that a clock is out.
    tells_until: Instant,
    /// Until then the last count stands, unless a clock changes.
    counted_until: Instant,
    /// Whether a clock has gone out or come back since the last save.
    pub has_unsaved_change: bool,
    /// Whether most members' clocks have been heard within [`FRESH_FOR`].
    pub is_fresh: bool,
    /// By how many milliseconds the slowest clock of the fastest majority is behind its earliest bound.
    pub(super) behind: u64,
    /// By how many the fastest clock of the slowest majority is ahead of its latest bound. It is 0 without a majority.
    pub(super) ahead: u64,
    /// Since when that majority may have been ahead, going by the age of the words that told of it.
    pub(super) ahead_since: Instant,
    /// The longest round trip to a node whose clock is heard, in milliseconds. That node's bounds can hide a leap so wide.
    /// While no majority is heard, all nodes count, since any may be the next to say that its clock is within its bounds.
    pub(super) blur: u64,
    /// The part of that which is not the passing effect of a cut or a pause.
    pub(super) blur_of_links: u64,
    /// What `ahead` last was, when it was not 0.
    pub(super) last_ahead: u64,
    /// Whether most members' clocks were last heard to be out in one direction.
    pub(super) have_most_leapt: bool,
    /// Whether most members' clocks are heard to be within their bounds.
    pub(super) are_within: bool,
    /// Whether the clocks that are not heard could change the count.
    pub(super) is_undecided: bool,
    /// How many clocks are heard, with this node's own.
    pub(super) heard: usize,
}

impl Walls {
    pub(super) fn restore(saved: &[WallError]) -> Walls {
        let wall = |it: &WallError| {
            (NodeId(it.node), Wall { version: it.version, millis: it.millis, ..Wall::default() })
        };
        Walls { all: saved.iter().map(wall).collect(), ..Walls::default() }
    }

    /// What a restart needs, which is the clocks that have ever been out.
    pub(super) fn errors(&self) -> Vec<WallError> {
        let known = self.all.iter().filter(|(_, it)| it.version != 0);
        known.map(|(node, it)| it.word(*node, None)).collect()
    }

    /// Whether some node may believe that a clock is out.
    pub(super) fn is_telling(&self, now: Instant) -> bool {
        now < self.tells_until
    }

    /// What a heartbeat to a peer passes on. That is nothing while all clocks are right and the peer hears most of them.
    pub fn to_tell(&self, peer: NodeId, now: Instant) -> Vec<WallError> {
        if !self.is_telling(now) && !self.all.get(&peer).is_some_and(|it| it.asks) {
            return Vec::new();
        }
        let age =
            |it: &Wall| it.heard_at.filter(|_| it.is_heard(self.deaf_from, now)).map(|at| now.since(at));
        self.all.iter().map(|(node, it)| it.word(*node, age(it))).collect()
    }

    /// Takes what a peer has told at some moment between `since` and `now`. One that tells nothing has a right clock.
    pub fn hear(&mut self, from: NodeId, errors: &[WallError], asks: bool, since: Instant, now: Instant) {
        let teller = self.all.entry(from).or_default();
        // The first heartbeats after a cut answer ones from before it, though the link is no slower.
        let silence = teller.told_at.replace(now).map(|at| now.since(at));
        let widened = |before: Duration, longest: Duration| {
            now.since(since).min(silence.map_or(Duration::MAX, |it| before + 2 * drift(it.min(longest))))
        };
        teller.round_trip = widened(teller.round_trip, Duration::MAX);
        teller.link = widened(teller.link, Duration::from_micros(UNWATCHED as u64));
        teller.asks = asks;
        if errors.is_empty() {
            self.update(from, 0, 0, Some(since), now);
        }
        for &WallError { node, version, millis, age_millis } in errors {
            if millis != 0 {
                self.tells_until = now + HEARD_FOR;
            }
            let at = age_millis.and_then(|age| since.to_micros().checked_sub(u64::from(age) * 1_000));
            self.update(NodeId(node), version, millis, at.map(Instant::from_micros), now);
        }
    }

    fn update(&mut self, node: NodeId, version: u64, millis: i64, heard_at: Option<Instant>, now: Instant) {
        let known = self.all.entry(node).or_default();
        if millis == known.millis {
            (known.version, known.heard_at) = (known.version.max(version), known.heard_at.max(heard_at));
        } else if version > known.version {
            if millis.signum() != known.millis.signum() {
                (known.changed_at, self.has_unsaved_change) = (now, true);
                known.changed_since = heard_at.unwrap_or(now);
            }
            (known.version, known.millis, known.heard_at) = (version, millis, known.heard_at.max(heard_at));
            self.counted_until = now;
        }
    }

    /// Forgets the clocks of nodes that have been removed.
    pub fn forget(&mut self, is_removed: impl Fn(NodeId) -> bool) {
        self.all.retain(|&node, _| !is_removed(node));
    }

    /// Takes this node's own error. Bounds that no vote has checked since `unchecked_from` widen until they reach any clock,
    /// so they cannot show that it has come back. Versions follow `earliest`, in order to rise across reboots.
    pub(super) fn measure(
        &mut self,
        me: NodeId,
        millis: i64,
        earliest: LogTime,
        unchecked_from: Option<Instant>,
        now: Instant,
    ) {
        if let Some(from) = unchecked_from {
            (self.deaf_from, self.counted_until) = (self.deaf_from.max(from), now);
        }
        let known = *self.all.entry(me).or_default();
        let millis = if millis.abs() > NEAR / 1_000 { millis } else { 0 };
        let is_blurred =
            unchecked_from.is_some() && (known.millis.min(0)..=known.millis.max(0)).contains(&millis);
        let millis = if is_blurred { known.millis } else { millis };
        let version = if millis == known.millis { 0 } else { earliest.max(known.version.saturating_add(1)) };
        self.update(me, version, millis, Some(now), now);
    }

    /// Applies the module's rule to the clocks of so many `members`.
    pub(super) fn count(&mut self, members: usize, now: Instant) {
        if now < self.counted_until && self.are_within {
            return;
        }
        self.counted_until = now + TICK;
        let most = members / 2 + 1;
        let out = || self.all.values().filter(|it| it.millis != 0);
        self.have_most_leapt =
            [-1, 1].iter().any(|&to| out().filter(|it| it.millis.signum() == to).count() >= most);
        if out().next().is_some() {
            self.tells_until = now + HEARD_FOR;
        }
        // The others may have been set at the same time, so what they said before no longer stands once they could have answered.
        let gone_out_at = out().map(|it| it.changed_at).filter(|&at| now >= at + ROLL_CALL).max();
        self.deaf_from = self.deaf_from.max(gone_out_at.unwrap_or_default());

        let (all, deaf_from) = (&self.all, self.deaf_from);
        let heard = || all.values().filter(|it| it.is_heard(deaf_from, now));
        let fresh = heard().filter(|it| it.heard_at.is_some_and(|at| now < at + FRESH_FOR)).count();
        let mut errors = Vec::from_iter(heard().map(|it| it.millis));
        errors.sort_unstable();
        (self.behind, self.ahead) = match errors.len().checked_sub(most) {
            Some(spare) => (errors[spare].min(0).unsigned_abs(), errors[most - 1].max(0).unsigned_abs()),
            None => (Lead::UNKNOWN, 0),
        };
        (self.heard, self.is_fresh) = (errors.len(), fresh >= most);
        self.are_within = errors.iter().filter(|&&it| it == 0).count() >= most;
        self.is_undecided = !self.are_within && self.heard < members;
        let may_refute = all.values().filter(|it| self.heard < most || it.is_heard(deaf_from, now));
        self.blur = may_refute.clone().map(|it| it.round_trip.as_millis() as u64).max().unwrap_or(0);
        self.blur_of_links = may_refute.map(|it| it.link.as_millis() as u64).max().unwrap_or(0);
        if self.ahead != 0 {
            self.last_ahead = self.ahead;
            let mut moments = Vec::from_iter(heard().filter(|it| it.millis > 0).map(|it| it.changed_since));
            moments.sort_unstable();
            self.ahead_since = moments[errors.len() - most];
        }
    }

    /// Whether only words count that are from after the last clock went out.
    pub(super) fn has_called_roll(&self) -> bool {
        self.all.values().all(|it| it.millis == 0 || it.changed_at <= self.deaf_from)
    }

    /// Whether most members' clocks are heard.
    pub(super) fn has_majority(&self) -> bool {
        self.behind != Lead::UNKNOWN
    }
}

impl Wall {
    fn is_heard(&self, deaf_from: Instant, now: Instant) -> bool {
        self.heard_at.is_some_and(|at| at >= deaf_from && now < at + HEARD_FOR)
    }

    fn word(&self, node: NodeId, age: Option<Duration>) -> WallError {
        let age_millis = age.map(|age| age.as_micros().div_ceil(1_000) as u32);
        WallError { node: node.0, version: self.version, millis: self.millis, age_millis }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ME: NodeId = NodeId(1);

    fn at(millis: u64) -> Instant {
        Instant::from_micros(millis * 1_000)
    }

    #[test]
    fn unchecked_bounds_shrink_no_error_but_show_one_in_the_other_direction() {
        let mut walls = Walls::default();
        for (measured, told) in [(9_000, 9_000), (0, 9_000), (-1_000, -1_000)] {
            walls.measure(ME, measured, 1, Some(Instant::ZERO), Instant::ZERO);
            assert_eq!(walls.errors()[0].millis, told);
        }
    }

    #[test]
    fn most_have_leapt_only_if_most_members_are_out_in_one_direction() {
        for (members, second, have_most_leapt) in [(3, 9_000, true), (5, 9_000, false), (3, -9_000, false)] {
            let (mut walls, now) = (Walls::default(), at(10_000));
            let word = WallError { node: 2, version: 1, millis: second, age_millis: Some(0) };
            walls.measure(ME, 9_000, 1, None, now);
            walls.hear(NodeId(2), &[word], false, now, now);
            walls.count(members, now);
            assert_eq!(walls.have_most_leapt, have_most_leapt);
        }
    }

    #[test]
    fn a_word_that_is_passed_on_keeps_its_age() {
        let mut walls = Walls::default();
        let word = |node, age| WallError { node, version: 0, millis: 0, age_millis: Some(age) };
        for (now, age, behind) in [(10_000, 4_000, 0), (11_500, 5_500, Lead::UNKNOWN)] {
            walls.measure(ME, 0, 1, None, at(now));
            walls.hear(NodeId(2), &[word(2, 0), word(3, age)], false, at(now), at(now));
            walls.count(5, at(now));
            assert_eq!(walls.behind, behind);
        }
    }
}
