//! How many calls a shard gets, for the controller, which places leaders by that.

use runnel_cluster::control::LOAD_SAMPLES;
use runnel_model::time::Instant;

use super::Shard;
use crate::context::ReadContext;

/// Followers measure too, so that a new leader does not report its shard as idle.
#[derive(Default)]
pub struct CallRate {
    /// When the present span began, and how many calls had been applied then.
    span: Option<(Instant, u64)>,
    per_second: u32,
}

impl Shard {
    pub(super) fn measure_calls(&mut self, cx: ReadContext) {
        let calls = self.state.calls_applied;
        let (began, earlier_calls) = *self.call_rate.span.get_or_insert((cx.now, calls));
        if cx.now >= began + cx.view.config.balance_after / LOAD_SAMPLES {
            let rate = calls.saturating_sub(earlier_calls) as f64 / (cx.now - began).as_secs_f64();
            self.call_rate = CallRate { span: Some((cx.now, calls)), per_second: rate as u32 };
        }
    }

    /// The rate at which this replica has applied calls in the last span.
    pub fn calls_per_second(&self) -> u32 {
        self.call_rate.per_second
    }
}
