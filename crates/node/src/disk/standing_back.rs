//! Lets a background thread run only on cores that nobody else wants, without being starved (journal 5032).
//!
//! Linux takes a core that has only a thread of the idle class for a free one, and gives it to a waking thread at once. Otherwise
//! a worker or the log waits for the rest of a merge's time slice.
//!
//! Such a thread gets next to nothing on a full machine, and may hold a lock meanwhile. So a watcher puts it back into the normal
//! class as soon as it gets too little. That needs `CAP_SYS_NICE` or a `RLIMIT_NICE` of 20, and without those no thread is lowered.

use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// A thread is raised once it has run for less than `LEAST` in a period.
const PERIOD: Duration = Duration::from_millis(10);
const LEAST: Duration = Duration::from_millis(2);
/// It then stays so for as long as it may have stood still, which leaves it half of a fair share of the cores at the least.
const RESPITE: Duration = PERIOD.saturating_mul(2);

static WATCHER: Watcher = Watcher::new();

struct Watcher {
    /// Only threads of the normal class lock this, so the watcher never waits for one that starves.
    threads: Mutex<Vec<Watched>>,
    has_threads: Condvar,
    can_raise: AtomicBool,
}

struct Watched {
    id: i32,
    /// Its CPU time at the last review.
    ran: Option<Duration>,
}

/// The thread that has made it stands back, until it drops this.
pub struct StandingBack {
    watcher: &'static Watcher,
    id: i32,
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
        if class::is_normal() && (has_rested || now >= *self.raised_at.get_or_insert(now) + RESPITE) {
            self.raised_at = None;
            class::lower();
        }
    }
}

impl Drop for StandingBack {
    fn drop(&mut self) {
        class::raise(self.id);
        self.watcher.threads.lock().retain(|it| it.id != self.id);
    }
}

impl Watcher {
    const fn new() -> Watcher {
        Watcher {
            threads: Mutex::new(Vec::new()),
            has_threads: Condvar::new(),
            can_raise: AtomicBool::new(false),
        }
    }

    fn run(&self) {
        // An operator's choice of another class is left alone.
        if !(class::is_normal() && class::lower() && class::raise(class::own_id())) {
            return;
        }
        self.can_raise.store(true, Relaxed);
        loop {
            self.has_threads.wait_while(&mut self.threads.lock(), |threads| threads.is_empty());
            self.review(LEAST);
            std::thread::sleep(PERIOD);
        }
    }

    /// Raises the threads that have run for less than `least` since the last review.
    fn review(&self, least: Duration) {
        for Watched { id, ran } in self.threads.lock().iter_mut() {
            let total = class::cpu_time(*id);
            if ran.replace(total).is_some_and(|before| total.saturating_sub(before) < least) {
                class::raise(*id);
            }
        }
    }

    fn lower(&'static self) -> StandingBack {
        let id = class::own_id();
        self.threads.lock().push(Watched { id, ran: None });
        self.has_threads.notify_one();
        class::lower();
        StandingBack { watcher: self, id, raised_at: None }
    }
}

/// The scheduler's classes. A function that names no thread is for the calling one.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library here sets a thread's class")]
mod class {
    use std::time::Duration;

    /// Zero if the system does not say, so that the thread is raised.
    pub fn cpu_time(thread: i32) -> Duration {
        // This is how `pthread_getcpuclockid` numbers a thread's clock.
        let (clock, mut time) = (!thread << 3 | 6, libc::timespec::default());
        // SAFETY: `time` outlives the call.
        unsafe { libc::clock_gettime(clock, &raw mut time) };
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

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
    pub fn cpu_time(_thread: i32) -> std::time::Duration {
        std::time::Duration::ZERO
    }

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
        let probe =
            std::thread::spawn(|| class::is_normal() && class::lower() && class::raise(class::own_id()));
        if !probe.join().unwrap() {
            // It returns only if it has found the same.
            std::thread::spawn(|| OWN.run()).join().unwrap();
            return assert!(!OWN.can_raise.load(Relaxed));
        }
        let (start, mut standing) = (Instant::now(), OWN.lower());
        let mut is_normal_after = |is_starved, has_rested, passed| {
            (0..2).for_each(|_| OWN.review(if is_starved { Duration::MAX } else { Duration::ZERO }));
            standing.advance(has_rested, start + passed);
            class::is_normal()
        };
        assert!(!is_normal_after(false, false, Duration::ZERO));
        assert!(!is_normal_after(true, true, Duration::ZERO));
        assert!(is_normal_after(true, false, Duration::ZERO));
        assert!(is_normal_after(false, false, RESPITE / 2));
        assert!(!is_normal_after(false, false, RESPITE));
        assert!(class::cpu_time(standing.id) > Duration::ZERO);
        drop(standing);
        assert!(class::is_normal() && OWN.threads.lock().is_empty());
    }
}
