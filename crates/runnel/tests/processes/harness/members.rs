//! Changing a cluster's members, and judging where its replicas have ended up.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Instant;

use runnel_bench::cluster::probe::{Survey, probe};
use runnel_client::{Cluster as Description, Member, NodeId, NodeState, ReplicaRole, Shard};

use super::cluster::Cluster;
use super::program::{Ended, Running, runnel};
use super::waiting::{PATIENCE, POLL, until, until_some};

/// The status with which a node ends that has been removed.
pub const REMOVED: i32 = 5;

impl Cluster {
    /// Starts a command against the nodes.
    pub fn begin(&self, words: &str) -> Running {
        let mut command = runnel(words);
        self.introduce_to(command.env("RUNNEL_SERVERS", self.servers()));
        Running::start(&mut command)
    }

    pub async fn run(&self, words: &str) -> Ended {
        self.begin(words).end().await
    }

    /// Asks the nodes that have not been killed.
    pub fn survey_running(&self) -> Survey {
        let running = self.nodes().filter(|&node| self.pid(node).is_some());
        Survey::take(&running.map(|node| self.address(node)).collect::<Vec<_>>())
    }

    /// The newest description that a running node has.
    pub async fn description(&self) -> Description {
        until_some("a node answers", async || self.survey_running().cluster().cloned()).await
    }

    /// Restarts a founder with `--join`, without which a single node admits no other.
    pub fn prepare_to_grow(&mut self, founder: NodeId) {
        self.switch_to_join(founder, PATIENCE).unwrap();
        let description = || probe(self.address(founder)).ok().and_then(|answer| answer.cluster);
        if wait_for("the founder answers", description).members.len() == 1 {
            self.vouch(founder);
        }
        self.until_whole();
    }

    /// Vouches for a node's disk, as soon as it answers.
    pub fn vouch(&self, node: NodeId) {
        let words = format!("node vouch {}", self.address(node));
        wait_for("the node takes a vouch", || {
            (self.begin(&words).end_by_itself().status == Some(0)).then_some(())
        });
    }

    /// Adds a node, and waits until it is a member, so that its id is its number.
    pub async fn join(&mut self) -> NodeId {
        let node = self.add_node().unwrap();
        assert_eq!(self.status(node).await.node, node.0);
        node
    }

    /// Waits until a node that has been removed stops by itself, and checks what it says.
    pub async fn until_stopped_as_removed(&mut self, node: NodeId) {
        let exited =
            until_some("the node stops", async || Some(self.exited().unwrap()).filter(|all| !all.is_empty()));
        let exited: Vec<_> = exited.await.into_iter().map(|(node, status)| (node, status.code())).collect();
        assert_eq!(exited, [(node, Some(REMOVED))], "{}", self.log_tail(node));
        assert!(self.log_tail(node).contains(&format!("node {node} has been removed")));
    }

    pub async fn until_described(&self, what: &str, holds: impl Fn(&Description) -> bool) {
        until(what, async || holds(&self.description().await)).await;
    }

    /// Waits until `holds`, nothing moves, and the running nodes have just the replicas and leaders that
    /// the description gives them. It is patient for as long as replicas go on arriving.
    pub async fn until_settled(&self, what: &str, holds: impl Fn(&Description) -> bool) -> Description {
        let (mut seen, mut since) = (BTreeSet::new(), Instant::now());
        loop {
            let survey = self.survey_running();
            let obstacle = match survey.cluster() {
                None => "no node answers".into(),
                Some(cluster) => {
                    let shards = cluster.shards.iter();
                    let before = seen.len();
                    seen.extend(shards.flat_map(|shard| shard.node_ids().map(|node| (shard.id, node))));
                    since = if seen.len() > before { Instant::now() } else { since };
                    match unsettled(&survey, cluster) {
                        None if holds(cluster) => return cluster.clone(),
                        obstacle => format!("{}: {cluster:?}", obstacle.unwrap_or("it is not so".into())),
                    }
                }
            };
            assert!(since.elapsed() < PATIENCE, "waited {PATIENCE:?} in vain until {what}: {obstacle}");
            tokio::time::sleep(4 * POLL).await;
        }
    }

    /// Waits until `members` nodes share the shards evenly, three replicas to each.
    pub async fn until_even(&self, members: usize) -> Description {
        self.until_settled(&format!("{members} nodes share evenly"), |cluster| is_even(cluster, members))
            .await
    }
}

/// Founds a cluster of the node at an address and all that it names. Further flags may follow the address.
pub async fn found(address: impl std::fmt::Display) {
    let words = format!("cluster init --deadline {}s --servers {address}", PATIENCE.as_secs());
    Running::start(&mut runnel(&words)).end().await.ok();
}

/// Gives the id of the node at an address, once it serves.
pub async fn until_serving(address: SocketAddr) -> u32 {
    let serving = async || probe(address).ok().filter(|it| it.status.state() == NodeState::Serving);
    until_some("the node serves", serving).await.status.node
}

fn wait_for<T>(what: &str, attempt: impl Fn() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "waited {PATIENCE:?} in vain until {what}");
        std::thread::sleep(POLL);
    }
}

fn unsettled(survey: &Survey, cluster: &Description) -> Option<String> {
    if !cluster.is_at_rest() {
        return Some("it is not at rest".into());
    }
    for (address, answer) in &survey.answers {
        let Ok(answer) = answer else { return Some(format!("{address} does not answer")) };
        let status = &answer.status;
        let mut placed: Vec<&Shard> = cluster.shards_on(NodeId(status.node)).collect();
        placed.sort_by_key(|shard| shard.id);
        let is_as_placed = |(replica, shard): (&runnel_client::ReplicaStatus, &&Shard)| {
            replica.shard == shard.id
                && BTreeSet::from_iter(&replica.voters) == BTreeSet::from_iter(&shard.nodes)
                && (replica.role() == ReplicaRole::Leader) == (shard.nodes[0] == status.node)
        };
        let has_placed =
            status.replicas.len() == placed.len() && status.replicas.iter().zip(&placed).all(is_as_placed);
        if status.state() != NodeState::Serving || status.cluster_version != cluster.version || !has_placed {
            return Some(format!("node {} is {:?} with {:?}", status.node, status.state(), status.replicas));
        }
    }
    None
}

/// Whether just so many members are neither dead nor draining, those have all replicas and equally many of
/// them and of leaders to within one, and nothing depends on the others.
pub fn is_even(cluster: &Description, members: usize) -> bool {
    let (staying, going): (Vec<&Member>, Vec<_>) =
        cluster.members.iter().partition(|member| !member.dead && !member.draining);
    let is_level = |has: fn(&Shard, u32) -> bool| {
        let count =
            |member: &&Member| cluster.shards[1..].iter().filter(|shard| has(shard, member.id)).count();
        staying.iter().map(count).max() <= staying.iter().map(count).min().map(|least| least + 1)
    };
    staying.len() == members
        && going.iter().all(|member| cluster.is_emptied(NodeId(member.id)))
        && cluster.shards[0].nodes.len() >= 3
        && cluster.shards[1..].iter().all(|shard| shard.nodes.len() == 3)
        && is_level(|shard, node| shard.nodes.contains(&node))
        && is_level(|shard, node| shard.nodes[0] == node)
}
