//! The figures of a run, as JSON through serde and as a summary through `Display`.
//!
//! `docs/reference/benchmarks.md` defines the main ones. `None` means that the run had no such event.

mod measurements;
pub mod summary;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

use crate::faults::{Placement, REPLICAS, Record};
use crate::measure::stages::{StageTimes, Stages};
use crate::measure::{Second, Usage, Waits};
use crate::scenario::FaultKind;
use crate::time::Moment;
pub use measurements::{Counters, Measurements};

const WINDOW_SECONDS: usize = 10;
/// A message that is scheduled up to this long before a fault is taken to have met it.
const LEAD: Duration = Duration::from_secs(1);

#[derive(Debug, Serialize)]
pub struct Report {
    scenario: String,
    seed: u64,
    nodes: usize,
    agents: usize,
    cores_for_brokers: usize,
    cores_for_generator: usize,
    measured_s: usize,
    channels_live: i64,
    /// Sends scheduled, timed or not.
    offered_per_s: f64,
    delivered_per_s: f64,
    commits_per_s: f64,
    births_per_s: f64,
    /// A death is silent, so it is counted when it is due, and a sample is inspected.
    deaths_per_s: f64,
    sends_failed: u64,
    timed_messages: u64,
    never_delivered: u64,
    pub violations: u64,
    faults: usize,
    faults_planned: usize,
    availability: Option<runnel_check::availability::Exercised>,
    /// How far the shards' terms rose, handovers included.
    elections: u64,
    deliver_p50_ms: Option<f64>,
    deliver_p99_ms: Option<f64>,
    deliver_p999_ms: Option<f64>,
    deliver_max_ms: Option<f64>,
    worst_window_p99_ms: Option<f64>,
    bystander_p99_ms: Option<f64>,
    longest_stall_ms: Option<f64>,
    settled_p99_ms: Option<f64>,
    stall_ms_by_kind: BTreeMap<FaultKind, f64>,
    resume_p99_ms: Option<f64>,
    backlog_max_ms: Option<f64>,
    wake_p99_ms: Option<f64>,
    wake_backlog_max_ms: Option<f64>,
    wakes: u64,
    attach_p99_ms: Option<f64>,
    attach_max_ms: Option<f64>,
    attach_max_ms_by_kind: BTreeMap<FaultKind, f64>,
    restart_ms: Option<f64>,
    #[serde(flatten)]
    cold: crate::cold::Report,
    capacity_per_s: Option<f64>,
    broker_cores: Option<f64>,
    broker_cpu_us_per_msg: Option<f64>,
    disk_bytes_per_msg: Option<f64>,
    device_bytes_per_msg: Option<f64>,
    network_bytes_per_msg: Option<f64>,
    zone_bytes_per_msg: Option<zones::ZoneBytes>,
    nodes_read: Option<f64>,
    machine_cores: Option<f64>,
    machine_cpu_us_per_msg: Option<f64>,
    /// The mean of each second's busiest machine.
    busiest_machine_cores: Option<f64>,
    /// TCP segments in and out of the nodes' machines. One between two nodes counts at both.
    packets_per_msg: Option<f64>,
    broker_rss_bytes: Option<u64>,
    largest_node_rss_bytes: Option<u64>,
    rss_bytes_per_channel_replica: Option<f64>,
    /// `write_bytes` of `/proc/PID/io`, which counts what is dirtied in the page cache.
    broker_written_bytes_per_s: Option<f64>,
    /// The blocks of the nodes' files at the end of the measured time, without their reserves.
    disk_bytes_held: Option<u64>,
    generator_lag_p50_ms: Option<f64>,
    generator_lag_p99_ms: Option<f64>,
    generator_cores: Option<f64>,
    steal_cores: Option<f64>,
    stages: Stages,
    classes: BTreeMap<String, ClassReport>,
    fault_log: Vec<FaultReport>,
    /// Replicas moved beside the least possible, and each node's replicas, leaders and cores in the last 10 s.
    placement: Option<Placement>,
    steps: Vec<Period>,
    calls: BTreeMap<String, u64>,
    /// The change of the nodes' own counters over the measured time. A node that was restarted counts from then.
    counters: BTreeMap<String, i64>,
    counters_at_end: BTreeMap<String, u64>,
    violation_examples: Vec<String>,
    histories: Vec<runnel_check::Report>,
    series: Vec<Period>,
}

#[derive(Debug, Serialize)]
struct ClassReport {
    timed_messages: u64,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    worst_window_p99_ms: Option<f64>,
}

#[derive(Debug, Serialize)]
struct FaultReport {
    kind: FaultKind,
    what: String,
    at_s: f64,
    /// The longest lag of a replica just before, with `lags_before_faults`.
    #[serde(skip_serializing_if = "Option::is_none")]
    lag_entries: Option<u64>,
    stall_ms: Option<f64>,
    attach_max_ms: Option<f64>,
    restart_ms: Option<f64>,
    whole_after_ms: Option<f64>,
    at_rest_after_ms: Option<f64>,
    worst_window_p99_ms: Option<f64>,
    settled_p99_ms: Option<f64>,
}

/// One second of the series, or one step of a rising rate.
#[derive(Debug, Serialize)]
struct Period {
    at_s: usize,
    offered_per_s: f64,
    delivered_per_s: f64,
    sends_failed: u64,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    max_ms: Option<f64>,
    /// Without the sends that failed, each of which counts as an infinite wait in `max_ms`.
    delivered_max_ms: Option<f64>,
    bystander_p99_ms: Option<f64>,
    generator_lag_p99_ms: Option<f64>,
    generator_cores: Option<f64>,
    steal_cores: Option<f64>,
    broker_cores: Option<f64>,
    broker_cpu_us_per_msg: Option<f64>,
    disk_bytes_per_msg: Option<f64>,
    device_bytes_per_msg: Option<f64>,
    network_bytes_per_msg: Option<f64>,
    machine_cores: Option<f64>,
    busiest_machine_cores: Option<f64>,
    packets_per_s: Option<f64>,
    broker_rss_bytes: Option<u64>,
    broker_written_bytes_per_s: Option<f64>,
    disk_bytes_held: Option<u64>,
    index_bytes: Option<u64>,
    #[serde(skip_serializing_if = "Stages::is_empty")]
    stages: Stages,
}

impl Report {
    pub fn new(run: &Measurements) -> Report {
        let (tally, seconds, usage) = (&run.tally, &run.tally.seconds[..], &run.usage[..]);
        let waits: Vec<Waits> = seconds.iter().map(|second| Waits::sum(&second.classes)).collect();
        let period = |at_s: usize, length: usize| {
            let range = at_s..at_s + length;
            Period::new(
                at_s,
                &seconds[range.clone()],
                &waits[range.clone()],
                usage.get(range).unwrap_or_default(),
            )
        };
        let one_second = |at_s: usize| {
            let stages = run.stages_by_second.get(at_s).map(|it| with_generator(it, &seconds[at_s..=at_s]));
            Period { stages: stages.unwrap_or_default(), ..period(at_s, 1) }
        };
        let (whole, all) = (period(0, seconds.len()), Waits::sum(&waits));
        let step_seconds = seconds.len().checked_div(run.steps).unwrap_or(0);
        let steps: Vec<Period> =
            (0..run.steps).map(|step| period(step * step_seconds, step_seconds)).collect();
        let held = steps
            .iter()
            .filter(|step| step.p99_ms.is_some_and(|p99| p99 <= run.held_p99.as_secs_f64() * 1e3));

        let fault_log: Vec<FaultReport> =
            run.faults.iter().map(|fault| FaultReport::new(fault, run, &waits)).collect();
        let attaches = Waits::sum(seconds.iter().map(|second| &second.attaches));
        let of_nodes = || fault_log.iter().filter(|fault| !fault.kind.hits_agents());
        let first_fault = of_nodes().next().filter(|_| run.nodes > REPLICAS);
        let bystanders = first_fault.and_then(|fault| {
            worst_window(seconds.iter().skip(fault.at_s as usize).map(|it| &it.bystanders))
        });
        let settled = match steps.last().filter(|_| of_nodes().next().is_none()) {
            Some(last) => worst_window(waits.iter().skip(last.at_s + nearest_second(run.settle))),
            None => highest(of_nodes().map(|fault| fault.settled_p99_ms)),
        };
        let replicas = (tally.live * run.nodes.min(REPLICAS) as i64) as f64;
        let ratio = |total: Option<f64>, count: f64| total.filter(|_| count > 0.0).map(|total| total / count);

        Report {
            scenario: run.scenario.clone(),
            seed: run.seed,
            nodes: run.nodes,
            agents: run.agents,
            cores_for_brokers: run.cores.0,
            cores_for_generator: run.cores.1,
            measured_s: seconds.len(),
            channels_live: tally.live,
            offered_per_s: whole.offered_per_s,
            delivered_per_s: whole.delivered_per_s,
            commits_per_s: rate(seconds, |second| second.commits),
            births_per_s: rate(seconds, |second| second.births),
            deaths_per_s: rate(seconds, |second| second.deaths),
            sends_failed: whole.sends_failed,
            timed_messages: all.count(),
            never_delivered: all.never_ended(),
            violations: tally.violations
                + run.judgments.iter().map(|judgment| judgment.violations()).sum::<u64>(),
            faults: run.faults.len(),
            faults_planned: run.faults_planned,
            availability: run.availability.clone(),
            elections: run.counters.elections,
            deliver_p50_ms: whole.p50_ms,
            deliver_p99_ms: whole.p99_ms,
            deliver_p999_ms: all.quantile_ms(0.999),
            deliver_max_ms: whole.max_ms,
            worst_window_p99_ms: worst_window(&waits),
            bystander_p99_ms: bystanders,
            longest_stall_ms: highest(of_nodes().map(|fault| fault.stall_ms)),
            settled_p99_ms: settled,
            stall_ms_by_kind: highest_by_kind(&fault_log, |fault| fault.stall_ms),
            resume_p99_ms: tally.resume.quantile_ms(0.99),
            backlog_max_ms: tally.backlog.quantile_ms(1.0),
            wake_p99_ms: tally.wake.quantile_ms(0.99),
            wake_backlog_max_ms: tally.wake_backlog.quantile_ms(1.0),
            wakes: tally.wake_backlog.count(),
            attach_p99_ms: attaches.quantile_ms(0.99),
            attach_max_ms: attaches.quantile_ms(1.0),
            attach_max_ms_by_kind: highest_by_kind(&fault_log, |fault| fault.attach_max_ms),
            restart_ms: highest(fault_log.iter().map(|fault| fault.restart_ms)),
            cold: crate::cold::Report::new(run.cold.as_ref(), &run.faults),
            capacity_per_s: highest(held.map(|step| Some(step.offered_per_s))),
            broker_cores: whole.broker_cores,
            broker_cpu_us_per_msg: whole.broker_cpu_us_per_msg,
            disk_bytes_per_msg: whole.disk_bytes_per_msg,
            device_bytes_per_msg: whole.device_bytes_per_msg,
            network_bytes_per_msg: whole.network_bytes_per_msg,
            zone_bytes_per_msg: zones::ZoneBytes::new(run),
            nodes_read: mean(of_nodes_only(usage), |usage| usage.nodes.into()),
            machine_cores: whole.machine_cores,
            machine_cpu_us_per_msg: ratio(
                whole.machine_cores.map(|cores| cores * 1e6),
                whole.delivered_per_s,
            ),
            busiest_machine_cores: whole.busiest_machine_cores,
            packets_per_msg: ratio(whole.packets_per_s, whole.delivered_per_s),
            broker_rss_bytes: whole.broker_rss_bytes,
            largest_node_rss_bytes: of_nodes_only(usage)
                .iter()
                .map(|usage| usage.largest_node_rss_bytes)
                .max(),
            rss_bytes_per_channel_replica: ratio(whole.broker_rss_bytes.map(|bytes| bytes as f64), replicas),
            broker_written_bytes_per_s: whole.broker_written_bytes_per_s,
            disk_bytes_held: whole.disk_bytes_held,
            generator_lag_p50_ms: Waits::sum(seconds.iter().map(|second| &second.lag)).quantile_ms(0.5),
            generator_lag_p99_ms: whole.generator_lag_p99_ms,
            generator_cores: whole.generator_cores,
            steal_cores: whole.steal_cores,
            stages: with_generator(&run.stages, seconds),
            classes: run
                .classes
                .iter()
                .cloned()
                .zip((0..).map(|class| ClassReport::new(seconds, class)))
                .collect(),
            fault_log,
            placement: run.placement.clone(),
            steps,
            calls: tally.calls.clone(),
            counters: run.counters.change.clone(),
            counters_at_end: run.counters.at_end.clone(),
            violation_examples: tally.examples.clone(),
            histories: run.judgments.clone(),
            series: (0..seconds.len()).map(one_second).collect(),
        }
    }
}

impl ClassReport {
    fn new(seconds: &[Second], class: usize) -> ClassReport {
        let waits = || seconds.iter().map(|second| &second.classes[class]);
        let all = Waits::sum(waits());
        let (p50_ms, p99_ms) = (all.quantile_ms(0.5), all.quantile_ms(0.99));
        ClassReport {
            timed_messages: all.count(),
            p50_ms,
            p99_ms,
            worst_window_p99_ms: worst_window(waits()),
        }
    }
}

impl FaultReport {
    /// A fault answers for every wait until it is over and the next has begun, because the return of a
    /// node can stall messages too.
    fn new(fault: &Record, run: &Measurements, waits: &[Waits]) -> FaultReport {
        let next =
            run.faults.iter().find(|next| next.began > fault.began).map_or(Moment::NEVER, |next| next.began);
        let second = |at: Moment| at.since(run.start).as_secs() as usize;
        let first = second(fault.began - LEAD);
        let over = fault.rested.filter(|_| fault.kind.changes_members()).or(fault.recovered);
        let over = second(over.unwrap_or(Moment::NEVER)) + 1;
        let end = second(next - LEAD).max(over);
        let attaches = run.tally.seconds.iter().take(end).skip(first).map(|second| &second.attaches);
        let settled = nearest_second(fault.began.since(run.start) + run.settle);
        let millis = |duration: Duration| duration.as_micros() as f64 / 1000.0;
        FaultReport {
            kind: fault.kind,
            what: fault.what.clone(),
            at_s: millis(fault.began.since(run.start)).round() / 1000.0,
            lag_entries: fault.lag_entries,
            stall_ms: Waits::sum(waits.iter().take(end).skip(first)).quantile_ms(1.0),
            attach_max_ms: Waits::sum(attaches).quantile_ms(1.0),
            restart_ms: fault.restart.map(millis),
            whole_after_ms: fault.recovered.map(|recovered| millis(recovered.since(fault.began))),
            at_rest_after_ms: fault.rested.map(|rested| millis(rested.since(fault.began))),
            worst_window_p99_ms: worst_window(waits.iter().take(end).skip(first)),
            settled_p99_ms: worst_window(waits.iter().take(second(next - LEAD)).skip(settled)),
        }
    }
}

impl Period {
    fn new(at_s: usize, seconds: &[Second], waits: &[Waits], usage: &[Usage]) -> Period {
        let all = Waits::sum(waits);
        let generator_cores = mean(usage, |usage| usage.generator_cpu_s);
        let usage = of_nodes_only(usage);
        let metered = if usage.iter().any(|usage| usage.machine_cpu_s > 0.0) { usage } else { &[] };
        let delivered_per_s = rate(seconds, |second| second.delivered);
        let per_msg = |figure: fn(&Usage) -> f64| {
            mean(usage, figure)
                .filter(|&per_s| per_s > 0.0 && delivered_per_s > 0.0)
                .map(|per_s| per_s / delivered_per_s)
        };
        Period {
            at_s,
            stages: Stages::new(),
            offered_per_s: rate(seconds, |second| second.offered),
            delivered_per_s,
            sends_failed: seconds.iter().map(|second| second.failed).sum(),
            p50_ms: all.quantile_ms(0.5),
            p99_ms: all.quantile_ms(0.99),
            max_ms: all.quantile_ms(1.0),
            delivered_max_ms: all.longest_ended_ms(),
            bystander_p99_ms: Waits::sum(seconds.iter().map(|second| &second.bystanders)).quantile_ms(0.99),
            generator_lag_p99_ms: Waits::sum(seconds.iter().map(|second| &second.lag)).quantile_ms(0.99),
            generator_cores,
            broker_cores: mean(usage, |usage| usage.broker_cpu_s),
            steal_cores: mean(usage, |usage| usage.steal_s),
            broker_cpu_us_per_msg: per_msg(|usage| usage.broker_cpu_s * 1e6),
            disk_bytes_per_msg: per_msg(|usage| usage.broker_written_bytes as f64),
            device_bytes_per_msg: per_msg(|usage| usage.device_written_bytes as f64),
            network_bytes_per_msg: per_msg(|usage| usage.network_bytes as f64),
            machine_cores: mean(metered, |usage| usage.machine_cpu_s),
            busiest_machine_cores: mean(metered, |usage| usage.busiest_machine_cpu_s),
            packets_per_s: mean(metered, |usage| usage.packets as f64),
            broker_rss_bytes: usage.iter().map(|usage| usage.broker_rss_bytes).max(),
            broker_written_bytes_per_s: mean(usage, |usage| usage.broker_written_bytes as f64),
            disk_bytes_held: usage.last().map(|usage| usage.disk_bytes),
            index_bytes: usage.last().map(|usage| usage.index_bytes),
        }
    }
}

/// The highest p99 of any ten seconds in a row, or of all if there are fewer.
fn worst_window<'a>(seconds: impl IntoIterator<Item = &'a Waits>) -> Option<f64> {
    let seconds = Vec::from_iter(seconds);
    let windows = seconds.windows(seconds.len().clamp(1, WINDOW_SECONDS));
    highest(windows.map(|window| Waits::sum(window.iter().copied()).quantile_ms(0.99)))
}

/// The nodes' stages, the generator's, and the whole wait.
fn with_generator(of_nodes: &Stages, seconds: &[Second]) -> Stages {
    let own = [
        ("generator", Waits::sum(seconds.iter().map(|second| &second.lag))),
        ("client_read", Waits::sum(seconds.iter().map(|second| &second.client_read))),
        ("whole", Waits::sum(seconds.iter().flat_map(|second| &second.classes))),
    ];
    let own = own.iter().filter_map(|(name, waits)| Some(((*name).to_owned(), StageTimes::of_waits(waits)?)));
    own.chain(of_nodes.clone()).collect()
}

fn nearest_second(time: Duration) -> usize {
    time.as_secs_f64().round() as usize
}

/// Nothing, if only the generator was read.
fn of_nodes_only(usage: &[Usage]) -> &[Usage] {
    if usage.iter().any(|usage| usage.nodes > 0) { usage } else { &[] }
}

fn highest(figures: impl Iterator<Item = Option<f64>>) -> Option<f64> {
    figures.flatten().reduce(f64::max)
}

/// The highest value of a figure for each kind of fault that has one.
fn highest_by_kind(
    faults: &[FaultReport],
    figure: fn(&FaultReport) -> Option<f64>,
) -> BTreeMap<FaultKind, f64> {
    let mut by_kind = BTreeMap::new();
    for fault in faults {
        if let Some(value) = figure(fault) {
            let highest = by_kind.entry(fault.kind).or_insert(value);
            *highest = value.max(*highest);
        }
    }
    by_kind
}

fn rate(seconds: &[Second], count: impl Fn(&Second) -> u64) -> f64 {
    seconds.iter().map(count).sum::<u64>() as f64 / seconds.len() as f64
}

fn mean(usage: &[Usage], figure: impl Fn(&Usage) -> f64) -> Option<f64> {
    (!usage.is_empty()).then(|| usage.iter().map(figure).sum::<f64>() / usage.len() as f64)
}

#[cfg(test)]
mod tests;
mod zones;
