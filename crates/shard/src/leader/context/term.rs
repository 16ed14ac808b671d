//! One leader's term of office: its lease, its fence and its reading of the log's clock.
//!
//! Two timers keep a deposed leader from delivering what its successor has suspended or given to
//! someone else. A leader delivers only within its **lease**, which a majority has granted it. And a new
//! leader answers nothing that stops deliveries until its **fence** has passed: until the leases that its
//! voters knew of have ended, or every member is known to be in its term. `shard/lease.rs` has the argument.

use std::time::Duration;

use runnel_cluster::clock::{Clock, drift};
use runnel_model::channel::Lead;
use runnel_model::ids::LogTime;
use runnel_model::summary::Summary;
use runnel_model::time::Instant;

use super::evidence::Evidence;
use crate::leader::upkeep::leaps::LEAD_TOLERANCE;

/// If the log's time is more than so many milliseconds ahead of a leader's bounds, it runs slowly. Otherwise it waits.
const FAR_AHEAD: LogTime = 400;

pub struct Term {
    number: u64,
    /// Once this entry is applied, so is everything that any earlier leader acknowledged.
    first_index: u64,
    is_announced: bool,
    lease_until: Instant,
    /// A lease that ends no later than this was asked for before the monotonic clock may have stood still.
    void_through: Instant,
    fenced_until: Option<Instant>,
    /// The highest time that the leader has known to be reached.
    reached: LogTime,
    reached_at: Instant,
    /// Whether `reached` came from the log, and was far ahead of this node's bounds.
    is_log_ahead: bool,
    /// What [`Term::time`] last gave.
    last_time: LogTime,
    /// The lead that the log had when the time began to stand still for a greater one.
    outdated_lead: Option<Lead>,
    /// The time to which the clock has followed a leap that the log has yet to be told of.
    unlogged_leap: Option<LogTime>,
    /// The time at the end of a gap that the log has yet to be told of.
    unlogged_gap: Option<LogTime>,
    pub evidence: Evidence,
}

impl Term {
    pub fn new(number: u64, first_index: u64, fence: Instant, now: Instant) -> Term {
        Term {
            number,
            first_index,
            is_announced: false,
            lease_until: Instant::ZERO,
            void_through: Instant::ZERO,
            fenced_until: Some(fence),
            reached: 0,
            reached_at: now,
            is_log_ahead: false,
            last_time: 0,
            outdated_lead: None,
            unlogged_leap: None,
            unlogged_gap: None,
            evidence: Evidence::default(),
        }
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    /// Whether a state that has applied this entry has all that earlier leaders acknowledged.
    pub fn has_caught_up(&self, applied: u64) -> bool {
        applied >= self.first_index
    }

    /// Whether the leader has caught up, and has told the clients that it leads.
    #[inline]
    pub fn is_announced(&self) -> bool {
        self.is_announced
    }

    pub fn announce(&mut self) {
        self.is_announced = true;
    }

    /// Whether the leader has caught up, and no earlier leader can be delivering.
    pub fn is_established(&self) -> bool {
        self.is_announced && self.fenced_until.is_none()
    }

    #[inline]
    pub fn lease_until(&self) -> Instant {
        self.lease_until
    }

    #[inline]
    pub fn extend_lease(&mut self, until: Instant) {
        if until > self.void_through {
            self.lease_until = self.lease_until.max(until);
        }
    }

    /// Gives up the lease, and those that are yet to be granted and end by `asked_until`.
    pub fn void_leases(&mut self, asked_until: Instant) {
        (self.lease_until, self.void_through) = (Instant::ZERO, asked_until);
    }

    /// When the fence ends, unless it has been lifted.
    pub fn fenced_until(&self) -> Option<Instant> {
        self.fenced_until
    }

    /// Says whether the fence has ended just now. `unanimous` says whether every member has confirmed an entry of this term.
    pub fn lift_fence(&mut self, now: Instant, unanimous: impl FnOnce() -> bool) -> bool {
        assert!(self.is_announced, "a leader catches up before it answers anything");
        self.fenced_until.take_if(|until| *until <= now || unanimous()).is_some()
    }

    /// The present on the log's clock, which is never ahead of the true time.
    ///
    /// Clocks may have been set back while the shard had no running leader. The time then stands still until the log has the
    /// new [`Lead`], or a jump over that gap would end what is no longer due. So it does before a leap ahead is followed, and
    /// after a restore or a reboot of every machine.
    pub fn time(&mut self, summary: &Summary, clock: &Clock, wall: LogTime, now: Instant) -> LogTime {
        let (last, next) =
            (self.last_time.max(summary.time), self.running_time(summary.time, clock, wall, now));
        // A quiet shard's last entry is old, but the gap begins only where the monotonic clocks stopped measuring.
        let last = last.max(clock.before_gap.time_for(summary));
        let lead = summary.lead.unwrap_or_default();
        let must_stand = next > last + LEAD_TOLERANCE
            && clock.possible_lead(next, now) > lead.at_log_time(next) + LEAD_TOLERANCE
            // Clocks that keep going back must not stop the time for good.
            && (!self.is_announced || self.outdated_lead.is_none_or(|outdated| outdated == lead));
        self.outdated_lead = must_stand.then_some(lead);
        let has_gap = clock.powered_on_at > summary.powered_on_at || summary.awaits_restore_gap();
        self.unlogged_gap = has_gap.then_some(next);
        let has_leapt = !has_gap
            && next > last + LEAD_TOLERANCE
            && (last + FAR_AHEAD + 1..=next + FAR_AHEAD).contains(&clock.leapt_to);
        self.unlogged_leap = has_leapt.then_some(next.min(clock.leapt_to));
        self.last_time = if self.stands_still() { last } else { next };
        self.last_time
    }

    /// Whether [`Self::time`] has stood still at its last reading.
    #[inline]
    pub fn stands_still(&self) -> bool {
        self.outdated_lead.is_some() || self.unlogged_leap.is_some() || self.unlogged_gap.is_some()
    }

    pub fn unlogged_gap(&self) -> Option<LogTime> {
        self.unlogged_gap
    }

    pub fn unlogged_leap(&self) -> Option<LogTime> {
        self.unlogged_leap
    }

    /// What [`Self::time`] is unless it stands still. It goes on even if the log was once stamped too far ahead, but slowly,
    /// so that the true time catches up.
    pub fn running_time(&mut self, logged: LogTime, clock: &Clock, wall: LogTime, now: Instant) -> LogTime {
        let (reached, at) = (self.reached, self.reached_at);
        // Otherwise the monotonic clock has no say, since it may be the one clock that is wrong.
        let passed = if self.is_log_ahead { now - at - drift(now - at) } else { Duration::ZERO };
        let (carried, confirmed) = (reached + passed.as_millis() as u64, clock.confirmed_by(wall, now));
        let known = confirmed.max(logged);
        if known > carried {
            self.reached = known;
            self.reached_at = now;
            self.is_log_ahead = known > confirmed && known > clock.latest(now) + FAR_AHEAD;
        }
        known.max(carried)
    }

    /// The latest that [`Self::time`] can be at a moment that has yet to come.
    pub fn latest_time(&self, clock: &Clock, at: Instant) -> LogTime {
        clock.latest(at).max(self.reached + (at - self.reached_at).as_millis() as u64)
    }
}
