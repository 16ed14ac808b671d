//! `runnel dev`: a cluster to play with, each node its own process.
//!
//! It outlives the nodes that the user kills, and says when they go and come back. When it ends, so does
//! every node that runs on one of its folders, including one that the user restarted.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{self, Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use anyhow::{Context, Result, bail, ensure};
use runnel_bench::cluster::probe::{Survey, probe};
use runnel_bench::cluster::{self, LocalCluster, Options};
use runnel_proto::NodeId;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::demo;
use crate::output::{self, note, say};
use crate::serve::Settings;

const DEFAULT_PORT: u16 = 7400;
/// The `--port` that asks for any free ports.
const ANY_PORT: u16 = 0;
/// How far above the first node's port its console's is, unless there are more nodes than that.
const HTTP_OFFSET: u16 = 80;
const POLL: Duration = Duration::from_millis(50);
/// After this long without a whole cluster, the user is told what it waits for.
const SLOW_START: Duration = Duration::from_secs(10);
/// How long a node that the user restarted has to obey each signal.
const STOP_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How many nodes to start
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=250))]
    nodes: u16,
    // This keeps conversations across runs, which has no figure and no journal entry. It is off so that a
    // trial leaves nothing behind. Turn it on to develop against the same data for days.
    /// Keep the data in this folder, across runs with the same --nodes and --port. Without it the data
    /// is removed in the end
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The first node's port on 127.0.0.1. The others follow it, and HTTP is 80 above each. With 0,
    /// every node gets a free loopback address
    #[arg(long, default_value_t = DEFAULT_PORT, value_parser = clap::value_parser!(u16).range(0..=65_000))]
    port: u16,
    // This gains only something to look at, which has no figure and no journal entry. It is off because it
    // writes messages that nobody asked for. Turn it on to try the console.
    /// Add gentle traffic in a topic of its own, so that the console has something to show
    #[arg(long)]
    demo: bool,
    // This ends the cluster even if its test runner dies without a teardown. The gain was not measured. It is
    // off because the cluster would stop at once if started without standard input. Turn it on in fixtures
    // (journal 270).
    /// For a program that starts the cluster: print its `nodes` as one line of JSON when it is ready, and stop when standard input closes
    #[arg(long)]
    supervised: bool,
}

pub fn run(args: Args) -> Result<()> {
    ensure!(
        args.port != ANY_PORT || args.data.is_none(),
        "--data needs a fixed --port, because the nodes must have the same addresses in the next run"
    );
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::clone(&stop))?;
    }
    if args.supervised {
        stop_when_stdin_closes(Arc::clone(&stop));
    }
    let broker = env::current_exe()?;
    let addresses = free_addresses(&args)?;
    let mut cluster = LocalCluster::start(Options {
        http: http_addresses(&args)?,
        data: args.data.as_deref().map(path::absolute).transpose()?,
        uses_join: true,
        serve_args: Vec::from_iter((addresses.len() == 1).then(|| "--alone".into())),
        ..Options::at(&broker, addresses)
    })?;
    if !wait_until_whole(&mut cluster, &stop, &args)? {
        return Ok(());
    }

    let program = quoted(&broker)?;
    let servers = cluster.addresses().iter().map(SocketAddr::to_string).collect();
    let demo = args.demo.then(|| demo::start(servers)).transpose()?;
    for node in cluster.nodes() {
        write_settings(&cluster, node)?;
    }
    if args.supervised {
        describe_as_json(&cluster)?;
    } else {
        introduce(&cluster, &program, &args)?;
    }
    let watched = watch(&mut cluster, &program, &stop, &args);
    drop(demo);
    // Only now is it certain that the folders are not those of another `runnel dev`.
    for node in cluster.nodes().filter(|&node| cluster.pid(node).is_none()) {
        stop_whoever_runs_on(&cluster.folder(node));
    }
    drop(cluster);
    watched?;
    match &args.data {
        Some(data) => report(&args, &format!("\nStopped. The data is kept in {}.", data.display())),
        None => report(&args, "\nStopped, and removed the data."),
    }
}

/// The system closes a pipe however its writer dies, so a test runner that is killed leaves no cluster behind.
fn stop_when_stdin_closes(stop: Arc<AtomicBool>) {
    thread::spawn(move || {
        // A read that fails means the same as the end of the input.
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        stop.store(true, Ordering::Relaxed);
    });
}

/// Prints news for a person. With `--supervised` it goes to standard error, which leaves standard output to the JSON.
fn report(args: &Args, news: &str) -> Result<()> {
    if args.supervised {
        note!("{news}");
        return Ok(());
    }
    say!("{news}")
}

/// A taken port is found here, or its owner's answers would pass for those of the new nodes.
fn free_addresses(args: &Args) -> Result<Vec<SocketAddr>> {
    if args.port == ANY_PORT {
        return cluster::free_addresses(args.nodes.into());
    }
    let free = |port| {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        TcpListener::bind(address).map(|_| address).with_context(|| {
            format!("can't listen on {address}; stop what runs there, or choose another --port")
        })
    };
    (args.port..args.port + args.nodes).map(free).collect()
}

/// Any port will do where the usual one is taken, since nothing has to guess it.
fn http_addresses(args: &Args) -> Result<Vec<SocketAddr>> {
    if args.port == ANY_PORT {
        return cluster::free_addresses(args.nodes.into());
    }
    let first = args.port + HTTP_OFFSET.max(args.nodes);
    let listen = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    let listeners: Vec<_> =
        (first..first + args.nodes).map(|port| listen(port).or_else(|_| listen(0))).collect();
    listeners.into_iter().map(|listener| Ok(listener?.local_addr()?)).collect()
}

/// False if the user gave up first.
fn wait_until_whole(cluster: &mut LocalCluster, stop: &AtomicBool, args: &Args) -> Result<bool> {
    let mut last_word = Instant::now();
    while !stop.load(Ordering::Relaxed) {
        if let Some(&(node, status)) = cluster.exited()?.first() {
            bail!("node {node} ended with {status}:\n{}", cluster.log_tail(node));
        }
        cluster.init_if_new()?;
        let Some(reason) = Survey::take(cluster.addresses()).unready() else { return Ok(true) };
        if last_word.elapsed() >= SLOW_START {
            report(args, &format!("Still starting: {reason}"))?;
            last_word = Instant::now();
        }
        thread::sleep(POLL);
    }
    Ok(false)
}

fn describe_as_json(cluster: &LocalCluster) -> Result<()> {
    let describe = |node: NodeId| {
        json!({
            "id": node.0,
            "address": cluster.address(node),
            "http": cluster.http(node).map(|address| format!("http://{address}")),
            "pid": cluster.pid(node),
            "config": settings_file(cluster, node).to_string_lossy(),
            "log": cluster.log(node).to_string_lossy(),
        })
    };
    say!("{}", json!({ "nodes": cluster.nodes().map(describe).collect::<Vec<_>>() }))
}

fn introduce(cluster: &LocalCluster, program: &str, args: &Args) -> Result<()> {
    match args.nodes {
        1 => say!("Runnel is running on one node, which keeps one copy of each message.\n")?,
        nodes => say!("Runnel is running on {nodes} nodes.\n")?,
    }
    let mut rows = vec![];
    for node in cluster.nodes() {
        let pid = cluster.pid(node).expect("a whole cluster has no node down");
        let restart = restart_command(cluster, node, program)?;
        let console = cluster.http(node).map(|address| format!("http://{address}")).unwrap_or_default();
        rows.push([node.to_string(), cluster.address(node).to_string(), console, pid.to_string(), restart]);
    }
    output::table(["NODE", "ADDRESS", "CONSOLE AND HTTP", "PID", "RESTART WITH"], rows)?;

    if args.demo {
        say!("\nOpen a console to see the traffic in the topic {}.", demo::TOPIC)?;
    }
    say!("\nData and logs are in {}.\n\nTry this in another terminal:\n", cluster.root().display())?;
    say!("  alias runnel={}", shlex::try_quote(program)?)?;
    if args.port != DEFAULT_PORT {
        // A client learns of the others from any that is up.
        let few: Vec<String> = cluster.addresses().iter().take(3).map(SocketAddr::to_string).collect();
        say!("  export RUNNEL_SERVERS={}", few.join(","))?;
    }
    say!("  runnel send chat-1 'Hello there'")?;
    say!("  runnel tail chat-1")?;
    say!("  runnel consume chat-1")?;
    say!("  runnel channel inspect chat-1")?;
    say!("  runnel cluster status")?;
    if let Some(address) = cluster.http(NodeId(1)) {
        say!("  curl http://{address}/v1/topics/default/chat-1")?;
    }
    if args.nodes >= 3 {
        say!("\nThen kill a node, and see the conversation go on.")?;
    }
    say!("\nCtrl-C stops every node.")
}

fn watch(cluster: &mut LocalCluster, program: &str, stop: &AtomicBool, args: &Args) -> Result<()> {
    // A node that the user restarts is no child of this process, so only its port tells how it does.
    let mut restarted = BTreeSet::new();
    while !stop.load(Ordering::Relaxed) {
        for (node, status) in cluster.exited()? {
            let restart = restart_command(cluster, node, program)?;
            report(args, &format!("\nNode {node} ended with {status}. Restart it with:\n  {restart}"))?;
        }
        for node in cluster.nodes().filter(|&node| cluster.pid(node).is_none()) {
            let answers = probe(cluster.address(node)).is_ok();
            if answers && restarted.insert(node) {
                report(args, &format!("\nNode {node} is back."))?;
            } else if !answers && restarted.remove(&node) {
                report(args, &format!("\nNode {node} has stopped answering."))?;
            }
        }
        thread::sleep(POLL);
    }
    Ok(())
}

/// The flags would do as well, but with forty peers they fill the screen.
fn write_settings(cluster: &LocalCluster, node: NodeId) -> Result<()> {
    let settings = Settings {
        listen: Some(cluster.address(node).to_string()),
        data: Some(cluster.folder(node)),
        join: cluster.addresses().iter().map(SocketAddr::to_string).collect(),
        alone: cluster.addresses().len() == 1,
        http: cluster.http(node).map(|address| address.to_string()),
        ..Settings::default()
    };
    Ok(fs::write(settings_file(cluster, node), toml::to_string(&settings)?)?)
}

fn settings_file(cluster: &LocalCluster, node: NodeId) -> PathBuf {
    cluster.folder(node).with_extension("toml")
}

fn restart_command(cluster: &LocalCluster, node: NodeId, program: &str) -> Result<String> {
    Ok(format!("{program} serve --config {}", quoted(&settings_file(cluster, node))?))
}

fn quoted(path: &Path) -> Result<String> {
    Ok(shlex::try_quote(&path.to_string_lossy())?.into_owned())
}

fn stop_whoever_runs_on(folder: &Path) {
    for signal in [Signal::TERM, Signal::KILL] {
        let Some(pid) = lock_holder(folder) else { return };
        // It may have ended by itself in the meantime.
        let _ = kill_process(pid, signal);
        let asked = Instant::now();
        while lock_holder(folder).is_some() && asked.elapsed() < STOP_PATIENCE {
            thread::sleep(POLL);
        }
    }
}

/// The id in an unlocked file is that of a dead node, and may be another process's by now.
fn lock_holder(folder: &Path) -> Option<Pid> {
    let lock = folder.join("lock");
    let Err(TryLockError::WouldBlock) = File::open(&lock).ok()?.try_lock_shared() else { return None };
    Pid::from_raw(fs::read_to_string(lock).ok()?.trim().parse().ok().filter(|&pid| pid > 1)?)
}
