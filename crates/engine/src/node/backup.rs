//! The node's part in the **cut** of an online backup: one state of every shard, all of the same moment.
//!
//! `runnel backup` has a connection to every node, and takes them through these steps:
//!
//! 1. **Prepare.** The node takes a checkpoint, and then defers the next. So that one can begin at once, and is small.
//!    Each leader logs the time, since a quiet shard's state may still have what has long expired.
//! 2. **Pause.** Its leaders stop applying entries, and it begins a checkpoint, which the store keeps for the backup.
//! 3. **Resume,** once every shard has paused. Each leader goes on as soon as the checkpoint has collected it, and proposes an entry.
//! 4. The command waits until the checkpoint is durable and that entry is applied in the same term. That proves that no newer
//!    leader existed at the resume.
//!
//! A call is answered or delivered only when its leader applies it. So whatever the cut lacks took effect after the last
//! pause, and whatever it has was asked for before then. No clock takes part.
//!
//! A pause ends by itself after its limit, and the whole backup ends with its connection.

use std::collections::btree_map::{BTreeMap, Entry};
use std::time::Duration;

use runnel_model::ids::ConnectionId;
use runnel_model::time::Instant;
use runnel_proto::ShardId;
use runnel_proto::wire::backup_status::{Cut, Stage};
use runnel_proto::wire::{BackupStatus, BackupStep, backup_step, event};

use super::Node;

/// No request makes the leaders pause for longer.
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// A prepared node defers its next checkpoint for at most this long.
const MAX_DEFERRAL: Duration = Duration::from_secs(10);

/// The backup that this node takes part in.
pub struct Backup {
    id: u64,
    connection: ConnectionId,
    phase: Phase,
    /// When a deferral or a pause ends by itself.
    deadline: Option<Instant>,
    /// How many checkpoints the node has stored once that of this phase is durable.
    checkpoints: u64,
    /// For each shard and term in which the node has led while it prepared, the entry with the time.
    time_entries: BTreeMap<(u32, u64), u64>,
    shards: Vec<PausedShard>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Preparing,
    Paused,
    Resumed,
}

struct PausedShard {
    cut: Cut,
    /// The first entry that was proposed after the resume.
    proof_index: u64,
}

impl Node {
    /// Takes a step, if it is the next one, and answers with the backup's status.
    pub(super) fn step_backup(&mut self, connection: ConnectionId, step: BackupStep) {
        let is_own = |backup: &&Backup| (backup.id, backup.connection) == (step.id, connection);
        match (step.kind(), self.backup.as_ref().filter(is_own).map(|backup| backup.phase)) {
            (backup_step::Kind::Prepare, _) if self.backup.is_none() && self.view.health.serving => {
                self.prepare_backup(step.id, connection)
            }
            (backup_step::Kind::Prepare, Some(Phase::Preparing)) => self.log_the_time(),
            (backup_step::Kind::Pause, Some(Phase::Preparing)) if self.checkpoints.is_idle() => {
                self.pause_leaders(Duration::from_millis(step.pause_limit.into()).min(MAX_PAUSE))
            }
            (backup_step::Kind::Resume, Some(Phase::Paused)) => self.resume_leaders(),
            _ => {}
        }
        let (stage, cuts) = match &self.backup {
            Some(backup) if is_own(&backup) => self.backup_stage(backup),
            Some(_) => (Stage::Busy, Vec::new()),
            None => (Stage::None, Vec::new()),
        };
        let cluster = (step.cluster_version < self.view.cluster.version).then(|| self.view.cluster.clone());
        let (format, time) = (self.view.cluster.format(), self.view.clock.wall());
        let status = BackupStatus { stage: stage.into(), cuts, cluster, format, time };
        self.workers.local_mut().clients.send(connection, event::Kind::BackupStatus(status));
    }

    fn prepare_backup(&mut self, id: u64, connection: ConnectionId) {
        self.is_checkpoint_wanted = true;
        self.backup = Some(Backup {
            id,
            connection,
            phase: Phase::Preparing,
            deadline: Some(self.now + MAX_DEFERRAL),
            checkpoints: self.counters().checkpoints + if self.checkpoints.is_idle() { 1 } else { 2 },
            time_entries: BTreeMap::new(),
            shards: Vec::new(),
        });
        self.log_the_time();
    }

    fn log_the_time(&mut self) {
        let Some(mut backup) = self.backup.take() else { return };
        for cut in Vec::from_iter(self.cuts()) {
            if let Entry::Vacant(entry) = backup.time_entries.entry((cut.shard, cut.term)) {
                self.with_shard(ShardId(cut.shard), |replica, cx| _ = entry.insert(replica.log_the_time(cx)));
            }
        }
        self.backup = Some(backup);
    }

    fn pause_leaders(&mut self, limit: Duration) {
        let shards = Vec::from_iter(self.cuts().map(|cut| PausedShard { cut, proof_index: u64::MAX }));
        for paused in &shards {
            self.with_shard(ShardId(paused.cut.shard), |replica, _| replica.pause_applying());
        }
        self.is_checkpoint_wanted = true;
        let (deadline, checkpoints) = (Some(self.now + limit), self.counters().checkpoints + 1);
        self.backup =
            self.backup.take().map(|it| Backup { phase: Phase::Paused, deadline, checkpoints, shards, ..it });
    }

    fn resume_leaders(&mut self) {
        let Some(mut backup) = self.backup.take() else { return };
        for PausedShard { cut, proof_index } in &mut backup.shards {
            self.with_shard(ShardId(cut.shard), |replica, cx| *proof_index = replica.resume_applying(cx));
        }
        self.backup = Some(Backup { phase: Phase::Resumed, ..backup });
    }

    fn cuts(&self) -> impl Iterator<Item = Cut> {
        self.view
            .cluster
            .hash_ranges()
            .filter_map(|(shard, hashes)| self.workers.shard(shard)?.cut(hashes.end))
    }

    fn backup_stage(&self, backup: &Backup) -> (Stage, Vec<Cut>) {
        let is_saved = self.counters().checkpoints >= backup.checkpoints;
        let judged = backup.shards.iter().map(|&PausedShard { cut, proof_index }| {
            let replica = self.workers.shard(ShardId(cut.shard));
            let ends = replica.map(|replica| replica.state.summary.term_ends()).unwrap_or_default();
            Cut { is_proven: ends.iter().any(|end| end.term == cut.term && end.index >= proof_index), ..cut }
        });
        let has_time =
            |cut: &Cut| backup.time_entries.get(&(cut.shard, cut.term)).is_some_and(|&it| cut.index >= it);
        match backup.phase {
            Phase::Preparing if is_saved => (Stage::Prepared, self.cuts().filter(has_time).collect()),
            Phase::Preparing => (Stage::Preparing, Vec::new()),
            Phase::Paused => (Stage::Paused, backup.shards.iter().map(|paused| paused.cut).collect()),
            Phase::Resumed if is_saved => (Stage::Saved, judged.collect()),
            Phase::Resumed => (Stage::Saving, judged.collect()),
        }
    }

    /// Whether a checkpoint that is due should wait for the pause.
    pub(super) fn backup_defers_checkpoint(&self) -> bool {
        self.backup.as_ref().is_some_and(|backup| {
            backup.phase == Phase::Preparing
                && backup.deadline.is_some()
                && self.counters().checkpoints >= backup.checkpoints
                && self.may_defer_checkpoint()
        })
    }

    /// See [`runnel_model::storage::Checkpoint::backup`].
    pub(super) fn backup_to_keep(&self) -> Option<u64> {
        self.backup.as_ref().filter(|backup| backup.phase != Phase::Preparing).map(|backup| backup.id)
    }

    pub(super) fn tick_backup(&mut self) {
        let (now, Some(backup)) = (self.now, &mut self.backup) else { return };
        if backup.deadline.take_if(|deadline| *deadline <= now).is_some() {
            match backup.phase {
                Phase::Preparing => {}
                Phase::Resumed if !self.workers.shards().any(|replica| replica.awaits_checkpoint()) => {}
                Phase::Paused | Phase::Resumed => self.end_backup(),
            }
        }
    }

    /// Ends the backup, if it is this connection's.
    pub(super) fn end_backup_of(&mut self, connection: ConnectionId) {
        if self.backup.as_ref().is_some_and(|backup| backup.connection == connection) {
            self.end_backup();
        }
    }

    fn end_backup(&mut self) {
        // Only a checkpoint tells the store to let go.
        self.is_checkpoint_wanted |= self.backup_to_keep().is_some();
        self.backup = None;
        self.with_shards(|replica, _| replica.cancel_pause());
    }
}
