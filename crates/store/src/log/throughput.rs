//! Tells whether the log is busy: whether it writes so much that bytes matter more than the time of one sync.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use crate::options::Options;

const WINDOW: Duration = Duration::from_millis(500);
/// The log is busy if it writes a segment's size divided by this in one window. By default that is 16 MiB a second.
const BUSY_DIVISOR: u32 = 4;
/// It is very busy after a window in which it has written so many times that, which by default is 96 MiB a second.
const VERY_BUSY_FACTOR: u64 = 6;
/// That lasts this long, so that the size of segments seldom changes.
const VERY_BUSY_FOR: Duration = Duration::from_secs(10);

/// See the module. With a clock that stands still, the log becomes busy soon after the start and stays so.
#[derive(Debug)]
pub struct Throughput {
    clock: fn() -> Duration,
    busy_bytes: u64,
    tunes_for_peaks: bool,
    state: Mutex<State>,
    segment_bytes: AtomicU32,
}

#[derive(Debug, Default)]
struct State {
    window_end: Duration,
    window_bytes: u64,
    busy_until: Duration,
    very_busy_until: Duration,
}

impl Throughput {
    pub fn new(options: &Options) -> Throughput {
        let busy_bytes = (options.segment_bytes / BUSY_DIVISOR).into();
        Throughput {
            clock: options.clock,
            busy_bytes,
            tunes_for_peaks: options.tunes_for_peaks,
            state: Mutex::default(),
            segment_bytes: options.segment_bytes.into(),
        }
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
        if self.tunes_for_peaks && state.window_bytes >= VERY_BUSY_FACTOR * self.busy_bytes {
            state.very_busy_until = now + VERY_BUSY_FOR;
        }
    }

    /// The size at which segments end at present. It may change at any moment, and nothing but speed depends on it.
    pub fn segment_bytes(&self) -> u32 {
        self.segment_bytes.load(Relaxed)
    }

    /// Gives the size until now.
    pub fn set_segment_bytes(&self, bytes: u32) -> u32 {
        self.segment_bytes.swap(bytes, Relaxed)
    }

    pub fn is_very_busy(&self) -> bool {
        let now = (self.clock)();
        now < self.state.lock().very_busy_until
    }

    pub fn is_busy(&self) -> bool {
        let now = (self.clock)();
        now < self.state.lock().busy_until
    }
}
