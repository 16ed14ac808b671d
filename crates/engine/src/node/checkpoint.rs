//! Checkpoints: what has changed in every shard goes to the index in one step, after which recovery
//! no longer needs the log before it.
//!
//! One is started by the log's growth, so replay is bounded however long the node has run, or by the memory that the changes take. The node
//! writes a note at the beginning and another at the end. In between, each worker collects its shards' changes.

use std::time::Duration;

use runnel_model::config::{CALL_BYTES, CHEAP_CALL_BYTES, Config};
use runnel_model::counters::Counters;
use runnel_model::message::Address;
use runnel_model::notes::{Note, Witnessed};
use runnel_model::storage::{Checkpoint, Job, Log, RoomWanted};
use runnel_model::time::Instant;
use runnel_shard::shard::Shard;

use super::Node;
use super::tally::Tally;
use crate::driver::{Distrusted, Driver};
use crate::worker::{CheckpointPlan, Collected, Worker};

/// A node whose checkpoints come closer together than this needs its disk for the log, and sorts no history.
const SORTING_INTERVAL: Duration = Duration::from_secs(1);
/// Checkpoints are frequent no longer once none has begun for this long.
const PEAK_LINGERS: Duration = Duration::from_secs(4);
/// A checkpoint is deferred only until the node has so many times the usual work.
const MAX_DEFERRED_WORK: u64 = 2;
/// However busy the node is, one is due after so many times `checkpoint_bytes`. Sends are refused at eight times.
const MAX_SPACED_WORK: u64 = 3;
/// A checkpoint that has taken this long is taken to hang, so that leaders which wait for its memory hand over.
const HUNG_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    Collecting,
    Saving,
}

/// The beginning of a checkpoint.
#[derive(Clone, Copy, Default)]
struct Beginning {
    at: Instant,
    /// Where its first note lies.
    address: Address,
    /// The node's [`replay_work`] until then.
    work: u64,
}

#[derive(Default)]
pub struct Checkpoints {
    phase: Phase,
    last: Beginning,
    /// The last one was asked for, and not merely due.
    was_wanted: bool,
    /// Between the beginnings of the last two.
    interval: Duration,
    /// The work that the node did between those, for each `checkpoint_spacing`.
    work_per_spacing: u64,
    /// By how many parts in a hundred the next one comes early. A shard's replicas see the same traffic,
    /// and without this would all burden their disks at the same moment.
    early: u32,
    /// What recovery replayed, which counts towards the first one.
    pub replayed_bytes: u64,
    /// A replica has been deleted, record outdone or entries kept for a member. Only a checkpoint lets the store drop those.
    pub has_garbage: bool,
    /// The last one found no room to write the stuck replicas' entries again, so the log after those has to stay.
    pub is_log_pinned: bool,
}

impl Checkpoints {
    /// Whether one could begin now.
    pub fn is_idle(&self) -> bool {
        matches!(self.phase, Phase::Idle)
    }

    /// Whether the one that is under way has taken far too long.
    pub fn has_hung(&self, now: Instant) -> bool {
        !self.is_idle() && now >= self.last.at + HUNG_AFTER
    }

    /// After how much work one is due.
    fn usual_work(&self, config: &Config) -> u64 {
        self.work_per_spacing.clamp(config.checkpoint_bytes, MAX_SPACED_WORK * config.checkpoint_bytes)
    }

    /// The work since the last one began, in bytes of log.
    pub fn work_since(&self, tally: &Tally, counters: &Counters) -> u64 {
        replay_work(tally, counters) - self.last.work + self.replayed_bytes
    }
}

/// All the work since the start, in bytes of log.
pub fn work(tally: &Tally, counters: &Counters) -> u64 {
    tally.bytes + CALL_BYTES * (counters.calls_applied + counters.bulk)
}

/// What it would take to replay all of that.
fn replay_work(tally: &Tally, counters: &Counters) -> u64 {
    work(tally, counters) - (CALL_BYTES - CHEAP_CALL_BYTES) * counters.cheap_calls
}

impl Node {
    /// Whether something waits for the checkpoint that is under way or for the next, as a split or a backup does.
    pub fn is_checkpoint_awaited(&self) -> bool {
        self.is_checkpoint_wanted
            || self.checkpoints.was_wanted && !self.checkpoints.is_idle()
            || self.workers.quotas().room.is_running_out()
            || self.view.memory.is_unsaved_short
    }

    /// Whether the node has so much work that the memory of one checkpoint is needed for the next within a second.
    pub fn are_checkpoints_frequent(&self) -> bool {
        let Checkpoints { last, work_per_spacing, .. } = self.checkpoints;
        work_per_spacing > self.view.config.checkpoint_bytes && self.now < last.at + PEAK_LINGERS
    }

    pub(super) fn continue_checkpoint(&mut self, driver: &mut impl Driver<Node>) -> Result<(), Distrusted> {
        match self.checkpoints.phase {
            Phase::Idle
                if self.is_checkpoint_due(&self.tally)
                    && !self.backup_defers_checkpoint()
                    && !self.split_defers_checkpoint() =>
            {
                self.write_shards(driver);
                let first_note = self.append(driver, |node, log| node.write_first_note(log))?;
                self.begin_collecting(first_note);
                Ok(())
            }
            Phase::Collecting if !self.workers.iter().any(Worker::is_collecting) => {
                self.write_shards(driver);
                self.append(driver, |node, log| node.end_collecting(log))
            }
            _ => Ok(()),
        }
    }

    /// Both notes tell of each replica's spaces. A replica that has moved to a new one must have written that, and
    /// its entries, before the store may drop the old one.
    fn write_shards(&mut self, driver: &mut impl Driver<Node>) {
        self.workers.set_mark(self.witnessing.mark);
        self.workers.iter_mut().for_each(|worker| worker.write_shards(&self.view, self.now, driver));
        self.count_workers_appends();
    }

    fn is_checkpoint_due(&self, tally: &Tally) -> bool {
        let (config, Beginning { at: began_at, address: began, .. }) =
            (&self.view.config, self.checkpoints.last);
        // Only a checkpoint lets the store make room.
        let percent = 100 - self.checkpoints.early;
        let wants_room = self.view.health.nearly_full || self.room_keeper.wanted == RoomWanted::Here;
        let age = config.checkpoint_age * percent / 100 / if wants_room { 10 } else { 1 };
        // The first comes at once: a shard can't be given to another node before it has had one.
        let is_old = self.now >= began_at + age || began == Address(0);
        let due_work = if wants_room { config.checkpoint_bytes } else { self.checkpoints.usual_work(config) };
        let work = self.checkpoints.work_since(tally, &self.workers.local().counters);
        work >= due_work * u64::from(percent) / 100
            || self.memory.changed_bytes >= config.memory().checkpoint_due()
            || self.workers.quotas().room.is_filling_with(work)
            || self.is_checkpoint_wanted
            || self.workers.quotas().room.is_running_out()
            || self.workers.quotas().room.is_debt_large()
                && self.workers.shards().any(|it| it.state.has_changes())
            || is_old
                && (self.checkpoints.has_garbage
                    || self.workers.shards().any(|replica| replica.state.has_changes()))
    }

    /// Whether one that is due can wait for a backup's or a split's.
    pub(super) fn may_defer_checkpoint(&self) -> bool {
        self.workers.shards().all(|replica| replica.state.offspring.is_empty())
            && !self.workers.quotas().room.is_running_out()
            && !self.view.memory.is_unsaved_short
            && self.checkpoints.work_since(&self.tally, self.counters())
                < MAX_DEFERRED_WORK * self.checkpoints.usual_work(&self.view.config)
    }

    fn write_first_note(&mut self, log: &mut impl Log) -> Address {
        let witnessed = self
            .witnessing
            .others
            .iter()
            .map(|(node, disk_record)| Witnessed { node: node.0, mark: disk_record.noted });
        let everything = Note {
            replicas: self.workers.shards().map(Shard::identity).collect(),
            witnessed: witnessed.collect(),
            entrusted: self.entrusted(),
            excuse: Some(self.witnessing.excuse().to_note()),
            cluster: Some(self.followed.clone()),
            has_served: true,
            clock: self.saved_clock(),
            ..Note::default()
        };
        self.checkpoints.was_wanted = std::mem::take(&mut self.is_checkpoint_wanted);
        self.workers.quotas_mut().room.checkpoint_began();
        // While sends are refused, the log grows too slowly to finish a segment that may be all garbage.
        if self.view.health.nearly_full || self.workers.quotas().room.is_headroom_small() {
            log.end_segment();
        }
        self.order_erasure(log);
        everything.append(self.workers.quotas().next_space(), log)
    }

    fn begin_collecting(&mut self, replay_from: Address) {
        // What has been written since the last tick decides whether unapplied entries fit a second time.
        let work = work(&self.tally, &self.workers.local().counters);
        self.workers.quotas_mut().room.count_work(work);
        let stale = self.checkpoints.last.address;
        let work = replay_work(&self.tally, &self.workers.local().counters);
        self.checkpoints.interval = self.now.since(self.checkpoints.last.at);
        let spacings = self.view.config.checkpoint_spacing.div_duration_f64(self.checkpoints.interval);
        self.checkpoints.work_per_spacing = ((work - self.checkpoints.last.work) as f64 * spacings) as u64;
        self.checkpoints.last = Beginning { at: self.now, address: replay_from, work };
        let to_carry: u64 = self
            .workers
            .shards()
            .map(|replica| replica.bytes_before(stale, self.read_context(replica)))
            .sum();
        self.checkpoints.is_log_pinned = to_carry > self.workers.quotas().room.for_carrying();
        (self.checkpoints.replayed_bytes, self.checkpoints.early) =
            (0, (self.workers.local_mut().random() % 50) as u32);
        let number = self.workers.local().counters.checkpoints + 1;
        let plan = CheckpointPlan { number, stale, may_carry: !self.checkpoints.is_log_pinned };
        self.workers.iter_mut().for_each(|worker| worker.begin_collecting(plan));
        self.checkpoints.phase = Phase::Collecting;
    }

    fn end_collecting(&mut self, log: &mut impl Log) {
        let mut checkpoint =
            Checkpoint { replay_from: self.checkpoints.last.address, ..Checkpoint::default() };
        let mut notes = Vec::new();
        for Collected { note, changes, offspring, needs_log_from } in self.workers.take_collected() {
            notes.push(note);
            checkpoint.changes.extend(changes.into_iter().chain(offspring));
            if let Some(address) = needs_log_from {
                checkpoint.replay_from = checkpoint.replay_from.min(address);
            }
        }
        self.checkpoints.has_garbage = notes.iter().any(|note| note.kept_after.is_some());
        if self.checkpoints.has_garbage {
            // The next one drops the kept entries, which must not happen before the other members have saved theirs.
            self.checkpoints.early = 0;
        }
        checkpoint.spaces = self.workers.shards().flat_map(Shard::spaces).collect();
        checkpoint.changes.retain(|changes| checkpoint.spaces.contains(&changes.space));
        let unfollowed = self.workers.shards().filter(|replica| !replica.is_feeding(self.now));
        checkpoint.unfollowed = unfollowed.map(|replica| replica.state.space).collect();
        checkpoint.room_wanted = self.room_keeper.wanted;
        checkpoint.allows_sorting = self.checkpoints.interval >= SORTING_INTERVAL
            && self.checkpoints.work_per_spacing <= self.view.config.checkpoint_bytes
            && self.workers.shards().all(Shard::is_checkpoint_everywhere);
        checkpoint.allows_blocks = self.view.cluster.format() >= runnel_proto::versions::BLOCKS_FORMAT;
        checkpoint.erasure = self.erasure.order;
        checkpoint.backup = self.backup_to_keep();
        checkpoint.next_space = self.workers.quotas().next_space();
        // Once this is durable, so is every entry that the changes reflect and every note on a space.
        let last_note =
            Note { checkpoints: notes, replay_from: Some(checkpoint.replay_from.0), ..Note::default() };
        checkpoint.log_reaches = last_note.append(self.workers.quotas().next_space(), log);
        self.workers.local_mut().jobs.push_after(checkpoint.log_reaches, Job::Checkpoint(checkpoint));
        self.checkpoints.phase = Phase::Saving;
    }

    pub(super) fn checkpointed(&mut self) {
        self.checkpoints.phase = Phase::Idle;
        // The last tick may have counted changes that this checkpoint has saved.
        self.memory.changed_bytes = 0;
        self.workers.local_mut().counters.checkpoints += 1;
        self.workers.iter_mut().for_each(Worker::checkpointed);
        if let Some(worker) = self.workers.only() {
            worker.catch_up_with_node(&self.view, self.now);
        }
    }
}
