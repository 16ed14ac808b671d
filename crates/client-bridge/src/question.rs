//! One question for one node about itself.
//!
//! It takes a connection of its own and needs no leader, because it matters most when the cluster is unwell.

use bytes::{Bytes, BytesMut};
use prost::Message as _;
use runnel_client_core::Failure;
use runnel_proto::wire::{self, Request, event, request};
use runnel_proto::{Code, Error, frame};

use crate::translate::write_failure;
use crate::{Command, Event, Malformed};

const CONNECTION: u64 = 1;

pub(crate) struct Question {
    call: u64,
    address: String,
    hello: wire::Hello,
    request: Request,
    received: BytesMut,
    is_sent: bool,
    has_ended: bool,
}

impl Question {
    pub fn new(now: f64, ask: Command, events: &mut Vec<u8>) -> Result<Question, Malformed> {
        let Command::Ask { call, timeout, address, node, client, token, request } = ask else {
            return Err(Malformed("a question begins with `Ask`"));
        };
        Event::Connect { connection: CONNECTION, address }.write(events);
        Event::Alarm { moment: now + timeout }.write(events);
        let client = Bytes::copy_from_slice(client);
        Ok(Question {
            call,
            address: address.into(),
            hello: wire::Hello { client, access_token: token.into(), relay_to: node, ..Default::default() },
            request: Request::decode(request)?,
            received: BytesMut::new(),
            is_sent: false,
            has_ended: false,
        })
    }

    pub fn carry_out(&mut self, command: Command, events: &mut Vec<u8>) {
        let unavailable = |cause: &str| Err(Error::new(Code::Unavailable, cause));
        let progress = match command {
            _ if self.has_ended => Ok(()),
            Command::Connected { .. } => {
                Event::Write { connection: CONNECTION, data: &frame::Caller::Client.preamble() }
                    .write(events);
                send(&Request { kind: Some(request::Kind::Hello(self.hello.clone())) }, events);
                Ok(())
            }
            Command::Received { data, .. } => self.receive(data, events),
            Command::Disconnected { cause, .. } => unavailable(cause),
            Command::Wake => unavailable("no answer came by the deadline"),
            Command::Cancel { .. } | Command::Abort { .. } => unavailable("the call was aborted"),
            _ => Ok(()),
        };
        if let Err(cause) = progress {
            let may_have_taken_effect = self.is_sent
                && matches!(cause.code(), Code::Unavailable | Code::BadFrame)
                && !matches!(self.request.kind, Some(request::Kind::Status(_)));
            let error = Error { message: format!("{}: {}", self.address, cause.message), ..cause };
            let failure =
                if may_have_taken_effect { Failure::Unknown(error) } else { Failure::Refused(error) };
            write_failure(self.call, failure, events);
            self.end(events);
        }
    }

    fn receive(&mut self, data: &[u8], events: &mut Vec<u8>) -> Result<(), Error> {
        self.received.extend_from_slice(data);
        while let Some(frame) = frame::split(&mut self.received)? {
            for event in frame::items::<wire::Event>(frame) {
                match event?.kind {
                    Some(event::Kind::Welcome(wire::Welcome { node, .. })) => {
                        let wanted = self.hello.relay_to;
                        if wanted != 0 && wanted != node {
                            let why = format!("node {node} answers, and knows no node {wanted}");
                            return Err(Error::new(Code::Unavailable, why));
                        }
                        // Only now, since a node takes little before it knows who is asking.
                        self.is_sent = true;
                        send(&self.request, events);
                    }
                    Some(event::Kind::Status(status)) => {
                        Event::Status { call: self.call, status: &status.encode_to_vec() }.write(events);
                        self.end(events);
                        return Ok(());
                    }
                    Some(event::Kind::Fatal(error)) => return Err(error),
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn end(&mut self, events: &mut Vec<u8>) {
        self.has_ended = true;
        Event::Disconnect { connection: CONNECTION }.write(events);
        Event::Closed { error: &Error::from(Code::Closed).encode_to_vec() }.write(events);
    }
}

fn send(request: &Request, events: &mut Vec<u8>) {
    let mut writer = frame::Writer::default();
    writer.push(request);
    Event::Write { connection: CONNECTION, data: &writer.take() }.write(events);
}
