//! Where a session's sends wait out an overload.
//!
//! While any send waits here, new sends to the shard join the queue, and only a window of them is in flight. The
//! window shrinks to what the shard accepted when it refuses a send, and grows by one with each send that it
//! stores, as in TCP's slow start. So waiting sends add little to the load, however many there are.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_proto::{Code, Error};

use super::agenda::CallId;
use super::call::Call;

/// The pause after a refusal. It doubles, up to the longest, for as long as the shard stores nothing.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(crate) struct Throttle {
    /// In the order in which the application made them. They still count against the client's bounds.
    waiting: BTreeMap<CallId, Box<Call>>,
    /// How many sends may be in flight while others wait.
    window: usize,
    is_paused: bool,
    /// How many pauses there have been since the shard last stored a send.
    pauses: u32,
    /// The shard's latest `OVERLOADED`, which says which limit was reached.
    cause: Option<Error>,
}

impl Throttle {
    /// Whether any send is waiting.
    pub fn is_active(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn insert(&mut self, id: CallId, call: Box<Call>) {
        self.waiting.insert(id, call);
    }

    pub fn contains(&self, id: CallId) -> bool {
        self.waiting.contains_key(&id)
    }

    pub fn remove(&mut self, id: CallId) -> Option<Box<Call>> {
        self.waiting.remove(&id)
    }

    pub fn oldest(&self) -> Option<CallId> {
        self.waiting.first_key_value().map(|(id, _)| *id)
    }

    /// The send that may go now, with so many in flight.
    pub fn next_to_release(&self, in_flight: usize) -> Option<CallId> {
        self.oldest().filter(|_| !self.is_paused && in_flight < self.window)
    }

    /// The shard has refused a send, with so many others still in flight. Returns the length of the pause that
    /// begins now, unless one is under way.
    pub fn back_off(&mut self, error: Error, in_flight: usize) -> Option<Duration> {
        self.window = in_flight.max(1);
        if error.code() == Code::Overloaded {
            self.cause = Some(error);
        }
        if std::mem::replace(&mut self.is_paused, true) {
            return None;
        }
        let pause = FIRST_PAUSE.saturating_mul(2u32.saturating_pow(self.pauses)).min(LONGEST_PAUSE);
        self.pauses = self.pauses.saturating_add(1);
        Some(pause)
    }

    pub fn unpause(&mut self) {
        self.is_paused = false;
    }

    /// The shard has accepted a send.
    pub fn widen(&mut self) {
        self.window = self.window.saturating_add(1);
        self.pauses = 0;
    }

    /// The error for a send that can wait no longer.
    pub fn cause(&self) -> Error {
        self.cause.clone().unwrap_or_else(|| Code::Overloaded.into())
    }
}
