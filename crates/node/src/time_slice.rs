//! Keeps a step short in time, and not only in work.
//!
//! Limits on bytes and connections assume that the thread has a core. With a tenth of one, the input that they allow takes
//! longer than an election timeout, and the node's heartbeats wait for the end of the step.

use std::time::{Duration, Instant};

/// A step has five kinds of input from callers, and together they must leave time for a heartbeat every 100 ms.
pub const LENGTH: Duration = Duration::from_millis(10);

/// The time that one step may spend on one kind of input from callers. The rest waits for the next step.
#[derive(Clone, Copy)]
pub struct TimeSlice {
    ends_at: Instant,
}

impl TimeSlice {
    pub fn begin() -> TimeSlice {
        TimeSlice { ends_at: Instant::now() + LENGTH }
    }

    /// Ask after each piece of input, so that every step takes at least one.
    pub fn is_over(self) -> bool {
        Instant::now() >= self.ends_at
    }
}
