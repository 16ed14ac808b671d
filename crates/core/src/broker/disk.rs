//! What the broker does with news from its disk.

use std::time::Duration;

use runnel_proto::ShardId;

use super::Broker;
use crate::host::Purpose;
use crate::ids::SpaceId;
use crate::message::Address;
use crate::peer::{Chunk, Kind};
use crate::storage::{Done, JobId, Mark, Missing};

impl Broker {
    /// Says for how long the oldest [`Job::Read`](crate::storage::Job::Read) or listing that a thread is running has
    /// run. The broker alone cannot tell one that hangs from one that waits in a queue. Call it several times a second.
    pub fn set_longest_read(&mut self, took: Duration) {
        self.host.jobs.longest_read = took;
    }

    /// Takes the result of a job, or other news from the disk.
    pub fn handle_done(&mut self, done: Done) {
        match done {
            Done::Synced(end, mark) => self.log_synced(end, mark),
            Done::Checkpointed => self.checkpointed(),
            Done::NearlyFull(is_full) => self.fullness_reported(is_full),
            Done::Room(room) => self.room_reported(room),
            Done::Loaded(space, records) => {
                let replica = self.shard_of(space).and_then(|shard| self.replicas.touch(shard));
                if replica.is_some_and(|replica| replica.state.loaded(&records).is_err()) {
                    self.host.has_unreadable_record = true;
                    self.host.distrust = Some("the index has a record that can't be read".into());
                }
            }
            Done::Damaged(space, why) => {
                if let Some(replica) = self.shard_of(space).and_then(|shard| self.replicas.touch(shard)) {
                    replica.found_damage(&why, &mut self.host);
                }
            }
            Done::Read(job, result) => {
                let (shard, _) = self.finish(job);
                let Some(replica) = self.replicas.touch(shard) else { return };
                let is_lost = matches!(result, Err(Missing::Lost));
                let stranded =
                    replica.leading(&mut self.host).and_then(|mut leading| leading.read_done(job, result));
                if let Some(stranded) = stranded {
                    if !is_lost {
                        replica.found_damage("a message that is held can't be read", &mut self.host);
                    }
                    // A replica that can be repaired has resigned, which sends its clients to the next leader.
                    if let Some(mut leading) = replica.leading(&mut self.host) {
                        leading.give_up(stranded);
                    }
                }
            }
            Done::Measured(job, extent) => {
                let (shard, _) = self.finish(job);
                if let Some(mut leading) =
                    self.replicas.touch(shard).and_then(|replica| replica.leading(&mut self.host))
                {
                    leading.measured(job, extent);
                }
            }
            Done::Unfinished(id, rest) => self.host.jobs.go_on(id, rest),
            Done::Listed(job, records) => {
                let (shard, _) = self.finish(job);
                if let Some(mut leading) =
                    self.replicas.touch(shard).and_then(|replica| replica.leading(&mut self.host))
                {
                    leading.list_done(job, &records);
                }
            }
            Done::Entries(job, result) => {
                if let (shard, Purpose::Follower(fetch)) = self.finish(job)
                    && let Some(replica) = self.replicas.touch(shard)
                {
                    replica.fetched(fetch, result, &mut self.host);
                }
            }
            Done::Exported(job, data) => {
                if let (shard, Purpose::Export { to, transfer, number }) = self.finish(job) {
                    self.host.peers.send(
                        to,
                        Kind::Chunk(Chunk {
                            shard: shard.0,
                            transfer,
                            number,
                            data: data.unwrap_or_default(),
                        }),
                    );
                }
            }
            Done::Imported(job, result) => {
                let (shard, _) = self.finish(job);
                if let Some(replica) = self.replicas.touch(shard) {
                    replica.imported(job, result, &mut self.host);
                }
            }
        }
    }

    fn finish(&mut self, job: JobId) -> (ShardId, Purpose) {
        let (shard, purpose) = self.host.jobs.finish(job);
        if let Purpose::Client { connection, is_page } = purpose {
            self.host.clients.read_finished(connection, is_page);
        }
        (shard, purpose)
    }

    fn shard_of(&self, space: SpaceId) -> Option<ShardId> {
        self.replicas.iter().find(|replica| replica.state.space == space).map(|replica| replica.shard)
    }

    fn log_synced(&mut self, end: Address, mark: Mark) {
        self.unreleased.push_back((end, self.host.now));
        self.tally.synced(end);
        self.host.jobs.synced(end);
        if self.witnessing.may_tell(mark)
            && std::mem::replace(&mut self.host.peers.mark, mark).run != mark.run
        {
            self.witnessing.witnesses().for_each(|node| self.host.peers.beat_soon(node));
        }
        while let Some((_, node, mark)) = self.recording.pop_front_if(|(address, ..)| *address < end) {
            let recorded = &mut self.witnessing.others.entry(node).or_default().recorded;
            // A node that has just started is waiting for this.
            if std::mem::replace(recorded, mark).run != mark.run {
                self.host.peers.beat_soon(node);
            }
        }
        while let Some((_, version)) = self.describing.pop_front_if(|(address, _)| *address < end) {
            self.witnessing.durable_version = version;
        }
        self.witnessing.synced(mark, self.host.now);
        self.witnesses_changed();
    }

    /// Lets the replicas act on what is durable, as far as the witnesses have kept up. Slow witnesses thus delay a
    /// write, but do not hold back the earlier ones.
    pub(super) fn release_synced(&mut self) {
        let count = self.unreleased.partition_point(|&(_, at)| self.witnessing.is_current(at));
        if self.host.health.serving && count > 0 {
            // The last one stays, for a replica that only later begins to wait for it.
            self.unreleased.drain(..count - 1);
            let (end, _) = self.unreleased[0];
            self.syncing
                .retain(|&shard| self.replicas.touch(shard).is_some_and(|replica| replica.synced(end)));
        }
    }
}
