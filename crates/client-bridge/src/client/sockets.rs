//! Which of the host's sockets have something to write, and can take it.
//!
//! Calls are encoded only for a socket that has room. So a stalled one costs no memory, and a call that never left can
//! still be refused.

use std::collections::BTreeMap;

use runnel_client_core::{ConnectionId, Machine};

use crate::Event;

/// Past this, a flush gives a socket no more until the host has had the chance to say that it is full.
const FLUSH_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Sockets(BTreeMap<ConnectionId, Socket>);

#[derive(Default)]
struct Socket {
    is_pending: bool,
    is_full: bool,
}

impl Socket {
    fn is_due(&self) -> bool {
        self.is_pending && !self.is_full
    }
}

impl Sockets {
    pub fn connect(&mut self, id: ConnectionId, address: &str, events: &mut Vec<u8>) {
        self.0.insert(id, Socket::default());
        Event::Connect { connection: id.0, address }.write(events);
    }

    pub fn disconnect(&mut self, id: ConnectionId, events: &mut Vec<u8>) {
        self.0.remove(&id);
        Event::Disconnect { connection: id.0 }.write(events);
    }

    pub fn set_pending(&mut self, id: ConnectionId) {
        self.0.entry(id).and_modify(|socket| socket.is_pending = true);
    }

    pub fn set_full(&mut self, id: ConnectionId, is_full: bool) {
        self.0.entry(id).and_modify(|socket| socket.is_full = is_full);
    }

    pub fn wants_flush(&self) -> bool {
        self.0.values().any(Socket::is_due)
    }

    pub fn flush(&mut self, machine: &mut Machine, events: &mut Vec<u8>) {
        for (&id, socket) in &mut self.0 {
            let start = events.len();
            while socket.is_due() && events.len() - start < FLUSH_BYTES {
                match machine.poll_transmit(id) {
                    Some(data) => Event::Write { connection: id.0, data: &data }.write(events),
                    None => socket.is_pending = false,
                }
            }
        }
    }
}
