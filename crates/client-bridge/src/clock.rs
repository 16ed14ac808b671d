//! Converts between the host's clock, which counts seconds, and the machine's moments.

use std::time::Duration;

use runnel_client_core::Instant;

/// About 100 years. A longer timeout, such as infinity, is cut to this.
const LONGEST_SECONDS: f64 = 3e9;

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    /// Stands for the moment at which the host's clock read `reading`.
    pub origin: Instant,
    reading: f64,
}

impl Clock {
    pub fn new(reading: f64) -> Clock {
        #[cfg(target_family = "wasm")]
        let origin = Instant::default();
        // Any value would do, but the standard library has no other way to make one.
        #[cfg(not(target_family = "wasm"))]
        let origin = Instant::now();
        // With whole seconds, all clients of a process round a reading to the same microsecond of their history.
        Clock { origin, reading: reading.floor() }
    }

    pub fn moment(self, reading: f64) -> Instant {
        self.origin + span(reading - self.reading)
    }

    pub fn reading(self, moment: Instant) -> f64 {
        self.reading + (moment - self.origin).as_secs_f64()
    }
}

/// What is negative or not a number counts as 0.
pub(crate) fn span(seconds: f64) -> Duration {
    Duration::from_nanos((seconds.clamp(0.0, LONGEST_SECONDS) * 1e9) as u64)
}
