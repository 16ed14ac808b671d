//! When a task that takes events lets the connections' tasks run.
//!
//! A queue that never runs dry must not keep them from running, so events count against tokio's budget of 128 for each poll.
//! But in each round of the scheduler every connection reads all that has come. If the application could take only 128
//! events in a round, a client with many connections would spend its time on small reads while its backlog grew.
//! So events that are taken in quick succession count as one.

use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

/// A task whose events never end yields after 128 of these, which is about 6 ms.
const UNIT: Duration = Duration::from_micros(50);

thread_local! {
    /// The budget belongs to the task that this thread is polling. The time is real, since tokio's may be paused.
    static PAID_UNTIL: std::cell::Cell<Option<Instant>> = const { std::cell::Cell::new(None) };
}

/// Takes an event with `take`, unless the task should yield first.
pub(super) fn poll_paced<T>(
    context: &mut Context<'_>,
    take: impl FnOnce(&mut Context<'_>) -> Poll<T>,
) -> Poll<T> {
    let budget = ready!(tokio::task::coop::poll_proceed(context));
    let event = ready!(take(context));
    let now = Instant::now();
    if PAID_UNTIL.get().is_none_or(|until| now >= until) {
        PAID_UNTIL.set(Some(now + UNIT));
        budget.made_progress();
    }
    Poll::Ready(event)
}
