//! Counts the channels that die under a leader, for the node's metrics. A death writes nothing, so the topics' stats are asked.

use runnel_model::config::SLOW_HEARTBEAT;
use runnel_model::time::Instant;

use crate::leader::context::LeaderContext;
use crate::timer::Due;

#[derive(Default)]
pub struct DeathCount {
    counted: u64,
    counted_at: Option<Instant>,
}

impl DeathCount {
    /// The first call only notes where to count from. So call it as the leadership begins and ends, and in between.
    pub fn update(&mut self, cx: &mut LeaderContext) {
        let time = cx.view.clock.confirmed(cx.now).max(cx.state.summary.time);
        let deaths: u64 = cx.state.summary.topics.iter().map(|eras| eras.stats.deaths(time)).sum();
        if self.counted_at.replace(cx.now).is_some() {
            cx.local.counters.deaths += deaths.saturating_sub(self.counted);
        }
        self.counted = deaths;
    }

    pub fn due(&self) -> Due {
        self.counted_at.map_or(Due::AnyTick, |at| Due::AnyTickFrom(at + SLOW_HEARTBEAT))
    }
}
