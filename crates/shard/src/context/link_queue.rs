//! Whether what this node sends to another waits long for the link.
//!
//! Heartbeats, votes and confirmations wait in the same queue as entries. A leader that fills it for seconds looks dead, so it
//! [refuses heavy senders](crate::leader) while it has no majority without such links.

use std::time::Duration;

use runnel_model::config::HEARTBEAT;
use runnel_model::time::Instant;

/// A link is congested while its queue would take longer than this.
const LONG_WAIT: Duration = Duration::from_millis(200);
const NARROWNESS_LINGERS: Duration = Duration::from_secs(2);
/// The pace is of about this much of the latest time with a queue.
const PACE_MEMORY: Duration = Duration::from_secs(1);

/// What the driver sees of a connection whose socket takes no more.
#[derive(Clone, Copy, Debug)]
pub struct QueueSample {
    /// The bytes that have not been sent, in the node and in the system.
    pub unsent: u64,
    /// The bytes that the other machine has acknowledged on this connection.
    pub acknowledged: u64,
}

#[derive(Default)]
pub struct LinkQueue {
    /// Since when there has been a queue, and what had been acknowledged by then.
    began: Option<(Instant, u64)>,
    congested_until: Instant,
    narrow_until: Instant,
}

impl LinkQueue {
    /// Call about once a tick, with nothing if the socket has taken everything.
    pub fn observe(&mut self, sample: Option<QueueSample>, now: Instant) {
        self.congested_until = Instant::ZERO;
        let Some(QueueSample { unsent, acknowledged }) = sample else { return self.began = None };
        // A new connection counts from 0.
        let began = self.began.filter(|&(_, before)| before <= acknowledged);
        let (since, before) = *self.began.insert(began.unwrap_or((now, acknowledged)));
        let (span, sent) = (now.since(since), acknowledged - before);
        if unsent as f64 * span.as_secs_f64() > sent as f64 * LONG_WAIT.as_secs_f64() {
            self.congested_until = now + 2 * HEARTBEAT;
            self.narrow_until = now + NARROWNESS_LINGERS;
        }
        if span >= PACE_MEMORY {
            self.began = Some((since + span / 2, before + sent / 2));
        }
    }

    #[inline]
    pub fn is_congested(&self, now: Instant) -> bool {
        now < self.congested_until
    }

    /// Whether it has been congested lately, and so has nothing to spare.
    pub fn is_narrow(&self, now: Instant) -> bool {
        now < self.narrow_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdicts at three ticks, if 16 MB wait and so many leave in each.
    fn verdicts(sent_in_a_tick: u64) -> Vec<bool> {
        let mut queue = LinkQueue::default();
        let verdict = |tick: u64| {
            let now = Instant::from_millis(25 * tick);
            queue.observe(Some(QueueSample { unsent: 16_000_000, acknowledged: tick * sent_in_a_tick }), now);
            queue.is_congested(now)
        };
        (1..4).map(verdict).collect()
    }

    #[test]
    fn the_same_queue_congests_a_narrow_link_and_not_a_wide_one() {
        assert_eq!([verdicts(300_000), verdicts(3_000_000)], [[false, true, true], [false; 3]]);
    }
}
