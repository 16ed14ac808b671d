//! What the broker does with news from its disk.

use std::time::Duration;

use runnel_model::config::SILENCE;
use runnel_model::message::Address;
use runnel_model::storage::{Done, Mark};
use runnel_shard::context::Peer;

use super::Node;

impl Node {
    /// Says for how long the oldest [`Job::Read`](runnel_model::storage::Job::Read) or listing that a thread is running has
    /// run. The broker alone cannot tell one that hangs from one that waits in a queue. Call it several times a second.
    pub fn set_longest_read(&mut self, took: Duration) {
        self.worker.local.jobs.longest_read = took;
    }

    /// Says how many messages the store has read for jobs since it was opened, and how long those took. Call it as often.
    pub fn set_read_totals(&mut self, messages: u64, took: Duration) {
        self.worker.local.read_pace.observe(messages, took);
    }

    /// Whether others should lead because this node's disk crawls. If theirs are known to crawl too, nothing would be gained.
    pub(super) fn has_worse_disk(&self) -> bool {
        let is_better = |peer: &Peer| peer.heard_within(self.now, SILENCE) && !peer.health.reads_crawl;
        self.worker.local.read_pace.is_troubled(self.now) && self.view.peers.all.values().any(is_better)
    }

    /// Takes the result of a job, or other news from the disk.
    pub fn handle_done(&mut self, done: Done) {
        match self.worker.handle_done(done, &self.view, self.now) {
            Some(Done::Synced(end, mark)) => self.log_synced(end, mark),
            Some(Done::Checkpointed) => self.checkpointed(),
            Some(Done::NearlyFull(is_full)) => self.fullness_reported(is_full),
            Some(Done::Room(room)) => self.room_reported(room),
            Some(_) => unreachable!("every other result is a shard's"),
            None => self.take_events(),
        }
    }

    fn log_synced(&mut self, end: Address, mark: Mark) {
        self.unreleased.push_back((end, self.now));
        self.tally.synced(end);
        self.worker.local.jobs.synced(end);
        if self.witnessing.may_tell(mark)
            && std::mem::replace(&mut self.view.peers.mark, mark).run != mark.run
        {
            self.witnessing.witnesses().for_each(|node| self.view.peers.heartbeat_soon(node));
        }
        while let Some((_, node, mark)) = self.recording.pop_front_if(|(address, ..)| *address < end) {
            let recorded = &mut self.witnessing.others.entry(node).or_default().recorded;
            // A node that has just started is waiting for this.
            if std::mem::replace(recorded, mark).run != mark.run {
                self.view.peers.heartbeat_soon(node);
            }
        }
        while let Some((_, version)) = self.describing.pop_front_if(|(address, _)| *address < end) {
            self.witnessing.durable_version = version;
        }
        self.witnessing.synced(mark, self.now);
        self.witnesses_changed();
    }

    /// Lets the replicas act on what is durable, as far as the witnesses have kept up. Slow witnesses thus delay a
    /// write, but do not hold back the earlier ones.
    pub(super) fn release_synced(&mut self) {
        let count = self.unreleased.partition_point(|&(_, at)| self.witnessing.is_current(at));
        if self.view.health.serving && count > 0 {
            // The last one stays, for a replica that only later begins to wait for it.
            self.unreleased.drain(..count - 1);
            let (end, _) = self.unreleased[0];
            self.worker.release_synced(end);
        }
    }
}
