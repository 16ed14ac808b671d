//! A cluster for one test. Only a few run at once, and one whose test fails shows its nodes' logs.

use std::ops::{Deref, DerefMut};
use std::path::PathBuf;
use std::sync::{Condvar, Mutex};
use std::{env, fs, thread};

use runnel_bench::cluster::probe::{Survey, probe};
use runnel_bench::cluster::{LocalCluster, Options, disk};
use runnel_client::{Builder, Client, NodeId, NodeState, NodeStatus, ShardId};

use super::ledger::Ledger;
use super::program::RUNNEL;
use super::waiting::{PATIENCE, until, until_some};

/// Enough for each of three nodes to lead one.
const SHARDS: &str = "4";
const CORES_PER_CLUSTER: usize = 4;

static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

/// Leave to run one test's nodes. A test takes one turn at most, or two could wait for each other.
pub struct Turn(());

impl Turn {
    pub fn wait() -> Turn {
        let most = match env::var("CLUSTERS_AT_ONCE") {
            Ok(count) => count.parse().expect("CLUSTERS_AT_ONCE is a number"),
            Err(_) => (thread::available_parallelism().unwrap().get() / CORES_PER_CLUSTER).clamp(2, 6),
        };
        *ENDED.wait_while(RUNNING.lock().unwrap(), |running| *running >= most).unwrap() += 1;
        Turn(())
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.lock().unwrap() -= 1;
        ENDED.notify_one();
    }
}

pub struct Cluster {
    nodes: LocalCluster,
    _turn: Turn,
}

impl Cluster {
    pub fn start(nodes: usize) -> Cluster {
        Cluster::start_with(nodes, |_| {})
    }

    /// With no `zones`, each node fails by itself.
    pub fn start_sharded(nodes: usize, shards: u32, zones: u32) -> Cluster {
        Cluster::start_with(nodes, |options| {
            (options.serve_args, options.zones) = (vec![format!("--shards={shards}").into()], zones);
        })
    }

    pub fn start_with(nodes: usize, adjust: impl FnOnce(&mut Options)) -> Cluster {
        let turn = Turn::wait();
        let mut options = Options::new(RUNNEL, nodes).unwrap();
        options.serve_args = vec!["--shards".into(), SHARDS.into()];
        adjust(&mut options);
        let mut cluster = Cluster { nodes: LocalCluster::start(options).unwrap(), _turn: turn };
        cluster.until_whole();
        cluster
    }

    /// Waits until every node serves and every replica votes.
    #[track_caller]
    pub fn until_whole(&mut self) {
        self.wait_until_ready(PATIENCE).unwrap();
    }

    pub fn builder(&self) -> Builder {
        Client::builder()
            .servers(self.addresses().iter().map(ToString::to_string))
            .deadline(PATIENCE)
            .tls(self.tls())
    }

    pub async fn client(&self) -> Client {
        self.builder().connect().await.unwrap()
    }

    pub async fn named_client(&self, name: &str) -> Client {
        self.builder().name(name).connect().await.unwrap()
    }

    pub async fn leader(&self, shard: ShardId) -> NodeId {
        until_some("the shard has a leader", async || Survey::take(self.addresses()).leader(shard)).await
    }

    /// The other two of three nodes.
    pub fn others(&self, node: NodeId) -> [NodeId; 2] {
        self.nodes().filter(|&other| other != node).collect::<Vec<_>>().try_into().unwrap()
    }

    pub async fn status(&self, node: NodeId) -> NodeStatus {
        until_some("the node answers", async || Some(probe(self.address(node)).ok()?.status)).await
    }

    /// The sum of a counter over all nodes, each since its last start.
    pub async fn total(&self, counter: &str) -> u64 {
        let mut sum = 0;
        for node in self.nodes() {
            sum += self.status(node).await.counters[counter];
        }
        sum
    }

    /// Kills all nodes, and has `runnel compare` judge their folders.
    pub fn assert_replicas_equal(&mut self) {
        assert_eq!(self.end_and_compare(RUNNEL.as_ref(), None, PATIENCE).unwrap(), None);
    }

    /// Waits until a node says that it waits, and why.
    pub async fn until_waiting(&self, node: NodeId) -> String {
        let waiting =
            async || Some(self.status(node).await).filter(|status| status.state() == NodeState::Waiting);
        until_some("the node waits", waiting).await.detail
    }

    /// The file and offset at which a node's log holds a message's body.
    pub fn find_in_log(&self, node: NodeId, body: &[u8]) -> Option<(PathBuf, u64)> {
        disk::files(&self.folder(node).join("log")).into_iter().find_map(|file| {
            let offset = memchr::memmem::find(&fs::read(&file).ok()?, body)?;
            Some((file, offset as u64))
        })
    }

    /// Flips a bit of a body in every file of a node's log that has it, spares too. Says in how many places.
    pub fn damage_in_log(&self, node: NodeId, body: &[u8]) -> usize {
        use std::os::unix::fs::FileExt;
        let places = std::iter::from_fn(|| self.find_in_log(node, body));
        // A running node may remove a file meanwhile.
        let flip =
            |(file, offset)| fs::File::options().write(true).open(file)?.write_all_at(&[body[0] ^ 1], offset);
        places.map(flip).filter(Result::is_ok).count()
    }

    /// Freezes all before it kills any, so that none sees another go.
    pub fn kill_all(&mut self) {
        for node in self.nodes().filter(|&node| self.pid(node).is_some()) {
            self.pause(node).unwrap();
        }
        self.nodes().for_each(|node| self.kill(node).unwrap());
    }

    pub fn start_all(&mut self) {
        self.nodes().for_each(|node| self.start_node(node).unwrap());
        self.until_whole();
    }

    /// Makes `node` the only one of three that can lead the shards, so that what `check` reads comes from
    /// its disk and by its clock. The cluster is whole before and after.
    pub async fn led_by(&mut self, node: NodeId, check: impl AsyncFnOnce()) {
        let [behind, absent] = self.others(node);
        self.kill(behind).unwrap();
        let client = self.client().await;
        Ledger::new(&client, &format!("missed-{}", rand::random::<u32>())).await.write(&client).await;
        self.kill(absent).unwrap();
        self.start_node(behind).unwrap();
        let address = self.address(behind).to_string();
        let vouched = async || {
            runnel_client::vouch(&address, PATIENCE)
                .await
                .is_ok_and(|status| status.state() != NodeState::Waiting)
        };
        until("the node that is behind takes part", vouched).await;
        check().await;
        self.start_node(absent).unwrap();
        self.until_whole();
    }
}

impl Deref for Cluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.nodes
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.nodes
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // The survivors hide a crash from clients, so a test could pass in spite of one.
        let crashed = self.exited().unwrap_or_default();
        if thread::panicking() || !crashed.is_empty() {
            self.nodes().for_each(|node| eprintln!("---- node {node} ----\n{}", self.log_tail(node)));
            eprintln!("nodes that ended by themselves: {crashed:?}");
            assert!(thread::panicking(), "a node crashed");
        }
    }
}
