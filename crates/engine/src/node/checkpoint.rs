//! Checkpoints: what has changed in every shard goes to the index in one step, after which recovery
//! no longer needs the log before it.
//!
//! One is started by the log's growth, so replay is bounded however long the node has run. The
//! shards' changes are collected one shard a turn, so that no turn is long.

use runnel_model::config::CALL_BYTES;
use runnel_model::counters::Counters;
use runnel_model::message::Address;
use runnel_model::notes::{CheckpointNote, Note, Witnessed};
use runnel_model::storage::{Checkpoint, Job, Log, RoomWanted};
use runnel_model::time::Instant;
use runnel_proto::ShardId;
use runnel_shard::shard::Shard;

use super::Node;
use super::tally::{Tallied, Tally};

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    /// With the next shard to look at, and where the checkpoint before this one began.
    Collecting(Checkpoint, ShardId, Address),
    Saving,
}

#[derive(Default)]
pub struct Checkpoints {
    phase: Phase,
    /// When the last one began, where in the log, and after how much work.
    began: (Instant, Address, u64),
    /// By how many parts in a hundred the next one comes early. A shard's replicas see the same traffic,
    /// and without this would all burden their disks at the same moment.
    early: u32,
    /// What recovery replayed, which counts towards the first one.
    pub replayed_bytes: u64,
    /// A replica has been deleted, record outdone or entries kept for a member. Only a checkpoint lets the store drop those.
    pub has_garbage: bool,
    /// The last one found no room to write the stuck replicas' entries again, so the log after those has to stay.
    pub is_log_pinned: bool,
    /// Where each replica stood when the checkpoint that is being collected came to it.
    collected: Vec<CheckpointNote>,
}

impl Checkpoints {
    pub fn is_collecting(&self) -> bool {
        matches!(self.phase, Phase::Collecting(..))
    }

    /// The work since the last one began, in bytes of log.
    pub fn work_since(&self, tally: &Tally, counters: &Counters) -> u64 {
        work(tally, counters) - self.began.2 + self.replayed_bytes
    }
}

/// All the work since the start, in bytes of log.
pub fn work(tally: &Tally, counters: &Counters) -> u64 {
    tally.bytes + CALL_BYTES * (counters.calls_applied + counters.bulk)
}

impl Node {
    pub(super) fn continue_checkpoint(&mut self, log: &mut Tallied<impl Log>) {
        match std::mem::take(&mut self.checkpoints.phase) {
            Phase::Idle if self.is_checkpoint_due(log.tally) => self.begin_checkpoint(log),
            Phase::Collecting(checkpoint, next, stale) => self.collect(checkpoint, next, stale, log),
            phase => self.checkpoints.phase = phase,
        }
    }

    fn is_checkpoint_due(&self, tally: &Tally) -> bool {
        let (config, (began_at, began, _)) = (&self.view.config, self.checkpoints.began);
        // Only a checkpoint lets the store make room.
        let percent = 100 - self.checkpoints.early;
        let wants_room = self.view.health.nearly_full || self.room_keeper.wanted == RoomWanted::Here;
        let age = config.checkpoint_age * percent / 100 / if wants_room { 10 } else { 1 };
        // The first comes at once: a shard can't be given to another node before it has had one.
        let is_old = self.now >= began_at + age || began == Address(0);
        self.checkpoints.work_since(tally, &self.worker.local.counters)
            >= config.checkpoint_bytes * u64::from(percent) / 100
            || self.is_checkpoint_wanted
            || self.worker.quotas.room.is_running_out()
            || self.worker.quotas.room.is_debt_large()
                && self.worker.shards.iter().any(|it| it.state.has_changes())
            || is_old
                && (self.checkpoints.has_garbage
                    || self.worker.shards.iter().any(|replica| replica.state.has_changes()))
    }

    fn begin_checkpoint(&mut self, log: &mut Tallied<impl Log>) {
        let witnessed = self
            .witnessing
            .others
            .iter()
            .map(|(node, disk_record)| Witnessed { node: node.0, mark: disk_record.noted });
        let everything = Note {
            replicas: self.worker.shards.iter().map(Shard::identity).collect(),
            witnessed: witnessed.collect(),
            entrusted: self.entrusted(),
            excuse: Some(self.witnessing.excuse().to_note()),
            cluster: Some(self.followed.clone()),
            has_served: true,
            clock: self.saved_clock(),
            ..Note::default()
        };
        self.is_checkpoint_wanted = false;
        self.worker.quotas.room.checkpoint_began();
        // While sends are refused, the log grows too slowly to finish a segment that may be all garbage.
        if self.view.health.nearly_full || self.worker.quotas.room.is_headroom_small() {
            log.end_segment();
        }
        let replay_from = everything.append(self.worker.quotas.next_space(), log);
        // What has been written since the last tick decides whether unapplied entries fit a second time.
        self.worker.quotas.room.count_work(work(log.tally, &self.worker.local.counters));
        let (_, stale, _) = std::mem::replace(
            &mut self.checkpoints.began,
            (self.now, replay_from, work(log.tally, &self.worker.local.counters)),
        );
        let to_carry: u64 = self.worker.shards.iter().map(|replica| replica.bytes_before(stale)).sum();
        self.checkpoints.is_log_pinned = to_carry > self.worker.quotas.room.for_carrying();
        (self.checkpoints.replayed_bytes, self.checkpoints.early) =
            (0, (self.worker.local.random() % 50) as u32);
        self.checkpoints.phase =
            Phase::Collecting(Checkpoint { replay_from, ..Checkpoint::default() }, ShardId(0), stale);
    }

    fn collect(&mut self, mut checkpoint: Checkpoint, next: ShardId, stale: Address, log: &mut impl Log) {
        let (shards, mut cx) = self.worker.split(&self.view, self.now);
        for replica in shards.iter_mut().filter(|replica| replica.shard >= next) {
            if let Some(unapplied) =
                replica.unapplied_from(stale, !self.checkpoints.is_log_pinned, &mut cx, log)
            {
                checkpoint.replay_from = checkpoint.replay_from.min(unapplied);
            }
            let mut note = replica.checkpoint_note();
            // Entries are kept through one checkpoint only, so a member that stays behind holds up no reclaiming.
            if let Some((before, address)) = replica.entries_to_keep(cx.read()).filter(|&(_, it)| it >= stale)
            {
                checkpoint.replay_from = checkpoint.replay_from.min(address);
                note.kept_after = Some(before);
            }
            self.checkpoints.collected.push(note);
            if replica.state.has_changes() {
                cx.quotas.room.saving(cx.local.counters.checkpoints + 1, replica.state.unsaved_bytes());
                checkpoint.changes.push(replica.state.take_changes());
                self.checkpoints.phase = Phase::Collecting(checkpoint, ShardId(replica.shard.0 + 1), stale);
                return;
            }
        }
        self.checkpoints.has_garbage =
            self.checkpoints.collected.iter().any(|note| note.kept_after.is_some());
        checkpoint.spaces = self.worker.shards.iter().flat_map(Shard::spaces).collect();
        checkpoint.changes.retain(|changes| checkpoint.spaces.contains(&changes.space));
        let unfollowed = self.worker.shards.iter().filter(|replica| !replica.is_feeding(self.now));
        checkpoint.unfollowed = unfollowed.map(|replica| replica.state.space).collect();
        checkpoint.room_wanted = self.room_keeper.wanted;
        checkpoint.next_space = self.worker.quotas.next_space();
        // Once this is durable, so is every entry that the changes reflect and every note on a space.
        let last_note = Note {
            checkpoints: std::mem::take(&mut self.checkpoints.collected),
            replay_from: Some(checkpoint.replay_from.0),
            ..Note::default()
        };
        checkpoint.log_reaches = last_note.append(self.worker.quotas.next_space(), log);
        self.worker.local.jobs.push_after(checkpoint.log_reaches, Job::Checkpoint(checkpoint));
        self.checkpoints.phase = Phase::Saving;
    }

    pub(super) fn checkpointed(&mut self) {
        self.checkpoints.phase = Phase::Idle;
        self.worker.local.counters.checkpoints += 1;
        self.worker.shards.touch_all(|replica| replica.state.saved());
    }
}
