//! What the scripts share. There is one shard, on nodes A, B and C, and A leads it at first.

use std::time::Duration;

use runnel_client::diagnosis::{Cause, Diagnosis};
use runnel_client::protocol::{HoldOperation, Operation};
use runnel_client::{Code, NodeId, NodeState, Outcome, Position, Reply, ShardId, TopicChange};
use runnel_sim::{ClientId, HoldId, Setup, Subject, World};

pub const A: NodeId = NodeId(1);
pub const B: NodeId = NodeId(2);
pub const C: NodeId = NodeId(3);
/// The first to join three.
pub const D: NodeId = NodeId(4);
pub const SHARD: ShardId = ShardId(1);
pub const GROUP: &str = "default";
pub const HOUR_MS: i64 = 3_600_000;
/// How many times a script is played, each with other latencies and other torn writes.
pub const PLAYS: u64 = 20;

pub const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// The one channel.
pub fn chat() -> Subject {
    Subject::new("default", "chat")
}

/// The term in which a node's replica of the shard is.
pub fn term(world: &World, node: NodeId) -> u64 {
    world.status(node).unwrap().replicas.iter().find(|replica| replica.shard == SHARD.0).unwrap().term
}

/// Three nodes that soon write their records to the index, and then drop them from memory.
pub fn with_short_memory(seed: u64) -> Setup {
    let mut setup = Setup::plain(3, seed);
    setup.config.checkpoint_age = Duration::from_millis(200);
    setup.config.cache_age = seconds(1);
    setup
}

/// Waits until a node has no channel in memory.
pub fn await_eviction(world: &mut World, node: NodeId) {
    world.run_until("every record is evicted", seconds(10), |world| {
        world.counter(node, "cached_channels") == 0
    });
}

/// Promise 12 for a shard that does not serve: status names it, blames none but these faults, and gives a remedy.
#[track_caller]
pub fn assert_status_explains(world: &World, shard: ShardId, faults: &[(Cause, NodeId)]) {
    let statuses = Vec::from_iter(world.node_ids().into_iter().filter_map(|node| world.status(node)));
    let diagnosis = Diagnosis::new(world.cluster(), &statuses);
    let Some(problem) = diagnosis.problem_of(shard.0) else {
        panic!("status hides shard {shard}: {diagnosis:?}")
    };
    let is_true = problem.causes.iter().all(|(&cause, nodes)| {
        !nodes.is_empty() && nodes.iter().all(|&node| faults.contains(&(cause, NodeId(node))))
    });
    assert!(is_true && !problem.causes.is_empty(), "status gives wrong causes: {problem:?}");
    assert!(!problem.remedies.is_empty(), "status gives no remedy: {problem:?}");
}

/// Whether a call has only waited in vain. It must have succeeded otherwise.
#[track_caller]
pub fn has_timed_out(outcome: Outcome<Reply>) -> bool {
    match outcome {
        Ok(_) => false,
        Err(failure) if matches!(failure.code(), Code::Deadline | Code::Unavailable) => true,
        Err(failure) => panic!("a call ended as {failure:?}"),
    }
}

/// Plays a script, which gets a cluster and a client. Then heals, reads back and judges, as for any seed.
pub fn play(nodes: u32, script: impl Fn(&mut World, ClientId)) {
    play_on(|seed| Setup::plain(nodes, seed), script);
}

pub fn play_on(setup: impl Fn(u64) -> Setup, script: impl Fn(&mut World, ClientId)) {
    play_so_often(PLAYS, setup, script);
}

pub fn play_so_often(plays: u64, setup: impl Fn(u64) -> Setup, script: impl Fn(&mut World, ClientId)) {
    for seed in 0..plays {
        println!("seed {seed}");
        let mut world = World::ready(setup(seed));
        world.run_until("A leads", seconds(10), |world| world.leader(SHARD) == Some(A));
        let client = world.add_client();
        script(&mut world, client);
        world.finish(&[chat()]);
    }
}

/// Calls that must succeed. Each returns at the very moment at which its client has the answer.
pub trait Script {
    fn sent(&mut self, client: ClientId) -> Position;
    fn attached(&mut self, client: ClientId) -> HoldId;
    fn committed(&mut self, hold: HoldId, position: Position);
    fn set_idle(&mut self, client: ClientId, idle: Duration);
    fn await_message(&mut self, hold: HoldId, position: Position);
    fn last(&mut self, client: ClientId) -> Option<Position>;
    fn is_waiting(&self, node: NodeId) -> bool;
    fn ask(&mut self, client: ClientId, operation: Operation) -> Result<(), Code>;
    fn joined(&mut self, zone: &str) -> NodeId;
    fn removed(&mut self, client: ClientId, node: NodeId);
    fn voters(&self, node: NodeId) -> Vec<u32>;
    fn counter(&self, node: NodeId, name: &str) -> u64;
}

impl Script for World {
    fn sent(&mut self, client: ClientId) -> Position {
        let send = self.send(client, &chat(), 100);
        match self.outcome(send) {
            Ok(Reply::Sent(position)) => position,
            other => panic!("a send ended as {other:?}"),
        }
    }

    fn attached(&mut self, client: ClientId) -> HoldId {
        let (attach, hold) = self.attach(client, &chat(), GROUP);
        self.outcome(attach).unwrap();
        hold
    }

    fn committed(&mut self, hold: HoldId, position: Position) {
        self.await_message(hold, position);
        let commit = self.call_hold(hold, HoldOperation::Commit(position));
        self.outcome(commit).unwrap();
    }

    fn set_idle(&mut self, client: ClientId, idle: Duration) {
        let change =
            TopicChange { name: "default".into(), idle: Some(idle.as_millis() as u64), ..Default::default() };
        let set = self.administer(client, Operation::SetTopic(change));
        self.outcome(set).unwrap();
    }

    fn await_message(&mut self, hold: HoldId, position: Position) {
        self.run_until("the holder has the message", seconds(10), |world| {
            world.hold(hold).taken.contains(&position)
        });
    }

    /// The channel's end, unless it does not exist.
    fn last(&mut self, client: ClientId) -> Option<Position> {
        self.inspect(client, &chat()).unwrap().last
    }

    fn is_waiting(&self, node: NodeId) -> bool {
        let status = self.status(node).unwrap();
        // An empty disk that waits for its witnesses is shown as catching up, lest an operator vouch for it.
        status.state() == NodeState::Waiting
            || status.detail.starts_with(runnel_cluster::control::salvage::EMPTY_AND_UNANSWERED)
    }

    fn ask(&mut self, client: ClientId, operation: Operation) -> Result<(), Code> {
        let call = self.administer(client, operation);
        self.outcome(call).map(drop).map_err(|failure| failure.code())
    }

    /// Has a new machine join, and returns when it has started.
    fn joined(&mut self, zone: &str) -> NodeId {
        let address = self.new_address();
        self.join(&address, zone);
        self.run_until("a machine has joined", seconds(10), |world| world.node_at(&address).is_some());
        self.node_at(&address).unwrap()
    }

    /// Drains a node, waits until it is empty, and removes it.
    fn removed(&mut self, client: ClientId, node: NodeId) {
        assert_eq!(self.ask(client, Operation::DrainNode(node)), Ok(()));
        self.run_until("a node is emptied", seconds(30), |world| world.cluster().is_emptied(node));
        assert_eq!(self.ask(client, Operation::RemoveNode(node)), Ok(()));
    }

    /// Of the shard, as a node's replica knows them.
    fn voters(&self, node: NodeId) -> Vec<u32> {
        let replicas = self.status(node).unwrap().replicas.into_iter();
        replicas.filter(|replica| replica.shard == SHARD.0).flat_map(|replica| replica.voters).collect()
    }

    /// The value of one of a running node's counters.
    fn counter(&self, node: NodeId, name: &str) -> u64 {
        self.status(node).unwrap().counters[name]
    }
}
