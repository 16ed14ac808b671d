//! The commands of writers. A host learns only at the end of a batch which of them must wait.

use bytes::Bytes;
use foldhash::HashMap;
use prost::Message as _;
use runnel_client_core::{CallId, Until, WriterId};
use runnel_proto::Error;
use runnel_proto::wire::{self, call::Kind};

use super::{Client, channel_of};
use crate::clock::span;
use crate::translate::{self, Expected};
use crate::{Command, Event, Malformed};

#[derive(Default)]
pub(super) struct Writers {
    /// Those that have written, or have had a wait end, in the present batch.
    busy: Vec<WriterId>,
    /// The writer that each `AwaitWriter` is for.
    waits: HashMap<CallId, WriterId>,
    /// While a history is recorded: a call that names each writer's channel.
    recorded: HashMap<WriterId, wire::Call>,
}

impl Client {
    pub(super) fn carry_out_for_writer(
        &mut self,
        command: Command,
        events: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        let copy = Bytes::copy_from_slice;
        match command {
            Command::OpenWriter { writer, topic, channel } => {
                self.machine.name_next_call(CallId(writer));
                let id = self.machine.open_writer(channel_of(topic, channel));
                if self.recorder.is_some() {
                    let call =
                        wire::Call { topic: copy(topic), channel: copy(channel), ..Default::default() };
                    self.writers.recorded.insert(id, call);
                }
            }
            Command::SetFlushInterval { writer, interval } => {
                self.machine.set_flush_interval(self.now, WriterId(writer), span(interval))
            }
            Command::Put { call, made_at, timeout, writer, body, headers } => {
                let (id, writer, at) = (CallId(call), WriterId(writer), self.clock.moment(made_at));
                let send = wire::Send { body: copy(body), headers: translate::headers(headers)? };
                let recorder = self.recorder.as_mut().filter(|_| !self.machine.has_failed(writer));
                let recorded = recorder.and_then(|recorder| {
                    self.calls.insert(id, Expected::Nothing);
                    let kind = Some(Kind::Send(send.clone()));
                    recorder.describe(
                        at,
                        &wire::Call { kind, ..self.writers.recorded[&writer].clone() },
                        None,
                    )
                });
                self.machine.name_next_call(id);
                self.machine.write(at, at + span(timeout), writer, send.body, send.headers);
                self.record_call(id, recorded, events);
                if self.writers.busy.last() != Some(&writer) {
                    self.writers.busy.push(writer);
                }
            }
            Command::RefusePut { call, writer, error } => {
                self.machine.name_next_call(CallId(call));
                self.machine.refuse_write(WriterId(writer), Error::decode(error)?);
            }
            Command::AwaitWriter { call, writer, until_stored } => {
                let (until, expected) = if until_stored {
                    (Until::Stored, Expected::Sent)
                } else {
                    (Until::Room, Expected::Done)
                };
                self.calls.insert(CallId(call), expected);
                self.writers.waits.insert(CallId(call), WriterId(writer));
                self.machine.name_next_call(CallId(call));
                self.machine.await_writer(WriterId(writer), until);
            }
            Command::ReleaseWriter { writer } => {
                self.report_writers(events);
                self.writers.recorded.remove(&WriterId(writer));
                self.machine.release_writer(WriterId(writer));
            }
            _ => unreachable!("the command is a writer's"),
        }
        Ok(())
    }

    pub(super) fn report_writers(&mut self, events: &mut Vec<u8>) {
        for id in self.writers.busy.drain(..) {
            if self.machine.must_wait(id) {
                Event::Crowded { writer: id.0 }.write(events);
            }
        }
    }

    /// Call before a call's ending is written.
    pub(super) fn report_stored(&mut self, call: CallId, events: &mut Vec<u8>) {
        if let Some(id) = self.writers.waits.remove(&call) {
            Event::Stored { writer: id.0, count: self.machine.stored(id) }.write(events);
            self.writers.busy.push(id);
        }
    }
}
