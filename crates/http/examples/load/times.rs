//! Where the time of a step goes: in a batch's request, in the nodes' stages, and in their threads.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use runnel_client::wire::Timing;

/// What the nodes have counted so far.
#[derive(Default)]
pub struct Totals {
    stages: BTreeMap<String, Timing>,
    /// For each thread that is alive: its name, and the nanoseconds for which it has run and has waited for a core.
    threads: BTreeMap<String, (String, [u64; 2])>,
}

impl Totals {
    /// The stages are of the nodes whose addresses are in `NODES`.
    pub async fn read(pids: &str) -> Totals {
        let mut totals = Totals::default();
        for node in std::env::var("NODES").unwrap_or_default().split_terminator(',') {
            let status = runnel_client::node_status(node, Duration::from_secs(10)).await.expect(node);
            let timings = status.timings.unwrap_or_default();
            let whole = timings.acknowledgment.map(|timing| ("acknowledgment".into(), timing));
            for (name, timing) in timings.stages.into_iter().chain(whole) {
                totals.stages.entry(name).or_default().add_between(&Timing::default(), &timing);
            }
        }
        let tasks = pids.lines().filter_map(|pid| fs::read_dir(format!("/proc/{pid}/task")).ok());
        for task in tasks.flatten().flatten() {
            let read = |file| fs::read_to_string(task.path().join(file)).unwrap_or_default();
            let (name, times) = (read("comm"), read("schedstat"));
            let mut times = times.split(' ').map(|time| time.parse().unwrap_or(0));
            let times = [(); 2].map(|()| times.next().unwrap_or(0));
            totals.threads.insert(task.path().display().to_string(), (name.trim().into(), times));
        }
        totals
    }

    pub fn print_since(&self, before: &Totals, seconds: f64) {
        let stages = self.stages.iter().filter_map(|(name, now)| {
            let mut timing = Timing::default();
            timing.add_between(before.stages.get(name).unwrap_or(&Timing::default()), now);
            let at = |share| timing.quantile(share).map(|time| time.as_secs_f64() * 1e3);
            Some(format!("{name} {:.1}/{:.0}", at(0.5)?, at(0.99)?))
        });
        println!("  stages, p50/p99: {}", Vec::from_iter(stages).join(" "));
        let mut by_name = BTreeMap::<&str, (usize, [f64; 2])>::new();
        for (task, (name, times)) in &self.threads {
            let (earlier, (count, cores)) =
                (before.threads.get(task).map_or([0; 2], |it| it.1), by_name.entry(name).or_default());
            *count += 1;
            (0..2).for_each(|at| cores[at] += times[at].saturating_sub(earlier[at]) as f64 / 1e9 / seconds);
        }
        let busy = by_name.iter().filter(|(_, (_, [ran, _]))| *ran >= 0.1);
        let threads =
            busy.map(|(name, (count, [ran, waited]))| format!("{count} {name} {ran:.1}/{waited:.1}"));
        println!("  threads, cores running/waiting for one: {}", Vec::from_iter(threads).join(" "));
    }
}

/// The nanoseconds that each batch took, as a whole and in each of the steps that its `Server-Timing` names.
#[derive(Default)]
pub struct Requests(BTreeMap<String, Vec<u64>>);

impl Requests {
    pub fn add(&mut self, whole: u64, server_timing: &str) {
        let steps = server_timing.split(", ").filter_map(|step| step.split_once(";dur="));
        let steps = steps.map(|(name, millis)| (name, (millis.parse::<f64>().unwrap() * 1e6) as u64));
        steps
            .chain([("whole", whole)])
            .for_each(|(name, time)| self.0.entry(name.into()).or_default().push(time));
    }

    pub fn print(self) {
        let steps = Vec::from_iter(self.0.into_iter().map(|(name, mut times)| {
            times.sort_unstable();
            let at = |percent: usize| times[(times.len() - 1) * percent / 100] as f64 / 1e6;
            format!("{name} {:.1}/{:.0}", at(50), at(99))
        }));
        if !steps.is_empty() {
            println!("  batches, p50/p99: {}", steps.join(" "));
        }
    }
}
