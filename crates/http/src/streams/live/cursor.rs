//! The protocol's cursor: a number that a reader puts in its next URL, so that no cache answers that with the answer
//! to the last. It counts periods of time, and is always above the one that the reader came with.

use std::time::{Duration, SystemTime};

/// 9 October 2024.
const EPOCH: Duration = Duration::from_secs(1_728_432_000);
const PERIOD_SECONDS: u64 = 20;
/// In periods. The protocol asks for a random step of up to an hour.
const MAX_STEP: u64 = 180;

/// The least that it may be for one read.
#[derive(Clone, Copy)]
pub struct Cursor(u64);

impl Cursor {
    pub fn after(given: Option<&str>) -> Cursor {
        let given = given.and_then(|given| given.parse::<u64>().ok()).filter(|&given| given >= period());
        Cursor(given.map_or(0, |given| given.saturating_add(rand::random_range(1..=MAX_STEP))))
    }

    pub fn now(self) -> u64 {
        self.0.max(period())
    }
}

fn period() -> u64 {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH + EPOCH).unwrap_or_default().as_secs()
        / PERIOD_SECONDS
}
