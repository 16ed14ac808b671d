//! A report for people. It leaves out the series and the nodes' counters, which the JSON has.

use std::fmt::{self, Formatter};

use indicatif::{BinaryBytes, HumanCount};

use super::Report;
use crate::faults::{NodeShare, Placement};
use crate::measure::NEVER_MS;

/// Above this p99 of the generator's lag, the summary warns that the run measured the generator.
const TOLERABLE_LAG_MS: f64 = 10.0;
/// In the order in which a message passes them. Those that are indented are parts of the one above.
const STAGES: [&str; 10] = [
    "generator",
    "socket",
    "mailbox",
    "commit",
    "  log_queue",
    "  log_sync",
    "  step",
    "output",
    "client_read",
    "whole",
];

impl fmt::Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Report { scenario, seed, nodes, agents, measured_s, .. } = self;
        writeln!(
            f,
            "{scenario}, seed {seed}: {nodes} nodes, {agents} agent servers, {measured_s} s measured\n"
        )?;
        self.write_load(f)?;
        self.cold.fmt(f)?;
        self.write_machine(f)?;
        self.write_placement(f)?;
        self.write_tables(f)?;
        let calls = self.calls.iter().map(|(kind, &calls)| format!("{kind} {}", HumanCount(calls)));
        writeln!(f, "\nCalls, preloading and read-back included: {}", calls.collect::<Vec<_>>().join("; "))?;
        for history in &self.histories {
            writeln!(f, "\nHistory: {history}")?;
        }
        for example in &self.violation_examples {
            write!(f, "\n{example}")?;
        }
        match self.violations {
            0 => write!(f, "\nNo violation."),
            violations => write!(f, "\nFAILED: {violations} violations."),
        }
    }
}

impl Report {
    fn write_load(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (offered, delivered) = (count(self.offered_per_s), count(self.delivered_per_s));
        let (failed, never) = (self.sends_failed, self.never_delivered);
        row(
            f,
            "messages",
            format!("{offered}/s offered, {delivered}/s delivered; {failed} failed, {never} never came"),
        )?;
        let (live, births, deaths) =
            (count(self.channels_live as f64), count(self.births_per_s), count(self.deaths_per_s));
        row(f, "channels", format!("{live} live, {births} births/s, {deaths} deaths/s"))?;
        let waits = [
            ("p50", self.deliver_p50_ms),
            ("p99", self.deliver_p99_ms),
            ("p99.9", self.deliver_p999_ms),
            ("longest", self.deliver_max_ms),
        ];
        times(f, "delivery", &waits)?;
        times(
            f,
            "worst 10 s",
            &[
                ("p99", self.worst_window_p99_ms),
                ("settled p99", self.settled_p99_ms),
                ("bystanders' p99", self.bystander_p99_ms),
            ],
        )?;
        times(f, "attach", &[("p99", self.attach_p99_ms), ("longest", self.attach_max_ms)])?;
        times(f, "resume", &[("p99", self.resume_p99_ms), ("longest whole backlog", self.backlog_max_ms)])?;
        times(
            f,
            "after pause",
            &[("p99", self.wake_p99_ms), ("longest whole backlog", self.wake_backlog_max_ms)],
        )?;
        row(
            f,
            "faults",
            format!("{} of {} planned, {} elections", self.faults, self.faults_planned, self.elections),
        )?;
        let Some(judged) = &self.availability else { return Ok(()) };
        let (served, named) = (judged.service_beside_a_fault, judged.outages_named);
        row(
            f,
            "availability",
            format!("{served} checks of service beside a fault, {named} of status in an outage"),
        )
    }

    fn write_machine(&self, f: &mut Formatter<'_>) -> fmt::Result {
        times(
            f,
            "generator",
            &[("lag p50", self.generator_lag_p50_ms), ("lag p99", self.generator_lag_p99_ms)],
        )?;
        if self.generator_lag_p99_ms.is_some_and(|lag| lag > TOLERABLE_LAG_MS) {
            row(
                f,
                "",
                "the generator fell behind, and the waits include that; give it more cores".to_owned(),
            )?;
        }
        let (Some(brokers), Some(generator)) = (self.broker_cores, self.generator_cores) else {
            return Ok(());
        };
        let (of_brokers, of_generator, steal) =
            (self.cores_for_brokers, self.cores_for_generator, self.steal_cores);
        let of_brokers = if of_brokers > 0 { format!(" of {of_brokers}") } else { String::new() };
        let cores = format!("brokers {brokers:.2}{of_brokers}, generator {generator:.2} of {of_generator}");
        row(f, "cores", format!("{cores}, stolen {:.2}", steal.unwrap_or_default()))?;
        if let Some(micros) = self.broker_cpu_us_per_msg {
            row(f, "broker CPU", format!("{micros:.1} µs a message"))?;
            let [disk, device, network] =
                [self.disk_bytes_per_msg, self.device_bytes_per_msg, self.network_bytes_per_msg]
                    .map(|it| figure(it, 0));
            row(
                f,
                "bytes",
                format!("{disk} written, {device} to the device and {network} on the network, for a message"),
            )?;
        }
        if let Some(bytes) = &self.zone_bytes_per_msg {
            row(f, "between zones", bytes.to_string())?;
        }
        if let (Some(micros), Some(busiest), Some(packets)) =
            (self.machine_cpu_us_per_msg, self.busiest_machine_cores, self.packets_per_msg)
        {
            let text = format!(
                "{micros:.0} µs and {packets:.1} packets a message, {busiest:.2} cores on the busiest"
            );
            row(f, "machines", text)?;
        }
        let bytes = |bytes: Option<u64>| BinaryBytes(bytes.unwrap_or_default());
        let (all, largest) = (bytes(self.broker_rss_bytes), bytes(self.largest_node_rss_bytes));
        let each = count(self.rss_bytes_per_channel_replica.unwrap_or_default());
        row(f, "memory", format!("{all} in all, {largest} in the largest node, {each} B a channel replica"))?;
        let written = bytes(self.broker_written_bytes_per_s.map(|bytes| bytes as u64));
        row(f, "disk", format!("{} held, {written}/s written", bytes(self.disk_bytes_held)))
    }

    fn write_placement(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Some(Placement { replicas_moved, replicas_moved_least, nodes }) = &self.placement else {
            return Ok(());
        };
        row(f, "moves", format!("{replicas_moved} replicas; no fewer than {replicas_moved_least} would do"))?;
        let range = |figure: fn(&NodeShare) -> Option<f64>, digits: usize| {
            let extreme = |pick| nodes.iter().filter_map(figure).reduce(pick).unwrap_or_default();
            format!("{:.digits$} to {:.digits$}", extreme(f64::min as fn(f64, f64) -> f64), extreme(f64::max))
        };
        let (replicas, leads) =
            (range(|it| Some(it.replicas as f64), 0), range(|it| Some(it.leads as f64), 0));
        let (count, cores) = (nodes.len(), range(|it| it.cores, 2));
        row(
            f,
            "in the end",
            format!("{count} nodes with {replicas} replicas, leading {leads}, on {cores} cores"),
        )
    }

    fn write_tables(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let classes =
            self.classes.iter().filter(|(_, class)| class.timed_messages > 0).map(|(name, class)| {
                let timed = HumanCount(class.timed_messages).to_string();
                [name.clone(), timed, time(class.p50_ms), time(class.p99_ms), time(class.worst_window_p99_ms)]
            });
        table(f, ["class", "timed", "p50", "p99", "worst 10 s p99"], classes)?;
        let stages = STAGES.iter().filter_map(|&name| {
            let times = self.stages.get(name.trim_start())?;
            Some([
                name.to_owned(),
                time(Some(times.mean_ms)),
                time(Some(times.p50_ms)),
                time(Some(times.p99_ms)),
            ])
        });
        table(f, ["stage", "mean", "p50", "p99"], stages)?;
        let steps = self.steps.iter().map(|step| {
            let (offered, delivered) = (count(step.offered_per_s), count(step.delivered_per_s));
            let memory = step.broker_rss_bytes.map_or("-".to_owned(), |bytes| BinaryBytes(bytes).to_string());
            [
                format!("{offered}/s"),
                format!("{delivered}/s"),
                step.sends_failed.to_string(),
                time(step.p99_ms),
                memory,
                figure(step.broker_cpu_us_per_msg, 1),
                figure(step.disk_bytes_per_msg, 0),
                time(step.generator_lag_p99_ms),
                figure(step.steal_cores, 1),
            ]
        });
        table(
            f,
            ["step", "delivered", "failed", "p99", "memory", "µs", "disk B", "lag p99", "stolen"],
            steps,
        )?;
        let faults = self.fault_log.iter().map(|fault| {
            let (what, at) =
                (format!("{} {}", fault.kind.name(), fault.what), format!("{:.1} s", fault.at_s));
            let over =
                if fault.kind.changes_members() { fault.at_rest_after_ms } else { fault.whole_after_ms };
            let (stall, settled) = (time(fault.stall_ms), time(fault.settled_p99_ms));
            [what, at, stall, settled, time(fault.attach_max_ms), time(fault.restart_ms), time(over)]
        });
        table(f, ["fault", "at", "stall", "settled p99", "attach", "restart", "over after"], faults)
    }
}

pub fn row(f: &mut Formatter<'_>, label: &str, text: String) -> fmt::Result {
    writeln!(f, "  {label:<13}{text}")
}

/// Leaves out the figures that the run does not have, and the row if that is all of them.
pub fn times(f: &mut Formatter<'_>, label: &str, figures: &[(&str, Option<f64>)]) -> fmt::Result {
    let present = figures.iter().filter(|(_, millis)| millis.is_some());
    let parts: Vec<String> = present.map(|(name, millis)| format!("{name} {}", time(*millis))).collect();
    if parts.is_empty() { Ok(()) } else { row(f, label, parts.join(", ")) }
}

/// Writes a table whose first column is aligned left and the others right, or nothing if it has no rows.
fn table<const N: usize>(
    f: &mut Formatter<'_>,
    heading: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> fmt::Result {
    let rows: Vec<[String; N]> = [heading.map(String::from)].into_iter().chain(rows).collect();
    if rows.len() == 1 {
        return Ok(());
    }
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or_default();
    writeln!(f)?;
    for row in &rows {
        write!(f, "  {:<1$}", row[0], width(0))?;
        for (column, cell) in row.iter().enumerate().skip(1) {
            write!(f, "   {cell:>0$}", width(column))?;
        }
        writeln!(f)?;
    }
    Ok(())
}

fn time(millis: Option<f64>) -> String {
    match millis {
        None => "-".to_owned(),
        Some(NEVER_MS) => "infinite".to_owned(),
        Some(millis) if millis < 10.0 => format!("{millis:.2} ms"),
        Some(millis) if millis < 100.0 => format!("{millis:.1} ms"),
        Some(millis) => format!("{} ms", count(millis)),
    }
}

fn figure(number: Option<f64>, digits: usize) -> String {
    number.map_or("-".to_owned(), |number| format!("{number:.digits$}"))
}

pub fn count(number: f64) -> HumanCount {
    HumanCount(number.round() as u64)
}
