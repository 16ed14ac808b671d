//! The commands of tails. A host is given each message as it arrives, and says only when it wants another window.

use prost::Message as _;
use runnel_client_core::{CallId, Operation, TailEvent, TailId};
use runnel_proto::{Code, Error, Position, wire};

use super::Client;
use crate::clock::span;
use crate::{Event, Malformed, translate};

impl Client {
    pub(super) fn open_tail(&mut self, id: TailId, timeout: f64, request: &[u8]) -> Result<(), Malformed> {
        let Operation::Follow(channel, first) = translate::operation(wire::Call::decode(request)?)? else {
            return Err(Malformed("a tail must begin with a follow"));
        };
        self.machine.name_next_call(CallId(id.0));
        self.tails.insert(self.machine.open_tail(self.now, span(timeout), channel, first));
        Ok(())
    }

    pub(super) fn continue_tail(&mut self, id: TailId) {
        if self.tails.contains(&id) {
            self.machine.continue_tail(self.now, id);
        }
    }

    pub(super) fn close_tail(&mut self, id: TailId) {
        if self.tails.remove(&id) {
            self.machine.close_tail(self.now, id);
        }
    }

    /// Gives the host all that a tail has.
    pub(super) fn report_tail(&mut self, id: TailId, events: &mut Vec<u8>) {
        if !self.tails.contains(&id) {
            return;
        }
        let TailId(tail) = id;
        let error = loop {
            let page = match self.machine.take_from_tail(id) {
                TailEvent::Page(page) => page,
                TailEvent::Waiting => return,
                TailEvent::Idle => return Event::TailPaused { tail }.write(events),
                TailEvent::Finished => break Vec::new(),
                TailEvent::Failed(failure) => break failure.error().encode_to_vec(),
            };
            for wire::Message { position, time, body, headers } in &page.messages {
                let Position { life, seq } = position.unwrap_or_default();
                let (time, generation, headers) =
                    (*time, page.generation, &translate::encode_headers(headers));
                Event::TailMessage { tail, life, seq, time, generation, body, headers }.write(events);
            }
            if page.is_abandoned() {
                let why = "the channel was abandoned, and may be incomplete";
                break Error::new(Code::ChannelClosed, why).encode_to_vec();
            }
        };
        Event::TailEnded { tail, error: &error }.write(events);
        self.close_tail(id);
    }
}
