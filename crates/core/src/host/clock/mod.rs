//! A node's knowledge of the time of day, kept as two bounds: an earliest and a latest.
//!
//! Things expire by the earliest bound, and suspensions are counted from the latest, so doubt about the time makes a
//! suspension longer and never shorter. The bounds advance with the monotonic clock, and move apart as fast as that
//! clock can err. A vote among the wall clocks of the node and its peers brings them together again.
//!
//! One node's clocks may be wrong in any way, and a clock that drifts cannot notice that by itself. So a node that hears
//! no peer never narrows its bounds, one clock decides only against another that is shown to be the wrong one, and
//! the log gets only a [confirmed](Clock::confirmed) time.
//!
//! A wall clock outside its own node's bounds has *leapt*: the monotonic clock contradicts it. Log time never goes
//! back, so following a false leap does lasting harm. A clock that has leapt is therefore *quarantined*, and has no
//! vote until it is back within the bounds or has kept its new time for [`QUARANTINE`]. If no clock is left to vote,
//! the bounds *coast*: they advance at the rate of the wall clock, and ignore what it shows. That rate may be wrong too,
//! so a node never coasts away from the bounds of a majority.

mod reading;

use std::cmp::Ordering;
use std::time::Duration;

pub use reading::Reading;
use reading::{Interval, Micros, micros, offset, time};

use crate::config::{Boot, Instant};
use crate::ids::LogTime;
use crate::notes::SavedClock;
use crate::peer::Trust;

/// Two clocks that differ by no more than this agree.
const NEAR: Micros = 250_000;
/// A wall clock has jumped if it moves this much more than the monotonic clock's drift explains.
const JUMP: Micros = 100_000;
/// How far beyond the earliest time that the vote allows a node's own clock may pick the time. That clock may have crept,
/// so this is well under [`NEAR`]. Otherwise it could carry the bounds so far that a right clock no longer fits them.
const BLUR: Micros = 100_000;
/// In a longer gap between readings, drift could hide a jump or carry the bounds too far apart.
const UNWATCHED: Micros = 1_000_000;
/// How long a peer's reading keeps its vote. This node's monotonic clock carries it forward, and that drifts.
const READING_LIFETIME: Micros = 350_000;
/// How long a wall clock that has leapt must keep its new time before it may vote again.
const QUARANTINE: Duration = Duration::from_secs(10 * 60);

/// The most that a monotonic clock gains or loses in `span`: a tenth, and some slack.
pub fn drift(span: Duration) -> Duration {
    span / 8
}

/// [`drift`], for a span in microseconds.
fn drift_micros(span: Micros) -> Micros {
    micros(drift(Duration::from_micros(span.max(0) as u64)))
}

/// A disagreement between a node's wall clock and its bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leap {
    /// What the wall clock showed when the disagreement began, or just after its last jump since.
    began: LogTime,
    /// Whether the leap is still younger than [`QUARANTINE`], so that the clock has no vote.
    pub is_quarantined: bool,
}

/// The bounds on the time of day, as they were when they were last updated.
#[derive(Clone, Copy, Debug)]
struct Bounds {
    interval: Interval,
    updated_at: Micros,
    /// The offset of this node's wall clock at that moment. Coasting measures the time that has passed from it.
    wall_offset: Micros,
    /// Whether a wall clock that is not known to be wrong had a part in the update.
    is_backed: bool,
}

impl Bounds {
    /// The bounds at a later moment, going by the monotonic clock alone.
    #[inline]
    fn at(&self, now: Micros) -> Interval {
        self.interval.widened(drift_micros(now - self.updated_at))
    }
}

/// One node's bounds on the time of day, and its judgment of its own wall clock.
#[derive(Debug, Default)]
pub struct Clock {
    /// The last reading of this node's wall clock.
    own: Reading,
    leap: Option<Leap>,
    bounds: Option<Bounds>,
    /// False while the bounds are missing or provisional. Provisional bounds can expose a leap, but may be very wide.
    is_set: bool,
    /// Whether the last vote was between two clocks that disagree, with nothing to say which is right.
    is_disputed: bool,
}

impl Clock {
    /// Continues from what an earlier process saved, as if after a long pause. The result is provisional.
    ///
    /// After a reboot nothing is restored, because no monotonic clock has measured the time in between.
    pub fn restore(saved: Option<SavedClock>, boot: Option<Boot>, now: Instant) -> Clock {
        let (Some(saved), Some(boot)) = (saved, boot) else { return Clock::default() };
        let at = saved.uptime_micros as Micros - micros(boot.uptime_at_zero);
        if saved.boot != boot.id || at > micros(now) {
            return Clock::default();
        }
        let leap = saved.leap_began.map(|began| Leap { began, is_quarantined: true });
        let trust = if leap.is_some() { Trust::Wrong } else { Trust::Unknown };
        let own = Reading { interval: Interval::point(offset(saved.wall, at)), at, trust, is_serving: false };
        let interval = Interval { least: offset(saved.earliest, at), most: offset(saved.latest, at) };
        let bounds = Bounds { interval, updated_at: at, wall_offset: own.interval.least, is_backed: false };
        Clock { own, leap, bounds: Some(bounds), ..Clock::default() }
    }

    /// What [`Clock::restore`] needs, if there are bounds to save.
    pub fn save(&self, boot: Boot) -> Option<SavedClock> {
        let Bounds { interval, updated_at, wall_offset, .. } = self.bounds?;
        Some(SavedClock {
            boot: boot.id,
            uptime_micros: (micros(boot.uptime_at_zero) + updated_at) as u64,
            earliest: time(interval.least, updated_at),
            latest: time(interval.most, updated_at) + 1,
            wall: time(wall_offset, updated_at),
            leap_began: self.leap.map(|leap| leap.began),
        })
    }

    /// Whether the node knows the time well enough to serve.
    pub fn is_set(&self) -> bool {
        self.is_set
    }

    /// Whether there are any bounds, even provisional ones, by which a leap would be noticed.
    pub fn has_bounds(&self) -> bool {
        self.bounds.is_some()
    }

    /// Whether a vote has updated the bounds within the last second, so that drift has not carried them far apart.
    #[inline]
    pub fn is_checked(&self, now: Instant) -> bool {
        self.is_set && self.bounds.is_some_and(|bounds| micros(now) <= bounds.updated_at + UNWATCHED)
    }

    /// A time of day that has certainly been reached, or 0 if there are no bounds.
    #[inline]
    pub fn earliest(&self, now: Instant) -> LogTime {
        self.bounds.map_or(0, |bounds| time(bounds.at(micros(now)).least, micros(now)))
    }

    /// The earliest bound while that is checked, and otherwise what it was at the last vote. Nothing has compared the
    /// monotonic clock with another since then, and a time that is in the log can never be taken back.
    #[inline]
    pub fn confirmed(&self, now: Instant) -> LogTime {
        match self.bounds {
            Some(bounds) if !self.is_checked(now) => time(bounds.interval.least, bounds.updated_at),
            _ => self.earliest(now),
        }
    }

    /// Whether this node cannot tell the time, or cannot tell which of two clocks has it. A node that hears more clocks may.
    pub fn is_in_doubt(&self, now: Instant) -> bool {
        self.is_disputed || !self.is_checked(now)
    }

    /// The time by which access tokens expire. That is this node's wall clock, unless sound clocks have outvoted it.
    ///
    /// The bounds alone would not do. They may be missing, or days ahead, just when an operator needs to get in.
    pub fn time_for_tokens(&self, now: Instant) -> LogTime {
        let is_outvoted = self.leap.is_some() && self.bounds.is_some_and(|bounds| bounds.is_backed);
        if is_outvoted { self.latest(now) } else { self.wall() }
    }

    /// A time of day that has certainly not been passed, or 0 if there are no bounds.
    pub fn latest(&self, now: Instant) -> LogTime {
        self.bounds.map_or(0, |bounds| time(bounds.at(micros(now)).most, micros(now)))
    }

    /// What this node's wall clock last showed, right or wrong.
    pub fn wall(&self) -> LogTime {
        time(self.wall_offset(), self.own.at)
    }

    fn wall_offset(&self) -> Micros {
        self.own.interval.least
    }

    /// How far this node's wall clock can be believed.
    pub fn trust(&self) -> Trust {
        match self.leap {
            Some(leap) if leap.is_quarantined => Trust::Quarantined,
            Some(_) => Trust::Wrong,
            None => self.own.trust,
        }
    }

    /// The present disagreement between this node's wall clock and its bounds, if there is one.
    pub fn leap(&self) -> Option<Leap> {
        self.leap
    }

    /// How many milliseconds the wall clock is ahead of the bounds during a leap. It is negative if the clock is behind.
    pub fn leap_millis(&self) -> i64 {
        let Some(bounds) = self.leap.and(self.bounds) else { return 0 };
        let (wall, Interval { least, most }) = (self.wall_offset(), bounds.at(self.own.at));
        (wall - wall.clamp(least, most)) / 1_000
    }

    /// Records this node's wall clock, and notices if it has jumped or could have done so unseen.
    pub fn read_wall(&mut self, wall: LogTime, now: Instant) {
        let now = micros(now);
        let (offset, gap) = (offset(wall, now), now - self.own.at);
        let mut trust = self.own.trust;
        if self.has_bounds() && (offset - self.wall_offset()).abs() > JUMP + drift_micros(gap) {
            // If the clock is still outside the bounds, the next check begins its quarantine afresh.
            (trust, self.leap) = (Trust::Wrong, None);
        } else if trust == Trust::Right && gap > UNWATCHED {
            trust = Trust::Unknown;
        }
        self.own = Reading { interval: Interval::point(offset), at: now, trust, is_serving: false };
    }

    /// Sets a starting node's clock from the bounds that a running peer had at some moment between `since` and now.
    pub fn start_from(&mut self, earliest: LogTime, latest: LogTime, since: Instant) {
        if !self.is_set {
            self.bounds = None;
            self.start_provisionally_from(earliest, latest, since);
            self.is_set = true;
        }
    }

    /// Like [`Clock::start_from`], for bounds that may be very wide. They are taken only if there are no others.
    pub fn start_provisionally_from(&mut self, earliest: LogTime, latest: LogTime, since: Instant) {
        let (updated_at, wall_offset) = (self.own.at, self.wall_offset());
        let interval = Interval::between(earliest, latest, micros(since), updated_at);
        self.bounds.get_or_insert(Bounds { interval, updated_at, wall_offset, is_backed: false });
    }

    /// Updates the bounds from this node's wall clock and its peers'. `members` counts the node and its witnesses.
    pub fn check(&mut self, peers: impl Iterator<Item = Reading>, members: usize) {
        let now = self.own.at;
        // A starting node keeps older readings too, but its monotonic clock has blurred them by as much as it can drift.
        let aged = |reading: Reading| {
            let blur = drift_micros(now - reading.at - READING_LIFETIME);
            Reading { interval: reading.interval.widened(blur), ..reading }
        };
        let mut voters: Vec<Reading> =
            peers.filter(|reading| !self.is_set || now < reading.at + READING_LIFETIME).map(aged).collect();
        let heard = voters.len() + 1;
        let quarantined: Vec<Reading> = voters.extract_if(.., |it| it.trust == Trust::Quarantined).collect();
        // The bounds of others can expose a jump that this node has missed, but one that is `Right` has missed none.
        let exposing = if self.own.trust == Trust::Right { &[][..] } else { &quarantined };
        let expected = self.bounds.map(|bounds| bounds.at(now).tightened_by(exposing, now));
        let fits = |reading: &Reading| expected.is_some_and(|it| it.overlaps(reading.interval.widened(NEAR)));

        self.track_leap(expected.is_none() || fits(&self.own));
        // A peer's clock that fits its own bounds casts doubt on this node's, unless this node has seen clocks leap.
        let is_open_to_doubt = self.own.trust != Trust::Wrong;
        let is_sound = |it: &Reading| {
            it.trust == Trust::Right || it.trust == Trust::Unknown && it.is_serving && is_open_to_doubt
        };
        let sound_peers: Vec<Interval> =
            voters.iter().filter(|it| is_sound(it)).map(|it| it.interval).collect();
        if self.trust() != Trust::Quarantined {
            voters.push(Reading { trust: self.trust(), ..self.own });
        }
        let unsuspected = voters.iter().filter(|it| it.trust != Trust::Wrong).count();
        // A vote outside the bounds counts in two cases only. Either most clocks are outside and have served their
        // quarantine, or the clock has never jumped, so that this node's monotonic clock may be at fault.
        let dissenters = voters.iter().filter(|it| it.trust == Trust::Wrong && !fits(it)).count();
        if self.has_bounds() && 2 * dissenters <= heard {
            voters.retain(|reading| reading.trust == Trust::Right || is_sound(reading) || fits(reading));
        }

        if heard == 1 && members > 1 {
            return;
        }
        self.admit_contradiction(&sound_peers, voters.len());

        self.is_disputed = false;
        match voters[..] {
            [] if unsuspected == 0 => return self.coast(&quarantined),
            [] => return,
            [only] if members > 1 => {
                let are_others_wrong = unsuspected == usize::from(only.trust != Trust::Wrong);
                if only.trust != Trust::Right && !are_others_wrong {
                    return;
                }
                self.narrow(only.interval.least, only.interval.most);
            }
            [one, other] if !one.interval.overlaps(other.interval.widened(NEAR)) => {
                // A clock that has never jumped may have crept, so it is no better than one that nobody has watched.
                let merit = |reading: &Reading| reading.trust != Trust::Wrong;
                match merit(&one).cmp(&merit(&other)) {
                    Ordering::Greater => self.narrow(one.interval.least, one.interval.most),
                    Ordering::Less => self.narrow(other.interval.least, other.interval.most),
                    Ordering::Equal => self.break_tie(one.interval, other.interval, members),
                }
            }
            _ => self.follow_median(&mut voters),
        }
        if let Some(bounds) = &mut self.bounds {
            bounds.is_backed = voters.iter().any(|it| it.trust != Trust::Wrong);
        }
    }

    /// Stretches the bounds to take in the clocks of peers that are not known to have jumped, if at least half of the `votes` are
    /// such clocks and lie outside. This node's monotonic clock may then be the wrong one, by more than [`drift`].
    fn admit_contradiction(&mut self, sound_peers: &[Interval], votes: usize) {
        let Some(bounds) = &mut self.bounds else { return };
        let expected = bounds.at(self.own.at).widened(JUMP);
        let outside = || sound_peers.iter().filter(|it| !it.overlaps(expected));
        if 2 * outside().count() >= votes {
            bounds.interval = outside().fold(bounds.interval, |interval, it| interval.spanning(*it));
        }
    }

    /// Begins, continues or ends a leap, depending on whether this node's wall clock `fits` the bounds.
    fn track_leap(&mut self, fits: bool) {
        if fits {
            self.leap = None;
            return;
        }
        if self.leap.is_none() {
            self.own.trust = Trust::Wrong;
        }
        // The wall clock times its own quarantine. Its rate is better than the monotonic clock's, and a jump resets it.
        let began = self.leap.map_or(self.wall(), |leap| leap.began);
        let lasted = Duration::from_millis(self.wall().saturating_sub(began));
        self.leap = Some(Leap { began, is_quarantined: lasted < QUARANTINE });
    }

    /// Advances the bounds without a vote, and checks them against those of peers that are coasting too.
    fn coast(&mut self, quarantined: &[Reading]) {
        let Some(bounds) = self.bounds else { return };
        let (now, step) = (self.own.at, self.wall_offset() - bounds.wall_offset);
        let has_run_steadily = step.abs() <= JUMP;
        let interval = if has_run_steadily { bounds.interval.shifted(step) } else { bounds.at(now) };
        self.set_bounds(interval.stretched_to_majority(quarantined, now).tightened_by(quarantined, now));
    }

    /// Narrows the bounds to the median of the votes, and judges this node's wall clock by it.
    fn follow_median(&mut self, voters: &mut [Reading]) {
        let middle = (voters.len() - 1) / 2;
        let least = voters.select_nth_unstable_by_key(middle, |it| it.interval.least).1.interval.least;
        let most = voters.select_nth_unstable_by_key(middle, |it| it.interval.most).1.interval.most;
        // Two votes have no median, and either could be the right one.
        let latest = if let [_, higher] = voters { higher.interval.most } else { most };
        if (latest - NEAR..=least + NEAR).contains(&self.wall_offset()) {
            self.own.trust = Trust::Right;
        } else if !(least - NEAR..=most + NEAR).contains(&self.wall_offset()) {
            self.own.trust = Trust::Wrong;
        }
        // A reading that was long on its way says little. If this node's clock fits it, that need not lengthen suspensions.
        let fitting = (self.own.trust != Trust::Wrong).then(|| self.wall_offset().max(least) + NEAR);
        self.narrow_with_own(least, most, fitting.map_or(latest, |fitting| fitting.min(latest)));
    }

    /// Handles two votes that disagree when nothing says which is right. The bounds then take in both.
    fn break_tie(&mut self, one: Interval, other: Interval, members: usize) {
        let (least, most) = (one.least.min(other.least), one.most.min(other.most));
        if members == 2 {
            // No third clock will ever settle the dispute, so the lower one wins.
            self.narrow(least, most);
        } else if self.is_set {
            self.is_disputed = true;
            self.narrow_with_own(least, most, one.most.max(other.most));
        }
    }

    /// Narrows the bounds to `least..=latest`. Network delay blurs the winning vote over `least..=most`, so this node's
    /// own wall clock, if it is right, picks the point within that range.
    fn narrow_with_own(&mut self, least: Micros, most: Micros, latest: Micros) {
        let (own, most) = (self.wall_offset(), most.min(least + BLUR));
        match self.own.trust {
            Trust::Right if latest - own <= NEAR => self.narrow(own.clamp(least, most), own),
            Trust::Right => self.narrow(own.clamp(least, most), latest),
            _ => self.narrow(least, latest),
        }
    }

    /// Moves the bounds to `least..=most`, except that the earliest bound never goes back.
    fn narrow(&mut self, least: Micros, most: Micros) {
        let before = self.bounds.map_or(Interval { least, most }, |bounds| bounds.at(self.own.at));
        let least = before.least.max(least);
        self.set_bounds(Interval { least, most: before.most.min(most).max(least) });
    }

    fn set_bounds(&mut self, interval: Interval) {
        let (updated_at, wall_offset) = (self.own.at, self.wall_offset());
        self.bounds = Some(Bounds { interval, updated_at, wall_offset, is_backed: false });
        self.is_set = true;
    }
}

#[cfg(test)]
mod tests;
