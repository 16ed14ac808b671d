//! Makes the disk's threads keep to the [budget](runnel_model::budget): it measures their work, and lets them rest.
//!
//! The workers and the log's thread only add to counters here, so they never wait for a background thread.
//!
//! A thread that reads rests between two jobs, after it has reported the first. Work that can't be cut into jobs rests wherever
//! the store calls [`give_way`]. It may then hold the store's locks for merging, committing or reclaiming. No message needs
//! those, and [`Store::urgency`] ends the rest when urgent work might.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use runnel_model::budget::{Budget, Cost, LONG_INPUT_WAIT, Task, Urgency, Waits};
use runnel_model::time;
use runnel_store::Store;
use rustix::time::{ClockId, clock_gettime};

use super::standing_back::StandingBack;

/// Work is charged in pieces of at least this long. A message may wait for one on each core.
const PIECE: Duration = Duration::from_millis(1);
/// How often a thread asks whether its work may stand back.
const URGENCY_PERIOD: Duration = Duration::from_millis(20);

/// See the module.
pub struct Background {
    store: Arc<Store>,
    budget: Mutex<Budget>,
    began: Instant,
    workers: AtomicUsize,
    strained_time: Total,
    core_wait: Total,
    sync_time: Total,
    syncs: AtomicU64,
    rested: Total,
    is_checkpoint_awaited: AtomicBool,
    /// Checkpoints and repairs that are queued for the thread which also imports.
    writes_behind_imports: AtomicUsize,
    /// Those that are queued or under way. A holder may be waiting for the message.
    repairs: AtomicUsize,
    is_stopping: AtomicBool,
}

/// A sum of durations that any thread can add to.
#[derive(Default)]
struct Total(AtomicU64);

impl Total {
    fn add(&self, time: Duration) {
        self.0.fetch_add(time.as_nanos() as u64, Relaxed);
    }

    fn take(&self) -> Duration {
        Duration::from_nanos(self.0.swap(0, Relaxed))
    }
}

/// Measures a piece of the calling thread's work.
pub(super) struct Stopwatch {
    began: Instant,
    cpu_before: Duration,
}

impl Stopwatch {
    pub fn start() -> Stopwatch {
        Stopwatch { began: Instant::now(), cpu_before: thread_cpu_time() }
    }

    pub fn cost(&self) -> Cost {
        Cost { cpu: thread_cpu_time().saturating_sub(self.cpu_before), elapsed: self.began.elapsed() }
    }
}

fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// The work that a thread does within [`Background::run`].
struct Running {
    background: Arc<Background>,
    task: Task,
    began: Instant,
    piece: Stopwatch,
    waits_for_bucket: bool,
    standing_back: Option<StandingBack>,
    urgency_due_at: Instant,
}

thread_local!(static RUNNING: RefCell<Option<Running>> = const { RefCell::new(None) });

impl Running {
    /// Says whether it has rested.
    fn end_piece(&mut self) -> bool {
        let Cost { cpu, elapsed } = self.piece.cost();
        let cost = Cost { cpu, elapsed: if self.waits_for_bucket { cpu } else { elapsed } };
        let has_rested = self.background.pay(self.task, cost, self.began);
        self.piece = Stopwatch::start();
        has_rested
    }

    /// Call between two pieces.
    fn review_standing(&mut self, has_rested: bool) {
        let now = self.piece.began;
        if now >= self.urgency_due_at {
            self.urgency_due_at = now + URGENCY_PERIOD;
            let may_stand_back = self.background.may_stand_back(self.task, self.began);
            let standing_back = self.standing_back.take();
            self.standing_back = may_stand_back.then(|| standing_back.or_else(StandingBack::begin)).flatten();
        }
        if let Some(standing_back) = &mut self.standing_back {
            standing_back.advance(has_rested, now);
        }
    }
}

/// Lets the calling thread rest, if it is within [`Background::run`] and ahead of the budget.
pub fn give_way() {
    RUNNING.with_borrow_mut(|running| {
        if let Some(running) = running.as_mut().filter(|it| it.piece.began.elapsed() >= PIECE) {
            let has_rested = running.end_piece();
            running.review_standing(has_rested);
        }
    });
}

impl Background {
    pub(super) fn new(store: Arc<Store>) -> Background {
        Background {
            store,
            budget: Mutex::new(Budget::new(time::Instant::ZERO)),
            began: Instant::now(),
            workers: AtomicUsize::new(1),
            strained_time: Total::default(),
            core_wait: Total::default(),
            sync_time: Total::default(),
            syncs: AtomicU64::default(),
            rested: Total::default(),
            is_checkpoint_awaited: AtomicBool::default(),
            writes_behind_imports: AtomicUsize::default(),
            repairs: AtomicUsize::default(),
            is_stopping: AtomicBool::default(),
        }
    }

    /// Call after each step of a worker, with the longest that it has left a client unread, and its wait for a core since
    /// its last step.
    pub fn count_step(&self, took: Duration, client_wait: Duration, core_wait: Duration) {
        self.core_wait.add(core_wait);
        if took.max(client_wait) > LONG_INPUT_WAIT {
            self.strained_time.add(took);
        }
    }

    pub(super) fn count_sync(&self, took: Duration) {
        self.sync_time.add(took);
        self.syncs.fetch_add(1, Relaxed);
    }

    /// Call at each control step.
    pub fn follow_node(&self, workers: usize, is_checkpoint_awaited: bool) {
        self.workers.store(workers, Relaxed);
        self.is_checkpoint_awaited.store(is_checkpoint_awaited, Relaxed);
    }

    /// For how long threads have rested since the start, all together.
    pub fn rested(&self) -> Duration {
        Duration::from_nanos(self.rested.0.load(Relaxed))
    }

    /// Call when a job is queued for the thread that writes. A repair has no task.
    pub(super) fn queue_write(&self, task: Option<Task>) {
        self.writes_behind_imports.fetch_add(usize::from(task != Some(Task::Import)), Relaxed);
        self.repairs.fetch_add(usize::from(task.is_none()), Relaxed);
    }

    /// Does such a job.
    pub(super) fn write(self: &Arc<Self>, task: Option<Task>, work: impl FnOnce()) {
        self.writes_behind_imports.fetch_sub(usize::from(task != Some(Task::Import)), Relaxed);
        match task {
            Some(task) => self.run(task, work),
            None => {
                work();
                self.repairs.fetch_sub(1, Relaxed);
            }
        }
    }

    /// Ends all rests, now and from now on.
    pub(super) fn stop(&self) {
        self.is_stopping.store(true, Relaxed);
    }

    /// Does work that may rest wherever the store gives way, and rests after it.
    pub(super) fn run<T>(self: &Arc<Self>, task: Task, work: impl FnOnce() -> T) -> T {
        self.run_metered(task, false, work)
    }

    /// The same for work whose waits are for the bucket, and so cost the disk nothing.
    pub(super) fn run_with_bucket<T>(self: &Arc<Self>, task: Task, work: impl FnOnce() -> T) -> T {
        self.run_metered(task, true, work)
    }

    fn run_metered<T>(self: &Arc<Self>, task: Task, waits_for_bucket: bool, work: impl FnOnce() -> T) -> T {
        let (background, piece) = (Arc::clone(self), Stopwatch::start());
        let (began, urgency_due_at, standing_back) = (piece.began, piece.began, None);
        RUNNING.set(Some(Running {
            background,
            task,
            began,
            piece,
            waits_for_bucket,
            standing_back,
            urgency_due_at,
        }));
        let result = work();
        RUNNING.take().expect("work does not nest").end_piece();
        result
    }

    /// Charges a piece of a job that `began` then, and rests until it is paid off. Says whether that took a rest.
    pub(super) fn pay(&self, task: Task, cost: Cost, began: Instant) -> bool {
        let (debt, is_paid) = self.with_budget(|budget, now| {
            let debt = budget.charge(task, cost, now);
            (debt, budget.is_paid(&debt))
        });
        let mut has_rested = false;
        while !is_paid
            && let urgency = self.urgency(task, began)
            && let Some(rest) = self.with_budget(|budget, now| budget.rest_left(&debt, urgency, now))
        {
            std::thread::sleep(rest);
            self.rested.add(rest);
            has_rested = true;
        }
        has_rested
    }

    /// Only the work that every busy node has, and that starts no threads, which would inherit the class.
    fn may_stand_back(&self, task: Task, began: Instant) -> bool {
        matches!(task, Task::Checkpoint | Task::Merge | Task::Tidying)
            && self.workers.load(Relaxed) > 1
            && self.urgency(task, began) < Urgency::FULL
    }

    fn urgency(&self, task: Task, began: Instant) -> Urgency {
        let own = match task {
            _ if self.is_stopping.load(Relaxed) => Urgency::FULL,
            // Each of these may be resting in a commit, for whose end the checkpoint or the repair would wait.
            Task::Checkpoint | Task::Tidying | Task::Erasure | Task::Import
                if self.is_checkpoint_awaited.load(Relaxed) || self.repairs.load(Relaxed) > 0 =>
            {
                Urgency::FULL
            }
            Task::Checkpoint => Urgency::of_checkpoint(began.elapsed()),
            Task::Import => Urgency::full_if(self.writes_behind_imports.load(Relaxed) > 0),
            _ => Urgency::NONE,
        };
        own.max(self.store.urgency(task))
    }

    fn with_budget<T>(&self, act: impl FnOnce(&mut Budget, time::Instant) -> T) -> T {
        let budget = &mut *self.budget.lock();
        let now = time::Instant::ZERO + self.began.elapsed();
        if budget.is_review_due(now) {
            let waits = Waits {
                workers: self.workers.load(Relaxed),
                strained_time: self.strained_time.take(),
                core_wait: self.core_wait.take(),
                sync_time: self.sync_time.take().checked_div(self.syncs.swap(0, Relaxed) as u32),
            };
            budget.review(waits, now);
        }
        act(budget, now)
    }
}

#[cfg(test)]
mod tests {
    use runnel_store::Options;
    use runnel_store::memory::Drive;

    use super::*;

    /// For how long a task rests in 300 ms of work, beside a worker that keeps waiting so long for a core.
    fn rest_of(task: Task, core_wait: Duration, prepare: impl FnOnce(&Arc<Background>)) -> Duration {
        let background = Arc::new(Background::new(Drive::new(0).open(Options::default()).unwrap().store));
        prepare(&background);
        let stopwatch = Stopwatch::start();
        background.run(task, || {
            while stopwatch.cost().cpu < Duration::from_millis(300) && background.rested().is_zero() {
                background.count_step(Duration::ZERO, Duration::ZERO, core_wait);
                give_way();
            }
        });
        background.rested()
    }

    #[test]
    fn work_rests_only_while_messages_wait_and_nothing_waits_for_it() {
        let (short, long) = (Duration::ZERO, Duration::from_millis(10));
        assert!(!rest_of(Task::Merge, long, |_| {}).is_zero());
        assert!(rest_of(Task::Merge, short, |_| {}).is_zero());
        assert!(rest_of(Task::Merge, long, |it| it.stop()).is_zero());
        assert!(rest_of(Task::Checkpoint, long, |it| it.follow_node(1, true)).is_zero());
        assert!(rest_of(Task::Import, long, |it| it.queue_write(Some(Task::Checkpoint))).is_zero());
    }

    #[test]
    fn work_that_may_be_in_a_repair_s_way_does_not_rest_until_that_has_ended() {
        let long = Duration::from_millis(10);
        for task in [Task::Checkpoint, Task::Tidying, Task::Erasure] {
            assert!(rest_of(task, long, |it| it.queue_write(None)).is_zero(), "{task:?}");
        }
        let repair = |it: &Arc<Background>| {
            it.queue_write(None);
            it.write(None, || assert_eq!(it.urgency(Task::Import, Instant::now()), Urgency::FULL));
        };
        assert!(!rest_of(Task::Erasure, long, repair).is_zero());
    }
}
