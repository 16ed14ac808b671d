//! How workers ask for a control step, and how often they get one.
//!
//! Each control step pauses all workers, and anyone can cause one by connecting. So the steps that can wait have a budget.
//! It allows bursts, since a peer's entries wait behind its heartbeat, and all peers send those at the same moment.
//!
//! A worker that has no core, or is in a long piece of work, cannot pause. The others do not idle for such a *straggler*:
//! the pause is called off, and tried again when the straggler has ended its step.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};
use std::time::{Duration, Instant};

const SPACING: Duration = Duration::from_millis(5);
const BURST: u32 = 20;

/// A worker that has a core usually cuts its step short within this time.
const SHORT_PATIENCE: Duration = Duration::from_micros(500);
/// A control step is put off for stragglers for this long at most. On a crowded machine there is always one.
const LONGEST_DELAY: Duration = Duration::from_millis(20);
/// From then on the other workers stay paused, except that the first takes a step this often to tell peers that the node lives.
const LONG_PATIENCE: Duration = Duration::from_millis(50);

/// How long to wait for the workers to pause, if the control step has been put off for `delay`.
pub fn patience(delay: Duration) -> Duration {
    if delay < LONGEST_DELAY { SHORT_PATIENCE } else { LONG_PATIENCE }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Urgency {
    WithinBudget = 1,
    AtOnce = 2,
}

/// What has been asked since the last control step.
#[derive(Default)]
pub struct ControlRequests {
    /// That of the most urgent request. The alert that follows a request makes it visible.
    urgency: AtomicU8,
    has_budget: AtomicBool,
    is_granted: AtomicBool,
    /// One bit for each worker that is in a step.
    stepping: AtomicU64,
    /// One bit for each worker that has been in the same step since a pause was last granted.
    awaited: AtomicU64,
}

impl ControlRequests {
    /// Says whether this is news, of which the engine's thread must be alerted.
    pub fn ask(&self, urgency: Urgency) -> bool {
        self.urgency.fetch_max(urgency as u8, Relaxed) < urgency as u8
    }

    /// Says whether a request that can wait would be granted now.
    pub fn set_has_budget(&self, has_budget: bool) {
        self.has_budget.store(has_budget, Relaxed);
    }

    /// Has the workers cut their steps short, since those that have ended theirs are about to wait for the others.
    pub fn grant(&self) {
        self.is_granted.store(true, SeqCst);
        self.awaited.store(self.stepping.load(SeqCst), SeqCst);
    }

    /// Lets all workers but the stragglers take whole steps again.
    pub fn call_off(&self) {
        self.is_granted.store(false, SeqCst);
    }

    /// How much longer a pause that has been put off for `delay` waits for its stragglers, unless they end their steps.
    pub fn wait_for_stragglers(&self, delay: Duration) -> Duration {
        let has_stragglers = self.awaited.load(SeqCst) & self.stepping.load(SeqCst) != 0;
        if has_stragglers { LONGEST_DELAY.saturating_sub(delay) } else { Duration::ZERO }
    }

    pub fn begin_step(&self, worker: usize) {
        self.stepping.fetch_or(1 << worker, SeqCst);
    }

    /// Says whether the worker was a straggler, in which case the engine's thread must be alerted.
    pub fn end_step(&self, worker: usize) -> bool {
        let bit = 1 << worker;
        self.stepping.fetch_and(!bit, SeqCst);
        self.awaited.fetch_and(!bit, SeqCst) & bit != 0 && !self.is_granted.load(SeqCst)
    }

    /// Whether a worker should cut its step short.
    pub fn is_pause_wanted(&self, worker: usize) -> bool {
        let awaited = self.awaited.load(Relaxed);
        match worker {
            // The first worker's thread is the one that grants requests.
            0 => {
                awaited == 0
                    && self.urgency().is_some_and(|it| it == Urgency::AtOnce || self.has_budget.load(Relaxed))
            }
            _ => self.is_granted.load(Relaxed) || awaited & 1 << worker != 0,
        }
    }

    pub fn urgency(&self) -> Option<Urgency> {
        [None, Some(Urgency::WithinBudget), Some(Urgency::AtOnce)][usize::from(self.urgency.load(Relaxed))]
    }
}

/// A token bucket.
pub struct ControlBudget {
    full_at: Instant,
}

impl ControlBudget {
    pub fn new(now: Instant) -> ControlBudget {
        ControlBudget { full_at: now }
    }

    /// How long a request must wait.
    pub fn wait(&self, urgency: Urgency, now: Instant) -> Duration {
        match urgency {
            Urgency::WithinBudget => self.full_at.saturating_duration_since(now + SPACING * (BURST - 1)),
            Urgency::AtOnce => Duration::ZERO,
        }
    }

    /// Counts a control step. Those that could not wait leave no debt.
    pub fn spend(&mut self, now: Instant) {
        self.full_at = (self.full_at.max(now) + SPACING).min(now + SPACING * BURST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_requests_gets_a_burst_and_then_two_hundred_steps_a_second() {
        let start = Instant::now();
        let mut budget = ControlBudget::new(start);
        let mut is_granted = |&now: &Instant| {
            let is_due = budget.wait(Urgency::WithinBudget, now).is_zero();
            is_due.then(|| budget.spend(now)).is_some()
        };
        assert_eq!([start; 100].into_iter().filter(&mut is_granted).count(), 20);
        let second = (1..=10_000).map(|step| start + Duration::from_micros(100 * step));
        assert_eq!(second.filter(is_granted).count(), 200);
    }

    #[test]
    fn a_pause_that_is_called_off_stops_only_its_straggler_and_is_tried_again_when_that_has_stopped() {
        let requests = ControlRequests::default();
        (1..=2).for_each(|worker| requests.begin_step(worker));
        requests.ask(Urgency::AtOnce);
        requests.grant();
        assert!(requests.is_pause_wanted(1) && !requests.end_step(1));
        requests.call_off();
        requests.begin_step(1);
        assert_eq!([0, 1, 2].map(|worker| requests.is_pause_wanted(worker)), [false, false, true]);
        assert_eq!(requests.wait_for_stragglers(Duration::ZERO), LONGEST_DELAY);
        assert_eq!(requests.wait_for_stragglers(LONGEST_DELAY), Duration::ZERO);
        assert!(requests.end_step(2) && requests.is_pause_wanted(0));
        assert_eq!(requests.wait_for_stragglers(Duration::ZERO), Duration::ZERO);
    }

    #[test]
    fn urgent_steps_wait_for_nothing_and_delay_the_next_by_one_spacing_at_most() {
        let now = Instant::now();
        let mut budget = ControlBudget::new(now);
        (0..1_000).for_each(|_| budget.spend(now));
        assert_eq!(
            [Urgency::AtOnce, Urgency::WithinBudget].map(|it| budget.wait(it, now)),
            [Duration::ZERO, SPACING]
        );
    }
}
