//! The monotonic clock that the broker is given, and what ties it to the clock of an earlier process.
//!
//! The broker distrusts a wall clock that its monotonic clock contradicts. So that clock must count the time for which
//! the machine was asleep, which [`Instant`] does not do on Linux.

use std::time::{Duration, Instant};

use runnel_model::config::Boot;

/// Measures the time since the engine started, including any for which the machine was asleep.
#[derive(Clone, Copy)]
pub struct MonotonicClock {
    started: Instant,
    boot: Option<Boot>,
    /// How long the machine had slept since it booted: when this clock started, and at the last [`Self::read`].
    slept_before: Duration,
    slept: Duration,
}

impl MonotonicClock {
    pub fn start() -> MonotonicClock {
        let slept = system::time_asleep();
        MonotonicClock { boot: system::boot(), started: Instant::now(), slept_before: slept, slept }
    }

    /// The machine's present boot, if the operating system identifies it.
    pub fn boot(&self) -> Option<Boot> {
        self.boot
    }

    /// The broker's time at `now`, after looking whether the machine has slept.
    pub fn read(&mut self, now: Instant) -> Duration {
        // A measurement of sleep can come out too low but never too high, so the highest is the best.
        self.slept = self.slept.max(system::time_asleep());
        now - self.started + (self.slept - self.slept_before)
    }

    /// The broker's time, leaving out any sleep since the last [`Self::read`].
    pub fn elapsed(&self) -> Duration {
        self.started.elapsed() + (self.slept - self.slept_before)
    }
}

#[cfg(target_os = "linux")]
mod system {
    use rustix::time::{ClockId, clock_gettime};

    use super::{Boot, Duration};

    fn read(clock: ClockId) -> Duration {
        clock_gettime(clock).try_into().unwrap_or_default()
    }

    pub fn time_asleep() -> Duration {
        read(ClockId::Boottime).saturating_sub(read(ClockId::Monotonic))
    }

    pub fn boot() -> Option<Boot> {
        let uuid = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let id = u128::from_str_radix(&uuid.trim().replace('-', ""), 16).ok()?;
        Some(Boot { id: (id >> 64) as u64 ^ id as u64, uptime_at_zero: read(ClockId::Boottime) })
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use super::{Boot, Duration};

    pub fn time_asleep() -> Duration {
        Duration::ZERO
    }

    pub fn boot() -> Option<Boot> {
        None
    }
}
