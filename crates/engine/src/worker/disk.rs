//! What a worker does with the results of its shards' disk jobs.

use runnel_cluster::peer::{Chunk, Kind};
use runnel_model::ids::SpaceId;
use runnel_model::storage::{Done, Job, JobId, Missing};
use runnel_model::time::Instant;
use runnel_proto::ShardId;
use runnel_proto::wire::event;
use runnel_shard::context::{Jobs, Local, NodeEvent, NodeView, Purpose};

use super::Worker;

/// Whom some news from the disk is for.
pub(super) enum Addressee {
    Shard(ShardId),
    Space(SpaceId),
    Node,
}

impl Addressee {
    pub fn of(done: &Done) -> Addressee {
        match *done {
            Done::Synced(..)
            | Done::Checkpointed
            | Done::NearlyFull(_)
            | Done::Room(_)
            | Done::Erasure(_) => Addressee::Node,
            Done::Loaded(space, _) | Done::Damaged(space, _) | Done::DamagedMessages(space) => {
                Addressee::Space(space)
            }
            Done::Read(job, _)
            | Done::Measured(job, _)
            | Done::Listed(job, _)
            | Done::Unfinished(job, _)
            | Done::Skipped(job)
            | Done::Entries(job, _)
            | Done::Exported(job, _)
            | Done::Imported(job, _)
            | Done::Unrepaired(job, _)
            | Done::Repaired(job, _)
            | Done::BackupPage(job, _)
            | Done::Cold(job, _)
            | Done::Fetched(job, _)
            | Done::Packed(job, _)
            | Done::Copies(job, _) => Addressee::Shard(Jobs::shard_of(job)),
        }
    }
}

impl Worker {
    /// Passes a result to the shard that awaits it.
    pub(crate) fn handle_done(&mut self, done: Done, view: &NodeView, now: Instant) {
        if let Done::Read(job, _) | Done::Skipped(job) = done {
            self.unrepaired_reads.forget(job);
        }
        if let Done::Loaded(_, records) = &done {
            self.lookups.answered(records);
        }
        let (shards, mut cx) = self.split(view, now);
        match done {
            Done::Synced(..)
            | Done::Checkpointed
            | Done::NearlyFull(_)
            | Done::Room(_)
            | Done::Erasure(_) => {
                unreachable!("the node takes these")
            }
            Done::Loaded(space, records) => {
                let replica = shards.of_space(space).and_then(|shard| shards.touch(shard));
                if replica.is_some_and(|replica| replica.loaded(&records, now).is_err()) {
                    cx.out.emit(NodeEvent::UnreadableRecord);
                }
            }
            Done::Damaged(space, why) => {
                if let Some(replica) = shards.of_space(space).and_then(|shard| shards.touch(shard)) {
                    replica.found_damage(&why, &mut cx);
                }
            }
            Done::Read(job, result) => {
                let (shard, _) = finish(cx.local, job, now);
                let Some(replica) = shards.touch(shard) else { return };
                let missing = result.as_ref().err().copied();
                let stranded =
                    replica.leading(&mut cx).and_then(|mut leading| leading.read_done(job, result));
                if let Some(stranded) = stranded {
                    if !matches!(missing, Some(Missing::Lost | Missing::OutOfReach | Missing::Bucket)) {
                        replica.found_damage("a message that is held can't be found", &mut cx);
                    }
                    // A replica that can be replaced has resigned, which sends its clients to the next leader.
                    match replica.leading(&mut cx) {
                        Some(mut leading)
                            if let Some(why @ (Missing::OutOfReach | Missing::Bucket)) = missing =>
                        {
                            leading.put_off(stranded, why)
                        }
                        Some(mut leading) => leading.give_up(stranded),
                        None => {}
                    }
                }
            }
            Done::Unrepaired(id, job) => self.read_unrepaired(id, job, view, now),
            Done::Cold(id, read) => self.read_is_cold(id, read, view),
            Done::Fetched(id, result) => {
                cx.local.counters.cold_failures += u64::from(result.is_err());
                self.read_fetched(id, result, view, now)
            }
            Done::Packed(job, packed) => {
                let (shard, _) = finish(cx.local, job, now);
                cx.local.counters.cold_failures += u64::from(packed.is_none());
                if let Some(mut leading) = shards.touch(shard).and_then(|replica| replica.leading(&mut cx)) {
                    leading.packed(job, packed);
                }
            }
            Done::DamagedMessages(space) => {
                if let Some(replica) = shards.of_space(space).and_then(|shard| shards.touch(shard)) {
                    replica.messages_damaged(&mut cx);
                }
            }
            Done::Repaired(job, result) => {
                let (shard, _) = finish(cx.local, job, now);
                if let Some(replica) = shards.touch(shard) {
                    replica.repair_job_done(job, result, &mut cx);
                }
                self.review_unrepaired_reads(view, now);
            }
            Done::Copies(job, copies) => {
                if let (shard, Purpose::Copies(request)) = finish(cx.local, job, now)
                    && let Some(replica) = shards.touch(shard)
                {
                    replica.give_copies(request, copies, &mut cx);
                }
            }
            Done::Measured(job, extent) => {
                let (shard, _) = finish(cx.local, job, now);
                if let Some(mut leading) = shards.touch(shard).and_then(|replica| replica.leading(&mut cx)) {
                    leading.measured(job, extent);
                }
            }
            Done::Unfinished(job, rest) => {
                let leading = shards.get_mut(Jobs::shard_of(job)).and_then(|it| it.leading(&mut cx));
                match (leading.is_some_and(|mut leading| leading.read_paused(job, &rest)), rest) {
                    (true, Job::Read(_, read)) => {
                        self.handle_done(Done::Read(job, Ok(read.so_far)), view, now)
                    }
                    (_, rest) => cx.local.jobs.go_on(rest),
                }
            }
            Done::Skipped(job) => {
                if cx.local.jobs.is_suspended(job) {
                    cx.local.resume_read(job);
                }
                let (shard, _) = finish(cx.local, job, now);
                cx.local.counters.cancelled_reads += 1;
                if let Some(mut leading) = shards.touch(shard).and_then(|replica| replica.leading(&mut cx)) {
                    leading.read_skipped(job);
                }
            }
            Done::Listed(job, records) => {
                let (shard, _) = finish(cx.local, job, now);
                if let Some(mut leading) = shards.touch(shard).and_then(|replica| replica.leading(&mut cx)) {
                    leading.list_done(job, &records);
                }
            }
            Done::Entries(job, result) => {
                if let (shard, Purpose::Follower(fetch)) = finish(cx.local, job, now)
                    && let Some(replica) = shards.touch(shard)
                {
                    replica.fetched(fetch, result, &mut cx);
                }
            }
            Done::Exported(job, data) => {
                if let (shard, Purpose::Export { to, transfer, number, reminder }) =
                    finish(cx.local, job, now)
                {
                    cx.send(
                        to,
                        Kind::Chunk(Chunk {
                            shard: shard.0,
                            transfer,
                            number,
                            reminder: if data.is_some() { reminder } else { 0 },
                            data: data.filter(|_| reminder == 0).unwrap_or_default(),
                        }),
                    );
                }
            }
            Done::BackupPage(job, page) => {
                if let (_, Purpose::Backup(connection)) = finish(cx.local, job, now) {
                    cx.local.clients.send(connection, event::Kind::BackupPage(page.unwrap_or_default()));
                }
            }
            Done::Imported(job, result) => {
                let (shard, _) = finish(cx.local, job, now);
                if let Some(replica) = shards.touch(shard) {
                    replica.imported(job, result, &mut cx);
                }
            }
        }
    }
}

fn finish(local: &mut Local, job: JobId, now: Instant) -> (ShardId, Purpose) {
    let (shard, purpose) = local.jobs.finish(job);
    if let Purpose::Client { connection, kind } = purpose {
        local.clients.read_ended(connection, kind, now);
    }
    (shard, purpose)
}
