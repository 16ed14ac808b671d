//! The time, and deadlines counted from it.

use std::time::{Duration, Instant};

/// The time on tokio's clock, which tests can pause.
pub(super) fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}

/// A deadline in four bytes, as every hold has one. The longest is 49 days.
#[derive(Clone, Copy, Debug)]
pub(super) struct Patience {
    millis: u32,
}

impl Patience {
    pub fn new(deadline: Duration) -> Patience {
        Patience { millis: deadline.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u32::MAX) }
    }

    /// For a call that is meant to wait so many milliseconds first.
    pub fn after(self, millis: u32) -> Patience {
        Patience { millis: self.millis.saturating_add(millis) }
    }

    /// The time, and the deadline of a call that is made at it.
    pub fn starting_now(self) -> (Instant, Instant) {
        let now = now();
        (now, now + Duration::from_millis(self.millis.into()))
    }
}
