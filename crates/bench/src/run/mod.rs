//! One run from start to end: the cluster, its topics, the workers, the faults, and the judging.
//!
//! Ctrl-C needs no handling here. However this process ends, its nodes and their data go with it.

mod conductor;
mod meeting;
mod setup;
mod watchers;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use runnel_check::history::Event;

use crate::cluster::LocalCluster;
use crate::cluster::slow_disks::SlowDisks;
use crate::cold::Cold;
use crate::faults::network::Network;
use crate::faults::{Director, Disturbance, Plan};
use crate::machine::{self, CoreSplit};
use crate::progress::Display;
use crate::report::Measurements;
use crate::scenario::{FaultKind, Generator, Scenario};
use crate::traffic::Share;
use crate::{light, load};
use conductor::Conductor;
use watchers::Watchers;

#[derive(Clone, Debug)]
pub enum Brokers {
    /// Nodes are started for the run. Their logs may be kept in a folder.
    Local {
        binary: PathBuf,
        logs: Option<PathBuf>,
    },
    Servers(Vec<String>),
}

#[derive(Clone, Debug)]
pub struct Options {
    pub brokers: Brokers,
    pub seed: u64,
    pub history: Option<PathBuf>,
    pub part: Share,
    pub start_at: Option<SystemTime>,
    /// The name under which the parts agree on a start.
    pub meet: Option<String>,
}

pub fn measure(scenario: Scenario, options: Options) -> Result<Measurements> {
    let plan = Arc::new(Plan::new(&scenario, options.seed));
    let local = matches!(options.brokers, Brokers::Local { .. });
    ensure!(
        local || plan.of_nodes.is_empty(),
        "faults of nodes need a cluster of the run's own; with --servers, drop them by \
         --set 'faults=[]' --set 'draw.kinds=[\"kill_agents\"]'"
    );
    ensure!(!local || scenario.outside.is_empty(), "`outside` faults need --servers");
    ensure!(
        scenario.consoles == 0 || (local && plan.of_nodes.is_empty() && !scenario.tls),
        "`consoles` needs a cluster of the run's own, without TLS or faults of nodes"
    );
    ensure!(local || !scenario.judges_availability, "with --servers, give --set judges_availability=false");
    ensure!(local || scenario.cold.is_none(), "`cold` needs a cluster of the run's own");
    ensure!(local || !scenario.access_tokens, "`access_tokens` needs a cluster of the run's own");
    let is_light = scenario.generator == Generator::Light;
    ensure!(!is_light || options.history.is_none(), "--history needs --set generator=library");
    let has_partitions = plan.of_nodes.iter().map(|fault| fault.kind).any(FaultKind::hits_network);
    // In a network of its own, the bytes that the operating system counts are all the run's.
    let is_apart = has_partitions || local && is_light && Network::check_permission().is_ok();
    let network = is_apart.then(Network::enter).transpose()?;
    let brokers = if local { scenario.cores.brokers } else { 0 };
    let cores = CoreSplit::new(&machine::available_cores()?, brokers, scenario.cores.generator);
    let agents = options.part.items(scenario.agents as u64).count();
    ensure!(agents >= 2, "each part needs at least 2 agents");
    let open_files = machine::raise_open_file_limit();
    // Several parts on one machine would all choose the same cores.
    if local {
        machine::pin_thread(&cores.generator)?;
    }

    let mut display = Display::new();
    display.show("starting", 0, 1, scenario.name.clone());
    let has_slow_disks =
        scenario.disk_mib_per_s != 0 || plan.of_nodes.iter().any(|fault| fault.kind.slows_disk());
    let slow_disks =
        (has_slow_disks || !scenario.read_delay().is_zero()).then(SlowDisks::build).transpose()?;
    if let Some(disks) = &slow_disks {
        disks.cap_writes(None, scenario.disk_mib_per_s)?;
    }
    let cluster = setup::start_cluster(&scenario, &options, &cores, slow_disks.as_ref())?;
    let stage = Arc::new(setup::set_stage(scenario, &options, cluster.as_ref(), slow_disks)?);
    let connections = (agents * stage.description.members.len()) as u64;
    ensure!(
        connections < open_files,
        "the agents need {connections} connections; raise `ulimit -Hn` above that"
    );

    let cold = stage.scenario.cold.as_ref().zip(cluster.as_ref()).map(|(spec, cluster)| {
        display.show("storing", 0, 1, "cold conversations".into());
        Cold::start(spec, &stage, cluster, cores.generator.len())
    });
    let cold = cold.transpose()?;

    let disturbance = Arc::new(Disturbance::new(&stage.description));
    let threads = cores.generator.len().min(agents / 2);
    // The threads share their cores. One that was tied to the core with the disk's interrupts would starve.
    let workers = options.part.divide(threads as u64).map(|share| {
        let (stage, plan, disturbance) = (stage.clone(), plan.clone(), disturbance.clone());
        thread::Builder::new().name(format!("load-{}", share.index)).spawn(move || {
            match stage.scenario.generator {
                Generator::Library => load::work(stage, &plan, disturbance, share),
                Generator::Light => light::work(stage, disturbance, share),
            }
        })
    });
    let workers = workers.collect::<Result<_, _>>()?;
    let http: Vec<_> =
        cluster.iter().flat_map(|cluster| cluster.nodes().filter_map(|node| cluster.http(node))).collect();
    let watchers = (!http.is_empty()).then(|| Watchers::start(http, stage.scenario.consoles)).transpose()?;
    let director = cluster
        .map(|cluster| Director::new(cluster, network, stage.clone(), disturbance.clone(), &plan.of_nodes));
    let mut conductor = Conductor {
        stage: &stage,
        plan: &plan,
        options: &options,
        disturbance: &disturbance,
        workers,
        director,
        display,
    };
    let outcome = conductor.conduct(&cores).and_then(|mut measurements| {
        if let Some((cold, director)) = cold.zip(conductor.director.as_ref()) {
            let seen = measurements.cold.insert(cold.finish(&director.cluster)?);
            seen.violations.drain(..).for_each(|violation| measurements.tally.violation(violation));
        }
        Ok(measurements)
    });
    let watched = watchers.map_or(Ok(()), Watchers::stop);
    let Conductor { mut director, mut display, .. } = conductor;
    let outcome = outcome.and_then(|mut measurements| {
        // A run that has failed already may have no whole cluster left.
        if let Some(director) =
            director.as_mut().filter(|_| !plan.of_nodes.is_empty() && measurements.tally.violations == 0)
        {
            display.show("comparing", 0, 1, "replicas".into());
            machine::pin_thread(&[&cores.brokers[..], &cores.generator].concat())?;
            let wrong = director.cluster.end_and_compare(
                &std::env::current_exe()?,
                director.damaged,
                stage.scenario.limits.patience,
            )?;
            wrong.into_iter().for_each(|violation| measurements.tally.violation_of_cluster(violation));
        }
        Ok(measurements)
    });
    if let (Some(director), Brokers::Local { logs: Some(folder), .. }) = (director, &options.brokers) {
        keep_logs(&director.cluster, folder)
            .with_context(|| format!("copying logs to {}", folder.display()))?;
    }
    let mut measurements = outcome?;
    watched?;

    if let (Some(writer), Some(path)) = (&stage.history, &options.history) {
        display.show("judging", 0, 1, path.display().to_string());
        writer.record(&Event::End { at: stage.clock.now().into() });
        writer.flush().with_context(|| format!("writing {}", path.display()))?;
        if local {
            machine::pin_thread(&[cores.brokers, cores.generator].concat())?;
        }
        measurements.judgments.push(runnel_check::check_files(&[path])?);
    }
    Ok(measurements)
}

fn keep_logs(cluster: &LocalCluster, folder: &Path) -> Result<()> {
    fs::create_dir_all(folder)?;
    for log in cluster.all_nodes().map(|node| cluster.log(node)) {
        fs::copy(&log, folder.join(log.strip_prefix(cluster.root())?))?;
    }
    Ok(())
}
