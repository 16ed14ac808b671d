//! `runnel bench readers`: many readers of server-sent events on one node of three, while the others take POSTs.
//!
//! At the end every reader must have exactly the messages that were acknowledged, at the positions that were given.

mod case;
mod load;
mod record;
mod report;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use humantime_serde::re::humantime::parse_duration;
use runnel_proto::NodeId;

use crate::cluster::streams::{Route, text};
use crate::cluster::{self, LocalCluster};
use crate::machine::{self, CoreSplit};
use crate::measure::{Waits, cpu_seconds, rss_bytes};
use case::Case;
use load::Writers;
use record::{Record, lock};
use report::{Latency, Node, Report};

const NODES: usize = 3;
const BROKER_CORES: usize = 22;
const GENERATOR_CORES: usize = 10;
/// Beside the readers': for the writers, and all else.
const OTHER_FILES: u64 = 1_100;
/// For a node to give back what it no longer needs, before its memory is read.
const SETTLE: Duration = Duration::from_secs(1);
const SAMPLE_EVERY: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(30);

/// See the module.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Who reads what
    case: Case,
    /// How many there are
    #[arg(long, value_name = "N", default_value_t = 15_000, value_parser = clap::value_parser!(u32).range(30..))]
    readers: u32,
    /// Multiply the rates of messages
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    rate: f64,
    /// How long the load runs before it is measured
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = parse_duration)]
    warm_up: Duration,
    /// How long it is measured
    #[arg(long, value_name = "DURATION", default_value = "40s", value_parser = parse_duration)]
    measure: Duration,
    /// Use TLS throughout
    #[arg(long)]
    tls: bool,
    /// Use TLS, and read over HTTP/2, with a connection for each reader
    #[arg(long)]
    http2: bool,
    /// Decides arrivals
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// End standard output with the report as one line of JSON
    #[arg(long)]
    json: bool,
    /// Run the nodes from another build of runnel
    #[arg(long, value_name = "PATH")]
    broker: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    ensure!(args.rate > 0.0 && !args.measure.is_zero(), "--rate and --measure must be above 0");
    let files = u64::from(args.readers) + OTHER_FILES;
    ensure!(machine::raise_open_file_limit() >= files, "this needs {files} open files; raise `ulimit -Hn`");
    let cores = CoreSplit::new(&machine::available_cores()?, BROKER_CORES, GENERATOR_CORES);
    machine::pin_thread(&cores.generator)?;
    let mut options =
        cluster::Options::new(args.broker.clone().map_or_else(std::env::current_exe, Ok)?, NODES)?;
    options.http = cluster::http_addresses(&options.addresses)?;
    (options.cores, options.tls) = (cores.brokers, args.tls || args.http2);
    let mut cluster = LocalCluster::start(options)?;
    cluster.wait_until_ready(PATIENCE)?;

    let report = measure(&args, &cluster)?;
    let json = if args.json { format!("{}\n", serde_json::to_string(&report)?) } else { String::new() };
    std::io::Write::write_all(&mut std::io::stdout(), format!("{report}\n{json}").as_bytes())?;
    Ok(if report.violations == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn measure(args: &Args, cluster: &LocalCluster) -> Result<Report> {
    let route =
        |node| Route { address: cluster.http(node).expect("all have it"), tls: cluster.tls(), http2: false };
    let pids: Vec<u32> = cluster.nodes().filter_map(|node| cluster.pid(node)).collect();
    let memory = || pids.iter().map(|&pid| rss_bytes(pid).unwrap_or(0));
    let (runtime, readers) = (tokio::runtime::Runtime::new()?, args.readers as usize);
    let mut classes = args.case.classes(readers);
    classes.iter_mut().for_each(|class| class.rate *= args.rate);
    let (record, first) = (Arc::new(Record::new(classes)), route(NodeId(1)));
    let writers = Arc::new(Writers::new(cluster.nodes().skip(1).map(route)));
    runtime.block_on(writers.create(record.channels.len())).context("creating the channels")?;

    thread::sleep(SETTLE);
    let mut nodes: Vec<_> = memory().map(|empty_bytes| Node { empty_bytes, ..Node::default() }).collect();
    let (began, reading) = (Instant::now(), Route { http2: args.http2, ..first.clone() });
    let stalled = runtime.block_on(load::open_readers(&record, &reading)).context("opening the readers")?;
    let opening_s = began.elapsed().as_secs_f64();
    thread::sleep(SETTLE);
    nodes.iter_mut().zip(memory()).for_each(|(node, bytes)| node.idle_bytes = bytes);

    let start = record.clock.now() + args.warm_up;
    let end = record.measured.get_or_init(|| start..start + args.measure).end;
    let writing = thread::spawn({
        let (record, runtime, seed) = (record.clone(), runtime.handle().clone(), args.seed);
        move || writers.run(&record, &runtime, seed, end)
    });
    thread::sleep(args.warm_up);
    let cpu =
        || pids.iter().chain([&std::process::id()]).map(|&pid| cpu_seconds(pid).unwrap_or(0.0)).collect();
    let (cpu_before, mut probes, mut peak_unwritten_bytes): (Vec<f64>, _, _) = (cpu(), Waits::default(), 0);
    while record.clock.now() < end {
        let began = Instant::now();
        runtime.block_on(get(&first, "/healthz"))?;
        probes.record(began.elapsed());
        nodes.iter_mut().zip(memory()).for_each(|(node, bytes)| node.peak_bytes = node.peak_bytes.max(bytes));
        if probes.count() % 10 == 0 {
            peak_unwritten_bytes =
                peak_unwritten_bytes.max(runtime.block_on(gauge(&first, "unwritten_bytes"))?);
        }
        thread::sleep(SAMPLE_EVERY);
    }
    let (spent, measured_s) = (record.clock.now().since(start).as_secs_f64(), args.measure.as_secs_f64());
    let cores: Vec<f64> =
        cpu().iter().zip(cpu_before).map(|(after, before)| (after - before) / spent).collect();
    nodes.iter_mut().zip(&cores).for_each(|(node, &cores)| node.cores = cores);
    let offered = writing.join().expect("the writers don't panic");

    let began = Instant::now();
    while record.differing() > 0 && began.elapsed() < PATIENCE {
        thread::sleep(SAMPLE_EVERY);
    }
    (0..record.differing())
        .for_each(|_| record.note_violation("a reader has not what was acknowledged".into()));
    let due = |class: usize| offered.posts[class] * record.classes[class].readers as u64;
    let waits: Vec<_> = (0..record.classes.len()).map(|class| record.waits(class, due(class))).collect();
    let all = Waits::sum(&waits);
    let by_class = record.classes.iter().zip(&waits).map(|(class, waits)| Latency::of(class.name, waits));
    let per_reader = |bytes: u64| bytes.saturating_sub(nodes[0].empty_bytes) / readers as u64;
    let examples = lock(&record.violations).clone();
    Ok(Report {
        case: args.case,
        protocol: if args.http2 {
            "HTTP/2"
        } else if args.tls {
            "HTTP/1.1 with TLS"
        } else {
            "HTTP/1.1"
        },
        readers,
        stalled: stalled.len(),
        opening_s,
        measured_s,
        posts_per_s: offered.posts.iter().sum::<u64>() as f64 / measured_s,
        events_per_s: all.count() as f64 / measured_s,
        waits: [Latency::of("all", &all)].into_iter().chain(by_class).collect(),
        probes: Latency::of("probes", &probes),
        generator_lag: Latency::of("generator lag", &offered.lag),
        idle_bytes_per_reader: per_reader(nodes[0].idle_bytes),
        peak_bytes_per_reader: per_reader(nodes[0].peak_bytes),
        nodes,
        peak_unwritten_bytes,
        cut: readers.saturating_sub(runtime.block_on(gauge(&first, "live_reads"))? as usize),
        generator_cores: cores[NODES],
        violations: examples.values().sum(),
        examples,
    })
}

async fn get(route: &Route, path: &str) -> Result<String> {
    let answer = route.connect().await?.ask(&format!("GET {path}"), &[], "").await?;
    ensure!(answer.status() == 200, "{path} answered {}", answer.status());
    text(answer).await
}

async fn gauge(route: &Route, name: &str) -> Result<u64> {
    let (page, name) = (get(route, "/metrics").await?, format!("runnel_http_{name} "));
    let value = page.lines().find_map(|line| line.strip_prefix(&name)).context("a metric is missing")?;
    Ok(value.parse::<f64>()? as u64)
}
