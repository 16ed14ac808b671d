//! How fast this node's disk reads, and the two things that follow from it: when it is too late to begin a read, and
//! when other nodes should lead.

use std::time::Duration;

use runnel_model::time::Instant;

/// A disk crawls if a message takes longer than this on average.
const CRAWL: Duration = Duration::from_millis(15);
/// The average is taken over this many messages, or over as long as they would take on a disk that crawls.
const SAMPLE: u32 = 128;
/// How long a node stays troubled after a caller was last kept waiting.
const TROUBLE_LINGERS: Duration = Duration::from_secs(5);
/// What an answer needs beyond its read: the wait for the next look at the deadlines, and the way back.
const SLACK: Duration = Duration::from_millis(250);
/// For how long the slowest page counts.
const PAGE_MEMORY: Duration = Duration::from_secs(10);

/// When a caller stops waiting.
#[derive(Clone, Copy, Debug)]
pub struct Deadline {
    asked_at: Instant,
    /// In milliseconds, or 0 if the caller has not said.
    timeout: u32,
}

impl Deadline {
    pub const NONE: Deadline = Deadline { asked_at: Instant::ZERO, timeout: 0 };

    pub fn new(asked_at: Instant, timeout: u32) -> Deadline {
        Deadline { asked_at, timeout }
    }

    /// Whether less than `needed` is left. A caller that has named no timeout waits for ever.
    pub fn is_within(self, needed: Duration, now: Instant) -> bool {
        self.timeout != 0 && now + needed >= self.asked_at + self.timeout()
    }

    fn timeout(self) -> Duration {
        Duration::from_millis(self.timeout.into())
    }
}

#[derive(Clone, Default)]
pub struct ReadPace {
    /// The store's totals at the start of the present sample: messages, and the time that they took.
    sampled: (u64, Duration),
    crawls: bool,
    troubled_until: Instant,
    /// How long the slowest recent page was at the disk, and when that was seen.
    slowest_page: (Duration, Instant),
}

impl ReadPace {
    /// Takes how many messages the store has read since it was opened, and how long those took.
    pub fn observe(&mut self, messages: u64, took: Duration) {
        let (count, span) = (messages - self.sampled.0, took - self.sampled.1);
        if count >= SAMPLE.into() || span >= CRAWL * SAMPLE {
            self.crawls = span.div_duration_f64(CRAWL) > count as f64;
            self.sampled = (messages, took);
        }
    }

    /// Whether the last sample was slow. That stands until there is another.
    pub fn crawls(&self) -> bool {
        self.crawls
    }

    /// Notes that a caller is kept waiting. On a sound disk that is only a queue, which any caller can cause.
    pub fn note_delay(&mut self, now: Instant) {
        if self.crawls {
            self.troubled_until = now + TROUBLE_LINGERS;
        }
    }

    /// Whether callers have lately suffered from a disk that crawls.
    pub fn is_troubled(&self, now: Instant) -> bool {
        now < self.troubled_until
    }

    /// Notes for how long a page has been at the disk so far.
    pub fn note_page(&mut self, took: Duration, now: Instant) {
        if took >= self.page_time(now) {
            self.slowest_page = (took, now);
        }
    }

    fn page_time(&self, now: Instant) -> Duration {
        let (took, seen_at) = self.slowest_page;
        if now < seen_at + PAGE_MEMORY { took } else { Duration::ZERO }
    }

    /// Whether a read would probably end after its caller has gone. In a long queue every read would otherwise begin
    /// just before its deadline, and the disk would finish none. A read may always begin in the first half of its time.
    pub fn is_too_late(&self, deadline: Deadline, is_small: bool, now: Instant) -> bool {
        self.latest_start(deadline, is_small, now).is_within(Duration::ZERO, now)
    }

    /// From when on that is so.
    pub fn latest_start(&self, deadline: Deadline, is_small: bool, now: Instant) -> Deadline {
        let needed = SLACK + if is_small { Duration::ZERO } else { self.page_time(now) * 3 / 2 };
        Deadline {
            timeout: deadline.timeout - needed.min(deadline.timeout() / 2).as_millis() as u32,
            ..deadline
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn millis(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    #[test]
    fn only_a_delay_on_a_disk_that_is_slow_on_average_is_trouble() {
        let is_troubled = |samples: &[(u64, u64)]| {
            let mut pace = ReadPace::default();
            for &(messages, took) in samples {
                pace.observe(messages, millis(took));
            }
            pace.note_delay(Instant::ZERO);
            pace.is_troubled(Instant::ZERO)
        };
        assert!(is_troubled(&[(20, 2_000)]));
        assert!(!is_troubled(&[(1, 500)]), "one hiccup");
        assert!(!is_troubled(&[(1_000, 10_000)]), "a busy disk");
        assert!(!is_troubled(&[(20, 2_000), (220, 2_100)]), "a disk that has recovered");
    }

    #[test]
    fn the_longer_pages_take_the_earlier_it_is_too_late_to_begin_one() {
        let too_late_after = |page, timeout, is_small| {
            let mut pace = ReadPace::default();
            pace.note_page(millis(page), Instant::ZERO);
            let deadline = Deadline::new(Instant::ZERO, timeout);
            (0..20_000).find(|&now| pace.is_too_late(deadline, is_small, Instant::from_millis(now)))
        };
        assert_eq!(too_late_after(0, 10_000, false), Some(9_750));
        assert_eq!(too_late_after(1_000, 10_000, false), Some(8_250));
        assert_eq!(too_late_after(1_000, 10_000, true), Some(9_750));
        assert_eq!(too_late_after(9_000, 10_000, false), Some(5_000));
        assert_eq!(too_late_after(9_000, 0, false), None);
    }
}
