//! What the broker does with news from its disk.

use std::time::Duration;

use runnel_model::config::SILENCE;
use runnel_model::message::Address;
use runnel_model::storage::{Done, Mark};
use runnel_model::time::Instant;
use runnel_shard::context::Peer;

use super::Node;

impl Node {
    /// Says for how long the oldest [`Job::Read`](runnel_model::storage::Job::Read) or listing that a thread is running has
    /// run. The broker alone cannot tell one that hangs from one that waits in a queue. Call it several times a second.
    pub fn set_longest_read(&mut self, took: Duration) {
        self.workers.iter_mut().for_each(|worker| worker.local.jobs.longest_read = took);
    }

    /// Says how many messages the store has read for jobs since it was opened, and how long those took. Call it as often.
    pub fn set_read_totals(&mut self, messages: u64, took: Duration) {
        self.workers.iter_mut().for_each(|worker| worker.local.read_pace.observe(messages, took));
    }

    /// Whether callers have lately been kept waiting by a disk that crawls.
    pub(super) fn have_reads_suffered(&self) -> bool {
        self.workers.iter().any(|worker| worker.local.read_pace.is_troubled(self.now))
    }

    /// Whether others should lead because this node's disk crawls. If theirs are known to crawl too, nothing would be gained.
    pub(super) fn has_worse_disk(&self) -> bool {
        let is_better = |peer: &Peer| peer.heard_within(self.now, SILENCE) && !peer.health.reads_crawl;
        self.have_reads_suffered() && self.view.peers.all.values().any(is_better)
    }

    /// Takes the result of a job, or other news from the disk.
    pub fn handle_done(&mut self, done: Done) {
        if let Some(worker) = self.workers.for_done(&done) {
            worker.handle_done(done, &self.view, self.now);
            return self.take_events();
        }
        match done {
            Done::Synced(end, mark) => self.handle_synced(end, mark, self.now),
            Done::Checkpointed => self.checkpointed(),
            Done::NearlyFull(is_full) => self.fullness_reported(is_full),
            Done::Room(room) => self.room_reported(room),
            Done::Erasure(report) => self.erasure_reported(report),
            _ => unreachable!("every other result is a shard's"),
        }
    }

    /// Like [`Done::Synced`], for a sync that ended `at` an earlier moment. Workers may have confirmed it since then.
    pub fn handle_synced(&mut self, end: Address, mark: Mark, at: Instant) {
        let at = at.min(self.now);
        self.unreleased.push_back((end, at));
        self.tally.synced(end);
        self.workers.iter_mut().for_each(|worker| worker.local.jobs.synced(end));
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
        self.witnessing.synced(mark, at);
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
            self.workers.iter_mut().for_each(|worker| worker.release_synced(end));
        }
    }
}
