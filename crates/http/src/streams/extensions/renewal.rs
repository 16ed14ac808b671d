//! Keeps a holder's lease while the holder is slowly taking a large answer.
//!
//! Follows renew a lease, but a read makes its next follow only when the last answer has been written.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use runnel_client::{Follow, FollowStart, Lease, wire};
use tokio::time::Instant;

use crate::streams::asked::Asked;

/// Half of the shortest lease. A request that goes on from an offset does not say how long its lease is.
const INTERVAL: Duration = Duration::from_millis(500);

pub struct Renewal {
    lease: Lease,
    /// When the next renewal is due, and the follow that makes it. It is `None` while a renewal is under way.
    next: Mutex<Option<(Instant, Follow)>>,
}

impl Renewal {
    /// Renews only when the caller has taken more, so the lease of one that has stopped reading still lapses.
    pub fn begin(asked: &Asked, lease: Lease) -> Arc<Renewal> {
        let renewal = Arc::new(Renewal { lease, next: Mutex::default() });
        let (watched, caller) = (renewal.clone(), asked.caller.clone());
        asked.exchange.watch_progress(move || {
            let due = watched.next.lock().take_if(|(due, _)| *due <= Instant::now());
            if let Some((_, follow)) = due
                && caller.confirm().is_ok()
            {
                tokio::spawn(watched.clone().renew(follow));
            }
        });
        renewal
    }

    /// Records a follow of the lease. The next renewal starts at the channel's end, so that it fetches no old message.
    pub fn note(&self, followed: &wire::Followed) {
        let (start, round) =
            (followed.end.map(FollowStart::After), followed.held.map_or(0, |held| held.round));
        self.schedule(Follow { start, round, max_bytes: 1, goes_on: true, ..Follow::default() });
    }

    fn schedule(&self, follow: Follow) {
        *self.next.lock() = Some((Instant::now() + INTERVAL, follow));
    }

    async fn renew(self: Arc<Renewal>, follow: Follow) {
        match self.lease.follow(follow).await {
            Ok(followed) => self.note(&followed),
            // If the hold is over, the holder learns that from its next read or call.
            Err(_) => self.schedule(follow),
        }
    }
}
