//! The timer that wakes a worker for its next scheduled step.
//!
//! Latency is measured from a send's scheduled time, so every microsecond that this timer fires late is charged
//! to the broker. Tokio's timer rounds up to whole milliseconds, which is a large part of a 2 ms latency. On
//! Linux a `timerfd` takes its place.

use std::io;
use std::task::{Context, Poll};

use crate::time::Moment;

/// Wakes its task no later than the earliest deadline that is still ahead. It may also wake the task
/// earlier, so the task must read the clock itself.
pub struct Timer {
    alarm: alarm::Alarm,
    /// When the alarm is set to ring. A time in the past means that it is not set.
    rings_at: Moment,
}

impl Timer {
    /// Call this within a tokio runtime.
    pub fn new() -> io::Result<Timer> {
        Ok(Timer { alarm: alarm::Alarm::new()?, rings_at: Moment(0) })
    }

    /// Makes sure that the timer fires by `deadline`. Setting the alarm is a system call, so it is skipped
    /// when the alarm will ring in time anyway.
    pub fn fire_by(&mut self, deadline: Moment, now: Moment) {
        if self.rings_at <= now || deadline < self.rings_at {
            self.rings_at = deadline;
            self.alarm.ring_after(deadline.since(now));
        }
    }

    pub fn poll(&mut self, context: &mut Context) -> Poll<()> {
        self.alarm.poll(context)
    }
}

#[cfg(target_os = "linux")]
mod alarm {
    use std::io;
    use std::task::{Context, Poll, ready};
    use std::time::Duration;

    use rustix::time::{
        Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
        timerfd_settime,
    };
    use tokio::net::unix::pipe::Receiver;

    /// A `timerfd`, registered as if it were a pipe, because tokio's general `AsyncFd` needs unsafe code.
    pub struct Alarm(Receiver);

    impl Alarm {
        pub fn new() -> io::Result<Alarm> {
            let file =
                timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
            Ok(Alarm(Receiver::from_owned_fd_unchecked(file)?))
        }

        pub fn ring_after(&mut self, delay: Duration) {
            // A delay of zero would switch the timer off.
            let delay = delay.max(Duration::from_nanos(1));
            let once = Itimerspec {
                it_value: delay.try_into().expect("a worker never sleeps for long"),
                it_interval: Timespec::default(),
            };
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)
                .expect("the timer and its delay are valid");
        }

        /// The file is never read. Setting it resets its count, and each expiry is a new edge for epoll.
        pub fn poll(&mut self, context: &mut Context) -> Poll<()> {
            ready!(self.0.poll_read_ready(context)).expect("the runtime outlives its worker");
            // Reporting `WouldBlock` makes tokio forget that the file was ready.
            let _ = self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
            Poll::Ready(())
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod alarm {
    use std::io;
    use std::pin::Pin;
    use std::task::{Context, Poll};
    use std::time::Duration;

    use tokio::time::{Instant, Sleep};

    pub struct Alarm(Pin<Box<Sleep>>);

    impl Alarm {
        pub fn new() -> io::Result<Alarm> {
            Ok(Alarm(Box::pin(tokio::time::sleep(Duration::ZERO))))
        }

        pub fn ring_after(&mut self, delay: Duration) {
            self.0.as_mut().reset(Instant::now() + delay);
        }

        pub fn poll(&mut self, context: &mut Context) -> Poll<()> {
            self.0.as_mut().poll(context)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::time::Duration;

    use super::*;
    use crate::time::Clock;

    #[tokio::test]
    async fn no_deadline_is_lost_whether_it_is_near_past_or_earlier_than_the_last() {
        let (mut timer, clock) = (Timer::new().unwrap(), Clock::start());
        for micros in (0..300).map(|round| round % 30 * 10) {
            timer.fire_by(clock.now() + Duration::from_secs(3_600), clock.now());
            let deadline = clock.now() + Duration::from_micros(micros);
            loop {
                timer.fire_by(deadline, clock.now());
                let fired =
                    tokio::time::timeout(Duration::from_secs(60), poll_fn(|context| timer.poll(context)));
                fired.await.expect("the timer never fired");
                if clock.now() >= deadline {
                    break;
                }
            }
        }
    }
}
