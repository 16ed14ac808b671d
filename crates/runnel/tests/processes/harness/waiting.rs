//! Waiting for conditions. Only a promise about time itself is tested by letting time pass.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

/// How long anything may take on a small, busy machine before it counts as never happening.
pub const PATIENCE: Duration = Duration::from_secs(60);
/// How long something must fail to happen before it counts as not happening.
pub const QUIET: Duration = Duration::from_secs(1);
/// How far the cluster's clock may be from this machine's.
pub const CLOCK_ERROR: Duration = Duration::from_millis(500);
pub(super) const POLL: Duration = Duration::from_millis(25);

/// Asks until there is an answer.
pub async fn until_some<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = look().await {
            return found;
        }
        assert!(started.elapsed() < PATIENCE, "waited {PATIENCE:?} in vain until {what}");
        tokio::time::sleep(POLL).await;
    }
}

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    until_some(what, async || holds().await.then_some(())).await;
}

/// Repeats a check for at least as long as `span`, and once after it.
pub async fn throughout(span: Duration, mut check: impl AsyncFnMut()) {
    let started = Instant::now();
    while started.elapsed() < span {
        check().await;
        tokio::time::sleep(POLL).await;
    }
    check().await;
}

pub async fn in_time<T>(what: &str, future: impl Future<Output = T>) -> T {
    let ended = tokio::time::timeout(PATIENCE, future).await;
    ended.unwrap_or_else(|_| panic!("waited {PATIENCE:?} in vain for {what}"))
}

/// `started` must lie before the call that began the wait.
#[track_caller]
pub fn assert_waited(started: Instant, wait: Duration) {
    let waited = started.elapsed();
    assert!(waited + CLOCK_ERROR >= wait, "it happened after {waited:?}, and was due after {wait:?}");
}

pub fn millis(duration: Duration) -> u64 {
    duration.as_millis() as u64
}

pub fn now_millis() -> u64 {
    millis(SystemTime::now().duration_since(UNIX_EPOCH).unwrap())
}
