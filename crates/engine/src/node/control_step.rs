//! The control step: the only time at which the node runs, if it has several workers.
//!
//! The driver takes these steps in this order:
//!
//! 1. It lets every worker end its step, queues all their output on the sockets, and hands over all mail in flight.
//! 2. [`Node::return_workers`] and [`Node::set_time`]. The node adds up what the workers have counted, and takes the
//!    input that they have kept for it.
//! 3. [`Node::handle_synced`] for each sync since the last control step, and then any other of the node's methods.
//! 4. [`Node::step`], which ends by briefing the workers. It leaves the shards' work to them, and so stays short.
//! 5. [`Node::lend_workers`].
//!
//! A lone worker is never lent. It runs within [`Node::step`], and gets its input from the node with no mail.

use std::sync::Arc;

use runnel_model::config::TICK;
use runnel_proto::ShardId;
use runnel_shard::context::{MAX_WORKERS, NodeView};

use super::{Node, PAUSE};
use crate::worker::{Briefing, NodeInput, ShardLoad, Worker};

impl Node {
    /// What the workers may read of the node.
    pub fn view(&self) -> &NodeView {
        &self.view
    }

    /// Gives the workers to the driver, in the order of their indexes. Until they are back, only [`Node::view`],
    /// [`Node::cluster`], [`Node::worker_count`] and [`Node::next_turn_at`] may be called.
    pub fn lend_workers(&mut self) -> Vec<Box<Worker>> {
        self.workers.lend()
    }

    /// Takes all workers back, in the same order.
    pub fn return_workers(&mut self, workers: impl IntoIterator<Item = Box<Worker>>) {
        self.workers.take_back(workers);
        self.now = self.workers.iter().map(Worker::now).fold(self.now, Ord::max);
    }

    /// How many workers it has. [`Node::step`] lowers this if it is over [`Node::max_workers`].
    pub fn worker_count(&self) -> usize {
        self.workers.count()
    }

    /// A node that does not serve has one worker. So has one that is short of room, because each worker can overdraw
    /// its part of the room by one entry.
    pub fn max_workers(&self) -> usize {
        let has_room = !self.view.health.nearly_full && self.workers.quotas().room.above_threshold() > 0;
        if self.view.health.serving && has_room { MAX_WORKERS } else { 1 }
    }

    /// Changes the number of workers, within [`Node::max_workers`], and spreads the shards evenly over them.
    pub fn set_workers(&mut self, count: usize) {
        let count = count.clamp(1, self.max_workers());
        if count != self.workers.count() {
            for worker in 0..self.workers.count() {
                self.workers.prepare_moves_from(worker, &self.view, self.now);
            }
            self.take_events();
            self.workers.resize(count, self.now);
            self.review_memory();
        }
    }

    /// Gives a shard to the worker with this index.
    pub fn move_shard(&mut self, shard: ShardId, worker: usize) {
        let source = self.workers.assignment().worker_of(shard);
        self.workers.prepare_moves_from(source, &self.view, self.now);
        self.workers.prepare_moves_to(worker, &self.view, self.now);
        self.take_events();
        self.workers.move_shard(shard, worker);
    }

    /// How busy each shard has been since the last call.
    pub fn shard_loads(&mut self) -> Vec<ShardLoad> {
        self.workers.take_loads()
    }

    /// Learns what the workers have done since the last control step.
    pub(super) fn debrief_workers(&mut self) {
        let now = self.now;
        // A peer's heartbeat may repeat any watermark that a worker has told it.
        self.count_workers_appends();
        self.take_events();
        for worker in self.workers.iter_mut() {
            // The node has just read the wall clock, which may have jumped since the worker did.
            worker.local.wall = 0;
            // This step may stop heeding a peer, so nothing that was let through may outlast it.
            worker.open_mail(&self.view, now);
            if let Some(at) = worker.take_election_timeout() {
                self.ticks.hasten(at);
            }
        }
        self.workers.settle_accounts();
        // A worker that has no clients left would never take its word back.
        self.view.is_behind = self.workers.iter().filter_map(Worker::behind_at).any(|at| now < at + 2 * TICK);
        self.take_events();
        for input in Vec::from_iter(self.workers.iter_mut().flat_map(Worker::take_node_input)) {
            match input {
                NodeInput::Request(id, request) => self.handle_request(id, request),
                NodeInput::Peer(from, item) => self.handle_peer(from, item),
                NodeInput::Disk(done) => self.handle_done(done),
            }
        }
    }

    pub(super) fn count_workers_appends(&mut self) {
        for appends in self.workers.take_appends() {
            self.witnessing.mark.writes += appends.count;
            self.tally.add(appends);
            self.have_workers_appended = true;
        }
    }

    /// Tells the workers what to go by until the next control step.
    pub(super) fn brief_workers(&mut self) {
        assert!(self.view.health.serving, "only a node that serves has several workers");
        assert_eq!(self.view.peers.mark.run, self.witnessing.mark.run, "its run has been synced");
        let briefing = Arc::new(Briefing {
            assignment: self.workers.assignment().clone(),
            spaces: self.workers.spaces().collect(),
            heeded_peers: self.view.peers.all.keys().copied().filter(|&node| self.heeds(node)).collect(),
            confirm_until: self.witnessing.current_until(self.now),
            valid_until: self.now + PAUSE,
            next_expiry: self.next_expiry,
        });
        self.workers.settle_accounts();
        self.workers.set_mark(self.witnessing.mark);
        let count = self.workers.count();
        self.workers.iter_mut().for_each(|worker| worker.brief(briefing.clone(), count, self.now));
    }
}
