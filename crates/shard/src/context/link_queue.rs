//! Whether what this node sends to another waits long for the link.
//!
//! Heartbeats, votes and confirmations wait in the same queue as entries. A leader that fills it for seconds looks dead, so it
//! [refuses heavy senders](crate::leader) while it has no majority without such links. And it feeds followers that lag only as much
//! as keeps the queue short.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use runnel_model::config::HEARTBEAT;
use runnel_model::time::Instant;

/// A link is congested while its queue would take longer than this.
const LONG_WAIT: Duration = Duration::from_millis(200);
const NARROWNESS_LINGERS: Duration = Duration::from_secs(2);
/// So much may always wait for a link while followers are fed.
const LEAST_FEED_BYTES: u64 = 1 << 20;
/// The pace is of about this much of the latest time with a queue.
const PACE_MEMORY: Duration = Duration::from_secs(1);

/// What the driver sees of a connection.
#[derive(Clone, Copy, Debug)]
pub struct QueueSample {
    /// The bytes that have not been sent, in the node and in the system.
    pub unsent: u64,
    /// The bytes that the other machine has acknowledged on this connection.
    pub acknowledged: u64,
    /// The socket has not taken everything.
    pub is_full: bool,
}

#[derive(Default)]
pub struct LinkQueue {
    /// Since when there has been a queue, and what had been acknowledged by then.
    began: Option<(Instant, u64)>,
    congested_until: Instant,
    narrow_until: Instant,
    /// When the last sample was taken, and what had been acknowledged by then.
    last: Option<(Instant, u64)>,
    /// How much may be read back for followers until the next sample, unless the system does not tell of queues.
    feed_limit: Option<u64>,
    /// What all workers have read back since the last sample.
    fed: AtomicU64,
    fed_until: Instant,
    /// What was read back and still waits: how much will have been acknowledged when each part has gone, and its bytes.
    feeding: VecDeque<(u64, u64)>,
}

impl LinkQueue {
    /// Call about once a tick. `sample` may give nothing for a socket that has taken everything, unless it is given `true`.
    pub fn observe(&mut self, sample: impl FnOnce(bool) -> Option<QueueSample>, now: Instant) {
        let fed = std::mem::take(self.fed.get_mut());
        if fed != 0 {
            self.fed_until = now + PACE_MEMORY;
        }
        let sample = sample(now < self.fed_until);
        self.limit_feeding(sample, fed, now);
        self.judge_congestion(sample.filter(|it| it.is_full), now);
    }

    /// Only what was read back counts against the limit, or live traffic could leave nothing for it.
    fn limit_feeding(&mut self, sample: Option<QueueSample>, fed: u64, now: Instant) {
        let last = std::mem::replace(&mut self.last, sample.map(|it| (now, it.acknowledged)));
        let Some(QueueSample { unsent, acknowledged, .. }) = sample else {
            self.feeding.clear();
            return self.feed_limit = (now >= self.fed_until).then_some(LEAST_FEED_BYTES);
        };
        let in_time = last.filter(|&(at, _)| at < now).map_or(0.0, |(at, before)| {
            acknowledged.saturating_sub(before) as f64 * LONG_WAIT.div_duration_f64(now.since(at))
        });
        let end = acknowledged + unsent;
        self.feeding.extend((fed != 0).then_some((end, fed)));
        // A new connection counts from 0.
        self.feeding.retain(|&(gone_at, _)| acknowledged < gone_at && gone_at <= end + LEAST_FEED_BYTES);
        let waiting = self.feeding.iter().map(|&(gone_at, bytes)| bytes.min(gone_at - acknowledged));
        self.feed_limit = Some((in_time as u64).max(LEAST_FEED_BYTES).saturating_sub(waiting.sum()));
    }

    /// Whether more entries may be read back for a follower behind this link.
    pub fn may_feed(&self) -> bool {
        self.feed_limit.is_none_or(|limit| self.fed.load(Relaxed) < limit)
    }

    pub fn count_fed(&self, bytes: u64) {
        self.fed.fetch_add(bytes, Relaxed);
    }

    fn judge_congestion(&mut self, sample: Option<QueueSample>, now: Instant) {
        self.congested_until = Instant::ZERO;
        let Some(QueueSample { unsent, acknowledged, .. }) = sample else { return self.began = None };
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
            let sample =
                QueueSample { unsent: 16_000_000, acknowledged: tick * sent_in_a_tick, is_full: true };
            queue.observe(|_| Some(sample), now);
            queue.is_congested(now)
        };
        (1..4).map(verdict).collect()
    }

    /// How much a link has carried after a second of feeding, and the most that has waited for it, if it takes so much in a tick.
    fn feed(bytes_in_a_tick: u64) -> (u64, u64) {
        let (mut queue, mut unsent, mut acknowledged, mut most) = (LinkQueue::default(), 0, 0, 0);
        for tick in 1..=40 {
            let sample = QueueSample { unsent, acknowledged, is_full: false };
            queue.observe(|is_wanted| is_wanted.then_some(sample), Instant::from_millis(25 * tick));
            while queue.may_feed() {
                queue.count_fed(1 << 19);
                unsent += 1 << 19;
            }
            most = most.max(unsent);
            let sent = unsent.min(bytes_in_a_tick);
            (unsent, acknowledged) = (unsent - sent, acknowledged + sent);
        }
        (acknowledged, most)
    }

    #[test]
    fn feeding_fills_any_link_and_keeps_a_narrow_one_s_queue_short() {
        let ((narrow, waited), (wide, _)) = (feed(150_000), feed(30_000_000));
        assert!(narrow == 40 * 150_000 && waited < 2_000_000, "{narrow} bytes went, and {waited} waited");
        assert!(wide > 36 * 30_000_000);
    }

    #[test]
    fn live_traffic_leaves_feeding_a_share() {
        let (mut queue, mut fed) = (LinkQueue::default(), 0);
        for tick in 1..=80 {
            let sample = QueueSample { unsent: 6_000_000, acknowledged: tick * 300_000, is_full: true };
            queue.observe(|_| Some(sample), Instant::from_millis(25 * tick));
            while queue.may_feed() {
                queue.count_fed(1 << 19);
                fed += 1 << 19;
            }
        }
        assert!((6_000_000..14_000_000).contains(&fed), "{fed} of 24 MB");
    }

    #[test]
    fn the_same_queue_congests_a_narrow_link_and_not_a_wide_one() {
        assert_eq!([verdicts(300_000), verdicts(3_000_000)], [[false, true, true], [false; 3]]);
    }
}
