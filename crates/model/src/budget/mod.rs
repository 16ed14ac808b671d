//! The one budget that all of a node's background work shares. The server and the simulator both use this.
//!
//! 1. A thread does a piece of a [`Task`], [charges](Budget::charge) what that has cost, and then
//!    [rests](Budget::rest_left) until the cost is paid off.
//! 2. Costs are paid off at a rate, in threads, that each [`Resource`] has. The tasks that are at work share it equally.
//! 3. A [review](Budget::review) halves that rate whenever messages have waited for the resource, and otherwise raises it. So
//!    on a node with time to spare nothing rests.
//! 4. Whatever messages need, each task has a guaranteed rate, which grows with its [`Urgency`]. No rest is longer than
//!    [`LONGEST_REST`]. So work is slowed, but never starved.
//!
//! Threads rest, and keep their priority, because other programs can starve a thread whose priority is low.

use std::time::Duration;

use crate::cold::{ColdWork, PackKind};
use crate::read_queue::{Length, Ticket};
use crate::storage::Job;
use crate::time::Instant;

/// The least time between two reviews.
pub const PERIOD: Duration = Duration::from_millis(50);
/// Costs that would take longer to pay off are forgiven. A node whose reads make no progress for 3 s gives up its shards.
pub const LONGEST_REST: Duration = Duration::from_secs(1);
/// A thread that rests asks again after this long, since the rate or the urgency may have risen.
const RECHECK: Duration = Duration::from_millis(20);
/// A task that has been idle may use what it would have been given in this time without a rest.
const BURST: Duration = Duration::from_millis(20);

/// A step of a worker, or a client's wait to be read, is long above this. It is below the wait at which a node hands over.
pub const LONG_INPUT_WAIT: Duration = Duration::from_millis(6);
/// The workers are strained if they have spent this share of a period in steps with long waits.
const STRAINED_SHARE: f64 = 0.3;
/// The cores are strained if the workers have waited for one for this share of the time. That is below the share at which a
/// node adds no worker, so background work never keeps it from adding one.
const CORE_WAIT_SHARE: f64 = 0.1;
/// The disk is strained if the log's syncs take twice as long as usual, and this much more.
const SYNC_MARGIN: Duration = Duration::from_millis(4);
/// The usual time of a sync is a mean over about this long, or ten times as long while background work may be part of it.
const SYNC_MEMORY: Duration = Duration::from_secs(1);

/// The range of a resource's rate, in threads.
const LOWEST_RATE: f64 = 0.05;
const HIGHEST_RATE: f64 = 1_000.0;
/// By how much the rate grows in a calm period: if some thread has rested, and if none has.
const QUICK_GROWTH: f64 = 0.1;
const SLOW_GROWTH: f64 = 0.02;

/// A kind of background work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    Checkpoint,
    Merge,
    /// Reclaiming, sorting and the scrub.
    Tidying,
    /// Erasing the disk, and resealing the bucket's packs.
    Erasure,
    /// Making packs for the bucket.
    Packing,
    Export,
    Import,
    /// Clients' long pages, and backups.
    Replay,
    /// Clients' short pages. They rest too, but not for the long ones' costs.
    ShortReplay,
    /// Long reads for holds and tails. Those are messages on their way, so they yield least.
    Backlog,
}

const TASKS: usize = Task::Backlog as usize + 1;

impl Task {
    /// `None` for a job that never rests, because live messages or a failover may be waiting for it.
    pub fn of(job: &Job, ticket: Option<&Ticket>) -> Option<Task> {
        match (job, ticket) {
            (Job::Checkpoint(_), _) => Some(Task::Checkpoint),
            (Job::Import(..), _) => Some(Task::Import),
            (Job::Export(_, export), _) => (!export.is_urgent).then_some(Task::Export),
            (Job::Backup(..), _) => Some(Task::Replay),
            (Job::Cold(_, job), _) => Some(Task::of_cold(&job.work)),
            (Job::Load(..), _) | (_, None | Some(Ticket { length: Length::Small, .. })) => None,
            (_, Some(ticket)) if !ticket.place.is_page() => Some(Task::Backlog),
            (_, Some(Ticket { length: Length::Short, .. })) => Some(Task::ShortReplay),
            (_, Some(_)) => Some(Task::Replay),
        }
    }

    /// Fetches for pages share their threads with those for holds, so all count as backlogs.
    pub fn of_cold(work: &ColdWork) -> Task {
        match work {
            ColdWork::Pack(order) if order.kind == PackKind::Reseal => Task::Erasure,
            ColdWork::Pack(_) => Task::Packing,
            ColdWork::Fetch(_) => Task::Backlog,
        }
    }

    /// In threads for each of the node's workers. Those of the store's upkeep cover what a saturated worker causes.
    fn guaranteed_rate(self) -> f64 {
        match self {
            Task::Erasure | Task::Packing => 0.05,
            Task::Merge => 0.08,
            Task::Checkpoint | Task::Tidying | Task::Export | Task::Replay | Task::ShortReplay => 0.1,
            Task::Import | Task::Backlog => 0.5,
        }
    }
}

/// How near a task is to being late, from 0 to 1. At 1 it does not rest at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Urgency(f64);

impl Urgency {
    pub const NONE: Urgency = Urgency(0.0);
    pub const FULL: Urgency = Urgency(1.0);

    /// Rises evenly while `value` goes from `calm` to `late`, which may be the lower of the two.
    pub fn between(value: u64, calm: u64, late: u64) -> Urgency {
        let share = (value as f64 - calm as f64) / (late as f64 - calm as f64);
        Urgency(if share > 0.0 { share.min(1.0) } else { 0.0 })
    }

    /// Of a checkpoint that has been at the disk for so long. Unsaved records take memory, and lengthen a recovery.
    pub fn of_checkpoint(age: Duration) -> Urgency {
        Urgency::between(age.as_millis() as u64, 500, 2_000)
    }

    pub fn full_if(condition: bool) -> Urgency {
        if condition { Urgency::FULL } else { Urgency::NONE }
    }

    pub fn max(self, other: Urgency) -> Urgency {
        Urgency(self.0.max(other.0))
    }
}

/// What a piece of work has taken.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub cpu: Duration,
    /// With its waits for the disk.
    pub elapsed: Duration,
}

/// What messages may have to wait for.
#[derive(Clone, Copy)]
enum Resource {
    Cores,
    Disk,
    /// They encode and send what a replay has read, so replays can delay messages beside idle cores.
    Workers,
}

const RESOURCES: [Resource; 3] = [Resource::Cores, Resource::Disk, Resource::Workers];

impl Resource {
    fn seconds_used(self, task: Task, cost: Cost) -> f64 {
        match self {
            Resource::Cores => cost.cpu.as_secs_f64(),
            Resource::Disk => cost.elapsed.as_secs_f64(),
            Resource::Workers if matches!(task, Task::Replay | Task::ShortReplay) => cost.cpu.as_secs_f64(),
            Resource::Workers => 0.0,
        }
    }
}

/// How messages have fared since the last review.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waits {
    pub workers: usize,
    /// The workers' steps with a [long wait](LONG_INPUT_WAIT), all together.
    pub strained_time: Duration,
    /// For how long the workers have been ready to run without a core, all together.
    pub core_wait: Duration,
    /// The mean of the log's syncs, if there were any.
    pub sync_time: Option<Duration>,
}

/// A thread's place in the line of those that wait for their costs to be paid off.
#[derive(Clone, Copy, Debug)]
pub struct Debt {
    task: Task,
    /// All that the task had been charged by then, for each resource.
    charged: [f64; RESOURCES.len()],
    forgiven_at: Instant,
}

/// See the module.
pub struct Budget {
    shares: [Share; RESOURCES.len()],
    guarantees: [f64; TASKS],
    workers: f64,
    paid_at: Instant,
    reviewed_at: Instant,
    usual_sync: Option<Duration>,
}

/// One resource's part of the budget. Its amounts are seconds of a thread.
#[derive(Clone, Copy)]
struct Share {
    rate: f64,
    accounts: [Account; TASKS],
    /// Since the last review.
    used: f64,
    has_caused_rest: bool,
}

#[derive(Clone, Copy, Default)]
struct Account {
    charged: f64,
    paid: f64,
    /// The task counts as at work until then, and for as long as it is in debt.
    active_until: Instant,
}

impl Share {
    fn rate_of_each(&self, now: Instant) -> f64 {
        let active = self.accounts.iter().filter(|it| it.paid < it.charged || now < it.active_until);
        self.rate / active.count().max(1) as f64
    }
}

impl Budget {
    pub fn new(now: Instant) -> Budget {
        let share =
            Share { rate: HIGHEST_RATE, accounts: Default::default(), used: 0.0, has_caused_rest: false };
        Budget {
            shares: [share; RESOURCES.len()],
            guarantees: [0.0; TASKS],
            workers: 1.0,
            paid_at: now,
            reviewed_at: now,
            usual_sync: None,
        }
    }

    /// Whether to call [`Budget::review`] before any other method.
    pub fn is_review_due(&self, now: Instant) -> bool {
        now >= self.reviewed_at + PERIOD
    }

    /// Fits the rates to how messages have fared.
    pub fn review(&mut self, waits: Waits, now: Instant) {
        self.pay(now);
        let span = now.since(std::mem::replace(&mut self.reviewed_at, now)).max(PERIOD);
        self.workers = waits.workers.max(1) as f64;
        let share_of_time = |time: Duration| time.div_duration_f64(span) / waits.workers.max(1) as f64;
        let does_input_wait = share_of_time(waits.strained_time) >= STRAINED_SHARE;
        let are_syncs_slow = waits.sync_time.is_some_and(|took| self.judge_syncs(took, span));
        for (resource, share) in RESOURCES.into_iter().zip(&mut self.shares) {
            let is_strained = match resource {
                Resource::Cores => share_of_time(waits.core_wait) >= CORE_WAIT_SHARE,
                Resource::Disk => are_syncs_slow,
                Resource::Workers => does_input_wait,
            };
            let used = std::mem::take(&mut share.used) / span.as_secs_f64();
            let growth = if std::mem::take(&mut share.has_caused_rest) { QUICK_GROWTH } else { SLOW_GROWTH };
            let rate = match is_strained {
                // One hiccup beside little background work must not leave the next piece of work only that little.
                true => share.rate.min(used.max(1.0)) / 2.0,
                false => share.rate * (1.0 + growth * span.div_duration_f64(PERIOD)),
            };
            share.rate = rate.clamp(LOWEST_RATE, HIGHEST_RATE);
        }
    }

    /// Says whether syncs are slower than usual. Those that background work may have slowed never raise what is usual, unless
    /// slowing that work as far as possible has not helped.
    fn judge_syncs(&mut self, took: Duration, span: Duration) -> bool {
        let (disk, usual) = (&self.shares[Resource::Disk as usize], self.usual_sync.get_or_insert(took));
        let is_slow = took > 2 * *usual + SYNC_MARGIN;
        let weight = span.div_duration_f64(SYNC_MEMORY).min(0.5);
        let weight = if took < *usual || disk.used <= LOWEST_RATE * span.as_secs_f64() {
            weight
        } else if disk.rate <= LOWEST_RATE {
            weight / 10.0
        } else {
            0.0
        };
        *usual = usual.mul_f64(1.0 - weight) + took.mul_f64(weight);
        is_slow
    }

    /// Counts a piece of work that has just ended.
    pub fn charge(&mut self, task: Task, cost: Cost, now: Instant) -> Debt {
        self.pay(now);
        let guarantee = self.guarantees[task as usize].max(task.guaranteed_rate() * self.workers);
        self.guarantees[task as usize] = guarantee;
        let charged = RESOURCES.map(|resource| {
            let (share, seconds) = (&mut self.shares[resource as usize], resource.seconds_used(task, cost));
            let rate = share.rate_of_each(now).max(guarantee);
            let account = &mut share.accounts[task as usize];
            if seconds > 0.0 {
                // The time that the piece took has paid for some of it, also if that is more than a burst.
                let earned = rate * cost.elapsed.saturating_sub(BURST).as_secs_f64();
                let earned = if account.paid >= account.charged { earned.min(seconds) } else { 0.0 };
                let most = account.paid + rate * LONGEST_REST.as_secs_f64();
                account.charged = (account.charged + seconds - earned).min(most).max(account.charged);
                account.active_until = now + PERIOD;
                share.used += seconds;
            }
            account.charged
        });
        Debt { task, charged, forgiven_at: now + LONGEST_REST }
    }

    /// Whether the thread can go on whatever its task's urgency is, which takes longer to find out.
    pub fn is_paid(&self, debt: &Debt) -> bool {
        self.shares
            .iter()
            .zip(debt.charged)
            .all(|(share, charged)| share.accounts[debt.task as usize].paid >= charged)
    }

    /// For how long a thread is to rest before it asks again. `None` if it may go on.
    pub fn rest_left(&mut self, debt: &Debt, urgency: Urgency, now: Instant) -> Option<Duration> {
        self.pay(now);
        let (task, least) = (debt.task as usize, debt.task.guaranteed_rate());
        let guarantee = (least + (1.0 - least) * urgency.0 * urgency.0) * self.workers;
        self.guarantees[task] = guarantee;
        let mut longest = 0.0_f64;
        for (share, charged) in self.shares.iter_mut().zip(debt.charged) {
            let rate = share.rate_of_each(now).max(guarantee);
            let account = &mut share.accounts[task];
            if urgency >= Urgency::FULL || now >= debt.forgiven_at {
                account.paid = account.paid.max(charged);
            }
            share.has_caused_rest |= account.paid < charged;
            longest = longest.max((charged - account.paid) / rate);
        }
        let rest = Duration::from_secs_f64(longest).min(RECHECK).min(debt.forgiven_at.since(now));
        Some(rest).filter(|rest| rest.as_micros() > 0)
    }

    fn pay(&mut self, now: Instant) {
        let span = now.since(self.paid_at).as_secs_f64();
        self.paid_at = self.paid_at.max(now);
        for share in &mut self.shares {
            let each = share.rate_of_each(now);
            for (account, guarantee) in share.accounts.iter_mut().zip(self.guarantees) {
                let rate = each.max(guarantee);
                account.paid = (account.paid + rate * span).min(account.charged + rate * BURST.as_secs_f64());
            }
        }
    }
}

#[cfg(test)]
mod tests;
