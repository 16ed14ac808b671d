//! Whether this node's disk is so slow that others should lead.
//!
//! A slow disk does not hold up sends, since the two other replicas are a majority. But backlogs are
//! read from the leader's disk. Handing shards over has its own cost, so a hiccup must not cause it.

use std::time::Duration;

use runnel_model::time::Instant;

/// One sync that takes this long is enough.
const HUNG: Duration = Duration::from_secs(1);
/// Otherwise writes must have waited this long at nearly every tick, so many times.
const SLOW: Duration = Duration::from_millis(100);
const SLOW_TICKS: u32 = 80;
/// A tick at which they have not cancels so many at which they have.
const FORGIVEN: u32 = 4;
/// The verdict stands for this long.
const DISTRUST: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Slowness {
    slow_ticks: u32,
    until: Instant,
}

impl Slowness {
    /// Call at each tick, with how long the oldest write that is not durable has waited.
    pub fn is_slow(&mut self, waited: Duration, now: Instant) -> bool {
        self.slow_ticks = if waited >= SLOW {
            (self.slow_ticks + 1).min(SLOW_TICKS)
        } else {
            self.slow_ticks.saturating_sub(FORGIVEN)
        };
        if waited >= HUNG || self.slow_ticks == SLOW_TICKS {
            self.until = now + DISTRUST;
        }
        self.was_slow(now)
    }

    /// Whether the verdict that the disk is slow still stands.
    pub fn was_slow(&self, now: Instant) -> bool {
        now < self.until
    }

    /// Whether some slow ticks have yet to be cancelled.
    pub fn has_doubts(&self) -> bool {
        self.slow_ticks != 0
    }
}

#[cfg(test)]
mod tests {
    use runnel_model::config::TICK;

    use super::*;

    fn is_ever_slow(waited_ms: impl Fn(u32) -> u64) -> bool {
        let mut slowness = Slowness::default();
        (0..1_000)
            .any(|tick| slowness.is_slow(Duration::from_millis(waited_ms(tick)), Instant::ZERO + TICK * tick))
    }

    #[test]
    fn a_hang_or_lasting_slowness_counts_and_hiccups_do_not() {
        assert!(is_ever_slow(|tick| if tick == 7 { 1_000 } else { 0 }));
        assert!(is_ever_slow(|_| 150));
        assert!(!is_ever_slow(|tick| if tick % 40 < 20 { 500 } else { 5 }));
    }
}
