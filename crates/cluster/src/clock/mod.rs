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
//! vote until it is back within the bounds or has kept its new time for [`QUARANTINE`]. Meanwhile its node votes with a
//! *reckoning*: what the clock would show without its jumps. So a leap takes no vote away, and a clock that drifts is
//! outvoted during a leap as at any other time. If nobody has a precise reckoning either, as after a restart, the bounds
//! *coast*: they advance at the rate of the wall clock, and ignore what it shows.

mod drift_line;
mod reading;
mod walls;

use std::cmp::Ordering;
use std::time::Duration;

use drift_line::DriftLine;
pub use reading::{Reading, drift};
use runnel_model::channel::Lead;
use runnel_model::config::{Boot, TICK};
use runnel_model::ids::LogTime;
use runnel_model::notes::SavedClock;
use runnel_model::notes::{LeapAhead, Measured, Reckoning};
use runnel_model::time::Instant;
use runnel_proto::NodeId;
use walls::HEARD_FOR;
pub use walls::Walls;

use reading::{Interval, JUMP, Micros, NEAR, drift_micros, micros, offset, span_micros, time};

use crate::peer::{Heartbeat, Trust};

/// A step of this size is a leap, unless the monotonic clock can have drifted as far.
const SMALLEST_LEAP: Micros = 2 * NEAR;
/// How far beyond the earliest time that the vote allows a node's own clock may pick the time. That clock may have crept,
/// so this is well under [`NEAR`]. Otherwise it could carry the bounds so far that a right clock no longer fits them.
const BLUR: Micros = 100_000;
/// How far before the latest time that the vote allows a node's own clock may put the latest bound. Spans can end so much early.
const HIDDEN_LOSS: Micros = 350_000;
/// In a longer gap between readings, drift could hide a jump or carry the bounds too far apart.
const UNWATCHED: Micros = 1_000_000;
/// After a longer gap between readings, the log's time waits for a vote, because both of this node's clocks may have jumped.
const STALL: Micros = 450_000;
/// How long a peer's reading keeps its vote. This node's monotonic clock carries it forward, and that drifts.
const READING_LIFETIME: Micros = 350_000;
/// How long calls wait when two clocks are suddenly more than twice [`NEAR`] apart. It covers a handover.
const SUDDEN_DISPUTE: Micros = 2_000_000;
/// How long the first vote after a gap waits for the clocks that could show most to have been set meanwhile.
const ROLL_CALL: Duration = Duration::from_millis(500);
/// How long a starting node waits for a third clock, if the two that it has disagree.
const DISPUTE_AT_START: Micros = 4_000_000;
/// It then serves if they differ by no more than this. Things end late by the difference, and expiry may be 10 s late.
const WIDEST_AT_START: Micros = 9_000_000;
/// A reckoning that is wider than this has no vote, since it would only blur the median.
const WIDEST_RECKONING: Micros = NEAR + JUMP;
/// For how long after a jump peers can show that it was the monotonic clock that stood still, however small the jump.
const RECENT: Micros = 500_000;
/// A wall clock that jumps again so soon after a false jump is erratic. It is longer than any round trip that gets a lease.
const ERRATIC: Micros = 3_000_000;
/// How long a wall clock that has leapt must keep its new time before it may vote again.
const QUARANTINE: Duration = Duration::from_secs(10 * 60);

/// How far outside `bounds` a wall clock may be without having leapt, while no sound clock has a vote.
fn leap_margin(bounds: Interval) -> Micros {
    (SMALLEST_LEAP - bounds.width() / 2).clamp(0, NEAR)
}

/// Joins two leaps ahead if they go to the same time, and the break between them was itself only a short leap.
fn continued(last: Option<LeapAhead>, next: LeapAhead) -> LeapAhead {
    let is_same = |last: &LeapAhead| {
        next.from <= last.until + QUARANTINE.as_millis() as u64
            && last.least.max(next.least) <= last.most.min(next.most) + SMALLEST_LEAP as u64 / 1_000
    };
    LeapAhead { from: last.filter(is_same).unwrap_or(next).from, ..next }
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
    /// What [`Clock::gained`] was at that moment.
    gained: Micros,
    /// Whether a wall clock that is not known to be wrong had a part in the update.
    is_backed: bool,
}

impl Bounds {
    /// The bounds at a later moment, going by the monotonic clock alone.
    #[inline]
    fn at(&self, now: Micros) -> Interval {
        self.interval.widened(drift_micros(now - self.updated_at))
    }

    /// The bounds going by a wall clock that now has this offset, if it has kept pace with the monotonic clock.
    fn coasted(&self, wall_offset: Micros) -> Option<Interval> {
        let step = wall_offset - self.wall_offset;
        (step.abs() <= JUMP).then(|| self.interval.shifted(step))
    }
}

/// The last vote was between two clocks that disagree, with nothing to say which is right.
#[derive(Clone, Copy, Debug)]
struct Dispute {
    /// Until then a third clock is expected to settle it, or a node that hears one to take the shards over.
    awaits_third_until: Micros,
}

/// See [`Clock::narrowing`].
#[derive(Clone, Copy, Debug, Default)]
struct Narrowing {
    at: Micros,
    /// The time that the bounds then had, or an earlier one since which a peer has afterwards called its own steady.
    steady_since: LogTime,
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
    dispute: Option<Dispute>,
    /// Whether the last vote had only one peer to set against this node's drifting clock.
    relies_on_one_peer: bool,
    /// What the wall clock would show without the jumps of its present leap. It follows the bounds while it has no vote.
    reckoning: Interval,
    /// Whether the wall clock has left the others without a jump, and not agreed with them since. Its rate is then
    /// wrong, and so is a reckoning by it.
    has_drifted: bool,
    /// The size of the wall clock's last jump, and when it came.
    last_jump: (Micros, Micros),
    pace: DriftLine,
    /// How much the wall clock has gained on the monotonic one in this process, without its jumps.
    gained: Micros,
    /// Whether there has been a [`STALL`] since the last vote.
    has_stalled: bool,
    /// The latest bound when the bounds were last [settled](Clock::is_settled), and so when a call was last taken.
    settled_latest: LogTime,
    /// The errors of all wall clocks, whether they have a vote or not.
    pub walls: Walls,
    /// Since when the vote has waited for more clocks. See [`Clock::count_walls`].
    awaits_walls_since: Option<Instant>,
    /// Whether this node has no bounds, and its own or a peer's last ones are from another boot.
    pub has_rebooted: bool,
    /// When the cluster last had to take the time from wall clocks alone, because all its machines had rebooted, or 0. It only
    /// rises. Clones of stopped machines begin in just that way. No monotonic clock has measured the gap before it.
    pub powered_on_at: LogTime,
    /// The time to which the cluster has last followed a lasting leap ahead, or 0. No span has got shorter in that jump.
    pub leapt_to: LogTime,
    /// Whether the present vote includes clocks that have served their quarantine outside the bounds.
    follows_leap: bool,
    /// From this time on, the bounds have not moved towards wall clocks that were ahead.
    /// That is by this node's own clocks. See [`Clock::surely_steady_since`].
    steady_since: LogTime,
    /// The last time that wide bounds narrowed so far that they may have made such a move, if this node's clocks have drifted.
    narrowing: Narrowing,
    /// The lowest offset that the earliest bound has had since then, while most wall clocks were ahead.
    lowest_in_leap: Option<Micros>,
    /// The present or the last leap ahead of most wall clocks.
    leap_ahead: Option<LeapAhead>,
    /// The last time that most clocks were known to have reached.
    measured: Measured,
    /// The latest such time that this node or a peer had saved before a reboot. A gap begins there.
    pub before_gap: Measured,
}

impl Clock {
    /// Continues from what an earlier process saved, as if after a long pause. The result is provisional.
    ///
    /// After a reboot nothing is restored, because no monotonic clock has measured the time in between.
    pub fn restore(saved: Option<SavedClock>, boot: Option<Boot>, now: Instant) -> Clock {
        let (Some(saved), Some(boot)) = (saved, boot) else { return Clock::default() };
        let at = saved.uptime_micros as Micros - span_micros(boot.uptime_at_zero);
        let SavedClock { powered_on_at, leapt_to, steady_since, .. } = saved;
        let [measured, before_gap] = [saved.measured, saved.before_gap].map(Option::unwrap_or_default);
        if saved.boot != boot.id || at > micros(now) {
            let before_gap = before_gap.max(measured);
            return Clock { has_rebooted: true, powered_on_at, leapt_to, before_gap, ..Clock::default() };
        }
        let leap = saved.leap_began.map(|began| Leap { began, is_quarantined: true });
        let trust = if leap.is_some() { Trust::Wrong } else { Trust::Unknown };
        let own =
            Reading { interval: Interval::point(offset(saved.wall, at)), at, trust, ..Reading::default() };
        let interval = Interval { least: offset(saved.earliest, at), most: offset(saved.latest, at) };
        let bounds =
            Bounds { interval, updated_at: at, wall_offset: own.interval.least, gained: 0, is_backed: false };
        let reckoning = saved
            .reckoning
            .map_or(interval, |it| Interval { least: offset(it.earliest, at), most: offset(it.latest, at) });
        let pace = DriftLine::restore(saved.wall_rate, own.interval.least, at);
        let walls = Walls::restore(&saved.wall_errors);
        Clock {
            own,
            leap,
            bounds: Some(bounds),
            reckoning,
            pace,
            walls,
            powered_on_at,
            leapt_to,
            steady_since,
            leap_ahead: saved.leap_ahead,
            measured,
            before_gap,
            ..Clock::default()
        }
    }

    /// What [`Clock::restore`] needs, if there are bounds to save.
    pub fn save(&self, boot: Boot) -> Option<SavedClock> {
        let Bounds { interval, updated_at, wall_offset, .. } = self.bounds?;
        Some(SavedClock {
            boot: boot.id,
            uptime_micros: (span_micros(boot.uptime_at_zero) + updated_at) as u64,
            earliest: time(interval.least, updated_at),
            latest: time(interval.most, updated_at) + 1,
            wall: time(wall_offset, updated_at),
            leap_began: self.leap.map(|leap| leap.began),
            reckoning: self.reckoning_at(updated_at, wall_offset),
            wall_rate: self.pace.rate(),
            wall_errors: self.walls.errors(),
            powered_on_at: self.powered_on_at,
            leapt_to: self.leapt_to,
            steady_since: self.surely_steady_since(),
            leap_ahead: self.leap_ahead,
            measured: Some(self.measured),
            before_gap: Some(self.before_gap),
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

    /// Whether the bounds are as narrow as they are soon going to be, so that spans may be counted from them.
    #[inline]
    pub fn is_settled(&self, now: Instant) -> bool {
        self.is_confirmed(now) && !self.awaits_third(now)
    }

    /// Whether the bounds are checked, and the node has not stalled since.
    #[inline]
    pub fn is_confirmed(&self, now: Instant) -> bool {
        self.is_checked(now) && !self.has_stalled
    }

    #[inline]
    fn awaits_third(&self, now: Instant) -> bool {
        self.dispute.is_some_and(|it| micros(now) < it.awaits_third_until)
    }

    /// A time of day that has certainly been reached, or 0 if there are no bounds.
    #[inline]
    pub fn earliest(&self, now: Instant) -> LogTime {
        self.bounds.map_or(0, |bounds| time(bounds.at(micros(now)).least, micros(now)))
    }

    /// The earliest bound while that [is confirmed](Clock::is_confirmed), and otherwise what it was at the last vote. Nothing has compared the
    /// monotonic clock with another since then, and a time that is in the log can never be taken back.
    #[inline]
    pub fn confirmed(&self, now: Instant) -> LogTime {
        match self.bounds {
            Some(bounds) if !self.is_confirmed(now) => time(bounds.interval.least, bounds.updated_at),
            _ => self.earliest(now),
        }
    }

    /// Like [`Clock::confirmed`], with a reading of the wall clock that is newer than the last vote. If that vote followed
    /// this node's wall clock, so would the next, as far as the bounds reach. A message is then not dated before its send.
    #[inline]
    pub fn confirmed_by(&self, wall: LogTime, now: Instant) -> LogTime {
        let follows_wall = self.is_confirmed(now)
            && self.trust() == Trust::Right
            && self.bounds.is_some_and(|bounds| bounds.interval.least >= bounds.wall_offset);
        // The bounds come from a reading that was rounded down to a millisecond.
        self.confirmed(now).max(if follows_wall { wall.min(self.latest(now) + 1) } else { 0 })
    }

    /// By how many milliseconds the true time may be after a [confirmed](Clock::confirmed) `time`. It is 0 if that is
    /// no more than right clocks may differ by.
    #[inline]
    pub fn doubt(&self, time: LogTime, now: Instant) -> u64 {
        // Calls wait while the bounds are not settled, so those in an entry were taken before.
        let latest = if self.is_settled(now) { self.latest(now) } else { self.settled_latest };
        let doubt = latest.saturating_sub(time);
        if doubt > NEAR as u64 / 1_000 { doubt } else { 0 }
    }

    /// The same for a message that is dated now. If this node's clock is ahead, its peers' wide bounds may hide that theirs are too.
    #[inline]
    pub fn doubt_of_dates(&self, time: LogTime, now: Instant) -> u64 {
        self.doubt(time, now).max(self.own_lag_within(self.walls.blur_of_links, time, now))
    }

    /// As much of this node's [lag](Clock::own_lag) as a peer's bounds of this `width` can hide, unless right clocks differ so much.
    #[inline]
    fn own_lag_within(&self, width: u64, time: LogTime, now: Instant) -> u64 {
        let hidden = self.own_lag(time, now).min(width);
        if hidden > NEAR as u64 / 1_000 { hidden } else { 0 }
    }

    /// Measures this node's wall clock against its bounds, and works out whether most clocks have leapt. `members` counts the
    /// whole cluster. Says whether the next vote should wait for more of them: after a gap it lets the log's time jump, which
    /// ends whatever was due meanwhile. `hears_peer` says whether there could be a vote.
    pub fn count_walls(&mut self, me: NodeId, witnesses: usize, members: usize, hears_peer: bool) -> bool {
        let Some(bounds) = self.bounds else { return false };
        let moment = |at: Micros| Instant::from_micros(at.max(0) as u64);
        let now = moment(self.own.at);
        let unchecked_from = (!self.is_confirmed(now)).then(|| moment(bounds.updated_at));
        self.walls.measure(me, self.wall_error(bounds), self.earliest(now), unchecked_from, now);
        // The members that a node without witnesses knows of may never have started.
        self.walls.count(if witnesses == 0 { 1 } else { members }, now);
        if self.walls.ahead != 0 {
            let (time, least) = (self.confirmed(now), self.walls.ahead);
            let most = least + (self.latest(now) - self.earliest(now));
            // The news has taken time to come. Peers notice a jump only at their next tick, but this node has seen its own at once.
            let heard = micros(self.walls.ahead_since);
            let began = self.last_jump.1.clamp(heard - 2 * span_micros(TICK), heard);
            let from = time.saturating_sub((self.own.at - began).min(span_micros(HEARD_FOR)) as u64 / 1_000);
            self.leap_ahead = Some(continued(self.leap_ahead, LeapAhead { from, until: time, least, most }));
        }
        // With fewer peers than half of its witnesses, a node could confirm no write anyway.
        let hears_too_few = unchecked_from.is_some() && 2 * self.walls.heard <= witnesses + 1;
        let waits = self.walls.is_undecided && unchecked_from.is_some() && hears_peer && !hears_too_few;
        self.awaits_walls_since = waits.then(|| self.awaits_walls_since.unwrap_or(now));
        hears_too_few || self.awaits_walls_since.is_some_and(|since| now < since + ROLL_CALL)
    }

    /// Whether a peer's reading still has a vote. A starting node keeps older readings too.
    pub fn is_current(&self, reading: &Reading) -> bool {
        !self.is_set || self.own.at < reading.at + READING_LIFETIME
    }

    /// By how many milliseconds the log's `time` is behind most wall clocks, if those have leapt ahead. They may have been set right.
    #[inline]
    pub fn possible_lag(&self, time: LogTime, now: Instant) -> u64 {
        if self.walls.ahead == 0 {
            return 0;
        }
        // A peer's wide bounds hide a part of its clock's leap, which may be the same as this node's.
        let lag = (self.latest(now) + self.walls.ahead).saturating_sub(time);
        self.own_lag(time, now).clamp(lag, lag + self.walls.blur)
    }

    /// The same for a message that is dated now. Clocks that are not heard may be ahead by any amount. Those that have not answered
    /// since this node's clock leapt may have leapt with it, and this node may not live to log that they have.
    #[inline]
    pub fn lag_of_dates(&self, time: LogTime, now: Instant) -> u64 {
        if !self.walls.has_majority() {
            return Lead::UNKNOWN;
        }
        let is_unanswered = self.leap.is_some() && !self.walls.has_called_roll();
        // Bounds that a cut has widened soon narrow again, and then show whether they have hidden a leap.
        let width = if is_unanswered {
            u64::MAX
        } else if self.walls.blur > self.walls.blur_of_links {
            self.walls.blur
        } else {
            0
        };
        self.possible_lag(time, now).max(self.own_lag_within(width, time, now))
    }

    /// By how many milliseconds the log's `time` can be behind clocks that count as within their bounds. Wide bounds hide a leap,
    /// and a peer's may be wider than this node's.
    pub fn hidden_lag(&self, time: LogTime, now: Instant) -> u64 {
        let (lag, near) =
            (self.doubt(time, now).max(self.own_lag(time, now).min(self.walls.blur)), NEAR as u64 / 1_000);
        if lag > near { lag + near } else { 0 }
    }

    /// By how many milliseconds the log's `time` is behind this node's wall clock, if that is ahead of the bounds.
    /// Wide bounds may hide so much of a leap that the rest counts as none.
    fn own_lag(&self, time: LogTime, now: Instant) -> u64 {
        match u64::try_from(self.bounds.map_or(0, |bounds| self.wall_error(bounds))) {
            Ok(ahead @ 1..) => (self.latest(now) + ahead).saturating_sub(time),
            _ => 0,
        }
    }

    /// Since when [`Clock::possible_lag`] may have applied. Clocks that have been set right can show their old time again for a while.
    pub fn lags_since(&self) -> LogTime {
        self.leap_ahead.map_or(0, |it| it.from).max(self.surely_steady_since())
    }

    /// Whether most wall clocks have leapt back.
    #[inline]
    pub fn has_walls_behind(&self) -> bool {
        self.walls.behind != 0
    }

    /// If most wall clocks are within their bounds, the time from which every leap ahead has come back, but for the
    /// [hidden lag](Clock::hidden_lag). If this node's is ahead, they must have said so since it went out.
    pub fn leaps_refuted_since(&self, time: LogTime) -> Option<LogTime> {
        let agree = self.walls.are_within && (self.leap_millis() <= 0 || self.walls.has_called_roll());
        (agree && self.leapt_to <= time).then_some(self.surely_steady_since())
    }

    /// Since when the bounds have not moved towards clocks that were ahead. Across a cut, that takes the word of a peer too,
    /// because this node's clocks may have drifted by just as much.
    fn surely_steady_since(&self) -> LogTime {
        self.steady_since.max(self.narrowing.steady_since)
    }

    /// What a heartbeat says of that, or 0. A starting peer takes it over, and one that serves compares it with its own.
    pub fn steadiness_to_tell(&self, is_peer_serving: bool, now: Instant) -> LogTime {
        match is_peer_serving {
            false => self.surely_steady_since(),
            true if self.walls.is_telling(now) && self.is_settled(now) => self.steady_since,
            true => 0,
        }
    }

    /// Takes what a peer has said of that between `since` and `now`. Bounds that are behind this node's may yet move.
    pub fn hear_steadiness(&mut self, heartbeat: &Heartbeat, since: Instant, now: Instant) {
        let slack = (NEAR + span_micros(now.since(since))) as u64 / 1_000;
        let is_behind = self.earliest(now).saturating_sub(heartbeat.earliest) > slack;
        if heartbeat.steady_since != 0 && micros(since) >= self.narrowing.at && !is_behind {
            self.narrowing.steady_since = self.narrowing.steady_since.min(heartbeat.steady_since);
        }
    }

    /// By how many milliseconds the log's `time` may be ahead of the true time. Clocks that have leapt back may have been
    /// set right, and the log's time cannot follow them.
    pub fn possible_lead(&self, time: LogTime, now: Instant) -> u64 {
        let lead = time.saturating_sub(self.latest(now)) + self.walls.behind;
        if lead > NEAR as u64 / 1_000 { lead } else { 0 }
    }

    /// Whether this node cannot tell the time, or cannot tell which of two clocks has it. A node that hears more clocks may.
    pub fn is_in_doubt(&self, now: Instant) -> bool {
        self.dispute.is_some() || self.relies_on_one_peer || !self.is_checked(now)
    }

    /// The time by which access tokens expire. That is this node's wall clock, unless sound clocks have outvoted it.
    ///
    /// The bounds alone would not do. They may be missing, or days ahead, just when an operator needs to get in.
    pub fn time_for_tokens(&self, now: Instant) -> LogTime {
        self.time_for_tokens_at(self.wall(), now)
    }

    /// The same, by a later reading of the wall clock that [has not jumped](Clock::has_jumped).
    pub fn time_for_tokens_at(&self, wall: LogTime, now: Instant) -> LogTime {
        let is_outvoted = self.leap.is_some() && self.bounds.is_some_and(|bounds| bounds.is_backed);
        if is_outvoted { self.latest(now) } else { wall }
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

    /// The same for peers, who take a wrong clock outside its bounds to have served its quarantine. One that has only just
    /// been left outside begins that at the next vote.
    pub fn trust_to_tell(&self) -> Trust {
        let is_out = self.bounds.is_some_and(|bounds| self.wall_error(bounds).abs() > NEAR / 1_000);
        if self.leap.is_none() && self.own.trust == Trust::Wrong && is_out {
            Trust::Quarantined
        } else {
            self.trust()
        }
    }

    /// What this node votes with while its wall clock is in quarantine.
    pub fn reckoning(&self) -> Option<Reckoning> {
        self.reckoning_at(self.own.at, self.wall_offset())
    }

    /// The reckoning as it was at a moment at which the wall clock had the given offset, unless that has jumped since.
    fn reckoning_at(&self, at: Micros, wall_offset: Micros) -> Option<Reckoning> {
        let Interval { least, most } = self.reckoning.shifted(wall_offset - self.wall_offset());
        (self.reckons() && self.last_jump.1 <= at)
            .then(|| Reckoning { earliest: time(least, at), latest: time(most, at) + 1 })
    }

    /// Whether this node votes with its reckoning.
    fn reckons(&self) -> bool {
        self.trust() == Trust::Quarantined && self.can_reckon()
    }

    fn can_reckon(&self) -> bool {
        self.reckoning.width() <= WIDEST_RECKONING && !self.has_drifted
    }

    /// The present disagreement between this node's wall clock and its bounds, if there is one.
    pub fn leap(&self) -> Option<Leap> {
        self.leap
    }

    /// Whether this node's wall clock has leapt so lately that the log may not have the roll call's result yet.
    pub fn has_just_leapt(&self, now: Instant) -> bool {
        self.leap.is_some() && micros(now) < self.last_jump.1 + 3 * span_micros(ROLL_CALL)
    }

    /// How many milliseconds the wall clock is ahead of the bounds during a leap. It is negative if the clock is behind.
    pub fn leap_millis(&self) -> i64 {
        self.leap.and(self.bounds).map_or(0, |bounds| self.wall_error(bounds))
    }

    fn wall_error(&self, bounds: Bounds) -> i64 {
        let (wall, Interval { least, most }) = (self.wall_offset(), bounds.at(self.own.at));
        (wall - wall.clamp(least, most)) / 1_000
    }

    /// Whether this node's wall clock has jumped since it was last recorded.
    pub fn has_jumped(&self, wall: LogTime, now: Instant) -> bool {
        let (step, gap) = (offset(wall, micros(now)) - self.wall_offset(), micros(now) - self.own.at);
        self.has_bounds() && step.abs() > JUMP + drift_micros(gap)
    }

    /// Whether the wall clock has jumped ahead as if the machine had been suspended. One that keeps jumping is only wrong.
    pub fn shows_standstill(&self, wall: LogTime, now: Instant) -> bool {
        let (step, at) = self.last_jump;
        let is_erratic = micros(now) < at + ERRATIC && (step < 0 || self.own.trust == Trust::Wrong);
        wall > self.wall() && self.has_jumped(wall, now) && !is_erratic
    }

    /// Records this node's wall clock, and notices if it has jumped or could have done so unseen.
    pub fn read_wall(&mut self, wall: LogTime, now: Instant) {
        let has_jumped = self.has_jumped(wall, now);
        let now = micros(now);
        let (offset, gap) = (offset(wall, now), now - self.own.at);
        let (mut trust, step) = (self.own.trust, offset - self.wall_offset());
        self.reckoning = if step.abs() <= JUMP {
            self.gained += step;
            self.reckoning.shifted(step)
        } else {
            self.reckoning.widened(drift_micros(gap))
        };
        if has_jumped {
            // If the clock is still outside the bounds, the next check begins its quarantine afresh.
            (trust, self.leap, self.last_jump) = (Trust::Wrong, None, (step, now));
            self.pace.jump_to(offset, now);
        } else if trust == Trust::Right && gap > UNWATCHED {
            trust = Trust::Unknown;
        }
        self.has_stalled |= gap > STALL;
        if self.own.at == 0 && !self.has_bounds() {
            self.pace = DriftLine::new(offset, now);
        }
        self.pace.observe(offset, now);
        self.own = Reading { interval: Interval::point(offset), at: now, trust, ..Reading::default() };
    }

    /// Whether a peer's wall clock fits the peer's own bounds, so that a second clock backs it.
    pub fn is_backed_by_bounds(heartbeat: &Heartbeat) -> bool {
        let Heartbeat { earliest, latest, wall, .. } = *heartbeat;
        earliest != 0 && wall.abs_diff(wall.min(latest).max(earliest)) <= NEAR as u64 / 1_000
    }

    /// Whether a peer's wall clock has served its quarantine. One that has jumped within wide bounds is wrong too, but has had none.
    pub fn has_lasting_leap(heartbeat: &Heartbeat) -> bool {
        heartbeat.trust() == Trust::Wrong && heartbeat.earliest != 0 && !Clock::is_backed_by_bounds(heartbeat)
    }

    /// Whether a peer's vote lies outside the bounds, and is not known to be wrong, so that they might be stretched to take it in.
    pub fn is_contradicted_by(&self, reading: Reading) -> bool {
        let vote = match reading.trust {
            Trust::Right | Trust::Unknown => Some(reading),
            Trust::Quarantined => reading.to_vote(),
            Trust::Wrong => None,
        };
        vote.zip(self.bounds)
            .is_some_and(|(it, bounds)| !bounds.at(it.at).widened(JUMP).overlaps(it.interval))
    }

    /// Sets a starting node's clock from the bounds that a running peer had at some moment between `since` and now.
    /// It takes over that peer's [`Clock::steady_since`] with them, unless that is 0.
    pub fn start_from(&mut self, earliest: LogTime, latest: LogTime, steady_since: LogTime, since: Instant) {
        if !self.is_set {
            let before = self.bounds.take();
            let own = before.filter(|_| self.can_reckon()).map(|_| self.reckoning);
            self.start_provisionally_from(earliest, latest, since);
            self.note_step(before);
            if steady_since != 0 {
                (self.steady_since, self.narrowing) = (steady_since, Narrowing::default());
            }
            // A reckoning that only copies the peer's bounds would give a peer that drifts a second vote.
            let theirs = self.reckoning;
            self.reckoning = own.filter(|it| it.widened(JUMP).agrees_with(theirs)).unwrap_or(theirs);
            self.is_set = true;
            // Checked bounds that are so wide end at two clocks in dispute. This node's may be one, and lie just outside.
            if leap_margin(theirs) < NEAR {
                self.dispute = Some(Dispute { awaits_third_until: self.own.at + SUDDEN_DISPUTE });
            }
        }
    }

    /// Takes a peer's records of the cluster's last power-on and of its last leap since. Says whether they were news.
    pub fn hear_records(&mut self, powered_on_at: LogTime, leapt_to: LogTime) -> bool {
        let is_news = (powered_on_at, leapt_to) > (self.powered_on_at, self.leapt_to);
        if is_news {
            (self.powered_on_at, self.leapt_to) = (powered_on_at, leapt_to);
        }
        is_news
    }

    /// Whether bounds that end at `latest` have yet to follow the cluster's last leap.
    fn is_before_leap(&self, latest: LogTime) -> bool {
        latest != 0 && latest.saturating_add(NEAR as u64 / 1_000) < self.leapt_to
    }

    /// Whether a peer has yet to follow that leap, which this node has. It then judges its clock by the old time.
    pub fn is_peer_outdated(&self, heartbeat: &Heartbeat, now: Instant) -> bool {
        self.is_set && !self.is_before_leap(self.latest(now)) && self.is_before_leap(heartbeat.latest)
    }

    /// Follows that leap, if only the peer has, by taking the bounds that it had between `since` and now. Says whether it did.
    pub fn follow_peer(&mut self, heartbeat: &Heartbeat, since: Instant, now: Instant) -> bool {
        let Heartbeat { earliest, latest, is_clock_set, .. } = *heartbeat;
        if !self.is_before_leap(self.latest(now)) || !is_clock_set || earliest < self.leapt_to {
            return false;
        }
        let before = self.bounds;
        self.reckoning = Interval::between(earliest, latest, micros(since), self.own.at);
        self.set_bounds(self.reckoning);
        self.own.trust = Trust::Wrong;
        self.note_step(before);
        true
    }

    /// Like [`Clock::start_from`], for bounds that may be very wide. They are taken only if there are no others.
    pub fn start_provisionally_from(&mut self, earliest: LogTime, latest: LogTime, since: Instant) {
        let (updated_at, wall_offset) = (self.own.at, self.wall_offset());
        let interval = Interval::between(earliest, latest, micros(since), updated_at);
        if self.bounds.is_none() {
            self.bounds =
                Some(Bounds { interval, updated_at, wall_offset, gained: self.gained, is_backed: false });
            (self.reckoning, self.has_rebooted) = (interval, false);
        }
    }

    /// The earliest bound that a node without any may take from a peer. A peer that has had no vote has only its own two clocks,
    /// which may have run ahead together. This node's wall clock may then be the right one, unless it is before that peer's last vote.
    pub fn earliest_to_take(&self, heartbeat: &Heartbeat) -> LogTime {
        let Heartbeat { earliest, latest, is_clock_set, .. } = *heartbeat;
        // Bounds move apart by a quarter of the time without a vote.
        let last_vote = earliest.saturating_sub(latest.saturating_sub(earliest).saturating_mul(4));
        let is_unopposed = !is_clock_set && matches!(heartbeat.trust(), Trust::Right | Trust::Unknown);
        // Wide bounds have no margin, and rounding must not leave the clock outside.
        let own = self.wall().saturating_sub(JUMP as u64 / 1_000);
        if is_unopposed && self.wall() >= last_vote { earliest.min(own) } else { earliest }
    }

    /// Updates the bounds from this node's wall clock and its peers'. `members` counts the node and its witnesses.
    pub fn check(&mut self, peers: impl Iterator<Item = Reading>, members: usize) {
        let now = Instant::from_micros(self.own.at.max(0) as u64);
        let (before, bounds_before) = (self.earliest(now), self.bounds);
        self.vote(peers, members);
        self.note_step(bounds_before);
        if std::mem::take(&mut self.follows_leap) && self.earliest(now) > before + NEAR as u64 / 1_000 {
            self.leapt_to = self.leapt_to.max(self.earliest(now));
        }
        if self.trust() == Trust::Right || self.trust() == Trust::Unknown {
            self.reckoning = self.own.interval;
        } else if let Some(bounds) = self.bounds.filter(|_| !self.reckons()) {
            self.reckoning = bounds.at(self.own.at);
        }
        if self.is_settled(now) {
            self.settled_latest = self.latest(now);
            if !self.has_walls_behind() {
                let Clock { powered_on_at, leapt_to, .. } = *self;
                self.measured = Measured { powered_on_at, time: self.earliest(now), leapt_to };
            }
        }
    }

    fn vote(&mut self, peers: impl Iterator<Item = Reading>, members: usize) {
        let now = self.own.at;
        // The monotonic clock has blurred older readings by as much as it can drift.
        let aged = |reading: Reading| reading.widened(drift_micros(now - reading.at - READING_LIFETIME));
        let mut voters: Vec<Reading> = peers.filter(|reading| self.is_current(reading)).map(aged).collect();
        let heard = voters.len() + 1;
        let quarantined: Vec<Reading> = voters.extract_if(.., |it| it.trust == Trust::Quarantined).collect();
        // Of two nodes, neither could outvote the other.
        let mut reckonings: Vec<Reading> =
            quarantined.iter().filter_map(|it| it.to_vote()).filter(|_| members > 2).collect();
        if self.reckons() {
            self.notice_standstill(voters.iter().filter(|it| it.trust == Trust::Right).chain(&reckonings));
        }
        // The bounds of others can expose a jump that this node has missed, but one that is `Right` has missed none.
        let exposing = if self.own.trust == Trust::Right { &[][..] } else { &quarantined };
        let expected = self.bounds.map(|bounds| bounds.at(now).tightened_by(exposing, now));
        let has_sound_vote = self.own.trust == Trust::Right
            || self.reckons()
            || !reckonings.is_empty()
            || voters
                .iter()
                .any(|it| it.trust == Trust::Right || it.trust == Trust::Unknown && it.is_serving);
        // Without a sound vote, a leap that fits the bounds is followed. So the margin is then not added to the drift of a
        // pause. But bounds that a dispute has widened end at the two clocks, and either may be right.
        let margin = match expected {
            Some(it) if !has_sound_vote && self.dispute.is_none() => leap_margin(it),
            _ => NEAR,
        };
        let fits =
            |reading: &Reading| expected.is_some_and(|it| it.overlaps(reading.interval.widened(margin)));

        // The bounds of a node that has heard nobody are too wide to expose a small leap, but its reckoning is not.
        let backs_wall =
            |it: &Reading| it.trust != Trust::Wrong && it.interval.agrees_with(self.own.interval);
        let has_left_reckoning = self.can_reckon()
            && !self.reckoning.agrees_with(self.own.interval)
            && members > 2
            && !voters.iter().chain(&reckonings).any(backs_wall);
        let is_still_out = !has_sound_vote && self.dispute.is_none() && self.is_outside_coasted_bounds();
        self.track_leap(expected.is_none() || fits(&self.own) && !has_left_reckoning && !is_still_out);
        // A peer's clock that fits its own bounds casts doubt on this node's, unless this node has seen clocks leap.
        let is_open_to_doubt = self.own.trust != Trust::Wrong;
        let is_sound = |it: &Reading| {
            it.trust == Trust::Right || it.trust == Trust::Unknown && it.is_serving && is_open_to_doubt
        };
        // Drift opens a gap gradually. A reckoning far outside the bounds is that of a machine which has been suspended.
        reckonings.retain(|it| fits(&it.widened(JUMP)));
        let sound_peers: Vec<Interval> =
            voters.iter().filter(|it| is_sound(it)).chain(&reckonings).map(|it| it.interval).collect();
        if self.trust() != Trust::Quarantined {
            voters.push(Reading { trust: self.trust(), ..self.own });
        }
        let unsuspected = voters.iter().filter(|it| it.trust != Trust::Wrong).count();
        // A vote outside the bounds counts in two cases only. Either most clocks are outside and have served their
        // quarantine, or the clock has never jumped, so that this node's monotonic clock may be at fault.
        let outside = || voters.iter().filter(|it| !fits(it));
        let dissenters = outside().filter(|it| it.trust == Trust::Wrong && !it.is_leap_unproven).count();
        // During a cut, a minority of the members' clocks can be most of those that are heard.
        self.follows_leap = self.has_bounds() && 2 * dissenters > heard && self.walls.have_most_leapt;
        if self.has_bounds() && !self.follows_leap {
            voters.retain(|reading| reading.trust == Trust::Right || is_sound(reading) || fits(reading));
        }

        if heard == 1 && members > 1 {
            return;
        }
        // This node's own vote stays the last.
        voters.splice(..0, reckonings);
        let reckoning = Reading { interval: self.reckoning, trust: Trust::Quarantined, ..self.own };
        self.has_drifted |= self.reckons() && !fits(&reckoning.widened(JUMP));
        if self.reckons() && members > 2 {
            voters.push(reckoning);
        }
        self.admit_contradiction(&sound_peers, voters.len());

        let dispute = self.dispute.take();
        self.relies_on_one_peer = self.has_drifted && heard == 2 && members > 2;
        match voters[..] {
            [] if unsuspected == 0 => return self.coast(&quarantined),
            [] => return,
            [only] if members > 1 => {
                let are_others_wrong = unsuspected == usize::from(only.trust != Trust::Wrong);
                if only.trust != Trust::Right && !are_others_wrong && only.trust != Trust::Quarantined {
                    return;
                }
                self.narrow(only.interval.least, only.interval.most);
            }
            [one, other] if !one.interval.agrees_with(other.interval) => {
                // A clock that has never jumped may have crept, so it is no better than one that nobody has watched.
                let merit = |reading: &Reading| reading.trust != Trust::Wrong;
                match merit(&one).cmp(&merit(&other)) {
                    Ordering::Greater => self.narrow(one.interval.least, one.interval.most),
                    Ordering::Less => self.narrow(other.interval.least, other.interval.most),
                    Ordering::Equal if members > 2 && self.has_crept_from(one.interval) => {
                        (self.own.trust, self.has_drifted) = (Trust::Wrong, true);
                        self.narrow(one.interval.least, one.interval.most);
                    }
                    Ordering::Equal => self.break_tie(one, other, members, dispute),
                }
            }
            // The jump has blurred this node's reckoning, so a wall clock within it is the more precise.
            [peer, own]
                if peer.trust == Trust::Right && self.reckons() && peer.interval.overlaps(own.interval) =>
            {
                self.narrow(peer.interval.least, peer.interval.most)
            }
            _ => self.follow_median(&mut voters),
        }
        if let Some(bounds) = &mut self.bounds {
            bounds.is_backed = voters.iter().any(|it| matches!(it.trust, Trust::Right | Trust::Unknown));
        }
    }

    /// Whether a quarantined wall clock is as far outside the bounds as it was. A restart or a pause widens the bounds,
    /// perhaps until they reach the clock, but that does not show that its leap is over.
    fn is_outside_coasted_bounds(&self) -> bool {
        let coasted = self.bounds.and_then(|bounds| bounds.coasted(self.wall_offset()));
        self.trust() == Trust::Quarantined
            && coasted.is_some_and(|it| !it.widened(leap_margin(it)).overlaps(self.own.interval))
    }

    /// This node's vote, unless that is known to be wrong.
    fn sound_vote(&self) -> Option<Interval> {
        if self.reckons() {
            Some(self.reckoning)
        } else {
            (self.own.trust != Trust::Wrong).then_some(self.own.interval)
        }
    }

    /// Whether this node's vote disagrees with a peer's because its wall clock has a wrong rate. The peer's
    /// wall clock and this node's monotonic clock then outvote it.
    fn has_crept_from(&self, peer: Interval) -> bool {
        let creep = self.pace.creep(self.wall_offset(), self.own.at);
        let is_explained = |own: Interval| creep.abs() > NEAR - BLUR && own.shifted(-creep).agrees_with(peer);
        self.sound_vote().is_some_and(|own| is_explained(own) || self.pace.is_impossible())
    }

    /// Corrects the reckoning and the bounds if a sound peer shows that the wall clock was right to jump. The monotonic
    /// clock has then stood still, as in a suspended virtual machine.
    fn notice_standstill<'a>(&mut self, sound_peers: impl Iterator<Item = &'a Reading>) {
        let Some(bounds) = &mut self.bounds else { return };
        let ((jump, jumped_at), now) = (self.last_jump, self.own.at);
        let candidates = [self.reckoning.shifted(jump.max(0)), self.own.interval];
        for peer in sound_peers.map(|it| it.interval).filter(|it| !it.agrees_with(self.reckoning)) {
            // A peer that drifts can reach a candidate too, but only gradually.
            let is_sudden = now < jumped_at + RECENT || !peer.agrees_with(bounds.at(now).widened(NEAR));
            if let Some(&right) = candidates.iter().find(|it| is_sudden && it.agrees_with(peer)) {
                (bounds.interval, self.reckoning, self.last_jump.0) = (right.spanning(peer), right, 0);
                return;
            }
        }
    }

    /// Stretches the bounds to take in the clocks of peers that are not known to have jumped, if at least half of the `votes` are
    /// such clocks and lie outside. This node's monotonic clock may then be the wrong one, by more than [`drift`].
    fn admit_contradiction(&mut self, sound_peers: &[Interval], votes: usize) {
        // A starting node whose two clocks agree keeps its bounds, so that its peers can see that they contradict theirs.
        let Some(bounds) = self.bounds.as_mut().filter(|_| self.is_set || self.leap.is_some()) else {
            return;
        };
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
            self.outvote_wall();
        }
        // The wall clock times its own quarantine. Its rate is better than the monotonic clock's, and a jump resets it.
        let began = self.leap.map_or(self.wall(), |leap| leap.began);
        let lasted = Duration::from_millis(self.wall().saturating_sub(began));
        self.leap = Some(Leap { began, is_quarantined: lasted < QUARANTINE });
    }

    fn outvote_wall(&mut self) {
        // A clock that is still `Right` has not jumped.
        self.has_drifted |= self.own.trust == Trust::Right;
        self.own.trust = Trust::Wrong;
    }

    /// Advances the bounds without a vote, and checks them against those of peers that are coasting too.
    fn coast(&mut self, quarantined: &[Reading]) {
        let Some(bounds) = self.bounds else { return };
        let now = self.own.at;
        let interval = bounds.coasted(self.wall_offset()).unwrap_or(bounds.at(now));
        self.set_bounds(
            interval.stretched_to_median(quarantined, now).tightened_by_narrower(quarantined, now),
        );
    }

    /// Narrows the bounds to the median of the votes, and judges this node's wall clock by it.
    fn follow_median(&mut self, voters: &mut [Reading]) {
        let middle = (voters.len() - 1) / 2;
        let least = voters.select_nth_unstable_by_key(middle, |it| it.interval.least).1.interval.least;
        let most = voters.select_nth_unstable_by_key(middle, |it| it.interval.most).1.interval.most;
        // Two votes have no median, and either could be the right one.
        let latest = if let [_, higher] = voters { higher.interval.most } else { most };
        if (latest - NEAR..=least + NEAR).contains(&self.wall_offset()) {
            (self.own.trust, self.has_drifted) = (Trust::Right, false);
        } else if !(least - NEAR..=most + NEAR).contains(&self.wall_offset()) {
            self.outvote_wall();
        }
        self.has_drifted |= self.reckons() && !self.reckoning.agrees_with(Interval { least, most });
        // If this node's clock is a wrong one, half of the others include a right one. So one blurred reading lengthens nothing.
        let others = voters.iter().filter(|it| self.has_drifted && it.trust == Trust::Right);
        let mut others = Vec::from_iter(others.map(|it| it.interval.most.max(least) + NEAR));
        others.sort_unstable();
        let latest = others.get(others.len().saturating_sub(1) / 2).map_or(latest, |&it| it.min(latest));
        // A reading that was long on its way says little. If this node's clock fits it, that need not lengthen suspensions.
        let fitting = self.sound_vote().map(|own| own.most.max(least) + NEAR);
        // But this node's clock may have lost as much as a link's delay, unseen. So over very slow links they are lengthened.
        let floor = latest - HIDDEN_LOSS;
        self.narrow_with_own(least, most, fitting.map_or(latest, |it| it.min(latest)), floor);
    }

    /// Handles two votes that disagree when nothing says which is right. The bounds then take in both.
    fn break_tie(&mut self, one: Reading, other: Reading, members: usize, dispute: Option<Dispute>) {
        // A node with a reckoning has had bounds, so its peer need not wait for a third clock in order to start.
        let can_serve = self.is_set || one.trust == Trust::Quarantined || other.trust == Trust::Quarantined;
        let (one, other) = (one.interval, other.interval);
        let (least, most) = (one.least.min(other.least), one.most.min(other.most));
        if members == 2 {
            // No third clock will ever settle the dispute, so the lower one wins.
            self.narrow(least, most);
            return;
        }
        let is_gradual = can_serve && one.agrees_with(other.widened(NEAR));
        let wait = if is_gradual {
            0
        } else if can_serve {
            SUDDEN_DISPUTE
        } else {
            DISPUTE_AT_START
        };
        let dispute =
            *self.dispute.insert(dispute.unwrap_or(Dispute { awaits_third_until: self.own.at + wait }));
        let has_waited = self.own.at >= dispute.awaits_third_until;
        if can_serve || has_waited && one.agrees_with(other.widened(WIDEST_AT_START)) {
            self.narrow_with_own(least, most, one.most.max(other.most), least);
        }
    }

    /// Narrows the bounds to `least..=latest`. Network delay blurs the winning vote over `least..=most`, so this node's
    /// own vote, if it is right, picks the point within that range. The latest bound is not put below `floor`.
    fn narrow_with_own(&mut self, least: Micros, most: Micros, latest: Micros, floor: Micros) {
        let most = most.min(least + BLUR);
        let (earliest, latest) = match self.sound_vote().filter(|_| self.own.trust != Trust::Unknown) {
            // A reckoning may have begun from a step that a pause had hidden, so it never lowers the latest bound.
            Some(own) if self.reckons() => (own.least.clamp(least, most), latest.max(own.most)),
            Some(own) if latest - own.most <= NEAR => (own.least.clamp(least, most), own.most),
            Some(own) => (own.least.clamp(least, most), latest),
            None => (least, latest),
        };
        self.narrow(earliest, latest.max(floor));
    }

    /// Moves the bounds to `least..=most`, except that the earliest bound never goes back.
    fn narrow(&mut self, least: Micros, most: Micros) {
        let before = self.bounds.map_or(Interval { least, most }, |bounds| bounds.at(self.own.at));
        let least = before.least.max(least);
        self.set_bounds(Interval { least, most: before.most.min(most).max(least) });
    }

    fn set_bounds(&mut self, interval: Interval) {
        if std::mem::take(&mut self.has_rebooted) {
            (self.powered_on_at, self.leapt_to) = (self.wall().max(self.powered_on_at.saturating_add(1)), 0);
        }
        let (updated_at, wall_offset) = (self.own.at, self.wall_offset());
        self.bounds =
            Some(Bounds { interval, updated_at, wall_offset, gained: self.gained, is_backed: false });
        (self.is_set, self.has_stalled) = (true, false);
    }

    /// Call when the bounds may have changed. A step that makes up most of a leap ends it, although no clock has come back.
    fn note_step(&mut self, before: Option<Bounds>) {
        let now = self.own.at;
        let [from, to] = [before, self.bounds].map(|it| it.map_or(0, |it| time(it.at(now).least, now)));
        let makes_up = |from: LogTime, leap: u64| to > from + (leap / 2).max(NEAR as u64 / 1_000);
        // Peers have followed the leap first. Whatever this node has served since then was still on the old time.
        if let Some((before, leap)) = before.zip(self.leap_ahead)
            && self.leapt_to > self.steady_since
            && from <= leap.until + QUARANTINE.as_millis() as u64
            && makes_up(from, leap.least)
        {
            let unserved = (now - before.updated_at - UNWATCHED).max(0);
            self.leapt_to = self.leapt_to.max(to.saturating_sub(unserved as u64 / 1_000));
        }
        // Over slow links a small leap is made up in several steps.
        if let Some(before) = before.filter(|_| self.walls.ahead != 0) {
            let least = before.interval.least;
            self.lowest_in_leap = Some(self.lowest_in_leap.map_or(least, |it| it.min(least)));
        }
        // Bounds that only narrow again after a cut, to where this node's clocks have carried them, have not moved.
        let has_kept_pace = before.zip(self.bounds).is_some_and(|(before, after)| {
            (after.interval.least - after.gained - (before.interval.least - before.gained)).abs() <= NEAR
        });
        if has_kept_pace && makes_up(from, self.walls.last_ahead) {
            self.narrowing = Narrowing { at: now, steady_since: to };
        }
        let from = if has_kept_pace { to } else { from };
        let lowest = self.lowest_in_leap.map_or(from, |it| from.min(time(it, now)));
        if self.steady_since == 0 || makes_up(lowest, self.walls.last_ahead) {
            (self.steady_since, self.lowest_in_leap) = (to, None);
        }
    }
}

#[cfg(test)]
mod tests;
