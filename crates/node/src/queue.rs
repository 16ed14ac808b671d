//! Jobs for a few threads, which are woken only as far as the work needs them.
//!
//! Most lookups and reads find the page cache, and then cost less than it does to wake a thread. So a
//! busy engine wakes one for several. If any are left at its next turn, the thread is waiting for a
//! device or a core, and each of them gets a thread of its own.
//!
//! Jobs have owners, who take turns. So a job waits for one of each other owner's, however many those have queued.

use std::collections::{HashMap, VecDeque};

use parking_lot::{Condvar, Mutex};

/// A thread is woken for each so many new jobs.
const SHARE: usize = 8;

pub struct Queue<T> {
    state: Mutex<State<T>>,
    wanted: Condvar,
}

struct State<T> {
    /// Each owner's jobs, the oldest first. None of the lists is empty.
    jobs: HashMap<u64, VecDeque<T>>,
    /// The owners in the order of their turns.
    owners: VecDeque<u64>,
    waiting: usize,
    /// How many have come since the last [`Queue::wake`].
    new: usize,
    is_closed: bool,
}

impl<T> Queue<T> {
    pub fn new() -> Queue<T> {
        Queue {
            state: Mutex::new(State {
                jobs: HashMap::new(),
                owners: VecDeque::new(),
                waiting: 0,
                new: 0,
                is_closed: false,
            }),
            wanted: Condvar::new(),
        }
    }

    /// Adds a job of the node's own, which may wait for [`Queue::wake`].
    pub fn push(&self, job: T) {
        self.push_for(0, job);
    }

    /// The same for any owner.
    pub fn push_for(&self, owner: u64, job: T) {
        self.add(owner, job, VecDeque::push_back);
    }

    /// Adds the rest of a job that has paused, ahead of its owner's others. Behind them, all would end at the same late time.
    pub fn resume_for(&self, owner: u64, job: T) {
        self.add(owner, job, VecDeque::push_front);
    }

    fn add(&self, owner: u64, job: T, push: fn(&mut VecDeque<T>, T)) {
        let state = &mut *self.state.lock();
        let jobs = state.jobs.entry(owner).or_default();
        if jobs.is_empty() {
            state.owners.push_back(owner);
        }
        push(jobs, job);
        state.waiting += 1;
        state.new += 1;
    }

    /// How many jobs no thread has taken yet.
    pub fn waiting(&self) -> usize {
        self.state.lock().waiting
    }

    /// Ends a turn. Jobs share a thread only if another turn will come `soon`.
    pub fn wake(&self, soon: bool) {
        let (waiting, new) = {
            let mut state = self.state.lock();
            (state.waiting, std::mem::take(&mut state.new))
        };
        let threads = if soon && waiting <= new { waiting.div_ceil(SHARE) } else { waiting };
        (0..threads).take_while(|_| self.wanted.notify_one()).for_each(drop);
    }

    /// Waits for a job. Gives none once the queue is closed and empty.
    pub fn take(&self) -> Option<T> {
        let mut state = self.state.lock();
        self.wanted.wait_while(&mut state, |state| state.waiting == 0 && !state.is_closed);
        let owner = state.owners.pop_front()?;
        let jobs = state.jobs.get_mut(&owner).expect("only an owner with jobs has a turn");
        let job = jobs.pop_front();
        if jobs.is_empty() {
            state.jobs.remove(&owner);
        } else {
            state.owners.push_back(owner);
        }
        state.waiting -= 1;
        job
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.wanted.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    #[test]
    fn owners_take_turns_and_each_keeps_its_order() {
        let queue = Queue::new();
        (0..4).for_each(|job| queue.push_for(7, job));
        [10, 11].into_iter().for_each(|job| queue.push_for(8, job));
        queue.push(20);
        queue.close();
        assert_eq!(queue.waiting(), 7);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.take())), [0, 10, 20, 1, 11, 2, 3]);
    }

    #[test]
    fn a_job_behind_one_that_hangs_gets_another_thread_at_the_next_turn() {
        const PATIENCE: Duration = Duration::from_secs(30);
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
            (0..3).for_each(|job| queue.push(job));
            queue.wake(true);
            let first = begun.recv_timeout(PATIENCE);
            queue.wake(true);
            let all = [first, begun.recv_timeout(PATIENCE), begun.recv_timeout(PATIENCE)];
            drop(hanging);
            queue.close();
            assert!(all.iter().all(Result::is_ok), "{all:?}");
        });
    }

    #[test]
    fn a_job_that_has_paused_goes_on_before_its_owner_s_others_but_in_its_owner_s_turn() {
        let queue = Queue::new();
        queue.push_for(8, 10);
        queue.push_for(7, 1);
        queue.resume_for(7, 0);
        queue.close();
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.take())), [10, 0, 1]);
    }
}
