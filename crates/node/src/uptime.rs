//! The monotonic clock that the broker is given, and what ties it to the clock of an earlier process.
//!
//! The broker distrusts a wall clock that its monotonic clock contradicts. So that clock must count the time for which
//! the machine was asleep, which [`Instant`] does not do on Linux.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use runnel_model::config::Boot;
use runnel_model::time;

use crate::network::Broker;

/// How long the machine has slept since it booted. All threads share it, so that their clocks agree.
static SLEPT_NANOSECONDS: AtomicU64 = AtomicU64::new(0);

fn time_slept() -> Duration {
    Duration::from_nanos(SLEPT_NANOSECONDS.load(Relaxed))
}

fn measure_sleep() {
    // A measurement of sleep can come out too low but never too high, so the highest is the best.
    let slept = system::time_asleep();
    if slept > time_slept() {
        SLEPT_NANOSECONDS.fetch_max(slept.as_nanos() as u64, Relaxed);
    }
}

/// Measures the time since the engine started, including any for which the machine was asleep, and tells it to the broker.
/// Each thread has a copy.
#[derive(Clone, Copy)]
pub struct StepClock {
    started: Instant,
    boot: Option<Boot>,
    /// How long the machine had slept when this clock started.
    slept_before: Duration,
    /// When the broker was last told the time.
    told_at: Instant,
    /// When the wall clock will show a later millisecond than the broker was told.
    wall_moves_at: Instant,
}

impl StepClock {
    pub fn start() -> StepClock {
        measure_sleep();
        let (boot, started) = (system::boot(), Instant::now());
        StepClock { boot, started, slept_before: time_slept(), told_at: started, wall_moves_at: started }
    }

    /// The machine's present boot, if the operating system identifies it.
    pub fn boot(&self) -> Option<Boot> {
        self.boot
    }

    /// Reads both clocks for the broker, after looking whether the machine has slept.
    pub fn tell(&mut self, broker: &mut impl Broker) -> Instant {
        self.told_at = Instant::now();
        let wall = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        self.wall_moves_at =
            self.told_at + Duration::from_nanos((1_000_000 - wall.subsec_nanos() % 1_000_000).into());
        measure_sleep();
        broker.set_time(self.at(self.told_at), wall.as_millis() as u64);
        self.told_at
    }

    /// Call after taking input, which may have been sent since the step began. By the step's time, a peer's clock would seem
    /// to be ahead, and a client's message or suspension would be dated before it was sent.
    pub fn keep_up(&mut self, broker: &mut impl Broker) -> Instant {
        if Instant::now() >= self.wall_moves_at {
            self.tell(broker);
        }
        self.told_at
    }

    /// When the broker was last told the time.
    pub fn now(&self) -> Instant {
        self.told_at
    }

    /// A recent moment on the broker's clock.
    pub fn at(&self, moment: Instant) -> time::Instant {
        time::Instant::ZERO + (moment - self.started) + (time_slept() - self.slept_before)
    }

    /// The same for all threads.
    pub fn since_start(&self, at: Instant) -> Duration {
        at.saturating_duration_since(self.started)
    }

    /// The next moment at which an `interval` ends. All threads get the same moments.
    pub fn next_multiple_of(&self, interval: Duration) -> Instant {
        let begun = (self.told_at - self.started).as_nanos() % interval.as_nanos();
        self.told_at + interval - Duration::from_nanos(begun as u64)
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
