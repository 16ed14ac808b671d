//! Moments of the node's monotonic clock.

use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

/// A reading of the node's monotonic clock. Unlike the standard library's, it can be made from a number, as the
/// simulator needs. Readings of different processes can't be compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant {
    nanos: u64,
}

fn nanos(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)
}

impl Instant {
    /// When the clock began.
    pub const ZERO: Instant = Instant { nanos: 0 };
    /// Never. Sums stop here, after 584 years.
    pub const MAX: Instant = Instant { nanos: u64::MAX };

    pub const fn from_micros(micros: u64) -> Instant {
        Instant { nanos: micros.saturating_mul(1_000) }
    }

    pub const fn from_millis(millis: u64) -> Instant {
        Instant { nanos: millis.saturating_mul(1_000_000) }
    }

    pub const fn from_secs(secs: u64) -> Instant {
        Instant { nanos: secs.saturating_mul(1_000_000_000) }
    }

    /// The form in which a reading travels to a peer and back.
    pub const fn to_micros(self) -> u64 {
        self.nanos / 1_000
    }

    /// How long after `earlier` this is. Zero if it is before that.
    #[inline]
    pub const fn since(self, earlier: Instant) -> Duration {
        Duration::from_nanos(self.nanos.saturating_sub(earlier.nanos))
    }

    /// The moment `duration` earlier, or [`Instant::ZERO`] if the clock has not run for so long.
    #[inline]
    pub fn saturating_sub(self, duration: Duration) -> Instant {
        Instant { nanos: self.nanos.saturating_sub(nanos(duration)) }
    }
}

impl Add<Duration> for Instant {
    type Output = Instant;

    #[inline]
    fn add(self, duration: Duration) -> Instant {
        Instant { nanos: self.nanos.saturating_add(nanos(duration)) }
    }
}

impl AddAssign<Duration> for Instant {
    #[inline]
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// The same as [`Instant::since`].
    #[inline]
    fn sub(self, earlier: Instant) -> Duration {
        self.since(earlier)
    }
}

impl Sub<Duration> for Instant {
    type Output = Instant;

    /// The same as [`Instant::saturating_sub`].
    #[inline]
    fn sub(self, duration: Duration) -> Instant {
        self.saturating_sub(duration)
    }
}
