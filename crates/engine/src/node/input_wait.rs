//! For how long a node's input waits, by the wall clock, and whether another node would do better.
//!
//! Whatever holds a node up makes its ticks late, or keeps its clients waiting to be read: a freeze, a container's quota,
//! other programs, a busy host, or simply too much load. Only the last would follow its shards to the next leader.
//! So a wait counts against the node only if its workers are kept from running. If they hardly run, all its shards go.
//! If they run for much of the time, it can carry some, and they go one by one until its input no longer waits.

use std::time::Duration;

use runnel_cluster::peer::{Health, STRAINING_WAIT};
use runnel_model::config::TICK;
use runnel_model::time::Instant;

use super::BUSY_SENDS;

/// The means are over about so long, and no single observation has more than this weight in them.
const AVERAGED: Duration = Duration::from_millis(400);
const MOST_WEIGHT: f64 = 0.25;
/// A longer wait counts as this. One pause then leads to no verdict, and no node of an overloaded cluster stands out.
const LONGEST_WAIT: Duration = Duration::from_millis(50);
/// A node whose input waits although no worker runs for this share of the time is held up by something else than load.
const HARDLY_RUNS: f64 = 1.0 / 3.0;
/// Up to this share, load explains only a part of the wait.
const PARTLY_RUNS: f64 = 2.0 / 3.0;
/// This outlasts the time that the mean share takes to pass that, when a sudden load has reached an idle node.
const STRAINED_FOR: Duration = Duration::from_millis(500);

/// How long a wait must be, and for how long, to be worth a handover.
struct Limit {
    wait: Duration,
    lasting: Duration,
}

const WHILE_BUSY: Limit = Limit { wait: Duration::from_millis(8), lasting: Duration::from_millis(500) };
/// A quiet node builds no backlog, and is often woken late.
const WHILE_QUIET: Limit = Limit { wait: TICK, lasting: Duration::from_secs(4) };

/// What the driver has measured of the workers since its last report. Each figure is the highest of any worker.
#[derive(Clone, Copy, Debug, Default)]
pub struct WorkerDelays {
    /// The mean time from finding that a client has sent something until reading it.
    pub client_wait: Duration,
    /// The share of the time for which the worker has had a core.
    pub run_share: f64,
}

#[derive(Default)]
pub struct InputWait {
    pub workers: WorkerDelays,
    /// When the next tick would come on a node that nothing held up.
    tick_expected_at: Option<Instant>,
    observed_at: Instant,
    sends: u64,
    wait_seconds: f64,
    run_share: f64,
    pub sends_per_second: f64,
    slow_since: Option<Instant>,
    strained_since: Option<Instant>,
}

impl InputWait {
    /// Call at the end of each turn.
    pub fn expect_tick(&mut self, at: Instant) {
        self.tick_expected_at = Some(at);
    }

    /// Call at each tick, with the number of sends that the node has ever taken as a leader.
    pub fn observe(&mut self, sends: u64, now: Instant) {
        let span = now.since(std::mem::replace(&mut self.observed_at, now));
        let sent = sends.saturating_sub(std::mem::replace(&mut self.sends, sends));
        let Some(expected_at) = self.tick_expected_at.filter(|_| !span.is_zero()) else { return };
        let weight = span.div_duration_f64(AVERAGED).min(MOST_WEIGHT);
        let average = |mean: &mut f64, value: f64| *mean += (value - *mean) * weight;
        let wait = now.since(expected_at).max(self.workers.client_wait).min(LONGEST_WAIT);
        average(&mut self.wait_seconds, wait.as_secs_f64());
        average(&mut self.run_share, self.workers.run_share);
        average(&mut self.sends_per_second, sent as f64 / span.as_secs_f64());
    }

    pub fn mean(&self) -> Duration {
        Duration::from_secs_f64(self.wait_seconds)
    }

    pub fn publish(&self, health: &mut Health) {
        health.input_wait_micros = self.mean().as_micros() as u32;
    }

    /// Whether the node has been slower than `peers` for long enough to hand its shards over. One that `has_handed_over` is
    /// quiet only for that reason, and is judged as it would be with its shards.
    pub fn is_slow(&mut self, peers: &[Health], has_handed_over: bool, now: Instant) -> bool {
        let limit = if has_handed_over || self.is_busy() { WHILE_BUSY } else { WHILE_QUIET };
        // The mean alone would still be low when a sudden load has reached an idle node.
        let run_share = self.run_share.max(self.workers.run_share);
        let is_slower = self.mean() >= limit.wait && run_share < HARDLY_RUNS && self.stands_out_from(peers);
        self.slow_since = is_slower.then(|| self.slow_since.unwrap_or(now));
        self.slow_since.is_some_and(|since| now >= since + limit.lasting)
    }

    /// Whether the node has had more load than its share of CPU can carry, for long enough to give some of it to `peers`.
    pub fn is_overburdened(&mut self, peers: &[Health], now: Instant) -> bool {
        let is_strained = self.is_busy()
            && self.mean() >= STRAINING_WAIT
            && self.run_share < PARTLY_RUNS
            && self.stands_out_from(peers);
        self.strained_since = is_strained.then(|| self.strained_since.unwrap_or(now));
        self.strained_since.is_some_and(|since| now >= since + STRAINED_FOR)
    }

    fn is_busy(&self) -> bool {
        self.sends_per_second * TICK.as_secs_f64() >= BUSY_SENDS as f64
    }

    fn stands_out_from(&self, peers: &[Health]) -> bool {
        2 * peers.iter().filter(|peer| peer.waits_far_less_than(self.mean())).count() > peers.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node's state in each tick: the millis that its clients wait, its run share, and its sends a second.
    type State = (u64, f64, u64);

    /// The millis after which the node is first found slow beside two peers with this wait, within 10 s.
    fn verdict_after(peers_millis: u32, state: impl Fn(u128) -> State) -> Option<u128> {
        let peer = Health { input_wait_micros: 1_000 * peers_millis, ..Health::default() };
        let (mut input, mut sends) = (InputWait::default(), 0);
        (1..400).map(|tick| TICK * tick).find_map(|elapsed| {
            let (now, (millis, run_share, rate)) = (Instant::ZERO + elapsed, state(elapsed.as_millis()));
            sends += rate * TICK.as_millis() as u64 / 1_000;
            input.workers = WorkerDelays { client_wait: Duration::from_millis(millis), run_share };
            input.expect_tick(now);
            input.observe(sends, now);
            input.is_slow(&[peer; 2], false, now).then_some(elapsed.as_millis())
        })
    }

    #[test]
    fn a_busy_node_that_hardly_runs_is_slow_within_a_second_and_a_quiet_one_later() {
        assert!(verdict_after(1, |_| (16, 0.2, 50_000)).is_some_and(|millis| millis < 1_000));
        assert_eq!(verdict_after(1, |_| (16, 0.0, 40)), None);
        assert!(verdict_after(1, |_| (60, 0.0, 40)).is_some_and(|millis| millis > 4_000));
    }

    #[test]
    fn a_node_that_runs_keeps_its_shards_however_long_its_clients_wait() {
        assert_eq!([0.4, 1.0].map(|share| verdict_after(1, move |_| (300, share, 20_000))), [None; 2]);
    }

    #[test]
    fn neither_a_hiccup_nor_a_wait_that_the_peers_share_makes_a_node_slow() {
        let hiccups = |millis| (if millis % 2_000 < 100 { 900 } else { 1 }, 0.2, 50_000);
        assert_eq!(verdict_after(1, hiccups), None);
        assert_eq!(verdict_after(20, |_| (5_000, 0.2, 50_000)), None);
    }
}
