//! How a worker's thread waits between its steps. It holds no lock meanwhile.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Registry, Waker};
use rustix::event::{PollFd, PollFlags};

use super::Mailbox;
use crate::network::{WAKER, poll};
use crate::pace::Pace;

/// When a worker's next step must begin, if nothing happens before.
#[derive(Clone, Copy)]
pub struct Alarm {
    pub at: Instant,
    /// Otherwise it may be a millisecond late, which saves a system call.
    pub is_exact: bool,
    /// Input that comes within this time of the last step's beginning is gathered for one step. It is zero for a lone worker.
    pub spacing: Duration,
    /// The clients gather its input, so a [`Pace`] would only add to the wait.
    pub is_input_gathered: bool,
}

impl Alarm {
    pub fn now() -> Alarm {
        Alarm { at: Instant::now(), is_exact: false, spacing: Duration::ZERO, is_input_gathered: false }
    }
}

pub struct Sleeper {
    poll: Poll,
    pub events: Events,
    pub mailbox: Arc<Mailbox>,
}

impl Sleeper {
    pub fn new() -> io::Result<Sleeper> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER)?;
        let mailbox = Mailbox::new(move || waker.wake().expect("an event counter can be written"));
        Ok(Sleeper { poll, events: Events::with_capacity(1_024), mailbox: Arc::new(mailbox) })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Waits for a socket, an alert or the alarm. Says whether there is to be another step.
    pub fn sleep(&mut self, alarm: Alarm, pace: &mut Pace) -> bool {
        if alarm.at > Instant::now() {
            pace.gather(alarm.spacing, alarm.at, !alarm.is_input_gathered);
        }
        let mut timeout = alarm.at.saturating_duration_since(Instant::now());
        if timeout.is_zero() || !self.mailbox.may_sleep() {
            timeout = Duration::ZERO;
        } else if alarm.is_exact {
            let exact = std::mem::take(&mut timeout).try_into().ok();
            // If this is interrupted, the step is only early.
            _ = rustix::event::poll(&mut [PollFd::new(self.poll.registry(), PollFlags::IN)], exact.as_ref());
        }
        poll(&mut self.poll, &mut self.events, timeout);
        pace.turn_begins(Instant::now(), alarm.spacing.is_zero());
        self.mailbox.begin_step()
    }
}
