//! Keeps the console's calls to a small share of each node's time.
//!
//! A node gets one at a time, and then rests for a multiple of what that took. So a call that is dear, or a node
//! that is busy, slows the console and not the messages.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const RESTS: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(1));
/// The time taken includes a round of Raft and any reading from disk, so the engine's own share is far below 1 in this.
const REST_FACTOR: u32 = 25;

/// For each node, when it may next be called.
#[derive(Default)]
pub struct Pace(Mutex<HashMap<u32, Arc<tokio::sync::Mutex<Instant>>>>);

impl Pace {
    /// Callers are served in the order in which they came.
    pub async fn call<F: Future>(&self, node: u32, call: impl FnOnce() -> F) -> F::Output {
        let queue = self.0.lock().entry(node).or_insert_with(|| Arc::new(Instant::now().into())).clone();
        let mut free_at = queue.lock().await;
        tokio::time::sleep_until(*free_at).await;
        let began = Instant::now();
        let outcome = call().await;
        *free_at = Instant::now() + (began.elapsed() * REST_FACTOR).clamp(RESTS.0, RESTS.1);
        outcome
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_rests_in_proportion_and_holds_up_no_other() {
        let (pace, start) = (Pace::default(), Instant::now());
        let work = async || {
            let began = start.elapsed().as_millis();
            tokio::time::sleep(Duration::from_millis(10)).await;
            began
        };
        assert_eq!(join_all([1, 1, 2, 1].map(|node| pace.call(node, work))).await, [0, 260, 0, 520]);
    }
}
