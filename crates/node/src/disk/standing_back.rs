//! Lets a background thread run only on cores that nobody else wants, without being starved (journal 5032).
//!
//! Linux takes a core that has only a thread of the idle class for a free one, and gives it to a waking thread at once. Otherwise
//! a worker or the log waits for the rest of a merge's time slice.
//!
//! Such a thread gets next to nothing on a full machine, and may hold a lock meanwhile. So a watcher puts it back into the normal
//! class as soon as it stands still. That needs `CAP_SYS_NICE` or a `RLIMIT_NICE` of 20, and without those no thread is lowered.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// A thread is raised once it has stood still for a whole period.
const PERIOD: Duration = Duration::from_millis(10);
/// It then stays so for as long as it may have stood still, which leaves it half of a fair share of the cores at the least.
const RESPITE: Duration = PERIOD.saturating_mul(2);

static WATCHER: Watcher = Watcher::new();

struct Watcher {
    /// Only threads of the normal class lock this, so the watcher never waits for one that starves.
    threads: Mutex<Vec<Arc<Watched>>>,
    has_threads: Condvar,
    can_raise: AtomicBool,
}

struct Watched {
    id: i32,
    has_moved: AtomicBool,
}

/// The thread that has made it stands back, until it drops this.
pub struct StandingBack {
    watcher: &'static Watcher,
    thread: Arc<Watched>,
    raised_at: Option<Instant>,
}

impl StandingBack {
    /// `None` if the thread could not be raised again, or that is not known yet.
    pub fn begin() -> Option<StandingBack> {
        static STARTED: Once = Once::new();
        STARTED.call_once(|| _ = std::thread::Builder::new().name("raise".into()).spawn(|| WATCHER.run()));
        WATCHER.can_raise.load(Relaxed).then(|| WATCHER.lower())
    }

    /// Call after each piece of work. A thread that `has_rested` has stood still of its own accord.
    pub fn advance(&mut self, has_rested: bool, now: Instant) {
        self.thread.has_moved.store(true, Relaxed);
        if class::is_normal() && (has_rested || now >= *self.raised_at.get_or_insert(now) + RESPITE) {
            self.raised_at = None;
            class::lower();
        }
    }
}

impl Drop for StandingBack {
    fn drop(&mut self) {
        class::raise(self.thread.id);
        self.watcher.threads.lock().retain(|it| !Arc::ptr_eq(it, &self.thread));
    }
}

impl Watcher {
    const fn new() -> Watcher {
        Watcher { threads: Mutex::new(Vec::new()), has_threads: Condvar::new(), can_raise: AtomicBool::new(false) }
    }

    fn run(&self) {
        // An operator's choice of another class is left alone.
        if !(class::is_normal() && class::lower() && class::raise(class::own_id())) {
            return;
        }
        self.can_raise.store(true, Relaxed);
        loop {
            self.has_threads.wait_while(&mut self.threads.lock(), |threads| threads.is_empty());
            self.review();
            std::thread::sleep(PERIOD);
        }
    }

    /// Raises the threads that have not moved since the last review.
    fn review(&self) {
        for thread in self.threads.lock().iter().filter(|it| !it.has_moved.swap(false, Relaxed)) {
            class::raise(thread.id);
        }
    }

    fn lower(&'static self) -> StandingBack {
        let thread = Arc::new(Watched { id: class::own_id(), has_moved: AtomicBool::new(true) });
        self.threads.lock().push(thread.clone());
        self.has_threads.notify_one();
        class::lower();
        StandingBack { watcher: self, thread, raised_at: None }
    }
}

/// The scheduler's classes. Only [`raise`](class::raise) is for another thread than the calling one.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library here sets a thread's class")]
mod class {
    pub fn own_id() -> i32 {
        rustix::thread::gettid().as_raw_nonzero().get()
    }

    pub fn is_normal() -> bool {
        // SAFETY: The call takes no pointer.
        unsafe { libc::syscall(libc::SYS_sched_getscheduler, 0) == libc::c_long::from(libc::SCHED_OTHER) }
    }

    pub fn lower() -> bool {
        set(0, libc::SCHED_IDLE)
    }

    pub fn raise(thread: i32) -> bool {
        set(thread, libc::SCHED_OTHER)
    }

    /// musl's own function for this always fails.
    fn set(thread: i32, class: libc::c_int) -> bool {
        let priority: libc::c_int = 0;
        // SAFETY: The kernel's `sched_param` is one `int`, which it only reads during the call.
        unsafe { libc::syscall(libc::SYS_sched_setscheduler, thread, class, &raw const priority) == 0 }
    }
}

#[cfg(not(target_os = "linux"))]
mod class {
    pub fn own_id() -> i32 {
        0
    }

    pub fn is_normal() -> bool {
        false
    }

    pub fn lower() -> bool {
        false
    }

    pub fn raise(_thread: i32) -> bool {
        false
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_stands_still_is_raised_for_a_while_if_the_system_allows_that() {
        static OWN: Watcher = Watcher::new();
        let probe = std::thread::spawn(|| class::is_normal() && class::lower() && class::raise(class::own_id()));
        if !probe.join().unwrap() {
            // It returns only if it has found the same.
            std::thread::spawn(|| OWN.run()).join().unwrap();
            return assert!(!OWN.can_raise.load(Relaxed));
        }
        let (start, mut standing) = (Instant::now(), OWN.lower());
        let mut is_normal_after = |reviews, has_rested, passed| {
            (0..reviews).for_each(|_| OWN.review());
            standing.advance(has_rested, start + passed);
            class::is_normal()
        };
        assert!(!is_normal_after(1, false, Duration::ZERO));
        assert!(!is_normal_after(2, true, Duration::ZERO));
        assert!(is_normal_after(2, false, Duration::ZERO));
        assert!(is_normal_after(0, false, RESPITE / 2));
        assert!(!is_normal_after(0, false, RESPITE));
        drop(standing);
        assert!(class::is_normal() && OWN.threads.lock().is_empty());
    }
}
