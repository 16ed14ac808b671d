//! A value that tasks share, and can wait on.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};

#[derive(Default)]
pub struct Watched<T>(Arc<Mutex<(T, Vec<Waker>)>>);

impl<T> Clone for Watched<T> {
    fn clone(&self) -> Self {
        Watched(self.0.clone())
    }
}

/// One thread at a time runs an engine, so its locks are never contended. They let it move between threads.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

impl<T> Watched<T> {
    pub fn new(value: T) -> Self {
        Watched(Arc::new(Mutex::new((value, Vec::new()))))
    }

    /// Uses the value without waking anybody.
    pub fn with<R>(&self, look: impl FnOnce(&mut T) -> R) -> R {
        look(&mut lock(&self.0).0)
    }

    pub fn update<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let (value, wakers) = &mut *lock(&self.0);
        wakers.drain(..).for_each(Waker::wake);
        change(value)
    }

    /// Tries `take` now and after each update, until it gives something.
    pub fn until<R>(
        &self,
        mut take: impl FnMut(&mut T) -> Option<R> + Unpin,
    ) -> impl Future<Output = R> + Unpin {
        poll_fn(move |context| {
            let (value, wakers) = &mut *lock(&self.0);
            let taken = take(value);
            if taken.is_none() && !wakers.iter().any(|waker| waker.will_wake(context.waker())) {
                wakers.push(context.waker().clone());
            }
            taken.map_or(Poll::Pending, Poll::Ready)
        })
    }
}
