//! The stored deadlines of a leader's timers.
//!
//! Whoever makes work for a timer [arms](TimerQueue::arm) it. The next tick asks the timer's part when that work is due, and
//! stores the answer. Until then, and for a timer without work, ticks do not look at the part. Nothing is ever cancelled: a
//! stored deadline may be too early, and the part is asked again when it comes.

use crate::timer::Due;

/// Declares [`Timer`] and [`Timer::ALL`] from one list.
macro_rules! timers {
    ($($timer:ident,)*) => {
        /// The timers, in the order in which they fire. One may make a later one due in the same tick.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Timer {
            $($timer,)*
        }

        impl Timer {
            pub const ALL: &[Timer] = &[$(Timer::$timer,)*];
        }
    };
}

timers! {
    Topics,
    Leaps,
    DiskFull,
    Lease,
    DeferredCalls,
    HeldBack,
    Resumptions,
    Follows,
    Reads,
    Abandonments,
    Loans,
    DeadWorkers,
    ReturnedWorkers,
    Verdicts,
    Acquittals,
    UnreadSweep,
    Pools,
    Recount,
    Restamp,
    StoredCount,
    Discounts,
    Archiving,
    DeathCount,
    Handles,
    Sessions,
    TimeEntry,
    Erasure,
}

const _: () = assert!(Timer::ALL.len() < u32::BITS as usize);

pub struct TimerQueue {
    /// A bit for each timer whose deadline is not [`Due::Never`].
    armed: u32,
    deadlines: [Due; Timer::ALL.len()],
}

impl TimerQueue {
    /// Every timer begins armed, because a new leader may find work in the state.
    pub fn new() -> TimerQueue {
        TimerQueue { armed: (1 << Timer::ALL.len()) - 1, deadlines: [Due::EveryTick; Timer::ALL.len()] }
    }

    /// Call whenever a timer may have become due sooner.
    #[inline]
    pub fn arm(&mut self, timer: Timer) {
        self.store(timer, Due::EveryTick);
    }

    #[inline]
    pub fn store(&mut self, timer: Timer, due: Due) {
        self.deadlines[timer as usize] = due;
        match due {
            Due::Never => self.armed &= !(1 << timer as u32),
            _ => self.armed |= 1 << timer as u32,
        }
    }

    /// The next timer, `after` this one, whose stored deadline `has_come`.
    #[inline]
    pub fn next(&self, after: Option<Timer>, has_come: impl Fn(Due) -> bool) -> Option<Timer> {
        let mut rest = self.armed & (u32::MAX << after.map_or(0, |timer| timer as u32 + 1));
        while rest != 0 {
            let at = rest.trailing_zeros() as usize;
            if has_come(self.deadlines[at]) {
                return Some(Timer::ALL[at]);
            }
            rest &= rest - 1;
        }
        None
    }

    pub fn deadline(&self, timer: Timer) -> Due {
        self.deadlines[timer as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_timers_whose_deadlines_have_come_are_given_and_in_their_order() {
        let mut queue = TimerQueue::new();
        let urgent = |queue: &TimerQueue| {
            let next = |after| queue.next(after, |due| due != Due::AnyTick);
            Vec::from_iter(std::iter::successors(next(None), |&timer| next(Some(timer))))
        };
        assert_eq!(urgent(&queue), Timer::ALL);
        for &timer in Timer::ALL {
            queue.store(timer, Due::Never);
        }
        queue.arm(Timer::TimeEntry);
        queue.store(Timer::Pools, Due::AnyTick);
        queue.arm(Timer::Topics);
        assert_eq!(urgent(&queue), [Timer::Topics, Timer::TimeEntry]);
    }
}
