//! Spaces out the iterations of an engine that has to wait for a core.
//!
//! An iteration costs a wake-up, some packets and a sync, however little they carry. While cores are idle that
//! cost does no harm, and the engine never sleeps. When the kernel reports that the engine spends much of its
//! time waiting to run, the engine sleeps between iterations, so that fewer of them do the same work.

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::scheduling::Scheduling;

const LONGEST_INTERVAL: Duration = Duration::from_millis(4);
const ADJUSTMENT_PERIOD: Duration = Duration::from_millis(100);
const ADJUSTMENT_STEP: Duration = Duration::from_micros(250);
/// The interval grows while the engine waits for a core for more than this share of the time.
const TOLERATED_WAIT_SHARE: f64 = 0.25;
/// A lone worker does not gather its input otherwise, so its interval grows this far for much shorter waits. A longer one
/// would add more to a message's wait than it saves (journal 1642).
const LONE_INTERVAL: Duration = Duration::from_millis(2);
/// That interval grows above this range of shares, and shrinks below it. Merely waking on an idle core counts as about 1%.
const LONE_WAIT_SHARES: Range<f64> = 0.02..0.06;
/// A lone worker that runs for less than this share of the time has too little input for gathering to save anything.
const LONE_RUN_SHARE: f64 = 0.15;

pub struct Pace {
    iteration_began: Instant,
    interval: Duration,
    adjusted_at: Instant,
    at_adjustment: Scheduling,
    shares: CoreShares,
}

/// For which shares of some period a thread has had a core, and has waited for one.
#[derive(Clone, Copy, Debug, Default)]
pub struct CoreShares {
    pub ran: f64,
    pub waited: f64,
}

impl Pace {
    pub fn new() -> Pace {
        Pace {
            iteration_began: Instant::now(),
            interval: Duration::ZERO,
            adjusted_at: Instant::now(),
            at_adjustment: Scheduling::default(),
            // Where the system does not say, a wait must not be blamed on a lack of cores.
            shares: CoreShares { ran: 1.0, waited: 0.0 },
        }
    }

    pub fn turn_begins(&mut self, now: Instant, is_alone: bool) {
        self.iteration_began = now;
        let period = now - self.adjusted_at;
        if period >= ADJUSTMENT_PERIOD
            && let Some(totals) = Scheduling::of_this_thread()
        {
            let share = |total: Duration, earlier| total.saturating_sub(earlier).div_duration_f64(period);
            let Scheduling { ran, waited, .. } = self.at_adjustment;
            self.shares = CoreShares { ran: share(totals.ran, ran), waited: share(totals.waited, waited) };
            let is_busy = self.shares.ran >= LONE_RUN_SHARE;
            self.interval = next_interval(self.interval, self.shares.waited, is_alone && is_busy);
            self.adjusted_at = now;
            self.at_adjustment = totals;
        }
    }

    /// Those of the last period.
    pub fn shares(&self) -> CoreShares {
        self.shares
    }

    /// Sleeps for what is left of the interval, or of `spacing` until `due`. Sockets that fill meanwhile wake nobody.
    pub fn gather(&self, spacing: Duration, due: Instant, has_interval: bool) {
        let interval = if has_interval { self.interval } else { Duration::ZERO };
        let until = (self.iteration_began + interval).max(due.min(self.iteration_began + spacing));
        if let Some(rest) = until.checked_duration_since(Instant::now()) {
            std::thread::sleep(rest);
        }
    }
}

fn next_interval(interval: Duration, wait_share: f64, is_busy_alone: bool) -> Duration {
    let aim = match wait_share {
        TOLERATED_WAIT_SHARE.. => LONGEST_INTERVAL,
        _ if !is_busy_alone || wait_share < LONE_WAIT_SHARES.start => Duration::ZERO,
        _ if LONE_WAIT_SHARES.contains(&wait_share) => interval.min(LONE_INTERVAL),
        _ => LONE_INTERVAL,
    };
    aim.clamp(interval.saturating_sub(ADJUSTMENT_STEP), interval + ADJUSTMENT_STEP)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_worker_gathers_for_short_waits_and_any_worker_for_long_ones() {
        let settles_at = |is_alone| {
            let mut interval = Duration::ZERO;
            [0.04, 0.1, 0.04, 0.3, 0.1, 0.01].map(|share| {
                interval = (0..20).fold(interval, |interval, _| next_interval(interval, share, is_alone));
                interval.as_millis()
            })
        };
        assert_eq!(settles_at(true), [0, 2, 2, 4, 2, 0]);
        assert_eq!(settles_at(false), [0, 0, 0, 4, 0, 0]);
    }
}
