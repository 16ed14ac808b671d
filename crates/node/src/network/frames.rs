//! Keeps a client's frame from making a turn long.
//!
//! What a frame costs depends on its items, and not on how many bytes the turn has read: the last byte of a frame can
//! set off a million calls, or one with two million headers. So a large frame, and the rest of one with many items, is
//! postponed. Such frames take turns after all others, and nothing more is read from their connections meanwhile.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use runnel_core::Broker;
use runnel_core::ids::ConnectionId;
use runnel_proto::Error;
use runnel_proto::frame::{self, Items};
use runnel_proto::wire::Request;

use super::{Network, Party};

/// The most of one frame that is passed to the broker at once, unless a single item is larger.
const SLICE_ITEMS: usize = 4_096;
const SLICE_BYTES: usize = 512 << 10;
/// Postponed frames that have taken longer than this in a turn then wait for as long as they took.
const LONG: Duration = Duration::from_millis(10);

/// What is left of a frame.
pub(super) struct Rest {
    items: Items<Request>,
    /// Of the whole frame, which stays in memory.
    pub(super) bytes: usize,
}

#[derive(Default)]
pub(super) struct Postponed {
    keys: VecDeque<usize>,
    resting_until: Option<Instant>,
}

impl Rest {
    /// Passes on the next slice, and says how many bytes that was.
    fn slice(&mut self, mut handle: impl FnMut(Request)) -> Result<usize, Error> {
        let before = self.items.bytes_left();
        for _ in 0..SLICE_ITEMS {
            let Some(request) = self.items.next() else { break };
            handle(request?);
            if before - self.items.bytes_left() >= SLICE_BYTES {
                break;
            }
        }
        Ok(before - self.items.bytes_left())
    }
}

impl Network {
    /// Takes a whole frame from a client that has been welcomed.
    pub(super) fn take_frame(
        &mut self,
        key: usize,
        id: ConnectionId,
        frame: Bytes,
        broker: &mut Broker,
    ) -> Result<(), Error> {
        let mut rest = Rest { bytes: frame.len(), items: frame::items(frame) };
        if rest.bytes <= SLICE_BYTES {
            self.parsed += rest.slice(|request| broker.handle_request(id, request))?;
        }
        self.postpone(key, rest);
        Ok(())
    }

    fn postpone(&mut self, key: usize, rest: Rest) {
        if rest.items.bytes_left() > 0 {
            self.connections[key].rest = Some(Box::new(rest));
            self.postponed.keys.push_back(key);
        }
    }

    /// How long the engine may sleep before it must go on with postponed frames.
    pub fn until_postponed(&self) -> Duration {
        match self.postponed.resting_until {
            _ if self.postponed.keys.is_empty() => Duration::MAX,
            Some(until) => until.saturating_duration_since(Instant::now()),
            None => Duration::ZERO,
        }
    }

    /// Keeps the clients whose frames wait for long from taking the node for dead, since their pings wait too.
    pub(super) fn tell_postponed(&mut self, broker: &mut Broker) {
        for key in self.postponed.keys.clone() {
            self.tell_progress(key, broker);
        }
    }

    /// Gives postponed frames a slice each, for as long as the turn has room.
    pub(super) fn take_postponed(&mut self, broker: &mut Broker) {
        if !self.until_postponed().is_zero() {
            return;
        }
        let began = self.tell_time(broker);
        self.parsed = 0;
        for _ in 0..self.postponed.keys.len() {
            let Some(key) = self.postponed.keys.pop_front_if(|_| self.parsed < SLICE_BYTES) else { break };
            let Some(connection) = self.connections.get_mut(key) else { continue };
            let (Some(mut rest), Party::Client(id)) = (connection.rest.take(), connection.party) else {
                self.queue(key);
                continue;
            };
            let unparsed = connection.link.received.len();
            let result = rest.slice(|request| broker.handle_request(id, request)).and_then(|bytes| {
                self.parsed += bytes;
                self.postpone(key, *rest);
                self.parse(key, broker)
            });
            if let Err(error) = result {
                self.reject(key, error, broker);
            }
            self.count_half_sent(key, unparsed, broker);
            self.queue(key);
        }
        let took = self.tell_time(broker) - began;
        self.postponed.resting_until = (took > LONG).then(|| self.now + took);
    }
}

#[cfg(test)]
mod tests {
    use runnel_proto::wire::{ClientFrame, Empty, request};

    use super::*;

    #[test]
    fn a_slice_is_bounded_in_items_and_in_bytes_and_none_is_lost() {
        let slices = |kind: request::Kind, count| {
            let frame = ClientFrame { requests: vec![Request { kind: Some(kind) }; count] };
            let frame = Bytes::from(prost::Message::encode_to_vec(&frame));
            let mut rest = Rest { bytes: frame.len(), items: frame::items(frame) };
            let next = || {
                let mut count = 0;
                rest.slice(|_| count += 1).unwrap();
                Some(count).filter(|&count| count > 0)
            };
            Vec::from_iter(std::iter::from_fn(next))
        };
        assert_eq!(slices(request::Kind::Ping(Empty {}), 10_000), [4_096, 4_096, 1_808]);
        assert_eq!(slices(request::Kind::Renew("x".repeat(300 << 10)), 5), [2, 2, 1]);
    }
}
