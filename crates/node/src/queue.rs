//! Jobs for a few threads, which are woken only as far as the work needs them.
//!
//! Most lookups and reads find the page cache, and then cost less than it does to wake a thread. So a
//! busy engine wakes one for several. If any are left at its next turn, the thread is waiting for a
//! device or a core, and each of them gets a thread of its own.
//!
//! [`FairQueue`] decides their order.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use runnel_model::read_queue::{FairQueue, Place};

/// A thread is woken for each so many new jobs.
const SHARE: usize = 8;

pub struct Queue<T> {
    state: Mutex<State<T>>,
    wanted: Condvar,
    /// Extra threads are woken last, so that they are idle once the others can do the work.
    extra_wanted: Condvar,
}

struct State<T> {
    jobs: FairQueue<T>,
    /// How many have come since the last [`Queue::wake`].
    new: usize,
    is_closed: bool,
}

impl<T> Queue<T> {
    pub fn new() -> Queue<T> {
        Queue {
            state: Mutex::new(State { jobs: FairQueue::default(), new: 0, is_closed: false }),
            wanted: Condvar::new(),
            extra_wanted: Condvar::new(),
        }
    }

    /// Adds a job, which may wait for [`Queue::wake`].
    pub fn push(&self, place: Place, job: T) {
        let state = &mut *self.state.lock();
        state.jobs.push(place, job);
        state.new += 1;
    }

    /// How many jobs no thread has taken yet.
    pub fn waiting(&self) -> usize {
        self.state.lock().jobs.len()
    }

    /// The same for the jobs of a place's owner.
    pub fn waiting_of(&self, place: Place) -> usize {
        self.state.lock().jobs.len_of(place)
    }

    /// Ends a turn. Jobs share a thread only if another turn will come `soon`.
    pub fn wake(&self, soon: bool) {
        let (waiting, new) = {
            let mut state = self.state.lock();
            (state.jobs.len(), std::mem::take(&mut state.new))
        };
        let threads = if soon && waiting <= new { waiting.div_ceil(SHARE) } else { waiting };
        (0..threads)
            .take_while(|_| self.wanted.notify_one() || self.extra_wanted.notify_one())
            .for_each(drop);
    }

    /// Waits for a job. Gives none once the queue is closed and empty.
    pub fn take(&self) -> Option<T> {
        let mut state = self.state.lock();
        self.wanted.wait_while(&mut state, |state| state.jobs.is_empty() && !state.is_closed);
        state.jobs.pop()
    }

    /// Waits for a job, for at most `patience`, as one of a pool's extra threads.
    pub fn take_within(&self, patience: Duration) -> Option<T> {
        let mut state = self.state.lock();
        self.extra_wanted.wait_while_for(&mut state, |state| state.jobs.is_empty(), patience);
        state.jobs.pop()
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.wanted.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_job_behind_one_that_hangs_gets_another_thread_at_the_next_turn() {
        const TIMEOUT: Duration = Duration::from_secs(30);
        let (queue, (begin, begun), hang) = (Queue::new(), mpsc::channel(), Mutex::new(()));
        let work = || {
            while let Some(job) = queue.take() {
                begin.send(job).unwrap();
                drop(hang.lock());
            }
        };
        std::thread::scope(|scope| {
            let hanging = hang.lock();
            (0..3).for_each(|_| drop(scope.spawn(work)));
            // If they are not asleep by then, the test is only the weaker for it.
            std::thread::sleep(Duration::from_millis(50));
            (0..3).for_each(|job| queue.push(Place::default(), job));
            queue.wake(true);
            let first = begun.recv_timeout(TIMEOUT);
            queue.wake(true);
            let all = [first, begun.recv_timeout(TIMEOUT), begun.recv_timeout(TIMEOUT)];
            drop(hanging);
            queue.close();
            assert!(all.iter().all(Result::is_ok), "{all:?}");
        });
    }
}
