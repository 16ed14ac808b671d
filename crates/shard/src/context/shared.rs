//! Cells for the few limits that all of a node's workers keep together.
//!
//! No send, delivery or commit writes to one, so workers do not contend for them on the main path.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use runnel_model::time::Instant;

/// A value behind a lock. A clone is the same value.
#[derive(Default)]
pub struct Shared<T>(Arc<Mutex<T>>);

impl<T> Shared<T> {
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().expect("a worker's panic ends the node")
    }
}

impl<T> Clone for Shared<T> {
    fn clone(&self) -> Self {
        Shared(self.0.clone())
    }
}

/// A moment that only moves forward, whichever worker's clock reading it comes from.
#[derive(Default)]
pub struct SharedInstant(AtomicU64);

impl SharedInstant {
    #[inline]
    pub fn get(&self) -> Instant {
        Instant::ZERO + Duration::from_nanos(self.0.load(Relaxed))
    }

    #[inline]
    pub fn advance_to(&self, at: Instant) {
        let nanos = at.since(Instant::ZERO).as_nanos() as u64;
        if self.0.load(Relaxed) < nanos {
            self.0.fetch_max(nanos, Relaxed);
        }
    }
}

/// A count to which every worker adds.
#[derive(Default)]
pub struct SharedCount(AtomicUsize);

impl SharedCount {
    pub fn get(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn add(&self, change: isize) {
        if change != 0 {
            let before = self.0.fetch_add(change as usize, Relaxed);
            assert!(before.checked_add_signed(change).is_some(), "more was given back than was taken");
        }
    }

    pub fn take(&self) -> usize {
        self.0.swap(0, Relaxed)
    }
}
