//! How long messages wait at each stage of their way, as the nodes and the generator time it.

use std::collections::BTreeMap;

use runnel_proto::wire::{NodeStatus, Timing, Timings};
use serde::{Deserialize, Serialize};

use super::Waits;
use crate::cluster::probe::Survey;

/// One stage's times in milliseconds. The nodes' quantiles are interpolated within wide buckets, but their means are exact.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StageTimes {
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

/// By the stage's name. A stage that nothing has passed is left out.
pub type Stages = BTreeMap<String, StageTimes>;

impl StageTimes {
    pub fn of_waits(waits: &Waits) -> Option<StageTimes> {
        let (p50_ms, p99_ms) = (waits.quantile_ms(0.5)?, waits.quantile_ms(0.99)?);
        Some(StageTimes { mean_ms: waits.mean_ended_ms(), p50_ms, p99_ms })
    }

    fn of_timing(timing: &Timing) -> Option<StageTimes> {
        let millis = |share| Some(timing.quantile(share)?.as_micros() as f64 / 1e3);
        let mean_micros = timing.micros.checked_div(timing.counts.iter().sum())?;
        Some(StageTimes { mean_ms: mean_micros as f64 / 1e3, p50_ms: millis(0.5)?, p99_ms: millis(0.99)? })
    }
}

/// The stages of all nodes that answered both surveys, in the time between those.
pub fn between(earlier: &Survey, later: &Survey) -> Stages {
    let mut sums = BTreeMap::<String, Timing>::new();
    for status in later.statuses() {
        let Some(before) = earlier.statuses().find(|it| it.node == status.node).map(timings) else {
            continue;
        };
        for (name, timing) in timings(status) {
            let before = before.get(&name).cloned().unwrap_or_default();
            // Otherwise the node has restarted.
            if before.micros <= timing.micros {
                sums.entry(name).or_default().add_between(&before, &timing);
            }
        }
    }
    sums.into_iter().filter_map(|(name, sum)| Some((name, StageTimes::of_timing(&sum)?))).collect()
}

fn timings(status: &NodeStatus) -> BTreeMap<String, Timing> {
    let Timings { mut stages, acknowledgment, .. } = status.timings.clone().unwrap_or_default();
    stages.extend(acknowledgment.map(|timing| ("commit".to_owned(), timing)));
    stages
}
