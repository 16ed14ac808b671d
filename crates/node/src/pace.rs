//! Spaces out the iterations of an engine that has to wait for a core.
//!
//! An iteration costs a wake-up, some packets and a sync, however little they carry. While cores are idle that
//! cost does no harm, and the engine never sleeps. When the kernel reports that the engine spends much of its
//! time waiting to run, the engine sleeps between iterations, so that fewer of them do the same work.

use std::time::{Duration, Instant};

use crate::scheduling::Scheduling;

const LONGEST_INTERVAL: Duration = Duration::from_millis(4);
const ADJUSTMENT_PERIOD: Duration = Duration::from_millis(100);
const ADJUSTMENT_STEP: Duration = Duration::from_micros(250);
/// The interval grows while the engine waits for a core for more than this share of the time.
const TOLERATED_WAIT_SHARE: f64 = 0.25;

pub struct Pace {
    iteration_began: Instant,
    interval: Duration,
    adjusted_at: Instant,
    waited_at_adjustment: Duration,
    wait_share: f64,
}

impl Pace {
    pub fn new() -> Pace {
        Pace {
            iteration_began: Instant::now(),
            interval: Duration::ZERO,
            adjusted_at: Instant::now(),
            waited_at_adjustment: Duration::ZERO,
            wait_share: 0.0,
        }
    }

    pub fn turn_begins(&mut self, now: Instant) {
        self.iteration_began = now;
        let period = now - self.adjusted_at;
        if period >= ADJUSTMENT_PERIOD
            && let Some(Scheduling { waited, .. }) = Scheduling::of_this_thread()
        {
            self.wait_share = (waited - self.waited_at_adjustment).as_secs_f64() / period.as_secs_f64();
            self.interval = if self.wait_share > TOLERATED_WAIT_SHARE {
                (self.interval + ADJUSTMENT_STEP).min(LONGEST_INTERVAL)
            } else {
                self.interval.saturating_sub(ADJUSTMENT_STEP)
            };
            self.adjusted_at = now;
            self.waited_at_adjustment = waited;
        }
    }

    /// The share of the last period for which this thread has waited for a core.
    pub fn wait_share(&self) -> f64 {
        self.wait_share
    }

    /// Sleeps for what is left of the interval, or of `spacing` until `due`. Sockets that fill meanwhile wake nobody.
    pub fn gather(&self, spacing: Duration, due: Instant) {
        let until = (self.iteration_began + self.interval).max(due.min(self.iteration_began + spacing));
        if let Some(rest) = until.checked_duration_since(Instant::now()) {
            std::thread::sleep(rest);
        }
    }
}
