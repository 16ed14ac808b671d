//! Rates and latencies, from the differences between each node's reports. A node that has restarted or was not
//! heard adds nothing to that round.

use std::collections::{HashMap, VecDeque};

use runnel_proto::wire::{Timing, Timings};
use serde::Serialize;
use tokio::time::Instant;

use super::health::Health;

/// As far as the plots reach back, in milliseconds.
const KEPT: u64 = 300_000;

/// Rates are for a second, and times in milliseconds. Where nothing has happened there is no time.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Point {
    at: u64,
    sends: f32,
    deliveries: f32,
    commits: f32,
    acknowledgment_p50: Option<f32>,
    acknowledgment_p99: Option<f32>,
    sync_p99: Option<f32>,
}

impl Point {
    /// How many messages a second were stored or delivered.
    pub fn messages(&self) -> f32 {
        self.sends + self.deliveries
    }
}

struct Totals {
    at: Instant,
    /// Sends, deliveries and commits.
    counts: [u64; 3],
    acknowledgment: Timing,
    sync: Timing,
}

/// What has happened on one or more nodes between two rounds.
#[derive(Default)]
struct Span {
    rates: [f32; 3],
    acknowledgment: Timing,
    sync: Timing,
}

#[derive(Default)]
pub struct History {
    totals: HashMap<u32, Totals>,
    latest: HashMap<u32, Point>,
    points: VecDeque<Point>,
}

impl History {
    pub fn add(&mut self, now: u64, health: &Health) {
        let totals = health.statuses().map(|(at, status)| {
            let count = |name: &str| status.counters.get(name).copied().unwrap_or(0);
            let counts = [
                count("sends"),
                count("live_deliveries") + count("backlog_deliveries"),
                count("committed_messages"),
            ];
            let Timings { acknowledgment, sync, .. } = status.timings.clone().unwrap_or_default();
            let (acknowledgment, sync) = (acknowledgment.unwrap_or_default(), sync.unwrap_or_default());
            (status.node, Totals { at, counts, acknowledgment, sync })
        });
        let before = std::mem::replace(&mut self.totals, totals.collect());
        self.latest.clear();
        let mut all = Span::default();
        for (node, later) in &self.totals {
            let Some(earlier) = before.get(node).filter(|earlier| earlier.sync.micros <= later.sync.micros)
            else {
                continue;
            };
            let mut own = Span::default();
            own.add(earlier, later);
            all.add(earlier, later);
            self.latest.insert(*node, own.point(now));
        }
        self.points.extend((!self.latest.is_empty()).then(|| all.point(now)));
        self.points.retain(|point| point.at <= now && now - point.at <= KEPT);
    }

    pub fn points(&self) -> &VecDeque<Point> {
        &self.points
    }

    pub fn latest_of(&self, node: u32) -> Option<&Point> {
        self.latest.get(&node)
    }
}

impl Span {
    fn add(&mut self, earlier: &Totals, later: &Totals) {
        let seconds = (later.at - earlier.at).as_secs_f32();
        for (at, rate) in self.rates.iter_mut().enumerate() {
            *rate += later.counts[at].saturating_sub(earlier.counts[at]) as f32 / seconds;
        }
        self.acknowledgment.add_between(&earlier.acknowledgment, &later.acknowledgment);
        self.sync.add_between(&earlier.sync, &later.sync);
    }

    fn point(&self, at: u64) -> Point {
        let millis = |timing: &Timing, share| timing.quantile(share).map(|time| time.as_secs_f32() * 1e3);
        let [sends, deliveries, commits] = self.rates;
        Point {
            at,
            sends,
            deliveries,
            commits,
            acknowledgment_p50: millis(&self.acknowledgment, 0.5),
            acknowledgment_p99: millis(&self.acknowledgment, 0.99),
            sync_p99: millis(&self.sync, 0.99),
        }
    }
}
