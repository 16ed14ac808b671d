//! Reads that have come to a missing message, and wait for its repair.
//!
//! Such a read is run again whenever its replica has repaired something. It is refused with `DAMAGED` only once every
//! node of the shard has been asked in vain. While it waits it takes none of its connection's turns, and is no stall.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_model::storage::{Done, Job, JobId, Missing};
use runnel_model::time::Instant;
use runnel_proto::{Position, ShardId};
use runnel_shard::context::{Jobs, NodeView};
use runnel_shard::shard::RepairProgress;

use super::Worker;

/// A call that has waited this long is refused with `UNAVAILABLE`, within its default timeout. A hold reads again.
const TIMEOUT: Duration = Duration::from_secs(8);
/// The most reads that wait in one worker.
const MAX_WAITING: usize = 16_384;
/// The same for a read that has part of its page already, which may be a megabyte.
const MAX_WAITING_WITH_MESSAGES: usize = 64;

#[derive(Default)]
pub struct UnrepairedReads(BTreeMap<JobId, UnrepairedRead>);

struct UnrepairedRead {
    shard: ShardId,
    /// `None` while it is being run again.
    job: Option<Job>,
    gives_up_at: Instant,
    /// How the repair stood when the read last came back, or was last run again.
    seen: RepairProgress,
    /// Where the read stood when a pass had ended without hope. The message may have been repaired just before the read
    /// came back, so it is given up only if it fails there once more.
    last_try_at: Option<Position>,
}

impl UnrepairedReads {
    pub fn move_shard(&mut self, shard: ShardId, to: &mut UnrepairedReads) {
        to.0.extend(self.0.extract_if(.., |_, read| read.shard == shard));
    }

    /// Call when a job has its result.
    #[inline]
    pub fn forget(&mut self, id: JobId) {
        if !self.0.is_empty() {
            self.0.remove(&id);
        }
    }
}

fn place_of(job: &Job) -> Option<Position> {
    if let Job::Read(_, read) = job { Some(read.first) } else { None }
}

impl Worker {
    /// Takes a read that has come to a missing message.
    pub(super) fn read_unrepaired(&mut self, id: JobId, job: Job, view: &NodeView, now: Instant) {
        let (shard, reads) = (Jobs::shard_of(id), &mut self.unrepaired_reads.0);
        let earlier = reads.remove(&id);
        let has_room = reads.len() < if job.has_paused() { MAX_WAITING_WITH_MESSAGES } else { MAX_WAITING };
        let Some(replica) = self.shards.get(shard).filter(|_| has_room) else {
            return self.end_read(id, Missing::OutOfReach, view, now);
        };
        let seen = replica.repair_progress();
        if earlier
            .as_ref()
            .is_some_and(|it| it.last_try_at == place_of(&job) && it.seen.repaired == seen.repaired)
        {
            return self.end_read(id, Missing::Lost, view, now);
        }
        let gives_up_at = earlier.map_or(now + TIMEOUT, |it| it.gives_up_at);
        reads.insert(id, UnrepairedRead { shard, job: Some(job), gives_up_at, seen, last_try_at: None });
        self.local.suspend_read(id);
        let (shards, mut cx) = self.split(view, now);
        shards.touch(shard).expect("it was just found").hasten_message_repair(&mut cx);
    }

    /// Runs those again that may succeed now, and ends those that have waited too long. Call it at each tick, and when a
    /// repair has got on.
    pub(super) fn review_unrepaired_reads(&mut self, view: &NodeView, now: Instant) {
        let mut abandoned = Vec::new();
        for (&id, read) in self.unrepaired_reads.0.iter_mut().filter(|(_, read)| read.job.is_some()) {
            let replica = self.shards.get(read.shard).filter(|replica| replica.leader().is_some());
            let progress = replica.filter(|_| now < read.gives_up_at).map(|it| it.repair_progress());
            match progress {
                None => abandoned.push(id),
                Some(progress) if progress.repaired != read.seen.repaired => read.seen = progress,
                Some(progress) if progress.last_hopeless_pass > read.seen.passes => {
                    read.last_try_at = read.job.as_ref().and_then(place_of);
                }
                Some(_) => continue,
            }
            self.local.resume_read(id);
            if let Some(job) = read.job.take().filter(|_| progress.is_some()) {
                self.local.jobs.push(job);
            }
        }
        for id in abandoned {
            self.end_read(id, Missing::OutOfReach, view, now);
        }
    }

    fn end_read(&mut self, id: JobId, why: Missing, view: &NodeView, now: Instant) {
        self.handle_done(Done::Read(id, Err(why)), view, now);
    }
}
