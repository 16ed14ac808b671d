//! What Linux says of how a thread has been scheduled.

use std::time::Duration;

/// One thread's totals since it began.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scheduling {
    pub ran: Duration,
    /// For how long it was ready to run, and had no core.
    pub waited: Duration,
    /// How often it was given a core.
    pub turns: u64,
}

impl Scheduling {
    /// `None` on a system that keeps no such statistics.
    pub fn of_this_thread() -> Option<Scheduling> {
        let line = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut numbers = line.split_whitespace().map(|number| number.parse().ok());
        let (ran, waited, turns) = (numbers.next()??, numbers.next()??, numbers.next()??);
        Some(Scheduling { ran: Duration::from_nanos(ran), waited: Duration::from_nanos(waited), turns })
    }
}
