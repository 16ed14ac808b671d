//! The threads of one queue of reads. There are more of them only for as long as that makes reading faster.
//!
//! Each thread judges from its own recent work. If it mostly slept, the pool is waiting for the device and not for
//! cores. If each sleep was short, the device has room for more requests. While both hold and jobs are waiting, the thread
//! starts another. So reads from the page cache never crowd the cores, and a saturated device gets no long queue, in which
//! the log's syncs would wait too.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::Scope;
use std::time::Duration;

use super::spawn;
use crate::queue::Queue;
use crate::scheduling::Scheduling;

/// A pool always has so many threads, and grows only while it keeps fewer cores busy.
pub(super) const STANDING_THREADS: usize = 3;
/// A thread judges after it has been at jobs for this long.
const SAMPLE_TIME: Duration = Duration::from_millis(20);
/// A pool grows while a sleep is shorter than this on average, and shrinks once it is twice as long.
const SHORT_SLEEP: Duration = Duration::from_millis(2);
/// An extra thread ends when it has had no job for this long.
const IDLE_TIME: Duration = Duration::from_millis(100);

/// See the module.
pub(super) struct Pool<T> {
    name: &'static str,
    pub queue: Queue<T>,
    extra_threads: AtomicUsize,
    max_extra_threads: usize,
}

#[derive(Debug, PartialEq, Eq)]
enum Advice {
    Grow,
    Stay,
    Shrink,
}

/// One thread's work since it last judged.
#[derive(Default)]
struct Sample {
    before: Scheduling,
    at_jobs: Duration,
}

impl<T: Send> Pool<T> {
    pub fn new(name: &'static str, max_extra_threads: usize) -> Arc<Pool<T>> {
        Arc::new(Pool { name, queue: Queue::new(), extra_threads: AtomicUsize::new(0), max_extra_threads })
    }

    /// `run` does a job, and says for how long it used the disk, or nothing if it then had to rest. The threads end when the queue is closed.
    pub fn start<'scope>(
        self: &Arc<Self>,
        scope: &'scope Scope<'scope, '_>,
        run: impl Fn(T) -> Option<Duration> + Clone + Send + 'scope,
    ) -> io::Result<()>
    where
        T: 'scope,
    {
        (0..STANDING_THREADS).try_for_each(|_| self.start_thread(scope, run.clone(), false))
    }

    fn start_thread<'scope>(
        self: &Arc<Self>,
        scope: &'scope Scope<'scope, '_>,
        run: impl Fn(T) -> Option<Duration> + Clone + Send + 'scope,
        is_extra: bool,
    ) -> io::Result<()>
    where
        T: 'scope,
    {
        let pool = Arc::clone(self);
        spawn(scope, self.name, move || {
            let mut sample = Sample::default();
            while let Some(job) = if is_extra { pool.queue.take_within(IDLE_TIME) } else { pool.queue.take() }
            {
                match sample.add(run(job), pool.threads()) {
                    Advice::Grow if pool.queue.waiting() > 0 && pool.count_extra_thread() => {
                        // If the system allows no more threads, those that there are will do.
                        let has_failed = pool.start_thread(scope, run.clone(), true).is_err();
                        pool.extra_threads.fetch_sub(has_failed.into(), Relaxed);
                    }
                    Advice::Shrink if is_extra => break,
                    _ => {}
                }
            }
            pool.extra_threads.fetch_sub(is_extra.into(), Relaxed);
        })
    }

    fn threads(&self) -> usize {
        STANDING_THREADS + self.extra_threads.load(Relaxed)
    }

    /// Gives false if there are as many as there may be.
    fn count_extra_thread(&self) -> bool {
        let one_more = |threads| (threads < self.max_extra_threads).then_some(threads + 1);
        self.extra_threads.fetch_update(Relaxed, Relaxed, one_more).is_ok()
    }
}

impl Sample {
    fn add(&mut self, job_time: Option<Duration>, threads: usize) -> Advice {
        // More threads would only share the same budget. The rest has also spoilt the count of sleeps.
        let Some(job_time) = job_time else {
            *self = Sample { before: Scheduling::of_this_thread().unwrap_or_default(), ..Sample::default() };
            return Advice::Shrink;
        };
        self.at_jobs += job_time;
        if self.at_jobs < SAMPLE_TIME {
            return Advice::Stay;
        }
        let now = Scheduling::of_this_thread();
        let sample = std::mem::replace(self, Sample { before: now.unwrap_or_default(), ..Sample::default() });
        now.map_or(Advice::Shrink, |now| sample.advice(now, threads))
    }

    fn advice(&self, now: Scheduling, threads: usize) -> Advice {
        let awake = (now.ran + now.waited).saturating_sub(self.before.ran + self.before.waited);
        let cores = awake.div_duration_f64(self.at_jobs) * threads as f64;
        let sleep = self.at_jobs.saturating_sub(awake).div_f64((now.turns - self.before.turns).max(1) as f64);
        // A pool that is nearly always awake must not grow by a rounding error.
        let load = ((cores + 1.0) / STANDING_THREADS as f64).max(sleep.div_duration_f64(SHORT_SLEEP));
        match load {
            ..1.0 => Advice::Grow,
            ..2.0 => Advice::Stay,
            _ => Advice::Shrink,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_pool_grows_only_while_it_waits_for_a_device_that_is_not_saturated() {
        let advice = |threads, ran, waited, turns| {
            let [at_jobs, ran, waited] = [100, ran, waited].map(Duration::from_millis);
            Sample { at_jobs, ..Sample::default() }.advice(Scheduling { ran, waited, turns }, threads)
        };
        assert_eq!(advice(50, 2, 0, 200), Advice::Grow, "a network disk");
        assert_eq!(advice(3, 99, 0, 9), Advice::Stay, "the page cache");
        assert_eq!(advice(3, 10, 89, 90), Advice::Stay, "the page cache, on a busy machine");
        assert_eq!(advice(50, 10, 89, 90), Advice::Shrink, "data that has become cached");
        assert_eq!(advice(50, 1, 0, 10), Advice::Shrink, "a device at its limit");
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn extra_threads_come_for_jobs_that_sleep_and_go_when_there_are_none() {
        let (pool, began) = (Pool::new("test", 5), Instant::now());
        let sleep = |()| {
            let began = Instant::now();
            std::thread::sleep(Duration::from_micros(500));
            Some(began.elapsed())
        };
        let is_patient = || began.elapsed() < Duration::from_secs(60);
        let (most, last) = std::thread::scope(|scope| {
            pool.start(scope, sleep).unwrap();
            let mut most = 0;
            while most <= STANDING_THREADS && is_patient() {
                (pool.queue.waiting()..500).for_each(|_| pool.queue.push(Default::default(), ()));
                pool.queue.wake(false);
                sleep(());
                most = pool.threads();
            }
            while pool.threads() > STANDING_THREADS && is_patient() || pool.queue.waiting() > 0 {
                most = most.max(pool.threads());
                sleep(());
            }
            let last = pool.threads();
            pool.queue.close();
            (most, last)
        });
        assert!((STANDING_THREADS + 1..=STANDING_THREADS + 5).contains(&most), "{most}");
        assert_eq!(last, STANDING_THREADS);
    }
}
