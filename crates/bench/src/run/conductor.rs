//! Takes the workers through a run's phases, and meanwhile reads the machine once a second.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, bail};
use humantime_serde::re::humantime::format_rfc3339_millis;
use runnel_check::history::Event;
use runnel_client::NodeId;

use super::{Options, meeting};
use crate::cluster::probe::Survey;
use crate::cluster::secured;
use crate::faults::{Director, Disturbance, Plan, availability, outside};
use crate::machine::CoreSplit;
use crate::measure::stages::{self, Stages};
use crate::measure::{Meter, Tally, Usage};
use crate::progress::Display;
use crate::report::{Counters, Measurements};
use crate::stage::Stage;
use crate::time::{Moment, Schedule};

const POLL: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);
/// Long enough for every worker to learn the schedule before the first arrival is due.
const NOTICE: Duration = Duration::from_millis(200);

pub struct Conductor<'a> {
    pub stage: &'a Stage,
    pub plan: &'a Plan,
    pub options: &'a Options,
    pub disturbance: &'a Disturbance,
    pub workers: Vec<JoinHandle<Result<Tally>>>,
    /// Of a local cluster.
    pub director: Option<Director>,
    pub display: Display,
}

/// What was seen of the nodes in the measured time.
struct Readings {
    usage: Vec<Usage>,
    first: Survey,
    last: Survey,
}

impl Conductor<'_> {
    pub fn conduct(&mut self, cores: &CoreSplit) -> Result<Measurements> {
        let (stage, plan, scenario) = (self.stage, self.plan, &self.stage.scenario);
        let standing = scenario.classes.values().map(|class| self.options.part.items(class.channels).count());
        let standing = standing.sum::<usize>() as u64;
        self.preload(standing)?;
        let schedule = self.schedule()?;
        stage.schedule.set(schedule).expect("a run has one schedule");

        let addresses = self.addresses()?;
        let folders = self
            .director
            .as_ref()
            .map(|it| (1..=scenario.all_nodes() as u32).map(|node| it.cluster.folder(NodeId(node))));
        let meter = Meter::new(folders.into_iter().flatten().collect());
        // Every part would get the same counters, and a thousand questions at once would show in the waits.
        let counted = if self.options.part.index == 0 { &addresses[..] } else { &[] };
        self.director.iter().for_each(Director::publish_faults);
        let (readings, mut faults, availability, stages_by_second) = thread::scope(|scope| {
            let judge =
                scenario.judges_availability.then(|| scope.spawn(|| availability::judge(stage, &schedule)));
            let observer = scope.spawn(|| outside::observe(stage, &schedule, self.disturbance, &addresses));
            let timer =
                scenario.stages_each_second.then(|| scope.spawn(|| time_stages(stage, &schedule, counted)));
            let faults = self.director.as_mut().map(|it| scope.spawn(|| it.run(&plan.of_nodes, &schedule)));
            let readings = watch(stage, &schedule, counted, meter, &mut self.display);
            self.display.show("healing", 0, 1, String::new());
            faults.map_or(Ok(()), |faults| faults.join().expect("the director does not panic"))?;
            let availability =
                judge.map(|judge| judge.join().expect("the judge does not panic")).transpose()?;
            let stages =
                timer.map(|timer| timer.join().expect("a survey does not panic")).unwrap_or_default();
            anyhow::Ok((
                readings,
                observer.join().expect("the observer does not panic"),
                availability,
                stages,
            ))
        })?;
        let unhealed = if self.director.is_none() { self.await_servers(&addresses) } else { None };

        let mut tally = self.read_back(standing)?;
        faults.extend(plan.agent_records(&schedule));
        let mut restarted = BTreeSet::new();
        if let Some(director) = &mut self.director {
            director.check_nodes()?;
            faults.append(&mut director.records);
            restarted.append(&mut director.restarted);
            director.violations.drain(..).rev().for_each(|violation| tally.violation_of_cluster(violation));
        }
        unhealed.into_iter().for_each(|violation| tally.violation_of_cluster(violation));
        let availability = availability.map(|(judged, violations)| {
            violations.into_iter().for_each(|violation| tally.violation_of_cluster(violation));
            judged
        });
        faults.sort_by_key(|fault| fault.began);
        Ok(Measurements {
            scenario: scenario.name.clone(),
            seed: stage.seed,
            parts: self.options.part.count,
            part: self.options.part.index,
            nodes: stage.description.members.len(),
            zones: scenario.zones,
            agents: scenario.agents,
            cores: (cores.brokers.len(), cores.generator.len()),
            classes: scenario.classes.keys().cloned().collect(),
            steps: scenario.steps.len(),
            held_p99: scenario.limits.held_p99,
            settle: scenario.limits.settle,
            start: schedule.start,
            faults_planned: plan.of_nodes.len() + plan.of_agents.len() + scenario.outside.len(),
            faults,
            placement: self.director.as_mut().and_then(|director| director.placement.take()),
            tally,
            cold: None,
            counters: counters(&readings.first, &readings.last, &restarted),
            stages: stages::between(&readings.first, &readings.last),
            stages_by_second,
            usage: readings.usage,
            judgments: vec![],
            availability,
        })
    }

    fn preload(&mut self, channels: u64) -> Result<()> {
        let progress = &self.stage.progress;
        while progress.workers_prepared.load(Relaxed) < self.workers.len() {
            let done = progress.chores.load(Relaxed);
            self.display.show("preloading", done, channels, format!("{done} channels"));
            if let Some(failed) = self.workers.iter().position(JoinHandle::is_finished) {
                join(self.workers.swap_remove(failed))?;
            }
            if let Some(director) = &mut self.director {
                director.check_nodes()?;
                if let Some(violation) = director.violations.first() {
                    bail!("while preloading, {violation}");
                }
            }
            thread::sleep(POLL);
        }
        progress.chores.store(0, Relaxed);
        Ok(())
    }

    fn schedule(&self) -> Result<Schedule> {
        let warm_up = match (self.options.start_at, &self.options.meet) {
            (None, None) => self.stage.clock.now() + NOTICE,
            (None, Some(name)) => meeting::meet(self.stage, name, self.options.part.count)?,
            (Some(time), _) => {
                time.duration_since(SystemTime::now() + NOTICE)
                    .context("preloading went on beyond --start-at")?;
                Moment(0) + time.duration_since(SystemTime::UNIX_EPOCH)?
            }
        };
        let start = warm_up + self.stage.scenario.warm_up;
        if self.director.is_none() {
            self.display.say(&format!("the measured time begins at {}", format_rfc3339_millis(start.into())));
        }
        Ok(Schedule { warm_up, start, end: start + self.stage.scenario.measure })
    }

    fn addresses(&self) -> Result<Vec<SocketAddr>> {
        self.stage.description.members.iter().map(|member| secured::resolve(&member.address)).collect()
    }

    /// Whoever harms somebody else's cluster must heal it too. Returns a violation if it is not whole.
    fn await_servers(&self, addresses: &[SocketAddr]) -> Option<String> {
        let (clock, patience) = (self.stage.clock, self.stage.scenario.limits.patience);
        // The last messages must not be measured while every part asks every node.
        thread::sleep(SECOND);
        let give_up = clock.now() + patience;
        while let Some(reason) = Survey::take(addresses).unready() {
            if clock.now() > give_up {
                return Some(format!("the cluster is not whole {patience:?} after the load: {reason}"));
            }
            thread::sleep(SECOND);
        }
        self.stage.record(|| Event::Healed { at: clock.now().into() });
        None
    }

    fn read_back(&mut self, channels: u64) -> Result<Tally> {
        let progress = &self.stage.progress;
        self.stage.healed.store(true, Relaxed);
        while !self.workers.iter().all(JoinHandle::is_finished) {
            let (done, violations) = (progress.chores.load(Relaxed), progress.violations.load(Relaxed));
            self.display.show(
                "reading back",
                done,
                channels,
                format!("{done} channels, {violations} violations"),
            );
            thread::sleep(POLL);
        }
        let tallies = self.workers.drain(..).map(join).collect::<Result<Vec<_>>>()?;
        Ok(tallies.into_iter().reduce(Tally::plus).expect("there is a worker"))
    }
}

fn join(worker: JoinHandle<Result<Tally>>) -> Result<Tally> {
    worker.join().map_err(|_| anyhow!("a thread of the load panicked"))?
}

/// Returns at the end of the measured time.
fn watch(
    stage: &Stage,
    schedule: &Schedule,
    nodes: &[SocketAddr],
    mut meter: Meter,
    display: &mut Display,
) -> Readings {
    let sleep_until = |at: Moment| thread::sleep(at.since(stage.clock.now()));
    let mut delivered = stage.progress.delivered.load(Relaxed);
    let mut show = |phase, done: u64, total: Duration| {
        let earlier = std::mem::replace(&mut delivered, stage.progress.delivered.load(Relaxed));
        let violations = stage.progress.violations.load(Relaxed);
        let message = format!("{} delivered/s, {violations} violations", delivered - earlier);
        display.show(phase, done, total.as_secs(), message);
    };
    let mut read = || meter.read(&stage.pids.lock().expect("no holder panics").clone());
    for second in 1..=stage.scenario.warm_up.as_secs() {
        sleep_until(schedule.warm_up + SECOND * second as u32);
        show("warming up", second, stage.scenario.warm_up);
    }
    sleep_until(schedule.start);
    read();
    let first = Survey::take(nodes);
    let mut usage = vec![];
    for second in 1..=stage.scenario.measure.as_secs() {
        sleep_until(schedule.start + SECOND * second as u32);
        // Several parts may share a machine, and each would count its stolen time.
        usage.extend(
            read().map(|usage| Usage { steal_s: if usage.nodes > 0 { usage.steal_s } else { 0.0 }, ..usage }),
        );
        show("measuring", second, stage.scenario.measure);
    }
    Readings { usage, first, last: Survey::take_of_members(nodes) }
}

/// The nodes' stages in each second of the measured time.
fn time_stages(stage: &Stage, schedule: &Schedule, nodes: &[SocketAddr]) -> Vec<Stages> {
    let survey_at = |second: u64| {
        thread::sleep((schedule.start + SECOND * second as u32).since(stage.clock.now()));
        Survey::take(nodes)
    };
    let mut last = survey_at(0);
    let time_second = |second| stages::between(&std::mem::replace(&mut last, survey_at(second)), &last);
    (1..=stage.scenario.measure.as_secs()).map(time_second).collect()
}

/// Adds up the nodes that answered at the end. One that was restarted counts from then.
fn counters(first: &Survey, last: &Survey, restarted: &BTreeSet<NodeId>) -> Counters {
    let mut counters = Counters::default();
    for status in last.statuses() {
        let earlier =
            first.statuses().find(|it| it.node == status.node && !restarted.contains(&NodeId(it.node)));
        for (name, &value) in &status.counters {
            let base = earlier.and_then(|earlier| earlier.counters.get(name)).copied().unwrap_or(0);
            *counters.change.entry(name.clone()).or_default() += value as i64 - base as i64;
            *counters.at_end.entry(name.clone()).or_default() += value;
        }
    }
    let (earlier, later) = (terms(first), terms(last));
    counters.elections =
        later.iter().map(|(shard, term)| term.saturating_sub(*earlier.get(shard).unwrap_or(term))).sum();
    counters
}

/// The highest term of each shard.
fn terms(survey: &Survey) -> BTreeMap<u32, u64> {
    let mut terms = BTreeMap::new();
    for replica in survey.statuses().flat_map(|status| &status.replicas) {
        let term: &mut u64 = terms.entry(replica.shard).or_default();
        *term = replica.term.max(*term);
    }
    terms
}
