//! Tells whether the log is busy: whether it writes so much that bytes matter more than the time of one sync.

use std::time::Duration;

use parking_lot::Mutex;

use crate::options::Options;

const WINDOW: Duration = Duration::from_millis(500);
/// The log is busy if it writes a segment's size divided by this in one window. By default that is 16 MiB a second.
const BUSY_DIVISOR: u32 = 4;

/// See the module. With a clock that stands still, the log becomes busy soon after the start and stays so.
pub struct Throughput {
    clock: fn() -> Duration,
    busy_bytes: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    window_end: Duration,
    window_bytes: u64,
    busy_until: Duration,
}

impl Throughput {
    pub fn new(options: &Options) -> Throughput {
        let busy_bytes = (options.segment_bytes / BUSY_DIVISOR).into();
        Throughput { clock: options.clock, busy_bytes, state: Mutex::default() }
    }

    /// Counts a batch.
    pub fn add(&self, bytes: usize) {
        let (now, mut state) = ((self.clock)(), self.state.lock());
        if now >= state.window_end {
            state.window_end = now + WINDOW;
            state.window_bytes = 0;
        }
        state.window_bytes += bytes as u64;
        if state.window_bytes >= self.busy_bytes {
            state.busy_until = state.window_end + WINDOW;
        }
    }

    pub fn is_busy(&self) -> bool {
        let now = (self.clock)();
        now < self.state.lock().busy_until
    }
}
