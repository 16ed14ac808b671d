//! Lets workers run side by side, and lets one thread pause them all.
//!
//! A step borrows the shared state and one worker, and a pause borrows everything mutably. A pause waits only for
//! the steps that are under way, and no new step begins meanwhile. A worker that is asleep is not woken for it.

use std::time::Duration;

use super::RwLock;
use super::sync::Mutex;

const POISONED: &str = "a panic in a step or a pause ends the node";

pub struct Pausable<S, W>(RwLock<Paused<S, W>>);

/// All that a pause has to itself.
pub struct Paused<S, W> {
    pub shared: S,
    pub workers: Workers<W>,
}

/// Only a worker's own thread locks it, so nobody ever waits for these mutexes.
pub struct Workers<W>(Vec<Mutex<W>>);

impl<S, W> Pausable<S, W> {
    pub fn new(shared: S, first: W) -> Pausable<S, W> {
        Pausable(RwLock::new(Paused { shared, workers: Workers(vec![Mutex::new(first)]) }))
    }

    /// Runs one step of a worker, unless a pause has removed it.
    pub fn step<R>(&self, worker: usize, step: impl FnOnce(&S, &mut W) -> R) -> Option<R> {
        let all = self.0.read();
        let mut worker = all.workers.0.get(worker)?.lock().expect(POISONED);
        Some(step(&all.shared, &mut worker))
    }

    /// Runs `control` between the workers' steps. The calling thread must not be in a step.
    pub fn pause<R>(&self, control: impl FnOnce(&mut Paused<S, W>) -> R) -> R {
        control(&mut self.0.write())
    }

    /// The same, unless a step is still under way after `patience`. The other workers then go on.
    ///
    /// A lone worker does all its work in the pause, and would lose its sockets' events without it. So it waits, which
    /// can only be for a thread that is finding its own worker removed.
    pub fn try_pause<R>(
        &self,
        patience: Duration,
        control: impl FnOnce(&mut Paused<S, W>) -> R,
    ) -> Option<R> {
        let if_alone = || {
            let is_alone = self.0.read().workers.len() == 1;
            is_alone.then(|| self.0.write())
        };
        self.0.try_write_for(patience).or_else(if_alone).map(|mut paused| control(&mut paused))
    }
}

impl<W> Workers<W> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn at(&mut self, index: usize) -> &mut W {
        self.0[index].get_mut().expect(POISONED)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut W> {
        self.0.iter_mut().map(|worker| worker.get_mut().expect(POISONED))
    }

    pub fn push(&mut self, worker: W) {
        self.0.push(Mutex::new(worker));
    }

    pub fn truncate(&mut self, count: usize) {
        self.0.truncate(count);
    }
}
