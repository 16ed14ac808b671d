//! Does a few pieces of blocking work at the same time.

use std::thread::{Builder, Scope};

/// Begins `work` on a thread of its own if it `is_large`, and gives the call that waits for its result. That call does the work
/// itself otherwise, or if the system allows no further thread.
pub fn begin<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    is_large: bool,
    work: impl Fn() -> T + Copy + Send + 'scope,
) -> impl FnOnce() -> T {
    let thread = is_large.then(|| Builder::new().spawn_scoped(scope, work).ok()).flatten();
    move || match thread {
        Some(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
        None => work(),
    }
}
