//! The threads that may block on the disk, so that the engine never does.
//!
//! Each kind of work has its own, so that a sync never waits for a read, nor a read for a checkpoint,
//! nor a checkpoint for a compaction. They all end when [`Disk`] is dropped.
//!
//! They yield to messages by keeping to a [budget]. None of them has a lowered priority for good, since a full disk gets its room
//! back only by compacting and tidying, which a busy host would then starve. They only [stand back](standing_back) while they can afford to.

mod budget;
mod cold;
mod imports;
mod log;
mod maintenance;
mod pool;
mod readers;
mod standing_back;

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{Builder, Scope};
use std::time::Duration;

use runnel_model::budget::Task;
use runnel_model::read_queue::Ticket;
use runnel_model::storage::{Done, Job};
use runnel_proto::NodeId;
use runnel_store::{Error, LogBuffer, LogWriter, Store};

pub use self::budget::{Background, give_way};
use self::cold::ColdThreads;
use self::log::LogThread;
pub use self::log::Synced;
use self::maintenance::Maintenance;
use self::readers::Readers;
use crate::kept_damage::{KeptDamage, Work};
use crate::log_queue::LogQueue;

pub struct Disk {
    log: LogThread,
    readers: Readers,
    cold: ColdThreads,
    maintenance: Maintenance,
    pub background: Arc<Background>,
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.background.stop();
    }
}

impl Disk {
    /// `synced` gets the result of each sync, and `report` every other, on the thread that had it.
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        node: NodeId,
        (store, damage): (&Arc<Store>, KeptDamage),
        buffer: LogBuffer,
        writer: LogWriter,
        report: impl Fn(Result<Done, Error>) + Clone + Send + 'scope,
        synced: impl Fn(Result<Synced, Error>) + Send + 'scope,
    ) -> io::Result<Disk> {
        // If a thread can't be started, dropping these ends those before it.
        let background = Arc::new(Background::new(Arc::clone(store)));
        let worker = Worker { store: Arc::clone(store), background: Arc::clone(&background), damage, report };
        let readers = Readers::start(scope, &worker)?;
        let cold = ColdThreads::start(scope, worker.clone())?;
        let maintenance = Maintenance::start(scope, node, worker)?;
        let log =
            LogThread::start(scope, buffer, writer, maintenance.bells(), Arc::clone(&background), synced)?;
        Ok(Disk { log, readers, cold, maintenance, background })
    }

    pub fn log(&self) -> &LogQueue {
        &self.log.queue
    }

    /// A job without a ticket is the node's own. A failover can depend on one, so it waits for no client's.
    pub fn run(&self, job: Job, ticket: Option<Ticket>) {
        match job {
            Job::Checkpoint(_) | Job::Import(..) | Job::Repair(..) => self.maintenance.run(job),
            Job::Cold(id, job) => self.cold.run(id, job, ticket),
            _ => self.readers.run(job, ticket),
        }
    }

    /// For how long the oldest read or listing that is running has run. Its time in a queue does not count.
    pub fn longest_read(&self) -> Duration {
        self.readers.longest_read()
    }

    /// Starts this turn's lookups and reads, on fewer threads if another turn will come `soon`.
    pub fn wake(&self, soon: bool) {
        self.readers.wake(soon);
    }
}

/// Starts a thread whose panic ends the process.
pub fn spawn<'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    work: impl FnOnce() + Send + 'scope,
) -> io::Result<()> {
    // A node that had lost a thread would still look alive to its peers. This is not a panic
    // hook, because the store catches the index's panics on damaged files, and recovers.
    let work = || catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| std::process::abort());
    Builder::new().name(name.into()).spawn_scoped(scope, work).map(drop)
}

#[derive(Clone)]
struct Worker<R> {
    store: Arc<Store>,
    background: Arc<Background>,
    damage: KeptDamage,
    report: R,
}

impl<R: Fn(Result<Done, Error>)> Worker<R> {
    /// Runs a checkpoint, an import or a repair.
    fn write(&self, job: Job) {
        self.background.write(Task::of(&job, None), || {
            self.step(Work::of(&job), |store, done| store.run(job, done).map(|()| false));
        });
    }

    /// A [step](Worker::step) of background work, unless that would meet known damage.
    fn tend(&self, kind: Work, work: impl FnOnce(&Store, &mut Vec<Done>) -> Result<bool, Error>) -> bool {
        let task = match kind {
            Work::Merging => Task::Merge,
            Work::Erasing => Task::Erasure,
            Work::Scrubbing | Work::Reclaiming | Work::Replica(_) => Task::Tidying,
        };
        !self.damage.avoids(kind) && self.background.run(task, || self.step(Some(kind), work))
    }

    /// Does one piece of work, reports what came of it, and says whether more is waiting.
    fn step(
        &self,
        kind: Option<Work>,
        work: impl FnOnce(&Store, &mut Vec<Done>) -> Result<bool, Error>,
    ) -> bool {
        let mut news = Vec::new();
        let result = work(&self.store, &mut news);
        news.into_iter().map(Ok).for_each(&self.report);
        result.unwrap_or_else(|error| {
            self.damage.note(kind, &error);
            (self.report)(Err(error));
            false
        })
    }
}
