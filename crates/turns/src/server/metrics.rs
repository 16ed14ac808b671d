//! What only the servers of turns can measure, in Prometheus's text format.
//!
//! The text is written by hand, since a library for three series would be part of every application's WebAssembly.

use std::collections::BTreeMap;

use crate::json::encode;
use crate::transcript::Status;

const BOUNDS_MILLIS: [u64; 11] = [25, 50, 100, 250, 500, 1_000, 2_500, 5_000, 10_000, 30_000, 60_000];

/// One client's, for one topic.
#[derive(Default)]
pub struct Metrics {
    pub running: u64,
    /// By their statuses, as JSON.
    attempts: BTreeMap<String, u64>,
    /// How many first tokens came within each bound.
    first_tokens_within: [u64; BOUNDS_MILLIS.len()],
    first_tokens: u64,
    first_token_millis: u64,
}

impl Metrics {
    pub fn count_attempt(&mut self, status: Status) {
        *self.attempts.entry(encode(status)).or_default() += 1;
    }

    pub fn count_first_token(&mut self, millis: u64) {
        for (count, bound) in self.first_tokens_within.iter_mut().zip(BOUNDS_MILLIS) {
            *count += u64::from(millis <= bound);
        }
        self.first_tokens += 1;
        self.first_token_millis += millis;
    }

    pub fn to_text(&self, topic: &str) -> String {
        let (topic, histogram) = (format!("topic={}", encode(topic)), "runnel_first_token_seconds");
        let mut text =
            format!("# TYPE runnel_running_turns gauge\nrunnel_running_turns{{{topic}}} {}\n", self.running);
        text += "# TYPE runnel_turn_attempts_total counter\n";
        for (status, count) in &self.attempts {
            text += &format!("runnel_turn_attempts_total{{{topic},status={status}}} {count}\n");
        }
        text += &format!("# TYPE {histogram} histogram\n");
        for (count, bound) in self.first_tokens_within.iter().zip(BOUNDS_MILLIS) {
            text += &format!("{histogram}_bucket{{{topic},le=\"{}\"}} {count}\n", bound as f64 / 1e3);
        }
        text += &format!("{histogram}_bucket{{{topic},le=\"+Inf\"}} {}\n", self.first_tokens);
        text += &format!("{histogram}_sum{{{topic}}} {}\n", self.first_token_millis as f64 / 1e3);
        text + &format!("{histogram}_count{{{topic}}} {}\n", self.first_tokens)
    }
}
