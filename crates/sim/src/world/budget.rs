//! Keeps a process's background work to the [budget](runnel_model::budget), on nodes whose messages are said to wait.
//!
//! Work takes no simulated CPU, so both its cost and the messages' waits are drawn. A job takes effect at one moment, so its task
//! rests only between jobs, as if it had one thread.

use std::ops::Range;
use std::time::Duration;

use runnel_engine::WorkerDelays;
use runnel_model::budget::{Budget, Cost, Debt, PERIOD, Task, Waits};
use runnel_model::config::Config;
use runnel_model::storage::Done;
use runnel_model::time::Instant;
use runnel_store::{Options, Store};

use super::storage::{DiskEvent, Storage, Work};
use crate::agenda::{Moment, micros, millis};
use crate::chance::Chance;
use crate::setup::Setup;

/// Enough to slow catching up, and too little for a handover.
pub const STRAINED_WORKERS: WorkerDelays = WorkerDelays { client_wait: millis(5), run_share: 1.0 };
/// For how long messages wait, or don't, at a stretch.
const SPELLS: Range<Duration> = millis(200)..millis(60_000);
/// What a job costs, unless it is for a chunk, an extent or a read that is smaller than in production.
const JOB_CPU: Range<Duration> = micros(100)..millis(20);
/// Such a job's highest cost falls with its size, but not below this.
const SMALLEST_JOB_CPU: Duration = millis(1);

pub struct Background {
    budget: Budget,
    /// Its own, so that a seed keeps its other choices.
    chance: Chance,
    debts: Vec<(Task, Debt)>,
    is_strained: bool,
    spell_ends_at: Moment,
    /// The sizes of chunks, of extents and of connections' buffers, as shares of those in production.
    chunk_share: f64,
    extent_share: f64,
    read_share: f64,
    chunk_bytes: usize,
    /// The task whose job is running, if that is charged for what it gives.
    unmeasured: Option<Task>,
}

impl Background {
    pub fn new(setup: &Setup, seed: u64, now: Moment) -> Background {
        let (budget, chance) = (Budget::new(Instant::ZERO + now), Chance::new(seed));
        let chunk_share = setup.options.chunk_bytes as f64 / Options::default().chunk_bytes as f64;
        let extent_share = setup.config.extent_bytes as f64 / Config::default().extent_bytes as f64;
        let read_share = setup.config.connection_bytes as f64 / Config::default().connection_bytes as f64;
        Background {
            budget,
            chance,
            debts: Vec::new(),
            is_strained: false,
            spell_ends_at: now,
            chunk_share,
            extent_share,
            read_share,
            chunk_bytes: setup.options.chunk_bytes,
            unmeasured: None,
        }
    }

    /// For how long a task's next piece must be put off. If it need not be, it is charged.
    fn admit(&mut self, task: Task, store: &Store, moment: Moment) -> Option<Duration> {
        let now = Instant::ZERO + moment;
        if moment >= self.spell_ends_at {
            (self.is_strained, self.spell_ends_at) =
                (!self.chance.one_in(4), moment + self.chance.span(SPELLS));
        }
        if self.budget.is_review_due(now) {
            // However long ago the last review was.
            let waited = if self.is_strained { moment + PERIOD } else { Duration::ZERO };
            self.budget
                .review(Waits { workers: 1, strained_time: waited, core_wait: waited, sync_time: None }, now);
        }
        let debt = self.debts.iter().find(|(debtor, _)| *debtor == task);
        let rest = debt.and_then(|(_, debt)| self.budget.rest_left(debt, store.urgency(task), now));
        if rest.is_none() {
            match task {
                Task::Export | Task::Replay | Task::ShortReplay => self.unmeasured = Some(task),
                Task::Import => self.charge(task, self.chunk_share, 1.0, now),
                Task::Packing | Task::Erasure => self.charge(task, self.extent_share, 1.0, now),
                Task::Backlog => self.charge(task, self.read_share, 1.0, now),
                Task::Checkpoint | Task::Merge | Task::Tidying => self.charge(task, 1.0, 1.0, now),
            }
        }
        rest
    }

    /// `share` is of such a job's size in production, and `done` how much of its own size it has reached.
    fn charge(&mut self, task: Task, share: f64, done: f64, now: Instant) {
        let cpu = self.chance.span(JOB_CPU.start..JOB_CPU.end.mul_f64(share).max(SMALLEST_JOB_CPU));
        let cpu = cpu.mul_f64(done.min(1.0));
        self.debts.retain(|(debtor, _)| *debtor != task);
        self.debts.push((task, self.budget.charge(task, Cost { cpu, elapsed: cpu }, now)));
    }
}

impl Storage {
    /// Charges an export or a read for what it has given. An empty chunk, or one message, costs less than a full one.
    pub fn charge_for(&mut self, done: &[Done], moment: Moment) {
        let Some(it) = self.background.as_mut() else { return };
        let (Some(task), now) = (it.unmeasured.take(), Instant::ZERO + moment) else { return };
        match done.last() {
            Some(Done::Exported(_, chunk)) => {
                let bytes = chunk.as_ref().map_or(0, |chunk| chunk.len());
                it.charge(task, it.chunk_share, bytes as f64 / it.chunk_bytes as f64, now)
            }
            Some(Done::Read(_, Ok(messages))) => {
                let bytes: usize = messages.iter().map(|message| message.body.len()).sum();
                let share = bytes as f64 / Config::default().connection_bytes as f64;
                it.charge(task, share.min(it.read_share), 1.0, now)
            }
            _ => it.charge(task, it.read_share, 1.0, now),
        }
    }

    /// For how long an event must be put off for the budget's sake, and as which task.
    pub fn rest_before(&mut self, event: &DiskEvent, now: Moment) -> Option<(Duration, Task)> {
        let background = self.background.as_mut()?;
        let task = match event {
            DiskEvent::Read(job) => Task::of(job, None)?,
            DiskEvent::Cold(_, job, _) => Task::of_cold(&job.work),
            // Pages and backlogs have one queue here, and it goes at the slower one's rate.
            DiskEvent::TakeRead { is_small: false } => Task::Replay,
            DiskEvent::Write => Task::of(self.writes.front()?, None)?,
            DiskEvent::Chore(Work::Compact) => Task::Merge,
            DiskEvent::Chore(_) => Task::Tidying,
            DiskEvent::Sync | DiskEvent::Paused | DiskEvent::TakeRead { .. } | DiskEvent::Report(..) => {
                return None;
            }
        };
        Some((background.admit(task, &self.store, now)?, task))
    }
}
