//! The threads that wait for the bucket of cold history. They start with the first job, so a node without a bucket has none.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::thread::Scope;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use runnel_archive::{ColdFolder, ExtentCache, cold_failure, run_cold};
use runnel_model::budget::Task;
use runnel_model::cold::ColdJob;
use runnel_model::read_queue::{Place, Ticket};
use runnel_model::storage::{Done, JobId};
use runnel_store::Error;
use tokio::sync::watch;

use super::{Worker, spawn};
use crate::queue::Queue;

/// Packing mostly uses a core, and the others mostly wait.
const PACKING_THREADS: usize = 2;
const RESEALING_THREADS: usize = 2;
const FETCHING_THREADS: usize = 32;
const CACHE_BYTES: usize = 32 << 20;
/// The most pages of one token's subject that wait. A hold has one read at most, so those need no limit here.
const MAX_WAITING_PAGES: usize = 4_096;
/// No failure is reported sooner, because a hold reads again at once.
const SHORTEST_FAILURE: Duration = Duration::from_millis(250);
const WARNING_GAP: Duration = Duration::from_secs(10);
/// The log names at most so many damaged packs within [`WARNING_GAP`].
const MAX_NAMED_PACKS: usize = 1_000;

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
    reseals: Queue<Queued>,
    fetches: Queue<Queued>,
    /// A cluster's bucket never changes.
    folder: OnceLock<ColdFolder>,
    cache: ExtentCache,
    stop: watch::Receiver<()>,
    warnings: Mutex<Warnings>,
}

/// When the log has last named each damaged pack, and under `None` any other failure.
#[derive(Default)]
struct Warnings(HashMap<Option<PathBuf>, Instant>);

impl Warnings {
    fn is_news(&mut self, error: &runnel_archive::Error, now: Instant) -> bool {
        let pack =
            if let runnel_archive::Error::Damaged { path, .. } = error { Some(path.clone()) } else { None };
        self.0.retain(|_, at| now < *at + WARNING_GAP);
        let is_news = self.0.len() < MAX_NAMED_PACKS && !self.0.contains_key(&pack);
        self.0.extend(is_news.then_some((pack, now)));
        is_news
    }
}

impl ColdThreads {
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        worker: Worker<impl Fn(Result<Done, Error>) + Clone + Send + 'scope>,
    ) -> io::Result<ColdThreads> {
        let ((_running, stop), (first_thread, news)) = (watch::channel(()), crossbeam_channel::unbounded());
        let shared = Arc::new(Shared {
            packs: Queue::new(),
            reseals: Queue::new(),
            fetches: Queue::new(),
            folder: OnceLock::new(),
            cache: ExtentCache::new(CACHE_BYTES),
            stop,
            warnings: Mutex::default(),
        });
        let for_threads = shared.clone();
        spawn(scope, "cold", move || for_threads.run_first_thread(scope, &worker, &news))?;
        Ok(ColdThreads { shared, first_thread, _running })
    }

    pub fn run(&self, id: JobId, job: Box<ColdJob>, ticket: Option<Ticket>) {
        let queue = match Task::of_cold(&job.work) {
            Task::Erasure => &self.shared.reseals,
            Task::Packing => &self.shared.packs,
            _ => &self.shared.fetches,
        };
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
        self.shared.reseals.close();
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
            while started < PACKING_THREADS + RESEALING_THREADS + FETCHING_THREADS {
                let (shared, worker) = (self.clone(), worker.clone());
                let work = move || shared.work(shared.role_of(started).1, &worker);
                if spawn(scope, self.role_of(started).0, work).is_err() {
                    break;
                }
                started += 1;
            }
            refusal.into_iter().map(Ok).for_each(&worker.report);
        }
    }

    /// A thread's name and its queue.
    fn role_of(&self, thread: usize) -> (&'static str, &Queue<Queued>) {
        match thread.checked_sub(PACKING_THREADS) {
            None => ("pack", &self.packs),
            Some(..RESEALING_THREADS) => ("reseal", &self.reseals),
            Some(_) => ("fetch", &self.fetches),
        }
    }

    fn is_running(&self) -> bool {
        self.stop.has_changed().is_ok()
    }

    fn work(&self, queue: &Queue<Queued>, worker: &Worker<impl Fn(Result<Done, Error>)>) {
        while let Some(queued) = queue.take().filter(|_| self.is_running()) {
            worker.background.run_with_bucket(Task::of_cold(&queued.job.work), || self.run(queued, worker));
        }
    }

    fn run(&self, Queued { id, job, ticket }: Queued, worker: &Worker<impl Fn(Result<Done, Error>)>) {
        let began = Instant::now();
        let (done, errors) = match (ticket.and_then(|ticket| ticket.skipped()), self.folder(&job.folder)) {
            (Some(skipped), _) => (skipped, Vec::new()),
            (None, Ok(folder)) => run_cold(id, job.work, &worker.store, folder, &self.cache),
            (None, Err(error)) => (cold_failure(id, &job.work), vec![error]),
        };
        if !errors.is_empty() && self.is_running() {
            errors.iter().for_each(|error| self.warn(error));
            std::thread::sleep(SHORTEST_FAILURE.saturating_sub(began.elapsed()));
        }
        (worker.report)(Ok(done));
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
        if !self.warnings.lock().is_news(error, Instant::now()) {
            return;
        }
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

#[cfg(test)]
mod tests {
    use runnel_archive::Error::{Damaged, Unavailable};

    use super::*;

    #[test]
    fn each_damaged_pack_is_named_once_in_a_while() {
        let (mut warnings, now) = (Warnings::default(), Instant::now());
        let missing = |pack: &str| Damaged { path: pack.into(), why: "is missing" };
        let errors =
            [Unavailable("a".into()), missing("1"), missing("2"), missing("1"), Unavailable("b".into())];
        for now in [now, now + WARNING_GAP] {
            assert_eq!(
                errors.each_ref().map(|it| warnings.is_news(it, now)),
                [true, true, true, false, false]
            );
        }
    }
}
