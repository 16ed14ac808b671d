//! All of a node's workers, as the node has them during a control step.
//!
//! The node finds a shard here without knowing which worker has it. For its own output, jobs and counts it uses the
//! first worker, which is never removed.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::iter::from_fn;
use std::mem::take;

use runnel_cluster::peer::Lane;
use runnel_model::ids::{ConnectionId, SpaceId};
use runnel_model::storage::{Done, Mark};
use runnel_model::time::Instant;
use runnel_proto::{NodeId, ShardId};
use runnel_shard::context::{Jobs, Local, NodeView, Quotas};
use runnel_shard::shard::Shard;

use super::disk::Addressee;
use super::{Appends, Assignment, Collected, Worker};

/// A leader also admits and delivers, which makes a call about this many times as much work as it is for a follower.
pub(super) const LEADER_WEIGHT: u64 = 3;

/// How busy a shard has been.
#[derive(Clone, Copy, Debug)]
pub struct ShardLoad {
    /// The shard.
    pub shard: ShardId,
    /// The index of the worker that has it.
    pub worker: usize,
    /// The calls that it has applied since this was last asked. A leader's count three times.
    pub work: u64,
}

pub struct Workers {
    /// Empty while they are lent.
    #[allow(clippy::vec_box, reason = "each is lent to a thread of its own")]
    all: Vec<Box<Worker>>,
    count: usize,
    assignment: Assignment,
    /// The output from before a shard moved, which must not be overtaken by that of its new worker.
    earlier_for_clients: VecDeque<(ConnectionId, Vec<u8>, bool)>,
    earlier_for_peers: VecDeque<(NodeId, Lane, Vec<u8>)>,
    /// What removed workers had collected for the present checkpoint.
    collected: Vec<Collected>,
}

impl Workers {
    pub fn new(first: Worker) -> Workers {
        let mut assignment = Assignment::default();
        first.shards.iter().for_each(|replica| assignment.assign(replica.shard, 0));
        let (earlier_for_clients, earlier_for_peers, collected) = Default::default();
        Workers {
            all: vec![Box::new(first)],
            count: 1,
            assignment,
            earlier_for_clients,
            earlier_for_peers,
            collected,
        }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// The worker, if there is only one. The node then runs it within its own step.
    #[inline]
    pub fn only(&mut self) -> Option<&mut Worker> {
        (self.count == 1).then(|| self.first_mut())
    }

    #[allow(clippy::vec_box, reason = "each is lent to a thread of its own")]
    pub fn lend(&mut self) -> Vec<Box<Worker>> {
        assert!(self.count > 1 && !self.all.is_empty(), "only several workers are lent, and only once");
        take(&mut self.all)
    }

    pub fn take_back(&mut self, workers: impl IntoIterator<Item = Box<Worker>>) {
        self.all.extend(workers);
        assert!(self.iter().map(|worker| worker.index).eq(0..self.count), "all return, in their order");
    }

    #[inline]
    pub fn first(&self) -> &Worker {
        self.all.first().expect("the workers are not lent during a control step")
    }

    #[inline]
    pub fn first_mut(&mut self) -> &mut Worker {
        self.all.first_mut().expect("the workers are not lent during a control step")
    }

    /// The first worker's. It has every connection, and the counts of all workers up to this control step.
    #[inline]
    pub fn local(&self) -> &Local {
        &self.first().local
    }

    #[inline]
    pub fn local_mut(&mut self) -> &mut Local {
        &mut self.first_mut().local
    }

    /// The first worker's, which counts what all workers have spent up to this control step.
    pub fn quotas(&self) -> &Quotas {
        &self.first().quotas
    }

    pub fn quotas_mut(&mut self) -> &mut Quotas {
        &mut self.first_mut().quotas
    }

    pub fn iter(&self) -> impl Iterator<Item = &Worker> {
        self.all.iter().map(Box::as_ref)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Worker> {
        self.all.iter_mut().map(Box::as_mut)
    }

    /// Calls `act` with the first worker and each of the others.
    fn with_others(&mut self, mut act: impl FnMut(&mut Worker, &mut Worker)) {
        let (first, others) = self.all.split_first_mut().expect("the workers are not lent");
        others.iter_mut().for_each(|other| act(first, other));
    }

    pub fn assignment(&self) -> &Assignment {
        &self.assignment
    }

    pub fn of(&self, shard: ShardId) -> &Worker {
        &self.all[self.assignment.worker_of(shard)]
    }

    #[inline]
    pub fn of_mut(&mut self, shard: ShardId) -> &mut Worker {
        &mut self.all[self.assignment.worker_of(shard)]
    }

    /// The worker that must take some news from the disk, unless that is the node's.
    pub fn for_done(&mut self, done: &Done) -> Option<&mut Worker> {
        match Addressee::of(done) {
            Addressee::Shard(shard) => Some(self.of_mut(shard)),
            Addressee::Space(space) => {
                // Any worker can drop the news of a space that no shard has, so the first need not be searched.
                let has_it = |worker: &Worker| worker.index == 0 || worker.shards.of_space(space).is_some();
                self.all.iter_mut().map(Box::as_mut).rfind(|worker| has_it(worker))
            }
            Addressee::Node => None,
        }
    }

    /// Each replica's space, with its worker.
    pub fn spaces(&self) -> impl Iterator<Item = (SpaceId, usize)> {
        self.shards().map(|replica| (replica.state.space, self.assignment.worker_of(replica.shard)))
    }

    pub fn shard(&self, shard: ShardId) -> Option<&Shard> {
        self.of(shard).shards.get(shard)
    }

    /// In the order of their ids.
    pub fn shards(&self) -> impl Iterator<Item = &Shard> {
        self.assignment.shards().filter_map(|shard| self.shard(shard))
    }

    /// In any order, for changes that give them nothing to do.
    pub fn shards_mut(&mut self) -> impl Iterator<Item = &mut Shard> {
        self.iter_mut().flat_map(|worker| worker.shards.iter_mut())
    }

    pub fn into_shards(self) -> impl Iterator<Item = Box<Shard>> {
        self.all.into_iter().flat_map(|worker| worker.shards.into_shards())
    }

    /// The replica goes to the worker that may still have jobs of an earlier one.
    pub fn insert(&mut self, replica: Shard) {
        self.assignment.assign(replica.shard, self.assignment.worker_of(replica.shard));
        self.of_mut(replica.shard).shards.insert(Box::new(replica));
    }

    /// Tells the other workers what the first knows of a connection.
    pub fn mirror_connection(&mut self, id: ConnectionId) {
        self.with_others(|first, other| {
            if let Some(connection) = first.local.clients.all.get(&id) {
                other.local.clients.mirror(id, connection);
            }
        });
    }

    /// Adds up in the first worker what all have counted and spent, and divides the disk's room again.
    pub fn settle_accounts(&mut self) {
        self.with_others(|first, other| {
            first.local.take_counts(&mut other.local);
            first.local.learn_of_peers(&other.local);
            first.quotas.room.take_spent(&mut other.quotas.room);
        });
        let count = self.count;
        self.quotas_mut().room.divide_among(count);
        self.with_others(|first, other| {
            other.local.learn_of_peers(&first.local);
            other.quotas.room.clone_from(&first.quotas.room);
        });
    }

    /// Lets the workers' appends raise the disk watermark from `mark` on.
    pub fn set_mark(&mut self, mark: Mark) {
        let mut shared = self.first().mark.lock();
        assert!(mark >= *shared, "the node has counted all appends");
        *shared = mark;
    }

    /// What the workers have appended since the last call, in the log's order.
    pub fn take_appends(&mut self) -> impl Iterator<Item = Appends> {
        self.with_others(|first, other| first.appends.append(&mut other.appends));
        let appends = &mut self.first_mut().appends;
        appends.sort_unstable_by_key(|appends| appends.last);
        appends.drain(..)
    }

    pub fn take_collected(&mut self) -> Vec<Collected> {
        self.collected.extend(self.all.iter_mut().flat_map(|worker| worker.take_collected()));
        take(&mut self.collected)
    }

    /// See [`Jobs::has_stalled_read`].
    pub fn has_stalled_read(&mut self, now: Instant) -> bool {
        Jobs::has_stalled_read(&mut Vec::from_iter(self.iter_mut().map(|worker| &mut worker.local.jobs)), now)
    }

    pub fn poll_client(&mut self) -> Option<(ConnectionId, Vec<u8>, bool)> {
        while let Some(output @ (id, ..)) = self.earlier_for_clients.pop_front() {
            if self.local().clients.all.contains_key(&id) {
                return Some(output);
            }
        }
        self.iter_mut().find_map(Worker::poll_client)
    }

    /// The first worker's frames come last, because they have the heartbeats, which tell of all that came before.
    pub fn poll_peer(&mut self) -> Option<(NodeId, Lane, Vec<u8>)> {
        self.earlier_for_peers.pop_front().or_else(|| self.all.iter_mut().rev().find_map(|it| it.poll_peer()))
    }

    pub fn take_loads(&mut self) -> Vec<ShardLoad> {
        let mut loads = Vec::new();
        for Worker { index, shards, .. } in self.iter_mut() {
            loads.extend(shards.take_work().map(|(shard, work)| ShardLoad { shard, worker: *index, work }));
        }
        loads
    }

    /// Leaves nothing in a worker's queues that a move could reorder. The node must then take the events.
    pub fn prepare_moves_from(&mut self, index: usize, view: &NodeView, now: Instant) {
        let worker = &mut self.all[index];
        worker.open_requests(view, now, || false);
        worker.catch_up_with_node(view, now);
        self.earlier_for_clients.extend(from_fn(|| worker.poll_client()));
        self.earlier_for_peers.extend(from_fn(|| worker.poll_peer()));
    }

    /// Keeps a shard that moves to this worker from hearing twice of one tick or checkpoint.
    pub fn prepare_moves_to(&mut self, index: usize, view: &NodeView, now: Instant) {
        self.all[index].catch_up_with_node(view, now);
    }

    /// Call [`Workers::prepare_moves_from`] and [`Workers::prepare_moves_to`] first.
    pub fn move_shard(&mut self, shard: ShardId, to: usize) {
        let from = self.assignment.worker_of(shard);
        if from != to {
            let [source, target] = self.all.get_disjoint_mut([from, to]).expect("there is such a worker");
            source.move_shard(shard, target);
            self.assignment.assign(shard, to);
        }
    }

    /// Changes the number of workers, and spreads the shards evenly. Call [`Workers::prepare_moves_from`] for each first.
    pub fn resize(&mut self, count: usize, now: Instant) {
        for index in self.count..count {
            let worker = self.first_mut().for_worker(index);
            self.all.push(Box::new(worker));
        }
        let weight = |replica: &Shard| if replica.leader().is_some() { LEADER_WEIGHT } else { 1 };
        let weighed = self.assignment.shards().map(|shard| (shard, self.shard(shard).map_or(0, weight)));
        let mut weighed = Vec::from_iter(weighed);
        weighed.sort_by_key(|&(_, weight)| Reverse(weight));
        let mut totals = vec![0; count];
        for (shard, weight) in weighed {
            let lightest = (0..count).min_by_key(|&worker| totals[worker]).expect("one worker stays");
            totals[lightest] += weight;
            self.move_shard(shard, lightest);
        }
        self.count = count;
        self.settle_accounts();
        self.collected = self.take_collected();
        for mut worker in self.all.split_off(count) {
            worker.quotas.subjects.settle(now);
            worker.retire(self.first_mut());
        }
    }
}
