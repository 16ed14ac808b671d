//! When each message reached each stage, and what went wrong. A message counts once in a stage, however
//! often a peer repeats it.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;

const MESSAGE_BYTES: usize = 512;
/// The wait of a message that never arrived, as in Runnel's own reports.
const NEVER_MS: f64 = 1e9;

/// Nanoseconds on the driver's clock. A message carries the one at which it was scheduled, which is also
/// its identity.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp(u64);

impl Stamp {
    /// Marks the message that creates a channel.
    pub const PRELOAD: Stamp = Stamp(0);

    pub fn now() -> Stamp {
        static START: LazyLock<Instant> = LazyLock::new(Instant::now);
        Stamp::PRELOAD.after(START.elapsed())
    }

    /// Always later than `self`, so that no two messages share a stamp.
    pub fn after(self, gap: Duration) -> Stamp {
        Stamp(self.0 + 1 + gap.as_nanos() as u64)
    }

    pub fn since(self, earlier: Stamp) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }

    /// An incompressible message that starts with this stamp.
    pub fn body(self) -> Bytes {
        let mut body = vec![0; MESSAGE_BYTES];
        fastrand::fill(&mut body);
        body[..8].copy_from_slice(&self.0.to_le_bytes());
        body.into()
    }

    pub fn of(body: &[u8]) -> Stamp {
        Stamp(body.first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes)))
    }
}

struct Event {
    scheduled: Stamp,
    happened: Stamp,
}

pub struct Stage(Mutex<Vec<Event>>);

/// Handed to the peer's client, which shows the driver's own lag.
pub static ISSUED: Stage = Stage::new();
pub static ACKNOWLEDGED: Stage = Stage::new();
pub static DELIVERED: Stage = Stage::new();
pub static COMMITTED: Stage = Stage::new();
static ERRORS: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());

impl Stage {
    const fn new() -> Stage {
        Stage(Mutex::new(Vec::new()))
    }

    pub fn record(&self, scheduled: Stamp) {
        let happened = Stamp::now();
        self.0.lock().unwrap().push(Event { scheduled, happened });
    }

    /// How many of the messages that were scheduled in `window` have come this far.
    pub fn reached(&self, window: &Range<Stamp>) -> usize {
        self.0.lock().unwrap().iter().filter(|event| window.contains(&event.scheduled)).count()
    }

    /// Sums up a window in which `offered` messages were scheduled, and starts afresh.
    pub fn take(&self, window: &Range<Stamp>, offered: usize) -> Summary {
        let mut events = std::mem::take(&mut *self.0.lock().unwrap());
        events.sort_unstable_by_key(|event| (event.scheduled, event.happened));
        events.dedup_by_key(|event| event.scheduled);
        let in_window = events.iter().filter(|event| window.contains(&event.happened)).count();
        let timed = events.iter().filter(|event| window.contains(&event.scheduled));
        let mut waits: Vec<Duration> = timed.map(|event| event.happened.since(event.scheduled)).collect();
        waits.sort_unstable();
        let quantile_ms = |percent: usize| {
            waits.get(offered * percent / 100).map_or(NEVER_MS, |wait| wait.as_secs_f64() * 1e3)
        };
        Summary {
            per_s: in_window as f64 / window.end.since(window.start).as_secs_f64(),
            p50_ms: quantile_ms(50),
            p99_ms: quantile_ms(99),
            missing: offered - waits.len(),
        }
    }
}

pub struct Summary {
    pub per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub missing: usize,
}

pub fn record_error(doing: &str, error: impl Display) {
    *ERRORS.lock().unwrap().entry(format!("{doing}: {error}")).or_default() += 1;
}

pub fn take_errors() -> BTreeMap<String, u64> {
    std::mem::take(&mut ERRORS.lock().unwrap())
}
