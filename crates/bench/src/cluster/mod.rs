//! A cluster of node processes on this machine, for `runnel dev`, `runnel bench` and tests.
//!
//! No node outlives the process that started it, even if that one is killed with SIGKILL, and a
//! temporary data folder goes with the nodes. Every call here blocks.
//!
//! Nodes are numbered here in the order in which they were added. That is their id in the cluster too,
//! unless several were joining at once.

mod addresses;
mod comparison;
pub mod disk;
mod keeper;
pub mod probe;
pub mod secured;
pub(crate) mod slow_disks;
pub mod streams;
pub mod web;

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use runnel_auth::{Action, EVERY_TOPIC, Grant, KeySet, Names, Signer};
use runnel_proto::NodeId;
use runnel_tls::authority::{AUTHORITY_LIFE, Authority};
use runnel_tls::{Credentials, Files, Tls};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::machine;
pub use addresses::{free_addresses, http_addresses};
use keeper::Keeper;
use probe::Survey;

/// How often a wait looks again.
const POLL: Duration = Duration::from_millis(25);
/// How much of a node's log an error quotes.
const QUOTED_LOG_LINES: usize = 15;
/// Longer than any run.
const TOKEN_LIFE: Duration = Duration::from_secs(7 * 24 * 3_600);
const TOKEN_KEYS_FILE: &str = "token-keys.json";
/// The exit status of a node that has been removed.
pub(crate) const REMOVED: i32 = 5;

/// What to start.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `runnel` binary.
    pub broker: PathBuf,
    /// Where the nodes listen. Node 1 is the first.
    pub addresses: Vec<SocketAddr>,
    /// Where the first so many of them serve HTTP.
    pub http: Vec<SocketAddr>,
    /// The nodes are dealt in turn into so many zones, those that join later too. With 0 they have none.
    pub zones: u32,
    /// A folder that is kept, for the nodes' folders and logs. Without one, a temporary folder.
    pub data: Option<PathBuf>,
    /// Further arguments of every `runnel serve`.
    pub serve_args: Vec<OsString>,
    /// Further environment variables of every `runnel serve`.
    pub environment: Vec<(OsString, OsString)>,
    /// The cores that the nodes share. Empty means those of the calling thread.
    pub cores: Vec<usize>,
    /// Each node gets only so many of those cores, dealt in turn. With 0 it gets all.
    pub cores_each: usize,
    /// The nodes speak TLS, with certificates that are made for them.
    pub tls: bool,
    /// With TLS, this process reaches them with a node's certificate, and so needs no access token.
    pub as_node: bool,
    /// The nodes ask for access tokens, which [`LocalCluster::token`] makes. This needs `tls` and `as_node`.
    pub asks_for_tokens: bool,
    /// The founders get `--join`. Otherwise they get `--peers`, and a single one gets neither.
    pub uses_join: bool,
}

impl Options {
    /// `nodes` nodes on free loopback ports, in a temporary folder.
    pub fn new(broker: impl Into<PathBuf>, nodes: usize) -> Result<Options> {
        Ok(Options::at(broker, free_addresses(nodes)?))
    }

    /// A node on each of these addresses, in a temporary folder.
    pub fn at(broker: impl Into<PathBuf>, addresses: Vec<SocketAddr>) -> Options {
        Options {
            broker: broker.into(),
            addresses,
            http: vec![],
            zones: 0,
            data: None,
            serve_args: vec![],
            environment: vec![],
            cores: vec![],
            cores_each: 0,
            tls: false,
            as_node: false,
            asks_for_tokens: false,
            uses_join: false,
        }
    }
}

/// The running nodes. Dropping it kills them, and removes a temporary folder.
#[derive(Debug)]
pub struct LocalCluster {
    options: Options,
    root: PathBuf,
    founders: usize,
    /// The founders that are started with `--join` by now.
    switched: BTreeSet<NodeId>,
    /// The founders may be waiting for `runnel cluster init`.
    needs_init: bool,
    /// How often `runnel cluster init` has been run.
    pub init_tries: usize,
    /// Nodes that will never be started again.
    retired: BTreeSet<NodeId>,
    /// `None` for a node that is down.
    processes: Vec<Option<Child>>,
    keeper: Keeper,
    signer: Option<Signer>,
}

impl LocalCluster {
    /// Starts every node, and does not wait for them: see [`Self::wait_until_ready`].
    pub fn start(options: Options) -> Result<LocalCluster> {
        let root = match &options.data {
            Some(data) => {
                fs::create_dir_all(data).with_context(|| format!("creating {}", data.display()))?;
                data.clone()
            }
            None => tempfile::Builder::new().prefix("runnel-").tempdir()?.keep(),
        };
        let keeper = Keeper::start(options.data.is_none().then_some(root.as_path()))?;
        let processes = options.addresses.iter().map(|_| None).collect();
        let (founders, switched, retired) = (options.addresses.len(), BTreeSet::new(), BTreeSet::new());
        let signer = options.asks_for_tokens.then(Signer::generate);
        if let Some(signer) = &signer {
            let mut keys = KeySet::default();
            keys.add(signer);
            fs::write(root.join(TOKEN_KEYS_FILE), keys.to_json())?;
        }
        let mut cluster = LocalCluster {
            options,
            root,
            founders,
            switched,
            needs_init: true,
            init_tries: 0,
            retired,
            processes,
            keeper,
            signer,
        };
        for node in cluster.nodes() {
            cluster.certify(node)?;
            cluster.start_node(node)?;
        }
        Ok(cluster)
    }

    /// Tries `runnel cluster init`. Does nothing once the cluster has been seen to exist.
    pub fn init_if_new(&mut self) -> Result<()> {
        self.needs_init = self.needs_init && Survey::take(self.addresses()).cluster().is_none();
        if self.needs_init {
            self.init_tries += 1;
            let mut command = Command::new(&self.options.broker);
            command.args(["cluster", "init", "--deadline", "1s", "--servers", &self.servers()]);
            for name in ["TLS", "TLS_CA", "TLS_NAME"] {
                command.env_remove(format!("RUNNEL_{name}"));
            }
            if self.options.tls {
                command.arg("--tls").arg(self.certificates_of(NodeId(1)));
            }
            // It fails while a node is still starting, or if the folders hold a cluster from an earlier run.
            self.needs_init = !command.output().context("running `runnel cluster init`")?.status.success();
        }
        Ok(())
    }

    /// Says that the founders may have been emptied, so that [`Self::init_if_new`] founds another cluster.
    pub fn forget_cluster(&mut self) {
        self.needs_init = true;
    }

    /// Restarts a founder with `--join`, now and from now on, so that a single node can grow. Does not wait for it to serve.
    pub fn switch_to_join(&mut self, node: NodeId, patience: Duration) -> Result<()> {
        self.stop(node, patience)?;
        self.switched.insert(node);
        self.start_node(node)
    }

    /// Starts a further node, which asks the others to let it join. Does not wait for that.
    pub fn add_node(&mut self) -> Result<NodeId> {
        self.options.addresses.push(addresses::free_address(self.options.addresses.len())?);
        self.processes.push(None);
        let node = NodeId(self.processes.len() as u32);
        self.certify(node)?;
        self.start_node(node).map(|()| node)
    }

    /// With TLS, the folder of the cluster's authority.
    pub fn certificates(&self) -> PathBuf {
        self.root.join("certs")
    }

    /// A node's `--tls`. Nodes on one host share it.
    pub fn certificates_of(&self, node: NodeId) -> PathBuf {
        self.certificates().join(self.address(node).ip().to_string())
    }

    /// What a client needs, if the nodes speak TLS.
    pub fn tls(&self) -> Option<Tls> {
        secured::tls_of(self.options.addresses[0])
    }

    /// An access token for these actions on every topic, if the nodes ask for tokens.
    pub fn token(&self, subject: &str, actions: &[Action]) -> Option<String> {
        let grant = |&action| Grant {
            action,
            topic: EVERY_TOPIC.into(),
            names: Names::Prefix(String::new()),
            group: None,
        };
        let grants: Vec<Grant> = actions.iter().map(grant).collect();
        let token = self.signer.as_ref()?.sign(subject, SystemTime::now() + TOKEN_LIFE, &grants);
        Some(token.expect("the grants are valid"))
    }

    /// Gives a `runnel` command the authority and the token that it needs, and no other cluster's id.
    pub fn introduce_to(&self, command: &mut Command) {
        command.env_remove("RUNNEL_CLUSTER");
        command.envs(self.token("operator", &[Action::Admin]).map(|token| ("RUNNEL_TOKEN", token)));
        command.envs(self.options.tls.then(|| ("RUNNEL_TLS_CA", self.certificates().join("ca.pem"))));
    }

    fn certify(&self, node: NodeId) -> Result<()> {
        if !self.options.tls {
            return Ok(());
        }
        let folder = self.certificates();
        let authority = if folder.exists() { Authority::open(&folder) } else { Authority::create(&folder) }?;
        if !self.certificates_of(node).exists() {
            authority.add(&[self.address(node).ip().to_string()], AUTHORITY_LIFE)?;
        }
        let tls = match self.options.as_node {
            true => Tls::of_node(Credentials::follow(Files::in_folder(&self.certificates_of(node)))?),
            false => Tls::with_authority(authority.certificate_file())?,
        };
        self.http(node).into_iter().for_each(|http| secured::set(http, Some(tls.clone())));
        secured::set(self.address(node), Some(tls));
        Ok(())
    }

    /// Kills a node for good and removes its folder. From then on it is not among [`Self::nodes`].
    pub fn retire(&mut self, node: NodeId) -> Result<()> {
        self.kill(node)?;
        self.retired.insert(node);
        Ok(fs::remove_dir_all(self.folder(node))?)
    }

    /// Every node that has not been retired, up or down.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        let retired = self.retired.clone();
        self.all_nodes().filter(move |node| !retired.contains(node))
    }

    /// Every node that there has ever been.
    pub fn all_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (1..=self.processes.len() as u32).map(NodeId)
    }

    /// Where the nodes listen, in the order of their numbers. Retired ones are included.
    pub fn addresses(&self) -> &[SocketAddr] {
        &self.options.addresses
    }

    /// Asks every node that has not been retired.
    pub fn survey(&self) -> Survey {
        Survey::take(&self.nodes().map(|node| self.address(node)).collect::<Vec<_>>())
    }

    /// A node's zone, from 1, if there are any.
    pub fn zone(&self, node: NodeId) -> Option<u32> {
        Some((node.0 - 1).checked_rem(self.options.zones)? + 1)
    }

    /// Where one node listens.
    pub fn address(&self, node: NodeId) -> SocketAddr {
        self.options.addresses[index(node)]
    }

    /// Where a node serves HTTP, if it does.
    pub fn http(&self, node: NodeId) -> Option<SocketAddr> {
        self.options.http.get(index(node)).copied()
    }

    /// The addresses as `--servers` and `--peers` take them.
    pub fn servers(&self) -> String {
        self.list(self.nodes())
    }

    /// The folder that holds the nodes' folders and logs.
    pub fn root(&self) -> &Path {
        &self.root
    }

    /// A node's `--data`.
    pub fn folder(&self, node: NodeId) -> PathBuf {
        self.root.join(format!("node-{node}"))
    }

    /// The file that takes a node's output, over all of its starts.
    pub fn log(&self, node: NodeId) -> PathBuf {
        self.root.join(format!("node-{node}.log"))
    }

    /// The last lines of a node's output, for an error message.
    pub fn log_tail(&self, node: NodeId) -> String {
        let log = fs::read(self.log(node)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(QUOTED_LOG_LINES)..].join("\n")
    }

    /// A node's process id, unless it is down.
    pub fn pid(&self, node: NodeId) -> Option<u32> {
        self.processes[index(node)].as_ref().map(Child::id)
    }

    /// The command that starts a node. Only [`Self::switch_to_join`] makes it another kind of command.
    pub fn command(&self, node: NodeId) -> Command {
        let mut command = Command::new(&self.options.broker);
        command.args(["serve", "--listen", &self.address(node).to_string()]);
        command.arg("--data").arg(self.folder(node));
        if index(node) >= self.founders {
            command.args(["--join", &self.list(self.nodes().filter(|&other| other != node))]);
        } else if self.options.uses_join || self.switched.contains(&node) {
            command.args(["--join", &self.list(self.all_nodes().take(self.founders))]);
        } else if self.founders > 1 {
            command.args(["--peers", &self.list(self.all_nodes().take(self.founders))]);
        }
        if let Some(zone) = self.zone(node) {
            command.args(["--zone", &format!("zone-{zone}")]);
        }
        command.args(self.http(node).map(|address| format!("--http={address}")));
        // What the shell has for some other cluster must not close this one.
        for name in ["TLS", "TLS_CERT", "TLS_KEY", "TLS_NODE_CA", "TOKEN_KEYS", "CLUSTER", "ALONE"] {
            command.env_remove(format!("RUNNEL_{name}"));
        }
        if self.options.tls {
            command.arg("--tls").arg(self.certificates_of(node));
        }
        if self.signer.is_some() {
            command.arg("--token-keys").arg(self.root.join(TOKEN_KEYS_FILE));
        }
        command.args(&self.options.serve_args).envs(self.options.environment.iter().cloned());
        command
    }

    /// Changes the further environment variables of the nodes that are started from now on.
    pub fn set_environment(&mut self, environment: Vec<(OsString, OsString)>) {
        self.options.environment = environment;
    }

    /// Nodes that start from now on run this program.
    pub fn set_broker(&mut self, broker: impl Into<PathBuf>) {
        self.options.broker = broker.into();
    }

    /// Starts a node that is down, on whatever its folder holds.
    pub fn start_node(&mut self, node: NodeId) -> Result<()> {
        ensure!(self.pid(node).is_none(), "node {node} is up already");
        let log = File::options().create(true).append(true).open(self.log(node))?;
        let mut command = self.command(node);
        // In a group of its own the node gets no Ctrl-C, so that its owner decides how it ends.
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        // A process inherits the cores of the thread that starts it.
        let cores = machine::dealt(&self.options.cores, self.options.cores_each, index(node));
        let spawn = || machine::pin_thread(&cores).and_then(|()| command.spawn());
        let child = thread::scope(|scope| scope.spawn(spawn).join().expect("spawning does not panic"))
            .with_context(|| format!("starting {}", self.options.broker.display()))?;
        self.processes[index(node)] = Some(child);
        self.tell_keeper()
    }

    /// Ends a node with SIGKILL, paused or not, and waits until it is gone. One that is down stays so.
    /// Fails if the node turns out to have crashed first.
    pub fn kill(&mut self, node: NodeId) -> Result<()> {
        let Some(mut child) = self.processes[index(node)].take() else { return self.tell_keeper() };
        child.kill()?;
        let status = child.wait()?;
        self.tell_keeper()?;
        self.ensure_no_crash(node, status, Signal::KILL)
    }

    /// Sends a node SIGTERM. Its end is reported by [`Self::exited`].
    pub fn ask_to_stop(&self, node: NodeId) -> Result<()> {
        self.signal(node, Signal::TERM)?;
        self.signal(node, Signal::CONT)
    }

    /// Asks a node to stop with SIGTERM, and waits for it. Fails if the node crashes.
    pub fn stop(&mut self, node: NodeId, patience: Duration) -> Result<ExitStatus> {
        self.ask_to_stop(node)?;
        let deadline = Instant::now() + patience;
        loop {
            if let Some(status) = self.reap(node)? {
                self.ensure_no_crash(node, status, Signal::TERM)?;
                return Ok(status);
            }
            ensure!(Instant::now() < deadline, "node {node} still runs {patience:?} after SIGTERM");
            thread::sleep(POLL);
        }
    }

    /// Kills a node and starts it again at once.
    pub fn restart(&mut self, node: NodeId) -> Result<()> {
        self.kill(node)?;
        self.start_node(node)
    }

    /// Freezes a node with SIGSTOP, and waits until its last thread has stopped. Its connections stay open.
    pub fn pause(&self, node: NodeId) -> Result<()> {
        self.signal(node, Signal::STOP)?;
        let stopped = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(self.process(node)?), stopped)?;
        Ok(())
    }

    /// Lets a paused node go on.
    pub fn resume(&self, node: NodeId) -> Result<()> {
        self.signal(node, Signal::CONT)
    }

    /// The nodes that have ended by themselves since the last call. They now count as down.
    pub fn exited(&mut self) -> Result<Vec<(NodeId, ExitStatus)>> {
        let mut exited = vec![];
        for node in self.nodes() {
            exited.extend(self.reap(node)?.map(|status| (node, status)));
        }
        Ok(exited)
    }

    /// Waits until the cluster is whole, as [`Survey::unready`] defines it. Fails at once if a node ends.
    pub fn wait_until_ready(&mut self, patience: Duration) -> Result<Survey> {
        let deadline = Instant::now() + patience;
        loop {
            if let Some((node, status)) = self.exited()?.first() {
                bail!("node {node} ended with {status}:\n{}", self.log_tail(*node));
            }
            self.init_if_new()?;
            let survey = self.survey();
            let Some(reason) = survey.unready() else { return Ok(survey) };
            ensure!(Instant::now() < deadline, "the cluster is not ready after {patience:?}: {reason}");
            thread::sleep(POLL);
        }
    }

    fn list(&self, nodes: impl Iterator<Item = NodeId>) -> String {
        nodes.map(|node| self.address(node).to_string()).collect::<Vec<_>>().join(",")
    }

    /// A node that was `sent` a signal may have died of it, or have ended in order just before.
    fn ensure_no_crash(&self, node: NodeId, status: ExitStatus, sent: Signal) -> Result<()> {
        let is_orderly = status.success() || status.code() == Some(REMOVED);
        ensure!(
            is_orderly || status.signal() == Some(sent.as_raw()),
            "node {node} ended with {status}:\n{}",
            self.log_tail(node)
        );
        Ok(())
    }

    fn reap(&mut self, node: NodeId) -> Result<Option<ExitStatus>> {
        let Some(child) = &mut self.processes[index(node)] else { return Ok(None) };
        let status = child.try_wait()?;
        if status.is_some() {
            self.processes[index(node)] = None;
            self.tell_keeper()?;
        }
        Ok(status)
    }

    fn signal(&self, node: NodeId, signal: Signal) -> Result<()> {
        Ok(kill_process(self.process(node)?, signal)?)
    }

    pub(crate) fn process(&self, node: NodeId) -> Result<Pid> {
        self.processes[index(node)]
            .as_ref()
            .map(Pid::from_child)
            .with_context(|| format!("node {node} is down"))
    }

    fn tell_keeper(&mut self) -> Result<()> {
        self.keeper.watch(self.processes.iter().flatten().map(Child::id))
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        // Whatever fails here, the keeper does when it is dropped in turn.
        for child in self.processes.iter_mut().flatten() {
            let _ = child.kill();
        }
        for node in self.nodes() {
            let _ = self.kill(node);
        }
        self.options
            .addresses
            .iter()
            .chain(&self.options.http)
            .for_each(|&address| secured::set(address, None));
    }
}

fn index(node: NodeId) -> usize {
    node.0 as usize - 1
}
