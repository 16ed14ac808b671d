//! The threads that wait for the bucket of cold history. They start with the first job, so a node without a bucket has none.

use std::io;
use std::sync::{Arc, OnceLock};
use std::thread::Scope;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use runnel_archive::{ColdFolder, ExtentCache, cold_failure, run_cold};
use runnel_model::cold::{ColdJob, ColdWork};
use runnel_model::read_queue::{Place, Ticket};
use runnel_model::storage::{Done, JobId};
use runnel_store::Error;
use tokio::sync::watch;

use super::{Worker, spawn};
use crate::queue::Queue;

/// Packing mostly uses a core, and fetching mostly waits.
const PACKING_THREADS: usize = 2;
const FETCHING_THREADS: usize = 32;
const CACHE_BYTES: usize = 32 << 20;
/// The most pages of one token's subject that wait. A hold has one read at most, so those need no limit here.
const MAX_WAITING_PAGES: usize = 4_096;
/// No failure is reported sooner, because a hold reads again at once.
const SHORTEST_FAILURE: Duration = Duration::from_millis(250);
const WARNING_GAP: Duration = Duration::from_secs(10);

struct Queued {
    id: JobId,
    job: Box<ColdJob>,
    ticket: Option<Ticket>,
}

/// The threads end when this is dropped.
pub(super) struct ColdThreads {
    shared: Arc<Shared>,
    /// To the thread that starts the others. It reports the results that come here, since the engine must not wait for itself.
    first_thread: Sender<Option<Done>>,
    _running: watch::Sender<()>,
}

struct Shared {
    packs: Queue<Queued>,
    fetches: Queue<Queued>,
    /// A cluster's bucket never changes.
    folder: OnceLock<ColdFolder>,
    cache: ExtentCache,
    stop: watch::Receiver<()>,
    warned_at: Mutex<Option<Instant>>,
}

impl ColdThreads {
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        worker: Worker<impl Fn(Result<Done, Error>) + Clone + Send + 'scope>,
    ) -> io::Result<ColdThreads> {
        let ((_running, stop), (first_thread, news)) = (watch::channel(()), crossbeam_channel::unbounded());
        let shared = Arc::new(Shared {
            packs: Queue::new(),
            fetches: Queue::new(),
            folder: OnceLock::new(),
            cache: ExtentCache::new(CACHE_BYTES),
            stop,
            warned_at: Mutex::default(),
        });
        let for_threads = shared.clone();
        spawn(scope, "cold", move || for_threads.run_first_thread(scope, &worker, &news))?;
        Ok(ColdThreads { shared, first_thread, _running })
    }

    pub fn run(&self, id: JobId, job: Box<ColdJob>, ticket: Option<Ticket>) {
        let queue = if let ColdWork::Pack(_) = job.work { &self.shared.packs } else { &self.shared.fetches };
        let place @ Place { owner: (_, is_page), .. } =
            ticket.as_ref().map(|it| it.place).unwrap_or_default();
        let refusal =
            (is_page && queue.waiting_of(place) >= MAX_WAITING_PAGES).then(|| cold_failure(id, &job.work));
        if refusal.is_none() {
            queue.push(place, Queued { id, job, ticket });
            queue.wake(false);
        }
        _ = self.first_thread.send(refusal);
    }
}

impl Drop for ColdThreads {
    fn drop(&mut self) {
        self.shared.packs.close();
        self.shared.fetches.close();
    }
}

impl Shared {
    fn run_first_thread<'scope>(
        self: Arc<Self>,
        scope: &'scope Scope<'scope, '_>,
        worker: &Worker<impl Fn(Result<Done, Error>) + Clone + Send + 'scope>,
        news: &Receiver<Option<Done>>,
    ) {
        let mut started = 0;
        for refusal in news {
            // If the system allows no more threads, the next job tries again.
            while started < PACKING_THREADS + FETCHING_THREADS {
                let (shared, worker, packs) = (self.clone(), worker.clone(), started < PACKING_THREADS);
                let work = move || shared.work(if packs { &shared.packs } else { &shared.fetches }, &worker);
                if spawn(scope, if packs { "pack" } else { "fetch" }, work).is_err() {
                    break;
                }
                started += 1;
            }
            refusal.into_iter().map(Ok).for_each(&worker.report);
        }
    }

    fn is_running(&self) -> bool {
        self.stop.has_changed().is_ok()
    }

    fn work(&self, queue: &Queue<Queued>, worker: &Worker<impl Fn(Result<Done, Error>)>) {
        while let Some(Queued { id, job, ticket }) = queue.take().filter(|_| self.is_running()) {
            let began = Instant::now();
            let (done, error) = match (ticket.and_then(|ticket| ticket.skipped()), self.folder(&job.folder)) {
                (Some(skipped), _) => (skipped, None),
                (None, Ok(folder)) => run_cold(id, job.work, &worker.store, folder, &self.cache),
                (None, Err(error)) => (cold_failure(id, &job.work), Some(error)),
            };
            if let Some(error) = error.filter(|_| self.is_running()) {
                self.warn(&error);
                std::thread::sleep(SHORTEST_FAILURE.saturating_sub(began.elapsed()));
            }
            (worker.report)(Ok(done));
        }
    }

    fn folder(&self, address: &str) -> Result<&ColdFolder, runnel_archive::Error> {
        match self.folder.get() {
            Some(folder) => Ok(folder),
            None => {
                ColdFolder::open(address, self.stop.clone()).map(|opened| self.folder.get_or_init(|| opened))
            }
        }
    }

    fn warn(&self, error: &runnel_archive::Error) {
        let warned_at = &mut *self.warned_at.lock();
        if warned_at.is_some_and(|at| at.elapsed() < WARNING_GAP) {
            return;
        }
        *warned_at = Some(Instant::now());
        match error {
            runnel_archive::Error::Damaged { path, why } => {
                tracing::error!(pack = %path.display(), "a pack of old messages {why} in the bucket");
            }
            error => {
                tracing::warn!(%error, "old messages can't be moved to the bucket or read from it at present")
            }
        }
    }
}
