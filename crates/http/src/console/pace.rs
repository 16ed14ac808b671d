//! Keeps the console's calls to a small share of each node's time.
//!
//! A node gets one at a time, and then rests for a multiple of what that took. So a call that is dear, or a node
//! that is busy, slows the console and not the messages. The rests are only for the sake of those messages, so they
//! shrink with a node's traffic, and an idle node takes none.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const RESTS: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(1));
/// The time taken includes a round of Raft and any reading from disk, so the engine's own share is far below 1 in this.
const REST_FACTOR: u32 = 25;
/// A node that stores and delivers this many messages a second takes its rests in full.
const BUSY: f32 = 20_000.0;

#[derive(Default)]
pub struct Pace {
    /// For each node, when it may next be called.
    free_at: Mutex<HashMap<u32, Arc<tokio::sync::Mutex<Instant>>>>,
    /// For each node, the share of its rests that it takes. A node of unknown traffic takes them in full.
    shares: Mutex<HashMap<u32, f32>>,
}

impl Pace {
    /// Takes how many messages a second a node has lately stored and delivered, if that is known.
    pub fn note_traffic(&self, node: u32, messages: Option<f32>) {
        self.shares.lock().insert(node, messages.map_or(1.0, |messages| (messages / BUSY).min(1.0)));
    }

    /// Callers are served in the order in which they came.
    pub async fn call<F: Future>(&self, node: u32, call: impl FnOnce() -> F) -> F::Output {
        let queue =
            self.free_at.lock().entry(node).or_insert_with(|| Arc::new(Instant::now().into())).clone();
        let mut free_at = queue.lock().await;
        tokio::time::sleep_until(*free_at).await;
        let began = Instant::now();
        let outcome = call().await;
        let rest = (began.elapsed() * REST_FACTOR).clamp(RESTS.0, RESTS.1);
        let share = self.shares.lock().get(&node).copied().unwrap_or(1.0);
        *free_at = Instant::now() + rest.mul_f64(share.into());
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

    #[tokio::test(start_paused = true)]
    async fn rests_shrink_with_a_node_s_traffic() {
        for (messages, expected) in
            [(Some(0.0), 0), (Some(BUSY / 2.0), 125), (Some(9.0 * BUSY), 250), (None, 250)]
        {
            let pace = Pace::default();
            pace.note_traffic(1, messages);
            pace.call(1, || tokio::time::sleep(Duration::from_millis(10))).await;
            let ended = Instant::now();
            assert_eq!(pace.call(1, async || ended.elapsed().as_millis()).await, expected);
        }
    }
}
