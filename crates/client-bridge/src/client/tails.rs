//! The commands of tails. A host is given each message as it arrives, and says only when it wants another window.

use prost::Message as _;
use runnel_client_core::{CallId, Ending, Instant, Message, Operation, Page, Reply, TailEvent, TailId};
use runnel_proto::{Code, Error, Position, wire};

use super::Client;
use crate::clock::span;
use crate::recorder::Recorder;
use crate::{Event, Malformed, translate};

/// What a replay has that other tails lack.
pub(super) struct Replay {
    /// The host has a page, and has not asked for the next. That is on its way, or waits in the machine.
    is_paused: bool,
    /// The read that a history has for the next page. All count from the replay's start, since only the first is a read.
    read: wire::Call,
    began: Instant,
}

impl Client {
    pub(super) fn open_tail(&mut self, id: TailId, timeout: f64, request: &[u8]) -> Result<(), Malformed> {
        let (request, now, timeout) = (wire::Call::decode(request)?, self.now, span(timeout));
        self.machine.name_next_call(CallId(id.0));
        match translate::operation(request.clone())? {
            Operation::Follow(channel, first) => {
                self.tails.insert(self.machine.open_tail(now, timeout, channel, first), None);
            }
            Operation::Read(channel, start, limit) | Operation::ReadSome(channel, start, limit) => {
                let replay = Box::new(Replay { is_paused: false, read: request, began: now });
                self.tails
                    .insert(self.machine.open_replay(now, timeout, channel, start, limit), Some(replay));
            }
            _ => return Err(Malformed("a tail must begin with a follow or a read")),
        }
        Ok(())
    }

    pub(super) fn continue_tail(&mut self, id: TailId, events: &mut Vec<u8>) {
        match self.tails.get_mut(&id) {
            Some(Some(replay)) => {
                replay.is_paused = false;
                // The call for the page ahead may have run out of time.
                self.machine.continue_tail(self.now, id);
                self.report_tail(id, events);
            }
            Some(None) => drop(self.machine.continue_tail(self.now, id)),
            None => {}
        }
    }

    pub(super) fn close_tail(&mut self, id: TailId) {
        if self.tails.remove(&id).is_some() {
            self.machine.close_tail(self.now, id);
        }
    }

    /// Gives the host all that a tail has, or one page of a replay.
    pub(super) fn report_tail(&mut self, id: TailId, events: &mut Vec<u8>) {
        if self.tails.get(&id).is_none_or(|replay| replay.as_ref().is_some_and(|it| it.is_paused)) {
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
            let mut replay = self.tails.get_mut(&id).and_then(Option::as_mut);
            if let Some((replay, recorder)) = replay.as_mut().zip(self.recorder.as_mut()) {
                replay.record(recorder, self.now, id, &page, events);
            }
            let start = events.len();
            for wire::Message { position, time, body, headers } in &page.messages {
                let Position { life, seq } = position.unwrap_or_default();
                let (time, generation, headers) =
                    (*time, page.generation, &translate::encode_headers(headers));
                Event::TailMessage { tail, life, seq, time, generation, body, headers }.write(events);
            }
            if let Some(replay) = replay
                && self.machine.continue_tail(self.now, id)
            {
                replay.is_paused = true;
                Event::TailPaused { tail }.write(events);
                return self.replayed.extend(events.drain(start..));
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

impl Replay {
    fn record(
        &mut self,
        recorder: &mut Recorder,
        now: Instant,
        id: TailId,
        page: &wire::Followed,
        events: &mut Vec<u8>,
    ) {
        let Some(call) = recorder.describe(self.began, &self.read, None) else { return };
        let messages = page.messages.iter().map(|message| Message::from_wire(message.clone(), 0)).collect();
        let read = Page { messages, end: page.end.unwrap_or_default(), generation: page.generation };
        recorder.begin(CallId(id.0), call, events);
        recorder.end(now, CallId(id.0), &Ending::Done(Ok(Reply::Page(read))), events);
        let start = Some(wire::read::Start::From(page.next_after().next()));
        self.read.kind = Some(wire::call::Kind::Read(wire::Read { start, ..wire::Read::default() }));
    }
}
