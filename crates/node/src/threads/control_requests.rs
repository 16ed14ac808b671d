//! How workers ask for a control step, and how often they get one.
//!
//! Each control step pauses all workers, and anyone can cause one by connecting. So the steps that can wait have a budget.
//! It allows bursts, since a peer's entries wait behind its heartbeat, and all peers send those at the same moment.

use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::time::{Duration, Instant};

const SPACING: Duration = Duration::from_millis(5);
const BURST: u32 = 20;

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
    is_granted: AtomicBool,
}

impl ControlRequests {
    /// Says whether this is news, of which the engine's thread must be alerted.
    pub fn ask(&self, urgency: Urgency) -> bool {
        self.urgency.fetch_max(urgency as u8, Relaxed) < urgency as u8
    }

    /// Has the workers cut their steps short, since those that have ended theirs are about to wait for the others.
    pub fn grant(&self) {
        self.is_granted.store(true, Relaxed);
    }

    pub fn is_granted(&self) -> bool {
        self.is_granted.load(Relaxed)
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
