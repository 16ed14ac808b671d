//! Runs a client's turns between its host and its machine.

use prost::Message as _;
use runnel_client_core::Instant;
use runnel_turns::{Engine, Event as TurnsEvent};

use super::Client;
use crate::Event;
use crate::translate::write_failure;

impl Client {
    pub(super) fn turns(&mut self) -> &mut Engine {
        self.turns.get_or_insert_with(|| Engine::new(self.now, self.timeout))
    }

    pub(super) fn call_turns(&mut self, call: u64, made_at: Instant, time: u64, request: &[u8]) {
        let turns = self.turns.get_or_insert_with(|| Engine::new(self.now, self.timeout));
        turns.call(call, made_at, time, request);
        self.is_hurried |= turns.pass_requests(&mut self.machine, self.now);
    }

    /// Lets the turns go on as far as they can without another command.
    pub(super) fn run_turns(&mut self, events: &mut Vec<u8>) {
        while self.turns.as_mut().is_some_and(|turns| turns.run(&mut self.machine, self.now)) {
            // A worker awaits each of its commits, and another may be waiting for its loan.
            self.is_hurried = true;
            self.hurry(events);
        }
        while let Some(event) = self.turns.as_mut().and_then(Engine::poll_event) {
            match event {
                TurnsEvent::Ended { call, outcome: Ok(json) } => {
                    Event::Returned { call, json: &json }.write(events)
                }
                TurnsEvent::Ended { call, outcome: Err(failure) } => write_failure(call, failure, events),
                TurnsEvent::Pulled { call, data } => {
                    Event::Pulled { call, data: data.as_bytes() }.write(events)
                }
                TurnsEvent::AttemptBegun { call, attempt, turn } => {
                    Event::AttemptBegun { call, attempt, turn: &turn }.write(events)
                }
                TurnsEvent::AttemptIdle { attempt } => Event::AttemptIdle { attempt }.write(events),
                TurnsEvent::AttemptCancelled { attempt } => Event::AttemptCancelled { attempt }.write(events),
                TurnsEvent::Problem { call, conversation, error } => {
                    Event::Problem { call, conversation: &conversation, error: &error.encode_to_vec() }
                        .write(events)
                }
            }
        }
    }
}
